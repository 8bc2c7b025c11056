//! The table of open intents: logging one, inheriting one, and letting one go.
//!
//! [`resolve`](super::resolve) says how an intent ends, and [`pushes`] how its anchor is asked.

mod carry;
mod loose;
mod measure;
mod pushes;
mod row;

use std::collections::{BTreeSet, VecDeque};

use tallyport_model::{
    Address, Blob, Clock, Endpoint, HashMap, Instant, NodeId, Slot, Timestamp,
    activity::Action,
    codec::{self, Malformed},
    collections::tail::Turn,
    coverage, prefetch,
    protocol::{Attempt, Commit, TxnMeta},
    rows::Change,
    step::{Step, StepsRef, UnixMillis},
    stored::{StoredAddress, StoredCommit},
};

pub use self::row::{decode_row, shares_string};
use super::context::TxnContext;
use crate::{
    Tuning,
    eval::plan::{Draft, FlatSteps, Plan, vote},
    ids::{BatchId, KeyId},
    limits::intents::{MAX_SPARE, STALLED_AFTER},
    locks::{HolderStatus, LockHolder, LockId, LockRequest, LockTable, Mode, Owner},
    mvcc::{cache::Cache, header::Value, key::Key},
    outbox::Outbox,
    row_keys,
    wait::Wait,
};

#[derive(Default)]
pub struct Intents {
    #[expect(clippy::vec_box, reason = "it is the boxes that are used again")]
    spare: Vec<Box<Intent>>,
    pub(super) open: HashMap<Attempt, Box<Intent>>,
    /// The intents that the log has yet to commit, each with its batch and the clock that it saw.
    unlogged: VecDeque<(BatchId, Attempt, Timestamp)>,
    /// At the last sweep, an inherited intent had yet to lose patience with its anchor.
    is_patient: bool,
    /// The first commit that has logged more than its Prepare allowed for, with both sizes.
    overrun: Option<(Attempt, usize, usize)>,
}

/// An attempt's durable claim on its keys in this shard.
pub struct Intent {
    pub anchor: Slot,
    /// This shard, as the anchor knows it.
    pub participant: Slot,
    /// Its steps, unless it has a plan. One that was made from a draft gets that only if it must wait.
    pub(super) flat: FlatSteps,
    pub(super) plan: Option<Box<Plan>>,
    /// The most that its commit may log, unless it was inherited or has only basic steps.
    most_logged: Option<usize>,
    /// If it is part of a batch and has [loose] keys, its other keys.
    pub(super) tied: TiedKeys,
    /// Whether it was granted a string by delegation, under any leader.
    shares_string: bool,
    patience: Patience,
    /// Whether a pin, a recovery or a key's history has waited for it. Those are in no lock's queue.
    is_awaited: bool,
    pub requests: Vec<LockRequest>,
    pub holder: LockHolder,
    /// Who sent its Prepare.
    pub coordinator: Address,
    /// Its transaction's ID, if that belongs on another shard.
    far_id: FarId,
    pub arrived: Instant,
    /// A wall time that had come when it was logged, or zero if it was inherited.
    pub(super) logged_at: UnixMillis,
    /// No key that it has seen has an earlier time, apart from those that outlive it.
    pub(super) soonest: Option<UnixMillis>,
    /// The batch that its `Prepared` waits for, or none if it was inherited.
    pub logged_in: BatchId,
    /// The latest commit that took the last field from a hash while this held another of its fields.
    emptied: Option<Timestamp>,
    /// Whether it has the row of a commit that a recovery has found.
    pub(super) has_found_commit: bool,
    /// When its coordinator is presumed dead.
    suspect_at: Instant,
    /// When it was first and last pushed.
    pushed: Option<(Instant, Instant)>,
    lookup: Option<PendingLookup>,
    /// Its outcome, while it waits for its keys to be loaded or for room in the log.
    pub(super) commit: Option<Commit>,
    pub(super) wait: Option<Wait>,
}

/// An optional ID, in a buffer that is used again.
#[derive(Default)]
struct FarId {
    bytes: Vec<u8>,
    is_some: bool,
}

impl FarId {
    #[inline]
    fn get(&self) -> Option<&[u8]> {
        self.is_some.then_some(&self.bytes)
    }

    #[inline]
    fn set(&mut self, id: Option<&[u8]>) {
        self.bytes.clear();
        self.bytes.extend_from_slice(id.unwrap_or_default());
        self.is_some = id.is_some();
    }
}

/// An intent's steps.
enum Work<'a> {
    Flat(&'a FlatSteps),
    Planned(&'a Plan),
}

impl Intent {
    #[inline]
    fn work(&self) -> Work<'_> {
        self.plan.as_deref().map_or(Work::Flat(&self.flat), Work::Planned)
    }

    /// The keys of its steps, in the order of its locks.
    #[inline]
    pub(super) fn data_keys(&self) -> &[KeyId] {
        self.plan.as_ref().map_or(&self.flat.keys, |plan| plan.data_keys())
    }

    #[inline]
    pub(super) fn receipt(&self) -> Option<KeyId> {
        self.plan.as_ref().map_or(self.flat.receipt, |plan| plan.receipt)
    }

    /// Every key, the receipt included.
    #[inline]
    pub(super) fn keys(&self) -> impl Iterator<Item = KeyId> {
        self.data_keys().iter().copied().chain(self.receipt())
    }

    fn has_step(&self, is_chosen: impl Fn(&Step) -> bool) -> bool {
        match self.work() {
            Work::Flat(flat) => flat.steps.iter().any(|step| is_chosen(&step.to_step())),
            Work::Planned(plan) => plan.steps.iter().any(is_chosen),
        }
    }

    /// Its plan, which is made now if it has none.
    #[cold]
    pub(super) fn make_plan(&mut self, cache: &mut Cache) -> &mut Plan {
        if self.plan.is_none() {
            coverage::reached("a flat intent is given a plan");
            let id = self.flat.receipt.map(|id| cache[id].name.clone());
            let mut plan = Plan::new(self.flat.steps.to_vec(), id.as_ref(), cache);
            plan.choose_bulk(false);
            self.unpin(cache);
            // mutant: planned_intent_sorts_locks
            self.requests.sort_by_key(|it| (Some(it.lock.key) == plan.receipt, it.lock.key));
            (self.flat, self.plan) = (FlatSteps::default(), Some(Box::new(plan)));
        }
        self.plan.as_mut().expect("it has just been given one")
    }

    #[inline]
    fn unpin(&mut self, cache: &mut Cache) {
        #[cold]
        #[expect(clippy::boxed_local, reason = "the plan is moved out of line")]
        fn finish(plan: Box<Plan>, cache: &mut Cache) {
            plan.finish(cache);
        }
        if let Some(plan) = self.plan.take() {
            return finish(plan, cache);
        }
        self.flat.keys.iter().for_each(|&key| cache.unpin(key));
        self.flat.receipt.into_iter().for_each(|key| cache.unpin(key));
    }

    /// Logs its row, which is new unless `exists`.
    #[inline]
    pub(super) fn log(&self, exists: bool, cache: &Cache, outbox: &mut Outbox) {
        let row = &row_keys::intent(self.holder.owner.attempt);
        let name = |out: &mut Vec<u8>| out.extend_from_slice(row);
        outbox.changes.put_with(!exists, name, |out| self.write_row(cache, out));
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
        for id in self.keys() {
            let key = &mut cache[id];
            if key.value == Value::Missing {
                key.version = key.version.min(at.max(self.emptied.unwrap_or_default()));
            }
        }
    }

    /// Whether it has counted, listed or flushed all of the shard's keys.
    pub fn spans_shard(&self) -> bool {
        let spans =
            |plan: &Plan| crate::keyspace::steps::keyspace_ops(&plan.steps).next().is_some();
        self.plan.as_deref().is_some_and(spans)
    }

    /// Starts to fetch what resolving it will read, and returns its keys.
    #[inline]
    pub fn prefetch(&self) -> &[KeyId] {
        prefetch(self.flat.steps.as_bytes());
        prefetch(&*self.requests);
        self.data_keys()
    }

    /// Whether it may change this key.
    pub fn writes(&self, key: &Blob) -> bool {
        self.has_step(|step| step.op.writes() && step.key == *key)
    }
}

/// An intent that has yet to be granted its locks.
pub struct NewIntent<'a> {
    pub coordinator: Address,
    pub txn_meta: TxnMeta,
    pub participant: Slot,
    pub far_id: Option<&'a [u8]>,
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
        let chosen = self.open.values().filter(|it| it.has_step(&is_chosen));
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

    /// How a commit stands to the others on a collection. It is that of an intent on this key, which commits at
    /// this timestamp, or else an anchor's, which is about to take a new one.
    pub fn turn(
        &self,
        (id, key): (KeyId, &Key),
        intent_at: Option<Timestamp>,
        locks: &LockTable,
    ) -> Turn {
        if key.value.fields() == 0 || key.meta.kind.is_hashed() {
            return Turn::Last;
        }
        // mutant: late_commit_is_noticed
        if intent_at.is_some_and(|at| at <= key.version) {
            return Turn::Late;
        }
        let (writers, published) = locks.writers_of(id);
        // mutant: append_heeds_open_intents
        if writers <= usize::from(intent_at.is_some()) {
            return Turn::Last;
        }
        let unlogged = self.unlogged.front().map(|&(.., clock)| clock);
        Turn::Ahead(published.into_iter().chain(unlogged).min().unwrap_or_default())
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
    /// Makes an intent of a job. `arrived` is when its Prepare did.
    pub(super) fn log_plan(
        &mut self,
        new: NewIntent,
        (mut plan, requests, most_logged): (Plan, Vec<LockRequest>, usize),
        (arrived, soonest): (Instant, Option<UnixMillis>),
        clock: &Clock,
        ctx: &mut TxnContext,
    ) {
        let mut intent = self.begin(new, clock.now(), ctx.outbox.open_batch(), ctx.tuning);
        intent.shares_string = requests.iter().any(LockRequest::is_delegated_overwrite);
        (intent.soonest, intent.most_logged) = (soonest, Some(most_logged));
        plan.settle(ctx.cache);
        // mutant: guard_intent/2
        (intent.plan, intent.requests) = (Some(Box::new(plan)), requests);
        ctx.locks.grant(&intent.holder, &intent.requests, clock.now());
        self.log_intent(intent, arrived, clock, ctx);
    }

    /// Makes an intent of the steps that a draft has just evaluated.
    #[inline]
    pub(super) fn log_draft(
        &mut self,
        new: NewIntent,
        (steps, receipt): (StepsRef, Option<KeyId>),
        draft: &mut Draft,
        clock: &Clock,
        ctx: &mut TxnContext,
    ) {
        let mut intent = self.begin(new, clock.now(), ctx.outbox.open_batch(), ctx.tuning);
        // mutant: guard_intent
        draft.keep(steps, &mut intent.flat, &mut intent.requests);
        intent.flat.receipt = receipt;
        intent.most_logged =
            draft.measured.map(|bytes| vote::most_logged_bytes(bytes, steps.len()));
        intent.flat.keys.iter().for_each(|&key| ctx.cache.pin(key));
        receipt.into_iter().for_each(|key| ctx.cache.pin(key));
        // mutant: flat_intent_holds
        ctx.locks.grant_lightly(&intent.holder, &intent.requests, clock.now());
        self.log_intent(intent, clock.now(), clock, ctx);
    }

    #[inline(never)]
    fn log_intent(
        &mut self,
        mut intent: Box<Intent>,
        arrived: Instant,
        clock: &Clock,
        ctx: &mut TxnContext,
    ) {
        let attempt = intent.holder.owner.attempt;
        ctx.counters.prepares += 1;
        self.unlogged.push_back((intent.logged_in, attempt, clock.reading()));
        // If the time ran from the grant, each Prepare that a dead coordinator had left in a lock's
        // queue would hold the lock for that long in turn.
        let suspect_at = arrived + ctx.tuning.coordinator_timeout;
        // mutant: date_counted_back
        (intent.suspect_at, intent.logged_at) = (suspect_at, clock.wall_earliest());
        intent.log(false, ctx.cache, ctx.outbox);
        self.open.insert(attempt, intent);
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
        let (first_start_ts, anchor, participant, steps, id, coordinator, far_id, tied) =
            decode_row(row)?;
        let mut plan = Plan::new(steps, id.as_ref(), ctx.cache);
        row::chosen_bulk(row).into_iter().for_each(|choice| plan.choose_bulk(choice));
        let _activity = plan.enter(Action::Inherit, attempt, id.as_deref());
        let (txn_meta, coordinator) =
            (TxnMeta { attempt, first_start_ts, anchor }, coordinator.into());
        let far_id = far_id.as_deref();
        let new = NewIntent { coordinator, txn_meta, participant, far_id, tied };
        let mut intent = self.begin(new, clock.now(), BatchId::NONE, ctx.tuning);
        intent.soonest = Some(UnixMillis::MIN);
        intent.shares_string = shares_string(row);
        (intent.requests, intent.plan) = (plan.lock_requests(|_, _| false), Some(Box::new(plan)));
        ctx.locks.grant(&intent.holder, &intent.requests, clock.now());
        self.open.insert(attempt, intent);
        Ok(())
    }
}

impl Intents {
    /// An intent that has no steps and no locks yet.
    #[inline(always)]
    fn begin(
        &mut self,
        new: NewIntent,
        arrived: Instant,
        logged_in: BatchId,
        tuning: &Tuning,
    ) -> Box<Intent> {
        let NewIntent { coordinator, txn_meta, participant, far_id, tied } = new;
        let (mut intent, is_inherited) =
            (self.spare.pop().unwrap_or_else(Intent::blank), logged_in == BatchId::NONE);
        // mutant: skip_not_inherited
        let commits_above = is_inherited.then_some(Timestamp(0));
        let owner = Owner { priority: txn_meta.priority(), attempt: txn_meta.attempt };
        intent.holder = LockHolder {
            owner,
            anchor: txn_meta.anchor,
            status: HolderStatus::Running,
            is_inherited,
            commits_above,
        };
        // An inherited intent has already stood through an election.
        intent.suspect_at =
            if is_inherited { arrived + tuning.coordinator_timeout / 4 } else { arrived };
        (intent.anchor, intent.participant) = (txn_meta.anchor, participant);
        (intent.coordinator, intent.arrived) = (coordinator, arrived);
        (intent.logged_in, intent.logged_at) = (logged_in, 0);
        intent.far_id.set(far_id);
        intent.shares_string = false;
        (intent.tied, intent.most_logged) = (tied, None);
        intent
    }
}

impl Intent {
    #[cold]
    fn blank() -> Box<Intent> {
        let (owner, status) = (Owner::default(), HolderStatus::Running);
        Box::new(Intent {
            anchor: Slot(0),
            participant: Slot(0),
            flat: FlatSteps::default(),
            plan: None,
            most_logged: None,
            tied: None,
            shares_string: false,
            patience: Patience::Untried,
            is_awaited: false,
            requests: Vec::new(),
            holder: LockHolder {
                owner,
                anchor: Slot(0),
                status,
                is_inherited: false,
                commits_above: None,
            },
            coordinator: Address { node: NodeId(0), endpoint: Endpoint::Agent },
            far_id: FarId::default(),
            arrived: Instant(0),
            logged_at: 0,
            soonest: None,
            logged_in: BatchId::NONE,
            emptied: None,
            has_found_commit: false,
            suspect_at: Instant(0),
            pushed: None,
            lookup: None,
            commit: None,
            wait: None,
        })
    }

    /// Whether it differs from a [blank](Intent::blank) one only in its steps and its locks, and in what
    /// [`Intents::begin`] sets. Every field is named, so that a new one cannot be overlooked.
    #[inline]
    fn is_uneventful(&self) -> bool {
        matches!(
            self,
            Intent {
                plan: None,
                patience: Patience::Untried,
                is_awaited: false,
                emptied: None,
                has_found_commit: false,
                pushed: None,
                lookup: None,
                commit: None,
                wait: None,
                soonest: None,
                anchor: _,
                participant: _,
                flat: _,
                most_logged: _,
                tied: _,
                requests: _,
                holder: _,
                coordinator: _,
                far_id: _,
                arrived: _,
                logged_at: _,
                logged_in: _,
                suspect_at: _,
                shares_string: _,
            }
        )
    }
}

impl Intents {
    /// A hash can vanish under an intent on one of its fields, and leaves no row to say when.
    /// `on_emptied` is told of each that such an intent may bring back.
    #[inline]
    pub(super) fn note_emptied(
        &mut self,
        keys: &[KeyId],
        mut on_emptied: impl FnMut(&Key),
        ctx: &mut TxnContext,
    ) {
        // A commit that creates a field and deletes it again is a write, though it leaves no history.
        for &id in keys {
            let key = &ctx.cache[id];
            if matches!(key.value, Value::Missing) && key.written_in == ctx.outbox.open_batch() {
                self.note_emptied_key(id, &mut on_emptied, ctx);
            }
        }
    }

    #[inline(never)]
    fn note_emptied_key(
        &mut self,
        id: KeyId,
        on_emptied: &mut dyn FnMut(&Key),
        ctx: &mut TxnContext,
    ) {
        ctx.locks.inflate(id);
        let (key, lock) = (&ctx.cache[id], ctx.locks.get_inflated(&LockId::whole(id)));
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

    #[inline(never)]
    pub(super) fn release_intent(
        &mut self,
        attempt: Attempt,
        mut intent: Box<Intent>,
        ctx: &mut TxnContext,
    ) {
        ctx.outbox.delete(&row_keys::intent(attempt));
        if intent.emptied.is_some() {
            ctx.outbox.log(Change::Delete { row: &row_keys::emptied(attempt) });
        }
        if intent.has_found_commit {
            ctx.outbox.log(Change::Delete { row: &row_keys::found_commit(attempt) });
        }
        ctx.txn_records.resolve(attempt);
        ctx.locks.release(&intent.holder, &intent.requests);
        let is_uneventful = intent.is_uneventful();
        intent.unpin(ctx.cache);
        if is_uneventful && self.spare.len() < MAX_SPARE && intent.flat.clear() {
            intent.requests.clear();
            self.spare.push(intent);
        }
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
#[inline]
pub(super) fn begin_resolution(outbox: &mut Outbox) {
    outbox.delete(row_keys::RESOLUTION);
}
