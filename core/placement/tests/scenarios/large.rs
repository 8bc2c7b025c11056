//! A thousand nodes.

use std::collections::BTreeSet;

use tallyport_model::GroupId;

use crate::harness::{Harness, seconds, spread};

const ZONES: [&str; 4] = ["a", "b", "c", "d"];

/// 25 to a machine.
fn large_cluster(nodes: usize) -> Harness {
    let mut harness = Harness::new(1);
    (0..nodes).for_each(|node| harness.add_on(node % 40, ZONES[node % 4], 1));
    harness.form();
    harness
}

/// The most messages and bytes that any node but the planner sends in five idle seconds.
fn idle_traffic(harness: &mut Harness) -> (usize, usize) {
    harness.run(seconds(1));
    harness.sent.fill((0, 0));
    harness.run(seconds(5));
    let planner = harness.leader_of(GroupId::MAP).unwrap();
    harness.sent[planner] = (0, 0);
    *harness.sent.iter().max().unwrap()
}

fn assert_spread_over_zones(harness: &Harness) {
    for &group in harness.groups.keys() {
        let zones: BTreeSet<_> = harness.voters_of(group).iter().map(|node| node % 4).collect();
        assert_eq!(zones.len(), if group == GroupId::MAP { 4 } else { 3 });
    }
}

#[test]
fn a_thousand_nodes_form_idle_cheaply_and_replace_fifty_of_one_zone() {
    let mut harness = large_cluster(1000);
    assert_spread_over_zones(&harness);
    assert_eq!(spread(harness.leaders_by_worker()), (2, 2));
    assert_eq!(spread(harness.status().nodes.iter().map(|node| node.replicas)), (6, 6));

    let (large, small) = (idle_traffic(&mut harness), idle_traffic(&mut large_cluster(40)));
    assert_eq!(large.0, small.0);
    assert!(large.1 < small.1 * 11 / 10, "{large:?} against {small:?}");

    let planner = harness.leader_of(GroupId::MAP).unwrap();
    let zone = (planner..).step_by(4).map(|node| node % 1000);
    zone.take(50).for_each(|node| harness.kill(node));
    let status = harness.await_status(seconds(4), |status| status.shards.unavailable == 0);
    assert_eq!(status.nodes.iter().filter(|node| !node.up).count(), 50);

    harness.run(harness.tuning.dead_timeout);
    let status = harness.await_status(seconds(10), |status| status.healthy);
    assert_spread_over_zones(&harness);
    assert_eq!(
        spread(status.nodes.iter().filter(|node| node.up).map(|node| node.replicas)),
        (6, 7)
    );
}

/// Idle for so long that every node is resting.
fn quiescent_cluster(nodes: usize) -> Harness {
    let mut harness = large_cluster(nodes);
    harness.busy = false;
    harness.run(seconds(10));
    harness
}

#[test]
fn an_idle_planner_hears_no_more_from_a_larger_fleet() {
    for nodes in [100, 400] {
        let mut harness = quiescent_cluster(nodes);
        harness.sent.fill((0, 0));
        harness.run(seconds(40));
        let (answers, _) = harness.sent[harness.leader_of(GroupId::MAP).unwrap()];
        assert!((800..1200).contains(&answers), "{answers} among {nodes}");
    }
}

#[test]
fn quiescent_nodes_that_die_are_replaced_as_soon_as_any_and_so_is_their_planner() {
    for (planner_too, loss_percent) in [(false, 0), (true, 0), (true, 10)] {
        let mut harness = quiescent_cluster(400);
        let (planner, before) = (harness.leader_of(GroupId::MAP).unwrap(), harness.map());
        let dead = (planner + usize::from(!planner_too)) % 400;
        harness.loss_percent = loss_percent;
        harness.kill(dead);
        harness.run(harness.tuning.dead_timeout + seconds(4));
        harness.loss_percent = 0;
        let (after, dead) = (harness.map(), harness.nodes[dead].disk.id);
        for (group, assignment) in &after.groups {
            let mut survivors = before.groups[group].target.iter().filter(|it| it.node() != dead);
            assert!(survivors.all(|replica| assignment.target.contains(replica)), "{group:?}");
            assert!(assignment.target.iter().all(|replica| replica.node() != dead), "{group:?}");
        }
        harness.await_status(seconds(5), |status| status.healthy);
    }
}
