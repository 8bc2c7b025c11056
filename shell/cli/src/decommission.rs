//! `tallyport decommission`: returns once a node holds nothing and has left.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tallyport_client::Client;
use tallyport_model::placement::{AdminAnswer, Role};

use crate::{
    admin::{Admin, POLL_INTERVAL, reason_to_wait},
    options::{Host, address},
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
    host: Host,
}

pub fn run(Args { node, host }: Args) -> Result<()> {
    // The node exits when it is done, so it cannot be the one to say so.
    let status = Admin::without_retries(host.client()?).status()?;
    ensure!(!status.lost_majority, "no node can be decommissioned now, because {LOST_MAJORITY}");
    let stays = status.nodes.into_iter().filter(|other| other.up && other.role == Role::Active);
    let mut hosts: Vec<_> = stays.map(|other| other.addr).collect();
    let credentials = host.credentials.load()?;
    hosts.insert(0, host.host);
    if hosts.iter().any(|host| *host != node) {
        hosts.retain(|host| *host != node);
    }
    let mut admin = Admin::with_retries(Client::new(hosts).with_credentials(credentials));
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
