//! Making a pinned snapshot: a frozen view of the engine, and a patch that takes it back to the
//! pin's timestamp. Once made, neither grows, however long it is held and whatever is written.
//!
//! 1. **Open.** From now on no version is forgotten. Once the keys that were overdue have been
//!    deleted, the coordinator hears this leader's clock, which is then above those deletions.
//! 2. **Fix.** The clock rises to the pin's timestamp, so whatever prepares later commits above it.
//!    The intents that are already here may commit below it, so each must end first. Then the keys
//!    whose time had passed on any shard are deleted here too, and the pin includes those deletions.
//! 3. One more batch is stored. The engine now has every commit up to the timestamp, and the log
//!    has a read-timestamp bound that keeps every successor above it.
//! 4. The engine's view is frozen. It may also hold later commits, but all of those are still in
//!    memory, and undoing them gives the patch. Versions can be forgotten again.
//!
//! A write that cannot be undone would lose the pin, so a new one waits for a moment until step 4.
//!
//! A backup's pin is of this shard alone. It is opened and fixed at once, at this leader's clock.

use std::collections::BTreeMap;

use tallyport_model::{
    Address, Blob, Clock, HashSet, Instant, Slot, Timestamp, codec,
    control::{ControlResponse, Pin, PinId},
    coverage,
    protocol::Attempt,
    step::UnixMillis,
};

use crate::{
    Effect,
    context::{Caller, Context},
    ids::BatchId,
    keyspace::clocks::{self, Arrival},
    limits::backup_pin::{FIRST_LEASE, LEASE, MAX_PATCH_BYTES, MAX_PINS},
    mvcc::{
        cache::{BlockedRequest, Cache},
        census::ReadPoint,
        header::Value,
    },
    row_keys::{self, Space},
};

/// The pins that a leader holds or is making, by name.
#[derive(Default)]
pub struct Pins {
    held: BTreeMap<PinId, PinEntry>,
    views_opened: u64,
    /// The slot from which on the shard has given all away, though the engine may still have their rows.
    pub end: Option<Slot>,
    /// The last batch for which the load of a backup's page waits. No view closes before that load.
    pub loads_await: BatchId,
    /// The requests that wait for the pins that are being made. Each sweep wakes them.
    pub held_back: Vec<BlockedRequest>,
}

struct PinEntry {
    opened_at: Instant,
    /// The batch that was open then.
    opened_in: BatchId,
    /// The clock's reading then. Every commit that was applied earlier is at or below it.
    opened_clock: Timestamp,
    /// No key that expires before this may be in it.
    arrival: Arrival,
    expires_at: Instant,
    /// Who waits to hear this leader's clock, until the overdue keys have been deleted.
    opener: Option<Caller>,
    /// Its moment, and who waits to hear that it is ready.
    fixed: Option<(Pin, Caller)>,
    state: PinState,
}

/// The four stages of the module's description, and their result.
enum PinState {
    Open,
    Draining(Vec<Attempt>),
    Storing { batch: BatchId },
    Freezing { view: u64 },
    Ready(PinnedSnapshot),
}

/// The shard as it was at a pin's timestamp.
pub struct PinnedSnapshot {
    pub view: u64,
    /// Rows that the view may have wrong, with `None` for those that did not exist.
    pub patch: BTreeMap<Blob, Option<Blob>>,
    pub key_count: u64,
    pub retention_cutoff: UnixMillis,
    /// What [`Pins::end`] was. A snapshot from before a cut still has the child's keys.
    pub end: Option<Slot>,
}

impl Pins {
    pub fn len(&self) -> usize {
        self.held.len()
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn has_any_for_clients(&self) -> bool {
        self.held.keys().any(|id| !id.is_backup())
    }

    /// The pin's snapshot, if it is ready.
    pub fn frozen(&self, pin: Pin) -> Option<&PinnedSnapshot> {
        match self.held.get(&pin.id)? {
            PinEntry { state: PinState::Ready(frozen), fixed: Some((fixed, _)), .. }
                if *fixed == pin =>
            {
                Some(frozen)
            }
            _ => None,
        }
    }

    /// The pin with this name, if it has been given its timestamp.
    pub fn find(&self, id: PinId) -> Option<Pin> {
        self.held.get(&id)?.fixed.map(|(pin, _)| pin)
    }

    /// The intents for which this pin still waits.
    pub fn awaited(&self, id: PinId) -> &[Attempt] {
        match self.held.get(&id).map(|held| &held.state) {
            Some(PinState::Draining(intents)) => intents,
            _ => &[],
        }
    }

    /// Begins to keep versions for a pin, and returns whether there was room for it. If so,
    /// [`Pins::report_clock`] answers the caller, unless the pin is a backup's.
    pub fn open(&mut self, caller: Caller, id: PinId, clock: &Clock, ctx: &mut Context) -> bool {
        let alike = self.held.keys().filter(|other| other.is_backup() == id.is_backup());
        if alike.count() >= MAX_PINS && !self.held.contains_key(&id) {
            coverage::reached("a shard holds too many pins");
            ctx.outbox.send(caller.reply(ControlResponse::Full));
            return false;
        }
        let held = self.held.entry(id).or_insert(PinEntry {
            opened_at: clock.now(),
            opened_in: ctx.outbox.open_batch(),
            opened_clock: clock.reading(),
            arrival: Arrival::now(clock, ctx.outbox),
            expires_at: clock.now() + FIRST_LEASE,
            opener: None,
            fixed: None,
            state: PinState::Open,
        });
        held.opener = (!id.is_backup()).then_some(caller);
        self.hold_versions(ctx.cache);
        true
    }

    /// Whether any pin is waiting for overdue keys to be deleted.
    pub fn await_expiry(&self) -> bool {
        self.held.values().any(|held| held.opener.is_some())
    }

    /// Tells this leader's clock to those whose pins can have no overdue key, and hurries the
    /// deletions for the others. Every deletion that has begun must have ended, or wait for a lock.
    pub fn report_clock(&mut self, clock: &Clock, ctx: &mut Context) {
        for held in self.held.values_mut() {
            let Some(opener) = held.opener else { continue };
            let limit = match ctx.cache.expiry_index.may_have_rows() {
                // mutant: doubtful_key_unpinned
                true => held.arrival.limit(clock, ctx.outbox),
                false => Some(clock.wall_limit()),
            };
            let Some(opened_by) = limit else {
                ctx.outbox.expedite(held.opened_in);
                ctx.outbox.send(Effect::ReadClocks);
                continue;
            };
            if ctx.cache.expiry_index.has_reported_all(held.opened_in, opened_by) {
                held.opener = None;
                // A deposed leader's clock may be below its successor's commits.
                let expired = ctx.cache.census.expired_through(None).unwrap_or_default();
                let time = clocks::latest_passed(clock).max(clocks::if_credible(expired, clock));
                let reply = opener.reply(ControlResponse::Clock(clock.reading(), time));
                ctx.outbox.send_confirmed(BatchId::NONE, reply);
            } else {
                coverage::reached("a pin waits for overdue keys to be deleted");
                ctx.outbox.expedite(held.opened_in);
                ctx.cache.expiry_index.expedite(held.opened_in, opened_by, clock);
                if clock.wall_reached() < opened_by && !clock.is_disputed(opened_by) {
                    ctx.outbox.send(Effect::ReadClocks);
                }
            }
        }
    }

    /// Gives an open pin its timestamp, and makes it wait for the intents whose anchors it includes.
    /// Returns whether it did, in which case the leader must raise its clock and its read-timestamp bound to that timestamp.
    #[must_use]
    pub fn fix(
        &mut self,
        caller: Caller,
        pin: Pin,
        is_included: impl Fn(Slot) -> bool,
        ctx: &mut Context,
    ) -> bool {
        if self.frozen(pin).is_some() {
            ctx.outbox.send(caller.reply(ControlResponse::Done));
            return false;
        }
        // If it was another leader's clock that the coordinator heard, ours may have been higher.
        let Some(held) = self.held.get_mut(&pin.id).filter(|it| it.opened_clock <= pin.at) else {
            ctx.outbox.send(caller.reply(ControlResponse::Lost));
            return false;
        };
        let is_open = matches!(held.state, PinState::Open);
        if is_open || pin.id.is_backup() {
            held.fixed = Some((pin, caller));
        }
        if is_open {
            held.state =
                // mutant: pin_awaits_intents
                // mutant: partial_pin
                PinState::Draining(ctx.intents.await_each(|it| is_included(it.anchor)).collect());
        }
        is_open
    }

    /// Extends the lease of a pin that is ready.
    pub fn renew(&mut self, id: PinId, now: Instant) {
        let is_ready = |held: &&mut PinEntry| matches!(held.state, PinState::Ready(_));
        if let Some(held) = self.held.get_mut(&id).filter(is_ready) {
            held.expires_at = now + LEASE;
        }
    }

    /// Releases the pins whose leases have ended, and takes the others to their next stage.
    pub fn sweep(&mut self, now: Instant, ctx: &mut Context) {
        let lapsed = self.held.iter().filter(|(_, held)| held.expires_at <= now);
        for id in lapsed.map(|(id, _)| *id).collect::<Vec<_>>() {
            coverage::reached("a pin lapses");
            self.release(id, ctx);
        }
        for held in self.held.values_mut() {
            match &mut held.state {
                PinState::Draining(open) => open.retain(|attempt| ctx.intents.contains(attempt)),
                PinState::Storing { batch } if *batch <= ctx.cache.stored() => {
                    self.views_opened += 1;
                    let view = self.views_opened;
                    ctx.outbox.send(Effect::OpenView { view });
                    held.state = PinState::Freezing { view };
                }
                _ => {}
            }
        }
    }

    /// The pins that wait for no more intents, and have yet to be [stored](Pins::store).
    pub fn drained(&self) -> Vec<Pin> {
        let is_drained =
            |held: &&PinEntry| matches!(&held.state, PinState::Draining(open) if open.is_empty());
        self.held.values().filter(is_drained).filter_map(|held| Some(held.fixed?.0)).collect()
    }

    /// Takes a pin whose commits have all been applied to its third stage. It is lost if it would have an expiry
    /// without what came before it.
    pub fn store(&mut self, Pin { id, at, expired_through, .. }: Pin, ctx: &mut Context) {
        let held = self.held.get_mut(&id).expect("it is drained");
        if let Some(time) = expired_through {
            let (point, census) = (ReadPoint { at, expired_through }, &mut ctx.cache.census);
            // mutant: pin_follows_sightings
            if census.is_torn_at(point) || !census.take_in(point, None) {
                let (_, caller) = held.fixed.expect("it is drained");
                self.release(id, ctx);
                return ctx.outbox.send(caller.reply(ControlResponse::Lost));
            }
            census.note_seen(Some(time.saturating_add(1)), at);
        }
        let batch = ctx.outbox.open_batch();
        ctx.outbox.expedite(batch);
        held.state = PinState::Storing { batch };
    }

    /// Finishes the pin that asked for this view. `retention_cutoff` is that of the shard's receipts.
    pub fn view_opened(&mut self, opened: u64, retention_cutoff: UnixMillis, ctx: &mut Context) {
        let awaits =
            |held: &PinEntry| matches!(held.state, PinState::Freezing { view } if view == opened);
        let Some((&id, held)) = self.held.iter_mut().find(|(_, held)| awaits(held)) else {
            return;
        };
        let (pin, caller) = held.fixed.expect("only a fixed pin is frozen");
        let Some(frozen) = PinnedSnapshot::new(pin, opened, retention_cutoff, ctx.cache) else {
            self.release(id, ctx);
            return ctx.outbox.send(caller.reply(ControlResponse::Lost));
        };
        held.state = PinState::Ready(PinnedSnapshot { end: self.end, ..frozen });
        self.hold_versions(ctx.cache);
        ctx.outbox.send(caller.reply(ControlResponse::Done));
    }

    /// Forgets a pin, and closes its view.
    pub fn release(&mut self, id: PinId, ctx: &mut Context) {
        if let Some(PinState::Freezing { view } | PinState::Ready(PinnedSnapshot { view, .. })) =
            self.held.remove(&id).map(|held| held.state)
        {
            // mutant: view_outlasts_loads
            ctx.outbox.send_eventually(self.loads_await, Effect::CloseView { view });
        }
        self.hold_versions(ctx.cache);
    }

    /// Releases all but the clients' pins that are ready, and returns who was waiting for one.
    pub fn release_unfinished(&mut self, ctx: &mut Context) -> Vec<Address> {
        let (mut released, mut callers) = (Vec::new(), Vec::new());
        for (&id, held) in &self.held {
            if id.is_backup() || !matches!(held.state, PinState::Ready(_)) {
                released.push(id);
                callers.extend(held.opener.or(held.fixed.map(|it| it.1)).map(|caller| caller.from));
            }
        }
        released.into_iter().for_each(|id| self.release(id, ctx));
        callers
    }

    pub fn release_all(&mut self, ctx: &mut Context) {
        while let Some(&id) = self.held.keys().next() {
            self.release(id, ctx);
        }
    }

    /// Keeps the cache from forgetting any version that an unfinished pin may need.
    fn hold_versions(&self, cache: &mut Cache) {
        let unfinished = self.held.values().filter(|it| !matches!(it.state, PinState::Ready(_)));
        cache.held_since = unfinished.map(|held| (held.opened_at, held.opened_in)).min();
    }
}

impl PinnedSnapshot {
    /// Makes the patch by undoing every commit above `at`, unless the patch would be too large or
    /// the snapshot would have half of some keys that expire together.
    fn new(
        Pin { at, expired_through, .. }: Pin,
        view: u64,
        retention_cutoff: UnixMillis,
        cache: &Cache,
    ) -> Option<PinnedSnapshot> {
        let (mut patch, mut bytes, mut key_count) = (BTreeMap::new(), 0, cache.key_count);
        let point = ReadPoint { at, expired_through };
        if expired_through.is_some() && cache.census.is_torn_at(point) {
            coverage::reached("a pin falls between keys that expire together");
            return None;
        }
        let later = cache.recently_written().filter(|&id| cache[id].version > at);
        for id in later.collect::<HashSet<_>>() {
            coverage::reached("a pin undoes a later commit");
            let key = &cache[id];
            let (then, head) = (cache.rewind_to(id, point)?, key.row());
            bytes += then.logged_bytes(key);
            if bytes > MAX_PATCH_BYTES {
                return None;
            }
            let existed = then.value != Value::Missing;
            if key.space == Space::Data {
                let exists = key.value != Value::Missing;
                key_count = (key_count + u64::from(existed)).saturating_sub(exists.into());
            }
            let in_head = then.value.in_head(key.space);
            let row = existed.then(|| Blob::new(&codec::encode(&(at, &*in_head, then.meta))));
            patch.insert(Blob::new(&head), row);
            // A long string that is not in memory has not changed. Any other may have come or gone.
            // mutant: pin_patches_string
            if key.space == Space::Data && !matches!(then.value, Value::LongString { .. }) {
                let text = then.value.text().filter(|_| then.value.is_long_text(key.space));
                patch.insert(Blob::new(&row_keys::contents(&head)), text.cloned());
            }
            for (field, value) in then.fields.iter() {
                patch.insert(Blob::new(&row_keys::field(&head, field)), value.clone());
            }
        }
        Some(PinnedSnapshot { view, patch, key_count, retention_cutoff, end: None })
    }
}
