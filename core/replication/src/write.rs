//! Writing the log and Raft's hard state: one synced write a turn, and the messages that wait for it.
//!
//! No vote, request for votes or acceptance leaves before everything that precedes it is durable.
//! A leader's appends leave at once, while it writes the same entries itself. The commit index
//! goes with each write, and gets one of its own only when the log has stopped growing.

use std::{collections::VecDeque, mem, time::Duration};

use tallyport_model::{
    Instant, ReplicaId,
    consistency::Consistency,
    disk::{Append, Discard, DiskVerification, Position, ReplicaRecord, Site},
    replication::{Body, KnownIncarnations, Message},
    verify,
};

use crate::{api::Effect, context::Context, limits::write::MAX_HELD};

/// Numbers a replica's writes from 1. The default comes before them all, and is always durable.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WriteId(pub u64);

#[derive(Default)]
pub(crate) struct LogWriter {
    /// The last write that was asked for.
    latest: WriteId,
    /// The last that is durable. Those after it are pending.
    durable: WriteId,
    pending: VecDeque<Write>,
    unwritten_bytes: usize,
    /// The term and vote last written.
    ballot: (u64, Option<ReplicaId>),
    /// The write that carried that term and vote.
    ballot_write: WriteId,
    /// The replica's [`DiskVerification`] has changed, so the next write must carry its record.
    is_record_stale: bool,
    /// The last write that had to carry the record.
    record_write: WriteId,
    /// What the record last said.
    standing: Option<Standing>,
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

/// The small fields of a replica's [`DiskVerification`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Standing {
    pub evidence: Option<u64>,
    pub incarnation: u64,
    pub is_diverged: bool,
    pub is_rolled_back: bool,
    pub site: Option<Site>,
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
            ballot: (record.term, record.vote),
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
        self.pending.is_empty() && !ctx.log().has_fresh()
    }

    pub fn are_entries_written(&self, ctx: &Context) -> bool {
        self.pending.iter().all(|write| write.last.is_none()) && !ctx.log().has_fresh()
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

    #[inline]
    pub fn are_numbers_durable(&self) -> bool {
        self.numbers_write <= self.durable
    }

    pub fn is_ballot_durable(&self, ctx: &Context) -> bool {
        self.ballot == (ctx.raft.term, ctx.raft.vote) && self.ballot_write <= self.durable
    }

    /// Makes sure of a write if the commit index has risen since the last. A replica that is killed
    /// must still know what was committed, or it could not notice [divergence](crate::divergence).
    pub fn save_commit(&mut self, ctx: &Context) {
        self.is_record_stale |= ctx.committed() > self.commit;
    }

    pub fn record_write(&self) -> WriteId {
        self.record_write
    }

    /// The write that must be durable before this message of Raft's may leave.
    #[inline]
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

    /// Whether the term, the vote and all else that every message may have to wait for is durable.
    #[inline(always)]
    pub fn holds_nothing_back(&self, ctx: &Context) -> bool {
        self.ballot == (ctx.raft.term, ctx.raft.vote)
            && self.ballot_write.max(self.barrier) <= self.durable
    }

    /// Sends `message` as soon as `write` is durable.
    #[inline]
    pub fn post_after(&mut self, ctx: &mut Context, write: WriteId, message: Message) {
        let write = write.max(self.barrier);
        if write <= self.durable {
            ctx.post(message);
        } else if self.held.len() < MAX_HELD {
            self.held.push_back((write, message));
        }
    }

    /// Whether anything has changed that must be written.
    #[inline]
    pub fn is_write_due(&self, ctx: &Context) -> bool {
        ctx.log().has_fresh()
            || self.is_record_stale
            || self.ballot != (ctx.raft.term, ctx.raft.vote)
    }

    /// One write of all that has changed, which the caller must ask for.
    #[inline(always)]
    pub fn write(
        &mut self,
        ctx: &mut Context,
        discard: Discard,
        standing: Standing,
        known: &KnownIncarnations,
    ) -> Append {
        let (entries, fresh) = ctx.raft.log.submit();
        let ballot = (ctx.raft.term, ctx.raft.vote);
        let is_new_ballot = ballot != self.ballot;
        let needs_record = mem::take(&mut self.is_record_stale)
            | is_new_ballot
            | fresh.needs_record
            | (discard != Discard::Nothing);

        // Remember what this write carries, for the messages that must wait for it.
        self.latest.0 += 1;
        if is_new_ballot {
            self.ballot = ballot;
            self.ballot_write = self.latest;
        }
        if needs_record {
            self.record_write = self.latest;
        }
        let (last, bytes) = (entries.last().map(|entry| entry.position), fresh.weight);
        self.unwritten_bytes += bytes;
        self.pending.push_back(Write { id: self.latest, last, bytes, asked: ctx.age });

        // No message waits for the commit index, or for a change that has not made the record stale.
        self.commit = ctx.committed();
        let is_changed = self.standing.replace(standing) != Some(standing);
        let record = (needs_record || is_changed).then(|| self.record(ctx, standing, known));
        let (write, commit) = (self.latest.0, self.commit);
        Append { write, discard, record, commit, entries }
    }

    #[cold]
    fn record(
        &self,
        ctx: &Context,
        standing: Standing,
        known: &KnownIncarnations,
    ) -> Box<ReplicaRecord> {
        let Standing { evidence, incarnation, is_diverged, is_rolled_back, site } = standing;
        let has_origin = ctx.log().start().index <= 1;
        Box::new(ReplicaRecord {
            replica: ctx.replica,
            term: ctx.raft.term,
            vote: ctx.raft.vote,
            commit: ctx.committed(),
            terms: ctx.log().terms().to_vec(),
            initial_voters: if has_origin { self.initial_voters.clone() } else { Vec::new() },
            verification: DiskVerification {
                evidence,
                incarnation,
                // mutant: incarnation_recorded
                known: known.clone(),
                is_diverged,
                is_rolled_back,
                unused: Vec::new(),
                site,
                is_salvaged: false,
            },
        })
    }

    /// Tells Raft that the writes through `write` are durable, and sends what waited for them.
    #[inline]
    pub fn on_durable(&mut self, ctx: &mut Context, write: WriteId) {
        while let Some(done) = self.pending.pop_front_if(|oldest| oldest.id <= write) {
            self.durable = done.id;
            self.unwritten_bytes -= done.bytes;
            if let Some(last) = done.last {
                ctx.raft.on_persisted(last);
            }
        }
        if !self.held.is_empty() {
            self.release_messages(ctx, write);
        }
    }

    #[inline(never)]
    fn release_messages(&mut self, ctx: &mut Context, write: WriteId) {
        while let Some((_, message)) = self.held.pop_front_if(|held| held.0 <= write) {
            // mutant: one_acceptance_for_a_sync
            if ctx.effects.last().is_some_and(|earlier| implies(&message, earlier)) {
                ctx.effects.pop();
            }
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

/// Whether the `later` message is an acceptance that says all that the `earlier` one does.
#[inline]
fn implies(later: &Message, earlier: &Effect) -> bool {
    let Effect::Send { message: earlier, .. } = earlier else { return false };
    matches!((&earlier.body, &later.body),
        (Body::AppendAccepted { index: first }, Body::AppendAccepted { index: second }) if first <= second)
        && (later.to, later.term) == (earlier.to, earlier.term)
}
