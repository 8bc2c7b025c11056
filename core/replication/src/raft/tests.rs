//! Each of Raft's rules by itself, in the few messages that would break a replica without it.

use bytes::Bytes;
use tallyport_model::disk::{Entry, EntryKind, Position};

use super::*;
use crate::log::ORIGIN;

const IDS: [ReplicaId; 6] =
    [ReplicaId(0), ReplicaId(1), ReplicaId(2), ReplicaId(3), ReplicaId(4), ReplicaId(5)];

fn at(term: u64, index: u64) -> Position {
    Position { term, index }
}

fn entry(term: u64, index: u64) -> Entry {
    Entry { position: at(term, index), kind: EntryKind::Rows, body: Bytes::new() }
}

fn sync(raft: &mut Raft) {
    raft.log.submit();
    raft.on_persisted(raft.log.last());
}

/// Replica 1 of three, in term 3. After the origin, its log has one entry of each of these terms.
fn replica(terms: &[u64]) -> Raft {
    let members = Membership { voters: IDS[1..=3].into(), ..Membership::default() };
    let log = Log::starting_after(ORIGIN);
    let mut raft = Raft::new(IDS[1], (3, None), log, members, &Tuning::default());
    terms.iter().zip(2..).for_each(|(&term, index)| raft.log.append(entry(term, index)));
    sync(&mut raft);
    raft
}

/// The same, while replicas 4 and 5 are taking the places of 2 and 3.
fn joint_replica() -> Raft {
    let mut raft = replica(&[]);
    let (voters, outgoing) = (vec![IDS[1], IDS[4], IDS[5]], IDS[1..=3].into());
    raft.set_members(Membership { voters, outgoing, ..Membership::default() });
    raft
}

fn vote(raft: &mut Raft, voter: usize) {
    raft.on_vote_response((IDS[voter], raft.term), false, true, Position::default());
}

/// Makes it the leader of term 4.
fn elect(mut raft: Raft, voters: &[usize]) -> Raft {
    raft.campaign(true);
    voters.iter().for_each(|&voter| vote(&mut raft, voter));
    assert_eq!(raft.role, Role::Leader);
    sync(&mut raft);
    raft
}

fn grants(raft: &mut Raft, candidate: usize, term: u64, last: Position) -> bool {
    let (candidate, commit) = (IDS[candidate], Position::default());
    raft.unsent.clear();
    let (pre_vote, overrides_leader) = (false, false);
    raft.on_vote_request(Ballot { candidate, term, pre_vote, overrides_leader, last, commit });
    raft.unsent.iter().any(|it| matches!(it.body, Body::VoteResponse { granted: true, .. }))
}

#[test]
fn a_replica_has_one_vote_in_a_term_whatever_role_it_takes() {
    let mut raft = replica(&[]);
    assert!(grants(&mut raft, 2, 4, ORIGIN));
    raft.become_follower(4, None);
    assert!(!grants(&mut raft, 3, 4, ORIGIN));
    assert!(grants(&mut raft, 2, 4, ORIGIN));
    assert!(grants(&mut raft, 3, 5, ORIGIN));
}

#[test]
fn a_log_that_ends_in_a_later_term_beats_a_longer_one() {
    let granted = [at(2, 9), at(3, 2), at(3, 3), at(4, 2)]
        .map(|last| grants(&mut replica(&[2, 3]), 2, 5, last));
    assert_eq!(granted, [false, false, true, true]);
}

#[test]
fn a_follower_ignores_candidates_until_its_leader_has_been_silent() {
    let mut raft = replica(&[]);
    raft.on_heartbeat(IDS[2], 3, 0);
    assert_eq!((grants(&mut raft, 3, 4, ORIGIN), raft.term), (false, 3));
    raft.election_elapsed = raft.election_ticks;
    assert!(grants(&mut raft, 3, 4, ORIGIN));
}

#[test]
fn a_late_pre_vote_elects_nobody() {
    let mut raft = replica(&[]);
    raft.campaign(false);
    for voter in [2, 3] {
        raft.on_vote_response((IDS[voter], 4), true, true, Position::default());
        assert_eq!((raft.role, raft.term), (Role::Candidate, 4));
    }
}

#[test]
fn a_joint_election_and_a_joint_commit_need_both_majorities() {
    let mut raft = joint_replica();
    raft.campaign(true);
    vote(&mut raft, 4);
    assert_eq!(raft.role, Role::Candidate);

    for (first, second) in [(4, 2), (2, 4)] {
        let mut raft = elect(joint_replica(), &[4, 2]);
        raft.on_accepted(IDS[first], 4, 2);
        assert_eq!(raft.log.committed, 1);
        raft.on_accepted(IDS[second], 4, 2);
        assert_eq!(raft.log.committed, 2);
    }
}

#[test]
fn a_replica_applies_a_committed_change_of_members_before_it_campaigns() {
    let mut raft = replica(&[]);
    raft.on_append(
        IDS[2],
        3,
        ORIGIN,
        vec![Entry { kind: EntryKind::Membership, ..entry(3, 2) }],
        2,
    );
    sync(&mut raft);
    raft.campaign(false);
    assert_eq!(raft.role, Role::Follower);
    raft.log.applied = 2;
    raft.campaign(false);
    assert_eq!(raft.role, Role::PreCandidate);
}

#[test]
fn a_leader_commits_only_by_acceptances_and_an_entry_of_its_own_term() {
    let mut raft = elect(replica(&[2]), &[2]);
    raft.on_accepted(IDS[2], 4, 2);
    raft.on_accepted(IDS[3], 3, 3);
    assert_eq!(raft.log.committed, 1);
    raft.on_accepted(IDS[2], 4, 3);
    assert_eq!(raft.log.committed, 3);
}

#[test]
fn a_leaders_own_copy_counts_only_once_it_is_durable() {
    let mut raft = elect(replica(&[]), &[2]);
    let index = raft.propose(EntryKind::Rows, Bytes::new());
    raft.on_accepted(IDS[2], 4, index);
    assert_eq!(raft.log.committed, index - 1);
    sync(&mut raft);
    assert_eq!(raft.log.committed, index);
}

#[test]
fn a_leader_steps_down_for_a_later_term_or_when_no_quorum_answers() {
    let mut raft = elect(replica(&[]), &[2]);
    raft.on_accepted(IDS[3], 5, 0);
    assert_eq!((raft.role, raft.term), (Role::Follower, 5));

    let mut raft = elect(replica(&[]), &[2]);
    raft.on_heartbeat_response(IDS[2], 4);
    let roles = [(); 2].map(|()| {
        (0..raft.election_ticks).for_each(|_| raft.check_quorum());
        raft.role
    });
    assert_eq!(roles, [Role::Leader, Role::Follower]);
}

#[test]
fn a_follower_takes_entries_only_from_a_current_leader_and_where_the_logs_meet() {
    let mut raft = replica(&[2, 2]);
    raft.on_append(IDS[2], 2, at(2, 3), vec![entry(2, 4)], 4);
    raft.on_append(IDS[3], 3, at(3, 3), vec![entry(3, 4)], 4);
    assert_eq!((raft.log.last(), raft.log.committed), (at(2, 3), 1));
    let answer = raft.unsent.pop().map(|it| it.body);
    assert!(matches!(answer, Some(Body::AppendRejected { index: 3, hint }) if hint == at(2, 3)));
}

#[test]
fn a_late_append_neither_cuts_off_nor_commits_what_follows_it() {
    let mut raft = replica(&[2, 2, 2]);
    raft.on_append(IDS[2], 3, ORIGIN, vec![entry(2, 2)], 4);
    assert_eq!((raft.log.last(), raft.log.committed), (at(2, 4), 2));
}

#[test]
fn an_entry_that_replaces_another_is_durable_only_after_its_own_write() {
    let mut raft = replica(&[2, 2, 2]);
    raft.on_append(IDS[2], 3, at(2, 2), vec![entry(3, 3)], 0);
    raft.log.submit();
    raft.on_persisted(at(2, 3));
    assert_eq!((raft.log.last(), raft.log.persisted), (at(3, 3), 2));
    raft.on_persisted(at(3, 3));
    assert_eq!(raft.log.persisted, 3);
}

#[test]
fn a_rejection_skips_all_of_a_term_that_the_follower_cannot_have() {
    let mut raft = elect(replica(&[1, 1, 3, 3, 3]), &[2]);
    raft.unsent.clear();
    raft.on_rejected(IDS[2], 4, 6, at(2, 6));
    let probe = raft.unsent.pop().map(|it| it.body);
    assert!(matches!(probe, Some(Body::Append { previous, .. }) if previous == at(1, 3)));
}
