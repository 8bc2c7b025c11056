//! How RocksDB is set up. journal/decisions/storage-engine.md has the measurements behind each choice.
//!
//! Half of the memory budget is the one cache that rows, indexes and filters compete for. The
//! other half is in thirds: the stage, a write buffer that is filling, and one being flushed.

use std::{sync::Once, thread};

use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, ChecksumType, ColumnFamilyDescriptor,
    DBCompressionType, Env, InfoLogger, LogLevel, Options, SliceTransform,
};

use super::keys::{Family, stem};
use crate::{Config, config::MIB};

/// Compaction yields to the workers, but still gets a quarter of a busy core. At the lowest
/// priority it would get nothing under load, until writes stalled.
const COMPACTION_NICENESS: i32 = 5;
/// Values from this size on are written once, beside the tables, and not at every compaction.
const BLOB_BYTES: u64 = 1024;
/// A hash of a few kilobytes usually lies in one block of this size, and so takes one read.
const CONTENTS_BLOCK_BYTES: usize = 8 << 10;
/// A newer RocksDB would otherwise write its own default, which the release before could not read.
/// Raising this is a change of the disk's format.
const TABLE_FORMAT: i32 = 7;
/// A compaction of level 0 rewrites all of the level below, which is many times a flush, so it waits
/// for this many files. Their filters keep them out of most reads.
const LEVEL_ZERO_TRIGGER: i32 = 8;
/// With this many files in level 0, writes wait for a compaction.
pub const LEVEL_ZERO_LIMIT: i32 = 24;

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
    options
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

pub fn family(family: Family, config: &Config, cache: &Cache) -> ColumnFamilyDescriptor {
    let buffer = config.write_buffer;
    let mut options = Options::default();
    options.set_compression_type(DBCompressionType::None);
    options.set_disable_auto_compactions(config.is_damaged);
    options.set_write_buffer_size(buffer);
    options.set_max_write_buffer_number(2);
    // Writes never wait inside RocksDB, so it cannot pace them. It takes them until it must stop.
    options.set_level_zero_slowdown_writes_trigger(LEVEL_ZERO_LIMIT);
    options.set_level_zero_stop_writes_trigger(LEVEL_ZERO_LIMIT);
    options.set_soft_pending_compaction_bytes_limit(0);
    options.set_arena_block_size((buffer / 32).min(1 << 20));
    options.set_max_bytes_for_level_base(4 * buffer as u64);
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
    if family == Family::Ledger {
        options.set_level_zero_file_num_compaction_trigger(2);
    } else {
        options.set_level_zero_file_num_compaction_trigger(LEVEL_ZERO_TRIGGER);
        add_filters(&mut options, &mut table);
        options.set_enable_blob_files(true);
        options.set_min_blob_size(BLOB_BYTES);
        options.set_blob_file_size(blob_file_size(config));
        options.set_blob_cache(cache);
        // Only `reclaim` collects blob files. Otherwise every compaction would move the oldest values.
        options.set_enable_blob_gc(false);
    }
    if family == Family::Receipts {
        // Retired outcomes give their room back even when little else is being written.
        options.add_compact_on_deletion_collector_factory(4096, 2048, 0.5);
        let x = |name: &str| std::env::var(name).ok().map(|it| it.parse::<usize>().unwrap());
        if x("XOFF").is_none() {
            options.set_bottommost_compression_type(DBCompressionType::Zstd);
            options.set_bottommost_compression_options(-14, 1, 0, 0, true);
        }
        if x("XALL").is_some() {
            options.set_compression_type(DBCompressionType::Zstd);
            options.set_compression_options(-14, 1, 0, 0);
        }
        if x("XZBLOB").is_some() {
            options.set_blob_compression_type(DBCompressionType::Zstd);
            options = options.get_options_from_string("blob_compression_opts={level=1}").unwrap();
        }
        table.set_block_size(x("XBLOCK").unwrap_or(4096));
        options.set_min_blob_size(x("XBLOB").unwrap_or(1024) as u64);
    }
    if family == Family::Contents {
        table.set_block_size(CONTENTS_BLOCK_BYTES);
        options.set_prefix_extractor(SliceTransform::create(
            // Files record this name. Change it with `stem`, or their filters will hide rows.
            "tallyport.stem.2",
            |key| stem(key).unwrap_or(key),
            Some(|key| stem(key).is_some()),
        ));
    }
    options.set_block_based_table_factory(&table);
    ColumnFamilyDescriptor::new(family.name(), options)
}

/// Lets a lookup pass over the write buffers and files that lack its row.
fn add_filters(options: &mut Options, table: &mut BlockBasedOptions) {
    options.set_memtable_whole_key_filtering(true);
    options.set_memtable_prefix_bloom_ratio(0.01);
    table.set_bloom_filter(10.0, false);
    table.set_partition_filters(true);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);
}

pub fn blob_file_size(config: &Config) -> u64 {
    config.compaction_space() / 4
}
