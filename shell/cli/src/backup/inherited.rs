//! Telling a standby that an earlier release has fed, which may hold half of a transaction.
//!
//! Those releases applied changes as they were stored, and not in the order of their commits. That is
//! right only if no shard of the first cluster split meanwhile. So such a standby is neither followed nor promoted
//! until its backup has shown that none did, unless the operator insists.
//!
//! No stored form has changed for this. A standby that this release fills has [an ID](standby_id) that those releases
//! would not give it, and a follower that has made the check has [`VOUCHED`] in its epoch.

use anyhow::{Result, ensure};
use tallyport_backup::format::Manifest;
use tallyport_model::{
    backup::standby::{Mark, RestoreReport},
    codec,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A bit of every follower's epoch, which no earlier release's count has reached. A promotion has it too.
pub const VOUCHED: u64 = 1 << 62;

/// The ID of the restore that fills a standby as of this checkpoint. Earlier releases used its complement.
pub fn standby_id(origin: Mark) -> u64 {
    !xxh3_64_with_seed(&codec::encode(&origin), origin.backup)
}

/// Whether this release has filled the standby, or has found that it has nothing out of order.
fn is_vouched_for(reports: &[RestoreReport]) -> bool {
    reports.iter().any(|RestoreReport { id, notes, .. }| {
        notes.origin.is_some_and(|it| *id == Some(standby_id(it.mark)))
            || notes.standby.is_some_and(|it| it.epoch >= VOUCHED)
    })
}

/// Whether this backup goes as far as what the standby has been given.
fn covers(manifest: &Manifest, report: &RestoreReport) -> bool {
    let newest = report.notes.standby.map(|it| it.round.map_or(it.applied, |round| round.to).at);
    manifest.checkpoints.map(|[_, latest]| latest.at) >= newest
}

fn shows_no_split(manifest: &Manifest, report: &RestoreReport) -> bool {
    let was_filled_from_it = report.notes.origin.is_some_and(|it| it.mark.backup == manifest.id);
    manifest.splits.is_none() || was_filled_from_it && !manifest.spans_split()
}

/// The manifest must be that of a backup of the cluster that the standby follows.
pub fn ensure_followable(reports: &[RestoreReport], manifest: &Manifest) -> Result<()> {
    ensure!(
        is_vouched_for(reports) || reports.iter().all(|it| covers(manifest, it)),
        "an earlier release fed this standby with more than this backup has, so the backup cannot \
         check it; keep the standby, and run this command again once the backup has caught up"
    );
    // mutant: inherited_standby_is_checked
    ensure!(
        is_vouched_for(reports) || reports.iter().all(|it| shows_no_split(manifest, it)),
        "an earlier release fed this standby, and may have given it half of a transaction, since \
         this backup does not show that no shard split meanwhile; start its nodes on empty \
         directories, run `tallyport init`, and run this command again"
    );
    Ok(())
}

/// A standby may be the last copy, so an operator who `insists` can always open it.
pub fn ensure_promotable(reports: &[RestoreReport], insists: bool) -> Result<()> {
    const DOUBT: &str = "an earlier release fed this standby, so it may have half of a transaction";
    if is_vouched_for(reports) {
        return Ok(());
    }
    ensure!(
        insists,
        "{DOUBT}; run this release's `tallyport restore --follow` first, which checks that, or \
         restore the backup into a new cluster; if the backup is lost, give --now"
    );
    eprintln!("warning: {DOUBT}, if a shard of the first cluster split meanwhile");
    Ok(())
}

#[cfg(test)]
mod tests {
    use tallyport_backup::format::Checkpoint;
    use tallyport_model::{
        SlotMap, Timestamp,
        backup::standby::{Origin, RestoreNotes, StandbyState},
    };

    use super::*;

    /// A backup that began with so many shards, of a cluster that has split from four to five.
    fn backup(id: u64, shards: usize, at: u64) -> Manifest {
        let splits: SlotMap = serde_json::from_str(r#"[4,[{"parent":3,"at":14336}]]"#).unwrap();
        let checkpoint = Checkpoint { at: Timestamp(at), time: 0, retention_cutoff: 0 };
        let (checkpoints, shards) = (Some([checkpoint; 2]), vec![None; shards]);
        Manifest { id, shards, checkpoints, splits: Some(splits), ..Manifest::default() }
    }

    /// It was filled from backup 1, and has come to the timestamp 20.
    fn standby(is_inherited: bool, epoch: u64) -> [RestoreReport; 1] {
        let mark = Mark { at: Timestamp(10), backup: 1, ..Mark::default() };
        let applied = Mark { at: Timestamp(20), ..mark };
        let notes = RestoreNotes {
            origin: Some(Origin { mark, follows: true }),
            standby: Some(StandbyState { epoch, applied, ..StandbyState::default() }),
            ..RestoreNotes::default()
        };
        let id = if is_inherited { !standby_id(mark) } else { standby_id(mark) };
        [RestoreReport { id: Some(id), is_shut: true, notes }]
    }

    #[test]
    fn an_earlier_releases_standby_goes_on_only_if_its_backup_shows_no_split() {
        let inherited = standby(true, 7 << 32);
        for (manifest, is_sound) in [
            (backup(1, 5, 20), true),
            (Manifest { splits: None, ..backup(2, 4, 30) }, true),
            (backup(1, 4, 30), false),
            (backup(2, 5, 30), false),
            (backup(1, 5, 19), false),
        ] {
            assert_eq!(ensure_followable(&inherited, &manifest).is_ok(), is_sound);
        }
        let behind = ensure_followable(&inherited, &backup(1, 5, 19)).unwrap_err();
        assert!(behind.to_string().contains("keep the standby"));
        assert!(ensure_promotable(&inherited, false).is_err());
        for sound in [standby(false, 0), standby(true, VOUCHED | 8 << 32)] {
            ensure_followable(&sound, &backup(1, 4, 30)).unwrap();
            ensure_promotable(&sound, false).unwrap();
        }
    }
}
