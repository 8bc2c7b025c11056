//! Making a shard of an unfinished copy, when a recovery has left nothing better.
//!
//! Pages and changes were copied side by side, so a key that has several rows may lack some, or have them from
//! different moments. One pass over the rows deletes those keys, counts the rest, and indexes their lifetimes.

use tallyport_model::{
    Blob,
    codec::Malformed,
    collections::Audit,
    coverage,
    rows::{Change, Query, Row, names::Prefix},
};

use super::rows::Walk;
use crate::{
    ids::BatchId,
    limits::sifting::PAGE_ROWS,
    mvcc::header::{self, KeyMeta, Value},
    outbox::Outbox,
    row_keys::{self, KeyRow, Space},
};

pub struct Sifting {
    /// The engine has all of the copy once it has this batch.
    pub began_in: BatchId,
    pages: Walk,
    is_loading: bool,
    /// The key whose rows are being read.
    key: Option<Key>,
    kept: u64,
}

struct Key {
    head: Blob,
    value: Value,
    meta: KeyMeta,
    /// How many rows have followed the head, and their size as the head counts it.
    rows: usize,
    bytes: usize,
    audit: Audit,
    is_torn: bool,
}

impl Sifting {
    /// A receipt is one row, so all of those stay. The other kinds of row go.
    pub fn begin(outbox: &mut Outbox) -> Sifting {
        coverage::reached("split: a child sifts an unfinished copy");
        for prefix in Prefix::ALL {
            if !matches!(prefix, Prefix::Data | Prefix::Receipts) {
                outbox.log(Change::DeleteAll { prefix: &[prefix as u8] });
            }
        }
        let pages = Walk::of_data(PAGE_ROWS.get());
        Sifting { began_in: outbox.open_batch(), pages, is_loading: false, key: None, kept: 0 }
    }

    pub fn is_loading(&self) -> bool {
        self.is_loading
    }

    pub fn take_query(&mut self) -> Option<Query> {
        self.is_loading = true;
        self.pages.next_page()
    }

    /// Takes the answer to that query. After the last, it says how many keys are left.
    pub fn loaded(&mut self, page: &[Row], outbox: &mut Outbox) -> Result<Option<u64>, Malformed> {
        self.is_loading = false;
        self.pages.advance(page);
        page.iter().try_for_each(|row| self.add(row, outbox))?;
        if self.pages.position().is_some() {
            return Ok(None);
        }
        self.end_key(outbox);
        Ok(Some(self.kept))
    }

    fn add(&mut self, row: &Row, outbox: &mut Outbox) -> Result<(), Malformed> {
        let (name, part) = row_keys::parse_row(&row.name)?;
        if !self.key.as_ref().is_some_and(|key| row.name.starts_with(&key.head)) {
            self.end_key(outbox);
            let (_, value, meta) = match part {
                KeyRow::Head => header::decode(&row.value)?,
                _ => Default::default(),
            };
            let head =
                Blob::new(&row_keys::head(Space::Data, tallyport_model::Slot::of(name), name));
            let audit = Audit::of(meta.kind);
            self.key = Some(Key { head, value, meta, rows: 0, bytes: 0, audit, is_torn: false });
        }
        let key = self.key.as_mut().expect("it was begun above");
        match (part, &key.value) {
            (KeyRow::Head, _) => return Ok(()),
            (KeyRow::LongString, Value::LongString { .. }) => {}
            (KeyRow::Field(field), Value::Hash { .. }) => {
                key.bytes += field.name.len();
                key.audit.add(&field, &row.value);
            }
            _ => key.is_torn = true,
        }
        (key.rows, key.bytes) = (key.rows + 1, key.bytes + row.value.len());
        Ok(())
    }

    fn end_key(&mut self, outbox: &mut Outbox) {
        let Some(key) = self.key.take() else { return };
        // mutant: split_sifts_torn_keys
        if !key.is_whole() {
            coverage::reached("split: a key of an unfinished copy is torn");
            outbox.log(Change::Delete { row: &key.head });
            return outbox.log(Change::DeleteAll { prefix: &row_keys::contents(&key.head) });
        }
        self.kept += 1;
        if let Some(at) = key.meta.expires {
            outbox.log(Change::Put { row: &row_keys::expiry(at.get(), &key.head), value: &[] });
        }
    }
}

impl Key {
    fn is_whole(&self) -> bool {
        !self.is_torn
            && match self.value {
                Value::Missing => false,
                Value::String(_) => true,
                Value::LongString { length } => self.bytes == length as usize,
                // A collection from an old backup has never been weighed.
                Value::Hash { fields, bytes } => {
                    self.rows as u64 == fields
                        && self.bytes as u64 >= bytes
                        && self.audit.is_sound()
                }
            }
    }
}
