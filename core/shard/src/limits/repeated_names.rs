//! The room that a node's shards share for changes that log far more than was sent.
//!
//! Each row of a collection repeats its key, so a short `SPOP` can log tens of megabytes, and
//! on every shard at once. Its coordinator cannot know that. So such a change holds room from when it
//! is made until the engine has it, and none is made while the room is spent. One that can still be
//! refused is refused as busy. A committed intent waits, and comes before those.

use std::collections::VecDeque;

use tallyport_model::{Instant, protocol::Attempt};

use super::shared_room::{Share, SharedRoom};
use crate::{
    Tuning,
    eval::plan::{Evaluation, Plan},
    ids::BatchId,
    limits::names::{BATCHES, LEAST_BYTES, MAX_HOLD, POLL_INTERVAL},
    mvcc::cache::Cache,
};

/// One leader's use of the room.
#[derive(Default)]
pub struct RepeatedNames {
    /// Each change's batch, and when its room is given back at the latest.
    held: VecDeque<(BatchId, Instant, Share)>,
    waiting: VecDeque<(Attempt, Share)>,
    next_poll: Instant,
}

/// The room that this evaluation needs, which is nearly always none.
#[inline]
pub fn room_for(plan: &Plan, evaluation: &Evaluation, cache: &Cache) -> usize {
    let by_row = plan.written(evaluation).filter(|(id, new)| !new.empties_long_key(&cache[*id]));
    let repeated = by_row.map(|(id, new)| new.fields.len() * cache[id].name.len());
    match repeated.sum::<usize>() {
        logged if logged < LEAST_BYTES.get() => 0,
        logged => room_beyond(logged, plan.steps.iter().map(|step| step.key.len()).sum()),
    }
}

/// The same for an intent. Only one whose keys have many rows is run to find out.
#[inline]
pub fn room_for_intent(plan: &Plan, cache: &Cache) -> usize {
    let stored = plan.keys().map(|id| cache[id].value.fields() * cache[id].name.len());
    if stored.sum::<usize>() < LEAST_BYTES.get() {
        0
    } else {
        room_for(plan, &plan.replay(cache), cache)
    }
}

/// The room that it takes to log so many bytes, when so many were sent.
pub fn room_beyond(logged: usize, sent: usize) -> usize {
    if logged >= LEAST_BYTES.get().max(4 * sent) { logged } else { 0 }
}

pub fn is_spent(tuning: &Tuning) -> bool {
    tuning.shared_room.repeated_bytes.get() > BATCHES * tuning.max_batch_bytes
}

/// What a change does when it finds no room.
#[derive(Clone, Copy)]
pub enum IfSpent {
    IsRefused,
    Waits,
    GoesOn,
}

impl RepeatedNames {
    /// Whether a change that needs so much room may be made in this batch. If so, the room is now held.
    #[inline]
    pub fn take(
        &mut self,
        bytes: usize,
        if_spent: IfSpent,
        batch: BatchId,
        tuning: &Tuning,
        now: Instant,
    ) -> bool {
        if bytes == 0 {
            return true;
        }
        let SharedRoom { repeated_bytes, waiting_intents, .. } = &tuning.shared_room;
        let (share, before) = repeated_bytes.add(bytes);
        let has_room = before <= BATCHES * tuning.max_batch_bytes;
        let is_taken = match if_spent {
            IfSpent::IsRefused => has_room && waiting_intents.get() == 0,
            IfSpent::Waits => has_room,
            IfSpent::GoesOn => true,
        };
        self.held.extend(is_taken.then_some((batch, now + MAX_HOLD, share)));
        is_taken
    }

    pub fn note_stored(&mut self, stored: BatchId) {
        while self.held.pop_front_if(|(batch, ..)| *batch <= stored).is_some() {}
    }

    pub fn wait(&mut self, attempt: Attempt, tuning: &Tuning) {
        self.waiting.push_back((attempt, tuning.shared_room.waiting_intents.add(1).0));
    }

    /// Gives back what has been held too long, and returns an intent for which there now is room.
    pub fn next_with_room(&mut self, tuning: &Tuning, now: Instant) -> Option<Attempt> {
        while self.held.pop_front_if(|(_, until, _)| *until <= now).is_some() {}
        self.next_poll = now + POLL_INTERVAL;
        self.waiting.pop_front_if(|_| !is_spent(tuning)).map(|(attempt, _)| attempt)
    }

    pub fn deadline(&self) -> Option<Instant> {
        let poll = self.waiting.front().map(|_| self.next_poll);
        poll.or(self.held.front().map(|(_, until, _)| *until))
    }
}
