//! An operator, or the planner by itself, who splits shards while the storms last, and what the checks must know of that.

use std::{collections::BTreeMap, sync::Arc};

use tallyport_model::{
    GroupId, Slot, SlotMap, Timestamp, disk::DiskUsage, placement::AdminRequest,
};
use tallyport_node::Input;

use crate::{
    cluster::Cluster,
    fault_kinds::Repair,
    machine::Machine,
    network::Kind,
    rng::{Time, seconds},
    run::{Action, Run},
    trace::say,
};

/// Each further shard makes a run slower.
const MAX_SPLITS: usize = 6;

/// Which shard has held each key, and when.
#[derive(Debug, Default)]
pub struct Owners {
    /// The division once every split that has begun is cut.
    pub planned: SlotMap,
    /// For each new shard, the timestamp of its cut in a committed log.
    cuts: BTreeMap<GroupId, Timestamp>,
    /// When each cut first reached any log.
    logged: BTreeMap<(GroupId, Timestamp), Time>,
}

impl Owners {
    pub fn even(shards: u16) -> Owners {
        Owners { planned: SlotMap::even(shards), ..Owners::default() }
    }

    pub fn saw_cut(&mut self, cut: (GroupId, Timestamp), is_committed: bool, now: Time) {
        self.logged.entry(cut).or_insert(now);
        self.cuts.extend(is_committed.then_some(cut));
    }

    /// Whether any cut has reached any log.
    #[cfg(test)]
    pub fn has_logged_a_cut(&self) -> bool {
        !self.logged.is_empty()
    }

    /// Each shard that a committed cut has given the key to, the latest first, and when that was logged.
    pub fn moves(&self, key: &[u8]) -> impl Iterator<Item = (GroupId, Time)> {
        self.ever(key).filter_map(|it| Some((it, self.logged[&(it, *self.cuts.get(&it)?)])))
    }

    /// The shard that holds the key, and each that has given it away since then.
    pub fn since(&self, key: &[u8], then: Time) -> Vec<GroupId> {
        let later = self.moves(key).filter(|&(_, at)| at >= then);
        let parents = later.filter_map(|(child, _)| Some(self.planned.origin(child)?.parent));
        parents.chain([self.now(key)]).collect()
    }

    /// Every shard that has held the key or is to, the latest first.
    fn ever(&self, key: &[u8]) -> impl Iterator<Item = GroupId> {
        self.planned.lineage(self.planned.owner_of_key(key))
    }

    /// The shard that held the key when its leader's clock showed this.
    pub fn at(&self, key: &[u8], at: Timestamp) -> GroupId {
        let has_begun = |shard: &GroupId| {
            self.planned.origin(*shard).is_none()
                || self.cuts.get(shard).is_some_and(|&cut| cut <= at)
        };
        self.ever(key).find(has_begun).expect("the first owner was made by no split")
    }

    pub fn now(&self, key: &[u8]) -> GroupId {
        self.at(key, Timestamp(u64::MAX))
    }
}

impl Cluster {
    /// Which shard owns which slots, by the newest map.
    pub fn slots(&self) -> SlotMap {
        self.history.owners.planned.as_of(self.setup.shards)
    }

    pub fn has_slots(&self, shard: GroupId) -> bool {
        self.slots().shards().any(|it| it == shard)
    }

    pub fn is_splitting(&self) -> bool {
        self.map.as_ref().is_some_and(|map| !map.splits().pending.is_empty())
    }

    pub fn has_room_for_a_split(&self) -> bool {
        let planned = &self.history.owners.planned;
        self.can_check_another_shard()
            && usize::from(planned.shard_count() - planned.formed_with()) < MAX_SPLITS
    }

    /// Some checks write one key on every shard, in a single transaction.
    pub fn can_check_another_shard(&self) -> bool {
        let most = self.setup.max_write_steps().unwrap_or(usize::MAX);
        usize::from(self.history.owners.planned.shard_count()) + MAX_SPLITS / 2 < most
    }

    /// Tells each node how large the shards are, which a simulated disk does not do by itself.
    pub fn report_sizes(&mut self, size: impl Fn(&Machine, GroupId) -> Option<u64>) {
        self.report_sizes_and_keys(size, None);
    }

    /// The same, with how many of each node's bytes are keys.
    pub fn report_sizes_and_keys(
        &mut self,
        size: impl Fn(&Machine, GroupId) -> Option<u64>,
        key_bytes: Option<u64>,
    ) {
        for index in self.running() {
            let machine = &self.machines[index];
            let sizes =
                self.slots().shards().filter_map(|it| Some((it, size(machine, it)?))).collect();
            let usage =
                Arc::new(DiskUsage { room: 1 << 40, sizes, key_bytes, ..DiskUsage::default() });
            let workers = machine.process.as_ref().map_or(0, |it| it.workers());
            (0..workers).for_each(|it| self.post(index, it, Input::DiskUsage(usage.clone())));
        }
    }

    pub fn owner(&self, key: &[u8]) -> GroupId {
        self.slots().owner_of_key(key)
    }
}

impl Run {
    /// Asks some node once for a split, which a storm may well keep from beginning. A fault may then
    /// lie in wait for its copy or its handover.
    pub fn ask_for_split(&mut self) {
        let (running, planned) = (self.cluster.running(), &self.cluster.history.owners.planned);
        if running.is_empty() || !self.cluster.has_room_for_a_split() {
            return;
        }
        let ranges: Vec<_> = planned.ranges().map(|(_, range)| range).collect();
        let middle = self.rng.pick(&ranges).middle().unwrap_or(Slot(1));
        let edges = self.workload.slots().flat_map(|slot| [slot, Slot(slot.0 + 1)]);
        let edge = self.rng.pick(&edges.chain([middle]).collect::<Vec<_>>());
        let at = self.rng.pick(&[middle, edge]);
        let parent = planned.owner(at);
        // A single fault is aimed at shards that must stay as they are, so this must end within the storm.
        if self.cluster.now + seconds(3) < self.storm_until && self.rng.chance(0.4) {
            let size = self.cluster.setup.tuning.placement.max_shard_bytes + 1;
            self.cluster.report_sizes(|_, shard| (shard == parent).then_some(size));
            self.schedule(seconds(1), Action::Repair(Repair::Sizes));
        } else {
            self.cluster.admin(self.rng.pick(&running), AdminRequest::Split(at));
        }
        if self.cluster.now >= self.storm_until || self.faults.is_empty() {
            return;
        }
        if self.rng.chance(0.5) {
            self.triggered_fault = Some(self.rng.pick(&self.faults));
            self.cluster.trigger =
                Some(self.rng.pick(&[Kind::SplitCopy, Kind::Handover, Kind::Handover]));
        } else if self.cluster.setup.features.faults {
            self.hide_split_of(parent);
        }
    }

    /// Any message tells of a cut, but only to a node whose map has the split. So a node that has no part in it
    /// gets no map for a while, and no `Resolve`, so that its shards must ask their anchors.
    fn hide_split_of(&mut self, parent: GroupId) {
        let holders = self.cluster.map.iter().flat_map(|map| map.nodes_of(parent));
        let holders: Vec<_> = holders.map(|node| self.cluster.home(node)).collect();
        let mut leaders = self.cluster.leaders().into_values().map(|(machine, _)| machine);
        if let Some(outsider) = leaders.find(|it| !holders.contains(it)) {
            say!(self.cluster, "== m{outsider} gets no maps");
            let kinds = [Kind::Placement, Kind::Resolve];
            self.cluster.network.blocked.extend(kinds.map(|kind| (outsider, kind)));
            self.schedule(seconds(3), Action::Repair(Repair::Unblock(outsider)));
        }
    }
}
