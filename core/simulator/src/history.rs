//! What clients sent and heard, and the order in which the cluster says that it committed.
//!
//! The order is only a witness. The checker believes none of it until replaying it explains every
//! answer.

use std::{collections::BTreeMap, hash::BuildHasher};

use tallyport_model::{
    Blob, GroupId, HashMap, Timestamp,
    protocol::{Attempt, Decide},
    request::{Answer, Label, Request},
    step::{Op, Step, UnixMillis},
};

use crate::{dice::Time, steps::step};

/// Step positions count on from call to call, so that a position names its call too.
const POSITIONS_PER_CALL: u32 = 20_000;

/// One request, sent once to one node. A resend is another call.
#[derive(Debug)]
pub struct Call {
    pub request: Request,
    pub sent: Time,
    /// It must come after all that was answered before this, on any keys. That is when it was sent,
    /// unless some clock had then yet to reach what another showed at one of those answers.
    pub follows: Time,
    pub heard: Option<(Time, Answer)>,
    /// If no client sent it, but a shard deleted a key: the latest that any wall clock had shown.
    pub expiry: Option<UnixMillis>,
}

impl Call {
    pub fn steps(&self) -> &[Step] {
        match &self.request {
            Request::Read(steps) | Request::ReadPinned(_, steps) | Request::Write { steps, .. } => {
                steps
            }
            _ => &[],
        }
    }

    pub fn label(&self) -> Option<&Label> {
        match &self.request {
            Request::Write { label, .. } => label.as_ref(),
            Request::Abort { label, .. } => Some(label),
            _ => None,
        }
    }

    pub fn id(&self) -> Option<&Blob> {
        match &self.request {
            Request::Outcome { id } | Request::Peek { id } => Some(id),
            _ => self.label().map(|label| &label.id),
        }
    }

    pub fn answer(&self) -> Option<&Answer> {
        self.heard.as_ref().map(|(_, answer)| answer)
    }
}

/// A Redis command.
#[derive(Debug, Clone)]
pub struct Command {
    pub name: &'static str,
    pub arguments: Vec<Blob>,
}

impl Command {
    /// Every key of the workload has a hash tag, and no other argument does.
    pub fn keys(&self) -> impl Iterator<Item = &Blob> {
        self.arguments.iter().filter(|argument| argument.contains(&b'{'))
    }
}

/// A command, or a block of several, that a client sent to a session.
#[derive(Debug)]
pub struct Conversation {
    pub commands: Vec<Command>,
    pub sent: Time,
    /// The calls that the session made for it, in order.
    pub calls: Vec<usize>,
    /// All that the client heard, unless its connection was lost.
    pub reply: Option<(Time, String)>,
}

/// A status record that some replica found in its committed log.
#[derive(Debug, Clone, Copy)]
pub struct Commit {
    pub at: Timestamp,
    pub attempt: Attempt,
    pub call: usize,
    /// When the first replica stored it.
    pub stored: Time,
}

#[derive(Default)]
pub struct History {
    pub calls: Vec<Call>,
    pub conversations: Vec<Conversation>,
    /// This many calls went to a cluster that has since been replaced, and were judged then.
    pub judged: usize,
    attempts: HashMap<Attempt, usize>,
    commits: BTreeMap<(Timestamp, Attempt), Time>,
    /// The most that any worker's clock has shown, and what that was at each answer.
    fastest_clock: Timestamp,
    fastest_at_answers: Vec<(Time, Timestamp)>,
    /// A tighter limit than usual on each call's steps, which leaves positions for more calls.
    pub steps_per_call: Option<u32>,
    pub shards: u16,
    /// The most that any wall clock is ahead.
    pub skew: std::time::Duration,
    /// When the leader of each group and term logged its first entry.
    pub elections: BTreeMap<(GroupId, u64), Time>,
}

impl History {
    pub fn of(shards: u16, skew: std::time::Duration) -> History {
        History { shards, skew, ..History::default() }
    }

    /// A new cluster takes over from a backup at `at`, which lacks the keys' later expiries.
    pub fn continue_from_backup(&mut self, at: Timestamp, shards: u16, skew: std::time::Duration) {
        self.commits.retain(|&(committed, _), _| committed <= at);
        self.elections.clear();
        (self.judged, self.shards, self.skew) = (self.calls.len(), shards, self.skew.max(skew));
    }

    pub fn fastest_clock(&self) -> Timestamp {
        self.fastest_clock
    }

    /// Records a call, and marks its request so that whatever comes of it can be traced back.
    pub fn send(&mut self, mut request: Request, now: Time, slowest_clock: Timestamp) -> usize {
        let call = self.calls.len();
        let positions = self.positions_per_call();
        let first = call as u32 * positions + 1;
        let number = |steps: &mut [Step]| {
            assert!(steps.len() < positions as usize);
            steps.iter_mut().zip(first..).for_each(|(step, position)| step.position = position);
        };
        match &mut request {
            Request::Read(steps) => number(steps),
            Request::Write { steps, label } => {
                number(steps);
                label.iter_mut().for_each(|label| label.memo = memo_of(call));
            }
            Request::Abort { fault, .. } => fault.position = first,
            _ => {}
        }
        let reached = self.fastest_at_answers.partition_point(|(_, clock)| *clock <= slowest_clock);
        let follows = self.fastest_at_answers.get(reached).map_or(now, |(answered, _)| *answered);
        self.calls.push(Call { request, sent: now, follows, heard: None, expiry: None });
        call
    }

    /// The call that a step's position belongs to.
    pub fn call_at(&self, position: u32) -> usize {
        (position / self.positions_per_call()) as usize
    }

    fn positions_per_call(&self) -> u32 {
        self.steps_per_call.unwrap_or(POSITIONS_PER_CALL)
    }

    pub fn hear(&mut self, call: usize, answer: Answer, now: Time) {
        let earlier = self.calls[call].heard.replace((now, answer));
        assert!(earlier.is_none(), "call {call} was answered twice");
        self.fastest_at_answers.push((now, self.fastest_clock));
    }

    pub fn saw_clock(&mut self, reading: Timestamp) {
        self.fastest_clock = self.fastest_clock.max(reading);
    }

    /// Learns which call an attempt serves.
    pub fn saw_decide(&mut self, decide: &Decide) {
        let call = match &decide.label {
            Some(label) => {
                tallyport_model::integer(&label.memo).expect("a memo is a call's number") as usize
            }
            None => self.call_at(decide.steps[0].position),
        };
        self.attempts.insert(decide.contender.attempt, call);
    }

    /// A shard has proposed to expire a key, which counts as a call to delete it. Returns a name for
    /// that attempt, since the shard's own is not unique among shards.
    pub fn saw_expiry(
        &mut self,
        key: &Blob,
        at: Timestamp,
        wall: UnixMillis,
        now: Time,
    ) -> Attempt {
        let incarnation = foldhash::fast::FixedState::default().hash_one(key);
        let attempt = Attempt { birth: at, incarnation };
        if !self.attempts.contains_key(&attempt) {
            let steps = vec![step(key, Op::Delete { field: None })];
            let call = self.send(Request::Write { steps, label: None }, now, Timestamp(0));
            self.calls[call].expiry = Some(wall);
            self.attempts.insert(attempt, call);
        }
        attempt
    }

    pub fn saw_commit(&mut self, attempt: Attempt, at: Timestamp, now: Time) {
        self.commits.entry((at, attempt)).or_insert(now);
    }

    /// In timestamp order.
    pub fn commits(&self) -> impl Iterator<Item = Commit> {
        self.commits.iter().map(|(&(at, attempt), &stored)| {
            let call = *self.attempts.get(&attempt).expect("only a Decide commits");
            Commit { at, attempt, call, stored }
        })
    }
}

pub fn memo_of(call: usize) -> Blob {
    Blob::from(call as i64)
}
