//! Sending control requests to a cluster's shards, through whichever node answers.

use std::{
    collections::BTreeMap,
    sync::Mutex,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tallyport_client::{
    Client, Error, Members,
    redis::{self, FromRedisValue},
};
use tallyport_model::{
    GroupId, backup, codec,
    control::{ControlRequest, ControlResponse},
    placement::{Overview, Status},
    step::MAX_VALUE_BYTES,
};

use super::{
    errands::{Errands, Witness},
    leaders::Leaders,
    pace::Pace,
    patience::{Patience, Stopped, TIMEOUT},
    store::Store,
};

/// How long a client resends by itself, before the command looks at its deadline.
const RETRY_PERIOD: Duration = Duration::from_secs(2);

/// A client that has had to leave its node is kept for this long, and then that node is tried again.
const STRAY_LIFETIME: Duration = Duration::from_secs(60);

/// Why a request has failed for good.
#[derive(Debug, thiserror::Error)]
#[error("{0}; see `tallyport status`")]
pub struct Unanswered(pub Error);

/// A client, and when it was made.
type Idle = (Client, Instant);

pub struct Cluster {
    /// Every request names it, since another cluster may come to answer at the same addresses.
    pub id: Option<String>,
    members: Members,
    leaders: Leaders,
    /// Set if the nodes may use the backup's bucket.
    pub errands: Option<Errands>,
    /// By the node at which each began, unless that was the first host.
    idle_clients: Mutex<BTreeMap<Option<String>, Vec<Idle>>>,
    /// When any job last had an answer.
    answered_at: Mutex<Instant>,
    pace: Mutex<Pace>,
    pub patience: Patience,
}

impl Cluster {
    pub fn new(members: Members, status: &Status, patience: Patience) -> Cluster {
        Cluster {
            id: status.cluster.clone(),
            members,
            leaders: Leaders::default(),
            errands: None,
            idle_clients: Mutex::default(),
            answered_at: Mutex::new(Instant::now()),
            pace: Mutex::default(),
            patience,
        }
    }

    /// From now on, data goes straight to and from each shard's leader.
    pub fn near_leaders(self, overview: &Overview) -> Cluster {
        Cluster { leaders: Leaders::follow(&self.members, overview), ..self }
    }

    /// From now on, the nodes do the jobs on this store, if they may. The command does at most `jobs` at once.
    pub fn with_errands(self, store: &Store, witness: Witness, jobs: u8) -> Result<Cluster> {
        Ok(Cluster { errands: Errands::offer(&self, store, witness, jobs.into())?, ..self })
    }

    /// Whether the nodes do the jobs.
    pub fn has_errands(&self) -> bool {
        self.errands.is_some()
    }

    /// How many jobs to have under way, if each process that does any is to have so many.
    pub fn threads(&self, jobs: usize) -> usize {
        self.errands.as_ref().map_or(jobs, |it| it.threads(jobs))
    }

    /// The addresses of the nodes that lead any shard.
    pub fn leaders(&self) -> Vec<String> {
        self.leaders.all()
    }

    /// The address of a shard's leader, as far as it is known.
    pub fn leader_of(&self, shard: usize) -> Option<String> {
        self.leaders.of(shard)
    }

    /// Sends a request to one shard, until it responds. Every such request is idempotent.
    pub fn send(&self, shard: usize, control: ControlRequest) -> Result<ControlResponse> {
        self.send_again(shard, &control)
    }

    /// As [`Cluster::send`], for a request that its caller keeps.
    pub fn send_again(&self, shard: usize, control: &ControlRequest) -> Result<ControlResponse> {
        let command = self.command(Some(GroupId(shard as u16)), control);
        let has_data =
            matches!(control, ControlRequest::Restore(_, it) if it.names().next().is_some());
        response_of(
            shard,
            self.send_until_answered(
                (has_data || self.errands.is_some()).then_some(shard),
                |_| command.clone(),
            )?,
        )
    }

    /// Sends an ordinary command that is idempotent, until it is answered.
    pub fn ask<T: FromRedisValue>(&self, command: &redis::Cmd) -> Result<T> {
        self.try_until_answered(None, |client, _| client.insist(command))
    }

    /// As [`Cluster::ask`], but gives up after `timeout`.
    pub fn ask_within(&self, command: &redis::Cmd, timeout: Duration) -> Result<(), Error> {
        self.members.client().with_timeout(timeout).insist(command)
    }

    /// Sends a request to one shard, and then a command to the node that passed it on. That node has
    /// thus just shown that it belongs to this cluster, and that its users are not out of date.
    pub fn send_and_ask<T: FromRedisValue>(
        &self,
        shard: usize,
        control: ControlRequest,
        command: &redis::Cmd,
    ) -> Result<(ControlResponse, T)> {
        let request = self.command(Some(GroupId(shard as u16)), &control);
        let (reply, answer): (Vec<u8>, T) = self.try_until_answered(None, |client, _| {
            Ok((client.insist(&request)?, client.call(command)?))
        })?;
        Ok((response_of(shard, decode_responses(&reply)?)?, answer))
    }

    /// As [`Cluster::send`], for a request that moves data. Each try is made anew, from the most bytes
    /// that it should move, if there is a limit.
    pub fn send_paced(
        &self,
        shard: usize,
        mut control: impl FnMut(Option<u32>) -> ControlRequest,
    ) -> Result<ControlResponse> {
        let (pace, mut began) = (|| self.pace.lock().expect("no holder panics"), Instant::now());
        let mut is_export = false;
        let responses = self.send_until_answered(Some(shard), |has_failed| {
            let now = Instant::now();
            if has_failed {
                pace().note_failure(began, now);
            }
            began = now;
            let limit = pace().limit;
            let control = control(limit);
            is_export =
                matches!(control, ControlRequest::Export(_) | ControlRequest::ExportPiece(..));
            self.command(Some(GroupId(shard as u16)), &control)
        })?;
        let response = response_of(shard, responses)?;
        // A shard that makes a pin or turns a request away has moved no data.
        if !is_export
            || matches!(response, ControlResponse::Page(_) | ControlResponse::PagePiece(..))
        {
            pace().note_answer(began, Instant::now());
        }
        Ok(response)
    }

    /// Sends a request to every shard, until all respond.
    pub fn send_to_all(&self, control: ControlRequest) -> Result<Vec<ControlResponse>> {
        self.send_until_answered(None, |_| self.command(None, &control))
    }

    /// Sends a request to one shard at most once, and returns the response if one comes.
    pub fn notify(&self, shard: usize, control: ControlRequest) -> Option<ControlResponse> {
        let command = self.command(Some(GroupId(shard as u16)), &control);
        let node = self.errands.as_ref().and_then(|_| self.leader_of(shard));
        let reply: Vec<u8> = self.with_client(node, |client| client.call(&command)).ok()?;
        decode_responses(&reply).ok()?.pop()
    }

    /// `next_try` is told whether an earlier one has failed. Each begins at the leader of the shard that it is `near`.
    fn send_until_answered(
        &self,
        near: Option<usize>,
        mut next_try: impl FnMut(bool) -> redis::Cmd,
    ) -> Result<Vec<ControlResponse>> {
        let reply: Vec<u8> = self
            .try_until_answered(near, |client, has_failed| client.insist(&next_try(has_failed)))?;
        decode_responses(&reply)
    }

    fn try_until_answered<T>(
        &self,
        near: Option<usize>,
        mut next_try: impl FnMut(&mut Client, bool) -> Result<T, Error>,
    ) -> Result<T> {
        let (mut has_failed, mut deadline) = (false, Instant::now() + TIMEOUT);
        loop {
            if self.patience.has_run_out() {
                bail!(Stopped);
            }
            let answered_at = || self.answered_at.lock().expect("no holder panics");
            let node = near.and_then(|shard| self.leader_of(shard));
            let error = match self.with_client(node, |client| next_try(client, has_failed)) {
                Ok(reply) => {
                    *answered_at() = Instant::now();
                    return Ok(reply);
                }
                Err(error @ (Error::Unreachable { .. } | Error::Unsettled { .. })) => error,
                Err(error) => return Err(add_advice(error)),
            };
            // A node may have room for the pages of only a few jobs, and the others wait for those.
            if matches!(&error, Error::Unsettled { cause, .. } if cause.code() == Some("OVERLOADED"))
            {
                deadline = deadline.max(*answered_at() + TIMEOUT);
            }
            if deadline <= Instant::now() {
                if !self.patience.waits_for_ever {
                    return Err(add_advice(error));
                }
                eprintln!("... {error}; still trying");
                deadline = Instant::now() + TIMEOUT;
            }
            has_failed = true;
        }
    }

    /// A client of its own, which begins at this node.
    pub fn client_at(&self, node: &str) -> Client {
        self.members.client_at(node).with_timeout(RETRY_PERIOD)
    }

    /// Lends a client that begins at this node, or else at any.
    pub fn with_client<T>(&self, node: Option<String>, work: impl FnOnce(&mut Client) -> T) -> T {
        let idle_clients = || self.idle_clients.lock().expect("no holder panics");
        let idle = idle_clients().get_mut(&node).and_then(Vec::pop);
        let is_fit = |(client, made_at): &Idle| {
            node.as_ref().is_none_or(|it| it == client.host()) || made_at.elapsed() < STRAY_LIFETIME
        };
        let (mut client, made_at) = idle.filter(is_fit).unwrap_or_else(|| {
            let at_node = node.as_ref().map(|address| self.members.client_at(address));
            let client = at_node.unwrap_or_else(|| self.members.client());
            (client.with_timeout(RETRY_PERIOD), Instant::now())
        });
        let result = work(&mut client);
        idle_clients().entry(node).or_default().push((client, made_at));
        result
    }

    /// A request may be longer than one argument can be, so it is sent in parts.
    fn command(&self, shard: Option<GroupId>, control: &ControlRequest) -> redis::Cmd {
        let (mut command, encoded) = (redis::cmd("ARCHIVE"), codec::encode(&(shard, control)));
        command.arg(("FORMAT", backup::FORMAT));
        command.arg(self.id.as_ref().map(|id| ("CLUSTER", id)));
        command.arg(encoded.chunks(MAX_VALUE_BYTES).collect::<Vec<_>>());
        command
    }
}

fn response_of(shard: usize, responses: Vec<ControlResponse>) -> Result<ControlResponse> {
    responses.into_iter().next().with_context(|| format!("there is no shard {shard}"))
}

fn decode_responses(reply: &[u8]) -> Result<Vec<ControlResponse>> {
    let responses: Vec<_> = codec::decode(reply).context("use the release that the node runs")?;
    ensure!(
        !responses.is_empty(),
        "another cluster, or a copy of this one, now answers at its address; a backup of that \
         needs a new --to"
    );
    Ok(responses)
}

fn add_advice(error: Error) -> anyhow::Error {
    if error.is_lockout() {
        anyhow!("{error}; give an admin's --user, and its password by --password-file")
    } else {
        Unanswered(error).into()
    }
}
