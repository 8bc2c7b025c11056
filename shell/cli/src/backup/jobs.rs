//! Running numbered jobs on a few threads, and showing their progress.

use std::{
    sync::{
        Condvar, Mutex,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

use anyhow::Result;
use bytesize::ByteSize;

use crate::progress::Progress;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// One stage of a command, such as copying or checking.
pub struct Stage {
    verb: &'static str,
    threads: u8,
    total_bytes: Option<u64>,
    bytes: AtomicU64,
    progress: Mutex<Progress>,
}

impl Stage {
    /// `verb` is in the past tense, as in "copied 3 MiB".
    pub fn new(verb: &'static str, threads: u8, total_bytes: Option<u64>) -> Stage {
        let (bytes, progress) = (AtomicU64::new(0), Progress::new().into());
        Stage { verb, threads, total_bytes, bytes, progress }
    }

    pub fn add_bytes(&self, bytes: usize) {
        self.bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// Runs `job` for each number below `count`, and returns the results in that order. No job is
    /// started after one has failed. `unit` names what the numbers count.
    pub fn run<T: Send>(
        &self,
        count: usize,
        unit: &str,
        job: impl Fn(usize) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let (next, (sender, receiver)) = (AtomicUsize::new(0), mpsc::channel());
        let work = |sender: mpsc::Sender<_>| {
            while let number = next.fetch_add(1, Relaxed)
                && number < count
            {
                _ = sender.send((number, job(number).inspect_err(|_| next.store(count, Relaxed))));
            }
        };
        let mut results = Vec::new();
        thread::scope(|scope| {
            for sender in std::iter::repeat_n(sender, count.min(self.threads.into())) {
                scope.spawn(move || work(sender));
            }
            loop {
                match receiver.recv_timeout(PROGRESS_INTERVAL) {
                    Ok(result) => results.push(result),
                    Err(mpsc::RecvTimeoutError::Timeout) => {}
                    Err(mpsc::RecvTimeoutError::Disconnected) => break,
                }
                self.show(&format!("{} of {count} {unit}", results.len()));
            }
        });
        results.sort_by_key(|(number, _)| *number);
        results.into_iter().map(|(_, result)| result).collect()
    }

    fn show(&self, done: &str) {
        let so_far = ByteSize(self.bytes.load(Relaxed));
        let of = self.total_bytes.map(|it| format!(" of {}", ByteSize(it))).unwrap_or_default();
        let mut progress = self.progress.lock().expect("no holder panics");
        progress.show(format!("{} {so_far}{of}, {done}", self.verb));
    }
}

/// Limits how many threads do something at once.
pub struct Semaphore {
    permits: Mutex<u8>,
    released: Condvar,
}

impl Semaphore {
    pub fn new(permits: u8) -> Semaphore {
        Semaphore { permits: Mutex::new(permits), released: Condvar::new() }
    }

    pub fn with_permit<T>(&self, work: impl FnOnce() -> T) -> T {
        let permits = || self.permits.lock().expect("no holder panics");
        *self.released.wait_while(permits(), |free| *free == 0).expect("no holder panics") -= 1;
        let result = work();
        *permits() += 1;
        self.released.notify_one();
        result
    }
}
