//! Runs many seeds on several threads, and notices a seed that never ends.
//!
//! A loop that never ends inside a turn takes no simulated time, so only a real clock can see it.

use std::{
    cell::RefCell,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use crate::{Promise, Report};

/// No turn comes near this in real time, even in an unoptimised build on a busy machine.
pub const STUCK_AFTER: Duration = Duration::from_secs(30);
/// A thread is stuck once it has made no progress in this many checks in a row. They are counted,
/// and not timed, so that a computer that was suspended fails no seed.
const CHECKS: u32 = 10;

#[derive(Default)]
struct Progress {
    seed: AtomicU64,
    heartbeats: AtomicU64,
}

thread_local! {
    static PROGRESS: RefCell<Arc<Progress>> = RefCell::default();
}

/// Notes that this thread's run is getting on.
pub(crate) fn heartbeat() {
    PROGRESS.with_borrow(|it| it.heartbeats.store(it.heartbeats.load(Relaxed) + 1, Relaxed));
}

struct Runner {
    thread: thread::JoinHandle<()>,
    progress: Arc<Progress>,
    heartbeats: u64,
    silent_checks: u32,
}

impl Runner {
    fn is_stuck(&mut self) -> bool {
        let before =
            std::mem::replace(&mut self.heartbeats, self.progress.heartbeats.load(Relaxed));
        self.silent_checks = if before == self.heartbeats { self.silent_checks + 1 } else { 0 };
        self.silent_checks >= CHECKS
    }
}

/// Runs the seeds on `jobs` threads, and hands each one's report to `take` on this thread.
///
/// A seed that makes no progress for `stuck_after` fails. Its thread cannot be stopped, so it is left
/// spinning and is not replaced, and the campaign ends early if every thread is lost in that way.
#[expect(clippy::disallowed_methods, reason = "no run sees this clock, which only watches them")]
pub fn run_seeds(
    seeds: Range<u64>,
    jobs: usize,
    stuck_after: Duration,
    simulate: impl Fn(u64) -> Report + Clone + Send + 'static,
    mut take: impl FnMut(u64, Report),
) {
    let (next, (sender, reports)) = (Arc::new(AtomicU64::new(seeds.start)), mpsc::channel());
    let start = |_| {
        let progress = Arc::new(Progress::default());
        let (own, next, sender) = (progress.clone(), next.clone(), sender.clone());
        let simulate = simulate.clone();
        let thread = thread::spawn(move || {
            PROGRESS.set(own.clone());
            let claim = || Some(next.fetch_add(1, Relaxed)).filter(|&seed| seed < seeds.end);
            for seed in std::iter::from_fn(claim) {
                own.seed.store(seed, Relaxed);
                heartbeat();
                if sender.send((seed, simulate(seed))).is_err() {
                    return;
                }
            }
        });
        Runner { thread, progress, heartbeats: 0, silent_checks: 0 }
    };
    let mut runners: Vec<_> = (0..jobs).map(start).collect();
    drop(sender);
    let (interval, mut checked) = (stuck_after / CHECKS, Instant::now());
    while !runners.is_empty() {
        match reports.recv_timeout(interval) {
            Ok((seed, report)) => take(seed, report),
            Err(RecvTimeoutError::Disconnected) => break,
            Err(RecvTimeoutError::Timeout) => {}
        }
        if checked.elapsed() >= interval {
            checked = Instant::now();
            runners.retain(|runner| !runner.thread.is_finished());
            for stuck in runners.extract_if(.., Runner::is_stuck) {
                let detail = format!("a turn has not ended in {stuck_after:?} of real time");
                let verdict = Err(Promise::TurnsEnd.broken(detail));
                take(stuck.progress.seed.load(Relaxed), Report { verdict, ..Report::empty() });
            }
        }
    }
    reports.try_iter().for_each(|(seed, report)| take(seed, report));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_that_never_ends_fails_and_the_others_run() {
        let simulate = |seed| {
            if seed == 3 {
                loop {
                    thread::park();
                }
            }
            Report::empty()
        };
        let mut verdicts = Vec::new();
        run_seeds(0..6, 2, Duration::from_secs(2), simulate, |seed, report| {
            verdicts.push((seed, report.verdict.err().map(|violation| violation.promise)));
        });
        verdicts.sort();
        let expected = (0..6).map(|seed| (seed, (seed == 3).then_some(Promise::TurnsEnd)));
        assert_eq!(verdicts, Vec::from_iter(expected));
    }
}
