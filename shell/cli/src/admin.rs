//! The client of a node's administrative API.
//!
//! An operator's request is the Redis command `TALLYPORT verb ...`, answered in JSON. A node answers
//! within seconds, if only to say "not yet", so a command that must wait polls.

use std::{thread, time::Duration};

use anyhow::{Context, Result, anyhow, bail};
use serde::de::DeserializeOwned;
use tallyport_client::{Client, Error, Members, redis};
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

/// Whether the node that gave a status reaches a majority of every group, and how many nodes it reaches.
fn reach(status: &Status) -> (bool, usize) {
    (!status.lost_majority, status.nodes.iter().filter(|node| node.up).count())
}

/// A connection for an operator's requests.
pub struct Admin {
    client: Client,
    /// Whom else to ask, if the operator has not chosen one node.
    members: Option<Members>,
}

impl Admin {
    /// Gives up on the first failure to get an answer.
    pub fn without_retries(client: Client) -> Admin {
        Admin { client: client.with_timeout(Duration::ZERO), members: None }
    }

    /// Keeps trying a node that does not answer, for [`TIMEOUT`].
    pub fn with_retries(client: Client) -> Admin {
        Admin::with_patience(client, TIMEOUT)
    }

    /// The same, but for `patience` if that is longer.
    pub fn with_patience(client: Client, patience: Duration) -> Admin {
        Admin { client: client.with_timeout(patience.max(TIMEOUT)), members: None }
    }

    /// Goes through any member, with retries, and leaves one that is cut off from the others.
    pub fn among(members: &Members) -> Admin {
        Admin { members: Some(members.clone()), ..Admin::with_retries(members.client()) }
    }

    pub fn status(&mut self) -> Result<Status> {
        self.widest_view(|admin| admin.ask(&["STATUS"]), |status| status)
    }

    pub fn overview(&mut self) -> Result<Overview> {
        let ask = |admin: &mut Admin| match admin.ask(&["OVERVIEW"])? {
            AdminAnswer::Overview(overview) => Ok(*overview),
            other => bail!(reason_to_wait(other)?),
        };
        self.widest_view(ask, |overview| &overview.status)
    }

    /// To a node that is cut off, it is the others that are down. So if this one reaches no majority of
    /// the nodes, or of some group, those that it cannot reach are asked, and the best placed is kept.
    fn widest_view<T: Send>(
        &mut self,
        ask: impl Fn(&mut Admin) -> Result<T> + Sync,
        status_in: fn(&T) -> &Status,
    ) -> Result<T> {
        let mut view = ask(self)?;
        let status = status_in(&view);
        let is_narrow = status.lost_majority || 2 * reach(status).1 <= status.nodes.len();
        let Some(members) = self.members.as_ref().filter(|_| is_narrow) else { return Ok(view) };
        let mut addresses = members.addresses();
        addresses.retain(|address| !status.nodes.iter().any(|it| it.up && it.addr == *address));
        let ask_at = |address| {
            let mut other = Admin::without_retries(members.client_at(address));
            Some((ask(&mut other).ok()?, other.client))
        };
        let others: Vec<_> = thread::scope(|scope| {
            let asked: Vec<_> = addresses.iter().map(|it| scope.spawn(|| ask_at(it))).collect();
            asked.into_iter().filter_map(|it| it.join().expect("asking does not panic")).collect()
        });
        for (other, client) in others {
            if reach(status_in(&other)) > reach(status_in(&view)) {
                (view, self.client) = (other, client.with_timeout(TIMEOUT));
            }
        }
        Ok(view)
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
            self.client.insist(redis::cmd("TALLYPORT").arg(words)).map_err(|error| match error {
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
