//! The engine half of a simulated disk: one group's rows, as they read and as they would survive.

use std::{collections::BTreeMap, ops::Bound};

use bytes::Bytes;
use tallyport_model::{
    Blob,
    disk::Applied,
    rows::{Changes, Query, Row},
};

use crate::rng::SeededRng;

#[derive(Clone)]
pub enum Write {
    Checkpoint(Vec<Bytes>, Applied),
    Wipe(Option<Applied>),
    Ingest(Vec<Row>),
    Install(Applied),
}

#[derive(Clone, Default)]
pub struct Rows {
    pub rows: BTreeMap<Blob, Blob>,
    pub applied: Option<Applied>,
}

impl Rows {
    pub fn load(&self, query: &Query) -> Vec<Row> {
        query.answer(&self.rows)
    }

    /// About `max_bytes` of the rows that follow `after`, and whether they are the last.
    pub fn chunk(&self, after: Option<Blob>, max_bytes: usize) -> (Vec<Row>, bool) {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let mut rest = self.rows.range((start, Bound::Unbounded));
        let (mut rows, mut bytes) = (Vec::new(), 0);
        for (name, value) in rest.by_ref() {
            rows.push(row((name, value)));
            bytes += name.len() + value.len();
            if bytes >= max_bytes {
                break;
            }
        }
        (rows, rest.next().is_none())
    }

    fn apply(&mut self, write: &Write) {
        match write {
            Write::Checkpoint(bodies, applied) => {
                for change in bodies.iter().flat_map(|body| Changes::decode(body)) {
                    change.expect("a committed entry decodes").apply(&mut self.rows);
                }
                self.applied = Some(applied.clone());
            }
            Write::Wipe(applied) => {
                *self = Rows { rows: BTreeMap::new(), applied: applied.clone() }
            }
            Write::Ingest(rows) => {
                self.rows.extend(rows.iter().map(|row| (row.name.clone(), row.value.clone())));
            }
            Write::Install(applied) => self.applied = Some(applied.clone()),
        }
    }
}

fn row((name, value): (&Blob, &Blob)) -> Row {
    Row { name: name.clone(), value: value.clone() }
}

#[derive(Clone, Default)]
pub struct Engine {
    pub readable: Rows,
    flushed: Rows,
    unflushed: Vec<Write>,
}

impl Engine {
    pub fn write(&mut self, write: Write) {
        self.readable.apply(&write);
        self.unflushed.push(write);
    }

    /// Returns the index of the checkpoint that this made durable, if any.
    pub fn flush(&mut self) -> Option<u64> {
        let checkpointed = matches!(self.unflushed.last(), Some(Write::Checkpoint(..)));
        self.unflushed.drain(..).for_each(|write| self.flushed.apply(&write));
        self.flushed.applied.as_ref().filter(|_| checkpointed).map(|applied| applied.position.index)
    }

    pub fn crash(&mut self, rng: &mut SeededRng) {
        let some = rng.below(self.unflushed.len() + 1);
        self.unflushed.truncate(rng.pick(&[0, some]));
        self.flush();
        self.readable = self.flushed.clone();
    }
}
