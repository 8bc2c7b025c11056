//! When one thread takes the turns of all of a node's workers.
//!
//! That makes the same work cheaper, by an amount that is not known beforehand. So it is tried once the
//! workers' time adds up to little more than one thread's, and ever less often while it keeps failing.

use std::time::Duration;

use tallyport_model::Instant;

/// The threads' processor time, and the length of their rounds. The second includes waits for a core,
/// which more threads would seldom shorten, so it has the higher limits.
pub type Worked = [Duration; 2];

/// It is tried if both were under these shares of so long a time.
const GATHER_BELOW: ([f64; 2], Duration) = ([1.1, 2.0], Duration::from_millis(200));
/// It is given up once either is over these.
const SPREAD_ABOVE: ([f64; 2], Duration) = ([0.8, 0.95], Duration::from_millis(100));
/// The longest rest after a failure. An attempt that lasts for the second time is no failure.
const LONGEST_REST: Duration = Duration::from_secs(10);
const SUCCESS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Gathering {
    /// When the sample began, and the working time then.
    sample: (Instant, Worked),
    gathered_at: Option<Instant>,
    rest: Duration,
    rests_until: Instant,
}

impl Gathering {
    /// Begins the sample again.
    pub fn skip(&mut self, worked: Worked, now: Instant) {
        self.sample = (now, worked);
    }

    /// Takes the time that all the threads have `worked`. Says whether to gather, if that is to change.
    pub fn update(&mut self, is_gathered: bool, worked: Worked, now: Instant) -> Option<bool> {
        if let Some(began) = self.gathered_at.take_if(|_| !is_gathered) {
            let doubled = (2 * self.rest).clamp(GATHER_BELOW.1, LONGEST_REST);
            self.rest = if now - began < SUCCESS { doubled } else { Duration::ZERO };
            (self.rests_until, self.sample) = (now + self.rest, (now, worked));
        }
        let (limit, length) = if is_gathered { SPREAD_ABOVE } else { GATHER_BELOW };
        if now - self.sample.0 < length {
            return None;
        }
        let (since, before) = std::mem::replace(&mut self.sample, (now, worked));
        let share = |nth: usize| (worked[nth] - before[nth]).div_duration_f64(now - since);
        let is_light = share(0) < limit[0] && share(1) < limit[1];
        if is_gathered {
            return (!is_light).then_some(false);
        }
        self.gathered_at = (is_light && now >= self.rests_until).then_some(now);
        self.gathered_at.map(|_| true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a minute for which a node is gathered, if its work takes so many threads' time when
    /// it is spread and when it is gathered.
    fn share_gathered(spread: f64, gathered: f64) -> f64 {
        let (mut gathering, step) = (Gathering::default(), Duration::from_millis(10));
        let (mut is_gathered, mut worked) = (false, Duration::ZERO);
        let steps = (1..=6000).filter(|&nth| {
            worked += step.mul_f64(if is_gathered { gathered } else { spread });
            let change = gathering.update(is_gathered, [worked; 2], Instant(0) + step * nth);
            is_gathered = change.unwrap_or(is_gathered);
            is_gathered
        });
        steps.count() as f64 / 6000.0
    }

    #[test]
    fn a_node_is_gathered_only_while_one_thread_has_time_to_spare() {
        assert!(share_gathered(1.0, 0.6) > 0.99);
        assert_eq!(share_gathered(2.0, 0.6), 0.0);
        assert!(share_gathered(1.0, 0.9) < 0.03);
    }
}
