//! Where this worker tells cluster-mode clients to send each shard's commands.
//!
//! No message is ever sent for this. The shard map, which every node has already, names each
//! shard's preferred leader, and the planner changes that preference when the node stops, dies or
//! is slow. What the worker has lately seen for itself fills the second or two before it does.

use std::{sync::Arc, time::Duration};

use tallyport_coordinator::Coordinator;
use tallyport_model::{
    GroupId, Instant, NodeId, Slot,
    placement::{Profile, Redirect, ShardMap, Topology},
};

use crate::Config;

/// A node that answered for a shard this recently is taken to lead it, whatever the map prefers.
const LEADER_TTL: Duration = Duration::from_secs(1);
/// A node whose process has ended is passed over for this long, by when the planner has noticed.
const EXIT_TTL: Duration = Duration::from_secs(5);

pub(crate) struct ClientRoutes {
    me: Profile,
    map: Option<Arc<ShardMap>>,
    /// The peers whose processes seem to have ended, and when.
    exits: Vec<(NodeId, Instant)>,
}

impl ClientRoutes {
    pub fn new(config: &Config) -> ClientRoutes {
        let me = config.identity.profile(config.node, config.workers);
        ClientRoutes { me, map: None, exits: Vec::new() }
    }

    pub fn set_map(&mut self, map: &Arc<ShardMap>) {
        self.map = Some(map.clone());
    }

    pub fn note_exit(&mut self, peer: NodeId, now: Instant) {
        self.exits.retain(|&(node, at)| node != peer && now - at < EXIT_TTL);
        self.exits.push((peer, now));
    }

    /// Every shard gets a leader, since clients refuse a map that has a gap. It is this node if no
    /// replica will do.
    pub fn topology(&self, coordinator: &Coordinator, now: Instant) -> Option<Topology> {
        let map = self.map.clone()?;
        let has_port =
            |&node: &NodeId| node == self.me.id || map.cluster_mode_address(node).is_some();
        let has_exited =
            |node| self.exits.iter().any(|&(it, at)| it == node && now - at < EXIT_TTL);
        let leader = |shard| {
            let heard = coordinator.recent_leader(shard, LEADER_TTL, now);
            let replicas = map.groups[&shard].replicas().map(|replica| replica.node());
            let mut candidates = heard.into_iter().chain(replicas.filter(|&it| !has_exited(it)));
            candidates.find(has_port).unwrap_or(self.me.id)
        };
        let leaders = (0..map.shards).map(GroupId).map(leader).collect();
        Some(Topology { map, me: self.me.clone(), leaders })
    }

    /// Names another node only if the map prefers it and it has just answered as the leader. So a
    /// client is not sent to a dead node, nor to one that would send it back.
    pub fn redirect(
        &self,
        slot: Slot,
        coordinator: &Coordinator,
        now: Instant,
    ) -> Option<Redirect> {
        let map = self.map.as_ref()?;
        let shard = slot.shard(map.shards);
        let leader = coordinator.recent_leader(shard, LEADER_TTL, now)?;
        let is_preferred = map.groups[&shard].target[0].node() == leader;
        let address =
            map.cluster_mode_address(leader).filter(|_| is_preferred && leader != self.me.id)?;
        Some(Redirect { address: address.to_owned(), map_version: map.version })
    }
}
