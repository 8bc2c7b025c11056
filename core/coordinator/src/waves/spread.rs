//! The shards of a seated read that has several, and what they have answered so far.

use tallyport_model::{
    GroupId,
    step::{Lifetimes, Outputs, OutputsRef},
};

use crate::limits::{MAX_SPARE_OUTPUT_BYTES, MAX_SPREAD_STEPS};

pub struct Spread {
    len: u8,
    /// A bit for each step that has no output yet, and one for each that is the first on its shard.
    awaited: u16,
    firsts: u16,
    shards: [GroupId; MAX_SPREAD_STEPS],
    /// What those that have answered have seen of expiry.
    pub lifetimes: Lifetimes,
    /// The outputs in the order of their coming, and where each step's begins and ends.
    outputs: Outputs,
    spans: [(u32, u32); MAX_SPREAD_STEPS],
}

impl Default for Spread {
    fn default() -> Spread {
        let (len, awaited, firsts, lifetimes, outputs, spans) = Default::default();
        Spread {
            len,
            awaited,
            firsts,
            shards: [GroupId(0); MAX_SPREAD_STEPS],
            lifetimes,
            outputs,
            spans,
        }
    }
}

impl Spread {
    /// Forgets its read.
    #[inline]
    pub fn clear(&mut self) {
        (self.len, self.awaited, self.firsts, self.lifetimes) = Default::default();
        match self.outputs.memory() > MAX_SPARE_OUTPUT_BYTES {
            true => self.outputs = Outputs::new(),
            false => self.outputs.clear(),
        }
    }

    /// Adds a step for this shard.
    #[inline]
    pub fn push(&mut self, shard: GroupId) {
        let bit = 1 << self.len;
        self.firsts |= if self.shards().contains(&shard) { 0 } else { bit };
        self.shards[usize::from(self.len)] = shard;
        (self.len, self.awaited) = (self.len + 1, self.awaited | bit);
    }

    /// The shard of each step.
    #[inline]
    pub fn shards(&self) -> &[GroupId] {
        &self.shards[..usize::from(self.len)]
    }

    /// The shards that have yet to answer, each once.
    #[inline]
    pub fn awaited_shards(&self) -> impl Iterator<Item = GroupId> {
        ones(self.awaited & self.firsts).map(|step| self.shards[step])
    }

    #[inline]
    fn steps_on(&self, shard: GroupId) -> u16 {
        self.shards().iter().rev().fold(0, |bits, &it| bits << 1 | u16::from(it == shard))
    }

    /// Takes a shard's outputs, unless they are not the ones that are awaited.
    #[inline]
    pub fn accept(&mut self, shard: GroupId, mut outputs: OutputsRef) -> bool {
        // mutant: spread_takes_outputs_once
        let steps = self.steps_on(shard) & self.awaited;
        if steps == 0 || steps.count_ones() as usize != outputs.len() {
            return false;
        }
        self.awaited &= !steps;
        for step in ones(steps) {
            let start = self.outputs.as_bytes().len() as u32;
            self.outputs.append(if outputs.len() == 1 { outputs } else { outputs.take_first(1) });
            self.spans[step] = (start, self.outputs.as_bytes().len() as u32);
        }
        true
    }

    #[inline]
    pub fn is_whole(&self) -> bool {
        self.awaited == 0
    }

    /// The outputs of all of its steps, in their order.
    #[inline]
    pub fn outputs(&self) -> Outputs {
        self.outputs_of(u16::MAX >> (u16::BITS - u32::from(self.len)))
    }

    /// Those of this shard's steps, if it has answered.
    pub fn outputs_from(&self, shard: GroupId) -> Option<Outputs> {
        let steps = self.steps_on(shard);
        (steps & self.awaited == 0).then(|| self.outputs_of(steps))
    }

    #[inline]
    fn outputs_of(&self, steps: u16) -> Outputs {
        let bytes = self.outputs.as_bytes();
        let mut all = Outputs::with_capacity(bytes.len());
        for (start, end) in ones(steps).map(|step| self.spans[step]) {
            all.append(OutputsRef::from_parts(&bytes[start as usize..end as usize], 1));
        }
        all
    }
}

/// The places of the bits that are set, lowest first.
#[inline(always)]
fn ones(mut bits: u16) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(place)
    })
}
