//! Which nodes the detectors call slow, and what the planner and `status` make of that.

use std::{collections::BTreeMap, time::Duration};

use fastrand::Rng;
use tallyport_model::{
    GroupId, Instant, NodeId,
    event::Event,
    health::{Cause, Message, NodeMetrics, Slowness},
};
use tallyport_placement::slow_nodes::{Effect, SlowNodeDetector};

use crate::harness::{Harness, seconds, spread};

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The detectors of a formed cluster, on a network that only delays.
struct Detectors {
    ids: Vec<NodeId>,
    detectors: Vec<SlowNodeDetector>,
    /// How late each node sends its messages, and what it has measured of itself.
    delays: Vec<Duration>,
    loads: Vec<NodeMetrics>,
    /// Further delay from one node to another.
    link_delays: BTreeMap<(usize, usize), Duration>,
    now: Instant,
    network: BTreeMap<Instant, Vec<(usize, usize, Message)>>,
    sent: Vec<usize>,
    /// All the padding that has been sent, and how many bytes of it cross a link in a millisecond.
    padding: usize,
    bandwidth: usize,
    events: Vec<(usize, Event)>,
}

impl Detectors {
    fn of(harness: &Harness) -> Detectors {
        let detectors = harness.nodes.iter().zip(0..).map(|(node, seed)| {
            let mut detector =
                SlowNodeDetector::new(node.disk.id, seed, &harness.tuning, Instant(0));
            detector.set_view(node.view.as_ref().unwrap(), Instant(0));
            detector
        });
        let nodes = harness.nodes.len();
        Detectors {
            ids: harness.nodes.iter().map(|node| node.disk.id).collect(),
            detectors: detectors.collect(),
            delays: vec![Duration::ZERO; nodes],
            loads: vec![NodeMetrics::default(); nodes],
            link_delays: BTreeMap::new(),
            now: Instant(0),
            network: BTreeMap::new(),
            sent: vec![0; nodes],
            padding: 0,
            bandwidth: usize::MAX,
            events: Vec::new(),
        }
    }

    fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.now = self.now + millis(1);
            for (from, to, message) in self.network.remove(&self.now).unwrap_or_default() {
                self.detectors[to].receive(self.ids[from], message, self.loads[to], self.now);
            }
            (0..self.ids.len()).for_each(|node| self.turn(node));
        }
    }

    fn turn(&mut self, node: usize) {
        self.detectors[node].tick(self.loads[node], self.now);
        for effect in self.detectors[node].effects() {
            match effect {
                Effect::Send { to, message } => {
                    let to = self.ids.iter().position(|&id| id == to).unwrap();
                    let link = self.link_delays.get(&(node, to)).copied().unwrap_or_default();
                    let padding = match &message {
                        Message::Ping(ping) => ping.padding.len(),
                        Message::Pong(pong) => pong.padding.len(),
                        Message::SuspicionReport(_) => 0,
                    };
                    self.padding += padding;
                    let transfer = millis((padding / self.bandwidth) as u64);
                    let arrives = self.now + millis(1) + self.delays[node] + link + transfer;
                    self.network.entry(arrives).or_default().push((node, to, message));
                    self.sent[node] += 1;
                }
                Effect::Event(event) => self.events.push((node, event)),
                Effect::SlowNodes(_) => {}
            }
        }
    }

    /// Each time that a node was found slow.
    fn found_slow(&self) -> Vec<(usize, Cause)> {
        let found = self.events.iter().filter_map(|(node, event)| match event {
            Event::NodeSlow { slowness } => Some((*node, slowness.cause)),
            _ => None,
        });
        found.collect()
    }

    fn recoveries(&self) -> usize {
        self.events.iter().filter(|(_, it)| matches!(it, Event::NodeRecovered { .. })).count()
    }
}

/// What is found in a cluster of three whose node 0 answers 200 ms late, and has this load.
fn late_node_with(metrics: NodeMetrics) -> Vec<(usize, Cause)> {
    let mut cluster = Detectors::of(&Harness::formed(3));
    (cluster.delays[0], cluster.loads[0]) = (millis(200), metrics);
    cluster.run(seconds(10));
    cluster.found_slow()
}

#[test]
fn a_node_that_is_late_because_of_its_own_work_is_not_slow() {
    let idle = NodeMetrics::default();
    assert_eq!(late_node_with(idle), [(0, Cause::Delay)]);
    assert_eq!(late_node_with(NodeMetrics { saturated: true, ..idle }), []);
    assert_eq!(late_node_with(NodeMetrics { working: millis(70).into(), ..idle }), []);
    let catching_up =
        NodeMetrics { working: millis(70).into(), paused: millis(190).into(), ..idle };
    assert_eq!(late_node_with(catching_up), [(0, Cause::Pauses)]);
}

#[test]
fn a_node_that_keeps_pausing_is_found_although_load_makes_every_answer_late() {
    let mut cluster = Detectors::of(&Harness::formed(3));
    cluster.loads.fill(NodeMetrics { working: millis(150).into(), ..NodeMetrics::default() });
    cluster.loads[0] = NodeMetrics { paused: millis(190).into(), ..NodeMetrics::default() };
    cluster.delays = vec![millis(300), millis(150), millis(150)];
    cluster.run(seconds(4));
    assert_eq!(cluster.found_slow(), [(0, Cause::Pauses)]);
}

#[test]
fn a_disk_is_slow_only_beside_disks_that_write_as_much() {
    for (log_rate, expected) in [(1 << 20, vec![(0, Cause::Disk)]), (10 << 20, vec![])] {
        let mut cluster = Detectors::of(&Harness::formed(3));
        cluster.loads.fill(NodeMetrics {
            sync: Some(millis(1).into()),
            log_rate: 1 << 20,
            ..NodeMetrics::default()
        });
        cluster.loads[0] =
            NodeMetrics { sync: Some(millis(30).into()), log_rate, ..NodeMetrics::default() };
        cluster.run(seconds(10));
        assert_eq!(cluster.found_slow(), expected);
    }
}

#[test]
fn a_disk_is_slow_beside_disks_that_write_little_if_its_load_cannot_explain_it() {
    let mut cluster = Detectors::of(&Harness::formed(3));
    let load = |sync, log_rate| NodeMetrics {
        sync: Some(millis(sync).into()),
        log_rate,
        ..NodeMetrics::default()
    };
    cluster.loads.fill(load(1, 1 << 20));
    cluster.loads[0] = load(100, 10 << 20);
    cluster.run(seconds(5));
    assert_eq!(cluster.found_slow(), [(0, Cause::Disk)]);
}

#[test]
fn a_node_that_alone_retransmits_is_slow_although_its_pings_are_on_time() {
    let found = |usual, sending_bulk| {
        let mut cluster = Detectors::of(&Harness::formed(5));
        cluster.loads.fill(NodeMetrics { retransmitted: usual, ..NodeMetrics::default() });
        cluster.loads[0] =
            NodeMetrics { retransmitted: Some(45_000), sending_bulk, ..NodeMetrics::default() };
        cluster.run(seconds(4));
        cluster.found_slow()
    };
    assert_eq!(found(Some(0), false), [(0, Cause::Loss)]);
    assert_eq!(found(Some(0), true), []);
    assert_eq!(found(Some(15_000), false), []);
    assert_eq!(found(None, false), []);
}

#[test]
fn the_node_that_loses_most_in_a_full_network_is_not_slow() {
    for (usual, grace) in [(6000, Duration::ZERO), (0, seconds(1))] {
        let mut cluster = Detectors::of(&Harness::formed(9));
        cluster.detectors.iter_mut().for_each(|detector| detector.grace = grace);
        cluster.loads.fill(NodeMetrics { retransmitted: Some(usual), ..NodeMetrics::default() });
        cluster.loads[0].retransmitted = Some(110_000);
        cluster.run(seconds(10));
        assert_eq!(cluster.found_slow(), []);
    }
}

#[test]
fn among_many_nodes_that_are_late_in_turn_only_one_that_is_far_later_is_slow() {
    let (mut cluster, mut rng) = (Detectors::of(&Harness::formed(72)), Rng::with_seed(1));
    for period in 0..40 {
        cluster.delays.fill_with(|| millis(if rng.u8(..3) == 0 { 120 } else { 0 }));
        cluster.run(millis(450));
        if period == 5 {
            cluster.link_delays.extend((0..72).map(|to| ((0, to), millis(700))));
            cluster.events.clear();
        }
    }
    let slow: Vec<_> = cluster.found_slow().into_iter().map(|(node, _)| node).collect();
    assert_eq!(slow, [0]);
}

#[test]
fn busy_nodes_in_a_late_cluster_ping_less_than_idle_ones() {
    let sent = |serving, grace| {
        let mut cluster = Detectors::of(&Harness::formed(9));
        cluster.detectors.iter_mut().for_each(|detector| detector.grace = grace);
        cluster.loads.fill(NodeMetrics { serving, ..NodeMetrics::default() });
        cluster.run(seconds(9));
        spread(cluster.sent).1
    };
    let idle_and_calm = sent(false, Duration::ZERO);
    assert!(sent(true, millis(500)) < idle_and_calm);
    assert!(2 * sent(false, millis(500)) < idle_and_calm);
    assert!(sent(true, Duration::ZERO) > 3 * idle_and_calm);
}

#[test]
fn tests_of_bandwidth_reach_their_full_size_only_on_a_network_that_has_room_for_them() {
    let padding_with = |bandwidth, cell_size| {
        let mut harness = Harness::new(1);
        harness.tuning.cell_size = cell_size;
        (0..9).for_each(|_| harness.add());
        harness.form();
        let mut cluster = Detectors::of(&harness);
        (cluster.delays[0], cluster.bandwidth) = (millis(200), bandwidth);
        cluster.run(seconds(5));
        assert_eq!(cluster.found_slow(), [(0, Cause::Delay)]);
        cluster.delays[0] = Duration::ZERO;
        cluster.run(seconds(20));
        cluster.padding
    };
    let (narrow, wide) = (padding_with(100, 3), padding_with(usize::MAX, 3));
    assert!(narrow < 256 << 10 && wide > 2 << 20, "{narrow} and {wide} bytes");
    let (narrow, wide) = (padding_with(100, 9), padding_with(usize::MAX, 9));
    assert!(narrow < 3 * (256 << 10) && wide > 3 * (2 << 20), "{narrow} and {wide} bytes");
}

#[test]
fn one_slow_link_makes_neither_of_its_ends_slow() {
    let mut cluster = Detectors::of(&Harness::formed(3));
    cluster.link_delays.insert((0, 1), millis(200));
    cluster.run(seconds(20));
    assert_eq!(cluster.found_slow(), []);
}

#[test]
fn a_node_whose_links_to_half_of_its_neighbours_are_choked_is_slow() {
    let mut cluster = Detectors::of(&Harness::formed(5));
    cluster.link_delays.extend([((0, 1), millis(200)), ((0, 2), millis(200))]);
    cluster.run(seconds(4));
    assert_eq!(cluster.found_slow(), [(0, Cause::Delay)]);
}

#[test]
fn only_one_of_three_is_ever_slow_at_once() {
    let mut cluster = Detectors::of(&Harness::formed(3));
    cluster.delays[0] = millis(100);
    cluster.run(seconds(5));
    cluster.delays[1] = millis(600);
    cluster.run(seconds(5));
    assert_eq!((cluster.found_slow(), cluster.recoveries()), (vec![(0, Cause::Delay)], 0));
}

/// An expected failure: journal/bugs/cluster/two-slow-of-three.md says why.
#[test]
#[should_panic(expected = "two are slow")]
fn only_one_of_three_is_slow_although_the_delay_moves_quickly() {
    let mut cluster = Detectors::of(&Harness::formed(3));
    cluster.run(seconds(2));
    for (delays, periods) in [([0, 600, 600], 7), ([0, 0, 600], 2), ([600, 0, 100], 24)] {
        cluster.delays = delays.map(millis).into();
        for _ in 0..500 * periods {
            cluster.run(millis(1));
            assert!(cluster.found_slow().len() - cluster.recoveries() <= 1, "two are slow");
        }
    }
}

/// An expected failure, for the same reason.
#[test]
#[should_panic(expected = "too many of 3 are slow")]
fn more_than_a_minority_are_slow_only_until_they_hear_of_each_other() {
    for nodes in [3, 5] {
        let (mut cluster, mut rng) = (Detectors::of(&Harness::formed(nodes)), Rng::with_seed(0));
        let mut minority_at = cluster.now;
        for _ in 0..200 {
            cluster.delays.fill_with(|| millis([0, 0, 100, 600][rng.usize(..4)]));
            for _ in 0..10 * rng.u32(1..10) {
                cluster.run(millis(50));
                if cluster.found_slow().len() - cluster.recoveries() <= nodes / 2 {
                    minority_at = cluster.now;
                }
                // A report waits for up to a period, and is then delayed like any message.
                assert!(cluster.now - minority_at <= millis(1500), "too many of {nodes} are slow");
            }
        }
    }
}

/// Copysets overlap in a cluster that has grown, so some nodes have fewer neighbours than others.
#[test]
fn two_slow_nodes_are_both_found_in_a_cluster_that_has_grown_from_three_to_six() {
    let mut harness = Harness::formed(3);
    for _ in 0..3 {
        harness.add();
        harness.run(seconds(30));
        harness.await_stable(seconds(600));
    }
    for pair in (0..6).flat_map(|first| (0..6).map(move |second| [first, second])) {
        let mut cluster = Detectors::of(&harness);
        cluster.run(seconds(2));
        for node in pair {
            cluster.delays[node] = millis(200);
            cluster.run(seconds(5));
            assert!(cluster.found_slow().contains(&(node, Cause::Delay)), "{node} of {pair:?}");
        }
        cluster.run(seconds(20));
        assert_eq!(cluster.recoveries(), 0, "one of {pair:?} has its leaders back");
    }
}

/// Node 0 has relapsed until its hold-down is long, and has then been well for so long when node 1
/// becomes slow. Returns whether that is found within 5 seconds.
fn is_second_slow_node_found(well_for: Duration) -> bool {
    is_found_after_relapses(&mut Detectors::of(&Harness::formed(3)), well_for)
}

fn is_found_after_relapses(cluster: &mut Detectors, well_for: Duration) -> bool {
    relapse(cluster);
    cluster.run(seconds(5));
    successors_fault(cluster, well_for, millis(100)) == Some(Cause::Delay)
}

/// Node 0 is slow whenever it leads, until it has just been found so for the fifth time.
fn relapse(cluster: &mut Detectors) {
    cluster.events.clear();
    while cluster.found_slow().len() < 5 {
        let is_leading = cluster.recoveries() == cluster.found_slow().len();
        cluster.delays[0] = millis(if is_leading { 100 } else { 0 });
        cluster.run(seconds(1));
    }
}

/// Node 0 gets well, and node 1 is then delayed. Returns what is found of it within 5 seconds.
fn successors_fault(cluster: &mut Detectors, well_for: Duration, delay: Duration) -> Option<Cause> {
    cluster.delays[0] = Duration::ZERO;
    cluster.run(well_for);
    assert_eq!(cluster.recoveries(), 4);
    cluster.delays[1] = delay;
    cluster.run(seconds(5));
    cluster.found_slow().into_iter().find(|&(node, _)| node == 1).map(|(_, cause)| cause)
}

#[test]
fn a_node_that_is_well_again_ends_its_hold_down_when_another_becomes_slow() {
    assert!(is_second_slow_node_found(seconds(10)));
}

#[test]
fn a_node_that_becomes_slow_just_as_another_gets_well_is_found_within_five_seconds() {
    assert!(is_second_slow_node_found(Duration::ZERO), "it keeps its leaders");
}

#[test]
fn a_node_that_has_lately_made_way_for_a_slow_neighbour_does_so_again() {
    let cluster = &mut Detectors::of(&Harness::formed(3));
    assert!(is_found_after_relapses(cluster, seconds(10)));
    cluster.delays[1] = Duration::ZERO;
    cluster.run(seconds(70));
    assert!(is_found_after_relapses(cluster, seconds(10)), "it keeps its leaders");
}

#[test]
fn a_second_slow_node_is_found_in_time_however_slightly_and_whenever_it_is_late() {
    for (delay, step) in [40, 600].into_iter().flat_map(|it| (0..12).map(move |step| (it, step))) {
        let cluster = &mut Detectors::of(&Harness::formed(3));
        relapse(cluster);
        cluster.run(millis(5000 + 40 * step));
        let found = successors_fault(cluster, millis(500 * step), millis(delay));
        assert!(found.is_some(), "{delay} ms late, at step {step}");
    }
}

#[test]
fn a_node_that_twice_becomes_slow_just_as_it_takes_over_is_found_both_times() {
    let cluster = &mut Detectors::of(&Harness::formed(3));
    relapse(cluster);
    assert!(successors_fault(cluster, Duration::ZERO, millis(100)).is_some());
    cluster.delays[1] = Duration::ZERO;
    cluster.run(seconds(70));
    relapse(cluster);
    assert!(
        successors_fault(cluster, Duration::ZERO, millis(100)).is_some(),
        "it keeps its leaders"
    );
}

/// An expected failure: journal/bugs/cluster/circling-leaders.md says why.
#[test]
#[should_panic(expected = "it keeps its leaders in round 4")]
fn a_node_makes_way_for_a_slow_neighbour_four_times_in_ten_minutes() {
    let cluster = &mut Detectors::of(&Harness::formed(3));
    for round in 1..=4 {
        relapse(cluster);
        let found = successors_fault(cluster, Duration::ZERO, millis(100));
        assert!(found.is_some(), "it keeps its leaders in round {round}");
        cluster.delays[1] = Duration::ZERO;
        cluster.run(seconds(70));
    }
}

#[test]
fn a_node_alone_in_a_distant_zone_is_judged_against_its_own_past() {
    let mut harness = Harness::new(1);
    (0..3).for_each(|machine| harness.add_on(machine, ["a", "b", "c"][machine], 2));
    harness.form();
    let mut cluster = Detectors::of(&harness);
    cluster.delays[2] = millis(80);
    cluster.run(seconds(20));
    assert_eq!(cluster.found_slow(), []);
    cluster.delays[2] = millis(180);
    cluster.run(seconds(4));
    assert_eq!(cluster.found_slow(), [(2, Cause::Delay)]);
}

#[test]
fn a_node_that_relapses_whenever_it_recovers_is_given_work_ever_more_rarely() {
    let mut cluster = Detectors::of(&Harness::formed(3));
    for _ in 0..600 {
        let is_leading = cluster.recoveries() == cluster.found_slow().len();
        cluster.delays[0] = millis(if is_leading { 100 } else { 0 });
        cluster.run(seconds(1));
    }
    assert!((5..=8).contains(&cluster.found_slow().len()), "{:?}", cluster.found_slow());
}

#[test]
fn a_node_sends_as_few_pings_among_a_hundred_as_among_nine() {
    let most_sent = |nodes, cell_size| {
        let mut harness = Harness::new(1);
        harness.tuning.cell_size = cell_size;
        (0..nodes).for_each(|machine| harness.add_on(machine, ["a", "b", "c"][machine % 3], 2));
        harness.form();
        let mut cluster = Detectors::of(&harness);
        cluster.run(seconds(9));
        spread(cluster.sent).1
    };
    let (few, many) = (most_sent(9, 3), most_sent(99, 3));
    assert!(few <= 9 * 25 && many <= 9 * 25, "{few} and {many} messages in 9 s");
    let (few, many) = (most_sent(9, 9), most_sent(99, 9));
    assert!(few <= 9 * 42 && many <= few, "{few} and {many} messages in 9 s");
}

fn call_slow(harness: &mut Harness, reporter: usize, slow: Option<usize>) {
    let slowness =
        Slowness { cause: Cause::Disk, measured: millis(50).into(), others: millis(1).into() };
    let slow_nodes = slow.map(|node| (harness.nodes[node].disk.id, slowness));
    harness.with_agent(reporter, |agent, _| agent.set_slow_nodes(slow_nodes.into_iter().collect()));
}

#[test]
fn the_planner_spreads_a_slow_nodes_leaders_and_leaves_its_replicas() {
    let mut harness = Harness::formed(9);
    let (victim, before) = (harness.leader_of(GroupId::MAP).unwrap(), harness.status());
    let place = before.nodes.iter().position(|it| it.addr == harness.nodes[victim].identity.client);
    let place = place.unwrap();
    call_slow(&mut harness, victim, Some(victim));
    harness.run(seconds(2));
    assert!(harness.groups.keys().all(|&group| harness.leader_of(group) != Some(victim)));
    let status = harness.await_stable(seconds(60));
    let node = &status.nodes[place];
    assert_eq!((node.slow, node.leaders, node.replicas), (true, 0, before.nodes[place].replicas));
    assert!(status.healthy && status.verdict.contains("is slow"), "{}", status.verdict);

    call_slow(&mut harness, victim, None);
    harness.run(seconds(2));
    let status = harness.await_stable(seconds(60));
    assert_eq!(status.nodes[place].leaders, before.nodes[place].leaders);
    assert!(status.verdict.starts_with("HEALTHY"), "{}", status.verdict);
}

#[test]
fn two_neighbours_can_tell_status_that_a_silent_node_is_slow() {
    let mut harness = Harness::formed(3);
    let slow =
        |harness: &mut Harness| harness.status().nodes.iter().filter(|node| node.slow).count();
    call_slow(&mut harness, 0, Some(2));
    call_slow(&mut harness, 1, Some(2));
    assert_eq!(slow(&mut harness), 0, "it answers, and says that it is well");
    harness.kill(2);
    assert_eq!(slow(&mut harness), 1);
    call_slow(&mut harness, 1, None);
    assert_eq!(slow(&mut harness), 0);
}

#[test]
fn a_node_that_fills_its_link_with_large_values_is_not_slow() {
    assert_eq!(late_node_with(NodeMetrics { sending_bulk: true, ..NodeMetrics::default() }), []);
}

#[test]
fn large_values_excuse_a_queue_that_grows_and_shrinks_but_not_a_fixed_delay() {
    for (swing, expected) in [(0, vec![(0, Cause::Delay)]), (5, vec![])] {
        let mut cluster = Detectors::of(&Harness::formed(3));
        cluster.loads.fill(NodeMetrics { serving: true, ..NodeMetrics::default() });
        cluster.loads[0].sending_bulk = true;
        for step in 0..200 {
            cluster.delays[0] = millis(100 + swing * (step % 20));
            cluster.run(millis(50));
        }
        assert_eq!(cluster.found_slow(), expected);
    }
}

#[test]
fn bursts_of_writes_do_not_excuse_a_disk_that_is_as_slow_between_them() {
    for (between, found) in [(50, vec![(0, Cause::Disk)]), (1, Vec::new())] {
        let load = |sync, log_rate| NodeMetrics {
            sync: Some(millis(sync).into()),
            log_rate,
            serving: true,
            ..NodeMetrics::default()
        };
        let mut detectors = Detectors::of(&Harness::formed(3));
        detectors.loads.fill(load(1, 10_000));
        // Each period ends in a burst.
        for _ in 0..10 {
            detectors.loads[0] = load(between, 10_000);
            detectors.run(millis(225));
            detectors.loads[0] = load(50, 10_000_000);
            detectors.run(millis(225));
        }
        assert_eq!(detectors.found_slow(), found);
    }
}

/// A hot shard delays whichever node leads it, and moves on whenever that node is found slow.
/// How often a shard moves in each five minutes, if it slows its leader whenever it `is_hot`. That is
/// given the second, and for how many seconds the leader has led.
fn moves_of_a_load(is_hot: impl Fn(usize, usize) -> bool) -> [usize; 4] {
    let mut cluster = Detectors::of(&Harness::formed(3));
    let (mut leader, mut since, mut moves) = (0, 0, [0; 4]);
    for second in 0..1200 {
        let delay = if is_hot(second, second - since) { 100 } else { 0 };
        cluster.delays =
            (0..3).map(|node| millis(if node == leader { delay } else { 0 })).collect();
        cluster.run(seconds(1));
        let is_slow = |node: usize| {
            let changes = cluster.events.iter().filter(|(at, event)| {
                *at == node && matches!(event, Event::NodeSlow { .. } | Event::NodeRecovered { .. })
            });
            changes.count() % 2 == 1
        };
        if is_slow(leader) {
            leader = (1..3).map(|it| (leader + it) % 3).find(|&it| !is_slow(it)).unwrap_or(leader);
            moves[second / 300] += 1;
            since = second;
        }
    }
    moves
}

#[test]
fn a_load_that_slows_each_of_its_leaders_moves_ever_more_rarely() {
    let moves = moves_of_a_load(|_, _| true);
    assert!(moves[3] <= 5, "moves in each five minutes: {moves:?}");
}

#[test]
fn so_does_a_load_that_comes_in_bursts_or_takes_a_while_to_slow_its_leader() {
    for moves in [moves_of_a_load(|at, _| at % 12 < 5), moves_of_a_load(|_, led| led >= 12)] {
        assert!(moves[3] <= 5, "moves in each five minutes: {moves:?}");
    }
}

/// An expected failure: journal/bugs/cluster/circling-leaders.md says why.
#[test]
#[should_panic(expected = "a busy node is called slow")]
fn a_node_whose_own_hot_shard_delays_its_link_is_not_called_slow() {
    assert_eq!(moves_of_a_load(|_, _| true), [0; 4], "a busy node is called slow");
}

#[test]
fn in_a_bulk_load_a_disk_is_slow_within_five_seconds_but_not_for_a_short_spell() {
    let harness = Harness::formed(5);
    for (spell, found) in [(2400, vec![]), (4200, vec![(0, Cause::Disk)])] {
        let mut detectors = Detectors::of(&harness);
        for (sync, length) in [(7, 2000), (400, spell), (7, 0)] {
            for (node, load) in detectors.loads.iter_mut().enumerate() {
                let sync = Some(millis(if node == 0 { sync } else { 7 }).into());
                let log_rate = harness.tuning.bulk_log_rate;
                *load = NodeMetrics { sync, log_rate, ..NodeMetrics::default() };
            }
            detectors.run(millis(length));
        }
        detectors.run(seconds(3) * u32::from(found.is_empty()));
        assert_eq!(detectors.found_slow(), found);
    }
}

/// Its own work explains its delays, so no neighbour suspects it.
#[test]
fn a_node_that_is_starved_for_over_a_second_finds_itself_slow_unless_the_others_are_too() {
    let harness = Harness::formed(5);
    let [working, starved] = [150, 400].map(|it| millis(it).into());
    for (nodes, length, found) in
        [(1, 1400, vec![(0, Cause::Pauses)]), (1, 800, vec![]), (5, 5000, vec![])]
    {
        let mut detectors = Detectors::of(&harness);
        detectors.run(seconds(2));
        detectors.loads[..nodes].fill(NodeMetrics { working, starved, ..NodeMetrics::default() });
        detectors.run(millis(length));
        detectors.loads.fill(NodeMetrics::default());
        detectors.run(seconds(1));
        assert_eq!(detectors.found_slow(), found);
    }
}

/// The grace keeps every neighbour from suspecting it.
#[test]
fn a_node_that_alone_pauses_and_has_only_late_links_finds_itself_slow_in_a_late_cluster() {
    let harness = Harness::formed(7);
    for (pausing, delay, is_slow) in
        [(1, 200, true), (1, 20, false), (0, 200, false), (7, 200, false)]
    {
        let mut detectors = Detectors::of(&harness);
        detectors.detectors.iter_mut().for_each(|it| it.grace = seconds(1));
        detectors.run(seconds(3));
        let paused = millis(150).into();
        detectors.loads[..pausing].fill(NodeMetrics { paused, ..NodeMetrics::default() });
        detectors.delays[0] = millis(delay);
        detectors.run(seconds(6));
        assert_eq!(detectors.found_slow(), Vec::from_iter(is_slow.then_some((0, Cause::Pauses))));
    }
}

#[test]
fn a_node_whose_neighbours_are_full_keeps_its_leaders_unless_it_has_all_but_stopped() {
    let harness = Harness::formed(7);
    for (full, starved, is_slow) in [(false, 500, true), (true, 500, false), (true, 2000, true)] {
        let mut detectors = Detectors::of(&harness);
        detectors.loads.fill(NodeMetrics { full, ..NodeMetrics::default() });
        detectors.run(seconds(2));
        let [paused, starved] = [millis(starved).into(); 2];
        detectors.loads[0] = NodeMetrics { paused, starved, full: true, ..NodeMetrics::default() };
        detectors.run(seconds(4));
        assert_eq!(detectors.found_slow(), Vec::from_iter(is_slow.then_some((0, Cause::Pauses))));
    }
}

#[test]
fn under_heavy_writing_a_disk_is_compared_with_the_spells_that_others_have_had() {
    let harness = Harness::formed(5);
    for (sync, found) in [(400, vec![]), (1000, vec![(0, Cause::Disk)])] {
        let mut detectors = Detectors::of(&harness);
        for (slow, sync, length) in [(1, 400, 2), (2, 400, 2), (3, 400, 2), (0, sync, 5)] {
            for (node, load) in detectors.loads.iter_mut().enumerate() {
                let sync = Some(millis(if node == slow { sync } else { 7 }).into());
                let log_rate = harness.tuning.heavy_log_rate;
                *load = NodeMetrics { sync, log_rate, ..NodeMetrics::default() };
            }
            detectors.run(seconds(length));
        }
        assert_eq!(detectors.found_slow(), found);
    }
}

#[test]
fn where_all_are_starved_in_turn_none_finds_itself_slow() {
    let mut detectors = Detectors::of(&Harness::formed(5));
    for second in 0..20 {
        for (node, load) in detectors.loads.iter_mut().enumerate() {
            let is_starved = second % 3 == 0 || node == 0 && second > 0;
            load.starved = millis(if is_starved { 400 } else { 0 }).into();
        }
        detectors.run(seconds(1));
    }
    assert_eq!(detectors.found_slow(), []);
}
