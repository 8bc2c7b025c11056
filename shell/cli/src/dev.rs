//! `tallyport dev`: a whole cluster on this machine, each node a process of its own.
//!
//! The nodes are started exactly as an operator would start them, and the commands are printed, so
//! that one can be killed and brought back by hand. None outlives this command, however it ends.

mod nodes;
mod topology;

use std::{
    io::Write,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use nodes::{Node, Nodes};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tallyport_client::{Client, Error};
use tallyport_model::placement::AdminAnswer;
pub use topology::Args;
use topology::Topology;

use crate::{
    admin::{Admin, POLL_INTERVAL, reason_to_wait},
    init::Readiness,
    progress::Progress,
};

/// How long a node whose `init` was refused has to find the cluster that already exists.
const REJOIN_TIMEOUT: Duration = Duration::from_secs(20);

pub fn run(args: Args) -> Result<()> {
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, stop.clone())?;
    }
    let stopped = || stop.load(Ordering::Relaxed);

    let topology = Topology::new(args)?;
    let mut nodes = Nodes(Vec::new());
    for index in (0..topology.nodes).take_while(|_| !stopped()) {
        let node = Node::start(&topology, index)?;
        let (pid, address) = (node.child.id(), topology.client_address(index));
        say(format!("node {} pid {pid} at {address} restart: {}", node.number, node.restart));
        nodes.0.push(node);
    }

    let mut startup = Startup::new(&topology);
    let mut progress = Progress::new();
    while let Some(reason) = startup.waiting_for()? {
        if stopped() {
            return Ok(());
        }
        if let Some((node, _)) = nodes.reap().first() {
            bail!("node {} stopped: {}", node.number, node.last_log_line());
        }
        progress.show(reason);
        sleep(POLL_INTERVAL);
    }
    drop(progress);
    let scheme = if topology.security.is_some() { "https" } else { "http" };
    say(format!(
        "ready: {} nodes; try `{}` or the console at {scheme}://{}/; Ctrl-C stops them",
        topology.nodes,
        topology.redis_cli_command(),
        topology.http_address(0)
    ));

    while !stopped() {
        for (Node { number, restart, .. }, how) in nodes.reap() {
            say(format!("node {number} ended ({how}); bring it back with: {restart}"));
        }
        sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Prints a line. The cluster carries on if whoever waited for "ready" has stopped reading.
fn say(line: String) {
    _ = writeln!(std::io::stdout(), "{line}");
}

/// Forms the cluster, unless the nodes have one already, and waits for it to serve.
struct Startup<'a> {
    topology: &'a Topology,
    admin: Admin,
    readiness: Readiness,
    first_refusal: Option<Instant>,
}

impl Startup<'_> {
    fn new(topology: &Topology) -> Startup<'_> {
        let credentials = topology.security.clone().map(|(_, admin)| admin).unwrap_or_default();
        let admin = Admin::without_retries(
            Client::new([topology.client_address(0)]).with_credentials(credentials),
        );
        Startup {
            topology,
            admin,
            readiness: Readiness::new(topology.nodes.into()),
            first_refusal: None,
        }
    }

    /// Takes the next step, and says what is still missing.
    fn waiting_for(&mut self) -> Result<Option<String>> {
        let starting = Ok(Some("the nodes are starting".to_owned()));
        let status = match self.admin.status() {
            Ok(status) => status,
            // Only a cluster that was formed can have had its users changed.
            Err(error) if error.downcast_ref().is_some_and(Error::is_lockout) => return Ok(None),
            Err(_) => return starting,
        };
        if status.cluster.is_some() {
            return Ok(self.readiness.waiting_for(&status));
        }
        match self.admin.init(self.topology.nodes, self.topology.shards()) {
            Ok(AdminAnswer::Formed(formed)) => Ok(Some(formed.to_string())),
            // The first node's disk may be empty while the others' are not.
            Ok(AdminAnswer::Refused(reason))
                if self.first_refusal.get_or_insert_with(Instant::now).elapsed()
                    < REJOIN_TIMEOUT =>
            {
                Ok(Some(reason))
            }
            Ok(other) => reason_to_wait(other).map(Some),
            Err(_) => starting,
        }
    }
}
