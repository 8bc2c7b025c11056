//! Two disks with one replica's name, and what is left when a disk was trusted wrongly.

use tallyport_model::{
    disk::{Evidence, Position},
    placement::Participation,
    protocol::Voucher,
    replication::{Body, Health, Message},
};

use crate::{
    disk::Disk,
    harness::{Rig, replica},
};

/// A node's disk with its machine's evidence, as a move leaves them behind.
fn original(rig: &mut Rig, node: usize) -> (Disk, Evidence) {
    rig.write(5);
    rig.run(200);
    (rig.nodes[node].disk.clone(), rig.nodes[node].evidence)
}

fn start_original(rig: &mut Rig, node: usize, (disk, evidence): (Disk, Evidence)) {
    (rig.nodes[node].disk, rig.nodes[node].evidence) = (disk, evidence);
    rig.restart(node);
}

fn move_node(rig: &mut Rig, node: usize) {
    rig.reboot(node);
    rig.within(3000, |rig| rig.report(node).verified);
}

/// Nodes 0 and 2 commit without `behind`. Then 0 dies, and the original of 2 meets `behind`.
#[track_caller]
fn original_makes_no_majority(mut rig: Rig, left_behind: (Disk, Evidence), behind: usize) {
    rig.isolate(behind);
    rig.write(5);
    rig.kill(0);
    rig.lose_messages();
    rig.cuts.clear();
    rig.restart(behind);
    start_original(&mut rig, 2, left_behind);
    rig.run(10_000);
    assert_eq!(rig.group(2).participation(), Participation::Waiting);
}

#[test]
fn the_original_of_a_moved_replica_is_refused_even_after_its_witness_restarts() {
    let mut rig = Rig::new();
    let left_behind = original(&mut rig, 2);
    move_node(&mut rig, 2);
    original_makes_no_majority(rig, left_behind, 1);
}

#[test]
fn so_it_is_by_a_follower_that_was_away_when_the_moved_disk_was_trusted() {
    let mut rig = Rig::new();
    let left_behind = original(&mut rig, 2);
    rig.isolate(1);
    rig.reboot(2);
    rig.group(2).trust_disk();
    rig.within(5000, |rig| rig.report(2).verified);
    rig.write(1);
    assert_eq!(rig.leader(), Some(0));
    // The follower comes back when only the leader is there to tell it.
    rig.cuts.clear();
    rig.cuts.extend([(1, 2), (2, 1)]);
    rig.run(1000);
    original_makes_no_majority(rig, left_behind, 1);
}

#[test]
fn so_it_is_by_a_member_that_became_a_voter_after_the_move() {
    let mut rig = Rig::new();
    rig.cuts.extend([(2, 3), (3, 2)]);
    rig.set_target(&[0, 2, 3], Some(0));
    rig.within(5000, |rig| !rig.report(3).silent);
    // It stays a learner while the leader cannot hear it, and so is no witness of the move.
    rig.within(5000, |rig| rig.report(3).last_index > 0);
    rig.cuts.insert((3, 0));
    rig.within(5000, |rig| rig.report(3).verified);
    let left_behind = original(&mut rig, 2);
    move_node(&mut rig, 2);
    assert_eq!(rig.report(0).membership.learners.len(), 1);
    rig.cuts.remove(&(3, 0));
    rig.within(5000, |rig| rig.is_settled());
    rig.run(500);
    rig.kill(1);
    original_makes_no_majority(rig, left_behind, 3);
}

#[test]
fn a_claim_is_granted_only_once_it_is_durable() {
    let mut rig = Rig::new();
    rig.write(1);
    rig.nodes[1].disk.log_stalled = true;
    rig.reboot(2);
    rig.run(3000);
    assert!(rig.report(2).silent);
}

#[test]
fn a_copy_that_reaches_too_few_does_not_shut_out_its_original() {
    let mut rig = Rig::new();
    let left_behind = original(&mut rig, 2);
    rig.kill(0);
    rig.reboot(2);
    rig.run(3000);
    start_original(&mut rig, 2, left_behind);
    rig.write(1);
}

#[test]
fn an_earlier_incarnation_confirms_no_read() {
    let mut rig = Rig::new();
    rig.write(1);
    let earlier: Voucher = rig.group(2).voucher().unwrap();
    assert!(rig.group(0).is_confirmed_by(earlier));
    move_node(&mut rig, 2);
    assert!(!rig.group(0).is_confirmed_by(earlier));
    let later = rig.group(2).voucher().unwrap();
    assert!(rig.group(0).is_confirmed_by(later));
}

#[test]
fn a_follower_confirms_no_read_for_a_leader_that_has_been_superseded() {
    let mut rig = Rig::new();
    rig.write(1);
    rig.reboot(0);
    rig.within(100, |rig| !rig.report(0).silent);
    assert_eq!(rig.group(1).voucher(), None);
}

#[test]
fn a_restart_while_waiting_gives_no_evidence() {
    let mut rig = Rig::new();
    rig.write(1);
    rig.kill(0);
    rig.reboot(2);
    rig.run(3000);
    rig.restart(2);
    rig.run(3000);
    assert_eq!(rig.group(2).participation(), Participation::Waiting);
    rig.group(2).trust_disk();
    rig.write(1);
}

#[test]
fn after_a_power_cut_the_group_recovers_and_again_survives_a_death_and_a_restart() {
    let mut rig = Rig::new();
    rig.write(5);
    (0..3).for_each(|node| rig.reboot(node));
    rig.write(1);
    rig.run(200);
    rig.kill(0);
    rig.restart(1);
    rig.within(100, |rig| !rig.report(1).silent);
    rig.write(1);
}

#[test]
fn a_disk_from_before_a_replica_joined_does_not_follow_a_deposed_leader() {
    let mut rig = Rig::new();
    rig.set_target(&[0, 1, 3], Some(0));
    rig.within(5000, |rig| rig.is_settled());
    rig.kill(2);
    rig.restart(0);
    rig.isolate(1);
    rig.write(1);
    rig.restore(3, Disk::default());
    rig.cuts.insert((0, 3));
    rig.run(3000);
    assert!(rig.report(3).silent);
}

#[test]
fn a_replica_whose_committed_entry_is_contradicted_stops_for_good() {
    for is_trimmed in [false, true] {
        let mut rig = Rig::new();
        rig.run(20);
        let copy = rig.nodes[2].disk.clone();
        rig.isolate(1);
        rig.write(5);
        rig.run(500);
        if is_trimmed {
            rig.trim(0);
            rig.run(100);
        }
        let last_index = rig.report(0).last_index;
        (rig.nodes[0].paused, rig.checks_promises) = (true, false);
        rig.cuts.clear();
        rig.isolate(0);
        rig.restore(2, copy);
        rig.group(2).trust_disk();
        rig.within(5000, |rig| rig.report(1).elected || rig.report(2).elected);
        rig.nodes[0].paused = false;
        rig.cuts.clear();
        for _start in 0..2 {
            rig.within(2000, |rig| rig.group(0).participation() == Participation::Diverged);
            rig.run(1000);
            assert!(!rig.nodes[0].found_old && rig.report(0).last_index == last_index);
            rig.isolate(0);
            rig.reboot(0);
        }
    }
}

#[test]
fn a_superseded_replica_waits_though_its_operator_prefers_availability() {
    let mut rig = Rig::new();
    let left_behind = original(&mut rig, 2);
    move_node(&mut rig, 2);
    rig.tuning.prefer_availability = true;
    original_makes_no_majority(rig, left_behind, 1);
}

#[test]
fn what_is_committed_after_an_old_disk_was_trusted_is_kept() {
    let mut rig = Rig::new();
    rig.run(20);
    let copy = rig.nodes[2].disk.clone();
    rig.isolate(1);
    for leader in [2, 0, 2, 0] {
        rig.set_target(&[0, 1, 2], Some(leader));
        rig.within(5000, |rig| rig.leader() == Some(leader));
        rig.write(5);
    }
    rig.run(500);
    rig.kill(0);
    rig.checks_promises = false;
    rig.lose_messages();
    rig.cuts.clear();
    rig.restore(2, copy);
    rig.group(2).trust_disk();
    rig.within(5000, |rig| rig.report(1).elected || rig.report(2).elected);
    rig.run(500);
    rig.restart(0);
    rig.within(5000, |rig| rig.group(0).participation() == Participation::Diverged);
    assert!([1, 2].iter().all(|&node| rig.group(node).participation() == Participation::Normal));
}

#[test]
fn a_copy_that_is_trusted_again_later_takes_a_higher_term() {
    let mut rig = Rig::new();
    rig.run(20);
    let copies = [1, 2].map(|node| (node, rig.nodes[node].disk.clone()));
    rig.kill(0);
    rig.checks_promises = false;
    let mut terms = Vec::new();
    for seconds in (0..60).step_by(10) {
        rig.lose_messages();
        for (node, copy) in copies.clone() {
            rig.restore(node, copy);
            rig.group(node).set_start_time((1_800_000_000 + seconds) * 1000);
            rig.group(node).trust_disk();
        }
        rig.within(5000, |rig| rig.report(1).elected || rig.report(2).elected);
        terms.push(rig.report(2).term);
    }
    assert!(terms.is_sorted(), "{terms:?}");
}

#[test]
fn a_sole_voter_that_has_moved_waits_though_its_learner_answers() {
    let mut rig = Rig::new();
    rig.set_target(&[2], Some(2));
    rig.within(5000, |rig| rig.is_settled());
    rig.isolate(3);
    rig.set_target(&[2, 3], Some(2));
    rig.within(5000, |rig| rig.report(2).membership.learners.len() == 1);
    rig.run(500);
    rig.reboot(2);
    rig.cuts.clear();
    rig.run(10_000);
    assert_eq!(rig.group(2).participation(), Participation::Waiting);
}

#[test]
fn a_replica_that_is_proved_old_still_answers_one_that_has_rebooted() {
    let mut rig = Rig::new();
    rig.run(20);
    let copy = rig.nodes[2].disk.clone();
    rig.write(5);
    rig.run(200);
    rig.restore(2, copy);
    rig.within(1000, |rig| rig.nodes[2].found_old);
    rig.reboot(1);
    rig.within(5000, |rig| rig.report(1).verified);
    rig.write(1);
}

#[test]
fn a_replica_whose_leader_dies_before_it_has_caught_up_says_that_it_waits() {
    let mut rig = Rig::new();
    rig.isolate(1);
    rig.write(5);
    rig.reboot(1);
    rig.group(1).set_disk_full(true);
    rig.cuts.clear();
    rig.within(2000, |rig| rig.report(1).leader.is_some());
    rig.kill(0);
    rig.kill(2);
    rig.within(3000, |rig| rig.group(1).participation() == Participation::Waiting);
}

#[test]
fn a_leader_contradicts_no_commit_that_may_have_been_heard_from_a_later_term() {
    for has_heard in [false, true] {
        let mut rig = Rig::new();
        rig.write(5);
        rig.run(200);
        let (term, index) = (rig.report(1).term, rig.report(1).committed);
        let mut deliver = |from, term, body| {
            let message = Message::new(replica(from), replica(1), term, Health::Fit, body);
            rig.group(1).receive(replica(from).node(), message);
        };
        if has_heard {
            let last = Position { term, index };
            deliver(2, term + 3, Body::Canvass { trial: true, invited: false, last, commit: last });
        }
        deliver(0, term + 1, Body::Heartbeat { commit: Position { term: term + 1, index } });
        assert_eq!(rig.group(1).participation() == Participation::Diverged, !has_heard);
    }
}
