//! Prepare, Decide, Seal and expiry. Each is a *job* that needs all of its keys at once.
//! A Prepare or a Decide becomes one only if it cannot [run at once](super::at_once).
//!
//! A job loads its keys, [waits](wound_wait) for its locks, and runs or is refused. A Prepare logs an
//! intent, which keeps the locks. A Decide is the anchor's part and the decision in one log entry, so
//! unlike a textbook participant the anchor never prepares, and holds no lock afterwards.
//!
//! | module | subject |
//! |---|---|
//! | [`begin`] | making a job from a message |
//! | [`advance`] | all that it must pass before it runs, in order |
//! | [`locking`], [`table`], [`wound_wait`] | its locks, its place among the parked, and waking it |
//! | [`precedence`] | waiting for news of the intents with which it shares a collection |
//! | [`outcome`] | what it logs and answers, when it runs or is refused |
//! | [`scripts`], [`script_time`] | working out the plan of a job that has scripts |
//! | [`expire`] | the jobs that delete overdue keys |
//! | [`merge`] | the jobs that merge long tails |

mod advance;
mod begin;
mod expire;
mod locking;
mod merge;
mod outcome;
mod precedence;
mod script_state;
mod script_time;
mod scripts;
pub mod table;
mod wound_wait;

use tallyport_model::{
    Address, Blob, Clock, Endpoint, Instant, NodeId, Slot, Timestamp,
    activity::{Action, Scope},
    protocol::{Attempt, Decide, Refusal, TxnMeta},
    request::Receipt,
    step::{Reason, StepError, UnixMillis},
};

pub(super) use self::locking::{is_indivisible, may_follow_unseen_commit};
use super::{intents::TiedKeys, records::TxnRecords};
use crate::{
    Tuning,
    eval::plan::{Evaluation, Plan},
    keyspace::clocks::Arrival,
    limits::{backup_pin::MAX_HOLD_BACK, full_disk::Finder},
    locks::{LockRequest, LockWaiter, Owner},
    mvcc::cache::Cache,
    wait::Wait,
};

/// Who has asked for a job, and when that coordinator stops waiting for it to run.
#[derive(Clone, Copy)]
pub struct Requester {
    pub from: Address,
    pub deadline: Instant,
}

impl Requester {
    /// For a job for which no coordinator waits.
    fn nobody(tuning: &Tuning, clock: &Clock) -> Requester {
        let from = Address { node: NodeId(0), endpoint: Endpoint::Agent };
        Requester { from, deadline: clock.now() + tuning.coordinator_timeout }
    }
}

/// It is boxed, since it is passed on at each stage, and its place in a table would seldom be in the
/// processor's cache.
pub struct Job {
    from: Address,
    deadline: Instant,
    attempt: Attempt,
    priority: Attempt,
    task: Task,
    plan: Plan,
    scripts: Option<Box<crate::txn::job::script_state::Scripts>>,
    /// The locks that it needs, once its keys are loaded.
    requests: Vec<LockRequest>,
    arrived: Instant,
    arrival: Arrival,
    /// The clock when it first waited for its [precedents](precedence).
    position: Option<Timestamp>,
    /// What will wake it, unless that is a lock.
    wait: Option<Wait>,
    /// Whether it is in the queues of all of its locks.
    is_queued: bool,
    /// The one of `requests` whose lock will wake it.
    sleeps_on: Option<usize>,
}

/// What a Prepare says of its attempt.
pub struct Prepare {
    pub txn_meta: TxnMeta,
    /// This shard, as the anchor knows it.
    pub participant: Slot,
    /// The transaction's ID, if that belongs on another participant.
    pub far_id: Option<Blob>,
    pub tied: TiedKeys,
}

enum Task {
    Prepare(Prepare),
    Decide(Box<Decide>),
    FinalizeOutcome(Option<Receipt>),
    /// Another participant's question about this attempt. It takes no lock.
    CheckReceipt {
        attempt: Attempt,
        asker: Slot,
    },
    Expire(Finder),
    MergeTail,
}

impl Task {
    /// Whether the leader has begun it for itself, so that nobody is told how it goes.
    fn is_upkeep(&self) -> bool {
        matches!(self, Task::Expire(_) | Task::MergeTail)
    }
}

impl Job {
    /// Whether it is the deletion of an overdue key, and waits only for that key to be loaded.
    pub fn is_loading_to_expire(&self) -> bool {
        matches!(self.task, Task::Expire(_)) && self.wait.is_some()
    }

    /// Whether it is the deletion of a key whose time is before this, or is not yet known.
    pub fn may_expire_before(&self, time: UnixMillis, cache: &Cache) -> bool {
        let is_due = |id| cache[id].meta.expires.is_some_and(|at| at.get() < time);
        self.is_loading_to_expire()
            || matches!(self.task, Task::Expire(_)) && self.plan.keys().any(is_due)
    }

    fn new(
        Requester { from, deadline }: Requester,
        attempt: Attempt,
        priority: Attempt,
        task: Task,
        plan: Plan,
        arrival: Arrival,
        clock: &Clock,
    ) -> Box<Job> {
        Box::new(Job {
            from,
            deadline,
            attempt,
            priority,
            task,
            scripts: crate::txn::job::script_state::Scripts::of(&plan),
            plan,
            requests: Vec::new(),
            arrived: clock.now(),
            arrival,
            position: None,
            wait: None,
            is_queued: false,
            sleeps_on: None,
        })
    }

    fn is_attempt(&self) -> bool {
        matches!(self.task, Task::Prepare(_) | Task::Decide(_))
    }

    /// Whether it keeps its keys after it has run.
    fn holds(&self) -> bool {
        matches!(self.task, Task::Prepare(..))
    }

    /// A receipt counts here only if it merely fences an ID. For others, see [`crate::limits::full_disk`].
    fn may_add_data(&self) -> bool {
        matches!(self.task, Task::FinalizeOutcome(None))
            || self.plan.steps.iter().any(|step| step.op.may_add_data())
    }

    /// The requests with which it is queued, each with whether it sleeps on that one.
    pub fn queued_requests(&self) -> impl Iterator<Item = (LockWaiter, &LockRequest, bool)> {
        let queued = self.requests.iter().enumerate().filter(|_| self.is_queued);
        queued.map(|(place, request)| (self.waiter(), request, self.sleeps_on == Some(place)))
    }

    /// Whether anything will wake it.
    pub fn will_be_woken(&self) -> bool {
        self.sleeps_on.is_some() || self.wait.is_some()
    }

    /// An expiry does not wait, since a pin may be waiting for it.
    #[inline]
    fn must_await_pins(&self, evaluation: &Evaluation, cache: &Cache, now: Instant) -> bool {
        cache.held_since.is_some()
            // mutant: write_awaits_pin
            && now < self.arrived + MAX_HOLD_BACK
            && !matches!(self.task, Task::Expire(_))
            && self.plan.written(evaluation).any(|(key, new)| !cache[key].can_undo(new))
    }

    /// Asked again on every waking, since the GC threshold may have risen meanwhile.
    fn is_too_old(&self, txn_records: &TxnRecords) -> bool {
        // mutant: anchor_floor
        // mutant: participant_floor
        !matches!(
            self.task,
            Task::FinalizeOutcome(None)
                | Task::CheckReceipt { .. }
                | Task::Expire(_)
                | Task::MergeTail
        ) && txn_records.is_forgotten(self.attempt)
    }

    fn enter(&self, cache: &Cache) -> Scope {
        let (action, id) = match &self.task {
            Task::Prepare(..) => (Action::Prepare, self.plan.id(cache)),
            Task::Decide(decide) => {
                (Action::Decide, decide.idempotency_key.as_ref().map(|it| &*it.id))
            }
            Task::FinalizeOutcome(_) | Task::CheckReceipt { .. } => {
                (Action::FinalizeOutcome, self.plan.id(cache))
            }
            Task::Expire(_) => (Action::Expire, None),
            Task::MergeTail => (Action::Decide, None),
        };
        self.plan.enter(action, self.attempt, id)
    }

    fn waiter(&self) -> LockWaiter {
        let owner = Owner { priority: self.priority, attempt: self.attempt };
        let anchor = match &self.task {
            Task::Prepare(prepare) => Some(prepare.txn_meta.anchor),
            _ => None,
        };
        LockWaiter {
            owner,
            holds: self.holds(),
            anchor,
            arrived: self.arrived,
            is_queued: self.is_queued,
        }
    }
}

/// Why a job must wait, in terms of the places of its lock requests.
pub(super) struct Conflict {
    /// The first that cannot be granted.
    pub first: usize,
    /// Those that depend on how pending adds end.
    pub uncertain: Vec<usize>,
}

pub(super) const NOT_HERE: Refusal =
    Refusal::Failed(StepError { reason: Reason::Outdated, position: 0 });
