//! The short path of a healthy group: entries, acceptances and ReadIndex rounds, within one term.
//!
//! These messages are read where they arrived, and are written straight to the owner's [`Outlet`]. The path
//! takes one only if it changes no term, role, leader or incarnation, and an entry only if it lands at the very end of
//! the log. Anything else must become an owned message, and meet all the rules of [`Group::receive`].
//!
//! A follower that has had nothing else needs no turn. It writes the entries and accepts them, and applies
//! them all together at its next tick, since it serves nobody.

use bytes::Bytes;
use tallyport_model::{
    NodeId, ReplicaId,
    disk::{Discard, Entry, EntryKind, Position},
    records::{BodyRef, KnownRef, RaftRef},
    replication::{Body, Health},
};

use super::Group;
use crate::{
    api::{Need, Outlet},
    disk_verification::DiskStatus,
    leader::flow_control,
    limits::steady::MAX_PUT_OFF_BYTES,
    raft::Role,
};

/// The entries after `answered` and through `taken` came by the short path, and have yet to be accepted.
#[derive(Default)]
pub(super) struct Owed {
    answered: u64,
    taken: u64,
}

impl Group {
    /// Starts to fetch what a flat message of this size will write, if it turns out to be an entry.
    #[inline]
    pub fn prefetch_entry(&mut self, size: usize) {
        self.arena.prefetch(size);
        self.ctx.log().prefetch_end();
    }

    /// Takes a flat message that came from the node `sender`. Returns `None` if it is left for [`Group::receive`].
    #[inline(always)]
    pub fn receive_flat(
        &mut self,
        sender: NodeId,
        message: &RaftRef,
        out: &mut impl Outlet,
    ) -> Option<Need> {
        let &RaftRef { from, term, health, .. } = message;
        let is_routine = (message.to, from.node()) == (self.ctx.replica, sender)
            // mutant: short_path_in_own_term
            && term == self.ctx.raft.term
            && self.is_steady()
            // mutant: short_path_checks_incarnations
            && self.incarnations.learns_nothing_from(message);
        let is_from_leader = self.ctx.raft.role == Role::Follower && self.leader() == Some(from);
        match message.body {
            _ if !is_routine => return None,
            BodyRef::Entry { index, commit, needed_after, changes }
                if is_from_leader
                    // mutant: short_path_at_log_end
                    && self.ctx.log().is_next(Position { term, index })
                    && self.takes_entries(health, changes.len()) =>
            {
                self.retention.note_needed_after(needed_after);
                self.take_entry(changes, commit);
                return Some(self.ask_for_follow_up());
            }
            BodyRef::RoundRequest { round } if is_from_leader && !self.ctx.is_blank() => {
                self.send_round(from, BodyRef::RoundResponse { round }, out);
                return Some(Need::Nothing);
            }
            BodyRef::Accepted { index } if self.hear_peer(from, Some(health)) => {
                self.wants_turn = true;
                self.on_accepted(from, term, index);
            }
            BodyRef::RoundResponse { round } if self.hear_peer(from, None) => {
                self.on_read_index_response(from, term, round);
            }
            _ => return None,
        }
        Some(Need::Turn)
    }

    #[inline(always)]
    pub(super) fn ask_for_follow_up(&mut self) -> Need {
        match std::mem::replace(&mut self.wants_follow_up, true) {
            true => Need::Nothing,
            false => Need::FollowUp,
        }
    }

    /// Writes and accepts a follower's entries, in place of a turn. Says whether that was enough. If so, the group
    /// has no effects, and its deadline is as it was after its last turn.
    #[inline(never)]
    pub fn follow_up(&mut self, out: &mut impl Outlet) -> bool {
        let (log, tuning) = (self.ctx.log(), &self.ctx.tuning);
        let is_enough = !(self.wants_turn || self.was_idle)
            && self.ctx.leader().is_some()
            && self.ctx.effects.is_empty()
            && self.is_steady()
            // mutant: put_off_is_bounded
            && log.tail_bytes() <= MAX_PUT_OFF_BYTES.min(tuning.tail_bytes)
            && log.applied + 1 >= log.tail_start()
            && tuning.keeps_unapplied
            && !self.memory_limit.is_constrained()
            && self.applier.warm_up.is_none();
        if !is_enough {
            self.wants_turn = true;
        } else if std::mem::take(&mut self.wants_follow_up) {
            self.has_put_off = true;
            self.accept_entries(out);
            self.write_entries(out);
        }
        is_enough
    }

    /// Whether the disk is verified, no claim is under way, and no message need wait for a write.
    #[inline(always)]
    fn is_steady(&self) -> bool {
        matches!(self.disk_status, DiskStatus::Verified)
            && self.writer.holds_nothing_back(&self.ctx)
            && self.incarnations.is_settled(self.ctx.replica)
    }

    #[inline]
    fn take_entry(&mut self, changes: &[u8], commit: u64) {
        let (raft, owed) = (&mut self.ctx.raft, &mut self.owed);
        let last = raft.log.last_index;
        let (position, body) =
            (Position { term: raft.term, index: last + 1 }, self.arena.copy(changes));
        raft.election_elapsed = 0;
        raft.log.append(Entry { position, kind: EntryKind::Rows, body });
        raft.log.commit_to(commit.min(position.index));
        owed.answered = if owed.answered < owed.taken { owed.answered.min(last) } else { last };
        owed.taken = position.index;
        self.snapshot_pacing.note_append(&self.ctx, commit);
    }

    /// Gives the disk the new entries, unless an earlier request is still among the effects.
    #[inline(always)]
    pub(super) fn write_entries(&mut self, out: &mut impl Outlet) {
        if self.ctx.log().has_fresh() && self.ctx.effects.is_empty() {
            self.write_to(out);
        }
    }

    #[inline(never)]
    fn write_to(&mut self, out: &mut impl Outlet) {
        out.write(self.next_write(Discard::Nothing));
    }

    /// Sends one acceptance for all the owed entries that have become durable.
    #[inline(always)]
    pub(super) fn accept_entries(&mut self, out: &mut impl Outlet) {
        // mutant: owed_until_durable
        let index = self.owed.taken.min(self.ctx.log().persisted);
        if index > self.owed.answered {
            self.accept_through(index, out);
        }
    }

    #[inline(never)]
    fn accept_through(&mut self, index: u64, out: &mut impl Outlet) {
        self.owed.answered = index;
        let raft = &self.ctx.raft;
        let Some(leader) = raft.leader.filter(|_| raft.role == Role::Follower) else { return };
        // Only an entry of the leader's own term shows by itself that the two logs match.
        // mutant: owed_in_own_term
        if !raft.log.holds(Position { term: raft.term, index }) {
            return;
        }
        if self.is_steady() {
            let health = self.health_for(self.health(), leader);
            out.send(&self.flat(
                leader,
                health,
                self.incarnations.all(),
                BodyRef::Accepted { index },
            ));
        } else if !self.disk_status.is_silent() {
            self.send(leader, Body::AppendAccepted { index });
        }
    }

    /// Appends an entry of rows and sends it on. Returns its index.
    #[inline]
    pub(super) fn replicate(&mut self, changes: Bytes, out: &mut impl Outlet) -> u64 {
        let raft = &self.ctx.raft;
        let (index, commit) = (raft.log.last_index + 1, raft.log.committed);
        let position = Position { term: raft.term, index };
        let is_routine = self.is_steady()
            // It must not overtake an earlier append.
            && raft.unsent.is_empty()
            && self.ctx.effects.is_empty()
            && raft.log.is_next(position)
            && !flow_control::is_large(&self.ctx, changes.len());
        if !is_routine {
            return self.ctx.raft.propose(EntryKind::Rows, changes);
        }
        let (health, needed_after) = (self.health(), self.retention.needed_after());
        let (body, mut is_sent_to_all) =
            (BodyRef::Entry { index, commit, needed_after, changes: &changes }, true);
        for place in 0..raft.followers().len() {
            let Some(follower) = self.ctx.raft.stream_to(place, index) else {
                is_sent_to_all = false;
                continue;
            };
            let health = self.health_for(health, follower);
            out.send(&self.flat(follower, health, self.incarnations.all(), body));
        }
        self.ctx.raft.log.append(Entry { position, kind: EntryKind::Rows, body: changes });
        if !is_sent_to_all {
            self.ctx.raft.send_to_laggards();
        }
        index
    }

    /// Sends either message of a round. Its receiver heeds neither its health nor any other replica's number.
    #[inline]
    pub(super) fn send_round(&self, to: ReplicaId, body: BodyRef, out: &mut impl Outlet) {
        out.send(&self.flat(to, Health::Fit, KnownRef::None, body));
    }

    #[inline(always)]
    fn flat<'a>(
        &self,
        to: ReplicaId,
        health: Health,
        known: KnownRef<'a>,
        body: BodyRef<'a>,
    ) -> RaftRef<'a> {
        let (from, term, incarnation) =
            (self.ctx.replica, self.ctx.raft.term, self.incarnations.own());
        RaftRef { from, to, term, health, incarnation, known, body }
    }
}
