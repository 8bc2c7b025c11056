//! A client that reads every writer's keys, and compares them with a model of its own.

use std::{sync::Arc, thread::sleep, time::Duration};

use fastrand::Rng;
use redis::{Value, cmd};

use super::{
    Journal, Keys, block, brief, is_not_final,
    model::{self, Command, Model},
    sorted_sets,
    writer::{command, fields},
};
use crate::{
    actor::Actor,
    check::{Promise, Verdict},
    economy::alone,
};

/// Follows one writer's journal, as far as its reads have shown that the cluster has.
pub struct Follower {
    journal: Arc<Journal>,
    model: Model,
    version: usize,
}

impl Follower {
    pub fn new(journal: &Arc<Journal>) -> Follower {
        Follower { journal: journal.clone(), model: Model::default(), version: 0 }
    }

    /// Reads some keys in one block. Returns whether that was answered.
    pub fn read(&mut self, actor: &mut Actor, reads: &[Command], verdict: &mut Verdict) -> bool {
        let oldest = self.journal.acknowledged();
        let reply = actor.ask(&block(None, reads)).and_then(|mut replies| replies.pop());
        let Some(reply) = reply.filter(|reply| !is_not_final(reply)) else { return false };
        let replies = if let Value::Array(replies) = reply { replies } else { vec![reply] };
        self.judge("a block", oldest, reads, replies, verdict);
        true
    }

    pub fn keys(&self) -> &Keys {
        &self.journal.keys
    }

    /// The first read is of the version, which says what all the others must return.
    fn judge(
        &mut self,
        place: &str,
        oldest: usize,
        reads: &[Command],
        replies: Vec<Value>,
        verdict: &mut Verdict,
    ) {
        let version = replies.first().and_then(|it| redis::from_redis_value_ref(it).ok());
        let (version, oldest) = (version.unwrap_or(0), oldest.max(self.version));
        let writes = self.journal.between(self.version, version).filter(|_| version >= oldest);
        verdict.expect(
            Promise::FreshReads,
            writes.is_some() && replies.len() == reads.len(),
            || format!("{place} saw {} as {} after {oldest}", reads[0].key, brief(&replies)),
        );
        let Some(writes) = writes else { return };
        writes.iter().flat_map(|write| write.iter()).for_each(|it| _ = self.model.run(it));
        self.version = version;
        for (read, reply) in reads.iter().zip(replies) {
            let (reply, expected) = (model::in_order(read, reply), self.model.run(read));
            verdict.expect(Promise::WholeReads, reply == expected, || {
                let (Command { name, key, .. }, found) = (read, difference(&reply, &expected));
                format!("in {place} at version {version}, {name} {key} gave {found}")
            });
        }
    }
}

/// Pins a snapshot, lets the writers go on for a moment, and reads some keys of each.
pub fn read_pinned(
    followers: &mut [Follower],
    actor: &mut Actor,
    rng: &mut Rng,
    verdict: &mut Verdict,
) -> Option<()> {
    let oldest: Vec<_> = followers.iter().map(|it| it.journal.acknowledged()).collect();
    ask(actor, cmd("SNAPSHOT").arg("BEGIN"))?;
    sleep(Duration::from_millis(rng.u64(..50)));
    for (follower, oldest) in followers.iter_mut().zip(oldest) {
        let reads = some_reads(follower.keys(), rng);
        let replies = reads.iter().map(|read| match read.name {
            "HGETALL" if rng.u8(..4) == 0 => scan(actor, "HSCAN", read),
            "SMEMBERS" if rng.bool() => scan(actor, "SSCAN", read),
            name => ask(actor, cmd(name).arg(&read.key).arg(&read.rest)),
        });
        let replies = replies.collect::<Option<_>>()?;
        follower.judge("a pinned snapshot", oldest, &reads, replies, verdict);
    }
    ask(actor, cmd("SNAPSHOT").arg("END")).map(drop)
}

/// The version, the accounts, and a few of the other things that can be read.
pub fn some_reads(keys: &Keys, rng: &mut Rng) -> Vec<Command> {
    let mut reads = all_reads(keys);
    reads.extend(keys.hashes.iter().map(|key| command("HMGET", key, fields(10, rng))));
    let mut others = reads.split_off(1 + keys.accounts.len());
    rng.shuffle(&mut others);
    reads.extend(others.drain(..3));
    reads.extend(
        keys.sorted_sets.iter().flatten().flat_map(|it| sorted_sets::partial_reads(it, rng)),
    );
    reads
}

/// The version, the accounts, and then all else that there is to know.
pub fn all_reads(keys: &Keys) -> Vec<Command> {
    let (hashes, sets) = (keys.accounts.iter().chain(&keys.hashes), keys.sets.iter());
    let mut reads = vec![command("GET", &keys.version, [])];
    for name in ["HGETALL", "HLEN", "PEXPIRETIME"] {
        reads.extend(hashes.clone().map(|key| command(name, key, [])));
    }
    for name in ["SMEMBERS", "SCARD", "PEXPIRETIME"] {
        reads.extend(sets.clone().map(|key| command(name, key, [])));
    }
    reads.push(command("GET", &keys.string, []));
    reads.extend(keys.sorted_sets.iter().flatten().flat_map(|key| sorted_sets::whole_reads(key)));
    reads
}

/// What `whole` would return, gathered a page at a time.
fn scan(actor: &mut Actor, name: &str, whole: &Command) -> Option<Value> {
    let (mut cursor, mut items) = (0, Vec::new());
    loop {
        let reply = ask(actor, cmd(name).arg((&whole.key, cursor, "COUNT", 500)))?;
        let Ok((next, page)) = redis::from_redis_value_ref::<(u64, Vec<Value>)>(&reply) else {
            return Some(reply);
        };
        items.extend(page);
        if next == 0 {
            return Some(model::without_repeats(whole, items));
        }
        cursor = next;
    }
}

fn ask(actor: &mut Actor, command: &redis::Cmd) -> Option<Value> {
    actor.ask(&alone(command))?.pop().filter(|reply| !is_not_final(reply))
}

/// Describes the first place at which two replies differ.
fn difference(reply: &Value, expected: &Value) -> String {
    let (Value::Array(got), Value::Array(wanted)) = (reply, expected) else {
        return format!("{}, and not {}", brief(reply), brief(expected));
    };
    let place = got.iter().zip(wanted).take_while(|(one, other)| one == other).count();
    let (got, wanted) = (brief(&got.get(place)), brief(&wanted.get(place)));
    format!("{got} as item {place}, and not {wanted}")
}
