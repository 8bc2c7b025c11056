//! One coordinator's limit on its work in flight to one resource.
//!
//! The resource sets the limit, by the [`Pressure`] that it reports: every
//! coordinator's *share* is `pressure ^ -8`. That is 256 requests when the delay is half of its
//! target, one request at the target, and one request for a sixtieth of the time at 1.7 times the
//! target. So any capacity and any number of coordinators settle at nearly the same delay, all
//! coordinators get the same share, and a longer queue can only ever lower the limit.
//!
//! A curve so steep would oscillate if it were followed at once. A window therefore moves towards
//! its share by a bounded factor in each round trip, as in TCP, and grows only while it is used. It
//! takes small steps while the reports disagree, and full ones once they have agreed for a few round
//! trips, like the velocity of Copa. That keeps a distant resource busy, whose reports come late.

use std::time::Duration;

use tallyport_model::{Instant, Pressure};

use crate::{
    Tuning,
    limits::window::{
        GENTLE_EXCESS, HEADROOM, MIN_GAIN, MIN_LIMIT, SELDOM_USED, STEPS_PER_ROUND_TRIP,
        TREND_ROUND_TRIPS, USAGE_SAMPLES,
    },
};

/// How the windows of one class may move.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// The limit that a window keeps while it is idle.
    initial: f32,
    most: f32,
    /// What a window does not need fades away in this time.
    fade_micros: f32,
}

impl Bounds {
    pub fn new(initial: usize, tuning: &Tuning) -> Bounds {
        Bounds {
            initial: initial.clamp(1, tuning.max_window) as f32,
            most: tuning.max_window as f32,
            fade_micros: tuning.resend_timeout.as_micros() as f32,
        }
    }
}

#[derive(Clone)]
pub struct Window {
    /// It counts requests, or bytes if the limit is fixed.
    in_flight: u32,
    limit: f32,
    /// How much has lately been in flight as a request started.
    usage: f32,
    /// It is 1 if all recent reports have called for growth, and -1 if all for the opposite.
    trend: f32,
    /// When it last moved, in microseconds that wrap round.
    adjusted: u32,
    /// While it is *at rest*, a report of less pressure than this would not move it. Otherwise this is zero.
    rest_pressure: u16,
}

impl Window {
    pub fn new(bounds: &Bounds) -> Window {
        Window { trend: 1.0, ..Window::fixed(bounds.initial) }
    }

    pub fn fixed(limit: f32) -> Window {
        Window { in_flight: 0, limit, usage: 1.0, trend: 0.0, adjusted: 0, rest_pressure: 0 }
    }

    /// One that is at the old initial limit takes the new.
    pub fn change_bounds(&mut self, old: &Bounds, new: &Bounds) {
        if self.limit == old.initial && old.initial != new.initial {
            (self.limit, self.rest_pressure) = (new.initial, 0);
        }
    }

    /// Changes the limit of a window that follows no pressure.
    pub fn set_limit(&mut self, limit: f32) {
        self.limit = limit;
    }

    pub fn in_flight(&self) -> u32 {
        self.in_flight
    }

    pub fn limit(&self) -> f32 {
        self.limit
    }

    /// Work that is larger than the limit goes alone.
    #[inline(always)]
    pub fn has_room(&self, cost: u32) -> bool {
        self.in_flight == 0 || ((self.in_flight + (cost - 1)) as f32) < self.limit
    }

    /// How many requests must end before it has room for another.
    #[inline]
    pub fn excess(&self) -> u32 {
        match self.has_room(1) {
            true => 0,
            false => (self.in_flight + 1).saturating_sub(self.limit.ceil() as u32).max(1),
        }
    }

    /// Whether a request of this cost needs no [pause](Window::pause_after).
    #[inline]
    pub fn is_wider_than(&self, cost: u32) -> bool {
        cost as f32 <= self.limit
    }

    /// Whether every recent report has let it grow, and it can.
    pub fn is_growing(&self, bounds: &Bounds) -> bool {
        self.trend > 1.0 - MIN_GAIN && self.limit < bounds.most
    }

    /// How many times over the limit is in use.
    pub fn load(&self) -> f32 {
        self.in_flight as f32 / self.limit
    }

    #[inline(always)]
    pub fn acquire(&mut self, cost: u32) {
        self.in_flight += cost;
        self.usage += (self.in_flight as f32 - self.usage) / USAGE_SAMPLES;
    }

    #[inline(always)]
    pub fn release(&mut self, cost: u32) {
        self.in_flight -= cost;
    }

    /// Whether it is as small as it starts and is little used, and this pressure would leave it so.
    #[inline(always)]
    pub fn stays_at_rest(&self, pressure: Pressure) -> bool {
        pressure.0 < self.rest_pressure && HEADROOM * self.usage <= self.limit
    }

    /// The most pressure that shrinks it by small steps until the reports have agreed for some round trips.
    pub fn gentle_pressure(&self) -> f32 {
        GENTLE_EXCESS / self.limit.sqrt().sqrt().sqrt()
    }

    /// Moves towards the share for this pressure, by so many requests' part of a round trip's change.
    #[inline]
    pub fn adjust(&mut self, pressure: f32, requests: u32, bounds: &Bounds, now: Instant) {
        let micros = (now.0 / 1000) as u32;
        let elapsed = micros.wrapping_sub(std::mem::replace(&mut self.adjusted, micros));
        // What is not needed fades, or a surge would begin with the windows of the last one.
        let kept = 1.0 - (elapsed as f32 / bounds.fade_micros).min(1.0);
        let needed = (HEADROOM * self.usage).max(bounds.initial);
        let ceiling = (needed + (self.limit - needed).max(0.0) * kept).min(bounds.most);
        let fourth = (pressure * pressure) * (pressure * pressure);
        self.rest_pressure = 0;
        if ceiling <= self.limit && fourth * fourth * self.limit < 1.0 {
            // It is below its share, and as large as is needed. That is so until the shard is busy.
            self.limit = ceiling;
            self.follow_trend(1.0, requests as f32);
            if ceiling < bounds.initial + 1.0 && self.trend > 1.0 - MIN_GAIN / 2.0 {
                self.rest_pressure = (100.0 / ceiling.sqrt().sqrt().sqrt()) as u16;
            }
        } else {
            self.move_towards_share(pressure, requests, ceiling);
        }
    }

    #[inline(never)]
    fn move_towards_share(&mut self, pressure: f32, mut requests: u32, ceiling: f32) {
        while requests > 0 {
            let most = (self.usage.min(self.limit) / STEPS_PER_ROUND_TRIP) as u32;
            let together = requests.min(most).max(1);
            self.limit = self.step(pressure, together as f32).min(ceiling).max(MIN_LIMIT);
            requests -= together;
        }
    }

    #[inline]
    fn follow_trend(&mut self, direction: f32, reports: f32) {
        let weight = reports / (TREND_ROUND_TRIPS * self.usage).max(reports);
        self.trend += weight * (direction - self.trend);
    }

    /// The limit that so many equal reports call for.
    #[inline]
    fn step(&mut self, pressure: f32, reports: f32) -> f32 {
        // This is above one if the limit is above the share. Square roots round alike on every
        // machine, which powers do not, and a seed must replay exactly.
        let excess = pressure * self.limit.sqrt().sqrt().sqrt();
        let gain = reports * self.gain(excess, reports);
        if excess > 1.0 {
            // Among many shards a window is seldom used, and would take seconds to shrink to what is in flight.
            // mutant: unused_window_goes_first
            if pressure > 1.0 && self.limit > SELDOM_USED * self.usage {
                self.limit = self.limit.min(self.usage);
            }
            self.limit / (1.0 + gain * (excess.sqrt() - 1.0) / self.usage)
        } else if self.limit < 1.0 {
            // Replies are rare now, so each must count for more.
            (self.limit / (excess * excess).max(MIN_LIMIT)).min(2.0)
        } else {
            self.limit * (1.0 + gain * (0.5 / excess - 0.5).min(1.0) / self.usage.min(self.limit))
        }
    }

    /// The share of a full step to take. A small window has too few reports to be cautious with them.
    #[inline]
    fn gain(&mut self, excess: f32, reports: f32) -> f32 {
        let direction = if excess > 1.0 { -1.0 } else { 1.0 };
        self.follow_trend(direction, reports);
        let agreement = (self.trend * direction).max(0.0);
        let least = (1.0 / self.usage).max(MIN_GAIN);
        if excess > 2.0 { 1.0 } else { (agreement * agreement).max(least).min(1.0) }
    }

    /// If one request costs more than the limit, and it took `latency`, then this long with none in
    /// flight brings the average down to the limit.
    pub fn pause_after(&self, cost: u32, latency: Duration) -> Option<Duration> {
        let excess = cost as f32 / self.limit - 1.0;
        (excess > 0.0).then(|| latency.mul_f32(excess))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const TARGET_MS: f32 = 20.0;

    /// So many coordinators offer without limit to a server that is `distance` milliseconds away and
    /// serves `capacity` requests a millisecond. Returns the share of that capacity that was used, and
    /// the mean wait in milliseconds, in the last ten seconds of a minute.
    fn saturate(coordinators: usize, capacity: usize, distance: u64) -> (f32, f32) {
        let bounds = Bounds::new(8, &Tuning::default());
        let mut windows: Vec<_> = (0..coordinators).map(|_| (Window::new(&bounds), 0)).collect();
        let (mut queue, mut replies) = (VecDeque::<(usize, u64)>::new(), VecDeque::new());
        let (mut served, mut waited) = (0, 0);
        for now in 0..60_000_u64 {
            for (sender, sent) in queue.drain(..capacity.min(queue.len())) {
                replies.push_back((now + distance, sender, sent, now - sent));
                if now >= 50_000 {
                    (served, waited) = (served + 1, waited + now - sent);
                }
            }
            while let Some((_, sender, sent, wait)) = replies.pop_front_if(|it| it.0 <= now) {
                let (window, paused_until): &mut (Window, u64) = &mut windows[sender];
                window.adjust(wait as f32 / TARGET_MS, 1, &bounds, Instant(now * 1_000_000));
                let pause = window.pause_after(1, Duration::from_millis((now - sent).min(100)));
                window.release(1);
                *paused_until = now + pause.unwrap_or_default().as_millis() as u64;
            }
            for (sender, (window, paused_until)) in windows.iter_mut().enumerate() {
                while *paused_until <= now && window.has_room(1) {
                    window.acquire(1);
                    queue.push_back((sender, now));
                }
            }
        }
        (served as f32 / (10_000 * capacity) as f32, waited as f32 / served as f32)
    }

    #[test]
    fn a_server_is_kept_busy_with_a_short_queue_whatever_its_capacity_and_its_number_of_clients() {
        for (coordinators, capacity) in [(1, 1), (3, 50), (45, 50), (400, 2), (2000, 10)] {
            let (used, wait) = saturate(coordinators, capacity, 2);
            let is_good = used > 0.999 && wait < 2.0 * TARGET_MS;
            assert!(is_good, "{coordinators} on {capacity}: {used} is used, and {wait} ms waited");
        }
    }

    #[test]
    fn a_window_that_is_seldom_used_holds_back_after_one_report_of_overload() {
        let bounds = Bounds::new(128, &Tuning::default());
        for (pressure, is_paced) in [(0.9, false), (1.5, true)] {
            let mut window = Window::new(&bounds);
            window.acquire(1);
            window.adjust(pressure, 1, &bounds, Instant(0));
            assert_eq!(window.limit() < 1.0, is_paced);
        }
    }

    #[test]
    fn distance_is_not_taken_for_overload() {
        let (used, wait) = saturate(9, 20, 60);
        assert!(used > 0.999 && wait < 2.0 * TARGET_MS, "{used} is used, and {wait} ms waited");
    }
}
