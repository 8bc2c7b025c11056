//! A bound on the time for which a shard's entries wait for its log.
//!
//! Once a write is in an entry, only that entry's commit can answer it, and every later reply waits
//! behind it, refusals included. Each coordinator limits its own writes, but any number of them may
//! choose the same shard, and a slow disk makes no turn longer. So a leader puts no more bytes into
//! its log than that log has just shown that it can commit. A sizeable write that finds no room waits
//! for some, in order, where it can still be refused. Small writes never wait, and so they must
//! not be able to take all of the room.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{Clock, Instant, coverage, protocol::Attempt};

use crate::{Leader, ids::BatchId, outbox::Outbox};

/// A write is taken while no more than this of sizeable writes is uncommitted, however slow the log is.
const LEAST_BYTES: u64 = 256 << 10;
/// Beyond that, as much may be uncommitted as was both proposed and committed in this time. A full
/// log then takes half of this time to commit an entry.
const HORIZON: Duration = Duration::from_millis(500);
/// A write that has waited this long is refused as busy. So is one that has only this much time left,
/// since a log that has no room is slow to commit.
const MAX_WAIT: Duration = Duration::from_millis(500);
/// So is one that finds this much waiting. With room for only one, the coordinator that had just been
/// answered would always take that place.
const MAX_WAITING_BYTES: usize = 4 << 20;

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

/// What is to become of a write.
pub enum Verdict {
    Run,
    Wait,
    Refuse,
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

    /// When [`Leader::resume_log_queue`] next has anything to do.
    pub fn deadline(&self) -> Option<Instant> {
        self.waiting.iter().map(|it| if self.may_have_room { Instant(0) } else { it.until }).min()
    }

    /// The bytes in all of the batches before the first for which `is_before` is false.
    fn bytes_while(&self, is_before: impl Fn(&Proposed) -> bool) -> u64 {
        self.proposed
            .get(self.proposed.partition_point(is_before))
            .map_or(self.total, |it| it.offset)
    }
}

impl Leader {
    /// Judges a sizeable write that is ready to run. One that must wait will be woken as by a load.
    pub(crate) fn admit_to_log(
        &mut self,
        attempt: Attempt,
        bytes: usize,
        deadline: Instant,
        now: Instant,
    ) -> Verdict {
        let queue = &self.log_queue;
        let is_next = queue.waiting.is_empty() || queue.first == Some(attempt);
        if is_next && self.log_has_room(now) {
            return Verdict::Run;
        }
        let waiting: usize = queue.waiting.iter().map(|it| it.bytes).sum();
        if waiting >= MAX_WAITING_BYTES || deadline <= now + MAX_WAIT {
            return Verdict::Refuse;
        }
        coverage::reached("a write waits for the log");
        let until = now + (deadline - now - MAX_WAIT).min(MAX_WAIT);
        self.log_queue.waiting.push_back(Waiting { attempt, bytes, until });
        Verdict::Wait
    }

    /// A sizeable write has just put this much into the open batch.
    pub(crate) fn note_sizeable_write(&mut self, bytes: usize) {
        let sizeable = &mut self.log_queue.sizeable;
        while sizeable.pop_front_if(|(batch, _)| self.outbox.has_committed(*batch)).is_some() {}
        sizeable.push_back((self.outbox.open_batch(), bytes as u64));
    }

    /// Wakes the writes for which there is now room, and refuses those that have waited too long.
    pub(crate) fn resume_log_queue(&mut self, clock: &mut Clock) {
        let now = clock.now();
        if self.log_queue.deadline().is_none_or(|due| now < due) {
            return;
        }
        self.log_queue.may_have_room = false;
        while self.log_has_room(now)
            && let Some(next) = self.log_queue.waiting.pop_front()
        {
            self.log_queue.first = Some(next.attempt);
            self.job_loaded(next.attempt, clock);
            self.log_queue.first = None;
        }
        let (late, waiting) = self.log_queue.waiting.drain(..).partition(|it| it.until <= now);
        self.log_queue.waiting = waiting;
        late.into_iter().for_each(|it| self.refuse_parked_as_busy(it.attempt, clock));
        self.wake_waiters(clock);
    }

    fn log_has_room(&self, now: Instant) -> bool {
        let queue = &self.log_queue;
        let committed = queue.bytes_while(|it| self.outbox.has_committed(it.batch));
        let recent = committed.saturating_sub(queue.bytes_while(|it| now - it.at > HORIZON));
        let uncommitted = queue.total - committed + self.unlogged_bytes() as u64;
        let has_room = uncommitted <= LEAST_BYTES + recent || self.has_few_sizeable_writes();
        has_room && !self.batch_is_full()
    }

    fn has_few_sizeable_writes(&self) -> bool {
        let mut bytes = 0;
        let newest_first = self.log_queue.sizeable.iter().rev();
        newest_first.take_while(|(batch, _)| !self.outbox.has_committed(*batch)).all(|(_, more)| {
            bytes += more;
            bytes <= LEAST_BYTES
        })
    }
}
