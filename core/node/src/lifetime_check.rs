//! Holds each write that gives a key an expiry time, until another node has confirmed the time.
//!
//! A machine that is suspended with all of its clocks stopped cannot tell, and its readings of other
//! clocks then agree with its own. Only an answer to a question that was sent after a command came
//! can show that the command's lifetime does not count from some time long before it.
//!
//! A write that deletes a key because a given time has passed waits too, until another clock has shown
//! that time. This node's clocks may have leapt past it. So does a request that reads a key's expiry
//! time, since `TTL` counts from the time at which it came. A script that is told the time may do any
//! of these.

use std::{collections::BTreeSet, time::Duration};

use tallyport_model::{
    Address, Clock, Endpoint, Instant, Message, Slot, SlotMap, Timestamp, coverage,
    placement::ShardMap,
    request::{Answer, Request, Ticket},
    step::{Lifetime, Op, ReadOp, Step, Traits, UnixMillis, WriteOp},
    wall_time::{self, Witnesses},
};

use crate::{
    limits::lifetime_check::{RETRY_INTERVAL, TOLERANCE},
    router::Router,
};

pub(crate) struct LifetimeCheck {
    endpoint: Endpoint,
    timeout: Duration,
    /// The answers that its host has yet to pass on.
    pub refusals: Vec<(Ticket, Answer)>,
    /// In order of arrival. Each waits for at most `timeout`, and its connection bounds their size.
    held: Vec<Held>,
    /// Each write has the next token, and a question has that of the last write before it. They
    /// start at random, so that no answer to an earlier process fits.
    last_token: u64,
    next_question: Option<Instant>,
    /// The last time that the wall time was found to be later than was thought, and what was thought.
    before_leap: Option<(Instant, Timestamp)>,
}

struct Held {
    ticket: Ticket,
    request: Request,
    slot: Slot,
    token: u64,
    /// When its command was read, and when it came here.
    begun: Instant,
    since: Instant,
    /// The time at `since`, by the reckoning from which its lifetimes count.
    dated: Timestamp,
    /// The latest time that it takes to have passed.
    passed: Timestamp,
}

impl LifetimeCheck {
    pub fn new(endpoint: Endpoint, timeout: Duration, seed: u64) -> LifetimeCheck {
        let (refusals, held, next_question, before_leap) = Default::default();
        let last_token = seed >> 1;
        LifetimeCheck { endpoint, timeout, refusals, held, last_token, next_question, before_leap }
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }

    /// Gives the clock new readings. A command that is under way may have gone by the old ones.
    pub fn set_witnesses(&mut self, witnesses: Witnesses, clock: &mut Clock) {
        let now = clock.wall_instant();
        let before = clock.agreed_wall(now);
        clock.set_witnesses(witnesses);
        if before.if_agreed().is_some() && clock.agreed_wall(now).latest > before.latest + TOLERANCE
        {
            let recent = self.before_leap.filter(|&(then, _)| now - then < self.timeout);
            let earlier = recent.map_or(before.latest, |(then, time)| time + (now - then));
            self.before_leap = Some((now, earlier.min(before.latest)));
        }
    }

    /// Keeps a request, or gives it back if it needs no check.
    pub fn hold(&mut self, ticket: Ticket, request: Request, clock: &Clock) -> Option<Request> {
        let (now, mut begun, mut inner) = (clock.wall_instant(), clock.now(), &request);
        while let Request::Continuation { begun: earlier, request, .. } = inner {
            (begun, inner) = (begun.min(*earlier), request);
        }
        let (Request::Write { steps, .. }
        | Request::MergedWrite { steps, .. }
        | Request::Read(steps)
        | Request::MergedRead(steps)) = inner
        else {
            return Some(request);
        };
        if !steps.has(Traits::TIMED | Traits::SCRIPT) {
            return Some(request);
        }
        let steps: Vec<_> = steps.iter().filter(|it| it.is_rare()).map(|it| it.to_step()).collect();
        let needs_check = |step: &&Step| match lifetime_of(step) {
            Lifetime::Until(_) => true,
            Lifetime::Over(at) => at > clock.wall_reached(),
            Lifetime::Unchanged | Lifetime::Forever => {
                matches!(step.op, Op::ReadOp(ReadOp::Expiry)) || time_told(step).is_some()
            }
        };
        let Some(step) = steps.iter().find(needs_check).filter(|_| !clock.witnesses().is_alone)
        else {
            return Some(request);
        };
        let passed = steps.iter().filter(needs_check).filter_map(|step| match lifetime_of(step) {
            Lifetime::Over(at) => Some(at),
            _ => time_told(step),
        });
        let passed = Timestamp((passed.max().unwrap_or(0) as u64).saturating_mul(1_000_000));
        let (slot, mut dated) = (Slot::of(&step.key), clock.agreed_wall(now).latest);
        if let Some((then, time)) = self.before_leap.filter(|&(then, _)| begun <= then) {
            dated = dated.min(time + (now - then));
        }
        self.last_token += 1;
        let token = self.last_token;
        self.held.push(Held { ticket, request, slot, token, begun, since: now, dated, passed });
        self.next_question = Some(clock.now());
        None
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.next_question
    }

    /// Asks the node's witnesses. If they are slow it also asks the replicas of each key's shard,
    /// without which the write could not commit anyway.
    pub fn tick(&mut self, map: &ShardMap, slots: &SlotMap, router: &mut Router) {
        let now = router.now();
        if self.next_question.is_none_or(|due| now < due) {
            return;
        }
        for late in self.held.extract_if(.., |it| now - it.begun >= self.timeout) {
            // One that has only just come here spent its time elsewhere.
            let has_waited = now - late.since >= self.timeout / 2;
            let answer = if has_waited { Answer::Unavailable } else { Answer::Overloaded };
            self.refusals.push((late.ticket, answer));
        }
        self.next_question = self.held.first().map(|_| now + RETRY_INTERVAL);
        if self.held.is_empty() {
            return;
        }
        let (own, read) = (router.clock.own_wall(), router.clock.wall_instant());
        let mut asked: BTreeSet<_> = router.clock.witnesses().fresh(own, read).collect();
        let is_due = |it: &&Held| asked.is_empty() || now - it.since >= RETRY_INTERVAL;
        let shards: BTreeSet<_> =
            self.held.iter().take_while(is_due).map(|it| slots.owner(it.slot)).collect();
        asked.extend(shards.into_iter().flat_map(|shard| map.nodes_of(shard)));
        asked.remove(&router.node);
        let question = wall_time::Message::Ask { token: self.last_token, askers: own.0 };
        for node in asked {
            let to = Address { node, endpoint: Endpoint::Agent };
            router.send(self.endpoint, to, Message::WallTime(question));
        }
    }

    /// Takes another node's answer, and returns the writes that may now go on.
    pub fn receive(
        &mut self,
        message: wall_time::Message,
        router: &mut Router,
    ) -> Vec<(Ticket, Request)> {
        use wall_time::Message::Tell;
        let own_kernel = router.clock.witnesses().own_kernel;
        // A node on this machine would have been suspended with it.
        let (token, own) = match message {
            Tell { token, own, kernel, .. } if own_kernel != Some(kernel) => (token, own),
            _ => return Vec::new(),
        };
        if token > self.last_token {
            return Vec::new();
        }
        let (theirs, now) = (Timestamp(own), router.clock.wall_instant());
        let is_behind = |it: &Held, time| it.dated + (now - it.since) + TOLERANCE < time;
        // mutant: past_time_confirmed
        let is_confirmed = |it: &Held| !is_behind(it, theirs) && it.passed <= theirs;
        let confirmed = self.held.extract_if(.., |it| it.token <= token && is_confirmed(it));
        let confirmed = confirmed.map(|Held { ticket, request, begun, .. }| {
            let request = Box::new(request);
            (
                ticket,
                Request::Continuation {
                    begun,
                    is_pipelined: false,
                    is_low_priority: false,
                    request,
                },
            )
        });
        let confirmed = confirmed.collect();
        // One clock that is ahead proves nothing, so a write is refused only when most are.
        let reached = router.clock.agreed_wall(now).earliest;
        for wrong in self.held.extract_if(.., |it| it.token <= token && is_behind(it, reached)) {
            coverage::reached("a lifetime counts from a time that had long passed");
            self.refusals.push((wrong.ticket, Answer::Unavailable));
        }
        self.next_question = self.next_question.filter(|_| !self.held.is_empty());
        confirmed
    }

    /// Refuses the writes that were let in under rights which may be gone.
    pub fn revoke(&mut self, is_revoked: impl Fn(Ticket) -> bool) {
        for revoked in self.held.extract_if(.., |it| is_revoked(it.ticket)) {
            self.refusals.push((revoked.ticket, Answer::Overloaded));
        }
    }
}

/// If the step is a script, the latest time that it may take to have passed.
fn time_told(step: &Step) -> Option<UnixMillis> {
    step.script()?.agreed.map(|[earliest, _]| earliest)
}

fn lifetime_of(step: &Step) -> Lifetime {
    let Op::WriteOp { edit, .. } = &step.op else { return Lifetime::Unchanged };
    match **edit {
        WriteOp::Store { lifetime, .. } | WriteOp::Expire { lifetime, .. } => lifetime,
        _ => Lifetime::Unchanged,
    }
}
