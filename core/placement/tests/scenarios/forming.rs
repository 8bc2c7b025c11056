//! `init` forms one cluster, whatever happens.

use std::collections::BTreeSet;

use tallyport_model::{
    GroupId,
    placement::{AdminAnswer, AdminRequest, Formed},
};

use crate::harness::{Harness, seconds, spread};

const INIT_5: AdminRequest = AdminRequest::Init { nodes: 5, shards: None, replicas: None };

#[test]
fn any_node_can_form_the_cluster_though_it_knows_only_one_other() {
    let mut harness = Harness::unformed(1, 5);
    let formed = Formed { nodes: 5, shards: 20, replicas: 3, room_for_nodes: 10 };
    assert_eq!(harness.init(3, 5), AdminAnswer::Formed(formed));

    let status = harness.await_status(seconds(2), |status| status.healthy);
    assert!(status.nodes.iter().all(|node| node.up && node.replicas == 12));
    assert_eq!(harness.leaders_by_worker(), [2; 10]);
}

#[test]
fn the_first_layout_is_already_balanced() {
    for nodes in 1..=20 {
        let mut harness = Harness::formed(nodes);
        let status = harness.status();
        assert_eq!(status.map.version, 2, "the planner changed the layout of {nodes} nodes");
        let (fewest, most) = spread(status.nodes.iter().map(|node| node.replicas));
        assert_eq!(fewest, most);
    }
}

#[test]
fn no_replica_of_a_new_cluster_moves_although_its_zones_differ_in_size() {
    for (nodes, workers) in [(7, 3), (10, 1), (11, 6), (17, 2), (20, 4), (29, 1), (40, 6), (100, 2)]
    {
        let mut harness = Harness::in_zones(nodes, 3, workers);
        harness.run(seconds(10));
        let (fewest, most) = spread(harness.status().nodes.iter().map(|node| node.replicas));
        assert!(2 * most <= 3 * fewest, "{nodes} nodes hold {fewest} to {most} replicas");
        assert_eq!(harness.map().version, 2, "the planner changed the layout of {nodes} nodes");
    }
}

#[test]
fn nodes_form_copysets_that_share_no_zone() {
    for (cell_size, expected) in [(3, 3), (9, 27)] {
        let mut harness = Harness::new(1);
        harness.tuning.cell_size = cell_size;
        (0..9).for_each(|machine| harness.add_on(machine, ["a", "b", "c"][machine / 3], 4));
        harness.form();

        let shards = harness.groups.keys().filter(|&&group| group != GroupId::MAP);
        let copysets: BTreeSet<BTreeSet<usize>> =
            shards.map(|&group| harness.voters_of(group).into_iter().collect()).collect();
        assert_eq!(copysets.len(), expected);
        assert!(copysets.iter().all(|copyset| copyset.iter().map(|node| node / 3).eq(0..3)));
    }
}

#[test]
fn init_waits_for_enough_nodes_and_for_every_known_peer() {
    let mut harness = Harness::unformed(1, 2);
    let waiting = "found 2 of 3 nodes; start the others with --join";
    assert_eq!(harness.init(0, 3), AdminAnswer::Waiting(waiting.into()));

    harness.add();
    harness.add();
    harness.kill(3);
    harness.kill(1);
    let silent = harness.nodes[3].identity.peer.clone();
    harness.nodes[1].identity.join.push(silent);
    harness.start(1);
    let waiting = "found 3 of 3 nodes; peer m3:8003 is silent: start it, or take it out of --join";
    assert_eq!(harness.init(0, 3), AdminAnswer::Waiting(waiting.into()));

    harness.start(3);
    assert!(matches!(harness.init(0, 3), AdminAnswer::Formed(Formed { nodes: 4, .. })));
}

#[test]
fn a_second_init_is_refused_even_by_a_node_that_has_not_joined_yet() {
    let mut harness = Harness::formed(3);
    assert!(matches!(harness.init(1, 3), AdminAnswer::Refused(_)));
    harness.add();
    assert!(matches!(harness.init(3, 1), AdminAnswer::Refused(_)));
    assert_eq!(harness.await_stable(seconds(60)).nodes.len(), 4);
}

#[test]
fn of_two_simultaneous_inits_exactly_one_succeeds() {
    for seed in 0..200 {
        let mut harness = Harness::unformed(seed, 5);
        harness.run(seconds(1));
        let first = harness.submit(harness.rng.clone().usize(..5), INIT_5);
        (0..seed % 12).for_each(|_| harness.step());
        let second = harness.submit(seed as usize % 5, INIT_5);
        let answers = [harness.answer(first), harness.answer(second)];
        let formed = answers.iter().filter(|answer| matches!(answer, AdminAnswer::Formed(_)));
        assert_eq!(formed.count(), 1, "seed {seed}: {answers:?}");
        harness.await_status(seconds(3), |status| status.healthy);
    }
}

/// Each `init` would be content with a part of the nodes, and sees only a part at first.
#[test]
fn racing_inits_crashes_and_lost_messages_never_make_two_clusters() {
    for seed in 0..500 {
        let mut harness = Harness::unformed(seed, 5);
        harness.loss_percent = 20;
        for _ in 0..60 {
            let node = harness.rng.usize(..5);
            match harness.rng.u8(..8) {
                0..3 => {
                    _ = harness.submit(
                        node,
                        AdminRequest::Init { nodes: 2, shards: Some(2), replicas: None },
                    )
                }
                3 => harness.restart_with(node, harness.nodes[node].disk.clone()),
                _ => {}
            }
            (0..harness.rng.u8(..6)).for_each(|_| harness.step());
        }
        harness.loss_percent = 0;
        harness.run(seconds(4));
        harness.init(0, 5);
        harness.await_status(seconds(20), |status| status.healthy && status.nodes.len() == 5);
    }
}

#[test]
fn a_founder_may_crash_or_lose_its_disk_at_any_moment() {
    for (steps, wiped) in (0..30).flat_map(|steps| [(steps, false), (steps, true)]) {
        let mut harness = Harness::unformed(steps, 5);
        harness.run(seconds(1));
        harness.submit(2, INIT_5);
        (0..steps).for_each(|_| harness.step());
        let disk = if wiped { harness.empty_disk() } else { harness.nodes[2].disk.clone() };
        harness.restart_with(2, disk);

        // Either the first cluster stands and this is refused, or this one forms.
        harness.init(4, 5);
        harness.await_status(seconds(20), |status| status.healthy && status.nodes.len() == 5);
    }
}
