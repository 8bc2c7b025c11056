//! Intent resolution: how a prepared attempt commits or aborts, with or without its coordinator.
//!
//! Usually the anchor's Resolve arrives within a round trip. Otherwise the table of
//! [intents](super::intents) asks for the outcome.

use tallyport_model::{
    Address, Clock, Instant, Slot,
    activity::Action,
    codec, coverage,
    cpu_cost::CpuCost,
    protocol::{Attempt, Commit, Status, ToCoordinator},
    request::Receipt,
    rows::Change,
    stored::StoredCommit,
};

use super::{
    acknowledgements::Acknowledgement,
    at_once::enter,
    context::{TxnContext, txn_context},
    intents::{Intent, begin_resolution},
    records::Record,
};
use crate::{
    Engine, Leader,
    context::context,
    eval::plan::{
        Limits,
        writes::{Effects, Writes},
    },
    history::Origin,
    ids::{BatchId, KeyId},
    limits::repeated_names::{self, IfSpent},
    mvcc::cache::{BlockedRequest, ReceiptPlace, Stamp},
    outbox::{Letter, Outbox},
    row_keys,
};

impl Leader {
    #[inline]
    pub(crate) fn resolve(
        &mut self,
        attempt: Attempt,
        (anchor, participant): (Slot, Slot),
        commit: Commit,
        engine: &mut Engine,
        clock: &mut Clock,
    ) {
        if let Some(intent) = self.intents.open.remove(&attempt) {
            return self.commit_intent(intent, commit, engine, clock);
        }
        // A deposed leader may never have seen the intent, so only a committed batch proves that
        // it is gone.
        coverage::reached("a Resolve finds no intent");
        let owed = Acknowledgement { attempt, anchor, participant, prepared_in: None };
        self.acknowledgements.owe(owed, &mut self.outbox);
    }

    fn finish_commit(&mut self, attempt: Attempt, commit: Commit, clock: &mut Clock) {
        if let Some(intent) = self.intents.open.remove(&attempt) {
            self.commit_intent(intent, commit, &mut |_| None, clock);
        }
    }

    /// Takes an intent that is out of its table, and puts it back if it must wait.
    #[inline(never)]
    fn commit_intent(
        &mut self,
        intent: Box<Intent>,
        commit: Commit,
        engine: &mut Engine,
        clock: &mut Clock,
    ) {
        let attempt = intent.holder.owner.attempt;
        // mutant: settling_not_shed
        if intent.commit.is_some() {
            self.intents.open.insert(attempt, intent);
            return;
        }
        // mutant: cap_entry/2
        let is_flat = intent.plan.is_none() && !self.batch_is_full();
        let Intent { flat, requests, .. } = &*intent;
        if !is_flat || !flat.can_edit(requests, &self.cache) {
            return self.commit_by_replay(intent, commit, is_flat.then_some(engine), clock);
        }
        let id = flat.receipt.map(|id| &*self.cache[id].name);
        let _activity = enter(Action::Resolve, attempt, flat.steps.view(), id);
        CpuCost::Step.count_many(flat.edits.len());
        self.cache.cost.charge(flat.edits.len(), flat.steps.as_bytes().len());
        let effects = Effects::Edits(&flat.edits, flat.steps.as_bytes());
        self.apply_commit(&intent, Writes { keys: &flat.keys, requests, effects }, commit, clock);
        self.intents.release_intent(attempt, intent, txn_context!(self));
    }

    /// Runs an intent's writes again: in the draft if it is given the engine, and otherwise by a plan.
    #[cold]
    fn commit_by_replay(
        &mut self,
        intent: Box<Intent>,
        commit: Commit,
        engine: Option<&mut Engine>,
        clock: &mut Clock,
    ) {
        self.stir();
        let (attempt, at, mut commit) = (intent.holder.owner.attempt, commit.at, Some(commit));
        if let Some(engine) = engine.filter(|_| intent.flat.edits.is_empty()) {
            let id = intent.flat.receipt.map(|id| &*self.cache[id].name);
            let _activity = enter(Action::Resolve, attempt, intent.flat.steps.view(), id);
            self.with_draft(|leader, draft| {
                let turn = |key: (_, &_)| leader.intents.turn(key, Some(at), &leader.locks);
                draft.replay(&intent.flat, &turn, &mut leader.cache, engine)?;
                let writes = draft.writes(intent.flat.steps.view(), Some(&intent.requests));
                commit.take().map(|commit| leader.apply_commit(&intent, writes, commit, clock))
            });
        }
        match commit {
            None => self.intents.release_intent(attempt, intent, txn_context!(self)),
            Some(commit) => self.commit_by_plan(intent, commit, clock),
        }
    }

    #[cold]
    fn commit_by_plan(&mut self, mut intent: Box<Intent>, commit: Commit, clock: &mut Clock) {
        let (attempt, plan) = (intent.holder.owner.attempt, intent.make_plan(&mut self.cache));
        let late = commit.late.as_ref().and_then(|late| late.steps());
        let has_writes = plan.take_late_writes(late, &mut self.cache);
        late.into_iter().for_each(|late| plan.note_replaced_values(late, &self.cache));
        let plan = intent.plan.as_deref().expect("it has just been given one");
        let mut delegated = intent.requests.iter().filter(|it| it.is_delegated_overwrite());
        if !has_writes || !delegated.all(|it| plan.replaced_value(it.lock.key).is_some()) {
            // No anchor sends such a commit. It is ignored, so the intent will ask for its outcome.
            coverage::reached("a commit lacks the late writes that its intent needs");
            self.intents.open.insert(attempt, intent);
            return;
        }
        let plan = intent.plan.as_deref_mut().expect("it has just been given one");
        let _activity = plan.enter(Action::Resolve, attempt, plan.id(&self.cache));
        let name = BlockedRequest::Intent(attempt);
        intent.wait = plan.load(name, Limits::Replay, &mut self.cache, &mut self.outbox).err();
        let plan = intent.plan.as_deref_mut().expect("it has just been given one");
        plan.set_turns(&self.cache, |key| self.intents.turn(key, Some(commit.at), &self.locks));
        let plan = intent.plan.as_deref().expect("it has just been given one");
        // mutant: cap_entry
        let postponed = intent.wait.is_none() && self.batch_is_full();
        if postponed {
            coverage::reached("a commit waits for room in the log");
            self.postponed.push_back(attempt);
            self.outbox.expedite(self.outbox.open_batch());
        }
        // A coordinator answers its client only once it has heard of a receipt, or of a batch's part.
        let is_awaited = intent.tied.is_some() || plan.receipt.is_some();
        let lacks_room = intent.wait.is_none()
            && !postponed
            && !self.repeated_names.take(
                repeated_names::room_for_intent(plan, &self.cache),
                if is_awaited { IfSpent::GoesOn } else { IfSpent::Waits },
                self.outbox.open_batch(),
                &self.tuning,
                clock.now(),
            );
        if lacks_room {
            coverage::reached("a commit waits for room to repeat its keys");
            self.repeated_names.wait(attempt, &self.tuning);
        }
        if intent.wait.is_some() || postponed || lacks_room {
            intent.commit = Some(commit);
            self.intents.open.insert(attempt, intent);
            return;
        }
        let mut evaluation = plan.replay(&self.cache);
        self.intents.note_replayed(&intent, plan.logged_bytes(&evaluation, &self.cache));
        self.start_owed_merges(plan, &evaluation, clock);
        let writes = plan.writes(&mut evaluation, &intent.requests, &mut self.cache);
        self.apply_commit(&intent, writes, commit, clock);
        self.intents.release_intent(attempt, intent, txn_context!(self));
    }

    /// The anchor has logged the commit, so its writes can be read at once, unless a successor might
    /// still drop them.
    #[inline(never)]
    fn apply_commit(&mut self, intent: &Intent, writes: Writes, commit: Commit, clock: &mut Clock) {
        let (attempt, keys) = (intent.holder.owner.attempt, writes.keys);
        clock.observe(commit.at);
        self.txn_records.note_commit(commit.at);
        // mutant: intent_is_a_sighting
        self.cache.census.note_seen(intent.soonest, commit.at);
        // mutant: partial_late_commit
        self.history.note_if_passed_over(attempt, clock, context!(self));
        // mutant: inherited_creation
        if intent.logged_in == BatchId::NONE {
            intent.lower_missing_versions(commit.at, &mut self.cache);
        }
        if commit.late.is_some() && !intent.has_found_commit {
            show_late_writes(attempt, &commit, &mut self.outbox);
        }
        // mutant: recover_same_timestamp
        begin_resolution(&mut self.outbox);
        let mut certain_after = BatchId::NONE;
        // mutant: loose_part_logged
        if intent.tied.is_some() {
            certain_after = self.outbox.open_batch();
            // The report may be asked for again, and an intent that a cut has carried is below the threshold.
            self.txn_records.remember_resolved(attempt);
            // mutant: loose_report_logged
            report(ToCoordinator::Applied { attempt }, intent.coordinator, &mut self.outbox);
        }
        let stamp = Stamp { at: commit.at, now: clock.now(), certain_after };
        // The timestamp cannot date the commit, since the hybrid clock may have leapt or stood still
        // since. Counting back is too late if this machine has slept, and the time that was noted is
        // too late if its clocks had just leapt, so the earlier of those is taken.
        let prepared_at = Some(intent.logged_at.min(clock.wall_when(intent.arrived)));
        let origin = Origin { attempt, peers: &[intent.anchor], prepared_at };

        self.history.apply_writes(origin, writes, stamp, clock, context!(self));
        self.reservations.note_commit(attempt, clock.now());
        self.locks.note_resolved(&intent.requests);
        self.intents.note_emptied(keys, |key| self.scans.note_emptied(key), txn_context!(self));
        if let (Some(receipt), Some(key)) = (&commit.receipt, intent.receipt()) {
            self.store_owed_receipt(origin, (key, receipt), stamp, clock);
            report(ToCoordinator::ReceiptLogged { attempt }, intent.coordinator, &mut self.outbox);
        }
        // mutant: record_copy
        keep_copy(attempt, intent.anchor, commit, txn_context!(self));
        let (anchor, participant) = (intent.anchor, intent.participant);
        let owed =
            Acknowledgement { attempt, anchor, participant, prepared_in: Some(intent.logged_in) };
        self.acknowledgements.owe(owed, &mut self.outbox);
    }

    #[inline(never)]
    fn store_owed_receipt(
        &mut self,
        origin: Origin,
        (key, receipt): (KeyId, &Receipt),
        stamp: Stamp,
        clock: &Clock,
    ) {
        self.history.store_receipt(
            origin,
            ReceiptPlace::Key(key),
            receipt,
            stamp,
            clock,
            context!(self),
        );
    }

    /// The attempt has committed, so its intent can have gone only by storing the receipt. As with a
    /// Resolve, only a committed batch proves that it is gone.
    pub(crate) fn confirm_receipt(&mut self, attempt: Attempt, asker: Address, now: Instant) {
        coverage::reached("a coordinator asks whether a receipt is logged");
        match self.intents.contains(&attempt) {
            true => self.intents.push(attempt, now, txn_context!(self)),
            false => report(ToCoordinator::ReceiptLogged { attempt }, asker, &mut self.outbox),
        }
    }

    /// Takes a commit that a recovery has found for this rebuilt shard. An anchor that has lost its
    /// record gets a copy, so that it does not contradict the shard that has the receipt.
    pub fn replay_commit(&mut self, attempt: Attempt, commit: Commit, clock: &mut Clock) {
        self.stir();
        if self.intents.contains(&attempt) {
            self.finish_commit(attempt, commit, clock);
            self.wake_waiters(clock);
        } else if let Some(anchor) = commit.relay.as_ref().map(|relay| relay.keeper)
            && !self.jobs.contains(&attempt)
            && !self.splitter.ownership.has_given_away(anchor)
        {
            clock.observe(commit.at);
            // mutant: recover_overrules_refusal
            self.txn_records.overrule_refusal(attempt);
            keep_copy(attempt, anchor, commit, txn_context!(self));
        }
    }

    pub(crate) fn intent_loaded(&mut self, attempt: Attempt, clock: &mut Clock) {
        let Some(intent) = self.intents.open.get_mut(&attempt) else { return };
        intent.wait = intent.wait.expect("only an intent that loads is woken").after_waking();
        self.resume_commit(attempt, clock);
    }

    pub(crate) fn resume_commit(&mut self, attempt: Attempt, clock: &mut Clock) {
        let intent = self.intents.open.get_mut(&attempt).filter(|intent| intent.wait.is_none());
        if let Some(commit) = intent.and_then(|intent| intent.commit.take()) {
            self.finish_commit(attempt, commit, clock);
        }
    }

    /// The attempt will never commit. Its Prepare may be parked, or yet to arrive.
    pub(crate) fn abort(&mut self, attempt: Attempt, clock: &mut Clock) {
        clock.observe(attempt.start_ts);
        self.cancel(attempt, clock);
        // "Too old" can follow a commit that this leader has heard of and not yet applied.
        if self.intents.get(&attempt).is_some_and(|intent| intent.commit.is_some()) {
            return;
        }
        match self.intents.open.remove(&attempt) {
            Some(intent) => self.intents.discard_intent(attempt, intent, txn_context!(self)),
            None => self.txn_records.resolve(attempt),
        }
    }

    /// As [`Leader::abort`], for when a successor may have resolved a commit instead. Only the log can
    /// show that the intent still stood, so nothing is revealed of its keys until then.
    fn abort_if_still_leading(&mut self, attempt: Attempt, clock: &mut Clock) {
        for id in self.intents.get(&attempt).iter().flat_map(|intent| intent.keys()) {
            // mutant: too_old_logged
            self.cache[id].certain_after = self.outbox.open_batch();
        }
        self.abort(attempt, clock);
    }

    pub(crate) fn apply_status(&mut self, attempt: Attempt, status: Status, clock: &mut Clock) {
        match status {
            _ if !self.intents.contains(&attempt) => {}
            Status::Committed(commit) => self.finish_commit(attempt, commit, clock),
            Status::Aborted => self.abort(attempt, clock),
            Status::TooOld => {
                coverage::reached("an intent outlives its anchor's memory");
                self.abort_if_still_leading(attempt, clock);
            }
            Status::Undecided { serial } => {
                self.intents.note_undecided(attempt, serial, clock, txn_context!(self))
            }
        }
    }

    /// Repeats a participant's report that it has applied its part of a batch. The attempt is known to
    /// have committed, so its part was applied if it was resolved and left no record. An attempt that is
    /// forgotten may have been dropped.
    pub(crate) fn repeat_applied(&mut self, attempt: Attempt, to: Address) {
        if self.txn_records.has_resolved(attempt) {
            coverage::reached("a participant says again that it has applied its part");
            report(ToCoordinator::Applied { attempt }, to, &mut self.outbox);
        }
    }

    /// Drops the loose keys that have waited too long, and asks about the other intents that have. Returns
    /// when it may next have anything to do, unless somebody comes to wait for an intent.
    pub(crate) fn sweep_intents(&mut self, clock: &Clock) -> Option<Instant> {
        self.gate.open_if_overdue(&self.intents, &self.tuning, clock);
        let due = self.intents.find_due(clock, txn_context!(self));
        for &attempt in &due.stranded {
            if !self.batch_is_full()
                && let Some(tied) = self.intents.drop_loose_keys(attempt, txn_context!(self))
            {
                self.history.stop_awaiting(attempt, |key| !tied.contains(key));
            }
        }
        let next = due.next;
        self.intents.ask_anchors(due, clock, txn_context!(self));
        next
    }
}

/// Leaves a script's late writes in the log, and in no row. If the anchor's record is lost, a
/// [scan](crate::LogScan) can still tell an operator what they were.
#[cold]
fn show_late_writes(attempt: Attempt, commit: &Commit, outbox: &mut Outbox) {
    let steps = commit.late.as_ref().and_then(|late| late.steps());
    // mutant: late_writes_are_logged
    if steps.is_some_and(|steps| steps.iter().any(|step| step.writes())) {
        let commit =
            Commit { at: commit.at, receipt: None, relay: None, late: commit.late.clone() };
        let (row, value) =
            (&row_keys::found_commit(attempt), &codec::encode(&StoredCommit::from(&commit)));
        outbox.log(Change::Create { row, value });
        outbox.delete(row);
    }
}

/// The copy is logged with the receipt, so it exists before any client can learn of the commit.
#[inline]
fn keep_copy(attempt: Attempt, anchor: Slot, commit: Commit, ctx: &mut TxnContext) {
    if let Some(relay) = commit.relay.filter(|_| !ctx.txn_records.has_record(attempt)) {
        std::hint::cold_path();
        coverage::reached("a shard keeps a copy of a commit's record");
        ctx.txn_records.note_commit(commit.at);
        let copy = Record::copy(anchor, commit.at, *relay, commit.late.as_deref());
        ctx.txn_records.decide(attempt, copy, ctx.outbox);
    }
}

/// Tells a coordinator what this shard has done, once that is in the log.
#[inline(never)]
fn report(message: ToCoordinator, to: Address, outbox: &mut Outbox) {
    outbox.send_after(outbox.open_batch(), Letter::Reply { to, message });
}
