//! Deleted rows give their space back, though nothing more is written.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use tallyport_model::{
    Blob, GroupId,
    disk::{Discard, DiskCompletion, DiskOp},
    rows::{Change, Query, Range},
};
use tallyport_storage::Config;

use crate::harness::{Harness, applied, body, config, files, listing, scratch};

const MIB: u64 = 1 << 20;
/// What each test stores at first.
const STORED: u64 = 32 * MIB;

fn name(number: u64) -> Vec<u8> {
    [&[1][..], &number.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes()].concat()
}

/// Stores rows of this size in group 0, and returns how many.
fn fill(harness: &mut Harness, value_bytes: u64) -> u64 {
    harness.append(0, Discard::Nothing, Vec::new());
    let (rows, value) = (STORED / value_bytes, vec![7; value_bytes as usize]);
    let names: Vec<_> = (0..rows).map(name).collect();
    for (index, names) in (1..).zip(names.chunks(names.len() / 32)) {
        let puts = names.iter().map(|row| Change::Put { row, value: &value });
        harness.ask(0, DiskOp::Checkpoint { bodies: vec![body(puts)], applied: applied(index) });
    }
    harness.ask(0, DiskOp::Install { chunks: 0, applied: applied(50) });
    assert!(harness.disk.usage().engine_bytes >= STORED);
    rows
}

fn delete(harness: &mut Harness, numbers: impl Iterator<Item = u64>) {
    let names: Vec<_> = numbers.map(name).collect();
    let deletes = names.iter().map(|row| Change::Delete { row });
    harness.ask(0, DiskOp::Checkpoint { bodies: vec![body(deletes)], applied: applied(100) });
}

#[track_caller]
fn await_size(harness: &Harness, at_most: u64) {
    let began = Instant::now();
    while harness.disk.space_usage().size_of(GroupId(0)).max(harness.disk.usage().engine_bytes)
        > at_most
    {
        let usage = harness.disk.usage();
        assert!(began.elapsed() < Duration::from_secs(60), "the space is not freed: {usage:?}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_mass_deletion_frees_the_space_of_small_values_and_of_large_ones() {
    for value_bytes in [512, 64 << 10] {
        let dir = scratch();
        let mut harness = Harness::open(dir.path());
        let rows = fill(&mut harness, value_bytes);
        delete(&mut harness, (0..rows).filter(|number| number % 4 != 0));
        await_size(&harness, STORED / 2);
        let kept = harness.ask(0, DiskOp::Load { load: 1, query: Query::Row(name(4)[..].into()) });
        assert!(matches!(kept, DiskCompletion::Loaded { rows, .. } if rows.len() == 1));
    }
}

/// The name of a key's head, and with a `field` that of one of its contents.
fn key_row(key: u32, field: Option<u32>) -> Vec<u8> {
    let cursor = key.wrapping_mul(0x9e37_79b9).to_be_bytes();
    let head = [&[1][..], &cursor, &[0, 4], &key.to_be_bytes()].concat();
    field.map_or(head.clone(), |field| [&head[..], &[0], &field.to_be_bytes()].concat())
}

/// Puts the rows, or deletes them if there is no value.
fn change(harness: &mut Harness, names: impl Iterator<Item = Vec<u8>>, value: Option<&[u8]>) {
    let names: Vec<_> = names.collect();
    let change = |row| value.map_or(Change::Delete { row }, |value| Change::Put { row, value });
    harness.checkpoint(0, 60, vec![body(names.iter().map(|row| change(&row[..])))]);
}

fn flush(harness: &mut Harness) {
    harness.ask(0, DiskOp::Install { chunks: 0, applied: applied(60) });
}

#[test]
fn a_few_large_values_free_their_space_among_many_small_ones() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.append(0, Discard::Nothing, Vec::new());
    change(&mut harness, (1000..51_000).map(|key| key_row(key, Some(0))), Some(b"7"));
    let large = |keys: std::ops::Range<u32>| keys.map(|key| key_row(key, Some(0)));
    (0..128).for_each(|key| change(&mut harness, large(key..key + 1), Some(&[7; 256 << 10])));
    flush(&mut harness);
    assert!(harness.disk.space_usage().key_bytes >= Some(STORED));
    change(&mut harness, large(0..128), None);
    await_size(&harness, STORED / 4);
}

#[test]
fn a_deleted_range_counts_for_what_it_holds() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.append(0, Discard::Nothing, Vec::new());
    let fields = |key, fields: std::ops::Range<u32>| fields.map(move |it| key_row(key, Some(it)));
    let delete_all = |harness: &mut Harness, key| {
        let prefix = &[key_row(key, None), vec![0]].concat();
        harness.checkpoint(0, 60, vec![body([Change::DeleteAll { prefix }])]);
    };
    for part in 0..32 {
        change(&mut harness, fields(0, 2048 * part..2048 * (part + 1)), Some(&[7; 512]));
    }
    (1..=30).for_each(|key| change(&mut harness, fields(key, 0..1100), Some(b"")));
    flush(&mut harness);
    // The tables of the load may still be merging.
    let (engine, mut before) = (dir.path().join("engine"), Vec::new());
    while std::mem::replace(&mut before, listing(&engine)) != before {
        std::thread::sleep(Duration::from_secs(3));
    }
    let tables = files(dir.path(), "sst");
    (1..=30).for_each(|key| delete_all(&mut harness, key));
    std::thread::sleep(Duration::from_secs(3));
    let written = files(dir.path(), "sst").into_iter().filter(|it| !tables.contains(it));
    assert_eq!(written.count(), 0, "thirty small sets made the engine write tables");

    delete_all(&mut harness, 0);
    await_size(&harness, STORED / 4);
}

/// How many deleted rows a page of this range steps over.
fn passed(harness: &mut Harness, prefix: &[u8], until: Option<&[u8]>) -> u64 {
    let (before, prefix) = (harness.disk.usage().passed_rows, Blob::new(prefix));
    let until = until.map(Blob::new);
    let range = Range { from: prefix.clone(), prefix, until, limit: 10, heads: true };
    harness.load(0, Query::Range(Box::new(range)));
    harness.disk.usage().passed_rows - before
}

#[test]
fn keys_that_come_and_go_are_cleared_out_of_the_way_of_scans() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.append(0, Discard::Nothing, Vec::new());
    for round in 0..20 {
        let jobs = || (10_000 * round..10_000 * (round + 1)).map(|key| key_row(key, None));
        change(&mut harness, jobs(), Some(b"1"));
        change(&mut harness, jobs(), None);
    }
    // No scan has yet asked for that.
    await_size(&harness, MIB / 4);
    assert!(passed(&mut harness, &[1], None) <= 10_000);
}

#[test]
fn a_range_steps_over_no_deleted_row_beyond_its_end_and_those_within_it_are_cleared() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.append(0, Discard::Nothing, Vec::new());
    let rows =
        |times: std::ops::Range<u32>| times.map(|it| [&[3, 1][..], &it.to_be_bytes()].concat());
    change(&mut harness, rows(0..2000), None);
    harness.ask(0, DiskOp::OpenSnapshot { snapshot: 1 });
    harness.tell(0, DiskOp::CloseSnapshot { snapshot: 1 });
    // The first are in RocksDB's buffer. These are staged, and half of them cancel a run's new rows.
    let created: Vec<_> = rows(2000..3000).collect();
    let creates = created.iter().map(|row| Change::Create { row, value: b"" });
    harness.checkpoint(0, 60, vec![body(creates)]);
    change(&mut harness, rows(2000..4000), None);
    assert_eq!(passed(&mut harness, &[3], Some(&[3, 1])), 0);
    assert!((3000..=4000).contains(&passed(&mut harness, &[3], None)));

    let began = Instant::now();
    while passed(&mut harness, &[3], None) > 0 {
        assert!(began.elapsed() < Duration::from_secs(60), "the deleted rows stay");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn on_a_full_disk_a_small_deletion_frees_its_space_once_no_view_needs_it() {
    let dir = scratch();
    let full = Config { reserve: Some(u64::MAX), ..config(dir.path()) };
    let mut harness = Harness::try_open(&full).unwrap();
    let rows = fill(&mut harness, 64 << 10);
    harness.ask(0, DiskOp::OpenSnapshot { snapshot: 1 });
    delete(&mut harness, (0..rows).step_by(16));
    std::thread::sleep(Duration::from_secs(3));
    harness.tell(0, DiskOp::CloseSnapshot { snapshot: 1 });
    await_size(&harness, STORED - MIB);
}

#[test]
fn a_dropped_replica_frees_its_space() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    fill(&mut harness, 64 << 10);
    harness.tell(0, DiskOp::Drop);
    await_size(&harness, MIB);
}

/// Every change of RocksDB's options writes a new file of them.
fn options_files(dir: &Path) -> BTreeSet<PathBuf> {
    let paths = fs::read_dir(dir.join("engine")).unwrap().map(|it| it.unwrap().path());
    paths.filter(|it| it.file_name().unwrap().to_str().unwrap().starts_with("OPTIONS")).collect()
}

#[test]
fn overwritten_large_values_give_their_space_back_with_no_change_of_options() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    let options = options_files(dir.path());
    let (rows, value) = (fill(&mut harness, 64 << 10), vec![8; 64 << 10]);
    // Each round leaves a few live values in every one of the files that it writes.
    for round in 1..16 {
        let names: Vec<_> = (0..rows).filter(|number| number % 32 >= round).map(name).collect();
        for (index, names) in (100 * round..).zip(names.chunks(16)) {
            let puts = names.iter().map(|row| Change::Put { row, value: &value });
            let (bodies, applied) = (vec![body(puts)], applied(index));
            harness.ask(0, DiskOp::Checkpoint { bodies, applied });
        }
        harness.ask(0, DiskOp::Install { chunks: 0, applied: applied(100 * round + 99) });
    }
    await_size(&harness, 5 * STORED);
    assert_eq!(options_files(dir.path()), options);
}

#[test]
fn tables_are_written_in_the_format_that_earlier_releases_read() {
    let dir = scratch();
    fill(&mut Harness::open(dir.path()), 512);
    let paths = fs::read_dir(dir.path().join("engine")).unwrap().map(|it| it.unwrap().path());
    let tables = paths.filter(|it| it.extension().is_some_and(|it| it == "sst"));
    // A table's footer begins with its kind of checksum, and ends with its format and eight bytes of magic.
    let formats = tables.map(|table| {
        let footer: [u8; 53] = *fs::read(table).unwrap().last_chunk().unwrap();
        (footer[0], u32::from_le_bytes(*footer[41..].first_chunk().unwrap()))
    });
    assert_eq!(formats.collect::<BTreeSet<_>>(), [(4, 7)].into());
}

#[test]
fn a_dropped_replica_has_no_other_replicas_rows_rewritten() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    fill(&mut harness, 512);
    delete(&mut harness, 0..10);
    harness.append(1, Discard::Nothing, Vec::new());
    harness.checkpoint(1, 1, vec![body([Change::Put { row: &name(0), value: b"1" }])]);
    flush(&mut harness);
    let settle = || {
        let (engine, mut before) = (dir.path().join("engine"), Vec::new());
        while std::mem::replace(&mut before, listing(&engine)) != before {
            std::thread::sleep(Duration::from_secs(3));
        }
    };
    // The first removal also merges level 0, whose tables span both replicas.
    harness.tell(1, DiskOp::Drop);
    settle();
    let tables = files(dir.path(), "sst");
    let names: Vec<_> = (0..10).map(|it| [&[3, 1][..], &name(it)].concat()).collect();
    change(&mut harness, names.into_iter(), None);
    // Deletions are counted as they leave the stage.
    flush(&mut harness);
    harness.append(2, Discard::Nothing, Vec::new());
    harness.checkpoint(2, 1, vec![body([Change::Put { row: &name(0), value: b"1" }])]);
    harness.tell(2, DiskOp::Drop);
    settle();
    let now = files(dir.path(), "sst");
    assert_ne!(now, tables);
    let written = now.iter().filter(|it| !tables.contains(it));
    let written: u64 = written.map(|it| fs::metadata(it).unwrap().len()).sum();
    assert!(written < STORED / 8, "{written} bytes were rewritten");
}
