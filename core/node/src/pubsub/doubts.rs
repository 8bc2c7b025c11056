//! Finds out when a transaction that got `UNKNOWN` can no longer commit.
//!
//! An anchor refuses an attempt that is too old by its hybrid clock, and every request raises that clock
//! to its sender's. So a late enough read of a key that the transaction writes either comes after its
//! commit, or rules that out. It is repeated for as long as that key's shard does not answer.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Blob, Instant,
    request::{Answer, Request, Ticket},
    step::{Op, Step},
};

use crate::limits::doubts::READ_INTERVAL;

pub(crate) struct Doubts {
    /// For how long an anchor accepts an attempt.
    max_attempt_age: Duration,
    /// Each key that is to be read, and from when.
    waiting: Vec<(Instant, Blob)>,
    reading: BTreeMap<Ticket, Blob>,
    next_reads: Instant,
    serial: u32,
}

impl Doubts {
    pub fn new(max_attempt_age: Duration) -> Doubts {
        let (waiting, reading, next_reads, serial) = Default::default();
        Doubts { max_attempt_age, waiting, reading, next_reads, serial }
    }

    /// A key that tells of this request's end. Its ID is placed like a key, and is written even if nothing else is.
    pub fn key_of(request: &Request) -> Option<Blob> {
        let Request::Write { steps, idempotency_key } = request else { return None };
        let written = steps.iter().find(|step| step.writes()).map(|step| step.key());
        written.or(idempotency_key.as_ref().map(|it| &*it.id)).map(Blob::new)
    }

    /// Whether this ticket is one of these reads', and no client's.
    #[inline]
    pub fn owns(ticket: Ticket) -> bool {
        ticket >= Ticket::FIRST_INTERNAL
    }

    /// The coordinator has just given up a transaction with this key, and will begin no further attempt.
    pub fn add(&mut self, key: Blob, now: Instant) {
        self.waiting.push((now + self.max_attempt_age, key));
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.reading.is_empty()
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.waiting.iter().map(|(due, _)| self.next_reads.max(*due)).min()
    }

    /// The reads that are due.
    pub fn take_reads(&mut self, now: Instant) -> Vec<(Ticket, Request)> {
        if self.deadline().is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.next_reads = now + READ_INTERVAL;
        let read = |(_, key): (Instant, Blob)| {
            self.serial = self.serial.wrapping_add(1);
            let ticket = Ticket(Ticket::FIRST_INTERNAL.0 + u64::from(self.serial));
            self.reading.insert(ticket, key.clone());
            let step = Step { key, op: Op::Exists { field: None }, position: 0, answered: true };
            (ticket, Request::Read([step].into()))
        };
        self.waiting.extract_if(.., |(due, _)| *due <= now).map(read).collect()
    }

    /// Takes the answer to one of them, and says whether its transaction has now ended.
    pub fn answer(&mut self, ticket: Ticket, answer: &Answer, now: Instant) -> bool {
        let Some(key) = self.reading.remove(&ticket) else { return false };
        let has_ended = matches!(answer, Answer::Snapshot { .. });
        self.waiting.extend((!has_ended).then_some((now, key)));
        has_ended
    }
}
