//! Shards stay in cells of about nine nodes, which share the work of one that dies.

use std::collections::BTreeSet;

use crate::harness::{Harness, seconds, spread};

/// With how many others each running node shares a shard.
fn peers(harness: &Harness) -> Vec<usize> {
    let mut peers = vec![BTreeSet::new(); harness.nodes.len()];
    for voters in harness.shards().into_iter().map(|shard| harness.voters_of(shard)) {
        voters.iter().for_each(|&node| peers[node].extend(voters.iter().copied()));
    }
    peers.iter().filter_map(|peers| peers.len().checked_sub(1)).collect()
}

/// The most by which any node's death would raise another's leaders, in percent.
fn worst_inheritance(harness: &Harness) -> usize {
    let (map, shards) = (harness.map(), harness.shards());
    let heirs = || shards.iter().map(|it| [0, 1].map(|nth| map.groups[it].target[nth].node()));
    let gain = |pair: [_; 2]| {
        let led = heirs().filter(|other| other[0] == pair[1]).count();
        100 * heirs().filter(|&other| other == pair).count() / led.max(1)
    };
    heirs().map(gain).max().unwrap()
}

fn strays(harness: &Harness) -> usize {
    let map = harness.map();
    let replicas = map.groups.iter().flat_map(|(&id, it)| it.replicas().map(move |it| (id, it)));
    replicas.filter(|(group, replica)| map.cells().is_stray(*group, replica.node())).count()
}

#[test]
fn no_survivor_of_one_death_among_eighteen_gains_more_than_a_quarter() {
    for (zones, workers) in [(3, 1), (3, 2), (3, 3), (3, 4), (3, 6), (1, 1), (1, 2), (1, 4), (1, 6)]
    {
        let mut harness = Harness::in_zones(18, zones, workers);
        let before = harness.status();
        assert_eq!(before.map.version, 2, "the first layout was changed");
        assert!(worst_inheritance(&harness) <= 25, "{zones} zones, {workers} workers");
        assert!(spread(peers(&harness)).1 <= if zones == 3 { 6 } else { 8 });

        harness.kill(7);
        harness.run(seconds(8));
        for (before, after) in before.nodes.iter().zip(harness.status().nodes) {
            assert!(4 * after.leaders <= 5 * before.leaders, "{before:?} became {after:?}");
        }
    }
}

#[test]
fn cells_are_gathered_again_after_outages() {
    let mut harness = Harness::in_zones(18, 3, 4);
    let cells = harness.map().cells().clone();
    for node in [4, 9, 14] {
        harness.kill(node);
        harness.run(harness.tuning.dead_timeout);
        harness.await_stable(seconds(90));
        assert!(strays(&harness) > 0, "the whole zone should share the repair");
        harness.start(node);
        harness.await_stable(seconds(200));
    }
    assert_eq!((strays(&harness), spread(peers(&harness)).1), (0, 6));
    assert_eq!(*harness.map().cells(), cells);
    assert_eq!(spread(harness.status().nodes.iter().map(|node| node.replicas)), (24, 24));
    assert!(worst_inheritance(&harness) <= 25);
}

#[test]
fn a_new_machine_takes_the_place_of_a_dead_one_in_its_cell() {
    let mut harness = Harness::in_zones(18, 3, 2);
    let before = harness.map().cells().clone();
    harness.kill(3);
    harness.run(harness.tuning.dead_timeout + seconds(5));
    harness.grow_to(19, 3, 2);
    assert_eq!(harness.await_stable(seconds(200)).nodes[18].replicas, 12);
    let (map, id) = (harness.map(), |node: usize| harness.nodes[node].disk.id);
    assert_eq!(map.cells().of_node[&id(18)], before.of_node[&id(3)]);
    assert_eq!((&map.cells().of_shard, strays(&harness)), (&before.of_shard, 0));
}

#[test]
fn a_cluster_gains_and_loses_cells_with_its_nodes() {
    let mut harness = Harness::in_zones(9, 3, 6);
    harness.grow_to(27, 3, 6);
    harness.run(seconds(8));
    let status = harness.await_stable(seconds(600));
    assert_eq!(spread(status.nodes.iter().map(|node| node.replicas)), (12, 12));
    assert_eq!(spread(status.nodes.iter().map(|node| node.leaders)), (4, 4));
    assert!(spread(peers(&harness)).1 <= 6 && status.can_lose_any_zone);
    // Two thirds of the 324 replicas have to move.
    assert!(harness.moves() < 324, "{} moves", harness.moves());

    for node in (12..27).rev() {
        harness.decommission(0, node);
    }
    let status = harness.await_stable(seconds(600));
    assert_eq!(spread(status.nodes.iter().map(|node| node.replicas)), (27, 27));
    assert!(harness.map().cells().of_node.is_empty());
}
