//! Keeps `TIME` from running backwards along the commits on a key, in a block or a script in its session.
//!
//! A first run shows which keys the command uses. Those are read, for the sake of a timestamp that is
//! above every commit on them. Only then is the time taken, and the command runs again. It commits only
//! if none of its keys has been written since that timestamp, so every earlier commit had an earlier time.
//! A timestamp is never compared with the wall time, from which it may differ by any amount.
//!
//! Many scripts must be able to stamp different fields or members of one key at once. So those that a
//! script overwrites unseen are read with the keys, and are checked by their values.

use tallyport_model::{
    Blob, Timestamp, codec,
    collections::{
        CollectionOp, OrderedKind,
        sorted_set::{SortedSet, SortedSetStep},
    },
    request::Request,
    step::{Op, Output, ScriptOp, Step, WriteOp},
};

use crate::plan::scripts::Place;

/// Beyond so many overwritten fields and members, or so many bytes in them, their keys are checked instead.
/// The checks then add little to any request.
const MAX_STAMPS: usize = 128;
const MAX_STAMP_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct TimeOrder {
    /// The keys of the latest run that was told the time.
    keys: Vec<Blob>,
    /// Reads of what that run overwrites in other keys, each with its output from before the time was taken.
    /// One that only the dated run has named, as by its time, has none, and is expected to be new.
    stamps: Vec<(Step, Option<Output>)>,
    /// An earlier try had such a stamp and failed, so none is expected to be new any more.
    has_misjudged: bool,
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
    pub fn note_run(&mut self, steps: &[Step], seen: Vec<Step>, may_read: impl Fn(&[u8]) -> bool) {
        let ordered = steps.iter().filter(|it| it.has_order() || removes_unnamed(it)).chain(&seen);
        let keys = ordered.map(|step| step.key.clone()).collect();
        let earlier_keys = std::mem::replace(&mut self.keys, keys);
        self.keys.sort_unstable();
        let is_unordered = |step: &&Step| self.keys.binary_search(&step.key).is_err();
        let reads =
            Vec::from_iter(steps.iter().filter(is_unordered).flat_map(reads_of_overwritten));
        let (earlier, are_few) = (std::mem::take(&mut self.stamps), reads.len() <= MAX_STAMPS);
        let may_be_unread = !self.has_misjudged || !matches!(self.stage, Stage::Dated(_));
        let mut bytes = 0;
        for read in reads {
            let is_same = |(it, _): &&(Step, _)| (&it.key, &it.op) == (&read.key, &read.op);
            let output = earlier.iter().find(is_same).and_then(|(_, output)| output.clone());
            bytes += output.as_ref().map_or(0, Output::size);
            if are_few
                && bytes <= MAX_STAMP_BYTES
                && output.as_ref().map_or(may_be_unread, |it| !matches!(it, Output::Failed(_)))
                && earlier_keys.binary_search(&read.key).is_err()
                && may_read(&read.key)
            {
                self.stamps.push((read, output));
            } else {
                self.keys.push(read.key);
            }
        }
        self.keys.sort_unstable();
        self.keys.dedup();
    }

    /// Another try begins. It might name yet another field that is not new, so it checks such a field's key.
    pub fn restart(&mut self) {
        self.stage = Stage::Unread;
        self.has_misjudged |= self.stamps.iter().any(|(_, output)| output.is_none());
        let unread = self.stamps.extract_if(.., |(_, output)| output.is_none());
        self.keys.extend(unread.map(|(read, _)| read.key));
        self.keys.sort_unstable();
        self.keys.dedup();
    }

    /// The read that must come before the time, if this try needs one and has not made it.
    pub fn begin_read(&mut self) -> Option<Request> {
        let is_needed = !self.keys.is_empty() || !self.stamps.is_empty();
        (self.stage == Stage::Unread && is_needed).then(|| {
            self.stage = Stage::Reading;
            let reads = self.key_checks().chain(self.stamps.iter().map(|(read, _)| read.clone()));
            Request::Read(reads.map(|step| Step { answered: true, ..step }).collect())
        })
    }

    /// Takes the answer to that read.
    pub fn end_read(&mut self, at: Timestamp, outputs: Vec<Output>) {
        self.stage = Stage::AwaitingTime(at);
        for ((_, before), output) in self.stamps.iter_mut().rev().zip(outputs.into_iter().rev()) {
            *before = Some(output);
        }
    }

    /// The steps that fail if a key or a stamp has been written since the time was taken.
    pub fn checks(&self) -> impl Iterator<Item = Step> {
        let stamps = self.stamps.iter().flat_map(|(read, output)| {
            let output = output.as_ref().unwrap_or(&Output::Nil);
            let check =
                ScriptOp::Returned { field: read.op.field().cloned(), output: output.clone() };
            [read.clone(), Step { op: check.into(), ..read.clone() }]
        });
        self.key_checks().chain(stamps)
    }

    /// Where its stamps are, which a command that has lost a race must reserve.
    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.stamps.iter().map(|(read, _)| (read.key.clone(), read.op.field().cloned()))
    }

    fn key_checks(&self) -> impl Iterator<Item = Step> {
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
        let values = self.stamps.iter().flat_map(|(_, output)| output).map(Output::size);
        size_of_val(&*self.keys) + size_of_val(&*self.stamps) + values.sum::<usize>()
    }
}

/// Reads of the fields and scores in which a step would replace another script's time, or remove it.
fn reads_of_overwritten(step: &Step) -> Vec<Step> {
    let get = |field: &Blob| vec![Op::Get { field: Some(field.clone()) }];
    let score = |member| SortedSet::op(&SortedSetStep::Score(member));
    let reads = match &step.op {
        Op::Set { field: Some(field), .. } | Op::Delete { field: Some(field) } => get(field),
        Op::WriteOp { field: Some(field), edit } if matches!(**edit, WriteOp::Store { .. }) => {
            get(field)
        }
        _ => match sorted_set_step(step) {
            // Raising a score, as `ZADD GT` does, takes no time back.
            Some(SortedSetStep::Add { members, only, .. }) if only.greater != Some(true) => {
                members.into_iter().map(|(_, it)| score(it)).collect()
            }
            Some(SortedSetStep::Remove(members)) => members.into_iter().map(score).collect(),
            _ => Vec::new(),
        },
    };
    reads
        .into_iter()
        .map(|op| Step { key: step.key.clone(), op, answered: false, ..*step })
        .collect()
}

/// Whether a step removes members that it does not name, so that only its whole key can be checked.
fn removes_unnamed(step: &Step) -> bool {
    matches!(
        sorted_set_step(step),
        Some(SortedSetStep::RemoveSpan { .. } | SortedSetStep::Pop { .. })
    )
}

fn sorted_set_step(step: &Step) -> Option<SortedSetStep> {
    let Op::Collection(op) = &step.op else { return None };
    let CollectionOp::Step { kind: SortedSet::KIND, step, .. } = &**op else { return None };
    codec::decode(step).ok()
}
