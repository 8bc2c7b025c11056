//! How many requests each shard serves. That moves no leader by itself. It says which leader is worth
//! moving from a worker that queues, and which shards are busy enough to split.

use std::time::Duration;

use tallyport_model::Instant;

use crate::limits::traffic::{LASTING_SMOOTHING, SMOOTHING};

/// One shard's traffic.
pub(super) struct Traffic {
    /// When `rate` was last updated, and the leader's count of requests then.
    sample: (Instant, u64),
    samples: u32,
    /// Requests a second, smoothed.
    rate: f64,
    lasting_rate: f64,
}

impl Traffic {
    pub fn new(requests: u64, now: Instant) -> Traffic {
        Traffic { sample: (now, requests), samples: 0, rate: 0.0, lasting_rate: 0.0 }
    }

    pub fn rate(&self) -> u64 {
        self.rate as u64
    }

    pub fn lasting_rate(&self) -> u64 {
        self.lasting_rate as u64
    }

    /// Starts counting from here, since each leader has a count of its own.
    pub fn restart(&mut self, requests: u64, now: Instant) {
        self.sample = (now, requests);
    }

    /// Takes the leader's count of requests, unless it took one less than `interval` ago.
    pub fn record(&mut self, requests: u64, interval: Duration, now: Instant) {
        let elapsed = now - self.sample.0;
        if elapsed >= interval {
            let rate = requests.saturating_sub(self.sample.1) as f64 / elapsed.as_secs_f64();
            self.samples = (self.samples + 1).min(LASTING_SMOOTHING);
            // A node that has nothing new to say may report rarely.
            let weight = |samples| elapsed.div_duration_f64(interval * samples).min(1.0);
            self.rate += (rate - self.rate) * weight(self.samples.min(SMOOTHING));
            self.lasting_rate += (rate - self.lasting_rate) * weight(self.samples);
            // A crowd is no swing, and what came before it says nothing.
            if self.rate > 2.0 * self.lasting_rate {
                (self.lasting_rate, self.samples) = (self.rate, self.samples.min(SMOOTHING));
            }
            self.sample = (now, requests);
        }
    }
}
