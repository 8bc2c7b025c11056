//! Nine nodes under load, of which some are weak or crowded. Leaders must go where there is room, and
//! few may move.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{GroupId, event::Event};

use super::{
    OverloadRun, Scenario, USUAL_SLOWDOWN,
    clients::{Load, percentile},
    scenario::Disturbance,
    traffic::Pattern,
};
use crate::{
    check,
    disk::Lane,
    quota::Quota,
    rng::{SeededRng, Time, millis, seconds},
    trace::Trace,
};

const NODES: usize = 9;

/// With `is_bulk`, any heavy writing counts as a bulk load.
fn cluster(shards: u16, slowdown: u32, is_bulk: bool) -> OverloadRun {
    let scenario = Scenario {
        pattern: Pattern::Cold,
        disturbance: Disturbance::Pause,
        nodes: NODES,
        workers: 1,
        shards,
        slowdown,
        latency: Duration::from_micros(500),
        fixed_load: None,
    };
    let mut overload = OverloadRun::new(scenario, 0, Trace::new(None));
    // The cores are slow, so the logs are written slowly too.
    let tuning = &mut overload.run.cluster.setup.tuning.placement;
    tuning.heavy_log_rate /= 4 * scenario.slowdown;
    if is_bulk {
        tuning.bulk_log_rate = tuning.heavy_log_rate;
    }
    overload.run.form().unwrap();
    overload.run.recover().unwrap();
    overload.run.pass(seconds(8)).unwrap();
    // Checking the workers' state after each turn would take nearly all of the time. The answers are checked.
    let processes = overload.run.cluster.machines.iter_mut().flat_map(|it| &mut it.process);
    processes.flat_map(|it| &mut it.threads).for_each(|it| it.unverified_turns = u64::MAX);
    overload
}

impl OverloadRun {
    pub(super) fn set_quota(&mut self, machine: usize, quota: Option<(Duration, Duration)>) {
        let process = self.run.cluster.machines[machine].process.as_mut().expect("it runs");
        for thread in &mut process.threads {
            thread.quota = quota.map(|(allowed, period)| Quota::new(allowed, period));
        }
    }

    fn shards_led_by(&self, machine: usize) -> usize {
        self.run.groups_led_by(machine).into_iter().filter(|&it| it != GroupId::MAP).count()
    }

    /// Offers the load, and returns the p99 of those who were served meanwhile.
    fn p99_over(&mut self, load: Load, length: Duration) -> Duration {
        let span = self.offer(load, length).unwrap();
        percentile(&self.clients.latencies_of_served(&span), 99)
    }

    /// How many elections have been won since then, and what else has been done to move anything.
    pub(super) fn changes_since(&self, since: Time) -> (usize, BTreeMap<String, usize>) {
        let (mut elections, mut causes) = (0, BTreeMap::new());
        for (.., event) in self.run.cluster.events.iter().filter(|it| it.0 >= since) {
            elections += usize::from(matches!(event, Event::Elected { .. }));
            let cause = match event {
                Event::LeaderTransfer { reason, .. } => format!("handed over: {reason:?}"),
                Event::PreferredLeaderChanged { reason, .. } => format!("planned: {reason:?}"),
                Event::NodeSlow { slowness } => format!("slow: {:?}", slowness.cause),
                Event::ReplicaMoveBegan { .. } => panic!("a replica moves: {event:?}"),
                _ => continue,
            };
            *causes.entry(cause).or_default() += 1;
        }
        (elections, causes)
    }

    pub(super) fn check_the_answers(&mut self) {
        self.offer(Load::Closed(0), seconds(2)).unwrap();
        self.run.recover().and_then(|()| self.run.await_cleanup()).unwrap();
        check::check(&self.run.cluster.history).unwrap();
    }
}

/// The machine that hosts the planner is weak for 20 seconds, at 60% of the cluster's capacity. It has no
/// clients of its own.
fn one_weak_node_is_relieved(weaken: impl FnOnce(&mut OverloadRun, usize)) {
    let mut overload = cluster(2 * NODES as u16, 3 * USUAL_SLOWDOWN, false);
    let victim = overload.run.cluster.leaders()[&GroupId::MAP].0;
    overload.clients.avoided = Some(victim);
    overload.offer(Load::Closed(512), millis(500)).unwrap();
    let full = overload.offer(Load::Closed(512), millis(500)).unwrap();
    let load = Load::Resent(0.6 * overload.clients.goodput(&full));
    overload.offer(load, seconds(1)).unwrap();
    let calm = overload.p99_over(load, seconds(3));

    let began = overload.run.cluster.now;
    weaken(&mut overload, victim);
    let first = [(); 5].map(|()| overload.p99_over(load, seconds(1)));
    let later = [(); 5].map(|()| overload.p99_over(load, seconds(3)));
    let (elections, causes) = overload.changes_since(began);
    let story = format!("{load:.0?}: {calm:.1?}, {first:.1?}, {later:.1?}, {elections} {causes:?}");
    println!("{story}");
    assert!(later.iter().all(|&p99| p99 <= 2 * calm) && elections <= 12, "{story}");
    // A balancer is told to send no clients to a node that has been relieved of all its leaders.
    let process = overload.run.cluster.machines[victim].process.as_ref().expect("it runs");
    assert_eq!(process.threads[0].worker.report().slow, overload.shards_led_by(victim) == 0);

    overload.set_quota(victim, None);
    overload.offer(Load::Resent(400.0), seconds(35)).unwrap();
    assert_eq!(overload.shards_led_by(victim), 2);
    overload.check_the_answers();
}

fn a_third_of_a_core(period: Duration) {
    one_weak_node_is_relieved(|overload, victim| {
        overload.set_quota(victim, Some((period * 3 / 10, period)));
    });
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_node_that_steadily_has_a_third_of_a_core_is_relieved() {
    a_third_of_a_core(millis(1));
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_node_that_has_a_third_of_a_core_in_short_bursts_is_relieved() {
    a_third_of_a_core(millis(10));
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_node_that_has_a_third_of_a_core_in_long_bursts_is_relieved() {
    a_third_of_a_core(millis(100));
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_node_with_a_slow_disk_delays_nobody() {
    one_weak_node_is_relieved(|overload, victim| {
        let cluster = &mut overload.run.cluster;
        cluster.machines[victim].disk.slow_down(Lane::Log, millis(10), cluster.now + seconds(20));
    });
}

/// The callers never rest, and each disk is slow for seconds at a time while it compacts. Two of the machines
/// are short of processor time throughout. Returns the changes of leader for every hundred shards.
fn changes_on_uneven_machines(is_bulk: bool) -> usize {
    let shards = 6 * NODES as u16;
    let (mut overload, mut rng) = (cluster(shards, 6 * USUAL_SLOWDOWN, is_bulk), SeededRng::new(0));
    let began = overload.run.cluster.now;
    for machine in [2, 7] {
        overload.set_quota(machine, Some((millis(20), millis(50))));
    }
    for _ in 0..120 {
        let now = overload.run.cluster.now;
        for machine in &mut overload.run.cluster.machines[..NODES] {
            if machine.disk.slow_until() <= now && rng.chance(0.1) {
                let until = now + seconds(2) + rng.up_to(seconds(4));
                machine.disk.slow_down(Lane::Log, millis(20) + rng.up_to(millis(100)), until);
            }
        }
        overload.offer(Load::Closed(128), seconds(1)).unwrap();
    }
    let goodput = overload.clients.goodput(&(began..overload.run.cluster.now));
    let (elections, causes) = overload.changes_since(began);
    println!("{goodput:.0}/s, {elections} {causes:?}");
    overload.check_the_answers();
    100 * elections / usize::from(shards)
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_bulk_load_on_uneven_machines_moves_few_leaders() {
    assert!(changes_on_uneven_machines(true) < 100);
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn in_a_bulk_load_a_slow_disk_loses_its_leaders_within_five_seconds_and_gets_them_back() {
    for offset in [0, 150, 300] {
        let (mut overload, load) =
            (cluster(2 * NODES as u16, 6 * USUAL_SLOWDOWN, true), Load::Resent(2500.0));
        overload.offer(load, seconds(2) + millis(offset)).unwrap();
        let cluster = &mut overload.run.cluster;
        let seen = cluster.events.len();
        cluster.machines[4].disk.slow_down(Lane::Log, millis(150), cluster.now + seconds(5));
        overload.offer(load, seconds(5)).unwrap();
        let events = &overload.run.cluster.events;
        assert_eq!(overload.shards_led_by(4), 0, "{:?}", &events[seen..]);
        overload.offer(load, seconds(25)).unwrap();
        assert_eq!(overload.shards_led_by(4), 2);
    }
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn heavy_writing_on_uneven_machines_moves_few_leaders() {
    assert!(changes_on_uneven_machines(false) < 150);
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn nothing_moves_while_every_node_is_busy() {
    let mut overload = cluster(2 * NODES as u16, 3 * USUAL_SLOWDOWN, false);
    let began = overload.run.cluster.now;
    overload.offer(Load::Closed(2048), seconds(12)).unwrap();
    assert_eq!(overload.changes_since(began), (0, BTreeMap::new()));
}
