//! Taking in a backup.
//!
//! An empty shard is *claimed* for one backup, by a logged mark, and from then on serves nobody
//! until it is told that every shard has been filled. So an interrupted restore shows no client
//! half of a backup. Entries are plain puts, so any of them may come again, and the cure for an
//! interruption is to run the same restore once more. A shard [checks](super::check) what it was
//! given before it serves, or before it [stands by](super::standby).

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Instant,
    backup::standby::{
        Origin, PROMOTION, Provenance, RestoreNotes, RestoreReport, Restoring, SettingsOrder,
        StandbyOrder, StandbyState,
    },
    codec::{self, Malformed},
    control::{ControlRequest, ControlResponse, Entry, RestorePhase},
    history::ShardQuery,
    rows::{Query, Range, Row},
};

use super::{
    check::Check,
    pin::Pins,
    standby::{self, Replayer},
    target::{RestoreTarget, write_entry},
};
use crate::{
    Effect,
    context::{Caller, Context},
    ids::{BatchId, LoadFor, LoadId},
    limits::{cost::MAX_CHANGE_BYTES, restore::DRAIN_TIME},
    mvcc::{cache::Cache, header::MAX_HEAD_BYTES},
    outbox::Outbox,
    row_keys::{self, Space},
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    Claimed,
    Filling,
    Finished,
    /// It comes between `Filling` and `Finished`.
    Checking(Box<Check>),
    /// It comes between `Checking` and `Finished`, in a standby cluster.
    StandingBy,
}

#[cfg(test)]
tallyport_golden::stored_types!(State, RestoreNotes, Provenance);

/// How far a restore has come in this shard.
#[derive(Default)]
pub struct Restoration {
    /// The backup's ID, and how far it has come.
    mark: Option<(u64, State)>,
    /// They follow the mark in its row, unless they are empty.
    notes: RestoreNotes,
    /// It follows the notes, unless it is empty.
    provenance: Provenance,
    /// The last batch that holds that row.
    logged_in: BatchId,
    replayer: Replayer,
    /// The last batch that holds entries or the claim. No key is written in a later one.
    filled_in: BatchId,
    inspection: Option<Inspection>,
    /// Until when new requests are refused, so that a claim can find the shard idle.
    drains_until: Instant,
    /// The other shards are shut, and a rebuild may have taken this one back to before its claim.
    pub needs_claim: bool,
    /// Whether the check has a load in flight.
    is_loading: bool,
    /// Whether it has got on since a caller was last told so.
    has_progressed: bool,
    /// The latest `Finish`, while it waits for the check.
    finish: Option<(Caller, ControlRequest)>,
    /// One that waits for the engine to have the entries, and whether the engine has got on since it came.
    early_finish: Option<(Caller, ControlRequest, bool)>,
}

/// A search of the engine for receipts, which an empty shard does not have.
struct Inspection {
    caller: Caller,
    /// The backup to claim the shard for, if it proves empty.
    claim: Option<(u64, Option<Origin>)>,
    /// The batch that was open when the engine was asked.
    batch: BatchId,
}

impl Restoration {
    pub fn recover(&mut self, mut row: &[u8]) -> Result<(), Malformed> {
        self.mark = codec::take(&mut row)?;
        self.notes = if row.is_empty() { RestoreNotes::default() } else { codec::take(&mut row)? };
        let provenance =
            if row.is_empty() { Provenance::default() } else { codec::take(&mut row)? };
        let chosen_default = if row.is_empty() { String::new() } else { codec::decode(row)? };
        self.provenance = Provenance { chosen_default, ..provenance };
        Ok(())
    }

    #[inline]
    pub fn is_under_way(&self) -> bool {
        matches!(
            self.mark,
            // mutant: restore_shuts_out
            Some((_, State::Claimed | State::Filling | State::Checking(_) | State::StandingBy))
        )
    }

    /// Whether the shard stands by, or is being filled to do so.
    pub fn follows(&self) -> bool {
        self.is_under_way() && self.notes.origin.is_some_and(|origin| origin.follows)
    }

    /// Whether any chunk of a round may be among the shard's rows.
    pub fn has_round(&self) -> bool {
        self.notes.standby.is_some_and(|it| it.round.is_some())
    }

    pub fn summary(&self) -> Option<Restoring> {
        let standby = self.notes.standby.map(|it| Restoring::StandbyAsOf(it.applied.time));
        self.is_under_way().then(|| standby.unwrap_or(Restoring::Filling))
    }

    /// Whether clients' requests are to be refused.
    #[inline]
    pub fn shuts_shard(&self, now: Instant) -> bool {
        self.is_under_way() || now < self.drains_until || self.needs_claim && self.mark.is_none()
    }

    /// Carries out one stage of a restore. A stage that cannot run yet gets no answer, and is sent again.
    pub fn handle(
        &mut self,
        caller: Caller,
        backup: u64,
        phase: RestorePhase,
        target: RestoreTarget,
        ctx: &mut Context,
    ) {
        let state = self.mark.clone().filter(|(id, _)| *id == backup).map(|(_, state)| state);
        // A recovery may have taken back entries that this shard has acknowledged.
        let lacks_entries = match &phase {
            RestorePhase::FillAfter { source, after, .. } => !self.notes.has(*source, *after),
            RestorePhase::FinishAfter { filled, .. } => {
                !filled.iter().all(|&(source, count)| self.notes.has(source, count))
            }
            _ => false,
        };
        let (phase, filled) = match phase {
            RestorePhase::FillFrom { source, through, entries }
            | RestorePhase::FillAfter { source, through, entries, .. } => {
                (RestorePhase::Fill(entries), Some((source, through)))
            }
            RestorePhase::FinishAfter { keys, retention_cutoff, .. } => {
                (RestorePhase::Finish { keys, retention_cutoff }, None)
            }
            phase => (phase, None),
        };
        let report = match (phase, state) {
            (RestorePhase::Standby(order), Some(State::StandingBy)) => {
                return self.obey(caller, backup, order, target, ctx);
            }
            (RestorePhase::Report | RestorePhase::Standby(_), _) => {
                return self.report(caller, ctx.outbox);
            }
            (RestorePhase::Recall, _) => {
                let chosen = self.provenance.chosen_default.clone();
                let provenance =
                    ControlResponse::Provenance(self.provenance.clone().into(), chosen);
                return ctx.outbox.send_confirmed(self.logged_in, caller.reply(provenance));
            }
            (RestorePhase::Settings { .. }, _) => unreachable!("it goes to `admit_settings`"),
            (RestorePhase::FillFrom { .. } | RestorePhase::FillAfter { .. }, _) => {
                unreachable!("it has become a Fill")
            }
            (RestorePhase::FinishAfter { .. }, _) => unreachable!("it has become a Finish"),
            (_, Some(State::Finished | State::StandingBy)) => ControlResponse::Restored,
            _ if lacks_entries => return self.report(caller, ctx.outbox),
            (RestorePhase::Inspect | RestorePhase::Claim | RestorePhase::Begin(_), Some(_)) => {
                ControlResponse::Done
            }
            (RestorePhase::Inspect, None) => return self.inspect(caller, None, ctx),
            (RestorePhase::Claim, None) => return self.inspect(caller, Some((backup, None)), ctx),
            (RestorePhase::Begin(origin), None) => {
                return self.inspect(caller, Some((backup, Some(origin))), ctx);
            }
            (RestorePhase::Cancel, Some(State::Claimed)) => self.log_mark(None, ctx.outbox),
            (RestorePhase::Cancel, _) | (_, None) => ControlResponse::Occupied,
            (RestorePhase::Fill(_), _) if ctx.disk_is_full => ControlResponse::Full,
            (RestorePhase::Fill(entries), _) if logged_bytes(&entries) > MAX_CHANGE_BYTES => {
                ControlResponse::Full
            }
            (RestorePhase::Fill(_), _) if target.batch_is_full => return,
            (RestorePhase::Fill(entries), _) => {
                let at = target.clock.issue();
                ctx.txn_records.note_commit(at);
                entries.into_iter().for_each(|entry| write_entry(entry, at, ctx.outbox));
                self.filled_in = ctx.outbox.open_batch();
                if let Some((source, through)) = filled {
                    let known = self.notes.filled.entry(source).or_default();
                    *known = through.max(*known);
                }
                self.log_mark(Some((backup, State::Filling)), ctx.outbox)
            }
            (finish @ RestorePhase::Finish { .. }, _)
                if self.filled_in > ctx.cache.stored() || !ctx.has_stored_inherited() =>
            {
                self.early_finish = Some((caller, ControlRequest::Restore(backup, finish), false));
                return;
            }
            (RestorePhase::Finish { keys, retention_cutoff }, Some(State::Checking(check)))
                if check.next_range().is_none() =>
            {
                // mutant: unchecked_restore
                if !check.has_passed(keys) {
                    return ctx.outbox.send(caller.reply(ControlResponse::Invalid));
                }
                // The entries went past the cache, so it starts afresh.
                if !ctx.cache.restart(keys) {
                    return;
                }
                target.receipt_gc.raise(retention_cutoff, ctx.outbox);
                let origin = self.notes.origin.filter(|origin| origin.follows);
                self.notes.filled.clear();
                self.notes.standby =
                    origin.map(|it| StandbyState { applied: it.mark, ..StandbyState::default() });
                let next = if origin.is_some() { State::StandingBy } else { State::Finished };
                self.log_mark(Some((backup, next)), ctx.outbox)
            }
            (finish @ RestorePhase::Finish { .. }, Some(state)) => {
                if !matches!(state, State::Checking(_)) {
                    // A load that is in flight was for rows that have changed since.
                    if self.is_loading {
                        return;
                    }
                    let checking = State::Checking(Check::new().into());
                    self.log_mark(Some((backup, checking)), ctx.outbox);
                }
                self.load_for_check(ctx.outbox);
                // A long check outlasts any request, so one that is sent again is told of the progress.
                if self.finish.take().is_none() || !std::mem::take(&mut self.has_progressed) {
                    self.finish = Some((caller, ControlRequest::Restore(backup, finish)));
                    return;
                }
                ControlResponse::Checking
            }
        };
        ctx.outbox.send_after(ctx.outbox.open_batch(), caller.reply(report));
    }

    /// Answers an order about settings, or else returns the request that it stands for.
    pub fn admit_settings(
        &mut self,
        caller: Caller,
        backup: u64,
        epoch: u64,
        order: SettingsOrder,
        outbox: &mut Outbox,
    ) -> Option<ControlRequest> {
        if let (SettingsOrder::Follow(_), Some(state)) = (&order, &mut self.notes.standby)
            && self.mark == Some((backup, State::StandingBy))
        {
            (state.epoch, state.cycles) = (epoch, 0).max((state.epoch, state.cycles));
        }
        // mutant: standby_fences_settings
        if !self.account().obeys(backup, epoch) {
            self.report(caller, outbox);
            return None;
        }
        match order {
            SettingsOrder::Follow(began) => {
                self.provenance.backup_began = began.max(self.provenance.backup_began)
            }
            SettingsOrder::Users(users) => self.provenance.users = users,
            SettingsOrder::ChosenDefault(rules) => self.provenance.chosen_default = rules,
            SettingsOrder::Retain(period) => return Some(ControlRequest::Retain(Some(period))),
            SettingsOrder::KeepHistory(seconds) => {
                return Some(ControlRequest::History(ShardQuery::Configure(seconds)));
            }
        }
        self.log(outbox);
        self.report(caller, outbox);
        None
    }

    /// Carries out an order to a standby, as far as it can be just now.
    fn obey(
        &mut self,
        caller: Caller,
        backup: u64,
        order: StandbyOrder,
        target: RestoreTarget,
        ctx: &mut Context,
    ) {
        let (mut state, mut next) = (self.standby(), State::StandingBy);
        match order {
            _ if self.replayer.is_stuck => {
                return ctx.outbox.send(caller.reply(ControlResponse::Invalid));
            }
            StandbyOrder::Fence { epoch, cycles } => {
                (state.epoch, state.cycles) = (epoch, cycles).max((state.epoch, state.cycles));
            }
            StandbyOrder::Stage(chunk)
                if ctx.disk_is_full || codec::encoded_size(&chunk) > MAX_CHANGE_BYTES =>
            {
                return ctx.outbox.send(caller.reply(ControlResponse::Full));
            }
            StandbyOrder::Stage(_) if target.batch_is_full => return,
            StandbyOrder::Stage(chunk) => self.replayer.stage(&chunk, &mut state, ctx.outbox),
            StandbyOrder::Apply(to) => {
                if let Some(round) = state.round.as_mut().filter(|it| it.is_whole && it.to == to) {
                    round.next.get_or_insert((0, 0));
                }
            }
            StandbyOrder::Open(at) => {
                // Receipts have gone past the cache, so the engine must have them all.
                let has_receipts =
                    // mutant: standby_awaits_receipts
                    self.replayer.applied_in <= ctx.cache.stored() && ctx.has_stored_inherited();
                if (state.epoch, state.applied) == (PROMOTION, at)
                    && state.round.is_none_or(|round| round.next.is_none())
                    && has_receipts
                    && ctx.cache.forget_receipts()
                {
                    standby::discard(&mut state, ctx.outbox);
                    next = State::Finished;
                }
            }
        }
        if self.notes.standby.replace(state) != Some(state) || next == State::Finished {
            self.log_mark(Some((backup, next)), ctx.outbox);
        }
        self.report(caller, ctx.outbox);
    }

    fn account(&self) -> RestoreReport {
        let id = self.mark.as_ref().map(|(id, _)| *id);
        RestoreReport { id, is_shut: self.is_under_way(), notes: self.notes.clone() }
    }

    fn report(&self, caller: Caller, outbox: &mut Outbox) {
        let reply = caller.reply(ControlResponse::Restoring(self.account().into()));
        outbox.send_confirmed(self.logged_in, reply);
    }

    fn standby(&self) -> StandbyState {
        self.notes.standby.expect("the shard stands by")
    }

    /// When [`Restoration::tick`] is next needed.
    #[inline]
    pub fn deadline(&self) -> Option<Instant> {
        let finish = self.early_finish.as_ref().filter(|it| it.2).map(|_| Instant(0));
        finish.or_else(|| self.replayer.deadline(self.notes.standby.as_ref()?))
    }

    /// The engine has more of the log.
    pub fn note_stored(&mut self) {
        self.early_finish.iter_mut().for_each(|it| it.2 = true);
    }

    /// The `Finish` that is to be tried again, in place of a [tick](Restoration::tick).
    pub fn take_early_finish(&mut self) -> Option<(Caller, ControlRequest)> {
        self.early_finish.take_if(|it| it.2).map(|(caller, finish, _)| (caller, finish))
    }

    /// Applies some more of a standby's round.
    pub fn tick(&mut self, target: RestoreTarget, ctx: &mut Context) {
        let mut state = self.standby();
        self.replayer.advance(&mut state, target, ctx);
        if self.notes.standby.replace(state) != Some(state) {
            self.log(ctx.outbox);
        }
    }

    /// Takes the rows for a [`LoadFor::StagedChunk`].
    pub fn chunk_loaded(&mut self, rows: &[Row]) -> Result<(), Malformed> {
        self.replayer.chunk_loaded(rows, &self.standby())
    }

    /// A key has been loaded for a standby's round.
    pub fn note_key_loaded(&mut self) {
        self.replayer.note_loaded();
    }

    fn load_for_check(&mut self, outbox: &mut Outbox) {
        if let Some((_, State::Checking(check))) = &self.mark
            && let Some(range) = check.next_range()
            && !std::mem::replace(&mut self.is_loading, true)
        {
            let query = Query::Range(Box::new(range));
            outbox.send(Effect::Load { load: LoadId(LoadFor::RestoreCheck), query });
        }
    }

    /// Takes the rows for a [`LoadFor::RestoreCheck`]. After the last, it returns the `Finish` that waits.
    pub fn checked(
        &mut self,
        rows: &[Row],
        batch_is_full: bool,
        outbox: &mut Outbox,
    ) -> Result<Option<(Caller, ControlRequest)>, Malformed> {
        self.is_loading = false;
        let Some((backup, State::Checking(check))) = self.mark.clone() else { return Ok(None) };
        let Some(check) = check.after(rows)? else {
            // A later `Finish` reads this page again, and fails in the same way.
            if let Some((caller, _)) = self.finish.take() {
                outbox.send(caller.reply(ControlResponse::Invalid));
            }
            return Ok(None);
        };
        self.mark = Some((backup, State::Checking(check.into())));
        if !batch_is_full {
            self.log(outbox);
        }
        self.has_progressed = true;
        self.load_for_check(outbox);
        Ok(self.finish.take_if(|_| !self.is_loading))
    }

    fn inspect(&mut self, caller: Caller, claim: Option<(u64, Option<Origin>)>, ctx: &mut Context) {
        if self.is_plainly_occupied(ctx.cache) {
            ctx.outbox.send(caller.reply(ControlResponse::Occupied));
        } else if self.inspection.is_none() {
            let (batch, prefix) = (ctx.outbox.open_batch(), Space::Receipts.prefix());
            self.inspection = Some(Inspection { caller, claim, batch });
            let range = Range { from: prefix.clone(), prefix, until: None, limit: 1, heads: true };
            let query = Query::Range(Box::new(range));
            ctx.outbox.send(Effect::Load { load: LoadId(LoadFor::RestoreInspection), query });
        }
    }

    /// Takes the rows for a [`LoadFor::RestoreInspection`]. `is_idle` says whether the shard has no
    /// other request under way.
    pub fn inspected(
        &mut self,
        receipts: &[Row],
        is_idle: bool,
        pins: &mut Pins,
        now: Instant,
        ctx: &mut Context,
    ) {
        let Inspection { caller, claim, batch } =
            self.inspection.take().expect("an inspection asked for them");
        if !receipts.is_empty() || self.is_plainly_occupied(ctx.cache) {
            return ctx.outbox.send(caller.reply(ControlResponse::Occupied));
        }
        // Only a claim has to be sure that the shard stays empty.
        if let Some((backup, origin)) = claim {
            pins.release_all(ctx);
            // A later batch may hold a receipt that the engine's answer missed.
            if !is_idle || batch != ctx.outbox.open_batch() {
                self.drains_until = now + DRAIN_TIME;
                return;
            }
            (self.filled_in, self.drains_until) = (batch, now);
            self.notes = RestoreNotes { origin, ..RestoreNotes::default() };
            self.provenance = Provenance::default();
            self.log_mark(Some((backup, State::Claimed)), ctx.outbox);
        }
        ctx.outbox.send_after(batch, caller.reply(ControlResponse::Done));
    }

    fn is_plainly_occupied(&self, cache: &Cache) -> bool {
        self.is_under_way() || cache.key_count > 0 || cache.has_receipts()
    }

    fn log_mark(&mut self, mark: Option<(u64, State)>, outbox: &mut Outbox) -> ControlResponse {
        if mark.is_none() {
            (self.notes, self.provenance) = Default::default();
        }
        self.mark = mark;
        self.log(outbox);
        ControlResponse::Done
    }

    fn log(&mut self, outbox: &mut Outbox) {
        let (row, Restoration { mark, notes, provenance, .. }) = (row_keys::RESTORATION, &*self);
        match (*notes == RestoreNotes::default(), *provenance == Provenance::default()) {
            (true, true) => outbox.put(row, mark),
            (false, true) => outbox.put(row, &(mark, notes)),
            (_, false) => outbox.put(row, &(mark, notes, provenance, &provenance.chosen_default)),
        }
        self.logged_in = outbox.open_batch();
    }
}

/// At least what these entries would log: each has a head, and perhaps a string and an expiry.
fn logged_bytes(entries: &[Entry]) -> usize {
    let rows = |entry: &Entry| 3 * row_keys::row_overhead(&entry.name) + MAX_HEAD_BYTES;
    codec::encoded_size(entries) + entries.iter().map(rows).sum::<usize>()
}
