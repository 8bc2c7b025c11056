//! A request's steps, grouped by shard in one buffer, and the outputs that its shards have given.
//!
//! A request for one shard keeps the buffer in which it came, and its outputs go to the answer as they are.

use std::ops::{Deref, DerefMut, Range};

use smallvec::SmallVec;
use tallyport_model::{
    GroupId, Slot, SlotMap,
    protocol::LockRank,
    step::{
        KeyspaceOp, Op, OutputRef, Outputs, OutputsRef, Step, Steps, StepsRef, Summary, Traits,
    },
};

use crate::{
    limits::{FEW_STEPS, MAX_SPARE_OUTPUT_BYTES, SMALL_REQUEST},
    routes::Sent,
};

/// What a request asks of one shard, and how far that has come.
#[derive(Clone, Copy)]
pub struct Part {
    pub shard: GroupId,
    /// A slot of that shard's, by which other shards can name it.
    pub slot: Slot,
    steps: Span,
    pub summary: Summary,
    /// The message of this attempt or pass, once it has left.
    pub sent: Option<Sent>,
    outputs: Span,
    output_count: u32,
    has_outputs: bool,
    /// Whether a read has sent it by itself, to be confirmed by a round.
    pub is_sent_alone: bool,
    /// Whether the shard has said that this message is waiting for a lock.
    pub is_waiting: bool,
    /// Whether it has said so of a reservation, or of a key that is not hot there.
    pub awaits_cold_key: bool,
    /// Whether it has also said that the wait is nearly over.
    pub is_next_in_line: bool,
    /// Whether it is among those of a write that take their locks one after another.
    pub is_ordered: bool,
    /// If it is, the rank of its shard when the attempt began.
    pub rank: LockRank,
}

const _: () = assert!(size_of::<Part>() <= 64, "a part fits in a cache line");

/// A stretch of a buffer. No request or reply comes near 4 GiB.
#[derive(Clone, Copy, Default)]
struct Span {
    start: u32,
    end: u32,
}

impl Span {
    #[inline]
    fn of(start: usize, end: usize) -> Span {
        Span { start: start as u32, end: u32::try_from(end).expect("it is under 4 GiB") }
    }

    #[inline]
    fn range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

impl Part {
    #[inline]
    fn new(shard: GroupId, slot: Slot) -> Part {
        Part {
            shard,
            slot,
            steps: Span::default(),
            summary: Summary::default(),
            sent: None,
            outputs: Span::default(),
            output_count: 0,
            has_outputs: false,
            is_sent_alone: false,
            is_waiting: false,
            awaits_cold_key: false,
            is_next_in_line: false,
            is_ordered: false,
            rank: LockRank::default(),
        }
    }

    /// Whether its shard has answered in this attempt or pass.
    #[inline]
    pub fn has_outputs(&self) -> bool {
        self.has_outputs
    }

    /// Ordered parts take their locks from the least of these to the greatest.
    pub fn lock_order(&self) -> (LockRank, GroupId) {
        // mutant: lock_rank
        (self.rank, self.shard)
    }
}

/// A request's parts, in the order in which its steps first name their shards.
#[derive(Default)]
pub struct Parts {
    list: Vec<Part>,
    /// The part of each run of steps that have one slot, and where that lay. It is kept for its memory.
    runs: Vec<(u16, Span)>,
    /// The flat steps of each part in turn.
    steps: Vec<u8>,
    summary: Summary,
    /// The outputs of each part that has answered, in the order of their coming.
    outputs: Outputs,
    /// For each answered step, the part that it went to. It may be empty if they all went to the first.
    order: Vec<u16>,
    /// How many parts have outputs.
    answered_parts: u16,
    /// How many shards there were when the steps were divided.
    pub shards: u16,
    /// Whether they count the keys of an earlier division's shards, and so would miss some.
    pub is_outdated: bool,
}

impl Deref for Parts {
    type Target = [Part];

    #[inline]
    fn deref(&self) -> &[Part] {
        &self.list
    }
}

impl DerefMut for Parts {
    #[inline]
    fn deref_mut(&mut self) -> &mut [Part] {
        &mut self.list
    }
}

impl Parts {
    pub fn divide(steps: Steps, slots: &SlotMap) -> Parts {
        let mut parts = Parts::default();
        parts.refill(steps, slots);
        parts
    }

    /// Makes these the parts of another request. They keep their buffers.
    #[inline(never)]
    pub fn refill(&mut self, steps: Steps, slots: &SlotMap) {
        let summary = steps.summary();
        (self.summary, self.answered_parts, self.shards) = (summary, 0, slots.shard_count());
        self.list.clear();
        self.order.clear();
        self.outputs.clear();
        let spare = std::mem::replace(&mut self.steps, steps.into_bytes());
        // Summing many steps up again is worth avoiding, and a rare one would have to be decoded for that.
        let is_dear = summary.count > FEW_STEPS || summary.traits.intersects(Traits::RARE);
        match is_dear.then(|| self.only_part(slots)).flatten() {
            Some(part) => self.list.push(part),
            None => self.group(slots, spare),
        }
        self.is_outdated = summary.traits.intersects(Traits::KEYSPACE)
            && slots.formed_with() < slots.shard_count()
            && self.miscounts();
    }

    #[inline(never)]
    fn only_part(&self, slots: &SlotMap) -> Option<Part> {
        let mut rest = self.all_steps().iter().map(|step| step.slot());
        let first = rest.next()?;
        let (shard, steps) = (slots.owner(first), Span::of(0, self.steps.len()));
        rest.all(|slot| slot == first || slots.owner(slot) == shard).then(|| Part {
            steps,
            summary: self.summary,
            ..Part::new(shard, first)
        })
    }

    /// Makes the parts, and brings the steps of each together in `spare` if they are not.
    #[inline(always)]
    fn group(&mut self, slots: &SlotMap, mut spare: Vec<u8>) {
        let Parts { list, order, runs, .. } = self;
        let mut rest = StepsRef::from_parts(&self.steps, self.summary).iter();
        let (mut next, mut start) = (rest.next(), 0);
        runs.clear();
        while let Some(first) = next {
            let (slot, mut summary, mut end) = (first.slot(), Summary::default(), start);
            while let Some(step) = next.filter(|step| step.slot() == slot) {
                summary.add(step);
                (end, next) = (end + step.as_bytes().len(), rest.next());
            }
            let (shard, run) = (slots.owner(slot), Span::of(start, end));
            let index = match list.iter().position(|part| part.shard == shard) {
                Some(index) => {
                    list[index].summary.merge(summary);
                    index
                }
                None => {
                    list.push(Part { steps: run, summary, ..Part::new(shard, slot) });
                    list.len() - 1
                }
            };
            if summary.answered > 0 {
                order.resize(order.len() + summary.answered as usize, index as u16);
            }
            runs.push((index as u16, run));
            start = end;
        }
        if runs.len() == list.len() {
            return;
        }
        runs.sort_by_key(|&(index, _)| index);
        spare.clear();
        spare.reserve_exact(self.steps.len());
        for (part, runs) in list.iter_mut().zip(runs.chunk_by(|a, b| a.0 == b.0)) {
            let start = spare.len();
            runs.iter().for_each(|(_, run)| spare.extend_from_slice(&self.steps[run.range()]));
            part.steps = Span::of(start, spare.len());
        }
        self.steps = spare;
    }

    /// Whether its buffers are small enough to be kept for another request.
    #[inline]
    pub fn is_small(&self) -> bool {
        self.steps.capacity() <= SMALL_REQUEST && self.outputs.memory() <= MAX_SPARE_OUTPUT_BYTES
    }

    /// Starts to bring the parts into the processor's cache.
    #[inline]
    pub fn prefetch(&self) {
        tallyport_model::prefetch(&self.list[..]);
    }

    /// Each count of all keys has one step for each shard. That names the shard's last slot, so a shard that
    /// has split turns the step away, and the next division gives it to the child alone.
    #[cold]
    fn miscounts(&self) -> bool {
        let is_count = |op: &Op| matches!(op, Op::Keyspace(KeyspaceOp::Count));
        let count = |part| self.steps(part).iter().filter_map(|it| it.rare_op()).filter(is_count);
        let mut counts = self.iter().map(|part| count(part).count());
        let expected = if self.len() == self.shards.into() { counts.next() } else { Some(0) };
        counts.any(|count| Some(count) != expected)
    }

    /// Divides the steps anew if one of their shards has split, and then forgets all that was sent.
    /// Returns whether it has.
    #[inline]
    pub fn follow_splits(&mut self, slots: &SlotMap) -> bool {
        self.shards != slots.shard_count() && self.divide_anew(slots)
    }

    #[cold]
    fn divide_anew(&mut self, slots: &SlotMap) -> bool {
        let shards = std::mem::replace(&mut self.shards, slots.shard_count());
        if !self.iter().any(|part| slots.has_split_since(part.shard, shards)) {
            return false;
        }
        let mut rest: Vec<_> = self.iter().map(|part| self.steps(part).iter()).collect();
        let mut steps = Steps::with_capacity(self.steps.len());
        for index in self.part_of_each_output() {
            for step in &mut rest[index] {
                steps.push_ref(step);
                if step.answered() {
                    break;
                }
            }
        }
        steps.extend(rest.into_iter().flatten());
        self.refill(steps, slots);
        true
    }

    /// Changes some steps, but not their keys, and not which of them are answered.
    #[cold]
    pub fn edit_steps(&mut self, mut edit: impl FnMut(&mut Step)) {
        let mut all = Steps::with_capacity(self.steps.len());
        for index in 0..self.len() {
            let mut steps = self.steps(&self[index]).to_vec();
            steps.iter_mut().for_each(&mut edit);
            let (steps, start) = (Steps::from(steps), all.as_bytes().len());
            all.append(steps.view());
            self[index].steps = Span::of(start, all.as_bytes().len());
            self[index].summary = steps.summary();
        }
        (self.summary, self.steps) = (all.summary(), all.into_bytes());
    }

    /// The part for the shard that owns `slot`, added if there is none.
    #[inline]
    pub fn find_or_add(&mut self, slot: Slot, slots: &SlotMap) -> usize {
        let shard = slots.owner(slot);
        self.find(shard).unwrap_or_else(|| {
            self.list.push(Part::new(shard, slot));
            self.len() - 1
        })
    }

    #[inline]
    pub fn find(&self, shard: GroupId) -> Option<usize> {
        self.iter().position(|part| part.shard == shard)
    }

    /// The steps of one of its parts.
    #[inline]
    pub fn steps(&self, part: &Part) -> StepsRef<'_> {
        StepsRef::from_parts(&self.steps[part.steps.range()], part.summary)
    }

    /// The steps of each part in turn.
    #[inline]
    pub fn all_steps(&self) -> StepsRef<'_> {
        StepsRef::from_parts(&self.steps, self.summary)
    }

    /// How many outputs the whole request has.
    #[inline]
    pub fn answered(&self) -> usize {
        self.summary.answered as usize
    }

    /// How many parts have no outputs yet.
    #[inline]
    pub fn missing(&self) -> usize {
        self.len() - usize::from(self.answered_parts)
    }

    #[inline]
    pub fn set_outputs(&mut self, index: usize, outputs: OutputsRef) {
        let start = self.outputs.as_bytes().len();
        match start {
            _ if outputs.is_empty() => {}
            0 if self.len() == 1 => self.outputs = outputs.to_outputs(),
            _ => self.gather(outputs),
        }
        let part = &mut self.list[index];
        assert!(!part.has_outputs, "a shard's outputs are taken twice");
        part.outputs = Span::of(start, self.outputs.as_bytes().len());
        (part.output_count, part.has_outputs) = (outputs.len() as u32, true);
        self.answered_parts += 1;
    }

    #[inline(never)]
    fn gather(&mut self, outputs: OutputsRef) {
        if self.outputs.memory() == 0 {
            self.outputs = Outputs::with_capacity(outputs.as_bytes().len().max(112));
        }
        self.outputs.append(outputs);
    }

    /// Forgets all that was sent and answered.
    pub fn reset(&mut self) {
        for part in &mut self.list {
            let Part { steps, summary, is_ordered, rank, .. } = *part;
            *part = Part { steps, summary, is_ordered, rank, ..Part::new(part.shard, part.slot) };
        }
        (self.outputs, self.answered_parts) = (Outputs::new(), 0);
    }

    /// The outputs in the order of the steps, unless a shard has given too few.
    #[inline]
    pub fn take_outputs(&mut self) -> Option<Outputs> {
        if self.len() == 1 && self.outputs.len() == self.answered() {
            return Some(std::mem::take(&mut self.outputs));
        }
        let mut all = Outputs::with_capacity(self.outputs.as_bytes().len());
        self.merge_outputs(&mut all).then_some(all)
    }

    /// Appends the outputs in the order of the steps, with a gap for each that has not been given.
    /// Returns whether there is no gap.
    #[inline(never)]
    pub fn merge_outputs(&self, all: &mut Outputs) -> bool {
        let given = self.iter().map(|part| {
            let bytes = &self.outputs.as_bytes()[part.outputs.range()];
            OutputsRef::from_parts(bytes, part.output_count as usize)
        });
        let (mut given, mut is_whole) = (given.collect::<SmallVec<[_; 8]>>(), true);
        // mutant: parts_merge_in_order
        for index in self.part_of_each_output() {
            if given[index].is_empty() {
                all.push(OutputRef::Gap);
                is_whole = false;
            } else {
                all.append(given[index].take_first(1));
            }
        }
        is_whole
    }

    /// Appends what participants have said beyond the outputs of their steps, which is for the anchor.
    #[inline]
    pub fn append_further_outputs(&self, all: &mut Outputs) {
        if self.outputs.is_empty() {
            return;
        }
        for part in self.iter().filter(|part| part.output_count > part.summary.answered) {
            let bytes = &self.outputs.as_bytes()[part.outputs.range()];
            let given = OutputsRef::from_parts(bytes, part.output_count as usize);
            all.append(given.split_at(part.summary.answered as usize).1);
        }
    }

    #[inline]
    fn part_of_each_output(&self) -> impl Iterator<Item = usize> {
        (0..self.answered()).map(|nth| self.order.get(nth).map_or(0, |&index| index.into()))
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{Split, step::Output};

    use super::*;

    /// Every third step is not answered, and each key is named by two steps in a row.
    fn steps(count: u32) -> Vec<Step> {
        let step = |position: u32| Step {
            key: i64::from(position / 2).into(),
            op: Op::Get { field: None },
            position,
            answered: !position.is_multiple_of(3),
        };
        (0..count).map(step).collect()
    }

    /// Each shard gets its own steps in their order, and answers them with their positions.
    fn assert_round_trip(mut parts: Parts, steps: &[Step], slots: &SlotMap) {
        let position = |step: &Step| step.answered.then_some(Output::Integer(step.position.into()));
        for index in (0..parts.len()).rev() {
            let (own, shard) = (parts.steps(&parts[index]), parts[index].shard);
            let expected = steps.iter().filter(|step| slots.owner_of_key(&step.key) == shard);
            assert_eq!(own, Steps::from_iter(expected.cloned()).view());
            let outputs = Outputs::from_iter(own.to_vec().iter().filter_map(position));
            assert!(outputs.is_empty() || parts.take_outputs().is_none());
            parts.set_outputs(index, outputs.view());
        }
        assert_eq!(parts.missing(), 0);
        assert_eq!(parts.take_outputs(), Some(steps.iter().filter_map(position).collect()));
    }

    #[test]
    fn outputs_come_back_in_the_order_of_the_steps() {
        for (count, shards) in [(0, 3), (2, 3), (4, 100), (40, 1), (40, 3), (400, 100)] {
            let (steps, slots) = (steps(count), SlotMap::even(shards));
            assert_round_trip(Parts::divide(steps.clone().into(), &slots), &steps, &slots);
        }
    }

    #[test]
    fn they_still_do_after_a_split() {
        for shards in [1, 3] {
            let (steps, slots) = (steps(60), SlotMap::even(shards));
            let mut parts = Parts::divide(steps.clone().into(), &slots);
            let slots = slots.with_split(Split { parent: GroupId(0), at: Slot(2000) }).unwrap();
            assert!(parts.follow_splits(&slots));
            assert_round_trip(parts, &steps, &slots);
        }
    }
}
