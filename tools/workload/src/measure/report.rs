//! A run's figures and its verdict. The JSON carries the whole run, so that several can be merged.

mod overload;
mod text;

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::{
    Second, Usage,
    second::{Counts, Latencies, Moments},
};
use crate::{
    args::{Name, Surge},
    say,
};
use overload::{Bystanders, Persistent, Refusals, SurgeReport};

const FAILED_SHARE_MAX: f64 = 0.001;
/// Beyond either of these, it was the generator that set the pace, and the run is void.
const LATE_SHARE_MAX: f64 = 0.01;
const BUSY_SHARE_MAX: f32 = 0.9;
/// How many times the bare round trip's p99 a request may take, across machines.
const TRANSACTION_ROUND_TRIPS: f64 = 3.0;
const READ_ROUND_TRIPS: f64 = 2.0;
const WINDOW_SECONDS: usize = 10;

#[derive(Serialize, Deserialize)]
pub struct Run {
    pub workload: Name,
    /// How each generator spread its requests.
    pub setups: Vec<String>,
    /// The Unix time of the first measured second.
    pub started_at: u64,
    pub offered_per_second: Option<u32>,
    pub surge: Option<Surge>,
    pub workers: Option<usize>,
    pub budget: Budget,
    /// Requests are tallied in the second in which they ended.
    pub seconds: Vec<Second>,
    /// Those that ended after the last second count towards latency and failures, but not the rate.
    pub stragglers: Second,
    /// All that the bystanders saw, if the workload has any. No other figure includes them.
    pub bystanders: Option<Second>,
    /// The bare network's round trips, if they were timed.
    pub round_trips: Option<Latencies>,
    pub servers: Option<Usage>,
    pub generators: Option<Usage>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Budget {
    pub transaction_p99_ms: f64,
    pub read_p99_ms: f64,
}

impl Budget {
    /// Where the network's own tail is long, a fixed budget would measure the network.
    fn allowing_for(self, round_trips: Option<&Latencies>) -> Budget {
        let bare_p99_ms = round_trips.map_or(0.0, |round_trips| round_trips.ms(0.99));
        Budget {
            transaction_p99_ms: self.transaction_p99_ms.max(TRANSACTION_ROUND_TRIPS * bare_p99_ms),
            read_p99_ms: self.read_p99_ms.max(READ_ROUND_TRIPS * bare_p99_ms),
        }
    }
}

#[derive(Serialize)]
struct Report<'a> {
    workload: Name,
    within_budget: bool,
    /// The verdict without any allowance for the network.
    within_fixed_budget: bool,
    /// The budget with that allowance.
    budget: Budget,
    round_trip_ms: Option<Spread>,
    void: bool,
    verdict: String,
    committed_per_second: f64,
    reads_per_second: f64,
    transaction_ms: Spread,
    read_ms: Spread,
    #[serde(flatten)]
    counts: Counts,
    first_error: Option<String>,
    overloaded: Refusals,
    persistent: Option<Persistent>,
    surge: Option<SurgeReport>,
    bystanders: Option<Bystanders>,
    worst_window: Window,
    longest_gap_ms: u64,
    longest_hot_key_gap_ms: u64,
    servers: Option<Cost>,
    generator_cores: Option<f64>,
    timeline: Vec<TimelinePoint>,
    run: &'a Run,
}

#[derive(Serialize)]
struct Spread {
    p50: f64,
    p99: f64,
    max: f64,
}

/// The worst of each figure over any 10 consecutive seconds.
#[derive(Serialize)]
struct Window {
    committed_per_second: f64,
    transaction_p99_ms: f64,
    read_p99_ms: f64,
}

/// One second's figures, for plots.
#[derive(Serialize)]
struct TimelinePoint {
    committed: u64,
    failures: u64,
    transaction_ms: Spread,
    read_ms: Spread,
}

#[derive(Serialize)]
struct Cost {
    cores: f64,
    cpu_us_per_commit: f64,
    resident_bytes: u64,
    written_bytes_per_commit: f64,
}

/// Lines up the seconds of several generators' results, and adds them.
pub fn merge(paths: &[PathBuf]) -> Result<Run> {
    #[derive(Deserialize)]
    struct Saved {
        run: Run,
    }
    let read = |path: &PathBuf| -> Result<Run> {
        Ok(serde_json::from_slice::<Saved>(&std::fs::read(path)?)?.run)
    };
    let runs = paths.iter().map(|path| {
        read(path).with_context(|| format!("{} is not from `workload run --json`", path.display()))
    });
    let mut runs = runs.collect::<Result<Vec<Run>>>()?;
    runs.sort_by_key(|run| run.started_at);
    let mut runs = runs.into_iter();
    let first = runs.next().context("name the results to merge")?;
    runs.try_fold(first, Run::join)
}

impl Run {
    /// Prints the report, and fails if any answer was wrong.
    pub fn publish(&self, json: bool) -> Result<()> {
        let report = self.report();
        if json {
            say(serde_json::to_string(&report)?);
        } else {
            say(&report);
        }
        if report.counts.wrong_answers > 0 {
            bail!("{}", report.verdict);
        }
        Ok(())
    }

    pub fn publish_timeline(&self, step: usize) {
        say("second  committed/s   p99 ms  read p50  read p99  failures");
        for (nth, seconds) in self.seconds.chunks(step).enumerate() {
            let Second { counts, transactions, reads, .. } = Second::sum(seconds);
            say(format_args!(
                "{:6} {:12} {:8.1} {:9.1} {:9.1} {:9}",
                nth * step,
                counts.committed / seconds.len() as u64,
                transactions.ms(0.99),
                reads.ms(0.5),
                reads.ms(0.99),
                counts.failures()
            ));
        }
    }

    fn join(mut self, later: Run) -> Result<Run> {
        let offset = (later.started_at - self.started_at) as usize;
        ensure!(self.workload == later.workload, "these results are of different workloads");
        ensure!(
            offset < self.seconds.len(),
            "these runs did not overlap; give them one --start-at"
        );
        self.seconds
            .resize_with(self.seconds.len().max(offset + later.seconds.len()), Second::default);
        for (ours, theirs) in self.seconds[offset..].iter_mut().zip(&later.seconds) {
            ours.absorb(theirs);
        }
        self.stragglers.absorb(&later.stragglers);
        if let Some(theirs) = &later.bystanders {
            self.bystanders.get_or_insert_default().absorb(theirs);
        }
        if let Some(theirs) = &later.round_trips {
            self.round_trips.get_or_insert_default().absorb(theirs);
        }
        self.surge = match (self.surge, later.surge) {
            (None, None) => None,
            (Some(a), Some(b)) if (a.start, a.length) == (b.start + offset as u32, b.length) => {
                Some(Surge { rate: a.rate + b.rate, ..a })
            }
            _ => bail!("these runs did not surge together; give them one --start-at and --surge"),
        };
        self.setups.extend(later.setups);
        self.offered_per_second =
            self.offered_per_second.zip(later.offered_per_second).map(|(a, b)| a + b);
        self.workers = self.workers.zip(later.workers).map(|(a, b)| a + b);
        self.generators = self.generators.zip(later.generators).map(|(a, b)| a.plus(b));
        // Generators can only watch servers on their own machine, so these would be the same ones.
        self.servers = self.servers.or(later.servers);
        Ok(self)
    }

    fn report(&self) -> Report<'_> {
        let duration = self.seconds.len() as f64;
        let mut all = Second::sum(&self.seconds);
        let (commits, reads) = (all.counts.committed as f64, all.counts.reads as f64);
        all.absorb(&self.stragglers);
        let budget = self.budget.allowing_for(self.round_trips.as_ref());
        let (void, excess) = (self.reason_to_void(&all), excess_over(budget, &all));
        Report {
            workload: self.workload,
            within_budget: void.is_none() && excess.is_none(),
            within_fixed_budget: void.is_none() && excess_over(self.budget, &all).is_none(),
            budget,
            round_trip_ms: self.round_trips.as_ref().map(Spread::of),
            void: void.is_some(),
            verdict: match (void, excess) {
                (Some(reason), _) => format!("VOID: {reason}"),
                (None, Some(excess)) => format!("over budget: {excess}"),
                (None, None) => "within budget".into(),
            },
            committed_per_second: commits / duration,
            reads_per_second: reads / duration,
            transaction_ms: Spread::of(&all.transactions),
            read_ms: Spread::of(&all.reads),
            counts: all.counts,
            overloaded: Refusals::of(&all),
            persistent: Persistent::of(&all),
            surge: self.surge.map(|surge| SurgeReport::new(self, surge)),
            bystanders: self.bystanders.as_ref().map(Bystanders::of),
            first_error: all.first_error,
            worst_window: self.worst_window(),
            longest_gap_ms: Moments::longest_gap_ms(
                self.seconds.iter().map(|second| &second.commits),
            ),
            longest_hot_key_gap_ms: Moments::longest_gap_ms(
                self.seconds.iter().map(|second| &second.hot_commits),
            ),
            servers: self.servers.map(|usage| Cost {
                cores: usage.cpu_seconds / duration,
                cpu_us_per_commit: usage.cpu_seconds * 1e6 / commits,
                resident_bytes: usage.resident_bytes,
                written_bytes_per_commit: usage.written_bytes as f64 / commits,
            }),
            generator_cores: self.generators.map(|usage| usage.cpu_seconds / duration),
            timeline: self.seconds.iter().map(TimelinePoint::of).collect(),
            run: self,
        }
    }

    fn reason_to_void(&self, all: &Second) -> Option<String> {
        if let Some(first) = &all.first_wrong_answer {
            return Some(format!("{} wrong answers, such as: {first}", all.counts.wrong_answers));
        }
        let late = share(all.counts.late, all.counts.requests);
        let busy = self.seconds.iter().map(|second| second.busiest).sum::<f32>()
            / self.seconds.len() as f32;
        (late > LATE_SHARE_MAX || busy > BUSY_SHARE_MAX).then(|| {
            let (late, busy) = (late * 100.0, busy * 100.0);
            format!("the generator fell behind ({late:.1}% late, {busy:.0}% busy); give it more cores or --threads")
        })
    }

    fn worst_window(&self) -> Window {
        let length = WINDOW_SECONDS.min(self.seconds.len());
        let mut worst =
            Window { committed_per_second: f64::MAX, transaction_p99_ms: 0.0, read_p99_ms: 0.0 };
        for window in self.seconds.windows(length).map(Second::sum) {
            let rate = window.counts.committed as f64 / length as f64;
            worst.committed_per_second = worst.committed_per_second.min(rate);
            worst.transaction_p99_ms = worst.transaction_p99_ms.max(window.transactions.ms(0.99));
            worst.read_p99_ms = worst.read_p99_ms.max(window.reads.ms(0.99));
        }
        worst
    }
}

fn excess_over(budget: Budget, all: &Second) -> Option<String> {
    let limits = [
        ("transaction p99", all.transactions.ms(0.99), budget.transaction_p99_ms, " ms"),
        ("read p99", all.reads.ms(0.99), budget.read_p99_ms, " ms"),
        (
            "failures",
            100.0 * share(all.counts.failures(), all.counts.requests),
            100.0 * FAILED_SHARE_MAX,
            "%",
        ),
    ];
    let excesses: Vec<String> = (limits.iter().filter(|(_, figure, limit, _)| figure > limit))
        .map(|(what, figure, limit, unit)| format!("{what} {figure:.1}{unit} > {limit:.1}{unit}"))
        .collect();
    (!excesses.is_empty()).then(|| excesses.join(", "))
}

fn share(part: u64, whole: u64) -> f64 {
    part as f64 / whole.max(1) as f64
}

impl TimelinePoint {
    fn of(second: &Second) -> TimelinePoint {
        TimelinePoint {
            committed: second.counts.committed,
            failures: second.counts.failures(),
            transaction_ms: Spread::of(&second.transactions),
            read_ms: Spread::of(&second.reads),
        }
    }
}

impl Spread {
    fn of(latencies: &Latencies) -> Spread {
        Spread { p50: latencies.ms(0.5), p99: latencies.ms(0.99), max: latencies.ms(1.0) }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::wire::Kind;

    /// A run in which each second has 100 commits of the given latency, all at the given millisecond.
    fn run(started_at: u64, latencies_ms: &[u64], commit_at_ms: u64) -> Run {
        let second = |&latency| {
            let mut second = Second::default();
            for _ in 0..100 {
                second.counts.requests += 1;
                second.note_commit(Duration::from_millis(commit_at_ms), false);
                second.note_latency(Kind::Write, Duration::from_millis(latency), true);
            }
            second
        };
        Run {
            workload: Name::Peak,
            setups: Vec::new(),
            started_at,
            offered_per_second: Some(100),
            surge: None,
            bystanders: None,
            workers: None,
            budget: Budget { transaction_p99_ms: 25.0, read_p99_ms: 5.0 },
            seconds: latencies_ms.iter().map(second).collect(),
            stragglers: Second::default(),
            round_trips: None,
            servers: None,
            generators: None,
        }
    }

    #[test]
    fn merged_runs_pool_their_histograms_and_fill_each_others_gaps() {
        let (quick, slow) = (run(50, &[2, 2], 0), run(50, &[2, 80], 500));
        assert!(quick.report().within_budget);
        assert_eq!(quick.report().longest_gap_ms, 999);

        let slow = serde_json::from_str(&serde_json::to_string(&slow).unwrap()).unwrap();
        let both = quick.join(slow).unwrap();
        let report = both.report();
        assert_eq!((report.committed_per_second, report.longest_gap_ms), (200.0, 499));
        assert!((2.0..2.1).contains(&report.transaction_ms.p50));
        assert!((80.0..81.0).contains(&report.transaction_ms.p99));
        assert!(!report.within_budget);
        assert!(both.join(run(52, &[2], 0)).is_err(), "these did not overlap");
    }

    #[test]
    fn one_bad_second_shows_in_the_worst_window_when_the_whole_run_hides_it() {
        let mut latencies = [2; 200];
        latencies[70] = 300;
        let run = run(0, &latencies, 0);
        assert!(run.report().within_budget);
        assert!(run.report().worst_window.transaction_p99_ms >= 300.0);
    }

    #[test]
    fn recovery_is_the_first_of_two_good_seconds_and_silence_is_not_good() {
        let recovery = |run: &mut Run| {
            run.surge = Some(Surge { rate: 500, start: 1, length: 1 });
            run.report().surge.unwrap().recovery_seconds
        };
        assert_eq!(recovery(&mut run(0, &[2, 900, 2, 2], 0)), Some(0));
        assert_eq!(recovery(&mut run(0, &[2, 900, 80, 2, 80, 2, 2], 0)), Some(3));
        assert_eq!(recovery(&mut run(0, &[2, 900, 80, 80, 2], 0)), None);

        let mut silent = run(0, &[2, 900, 2, 2], 0);
        for second in &mut silent.seconds[2..] {
            *second = Second::default();
            second.counts.requests = 100;
        }
        assert_eq!(recovery(&mut silent), None);
    }

    #[test]
    fn a_slow_network_widens_the_budget_and_a_quick_one_never_narrows_it() {
        let verdicts = |latency_ms, bare_ms| {
            let (mut run, mut round_trips) = (run(0, &[latency_ms], 0), Latencies::default());
            round_trips.record(Duration::from_millis(bare_ms));
            run.round_trips = Some(round_trips);
            (run.report().within_budget, run.report().within_fixed_budget)
        };
        assert_eq!(verdicts(20, 1), (true, true));
        assert_eq!(verdicts(58, 20), (true, false));
        assert_eq!(verdicts(62, 20), (false, false));
    }

    #[test]
    fn a_late_generator_or_a_wrong_answer_voids_the_run() {
        let mut late = run(0, &[2], 0);
        late.seconds[0].counts.late = 2;
        assert!(late.report().void && !late.report().within_budget);

        let mut wrong = run(0, &[2], 0);
        wrong.stragglers.note_wrong_answer("half a trade".into());
        assert!(wrong.report().void && wrong.publish(true).is_err());
    }
}
