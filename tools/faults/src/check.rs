//! Holds a history against the promises. It knows nothing of how Tallyport works.

mod accounts;
mod isolation;
mod stock;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, fmt, time::Duration};

use crate::history::{Absence, Action, Answer, Form, History, Moment, Op, Verb};

pub const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// Further violations of a promise are counted and not shown.
const SHOWN: usize = 3;

/// The names are those of `docs/guarantees.md`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Durable,
    WholeReads,
    FreshReads,
    OneOutcome,
    MinorityRefuses,
    MajorityServes,
    SettledInTime,
    SharedLookups,
    Serializable,
    /// The same, in the opinion of `adya`.
    Isolated,
    ExactStock,
    TrueReasons,
    NoEffect,
    Answered,
    Recovers,
    SlowNodeEvicted,
    NoPanic,
    PipelineOrder,
    WholeFeed,
}

/// How often each promise was put to the test, and where it failed.
#[derive(Default)]
pub struct Verdict(BTreeMap<Promise, (usize, Vec<String>)>);

impl Verdict {
    pub fn expect(&mut self, promise: Promise, holds: bool, evidence: impl FnOnce() -> String) {
        let (checks, violations) = self.0.entry(promise).or_default();
        *checks += 1;
        violations.extend((!holds).then(evidence));
    }

    pub fn absorb(&mut self, other: Verdict) {
        for (promise, (more_checks, more_violations)) in other.0 {
            let (checks, violations) = self.0.entry(promise).or_default();
            *checks += more_checks;
            violations.extend(more_violations);
        }
    }

    pub fn broken(&self) -> Vec<Promise> {
        self.0
            .iter()
            .filter(|(_, (_, violations))| !violations.is_empty())
            .map(|it| *it.0)
            .collect()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (promise, (checks, violations)) in &self.0 {
            let name = format!("{promise:?}");
            match violations.len() {
                0 => writeln!(f, "  kept    {name:16} {checks} checks")?,
                count => writeln!(f, "  BROKEN  {name:16} {count} of {checks} checks")?,
            }
            violations.iter().take(SHOWN).try_for_each(|it| writeln!(f, "      {it}"))?;
        }
        Ok(())
    }
}

pub fn check(history: &History, verdict: &mut Verdict) {
    let absences: Option<Vec<_>> = (history.absences.as_ref())
        .map(|all| all.iter().map(|away| (away, first_reply_after(away, history))).collect());
    for op in &history.ops {
        answers(op, absences.as_deref(), verdict);
        if op.action.writes() {
            effects(op, verdict);
        }
    }
    accounts::check(history, verdict);
    stock::check(history, verdict);
    isolation::check(history, verdict);
}

/// When the node was first seen to answer, after the restart that ended its absence.
fn first_reply_after(away: &Absence, history: &History) -> Option<Moment> {
    let restarted = away.restarted?;
    let tries = history.ops.iter().flat_map(|op| &op.tries);
    let replies = tries.filter(|it| !matches!(it.answer, Answer::Silence | Answer::Unsent));
    replies.filter(|it| it.host == away.host && it.sent >= restarted).map(|it| it.ended).min()
}

/// Each reply makes sense, and comes in time unless its node was away. A node that answers again
/// may keep nobody waiting, though it may yet hang up to restart, if it finds that its disk is bad.
fn answers(op: &Op, absences: Option<&[(&Absence, Option<Moment>)]>, verdict: &mut Verdict) {
    for it in op.tries.iter().filter(|it| it.verb != Verb::Abandon && it.answer != Answer::Unsent) {
        let is_late = it.ended - it.sent > ANSWER_WITHIN;
        let excused = absences.is_none_or(|absences| {
            absences.iter().any(|(away, back)| {
                let was_back = back.is_some_and(|back| back <= it.sent);
                let overlaps = away.from <= it.ended && it.sent <= away.until;
                away.host == it.host && overlaps && !(was_back && is_late)
            })
        });
        let prompt = it.answer != Answer::Silence && !is_late;
        let sensible = !matches!(it.answer, Answer::Nonsense(_));
        verdict.expect(Promise::Answered, sensible && (prompt || excused), || {
            format!("{it:?} of {:?}", op.action)
        });
    }
}

/// What a client was told of a write agrees with itself, and with the marks that the write left.
fn effects(op: &Op, verdict: &mut Verdict) {
    let story = || format!("{op:?}");
    let settled = op.settled().map(|it| &it.answer);
    let mut finals = op.tries.iter().map(|it| &it.answer).filter(|it| it.is_final());
    let at_most_once = op.marks.iter().all(|&mark| mark <= 1);
    verdict.expect(
        Promise::OneOutcome,
        at_most_once && finals.all(|it| Some(it) == settled),
        story,
    );
    verdict.expect(Promise::WholeReads, op.marks.iter().all(|&mark| mark == op.marks[0]), story);

    for peek in op.tries.iter().filter(|it| it.answer == Answer::NoOutcome) {
        let was_known = op.settled().is_some_and(|first| first.ended <= peek.sent);
        verdict.expect(Promise::FreshReads, !was_known, story);
    }

    match settled {
        Some(Answer::Aborted(reason)) => {
            verdict.expect(Promise::OneOutcome, !op.took_effect(), story);
            verdict.expect(Promise::TrueReasons, could_abort(op, reason), story);
        }
        Some(_) => verdict.expect(Promise::Durable, op.marks.iter().all(|&mark| mark > 0), story),
        None => {}
    }
    let mut sends = op.tries.iter().filter(|it| matches!(it.verb, Verb::Send | Verb::Abandon));
    if sends.all(|it| matches!(it.answer, Answer::Refused(_) | Answer::Unsent)) {
        verdict.expect(Promise::NoEffect, !op.took_effect(), story);
    }
}

fn could_abort(op: &Op, reason: &str) -> bool {
    let form = match &op.action {
        Action::Transfer(transfer) => &transfer.form,
        _ => &Form::Txn,
    };
    match reason {
        // Only `OUTCOME` fences an ID, though a later `PEEK` may be the first to tell of it.
        "fenced" => op.settled().is_some_and(|first| {
            let mut earlier = op.tries.iter().filter(|it| it.sent <= first.sent);
            matches!(first.verb, Verb::Outcome | Verb::Peek)
                && earlier.any(|it| it.verb == Verb::Outcome && it.answer != Answer::Unsent)
        }),
        "guard" => *form == Form::Txn,
        "watch" => matches!(form, Form::Watched { .. }),
        _ => false,
    }
}

/// The highest value that a counter was known to have reached, by any moment.
struct HighWater(Vec<(Moment, i64)>);

impl HighWater {
    fn new(sightings: impl Iterator<Item = (Moment, i64)>) -> HighWater {
        let (mut sightings, mut highest): (Vec<_>, _) = (sightings.collect(), 0);
        sightings.sort_unstable();
        for (_, value) in &mut sightings {
            highest = highest.max(*value);
            *value = highest;
        }
        HighWater(sightings)
    }

    fn before(&self, moment: Moment) -> i64 {
        self.0[..self.0.partition_point(|(at, _)| *at < moment)].last().map_or(0, |it| it.1)
    }
}
