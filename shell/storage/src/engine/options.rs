//! How RocksDB is set up. journal/decisions/storage-engine.md has the measurements behind each choice.
//!
//! Up to half of the memory budget is the one cache that indexes, filters and some rows compete for. The
//! other half is in thirds: the stage, a write buffer that is filling, and one being flushed.

use std::{
    sync::{Arc, Once},
    thread,
};

use rocksdb::{
    AsRawPtr, BlockBasedIndexType, BlockBasedOptions, Cache, ChecksumType, ColumnFamilyDescriptor,
    DBCompressionType, Env, InfoLogger, LogLevel, Options, SliceTransform,
};

use super::{
    keys::{Family, stem},
    leaves::{self, tidy::Untidy},
    page_cache,
};
use crate::{
    Config,
    limits::{
        config::MIB,
        options::{
            BLOB_BYTES, COMPACTION_NICENESS, COMPRESSED_BLOB_BYTES, COMPRESSED_BLOCK_BYTES,
            CONTENTS_BLOCK_BYTES, LEVEL_ZERO_LIMIT, LEVEL_ZERO_TRIGGER, SEALED_LEVEL_BYTES,
            SEALED_LEVEL_ZERO_TRIGGER, ZSTD_LEVEL,
        },
    },
};

/// A newer RocksDB would otherwise write its own default, which the release before could not read.
/// Raising this is a change of the disk's format.
const TABLE_FORMAT: i32 = 7;

pub fn cache(config: &Config) -> Cache {
    // This kind takes no lock on a hit. Zero lets it size its own table as it fills.
    Cache::new_hyper_clock_cache(config.memory / 2, 0)
}

pub fn database(config: &Config, new: bool) -> Options {
    let compactions = i32::from(config.workers.div_ceil(2));
    start_compaction_threads(compactions);
    let mut options = Options::default();
    options.create_if_missing(new);
    options.set_paranoid_checks(!config.is_damaged);
    options.create_missing_column_families(new);
    // Without a write-ahead log, only this keeps the families at one checkpoint.
    options.set_atomic_flush(true);
    options.set_db_write_buffer_size(config.write_buffer);
    options.set_allow_concurrent_memtable_write(false);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_max_file_opening_threads(2);
    // An iterator fetches each large value by itself, so a copy of a shard needs the kernel to read ahead.
    options.set_advise_random_on_open(false);
    // Small, steady write-backs keep a flush from stalling the log's syncs. They are strict (below),
    // so that unwritten pages do not pile up in the page cache either.
    options.set_bytes_per_sync(MIB);
    // For each of a compaction's inputs, which may be dozens.
    options.set_compaction_readahead_size((config.memory / 512).clamp(64 << 10, 2 << 20));
    options.set_manifest_preallocation_size(0);
    options.set_max_manifest_file_size(16 << 20);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    // These have no setters. The last keeps a scan from stopping at the end of a stem unasked.
    let more = format!(
        "max_background_flushes=1;max_background_compactions={compactions};\
         strict_bytes_per_sync=true;prefix_seek_opt_in_only=true"
    );
    let mut options = options.get_options_from_string(more).expect("valid options");
    options.set_log_level(LogLevel::Warn);
    options.set_info_logger(InfoLogger::new_callback_logger(LogLevel::Warn, log_line));
    use_own_files(&mut options);
    options
}

#[expect(unsafe_code, reason = "only C++ can give RocksDB another file system")]
fn use_own_files(options: &mut Options) {
    unsafe extern "C" {
        fn tallyport_use_own_files(options: *mut librocksdb_sys::rocksdb_options_t);
    }
    // SAFETY: the options are borrowed for the call, which points them at an environment that is never freed.
    unsafe { tallyport_use_own_files(options.as_raw_ptr()) }
}

/// RocksDB logs with its mutex held, and a worker's read may need that mutex. So its lines must go
/// to no file on a disk that can stall. Its warnings are of write stalls, which are routine.
fn log_line(level: LogLevel, line: &str) {
    match level {
        LogLevel::Error | LogLevel::Fatal => tracing::warn!("the engine says: {line}"),
        _ => tracing::debug!("the engine says: {line}"),
    }
}

/// The pool belongs to the process, and its threads inherit the priority of whoever starts them.
fn start_compaction_threads(count: i32) {
    static STARTED: Once = Once::new();
    let start = move || {
        #[cfg(target_os = "linux")]
        let _ = rustix::process::nice(COMPACTION_NICENESS);
        Env::new().map(|mut env| env.set_low_priority_background_threads(count))
    };
    // On failure RocksDB starts its own, at the usual priority.
    STARTED.call_once(|| drop(thread::spawn(start).join()));
}

pub fn descriptor(
    which: Family,
    config: &Config,
    cache: &Cache,
    untidy: &Arc<Untidy>,
) -> ColumnFamilyDescriptor {
    ColumnFamilyDescriptor::new(which.name(), family(which, config, cache, untidy))
}

pub fn family(family: Family, config: &Config, cache: &Cache, untidy: &Arc<Untidy>) -> Options {
    let buffer = config.write_buffer;
    // These have no setters. Only the sealed families compress their blobs. The blocks of a table that has
    // been deleted leave the cache at once, where they would otherwise fill it.
    let more = format!("blob_compression_opts={{level={ZSTD_LEVEL}}};uncache_aggressiveness=300");
    let mut options = Options::default().get_options_from_string(more).expect("valid options");
    options.set_compression_type(DBCompressionType::None);
    options.set_disable_auto_compactions(config.is_damaged);
    options.set_write_buffer_size(buffer);
    options.set_max_write_buffer_number(2);
    // Writes never wait inside RocksDB, so it cannot pace them. It takes them until it must stop.
    options.set_level_zero_slowdown_writes_trigger(LEVEL_ZERO_LIMIT);
    options.set_level_zero_stop_writes_trigger(LEVEL_ZERO_LIMIT);
    options.set_soft_pending_compaction_bytes_limit(0);
    options.set_arena_block_size((buffer / 32).min(1 << 20));
    options.set_max_bytes_for_level_base(base_level_bytes(family, config));
    // A compaction keeps its inputs until it ends, so it has to fit in the disk's reserve.
    options.set_max_compaction_bytes(config.compaction_space());
    options.set_target_file_size_base((config.compaction_space() / 8).min(64 * MIB));

    let mut table = BlockBasedOptions::default();
    table.set_format_version(TABLE_FORMAT);
    table.set_checksum_type(ChecksumType::XXH3);
    table.set_block_cache(cache);
    table.set_cache_index_and_filter_blocks(true);
    // In pieces, so that a miss reads one block of an index or filter and not megabytes.
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_metadata_block_size(16 << 10);
    table.set_pin_top_level_index_and_filter(true);
    if matches!(family, Family::Ledger | Family::Bounds) {
        options.set_level_zero_file_num_compaction_trigger(2);
    } else {
        options.set_level_zero_file_num_compaction_trigger(LEVEL_ZERO_TRIGGER);
        options.set_enable_blob_files(true);
        options.set_min_blob_size(least_blob_bytes(family));
        options.set_blob_file_size(blob_file_size(config));
        options.set_blob_cache(cache);
        page_cache::guard_blobs(&mut options);
        // Only `reclaim` collects blob files. Otherwise every compaction would move the oldest values.
        options.set_enable_blob_gc(false);
    }
    if family.is_sealed() {
        options.set_blob_compression_type(DBCompressionType::Zstd);
        // The tables hold only the chunks' keys. A blob file goes once they have merged with their deletions.
        options.set_level_zero_file_num_compaction_trigger(SEALED_LEVEL_ZERO_TRIGGER);
        options.set_max_bytes_for_level_base(SEALED_LEVEL_BYTES);
        options.set_target_file_size_base(SEALED_LEVEL_BYTES / 2);
        options.add_compact_on_deletion_collector_factory(256, 128, 0.5);
    } else if !matches!(family, Family::Ledger | Family::Bounds) {
        add_filters(&mut options, &mut table);
    }
    if family == Family::Receipts {
        // Retired outcomes give their room back even when little else is being written.
        options.add_compact_on_deletion_collector_factory(4096, 2048, 0.5);
        compress_last_level(&mut options, &mut table);
    }
    if family == Family::Leaves {
        leaves::merge::configure(&mut options, untidy);
    }
    if family == Family::Contents {
        table.set_block_size(CONTENTS_BLOCK_BYTES);
        // Each entry in a buffer's filter costs a cache miss, and a lookup can go by the stem's.
        options.set_memtable_whole_key_filtering(false);
        options.set_prefix_extractor(SliceTransform::create(
            // Files record this name. Change it with `stem`, or their filters will hide rows.
            "tallyport.stem.2",
            |key| stem(key).unwrap_or(key),
            Some(|key| stem(key).is_some()),
        ));
    }
    options.set_block_based_table_factory(&table);
    if matches!(family, Family::Heads | Family::Leaves) {
        page_cache::cache_no_rows(&mut options);
        // Keys lie where their names hash to. This has no setter, and changes nothing that is stored.
        let search = "block_based_table_factory={index_block_search_type=kInterpolation}";
        return options.get_options_from_string(search).expect("valid options");
    }
    options
}

/// Halves the space of outcomes and history. The upper levels are small and often rewritten, so they are
/// left alone. The cache holds blocks whole, so a worker never decompresses one.
/// journal/decisions/compression.md has the measurements.
fn compress_last_level(options: &mut Options, table: &mut BlockBasedOptions) {
    // These are RocksDB's defaults. The first two are only for zlib.
    let (window_bits, strategy, dictionary_bytes) = (-14, 0, 0);
    options.set_bottommost_compression_type(DBCompressionType::Zstd);
    options.set_bottommost_compression_options(
        window_bits,
        ZSTD_LEVEL,
        strategy,
        dictionary_bytes,
        true,
    );
    table.set_block_size(COMPRESSED_BLOCK_BYTES);
}

/// Lets a lookup pass over the write buffers and files that lack its row.
fn add_filters(options: &mut Options, table: &mut BlockBasedOptions) {
    options.set_memtable_whole_key_filtering(true);
    options.set_memtable_prefix_bloom_ratio(0.01);
    table.set_bloom_filter(10.0, false);
    table.set_partition_filters(true);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);
}

/// The most that the level below level 0 is meant to hold. Level 0 is compacted once it has so much, however
/// few its files, so in a load the usual size has leaves rewritten twice as often as [`LEVEL_ZERO_TRIGGER`] means
/// them to be. A small disk has no room for more. See journal/decisions/load-writes.md.
pub fn base_level_bytes(family: Family, config: &Config) -> u64 {
    let is_large = family == Family::Leaves && config.has_ample_reserve();
    config.write_buffer as u64 * if is_large { LEVEL_ZERO_TRIGGER as u64 } else { 4 }
}

/// Values from this size on lie in blob files.
pub fn least_blob_bytes(family: Family) -> u64 {
    match family {
        Family::Receipts => COMPRESSED_BLOB_BYTES,
        // Only a leaf of one large field stays so large.
        Family::Leaves => crate::limits::leaves::MOST_BYTES as u64 + 1,
        _ => BLOB_BYTES,
    }
}

pub fn blob_file_size(config: &Config) -> u64 {
    config.compaction_space() / 4
}

#[cfg(test)]
mod tests {
    use std::{
        fs,
        path::{Path, PathBuf},
    };

    use tallyport_model::{
        GroupId, NodeId, ReplicaId,
        disk::Applied,
        rows::{Query, Row},
    };

    use crate::{Config, Disk, engine::keys::Family, error::DiskError, fs_util, layout::ENGINE};

    const GROUP: GroupId = GroupId(0);

    /// Rows like those of trades' outcomes, in order.
    fn outcomes() -> Vec<Row> {
        let mut rng = fastrand::Rng::with_seed(1);
        let outcome = |time: u64| {
            let mut uuid = format!("{time:012x}{:020x}", rng.u128(..1 << 80));
            [20, 16, 12, 8].into_iter().for_each(|at| uuid.insert(at, '-'));
            let id = format!("{{p{}}}{uuid}", rng.u32(10_000..100_000));
            let (time, cursor) = (time.to_be_bytes(), rng.u32(..).to_be_bytes());
            let name = [&[2, 1], &time[2..], &cursor, &[0, 44], id.as_bytes()].concat();
            let random = rng.u128(..).to_le_bytes();
            let value = [&random[..3], b"clock\x01\x0b", &random[8..], &[0; 3]].concat();
            Row { name: name[..].into(), value: value[..].into() }
        };
        (1_800_000_000_000..).take(10_000).map(outcome).collect()
    }

    fn open(dir: &Path) -> Disk {
        let config = Config { reserve: Some(0), ..Config::new(dir, 32 << 20, 1) };
        Disk::open(&config, |_, _| {}).unwrap().0
    }

    /// Returns the size of the outcomes' table as it was flushed, and leaves them in the last level.
    fn store(disk: &Disk, rows: &[Row]) -> u64 {
        let (engine, (position, membership)) = (&disk.shared.engine, Default::default());
        let applied = Applied { replica: ReplicaId::new(NodeId(1), 0), position, membership };
        // Tables that overlap cannot just be moved down.
        for first in [0, 1] {
            let half: Vec<_> = rows.iter().skip(first).step_by(2).cloned().collect();
            engine.put(GROUP, &half, Some(&applied)).unwrap();
            engine.flush().unwrap();
        }
        let flushed = engine.size();
        assert!(engine.compact(Family::Receipts, [&[0], &[1]], 0));
        flushed
    }

    /// The path and the bytes of the table that has Zstandard's magic number at its start.
    fn compressed_table(dir: &Path) -> (PathBuf, Vec<u8>) {
        let tables = fs_util::list(&dir.join(ENGINE), |name| name.ends_with(".sst")).unwrap();
        let tables = tables.into_iter().filter_map(|it| Some((it.clone(), fs::read(it).ok()?)));
        let is_compressed =
            |bytes: &[u8]| bytes.windows(4).take(8).any(|it| it == b"\x28\xb5\x2f\xfd");
        let mut found = tables.filter(|it| is_compressed(&it.1));
        found.next().expect("RocksDB was built with Zstandard; if not, run `make rocksdb`")
    }

    #[test]
    fn outcomes_in_the_last_level_take_about_half_the_space_and_are_read_as_they_were() {
        let (dir, rows) = (tempfile::tempdir().unwrap(), outcomes());
        let disk = open(dir.path());
        let flushed = store(&disk, &rows) as usize;
        let compressed = compressed_table(dir.path()).1.len();
        assert!(compressed * 100 < flushed * 55, "{compressed} of {flushed}");

        let engine = &disk.shared.engine;
        assert!(engine.load(GROUP, &Query::Prefix("".into())).unwrap() == rows);
        for row in &rows {
            let found = engine.load(GROUP, &Query::Row(row.name.clone())).unwrap();
            assert_eq!(found, std::slice::from_ref(row));
        }
    }

    #[test]
    #[cfg_attr(not(target_os = "linux"), ignore = "it lists the open files in /proc")]
    fn only_some_blob_files_are_open_however_many_are_read() {
        let dir = tempfile::tempdir().unwrap();
        let disk = open(dir.path());
        let (db, family) = (&disk.shared.engine.db, disk.shared.engine.family(Family::Outcomes));
        let (values, mut uncached) = (
            || (0..400_u16).map(|it| it.to_be_bytes().repeat(1000)),
            rocksdb::ReadOptions::default(),
        );
        for value in values() {
            db.put_cf(family, &value[..2], &value).unwrap();
            db.flush_cf(family).unwrap();
        }
        uncached.fill_cache(false);
        for value in values().chain(values()) {
            assert!(db.get_cf_opt(family, &value[..2], &uncached).unwrap() == Some(value));
        }
        // The delete scheduler has some of them open too, for writing.
        let is_blob_reader = |link: &PathBuf| {
            let is_read = fs::symlink_metadata(link).is_ok_and(|it| it.permissions().readonly());
            is_read
                && fs::read_link(link).is_ok_and(|it| it.extension().is_some_and(|it| it == "blob"))
        };
        let links = fs_util::list(Path::new("/proc/self/fd"), |_| true).unwrap();
        assert!((100..300).contains(&links.into_iter().filter(is_blob_reader).count()));
        assert_eq!(disk.shared.engine.blob_files(Family::Outcomes), 400);
    }

    #[test]
    fn a_damaged_block_is_reported_and_is_not_taken_for_a_missing_outcome() {
        let (dir, rows) = (tempfile::tempdir().unwrap(), outcomes());
        let disk = open(dir.path());
        store(&disk, &rows);
        let (path, mut bytes) = compressed_table(dir.path());
        bytes[100] ^= 1;
        fs::write(path, bytes).unwrap();
        let found = disk.shared.engine.load(GROUP, &Query::Row(rows[0].name.clone()));
        assert!(matches!(found, Err(DiskError::Damaged(_))), "{found:?}");
    }
}
