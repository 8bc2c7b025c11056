//! Judges a finished history: one serial order of the commits must explain every answer.
//!
//! The commits are replayed one at a time, in timestamp order, on a [sequential] model. Then each
//! output, snapshot and reason for aborting is compared with the replay, and the order must be
//! [strict]. Promises about time are checked while the cluster runs, in the single-fault scenarios.

mod commands;
mod extras;
mod feed;
mod keyspace;
mod lists;
mod pins;
mod pipeline_order;
mod replies;
mod samples;
mod scripts;
mod sequential;
mod sorted_sets;
mod strict;
#[cfg(test)]
mod tests;
mod timeline;

use tallyport_model::{
    Blob, HashMap, Slot, Timestamp, coverage,
    key_scan::{Cursor, KeyScan, Scope},
    request::{Answer, Outcome, Request},
    step::{Op, Output, OutputRef, Reason, Step, StepError, WriteOp},
};

pub use self::strict::ClockLeaps;
use self::{
    keyspace::{Moment, is_flush},
    sequential::Value,
    strict::{Access, Event},
    timeline::{Timeline, Version},
};
use crate::{
    history::{Call, Commit, History, memo_of},
    promise::{Promise, Verdict, ensure},
    rng::{Time, millis_of, wall_time},
    statement::Reply,
};

/// How far behind the true time a reading of another clock can be, by its round trip and by drift.
const MAX_CLOCK_LAG_MILLIS: i64 = 1500;

pub fn check(history: &History) -> Verdict {
    let mut replay = Replay::new(history);
    for commit in history.commits() {
        let call = &history.calls[commit.call];
        let before = (!call.exchanges.is_empty()).then(|| replay.latest_model(call));
        // A long history takes seconds to judge, which must not be taken for a turn that never ends.
        crate::campaign::heartbeat();
        replay.expand_scripts(commit.call, call)?;
        replay.commit(commit)?;
        if let Some(before) = before {
            replay.replay_statements(commit, before)?;
        }
    }
    (0..history.exchanges.len()).try_for_each(|number| replay.judge_reply(number))?;
    for (number, call) in history.calls.iter().enumerate().skip(history.judged) {
        crate::campaign::heartbeat();
        replay.judge(number, call)?;
        if let Some((answered, Answer::Snapshot { at, .. })) = call.heard
            && let Request::Read(_) = &call.request
            && !is_refused_as_large(call)
        {
            let accesses = call.steps().iter().map(|step| (step, Access::Read)).collect();
            replay.events.push(Event { at, is_snapshot: true, call: number, answered, accesses });
        }
    }
    replay.check_later_expiries()?;
    replay.check_pipeline_order()?;
    replay.check_feed()?;
    history.restored_states.iter().try_for_each(|state| replay.check_restored(state))?;
    strict::check(&history.calls, replay.events)
}

/// For a run in which nothing has failed since the cluster was whole. Overload and moves may refuse
/// a request, and no more.
pub fn nothing_is_unknown(history: &History, since: Time) -> Verdict {
    let is_recent = |&call: &usize| history.calls[call].sent >= since;
    let mut calls = (0..history.calls.len()).filter(is_recent);
    let call = calls.find(|&call| history.calls[call].answer() == Some(&Answer::Unknown));
    ensure!(call.is_none(), NoNeedlessUnknown, "call {call:?} heard UNKNOWN, with no fault");
    let is_unknown = |reply: &Reply| reply.error_code() == Some("UNKNOWN");
    let mut exchanges = history.exchanges.iter();
    let exchange = exchanges
        .position(|it| it.calls.iter().all(is_recent) && it.replies.iter().any(is_unknown));
    ensure!(exchange.is_none(), NoNeedlessUnknown, "exchange {exchange:?} heard UNKNOWN");
    Ok(())
}

struct Replay<'a> {
    calls: &'a [Call],
    history: &'a History,
    keys: HashMap<&'a Blob, Timeline>,
    /// The timestamp and outputs of each call that committed.
    committed: HashMap<usize, (Timestamp, Vec<Output>)>,
    committed_ids: HashMap<&'a Blob, usize>,
    /// The first final answer that anyone heard for each ID, and when.
    outcomes: HashMap<&'a Blob, (Time, &'a Outcome)>,
    /// For each exchange that was part of a commit: that call, and what the model replies.
    right_replies: HashMap<usize, (usize, Reply)>,
    events: Vec<Event<'a>>,
}

impl<'a> Replay<'a> {
    fn new(history: &'a History) -> Replay<'a> {
        let (mut keys, mut outcomes) = (HashMap::default(), HashMap::default());
        for call in &history.calls {
            crate::campaign::heartbeat();
            keys.extend(call.steps().iter().map(|step| (&step.key, Timeline::default())));
            if let (Some(id), Some((heard, Answer::Final(outcome)))) = (call.id(), &call.heard) {
                let first = outcomes.entry(id).or_insert((*heard, outcome));
                if *heard < first.0 {
                    *first = (*heard, outcome);
                }
            }
        }
        let (committed, committed_ids, right_replies, events) = Default::default();
        Replay {
            calls: &history.calls,
            history,
            keys,
            committed,
            committed_ids,
            outcomes,
            right_replies,
            events,
        }
    }

    fn commit(&mut self, commit: Commit) -> Verdict {
        let Commit { at, attempt, call: number, stored } = commit;
        let call = &self.calls[number];
        let twin = call.id().and_then(|id| self.committed_ids.insert(id, number));
        ensure!(twin.is_none(), OneOutcome, "calls {twin:?} and {number} committed under one ID");

        let acknowledged = match call.id() {
            Some(id) => self.outcomes.get(id).map(|(heard, _)| *heard),
            None => match call.heard {
                Some((heard, Answer::Final(_))) => Some(heard),
                _ => None,
            },
        };
        let answered = acknowledged.unwrap_or(Time::NEVER);
        let known = stored.min(answered);
        let (mut outputs, mut accesses) = (Vec::new(), Vec::new());
        let receipt = match call.id().and_then(|id| self.outcomes.get(id)) {
            Some((_, Outcome::Committed { outputs, .. })) => Some(outputs),
            _ => None,
        };
        let mut versions: HashMap<&Blob, Version> = HashMap::default();
        self.check_commit_sees_whole_expiries(number)?;
        for step in call.steps() {
            if let Op::Keyspace(_) = step.op {
                for (&key, timeline) in self.keys.iter().filter(|_| is_flush(step)) {
                    let value = versions.get(key).map_or(timeline.latest(), |it| &it.value);
                    if *value != Value::Missing {
                        let (writes, value) = (vec![Op::Delete { field: None }], Value::Missing);
                        let sent = call.sent;
                        versions
                            .insert(key, Version { at, call: number, sent, known, writes, value });
                    }
                }
                let told = match (receipt, call.answer()) {
                    (Some(told), _)
                    | (_, Some(Answer::Final(Outcome::Committed { outputs: told, .. }))) => {
                        told.iter().nth(outputs.len()).map(OutputRef::to_output)
                    }
                    _ => None,
                };
                outputs.extend(step.answered.then(|| told.unwrap_or(Output::Nil)));
                continue;
            }
            if self.history.was_dropped(attempt, &step.key) {
                coverage::reached("a batch commits without a part that was dropped");
                let key = &step.key;
                ensure!(
                    acknowledged.is_none(),
                    Durable,
                    "call {number} was acknowledged without {key:?}"
                );
                continue;
            }
            // These steps use nothing of their keys.
            if step.script_op().is_some()
                && let Ok(output) = Value::Missing.apply(&step.op)
            {
                outputs.extend(step.answered.then_some(output));
                continue;
            }
            let timeline = &self.keys[&step.key];
            if let Some(wall) = call.expiry {
                let is_due = timeline.latest().expires().is_some_and(|expires| expires < wall);
                ensure!(is_due, Durable, "{:?} expired at {at:?}, before its time", step.key);
            } else if let Some(expires) = timeline.latest().expires()
                && self.history.first_lone_slow_clock.is_none_or(|since| stored < since)
            {
                // Whatever it wrote would be deleted with the key.
                let late = millis_of(wall_time(call.sent)).saturating_sub(expires);
                ensure!(
                    late <= MAX_CLOCK_LAG_MILLIS,
                    Durable,
                    "call {number} committed on {:?}, though sent {late} ms after its time",
                    step.key
                );
            }
            if let Op::Watch { since } | Op::Unchanged { since } = step.op {
                let change = timeline.later_than(since).first();
                ensure!(
                    change.is_none(),
                    Serializable,
                    "call {number} watched and missed {change:?}"
                );
            }
            let version = versions.entry(&step.key).or_insert_with(|| {
                let value = timeline.latest().clone();
                Version { at, call: number, sent: call.sent, known, writes: Vec::new(), value }
            });
            let is_set_bit = matches!(&step.op, Op::WriteOp { edit, .. } if matches!(**edit, WriteOp::SetBit { .. }));
            let is_compared = is_set_bit || matches!(step.op, Op::Collection(_));
            let before = is_compared.then(|| version.value.clone());
            let told =
                receipt.and_then(|told| told.iter().nth(outputs.len()).map(OutputRef::to_output));
            let output =
                version.value.apply_as_told(&step.op, told.as_ref()).map_err(|reason| {
                    Promise::Serializable.broken(format!(
                    "call {number} committed at {at:?} as {attempt:?}, where {step:?} fails with \
                     {reason:?} after {:?}",
                    timeline.later_than(Timestamp(0)).last()
                ))
                })?;
            let may_idle = match &step.op {
                Op::WriteOp { edit, .. } => !matches!(**edit, WriteOp::Splice { .. }),
                op => matches!(op, Op::Delete { .. }),
            };
            let idle = match before {
                Some(before) => before == version.value && !before.is_touched_by(&step.op),
                None if matches!(&output, Output::Fields(popped) if popped.is_empty()) => may_idle,
                None => may_idle && output == Output::Integer(0),
            };
            let mut access = Access::Read;
            if step.op.writes() && !idle {
                version.writes.push(step.op.clone());
                access = Access::Write;
            }
            accesses.push((step, if may_share(step) { Access::Share } else { access }));
            outputs.extend(step.answered.then_some(output));
        }
        for (key, version) in versions.into_iter().filter(|(_, new)| !new.writes.is_empty()) {
            self.keys.get_mut(key).expect("every key has a timeline").push(version);
        }
        self.events.push(Event { at, is_snapshot: false, call: number, answered, accesses });
        let earlier = self.committed.insert(number, (at, outputs));
        ensure!(earlier.is_none(), OneOutcome, "call {number} committed twice");
        Ok(())
    }

    fn judge(&self, number: usize, call: &Call) -> Verdict {
        let commit = self.committed.get(&number);
        if let Some((at, _)) = commit {
            let ordered =
                call.steps().iter().filter(|step| !may_share(step) && step.script_op().is_none());
            self.check_recency(number, ordered, *at)?;
        }
        if let Some(verdict) = self.judge_pinned(number, call) {
            return verdict;
        }
        let Some((heard, answer)) = &call.heard else { return Ok(()) };
        match (answer, &call.request) {
            _ if is_refused_as_large(call) => Ok(()),
            (Answer::Snapshot { .. }, Request::ScriptTime { .. } | Request::PubSub(_)) => Ok(()),
            (Answer::Snapshot { at, outputs }, Request::Read(_)) => {
                let steps = call.steps();
                self.moment_of_read(number, steps, *at, &outputs.to_vec())?;
                self.check_keyspace_recency(number, *at)?;
                self.check_recency(number, steps.iter(), *at)
            }
            (
                Answer::KeyScan(key_scan),
                Request::KeyScan(scope) | Request::KeyScanAhead(scope, _),
            ) => self.check_key_scan(number, *scope, key_scan, *heard),
            (Answer::Unavailable | Answer::DiskFull | Answer::Overloaded | Answer::Outdated, _) => {
                ensure!(
                    commit.is_none(),
                    NoEffect,
                    "call {number} heard {answer:?}, and committed"
                );
                Ok(())
            }
            (Answer::NoOutcome, Request::Peek { id }) => {
                let known = self.outcomes.get(id).filter(|(heard, _)| *heard < call.sent);
                ensure!(known.is_none(), FreshReads, "call {number} missed {known:?}");
                Ok(())
            }
            (Answer::Snapshot { .. } | Answer::KeyScan(_) | Answer::NoOutcome, _)
            | (
                Answer::Pinned(_) | Answer::SnapshotLost | Answer::Control(_) | Answer::Expired,
                _,
            )
            | (_, Request::Read(_) | Request::KeyScan(_) | Request::KeyScanAhead(..)) => {
                Err(Promise::Answered.broken(format!("{answer:?} is no answer to call {number}")))
            }
            (Answer::Unknown, _) => Ok(()),
            (Answer::IdReused, _) => self.check_reuse(number, call),
            (Answer::Outages(_) | Answer::History(_), _) => Ok(()),
            (Answer::Final(outcome), _) => self.check_final(number, call, *heard, outcome),
        }
    }

    fn check_snapshot(
        &self,
        number: usize,
        steps: &[Step],
        at: Moment,
        outputs: &[Output],
    ) -> Verdict {
        let (mut values, mut expected) = (HashMap::default(), Vec::new());
        for Step { key, op, answered, .. } in steps {
            let value = values.entry(key).or_insert_with(|| self.seen(key, at).0.clone());
            let output = outputs.get(expected.len()).unwrap_or(&Output::Nil);
            let right = match op {
                Op::Keyspace(_) => Ok(output.clone()),
                Op::Unchanged { since } => self.expected_check(number, key, *since, at.at, output),
                _ => value.expected(op, output, expected.last().unwrap_or(&Output::Nil)),
            };
            expected.extend(answered.then_some(right.unwrap_or_else(Output::Failed)));
        }
        ensure!(expected.len() == outputs.len(), WholeReads, "call {number} read {outputs:?}");
        let answered = steps.iter().filter(|step| step.answered);
        for ((step, expected), output) in answered.zip(&expected).zip(outputs) {
            ensure!(
                output == expected,
                WholeReads,
                "call {number} at {at:?} got {output:?} for {step:?}, and not {expected:?}"
            );
        }
        Ok(())
    }

    /// A read's check of a version must notice a write that the snapshot has. Otherwise it may fail only
    /// where a `WATCH` may.
    fn expected_check(
        &self,
        number: usize,
        key: &Blob,
        since: Timestamp,
        at: Timestamp,
        output: &Output,
    ) -> Result<Output, Reason> {
        let must_fail = self.keys[key].later_than(since).first().is_some_and(|it| it.at <= at);
        let heard = self.calls[number].heard.as_ref().map_or(Time::NEVER, |(heard, _)| *heard);
        let may_fail = self.may_seem_written(key, since, heard);
        if must_fail || may_fail && *output != Output::Nil {
            Err(Reason::Outdated)
        } else {
            Ok(Output::Nil)
        }
    }

    fn may_seem_written(&self, key: &Blob, since: Timestamp, heard: Time) -> bool {
        let timeline = &self.keys[key];
        let changed = timeline.later_than(since).iter().any(|version| version.sent <= heard);
        let is_merged = |((merged, at), proposed): (&(Blob, Timestamp), &Time)| {
            merged == key && *at > since && *proposed <= heard
        };
        changed
            || self.history.merges.iter().any(is_merged)
            || *timeline.value_at(since) == Value::Missing
                && self.may_have_lost_track(key, since, heard)
    }

    /// Every key that existed throughout must be named.
    fn check_key_scan(
        &self,
        number: usize,
        scope: Scope,
        key_scan: &KeyScan,
        heard: Time,
    ) -> Verdict {
        let mut always = Vec::new();
        for (&key, timeline) in self.keys.iter().filter(|(key, _)| !key_scan.names.contains(key)) {
            let mut seen = timeline.seen_between(None, self.calls[number].sent, heard);
            always.extend(seen.all(|value| *value != Value::Missing).then_some(key));
        }
        let is_right = match scope {
            Scope::Count => {
                let slots = self.history.owners.planned.as_of(key_scan.shards.len() as u16);
                key_scan.shards.iter().map(|it| slots.owner(it.0)).eq(slots.ranges().map(|it| it.0))
            }
            Scope::Names { from, .. } => {
                let page = from..key_scan.next.unwrap_or(Cursor(Cursor::LIMIT));
                let is_on_page = |key: &Blob| page.contains(&Cursor::of(Slot::of(key), key));
                always.retain(|key| is_on_page(key));
                always.is_empty() && !page.is_empty() && key_scan.names.iter().all(is_on_page)
            }
        };
        ensure!(is_right, FreshReads, "call {number} got {key_scan:?}, besides {always:?}");
        Ok(())
    }

    /// Whatever was committed before the call was sent must come before it.
    fn check_recency<'s>(
        &self,
        number: usize,
        steps: impl Iterator<Item = &'s Step>,
        at: Timestamp,
    ) -> Verdict {
        for step in steps {
            let missed = |field: Option<&Blob>| {
                self.keys[&step.key].missed(field, at, self.calls[number].sent)
            };
            let missed = match timeline::parts(&step.op) {
                // Only a snapshot of some members may come before a write of others.
                Some(parts) if !self.committed.contains_key(&number) => {
                    parts.iter().find_map(|part| missed(Some(part)))
                }
                _ => missed(step.op.field()),
            };
            let missed = missed.map(|version| (version.call, version.at));
            ensure!(missed.is_none(), FreshReads, "call {number} at {at:?} missed call {missed:?}");
        }
        Ok(())
    }

    fn check_reuse(&self, number: usize, call: &Call) -> Verdict {
        // An ID may be retired before anyone, even the audit, has heard its outcome.
        let mut twins = self.calls.iter().filter(|other| other.id() == call.id());
        if call.id().is_some_and(|id| !self.outcomes.contains_key(id))
            && twins.clone().any(|other| other.answer() == Some(&Answer::Expired))
            && twins.any(|other| {
                let in_time = call.heard.as_ref().is_some_and(|(heard, _)| other.sent <= *heard);
                in_time && other.idempotency_key().is_some() && !same_body(other, call)
            })
            && call
                .id()
                .and_then(|id| self.committed_ids.get(id))
                .is_none_or(|&owner| !same_body(&self.calls[owner], call))
        {
            return Ok(());
        }
        let owner = call.id().and_then(|id| self.owner(number, self.outcomes.get(id)?.1));
        let reused = owner.is_some_and(|owner| !same_body(&self.calls[owner], call));
        ensure!(reused, OneOutcome, "call {number} heard IdReused, and the ID is call {owner:?}'s");
        Ok(())
    }

    fn check_final(&self, number: usize, call: &Call, heard: Time, outcome: &Outcome) -> Verdict {
        if let Some(id) = call.id() {
            let (_, first) = self.outcomes[id];
            ensure!(first == outcome, OneOutcome, "{id:?} was {first:?} and then {outcome:?}");
        }
        let committed = match call.id() {
            Some(id) => self.committed_ids.get(id).copied(),
            None => self.committed.contains_key(&number).then_some(number),
        };
        let owner = self.owner(number, outcome);
        if let Some(owner) = owner.map(|owner| &self.calls[owner]) {
            let same = owner.id() == call.id()
                && (call.idempotency_key().is_none() || same_body(owner, call));
            ensure!(same, OneOutcome, "call {number} heard another request's {outcome:?}");
        }
        match outcome {
            Outcome::Committed { outputs, .. } => {
                let Some(owner) = owner.filter(|_| owner == committed) else {
                    let detail = format!("call {number} heard {outcome:?}, which no log holds");
                    return Err(Promise::Durable.broken(detail));
                };
                let (at, expected) = &self.committed[&owner];
                ensure!(
                    outputs == expected,
                    Serializable,
                    "call {owner} at {at:?} returned {outputs:?}, and not {expected:?}"
                );
            }
            Outcome::Aborted(fault) => {
                ensure!(
                    committed.is_none(),
                    OneOutcome,
                    "call {number} heard {fault:?}, and committed"
                );
                let truthful = match owner {
                    None if fault.reason == Reason::TooLarge => self.could_be_too_large(call),
                    Some(owner) => self.could_fail(&self.calls[owner], *fault, heard),
                    None => self.calls.iter().any(|other| {
                        let fences = matches!(other.request, Request::Outcome { .. });
                        fences && other.id() == call.id() && other.sent <= heard
                    }),
                };
                ensure!(truthful, TrueReasons, "call {number} heard {fault:?}, which never held");
            }
            Outcome::Stopped(stop) => {
                ensure!(
                    committed.is_none(),
                    OneOutcome,
                    "call {number} heard {stop:?}, and committed"
                );
                let is_scripted =
                    owner.is_some_and(|it| self.calls[it].has_script_at(stop.position));
                ensure!(
                    is_scripted,
                    TrueReasons,
                    "call {number} heard {stop:?}, and had no script"
                );
            }
        }
        Ok(())
    }

    /// The call whose doing this outcome is, if the outcome says.
    fn owner(&self, hearer: usize, outcome: &Outcome) -> Option<usize> {
        match outcome {
            Outcome::Committed { memo, .. } if memo.is_empty() => Some(hearer),
            Outcome::Committed { memo, .. } => tallyport_model::integer(memo)
                .map(|call| call as usize)
                .filter(|&call| memo_of(call) == *memo),
            Outcome::Aborted(StepError { reason: Reason::Fenced | Reason::TooLarge, .. }) => None,
            Outcome::Aborted(fault) => Some(self.history.call_at(fault.position)),
            Outcome::Stopped(stop) => Some(self.history.call_at(stop.position)),
        }
    }

    /// Whether the call, or another under its ID, may name more keys than a write is allowed.
    fn could_be_too_large(&self, call: &Call) -> bool {
        let twins =
            self.calls.iter().filter(|other| call.id().is_some() && other.id() == call.id());
        let mut sizes = twins.chain([call]).map(|call| call.steps().len());
        self.history.max_write_steps.is_some_and(|most| sizes.any(|steps| steps > most))
    }

    /// Whether some step in the blamed position could have failed in that way.
    fn could_fail(&self, call: &Call, fault: StepError, heard: Time) -> bool {
        if let Request::Abort { fault: asked, .. } = call.request {
            return fault == asked;
        }
        // What a script does is known only to the model of its statement, which judges the reply.
        let mut so_far = call.steps().iter().rev().skip_while(|it| it.position != fault.position);
        if so_far.any(|step| step.script().is_some()) {
            return true;
        }
        let mut blamed = (0..call.steps().len()).filter(|&it| {
            call.steps()[it].position == fault.position
                && !matches!(call.steps()[it].op, Op::Keyspace(_))
        });
        blamed.any(|place| self.could_step_fail(call, place, fault, heard))
    }

    /// Whether the step fails in that way on some value that the call could have met.
    fn could_step_fail(&self, call: &Call, place: usize, fault: StepError, heard: Time) -> bool {
        let (before, blamed) = (&call.steps()[..place], &call.steps()[place]);
        let timeline = &self.keys[&blamed.key];
        if let Op::Watch { since } = blamed.op {
            return fault.reason == Reason::Watch
                && self.may_seem_written(&blamed.key, since, heard);
        }
        let earlier = |step: &&Step| step.key == blamed.key || is_flush(step);
        timeline.seen_between(blamed.op.field(), call.sent, heard).any(|value| {
            let mut value = value.clone();
            // Any step at fault may be blamed, so an earlier one may have failed too.
            before.iter().filter(earlier).for_each(|step| match step.op {
                Op::Keyspace(_) => value = Value::Missing,
                _ => drop(value.apply(&step.op)),
            });
            value.apply(&blamed.op) == Err(fault.reason)
        })
    }

    /// A missing key keeps no tombstone. Its shard must assume the worst if, since the watch began,
    /// it has deleted some other key, or has committed anything and then changed leaders. A split gives a key
    /// a new leader too.
    fn may_have_lost_track(&self, key: &Blob, since: Timestamp, heard: Time) -> bool {
        let owners = &self.history.owners;
        let shard_of = |key: &Blob| owners.at(key, since);
        let shard = shard_of(key);
        let neighbours = self.keys.iter().filter(|(key, _)| shard_of(key) == shard);
        let mut versions = neighbours.flat_map(|(_, timeline)| timeline.later_than(since));
        if versions.any(|version| version.value == Value::Missing && version.sent <= heard) {
            return true;
        }
        let later = self.history.commits().filter(|commit| commit.at > since);
        later.map(|commit| &self.calls[commit.call]).any(|call| {
            let mut keys = call.steps().iter().map(|step| &step.key).chain(call.id());
            let elections = self.history.elections.range((shard, 0)..=(shard, u64::MAX));
            let mut changes = elections.map(|it| *it.1).chain(owners.moves(key).map(|it| it.1));
            keys.any(|key| shard_of(key) == shard)
                && changes.any(|at| (call.sent..=heard).contains(&at))
        })
    }
}

/// Whether a read has failed as a whole, as it asked to if it was large.
fn is_refused_as_large(call: &Call) -> bool {
    let Some(Answer::Snapshot { outputs, .. }) = call.answer() else { return false };
    call.may_be_too_large && outputs.iter().all(|it| it == OutputRef::Failed(Reason::TooLarge))
}

fn same_body(one: &Call, other: &Call) -> bool {
    one.idempotency_key().map(|idempotency_key| idempotency_key.fingerprint)
        == other.idempotency_key().map(|idempotency_key| idempotency_key.fingerprint)
}

/// Adds and the guards that go with them commute, so their timestamps need not follow real time.
fn may_share(step: &Step) -> bool {
    use tallyport_model::step::Test::{AtLeast, AtMost, Greater, Less};
    match &step.op {
        Op::Add { .. } => !step.answered,
        Op::Guard { test, .. } => matches!(test, Less(_) | AtMost(_) | Greater(_) | AtLeast(_)),
        _ => false,
    }
}
