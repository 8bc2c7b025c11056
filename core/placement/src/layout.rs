//! A new cluster's first shard map, and how many replicas each group should have.
//!
//! Nodes form copysets of three that hold the same shards, so a node replicates to two peers (four in
//! the last copyset, if the nodes do not divide by three) and its packets coalesce. A copyset shares no
//! machine, and then no zone, where that can be helped. Leaders are even over worker threads.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use tallyport_model::{
    ClusterId, GroupId, HashMap, NodeId, ReplicaId,
    placement::{Assignment, DEFAULT_REPLICAS, Formed, Member, Profile, Property, Role, ShardMap},
};

use crate::{Tuning, failure_domain::FailureDomain, worker_loads::WorkerLoads};

pub(crate) const REPLICAS: usize = DEFAULT_REPLICAS as usize;
/// From this many nodes on, the map has as many voters, and [witnesses](crate::startup::runs) each
/// node's runs. It then keeps a majority without any two nodes, which may be most of a shard.
pub(crate) const WITNESSED_FROM: usize = 5;
/// Beyond this, shards would differ by more than a quarter in their numbers of slots.
const MAX_DEFAULT_SHARDS: usize = 4096;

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
    let nodes = interleave(nodes);
    let failure_domains = FailureDomain::of_each(nodes.iter(), &[]);
    let shards = shards.unwrap_or_else(|| default_shards(&nodes, tuning));
    let assign = |copyset: &[usize]| {
        let target: Vec<_> =
            copyset.iter().map(|&node| ReplicaId::new(nodes[node].id, 0)).collect();
        Arc::new(Assignment {
            initial_voters: target.clone(),
            target,
            leaving: Vec::new(),
            generation: 0,
            rebuild: None,
            replicas_before_loss: 0,
            defers_promotion: false,
            cuts: Vec::new(),
        })
    };

    let mut follows = vec![0; nodes.len()];
    let factor = replicas.map_or(REPLICAS, usize::from);
    let size = replicas_wanted(GroupId(0), nodes.len(), factor);
    let led_by: Vec<_> = (0..nodes.len())
        .map(|leader| assign(&copyset(leader, size, &failure_domains, &mut follows)))
        .collect();
    let leaders = leaders(&nodes, shards).map(|(group, leader)| (group, led_by[leader].clone()));
    let mut groups: BTreeMap<_, _> = leaders.collect();
    // The last node is the likeliest to lead one shard fewer.
    let size = replicas_wanted(GroupId::MAP, nodes.len(), factor);
    groups.insert(
        GroupId::MAP,
        assign(&copyset(nodes.len() - 1, size, &failure_domains, &mut follows)),
    );

    let member = |profile: Profile| (profile.id, Arc::new(Member { profile, role: Role::Active }));
    let members = nodes.into_iter().map(member).collect();
    let (users, lineage, properties) = Default::default();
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
    map
}

/// The same number for every worker thread.
fn default_shards(nodes: &[Profile], tuning: &Tuning) -> u16 {
    let workers: usize = nodes.iter().map(|node| usize::from(node.workers)).sum();
    let each = tuning.shards_per_worker.max(tuning.min_shards.div_ceil(workers));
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

/// `leader` and its followers. `follows` counts how many leaders each node already follows.
fn copyset(
    leader: usize,
    size: usize,
    failure_domains: &[FailureDomain],
    follows: &mut [usize],
) -> Vec<usize> {
    let count = failure_domains.len();
    let last_start = (count / REPLICAS).saturating_sub(1) * REPLICAS;
    let start = (leader - leader % REPLICAS).min(last_start);
    let block = start..if start == last_start { count } else { start + REPLICAS };
    let distance = |node: usize| match block.contains(&node) {
        true => (node + block.len() - leader) % block.len(),
        false => count + (node + count - leader) % count,
    };

    let (mut copyset, mut taken) = (vec![leader], vec![failure_domains[leader]]);
    while copyset.len() < size {
        let follower = (0..count)
            .filter(|node| !copyset.contains(node))
            .min_by_key(|&node| {
                let beyond_share = (follows[node] + 1).saturating_sub(REPLICAS - 1);
                (failure_domains[node].overlaps(&taken), beyond_share, distance(node))
            })
            .expect("a copyset is no larger than the cluster");
        follows[follower] += 1;
        copyset.push(follower);
        taken.push(failure_domains[follower]);
    }
    copyset
}

/// Gives each shard to the node where the worker that would run it leads least.
fn leaders(nodes: &[Profile], shards: u16) -> impl Iterator<Item = (GroupId, usize)> {
    let mut led: Vec<_> = nodes.iter().map(|node| WorkerLoads::new(node.workers)).collect();
    (0..shards).map(GroupId).map(move |group| {
        let leader = (0..led.len()).min_by_key(|&node| {
            let (worker, average) = led[node].with(group, 1);
            // Of many workers, each is offered fewer shards, so it gets first pick.
            (worker, Reverse(led[node].workers()), average)
        });
        let leader = leader.expect("a cluster has a node");
        led[leader].add(group, 1);
        (group, leader)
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
