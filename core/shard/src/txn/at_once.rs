//! Running a Prepare or a Decide from the record in which it came.
//!
//! Nearly every write is small, finds its keys at hand and free, and meets a leader that has nothing unusual
//! going on. It is evaluated in the leader's [draft](Draft), and needs no object of its own. Any other has
//! changed nothing when that is found out, and becomes a [job](super::job), which knows how to wait. Both
//! end in the same [code](super::commit).

use tallyport_model::{
    Address, Clock, Instant, Slot, Timestamp,
    activity::{self, Action, RequestName, Scope},
    cpu_cost::CpuCost,
    protocol::{Attempt, Refusal, TxnMeta},
    records::{Decide, Prepare},
    step::{Lifetimes, StepsRef, Traits},
};

use super::{
    context::txn_context,
    intents::NewIntent,
    job::{is_indivisible, may_follow_unseen_commit, table::Contender},
};
use crate::{
    Engine, Leader,
    eval::plan::{Draft, Exit},
    ids::{BatchId, KeyId},
    keyspace::clocks,
    locks::{LockWaiter, Owner, add_receipt_request},
    mvcc::cache::{ReceiptPlace, UnusedId},
    row_keys,
};

impl Leader {
    /// Returns nothing if the Prepare needs a job.
    #[inline]
    pub(super) fn prepare_at_once(
        &mut self,
        from: Address,
        prepare: &Prepare,
        draft: &mut Draft,
        engine: &mut Engine,
        clock: &mut Clock,
    ) -> Option<()> {
        let &Prepare { txn_meta, participant, steps, .. } = prepare;
        let (attempt, now) = (txn_meta.attempt, clock.now());
        self.may_run_at_once(attempt, steps, clock)?;
        let _activity = enter(Action::Prepare, attempt, steps, prepare.id);
        let receipt = match prepare.id {
            Some(id) => Some(self.claim_id(id, engine)?),
            None => None,
        };
        let lifetimes =
            self.evaluate_draft(from, (txn_meta, true), steps, receipt, draft, engine, clock)?;
        if let Some(fault) = draft.fault {
            let batch = self.certain_after(draft);
            self.refuse_prepare(from, attempt, Refusal::Failed(fault), batch);
            receipt.into_iter().for_each(|key| self.cache.let_go(key));
            return Some(());
        }
        self.report_contention(from, (txn_meta, true, true), receipt, draft, now);
        let (far_id, tied) = (prepare.far_id, prepare.tied.map(|it| it.to_set()));
        let new = NewIntent { coordinator: from, txn_meta, participant, far_id, tied };
        self.intents.log_draft(new, (steps, receipt), draft, clock, txn_context!(self));
        self.answer_prepare(from, attempt, (draft.outputs.view(), 0), lifetimes, clock);
        Some(())
    }

    /// Returns nothing if the Decide needs a job.
    #[inline]
    pub(super) fn decide_at_once(
        &mut self,
        from: Address,
        decide: &Decide,
        draft: &mut Draft,
        engine: &mut Engine,
        clock: &mut Clock,
    ) -> Option<()> {
        let &Decide { txn_meta, steps, .. } = decide;
        self.may_run_at_once(txn_meta.attempt, steps, clock)?;
        let id = decide.idempotency_key.map(|key| key.id);
        let _activity = enter(Action::Decide, txn_meta.attempt, steps, id);
        // A commit that is recorded must not be dated from before its request came.
        // mutant: dated_at_once
        if self.history.is_recording() {
            self.came_by(from, clock)?;
        }
        // mutant: too_late_at_once
        if self.tuning.last_moment_of(txn_meta.attempt) < clock.reading() {
            return None;
        }
        let mut lifetimes =
            self.evaluate_draft(from, (txn_meta, false), steps, None, draft, engine, clock)?;
        lifetimes.merge(decide.lifetimes);
        // mutant: whole_expiry_at_once
        if lifetimes.is_torn() {
            return None;
        }
        let receipt = match id.filter(|_| decide.receipt_at.is_none()) {
            // A pin that is being made finds later receipts in the undo log.
            // mutant: pins_at_once/2
            Some(id) if self.cache.held_since.is_some() => {
                Some(ReceiptPlace::Key(self.claim_id(id, engine)?))
            }
            Some(id) => Some(ReceiptPlace::New(self.find_unused(id, engine)?)),
            None => None,
        };
        if let Some(fault) = draft.fault {
            self.refuse_decide(from, decide, receipt, Refusal::Failed(fault), clock);
            return Some(());
        }
        let reply = self.make_reply(decide, draft.outputs.view(), clock).ok()?;
        let is_spread = !decide.participants.is_empty();
        self.report_contention(from, (txn_meta, false, is_spread), None, draft, clock.now());
        self.commit(from, decide, (draft.writes(steps, None), receipt), reply, clock);
        Some(())
    }

    /// Lends out the draft. No request runs inside another that has it.
    #[inline(always)]
    pub(super) fn with_draft<T>(&mut self, run: impl FnOnce(&mut Leader, &mut Draft) -> T) -> T {
        let mut draft = self.draft.take().expect("the draft is not in use");
        let result = run(self, &mut draft);
        draft.clear();
        self.draft = Some(draft);
        result
    }

    /// Whether nothing that only a job looks at could apply to these steps.
    #[inline(never)]
    fn may_run_at_once(
        &mut self,
        attempt: Attempt,
        steps: StepsRef,
        clock: &mut Clock,
    ) -> Option<()> {
        let now = clock.now();
        let is_unusual = self.is_busy()
            // mutant: full_disk_at_once
            || self.disk_is_full
            // mutant: gate_at_once
            || !self.gate.is_open()
            // mutant: reservations_at_once
            || !self.reservations.is_empty() && self.reservations.may_hold_back(steps)
            // mutant: restore_at_once
            || self.restoration.shuts_shard(now)
            // mutant: floor_at_once
            || self.txn_records.is_forgotten(attempt)
            || self.turn_budget.is_spent(&mut self.cache.cost, now);
        (!is_unusual && Draft::suits(steps)).then(|| clock.observe(attempt.start_ts))
    }

    /// Runs the steps, and sees that their keys are free and that none is near its time. `holds` says
    /// whether the request will keep its locks.
    #[inline(never)]
    #[expect(
        clippy::too_many_arguments,
        reason = "a struct of them would be built for each request"
    )]
    fn evaluate_draft(
        &mut self,
        from: Address,
        (txn_meta, holds): (TxnMeta, bool),
        steps: StepsRef,
        receipt: Option<KeyId>,
        draft: &mut Draft,
        engine: &mut Engine,
        clock: &Clock,
    ) -> Option<Lifetimes> {
        let Leader { cache, locks, range, .. } = self;
        let is_whole = |key, removes, cache: &_| is_indivisible(key, &|| removes, cache, locks);
        let edited = match steps.has(Traits::RARE) {
            true => Err(Exit::NotPlain),
            false => draft.make_edits(steps, *range, is_whole, cache, engine),
        };
        match edited {
            Ok(()) => {}
            Err(Exit::NotPlain) => {
                self.evaluate_on_overlays(steps, (txn_meta.anchor, holds), draft, engine)?
            }
            Err(Exit::MustWait) => return None,
        }
        if draft.outputs.as_bytes().len() > self.tuning.large {
            return None;
        }
        // mutant: expiry_at_once
        if let Some(time) = draft.soonest {
            clocks::outlives_request(time, self.came_by(from, clock), clock).then_some(())?;
        }
        let Leader { cache, locks, tuning, .. } = self;
        receipt.into_iter().for_each(|key| add_receipt_request(key, &mut draft.requests));
        let waiter = || LockWaiter {
            owner: Owner { priority: txn_meta.priority(), attempt: txn_meta.attempt },
            holds,
            anchor: holds.then_some(txn_meta.anchor),
            arrived: clock.now(),
            is_queued: false,
        };
        for request in &draft.requests {
            // mutant: locks_at_once
            if !locks.is_granted_at_once(waiter, request, || cache.counter(&request.lock), tuning) {
                return None;
            }
        }
        CpuCost::ShardAttempt.count();
        let expired = draft.expired.map(|time| clocks::if_credible(time, clock));
        Some(Lifetimes { soonest: None, expired })
    }

    #[cold]
    fn evaluate_on_overlays(
        &mut self,
        steps: StepsRef,
        (anchor, holds): (Slot, bool),
        draft: &mut Draft,
        engine: &mut Engine,
    ) -> Option<()> {
        self.stir();
        let Leader { cache, locks, range, intents, .. } = self;
        draft.clear();
        // Unlike an edit, an overlay may do what cannot be undone.
        // mutant: pins_at_once
        cache.held_since.is_none().then_some(())?;
        // A Prepare keeps only its outputs, so it takes the cheapest turn, which is a late one.
        let turn = |key: (_, &_)| intents.turn(key, holds.then_some(Timestamp(0)), locks);
        draft.evaluate(steps, *range, &turn, cache, engine)?;
        draft.choose_locks(steps, |key, removes| is_indivisible(key, removes, cache, locks));
        draft.narrow_locks(cache, locks)?;
        let place = (anchor, Timestamp(u64::MAX));
        let is_in_doubt = |request| may_follow_unseen_commit(request, place, cache, locks);
        (!draft.requests.iter().any(is_in_doubt)).then_some(())
    }

    /// The latest that the wall time can have been when a request came that is only now received.
    #[inline(never)]
    pub(super) fn came_by(&mut self, from: Address, clock: &Clock) -> Option<i64> {
        self.arrival_of(from, clock).limit(clock, &mut self.outbox)
    }

    /// The ID, if it belongs here, is new and has not been retired.
    #[inline(never)]
    fn find_unused(&mut self, id: &[u8], engine: &mut Engine) -> Option<UnusedId> {
        let (slot, made_at) = (Slot::of(id), row_keys::made_at(id));
        // mutant: retired_at_once
        if !self.range.contains(slot) || self.receipt_gc.retires(made_at) {
            return None;
        }
        self.cache.find_unused(id, &row_keys::receipt(slot, id, made_at), engine)
    }

    /// If the request then needs a job, that finds this key and lets it go.
    #[cold]
    fn claim_id(&mut self, id: &[u8], engine: &mut Engine) -> Option<KeyId> {
        self.find_unused(id, engine).map(|id| self.cache.add_unused(&id))
    }

    #[inline(always)]
    fn report_contention(
        &mut self,
        from: Address,
        (txn_meta, holds, is_spread): (TxnMeta, bool, bool),
        receipt: Option<KeyId>,
        draft: &Draft,
        arrived: Instant,
    ) {
        let is_retry = txn_meta.first_start_ts != txn_meta.attempt.start_ts;
        let contender =
            Contender { from, arrived, is_retry, holds, is_anchor: !holds, is_spread, receipt };
        self.jobs.report_hot_keys(contender, &draft.requests, false, txn_context!(self));
    }

    fn certain_after(&self, draft: &Draft) -> BatchId {
        // mutant: guard_committed_at_once
        draft.keys.iter().map(|&id| self.cache[id].certain_after).max().unwrap_or(BatchId::NONE)
    }
}

#[inline(always)]
pub(super) fn enter(action: Action, attempt: Attempt, steps: StepsRef, id: Option<&[u8]>) -> Scope {
    let name = RequestName { attempt: Some(attempt), id, steps: steps.len(), keys: None };
    activity::enter_request(action, name)
}
