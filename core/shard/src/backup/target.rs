//! What a restore and a standby both need in order to write a backup's entries.

use tallyport_model::{
    Blob, Clock, SlotRange, Timestamp, codec,
    collections::CollectionKind,
    control::{Content, Entry},
    rows::Change,
    step::UnixMillis,
};

use crate::{
    mvcc::header::{KeyMeta, Value},
    outbox::Outbox,
    row_keys::{self, FieldKey, Space},
    txn::receipt_gc::ReceiptGc,
};

/// What a restore needs of its leader, besides a [`Context`](crate::context::Context).
pub struct RestoreTarget<'a> {
    pub receipt_gc: &'a mut ReceiptGc,
    pub clock: &'a mut Clock,
    pub batch_is_full: bool,
    /// The slots that are the shard's own just now.
    pub owned: SlotRange,
}

/// Logs the rows of one entry of a backup. They bypass the cache.
pub(super) fn write_entry(entry: Entry, at: Timestamp, outbox: &mut Outbox) {
    let space = if entry.is_receipt() { Space::Receipts } else { Space::Data };
    let head = row_keys::head(space, entry.slot(), &entry.name);
    let meta = |kind, expires: Option<UnixMillis>| KeyMeta {
        kind,
        expires: expires.and_then(|at| at.max(1).try_into().ok()),
    };
    let mut put_field = |field: FieldKey, value: &[u8]| {
        outbox.log(Change::Put { row: &row_keys::field(&head, &field), value })
    };
    let (value, meta) = match entry.content {
        Content::Field { field, value } => return put_field(FieldKey::of(field), &value),
        Content::Row { place, name, value } => {
            return put_field(FieldKey::new(place, name), &value);
        }
        Content::String { value, expires } => {
            (Value::String(value), meta(CollectionKind::HASH, expires))
        }
        Content::Collection { size, kind, expires, bytes } => {
            (Value::Hash { fields: size, bytes }, meta(kind, expires))
        }
        Content::UnweighedCollection { size, kind, expires } => {
            (Value::Hash { fields: size, bytes: 0 }, meta(kind, expires))
        }
        Content::Receipt(receipt) => {
            (Value::String(Blob::new(&codec::encode(&receipt))), KeyMeta::default())
        }
    };
    match &*value.in_head(space) {
        value if meta == KeyMeta::default() => outbox.put(&head, &(at, value)),
        value => outbox.put(&head, &(at, value, meta)),
    }
    if let Some(text) = value.text().filter(|_| value.is_long_text(space)) {
        outbox.log(Change::Put { row: &row_keys::contents(&head), value: text });
    }
    if let Some(expires) = meta.expires {
        outbox.log(Change::Put { row: &row_keys::expiry(expires.get(), &head), value: &[] });
    }
}
