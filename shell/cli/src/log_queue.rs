//! A bounded queue between a node's threads and its log, which may be a pipe that nobody reads.
//!
//! One thread writes the lines. When the queue is full further lines are dropped, and a later line
//! says how many. Only an error waits to be written, for a moment, since the process may end next.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc::{self, SyncSender},
    },
    time::Duration,
};

use tracing::{Level, Metadata};
use tracing_subscriber::fmt::MakeWriter;

const MAX_LINES: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

enum Item {
    Line(Vec<u8>),
    /// Dropped once all that came before it has been written.
    Flush(SyncSender<()>),
}

/// A handle on the queue.
#[derive(Clone)]
pub struct LogQueue {
    items: SyncSender<Item>,
    dropped: Arc<AtomicUsize>,
    flushes_each_line: bool,
}

impl LogQueue {
    /// Starts the thread that writes to standard error.
    pub fn start() -> io::Result<LogQueue> {
        let (items, queued) = mpsc::sync_channel(MAX_LINES);
        let queue = LogQueue { items, dropped: Arc::default(), flushes_each_line: false };
        let dropped = queue.dropped.clone();
        let write = move || {
            for item in queued {
                match item {
                    Item::Line(line) => _ = io::stderr().write_all(&line),
                    Item::Flush(waiter) => drop(waiter),
                }
                if let lines @ 1.. = dropped.swap(0, Relaxed) {
                    // If there is still no room for this line, the count is kept for the next try.
                    tracing::warn!(
                        lines,
                        "dropped lines of the log, since its reader was too slow"
                    );
                    _ = dropped.fetch_update(Relaxed, Relaxed, |more| {
                        (more > 0).then(|| more - 1 + lines)
                    });
                }
            }
        };
        std::thread::Builder::new().name("log-lines".into()).spawn(write)?;
        Ok(queue)
    }

    /// Waits until the lines so far have been written, unless that takes long.
    pub fn drain(&self) {
        let (waiter, written) = mpsc::sync_channel(0);
        if self.items.try_send(Item::Flush(waiter)).is_ok() {
            _ = written.recv_timeout(FLUSH_TIMEOUT);
        }
    }
}

/// The logger writes each line whole, in one call.
impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.items.try_send(Item::Line(line.to_vec())).is_err() {
            self.dropped.fetch_add(1, Relaxed);
        } else if self.flushes_each_line {
            self.drain();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl MakeWriter<'_> for LogQueue {
    type Writer = LogQueue;

    fn make_writer(&self) -> LogQueue {
        self.clone()
    }

    fn make_writer_for(&self, line: &Metadata) -> LogQueue {
        LogQueue { flushes_each_line: *line.level() == Level::ERROR, ..self.clone() }
    }
}
