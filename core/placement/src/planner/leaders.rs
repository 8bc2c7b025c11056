//! Which replica each group should prefer as its leader.
//!
//! A preference leaves a node that is down, going or slow at once. Otherwise it moves only if that evens
//! out the worker threads, by the shards' weights, and then one at a time for each node, and never
//! while the cluster is working off the backlog of a failure.

use std::{collections::VecDeque, iter};

use tallyport_model::{
    GroupId, HashMap, HashSet, NodeId, ReplicaId, event::Event, placement::ShardMap, probe,
};

use super::{ledger::Ledger, seating::Seating};

/// How many workers a search for a chain of handovers may visit.
const CHAIN_SEARCH: usize = 16;

type Handover = (GroupId, ReplicaId);
/// The shards that each worker of each node is meant to lead.
type Led = HashMap<(NodeId, usize), Vec<GroupId>>;

/// Returns the groups whose preference it changed.
pub(super) fn choose(seating: &mut Seating, ledger: &mut Ledger) -> Vec<GroupId> {
    let groups: Vec<GroupId> = ledger.draft().groups.keys().copied().collect();
    let mut led = Led::default();
    for &group in groups.iter().filter(|&&group| group != GroupId::MAP) {
        let worker = worker(seating, group, preferred(ledger.draft(), group));
        led.entry(worker).or_default().push(group);
    }
    let open = seating.seats.iter().filter(|seat| seat.open && !seat.slow);
    let workers: usize = open.map(|seat| seat.leaders.workers()).sum();
    let weight: u32 = led.values().flatten().map(|&group| seating.fleet.weight(group)).sum();
    let fair_share = weight.div_ceil(workers.max(1) as u32);

    let is_shaken = seating.has_just_lost_a_node();
    let (mut involved, mut changed) = (HashSet::default(), Vec::new());
    for group in groups {
        let map = ledger.draft();
        let from = preferred(map, group);
        let handovers = if seating.is_unfit(group, from) || seating.seat(from.node()).slow {
            Vec::from_iter(successor(seating, map, group))
        } else if group == GroupId::MAP || is_shaken || involved.contains(&from.node()) {
            continue;
        } else if let Some(handover) = improvement(seating, map, group, &involved) {
            vec![handover]
        } else if seating.seat(from.node()).leaders.with(group, 0).0 > fair_share {
            chain(seating, map, group, &led, &involved)
        } else {
            continue;
        };
        for (group, to) in handovers {
            probe::reached("placement: a leader moves");
            let from = preferred(ledger.draft(), group);
            let reason = seating.reason_to_move(group, from);
            seating.events.push(Event::PreferredLeaderChanged {
                group,
                from: from.node(),
                to: to.node(),
                reason,
            });
            involved.extend([from.node(), to.node()]);
            changed.push(group);
            seating.edit(ledger, group, |assignment| assignment.target.sort_by_key(|&it| it != to));
        }
    }
    changed
}

fn preferred(map: &ShardMap, group: GroupId) -> ReplicaId {
    map.groups[&group].target[0]
}

fn worker(seating: &Seating, group: GroupId, replica: ReplicaId) -> (NodeId, usize) {
    (replica.node(), seating.seat(replica.node()).leaders.worker(group))
}

/// The replicas that could take over now.
fn able(seating: &Seating, map: &ShardMap, group: GroupId) -> impl Iterator<Item = ReplicaId> {
    let leading = seating.state(group).map(|state| &state.leading);
    map.groups[&group].target[1..].iter().copied().filter(move |replica| {
        let seat = seating.seat(replica.node());
        seat.open
            && !seat.slow
            && seat.full_for.is_none()
            && leading.is_some_and(|it| {
                it.membership.voters.contains(replica) && it.caught_up.contains(replica)
            })
    })
}

/// Those of them that may be asked to merely for balance.
fn willing(
    seating: &Seating,
    map: &ShardMap,
    group: GroupId,
    involved: &HashSet<NodeId>,
) -> impl Iterator<Item = ReplicaId> {
    let at_rest = seating.is_at_rest(group, &map.groups[&group]);
    able(seating, map, group).filter(move |replica| {
        at_rest && seating.seat(replica.node()).steady && !involved.contains(&replica.node())
    })
}

/// Whoever has taken over already is left to it: a failure is no time for a second election.
fn successor(seating: &Seating, map: &ShardMap, group: GroupId) -> Option<Handover> {
    let (leader, weight) = (seating.state(group)?.leader, seating.fleet.weight(group));
    let best = able(seating, map, group).min_by_key(|replica| {
        (replica.node() != leader, seating.seat(replica.node()).leaders.with(group, weight))
    });
    Some((group, best?))
}

fn improvement(
    seating: &Seating,
    map: &ShardMap,
    group: GroupId,
    involved: &HashSet<NodeId>,
) -> Option<Handover> {
    let level = |replica: ReplicaId, added| seating.seat(replica.node()).leaders.with(group, added);
    let weight = seating.fleet.weight(group);
    let best = willing(seating, map, group, involved).min_by_key(|&it| level(it, weight))?;
    (level(best, weight) < level(preferred(map, group), 0)).then_some((group, best))
}

/// A worker with too much may share no shard with one that has too little. Then it hands a shard to
/// a third, which hands on another of the same weight, and so on. Empty if no such chain is near.
fn chain(
    seating: &Seating,
    map: &ShardMap,
    first: GroupId,
    led: &Led,
    involved: &HashSet<NodeId>,
) -> Vec<Handover> {
    let (start, weight) = (preferred(map, first), seating.fleet.weight(first));
    let (here, _) = seating.seat(start.node()).leaders.with(first, 0);
    let mut visited = vec![worker(seating, first, start)];
    // The handovers so far, and a shard that the last receiver could hand on.
    let mut queue = VecDeque::from([(Vec::new(), first)]);
    while let Some((handovers, group)) = queue.pop_front() {
        for to in willing(seating, map, group, involved) {
            let receiver = worker(seating, group, to);
            if visited.contains(&receiver) || visited.len() == CHAIN_SEARCH {
                continue;
            }
            visited.push(receiver);
            let handovers: Vec<_> =
                handovers.iter().copied().chain(iter::once((group, to))).collect();
            if seating.seat(to.node()).leaders.with(group, weight).0 < here {
                return handovers;
            }
            let onward = led.get(&receiver).into_iter().flatten();
            let onward = onward.filter(|&&next| seating.fleet.weight(next) == weight);
            queue.extend(onward.map(|&next| (handovers.clone(), next)));
        }
    }
    Vec::new()
}
