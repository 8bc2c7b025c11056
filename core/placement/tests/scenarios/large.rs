//! A thousand nodes.

use std::collections::BTreeSet;

use tallyport_model::GroupId;

use crate::rig::{Rig, seconds, spread};

const ZONES: [&str; 4] = ["a", "b", "c", "d"];

/// 25 to a machine.
fn fleet(nodes: usize) -> Rig {
    let mut rig = Rig::new(1);
    (0..nodes).for_each(|node| rig.add_on(node % 40, ZONES[node % 4], 1));
    rig.form();
    rig
}

/// The most messages and bytes that any node but the planner sends in five idle seconds.
fn idle_traffic(rig: &mut Rig) -> (usize, usize) {
    rig.run(seconds(1));
    rig.sent.fill((0, 0));
    rig.run(seconds(5));
    let planner = rig.leader_of(GroupId::MAP).unwrap();
    rig.sent[planner] = (0, 0);
    *rig.sent.iter().max().unwrap()
}

fn assert_spread_over_zones(rig: &Rig) {
    for &group in rig.groups.keys() {
        let zones: BTreeSet<_> = rig.voters_of(group).iter().map(|node| node % 4).collect();
        assert_eq!(zones.len(), if group == GroupId::MAP { 4 } else { 3 });
    }
}

#[test]
fn a_thousand_nodes_form_idle_cheaply_and_replace_fifty_of_one_zone() {
    let mut rig = fleet(1000);
    assert_spread_over_zones(&rig);
    assert_eq!(spread(rig.leaders_by_worker()), (2, 2));
    assert_eq!(spread(rig.status().nodes.iter().map(|node| node.replicas)), (6, 6));

    let (large, small) = (idle_traffic(&mut rig), idle_traffic(&mut fleet(40)));
    assert_eq!(large.0, small.0);
    assert!(large.1 < small.1 * 11 / 10, "{large:?} against {small:?}");

    let planner = rig.leader_of(GroupId::MAP).unwrap();
    let zone = (planner..).step_by(4).map(|node| node % 1000);
    zone.take(50).for_each(|node| rig.kill(node));
    let status = rig.await_status(seconds(4), |status| status.shards.unavailable == 0);
    assert_eq!(status.nodes.iter().filter(|node| !node.up).count(), 50);

    rig.run(rig.tuning.dead_after);
    let status = rig.await_status(seconds(10), |status| status.healthy);
    assert_spread_over_zones(&rig);
    assert_eq!(
        spread(status.nodes.iter().filter(|node| node.up).map(|node| node.replicas)),
        (6, 7)
    );
}

/// Idle for so long that every node is resting.
fn resting_fleet(nodes: usize) -> Rig {
    let mut rig = fleet(nodes);
    rig.busy = false;
    rig.run(seconds(10));
    rig
}

#[test]
fn an_idle_planner_hears_no_more_from_a_larger_fleet() {
    for nodes in [100, 400] {
        let mut rig = resting_fleet(nodes);
        rig.sent.fill((0, 0));
        rig.run(seconds(40));
        let (answers, _) = rig.sent[rig.leader_of(GroupId::MAP).unwrap()];
        assert!((800..1200).contains(&answers), "{answers} among {nodes}");
    }
}

#[test]
fn nodes_that_die_in_their_rest_are_replaced_as_soon_as_any_and_so_is_their_planner() {
    for (planner_too, loss_percent) in [(false, 0), (true, 0), (true, 10)] {
        let mut rig = resting_fleet(400);
        let (planner, before) = (rig.leader_of(GroupId::MAP).unwrap(), rig.map());
        let dead = (planner + usize::from(!planner_too)) % 400;
        rig.loss_percent = loss_percent;
        rig.kill(dead);
        rig.run(rig.tuning.dead_after + seconds(4));
        rig.loss_percent = 0;
        let (after, dead) = (rig.map(), rig.nodes[dead].disk.id);
        for (group, assignment) in &after.groups {
            let mut survivors = before.groups[group].target.iter().filter(|it| it.node() != dead);
            assert!(survivors.all(|replica| assignment.target.contains(replica)), "{group:?}");
            assert!(assignment.target.iter().all(|replica| replica.node() != dead), "{group:?}");
        }
        rig.await_status(seconds(5), |status| status.healthy);
    }
}
