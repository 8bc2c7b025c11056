//! The table of open intents: logging one, inheriting one, and letting one go.
//!
//! [`resolve`](super::resolve) says how an intent ends, and [`pushes`] how its anchor is asked.

mod carry;
mod loose;
mod pushes;

use std::{
    borrow::Cow,
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use serde::{Serialize, Serializer};
use tallyport_model::{
    Address, Blob, Clock, HashMap, Instant, Slot, Timestamp,
    activity::Action,
    codec::{self, Malformed},
    coverage, prefetch,
    protocol::{Attempt, Commit, TxnMeta},
    rows::Change,
    step::{Op, Step, Test, UnixMillis},
    stored::{StoredAddress, StoredCommit},
};

use super::context::TxnContext;
use crate::{
    Tuning,
    eval::plan::Plan,
    ids::{BatchId, KeyId},
    locks::{HolderStatus, LockHolder, LockId, LockRequest, LockTable, Mode, Owner},
    mvcc::{cache::Cache, header::Value, key::Key},
    outbox::Outbox,
    row_keys,
    wait::Wait,
};

/// A request for a backup's page does not wait for an intent that has been open for this long. It is
/// less than the time after which a coordinator sends that request again.
const STALLED_AFTER: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Intents {
    pub(super) open: HashMap<Attempt, Box<Intent>>,
    /// The intents that the log has yet to commit, each with its batch and the clock that it saw.
    unlogged: VecDeque<(BatchId, Attempt, Timestamp)>,
    /// At the last sweep, an inherited intent had yet to lose patience with its anchor.
    is_patient: bool,
}

/// An attempt's durable claim on its keys in this shard.
pub struct Intent {
    pub anchor: Slot,
    /// This shard, as the anchor knows it.
    pub participant: Slot,
    pub(super) plan: Plan,
    /// If it is part of a batch and has [loose] keys, its other keys.
    pub(super) tied: TiedKeys,
    patience: Patience,
    /// Whether a pin, a recovery or a key's history has waited for it. Those are in no lock's queue.
    is_awaited: bool,
    pub requests: Vec<LockRequest>,
    pub holder: LockHolder,
    /// Who sent its Prepare.
    pub coordinator: Address,
    /// Its transaction's ID, if that belongs on another shard.
    far_id: Option<Blob>,
    pub arrived: Instant,
    /// A wall time that had come when it was logged, or zero if it was inherited.
    pub(super) logged_at: UnixMillis,
    /// The batch that its `Prepared` waits for, or none if it was inherited.
    pub logged_in: BatchId,
    /// The latest commit that took the last field from a hash while this held another of its fields.
    emptied: Option<Timestamp>,
    /// Whether it has the row of a commit that a recovery has found.
    has_found_commit: bool,
    /// When its coordinator is presumed dead.
    suspect_at: Instant,
    /// When it was first and last pushed.
    pushed: Option<(Instant, Instant)>,
    lookup: Option<PendingLookup>,
    /// Its outcome, while it waits for its keys to be loaded or for room in the log.
    pub(super) commit: Option<Commit>,
    pub(super) wait: Option<Wait>,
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
            StoredAddress::from(self.coordinator),
            &self.far_id,
            &self.tied,
        )
    }

    /// Whether it will soon change for one who awaits it, even if its anchor is lost. Either it is known
    /// to have committed, though that has yet to be logged, or it has loose keys.
    pub fn ends_unaided(&self) -> bool {
        // mutant: loose_before_listing
        self.commit.is_some() || self.tied.is_some()
    }

    fn is_queued_for(&self, locks: &LockTable) -> bool {
        self.requests.iter().filter_map(|it| locks.get(&it.lock)).any(|it| it.queue_length() > 0)
    }

    /// A new leader supposes that a missing key was deleted as late as it could have been. But an
    /// inherited intent has held its keys since before `at`, so it knows better. Otherwise a key
    /// that it creates would seem to have changed since, and fail a watch.
    pub(super) fn lower_missing_versions(&self, at: Timestamp, cache: &mut Cache) {
        for id in self.plan.keys() {
            let key = &mut cache[id];
            if key.value == Value::Missing {
                key.version = key.version.min(at.max(self.emptied.unwrap_or_default()));
            }
        }
    }

    /// Whether it has counted, listed or flushed all of the shard's keys.
    pub fn spans_shard(&self) -> bool {
        crate::keyspace::steps::keyspace_ops(&self.plan.steps).next().is_some()
    }

    /// Starts to fetch what resolving it will read, and returns its keys.
    #[inline]
    pub fn prefetch(&self) -> impl Iterator<Item = KeyId> {
        prefetch(&*self.plan.steps);
        prefetch(&*self.requests);
        self.plan.keys()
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
/// whose receipt it has locked, its coordinator, the ID that belongs on another shard, and its tied keys.
pub type IntentRow =
    (Timestamp, Slot, Slot, Vec<Step>, Option<Blob>, StoredAddress, Option<Blob>, TiedKeys);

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

/// For an intent that has loose keys, the others.
pub type TiedKeys = Option<BTreeSet<Blob>>;

/// How far an intent with loose keys has got in giving up on its anchor.
#[derive(Clone, Copy)]
enum Patience {
    Untried,
    /// The anchor has been pushed. Its silence counts once this batch has committed, since a stalled
    /// disk that the two shards share is no sign that it is lost.
    AwaitingLog(BatchId),
    Until(Instant),
    Spent,
}

impl Patience {
    /// To be asked in each sweep after the first push.
    fn has_run_out(&mut self, now: Instant, tuning: &Tuning, outbox: &mut Outbox) -> bool {
        match *self {
            Patience::Untried => {
                outbox.expedite(outbox.open_batch());
                *self = Patience::AwaitingLog(outbox.open_batch());
            }
            // mutant: loose_own_log
            Patience::AwaitingLog(batch) if outbox.has_committed(batch) => {
                *self = Patience::Until(now + tuning.stuck);
            }
            Patience::Until(end) if end <= now => *self = Patience::Spent,
            Patience::AwaitingLog(_) | Patience::Until(_) | Patience::Spent => {}
        }
        matches!(*self, Patience::Spent)
    }
}

// What the parts outside the commit protocol may ask.
impl Intents {
    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    #[inline]
    pub fn contains(&self, attempt: &Attempt) -> bool {
        self.open.contains_key(attempt)
    }

    pub fn get(&self, attempt: &Attempt) -> Option<&Intent> {
        self.open.get(attempt).map(|intent| &**intent)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Attempt, &Intent)> {
        self.open.iter().map(|(attempt, intent)| (attempt, &**intent))
    }

    pub fn values(&self) -> impl Iterator<Item = &Intent> {
        self.open.values().map(|intent| &**intent)
    }

    /// The attempts whose intents are chosen.
    pub fn matching(&self, is_chosen: impl Fn(Attempt, &Intent) -> bool) -> Vec<Attempt> {
        let chosen = self.open.iter().filter(|(attempt, intent)| is_chosen(**attempt, intent));
        chosen.map(|(&attempt, _)| attempt).collect()
    }

    /// Something that is in no lock's queue waits for this intent.
    pub fn note_awaited(&mut self, attempt: &Attempt) {
        self.open.get_mut(attempt).into_iter().for_each(|intent| intent.is_awaited = true);
    }

    /// As [`Intents::note_awaited`], for each intent that is chosen. It does so as it yields them.
    pub fn await_each(
        &mut self,
        is_chosen: impl Fn(&Intent) -> bool,
    ) -> impl Iterator<Item = Attempt> {
        self.open.iter_mut().filter(move |(_, intent)| is_chosen(intent)).map(
            |(&attempt, intent)| {
                intent.is_awaited = true;
                attempt
            },
        )
    }

    /// The owners of the intents that have such a step, oldest first.
    pub fn owners_of(&self, is_chosen: impl Fn(&Step) -> bool) -> Vec<Owner> {
        let chosen = self.open.values().filter(|it| it.plan.steps.iter().any(&is_chosen));
        let mut owners = Vec::from_iter(chosen.map(|intent| intent.holder.owner));
        owners.sort_unstable();
        owners
    }

    /// Whether any of these intents has been open for too long for a backup's request to await it.
    pub fn is_any_stalled(&self, attempts: &[Attempt], now: Instant) -> bool {
        let mut intents = attempts.iter().filter_map(|it| self.open.get(it));
        // mutant: stalled_export_leaves
        intents.any(|intent| intent.arrived + STALLED_AFTER <= now)
    }

    /// Every commit at or below this has been applied here. It may be revealed only once the
    /// read-timestamp bound covers it.
    pub fn resolved_timestamp(&self, clock: &Clock) -> Timestamp {
        // An attempt never commits below its start, whatever its anchor decides.
        let starts = self.open.keys().map(|attempt| attempt.start_ts.0.saturating_sub(1));
        // mutant: feed_below_intents
        Timestamp(starts.fold(clock.reading().0, u64::min))
    }
}

impl Intents {
    /// `arrived` is when the Prepare did.
    pub(super) fn log_intent(
        &mut self,
        new: NewIntent,
        arrived: Instant,
        clock: &Clock,
        ctx: &mut TxnContext,
    ) {
        let attempt = new.txn_meta.attempt;
        ctx.counters.prepares += 1;
        let batch = ctx.outbox.open_batch();
        self.unlogged.push_back((batch, attempt, clock.reading()));
        // If the time ran from the grant, each Prepare that a dead coordinator had left in a lock's
        // queue would hold the lock for that long in turn.
        let suspect_at = arrived + ctx.tuning.coordinator_timeout;
        let intent = self.hold(new, clock.now(), batch, ctx);
        // mutant: date_counted_back
        (intent.suspect_at, intent.logged_at) = (suspect_at, clock.wall_earliest());
        let intent = &self.open[&attempt];
        let id = intent.plan.receipt.map(|id| &ctx.cache[id].name);
        ctx.outbox.create(&row_keys::intent(attempt), &intent.row(id));
    }

    /// Once an intent's `Prepared` has left, its attempt may commit at any moment, so from then on
    /// readers must wait for it. It will commit above the clock that the `Prepared` reported.
    pub fn publish_logged_intents(&mut self, ctx: &mut TxnContext) {
        let is_logged = |(batch, ..): &mut (BatchId, _, _)| ctx.outbox.has_committed(*batch);
        while let Some((_, attempt, clock)) = self.unlogged.pop_front_if(is_logged) {
            if let Some(intent) = self.open.get_mut(&attempt) {
                let reported = Some(clock.max(ctx.outbox.highest_read()));
                let publish = |holder: &mut LockHolder| holder.commits_above = reported;
                ctx.locks.update(&mut intent.holder, &intent.requests, publish);
            }
        }
    }

    pub fn recover_intent(
        &mut self,
        attempt: Attempt,
        row: &[u8],
        clock: &Clock,
        ctx: &mut TxnContext,
    ) -> Result<(), Malformed> {
        coverage::reached("a new leader inherits an intent");
        let (first_start_ts, anchor, participant, steps, id, coordinator, far_id, tied): IntentRow =
            codec::decode(row)?;
        let plan = Plan::new(steps, id.as_ref(), ctx.cache);
        let _activity = plan.enter(Action::Inherit, attempt, id.as_deref());
        let requests = plan.lock_requests(|_, _| false);
        let txn_meta = TxnMeta { attempt, first_start_ts, anchor };
        let coordinator = coordinator.into();
        let new = NewIntent { coordinator, txn_meta, participant, far_id, tied, plan, requests };
        self.hold(new, clock.now(), BatchId::NONE, ctx);
        Ok(())
    }

    fn hold(
        &mut self,
        new: NewIntent,
        arrived: Instant,
        logged_in: BatchId,
        ctx: &mut TxnContext,
    ) -> &mut Intent {
        let NewIntent { coordinator, txn_meta, participant, far_id, tied, plan, requests } = new;
        let (attempt, priority) = (txn_meta.attempt, txn_meta.priority());
        let is_inherited = logged_in == BatchId::NONE;
        // mutant: guard_intent
        // mutant: skip_not_inherited
        let commits_above = is_inherited.then_some(Timestamp(0));
        let owner = Owner { priority, attempt };
        let holder =
            LockHolder { owner, status: HolderStatus::Running, is_inherited, commits_above };
        ctx.locks.grant(&holder, &requests, arrived);
        // An inherited intent has already stood through an election.
        let suspect_at = arrived + ctx.tuning.coordinator_timeout / 4;
        let intent = Box::new(Intent {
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
            has_found_commit: false,
            suspect_at,
            pushed: None,
            lookup: None,
            commit: None,
            wait: None,
        });
        self.open.entry(attempt).insert_entry(intent).into_mut()
    }

    /// A hash can vanish under an intent on one of its fields, and leaves no row to say when.
    /// `on_emptied` is told of each that such an intent may bring back.
    pub(super) fn note_emptied(
        &mut self,
        plan: &Plan,
        mut on_emptied: impl FnMut(&Key),
        ctx: &mut TxnContext,
    ) {
        // A commit that creates a field and deletes it again is a write, though it leaves no history.
        let batch = ctx.outbox.open_batch();
        let keys = plan.keys().map(|id| (id, &ctx.cache[id]));
        for (id, key) in
            keys.filter(|(_, key)| key.value == Value::Missing && key.written_in == batch)
        {
            let lock = ctx.locks.get(&LockId::whole(id));
            if lock.is_some_and(|lock| lock.is_held_in(Mode::WriteField)) {
                on_emptied(key);
            }
            for attempt in lock.iter().flat_map(|it| it.holders()) {
                if let Some(intent) = self.open.get_mut(&attempt)
                    && intent.emptied < Some(key.version)
                {
                    coverage::reached("a hash is emptied under an intent");
                    intent.emptied = Some(key.version);
                    // mutant: emptied_hash
                    ctx.outbox.put(&row_keys::emptied(attempt), &key.version);
                }
            }
        }
    }

    /// Ends an intent without a write.
    pub(super) fn discard_intent(
        &mut self,
        attempt: Attempt,
        intent: Box<Intent>,
        ctx: &mut TxnContext,
    ) {
        begin_resolution(ctx.outbox);
        self.release_intent(attempt, intent, ctx);
    }

    pub(super) fn release_intent(
        &mut self,
        attempt: Attempt,
        intent: Box<Intent>,
        ctx: &mut TxnContext,
    ) {
        ctx.outbox.log(Change::Delete { row: &row_keys::intent(attempt) });
        if intent.emptied.is_some() {
            ctx.outbox.log(Change::Delete { row: &row_keys::emptied(attempt) });
        }
        if intent.has_found_commit {
            ctx.outbox.log(Change::Delete { row: &row_keys::found_commit(attempt) });
        }
        ctx.txn_records.resolve(attempt);
        ctx.locks.release(&intent.holder, &intent.requests);
        intent.plan.finish(ctx.cache);
    }

    /// Takes the row that says when a hash was last emptied under this intent.
    pub fn recover_emptied(&mut self, attempt: Attempt, row: &[u8]) -> Result<(), Malformed> {
        self.of_row(attempt)?.emptied = Some(codec::decode(row)?);
        Ok(())
    }

    /// Takes the row of a commit that came with this intent in a handover.
    pub fn recover_found_commit(
        &mut self,
        attempt: Attempt,
        row: &[u8],
    ) -> Result<Commit, Malformed> {
        self.of_row(attempt)?.has_found_commit = true;
        codec::decode::<StoredCommit>(row).map(Commit::from)
    }

    fn of_row(&mut self, attempt: Attempt) -> Result<&mut Intent, Malformed> {
        let intent = self.open.get_mut(&attempt).map(|intent| &mut **intent);
        intent.ok_or_else(|| Malformed::new("the row's intent is missing"))
    }
}

/// The rows between this mark and the next deletion of an intent are that intent's, and no others
/// are. A [scan](crate::LogScan) could not otherwise tell whose a row is.
pub(super) fn begin_resolution(outbox: &mut Outbox) {
    outbox.log(Change::Delete { row: row_keys::RESOLUTION });
}
