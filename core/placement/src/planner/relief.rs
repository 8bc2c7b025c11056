//! Relief: moving leaders from workers that queue to workers that have [room](super::room), and back.
//!
//! A leader moves only if that saves its requests enough waiting to outweigh a cold cache, and only if the
//! queue would not go with it. It would not if the worker is *weak*, which is to say that it is short of a
//! core. Otherwise the worker is *crowded*. It then keeps its busiest shard, and gives the others away one
//! at a time, to workers that serve less or are often idle.
//!
//! Such a move is a *loan*. Balancing by count still counts the shard where it was, and so does not undo it.
//! A worker that has been relieved gains no leader for a while, and then takes its own back one at a time.
//! Each relapse makes that while longer, so even wrong guesses soon stop moving anything.
//!
//! The busy shards that leave a slow node are loans too. In a bulk load every machine is slow or stalled now and
//! then, so any leader that leaves is a loan, which costs two changes of leader and not three or four.

mod round;

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    GroupId, HashMap, HashSet, Instant, NodeId, ReplicaId, coverage,
    health::{Cause, Waits},
    placement::{Property, ShardMap},
};

use self::round::Round;
use super::{
    cluster_load::{ClusterLoad, NodeLoad},
    map_store::MapStore,
    rebalance::balance_stride,
    room::{Room, queues},
};
use crate::{
    limits::relief::{
        FIRST_HOLD, IDLE_RATE, LIGHT_LOAD, LONGEST_HOLD, PROBATION, RELAPSE_FACTOR, TRIAL,
        WEAK_HOLD,
    },
    planner::cluster_load::Worker,
};

/// What relief remembers between rounds. A new planner knows only which nodes the map calls weak.
#[derive(Default)]
pub(super) struct Relief {
    began: Instant,
    loans: BTreeMap<GroupId, Loan>,
    holds: HashMap<Worker, Hold>,
    /// The nodes that were slow in the last round.
    slow: HashSet<NodeId>,
    /// The preferred leader of each shard that has been seen to lead it.
    installed: HashMap<GroupId, ReplicaId>,
}

#[derive(Clone, Copy)]
struct Loan {
    /// Where the shard would be led if no worker queued.
    home: NodeId,
    /// The node that it last left, and the replica that it went to.
    left: NodeId,
    host: ReplicaId,
}

#[derive(Clone, Copy)]
struct Hold {
    /// Whether it was short of a core when it last gave up a leader.
    is_weak: bool,
    /// When that was.
    began: Instant,
    length: Duration,
    until: Instant,
}

impl Relief {
    pub fn new(map: &ShardMap, now: Instant) -> Relief {
        let mut relief = Relief { began: now, ..Relief::default() };
        for profile in map.weak_nodes().iter().filter_map(|&node| map.profile(node)) {
            for worker in 0..profile.workers.into() {
                // mutant: weakness_outlives_planner
                relief.hold_back_as_weak((profile.id, worker), WEAK_HOLD, now);
            }
        }
        relief
    }

    /// The home of each shard that is lent.
    pub fn homes(&mut self, map: &ShardMap) -> HashMap<GroupId, NodeId> {
        self.loans.retain(|group, loan| {
            map.groups.get(group).is_some_and(|it| it.target[0] == loan.host)
                && map.members.contains_key(&loan.home)
                && map.members.contains_key(&loan.left)
        });
        self.loans.iter().map(|(&group, loan)| (group, loan.home)).collect()
    }

    /// The nodes that have lately had to give up a leader.
    pub fn relieved(&self) -> HashSet<NodeId> {
        self.holds.keys().map(|&(node, _)| node).collect()
    }

    /// Brings the holds up to date, and forgets the loans that other rules have overtaken.
    pub fn review(&mut self, cluster_load: &ClusterLoad, room: &Room, map: &ShardMap) {
        let now = cluster_load.now;
        self.holds.retain(|&(node, _), hold| {
            // A node that has been away may have been mended, and its leaders left for that reason.
            let is_up = map.members.contains_key(&node) && !cluster_load.node_load(node).is_unfit;
            is_up && now - hold.until < PROBATION.max(hold.length)
        });
        for (&group, assignment) in map.groups.range(..GroupId::MAP) {
            let preferred = assignment.target[0];
            if cluster_load.state(group).is_some_and(|state| state.leader == preferred.node()) {
                self.installed.insert(group, preferred);
            } else if !room.is_in_bulk || self.installed.get(&group) != Some(&preferred) {
                self.installed.remove(&group);
            }
        }
        for (&worker, hold) in &mut self.holds {
            if now < hold.until && room.is_short_of_a_core(worker) {
                hold.until = now + hold.length;
            }
        }
        let were_slow = std::mem::take(&mut self.slow);
        for node_load in &cluster_load.node_loads {
            let node = node_load.node;
            let Some(cause) = cluster_load.liveness.node(node).slow else { continue };
            self.slow.insert(node);
            // Its neighbours test its network and its disk while it leads nothing, but cannot test its cores.
            if cause == Cause::Pauses && !were_slow.contains(&node) {
                let workers = 0..node_load.leaders.workers();
                workers.for_each(|worker| self.hold_back_as_weak((node, worker), WEAK_HOLD, now));
            }
        }
        self.loans.retain(|_, loan| {
            let [home, host] = [loan.home, loan.host.node()].map(|it| cluster_load.node_load(it));
            home.is_available && host.failure_domain.may_lead
        });
    }

    /// Whether, in a bulk load, a fit follower has taken the shard over from its preferred leader.
    pub fn is_taken_over(
        &self,
        cluster_load: &ClusterLoad,
        map: &ShardMap,
        group: GroupId,
    ) -> bool {
        let (assignment, leader) =
            (&map.groups[&group], cluster_load.state(group).map(|it| it.leader));
        // mutant: lost_lead_is_a_loan
        self.installed.get(&group) == Some(&assignment.target[0])
            && cluster_load.eligible_leaders(group, assignment).any(|it| Some(it.node()) == leader)
    }

    /// Notes that a shard leaves a node that is slow, or has lost it in a bulk load. If the shard is busy that is a
    /// loan, since moves that only even out the counts would all have to be undone.
    pub fn note_eviction(
        &mut self,
        cluster_load: &ClusterLoad,
        room: &Room,
        group: GroupId,
        from: NodeId,
        to: ReplicaId,
    ) {
        let from = cluster_load.worker(group, from);
        if room.is_in_bulk {
            self.hold_back(from, FIRST_HOLD, cluster_load.now);
        }
        if room.is_in_bulk || is_busy(cluster_load, group) {
            coverage::reached("placement: a leader that has left by itself is lent");
            self.lend(group, from, to);
        }
    }

    fn lend(&mut self, group: GroupId, from: Worker, to: ReplicaId) {
        let home = self.loans.remove(&group).map_or(from.0, |loan| loan.home);
        if home != to.node() {
            self.loans.insert(group, Loan { home, left: from.0, host: to });
        }
    }

    /// Notes that the worker has had to give up a leader, and should gain none for at `least` so long.
    fn hold_back(&mut self, worker: Worker, least: Duration, now: Instant) {
        let length = match self.holds.get(&worker) {
            Some(hold) if now < hold.until => hold.length,
            // mutant: relapse_holds_longer
            Some(hold) => (hold.length * RELAPSE_FACTOR).min(LONGEST_HOLD),
            None => least,
        };
        let length = length.max(least);
        let is_weak = self.is_held_as_weak(worker, now);
        self.holds.insert(worker, Hold { is_weak, began: now, length, until: now + length });
    }

    fn is_held_as_weak(&self, worker: Worker, now: Instant) -> bool {
        self.is_held(worker, now) && self.holds[&worker].is_weak
    }

    fn hold_back_as_weak(&mut self, worker: Worker, least: Duration, now: Instant) {
        self.hold_back(worker, least, now);
        self.holds.entry(worker).and_modify(|hold| hold.is_weak = true);
    }

    fn is_held(&self, worker: Worker, now: Instant) -> bool {
        self.holds.get(&worker).is_some_and(|hold| now < hold.until)
    }

    /// Whether a shard may go to this node merely to even out the counts, or to end a loan.
    pub fn may_take(
        &self,
        cluster_load: &ClusterLoad,
        room: &Room,
        group: GroupId,
        [from, to]: [NodeId; 2],
    ) -> bool {
        let [from, to] = [from, to].map(|node| cluster_load.worker(group, node));
        let rate = cluster_load.state(group).map_or(0, |state| state.rate());
        let is_light = match self.loans.contains_key(&group) {
            true => rate < IDLE_RATE,
            false => rate < LIGHT_LOAD.0 && room.busy_percent(from) <= LIGHT_LOAD.1,
        };
        if is_light && !room.is_in_bulk {
            return true;
        }
        // A worker that queues beside most others would only have to give the shard up again.
        let (here, there) = (room.usual_wait(from).min(room.typical_wait), room.usual_wait(to));
        let has_been_tried = |group| {
            let led_for = cluster_load.state(group).map(|it| it.unchanged_for(cluster_load.now));
            cluster_load.has_settled(group) && led_for >= Some(TRIAL)
        };
        match self.holds.get(&to) {
            None => !queues(there, here),
            Some(hold) => {
                cluster_load.now >= hold.until
                    && there <= here * 3 / 2 + Waits::MARGIN / 2
                    && room.led(to).shards.iter().all(|it| has_been_tried(it.1))
            }
        }
    }

    /// Lends and returns leaders. It moves no replica unless `may_copy`.
    pub fn plan<'a>(
        &mut self,
        cluster_load: &mut ClusterLoad<'a>,
        room: &mut Room<'a>,
        map_store: &mut MapStore,
        may_copy: bool,
    ) {
        if cluster_load.has_just_lost_a_node() || room.is_overloaded {
            return;
        }
        let unsettled = self.unsettled_workers(cluster_load, map_store.draft());
        let searches = if may_copy { balance_stride(cluster_load) } else { 0 };
        let mut round = Round { relief: self, cluster_load, room, map_store, unsettled, searches };
        round.relieve_every_node();
        round.end_loans();
    }

    /// Names in the map the nodes most of whose workers have been emptied for their weakness. Everybody then treats
    /// them as slow, until their holds end or their shards have little to do.
    pub fn name_weak_nodes(
        &self,
        cluster_load: &ClusterLoad,
        room: &Room,
        map_store: &mut MapStore,
    ) {
        let (map, now) = (map_store.draft(), cluster_load.now);
        // Every shard seems idle until its rate has been measured.
        if now - self.began < cluster_load.liveness.tuning.rebalance_delay
            || self.holds.is_empty() && map.weak_nodes().is_empty()
        {
            return;
        }
        let is_weak = |node_load: &&NodeLoad| {
            let (node, workers) = (node_load.node, node_load.leaders.workers());
            let emptied = (0..workers).map(|worker| (node, worker)).filter(|&worker| {
                self.is_held_as_weak(worker, now) && room.led(worker).shards.is_empty()
            });
            let mut held = map.groups.iter().filter(|(_, it)| it.replica_on(node).is_some());
            2 * emptied.count() > workers && held.any(|(&group, _)| is_busy(cluster_load, group))
        };
        let nodes = &cluster_load.node_loads;
        let mut weak: Vec<_> = nodes.iter().filter(is_weak).map(|it| it.node).collect();
        // The others have to take their clients.
        weak.sort_by_key(|node| !map.weak_nodes().contains(node));
        weak.truncate((nodes.len() + 2) / 5);
        weak.sort_unstable();
        if weak != map.weak_nodes() {
            coverage::reached("placement: the map names other weak nodes");
            map_store.set_property(Property::WeakNodes(weak));
        }
    }

    /// The workers whose reports have yet to show what the last moves have done.
    fn unsettled_workers(&self, cluster_load: &ClusterLoad, map: &ShardMap) -> HashSet<Worker> {
        let mut workers = HashSet::default();
        for (&group, assignment) in map.groups.range(..GroupId::MAP) {
            if !cluster_load.has_settled(group) {
                let left = self.loans.get(&group).map(|loan| loan.left);
                let nodes = left.into_iter().chain([assignment.target[0].node()]);
                workers.extend(nodes.map(|node| cluster_load.worker(group, node)));
            }
        }
        workers
    }
}

fn is_busy(cluster_load: &ClusterLoad, group: GroupId) -> bool {
    cluster_load.state(group).is_some_and(|it| it.rate() >= LIGHT_LOAD.0)
}
