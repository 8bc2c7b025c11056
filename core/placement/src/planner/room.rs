//! Which workers queue and which have room, as one round of planning sees them.
//!
//! Waits are only ever compared. A worker *queues* beside another if its work has waited twice as long
//! and a margin more, so a cluster that is busy everywhere has no such worker.

use std::time::Duration;

use tallyport_model::{GroupId, HashMap, HashSet, NodeId, health::Waits, placement::ShardMap};

use super::{cluster_load::ClusterLoad, waits::WaitHistory};
use crate::{
    limits::planner_room::{
        EXCESS_DENIAL_PERCENT, IN_TURN_DIVISOR, LEAST_DENIAL, OVERLOAD_WAIT, WEAK_REPORTS,
    },
    planner::cluster_load::Worker,
};

/// The shards that the map wants one worker to lead.
#[derive(Default)]
pub(super) struct Led {
    /// Each with its requests a second, the busiest first.
    pub shards: Vec<(u64, GroupId)>,
}

impl Led {
    fn insert(&mut self, shard: (u64, GroupId)) {
        self.shards.insert(self.shards.partition_point(|it| it.0 >= shard.0), shard);
    }

    /// The requests a second of them all.
    pub fn rate(&self) -> u64 {
        self.shards.iter().fold(0, |sum, it| sum.saturating_add(it.0))
    }
}

pub(super) struct Room<'a> {
    histories: HashMap<NodeId, &'a WaitHistory>,
    led: HashMap<Worker, Led>,
    /// The usual wait of the median worker, and the percentage of the time for which that is denied a core.
    pub typical_wait: Duration,
    typical_denial: u8,
    /// The nodes that have lately been relieved.
    relieved: HashSet<NodeId>,
    /// Whether the median node logs as fast as in a bulk load.
    pub is_in_bulk: bool,
    /// Whether the median worker is full now and then, so that a leader would be no better off anywhere.
    pub is_overloaded: bool,
}

impl<'a> Room<'a> {
    pub fn new(
        cluster_load: &ClusterLoad<'a>,
        map: &ShardMap,
        relieved: HashSet<NodeId>,
    ) -> Room<'a> {
        let available = || cluster_load.node_loads.iter().filter(|it| it.is_available);
        let history = |node| &cluster_load.liveness.node(node).waits;
        let mut led = HashMap::<Worker, Led>::default();
        for (&group, assignment) in map.groups.range(..GroupId::MAP) {
            let rate = cluster_load.state(group).map_or(0, |state| state.rate());
            let worker = cluster_load.worker(group, assignment.target[0].node());
            led.entry(worker).or_default().insert((rate, group));
        }
        let workers = available().flat_map(|node_load| {
            (0..node_load.leaders.workers()).map(|worker| (history(node_load.node), worker))
        });
        let fullness =
            workers.clone().map(|(it, worker)| it.usual(worker, |it| it.admission.get()));
        let is_overloaded = median(fullness.collect()) >= OVERLOAD_WAIT;
        let figures = workers.map(|(history, worker)| {
            (history.usual(worker, Waits::total), history.latest(worker, Waits::denied_percent))
        });
        // A worker with no work says nothing of what work has to wait for.
        let (waits, denials) = figures.filter(|(wait, _)| !wait.is_zero()).unzip();
        let log_rates = available().map(|node_load| {
            let rate = |worker| history(node_load.node).usual(worker, |waits| waits.log_rate);
            (0..node_load.leaders.workers()).map(rate).fold(0, u32::saturating_add)
        });
        Room {
            is_in_bulk: median(log_rates.collect()) >= cluster_load.liveness.tuning.bulk_log_rate,
            is_overloaded,
            histories: available().map(|it| (it.node, history(it.node))).collect(),
            led,
            relieved,
            typical_wait: median(waits),
            typical_denial: median(denials),
        }
    }

    pub fn led(&self, worker: Worker) -> &Led {
        const NOTHING: &Led = &Led { shards: Vec::new() };
        self.led.get(&worker).unwrap_or(NOTHING)
    }

    /// Whether the worker's busiest shard serves a quarter more than the cluster's average one.
    pub fn has_hot_shards(&self, worker: Worker) -> bool {
        let shards: usize = self.led.values().map(|led| led.shards.len()).sum();
        let rate: u128 = self.led.values().map(|led| u128::from(led.rate())).sum();
        let busiest = self.led(worker).shards.first().map_or(0, |it| it.0);
        4 * u128::from(busiest) * shards as u128 >= 5 * rate
    }

    /// Notes that a shard's leader is to move.
    pub fn transfer(&mut self, group: GroupId, from: Worker, to: Worker) {
        let shards = &mut self.led.entry(from).or_default().shards;
        let shard = shards.extract_if(.., |it| it.1 == group).next();
        shard.into_iter().for_each(|shard| self.led.entry(to).or_default().insert(shard));
    }

    /// The wait that a leader must expect there.
    pub fn usual_wait(&self, (node, worker): Worker) -> Duration {
        self.histories.get(&node).map_or(Duration::ZERO, |it| it.usual(worker, Waits::total))
    }

    pub fn busy_percent(&self, (node, worker): Worker) -> u8 {
        self.histories.get(&node).map_or(0, |it| it.usual(worker, |waits| waits.busy_percent))
    }

    /// Whether so many other nodes have lately been relieved that they probably take turns to queue.
    pub fn is_one_of_many(&self, node: NodeId) -> bool {
        let others = self.relieved.len() - usize::from(self.relieved.contains(&node));
        // mutant: weak_in_turn
        others * IN_TURN_DIVISOR >= self.histories.len() && others > 1
    }

    /// The wait that the worker's own load has caused in each of so many latest reports. It is not the load's
    /// doing while the worker is denied a core, unless the worker is full.
    pub fn crowding(&self, (node, worker): Worker, reports: usize) -> Duration {
        let history = self.histories.get(&node);
        let own = |it: Waits| if self.is_denied(it) { it.admission.get() } else { it.own() };
        history.map_or(Duration::ZERO, |it| it.sustained(worker, reports, own))
    }

    /// Whether most of the latest reports show that the worker takes in less than it is offered.
    pub fn is_full(&self, (node, worker): Worker) -> bool {
        let wait = |history: &&WaitHistory| history.latest(worker, |it| it.admission.get());
        self.histories.get(&node).is_some_and(|it| wait(it) >= Waits::MARGIN)
    }

    /// The wait that each of the latest reports shows, if each also shows that the worker is denied a
    /// core far more than most are.
    fn wait_for_a_core(&self, (node, worker): Worker) -> Option<Duration> {
        let wait = self.histories.get(&node)?.sustained(worker, WEAK_REPORTS, |waits| {
            if self.is_denied(waits) { waits.total() } else { Duration::ZERO }
        });
        (!wait.is_zero()).then_some(wait)
    }

    fn is_denied(&self, waits: Waits) -> bool {
        waits.core.get() >= LEAST_DENIAL
            && waits.denied_percent() >= self.typical_denial + EXCESS_DENIAL_PERCENT
    }

    /// This shows even in a worker that leads nothing, and so has no queue.
    pub fn is_short_of_a_core(&self, worker: Worker) -> bool {
        self.wait_for_a_core(worker).is_some()
    }

    /// How long the worker's work waits, if it has been short of a core for long enough to act on. No leader
    /// would take such a wait with it.
    pub fn weakness(&self, worker: Worker) -> Option<Duration> {
        let is_mostly_denied =
            || self.histories[&worker.0].mostly(worker.1, |it| self.is_denied(it));
        self.wait_for_a_core(worker)
            .filter(|_| !self.is_one_of_many(worker.0) || is_mostly_denied())
    }

    /// Whether half of that wait would still be a queue beside most workers.
    pub fn is_very_weak(&self, worker: Worker) -> bool {
        self.weakness(worker).is_some_and(|wait| queues(wait / 2, self.typical_wait))
    }
}

fn median<T: Ord + Copy + Default>(mut figures: Vec<T>) -> T {
    figures.sort_unstable();
    figures.get(figures.len() / 2).copied().unwrap_or_default()
}

/// Whether the first wait is a queue beside the second.
pub(super) fn queues(wait: Duration, other: Duration) -> bool {
    wait >= 2 * other + Waits::MARGIN
}
