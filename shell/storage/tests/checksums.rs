//! The build script's copy of RocksDB's CRC is the one that is linked.
#![cfg(target_arch = "x86_64")]

// Nothing else here names the crate, and without it its build script's library is not linked.
use tallyport_storage as _;

#[test]
fn rocksdb_computes_checksums_with_the_processors_instructions() {
    let dir = tempfile::tempdir().unwrap();
    drop(rocksdb::DB::open_default(dir.path()).unwrap());
    let log = std::fs::read_to_string(dir.path().join("LOG")).unwrap();
    let line = log.lines().find(|line| line.contains("Fast CRC32")).unwrap();
    assert!(line.ends_with(": Supported on x86"), "{line}");
}
