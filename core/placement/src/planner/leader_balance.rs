//! Leader balancing: which replica each group should prefer as its leader.
//!
//! A preference leaves a node that is down, leaving or slow at once. Otherwise it moves only if
//! that evens out the worker threads, by the shards' weights. Such moves are made one at a time for
//! each node, and never while the cluster is working off the backlog of a failure.

use std::{collections::VecDeque, iter};

use tallyport_model::{
    GroupId, HashMap, HashSet, NodeId, ReplicaId, coverage, event::Event, placement::ShardMap,
};

use super::{cluster_load::ClusterLoad, map_store::MapStore};

/// How many workers a search for a chain of transfers may visit.
const CHAIN_SEARCH: usize = 16;

type Transfer = (GroupId, ReplicaId);
/// The shards that each worker of each node is meant to lead.
type LedShards = HashMap<(NodeId, usize), Vec<GroupId>>;

/// Returns the groups whose preference it changed.
pub(super) fn choose(cluster_load: &mut ClusterLoad, map_store: &mut MapStore) -> Vec<GroupId> {
    let groups: Vec<GroupId> = map_store.draft().groups.keys().copied().collect();
    let mut led = LedShards::default();
    for &group in groups.iter().filter(|&&group| group != GroupId::MAP) {
        let worker = worker(cluster_load, group, preferred(map_store.draft(), group));
        led.entry(worker).or_default().push(group);
    }
    let available = cluster_load
        .node_loads
        .iter()
        .filter(|node_load| node_load.is_available && !node_load.slow);
    let workers: usize = available.map(|node_load| node_load.leaders.workers()).sum();
    let weight: u32 =
        led.values().flatten().map(|&group| cluster_load.liveness.weight(group)).sum();
    let fair_share = weight.div_ceil(workers.max(1) as u32);

    let has_recent_failure = cluster_load.has_just_lost_a_node();
    let (mut involved, mut changed) = (HashSet::default(), Vec::new());
    for group in groups {
        let map = map_store.draft();
        let from = preferred(map, group);
        let transfers = if cluster_load.is_unfit(group, from)
            || cluster_load.node_load(from.node()).slow
        {
            Vec::from_iter(successor(cluster_load, map, group))
        } else if group == GroupId::MAP || has_recent_failure || involved.contains(&from.node()) {
            continue;
        } else if let Some(transfer) = improvement(cluster_load, map, group, &involved) {
            vec![transfer]
        } else if cluster_load.node_load(from.node()).leaders.with(group, 0).0 > fair_share {
            chain(cluster_load, map, group, &led, &involved)
        } else {
            continue;
        };
        for (group, to) in transfers {
            coverage::reached("placement: a leader moves");
            let from = preferred(map_store.draft(), group);
            let reason = cluster_load.reason_to_move(group, from);
            cluster_load.events.push(Event::PreferredLeaderChanged {
                group,
                from: from.node(),
                to: to.node(),
                reason,
            });
            involved.extend([from.node(), to.node()]);
            changed.push(group);
            cluster_load
                .edit(map_store, group, |assignment| assignment.target.sort_by_key(|&it| it != to));
        }
    }
    changed
}

fn preferred(map: &ShardMap, group: GroupId) -> ReplicaId {
    map.groups[&group].target[0]
}

fn worker(cluster_load: &ClusterLoad, group: GroupId, replica: ReplicaId) -> (NodeId, usize) {
    (replica.node(), cluster_load.node_load(replica.node()).leaders.worker(group))
}

/// The replicas that could take over now.
fn eligible_leaders(
    cluster_load: &ClusterLoad,
    map: &ShardMap,
    group: GroupId,
) -> impl Iterator<Item = ReplicaId> {
    let leading = cluster_load.state(group).map(|state| &state.leading);
    map.groups[&group].target[1..].iter().copied().filter(move |replica| {
        let node_load = cluster_load.node_load(replica.node());
        node_load.is_available
            && !node_load.slow
            && node_load.full_for.is_none()
            && leading.is_some_and(|it| {
                it.membership.voters.contains(replica) && it.caught_up.contains(replica)
            })
    })
}

/// The eligible replicas that may be asked to lead merely for balance.
fn balance_candidates(
    cluster_load: &ClusterLoad,
    map: &ShardMap,
    group: GroupId,
    involved: &HashSet<NodeId>,
) -> impl Iterator<Item = ReplicaId> {
    let is_stable = cluster_load.is_stable(group, &map.groups[&group]);
    eligible_leaders(cluster_load, map, group).filter(move |replica| {
        is_stable
            && cluster_load.node_load(replica.node()).is_steady
            && !involved.contains(&replica.node())
    })
}

/// A replica that has taken over already keeps the leadership, which saves a second election.
fn successor(cluster_load: &ClusterLoad, map: &ShardMap, group: GroupId) -> Option<Transfer> {
    let (leader, weight) = (cluster_load.state(group)?.leader, cluster_load.liveness.weight(group));
    let best = eligible_leaders(cluster_load, map, group).min_by_key(|replica| {
        (
            replica.node() != leader,
            cluster_load.node_load(replica.node()).leaders.with(group, weight),
        )
    });
    Some((group, best?))
}

/// The one transfer that would most even out the workers, if any would.
fn improvement(
    cluster_load: &ClusterLoad,
    map: &ShardMap,
    group: GroupId,
    involved: &HashSet<NodeId>,
) -> Option<Transfer> {
    let level = |replica: ReplicaId, added| {
        cluster_load.node_load(replica.node()).leaders.with(group, added)
    };
    let weight = cluster_load.liveness.weight(group);
    let best = balance_candidates(cluster_load, map, group, involved)
        .min_by_key(|&it| level(it, weight))?;
    (level(best, weight) < level(preferred(map, group), 0)).then_some((group, best))
}

/// A worker with too much may share no shard with one that has too little. Then it hands a shard to
/// a third, which hands on another of the same weight, and so on. Empty if no such chain is near.
fn chain(
    cluster_load: &ClusterLoad,
    map: &ShardMap,
    first: GroupId,
    led: &LedShards,
    involved: &HashSet<NodeId>,
) -> Vec<Transfer> {
    let (start, weight) = (preferred(map, first), cluster_load.liveness.weight(first));
    let (here, _) = cluster_load.node_load(start.node()).leaders.with(first, 0);
    let mut visited = vec![worker(cluster_load, first, start)];
    // The transfers so far, and a shard that the last receiver could hand on.
    let mut queue = VecDeque::from([(Vec::new(), first)]);
    while let Some((transfers, group)) = queue.pop_front() {
        for to in balance_candidates(cluster_load, map, group, involved) {
            let receiver = worker(cluster_load, group, to);
            if visited.contains(&receiver) || visited.len() == CHAIN_SEARCH {
                continue;
            }
            visited.push(receiver);
            let transfers: Vec<_> =
                transfers.iter().copied().chain(iter::once((group, to))).collect();
            if cluster_load.node_load(to.node()).leaders.with(group, weight).0 < here {
                return transfers;
            }
            let onward = led.get(&receiver).into_iter().flatten();
            let onward = onward.filter(|&&next| cluster_load.liveness.weight(next) == weight);
            queue.extend(onward.map(|&next| (transfers.clone(), next)));
        }
    }
    Vec::new()
}
