//! Committing one key's changes, and all that the cache counts and remembers of that.

use tallyport_model::Blob;

use super::{Cache, Commits, Stamp};
use crate::{
    ids::{BatchId, KeyId},
    limits::cache_commit::MAX_GROUP_BYTES,
    locks::{LockRequest, only_adds},
    mvcc::{
        census,
        header::KeyMeta,
        key::{Key, edits::Edits, versions::Undoing},
        overlay::Overlay,
    },
    outbox::Outbox,
    row_keys::Space,
};

impl Cache {
    /// See [`Key::commit`]. `requests` are the locks under which this key was written.
    #[inline(never)]
    pub fn commit(
        &mut self,
        id: KeyId,
        overlay: &mut Overlay,
        stamp: Stamp,
        requests: &[LockRequest],
        outbox: &mut Outbox,
    ) {
        if overlay.deletes_all_fields {
            let fields = self.change(id, |key| key.fields.discard());
            self.discarded.extend(fields);
        }
        self.commit_by(id, stamp, outbox, |key, undo_log, outbox| {
            key.commit(overlay, stamp.at, |field| only_adds(requests, field), undo_log, outbox);
            true
        });
    }

    /// See [`Key::commit_superseded`].
    #[cold]
    pub fn commit_superseded(&mut self, id: KeyId, value: Blob, stamp: Stamp, outbox: &mut Outbox) {
        self.commit_by(id, stamp, outbox, |key, undo_log, outbox| {
            key.commit_superseded(value, stamp.at, undo_log, outbox);
            true
        });
    }

    /// See [`Key::commit_edits`].
    #[inline(always)]
    pub fn commit_edits(&mut self, id: KeyId, edits: Edits, stamp: Stamp, outbox: &mut Outbox) {
        self.commit_by(id, stamp, outbox, |key, undo_log, outbox| {
            key.commit_edits(edits, stamp.at, undo_log, outbox)
        });
    }

    /// `write` changes the key and logs its rows, and says whether it has written anything.
    #[inline(always)]
    fn commit_by(
        &mut self,
        id: KeyId,
        stamp: Stamp,
        outbox: &mut Outbox,
        write: impl FnOnce(&mut Key, &mut Undoing, &mut Outbox) -> bool,
    ) {
        let key = &mut self.keys[id.0 as usize];
        let (old_size, old_meta) = (census::size(&key.value), key.meta);
        let (bytes, remembered, logged) = (key.content_bytes(), self.undo_log.len(), outbox.size());
        let is_written = write(key, &mut Undoing(&mut self.undo_log, id), outbox);
        self.key_bytes = self.key_bytes - bytes + key.content_bytes();
        if !is_written {
            return;
        }
        // mutant: read_below_unlogged/3
        key.certain_after = key.certain_after.max(stamp.certain_after);
        let before = (old_size, old_meta.expires.map(i64::from));
        let is_counted =
            key.space == Space::Data && self.census.note_commit((id, key), before, stamp.at);
        if key.meta != old_meta || (old_size == 0) != (census::size(&key.value) == 0) {
            self.keep_count(id, (old_size > 0, old_meta), outbox.open_batch());
        }

        let written = outbox.size() - logged;
        self.committed_bytes += written;
        self.latest_entries = self.undo_log.len() - remembered;
        let (made, entries, counted) = (stamp.now, self.latest_entries, is_counted.into());
        match self.commits.back_mut() {
            Some(last) if last.made == made && last.written < MAX_GROUP_BYTES.get() => {
                last.entries += entries;
                last.counted += counted;
                last.written += written;
            }
            _ => self.commits.push_back(Commits { made, entries, counted, written }),
        }
    }

    /// Takes a commit that has created or deleted a key, or has changed its metadata from this.
    #[inline(never)]
    fn keep_count(&mut self, id: KeyId, (existed, meta): (bool, KeyMeta), batch: BatchId) {
        let key = &self.keys[id.0 as usize];
        if let Some(at) = key.meta.expires.filter(|_| key.meta != meta) {
            self.expiry_index.add(at.get(), batch);
        }
        match (key.space, existed, census::size(&key.value) > 0) {
            (Space::Data, false, true) => {
                self.key_count += 1;
                self.tally.iter_mut().for_each(|tally| tally.note(key.slot, 1));
                self.created.push_back((batch, id));
            }
            (Space::Data, true, false) => {
                self.key_count = self.key_count.saturating_sub(1);
                self.tally.iter_mut().for_each(|tally| tally.note(key.slot, -1));
            }
            _ => {}
        }
    }
}
