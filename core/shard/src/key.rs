//! One key in memory: its newest value, and how to undo its recent commits.
//!
//! The engine keeps one version of a key. Older ones exist only here, as an undo log that a
//! snapshot walks backwards.

use std::{
    collections::{BTreeMap, VecDeque},
    num::NonZeroI64,
};

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob, Clock, Slot, Timestamp,
    codec::{self, Malformed},
    probe,
    rows::Change,
};

use crate::{
    claim::Claims,
    draft::Draft,
    layout::{self, RowName, Space},
    outbox::Outbox,
};

/// Roughly what a cached field costs besides its bytes, half-empty tree nodes included.
const FIELD_OVERHEAD: usize = 120;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    #[default]
    Missing,
    Text(Blob),
    Hash {
        fields: u64,
    },
}

impl Value {
    pub fn text(&self) -> Option<&Blob> {
        if let Value::Text(text) = self { Some(text) } else { None }
    }

    /// This hash, or this absence of one, with `change` more fields.
    pub fn grown(&self, change: i64) -> Value {
        let before = if let Value::Hash { fields } = self { *fields } else { 0 };
        match before.strict_add_signed(change) {
            0 => Value::Missing,
            fields => Value::Hash { fields },
        }
    }
}

/// What most keys lack, and a missing one always does. Their heads are stored without it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traits {
    /// Its fields are the members of a set.
    pub is_set: bool,
    /// In wall time, as milliseconds since 1970.
    pub expires: Option<NonZeroI64>,
}

impl Traits {
    #[inline]
    pub fn is_overdue(&self, clock: &Clock) -> bool {
        self.expires.is_some_and(|at| at.get() < clock.wall())
    }
}

pub fn decode_head(mut row: &[u8]) -> Result<(Timestamp, Value, Traits), Malformed> {
    let (version, value) = codec::take(&mut row)?;
    Ok((version, value, if row.is_empty() { Traits::default() } else { codec::decode(row)? }))
}

/// A part of a key that may have to be loaded.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Part {
    Head,
    Field(Blob),
    AllFields,
}

pub struct Key {
    pub name: Blob,
    pub space: Space,
    pub slot: Slot,
    loaded: bool,
    pub value: Value,
    pub traits: Traits,
    /// The newest commit, or for a missing key something no older than its deletion.
    pub version: Timestamp,
    fields: BTreeMap<Blob, Field>,
    /// Whether a field that is not in `fields` is known not to exist.
    complete: bool,
    history: VecDeque<Past>,
    /// Every commit after this one is in `history`.
    known_from: Timestamp,
    /// The last batch that changed this key. Until that is stored, the engine's copy is stale.
    pub written_in: u64,
    /// The batch that must commit before this key's state is revealed.
    pub certain_after: u64,
    pub claims: Claims,
    /// How many requests, intents and versions need this key to stay in memory.
    pub pins: u32,
    /// Its loads in flight, and the plans that need it and are waiting for any load.
    pub loads: u32,
    pub recently_used: bool,
    /// What the fields and the history hold.
    heap_bytes: usize,
}

struct Field {
    value: Option<Blob>,
    written_in: u64,
}

struct Past {
    at: Timestamp,
    /// The highest `at` up to here. Commits that commute may be applied out of order.
    highest: Timestamp,
    undo: Undo,
}

pub enum Undo {
    Text {
        was: Option<Blob>,
    },
    Field {
        name: Blob,
        was: Option<Blob>,
        growth: i8,
    },
    /// Subtracted and not restored, so that any subset of shared adds can be undone.
    Added {
        field: Option<Blob>,
        amount: i64,
    },
    Traits {
        was: Traits,
    },
}

impl Key {
    pub fn new(space: Space, name: Blob) -> Key {
        Key {
            slot: Slot::of(&name),
            name,
            space,
            loaded: false,
            value: Value::Missing,
            traits: Traits::default(),
            version: Timestamp(0),
            fields: BTreeMap::new(),
            complete: false,
            history: VecDeque::new(),
            known_from: Timestamp(0),
            written_in: 0,
            certain_after: 0,
            claims: Claims::default(),
            pins: 0,
            loads: 0,
            recently_used: false,
            heap_bytes: 0,
        }
    }

    pub fn row(&self) -> RowName {
        layout::head(self.space, self.slot, &self.name)
    }

    pub fn bytes(&self) -> usize {
        let index_entry = 2 * size_of::<Blob>();
        size_of::<Key>()
            + index_entry
            + self.name.heap_bytes()
            + weigh(self.value.text())
            + self.heap_bytes
    }

    pub fn has(&self, part: &Part) -> bool {
        match part {
            Part::Head => self.loaded,
            Part::Field(name) => self.complete || self.fields.contains_key(name),
            Part::AllFields => self.complete,
        }
    }

    /// The string or the field, if it exists and is loaded.
    pub fn get(&self, field: Option<&Blob>) -> Option<&Blob> {
        match field {
            None => self.value.text(),
            Some(name) => self.fields.get(name)?.value.as_ref(),
        }
    }

    pub fn fields(&self) -> impl Iterator<Item = (&Blob, &Blob)> {
        assert!(self.complete, "the fields of {:?} are not all loaded", self.name);
        self.fields.iter().filter_map(|(name, field)| Some((name, field.value.as_ref()?)))
    }

    pub fn has_history(&self) -> bool {
        !self.history.is_empty()
    }

    /// Takes a head from the engine or from another leader's log, with no history behind it.
    pub fn set_head(&mut self, version: Timestamp, value: Value, traits: Traits) {
        assert!(self.history.is_empty(), "a key that this leader has written is not loaded again");
        if !matches!(value, Value::Hash { .. }) {
            self.mark_complete();
        }
        (self.loaded, self.traits) = (true, traits);
        (self.value, self.version, self.known_from) = (value, version, version);
    }

    /// Whatever is already in memory is at least as new as what the engine returned.
    pub fn load_field(&mut self, name: Blob, value: Option<Blob>) {
        if !self.has(&Part::Field(name.clone())) {
            self.keep_field(name, value, 0);
        }
    }

    pub fn mark_complete(&mut self) {
        self.complete = true;
        self.drop_fields(|field| field.value.is_none());
    }

    /// Makes room inside a large hash that is too busy ever to leave the cache as a whole.
    pub fn shed_fields(&mut self, stored: u64) {
        // A complete hash forgets which fields it deleted, and the engine may still have them.
        let deletions_are_known = !self.complete || self.written_in <= stored;
        if self.loads == 0 && deletions_are_known && self.fields.len() > 1024 {
            self.complete = false;
            self.drop_fields(|field| field.written_in <= stored);
        }
    }

    /// The key as it was at `at`, unless that is too long ago.
    pub fn rewind(&self, at: Timestamp) -> Option<Draft> {
        let mut draft = (at >= self.known_from).then(|| Draft::of(self))?;
        for past in self.history.iter().rev().take_while(|past| past.highest > at) {
            if past.at > at {
                draft.undo(self, &past.undo);
            }
        }
        Some(draft)
    }

    /// Makes `draft` the newest version and logs its rows. `shared` tells the counters that were
    /// only added to. Returns how many entries the history gained.
    pub fn commit(
        &mut self,
        draft: Draft,
        at: Timestamp,
        shared: impl Fn(Option<&Blob>) -> bool,
        outbox: &mut Outbox,
    ) -> usize {
        let (row, history_before) = (self.row(), self.history.len());
        self.written_in = outbox.open_batch();
        self.version = self.version.max(at);

        if draft.razed {
            probe::reached("a vast hash is deleted whole");
            outbox.log(Change::DeleteAll { prefix: &layout::field(&row, &[]) });
            self.raze();
        }
        if draft.traits != self.traits {
            self.change_traits(draft.traits, at, &row, outbox);
        }
        // A key is never a string and a hash at once, in either direction of the undo log.
        let text = draft.value.text();
        if let (Some(was), None) = (self.value.text(), text) {
            self.remember(at, Undo::Text { was: Some(was.clone()) });
        }
        for (name, value) in draft.fields {
            let was = self.get(Some(&name)).cloned();
            let row = &layout::field(&row, &name);
            match (&was, &value) {
                (None, None) => continue,
                (_, None) => outbox.log(Change::Delete { row }),
                (None, Some(value)) => outbox.log(Change::Create { row, value }),
                (_, Some(value)) => outbox.log(Change::Put { row, value }),
            }
            let growth = i8::from(value.is_some()) - i8::from(was.is_some());
            let undo = match difference(was.as_ref(), value.as_ref(), shared(Some(&name))) {
                Some(amount) => Undo::Added { field: Some(name.clone()), amount },
                None => Undo::Field { name: name.clone(), was, growth },
            };
            self.remember(at, undo);
            self.keep_field(name, value, self.written_in);
        }
        if text.is_some() {
            let undo = match difference(self.value.text(), text, shared(None)) {
                Some(amount) => Undo::Added { field: None, amount },
                None => Undo::Text { was: self.value.text().cloned() },
            };
            self.remember(at, undo);
        }

        self.value = draft.value;
        match self.value {
            Value::Missing => outbox.log(Change::Delete { row: &row }),
            _ if self.traits == Traits::default() => outbox.put(&row, &(self.version, &self.value)),
            _ => outbox.put(&row, &(self.version, &self.value, self.traits)),
        }
        if !self.complete && !matches!(self.value, Value::Hash { .. }) {
            self.mark_complete();
        }
        self.history.len() - history_before
    }

    /// Drops every field, in memory or not. That cannot be undone, so older snapshots start again.
    pub fn raze(&mut self) {
        self.drop_fields(|_| true);
        (self.complete, self.known_from) = (true, self.version);
    }

    fn change_traits(&mut self, traits: Traits, at: Timestamp, head: &[u8], outbox: &mut Outbox) {
        let was = std::mem::replace(&mut self.traits, traits);
        self.remember(at, Undo::Traits { was });
        if let Some(old) = was.expires {
            outbox.log(Change::Delete { row: &layout::expiry(old.get(), head) });
        }
        if let Some(new) = traits.expires {
            outbox.log(Change::Create { row: &layout::expiry(new.get(), head), value: &[] });
        }
    }

    /// Drops the oldest `count` entries of the history.
    pub fn forget(&mut self, count: usize) {
        for past in self.history.drain(..count) {
            self.known_from = self.known_from.max(past.at);
            self.heap_bytes -= past.bytes();
        }
        if self.history.is_empty() {
            self.history = VecDeque::new();
        }
    }

    fn remember(&mut self, at: Timestamp, undo: Undo) {
        let past = Past { at, highest: self.version, undo };
        self.heap_bytes += past.bytes();
        self.history.push_back(past);
    }

    pub fn keep_field(&mut self, name: Blob, value: Option<Blob>, written_in: u64) {
        let name_bytes = FIELD_OVERHEAD + name.heap_bytes();
        let old = if value.is_none() && self.complete {
            self.fields.remove(&name)
        } else {
            self.heap_bytes += name_bytes + weigh(value.as_ref());
            self.fields.insert(name, Field { value, written_in })
        };
        self.heap_bytes -= old.map_or(0, |old| name_bytes + weigh(old.value.as_ref()));
    }

    fn drop_fields(&mut self, unwanted: impl Fn(&Field) -> bool) {
        for (name, field) in self.fields.extract_if(.., |_, field| unwanted(field)) {
            self.heap_bytes -= FIELD_OVERHEAD + name.heap_bytes() + weigh(field.value.as_ref());
        }
    }
}

impl Past {
    fn bytes(&self) -> usize {
        let held = match &self.undo {
            Undo::Text { was } | Undo::Field { was, .. } => weigh(was.as_ref()),
            Undo::Added { .. } | Undo::Traits { .. } => 0,
        };
        size_of::<Past>() + held
    }
}

fn weigh(blob: Option<&Blob>) -> usize {
    blob.map_or(0, Blob::heap_bytes)
}

/// What a shared add added. Counters are exact modulo 2^64, since every true value fits.
fn difference(was: Option<&Blob>, now: Option<&Blob>, shared: bool) -> Option<i64> {
    shared.then(|| Some(now?.integer()?.wrapping_sub(was?.integer()?)))?
}
