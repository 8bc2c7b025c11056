//! The storage engine keeps every replica's rows in one RocksDB, behind a write-back buffer, the
//! [`stage`]. RocksDB's own write-ahead log is off, since the Raft log serves as one.
//!
//! Each write carries its group's [`Applied`], and a flush takes whole writes. So a crash leaves a
//! group at the end of some write, and the Raft log supplies the rest.

mod activity;
mod change;
mod compaction;
mod convert;
mod cursor;
pub(crate) mod debt;
mod freed;
pub mod keys;
pub(crate) mod leaves;
mod options;
mod page_cache;
mod read;
mod receipt_bound;
pub(crate) mod reclaim;
mod reopen;
mod run;
pub(crate) mod scrub;
pub(crate) mod sealed;
mod stage;
mod writer;

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{Arc, Mutex, atomic::AtomicU64},
    thread,
    time::Instant,
};

use rocksdb::{
    Cache, ColumnFamily, DB, ErrorKind, ReadOptions, ReadTier, WriteBatch, WriteOptions, properties,
};
use tallyport_model::{
    GroupId,
    codec::{self, Malformed},
    disk::Applied,
};

use self::{
    activity::Activity, keys::Family, leaves::tidy::Untidy, receipt_bound::ReceiptBound,
    stage::Stages,
};
pub(crate) use self::{
    convert::Converted,
    writer::{Job, write},
};
use crate::{
    Config, OpenError,
    config::Access,
    directory::Directory,
    error::DiskError,
    fs_util,
    layout::ENGINE,
    limits::{
        engine::{FLUSH_RETRY_DELAY, STALL_POLL_INTERVAL, STALL_TIMEOUT},
        options::LEVEL_ZERO_LIMIT,
    },
    space::Space,
};

const BOTTOM_LEVEL: i32 = 6;

pub(crate) struct Engine {
    db: DB,
    stages: Stages,
    /// For the loose receipts of all groups.
    receipt_bound: ReceiptBound,
    cache: Cache,
    untidy: Arc<Untidy>,
    space: Arc<Space>,
    /// See [`options::base_level_bytes`] and [`Config::compaction_space`].
    base_of_leaves: u64,
    compaction_space: u64,
    /// These are made once, since nearly every transaction uses them.
    without_io: ReadOptions,
    with_files: ReadOptions,
    scan_miss_estimator: read::MissEstimator,
    activity: Mutex<Activity>,
    /// Held for the whole of a flush, so that only one thread retries one.
    flushing: Mutex<()>,
    pub scrubbed: scrub::Counters,
    /// How many deleted rows the pages of scans have stepped over.
    pub passed_rows: AtomicU64,
}

impl Engine {
    pub fn open(
        config: &Config,
        directory: &Directory,
        space: Arc<Space>,
        access: Access,
    ) -> Result<Engine, OpenError> {
        let (cache, untidy) = (options::cache(config), Arc::default());
        let database = options::database(config, directory.is_new());
        let path = config.dir.join(ENGINE);
        if access == Access::ReadOnly {
            restore_current(&path)?;
        }
        let open = |families: &[Family]| {
            let families =
                families.iter().map(|&it| options::descriptor(it, config, &cache, &untidy));
            match access {
                Access::ReadOnly => {
                    DB::open_cf_descriptors_read_only(&database, &path, families, false)
                }
                Access::ReadWrite => DB::open_cf_descriptors(&database, &path, families),
            }
        };
        // An earlier release made only the first families, and a crash may have come as the rest were added.
        let mut families = Family::ALL.to_vec();
        let db = loop {
            let db = open(&families);
            let is_lacking = |family: &Family| {
                let error = format!("Column family not found: {}", family.name());
                db.as_ref().is_err_and(|it| it.as_ref().ends_with(&error))
            };
            let Some(lacking) = Family::ADDED.into_iter().find(is_lacking) else { break db };
            families.retain(|&family| family != lacking);
        };
        let db = db.map_err(|error| match error.kind() {
            // The options are always the same, so the manifest has lost its list of families.
            ErrorKind::InvalidArgument if !is_failed_probe(error.as_ref()) => {
                OpenError::Damaged(format!("engine: {error}"))
            }
            _ => OpenError::from_library(error),
        })?;
        let without_io = reading(ReadTier::BlockCache);
        let receipts = db.cf_handle(Family::Receipts.name()).expect("opened with every family");
        let mut engine = Engine {
            receipt_bound: ReceiptBound::recover(&db, receipts),
            db,
            stages: Stages::new(config.write_buffer),
            cache,
            untidy,
            space,
            base_of_leaves: options::base_level_bytes(Family::Leaves, config),
            compaction_space: config.compaction_space(),
            without_io,
            with_files: ReadOptions::default(),
            scan_miss_estimator: Default::default(),
            activity: Default::default(),
            flushing: Mutex::default(),
            scrubbed: Default::default(),
            passed_rows: 0.into(),
        };
        let (newest, synced) = (engine.newest_table()?, directory.watermarks().table);
        // mutant: engine_witness
        if newest < synced {
            let detail = format!("the engine ends at table {newest}, but {synced} was synced");
            return Err(OpenError::Damaged(detail));
        }
        match engine.owner(directory).map_err(OpenError::from_library)? {
            Some(owner) if owner == codec::encode(&directory.node()) => {}
            _ => return Err(OpenError::Damaged("the engine is empty or another node's".into())),
        }
        engine.recover_marks()?;
        let has_leaves = engine.db.get_cf(engine.family(Family::Ledger), keys::HAS_LEAVES);
        let has_leaves = has_leaves.map_err(OpenError::from_library)?.is_some();
        // mutant: leaves_family_lost
        if has_leaves
            && [Family::Leaves, Family::Bounds]
                .iter()
                .any(|it| engine.db.cf_handle(it.name()).is_none())
        {
            return Err(OpenError::Damaged("the engine has lost a family of leaves".into()));
        }
        for family in Family::ADDED {
            if access == Access::ReadWrite && engine.db.cf_handle(family.name()).is_none() {
                let options = options::family(family, config, &engine.cache, &engine.untidy);
                engine.db.create_cf(family.name(), &options).map_err(OpenError::from_library)?;
                tracing::info!("gave the engine the family {}", family.name());
            }
        }
        if access == Access::ReadWrite && !has_leaves {
            engine.begin_leaves()?;
        }
        Ok(engine)
    }

    fn owner(&self, directory: &Directory) -> Result<Option<Vec<u8>>, rocksdb::Error> {
        let ledger = self.family(Family::Ledger);
        if directory.is_new() {
            let mut batch = WriteBatch::default();
            batch.put_cf(ledger, keys::OWNER, codec::encode(&directory.node()));
            self.try_write(batch)?;
            self.try_flush()?;
        }
        self.db.get_cf(ledger, keys::OWNER)
    }

    /// The number of the ledger's newest table. It rises with every flush, and never falls.
    pub fn newest_table(&self) -> Result<u64, DiskError> {
        Ok(newest_ledger_table(&self.db.live_files()?))
    }

    /// Each group's state as a crash would leave it.
    pub fn flushed(&self) -> Result<BTreeMap<GroupId, Applied>, DiskError> {
        let (ledger, persisted) = (self.family(Family::Ledger), reading(ReadTier::Persisted));
        // Only a lookup can skip the write buffers, so the iterator just supplies the keys.
        let mut cursor = self.db.raw_iterator_cf(ledger);
        cursor.seek([keys::APPLIED]);
        let mut flushed = BTreeMap::new();
        while let Some(key @ [keys::APPLIED, group @ ..]) = cursor.key() {
            let bad_name = |_| Malformed::new("the row's name has no group").in_row(key);
            let group = GroupId(u16::from_be_bytes(group.try_into().map_err(bad_name)?));
            if let Some(applied) = self.db.get_pinned_cf_opt(ledger, key, &persisted)? {
                flushed.insert(group, codec::decode(&applied)?);
            }
            cursor.next();
        }
        cursor.status()?;
        Ok(flushed)
    }

    /// Deletes these groups' rows, durably.
    pub fn forget(&self, groups: impl Iterator<Item = GroupId>) -> Result<(), OpenError> {
        // This runs as the disk opens, when no flush is under way for it to wait on.
        let written =
            self.db.write_without_wal(self.removal(groups)).and_then(|()| self.try_flush());
        written.map_err(OpenError::from_library)
    }

    /// Makes every finished write durable.
    pub fn flush(&self) -> Result<(), DiskError> {
        self.stages.groups().into_iter().try_for_each(|group| self.spill_if_sound(group))?;
        let _alone = self.flushing.lock().expect("not poisoned");
        let mut retry_at = Instant::now();
        self.with_retries(|| {
            while Instant::now() < retry_at && self.space.wait_for_room() {}
            self.try_flush().inspect_err(|_| retry_at = Instant::now() + FLUSH_RETRY_DELAY)
        })
    }

    /// Fails with `Incomplete` where RocksDB would have waited for a flush or a compaction. A write
    /// must never wait inside RocksDB: if that flush found no space, RocksDB's recovery would wait
    /// for the write, and the write for the recovery.
    fn try_write(&self, batch: WriteBatch) -> Result<(), rocksdb::Error> {
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        options.set_no_slowdown(true);
        self.db.write_opt(batch, &options)
    }

    /// Returns once RocksDB is neither stalled nor out of space, which only a write can find out.
    fn wait_until_writable(&self) -> Result<(), DiskError> {
        self.with_retries(|| self.try_write(WriteBatch::default()))
    }

    /// Waits a while for RocksDB to take writes again. Returns whether to try again.
    fn wait_out_stall(&self) -> bool {
        let is_stalled = || self.db.property_int_value(properties::IS_WRITE_STOPPED) == Ok(Some(1));
        let give_up_at = Instant::now() + STALL_TIMEOUT;
        thread::sleep(STALL_POLL_INTERVAL);
        while is_stalled() && Instant::now() < give_up_at {
            thread::sleep(STALL_POLL_INTERVAL);
        }
        // On a full disk the stall may never end, and must not keep the disk from closing.
        !(self.space.is_stopping() && self.space.is_full() && is_stalled())
    }

    fn try_flush(&self) -> Result<(), rocksdb::Error> {
        self.db.flush_cfs_opt(&Family::ALL.map(|family| self.family(family)), &Default::default())
    }

    /// A number that changes with every flush.
    pub fn version(&self) -> u64 {
        self.total(properties::CURRENT_SUPER_VERSION_NUMBER)
    }

    pub fn compaction_lags(&self) -> bool {
        let in_level_zero = |family| {
            self.db
                .property_int_value_cf(self.family(family), c"rocksdb.num-files-at-level0")
                .ok()?
        };
        let most = Family::ALL.into_iter().filter_map(in_level_zero).max();
        most.is_some_and(|files| 2 * files >= LEVEL_ZERO_LIMIT as u64)
    }

    pub fn size(&self) -> u64 {
        self.total(properties::TOTAL_SST_FILES_SIZE) + self.total(c"rocksdb.total-blob-file-size")
    }

    pub fn memory(&self) -> u64 {
        self.total(properties::SIZE_ALL_MEM_TABLES)
            + (self.cache.get_usage() + self.stages.size()) as u64
    }

    /// About how much the engine's files will grow at the next flush.
    pub fn unflushed(&self) -> u64 {
        self.total(properties::CUR_SIZE_ALL_MEM_TABLES) + self.stages.size() as u64
    }

    /// The space that the engine will soon take, with no further writes: for its next flush, and for
    /// a while for its next compaction of level 0, which is the one kind that cannot be done in steps.
    /// What that has written already is not needed again.
    pub fn space_needed(&self) -> Result<u64, DiskError> {
        // Listing every table is too slow to do all the time.
        let tables = self.space.is_scarce().then(|| self.db.live_files()).transpose()?;
        let compaction = |family: Family| {
            let tables =
                tables.iter().flatten().filter(|it| it.column_family_name == family.name());
            let mut levels = BTreeMap::<i32, u64>::new();
            tables.for_each(|table| *levels.entry(table.level).or_default() += table.size as u64);
            // A small family's level 0 goes straight into the last level, for some of which the reserve has room.
            let last = levels.remove(&BOTTOM_LEVEL).filter(|_| family == Family::Leaves);
            let last = last.filter(|&size| size <= self.base_of_leaves).unwrap_or(0);
            let beyond_reserve = last.saturating_sub(self.compaction_space);
            if levels.contains_key(&0) {
                levels.values().take(2).sum::<u64>() + beyond_reserve
            } else {
                0
            }
        };
        let compaction = Family::ALL.into_iter().map(compaction).max().unwrap_or(0);
        let begun = tables.map_or(0, |tables| self.passing_bytes(&tables));
        Ok(self.unflushed() + compaction.saturating_sub(begun))
    }

    /// The size of the tables that are not among the `live` ones. Compactions are writing those, or have
    /// just replaced them, so as much will be free again.
    fn passing_bytes(&self, live: &[rocksdb::LiveFile]) -> u64 {
        let files = fs_util::list(self.db.path(), |name| name.ends_with(".sst"));
        let all: u64 = files.iter().flatten().flat_map(std::fs::metadata).map(|it| it.len()).sum();
        all.saturating_sub(live.iter().map(|table| table.size as u64).sum())
    }

    fn total(&self, property: impl rocksdb::CStrLike + Copy) -> u64 {
        Family::ALL.into_iter().map(|family| self.property(family, property)).sum()
    }

    fn property(&self, family: Family, property: impl rocksdb::CStrLike) -> u64 {
        let value = |family| self.db.property_int_value_cf(family, property).ok()?;
        self.db.cf_handle(family.name()).and_then(value).unwrap_or(0)
    }

    fn family(&self, family: Family) -> &ColumnFamily {
        self.db.cf_handle(family.name()).expect("opened with every family")
    }

    /// Repeats a write while RocksDB is stalled or out of space. It resumes by itself when there is room, and
    /// writes the files that failed afresh.
    fn with_retries<T>(
        &self,
        mut write: impl FnMut() -> Result<T, rocksdb::Error>,
    ) -> Result<T, DiskError> {
        loop {
            match write() {
                Err(error) if is_out_of_space(&error) && self.space.wait_for_room() => {}
                Err(error) if error.kind() == ErrorKind::Incomplete && self.wait_out_stall() => {}
                result => return Ok(result?),
            }
        }
    }
}

fn newest_ledger_table(tables: &[rocksdb::LiveFile]) -> u64 {
    let ledger = tables.iter().filter(|it| it.column_family_name == Family::Ledger.name());
    let numbers = ledger.filter_map(|it| Path::new(&it.name).file_stem()?.to_str()?.parse().ok());
    numbers.max().unwrap_or(0)
}

/// A sync that finds no space is a failed sync like any other. RocksDB tells us only in words.
fn is_out_of_space(error: &rocksdb::Error) -> bool {
    let text = error.as_ref();
    (text.contains("No space left") && !is_sync(text))
        || error.kind() == ErrorKind::CompactionTooLarge
}

fn is_sync(text: &str) -> bool {
    ["While fsync", "While fdatasync", "While sync"].iter().any(|it| text.contains(it))
}

/// RocksDB tries its options out by opening `CURRENT`, and blames them for any error in that.
fn is_failed_probe(text: &str) -> bool {
    ["Direct I/O is not supported", "incompatible with filesystem: IO error"]
        .iter()
        .any(|it| text.contains(it))
        && !text.contains("No such file")
}

/// `CURRENT` only names the manifest. If it names none that exists, it is pointed at the oldest: a
/// newer one may be unfinished. The checks that follow show whether that was right.
fn restore_current(path: &Path) -> Result<(), OpenError> {
    let manifests = fs_util::list(path, |name| name.starts_with("MANIFEST-"))?;
    let lines = manifests.iter().filter_map(|it| Some(format!("{}\n", it.file_name()?.display())));
    let lines: Vec<_> = lines.map(String::into_bytes).collect();
    let oldest = lines.first().ok_or(OpenError::Damaged("the engine has no manifest".into()))?;
    let current = fs_util::read_if_found(&path.join("CURRENT"))?;
    if !lines.contains(&current.unwrap_or_default()) {
        fs_util::write_durably(&path.join("CURRENT"), oldest)?;
    }
    Ok(())
}

fn reading(tier: ReadTier) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_read_tier(tier);
    options
}

#[cfg(test)]
mod tests {
    use tallyport_model::{NodeId, ReplicaId};

    use super::*;
    use crate::Disk;

    #[test]
    fn an_engine_that_has_dropped_its_last_replica_is_not_taken_for_one_that_lost_a_table() {
        let dir = tempfile::tempdir().unwrap();
        let config = Config { reserve: Some(0), ..Config::new(dir.path(), 8 << 20, 1) };
        let (disk, _) = Disk::open(&config, |_, _| {}).unwrap();
        let (engine, (position, membership)) = (&disk.shared.engine, Default::default());
        let applied = Applied { replica: ReplicaId::new(NodeId(1), 0), position, membership };
        let ledger = engine.family(Family::Ledger);
        let compact =
            || engine.db.compact_range_cf(ledger, None::<&[u8]>, Some(&[keys::APPLIED, 1]));
        #[expect(clippy::disallowed_methods, reason = "no write fails here")]
        engine.db.set_options_cf(ledger, &[("disable_auto_compactions", "true")]).unwrap();
        engine.db.compact_range_cf(ledger, None::<&[u8]>, None::<&[u8]>);
        for applied in [Some(&applied), None] {
            engine.clear(GroupId(0), applied).unwrap();
            engine.flush().unwrap();
            let flushed = engine.newest_table().unwrap();
            compact();
            assert!(engine.newest_table().unwrap() >= flushed);
        }
    }

    /// The script `failed_probe` has RocksDB say the second.
    #[test]
    fn a_failure_to_open_a_file_is_told_from_a_lost_family() {
        assert!(is_failed_probe("Direct I/O is not supported by the specified DB."));
        assert!(is_failed_probe(
            "Found options incompatible with filesystem: IO error: While open"
        ));
        assert!(!is_failed_probe("Column family not found: ledger"));
    }
}
