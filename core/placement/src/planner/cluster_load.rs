//! The cluster as one round of planning sees it. It counts replicas and leaders where the map wants
//! them, not where they are yet, so that moves under way are not planned twice.

use std::time::Duration;

use tallyport_model::{
    GroupId, HashMap, HashSet, Instant, NodeId, ReplicaId,
    event::{Event, MoveReason},
    placement::{Assignment, Role, ShardMap},
};

use super::{
    liveness::{GroupState, Liveness},
    map_store::MapStore,
};
use crate::{
    failure_domain::FailureDomain,
    limits::cluster_load::{GROWTH_TIME, SETTLING_TIME},
    place,
    sharing::{Sharing, is_worth_spreading},
    worker_loads::WorkerLoads,
};

pub(super) struct NodeLoad {
    pub node: NodeId,
    pub failure_domain: FailureDomain,
    pub role: Role,
    pub silence: Duration,
    /// Up, staying, and able to write: it may be given replicas and leaders.
    pub is_available: bool,
    /// Available for long enough to be given them merely for balance.
    pub is_steady: bool,
    /// It may still be given a replica if no other node can, but no leadership.
    pub slow: bool,
    /// Its disk is about to be replaced, so it is given no new replica.
    pub disk_damaged: bool,
    /// For how long its disk has been full.
    pub full_for: Option<Duration>,
    /// The bytes that its disk said it could take.
    room: u64,
    /// How much larger its replicas will be once they are all copied.
    incoming_bytes: i128,
    /// Known to be down, full, hung or going.
    pub is_unfit: bool,
    pub replicas: WorkerLoads,
    /// A leader that is [lent](super::relief) counts at its home.
    pub leaders: WorkerLoads,
    /// How many replicas it is sending or receiving.
    pub copies: usize,
}

pub(super) struct ClusterLoad<'a> {
    pub liveness: &'a Liveness,
    pub now: Instant,
    pub node_loads: Vec<NodeLoad>,
    /// What this round has decided.
    pub events: Vec<Event>,
    /// The home of each shard that was lent as the round began.
    pub homes: HashMap<GroupId, NodeId>,
    /// The groups whose preferred leader this round has changed.
    pub redirected: Vec<GroupId>,
    /// Those, and the groups whose leader has just changed or is about to.
    pub unsettled: HashSet<GroupId>,
    /// See [`place::replica_limit`].
    pub replica_limit: u32,
    pub sharing: Sharing,
    pub is_worth_spreading: bool,
    index: HashMap<NodeId, usize>,
}

impl<'a> ClusterLoad<'a> {
    pub fn new(
        map: &ShardMap,
        liveness: &'a Liveness,
        homes: HashMap<GroupId, NodeId>,
        now: Instant,
    ) -> ClusterLoad<'a> {
        let tuning = &liveness.tuning;
        let failure_domains = FailureDomain::of_each(
            map.members.values().map(|member| &member.profile),
            map.leader_zones(),
        );
        let node_loads =
            map.members.iter().zip(failure_domains).map(|((&id, member), failure_domain)| {
                let node = liveness.node(id);
                let staying = member.role == Role::Active && !node.draining && !node.disk_hangs;
                let uptime = node.uptime(now, tuning).filter(|_| staying);
                let slow = node.slow.is_some() || map.weak_nodes().contains(&id);
                NodeLoad {
                    node: id,
                    failure_domain,
                    role: member.role,
                    silence: node.silence(now),
                    is_available: uptime.is_some(),
                    is_steady: uptime.is_some_and(|uptime| uptime >= tuning.rebalance_delay)
                        && !slow,
                    slow,
                    disk_damaged: node.disk_damaged,
                    full_for: node.full_since.map(|since| now - since),
                    room: node.disk_usage.as_ref().map_or(u64::MAX, |usage| usage.room),
                    incoming_bytes: 0,
                    is_unfit: node.full_since.is_some()
                        || !staying
                        || node.silence(now) >= tuning.down_timeout,
                    replicas: WorkerLoads::new(member.profile.workers),
                    leaders: WorkerLoads::new(member.profile.workers),
                    copies: 0,
                }
            });
        let index = map.members.keys().enumerate().map(|(index, &node)| (node, index)).collect();
        let node_loads: Vec<_> = node_loads.collect();
        let available = node_loads.iter().filter(|node_load| node_load.is_available);
        let workers: usize = available.map(|node_load| node_load.replicas.workers()).sum();
        let replicas = usize::from(map.shards) * map.replication_factor();
        let active = map.with_role(Role::Active).count();
        let mut cluster_load = ClusterLoad {
            liveness,
            now,
            node_loads,
            events: Vec::new(),
            index,
            homes,
            redirected: Vec::new(),
            unsettled: HashSet::default(),
            replica_limit: place::replica_limit(replicas, workers),
            sharing: Sharing::default(),
            is_worth_spreading: is_worth_spreading(map.shards, active, map.replication_factor()),
        };
        for (&group, assignment) in &map.groups {
            cluster_load.count(group, assignment);
            if cluster_load.state(group).is_none_or(|it| {
                it.leader != assignment.target[0].node() || it.unchanged_for(now) < SETTLING_TIME
            }) {
                cluster_load.unsettled.insert(group);
            }
            if let Some(state) = cluster_load.state(group) {
                let voters = &state.leading.membership.voters;
                let is_filled = |it| state.leading.caught_up.contains(it);
                let new_replicas =
                    assignment.target.iter().filter(|it| !voters.contains(it) && !is_filled(*it));
                // A move that cannot finish must not take up the room that its own repair needs.
                let is_failing = |it: &ReplicaId| {
                    cluster_load.is_unfit(group, *it)
                        || cluster_load.node_load(it.node()).disk_damaged
                };
                // mutant: failing_copy_not_counted
                if !new_replicas.clone().any(is_failing) {
                    new_replicas.for_each(|it| cluster_load.count_copy(state.leader, it.node()));
                }
            }
        }
        cluster_load
    }

    pub fn node_load(&self, node: NodeId) -> &NodeLoad {
        &self.node_loads[self.index[&node]]
    }

    fn node_load_mut(&mut self, node: NodeId) -> &mut NodeLoad {
        &mut self.node_loads[self.index[&node]]
    }

    /// `None` if the group has no leader that is known, and so cannot change.
    pub fn state(&self, group: GroupId) -> Option<&'a GroupState> {
        self.liveness.group(group, self.now).filter(|state| self.index.contains_key(&state.leader))
    }

    /// Whether the group is where the map wants it, whole, and has been left alone for a while.
    pub fn is_stable(&self, group: GroupId, assignment: &Assignment) -> bool {
        self.state(group).is_some_and(|state| {
            assignment.leaving.is_empty()
                && assignment.is_met_by(&state.leading.membership)
                && state.unchanged_for(self.now) >= self.liveness.tuning.rebalance_delay
        })
    }

    /// The worker of this node that would run the group.
    pub fn worker(&self, group: GroupId, node: NodeId) -> Worker {
        (node, self.node_load(node).leaders.worker(group))
    }

    /// The followers that could take over now.
    pub fn eligible_leaders(
        &self,
        group: GroupId,
        assignment: &Assignment,
    ) -> impl Iterator<Item = ReplicaId> {
        let leading = self.state(group).map(|state| &state.leading);
        assignment.target[1..].iter().copied().filter(move |replica| {
            let node_load = self.node_load(replica.node());
            node_load.is_available
                && !node_load.slow
                && node_load.full_for.is_none()
                && leading.is_some_and(|it| {
                    it.membership.voters.contains(replica) && it.caught_up.contains(replica)
                })
        })
    }

    /// Whether the shard has been led for a while where the map wants it.
    pub fn has_settled(&self, group: GroupId) -> bool {
        !self.unsettled.contains(&group)
    }

    pub fn has_just_lost_a_node(&self) -> bool {
        let tuning = &self.liveness.tuning;
        let lately = tuning.down_timeout..tuning.down_timeout + 3 * tuning.rebalance_delay;
        self.node_loads
            .iter()
            .any(|node_load| node_load.role == Role::Active && lately.contains(&node_load.silence))
    }

    pub fn is_lost(&self, group: GroupId, replica: ReplicaId) -> bool {
        self.liveness.node(replica.node()).lost.contains(&(group, replica))
    }

    pub fn is_unfit(&self, group: GroupId, replica: ReplicaId) -> bool {
        self.node_load(replica.node()).is_unfit || self.is_lost(group, replica)
    }

    /// Why a replica, or its preference as leader, would be taken from its node.
    pub fn reason_to_move(&self, group: GroupId, replica: ReplicaId) -> MoveReason {
        let node_load = self.node_load(replica.node());
        if self.is_lost(group, replica) {
            MoveReason::ReplicaLost
        } else if node_load.role != Role::Active || self.liveness.node(node_load.node).draining {
            MoveReason::NodeLeaving
        } else if node_load.silence >= self.liveness.tuning.down_timeout {
            MoveReason::NodeDown
        } else if node_load.full_for.is_some() {
            MoveReason::DiskFull
        } else if node_load.slow {
            MoveReason::NodeSlow
        } else {
            MoveReason::Balance
        }
    }

    /// How many shards `node` has in common with each of the group's replicas but `replaced`, in all.
    /// It is negated if nodes should have few peers, so less is always better.
    pub fn sharing_cost(
        &self,
        node: NodeId,
        assignment: &Assignment,
        replaced: Option<ReplicaId>,
    ) -> i32 {
        let others = assignment.target.iter().filter(|&&other| Some(other) != replaced);
        let shared: i32 = others.map(|other| self.sharing.between(node, other.node())).sum();
        if self.is_worth_spreading { shared } else { -shared }
    }

    fn count_shared(&mut self, group: GroupId, assignment: &Assignment, change: i32) {
        if group != GroupId::MAP {
            self.sharing.count(&assignment.target, change);
        }
    }

    /// Whether the node's disk can take this percentage of the group's size, besides all that is
    /// already on its way there, and not be full.
    pub fn has_space(&self, node_load: &NodeLoad, group: GroupId, percent: u8) -> bool {
        // mutant: moves_must_fit
        node_load.full_for.is_none()
            && self.needed(node_load, group, percent) <= node_load.room.into()
    }

    /// The same, if the disk goes on filling for a while as it lately has.
    pub fn will_have_space(&self, node_load: &NodeLoad, group: GroupId, percent: u8) -> bool {
        let usage = self.liveness.node(node_load.node).disk_usage.as_ref();
        usage.and_then(|it| it.full_in).is_none_or(|time| {
            let left = time.saturating_sub(GROWTH_TIME).div_duration_f64(time.max(GROWTH_TIME));
            self.needed(node_load, group, percent) as f64 <= node_load.room as f64 * left
        })
    }

    fn needed(&self, node_load: &NodeLoad, group: GroupId, percent: u8) -> i128 {
        let size = i128::from(self.liveness.size(group, self.now));
        size * i128::from(percent) / 100 + node_load.incoming_bytes.max(0)
    }

    fn count_bytes(&mut self, group: GroupId, assignment: &Assignment, sign: i128) {
        let size = i128::from(self.liveness.size(group, self.now));
        for node in assignment.target.iter().map(|replica| replica.node()) {
            let missing = size - i128::from(self.liveness.node(node).size_of(group));
            self.node_load_mut(node).incoming_bytes += sign * missing;
        }
    }

    pub fn count_copy(&mut self, from: NodeId, to: NodeId) {
        self.node_load_mut(from).copies += 1;
        self.node_load_mut(to).copies += 1;
    }

    /// The map's own group is too light to count.
    fn count_on_workers(
        &mut self,
        group: GroupId,
        assignment: &Assignment,
        change: fn(&mut WorkerLoads, GroupId),
    ) {
        if group != GroupId::MAP {
            for replica in &assignment.target {
                change(&mut self.node_load_mut(replica.node()).replicas, group);
            }
            let home = self.homes.get(&group).copied().unwrap_or(assignment.target[0].node());
            change(&mut self.node_load_mut(home).leaders, group);
        }
    }

    fn count(&mut self, group: GroupId, assignment: &Assignment) {
        self.count_on_workers(group, assignment, WorkerLoads::add);
        self.count_shared(group, assignment, 1);
        self.count_bytes(group, assignment, 1);
    }

    /// Changes an assignment, and keeps the counts true.
    pub fn edit(
        &mut self,
        map_store: &mut MapStore,
        group: GroupId,
        edit: impl FnOnce(&mut Assignment),
    ) {
        self.count_on_workers(group, &map_store.draft().groups[&group], WorkerLoads::remove);
        self.count_shared(group, &map_store.draft().groups[&group], -1);
        self.count_bytes(group, &map_store.draft().groups[&group], -1);
        map_store.edit_group(group, edit);
        self.count(group, &map_store.draft().groups[&group]);
    }
}

/// A node, and the number of one of its workers.
pub(super) type Worker = (NodeId, usize);
