//! Dead, frozen and slow relays, and broken links.

use tallyport_model::transport::Handling;
use tallyport_transport::MAX_HOPS;

use crate::{
    network::{Health, Network, frame, id, ms, zone},
    traffic::{RAFT, cluster},
};

/// A broken link must be passed within 5 seconds, and the request itself needs some of those.
const REPAIR_MS: u64 = 3000;

#[test]
fn a_frozen_relay_is_passed_over_long_before_it_is_dead() {
    let mut network = cluster(135);
    network.nodes[20].health = Health::Silent;
    let pairs = network.random_pairs(10_000);
    assert!(network.exchange(&pairs, Handling::QUESTION, 100).lost > 0);
    assert_eq!(network.exchange(&pairs, Handling::QUESTION, 600).lost, 0);
    assert!(network.nodes.iter().all(|node| node.transport.dead_links().next().is_none()));
}

#[test]
fn a_slow_relay_is_passed_over_and_used_again_when_it_recovers() {
    let mut network = cluster(135);
    let pairs = network.random_pairs(10_000);
    network.nodes[20].lateness = ms(60);
    network.run(ms(2000));
    let relayed = |network: &Network| network.nodes[20].transport.counts().relayed;
    let others = Vec::from_iter(pairs.iter().copied().filter(|it| it.0 != 20 && it.1 != 20));
    let outcome = network.exchange(&others, Handling::QUESTION, 200);
    assert!(outcome.lost == 0 && outcome.slowest() < ms(20), "{:?}", outcome.slowest());
    assert_eq!(relayed(&network), 0);
    network
        .assert_delivers(&network.pairs_with(21).into_iter().chain([(21, 20)]).collect::<Vec<_>>());
    network.nodes[20].lateness = ms(0);
    network.run(ms(8000));
    network.assert_delivers(&pairs);
    assert!(relayed(&network) > 20);
}

#[test]
fn all_of_a_thousand_nodes_soon_hear_of_one_that_refuses_connections() {
    let mut network = cluster(1000);
    let before = network.total(|it| it.packets);
    network.kill(500);
    network.run(ms(300));
    for node in network.well() {
        assert!(!network.nodes[node].transport.reaches(id(500)), "{node}");
    }
    let packets = network.total(|it| it.packets) - before;
    assert!(packets < 1000 * 150, "{packets}");
    let pairs = network.random_pairs(5000);
    assert!(network.assert_delivers(&pairs) <= 4);
    assert_eq!(network.stranger_diallers(), []);
}

#[test]
fn nobody_dials_a_silent_stranger() {
    let mut network = cluster(135);
    network.nodes[20].health = Health::Silent;
    network.run(ms(REPAIR_MS));
    let pairs = Vec::from_iter(network.well().into_iter().map(|node| (node, 20)));
    for handling in [Handling::QUESTION, RAFT] {
        assert_eq!(network.exchange(&pairs, handling, 1000).lost, pairs.len());
    }
    assert_eq!(network.stranger_diallers(), []);
    assert_eq!(network.total(|it| it.relayed), 0);
    assert!(network.dials.len() <= 2 * 16, "{}", network.dials.len());
}

#[test]
fn the_rest_carry_on_when_a_zone_is_lost() {
    for (count, hops) in [(3, 1), (40, 1), (400, 4)] {
        let mut network = cluster(count);
        for node in (0..count).filter(|&node| zone(node) == 1) {
            network.nodes[node].health = Health::Silent;
        }
        let pairs = network.random_pairs(3000);
        network.run(ms(REPAIR_MS));
        assert!(network.assert_delivers(&pairs) <= hops);
        assert_eq!(network.stranger_diallers(), []);
    }
}

#[test]
fn links_that_fail_one_way_or_both_are_gone_round_until_they_mend() {
    for (count, broken, hops) in [(3, 1, 2), (40, 60, 2), (90, 100, 5)] {
        let mut network = cluster(count);
        for nth in 0..broken {
            let node = network.random.usize(..count);
            let peer = network.random.choice(network.neighbours(node)).unwrap();
            network.narrowed.insert((node, peer), 0);
            network.narrowed.extend((nth % 2 == 1).then_some(((peer, node), 0)));
        }
        let pairs = network.random_pairs(3000);
        // Traffic that still passes the other way must not hide the fault.
        network.exchange(&pairs, Handling::QUESTION, REPAIR_MS - 150);
        assert!((2..=hops).contains(&network.assert_delivers(&pairs)), "among {count}");
        for &(node, peer) in network.narrowed.keys() {
            assert!(network.nodes[node].transport.dead_links().any(|it| it == id(peer)));
            assert!(network.nodes[peer].transport.dead_links().any(|it| it == id(node)));
        }
        let broken = Vec::from_iter(network.narrowed.keys().copied());
        assert_eq!(network.exchange(&broken, RAFT, 10).lost, 0);
        network.narrowed.clear();
        network.run(ms(REPAIR_MS));
        assert_eq!(network.assert_delivers(&broken), 1);
    }
}

#[test]
fn a_link_that_has_stalled_relays_again_once_it_answers_promptly() {
    let mut network = cluster(54);
    let (far, near): (Vec<_>, Vec<_>) = network.neighbours(0).into_iter().partition(|&it| it >= 9);
    // Both shortest ways to `beyond` begin with one of these.
    let stalled = [far[0], near[0]];
    let is_beyond = |&node: &usize| {
        node != 0 && stalled.iter().all(|peer| network.neighbours(node).contains(peer))
    };
    let beyond = (0..54).find(is_beyond).unwrap();
    // The last probe is held up for a time that depends on when the stall ends.
    for stall in (1000..1500).step_by(100) {
        for peer in stalled {
            network.held.extend([(0, peer), (peer, 0)].map(|way| (way, network.now + ms(stall))));
        }
        network.exchange(&stalled.map(|peer| (peer, 0)).repeat(20), Handling::QUESTION, stall);
        network.run(ms(1100));
        assert_eq!(network.assert_delivers(&[(0, beyond)]), 2, "after {stall} ms");
        network.run(ms(10_000));
    }
}

#[test]
fn a_link_that_loses_only_large_packets_stays_dead() {
    let mut network = cluster(3);
    network.narrowed.insert((0, 1), 1500);
    network.send(frame((0, 1), (Handling::VALUES, 0), 4000, 0));
    network.run(ms(REPAIR_MS));
    for ticket in 0..100 {
        network.send(frame((0, 1), (Handling::VALUES, 0), 4000, ticket));
        network.run(ms(100));
    }
    assert_eq!(network.deliveries.len(), 100);
}

#[test]
fn what_waited_for_a_link_that_dies_goes_another_way() {
    let mut network = cluster(3);
    network.cut(0, 1);
    network.send(frame((0, 1), (Handling::NOTICE, 0), 1 << 20, 0));
    network.run(ms(REPAIR_MS));
    let arrived =
        Vec::from_iter(network.deliveries.iter().map(|it| (it.frame.size() >> 20, it.hops)));
    assert_eq!(arrived, [(1, 2)]);
}

#[test]
fn nodes_that_lose_all_their_links_bridge_to_the_majority() {
    let mut network = cluster(400);
    for node in [7, 300] {
        network.neighbours(node).into_iter().for_each(|peer| network.cut(node, peer));
    }
    network.run(ms(REPAIR_MS));
    for node in [7, 300] {
        assert!(network.assert_delivers(&network.pairs_with(node)) <= 5);
        assert!(network.sockets(node) <= 8);
    }
    assert_eq!(network.stranger_diallers(), [7, 300]);
}

#[test]
fn a_cell_that_is_cut_off_bridges_until_its_links_mend() {
    let mut network = cluster(72);
    for node in 0..9 {
        let outside = network.neighbours(node).into_iter().filter(|&peer| peer >= 9);
        outside.for_each(|peer| network.cut(node, peer));
    }
    network.run(ms(REPAIR_MS));
    let pairs = network.random_pairs(3000);
    assert!(network.assert_delivers(&pairs) <= 4);
    network.narrowed.clear();
    network.run(ms(14_000));
    assert!((0..72).all(|node| network.sockets(node) == 15));
    assert_eq!(network.assert_delivers(&pairs), 2);
}

#[test]
fn two_nodes_that_share_only_one_working_peer_reach_each_other() {
    let mut network = cluster(400);
    (1..200).for_each(|peer| network.cut(0, peer));
    (201..400).for_each(|peer| network.cut(1, peer));
    network.run(ms(REPAIR_MS));
    network.assert_delivers(&[network.pairs_with(0), network.pairs_with(1)].concat());
}

#[test]
fn a_link_that_breaks_as_a_third_of_the_nodes_die_is_gone_round() {
    let mut network = cluster(400);
    (267..400).for_each(|node| network.nodes[node].health = Health::Silent);
    network.cut(0, 1);
    network.run(ms(REPAIR_MS));
    assert_eq!(network.assert_delivers(&[(0, 1), (1, 0)]), 2);
}

#[test]
fn two_dozen_links_that_lose_large_packets_are_all_gone_round() {
    let mut network = cluster(40);
    network.narrowed.extend((1..25).map(|peer| ((0, peer), 1500)));
    for _ in 0..3 {
        network.deliveries.clear();
        (1..25).for_each(|peer| network.send(frame((0, peer), (Handling::VALUES, 0), 4000, 0)));
        network.run(ms(REPAIR_MS));
    }
    assert_eq!(network.deliveries.len(), 24);
}

/// An expected failure: journal/bugs/cluster/many-broken-links.md says why.
#[test]
#[should_panic(expected = "the halves stay apart")]
fn two_halves_that_only_one_pair_of_strangers_can_join_are_joined_in_time() {
    let mut network = cluster(400);
    let pairs = (0..200).flat_map(|node| (200..400).map(move |peer| (node, peer)));
    pairs.filter(|&it| it != (7, 333)).for_each(|(node, peer)| network.cut(node, peer));
    network.run(ms(5000));
    assert!(
        network.exchange(&[(7, 334)], Handling::QUESTION, 0).lost == 0,
        "the halves stay apart"
    );
}

#[test]
fn a_node_that_is_alone_dials_eight_strangers_a_second() {
    let mut network = cluster(135);
    (1..135).for_each(|peer| network.cut(0, peer));
    network.run(ms(6000));
    network.dials.clear();
    network.run(ms(2000));
    let neighbours = network.neighbours(0);
    let strange = network.dials.iter().filter(|it| it.0 == 0 && !neighbours.contains(&it.1));
    assert!((15..=17).contains(&strange.count()));
    assert_eq!(network.stranger_diallers(), [0]);
}

#[test]
fn a_chain_is_followed_up_to_the_limit_of_hops() {
    let mut network = cluster(12);
    (0..12).for_each(|node| (node + 2..12).for_each(|peer| network.cut(node, peer)));
    network.run(ms(REPAIR_MS));
    let limit = usize::from(MAX_HOPS);
    assert_eq!(network.assert_delivers(&[(0, limit), (limit, 0)]), MAX_HOPS);
    assert_eq!(network.exchange(&[(0, limit + 1)], Handling::QUESTION, 1).lost, 1);
}

#[test]
fn a_frame_that_outruns_the_news_goes_on_and_not_back() {
    let mut network = cluster(6);
    let working = [(0, 1), (0, 2), (1, 4), (2, 4), (1, 3), (3, 5), (2, 5)];
    for pair in (0..6).flat_map(|node| (0..node).map(move |peer| (peer, node))) {
        if !working.contains(&pair) {
            network.cut(pair.0, pair.1);
        }
    }
    network.run(ms(REPAIR_MS));
    network.cut(1, 4);
    network.nodes[1].transport.link_down(id(4), network.now);
    assert_eq!(network.assert_delivers(&[(0, 4)]), 5, "by 1, 3, 5 and 2");
}

#[test]
fn a_restarted_node_withdraws_the_report_of_its_last_run() {
    let mut network = cluster(4);
    for peer in [2, 3] {
        network.cut(1, peer);
        network.run(ms(REPAIR_MS));
    }
    network.kill(1);
    network.narrowed.clear();
    network.start(1, network.layout.clone());
    [(0, 2), (0, 3)].into_iter().for_each(|(one, other)| network.cut(one, other));
    network.run(ms(REPAIR_MS));
    assert_eq!(network.assert_delivers(&network.pairs_with(0)), 2);
}

#[test]
fn a_seed_replays_exactly_through_random_faults_and_all_mends() {
    let run = |seed| {
        let mut network = cluster(63);
        network.random.seed(seed);
        for _ in 0..25 {
            let (node, peer) = network.random_pairs(1)[0];
            match network.random.u8(..4) {
                0 => network.kill(node),
                1 => network.nodes[node].health = Health::Silent,
                2 => network.neighbours(node).into_iter().for_each(|it| network.cut(node, it)),
                _ => _ = network.narrowed.insert((node, peer), 0),
            }
            let pairs = network.random_pairs(100);

            for (nth, pair) in pairs.into_iter().enumerate() {
                let handling = if nth < 5 { RAFT } else { Handling::QUESTION };
                network.send(frame(pair, (handling, 0), 100, 0));
            }
            network.run(ms(150));
        }
        assert!(network.deliveries.iter().all(|it| it.hops <= MAX_HOPS));
        network.narrowed.clear();
        for node in 0..63 {
            if network.nodes[node].health != Health::Well {
                network.start(node, network.layout.clone());
            }
        }
        network.run(ms(5000));
        let pairs = network.random_pairs(2000);
        assert_eq!(network.assert_delivers(&pairs), 2, "seed {seed}");
        network.total(|it| it.bytes)
    };
    assert_eq!(run(1), run(1));
    run(2);
}
