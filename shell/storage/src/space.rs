//! Free-space accounting. The disk says that it is full while a reserve is still left, so that writes are
//! refused by the shards rather than failing here, and so that deletes can be logged and compacted.
//!
//! Part of the reserve is held as a ballast file, which no other program can take. It is deleted
//! when space runs out. If even that is not enough, writers wait for room and nothing is lost.

mod unreclaimed;

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Instant,
};

use rustix::fs::{FallocateFlags, fallocate, statvfs};
use tallyport_model::disk::DiskEvent;

use self::unreclaimed::Unreclaimed;
use crate::{
    Config,
    layout::BALLAST,
    limits::space::{
        BALLAST_STEP, CHECK_DIVISOR, NEARLY_FULL_RESERVES, RETRY_DELAY, SCARCE_RESERVES,
    },
    notifier::Notifier,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Level {
    Ample,
    /// The reserve has been reached, but half of it is left.
    Full,
    Critical,
}

pub(crate) struct Space {
    dir: PathBuf,
    reserve: u64,
    /// The ballast's largest size, which is enough to flush all that the engine can hold in memory.
    max_ballast: u64,
    free: AtomicU64,
    /// What is free or in the ballast, less what the engine is about to need.
    usable: AtomicU64,
    engine_needs: AtomicU64,
    written_since_check: AtomicU64,
    /// How many writers are waiting for room, whatever the file system says that it has.
    waiting: AtomicU64,
    /// Locked while space is measured and a change is announced, so that workers hear the latest.
    level: Mutex<Level>,
    unreclaimed: Mutex<Unreclaimed>,
    /// What workers were last told. These change only while `level` is locked.
    is_nearly_full: AtomicBool,
    is_reclaiming: AtomicBool,
    stopping: AtomicBool,
    notifier: Arc<Notifier>,
}

/// The size of the file system that holds `dir`.
pub(crate) fn capacity(dir: &Path) -> io::Result<u64> {
    let volume = statvfs(dir)?;
    Ok(volume.f_blocks * volume.f_frsize)
}

impl Space {
    pub fn new(config: &Config, notifier: Arc<Notifier>) -> Space {
        Space {
            dir: config.dir.clone(),
            reserve: config.reserve(),
            max_ballast: (config.reserve() / 2).min(4 * config.write_buffer as u64),
            free: 0.into(),
            usable: 0.into(),
            engine_needs: 0.into(),
            written_since_check: 0.into(),
            waiting: 0.into(),
            level: Mutex::new(Level::Ample),
            unreclaimed: Mutex::default(),
            is_nearly_full: AtomicBool::new(false),
            is_reclaiming: AtomicBool::new(false),
            stopping: AtomicBool::new(false),
            notifier,
        }
    }

    pub fn free(&self) -> u64 {
        self.free.load(Relaxed)
    }

    /// How much more can be written before the disk is near to being full.
    pub fn room(&self) -> u64 {
        self.usable.load(Relaxed).saturating_sub(self.ample_from())
    }

    /// How much must be freed before half of the reserve is left.
    pub fn shortfall(&self) -> u64 {
        (self.reserve / 2).saturating_sub(self.usable.load(Relaxed))
    }

    /// A full disk must gain some space before it is full no longer, or it would fill again at once.
    fn ample_from(&self) -> u64 {
        self.reserve.saturating_add(self.reserve / 4)
    }

    /// Whether a burst of writes or a large compaction could bring the disk to its reserve.
    pub fn is_scarce(&self) -> bool {
        self.usable.load(Relaxed) / SCARCE_RESERVES < self.reserve
    }

    /// How much may be written in order to free more. Part of the reserve is left for the log.
    pub fn working_space(&self) -> u64 {
        let usable = self.usable.load(Relaxed);
        (usable.saturating_sub(self.reserve / 2) / 2).min(self.free() / 2)
    }

    pub fn is_full(&self) -> bool {
        *self.level.lock().expect("not poisoned") != Level::Ample
    }

    pub fn set_engine_needs(&self, bytes: u64) {
        self.engine_needs.store(bytes, Relaxed);
        self.unreclaimed().note_measured();
    }

    pub fn note_logged(&self, bytes: u64) {
        self.unreclaimed().logged += bytes;
        self.note_written(bytes);
    }

    /// How many bytes have been logged since the disk was opened.
    pub fn logged(&self) -> u64 {
        self.unreclaimed().logged
    }

    /// All that was deleted when so much had been [logged](Space::logged) has been freed.
    pub fn note_reclaimed(&self, logged: u64) {
        self.unreclaimed().note_reclaimed(logged);
        if self.is_reclaiming.load(Relaxed) {
            self.check();
        }
    }

    fn unreclaimed(&self) -> MutexGuard<'_, Unreclaimed> {
        self.unreclaimed.lock().expect("not poisoned")
    }

    pub fn note_written(&self, bytes: u64) {
        if self.written_since_check.fetch_add(bytes, Relaxed) + bytes > self.reserve / CHECK_DIVISOR
        {
            self.check();
        }
    }

    /// Looks at the file system, and tells the workers of any change.
    pub fn check(&self) {
        let mut level = self.level.lock().expect("not poisoned");
        self.written_since_check.store(0, Relaxed);
        let Ok(volume) = statvfs(&self.dir) else { return };
        let (mut free, ballast) = (volume.f_bavail * volume.f_frsize, self.ballast());
        let needs = self.engine_needs.load(Relaxed);
        let usable = (free + ballast).saturating_sub(needs);
        let new_level = match *level {
            _ if usable < self.reserve / 2 || self.waiting.load(Relaxed) > 0 => Level::Critical,
            Level::Ample if usable >= self.reserve => Level::Ample,
            _ if usable >= self.ample_from() => Level::Ample,
            _ => Level::Full,
        };
        if new_level == Level::Ample {
            self.unreclaimed().note_ample(Instant::now());
        }
        // The ballast counts as usable, so it must go before the engine needs its blocks.
        let is_needed = free < (self.reserve / 2).max(needs + self.reserve / 4);
        if new_level != Level::Ample && is_needed && self.drop_ballast() {
            free += ballast;
        }
        self.free.store(free, Relaxed);
        self.usable.store(usable, Relaxed);
        self.announce(&mut level, new_level);
    }

    /// Grows the ballast, if there is room. All that the engine has not flushed is in the log, so a
    /// node with a small log needs little, and an idle node never asks.
    pub fn grow_ballast(&self, log_size: u64) {
        let wanted = (2 * log_size).next_multiple_of(BALLAST_STEP).min(self.max_ballast);
        if self.is_full() || self.ballast() >= wanted {
            return;
        }
        // A file system that cannot do this merely has less slack.
        if let Ok(file) = File::options().append(true).create(true).open(self.dir.join(BALLAST)) {
            let _ = fallocate(file, FallocateFlags::empty(), 0, wanted);
        }
    }

    /// Runs `write` until it does not fail for want of space. Never pass it a sync.
    pub fn with_retries<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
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
            return self.drop_ballast();
        }
        self.announce(&mut self.level.lock().expect("not poisoned"), Level::Critical);
        if !self.drop_ballast() {
            self.waiting.fetch_add(1, Relaxed);
            thread::sleep(RETRY_DELAY);
            self.check();
            self.waiting.fetch_sub(1, Relaxed);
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

    fn ballast(&self) -> u64 {
        fs::metadata(self.dir.join(BALLAST)).map_or(0, |file| file.blocks() * 512)
    }

    fn drop_ballast(&self) -> bool {
        fs::remove_file(self.dir.join(BALLAST)).is_ok()
    }

    fn announce(&self, level: &mut Level, new: Level) {
        let old = std::mem::replace(level, new);
        let (spare, full) = (new == Level::Full, new != Level::Ample);
        let reserve = (spare != (old == Level::Full)).then_some(DiskEvent::Reserve { spare });
        let space = (full != (old != Level::Ample)).then_some(DiskEvent::Space { full });
        let usable = self.usable.load(Relaxed);
        let is_near = !full && usable / NEARLY_FULL_RESERVES < self.reserve;
        let is_behind = full && self.unreclaimed().is_too_much(usable, self.reserve);
        let tell =
            |told: &AtomicBool, new, event| (told.swap(new, Relaxed) != new).then_some(event);
        let near = tell(&self.is_nearly_full, is_near, DiskEvent::NearlyFull { is_near });
        let behind = tell(&self.is_reclaiming, is_behind, DiskEvent::Reclaiming { is_behind });
        self.notifier.notify([near, reserve, space, behind].into_iter().flatten());
    }
}
