//! `tallyport status`: a verdict first, then how many more failures the cluster can take.

use std::io::{self, Write};

use anyhow::{Result, ensure};
use tallyport_model::{
    backup::standby::Restoring,
    placement::{DEFAULT_REPLICAS, NodeStatus, Role, StalledShard, Status},
};

use crate::{admin::Admin, backup::describe_lag, certs::renewal::expiry_warning, options::Host};

/// With more nodes than this, only those that need attention are listed.
const LIST_ALL_UP_TO: usize = 50;
/// What to do while [`Status::lost_majority`] holds.
pub const LOST_MAJORITY: &str = "a majority is lost: start the nodes that are down on their own \
    disks, or, if those are gone for good, see `tallyport recover`";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    host: Host,
    /// Print everything, for programs, and exit with 0 even if shards are unavailable
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let ask = |client| Admin::without_retries(client).status();
    let status = match ask(args.host.client()?) {
        // No member has answered. There is no cluster if every node says so, and otherwise its members may be down.
        Err(error) if args.host.has_several() => {
            let all: Option<Vec<_>> = args.host.clients_of_each()?.collect();
            let status = all.and_then(|mut all| ask(all.swap_remove(0)).ok());
            status.ok_or_else(|| error.context("no member of --host could be asked"))?
        }
        result => result?,
    };
    let out = &mut io::stdout().lock();
    let written = match args.json {
        true => writeln!(out, "{}", serde_json::to_string_pretty(&status)?),
        false => describe(&status, out),
    };
    // A reader such as `head` may stop as soon as it has the verdict.
    written.or_else(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => Ok(()),
        _ => Err(error),
    })?;
    let unavailable = status.shards.unavailable;
    ensure!(
        args.json || unavailable == 0,
        "{unavailable} of {} shards are unavailable; see the runbook",
        status.shards.total
    );
    Ok(())
}

fn describe(status: &Status, out: &mut impl Write) -> io::Result<()> {
    let Status { verdict, shards, intents, map, nodes, .. } = status;
    writeln!(out, "{verdict}")?;
    let Some(cluster) = &status.cluster else { return Ok(()) };
    match status.restoring {
        Some(Restoring::Filling) => writeln!(out, "serves nobody until its restore has finished")?,
        Some(Restoring::StandbyAsOf(time)) => {
            writeln!(out, "is a STANDBY, and serves nobody until `tallyport promote`")?;
            writeln!(out, "has the data {}", describe_lag(time))?;
        }
        None => {}
    }
    match status.tolerates {
        _ if shards.unavailable > 0 => {
            writeln!(out, "can take no more failures: some shards are down")
        }
        _ if shards.stalled > 0 => {
            writeln!(out, "some shards take no writes, though they have leaders")
        }
        0 => writeln!(out, "can take no more failures: the next may stop a shard"),
        1 => writeln!(out, "can take 1 more node failure"),
        many => writeln!(out, "can take {many} more node failures"),
    }?;
    match status.weakest_zone() {
        Some(zone) => writeln!(out, "cannot spare a zone: {}", status.describe_loss_of(zone))?,
        None if status.can_lose_any_zone => writeln!(out, "can lose any one zone")?,
        None => {}
    }
    if status.lost_majority {
        writeln!(out, "{LOST_MAJORITY}")?;
    }
    let expiries = nodes.iter().filter_map(|node| Some((node.certificate_expires?, &node.addr)));
    let expiring = expiries.filter_map(|(time, addr)| Some((time, addr, expiry_warning(time)?)));
    if let Some((_, addr, when)) = expiring.clone().min() {
        let due = format!("{} of {} nodes", expiring.count(), nodes.len());
        writeln!(
            out,
            "the certificate of {addr} {when}; renew those of {due} with `tallyport certs`"
        )?;
    }

    let up = nodes.iter().filter(|node| node.up).count();
    writeln!(out, "\ncluster  {cluster}, {up} of {} nodes up", nodes.len())?;
    writeln!(out, "version  {}", crate::upgrade::describe(status))?;
    writeln!(
        out,
        "shards   {}: {} unavailable, {} under-replicated, {} moving",
        shards.total, shards.unavailable, shards.under_replicated, shards.moving
    )?;
    for StalledShard { shard, leader, why, .. } in status.stalled.iter().take(LIST_ALL_UP_TO) {
        writeln!(out, "stalled  shard {shard}, led by {leader}: {why}")?;
    }
    writeln!(out, "intents  {} open, the oldest {} ms", intents.open, intents.oldest_ms)?;
    for split in status.splitting.iter().take(LIST_ALL_UP_TO) {
        let stage = split.stage.map_or("waiting for a leader", |stage| stage.describe());
        writeln!(out, "split    shard {} at slot {} is {stage}", split.shard, split.at)?;
    }
    let filling = nodes.iter().filter(|node| !node.disk_full);
    let filling = filling.filter_map(|node| Some((node.disk_full_in_seconds?, &node.addr)));
    if let Some((seconds, addr)) = filling.min() {
        writeln!(out, "disks    {addr} fills first, in about {} at this rate", roughly(seconds))?;
    }
    for [one, other] in status.broken_links.iter().take(LIST_ALL_UP_TO) {
        writeln!(out, "link     {one} - {other} is BROKEN, and relayed through another node")?;
    }
    for node in nodes.iter().filter(|node| node.dropped_frames > 0).take(LIST_ALL_UP_TO) {
        let (addr, count) = (&node.addr, node.dropped_frames);
        writeln!(out, "relay    {addr} has lately dropped {count} of other nodes' frames")?;
    }
    if status.replication_factor != usize::from(DEFAULT_REPLICAS) {
        writeln!(out, "replicas {} of each shard", status.replication_factor)?;
    }
    if !status.leader_zones.is_empty() {
        writeln!(out, "leaders  preferred in {}", status.leader_zones.join(", "))?;
    }
    let planner = map.leader.as_deref().unwrap_or("nobody, so nothing moves");
    writeln!(out, "map      version {}, kept by {planner}\n", map.version)?;

    let listed: Vec<_> =
        nodes.iter().filter(|node| nodes.len() <= LIST_ALL_UP_TO || state(node) != "up").collect();
    let width = listed.iter().map(|node| node.addr.len()).fold("NODE".len(), usize::max);
    writeln!(out, "{:width$}  STATE     REPLICAS  LEADERS  THREADS  ZONE", "NODE")?;
    for node @ NodeStatus { addr, replicas, leaders, threads, zone, .. } in &listed {
        let (state, zone) = (state(node), if zone.is_empty() { "-" } else { zone });
        writeln!(out, "{addr:width$}  {state:8}  {replicas:8}  {leaders:7}  {threads:7}  {zone}")?;
    }
    for NodeStatus { addr, slow_reason, .. } in &listed {
        if let Some(reason) = slow_reason {
            writeln!(out, "{addr} is slow because {reason}")?;
        }
    }
    if listed.len() < nodes.len() {
        writeln!(out, "and {} that are up; --json lists them", nodes.len() - listed.len())?;
    }
    Ok(())
}

fn roughly(seconds: u64) -> String {
    match seconds / 60 {
        ..2 => "a minute".into(),
        minutes @ 2..120 => format!("{minutes} minutes"),
        minutes @ 120..2880 => format!("{} hours", minutes / 60),
        minutes => format!("{} days", minutes / 1440),
    }
}

fn state(node: &NodeStatus) -> &'static str {
    match node.role {
        Role::Replaced => "replaced",
        Role::Left => "left",
        Role::Lost => "lost",
        Role::Fenced => "fenced",
        _ if node.slow => "SLOW",
        _ if !node.up => "DOWN",
        _ if node.disk_damaged || node.damaged_replicas > 0 => "DAMAGED",
        _ if node.disk_full => "FULL",
        _ if node.draining => "stopping",
        Role::Leaving => "leaving",
        Role::Active => "up",
    }
}
