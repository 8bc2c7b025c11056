//! The batches of the wave that is being sent. Their buffers serve one wave after another.

use tallyport_model::{
    Address, GroupId, NodeId, TimeLeft,
    protocol::Confirmation,
    read_batch::Member,
    step::{StepRef, StepsRef, Summary},
};

use crate::limits::{MAX_SPARE_BATCH_BYTES, MAX_SPARE_BATCHES};

#[derive(Default)]
pub struct Batches {
    /// The first `len` are in use.
    all: Vec<Batch>,
    len: usize,
    /// The followers on other nodes that are to be asked, and their shards.
    pub questions: Vec<(NodeId, GroupId)>,
}

pub struct Batch {
    pub shard: GroupId,
    pub to: Option<Address>,
    pub confirmation: Confirmation,
    pub members: Vec<Member>,
    /// Their flat steps, which the leader sums up for itself.
    steps: Vec<u8>,
}

impl Batch {
    #[inline(always)]
    pub fn push(&mut self, number: u16, steps: StepsRef, is_alone: bool, time_left: TimeLeft) {
        self.members.push(Member { number, steps: steps.len() as u8, is_alone, time_left });
        self.steps.extend_from_slice(steps.as_bytes());
    }

    /// Adds one step of a read that has other shards too.
    #[inline]
    pub fn push_step(&mut self, number: u16, step: StepRef, time_left: TimeLeft) {
        match self.members.last_mut().filter(|last| last.number == number) {
            Some(member) => member.steps += 1,
            None => self.members.push(Member { number, steps: 1, is_alone: false, time_left }),
        }
        self.steps.extend_from_slice(step.as_bytes());
    }

    /// Its steps, only to be encoded.
    #[inline(always)]
    pub fn steps(&self) -> StepsRef<'_> {
        StepsRef::from_parts(&self.steps, Summary::default())
    }
}

impl Batches {
    /// Whether the shard's batch is at this place.
    #[inline(always)]
    pub fn has_at(&self, place: u16, shard: GroupId) -> bool {
        self.all[..self.len].get(usize::from(place)).is_some_and(|it| it.shard == shard)
    }

    /// Returns the new batch's place.
    #[inline(always)]
    pub fn add(&mut self, shard: GroupId, to: Option<Address>, confirmation: Confirmation) -> u16 {
        match self.all.get_mut(self.len) {
            Some(it) => (it.shard, it.to, it.confirmation) = (shard, to, confirmation),
            None => {
                let (members, steps) = Default::default();
                self.all.push(Batch { shard, to, confirmation, members, steps });
            }
        }
        self.len += 1;
        (self.len - 1) as u16
    }

    #[inline(always)]
    pub fn get(&mut self, place: u16) -> &mut Batch {
        &mut self.all[usize::from(place)]
    }

    /// Shows each batch to `send`, and empties it.
    #[inline]
    pub fn drain(&mut self, mut send: impl FnMut(&Batch)) {
        for batch in &mut self.all[..std::mem::take(&mut self.len)] {
            send(batch);
            batch.members.clear();
            batch.steps.clear();
            if batch.steps.capacity() > MAX_SPARE_BATCH_BYTES {
                batch.steps = Vec::new();
            }
        }
        self.all.truncate(MAX_SPARE_BATCHES);
    }
}
