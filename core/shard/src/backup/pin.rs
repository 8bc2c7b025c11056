//! Making a pinned snapshot: a frozen view of the engine, and a patch that takes it back to the
//! pin's timestamp. Once made, neither grows, however long it is held and whatever is written.
//!
//! 1. **Open.** From now on no version is forgotten. The coordinator hears this leader's clock.
//! 2. **Fix.** The clock rises to the pin's timestamp, so whatever prepares later commits above it.
//!    The intents that are already here may commit below it, so each must end first.
//! 3. One more batch is stored. The engine now has every commit up to the timestamp, and the log
//!    has a ceiling that keeps every successor above it.
//! 4. The engine's view is frozen. It may also hold later commits, but all of those are still in
//!    memory, and undoing them gives the patch. Versions can be forgotten again.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Address, Blob, Clock, HashSet, Instant, Slot, Timestamp, codec,
    order::{Order, Pin, Report},
    probe,
    protocol::{Attempt, ToCoordinator},
    step::UnixMillis,
};

use crate::{
    Effect, Leader,
    mvcc::header::Value,
    row_keys::{self, Space},
};

/// Further pins are refused. Each keeps the engine from discarding what is overwritten.
const MAX_PINS: usize = 8;
/// A pin whose patch would be larger is lost, and its coordinator tries again.
const MAX_PATCH_BYTES: usize = 128 << 20;
/// How long a pin lasts before its first renewal, and after each.
const FIRST_LEASE: Duration = Duration::from_secs(4);
const LEASE: Duration = Duration::from_secs(10);

/// Whom to answer.
#[derive(Clone, Copy)]
pub struct Caller {
    pub from: Address,
    pub call: Attempt,
}

impl Caller {
    pub fn reply(self, report: Report) -> Effect {
        let message = ToCoordinator::Report { call: self.call, report: Box::new(report) };
        Effect::Reply { to: self.from, message }
    }
}

#[derive(Default)]
pub struct Pins {
    held: BTreeMap<Attempt, PinEntry>,
    views_opened: u64,
}

struct PinEntry {
    /// When it was opened, the batch that was open then, and the clock. Every commit that was
    /// applied earlier is at or below that clock.
    opened: (Instant, u64, Timestamp),
    expires_at: Instant,
    /// Its timestamp, and who waits to hear that it is ready.
    fixed: Option<(Timestamp, Caller)>,
    state: PinState,
}

enum PinState {
    Open,
    Draining(Vec<Attempt>),
    Storing { batch: u64 },
    Freezing { view: u64 },
    Ready(PinnedSnapshot),
}

/// The shard as it was at a pin's timestamp.
pub struct PinnedSnapshot {
    pub view: u64,
    /// Rows that the view may have wrong, with `None` for those that did not exist.
    pub patch: BTreeMap<Blob, Option<Blob>>,
    pub key_count: u64,
    pub horizon: UnixMillis,
}

impl Pins {
    pub fn len(&self) -> usize {
        self.held.len()
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn frozen(&self, pin: Pin) -> Option<&PinnedSnapshot> {
        match self.held.get(&pin.name)? {
            PinEntry { state: PinState::Ready(frozen), fixed: Some((at, _)), .. }
                if *at == pin.at =>
            {
                Some(frozen)
            }
            _ => None,
        }
    }
}

impl Leader {
    pub(crate) fn handle_control(&mut self, caller: Caller, order: Order, clock: &mut Clock) {
        match order {
            Order::Open(name) => self.open_pin(caller, name, clock),
            Order::Fix(pin) => self.fix_pin(caller, pin, |_| true, clock),
            Order::FixPartial { pin, shards, without } => {
                self.fix_pin(caller, pin, |anchor| !without.contains(&anchor.shard(shards)), clock);
            }
            Order::Renew(name) => {
                let ready = |held: &&mut PinEntry| matches!(held.state, PinState::Ready(_));
                if let Some(held) = self.pins.held.get_mut(&name).filter(ready) {
                    held.expires_at = clock.now() + LEASE;
                }
                self.outbox.send(caller.reply(Report::Done));
            }
            Order::Release(name) => {
                self.drop_pin(name);
                self.outbox.send(caller.reply(Report::Done));
            }
            Order::Read(pin, steps) => self.read_pinned(caller, pin, steps, usize::MAX),
            Order::ReadIfSmall(pin, steps) => {
                self.read_pinned(caller, pin, steps, self.tuning.bulky)
            }
            Order::Survey(pin, scope) => self.survey_pinned(caller, pin, scope),
            Order::Export(pin, bookmark) => self.export(caller, pin, bookmark),
            Order::Restore(backup, state) => self.restore(caller, backup, state, clock),
            Order::Retain(retention) => self.retain(caller, retention, clock),
        }
    }

    fn open_pin(&mut self, caller: Caller, name: Attempt, clock: &Clock) {
        if self.restoration.is_under_way() {
            return self.outbox.send(caller.reply(Report::Occupied));
        }
        if self.pins.len() >= MAX_PINS && !self.pins.held.contains_key(&name) {
            probe::reached("a shard holds too many pins");
            return self.outbox.send(caller.reply(Report::Full));
        }
        let opened = (clock.now(), self.outbox.open_batch(), clock.reading());
        let held = PinEntry {
            opened,
            expires_at: clock.now() + FIRST_LEASE,
            fixed: None,
            state: PinState::Open,
        };
        self.pins.held.entry(name).or_insert(held);
        self.hold_versions();
        // A deposed leader's clock may be below its successor's commits.
        self.outbox.send_confirmed(0, caller.reply(Report::Clock(clock.reading())));
    }

    /// `is_included` says whether the snapshot has the shard that owns a slot.
    fn fix_pin(
        &mut self,
        caller: Caller,
        pin: Pin,
        is_included: impl Fn(Slot) -> bool,
        clock: &mut Clock,
    ) {
        if self.pins.frozen(pin).is_some() {
            return self.outbox.send(caller.reply(Report::Done));
        }
        // If it was another leader's clock that the coordinator heard, ours may have been higher.
        let held = self.pins.held.get_mut(&pin.name).filter(|held| held.opened.2 <= pin.at);
        let Some(held) = held else { return self.outbox.send(caller.reply(Report::Lost)) };
        if let PinState::Open = held.state {
            clock.observe(pin.at);
            self.txn_records.cover(pin.at, &self.tuning, &mut self.outbox);
            held.fixed = Some((pin.at, caller));
            let awaited = self.intents.iter().filter(|(_, intent)| is_included(intent.anchor));
            held.state = PinState::Draining(awaited.map(|(&attempt, _)| attempt).collect());
            self.sweep_pins(clock.now());
        }
    }

    pub(crate) fn sweep_pins(&mut self, now: Instant) {
        let lapsed = self.pins.held.iter().filter(|(_, held)| held.expires_at <= now);
        for name in lapsed.map(|(name, _)| *name).collect::<Vec<_>>() {
            probe::reached("a pin lapses");
            self.drop_pin(name);
        }
        for held in self.pins.held.values_mut() {
            match &mut held.state {
                PinState::Draining(open) => {
                    open.retain(|attempt| self.intents.contains_key(attempt));
                    if open.is_empty() {
                        let batch = self.outbox.open_batch();
                        self.outbox.expedite(batch);
                        held.state = PinState::Storing { batch };
                    }
                }
                PinState::Storing { batch } if *batch <= self.cache.stored() => {
                    self.pins.views_opened += 1;
                    let view = self.pins.views_opened;
                    self.outbox.send(Effect::OpenView { view });
                    held.state = PinState::Freezing { view };
                }
                _ => {}
            }
        }
    }

    /// The answer to an [`Effect::OpenView`].
    pub fn view_opened(&mut self, opened: u64) {
        let awaits =
            |held: &PinEntry| matches!(held.state, PinState::Freezing { view } if view == opened);
        let Some((&name, held)) = self.pins.held.iter().find(|(_, held)| awaits(held)) else {
            return;
        };
        let (at, caller) = held.fixed.expect("only a fixed pin is frozen");
        let Some(frozen) = self.undo_above(at, opened) else {
            self.drop_pin(name);
            return self.outbox.send(caller.reply(Report::Lost));
        };
        self.pins.held.get_mut(&name).expect("it was just found").state = PinState::Ready(frozen);
        self.hold_versions();
        self.outbox.send(caller.reply(Report::Done));
    }

    fn undo_above(&self, at: Timestamp, view: u64) -> Option<PinnedSnapshot> {
        let (mut patch, mut bytes, mut key_count) = (BTreeMap::new(), 0, self.cache.key_count);
        let later = self.cache.recently_written().filter(|&id| self.cache[id].version > at);
        for id in later.collect::<HashSet<_>>() {
            probe::reached("a pin undoes a later commit");
            let key = &self.cache[id];
            let (then, head) = (self.cache.rewind(id, at)?, key.row());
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
            if key.space == Space::Data && !matches!(then.value, Value::LongText { .. }) {
                let text = then.value.text().filter(|_| then.value.is_long_text(key.space));
                patch.insert(Blob::new(&row_keys::contents(&head)), text.cloned());
            }
            for (field, value) in then.fields {
                patch.insert(Blob::new(&row_keys::field(&head, &field)), value);
            }
        }
        Some(PinnedSnapshot { view, patch, key_count, horizon: self.receipt_gc.horizon() })
    }

    fn drop_pin(&mut self, name: Attempt) {
        if let Some(PinState::Freezing { view } | PinState::Ready(PinnedSnapshot { view, .. })) =
            self.pins.held.remove(&name).map(|held| held.state)
        {
            self.outbox.send(Effect::CloseView { view });
        }
        self.hold_versions();
    }

    fn hold_versions(&mut self) {
        let unmade =
            self.pins.held.values().filter(|held| !matches!(held.state, PinState::Ready(_)));
        self.cache.held_since = unmade.map(|held| (held.opened.0, held.opened.1)).min();
    }
}
