//! A request's steps, divided by shard.

use smallvec::SmallVec;
use tallyport_model::{
    GroupId, Slot,
    protocol::LockRank,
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
    /// Whether it has also said that the wait is nearly over.
    pub is_next_in_line: bool,
    /// Whether it is among those of a write that take their locks one after another.
    pub is_ordered: bool,
    /// If it is, the rank of its shard when the attempt began.
    pub rank: LockRank,
}

impl ShardBatch {
    /// Ordered parts take their locks from the least of these to the greatest.
    pub fn lock_order(&self) -> (LockRank, GroupId) {
        (self.rank, self.shard)
    }
}

pub struct ShardBatches {
    pub shard_batches: SmallVec<[ShardBatch; 2]>,
    /// For each answered step, the part that it went to.
    order: SmallVec<[u16; 8]>,
}

impl ShardBatches {
    pub fn divide(steps: Vec<Step>, shards: u16) -> ShardBatches {
        let mut divided = ShardBatches { shard_batches: SmallVec::new(), order: SmallVec::new() };
        let places: SmallVec<[u16; 16]> =
            steps.iter().map(|step| divided.place(Slot::of(&step.key), shards) as u16).collect();
        let answered = steps.iter().zip(&places).filter(|(step, _)| step.answered);
        divided.order.extend(answered.map(|(_, &place)| place));
        if let [only] = &mut *divided.shard_batches {
            only.steps = steps;
        } else {
            for (step, place) in steps.into_iter().zip(places) {
                divided.shard_batches[usize::from(place)].steps.push(step);
            }
        }
        divided
    }

    /// The part for the shard that owns `slot`, added if there is none.
    pub fn place(&mut self, slot: Slot, shards: u16) -> usize {
        let shard = slot.shard(shards);
        self.find(shard).unwrap_or_else(|| {
            let steps = Vec::new();
            self.shard_batches.push(ShardBatch {
                shard,
                slot,
                steps,
                sent: None,
                outputs: None,
                is_waiting: false,
                is_next_in_line: false,
                is_ordered: false,
                rank: LockRank::default(),
            });
            self.shard_batches.len() - 1
        })
    }

    pub fn find(&self, shard: GroupId) -> Option<usize> {
        self.shard_batches.iter().position(|part| part.shard == shard)
    }

    /// The keys that the steps name. One that several steps in a row name is given once.
    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        let runs =
            self.shard_batches.iter().flat_map(|part| part.steps.chunk_by(|a, b| a.key == b.key));
        runs.map(|run| &*run[0].key)
    }

    /// How many outputs the whole request has.
    pub fn answered(&self) -> usize {
        self.order.len()
    }

    pub fn reset(&mut self) {
        for part in &mut self.shard_batches {
            (part.sent, part.outputs) = (None, None);
            (part.is_waiting, part.is_next_in_line) = (false, false);
        }
    }

    /// Takes the outputs, in the order of the steps, with gaps for a part that has given none.
    pub fn merge(&mut self) -> impl Iterator<Item = Option<Output>> {
        let given =
            self.shard_batches.iter_mut().map(|part| part.outputs.take().unwrap_or_default());
        let mut given: SmallVec<[_; 4]> = given.map(Vec::into_iter).collect();
        self.order.iter().map(move |&place| given[usize::from(place)].next())
    }
}
