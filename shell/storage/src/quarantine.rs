//! The quarantine holds damaged or old files that were set aside to make room for a new node.
//!
//! Each set is a whole data directory under `quarantine/`, named for the cluster that it belonged
//! to. Only that cluster can say that it is no longer needed. A set in which a replica had diverged is
//! never deleted, because it may hold the only copy of acknowledged writes. Nor is one that may
//! hold writes which a shard left out when it was rebuilt: that is [set aside](crate::set_aside).

pub mod review;

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use tallyport_model::ClusterId;

use crate::{
    OpenError,
    fs_util::{self, create_durably, if_found, random, sync_directory},
    layout::{self, BALLAST, CONTENTS},
};

const QUARANTINE: &str = "quarantine";
/// The extension of a set whose files are still being moved in.
const MOVING: &str = "moving";
const DIVERGED: &str = "DIVERGED";
pub(crate) const LOST_WRITES: &str = "lost-writes.txt";

/// Marks the node's files as ones that must not be deleted. The mark is a file of its own, since
/// it matters only when the log can no longer be read.
pub(crate) fn mark_diverged(dir: &Path) -> io::Result<()> {
    fs_util::write_durably(&dir.join(DIVERGED), &[])?;
    sync_directory(dir)
}

/// Moves the node's files out of the way, so that the directory next opens as a new node. Returns
/// where they are now. If a crash interrupts this, the next opening finishes it.
pub fn set_aside(dir: &Path, cluster: ClusterId) -> Result<PathBuf, OpenError> {
    let _lock = layout::lock(dir)?;
    if_found(fs::remove_file(dir.join(BALLAST)))?;
    let set = dir.join(QUARANTINE).join(format!("{:016x}-{:08x}", cluster.0, random() as u32));
    create_durably(&set.with_extension(MOVING))?;
    finish_moves(dir)?;
    Ok(set)
}

pub(crate) fn finish_moves(dir: &Path) -> io::Result<()> {
    for set in fs_util::list(&dir.join(QUARANTINE), |name| name.ends_with(MOVING))? {
        for name in CONTENTS.into_iter().chain([DIVERGED]) {
            if_found(fs::rename(dir.join(name), set.join(name)))?;
        }
        sync_directory(&set)?;
        sync_directory(dir)?;
        fs::rename(&set, set.with_extension(""))?;
    }
    // This runs even with nothing to finish, since the last process may have failed at this step.
    if_found(sync_directory(&dir.join(QUARANTINE))).map(drop)
}

/// Lists every set of files that has been set aside, with its cluster.
pub fn list(dir: &Path) -> io::Result<Vec<(ClusterId, PathBuf)>> {
    let with_cluster = |set: PathBuf| {
        let (cluster, _) = set.file_name()?.to_str()?.split_once('-')?;
        Some((ClusterId(u64::from_str_radix(cluster, 16).ok()?), set))
    };
    let sets = fs_util::list(&dir.join(QUARANTINE), |name| !name.contains('.'))?;
    Ok(sets.into_iter().filter_map(with_cluster).collect())
}

/// Lists the sets in which a replica had diverged.
pub(crate) fn list_diverged(dir: &Path) -> io::Result<Vec<PathBuf>> {
    Ok(list(dir)?.into_iter().map(|(_, set)| set).filter(|set| has_diverged(set)).collect())
}

pub(crate) fn has_diverged(set: &Path) -> bool {
    fs::exists(set.join(DIVERGED)).unwrap_or(true)
}
