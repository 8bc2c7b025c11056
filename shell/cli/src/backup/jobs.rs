//! Running numbered jobs on a few threads, and showing their progress.

use std::{
    sync::{
        Condvar, Mutex,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;

use super::patience::Stopped;
use crate::progress::Progress;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// One stage of a command, such as copying or checking.
pub struct Stage {
    verb: &'static str,
    pub threads: usize,
    total_bytes: Option<u64>,
    bytes: AtomicU64,
    progressed_at: Mutex<Instant>,
    /// A stage in the background has none.
    progress: Option<Mutex<Progress>>,
    is_cancelled: Mutex<bool>,
    cancelled: Condvar,
}

impl Stage {
    /// `verb` is in the past tense, as in "copied 3 MiB".
    pub fn new(verb: &'static str, threads: usize, total_bytes: Option<u64>) -> Stage {
        Stage {
            verb,
            total_bytes,
            progress: Some(Progress::new().into()),
            ..Stage::silent(threads)
        }
    }

    pub fn silent(threads: usize) -> Stage {
        let (verb, total_bytes, bytes, progress, is_cancelled, cancelled) = Default::default();
        let progressed_at = Instant::now().into();
        Stage {
            verb,
            threads,
            total_bytes,
            bytes,
            progressed_at,
            progress,
            is_cancelled,
            cancelled,
        }
    }

    /// Fails once the stage has been cancelled.
    pub fn add_bytes(&self, bytes: usize) -> Result<()> {
        self.bytes.fetch_add(bytes as u64, Relaxed);
        *self.progressed_at.lock().expect("no holder panics") = Instant::now();
        ensure!(self.goes_on_after(Duration::ZERO), Stopped);
        Ok(())
    }

    /// When any job last got further.
    pub fn progressed_at(&self) -> Instant {
        *self.progressed_at.lock().expect("no holder panics")
    }

    pub fn cancel(&self) {
        *self.is_cancelled.lock().expect("no holder panics") = true;
        self.cancelled.notify_all();
    }

    /// Waits so long, unless it is cancelled.
    pub fn goes_on_after(&self, pause: Duration) -> bool {
        let is_cancelled = self.is_cancelled.lock().expect("no holder panics");
        !*self
            .cancelled
            .wait_timeout_while(is_cancelled, pause, |it| !*it)
            .expect("no holder panics")
            .0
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
            for sender in std::iter::repeat_n(sender, count.min(self.threads)) {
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
        let Some(progress) = &self.progress else { return };
        let so_far = ByteSize(self.bytes.load(Relaxed));
        let of = self.total_bytes.map(|it| format!(" of {}", ByteSize(it))).unwrap_or_default();
        let mut progress = progress.lock().expect("no holder panics");
        progress.show(format!("{} {so_far}{of}, {done}", self.verb));
    }
}

/// Limits how many threads do something at once.
pub struct Semaphore {
    permits: Mutex<usize>,
    released: Condvar,
}

impl Semaphore {
    pub fn new(permits: usize) -> Semaphore {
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
