//! Confirming a read's leaders through their followers, in the same round trip as the read.
//!
//! ```text
//! coordinator --Read-------------> leader      "good if you get this ack from that follower"
//! coordinator --LeaderAckRequest-> follower    "I know of no term after this one"
//! ```
//!
//! Both speak after the read began, so if they are a majority and agree on the term, no successor
//! had been elected by then. No clock is involved. It is the leader that knows who votes, so it
//! names the ack that is enough. If there is none, it makes a ReadIndex round before it replies. If
//! the ack is late or different, the read is sent again and asks for such a round.

use std::time::Duration;

use smallvec::SmallVec;
use tallyport_model::{
    Address, Endpoint, GroupId, Instant, NodeId, coverage,
    protocol::{Confirmation, LeaderAck, ReadResult, RequestId, ToShard},
};

use crate::{Effect, context::TaskContext, routes::Routes};

/// After the leader's reply, an ack is awaited for as long again as that took, and at least this.
const MIN_ACK_TIMEOUT: Duration = Duration::from_millis(10);

/// The checks of one pass, at most one for each shard.
#[derive(Default)]
pub struct FollowerChecks(SmallVec<[Check; 1]>);

struct Check {
    /// The shard's place among the read's batches.
    index: usize,
    shard: GroupId,
    follower: Asked,
    /// The leader's reply, while it waits for the ack, and until when.
    held: Option<Box<(ReadResult, Instant)>>,
    /// Whether the read has been sent again, to be confirmed by a round.
    has_failed: bool,
}

/// A follower that has been asked for its ack.
#[derive(Clone, Copy)]
pub struct Asked {
    pub node: NodeId,
    at: Instant,
    /// Its answer, once that has come.
    pub answer: Option<Option<LeaderAck>>,
}

impl Asked {
    /// Asks one of the shard's followers, if any is worth asking.
    pub fn ask(
        shard: GroupId,
        request_id: RequestId,
        context: &mut TaskContext,
        now: Instant,
    ) -> Option<Asked> {
        let node = context.routes.follower_to_ask(shard, &context.tuning, now)?;
        let to = Address { node, endpoint: Endpoint::Group(shard) };
        let message = ToShard::LeaderAckRequest { request_id };
        context.effects.push(Effect::Send { to, message });
        Some(Asked { node, at: now, answer: None })
    }

    /// Whether its answer is the one that a leader has required.
    pub fn gave(self, required: LeaderAck) -> bool {
        self.answer.flatten().is_some_and(|it| it.satisfies(required))
    }
}

impl Check {
    fn confirms(&self, reading: &ReadResult) -> bool {
        let is_satisfied = |required| self.follower.gave(required);
        // mutant: ack_awaited
        reading.required_ack.is_none_or(is_satisfied)
    }
}

impl FollowerChecks {
    /// Asks a follower, unless this pass has asked one already. Returns what to tell the leader.
    pub fn begin(
        &mut self,
        index: usize,
        shard: GroupId,
        request_id: RequestId,
        context: &mut TaskContext,
        now: Instant,
    ) -> Confirmation {
        if let Some(check) = self.0.iter_mut().find(|check| check.index == index) {
            check.has_failed = true;
            return Confirmation::ReadIndex;
        }
        let Some(follower) = Asked::ask(shard, request_id, context, now) else {
            return Confirmation::ReadIndex;
        };
        self.add(index, shard, follower);
        Confirmation::FollowerAsked(follower.node)
    }

    /// Notes that a follower has been asked since this pass began.
    pub fn add(&mut self, index: usize, shard: GroupId, follower: Asked) {
        self.0.push(Check { index, shard, follower, held: None, has_failed: false });
    }

    /// Takes a leader's reply, and gives it back if it may be used now.
    pub fn hold_if_unconfirmed(
        &mut self,
        index: usize,
        reading: ReadResult,
        context: &mut TaskContext,
        now: Instant,
    ) -> Option<ReadResult> {
        let Some(check) = self.0.iter_mut().find(|check| check.index == index) else {
            return reading.required_ack.is_none().then_some(reading);
        };
        if reading.required_ack.is_none() && !check.has_failed {
            coverage::reached("a leader does not rely on the follower that a read asked");
            context.routes.avoid_follower(check.shard, check.follower.node, now);
        }
        if check.confirms(&reading) {
            check.held = None;
            return Some(reading);
        }
        let until = now + MIN_ACK_TIMEOUT.max(now - check.follower.at);
        check.held = Some(Box::new((reading, until)));
        None
    }

    /// Takes a follower's answer, and returns whether a reply was waiting for it.
    pub fn receive_ack(&mut self, shard: GroupId, ack: Option<LeaderAck>) -> bool {
        let Some(check) = self.0.iter_mut().find(|check| check.shard == shard) else {
            return false;
        };
        check.follower.answer = Some(ack);
        check.held.is_some()
    }

    /// A held reply whose ack has come, with the index of its batch.
    pub fn take_confirmed(&mut self) -> Option<(usize, ReadResult)> {
        let is_confirmed =
            |check: &Check| check.held.as_ref().is_some_and(|it| check.confirms(&it.0));
        let check = self.0.iter_mut().find(|check| is_confirmed(check))?;
        Some((check.index, check.held.take()?.0))
    }

    /// The index of a batch whose ack is late or of no use. A late ack may still confirm its reply.
    pub fn take_failed(&mut self, routes: &mut Routes, now: Instant) -> Option<usize> {
        let is_hopeless = |check: &Check| {
            check.held.as_ref().is_some_and(|held| check.follower.answer.is_some() || held.1 <= now)
        };
        let check = self.0.iter_mut().find(|check| !check.has_failed && is_hopeless(check))?;
        match check.follower.answer {
            Some(_) => coverage::reached("a follower does not confirm a read's leader"),
            None => coverage::reached("a follower's ack is late"),
        }
        check.has_failed = true;
        routes.avoid_follower(check.shard, check.follower.node, now);
        Some(check.index)
    }
}
