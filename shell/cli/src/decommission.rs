//! `tallyport decommission`: returns once a node holds nothing and has left.

use std::{thread::sleep, time::Duration};

use anyhow::Result;
use tallyport_client::Client;
use tallyport_model::placement::{AdminAnswer, Role};

use crate::{
    admin::{ASK_EVERY, Admin, reason_to_wait},
    options::{Host, address},
    progress::Progress,
};

/// Nodes that a change of the map does not concern hear of it when they next report, twice in this.
const NEWS_SPREADS: Duration = Duration::from_secs(1);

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
    let status = Admin::once(host.client()?).status()?;
    let stays = status.nodes.into_iter().filter(|other| other.up && other.role == Role::Active);
    let mut hosts: Vec<_> = stays.map(|other| other.addr).collect();
    let credentials = host.credentials.load()?;
    hosts.insert(0, host.host);
    if hosts.iter().any(|host| *host != node) {
        hosts.retain(|host| *host != node);
    }
    let mut admin = Admin::patient(Client::new(hosts).with_credentials(credentials));
    let mut progress = Progress::new();
    loop {
        match admin.decommission(&node)? {
            AdminAnswer::Decommissioned => break,
            other => progress.say(reason_to_wait(other)?),
        }
        sleep(ASK_EVERY);
    }
    sleep(NEWS_SPREADS);
    drop(progress);
    println!("{node} holds nothing and has left the cluster");
    Ok(())
}
