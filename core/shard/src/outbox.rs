//! The open log entry, and the messages that may not leave yet.
//!
//! A message that reveals logged state waits for that *batch* to commit. One that reveals the
//! absence of something newer also waits for a *round* of Raft's ReadIndex, begun after it was asked
//! for, in which a majority confirms that this leader still leads.
//! Both are counted from 1.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::Serialize;
use tallyport_model::{
    Timestamp, codec,
    protocol::ToCoordinator,
    rows::{Change, Changes},
};

use crate::{
    Effect,
    ids::{BatchId, RoundId},
};

const MAX_SPARE_EFFECTS: usize = 256;

#[derive(Default)]
pub struct Outbox {
    changes: Changes,
    scratch: Vec<u8>,
    /// The size of the large replies, made since the last batch, that the open one does not hold.
    pub reply_bytes: usize,
    /// Whether somebody outside is waiting for the open batch.
    urgent: bool,
    /// The last batch of earlier leaders that a standby followed. Ours are counted on from it.
    inherited: BatchId,
    taken: BatchId,
    committed: BatchId,
    /// The front waits for batch `committed + 1`.
    awaiting_batch: VecDeque<Vec<Effect>>,
    /// The emptied list of a batch that has committed, for the next one to use.
    spare: Vec<Effect>,
    rounds_wanted: RoundId,
    rounds_begun: RoundId,
    rounds_confirmed: RoundId,
    awaiting_round: VecDeque<Unconfirmed>,
    /// How many of those only tell a coordinator who leads.
    leadership_notices: usize,
    highest_read: Timestamp,
    pub ready: Vec<Effect>,
}

struct Unconfirmed {
    round: RoundId,
    batch: BatchId,
    effect: Effect,
}

fn is_leadership_notice(effect: &Effect) -> bool {
    matches!(effect, Effect::Reply { message: ToCoordinator::LeaderPong, .. })
}

impl Outbox {
    /// One whose first batch comes after this one.
    pub fn after(batch: BatchId) -> Outbox {
        Outbox { inherited: batch, taken: batch, committed: batch, ..Outbox::default() }
    }

    pub fn inherited(&self) -> BatchId {
        self.inherited
    }

    /// The batch that a change made now will be in.
    pub fn open_batch(&self) -> BatchId {
        self.taken.next()
    }

    pub fn has_committed(&self, batch: BatchId) -> bool {
        // mutant: skip_only_held
        batch <= self.committed
    }

    /// Every `Prepared` that is still held will report a clock of at least `at`.
    pub fn note_read(&mut self, at: Timestamp) {
        self.highest_read = self.highest_read.max(at);
    }

    pub fn highest_read(&self) -> Timestamp {
        self.highest_read
    }

    pub fn size(&self) -> usize {
        self.changes.size()
    }

    /// The changes of the open batch.
    pub fn open_changes(&self) -> &[u8] {
        self.changes.encoded()
    }

    pub fn is_urgent(&self) -> bool {
        self.urgent
    }

    /// Whether anything at all waits for the open batch.
    pub fn is_awaited(&self) -> bool {
        self.urgent || self.awaiting_batch.len() as u64 > self.taken.0 - self.committed.0
    }

    pub fn log(&mut self, change: Change) {
        self.changes.push(change);
    }

    pub fn put(&mut self, row: &[u8], value: &impl Serialize) {
        self.scratch.clear();
        codec::encode_into(value, &mut self.scratch);
        self.changes.push(Change::Put { row, value: &self.scratch });
    }

    /// Puts a row that does not exist, and will probably be deleted soon.
    pub fn create(&mut self, row: &[u8], value: &impl Serialize) {
        self.scratch.clear();
        codec::encode_into(value, &mut self.scratch);
        self.changes.push(Change::Create { row, value: &self.scratch });
    }

    pub fn send(&mut self, effect: Effect) {
        self.ready.push(effect);
    }

    pub fn send_after(&mut self, batch: BatchId, effect: Effect) {
        self.expedite(batch);
        self.send_eventually(batch, effect);
    }

    /// As [`Outbox::send_after`], but worth no log entry of its own.
    pub fn send_eventually(&mut self, batch: BatchId, effect: Effect) {
        match self.await_batch(batch) {
            Some(awaiting) => awaiting.push(effect),
            None => self.send(effect),
        }
    }

    /// Counts the batch as awaited, and returns the messages that wait for it, unless it has committed.
    pub fn await_batch(&mut self, batch: BatchId) -> Option<&mut Vec<Effect>> {
        let place = batch.0.checked_sub(self.committed.next().0)? as usize;
        if self.awaiting_batch.len() <= place {
            self.awaiting_batch.resize_with(place + 1, || std::mem::take(&mut self.spare));
        }
        Some(&mut self.awaiting_batch[place])
    }

    /// The first round that will begin after now, if anybody asks for one.
    pub fn next_round(&self) -> RoundId {
        self.rounds_begun.next()
    }

    pub fn has_confirmed(&self, round: RoundId) -> bool {
        round <= self.rounds_confirmed
    }

    /// Sees to it that this round, which is no later than the next, is begun.
    pub fn want_round(&mut self, round: RoundId) {
        self.rounds_wanted = self.rounds_wanted.max(round);
    }

    /// A round that will begin after now.
    pub fn ask_for_round(&mut self) -> RoundId {
        self.rounds_wanted = self.rounds_begun.next();
        self.rounds_wanted
    }

    pub fn send_after_round(&mut self, round: RoundId, batch: BatchId, effect: Effect) {
        if round <= self.rounds_confirmed {
            // mutant: vouched_waits
            return self.send_after(batch, effect);
        }
        self.expedite(batch);
        self.leadership_notices += usize::from(is_leadership_notice(&effect));
        let before = self.awaiting_round.iter().rposition(|held| held.round <= round);
        self.awaiting_round
            .insert(before.map_or(0, |it| it + 1), Unconfirmed { round, batch, effect });
    }

    pub fn send_confirmed(&mut self, batch: BatchId, effect: Effect) {
        let round = self.ask_for_round();
        self.send_after_round(round, batch, effect);
    }

    pub fn expedite(&mut self, batch: BatchId) {
        self.urgent |= batch > self.taken;
    }

    /// The answers that wait for a round. Every coordinator asks a new leader whether it leads, and
    /// those notices are left out, so that they do not take the place of reads.
    pub fn unconfirmed(&self) -> usize {
        self.awaiting_round.len() - self.leadership_notices
    }

    pub fn take_batch(&mut self) -> Bytes {
        self.taken = self.taken.next();
        (self.urgent, self.reply_bytes) = (false, 0);
        self.scratch.clear();
        self.scratch.shrink_to(64 << 10);
        self.changes.take()
    }

    pub fn take_round(&mut self) -> bool {
        let wanted = self.rounds_wanted > self.rounds_begun;
        self.rounds_begun = self.rounds_begun.max(self.rounds_wanted);
        wanted
    }

    pub fn committed(&mut self, batch: BatchId) {
        assert!(batch <= self.taken, "{batch:?} committed before it was taken");
        while self.committed < batch {
            self.committed = self.committed.next();
            let Some(mut effects) = self.awaiting_batch.pop_front() else { continue };
            for effect in &mut effects {
                if let Effect::Reply { message, .. } = effect
                    && let ToCoordinator::Prepared { result: Ok(done), .. } = message
                {
                    // mutant: skip_raises_prepared
                    done.at = done.at.max(self.highest_read);
                }
            }
            self.ready.append(&mut effects);
            if effects.capacity() <= MAX_SPARE_EFFECTS {
                self.spare = effects;
            }
        }
    }

    pub fn confirmed(&mut self, round: RoundId) {
        assert!(round <= self.rounds_begun, "{round:?} confirmed before it began");
        self.rounds_confirmed = self.rounds_confirmed.max(round);
        while let Some(held) = self.awaiting_round.pop_front_if(|held| held.round <= round) {
            self.leadership_notices -= usize::from(is_leadership_notice(&held.effect));
            self.send_eventually(held.batch, held.effect);
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{Address, Endpoint, NodeId};

    use super::*;

    #[test]
    fn notices_of_who_leads_wait_for_a_round_without_counting_as_reads() {
        let mut outbox = Outbox::default();
        let to = Address { node: NodeId(1), endpoint: Endpoint::Coordinator(0) };
        outbox.send_confirmed(
            BatchId::NONE,
            Effect::Reply { to, message: ToCoordinator::LeaderPong },
        );
        assert_eq!((outbox.unconfirmed(), outbox.ready.len()), (0, 0));
        assert!(outbox.take_round());
        outbox.confirmed(RoundId(1));
        assert_eq!((outbox.unconfirmed(), outbox.ready.len()), (0, 1));
    }
}
