//! Which shards split, and how the map records a [split](tallyport_model::split).
//!
//! A new shard begins on its parent's nodes, so its rows need not cross the network twice, and it is as
//! well spread over zones as the parent. The planner then balances it like any other.

use std::collections::BTreeMap;

use tallyport_model::{
    GroupId, Instant, ReplicaId, Slot, SlotMap, Split, coverage,
    event::{Event, SplitReason},
    placement::{Assignment, PendingSplit, Property, Role, ShardMap},
};

use super::Planner;
use crate::{
    Effect,
    limits::planner_splits::{
        BUSY_FOR, BUSY_FOR_WITH_FEW_NODES, FEW_NODES, MAX_BYTES_PER_NODE, MAX_PENDING,
        MAX_PENDING_PER_NODE, MAX_SHARDS, MAX_SURPLUS, MIN_BUSY_RATE, SIZE_SETTLES_IN,
    },
    outbox::Outbox,
};

/// What the planner remembers about shards that may need a split.
#[derive(Default)]
pub(super) struct SplitWatch {
    busy_since: BTreeMap<GroupId, Instant>,
    split_at: BTreeMap<GroupId, Instant>,
}

impl Planner {
    /// Records each split whose new shard has been heard to serve, which lets the next one be cut.
    pub(super) fn finish_splits(&mut self, now: Instant) {
        while let Some((child, pending)) = { self.map_store.draft().pending_splits().next() }
            && self.liveness.group(child, now).is_some_and(|it| it.leading.split.shards > child.0)
        {
            self.split_watch.split_at.insert(pending.split.parent, now);
            let mut splits = self.map_store.draft().splits().clone();
            splits.done.push(splits.pending.remove(0).split);
            self.map_store.set_property(Property::Splits(splits));
            self.plan_soon(now);
        }
    }

    /// Begins the split that an operator has asked for, unless its shard is not ready.
    pub(super) fn split_at(&mut self, at: Slot, now: Instant, out: &mut Outbox) {
        let slots = self.map_store.draft().slots();
        let parent = slots.owner(at);
        if slots.range(parent).is_some_and(|range| range.can_split_at(at)) {
            self.begin_split(Split { parent, at }, SplitReason::Operator, now, out);
        }
    }

    /// Splits the shards that are too busy or too large, and then the widest if there are too few.
    pub(super) fn plan_splits(&mut self, now: Instant, out: &mut Outbox) {
        if !self.tuning.splits_automatically || self.map_store.draft().maintenance().is_some() {
            return;
        }
        let slots = self.map_store.draft().slots();
        for split in self.busy_shards(&slots, now) {
            self.begin_split(split, SplitReason::TooBusy, now, out);
        }
        let halve = |parent| Some(Split { parent, at: slots.range(parent)?.middle()? });
        self.split_watch.split_at.retain(|_, at| now - *at < SIZE_SETTLES_IN);
        for shard in slots.shards() {
            // mutant: split_by_keys
            if self.liveness.key_size(shard) > self.tuning.max_shard_bytes
                && !self.split_watch.split_at.contains_key(&shard)
                && let Some(split) = halve(shard)
            {
                self.begin_split(split, SplitReason::TooLarge, now, out);
            }
        }
        let map = self.map_store.draft();
        let missing = self.shards_wanted(now).saturating_sub(planned_shards(map));
        if missing > 0 && has_outgrown_its_shards(map) {
            let planned = map.slots_with(u16::MAX);
            let mut widest: Vec<_> = planned.ranges().collect();
            widest.sort_by_key(|&(shard, range)| {
                (std::cmp::Reverse(range.last.0 - range.first.0), shard)
            });
            for split in widest.into_iter().take(missing).filter_map(|(shard, _)| halve(shard)) {
                self.begin_split(split, SplitReason::TooFew, now, out);
            }
        }
    }

    /// One for each worker thread, and two for each node, of those that have been up for a while.
    fn shards_wanted(&self, now: Instant) -> usize {
        let map = self.map_store.draft();
        let uptime = |node| self.liveness.node(node).uptime(now, &self.tuning);
        let steady = map
            .with_role(Role::Active)
            .filter(|&it| uptime(it) >= Some(self.tuning.rebalance_delay));
        steady.map(|node| usize::from(map.members[&node].profile.workers).max(2)).sum()
    }

    /// The shards that have long had twice the mean load, and over half of what one node should lead.
    fn busy_shards(&mut self, slots: &SlotMap, now: Instant) -> Vec<Split> {
        let map = self.map_store.draft();
        let nodes = map.with_role(Role::Active).count().max(1) as u64;
        let states = || slots.shards().filter_map(|it| Some((it, self.liveness.group(it, now)?)));
        let total: u64 = states().map(|(_, state)| state.rate()).sum();
        let limit = (2 * total / u64::from(map.shards)).max(total / nodes / 2).max(MIN_BUSY_RATE);
        let most = MAX_SURPLUS * self.shards_wanted(now).max(slots.formed_with().into());
        let busy = states().filter(|(shard, state)| {
            state.rate() > limit && planned_shards(map) < most && !is_splitting(map, *shard)
        });
        let busy = busy
            .filter_map(|(parent, it)| Some(Split { parent, at: it.leading.split.load_median? }));
        let mut busy: Vec<_> = busy.collect();
        let patience = if nodes > FEW_NODES as u64 { BUSY_FOR } else { BUSY_FOR_WITH_FEW_NODES };
        let since = &mut self.split_watch.busy_since;
        since.retain(|shard, _| busy.iter().any(|it| it.parent == *shard));
        busy.retain(|split| {
            now - *since.entry(split.parent).or_insert(now) >= patience
                && slots.range(split.parent).is_some_and(|range| range.can_split_at(split.at))
        });
        busy
    }

    fn begin_split(&mut self, split: Split, reason: SplitReason, now: Instant, out: &mut Outbox) {
        let map = self.map_store.draft();
        let is_capped = reason != SplitReason::Operator && planned_shards(map) >= MAX_SHARDS;
        if is_capped || !self.can_split(split.parent, now) {
            return;
        }
        if reason != SplitReason::Operator {
            coverage::reached("split: the planner begins one by itself");
        }
        let (child, parent) = (GroupId(planned_shards(map) as u16), &map.groups[&split.parent]);
        let target: Vec<_> = parent.target.iter().map(|it| ReplicaId::new(it.node(), 0)).collect();
        let founders = target.iter().map(|it| self.liveness.node(it.node()).evidence).collect();
        let mut splits = map.splits().clone();
        splits.pending.push(PendingSplit { split, generation: parent.generation, founders });
        self.map_store.add_group(child, Assignment::founded_by(target));
        self.map_store.set_property(Property::Splits(splits));
        let (parent, at) = (split.parent, split.at.0);
        out.effects.push(Effect::Event(Event::SplitBegan { parent, at, reason }));
    }

    /// Whether the shard is whole and at rest, on nodes that can take a copy of all of it.
    fn can_split(&self, shard: GroupId, now: Instant) -> bool {
        let map = self.map_store.draft();
        let (assignment, pending) = (&map.groups[&shard], &map.splits().pending);
        let Some(state) = self.liveness.group(shard, now) else { return false };
        let has_room = |replica: &ReplicaId| {
            let (id, node) = (replica.node(), self.liveness.node(replica.node()));
            let others = map
                .pending_splits()
                .filter(|(child, _)| map.groups[child].replica_on(id).is_some());
            let sizes: Vec<_> =
                others.map(|(_, it)| self.liveness.size(it.split.parent, now)).collect();
            let bytes = sizes
                .iter()
                .fold(self.liveness.size(shard, now), |sum, it| sum.saturating_add(*it));
            state.leading.caught_up.contains(replica)
                && self.liveness.is_reporting(id, now)
                && self.liveness.is_sound(shard, *replica)
                && map.members[&id].role == Role::Active
                && !node.draining
                && !node.disk_hangs
                && node.full_since.is_none()
                && node.disk_usage.as_ref().is_none_or(|usage| bytes <= usage.room)
                && (sizes.is_empty()
                    || sizes.len() < MAX_PENDING_PER_NODE && bytes <= MAX_BYTES_PER_NODE)
        };
        pending.len() < MAX_PENDING
            && !is_splitting(map, shard)
            && assignment.rebuild.is_none()
            && assignment.leaving.is_empty()
            && assignment.is_met_by(&state.leading.membership)
            && assignment.target.len() >= assignment.replicas_needed()
            && assignment.target.iter().all(has_room)
    }
}

fn planned_shards(map: &ShardMap) -> usize {
    map.planned_shards().into()
}

fn is_splitting(map: &ShardMap, shard: GroupId) -> bool {
    map.splits().pending.iter().any(|it| it.split.parent == shard)
}

/// A number of shards that an operator chose stands until the cluster has more than doubled.
fn has_outgrown_its_shards(map: &ShardMap) -> bool {
    let chosen_for = map.properties.find(|property| match property {
        Property::ShardsChosenFor(nodes) => Some(usize::from(*nodes)),
        _ => None,
    });
    map.with_role(Role::Active).count() > FEW_NODES.max(2 * chosen_for.unwrap_or(0))
}
