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
//! In a bulk load every machine is slow or stalled now and then, and its leaders leave without being asked.
//! Those moves are then loans too, so that each costs one change of leader and not three or four.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    GroupId, HashMap, HashSet, Instant, NodeId, ReplicaId, coverage,
    event::MoveReason,
    health::{Cause, Waits},
    placement::ShardMap,
};

use super::{
    cluster_load::{ClusterLoad, NodeLoad},
    map_store::MapStore,
    moves::{other_failure_domains, prefer_leader, start_move},
    rebalance::{balance_stride, steady_nodes_with_space},
    room::{Room, Worker, queues},
    waits::REPORTS_KEPT,
};

/// A move must shorten the waits of one second's requests by this much in all.
const LEAST_GAIN: Duration = Duration::from_millis(500);
/// A shard that serves fewer requests a second returns from a loan at once. It takes twice as many to be lent.
const IDLE_RATE: u64 = 10;
/// A shard has little to lose anywhere if it serves fewer requests a second than this, on a worker that is in
/// turns for no more than this percentage of its time.
const LIGHT_LOAD: (u64, u8) = (50, 25);
/// A worker is crowded once it has queued for this many reports. The backlog of a pause is gone sooner.
const CROWDED_REPORTS: usize = 6;
/// A worker that is in turns for no more of its time than this can take a leader, whatever it serves.
const SPARE_BUSY_PERCENT: u8 = 66;
/// A node loses no more leaders than this in one round.
const MOVES_PER_ROUND: usize = 2;
/// How long a worker that has been relieved gains no leader, at first and at most.
const FIRST_HOLD: Duration = Duration::from_secs(10);
const LONGEST_HOLD: Duration = Duration::from_secs(300);
/// The least for a weak one. A quota that a follower never reaches shows only when the worker leads again,
/// and each such trial delays requests for a few seconds.
const WEAK_HOLD: Duration = Duration::from_secs(30);
/// The least if many other nodes have been relieved too.
const HOLD_AMONG_MANY: Duration = Duration::from_secs(90);
/// The least in a bulk load, which the node would only fail again.
pub(super) const HOLD_IN_BULK: Duration = Duration::from_secs(180);
/// It must then lead each shard for this long before it gains another.
const TRIAL: Duration = Duration::from_secs(4);
/// A relapse multiplies that time by this.
const RELAPSE_FACTOR: u32 = 3;
/// To be relieved again is a relapse for this long after a hold, or for as long as the hold if that is more.
const PROBATION: Duration = Duration::from_secs(60);

/// What relief remembers between rounds. A new planner starts with none of it, and measures again.
#[derive(Default)]
pub(super) struct Relief {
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
    length: Duration,
    until: Instant,
}

impl Relief {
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
            let is_up =
                map.members.contains_key(&node) && cluster_load.node_load(node).is_available;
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
                workers.for_each(|worker| self.hold_back((node, worker), WEAK_HOLD, now));
            }
        }
        self.loans.retain(|_, loan| {
            let [home, host] = [loan.home, loan.host.node()].map(|it| cluster_load.node_load(it));
            home.is_available && (!home.slow || room.is_in_bulk) && host.failure_domain.may_lead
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

    /// Notes that the shard leaves a worker, which should then gain none for at `least` so long.
    pub fn lend(
        &mut self,
        group: GroupId,
        from: Worker,
        to: ReplicaId,
        least: Duration,
        now: Instant,
    ) {
        self.hold_back(from, least, now);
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
        self.holds.insert(worker, Hold { length, until: now + length });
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
        let (here, there) = (room.usual_wait(from), room.usual_wait(to));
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
        if cluster_load.has_just_lost_a_node() {
            return;
        }
        let unsettled = self.unsettled_workers(cluster_load, map_store.draft());
        let searches = if may_copy { balance_stride(cluster_load) } else { 0 };
        let mut round = Round { relief: self, cluster_load, room, map_store, unsettled, searches };
        round.relieve_every_node();
        round.end_loans();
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

/// A shard that could leave a worker, and how long its requests wait there.
#[derive(Clone, Copy)]
struct Departure {
    group: GroupId,
    rate: u64,
    from: Worker,
    wait: Duration,
}

/// One round of relief.
struct Round<'r, 'a> {
    relief: &'r mut Relief,
    cluster_load: &'r mut ClusterLoad<'a>,
    room: &'r mut Room<'a>,
    map_store: &'r mut MapStore,
    unsettled: HashSet<Worker>,
    /// How many more times every node may be looked at, as a place for a copy.
    searches: usize,
}

impl Round<'_, '_> {
    fn relieve_every_node(&mut self) {
        let steady = self.cluster_load.node_loads.iter().filter(|it| it.is_steady);
        for (node, workers) in steady.map(|it| (it.node, it.leaders.workers())).collect::<Vec<_>>()
        {
            let relieved = (0..workers).filter(|&worker| self.relieve((node, worker)));
            relieved.take(MOVES_PER_ROUND).for_each(drop);
        }
    }

    /// Moves one leader from the worker if that is worth it, and says whether it did.
    fn relieve(&mut self, from: Worker) -> bool {
        // A very weak worker would not be cured by losing one leader, so nothing waits to see that.
        let is_urgent = self.room.is_very_weak(from);
        let weakness = self.room.weakness(from);
        let wait = weakness.unwrap_or_else(|| self.room.crowding(from, CROWDED_REPORTS));
        if wait < Waits::MARGIN || !is_urgent && self.unsettled.contains(&from) {
            return false;
        }
        // mutant: crowded_keeps_busiest
        let kept = usize::from(weakness.is_none());
        let shards = self.room.led(from).shards.iter().skip(kept);
        let shards =
            shards.filter(|it| it.0 >= 2 * IDLE_RATE && self.cluster_load.has_settled(it.1));
        let departures: Vec<_> =
            shards.map(|&(rate, group)| Departure { group, rate, from, wait }).collect();

        let transfer = departures.iter().find_map(|&departure| {
            let worker = |to: &ReplicaId| self.cluster_load.worker(departure.group, to.node());
            let able = self.able_followers(departure.group).filter(|to| {
                let to = worker(to);
                self.has_room(departure, to)
                    && (is_urgent || !self.unsettled.contains(&to))
                    && (weakness.is_some()
                        || self.evens_out(departure, to)
                        || self.room.busy_percent(to) <= SPARE_BUSY_PERCENT)
            });
            // A worker that hands over by itself meanwhile goes by the named successors, which are spread evenly.
            let successor = self.map_store.draft().groups[&departure.group].target.get(1);
            let load = |to: &ReplicaId| {
                let bias = if Some(to) == successor { 0 } else { departure.rate / 2 };
                self.room.led(worker(to)).rate().saturating_add(bias)
            };
            Some((departure, able.min_by_key(load)?))
        });
        let copy = || departures.iter().find_map(|&it| Some((it, self.start_copy(it)?)));
        let Some((departure, to)) = transfer.or_else(copy) else { return false };
        coverage::reached("placement: a leader leaves a worker that queues");
        let least = match weakness {
            _ if self.room.is_in_bulk => HOLD_IN_BULK,
            _ if self.room.is_one_of_many(from.0) => HOLD_AMONG_MANY,
            Some(_) => WEAK_HOLD,
            None => FIRST_HOLD,
        };
        self.relief.lend(departure.group, from, to, least, self.cluster_load.now);
        self.transfer(departure.group, from, to, MoveReason::Queueing);
        true
    }

    /// The followers that could lead the shard now, and have no failure to get over.
    fn able_followers(&self, group: GroupId) -> impl Iterator<Item = ReplicaId> {
        let assignment = &self.map_store.draft().groups[&group];
        self.cluster_load.eligible_leaders(group, assignment).filter(|replica| {
            assignment.leaving.is_empty() && may_host(self.cluster_load.node_load(replica.node()))
        })
    }

    /// Whether the shard would wait so much less on that worker as to pay for the move.
    fn has_room(&self, Departure { rate, wait, .. }: Departure, to: Worker) -> bool {
        let there = self.room.usual_wait(to);
        // mutant: relief_needs_room
        queues(wait, there)
            && (wait - there).as_secs_f64() * rate as f64 >= LEAST_GAIN.as_secs_f64()
            && !self.relief.is_held(to, self.cluster_load.now)
    }

    /// Whether that worker would then still serve clearly less than the crowded one does now.
    fn evens_out(&self, Departure { rate, from, .. }: Departure, to: Worker) -> bool {
        let here = self.room.led(from).rate();
        self.room.led(to).rate().saturating_add(rate) <= here - here / 8
    }

    /// Gives the shard a replica on a node that has room, if a lasting crowd is more than its own nodes can
    /// share. Weakness and an even load copy nothing, and a node makes one such copy at a time.
    fn start_copy(&mut self, departure: Departure) -> Option<ReplicaId> {
        let Departure { group, from, .. } = departure;
        let lasting = Departure { wait: self.room.crowding(from, REPORTS_KEPT), ..departure };
        let (cluster_load, map) = (&*self.cluster_load, self.map_store.draft());
        let assignment = &map.groups[&group];
        let is_free = |it: &NodeLoad| it.is_steady && it.copies == 0;
        if lasting.wait < Waits::MARGIN
            || !cluster_load.is_stable(group, assignment)
            || !assignment.target.iter().all(|it| is_free(cluster_load.node_load(it.node())))
        {
            return None;
        }
        self.searches = self.searches.checked_sub(1)?;
        if !self.room.has_hot_shards(from) {
            return None;
        }
        let options = assignment.target.iter().filter_map(|&replaced| {
            let others = other_failure_domains(cluster_load, assignment, Some(replaced));
            let overlaps = cluster_load.node_load(replaced.node()).failure_domain.overlaps(&others);
            let nodes = steady_nodes_with_space(cluster_load, group, assignment, replaced)
                .filter(|it| is_free(it) && may_host(it))
                .filter(|it| it.failure_domain.overlaps(&others) <= overlaps);
            let workers = nodes.map(|it| cluster_load.worker(group, it.node)).filter(|&to| {
                !self.unsettled.contains(&to)
                    && self.has_room(lasting, to)
                    && self.evens_out(lasting, to)
            });
            let costs = workers.map(|to| {
                let is_stray = map.cells().is_stray(group, to.0);
                (self.room.led(to).rate(), is_stray, replaced.node() == from.0, replaced, to.0)
            });
            costs.min()
        });
        let (.., replaced, to) = options.min()?;
        coverage::reached("placement: a replica moves to relieve a leader");
        start_move(self.cluster_load, self.map_store, group, from.0, Some(replaced), to);
        self.map_store.draft().groups[&group].replica_on(to)
    }

    /// Gives leaders back to the homes that have room again, unless that would bring a crowd back too.
    fn end_loans(&mut self) {
        for (group, loan) in self.relief.loans.clone() {
            let nodes = [loan.host.node(), loan.home];
            let [host, home] = nodes.map(|node| self.cluster_load.worker(group, node));
            let Some(rate) = self.cluster_load.state(group).map(|it| it.rate()) else { continue };
            let evens_out =
                self.room.led(home).rate().saturating_add(rate.saturating_add(rate / 2))
                    <= self.room.led(host).rate().saturating_add(4 * IDLE_RATE);
            // mutant: crowd_stays_spread
            if !evens_out
                || [host, home].iter().any(|it| self.unsettled.contains(it))
                || !self.relief.may_take(self.cluster_load, self.room, group, nodes)
            {
                continue;
            }
            let back = self.able_followers(group).find(|it| it.node() == loan.home);
            if let Some(to) = back {
                coverage::reached("placement: a leader that was lent returns");
                self.transfer(group, host, to, MoveReason::Balance);
            }
            if back.is_some()
                || self.map_store.draft().groups[&group].replica_on(loan.home).is_none()
            {
                self.relief.loans.remove(&group);
            }
        }
    }

    fn transfer(&mut self, group: GroupId, from: Worker, to: ReplicaId, why: MoveReason) {
        let worker = self.cluster_load.worker(group, to.node());
        self.room.transfer(group, from, worker);
        self.unsettled.extend([from, worker]);
        prefer_leader(self.cluster_load, self.map_store, group, from.0, to, why);
    }
}

fn may_host(node_load: &NodeLoad) -> bool {
    node_load.is_steady && node_load.failure_domain.may_lead
}
