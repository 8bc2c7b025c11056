//! Passing a cache on: the leader lists its keys, and the [standby](crate::transferee_warm_up) loads
//! them and keeps them up with the log.

use tallyport_model::{
    Blob, Instant, Timestamp,
    codec::Malformed,
    leader_transfer::{Cached, WarmupKeys},
    rows::Change,
};

use super::{BlockedRequest, Cache};
use crate::{
    ids::{BatchId, KeyId},
    limits::warm_up::WARMUP_KEYS_PLACES,
    mvcc::{
        fields::Fields,
        header::{self, KeyMeta, Value},
        key::{Key, Part},
    },
    outbox::Outbox,
    row_keys::{self, KeyRow, Space},
};

impl Cache {
    /// Keys take the first free place, so those that are wanted most tend to come first.
    pub fn warmup_keys(&self, from: u32) -> WarmupKeys {
        let end = self.keys.places().min(from as usize + WARMUP_KEYS_PLACES.get());
        let keys = (from..end as u32).map(KeyId).filter_map(|id| {
            let key = self.get(id)?;
            let is_hash = matches!(key.value, Value::Hash { .. });
            let whole = is_hash && key.has(&Part::AllFields) && !self.is_huge(id);
            let is_useful = key.space == Space::Data && key.value != Value::Missing;
            is_useful.then(|| Cached { name: key.name.clone(), whole })
        });
        let next = (end < self.keys.places()).then_some(end as u32);
        WarmupKeys { from, keys: keys.collect(), next, total: self.keys.len() as u32 }
    }

    /// A table that outgrows its room is copied whole, and all the worker's requests wait for that.
    pub fn make_room(&mut self, keys: usize) {
        let keys = (2 * keys).min(self.budget / size_of::<Key>());
        self.keys.reserve(keys.saturating_sub(self.keys.len()));
        self.data.grow_to(keys / 2);
    }

    pub fn warm(&mut self, key: &Cached, outbox: &mut Outbox) {
        if row_keys::can_name(&key.name) {
            let id = self.find(Space::Data, &key.name);
            self.load(id, Part::Head, BlockedRequest::Nobody, outbox);
            if key.whole {
                self.load(id, Part::AllFields, BlockedRequest::Nobody, outbox);
            }
        }
    }

    /// Makes a change that another leader committed in `batch`. Returns the key that it deleted.
    pub fn follow(
        &mut self,
        change: Change,
        batch: BatchId,
        now: Instant,
    ) -> Result<Option<KeyId>, Malformed> {
        let (row, value) = match change {
            Change::Put { row, value } | Change::Create { row, value } => (row, Some(value)),
            Change::Delete { row } | Change::DeleteAll { prefix: row } => (row, None),
        };
        if row_keys::is_history(row) || crate::split::rows::deletes_slots(change) {
            return Ok(None);
        }
        if row.starts_with(row_keys::EXPIRIES) {
            self.expiry_index.add(row_keys::parse_expiry(row)?.0, batch);
            return Ok(None);
        }
        let (name, which) = row_keys::parse_row(row)?;
        let id = self.find(Space::of(row), &Blob::new(name));
        // mutant: heir_evicts
        self[id].written_in = batch;
        if !matches!(which, KeyRow::Head) {
            self.change(id, |key| match (which, change, value) {
                (_, Change::DeleteAll { .. }, _) => key.fields = Fields::none(),
                (KeyRow::Field(field), _, value) => {
                    key.fields.set(&field, value.map(Blob::new).as_ref(), batch)
                }
                (_, _, Some(text)) => key.value = Value::String(text.into()),
                (_, _, None) => {}
            });
            return Ok(None);
        }
        if self[id].space == Space::Data && self[id].value == Value::Missing {
            self.created.push_back((batch, id));
        }
        let missing = (self.latest_deletion, Value::Missing, KeyMeta::default());
        let (version, mut head, meta) = value.map_or(Ok(missing), header::decode)?;
        // A long string follows its head if it has changed. If not, the engine may still lack it.
        if matches!((&head, &self[id].value), (Value::LongString { .. }, Value::String(_))) {
            // mutant: heir_keeps_string
            head = self[id].value.clone();
        }
        self.change(id, |key| key.set_head(version, head, meta));
        if self[id].space == Space::Receipts {
            self.keep_receipt(id, now);
        }
        Ok(value.is_none().then_some(id))
    }

    /// Ends a batch. Its marks are all that tells when its keys were deleted.
    pub fn follow_marks(&mut self, key_count: u64, highest_commit: Timestamp, deleted: &[KeyId]) {
        self.key_count = key_count;
        for &id in deleted {
            if self[id].value == Value::Missing {
                // mutant: heir_dates_deletions
                self[id].set_head(highest_commit, Value::Missing, KeyMeta::default());
            }
        }
    }
}
