//! Who spends a full disk's reserve, and how a replica that was left behind comes back.

use tallyport_model::replication::{Body, Message};

use crate::{
    disk::Disk,
    harness::{Harness, replica},
};

#[test]
fn a_full_follower_follows_only_while_its_reserve_is_spare() {
    let mut harness = Harness::new();
    harness.group(2).set_disk_full(true);
    harness.group(2).set_spare_reserve(true);
    harness.write(5);
    harness.within(1000, |harness| harness.has_everything(2));
    harness.group(2).set_spare_reserve(false);
    let last_index = harness.report(2).last_index;
    harness.write(5);
    harness.run(1000);
    assert_eq!(harness.report(2).last_index, last_index);
}

#[test]
fn a_full_follower_that_lags_spends_its_reserve_only_when_a_majority_needs_it() {
    let mut harness = Harness::new();
    harness.group(2).set_disk_full(true);
    let last_index = harness.report(2).last_index;
    harness.write(50);
    harness.run(500);
    harness.group(1).set_disk_full(true);
    harness.within(500, |harness| harness.group(0).is_full());
    harness.write(5);
    harness.run(1000);
    assert_eq!(harness.report(2).last_index, last_index);

    harness.kill(1);
    harness.write(5);
    assert!(harness.group(0).is_full());
}

#[test]
fn a_full_follower_that_lags_is_needed_once_the_other_cannot_write() {
    let mut harness = Harness::new();
    harness.group(2).set_disk_full(true);
    harness.write(50);
    harness.run(500);
    harness.group(1).set_disk_full(true);
    harness.nodes[1].disk.log_stalled = true;
    harness.write(5);
}

#[test]
fn a_group_with_one_full_disk_and_one_dead_node_is_full_and_still_commits() {
    let mut harness = Harness::new();
    harness.group(2).set_disk_full(true);
    harness.kill(1);
    harness.within(1000, |harness| harness.group(0).is_full());
    harness.write(5);
}

#[test]
fn a_full_follower_gives_up_its_rows_only_for_a_smaller_snapshot() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.within(1000, |harness| harness.has_everything(2));
    (0..3).for_each(|node| harness.group(node).set_stored_bytes(1000));
    harness.group(2).set_disk_full(true);
    harness.group(2).set_shortfall(100);
    harness.write(5);
    harness.run(15_000);
    assert!(!harness.nodes[2].disk.engine.rows.is_empty());

    harness.group(0).set_stored_bytes(500);
    harness.within(15_000, |harness| harness.nodes[2].disk.engine.rows.is_empty());
    harness.group(2).set_disk_full(false);
    harness.within(2000, |harness| harness.has_everything(2));
}

#[test]
fn a_full_follower_that_a_majority_needs_keeps_its_rows() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.within(1000, |harness| harness.has_everything(2));
    harness.group(2).set_stored_bytes(1000);
    harness.group(2).set_disk_full(true);
    harness.group(2).set_shortfall(100);
    harness.kill(1);
    harness.write(5);
    harness.run(15_000);
    assert!(harness.has_everything(2));
}

/// Leaves node 2 full and behind, with rows that are twice the size of its leader's.
fn leave_behind(shortfall: u64) -> Harness {
    let mut harness = Harness::new();
    harness.write(50);
    harness.within(1000, |harness| harness.has_everything(2));
    harness.group(2).set_stored_bytes(1000);
    harness.group(2).set_disk_full(true);
    harness.group(2).set_shortfall(shortfall);
    harness.group(0).set_stored_bytes(500);
    harness.write(5);
    harness
}

#[test]
fn a_full_follower_keeps_its_rows_if_deleting_them_would_not_make_room_for_the_copy() {
    // A shortfall of zero is one that has not been measured since the disk filled.
    for shortfall in [0, 600] {
        let mut harness = leave_behind(shortfall);
        harness.run(15_000);
        assert!(!harness.nodes[2].disk.engine.rows.is_empty());
        harness.kill(1);
        harness.write(5);
    }
}

#[test]
fn a_full_follower_that_has_given_up_its_rows_is_filled_from_its_spare_reserve() {
    for restarts in [false, true] {
        let mut harness = leave_behind(100);
        harness.within(15_000, |harness| harness.nodes[2].disk.engine.rows.is_empty());
        if restarts {
            harness.trim(2);
            harness.restart(2);
            harness.group(2).set_disk_full(true);
        }
        harness.group(2).set_stored_bytes(0);
        harness.group(2).set_spare_reserve(true);
        harness.kill(1);
        harness.within(15_000, |harness| harness.has_everything(2));
        harness.write(5);
    }
}

/// Node 2 is offered a smaller snapshot. The offer arrives only once it has helped to commit a row that
/// node 1 lacks, and then node 0 dies. Also returns an earlier copy of the disk of node 0.
fn late_offer() -> (Harness, Disk) {
    let mut harness = leave_behind(100);
    let copy = harness.nodes[0].disk.clone();
    let is_offer = |it: &&Message| matches!(it.body, Body::SnapshotOffer { .. });
    harness.within(15_000, |harness| harness.messages_on_the_way().any(|it| is_offer(&it)));
    let offer = harness.messages_on_the_way().find(is_offer).unwrap().clone();
    harness.isolate(1);
    harness.group(2).set_spare_reserve(true);
    harness.write(1);

    harness.group(2).set_spare_reserve(false);
    harness.group(2).receive(offer.from.node(), offer);
    harness.kill(0);
    harness.lose_messages();
    harness.cuts.clear();
    harness.group(2).set_disk_full(false);
    (harness, copy)
}

#[test]
fn a_full_follower_keeps_its_rows_if_its_log_is_ahead_of_the_snapshot() {
    let (mut harness, _) = late_offer();
    harness.write(1);
}

#[test]
fn nor_can_an_old_disk_then_elect_a_leader_without_it() {
    let (mut harness, copy) = late_offer();
    harness.restore(0, copy);
    harness.within(5000, |harness| harness.is_settled());
}

#[test]
fn a_full_voter_that_gave_up_its_rows_as_a_learner_is_filled_from_its_spare_reserve() {
    let mut harness = Harness::new();
    harness.group(0).defer_promotion(true);
    harness.set_target(&[0, 1, 3], None);
    harness.write(50);
    harness.within(2000, |harness| harness.has_everything(3));
    harness.group(3).set_stored_bytes(1000);
    harness.group(3).set_disk_full(true);
    harness.group(3).set_shortfall(100);
    harness.group(0).set_stored_bytes(500);
    harness.write(5);
    let is_offer = |it: &&Message| matches!(it.body, Body::SnapshotOffer { .. });
    harness.within(15_000, |harness| harness.messages_on_the_way().any(|it| is_offer(&it)));
    let offer = harness.messages_on_the_way().find(is_offer).unwrap().clone();

    // It catches up and is promoted before the offer arrives, but has no room to log its promotion.
    harness.group(3).set_spare_reserve(true);
    harness.within(2000, |harness| harness.report(0).caught_up.contains(&replica(3)));
    harness.group(3).set_spare_reserve(false);
    harness.group(0).defer_promotion(false);
    harness.group(3).receive(offer.from.node(), offer);
    harness.nodes[3].paused = true;
    harness.run(1000);
    assert_eq!(harness.report(0).membership.voters, [0, 1, 3].map(replica));

    harness.group(3).set_stored_bytes(0);
    harness.group(3).set_spare_reserve(true);
    harness.nodes[3].paused = false;
    harness.run(15_000);
    harness.kill(1);
    harness.within(15_000, |harness| harness.has_everything(3));
    harness.write(5);
}

#[test]
fn a_full_follower_is_needed_while_the_other_has_no_rows() {
    let mut harness = leave_behind(100);
    harness.within(15_000, |harness| harness.nodes[2].disk.engine.rows.is_empty());
    harness.group(1).set_disk_full(true);
    harness.write(5);
    assert!(harness.group(0).is_full());
}

/// What the leader knows of the reserves, once both followers are full and have or lack a spare one.
fn known_reserve(harness: &mut Harness, spare: [bool; 2]) -> Option<bool> {
    for (node, spare) in (1..).zip(spare) {
        harness.group(node).set_disk_full(true);
        harness.group(node).set_spare_reserve(spare);
    }
    harness.run(500);
    assert!(harness.group(0).is_full());
    harness.group(0).has_spare_reserve()
}

#[test]
fn a_leader_knows_the_reserve_of_the_followers_that_it_needs() {
    let harness = &mut Harness::new();
    assert_eq!(known_reserve(harness, [true, false]), Some(true));
    assert_eq!(known_reserve(harness, [false, false]), Some(false));
}

/// A group whose disks are all full and past half of their reserves.
fn with_short_reserves() -> Harness {
    let mut harness = Harness::new();
    (0..3).for_each(|node| harness.group(node).set_disk_full(true));
    harness.write(5);
    harness.run(500);
    assert!(!harness.group(0).is_reclaiming());
    harness
}

#[test]
fn deletes_wait_for_as_long_as_a_disk_that_the_group_needs_is_reclaiming() {
    for nodes in [&[0][..], &[1, 2]] {
        let mut harness = with_short_reserves();
        nodes.iter().for_each(|&node| harness.group(node).set_reclaiming(true));
        harness.run(30_000);
        assert!(harness.group(0).is_reclaiming());
        // Reads and resolves need entries too.
        harness.write(5);
        harness.group(nodes[0]).set_reclaiming(false);
        harness.within(2000, |harness| !harness.group(0).is_reclaiming());
    }
}

#[test]
fn deletes_wait_a_while_for_any_other_disk_which_then_spends_no_more_of_its_reserve() {
    let mut harness = with_short_reserves();
    harness.group(2).set_reclaiming(true);
    harness.within(2000, |harness| harness.group(0).is_reclaiming());
    harness.write(5);
    harness.within(1000, |harness| harness.has_everything(2));
    harness.within(30_000, |harness| !harness.group(0).is_reclaiming());
    let last_index = harness.report(2).last_index;
    harness.write(5);
    harness.run(1000);
    assert_eq!(harness.report(2).last_index, last_index);
    harness.group(2).set_reclaiming(false);
    harness.group(2).set_spare_reserve(true);
    harness.within(5000, |harness| harness.has_everything(2));
}
