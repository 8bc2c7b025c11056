//! The parts of a report that say how the cluster bore more than it could do.

use std::fmt;

use serde::Serialize;

use super::{Run, Second, Spread, Surge, excess_over, share};

/// The cluster has recovered when this many seconds in a row are within budget.
const RECOVERED_SECONDS: usize = 2;
/// A second in which few requests were answered is not within budget, however quick those were.
const ANSWERED_SHARE_MIN: f64 = 0.9;

#[derive(Serialize)]
pub struct SurgeReport {
    offered_per_second: u32,
    committed_per_second: f64,
    /// Transactions with a final answer, which may be a failed guard.
    goodput_per_second: f64,
    worst_second_goodput: u64,
    reads_per_second: f64,
    /// Transactions and reads that were answered, as a share of those that arrived.
    answered_share: f64,
    /// The share that the generator dropped because no connection could take them.
    unsent_share: f64,
    transaction_ms: Spread,
    read_ms: Spread,
    /// Whole seconds from the end of the surge until requests were within budget, if they ever were.
    pub recovery_seconds: Option<usize>,
}

/// The `OVERLOADED` replies.
#[derive(Serialize)]
pub struct Refusals {
    pub replies: u64,
    ms: Spread,
}

/// The requests that were resent until they were served.
#[derive(Serialize)]
pub struct Persistent {
    requests: u64,
    unserved: u64,
    ms: Spread,
}

#[derive(Serialize)]
pub struct Bystanders {
    requests: u64,
    failures: u64,
    transaction_ms: Spread,
    read_ms: Spread,
}

impl SurgeReport {
    pub fn new(run: &Run, surge: Surge) -> SurgeReport {
        let (before_end, after) = run.seconds.split_at(surge.end() as usize);
        let during = &before_end[surge.start as usize..];
        let Second { counts, transactions, reads, .. } = Second::sum(during);
        let per_second = |count: u64| count as f64 / f64::from(surge.length);
        let goodput = |second: &Second| second.counts.committed + second.counts.aborted;
        let is_good = |second: &Second| {
            let answered = share(second.counts.answered(), second.counts.requests);
            excess_over(run.budget.allowing_for(run.round_trips.as_ref()), second).is_none()
                && answered >= ANSWERED_SHARE_MIN
        };
        SurgeReport {
            offered_per_second: surge.rate,
            committed_per_second: per_second(counts.committed),
            goodput_per_second: per_second(counts.committed + counts.aborted),
            worst_second_goodput: during.iter().map(goodput).min().unwrap_or(0),
            reads_per_second: per_second(counts.reads),
            answered_share: share(counts.answered(), counts.requests),
            unsent_share: share(counts.unsent, counts.requests),
            transaction_ms: Spread::of(&transactions),
            read_ms: Spread::of(&reads),
            recovery_seconds: (after.windows(RECOVERED_SECONDS))
                .position(|seconds| seconds.iter().all(is_good)),
        }
    }
}

impl Refusals {
    pub fn of(all: &Second) -> Refusals {
        Refusals { replies: all.refusals.count(), ms: Spread::of(&all.refusals) }
    }
}

impl Persistent {
    pub fn of(all: &Second) -> Option<Persistent> {
        let (requests, unserved) = (all.persistent.count(), all.counts.persistent_unserved);
        (requests > 0).then(|| Persistent { requests, unserved, ms: Spread::of(&all.persistent) })
    }
}

impl Bystanders {
    pub fn of(all: &Second) -> Bystanders {
        Bystanders {
            requests: all.counts.requests,
            failures: all.counts.failures(),
            transaction_ms: Spread::of(&all.transactions),
            read_ms: Spread::of(&all.reads),
        }
    }
}

impl fmt::Display for SurgeReport {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            f,
            "surge         {} offered, {:.0} committed and {:.0} reads a second; {:.0}% answered, {:.0}% unsent",
            self.offered_per_second,
            self.committed_per_second,
            self.reads_per_second,
            self.answered_share * 100.0,
            self.unsent_share * 100.0
        )?;
        let (goodput, worst) = (self.goodput_per_second, self.worst_second_goodput);
        let latency = &self.transaction_ms;
        writeln!(f, "goodput       {goodput:.0} a second, {worst} in the worst; {latency}")?;
        match self.recovery_seconds {
            Some(seconds) => write!(f, "recovery      within budget {seconds} s after the surge"),
            None => write!(f, "recovery      NOT within budget by the end of the run"),
        }
    }
}

impl fmt::Display for Refusals {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "OVERLOADED    {} replies; {}", self.replies, self.ms)
    }
}

impl fmt::Display for Persistent {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Persistent { requests, unserved, ms } = self;
        write!(f, "persistent    {requests} requests, {unserved} never served; {ms}")
    }
}

impl fmt::Display for Bystanders {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Bystanders { requests, failures, transaction_ms, read_ms } = self;
        write!(
            f,
            "bystanders    {requests} requests, {failures} failed; transactions {transaction_ms}; reads {read_ms}"
        )
    }
}
