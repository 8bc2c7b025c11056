//! The makings of a request: its steps, its ID and its fingerprint, each checked against its limit.

pub mod lifetimes;
pub mod publications;
mod questions;
pub mod read_phase;
pub mod scripts;
pub mod seed;

use tallyport_model::{
    Blob, Slot,
    step::{Op, OpRef, Step, Steps, UnixMillis},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    error::{Limit, Result},
    limits::{BUFFER_BYTES, MAX_ID_BYTES, MAX_KEY_BYTES, MAX_REQUEST_BYTES, plan::LONG_KEY_BYTES},
    plan::read_phase::ReadPhase,
    reply::ReplyFormat,
    resp::Arguments,
};

/// Adds a command's steps to a plan, and says how their outputs make its reply. It checks its
/// arguments before it [asks](crate::plan::read_phase) anything, so that `MULTI` can refuse it at once.
pub type Compile = fn(Arguments, &mut Plan) -> Result<ReplyFormat>;

/// Steps being collected from one or more commands or clauses.
#[derive(Default)]
pub struct Plan {
    /// The steps, unless there is a read phase.
    pub flat: Steps,
    /// The steps, if there is one. Its questions and its scripts look back at them, and rework them.
    pub steps: Vec<Step>,
    /// Whom to blame for the steps that come next.
    pub position: u32,
    /// A command names its key once, but each of its fields' steps carries a copy to the shard.
    pub key_bytes: usize,
    /// How many `LCS` commands there are.
    pub comparisons: usize,
    /// Only while a read-modify-write compiles.
    pub read_phase: Option<Box<ReadPhase>>,
    /// How many bytes of steps the node would take, if it has said.
    pub room: Option<usize>,
    /// The last long key, and its slot.
    pub long_key: Option<Box<(Blob, Slot)>>,
    /// The time from which [lifetimes] count if there is no read phase, and whether any does.
    pub origin: Option<UnixMillis>,
    pub has_lifetime: bool,
    /// Whether the reply to a `TTL` may count from that time too, because whoever starts it will move that.
    pub may_date_reply: bool,
}

/// An operation that a plan can take. The common ones are borrowed from their command's words.
pub trait Operation {
    fn field(&self) -> Option<&[u8]>;
    fn into_op(self) -> Op;
    fn push_to(self, steps: &mut Steps, key: &[u8], position: u32, answered: bool);
}

impl Operation for Op {
    fn field(&self) -> Option<&[u8]> {
        Op::field(self).map(|field| &**field)
    }

    fn into_op(self) -> Op {
        self
    }

    #[inline(never)]
    fn push_to(self, steps: &mut Steps, key: &[u8], position: u32, answered: bool) {
        steps.push_op(Slot::of(key), key, &self, position, answered);
    }
}

impl Operation for OpRef<'_> {
    #[inline(always)]
    fn field(&self) -> Option<&[u8]> {
        match *self {
            OpRef::Guard { field, .. }
            | OpRef::Get { field }
            | OpRef::Exists { field }
            | OpRef::Set { field, .. }
            | OpRef::Delete { field }
            | OpRef::Add { field, .. } => field,
            OpRef::GetIfString | OpRef::Count | OpRef::Fields | OpRef::Rare(_) => None,
        }
    }

    fn into_op(self) -> Op {
        self.to_op()
    }

    #[inline(always)]
    fn push_to(self, steps: &mut Steps, key: &[u8], position: u32, answered: bool) {
        steps.push(key, self, position, answered);
    }
}

impl Plan {
    /// For one command outside any block.
    #[inline(always)]
    pub fn of_one(arguments: Arguments) -> Plan {
        let flat = Steps::with_capacity(Plan::first_capacity(arguments));
        Plan { flat, position: 1, ..Plan::default() }
    }

    /// A step is seldom longer than its key's word was, and ten bytes.
    #[inline(always)]
    pub fn first_capacity(arguments: Arguments) -> usize {
        arguments.size().bytes.wrapping_add(arguments.len().wrapping_mul(10))
    }

    /// The same, for a node that has said how many bytes of steps it would take.
    #[inline(always)]
    pub fn within(room: Option<usize>, arguments: Arguments) -> Plan {
        let mut plan = Plan::of_one(arguments);
        plan.room = room;
        plan
    }

    /// Readies a plan that has no read phase for another command, and keeps its buffer.
    #[inline(always)]
    pub fn clear(&mut self) {
        self.flat.clear();
        (self.position, self.key_bytes, self.comparisons, self.has_lifetime) = (1, 0, 0, false);
    }

    /// Whether it has no memory of its own, as is usual once its steps have been taken.
    #[inline(always)]
    pub fn is_bare(&self) -> bool {
        // Every field is named, so that a new one cannot be overlooked.
        let Plan {
            read_phase,
            long_key,
            flat,
            steps,
            position: _,
            key_bytes: _,
            comparisons: _,
            room: _,
            origin: _,
            has_lifetime: _,
            may_date_reply: _,
        } = self;
        flat.memory() == 0 && steps.capacity() == 0 && read_phase.is_none() && long_key.is_none()
    }

    /// Says that so many steps will each have a copy of this key. If those would get the request
    /// refused, it fails before any is made, since a few KB as sent can come to megabytes.
    #[inline(always)]
    pub fn expect_copies(&self, key: &[u8], count: usize) -> Result {
        let bytes = key.len().saturating_mul(count);
        match self.room {
            _ if bytes < BUFFER_BYTES || key.len() > MAX_KEY_BYTES => Ok(()),
            Some(_) if bytes > MAX_REQUEST_BYTES => Err(Limit::Request.into()),
            Some(room) if bytes > room => Err(Limit::Memory.into()),
            _ => Ok(()),
        }
    }

    /// Adds a step whose output the reply needs.
    #[inline(always)]
    pub fn ask(&mut self, key: &[u8], op: impl Operation) -> Result {
        self.push(key, op, true)
    }

    /// Adds a step whose output the reply does not need.
    #[inline(always)]
    pub fn apply(&mut self, key: &[u8], op: impl Operation) -> Result {
        self.push(key, op, false)
    }

    #[inline(always)]
    pub fn memory(&self) -> usize {
        self.flat.memory().wrapping_add(self.steps.capacity().wrapping_mul(size_of::<Step>()))
    }

    /// Adds a step, and says whether the reply needs its output.
    #[inline(always)]
    pub fn push(&mut self, key: &[u8], op: impl Operation, answered: bool) -> Result {
        let are_short = key.len().max(op.field().map_or(0, <[u8]>::len)) <= MAX_KEY_BYTES;
        if !are_short || self.key_bytes >= BUFFER_BYTES || self.read_phase.is_some() {
            return self.push_unusual(key, op, answered);
        }
        self.key_bytes += key.len();
        op.push_to(&mut self.flat, key, self.position, answered);
        Ok(())
    }

    #[cold]
    #[inline(never)]
    fn push_unusual(&mut self, key: &[u8], op: impl Operation, answered: bool) -> Result {
        if key.len() > MAX_KEY_BYTES {
            return Err(Limit::Key.into());
        }
        if op.field().is_some_and(|field| field.len() > MAX_KEY_BYTES) {
            return Err(Limit::Field.into());
        }
        self.key_bytes += key.len();
        if self.key_bytes >= BUFFER_BYTES {
            if self.key_bytes > MAX_REQUEST_BYTES {
                return Err(Limit::Request.into());
            }
            if key.len() >= LONG_KEY_BYTES && self.read_phase.is_none() {
                self.push_long(key, op.into_op(), answered);
                return Ok(());
            }
        }
        match self.read_phase {
            None => op.push_to(&mut self.flat, key, self.position, answered),
            Some(_) => self.push_owned(key, op, answered),
        }
        Ok(())
    }

    /// Finding a slot takes far longer than comparing its key with the last.
    #[cold]
    fn push_long(&mut self, key: &[u8], op: Op, answered: bool) {
        self.long_key.take_if(|last| *last.0 != *key);
        let slot = self.long_key.get_or_insert_with(|| Box::new((key.into(), Slot::of(key)))).1;
        self.flat.push_op(slot, key, &op, self.position, answered);
    }

    #[cold]
    fn push_owned(&mut self, key: &[u8], op: impl Operation, answered: bool) {
        let op = op.into_op();
        // Here those steps share the key, so a block holds no more of it than the client has sent.
        let same = self.steps.last().filter(|last| last.key.heap_bytes() > 0 && *last.key == *key);
        let key = same.map_or_else(|| key.into(), |last| last.key.clone());
        self.steps.push(Step { key, op, position: self.position, answered });
    }
}

pub fn transaction_id(id: &[u8]) -> Result<Blob> {
    match id.len() {
        0 => Err(format!("ERR ID is empty: it must have 1 to {MAX_ID_BYTES} bytes").into()),
        1..=MAX_ID_BYTES => Ok(id.into()),
        _ => Err(Limit::Id.into()),
    }
}

/// A hash of a request's words, with keywords in one case and without their framing.
///
/// Receipts keep it for ever, so how it is computed must never change. For that reason it does not
/// hash the steps, which a later version may compile differently.
#[derive(Debug, Clone, Copy, Default)]
pub struct Fingerprint(pub u64);

impl Fingerprint {
    #[inline(always)]
    pub fn add(&mut self, word: impl AsRef<[u8]>) {
        self.0 = hash(word.as_ref(), self.0);
    }
}

#[inline(never)]
fn hash(word: &[u8], seed: u64) -> u64 {
    match word.len() {
        // Told that the word is short, the compiler saves no registers for the longer ones' code.
        ..=16 => xxh3_64_with_seed(word, seed),
        _ => hash_long(word, seed),
    }
}

#[inline(never)]
fn hash_long(word: &[u8], seed: u64) -> u64 {
    xxh3_64_with_seed(word, seed)
}

#[cfg(test)]
mod tests {
    use tallyport_model::step::Test;

    use super::*;

    #[test]
    fn a_remembered_slot_gives_the_same_steps_as_one_that_is_worked_out() {
        let (mut plan, mut expected) = (Plan::default(), Steps::new());
        for count in 0..120 {
            let key = [b'a' + count / 7 % 3; 4096];
            let op = match count % 3 {
                0 => Op::Get { field: Some("f".into()) },
                1 => Op::Guard { field: None, test: Test::Exists },
                _ => Op::ReadOp(tallyport_model::step::ReadOp::Members),
            };
            expected.push_op(Slot::of(&key), &key, &op, 0, true);
            assert!(plan.ask(&key, op).is_ok());
        }
        assert!(plan.flat == expected && plan.long_key.is_some());
    }
}
