//! `tallyport decommission`: returns once a node holds nothing and has left.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tallyport_model::placement::AdminAnswer;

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
    ensure!(
        !admin.status()?.lost_majority,
        "no node can be decommissioned now, because {LOST_MAJORITY}"
    );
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
