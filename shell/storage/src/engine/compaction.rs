//! Compacts a range of keys, and may move the live values out of the oldest blob files meanwhile.
//!
//! The choice of files is an argument of each compaction, and never an option of the column family.
//! RocksDB takes a change of options for a good write to its manifest, and then deletes tables that a
//! failed write may have listed there. See journal/decisions/blob-collection.md.

use librocksdb_sys as ffi;
use rocksdb::{AsColumnFamilyRef, AsRawPtr, BottommostLevelCompaction};

use super::{Engine, keys::Family};

/// RocksDB's `BlobGarbageCollectionPolicy`.
const FORCE: i32 = 0;
const DISABLE: i32 = 1;

impl Engine {
    /// Also empties the oldest `blob_files` of the values in the range. Returns `false` if this, or
    /// anything else that RocksDB did meanwhile, failed.
    #[must_use]
    pub(super) fn compact(&self, family: Family, range: [&[u8]; 2], blob_files: u64) -> bool {
        // A compaction that is asked for returns no error. RocksDB counts them in its default family.
        let errors = || self.property(Family::Heads, c"rocksdb.background-errors");
        // mutant: options_at_run_time
        let before = errors();
        // RocksDB multiplies this by the number of files, and rounds down.
        let cutoff = (blob_files as f64 + 0.5) / self.blob_files(family).max(1) as f64;
        let policy = if blob_files > 0 { FORCE } else { DISABLE };
        let [start, end] = range;
        #[expect(unsafe_code, reason = "RocksDB's Rust library lacks the two options for blobs")]
        // SAFETY: the database, the family and the keys are borrowed for the whole call, and the
        // options are made here and destroyed after their last use.
        unsafe {
            let options = ffi::rocksdb_compactoptions_create();
            let bottom = BottommostLevelCompaction::ForceOptimized as u8;
            ffi::rocksdb_compactoptions_set_bottommost_level_compaction(options, bottom);
            ffi::rocksdb_compactoptions_set_blob_garbage_collection_policy(options, policy);
            ffi::rocksdb_compactoptions_set_blob_garbage_collection_age_cutoff(
                options,
                cutoff.min(1.0),
            );
            ffi::rocksdb_compact_range_cf_opt(
                self.db.as_raw_ptr(),
                self.family(family).inner(),
                options,
                start.as_ptr().cast(),
                start.len(),
                end.as_ptr().cast(),
                end.len(),
            );
            ffi::rocksdb_compactoptions_destroy(options);
        }
        errors() == before
    }

    pub(super) fn blob_files(&self, family: Family) -> u64 {
        self.property(family, c"rocksdb.num-blob-files")
    }
}
