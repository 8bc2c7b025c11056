//! One round of relief: which leaders leave a worker that queues, where they go, and which return.

use std::time::Duration;

use tallyport_model::{GroupId, HashSet, ReplicaId, coverage, event::MoveReason, health::Waits};

use super::{Hold, Relief};
use crate::{
    limits::{
        planner_waits::RECENT_REPORTS,
        relief::{FIRST_HOLD, HOLD_AMONG_MANY, IDLE_RATE, WEAK_HOLD},
        relief_round::{CROWDED_REPORTS, LEAST_GAIN, MOVES_PER_ROUND, PROVEN_AFTER, SPARE_PERCENT},
    },
    planner::{
        cluster_load::{ClusterLoad, NodeLoad, Worker},
        liveness::GroupState,
        map_store::MapStore,
        moves::{other_failure_domains, prefer_leader, start_move, steady_nodes_with_space},
        room::{Room, queues},
    },
};

/// A shard that could leave a worker, and how long its requests wait there.
#[derive(Clone, Copy)]
struct Departure {
    group: GroupId,
    rate: u64,
    from: Worker,
    wait: Duration,
    /// See [`Round::strictness`].
    strictness: u32,
}

/// One round of relief.
pub(super) struct Round<'r, 'a> {
    pub relief: &'r mut Relief,
    pub cluster_load: &'r mut ClusterLoad<'a>,
    pub room: &'r mut Room<'a>,
    pub map_store: &'r mut MapStore,
    pub unsettled: HashSet<Worker>,
    /// How many more times every node may be looked at, as a place for a copy.
    pub searches: usize,
}

impl Round<'_, '_> {
    pub fn relieve_every_node(&mut self) {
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
        let strictness = self.strictness(from);
        let crowding = || self.room.crowding(from, CROWDED_REPORTS * strictness as usize);
        let wait = weakness.unwrap_or_else(|| crowding() / strictness);
        if wait < Waits::MARGIN || !is_urgent && self.unsettled.contains(&from) {
            return false;
        }
        // mutant: crowded_keeps_busiest
        let kept = usize::from(weakness.is_none());
        let shards = self.room.led(from).shards.iter().skip(kept);
        let shards =
            shards.filter(|it| it.0 >= 2 * IDLE_RATE && self.cluster_load.has_settled(it.1));
        let departures: Vec<_> = shards
            .map(|&(rate, group)| Departure { group, rate, from, wait, strictness })
            .collect();

        let transfer = departures.iter().find_map(|&departure| {
            let worker = |to: &ReplicaId| self.cluster_load.worker(departure.group, to.node());
            let able = self.able_followers(departure.group).filter(|to| {
                let to = worker(to);
                self.has_room(departure, to)
                    && (is_urgent || !self.unsettled.contains(&to))
                    && (weakness.is_some()
                        || self.evens_out(departure, to)
                        || self.is_spare(departure, to))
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
            Some(_) if self.room.is_one_of_many(from.0) => HOLD_AMONG_MANY,
            Some(_) => WEAK_HOLD,
            None => FIRST_HOLD,
        };
        match weakness {
            Some(_) => self.relief.hold_back_as_weak(from, least, self.cluster_load.now),
            None => self.relief.hold_back(from, least, self.cluster_load.now),
        }
        self.relief.lend(departure.group, from, to);
        self.transfer(departure.group, from, to, MoveReason::Queueing);
        true
    }

    /// Noise takes a worker that is nearly full over any one limit in the end. So every margin is multiplied by
    /// this, which doubles once the worker has carried the same shards for a while.
    fn strictness(&self, worker: Worker) -> u32 {
        let now = self.cluster_load.now;
        let is_old = |&(_, group): &(u64, GroupId)| {
            self.cluster_load.state(group).is_some_and(|it| it.unchanged_for(now) >= PROVEN_AFTER)
        };
        let was_relieved = |hold: &Hold| now - hold.began < PROVEN_AFTER;
        let is_proven = !self.relief.holds.get(&worker).is_some_and(was_relieved)
            && self.room.led(worker).shards.iter().all(is_old);
        // mutant: proven_worker_keeps_leaders
        1 + u32::from(is_proven)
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

    /// Whether that worker would then still serve clearly less than the crowded one does now. Rates may only be
    /// swinging, so that must hold of their lasting rates too.
    fn evens_out(&self, Departure { group, from, strictness, .. }: Departure, to: Worker) -> bool {
        // mutant: swings_move_nothing
        [GroupState::rate, GroupState::lasting_rate].into_iter().all(|rate| {
            let (here, there) = (self.served(from, rate), self.served(to, rate));
            let moved = self.cluster_load.state(group).map_or(0, rate);
            there.saturating_add(moved) <= here - here / 8 * u64::from(strictness)
        })
    }

    /// Whether that worker would still be idle at times if it led the shard too, and is not merely in a lull.
    fn is_spare(&self, Departure { rate, from, strictness, .. }: Departure, to: Worker) -> bool {
        let now = self.served(to, GroupState::rate);
        let then = self.served(to, GroupState::lasting_rate).max(now).saturating_add(rate);
        let busy = u64::from(self.room.busy_percent(to));
        let busy = then.saturating_mul(busy).checked_div(now).unwrap_or(busy);
        // Anything that fits there is better than a refusal here.
        let margin =
            if self.room.is_full(from) { 0 } else { SPARE_PERCENT * u64::from(strictness) };
        busy <= 100 - margin
    }

    fn served(&self, worker: Worker, rate: fn(&GroupState) -> u64) -> u64 {
        let states =
            self.room.led(worker).shards.iter().filter_map(|it| self.cluster_load.state(it.1));
        states.map(rate).fold(0, u64::saturating_add)
    }

    /// Gives the shard a replica on a node that has room, if a lasting crowd is more than its own nodes can
    /// share. Weakness and an even load copy nothing, and a node makes one such copy at a time.
    fn start_copy(&mut self, departure: Departure) -> Option<ReplicaId> {
        let Departure { group, from, .. } = departure;
        let wait = self.room.crowding(from, RECENT_REPORTS) / departure.strictness;
        let lasting = Departure { wait, ..departure };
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
    pub fn end_loans(&mut self) {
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
