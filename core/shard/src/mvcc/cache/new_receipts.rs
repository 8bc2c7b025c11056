//! The receipts that anchors have logged and the engine may not have yet.
//!
//! An ID is nearly always used once. An anchor that finds it new, and stores its receipt in the same step,
//! needs no lock on it, and so no [`Key`]. The receipt waits in a queue until its
//! batch is stored. Whoever asks for the ID meanwhile gets a key that is filled from there.

use std::collections::VecDeque;

use tallyport_model::{
    Blob, Timestamp, codec,
    request::{Outcome, Receipt},
    rows::Query,
};

use super::{
    Cache, Stamp,
    index::{Index, NameHash},
};
use crate::{
    Engine,
    ids::{BatchId, KeyId},
    mvcc::{
        header::{self, KeyMeta, Value},
        key::Key,
        overlay::Overlay,
    },
    outbox::Outbox,
    row_keys,
};

/// Receipts are numbered modulo this, which leaves the index its mark for a vacant place.
const NUMBERS: u32 = 1 << 31;

#[derive(Default)]
pub struct NewReceipts {
    index: Index,
    queue: VecDeque<NewReceipt>,
    /// The number of the first in the queue.
    oldest: u32,
    pub bytes: usize,
}

struct NewReceipt {
    id: UnusedId,
    at: Timestamp,
    batch: BatchId,
    encoded: Blob,
}

/// An ID that has neither a receipt nor a key in memory. That holds only until another request runs.
pub struct UnusedId {
    /// The name of its row, which ends with the ID.
    row: Blob,
    length: u16,
    hash: NameHash,
}

/// Where a transaction's receipt is to go.
pub enum ReceiptPlace {
    Key(KeyId),
    New(UnusedId),
}

impl UnusedId {
    fn name(&self) -> &[u8] {
        &self.row[self.row.len() - usize::from(self.length)..]
    }
}

impl NewReceipt {
    #[inline]
    fn bytes(&self) -> usize {
        size_of::<NewReceipt>() + self.id.row.heap_bytes() + self.encoded.heap_bytes()
    }
}

impl NewReceipts {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    #[inline]
    pub fn prefetch(&self, hash: NameHash) {
        self.index.prefetch(hash);
    }

    /// Fills a key that has just been made, if its receipt is here.
    pub fn fill(&self, hash: NameHash, key: &mut Key) {
        if let Some(receipt) = self.find(hash, &key.name) {
            key.set_head(receipt.at, Value::String(receipt.encoded.clone()), KeyMeta::default());
            // mutant: new_receipt_awaits_log
            (key.written_in, key.certain_after) = (receipt.batch, receipt.batch);
        }
    }

    /// Forgets those that can now be read from the engine.
    pub fn note_stored(&mut self, stored: BatchId) {
        // mutant: new_receipt_kept_until_stored
        while let Some(receipt) = self.queue.pop_front_if(|receipt| receipt.batch <= stored) {
            self.queue.get(8).into_iter().for_each(|later| self.index.prefetch(later.id.hash));
            self.index.remove(receipt.id.hash, KeyId(self.oldest));
            self.oldest = (self.oldest + 1) % NUMBERS;
            self.bytes -= receipt.bytes();
        }
        // A stall of the engine must not leave its room taken for ever.
        if self.queue.is_empty() && self.queue.capacity() > 1 << 14 {
            *self = NewReceipts::default();
        }
    }

    #[inline]
    fn find(&self, hash: NameHash, id: &[u8]) -> Option<&NewReceipt> {
        let get =
            |number: KeyId| &self.queue[(number.0.wrapping_sub(self.oldest) % NUMBERS) as usize];
        self.index.find(hash, |number| get(number).id.name() == id).map(get)
    }

    #[inline]
    fn push(&mut self, receipt: NewReceipt) {
        self.index
            .insert(receipt.id.hash, KeyId((self.oldest + self.queue.len() as u32) % NUMBERS));
        self.bytes += receipt.bytes();
        self.queue.push_back(receipt);
    }
}

impl Cache {
    /// The ID, if nothing in memory has it and the engine can say at once that it has no receipt.
    #[inline]
    pub fn find_unused(&self, id: &[u8], row: &[u8], engine: &mut Engine) -> Option<UnusedId> {
        let (hash, length) = (NameHash::of(id), id.len().try_into().ok()?);
        // mutant: unused_id_has_no_key
        let is_known = self.receipts.find(hash, |key| *self[key].name == *id).is_some()
            // mutant: unused_id_has_no_new_receipt
            || self.new_receipts.find(hash, id).is_some();
        let query = (!is_known).then(|| Query::Row(Blob::new(row)))?;
        // mutant: unused_id_has_no_row
        let is_unused = engine(&query)?.is_empty();
        let Query::Row(row) = query else { unreachable!("it asks for a row") };
        is_unused.then_some(UnusedId { row, length, hash })
    }

    /// A key for an ID that an intent is about to lock.
    pub fn add_unused(&mut self, id: &UnusedId) -> KeyId {
        let key = self.find(row_keys::Space::Receipts, &Blob::new(id.name()));
        let missing = self.latest_deletion;
        self.change(key, |key| key.set_head(missing, Value::Missing, KeyMeta::default()));
        key
    }

    pub fn id_at<'a>(&'a self, place: &'a ReceiptPlace) -> &'a [u8] {
        match place {
            ReceiptPlace::Key(key) => &self[*key].name,
            ReceiptPlace::New(id) => id.name(),
        }
    }

    #[inline]
    pub fn store_receipt(
        &mut self,
        place: ReceiptPlace,
        receipt: &Receipt,
        stamp: Stamp,
        outbox: &mut Outbox,
    ) {
        let encoded = Blob::new(outbox.encode_with(|out| write_receipt(receipt, out)));
        match place {
            ReceiptPlace::Key(key) => self.commit_receipt(key, encoded, stamp, outbox),
            ReceiptPlace::New(id) => {
                let value = Value::String(encoded);
                let head =
                    |out: &mut Vec<u8>| header::write((stamp.at, &value, KeyMeta::default()), out);
                outbox.changes.put_with(false, |out| out.extend_from_slice(&id.row), head);
                let Value::String(encoded) = value else { unreachable!("it is a string") };
                let (at, batch) = (stamp.at, outbox.open_batch());
                self.new_receipts.push(NewReceipt { id, at, batch, encoded });
            }
        }
    }

    #[inline(never)]
    fn commit_receipt(&mut self, id: KeyId, encoded: Blob, stamp: Stamp, outbox: &mut Outbox) {
        assert!(self[id].value.text().is_none(), "a receipt never changes");
        let mut overlay = Overlay::of(&self[id]);
        overlay.set(&self[id], None, Some(encoded));
        self.commit(id, &mut overlay, stamp, &[], outbox);
        self.keep_receipt(id, stamp.now);
    }
}

/// Writes a receipt as serde would, which the commonest need not wait for.
#[inline]
pub fn write_receipt(receipt: &Receipt, out: &mut Vec<u8>) {
    #[inline(never)]
    fn write_any(receipt: &Receipt, out: &mut Vec<u8>) {
        codec::encode_into(receipt, out);
    }
    match &receipt.outcome {
        Outcome::Committed { outputs, memo } if outputs.is_empty() => {
            out.extend_from_slice(&receipt.fingerprint.to_le_bytes());
            out.extend_from_slice(&[0, 0]);
            codec::put_number(memo.len() as u64, out);
            memo.append_to(out);
        }
        _ => write_any(receipt, out),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plain_receipt_is_written_as_serde_writes_it() {
        for length in [0, 5, 300] {
            let (outputs, memo) = (Default::default(), Blob::new(&vec![7; length]));
            let receipt =
                Receipt { fingerprint: 513, outcome: Outcome::Committed { outputs, memo } };
            let mut row = Vec::new();
            write_receipt(&receipt, &mut row);
            assert_eq!(row, codec::encode(&receipt));
        }
    }
}
