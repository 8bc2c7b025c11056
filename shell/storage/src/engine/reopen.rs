//! Checks that the engine would open again.
//!
//! RocksDB reads its manifest, and each table's footer, properties and top index, only as it opens them.
//! So the scrub opens them afresh, in a second, read-only database that shares no cache with the first.

use std::sync::Arc;

use rocksdb::{Cache, DB, LiveFile, ReadOptions};

use super::{Engine, keys::Family, newest_ledger_table, options};
use crate::{
    Config,
    error::DiskError,
    layout::ENGINE,
    limits::reopen::{CACHE_BYTES, OPEN_FILES, TABLES_PER_CALL},
};

impl Engine {
    /// Opens the manifest, and some of the tables whose names follow `after`. Returns the last of those
    /// names if there are more.
    pub(super) fn reopen(&self, config: &Config, after: &str) -> Result<Option<String>, DiskError> {
        let mut tables = self.db.live_files()?;
        let newest = newest_ledger_table(&tables);
        tables.retain(|table| *table.name > *after);
        tables.sort_by(|a, b| a.name.cmp(&b.name));
        tables.truncate(TABLES_PER_CALL);
        self.db.disable_file_deletions()?;
        let opened = open_afresh(config, newest, &tables);
        self.db.enable_file_deletions()?;
        opened.map(|()| tables.get(TABLES_PER_CALL - 1).map(|last| last.name.clone()))
    }
}

fn open_afresh(config: &Config, newest: u64, tables: &[LiveFile]) -> Result<(), DiskError> {
    let cache = Cache::new_lru_cache(CACHE_BYTES);
    let mut database = options::database(config, false);
    database.set_max_open_files(OPEN_FILES);
    database.set_table_cache_num_shard_bits(0);
    let families =
        Family::ALL.map(|family| options::descriptor(family, config, &cache, &Arc::default()));
    let db =
        DB::open_cf_descriptors_read_only(&database, config.dir.join(ENGINE), families, false)?;
    // RocksDB takes a manifest that has lost its end for one whose last write was interrupted.
    if newest_ledger_table(&db.live_files()?) < newest {
        return Err(DiskError::Damaged(format!("engine: the manifest has lost table {newest}")));
    }
    for table in tables {
        let family = db.cf_handle(&table.column_family_name).expect("opened with every family");
        let first = table.start_key.as_deref().unwrap_or_default();
        let mut options = ReadOptions::default();
        options.set_total_order_seek(true);
        options.set_iterate_upper_bound([first, &[0]].concat());
        // A seek would otherwise pass over a table whose first rows have been deleted.
        #[expect(deprecated)]
        options.set_ignore_range_deletions(true);
        let mut cursor = db.raw_iterator_cf_opt(family, options);
        cursor.seek(first);
        cursor.status()?;
    }
    Ok(())
}
