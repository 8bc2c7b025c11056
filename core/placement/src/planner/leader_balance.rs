//! Leader balancing: which replica each group should prefer as its leader.
//!
//! A preference leaves a node that is down, leaving or slow at once. Otherwise it moves only into a zone
//! that should lead, or so that every worker leads as many shards. Such moves are made one at a time for
//! each node, never while the cluster is working off the backlog of a failure, and only as far as
//! [relief](super::relief) allows. Every move leaves a lower [`Level`] than it found, so the moves come to an end.

use std::{collections::VecDeque, iter};

use tallyport_model::{
    GroupId, HashMap, HashSet, NodeId, ReplicaId, event::MoveReason, placement::ShardMap,
};

use super::{
    cluster_load::ClusterLoad, map_store::MapStore, moves::prefer_leader, relief::Relief,
    room::Room,
};
use crate::{limits::leader_balance::CHAIN_SEARCH, successors};

type Transfer = (GroupId, ReplicaId);
/// The shards that each node is meant to lead.
type LedShards = HashMap<NodeId, Vec<GroupId>>;

/// How bad a place is for a shard's leader. The fields compare in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Level {
    is_in_wrong_zone: bool,
    /// The leaders on the worker that would run the shard.
    worker: u32,
    /// The leaders on the node's average worker, in thousandths.
    average: u32,
}

/// How many shards a worker should lead, in thousandths.
fn fair_share(cluster_load: &ClusterLoad) -> u32 {
    let nodes = || cluster_load.node_loads.iter();
    let fit = || nodes().filter(|node_load| node_load.is_available && !node_load.slow);
    let has_leader_zone = fit().any(|node_load| node_load.failure_domain.may_lead);
    let leading = fit().filter(|it| it.failure_domain.may_lead == has_leader_zone);
    let workers: usize = leading.map(|node_load| node_load.leaders.workers()).sum();
    let leaders: usize = nodes().map(|node_load| node_load.leaders.total()).sum();
    (leaders * 1000 / workers.max(1)) as u32
}

/// Changes the preferences that have a better place.
pub(super) fn choose(
    cluster_load: &mut ClusterLoad,
    room: &mut Room,
    map_store: &mut MapStore,
    relief: &mut Relief,
) {
    let groups: Vec<GroupId> = map_store.draft().groups.keys().copied().collect();
    let mut led = LedShards::default();
    for &group in groups.iter().filter(|&&group| group != GroupId::MAP) {
        led.entry(preferred(map_store.draft(), group).node()).or_default().push(group);
    }
    let (fair, has_recent_failure) =
        (fair_share(cluster_load), cluster_load.has_just_lost_a_node());
    let mut involved = HashSet::default();
    // Single transfers come first, since they may make a chain needless.
    let passes = [false, true].map(|is_second| groups.iter().map(move |&it| (it, is_second)));
    for (group, is_second_pass) in passes.into_iter().flatten() {
        let map = map_store.draft();
        let search = Search { cluster_load, map, room, relief, fair, involved: &involved };
        let from = preferred(map, group);
        let is_slow = cluster_load.node_load(from.node()).slow;
        let is_unfit = cluster_load.is_unfit(group, from);
        let is_taken_over = relief.is_taken_over(cluster_load, map, group);
        let is_eviction = group != GroupId::MAP && !is_unfit && (is_slow || is_taken_over);
        let transfers = if is_slow || is_unfit || is_taken_over {
            Vec::from_iter(search.successor(group))
        } else if group == GroupId::MAP || has_recent_failure || involved.contains(&from.node()) {
            continue;
        } else if !is_second_pass {
            Vec::from_iter(search.improvement(group))
        } else {
            search.chain(group, &led).unwrap_or_default()
        };
        for (moved, to) in transfers {
            let from = preferred(map_store.draft(), moved);
            let mut reason = cluster_load.reason_to_move(moved, from);
            if is_eviction {
                relief.note_eviction(cluster_load, room, moved, from.node(), to);
                reason = MoveReason::NodeSlow;
            }
            involved.extend([from.node(), to.node()]);
            if moved != GroupId::MAP {
                let [from, to] = [from, to].map(|it| cluster_load.worker(moved, it.node()));
                room.transfer(moved, from, to);
            }
            prefer_leader(cluster_load, map_store, moved, from.node(), to, reason);
        }
    }
}

/// Names better successors, now that leaders or replicas may have changed.
pub(super) fn name_successors(cluster_load: &ClusterLoad, map_store: &mut MapStore) {
    let may_lead = |node| cluster_load.node_load(node).failure_domain.may_lead;
    for (group, successor) in successors::improvements(map_store.draft(), may_lead) {
        map_store.edit_group(group, |it| successors::name(&mut it.target, successor));
    }
}

fn preferred(map: &ShardMap, group: GroupId) -> ReplicaId {
    map.groups[&group].target[0]
}

/// A search for a better place for one group's leader.
struct Search<'a> {
    cluster_load: &'a ClusterLoad<'a>,
    map: &'a ShardMap,
    room: &'a Room<'a>,
    relief: &'a Relief,
    fair: u32,
    /// The nodes that have gained or lost a leader in this round.
    involved: &'a HashSet<NodeId>,
}

impl Search<'_> {
    /// The node's level if it led the group, which it may do already.
    fn level(&self, group: GroupId, node: NodeId) -> Level {
        let node_load = self.cluster_load.node_load(node);
        let leads = preferred(self.map, group).node() == node;
        let (worker, average) = node_load.leaders.with(group, u32::from(!leads));
        Level { is_in_wrong_zone: !node_load.failure_domain.may_lead, worker, average }
    }

    /// The eligible replicas that may be asked to lead merely for balance.
    fn balance_candidates(&self, group: GroupId) -> impl Iterator<Item = ReplicaId> {
        let (cluster_load, assignment) = (self.cluster_load, &self.map.groups[&group]);
        let may_move =
            cluster_load.is_stable(group, assignment) && !cluster_load.homes.contains_key(&group);
        cluster_load.eligible_leaders(group, assignment).filter(move |to| {
            let nodes = [assignment.target[0].node(), to.node()];
            may_move
                && cluster_load.node_load(to.node()).is_steady
                && !self.involved.contains(&to.node())
                && self.relief.may_take(cluster_load, self.room, group, nodes)
        })
    }

    /// A replica that has taken over already keeps the leadership, which saves a second election. Otherwise
    /// it goes to the next in line, which a leader that is stopping has begun to warm up.
    fn successor(&self, group: GroupId) -> Option<Transfer> {
        let leader = self.cluster_load.state(group)?.leader;
        let eligible = self.cluster_load.eligible_leaders(group, &self.map.groups[&group]);
        Some((group, eligible.min_by_key(|replica| replica.node() != leader)?))
    }

    /// The one transfer that would do most good, if any would.
    fn improvement(&self, group: GroupId) -> Option<Transfer> {
        let best = self.balance_candidates(group).min_by_key(|it| self.level(group, it.node()))?;
        let here = self.level(group, preferred(self.map, group).node());
        (self.level(group, best.node()) < here).then_some((group, best))
    }

    /// A worker or a node with too much may share no shard with one that has too little. Then it hands a shard to
    /// a third, which hands on another, and so on.
    fn chain(&self, first: GroupId, led: &LedShards) -> Option<Vec<Transfer>> {
        let start = preferred(self.map, first);
        let here = self.level(first, start.node());
        let leaders = &self.cluster_load.node_load(start.node()).leaders;
        let most = |workers: usize| (self.fair * workers as u32).div_ceil(1000);
        if here.worker <= most(1) && leaders.total() as u32 <= most(leaders.workers()) {
            return None;
        }
        let worker = |group, replica: ReplicaId| self.cluster_load.worker(group, replica.node());
        let mut visited = vec![worker(first, start)];
        // The transfers so far, and a shard that the last receiver could hand on.
        let mut queue = VecDeque::from([(Vec::new(), first)]);
        while let Some((transfers, group)) = queue.pop_front() {
            for to in self.balance_candidates(group) {
                let (receiver, there) = (worker(group, to), self.level(group, to.node()));
                if visited.len() >= CHAIN_SEARCH {
                    return None;
                }
                if visited.contains(&receiver) || there.is_in_wrong_zone != here.is_in_wrong_zone {
                    continue;
                }
                visited.push(receiver);
                let transfers: Vec<_> =
                    transfers.iter().copied().chain(iter::once((group, to))).collect();
                if there < here {
                    return Some(transfers);
                }
                // Handing on must leave the receiver's workers no less even than they were.
                let onward = led.get(&to.node()).into_iter().flatten().filter(|&&next| {
                    transfers.iter().all(|&(moved, _)| {
                        worker(moved, preferred(self.map, moved)) != worker(next, to)
                    }) && (worker(next, to) == receiver
                        || self.level(next, to.node()).worker >= there.worker)
                });
                queue.extend(onward.map(|&next| (transfers.clone(), next)));
            }
        }
        None
    }
}
