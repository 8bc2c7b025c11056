//! The files under raft-engine, made to fail in the ways that we want.
//!
//! Left alone, it panics when a sync fails and gives up when space runs out. Here a failed sync
//! condemns the disk, and a write without room waits for some.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write},
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use crate::{error::Damage, notifier::Notifier, space::Space};

/// A sync that must also record a file's growth costs about twice as much, so a file grows ahead
/// of its contents, by its own length up to this much. An idle node's files thus stay small.
static ZEROS: [u8; 256 << 10] = [0; _];

#[derive(Clone)]
pub(super) struct Files {
    pub space: Arc<Space>,
    pub notifier: Arc<Notifier>,
}

pub(super) struct LogFile {
    file: File,
    files: Files,
}

/// A place in a file that others are reading too.
pub(super) struct Cursor {
    log: Arc<LogFile>,
    offset: u64,
    length: u64,
    /// raft-engine cuts off the zeros at a file's end only if they are within what it allocated.
    allocated: u64,
}

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        let create = || File::options().read(true).write(true).create_new(true).open(&path);
        Ok(LogFile { file: self.space.patiently(create)?, files: self.clone() })
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        let writable = permission == Permission::ReadWrite;
        let file = File::options().read(true).write(writable).open(path)?;
        Ok(LogFile { file, files: self.clone() })
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn new_reader(&self, log: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { log, offset: 0, length: 0, allocated: 0 })
    }

    fn new_writer(&self, log: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { length: log.file.metadata()?.len(), log, offset: 0, allocated: 0 })
    }
}

impl Handle for LogFile {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        self.file.set_len(offset as u64)
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.file.metadata()?.len() as usize)
    }

    /// Never fails, so a writer must ask whether the disk is condemned before it acknowledges.
    fn sync(&self) -> io::Result<()> {
        if let Err(error) = self.file.sync_data() {
            self.files.notifier.condemn(Damage(format!("log: a sync failed: {error}")));
        }
        Ok(())
    }
}

impl LogFile {
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.files.space.patiently(|| self.file.write_all_at(bytes, offset))
    }
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.log.file.read_at(buffer, self.offset)?;
        self.offset += count as u64;
        Ok(count)
    }
}

impl Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.log.write_at(bytes, self.offset)?;
        self.offset += bytes.len() as u64;
        if self.offset > self.length {
            let room = self.allocated.saturating_sub(self.offset);
            let ahead = room.min(self.offset).min(ZEROS.len() as u64);
            self.log.write_at(&ZEROS[..ahead as usize], self.offset)?;
            self.length = self.offset + ahead;
        }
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
        (self.offset, self.length, self.allocated) = (offset as u64, offset as u64, offset as u64);
        self.log.truncate(offset)
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.allocated = (offset + size) as u64;
        Ok(())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tallyport_model::disk::{DiskEvent, DiskRequest};

    use super::*;
    use crate::{Config, Disk, OpenError};

    #[test]
    fn after_a_failed_sync_nothing_is_acknowledged_and_the_disk_never_opens_again() {
        let dir = tempfile::tempdir().unwrap();
        let config = Config { reserve: Some(0), ..Config::new(dir.path(), 8 << 20, 1) };
        let (sender, events) = crossbeam_channel::unbounded();
        let (disk, _) = Disk::open(&config, move |_, batch| sender.send(batch).unwrap()).unwrap();
        let files =
            Files { space: disk.shared.space.clone(), notifier: disk.shared.notifier.clone() };

        // Linux refuses to sync this file.
        files.open("/dev/null", Permission::ReadWrite).unwrap().sync().unwrap();
        disk.submit([DiskRequest::SaveNode { save: 1, record: "".into() }]);
        drop((files, disk));

        let events: Vec<_> = events.iter().flatten().collect();
        assert!(matches!(events[..], [DiskEvent::Damaged { group: None, .. }]), "{events:?}");
        assert!(matches!(Disk::open(&config, |_, _| {}), Err(OpenError::Damaged(_))));
    }
}
