//! Decides which sets in the quarantine may be deleted, by comparing their logs with the shards' cuts.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::PathBuf,
    sync::{Arc, Mutex},
};

use tallyport_model::{
    ClusterId, GroupId,
    disk::{Applied, Cut, Entry, RecoveredReplica, ShardCuts},
};

use super::{has_diverged, list, mark_diverged};
use crate::{
    Config, OpenError, config::Access, engine::Engine, listing::Listing, log, migration,
    notifier::Notifier, set_aside, space::Space,
};

/// Ends the name of a set that is being deleted, whose remains would otherwise be kept as unreadable.
const CLEARED: &str = "-cleared";

/// Held while sets are compared or deleted, since a set that is open would seem unreadable.
static REVIEW: Mutex<()> = Mutex::new(());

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
            // mutant: quarantine_unreadable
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
    let (log, writer, record) = log::recover(config, &directory, files)?;
    let history = (config.history_in)(record.as_deref());
    let cuts = &cuts.for_files(writer.headers().keys().copied(), history);
    // Nothing else can read this log if the engine does not open. The files are kept if this fails.
    let cuts_of_writes = write_out(config, &log, cuts)?;
    // Entries were probably acknowledged if they are known to be committed, or the source to be old.
    // So were writes that a trusted copy lacked.
    let is_loss_certain = writer.headers().iter().any(|(group, header)| {
        let is_certain = |cut: &Cut| {
            let seems_old = !cut.is_vouched_for()
                // mutant: copy_lacks_write
                || cut.rests_on_copy() && cuts_of_writes.contains(&(*group, cut.term));
            cut.leaves_out(header.record.committed())
                || seems_old && found(*group, header, None).has_diverged_at(&[*cut])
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
    // mutant: quarantine_left_out
    Ok(!cuts_of_writes.is_empty())
}

fn found(group: GroupId, header: &log::Header, applied: Option<Applied>) -> RecoveredReplica {
    let last_index = header.entries.as_ref().map(|entries| *entries.end());
    RecoveredReplica { group, record: header.record.clone(), last_index, applied }
}

/// Writes the entries that the cuts leave out as text, in the set. Returns the group and term of each cut
/// that leaves out a write.
fn write_out(
    config: &Config,
    log: &log::Log,
    cuts: &BTreeMap<GroupId, Vec<Cut>>,
) -> Result<BTreeSet<(GroupId, u64)>, OpenError> {
    let (mut listing, mut cuts_of_writes) = (Listing::new(config, &config.dir), BTreeSet::new());
    for (&group, cuts) in cuts {
        for index in log.indexes_after(group, 0) {
            let entry = log.fetch(group, index..=index, 0)?.pop();
            let is_left_out = |it: &Entry| cuts.iter().any(|cut| cut.leaves_out(it.position));
            let Some(entry) = entry.filter(is_left_out) else { continue };
            if listing.add(group, &entry)? {
                let passed = cuts.iter().filter(|cut| cut.leaves_out(entry.position));
                cuts_of_writes.extend(passed.map(|cut| (group, cut.term)));
            }
        }
    }
    listing.finish()?;
    Ok(cuts_of_writes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quarantine;

    #[test]
    fn the_files_of_a_diverged_node_are_never_deleted_but_its_successors_are() {
        let (dir, cluster) = (tempfile::tempdir().unwrap(), ClusterId(7));
        mark_diverged(dir.path()).unwrap();
        let diverged = quarantine::set_aside(dir.path(), cluster).unwrap();
        let ordinary = quarantine::set_aside(dir.path(), cluster).unwrap();
        let config = Config::new(dir.path(), 64 << 20, 1);
        assert_eq!(delete(&config, cluster, &ShardCuts::default()).unwrap(), [ordinary]);
        assert!(diverged.exists());
        assert_eq!(set_aside::list(dir.path()).unwrap(), [diverged]);
    }
}
