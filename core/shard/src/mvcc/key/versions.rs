//! Making a new version of a key from an overlay, and rebuilding an old version as one.

use tallyport_model::{Blob, Timestamp, coverage, integer, rows::Change, step::Timed};

use super::Key;
use crate::{
    cost::Cost,
    ids::KeyId,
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
        let mut overlay = Overlay::of(self);
        for past in undo_log.walk((self.past, self.version), at) {
            // mutant: history_ends
            let past = past?;
            cost.charge(1, past.bytes());
            if past.at > at {
                overlay.undo(self, &past.undo);
            }
        }
        Some(overlay)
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
        let mut is_later_write = |past: &UndoRecord| {
            cost.charge(1, 0);
            if earlier_entries > 0 {
                earlier_entries -= 1;
                return false;
            }
            match &past.undo {
                _ if past.at <= since => false,
                Undo::Told { time: theirs, entries } => {
                    // mutant: timed_write_heeds_later_time
                    earlier_entries = if *theirs < time { *entries } else { 0 };
                    false
                }
                Undo::Field { place, name, .. } => is_chosen(&FieldKey::new(*place, name.clone())),
                Undo::Added { field: Some(name), .. } => is_chosen(&FieldKey::of(name.clone())),
                Undo::String { .. } | Undo::Added { field: None, .. } => true,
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
        let row = &self.row();
        self.written_in = outbox.open_batch();
        let past = self.past;

        let is_emptied = overlay.empties_long_key(self);
        if is_emptied || !self.can_undo(overlay) || overlay.meta != self.meta {
            self.begin_rare_commit(overlay, at, row, undo_log, outbox);
        }
        // A key is never a string and a hash at once, in either direction of the undo log.
        let text = overlay.value.text();
        if let (Some(was), None) = (self.value.text(), text) {
            self.remember(at, Undo::String { was: Some(was.clone()) }, undo_log);
        }
        overlay.fields.for_each(|field, value| {
            let row = (!is_emptied || value.is_some()).then_some(&row[..]);
            let is_shared = shared(Some(&field.name));
            self.commit_field((field, value), (at, is_shared), row, undo_log, outbox);
        });
        if text.is_some() {
            let undo = match self.value.text() {
                // mutant: shared_add_is_subtracted
                Some(_) if shared(None) => Undo::Added { field: None, amount: overlay.added },
                was => Undo::String { was: was.cloned() },
            };
            self.remember(at, undo, undo_log);
        }

        if self.past == past {
            self.remember(at, Undo::Nothing, undo_log);
        }
        std::mem::swap(&mut self.value, &mut overlay.value);
        self.log_value(&overlay.value, row, outbox);
        if !matches!(self.value, Value::Hash { .. }) {
            self.fields.mark_complete();
        }
    }

    /// Deletes fields in bulk, notes what cannot be undone, and changes the key's kind or lifetime.
    #[cold]
    fn begin_rare_commit(
        &mut self,
        overlay: &Overlay,
        at: Timestamp,
        row: &[u8],
        undo_log: &mut Undoing,
        outbox: &mut Outbox,
    ) {
        if overlay.deletes_all_fields || overlay.empties_long_key(self) {
            outbox.log(Change::DeleteAll { prefix: &row_keys::contents(row) });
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
            self.remember(at, Undo::KeyMeta { was: self.meta }, undo_log);
            self.change_meta(overlay.meta, row, outbox);
        }
    }

    /// There is no `head` if the field's removal has been logged already.
    #[inline(never)]
    fn commit_field(
        &mut self,
        (field, value): (&FieldKey, Option<&Blob>),
        (at, is_shared): (Timestamp, bool),
        head: Option<&[u8]>,
        undo_log: &mut Undoing,
        outbox: &mut Outbox,
    ) {
        let (name, was) = (&field.name, self.fields.row(field).map(Blob::new));
        match (head.map(|head| row_keys::field(head, field)).as_deref(), &was, value) {
            (_, None, None) => return,
            (None, ..) => coverage::reached("one change empties a long key"),
            (Some(row), _, None) => outbox.log(Change::Delete { row }),
            (Some(row), None, Some(value)) => outbox.log(Change::Create { row, value }),
            (Some(row), _, Some(value)) => outbox.log(Change::Put { row, value }),
        }
        let growth = Growth::of(name, was.as_deref(), value.map(|it| &**it));
        let undo = match difference(was.as_ref(), value, is_shared) {
            Some(amount) => Undo::Added { field: Some(name.clone()), amount },
            None => Undo::Field { place: field.place as u32, name: name.clone(), was, growth },
        };
        self.remember(at, undo, undo_log);
        self.fields.set(field, value, self.written_in);
    }

    #[inline(never)]
    pub fn remember(&mut self, at: Timestamp, undo: Undo, undo_log: &mut Undoing) {
        undo_log.0.remember((undo_log.1, &mut self.past, &mut self.version), at, undo);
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
}

/// What a shared add added. Counters are exact modulo 2^64, since every true value fits.
fn difference(was: Option<&Blob>, now: Option<&Blob>, shared: bool) -> Option<i64> {
    shared.then(|| Some(integer(now?)?.wrapping_sub(integer(was?)?)))?
}
