//! Restoring a backup: check all of it, claim every shard, fill them, and only then let them serve.
//!
//! Every phase is idempotent, so the same command finishes a restore that was interrupted. Each shard
//! logs which moment it is being given and how much of that it has, so the second run sends only the rest.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use tallyport_backup::{
    Done, Host, Job,
    fill::{FILL_BYTES, Fill, Filled},
    finish_now,
    stage::Fenced,
};
use tallyport_model::{
    GroupId, SlotMap,
    backup::standby::Origin,
    codec,
    control::{ControlRequest, ControlResponse, Entry, RestorePhase, decode_order},
    history::Cursor,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    ClusterArgs,
    authority::{Authority, void_earlier_edits},
    cluster::Cluster,
    encryption::KeyFile,
    errands::Witness,
    follow::{end_if_promoted, follow},
    format_time,
    inherited::standby_id,
    jobs::Stage,
    moment::{self, Moment, Until},
    patience::Patience,
    replay::{Reader, Sink, Totals},
    standby,
    store::Store,
};
use crate::admin::Admin;

const NOT_EMPTY: &str = "the cluster is not empty: it has keys or outcomes, or part of another \
                         backup or of another moment; restore into a new one";
/// A shard reads all of its keys before it opens, so many do that side by side.
const OPENED_AT_ONCE: usize = 256;

#[derive(clap::Args)]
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
    /// Sort changes in about so much memory, and keep the rest in temporary files
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = crate::values::size)]
    buffer: ByteSize,
    #[command(flatten)]
    key_file: KeyFile,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub(super) fn until(text: &str) -> Result<Until, &'static str> {
    let time = text.trim().parse().map(|time: jiff::Timestamp| Until::Time(time.as_millisecond()));
    let until = time.ok().or_else(|| Cursor::parse(text.trim().as_bytes()).map(Until::Cursor));
    until.ok_or("write a time in RFC 3339, such as 2027-01-01T10:00:00Z, or a cursor of the feed")
}

pub fn restore(args: RestoreArgs) -> Result<()> {
    // Checking a large backup takes long enough for --host to be gone afterwards.
    let members = (!args.check).then(|| args.cluster.host.follow()).transpose()?;
    // A second run would check every file again, so a restore waits for its bucket as long as it takes.
    let patience = Patience::new(!args.check);
    let store = Store::open(args.from.clone())
        .and_then(|it| args.key_file.unlock(it.with_patience(patience)));
    let reader = store
        .and_then(|it| Reader::open(it, args.cluster.jobs()))
        .with_context(|| refusal(&args))?;
    if let Some(members) = members {
        let mut admin = Admin::among(&members);
        let overview = admin.overview()?;
        let cluster = Cluster::new(members, &overview.status, Patience::new(args.follow));
        let cluster = cluster.near_leaders(&overview).with_errands(
            &reader.store,
            Witness::Existing(reader.own_file()),
            args.cluster.jobs(),
        )?;
        return restore_into(&args, &cluster, &mut admin, reader);
    }
    let moment = check(&args, &reader, None)?;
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
fn check(args: &RestoreArgs, reader: &Reader, cluster: Option<&Cluster>) -> Result<Moment> {
    let moment = moment::choose_with(reader, cluster, args.until).with_context(|| refusal(args))?;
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
    match restore_moment(args, cluster, admin, &reader, &check(args, &reader, Some(cluster))?) {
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
    let (slots, is_filled) = claim(cluster, id, origin, admin)?;
    let unfinished = || "the restore is unfinished, and the cluster serves nobody until the same command is run again";

    // Fill the shards, and then let each serve once it has the expected number of keys.
    let verb = if is_filled { "counted" } else { "restored" };
    let stage = moment.stage(verb, cluster.threads(reader.jobs));
    let (crew, source_slots) = (reader.crew(Some(cluster), &stage), reader.manifest.slots());
    let memory = moment.share_of(args.buffer.0, reader.jobs);
    let fill = |it: usize| {
        let fill =
            Fill { restore: id, slots: slots.clone(), source: moment.sources[it].clone(), memory };
        match finish_now(crew.run(fill.first_target(&source_slots), Job::Fill(fill)))? {
            Done::Filled(filled) => Ok(filled),
            other => Err(other.unexpected()),
        }
    };
    let (mut filled, shards) = (Filled::default(), slots.shard_count());
    let all = stage.run(moment.sources.len(), "shards", fill).with_context(unfinished)?;
    all.into_iter().for_each(|it| filled.add(it));
    drop(stage);
    if filled.skipped > 0 {
        println!("... {} entries were there already, and were not sent again", filled.skipped);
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
    let stage = Stage::new("opened", reader.jobs.max(OPENED_AT_ONCE), None);
    let crew = reader.crew(Some(cluster), &stage);
    let finish = |it| finish_now(filled.finish(&crew, (id, it), moment.retention_cutoff));
    stage.run(shards.into(), "shards", finish).with_context(unfinished)?;
    drop(stage);
    if !args.follow {
        void_earlier_edits(cluster);
    }
    let totals = Totals { keys: filled.keys(), outcomes: filled.outcomes };
    println!("restored {} into {shards} shards", describe(reader, moment, &totals));
    moment.edges.iter().for_each(|edges| println!("{edges}"));
    Ok(slots)
}

/// Whether a shard stands by, and no run has begun to follow. A shard ends a killed run's `Finish` by
/// itself, so this can come true at any point of the next run.
fn awaits_follower(cluster: &Cluster) -> Result<bool> {
    let states = standby::reports(cluster)?.into_iter().filter_map(|it| it.notes.standby);
    Ok(states.map(|it| it.epoch).max() == Some(0))
}

/// Each state of a backup has its own ID, so that a cluster is never filled with parts of two.
fn restore_id(reader: &Reader, moment: &Moment, follows: bool) -> u64 {
    if follows {
        return standby_id(reader.mark());
    }
    let id = reader.manifest.id;
    moment.last_change.map_or(id, |last| xxh3_64_with_seed(&codec::encode(&last), id))
}

fn describe(reader: &Reader, moment: &Moment, totals: &Totals) -> String {
    let (Totals { keys, outcomes }, bytes) = (totals, ByteSize(reader.manifest.bytes()));
    let partial = if reader.manifest.warning().is_some() { ", PARTIAL" } else { "" };
    let time = format_time(moment.time);
    format!("{keys} keys and {outcomes} outcomes ({bytes}{partial}) as of {time}")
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

/// Claims every shard, unless an earlier run of this command has filled them all. Returns how the cluster is
/// divided, and whether they have been filled.
fn claim(
    cluster: &Cluster,
    id: u64,
    origin: Option<Origin>,
    admin: &mut Admin,
) -> Result<(SlotMap, bool)> {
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
    let (reports, slots) = (standby::reports(cluster)?, slots_of(admin, responses.len())?);
    ensure!(reports.iter().all(|it| it.id == Some(id)), NOT_EMPTY);
    Ok((slots, is_filled))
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
        control::Content,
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
}
