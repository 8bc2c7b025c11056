//! How many shards each pair of nodes has in common.
//!
//! A node's work falls on those with which it shares shards, so the counts should be even. Two shards can
//! exchange replicas to that end without changing how many any node holds.

use tallyport_model::{HashMap, NodeId, ReplicaId};

/// Whether each node should share its shards with all the peers that it can. One that leads no more shards
/// than each has followers gains nothing by that, and is better off with a few peers.
pub(crate) fn is_worth_spreading(shards: u16, nodes: usize, factor: usize) -> bool {
    usize::from(shards) > nodes * (factor - 1)
}

#[derive(Default)]
pub(crate) struct Sharing(HashMap<(NodeId, NodeId), i32>);

impl Sharing {
    pub fn between(&self, one: NodeId, other: NodeId) -> i32 {
        self.0.get(&pair(one, other)).copied().unwrap_or(0)
    }

    /// Counts a shard with these replicas so many more times.
    pub fn count(&mut self, replicas: &[ReplicaId], change: i32) {
        for (nth, one) in replicas.iter().enumerate() {
            for other in &replicas[..nth] {
                *self.0.entry(pair(one.node(), other.node())).or_default() += change;
            }
        }
    }

    /// Half of the fall in the sum of the counts' squares, if two shards exchanged one node each. Each is
    /// given with the node that it gives up, on which the other has no replica.
    pub fn gain_from_exchange(&self, shards: [(&[ReplicaId], NodeId); 2]) -> i32 {
        let gain = |(replicas, from): (&[ReplicaId], _), (others, to): (&[ReplicaId], _)| -> i32 {
            let mates = replicas.iter().map(|replica| replica.node());
            let mates =
                mates.filter(|&it| it != from && others.iter().all(|other| other.node() != it));
            mates.map(|mate| self.between(from, mate) - self.between(to, mate) - 1).sum()
        };
        gain(shards[0], shards[1]) + gain(shards[1], shards[0])
    }
}

fn pair(one: NodeId, other: NodeId) -> (NodeId, NodeId) {
    (one.min(other), one.max(other))
}
