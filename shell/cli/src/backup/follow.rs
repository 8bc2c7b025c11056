//! `tallyport restore --follow`, once the standby has been filled: bringing it each new checkpoint.
//!
//! The command keeps nothing. The shards say where they are, so it can be killed and run anywhere else.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, RandomState},
    sync::Mutex,
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tallyport_model::{
    SlotMap,
    backup::{
        Patches,
        standby::{
            self, Chunk, Item, Mark, PROMOTION, RestoreReport, SettingsOrder, StandbyOrder, settle,
        },
    },
    control::{Content, ControlResponse, Entry},
    history::KeyChanges,
};

use super::{
    authority::{Authority, provenance, void_earlier_edits},
    cluster::Cluster,
    describe_lag,
    format::{CHANGES, Missing},
    format_time,
    jobs::Stage,
    replay::{Reader, SEGMENTS_AT_ONCE},
    standby::{Fenced, Standby, report_in, reports},
};
use crate::progress::Progress;

/// How often the backup's manifest is read while it has nothing new.
const MANIFEST_INTERVAL: Duration = Duration::from_millis(200);
/// How long to pause before asking again for a file that has yet to arrive, or for room on a disk.
const PAUSE: Duration = Duration::from_secs(1);
/// A follower that has changed nothing on any shard for this long is taken to have stopped.
const SILENCE: Duration = Duration::from_secs(15);

/// What one segment has for one of the standby's shards.
#[derive(Default)]
struct Share {
    outcomes: Vec<Item>,
    keys: Vec<KeyChanges>,
}

/// One shard's part of the round that is being staged.
#[derive(Default)]
struct Outgoing {
    /// In the order of their segments.
    unsent: Vec<Share>,
    chunks: u32,
}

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
    let epoch = ((latest.epoch >> 32) + step) << 32 | RandomState::new().hash_one(()) >> 32;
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
                let new = self.await_file(|| self.reader.settings())?;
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

    /// A copy of a backup in another region may get the manifest before the files that it names.
    fn await_file<T>(&self, read: impl Fn() -> Result<T>) -> Result<T> {
        loop {
            match read() {
                Err(error) if error.is::<Missing>() => eprintln!("... {error}; still trying"),
                result => return result,
            }
            self.note_cycles(0)?;
            sleep(PAUSE);
        }
    }

    /// Stages the round between two checkpoints on every shard whose mark is `from`, a few segments at a time.
    fn stage(&self, marks: &[Mark], from: Mark, to: Mark) -> Result<()> {
        let first = first_segment(&self.reader, from)?;
        let names = self.reader.manifest.changes.names_from(CHANGES, first);
        let stage = Stage::new("staged", self.reader.jobs, None);
        let mut shards: Vec<Mutex<Outgoing>> =
            self.slots.shards().map(|_| Mutex::default()).collect();
        let mut rest = &names[..];
        loop {
            let window;
            (window, rest) = rest.split_at(rest.len().min(SEGMENTS_AT_ONCE));
            let read = |it: usize| self.read_shares(&window[it], from, &stage);
            for (shard, share) in stage.run(window.len(), "segments", read)?.into_iter().flatten() {
                shards[shard].get_mut().expect("no holder panics").unsent.push(share);
            }
            stage.run(shards.len(), "shards", |shard| {
                let outgoing = &mut *shards[shard].lock().expect("no holder panics");
                let unsent = std::mem::take(&mut outgoing.unsent);
                if marks[shard] != from {
                    return Ok(());
                }
                let mut chunks = chunks_of(unsent)?;
                chunks.resize(chunks.len().max(rest.is_empty().into()), Vec::new());
                let (epoch, end) = (self.standby.epoch, outgoing.chunks + chunks.len() as u32);
                for (number, items) in (outgoing.chunks..).zip(chunks) {
                    let is_last = rest.is_empty() && number + 1 == end;
                    self.send(shard, Chunk { epoch, from, to, number, is_last, items })?;
                }
                outgoing.chunks = end;
                Ok(())
            })?;
            if rest.is_empty() {
                return Ok(());
            }
        }
    }

    /// Divides a segment's changes after a checkpoint among the standby's shards.
    fn read_shares(
        &self,
        name: &str,
        after: Mark,
        stage: &Stage,
    ) -> Result<BTreeMap<usize, Share>> {
        let (segment, _) = self.await_file(|| self.reader.read_segment(name, stage))?;
        let home = |name: &[u8]| usize::from(self.slots.owner_of_key(name).0);
        let mut shares = BTreeMap::<usize, Share>::new();
        let parts = segment.changes.into_iter().flat_map(|(_, parts)| parts);
        for part in parts.filter(|part| part.position.at > after.at) {
            if let Some((name, receipt)) = part.receipt {
                let outcomes = &mut shares.entry(home(&name)).or_default().outcomes;
                outcomes.push(Item::Outcome(Entry { name, content: Content::Receipt(receipt) }));
            }
            for changes in part.keys {
                shares.entry(home(&changes.key)).or_default().keys.push(changes);
            }
        }
        Ok(shares)
    }

    fn send(&self, shard: usize, chunk: Chunk) -> Result<()> {
        let header = Chunk { items: Vec::new(), ..chunk };
        let request = self.standby.request(StandbyOrder::Stage(chunk.into()));
        let mut response = self.standby.cluster.send_again(shard, &request)?;
        while response == ControlResponse::Full {
            eprintln!("... shard {shard}'s disks are full; free some space");
            self.note_cycles(0)?;
            sleep(PAUSE);
            response = self.standby.cluster.send_again(shard, &request)?;
        }
        let state = self.standby.state_in(&report_in(shard, response)?)?;
        ensure!(
            state.has(&header),
            "shard {shard} has lost part of its log; run the command again"
        );
        Ok(())
    }
}

fn chunks_of(shares: Vec<Share>) -> Result<Vec<Vec<Item>>> {
    let (mut outcomes, mut patches) = (Vec::new(), Patches::default());
    for share in shares {
        outcomes.push(share.outcomes);
        share.keys.into_iter().for_each(|changes| patches.add(changes));
    }
    let patches = patches.finish().context("the backup's changes do not fit together")?;
    Ok(standby::divide(patches.into_iter().map(Item::Patch).chain(outcomes.into_iter().flatten())))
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
