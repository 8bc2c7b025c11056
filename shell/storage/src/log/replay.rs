//! Opens the log, and tells a torn last write from the loss of an acknowledged one.
//!
//! raft-engine cuts its newest file at the first write that does not parse, whatever follows, and
//! skips files before a missing one. Four checks make that safe:
//!
//! - Its files must [follow on from each other](super::continuity).
//! - The log must reach its watermark, which trails the last sync by moments.
//! - If any trailer in the newest file, or in one that is skipped, has the number *n*, write *n* − 1 was
//!   synced, so it must reach that.
//! - The headers must add up to the last trailer's digest, and their entries must all be there.
//!
//! After a failed sync Linux keeps the pages that it could not write, and marks them clean. They read
//! back well, no later sync writes them, and a power cut would leave a hole where they are. So the
//! newest files are copied, and the copies synced, before anything is built on them. Writing the same
//! bytes in place is not enough: ext4 would go on reading those blocks as zeros. See
//! journal/decisions/failed-syncs.md.

use std::{
    fs::{self, File},
    io::{
        self,
        ErrorKind::{QuotaExceeded, StorageFull},
    },
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use raft_engine::ReadableSize;
use tallyport_model::{
    GroupId, codec,
    disk::{Append, Discard, Entry, ReplicaRecord},
};

use super::{
    Header, Job, Log, NODE, RECORD, Trailer, Writer, continuity,
    files::{self, Files},
};
use crate::{
    Config, OpenError, Requester, config::Access, directory::Directory, error::DiskError, fs_util,
    layout::LOG, limits::replay::ENTRIES_PER_WRITE,
};

/// The extensions of raft-engine's two sequences of files.
const QUEUES: [&str; 2] = ["raftlog", "rewrite"];

type DecodeHeader<'a> = &'a dyn Fn(&[u8]) -> Result<Header, codec::Malformed>;

/// Returns the log, its writer and the node's record.
pub(crate) fn recover(
    config: &Config,
    directory: &Directory,
    files: Files,
) -> Result<(Log, Writer, Option<Bytes>), OpenError> {
    recover_with(config, directory, files, &|header| codec::decode(header))
}

/// As [`recover`], for a log whose headers are in an earlier format.
pub(crate) fn recover_with(
    config: &Config,
    directory: &Directory,
    files: Files,
    decode: DecodeHeader,
) -> Result<(Log, Writer, Option<Bytes>), OpenError> {
    let (path, secret) = (config.dir.join(LOG), directory.secret());
    let synced =
        directory.watermarks().sync_seq.max(highest_sync_seq(&path, &secret)?.saturating_sub(1));
    let (notifier, access) = (files.notifier.clone(), files.access);
    if access == Access::ReadWrite {
        // mutant: rewrite_end
        rewrite_ends(&path)?;
    } else {
        continuity::check(&path, &secret)?;
    }
    let unopened = files.unopened.clone();
    unopened.lock().expect("not poisoned").extend(fs_util::list(&path, is_log_file)?);
    let store =
        raft_engine::Engine::open_with_file_system(settings(config, &path)?, Arc::new(files));
    // raft-engine takes a read that failed for the log's torn end.
    notifier.check()?;
    let store = store.map_err(OpenError::from_library);
    // It also leaves out a file whose status it cannot read. It opens all the rest before it reads any.
    if !matches!(store, Err(OpenError::Io(_)))
        && let Some(file) = unopened.lock().expect("not poisoned").first()
    {
        let detail = format!("{}: its status cannot be read, or it is no file", file.display());
        return Err(io::Error::other(detail).into());
    }
    let log = Log::new(store?);

    let trailer = match log.store.get(NODE, &secret).and_then(|trailer| Trailer::decode(&trailer)) {
        Some(trailer) => trailer,
        None if directory.is_new() => Trailer::default(),
        None => return Err(OpenError::Damaged("the log is empty or another node's".into())),
    };
    // mutant: torn_tail
    if trailer.sync_seq < synced {
        let detail = format!("the log ends at write {}, but {synced} was synced", trailer.sync_seq);
        return Err(OpenError::Damaged(detail));
    }

    let mut writer = Writer::new(secret, trailer.sync_seq, config.log_budget);
    let node = log.store.get(NODE, RECORD);
    writer.account(NODE, node.as_deref());
    let node = node.map(Bytes::from);
    writer.keep_spare(node.clone());
    for group in log.store.raft_groups().into_iter().filter_map(|owner| owner.try_into().ok()) {
        recover_group(&log, GroupId(group), &mut writer, decode)?;
    }
    if writer.digest() != trailer.digest {
        return Err(OpenError::Damaged("the log has lost a record".into()));
    }
    if access == Access::ReadWrite {
        // The number stays as it is, so that restarts cannot bring an old disk up to the number that
        // its peers remember.
        writer.commit(&log, &notifier)?;
        directory.update_watermarks(|watermarks| watermarks.sync_seq = trailer.sync_seq)?;
        // The log has proved whole without these, and raft-engine would never delete them.
        for file in before_last_gap(&path)? {
            // If this fails, the next start tries again.
            _ = fs::remove_file(file);
        }
    }
    Ok((log, writer, node))
}

/// A purge keeps its oldest files for reuse, under their old names, and may delete later ones.
fn before_last_gap(path: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = fs_util::list(path, |name| is_log_file(name) && name.ends_with(QUEUES[0]))?;
    let number = |file: &Path| file.file_stem()?.to_str()?.parse::<u64>().ok();
    files.sort_by_key(|file| number(file));
    let is_gap = |pair: &[PathBuf]| number(&pair[0]).map(|it| it + 1) < number(&pair[1]);
    // mutant: log_before_gap
    files.truncate(files.windows(2).rposition(is_gap).map_or(0, |last| last + 1));
    Ok(files)
}

/// Writes a new log at `path` that holds just these records and entries. Each replica comes with the
/// index through which its log was trimmed.
pub(crate) fn create(
    config: &Config,
    path: &Path,
    files: Files,
    (secret, sync_seq): ([u8; 16], u64),
    node: Option<Bytes>,
    replicas: impl Iterator<Item = Result<(GroupId, ReplicaRecord, u64, Vec<Entry>), DiskError>>,
) -> Result<(), OpenError> {
    let notifier = files.notifier.clone();
    let store =
        raft_engine::Engine::open_with_file_system(settings(config, path)?, Arc::new(files));
    let log = Log::new(store.map_err(OpenError::from_library)?);
    let mut writer = Writer::new(secret, sync_seq, config.log_budget);
    // Even a log with no record needs its trailer.
    writer.commit(&log, &notifier)?;
    let mut write = |job| writer.stage(job).and_then(|_| writer.commit(&log, &notifier));
    node.map(|record| write(Job::SaveNode { save: 0, record })).transpose()?;
    for replica in replicas {
        let (group, record, trimmed, entries) = replica?;
        let requester = Requester { group, replica: record.replica };
        let append = |discard, record: Option<_>, entries| {
            Job::Append(
                requester,
                Append { write: 0, discard, record: record.map(Box::new), commit: 0, entries },
            )
        };
        let discard = if trimmed > 0 { Discard::Through(trimmed) } else { Discard::Nothing };
        write(append(discard, Some(record), Vec::new()))?;
        for page in entries.chunks(ENTRIES_PER_WRITE) {
            write(append(Discard::Nothing, None, page.to_vec()))?;
        }
    }
    drop(log);
    notifier.check()?;
    Ok(fs_util::sync_directory(path)?)
}

fn recover_group(
    log: &Log,
    group: GroupId,
    writer: &mut Writer,
    decode: DecodeHeader,
) -> Result<(), DiskError> {
    let owner = group.0.into();
    let Some(encoded) = log.store.get(owner, RECORD) else { return Ok(()) };
    let header = decode(&encoded)?;
    let found = log.store.first_index(owner).zip(log.store.last_index(owner));
    // Entries that were copied aside come back if the write that discarded them has been purged.
    let stale = match (&header.entries, found) {
        (None, found) => found.map(|(_, last)| last),
        (Some(entries), Some((first, last)))
            if first <= *entries.start() && last == *entries.end() =>
        {
            (first < *entries.start()).then(|| entries.start() - 1)
        }
        (Some(entries), _) => {
            return Err(DiskError::Damaged(format!(
                "the log lacks some of group {owner}'s {entries:?}"
            )));
        }
    };
    writer.account(owner, Some(&encoded));
    writer.adopt(group, header, stale);
    Ok(())
}

/// Nothing is written after a sync has failed, so only the newest files can hold pages that the
/// device lacks.
fn rewrite_ends(path: &Path) -> io::Result<()> {
    for queue in QUEUES {
        let Some(newest) = newest_file(path, queue)? else { continue };
        let (bytes, copy) =
            (fs::read(&newest).map_err(fs_util::at(&newest))?, path.join("copy.tmp"));
        match fs_util::write_durably(&copy, &bytes) {
            Ok(()) => fs::rename(copy, newest)?,
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                fs_util::if_found(fs::remove_file(copy))?;
                rewrite_in_place(&newest, &bytes)?;
            }
            Err(error) => return Err(error),
        }
    }
    fs_util::sync_directory(path)
}

/// For a disk without room for a copy. The kernel forgets what it wrongly believes about the file's
/// blocks when it drops their pages, but it may decline to drop one that another program is using.
fn rewrite_in_place(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    file.write_all_at(bytes, 0)?;
    file.sync_all()
}

fn is_log_file(name: &str) -> bool {
    name.split_once('.').is_some_and(|(number, queue)| {
        number.len() == continuity::NUMBER_BYTES
            && number.parse::<u64>().is_ok()
            // mutant: log_overlooked
            && QUEUES.contains(&queue)
    })
}

fn newest_file(path: &Path, queue: &str) -> io::Result<Option<PathBuf>> {
    Ok(fs_util::list(path, |name| name.ends_with(queue))?.pop())
}

/// The highest sequence number in the newest file, or before a gap. A purged file has only lower
/// ones, but a salvage numbers its files from 1 again, and an old copy may have been put over them.
fn highest_sync_seq(path: &Path, secret: &[u8]) -> io::Result<u64> {
    let Some(newest) = newest_file(path, QUEUES[0])? else { return Ok(0) };
    // A purged file that cannot be read must not stop a start.
    let skipped = before_last_gap(path)?.into_iter().flat_map(|it| highest_in(&it, secret));
    // mutant: newer_log_before_gap
    Ok(skipped.fold(highest_in(&newest, secret)?, u64::max))
}

/// A recycled file's leftovers have only lower numbers than its own writes.
fn highest_in(file: &Path, secret: &[u8]) -> io::Result<u64> {
    let bytes = fs::read(file).map_err(fs_util::at(file))?;
    let trailers = memchr::memmem::find_iter(&bytes, secret).filter_map(|key| {
        // A value follows its key and one byte of length.
        Trailer::decode(bytes.get(key + secret.len() + 1..)?.get(..Trailer::SIZE)?)
    });
    Ok(trailers.map(|trailer| trailer.sync_seq).max().unwrap_or(0))
}

fn settings(config: &Config, path: &Path) -> io::Result<raft_engine::Config> {
    let dir = path.to_owned().into_os_string().into_string();
    Ok(raft_engine::Config {
        dir: dir.map_err(|_| io::Error::other("the data directory's name is not UTF-8"))?,
        // Zero turns compression off.
        batch_compression_threshold: ReadableSize(0),
        target_file_size: ReadableSize(files::full_length(config)),
        // Five trim periods are in use at a purge, or six if a flush is slow. If ten purges running find
        // a busy group in the oldest fifth of the files, raft-engine copies most of its entries.
        purge_threshold: ReadableSize(config.log_budget / 16 * 15),
        recovery_threads: 2,
        recovery_read_block_size: ReadableSize::kb(256),
        ..Default::default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Disk;

    #[test]
    fn a_whole_record_that_does_not_decode_is_another_versions_and_not_damage() {
        let dir = tempfile::tempdir().unwrap();
        let config = Config { reserve: Some(0), ..Config::new(dir.path(), 8 << 20, 1) };
        let (disk, _) = Disk::open(&config, |_, _| {}).unwrap();
        let mut batch = raft_engine::LogBatch::default();
        batch.put(3, RECORD.into(), vec![0xff]).unwrap();
        disk.shared.log.store.write(&mut batch, true).unwrap();
        drop(disk);
        assert!(matches!(Disk::open(&config, |_, _| {}), Err(OpenError::Foreign(_))));
    }
}
