//! Snapshot reads.
//!
//! A read raises the clock to its timestamp, so whatever prepares here afterwards commits later.
//! The intents that are already here must each be *explained*: resolved, or looked up and found
//! undecided. The reply also names the newest commit on the keys, so that a coordinator whose
//! clock is behind reads again and misses nothing that was acknowledged.
//!
//! Only that needs a leader that still leads, and news of every intent. The second pass wants just
//! the values at its timestamp, which the logged ceiling lets even a deposed leader vouch for.

use tallyport_model::{
    Address, Clock, HashSet, Instant, Timestamp, probe,
    protocol::{Attempt, Pass, Reading, Refusal, ToCoordinator, Voucher},
    step::{Output, Step},
};

use crate::{
    Effect, Leader,
    cache::Sleeper,
    plan::{Limits, Plan},
};

pub struct Asking {
    pub from: Address,
    pub call: Attempt,
    pub at: Timestamp,
    pub pass: Pass,
    pub bulky: bool,
    pub voucher: Option<Voucher>,
}

pub struct Reader {
    asking: Asking,
    plan: Plan,
    arrived: Instant,
    /// The round that confirms this leader, or 0 if none is needed.
    round: u64,
    loads: usize,
    /// Its place among this leader's readers and lookups, once it has met the intents.
    serial: Option<u64>,
    unexplained: usize,
}

impl Leader {
    pub(crate) fn read(&mut self, asking: Asking, steps: Vec<Step>, clock: &mut Clock) {
        if self.readers.contains_key(&asking.call) {
            return;
        }
        let (plan, arrived) = (Plan::new(steps, None, &mut self.cache), clock.now());
        let mut reader =
            Reader { asking, plan, arrived, round: 0, loads: 0, serial: None, unexplained: 0 };
        if self.readers.len() + self.outbox.unconfirmed() >= self.tuning.max_parked {
            probe::reached("a shard is too busy to read");
            return self.turn_away(reader, Refusal::Busy);
        }
        if self.restoration.is_under_way() {
            return self.turn_away(reader, Refusal::Blocked);
        }
        self.counters.reads += 1;
        // Asked for now, so that it is over by the time that any intents have been explained.
        if reader.asking.voucher.is_none() && reader.asking.pass != Pass::Second {
            reader.round = self.outbox.ask_for_round();
        }
        self.serve(reader, clock);
    }

    /// Takes a read as far as it can go: to its reply, or back among the parked.
    fn serve(&mut self, mut reader: Reader, clock: &mut Clock) {
        let room = if reader.asking.bulky { usize::MAX } else { self.tuning.bulky };
        reader.loads = reader.plan.load(
            Sleeper::Reader(reader.asking.call),
            Limits::Read { room },
            &mut self.cache,
            &mut self.outbox,
        );
        if reader.loads == 0 {
            reader.loads =
                self.clear_overdue(&reader.plan, Sleeper::Reader(reader.asking.call), clock);
        }
        if reader.loads == 0 && reader.serial.is_none() {
            clock.observe(reader.asking.at);
            if reader.asking.pass == Pass::Alone {
                reader.asking.at = clock.reading();
            }
            self.outbox.note_read(reader.asking.at);
            let mut met = self.intents_met(&reader.plan);
            if reader.asking.pass == Pass::Second {
                met.retain(|attempt| self.intents[attempt].commits_above < reader.asking.at);
            }
            if met.iter().any(|&attempt| self.is_stuck(attempt, clock.now())) {
                probe::reached("a read meets a stuck intent");
                return self.turn_away(reader, Refusal::Blocked);
            }
            self.await_news(&mut reader, met, clock.now());
        }
        if reader.loads + reader.unexplained > 0 {
            self.readers.insert(reader.asking.call, reader);
            return;
        }

        let versions = reader.plan.keys().map(|id| self.cache[id].version);
        let mut newest = versions.max().unwrap_or_default();
        match reader.asking.pass {
            Pass::Alone if newest > reader.asking.at => {
                probe::reached("a lone shard makes a read's second pass itself");
                (reader.asking.pass, reader.asking.at, reader.serial) =
                    (Pass::Second, newest, None);
                return self.serve(reader, clock);
            }
            Pass::Second => newest = newest.min(reader.asking.at),
            Pass::Alone | Pass::First => {}
        }

        if let Some(expected) = reader.plan.excess.filter(|&it| it > room) {
            return self.ask_for_room(reader, expected);
        }
        let outputs = reader.plan.read(reader.asking.at, &self.cache);
        let bytes: usize = outputs.iter().flatten().map(Output::size).sum();
        if bytes > room {
            return self.ask_for_room(reader, bytes);
        }
        let Reader { asking: Asking { from, call, at, .. }, plan, round, .. } = reader;
        let reading = Reading { at, newest, outputs };
        let ceiling = self.ledger.cover(at, &self.tuning, &mut self.outbox);
        let batch = ceiling.max(plan.certain_after(&self.cache));
        let message = ToCoordinator::Read { call, result: Ok(reading) };
        self.outbox.send_after_round(round, batch, Effect::Reply { to: from, message });
        plan.finish(&mut self.cache);
    }

    fn ask_for_room(&mut self, reader: Reader, bytes: usize) {
        probe::reached("a reply needs room");
        self.turn_away(reader, Refusal::Bulky { bytes: bytes.try_into().unwrap_or(u32::MAX) });
    }

    /// Every pending write on what the plan reads, whatever its timestamp: it may already have
    /// been committed and acknowledged. But not one whose `Prepared` is still in the outbox, which
    /// will see to it that the attempt commits after this read.
    fn intents_met(&self, plan: &Plan) -> Vec<Attempt> {
        let held = plan.steps_with_keys().filter(|(_, id)| self.cache[*id].claims.is_held());
        let mut held: Vec<_> = held.map(|(step, id)| (id, step.op.field())).collect();
        // A request may name one crowded counter many thousands of times.
        held.sort_unstable();
        held.dedup();
        let mut met = Vec::new();
        for (id, field) in held {
            let writers = self.cache[id].claims.holders(field).filter(|it| it.want.writes);
            met.extend(writers.map(|claim| claim.attempt));
        }
        met.sort_unstable();
        met.dedup();
        met.retain(|attempt| self.outbox.has_committed(self.intents[attempt].logged_in));
        met
    }

    fn await_news(&mut self, reader: &mut Reader, met: Vec<Attempt>, now: Instant) {
        self.serial += 1;
        (reader.serial, reader.unexplained) = (Some(self.serial), met.len());
        for attempt in met {
            let intent = self.intents.get_mut(&attempt).expect("a claim goes with its intent");
            if intent.readers.is_empty() {
                self.lookups_due.push_back((now + self.tuning.lookup_delay, attempt));
            }
            intent.readers.push((self.serial, reader.asking.call));
        }
    }

    /// One of the intents that a reader met is no longer in its way. The serial number tells it
    /// from a later copy of the same call.
    pub(crate) fn explain(&mut self, serial: u64, call: Attempt, clock: &mut Clock) {
        if let Some(reader) = self.readers.get_mut(&call).filter(|it| it.serial == Some(serial)) {
            reader.unexplained -= 1;
            self.resume(call, clock);
        }
    }

    pub(crate) fn reader_loaded(&mut self, call: Attempt, clock: &mut Clock) {
        if let Some(reader) = self.readers.get_mut(&call) {
            reader.loads = reader.loads.saturating_sub(1);
            self.resume(call, clock);
        }
    }

    fn resume(&mut self, call: Attempt, clock: &mut Clock) {
        if self.readers.get(&call).is_some_and(|reader| reader.loads + reader.unexplained == 0) {
            let reader = self.readers.remove(&call).expect("it was just found");
            self.serve(reader, clock);
        }
    }

    pub(crate) fn sweep_readers(&mut self, now: Instant) {
        if self.readers.is_empty() {
            return;
        }
        let patience = self.tuning.read_patience;
        let stuck = self.intents.iter().filter(|(attempt, _)| self.is_stuck(**attempt, now));
        let doomed: HashSet<u64> =
            stuck.flat_map(|(_, intent)| &intent.readers).map(|(serial, _)| *serial).collect();
        let expired = self.readers.extract_if(|_, reader| {
            reader.arrived + patience <= now || reader.serial.is_some_and(|it| doomed.contains(&it))
        });
        for (_, reader) in expired.collect::<Vec<_>>() {
            let refusal = if reader.unexplained > 0 { Refusal::Blocked } else { Refusal::Busy };
            self.turn_away(reader, refusal);
        }
    }

    fn turn_away(&mut self, reader: Reader, refusal: Refusal) {
        let message = ToCoordinator::Read { call: reader.asking.call, result: Err(refusal) };
        self.outbox.send(Effect::Reply { to: reader.asking.from, message });
        reader.plan.finish(&mut self.cache);
    }
}
