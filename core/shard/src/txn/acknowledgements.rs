//! Telling an anchor that an intent is resolved, only once no replica could come back with it open.
//!
//! A recovery may go on from any replica, and needs the anchor's record for each intent that is open there.

use std::collections::BTreeMap;

use tallyport_model::{
    Slot,
    protocol::{Attempt, ToShard},
};

use crate::{Effect, Leader, ids::BatchId};

pub struct Acknowledgement {
    pub anchor: Slot,
    pub participant: Slot,
    pub prepared_in: BatchId,
    pub resolved_in: BatchId,
    pub routine: bool,
}

#[derive(Default)]
pub struct Acknowledgements {
    held: BTreeMap<Attempt, Acknowledgement>,
    /// The last batch that each follower has, and the last that it may have been sent.
    followers: Vec<(BatchId, BatchId)>,
}

impl Leader {
    pub(crate) fn acknowledge(&mut self, attempt: Attempt, it: Acknowledgement) {
        if self.acknowledgements.followers.is_empty() {
            let message = ToShard::Resolved { attempt, participant: it.participant };
            let tell = Effect::Tell { to: it.anchor, message, routine: it.routine };
            return self.outbox.send_eventually(it.resolved_in, tell);
        }
        self.outbox.await_batch(it.resolved_in);
        self.acknowledgements.held.entry(attempt).or_insert(it);
    }

    /// Takes the last batch that each follower has, and the last that it may have been sent.
    pub fn note_followers(&mut self, reach: impl Iterator<Item = (u64, u64)>) {
        let batch = |count| BatchId(self.outbox.inherited().0 + count);
        let Acknowledgements { held, followers } = &mut self.acknowledgements;
        followers.clear();
        for (has, sent) in reach {
            followers.push((batch(has), batch(sent)));
        }
        let outbox = &mut self.outbox;
        held.retain(|&attempt, it| {
            let is_held = !outbox.has_committed(it.resolved_in)
                || followers
                    .iter()
                    .any(|&(has, sent)| has < it.resolved_in && it.prepared_in <= sent);
            if !is_held {
                let message = ToShard::Resolved { attempt, participant: it.participant };
                outbox.send(Effect::Tell { to: it.anchor, message, routine: it.routine });
            }
            is_held
        });
    }
}
