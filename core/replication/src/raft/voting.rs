//! Raft's elections. A pre-vote comes first, unless the leader has invited the candidate.
//!
//! Requests and refusals carry their sender's commit index. It may be the only way for a replica to learn
//! that a change of membership has committed, and that it needs other votes than it thought.

use tallyport_model::{ReplicaId, disk::Position, replication::Body};

use super::{Raft, Role, Unsent};
use crate::quorum;

/// A request for a vote.
pub(crate) struct Ballot {
    pub candidate: ReplicaId,
    pub term: u64,
    pub pre_vote: bool,
    /// It is to be considered although a leader is alive.
    pub overrides_leader: bool,
    pub last: Position,
    pub commit: Position,
}

impl Raft {
    /// Begins an election, unless the voters may have changed in a way that this replica has yet to apply.
    pub fn campaign(&mut self, is_invited: bool) {
        // mutant: campaign_knows_voters
        if self.role != Role::Leader && !self.log.may_change_members_after(self.log.applied) {
            self.ask_for_votes(!is_invited, is_invited);
        }
    }

    pub fn on_timeout_now(&mut self, term: u64) {
        if self.join_term(term) && self.role == Role::Follower && self.is_voter() {
            self.campaign(true);
        }
    }

    /// Whether this voter has said yes to the campaign that is under way.
    pub fn has_vote_of(&self, voter: ReplicaId) -> bool {
        self.votes.contains(&(voter, true))
    }

    fn ask_for_votes(&mut self, pre_vote: bool, invited: bool) {
        let term = self.term + 1;
        if pre_vote {
            (self.role, self.leader) = (Role::PreCandidate, None);
            self.votes.clear();
        } else {
            self.take_role(Role::Candidate, term);
            self.vote = Some(self.id);
        }
        if self.count_vote(self.id, true) {
            return;
        }
        let (last, commit) = (self.log.last(), self.log.last_committed());
        for to in quorum::voters(&self.members).filter(|&it| it != self.id) {
            let body = Body::RequestVote { pre_vote, invited, last, commit };
            self.unsent.push(Unsent { to, term, body });
        }
    }

    /// Counts a voter's first answer, and says whether that has decided the vote.
    fn count_vote(&mut self, voter: ReplicaId, is_granted: bool) -> bool {
        if self.votes.iter().all(|&(id, _)| id != voter) {
            self.votes.push((voter, is_granted));
        }
        // mutant: election_needs_quorum
        if quorum::is_quorum(&self.members, |id| self.has_vote_of(id)) {
            match self.role {
                Role::PreCandidate => self.ask_for_votes(false, false),
                _ => self.become_leader(),
            }
        } else if !quorum::is_quorum(&self.members, |id| !self.votes.contains(&(id, false))) {
            self.become_follower(self.term, None);
        } else {
            return false;
        }
        true
    }

    pub fn on_vote_request(&mut self, ballot: Ballot) {
        let Ballot { candidate, term, pre_vote, overrides_leader, last, commit } = ballot;
        let has_live_leader = self.leader.is_some() && self.election_elapsed < self.election_ticks;
        // mutant: live_leader_keeps_votes
        if term > self.term && has_live_leader && !overrides_leader {
            return;
        }
        let answer = |granted, commit| Body::VoteResponse { pre_vote, granted, commit };
        if term < self.term {
            // Nothing else might tell it that its term is behind.
            if pre_vote {
                self.send(candidate, answer(false, Position::default()));
            }
            return;
        }
        if !pre_vote {
            self.join_term(term);
        }
        let is_free = term > self.term
            // mutant: one_vote_in_a_term
            || self.vote.map_or(self.leader.is_none(), |vote| vote == candidate);
        // mutant: vote_for_whole_log
        if is_free && last >= self.log.last() {
            let body = answer(true, Position::default());
            self.unsent.push(Unsent { to: candidate, term, body });
            if !pre_vote {
                (self.election_elapsed, self.vote) = (0, Some(candidate));
            }
        } else {
            self.send(candidate, answer(false, self.log.last_committed()));
            self.learn_commit(commit);
        }
    }

    /// A pre-vote that is granted has the term that it was asked for, which has not begun.
    pub fn on_vote_response(
        &mut self,
        (voter, term): (ReplicaId, u64),
        pre_vote: bool,
        granted: bool,
        commit: Position,
    ) {
        let is_current = if pre_vote && granted { term >= self.term } else { self.join_term(term) };
        // mutant: pre_vote_is_no_vote
        if is_current && self.role == if pre_vote { Role::PreCandidate } else { Role::Candidate } {
            self.count_vote(voter, granted);
            self.learn_commit(commit);
        }
    }

    /// Takes another replica's word for a commit. A campaign ends if the voters may have changed with it.
    fn learn_commit(&mut self, commit: Position) {
        let known = self.log.committed;
        if self.role != Role::Leader
            && self.log.commit_if_held(commit)
            && self.role != Role::Follower
            && self.log.may_change_members_after(known)
        {
            self.become_follower(self.term, None);
        }
    }
}
