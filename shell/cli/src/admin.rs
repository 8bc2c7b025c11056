//! The client of a node's administrative API.
//!
//! An operator's request is the Redis command `TALLYPORT verb ...`, answered in JSON. A node answers
//! within seconds, if only to say "not yet", so a command that must wait polls.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use serde::de::DeserializeOwned;
use tallyport_client::{Client, Error, redis};
use tallyport_model::{
    Slot,
    placement::{AdminAnswer, NodeSelector, Overview, RecoverRequest, Status},
    version::Version,
};

use crate::options::Shards;

/// How often a command that is waiting asks again.
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a command that waits goes on trying a node that does not answer.
const TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the reason in a "not yet" answer. Any other answer is an error.
pub fn reason_to_wait(answer: AdminAnswer) -> Result<String> {
    match answer {
        AdminAnswer::Waiting(reason) => Ok(reason),
        AdminAnswer::Refused(reason) => bail!(reason),
        other => bail!("the node answered {other:?}; use the release that it runs"),
    }
}

/// A connection for an operator's requests.
pub struct Admin(Client);

impl Admin {
    /// Gives up on the first failure to get an answer.
    pub fn without_retries(client: Client) -> Admin {
        Admin(client.with_timeout(Duration::ZERO))
    }

    /// Keeps trying a node that does not answer, for [`TIMEOUT`].
    pub fn with_retries(client: Client) -> Admin {
        Admin(client.with_timeout(TIMEOUT))
    }

    /// The same, but for `patience` if that is longer.
    pub fn with_patience(client: Client, patience: Duration) -> Admin {
        Admin(client.with_timeout(patience.max(TIMEOUT)))
    }

    pub fn status(&mut self) -> Result<Status> {
        self.ask(&["STATUS"])
    }

    pub fn overview(&mut self) -> Result<Overview> {
        match self.ask(&["OVERVIEW"])? {
            AdminAnswer::Overview(overview) => Ok(*overview),
            other => bail!(reason_to_wait(other)?),
        }
    }

    pub fn init(&mut self, nodes: u16, layout: &Shards) -> Result<AdminAnswer> {
        let mut words = vec!["INIT".to_owned(), nodes.to_string()];
        words.extend(layout.shards.map(|shards| shards.to_string()));
        words.extend(
            layout.replicas.iter().flat_map(|count| ["REPLICAS".into(), count.to_string()]),
        );
        self.ask(&words)
    }

    pub fn set_replicas(&mut self, count: u8) -> Result<AdminAnswer> {
        self.ask(&["REPLICAS", &count.to_string()])
    }

    pub fn finalize(&mut self, to: Version) -> Result<AdminAnswer> {
        self.ask(&["FINALIZE", &to.to_string()])
    }

    pub fn set_leader_zones(&mut self, zones: &[String]) -> Result<AdminAnswer> {
        self.ask(&[&["LEADER-ZONES".into()], zones].concat())
    }

    pub fn set_maintenance(&mut self, seconds: u32) -> Result<AdminAnswer> {
        self.ask(&["MAINTENANCE", &seconds.to_string()])
    }

    pub fn can_stop(&mut self, chosen: &NodeSelector) -> Result<AdminAnswer> {
        match chosen {
            NodeSelector::Named(nodes) => self.ask(&[&["CAN-STOP".into()], &nodes[..]].concat()),
            NodeSelector::Zone(zone) => self.ask(&["CAN-STOP-ZONE", zone]),
        }
    }

    pub fn decommission(&mut self, node: &str) -> Result<AdminAnswer> {
        self.ask(&["DECOMMISSION", node])
    }

    pub fn split(&mut self, at: Slot) -> Result<AdminAnswer> {
        self.ask(&["SPLIT", &at.0.to_string()])
    }

    pub fn trust_disk(&mut self, key: Option<&str>) -> Result<AdminAnswer> {
        self.ask_with_key(key, &["TRUST-DISK"])
    }

    pub fn recover(&mut self, request: &RecoverRequest, key: Option<&str>) -> Result<AdminAnswer> {
        let run = request.run.to_string();
        let mode = if request.accept_data_loss { "accept-data-loss" } else { "report" };
        let mut words = vec!["RECOVER", &run, mode];
        words.extend(request.lost.iter().map(String::as_str));
        self.ask_with_key(key, &words)
    }

    fn ask_with_key(&mut self, key: Option<&str>, words: &[&str]) -> Result<AdminAnswer> {
        let prefix = key.into_iter().flat_map(|key| ["WITH-KEY", key]);
        self.ask(&prefix.chain(words.iter().copied()).collect::<Vec<_>>())
    }

    fn ask<T: DeserializeOwned>(&mut self, words: &[impl redis::ToRedisArgs]) -> Result<T> {
        let json: String =
            self.0.insist(redis::cmd("TALLYPORT").arg(words)).map_err(|error| match error {
                error if error.is_lockout() => {
                    anyhow!(error).context("give an admin's --user, and its password by --password-file")
                }
                Error::Refused(line) if line.contains("recovery key") => anyhow!("{line}"),
                Error::Refused(line) if line.contains("TLS") => anyhow!("{line}; give --tls-ca"),
                Error::Refused(line) => anyhow!("{line}; is --host a Tallyport node?"),
                error => anyhow!("{error}; give --host the client address of a running node, and --tls-ca if it is secure"),
            })?;
        serde_json::from_str(&json).context("use the release that the node runs")
    }
}
