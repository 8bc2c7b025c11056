//! `tallyport init` and `tallyport decommission`, and how every command asks a node.
//!
//! An operator's request is the Redis command `TALLYPORT verb ...`, answered in JSON. A node
//! answers within seconds, if only to say "not yet", so the waiting is all done here.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::value_parser;
use serde::de::DeserializeOwned;
use tallyport_client::{Client, CredentialOptions, Error, redis};
use tallyport_model::{
    Slot,
    placement::{AdminAnswer, Role, Status},
};

use crate::{address, progress::Progress};

pub const ASK_EVERY: Duration = Duration::from_millis(100);
/// How long a command that waits goes on trying a node that does not answer.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long after every shard serves to go on waiting for the last replicas to catch up.
const STRAGGLERS: Duration = Duration::from_secs(5);
/// Nodes that a change of the map does not concern hear of it when they next report, twice in this.
const NEWS_SPREADS: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Host {
    /// Any node's client address
    #[arg(long, value_name = "HOST:PORT", value_parser = address, default_value = "127.0.0.1:6379")]
    #[arg(env = "TALLYPORT_HOST")]
    pub host: String,
    #[command(flatten)]
    credentials: CredentialOptions,
}

impl Host {
    pub fn client(&self) -> Result<Client> {
        Ok(Client::new([&self.host]).with_credentials(self.credentials.load()?))
    }
}

#[derive(clap::Args)]
pub struct Shards {
    /// How many shards a new cluster has, for good [default: two for each worker thread]
    #[arg(long, value_parser = value_parser!(u16).range(1..=i64::from(Slot::COUNT)))]
    pub shards: Option<u16>,
}

#[derive(clap::Args)]
pub struct InitArgs {
    #[command(flatten)]
    host: Host,
    /// How many nodes to wait for
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    nodes: u16,
    #[command(flatten)]
    shards: Shards,
    /// How long to wait for them
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

#[derive(clap::Args)]
pub struct DecommissionArgs {
    /// The client address of the node to remove
    #[arg(value_name = "NODE_ADDR", value_parser = address)]
    node: String,
    #[command(flatten)]
    host: Host,
}

pub fn init(args: InitArgs) -> Result<()> {
    let mut admin = Admin::patient(args.host.client()?);
    let mut progress = Progress::new();
    let began = Instant::now();
    let formed = loop {
        let reason = match admin.init(args.nodes, args.shards.shards)? {
            AdminAnswer::Formed(formed) => break formed,
            other => reason_to_wait(other)?,
        };
        ensure!(began.elapsed() < args.timeout, "gave up waiting: {reason}");
        progress.say(reason);
        sleep(ASK_EVERY);
    };
    let began = Instant::now();
    let mut readiness = Readiness::new(formed.nodes);
    while let Some(lack) = readiness.lacks(&admin.status()?) {
        ensure!(began.elapsed() < args.timeout, "formed, but {lack}; see `tallyport status`");
        progress.say(lack);
        sleep(ASK_EVERY);
    }
    drop(progress);
    println!("{formed}");
    Ok(())
}

pub fn decommission(DecommissionArgs { node, host }: DecommissionArgs) -> Result<()> {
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
        match admin.ask(&["DECOMMISSION", &node])? {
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

pub fn reason_to_wait(answer: AdminAnswer) -> Result<String> {
    match answer {
        AdminAnswer::Waiting(reason) => Ok(reason),
        AdminAnswer::Refused(reason) => bail!(reason),
        other => bail!("the node answered {other:?}; use the release that it runs"),
    }
}

pub struct Admin(Client);

impl Admin {
    /// Gives up on the first failure to get an answer.
    pub fn once(client: Client) -> Admin {
        Admin(client.with_patience(Duration::ZERO))
    }

    fn patient(client: Client) -> Admin {
        Admin(client.with_patience(PATIENCE))
    }

    pub fn status(&mut self) -> Result<Status> {
        self.ask(&["STATUS"])
    }

    pub fn init(&mut self, nodes: u16, shards: Option<u16>) -> Result<AdminAnswer> {
        match shards {
            Some(shards) => self.ask(&["INIT", &nodes.to_string(), &shards.to_string()]),
            None => self.ask(&["INIT", &nodes.to_string()]),
        }
    }

    fn ask<T: DeserializeOwned>(&mut self, words: &[&str]) -> Result<T> {
        let json: String =
            self.0.insist(redis::cmd("TALLYPORT").arg(words)).map_err(|error| match error {
                error if error.is_lockout() => {
                    anyhow!(error).context("give an admin's --user, and its password by --password-file")
                }
                Error::Refused(line) if line.contains("TLS") => anyhow!("{line}; give --tls-ca"),
                Error::Refused(line) => anyhow!("{line}; is --host a Tallyport node?"),
                error => anyhow!("{error}; give --host the client address of a running node, and --tls-ca if it is secure"),
            })?;
        serde_json::from_str(&json).context("use the release that the node runs")
    }
}

/// Decides when a cluster that is starting may be called ready.
pub struct Readiness {
    nodes: usize,
    serving_since: Option<Instant>,
}

impl Readiness {
    pub fn new(nodes: usize) -> Readiness {
        Readiness { nodes, serving_since: None }
    }

    /// What is still missing. Every shard must serve; full health is awaited only for a while.
    pub fn lacks(&mut self, status: &Status) -> Option<String> {
        let shards = &status.shards;
        if status.cluster.is_none() || shards.unavailable > 0 {
            let serving = shards.total - shards.unavailable;
            return Some(format!("{serving} of {} shards serve", shards.total));
        }
        let up = status.nodes.iter().filter(|node| node.up).count();
        let waited = self.serving_since.get_or_insert_with(Instant::now).elapsed();
        let whole = status.healthy && up >= self.nodes;
        (!whole && waited < STRAGGLERS).then(|| "replicas are catching up".to_owned())
    }
}
