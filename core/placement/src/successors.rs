//! Which follower should take over each shard when its leader stops.
//!
//! That is the second replica of the target, which campaigns first. Each node's shards name different
//! successors where they can, so that its work is shared evenly by all of its peers.

use std::collections::{BTreeMap, VecDeque};

use tallyport_model::{GroupId, NodeId, ReplicaId, placement::ShardMap};

use crate::worker_loads::WorkerLoads;

/// Some shards that have a better successor than the one that they name, each with that one.
pub(crate) fn improvements(
    map: &ShardMap,
    may_lead: impl Fn(NodeId) -> bool,
) -> Vec<(GroupId, ReplicaId)> {
    let mut leaders = BTreeMap::<NodeId, Succession>::new();
    for (&group, shard) in map.groups.range(..GroupId::MAP).filter(|(_, it)| it.target.len() > 2) {
        let succession = leaders.entry(shard.target[0].node()).or_default();
        let followers = &shard.target[1..];
        for (nth, node) in followers.iter().map(|follower| follower.node()).enumerate() {
            let follower = succession.followers.entry(node).or_insert_with(|| Follower {
                may_lead: may_lead(node),
                inherits: WorkerLoads::new(map.members[&node].profile.workers),
            });
            if nth == 0 {
                follower.inherits.add(group);
            }
        }
        succession.shards.push(Shard { group, followers, successor: followers[0] });
    }
    let shards = leaders.into_values().flat_map(|mut succession| {
        (0..succession.shards.len()).for_each(|shard| succession.choose_again(shard));
        let chain = succession.chain().unwrap_or_default();
        chain.into_iter().for_each(|(shard, successor)| succession.assign(shard, successor));
        succession.shards
    });
    shards.filter(|it| it.successor != it.followers[0]).map(|it| (it.group, it.successor)).collect()
}

/// Who would inherit each of one node's shards.
#[derive(Default)]
struct Succession<'a> {
    shards: Vec<Shard<'a>>,
    followers: BTreeMap<NodeId, Follower>,
}

#[derive(Clone, Copy)]
struct Shard<'a> {
    group: GroupId,
    followers: &'a [ReplicaId],
    successor: ReplicaId,
}

struct Follower {
    may_lead: bool,
    inherits: WorkerLoads,
}

impl Succession<'_> {
    /// How bad it is for this follower to inherit the shard, which it may be named to do already.
    fn cost(&self, shard: Shard, follower: ReplicaId) -> (bool, u32, u32) {
        let Follower { may_lead, inherits } = &self.followers[&follower.node()];
        let added = u32::from(follower != shard.successor);
        let (worker, average) = inherits.with(shard.group, added);
        (!may_lead, average, worker)
    }

    fn assign(&mut self, index: usize, successor: ReplicaId) {
        let Shard { group, successor: former, .. } = self.shards[index];
        self.followers.entry(former.node()).and_modify(|it| it.inherits.remove(group));
        self.followers.entry(successor.node()).and_modify(|it| it.inherits.add(group));
        self.shards[index].successor = successor;
    }

    fn choose_again(&mut self, index: usize) {
        let shard = self.shards[index];
        let best = shard.followers.iter().min_by_key(|&&follower| self.cost(shard, follower));
        self.assign(index, *best.expect("the shard has followers"));
    }

    /// The follower that would inherit most may follow no shard together with one that has room. Then it
    /// yields a shard to a third, which yields another, and so on.
    fn chain(&self) -> Option<Vec<(usize, ReplicaId)>> {
        let (&start, fullest) =
            self.followers.iter().max_by_key(|(_, it)| it.inherits.average())?;
        let (mut visited, mut queue) = (vec![start], VecDeque::from([(start, Vec::new())]));
        while let Some((node, chain)) = queue.pop_front() {
            let yielded =
                self.shards.iter().enumerate().filter(|(_, it)| it.successor.node() == node);
            for (index, &shard) in yielded {
                for &next in shard.followers {
                    let (is_in_wrong_zone, average, _) = self.cost(shard, next);
                    if visited.contains(&next.node()) || is_in_wrong_zone == fullest.may_lead {
                        continue;
                    }
                    let chain = [&chain[..], &[(index, next)]].concat();
                    if average < fullest.inherits.average() {
                        return Some(chain);
                    }
                    visited.push(next.node());
                    queue.push_back((next.node(), chain));
                }
            }
        }
        None
    }
}

/// Makes one of a target's followers its successor.
pub(crate) fn name(target: &mut [ReplicaId], successor: ReplicaId) {
    target[1..].sort_by_key(|&follower| follower != successor);
}
