//! The quarantine holds damaged or old files that were set aside to make room for a new node.
//!
//! Each set is a whole data directory under `quarantine/`, named for the cluster that it belonged
//! to. Only that cluster can say that it is no longer needed. A set in which a replica had diverged is
//! never deleted, because it may hold the only copy of acknowledged writes. Nor is one that may
//! hold writes which a shard left out when it was rebuilt: that is [set aside](crate::set_aside).

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use tallyport_model::{
    ClusterId, GroupId,
    disk::{Applied, Cut, Entry, EntryKind, RecoveredReplica, ShardCuts},
};

use crate::{
    Config, OpenError,
    config::Access,
    engine::Engine,
    fs_util::{self, create_durably, if_found, random, sync_directory},
    layout::{self, BALLAST, CONTENTS},
    log, migration,
    notifier::Notifier,
    set_aside,
    space::Space,
};

const QUARANTINE: &str = "quarantine";
/// The extension of a set whose files are still being moved in.
const MOVING: &str = "moving";
const DIVERGED: &str = "DIVERGED";
pub(crate) const LOST_WRITES: &str = "lost-writes.txt";
/// Ends the name of a set that is being deleted, whose remains would otherwise be kept as unreadable.
const CLEARED: &str = "-cleared";

/// Held while sets are compared or deleted, since a set that is open would seem unreadable.
static REVIEW: Mutex<()> = Mutex::new(());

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

/// Sets aside at once those sets of `cluster` that [`delete`] would keep because of a cut, and
/// leaves the others where they are.
pub fn compare(config: &Config, cluster: ClusterId, cuts: &ShardCuts) -> io::Result<()> {
    let _only_one = REVIEW.lock();
    for (owner, set) in list(&config.dir)? {
        let is_cleared = set.as_os_str().as_encoded_bytes().ends_with(CLEARED.as_bytes());
        if owner == cluster && !is_cleared && !has_diverged(&set) && !cuts.is_empty() {
            let files = Config { dir: set.clone(), ..config.clone() };
            if may_hold_lost_writes(&files, cuts).unwrap_or(true) {
                set_aside::keep_directory(&config.dir, &set)?;
            }
        }
    }
    Ok(())
}

/// Deletes the sets that belonged to `cluster`, and returns where they were. One that may hold writes
/// which its shards have lost is set aside for an operator instead.
pub fn delete(config: &Config, cluster: ClusterId, cuts: &ShardCuts) -> io::Result<Vec<PathBuf>> {
    let _only_one = REVIEW.lock();
    let mut deleted = Vec::new();
    for (owner, set) in list(&config.dir)? {
        if owner != cluster || has_diverged(&set) {
            continue;
        }
        let mut cleared = set.clone().into_os_string();
        if !cleared.as_encoded_bytes().ends_with(CLEARED.as_bytes()) {
            let files = Config { dir: set.clone(), ..config.clone() };
            if may_hold_lost_writes(&files, cuts).unwrap_or(!cuts.is_empty()) {
                set_aside::keep_directory(&config.dir, &set)?;
                continue;
            }
            cleared.push(CLEARED);
        }
        // A full disk may have no room for the new name.
        match fs::rename(&set, &cleared) {
            Ok(()) => fs::remove_dir_all(cleared)?,
            Err(_) => fs::remove_dir_all(&set)?,
        }
        deleted.push(set);
    }
    Ok(deleted)
}

/// Compares a set with the cuts, or fails if its log cannot be shown to be whole. Such a log has the
/// position of everything that the engine applied, so the engine need not open.
fn may_hold_lost_writes(config: &Config, cuts: &ShardCuts) -> Result<bool, OpenError> {
    let directory = migration::open(config)?;
    let notifier = Arc::new(Notifier::new(config, Box::new(|_, _| {})));
    let space = Arc::new(Space::new(config, notifier.clone()));
    let files = log::Files::new(config, space.clone(), notifier, Access::ReadOnly);
    let (log, writer, _) = log::recover(config, &directory, files)?;
    // Nothing else can read this log if the engine does not open. The files are kept if this fails.
    let has_writes = write_out(config, &log, cuts)?;
    // Entries were probably acknowledged if they are known to be committed, or the source to be old.
    let is_loss_certain = writer.headers().iter().any(|(group, header)| {
        let is_certain = |cut: &Cut| {
            cut.leaves_out(header.record.committed())
                || !cut.is_vouched_for() && found(*group, header, None).has_diverged_at(&[*cut])
        };
        cuts.get(group).into_iter().flatten().any(is_certain)
    });
    if is_loss_certain {
        mark_diverged(&config.dir)?;
    }
    let engine = Engine::open(config, &directory, space, Access::ReadOnly);
    let mut stored = match engine.and_then(|engine| Ok(engine.flushed()?)) {
        Ok(stored) => stored,
        // Without its watermark, a log that has lost its end looks whole.
        Err(_) if directory.sync_seq() == 0 && !cuts.is_empty() => {
            return Ok(true);
        }
        Err(_) => Default::default(),
    };
    // The log may be older than the engine.
    for (group, applied) in &stored {
        if cuts.get(group).into_iter().flatten().any(|cut| cut.leaves_out(applied.position)) {
            return Ok(true);
        }
    }
    for (&group, header) in writer.headers().range(..GroupId::MAP) {
        let cuts = cuts.get(&group).map_or(&[][..], Vec::as_slice);
        if found(group, header, stored.remove(&group)).has_diverged_at(cuts) {
            return Ok(true);
        }
    }
    Ok(has_writes)
}

fn found(group: GroupId, header: &log::Header, applied: Option<Applied>) -> RecoveredReplica {
    let last_index = header.entries.as_ref().map(|entries| *entries.end());
    RecoveredReplica { group, record: header.record.clone(), last_index, applied }
}

/// Writes the entries that the cuts leave out as text, in the set, and returns whether they hold any writes.
fn write_out(config: &Config, log: &log::Log, cuts: &ShardCuts) -> Result<bool, OpenError> {
    let mut file = None;
    for (&group, cuts) in cuts {
        for index in log.indexes_after(group, 0) {
            let entry = log.fetch(group, index..=index, 0)?.pop();
            let is_left_out = |it: &Entry| {
                it.kind == EntryKind::Rows && cuts.iter().any(|cut| cut.leaves_out(it.position))
            };
            let Some(entry) = entry.filter(is_left_out) else { continue };
            let mut text = String::new();
            (config.describe)(&entry.body, &mut |line| text += &format!("{line}\n"));
            if !text.is_empty() {
                let file = match &mut file {
                    Some(file) => file,
                    none => none.insert(fs::File::create(config.dir.join(LOST_WRITES))?),
                };
                write!(file, "# entry {index} of shard {}\n{text}", group.0)?;
            }
        }
    }
    Ok(file.map(|file| file.sync_all()).transpose()?.is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_files_of_a_diverged_node_are_never_deleted_but_its_successors_are() {
        let (dir, cluster) = (tempfile::tempdir().unwrap(), ClusterId(7));
        mark_diverged(dir.path()).unwrap();
        let diverged = set_aside(dir.path(), cluster).unwrap();
        let ordinary = set_aside(dir.path(), cluster).unwrap();
        let config = Config::new(dir.path(), 64 << 20, 1);
        assert_eq!(delete(&config, cluster, &ShardCuts::new()).unwrap(), [ordinary]);
        assert!(diverged.exists());
        assert_eq!(set_aside::list(dir.path()).unwrap(), [diverged]);
    }
}
