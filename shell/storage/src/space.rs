//! Free space. The disk says that it is full while a reserve is still left, so that writes are
//! refused above rather than failing here.
//!
//! If something else takes the reserve too, a ballast file is deleted so that the writes already
//! accepted can finish. If even that is not enough, writers wait for room and nothing is lost.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use rustix::fs::{FallocateFlags, fallocate, statvfs};
use tallyport_model::disk::DiskEvent;

use crate::{Config, config::MIB, directory::BALLAST, notifier::Notifier};

const RESERVE: u64 = 1024 * MIB;
const MAX_BALLAST: u64 = 64 * MIB;
const RETRY: Duration = Duration::from_millis(200);

pub(crate) struct Space {
    dir: PathBuf,
    reserve: u64,
    /// A small node cannot have accepted more than this, and many may share a file system.
    memory: u64,
    free: AtomicU64,
    /// Locked while a change is announced, so that workers hear changes in order.
    full: Mutex<bool>,
    stopping: AtomicBool,
    notifier: Arc<Notifier>,
}

impl Space {
    pub fn new(config: &Config, notifier: Arc<Notifier>) -> io::Result<Space> {
        let volume = statvfs(&config.dir)?;
        Ok(Space {
            dir: config.dir.clone(),
            reserve: config.reserve.unwrap_or(RESERVE.min(volume.f_blocks * volume.f_frsize / 10)),
            memory: config.memory as u64,
            free: AtomicU64::new(volume.f_bavail * volume.f_frsize),
            full: Mutex::new(false),
            stopping: AtomicBool::new(false),
            notifier,
        })
    }

    pub fn free(&self) -> u64 {
        self.free.load(Relaxed)
    }

    pub fn is_full(&self) -> bool {
        *self.full.lock().expect("not poisoned")
    }

    /// Looks at the file system, and tells the workers of any change.
    pub fn check(&self) {
        let Ok(volume) = statvfs(&self.dir) else { return };
        let free = volume.f_bavail * volume.f_frsize;
        self.free.store(free, Relaxed);
        // The gap holds the ballast twice, so that dropping or laying it never flips the verdict.
        let roomy = self.reserve.saturating_add(2 * self.ballast_size());
        if free < self.reserve {
            self.announce(true);
        } else if free >= roomy {
            self.announce(false);
        }
        if free < self.ballast_size() {
            self.drop_ballast();
        }
    }

    /// Lays the ballast if there is room. An idle node never asks, and so stays small.
    pub fn lay_ballast(&self) {
        let path = self.dir.join(BALLAST);
        if self.is_full() || path.exists() {
            return;
        }
        // A file system that cannot do this merely has less slack.
        if let Ok(file) = File::create(path) {
            let _ = fallocate(file, FallocateFlags::empty(), 0, self.ballast_size());
        }
    }

    /// Runs `write` until it does not fail for want of space. Never pass it a sync.
    pub fn patiently<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        loop {
            match write() {
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                    ) && self.wait_for_room() => {}
                result => return result,
            }
        }
    }

    /// Called when a write found no room. Returns whether to try again.
    pub fn wait_for_room(&self) -> bool {
        if self.is_stopping() {
            return false;
        }
        self.announce(true);
        if !self.drop_ballast() {
            thread::sleep(RETRY);
        }
        true
    }

    /// Makes writers give up instead of waiting, so that the disk can close.
    pub fn stop_waiting(&self) {
        self.stopping.store(true, Relaxed);
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping.load(Relaxed)
    }

    fn ballast_size(&self) -> u64 {
        MAX_BALLAST.min(self.reserve / 4).min(self.memory)
    }

    fn drop_ballast(&self) -> bool {
        fs::remove_file(self.dir.join(BALLAST)).is_ok()
    }

    fn announce(&self, full: bool) {
        let mut was_full = self.full.lock().expect("not poisoned");
        if std::mem::replace(&mut *was_full, full) != full {
            self.notifier.notify([DiskEvent::Space { full }]);
        }
    }
}
