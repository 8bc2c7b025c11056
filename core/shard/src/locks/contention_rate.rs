//! How often a key is wanted in a way that cannot simply be shared, and its rank in the order of locks.

use tallyport_model::{Instant, protocol::LockRank};

use crate::limits::contention_rate::{
    LEARNING_TIME, MAX_IDLE_WINDOWS, RANK_PERIOD, RANK_UNIT, SMOOTHING_DIVISOR, UNGUARDED_WEIGHT,
    WINDOW, WINDOWS_A_SECOND,
};

/// One key's requests in the current window and in those before.
#[derive(Default)]
pub struct ContentionRate {
    window: u32,
    requests: u16,
    requests_before: u16,
    /// Of the requests that count towards the rank, a second. It is complete as each window ends.
    smoothed_rate: u16,
    rank: LockRank,
    /// It rises with each write that has no guard, and falls with each that has one.
    unguarded: u8,
}

impl ContentionRate {
    /// Counts a transaction across shards that is to replace the key's string.
    pub fn count_overwrite(&mut self, is_guarded: bool) {
        self.unguarded = match is_guarded {
            true => self.unguarded.saturating_sub(1),
            false => self.unguarded.saturating_add(UNGUARDED_WEIGHT),
        };
    }

    /// Whether so many overwrite it without a guard that the others are not in a race for it.
    pub fn is_overwritten_freely(&self) -> bool {
        self.unguarded >= 4 * UNGUARDED_WEIGHT
    }

    /// Counts one request. Returns its number in this window, and the rate a second.
    ///
    /// One that `holds_alone` across rounds of consensus makes the key hot, but does not raise its rank.
    /// Such requests pile up on whichever key is locked first. If they counted, that key would overtake
    /// the last, and they would then pile up on the other.
    pub fn count(&mut self, holds_alone: bool, now: Instant) -> (u16, u32) {
        let window = window_at(now);
        // A job that waited for a load is counted late, and belongs to the current window.
        if window > self.window {
            self.begin_window(window);
        }
        self.requests = self.requests.saturating_add(1);
        // mutant: turns_raise_no_rank
        if !holds_alone {
            let gain = (WINDOWS_A_SECOND / SMOOTHING_DIVISOR) as u16;
            self.smoothed_rate = self.smoothed_rate.saturating_add(gain);
        }
        (self.requests, self.rate(now))
    }

    /// The rate a second, without counting a request.
    #[inline]
    pub fn rate(&self, now: Instant) -> u32 {
        let per_window = match window_at(now).saturating_sub(self.window) {
            0 => self.requests.max(self.requests_before),
            1 => self.requests,
            _ => 0,
        };
        u32::from(per_window) * WINDOWS_A_SECOND
    }

    /// The logarithm of the key's rate. It changes only when the rate has clearly left its range,
    /// because coordinators that have heard different ranks may take their locks in different orders.
    pub fn rank(&self) -> LockRank {
        self.rank
    }

    fn begin_window(&mut self, window: u32) {
        let fade = |rate: u32| rate * (SMOOTHING_DIVISOR - 1) / SMOOTHING_DIVISOR;
        let idle = window - self.window - 1;
        let mut rate = u32::from(self.smoothed_rate);
        for _ in 0..idle.min(MAX_IDLE_WINDOWS) {
            if rate == 0 {
                break;
            }
            rate = fade(rate);
        }
        let rank_of = |rate: u32| LockRank((rate / RANK_UNIT.get() as u32).max(1).ilog2() as u8);
        self.rank = self.rank.clamp(rank_of(rate * 3 / 4), rank_of(rate * 4 / 3));
        self.smoothed_rate = fade(rate) as u16;
        self.requests_before = if idle == 0 { self.requests } else { 0 };
        (self.window, self.requests) = (window, 0);
    }
}

fn window_at(now: Instant) -> u32 {
    (now.0 / WINDOW.as_nanos() as u64) as u32
}

/// The shard's place in the order of locks, which is the rank of its hottest key.
///
/// Keys cannot each have their own place, because an attempt locks all of its keys in a shard at once.
/// One that needed a hot key and a cool key here would lock the cool one later than other attempts do.
#[derive(Default)]
pub struct ShardRank {
    period: u64,
    /// The highest rank of any key that was wanted in this period, and in the one before.
    highest: LockRank,
    highest_before: LockRank,
    /// When a key was first wanted, and whether that was [`LEARNING_TIME`] ago.
    began: Option<Instant>,
    is_settled: bool,
    has_changed: bool,
}

impl ShardRank {
    /// Notes that a key of this rank is wanted, and returns the shard's rank.
    #[inline]
    pub fn update(&mut self, key_rank: LockRank, now: Instant) -> LockRank {
        let before = self.get();
        let period = now.0 / RANK_PERIOD.as_nanos() as u64;
        if period > self.period {
            let highest = std::mem::take(&mut self.highest);
            self.highest_before = if period == self.period + 1 { highest } else { LockRank(0) };
            self.period = period;
        }
        self.highest = self.highest.max(key_rank);
        self.is_settled |= now >= *self.began.get_or_insert(now) + LEARNING_TIME;
        self.has_changed |= self.get() != before;
        self.get().0
    }

    /// The shard's rank, and whether its leader has had time to learn it.
    pub fn get(&self) -> (LockRank, bool) {
        (self.highest.max(self.highest_before), self.is_settled)
    }

    /// Whether either of those has changed since this was last asked.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The key's rank after each of some windows that have these numbers of requests.
    fn ranks(windows: impl Iterator<Item = u32>) -> Vec<u8> {
        let mut heat = ContentionRate::default();
        let after = |(requests, window): (u32, u32)| {
            (0..requests).for_each(|_| _ = heat.count(false, Instant(0) + WINDOW * window));
            heat.rank().0
        };
        windows.zip(0..).map(after).collect()
    }

    #[test]
    fn a_rate_that_wavers_about_the_boundary_of_two_ranks_keeps_one() {
        // The boundary is at 1,024 requests a second, which is 128 in a window.
        let ranks = ranks([90, 90, 170, 170].into_iter().cycle().take(80));
        assert_eq!(ranks[10..], [4; 70]);
    }

    #[test]
    fn a_shard_has_the_rank_of_its_hottest_key_until_that_cools() {
        let mut shard = ShardRank::default();
        let wanted = [(5, 0), (1, 0), (1, 1), (1, 2), (0, 4)];
        let ranks = wanted.map(|(rank, period)| {
            shard.update(LockRank(rank), Instant(0) + RANK_PERIOD * period).0
        });
        assert_eq!(ranks, [5, 5, 5, 1, 0]);
    }

    #[test]
    fn a_rank_follows_a_rate_up_and_down() {
        let ranks = ranks([[1500; 16], [0; 16], [1; 16]].into_iter().flatten());
        assert_eq!((ranks[0], ranks[15], ranks[47]), (0, 8, 0));
    }
}
