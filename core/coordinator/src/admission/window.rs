//! A limit on the work in flight to one destination.
//!
//! The limit is a floor, plus as much work as the destination completed within the last *horizon*.
//! By Little's law, that holds its delay near the horizon when it is saturated, whatever its
//! capacity is. While its delay is below the horizon the limit is never reached, and if it has to
//! grow it doubles with each round trip, as in TCP's slow start. When the destination stalls,
//! completions stop and the limit falls to the floor.

use std::time::Duration;

use tallyport_model::Instant;

/// However slow a destination is when it is not loaded, the horizon is no longer than this.
const LONGEST_HORIZON: Duration = Duration::from_millis(250);

/// A network that has become slower is believed after one or two of these.
const LATENCY_PERIOD: Duration = Duration::from_secs(2);
/// The quickest work is a read of one round trip, and a transaction's anchor waits for about four.
const ROUND_TRIPS_PER_PERMIT: u32 = 4;

pub struct Window {
    in_flight: usize,
    floor: usize,
    /// The completions so far, each fading with the horizon as its time constant.
    recent: f32,
    faded_at: Instant,
    /// Zero if the limit is fixed at the floor.
    horizon: Duration,
    /// Set if the horizon follows the destination's latency.
    target_delay: Option<Duration>,
    bare_latency: BareLatency,
}

/// How long the destination takes when nothing is queued: the least recent latency of work that had
/// little else of ours in front of it. An average would rise with the very queue that it is to limit.
#[derive(Default)]
struct BareLatency {
    /// The least in the current period and in the one before. A period without samples is skipped.
    current: Option<Duration>,
    previous: Option<Duration>,
    period_began: Instant,
}

impl BareLatency {
    /// Takes a sample, and returns the estimate.
    fn update(&mut self, sample: Duration, now: Instant) -> Duration {
        if now - self.period_began >= LATENCY_PERIOD {
            (self.previous, self.period_began) = (self.current.take(), now);
        }
        let least = *self.current.insert(self.current.map_or(sample, |least| least.min(sample)));
        self.previous.map_or(least, |previous| previous.min(least))
    }
}

impl Window {
    pub fn fixed(limit: usize) -> Window {
        Window {
            in_flight: 0,
            floor: limit,
            recent: 0.0,
            faded_at: Instant(0),
            horizon: Duration::ZERO,
            target_delay: None,
            bare_latency: BareLatency::default(),
        }
    }

    /// One that adds about `target_delay` of queueing to whatever the network and the disks take.
    pub fn adaptive(floor: usize, target_delay: Duration) -> Window {
        Window { horizon: target_delay, target_delay: Some(target_delay), ..Window::fixed(floor) }
    }

    pub fn horizon(&self) -> Duration {
        self.horizon
    }

    pub fn set_horizon(&mut self, horizon: Duration) {
        self.horizon = horizon;
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight == 0
    }

    /// Work that is larger than the limit goes alone.
    pub fn has_room(&mut self, weight: usize, now: Instant) -> bool {
        let wanted = self.in_flight + weight;
        if wanted <= self.floor || self.is_empty() {
            return true;
        }
        self.fade(now);
        wanted <= self.limit()
    }

    /// How much may be in flight, as of the last look at whether there was room.
    pub fn limit(&self) -> usize {
        self.floor + self.recent as usize
    }

    /// The share of the limit that is in use.
    pub fn load(&self) -> f32 {
        self.in_flight as f32 / (self.floor as f32 + self.recent)
    }

    /// Returns whether so little is in flight that this work's latency will be the bare one.
    pub fn acquire(&mut self, weight: usize) -> bool {
        self.in_flight += weight;
        self.in_flight <= self.floor
    }

    pub fn release(&mut self, weight: usize) {
        self.in_flight -= weight;
    }

    pub fn note_completion(&mut self, bare_latency: Option<Duration>, now: Instant) {
        if self.horizon.is_zero() {
            return;
        }
        self.fade(now);
        self.recent += 1.0;
        if let (Some(sample), Some(target)) = (bare_latency, self.target_delay) {
            let distance = ROUND_TRIPS_PER_PERMIT * self.bare_latency.update(sample, now);
            self.horizon = (target + distance).min(LONGEST_HORIZON);
        }
    }

    fn fade(&mut self, now: Instant) {
        if now > self.faded_at && self.recent > 0.0 {
            let horizon = self.horizon.as_secs_f32();
            self.recent *= horizon / (horizon + (now - self.faded_at).as_secs_f32());
        }
        self.faded_at = now;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Offers without limit to a server that is `distance` away and serves `capacity` requests a
    /// millisecond. Returns the rate and the latency, in milliseconds, at the end of ten seconds.
    fn saturate(capacity: usize, distance: u32) -> (usize, u128) {
        let (mut window, mut now) = (Window::adaptive(16, 20 * MILLISECOND), Instant(0));
        let (mut in_flight, mut served, mut latency) = (VecDeque::new(), 0, Duration::ZERO);
        for millisecond in 0..10_000 {
            now = now + MILLISECOND;
            for _ in 0..capacity {
                let has_arrived =
                    |(sent, _): &mut (Instant, bool)| now - *sent >= distance * MILLISECOND;
                let Some((sent, is_bare)) = in_flight.pop_front_if(has_arrived) else { break };
                latency = now - sent;
                served += usize::from(millisecond >= 9000);
                window.note_completion(is_bare.then_some(latency), now);
                window.release(1);
            }
            while window.has_room(1, now) {
                in_flight.push_back((now, window.acquire(1)));
            }
        }
        (served / 1000, latency.as_millis())
    }

    #[test]
    fn a_saturated_destination_is_kept_busy_with_a_short_queue_whatever_its_capacity() {
        for capacity in [2, 50, 1000] {
            let (rate, latency) = saturate(capacity, 1);
            assert_eq!(rate, capacity);
            assert!((20..60).contains(&latency), "{latency} ms at {capacity}");
        }
    }

    #[test]
    fn distance_is_not_taken_for_overload() {
        let (rate, latency) = saturate(100, 60);
        assert!(rate == 100 && latency < 300, "{rate} at {latency} ms");
    }
}
