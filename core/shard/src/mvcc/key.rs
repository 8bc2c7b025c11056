//! One key in memory: its newest value, and how a commit changes it.

use tallyport_model::{Blob, Slot, Timestamp, coverage, integer, rows::Change};

use crate::{
    ids::BatchId,
    limits::turn_budget::Cost,
    locks::ContentionRate,
    mvcc::{
        fields::{FieldKey, Fields},
        header::{Growth, KeyMeta, Value},
        overlay::Overlay,
        undo_log::{Chain, Undo, UndoLog, UndoRecord},
    },
    outbox::Outbox,
    row_keys::{self, RowName, Space},
};

/// A part of a key that may have to be loaded.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Part {
    Head,
    /// A string that is too long for its head.
    LongString,
    Field(Blob),
    /// Only of a hash that is not large.
    AllFields,
    /// Up to so many fields, in the order of their rows.
    Page {
        from: FieldKey,
        rows: usize,
    },
}

pub struct Key {
    pub name: Blob,
    pub space: Space,
    pub slot: Slot,
    loaded: bool,
    pub value: Value,
    pub meta: KeyMeta,
    /// The newest commit, or for a missing key something no older than its deletion.
    pub version: Timestamp,
    pub fields: Fields,
    past: Chain,
    /// Every commit after this one is in `past`.
    known_from: Timestamp,
    /// The last batch that changed this key. Until that is stored, the engine's copy is stale.
    pub written_in: BatchId,
    /// The batch that must commit before this key's state is revealed.
    pub certain_after: BatchId,
    pub heat: ContentionRate,
    /// How many requests, intents and versions need this key to stay in memory.
    pub pins: u32,
    /// Its loads in flight, and the plans that need it and are waiting for any load.
    pub loads: u32,
    pub recently_used: bool,
}

impl Key {
    pub fn new(space: Space, name: Blob) -> Key {
        Key {
            slot: Slot::of(&name),
            name,
            space,
            loaded: false,
            value: Value::Missing,
            meta: KeyMeta::default(),
            version: Timestamp(0),
            fields: Fields::Unknown,
            past: Chain::default(),
            known_from: Timestamp(0),
            written_in: BatchId::NONE,
            certain_after: BatchId::NONE,
            heat: ContentionRate::default(),
            pins: 0,
            loads: 0,
            recently_used: false,
        }
    }

    pub fn row(&self) -> RowName {
        row_keys::head(self.space, self.slot, &self.name)
    }

    pub fn bytes(&self) -> usize {
        let index_entry = 2 * size_of::<Blob>();
        size_of::<Key>()
            + index_entry
            + self.name.heap_bytes()
            + self.value.text().map_or(0, Blob::heap_bytes)
            + self.fields.heap_bytes()
    }

    pub fn has(&self, part: &Part) -> bool {
        match part {
            Part::Head => self.loaded,
            Part::LongString => !matches!(self.value, Value::LongString { .. }),
            Part::Field(name) => self.fields.knows(name),
            Part::AllFields | Part::Page { .. } => self.fields.is_complete(),
        }
    }

    /// The string or the field, if it exists and is loaded.
    pub fn get(&self, field: Option<&Blob>) -> Option<&[u8]> {
        match field {
            None => self.value.text().map(|text| &**text),
            Some(name) => self.fields.get(name),
        }
    }

    pub fn integer(&self, field: Option<&Blob>) -> Option<i64> {
        integer(self.get(field)?)
    }

    pub fn has_history(&self) -> bool {
        !self.past.is_empty()
    }

    /// Takes a head from the engine or from another leader's log, with no history behind it.
    pub fn set_head(&mut self, version: Timestamp, value: Value, meta: KeyMeta) {
        assert!(self.past.is_empty(), "a key that this leader has written is not loaded again");
        if !matches!(value, Value::Hash { .. }) {
            self.fields.mark_complete();
        }
        (self.loaded, self.meta) = (true, meta);
        (self.value, self.version, self.known_from) = (value, version, version);
    }

    /// Whatever is already in memory is at least as new as what the engine returned.
    pub fn load_field(&mut self, name: Blob, value: Option<Blob>) {
        if !self.fields.knows(&name) {
            self.fields.set(FieldKey::of(name), value, BatchId::NONE);
        }
    }

    /// Makes room inside a large hash that is too busy ever to leave the cache as a whole.
    pub fn shed_fields(&mut self, stored: BatchId) {
        if self.loads == 0 {
            self.fields.shed(stored);
        }
    }

    /// The key as it was at `at`, unless that is too long ago.
    pub fn rewind(&self, at: Timestamp, undo_log: &UndoLog, cost: &Cost) -> Option<Overlay> {
        let mut overlay = (at >= self.known_from).then(|| Overlay::of(self))?;
        let newer = if self.version > at { self.past } else { Chain::default() };
        for past in undo_log.walk(newer).take_while(|past| past.highest > at) {
            cost.charge(1, past.bytes());
            if past.at > at {
                overlay.undo(self, &past.undo);
            }
        }
        Some(overlay)
    }

    /// Makes `overlay` the newest version and logs its rows. `shared` tells the counters that were
    /// only added to.
    pub fn commit(
        &mut self,
        overlay: Overlay,
        at: Timestamp,
        shared: impl Fn(Option<&Blob>) -> bool,
        undo_log: &mut UndoLog,
        outbox: &mut Outbox,
    ) {
        let row = self.row();
        self.written_in = outbox.open_batch();
        self.version = self.version.max(at);

        if overlay.deletes_all_fields {
            coverage::reached("a vast hash is deleted whole");
            outbox.log(Change::DeleteAll { prefix: &row_keys::contents(&row) });
            self.delete_all_fields();
        }
        if matches!(self.value, Value::LongString { .. }) && overlay.value != self.value {
            // The old string was never loaded, so older snapshots start again.
            self.known_from = self.version;
        }
        if overlay.meta != self.meta {
            self.remember(at, Undo::KeyMeta { was: self.meta }, undo_log);
            self.change_meta(overlay.meta, &row, outbox);
        }
        // A key is never a string and a hash at once, in either direction of the undo log.
        let text = overlay.value.text();
        if let (Some(was), None) = (self.value.text(), text) {
            self.remember(at, Undo::String { was: Some(was.clone()) }, undo_log);
        }
        for (field, value) in overlay.fields {
            let (name, row) = (&field.name, &row_keys::field(&row, &field));
            let was = self.fields.get(name).map(Blob::new);
            match (&was, &value) {
                (None, None) => continue,
                (_, None) => outbox.log(Change::Delete { row }),
                (None, Some(value)) => outbox.log(Change::Create { row, value }),
                (_, Some(value)) => outbox.log(Change::Put { row, value }),
            }
            let growth = Growth::of(name, was.as_deref(), value.as_deref());
            let undo = match difference(was.as_ref(), value.as_ref(), shared(Some(name))) {
                Some(amount) => Undo::Added { field: Some(name.clone()), amount },
                None => Undo::Field { name: name.clone(), was, growth },
            };
            self.remember(at, undo, undo_log);
            self.fields.set(field, value, self.written_in);
        }
        if text.is_some() {
            let undo = match difference(self.value.text(), text, shared(None)) {
                Some(amount) => Undo::Added { field: None, amount },
                None => Undo::String { was: self.value.text().cloned() },
            };
            self.remember(at, undo, undo_log);
        }

        let was = std::mem::replace(&mut self.value, overlay.value);
        self.log_value(&was, &row, outbox);
        if !matches!(self.value, Value::Hash { .. }) {
            self.fields.mark_complete();
        }
    }

    /// Logs the head, and then the row of a long string if that has changed.
    #[inline]
    fn log_value(&self, was: &Value, head: &[u8], outbox: &mut Outbox) {
        match &*self.value.in_head(self.space) {
            Value::Missing => outbox.log(Change::Delete { row: head }),
            value if self.meta == KeyMeta::default() => outbox.put(head, &(self.version, value)),
            value => outbox.put(head, &(self.version, value, self.meta)),
        }
        if self.value.is_long_text(self.space) {
            if let Some(text) = self.value.text().filter(|_| self.value != *was) {
                outbox.log(Change::Put { row: &row_keys::contents(head), value: text });
            }
        } else if was.is_long_text(self.space) {
            outbox.log(Change::Delete { row: &row_keys::contents(head) });
        }
    }

    /// Drops every field, in memory or not. That cannot be undone, so older snapshots start again.
    pub fn delete_all_fields(&mut self) {
        (self.fields, self.known_from) = (Fields::none(), self.version);
    }

    fn change_meta(&mut self, meta: KeyMeta, head: &[u8], outbox: &mut Outbox) {
        let was = std::mem::replace(&mut self.meta, meta);
        if let Some(old) = was.expires {
            outbox.log(Change::Delete { row: &row_keys::expiry(old.get(), head) });
        }
        if let Some(new) = meta.expires {
            outbox.log(Change::Create { row: &row_keys::expiry(new.get(), head), value: &[] });
        }
    }

    /// The oldest `count` entries of the undo log are this key's, and are to go.
    pub fn forget(&mut self, count: usize, undo_log: &mut UndoLog) {
        for _ in 0..count {
            self.known_from = self.known_from.max(undo_log.forget(&mut self.past));
        }
    }

    fn remember(&mut self, at: Timestamp, undo: Undo, undo_log: &mut UndoLog) {
        undo_log.remember(&mut self.past, UndoRecord { at, highest: self.version, undo });
    }
}

/// What a shared add added. Counters are exact modulo 2^64, since every true value fits.
fn difference(was: Option<&Blob>, now: Option<&Blob>, shared: bool) -> Option<i64> {
    shared.then(|| Some(integer(now?)?.wrapping_sub(integer(was?)?)))?
}
