//! `tallyport init`: forms a cluster, and returns once it serves.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use tallyport_client::Client;
use tallyport_model::placement::{AdminAnswer, Status};

use crate::{
    admin::{Admin, POLL_INTERVAL, reason_to_wait},
    options::{Host, Shards},
    progress::Progress,
};

/// How long after every shard serves to go on waiting for the last replicas to catch up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one of several nodes has to begin to answer.
const STARTING_TIME: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    host: Host,
    /// How many nodes to wait for
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    nodes: u16,
    #[command(flatten)]
    shards: Shards,
    /// How long to wait for them
    #[arg(long, default_value = "2m", value_parser = crate::values::duration)]
    timeout: Duration,
}

pub fn run(args: Args) -> Result<()> {
    let mut admin = Admin::with_retries(first_to_answer(&args.host)?);
    let mut progress = Progress::new();
    let began = Instant::now();
    let formed = loop {
        let reason = match admin.init(args.nodes, &args.shards)? {
            AdminAnswer::Formed(formed) => break formed,
            other => reason_to_wait(other)?,
        };
        ensure!(began.elapsed() < args.timeout, "gave up waiting: {reason}");
        progress.show(reason);
        sleep(POLL_INTERVAL);
    };
    let began = Instant::now();
    let mut readiness = Readiness::new(formed.nodes);
    while let Some(reason) = readiness.waiting_for(&admin.status()?) {
        ensure!(began.elapsed() < args.timeout, "formed, but {reason}; see `tallyport status`");
        progress.show(reason);
        sleep(POLL_INTERVAL);
    }
    drop(progress);
    println!("{formed}");
    if formed.nodes == 1 {
        eprintln!(
            "after a reboot, a cluster's only node waits for `tallyport trust-disk`; if this \
             cluster will never grow, run the node with --prefer-availability"
        );
    }
    Ok(())
}

/// The nodes may have only just been started.
fn first_to_answer(host: &Host) -> Result<Client> {
    if !host.has_several() {
        return host.client();
    }
    let began = Instant::now();
    loop {
        // Silent hosts can use up the time in one round, so the last begins after it.
        let is_last = began.elapsed() >= STARTING_TIME;
        if let Some(client) = host.clients_of_each()?.flatten().next() {
            return Ok(client);
        }
        if is_last {
            Admin::without_retries(host.client()?)
                .status()
                .context("no node of --host can be used")?;
            return host.client();
        }
        sleep(POLL_INTERVAL);
    }
}

/// Decides when a cluster that is starting may be called ready.
pub struct Readiness {
    nodes: usize,
    serving_since: Option<Instant>,
}

impl Readiness {
    pub fn new(nodes: usize) -> Readiness {
        Readiness { nodes, serving_since: None }
    }

    /// What is still missing. Every shard must serve; full health is awaited only for a while.
    pub fn waiting_for(&mut self, status: &Status) -> Option<String> {
        let shards = &status.shards;
        if status.cluster.is_none() || shards.unavailable > 0 {
            let serving = shards.total - shards.unavailable;
            return Some(format!("{serving} of {} shards serve", shards.total));
        }
        let up = status.nodes.iter().filter(|node| node.up).count();
        let waited = self.serving_since.get_or_insert_with(Instant::now).elapsed();
        let whole = status.healthy && up >= self.nodes;
        (!whole && waited < CATCH_UP_TIMEOUT).then(|| "replicas are catching up".to_owned())
    }
}
