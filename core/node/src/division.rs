//! Which division of the slots a worker routes by, and which splits its shards are to make.
//!
//! A cut takes effect in its parent's log, and the shard map hears of it only later. So that no key
//! waits for the map, every frame says how many shards its sender knows of. A worker that hears of
//! more takes the next of its map's pending splits to have been cut.
//!
//! Replicas go by the map that the node has adopted. Requests go by the newest, so that they never wait
//! for this node's disk to save it.

mod routing;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyport_model::{
    GroupId, Instant, NodeId, Slot, SlotMap, SlotRange, placement::ShardMap,
    quorum_recovery::Inspection, replication::TERMS_PER_GENERATION,
};
use tallyport_shard::SplitOrder;

#[derive(Default)]
pub(crate) struct Division {
    map: Option<Arc<ShardMap>>,
    /// The division once every pending split has been cut.
    planned: SlotMap,
    /// A later map of the same history, which the node has yet to save.
    unsaved: Option<Arc<ShardMap>>,
    /// The same as `planned`, but by the newest map.
    routed: SlotMap,
    /// Each shard's splits, whether or not they are done.
    orders: BTreeMap<GroupId, Vec<SplitOrder>>,
    /// The most shards that this worker has heard of.
    heard: u16,
    next_ask: Instant,
}

impl Division {
    pub fn set_map(&mut self, map: &Arc<ShardMap>) {
        self.unsaved.take_if(|it| it.version <= map.version || it.lineage != map.lineage);
        self.planned = map.slots_with(u16::MAX);
        self.orders.clear();
        for child in self.planned.shards().skip(self.planned.formed_with().into()) {
            let split = self.planned.origin(child).expect("a split made it");
            let pending =
                child.0.checked_sub(map.shards).map(|it| &map.splits().pending[usize::from(it)]);
            let rebuilt_in =
                map.groups[&split.parent].cuts.last().map(|it| it.term / TERMS_PER_GENERATION);
            self.orders.entry(split.parent).or_default().push(SplitOrder {
                child,
                at: split.at,
                may_cut: child.0 <= map.shards,
                is_done: pending.is_none(),
                was_rebuilt: pending.is_some_and(|it| rebuilt_in > Some(it.generation.into())),
            });
        }
        self.map = Some(map.clone());
    }

    pub fn set_unsaved_map(&mut self, map: Arc<ShardMap>) {
        self.unsaved = Some(map);
    }

    /// The map to route by. A worker that has adopted none does not serve yet.
    pub fn newest_map(&self) -> Option<&Arc<ShardMap>> {
        let adopted = self.map.as_ref()?;
        self.unsaved.as_ref().filter(|it| it.lineage == adopted.lineage).or(Some(adopted))
    }

    pub fn orders_for(&self, shard: GroupId) -> &[SplitOrder] {
        self.orders.get(&shard).map_or(&[], Vec::as_slice)
    }

    /// The slots that a shard had, or will have, before any split of its own.
    pub fn first_range(&self, shard: GroupId) -> Option<SlotRange> {
        self.planned.as_of(shard.0.checked_add(1)?).range(shard)
    }

    /// If a split makes this shard, a slot that its parent always keeps.
    pub fn parent_slot(&self, shard: GroupId) -> Option<Slot> {
        Some(self.planned.range(self.planned.origin(shard)?.parent)?.first)
    }

    /// The division by which to audit. A survivor may have a cut that no running leader has spoken of.
    pub fn slots_for(&self, inspection: &Inspection, known: u16) -> SlotMap {
        let Some(request) = inspection.audit() else { return self.planned.as_of(known) };
        self.planned
            .as_of(request.rebuilt.values().flatten().map(|it| it.shards).fold(known, u16::max))
    }

    /// The shards that have ever been rebuilt.
    pub fn rebuilt_shards(&self) -> BTreeSet<GroupId> {
        let groups = self.map.iter().flat_map(|map| &map.groups);
        groups.filter(|(_, it)| !it.cuts.is_empty()).map(|(&shard, _)| shard).collect()
    }

    /// Whether this shard may have lost a restore's claim, while the other shards are shut.
    pub fn may_have_lost_claim(&self, shard: GroupId) -> bool {
        self.map.as_ref().is_some_and(|map| {
            map.is_shut_for_restore()
                && map.groups.get(&shard).is_some_and(|it| !it.cuts.is_empty())
        })
    }

    pub fn nodes_of(&self, group: GroupId) -> Vec<NodeId> {
        self.map.as_ref().map_or_else(Vec::new, |map| map.nodes_of(group))
    }
}
