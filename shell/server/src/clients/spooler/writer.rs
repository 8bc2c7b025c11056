//! The thread that changes the spools' file, so that a disk which hangs on writes holds up no spool.

use std::{
    io::{self, ErrorKind},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc::{Sender, channel},
    },
    time::Duration,
};

/// A change that takes longer is given up, which leaves time to answer the commands that wait behind it.
pub const PATIENCE: Duration = Duration::from_secs(2);

pub struct Writer {
    changes: Sender<Box<dyn FnOnce() + Send>>,
    is_busy: Arc<AtomicBool>,
    patience: Duration,
}

impl Writer {
    pub fn start(patience: Duration) -> io::Result<Writer> {
        let (changes, queue) = channel::<Box<dyn FnOnce() + Send>>();
        std::thread::Builder::new()
            .name("spool-writer".into())
            .spawn(move || queue.into_iter().for_each(|change| change()))?;
        Ok(Writer { changes, is_busy: Arc::default(), patience })
    }

    /// Fails if the change is late. It may still be made, so all others fail at once until it has ended.
    pub fn run<T: Send + 'static>(
        &self,
        change: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        if self.is_busy.swap(true, SeqCst) {
            return Err(ErrorKind::ResourceBusy.into());
        }
        let ((answer, answers), is_busy) = (channel(), self.is_busy.clone());
        // If the thread has gone, the wait below fails.
        _ = self.changes.send(Box::new(move || {
            let result = change();
            is_busy.store(false, SeqCst);
            _ = answer.send(result);
        }));
        answers.recv_timeout(self.patience).map_err(|_| ErrorKind::TimedOut.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_that_hangs_is_given_up_and_no_other_is_made_until_it_has_ended() {
        let mut writer = Writer::start(Duration::from_millis(1)).unwrap();
        let (release, released) = channel::<()>();
        assert_eq!(writer.run(move || released.recv()).unwrap_err().kind(), ErrorKind::TimedOut);
        assert_eq!(writer.run(|| ()).unwrap_err().kind(), ErrorKind::ResourceBusy);
        drop(release);
        writer.patience = Duration::from_secs(60);
        let mut tries = std::iter::repeat_with(|| {
            std::thread::sleep(Duration::from_millis(1));
            writer.run(|| 7).ok()
        })
        .take(60_000);
        assert_eq!(tries.find_map(|it| it), Some(7));
    }
}
