//! Forced reconfiguration, for a group whose majority is gone for good, or cannot vouch for its disks.
//!
//! This is outside Raft and can lose committed entries, so only `tallyport recover` and `trust-disk`
//! cause it. As in etcd's `--force-new-cluster`, one replica appends a change that makes it the
//! only voter, and declares its log committed up to there. Unlike etcd, it keeps the entries that
//! it did not know to be committed, since a client may have been told that they were.

use tallyport_model::{
    coverage,
    disk::{Discard, Entry, EntryKind, Evidence, Position},
    event::Event,
};

use super::Group;
use crate::{
    api::LogState, disk_verification::DiskStatus, limits::forced_reconfiguration::EMPTY_ENTRIES,
    membership::ConfChange,
};

impl Group {
    /// The durable state. It is missing just after a restart, while
    /// it is too early to say whether this replica will vote.
    pub fn log_state(&self) -> Option<LogState> {
        let is_starting = self.ctx.age.0 < 2 * self.ctx.tuning.restart_timeout.as_nanos() as u64;
        if self.disk_status.is_silent() && is_starting && !self.disk_status.is_stopped() {
            return None;
        }
        let written = self.ctx.raft.log.persisted;
        let committed = self.committed().min(written);
        let in_flight = self.ctx.tuning.proposals_in_flight as u64 + EMPTY_ENTRIES;
        Some(LogState {
            first_index: self.ctx.log().start().index + 1,
            last: self.ctx.position(written),
            committed,
            presumed_committed: committed.max(written.saturating_sub(in_flight)),
            has_rows: self.applier.has_rows(),
            votes_from: self.disk_status.votes_from(&self.ctx),
            knows_voters: self.knows_voters(),
        })
    }

    /// Says that a rebuild is being planned from this replica's state. If it is silent it stays so until
    /// the group has a leader. One that it helped to elect would commit past the plan's cut, and neither
    /// a restart nor the passing of time shows that the plan will never be applied.
    pub fn hold_for_rebuild(&mut self) {
        if let Some(recovery) = self.disk_status.recovery_mut() {
            recovery.hold_for_rebuild(&mut self.ctx);
            self.wants_turn = true;
        }
    }

    /// Whether the disk has the replica's term and vote, and so any hold.
    pub fn is_vote_durable(&self) -> bool {
        self.writer.is_ballot_durable(&self.ctx)
    }

    /// The evidence under which this replica was started.
    pub fn evidence(&self) -> Evidence {
        self.evidence
    }

    /// Makes this replica the only voter, from `term` on. The term must be above every one that the
    /// old group can reach, so that nothing which the old group says is heeded again.
    ///
    /// The term, the entry and the commit index go to the disk in one write, and a replica that has
    /// reached the term does nothing. So the call may be repeated, across crashes too.
    pub fn force_sole_voter(&mut self, term: u64) {
        self.force_after(term, self.ctx.last_index());
    }

    /// Does the same, and in that write discards the log after `last`. The caller has proved that the next
    /// entry of that term never committed. The proof says nothing of a log that has another entry there.
    pub fn force_sole_voter_without_tail(&mut self, term: u64, last: Position) {
        let next = Position { index: last.index.saturating_add(1), ..last };
        if self.ctx.log().position(next.index) == Some(next) && self.committed() < next.index {
            self.force_after(term, last.index);
        } else {
            self.force_sole_voter(term);
        }
    }

    fn force_after(&mut self, term: u64, last_index: u64) {
        let is_usable = self.applier.has_rows();
        // mutant: force_once
        if self.ctx.raft.term >= term || !is_usable {
            return;
        }
        coverage::reached("replication: forced to be the only voter");
        // The operator has accepted that this disk may be old, and no witness is left to ask.
        // mutant: force_suspect
        self.disk_status = DiskStatus::Verified;
        self.is_rolled_back = false;
        self.settle_here();
        self.incarnations.adopt(self.incarnations.next(self.ctx.replica));
        self.ctx.become_follower(term);
        self.observe_raft();

        self.ctx.log_event(Event::Rebuilt { group: self.ctx.group, last_index });
        let index = last_index + 1;
        let (position, body) =
            (Position { term, index }, ConfChange::Reset(self.ctx.replica).to_body());
        self.ctx.raft.log.append(Entry { position, kind: EntryKind::Membership, body });
        self.ctx.raft.log.commit_to(index);
        self.write(Discard::Nothing);
        // Like a claim, the new incarnation is recorded before anyone hears of it.
        // mutant: unrecorded_rebuild
        self.writer.hold_messages();
        self.election_timer.campaign_soon();
        self.wants_turn = true;
    }
}
