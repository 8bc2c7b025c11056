//! Judges every reply that a Redis client read, against the [model](super::commands) of its command.
//!
//! A session says which statements each of its requests serves. Like the order of the commits, that
//! is only a witness: if it is wrong, the statements do not explain what the request changed.

use std::collections::BTreeSet;

use tallyport_model::{
    Blob,
    request::{Answer, Outcome},
    step::{Op, Reason, UnixMillis},
};

use super::{
    Replay,
    commands::{Model, works_across_keys},
    sequential::Value,
    timeline::Timeline,
};
use crate::{
    history::{Call, Commit, Exchange},
    promise::{Promise, Verdict, ensure},
    rng::Time,
    statement::{Command, Reply, Statement},
};

/// What an error says went wrong. A part that the error leaves open is missing.
struct Blame {
    /// Counted from 1, as the client counts.
    command: Option<usize>,
    reason: Option<Reason>,
}

impl Replay<'_> {
    /// The keys of a call's statements, after all the commits that have been replayed so far.
    pub(super) fn latest_model(&self, call: &Call) -> Model {
        let statements = call.exchanges.iter().map(|&it| &self.history.exchanges[it].statement);
        self.model(statements.flat_map(|it| self.keys_for(it)), 0, |key| self.latest(key))
    }

    /// Runs the statements of a call that has just committed, on a model of its keys as they were.
    pub(super) fn replay_statements(&mut self, commit: Commit, mut model: Model) -> Verdict {
        let (number, call) = (commit.call, &self.calls[commit.call]);
        for &exchange in &call.exchanges {
            let Exchange { statement, wall, .. } = &self.history.exchanges[exchange];
            // A write that was dropped in part leaves keys that the model does not explain.
            if statement.keys().any(|key| self.history.was_dropped(commit.attempt, key)) {
                continue;
            }
            model.wall = self.restart_of_scripts(call, exchange, &model).unwrap_or(*wall);
            let reply = model.run(statement).map_err(|reason| {
                let detail = format!("call {number} committed {statement:?}, which has {reason:?}");
                Promise::Serializable.broken(detail)
            })?;
            let is_watched = |key: &Blob| {
                call.steps().iter().any(|it| it.key == *key && matches!(it.op, Op::Watch { .. }))
            };
            let watches = statement.watched().iter().all(is_watched);
            ensure!(watches, Serializable, "call {number} lacks a watch of {statement:?}");
            let is_again = self.right_replies.insert(exchange, (number, reply)).is_some();
            ensure!(!is_again || statement.is_read(), OneOutcome, "exchange {exchange} ran twice");
        }
        let after = self.latest_model(call).values;
        let stray = call
            .steps()
            .iter()
            .find(|step| step.script_op().is_none() && !after.contains_key(&step.key));
        ensure!(stray.is_none(), Serializable, "call {number} has {stray:?}, which nobody sent");
        let expected = model.values;
        ensure!(after == expected, Serializable, "call {number} left {after:?}, not {expected:?}");
        Ok(())
    }

    pub(super) fn judge_reply(&self, number: usize) -> Verdict {
        let exchange = &self.history.exchanges[number];
        let Exchange { statement, replies, .. } = exchange;
        let Some((reply, earlier)) = replies.split_last().filter(|_| exchange.heard.is_some())
        else {
            return Ok(());
        };
        let wrong = |promise: Promise, why: &str| {
            let calls = &exchange.calls;
            Err(promise.broken(format!(
                "exchange {number}, {statement:?}, in calls {calls:?}, heard {replies:?}, {why}"
            )))
        };
        let has_committed = self.right_replies.contains_key(&number) && !statement.is_read();
        if !are_preliminaries(statement, earlier, reply) {
            return wrong(Promise::Answered, "which is not how a block begins");
        }
        if reply.error_code() == Some("UNKNOWN") {
            return Ok(());
        }
        if reply.is_transient() {
            return if has_committed { wrong(Promise::NoEffect, "and committed") } else { Ok(()) };
        }
        if let Some(expected) = self.right_reply(number) {
            let why = format!("and not {expected:?}");
            return if *reply == expected { Ok(()) } else { wrong(Promise::Serializable, &why) };
        }
        match self.is_true_failure(exchange, reply) {
            Some(true) => Ok(()),
            Some(false) => wrong(Promise::TrueReasons, "which never held"),
            None => wrong(Promise::Durable, "which no commit or snapshot explains"),
        }
    }

    /// What the client should have heard, if its statement has succeeded.
    fn right_reply(&self, number: usize) -> Option<Reply> {
        let Exchange { statement, calls, wall, .. } = &self.history.exchanges[number];
        if let Statement::Unordered(_) = statement {
            return Some(Reply::ok());
        }
        let last = &self.calls[*calls.last()?];
        if let Some(id) = statement.id() {
            if last.answer() == Some(&Answer::NoOutcome) {
                return Some(Reply::Nil);
            }
            let owner = self.calls[*self.committed_ids.get(id)?].exchanges.first()?;
            let (_, values) = self.right_replies[owner].clone();
            return Some(match statement {
                Statement::Block { .. } => values,
                _ => Reply::Array(vec![Reply::Bulk("committed".into()), values]),
            });
        }
        let committed = self.right_replies.get(&number).map(|(_, reply)| reply.clone());
        match last.answer() {
            _ if committed.is_some() && !statement.is_read() => committed,
            // A command that finds nothing to do takes effect when it reads, as a read does.
            Some(Answer::Snapshot { at, .. }) if statement.watched().is_empty() => {
                let keys = BTreeSet::from_iter(self.keys_for(statement));
                let heard = self.history.exchanges[number].replies.last();
                let number = *calls.last()?;
                // A try that was outdated has no part in the reply.
                let last_try = calls.iter().rev().map(|&call| &self.calls[call]);
                let last_try = last_try.take_while(|it| it.answer() != Some(&Answer::Outdated));
                let is_read =
                    |key: &&Blob| last_try.clone().any(|call| self.keys_of(call).contains(key));
                let replies = self.moments(last, *at).into_iter().filter_map(|moment| {
                    // Nobody has made the shard of an unread key delete it, but the reply must be
                    // right for a state in which it has gone with its twin.
                    let overdue = self.outliving_twins(number, &keys, moment);
                    if overdue.iter().any(is_read) {
                        return None;
                    }
                    let mut before =
                        self.model(keys.iter().copied(), *wall, |it| self.seen(it, moment).0);
                    before
                        .values
                        .extend(overdue.into_iter().map(|it| (it.clone(), Value::Missing)));
                    let mut after = before.clone();
                    Some(after.run(statement).ok().filter(|_| after.values == before.values))
                });
                let reply = replies.min_by_key(|reply| reply.as_ref() != heard)?;
                // An error may come from several reads, of which the last proves nothing by itself.
                reply.filter(|_| statement.is_read() || heard.and_then(Reply::error_code).is_none())
            }
            _ => committed,
        }
    }

    /// Whether the failure that a reply tells of is true. There is no verdict if it tells of none.
    fn is_true_failure(&self, exchange: &Exchange, reply: &Reply) -> Option<bool> {
        let blame = blame_in(reply)?;
        let last = exchange.calls.last().map(|&call| &self.calls[call]);
        let watch_has_failed = exchange.replies[0].is_transient();
        if let Some(reason @ (Reason::Watch | Reason::Fenced | Reason::TooLarge)) = blame.reason {
            // These depend on more than values, and have been judged as answers to their calls.
            let is_answer = last.is_some_and(|call| {
                matches!(call.answer(), Some(Answer::Final(Outcome::Aborted(it))) if it.reason == reason)
                    && call.exchanges.len() == 1
            });
            return Some(is_answer || reason == Reason::Watch && watch_has_failed);
        }
        // An ID's outcome may be the doing of any copy that was sent in time.
        let heard = last.and_then(|call| call.heard.as_ref()).map_or(Time::NEVER, |(at, _)| *at);
        Some(match exchange.statement.id() {
            None => self.could_fail_so(exchange, &blame, heard),
            id => (self.history.exchanges.iter())
                .filter(|copy| copy.statement.id() == id)
                .any(|copy| self.could_fail_so(copy, &blame, heard)),
        })
    }

    /// Whether the blamed command fails in that way on some values that it could have met.
    fn could_fail_so(&self, exchange: &Exchange, blame: &Blame, heard: Time) -> bool {
        // What a statement met in a batch that failed is not what it was answered from.
        let mut calls = exchange.calls.iter().map(|&call| &self.calls[call]);
        let alone = calls.clone().rev().take_while(|call| call.exchanges.len() == 1);
        let Some(first) = alone.last().or(calls.next_back()) else { return false };
        let txid = usize::from(matches!(exchange.statement, Statement::Block { id: Some(_), .. }));
        let count = blame.command.unwrap_or(1).checked_sub(txid).filter(|&count| count > 0);
        let Some(commands) = count.and_then(|it| exchange.statement.commands().get(..it)) else {
            return false;
        };
        let keys = Vec::from_iter(keys_that_decide(commands));
        let mut model = self
            .model(commands.iter().flat_map(Command::keys), exchange.wall, |key| self.latest(key));
        self.any_values(&keys, (first.sent, heard), &mut model, &|model| {
            // Any command at fault may be blamed, so an earlier one may have failed too.
            let mut model = model.clone();
            let failure =
                commands.iter().map(|command| model.apply(command).err()).last().flatten();
            failure.is_some_and(|reason| blame.reason.is_none_or(|blamed| blamed == reason))
        })
    }

    /// Whether the test holds once each key has some value that it had during the window.
    fn any_values(
        &self,
        keys: &[&Blob],
        window: (Time, Time),
        model: &mut Model,
        test: &dyn Fn(&Model) -> bool,
    ) -> bool {
        let Some((&key, others)) = keys.split_first() else { return test(model) };
        let unwritten = Timeline::default();
        let timeline = self.keys.get(key).unwrap_or(&unwritten);
        timeline.seen_between(None, window.0, window.1).any(|value| {
            model.values.insert(key.clone(), value.clone());
            self.any_values(others, window, model, test)
        })
    }

    fn latest(&self, key: &Blob) -> &Value {
        self.keys.get(key).map_or(&Value::Missing, Timeline::latest)
    }

    fn model<'k, 'v>(
        &self,
        keys: impl Iterator<Item = &'k Blob>,
        wall: UnixMillis,
        pick: impl Fn(&Blob) -> &'v Value,
    ) -> Model {
        let keys = BTreeSet::from_iter(keys).into_iter();
        Model { values: keys.map(|key| (key.clone(), pick(key).clone())).collect(), wall }
    }
}

/// The keys on whose values it depends whether the last of these commands fails.
fn keys_that_decide(commands: &[Command]) -> BTreeSet<&Blob> {
    let mut keys = BTreeSet::new();
    for command in commands.iter().rev() {
        let is_last = keys.is_empty();
        if is_last || works_across_keys(command) && command.keys().any(|key| keys.contains(key)) {
            keys.extend(command.keys());
        }
    }
    keys
}

/// Whether these are the replies to a block's `WATCH`, `MULTI` and queued commands. Any may be refused
/// for want of memory, if the `last` is too.
fn are_preliminaries(statement: &Statement, mut replies: &[Reply], last: &Reply) -> bool {
    if !statement.watched().is_empty() {
        if replies[0] != Reply::ok() && !replies[0].is_transient() {
            return false;
        }
        replies = &replies[1..];
    }
    let is_refused = |reply: &Reply| reply.error_code() == Some("OVERLOADED");
    let is = |reply: &Reply, status: &str| {
        *reply == Reply::Status(status.into()) || is_refused(reply) && is_refused(last)
    };
    let first = replies.split_first();
    first.is_none_or(|(multi, queued)| is(multi, "OK") && queued.iter().all(|it| is(it, "QUEUED")))
}

fn blame_in(reply: &Reply) -> Option<Blame> {
    let reasons = [
        (Reason::Guard, "guard", "no such key"),
        (Reason::Overflow, "overflow", "would overflow"),
        (Reason::NotInteger, "notinteger", "not an integer"),
        (Reason::WrongType, "wrongtype", "WRONGTYPE"),
        (Reason::TooLarge, "toolarge", "too large"),
        (Reason::Fenced, "fenced", "was fenced"),
        (Reason::Watch, "watch", "a condition did not hold"),
        (Reason::Error, "error", "out of range, or a limit"),
    ];
    let (command, (reason, ..)) = match reply {
        Reply::Nil => return Some(Blame { command: None, reason: Some(Reason::Watch) }),
        Reply::Error(line) => {
            let number = line.split_once("because of command ").and_then(|it| it.1.split_once(':'));
            let command = number.and_then(|(number, _)| number.parse().ok());
            (command, reasons.into_iter().find(|(.., words)| line.contains(words))?)
        }
        Reply::Array(items) => match &items[..] {
            [Reply::Bulk(word), Reply::Bulk(reason), Reply::Integer(n)]
                if **word == *b"aborted" =>
            {
                (Some(*n as usize), reasons.into_iter().find(|it| it.1.as_bytes() == &**reason)?)
            }
            _ => return None,
        },
        _ => return None,
    };
    Some(Blame { command, reason: (reason != Reason::Error).then_some(reason) })
}
