//! Rollback detection: a small file outside the data directory records where the log ended.
//!
//! It is rewritten after each sync of the log and before that write is acknowledged. It belongs in
//! memory-backed storage, where that costs about a microsecond, and is never synced. So it outlives
//! the process, and no copy or snapshot of the data directory includes it. It counts only for the
//! boot of the machine, the node and the directory for which it was written, though it can show that a
//! copy in another directory is old.
//!
//! A directory that runs as a member of a cluster supersedes the others that have run as the same
//! member on this machine. Their files then say that they are rolled back.
//!
//! Losing the file is always safe: the node's replicas then ask their peers instead.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Read},
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    sync::Once,
};

use serde::{Deserialize, Serialize};
use tallyport_model::{
    ClusterId, NodeId, codec,
    disk::{Evidence, LastSyncSeq},
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    directory::node_of,
    fs_util::{checksummed, if_found, list, random, verified},
    limits::evidence::ORPHAN_TTL,
};

const EXTENSION: &str = ".mark";
/// The kernel draws this at each boot. An unsynced file from an earlier boot may be out of date.
pub const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// The numbers by which Linux knows tmpfs and ramfs.
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];
/// The file begins with the [`LastSyncSeq`] and its checksum. The [`Owner`] follows.
const HEADER_BYTES: usize = 32;

/// The boot, the node and the directory for which a file was written.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Owner {
    boot: String,
    node: NodeId,
    dir: PathBuf,
    /// The cluster in which the directory last ran as that node, since the machine started.
    cluster: Option<ClusterId>,
}

#[cfg(test)]
tallyport_golden::stored_types!(Owner);

pub(crate) struct EvidenceFile {
    /// Locked, so that two processes never share it and no other node removes it.
    file: File,
    path: PathBuf,
    owner: Owner,
    superseding: Once,
    pub evidence: Evidence,
    /// The evidence of each other directory on this machine of which this may be an exact copy.
    pub originals: Vec<u64>,
}

impl EvidenceFile {
    /// Checks the file for the node in `dir`, whose log is at `sync_seq`, and brings it up to date.
    pub fn open(
        run_dir: &Path,
        dir: &Path,
        node: NodeId,
        sync_seq: u64,
    ) -> io::Result<EvidenceFile> {
        let boot = fs::read_to_string(BOOT_ID)?;
        let mut owner = Owner { boot, node, dir: fs::canonicalize(dir)?, cluster: None };
        create_private(run_dir)?;
        if fs::canonicalize(run_dir)?.starts_with(&owner.dir) {
            return Err(io::Error::other("it is inside --dir, so a copy of that would include it"));
        }
        if !MEMORY_FILE_SYSTEMS.contains(&(rustix::fs::statfs(run_dir)?.f_type as u32)) {
            return Err(io::Error::other("it is not in memory, so a snapshot could bring it back"));
        }
        let path = path_of(run_dir, &owner.dir, node);
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        file.try_lock()?;
        let own = read(&file).filter(|(_, it)| Owner { cluster: None, ..it.clone() } == owner);
        owner.cluster = own.as_ref().and_then(|(_, found)| found.cluster);
        let last = own.map(|(last, _)| last);
        let mut evidence = Evidence::weigh(last, sync_seq, random());
        if last.is_none_or(|last| last.evidence.id != evidence.id) {
            evidence.is_rolled_back |= has_been_further(run_dir, &owner, sync_seq)?;
        }
        let header = encode_header(LastSyncSeq { evidence, sync_seq });
        let contents = [header, checksummed(&codec::encode(&owner))].concat();
        file.write_all_at(&contents, 0)?;
        file.set_len(contents.len() as u64)?;
        let others = marks_of(run_dir, &owner)?.into_iter().filter(|(other, ..)| *other != path);
        let level = others.filter(|(_, last, _)| last.covers(sync_seq));
        let originals = level.map(|(_, last, _)| last.evidence.id).collect();
        remove_orphans(run_dir);
        Ok(EvidenceFile { file, path, owner, superseding: Once::new(), evidence, originals })
    }

    /// The directory is about to run as its node in `cluster`. Only the first call does anything.
    pub fn supersede_others(&self, cluster: ClusterId) -> io::Result<()> {
        let mut result = Ok(());
        self.superseding.call_once(|| {
            let owner = Owner { cluster: Some(cluster), ..self.owner.clone() };
            // A file that did not name its cluster could not be superseded in its turn.
            let named = self.write_owner(&owner).or_else(|_| self.remove());
            result = named.and(self.roll_back_others(&owner));
        });
        result
    }

    fn write_owner(&self, owner: &Owner) -> io::Result<()> {
        let bytes = checksummed(&codec::encode(owner));
        self.file.write_all_at(&bytes, HEADER_BYTES as u64)?;
        self.file.set_len((HEADER_BYTES + bytes.len()) as u64)
    }

    /// The marks are not compared, since two directories count their writes apart once they have parted.
    /// Each file is replaced, and not rewritten, since a process that is only paused still has it open.
    fn roll_back_others(&self, owner: &Owner) -> io::Result<()> {
        let run_dir = self.path.parent().expect("the file is in the run directory");
        for (path, last, found) in marks_of(run_dir, owner)? {
            if path != self.path && found.cluster == owner.cluster {
                let evidence = Evidence { id: random(), is_rolled_back: true };
                let header = encode_header(LastSyncSeq { evidence, ..last });
                let draft = self.path.with_extension("draft");
                fs::write(&draft, [header, checksummed(&codec::encode(&found))].concat())
                    .and_then(|()| fs::rename(&draft, &path))
                    .or_else(|_| if_found(fs::remove_file(&path)).map(drop))?;
            }
        }
        Ok(())
    }

    /// The log has synced the write with this number. A file that fell behind would certify a copy
    /// that lacks the write, so one that cannot be written is removed.
    pub fn advance(&self, sync_seq: u64) -> io::Result<()> {
        let header = encode_header(LastSyncSeq { evidence: self.evidence, sync_seq });
        self.file.write_all_at(&header, 0).or_else(|_| self.remove())
    }

    pub fn remove(&self) -> io::Result<()> {
        if_found(fs::remove_file(&self.path)).map(drop)
    }
}

/// A place that outlives a process but not the machine, and that only this user can write to.
pub fn default_run_dir() -> PathBuf {
    format!("/dev/shm/tallyport-{}", rustix::process::geteuid().as_raw()).into()
}

fn path_of(run_dir: &Path, dir: &Path, node: NodeId) -> PathBuf {
    let place = xxh3_64(dir.as_os_str().as_bytes());
    run_dir.join(format!("{:016x}-{place:016x}{EXTENSION}", node.0))
}

/// Whether this node has got beyond `sync_seq` in any directory, since the machine started. An old copy
/// need not be put where its original was.
fn has_been_further(run_dir: &Path, owner: &Owner, sync_seq: u64) -> io::Result<bool> {
    Ok(marks_of(run_dir, owner)?.iter().any(|(_, last, _)| last.sync_seq > sync_seq))
}

/// The files of this node in any directory, since the machine started.
fn marks_of(run_dir: &Path, owner: &Owner) -> io::Result<Vec<(PathBuf, LastSyncSeq, Owner)>> {
    let prefix = format!("{:016x}-", owner.node.0);
    let paths = list(run_dir, |name| name.starts_with(&prefix) && name.ends_with(EXTENSION))?;
    let marks = paths.into_iter().filter_map(|path| {
        let (last, found) = read(&File::open(&path).ok()?)?;
        (found.boot == owner.boot).then_some((path, last, found))
    });
    Ok(marks.collect())
}

/// Any user can make a directory of this name first, and could then forge evidence in it.
fn create_private(run_dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(run_dir)?;
    let user = rustix::process::geteuid().as_raw();
    let (link, target) = (fs::symlink_metadata(run_dir)?, fs::metadata(run_dir)?);
    if ![user, 0].contains(&link.uid()) || target.uid() != user || target.mode() & 0o022 != 0 {
        return Err(io::Error::other("another user owns it, or may write to it"));
    }
    Ok(())
}

fn encode_header(LastSyncSeq { evidence, sync_seq }: LastSyncSeq) -> Vec<u8> {
    let words = [evidence.id, evidence.is_rolled_back.into(), sync_seq];
    checksummed(words.map(u64::to_le_bytes).as_flattened())
}

fn read(mut file: &File) -> Option<(LastSyncSeq, Owner)> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).ok()?;
    let (header, owner) = bytes.split_at_checked(HEADER_BYTES)?;
    let (&[id, is_rolled_back, sync_seq], []) = verified(header)?.as_chunks() else { return None };
    let [id, is_rolled_back, sync_seq] = [id, is_rolled_back, sync_seq].map(u64::from_le_bytes);
    let evidence = Evidence { id, is_rolled_back: is_rolled_back != 0 };
    Some((LastSyncSeq { evidence, sync_seq }, codec::decode(verified(owner)?).ok()?))
}

/// Removes the files of nodes that are gone, so that they do not pile up in memory.
fn remove_orphans(run_dir: &Path) {
    let is_orphan = |path: &PathBuf| {
        let age = fs::metadata(path).ok()?.modified().ok()?.elapsed().ok()?;
        let file = (age >= ORPHAN_TTL).then(|| File::open(path))?.ok()?;
        let is_wanted = read(&file).is_some_and(|(_, it)| node_of(&it.dir) == Some(it.node));
        Some(!is_wanted && file.try_lock().is_ok())
    };
    for path in list(run_dir, |name| name.ends_with(EXTENSION)).unwrap_or_default() {
        if is_orphan(&path) == Some(true) {
            _ = fs::remove_file(path);
        }
    }
}
