//! A real leader over a make-believe log and engine, any part of which can be made to stall.

use std::{borrow::Cow, collections::BTreeMap};

use bytes::Bytes;
use tallyport_model::{
    Address, Blob, Clock, Message,
    protocol::ToShard,
    records::{Recipient, ToShardRef},
    rows::{Changes, Query, Range, Row, compact},
    split,
};
use tallyport_shard::{Effect, Leader, LoadId, Tuning};

#[derive(Default)]
pub struct Stalls {
    /// Batches are not taken, as when too many entries are in flight.
    pub proposals: bool,
    /// Batches do not commit.
    pub log: bool,
    /// No majority confirms the leader.
    pub rounds: bool,
    /// Committed batches do not reach the engine.
    pub engine: bool,
    /// The engine's answers, though read at once, do not reach the leader.
    pub loads: bool,
}

pub struct Shard {
    pub leader: Leader,
    pub clock: Clock,
    pub stalls: Stalls,
    /// How many batches a voter that has stopped has, and how many it may have been sent.
    pub stopped_voter: Option<(u64, u64)>,
    pub rows: BTreeMap<Blob, Blob>,
    pub log: Vec<Bytes>,
    /// Its predecessor's entries that the engine lacks.
    pub inherited: Vec<Bytes>,
    pub committed: usize,
    stored: usize,
    rounds: u64,
    pub loads: Vec<(LoadId, Vec<Row>)>,
    /// The size of all the rows that the leader has been given.
    pub loaded_bytes: usize,
    /// The pages that the engine has been asked for.
    pub ranges: Vec<Range>,
    /// What it has sent to the child of a split.
    pub to_child: Vec<split::Message>,
    views: BTreeMap<u64, BTreeMap<Blob, Blob>>,
}

impl Shard {
    pub fn elect(rows: BTreeMap<Blob, Blob>, tuning: &Tuning, mut clock: Clock) -> Shard {
        // A seed of 0 on every shard would give cursors that seem to have no fingerprint.
        let (txn_records, seed) = (Leader::txn_records_query().answer(&rows), clock.now().0 + 1);
        let leader =
            Leader::new(txn_records, tuning.clone(), seed, &mut clock).expect("rows decode");
        Shard::new(leader, clock, rows)
    }

    pub fn new(leader: Leader, clock: Clock, rows: BTreeMap<Blob, Blob>) -> Shard {
        let (stalls, log, inherited, committed, stored, rounds, loads, views) = Default::default();
        Shard {
            leader,
            clock,
            stalls,
            stopped_voter: None,
            rows,
            log,
            inherited,
            committed,
            stored,
            rounds,
            loads,
            loaded_bytes: 0,
            ranges: Vec::new(),
            to_child: Vec::new(),
            views,
        }
    }

    pub fn cut_off(&mut self) {
        (self.stalls.log, self.stalls.rounds) = (true, true);
    }

    pub fn note_rebuilt(&mut self, term: u64) {
        self.leader.note_rebuilt(term, &self.clock);
    }

    /// What a successor would find.
    pub fn committed_rows(&self) -> BTreeMap<Blob, Blob> {
        let mut rows = self.rows.clone();
        self.inherited.iter().for_each(|batch| apply(&mut rows, batch));
        self.log[self.stored..self.committed].iter().for_each(|batch| apply(&mut rows, batch));
        rows
    }

    /// Gives the leader a message as its node would, with an engine that has every row at hand unless
    /// loads are stalled.
    pub fn receive(&mut self, from: Address, shards: u16, message: ToShard) {
        let Shard { leader, clock, stalls, rows, loaded_bytes, .. } = self;
        let engine = &mut |query: &Query| {
            let found = (!stalls.loads).then(|| query.answer(rows))?;
            *loaded_bytes += found.iter().map(Row::size).sum::<usize>();
            Some(found)
        };
        let flat = |view: ToShardRef| {
            if leader.is_addressee_ref(from, shards, &view, clock.now()) {
                leader.receive_ref(from, &view, engine, clock);
            }
        };
        if message.with_view(flat).is_none()
            && leader.is_addressee(from, shards, &message, clock.now())
        {
            leader.receive(from, message, clock);
        }
    }

    /// Does all that is not stalled. Returns whether there was anything, and adds the messages.
    pub fn turn(&mut self, messages: &mut Vec<(Recipient, Message)>) -> bool {
        let (leader, now) = (&mut self.leader, self.clock.now());
        let loads = if self.stalls.loads { Vec::new() } else { std::mem::take(&mut self.loads) };
        let mut busy = !loads.is_empty();
        for (load, rows) in loads {
            self.loaded_bytes += rows.iter().map(Row::size).sum::<usize>();
            leader.loaded(load, rows, &mut self.clock).expect("rows decode");
        }
        leader.note_voters(self.stopped_voter.into_iter(), now);
        leader.release_held(&mut |_| None, &mut self.clock);
        if leader.deadline().is_some_and(|due| due <= now) {
            leader.tick(&mut self.clock);
        }
        if !self.stalls.proposals {
            let expand = |entry: Bytes| match compact::expand(&entry) {
                Cow::Borrowed(_) => entry,
                Cow::Owned(plain) => plain.into(),
            };
            self.log.extend(leader.take_batch(now).map(expand));
        }
        self.rounds += u64::from(leader.take_round());
        if !self.stalls.log {
            self.committed = self.log.len();
            leader.committed(self.committed as u64);
        }
        if !self.stalls.rounds {
            leader.confirmed(self.rounds);
        }
        if !self.stalls.engine {
            self.inherited.drain(..).for_each(|batch| apply(&mut self.rows, &batch));
            self.log[self.stored..self.committed].iter().for_each(|it| apply(&mut self.rows, it));
            self.stored = self.committed;
            leader.stored(self.stored as u64);
        }
        for (to, message) in leader.outgoing().take_messages() {
            busy = true;
            match (to, message) {
                (Recipient::At(_), Message::Shard(ToShard::Split(it))) => self.to_child.push(*it),
                other => messages.push(other),
            }
        }
        for effect in leader.effects().collect::<Vec<_>>() {
            busy = true;
            match effect {
                Effect::Load { load, query } => {
                    self.loads.push((load, query.answer(&self.rows)));
                    if let Query::Range(range) = query {
                        self.ranges.push(*range);
                    }
                }
                Effect::OpenView { view } => {
                    self.views.insert(view, self.rows.clone());
                    leader.view_opened(view);
                }
                Effect::LoadView { view, load, query } => {
                    self.loads.push((load, query.answer(&self.views[&view])));
                }
                Effect::Event(_) | Effect::ReadClocks | Effect::AskChild(_) => {}
                Effect::CloseView { view } => drop(self.views.remove(&view)),
            }
        }
        assert_eq!(self.leader.verify(now), Ok(()));
        busy
    }

    /// Evicts all that may be evicted, and then has memory to spare again.
    pub fn evict(&mut self) {
        self.leader.set_memory(0);
        for _ in 0..4 {
            self.clock.advance(self.clock.now() + Tuning::default().sweep);
            self.leader.tick(&mut self.clock);
        }
        self.leader.set_memory(usize::MAX);
    }

    pub fn assert_tidy(&mut self) {
        self.evict();
        let report = self.leader.report(self.clock.now());
        let left = report.open_intents + report.records + report.waiting + report.cached_bytes;
        assert_eq!(left, 0, "left over: {report:?}");
        assert_eq!(report.pins + self.views.len(), 0, "a pin is left");
        let mut txn_records = Leader::txn_records_query().answer(&self.rows);
        // Marks have names of two bytes, and intents and pages longer ones.
        txn_records.retain(|row| row.name.len() > 2);
        assert!(txn_records.is_empty(), "more than the marks is left in {txn_records:?}");
        assert_eq!(self.leader.deadline(), None, "an idle shard still wakes");
    }
}

pub fn apply(rows: &mut BTreeMap<Blob, Blob>, batch: &[u8]) {
    for change in Changes::decode(batch) {
        change.expect("batches decode").apply(rows);
    }
}
