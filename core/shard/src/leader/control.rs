//! Hands control requests, scans and loaded rows to the parts of the leader that own them.

use tallyport_model::{
    Clock, Instant, Slot,
    backup::{Export, standby::StandbyOrder},
    codec::{self, Malformed},
    control::{ControlRequest, ControlResponse, Pin, PinId, RestorePhase},
    history::{PieceRequest, ShardQuery},
    rows::Row,
};

use super::Leader;
use crate::{
    backup::target::RestoreTarget,
    context::{Caller, context},
    ids::LoadFor,
    limits::{
        full_disk::Finder,
        repeated_names::{self, IfSpent},
    },
    mvcc::cache::BlockedRequest,
    txn::job::Job,
};

impl Leader {
    /// Whether a client holds or is making a snapshot, which no successor could serve.
    pub fn has_client_pins(&self) -> bool {
        self.pins.has_any_for_clients()
    }

    /// Serves a request about a pin, a backup, a restore, history or the retention of outcomes.
    pub(super) fn handle_control(
        &mut self,
        caller: Caller,
        control: ControlRequest,
        clock: &mut Clock,
    ) {
        let (batch_is_full, owned) = (self.batch_is_full(), self.owned_range());
        let ctx = context!(self);
        match control {
            ControlRequest::OpenPin(_)
            | ControlRequest::Export(_)
            | ControlRequest::ExportPiece(..)
                if self.restoration.shuts_shard(clock.now()) =>
            {
                ctx.outbox.send(caller.reply(ControlResponse::Occupied));
            }
            ControlRequest::OpenPin(name) => {
                self.pins.open(caller, name, clock, ctx);
                self.answer_open_pins(clock);
            }
            ControlRequest::FixPin(pin) => self.fix_pin(caller, pin, |_| true, clock),
            ControlRequest::RenewPin(name) => {
                self.pins.renew(name, clock.now());
                ctx.outbox.send(caller.reply(ControlResponse::Done));
            }
            ControlRequest::ReleasePin(name) => {
                self.pins.release(name, ctx);
                ctx.outbox.send(caller.reply(ControlResponse::Done));
            }
            ControlRequest::Read(pin, steps) => {
                let ready = self.pinned_reads.read(caller, pin, steps, usize::MAX, &self.pins, ctx);
                self.run_pinned_read(ready, clock.now());
            }
            ControlRequest::ReadIfSmall(pin, steps) => {
                let ready =
                    self.pinned_reads.read(caller, pin, steps, self.tuning.large, &self.pins, ctx);
                self.run_pinned_read(ready, clock.now());
            }
            ControlRequest::KeyScan(pin, scope) => {
                self.scans.scan_pinned(caller, pin, scope, &self.pins, ctx.outbox)
            }
            ControlRequest::Export(export) => self.export(caller, export, None, clock),
            ControlRequest::ExportPiece(export, piece) => {
                self.export(caller, export, Some(piece), clock)
            }
            ControlRequest::Lease(lease) => {
                if lease.begins {
                    self.pins.release(PinId::of_backup(lease.backup), ctx);
                }
                let (cutoff, children) =
                    (self.receipt_gc.retention_cutoff(), &self.splitter.ownership.children);
                self.history.lease(caller, lease, cutoff, children.clone(), clock, ctx)
            }
            ControlRequest::Restore(backup, RestorePhase::Settings { epoch, order }) => {
                if let Some(control) =
                    self.restoration.admit_settings(caller, backup, epoch, order, ctx.outbox)
                {
                    self.handle_control(caller, control, clock);
                }
            }
            ControlRequest::Restore(backup, phase) => {
                let batch_is_full = batch_is_full || repeated_names::is_spent(&self.tuning);
                let (sent, before) = (codec::encoded_size(&phase), ctx.outbox.size());
                let target =
                    RestoreTarget { receipt_gc: &mut self.receipt_gc, clock, batch_is_full, owned };
                let is_question = matches!(phase, RestorePhase::Report);
                let was_under_way = self.restoration.is_under_way();
                let may_open = matches!(phase, RestorePhase::Standby(StandbyOrder::Open(_)));
                self.restoration.handle(caller, backup, phase, target, ctx);
                let room = repeated_names::room_beyond(self.outbox.size() - before, sent);
                let (batch, now) = (self.outbox.open_batch(), clock.now());
                self.repeated_names.take(room, IfSpent::GoesOn, batch, &self.tuning, now);
                if self.restoration.is_under_way() && !is_question || was_under_way && may_open {
                    self.history.restart(clock, &mut self.outbox);
                }
            }
            ControlRequest::History(query) => self.history.query(caller, query, None, clock, ctx),
            ControlRequest::HistoryPiece(query @ ShardQuery::Scan { .. }, piece) => {
                self.history.query(caller, query, Some(piece), clock, ctx)
            }
            ControlRequest::HistoryPiece(..) => {
                ctx.outbox.send(caller.reply(ControlResponse::Invalid))
            }
            ControlRequest::Retain(retention) => {
                let follows = self.restoration.follows();
                self.receipt_gc.configure(caller, retention, follows, clock, ctx.outbox)
            }
        }
    }

    /// Serves a page from the backup's pin, or else makes that pin.
    fn export(
        &mut self,
        caller: Caller,
        export: Export,
        piece: Option<PieceRequest>,
        clock: &mut Clock,
    ) {
        let Export { backup, bookmark, excluded } = export;
        let id = PinId::of_backup(backup);
        let pin = self.pins.find(id).unwrap_or(Pin {
            id,
            at: clock.reading(),
            expired_through: None,
            shards: 0,
        });
        if self.pins.frozen(pin).is_some() {
            self.pins.renew(id, clock.now());
            let seal = self.history.seal_epoch(clock, &mut self.outbox);
            self.pinned_reads.export(
                caller,
                pin,
                (bookmark, piece),
                seal,
                &mut self.pins,
                &mut self.outbox,
            );
        } else if self.pins.open(caller, id, clock, context!(self)) {
            self.history.pass_over_intents(&excluded, pin.at, context!(self));
            self.fix_pin(caller, pin, |anchor| !excluded.contains(anchor), clock);
            // The request holds room that other backups need. The pin goes on waiting without it.
            if self.intents.is_any_stalled(self.pins.awaited(id), clock.now()) {
                self.outbox.send(caller.reply(ControlResponse::Full));
            }
        }
    }

    /// `is_included` says whether the snapshot has the shard that owns a slot.
    fn fix_pin(
        &mut self,
        caller: Caller,
        pin: Pin,
        is_included: impl Fn(Slot) -> bool,
        clock: &mut Clock,
    ) {
        if self.pins.fix(caller, pin, is_included, context!(self)) {
            clock.observe(pin.at);
            self.txn_records.cover(pin.at, &self.tuning, &mut self.outbox);
            self.sweep_pins(clock);
        }
    }

    pub(super) fn answer_open_pins(&mut self, clock: &Clock) {
        if self.pins.await_expiry() && !self.jobs.values().any(Job::is_loading_to_expire) {
            self.pins.report_clock(clock, context!(self));
        }
    }

    /// Answers a pinned read that has all its rows, unless it must wait for a later turn.
    pub(super) fn run_pinned_read(&mut self, ready: Option<u32>, now: Instant) {
        if let Some(index) = ready
            && let name = BlockedRequest::PinnedRead(index)
            && self.turn_budget.defer_if_spent(name, &mut self.cache.cost, now).is_ok()
        {
            self.pinned_reads.run(index, context!(self));
        }
    }

    pub(super) fn sweep_pins(&mut self, clock: &Clock) {
        self.pins.sweep(clock.now(), context!(self));
        for pin in self.pins.drained() {
            let ctx = context!(self);
            let end = pin.expired_through.map(|time| time.saturating_add(1));
            if end.is_none_or(|end| self.expirer.sweep_until(end, &self.jobs, clock, ctx)) {
                self.pins.store(pin, ctx);
            }
        }
    }

    /// The answer to an [`Effect::OpenView`](crate::Effect::OpenView).
    pub fn view_opened(&mut self, view: u64) {
        self.stir();
        self.split_view_opened(view);
        self.pins.view_opened(view, self.receipt_gc.retention_cutoff(), context!(self));
    }

    /// Gives rows to the part that asked for them.
    pub(super) fn deliver_rows(
        &mut self,
        load: LoadFor,
        rows: Vec<Row>,
        clock: &mut Clock,
    ) -> Result<(), Malformed> {
        match load {
            LoadFor::Cache(load) => {
                for request in self.cache.loaded(load, rows)? {
                    self.wake(request, clock);
                }
                Ok(())
            }
            LoadFor::Scan(index) => self.scans.loaded(index, rows, &self.pins, &mut self.outbox),
            LoadFor::PinnedRead(index, load) => {
                let ready =
                    self.pinned_reads.read_loaded(index, load, rows, &self.pins, context!(self))?;
                self.run_pinned_read(ready, clock.now());
                Ok(())
            }
            LoadFor::Export(index) => self.pinned_reads.export_loaded(
                index,
                rows,
                &self.splitter.ownership,
                &mut self.pins,
                context!(self),
            ),
            LoadFor::ExpiryIndex => {
                self.delete_given_away(&rows);
                for key in self.expirer.index_loaded(&rows, &self.pins, clock, context!(self))? {
                    if !self.splitter.ownership.has_given_away(Slot::of(&key)) {
                        self.start_expiry(key, Finder::Sweep, clock);
                    }
                }
                self.answer_open_pins(clock);
                Ok(())
            }
            LoadFor::ReceiptGc => {
                let is_reclaiming = self.full_disk_allowance.is_reclaiming;
                self.receipt_gc.loaded(
                    &rows,
                    is_reclaiming,
                    clock.now(),
                    &self.tuning,
                    &mut self.outbox,
                )
            }
            LoadFor::HistoryQuery(index) => {
                self.history.query_loaded(index, rows, clock, context!(self))
            }
            LoadFor::Split(load) => self.split_loaded(load, &rows, clock),
            LoadFor::HistoryGc => self.history.gc_loaded(rows, clock, context!(self)),
            LoadFor::StagedChunk => self.restoration.chunk_loaded(&rows),
            LoadFor::RestoreCheck => {
                let batch_is_full = self.batch_is_full();
                let waiting = self.restoration.checked(&rows, batch_is_full, &mut self.outbox)?;
                if let Some((caller, finish)) = waiting {
                    self.handle_control(caller, finish, clock);
                }
                Ok(())
            }
            LoadFor::RestoreInspection => {
                // A restore's check would count frozen rows, and a child that is given them would get its mark.
                let is_idle = self.intents.is_empty()
                    && !self.splitter.has_frozen_rows()
                    && self.jobs.is_empty()
                    && self.readers.is_empty()
                    && self.scans.is_empty();
                let (pins, now) = (&mut self.pins, clock.now());
                self.restoration.inspected(&rows, is_idle, pins, now, context!(self));
                Ok(())
            }
        }
    }
}
