//! Which links there are, and what happens as members come and go.

use std::{collections::BTreeSet, sync::Arc};

use tallyport_model::{NodeId, transport::Handling};
use tallyport_transport::{Layout, Member, Order, Settings};

use crate::{
    network::{Network, ONE_WAY, id, members, ms, zone},
    traffic::cluster,
};

fn links(members: &[Member]) -> BTreeSet<(NodeId, NodeId)> {
    let layout = Layout::new(members.to_vec());
    let of = |node| layout.neighbours(node).map(move |peer| (node, peer));
    let all = BTreeSet::from_iter(members.iter().flat_map(|it| of(it.node)));
    assert!(all.iter().all(|&(one, other)| one != other && all.contains(&(other, one))));
    all.into_iter().filter(|it| it.0 < it.1).collect()
}

#[test]
fn every_size_delivers_in_few_hops_over_few_links() {
    for (count, sockets, hops) in
        [(3, 2, 1), (40, 39, 1), (135, 16, 3), (400, 21, 4), (1000, 29, 3)]
    {
        let mut network = cluster(count);
        let pairs = network.random_pairs(5000);
        assert!(network.assert_delivers(&pairs) <= hops, "among {count}");
        assert_eq!((0..count).map(|node| network.sockets(node)).max(), Some(sockets));
        assert!(network.dials.is_empty());
    }
}

#[test]
fn an_idle_grid_adds_no_wait_and_a_packet_for_each_hop() {
    let mut network = cluster(396);
    let asking = |network: &Network| network.total(|it| it.packets - it.bare_answers);
    let (before, pairs) = (asking(&network), network.random_pairs(20));
    let outcome = network.exchange(&pairs, Handling::QUESTION, 300);
    assert!(outcome.lost == 0 && outcome.slowest() < ONE_WAY * 4, "{outcome:?}");
    let hops: u64 = network.deliveries.iter().map(|it| u64::from(it.hops)).sum();
    assert_eq!(asking(&network) - before, hops);
}

#[test]
fn a_frame_between_two_zones_does_not_need_the_third() {
    let mut network = cluster(396);
    let mut pairs = network.random_pairs(5000);
    pairs.retain(|it| zone(it.0) != 2 && zone(it.1) != 2);
    network.assert_delivers(&pairs);
    let relayed = |node: usize| network.nodes[node].transport.counts().relayed;
    assert!((0..396).all(|node| zone(node) != 2 || relayed(node) == 0));
}

#[test]
fn a_change_of_members_changes_few_links() {
    let changed = |old: &[Member], new: &[Member]| (&links(old) ^ &links(new)).len();
    let all = members(396);
    assert_eq!(changed(&all, &Vec::from_iter(all.iter().rev().chain(&all).copied())), 0);
    // At worst, the other two nodes of its zone and cell each move up a place.
    assert!((0..9).all(|gone| changed(&all, &[&all[..gone], &all[gone + 1..]].concat()) <= 68));
    for cells in [6, 8, 44, 64, 72, 111] {
        let (old, new) = (links(&members(9 * cells)), links(&members(9 * cells + 9)));
        assert!(old.is_subset(&new) && new.len() - old.len() <= 9 * 24, "after {cells} cells");
    }
}

#[test]
fn uneven_and_missing_cells_are_crossed() {
    for seed in 0..6 {
        let (mut random, mut members) = (fastrand::Rng::with_seed(seed), members(300));
        let missing = [0; 6].map(|_| Some(random.u16(..33)));
        members.retain(|it| !missing.contains(&it.cell) && random.u8(..5) > 0);
        for member in &mut members {
            member.zone = random.u64(..1 + 4 * seed);
            member.cell = member.cell.filter(|_| random.u8(..30) > 0);
        }
        let mut network = Network::new(members, Settings::default(), seed);
        let pairs = network.random_pairs(3000);
        assert!(network.assert_delivers(&pairs) <= 5, "seed {seed}");
    }
}

#[test]
fn a_cell_of_more_than_64_nodes_relays_round_a_dead_link() {
    let members = members(80).into_iter().map(|it| Member { cell: None, ..it }).collect();
    let mut network = Network::new(members, Settings::default(), 1);
    network.cut(78, 79);
    network.run(ms(2600));
    assert_eq!(network.assert_delivers(&network.pairs_with(79)), 2);
}

#[test]
fn a_node_whose_only_working_links_are_former_ones_is_still_reached() {
    let mut network = cluster(48);
    network.layout = Arc::new(Layout::new(members(54)));
    network.nodes[0].transport.obey(Order::Layout(network.layout.clone()), network.now);
    (1..54).for_each(|node| network.start(node, network.layout.clone()));
    // Raft keeps one former link open, whose other end has restarted and knows nothing of it.
    network.exchange(&[(0, 10); 10], crate::traffic::RAFT, 5000);
    network.neighbours(0).into_iter().for_each(|peer| network.cut(0, peer));
    network.run(ms(3000));
    network.assert_delivers(&network.pairs_with(0));
}

#[test]
fn nodes_whose_maps_differ_reach_each_other() {
    for (seed, informed_percent) in [(0, 0), (1, 30), (2, 50), (3, 70), (4, 90)] {
        let mut network = cluster(135);
        network.random.seed(seed);
        let mut members = members(144);
        for _ in 0..12 {
            members[network.random.usize(..135)].cell = Some(network.random.u16(..16));
        }
        let new = Arc::new(Layout::new(members));
        (135..144).for_each(|node| network.start(node, new.clone()));
        for node in 0..135 {
            // In the last case, the newcomers' neighbours all know of them, and some others do not.
            let is_neighbour = new.neighbours(id(node)).any(|peer| peer >= id(135));
            if network.random.u8(..100) < informed_percent || seed == 4 && is_neighbour {
                network.nodes[node].transport.obey(Order::Layout(new.clone()), network.now);
                network.wake(node, network.now);
            }
        }
        network.run(ms(800));
        let pairs = [network.random_pairs(6000), network.pairs_with(140)].concat();
        assert_eq!(network.exchange(&pairs, Handling::QUESTION, 50).lost, 0, "seed {seed}");
    }
}

#[test]
fn a_mesh_that_grows_into_a_grid_closes_its_spare_links_under_load() {
    let mut network = cluster(45);
    network.layout = Arc::new(Layout::new(members(54)));
    for node in 0..45 {
        network.nodes[node].transport.obey(Order::Layout(network.layout.clone()), network.now);
        network.wake(node, network.now);
    }
    (45..54).for_each(|node| network.start(node, network.layout.clone()));
    let pairs = network.random_pairs(20_000);
    assert_eq!(network.exchange(&pairs, Handling::QUESTION, 41_000).lost, 0);
    assert!((0..54).all(|node| network.sockets(node) == 13));
}

#[test]
fn no_frame_goes_a_longer_way_while_former_links_are_given_up() {
    let mut network = cluster(45);
    network.layout = Arc::new(Layout::new(members(54)));
    (45..54).for_each(|node| network.start(node, network.layout.clone()));
    // The nodes hear of the change in turn, and so give up their former links in turn.
    for node in 0..45 {
        network.nodes[node].transport.obey(Order::Layout(network.layout.clone()), network.now);
        network.wake(node, network.now);
        network.run(ms(20));
    }
    // Idle links would be closed sooner.
    let pairs = network.random_pairs(20_000);
    assert_eq!(network.exchange(&pairs, Handling::QUESTION, 28_500).lost, 0);
    let outcome = network.exchange(&pairs, Handling::QUESTION, 3000);
    // Six cells in a row are at most two hops across.
    assert_eq!((outcome.lost, outcome.most_hops), (0, 2));
}
