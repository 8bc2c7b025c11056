//! `tallyport restore --follow`, once the standby has been filled: bringing it each new checkpoint.
//!
//! The command keeps nothing. The shards say where they are, so it can be killed and run anywhere else.

use std::{collections::BTreeSet, thread::sleep, time::Duration};

use anyhow::{Context, Result, ensure};
use tallyport_backup::{
    catalog::Catalog,
    files::Missing,
    finish_now,
    stage::{DisksFull, Fenced, Round},
};
use tallyport_model::{
    SlotMap,
    backup::standby::{Mark, PROMOTION, RestoreReport, SettingsOrder, StandbyOrder, settle},
};

use super::{
    authority::{Authority, provenance, void_earlier_edits},
    cluster::Cluster,
    crew::random,
    describe_lag, format_time,
    inherited::{VOUCHED, ensure_followable},
    jobs::Stage,
    replay::Reader,
    standby::{Standby, reports},
};
use crate::progress::Progress;

/// How often the backup's manifest is read while it has nothing new.
const MANIFEST_INTERVAL: Duration = Duration::from_millis(200);
/// How long to pause before asking again for a file that has yet to arrive, or for room on a disk.
const PAUSE: Duration = Duration::from_secs(1);
/// A follower that has changed nothing on any shard for this long is taken to have stopped.
const SILENCE: Duration = Duration::from_secs(15);

struct Follower<'a> {
    standby: Standby<'a>,
    slots: SlotMap,
    reader: Reader,
    copies_settings: bool,
}

/// Follows the backup until the standby is promoted.
pub fn follow(
    cluster: &Cluster,
    slots: SlotMap,
    reader: Reader,
    copies_settings: bool,
) -> Result<()> {
    let reports = reports(cluster)?;
    let states: Vec<_> = reports.iter().filter_map(|it| it.notes.standby).collect();
    let latest = states.iter().max_by_key(|it| it.epoch);
    let (id, latest) = reports[0].id.zip(latest).context("the cluster is no standby")?;
    ensure!(latest.epoch != PROMOTION, Fenced::ByPromotion);
    // A command that names the wrong backup must not stop the right one.
    first_segment(&reader, latest.applied)?;
    ensure_followable(&reports, &reader.manifest)?;
    let (began, followed) = (reader.checkpoints[0].at, provenance(cluster)?.backup_began);
    if began < followed {
        let hindmost = settle(&states).or(states.iter().map(|it| it.applied).min());
        ensure!(
            Some(reader.mark()) > hindmost && is_abandoned(cluster, &reports)?,
            "the standby has moved on from {} to a newer backup; it goes back only to one that has \
             later changes, and only once the newer one's `restore --follow` has stopped",
            reader.store
        );
    }

    // Two commands that start together differ in the lower half, and that of a newer backup wins.
    let step = 1 + u64::from(began > followed);
    let epoch = VOUCHED | ((latest.epoch >> 32) + step) << 32 | random() >> 32;
    let standby = Standby { cluster, id, epoch };
    end_if_promoted((Follower { standby, slots, reader, copies_settings }).run())
}

/// A promotion is how following is meant to end.
pub fn end_if_promoted(result: Result<()>) -> Result<()> {
    match result {
        Err(error) if error.downcast_ref() == Some(&Fenced::ByPromotion) => {
            println!("{}, and follows no longer", Fenced::ByPromotion);
            Ok(())
        }
        result => result,
    }
}

/// Whether the shards stay as they were in these reports.
fn is_abandoned(cluster: &Cluster, first: &[RestoreReport]) -> Result<bool> {
    for _ in 0..SILENCE.div_duration_f64(PAUSE) as u32 {
        sleep(PAUSE);
        if reports(cluster)? != first {
            return Ok(false);
        }
    }
    Ok(true)
}

impl Follower<'_> {
    fn run(&mut self) -> Result<()> {
        let Standby { cluster, id, epoch } = self.standby;
        let authority = Authority { cluster, id, epoch };
        let began = self.reader.checkpoints[0].at;
        authority.note(SettingsOrder::Follow(began))?;
        // The standby may have followed a newer backup.
        let has_gone_back = began < provenance(cluster)?.backup_began;
        let mut marks = self.standby.take_over()?;
        let mut applied = *marks.iter().max().context("the standby has no shards")?;
        void_earlier_edits(cluster);
        println!("following {} from {}", self.reader.store, format_time(applied.time));
        let (mut progress, mut given_settings, mut cycles) = (Progress::new(), None, 0);
        loop {
            self.reader.refresh()?;
            // Another backup may have been put in this one's place, and its users must not be given.
            first_segment(&self.reader, applied)?;
            let (to, settings) = (self.reader.mark(), &self.reader.manifest.settings);
            // Whoever takes over applies a round that has been staged, so its settings come first.
            if self.copies_settings && to >= applied && *settings != given_settings {
                let new = self.wait_out(|| self.reader.settings())?;
                new.map_or(Ok(()), |new| new.give_to(authority, true))?;
                given_settings.clone_from(settings);
            }
            // A shard that has lost part of its log is behind the others, and has a round of its own.
            // That may end short of them, in an earlier backup, from where a newer one can go on.
            let behind: BTreeSet<_> = marks.iter().copied().filter(|&it| it < to).collect();
            let is_new = !behind.is_empty();
            if is_new {
                behind.into_iter().try_for_each(|from| self.stage(&marks, from, to))?;
                self.standby.apply(to)?;
                marks.iter_mut().for_each(|mark| *mark = to.max(*mark));
                applied = to.max(applied);
            }
            self.standby.ensure_at(&marks)?;
            // A promotion takes cycles for proof that nothing is left, but another backup may have more.
            let is_behind = to < applied;
            cycles += u64::from(!is_behind && !has_gone_back);
            self.note_cycles(cycles)?;
            let remark = if is_behind { "; this backup has yet to reach that time" } else { "" };
            progress.show(describe_lag(applied.time) + remark);
            if !is_new {
                sleep(MANIFEST_INTERVAL);
            }
        }
    }

    /// Tells a promotion that waits how far this has come, and fails if the standby has been taken over.
    fn note_cycles(&self, cycles: u64) -> Result<()> {
        let fence = StandbyOrder::Fence { epoch: self.standby.epoch, cycles };
        self.standby.state_in(&self.standby.order(0, fence)?).map(drop)
    }

    /// A copy of a backup in another region may get the manifest before the files that it names, and a full disk may
    /// be given room.
    fn wait_out<T>(&self, work: impl Fn() -> Result<T>) -> Result<T> {
        loop {
            match work() {
                Err(error) if error.is::<Missing>() => eprintln!("... {error}; still trying"),
                Err(error) if error.is::<DisksFull>() => eprintln!("... {error}"),
                result => return result,
            }
            self.note_cycles(0)?;
            sleep(PAUSE);
        }
    }

    /// Stages the round between two checkpoints on every shard whose mark is `from`.
    fn stage(&self, marks: &[Mark], from: Mark, to: Mark) -> Result<()> {
        let (follower, segments) =
            (self.standby.follower(), first_segment(&self.reader, from)?..to.segments);
        let (round, stage) = (
            Round { follower, from, to, segments },
            Stage::new("staged", self.standby.cluster.threads(self.reader.jobs), None),
        );
        let (crew, catalog) = (
            self.reader.crew(Some(self.standby.cluster), &stage),
            Catalog::new(&self.reader.manifest),
        );
        let shards: Vec<_> = (0..marks.len()).filter(|&shard| marks[shard] == from).collect();
        self.wait_out(|| finish_now(round.stage(&crew, &catalog, (&self.slots, &shards))))
    }
}

/// The first segment that can have changes after a checkpoint, if the backup has all of those. It may be
/// another backup of the same cluster, which began before that checkpoint.
fn first_segment(reader: &Reader, from: Mark) -> Result<u64> {
    let (latest, store) = (reader.mark(), &reader.store);
    ensure!(
        latest.cluster == from.cluster,
        "{store} is a backup of another cluster than the standby's"
    );
    if latest <= from {
        return Ok(latest.segments);
    }
    if latest.backup == from.backup && reader.has(from) {
        return Ok(from.segments);
    }
    ensure!(
        reader.checkpoints[0].at <= from.at,
        "the standby is as of {}, and {store} begins later; let it follow its earlier backup past \
         {}, or restore into a new cluster",
        format_time(from.time),
        format_time(reader.checkpoints[0].time)
    );
    ensure!(
        reader.past_at(from.at) == from.past,
        "the standby and {store} differ about the cluster's past; if a shard had just split, let it \
         follow its earlier backup a little longer, and otherwise restore into a new cluster"
    );
    Ok(0)
}
