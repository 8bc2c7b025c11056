//! A real standby, over an engine of its own that stores and answers only when told to.

use std::collections::BTreeMap;

use bytes::Bytes;
use tallyport_model::{Blob, Clock, Instant, rows::Row};
use tallyport_shard::{Effect, Leader, LoadId, Standby, Tuning};

use crate::shard::{Shard, apply};

pub struct Transferee {
    pub standby: Standby,
    rows: BTreeMap<Blob, Blob>,
    followed: usize,
    unstored: Vec<Bytes>,
    loads: Vec<(LoadId, Vec<Row>)>,
}

impl Transferee {
    pub fn of(shard: &Shard) -> Transferee {
        let (rows, followed) = (shard.committed_rows(), shard.committed);
        let txn_records = Leader::txn_records_query().answer(&rows);
        let standby = Standby::new(txn_records, Tuning::default());
        let (standby, unstored, loads) = (standby.expect("rows decode"), vec![], vec![]);
        Transferee { standby, rows, followed, unstored, loads }
    }

    pub fn follow(&mut self, shard: &Shard) {
        for entry in &shard.log[self.followed..shard.committed] {
            self.followed += 1;
            let number = self.followed as u64;
            self.standby.follow(number, entry, shard.clock.now()).expect("entries decode");
            self.unstored.push(entry.clone());
        }
    }

    pub fn store(&mut self) {
        self.unstored.drain(..).for_each(|entry| apply(&mut self.rows, &entry));
        self.standby.stored(self.followed as u64);
    }

    /// Reads all that the leader has in memory from the engine, as that is now.
    pub fn begin_loads(&mut self, shard: &Shard) {
        for effect in self.standby.warm(shard.leader.warmup_keys(0).keys.into_iter()) {
            let Effect::Load { load, query } = effect else { panic!("{effect:?} is no load") };
            self.loads.push((load, query.answer(&self.rows)));
        }
    }

    pub fn finish_loads(&mut self) {
        for (load, rows) in self.loads.drain(..) {
            self.standby.loaded(load, rows).expect("rows decode");
        }
    }

    /// Its engine starts out stalled.
    pub fn succeed(self, now: Instant) -> Shard {
        let mut clock = Clock::new(now, Default::default());
        let leader = Leader::succeed(self.standby, now.0, &mut clock).expect("rows decode");
        let mut shard = Shard::new(leader, clock, self.rows);
        (shard.inherited, shard.loads, shard.stalls.engine) = (self.unstored, self.loads, true);
        shard
    }
}
