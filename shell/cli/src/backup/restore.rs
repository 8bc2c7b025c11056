//! Restoring a backup: check all of it, claim every shard, fill them, and only then let them serve.
//!
//! Every phase is idempotent, so the same command finishes a restore that was interrupted. Each shard
//! logs which moment it is being given and how much of that it has, so the second run sends only the rest.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use tallyport_model::{
    GroupId, Slot, SlotMap,
    backup::standby::{Origin, RestoreReport},
    codec,
    control::{ControlRequest, ControlResponse, Entry, RestorePhase, decode_order},
    history::Cursor,
    step::UnixMillis,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    ClusterArgs,
    authority::{Authority, void_earlier_edits},
    cluster::Cluster,
    follow::{end_if_promoted, follow},
    format_time,
    jobs::Stage,
    moment::{self, Moment, Until},
    patience::Patience,
    replay::{Reader, Sink, Totals},
    standby::{self, Fenced},
    store::Store,
};
use crate::admin::Admin;

const NOT_EMPTY: &str = "the cluster is not empty: it has keys or outcomes, or part of another \
                         backup or of another moment; restore into a new one";
/// One request fills a shard with at most so many entries and bytes, or else with a single entry.
const FILL_ENTRIES: usize = 1024;
const FILL_BYTES: usize = 512 << 10;

#[derive(clap::Args)]
// The cluster serves nobody yet, so no room is left for trades.
#[command(mut_arg("jobs", |jobs| jobs.default_value("12")))]
pub struct RestoreArgs {
    /// The directory or s3://BUCKET/PREFIX that `tallyport backup` wrote
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    /// Restore to this time in the feed, such as 2027-01-01T10:00:00Z, or up to and including the
    /// transaction with this cursor [default: the latest in the backup]
    #[arg(long, value_name = "TIME|CURSOR", value_parser = until)]
    until: Option<Until>,
    /// Make the cluster a standby: keep it shut, and go on giving it the backup's changes until
    /// `tallyport promote`
    #[arg(long, conflicts_with_all = ["until", "check", "allow_partial"])]
    follow: bool,
    /// Leave the cluster's users, its retention period and its history as they are
    #[arg(long)]
    data_only: bool,
    /// Only check that the backup is whole and can be restored, which needs no cluster
    #[arg(long)]
    check: bool,
    /// Accept a backup that was taken while some shards were down, and lacks them
    #[arg(long)]
    allow_partial: bool,
    /// If the changed keys take more memory than this, read the changes in several passes
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = crate::values::size)]
    buffer: ByteSize,
    #[command(flatten)]
    cluster: ClusterArgs,
}

fn until(text: &str) -> Result<Until, &'static str> {
    let time = text.trim().parse().map(|time: jiff::Timestamp| Until::Time(time.as_millisecond()));
    let until = time.ok().or_else(|| Cursor::parse(text.trim().as_bytes()).map(Until::Cursor));
    until.ok_or("write a time in RFC 3339, such as 2027-01-01T10:00:00Z, or a cursor of the feed")
}

pub fn restore(args: RestoreArgs) -> Result<()> {
    // Checking a large backup takes long enough for --host to be gone afterwards.
    let members = (!args.check).then(|| args.cluster.host.follow()).transpose()?;
    // A second run would check every file again, so a restore waits for its bucket as long as it takes.
    let patience = Patience::new(!args.check);
    let store = Store::open(args.from.clone()).map(|store| store.with_patience(patience));
    let reader =
        store.and_then(|it| Reader::open(it, args.cluster.jobs)).with_context(|| refusal(&args))?;
    if let Some(members) = members {
        let mut admin = Admin::among(&members);
        let cluster = Cluster::new(members, &admin.status()?, Patience::new(args.follow));
        return restore_into(&args, &cluster, &mut admin, reader);
    }
    let moment = check(&args, &reader)?;
    let totals = reader.replay(&moment, args.buffer.0, "replayed", |_| Discard)?;
    let is_partial = reader.manifest.warning().is_some();
    let state = if is_partial { "undamaged but PARTIAL" } else { "whole" };
    println!("{} is {state}: {}", reader.store, describe(&reader, &moment, &totals));
    if let [first, latest] = reader.checkpoints
        && first.time < latest.time
    {
        let (first, latest) = (format_time(first.time), format_time(latest.time));
        println!("it can be restored to any time from {first} to {latest}");
    }
    moment.edges.iter().for_each(|edges| println!("{edges}"));
    Ok(())
}

fn refusal(args: &RestoreArgs) -> String {
    format!("nothing was restored from {}", args.from.display())
}

/// Checks every byte of the backup, and finds the moment to restore.
fn check(args: &RestoreArgs, reader: &Reader) -> Result<Moment> {
    let moment = moment::choose(reader, args.until).with_context(|| refusal(args))?;
    if let Some(warning) = reader.manifest.warning() {
        println!("{warning}");
        ensure!(
            args.allow_partial,
            "the backup is undamaged but PARTIAL; give --allow-partial to use it"
        );
    }
    Ok(moment)
}

/// Goes on from wherever an earlier run has left the cluster.
fn restore_into(
    args: &RestoreArgs,
    cluster: &Cluster,
    admin: &mut Admin,
    mut reader: Reader,
) -> Result<()> {
    if args.follow {
        reader.check_followable().with_context(|| refusal(args))?;
    }
    let reports = standby::reports(cluster)?;
    let begun = reports.iter().filter(|it| it.is_shut).find_map(|it| it.notes.origin);
    match begun.map(|origin| origin.follows) {
        Some(true) => {
            ensure!(args.follow, "the cluster is a standby; give --follow, or promote it")
        }
        Some(false) => ensure!(!args.follow, "the cluster's restore began without --follow"),
        None => {}
    }
    if args.follow && reports.iter().all(|it| it.notes.standby.is_some()) {
        return follow(cluster, slots_of(admin, reports.len())?, reader, !args.data_only);
    }
    if let Some(Origin { mark, .. }) =
        begun.filter(|it| args.until.is_none() && reader.has(it.mark))
    {
        println!("... going on with the restore as of {}", format_time(mark.time));
        reader.rewind(mark);
    }
    match restore_moment(args, cluster, admin, &reader, &check(args, &reader)?) {
        Ok(slots) if args.follow => {
            end_if_promoted(follow(cluster, slots, reader, !args.data_only))
        }
        result => end_if_promoted(result.map(drop)),
    }
}

/// Returns how the cluster is divided.
fn restore_moment(
    args: &RestoreArgs,
    cluster: &Cluster,
    admin: &mut Admin,
    reader: &Reader,
    moment: &Moment,
) -> Result<SlotMap> {
    let origin = args.until.is_none().then(|| Origin { mark: reader.mark(), follows: args.follow });
    let id = restore_id(reader, moment, args.follow);
    let (target, is_filled) = Target::claim(cluster, id, origin, admin)?;
    let unfinished = || "the restore is unfinished, and the cluster serves nobody until the same command is run again";

    // Fill the shards, and then let each serve once it has the expected number of keys.
    let verb = if is_filled { "counted" } else { "restored" };
    let totals = reader.replay(moment, args.buffer.0, verb, |it| Filler::new(&target, it));
    if let skipped @ 1.. = target.skipped.load(Relaxed) {
        println!("... {skipped} entries were there already, and were not sent again");
    }
    let (totals, shards) = (totals.with_context(unfinished)?, target.slots.shard_count());
    let mut keys = vec![0; shards.into()];
    for (slot, count) in (0..Slot::COUNT).map(Slot).zip(&totals.keys_by_slot) {
        keys[usize::from(target.slots.owner(slot).0)] += count.load(Relaxed);
    }
    if let Some(settings) = reader.settings()?.filter(|_| !args.data_only && !is_filled) {
        match settings.give_to(Authority { cluster, id, epoch: 0 }, args.follow) {
            // Another run has filled every shard, and has given its own settings.
            Err(error) if error.is::<Fenced>() => {
                ensure!(!args.follow || awaits_follower(cluster)?, error)
            }
            result => result.with_context(unfinished)?,
        }
    }
    let finish = |it| target.finish(it, keys[it], moment.retention_cutoff);
    let stage = Stage::new("opened", args.cluster.jobs, None);
    stage.run(shards.into(), "shards", finish).with_context(unfinished)?;
    drop(stage);
    if !args.follow {
        void_earlier_edits(cluster);
    }
    println!("restored {} into {shards} shards", describe(reader, moment, &totals));
    moment.edges.iter().for_each(|edges| println!("{edges}"));
    Ok(target.slots)
}

/// Whether a shard stands by, and no run has begun to follow. A shard ends a killed run's `Finish` by
/// itself, so this can come true at any point of the next run.
fn awaits_follower(cluster: &Cluster) -> Result<bool> {
    let states = standby::reports(cluster)?.into_iter().filter_map(|it| it.notes.standby);
    Ok(states.map(|it| it.epoch).max() == Some(0))
}

/// Each state of a backup has its own ID, so that a cluster is never filled with parts of two.
fn restore_id(reader: &Reader, moment: &Moment, follows: bool) -> u64 {
    let id = reader.manifest.id;
    if follows {
        return xxh3_64_with_seed(&codec::encode(&reader.mark()), id);
    }
    moment.last_change.map_or(id, |last| xxh3_64_with_seed(&codec::encode(&last), id))
}

fn describe(reader: &Reader, moment: &Moment, totals: &Totals) -> String {
    let keys: u64 = totals.keys_by_slot.iter().map(|count| count.load(Relaxed)).sum();
    let (outcomes, bytes) = (totals.outcomes.load(Relaxed), ByteSize(reader.manifest.bytes()));
    let partial = if reader.manifest.warning().is_some() { ", PARTIAL" } else { "" };
    let time = format_time(moment.time);
    format!("{keys} keys and {outcomes} outcomes ({bytes}{partial}) as of {time}")
}

/// A cluster whose shards have been claimed for one restore.
struct Target<'a> {
    cluster: &'a Cluster,
    id: u64,
    slots: SlotMap,
    /// What each shard had when this run began, and how many entries that has saved sending.
    reports: Vec<RestoreReport>,
    skipped: AtomicU64,
    /// For each shard and each of the backup's, the place after the last entry that it should have by now.
    given: Vec<Mutex<BTreeMap<u16, u64>>>,
}

/// A shard that has been claimed does not split until it serves.
fn slots_of(admin: &mut Admin, shards: usize) -> Result<SlotMap> {
    let slots = admin.overview()?.slots.as_of(shards as u16);
    ensure!(
        usize::from(slots.shard_count()) == shards,
        "a shard has just split; run the same command again"
    );
    Ok(slots)
}

impl<'a> Target<'a> {
    /// Claims every shard, unless an earlier run of this command has filled them all. Says which.
    fn claim(
        cluster: &'a Cluster,
        id: u64,
        origin: Option<Origin>,
        admin: &mut Admin,
    ) -> Result<(Target<'a>, bool)> {
        let send_to_all = |phase| cluster.send_to_all(ControlRequest::Restore(id, phase));
        let mut responses = send_to_all(RestorePhase::Inspect)?;
        let is_restored = |response: &ControlResponse| *response == ControlResponse::Restored;
        let follows = origin.is_some_and(|it| it.follows);
        ensure!(
            !responses.iter().all(is_restored) || follows && awaits_follower(cluster)?,
            "the cluster is not empty: it has this backup already"
        );
        // No shard is finished until all are filled.
        let is_filled = responses.iter().any(is_restored);
        if !is_filled && !responses.contains(&ControlResponse::Occupied) {
            responses = send_to_all(origin.map_or(RestorePhase::Claim, RestorePhase::Begin))?;
        }
        if responses.contains(&ControlResponse::Occupied) {
            send_to_all(RestorePhase::Cancel)?;
            bail!(NOT_EMPTY);
        }
        let (reports, skipped) = (standby::reports(cluster)?, AtomicU64::new(0));
        let slots = slots_of(admin, responses.len())?;
        ensure!(reports.iter().all(|it| it.id == Some(id)), NOT_EMPTY);
        let given = reports.iter().map(|_| Mutex::default()).collect();
        Ok((Target { cluster, id, slots, reports, skipped, given }, is_filled))
    }

    fn given(&self, shard: usize) -> MutexGuard<'_, BTreeMap<u16, u64>> {
        self.given[shard].lock().expect("no holder panics")
    }

    /// A later pass over the backup begins a source again, so `through` may be less than it has been.
    fn note_given(&self, shard: usize, source: u16, through: u64) {
        self.given(shard).entry(source).and_modify(|it| *it = through.max(*it)).or_insert(through);
    }

    /// Whether a shard had this entry when the run began.
    fn had(&self, shard: usize, source: u16, place: u64) -> bool {
        let RestoreReport { is_shut, notes, .. } = &self.reports[shard];
        !is_shut || notes.standby.is_some() || notes.has(source, place + 1)
    }

    fn finish(&self, shard: usize, keys: u64, retention_cutoff: UnixMillis) -> Result<()> {
        let filled = self.given(shard).clone().into_iter().collect();
        let phase = RestorePhase::FinishAfter { filled, keys, retention_cutoff };
        let control = ControlRequest::Restore(self.id, phase);
        while !is_done(shard, self.cluster.send(shard, control.clone())?)? {}
        Ok(())
    }

    /// Sends a batch, in as many requests as the links between nodes need.
    fn fill(&self, shard: usize, source: u16, batch: &Batch) -> Result<()> {
        let (mut entries, mut places) = (&batch.entries[..], &batch.places[..]);
        while !entries.is_empty() {
            let (mut sent, after) = (0, self.given(shard).get(&source).copied().unwrap_or(0));
            let response = self.cluster.send_paced(shard, |limit| {
                sent = limit.map_or(entries.len(), |limit| count_within(entries, limit as usize));
                let (through, entries) = (places[sent - 1] + 1, entries[..sent].to_vec());
                let phase = RestorePhase::FillAfter { source, after, through, entries };
                ControlRequest::Restore(self.id, phase)
            })?;
            if is_done(shard, response)? {
                self.note_given(shard, source, places[sent - 1] + 1);
                (entries, places) = (&entries[sent..], &places[sent..]);
            }
        }
        Ok(())
    }
}

/// Whether a shard has carried out a phase, or must be told again.
fn is_done(shard: usize, response: ControlResponse) -> Result<bool> {
    match response {
        ControlResponse::Done | ControlResponse::Restored => Ok(true),
        ControlResponse::Checking => Ok(false),
        ControlResponse::Full => bail!("shard {shard}'s disks are full; free some space"),
        ControlResponse::Invalid => bail!(
            "shard {shard} was given entries that no backup has; start again from empty directories"
        ),
        ControlResponse::Restoring(_) | ControlResponse::Occupied => {
            bail!("shard {shard} has lost part of what it was given")
        }
        other => bail!("shard {shard} answered {other:?}"),
    }
}

/// How many of the first entries fit in so many bytes, but at least one.
fn count_within(entries: &[Entry], limit: usize) -> usize {
    let mut bytes = 0;
    let fitting = entries.iter().take_while(|entry| {
        bytes += codec::encoded_size(entry);
        bytes <= limit
    });
    fitting.count().max(1)
}

/// Gathers entries into a batch for each of the target's shards.
struct Filler<'a> {
    target: &'a Target<'a>,
    /// The backup's shard that the entries come from.
    source: u16,
    batches: BTreeMap<usize, Batch>,
}

impl<'a> Filler<'a> {
    fn new(target: &'a Target, source: usize) -> Filler<'a> {
        Filler { target, source: source as u16, batches: BTreeMap::new() }
    }
}

impl Sink for Filler<'_> {
    fn add(&mut self, place: u64, entry: Entry) -> Result<()> {
        let shard = usize::from(self.target.slots.owner(entry.slot()).0);
        if self.target.had(shard, self.source, place) {
            self.target.note_given(shard, self.source, place + 1);
            self.target.skipped.fetch_add(1, Relaxed);
            return Ok(());
        }
        let full = self.batches.entry(shard).or_default().add(place, entry);
        full.map_or(Ok(()), |batch| self.target.fill(shard, self.source, &batch))
    }

    fn flush(self) -> Result<()> {
        let mut batches = self.batches.into_iter();
        batches.try_for_each(|(shard, it)| self.target.fill(shard, self.source, &it))
    }
}

/// The entries for a shard's next request.
#[derive(Default)]
struct Batch {
    entries: Vec<Entry>,
    bytes: usize,
    /// The place of each entry.
    places: Vec<u64>,
}

impl Batch {
    /// Returns the earlier entries if this one does not fit beside them. A node takes no order with
    /// more than [`MAX_ORDER_STRUCTURE_BYTES`](tallyport_model::control::MAX_ORDER_STRUCTURE_BYTES),
    /// unless it brings only one outcome.
    fn add(&mut self, place: u64, entry: Entry) -> Option<Batch> {
        let bytes = codec::encoded_size(&entry);
        let fits = self.entries.len() < FILL_ENTRIES && self.bytes + bytes <= FILL_BYTES;
        let full = (!fits && !self.entries.is_empty()).then(|| std::mem::take(self));
        self.entries.push(entry);
        self.bytes += bytes;
        self.places.push(place);
        full
    }
}

/// Tests each entry as a node would, and keeps none.
struct Discard;

impl Sink for Discard {
    fn add(&mut self, _: u64, entry: Entry) -> Result<()> {
        let name = entry.name.clone();
        let fits_alone = |entry| {
            let phase = RestorePhase::FillAfter {
                source: u16::MAX,
                after: u64::MAX,
                through: u64::MAX,
                entries: vec![entry],
            };
            let order = (Some(GroupId(u16::MAX)), ControlRequest::Restore(u64::MAX, phase));
            decode_order(&codec::encode(&order)).is_ok()
        };
        ensure!(
            entry.is_valid() && (codec::encoded_size(&entry) <= FILL_BYTES || fits_alone(entry)),
            "no node would take what the backup has under \"{:.200}\", since it passes a limit",
            name.escape_ascii().to_string()
        );
        Ok(())
    }

    fn flush(self) -> Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        control::{Content, MAX_ORDER_STRUCTURE_BYTES},
        request::{Outcome, Receipt},
        step::Output,
    };

    use super::*;

    #[test]
    fn the_check_passes_the_largest_outcome_and_nothing_that_a_node_refuses() {
        let is_taken = |content| Discard.add(0, Entry { name: "id".into(), content }).is_ok();
        for (counts, fits) in [(250_000 + 65_536, true), (500_000, false)] {
            let mut outputs = vec![Output::Integer(100_000_000); counts];
            outputs.extend(vec![Output::Integer(i64::MIN); 10_000]);
            let outcome = Outcome::Committed { outputs: outputs.into(), memo: Default::default() };
            assert_eq!(is_taken(Content::Receipt(Receipt { fingerprint: 0, outcome })), fits);
        }
        assert!(!is_taken(Content::String { value: vec![0; 2 << 20][..].into(), expires: None }));
    }

    #[test]
    fn a_node_takes_every_batch_however_large_its_outcomes_are() {
        let union_of = |sets| {
            let outputs = vec![Output::Fields(Default::default()); sets];
            let outcome = Outcome::Committed { outputs: outputs.into(), memo: Default::default() };
            let content = Content::Receipt(Receipt { fingerprint: 0, outcome });
            Entry { name: "id".into(), content }
        };
        let (entries, mut batch) = ([250_000, 1, 170_000, 250_000].map(union_of), Batch::default());
        let mut sent: Vec<_> =
            entries.iter().filter_map(|it| batch.add(0, it.clone())).map(|it| it.entries).collect();
        sent.push(batch.entries);
        assert!(sent.concat() == entries);
        for order in sent.into_iter().map(RestorePhase::Fill).map(|it| codec::encode(&it)) {
            codec::decode_bounded::<RestorePhase>(&order, MAX_ORDER_STRUCTURE_BYTES).unwrap();
        }
    }
}
