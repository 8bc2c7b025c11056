//! `tallyport dev`: a whole cluster on this machine, each node a process of its own.
//!
//! The nodes are started exactly as an operator would start them, and the commands are printed, so
//! that one can be killed and brought back by hand. None outlives this command, however it ends.

mod nodes;
mod plan;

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
pub use plan::Args;
use plan::Plan;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tallyport_client::{Client, Error};
use tallyport_model::placement::AdminAnswer;

use crate::{
    admin::{ASK_EVERY, Admin, reason_to_wait},
    init::Readiness,
    progress::Progress,
};

/// How long a node whose `init` was refused has to find the cluster that already exists.
const REJOIN_WITHIN: Duration = Duration::from_secs(20);

pub fn run(args: Args) -> Result<()> {
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, stop.clone())?;
    }
    let stopped = || stop.load(Ordering::Relaxed);

    let plan = Plan::new(args)?;
    let mut nodes = Nodes(Vec::new());
    for index in (0..plan.nodes).take_while(|_| !stopped()) {
        let node = Node::start(&plan, index)?;
        let (pid, address) = (node.child.id(), plan.client_address(index));
        say(format!("node {} pid {pid} at {address} restart: {}", node.number, node.restart));
        nodes.0.push(node);
    }

    let mut startup = Startup::new(&plan);
    let mut progress = Progress::new();
    while let Some(lack) = startup.lacks()? {
        if stopped() {
            return Ok(());
        }
        if let Some((node, _)) = nodes.reap().first() {
            bail!("node {} stopped: {}", node.number, node.last_words());
        }
        progress.say(lack);
        sleep(ASK_EVERY);
    }
    drop(progress);
    let scheme = if plan.security.is_some() { "https" } else { "http" };
    say(format!(
        "ready: {} nodes; try `{}` or the console at {scheme}://{}/; Ctrl-C stops them",
        plan.nodes,
        plan.way_in(),
        plan.http_address(0)
    ));

    while !stopped() {
        for (Node { number, restart, .. }, how) in nodes.reap() {
            say(format!("node {number} ended ({how}); bring it back with: {restart}"));
        }
        sleep(ASK_EVERY);
    }
    Ok(())
}

/// Prints a line. The cluster carries on if whoever waited for "ready" has stopped reading.
fn say(line: String) {
    _ = writeln!(std::io::stdout(), "{line}");
}

/// Forms the cluster, unless the nodes have one already, and waits for it to serve.
struct Startup<'a> {
    plan: &'a Plan,
    admin: Admin,
    readiness: Readiness,
    first_refusal: Option<Instant>,
}

impl Startup<'_> {
    fn new(plan: &Plan) -> Startup<'_> {
        let credentials = plan.security.clone().map(|(_, admin)| admin).unwrap_or_default();
        let admin =
            Admin::once(Client::new([plan.client_address(0)]).with_credentials(credentials));
        Startup { plan, admin, readiness: Readiness::new(plan.nodes.into()), first_refusal: None }
    }

    /// Takes the next step, and says what is still missing.
    fn lacks(&mut self) -> Result<Option<String>> {
        let starting = Ok(Some("the nodes are starting".to_owned()));
        let status = match self.admin.status() {
            Ok(status) => status,
            // Only a cluster that was formed can have had its users changed.
            Err(error) if error.downcast_ref().is_some_and(Error::is_lockout) => return Ok(None),
            Err(_) => return starting,
        };
        if status.cluster.is_some() {
            return Ok(self.readiness.lacks(&status));
        }
        match self.admin.init(self.plan.nodes, self.plan.shards()) {
            Ok(AdminAnswer::Formed(formed)) => Ok(Some(formed.to_string())),
            // The first node's disk may be empty while the others' are not.
            Ok(AdminAnswer::Refused(reason))
                if self.first_refusal.get_or_insert_with(Instant::now).elapsed()
                    < REJOIN_WITHIN =>
            {
                Ok(Some(reason))
            }
            Ok(other) => reason_to_wait(other).map(Some),
            Err(_) => starting,
        }
    }
}
