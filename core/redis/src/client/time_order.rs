//! Keeps `TIME` from running backwards along the commits on a key, in a block or a script in its session.
//!
//! A first run shows which keys the command uses. Those are read, for the sake of a timestamp that is
//! above every commit on them. Only then is the time taken, and the command runs again. It commits only
//! if none of its keys has been written since that timestamp, so every earlier commit had an earlier time.
//! A timestamp is never compared with the wall time, from which it may differ by any amount.

use tallyport_model::{
    Blob, Timestamp,
    request::Request,
    step::{Op, Step},
};

#[derive(Default)]
pub struct TimeOrder {
    /// The keys of the latest run that was told the time.
    keys: Vec<Blob>,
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
    Dated(Timestamp),
}

impl TimeOrder {
    /// Takes the steps of a run that was told the time, and the version checks of what its scripts saw.
    pub fn note_run(&mut self, steps: &[Step], seen: Vec<Step>) {
        self.keys = steps
            .iter()
            .filter(|it| it.has_order())
            .chain(&seen)
            .map(|step| step.key.clone())
            .collect();
        self.keys.sort_unstable();
        self.keys.dedup();
    }

    /// The read that must come before the time, if this try needs one and has not made it.
    pub fn begin_read(&mut self) -> Option<Request> {
        (self.stage == Stage::Unread && !self.keys.is_empty()).then(|| {
            self.stage = Stage::Reading;
            Request::Read(self.checks().map(|step| Step { answered: true, ..step }).collect())
        })
    }

    /// The steps that fail if a key has been written since the time was taken.
    pub fn checks(&self) -> impl Iterator<Item = Step> {
        let since = if let Stage::Dated(at) = self.stage { at } else { Timestamp(0) };
        let op = Op::Unchanged { since };
        self.keys.iter().map(move |key| Step {
            key: key.clone(),
            op: op.clone(),
            position: 0,
            answered: false,
        })
    }

    pub fn memory(&self) -> usize {
        size_of_val(&*self.keys)
    }
}
