//! When the disk will be full, by a least-squares line through the last hour of its free space.

use std::{collections::VecDeque, time::Duration};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
const MAX_SAMPLES: usize = 720;
/// Fewer samples than this show no trend.
const MIN_SAMPLES: usize = 7;
/// An hour says nothing about a time that is further off than this.
const HORIZON: Duration = Duration::from_secs(90 * 24 * 3600);

#[derive(Default)]
pub struct DiskForecast {
    /// The node's uptime, and the bytes that were free.
    samples: VecDeque<(Duration, u64)>,
    full_in: Option<Duration>,
}

impl DiskForecast {
    /// How long `room` bytes will last, if the disk is filling. It changes only with a new sample.
    pub fn update(&mut self, uptime: Duration, free: u64, room: u64) -> Option<Duration> {
        if self.samples.back().is_none_or(|&(last, _)| uptime >= last + SAMPLE_INTERVAL) {
            if self.samples.len() == MAX_SAMPLES {
                self.samples.pop_front();
            }
            self.samples.push_back((uptime, free));
            let rate = self.bytes_lost_a_second().filter(|&rate| rate > 0.0);
            let time = rate.map(|rate| Duration::from_secs((room as f64 / rate).round() as u64));
            self.full_in = time.filter(|&time| time <= HORIZON);
        }
        self.full_in
    }

    fn bytes_lost_a_second(&self) -> Option<f64> {
        let &(_, first) = self.samples.front().filter(|_| self.samples.len() >= MIN_SAMPLES)?;
        let times = self.samples.iter().map(|(time, _)| time.as_secs_f64());
        let mean = times.clone().sum::<f64>() / self.samples.len() as f64;
        let lost = self.samples.iter().map(|&(_, free)| first as f64 - free as f64);
        let covariance: f64 =
            times.clone().zip(lost).map(|(time, lost)| (time - mean) * lost).sum();
        Some(covariance / times.map(|time| (time - mean).powi(2)).sum::<f64>())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;
    const ROOM: u64 = 100_000 * MB;

    /// The forecast in seconds, after a disk has had `used(t)` bytes taken at each second `t`.
    fn after(seconds: u64, used: impl Fn(u64) -> u64) -> Option<u64> {
        let mut forecast = DiskForecast::default();
        let mut update = |t| forecast.update(Duration::from_secs(t), 10 * ROOM - used(t), ROOM);
        (0..=seconds).fold(None, |_, t| update(t)).map(|time| time.as_secs())
    }

    #[test]
    fn steady_growth_gives_a_time_after_half_a_minute() {
        assert_eq!(after(29, |t| t * MB), None);
        assert_eq!(after(30, |t| t * MB), Some(100_000));
    }

    #[test]
    fn a_disk_that_is_still_or_emptying_or_barely_growing_gives_none() {
        assert_eq!(after(600, |_| MB), None);
        assert_eq!(after(600, |t| (600 - t) * MB), None);
        assert_eq!(after(600, |t| t), None);
    }

    #[test]
    fn compactions_do_not_hide_the_trend() {
        for end in (3600..3900).step_by(37) {
            let time = after(end, |t| t * MB + t % 300 * 3 * MB).unwrap();
            assert!((95_000..105_000).contains(&time), "{time}");
        }
    }

    #[test]
    fn a_bulk_load_is_forgotten_after_an_hour() {
        assert!(after(1000, |t| t.min(600) * 100 * MB).is_some());
        assert_eq!(after(4200, |t| t.min(600) * 100 * MB), None);
    }
}
