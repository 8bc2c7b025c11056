//! What a shard does with messages that were addressed by an older division of the slots.
//!
//! Most messages name their keys, and are judged by those. The rest are about the whole shard, or were sent
//! to a slot that they do not name. Those are judged by how many shards their sender knew of as it chose
//! the shard. Any reply tells the sender that there are more.

use tallyport_model::{
    Address, Blob, Endpoint, Instant, Slot, coverage,
    protocol::{Attempt, Refusal, ToCoordinator, ToShard, WriteResult},
    records::ToShardRef,
    step::{Lifetimes, Step, StepRef, StepsRef},
};

use super::Splitter;
use crate::{Leader, keyspace::steps::keyspace_ops, outbox::Letter, txn::records::Record};

impl Splitter {
    /// Whether the shard has given slots away, or is to.
    #[inline]
    fn is_involved(&self) -> bool {
        !self.ownership.children.is_empty() || !self.orders.is_empty()
    }
}

impl Leader {
    /// Whether to [receive](Leader::receive) a message that is not flat, from a sender that knows of so many shards. If
    /// not, it has been dealt with.
    pub fn is_addressee(
        &mut self,
        from: Address,
        shards: u16,
        message: &ToShard,
        now: Instant,
    ) -> bool {
        !self.splitter.is_involved() || self.screen_by_slots(from, shards, message, now)
    }

    /// As [`Leader::is_addressee`], for a flat message.
    #[inline]
    pub fn is_addressee_ref(
        &mut self,
        from: Address,
        shards: u16,
        message: &ToShardRef,
        now: Instant,
    ) -> bool {
        self.splitter.load_sample.note(message);
        !self.splitter.is_involved()
            || self.is_clear_of_splits(message)
            || self.screen_by_slots(from, shards, &(*message).to_owned(), now)
    }

    /// Whether all of its splits are over, and the message is about no slot that has gone.
    #[inline(never)]
    fn is_clear_of_splits(&self, message: &ToShardRef) -> bool {
        let Splitter { orders, doubted, ownership, .. } = &self.splitter;
        let (steps, id, participant) = match *message {
            ToShardRef::Prepare(it) => (it.steps, it.id, None),
            ToShardRef::Decide(it) => (
                it.steps,
                it.idempotency_key.filter(|_| it.receipt_at.is_none()).map(|key| key.id),
                None,
            ),
            ToShardRef::Read(it) => (it.steps, None, None),
            ToShardRef::ReadBatch(it) => (it.steps, None, None),
            ToShardRef::Resolve(it) => (StepsRef::default(), None, Some(it.participant)),
            ToShardRef::Resolved(_) | ToShardRef::AckRequest(_) => Default::default(),
        };
        let mut slots = steps.iter().map(StepRef::slot).chain(id.map(Slot::of)).chain(participant);
        // mutant: flat_message_is_screened
        orders.is_empty() && doubted.is_empty() && !slots.any(|it| ownership.has_given_away(it))
    }

    #[cold]
    fn screen_by_slots(
        &mut self,
        from: Address,
        shards: u16,
        message: &ToShard,
        now: Instant,
    ) -> bool {
        self.stir();
        if self.entry_size().is_at_limit() || self.is_held_by_doubt(message) {
            return false;
        }
        let ownership = &self.splitter.ownership;
        let has_moved = |steps: &[Step], id: Option<&Blob>| {
            ownership.end().is_some_and(|end| slots_of(steps, id).any(|slot| slot >= end))
        };
        match message {
            ToShard::Prepare { txn_meta, steps, id, .. } => {
                let refusal = match has_moved(&steps.to_vec(), id.as_ref()) {
                    true => Refusal::Wounded,
                    false if self.would_delay_cut(&steps.to_vec(), id.as_ref(), now) => Refusal::Busy,
                    false => return true,
                };
                self.refuse_moved_prepare(from, txn_meta.attempt, refusal);
            }
            ToShard::Decide(decide) => {
                let key = decide.idempotency_key.as_ref().filter(|_| decide.receipt_at.is_none());
                // mutant: split_refuses_old_writes
                if !has_moved(&decide.steps.to_vec(), key.map(|it| &it.id)) {
                    return true;
                }
                let attempt = decide.txn_meta.attempt;
                let result = self.result_of_moved(attempt);
                self.reply_after_cut(from, ToCoordinator::Decided { attempt, result });
            }
            ToShard::FinalizeOutcome { request_id, id, .. } if has_moved(&[], Some(id)) => {
                let result = match self.result_of_moved(request_id.to_attempt()) {
                    Err(Refusal::Settled(receipt)) => Ok(Some(*receipt)),
                    Err(refusal) => Err(refusal),
                    Ok(_) => return false,
                };
                let request_id = *request_id;
                self.reply_after_cut(from, ToCoordinator::OutcomeFinalized { request_id, result });
            }
            ToShard::Read { steps, .. } | ToShard::ReadBatch { steps, .. }
                // mutant: split_refuses_old_reads
                if has_moved(&steps.to_vec(), None) =>
            {
                self.tell_of_split(from)
            }
            ToShard::CheckReceipt { id, .. } if has_moved(&[], Some(id)) => {
                self.tell_of_split(from)
            }
            // The child may be the anchor, and only the anchor can say that an attempt has not committed.
            ToShard::Push { .. } | ToShard::CheckStatus(_)
                // mutant: split_doubt_is_no_anchor
                if self.splitter.doubted.iter().any(|child| shards <= child.0) =>
            {
                self.tell_of_split(from)
            }
            ToShard::KeyScan { .. }
            | ToShard::Control { .. }
            // mutant: split_parent_is_not_childs_anchor
            | ToShard::Push { .. }
            | ToShard::CheckStatus(_)
            | ToShard::Status { .. }
            | ToShard::ReceiptWanted { .. }
                if ownership.end().is_some() && shards < ownership.shards() =>
            {
                self.tell_of_split(from)
            }
            ToShard::Resolve { participant, .. } if ownership.has_given_away(*participant) => {
                self.pass_on(from, *participant, message)
            }
            ToShard::Release { attempt } => {
                // The cut may have carried its intent, and a `Release` is true whoever hears it.
                let may_have_gone =
                    attempt.start_ts < ownership.cut_at && !self.intents.contains(attempt);
                if let Some(slot) = ownership.end().filter(|_| may_have_gone) {
                    self.pass_on(from, slot, message);
                }
                return true;
            }
            // These have passed their tests above.
            ToShard::FinalizeOutcome { .. }
            | ToShard::Read { .. }
            | ToShard::ReadBatch { .. }
            | ToShard::CheckReceipt { .. }
            | ToShard::KeyScan { .. }
            | ToShard::Control { .. }
            | ToShard::Push { .. }
            | ToShard::CheckStatus(_)
            | ToShard::Status { .. }
            | ToShard::ReceiptWanted { .. }
            | ToShard::Resolve { .. } => return true,
            // These are true whoever hears them. A child that misses one sends its `Resolve` again.
            ToShard::Resolved { .. } | ToShard::KeepCommit { .. } => return true,
            // These are sent to a shard by its number, and ask only about what it has itself done.
            ToShard::AppliedWanted { .. }
            | ToShard::CancelWait { .. }
            | ToShard::RoomWanted(_)
            | ToShard::LeaderAckRequest { .. }
            | ToShard::LeaderPing
            | ToShard::Split(_) => return true,
        }
        false
    }

    /// A shard that may have lost a cut serves nobody, and speaks for none of the slots in question.
    fn is_held_by_doubt(&self, message: &ToShard) -> bool {
        let orders = &self.splitter.orders;
        !self.splitter.doubted.is_empty()
            && match message {
                ToShard::Resolve { participant, .. } => {
                    orders.iter().any(|it| *participant >= it.at)
                }
                // To resolve an intent that the child has too would let the anchor forget its record.
                ToShard::Status { attempt, .. } => {
                    // mutant: split_doubt_holds_status
                    orders.iter().any(|it| self.intents.would_go(attempt, it.at, &self.cache))
                }
                ToShard::LeaderPing
                | ToShard::CheckReceipt { .. }
                | ToShard::ReceiptWanted { .. } => true,
                _ => message.needs_rights(),
            }
    }

    fn would_delay_cut(&self, steps: &[Step], id: Option<&Blob>, now: Instant) -> bool {
        let order = self.splitter.orders.first().filter(|_| now < self.splitter.closing.until);
        order.is_some_and(|order| {
            let has = |is_upper| slots_of(steps, id).any(|slot| (slot >= order.at) == is_upper);
            has(true) && has(false) || keyspace_ops(steps).next().is_some()
        })
    }

    /// A second copy of a `Prepare` whose intent the cut has carried is refused too. So a coordinator
    /// releases a shard that answers `Wounded`.
    fn refuse_moved_prepare(&mut self, from: Address, attempt: Attempt, refusal: Refusal) {
        if !self.intents.contains(&attempt) && !self.jobs.contains(&attempt) {
            let (result, lifetimes) = (Err(refusal), Lifetimes::default());
            let message = ToCoordinator::Prepared { attempt, result, edited_bytes: 0, lifetimes };
            self.outbox.send_after(self.splitter.cut_in, Letter::Reply { to: from, message });
        }
    }

    /// How an attempt has ended that can no longer run here. A copy from before the cut may have run.
    fn result_of_moved(&mut self, attempt: Attempt) -> Result<WriteResult, Refusal> {
        coverage::reached("split: a write comes for slots that have gone");
        if self.txn_records.record(attempt).is_none() && !self.txn_records.is_forgotten(attempt) {
            self.txn_records.decide(attempt, Record::refused(&Refusal::Wounded), &mut self.outbox);
        }
        self.txn_records.record(attempt).map_or(Err(Refusal::TooOld), |(record, _)| record.result)
    }

    fn reply_after_cut(&mut self, to: Address, message: ToCoordinator) {
        self.outbox.send_after(self.outbox.open_batch(), Letter::Reply { to, message });
    }

    pub(super) fn tell_of_split(&mut self, to: Address) {
        let message = ToCoordinator::LeaderPong;
        self.outbox.send_confirmed(self.splitter.cut_in, Letter::Reply { to, message });
    }

    /// A worker that lacks the map of the split would route the message back here.
    fn pass_on(&mut self, from: Address, to: Slot, message: &ToShard) {
        if Some(from.endpoint) != self.splitter.group.map(Endpoint::Group) {
            coverage::reached("split: the end of an intent is passed on to the child");
            let tell = Letter::Tell { to, message: message.clone(), routine: true };
            self.outbox.send_after(self.splitter.cut_in, tell);
        }
    }
}

fn slots_of(steps: &[Step], id: Option<&Blob>) -> impl Iterator<Item = Slot> {
    steps.iter().map(|step| Slot::of(&step.key)).chain(id.map(|id| Slot::of(id)))
}
