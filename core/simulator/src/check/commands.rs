//! Redis commands that read before they write must behave as if they ran at one moment.
//!
//! The replay checks that the steps of each request were carried out. This checks that they were the
//! right steps: a model of the command itself must give the same reply and leave the same values.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_model::{
    Blob,
    request::Answer,
    step::{Edit, Op, Output},
};

use super::{Replay, sequential::Value, timeline::Timeline};
use crate::{
    dice::Time,
    history::{Command, Conversation},
    promise::{Verdict, ensure},
};

/// The values of the keys that a conversation names.
pub type Values = BTreeMap<Blob, Value>;

impl Replay<'_> {
    /// The values after all the commits that have been replayed so far.
    pub(super) fn latest_values(&self, conversation: &Conversation) -> Values {
        self.values(conversation, Timeline::latest)
    }

    /// Judges a conversation that has just committed, on keys that held `before`.
    pub(super) fn check_committed(&self, number: usize, before: Values) -> Verdict {
        let conversation = &self.history.conversations[number];
        check_success(number, conversation, before, self.latest_values(conversation))
    }

    /// Judges a reply that no commit explains.
    pub(super) fn judge_conversation(&self, number: usize) -> Verdict {
        let conversation = &self.history.conversations[number];
        let commits = conversation.calls.iter().filter(|call| self.committed.contains_key(call));
        let commits = commits.count();
        ensure!(commits <= 1, OneOutcome, "conversation {number} committed {commits} times");
        let Some((heard, reply)) = conversation.reply.as_ref().filter(|_| commits == 0) else {
            return Ok(());
        };
        let last_answer = conversation.calls.last().and_then(|&call| self.calls[call].answer());
        match (error_code(reply), last_answer) {
            (Some("UNKNOWN" | "UNAVAILABLE" | "OVERLOADED"), _) => Ok(()),
            (Some(_), _) => {
                let keys = Vec::from_iter(self.latest_values(conversation).into_keys());
                let is_true = self.could_refuse(conversation, *heard, &keys, &mut Values::new());
                ensure!(is_true, TrueReasons, "conversation {number} heard {reply:?}");
                Ok(())
            }
            // A command that finds nothing to do takes effect when it reads.
            (None, Some(Answer::Snapshot { at, .. })) => {
                let values = self.values(conversation, |timeline| timeline.value_at(*at));
                check_success(number, conversation, values.clone(), values)
            }
            (None, _) => {
                let detail = format!("conversation {number} heard {reply:?}, which no log holds");
                Err(crate::Promise::Durable.broken(detail))
            }
        }
    }

    /// Whether the commands fail on some values that they could have met. `chosen` has a value for
    /// each key that is not in `keys`.
    fn could_refuse(
        &self,
        conversation: &Conversation,
        heard: Time,
        keys: &[Blob],
        chosen: &mut Values,
    ) -> bool {
        let Some((key, others)) = keys.split_first() else {
            return run(&conversation.commands, &mut chosen.clone()).is_none();
        };
        let unwritten = Timeline::default();
        let timeline = self.keys.get(key).unwrap_or(&unwritten);
        timeline.seen_between(None, conversation.sent, heard).any(|value| {
            chosen.insert(key.clone(), value.clone());
            self.could_refuse(conversation, heard, others, chosen)
        })
    }

    fn values(&self, conversation: &Conversation, pick: impl Fn(&Timeline) -> &Value) -> Values {
        let value = |key: &Blob| self.keys.get(key).map(&pick).cloned().unwrap_or_default();
        let keys = conversation.commands.iter().flat_map(Command::keys);
        keys.map(|key| (key.clone(), value(key))).collect()
    }
}

fn check_success(
    number: usize,
    conversation: &Conversation,
    mut values: Values,
    after: Values,
) -> Verdict {
    let Conversation { commands, reply, .. } = conversation;
    let expected = run(commands, &mut values);
    ensure!(
        expected.is_some() && values == after,
        Serializable,
        "conversation {number} {commands:?} left {after:?}, and not {values:?} with {expected:?}"
    );
    let reply = reply.as_ref().map(|(_, reply)| reply);
    let is_right = reply.is_none_or(|reply| {
        error_code(reply) == Some("UNKNOWN") || Some(reply) == expected.as_ref()
    });
    ensure!(is_right, Serializable, "conversation {number} heard {reply:?}, and not {expected:?}");
    Ok(())
}

/// The first word of the last line, if that is an error.
fn error_code(reply: &str) -> Option<&str> {
    reply.lines().last()?.strip_prefix('-')?.split(' ').next()
}

/// All the bytes that the client gets, unless a command fails.
fn run(commands: &[Command], values: &mut Values) -> Option<String> {
    let replies = commands.iter().map(|command| apply(command, values));
    let replies: String = replies.collect::<Option<_>>()?;
    Some(match commands.len() {
        1 => replies,
        count => format!("+OK\r\n{}*{count}\r\n{replies}", "+QUEUED\r\n".repeat(count)),
    })
}

/// What Redis does and replies.
fn apply(Command { name, arguments }: &Command, values: &mut Values) -> Option<String> {
    let exists = |key| values[key] != Value::Missing;
    let count = match (*name, &arguments[..]) {
        ("RENAME" | "RENAMENX", [source, _]) if !exists(source) => return None,
        ("RENAMENX" | "COPY", [_, destination]) if exists(destination) => 0,
        ("RENAME" | "RENAMENX", [source, destination]) => {
            let moved = values.insert(source.clone(), Value::Missing)?;
            values.insert(destination.clone(), moved);
            1
        }
        ("COPY" | "SMOVE", [source, ..]) if !exists(source) => 0,
        ("COPY", [source, destination, ..]) => {
            values.insert(destination.clone(), values[source].clone());
            1
        }
        ("SMOVE", [source, destination, member]) => {
            members(&values[destination])?;
            let is_member = members(&values[source])?.contains(member);
            if is_member && source != destination {
                edit(values, source, Edit::Remove(member.clone()))?;
                edit(values, destination, Edit::Insert(member.clone()))?;
            }
            is_member.into()
        }
        ("MSETNX", [one, _, other, _]) if exists(one) || exists(other) => 0,
        ("MSETNX", [one, first, other, second]) => {
            values.insert(one.clone(), Value::Text(first.clone()));
            values.insert(other.clone(), Value::Text(second.clone()));
            1
        }
        ("SUNIONSTORE" | "SINTERSTORE" | "SDIFFSTORE", [destination, one, other]) => {
            let (one, other) = (&members(&values[one])?, &members(&values[other])?);
            let result = match *name {
                "SUNIONSTORE" => one | other,
                "SINTERSTORE" => one & other,
                _ => one - other,
            };
            let size = result.len() as i64;
            let stored = if size == 0 { Value::Missing } else { Value::Set(result) };
            values.insert(destination.clone(), stored);
            size
        }
        ("SADD", [key, member]) => edit(values, key, Edit::Insert(member.clone()))?,
        ("DEL", [key]) => step(values, key, Op::Delete { field: None })?,
        ("HSET", [key, field, value]) => {
            step(values, key, Op::Set { field: Some(field.clone()), value: value.clone() })?
        }
        _ => panic!("the workload never sends {name} {arguments:?}"),
    };
    Some(if *name == "RENAME" { "+OK\r\n".into() } else { format!(":{count}\r\n") })
}

fn members(value: &Value) -> Option<BTreeSet<Blob>> {
    match value {
        Value::Missing => Some(BTreeSet::new()),
        Value::Set(members) => Some(members.clone()),
        Value::Expiring(value, _) => members(value),
        Value::Text(_) | Value::Hash(_) => None,
    }
}

fn edit(values: &mut Values, key: &Blob, edit: Edit) -> Option<i64> {
    step(values, key, Op::Edit { field: None, edit: Box::new(edit) })
}

fn step(values: &mut Values, key: &Blob, op: Op) -> Option<i64> {
    let Ok(Output::Integer(count)) = values.get_mut(key)?.apply(&op) else { return None };
    Some(count)
}
