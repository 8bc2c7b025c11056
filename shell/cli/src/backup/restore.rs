//! Restoring a backup: check all of it, claim every shard, fill them, and only then let them serve.
//!
//! Every phase is idempotent, so the same command finishes a restore that was interrupted.

use std::{collections::BTreeMap, path::PathBuf, sync::atomic::Ordering::Relaxed};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use tallyport_client::Members;
use tallyport_model::{
    Slot, SlotMap, codec,
    control::{ControlRequest, ControlResponse, Entry, RestorePhase},
    history::Cursor,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    ClusterArgs,
    cluster::Cluster,
    format_time,
    jobs::Stage,
    moment::{self, Moment, Until},
    patience::Patience,
    replay::{Reader, Sink, Totals},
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
    let refused = || format!("nothing was restored from {}", args.from.display());
    // Checking a large backup takes long enough for --host to be gone afterwards.
    let members = (!args.check).then(|| args.cluster.host.follow()).transpose()?;
    // A second run would begin again, so a restore waits for its bucket as long as it takes.
    let patience = Patience::new(!args.check);
    let store = Store::open(args.from.clone()).map(|store| store.with_patience(patience));
    let reader = store.and_then(|it| Reader::open(it, args.cluster.jobs)).with_context(refused)?;
    let moment = moment::choose(&reader, args.until).with_context(refused)?;
    let warning = reader.manifest.warning();
    if let Some(warning) = &warning {
        println!("{warning}");
        ensure!(
            args.allow_partial,
            "the backup is undamaged but PARTIAL; give --allow-partial to use it"
        );
    }
    if let Some(members) = members {
        return restore_moment(&args, members, &reader, &moment);
    }
    let totals = reader.replay(&moment, args.buffer.0, "replayed", || Discard)?;
    let state = if warning.is_some() { "undamaged but PARTIAL" } else { "whole" };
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

fn restore_moment(
    args: &RestoreArgs,
    members: Members,
    reader: &Reader,
    moment: &Moment,
) -> Result<()> {
    let mut admin = Admin::with_retries(members.client());
    let status = admin.status()?;
    let cluster = Cluster::new(members, &status, Patience::new(false));
    let (target, is_filled) = Target::claim(cluster, restore_id(reader, moment), &mut admin)?;
    let unfinished = || {
        let until = args.until.map(|_| "").unwrap_or(" (if the backup has not grown meanwhile)");
        format!(
            "the restore is unfinished, and the cluster serves nobody until the same command is \
             run again{until}"
        )
    };

    // Fill the shards, and then let each serve once it has the expected number of keys.
    let totals = match is_filled {
        true => reader.replay(moment, args.buffer.0, "counted", || Discard),
        false => reader.replay(moment, args.buffer.0, "restored", || Filler::new(&target)),
    };
    let (totals, shards) = (totals.with_context(unfinished)?, target.slots.shard_count());
    let mut keys = vec![0; shards.into()];
    for (slot, count) in (0..Slot::COUNT).map(Slot).zip(&totals.keys_by_slot) {
        keys[usize::from(target.slots.owner(slot).0)] += count.load(Relaxed);
    }
    let retention_cutoff = moment.retention_cutoff;
    let finish = |it| target.send(it, RestorePhase::Finish { keys: keys[it], retention_cutoff });
    let stage = Stage::new("opened", args.cluster.jobs, None);
    stage.run(shards.into(), "shards", finish).with_context(unfinished)?;
    drop(stage);
    println!("restored {} into {shards} shards", describe(reader, moment, &totals));
    moment.edges.iter().for_each(|edges| println!("{edges}"));
    Ok(())
}

/// Each state of a backup has its own ID, so that a cluster is never filled with parts of two.
fn restore_id(reader: &Reader, moment: &Moment) -> u64 {
    let id = reader.manifest.id;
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
struct Target {
    cluster: Cluster,
    id: u64,
    slots: SlotMap,
}

impl Target {
    /// Claims every shard, unless an earlier run of this command has filled them all. Says which.
    fn claim(cluster: Cluster, id: u64, admin: &mut Admin) -> Result<(Target, bool)> {
        let send_to_all = |phase| cluster.send_to_all(ControlRequest::Restore(id, phase));
        let mut responses = send_to_all(RestorePhase::Inspect)?;
        let is_restored = |response: &ControlResponse| *response == ControlResponse::Restored;
        ensure!(
            !responses.iter().all(is_restored),
            "the cluster is not empty: it has this backup already"
        );
        // No shard is finished until all are filled.
        let is_filled = responses.iter().any(is_restored);
        if !is_filled && !responses.contains(&ControlResponse::Occupied) {
            responses = send_to_all(RestorePhase::Claim)?;
        }
        if responses.contains(&ControlResponse::Occupied) {
            send_to_all(RestorePhase::Cancel)?;
            bail!(NOT_EMPTY);
        }
        // A shard that has been claimed does not split until it has been restored.
        let slots = admin.overview()?.slots.as_of(responses.len() as u16);
        ensure!(
            usize::from(slots.shard_count()) == responses.len(),
            "a shard has just split; run the same command again"
        );
        Ok((Target { cluster, id, slots }, is_filled))
    }

    fn send(&self, shard: usize, phase: RestorePhase) -> Result<()> {
        let control = ControlRequest::Restore(self.id, phase);
        while !is_done(shard, self.cluster.send(shard, control.clone())?)? {}
        Ok(())
    }

    /// Sends a batch, in as many requests as the links between nodes need.
    fn fill(&self, shard: usize, mut entries: &[Entry]) -> Result<()> {
        while !entries.is_empty() {
            let mut sent = 0;
            let response = self.cluster.send_paced(shard, |limit| {
                sent = limit.map_or(entries.len(), |limit| count_within(entries, limit as usize));
                ControlRequest::Restore(self.id, RestorePhase::Fill(entries[..sent].to_vec()))
            })?;
            if is_done(shard, response)? {
                entries = &entries[sent..];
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
    target: &'a Target,
    batches: BTreeMap<usize, Batch>,
}

impl Filler<'_> {
    fn new(target: &Target) -> Filler<'_> {
        Filler { target, batches: BTreeMap::new() }
    }
}

impl Sink for Filler<'_> {
    fn add(&mut self, entry: Entry) -> Result<()> {
        let shard = usize::from(self.target.slots.owner(entry.slot()).0);
        let full = self.batches.entry(shard).or_default().add(entry);
        full.map_or(Ok(()), |entries| self.target.fill(shard, &entries))
    }

    fn flush(self) -> Result<()> {
        let mut batches = self.batches.into_iter();
        batches.try_for_each(|(shard, it)| self.target.fill(shard, &it.entries))
    }
}

/// The entries for a shard's next request.
#[derive(Default)]
struct Batch {
    entries: Vec<Entry>,
    bytes: usize,
}

impl Batch {
    /// Returns the earlier entries if this one does not fit beside them. A node takes no order with
    /// more than [`MAX_ORDER_STRUCTURE_BYTES`](tallyport_model::control::MAX_ORDER_STRUCTURE_BYTES),
    /// and one outcome may need most of that.
    fn add(&mut self, entry: Entry) -> Option<Vec<Entry>> {
        let bytes = codec::encoded_size(&entry);
        let fits = self.entries.len() < FILL_ENTRIES && self.bytes + bytes <= FILL_BYTES;
        let full = (!fits && !self.entries.is_empty()).then(|| std::mem::take(self).entries);
        self.entries.push(entry);
        self.bytes += bytes;
        full
    }
}

struct Discard;

impl Sink for Discard {
    fn add(&mut self, _: Entry) -> Result<()> {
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
    fn a_node_takes_every_batch_however_large_its_outcomes_are() {
        let union_of = |sets| {
            let outputs = vec![Output::Fields(Default::default()); sets];
            let outcome = Outcome::Committed { outputs, memo: Default::default() };
            let content = Content::Receipt(Receipt { fingerprint: 0, outcome });
            Entry { name: "id".into(), content }
        };
        let (entries, mut batch) = ([250_000, 1, 170_000, 250_000].map(union_of), Batch::default());
        let mut sent: Vec<_> = entries.iter().filter_map(|it| batch.add(it.clone())).collect();
        sent.push(batch.entries);
        assert!(sent.concat() == entries);
        for order in sent.into_iter().map(RestorePhase::Fill).map(|it| codec::encode(&it)) {
            codec::decode_bounded::<RestorePhase>(&order, MAX_ORDER_STRUCTURE_BYTES).unwrap();
        }
    }
}
