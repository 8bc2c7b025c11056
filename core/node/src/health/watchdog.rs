//! A progress watchdog, which notices that a leader is asked to commit and does not.
//!
//! The watchdog knows nothing of what can go wrong. A few times a second it compares a leader's
//! counters with their last values, so it adds no work to a request and writes nothing to an idle
//! shard. A leader with nothing to do is not stalled, and neither is one that finishes anything at
//! all, however much more is waiting.

use std::time::Duration;

use tallyport_model::Instant;

use crate::limits::watchdog::DEMAND_TTL;

/// A leader's counters and queues at one moment.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Sample {
    pub commit_index: u64,
    /// Some entry is uncommitted, or has yet to be proposed.
    pub has_uncommitted: bool,
    /// Writes that were evaluated, whether or not their guards held.
    pub evaluated_writes: u64,
    pub shed_writes: u64,
    pub has_parked_writes: bool,
}

/// The two phases of a commit. A refusal is logged too, so an advancing log alone proves nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum CommitPhase {
    Evaluate,
    Replicate,
}

/// Lasts for one leadership.
#[derive(Default)]
pub(crate) struct Watchdog {
    last: Sample,
    evaluate: UnmetDemand,
    replicate: UnmetDemand,
}

/// The first and the last time that a phase was seen to have work, since it last finished any.
#[derive(Default)]
struct UnmetDemand(Option<(Instant, Instant)>);

impl Watchdog {
    pub fn observe(&mut self, sample: Sample, now: Instant) {
        let last = std::mem::replace(&mut self.last, sample);
        self.replicate.observe(
            sample.has_uncommitted,
            sample.commit_index > last.commit_index,
            now,
        );
        self.evaluate.observe(
            sample.has_parked_writes || sample.shed_writes > last.shed_writes,
            sample.evaluated_writes > last.evaluated_writes,
            now,
        );
    }

    /// The phase that has had work for `timeout` and finished none. A stalled log stops evaluation
    /// too, so the log comes first.
    pub fn stalled_phase(&self, timeout: Duration) -> Option<CommitPhase> {
        let phases =
            [(CommitPhase::Replicate, &self.replicate), (CommitPhase::Evaluate, &self.evaluate)];
        phases.into_iter().find(|(_, demand)| demand.length() >= timeout).map(|(phase, _)| phase)
    }
}

impl UnmetDemand {
    fn observe(&mut self, has_work: bool, has_advanced: bool, now: Instant) {
        self.0.take_if(|(_, last)| has_advanced || now - *last > DEMAND_TTL);
        if has_work {
            self.0 = Some((self.0.map_or(now, |(first, _)| first), now));
        }
    }

    fn length(&self) -> Duration {
        self.0.map_or(Duration::ZERO, |(first, last)| last - first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the watchdog says after ten seconds, given the sample for each quarter of a second.
    fn verdict(sample: impl Fn(u64) -> Sample) -> Option<CommitPhase> {
        let mut watchdog = Watchdog::default();
        (0..40).for_each(|nth| watchdog.observe(sample(nth), Instant(nth * 250_000_000)));
        watchdog.stalled_phase(Duration::from_secs(2))
    }

    #[test]
    fn an_idle_leader_and_an_overloaded_one_are_not_stalled() {
        assert_eq!(verdict(|_| Sample::default()), None);
        let overloaded = |nth| Sample {
            commit_index: nth / 6,
            has_uncommitted: true,
            evaluated_writes: nth / 6,
            shed_writes: 1000 * nth,
            has_parked_writes: true,
        };
        assert_eq!(verdict(overloaded), None);
    }

    #[test]
    fn one_entry_that_never_commits_is_a_stall() {
        let stuck = |_| Sample { has_uncommitted: true, ..Sample::default() };
        assert_eq!(verdict(stuck), Some(CommitPhase::Replicate));
    }

    #[test]
    fn a_log_that_holds_only_refusals_is_a_stall_until_clients_stop_asking() {
        let refusing_until = |end: u64| {
            move |nth: u64| {
                let count = nth.min(end) / 4;
                Sample { commit_index: count, shed_writes: count, ..Sample::default() }
            }
        };
        assert_eq!(verdict(refusing_until(32)), Some(CommitPhase::Evaluate));
        assert_eq!(verdict(refusing_until(16)), None);
    }
}
