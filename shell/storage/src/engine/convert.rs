//! Rewrites what the engine holds, for a [migration](crate::migration). Nothing else may be using it.

use rocksdb::{ReadOptions, WriteBatch};
use tallyport_model::{GroupId, codec::Malformed};

use super::{
    Engine,
    keys::{self, Family},
};
use crate::{error::DiskError, limits::convert::BATCH_BYTES};

/// What becomes of a row.
pub(crate) enum Converted {
    Same,
    Value(Vec<u8>),
    /// The next format has no such row, so a log entry must not even delete it.
    Gone,
}

impl Engine {
    /// Converts the value of each row whose name starts with `prefix`, which may be empty.
    pub fn convert_rows(
        &self,
        group: GroupId,
        prefix: &[u8],
        convert: impl Fn(&[u8], &[u8]) -> Result<Converted, Malformed>,
    ) -> Result<(), DiskError> {
        let range = keys::row(group, prefix)..keys::after_rows(group, prefix);
        let convert = |key: &[u8], value: &[u8]| convert(&key[keys::ROW_HEADER..], value);
        // No conversion has had to look inside a chunk yet, since the formats that need one have none.
        for family in Family::SEALED {
            let mark = self.db.get_cf(self.family(Family::Ledger), keys::mark(group, family))?;
            assert!(
                mark.is_none() || !prefix.is_empty() && !Family::under(prefix).contains(&family)
            );
        }
        // Nor inside a leaf.
        assert!(group == GroupId::MAP || !Family::under(prefix).contains(&Family::Leaves));
        let mut families = Family::ALL.into_iter().filter(|it| !Family::ADDED.contains(it));
        families.try_for_each(|family| self.convert(family, range.clone(), convert))
    }

    /// Converts every group's [`Applied`](tallyport_model::disk::Applied).
    pub fn convert_applied(
        &self,
        convert: impl Fn(&[u8]) -> Result<Vec<u8>, Malformed>,
    ) -> Result<(), DiskError> {
        let range = vec![keys::APPLIED]..vec![keys::APPLIED + 1];
        self.convert(Family::Ledger, range, |_, value| convert(value).map(Converted::Value))
    }

    pub fn encoded_applied(&self, group: GroupId) -> Result<Option<Vec<u8>>, DiskError> {
        Ok(self.db.get_cf(self.family(Family::Ledger), keys::applied(group))?)
    }

    fn convert(
        &self,
        family: Family,
        range: std::ops::Range<Vec<u8>>,
        convert: impl Fn(&[u8], &[u8]) -> Result<Converted, Malformed>,
    ) -> Result<(), DiskError> {
        let (family, mut options) = (self.family(family), ReadOptions::default());
        options.set_iterate_range(range);
        options.fill_cache(false);
        let mut cursor = self.db.raw_iterator_cf_opt(family, options);
        cursor.seek_to_first();
        while cursor.valid() {
            let mut batch = WriteBatch::default();
            while let Some((key, value)) = cursor.item()
                && batch.size_in_bytes() < BATCH_BYTES
            {
                match convert(key, value)? {
                    Converted::Same => {}
                    Converted::Value(value) => batch.put_cf(family, key, value),
                    Converted::Gone => batch.delete_cf(family, key),
                }
                cursor.next();
            }
            self.with_retries(|| self.try_write(WriteBatch::from_data(batch.data())))?;
        }
        Ok(cursor.status()?)
    }
}
