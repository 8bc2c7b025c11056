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
    outputs: Vec<u8>,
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
        match self.outputs.capacity() > MAX_SPARE_OUTPUT_BYTES {
            true => self.outputs = Vec::new(),
            false => self.outputs.clear(),
        }
    }

    /// Adds a step for this shard.
    #[inline]
    pub fn push(&mut self, shard: GroupId) {
        let bit = 1 << self.len;
        self.firsts |= if self.steps_on(shard) == 0 { bit } else { 0 };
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
        // With a fixed length, all are compared at once.
        let bit = |step: usize| if self.shards[step] == shard { 1 << step } else { 0 };
        (0..MAX_SPREAD_STEPS).map(bit).fold(0, |bits, bit| bits | bit)
            & ((1u32 << self.len) - 1) as u16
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
        let mut start = self.outputs.len() as u32;
        self.outputs.extend_from_slice(outputs.as_bytes());
        for step in ones(steps) {
            let end = start + outputs.take_first(1).as_bytes().len() as u32;
            self.spans[step] = (std::mem::replace(&mut start, end), end);
        }
        true
    }

    #[inline]
    pub fn is_whole(&self) -> bool {
        self.awaited == 0
    }

    /// The size of the outputs so far.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.outputs.len()
    }

    /// Appends the flat outputs of all of its steps, in their order.
    #[inline(never)]
    pub fn append_outputs(&self, to: &mut Vec<u8>) {
        for &(start, end) in &self.spans[..usize::from(self.len)] {
            to.extend_from_slice(&self.outputs[start as usize..end as usize]);
        }
    }

    /// A copy of those.
    pub fn outputs(&self) -> Outputs {
        self.outputs_of(u16::MAX >> (u16::BITS - u32::from(self.len)))
    }

    /// Those of this shard's steps, if it has answered.
    pub fn outputs_from(&self, shard: GroupId) -> Option<Outputs> {
        let steps = self.steps_on(shard);
        (steps & self.awaited == 0).then(|| self.outputs_of(steps))
    }

    #[inline(never)]
    fn outputs_of(&self, steps: u16) -> Outputs {
        let bytes = &self.outputs;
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
