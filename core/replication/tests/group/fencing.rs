//! Messages that a replica must not act on, however well formed they are.

use tallyport_model::{
    NodeId, ReplicaId,
    disk::Position,
    replication::{Body, Health, Message},
};

use crate::harness::{Harness, replica};

/// Gives node 2 a message from node 1, and returns node 2's term afterwards.
fn term_after(harness: &mut Harness, to: ReplicaId, term: u64, body: Body) -> u64 {
    let message = Message::new(replica(1), to, term, Health::Fit, body);
    harness.group(2).receive(replica(1).node(), message);
    harness.report(2).term
}

#[test]
fn a_message_for_an_earlier_replica_on_the_same_node_is_ignored() {
    let mut harness = Harness::new();
    harness.write(3);
    let (term, heartbeat) =
        (harness.report(2).term, Body::Heartbeat { commit: Position::default(), needed_after: 0 });
    assert_eq!(term_after(&mut harness, ReplicaId::new(NodeId(3), 0), 9, heartbeat.clone()), term);
    assert_eq!(term_after(&mut harness, replica(2), 9, heartbeat), 9);
}

#[test]
fn a_pre_vote_counts_only_for_the_term_that_it_was_given_for() {
    let mut harness = Harness::new();
    harness.write(3);
    harness.isolate(2);
    harness.run(3000);
    let term = harness.report(2).term;
    let pre_vote =
        Body::VoteResponse { pre_vote: true, granted: true, commit: Position::default() };
    assert_eq!(term_after(&mut harness, replica(2), term, pre_vote.clone()), term);
    assert_eq!(term_after(&mut harness, replica(2), term + 1, pre_vote), term + 1);
}

#[test]
fn a_refused_pre_vote_says_what_is_committed_though_its_term_is_behind() {
    let mut harness = Harness::new();
    harness.write(3);
    harness.run(100);
    harness.cuts.extend([(1, 0), (2, 0)]);
    harness.propose(0);
    harness.run(20);
    harness.isolate(2);
    let before = harness.report(2);
    assert!(before.committed < before.last_index);
    let commit = Position { term: before.term, index: before.last_index };

    let heartbeat = Body::Heartbeat { commit: Position::default(), needed_after: 0 };
    term_after(&mut harness, replica(2), before.term + 5, heartbeat);
    harness.run(3000);
    let refusal = Body::VoteResponse { pre_vote: true, granted: false, commit };
    term_after(&mut harness, replica(2), before.term, refusal);
    assert_eq!(harness.report(2).committed, commit.index);
}

#[test]
fn a_disk_that_may_be_old_accepts_no_entry_until_it_is_verified() {
    let mut harness = Harness::new();
    harness.write(3);
    harness.run(100);
    harness.kill(1);
    let copy = harness.nodes[2].disk.clone();
    harness.restore(2, copy);
    let row = harness.propose(0).expect("node 0 still leads");
    harness.run(3000);
    assert!(harness.report(2).silent && !harness.committed.contains(&row));
}

#[test]
fn a_replica_does_not_campaign_with_entries_that_it_has_not_written() {
    let mut harness = Harness::new();
    harness.write(3);
    harness.nodes[2].disk.log_stalled = true;
    harness.write(3);
    let term = harness.report(2).term;
    assert_eq!(term_after(&mut harness, replica(2), term, Body::TimeoutNow), term);
    harness.nodes[2].disk.log_stalled = false;
    harness.run(100);
    assert_eq!(term_after(&mut harness, replica(2), term, Body::TimeoutNow), term + 1);
}

#[test]
fn rows_that_an_earlier_replica_left_in_the_engine_are_not_taken_for_this_ones() {
    let mut harness = Harness::new();
    harness.write(5);
    harness.run(1000);
    let engine = &mut harness.nodes[2].disk.engine;
    engine.applied.as_mut().expect("it has stored them").replica = ReplicaId::new(NodeId(3), 0);
    engine.rows.clear();
    harness.nodes[2].disk.flush_and_trim();
    harness.restart(2);
    harness.within(3000, |harness| harness.has_everything(2));
}
