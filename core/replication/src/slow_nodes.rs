//! Keeping the leadership away from a slow node.
//!
//! The owner says which nodes it thinks slow. A replica on a slow node hands its leadership over,
//! reports itself busy, and campaigns only after the others have had their chance.
//!
//! A leader whose link is choked may be unable to hand over, or even to hear that it should. So a
//! follower that has thought its leader slow for a while campaigns although that leader still sends
//! heartbeats, and a follower that thinks the same votes for it. That is an ordinary election, and as
//! safe as any, because nothing in Tallyport relies on a leader's lease.

use std::time::Duration;

use tallyport_model::{Instant, NodeId, ReplicaId};

use crate::Group;

/// How long a slow leader has to hand over by itself, which loses no work, before it is deposed.
const DEPOSE_AFTER: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct SlowNodes {
    nodes: Vec<NodeId>,
    /// The term whose leader is slow, and when this replica will next campaign against that leader.
    depose_at: Option<(u64, Instant)>,
}

impl SlowNodes {
    pub fn hold(&self, replica: ReplicaId) -> bool {
        self.nodes.contains(&replica.node())
    }
}

impl Group {
    /// Says which nodes are slow, perhaps this one among them. It replaces the last list.
    pub fn set_slow_nodes(&mut self, nodes: &[NodeId]) {
        self.slow.nodes = nodes.to_vec();
        self.slow.depose_at = self.slow.depose_at.filter(|_| self.has_slow_leader());
        self.wants_turn = true;
        self.hand_over_if_due();
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.slow.hold(self.replica)
    }

    pub(crate) fn has_slow_leader(&self) -> bool {
        self.leader().is_some_and(|leader| leader != self.replica && self.slow.hold(leader))
    }

    /// Whether to campaign now against a leader that is slow but alive.
    pub(crate) fn is_time_to_depose(&mut self) -> bool {
        if !self.has_slow_leader() || self.is_slow() {
            return false;
        }
        let term = self.raft.term;
        let pending = self.slow.depose_at.filter(|&(of, _)| of == term);
        if pending.is_some_and(|(_, due)| self.age < due) {
            return false;
        }
        let grace = if pending.is_some() { Duration::ZERO } else { DEPOSE_AFTER };
        let jitter = self.tuning.tick * self.rng.usize(self.tuning.retry_ticks.clone()) as u32;
        self.slow.depose_at = Some((term, self.age + grace + jitter));
        pending.is_some()
    }
}
