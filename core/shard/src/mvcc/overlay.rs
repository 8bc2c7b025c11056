//! Overlays, and what each step does to one.
//!
//! An overlay is a key with uncommitted changes laid over it: a transaction's own writes,
//! or the undoing of commits that are newer than a snapshot.

mod changed;

use tallyport_model::{
    Blob,
    collections::{
        CollectionKind,
        tail::{self, Turn},
    },
    cpu_cost::CpuCost,
    history::Position,
    integer,
    step::{Op, OpRef, Output, OutputRef, Pairs, Reason, ScriptOp},
};

use self::changed::ChangedFields;
use crate::{
    limits::{
        fields::MAX_PACKED_FIELDS,
        overlay::{
            EMPTIED_BYTES, EMPTIED_BYTES_IF_FULL, EMPTIED_BYTES_IF_NEARLY_FULL, LONG_KEY_BYTES,
            MAX_REMOVED_AT_ONCE, NAME_BYTES_PER_EFFORT,
        },
        saving::Saving,
    },
    mvcc::{
        fields::{self, Entry, Name},
        header::{Growth, KeyMeta, MAX_HEAD_BYTES, Value},
        key::Key,
        undo_log::Undo,
    },
    row_keys::{self, FieldKey},
};

pub const UNLOADED_STRING: &str = "a string is loaded before it is read";

/// A string that steps are editing in place.
pub struct Edited(pub Vec<u8>);

/// The names that [random draws](crate::eval::sample) choose among. Some may have been removed
/// since it was made.
pub struct Pool(pub Vec<Blob>);

impl Pool {
    /// The `size` fields from `start` on, going round from the last place to the first.
    pub fn of(key: &Key, start: u64, size: usize) -> Pool {
        let wrapped = key.fields.entries_from(0).take_while(|(place, ..)| *place < start);
        let entries = key.fields.entries_from(start).chain(wrapped).take(size);
        Pool(entries.map(|(_, name, _)| name.into()).collect())
    }
}

pub struct Overlay {
    pub value: Value,
    pub meta: KeyMeta,
    pub fields: ChangedFields,
    /// A bound on how many of those are removals, which a listing must pass over. One with a long name
    /// counts as several.
    pub removed: u64,
    /// What `Add` steps have added to the string, modulo 2^64.
    pub added: i64,
    pub written: bool,
    /// Whether a step has set, edited or deleted the value as a whole. Unlike a comparison of the
    /// values, this does not depend on whether a long string is in memory.
    pub replaces_value: bool,
    /// Whether the key is a hash too large to delete field by field, and whether it has been
    /// deleted: then none of its fields shows through.
    pub huge: bool,
    pub deletes_all_fields: bool,
    /// The string while it is being edited in place. It stands for `value` until [`Overlay::finish`].
    pub edited: Option<Box<Edited>>,
    /// Where random draws come from, if the hash or set is too large to load for them.
    pub pool: Option<Box<Pool>>,
    /// How its commit stands to others that share the collection, and how many notes it has added to the [tail].
    pub turn: Turn,
    pub notes: u16,
    /// If its steps could all leave notes, how many members they may remove.
    pub sharing: Option<u16>,
    /// Whether they have left a note although it was their turn, and nobody else is sure to merge it.
    pub owes_merge: bool,
}

/// At least what it takes to log one of the key's rows, apart from a field's name.
#[inline]
fn row_bytes(key: &Key, value: Option<&Blob>) -> usize {
    row_keys::row_overhead(&key.name) + value.map_or(0, |value| value.len())
}

impl Overlay {
    #[inline]
    pub fn of(key: &Key) -> Overlay {
        Overlay {
            value: key.value.clone(),
            meta: key.meta,
            fields: ChangedFields::default(),
            removed: 0,
            added: 0,
            written: false,
            replaces_value: false,
            huge: false,
            deletes_all_fields: false,
            edited: None,
            pool: None,
            turn: Turn::Last,
            notes: 0,
            sharing: None,
            owes_merge: false,
        }
    }

    pub fn run(&mut self, key: &Key, op: &Op) -> Result<Output, Reason> {
        CpuCost::Step.count();
        let field = op.field();
        if let Some(inline) = OpRef::inline(op) {
            return self.run_basic(key, op, inline);
        }
        if field.is_some() && self.meta.kind != CollectionKind::HASH {
            // A timed check leaves that failure to the write, which has a position to blame.
            let is_timed = matches!(op, Op::Script(op) if matches!(**op, ScriptOp::Timed(_)));
            return if is_timed { Ok(Output::Nil) } else { Err(Reason::WrongType) };
        }
        Ok(match op {
            Op::Watch { since } | Op::Unchanged { since } if key.version <= *since => Output::Nil,
            Op::Unchanged { .. } => return Err(Reason::Outdated),
            Op::Watch { .. } => return Err(Reason::Watch),
            // Its plan runs this, with all of its overlays.
            Op::Keyspace(_) => return Err(Reason::Error),
            Op::Script(op) => match &**op {
                // Its plan makes these checks.
                ScriptOp::Returned { .. } | ScriptOp::Timed(_) | ScriptOp::Declare { .. } => {
                    Output::Nil
                }
                ScriptOp::Lend(usage) => self.lend(key, *usage)?,
                ScriptOp::Reply(reply) => Output::Reply(reply.clone()),
                // mutant: script_error_undoes_all
                ScriptOp::Stop(_) => return Err(Reason::Error),
                ScriptOp::Run(_) => return Err(Reason::Outdated),
            },
            Op::Reserve(_) => Output::Nil,
            Op::ReadOp(look) => self.look(key, look)?,
            Op::WriteOp { edit, .. } => self.edit(key, field, edit)?,
            _ => unreachable!("a plan runs the steps on ordered rows"),
        })
    }

    /// Runs a [basic operation](crate::eval::basic). A long string is shared, and not copied.
    fn run_basic(&mut self, key: &Key, op: &Op, inline: OpRef) -> Result<Output, Reason> {
        let field = op.field().map(|name| &**name);
        Ok(match *op {
            Op::Set { ref value, .. } => {
                Output::Integer(self.put(key, field, Some(value.clone()))?)
            }
            Op::Delete { .. } => Output::Integer(self.put(key, field, None)?),
            Op::Add { amount, .. } => Output::Integer(self.add_integer(key, field, amount)?),
            _ => match self.view(key).look(inline)? {
                Some(OutputRef::String(_)) if field.is_none() => {
                    self.string().map_or(Output::Nil, Output::String)
                }
                Some(output) => output.to_output(),
                None => Output::Fields(self.pairs(key)),
            },
        })
    }

    /// How many fields a step would list, or delete one by one. See also [`Overlay::effort`].
    #[inline]
    pub fn fields_walked(&self, op: &Op) -> usize {
        match op {
            Op::Fields
                if self.fields.is_empty() && self.value.fields() <= MAX_PACKED_FIELDS.get() =>
            {
                0
            }
            Op::Fields => self.value.fields(),
            Op::Set { field: None, .. } | Op::Delete { field: None } if !self.huge => {
                self.value.fields()
            }
            _ => 0,
        }
    }

    /// Ends the steps, after which `value` is the whole truth.
    #[inline]
    pub fn finish(&mut self) {
        if let Some(text) = self.edited.take() {
            self.value = Value::String(Blob::new(&text.0));
        }
    }

    /// Names its notes by the position of their commit, which an anchor learns only after it has evaluated.
    #[cold]
    pub fn date_notes(&mut self, position: Position) {
        let Some(place) = self.meta.kind.tail() else { return };
        for number in 0..self.notes {
            let undated = tail::row(place, tail::UNDATED, number);
            if let Some(note @ Some(_)) = self.fields.get(&undated).cloned() {
                self.fields.insert(undated, None);
                self.fields.insert(tail::row(place, position, number), note);
            }
        }
    }

    #[inline]
    pub fn edited(&self) -> Option<&[u8]> {
        self.edited.as_ref().map(|text| &*text.0)
    }

    /// The key's string, if that is what it holds.
    #[inline]
    pub fn string(&self) -> Option<Blob> {
        assert!(!matches!(self.value, Value::LongString { .. }), "{UNLOADED_STRING}");
        self.edited().map(Blob::new).or_else(|| self.value.text().cloned())
    }

    /// At least what committing this would log. Each row repeats the key's name.
    pub fn logged_bytes(&self, key: &Key) -> usize {
        let fields =
            self.fields.iter().map(|(field, new)| field.name.len() + row_bytes(key, new.as_ref()));
        self.logged_bytes_but_fields(key) + fields.sum::<usize>()
    }

    /// The same without the changes to single fields.
    #[inline]
    pub fn logged_bytes_but_fields(&self, key: &Key) -> usize {
        let is_long = self.value.is_long_text(key.space) || key.value.is_long_text(key.space);
        let expiries = [key.meta, self.meta].map(|meta| meta.expires.is_some());
        let others =
            [is_long, self.deletes_all_fields].into_iter().chain(expiries).filter(|&it| it).count();
        row_bytes(key, self.text_to_log(key)) + MAX_HEAD_BYTES + others * row_bytes(key, None)
    }

    /// At least what recording this in history adds to the log, apart from old values. An intent is measured
    /// only when it prepares, so this must not depend on what is in memory.
    pub fn recorded_bytes(&self, key: &Key) -> usize {
        // The key's name is in its record, and twice more for each of two index rows.
        let names = 5 * (row_keys::row_overhead(&key.name) + row_keys::HISTORY_PAGE_OVERHEAD);
        let size = |value: Option<&Blob>| 32 + value.map_or(0, |it| it.len());
        // When a collection changes its kind, a field may be both deleted and created.
        let copies = 1 + usize::from(key.meta.kind != self.meta.kind);
        let fields = self.fields.iter().map(|(field, new)| field.name.len() + size(new.as_ref()));
        names + size(self.text_to_log(key)) + copies * fields.sum::<usize>()
    }

    /// Whether it removes all the rows of a collection whose key is long. One change then logs that, since
    /// a change for each row would repeat the key. Nothing differs in memory, or in history.
    #[inline]
    pub fn empties_long_key(&self, key: &Key) -> bool {
        key.name.len() >= LONG_KEY_BYTES.get()
            && key.name.len() * key.value.fields() >= EMPTIED_BYTES.get()
            && self.value.fields() == 0
    }

    /// Whether it removes all the rows of a collection, and their names are many bytes. To log each removal
    /// would take as much space as the rows do, which a full disk lacks.
    #[cold]
    pub fn empties_bulky_key(&self, key: &Key, saving: Saving) -> bool {
        let least = match saving {
            Saving::Nothing => return false,
            Saving::Some => EMPTIED_BYTES_IF_NEARLY_FULL.get(),
            Saving::Most => EMPTIED_BYTES_IF_FULL.get(),
        };
        let name = |(field, _): (&FieldKey, _)| key.name.len() + field.name.len();
        self.value.fields() == 0
            && key.value.fields() > 1
            && self.fields.iter().map(name).sum::<usize>() >= least
    }

    /// Whether the key has a long string that the steps left alone. It may not be in memory.
    pub fn keeps_long_string(&self, key: &Key) -> bool {
        !self.replaces_value && key.value.is_long_text(key.space)
    }

    /// The string, unless it is a long one that is neither logged again nor recorded in history.
    pub fn text_to_log(&self, key: &Key) -> Option<&Blob> {
        self.value.text().filter(|_| !self.keeps_long_string(key))
    }

    pub fn undo(&mut self, key: &Key, undo: &Undo) {
        match undo {
            Undo::String { was } => self.value = was.clone().map_or(Value::Missing, Value::String),
            Undo::Field { place, name, was, growth } => {
                self.value = self.value.grown(growth.reversed());
                self.removed += effort_to_pass(name, was.as_ref());
                // mutant: undo_place
                self.fields.insert(FieldKey::new(*place, name.clone()), was.clone());
            }
            Undo::KeyMeta { was } => self.meta = *was,
            Undo::Told { .. } | Undo::Superseded { .. } | Undo::Nothing | Undo::Lost => {}
            Undo::Added { field, amount } => {
                // A field that is not loaded is one that this reader did not ask for.
                if let Ok(Some(sum)) = self.get(key, field.as_ref()) {
                    let sum = integer(sum).expect("only integers share adds");
                    self.set(key, field.as_ref(), Some(sum.wrapping_sub(*amount).into()));
                }
            }
        }
    }

    pub fn get<'a>(
        &'a self,
        key: &'a Key,
        field: Option<&Blob>,
    ) -> Result<Option<&'a [u8]>, Reason> {
        self.view(key).get(field.map(|name| Name::of(name)))
    }

    /// The kind of collection that it is, if it is one.
    pub fn collection_kind(&self) -> Option<CollectionKind> {
        (self.value.fields() > 0).then_some(self.meta.kind)
    }

    /// Whether none of the key's own fields shows through.
    fn hides_key(&self) -> bool {
        self.deletes_all_fields || self.value.fields() == 0
    }

    /// A field's value, or that it has none, if either is known.
    #[inline]
    pub fn known_row(&self, key: &Key, field: &FieldKey) -> Option<Option<Blob>> {
        let beneath = || if self.hides_key() { Some(None) } else { key.fields.known_row(field) };
        self.fields.get(field).cloned().or_else(beneath)
    }

    /// [`Overlay::rows_from`] misses no field from this one up to the returned key.
    pub fn known_until(&self, key: &Key, from: &FieldKey) -> FieldKey {
        match self.hides_key() {
            true => FieldKey::at(FieldKey::END),
            false => key.fields.known_from_until(from.clone()),
        }
    }

    /// The value of a field at any place.
    #[inline]
    pub fn row<'a>(&'a self, key: &'a Key, field: &FieldKey) -> Option<&'a [u8]> {
        let beneath = || key.fields.row(field).filter(|_| !self.hides_key());
        self.fields.get(field).map_or_else(beneath, Option::as_deref)
    }

    pub fn exists(&self, key: &Key, field: Option<&Blob>) -> Result<bool, Reason> {
        self.view(key).exists(field.map(|name| Name::of(name)))
    }

    pub fn count(&self) -> Result<u64, Reason> {
        self.value.count()
    }

    /// All of its fields. The name of an ordered row begins with its place.
    pub fn pairs(&self, key: &Key) -> Pairs {
        if !self.meta.kind.is_hashed() {
            let placed = |(place, name, value): Entry<'_>| {
                ([&FieldKey::at(place).place_bytes(), name].concat(), Blob::new(value))
            };
            let rows: Vec<_> = self.all_entries(key).map(placed).collect();
            return rows.iter().map(|(name, value)| (&**name, &**value)).collect();
        }
        if self.fields.is_empty() && !self.deletes_all_fields {
            return key.fields.all();
        }
        fields::pack(self.all_entries(key))
    }

    pub fn all_entries<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = Entry<'a>> {
        assert!(
            self.deletes_all_fields || key.fields.is_complete(),
            "a hash is loaded before it is read"
        );
        self.entries_from(key, 0)
    }

    /// The fields from this place on, in the order of their rows. Past the point to which the key's
    /// are [known](fields::Fields::known_until), some may be missing.
    pub fn entries_from<'a>(&'a self, key: &'a Key, place: u64) -> impl Iterator<Item = Entry<'a>> {
        let rows = self.rows_from(key, FieldKey::at(place));
        rows.filter_map(|(place, name, value)| Some((place, name, value?)))
    }

    /// As [`Overlay::entries_from`], from any field. The removals that it passes have no value.
    pub fn rows_from<'a>(
        &'a self,
        key: &'a Key,
        from: FieldKey,
    ) -> impl Iterator<Item = (u64, &'a [u8], Option<&'a [u8]>)> + use<'a> {
        let mut changes = self.fields.starting_at(&from).peekable();
        let beneath = (!self.deletes_all_fields).then(|| key.fields.entries_from_key(from));
        let mut beneath = beneath.into_iter().flatten().peekable();
        std::iter::from_fn(move || {
            let next = beneath.peek().map(|&(place, name, _)| (place, name));
            let Some((field, value)) = changes
                .next_if(|(field, _)| next.is_none_or(|next| (field.place, &*field.name) <= next))
            else {
                return beneath.next().map(|(place, name, value)| (place, name, Some(value)));
            };
            beneath.next_if(|&(place, name, _)| (place, name) == (field.place, &*field.name));
            Some((field.place, &*field.name, value.as_deref()))
        })
    }

    /// As [`Overlay::set`], but a key starts afresh: it is no collection, and does not expire.
    #[inline]
    pub fn replace(&mut self, key: &Key, field: Option<&Blob>, value: Blob) {
        self.set(key, field, Some(value));
        if field.is_none() {
            self.meta = KeyMeta::default();
        }
    }

    #[inline]
    pub fn set(&mut self, key: &Key, field: Option<&Blob>, value: Option<Blob>) {
        if let Some(name) = field {
            return self.set_row(key, FieldKey::of(name.clone()), value);
        }
        if self.huge || self.value.fields() > 0 {
            self.remove_all_fields(key);
        }
        (self.edited, self.replaces_value) = (None, true);
        self.write_value(value.map_or(Value::Missing, Value::String));
    }

    #[cold]
    fn remove_all_fields(&mut self, key: &Key) {
        // This counts even for a key that is deleted whole, since a replay may differ in that.
        self.removed += (self.value.fields() as u64).min(MAX_REMOVED_AT_ONCE);
        if self.huge {
            (self.deletes_all_fields, self.fields) = (true, ChangedFields::default());
        } else {
            assert!(key.fields.is_complete(), "a hash is loaded before its fields are deleted");
            let deletion = |(place, name, _)| (FieldKey { place, name: Blob::new(name) }, None);
            self.fields = key.fields.entries_from(0).map(deletion).collect();
        }
    }

    /// Sets or deletes a field at any place.
    #[inline]
    pub fn set_row(&mut self, key: &Key, field: FieldKey, value: Option<Blob>) {
        let growth = Growth::of(&field.name, self.row(key, &field), value.as_deref());
        self.grow_by_row(growth, field, value);
    }

    /// As [`Overlay::set_row`], for a caller that has looked the field up already.
    #[inline]
    pub fn grow_by_row(&mut self, growth: Growth, field: FieldKey, value: Option<Blob>) {
        self.removed += effort_to_pass(&field.name, value.as_ref());
        self.fields.insert(field, value);
        self.write_value(self.value.grown(growth));
    }

    #[inline]
    fn write_value(&mut self, value: Value) {
        (self.written, self.value) = (true, value);
        if let Value::Missing = self.value {
            self.meta = KeyMeta::default();
        }
    }
}

/// What a change to a field adds to [`Overlay::removed`].
fn effort_to_pass(name: &Blob, value: Option<&Blob>) -> u64 {
    if value.is_none() { 1 + name.len() as u64 / NAME_BYTES_PER_EFFORT } else { 0 }
}
