//! Keeps `TIME` from running backwards along the commits on a key, in a block or a script in its session.
//!
//! A first run shows which keys the command uses. Those are read, for the sake of a timestamp that is
//! above every commit on them. Only then is the time taken, and the command runs again. It commits only
//! if none of its keys has been written since that timestamp, so every earlier commit had an earlier time.
//! A timestamp is never compared with the wall time, from which it may differ by any amount.
//!
//! Many scripts must be able to stamp different fields or members of one key at once. So a key of which
//! it only writes some unseen gets a [`Timed`] check, and its leader looks at those alone.

use tallyport_model::{
    Blob, Timestamp,
    request::Request,
    step::{Op, Reach, ScriptOp, Step, Timed},
};

use crate::{limits::time_order::LOSSES_BEFORE_QUEUING, plan::scripts::Place};

#[derive(Default)]
pub struct TimeOrder {
    /// The keys of the latest run that was told the time.
    keys: Vec<Blob>,
    /// What that run writes unseen in other keys, in order.
    stamps: Vec<Place>,
    /// A read of each of those keys. It waits for no more than a write of its first stamp would.
    reads: Vec<Step>,
    losses: u32,
    pub stage: Stage,
}

/// How far the present try has come.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Stage {
    #[default]
    Unread,
    Reading,
    /// The keys have been read at this timestamp, and the time must be taken afresh.
    AwaitingTime(Timestamp),
    Dated {
        since: Timestamp,
        time: Timestamp,
    },
}

impl TimeOrder {
    /// Takes the steps of a run that was told the time, and the version checks of what its scripts saw.
    pub fn note_run(&mut self, steps: &[Step], seen: Vec<Step>, may_read: impl Fn(&[u8]) -> bool) {
        let ordered = steps.iter().filter(|it| it.has_order()).chain(&seen);
        self.keys = ordered.map(|step| step.key.clone()).collect();
        self.keys.sort_unstable();
        self.keys.dedup();
        let is_stamp = |step: &&Step| {
            self.keys.binary_search(&step.key).is_err()
                && !matches!(step.reach(), Reach::Nothing | Reach::Adds(_))
        };
        let stamps = steps.iter().filter(is_stamp);
        self.stamps = stamps.map(|step| (step.key.clone(), step.op.field().cloned())).collect();
        self.stamps.sort_unstable();
        self.stamps.dedup();
        let read = |(key, field): &Place| match may_read(key) {
            true => check(key, Op::Exists { field: field.clone() }),
            false => check(key, Op::Unchanged { since: Timestamp(0) }),
        };
        self.reads = self.first_stamps().map(read).collect();
    }

    /// Another try begins.
    pub fn restart(&mut self) {
        self.losses += u32::from(matches!(self.stage, Stage::Dated { .. }));
        self.stage = Stage::Unread;
    }

    /// The read that must come before the time, if this try needs one and has not made it.
    pub fn begin_read(&mut self) -> Option<Request> {
        let is_needed = !self.keys.is_empty() || !self.stamps.is_empty();
        (self.stage == Stage::Unread && is_needed).then(|| {
            self.stage = Stage::Reading;
            let reads = self.key_checks(Timestamp(0)).chain(self.reads.iter().cloned());
            Request::Read(reads.map(|step| Step { answered: true, ..step }).collect())
        })
    }

    /// The steps that fail if a key or a stamp may have had a later time.
    pub fn checks(&self) -> impl Iterator<Item = Step> {
        let (since, time) = match self.stage {
            Stage::Dated { since, time } => (since, time),
            _ => Default::default(),
        };
        let stamps = self.first_stamps().map(move |(key, field)| {
            check(key, ScriptOp::Timed(Timed { field: field.clone(), since, time }).into())
        });
        self.key_checks(since).chain(stamps)
    }

    /// The stamps that it must reserve if this try is lost too.
    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.stamps.iter().filter(|_| self.losses + 1 >= LOSSES_BEFORE_QUEUING).cloned()
    }

    fn first_stamps(&self) -> impl Iterator<Item = &Place> {
        self.stamps.chunk_by(|(a, _), (b, _)| a == b).map(|on_key| &on_key[0])
    }

    fn key_checks(&self, since: Timestamp) -> impl Iterator<Item = Step> {
        self.keys.iter().map(move |key| check(key, Op::Unchanged { since }))
    }

    pub fn memory(&self) -> usize {
        size_of_val(&*self.keys) + size_of_val(&*self.stamps) + size_of_val(&*self.reads)
    }
}

fn check(key: &Blob, op: Op) -> Step {
    Step { key: key.clone(), op, position: 0, answered: false }
}
