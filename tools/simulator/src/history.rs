//! What clients sent and heard, and the order in which the cluster says that it committed.
//!
//! The order is only a witness. The checker believes none of it until replaying it explains every
//! answer.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
};

use tallyport_model::{
    Blob, GroupId, HashMap, Timestamp,
    protocol::{Attempt, ToShard},
    request::{Answer, IdempotencyKey, Outcome, Request, Ties},
    step::{Op, ScriptOp, Step, Steps, UnixMillis},
};

use crate::{
    backup::RestoredState,
    rng::Time,
    setup::Setup,
    splits::Owners,
    statement::{Reply, Statement},
    steps::step,
    ties::tied_keys,
};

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
    /// The machine that coordinates it, if a client sent it.
    pub machine: Option<usize>,
    pub heard: Option<(Time, Answer)>,
    /// If no client sent it, but a shard deleted a key: the latest that any wall clock had shown.
    pub expiry: Option<UnixMillis>,
    /// If a session made it: the exchanges that it serves.
    pub exchanges: Vec<usize>,
    /// Whether it is a read that asked to fail sooner than be large.
    pub may_be_too_large: bool,
    /// Whether it also reserves a key that it neither reads nor writes.
    pub reserves_other_keys: bool,
    /// If it is a batch of writes: the keys that must share a fate.
    pub ties: Option<Ties>,
    /// If it has committed with scripts: its steps, with those replaced by what they mean.
    pub expanded: OnceCell<Vec<Step>>,
    /// Its request's steps as owned values, once a check has wanted them.
    pub asked: OnceCell<Vec<Step>>,
    /// Whether its coordinator has reported that it met another transaction.
    pub is_contended: bool,
    /// What its label held before it was marked.
    memo: Blob,
}

impl Call {
    pub fn steps(&self) -> &[Step] {
        match &self.request {
            _ if let Some(steps) = self.expanded.get() => steps,
            Request::Read(steps) | Request::ReadPinned(_, steps) | Request::Write { steps, .. } => {
                self.asked.get_or_init(|| steps.to_vec())
            }
            _ => &[],
        }
    }

    pub fn has_script_at(&self, position: u32) -> bool {
        self.steps().iter().any(|step| step.position == position && step.script_op().is_some())
    }

    pub fn idempotency_key(&self) -> Option<&IdempotencyKey> {
        match &self.request {
            Request::Write { idempotency_key, .. } => idempotency_key.as_ref(),
            Request::Abort { idempotency_key, .. } => Some(idempotency_key),
            _ => None,
        }
    }

    pub fn id(&self) -> Option<&Blob> {
        match &self.request {
            Request::Outcome { id } | Request::Peek { id } => Some(id),
            _ => self.idempotency_key().map(|idempotency_key| &idempotency_key.id),
        }
    }

    pub fn answer(&self) -> Option<&Answer> {
        self.heard.as_ref().map(|(_, answer)| answer)
    }
}

/// A statement that a client sent to a session, and what came of it.
#[derive(Debug)]
pub struct Exchange {
    pub connection: usize,
    pub statement: Statement,
    /// Whether it was sent after `CLIENT UNORDERED ON`.
    pub is_unordered: bool,
    /// The time at which it last started, from which a lifetime counts.
    pub wall: UnixMillis,
    /// The time of its last request. A queued script may have started again at any time until then.
    pub last_wall: UnixMillis,
    /// The highest time that its session has been told since its first request. A node's bound on the
    /// time falls when it hears from more clocks, so this can be above the time of a later request.
    pub told_wall: UnixMillis,
    /// Whether its last request was for its `WATCH`.
    pub has_just_watched: bool,
    /// The times that it has been told since its first request, and that had fallen below `wall`.
    pub fallen_walls: Vec<UnixMillis>,
    /// The times that its scripts have been told, and that were later than any agreed time.
    pub script_walls: Vec<UnixMillis>,
    /// The calls that the session made for it, in order. Some may have served others too.
    pub calls: Vec<usize>,
    /// A block gets several. The last is the one that matters.
    pub replies: Vec<Reply>,
    /// When the last reply came, unless the connection was lost first.
    pub heard: Option<Time>,
}

impl Exchange {
    /// While a node does not know the time, a queued statement keeps the last one that it had.
    pub fn note_time(&mut self, wall: Option<UnixMillis>) {
        self.wall = wall.unwrap_or(self.wall);
    }

    /// The times from which its lifetimes may count, if it has a script that started again.
    pub fn restart_walls(&self) -> impl Iterator<Item = UnixMillis> {
        (self.wall..=self.last_wall)
            .chain(self.fallen_walls.iter().copied())
            .chain(self.script_walls.iter().copied().filter(|&it| it >= self.wall))
    }

    pub fn new(connection: usize, statement: Statement, is_unordered: bool) -> Exchange {
        let (calls, replies) = Default::default();
        Exchange {
            connection,
            statement,
            is_unordered,
            wall: 0,
            last_wall: 0,
            told_wall: 0,
            has_just_watched: false,
            fallen_walls: Vec::new(),
            script_walls: Vec::new(),
            calls,
            replies,
            heard: None,
        }
    }
}

/// A transaction record that some replica found in its committed log.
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
    pub exchanges: Vec<Exchange>,
    /// This many calls went to a cluster that has since been replaced, and were judged then.
    pub judged: usize,
    /// When the last reading of the whole change feed began.
    pub feed_audited: Time,
    /// What a backup would have restored, at several moments.
    pub restored_states: Vec<RestoredState>,
    attempts: HashMap<Attempt, usize>,
    commits: BTreeMap<(Timestamp, Attempt), Time>,
    /// For each attempt of a batch, the keys that committed logs say were dropped. This too is only a witness.
    dropped: HashMap<Attempt, BTreeSet<Blob>>,
    /// The most that any worker's clock has shown, and what that was at each answer.
    fastest_clock: Timestamp,
    fastest_at_answers: Vec<(Time, Timestamp)>,
    /// A tighter limit than usual on each call's steps, which leaves positions for more calls.
    pub steps_per_call: Option<u32>,
    pub owners: Owners,
    /// Each key of whose long tail a leader has proposed to merge a part, with that commit's timestamp, and when it did.
    pub merges: BTreeMap<(Blob, Timestamp), Time>,
    /// A write with more steps than this may be refused as too large. It is missing if none may.
    pub max_write_steps: Option<usize>,
    /// The most that any wall clock is ahead.
    pub skew: std::time::Duration,
    /// When a cluster's only node first ran with a wall clock that was behind, which nothing can tell it.
    pub first_lone_slow_clock: Option<Time>,
    /// Whether every clock runs at the right rate, and no election makes a timestamp leap.
    pub has_steady_clocks: bool,
    /// A machine has slept while its wall clock was wrong, so that neither of its clocks kept time.
    /// Or the cluster was restored from a backup.
    pub has_lost_time: bool,
    /// When the leader of each group and term logged its first entry.
    pub elections: BTreeMap<(GroupId, u64), Time>,
    /// How many of those there had been when a disaster began. A disaster is a fault in any seed.
    pub elections_before_disaster: Option<usize>,
}

impl History {
    /// The session of an exchange that is unanswered has been told the time.
    pub fn note_told(&mut self, exchange: usize, wall: Option<UnixMillis>, to_scripts: UnixMillis) {
        let exchange = &mut self.exchanges[exchange];
        // A told time may be ahead of the agreed one by no more than clocks that agree differ.
        if wall.is_some_and(|it| (it + 1..=it + 500).contains(&to_scripts)) {
            exchange.script_walls.push(to_scripts);
        }
        if exchange.last_wall != 0 {
            exchange.told_wall = exchange.told_wall.max(wall.unwrap_or(0));
            exchange.fallen_walls.extend(wall.filter(|&it| it < exchange.wall));
        }
    }

    /// A request is about to be made for an exchange. If it is the first, or the first since its `WATCH` or since a
    /// shared one failed, lifetimes must count from now, however long the statement was queued.
    pub fn note_start(&mut self, exchange: usize, wall: Option<UnixMillis>) {
        let exchange = &mut self.exchanges[exchange];
        let is_first = exchange.last_wall == 0;
        exchange.last_wall = exchange.last_wall.max(exchange.told_wall).max(wall.unwrap_or(0));
        let is_watch = exchange.calls.is_empty()
            && matches!(&exchange.statement, Statement::Block { watched, .. } if !watched.is_empty());
        if std::mem::replace(&mut exchange.has_just_watched, is_watch)
            || exchange.calls.last().map_or(is_first, |&call| self.calls[call].exchanges.len() > 1)
        {
            exchange.note_time(wall);
        }
    }

    pub fn of(setup: &Setup) -> History {
        History {
            owners: Owners::even(setup.shards),
            skew: setup.skew,
            has_steady_clocks: !setup.features.faults && setup.drift == 0,
            max_write_steps: setup.max_write_steps(),
            ..History::default()
        }
    }

    /// A new cluster takes over from a backup at `at`, which lacks the keys' later expiries.
    pub fn continue_from_backup(&mut self, at: Timestamp, shards: u16, skew: std::time::Duration) {
        self.commits.retain(|&(committed, _), _| committed <= at);
        self.elections.clear();
        (self.has_steady_clocks, self.has_lost_time) = (false, true);
        self.restored_states.clear();
        (self.judged, self.owners, self.skew) =
            (self.calls.len(), Owners::even(shards), self.skew.max(skew));
    }

    pub fn fastest_clock(&self) -> Timestamp {
        self.fastest_clock
    }

    /// Records a call, and marks its request so that whatever comes of it can be traced back.
    pub fn send(&mut self, mut request: Request, now: Time, slowest_clock: Timestamp) -> usize {
        self.number_and_send(&mut request, now, slowest_clock)
    }

    /// The same, but the request is marked in place.
    pub fn number_and_send(
        &mut self,
        request: &mut Request,
        now: Time,
        slowest_clock: Timestamp,
    ) -> usize {
        if let Request::Read(steps)
        | Request::Write { steps, .. }
        | Request::MergedWrite { steps, .. } = request
        {
            *steps = steps
                .iter()
                .zip(1..)
                .map(|(it, position)| Step { position, ..it.to_step() })
                .collect();
        }
        if let Request::Abort { fault, .. } = request {
            fault.position = 1;
        }
        self.send_for(request, Vec::new(), now, slowest_clock)
    }

    /// The same for a session's request, which is marked in place. Its steps keep their positions
    /// relative to each other, since a shard treats those of one command differently.
    pub fn send_for(
        &mut self,
        request: &mut Request,
        exchanges: Vec<usize>,
        now: Time,
        slowest_clock: Timestamp,
    ) -> usize {
        let (call, positions) = (self.calls.len(), self.positions_per_call());
        let mark = |position: &mut u32| {
            assert!(*position < positions);
            *position += call as u32 * positions;
        };
        let mark_all = |flat: &mut Steps| {
            let mut steps = flat.to_vec();
            steps.iter_mut().for_each(|step| mark(&mut step.position));
            *flat = steps.into();
        };
        let (mut memo, may_be_too_large) =
            (Blob::default(), matches!(request, Request::MergedRead(_)));
        match request {
            Request::Continuation { request, .. } | Request::Publishing(_, request) => {
                return self.send_for(request, exchanges, now, slowest_clock);
            }
            Request::Read(steps)
            | Request::MergedRead(steps)
            | Request::MergedWrite { steps, .. } => {
                mark_all(steps);
            }
            Request::Write { steps, idempotency_key } => {
                mark_all(steps);
                if let Some(idempotency_key) = idempotency_key {
                    memo = std::mem::replace(&mut idempotency_key.memo, memo_of(call));
                }
            }
            Request::Abort { fault, .. } => mark(&mut fault.position),
            _ => {}
        }
        let (mut request, ties) = match request.clone() {
            Request::MergedRead(steps) => (Request::Read(steps), None),
            Request::MergedWrite { steps, ties } => {
                (Request::Write { steps, idempotency_key: None }, Some(ties))
            }
            request => (request, None),
        };
        let mut reserves_other_keys = false;
        // A reservation neither reads nor writes its key.
        if let Request::Read(flat) | Request::Write { steps: flat, .. } = &mut request {
            let mut steps = flat.to_vec();
            let reserved =
                Vec::from_iter(steps.extract_if(.., |it| matches!(it.op, Op::Reserve(_))));
            reserves_other_keys =
                reserved.iter().any(|it| steps.iter().all(|step| step.key != it.key));
            // The checks need every key that a call may use, and a script's last argument may be one.
            let undeclared = steps.iter().filter_map(|step| {
                let key = step.script()?.arguments.last().filter(|key| !key.is_empty())?.clone();
                let op = ScriptOp::Declare { may_write: step.op.writes() }.into();
                Some(Step { key, op, position: step.position, answered: false })
            });
            steps.extend(undeclared.collect::<Vec<_>>());
            *flat = steps.into();
        }
        exchanges.iter().for_each(|&exchange| self.exchanges[exchange].calls.push(call));
        let reached = self.fastest_at_answers.partition_point(|(_, clock)| *clock <= slowest_clock);
        let follows = self.fastest_at_answers.get(reached).map_or(now, |(answered, _)| *answered);
        let (sent, heard, expiry) = (now, None, None);
        self.calls.push(Call {
            request,
            sent,
            follows,
            machine: None,
            heard,
            expiry,
            is_contended: false,
            exchanges,
            may_be_too_large,
            reserves_other_keys,
            ties,
            expanded: OnceCell::new(),
            asked: OnceCell::new(),
            memo,
        });
        call
    }

    /// A call's answer, with the marks taken out again.
    pub fn answer_for_session(&self, call: usize) -> Option<Answer> {
        let mut answer = self.calls[call].answer()?.clone();
        match &mut answer {
            Answer::Final(Outcome::Aborted(fault)) => fault.position %= self.positions_per_call(),
            Answer::Final(Outcome::Stopped(stop)) => stop.position %= self.positions_per_call(),
            Answer::Final(Outcome::Committed { memo, .. }) => {
                if let Some(owner) = tallyport_model::integer(memo) {
                    *memo = self.calls[owner as usize].memo.clone();
                }
            }
            _ => {}
        }
        Some(answer)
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
    pub fn saw_message(&mut self, message: &ToShard) {
        let number = |memo: &Blob| {
            tallyport_model::integer(memo).expect("a memo is a call's number") as usize
        };
        if let ToShard::Prepare { txn_meta, steps, tied: Some(_), .. } = message {
            self.attempts.insert(txn_meta.attempt, self.call_at(steps.to_vec()[0].position));
        }
        let ToShard::Decide(decide) = message else { return };
        let call = match &decide.idempotency_key {
            Some(key) => number(&key.memo),
            None => self.call_at(decide.steps.to_vec()[0].position),
        };
        self.attempts.insert(decide.txn_meta.attempt, call);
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
        let attempt = Attempt { start_ts: at, incarnation };
        if !self.attempts.contains_key(&attempt) {
            let steps = vec![step(key, Op::Delete { field: None })];
            let call = self.send(
                Request::Write { steps: steps.into(), idempotency_key: None },
                now,
                Timestamp(0),
            );
            self.calls[call].expiry = Some(wall);
            self.attempts.insert(attempt, call);
        }
        attempt
    }

    /// The call for which this attempt was made, if a shard has been asked to decide it.
    pub fn call_of(&self, attempt: Attempt) -> Option<usize> {
        self.attempts.get(&attempt).copied()
    }

    pub fn saw_commit(&mut self, attempt: Attempt, at: Timestamp, now: Time) {
        self.commits.entry((at, attempt)).or_insert(now);
    }

    /// A shard has given an attempt up. Only the loose keys of a batch may be lost by that.
    pub fn saw_drop(&mut self, attempt: Attempt, shard: GroupId) {
        let Some(call) = self.attempts.get(&attempt).map(|&call| &self.calls[call]) else { return };
        let Some(ties) = &call.ties else { return };
        let tied = tied_keys(ties, |key| self.owners.now(key));
        let keys = call.steps().iter().map(|step| &step.key);
        let loose = keys.filter(|&it| self.owners.now(it) == shard && !tied.contains(it));
        self.dropped.entry(attempt).or_default().extend(loose.cloned());
    }

    /// Whether a shard has dropped this key from the attempt.
    pub fn was_dropped(&self, attempt: Attempt, key: &Blob) -> bool {
        self.dropped.get(&attempt).is_some_and(|keys| keys.contains(key))
    }

    /// In timestamp order.
    pub fn commits(&self) -> impl Iterator<Item = Commit> {
        let mut all = self.commits.iter().peekable();
        // Appends to a list that have one timestamp take effect in the order of the feed.
        let next = move || {
            let first = all.next()?;
            let tied = std::iter::from_fn(|| all.next_if(|((at, _), _)| *at == first.0.0));
            let mut tied = Vec::from_iter(tied);
            tied.push(first);
            tied.sort_by_key(|&(&(at, attempt), _)| {
                tallyport_model::history::Position::of(attempt, at)
            });
            Some(tied)
        };
        std::iter::from_fn(next).flatten().map(|(&(at, attempt), &stored)| {
            let call = *self.attempts.get(&attempt).expect("only a Decide commits");
            Commit { at, attempt, call, stored }
        })
    }
}

pub fn memo_of(call: usize) -> Blob {
    Blob::from(call as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_script_may_start_again_at_a_lower_time_only_if_it_was_told_that_since_it_began() {
        let mut history = History::default();
        history.exchanges.push(Exchange::new(0, Statement::Unordered(true), false));
        history.note_told(0, Some(750), 0);
        history.note_start(0, Some(765));
        history.note_told(0, Some(760), 0);
        history.note_start(0, Some(760));
        assert_eq!(Vec::from_iter(history.exchanges[0].restart_walls()), [765, 760]);
    }
}
