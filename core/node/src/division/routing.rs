//! How a worker's routes follow the division of the slots.

use std::sync::Arc;

use tallyport_model::{NodeId, coverage, placement::ShardMap};

use crate::{context::WorkerContext, limits::division::ASK_INTERVAL, worker_message::WorkerReport};

impl WorkerContext {
    /// Routes by the [newest map](super::Division::newest_map).
    pub fn set_routes(&mut self, map: &Arc<ShardMap>) {
        self.division.routed = map.slots_with(u16::MAX);
        self.route_by(map);
    }

    /// A worker on this node, or one of this worker's own leaders, knows of so many shards.
    #[inline]
    pub fn hear_of_shards(&mut self, shards: u16, node: NodeId) {
        if shards > self.router.terms().shards {
            self.catch_up_with(shards, node);
        }
    }

    #[cold]
    fn catch_up_with(&mut self, shards: u16, node: NodeId) {
        let (division, now) = (&mut self.division, self.router.now());
        let Some(map) = division.newest_map().cloned() else { return };
        division.heard = division.heard.max(shards);
        let planned = division.routed.shard_count();
        if shards > planned && node != self.router.node && division.next_ask <= now {
            coverage::reached("split: a node hears of a shard that its map lacks");
            division.next_ask = now + ASK_INTERVAL;
            self.router.tell_supervisor(WorkerReport::NewerMap(node));
        }
        if self.router.terms().shards < planned {
            self.route_by(&map);
        }
    }

    fn route_by(&mut self, map: &Arc<ShardMap>) {
        // What the coordinator has already sent was addressed by the earlier division.
        self.coordinator_host.route_effects(&mut self.router);
        let slots = self.division.routed.as_of(self.division.heard.max(map.shards));
        self.router.change_terms(|terms| terms.shards = slots.shard_count());
        self.coordinator_host.set_map(map, slots, self.router.now());
    }
}
