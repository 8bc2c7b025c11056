//! Making a new version of a key from an overlay, and rebuilding an old version as one.

use tallyport_model::{Blob, Timestamp, coverage, integer, rows::Change, step::Timed};

use super::Key;
use crate::{
    cost::Cost,
    ids::KeyId,
    limits::saving::Saving,
    mvcc::{
        fields::Fields,
        header::{Growth, KeyMeta, Value},
        overlay::Overlay,
        undo_log::{Undo, UndoLog, UndoRecord},
    },
    outbox::Outbox,
    row_keys::{self, FieldKey},
};

/// Where a commit notes how to undo itself: the undo log, and the ID of its key.
pub struct Undoing<'a>(pub &'a mut UndoLog, pub KeyId);

impl Key {
    /// The key as it was at `at`, unless that is too long ago.
    pub fn rewind(&self, at: Timestamp, undo_log: &UndoLog, cost: &Cost) -> Option<Overlay> {
        // A hot counter has very many adds in a row, which are undone as one.
        let (mut overlay, mut added) = (Overlay::of(self), None::<i64>);
        let undo_adds = |overlay: &mut Overlay, added: Option<i64>| {
            added
                .into_iter()
                .for_each(|amount| overlay.undo(self, &Undo::Added { field: None, amount }))
        };
        // The version that is left when all is undone, and the latest write that was never applied.
        let (mut version, mut superseded) = (self.version, None::<(Timestamp, Blob)>);
        for past in undo_log.walk((self.past, self.version), at) {
            // mutant: history_ends
            let past = past?;
            cost.charge(1, past.undo.bytes());
            version = past.before;
            match *past.undo {
                Undo::Superseded { ref value } if past.at <= at => {
                    superseded = superseded.max(Some((past.at, value.clone())));
                }
                _ if past.at <= at => {}
                Undo::Added { field: None, amount } => {
                    added = Some(added.unwrap_or(0).wrapping_add(amount))
                }
                ref undo => {
                    undo_adds(&mut overlay, added.take());
                    overlay.undo(self, undo);
                }
            }
        }
        undo_adds(&mut overlay, added);
        // mutant: snapshot_sees_superseded_write
        if let Some((_, value)) = superseded.filter(|(written, _)| *written > version) {
            coverage::reached("a snapshot sees a write that was superseded before it was applied");
            overlay.value = Value::String(value);
        }
        Some(overlay)
    }

    /// A stand-in for this key, which has its name and its version but holds this string.
    #[cold]
    pub fn with_string(&self, value: Blob) -> Key {
        let (value, version, fields) = (Value::String(value), self.version, Fields::none());
        Key { value, version, fields, ..Key::new(self.space, self.name.clone()) }
    }

    /// Takes a write of the string that is older than its version. The head is logged again, since a
    /// recovery tells by an intent's rows whether it was applied.
    #[cold]
    pub fn commit_superseded(
        &mut self,
        value: Blob,
        at: Timestamp,
        undo_log: &mut Undoing,
        outbox: &mut Outbox,
    ) {
        coverage::reached("a delegated write is applied after a later one");
        self.remember(at, Undo::Superseded { value }, undo_log);
        self.finish_commit(&self.value.clone(), outbox);
    }

    /// Whether a commit that may have had a later time than this check's has written a chosen row.
    pub fn may_have_later_write(
        &self,
        &Timed { since, time, .. }: &Timed,
        is_chosen: impl Fn(&FieldKey) -> bool,
        undo_log: &UndoLog,
        cost: &Cost,
    ) -> bool {
        let mut earlier_entries = 0;
        let mut is_later_write = |past: UndoRecord| {
            cost.charge(1, 0);
            if earlier_entries > 0 {
                earlier_entries -= 1;
                return false;
            }
            match &*past.undo {
                _ if past.at <= since => false,
                Undo::Told { time: theirs, entries } => {
                    // mutant: timed_write_heeds_later_time
                    earlier_entries = if *theirs < time { *entries } else { 0 };
                    false
                }
                Undo::Field { place, name, .. } => is_chosen(&FieldKey::new(*place, name.clone())),
                Undo::Added { field: Some(name), .. } => is_chosen(&FieldKey::of(name.clone())),
                Undo::String { .. } | Undo::Superseded { .. } | Undo::Added { field: None, .. } => {
                    true
                }
                Undo::KeyMeta { .. } | Undo::Nothing | Undo::Lost => false,
            }
        };
        // mutant: timed_write_needs_undo_log
        undo_log.walk((self.past, self.version), since).any(|it| it.is_none_or(&mut is_later_write))
    }

    /// Whether the key can still be [rewound](Key::rewind) once `overlay` has been committed.
    pub fn can_undo(&self, overlay: &Overlay) -> bool {
        !overlay.deletes_all_fields && !self.loses_unloaded_string(overlay)
    }

    fn loses_unloaded_string(&self, overlay: &Overlay) -> bool {
        matches!(self.value, Value::LongString { .. }) && overlay.value != self.value
    }

    /// Makes `overlay` the newest version and logs its rows. `shared` tells the counters that were
    /// only added to. The overlay is left with the old value.
    #[inline]
    pub fn commit(
        &mut self,
        overlay: &mut Overlay,
        at: Timestamp,
        shared: impl Fn(Option<&Blob>) -> bool,
        undo_log: &mut Undoing,
        outbox: &mut Outbox,
    ) {
        let past = self.past;

        let is_emptied = overlay.empties_long_key(self)
            || outbox.saving != Saving::Nothing && overlay.empties_bulky_key(self, outbox.saving);
        if is_emptied || !self.can_undo(overlay) || overlay.meta != self.meta {
            self.begin_rare_commit(overlay, (at, is_emptied), undo_log, outbox);
        }
        // A key is never a string and a hash at once, in either direction of the undo log.
        let text = overlay.value.text();
        if let (Some(was), None) = (self.value.text(), text) {
            self.remember(at, Undo::String { was: Some(was.clone()) }, undo_log);
        }
        overlay.fields.for_each(|field, value| {
            let (is_shared, is_logged) = (shared(Some(&field.name)), is_emptied && value.is_none());
            self.commit_field((field, value), (at, is_shared), is_logged, undo_log, outbox);
        });
        if text.is_some() {
            let undo = self.undo_of_string(shared(None).then_some(overlay.added));
            self.remember(at, undo, undo_log);
        }

        if self.past == past {
            self.remember(at, Undo::Nothing, undo_log);
        }
        std::mem::swap(&mut self.value, &mut overlay.value);
        self.finish_commit(&overlay.value, outbox);
    }

    /// How to undo a write of the string, which may only add this much to it and be shared with others.
    #[inline(always)]
    pub(super) fn undo_of_string(&self, shared: Option<i64>) -> Undo {
        // mutant: shared_add_is_subtracted
        match (self.value.text(), shared) {
            (Some(_), Some(amount)) => Undo::Added { field: None, amount },
            (was, _) => Undo::String { was: was.cloned() },
        }
    }

    /// Ends a commit that has replaced this value.
    #[inline(always)]
    pub(super) fn finish_commit(&mut self, was: &Value, outbox: &mut Outbox) {
        self.written_in = outbox.open_batch();
        self.log_value(was, outbox);
        if !matches!(self.value, Value::Hash { .. }) {
            self.fields.mark_complete();
        }
    }

    /// Deletes fields in bulk, notes what cannot be undone, and changes the key's kind or lifetime.
    #[cold]
    fn begin_rare_commit(
        &mut self,
        overlay: &Overlay,
        (at, is_emptied): (Timestamp, bool),
        undo_log: &mut Undoing,
        outbox: &mut Outbox,
    ) {
        if overlay.deletes_all_fields || is_emptied {
            outbox.log(Change::DeleteAll { prefix: &row_keys::contents(&self.row()) });
        }
        if overlay.deletes_all_fields {
            coverage::reached("a vast hash is deleted whole");
            self.fields = Fields::none();
            // mutant: razed_history
            self.remember(at, Undo::Lost, undo_log);
        }
        if self.loses_unloaded_string(overlay) {
            // The old string was never loaded, so older snapshots start again.
            // mutant: unloaded_string
            self.remember(at, Undo::Lost, undo_log);
        }
        if overlay.meta != self.meta {
            self.change_meta(overlay.meta, at, undo_log, outbox);
        }
    }

    /// `is_logged` says that the field's removal has been logged already.
    #[inline(never)]
    fn commit_field(
        &mut self,
        (field, value): (&FieldKey, Option<&Blob>),
        when: (Timestamp, bool),
        is_logged: bool,
        undo_log: &mut Undoing,
        outbox: &mut Outbox,
    ) {
        let (was, new) = (self.fields.row(field).map(Blob::new), value.map(|it| &**it));
        let name = (field.place as u32, &field.name);
        match (&was, value) {
            (None, None) => return,
            _ if is_logged => coverage::reached("one change empties a long key"),
            _ => self.log_field(name, (was.is_some(), new), outbox),
        }
        self.remember_field(name, (was, new), when, undo_log);
        self.fields.set(field, value, outbox.open_batch());
    }

    /// Notes how to undo a change to the field that has this place and name, which may be shared with other
    /// adds. Returns what it adds to the collection.
    #[inline(always)]
    pub(super) fn remember_field(
        &mut self,
        (place, name): (u32, &Blob),
        (was, value): (Option<Blob>, Option<&[u8]>),
        (at, is_shared): (Timestamp, bool),
        undo_log: &mut Undoing,
    ) -> Growth {
        let growth = Growth::of(name, was.as_deref(), value);
        let undo = match is_shared.then(|| difference(was.as_deref(), value)).flatten() {
            Some(amount) => Undo::Added { field: Some(name.clone()), amount },
            None => Undo::Field { place, name: name.clone(), was, growth },
        };
        self.remember(at, undo, undo_log);
        growth
    }

    #[inline(always)]
    pub fn remember(&mut self, at: Timestamp, undo: Undo, undo_log: &mut Undoing) {
        undo_log.0.remember((undo_log.1, &mut self.past, &mut self.version), at, undo);
    }

    #[cold]
    pub(super) fn change_meta(
        &mut self,
        meta: KeyMeta,
        at: Timestamp,
        undo_log: &mut Undoing,
        outbox: &mut Outbox,
    ) {
        let (was, head) = (std::mem::replace(&mut self.meta, meta), &self.row());
        self.remember(at, Undo::KeyMeta { was }, undo_log);
        if let Some(old) = was.expires {
            outbox.log(Change::Delete { row: &row_keys::expiry(old.get(), head) });
        }
        if let Some(new) = meta.expires {
            outbox.log(Change::Create { row: &row_keys::expiry(new.get(), head), value: &[] });
        }
    }
}

/// What a shared add added. Counters are exact modulo 2^64, since every true value fits.
#[inline(never)]
fn difference(was: Option<&[u8]>, now: Option<&[u8]>) -> Option<i64> {
    Some(integer(now?)?.wrapping_sub(integer(was?)?))
}
