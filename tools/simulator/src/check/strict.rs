//! Strict serializability: no cycle may run through conflicts and real time.
//!
//! The replay has shown that timestamp order explains every answer, so it also says which way each
//! conflict points. Timestamps need not follow real time, though, if another order would do as well.
//! There is none just when these edges close a cycle:
//!
//! - from each commit or snapshot to the later ones that conflict with it on some key or field, and
//! - from each to all that were sent after it was answered, [if clocks agreed](Call::follows).
//!
//! That excuse must not hide a cluster that drives its own clocks apart, so [`ClockLeaps`] limits it.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_model::{Blob, Timestamp, step::Step};

use crate::{
    campaign::heartbeat,
    history::{Call, History},
    promise::{Promise, Verdict, ensure},
    rng::{Time, wall_time},
    setup::Setup,
};

/// Accesses of one kind commute with each other, unless they are writes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Share,
    Write,
}

/// A commit or a snapshot.
pub struct Event<'a> {
    pub at: Timestamp,
    pub is_snapshot: bool,
    pub call: usize,
    pub answered: Time,
    pub accesses: Vec<(&'a Step, Access)>,
}

pub fn check(calls: &[Call], mut events: Vec<Event>) -> Verdict {
    events.sort_by_key(|event| (event.at, event.is_snapshot));
    let mut graph = Graph { edges: vec![Vec::new(); events.len()] };
    graph.add_conflicts(&events);
    graph.add_real_time(calls, &events);
    let Some(cycle) = graph.find_cycle() else { return Ok(()) };
    let named = cycle.into_iter().filter_map(|node| events.get(node)).map(|event| {
        let Event { call, at, answered, .. } = event;
        format!("call {call} ({:?} to {answered:?}, at {})", calls[*call].sent, at.0)
    });
    let named = named.collect::<Vec<_>>().join(", ");
    Err(Promise::StrictOrder.broken(format!("each must come before the next: {named}, the first")))
}

/// Counts the times that the fastest clock has gained on true time. Nothing may cause that, except in
/// the seeds whose read-timestamp bounds run further ahead than a new leader waits. There an election
/// after a fault may, and so may a restore.
#[derive(Default)]
pub struct ClockLeaps {
    /// The most that any clock has been ahead, in nanoseconds.
    lead: u64,
    count: usize,
}

impl ClockLeaps {
    /// Each timestamp that is issued adds a nanosecond.
    const TOLERANCE: u64 = 20_000;

    /// A scenario has started a hybrid clock so many seconds fast on purpose.
    pub fn allow_start(&mut self, seconds_fast: i64) {
        self.lead = self.lead.max(seconds_fast.max(0) as u64 * 1_000_000_000);
    }

    /// A machine's monotonic clock has been made to leap.
    pub fn allow_gain(&mut self, gain: std::time::Duration) {
        self.lead += gain.as_nanos() as u64;
    }

    pub fn check(&mut self, clock: Timestamp, now: Time, setup: &Setup, past: &History) -> Verdict {
        let lead = clock.0.saturating_sub((wall_time(now) + setup.skew).0);
        let gain = lead.saturating_sub(self.lead);
        self.lead += gain;
        self.count += usize::from(setup.drift == 0 && gain > Self::TOLERANCE);
        let before_faults =
            if setup.features.faults { Some(0) } else { past.elections_before_disaster };
        let elections = before_faults.map_or(0, |before| past.elections.len() - before);
        let allowed = elections + if past.judged > 0 { usize::from(setup.shards) } else { 0 };
        let shard = &setup.tuning.shard;
        let allowed = if shard.max_read_ts_lead > shard.max_succession_wait { allowed } else { 0 };
        ensure!(self.count <= allowed, StrictOrder, "a clock has leapt by {gain} ns for no reason");
        Ok(())
    }
}

/// The events come first. The other nodes are junctions, which keep the number of edges linear.
struct Graph {
    edges: Vec<Vec<usize>>,
}

impl Graph {
    fn junction(&mut self) -> usize {
        self.edges.push(Vec::new());
        self.edges.len() - 1
    }

    fn add_conflicts(&mut self, events: &[Event]) {
        let mut fields: BTreeMap<&Blob, BTreeSet<Option<&Blob>>> = BTreeMap::new();
        for (step, _) in events.iter().flat_map(|event| &event.accesses) {
            heartbeat();
            fields.entry(&step.key).or_default().insert(step.op.field());
        }
        let mut cells: BTreeMap<_, Vec<(usize, Access)>> = BTreeMap::new();
        for (node, event) in events.iter().enumerate() {
            // Millions of events take longer than a turn may, so each of these loops shows progress.
            heartbeat();
            for &(step, access) in &event.accesses {
                let touched = match step.op.field() {
                    None => fields[&step.key].range(..),
                    one => fields[&step.key].range(one..=one),
                };
                for field in touched {
                    let cell = cells.entry((&step.key, *field)).or_default();
                    match cell.last_mut().filter(|(last, _)| *last == node) {
                        Some((_, earlier)) if *earlier == access => {}
                        Some((_, earlier)) => *earlier = Access::Write,
                        None => cell.push((node, access)),
                    }
                }
            }
        }
        for cell in cells.values() {
            heartbeat();
            let mut previous: Option<usize> = None;
            for run in cell.chunk_by(|one, next| one.1 == next.1 && one.1 != Access::Write) {
                let end = self.junction();
                for &(node, _) in run {
                    previous.iter().for_each(|&previous| self.edges[previous].push(node));
                    self.edges[node].push(end);
                }
                previous = Some(end);
            }
        }
    }

    /// A chain of junctions, one for each answer, stands for the passing of time.
    fn add_real_time(&mut self, calls: &[Call], events: &[Event]) {
        let mut answers: Vec<_> = events.iter().map(|event| event.answered).zip(0..).collect();
        answers.sort_unstable();
        let first = self.edges.len();
        for &(_, node) in &answers {
            let moment = self.junction();
            self.edges[node].push(moment);
            if moment > first {
                self.edges[moment - 1].push(moment);
            }
        }
        for (node, event) in events.iter().enumerate() {
            heartbeat();
            let follows = calls[event.call].follows;
            let earlier = answers.partition_point(|&(answered, _)| answered < follows);
            if earlier > 0 {
                self.edges[first + earlier - 1].push(node);
            }
        }
    }

    fn find_cycle(&self) -> Option<Vec<usize>> {
        let mut followed = vec![0; self.edges.len()];
        let mut is_on_path = vec![false; self.edges.len()];
        for start in 0..self.edges.len() {
            heartbeat();
            let mut path = vec![start];
            while let Some(&node) = path.last() {
                let next = self.edges[node].get(followed[node]);
                followed[node] += 1;
                is_on_path[node] = next.is_some();
                match next {
                    Some(&next) if is_on_path[next] => {
                        return Some(path.into_iter().skip_while(|&node| node != next).collect());
                    }
                    Some(&next) => path.push(next),
                    None => drop(path.pop()),
                }
            }
        }
        None
    }
}
