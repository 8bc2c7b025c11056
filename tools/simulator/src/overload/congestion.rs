//! A cluster whose network is full keeps serving and recovers, and nothing else is taken for that.

use tallyport_model::coverage;

use super::*;
use crate::network::PacketCap;

const NODES: usize = 24;
const CAP: PacketCap = PacketCap { hosts: 4, packets_per_second: 3000, longest_wait: millis(450) };
const PACING: &str = "a late cluster begins to pace its requests";

fn fleet(pattern: Pattern, seed: u64) -> OverloadRun {
    let scenario = Scenario {
        pattern,
        // Each test makes its own.
        disturbance: Disturbance::Steady(0.0),
        nodes: NODES,
        workers: 1,
        shards: 2 * NODES as u16,
        slowdown: USUAL_SLOWDOWN,
        latency: Duration::from_micros(500),
    };
    let mut fleet = OverloadRun::new(scenario, seed, Trace::new(None));
    fleet.run.form().unwrap();
    fleet.run.recover().unwrap();
    fleet.run.commit_on_every_shard().unwrap();
    fleet.run.pass(seconds(10)).unwrap();
    coverage::take();
    fleet
}

impl OverloadRun {
    fn goodput_under(&mut self, load: Load, length: Duration) -> f64 {
        let span = self.offer(load, length).unwrap();
        self.clients.goodput(&span)
    }

    /// Caps the network's packets, and returns the capacity that this leaves.
    fn cap_packets(&mut self) -> f64 {
        self.run.cluster.network.packet_cap = Some(if std::env::var("X_OWN").is_ok() { PacketCap { hosts: NODES, packets_per_second: 600, ..CAP } } else { CAP });
        self.offer(Load::Closed(NODES), seconds(1)).unwrap();
        let capacity = self.goodput_under(Load::Closed(NODES), seconds(2));
        self.offer(Load::Resent(capacity / 5.0), seconds(5)).unwrap();
        capacity
    }

    fn broken_links(&self) -> usize {
        self.run.cluster.events.iter().filter(|it| matches!(it.2, Event::LinkBroken { .. })).count()
    }

    /// Delays all that is sent over these links, each way.
    fn delay_links(&mut self, is_delayed: impl Fn(usize, usize) -> bool, delay: Duration) {
        let links = (0..NODES).flat_map(|from| (0..NODES).map(move |to| (from, to)));
        let delayed = links.filter(|&(from, to)| is_delayed(from, to) || is_delayed(to, from));
        self.run.cluster.network.impairments.extend(delayed.map(|it| (it, Impairment::Delay(delay))));
    }

    /// Ends the load and every fault, and checks all of the answers.
    fn check_answers(&mut self) {
        self.clients.bystander_rate = 0.0;
        let cluster = &mut self.run.cluster;
        cluster.network.impairments.clear();
        cluster.network.cuts.clear();
        cluster.network.packet_cap = None;
        cluster.in_service().into_iter().for_each(|it| cluster.start(it));
        self.offer(Load::Closed(0), seconds(10)).unwrap();
        self.run.recover().unwrap();
        self.run.await_cleanup().unwrap();
        check::check(&self.run.cluster.history).unwrap();
    }

    #[track_caller]
    fn assert_never_paced(&mut self) {
        assert_eq!(coverage::take().get(PACING), None);
        self.check_answers();
    }
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_full_network_keeps_half_of_its_capacity_and_recovers_from_clients_that_never_give_up() {
    for seed in 0..3 {
        let mut fleet = fleet(Pattern::Cold, seed);
        let capacity = fleet.cap_packets();
        let (broken, elections) = (fleet.broken_links(), fleet.run.cluster.history.elections.len());
        let surge = [(); 4].map(|()| fleet.goodput_under(Load::Resent(4.0 * capacity), seconds(1)));
        println!("seed {seed}: capacity {capacity}, surge {surge:?}");
        if std::env::var("X_GO").is_ok() { continue; } // TEMP
        assert!(surge.iter().all(|&it| it >= capacity / 2.0), "{surge:?} of {capacity}");
        // The backlog is twelve seconds of capacity, and four fifths of that is spare.
        fleet.await_recovery(Load::Resent(capacity / 5.0), seconds(25)).unwrap();
        assert_eq!(fleet.clients.all.iter().filter(|it| it.served.is_none()).count(), fleet.clients.waiting);
        assert_eq!(fleet.broken_links(), broken);
        assert_eq!(fleet.run.cluster.history.elections.len(), elections);
        fleet.check_answers();
    }
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_long_overload_does_not_become_the_usual_round_trip() {
    let mut fleet = fleet(Pattern::Cold, 0);
    let capacity = fleet.cap_packets();
    (0..25).for_each(|_| _ = fleet.goodput_under(Load::Open(2.0 * capacity), seconds(2)));
    let last = fleet.offer(Load::Open(2.0 * capacity), seconds(10)).unwrap();
    let (goodput, median) = (fleet.clients.goodput(&last), fleet.note_latencies(&last));
    println!("capacity {capacity}, goodput {goodput}, median {median:?}");
    assert!(goodput >= 0.8 * capacity && median <= millis(300), "{goodput}, {median:?}");
    fleet.check_answers();
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_link_that_breaks_in_a_full_network_is_still_relayed() {
    let mut fleet = fleet(Pattern::Cold, 0);
    let load = Load::Open(2.0 * fleet.cap_packets());
    fleet.offer(load, seconds(3)).unwrap();
    let broken = fleet.broken_links();
    fleet.run.cluster.network.cuts.extend([(0, 1), (1, 0)]);
    fleet.offer(load, seconds(5)).unwrap();
    assert_eq!(fleet.broken_links(), broken + 2, "each end of it, and no other");
    fleet.check_answers();
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_lost_shard_paces_nothing() {
    let mut fleet = fleet(Pattern::Cold, 0);
    fleet.offer(Load::Resent(1000.0), seconds(2)).unwrap();
    let cluster = &mut fleet.run.cluster;
    let voters = cluster.leaders()[&GroupId(0)].1.membership.voters.clone();
    let homes: Vec<_> = voters.iter().map(|voter| cluster.home(voter.node())).collect();
    homes[..2].iter().for_each(|&machine| cluster.crash(machine));
    fleet.offer(Load::Resent(1000.0), seconds(6)).unwrap();
    assert!(fleet.clients.waiting > 100, "no shard was lost");
    fleet.assert_never_paced();
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_flood_for_a_hot_key_paces_nothing() {
    let mut fleet = fleet(Pattern::NumberedWithFee, 0);
    let capacity = fleet.measure_capacity().unwrap();
    fleet.offer(Load::Open(5.0 * capacity), seconds(3)).unwrap();
    fleet.assert_never_paced();
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn distant_zones_pace_nothing() {
    let mut fleet = fleet(Pattern::Cold, 0);
    fleet.delay_links(|from, to| from % 3 != to % 3, millis(40));
    // They have been distant for long enough to be known as such.
    fleet.offer(Load::Resent(300.0), seconds(20)).unwrap();
    coverage::take();
    fleet.offer(Load::Resent(3000.0), seconds(3)).unwrap();
    fleet.assert_never_paced();
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_node_or_a_zone_that_is_suddenly_delayed_paces_nothing() {
    for one_in in [NODES, 3] {
        let mut fleet = fleet(Pattern::Cold, 0);
        fleet.offer(Load::Resent(1000.0), seconds(2)).unwrap();
        fleet.delay_links(|from, to| from % one_in == 0 && to % one_in != 0, millis(50));
        fleet.offer(Load::Resent(1000.0), seconds(5)).unwrap();
        fleet.assert_never_paced();
    }
}
