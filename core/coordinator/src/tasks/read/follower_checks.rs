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
    follower: NodeId,
    asked_at: Instant,
    /// The follower's answer, once it has come.
    answer: Option<Option<LeaderAck>>,
    /// The leader's reply, while it waits for the ack, and until when.
    held: Option<Box<(ReadResult, Instant)>>,
    /// Whether the read has been sent again, to be confirmed by a round.
    has_failed: bool,
}

impl Check {
    fn confirms(&self, reading: &ReadResult) -> bool {
        let is_satisfied =
            |required| self.answer.flatten().is_some_and(|it| it.satisfies(required));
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
        let Some(follower) = context.routes.follower_to_ask(shard, &context.tuning, now) else {
            return Confirmation::ReadIndex;
        };
        let to = Address { node: follower, endpoint: Endpoint::Group(shard) };
        context
            .effects
            .push(Effect::Send { to, message: ToShard::LeaderAckRequest { request_id } });
        let (answer, held, has_failed) = (None, None, false);
        self.0.push(Check { index, shard, follower, asked_at: now, answer, held, has_failed });
        Confirmation::FollowerAsked(follower)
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
            context.routes.avoid_follower(check.shard, check.follower, now);
        }
        if check.confirms(&reading) {
            check.held = None;
            return Some(reading);
        }
        let until = now + MIN_ACK_TIMEOUT.max(now - check.asked_at);
        check.held = Some(Box::new((reading, until)));
        None
    }

    /// Takes a follower's answer, and returns whether a reply was waiting for it.
    pub fn receive_ack(&mut self, shard: GroupId, ack: Option<LeaderAck>) -> bool {
        let Some(check) = self.0.iter_mut().find(|check| check.shard == shard) else {
            return false;
        };
        check.answer = Some(ack);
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
            check.held.as_ref().is_some_and(|held| check.answer.is_some() || held.1 <= now)
        };
        let check = self.0.iter_mut().find(|check| !check.has_failed && is_hopeless(check))?;
        match check.answer {
            Some(_) => coverage::reached("a follower does not confirm a read's leader"),
            None => coverage::reached("a follower's ack is late"),
        }
        check.has_failed = true;
        routes.avoid_follower(check.shard, check.follower, now);
        Some(check.index)
    }
}
