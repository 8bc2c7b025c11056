//! Rate limiting for Raft snapshots: `--copy-rate` in each direction, for the node as a whole.
//!
//! A copy moves one chunk for each request, so delaying the requests that a node makes bounds what
//! it receives, and delaying its answers bounds what it sends.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tallyport_model::{Envelope, Instant, Message, replication::Body};

/// What would have to wait longer is dropped, and its copy asks again.
const MAX_DELAY: Duration = Duration::from_secs(2);

/// The rate limiter that a node's workers share.
pub struct CopyBudget {
    bytes_per_second: u64,
    /// What a request is expected to bring.
    chunk_bytes: usize,
    /// Until when each direction is taken, in nanoseconds.
    receiving: AtomicU64,
    sending: AtomicU64,
}

impl CopyBudget {
    pub fn new(bytes_per_second: u64, chunk_bytes: usize) -> CopyBudget {
        let (receiving, sending) = Default::default();
        CopyBudget { bytes_per_second, chunk_bytes, receiving, sending }
    }

    /// Reserves bandwidth for `envelope`. Returns when it may leave, or `None` if it must be dropped.
    fn reserve(&self, envelope: &Envelope, now: Instant) -> Option<Instant> {
        let Message::Replication(message) = &envelope.message else { return Some(now) };
        let (taken, bytes) = match &message.body {
            Body::SnapshotFetch { .. } => (&self.receiving, self.chunk_bytes),
            Body::SnapshotChunk { rows, .. } => {
                (&self.sending, rows.iter().map(|row| row.name.len() + row.value.len()).sum())
            }
            _ => return Some(now),
        };
        let length = bytes as u64 * 1_000_000_000 / self.bytes_per_second;
        let extend = |until| (Instant(until) - now <= MAX_DELAY).then(|| until.max(now.0) + length);
        taken.fetch_update(Relaxed, Relaxed, extend).ok().map(Instant)
    }
}

/// One worker's envelopes that wait for their share of the budget.
#[derive(Default)]
pub struct CopyThrottle {
    waiting: BTreeMap<(Instant, u64), Envelope>,
    serial: u64,
}

impl CopyThrottle {
    /// Gives the envelope back if it may leave now.
    pub fn admit(
        &mut self,
        envelope: Envelope,
        budget: &CopyBudget,
        now: Instant,
    ) -> Option<Envelope> {
        let due = budget.reserve(&envelope, now)?;
        if due <= now {
            return Some(envelope);
        }
        self.serial += 1;
        self.waiting.insert((due, self.serial), envelope);
        None
    }

    pub fn take_due(&mut self, now: Instant) -> Option<Envelope> {
        Some(self.waiting.first_entry().filter(|first| first.key().0 <= now)?.remove())
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.waiting.keys().next().map(|&(due, _)| due)
    }
}
