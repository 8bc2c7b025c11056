//! Forced reconfiguration, for a group whose majority is gone for good.
//!
//! This is outside Raft and can lose committed entries, so only an operator's `tallyport recover`
//! causes it. As in etcd's `--force-new-cluster`, one replica appends a change that makes it the
//! only voter, and declares its log committed up to there. Unlike etcd, it keeps the entries that
//! it did not know to be committed, since a client may have been told that they were.

use raft::eraftpb;
use tallyport_model::{
    disk::{Discard, Position},
    event::Event,
    probe,
};

use crate::{Effect, Group, membership, recovery::Verification};

/// Besides proposals, an uncommitted tail may hold this many entries from elections and moves.
const EMPTY_ENTRIES: u64 = 16;

/// A replica's durable state, for choosing the survivor and for reading its log.
#[derive(Debug, Clone, Copy)]
pub struct LogState {
    /// The first entry that the disk still holds.
    pub first_index: u64,
    /// The last entry that the disk holds.
    pub last: Position,
    /// The last of those that is known to be committed.
    pub committed: u64,
    /// No lower than `committed`, which after a restart may be far behind. It relies on leaders
    /// keeping few proposals in flight, which is enough for a report and not for safety.
    pub presumed_committed: u64,
    pub has_rows: bool,
    pub can_vote: bool,
}

impl Group {
    /// Missing just after a restart, while it is too early to say whether this replica will vote.
    pub fn log_state(&self) -> Option<LogState> {
        let is_starting = self.age.0 < 2 * self.tuning.restart_patience.as_nanos() as u64;
        if self.is_silent() && is_starting && !self.is_stopped() {
            return None;
        }
        let written = self.raft.raft_log.persisted;
        let committed = self.committed().min(written);
        let in_flight = self.tuning.proposals_in_flight as u64 + EMPTY_ENTRIES;
        Some(LogState {
            first_index: self.log().start().index + 1,
            last: self.position(written),
            committed,
            presumed_committed: committed.max(written.saturating_sub(in_flight)),
            has_rows: self.applier.applied.is_some(),
            can_vote: !self.is_silent() && !self.is_blank(),
        })
    }

    /// Makes this replica the only voter, from `term` on. The term must be above every one that the
    /// old group can reach, so that nothing which the old group says is heeded again.
    ///
    /// The term, the entry and the commit index go to the disk in one write, and a replica that has
    /// reached the term does nothing. So the call may be repeated, across crashes too.
    pub fn force_sole_voter(&mut self, term: u64) {
        let is_usable =
            self.applier.applied.is_some() && !matches!(self.verification, Verification::Old);
        if self.raft.term >= term || !is_usable {
            return;
        }
        probe::reached("replication: forced to be the only voter");
        // The operator has accepted that this disk may be old, and no witness is left to ask.
        self.verification = Verification::Done;
        self.incarnations.own = self.incarnations.next(self.replica);
        self.raft.become_follower(term, raft::INVALID_ID);
        self.observe_raft();

        let last_index = self.raft.raft_log.last_index();
        self.effects.push(Effect::Event(Event::Rebuilt { group: self.group, last_index }));
        let index = last_index + 1;
        let entry = eraftpb::Entry { term, index, ..membership::reset_entry(self.replica) };
        self.raft.raft_log.append(&[entry]);
        self.raft.raft_log.commit_to(index);
        self.write(Discard::Nothing);
        self.elector.campaign_soon();
        self.wants_turn = true;
    }
}
