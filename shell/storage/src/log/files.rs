//! The file system that raft-engine is given, which decides how I/O errors are handled.
//!
//! With its own, raft-engine panics when a sync fails and gives up when space runs out. Here a write without
//! room waits for some. A failed sync or read stops the disk, and after that no file is changed, so
//! that nothing is built on what may be missing and nothing is deleted because of it.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::pages::PageWriter;
use crate::{
    Config,
    config::Access,
    error::DiskError,
    fs_util::sync_directory,
    limits::log_files::{MOST_ZEROS, TRIM_PERIODS},
    notifier::Notifier,
    space::Space,
};

#[derive(Clone)]
pub(crate) struct Files {
    pub space: Arc<Space>,
    pub notifier: Arc<Notifier>,
    /// With `ReadOnly`, every change seems to succeed and none is made.
    pub access: Access,
    /// The write that takes a file to this length is its last.
    full_length: u64,
    /// The files that the log had at its start, and that raft-engine has yet to open.
    pub unopened: Arc<Mutex<BTreeSet<PathBuf>>>,
    /// The files that have been opened, and neither reused nor deleted since. No name comes twice.
    current: Arc<Mutex<BTreeSet<PathBuf>>>,
}

pub(crate) struct LogFile {
    file: File,
    path: PathBuf,
    files: Files,
    /// Where the file would end, if it had been cut although it is read-only.
    cut_at: AtomicU64,
    /// It was synced and closed, so it cannot have a torn end.
    is_finished: bool,
    /// Whether it may have changed since it was last synced.
    is_dirty: AtomicBool,
}

/// One reader's or writer's position in a shared file.
pub(crate) struct Cursor {
    log: Arc<LogFile>,
    offset: u64,
    length: u64,
    /// raft-engine cuts off the zeros at a file's end only if they are within what it allocated.
    allocated: u64,
    /// Whether the file is full, and has been cut at `length`.
    is_cut: bool,
    pages: PageWriter,
}

/// The length at which the log goes on to its next file.
pub(super) fn full_length(config: &Config) -> u64 {
    config.log_budget / TRIM_PERIODS / 4
}

impl Files {
    pub fn new(
        config: &Config,
        space: Arc<Space>,
        notifier: Arc<Notifier>,
        access: Access,
    ) -> Files {
        Files {
            space,
            notifier,
            access,
            full_length: full_length(config),
            unopened: Arc::default(),
            current: Arc::default(),
        }
    }

    /// Every change to a file goes through here.
    fn change(&self, make: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        // mutant: failed_sync/2
        // mutant: frozen_after_failure
        self.notifier.check().map_err(io::Error::other)?;
        if self.access == Access::ReadOnly { Ok(()) } else { make() }
    }

    fn current(&self) -> MutexGuard<'_, BTreeSet<PathBuf>> {
        self.current.lock().expect("not poisoned")
    }

    fn stop(&self, operation: &str, error: &io::Error) {
        self.notifier.stop(DiskError::Failed(format!("log: a {operation} failed: {error}")));
    }
}

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        let create = || File::create_new(&path).map(drop);
        self.change(|| self.space.with_retries(create))?;
        let path =
            if self.access == Access::ReadOnly { "/dev/null".as_ref() } else { path.as_ref() };
        self.open(path, Permission::ReadWrite)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        self.unopened.lock().expect("not poisoned").remove(path.as_ref());
        let is_finished = permission == Permission::ReadOnly;
        let writable = !is_finished && self.access == Access::ReadWrite;
        let file = File::options().read(true).write(writable).open(&path)?;
        self.current().insert(path.as_ref().into());
        Ok(LogFile {
            file,
            path: path.as_ref().into(),
            files: self.clone(),
            cut_at: u64::MAX.into(),
            is_finished,
            is_dirty: true.into(),
        })
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.current().remove(path.as_ref());
        self.change(|| fs::remove_file(path))
    }

    /// A file that is reused is overwritten next. A power cut must not leave that under its old name,
    /// which is in the log's sequence.
    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.current().remove(from.as_ref());
        self.change(|| fs::rename(from, &to))?;
        let folder = to.as_ref().parent().expect("the log's files are in a folder");
        self.change(|| sync_directory(folder).inspect_err(|it| self.stop("sync", it)))
    }

    fn new_reader(&self, log: Arc<LogFile>) -> io::Result<Cursor> {
        let pages = PageWriter::default();
        Ok(Cursor { log, offset: 0, length: 0, allocated: 0, is_cut: false, pages })
    }

    fn new_writer(&self, log: Arc<LogFile>) -> io::Result<Cursor> {
        let pages = match self.access {
            Access::ReadOnly => PageWriter::default(),
            Access::ReadWrite => PageWriter::open(&log.path),
        };
        Ok(Cursor { length: log.file.metadata()?.len(), pages, ..self.new_reader(log)? })
    }
}

impl Handle for LogFile {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        if self.is_finished {
            // raft-engine would cut off the bad write, and then panic at the gap before the next.
            let detail = "log: the last write of an earlier file fails its checksum";
            self.files.notifier.stop(DiskError::Damaged(detail.into()));
        }
        if self.files.access == Access::ReadOnly {
            self.cut_at.store(offset as u64, Relaxed);
        }
        self.is_dirty.store(true, Relaxed);
        self.files.change(|| self.file.set_len(offset as u64))
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.file.metadata()?.len().min(self.cut_at.load(Relaxed)) as usize)
    }

    /// Never fails, so a writer must ask whether the disk has stopped before it acknowledges.
    fn sync(&self) -> io::Result<()> {
        if self.is_dirty.swap(false, Relaxed)
            && let Err(error) = self.files.change(|| self.file.sync_data())
        {
            self.files.stop("sync", &error);
        }
        Ok(())
    }
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let LogFile { file, path, files, .. } = &*self.log;
        let count = file.read_at(buffer, self.offset).inspect_err(|it| files.stop("read", it))?;
        // It may have been overwritten with later entries, whose checksums are good.
        if !files.current().contains(path) {
            return Err(io::ErrorKind::NotFound.into());
        }
        self.offset += count as u64;
        Ok(count)
    }
}

impl Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Cursor { log, pages, offset, length, allocated, is_cut } = self;
        let (LogFile { file, files, .. }, end) = (&**log, *offset + bytes.len() as u64);
        // raft-engine will cut a full file here and sync it again. Now this write's sync does for both.
        let is_full = end >= files.full_length;
        let most = if is_full { end } else { end.max(*allocated).max(*length) };
        let zeros = if end > *length { (most - end).min(end).min(MOST_ZEROS) } else { 0 };
        log.is_dirty.store(true, Relaxed);
        *is_cut = false;
        files.change(|| {
            let write = || pages.write(file, *offset, bytes, zeros as usize);
            *length = files.space.with_retries(write)?.max(*length);
            Ok(())
        })?;
        // mutant: log_padding_is_cut
        if *length > most {
            log.truncate(most as usize)?;
        }
        (*offset, *length, *is_cut) = (end, end.max(*length).min(most), is_full);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.offset = match to {
            SeekFrom::Start(offset) => offset,
            SeekFrom::Current(by) => self.offset.saturating_add_signed(by),
            SeekFrom::End(by) => (self.log.file_size()? as u64).saturating_add_signed(by),
        };
        Ok(self.offset)
    }
}

impl WriteExt for Cursor {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        let is_done = std::mem::take(&mut self.is_cut) && offset as u64 == self.length;
        (self.offset, self.length, self.allocated) = (offset as u64, offset as u64, offset as u64);
        if is_done { Ok(()) } else { self.log.truncate(offset) }
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.allocated = (offset + size) as u64;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::disk::{DiskEvent, DiskRequest};

    use super::*;
    use crate::{Disk, log::pages::PAGE_BYTES};

    #[test]
    #[cfg_attr(not(target_os = "linux"), ignore = "it relies on how Linux treats files")]
    fn a_write_to_a_recycled_file_clears_the_rest_of_its_last_page_and_nothing_else() {
        let dir = tempfile::tempdir().unwrap();
        let config = Config { reserve: Some(0), ..Config::new(dir.path(), 8 << 20, 1) };
        let (disk, _) = Disk::open(&config, |_, _| {}).unwrap();
        let (space, notifier) = (disk.shared.space.clone(), disk.shared.notifier.clone());
        let files = Files::new(&config, space, notifier, Access::ReadWrite);
        let (path, mut expected) = (dir.path().join("recycled"), vec![9; 5 * PAGE_BYTES]);
        fs::write(&path, &expected).unwrap();

        let file = files.open(&path, Permission::ReadWrite).unwrap();
        let (mut writer, mut end) = (files.new_writer(file.into()).unwrap(), 0);
        for (byte, length) in (1..).zip([16, 100, PAGE_BYTES - 116, 1, 2 * PAGE_BYTES]) {
            writer.write_all(&vec![byte; length]).unwrap();
            expected[end..end + length].fill(byte);
            end += length;
            expected[end..end.next_multiple_of(PAGE_BYTES)].fill(0);
            assert!(fs::read(&path).unwrap() == expected, "after write {byte}");
        }
    }

    /// raft-engine would close the file with them, and take them for damage at the next start.
    #[test]
    fn no_zeros_are_left_beyond_what_was_allocated() {
        let dir = tempfile::tempdir().unwrap();
        let config = Config { reserve: Some(0), ..Config::new(dir.path(), 8 << 20, 1) };
        let (disk, _) = Disk::open(&config, |_, _| {}).unwrap();
        let crate::Shared { space, notifier, .. } = &*disk.shared;
        let files = Files::new(&config, space.clone(), notifier.clone(), Access::ReadWrite);
        let path = dir.path().join("file");
        let mut writer = files.new_writer(files.create(&path).unwrap().into()).unwrap();
        for (allocated, written, length) in
            [(9000, 100, PAGE_BYTES), (9000, 5000, 9000), (9999, 4899, 9999)]
        {
            writer.allocate(0, allocated).unwrap();
            writer.write_all(&vec![1; written]).unwrap();
            assert_eq!(fs::metadata(&path).unwrap().len(), length as u64);
        }
    }

    #[test]
    fn a_reader_gets_nothing_from_a_file_that_has_been_reused() {
        let dir = tempfile::tempdir().unwrap();
        let config = Config { reserve: Some(0), ..Config::new(dir.path(), 8 << 20, 1) };
        let (disk, _) = Disk::open(&config, |_, _| {}).unwrap();
        let crate::Shared { space, notifier, .. } = &*disk.shared;
        let files = Files::new(&config, space.clone(), notifier.clone(), Access::ReadWrite);
        let [old, new] = ["old", "new"].map(|name| dir.path().join(name));
        fs::write(&old, [1, 2]).unwrap();

        let file = files.open(&old, Permission::ReadOnly).unwrap();
        let mut reader = files.new_reader(file.into()).unwrap();
        reader.read_exact(&mut [0]).unwrap();
        files.reuse(&old, &new).unwrap();
        assert!(reader.read(&mut [0]).is_err());
        notifier.check().expect("the disk goes on");
    }

    #[test]
    fn the_sync_of_a_files_last_write_leaves_nothing_to_sync_when_the_file_is_closed() {
        let dir = tempfile::tempdir().unwrap();
        let config = Config { reserve: Some(0), ..Config::new(dir.path(), 8 << 20, 1) };
        let (disk, _) = Disk::open(&config, |_, _| {}).unwrap();
        let (space, notifier) = (disk.shared.space.clone(), disk.shared.notifier.clone());
        let files = Files::new(&config, space, notifier, Access::ReadWrite);
        let (path, full) = (dir.path().join("file"), files.full_length as usize);
        for (old_length, length) in [(0, full), (2 * full, full + 1), (2 * full, full - 1)] {
            fs::write(&path, vec![9; old_length]).unwrap();
            let file = Arc::new(files.open(&path, Permission::ReadWrite).unwrap());
            let mut writer = files.new_writer(file.clone()).unwrap();
            writer.write_all(&vec![1; length]).unwrap();
            assert!(file.is_dirty.load(Relaxed));
            file.sync().unwrap();
            writer.truncate(length).unwrap();
            assert_eq!(file.is_dirty.load(Relaxed), length < full);
            assert!(fs::read(&path).unwrap() == vec![1; length]);
        }
    }

    #[test]
    #[cfg_attr(not(target_os = "linux"), ignore = "it relies on how Linux treats files")]
    fn after_a_failed_sync_nothing_is_acknowledged_or_changed_until_the_disk_is_opened_again() {
        let dir = tempfile::tempdir().unwrap();
        let config = Config { reserve: Some(0), ..Config::new(dir.path(), 8 << 20, 1) };
        let (sender, events) = crossbeam_channel::unbounded();
        let (disk, _) = Disk::open(&config, move |_, batch| sender.send(batch).unwrap()).unwrap();
        let (space, notifier) = (disk.shared.space.clone(), disk.shared.notifier.clone());
        let files = Files::new(&config, space, notifier, Access::ReadWrite);

        // Linux refuses to sync this file.
        files.open("/dev/null", Permission::ReadWrite).unwrap().sync().unwrap();
        disk.submit([DiskRequest::SaveNode { save: 1, record: "".into() }]);
        assert!(files.delete(dir.path().join("WITNESS")).is_err());
        drop((files, disk));

        let events: Vec<_> = events.iter().flatten().collect();
        assert!(matches!(events[..], [DiskEvent::Failed { .. }]), "{events:?}");
        assert_eq!(Disk::open(&config, |_, _| {}).unwrap().1.node, None);
    }
}
