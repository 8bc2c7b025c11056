//! Messages that a replica must not act on, however well formed they are.

use tallyport_model::{
    NodeId, ReplicaId,
    disk::Position,
    replication::{Body, Health, Message},
};

use crate::harness::{Rig, replica};

/// Gives node 2 a message from node 1, and returns node 2's term afterwards.
fn term_after(rig: &mut Rig, to: ReplicaId, term: u64, body: Body) -> u64 {
    let message = Message::new(replica(1), to, term, Health::Fit, body);
    rig.group(2).receive(replica(1).node(), message);
    rig.report(2).term
}

#[test]
fn a_message_for_an_earlier_replica_on_the_same_node_is_ignored() {
    let mut rig = Rig::new();
    rig.write(3);
    let (term, heartbeat) = (rig.report(2).term, Body::Heartbeat { commit: Position::default() });
    assert_eq!(term_after(&mut rig, ReplicaId::new(NodeId(3), 0), 9, heartbeat.clone()), term);
    assert_eq!(term_after(&mut rig, replica(2), 9, heartbeat), 9);
}

#[test]
fn a_pre_vote_counts_only_for_the_term_that_it_was_given_for() {
    let mut rig = Rig::new();
    rig.write(3);
    rig.isolate(2);
    rig.run(3000);
    let term = rig.report(2).term;
    let pre_vote = Body::Vote { trial: true, granted: true, commit: Position::default() };
    assert_eq!(term_after(&mut rig, replica(2), term, pre_vote.clone()), term);
    assert_eq!(term_after(&mut rig, replica(2), term + 1, pre_vote), term + 1);
}

#[test]
fn a_disk_that_may_be_old_accepts_no_entry_until_it_is_verified() {
    let mut rig = Rig::new();
    rig.write(3);
    rig.run(100);
    rig.kill(1);
    let copy = rig.nodes[2].disk.clone();
    rig.restore(2, copy);
    let row = rig.propose(0).expect("node 0 still leads");
    rig.run(3000);
    assert!(rig.report(2).silent && !rig.committed.contains(&row));
}

#[test]
fn a_replica_does_not_campaign_with_entries_that_it_has_not_written() {
    let mut rig = Rig::new();
    rig.write(3);
    rig.nodes[2].disk.log_stalled = true;
    rig.write(3);
    let term = rig.report(2).term;
    assert_eq!(term_after(&mut rig, replica(2), term, Body::TakeOver), term);
    rig.nodes[2].disk.log_stalled = false;
    rig.run(100);
    assert_eq!(term_after(&mut rig, replica(2), term, Body::TakeOver), term + 1);
}

#[test]
fn rows_that_an_earlier_replica_left_in_the_engine_are_not_taken_for_this_ones() {
    let mut rig = Rig::new();
    rig.write(5);
    rig.run(1000);
    let engine = &mut rig.nodes[2].disk.engine;
    engine.applied.as_mut().expect("it has stored them").replica = ReplicaId::new(NodeId(3), 0);
    engine.rows.clear();
    rig.nodes[2].disk.flush_and_trim();
    rig.restart(2);
    rig.within(3000, |rig| rig.has_everything(2));
}
