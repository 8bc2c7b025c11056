//! How much later than usual other requests are answered while a job of low priority runs.
//!
//! A worker's pressure shows only the queue for its own turns. A job of a few large writes makes little
//! of that, and yet delays others for a shared core, for the log and behind each of those writes.

use tallyport_model::Instant;

use crate::limits::players::{
    GAIN, INTERVAL, LEAST_REPLIES, SETTLING_INTERVALS, STOPPED, TOLERATED,
};

#[derive(Default)]
pub struct PlayerDelay {
    /// The sum of this interval's replies' microseconds, their number, and when it began.
    replies: (u64, u32),
    began: Instant,
    /// For how many more intervals a job counts as running, and for how many it has been all but stopped.
    job_runs_for: u32,
    stopped_for: u32,
    calm_micros: f32,
    pressure: f32,
}

impl PlayerDelay {
    /// Takes the time of a reply to a request of ordinary priority.
    #[inline(always)]
    pub fn note_reply(&mut self, micros: u32) {
        self.replies = (self.replies.0 + u64::from(micros), self.replies.1.wrapping_add(1));
    }

    /// A job has had a reply. Returns the pressure that it is to heed.
    pub fn note_job(&mut self) -> f32 {
        self.job_runs_for = SETTLING_INTERVALS;
        self.pressure
    }

    pub fn advance(&mut self, now: Instant) {
        if now - self.began < INTERVAL {
            return;
        }
        let (sum, count) = std::mem::take(&mut self.replies);
        (self.began, self.job_runs_for) = (now, self.job_runs_for.saturating_sub(1));
        self.stopped_for = if self.pressure >= STOPPED { self.stopped_for + 1 } else { 0 };
        if count < LEAST_REPLIES {
            return self.pressure /= 2.0;
        }
        let micros = sum as f32 / count as f32;
        if self.calm_micros == 0.0 || self.stopped_for >= SETTLING_INTERVALS {
            self.calm_micros = micros;
        }
        // mutant: job_is_no_calm
        if self.job_runs_for == 0 || micros < self.calm_micros {
            self.calm_micros += GAIN * (micros - self.calm_micros);
        }
        let pressure = micros / (TOLERATED.0 * self.calm_micros + TOLERATED.1);
        self.pressure = self.pressure.midpoint(pressure);
    }
}
