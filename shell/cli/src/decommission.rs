//! `tallyport decommission`: returns once a node holds nothing and has left.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tallyport_model::placement::{AdminAnswer, Role, Status};

use crate::{
    admin::{Admin, POLL_INTERVAL, reason_to_wait},
    options::{Hosts, address},
    progress::Progress,
    status::LOST_MAJORITY,
};

/// How often a decommission that is under way looks for a lost majority, which would hold it up.
const STATUS_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The client address of the node to remove
    #[arg(value_name = "NODE_ADDR", value_parser = address)]
    node: String,
    #[command(flatten)]
    host: Hosts,
}

pub fn run(Args { node, host }: Args) -> Result<()> {
    let members = host.follow()?;
    // A wrong --host is reported at once.
    Admin::without_retries(members.client()).status()?;
    let mut admin = Admin::among(&members);
    let status = admin.status()?;
    ensure!(!status.lost_majority, "no node can be decommissioned now, because {LOST_MAJORITY}");
    ensure_enough_remain(&node, &status)?;
    let mut progress = Progress::new();
    let (mut checked, mut lost_majority) = (Instant::now(), false);
    loop {
        let reason = match admin.decommission(&node)? {
            AdminAnswer::Decommissioned => break,
            other => reason_to_wait(other)?,
        };
        if checked.elapsed() >= STATUS_INTERVAL {
            lost_majority = admin.status().is_ok_and(|status| status.lost_majority);
            checked = Instant::now();
        }
        progress.show(if lost_majority { format!("{reason}; {LOST_MAJORITY}") } else { reason });
        sleep(POLL_INTERVAL);
    }
    drop(progress);
    println!("{node} holds nothing and has left the cluster");
    Ok(())
}

/// The shard map counts every member as a place for replicas, even a dead one that has been emptied.
fn ensure_enough_remain(node: &str, status: &Status) -> Result<()> {
    let active = status.nodes.iter().filter(|it| it.role == Role::Active);
    let (places, dead): (Vec<_>, Vec<_>) = active.partition(|it| it.up || it.replicas > 0);
    let needed = status.replication_factor;
    if let Some(dead) = dead.first()
        && places.iter().any(|it| it.addr == node)
    {
        ensure!(
            places.len() > needed,
            "each shard needs {needed} nodes, and {} is down; start it or add one before taking {node} away",
            dead.addr
        );
    }
    Ok(())
}
