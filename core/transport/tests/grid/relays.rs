//! Nodes whose links answer, but which do not know the ways that others expect of them.

use std::sync::Arc;

use tallyport_model::transport::Handling;
use tallyport_transport::{Layout, LinkNews, Order};

use crate::{
    network::{Network, id, members, ms},
    traffic::cluster,
};

fn pairs_without(network: &mut Network, node: usize) -> Vec<(usize, usize)> {
    let mut pairs = network.random_pairs(6000);
    pairs.retain(|it| it.0 != node && it.1 != node);
    pairs
}

#[test]
fn a_node_with_no_layout_is_reached_and_relays_nothing_until_it_has_one() {
    let mut network = cluster(81);
    network.kill(40);
    network.start(40, Arc::new(Layout::new([])));
    network.run(ms(3000));
    let pairs = pairs_without(&mut network, 40);
    network.assert_delivers(&pairs);
    assert_eq!(network.nodes[40].transport.counts().relayed, 0);
    network.assert_delivers(&network.pairs_with(40));

    network.nodes[40].transport.obey(Order::Layout(network.layout.clone()), network.now);
    network.run(ms(1000));
    network.assert_delivers(&pairs);
    assert!(network.nodes[40].transport.counts().relayed > 0);
}

#[test]
fn a_node_that_misses_a_change_of_members_withdraws_before_others_stop_allowing_for_it() {
    let mut network = cluster(81);
    network.layout = Arc::new(Layout::new(members(108)));
    (81..108).for_each(|node| network.start(node, network.layout.clone()));
    for node in (0..81).filter(|&node| node != 40) {
        network.nodes[node].transport.obey(Order::Layout(network.layout.clone()), network.now);
    }
    network.run(ms(35_000));
    let pairs = pairs_without(&mut network, 40);
    network.assert_delivers(&pairs);
    assert_eq!(network.nodes[40].transport.counts().relayed, 0);
}

#[test]
fn a_node_with_no_layout_still_joins_two_of_its_peers_that_have_no_other_way() {
    let mut network = cluster(3);
    network.kill(2);
    network.start(2, Arc::new(Layout::new([])));
    network.cut(0, 1);
    network.run(ms(4000));
    assert_eq!(network.assert_delivers(&[(0, 1), (1, 0)]), 2);
}

#[test]
fn a_relay_tells_of_the_frames_that_it_has_lately_dropped() {
    let mut network = cluster(3);
    network.cut(0, 1);
    network.run(ms(3000));
    // The sender has yet to hear of this.
    network.held.insert((2, 0), network.now + ms(90));
    network.kill(1);
    network.run(ms(10));
    assert_eq!(network.exchange(&[(0, 1); 3], Handling::QUESTION, 1).lost, 3);
    network.run(ms(31_000));
    let mut told = network.nodes[2].told.clone();
    told.retain(|news| matches!(news, LinkNews::Dropped(_)));
    assert_eq!(told, [LinkNews::Dropped(3), LinkNews::Dropped(0)]);
}

#[test]
fn a_broken_link_that_leaves_the_layout_is_no_longer_called_broken() {
    let mut network = cluster(48);
    network.cut(0, 10);
    network.run(ms(15_000));
    assert!(matches!(network.nodes[0].told[..], [LinkNews::Broken { peer, .. }] if peer == id(10)));
    network.layout = Arc::new(Layout::new(members(54)));
    (48..54).for_each(|node| network.start(node, network.layout.clone()));
    // The link is removed at once only if it is between two dials.
    network.nodes[0].transport.link_down(id(10), network.now);
    for node in 0..48 {
        network.nodes[node].transport.obey(Order::Layout(network.layout.clone()), network.now);
        network.wake(node, network.now);
    }
    network.run(ms(1000));
    assert_eq!(network.nodes[0].told[1..], [LinkNews::Lost(id(10))]);
}
