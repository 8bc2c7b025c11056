//! The shards that a node has lately ceased to lead, if it has kept none of those that it had.
//!
//! Redisson shuts its connections to a master for good if all of that master's slots go to others, even
//! in a map that gives it new ones. Redis never does that between two maps, but a node here may come back
//! from a short absence to lead other shards. So `CLUSTER NODES` leaves it a slot of each old one for a while.

use tallyport_model::{GroupId, HashSet, Instant, NodeId, placement::ShardMap};

use crate::limits::former_leaders::MEMORY;

#[derive(Default)]
pub(super) struct FormerLeaders {
    /// Each shard's preferred leader, and when it became that, unless the first map already said so.
    preferred: Vec<Option<(NodeId, Option<Instant>)>>,
    lost: Vec<(NodeId, GroupId, Instant)>,
}

impl FormerLeaders {
    pub fn set_map(&mut self, map: &ShardMap, now: Instant) {
        let since = (!self.preferred.is_empty()).then_some(now);
        self.lost.retain(|&(.., at)| now - at < MEMORY);
        self.preferred.resize(map.shards.into(), None);
        for (shard, old) in (0..).map(GroupId).zip(&mut self.preferred) {
            let new = map.groups[&shard].replicas().next().map(|it| it.node());
            if old.map(|it| it.0) != new {
                self.lost.extend(old.map(|(node, _)| (node, shard, now)));
                *old = new.map(|node| (node, since));
            }
        }
    }

    pub fn list(&self, now: Instant) -> Vec<(NodeId, GroupId)> {
        let is_recent = |at: Instant| now - at < MEMORY;
        let kept =
            self.preferred.iter().flatten().filter(|(_, since)| !since.is_some_and(is_recent));
        let steady: HashSet<_> = kept.map(|&(node, _)| node).collect();
        let lost =
            self.lost.iter().filter(|(node, _, at)| is_recent(*at) && !steady.contains(node));
        lost.map(|&(node, shard, _)| (node, shard)).collect()
    }
}
