//! The one client that writes a set of keys. It knows the reply that each write must get.

use std::sync::Arc;

use fastrand::Rng;
use redis::{Pipeline, Value, cmd};

use super::{
    Journal, Keys, block, brief, is_not_final,
    model::{Bytes, Command, Model},
    sorted_sets,
};
use crate::{
    actor::Actor,
    check::{Promise, Verdict},
    economy::alone,
};

/// More than a leader keeps whole when it is short of memory, and more than it deletes one by one.
pub const FIELDS: usize = 2000;
/// In the year 2096, so that no key expires during a run.
const FAR_FUTURE_MILLIS: i64 = 4_000_000_000_000;

pub struct Writer {
    journal: Arc<Journal>,
    /// As the keys will be once the pending write has committed.
    model: Model,
    /// The write that has no final reply yet, and the reply that it must get.
    pending: Option<(Pipeline, Value)>,
}

impl Writer {
    pub fn new(journal: Arc<Journal>) -> Writer {
        Writer { journal, model: Model::default(), pending: None }
    }

    /// Sends the pending write again, or else a new one.
    pub fn write(&mut self, actor: &mut Actor, rng: &mut Rng, verdict: &mut Verdict) {
        if self.pending.is_none() {
            self.pending = Some(self.next_write(rng));
        }
        self.settle(actor, verdict);
    }

    /// Sends the pending write once. Returns whether none is pending any longer.
    pub fn settle(&mut self, actor: &mut Actor, verdict: &mut Verdict) -> bool {
        let Some((request, expected)) = &self.pending else { return true };
        let reply = actor.ask(request).and_then(|mut replies| replies.pop());
        let Some(reply) = reply.filter(|reply| !is_not_final(reply)) else {
            actor.move_on();
            return false;
        };
        verdict.expect(Promise::Serializable, reply == *expected, || {
            format!("{} got {}, and not {}", self.journal.last_id(), brief(&reply), brief(expected))
        });
        self.journal.acknowledge();
        self.pending = None;
        true
    }

    fn next_write(&mut self, rng: &mut Rng) -> (Pipeline, Value) {
        let journal = self.journal.clone();
        let mut commands = vec![command("INCRBY", &journal.keys.version, [number(1)])];
        let is_transfer = self.model.contains(&journal.keys.version) && rng.u8(..10) < 8;
        let mut replies = vec![Value::Okay, self.model.run(&commands[0])];
        for _ in 0..rng.usize(1..4) {
            let more = match is_transfer {
                true => transfer(&journal.keys, rng),
                false => self.change(&journal.keys, rng),
            };
            replies.extend(more.iter().map(|command| self.model.run(command)));
            commands.extend(more);
        }
        let commands = journal.append(commands);
        if !is_transfer {
            return (block(Some(&journal.last_id()), &commands), Value::Array(replies));
        }
        // These adds return nothing, so a leader undoes them by subtracting.
        let mut txn = cmd("TXN");
        txn.arg(journal.last_id());
        for Command { name, key, rest } in commands.iter() {
            txn.arg(match *name {
                "INCRBY" => "ADD",
                "HINCRBY" => "HADD",
                same => same,
            })
            .arg(key)
            .arg(rest);
        }
        let committed = vec![Value::BulkString("committed".into()), Value::Array(Vec::new())];
        (alone(&txn), Value::Array(committed))
    }

    /// Any change, but first of all the filling of a hash or set that is missing.
    fn change(&self, keys: &Keys, rng: &mut Rng) -> Vec<Command> {
        let collections = keys
            .accounts
            .iter()
            .chain(&keys.hashes)
            .chain(&keys.sets)
            .chain(keys.sorted_sets.iter().flatten());
        if let Some(key) = collections.clone().find(|key| !self.model.contains(key)) {
            return vec![insert(keys, key, FIELDS, rng)];
        }
        let any = rng.choice([&keys.accounts, &keys.hashes, &keys.sets]).expect("some");
        let [one, other] = keys.sorted_sets.as_ref().filter(|_| rng.u8(..4) > 0).unwrap_or(any);
        let (key, other) = if rng.bool() { (one, other) } else { (other, one) };
        let count = rng.choice([1, 5, 100, FIELDS / 2]).expect("some");
        vec![match rng.u8(..24) {
            0 => command("DEL", key, []),
            1 => command("RENAME", key, [other.clone().into()]),
            2 => command("COPY", key, [other.clone().into(), "REPLACE".into()]),
            3 => command("PEXPIREAT", key, [number(FAR_FUTURE_MILLIS + rng.i64(0..1000))]),
            4..8 => {
                let length = rng.choice([10, 3000, 200_000]).expect("some");
                command("SET", &keys.string, [random_bytes(length, rng)])
            }
            8..14 if keys.is_sorted(key) => sorted_sets::remove(key, count / 2 + 1, rng),
            8..12 if keys.sets.contains(key) => command("SREM", key, fields(count / 2 + 1, rng)),
            8..12 => command("HDEL", key, fields(count / 2 + 1, rng)),
            _ => insert(keys, key, count, rng),
        }]
    }
}

fn transfer(keys: &Keys, rng: &mut Rng) -> Vec<Command> {
    let amount = rng.i64(1..50);
    let add = |(key, amount): (&String, i64)| {
        command("HINCRBY", key, [fields(1, rng).remove(0), number(amount)])
    };
    let mut commands: Vec<_> = keys.accounts.iter().zip([-amount, amount]).map(add).collect();
    commands.extend(keys.sorted_sets.iter().flatten().map(|key| sorted_sets::increment(key, rng)));
    commands
}

fn insert(keys: &Keys, key: &String, count: usize, rng: &mut Rng) -> Command {
    if keys.is_sorted(key) {
        return sorted_sets::insert(key, count, rng);
    }
    let names = fields(count, rng);
    if keys.sets.contains(key) {
        return command("SADD", key, names);
    }
    let mut value = || match rng.u8(..20) {
        _ if keys.accounts.contains(key) => number(100),
        0 => random_bytes(1500, rng),
        _ => random_bytes(20, rng),
    };
    command("HSET", key, names.into_iter().flat_map(|name| [name, value()]))
}

/// The names of this many different fields.
pub fn fields(count: usize, rng: &mut Rng) -> Vec<Bytes> {
    let first = rng.usize(..FIELDS);
    (first..first + count).map(|place| format!("field-{}", place % FIELDS).into()).collect()
}

pub fn command(name: &'static str, key: &str, rest: impl IntoIterator<Item = Bytes>) -> Command {
    Command { name, key: key.to_owned(), rest: rest.into_iter().collect() }
}

pub fn number(number: i64) -> Bytes {
    number.to_string().into()
}

fn random_bytes(length: usize, rng: &mut Rng) -> Bytes {
    let mut bytes = vec![0; length];
    rng.fill(&mut bytes);
    bytes
}
