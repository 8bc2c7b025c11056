//! Keeping the leadership away from a slow node.
//!
//! The owner says which nodes it thinks slow. A replica on a slow node transfers its leadership,
//! reports itself busy, and campaigns only after the others have had their chance.
//!
//! A leader whose link is choked may be unable to transfer it, or even to hear that it should. So a
//! follower that has thought its leader slow for a while campaigns although that leader still sends
//! heartbeats, and a follower that thinks the same votes for it. That is an ordinary election, and as
//! safe as any, because nothing in Tallyport relies on a leader's lease.

use std::time::Duration;

use tallyport_model::{Instant, NodeId, ReplicaId};

use crate::{context::Context, limits::slow_nodes::DEPOSE_DELAY};

#[derive(Default)]
pub(crate) struct SlowNodes {
    nodes: Vec<NodeId>,
    /// The term whose leader is slow, and when this replica will next campaign against that leader.
    depose_at: Option<(u64, Instant)>,
}

impl SlowNodes {
    pub fn replace(&mut self, ctx: &Context, nodes: &[NodeId]) {
        self.nodes = nodes.to_vec();
        self.depose_at = self.depose_at.filter(|_| self.hosts_leader(ctx));
    }

    /// Whether `replica` is on a slow node.
    #[inline]
    pub fn hosts(&self, replica: ReplicaId) -> bool {
        !self.nodes.is_empty() && self.nodes.contains(&replica.node())
    }

    /// Whether this replica follows a leader that is on a slow node.
    #[inline]
    pub fn hosts_leader(&self, ctx: &Context) -> bool {
        ctx.leader().is_some_and(|leader| leader != ctx.replica && self.hosts(leader))
    }

    /// Whether to campaign now against a leader that is slow but alive.
    #[inline]
    pub fn is_time_to_depose(&mut self, ctx: &mut Context) -> bool {
        self.hosts_leader(ctx) && !self.hosts(ctx.replica) && self.has_waited(ctx)
    }

    #[cold]
    fn has_waited(&mut self, ctx: &mut Context) -> bool {
        let term = ctx.raft.term;
        let pending = self.depose_at.filter(|&(of, _)| of == term);
        if pending.is_some_and(|(_, due)| ctx.age < due) {
            return false;
        }
        let delay = if pending.is_some() { Duration::ZERO } else { DEPOSE_DELAY };
        let jitter = ctx.tuning.tick * ctx.rng.usize(ctx.tuning.retry_ticks.clone()) as u32;
        self.depose_at = Some((term, ctx.age + delay + jitter));
        pending.is_some()
    }
}
