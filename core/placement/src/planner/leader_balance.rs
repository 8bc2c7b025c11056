//! Leader balancing: which replica each group should prefer as its leader.
//!
//! A preference leaves a node that is down, leaving or slow at once. Otherwise it moves only into a zone
//! that should lead, or to even out the load, by the shards' [weights](super::weights). Such moves are made
//! one at a time for each node, and never while the cluster is working off the backlog of a failure.
//!
//! Hot shards are spread as if there were no others, and the others then fill the room that is left. If
//! a node stays overloaded and none of a shard's followers can relieve it, the shard gets a replica on a
//! node that can. Every move leaves a lower [`Level`] than it found, so the moves come to an end.

use std::{collections::VecDeque, iter};

use tallyport_model::{
    GroupId, HashMap, HashSet, Instant, NodeId, ReplicaId, coverage, event::Event,
    placement::ShardMap,
};

use super::{
    cluster_load::{ClusterLoad, HOT, NodeLoad},
    map_store::MapStore,
    moves::{other_failure_domains, start_move},
    rebalance::{balance_stride, steady_nodes_with_space},
};
use crate::successors;

/// How many workers a search for a chain of transfers may visit.
const CHAIN_SEARCH: usize = 16;
/// A node must be overloaded for this many times `rebalance_delay` before any data is copied for it.
const OVERLOAD_DELAYS: u32 = 3;

type Transfer = (GroupId, ReplicaId);
/// The shards that each node is meant to lead.
type LedShards = HashMap<NodeId, Vec<GroupId>>;

/// How bad a place is for a shard's leader. The fields compare in order. Loads are in thousandths of a weight.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Level {
    is_in_wrong_zone: bool,
    /// By how much `average` is over the limit.
    overload: u32,
    /// The load on the worker that would run the shard.
    worker: u32,
    /// The load on the node's average worker.
    average: u32,
}

/// The load that a worker should have, in thousandths of a weight.
#[derive(Clone, Copy)]
struct Share {
    fair: u32,
    /// A node whose average worker has more is overloaded.
    limit: u32,
    /// A smaller difference is left alone, since weights are only estimates.
    least_gap: u32,
}

impl Share {
    fn of(cluster_load: &ClusterLoad) -> Share {
        let nodes = || cluster_load.node_loads.iter();
        let fit = || nodes().filter(|node_load| node_load.is_available && !node_load.slow);
        let has_leader_zone = fit().any(|node_load| node_load.failure_domain.may_lead);
        let leading = fit().filter(|it| it.failure_domain.may_lead == has_leader_zone);
        let workers: usize = leading.map(|node_load| node_load.leaders.workers()).sum();
        let weight: usize = nodes().map(|node_load| node_load.leaders.total()).sum();
        let fair = (weight * 1000 / workers.max(1)) as u32;
        match cluster_load.is_traffic_uneven {
            true => Share { fair, limit: fair + fair / 4, least_gap: fair / 4 },
            false => Share { fair, limit: u32::MAX, least_gap: 0 },
        }
    }
}

/// What leader balancing remembers between rounds.
#[derive(Default)]
pub(super) struct LeaderBalance {
    /// Since when each overloaded node has been so.
    overloaded_since: HashMap<NodeId, Instant>,
}

impl LeaderBalance {
    /// Returns the groups whose preference it changed. It moves no replica unless `may_copy`.
    pub fn choose(
        &mut self,
        cluster_load: &mut ClusterLoad,
        map_store: &mut MapStore,
        may_copy: bool,
    ) -> Vec<GroupId> {
        let groups: Vec<GroupId> = map_store.draft().groups.keys().copied().collect();
        let mut led = LedShards::default();
        for &group in groups.iter().filter(|&&group| group != GroupId::MAP) {
            led.entry(preferred(map_store.draft(), group).node()).or_default().push(group);
        }
        let (share, now) = (Share::of(cluster_load), cluster_load.now);
        let overloaded = cluster_load.node_loads.iter().filter(|node_load| {
            cluster_load.is_traffic_uneven && node_load.leaders.average() > share.limit
        });
        let since = |node| (node, self.overloaded_since.get(&node).copied().unwrap_or(now));
        self.overloaded_since = overloaded.map(|node_load| since(node_load.node)).collect();
        let overload_delay = cluster_load.liveness.tuning.rebalance_delay * OVERLOAD_DELAYS;

        let has_recent_failure = cluster_load.has_just_lost_a_node();
        let mut searches = if may_copy { balance_stride(cluster_load) } else { 0 };
        let (mut involved, mut changed) = (HashSet::default(), Vec::new());
        // Single transfers come first, since they may make a chain or a copy needless.
        let passes = [false, true].map(|is_second| groups.iter().map(move |&it| (it, is_second)));
        for (group, is_second_pass) in passes.into_iter().flatten() {
            let map = map_store.draft();
            let search = Search { cluster_load, map, share, involved: &involved };
            let from = preferred(map, group);
            let is_unfit =
                cluster_load.is_unfit(group, from) || cluster_load.node_load(from.node()).slow;
            let overloaded_for = self.overloaded_since.get(&from.node()).map(|&since| now - since);
            let transfers = if is_unfit {
                Vec::from_iter(search.successor(group))
            } else if group == GroupId::MAP || has_recent_failure || involved.contains(&from.node())
            {
                continue;
            } else if !is_second_pass {
                Vec::from_iter(search.improvement(group))
            } else if let Some(chain) = search.chain(group, &led) {
                chain
            } else if overloaded_for >= Some(overload_delay)
                && let Some((replaced, to)) = search.relief(group, &mut searches)
            {
                coverage::reached("placement: a replica moves to relieve a leader");
                start_move(cluster_load, map_store, group, from.node(), Some(replaced), to);
                Vec::from_iter(
                    map_store.draft().groups[&group].replica_on(to).map(|it| (group, it)),
                )
            } else {
                continue;
            };
            for (moved, to) in transfers {
                coverage::reached("placement: a leader moves");
                let from = if moved == group { from } else { preferred(map_store.draft(), moved) };
                let reason = cluster_load.reason_to_move(moved, from);
                cluster_load.events.push(Event::PreferredLeaderChanged {
                    group: moved,
                    from: from.node(),
                    to: to.node(),
                    reason,
                });
                involved.extend([from.node(), to.node()]);
                changed.push(moved);
                cluster_load.edit(map_store, moved, |it| it.target.sort_by_key(|&it| it != to));
            }
        }
        changed
    }
}

/// Names better successors, now that leaders, replicas or weights may have changed.
pub(super) fn name_successors(cluster_load: &ClusterLoad, map_store: &mut MapStore) {
    let weight = |group| cluster_load.liveness.weight(group);
    let may_lead = |node| cluster_load.node_load(node).failure_domain.may_lead;
    for (group, successor) in successors::improvements(map_store.draft(), weight, may_lead) {
        map_store.edit_group(group, |it| successors::name(&mut it.target, successor));
    }
}

fn preferred(map: &ShardMap, group: GroupId) -> ReplicaId {
    map.groups[&group].target[0]
}

fn worker(cluster_load: &ClusterLoad, group: GroupId, replica: ReplicaId) -> (NodeId, usize) {
    (replica.node(), cluster_load.node_load(replica.node()).leaders.worker(group))
}

/// A search for a better place for one group's leader.
struct Search<'a> {
    cluster_load: &'a ClusterLoad<'a>,
    map: &'a ShardMap,
    share: Share,
    /// The nodes that have gained or lost a leader in this round.
    involved: &'a HashSet<NodeId>,
}

impl Search<'_> {
    /// The node's level if it led the group, which it may do already.
    fn level(&self, group: GroupId, node: NodeId) -> Level {
        let node_load = self.cluster_load.node_load(node);
        let weight = self.cluster_load.liveness.weight(group);
        let loads = if weight >= HOT { &node_load.hot_leaders } else { &node_load.leaders };
        let leads = preferred(self.map, group).node() == node;
        let (worker, average) = loads.with(group, if leads { 0 } else { weight });
        Level {
            is_in_wrong_zone: !node_load.failure_domain.may_lead,
            overload: average.saturating_sub(self.share.limit),
            worker: worker * 1000,
            average,
        }
    }

    /// Whether the node is a better place for the group than one with this level, by enough to matter.
    fn is_better(&self, group: GroupId, node: NodeId, here: Level) -> bool {
        let there = self.level(group, node);
        let weight = self.cluster_load.liveness.weight(group) * 1000;
        let workers = self.cluster_load.node_load(node).leaders.workers() as u32;
        let gap = (here.worker + weight).saturating_sub(there.worker);
        let gap = gap.max((here.average + weight / workers).saturating_sub(there.average));
        there < here
            && (gap >= self.share.least_gap || there.is_in_wrong_zone != here.is_in_wrong_zone)
    }

    /// The replicas that could take over now.
    fn eligible_leaders(&self, group: GroupId) -> impl Iterator<Item = ReplicaId> {
        let leading = self.cluster_load.state(group).map(|state| &state.leading);
        self.map.groups[&group].target[1..].iter().copied().filter(move |replica| {
            let node_load = self.cluster_load.node_load(replica.node());
            node_load.is_available
                && !node_load.slow
                && node_load.full_for.is_none()
                && leading.is_some_and(|it| {
                    it.membership.voters.contains(replica) && it.caught_up.contains(replica)
                })
        })
    }

    fn is_free(&self, node_load: &NodeLoad) -> bool {
        node_load.is_steady && !self.involved.contains(&node_load.node)
    }

    /// The eligible replicas that may be asked to lead merely for balance.
    fn balance_candidates(&self, group: GroupId) -> impl Iterator<Item = ReplicaId> {
        let is_stable = self.cluster_load.is_stable(group, &self.map.groups[&group]);
        self.eligible_leaders(group)
            .filter(move |it| is_stable && self.is_free(self.cluster_load.node_load(it.node())))
    }

    /// A replica that has taken over already keeps the leadership, which saves a second election. Otherwise
    /// it goes to the next in line, which a leader that is stopping has begun to warm up.
    fn successor(&self, group: GroupId) -> Option<Transfer> {
        let leader = self.cluster_load.state(group)?.leader;
        Some((group, self.eligible_leaders(group).min_by_key(|replica| replica.node() != leader)?))
    }

    /// The one transfer that would do most good, if any would.
    fn improvement(&self, group: GroupId) -> Option<Transfer> {
        let best = self.balance_candidates(group).min_by_key(|it| self.level(group, it.node()))?;
        let here = self.level(group, preferred(self.map, group).node());
        self.is_better(group, best.node(), here).then_some((group, best))
    }

    /// A worker or a node with too much may share no shard with one that has too little. Then it hands a shard to
    /// a third, which hands on another of the same weight, and so on.
    fn chain(&self, first: GroupId, led: &LedShards) -> Option<Vec<Transfer>> {
        let liveness = self.cluster_load.liveness;
        let (start, weight) = (preferred(self.map, first), liveness.weight(first));
        let here = self.level(first, start.node());
        let leaders = &self.cluster_load.node_load(start.node()).leaders;
        let most = |workers: usize| {
            ((self.share.fair + self.share.least_gap) * workers as u32)
                .next_multiple_of(weight * 1000)
        };
        let has_too_much =
            here.worker > most(1) || leaders.total() as u32 * 1000 > most(leaders.workers());
        if weight >= HOT || !has_too_much {
            return None;
        }
        let mut visited = vec![worker(self.cluster_load, first, start)];
        // The transfers so far, and a shard that the last receiver could hand on.
        let mut queue = VecDeque::from([(Vec::new(), first)]);
        while let Some((transfers, group)) = queue.pop_front() {
            for to in self.balance_candidates(group) {
                let (receiver, there) =
                    (worker(self.cluster_load, group, to), self.level(group, to.node()));
                if visited.len() >= CHAIN_SEARCH {
                    return None;
                }
                if visited.contains(&receiver) || there.is_in_wrong_zone != here.is_in_wrong_zone {
                    continue;
                }
                visited.push(receiver);
                let transfers: Vec<_> =
                    transfers.iter().copied().chain(iter::once((group, to))).collect();
                if there.worker <= here.worker && self.is_better(group, to.node(), here) {
                    return Some(transfers);
                }
                // Handing on must leave the receiver's workers no less even than they were.
                let onward = led.get(&to.node()).into_iter().flatten().filter(|&&next| {
                    liveness.weight(next) == weight
                        && transfers.iter().all(|&(moved, _)| {
                            worker(self.cluster_load, moved, preferred(self.map, moved))
                                != worker(self.cluster_load, next, to)
                        })
                        && (worker(self.cluster_load, next, to) == receiver
                            || self.level(next, to.node()).worker >= there.worker)
                });
                queue.extend(onward.map(|&next| (transfers.clone(), next)));
            }
        }
        None
    }

    /// A node that could relieve the group's leader if it had a replica, and the replica that it would
    /// replace. Looking at every node uses up one of `searches`.
    fn relief(&self, group: GroupId, searches: &mut usize) -> Option<(ReplicaId, NodeId)> {
        let (cluster_load, assignment) = (self.cluster_load, &self.map.groups[&group]);
        let leader = cluster_load.node_load(assignment.target[0].node());
        let (here, weight) = (self.level(group, leader.node), cluster_load.liveness.weight(group));
        let is_alone = weight >= HOT && leader.hot_leaders.total() == weight as usize;
        let is_busy = |it: &NodeLoad| it.copies >= cluster_load.liveness.tuning.moves_per_node;
        let is_settled = cluster_load.is_stable(group, assignment)
            && assignment.target.iter().all(|it| self.is_free(cluster_load.node_load(it.node())));
        if here.overload == 0 || is_alone || is_busy(leader) || !is_settled {
            return None;
        }
        *searches = searches.checked_sub(1)?;
        let options = assignment.target.iter().filter_map(|&replaced| {
            let others = other_failure_domains(cluster_load, assignment, Some(replaced));
            let overlaps = cluster_load.node_load(replaced.node()).failure_domain.overlaps(&others);
            let nodes = steady_nodes_with_space(cluster_load, group, assignment, replaced)
                .filter(|it| self.is_free(it) && !is_busy(it))
                .filter(|it| it.failure_domain.overlaps(&others) <= overlaps);
            // A copy is not worth a small gain.
            let levels = nodes.map(|it| (self.level(group, it.node), it));
            let better = levels.filter(|(there, _)| {
                *there < here && there.average + self.share.least_gap / 2 <= here.average
            });
            let costs = better.map(|(there, it)| {
                let is_stray = self.map.cells().is_stray(group, it.node);
                ((there, is_stray, it.leaders.average(), replaced.node() == leader.node), it.node)
            });
            costs.min().map(|(cost, node)| (cost, replaced, node))
        });
        options.min().map(|(_, replaced, node)| (replaced, node))
    }
}
