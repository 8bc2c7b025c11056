//! The jobs that merge a long [tail](tallyport_model::collections::tail), a part in each commit of their own.
//!
//! One begins when a commit could not afford a merge, or when a request that needs the order would be too large with
//! it. It locks its key whole, as a transaction that began at that moment would, and changes nothing that a read
//! can see. Yet the key gets a new version, which fails a watch. A job that cannot have its key gives up, and the
//! next write that meets the tail begins another.

use tallyport_model::{
    Blob, Clock, HashSet,
    collections::{CollectionKind, CollectionOp, tail::MERGED_AT_ONCE},
    coverage,
    protocol::Attempt,
    step::{Op, Output, Step},
};

use super::{Job, Requester, Task};
use crate::{
    Leader,
    context::context,
    eval::{
        ordered,
        plan::{Evaluation, Plan},
    },
    ids::KeyId,
    keyspace::clocks::Arrival,
    locks::LockRequest,
    mvcc::cache::{BlockedRequest, Stamp},
    txn::{records::EXPIRY_INCARNATION, upkeep},
    wait::Wait,
};

impl Leader {
    /// Follows a commit that may have left notes although it was its turn.
    #[inline]
    pub(crate) fn start_owed_merges(
        &mut self,
        plan: &Plan,
        evaluation: &Evaluation,
        clock: &mut Clock,
    ) {
        let owed = plan.written(evaluation).filter(|(_, overlay)| overlay.owes_merge);
        // mutant: deferred_merge_is_made
        self.start_merges(owed.map(|(id, _)| id).collect(), clock);
    }

    /// Follows a job that is too large. Returns whether it may be so only for the tails that it has merged.
    #[cold]
    pub(super) fn start_merges_for(&mut self, job: &Job, clock: &mut Clock) -> bool {
        if matches!(job.task, Task::MergeTail) {
            if let Some((kind, most @ 2..)) = merge_of(&job.plan) {
                self.start_merge(&job.plan.steps[0].key, (kind, most.div_ceil(4)), clock);
            }
            return false;
        }
        let whole =
            job.requests.iter().filter(|it| it.lock.field.is_none() && !it.mode.is_on_hash());
        self.merge_tails_of(whole.map(|it| it.lock.key), clock)
    }

    /// Returns whether any of these keys is known to have a tail.
    #[cold]
    pub(crate) fn merge_tails_of(
        &mut self,
        keys: impl Iterator<Item = KeyId>,
        clock: &mut Clock,
    ) -> bool {
        let keys = Vec::from_iter(keys.filter(|&id| ordered::has_tail(&self.cache[id])));
        let has_tails = !keys.is_empty();
        self.start_merges(keys, clock);
        has_tails
    }

    /// Whether a merge is under way on any of these keys, which are sorted.
    pub(crate) fn is_merging_any(&self, keys: &[KeyId]) -> bool {
        self.keys_being_merged().any(|id| keys.binary_search(&id).is_ok())
    }

    fn keys_being_merged(&self) -> impl Iterator<Item = KeyId> {
        let merges = self.jobs.values().filter(|job| matches!(job.task, Task::MergeTail));
        merges.flat_map(|job| job.plan.keys())
    }

    #[inline]
    fn start_merges(&mut self, keys: Vec<KeyId>, clock: &mut Clock) {
        if keys.is_empty() {
            return;
        }
        let under_way: HashSet<KeyId> = self.keys_being_merged().collect();
        for id in keys.into_iter().filter(|id| !under_way.contains(id)) {
            let (key, kind) = (self.cache[id].name.clone(), self.cache[id].meta.kind);
            self.start_merge(&key, (kind, MERGED_AT_ONCE.get() as u32), clock);
        }
    }

    /// The job first waits for a later turn, so that it never runs inside another request.
    fn start_merge(&mut self, key: &Blob, (kind, most): (CollectionKind, u32), clock: &mut Clock) {
        let op = Op::Collection(Box::new(CollectionOp::MergeTail { kind, most }));
        let step = Step { key: key.clone(), op, position: 0, answered: true };
        let plan = Plan::new(vec![step], None, &mut self.cache);
        let attempt = Attempt { start_ts: clock.issue(), incarnation: EXPIRY_INCARNATION };
        let (nobody, arrival) =
            (Requester::nobody(&self.tuning, clock), Arrival::By(clock.wall_limit()));
        let job = Job::new(nobody, attempt, attempt, Task::MergeTail, plan, arrival, clock);
        self.stir();
        self.polled.add(BlockedRequest::Job(attempt), clock.now());
        self.jobs.park(job, Wait::Turn);
    }

    /// Follows a merge that has found the shard busy, or may have left notes.
    pub(super) fn repeat_merge(&mut self, plan: &Plan, clock: &mut Clock) {
        self.start_merge(&plan.steps[0].key, merge_of(plan).expect("it is a merge"), clock);
    }

    /// Commits one part, and goes on if there may be more.
    pub(super) fn finish_merge(
        &mut self,
        attempt: Attempt,
        plan: &Plan,
        (mut evaluation, requests): (Evaluation, &[LockRequest]),
        clock: &mut Clock,
    ) {
        let (key, (_, most)) = (&plan.steps[0].key, merge_of(plan).expect("it is a merge"));
        let outputs = std::mem::take(&mut evaluation.outputs).into_reply();
        let [Output::Integer(count @ 1..)] = outputs[..] else { return };
        coverage::reached("a part of a long tail is merged by a commit of its own");
        let writes = plan.writes(&mut evaluation, requests, &mut self.cache);
        let (stamp, outputs) =
            (Stamp::issue(clock, &self.outbox), [Output::String(key.clone()), Output::Nil]);
        self.txn_records.note_commit(stamp.at);
        upkeep::commit(
            (attempt, key),
            (writes, &outputs),
            stamp,
            &mut self.history,
            clock,
            context!(self),
        );
        self.outbox.expedite(self.outbox.open_batch());
        if count == i64::from(most) {
            self.repeat_merge(plan, clock);
        }
    }
}

/// The kind of the key whose tail a plan merges, and the most notes that it takes.
fn merge_of(plan: &Plan) -> Option<(CollectionKind, u32)> {
    let [Step { op: Op::Collection(op), .. }] = &plan.steps[..] else { return None };
    if let CollectionOp::MergeTail { kind, most } = **op { Some((kind, most)) } else { None }
}
