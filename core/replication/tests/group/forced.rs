//! A survivor is forced to be the only voter. Node 0 leads when a story begins.

use tallyport_model::{
    GroupId, Instant,
    disk::{Applied, DiskOp, DiskRequest, Evidence, Position, RecoveredReplica, ReplicaRecord},
    placement::Participation,
    replication::{Body, Message, TERMS_PER_GENERATION},
};
use tallyport_replication::{Effect, Group, Tuning};

use crate::harness::{Harness, replica};

const TERM: u64 = 1 << 32;

fn force(harness: &mut Harness, node: usize) {
    harness.group(node).force_sole_voter(TERM);
    harness.set_target(&[node], None);
}

fn end_of_log(harness: &Harness, leader: usize) -> Position {
    let report = harness.report(leader);
    Position { term: report.term, index: report.last_index }
}

#[test]
fn a_forced_survivor_keeps_the_commits_that_it_never_heard_were_committed() {
    let mut harness = Harness::new();
    harness.kill(1);
    harness.write(5);
    harness.kill(0);
    let before = harness.report(2);
    assert!(before.committed < before.last_index);
    harness.run(3000);
    assert!(!harness.report(2).elected);

    force(&mut harness, 2);
    // The harness checks that a new leader has every committed row.
    harness.within(1000, |harness| harness.leader() == Some(2));
    harness.set_target(&[2, 3, 4], None);
    harness.write(5);
    harness.within(5000, |harness| harness.is_settled());
}

#[test]
fn a_group_can_be_rebuilt_in_any_generation() {
    for generation in [1, 4096, u16::MAX] {
        let mut harness = Harness::new();
        harness.write(5);
        harness.kill(0);
        harness.kill(1);
        harness.group(2).force_sole_voter(u64::from(generation) * TERMS_PER_GENERATION);
        harness.set_target(&[2, 3, 4], None);
        harness.within(5000, |harness| harness.is_settled());
        harness.write(1);
    }
}

#[test]
fn forcing_may_be_repeated_across_a_crash_at_any_moment() {
    for millis in (0..60).step_by(2).chain([300, 1000]) {
        let mut harness = Harness::new();
        harness.write(30);
        harness.run(10);
        harness.kill(0);
        harness.kill(1);
        force(&mut harness, 2);
        harness.run(millis);
        harness.restart(2);
        force(&mut harness, 2);
        harness.within(2000, |harness| harness.leader() == Some(2));
        let term = harness.report(2).term;
        force(&mut harness, 2);
        harness.write(1);
        assert_eq!(harness.report(2).term, term);
    }
}

#[test]
fn a_discarded_tail_stays_discarded_across_a_crash_at_any_moment() {
    for millis in (0..60).step_by(2).chain([300, 1000]) {
        let mut harness = Harness::new();
        harness.write(5);
        let last = end_of_log(&harness, 0);
        harness.kill(1);
        harness.kill(2);
        let rows = [(); 2].map(|()| harness.propose(0).unwrap());
        harness.run(3000);
        harness.group(0).force_sole_voter_without_tail(TERM, last);
        harness.set_target(&[0], None);
        harness.run(millis);
        harness.restart(0);
        harness.group(0).force_sole_voter_without_tail(TERM, last);
        harness.within(2000, |harness| harness.leader() == Some(0));
        harness.write(1);
        harness.within(5000, |harness| harness.has_everything(0));
        assert!(rows.iter().all(|row| !harness.nodes[0].disk.engine.rows.contains_key(row)));
    }
}

#[test]
fn a_tail_is_not_discarded_once_a_successor_has_replaced_it() {
    let mut harness = Harness::new();
    harness.kill(1);
    harness.write(5);
    harness.kill(0);
    let report = harness.report(2);
    assert!(report.committed < report.last_index);
    let last = Position { term: report.term - 1, index: report.committed };
    harness.group(2).force_sole_voter_without_tail(TERM, last);
    harness.set_target(&[2], None);
    // The harness checks that a new leader has every committed row.
    harness.within(2000, |harness| harness.leader() == Some(2));
}

#[test]
fn a_group_can_be_forced_at_any_step_of_a_move() {
    for millis in (0..1500).step_by(25) {
        let mut harness = Harness::new();
        harness.write(3);
        harness.set_target(&[0, 3, 4], None);
        harness.run(millis);
        (1..5).for_each(|node| harness.kill(node));
        force(&mut harness, 0);
        harness.within(2000, |harness| harness.report(0).term > TERM && harness.is_settled());
        harness.write(1);
    }
}

#[test]
fn a_survivor_whose_files_look_restored_can_be_forced() {
    let mut harness = Harness::new();
    harness.write(3);
    harness.run(10);
    let copy = harness.nodes[2].disk.clone();
    harness.kill(0);
    harness.kill(1);
    harness.restore(2, copy);
    assert!(harness.group(2).log_state().is_none(), "it is too early to say");
    harness.run(3000);
    assert!(
        harness.group(2).log_state().is_some_and(|log| log.has_rows && log.votes_from.is_none())
    );
    force(&mut harness, 2);
    harness.write(1);
}

/// On a node that is known to be old already, only the replica stops, and the process goes on.
#[test]
fn a_survivor_that_has_stopped_as_old_can_be_forced() {
    let mut harness = Harness::new();
    let copy = harness.nodes[2].disk.clone();
    harness.write(5);
    harness.restore(2, copy);
    harness.within(100, |harness| harness.nodes[2].found_old);
    harness.kill(0);
    harness.kill(1);
    harness.checks_promises = false;
    force(&mut harness, 2);
    harness.within(2000, |harness| harness.report(2).elected);
}

/// Their nodes are fenced off as well, but the group does not depend on that.
#[test]
fn the_old_majority_cannot_disturb_the_rebuilt_group() {
    let mut harness = Harness::new();
    harness.write(3);
    harness.run(10);
    harness.kill(0);
    harness.kill(1);
    force(&mut harness, 2);
    harness.write(3);
    let term = harness.report(2).term;

    // Alone they elect a leader, whose entries and requests for votes then reach the survivor.
    harness.checks_promises = false;
    harness.isolate(2);
    harness.restart(0);
    harness.restart(1);
    harness.within(3000, |harness| harness.report(0).elected || harness.report(1).elected);
    harness.cuts.retain(|&(from, _)| from == 2);
    harness.run(5000);
    let after = harness.report(2);
    assert_eq!((after.term, after.elected), (term, true));
    assert_eq!(after.membership.voters, [replica(2)]);
    assert!(harness.has_everything(2));
}

#[test]
fn a_founder_does_not_inherit_the_rows_of_an_earlier_replica() {
    let (origin, founder) = (Position { term: 1, index: 1 }, replica(0));
    let record = ReplicaRecord {
        verification: Default::default(),
        replica: founder,
        term: 1,
        vote: None,
        commit: 1,
        terms: vec![origin],
        initial_voters: vec![founder],
    };
    let position = Position { term: 3, index: 40 };
    let applied = Some(Applied { replica: replica(1), position, membership: Default::default() });
    let found = RecoveredReplica { group: GroupId(0), record, last_index: None, applied };
    let mut group = Group::recover(found, Default::default(), 1, Tuning::default(), Instant(0));
    let wipes = |effect| {
        matches!(effect, Effect::Disk(DiskRequest::Replica { work: DiskOp::Wipe { applied }, .. })
            if applied.replica == founder && applied.position == origin)
    };
    assert!(group.effects().any(wipes));
}

#[test]
fn a_founder_that_finds_the_rows_of_an_earlier_replica_keeps_its_voters_and_its_log() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.run(500);
    for node in 0..3 {
        // The engine was never flushed, so a crash takes it back to what the node held before.
        let mut earlier = harness.nodes[node].disk.engine.clone();
        earlier.applied.as_mut().unwrap().replica = replica(4);
        harness.nodes[node].disk.flushed = earlier;
        harness.restart(node);
    }
    harness.within(5000, |harness| harness.is_settled());
    harness.write(1);
}

#[test]
fn the_other_survivors_vote_again_without_a_snapshot() {
    for rebooted in [&[1][..], &[2], &[1, 2]] {
        let mut harness = Harness::new();
        harness.write(5);
        harness.kill(0);
        rebooted.iter().for_each(|&node| harness.reboot(node));
        harness.rebuild_from(&[1, 2]);
        harness.within(2000, |harness| harness.is_settled());
        harness.write(1);
        assert!(harness.chunks_sent == 0 && (1..3).all(|node| harness.report(node).verified));
    }
}

#[test]
fn survivors_that_learn_only_the_forced_term_elect_nobody_in_it() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.run(100);
    harness.kill(0);
    harness.kill(1);
    harness.group(2).force_sole_voter(TERMS_PER_GENERATION);
    harness.set_target(&[2], None);
    harness.within(2000, |harness| harness.leader() == Some(2));
    harness.write(1);
    harness.restart(0);
    harness.within(5000, |harness| harness.report(0).term >= TERMS_PER_GENERATION);
    harness.restart(1);
    for _ in 0..500 {
        harness.run(10);
        assert!(!harness.report(0).elected && !harness.report(1).elected);
    }
    harness.set_target(&[0, 1, 2], None);
    harness.within(5000, |harness| harness.is_settled());
}

/// Nodes 1 and 2 wait for node 0, which answers just after they have been read for a rebuild.
fn held_as_the_wait_ends() -> Harness {
    let mut harness = Harness::new();
    harness.write(5);
    harness.kill(0);
    (1..3).for_each(|node| harness.reboot(node));
    harness.run(3000);
    (1..3).for_each(|node| harness.group(node).hold_for_rebuild());
    let ends = |harness: &Harness| [1, 2].map(|node| harness.report(node).last_index);
    let read = ends(&harness);
    harness.restart(0);
    harness.run(3000);
    assert_eq!((harness.leader(), ends(&harness)), (None, read));
    harness
}

#[test]
fn replicas_that_were_read_for_a_rebuild_elect_nobody_before_it_and_follow_it_at_once() {
    let mut harness = held_as_the_wait_ends();
    harness.rebuild_from(&[0, 1, 2]);
    harness.within(2000, |harness| harness.is_settled());
    harness.write(1);
}

#[test]
fn neither_time_nor_a_restart_ends_the_hold_for_a_rebuild() {
    for disturb in [|_: &mut Harness, _| {}, Harness::restart, Harness::reboot] {
        let mut harness = held_as_the_wait_ends();
        (0..3).for_each(|node| disturb(&mut harness, node));
        harness.run(20_000);
        assert_eq!(harness.leader(), None);
        assert_eq!(harness.group(1).participation(), Participation::Waiting);
        harness.rebuild_from(&[0, 1, 2]);
        harness.within(2000, |harness| harness.is_settled());
        harness.write(1);
    }
}

#[test]
fn nor_does_an_answer_that_a_former_leader_gave_before_the_hold() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.kill(2);
    harness.delays_ms.insert((0, 1), 3000);
    harness.reboot(1);
    harness.run(100);
    let is_from_leader = |it: &&Message| matches!(&it.body, Body::RecoveryResponse { state, .. } if state.accepted.is_some());
    let late = harness.messages_on_the_way().find(is_from_leader).unwrap().clone();
    harness.delays_ms.clear();
    harness.lose_messages();
    harness.restart(0);
    harness.run(3000);

    harness.group(1).hold_for_rebuild();
    // But for the hold, its seal would now end the wait.
    harness.group(1).honour_seal(Evidence::default().id);
    harness.run(1000);
    assert_eq!(harness.leader(), None);
    harness.group(1).receive(replica(0).node(), late);
    harness.run(3000);
    assert_eq!(harness.leader(), None, "a leader was elected under the plan");
    harness.rebuild_from(&[0, 1]);
    harness.within(2000, |harness| harness.is_settled());
}

#[test]
fn a_hold_is_over_once_the_rebuild_has_come() {
    let mut harness = held_as_the_wait_ends();
    harness.rebuild_from(&[0, 1, 2]);
    harness.within(2000, |harness| harness.is_settled());
    harness.run(1000);
    (0..3).for_each(|node| harness.reboot(node));
    harness.within(10_000, |harness| harness.leader().is_some());
    harness.write(1);
}
