//! Links that keep going silent and coming back.

use tallyport_model::transport::Handling;
use tallyport_transport::LinkNews;

use crate::{
    network::{Network, frame, id, ms},
    traffic::cluster,
};

/// Holds up the link between nodes 0 and 1 and then lets it work, for so many milliseconds each, while
/// they talk. Returns how many frames were not delivered within 10 ms.
fn stall(network: &mut Network, (down, up): (u64, u64)) -> usize {
    network.held.extend([(0, 1), (1, 0)].map(|way| (way, network.now + ms(down))));
    let mut late = 0;
    for _ in 0..(down + up) / 10 {
        let ticket = network.now.0;
        for pair in [(0, 1), (1, 0)] {
            network.send(frame(pair, (Handling::QUESTION, 0), 100, ticket));
        }
        network.run(ms(10));
        late +=
            2 - network.deliveries.drain(..).filter(|it| it.frame.stamp().wall == ticket).count();
    }
    late
}

#[test]
fn a_link_that_keeps_stalling_is_gone_round_and_called_broken_until_it_stops() {
    for rhythm in [(600, 100), (1500, 300), (2500, 600)] {
        let mut network = cluster(3);
        (0..5000 / (rhythm.0 + rhythm.1) + 1).for_each(|_| _ = stall(&mut network, rhythm));
        assert!(network.nodes[0].told.ends_with(&[LinkNews::Broken { peer: id(1), relay: id(2) }]));
        network.nodes[0].told.clear();
        for rhythm in [rhythm, (200, 100)] {
            (0..10).for_each(|_| assert_eq!(stall(&mut network, rhythm), 0, "{rhythm:?}"));
        }
        assert_eq!(network.nodes[0].told, []);
        network.run(ms(6000));
        assert_eq!(network.nodes[0].told, [LinkNews::Mended(id(1))]);
        assert_eq!(network.assert_delivers(&[(0, 1), (1, 0)]), 1);
    }
}

#[test]
fn a_link_is_used_at_once_after_each_isolated_stall() {
    let mut network = cluster(3);
    for (rhythm, rest) in [((1000, 50), 4000), ((1000, 50), 2000), ((5000, 1000), 0)] {
        stall(&mut network, rhythm);
        assert_eq!(network.assert_delivers(&[(0, 1), (1, 0)]), 1);
        stall(&mut network, (0, rest));
    }
}

#[test]
fn a_link_on_probation_is_trusted_once_it_is_the_only_way() {
    let mut network = cluster(3);
    (0..6).for_each(|_| _ = stall(&mut network, (1500, 300)));
    assert!(network.nodes[0].transport.dead_links().eq([id(1)]));
    network.kill(2);
    network.run(ms(10));
    assert_eq!(stall(&mut network, (0, 700)), 0);
    assert!(network.nodes[0].transport.dead_links().eq([id(2)]));
}

#[test]
fn both_ends_leave_a_link_that_one_puts_on_probation_and_take_their_queues_along() {
    let mut network = cluster(3);
    for bytes in [100, 1 << 20] {
        network.held.insert((0, 1), network.now + ms(900));
        network.send(frame((0, 1), (Handling::NOTICE, 0), bytes, 0));
        // Only node 0 hears its peer through node 2.
        for _ in 0..120 {
            network.send(frame((1, 0), (Handling::QUESTION, 0), 100, 0));
            network.run(ms(10));
        }
    }
    network.run(ms(700));
    for (node, peer) in [(0, 1), (1, 0)] {
        assert!(network.nodes[node].transport.dead_links().eq([id(peer)]), "{node}");
    }
    let large = network.deliveries.iter().filter(|it| it.frame.size() >= 1 << 20);
    assert_eq!(Vec::from_iter(large.map(|it| it.hops)), [2]);
    network.run(ms(3000));
    network.send(frame((0, 1), (Handling::NOTICE, 0), 1 << 20, 1));
    network.run(ms(100));
    let last = network.deliveries.last().unwrap();
    assert_eq!((last.frame.size() >> 20, last.hops), (1, 1));
}
