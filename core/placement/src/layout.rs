//! A new cluster's first shard map, and how many replicas each group should have.
//!
//! Nodes are divided into [cells](crate::cells). Each node first gives all the shards that it leads to the same
//! few followers. That makes every worker's count even if the cell has as many nodes in each zone, and otherwise
//! followers move as rebalancing would move them. The shards of a cell then exchange followers,
//! until each node shares about as many with every peer. A shard's replicas share no machine, and then no
//! zone, where that can be helped. Leaders are even over worker threads.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range, sync::Arc};

use tallyport_model::{
    ClusterId, Endpoint, GroupId, HashMap, NodeId, ReplicaId,
    placement::{Assignment, Cells, Formed, Member, Profile, Properties, Property, Role, ShardMap},
};

use crate::{
    Tuning,
    cells::{CellMember, cell_count, divide},
    failure_domain::FailureDomain,
    limits::layout::{
        EXCHANGE_PARTNERS, MAX_DEFAULT_SHARDS, MAX_NODES_FOR_MIN_SHARDS, MIN_SHARDS_PER_NODE,
        REPLICAS, WITNESSED_FROM,
    },
    place::{self, Place},
    sharing::{Sharing, is_worth_spreading},
    successors,
    worker_loads::WorkerLoads,
};

/// What an operator asks of `init`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Shape {
    pub nodes: u16,
    pub shards: Option<u16>,
    pub replicas: Option<u8>,
}

/// How many replicas this group should have, among so many nodes and with this replication factor.
pub(crate) fn replicas_wanted(group: GroupId, nodes: usize, factor: usize) -> usize {
    let is_witness = group == GroupId::MAP && nodes >= WITNESSED_FROM;
    let unwitnessed = if group == GroupId::MAP { REPLICAS } else { factor };
    nodes.min(if is_witness { WITNESSED_FROM } else { unwitnessed })
}

/// How many replicas a shard is short without, however few nodes there are. A cluster may be too small
/// for the default, but one whose operator has asked for more must have the nodes for that.
pub(crate) fn replicas_promised(map: &ShardMap) -> usize {
    Some(map.replication_factor()).filter(|&factor| factor > REPLICAS).unwrap_or(0)
}

/// The map with which these nodes start a cluster. Without `shards`, their number follows the
/// workers.
pub(crate) fn first_map(
    cluster: ClusterId,
    nodes: Vec<Profile>,
    Shape { shards, replicas, .. }: Shape,
    tuning: &Tuning,
) -> ShardMap {
    let factor = replicas.map_or(REPLICAS, usize::from);
    let cell_count = cell_count(nodes.len(), 1, factor, tuning);
    let (cells, nodes): (Vec<_>, Vec<_>) = first_cells(nodes, cell_count).into_iter().unzip();
    let cell_of = |node: usize| {
        cells.partition_point(|&it| it < cells[node])
            ..cells.partition_point(|&it| it <= cells[node])
    };
    let failure_domains = FailureDomain::of_each(nodes.iter(), &[]);
    let mut properties = Properties::default();
    if shards.is_some() {
        properties.set(Property::ShardsChosenFor(nodes.len() as u16));
    }
    let shards = shards.unwrap_or_else(|| default_shards(&nodes, tuning));
    let assign = |target: Vec<ReplicaId>| Arc::new(Assignment::founded_by(target));

    let mut follows = vec![0; nodes.len()];
    let mut target = |group, leader| -> Vec<ReplicaId> {
        let size = replicas_wanted(group, nodes.len(), factor);
        let block = block(leader, cell_of(leader), factor);
        let copyset = copyset(leader, size, block, &failure_domains, &mut follows);
        copyset.into_iter().map(|node| ReplicaId::new(nodes[node].id, 0)).collect()
    };
    let led_by: Vec<_> = (0..nodes.len()).map(|leader| target(GroupId(0), leader)).collect();
    let leaders: Vec<_> = leaders(&nodes, shards, |node| node - cell_of(node).start).collect();
    let mut targets: Vec<_> = leaders.iter().map(|&leader| led_by[leader].clone()).collect();
    let of_shard: Vec<_> = leaders.iter().map(|&leader| cells[leader]).collect();
    let even_out = |targets: &mut [_]| even_out(targets, &nodes, &failure_domains, cell_of);
    even_out(&mut targets);
    while is_worth_spreading(shards, nodes.len(), factor) {
        exchange_followers(&mut targets, &of_shard, &nodes, &failure_domains);
        if !even_out(&mut targets) {
            break;
        }
    }
    let mut groups: BTreeMap<_, _> =
        (0..shards).map(GroupId).zip(targets.into_iter().map(assign)).collect();
    // The last node is the likeliest to lead one shard fewer.
    groups.insert(GroupId::MAP, assign(target(GroupId::MAP, nodes.len() - 1)));
    let cells = Cells { of_node: nodes.iter().map(|node| node.id).zip(cells).collect(), of_shard };

    let member = |profile: Profile| (profile.id, Arc::new(Member { profile, role: Role::Active }));
    let members = nodes.into_iter().map(member).collect();
    let (users, lineage) = Default::default();
    let mut map = ShardMap {
        cluster,
        version: ShardMap::FIRST_VERSION,
        stamp: 0,
        shards,
        members,
        groups,
        users,
        lineage,
        properties,
    };
    replicas.into_iter().for_each(|count| map.properties.set(Property::Replicas(count)));
    if cell_count > 1 {
        map.properties.set(Property::Cells(cells));
    }
    while let changes @ [_, ..] = &successors::improvements(&map, |_| true)[..] {
        for (group, successor) in changes {
            let shard = map.groups.get_mut(group).expect("it was found in the map");
            successors::name(&mut Arc::make_mut(shard).target, *successor);
        }
    }
    map
}

/// The nodes with their cells, in order of cell. Neighbours are in different zones and on different machines.
pub(crate) fn first_cells(nodes: Vec<Profile>, count: usize) -> Vec<(u16, Profile)> {
    let nodes = interleave(nodes);
    let member = |(nth, failure_domain)| CellMember {
        failure_domain,
        replicas: 0,
        cell: Some((nth * count / nodes.len()) as u16),
    };
    let members = FailureDomain::of_each(nodes.iter(), &[]).into_iter().enumerate().map(member);
    let cells = divide(&members.collect::<Vec<_>>(), count);
    let mut nodes: Vec<_> = cells.into_iter().zip(nodes).collect();
    nodes.sort_by_key(|&(cell, _)| cell);
    nodes
}

/// Moves followers within their cells for as long as any has a better place, and says whether one had.
fn even_out(
    targets: &mut [Vec<ReplicaId>],
    nodes: &[Profile],
    failure_domains: &[FailureDomain],
    cell_of: impl Fn(usize) -> Range<usize>,
) -> bool {
    let index: HashMap<_, _> = nodes.iter().enumerate().map(|(nth, node)| (node.id, nth)).collect();
    let mut loads: Vec<_> = nodes.iter().map(|node| WorkerLoads::new(node.workers)).collect();
    for (group, target) in (0..).map(GroupId).zip(&*targets) {
        target.iter().for_each(|replica| loads[index[&replica.node()]].add(group));
    }
    let sum = |count: fn(&WorkerLoads) -> usize| loads.iter().map(count).sum();
    let limit = place::replica_limit(sum(WorkerLoads::total), sum(WorkerLoads::workers));
    let (mut has_moved, mut is_settled) = (false, false);
    while !std::mem::replace(&mut is_settled, true) {
        for (group, target) in (0..).map(GroupId).zip(&mut *targets) {
            for follower in 1..target.len() {
                let held: Vec<_> = target.iter().map(|it| index[&it.node()]).collect();
                let (from, cell) = (held[follower], cell_of(held[0]));
                let mates = held.iter().filter(|&&it| it != from);
                let mates: Vec<_> = mates.map(|&it| failure_domains[it]).collect();
                let place = |node: usize| {
                    let level = place::level(&loads[node], group, u32::from(node != from));
                    let overlaps = failure_domains[node].overlaps(&mates);
                    Place::new(overlaps, !cell.contains(&node), level, limit)
                };
                let best = cell.clone().filter(|it| !held.contains(it)).min_by_key(|&it| place(it));
                if let Some(to) = best.filter(|&to| place(to).is_better_than(place(from))) {
                    loads[from].remove(group);
                    loads[to].add(group);
                    target[follower] = ReplicaId::new(nodes[to].id, 0);
                    (has_moved, is_settled) = (true, false);
                }
            }
        }
    }
    has_moved
}

/// Has shards exchange followers for as long as that evens out what each pair of nodes shares, or
/// how many of one's leaderships the other could inherit.
fn exchange_followers(
    targets: &mut [Vec<ReplicaId>],
    cells: &[u16],
    nodes: &[Profile],
    failure_domains: &[FailureDomain],
) {
    let index: HashMap<_, _> = nodes.iter().enumerate().map(|(nth, node)| (node.id, nth)).collect();
    let domain = |replica: &ReplicaId| failure_domains[index[&replica.node()]];
    let worker = |shard: usize, workers| Endpoint::Group(GroupId(shard as u16)).worker(workers);
    let most_workers = nodes.iter().map(|node| node.workers).fold(1, u16::max);
    let (mut sharing, mut follows) = (Sharing::default(), HashMap::<_, i32>::default());
    let count = |sharing: &mut Sharing,
                 follows: &mut HashMap<_, _>,
                 target: &[ReplicaId],
                 change| {
        sharing.count(target, change);
        target[1..].iter().for_each(|&it| *follows.entry((target[0], it)).or_default() += change);
    };
    let mut classes = BTreeMap::<_, Vec<usize>>::new();
    for (shard, target) in targets.iter().enumerate() {
        count(&mut sharing, &mut follows, target, 1);
        classes.entry((cells[shard], worker(shard, most_workers))).or_default().push(shard);
    }
    let pairs = classes.values().flat_map(|class| {
        let partners = |nth: usize| class[nth + 1..].iter().take(EXCHANGE_PARTNERS);
        (0..class.len()).flat_map(move |nth| partners(nth).map(move |&other| (class[nth], other)))
    });

    let places = 1..targets[0].len();
    let mut has_changed = true;
    while std::mem::take(&mut has_changed) {
        for (one, other) in pairs.clone() {
            for (here, there) in
                places.clone().flat_map(|it| places.clone().map(move |to| (it, to)))
            {
                let (given, taken) = (targets[one][here], targets[other][there]);
                if targets[one].contains(&taken) || targets[other].contains(&given) {
                    continue;
                }
                let sides =
                    [(&targets[one][..], given, taken), (&targets[other][..], taken, given)];
                let gain_for_leader = |(target, from, to): (&[ReplicaId], _, _)| {
                    let follows = |follower| follows.get(&(target[0], follower)).unwrap_or(&0);
                    follows(from) - follows(to) - 1
                };
                let for_leaders = match targets[one][0] == targets[other][0] {
                    true => 0,
                    false => sides.into_iter().map(gain_for_leader).sum(),
                };
                let for_pairs = sharing.gain_from_exchange(sides.map(|it| (it.0, it.1.node())));
                let is_no_worse = |(target, from, to): (&[ReplicaId], ReplicaId, ReplicaId)| {
                    let mates: Vec<_> =
                        target.iter().filter(|&&it| it != from).map(domain).collect();
                    let workers = nodes[index[&to.node()]].workers.max(1);
                    worker(one, workers) == worker(other, workers)
                        && domain(&to).overlaps(&mates) <= domain(&from).overlaps(&mates)
                };
                if (for_leaders, for_pairs) > (0, 0) && sides.into_iter().all(is_no_worse) {
                    for (shard, place, replica) in [(one, here, taken), (other, there, given)] {
                        count(&mut sharing, &mut follows, &targets[shard], -1);
                        targets[shard][place] = replica;
                        count(&mut sharing, &mut follows, &targets[shard], 1);
                    }
                    has_changed = true;
                }
            }
        }
    }
}

/// The same number for every worker thread.
fn default_shards(nodes: &[Profile], tuning: &Tuning) -> u16 {
    let workers: usize = nodes.iter().map(|node| usize::from(node.workers)).sum();
    let least =
        tuning.min_shards.max(MIN_SHARDS_PER_NODE * nodes.len().min(MAX_NODES_FOR_MIN_SHARDS));
    let each = tuning.shards_per_worker.max(least.div_ceil(workers));
    (workers * each).clamp(1, MAX_DEFAULT_SHARDS) as u16
}

/// Orders nodes so that neighbours are in different zones and on different machines.
fn interleave(mut nodes: Vec<Profile>) -> Vec<Profile> {
    fn round_robin(nodes: Vec<Profile>, key: fn(&Profile) -> &str) -> Vec<Profile> {
        let mut seen: HashMap<String, usize> = HashMap::default();
        let mut ranked = Vec::new();
        for node in nodes {
            let rank = seen.entry(key(&node).to_owned()).or_default();
            *rank += 1;
            ranked.push((*rank, node));
        }
        ranked.sort_by(|(a, first), (b, second)| (a, key(first)).cmp(&(b, key(second))));
        ranked.into_iter().map(|(_, node)| node).collect()
    }
    nodes.sort_by(|a, b| a.peer.cmp(&b.peer));
    round_robin(round_robin(nodes, Profile::machine), |node| &node.zone)
}

/// The run of `size` nodes in the cell that has this one. The last run takes any that are left over.
fn block(node: usize, cell: Range<usize>, size: usize) -> Range<usize> {
    let last_start = cell.start + (cell.len() / size).saturating_sub(1) * size;
    let start = (node - (node - cell.start) % size).min(last_start);
    start..if start == last_start { cell.end } else { start + size }
}

/// `leader` and its followers. `follows` counts how many leaders each node already follows.
fn copyset(
    leader: usize,
    size: usize,
    block: Range<usize>,
    failure_domains: &[FailureDomain],
    follows: &mut [usize],
) -> Vec<usize> {
    let count = failure_domains.len();
    let distance = |node: usize| match block.contains(&node) {
        true => (node + block.len() - leader) % block.len(),
        false => count + (node + count - leader) % count,
    };

    let (mut copyset, mut taken) = (vec![leader], vec![failure_domains[leader]]);
    while copyset.len() < size {
        let follower = (0..count)
            .filter(|node| !copyset.contains(node))
            .min_by_key(|&node| {
                let beyond_share = (follows[node] + 1).saturating_sub(size - 1);
                (failure_domains[node].overlaps(&taken), beyond_share, distance(node))
            })
            .expect("a copyset is no larger than the cluster");
        follows[follower] += 1;
        copyset.push(follower);
        taken.push(failure_domains[follower]);
    }
    copyset
}

/// Gives each shard to the node where the worker that would run it leads least. Ties go to the lowest
/// `rank`, which shares them among the cells.
fn leaders(
    nodes: &[Profile],
    shards: u16,
    rank: impl Fn(usize) -> usize,
) -> impl Iterator<Item = usize> {
    let ranks: Vec<_> = (0..nodes.len()).map(rank).collect();
    let mut led: Vec<_> = nodes.iter().map(|node| WorkerLoads::new(node.workers)).collect();
    (0..shards).map(GroupId).map(move |group| {
        let leader = (0..led.len()).min_by_key(|&node| {
            let (worker, average) = led[node].with(group, 1);
            // Of many workers, each is offered fewer shards, so it gets first pick.
            (worker, Reverse(led[node].workers()), average, ranks[node])
        });
        let leader = leader.expect("a cluster has a node");
        led[leader].add(group);
        leader
    })
}

/// What `init` tells the operator about the cluster that it has formed.
pub(crate) fn describe(map: &ShardMap) -> Formed {
    let nodes = map.members.len();
    let workers: usize = map.members.values().map(|node| usize::from(node.profile.workers)).sum();
    let room_for_nodes = usize::from(map.shards) * nodes / workers;
    Formed { nodes, shards: map.shards, replicas: replicas_per_shard(map), room_for_nodes }
}

pub(crate) fn replicas_per_shard(map: &ShardMap) -> usize {
    let targets = map.groups.range(..GroupId::MAP).map(|(_, group)| group.target.len());
    targets.fold(replicas_promised(map), usize::max)
}

/// Whether every shard would still have enough nodes without this one.
pub(crate) fn can_spare(map: &ShardMap, node: NodeId) -> bool {
    let others =
        map.members.iter().filter(|(id, other)| **id != node && other.role == Role::Active);
    others.count() >= replicas_per_shard(map)
}
