//! A load on large collections and strings, in which every reply is compared with a model.
//!
//! Each set of keys has one writer, whose every transaction also adds one to a *version* key. The
//! writer enters a transaction in a journal before sending it. A reader reads the version together
//! with some keys, and replays the journal that far to learn exactly what it should have seen.

mod model;
mod reader;
mod sorted_sets;
mod writer;

use std::{
    fmt::Debug,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use anyhow::Result;
use fastrand::Rng;
use redis::{Pipeline, Value, cmd};

use self::{model::Command, reader::Follower, writer::Writer};
use crate::{
    actor::{Actor, Recorder},
    check::{Promise, Verdict},
    economy::alone,
    load::{Load, Pace, insist},
};

const WRITERS: usize = 4;
const PINNING_READERS: usize = 3;
/// Transactions a second from each writer, and reads from each reader, at most.
const WRITE_RATE: u32 = 200;
const READ_RATE: u32 = 50;

/// One writer's keys. They have no hash tag, so they fall on many shards.
struct Keys {
    version: String,
    /// Hashes of counters.
    accounts: [String; 2],
    hashes: [String; 2],
    sets: [String; 2],
    string: String,
    /// Only some scenarios have these.
    sorted_sets: Option<[String; 2]>,
}

impl Keys {
    fn is_sorted(&self, key: &String) -> bool {
        self.sorted_sets.as_ref().is_some_and(|keys| keys.contains(key))
    }
}

/// All that one writer has sent. Only the last entry may be unacknowledged.
struct Journal {
    keys: Keys,
    writes: Mutex<Vec<Arc<[Command]>>>,
    acknowledged: AtomicUsize,
}

pub struct LargeLoad {
    clients: Vec<Load>,
    journals: Vec<Arc<Journal>>,
    writers: Vec<Arc<Mutex<Writer>>>,
    verdict: Arc<Mutex<Verdict>>,
}

impl LargeLoad {
    pub fn start(recorder: &Arc<Recorder>, has_sorted_sets: bool, seeds: &mut Rng) -> LargeLoad {
        let journals: Vec<_> =
            (0..WRITERS).map(|it| Arc::new(Journal::new(it, has_sorted_sets))).collect();
        let writers = journals.iter().map(|it| Arc::new(Mutex::new(Writer::new(it.clone()))));
        let (writers, verdict) = (writers.collect(), Arc::default());
        let mut load = LargeLoad { clients: Vec::new(), journals, writers, verdict };
        for writer in load.writers.clone() {
            load.spawn(recorder, WRITE_RATE, seeds, move |actor, rng, verdict| {
                writer.lock().unwrap().write(actor, rng, verdict);
            });
        }
        for journal in load.journals.clone() {
            let mut follower = Follower::new(&journal);
            load.spawn(recorder, READ_RATE, seeds, move |actor, rng, verdict| {
                if !follower.read(actor, &reader::some_reads(&journal.keys, rng), verdict) {
                    actor.move_on();
                }
            });
        }
        for _ in 0..PINNING_READERS {
            let mut followers: Vec<_> = load.journals.iter().map(Follower::new).collect();
            load.spawn(recorder, READ_RATE, seeds, move |actor, rng, verdict| {
                let finished = reader::read_pinned(&mut followers, actor, rng, verdict);
                // Hanging up releases the snapshot.
                if finished.is_none() {
                    actor.move_on();
                }
            });
        }
        load
    }

    /// Stops the clients, gets a final reply to every write, and hands over what they found.
    pub fn stop(&mut self, recorder: &Arc<Recorder>, verdict: &mut Verdict) -> Result<()> {
        self.clients.clear();
        verdict.absorb(std::mem::take(&mut self.verdict.lock().unwrap()));
        self.writers.iter().try_for_each(|writer| {
            let mut writer = writer.lock().unwrap();
            insist(&mut Actor::new(recorder, 0), |it| writer.settle(it, verdict).then_some(()))
        })
    }

    /// Once the load has stopped, this cluster must hold every write and each writer's last outcome.
    pub fn audit(&self, recorder: &Arc<Recorder>, verdict: &mut Verdict) -> Result<()> {
        let actor = &mut Actor::new(recorder, 0);
        for journal in &self.journals {
            let (mut follower, reads) = (Follower::new(journal), reader::all_reads(&journal.keys));
            insist(actor, |actor| follower.read(actor, &reads, verdict).then_some(()))?;
            let peek = alone(cmd("PEEK").arg(journal.last_id()));
            let outcome = insist(actor, |it| it.ask(&peek)?.pop().filter(|it| !is_not_final(it)))?;
            let first = outcome.as_sequence().and_then(<[Value]>::first);
            let committed = first == Some(&Value::BulkString("committed".into()));
            verdict.expect(Promise::Durable, committed, || {
                format!("the outcome of {} is {}", journal.last_id(), brief(&outcome))
            });
        }
        Ok(())
    }

    /// How many writes have been acknowledged.
    pub fn writes(&self) -> usize {
        self.journals.iter().map(|journal| journal.acknowledged()).sum()
    }

    fn spawn(
        &mut self,
        recorder: &Arc<Recorder>,
        rate: u32,
        seeds: &mut Rng,
        act: impl FnMut(&mut Actor, &mut Rng, &mut Verdict) + Send + 'static,
    ) {
        let (act, all) = (Mutex::new(act), self.verdict.clone());
        let pace = Pace { clients: 1, rate };
        self.clients.push(Load::start(recorder, pace, seeds.u64(..), move |actor, rng| {
            let mut verdict = Verdict::default();
            act.lock().unwrap()(actor, rng, &mut verdict);
            all.lock().unwrap().absorb(verdict);
        }));
    }
}

impl Journal {
    fn new(writer: usize, has_sorted_sets: bool) -> Journal {
        let two = |kind| [0, 1].map(|number| format!("large:{writer}:{kind}:{number}"));
        let keys = Keys {
            version: format!("large:{writer}:version"),
            accounts: two("accounts"),
            hashes: two("hash"),
            sets: two("set"),
            string: format!("large:{writer}:string"),
            sorted_sets: has_sorted_sets.then(|| two("sorted")),
        };
        Journal { keys, writes: Mutex::default(), acknowledged: AtomicUsize::new(0) }
    }

    fn append(&self, commands: Vec<Command>) -> Arc<[Command]> {
        let commands: Arc<[Command]> = commands.into();
        self.writes.lock().unwrap().push(commands.clone());
        commands
    }

    fn last_id(&self) -> String {
        format!("{}:{}", self.keys.version, self.writes.lock().unwrap().len())
    }

    fn acknowledge(&self) {
        self.acknowledged.fetch_add(1, SeqCst);
    }

    fn acknowledged(&self) -> usize {
        self.acknowledged.load(SeqCst)
    }

    /// The writes that lead from one version to another, unless there are none that do.
    fn between(&self, from: usize, to: usize) -> Option<Vec<Arc<[Command]>>> {
        self.writes.lock().unwrap().get(from..to).map(Vec::from)
    }
}

fn block(id: Option<&str>, commands: &[Command]) -> Pipeline {
    let mut block = alone(&cmd("MULTI"));
    if let Some(id) = id {
        block.cmd("TXID").arg(id);
    }
    for Command { name, key, rest } in commands {
        block.cmd(name).arg(key).arg(rest);
    }
    block.cmd("EXEC");
    block
}

fn is_not_final(reply: &Value) -> bool {
    let codes = ["UNAVAILABLE", "OVERLOADED", "UNKNOWN", "SNAPSHOTLOST"];
    matches!(reply, Value::ServerError(error) if codes.contains(&error.code()))
}

fn brief(value: &impl Debug) -> String {
    format!("{value:?}").chars().take(120).collect()
}
