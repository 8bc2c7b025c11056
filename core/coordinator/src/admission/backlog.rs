//! Telling the backlog of a fault from an overload.
//!
//! Both make queues grow. But a backlog is finite, and its clients send each refused request again,
//! so refusing it would spend on refusals the spare capacity that could clear it. The two differ
//! in their cause: a fault shows first as a shard that is silent, or as a stalled intent. A slow reply
//! is no such sign, since a surge makes replies slow too.

use tallyport_model::Instant;

use crate::Tuning;

/// A backlog is waited out for this many times as long as its fault showed, which is enough at 80% of
/// capacity, and so for at most this many deadlines. After that it is an overload.
const RECOVERY_FACTOR: u32 = 5;

#[derive(Default)]
pub struct FaultBacklog {
    /// When the first sign of the latest fault was seen, and when the last was.
    first_sign: Instant,
    last_sign: Instant,
    ends: Instant,
    /// When a shard was last found to have no leader, or a queue to have stopped. No queue can be
    /// blamed for the time before.
    pub last_outage: Instant,
}

impl FaultBacklog {
    pub fn note_fault(&mut self, tuning: &Tuning, now: Instant) {
        if now >= self.ends && now - self.last_sign >= tuning.resend_timeout {
            self.first_sign = now;
        }
        self.last_sign = now;
        let length = (now - self.first_sign + tuning.ping_delay).min(tuning.deadline);
        self.ends = self.first_sign + length * RECOVERY_FACTOR;
    }

    pub fn is_under_way(&self, now: Instant) -> bool {
        now < self.ends
    }
}
