//! How long a message waits for its turn on a choked link, and when it is dropped for want of room.
//!
//! Such a link is scaled down a hundredfold or more, with all its limits, so that a small workload can stand
//! for a large one. A transport's packets and windows do not scale. So the messages of a choked link travel
//! apart from it, in this model of its queue, by the rules of [`tallyport_model::transport`].

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    GroupId, coverage,
    transport::{Handling, QueueLimits},
};

use crate::{network::Piece, rng::Time};

/// The speed of a link in one direction, and the limits of the queue in front of it.
#[derive(Debug, Clone, Copy)]
pub struct Capacity {
    pub bytes_per_second: u64,
    pub limits: QueueLimits,
}

impl Capacity {
    /// 10 Gbit/s, with a real node's limits.
    pub const FAST: Capacity =
        Capacity { bytes_per_second: 1_250_000_000, limits: QueueLimits::SERVER };

    /// A 100 Mbit/s link with its speed and all its limits divided by `scale`. A message of `n`
    /// bytes fares on it as one of `n * scale` bytes would on the real link, so small workloads
    /// can stand for large ones.
    pub fn slow(scale: usize) -> Capacity {
        let real = QueueLimits::SERVER;
        let limits = QueueLimits {
            large_message: real.large_message / scale,
            busy_backlog: real.busy_backlog / scale,
            full_backlog: real.full_backlog / scale,
        };
        Capacity { bytes_per_second: 12_500_000 / scale as u64, limits }
    }

    pub fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_nanos(bytes as u64 * 1_000_000_000 / self.bytes_per_second)
    }

    fn bytes_in(&self, time: Duration) -> usize {
        (time.as_nanos() * u128::from(self.bytes_per_second) / 1_000_000_000) as usize
    }
}

/// The messages that one machine has yet to finish sending to another.
#[derive(Clone, Default)]
pub struct LinkQueue {
    /// When the last small message will have left.
    small_until: Time,
    large: VecDeque<LargeMessage>,
}

/// A large message, or a small append that must stay behind one.
#[derive(Clone)]
struct LargeMessage {
    leaves: Time,
    fingerprint: u64,
    append_stream: Option<GroupId>,
}

impl LinkQueue {
    /// Queues a message and returns when its last byte leaves, unless it is dropped.
    pub fn enqueue(
        &mut self,
        Piece { frame, bytes, .. }: &Piece,
        capacity: Capacity,
        now: Time,
    ) -> Option<Time> {
        let duration = capacity.time_for(*bytes);
        if frame.handling().contains(Handling::CONTROL) {
            return Some(now);
        }
        while self.large.pop_front_if(|message| message.leaves <= now).is_some() {}
        let append_stream = frame.records().find_map(|record| record.append_stream());
        let is_large = *bytes > capacity.limits.large_message
            || append_stream.is_some()
                && self.large.iter().any(|message| message.append_stream == append_stream);
        let large_until = self.large.back().map_or(now, |message| message.leaves);
        let backlog =
            capacity.bytes_in(if is_large { large_until } else { self.small_until } - now);
        if !capacity.limits.admits(frame.handling(), backlog) {
            coverage::reached("network: a send queue is full");
            return None;
        }
        if !is_large {
            // While both kinds wait, each gets half of the link.
            let share = if self.large.is_empty() { 1 } else { 2 };
            self.small_until = self.small_until.max(now) + duration * share;
            return Some(self.small_until);
        }
        let fingerprint = frame.fingerprint();
        if self.large.iter().any(|message| message.fingerprint == fingerprint) {
            coverage::reached("network: a resend finds the original still queued");
            return None;
        }
        let leaves = large_until.max(self.small_until) + duration;
        self.large.push_back(LargeMessage { leaves, fingerprint, append_stream });
        Some(leaves)
    }
}
