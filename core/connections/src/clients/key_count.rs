//! The count of keys in `INFO`.
//!
//! It takes a read of every shard. Some clients send `INFO` whenever they connect, and operators need it most
//! while shards are lost. So counts are shared and spaced out, and `INFO` waits for one only briefly.

use std::time::Duration;

use tallyport_model::{
    Instant, SlotMap,
    request::{Answer, Request, Ticket},
    step::{KeyspaceOp, Op, Output, Step},
};
use tallyport_redis::{InfoField, Response};

use super::calls::Calls;

const PATIENCE: Duration = Duration::from_millis(100);
/// The time between two counts.
const INTERVAL_PER_SHARD: Duration = Duration::from_millis(1);
/// With more shards than this, it grows with their square, since more nodes then count too.
const FEW_SHARDS: u32 = 32;
const MAX_INTERVAL: Duration = Duration::from_secs(300);
/// A count is shown for this long after the next is due.
const MAX_AGE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct KeyCount {
    /// A count, and when the next was due.
    latest: Option<(Instant, i64)>,
    due_at: Option<Instant>,
    /// The ticket of the read in flight.
    read: Option<Ticket>,
    /// The `INFO` that waits for it, and until when.
    held: Option<(Ticket, Instant)>,
}

impl KeyCount {
    /// If a count is due, holds the call `info` and returns the request to make.
    pub fn begin(
        &mut self,
        info: Ticket,
        calls: &mut Calls,
        slots: &SlotMap,
        now: Instant,
    ) -> Option<(Ticket, Request)> {
        let shards = u32::from(slots.shard_count());
        let interval = MAX_INTERVAL.min(INTERVAL_PER_SHARD * shards * (shards / FEW_SHARDS).max(1));
        if self.read.is_some() || self.held.is_some() || self.due_at.is_some_and(|at| now < at) {
            return None;
        }
        let read = calls.begin(None);
        (self.due_at, self.read, self.held) =
            (Some(now + interval), Some(read), Some((info, now + PATIENCE)));
        let count =
            |key| Step { key, op: Op::Keyspace(KeyspaceOp::Count), position: 1, answered: true };
        // A shard that has split no longer has its last slot, so it cannot count for its child.
        let steps = slots.ranges().map(|(_, range)| count(range.last.some_key())).collect();
        Some((read, Request::Read(steps)))
    }

    /// Takes a response for which no session is waiting.
    pub fn note_response(&mut self, ticket: Ticket, response: &Response) {
        if self.read.take_if(|read| *read == ticket).is_none() {
            return;
        }
        if let Response::Answer(Answer::Snapshot { outputs, .. }) = response {
            let count =
                |it: &Output| if let Output::Integer(count) = it { Some(*count) } else { None };
            self.latest = self.due_at.zip(outputs.to_vec().iter().map(count).sum()).or(self.latest);
        }
        self.held = self.held.map(|(info, _)| (info, Instant(0)));
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.held.map(|(_, until)| until)
    }

    #[inline]
    pub fn release(&mut self, now: Instant) -> Option<Ticket> {
        self.held.take_if(|(_, until)| *until <= now).map(|(info, _)| info)
    }

    /// Parsers expect all three numbers. No shard knows the last two, so they are -1.
    pub fn field(&self, now: Instant) -> InfoField {
        let shown = self.latest.filter(|&(at, keys)| keys > 0 && now < at + MAX_AGE);
        let value = shown.map(|(_, keys)| format!("keys={keys},expires=-1,avg_ttl=-1"));
        InfoField { section: "Keyspace", name: "db0".into(), value: value.unwrap_or_default() }
    }
}
