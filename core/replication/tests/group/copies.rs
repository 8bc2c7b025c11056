//! Two disks with one replica's name, and what is left when a disk was trusted wrongly.

use tallyport_model::{
    ClusterId,
    disk::{Applied, Cut, Evidence, Fingerprint, LogPressure, Position, Site},
    placement::{DiskDoubt, Participation},
    protocol::LeaderAck,
    replication::{Body, Health, Message},
};

use crate::{
    disk::Disk,
    harness::{Harness, NODES, Node, replica},
};

/// A node's disk with its machine's evidence, as a move leaves them behind.
fn original(harness: &mut Harness, node: usize) -> (Disk, Evidence) {
    harness.write(5);
    harness.run(200);
    (harness.nodes[node].disk.clone(), harness.nodes[node].evidence)
}

fn start_original(harness: &mut Harness, node: usize, (disk, evidence): (Disk, Evidence)) {
    (harness.nodes[node].disk, harness.nodes[node].evidence) = (disk, evidence);
    harness.restart(node);
}

fn move_node(harness: &mut Harness, node: usize) {
    harness.reboot(node);
    harness.within(3000, |harness| harness.report(node).verified);
}

/// Nodes 0 and 2 commit without `behind`. Then 0 dies, and the original of 2 meets `behind`.
#[track_caller]
fn original_makes_no_majority(mut harness: Harness, left_behind: (Disk, Evidence), behind: usize) {
    harness.isolate(behind);
    harness.write(5);
    harness.kill(0);
    harness.lose_messages();
    harness.cuts.clear();
    harness.restart(behind);
    start_original(&mut harness, 2, left_behind);
    harness.run(10_000);
    assert_eq!(harness.group(2).participation(), Participation::Waiting);
}

#[test]
fn the_original_of_a_moved_replica_is_refused_even_after_its_witness_restarts() {
    let mut harness = Harness::new();
    let left_behind = original(&mut harness, 2);
    move_node(&mut harness, 2);
    original_makes_no_majority(harness, left_behind, 1);
}

#[test]
fn so_it_is_by_a_member_that_became_a_voter_after_the_move() {
    let mut harness = Harness::new();
    harness.cuts.extend([(2, 3), (3, 2)]);
    harness.set_target(&[0, 2, 3], Some(0));
    harness.within(5000, |harness| !harness.report(3).silent);
    // It stays a learner while the leader cannot hear it, and so is no witness of the move.
    harness.within(5000, |harness| harness.report(3).last_index > 0);
    harness.cuts.insert((3, 0));
    harness.within(5000, |harness| harness.report(3).verified);
    let left_behind = original(&mut harness, 2);
    move_node(&mut harness, 2);
    assert_eq!(harness.report(0).membership.learners.len(), 1);
    harness.cuts.remove(&(3, 0));
    harness.within(5000, |harness| harness.is_settled());
    harness.run(500);
    harness.kill(1);
    original_makes_no_majority(harness, left_behind, 3);
}

#[test]
fn the_originals_of_two_replicas_that_moved_in_turn_do_not_vouch_for_each_other() {
    for has_rebooted in [false, true] {
        let mut harness = Harness::new();
        let originals = [1, 2].map(|node| {
            let left_behind = original(&mut harness, node);
            move_node(&mut harness, node);
            (node, left_behind)
        });
        harness.kill(0);
        harness.write(5);
        harness.lose_messages();
        for (node, left_behind) in originals {
            start_original(&mut harness, node, left_behind);
            if has_rebooted {
                harness.reboot(node);
            }
        }
        harness.restart(0);
        // They remember what they have heard.
        for _start in 0..2 {
            harness.run(10_000);
            for node in [1, 2] {
                assert_eq!(harness.group(node).participation(), Participation::Waiting);
                assert_eq!(harness.group(node).doubt(), Some(DiskDoubt::RolledBack));
            }
            (0..3).for_each(|node| harness.reboot(node));
        }
    }
}

#[test]
fn nor_does_one_that_has_yet_to_hear_that_it_was_superseded() {
    let mut harness = Harness::new();
    let originals = [1, 2].map(|node| {
        let left_behind = original(&mut harness, node);
        move_node(&mut harness, node);
        (node, left_behind)
    });
    harness.kill(0);
    harness.write(5);
    harness.lose_messages();
    originals.into_iter().for_each(|(node, disk)| start_original(&mut harness, node, disk));
    harness.run(1000);
    harness.cuts.extend([(0, 2), (2, 0)]);
    harness.restart(0);
    harness.run(10_000);
    assert_eq!(harness.group(1).participation(), Participation::Waiting);
}

#[test]
fn nor_does_one_that_has_rebooted_and_is_asked_before_it_asks() {
    let mut harness = Harness::new();
    let (left_behind, _) = original(&mut harness, 2);
    move_node(&mut harness, 2);
    harness.run(200);
    (0..3).for_each(|node| harness.trim(node));
    harness.run(200);
    let copy = harness.nodes[1].disk.clone();
    harness.kill(0);
    harness.write(5);
    harness.kill(1);
    harness.lose_messages();
    harness.restore(2, left_behind);
    harness.run(1000);
    // The others come back just after it has asked them in vain.
    harness.run_until_tick();
    harness.run(4);
    harness.reboot(0);
    harness.restore(1, copy);
    harness.run(10_000);
    assert_eq!(harness.group(1).participation(), Participation::Waiting);
}

#[test]
fn a_second_power_cut_never_makes_a_replica_take_its_own_claim_for_that_of_a_copy() {
    for (millis, is_stalled) in (0..20).flat_map(|millis| [(millis, false), (millis, true)]) {
        let mut harness = Harness::new();
        harness.write(5);
        (0..3).for_each(|node| harness.reboot(node));
        harness.nodes[2].disk.log_stalled = is_stalled;
        harness.run(millis);
        harness.nodes[2].disk.log_stalled = false;
        (0..3).for_each(|node| harness.reboot(node));
        harness.write(1);
    }
}

#[test]
fn two_rebooted_replicas_take_part_although_the_link_between_them_is_slow() {
    for (first, delay_ms) in [(0, 60), (0, 400), (1, 60), (1, 400)] {
        let mut harness = Harness::new();
        harness.write(5);
        // Each hears of the other's claim from node 0, before the claim itself arrives.
        harness.delays_ms.extend([((1, 2), delay_ms), ((2, 1), delay_ms)]);
        (first..3).for_each(|node| harness.reboot(node));
        harness.within(5000, |harness| (0..3).all(|node| harness.report(node).verified));
        harness.write(1);
    }
}

#[test]
fn a_member_that_witnessed_no_claim_is_told_the_incarnation() {
    let mut harness = Harness::new();
    harness.isolate(3);
    harness.set_target(&[0, 1, 2, 3], None);
    harness.write(5);
    harness.reboot(2);
    harness.within(5000, |harness| harness.report(2).verified);
    harness.run(500);
    harness.cuts.retain(|&link| link != (2, 3) && link != (3, 2));
    harness.within(2000, |harness| {
        let record = harness.nodes[3].disk.record.as_ref();
        record.is_some_and(|it| it.verification.known.0.contains_key(&replica(2)))
    });
}

#[test]
fn a_crash_just_after_a_trust_does_not_make_a_sound_disk_look_old() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.kill(0);
    harness.reboot(2);
    harness.run(2000);
    harness.nodes[2].disk.log_stalled = true;
    harness.rebuild_from(&[2]);
    harness.reboot(1);
    harness.run(2000);
    harness.restart(2);
    harness.run(100);
    assert_eq!(harness.group(2).doubt(), None);
    harness.rebuild_from(&[1, 2]);
    harness.write(1);
}

/// Node 0 has moved, and has committed with node 1, which is now on an older disk. Node 2 is behind.
/// Returns the files that node 0 left behind.
fn old_disk_beside_a_moved_one(harness: &mut Harness) -> (Disk, Evidence) {
    let left_behind = original(harness, 0);
    move_node(harness, 0);
    let (copy, _) = original(harness, 1);
    harness.kill(2);
    harness.write(5);
    harness.lose_messages();
    harness.restore(1, copy);
    [0, 2].into_iter().for_each(|node| harness.restart(node));
    left_behind
}

#[test]
fn the_answer_of_a_leftover_does_not_lower_the_log_that_an_old_disk_must_match() {
    let mut harness = Harness::new();
    let left_behind = old_disk_beside_a_moved_one(&mut harness);
    harness.cuts.extend([(0, 2), (2, 0)]);
    harness.within(1000, |harness| !harness.report(1).silent);
    harness.lose_messages();
    start_original(&mut harness, 0, left_behind);
    harness.run(10_000);
    assert_eq!(harness.group(1).participation(), Participation::Waiting);

    // The leftover does not stand in the way of an operator.
    harness.checks_promises = false;
    harness.rebuild_from(&[1, 2]);
    harness.within(5000, |harness| harness.report(1).verified);
}

#[test]
fn nor_does_it_if_it_comes_before_the_answer_of_the_current_disk() {
    let mut harness = Harness::new();
    let left_behind = old_disk_beside_a_moved_one(&mut harness);
    harness.cuts.extend([(0, 2), (2, 0)]);
    harness.within(1000, |harness| {
        let claims = |it: &Message| matches!(it.body, Body::RecoveryRequest { claim: Some(2), .. });
        harness.messages_on_the_way().any(claims)
    });
    harness.kill(0);
    let current = (harness.nodes[0].disk.clone(), harness.nodes[0].evidence);
    start_original(&mut harness, 0, left_behind);
    harness.run(1000);
    start_original(&mut harness, 0, current);
    harness.within(1000, |harness| !harness.report(1).silent);
    harness.kill(0);
    harness.run(10_000);
    assert_eq!(harness.group(1).participation(), Participation::Waiting);
}

#[test]
fn a_claim_is_granted_only_once_it_is_durable() {
    let mut harness = Harness::new();
    harness.write(1);
    harness.nodes[1].disk.log_stalled = true;
    harness.reboot(2);
    harness.run(3000);
    assert!(harness.report(2).silent);
}

#[test]
fn a_copy_that_reaches_too_few_does_not_shut_out_its_original() {
    let mut harness = Harness::new();
    let left_behind = original(&mut harness, 2);
    harness.kill(0);
    harness.reboot(2);
    harness.run(3000);
    start_original(&mut harness, 2, left_behind);
    harness.write(1);
}

#[test]
fn an_earlier_incarnation_confirms_no_read() {
    let mut harness = Harness::new();
    harness.write(1);
    let earlier: LeaderAck = harness.group(2).leader_ack().unwrap();
    assert!(harness.is_confirmed_by(0, earlier));
    move_node(&mut harness, 2);
    assert!(!harness.is_confirmed_by(0, earlier));
    let later = harness.group(2).leader_ack().unwrap();
    assert!(harness.is_confirmed_by(0, later));
}

#[test]
fn a_follower_confirms_no_read_for_a_leader_that_has_been_superseded() {
    let mut harness = Harness::new();
    harness.write(1);
    harness.reboot(0);
    harness.within(100, |harness| !harness.report(0).silent);
    assert_eq!(harness.group(1).leader_ack(), None);
}

#[test]
fn a_restart_while_waiting_gives_no_evidence() {
    let mut harness = Harness::new();
    harness.write(1);
    harness.kill(0);
    harness.reboot(2);
    harness.run(3000);
    harness.restart(2);
    harness.run(3000);
    assert_eq!(harness.group(2).participation(), Participation::Waiting);
    harness.rebuild_from(&[1, 2]);
    harness.write(1);
}

#[test]
fn after_a_power_cut_the_group_recovers_and_again_survives_a_death_and_a_restart() {
    let mut harness = Harness::new();
    harness.write(5);
    (0..3).for_each(|node| harness.reboot(node));
    harness.write(1);
    harness.run(200);
    harness.kill(0);
    harness.restart(1);
    harness.within(100, |harness| !harness.report(1).silent);
    harness.write(1);
}

#[test]
fn a_disk_from_before_a_replica_joined_does_not_follow_a_deposed_leader() {
    let mut harness = Harness::new();
    harness.set_target(&[0, 1, 3], Some(0));
    harness.within(5000, |harness| harness.is_settled());
    harness.kill(2);
    harness.restart(0);
    harness.isolate(1);
    harness.write(1);
    harness.restore(3, Disk::default());
    harness.cuts.insert((0, 3));
    harness.run(3000);
    assert!(harness.report(3).silent);
}

#[test]
fn a_replica_whose_committed_entry_is_contradicted_stops_for_good() {
    for is_trimmed in [false, true] {
        let mut harness = Harness::new();
        harness.run(20);
        let copy = harness.nodes[2].disk.clone();
        harness.isolate(1);
        harness.write(5);
        harness.run(500);
        if is_trimmed {
            harness.trim(0);
            harness.run(100);
        }
        let last_index = harness.report(0).last_index;
        (harness.nodes[0].paused, harness.checks_promises) = (true, false);
        harness.cuts.clear();
        harness.isolate(0);
        harness.restore(2, copy);
        harness.rebuild_from(&[1, 2]);
        harness.set_target(&[0, 1, 2], None);
        harness.within(5000, |harness| harness.report(1).elected || harness.report(2).elected);
        harness.nodes[0].paused = false;
        harness.cuts.clear();
        for _start in 0..2 {
            harness.within(2000, |harness| {
                harness.group(0).participation() == Participation::Diverged
            });
            harness.run(1000);
            assert!(!harness.nodes[0].found_old && harness.report(0).last_index == last_index);
            harness.isolate(0);
            harness.reboot(0);
        }
    }
}

#[test]
fn a_superseded_disk_takes_part_after_a_rebuild() {
    let mut harness = Harness::new();
    let (disk, _) = original(&mut harness, 2);
    move_node(&mut harness, 2);
    harness.kill(0);
    harness.lose_messages();
    harness.restore(2, disk);
    harness.run(100);
    assert_eq!(harness.group(2).doubt(), Some(DiskDoubt::RolledBack));
    harness.rebuild_from(&[1, 2]);
    harness.within(5000, |harness| harness.report(2).verified);
}

#[test]
fn what_is_committed_after_an_old_disk_was_trusted_is_kept() {
    let mut harness = Harness::new();
    harness.run(20);
    let copy = harness.nodes[2].disk.clone();
    harness.isolate(1);
    for leader in [2, 0, 2, 0] {
        harness.set_target(&[0, 1, 2], Some(leader));
        harness.within(5000, |harness| harness.leader() == Some(leader));
        harness.write(5);
    }
    harness.run(500);
    harness.kill(0);
    harness.checks_promises = false;
    harness.lose_messages();
    harness.cuts.clear();
    harness.restore(2, copy);
    harness.rebuild_from(&[1, 2]);
    harness.within(5000, |harness| harness.report(1).elected || harness.report(2).elected);
    harness.run(500);
    harness.set_target(&[0, 1, 2], None);
    harness.restart(0);
    harness.within(5000, |harness| harness.group(0).participation() == Participation::Diverged);
    assert!(
        [1, 2].iter().all(|&node| harness.group(node).participation() == Participation::Normal)
    );
}

#[test]
fn a_sole_voter_that_has_moved_waits_though_its_learner_answers() {
    let mut harness = Harness::new();
    harness.set_target(&[2], Some(2));
    harness.within(5000, |harness| harness.is_settled());
    harness.isolate(3);
    harness.set_target(&[2, 3], Some(2));
    harness.within(5000, |harness| harness.report(2).membership.learners.len() == 1);
    harness.run(500);
    harness.reboot(2);
    harness.cuts.clear();
    harness.run(10_000);
    assert_eq!(harness.group(2).participation(), Participation::Waiting);
}

#[test]
fn a_replica_that_reboots_beside_one_that_is_proved_old_waits_for_the_right_disk_or_an_operator() {
    for is_trusted in [false, true] {
        let mut harness = Harness::new();
        harness.run(20);
        let copy = harness.nodes[2].disk.clone();
        harness.write(5);
        harness.run(200);
        let right = harness.nodes[2].disk.clone();
        harness.restore(2, copy);
        harness.within(1000, |harness| harness.nodes[2].found_old);
        harness.reboot(1);
        harness.within(5000, |harness| harness.group(1).participation() == Participation::Waiting);
        if is_trusted {
            harness.rebuild_from(&[0, 1]);
        } else {
            harness.restore(2, right);
        }
        harness.within(5000, |harness| harness.report(1).verified);
        harness.write(1);
    }
}

#[test]
fn a_replica_whose_leader_dies_before_it_has_caught_up_says_that_it_waits() {
    let mut harness = Harness::new();
    harness.isolate(1);
    harness.write(5);
    harness.reboot(1);
    harness.group(1).set_disk_full(true);
    harness.cuts.clear();
    harness.within(2000, |harness| harness.report(1).leader.is_some());
    harness.kill(0);
    harness.kill(2);
    harness.within(3000, |harness| harness.group(1).participation() == Participation::Waiting);
}

#[test]
fn a_leader_contradicts_no_commit_that_may_have_been_heard_from_a_later_term() {
    for has_heard in [false, true] {
        let mut harness = Harness::new();
        harness.write(5);
        harness.run(200);
        let (term, index) = (harness.report(1).term, harness.report(1).committed);
        let mut deliver = |from, term, body| {
            let message = Message::new(replica(from), replica(1), term, Health::Fit, body);
            harness.group(1).receive(replica(from).node(), message);
        };
        if has_heard {
            let last = Position { term, index };
            deliver(
                2,
                term + 3,
                Body::RequestVote { pre_vote: true, invited: false, last, commit: last },
            );
        }
        deliver(
            0,
            term + 1,
            Body::Heartbeat { commit: Position { term: term + 1, index }, needed_after: 0 },
        );
        assert_eq!(harness.group(1).participation() == Participation::Diverged, !has_heard);
    }
}

/// Nodes 1 and 2 commit without node 0, and go back to copies from before that. The machines of
/// those that `know` have not rebooted, and so find out.
fn two_old_disks(know: &[usize]) -> Harness {
    let mut harness = Harness::new();
    harness.write(5);
    harness.run(200);
    let copies = [1, 2].map(|node| (node, harness.nodes[node].disk.clone()));
    harness.kill(0);
    harness.write(5);
    harness.lose_messages();
    for (node, copy) in copies {
        harness.nodes[node].evidence.is_rolled_back = know.contains(&node);
        harness.restore(node, copy);
    }
    harness
}

#[test]
fn two_old_disks_wait_for_an_operator_if_either_knows_that_it_was_rolled_back() {
    for know in [&[1, 2][..], &[1], &[2]] {
        let mut harness = two_old_disks(know);
        harness.restart(0);
        harness.run(10_000);
        for node in [1, 2] {
            assert_eq!(harness.group(node).participation(), Participation::Waiting);
        }
        harness.checks_promises = false;
        harness.rebuild_from(&[0, 1, 2]);
        harness.within(5000, |harness| (0..3).all(|node| harness.report(node).verified));
    }
}

#[test]
fn a_reboot_does_not_make_a_replica_forget_that_it_was_rolled_back() {
    let mut harness = two_old_disks(&[1, 2]);
    harness.run(100);
    for node in [1, 2] {
        harness.nodes[node].evidence.is_rolled_back = false;
        harness.reboot(node);
    }
    harness.restart(0);
    harness.run(10_000);
    assert!(harness.report(1).silent && harness.report(2).silent);
}

#[test]
fn one_rolled_back_disk_catches_up_by_itself_and_is_then_a_witness_again() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.nodes[2].evidence.is_rolled_back = true;
    move_node(&mut harness, 2);
    harness.run(200);
    harness.restart(2);
    harness.reboot(0);
    harness.reboot(1);
    harness.within(5000, |harness| (0..3).all(|node| harness.report(node).verified));
}

/// After a power cut, storage cannot tell damage to its last write from a write that was torn.
#[test]
fn a_last_write_that_is_lost_in_a_power_cut_loses_no_commit_while_its_other_holder_is_away() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.run(200);
    harness.isolate(1);
    let without_last_write = harness.nodes[2].disk.clone();
    harness.write(1);
    harness.kill(0);
    harness.lose_messages();
    harness.cuts.clear();
    harness.restore(2, without_last_write);
    harness.run(10_000);
    assert_eq!(harness.group(2).participation(), Participation::Waiting);
    harness.reboot(0);
    harness.write(1);
    harness.within(5000, |harness| harness.is_settled());
}

/// Nodes 0 and 2 commit five rows, and 0 is killed `quiet_ms` later. Then 1 and 2 go on without those
/// rows, from a disk that an operator trusts. That disk `is_old`, or else nothing is lost.
fn trust_after_a_kill(quiet_ms: u64, is_old: bool) -> (Harness, Cut) {
    let mut harness = Harness::new();
    harness.run(20);
    let copy = harness.nodes[2].disk.clone();
    harness.isolate(1);
    harness.write(5);
    harness.run(quiet_ms);
    harness.kill(0);
    harness.lose_messages();
    harness.cuts.clear();
    if is_old {
        harness.committed.clear();
        harness.nodes[2].disk = copy;
    }
    harness.reboot(2);
    let cut = harness.rebuild_from(&[1, 2]);
    harness.within(5000, |harness| harness.leader().is_some());
    (harness, cut)
}

fn has_diverged(harness: &mut Harness, node: usize) -> bool {
    harness.group(node).participation() == Participation::Diverged
}

#[test]
fn a_replica_that_is_killed_under_load_still_knows_what_was_committed() {
    let (mut harness, _) = trust_after_a_kill(0, true);
    harness.set_target(&[0, 1, 2], None);
    harness.restart(0);
    harness.within(5000, |harness| has_diverged(harness, 0));
}

#[test]
fn a_replica_that_is_killed_when_idle_knows_of_its_last_commit() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.run(300);
    let committed = harness.report(0).committed;
    for node in 0..3 {
        harness.restart(node);
        assert_eq!(harness.report(node).committed, committed);
    }
}

#[test]
fn a_snapshot_does_not_replace_commits_that_the_group_has_lost() {
    for (is_old, leader) in [(true, 1), (true, 3), (false, 1)] {
        let (mut harness, cut) = trust_after_a_kill(300, is_old);
        harness.write(50);
        harness.run(500);
        (1..3).for_each(|node| harness.trim(node));
        harness.run(500);
        (1..3).for_each(|node| harness.restart(node));
        harness.set_target(&[leader, 2], Some(leader));
        harness.within(10_000, |harness| harness.leader() == Some(leader));
        assert!(harness.report(leader).first_index > 50);
        harness.set_target(&[0, leader, 2], Some(leader));
        harness.restart(0);
        harness.group(0).check_cuts(&[cut]);
        harness.run(5000);
        assert_eq!(has_diverged(&mut harness, 0), is_old);
        assert_eq!(harness.has_everything(0), !is_old);
    }
}

#[test]
fn a_paused_leader_and_an_old_disk_do_not_stop_a_replica_that_was_rightly_trusted() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.run(200);
    let copy = harness.nodes[2].disk.clone();
    let paused = std::mem::take(&mut harness.nodes[0]);
    harness.lose_messages();
    harness.reboot(2);
    harness.rebuild_from(&[1, 2]);
    harness.run(5000);
    assert!(harness.is_settled());

    harness.lose_messages();
    harness.restore(2, copy);
    harness.reboot(1);
    harness.nodes[0] = paused;
    harness.run(5000);
    assert!(!has_diverged(&mut harness, 1));
}

#[test]
fn a_replica_that_is_proved_old_vouches_for_no_second_old_disk() {
    for reboots in [false, true] {
        let mut harness = Harness::new();
        harness.write(5);
        harness.run(200);
        let [first, second] = [2, 0].map(|node| harness.nodes[node].disk.clone());
        harness.kill(1);
        harness.write(5);
        harness.run(200);
        harness.restore(2, first);
        harness.within(1000, |harness| harness.nodes[2].found_old);
        harness.run(100);
        let right = harness.nodes[0].disk.clone();
        harness.lose_messages();
        harness.restore(0, second);
        harness.restart(1);
        if reboots {
            harness.reboot(2);
        }
        harness.run(10_000);
        assert_eq!(harness.group(0).participation(), Participation::Waiting);

        harness.restore(0, right);
        harness.rebuild_from(&[0, 1]);
        harness.write(1);
    }
}

/// Starts the node's disk at another address, on a machine that knows nothing of it.
fn start_elsewhere(harness: &mut Harness, node: usize) {
    harness.sites[node] = Site::new(ClusterId(1), "elsewhere", Fingerprint::default());
    harness.reboot(node);
}

#[test]
fn two_replicas_that_move_together_wait_for_an_operator_even_if_one_keeps_its_address() {
    for keeps_address in [false, true] {
        let mut harness = Harness::new();
        harness.write(5);
        harness.run(200);
        start_elsewhere(&mut harness, 1);
        if keeps_address {
            harness.reboot(2)
        } else {
            start_elsewhere(&mut harness, 2)
        }
        for _start in 0..2 {
            harness.run(5000);
            assert!(harness.report(1).silent && harness.report(2).silent);
            assert_eq!(harness.group(1).participation(), Participation::Waiting);
            assert_eq!(harness.group(1).doubt(), Some(DiskDoubt::Moved));
            (1..3).for_each(|node| harness.reboot(node));
        }
        harness.rebuild_from(&[0, 1, 2]);
        harness.within(5000, |harness| (0..3).all(|node| harness.report(node).verified));
        harness.write(1);
    }
}

#[test]
fn so_do_two_that_keep_their_addresses_if_they_are_copies_or_are_on_other_machines() {
    for (machine, files, doubt) in [(1, 0, DiskDoubt::Moved), (0, 1, DiskDoubt::Copied)] {
        let mut harness = Harness::new();
        harness.write(5);
        harness.run(200);
        for node in [1, 2] {
            harness.sites[node] = Site::new(ClusterId(1), "home", Fingerprint { machine, files });
            harness.reboot(node);
        }
        harness.run(5000);
        for node in [1, 2] {
            assert!(harness.report(node).silent);
            assert_eq!(harness.group(node).doubt(), Some(doubt));
        }
        harness.rebuild_from(&[0, 1, 2]);
        harness.within(5000, |harness| {
            harness.is_settled() && (0..3).all(|node| harness.report(node).verified)
        });
        // The move is over, so a power cut is like any other.
        harness.run(200);
        (0..3).for_each(|node| harness.reboot(node));
        harness.write(1);
    }
}

#[test]
fn replicas_that_move_in_turn_need_no_operator_and_their_originals_make_no_majority() {
    let mut harness = Harness::new();
    let left_behind = [1, 2].map(|node| {
        let left_behind = original(&mut harness, node);
        start_elsewhere(&mut harness, node);
        harness.within(3000, |harness| harness.report(node).verified);
        (node, left_behind)
    });
    // The moves are over, so a power cut is like any other.
    (0..3).for_each(|node| harness.reboot(node));
    harness.write(5);

    harness.kill(0);
    harness.lose_messages();
    for (node, left_behind) in left_behind {
        harness.sites[node] = harness.sites[0];
        start_original(&mut harness, node, left_behind);
    }
    harness.run(10_000);
    assert_eq!(harness.group(1).participation(), Participation::Waiting);
}

#[test]
fn new_addresses_need_no_operator_on_the_same_machines_or_in_a_new_cluster() {
    for (cluster, reboots) in [(1, false), (2, true)] {
        let mut harness = Harness::new();
        harness.write(5);
        harness.run(200);
        harness.sites.fill(Site::new(ClusterId(cluster), "elsewhere", Fingerprint::default()));
        (0..3).for_each(|node| if reboots { harness.reboot(node) } else { harness.restart(node) });
        harness.write(1);
    }
}

#[test]
fn a_last_entry_that_may_have_committed_is_kept_if_the_rebuild_left_it_out() {
    for (is_left_out, is_trimmed) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut harness = Harness::new();
        harness.write(5);
        harness.run(300);
        let copy = harness.nodes[2].disk.clone();
        harness.isolate(1);
        harness.write(1);
        harness.kill(0);
        harness.lose_messages();
        harness.cuts.clear();
        if is_left_out {
            harness.committed.clear();
            harness.nodes[2].disk = copy;
        }
        harness.reboot(2);
        let cut = harness.rebuild_from(&[1, 2]);
        harness.write(50);
        harness.run(500);
        if is_trimmed {
            (1..3).for_each(|node| harness.trim(node));
            harness.run(500);
        }
        harness.set_target(&[0, 1, 2], None);
        harness.restart(0);
        harness.group(0).check_cuts(&[cut]);
        let before = harness.report(0);
        assert!(before.committed < before.last_index);
        harness.run(5000);
        assert_eq!(has_diverged(&mut harness, 0), is_left_out);
        assert_eq!(harness.report(0).last_index == before.last_index, is_left_out);
    }
}

#[test]
fn a_clone_loses_no_commit_that_its_original_makes_between_the_grants_of_its_claim() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.run(200);
    (0..3).for_each(|node| harness.trim(node));
    harness.run(200);

    // The follower grants the clone's claim, which does not reach the leader.
    let original = std::mem::take(&mut harness.nodes[1]);
    harness.nodes[1].disk = original.disk.clone();
    start_elsewhere(&mut harness, 1);
    harness.nodes[1].disk.log_stalled = true;
    harness.run(20);
    harness.cuts.insert((1, 0));
    harness.nodes[1].disk.log_stalled = false;
    harness.run(20);

    // The original and the follower commit a row, and the leader is killed before it has written it.
    let clone = std::mem::replace(&mut harness.nodes[1], original);
    harness.cuts.clear();
    harness.nodes[0].disk.log_stalled = true;
    harness.write(1);
    harness.kill(0);
    harness.lose_messages();

    harness.nodes[1] = clone;
    harness.isolate(2);
    harness.restart(0);
    harness.run(5000);
    harness.cuts.clear();
    harness.within(5000, |harness| harness.is_settled());
}

#[test]
fn a_replica_that_has_just_moved_demands_no_entries_that_its_leader_loses_in_a_power_cut() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.run(200);
    start_elsewhere(&mut harness, 1);
    // The leader's first answer to the last claim is lost.
    harness.within(1000, |harness| {
        let grants = |it: &Message| {
            it.from == replica(0)
                && it.known.as_ref().is_some_and(|known| known.0.get(&replica(1)) == Some(&2))
        };
        harness.messages_on_the_way().any(grants)
    });
    harness.lose_messages();

    // It answers again with two entries that are not on its disk, and only one of them reaches node 1.
    harness.cuts.insert((0, 2));
    harness.nodes[0].disk.log_stalled = true;
    harness.append_delay_ms = 200;
    let durable = harness.report(0).last_index;
    for _ in 0..2 {
        harness.propose(0).unwrap();
        harness.run(10);
    }
    harness.run(184);
    harness.lose_messages();
    harness.run(10);
    harness.append_delay_ms = 0;
    assert_eq!([0, 1].map(|node| harness.report(node).last_index), [durable + 2, durable + 1]);
    harness.reboot(0);
    harness.cuts.clear();
    harness.within(10_000, |harness| (0..3).all(|node| harness.report(node).verified));
}

/// Of five voters, node 1 is cloned while node 4 is away. Its original then commits with 3 and 4, and
/// never hears from 3. At last the clone meets only the two that lack those rows.
fn clone_among_five_voters(start_clone: fn(&mut Harness, usize)) {
    let mut harness = Harness::new();
    harness.set_target(&[0, 1, 2, 3, 4], None);
    harness.within(10_000, |harness| harness.is_settled());
    harness.write(5);
    harness.run(500);
    assert_eq!(harness.leader(), Some(0));

    harness.isolate(4);
    let original = std::mem::take(&mut harness.nodes[1]);
    harness.nodes[1].disk = original.disk.clone();
    start_clone(&mut harness, 1);
    harness.run(1000);

    let clone = std::mem::replace(&mut harness.nodes[1], original);
    harness.lose_messages();
    harness.cuts.clear();
    [0, 2].into_iter().for_each(|node| harness.isolate(node));
    harness.cuts.extend([(1, 3), (3, 1)]);
    harness.within(10_000, |harness| harness.leader() == Some(4));
    harness.write(5);

    harness.nodes[1] = clone;
    harness.lose_messages();
    harness.cuts.clear();
    [3, 4].into_iter().for_each(|node| harness.isolate(node));
    harness.run(5000);
    let has_elected = [0, 1, 2].into_iter().any(|node| harness.report(node).elected);
    assert!(!has_elected, "the clone made a second majority");

    harness.cuts.clear();
    harness.within(10_000, |harness| harness.report(1).verified || harness.nodes[1].found_old);
    harness.write(1);
}

#[test]
fn a_clone_among_five_voters_makes_no_second_majority() {
    clone_among_five_voters(start_elsewhere);
    clone_among_five_voters(Harness::reboot);
}

#[test]
fn one_of_five_voters_that_reboots_beside_a_dead_one_takes_part_once_that_is_removed() {
    let mut harness = Harness::new();
    harness.set_target(&[0, 1, 2, 3, 4], None);
    harness.within(10_000, |harness| harness.is_settled());
    harness.kill(4);
    harness.reboot(1);
    harness.write(5);
    harness.set_target(&[0, 1, 2, 3], None);
    harness.within(5000, |harness| harness.is_settled() && harness.report(1).verified);
}

#[test]
fn two_rebooted_replicas_on_a_slow_link_take_part_although_the_third_restarts_meanwhile() {
    for (millis, reboots) in (0..900).step_by(30).flat_map(|it| [(it, false), (it, true)]) {
        let mut harness = Harness::new();
        harness.write(5);
        harness.delays_ms.extend([((1, 2), 200), ((2, 1), 270)]);
        harness.reboot(1);
        harness.run(60);
        harness.reboot(2);
        harness.run(millis);
        // It announces their claims on every tick, since neither can confirm that while it claims.
        if reboots {
            harness.reboot(0)
        } else {
            harness.restart(0)
        }
        harness.within(10_000, |harness| (0..3).all(|node| harness.report(node).verified));
        harness.write(1);
    }
}

/// Puts a clone of `node` in its place, and returns the original, which runs on when it is put back.
fn clone_elsewhere(harness: &mut Harness, node: usize) -> Node {
    let original = std::mem::take(&mut harness.nodes[node]);
    harness.nodes[node].disk = original.disk.clone();
    start_elsewhere(harness, node);
    original
}

/// Leaves only these links, each in both directions.
fn link_only(harness: &mut Harness, links: &[(usize, usize)]) {
    harness.lose_messages();
    (0..NODES).for_each(|node| harness.isolate(node));
    harness.cuts.retain(|&(from, to)| !links.contains(&(from, to)) && !links.contains(&(to, from)));
}

/// Node 3 has caught up as a learner, and is to take the place of `leaver`.
fn with_learner_for(leaver: usize) -> Harness {
    let mut harness = Harness::new();
    (0..NODES).for_each(|node| harness.group(node).defer_promotion(true));
    harness.set_target(&(0..4).filter(|&node| node != leaver).collect::<Vec<_>>(), None);
    harness.write(5);
    harness.run(2000);
    assert!(harness.has_everything(3) && harness.leader() == Some(0));
    harness
}

/// Runs for a while, in which whoever leads tries to commit rows.
fn try_to_write(harness: &mut Harness) {
    for _ in 0..50 {
        harness.leader().and_then(|leader| harness.propose(leader));
        harness.run(100);
    }
}

#[test]
fn a_voter_that_was_never_asked_does_not_promote_the_original_of_a_cloned_learner() {
    let mut harness = with_learner_for(1);
    harness.isolate(2);
    let original = clone_elsewhere(&mut harness, 3);
    harness.within(1000, |harness| harness.report(3).verified);
    let clone = std::mem::replace(&mut harness.nodes[3], original);

    // Node 2 is elected by a witness, and is the only one that the original hears.
    link_only(&mut harness, &[(2, 1), (2, 3)]);
    harness.group(1).resign();
    harness.within(10_000, |harness| harness.leader() == Some(2));
    link_only(&mut harness, &[(2, 0), (2, 1), (2, 3)]);
    harness.group(2).defer_promotion(false);
    harness.run(3000);
    link_only(&mut harness, &[(2, 3)]);
    try_to_write(&mut harness);

    harness.nodes[3] = clone;
    link_only(&mut harness, &[(0, 3)]);
    harness.run(5000);
    harness.cuts.clear();
    (0..NODES).for_each(|node| harness.group(node).defer_promotion(false));
    harness.within(10_000, |harness| harness.is_settled());
}

/// Node 1 is cloned while the promotion of node 3 is logged, and not yet known to be committed. Node 3
/// is not asked, and then hears of the commit. Returns the clone, with the original back in its place.
fn clone_beside_a_promotion() -> (Harness, Node) {
    let mut harness = with_learner_for(2);
    let before = harness.report(0).last_index;
    harness.group(0).defer_promotion(false);
    harness.within(1000, |harness| harness.report(3).last_index > before);
    link_only(&mut harness, &[(0, 1), (1, 2)]);
    let original = clone_elsewhere(&mut harness, 1);
    harness.within(1000, |harness| !harness.report(1).silent);
    let clone = std::mem::replace(&mut harness.nodes[1], original);

    link_only(&mut harness, &[(0, 2), (0, 3)]);
    harness.within(1000, |harness| !harness.report(3).membership.outgoing.is_empty());
    (harness, clone)
}

/// Node 0 and the clone of node 1 go on alone, and then all meet again.
fn clone_loses_nothing_beside_node_0(mut harness: Harness, clone: Node) {
    harness.nodes[1] = clone;
    harness.restart(0);
    link_only(&mut harness, &[(0, 1)]);
    harness.run(5000);
    harness.cuts.clear();
    (0..NODES).for_each(|node| harness.group(node).defer_promotion(false));
    harness.within(10_000, |harness| harness.is_settled());
}

#[test]
fn a_newly_promoted_voter_that_was_never_asked_is_not_elected_by_an_original() {
    let (mut harness, clone) = clone_beside_a_promotion();
    link_only(&mut harness, &[(3, 1), (3, 2)]);
    harness.kill(0);
    harness.delays_ms.insert((2, 3), 10);
    let logged = harness.report(3).last_index;
    try_to_write(&mut harness);
    let has_led = harness.report(3).last_index > logged;
    clone_loses_nothing_beside_node_0(harness, clone);
    assert!(!has_led, "the original's vote was counted");
}

#[test]
fn nor_does_it_commit_with_the_original_if_it_was_elected_before_the_claim() {
    let mut harness = with_learner_for(2);
    let before = harness.report(0).last_index;
    harness.group(0).defer_promotion(false);
    harness.within(1000, |harness| harness.report(3).last_index > before);

    // Only node 3 hears that its promotion is committed, and node 0 forgets that in a crash.
    harness.cuts.extend([(0, 1), (0, 2)]);
    harness.run(2);
    harness.nodes[0].disk.log_stalled = true;
    harness.nodes[0].disk.engine_stalled = true;
    harness.within(1000, |harness| !harness.report(3).membership.outgoing.is_empty());
    harness.kill(0);
    link_only(&mut harness, &[(3, 1), (3, 2)]);
    let copy = harness.nodes[1].disk.clone();
    harness.within(5000, |harness| harness.report(3).leader == Some(replica(3)));

    let leader = std::mem::take(&mut harness.nodes[3]);
    let original = std::mem::take(&mut harness.nodes[1]);
    link_only(&mut harness, &[(0, 1), (1, 2)]);
    harness.restart(0);
    harness.restore(1, copy);
    harness.within(1000, |harness| !harness.report(1).silent);
    let clone = std::mem::replace(&mut harness.nodes[1], original);
    harness.nodes[3] = leader;

    link_only(&mut harness, &[(3, 1), (3, 2)]);
    harness.delays_ms.insert((2, 3), 10);
    try_to_write(&mut harness);
    let committed = harness.report(3).committed;
    clone_loses_nothing_beside_node_0(harness, clone);
    assert_eq!(committed, before + 1, "it committed with the original");
}

#[test]
fn two_of_five_voters_take_part_again_after_one_moves_as_the_other_reboots_or_moves() {
    for start_other in [Harness::reboot, start_elsewhere] {
        let mut harness = Harness::new();
        harness.set_target(&[0, 1, 2, 3, 4], None);
        harness.within(10_000, |harness| harness.is_settled());
        harness.run(500);
        start_elsewhere(&mut harness, 1);
        start_other(&mut harness, 2);
        harness.write(5);
        harness.within(5000, |harness| (0..5).all(|node| harness.report(node).verified));
    }
}

#[test]
fn a_replica_far_from_a_leader_that_cannot_leave_takes_part_again_after_a_reboot() {
    let mut harness = with_learner_for(0);
    harness.group(0).defer_promotion(false);
    harness.within(1000, |harness| !harness.report(0).membership.outgoing.is_empty());
    harness.reboot(2);
    harness.delays_ms.extend([((2, 0), 100), ((0, 2), 100)]);
    // Only the rebooted replica could take over and end the joint change.
    let slow = [1, 3].map(|node| replica(node).node());
    (0..NODES).for_each(|node| harness.group(node).set_slow_nodes(&slow));
    harness.within(5000, |harness| {
        harness.propose(0);
        harness.run(8);
        !harness.report(2).silent
    });
    harness.within(5000, |harness| harness.is_settled());
}

#[test]
fn a_leaving_voter_that_was_never_asked_does_not_commit_with_the_original() {
    let mut harness = with_learner_for(0);
    (0..NODES).for_each(|node| harness.group(node).defer_promotion(false));
    harness.within(3000, |harness| harness.leader().is_some_and(|it| it != 0));
    let c = harness.leader().unwrap();
    let (b, d) = match c {
        1 => (2, 3),
        2 => (1, 3),
        _ => (1, 2),
    };
    // Only its leader learns that the end of the joint change is committed.
    let before = harness.report(c).last_index;
    harness.within(1000, |harness| {
        [0, b, d].into_iter().all(|n| harness.report(n).last_index > before)
    });
    harness.cuts.extend([(c, 0), (c, b), (c, d)]);
    harness.within(1000, |harness| harness.report(c).membership.outgoing.is_empty());

    // The leaver is elected, and pauses.
    link_only(&mut harness, &[(0, b), (0, d)]);
    harness.within(10_000, |harness| harness.report(0).leader == Some(replica(0)));
    let committed = harness.report(0).committed;
    let leader = std::mem::take(&mut harness.nodes[0]);
    link_only(&mut harness, &[(c, b), (c, d)]);
    let original = clone_elsewhere(&mut harness, c);
    harness.within(1000, |harness| !harness.report(c).silent);
    let clone = std::mem::replace(&mut harness.nodes[c], original);
    harness.nodes[0] = leader;

    link_only(&mut harness, &[(0, b), (0, c)]);
    harness.run(300);
    let now_committed = harness.report(0).committed;

    harness.nodes[c] = clone;
    link_only(&mut harness, &[(c, d)]);
    try_to_write(&mut harness);
    harness.cuts.clear();
    harness.within(10_000, |harness| harness.is_settled());
    assert_eq!(committed, now_committed, "it committed with the original");
}

#[test]
fn nor_does_it_beside_a_witness_that_has_yet_to_hear_of_the_joint_change() {
    let mut harness = with_learner_for(0);
    harness.set_target(&[1, 2, 3], Some(2));
    harness.within(3000, |harness| harness.leader() == Some(2));
    harness.run(100);
    harness.isolate(1);
    let before = harness.report(2).last_index;
    harness.group(2).defer_promotion(false);

    // Only node 2 learns that the end of the joint change is committed.
    let has_logged = |harness: &Harness, node| harness.report(node).last_index > before + 1;
    harness.within(1000, |harness| has_logged(harness, 0) && has_logged(harness, 3));
    harness.cuts.extend([(2, 0), (2, 3)]);
    harness.within(2000, |harness| harness.report(2).membership.outgoing.is_empty());

    // The leaver is elected, and pauses.
    harness.group(3).set_slow_nodes(&[replica(3).node()]);
    link_only(&mut harness, &[(0, 1), (0, 3)]);
    harness.within(10_000, |harness| harness.report(0).leader == Some(replica(0)));
    let committed = harness.report(0).committed;
    let leader = std::mem::take(&mut harness.nodes[0]);
    link_only(&mut harness, &[(2, 1), (2, 3)]);
    let original = clone_elsewhere(&mut harness, 2);
    harness.within(1000, |harness| !harness.report(2).silent);
    let clone = std::mem::replace(&mut harness.nodes[2], original);
    harness.nodes[0] = leader;

    link_only(&mut harness, &[(0, 1), (0, 2)]);
    harness.run(300);
    let now_committed = harness.report(0).committed;

    harness.nodes[2] = clone;
    link_only(&mut harness, &[(2, 3)]);
    try_to_write(&mut harness);
    harness.cuts.clear();
    harness.run(3000);
    assert!(!(0..NODES).any(|node| has_diverged(&mut harness, node)), "a commit was contradicted");
    assert_eq!(committed, now_committed, "it committed with the original");
    harness.within(10_000, |harness| harness.is_settled());
}

/// Node 0 comes back on a copy that lacks what it committed alone. It waits, and the right disk serves.
fn copy_of_a_sole_voter_waits(mut harness: Harness, copy: Disk) {
    let left_behind = (harness.nodes[0].disk.clone(), harness.nodes[0].evidence);
    harness.nodes[0].disk = copy;
    start_elsewhere(&mut harness, 0);
    link_only(&mut harness, &[(0, 1), (0, 2), (1, 2)]);
    harness.run(5000);
    assert_eq!(harness.group(0).participation(), Participation::Waiting);

    start_original(&mut harness, 0, left_behind);
    harness.within(10_000, |harness| harness.is_settled());
}

#[test]
fn voters_that_are_leaving_do_not_vouch_for_one_that_may_be_the_only_voter_already() {
    let mut harness = Harness::new();
    let (copy, _) = original(&mut harness, 0);
    let before = harness.report(0).last_index;
    harness.set_target(&[0], Some(0));

    // Only node 0 learns that the end of the joint change is committed.
    harness.within(1000, |harness| harness.report(1).last_index > before + 1);
    harness.cuts.extend([(0, 1), (0, 2)]);
    harness.write(5);
    copy_of_a_sole_voter_waits(harness, copy);
}

#[test]
fn nor_do_voters_that_are_joining_vouch_for_a_disk_from_when_it_was_the_only_voter() {
    let mut harness = Harness::new();
    harness.set_target(&[0], Some(0));
    harness.within(5000, |harness| harness.is_settled());
    harness.group(0).defer_promotion(true);
    harness.set_target(&[0, 1, 2], Some(0));
    harness.run(2000);
    let (copy, _) = original(&mut harness, 0);

    // A row that is synced together with the joint change is committed by node 0 alone.
    let before = harness.report(0).last_index;
    harness.nodes[0].disk.log_stalled = true;
    harness.group(0).defer_promotion(false);
    harness.within(1000, |harness| harness.report(1).last_index > before);
    harness.run(4);
    harness.append_delay_ms = 10_000;
    let row = harness.propose(0).unwrap();
    harness.step();
    harness.nodes[0].disk.log_stalled = false;
    let done: Vec<_> = (0..5).flat_map(|_| harness.nodes[0].disk.run()).collect();
    done.into_iter().for_each(|done| harness.group(0).disk_done(replica(0), done));
    harness.within(1000, |harness| !harness.report(1).membership.outgoing.is_empty());
    assert!(harness.committed.contains(&row));
    harness.append_delay_ms = 0;
    copy_of_a_sole_voter_waits(harness, copy);
}

fn with_two_voters() -> Harness {
    let mut harness = Harness::new();
    harness.set_target(&[0, 1], None);
    harness.within(5000, |harness| harness.is_settled());
    harness.kill(2);
    harness
}

#[test]
fn the_originals_of_the_only_two_voters_make_no_majority_after_both_have_moved_in_turn() {
    for has_rebooted in [false, true] {
        let mut harness = with_two_voters();
        let originals = [0, 1].map(|node| {
            let left_behind = original(&mut harness, node);
            move_node(&mut harness, node);
            (node, left_behind)
        });
        harness.write(5);
        harness.lose_messages();
        for (node, left_behind) in originals {
            start_original(&mut harness, node, left_behind);
        }
        if has_rebooted {
            harness.reboot(0);
        }
        for _ in 0..2 {
            harness.run(5000);
            assert_eq!(harness.group(0).participation(), Participation::Waiting);
            harness.restart(0);
        }
    }
}

#[test]
fn one_of_two_voters_that_was_only_rolled_back_still_catches_up_by_itself() {
    let mut harness = with_two_voters();
    let (copy, _) = original(&mut harness, 1);
    harness.write(5);
    harness.restart(0);
    harness.nodes[1].evidence.is_rolled_back = true;
    harness.restore(1, copy);
    harness.within(5000, |harness| harness.is_settled() && harness.report(1).verified);
}

#[test]
fn clones_of_the_only_two_voters_make_no_second_majority_with_each_others_originals() {
    let mut harness = with_two_voters();
    harness.write(5);
    harness.run(200);
    let first = clone_elsewhere(&mut harness, 0);
    let copy = harness.nodes[1].disk.clone();
    harness.run(3000);
    assert_eq!(harness.group(0).participation(), Participation::Waiting);

    harness.lose_messages();
    harness.nodes[0] = first;
    harness.nodes[1].disk = copy;
    start_elsewhere(&mut harness, 1);
    harness.run(3000);
    assert_eq!(harness.group(1).participation(), Participation::Waiting);
}

/// An expected failure: journal/bugs/old-disks/two-voters-leftovers.md says why.
#[test]
#[should_panic(expected = "not within 5000 ms")]
fn one_of_two_voters_catches_up_by_itself_on_a_disk_from_before_its_last_reboot() {
    let mut harness = with_two_voters();
    let (copy, _) = original(&mut harness, 1);
    move_node(&mut harness, 1);
    harness.restart(0);
    harness.restore(1, copy);
    harness.within(5000, |harness| harness.report(1).verified);
}

#[test]
fn an_old_disk_does_not_forget_the_log_of_a_witness_that_is_demoted_while_it_claims() {
    let mut harness = Harness::new();
    let (copy, _) = original(&mut harness, 0);
    harness.isolate(1);
    harness.set_target(&[2], None);
    harness.within(5000, |harness| harness.is_settled());
    harness.group(2).defer_promotion(true);
    harness.set_target(&[3], None);
    harness.write(5);
    harness.run(2000);

    // The answer of node 1 to the second claim is late.
    harness.restore(0, copy);
    link_only(&mut harness, &[(0, 1), (0, 2), (0, 3), (2, 3)]);
    let is_second = |it: &Message| matches!(it.body, Body::RecoveryRequest { claim: Some(2), .. });
    harness.within(1000, |harness| harness.messages_on_the_way().any(is_second));
    harness.cuts.extend([(1, 0), (2, 3)]);

    // Node 3 answers before it hears of its promotion, and node 2 again after it has handed over.
    harness.group(2).defer_promotion(false);
    harness.run(100);
    link_only(&mut harness, &[(0, 2), (2, 3)]);
    harness.within(5000, |harness| harness.is_settled());
    harness.run(200);
    link_only(&mut harness, &[(0, 1), (0, 2)]);
    harness.run(5000);
    assert_eq!(harness.leader(), Some(3));
}

#[test]
fn nor_does_it_if_that_witness_hands_over_later_to_one_that_it_cannot_reach() {
    let mut harness = Harness::new();
    let (copy, _) = original(&mut harness, 0);
    harness.isolate(1);
    harness.set_target(&[2], None);
    harness.within(5000, |harness| harness.is_settled());
    harness.write(5);

    harness.restore(0, copy);
    link_only(&mut harness, &[(0, 1), (0, 2), (2, 3)]);
    harness.within(3000, |harness| !harness.report(0).silent);
    harness.set_target(&[3], None);
    harness.within(5000, |harness| harness.is_settled());
    harness.run(5000);
    assert_eq!(harness.leader(), Some(3));
}

/// Node 3 is elected in a joint change that nodes 1 and 2 do not know to be committed. A clone of node 0
/// then claims from those two alone. Returns the original, with node 3 paused.
fn clone_beside_an_unasked_leader(harness: &mut Harness) -> Node {
    harness.group(0).defer_promotion(true);
    harness.set_target(&[0, 2, 3], None);
    harness.run(2000);
    harness.isolate(1);
    let before = harness.report(2).last_index;
    harness.group(0).defer_promotion(false);
    harness.within(1000, |harness| harness.report(2).last_index > before);
    let copy = harness.nodes[0].disk.clone();
    harness.cuts.insert((0, 2));
    harness.run(50);
    link_only(harness, &[(0, 3), (1, 3)]);
    harness.within(5000, |harness| harness.report(3).leader == Some(replica(3)));
    link_only(harness, &[]);
    harness.run(10);
    harness.nodes[3].paused = true;

    let first = std::mem::take(&mut harness.nodes[0]);
    harness.restore(0, copy);
    link_only(harness, &[(0, 1), (0, 2)]);
    harness.within(1000, |harness| !harness.report(0).silent);
    first
}

#[test]
fn a_voter_that_witnessed_no_claim_records_it_before_it_ends_a_joint_change() {
    let mut harness = Harness::new();
    let first = clone_beside_an_unasked_leader(&mut harness);

    // The others commit for it, and its rows reach the disk while its record does not.
    link_only(&mut harness, &[(0, 3), (2, 3)]);
    (harness.nodes[3].paused, harness.nodes[3].disk.log_stalled) = (false, true);
    harness.run(100);
    harness.propose(3);
    harness.run(100);
    harness.trim(3);
    harness.lose_messages();
    harness.nodes[3].disk.log_stalled = false;
    harness.restart(3);

    harness.nodes[0] = first;
    link_only(&mut harness, &[(0, 3)]);
    harness.run(5000);
    assert_eq!(harness.report(3).leader, None);
}

#[test]
fn and_it_hears_of_that_claim_from_whoever_tells_it_that_the_change_has_ended() {
    let mut harness = Harness::new();
    let first = clone_beside_an_unasked_leader(&mut harness);

    // Node 2 takes the end of the change from node 3, and commits it with the clone.
    link_only(&mut harness, &[(2, 3)]);
    harness.nodes[3].paused = false;
    let before = harness.report(2).last_index;
    harness.within(1000, |harness| harness.report(2).last_index > before);
    link_only(&mut harness, &[(0, 2)]);
    harness.within(5000, |harness| harness.report(2).leader == Some(replica(2)));
    link_only(&mut harness, &[(0, 2), (2, 3)]);
    harness.within(1000, |harness| harness.report(3).committed > before);
    link_only(&mut harness, &[(0, 2)]);
    harness.write(5);

    harness.nodes[0] = first;
    link_only(&mut harness, &[(0, 3)]);
    harness.run(5000);
    assert_eq!(harness.report(3).leader, None);
}

#[test]
fn nor_does_a_snapshot_bring_a_new_membership_before_its_numbers_are_recorded() {
    let mut harness = Harness::new();
    harness.isolate(1);
    harness.write(50);
    harness.run(2000);
    harness.nodes[0].disk.log_pressure = LogPressure::Critical;
    harness.trim(0);
    harness.run(100);
    harness.cuts.clear();
    let is_offer = |it: &&Message| matches!(it.body, Body::SnapshotOffer { .. });
    harness.within(5000, |harness| harness.messages_on_the_way().any(|it| is_offer(&it)));
    let mut offer = harness.messages_on_the_way().find(is_offer).unwrap().clone();
    harness.lose_messages();

    offer.known.get_or_insert_default().0.insert(replica(4), 2);
    harness.nodes[1].disk.log_stalled = true;
    harness.group(1).receive(offer.from.node(), offer);
    harness.run(200);
    assert_eq!(harness.chunks_sent, 0);
    harness.nodes[1].disk.log_stalled = false;
    harness.within(5000, |harness| harness.is_settled());
}

#[test]
fn a_follower_that_calls_a_snapshot_outdated_sends_the_numbers_with_its_commit() {
    let mut harness = Harness::new();
    move_node(&mut harness, 2);
    harness.write(5);
    harness.run(2000);
    harness.nodes[1].disk.log_pressure = LogPressure::Critical;
    harness.trim(1);
    harness.run(100);

    let (term, membership) = (harness.report(1).term, harness.report(1).membership);
    let position = Position { term, index: 2 };
    let applied = Box::new(Applied { replica: replica(0), position, membership });
    let log_start = Position { term, index: 1000 };
    let offer = Body::SnapshotOffer { applied, log_start, bytes: None };
    let offer = Message::new(replica(0), replica(1), term, Health::Fit, offer);
    harness.group(1).receive(offer.from.node(), offer);
    let mut sent = harness.sent_once_written(1).into_iter();
    let answer = sent.find(|it| matches!(it.body, Body::SnapshotOutdated { .. })).unwrap();
    assert!(answer.known.is_some_and(|known| known.0.contains_key(&replica(2))));
}

#[test]
fn a_witness_that_gives_up_its_rows_while_it_replays_does_not_name_old_voters() {
    let mut harness = Harness::new();
    harness.write(2000);
    let (copy, _) = original(&mut harness, 0);
    harness.isolate(2);
    harness.set_target(&[0, 1, 3], None);
    harness.within(5000, |harness| harness.is_settled());
    harness.run(500);

    // Node 1 starts again, and is offered a snapshot before it has replayed that change.
    harness.kill(1);
    harness.write(50);
    harness.run(2000);
    harness.nodes[0].disk.log_pressure = LogPressure::Critical;
    harness.trim(0);
    harness.run(100);
    harness.restart(1);
    harness.within(1000, |harness| harness.report(1).health == Health::Empty);

    harness.restore(0, copy);
    link_only(&mut harness, &[(0, 1), (0, 2), (1, 2)]);
    harness.run(5000);
    assert_eq!(harness.leader(), None);
    assert_eq!(harness.group(0).participation(), Participation::Waiting);
}

#[test]
fn an_old_disk_that_has_only_begun_a_snapshot_still_counts_a_demoted_witness() {
    let mut harness = with_learner_for(1);
    let copy = harness.nodes[0].disk.clone();

    // Nodes 0 and 2 alone make node 3 a voter, and commit more. Node 1 is left behind.
    link_only(&mut harness, &[(0, 2)]);
    harness.group(0).defer_promotion(false);
    harness.run(1000);
    assert_eq!(harness.report(2).membership.voters, [0, 2, 3].map(replica));
    harness.write(5);

    // Node 3 answers the old disk before it has any of that.
    harness.restore(0, copy);
    link_only(&mut harness, &[(0, 1), (0, 2), (0, 3)]);
    harness.within(3000, |harness| !harness.report(0).silent);

    // Node 2 hands over, and node 3 offers a snapshot that has the new voters.
    link_only(&mut harness, &[(2, 3), (2, 4), (3, 4)]);
    (0..NODES).for_each(|node| harness.group(node).defer_promotion(false));
    harness.set_target(&[0, 3, 4], Some(3));
    harness.run(5000);
    harness.write(5);
    harness.run(2000);
    harness.nodes[3].disk.log_pressure = LogPressure::Critical;
    harness.trim(3);
    harness.run(100);
    link_only(&mut harness, &[(0, 3), (3, 4)]);
    harness.within(1000, |harness| harness.report(0).health == Health::Empty);

    link_only(&mut harness, &[(0, 1), (0, 2), (3, 4)]);
    harness.run(10_000);
    assert_eq!(harness.leader(), Some(3));
}

#[test]
fn a_witness_that_gives_up_its_rows_for_a_snapshot_of_a_joint_change_still_counts() {
    let mut harness = with_learner_for(1);
    let copy = harness.nodes[0].disk.clone();

    // Nodes 0 and 2 alone make node 3 a voter, and commit more. Node 1 is left behind.
    link_only(&mut harness, &[(0, 2)]);
    harness.group(0).defer_promotion(false);
    harness.run(1000);
    harness.write(5);

    // Node 3 answers the old disk before it has any of that.
    harness.restore(0, copy);
    link_only(&mut harness, &[(0, 1), (0, 2), (0, 3)]);
    harness.within(3000, |harness| !harness.report(0).silent);

    // The group replaces node 0, and then leaves node 2 behind.
    link_only(&mut harness, &[(2, 3), (2, 4), (3, 4)]);
    (0..NODES).for_each(|node| harness.group(node).defer_promotion(false));
    harness.set_target(&[2, 3, 4], Some(3));
    harness.within(20_000, |harness| harness.is_settled() && harness.leader() == Some(3));
    link_only(&mut harness, &[(3, 4)]);
    harness.write(5);
    harness.run(2000);
    harness.nodes[3].disk.log_pressure = LogPressure::Critical;
    harness.trim(3);
    harness.run(100);

    // Node 2 is offered a snapshot in the middle of the next change.
    harness.set_target(&[3, 4], Some(3));
    harness.within(1000, |harness| !harness.report(3).membership.outgoing.is_empty());
    link_only(&mut harness, &[(2, 3)]);
    harness.within(1000, |harness| harness.report(2).health == Health::Empty);
    assert!(!harness.report(2).membership.outgoing.is_empty());

    link_only(&mut harness, &[(0, 1), (0, 2), (3, 4)]);
    harness.run(10_000);
    assert_eq!(harness.leader(), Some(3));
    assert_eq!(harness.group(0).participation(), Participation::Waiting);
}

#[test]
fn an_old_disk_that_restarts_in_a_snapshot_of_a_joint_change_still_counts_a_demoted_witness() {
    let mut harness = with_learner_for(1);
    let copy = harness.nodes[0].disk.clone();

    // Nodes 0 and 2 alone make node 3 a voter, and commit more. Node 1 is left behind.
    link_only(&mut harness, &[(0, 2)]);
    harness.group(0).defer_promotion(false);
    harness.run(1000);
    harness.write(5);

    // They begin to replace node 2 with node 4, which does not hear of its promotion.
    link_only(&mut harness, &[(0, 2), (0, 4), (2, 4)]);
    harness.group(0).defer_promotion(true);
    harness.set_target(&[0, 3, 4], None);
    harness.run(3000);
    for node in [0, 2] {
        harness.nodes[node].disk.log_pressure = LogPressure::Critical;
        harness.trim(node);
    }
    harness.run(500);
    link_only(&mut harness, &[(0, 2)]);
    (0..NODES).for_each(|node| harness.group(node).defer_promotion(false));
    harness.run(2000);
    assert_eq!(harness.report(2).membership.outgoing, [0, 2, 3].map(replica));

    // Node 2 is elected, and offers the old disk a snapshot.
    harness.restore(0, copy);
    link_only(&mut harness, &[(0, 1), (0, 2), (0, 3), (0, 4)]);
    harness.within(3000, |harness| !harness.report(0).silent);
    link_only(&mut harness, &[(0, 2), (2, 3)]);
    harness.within(5000, |harness| harness.report(2).leader == Some(replica(2)));
    harness.lose_messages();
    link_only(&mut harness, &[(0, 2)]);
    harness.within(1000, |harness| harness.report(0).health == Health::Empty);
    link_only(&mut harness, &[]);
    harness.run(2000);

    // It restarts without rows. Nodes 3 and 4 answer it as learners.
    harness.trim(0);
    harness.restart(0);
    link_only(&mut harness, &[(0, 2), (0, 3), (0, 4)]);
    harness.within(3000, |harness| !harness.report(0).silent);

    // Node 2 hands over, and answers again as a learner.
    link_only(&mut harness, &[(2, 3), (2, 4), (3, 4)]);
    harness.within(20_000, |harness| harness.report(2).membership.outgoing.is_empty());
    harness.write(5);
    let leader = harness.leader();
    link_only(&mut harness, &[(0, 1), (0, 2), (3, 4)]);
    harness.run(10_000);
    assert_eq!(harness.leader(), leader);
    assert_eq!(harness.group(0).participation(), Participation::Waiting);
}

/// An expected failure: journal/bugs/old-disks/sole-voter-in-change.md says why.
#[test]
#[should_panic(expected = "not within 5000 ms")]
fn a_voter_that_is_about_to_be_the_only_one_serves_again_after_a_reboot() {
    let mut harness = Harness::new();
    harness.set_target(&[0], Some(0));
    harness.within(1000, |harness| !harness.report(0).membership.outgoing.is_empty());
    harness.isolate(0);
    harness.run(500);
    harness.reboot(0);
    harness.cuts.clear();
    harness.within(5000, |harness| harness.is_settled());
}

#[test]
fn a_ticket_ends_the_wait_of_a_replica_that_has_rebooted_but_not_of_one_that_has_moved() {
    for has_moved in [false, true] {
        let mut harness = Harness::new();
        harness.write(5);
        harness.run(200);
        harness.kill(0);
        let evidence = harness.group(1).evidence().id;
        if has_moved {
            start_elsewhere(&mut harness, 1)
        } else {
            harness.reboot(1)
        }
        harness.group(1).honour_ticket(evidence ^ 1);
        harness.run(2000);
        assert!(harness.report(1).silent);
        harness.group(1).honour_ticket(evidence);
        harness.run(2000);
        assert_eq!(harness.report(1).silent, has_moved);
    }
}
