//! A histogram that is cheap enough to keep for every request: a shift and two additions, with no
//! atomic, no allocation and no reading of the clock.
//!
//! Each doubling is cut into four buckets, so a bucket is at most a quarter wider than its floor.

use std::time::Duration;

/// The first bucket holds all below 80 µs, and the last all from 3.7 s.
const FIRST_DOUBLING: u32 = 6;
const BUCKETS: usize = 64;

/// A histogram of durations.
#[derive(Debug, Clone, Copy)]
pub struct Latency {
    /// How many durations fell in each bucket.
    pub counts: [u64; BUCKETS],
    /// The sum of all the durations.
    pub total_micros: u64,
}

impl Default for Latency {
    fn default() -> Latency {
        Latency { counts: [0; BUCKETS], total_micros: 0 }
    }
}

impl Latency {
    /// How many buckets there are.
    pub const BUCKETS: usize = BUCKETS;

    /// Adds a duration.
    #[inline]
    pub fn record(&mut self, latency: Duration) {
        self.record_micros(latency.as_micros() as u64);
    }

    /// The same in microseconds.
    #[inline(always)]
    pub fn record_micros(&mut self, micros: u64) {
        self.total_micros = self.total_micros.wrapping_add(micros);
        let count = &mut self.counts[bucket_of(micros)];
        *count = count.wrapping_add(1);
    }

    /// In microseconds, what all of a bucket is below. The last bucket takes longer times as well.
    pub fn ceiling(bucket: usize) -> u64 {
        (5 + bucket as u64 % 4) << (FIRST_DOUBLING as usize + bucket / 4 - 2)
    }
}

#[inline(always)]
fn bucket_of(micros: u64) -> usize {
    let micros = micros.max(1 << FIRST_DOUBLING);
    let doubling = micros.ilog2();
    // Its leading bit and the next two count from four.
    let quarters = (micros >> doubling.wrapping_sub(2)) as u32;
    let bucket = (4 * doubling).wrapping_add(quarters).wrapping_sub(4 * FIRST_DOUBLING + 4);
    (bucket as usize).min(BUCKETS - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_ceiling_is_where_the_next_bucket_begins() {
        for bucket in 0..BUCKETS - 1 {
            let ceiling = Latency::ceiling(bucket);
            assert_eq!((bucket_of(ceiling - 1), bucket_of(ceiling)), (bucket, bucket + 1));
        }
        assert_eq!((bucket_of(0), bucket_of(u64::MAX)), (0, BUCKETS - 1));
    }
}
