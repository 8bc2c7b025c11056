//! When a connection to the cluster-mode port is answered `MOVED`.
//!
//! Any node serves any key, so `MOVED` is never needed. Its only purpose is to make a client with a
//! stale map fetch a new one. It is decided before the command is compiled, so it has no effect.
//!
//! A client sends a redirected command again, after the commands that it had sent behind it, and
//! some clients send its whole pipeline again. So only a command that arrived by itself is ever
//! redirected, and only a read or a command with an ID. A write without an ID, a block, and anything
//! that depends on a `WATCH` or a snapshot always run where they arrive.

use std::time::Duration;

use tallyport_model::{Instant, Slot, Threshold, coverage, placement::Redirect};

use super::Session;
use crate::{
    api::Response,
    commands::{
        cluster::host_and_port,
        command::{Command, Keys, Run},
        table::TABLE,
    },
    resp::Frame,
};

/// The node is asked about at most one of a connection's commands in this time.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// The first `MOVED` goes to this many-th misrouted sample. The count then doubles until the map
/// changes, so that a client which cannot route some command is seldom troubled.
const FIRST_THRESHOLD: Threshold = Threshold::new(8, 1);
const MAX_THRESHOLD: usize = 8192;

#[derive(Default)]
pub struct Redirects {
    /// Whether the last read began at the start of a command, and has yet to be looked at.
    pub is_read_fresh: bool,
    /// Whether the client has ever sent a write without waiting for its earlier replies. One of its
    /// writes might then overtake a read that is redirected.
    has_pipelined_writes: bool,
    /// The slot that the node has been asked about. No command runs until it answers.
    pub asked: Option<Slot>,
    next_sample: Instant,
    /// How many samples were misrouted since the last `MOVED`, and how many earn the next.
    misrouted: usize,
    threshold: usize,
    map_version: u64,
}

impl Session {
    /// Returns the next command's slot, if the node should be asked whether another node leads it.
    pub(super) fn sample_route(&mut self, now: Instant) -> Option<Slot> {
        if !std::mem::take(&mut self.redirects.is_read_fresh) || now < self.redirects.next_sample {
            return None;
        }
        self.redirects.asked = Some(self.redirectable_slot()?);
        self.redirects.next_sample = now + SAMPLE_INTERVAL;
        self.redirects.asked
    }

    /// Takes the node's answer, and refuses the command if it is time to. Otherwise it runs as usual.
    pub(super) fn finish_sample(&mut self, response: Response) {
        let slot = self.redirects.asked.take().expect("a response follows a call");
        let Response::Redirect(Some(Redirect { address, map_version })) = response else { return };
        // More input may have arrived since the node was asked.
        if self.redirectable_slot().is_none() || !self.redirects.count_misrouted(map_version) {
            return;
        }
        coverage::reached("a command is answered MOVED");
        self.parser.consume();
        let (unsent, (host, port)) = (self.output().len(), host_and_port(&address));
        self.client.replies.error(format!("MOVED {} {host}:{port}", slot.0));
        if !self.pipeline.is_empty() {
            self.pipeline.enqueue_reply(&self.client.replies.take_back(unsent));
        }
    }

    fn redirectable_slot(&mut self) -> Option<Slot> {
        let client = &self.client;
        let is_bound_to_connection = client.block.is_in_use() || client.pin.is_some();
        let is_blocked = client.awaited.is_some() || client.async_requests.len() > 0;
        if is_bound_to_connection || is_blocked || !self.is_logged_in() || !self.may_run() {
            return None;
        }
        let may_move_reads =
            !client.is_read_only && (client.is_unordered || !self.redirects.has_pipelined_writes);
        let Some(Frame::Command(words)) = self.parser.peek() else { return None };
        let command = TABLE.resolve(words).ok()?;
        let is_read =
            matches!(command.run, Run::Read(_)) && matches!(command.keys, Keys::First | Keys::All);
        let is_movable = is_read && may_move_reads || command.starts_with_id();
        let slot = is_movable.then(|| Slot::of(&words[1]))?;
        self.parser.holds_one_small_command().then_some(slot)
    }
}

impl Redirects {
    /// Notes a command that is compiled while earlier ones are unanswered.
    pub fn note_pipelined(&mut self, command: &Command) {
        self.has_pipelined_writes = self.has_pipelined_writes
            || matches!(command.run, Run::Write(_))
            || matches!(command.name, "txn" | "exec");
    }

    /// Counts a misrouted sample, and says whether it is to be answered `MOVED`.
    fn count_misrouted(&mut self, map_version: u64) -> bool {
        if std::mem::replace(&mut self.map_version, map_version) != map_version {
            self.threshold = FIRST_THRESHOLD.get();
        }
        self.misrouted += 1;
        let is_due = self.misrouted >= self.threshold;
        if is_due {
            (self.misrouted, self.threshold) = (0, MAX_THRESHOLD.min(2 * self.threshold));
        }
        is_due
    }
}
