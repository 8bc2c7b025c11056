//! ReadIndex: how a leader proves that it still leads, before it answers a read.
//!
//! A round is confirmed once a quorum has said, after the round began, that it knows of no later
//! term. That rests on no clock, so it holds through pauses and leader transfers alike.
//!
//! Unlike in etcd, a round has its own messages, and at first it asks only the quorum that answered
//! last time. If that quorum is late, the round is *widened* to every member.

use std::time::Duration;

use tallyport_model::{Instant, ReplicaId, consistency::Consistency, coverage, verify};

use super::peer::Peer;
use crate::context::Context;

#[derive(Default)]
pub(crate) struct ReadIndex {
    /// The number of the latest round. Rounds are counted from 1 in each term.
    latest: u64,
    confirmed: u64,
    /// When to ask every member about the rounds that are still open.
    widen_at: Option<Instant>,
    /// How much longer than usual an answer is awaited.
    pub grace: Duration,
}

impl ReadIndex {
    pub fn latest(&self) -> u64 {
        self.latest
    }

    pub fn in_flight(&self) -> u64 {
        self.latest - self.confirmed
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.widen_at
    }

    /// Begins a round, and returns how many of the first `peers` must be asked to make a quorum.
    pub fn begin(&mut self, ctx: &Context, peers: &[Peer], now: Instant) -> usize {
        self.latest += 1;
        self.widen_at.get_or_insert(now + ctx.tuning.confirm_timeout + self.grace);
        let mut needed = ctx.raft.needed_votes;
        let is_wanted = |peer: &&Peer| {
            let is_wanted = !needed.are_met_by([]);
            needed = needed.less(peer.votes);
            is_wanted
        };
        peers.iter().take_while(is_wanted).count()
    }

    /// Returns whether every member must be asked now.
    pub fn widen_if_due(&mut self, ctx: &Context, now: Instant) -> bool {
        let is_due = self.widen_at.is_some_and(|due| due <= now);
        if is_due {
            coverage::reached("replication: round put to everyone");
            self.widen_at =
                Some(now + ctx.tuning.confirm_timeout.max(ctx.tuning.tick) + self.grace);
        }
        is_due
    }

    /// Takes a follower's answer from this term, and moves that follower to the front of `peers`.
    pub fn on_response(
        &mut self,
        ctx: &mut Context,
        peers: &mut [Peer],
        from: ReplicaId,
        round: u64,
        is_slow: bool,
    ) {
        let Some(place) = peers.iter().position(|peer| peer.id == from) else { return };
        if (self.confirmed + 1..=self.latest).contains(&round) {
            peers[place].acked_round = peers[place].acked_round.max(round);
            // A slow node may answer one round quickly, but must not be relied on for the next.
            if !is_slow && place > 0 {
                peers[..=place].rotate_right(1);
            }
            self.report_confirmed(ctx, peers);
        }
    }

    /// Tells the owner of the latest round that a quorum has answered, if that is news.
    pub fn report_confirmed(&mut self, ctx: &mut Context, peers: &[Peer]) {
        let is_confirmed = |&round: &u64| {
            let answered = peers.iter().filter(|peer| peer.acked_round >= round);
            ctx.raft.needed_votes.are_met_by(answered.map(|peer| peer.votes))
        };
        if let Some(round) = (self.confirmed + 1..=self.latest).rfind(is_confirmed) {
            self.confirmed = round;
            self.widen_at = self.widen_at.filter(|_| round < self.latest);
            ctx.news.confirmed = round;
        }
    }

    pub fn verify(&self, peers: &[Peer]) -> Consistency {
        verify!(
            self.widen_at.is_some() == (self.confirmed < self.latest),
            "a ReadIndex timer must run exactly while a round is open"
        );
        verify!(
            peers.iter().all(|peer| peer.acked_round <= self.latest),
            "a follower has answered a ReadIndex round that has not begun"
        );
        Ok(())
    }
}
