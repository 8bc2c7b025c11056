//! Intent resolution: how a prepared attempt commits or aborts, with or without its coordinator.
//!
//! Usually the anchor's Resolve arrives within a round trip. Otherwise this shard asks the anchor:
//! with a *lookup*, which changes nothing, for a reader; with a *push*, which aborts the attempt
//! unless it has decided, when the coordinator seems dead. With each push it asks the coordinator too,
//! in case it is the anchor that is lost. And it asks the shard of the transaction's ID, in case both are.

use std::borrow::Cow;

use serde::{Serialize, Serializer};
use tallyport_model::{
    Address, Blob, Clock, Instant, Slot, Timestamp,
    activity::Action,
    codec::{self, Malformed},
    coverage,
    protocol::{Attempt, CheckStatus, Commit, Refusal, Status, ToCoordinator, ToShard, TxnMeta},
    rows::Change,
    step::{Op, Step, Test, UnixMillis},
};

use super::{
    loose::{Patience, TiedKeys},
    records::MAX_BACKOFF,
};
use crate::{
    Effect, Leader,
    eval::plan::{Limits, Plan},
    history::Origin,
    ids::BatchId,
    locks::{HolderStatus, LockHolder, LockId, LockRequest, LockTable, Mode, Owner},
    mvcc::{
        cache::{BlockedRequest, Stamp},
        header::Value,
    },
    row_keys,
    txn::records::Record,
};

/// An attempt's durable claim on its keys in this shard.
pub struct Intent {
    pub anchor: Slot,
    /// This shard, as the anchor knows it.
    pub participant: Slot,
    pub(super) plan: Plan,
    /// If it is part of a batch and has [loose](super::loose) keys, its other keys.
    pub(super) tied: TiedKeys,
    patience: Patience,
    /// Whether a pin, a recovery or a key's history has waited for it. Those are in no lock's queue.
    pub is_awaited: bool,
    pub requests: Vec<LockRequest>,
    pub holder: LockHolder,
    /// Who sent its Prepare.
    pub coordinator: Address,
    /// Its transaction's ID, if that belongs on another participant.
    far_id: Option<Blob>,
    pub arrived: Instant,
    /// A wall time that had come when it was logged, or zero if it was inherited.
    logged_at: UnixMillis,
    /// The batch that its `Prepared` waits for, or none if it was inherited.
    pub logged_in: BatchId,
    /// The latest commit that took the last field from a hash while this held another of its fields.
    pub emptied: Option<Timestamp>,
    /// When its coordinator is presumed dead.
    suspect_at: Instant,
    /// When it was first and last pushed.
    pushed: Option<(Instant, Instant)>,
    lookup: Option<PendingLookup>,
    /// Its outcome, while it waits for its keys to be loaded or for room in the log.
    commit: Option<Commit>,
    loads: usize,
}

impl Intent {
    /// Its [`IntentRow`].
    pub(super) fn row<'a>(&'a self, id: Option<&'a Blob>) -> impl Serialize + 'a {
        let (first_start_ts, steps) =
            (self.holder.owner.priority.start_ts, Steps(&self.plan.steps));
        (
            first_start_ts,
            self.anchor,
            self.participant,
            steps,
            id,
            self.coordinator,
            &self.far_id,
            &self.tied,
        )
    }

    /// Whether it will soon change for one who awaits it, even if its anchor is lost. Either it is known
    /// to have committed, though that has yet to be logged, or it has loose keys.
    pub fn ends_unaided(&self) -> bool {
        self.commit.is_some() || self.tied.is_some()
    }

    fn is_queued_for(&self, locks: &LockTable) -> bool {
        self.requests.iter().filter_map(|it| locks.get(&it.lock)).any(|it| it.queue_length() > 0)
    }

    /// Whether it may change this key.
    pub fn writes(&self, key: &Blob) -> bool {
        self.plan.steps.iter().any(|step| step.op.writes() && step.key == *key)
    }
}

/// An intent that has yet to be granted its locks.
pub struct NewIntent {
    pub coordinator: Address,
    pub txn_meta: TxnMeta,
    pub participant: Slot,
    pub far_id: Option<Blob>,
    pub plan: Plan,
    pub requests: Vec<LockRequest>,
    pub tied: TiedKeys,
}

/// An intent's row: its transaction's first start, its anchor, this shard's slot, its steps, the ID
/// whose receipt it has locked, its coordinator, the ID that belongs on another participant, and its tied keys.
pub type IntentRow =
    (Timestamp, Slot, Slot, Vec<Step>, Option<Blob>, Address, Option<Blob>, TiedKeys);

#[cfg(test)]
tallyport_golden::stored_types!(IntentRow);

#[derive(Clone, Copy)]
struct PendingLookup {
    serial: u64,
    at: Timestamp,
    sent: Instant,
}

/// An intent's steps as they are logged. A guard that has passed is needed only for its claim, so
/// the value that it compared is left out.
struct Steps<'a>(&'a [Step]);

impl Serialize for Steps<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|step| match &step.op {
            Op::Guard { field, test: Test::Equal(_) | Test::NotEqual(_) } => {
                let op = Op::Guard { field: field.clone(), test: Test::Exists };
                Cow::Owned(Step { key: step.key.clone(), op, ..*step })
            }
            _ => Cow::Borrowed(step),
        }))
    }
}

// The participant's side.
impl Leader {
    /// `arrived` is when the Prepare did.
    pub(crate) fn log_intent(&mut self, new: NewIntent, arrived: Instant, clock: &Clock) {
        let attempt = new.txn_meta.attempt;
        self.counters.prepares += 1;
        let batch = self.outbox.open_batch();
        self.unlogged_intents.push_back((batch, attempt, clock.reading()));
        // If the time ran from the grant, each Prepare that a dead coordinator had left in a lock's
        // queue would hold the lock for that long in turn.
        let suspect_at = arrived + self.tuning.coordinator_timeout;
        let intent = self.hold(new, clock.now(), batch);
        (intent.suspect_at, intent.logged_at) = (suspect_at, clock.wall_earliest());
        let intent = &self.intents[&attempt];
        let id = intent.plan.receipt.map(|id| &self.cache[id].name);
        self.outbox.create(&row_keys::intent(attempt), &intent.row(id));
    }

    /// Once an intent's `Prepared` has left, its attempt may commit at any moment, so from then on
    /// readers must wait for it. It will commit above the clock that the `Prepared` reported.
    pub(crate) fn publish_logged_intents(&mut self) {
        let is_logged = |(batch, ..): &mut (BatchId, _, _)| self.outbox.has_committed(*batch);
        while let Some((_, attempt, clock)) = self.unlogged_intents.pop_front_if(is_logged) {
            if let Some(intent) = self.intents.get_mut(&attempt) {
                let reported = Some(clock.max(self.outbox.highest_read()));
                let publish = |holder: &mut LockHolder| holder.commits_above = reported;
                self.locks.update(&mut intent.holder, &intent.requests, publish);
            }
        }
    }

    pub(crate) fn recover_intent(
        &mut self,
        attempt: Attempt,
        row: &[u8],
        clock: &Clock,
    ) -> Result<(), Malformed> {
        coverage::reached("a new leader inherits an intent");
        let (first_start_ts, anchor, participant, steps, id, coordinator, far_id, tied): IntentRow =
            codec::decode(row)?;
        let plan = Plan::new(steps, id.as_ref(), &mut self.cache);
        let _activity = plan.enter(Action::Inherit, attempt, id.as_deref());
        let requests = plan.lock_requests(|_, _| false);
        let txn_meta = TxnMeta { attempt, first_start_ts, anchor };
        let new = NewIntent { coordinator, txn_meta, participant, far_id, tied, plan, requests };
        self.hold(new, clock.now(), BatchId::NONE);
        Ok(())
    }

    fn hold(&mut self, new: NewIntent, arrived: Instant, logged_in: BatchId) -> &mut Intent {
        let NewIntent { coordinator, txn_meta, participant, far_id, tied, plan, requests } = new;
        let (attempt, priority) = (txn_meta.attempt, txn_meta.priority());
        let is_inherited = logged_in == BatchId::NONE;
        let commits_above = is_inherited.then_some(Timestamp(0));
        let owner = Owner { priority, attempt };
        let holder =
            LockHolder { owner, status: HolderStatus::Running, is_inherited, commits_above };
        self.locks.grant(&holder, &requests, arrived);
        // An inherited intent has already stood through an election.
        let suspect_at = arrived + self.tuning.coordinator_timeout / 4;
        let intent = Intent {
            anchor: txn_meta.anchor,
            participant,
            plan,
            tied,
            patience: Patience::Untried,
            is_awaited: false,
            requests,
            holder,
            coordinator,
            far_id,
            arrived,
            logged_at: 0,
            logged_in,
            emptied: None,
            suspect_at,
            pushed: None,
            lookup: None,
            commit: None,
            loads: 0,
        };
        self.intents.entry(attempt).insert_entry(intent).into_mut()
    }

    pub(crate) fn resolve(
        &mut self,
        attempt: Attempt,
        anchor: Slot,
        participant: Slot,
        commit: Commit,
        clock: &mut Clock,
    ) {
        if self.intents.contains_key(&attempt) {
            return self.finish_commit(attempt, commit, clock);
        }
        // A deposed leader may never have seen the intent, so only a committed batch proves that
        // it is gone.
        coverage::reached("a Resolve finds no intent");
        self.acknowledge(attempt, anchor, participant, false);
    }

    fn acknowledge(&mut self, attempt: Attempt, anchor: Slot, participant: Slot, routine: bool) {
        let message = ToShard::Resolved { attempt, participant };
        self.outbox.send_eventually(
            self.outbox.open_batch(),
            Effect::Tell { to: anchor, message, routine },
        );
    }

    /// The anchor has logged the commit, so its writes can be read at once, unless a successor might
    /// still drop them.
    fn finish_commit(&mut self, attempt: Attempt, commit: Commit, clock: &mut Clock) {
        let Some(mut intent) = self.intents.remove(&attempt) else { return };
        if intent.commit.is_some() {
            self.intents.insert(attempt, intent);
            return;
        }
        let _activity = intent.plan.enter(Action::Resolve, attempt, intent.plan.id(&self.cache));
        intent.loads = intent.plan.load(
            BlockedRequest::Intent(attempt),
            Limits::Replay,
            &mut self.cache,
            &mut self.outbox,
        );
        let postponed = intent.loads == 0 && self.batch_is_full();
        if postponed {
            coverage::reached("a commit waits for room in the log");
            self.postponed.push_back(attempt);
            self.outbox.expedite(self.outbox.open_batch());
        }
        if intent.loads > 0 || postponed {
            intent.commit = Some(commit);
            self.intents.insert(attempt, intent);
            return;
        }
        clock.observe(commit.at);
        self.txn_records.note_commit(commit.at);
        self.note_if_passed_over(attempt, clock);
        if intent.logged_in == BatchId::NONE {
            self.lower_missing_versions(&intent, commit.at);
        }
        self.begin_resolution();
        let mut certain_after = BatchId::NONE;
        if intent.tied.is_some() {
            certain_after = self.outbox.open_batch();
            self.report_applied(attempt, intent.coordinator);
        }
        let (plan, stamp) =
            (&intent.plan, Stamp { at: commit.at, now: clock.now(), certain_after });
        let evaluation = plan.replay(&self.cache);
        // The timestamp cannot date the commit, since the hybrid clock may have leapt or stood still
        // since. Counting back is too late if this machine has slept, and the time that was noted is
        // too late if its clocks had just leapt, so the earlier of those is taken.
        let prepared_at = Some(intent.logged_at.min(clock.wall_when(intent.arrived)));
        let origin = Origin { attempt, peers: &[intent.anchor], prepared_at };
        self.apply_writes(origin, plan, evaluation, &intent.requests, stamp, clock);
        self.locks.note_resolved(&intent.requests);
        self.note_emptied(plan);
        if let (Some(receipt), Some(_)) = (&commit.receipt, plan.receipt) {
            self.store_receipt(attempt, plan, receipt, prepared_at, stamp, clock);
            self.report_receipt(attempt, intent.coordinator);
        }
        self.keep_copy(attempt, intent.anchor, commit);
        self.acknowledge(attempt, intent.anchor, intent.participant, true);
        self.release_intent(attempt, intent);
    }

    /// The copy is logged with the receipt, so it exists before any client can learn of the commit.
    fn keep_copy(&mut self, attempt: Attempt, anchor: Slot, commit: Commit) {
        if let Some(relay) = commit.relay.filter(|_| self.txn_records.record(attempt).is_none()) {
            coverage::reached("a shard keeps a copy of a commit's record");
            self.txn_records.note_commit(commit.at);
            let copy = Record::copy(anchor, commit.at, *relay);
            self.txn_records.decide(attempt, copy, &mut self.outbox);
        }
    }

    fn report_receipt(&mut self, attempt: Attempt, to: Address) {
        let message = ToCoordinator::ReceiptLogged { attempt };
        self.outbox.send_after(self.outbox.open_batch(), Effect::Reply { to, message });
    }

    /// The attempt has committed, so its intent can have gone only by storing the receipt. As with a
    /// Resolve, only a committed batch proves that it is gone.
    pub(crate) fn confirm_receipt(&mut self, attempt: Attempt, asker: Address, now: Instant) {
        coverage::reached("a coordinator asks whether a receipt is logged");
        match self.intents.contains_key(&attempt) {
            true => self.push(attempt, now),
            false => self.report_receipt(attempt, asker),
        }
    }

    /// Takes a commit that a recovery has found for this rebuilt shard. An anchor that has lost its
    /// record gets a copy, so that it does not contradict the shard that has the receipt.
    pub fn replay_commit(&mut self, attempt: Attempt, commit: Commit, clock: &mut Clock) {
        if self.intents.contains_key(&attempt) {
            self.finish_commit(attempt, commit, clock);
            self.wake_waiters(clock);
        } else if let Some(anchor) = commit.relay.as_ref().map(|relay| relay.keeper)
            && !self.jobs.contains_key(&attempt)
        {
            clock.observe(commit.at);
            self.txn_records.overrule_refusal(attempt);
            self.keep_copy(attempt, anchor, commit);
        }
    }

    /// A new leader supposes that a missing key was deleted as late as it could have been. But an
    /// inherited intent has held its keys since before `at`, so it knows better. Otherwise a key
    /// that it creates would seem to have changed since, and fail a watch.
    fn lower_missing_versions(&mut self, intent: &Intent, at: Timestamp) {
        for id in intent.plan.keys() {
            let key = &mut self.cache[id];
            if key.value == Value::Missing {
                key.version = key.version.min(at.max(intent.emptied.unwrap_or_default()));
            }
        }
    }

    /// A hash can vanish under an intent on one of its fields, and leaves no row to say when.
    pub(crate) fn note_emptied(&mut self, plan: &Plan) {
        // A commit that creates a field and deletes it again is a write, though it leaves no history.
        let batch = self.outbox.open_batch();
        let keys = plan.keys().map(|id| (id, &self.cache[id]));
        for (id, key) in
            keys.filter(|(_, key)| key.value == Value::Missing && key.written_in == batch)
        {
            let lock = self.locks.get(&LockId::whole(id));
            if lock.is_some_and(|lock| lock.is_held_in(Mode::WriteField)) {
                self.scans.note_emptied(key);
            }
            for attempt in lock.iter().flat_map(|it| it.holders()) {
                if let Some(intent) = self.intents.get_mut(&attempt)
                    && intent.emptied < Some(key.version)
                {
                    coverage::reached("a hash is emptied under an intent");
                    intent.emptied = Some(key.version);
                    self.outbox.put(&row_keys::emptied(attempt), &key.version);
                }
            }
        }
    }

    pub(crate) fn intent_loaded(&mut self, attempt: Attempt, clock: &mut Clock) {
        let Some(intent) = self.intents.get_mut(&attempt) else { return };
        intent.loads -= 1;
        self.resume_commit(attempt, clock);
    }

    /// Any number of Resolves may arrive at once, and a log entry must fit in a message.
    pub(crate) fn finish_postponed(&mut self, clock: &mut Clock) {
        while !self.batch_is_full()
            && let Some(attempt) = self.postponed.pop_front()
        {
            self.resume_commit(attempt, clock);
        }
        while !self.batch_is_full()
            && let Some(request) = self.awaiting_log_room.pop_front()
        {
            self.wake(request, clock);
            self.admit_loads(clock);
        }
        if self.is_room_awaited() {
            self.outbox.expedite(self.outbox.open_batch());
        }
        self.wake_waiters(clock);
    }

    /// Whether anything waits for room in a log entry.
    pub(crate) fn is_room_awaited(&self) -> bool {
        !self.postponed.is_empty() || !self.awaiting_log_room.is_empty()
    }

    fn resume_commit(&mut self, attempt: Attempt, clock: &mut Clock) {
        let intent = self.intents.get_mut(&attempt).filter(|intent| intent.loads == 0);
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
        match self.intents.remove(&attempt) {
            Some(intent) => self.discard_intent(attempt, intent),
            None => self.txn_records.resolve(attempt),
        }
    }

    /// As [`Leader::abort`], for when a successor may have resolved a commit instead. Only the log can
    /// show that the intent still stood, so nothing is revealed of its keys until then.
    fn abort_if_still_leading(&mut self, attempt: Attempt, clock: &mut Clock) {
        for id in self.intents.get(&attempt).iter().flat_map(|intent| intent.plan.keys()) {
            self.cache[id].certain_after = self.outbox.open_batch();
        }
        self.abort(attempt, clock);
    }

    /// The rows between this mark and the next deletion of an intent are that intent's, and no others
    /// are. A [scan](crate::LogScan) could not otherwise tell whose a row is.
    fn begin_resolution(&mut self) {
        self.outbox.log(Change::Delete { row: row_keys::RESOLUTION });
    }

    /// Ends an intent without a write.
    pub(super) fn discard_intent(&mut self, attempt: Attempt, intent: Intent) {
        self.begin_resolution();
        self.release_intent(attempt, intent);
    }

    fn release_intent(&mut self, attempt: Attempt, intent: Intent) {
        self.outbox.log(Change::Delete { row: &row_keys::intent(attempt) });
        if intent.emptied.is_some() {
            self.outbox.log(Change::Delete { row: &row_keys::emptied(attempt) });
        }
        self.txn_records.resolve(attempt);
        self.locks.release(&intent.holder, &intent.requests);
        intent.plan.finish(&mut self.cache);
    }

    pub(crate) fn apply_status(&mut self, attempt: Attempt, status: Status, clock: &mut Clock) {
        let Some(intent) = self.intents.get_mut(&attempt) else { return };
        match status {
            Status::Committed(commit) => self.finish_commit(attempt, commit, clock),
            Status::Aborted => self.abort(attempt, clock),
            Status::TooOld => {
                coverage::reached("an intent outlives its anchor's memory");
                self.abort_if_still_leading(attempt, clock);
            }
            Status::Undecided { serial } => {
                // This is no answer for a reader that came after the lookup was sent, which may have
                // started after the commit was acknowledged. Its position is above the lookup's.
                if let Some(lookup) = intent.lookup.take_if(|lookup| lookup.serial == serial) {
                    coverage::reached("a reader passes an undecided intent");
                    let raise = |holder: &mut LockHolder| holder.commits_above = Some(lookup.at);
                    self.locks.update(&mut intent.holder, &intent.requests, raise);
                    self.look_up(attempt, clock);
                }
            }
        }
    }

    /// Asks the anchor about an intent that holds up readers. One lookup at a time serves all of
    /// the readers that were waiting when it was first sent.
    pub(crate) fn look_up(&mut self, attempt: Attempt, clock: &Clock) {
        let Some(intent) = self.intents.get_mut(&attempt) else { return };
        let now = clock.now();
        let in_flight = intent.lookup.is_some_and(|lookup| lookup.sent + self.tuning.resend > now);
        let commits_above = intent.holder.commits_above.unwrap_or_default();
        let written = intent.requests.iter().filter(|request| request.mode.writes());
        let mut locks = written.filter_map(|request| self.locks.get(&request.lock));
        if in_flight || !locks.any(|lock| lock.wants_lookup(commits_above)) {
            return;
        }
        self.serial += 1;
        let fresh = PendingLookup { serial: self.serial, at: clock.reading(), sent: now };
        let lookup = intent.lookup.get_or_insert(fresh);
        lookup.sent = now;
        let PendingLookup { serial, at, .. } = *lookup;
        let message =
            ToShard::CheckStatus(CheckStatus { attempt, asker: intent.participant, at, serial });
        self.outbox.send(Effect::Tell { to: intent.anchor, message, routine: false });
        self.counters.lookups += 1;
    }

    pub(crate) fn push(&mut self, attempt: Attempt, now: Instant) {
        let Some(intent) = self.intents.get_mut(&attempt) else { return };
        if intent.pushed.is_some_and(|(_, last)| last + self.tuning.resend > now) {
            return;
        }
        intent.pushed = Some((intent.pushed.map_or(now, |(first, _)| first), now));
        let message = ToShard::Push { attempt, asker: intent.participant };
        self.outbox.send(Effect::Tell { to: intent.anchor, message, routine: false });
        let message = ToCoordinator::StatusWanted { attempt, participant: intent.participant };
        self.outbox.send(Effect::Reply { to: intent.coordinator, message });
        if let Some(id) = intent.far_id.clone() {
            let (to, asker) = (Slot::of(&id), intent.participant);
            let message = ToShard::CheckReceipt { attempt, asker, id };
            self.outbox.send(Effect::Tell { to, message, routine: false });
        }
        self.counters.pushes += 1;
    }

    /// Pushes the attempts that have stood too long, whether or not anyone wants their keys.
    pub(crate) fn sweep_intents(&mut self, clock: &Clock) {
        let now = clock.now();
        let (mut overdue, mut awaited, mut stranded) = (Vec::new(), Vec::new(), Vec::new());
        self.is_patient = false;
        for (&attempt, intent) in &mut self.intents {
            let may_drop = intent.tied.is_some() && intent.commit.is_none();
            let has_given_up = may_drop
                && intent.pushed.is_some()
                && intent.patience.has_run_out(now, &self.tuning, &mut self.outbox);
            self.is_patient |= may_drop && !has_given_up && intent.holder.is_inherited;
            if has_given_up && (intent.is_awaited || intent.is_queued_for(&self.locks)) {
                stranded.push(attempt);
                continue;
            }
            let is_stuck = intent.pushed.is_some_and(|(first, _)| first + self.tuning.stuck <= now);
            if is_stuck && !may_drop && intent.holder.status != HolderStatus::Stuck {
                let mark = |holder: &mut LockHolder| holder.status = HolderStatus::Stuck;
                self.locks.update(&mut intent.holder, &intent.requests, mark);
            }
            let last_push = intent.pushed.map(|(_, last)| last);
            if last_push.map_or(intent.suspect_at, |last| last + self.tuning.resend) <= now {
                let harmless = !intent.is_queued_for(&self.locks);
                // Only a push for which nobody waits backs off.
                let backoff = |(first, last): (Instant, Instant)| {
                    last + (last - first).min(self.tuning.resend * MAX_BACKOFF)
                };
                if !harmless || intent.pushed.is_none_or(|pushed| backoff(pushed) <= now) {
                    overdue.push((last_push, harmless, attempt));
                }
            }
            if intent.lookup.is_some() {
                awaited.push(attempt);
            }
        }
        stranded.sort_unstable();
        for attempt in stranded {
            if !self.batch_is_full() {
                self.drop_loose_keys(attempt);
            }
        }
        // Those never pushed go first, and among them those that are in somebody's way.
        overdue.sort_unstable();
        for (.., attempt) in overdue.into_iter().take(self.tuning.cleanup_budget) {
            coverage::reached("an overdue intent is pushed");
            self.push(attempt, now);
        }
        for attempt in awaited {
            self.look_up(attempt, clock);
        }
    }
}

// The anchor's side.
impl Leader {
    pub(crate) fn answer_push(&mut self, attempt: Attempt, asker: Slot, clock: &mut Clock) {
        clock.observe(attempt.start_ts);
        self.cancel(attempt, clock);
        if self.txn_records.record(attempt).is_none() && !self.txn_records.is_forgotten(attempt) {
            coverage::reached("a push aborts an attempt");
            self.txn_records.decide(attempt, Record::refused(&Refusal::Wounded), &mut self.outbox);
        }
        self.send_final_status(attempt, asker);
    }

    /// For an attempt whose ID has a receipt here. Only the attempt that stored it can commit, and the
    /// copy of that one's record stays until every participant has resolved.
    pub(crate) fn send_status_by_receipt(&mut self, attempt: Attempt, to: Slot) {
        // A rebuild may have lost the attempt's own receipt, and another has then taken its place.
        if self.was_rebuilt_since(attempt.start_ts) && self.txn_records.record(attempt).is_none() {
            return;
        }
        coverage::reached("the ID's shard tells a participant how an attempt ended");
        let unrecorded = (Status::TooOld, self.outbox.open_batch());
        let (status, batch) = self.final_status(attempt, to).unwrap_or(unrecorded);
        let message = ToShard::Status { attempt, status };
        self.outbox.send_after(batch, Effect::Tell { to, message, routine: false });
    }

    /// For an attempt that has a record, or is below the GC threshold.
    pub(crate) fn send_final_status(&mut self, attempt: Attempt, to: Slot) {
        let (status, batch) = self.final_status(attempt, to).expect("the attempt has ended");
        let message = ToShard::Status { attempt, status };
        self.outbox.send_after(batch, Effect::Tell { to, message, routine: false });
    }

    pub(crate) fn answer_lookup(&mut self, lookup: CheckStatus, clock: &mut Clock) {
        let CheckStatus { attempt, asker, at, serial } = lookup;
        let tell = |status| Effect::Tell {
            to: asker,
            message: ToShard::Status { attempt, status },
            routine: false,
        };
        if let Some((status, batch)) = self.final_status(attempt, asker) {
            return self.outbox.send_after(batch, tell(status));
        }
        // "Undecided" is a read at `at`: neither this leader nor the next may commit below it.
        clock.observe(at);
        let batch = self.txn_records.cover(at, &self.tuning, &mut self.outbox);
        self.outbox.send_confirmed(batch, tell(Status::Undecided { serial }));
    }

    /// How the attempt ended, if it has, and the batch that makes that so. A record beats the GC threshold.
    fn final_status(&self, attempt: Attempt, asker: Slot) -> Option<(Status, BatchId)> {
        match self.txn_records.record(attempt) {
            Some((record, batch)) => {
                Some((record.commit_for(asker).map_or(Status::Aborted, Status::Committed), batch))
            }
            None => self
                .txn_records
                .is_forgotten(attempt)
                .then(|| (Status::TooOld, self.outbox.open_batch())),
        }
    }
}
