//! `status` tells the truth as of the moment that it was asked.

use tallyport_model::GroupId;

use crate::rig::{Rig, seconds};

#[test]
fn a_node_killed_just_before_the_question_is_down_in_the_answer() {
    let mut rig = Rig::formed(3);
    let status = rig.status();
    assert_eq!((status.verdict.as_str(), status.tolerates), ("HEALTHY: all 12 shards serve", 1));

    rig.kill(1);
    let status = rig.status();
    assert!(!status.healthy);
    assert_eq!(status.nodes.iter().map(|node| node.up).collect::<Vec<_>>(), [true, false, true]);

    let status = rig.await_status(seconds(3), |status| status.shards.unavailable == 0);
    assert_eq!((status.shards.under_replicated, status.tolerates), (12, 0));

    rig.start(1);
    rig.await_status(seconds(1), |status| status.healthy);
}

#[test]
fn open_intents_are_added_up() {
    let mut rig = Rig::formed(3);
    rig.groups.get_mut(&GroupId(0)).unwrap().open_intents = 7;
    rig.groups.get_mut(&GroupId(5)).unwrap().open_intents = 30;
    (0..10).for_each(|_| rig.step());
    let intents = rig.status().intents;
    assert_eq!((intents.open, intents.oldest_ms), (37, 30));
}

#[test]
fn a_restarted_node_does_not_count_until_the_planner_has_accepted_its_disk() {
    let mut rig = Rig::formed(9);
    let keepers = rig.voters_of(GroupId::MAP);
    keepers.iter().for_each(|&node| rig.kill(node));
    let other = (0..9).find(|node| !keepers.contains(node)).unwrap();
    let short_before = rig.status_at(other).shards.under_replicated;
    rig.kill(other);
    rig.start(other);
    rig.run(seconds(2));
    assert_eq!(rig.status_at(other).shards.under_replicated, short_before + 12);

    keepers.iter().for_each(|&node| rig.start(node));
    rig.await_status(seconds(5), |status| status.healthy);
}

#[test]
fn without_the_maps_group_a_restarted_node_still_serves_and_explains() {
    let mut rig = Rig::formed(9);
    let keepers = rig.voters_of(GroupId::MAP);
    keepers.iter().for_each(|&node| rig.kill(node));
    let other = (0..9).find(|node| !keepers.contains(node)).unwrap();
    rig.kill(other);
    rig.start(other);
    rig.run(seconds(2));

    assert_eq!(
        rig.status_at(other).verdict,
        "UNAVAILABLE: 12 of 36 shards have no leader with a majority; 3 of 9 nodes down; \
         the shard map's group has no leader, so nothing is repaired or moved"
    );
}

#[test]
fn before_init_it_says_so() {
    let status = Rig::unformed(1, 3).status();
    assert!(!status.healthy && status.verdict.starts_with("NO CLUSTER"));
}

#[test]
fn a_cluster_whose_disks_are_all_full_is_not_healthy() {
    let mut rig = Rig::formed(3);
    (0..3).for_each(|node| rig.with_agent(node, |agent, _| agent.set_disk_full(true)));
    let status = rig.status();
    assert_eq!((status.healthy, status.tolerates), (false, 0));
    assert!(status.verdict.contains("3 of 3 disks full"), "{}", status.verdict);

    (0..3).for_each(|node| rig.with_agent(node, |agent, _| agent.set_disk_full(false)));
    assert!(rig.status().healthy);
}
