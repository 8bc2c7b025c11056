//! The processes of a `dev` cluster.

use std::{
    fs::{self, File},
    path::PathBuf,
    process::{Child, Command, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

use super::topology::{Topology, quote};
use crate::node::STARTED_BY_DEV;

const STOP_TIMEOUT: Duration = Duration::from_secs(8);

pub struct Node {
    pub number: u16,
    pub child: Child,
    /// The command that would start it again.
    pub restart: String,
    log: PathBuf,
}

impl Node {
    pub fn start(topology: &Topology, index: u16) -> Result<Node> {
        let number = index + 1;
        let (program, arguments) = (std::env::current_exe()?, topology.arguments(index));
        let log = topology.log(index);
        let output = File::options().create(true).append(true).open(&log);
        let output = output.with_context(|| format!("choose another --dir: {}", log.display()))?;
        tallyport_server::renew_acceptance(&topology.node_dir(index))?;
        let child = Command::new(&program)
            .args(&arguments)
            .env(STARTED_BY_DEV, topology.nodes.to_string())
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(output)
            .spawn()
            .with_context(|| format!("try fewer --nodes: cannot start node {number}"))?;
        let words =
            std::iter::once(program.as_os_str()).chain(arguments.iter().map(|word| &**word));
        let restart =
            words.map(|word| quote(&word.to_string_lossy())).collect::<Vec<_>>().join(" ");
        Ok(Node { number, child, restart, log })
    }

    pub fn last_log_line(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let line = log.lines().last().unwrap_or("it logged nothing");
        format!("{} (see {})", line.trim_start_matches("error: "), self.log.display())
    }
}

/// The nodes that are running. Dropping it stops them.
pub struct Nodes(pub Vec<Node>);

impl Nodes {
    /// Takes out those that have ended, and says how each did.
    pub fn reap(&mut self) -> Vec<(Node, String)> {
        let has_ended = |node: &mut Node| matches!(node.child.try_wait(), Ok(Some(_)));
        let with_cause = |mut node: Node| {
            let how =
                node.child.wait().map_or_else(|error| error.to_string(), |how| how.to_string());
            (node, how)
        };
        self.0.extract_if(.., has_ended).map(with_cause).collect()
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        // SIGINT and not SIGTERM, since there will be nobody to hand leadership to.
        for node in &self.0 {
            for signal in [Signal::INT, Signal::CONT] {
                _ = kill_process(Pid::from_child(&node.child), signal);
            }
        }
        let began = Instant::now();
        while !self.0.is_empty() && began.elapsed() < STOP_TIMEOUT {
            sleep(Duration::from_millis(10));
            self.reap();
        }
        for node in &mut self.0 {
            _ = node.child.kill().and_then(|()| node.child.wait());
        }
    }
}
