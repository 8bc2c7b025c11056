//! What each Redis command and `TXN` clause does and replies when nothing else is going on.
//!
//! It shares no code with the session, so it also checks that commands become the right steps.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_model::{
    Blob, integer,
    step::{Op, Output, Reason, Test, UnixMillis, WriteOp},
};

use super::sequential::Value;
use crate::statement::{Command, Reply, Statement};

/// Some keys and their values, and the time from which a new lifetime counts.
#[derive(Debug, Clone, Default)]
pub struct Model {
    pub values: BTreeMap<Blob, Value>,
    pub wall: UnixMillis,
}

impl Model {
    /// Runs a statement that has commands. For a `TXN`, it returns just the array of values.
    pub fn run(&mut self, statement: &Statement) -> Result<Reply, Reason> {
        let commands = statement.commands();
        let replies = commands.iter().map(|command| self.apply(command));
        let mut replies = replies.collect::<Result<Vec<_>, _>>()?;
        Ok(match statement {
            Statement::Block { id, .. } => {
                Reply::Array(id.iter().map(|_| Reply::ok()).chain(replies).collect())
            }
            Statement::Txn { .. } => {
                let reads = replies
                    .into_iter()
                    .zip(commands)
                    .filter(|(_, it)| it.is_read() || it.is_script());
                Reply::Array(reads.map(|(reply, _)| reply).collect())
            }
            _ => replies.remove(0),
        })
    }

    /// A missing key that a command needs counts as a failed guard.
    pub fn apply(&mut self, Command { name, arguments }: &Command) -> Result<Reply, Reason> {
        let field = |field: &Blob| Some(field.clone());
        let number = |word: &Blob| integer(word).expect("the workload sends a number here");
        match (*name, &arguments[..]) {
            ("EVAL" | "EVAL_RO", words) => self.script(words),
            ("GET", [key]) => self.step(key, Op::Get { field: None }),
            ("HGET", [key, name]) => self.step(key, Op::Get { field: field(name) }),
            ("MGET", keys) => self.each(keys.iter().map(|key| (key, Op::GetIfString))),
            ("HMGET", [key, names @ ..]) => {
                self.each(names.iter().map(|name| (key, Op::Get { field: field(name) })))
            }
            ("HGETALL", [key]) => self.step(key, Op::Fields),
            ("HLEN", [key]) => self.step(key, Op::Count),
            ("SCARD", [key]) => Ok(Reply::Integer(members(&self.values[key])?.len() as i64)),
            ("EXISTS", keys) => self.sum(keys.iter().map(|key| (key, Op::Exists { field: None }))),
            ("SET", [key, value, _px, lifetime]) => {
                let text = Box::new(Value::String(value.clone()));
                self.put(key, Value::Expiring(text, self.wall + number(lifetime)));
                Ok(Reply::ok())
            }
            ("SET" | "MSET", pairs) => {
                pairs.chunks(2).for_each(|it| self.put(&it[0], Value::String(it[1].clone())));
                Ok(Reply::ok())
            }
            ("HSET", [key, pairs @ ..]) => {
                let set = |it: &[Blob]| Op::Set { field: field(&it[0]), value: it[1].clone() };
                self.sum(pairs.chunks(2).map(|pair| (key, set(pair))))
            }
            ("DEL", keys) => self.sum(keys.iter().map(|key| (key, Op::Delete { field: None }))),
            ("HDEL", [key, names @ ..]) => {
                self.sum(names.iter().map(|name| (key, Op::Delete { field: field(name) })))
            }
            ("SADD", [key, added @ ..]) => {
                self.sum(added.iter().map(|member| (key, edit(WriteOp::Insert(member.clone())))))
            }
            ("INCR", [key]) => self.step(key, Op::Add { field: None, amount: 1 }),
            ("INCRBY" | "ADD", [key, amount]) => {
                self.step(key, Op::Add { field: None, amount: number(amount) })
            }
            ("HINCRBY" | "HADD", [key, name, amount]) => {
                self.step(key, Op::Add { field: field(name), amount: number(amount) })
            }
            ("IF", [key, words @ ..]) => {
                self.step(key, Op::Guard { field: None, test: test(words) })
            }
            ("HIF", [key, name, words @ ..]) => {
                self.step(key, Op::Guard { field: field(name), test: test(words) })
            }
            ("PEXPIRE", [key, lifetime]) => {
                Ok(self.expire(key, Some(self.wall + number(lifetime))))
            }
            ("DBSIZE", []) => Ok(Reply::Integer(self.names().len() as i64)),
            ("KEYS", [_all]) => Ok(Reply::Array(self.names())),
            ("SCAN", [_start, _count, _all]) => {
                Ok(Reply::Array(vec![Reply::Bulk("0".into()), Reply::Array(self.names())]))
            }
            ("FLUSHALL", []) => {
                self.values.values_mut().for_each(|value| *value = Value::Missing);
                Ok(Reply::ok())
            }
            ("RESTORE", [key, _forever, _the_one_set, _replace]) => {
                self.put(key, Value::Set(["a", "1", "bb"].map(Blob::from).into()));
                Ok(Reply::ok())
            }
            ("PERSIST", [key]) => Ok(self.expire(key, None)),
            ("RENAME", _) => self.apply_across_keys(name, arguments).map(|_| Reply::ok()),
            _ => self.apply_across_keys(name, arguments).map(Reply::Integer),
        }
    }

    /// The commands in which what becomes of one key depends on another.
    fn apply_across_keys(&mut self, name: &str, arguments: &[Blob]) -> Result<i64, Reason> {
        let exists = |key| self.values[key] != Value::Missing;
        Ok(match (name, arguments) {
            ("RENAME" | "RENAMENX", [source, _]) if !exists(source) => return Err(Reason::Guard),
            ("RENAMENX" | "COPY", [_, destination]) if exists(destination) => 0,
            ("COPY" | "SMOVE", [source, ..]) if !exists(source) => 0,
            ("RENAME" | "RENAMENX" | "COPY", [source, destination, ..]) => {
                let value = self.values[source].clone();
                if name != "COPY" {
                    self.put(source, Value::Missing);
                }
                self.put(destination, value);
                1
            }
            ("SMOVE", [source, destination, member]) => {
                members(&self.values[destination])?;
                let is_member = members(&self.values[source])?.contains(member);
                if is_member && source != destination {
                    self.step(source, edit(WriteOp::Remove(member.clone())))?;
                    self.step(destination, edit(WriteOp::Insert(member.clone())))?;
                }
                is_member.into()
            }
            ("MSETNX", pairs) if pairs.iter().step_by(2).any(exists) => 0,
            ("MSETNX", pairs) => {
                pairs.chunks(2).for_each(|it| self.put(&it[0], Value::String(it[1].clone())));
                1
            }
            ("SUNIONSTORE" | "SINTERSTORE" | "SDIFFSTORE", [destination, one, other]) => {
                let (one, other) = (&members(&self.values[one])?, &members(&self.values[other])?);
                let result = match name {
                    "SUNIONSTORE" => one | other,
                    "SINTERSTORE" => one & other,
                    _ => one - other,
                };
                let size = result.len() as i64;
                self.put(destination, if size == 0 { Value::Missing } else { Value::Set(result) });
                size
            }
            _ => panic!("the workload never sends {name} {arguments:?}"),
        })
    }

    fn names(&self) -> Vec<Reply> {
        let existing = self.values.iter().filter(|(_, value)| **value != Value::Missing);
        existing.map(|(key, _)| Reply::Bulk(key.clone())).collect()
    }

    fn expire(&mut self, key: &Blob, at: Option<UnixMillis>) -> Reply {
        let (value, was_expiring) = match self.values[key].clone() {
            Value::Missing => return Reply::Integer(0),
            Value::Expiring(value, _) => (*value, true),
            value => (value, false),
        };
        match at {
            Some(at) => self.put(key, Value::Expiring(Box::new(value), at)),
            None => self.put(key, value),
        }
        Reply::Integer((was_expiring || at.is_some()).into())
    }

    fn put(&mut self, key: &Blob, value: Value) {
        self.values.insert(key.clone(), value);
    }

    fn step(&mut self, key: &Blob, op: Op) -> Result<Reply, Reason> {
        let value = self.values.get_mut(key).expect("the model has every key of its commands");
        Ok(match value.apply(&op)? {
            Output::Integer(number) => Reply::Integer(number),
            Output::String(text) => Reply::Bulk(text),
            Output::Fields(pairs) => {
                let words = pairs.iter().flat_map(|(name, value)| [name, value]);
                Reply::Array(words.map(|word| Reply::Bulk(word.into())).collect())
            }
            _ => Reply::Nil,
        })
    }

    fn each<'a>(&mut self, steps: impl Iterator<Item = (&'a Blob, Op)>) -> Result<Reply, Reason> {
        steps.map(|(key, op)| self.step(key, op)).collect::<Result<_, _>>().map(Reply::Array)
    }

    /// How many of the steps found something to do.
    fn sum<'a>(&mut self, steps: impl Iterator<Item = (&'a Blob, Op)>) -> Result<Reply, Reason> {
        let counts = steps.map(|(key, op)| Ok(i64::from(self.step(key, op)? == Reply::Integer(1))));
        counts.sum::<Result<_, _>>().map(Reply::Integer)
    }
}

/// Whether what the command does to one key can depend on another.
pub fn works_across_keys(command: &Command) -> bool {
    !["MGET", "MSET", "DEL", "EXISTS"].contains(&command.name)
}

fn test(words: &[Blob]) -> Test {
    let bound = || integer(&words[1]).expect("the workload sends a number here");
    match &*words[0] {
        b"EXISTS" => Test::Exists,
        b"ABSENT" => Test::Absent,
        b"NE" => Test::NotEqual(words[1].clone()),
        b"GE" => Test::AtLeast(bound()),
        b"LT" => Test::Less(bound()),
        _ => panic!("the workload never tests {words:?}"),
    }
}

fn members(value: &Value) -> Result<BTreeSet<Blob>, Reason> {
    match value {
        Value::Missing => Ok(BTreeSet::new()),
        Value::Set(members) => Ok(members.clone()),
        Value::Expiring(value, _) => members(value),
        Value::String(_) | Value::Hash(_) | Value::SortedSet(_) | Value::List(_) => {
            Err(Reason::WrongType)
        }
    }
}

fn edit(edit: WriteOp) -> Op {
    Op::WriteOp { field: None, edit: Box::new(edit) }
}
