//! `tallyport split`: divides the shard that holds a key, and returns when both halves serve.

use std::{
    ffi::OsString,
    os::unix::ffi::OsStrExt,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tallyport_model::{
    Slot,
    placement::{AdminAnswer, Overview},
    split::Stage,
};

use crate::{
    admin::{Admin, POLL_INTERVAL, reason_to_wait},
    options::Hosts,
    progress::Progress,
    shards,
};

/// How long the planner may take to begin the split.
const BEGIN_TIMEOUT: Duration = Duration::from_secs(60);
/// How often the command asks every node what the split is doing.
const STATUS_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// Any key of the shard to divide
    #[arg(long, allow_hyphen_values = true)]
    key: OsString,
    /// Give each half as many of the shard's latest requests, and not as many slots
    #[arg(long)]
    by_load: bool,
    #[command(flatten)]
    host: Hosts,
}

pub fn run(Args { key, by_load, host }: Args) -> Result<()> {
    let mut admin = Admin::among(&host.follow()?);
    let Overview { status, shards, slots, .. } = admin.overview()?;
    let parent = slots.owner_of_key(key.as_bytes());
    let shard = shards.get(usize::from(parent.0)).context(status.verdict)?;
    let (name, range) =
        (shards::name(parent.0, &slots), slots.range(parent).expect("it owns a key"));
    let middle =
        range.middle().with_context(|| format!("{name} has one slot, and cannot be divided"))?;

    // A command that is run again waits for the split that it began before.
    let at = match status.splitting.iter().find(|it| it.shard == parent.0) {
        Some(begun) => Slot(begun.at),
        None if by_load => shard.load_median.with_context(|| {
            format!("{name} has had few requests, or nearly all for one slot; leave out --by-load")
        })?,
        None => middle,
    };
    let (mut progress, began) = (Progress::new(), Instant::now());
    let (mut checked, mut has_begun) = (began, false);
    let child = loop {
        match admin.split(at)? {
            AdminAnswer::Split(child) => break child,
            AdminAnswer::Splitting => has_begun = true,
            other => {
                let reason = reason_to_wait(other)?;
                ensure!(
                    has_begun || began.elapsed() < BEGIN_TIMEOUT,
                    "the split has not begun: {reason}"
                );
                if began.elapsed() >= STATUS_INTERVAL {
                    progress.show(reason);
                }
            }
        }
        if has_begun && checked.elapsed() >= STATUS_INTERVAL {
            if let Some(own) = admin.status()?.splitting.iter().find(|it| it.at == at.0) {
                let stage = own.stage.map_or("waiting for a leader", Stage::describe);
                progress.show(format!("{name} is {stage}"));
            }
            checked = Instant::now();
        }
        sleep(POLL_INTERVAL);
    };
    drop(progress);
    println!("split {name}: the new shard {} has its slots from {} on", child.0, at.0);
    Ok(())
}
