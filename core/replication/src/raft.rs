//! Raft itself: terms, roles, votes, the matching of logs and the rule for commits.
//!
//! It has pre-votes, joint consensus and leader transfers. A leader steps down when it hears from no
//! quorum, and a replica that hears from a leader ignores uninvited candidates. A change of membership takes effect
//! when it is applied. Timers, heartbeats, snapshots and the disk are left to the modules around this one.
//! It trusts its input, which [`wire`](crate::wire) has checked.

mod progress;
mod replicating;
#[cfg(test)]
mod tests;
mod voting;

use tallyport_model::{ReplicaId, disk::Membership, replication::Body};

pub(crate) use self::{progress::Progress, voting::Ballot};
use crate::{
    api::Tuning,
    log::Log,
    quorum::{self, Votes},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Follower,
    /// It is asking whether it could win the next term.
    PreCandidate,
    Candidate,
    Leader,
}

/// A message that has yet to be signed, and perhaps to wait for the disk.
pub(crate) struct Unsent {
    pub to: ReplicaId,
    pub term: u64,
    pub body: Body,
}

pub(crate) struct Raft {
    id: ReplicaId,
    pub term: u64,
    pub vote: Option<ReplicaId>,
    pub role: Role,
    pub leader: Option<ReplicaId>,
    /// Ticks since it heard from a leader or gave a vote. A leader counts to its next check of the quorum.
    pub election_elapsed: usize,
    pub log: Log,
    pub unsent: Vec<Unsent>,
    /// The membership as of the last applied entry. A replica that started without rows has none.
    members: Membership,
    /// The answers to this replica's campaign, with its own.
    votes: Vec<(ReplicaId, bool)>,
    /// On a leader, one for each other member.
    followers: Vec<Progress>,
    /// On a leader, its own votes, and those that it needs from its followers.
    own_votes: Votes,
    pub needed_votes: Votes,
    /// On a leader, no later entry changes the membership.
    pub last_change: u64,
    /// On a leader, the follower that is told to campaign as soon as it has every entry.
    pub transferee: Option<ReplicaId>,

    election_ticks: usize,
    message_bytes: usize,
    appends_in_flight: usize,
}

impl Raft {
    /// A follower with this term and vote, which knows of no leader.
    pub fn new(
        id: ReplicaId,
        (term, vote): (u64, Option<ReplicaId>),
        log: Log,
        members: Membership,
        tuning: &Tuning,
    ) -> Raft {
        Raft {
            id,
            term,
            vote,
            role: Role::Follower,
            leader: None,
            election_elapsed: 0,
            log,
            unsent: Vec::new(),
            members,
            votes: Vec::new(),
            followers: Vec::new(),
            own_votes: Votes::default(),
            needed_votes: Votes::default(),
            last_change: 0,
            transferee: None,
            election_ticks: tuning.election_ticks.start,
            message_bytes: tuning.message_bytes,
            appends_in_flight: tuning.appends_in_flight,
        }
    }

    pub fn members(&self) -> &Membership {
        &self.members
    }

    /// Whether this replica has a vote, old or new, and so may campaign.
    pub fn is_voter(&self) -> bool {
        quorum::is_voter(&self.members, self.id)
    }

    /// Whether a leader may have logged a change of membership that it has yet to apply.
    #[inline]
    pub fn has_pending_change(&self) -> bool {
        self.last_change > self.log.applied
    }

    /// Takes the membership that an applied entry has made.
    pub fn set_members(&mut self, members: Membership) {
        self.members = members;
        if self.role == Role::Leader {
            self.track_followers();
        }
    }

    pub fn become_follower(&mut self, term: u64, leader: Option<ReplicaId>) {
        self.take_role(Role::Follower, term);
        self.leader = leader;
    }

    /// Forgets all that belonged to the last role. A vote lasts for as long as its term.
    fn take_role(&mut self, role: Role, term: u64) {
        // mutant: vote_lasts_its_term
        if term != self.term {
            (self.term, self.vote) = (term, None);
        }
        (self.role, self.leader, self.transferee) = (role, None, None);
        (self.election_elapsed, self.last_change) = (0, 0);
        self.votes.clear();
        self.followers.clear();
    }

    /// Follows a message into a later term. Says whether the message is of the term that is then current.
    #[inline]
    fn join_term(&mut self, term: u64) -> bool {
        // mutant: later_term_deposes
        if term > self.term {
            self.become_follower(term, None);
        }
        term == self.term
    }

    #[inline]
    fn send(&mut self, to: ReplicaId, body: Body) {
        self.unsent.push(Unsent { to, term: self.term, body });
    }
}
