//! `tallyport import`, which copies the keys of a running Redis or Redis Cluster.
//!
//! It works in rounds. Each copies some keys, and then compares them on both sides. The first takes
//! every key, and each later one takes those that Redis has reported as changed meanwhile.
//! journal/decisions/import.md has the reasons.

mod bookmark;
mod changes;
mod contents;
mod imported;
mod large;
mod passes;
mod replicas;
mod small;
mod source;
mod standing;
mod target;

use std::{
    panic::resume_unwind,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, sleep},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::value_parser;
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    flag,
};

use self::{
    changes::{Changes, Tracker},
    contents::{count_of, some_names},
    imported::Imported,
    passes::{Keys, Passes},
    replicas::Replicas,
    source::Source,
    target::Target,
};
use crate::options::Hosts;

/// The pause between two rounds. The last pause shows whether Redis is still being written.
const PAUSE: Duration = Duration::from_millis(200);
/// How long the cluster may fail to answer one request: at the start, in a copy, and with `--follow`.
const FIRST_TIMEOUT: Duration = Duration::from_secs(10);
const COPY_TIMEOUT: Duration = Duration::from_secs(60);
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: source::Options,
    /// Keep copying what changes. To switch, stop Redis's writers, and then send SIGINT or SIGTERM
    #[arg(long)]
    follow: bool,
    /// Overwrite keys that the cluster already has with other contents
    #[arg(long)]
    replace: bool,
    /// Delete every key of the cluster that Redis does not have
    #[arg(long)]
    delete: bool,
    /// How many connections copy at once
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u8).range(1..))]
    jobs: u8,
    #[command(flatten)]
    host: Hosts,
}

/// All that could be copied was, but a script must not take that for everything.
#[derive(Debug, thiserror::Error)]
#[error("the import is PARTIAL; see the lines that begin with \"not copied\"")]
pub struct Partial;

/// A signal goes to the main thread, and would interrupt any read there, so that thread only waits.
pub fn run(args: Args) -> Result<()> {
    thread::spawn(|| import(args)).join().unwrap_or_else(|panic| resume_unwind(panic))
}

fn import(args: Args) -> Result<()> {
    let source = Source::discover(&args.source)?;
    let replicas = Replicas::watch(&source);
    let members = args.host.follow()?;
    let imported = Arc::new(Imported::new(args.delete));
    let target = |timeout| {
        Target::new(members.client().with_timeout(timeout).with_low_priority(), imported.clone())
    };
    source.readers().iter_mut().try_for_each(|reader| target(FIRST_TIMEOUT).check(reader))?;
    let tracker = Tracker::start(&source)?;
    let timeout = if args.follow { FOLLOW_TIMEOUT } else { COPY_TIMEOUT };
    let rebuild_id = target(timeout).rebuild_id()?;
    let mut passes = Passes::new(&source, args.jobs, || target(timeout));

    if !args.replace {
        let differing = passes.compare(Keys::InBoth)?.differing;
        ensure!(
            differing.is_empty(),
            "nothing was copied, since the cluster has other contents in {}; give --replace to overwrite them",
            some_names(&differing)
        );
    }
    passes.find_extra_keys(args.delete)?;
    let unasked = run_rounds(&args, &tracker, &replicas, &mut passes)?;
    passes.bookmark.check()?;
    check_rebuilds(&rebuild_id, &target(timeout).rebuild_id()?)?;

    let mut omissions = source.omissions()?;
    omissions.extend(unasked.iter().map(|at| {
        format!("any writes to a promoted replica of the replica at {at}, which cannot be asked with the login of --from; if it has had no replicas, nothing is missing")
    }));
    omissions.iter().for_each(|what| passes.warn(&format!("not copied: {what}")));
    ensure!(omissions.is_empty() && !passes.has_left_keys_out(), Partial);
    passes.say("the cluster now has every key that Redis has");
    Ok(())
}

/// Fails if a shard was rebuilt between two answers.
fn check_rebuilds(before: &str, now: &str) -> Result<()> {
    ensure!(
        before == now,
        "a shard has been rebuilt by `recover` or `trust-disk`, and may have lost keys that had been copied; {AGAIN}"
    );
    Ok(())
}

/// Returns the addresses of the replicas that could not be asked about their own.
fn run_rounds(
    args: &Args,
    tracker: &Tracker,
    replicas: &Replicas,
    passes: &mut Passes,
) -> Result<Vec<String>> {
    let is_ending = Arc::new(AtomicBool::new(!args.follow));
    for signal in [SIGINT, SIGTERM] {
        flag::register_conditional_default(signal, is_ending.clone())?;
        flag::register(signal, is_ending.clone())?;
    }

    let began = Instant::now();
    let (verified, mut changes) = round(Keys::All, tracker, passes)?;
    let seconds = began.elapsed().as_secs_f64();
    passes.say(&format!("copied and verified {} in {seconds:.1} s", count_of(verified)));
    // A paused Redis hides a key that has lapsed from its scans, and announces nothing.
    if args.replace && args.delete {
        passes.find_extra_keys(true)?;
    }
    if args.follow {
        passes.say("following; to switch, stop Redis's writers, and then press Ctrl-C");
    }

    let mut unasked = Vec::new();
    loop {
        let is_last = is_ending.load(Relaxed);
        if is_last {
            unasked = passes.await_replicas(replicas)?;
        }
        changes.merge(tracker.take()?);
        let keys = if changes.was_flushed {
            ensure!(args.delete, "Redis was flushed, and the cluster has kept its keys; {AGAIN}");
            passes.find_extra_keys(true)?;
            Keys::All
        } else {
            Keys::These(&changes.keys)
        };
        (_, changes) = round(keys, tracker, passes)?;
        if is_last {
            break;
        }
    }
    // Keys go on expiring when nobody writes, but they do so on both sides.
    let differing = passes.compare(Keys::These(&changes.keys))?.differing;
    ensure!(!changes.was_flushed, "Redis was flushed as the import ended; {AGAIN}");
    ensure!(
        differing.is_empty(),
        "Redis is still being written, so the copy is already behind in {}; use --follow, and stop the writers before you end it; {AGAIN}",
        some_names(&differing)
    );
    Ok(unasked)
}

/// The advice after any failure that leaves a copy behind.
const AGAIN: &str = "check that --from names the present master and that it has lost no keys, and \
                     then import again with --replace --delete to make the cluster an exact copy";

/// Returns how many of the keys were found to be equal, and what has changed since the round began.
fn round(keys: Keys, tracker: &Tracker, passes: &mut Passes) -> Result<(usize, Changes)> {
    passes.copy(keys)?;
    let mut comparison = passes.verify(keys, tracker)?;
    sleep(PAUSE);
    let changes = tracker.take()?;
    comparison.differing.retain(|key| !changes.includes(key));
    ensure!(
        comparison.differing.is_empty(),
        "the copy differs in {}, which Redis did not change; stop whatever else writes to them in the cluster",
        some_names(&comparison.differing)
    );
    Ok((comparison.equal, changes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_two_equal_answers_show_that_no_shard_was_rebuilt() {
        assert!(check_rebuilds("1", "1").is_ok());
        assert!(check_rebuilds("1", "2").is_err());
    }
}
