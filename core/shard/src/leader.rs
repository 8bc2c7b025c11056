//! The leader's state, and the methods by which its node drives it.
//!
//! [`Leader`] itself only runs requests, in [`crate::txn`]. All else is a part that owns its state and
//! is lent a [`Context`](crate::context::Context). No part calls the leader. [`control`] hands each
//! its messages and rows, [`timers`] gives each its time, and [`wake`] runs the requests whose wait a part
//! has ended.

mod control;
mod timers;
mod wake;

use std::{cell::Cell, collections::VecDeque};

use bytes::Bytes;
use tallyport_model::{
    Address, Blob, Clock, Instant, NodeId, SlotRange, TimeLeft,
    codec::Malformed,
    consistency::Consistency,
    cpu_cost::CpuCost,
    leader_transfer::WarmupKeys,
    protocol::{Attempt, ToCoordinator, ToShard},
    records::{Outgoing, Resolved, ToShardRef},
    rows::{
        MAX_ENTRY_BYTES, Query, Row,
        compact::{self, MAX_PLAIN_BYTES},
    },
    verify,
};

use crate::{
    Counters, Effect, Engine, Report, Standby, Tuning,
    backup::{pin::Pins, pinned_read::PinnedReads, restore::Restoration},
    context::{Caller, context},
    eval::plan::Draft,
    history::History,
    ids::{BatchId, LoadId, RoundId},
    keyspace::{clocks, expiry::Expirer, gate::Gate, polled::Polled, scan::Scans},
    limits::{
        entry_size::EntrySize,
        full_disk::{Allowance, Reserve},
        large_edits::LargeEdits,
        log_queue::LogQueue,
        old_versions::OldVersions,
        repeated_names::RepeatedNames,
        turn_budget::TurnBudget,
    },
    locks::LockTable,
    mvcc::{
        cache::{self, BlockedRequest, Cache},
        census::Census,
    },
    outbox::{Letter, Outbox},
    row_keys::{self, RecordRow},
    split::Splitter,
    txn::{
        acknowledgements::Acknowledgements,
        context::txn_context,
        delegation::{self, DelegatedSums},
        held::Held,
        intents::Intents,
        job::{Job, Requester, table::Jobs},
        kept_commits::KeptCommits,
        readers::Readers,
        receipt_gc::ReceiptGc,
        records::TxnRecords,
        reservations::Reservations,
    },
};

/// One shard's state machine, from its leader's election until the next.
///
/// It does no I/O. In each turn its node gives it messages, rows and ticks, and then takes its
/// [batch](Leader::take_batch), its [round](Leader::take_round), its [messages](Leader::outgoing) and its
/// [effects](Leader::effects).
/// The node counts batches and rounds from 1, in the order in which it takes them.
pub struct Leader {
    /// The node that it runs on, if it has been told.
    pub(crate) node: Option<NodeId>,
    /// The slots that the shard began with. It may since have given the upper ones away.
    pub(crate) range: SlotRange,
    pub(crate) splitter: Splitter,

    pub(crate) tuning: Tuning,
    /// The buffers in which a request runs if it need not wait. The draft is missing while it is lent out.
    pub(crate) draft: Option<Box<Draft>>,
    pub(crate) spare_outputs: Vec<u8>,
    pub(crate) cache: Cache,
    pub(crate) txn_records: TxnRecords,
    pub(crate) kept_commits: KeptCommits,
    pub(crate) acknowledgements: Acknowledgements,
    pub(crate) outbox: Outbox,
    pub(crate) intents: Intents,
    /// Writes that wait for a load or for their keys.
    pub(crate) jobs: Jobs,
    /// Reads that wait for a load or for news of an intent.
    pub(crate) readers: Readers,
    pub(crate) held: Held,
    pub(crate) scans: Scans,
    pub(crate) gate: Gate,
    pub(crate) polled: Polled,
    pub(crate) pins: Pins,
    pinned_reads: PinnedReads,
    pub(crate) restoration: Restoration,
    pub(crate) receipt_gc: ReceiptGc,
    pub(crate) history: History,
    pub(crate) locks: LockTable,
    pub(crate) reservations: Reservations,
    pub(crate) large_edits: LargeEdits,
    pub(crate) log_queue: LogQueue,
    pub(crate) repeated_names: RepeatedNames,
    old_versions: OldVersions,
    pub(crate) turn_budget: TurnBudget,
    pub(crate) delegated_sums: DelegatedSums,
    /// Committed intents whose writes wait for room in a log entry. Each is here at most once.
    pub(crate) postponed: VecDeque<Attempt>,
    /// Requests that have met an overdue key, and wait for room in a log entry to delete it.
    pub(crate) awaiting_log_room: VecDeque<BlockedRequest>,
    pub(crate) expirer: Expirer,
    pub(crate) serial: u64,
    pub(crate) disk_is_full: bool,
    pub(crate) full_disk_allowance: Allowance,
    /// Set during [`Leader::refuse_as_busy`].
    pub(crate) is_shedding: bool,
    pub(crate) counters: Counters,
    next_sweep: Instant,
    /// The latest that the next sweep may be, if nothing waits for it.
    calm_until: Instant,
    /// Most of its deadline, unless it is not calm or has been stirred.
    calm_deadline: Cell<Option<Instant>>,
    /// When a busy shard next frees old versions and records, which would be too many for one sweep.
    next_collection: Option<Instant>,
    /// When the open batch is to be taken even if nobody is waiting for it.
    pub(crate) batch_due: Option<Instant>,
}

impl Leader {
    /// The rows that [`Leader::new`] needs.
    pub fn txn_records_query() -> Query {
        Query::Prefix(Blob::new(row_keys::TXN_RECORDS))
    }

    /// Takes over a shard. The engine must hold everything that earlier leaders committed.
    pub fn new(
        rows: Vec<Row>,
        tuning: Tuning,
        seed: u64,
        clock: &mut Clock,
    ) -> Result<Leader, Malformed> {
        Leader::succeed(Standby::new(rows, tuning)?, seed, clock)
    }

    /// Takes over a shard, with a standby that has followed all that earlier leaders committed.
    /// The clock leaps unless the [wait](Standby::wait_to_succeed) is over.
    pub fn succeed(
        mut transferee: Standby,
        seed: u64,
        clock: &mut Clock,
    ) -> Result<Leader, Malformed> {
        let now = clock.now();
        transferee.read_pages(usize::MAX, now)?;
        let Standby { tuning, mut txn_records, mut cache, restoration, rows, followed, .. } =
            transferee;
        txn_records.become_leader();
        clock.observe(txn_records.start());
        let highest_commit = txn_records.marks().highest_commit;
        cache.census = Census::after(highest_commit, Some(clocks::latest_passed(clock)));
        cache.census.note_seen(Some(tallyport_model::step::UnixMillis::MIN), clock.reading());
        let mut leader = Leader {
            node: None,
            range: SlotRange::ALL,
            splitter: Splitter::default(),
            delegated_sums: DelegatedSums::new(highest_commit),
            locks: LockTable::new(&tuning),
            reservations: Reservations::default(),
            tuning,
            draft: Some(Box::default()),
            spare_outputs: Vec::new(),
            cache,
            acknowledgements: Acknowledgements::new(txn_records.start()),
            txn_records,
            kept_commits: KeptCommits::default(),
            outbox: Outbox::succeeding(followed),
            intents: Intents::default(),
            jobs: Jobs::default(),
            readers: Readers::default(),
            scans: Scans::default(),
            gate: Gate::default(),
            polled: Polled::default(),
            pins: Pins::default(),
            pinned_reads: PinnedReads::default(),
            restoration,
            receipt_gc: ReceiptGc::new(now),
            history: History::new(seed, now),
            large_edits: LargeEdits::default(),
            log_queue: LogQueue::default(),
            repeated_names: RepeatedNames::default(),
            old_versions: OldVersions::default(),
            turn_budget: TurnBudget::default(),
            postponed: VecDeque::new(),
            awaiting_log_room: VecDeque::new(),
            expirer: Expirer::default(),
            serial: seed >> 1,
            disk_is_full: false,
            full_disk_allowance: Default::default(),
            is_shedding: false,
            counters: Counters::default(),
            next_sweep: now,
            calm_until: now,
            calm_deadline: Cell::new(None),
            held: Held::default(),
            next_collection: None,
            batch_due: None,
        };
        let mut found_commits = Vec::new();
        for (name, row) in &rows {
            let recovered = match RecordRow::parse(name)? {
                RecordRow::ExpiredThrough => leader.cache.census.recover(row),
                RecordRow::Retention => leader.receipt_gc.recover(row),
                RecordRow::Intent(attempt) => {
                    leader.intents.recover_intent(attempt, row, clock, txn_context!(leader))
                }
                RecordRow::History => leader.history.recover(row, clock),
                RecordRow::Epochs => leader.history.epochs.recover(row, clock),
                RecordRow::Ownership => leader.splitter.recover_ownership(row),
                RecordRow::Handover => leader.splitter.recover_handover(row),
                RecordRow::Frozen => leader.splitter.recover_frozen(row),
                RecordRow::LossyCut => leader.splitter.recover_lossy_cut(row),
                RecordRow::SplitProgress => Ok(()),
                RecordRow::Backups => leader.history.backups.recover(row),
                RecordRow::Emptied(attempt) => leader.intents.recover_emptied(attempt, row),
                RecordRow::FoundCommit(attempt) => {
                    let commit = leader.intents.recover_found_commit(attempt, row);
                    commit.map(|commit| found_commits.push((attempt, commit)))
                }
                RecordRow::KeptCommit(attempt, participant) => {
                    leader.kept_commits.recover(attempt, participant, row, now)
                }
                _ => unreachable!("the standby has read the other rows"),
            };
            recovered.map_err(|error| error.in_row(name))?;
        }
        // mutant: gate_is_inherited
        for intent in leader.intents.values().filter(|intent| intent.spans_shard()) {
            leader.gate.close(intent.holder.owner, None);
        }
        leader.inherit_ownership(clock);
        leader.cache.records_history = leader.history.is_recording();
        if followed > BatchId::NONE {
            // Once its first batch is stored, so is all that it inherited. The first reads would
            // need one anyway, for the read-timestamp bound.
            let first =
                leader.txn_records.cover(clock.reading(), &leader.tuning, &mut leader.outbox);
            leader.outbox.expedite(first.max(followed.next()));
        }
        for (attempt, commit) in found_commits {
            leader.replay_commit(attempt, commit, clock);
        }
        Ok(leader)
    }

    /// Says which slots the shard began with. It takes no message that names a key or an ID outside them.
    pub fn set_range(&mut self, range: SlotRange) {
        self.range = range;
        if let Some(end) = self.splitter.ownership.end() {
            self.txn_records.readdress_copies(end, range.first);
        }
    }

    /// Says whether the shard is to serve nobody unless its log shows that a restore has finished.
    pub fn require_claim(&mut self, is_required: bool) {
        self.stir();
        self.restoration.needs_claim = is_required;
    }

    /// Takes a flat message from a coordinator or another shard. What it needs of the engine is first
    /// asked for on the spot.
    ///
    /// A leader ack must have been checked, and taken away unless it makes a majority.
    pub fn receive_ref(
        &mut self,
        from: Address,
        message: &ToShardRef,
        engine: &mut Engine,
        clock: &mut Clock,
    ) {
        if self.entry_size().is_at_limit() {
            return;
        }
        match message {
            ToShardRef::Prepare(prepare) => self.prepare(from, prepare, engine, clock),
            ToShardRef::Decide(decide) => self.decide(from, decide, engine, clock),
            ToShardRef::Resolve(it) => {
                self.resolve(it.attempt, (it.anchor, it.participant), it.to_commit(), engine, clock)
            }
            &ToShardRef::Resolved(Resolved { attempt, participant }) => {
                self.txn_records.acknowledge(attempt, participant, &mut self.outbox);
                self.kept_commits.forget(attempt, participant, &mut self.outbox);
            }
            ToShardRef::Read(read) => self.receive_read(from, read, engine, clock),
            ToShardRef::ReadBatch(batch) => self.read_batch(from, batch, engine, clock),
            // The worker answers this for any replica.
            ToShardRef::AckRequest(_) => {}
        }
        self.wake_waiters(clock);
        self.serve_reservations(clock);
        if self.cache.trim_for_loads() && self.cache.needs_sweep() {
            self.stir();
        }
        self.stir_after_message();
    }

    /// As [`Leader::receive_ref`], for a message of any kind, and with nothing at hand in the engine.
    pub fn receive(&mut self, from: Address, message: ToShard, clock: &mut Clock) {
        if message.with_view(|view| self.receive_ref(from, &view, &mut |_| None, clock)).is_some() {
            return;
        }
        self.stir();
        if !row_keys::can_name_keys_of(&message, self.range) || self.entry_size().is_at_limit() {
            return;
        }
        let now = clock.now();
        let requester = |left: TimeLeft| Requester { from, deadline: left.deadline(now) };
        match message {
            ToShard::Prepare { .. }
            | ToShard::Decide(_)
            | ToShard::Resolved { .. }
            | ToShard::Read { .. }
            | ToShard::ReadBatch { .. }
            | ToShard::LeaderAckRequest { .. } => unreachable!("these are always flat"),
            ToShard::FinalizeOutcome { request_id, id, receipt, time_left } => {
                self.finalize_outcome(requester(time_left), request_id, &id, receipt, clock)
            }
            ToShard::Release { attempt } => self.abort(attempt, clock),
            ToShard::Resolve { attempt, anchor, participant, commit } => {
                self.resolve(attempt, (anchor, participant), commit, &mut |_| None, clock);
            }
            ToShard::KeepCommit { attempt, participant } => {
                self.keep_commit(attempt, participant, now)
            }
            ToShard::Push { attempt, asker } => {
                clock.observe(attempt.start_ts);
                self.cancel(attempt, clock);
                self.txn_records.answer_push(attempt, asker, &mut self.outbox);
            }
            ToShard::CheckStatus(lookup) => {
                self.txn_records.answer_lookup(lookup, clock, &self.tuning, &mut self.outbox)
            }
            ToShard::Status { attempt, status } => self.apply_status(attempt, status, clock),
            // During a restore there is no answer.
            ToShard::KeyScan { .. } if self.restoration.shuts_shard(now) => {}
            ToShard::KeyScan { request_id, scope } => self.scans.scan(
                Caller { from, request_id },
                scope,
                self.splitter.ownership.end(),
                clock,
                context!(self),
            ),
            ToShard::Control { request_id, control } => {
                self.handle_control(Caller { from, request_id }, *control, clock)
            }
            ToShard::RoomWanted(demand) => {
                self.jobs.lines.ask(from, *demand, now, txn_context!(self))
            }
            ToShard::CancelWait { attempt } => self.cancel(attempt, clock),
            ToShard::ReceiptWanted { attempt } => self.confirm_receipt(attempt, from, now),
            ToShard::CheckReceipt { attempt, asker, id } => {
                self.check_receipt(attempt, asker, &id, clock)
            }
            ToShard::Split(message) => self.receive_split(from, *message, clock),
            ToShard::AppliedWanted { attempt } => self.repeat_applied(attempt, from),
            ToShard::LeaderPing => {
                let message = ToCoordinator::LeaderPong;
                self.outbox.send_confirmed(BatchId::NONE, Letter::Reply { to: from, message });
            }
        }
        self.wake_waiters(clock);
        self.serve_reservations(clock);
    }

    /// As [`Leader::receive`], but a write that is new is refused without a look at its steps.
    pub fn refuse_as_busy(&mut self, from: Address, message: ToShard, clock: &mut Clock) {
        self.is_shedding = true;
        self.receive(from, message, clock);
        self.is_shedding = false;
    }

    /// The answer to an [`Effect::Load`] of this leader's.
    pub fn loaded(
        &mut self,
        load: LoadId,
        rows: Vec<Row>,
        clock: &mut Clock,
    ) -> Result<(), Malformed> {
        self.stir();
        self.deliver_rows(load.0, rows, clock)?;
        self.admit_loads(clock);
        self.wake_waiters(clock);
        self.cache.trim(cache::LOAD_STEPS);
        Ok(())
    }

    /// Call this just before taking the last batch ahead of a leader transfer, so that the
    /// successor need not wait for its clock. A later read waits for the read-timestamp bound to be raised again.
    pub fn lower_max_read_ts(&mut self, clock: &Clock) {
        self.txn_records.lower_max_read_ts(clock.reading(), &mut self.outbox);
    }

    /// The next log entry, if it is time for one. Changes that nobody waits for, such as
    /// Resolves, linger in the hope of riding with others.
    #[inline]
    pub fn take_batch(&mut self, now: Instant) -> Option<Bytes> {
        if self.outbox.is_urgent() {
            return Some(self.close_batch(now));
        }
        if self.batch_due.is_none() && (self.entry_size().bytes > 0 || self.outbox.is_awaited()) {
            self.batch_due = Some(now + self.tuning.linger);
        }
        None
    }

    #[inline(never)]
    fn close_batch(&mut self, now: Instant) -> Bytes {
        self.batch_due = None;
        if self.cache.needs_sweep() {
            self.stir();
        }
        self.history.pages.close(&mut self.outbox);
        self.close_split_batch();
        self.txn_records.note_key_count(self.cache.key_count);
        self.txn_records.close_page(now, &mut self.outbox);
        let (id, mut batch) = (self.outbox.open_batch(), self.outbox.take_batch());
        self.follow_split_batch(&batch);
        self.log_queue.note_proposed(id, batch.len(), &self.outbox, now);
        if batch.len() > MAX_PLAIN_BYTES.get() {
            tallyport_model::coverage::reached("an entry is logged in the compact form");
            batch = compact::compact(&batch).into();
        }
        assert!(batch.len() <= MAX_ENTRY_BYTES, "an entry of {} bytes", batch.len());
        batch
    }

    /// Whether to ask a majority, now, to confirm that this leader still leads.
    #[inline]
    pub fn take_round(&mut self) -> bool {
        self.outbox.take_round()
    }

    /// Every batch up to this one is on a majority's disks.
    pub fn committed(&mut self, batch: u64) {
        self.outbox.committed(BatchId(self.outbox.inherited().0 + batch));
        self.log_queue.note_committed();
        self.intents.publish_logged_intents(txn_context!(self));
    }

    /// Every batch up to this one can be read from the engine.
    pub fn stored(&mut self, batch: u64) {
        let batch = BatchId(self.outbox.inherited().0 + batch);
        if batch != self.cache.stored() {
            self.stir();
        }
        self.cache.note_stored(batch);
        self.history.pages.note_stored(self.cache.stored());
        self.repeated_names.note_stored(self.cache.stored());
        self.restoration.note_stored();
    }

    /// A majority has confirmed every round up to this one.
    pub fn confirmed(&mut self, round: u64) {
        self.outbox.confirmed(RoundId(round));
    }

    /// The messages that may now leave, in order. The node takes them out at the end of each turn.
    #[inline]
    pub fn outgoing(&mut self) -> &mut Outgoing {
        &mut self.outbox.outgoing
    }

    /// Whether [`Leader::effects`] has any to give.
    #[inline]
    pub fn has_effects(&self) -> bool {
        !self.outbox.ready.is_empty()
    }

    /// Takes what else the node must now do, in order. Call it at the end of each turn.
    pub fn effects(&mut self) -> std::vec::Drain<'_, Effect> {
        self.outbox.ready.drain(..)
    }

    /// Some of the keys in memory, for an [`Standby`] to load.
    pub fn warmup_keys(&self, from: u32) -> WarmupKeys {
        self.cache.warmup_keys(from)
    }

    /// Tells which node it runs on. A request from any other shows whether this one has slept.
    pub fn set_node(&mut self, node: NodeId) {
        self.node = Some(node);
    }

    /// Tells how much longer than usual another shard's answer should be awaited.
    pub fn set_grace(&mut self, grace: std::time::Duration) {
        self.tuning.grace = grace;
    }

    /// How much memory cached keys and their recent versions may take.
    pub fn set_memory(&mut self, bytes: usize) {
        self.stir();
        self.cache.budget = bytes;
    }

    /// While the disk is full, writes that add data are refused. Deletes, reads and resolves go on.
    #[inline]
    pub fn refuse_writes(&mut self, disk_is_full: bool) {
        self.disk_is_full = disk_is_full;
    }

    /// While disks are full or nearly so, and for a while after that, deletes log less. Call it after
    /// [`Leader::refuse_writes`].
    #[inline]
    pub fn save_space(&mut self, is_nearly_full: bool, now: Instant) {
        self.outbox.saving =
            self.full_disk_allowance.saving(self.disk_is_full, is_nearly_full, now);
    }

    /// While those disks have yet to free what was deleted, no more is. Reads and resolves go on.
    #[inline]
    pub fn hold_deletes(&mut self, is_reclaiming: bool) {
        self.full_disk_allowance.is_reclaiming = is_reclaiming;
    }

    /// Says how much room those disks have left for deletes and lifetimes.
    #[inline]
    pub fn note_reserve(&mut self, reserve: Reserve) {
        self.full_disk_allowance.reserve = reserve;
    }

    /// Tells the leader that its shard was rebuilt from one replica in this term, which interrupts
    /// its history. Repeating the call changes nothing.
    pub fn note_rebuilt(&mut self, term: u64, clock: &Clock) {
        self.stir();
        self.history.note_rebuilt(term, clock, &mut self.outbox);
    }

    /// Whether it is giving the anchor of an inherited intent its time to answer, which a successor
    /// would start again. This ends within two seconds in which its log works.
    #[inline]
    pub fn is_timing_an_anchor(&self) -> bool {
        self.intents.is_timing_an_anchor()
    }

    /// The batches whose loose keys it would drop if anybody wanted them. A successor that gave their
    /// anchors the full time again would keep the next request waiting for most of its own.
    pub fn stranded_batches(&self) -> Vec<Attempt> {
        self.intents.stranded_batches()
    }

    /// Takes its predecessor's [stranded batches](Leader::stranded_batches).
    pub fn note_stranded(&mut self, attempts: &[Attempt]) {
        self.intents.shorten_patience(attempts, &self.tuning);
    }

    /// Whether this attempt is waiting here for anything but a lock, and has yet to run.
    pub fn is_loading_for(&self, attempt: Attempt) -> bool {
        self.jobs.wait_of(attempt).is_some() || self.held.has_write(attempt)
    }

    /// The attempts that have an intent here, in no particular order.
    pub fn open_attempts(&self) -> impl Iterator<Item = Attempt> {
        self.intents.iter().map(|(&attempt, _)| attempt)
    }

    /// Each attempt that sleeps on a lock here, paired with each that is in its way. This is for tests,
    /// and takes time in proportion to the square of a queue.
    pub fn lock_waits(&self) -> impl Iterator<Item = (Attempt, Attempt)> {
        let asleep = self.jobs.values().flat_map(Job::queued_requests).filter(|it| it.2);
        asleep.flat_map(|(waiter, request, _)| {
            let lock = self.locks.get(&request.lock).expect("it is queued there");
            lock.blockers_of(waiter, request).into_iter().map(move |it| (waiter.owner.attempt, it))
        })
    }

    /// Describes the leader for metrics. It takes time in proportion to the open intents.
    pub fn report(&self, now: Instant) -> Report {
        let oldest = self.intents.values().map(|intent| now - intent.arrived).max();
        Report {
            open_intents: self.intents.len(),
            oldest_intent: oldest.unwrap_or_default(),
            records: self.txn_records.len(),
            waiting: self.jobs.len() + self.readers.len() + self.held.len(),
            parked_writes: self.jobs.len(),
            has_unproposed: self.outbox.is_urgent(),
            pins: self.pins.len(),
            cached_bytes: self.cache.bytes(),
            counters: self.counters,
            backups: self.history.backups.list(),
            restoring: self.restoration.summary(),
            split: self.split_report(now),
        }
    }

    /// Checks that the lock table, the delegations and the record table are consistent, in themselves and
    /// with each other. A [`Leader::tick`] that was due before `now` must have been made.
    pub fn verify(&self, now: Instant) -> Consistency {
        CpuCost::EntryVisited
            .count_many(self.intents.len() + self.jobs.len() + self.txn_records.len());
        let held = self.intents.values().flat_map(|intent| {
            intent.requests.iter().map(move |request| (&intent.holder, request))
        });
        self.locks.verify(held, self.jobs.values().flat_map(Job::queued_requests), now)?;
        delegation::verify_delegations(&self.intents, &self.locks, &self.cache)?;
        self.delegated_sums.verify()?;
        for (attempt, job) in self.jobs.iter() {
            verify!(job.will_be_woken(), "nothing will wake the job of {attempt:?}");
            verify!(!self.intents.contains(attempt), "{attempt:?} both waits and holds");
        }
        for (attempt, _) in self.intents.iter() {
            verify!(
                !self.txn_records.has_resolved(*attempt),
                "{attempt:?} is resolved and still holds"
            );
        }
        self.intents.verify_commits()?;
        self.verify_deadline()?;
        self.txn_records.verify()
    }

    #[inline]
    pub(crate) fn entry_size(&self) -> EntrySize {
        let pages = self.txn_records.unlogged_bytes() + self.history.pages.unlogged_bytes();
        EntrySize {
            bytes: self.outbox.size() + pages,
            max_batch_bytes: self.tuning.max_batch_bytes,
        }
    }

    /// Whether large changes must wait for the next batch.
    #[inline]
    pub(crate) fn batch_is_full(&self) -> bool {
        self.entry_size().is_full()
    }
}
