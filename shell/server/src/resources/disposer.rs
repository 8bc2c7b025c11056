//! Frees large values, such as a deposed leader's cache, where no request waits for it.
//!
//! The work has a thread of its own so that it can be kept off the pinned workers' cores.

use std::{
    any::Any,
    io,
    sync::mpsc::{Sender, channel},
};

/// The name by which the scheduling monitor finds the thread.
pub const THREAD: &str = "disposer";

/// The thread ends when this is dropped. Its queue holds only what the workers held before.
pub struct Disposer(Sender<Box<dyn Any + Send>>);

impl Disposer {
    pub fn start() -> io::Result<Disposer> {
        let (sender, queue) = channel();
        std::thread::Builder::new()
            .name(THREAD.into())
            .spawn(|| queue.into_iter().for_each(drop))?;
        Ok(Disposer(sender))
    }

    pub fn dispose(&self, garbage: Box<dyn Any + Send>) {
        _ = self.0.send(garbage);
    }
}
