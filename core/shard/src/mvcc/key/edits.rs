//! Committing what plain steps do to a string, or to some fields of a hash, in place.

use tallyport_model::{Blob, Timestamp, integer};

use super::{Key, versions::Undoing};
use crate::{
    ids::KeyId,
    locks::LockRequest,
    mvcc::{
        fields::Name,
        header::{KeyMeta, Value},
        overlay::Overlay,
    },
    outbox::Outbox,
};

const STAYS_POSSIBLE: &str = "an intent's writes stay possible";

/// All that some steps do to one string or to one field.
#[derive(Clone, Copy)]
pub enum Edit {
    None,
    /// The new value lies at these offsets in the flat steps.
    Set {
        start: u32,
        end: u32,
    },
    Delete,
    Add(i64),
}

impl Edit {
    /// Sets a value that ends at this offset.
    #[inline]
    pub fn set(value: &[u8], end: usize) -> Edit {
        Edit::Set { start: (end - value.len()) as u32, end: end as u32 }
    }
}

/// Some edits, each with the lock that names its string or its field.
#[derive(Clone, Copy)]
pub struct Edits<'a> {
    pub requests: &'a [LockRequest],
    pub edits: &'a [Edit],
    pub steps: &'a [u8],
}

impl<'a> Edits<'a> {
    /// Those of each key that has any. Its locks lie together, and only the first names no field.
    #[inline(always)]
    pub fn by_key(mut self) -> impl Iterator<Item = (KeyId, Edits<'a>)> {
        std::iter::from_fn(move || {
            loop {
                let (first, others) = self.requests.split_first()?;
                let count = 1 + others.iter().take_while(|it| it.lock.field.is_some()).count();
                let (requests, edits) =
                    (self.requests.split_off(..count)?, self.edits.split_off(..count)?);
                if edits.iter().any(|edit| !matches!(edit, Edit::None)) {
                    return Some((first.lock.key, Edits { requests, edits, ..self }));
                }
            }
        })
    }

    /// What these edits of one key would make of it.
    pub fn to_overlay(self, key: &Key) -> Overlay {
        let mut overlay = Overlay::of(key);
        for (request, &edit) in self.requests.iter().zip(self.edits) {
            let field = request.lock.field.as_deref();
            let output = match edit {
                Edit::None => continue,
                Edit::Set { start, end } => {
                    overlay.put(key, field, Some(self.value(start, end).into()))
                }
                Edit::Delete => overlay.put(key, field, None),
                Edit::Add(amount) => overlay.add_integer(key, field, amount),
            };
            output.expect(STAYS_POSSIBLE);
        }
        overlay
    }

    #[inline(always)]
    pub fn value(self, start: u32, end: u32) -> &'a [u8] {
        &self.steps[start as usize..end as usize]
    }
}

impl Key {
    /// As [`Key::commit`], for one key's edits. Returns whether they write anything, as deleting what is
    /// missing does not.
    #[inline(always)]
    pub fn commit_edits(
        &mut self,
        edits: Edits,
        at: Timestamp,
        undo_log: &mut Undoing,
        outbox: &mut Outbox,
    ) -> bool {
        let ([request], &[edit]) = (edits.requests, edits.edits) else {
            return self.edit_fields(edits, at, undo_log, outbox);
        };
        let old = self.value.text();
        let (value, shared) = match edit {
            Edit::Add(amount) => (
                Value::String(sum(old.map(|it| &**it), amount)),
                request.escrow.is_some().then_some(amount),
            ),
            Edit::Set { start, end } => (Value::String(edits.value(start, end).into()), None),
            Edit::Delete if old.is_some() => (Value::Missing, None),
            Edit::Delete | Edit::None => return false,
        };
        // mutant: edit_ends_lifetime
        if !matches!(edit, Edit::Add(_)) && self.meta != KeyMeta::default() {
            self.change_meta(KeyMeta::default(), at, undo_log, outbox);
        }
        self.remember(at, self.undo_of_string(shared), undo_log);
        let was = std::mem::replace(&mut self.value, value);
        self.finish_commit(&was, outbox);
        true
    }

    #[inline(never)]
    fn edit_fields(
        &mut self,
        edits: Edits,
        at: Timestamp,
        undo_log: &mut Undoing,
        outbox: &mut Outbox,
    ) -> bool {
        let (mut value, past) = (self.value.clone(), self.past);
        for (request, &edit) in edits.requests.iter().zip(edits.edits) {
            let Some(field) = request.lock.field.as_ref().filter(|_| !matches!(edit, Edit::None))
            else {
                continue;
            };
            let (name, total) = (Name::of(field), &mut Blob::default());
            let new = match edit {
                Edit::Set { start, end } => Some(edits.value(start, end)),
                Edit::Add(amount) => {
                    *total = sum(self.fields.get_named(name), amount);
                    Some(&**total)
                }
                Edit::Delete | Edit::None => None,
            };
            let was = self.fields.replace(name, new, outbox.open_batch());
            if was.is_some() || new.is_some() {
                let (field, shared) = ((name.place, field), request.escrow.is_some());
                self.log_field(field, (was.is_some(), new), outbox);
                value = value.grown(self.remember_field(field, (was, new), (at, shared), undo_log));
            }
        }
        let is_written = self.past != past;
        if is_written {
            let was = std::mem::replace(&mut self.value, value);
            self.finish_commit(&was, outbox);
        }
        is_written
    }
}

#[inline(always)]
fn sum(text: Option<&[u8]>, amount: i64) -> Blob {
    let base = text.map_or(Some(0), integer);
    base.and_then(|base| base.checked_add(amount)).expect(STAYS_POSSIBLE).into()
}
