//! How many packets a second a node writes to its peers, unless it is given a fixed rate.
//!
//! Messages wait to share packets, so a higher rate makes requests quicker. But a packet costs both the
//! network and the worker, and neither cost is known beforehand. So the rate rises slowly while round trips
//! are prompt and the worker has time to spare, and otherwise falls quickly.

use std::time::Duration;

use tallyport_model::{Instant, transport::DEFAULT_PACKET_RATE};

use super::lateness::Queueing;

/// No link then waits for more than a millisecond.
const MAX_RATE: u32 = 40_000;
/// In each interval the rate rises by so much, or falls by this fraction.
const INTERVAL: Duration = Duration::from_millis(100);
const RISE: u32 = 500;
const FALL_DIVISOR: u32 = 4;
/// A round trip is prompt if it is no later than this and the wait for a packet.
const PROMPT: Duration = Duration::from_millis(2);
/// That wait, at the least rate.
const LONGEST_GAP: Duration = Duration::from_millis(6);
const MAX_UTILIZATION: f32 = 0.6;

/// One worker's rate for the whole node, of which its own links take their share.
#[derive(Default)]
pub(crate) struct PacketRate {
    /// How far it is above the least.
    extra: u32,
    next_change: Instant,
}

impl PacketRate {
    pub fn get(&self) -> u32 {
        DEFAULT_PACKET_RATE + self.extra
    }

    pub fn advance(&mut self, queueing: Queueing, utilization: f32, now: Instant) {
        if now < self.next_change {
            return;
        }
        self.next_change = now + INTERVAL;
        let (rate, delay) = (self.get(), Duration::from_millis(queueing.delay_ms.into()));
        let is_prompt =
            queueing.is_current && delay <= PROMPT + LONGEST_GAP * DEFAULT_PACKET_RATE / rate;
        let has_room = is_prompt && utilization < MAX_UTILIZATION;
        let rate = if has_room { rate + RISE } else { rate - rate / FALL_DIVISOR };
        self.extra = rate.min(MAX_RATE).saturating_sub(DEFAULT_PACKET_RATE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The least and the greatest rate in the second ten seconds, on a network that carries so many.
    fn rates(carried: u32, utilization: f32) -> (u32, u32) {
        let mut rate = PacketRate::default();
        let rates = (0..200).map(|step| {
            let delay_ms = if rate.get() > carried { 10 } else { 1 };
            let queueing = Queueing { delay_ms, is_current: true, ..Queueing::default() };
            rate.advance(queueing, utilization, Instant(0) + INTERVAL * step);
            rate.get()
        });
        rates.skip(100).fold((u32::MAX, 0), |(least, most), it| (it.min(least), it.max(most)))
    }

    #[test]
    fn the_rate_follows_what_the_network_and_the_worker_can_carry() {
        assert_eq!(rates(1_000_000, 0.3), (MAX_RATE, MAX_RATE));
        let (least, most) = rates(20_000, 0.3);
        assert!(least >= 15_000 && most <= 20_000 + RISE, "{least} to {most}");
        assert_eq!([rates(1000, 0.3).1, rates(1_000_000, 0.9).1], [DEFAULT_PACKET_RATE; 2]);
    }
}
