//! What a transport tells its node's workers, and what it does on their orders.

use std::{sync::Arc, time::Duration};

use tallyport_model::transport::Handling;
use tallyport_transport::{Layout, LinkNews, Order};

use crate::{
    network::{Health, Network, id, ms},
    traffic::{RAFT, cluster},
};

fn grace(network: &Network, node: usize) -> Duration {
    let graces = network.nodes[node].told.iter().filter_map(|news| match news {
        LinkNews::Lateness(it) => Some(it.grace),
        _ => None,
    });
    graces.max().unwrap_or_default()
}

#[test]
fn a_silent_link_is_gone_round_at_once_and_called_broken_until_it_mends() {
    let mut network = cluster(3);
    network.narrowed.insert((0, 1), 0);
    let both_ways = [(0, 1), (1, 0)];
    network.exchange(&both_ways, RAFT, 0);
    assert_eq!(network.exchange(&both_ways.repeat(50), RAFT, 3000).lost, 0);
    network.narrowed.clear();
    network.run(ms(3000));
    for (node, peer) in both_ways {
        let broken = LinkNews::Broken { peer: id(peer), relay: id(2) };
        assert_eq!(network.nodes[node].told, [broken, LinkNews::Mended(id(peer))]);
    }
}

#[test]
fn a_broken_link_is_found_while_it_is_idle_and_the_links_of_a_dead_node_are_not_broken() {
    let mut network = cluster(5);
    network.cut(0, 1);
    network.nodes[4].health = Health::Silent;
    network.run(ms(4000));
    assert!(matches!(network.nodes[0].told[..], [LinkNews::Broken { peer, .. }] if peer == id(1)));
    assert_eq!(network.nodes[2].told, []);
    network.nodes[1].health = Health::Silent;
    network.run(ms(4000));
    assert_eq!(network.nodes[0].told[1..], [LinkNews::Lost(id(1))]);
}

#[test]
fn every_node_is_told_once_of_an_exit() {
    let mut network = cluster(135);
    network.run(ms(200));
    network.kill(20);
    for wait in [400, 3000] {
        network.run(ms(wait));
        for node in network.well() {
            assert_eq!(network.nodes[node].told, [LinkNews::Exited(id(20))], "{node}");
        }
    }
}

#[test]
fn a_strangers_run_is_known_before_its_frames_arrive() {
    let mut network = cluster(135);
    for run in [7, 8, 3] {
        network.kill(20);
        network.run = run;
        network.start(20, network.layout.clone());
        // A disk that was rolled back must first hear the report that it has to outbid.
        network.run(ms(if run == 3 { 200 } else { 0 }));
        let stranger = (21..135).find(|it| !network.neighbours(20).contains(it)).unwrap();
        network.assert_delivers(&[(20, stranger)]);
        assert!(network.nodes[stranger].transport.runs().any(|it| it == (id(20), run)), "{run}");
    }
}

#[test]
fn a_node_that_is_in_no_map_is_dialled_and_can_answer() {
    let mut network = cluster(3);
    network.start(3, Arc::new(Layout::new([])));
    for pair in [(0, 3), (3, 0), (3, 1)] {
        assert_eq!(network.assert_delivers(&[pair]), 1);
    }
    network.kill(3);
    assert_eq!(network.exchange(&[(2, 3)], Handling::QUESTION, 12_000).lost, 1);
    network.dials.clear();
    network.run(ms(5000));
    assert_eq!((network.dials.len(), network.nodes[2].transport.backlog()), (0, 0));
}

#[test]
fn a_weak_node_relays_only_what_has_no_other_way() {
    let mut network = cluster(72);
    network.nodes[20].transport.obey(Order::Weak(true), network.now);
    network.run(ms(1000));
    let pairs = network.random_pairs(5000);
    network.assert_delivers(&pairs);
    assert_eq!(network.nodes[20].transport.counts().relayed, 0);

    let mut network = cluster(3);
    network.nodes[2].transport.obey(Order::Weak(true), network.now);
    network.cut(0, 1);
    network.run(ms(3000));
    assert_eq!(network.assert_delivers(&[(0, 1)]), 2);
}

#[test]
fn only_lateness_that_the_cluster_shares_stretches_timeouts() {
    let mut network = cluster(12);
    network.nodes[0].lateness = ms(60);
    network.run(ms(5000));
    assert!((0..12).all(|node| grace(&network, node).is_zero()));
    network.nodes.iter_mut().for_each(|node| node.lateness = ms(30));
    network.run(ms(5000));
    assert!((0..12).all(|node| grace(&network, node) > ms(300)));
    network.run(ms(80_000));
    network.nodes.iter_mut().for_each(|node| node.told.clear());
    network.run(ms(5000));
    assert!(network.nodes.iter().all(|node| node.told.is_empty()), "it is taken for distance");
}
