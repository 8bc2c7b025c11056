//! `tallyport replicas` and `tallyport leader-zones`, which change where a running cluster puts its shards.

use std::thread::sleep;

use anyhow::{Result, ensure};
use tallyport_model::placement::AdminAnswer;

use crate::{
    admin::{Admin, POLL_INTERVAL, reason_to_wait},
    options::{Hosts, replica_count},
    progress::Progress,
    status::LOST_MAJORITY,
};

/// A status asks every node, so a command that waits asks for one only once in this many polls.
pub const POLLS_PER_STATUS: u32 = 5;

#[derive(clap::Args)]
pub struct ReplicasArgs {
    /// 3 to survive the loss of any one node, or 5 for any two
    #[arg(value_name = "N", value_parser = replica_count())]
    count: u8,
    #[command(flatten)]
    host: Hosts,
}

#[derive(clap::Args)]
pub struct LeaderZonesArgs {
    /// The zones that should lead, such as those of the region that has the clients
    #[arg(value_name = "ZONE", value_delimiter = ',', required_unless_present = "any")]
    zones: Vec<String>,
    /// Let every zone lead, as a new cluster does
    #[arg(long, conflicts_with = "zones")]
    any: bool,
    #[command(flatten)]
    host: Hosts,
}

pub fn replicas(ReplicasArgs { count, host }: ReplicasArgs) -> Result<()> {
    let members = host.follow()?;
    let mut admin = Admin::among(&members);
    let mut progress = Progress::new();
    configure(&mut admin, &mut progress, |admin| admin.set_replicas(count))?;
    loop {
        let status = admin.status()?;
        ensure!(!status.lost_majority, "the change is held up, because {LOST_MAJORITY}");
        match status.shards.under_replicated.max(status.shards.moving) {
            0 => break,
            shards => progress.show(format!("{shards} shards are moving or short of a replica")),
        }
        sleep(POLL_INTERVAL * POLLS_PER_STATUS);
    }
    drop(progress);
    println!("every shard has {count} replicas");
    Ok(())
}

pub fn leader_zones(LeaderZonesArgs { zones, host, .. }: LeaderZonesArgs) -> Result<()> {
    let members = host.follow()?;
    let mut admin = Admin::among(&members);
    configure(&mut admin, &mut Progress::new(), |admin| admin.set_leader_zones(&zones))?;
    match &zones[..] {
        [] => println!("every zone may lead"),
        _ => println!("leaders move to {}; see `tallyport status`", zones.join(", ")),
    }
    Ok(())
}

/// Asks until the setting is in force.
pub fn configure(
    admin: &mut Admin,
    progress: &mut Progress,
    ask: impl Fn(&mut Admin) -> Result<AdminAnswer>,
) -> Result<()> {
    loop {
        ensure!(!admin.status()?.lost_majority, "nothing can change now, because {LOST_MAJORITY}");
        for _ in 0..POLLS_PER_STATUS {
            match ask(admin)? {
                AdminAnswer::Configured => return Ok(()),
                other => progress.show(reason_to_wait(other)?),
            }
            sleep(POLL_INTERVAL);
        }
    }
}
