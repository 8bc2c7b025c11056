//! The tally of one second. Tallies add up exactly, across threads, generators and time.

use std::{fmt, time::Duration};

use base64::prelude::{BASE64_STANDARD, Engine};
use hdrhistogram::{
    Histogram,
    serialization::{Deserializer, Serializer, V2DeflateSerializer},
};
use serde::{Deserialize, Serialize};

use crate::wire::Kind;

const SLOW: Duration = Duration::from_secs(2);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Second {
    pub counts: Counts,
    pub transactions: Latencies,
    pub reads: Latencies,
    /// Of every `OVERLOADED` reply, from when the copy that it answers was sent.
    #[serde(default)]
    pub refusals: Latencies,
    /// Of the requests that are resent until they are served.
    #[serde(default)]
    pub persistent: Latencies,
    pub commits: Moments,
    /// When the most popular key was written, or said to be sold out.
    pub hot_commits: Moments,
    /// The share of the second for which the busiest generator thread was working.
    pub busiest: f32,
    pub first_error: Option<String>,
    pub first_wrong_answer: Option<String>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Counts {
    /// Transactions and reads that arrived.
    pub requests: u64,
    /// Arrivals that the generator was slow to notice.
    pub late: u64,
    pub committed: u64,
    /// Transactions that ended in a failed guard, "sold out" among them.
    pub aborted: u64,
    pub reads: u64,
    pub resends: u64,
    /// Transactions that started again because what they had read was stale.
    pub conflicts: u64,
    pub errors: u64,
    pub gave_up: u64,
    /// Requests that were dropped because they were answered `OVERLOADED`.
    pub refused: u64,
    /// Requests that were dropped because no connection could take them in time.
    pub unsent: u64,
    /// Persistent requests that were never served. They count as errors or as given up too.
    pub persistent_unserved: u64,
    /// Requests that were answered, but after more than 2 seconds.
    pub slow: u64,
    pub wrong_answers: u64,
}

impl Counts {
    pub fn failures(&self) -> u64 {
        self.errors + self.gave_up + self.refused + self.unsent + self.slow
    }

    /// Requests that got a final answer.
    pub fn answered(&self) -> u64 {
        self.committed + self.aborted + self.reads
    }
}

impl Second {
    pub fn note_commit(&mut self, into_second: Duration, hot: bool) {
        self.counts.committed += 1;
        self.commits.mark(into_second);
        if hot {
            self.hot_commits.mark(into_second);
        }
    }

    pub fn note_sold_out(&mut self, into_second: Duration, hot: bool) {
        self.counts.aborted += 1;
        if hot {
            self.hot_commits.mark(into_second);
        }
    }

    pub fn note_latency(&mut self, kind: Kind, latency: Duration, answered: bool) {
        self.counts.slow += u64::from(answered && latency > SLOW);
        let latencies = if kind == Kind::Read { &mut self.reads } else { &mut self.transactions };
        latencies.record(latency);
    }

    pub fn note_refusal(&mut self, latency: Duration) {
        self.refusals.record(latency);
    }

    pub fn note_persistent(&mut self, latency: Duration, answered: bool) {
        self.counts.persistent_unserved += u64::from(!answered);
        self.persistent.record(latency);
    }

    pub fn note_error(&mut self, line: &[u8]) {
        self.counts.errors += 1;
        self.first_error.get_or_insert_with(|| line.escape_ascii().to_string());
    }

    pub fn note_wrong_answer(&mut self, complaint: String) {
        self.counts.wrong_answers += 1;
        self.first_wrong_answer.get_or_insert(complaint);
    }

    pub fn note_busy(&mut self, busy: Duration) {
        self.busiest = busy.as_secs_f32();
    }

    pub fn absorb(&mut self, other: &Second) {
        let (sum, more) = (&mut self.counts, other.counts);
        sum.requests += more.requests;
        sum.late += more.late;
        sum.committed += more.committed;
        sum.aborted += more.aborted;
        sum.reads += more.reads;
        sum.resends += more.resends;
        sum.conflicts += more.conflicts;
        sum.errors += more.errors;
        sum.gave_up += more.gave_up;
        sum.refused += more.refused;
        sum.unsent += more.unsent;
        sum.persistent_unserved += more.persistent_unserved;
        sum.slow += more.slow;
        self.transactions.absorb(&other.transactions);
        self.reads.absorb(&other.reads);
        self.refusals.absorb(&other.refusals);
        self.persistent.absorb(&other.persistent);
        self.commits.absorb(&other.commits);
        self.hot_commits.absorb(&other.hot_commits);
        self.busiest = self.busiest.max(other.busiest);
        self.first_error = self.first_error.take().or_else(|| other.first_error.clone());
        self.absorb_wrong_answers(other);
    }

    pub fn absorb_wrong_answers(&mut self, other: &Second) {
        self.counts.wrong_answers += other.counts.wrong_answers;
        self.first_wrong_answer =
            self.first_wrong_answer.take().or_else(|| other.first_wrong_answer.clone());
    }

    pub fn sum<'a>(seconds: impl IntoIterator<Item = &'a Second>) -> Second {
        let mut sum = Second::default();
        seconds.into_iter().for_each(|second| sum.absorb(second));
        sum
    }
}

impl fmt::Display for Second {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let counts = self.counts;
        let (p50, p99) = (self.transactions.ms(0.5), self.transactions.ms(0.99));
        write!(f, "{:>7} committed, p50 {p50:5.1} p99 {p99:6.1} ms", counts.committed)?;
        if counts.reads > 0 {
            write!(f, " | {:>7} reads, p99 {:6.1} ms", counts.reads, self.reads.ms(0.99))?;
        }
        let notable = [
            (counts.aborted, "aborted"),
            (counts.resends, "resent"),
            (counts.refused, "refused"),
            (counts.unsent, "unsent"),
            (counts.errors, "errors"),
            (counts.gave_up, "given up"),
            (counts.wrong_answers, "WRONG"),
        ];
        let mut notable = notable.iter().filter(|(count, _)| *count > 0);
        notable.try_for_each(|(count, what)| write!(f, " | {count} {what}"))
    }
}

/// Microseconds, to within 1%. In JSON it is HdrHistogram's usual compressed form.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Latencies(Histogram<u32>);

impl Latencies {
    pub fn ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_micros() as u64).expect("the histogram grows");
    }

    pub fn absorb(&mut self, other: &Latencies) {
        self.0.add(&other.0).expect("the histogram grows");
    }
}

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies(Histogram::new(2).expect("a valid precision"))
    }
}

impl From<Latencies> for String {
    fn from(latencies: Latencies) -> String {
        let mut bytes = Vec::new();
        V2DeflateSerializer::new().serialize(&latencies.0, &mut bytes).expect("writes to memory");
        BASE64_STANDARD.encode(bytes)
    }
}

impl TryFrom<String> for Latencies {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Latencies> {
        let mut histogram =
            Deserializer::new().deserialize(&mut &BASE64_STANDARD.decode(text)?[..])?;
        histogram.auto(true);
        Ok(Latencies(histogram))
    }
}

/// The milliseconds of a second in which something happened, a bit for each.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Moments([u32; 32]);

impl Moments {
    /// The most milliseconds in a row, over consecutive seconds, in which nothing happened.
    pub fn longest_gap_ms<'a>(seconds: impl Iterator<Item = &'a Moments>) -> u64 {
        let marks =
            seconds.flat_map(|second| (0..1000).map(|ms| second.0[ms / 32] >> (ms % 32) & 1));
        let gaps = marks.scan(0, |gap, mark| {
            *gap = if mark == 1 { 0 } else { *gap + 1 };
            Some(*gap)
        });
        gaps.max().unwrap_or(0)
    }

    fn mark(&mut self, into_second: Duration) {
        let ms = into_second.as_millis().min(999) as usize;
        self.0[ms / 32] |= 1 << (ms % 32);
    }

    fn absorb(&mut self, other: &Moments) {
        self.0.iter_mut().zip(other.0).for_each(|(ours, theirs)| *ours |= theirs);
    }
}
