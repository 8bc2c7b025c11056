//! The parent's side of a split: beginning the copy, choosing the moment, and the cut.

use std::ops::Range;

use tallyport_model::{
    Address, Clock, Endpoint, GroupId, HashSet, Instant, Slot, SlotRange,
    codec::Malformed,
    coverage,
    event::Event,
    rows::{Change, Row},
    split::{Message, Progress, Session, SplitReport, Stage},
};

use super::{
    Ownership, SplitOrder,
    copy::Transfer,
    rows::{self, Walk},
    send,
};
use crate::{
    Effect, Leader,
    context::context,
    ids::{LoadFor, LoadId, SplitLoad},
    limits::parent::{FIRST_CLOSING, FRESHNESS, MAX_CARRIED_BYTES, MAX_DOUBLINGS, SWEEP_ROWS},
    outbox::Outbox,
    row_keys,
    txn::context::txn_context,
};

impl Leader {
    /// Tells the other parts of a new leader of the splits that its predecessors have logged.
    pub(crate) fn inherit_ownership(&mut self, clock: &mut Clock) {
        let ownership = &self.splitter.ownership;
        self.history.born_at = ownership.born.map(|(_, at)| at);
        let cut_at = ownership.latest_cut();
        clock.observe(cut_at);
        self.cache.census.note_split(cut_at);
        self.pins.end = ownership.end();
    }

    /// Tells a new leader who it is, and which splits the shard map has asked of its shard.
    pub fn begin_splits(&mut self, group: GroupId, orders: &[SplitOrder]) {
        self.splitter.group = Some(group);
        self.order_splits(orders);
        let doubted = self.splitter.orders.iter().filter(|it| it.is_done || it.was_rebuilt);
        self.splitter.doubted = doubted.map(|it| it.child).collect();
    }

    /// Tells it the Raft term in which it leads, before it is given any message.
    pub fn set_term(&mut self, term: u64) {
        self.splitter.term = term;
    }

    /// Takes the splits that a later map asks for.
    pub fn order_splits(&mut self, orders: &[SplitOrder]) {
        self.stir();
        let splitter = &mut self.splitter;
        let is_uncut = |it: &&SplitOrder| !splitter.ownership.has_given_away(it.at);
        splitter.orders = orders.iter().filter(is_uncut).copied().collect();
    }

    /// How many shards there were after the last committed split in which this one took part.
    pub fn shards(&self) -> u16 {
        match self.outbox.has_committed(self.splitter.cut_in) {
            true => self.splitter.ownership.shards(),
            false => self.splitter.shards_before_cut,
        }
    }

    /// Whether it is getting on with a copy, which a successor would have to begin again.
    pub fn is_copying(&self, now: Instant) -> bool {
        self.splitter.transfer.as_ref().is_some_and(|transfer| {
            transfer.is_moving(FRESHNESS, now)
                && (!transfer.has_read_all() || self.split_obstacle(now).is_none())
        })
    }

    pub(crate) fn split_report(&self, now: Instant) -> SplitReport {
        let stage = || match !self.splitter.doubted.is_empty() {
            true => Stage::InDoubt,
            false if self.splitter.has_frozen_rows() && self.splitter.transfer.is_some() => {
                Stage::Copying
            }
            false => self.split_obstacle(now).unwrap_or(Stage::AwaitingTransactions),
        };
        let owned = self.range.first..self.owned_end();
        SplitReport {
            shards: self.shards(),
            load_median: self.splitter.load_sample.median(owned),
            stage: (!self.splitter.orders.is_empty() || self.splitter.owed.is_some()).then(stage),
        }
    }

    /// The slots that it has not given away.
    pub(crate) fn owned_range(&self) -> SlotRange {
        SlotRange { last: Slot(self.owned_end().0 - 1), ..self.range }
    }

    fn owned_end(&self) -> Slot {
        self.splitter.ownership.end().unwrap_or(Slot(self.range.last.0 + 1))
    }

    pub(crate) fn receive_split(&mut self, from: Address, message: Message, clock: &mut Clock) {
        let Endpoint::Group(sender) = from.endpoint else { return };
        let splitter = &mut self.splitter;
        let is_next = splitter.orders.first().is_some_and(|order| order.child == sender);
        let is_last = splitter.ownership.children.last().is_some_and(|it| it.0 == sender);
        match message {
            Message::Chunk(..)
            | Message::Handover(_)
            | Message::Offer(_)
            | Message::OnlySettings(..)
            | Message::Ask => self.outbox.send(send(from, Message::Serving)),
            Message::Progress(progress) if is_next => self.note_progress(from, progress, clock),
            Message::Progress(progress) if is_last && splitter.owed.is_some() => {
                self.note_progress_after_cut(from, progress, clock);
            }
            Message::Progress(_) => {
                if splitter.ownership.children.iter().any(|it| it.0 == sender) {
                    self.say_nothing_is_left(from, clock);
                }
            }
            Message::Refused(session) if is_last => self.note_refusal(from, session, clock.now()),
            Message::Serving if is_last => self.note_serving(),
            Message::Serving if is_next => {
                coverage::reached("split: a parent finds that it has lost its cut");
                splitter.doubted.retain(|&it| it != sender);
                splitter.doubted.push(sender);
                if self.begin_next_split(from, clock.now()) {
                    self.splitter.transfer.iter_mut().for_each(|it| it.note_needless(clock.now()));
                }
            }
            Message::Serving | Message::Refused(_) => {}
        }
    }

    /// Returns whether the next split has a transfer, which it cannot while the last is owed its handover.
    fn begin_next_split(&mut self, child: Address, now: Instant) -> bool {
        let is_free = self.splitter.owed.is_none();
        if is_free {
            self.begin_transfer(self.splitter.orders[0].at..self.owned_end(), child, now);
        }
        is_free
    }

    pub(super) fn begin_transfer(&mut self, slots: Range<Slot>, child: Address, now: Instant) {
        let splitter = &mut self.splitter;
        if splitter.transfer.is_none() {
            splitter.sessions += 1;
            let mark = if splitter.has_frozen_rows() { Session::AFTER_CUT } else { 0 };
            let session = Session { term: splitter.term, count: splitter.sessions + mark };
            let has_round = self.restoration.has_round();
            splitter.transfer =
                Some(Transfer::begin(session, slots, has_round, child, now, context!(self)));
        }
    }

    pub(super) fn give_up_transfer(&mut self) {
        if let Some(mut transfer) = self.splitter.transfer.take() {
            coverage::reached("split: a copy is given up");
            transfer.count.close(context!(self));
            self.cache.tally = None;
        }
    }

    fn note_progress(&mut self, from: Address, progress: Progress, clock: &mut Clock) {
        if !self.begin_next_split(from, clock.now()) {
            return;
        }
        let (order, splitter) = (self.splitter.orders[0], &mut self.splitter);
        let Some(transfer) = &mut splitter.transfer else { return };
        // The child does not serve, and can no longer take the handover of an earlier session.
        if transfer.acknowledge(from, progress, clock.now()) && !order.is_done {
            splitter.doubted.retain(|&it| it != order.child);
        }
        self.advance_transfer(clock);
    }

    /// The child that this shard must hear from, although it says nothing by itself once it serves.
    fn child_to_ask(&self) -> Option<GroupId> {
        let splitter = &self.splitter;
        let owed = splitter.owed.as_ref().and(splitter.ownership.children.last()).map(|it| it.0);
        owed.or(splitter.orders.first().filter(|_| !splitter.doubted.is_empty()).map(|it| it.child))
    }

    pub(crate) fn split_deadline(&self) -> Option<Instant> {
        let splitter = &self.splitter;
        let sweeps = splitter.ownership.sweep_from.is_some() && !splitter.is_sweeping;
        let dues = [
            splitter.transfer.as_ref().map(|it| it.next_poll),
            sweeps.then_some(splitter.next_sweep),
            self.child_to_ask().map(|_| splitter.next_question),
        ];
        dues.into_iter().flatten().min()
    }

    pub(crate) fn tick_split(&mut self, clock: &mut Clock) {
        let now = clock.now();
        if self.split_deadline().is_none_or(|due| due > now) {
            return;
        }
        self.advance_transfer(clock);
        if let Some(child) = self.child_to_ask().filter(|_| self.splitter.next_question <= now) {
            self.splitter.next_question = now + self.tuning.resend;
            self.outbox.send(Effect::AskChild(child));
        }
        let splitter = &mut self.splitter;
        if let Some(walk) =
            splitter.sweep().filter(|_| !splitter.is_sweeping && splitter.next_sweep <= now)
        {
            splitter.next_sweep = now + self.tuning.sweep;
            if self.cache.stored() >= splitter.cut_in.max(self.outbox.inherited())
                && !self.full_disk_allowance.is_reclaiming
            {
                splitter.is_sweeping = true;
                let load = LoadId(LoadFor::Split(SplitLoad::Sweep(splitter.ownership.shards())));
                self.outbox
                    .ready
                    .extend(walk.next_page().map(|query| Effect::Load { load, query }));
            }
        }
    }

    pub(crate) fn split_loaded(
        &mut self,
        load: SplitLoad,
        page: &[Row],
        clock: &mut Clock,
    ) -> Result<(), Malformed> {
        if let SplitLoad::Sweep(shards) = load {
            self.splitter.is_sweeping = false;
            // A later cut has begun the sweep again.
            if shards == self.splitter.ownership.shards() && !self.batch_is_full() {
                self.sweep_page(page);
            }
        } else if let Some(transfer) =
            self.splitter.transfer.as_mut().filter(|it| it.is_named_by(load))
        {
            transfer.loaded(page, clock.now(), context!(self))?;
            self.advance_transfer(clock);
        }
        Ok(())
    }

    fn sweep_page(&mut self, page: &[Row]) {
        let Some(mut walk) = self.splitter.sweep() else { return };
        walk.advance(page);
        self.delete_given_away(page);
        self.splitter.ownership.sweep_from = walk.position();
        self.outbox.put(row_keys::OWNERSHIP, &self.splitter.ownership);
    }

    /// Deletes those of these rows that are a child's. No request can name them, so the cache is not told.
    pub(crate) fn delete_given_away(&mut self, page: &[Row]) {
        let ownership = &self.splitter.ownership;
        for row in page.iter().filter(|_| ownership.sweep_from.is_some()) {
            if rows::slot_of(&row.name).is_some_and(|slot| ownership.has_given_away(slot)) {
                self.outbox.log(Change::Delete { row: &row.name });
            }
        }
    }

    pub(super) fn advance_transfer(&mut self, clock: &mut Clock) {
        let (now, ctx) = (clock.now(), context!(self));
        if self.splitter.transfer.as_ref().is_some_and(|it| it.has_failed(now, ctx)) {
            return self.give_up_transfer();
        }
        let Some(transfer) = &mut self.splitter.transfer else { return };
        transfer.poll(now, ctx);
        let slots = transfer.slots.clone();
        if self.splitter.has_frozen_rows() {
            return self.renew_handover(now);
        }
        if self.split_obstacle(now).is_some() || self.batch_is_full() {
            return;
        }
        // The cut's entry would be too large. Those records go as soon as their participants have answered.
        // mutant: cut_bounds_late_writes
        if !self.txn_records.has_few_late_writes(MAX_CARRIED_BYTES) {
            return;
        }
        let mut ledger = Outbox::default();
        if self.intents.can_divide_at(slots.start, &self.cache) {
            self.intents.copy_from(slots.start, &self.cache, &mut ledger, MAX_CARRIED_BYTES);
            if ledger.size() <= MAX_CARRIED_BYTES {
                return self.cut(slots, ledger, clock);
            }
        }
        let closing = &mut self.splitter.closing;
        // Refusing new intents cannot end one whose anchor does not answer.
        if closing.next_try <= now
            && !self.intents.is_stuck_across(slots.start, &self.cache, now, &self.tuning)
        {
            coverage::reached("split: a cut waits for an intent on both halves");
            let length = FIRST_CLOSING * (1 << closing.tries.min(MAX_DOUBLINGS));
            (closing.until, closing.next_try) = (now + length, now + 5 * length);
            closing.tries += 1;
        }
    }

    /// Why there can be no cut now, whatever intents are open.
    fn split_obstacle(&self, now: Instant) -> Option<Stage> {
        let splitter = &self.splitter;
        let Some((transfer, order)) = splitter.transfer.as_ref().zip(splitter.orders.first())
        else {
            return Some(Stage::AwaitingReplicas);
        };
        // A shard in doubt serves no backup and no restore, so neither could end.
        let is_in_use = splitter.doubted.is_empty()
            && (self.history.is_being_copied() || self.restoration.shuts_shard(now));
        if transfer.is_needless {
            (!transfer.count.is_done()).then_some(Stage::Copying)
        } else if is_in_use {
            Some(Stage::AwaitingBackup)
        } else if !transfer.has_read_all() || !transfer.is_close_behind() {
            Some(Stage::Copying)
        } else if !transfer.is_replicated(now, FRESHNESS) {
            Some(Stage::AwaitingReplicas)
        } else {
            (!order.may_cut).then_some(Stage::AwaitingTurn)
        }
    }

    /// Gives the slots away, in the open batch. `ledger` has the rows of the intents that go with them.
    fn cut(&mut self, slots: Range<Slot>, mut ledger: Outbox, clock: &mut Clock) {
        coverage::reached("split: a shard is cut");
        let SplitOrder { child, at, .. } = self.splitter.orders.remove(0);
        self.splitter.shards_before_cut = self.shards();
        self.splitter.cut_in = self.outbox.open_batch();
        self.end_parked_requests(clock);

        // Every read and every commit of those slots so far is below this timestamp.
        let cut_at = clock.issue();
        let transfer = self.splitter.transfer.take().expect("a cut ends a transfer");
        let keys = transfer.count.keys(&self.cache).expect("the keys are counted first");
        let ownership = Ownership { born: Some((child, cut_at)), ..Ownership::default() };
        ledger.put(row_keys::OWNERSHIP, &ownership);
        self.txn_records.write_child_ledger(at, cut_at, keys, &mut ledger);
        // mutant: split_carries_history
        self.history.write_child_ledger(cut_at, &mut ledger);
        let lossy_cut = self.splitter.latest_lossy_cut();
        self.splitter.lossy_cut = Some(lossy_cut);
        ledger.put(row_keys::LOSSY_CUT, &lossy_cut);
        self.outbox.put(row_keys::LOSSY_CUT, &lossy_cut);
        if transfer.is_needless {
            self.delete_rows(slots);
        } else {
            // mutant: split_keeps_rows
            self.freeze_rows(slots);
            let to = transfer.child;
            let handover = transfer.finish(ledger.take_batch(), &self.outbox, &self.cache);
            self.owe(handover, to, clock.now());
        }

        // The parent forgets them in the same entry.
        let splitter = &mut self.splitter;
        self.intents.release_from(at, txn_context!(self));
        self.txn_records.readdress_copies(at, self.range.first);

        // mutant: split_divides_the_count
        self.cache.key_count = self.cache.key_count.saturating_sub(keys);
        self.cache.tally = None;
        self.cache.census.note_split(cut_at);
        self.pins.end = Some(at);
        splitter.ownership.children.push((child, at));
        splitter.ownership.cut_at = cut_at;
        splitter.doubted.retain(|&it| it != child);
        splitter.closing = Default::default();
        self.outbox.put(row_keys::OWNERSHIP, &splitter.ownership);
        self.outbox.log(Change::Delete { row: row_keys::TALLY });
        let parent = splitter.group.expect("it was given its orders");
        let event = Event::ShardSplit { parent, child, at: at.0, keys };
        self.outbox.send_after(splitter.cut_in, Effect::Event(event));
        self.wake_waiters(clock);
    }

    /// Whatever waits here was sent by the old division of the slots. Its coordinator tries again.
    fn end_parked_requests(&mut self, clock: &mut Clock) {
        // mutant: split_ends_reservations
        let mut callers: Vec<_> = self.reservations.drop_all().collect();
        let mut jobs: Vec<_> = self.jobs.iter().map(|(attempt, _)| *attempt).collect();
        jobs.sort_unstable();
        jobs.into_iter().for_each(|attempt| self.cancel(attempt, clock));
        callers.extend(self.readers.drop_all(txn_context!(self)));
        callers.extend(self.scans.drop_unpinned());
        callers.extend(self.history.drop_waiting_queries());
        callers.extend(self.pins.release_unfinished(context!(self)));
        let mut told = HashSet::default();
        callers
            .into_iter()
            .filter(|&caller| told.insert(caller))
            .for_each(|caller| self.tell_of_split(caller));
    }

    /// Adds a split's own row to the batch that is about to be taken.
    pub(crate) fn close_split_batch(&mut self) {
        if let Some(transfer) = &self.splitter.transfer {
            transfer.count.log_tally(context!(self));
        }
    }

    /// Gives a split the batch that has just been taken.
    pub(crate) fn follow_split_batch(&mut self, entry: &[u8]) {
        if let Some(transfer) = self.splitter.transfer.as_mut().filter(|it| !it.is_needless) {
            transfer.follow(self.outbox.open_batch().previous(), entry, &self.cache);
        }
    }

    pub(crate) fn split_view_opened(&mut self, view: u64) {
        if let Some(transfer) = &mut self.splitter.transfer {
            transfer.count.view_opened(view, context!(self));
        }
    }
}

impl super::Splitter {
    fn sweep(&self) -> Option<Walk> {
        Some(Walk::of_timed_rows(self.ownership.sweep_from.as_ref()?, SWEEP_ROWS.get()))
    }
}
