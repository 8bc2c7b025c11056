//! A bound on the time for which a shard's entries wait for its log.
//!
//! Once a write is in an entry, only that entry's commit can answer it, and every later reply waits
//! behind it, refusals included. Each coordinator limits its own writes, but any number of them may
//! choose the same shard, and a slow disk makes no turn longer. So a leader puts no more bytes into
//! its log than that log has just shown that it can commit. A sizeable write that finds no room waits
//! for some, in order, where it can still be refused. Small writes never wait, and so they must
//! not be able to take all of the room.

use std::collections::VecDeque;

use tallyport_model::{
    Instant, coverage,
    protocol::{Attempt, Refusal},
};

use super::entry_size::EntrySize;
use crate::{
    ids::BatchId,
    limits::queued_entries::{HORIZON, LEAST_BYTES, MAX_WAIT, MAX_WAITING_BYTES},
    outbox::Outbox,
    wait::{Halt, Wait},
};

#[derive(Default)]
pub struct LogQueue {
    /// The batches that are uncommitted or recent, the oldest first.
    proposed: VecDeque<Proposed>,
    /// The bytes in all of the batches that this leader has proposed.
    total: u64,
    /// The sizeable writes that may be uncommitted, each with its batch and its bytes in that.
    sizeable: VecDeque<(BatchId, u64)>,
    waiting: VecDeque<Waiting>,
    /// Whether a batch has committed since the writes that wait were last tried.
    may_have_room: bool,
    /// The write whose turn has just come.
    first: Option<Attempt>,
}

struct Proposed {
    batch: BatchId,
    at: Instant,
    /// The value of `total` before this batch.
    offset: u64,
}

struct Waiting {
    attempt: Attempt,
    bytes: usize,
    until: Instant,
}

impl LogQueue {
    /// The outbox's last batch has been taken, and has this size.
    pub fn note_proposed(&mut self, batch: BatchId, bytes: usize, outbox: &Outbox, now: Instant) {
        let is_past = |it: &mut Proposed| outbox.has_committed(it.batch) && now - it.at > HORIZON;
        while self.proposed.pop_front_if(is_past).is_some() {}
        self.proposed.push_back(Proposed { batch, at: now, offset: self.total });
        self.total += bytes as u64;
    }

    pub fn note_committed(&mut self) {
        self.may_have_room = !self.waiting.is_empty();
    }

    /// When the writes that wait are next to be [tried](LogQueue::begin_round).
    pub fn deadline(&self) -> Option<Instant> {
        self.waiting.iter().map(|it| if self.may_have_room { Instant(0) } else { it.until }).min()
    }

    /// The bytes in all of the batches before the first for which `is_before` is false.
    fn bytes_while(&self, is_before: impl Fn(&Proposed) -> bool) -> u64 {
        self.proposed
            .get(self.proposed.partition_point(is_before))
            .map_or(self.total, |it| it.offset)
    }

    /// Judges a sizeable write that is ready to run.
    pub fn admit(
        &mut self,
        attempt: Attempt,
        bytes: usize,
        deadline: Instant,
        open: EntrySize,
        outbox: &Outbox,
        now: Instant,
    ) -> Result<(), Halt> {
        let is_next = self.waiting.is_empty() || self.first == Some(attempt);
        if is_next && self.has_room(open, outbox, now) {
            return Ok(());
        }
        let waiting: usize = self.waiting.iter().map(|it| it.bytes).sum();
        if waiting >= MAX_WAITING_BYTES || deadline <= now + MAX_WAIT {
            return Err(Refusal::Busy.into());
        }
        coverage::reached("a write waits for the log");
        let until = now + (deadline - now - MAX_WAIT).min(MAX_WAIT);
        self.waiting.push_back(Waiting { attempt, bytes, until });
        Err(Wait::Log.into())
    }

    /// A sizeable write has just put this much into the open batch.
    pub fn note_sizeable_write(&mut self, bytes: usize, outbox: &Outbox) {
        while self.sizeable.pop_front_if(|(batch, _)| outbox.has_committed(*batch)).is_some() {}
        self.sizeable.push_back((outbox.open_batch(), bytes as u64));
    }

    /// Whether it is time to try the writes that wait. If so, take [each](LogQueue::next_with_room)
    /// that has room, and then the [late](LogQueue::take_late) ones.
    pub fn begin_round(&mut self, now: Instant) -> bool {
        let is_due = self.deadline().is_some_and(|due| due <= now);
        self.may_have_room &= !is_due;
        is_due
    }

    /// The next write to wake, if there is room. Until the next call, that one may pass the queue.
    pub fn next_with_room(
        &mut self,
        open: EntrySize,
        outbox: &Outbox,
        now: Instant,
    ) -> Option<Attempt> {
        let has_room = self.has_room(open, outbox, now);
        self.first = self.waiting.pop_front_if(|_| has_room).map(|next| next.attempt);
        self.first
    }

    /// The writes that have waited too long, and are to be refused.
    pub fn take_late(&mut self, now: Instant) -> Vec<Attempt> {
        let (late, waiting) = self.waiting.drain(..).partition(|it| it.until <= now);
        self.waiting = waiting;
        late.into_iter().map(|it| it.attempt).collect()
    }

    fn has_room(&self, open: EntrySize, outbox: &Outbox, now: Instant) -> bool {
        let committed = self.bytes_while(|it| outbox.has_committed(it.batch));
        let recent = committed.saturating_sub(self.bytes_while(|it| now - it.at > HORIZON));
        let uncommitted = self.total - committed + open.bytes as u64;
        // mutant: unbounded_log_queue
        // mutant: small_writes_fill_the_log
        let has_room = uncommitted <= LEAST_BYTES + recent || self.has_few_sizeable_writes(outbox);
        has_room && !open.is_full()
    }

    fn has_few_sizeable_writes(&self, outbox: &Outbox) -> bool {
        let mut bytes = 0;
        let newest_first = self.sizeable.iter().rev();
        newest_first.take_while(|(batch, _)| !outbox.has_committed(*batch)).all(|(_, more)| {
            bytes += more;
            bytes <= LEAST_BYTES
        })
    }
}
