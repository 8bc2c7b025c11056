//! Searches among hundreds of nodes that hold replicas, which are paid for from the ration.

use tallyport_model::{GroupId, ReplicaId, placement::Assignment};

use super::*;

/// Each three nodes in a row share a group. No node has any peers yet.
fn fleet(size: usize) -> Network {
    let (mut network, mut map) = (Network::new(size, 0), map(size));
    for group in 0..size.div_ceil(3) {
        let replicas = (0..3).map(|nth| ReplicaId::new(id((3 * group + nth) % size), 0));
        let assignment = Arc::new(Assignment::founded_by(replicas.collect()));
        Arc::make_mut(&mut map).groups.insert(GroupId(group as u16), assignment);
    }
    network.nodes.iter_mut().for_each(|node| node.monitor.set_map(map.clone()));
    network
}

/// The pings a second of all nodes together, once each has wanted so many silent ones for three seconds.
fn pings_for_silent_nodes(mut network: Network, silent: usize) -> usize {
    let size = network.nodes.len();
    (0..silent).for_each(|node| network.kill(node));
    for me in silent..size {
        // One peer that answers shows it that its own network has room.
        network.nodes[me].peers = (0..silent).chain([((me + 1) % size).max(silent)]).collect();
    }
    network.pass(3);
    network.nodes.iter_mut().for_each(|node| node.pings = 0);
    network.pass(6);
    network.nodes.iter().map(|node| node.pings).sum::<usize>() / 6
}

#[test]
fn a_whole_fleet_sends_a_silent_machine_only_a_few_thousand_pings_a_second() {
    for (size, silent) in [(400, 50), (1000, 25)] {
        let pings = pings_for_silent_nodes(fleet(size), silent);
        assert!((500..5000).contains(&pings), "{pings} for {silent} of {size} nodes");
    }
}

#[test]
fn hundreds_of_broken_links_earn_their_own_searches_within_five_seconds() {
    // In the second case the first relays to be tried are cut off too.
    for broken in [Vec::from_iter((1..500).map(|it| 2 * it)), Vec::from_iter(1..500)] {
        let mut network = fleet(1000);
        network.nodes[0].peers = (1..1000).collect();
        network.pass(1);
        network.cuts.extend(broken.iter().map(|&peer| (0, peer)));
        assert!(network.serves_in_time(), "{} have relays", network.nodes[0].relays.len());
        network.cuts.clear();
        network.pass(150);
        assert!(network.nodes.iter().all(|node| node.monitor.deadline().is_none()));
    }
}

#[test]
fn a_link_that_breaks_long_after_other_peers_died_is_relayed_around_at_once() {
    for peer in [1, 300] {
        let mut network = fleet(1000);
        network.nodes[0].peers = (100..103).chain([2, peer]).collect();
        (100..103).chain([2]).for_each(|dead| network.kill(dead));
        network.pass(10);
        network.cuts.insert((0, peer));
        network.pass(1);
        assert!(network.nodes[0].relays.keys().eq(&[peer]));
    }
}

/// Whether a stranger's link is relayed around in so many seconds, if it breaks as 25 others die.
fn is_found_among_the_dead(seconds: usize) -> bool {
    let mut network = fleet(1000);
    network.nodes[0].peers = (100..=125).collect();
    (100..125).for_each(|dead| network.kill(dead));
    network.cuts.insert((0, 125));
    network.pass(seconds);
    network.nodes[0].relays.contains_key(&125)
}

#[test]
fn a_broken_link_among_dead_strangers_gets_its_turn() {
    assert!(is_found_among_the_dead(140));
}

/// An expected failure: journal/bugs/cluster/search-waits-its-turn.md says why.
#[test]
#[should_panic(expected = "no relay in time")]
fn a_broken_link_among_dead_strangers_is_relayed_around_within_five_seconds() {
    assert!(is_found_among_the_dead(5), "no relay in time");
}
