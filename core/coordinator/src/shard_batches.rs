//! A request's steps, divided by shard.

use smallvec::SmallVec;
use tallyport_model::{
    GroupId, Slot, SlotMap,
    protocol::LockRank,
    step::{KeyspaceOp, Op},
    step::{Output, Step},
};

use crate::routes::Sent;

pub struct ShardBatch {
    pub shard: GroupId,
    /// A slot of that shard's, by which other shards can name it.
    pub slot: Slot,
    pub steps: Vec<Step>,
    /// The message of this attempt or round, once it has left.
    pub sent: Option<Sent>,
    pub outputs: Option<Vec<Output>>,
    /// Whether the shard has said that this message is waiting for a lock.
    pub is_waiting: bool,
    /// Whether it has said so twice, as it does of a wait for a reservation.
    pub is_held_back: bool,
    /// Whether it has also said that the wait is nearly over.
    pub is_next_in_line: bool,
    /// Whether it is among those of a write that take their locks one after another.
    pub is_ordered: bool,
    /// If it is, the rank of its shard when the attempt began.
    pub rank: LockRank,
}

impl ShardBatch {
    /// Ordered batches take their locks from the least of these to the greatest.
    pub fn lock_order(&self) -> (LockRank, GroupId) {
        // mutant: lock_rank
        (self.rank, self.shard)
    }
}

pub struct ShardBatches {
    pub batches: SmallVec<[ShardBatch; 2]>,
    /// For each answered step, the batch that it went to.
    order: SmallVec<[u16; 8]>,
    /// How many shards there were when the steps were divided.
    pub shards: u16,
    /// Whether they count the keys of an earlier division's shards, and so would miss some.
    pub is_outdated: bool,
}

impl ShardBatches {
    pub fn divide(steps: Vec<Step>, slots: &SlotMap) -> ShardBatches {
        let mut divided = ShardBatches {
            batches: SmallVec::new(),
            order: SmallVec::new(),
            shards: slots.shard_count(),
            is_outdated: false,
        };
        let mut indexes: SmallVec<[u16; 16]> = SmallVec::new();
        for run in steps.chunk_by(|a, b| a.key == b.key) {
            let index = divided.find_or_add(Slot::of(&run[0].key), slots) as u16;
            run.iter().for_each(|_| indexes.push(index));
        }
        let answered = steps.iter().zip(&indexes).filter(|(step, _)| step.answered);
        divided.order.extend(answered.map(|(_, &index)| index));
        if let [only] = &mut *divided.batches {
            only.steps = steps;
        } else {
            for (step, index) in steps.into_iter().zip(indexes) {
                divided.batches[usize::from(index)].steps.push(step);
            }
        }
        divided.is_outdated = slots.formed_with() < slots.shard_count() && divided.miscounts();
        divided
    }

    /// Each count of all keys has one step for each shard. That names the shard's last slot, so a shard that
    /// has split turns the step away, and the next division gives it to the child alone.
    fn miscounts(&self) -> bool {
        let is_count = |step: &&Step| matches!(step.op, Op::Keyspace(KeyspaceOp::Count));
        let mut counts =
            self.batches.iter().map(|batch| batch.steps.iter().filter(is_count).count());
        let expected =
            if self.batches.len() == self.shards.into() { counts.next() } else { Some(0) };
        counts.any(|count| Some(count) != expected)
    }

    /// Divides the steps anew if one of their shards has split, and then forgets all that was sent.
    /// Returns whether it has.
    #[inline]
    pub fn follow_splits(&mut self, slots: &SlotMap) -> bool {
        if self.shards == slots.shard_count() {
            return false;
        }
        let shards = std::mem::replace(&mut self.shards, slots.shard_count());
        if !self.batches.iter().any(|batch| slots.has_split_since(batch.shard, shards)) {
            return false;
        }
        let mut rest: Vec<_> =
            self.batches.drain(..).map(|batch| batch.steps.into_iter()).collect();
        let mut steps = Vec::new();
        for &index in &self.order {
            let batch = &mut rest[usize::from(index)];
            let unanswered = batch.as_slice().iter().take_while(|step| !step.answered).count();
            steps.extend(batch.take(unanswered + 1));
        }
        steps.extend(rest.into_iter().flatten());
        *self = ShardBatches::divide(steps, slots);
        true
    }

    /// The batch for the shard that owns `slot`, added if there is none.
    pub fn find_or_add(&mut self, slot: Slot, slots: &SlotMap) -> usize {
        let shard = slots.owner(slot);
        self.find(shard).unwrap_or_else(|| {
            let steps = Vec::new();
            self.batches.push(ShardBatch {
                shard,
                slot,
                steps,
                sent: None,
                outputs: None,
                is_waiting: false,
                is_held_back: false,
                is_next_in_line: false,
                is_ordered: false,
                rank: LockRank::default(),
            });
            self.batches.len() - 1
        })
    }

    pub fn find(&self, shard: GroupId) -> Option<usize> {
        self.batches.iter().position(|batch| batch.shard == shard)
    }

    /// The keys that the steps name. One that several steps in a row name is given once.
    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        let runs =
            self.batches.iter().flat_map(|batch| batch.steps.chunk_by(|a, b| a.key == b.key));
        runs.map(|run| &*run[0].key)
    }

    /// The request's steps in their order, if every one of them is answered.
    pub fn answered_steps(&self) -> Option<Vec<Step>> {
        let mut steps: SmallVec<[_; 4]> = self.batches.iter().map(|it| it.steps.iter()).collect();
        let count: usize = steps.iter().map(ExactSizeIterator::len).sum();
        let in_order = self.order.iter().map(|&index| steps[usize::from(index)].next().cloned());
        (count == self.order.len()).then(|| in_order.collect())?
    }

    /// How many outputs the whole request has.
    pub fn answered(&self) -> usize {
        self.order.len()
    }

    pub fn reset(&mut self) {
        for batch in &mut self.batches {
            (batch.sent, batch.outputs) = (None, None);
            (batch.is_waiting, batch.is_held_back, batch.is_next_in_line) = (false, false, false);
        }
    }

    /// Takes the outputs, in the order of the steps, with gaps for a batch that has given none.
    pub fn merge(&mut self) -> impl Iterator<Item = Option<Output>> {
        let given = self.batches.iter_mut().map(|batch| batch.outputs.take().unwrap_or_default());
        let mut given: SmallVec<[_; 4]> = given.map(Vec::into_iter).collect();
        self.order.iter().map(move |&index| given[usize::from(index)].next())
    }
}
