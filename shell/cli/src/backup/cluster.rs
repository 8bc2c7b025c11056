//! Sending control requests to a cluster's shards, through whichever node answers.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tallyport_client::{Client, Error, Members, redis};
use tallyport_model::{
    GroupId,
    backup::PageFetch,
    codec,
    control::{ControlRequest, ControlResponse},
    placement::Status,
    step::MAX_VALUE_BYTES,
};

use super::{
    pace::Pace,
    patience::{Patience, Stopped, TIMEOUT},
};

/// How long a client resends by itself, before the command looks at its deadline.
const RETRY_PERIOD: Duration = Duration::from_secs(2);

pub struct Cluster {
    /// Every request names it, since another cluster may come to answer at the same addresses.
    id: Option<String>,
    members: Members,
    idle_clients: Mutex<Vec<Client>>,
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
            idle_clients: Mutex::default(),
            answered_at: Mutex::new(Instant::now()),
            pace: Mutex::default(),
            patience,
        }
    }

    /// Sends a request to one shard, until it responds. Every such request is idempotent.
    pub fn send(&self, shard: usize, control: ControlRequest) -> Result<ControlResponse> {
        let command = self.command(Some(GroupId(shard as u16)), &control);
        response_of(shard, self.send_until_answered(|_| command.clone())?)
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
        let responses = self.send_until_answered(|has_failed| {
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

    /// Asks a shard for a page, until it has all of it or another answer. `on_piece` is told of progress.
    pub fn fetch(
        &self,
        shard: usize,
        fetch: &mut PageFetch,
        on_piece: impl Fn(),
    ) -> Result<ControlResponse> {
        loop {
            let response = self.send_paced(shard, |limit| fetch.request(limit))?;
            match fetch.add(response).context("use the release that the node runs")? {
                Some(response) => return Ok(response),
                None => on_piece(),
            }
        }
    }

    /// Sends a request to every shard, until all respond.
    pub fn send_to_all(&self, control: ControlRequest) -> Result<Vec<ControlResponse>> {
        self.send_until_answered(|_| self.command(None, &control))
    }

    /// Sends a request to one shard at most once, and ignores the result.
    pub fn notify(&self, shard: usize, control: ControlRequest) {
        let command = self.command(Some(GroupId(shard as u16)), &control);
        _ = self.with_client(|client| client.call::<()>(&command));
    }

    /// `next_try` is told whether an earlier one has failed.
    fn send_until_answered(
        &self,
        mut next_try: impl FnMut(bool) -> redis::Cmd,
    ) -> Result<Vec<ControlResponse>> {
        let (mut command, mut deadline) = (next_try(false), Instant::now() + TIMEOUT);
        loop {
            if self.patience.has_run_out() {
                bail!(Stopped);
            }
            let answered_at = || self.answered_at.lock().expect("no holder panics");
            let error = match self.with_client(|client| client.insist::<Vec<u8>>(&command)) {
                Ok(reply) => {
                    *answered_at() = Instant::now();
                    return decode_responses(&reply);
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
            command = next_try(true);
        }
    }

    fn with_client<T>(&self, work: impl FnOnce(&mut Client) -> T) -> T {
        let idle_clients = || self.idle_clients.lock().expect("no holder panics");
        let idle = idle_clients().pop();
        let mut client = idle.unwrap_or_else(|| self.members.client().with_timeout(RETRY_PERIOD));
        let result = work(&mut client);
        idle_clients().push(client);
        result
    }

    /// A request may be longer than one argument can be, so it is sent in parts.
    fn command(&self, shard: Option<GroupId>, control: &ControlRequest) -> redis::Cmd {
        let (mut command, encoded) = (redis::cmd("ARCHIVE"), codec::encode(&(shard, control)));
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
        anyhow!("{error}; see `tallyport status`")
    }
}
