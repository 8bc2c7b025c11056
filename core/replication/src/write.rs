//! Writing the log and Raft's hard state: one synced write a turn, and the messages that wait for it.
//!
//! No vote, request for votes or acceptance leaves before everything that precedes it is durable.
//! A leader's appends leave at once, while it writes the same entries itself. The commit index
//! goes with each write, and gets one of its own only when the log has stopped growing.

use std::{collections::VecDeque, mem, time::Duration};

use tallyport_model::{
    Instant, ReplicaId,
    consistency::Consistency,
    disk::{Append, Discard, DiskOp, DiskVerification, EntryKind, Position, ReplicaRecord},
    replication::{Body, Message},
    verify,
};

use crate::{context::Context, log};

/// Messages that may wait for the disk. Beyond this new ones are lost, as a network might lose them.
const MAX_HELD: usize = 256;

/// Numbers a replica's writes from 1. The default comes before them all, and is always durable.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WriteId(pub u64);

#[derive(Default)]
pub(crate) struct LogWriter {
    /// The last write that was asked for.
    latest: WriteId,
    pending: VecDeque<Write>,
    unwritten_bytes: usize,
    /// The term and vote last written.
    ballot: (u64, u64),
    /// The write that carried that term and vote.
    ballot_write: WriteId,
    /// The replica's [`DiskVerification`] has changed, so the next write must carry its record.
    is_record_stale: bool,
    /// The last write that carried the record.
    record_write: WriteId,
    /// The write that carries, or will carry, the latest incarnation number that was heard of.
    numbers_write: WriteId,
    /// No message at all leaves before this write is durable.
    barrier: WriteId,
    /// The commit index last written.
    commit: u64,
    initial_voters: Vec<ReplicaId>,
    /// Messages, each with the write that it waits for.
    held: VecDeque<(WriteId, Message)>,
}

struct Write {
    id: WriteId,
    last: Option<Position>,
    bytes: usize,
    asked: Instant,
}

impl LogWriter {
    pub fn new(record: &ReplicaRecord) -> LogWriter {
        LogWriter {
            ballot: (record.term, record.vote.map_or(raft::INVALID_ID, |vote| vote.0)),
            commit: record.commit,
            initial_voters: record.initial_voters.clone(),
            ..LogWriter::default()
        }
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    pub fn longest_wait(&self, age: Instant) -> Duration {
        self.pending.front().map_or(Duration::ZERO, |oldest| age - oldest.asked)
    }

    pub fn is_all_written(&self, ctx: &Context) -> bool {
        self.pending.is_empty() && ctx.raft.raft_log.unstable_entries().is_empty()
    }

    /// Makes the next write carry the replica's record, because its [`DiskVerification`] has changed.
    pub fn mark_record_stale(&mut self) {
        self.is_record_stale = true;
    }

    /// Does the same for a new incarnation number.
    pub fn note_new_number(&mut self) {
        self.is_record_stale = true;
        self.numbers_write = WriteId(self.latest.0 + 1);
    }

    pub fn are_numbers_durable(&self) -> bool {
        self.numbers_write < self.pending.front().map_or(WriteId(self.latest.0 + 1), |it| it.id)
    }

    pub fn is_ballot_durable(&self, ctx: &Context) -> bool {
        self.ballot == (ctx.raft.term, ctx.raft.vote)
            && self.pending.front().is_none_or(|oldest| self.ballot_write < oldest.id)
    }

    /// Makes sure of a write if the commit index has risen since the last. A replica that is killed
    /// must still know what was committed, or it could not notice [divergence](crate::divergence).
    pub fn save_commit(&mut self, ctx: &Context) {
        self.is_record_stale |= ctx.committed() > self.commit;
    }

    pub fn record_write(&self) -> WriteId {
        self.record_write
    }

    /// The write that must be durable before this message of raft-rs may leave.
    pub fn prerequisite(&self, body: &Body) -> WriteId {
        match body {
            Body::Append { .. } | Body::TimeoutNow => self.ballot_write,
            Body::HeartbeatResponse
            | Body::RequestVote { pre_vote: true, .. }
            | Body::VoteResponse { pre_vote: true, .. } => WriteId::default(),
            _ => self.latest,
        }
    }

    /// Makes every later message wait for the writes that have been asked for so far.
    pub fn hold_messages(&mut self) {
        self.barrier = self.latest;
    }

    /// Sends `message` as soon as `write` is durable.
    pub fn post_after(&mut self, ctx: &mut Context, write: WriteId, message: Message) {
        let write = write.max(self.barrier);
        if self.pending.front().is_none_or(|oldest| write < oldest.id) {
            ctx.post(message);
        } else if self.held.len() < MAX_HELD {
            self.held.push_back((write, message));
        }
    }

    /// Asks for one write of all that has changed, if anything has. Returns the bytes of the new
    /// entries' bodies.
    pub fn write(
        &mut self,
        ctx: &mut Context,
        discard: Discard,
        verification: impl FnOnce() -> DiskVerification,
    ) -> usize {
        let ballot = (ctx.raft.term, ctx.raft.vote);
        let is_new_ballot = ballot != self.ballot;
        let entries: Vec<_> =
            ctx.raft.raft_log.unstable_entries().iter().cloned().map(log::from_raft).collect();
        let mut needs_record =
            mem::take(&mut self.is_record_stale) || is_new_ballot || discard != Discard::Nothing;
        if entries.is_empty() && !needs_record {
            return 0;
        }

        // Move the new entries from raft-rs's unstable buffer into the log's tail.
        let raft_log = &mut ctx.raft.raft_log;
        let mut body_bytes = 0;
        for entry in &entries {
            body_bytes += entry.body.len();
            needs_record |= raft_log.store.append(entry.clone());
            // A change of membership proves the one before it committed. Saving the commit index
            // with it keeps a restart from taking us back by two changes, whose quorums may not meet.
            needs_record |= entry.kind == EntryKind::Membership;
        }
        let last = entries.last().map(|entry| entry.position);
        if let Some(last) = last {
            raft_log.stable_entries(last.index, last.term);
        }

        // Remember what this write carries, for the messages that must wait for it.
        self.latest.0 += 1;
        if is_new_ballot {
            self.ballot = ballot;
            self.ballot_write = self.latest;
        }
        if needs_record {
            self.record_write = self.latest;
        }
        let bytes = entries.iter().map(log::weight).sum();
        self.unwritten_bytes += bytes;
        self.pending.push_back(Write { id: self.latest, last, bytes, asked: ctx.age });

        // No message waits for the commit index, so it need not count as a write of the record.
        let has_new_commit = mem::replace(&mut self.commit, ctx.committed()) < ctx.committed();
        let record = (needs_record || has_new_commit).then(|| self.record(ctx, verification()));
        ctx.ask_disk(DiskOp::Append(Append { write: self.latest.0, discard, record, entries }));
        body_bytes
    }

    fn record(&self, ctx: &Context, verification: DiskVerification) -> ReplicaRecord {
        let has_origin = ctx.log().start().index <= 1;
        ReplicaRecord {
            replica: ctx.replica,
            term: ctx.raft.term,
            vote: (ctx.raft.vote != raft::INVALID_ID).then_some(ReplicaId(ctx.raft.vote)),
            commit: ctx.committed(),
            terms: ctx.log().terms().to_vec(),
            initial_voters: if has_origin { self.initial_voters.clone() } else { Vec::new() },
            verification,
        }
    }

    /// Tells raft-rs that the writes through `write` are durable, and sends what waited for them.
    pub fn on_durable(&mut self, ctx: &mut Context, write: WriteId) {
        while let Some(done) = self.pending.pop_front_if(|oldest| oldest.id <= write) {
            self.unwritten_bytes -= done.bytes;
            if let Some(last) = done.last {
                ctx.raft.on_persist_entries(last.index, last.term);
            }
        }
        while let Some((_, message)) = self.held.pop_front_if(|held| held.0 <= write) {
            ctx.post(message);
        }
    }

    pub fn verify(&self) -> Consistency {
        let bytes: usize = self.pending.iter().map(|write| write.bytes).sum();
        verify!(
            bytes == self.unwritten_bytes,
            "{bytes} bytes are unwritten, not {}",
            self.unwritten_bytes
        );
        verify!(self.held.is_empty() || !self.pending.is_empty(), "a message waits for no write");
        Ok(())
    }
}
