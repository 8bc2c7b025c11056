#![allow(warnings, unsafe_code)]
use rocksdb::*; extern crate tallyport_storage;
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let d = std::fs::read(&a[1]).unwrap(); let n: f64 = a[2].parse().unwrap();
    let mut rows = vec![]; let mut r = &d[..];
    while !r.is_empty() { let mut t = || { let l = u32::from_le_bytes(r[..4].try_into().unwrap()) as usize; let v = &r[4..4+l]; r = &r[4+l..]; v }; rows.push((t(), t())); }
    for (name, kinds) in [("outcomes", &[2u8][..]), ("history", &[4, 5])] {
      for (on, block, restart, blob, bloom) in [(0,4096,16,1024,10.),(1,4096,16,1024,10.),(1,16384,16,1024,10.),(1,16384,16,1<<15,10.),(-1,16384,16,1<<15,10.),(1,32768,16,1<<15,10.),(3,16384,16,1<<15,10.)] {
        let dir = tempfile::tempdir().unwrap();
        let mut o = Options::default(); o.create_if_missing(true); o.set_compression_type(DBCompressionType::None);
        o.set_write_buffer_size(1<<30);
        o.set_enable_blob_files(true); o.set_min_blob_size(blob);
        let mut t = BlockBasedOptions::default(); t.set_format_version(7); t.set_block_size(block); t.set_block_restart_interval(restart);
        t.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch); if bloom > 0. { t.set_bloom_filter(bloom, false); t.set_partition_filters(true); }
        o.set_block_based_table_factory(&t);
        if on != 0 { o.set_compression_type(DBCompressionType::Zstd); o.set_compression_options(-14, on, 0, 0); o.set_blob_compression_type(DBCompressionType::Zstd); o = o.get_options_from_string(format!("blob_compression_opts={{level={on}}}")).unwrap(); }
        let db = DB::open(&o, dir.path()).unwrap();
        let mut w = WriteOptions::default(); w.disable_wal(true);
        let mut count = 0;
        for (k, v) in &rows { if k[1] == 0 && kinds.contains(&k[3]) && (k[3] != 2 || k[4] == 1 || a.len() > 3) { db.put_opt(k, v, &w).unwrap(); count += 1; } }
        let cpu = || { let t = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime); t.tv_sec as f64 * 1e6 + t.tv_nsec as f64 / 1e3 };
        let size = || ["rocksdb.total-sst-files-size", "rocksdb.total-blob-file-size"].iter().map(|p| db.property_int_value(*p).unwrap().unwrap()).sum::<u64>() as f64;
        let n = if kinds[0] == 2 { count as f64 } else { n };
        let t0 = cpu(); db.flush().unwrap(); let t1 = cpu(); let s1 = size();
        let mut c = CompactOptions::default(); c.set_bottommost_level_compaction(BottommostLevelCompaction::Force);
        db.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &c); let t2 = cpu();
        println!("{name} {count} on={on} block={block} restart={restart} blob={blob} bloom={bloom}: flushed {:.1} compacted {:.1} B; flush {:.2} compaction {:.2} us", s1/n, size()/n, (t1-t0)/n, (t2-t1)/n);
      }
    }
}
