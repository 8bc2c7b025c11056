//! `status` tells the truth as of the moment that it was asked.

use tallyport_model::{
    GroupId,
    placement::{DiskDoubt, Participation},
};

use crate::harness::{Harness, seconds};

#[test]
fn a_node_killed_just_before_the_question_is_down_in_the_answer() {
    let mut harness = Harness::formed(3);
    let status = harness.status();
    assert_eq!((status.verdict.as_str(), status.tolerates), ("HEALTHY: all 12 shards serve", 1));

    harness.kill(1);
    let status = harness.status();
    assert!(!status.healthy);
    assert_eq!(status.nodes.iter().map(|node| node.up).collect::<Vec<_>>(), [true, false, true]);

    let status = harness.await_status(seconds(3), |status| status.shards.unavailable == 0);
    assert_eq!((status.shards.under_replicated, status.tolerates), (12, 0));

    harness.start(1);
    harness.await_status(seconds(1), |status| status.healthy);
}

#[test]
fn open_intents_are_added_up() {
    let mut harness = Harness::formed(3);
    harness.groups.get_mut(&GroupId(0)).unwrap().open_intents = 7;
    harness.groups.get_mut(&GroupId(5)).unwrap().open_intents = 30;
    (0..10).for_each(|_| harness.step());
    let intents = harness.status().intents;
    assert_eq!((intents.open, intents.oldest_ms), (37, 30));
}

#[test]
fn a_restarted_node_does_not_count_until_the_planner_has_accepted_its_disk() {
    let mut harness = Harness::formed(27);
    let local_map_stores = harness.voters_of(GroupId::MAP);
    local_map_stores.iter().for_each(|&node| harness.kill(node));
    let cell = |node: &usize| harness.map().cells().of_node[&harness.nodes[*node].disk.id];
    let other =
        (0..27).find(|node| local_map_stores.iter().all(|it| cell(it) != cell(node))).unwrap();
    let short_before = harness.status_at(other).shards.under_replicated;
    harness.kill(other);
    harness.start(other);
    harness.run(seconds(2));
    assert_eq!(harness.status_at(other).shards.under_replicated, short_before + 12);

    local_map_stores.iter().for_each(|&node| harness.start(node));
    harness.await_status(seconds(5), |status| status.healthy);
}

#[test]
fn without_the_maps_group_a_restarted_node_still_explains() {
    let mut harness = Harness::formed(9);
    let local_map_stores = harness.voters_of(GroupId::MAP);
    local_map_stores.iter().for_each(|&node| harness.kill(node));
    let other = (0..9).find(|node| !local_map_stores.contains(node)).unwrap();
    harness.kill(other);
    harness.start(other);
    harness.run(seconds(2));

    assert_eq!(
        harness.status_at(other).verdict,
        "UNAVAILABLE: 20 of 36 shards have no leader with a majority; 5 of 9 nodes down; \
         the shard map's group has no leader, so nothing is repaired or moved"
    );
}

#[test]
fn status_says_that_there_is_no_cluster_before_init() {
    let status = Harness::unformed(1, 3).status();
    assert!(!status.healthy && status.verdict.starts_with("NO CLUSTER"));
}

#[test]
fn a_cluster_whose_disks_are_all_full_is_not_healthy() {
    let mut harness = Harness::formed(3);
    (0..3).for_each(|node| harness.with_agent(node, |agent, _| agent.set_disk_full(true)));
    let status = harness.status();
    assert_eq!((status.healthy, status.tolerates), (false, 0));
    assert!(status.verdict.contains("3 of 3 disks full"), "{}", status.verdict);

    (0..3).for_each(|node| harness.with_agent(node, |agent, _| agent.set_disk_full(false)));
    assert!(harness.status().healthy);
}

#[test]
fn a_disk_that_is_known_to_be_old_is_the_last_that_status_names_and_is_then_called_old() {
    for (old, current) in [(1, 2), (2, 1)] {
        let mut harness = Harness::formed(3);
        let advice = |harness: &Harness, node: usize| {
            format!("--host {}`", harness.nodes[node].identity.client)
        };
        harness.nodes[old].standing = (Participation::Waiting, Some(DiskDoubt::RolledBack));
        harness.nodes[current].standing = (Participation::Waiting, None);
        harness.run(seconds(1));
        assert!(harness.status().verdict.contains(&advice(&harness, current)));

        harness.nodes[current].standing = Default::default();
        harness.run(seconds(1));
        let verdict = harness.status().verdict;
        assert!(verdict.contains(&advice(&harness, old)) && verdict.contains("KNOWN TO BE OLD"));
    }
}

#[test]
fn status_blames_no_missing_replica_while_all_of_them_answer_and_wait() {
    let mut harness = Harness::formed(3);
    (0..3).for_each(|node| harness.nodes[node].standing = (Participation::Waiting, None));
    harness.run(seconds(1));
    let verdict = harness.status().verdict;
    assert!(
        verdict.contains("wait for an operator") && verdict.contains("trust-disk"),
        "{verdict}"
    );

    harness.kill(2);
    harness.run(seconds(1));
    assert!(harness.status().verdict.contains("wait for a missing replica"));
}

#[test]
fn status_says_to_erase_what_a_move_left_behind_even_if_it_names_a_node_that_kept_its_address() {
    let mut harness = Harness::formed(3);
    harness.nodes[1].standing = (Participation::Waiting, Some(DiskDoubt::Moved));
    harness.nodes[2].standing = (Participation::Waiting, None);
    harness.run(seconds(1));
    assert!(harness.status().verdict.contains("erase the files that the move left behind"));
}

#[test]
fn status_does_not_deny_that_a_replica_is_down_while_another_node_waits_for_it() {
    let mut harness = Harness::formed(30);

    (0..30).for_each(|node| harness.nodes[node].standing = (Participation::Waiting, None));
    // Whichever node is down, the one that status names may share no shard with it.
    for down in 1..30 {
        harness.kill(down);
        harness.run(seconds(1));
        let verdict = harness.status_at(0).verdict;
        assert!(verdict.contains("wait for a missing replica"), "{verdict}");
        harness.start(down);
        harness.run(seconds(1));
    }
}
