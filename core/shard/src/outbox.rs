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
    Address, Slot, Timestamp, codec,
    protocol::{ToCoordinator, ToShard},
    records::{Outgoing, Recipient},
    rows::{Change, Changes},
};

use crate::{
    Effect,
    ids::{BatchId, RoundId},
    limits::outbox::MAX_SPARE_BUFFERS,
    limits::saving::Saving,
};

/// An owned message and its receiver. Those that every trade needs are written as views instead.
pub enum Letter {
    /// To a coordinator.
    Reply { to: Address, message: ToCoordinator },
    /// To the leader of the shard that owns a slot. See [`Recipient::Slot`].
    Tell { to: Slot, message: ToShard, routine: bool },
    /// To the leader of another group, which has just been heard from.
    TellLeader { to: Address, message: ToShard },
    /// To the leader's own node. It can wait as a message does.
    Effect(Effect),
}

impl From<Effect> for Letter {
    fn from(effect: Effect) -> Letter {
        Letter::Effect(effect)
    }
}

#[derive(Default)]
pub struct Outbox {
    /// The open batch.
    pub changes: Changes,
    scratch: Vec<u8>,
    /// The size of the large replies, made since the last batch, that the open one does not hold.
    pub reply_bytes: usize,
    pub saving: Saving,
    /// Whether somebody outside is waiting for the open batch.
    urgent: bool,
    /// The last batch of earlier leaders that a standby followed. Ours are counted on from it.
    inherited: BatchId,
    taken: BatchId,
    committed: BatchId,
    /// The front waits for batch `committed + 1`.
    awaiting_batch: VecDeque<Outgoing>,
    held_effects: Vec<(RoundId, BatchId, Effect)>,
    /// Emptied buffers, for later batches and rounds to use.
    spare: Vec<Outgoing>,
    rounds_wanted: RoundId,
    rounds_begun: RoundId,
    rounds_confirmed: RoundId,
    /// In the order of their rounds.
    awaiting_round: VecDeque<Unconfirmed>,
    /// The sum of their `answers`.
    unconfirmed: usize,
    highest_read: Timestamp,
    /// The messages that may leave, and what else the node is to do.
    pub outgoing: Outgoing,
    pub ready: Vec<Effect>,
}

/// Messages that wait for a round, and then for a batch.
struct Unconfirmed {
    round: RoundId,
    batch: BatchId,
    messages: Outgoing,
    /// How many of them do more than tell a coordinator who leads.
    answers: usize,
}

impl Outbox {
    /// One whose first batch comes after this one.
    pub fn succeeding(batch: BatchId) -> Outbox {
        Outbox { inherited: batch, taken: batch, committed: batch, ..Outbox::default() }
    }

    pub fn inherited(&self) -> BatchId {
        self.inherited
    }

    /// The batch that a change made now will be in.
    #[inline]
    pub fn open_batch(&self) -> BatchId {
        self.taken.next()
    }

    #[inline]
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

    #[inline]
    pub fn size(&self) -> usize {
        self.changes.size()
    }

    /// The changes of the open batch.
    pub fn open_changes(&self) -> &[u8] {
        self.changes.encoded()
    }

    #[inline]
    pub fn is_urgent(&self) -> bool {
        self.urgent
    }

    /// Whether anything at all waits for the open batch.
    #[inline]
    pub fn is_awaited(&self) -> bool {
        self.urgent || self.awaiting_batch.len() as u64 > self.taken.0 - self.committed.0
    }

    #[inline(never)]
    pub fn log(&mut self, change: Change) {
        self.changes.push(change);
    }

    /// Logs a deletion. It is inlined, for names of a fixed length.
    #[inline(always)]
    pub fn delete(&mut self, row: &[u8]) {
        self.changes.set_with(false, |out| out.extend_from_slice(row), None);
    }

    pub fn put(&mut self, row: &[u8], value: &impl Serialize) {
        self.scratch.clear();
        codec::encode_into(value, &mut self.scratch);
        self.changes.push(Change::Put { row, value: &self.scratch });
    }

    /// Lets `write` make a row's value, and logs the change that `change` makes of that.
    #[inline(always)]
    pub fn log_with<'a>(
        &'a mut self,
        write: impl FnOnce(&mut Vec<u8>),
        change: impl FnOnce(&'a [u8]) -> Change<'a>,
    ) {
        self.scratch.clear();
        write(&mut self.scratch);
        self.changes.push(change(&self.scratch));
    }

    /// Lets `write` make a value in a buffer that is used again.
    #[inline]
    pub fn encode_with(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> &[u8] {
        self.scratch.clear();
        write(&mut self.scratch);
        &self.scratch
    }

    pub fn send(&mut self, letter: impl Into<Letter>) {
        self.post(RoundId::NONE, BatchId::NONE, letter.into());
    }

    pub fn send_after(&mut self, batch: BatchId, letter: impl Into<Letter>) {
        self.post(RoundId::NONE, batch, letter.into());
    }

    pub fn send_after_round(&mut self, round: RoundId, batch: BatchId, letter: Letter) {
        self.post(round, batch, letter);
    }

    pub fn send_confirmed(&mut self, batch: BatchId, letter: impl Into<Letter>) {
        let round = self.ask_for_round();
        self.post(round, batch, letter.into());
    }

    /// As [`Outbox::send_after`], but worth no log entry of its own.
    pub fn send_eventually(&mut self, batch: BatchId, effect: Effect) {
        self.eventually(batch);
        self.hold_effect(RoundId::NONE, batch, effect);
    }

    #[inline(never)]
    fn post(&mut self, round: RoundId, batch: BatchId, letter: Letter) {
        match letter {
            Letter::Reply { to, message: pong @ ToCoordinator::LeaderPong }
                if !self.has_confirmed(round) =>
            {
                self.await_round(round, batch, 0).push(to, &pong)
            }
            Letter::Reply { to, message } => self.after_round(round, batch).push(to, &message),
            Letter::Tell { to: slot, message, routine } => {
                self.after_round(round, batch).push(Recipient::Slot { slot, routine }, &message)
            }
            Letter::TellLeader { to, message } => self.after_round(round, batch).push(to, &message),
            Letter::Effect(effect) => {
                self.expedite(batch);
                self.hold_effect(round, batch, effect);
            }
        }
    }

    fn hold_effect(&mut self, round: RoundId, batch: BatchId, effect: Effect) {
        match self.has_confirmed(round) && self.has_committed(batch) {
            true => self.ready.push(effect),
            false => self.held_effects.push((round, batch, effect)),
        }
    }

    /// Where a message goes that may leave once the open batch has committed.
    #[inline]
    pub fn once_logged(&mut self) -> &mut Outgoing {
        // mutant: hold_replies
        self.after(self.open_batch())
    }

    /// The same for any batch.
    #[inline]
    pub fn after(&mut self, batch: BatchId) -> &mut Outgoing {
        self.expedite(batch);
        self.eventually(batch)
    }

    /// As [`Outbox::after`], for what is worth no log entry of its own. The batch now counts as awaited.
    #[inline]
    pub fn eventually(&mut self, batch: BatchId) -> &mut Outgoing {
        let Some(place) = batch.0.checked_sub(self.committed.next().0) else {
            return &mut self.outgoing;
        };
        while self.awaiting_batch.len() <= place as usize {
            self.await_another_batch();
        }
        &mut self.awaiting_batch[place as usize]
    }

    #[inline(never)]
    fn await_another_batch(&mut self) {
        self.awaiting_batch.push_back(self.spare.pop().unwrap_or_default());
    }

    /// The first round that will begin after now, if anybody asks for one.
    pub fn next_round(&self) -> RoundId {
        self.rounds_begun.next()
    }

    #[inline]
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

    /// Where one answer goes that may leave after this round and this batch.
    #[inline]
    pub fn after_round(&mut self, round: RoundId, batch: BatchId) -> &mut Outgoing {
        if round <= self.rounds_confirmed {
            // mutant: vouched_waits
            return self.after(batch);
        }
        self.await_round(round, batch, 1)
    }

    /// Takes back the messages that were taken from [`Outbox::after_round`] a moment ago, to be given an answer.
    #[inline]
    pub fn put_back(
        &mut self,
        round: RoundId,
        batch: BatchId,
        messages: Outgoing,
        is_answered: bool,
    ) {
        let place = match self.has_confirmed(round) {
            true => self.eventually(batch),
            false => self.await_round(round, batch, -isize::from(!is_answered)),
        };
        *place = messages;
    }

    #[inline(never)]
    fn await_round(&mut self, round: RoundId, batch: BatchId, answers: isize) -> &mut Outgoing {
        self.expedite(batch);
        let batch = batch.max(self.committed);
        let is_alike =
            |held: &Unconfirmed| held.round == round && held.batch.max(self.committed) == batch;
        let mut end = self.awaiting_round.len();
        while end > 0 && self.awaiting_round[end - 1].round > round {
            end -= 1;
        }
        if end == 0 || !is_alike(&self.awaiting_round[end - 1]) {
            let messages = self.spare.pop().unwrap_or_default();
            let new = Unconfirmed { round, batch, messages, answers: 0 };
            match end == self.awaiting_round.len() {
                true => self.awaiting_round.push_back(new),
                false => self.awaiting_round.insert(end, new),
            }
            end += 1;
        }
        let held = &mut self.awaiting_round[end - 1];
        self.unconfirmed = self.unconfirmed.strict_add_signed(answers);
        held.answers = held.answers.strict_add_signed(answers);
        &mut held.messages
    }

    #[inline]
    pub fn expedite(&mut self, batch: BatchId) {
        self.urgent |= batch > self.taken;
    }

    /// The answers that wait for a round. Every coordinator asks a new leader whether it leads, and
    /// those notices are left out, so that they do not take the place of reads.
    pub fn unconfirmed(&self) -> usize {
        self.unconfirmed
    }

    pub fn take_batch(&mut self) -> Bytes {
        self.taken = self.taken.next();
        (self.urgent, self.reply_bytes) = (false, 0);
        self.scratch.clear();
        self.scratch.shrink_to(64 << 10);
        self.changes.take()
    }

    #[inline]
    pub fn take_round(&mut self) -> bool {
        let wanted = self.rounds_wanted > self.rounds_begun;
        self.rounds_begun = self.rounds_begun.max(self.rounds_wanted);
        wanted
    }

    pub fn committed(&mut self, batch: BatchId) {
        assert!(batch <= self.taken, "{batch:?} committed before it was taken");
        while self.committed < batch {
            self.committed = self.committed.next();
            let Some(mut messages) = self.awaiting_batch.pop_front() else { continue };
            // mutant: skip_raises_prepared
            messages.raise_prepared_clocks(self.highest_read);
            self.outgoing.append(&mut messages);
            self.keep_spare(messages);
        }
        if !self.held_effects.is_empty() {
            self.release_effects();
        }
    }

    #[cold]
    fn release_effects(&mut self) {
        for (round, batch, effect) in std::mem::take(&mut self.held_effects) {
            self.hold_effect(round, batch, effect);
        }
    }

    pub fn confirmed(&mut self, round: RoundId) {
        assert!(round <= self.rounds_begun, "{round:?} confirmed before it began");
        self.rounds_confirmed = self.rounds_confirmed.max(round);
        while let Some(mut held) = self.awaiting_round.pop_front_if(|held| held.round <= round) {
            self.unconfirmed -= held.answers;
            // mutant: confirmed_waits_for_batch
            self.eventually(held.batch).append(&mut held.messages);
            self.keep_spare(held.messages);
        }
        if !self.held_effects.is_empty() {
            self.release_effects();
        }
    }

    #[inline]
    fn keep_spare(&mut self, mut buffer: Outgoing) {
        if self.spare.len() < MAX_SPARE_BUFFERS {
            buffer.clear();
            self.spare.push(buffer);
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{Endpoint, NodeId};

    use super::*;

    #[test]
    fn an_answer_waits_for_its_batch_though_its_round_is_confirmed() {
        let mut outbox = Outbox::default();
        let to = Address { node: NodeId(1), endpoint: Endpoint::Coordinator(0) };
        outbox.send_confirmed(
            outbox.open_batch(),
            Letter::Reply { to, message: ToCoordinator::DiskFull },
        );
        outbox.send_confirmed(outbox.open_batch(), Effect::ReadClocks);
        assert!(outbox.take_round());
        outbox.take_batch();
        outbox.confirmed(RoundId(1));
        assert_eq!((outbox.outgoing.iter().count(), outbox.ready.len()), (0, 0));
        outbox.committed(BatchId(1));
        assert_eq!((outbox.outgoing.iter().count(), outbox.ready.len()), (1, 1));
    }

    #[test]
    fn notices_of_who_leads_wait_for_a_round_without_counting_as_reads() {
        let mut outbox = Outbox::default();
        let to = Address { node: NodeId(1), endpoint: Endpoint::Coordinator(0) };
        outbox.send_confirmed(
            BatchId::NONE,
            Letter::Reply { to, message: ToCoordinator::LeaderPong },
        );
        assert_eq!((outbox.unconfirmed(), outbox.outgoing.iter().count()), (0, 0));
        assert!(outbox.take_round());
        outbox.confirmed(RoundId(1));
        assert_eq!((outbox.unconfirmed(), outbox.outgoing.iter().count()), (0, 1));
    }
}
