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
