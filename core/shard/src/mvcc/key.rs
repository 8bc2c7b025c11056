//! One key in memory: its newest value, and how a commit changes it.

pub mod edits;
pub mod versions;

use tallyport_model::{Blob, Slot, Timestamp, integer, key_scan::Cursor, rows::Change};

use crate::{
    ids::BatchId,
    limits::mvcc_key::{MAX_PAGE_ROWS, MIN_PAGE_ROWS},
    locks::ContentionRate,
    mvcc::{
        fields::{Fields, Name},
        header::{self, KeyMeta, Value},
        undo_log::Chain,
    },
    outbox::Outbox,
    row_keys::{self, FieldKey, RowName, Space},
};

/// A part of a key that may have to be loaded.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Part {
    Head,
    /// A string that is too long for its head.
    LongString,
    Field(FieldKey),
    /// Only of a collection that is not large, or fits in one page.
    AllFields,
    /// Up to so many fields, in the order of their rows.
    Page {
        from: FieldKey,
        rows: usize,
    },
}

impl Part {
    /// A page of about so many rows.
    pub fn page(from: FieldKey, rows: usize) -> Part {
        Part::Page { from, rows: rows.clamp(MIN_PAGE_ROWS, MAX_PAGE_ROWS.get()) }
    }
}

/// All that a read of a string needs comes first, and lies in two cache lines. The whole lies in three.
#[repr(C, align(32))]
pub struct Key {
    pub name: Blob,
    pub value: Value,
    /// The newest commit, or for a missing key something no older than its deletion.
    pub version: Timestamp,
    /// The batch that must commit before this key's state is revealed.
    // mutant: read_below_unlogged
    pub certain_after: BatchId,
    pub meta: KeyMeta,
    pub slot: Slot,
    /// The low half of its [`Cursor`], whose high half is its slot.
    spot: u16,
    pub space: Space,
    loaded: bool,
    pub recently_used: bool,
    /// It stays in memory for as long as the undo log has any of this.
    past: Chain,
    /// The last batch that changed this key. Until that is stored, the engine's copy is stale.
    pub written_in: BatchId,
    /// How many requests and intents need this key to stay in memory.
    pub pins: u32,
    pub heat: ContentionRate,
    /// Its loads in flight, and the plans that need it and are waiting for any load.
    pub loads: u32,
    pub fields: Fields,
}

const _: () = assert!(size_of::<Option<Key>>() == 160);

impl Key {
    pub fn new(space: Space, name: Blob) -> Key {
        let slot = Slot::of(&name);
        Key {
            slot,
            spot: Cursor::of(slot, &name).0 as u16,
            name,
            space,
            loaded: false,
            value: Value::Missing,
            meta: KeyMeta::default(),
            version: Timestamp(0),
            fields: Fields::Unknown,
            past: Chain::default(),

            written_in: BatchId::NONE,
            // mutant: read_below_unlogged/2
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

    #[inline]
    pub fn bytes(&self) -> usize {
        let index_entry = 2 * size_of::<Blob>();
        size_of::<Key>() + index_entry + self.name.heap_bytes() + self.content_bytes()
    }

    /// The part of its [bytes](Key::bytes) that a commit can change.
    #[inline(always)]
    pub fn content_bytes(&self) -> usize {
        self.value.text().map_or(0, Blob::heap_bytes) + self.fields.heap_bytes()
    }

    #[inline(always)]
    pub fn has(&self, part: &Part) -> bool {
        match part {
            Part::Head => self.loaded,
            Part::LongString => !matches!(self.value, Value::LongString { .. }),
            Part::Field(field) => self.fields.knows_row(field),
            Part::AllFields | Part::Page { .. } => self.fields.is_complete(),
        }
    }

    /// The string or the field, if it exists and is loaded.
    pub fn get(&self, field: Option<&Blob>) -> Option<&[u8]> {
        match field {
            None => self.value.text().map(|text| &**text),
            Some(name) => self.fields.get_named(Name::of(name)),
        }
    }

    pub fn integer(&self, field: Option<&Blob>) -> Option<i64> {
        integer(self.get(field)?)
    }

    /// Its entries in the undo log.
    pub fn past(&self) -> Chain {
        self.past
    }

    /// Takes a head from the engine or from another leader's log, with no history behind it.
    pub fn set_head(&mut self, version: Timestamp, value: Value, meta: KeyMeta) {
        assert!(
            self.past == Chain::default(),
            "a key that this leader has written is not loaded again"
        );
        if !matches!(value, Value::Hash { .. }) {
            self.fields.mark_complete();
        }
        (self.loaded, self.meta) = (true, meta);
        (self.value, self.version) = (value, version);
    }

    /// Whatever is already in memory is at least as new as what the engine returned.
    pub fn load_field(&mut self, field: FieldKey, value: Option<Blob>) {
        // mutant: stale_load
        if !self.fields.knows_row(&field) {
            self.fields.set(&field, value.as_ref(), BatchId::NONE);
        }
    }

    /// Makes room inside a large hash that is too busy ever to leave the cache as a whole.
    pub fn shed_fields(&mut self, stored: BatchId, wanted: usize) {
        if self.loads == 0 {
            self.fields.shed(stored, wanted);
        }
    }

    /// Lets go of a string that has a row of its own.
    pub fn shed_string(&mut self) {
        if self.value.is_long_text(self.space) {
            self.value = self.value.in_head(self.space).into_owned();
        }
    }

    #[inline(always)]
    fn write_row(&self, out: &mut Vec<u8>) {
        let cursor = Cursor(u32::from(self.slot.0) << 16 | u32::from(self.spot));
        row_keys::write_head(cursor, &self.name, out);
    }

    /// Logs the new value of the field that has this place and name, and that may have existed.
    #[inline(never)]
    fn log_field(
        &self,
        (place, name): (u32, &Blob),
        (existed, value): (bool, Option<&[u8]>),
        outbox: &mut Outbox,
    ) {
        let row = |out: &mut Vec<u8>| {
            self.write_row(out);
            row_keys::write_field(place, name, out);
        };
        outbox.changes.set_with(!existed, row, value);
    }

    /// Logs the head, and then the row of a long string if that has changed.
    #[inline(never)]
    fn log_value(&self, was: &Value, outbox: &mut Outbox) {
        let is_missing = matches!(self.value, Value::Missing);
        if self.space != Space::Data || is_missing || !self.value.is_short() || !was.is_short() {
            return self.log_any_value(was, outbox);
        }
        let head = |out: &mut Vec<u8>| header::write((self.version, &self.value, self.meta), out);
        outbox.changes.put_with(matches!(was, Value::Missing), |out| self.write_row(out), head);
    }

    #[inline(never)]
    fn log_any_value(&self, was: &Value, outbox: &mut Outbox) {
        let head = &self.row();
        match &*self.value.in_head(self.space) {
            Value::Missing => outbox.log(Change::Delete { row: head }),
            value => {
                let is_new = matches!(was, Value::Missing) && self.space == Space::Data;
                header::log(head, is_new, (self.version, value, self.meta), outbox)
            }
        }
        if self.value.is_long_text(self.space) {
            if let Some(text) = self.value.text().filter(|_| self.value != *was) {
                outbox.log(Change::Put { row: &row_keys::contents(head), value: text });
            }
        } else if was.is_long_text(self.space) {
            outbox.log(Change::Delete { row: &row_keys::contents(head) });
        }
    }
}
