//! Outcomes and history are written once, in chunks, and are rows like any other to whoever reads them.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use fastrand::Rng;
use tallyport_model::{
    Blob, GroupId,
    disk::*,
    history::Partition,
    rows::{Change, Changes, Query, Range, Row, Share},
};
use tallyport_storage::{Config, OpenError};

use crate::harness::*;

const OUTCOMES: &[u8] = &[2, 1];
const HISTORY: &[u8] = &[4];
const VALUE: &[u8] = &[7; 200];
/// A time that has passed, in milliseconds.
const PAST: u64 = 1_700_000_000_000;

type Model = BTreeMap<Blob, Blob>;

fn name(kind: &[u8], number: u64) -> Vec<u8> {
    [kind, &(PAST + number).to_be_bytes()[2..], b"id"].concat()
}

fn open(dir: &Path, groups: u16) -> Harness {
    let mut harness = Harness::open(dir);
    (0..groups).for_each(|group| _ = harness.append(group, Discard::Nothing, vec![]));
    harness
}

/// Puts the rows with these numbers, or deletes them.
fn changes(kind: &[u8], numbers: std::ops::Range<u64>, value: Option<&[u8]>) -> DiskOp {
    let names: Vec<_> = numbers.map(|number| name(kind, number)).collect();
    let change = |row| value.map_or(Change::Delete { row }, |value| Change::Put { row, value });
    let bodies = vec![body(names.iter().map(|row| change(&row[..])))];
    DiskOp::Checkpoint { bodies, applied: applied(1) }
}

fn flush(harness: &mut Harness, group: u16) {
    harness.ask(group, DiskOp::Install { chunks: 0, applied: applied(1) });
}

/// Stores the rows with these numbers, and returns the one blob file that they make.
fn seal(harness: &mut Harness, dir: &Path, kind: &[u8], numbers: std::ops::Range<u64>) -> PathBuf {
    let before = files(dir, "blob");
    harness.ask(0, changes(kind, numbers, Some(VALUE)));
    flush(harness, 0);
    let mut new = files(dir, "blob");
    new.retain(|file| !before.contains(file));
    assert_eq!(new.len(), 1, "{new:?}");
    new.remove(0)
}

fn row_of(harness: &mut Harness, kind: &[u8], number: u64) -> Result<usize, String> {
    let query = Query::Row(Blob::new(&name(kind, number)));
    match harness.try_ask(0, DiskOp::Load { load: 0, query })? {
        DiskCompletion::Loaded { rows, .. } => Ok(rows.len()),
        other => panic!("{other:?}"),
    }
}

/// Mostly appends, with every kind of exception.
fn some_changes(random: &mut Rng, newest: &mut u64) -> Changes {
    let mut changes = Changes::default();
    for _ in 0..random.usize(1..4) {
        let (kind, old) = ([OUTCOMES, HISTORY][random.usize(..2)], random.u64(..=*newest));
        let mut put = |random: &mut Rng, number, size| {
            changes
                .push(Change::Put { row: &name(kind, number), value: &vec![random.u8(..); size] });
        };
        match random.u8(..40) {
            0..20 => {
                for _ in 0..random.usize(..400) {
                    *newest += random.u64(..3);
                    let size = random.usize(..500);
                    put(random, *newest, size);
                }
            }
            20..24 => (old..old + 60).for_each(|number| put(random, number, 300)),
            24 => {
                // Each name is the very next after the one before, and so is a chunk's key.
                *newest += 1;
                for zeros in 0..random.usize(..9) {
                    let row = &[name(kind, *newest), vec![0; zeros]].concat();
                    changes.push(Change::Put { row, value: &[7; 17_000] });
                }
            }
            25..27 => put(random, *newest + 30, 0),
            27 => put(random, *newest + 1, 40_000),
            28 if kind == OUTCOMES => put(random, 1 << 47, 9000),
            28..36 => {
                let numbers =
                    (old..old + random.u64(..900)).step_by([1, 2, 9, 40][random.usize(..4)]);
                let zeros = vec![0; random.usize(..6).saturating_sub(3)];
                let rows = numbers.map(|number| [name(kind, number), zeros.clone()].concat());
                rows.for_each(|row| changes.push(Change::Delete { row: &row }));
            }
            36..39 => {
                let prefix = &name(kind, old)[..kind.len() + random.usize(5..=6)];
                changes.push(Change::DeleteAll { prefix });
            }
            _ => changes.push(Change::DeleteAll { prefix: &kind[..random.usize(1..=kind.len())] }),
        }
    }
    changes
}

fn some_query(random: &mut Rng, newest: u64) -> Query {
    let kind = [OUTCOMES, HISTORY][random.usize(..2)];
    let number = random.u64(..newest + 50);
    let from = [name(kind, number), vec![0; random.usize(..6).saturating_sub(3)]].concat();
    match random.u8(..4) {
        0 | 1 => Query::Row(Blob::new(&from)),
        2 => Query::Prefix(Blob::new(&from[..kind.len() + 5])),
        _ => Query::Range(Box::new(Range {
            prefix: Blob::new(&from[..[1, kind.len() + 5][random.usize(..2)]]),
            from: Blob::new(&from),
            until: random.bool().then(|| Blob::new(&name(kind, number + random.u64(..300)))),
            limit: random.usize(1..400),
            heads: random.bool(),
        })),
    }
}

fn rows_of(model: &Model) -> Vec<Row> {
    model.iter().map(|(name, value)| row(name, value)).collect()
}

/// Copies a group's open snapshot to another group, as Raft does.
fn copy_snapshot(harness: &mut Harness, from: u16, to: u16, max_bytes: usize) {
    harness.tell(to, DiskOp::Wipe { applied: applied(0) });
    let (mut after, mut is_done, mut chunks) = (None, false, 0);
    while !is_done {
        let read = harness.ask(from, DiskOp::ReadSnapshot { snapshot: 1, after, max_bytes });
        let DiskCompletion::SnapshotRead { rows, last, .. } = read else { panic!("{read:?}") };
        (after, is_done) = (rows.last_after(None).unwrap(), last);
        harness.ask(to, DiskOp::Ingest { chunk: 0, rows });
        chunks += 1;
    }
    harness.ask(to, DiskOp::Install { chunks, applied: applied(1) });
}

#[test]
fn random_appends_and_exceptions_read_back_like_a_map_through_crashes_and_copies() {
    let (mut dir, mut random) = (scratch(), Rng::with_seed(1));
    let (mut models, mut newest) = ([Model::new(), Model::new()], [0, 0]);
    let mut last = bytes::Bytes::new();
    for _crash in 0..12 {
        let mut harness = open(dir.path(), 3);
        // The disk flushes when it likes, so the crash may have kept the last checkpoint.
        let applied = harness.recovered.replicas.first().and_then(|it| it.applied.as_ref());
        if applied.is_some_and(|it| it.position.index == 2) {
            Changes::decode(&last).for_each(|it| it.unwrap().apply(&mut models[0]));
        }
        harness.ask(0, DiskOp::OpenSnapshot { snapshot: 1 });
        harness.checkpoint(0, 1, Vec::new());
        let frozen = models[0].clone();
        for _ in 0..40 {
            let group = random.u16(..2);
            let (model, newest) = (&mut models[group as usize], &mut newest[group as usize]);
            for _ in 0..20 {
                let query = some_query(&mut random, *newest);
                assert!(harness.load(group, query.clone()) == query.answer(model), "{query:?}");
            }
            let mut changes = some_changes(&mut random, newest);
            Changes::decode(changes.encoded()).for_each(|it| it.unwrap().apply(model));
            harness.checkpoint(group, 1, vec![changes.take()]);
            if random.bool() {
                // This spills the stage.
                assert!(harness.all_rows(group) == rows_of(model));
            }
        }
        for query in (0..50).map(|_| some_query(&mut random, newest[0])) {
            let load = DiskOp::LoadSnapshot { snapshot: 1, load: 0, query: query.clone() };
            let DiskCompletion::Loaded { rows, .. } = harness.ask(0, load) else { panic!() };
            assert!(rows == query.answer(&frozen), "{query:?}");
        }
        copy_snapshot(&mut harness, 0, 2, random.usize(2000..100_000));
        assert!(harness.all_rows(2) == rows_of(&frozen));
        // The copy ended with a flush, so only this can be lost.
        let names: Vec<_> = (0..newest[0]).map(|it| name(OUTCOMES, it)).collect();
        last = body(names.iter().map(|row| Change::Delete { row }));
        harness.checkpoint(0, 2, vec![last.clone()]);
        let image = harness.crash_image();
        drop(harness);
        dir = image;
    }
    assert!(files(dir.path(), "blob").len() > 1);
}

#[test]
fn a_file_is_written_once_and_goes_only_when_all_of_its_rows_have() {
    let dir = scratch();
    let (dir, mut harness) = (dir.path(), open(dir.path(), 1));
    let (mut outcomes, mut history) = (Vec::new(), Vec::new());
    for first in (0..20).map(|round| 1000 * round) {
        outcomes.push(seal(&mut harness, dir, OUTCOMES, first..first + 1000));
        history.push(seal(&mut harness, dir, HISTORY, first..first + 1000));
    }
    assert_eq!(files(dir, "blob").len(), 40);
    let size = |extension| {
        files(dir, extension).iter().flat_map(fs::metadata).map(|it| it.len()).sum::<u64>()
    };
    // The rows have 8 MB.
    assert!(size("blob") < 400_000 && size("sst") < 100_000, "{} {}", size("blob"), size("sst"));

    assert_eq!(harness.disk.space_usage().key_size_of(GroupId(0)), 0);

    harness.ask(0, changes(HISTORY, 0..5000, None));
    harness.ask(0, changes(OUTCOMES, 0..1500, None));
    // Later flushes bring the deletions down to the chunks' keys.
    let (began, mut first) = (Instant::now(), 20_000);
    while history[..5].iter().chain(&outcomes[..1]).any(|file| file.exists()) {
        assert!(began.elapsed() < Duration::from_secs(60), "the files stay");
        harness.ask(0, changes(OUTCOMES, first..first + 100, Some(VALUE)));
        harness.ask(0, changes(HISTORY, first..first + 100, Some(VALUE)));
        flush(&mut harness, 0);
        first += 100;
    }
    assert!(history[5..].iter().chain(&outcomes[1..]).all(|file| file.exists()));
    assert_eq!([1499, 1500].map(|it| row_of(&mut harness, OUTCOMES, it)), [Ok(0), Ok(1)]);
}

#[test]
fn a_deletion_from_every_chunk_writes_no_chunk_again_unless_it_frees_much() {
    let dir = scratch();
    let (dir, mut harness) = (dir.path(), open(dir.path(), 1));
    let file = seal(&mut harness, dir, OUTCOMES, 0..8000);
    let delete = |harness: &mut Harness, every| {
        let names: Vec<_> = (0..8000).step_by(every).map(|it| name(OUTCOMES, it)).collect();
        harness.checkpoint(0, 1, vec![body(names.iter().map(|row| Change::Delete { row }))]);
        flush(harness, 0);
        harness.all_rows(0).len()
    };
    assert_eq!((delete(&mut harness, 100), files(dir, "blob")), (7920, vec![file]));
    assert_eq!((delete(&mut harness, 2), files(dir, "blob").len()), (4000, 2));
}

#[test]
fn a_row_whose_name_is_a_chunks_key_can_be_deleted() {
    let dir = scratch();
    let mut harness = open(dir.path(), 1);
    let names: Vec<_> = (0..6).map(|zeros| [name(HISTORY, 0), vec![0; zeros]].concat()).collect();
    for part in [&names[..4], &names[4..]] {
        let puts = part.iter().map(|row| Change::Put { row, value: &[7; 17_000] });
        harness.checkpoint(0, 1, vec![body(puts)]);
        flush(&mut harness, 0);
    }
    for (left, row) in names.iter().enumerate().rev() {
        harness.checkpoint(0, 1, vec![body([Change::Delete { row }])]);
        assert_eq!(harness.all_rows(0).len(), left);
    }
}

#[test]
fn a_new_id_reads_no_file_and_one_from_the_future_does_not_stop_the_packing() {
    let dir = scratch();
    let mut harness = open(dir.path(), 1);
    harness.ask(0, changes(OUTCOMES, 1 << 47..(1 << 47) + 1000, Some(VALUE)));
    seal(&mut harness, dir.path(), OUTCOMES, 0..1000);
    seal(&mut harness, dir.path(), OUTCOMES, 1000..2000);
    drop(harness);

    let mut harness = Harness::open(dir.path());
    let inline =
        |number| harness.disk.try_load(GroupId(0), &Query::Row(Blob::new(&name(OUTCOMES, number))));
    assert_eq!([inline(2000), inline(1999)], [Some(Vec::new()), None]);
    assert_eq!(row_of(&mut harness, OUTCOMES, 1999), Ok(1));
}

/// Returns a directory in which group 0 has the outcomes up to 2,000, and the first thousand are spoilt.
fn damaged(spoil: fn(&Path)) -> (tempfile::TempDir, Harness) {
    let dir = scratch();
    let mut harness = open(dir.path(), 2);
    let file = seal(&mut harness, dir.path(), OUTCOMES, 0..1000);
    seal(&mut harness, dir.path(), OUTCOMES, 1000..2000);
    drop(harness);
    spoil(&file);
    let harness = Harness::try_open(&Config { is_damaged: true, ..config(dir.path()) }).unwrap();
    (dir, harness)
}

fn flip_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    bytes[100] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_damaged_short_or_missing_file_is_never_taken_for_a_missing_outcome() {
    let spoilers: [fn(&Path); 3] =
        [flip_bit, |file| fs::write(file, "").unwrap(), |file| fs::remove_file(file).unwrap()];
    for spoil in spoilers {
        let (_dir, mut harness) = damaged(spoil);
        assert_eq!(
            harness.disk.try_load(GroupId(0), &Query::Row(Blob::new(&name(OUTCOMES, 0)))),
            None
        );
        assert!(row_of(&mut harness, OUTCOMES, 0).is_err());
        assert_eq!(row_of(&mut harness, OUTCOMES, 1000), Ok(1));
    }
}

#[test]
fn a_deletion_that_meets_a_damaged_chunk_stops_only_its_own_group() {
    let (dir, mut harness) = damaged(flip_bit);
    harness.ask(0, changes(OUTCOMES, 0..1001, None));
    harness.ask(1, changes(OUTCOMES, 0..1000, Some(VALUE)));
    flush(&mut harness, 1);
    assert_eq!(row_of(&mut harness, OUTCOMES, 1000), Ok(0));
    harness.tell(0, changes(OUTCOMES, 2000..2001, Some(VALUE)));
    let is_damage = |event: &DiskEvent| matches!(event, DiskEvent::Damaged { .. });
    let damage = std::iter::repeat_with(|| harness.next_event()).find(is_damage);
    assert!(matches!(damage, Some(DiskEvent::Damaged { group: Some(GroupId(0)), .. })));

    let image = harness.crash_image();
    let mut copy = Harness::try_open(&Config { is_damaged: true, ..config(image.path()) }).unwrap();
    assert_eq!((row_of(&mut copy, OUTCOMES, 1000), copy.all_rows(1).len()), (Ok(1), 1000));

    // A replica that is rebuilt in the same place is sound.
    harness.tell(0, DiskOp::Wipe { applied: applied(0) });
    seal(&mut harness, dir.path(), OUTCOMES, 0..1000);
    assert_eq!(harness.all_rows(0).len(), 1000);
}

/// Opens the engine with RocksDB alone, and drops these families.
fn drop_families(dir: &Path, families: &[&str]) {
    let (options, path) = (rocksdb::Options::default(), dir.join("engine"));
    let all = rocksdb::DB::list_cf(&options, &path).unwrap();
    let mut db = rocksdb::DB::open_cf(&options, &path, all).unwrap();
    families.iter().for_each(|family| db.drop_cf(family).unwrap());
}

#[test]
fn sealed_families_are_made_if_they_never_had_rows_and_missed_if_they_had() {
    for lacking in [&["history"][..], &["outcomes", "history"]] {
        let dir = scratch();
        let mut harness = open(dir.path(), 1);
        harness.ask(0, changes(HISTORY, 0..10, Some(VALUE)));
        drop(harness);
        drop_families(dir.path(), lacking);

        let mut harness = Harness::open(dir.path());
        seal(&mut harness, dir.path(), HISTORY, 5..1000);
        assert_eq!(harness.all_rows(0).len(), 1000);
        drop(harness);
        drop_families(dir.path(), lacking);
        let opened = Harness::try_open(&config(dir.path()));
        assert!(matches!(opened, Err(OpenError::Damaged(_))));
    }
}

#[test]
fn a_share_of_the_feed_has_just_its_own_pages_wherever_they_lie() {
    let dir = tempfile::tempdir().unwrap();
    let (mut harness, mut model, mut random) =
        (open(dir.path(), 1), Model::new(), Rng::with_seed(1));
    let bucket = |number: u64| [HISTORY, &number.to_be_bytes()].concat();
    // The first are packed, the next are late and so loose, and the last are still staged.
    for (buckets, pages) in [(0..60, 0..100u64), (10..20, 100..110), (50..70, 110..120)] {
        let name = |number, page: u64| [bucket(number), page.to_be_bytes().into()].concat();
        let names =
            Vec::from_iter(buckets.flat_map(|it| pages.clone().map(move |page| name(it, page))));
        model.extend(names.iter().map(|row| (Blob::new(row), Blob::new(VALUE))));
        let bodies = vec![body(names.iter().map(|row| Change::Put { row, value: VALUE }))];
        harness.ask(0, DiskOp::Checkpoint { bodies, applied: applied(1) });
        if pages.end < 120 {
            flush(&mut harness, 0);
        }
    }
    for _ in 0..300 {
        let count = [1, 2, 5, 30, 1000][random.usize(..5)];
        let query = Query::Share(Box::new(Share {
            from: Blob::new(&bucket(random.u64(..75))),
            until: Blob::new(&bucket(random.u64(..90))),
            partition: Partition { index: random.u16(..count.min(80)), count },
            max_bytes: random.usize(1..200_000),
        }));
        assert!(harness.load(0, query.clone()) == query.answer(&model), "{query:?}");
    }
}
