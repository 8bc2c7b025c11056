//! `tallyport can-stop` and `tallyport maintenance`, for taking machines out of service on purpose.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tallyport_model::placement::{AdminAnswer, NodeSelector};

use crate::{
    admin::{Admin, reason_to_wait},
    options::{Host, Hosts, address},
    placement::configure,
    progress::Progress,
    values,
};

/// Each question goes to every node.
const ASK_INTERVAL: Duration = Duration::from_millis(300);
/// Even without `--wait`, a node gets this long to fetch the latest shard map.
const MAP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct CanStopArgs {
    /// The client addresses of the nodes that would stop together
    #[arg(value_name = "NODE_ADDR", value_parser = address, value_delimiter = ',')]
    #[arg(required_unless_present = "zone")]
    nodes: Vec<String>,
    /// Ask about every node of this zone instead
    #[arg(long, value_name = "NAME", conflicts_with = "nodes")]
    zone: Option<String>,
    /// Keep asking for up to this long, until the answer is yes
    #[arg(long, value_name = "DURATION", value_parser = values::duration)]
    wait: Option<Duration>,
    #[command(flatten)]
    host: Host,
}

#[derive(clap::Subcommand)]
pub enum MaintenanceCommand {
    /// Rebuild no silent node's replicas, and move nothing for balance
    On {
        /// How long until it ends by itself. Run the command again to start that time afresh
        #[arg(long = "for", value_name = "DURATION", default_value = "2h", value_parser = seconds)]
        seconds: u32,
        #[command(flatten)]
        host: Hosts,
    },
    /// End it now. Nodes that have been silent for --dead-after are replaced at once
    Off {
        #[command(flatten)]
        host: Hosts,
    },
}

pub fn can_stop(CanStopArgs { nodes, zone, wait, host }: CanStopArgs) -> Result<()> {
    let subject = zone.as_ref().map_or_else(|| nodes.join(", "), |zone| format!("zone {zone}"));
    let chosen = zone.map_or(NodeSelector::Named(nodes), NodeSelector::Zone);
    let (wait, began) = (wait.unwrap_or_default(), Instant::now());
    // The node that is asked may be one of those that are still starting.
    let mut admin = Admin::with_patience(host.client()?, wait);
    let mut progress = Progress::new();
    loop {
        let (reason, patience) = match admin.can_stop(&chosen)? {
            AdminAnswer::CanStop => break,
            AdminAnswer::CannotStop(reason) => (reason, wait),
            other => (reason_to_wait(other)?, wait.max(MAP_TIMEOUT)),
        };
        ensure!(began.elapsed() < patience, "do not stop {subject}: {reason}");
        progress.show(reason);
        sleep(ASK_INTERVAL);
    }
    drop(progress);
    println!("{subject} can stop: every shard would keep a caught-up majority");
    Ok(())
}

pub fn maintenance(command: MaintenanceCommand) -> Result<()> {
    let (seconds, host) = match command {
        MaintenanceCommand::On { seconds, host } => (seconds, host),
        MaintenanceCommand::Off { host } => (0, host),
    };
    let members = host.follow()?;
    let mut admin = Admin::among(&members);
    configure(&mut admin, &mut Progress::new(), |admin| admin.set_maintenance(seconds))?;
    match seconds {
        0 => println!("maintenance is off"),
        _ => {
            let length = humantime::format_duration(Duration::from_secs(seconds.into()));
            println!("maintenance is on for {length}, or until `tallyport maintenance off`");
        }
    }
    Ok(())
}

fn seconds(text: &str) -> Result<u32> {
    let seconds = u32::try_from(values::duration(text)?.as_secs()).unwrap_or(u32::MAX);
    ensure!(seconds > 0, "give at least 1s");
    Ok(seconds)
}
