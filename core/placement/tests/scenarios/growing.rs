//! Nodes come and go, and replicas and leaders follow.

use std::collections::BTreeSet;

use tallyport_model::{GroupId, placement::AdminAnswer};
use tallyport_placement::Stop;

use crate::harness::{Harness, seconds, spread};

#[test]
fn three_nodes_grow_to_nine_and_shrink_back_and_are_healthy_throughout() {
    let mut harness = Harness::formed(3);
    (0..6).for_each(|_| harness.add());
    for _ in 0..100 {
        harness.run(seconds(1) / 4);
        assert!(harness.status().healthy);
        for node in 0..9 {
            let copies = harness.groups.values().flat_map(|group| group.learners.keys());
            assert!(copies.filter(|copy| copy.node() == harness.nodes[node].disk.id).count() <= 2);
        }
    }
    let status = harness.await_stable(seconds(60));
    assert_eq!(spread(status.nodes.iter().map(|node| node.replicas)), (4, 4));
    assert_eq!(spread(status.nodes.iter().map(|node| node.leaders)), (1, 2));
    assert_eq!(spread(harness.leaders_by_worker()), (0, 1));

    // The founders go, and the map's group with them. Each is asked about itself.
    for node in 0..6 {
        assert_eq!(harness.decommission(node, node), AdminAnswer::Decommissioned);
        assert!(harness.status_at(8).healthy);
    }
    assert_eq!(harness.await_stable(seconds(30)).nodes.len(), 3);
    assert_eq!(harness.leaders_by_worker(), [2; 6]);
    assert!(harness.nodes[..6].iter().all(|node| node.stops == [Stop::Removed]));
    assert!(matches!(harness.decommission(8, 7), AdminAnswer::Refused(_)));
}

#[test]
fn a_node_that_restarts_knows_the_nodes_that_have_just_come_to_share_its_shards() {
    let mut harness = Harness::formed(1);
    (0..2).for_each(|_| harness.add());
    harness.await_status(seconds(5), |status| status.tolerates == 1);
    harness.kill(0);
    harness.start(0);
    assert_eq!(harness.nodes[0].view.as_ref().unwrap().map.members.len(), 3);
}

#[test]
fn a_single_node_gains_replicas_as_others_join() {
    let mut harness = Harness::formed(1);
    assert_eq!(harness.status().tolerates, 0);
    harness.add();
    harness.add();
    assert_eq!(harness.await_stable(seconds(60)).tolerates, 1);
    assert_eq!(harness.voters_of(GroupId::MAP).len(), 3);
}

#[test]
fn a_cluster_that_has_grown_to_three_nodes_is_not_healthy_until_it_can_spare_one() {
    let mut harness = Harness::formed(1);
    (0..2).for_each(|_| harness.add());
    for _ in 0..2000 {
        harness.run(seconds(1) / 100);
        let status = harness.status();
        assert!(status.nodes.len() < 3 || status.tolerates == 1 || !status.healthy, "{status:?}");
    }
    assert!(harness.status().healthy);
}

#[test]
fn the_maps_group_has_five_replicas_only_while_there_are_nodes_for_them() {
    let mut harness = Harness::formed(16);
    assert_eq!(harness.voters_of(GroupId::MAP).len(), 5);
    for node in 3..16 {
        assert_eq!(harness.decommission(0, node), AdminAnswer::Decommissioned);
    }
    assert_eq!(harness.voters_of(GroupId::MAP).len(), 3);
}

#[test]
fn a_node_decommissioned_while_dead_does_not_come_back() {
    let mut harness = Harness::formed(4);
    harness.kill(2);
    assert_eq!(harness.decommission(0, 2), AdminAnswer::Decommissioned);
    harness.start(2);
    harness.run(seconds(5));
    assert_eq!(harness.nodes[2].stops, [Stop::Removed]);
}

/// Node 3 has left, and node 4 has joined with its client address while node `absent` was down.
fn harness_with_a_reused_address(seed: u64, absent: Option<usize>) -> Harness {
    let mut harness = Harness::unformed(seed, 4);
    harness.form();
    assert_eq!(harness.decommission(0, 3), AdminAnswer::Decommissioned);
    harness.run(seconds(12));
    absent.into_iter().for_each(|node| harness.kill(node));
    harness.add();
    harness.kill(4);
    harness.nodes[4].identity.client = harness.nodes[3].identity.client.clone();
    harness.nodes[4].identity.join = vec![harness.nodes[1].identity.peer.clone()];
    harness.wipe(4);
    harness.run(seconds(15));
    harness
}

#[test]
fn decommission_is_not_done_because_an_earlier_node_at_that_address_has_left() {
    for seed in 0..8 {
        let mut harness = harness_with_a_reused_address(seed, None);
        let newcomer = harness.nodes[4].disk.id;
        assert!(harness.map().replicas_on(newcomer).count() > 0);
        assert_eq!(harness.decommission(0, 4), AdminAnswer::Decommissioned);
        assert_eq!(harness.map().replicas_on(newcomer).count(), 0);
    }
}

#[test]
fn decommission_is_not_done_on_a_node_that_may_have_missed_a_new_member() {
    let mut harness = harness_with_a_reused_address(1, Some(2));
    [0, 1, 4].into_iter().for_each(|node| harness.kill(node));
    harness.start(2);
    assert!(matches!(harness.decommission(2, 4), AdminAnswer::Waiting(_)));
}

#[test]
fn moves_to_a_node_that_dies_are_called_off() {
    let mut harness = Harness::formed(3);
    harness.add();
    harness.await_status(seconds(10), |status| status.shards.moving > 0);
    harness.kill(3);
    assert_eq!(harness.await_stable(seconds(60)).nodes[3].replicas, 0);
}

#[test]
fn replicas_leave_a_shared_machine_as_soon_as_there_is_a_choice() {
    let mut harness = Harness::new(1);
    (0..3).for_each(|_| harness.add_on(0, "", 2));
    harness.form();
    harness.add_on(1, "", 2);
    harness.add_on(2, "", 2);
    harness.await_stable(seconds(120));
    for &group in harness.groups.keys() {
        let machines: BTreeSet<_> =
            harness.voters_of(group).iter().map(|node| node.max(&2) - 2).collect();
        assert_eq!(machines.len(), 3);
    }
}

#[test]
fn a_node_with_more_threads_leads_more() {
    let mut harness = Harness::new(1);
    [2, 2, 8].into_iter().enumerate().for_each(|(at, workers)| harness.add_on(at, "", workers));
    harness.form();
    assert_eq!(harness.leaders_by_worker(), [2; 12]);
}

#[test]
fn a_draining_node_gives_up_its_leaders_at_once_and_gets_them_back_after_its_restart() {
    let mut harness = Harness::formed(3);
    let planner = harness.leader_of(GroupId::MAP).unwrap();
    harness.with_agent(planner, |agent, now| agent.drain(now));
    harness.run(seconds(1) / 2);
    assert!(
        harness
            .groups
            .keys()
            .all(|&group| harness.leader_of(group).is_some_and(|it| it != planner))
    );

    harness.restart_with(planner, harness.nodes[planner].disk.clone());
    harness.await_stable(seconds(30));
    assert_eq!(harness.leaders_by_worker(), [2; 6]);
}

#[test]
fn hot_shards_get_threads_of_their_own_and_noise_moves_nothing() {
    let mut harness = Harness::formed(3);
    let hot = [GroupId(0), GroupId(2), GroupId(4), GroupId(6)];
    let hot: Vec<_> = hot
        .into_iter()
        .filter(|&group| harness.leader_of(group) == harness.leader_of(hot[0]))
        .collect();
    assert_eq!(hot.len(), 2, "these two share a thread");
    let is_stable = harness.map().version;
    harness.nodes.iter_mut().for_each(|node| node.capacity = Some((80_000, 1.0)));

    for _ in 0..30 {
        harness.groups.values_mut().for_each(|group| group.rate = harness.rng.u64(6_000..14_000));
        harness.run(seconds(1));
    }
    assert_eq!(harness.map().version, is_stable);

    hot.iter().for_each(|group| harness.groups.get_mut(group).unwrap().rate = 80_000);
    let shards_on_their_threads = |harness: &Harness| {
        Vec::from_iter(hot.iter().map(|&group| {
            let same_worker = harness.groups.keys().filter(|other| other.0 % 2 == group.0 % 2);
            same_worker.filter(|&&it| harness.leader_of(it) == harness.leader_of(group)).count()
        }))
    };
    // Their worker gives one away once it has been crowded for three seconds. That crowds the taker, which
    // gives up one of its own two after three more, and the other once that move has settled for two. Each
    // of the three moves also waits for a round of planning.
    let (crowded, settled) = (seconds(3), seconds(2));
    harness.run(2 * crowded + settled + 3 * harness.tuning.plan_interval);
    assert_eq!(shards_on_their_threads(&harness), [1, 1]);
    harness.await_stable(seconds(60));
    assert_eq!(shards_on_their_threads(&harness), [1, 1]);
}

#[test]
fn a_copy_that_cannot_finish_does_not_hold_up_its_own_repair() {
    let mut harness = Harness::new(1);
    (harness.tuning.repairs_per_node, harness.tuning.moves_per_node) = (1, 1);
    (0..3).for_each(|_| harness.add());
    harness.form();
    harness.add();
    harness.await_status(seconds(10), |status| status.shards.moving > 0);
    harness.wipe(3);
    assert_eq!(harness.await_stable(seconds(90)).nodes[3].replicas, 9);
}

/// How many others each running node shares a shard with, on average.
fn copyset_peers(harness: &Harness) -> f64 {
    let mut pairs = BTreeSet::new();
    for &group in harness.groups.keys().filter(|&&group| group != GroupId::MAP) {
        let voters = harness.voters_of(group);
        pairs.extend(voters.iter().flat_map(|&a| voters.iter().map(move |&b| (a, b))));
    }
    let running = harness.nodes.iter().filter(|node| node.agent.is_some()).count();
    pairs.len() as f64 / running as f64 - 1.0
}

/// Moves that ignored copysets left 17 and 20.
#[test]
fn a_cluster_that_doubles_or_replaces_a_third_of_its_nodes_keeps_small_copysets() {
    let thirty = || {
        let mut harness = Harness::new(1);
        (0..30).for_each(|machine| harness.add_on(machine, "", 4));
        harness.form();
        harness
    };
    let mut harness = thirty();
    (30..60).for_each(|machine| harness.add_on(machine, "", 4));
    harness.run(seconds(8));
    let status = harness.await_stable(seconds(400));
    assert_eq!(spread(status.nodes.iter().map(|node| node.replicas)), (12, 12));
    assert!(copyset_peers(&harness) < 12.0, "{}", copyset_peers(&harness));

    let mut harness = thirty();
    for nth in 0..10 {
        harness.kill(3 * nth + 1);
        harness.run(seconds(40));
        harness.add_on(30 + nth, "", 4);
        harness.run(seconds(60));
    }
    assert!(copyset_peers(&harness) < 12.0, "{}", copyset_peers(&harness));
}

#[test]
fn a_machine_that_starts_on_an_empty_disk_as_its_decommission_ends_leaves_no_member_behind() {
    // Node 0 is in the machine's `--join`, and node 1 is not.
    for asked in [0, 1] {
        let mut harness = Harness::formed(4);
        harness.kill(2);
        assert_eq!(harness.decommission(asked, 2), AdminAnswer::Decommissioned);
        harness.wipe(2);
        // Its first greeting is on its way.
        harness.step();
        assert_eq!(harness.decommission(asked, 2), AdminAnswer::Decommissioned);
        harness.kill(2);
        assert_eq!(harness.await_stable(seconds(30)).nodes.len(), 3);
    }
}

#[test]
fn zones_that_differ_only_in_case_or_punctuation_are_one() {
    let mut harness = Harness::unformed(1, 0);
    let rack = ["rack-1", "Rack_1", "\"rack 1\"\r"];
    for (machine, zone) in rack.into_iter().chain(["rack-2"; 3]).chain(["rack-3"; 3]).enumerate() {
        harness.add_on(machine, zone, 2);
    }
    harness.form();
    for &group in harness.groups.keys() {
        let voters = harness.voters_of(group);
        let in_rack = voters.iter().filter(|&&node| node < 3).count();
        assert!((1..=voters.len().div_ceil(3)).contains(&in_rack), "{voters:?}");
    }
}
