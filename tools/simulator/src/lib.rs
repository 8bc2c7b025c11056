//! Deterministic simulation testing, as in FoundationDB: whole clusters of the real core run on one
//! thread from one seed.
//!
//! A seed draws a cluster, its tunings, its clients and its faults, and always gives the same run.
//! Everything from `init` to Raft and checkpoints is the code that a server runs; only the network,
//! the disks and the clocks are made up. Start with `run.rs` for the course of a run, and
//! [`Promise`] for what is checked.
//!
//! | modules | what they hold |
//! |---|---|
//! | `run`, `setup`, `features`, `campaign` | the course of a run, what its seed draws, and running many seeds |
//! | `cluster`, `machine`, `network`, `bandwidth`, `disk`, `cost` | the simulated shell and hardware, with each node's real transport |
//! | `workload`, `sessions`, `statement`, `steps` | what clients send |
//! | `fault_kinds`, `faults` | the faults that are injected, at random or one at a time |
//! | `history`, `check`, `feed_audit`, `budgets`, `pin_waits`, `wait_cycles`, `promise` | what clients saw, and whether the promises allow it |
//! | `measure` | how many round trips, messages and packets a request costs |
//! | `overload`, `disaster`, `backup`, `restore`, `standby`, `fuzz`, `scenarios` | overload, a lost majority, backups, bad input and scripted faults |

mod backup;
mod bandwidth;
mod budgets;
mod campaign;
mod check;
mod cluster;
mod cost;
mod deletions;
mod disaster;
mod disk;
mod fault_kinds;
mod faults;
mod features;
mod feed_audit;
mod fuzz;
mod history;
mod machine;
mod measure;
mod messaging;
mod network;
mod overload;
mod pin_waits;
mod promise;
mod quota;
mod restore;
mod rng;
mod run;
#[cfg(test)]
mod scenarios;
mod scripts;
mod sessions;
mod setup;
mod splits;
mod standby;
mod statement;
mod steps;
mod ties;
mod trace;
mod upgrade;
#[cfg(test)]
mod wait_cycles;
mod workload;

use std::{
    collections::BTreeMap,
    panic::{self, AssertUnwindSafe},
    time::Duration,
};

pub use campaign::{STUCK_AFTER, run_seeds};
pub use features::ORDINARY_SEEDS;
pub use fuzz::fuzz;
pub use measure::{FleetLoad, MessageCounts, RoundTripTable, count_messages, count_round_trips};
pub use overload::{Figures, Scenario, USUAL_SLOWDOWN};
pub use promise::{Promise, Verdict, Violation};
use tallyport_model::{
    coverage,
    request::{Answer, Outcome},
};
pub use trace::Narrator;

use crate::{history::Call, overload::OverloadRun, run::Run, trace::Trace};

/// How one seed went.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Report {
    pub verdict: Verdict,
    /// A hash of every message and answer, and of when it came.
    pub digest: u64,
    pub simulated: Duration,
    /// How many calls got each kind of answer.
    pub answers: BTreeMap<&'static str, u64>,
    /// How often each rare path was taken.
    pub probes: BTreeMap<&'static str, u64>,
}

impl Report {
    fn empty() -> Report {
        let (simulated, answers, probes) = Default::default();
        Report { verdict: Ok(()), digest: 0, simulated, answers, probes }
    }
}

/// The seeds that weaken a machine before each storm, and have no single faults, in rising order.
pub fn relief_seeds() -> impl Iterator<Item = u64> {
    (0..).filter(|&seed| Run::draw_setup(seed, None).1.features.relief)
}

/// Runs one seed, and tells the narrator all that happens.
pub fn simulate(seed: u64, narrator: Option<Narrator>) -> Report {
    let mut run = Run::new(seed, Trace::new(narrator));
    let verdict = catch_panic(|| run.execute());
    report(&run, verdict)
}

/// Runs one seed in which a majority is lost for good, and `tallyport recover` is run.
pub fn simulate_disaster(seed: u64, narrator: Option<Narrator>) -> Report {
    let mut run = Run::new(seed, Trace::new(narrator));
    let verdict = catch_panic(|| run.lose_a_majority());
    report(&run, verdict)
}

/// Runs one scenario of the overload check.
pub fn simulate_overload(
    scenario: Scenario,
    seed: u64,
    narrator: Option<Narrator>,
) -> (Report, Figures) {
    let mut overload = OverloadRun::new(scenario, seed, Trace::new(narrator));
    let verdict = catch_panic(|| overload.execute());
    (report(&overload.run, verdict), overload.figures)
}

fn catch_panic(execute: impl FnOnce() -> Verdict) -> Verdict {
    panic::catch_unwind(AssertUnwindSafe(execute)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        Err(Promise::NoPanic.broken(text.into()))
    })
}

fn report(run: &Run, verdict: Verdict) -> Report {
    let mut answers = BTreeMap::new();
    for call in &run.cluster.history.calls {
        *answers.entry(kind_of_answer(call)).or_default() += 1;
    }
    let replies = run.cluster.history.exchanges.iter().filter(|exchange| exchange.heard.is_some());
    answers.insert("Redis replies", replies.count() as u64);
    let digest = run.cluster.trace.digest;
    let simulated = Duration::from_nanos(run.cluster.now.0) - run.skipped;
    Report { verdict, digest, simulated, answers, probes: coverage::take() }
}

fn kind_of_answer(call: &Call) -> &'static str {
    match call.answer() {
        Some(Answer::Snapshot { .. }) => "snapshot",
        Some(Answer::Final(Outcome::Committed { .. })) => "committed",
        Some(Answer::Final(Outcome::Aborted(_) | Outcome::Stopped(_))) => "aborted",
        Some(Answer::Expired) => "expired",
        Some(Answer::Pinned(_)) => "pinned",
        Some(Answer::SnapshotLost) => "snapshot lost",
        Some(Answer::Control(_)) => "reports",
        Some(Answer::IdReused) => "ID reused",
        Some(Answer::NoOutcome) => "no outcome",
        Some(Answer::History(_)) => "history",
        Some(Answer::Outages(_)) => "outages",
        Some(Answer::Unavailable) => "unavailable",
        Some(Answer::DiskFull) => "disk full",
        Some(Answer::Overloaded) => "overloaded",
        Some(Answer::Unknown) => "unknown",
        Some(Answer::Outdated) => "outdated",
        Some(Answer::KeyScan(_)) => "survey",
        None if call.expiry.is_some() => "expiry",
        None => "node died",
    }
}
