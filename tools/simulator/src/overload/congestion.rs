//! A full network stretches a cluster's timeouts and limits its requests, and no fault of a few nodes does.

use super::*;
use crate::network::PacketCap;

const NODES: usize = 24;
const CAP: PacketCap = PacketCap { hosts: 4, packets_per_second: 3000, longest_wait: millis(450) };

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
        fixed_load: None,
    };
    let mut fleet = OverloadRun::new(scenario, seed, Trace::new(None));
    fleet.run.form().unwrap();
    fleet.run.recover().unwrap();
    fleet.run.commit_on_every_shard().unwrap();
    fleet.run.pass(seconds(10)).unwrap();
    fleet
}

/// Whether a congestion window has held back a request since this was last asked.
fn has_any_request_waited() -> bool {
    tallyport_model::coverage::take().contains_key("a request waits for the congestion window")
}

impl OverloadRun {
    fn goodput_under(&mut self, load: Load, length: Duration) -> f64 {
        let span = self.offer(load, length).unwrap();
        self.clients.goodput(&span)
    }

    /// Caps the network's packets, and returns the capacity that this leaves.
    fn cap_packets(&mut self, cap: PacketCap) -> f64 {
        self.run.cluster.network.packet_cap = Some(cap);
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
        self.run
            .cluster
            .network
            .impairments
            .extend(delayed.map(|it| (it, Impairment::Delay(delay))));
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

    /// The longest that any running worker would wait beyond its usual timeouts.
    fn longest_grace(&self) -> Duration {
        let processes = self.run.cluster.machines.iter().filter_map(|it| it.process.as_ref());
        processes.flat_map(|it| &it.threads).map(|it| it.worker.grace()).max().unwrap_or_default()
    }

    /// Offers a load for so many seconds, in none of which may any timeout be stretched.
    #[track_caller]
    fn assert_no_grace(&mut self, load: Load, length: usize) {
        let mut grace = Duration::ZERO;
        for _ in 0..length {
            self.offer(load, seconds(1)).unwrap();
            grace = grace.max(self.longest_grace());
        }
        self.check_answers();
        assert!(grace.is_zero(), "timeouts are stretched by {grace:?}");
    }
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn no_link_is_called_broken_in_a_full_network_but_one_that_is() {
    let mut fleet = fleet(Pattern::Cold, 0);
    let load = Load::Open(2.0 * fleet.cap_packets(CAP));
    let (broken, dials) = (fleet.broken_links(), fleet.run.cluster.network.dials);
    fleet.offer(load, seconds(4)).unwrap();
    let dials = fleet.run.cluster.network.dials - dials;
    println!("{dials} dials, and a grace of {:?}", fleet.longest_grace());
    assert_eq!(dials, 0, "links were taken for dead");
    assert_eq!(fleet.broken_links(), broken);
    fleet.run.cluster.network.cuts.extend([(0, 1), (1, 0)]);
    fleet.offer(load, seconds(10)).unwrap();
    assert_eq!(fleet.broken_links(), broken + 2, "each end of it, and no other");
    fleet.check_answers();
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_lost_shard_stretches_no_timeout() {
    let mut fleet = fleet(Pattern::Cold, 0);
    fleet.offer(Load::Resent(1000.0), seconds(2)).unwrap();
    let cluster = &mut fleet.run.cluster;
    let voters = cluster.leaders()[&GroupId(0)].1.membership.voters.clone();
    let homes: Vec<_> = voters.iter().map(|voter| cluster.home(voter.node())).collect();
    homes[..2].iter().for_each(|&machine| cluster.crash(machine));
    fleet.assert_no_grace(Load::Resent(1000.0), 6);
    assert!(!has_any_request_waited());
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_flood_for_a_hot_key_stretches_no_timeout() {
    let mut fleet = fleet(Pattern::NumberedWithFee, 0);
    fleet.assert_no_grace(Load::Open(20_000.0), 2);
    let calls = &fleet.run.cluster.history.calls;
    assert!(calls.iter().any(|it| it.answer() == Some(&Answer::Overloaded)), "it was no flood");
    assert!(!has_any_request_waited());
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_node_that_is_suddenly_delayed_stretches_no_timeout() {
    let mut fleet = fleet(Pattern::Cold, 0);
    fleet.offer(Load::Resent(1000.0), seconds(2)).unwrap();
    fleet.delay_links(|from, _| from == 0, millis(50));
    fleet.assert_no_grace(Load::Resent(1000.0), 5);
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn zones_that_become_distant_lose_no_request_and_are_soon_taken_for_distant() {
    let mut fleet = fleet(Pattern::Cold, 0);
    fleet.offer(Load::Resent(300.0), seconds(5)).unwrap();
    fleet.delay_links(|from, to| from % 3 != to % 3, millis(40));
    let goodput = [(); 8].map(|()| fleet.goodput_under(Load::Open(300.0), seconds(5)));
    assert!(goodput.iter().all(|&it| it >= 270.0), "{goodput:?}");
    fleet.assert_no_grace(Load::Resent(1000.0), 3);
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_full_network_keeps_most_of_its_capacity_and_recovers_from_clients_that_never_give_up() {
    let mut fleet = fleet(Pattern::Cold, 1);
    let capacity = fleet.cap_packets(CAP);
    let (broken, elections) = (fleet.broken_links(), fleet.run.cluster.history.elections.len());
    let first_event = fleet.run.cluster.events.len();
    let surge = [(); 4].map(|()| fleet.goodput_under(Load::Resent(4.0 * capacity), seconds(1)));
    println!("capacity {capacity}, and in the surge {surge:?}");
    assert!(surge.iter().all(|&it| it >= capacity / 2.0), "{surge:?} of {capacity}");
    assert!(has_any_request_waited());
    let calm = Load::Resent(capacity / 5.0);
    while fleet.clients.waiting as f64 > 2.0 * capacity {
        let goodput = fleet.goodput_under(calm, seconds(1));
        assert!(goodput >= capacity / 2.0, "{goodput} of {capacity}, with a backlog");
    }
    fleet.await_recovery(calm, seconds(10)).unwrap();
    assert_eq!(fleet.broken_links(), broken);
    let cluster = &fleet.run.cluster;
    assert_eq!(cluster.history.elections.len(), elections, "{:?}", &cluster.events[first_event..]);
    fleet.check_answers();
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn an_overload_that_fills_only_the_busiest_nodes_links_keeps_half_of_the_capacity() {
    let mut fleet = fleet(Pattern::Cold, 0);
    let capacity = fleet.cap_packets(PacketCap { hosts: NODES, packets_per_second: 600, ..CAP });
    let goodput = [(); 3].map(|()| fleet.goodput_under(Load::Open(2.0 * capacity), seconds(4)));
    println!("capacity {capacity}, and behind a few full links {goodput:?}");
    assert!(goodput.iter().all(|&it| it >= capacity / 2.0), "{goodput:?} of {capacity}");
    fleet.check_answers();
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_node_that_dies_in_a_full_network_is_still_replaced() {
    let mut fleet = fleet(Pattern::Cold, 0);
    let capacity = fleet.cap_packets(CAP);
    let load = Load::Open(2.0 * capacity);
    fleet.offer(load, seconds(3)).unwrap();
    let victim = fleet.run.cluster.leaders()[&GroupId(0)].0;
    fleet.run.cluster.crash(victim);
    fleet.offer(load, seconds(5)).unwrap();
    assert_ne!(fleet.run.cluster.leaders()[&GroupId(0)].0, victim);
    let goodput = fleet.goodput_under(load, seconds(3));
    assert!(goodput >= capacity / 2.0, "{goodput} of {capacity}");
    fleet.check_answers();
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_surge_that_comes_just_as_every_link_lengthens_is_soon_served_in_full() {
    let mut fleet = fleet(Pattern::Cold, 0);
    fleet.offer(Load::Open(100.0), seconds(10)).unwrap();
    fleet.delay_links(|_, _| true, millis(50));
    fleet.offer(Load::Open(1000.0), seconds(3)).unwrap();
    let goodput = fleet.goodput_under(Load::Open(1000.0), seconds(3));
    assert!(goodput >= 900.0, "{goodput}");
    fleet.check_answers();
}

#[test]
#[cfg_attr(debug_assertions, ignore = "it takes minutes unless it is optimised")]
fn a_node_or_a_zone_that_is_suddenly_delayed_holds_back_no_request() {
    for one_in in [NODES, 3] {
        let mut fleet = fleet(Pattern::Cold, 0);
        fleet.offer(Load::Resent(500.0), seconds(10)).unwrap();
        fleet.delay_links(|from, to| from % one_in == 0 && to % one_in != 0, millis(50));
        fleet.offer(Load::Resent(500.0), seconds(5)).unwrap();
        assert!(!has_any_request_waited());
    }
}
