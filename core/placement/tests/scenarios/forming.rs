//! `init` forms one cluster, whatever happens.

use std::collections::BTreeSet;

use tallyport_model::{
    GroupId,
    placement::{AdminAnswer, AdminRequest, Formed},
};

use crate::rig::{Rig, seconds, spread};

const INIT_5: AdminRequest = AdminRequest::Init { nodes: 5, shards: None };

#[test]
fn any_node_can_form_the_cluster_though_it_knows_only_one_other() {
    let mut rig = Rig::unformed(1, 5);
    let formed = Formed { nodes: 5, shards: 20, replicas: 3, room_for_nodes: 10 };
    assert_eq!(rig.init(3, 5), AdminAnswer::Formed(formed));

    let status = rig.await_status(seconds(2), |status| status.healthy);
    assert!(status.nodes.iter().all(|node| node.up && node.replicas == 12));
    assert_eq!(rig.leaders_by_worker(), [2; 10]);
}

#[test]
fn the_first_layout_is_already_balanced() {
    for nodes in 1..=20 {
        let mut rig = Rig::formed(nodes);
        let status = rig.status();
        assert_eq!(status.map.version, 2, "the planner changed the layout of {nodes} nodes");
        let (fewest, most) = spread(status.nodes.iter().map(|node| node.replicas));
        assert_eq!(fewest, most);
    }
}

#[test]
fn nodes_form_crews_that_share_no_zone() {
    let mut rig = Rig::new(1);
    (0..9).for_each(|machine| rig.add_on(machine, ["a", "b", "c"][machine / 3], 4));
    rig.form();

    let shards = rig.groups.keys().filter(|&&group| group != GroupId::MAP);
    let crews: BTreeSet<BTreeSet<usize>> =
        shards.map(|&group| rig.voters_of(group).into_iter().collect()).collect();
    assert_eq!(crews.len(), 3);
    assert!(crews.iter().all(|crew| crew.iter().map(|node| node / 3).eq(0..3)));
}

#[test]
fn init_waits_for_enough_nodes_and_for_every_known_peer() {
    let mut rig = Rig::unformed(1, 2);
    let waiting = "found 2 of 3 nodes; start the others with --join";
    assert_eq!(rig.init(0, 3), AdminAnswer::Waiting(waiting.into()));

    rig.add();
    rig.add();
    rig.kill(3);
    rig.kill(1);
    let silent = rig.nodes[3].identity.peer.clone();
    rig.nodes[1].identity.join.push(silent);
    rig.start(1);
    let waiting = "found 3 of 3 nodes; peer m3:8003 is silent: start it, or take it out of --join";
    assert_eq!(rig.init(0, 3), AdminAnswer::Waiting(waiting.into()));

    rig.start(3);
    assert!(matches!(rig.init(0, 3), AdminAnswer::Formed(Formed { nodes: 4, .. })));
}

#[test]
fn a_second_init_is_refused_even_by_a_node_that_has_not_joined_yet() {
    let mut rig = Rig::formed(3);
    assert!(matches!(rig.init(1, 3), AdminAnswer::Refused(_)));
    rig.add();
    assert!(matches!(rig.init(3, 1), AdminAnswer::Refused(_)));
    assert_eq!(rig.await_rest(seconds(60)).nodes.len(), 4);
}

#[test]
fn of_two_simultaneous_inits_exactly_one_succeeds() {
    for seed in 0..200 {
        let mut rig = Rig::unformed(seed, 5);
        rig.run(seconds(1));
        let first = rig.submit(rig.rng.clone().usize(..5), INIT_5);
        (0..seed % 12).for_each(|_| rig.step());
        let second = rig.submit(seed as usize % 5, INIT_5);
        let answers = [rig.answer(first), rig.answer(second)];
        let formed = answers.iter().filter(|answer| matches!(answer, AdminAnswer::Formed(_)));
        assert_eq!(formed.count(), 1, "seed {seed}: {answers:?}");
        rig.await_status(seconds(3), |status| status.healthy);
    }
}

/// Each `init` would be content with a part of the nodes, and sees only a part at first.
#[test]
fn racing_inits_crashes_and_lost_messages_never_make_two_clusters() {
    for seed in 0..500 {
        let mut rig = Rig::unformed(seed, 5);
        rig.loss_percent = 20;
        for _ in 0..60 {
            let node = rig.rng.usize(..5);
            match rig.rng.u8(..8) {
                0..3 => drop(rig.submit(node, AdminRequest::Init { nodes: 2, shards: Some(2) })),
                3 => rig.restart_with(node, rig.nodes[node].disk.clone()),
                _ => {}
            }
            (0..rig.rng.u8(..6)).for_each(|_| rig.step());
        }
        rig.loss_percent = 0;
        rig.run(seconds(4));
        rig.init(0, 5);
        rig.await_status(seconds(20), |status| status.healthy && status.nodes.len() == 5);
    }
}

#[test]
fn a_founder_may_crash_or_lose_its_disk_at_any_moment() {
    for (steps, wiped) in (0..30).flat_map(|steps| [(steps, false), (steps, true)]) {
        let mut rig = Rig::unformed(steps, 5);
        rig.run(seconds(1));
        rig.submit(2, INIT_5);
        (0..steps).for_each(|_| rig.step());
        let disk = if wiped { rig.empty_disk() } else { rig.nodes[2].disk.clone() };
        rig.restart_with(2, disk);

        // Either the first cluster stands and this is refused, or this one forms.
        rig.init(4, 5);
        rig.await_status(seconds(20), |status| status.healthy && status.nodes.len() == 5);
    }
}
