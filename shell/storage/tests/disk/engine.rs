//! The engine holds exactly the rows that its `Applied` says, through crashes and copies.

use std::collections::BTreeMap;

use bytes::Bytes;
use tallyport_model::{
    Blob, GroupId,
    disk::*,
    rows::{Change, Query, Range, Row},
};

use crate::harness::*;

const MAP: u16 = GroupId::MAP.0;

fn put<'a>(row: &'a [u8], value: &'a [u8]) -> Change<'a> {
    Change::Put { row, value }
}

/// Short names from few bytes, so that they collide, nest, and fall in every family. Half start as
/// a hash's fields do, and so meet the filters of stems.
fn some_name(random: &mut fastrand::Rng) -> Vec<u8> {
    let mut name = if random.bool() { vec![1, 0, 0, 0, 0, 0, 1] } else { Vec::new() };
    name.extend((0..random.usize(..5)).map(|_| [0, 1, 2, 255][random.usize(..4)]));
    name
}

fn is_field(name: &[u8]) -> bool {
    name.starts_with(&[1, 0, 0, 0, 0, 0, 1]) && name.len() > 8
}

#[test]
fn random_checkpoints_read_back_like_a_map() {
    let dir = scratch();
    let mut random = fastrand::Rng::with_seed(1);
    let groups = [0, 255, 256, MAP];
    let mut models = groups.map(|_| BTreeMap::<Vec<u8>, Vec<u8>>::new());
    let mut index = 0;
    for _restart in 0..6 {
        let mut harness = Harness::open(dir.path());
        for (group, model) in groups.into_iter().zip(&mut models) {
            harness.append(group, Discard::Nothing, vec![]);
            let mut bodies = Vec::new();
            for _ in 0..200 {
                let row = &some_name(&mut random);
                let value = &vec![random.u8(..); [0, 9, 2000][random.usize(..3)]];
                // Such a change bypasses the stage, so only some groups have any.
                let change = if group % 2 == 0 && row.len() > 1 && random.u8(..20) == 0 {
                    model.retain(|name, _| !name.starts_with(row));
                    Change::DeleteAll { prefix: row }
                } else if random.bool() {
                    model.remove(row);
                    Change::Delete { row }
                } else if model.insert(row.clone(), value.clone()).is_none() {
                    Change::Create { row, value }
                } else {
                    put(row, value)
                };
                bodies.push(body([change]));
                if random.u8(..40) == 0 {
                    index += 1;
                    harness.checkpoint(group, index, std::mem::take(&mut bodies));
                }
            }
            harness.checkpoint(group, index, bodies);
            for _ in 0..100 {
                let name = some_name(&mut random);
                let matching = model.iter().filter(|(found, _)| found.starts_with(&name));
                let mut expected: Vec<_> = matching.map(|(name, value)| row(name, value)).collect();
                assert_eq!(harness.load(group, Query::Prefix(Blob::new(&name))), expected);
                if let Some(prefix) = name.get(..1).map(Blob::new) {
                    let rest =
                        model.range(name.clone()..).filter(|(it, _)| it.starts_with(&prefix));
                    let mut page: Vec<_> = rest.map(|(name, value)| row(name, value)).collect();
                    let whole = Range {
                        from: Blob::new(&name),
                        prefix: prefix.clone(),
                        until: None,
                        limit: 9,
                        heads: false,
                    };
                    assert_eq!(
                        harness.load(group, Query::Range(Box::new(whole))),
                        page[..page.len().min(9)]
                    );
                    let until = Some(Blob::new(&some_name(&mut random)));
                    let (from, heads) = (Blob::new(&name), false);
                    let part = Range { from, prefix: prefix.clone(), until, limit: 999, heads };
                    let within = page.iter().filter(|row| Some(&row.name) < part.until.as_ref());
                    let within: Vec<_> = within.cloned().collect();
                    assert_eq!(harness.load(group, Query::Range(Box::new(part))), within);
                    page.retain(|row| !is_field(&row.name));
                    page.dedup_by(|row, before| row.name.starts_with(&before.name));
                    page.truncate(3);
                    let range = Box::new(Range {
                        from: Blob::new(&name),
                        prefix,
                        until: None,
                        limit: 3,
                        heads: true,
                    });
                    assert_eq!(harness.load(group, Query::Range(range)), page);
                }
                expected.retain(|row| *row.name == name);
                assert_eq!(harness.load(group, Query::Row(Blob::new(&name))), expected);
            }
        }
    }
}

/// Each group is first read after its checkpoints, which until then are only gathered.
#[test]
fn a_group_that_nobody_reads_has_every_checkpoint_for_its_first_reader_and_after_a_flush() {
    let dir = scratch();
    let (mut harness, mut random) = (Harness::open(dir.path()), fastrand::Rng::with_seed(1));
    let (all, mut models) = (Query::Prefix(Blob::default()), Vec::new());
    for group in 0..24 {
        harness.append(group, Discard::Nothing, vec![]);
        let mut model = BTreeMap::new();
        // The second is too large to be gathered.
        for size in [9, 200_000] {
            let value = &vec![7; size];
            put(b"\x03both", value).apply(&mut model);
            harness.checkpoint(group, 1, vec![body([put(b"\x03both", value)])]);
        }
        for index in 1..random.u64(2..300) {
            let (row, size) = (&some_name(&mut random), [9, 9, 300, 70_000][random.usize(..4)]);
            let value = &vec![index as u8; if index % 8 == 0 { size } else { size % 1000 }];
            let change = match random.u8(..100) {
                0 if !row.is_empty() => Change::DeleteAll { prefix: row },
                1..30 => Change::Delete { row },
                _ if !model.contains_key(&row[..]) => Change::Create { row, value },
                _ => put(row, value),
            };
            change.apply(&mut model);
            harness.checkpoint(group, index, vec![body([change])]);
        }
        for _ in 0..100 * (group % 2) {
            let query = Query::Row(Blob::new(&some_name(&mut random)));
            assert!(harness.load(group, query.clone()) == query.answer(&model));
        }
        if group == 20 {
            harness.tell(group, DiskOp::Wipe { applied: applied(0) });
            model.clear();
        }
        models.push(model);
    }
    drop(harness);
    let mut harness = Harness::open(dir.path());
    for (group, model) in (0..).zip(&models) {
        assert!(harness.all_rows(group) == all.answer(model));
    }
}

/// Checkpoint `index` sets one of each family's rows, and replaces one field of a hash by the next.
fn numbered(index: u64) -> (Vec<Bytes>, Vec<Row>) {
    let field = |index: u64| [b"\x01hash", &index.to_be_bytes()[..]].concat();
    let (old, new, number) = (field(index - 1), field(index), index.to_be_bytes());
    let rows = [&b"\0a"[..], b"\x01hash", &new, b"\x02a"].map(|name| row(name, &number));
    let changes = rows.iter().map(|row| match &*row.name {
        name if name == new => Change::Create { row: name, value: &number },
        name => put(name, &row.value),
    });
    let bulk = [&[3], &number[..]].concat();
    let more = [Change::Delete { row: &old }, put(&bulk, &[0; 40_000])];
    (vec![body(changes.chain(more))], rows.into())
}

#[test]
fn reads_and_crashes_meet_only_whole_checkpoints_while_stages_spill() {
    const CHECKPOINTS: u64 = 1500;
    let number = |rows: &[Row]| u64::from_be_bytes(rows[0].value[..].try_into().unwrap());
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.append(1, Discard::Nothing, vec![]);
    harness.checkpoint(1, 1, numbered(1).0);
    for index in 2..=CHECKPOINTS {
        harness.tell(1, DiskOp::Checkpoint { bodies: numbered(index).0, applied: applied(index) });
    }
    let (mut stored, mut seen) = (1, 1);
    while seen < CHECKPOINTS {
        let query = Query::Prefix(b"\x01hash"[..].into());
        let least = stored.max(seen);
        let inline = harness.disk.try_load(GroupId(1), &query);
        harness.tell(1, DiskOp::Load { load: 0, query });
        let loaded = loop {
            match harness.next_event() {
                DiskEvent::Replica { done: DiskCompletion::Stored { index }, .. } => stored = index,
                DiskEvent::Replica { done: DiskCompletion::Loaded { rows, .. }, .. } => break rows,
                _ => {}
            }
        };
        for rows in inline.into_iter().chain([loaded]) {
            seen = number(&rows);
            assert!(seen >= least);
            assert_eq!(rows, numbered(seen).1[1..3]);
        }
    }

    let image = harness.crash_image();
    let mut after = Harness::open(image.path());
    let index = after.recovered.replicas[0].applied.as_ref().unwrap().position.index;
    let rows = after.all_rows(1);
    assert_eq!((&rows[..4], rows.len()), (&numbered(index).1[..], 4 + index as usize));
}

#[test]
fn an_inline_load_leaves_files_to_the_readers_and_then_hits() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.append(1, Discard::Nothing, vec![]);
    harness.checkpoint(1, 1, vec![body([put(b"coins", b"5"), put(b"sword", &[1; 40_000])])]);
    drop(harness);
    let mut harness = Harness::open(dir.path());
    for query in [Query::Row("coins".into()), Query::Prefix("sword".into())] {
        assert_eq!(harness.disk.try_load(GroupId(1), &query), None);
        let rows = harness.load(1, query.clone());
        assert_eq!((rows.len(), harness.disk.try_load(GroupId(1), &query)), (1, Some(rows)));
    }
}

/// The name of a key's head, as a shard makes it.
fn head(key: u16) -> Vec<u8> {
    [&[1, 0, 0, 0, 0, 0, 2], &key.to_be_bytes()[..]].concat()
}

#[test]
fn a_worker_reads_keys_from_the_page_cache_and_leaves_the_device_to_the_readers() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut harness = Harness::open(dir.path());
    harness.append(1, Discard::Nothing, vec![]);
    let field = |key| [head(key), vec![0, 7]].concat();
    let names: Vec<_> = (0..2000).flat_map(|key| [head(key), field(key)]).collect();
    harness.checkpoint(1, 1, vec![body(names.iter().map(|name| put(name, &[7; 500])))]);
    drop(harness);
    let mut harness = Harness::open(dir.path());
    let queries = |key| {
        let [head, stem, field] = [head(key), [head(key), vec![0]].concat(), field(key + 100)];
        [Query::Row(head[..].into()), Query::Fields(stem[..].into()), Query::Row(field[..].into())]
    };
    for query in queries(0) {
        assert_eq!(harness.disk.try_load(GroupId(1), &query).map(|rows| rows.len()), Some(1));
    }
    empty_page_cache(dir.path());
    assert_eq!(queries(1000).map(|it| harness.disk.try_load(GroupId(1), &it)), [None, None, None]);
    assert_eq!(queries(1000).map(|query| harness.load(1, query).len()), [1, 1, 1]);
}

#[test]
fn a_worker_leaves_a_large_value_to_the_readers_until_it_is_cached() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut harness = Harness::open(dir.path());
    harness.append(1, Discard::Nothing, vec![]);
    let names = [head(1), [head(2), vec![0]].concat(), [head(3), vec![0, 7]].concat()];
    harness.checkpoint(1, 1, vec![body(names.iter().map(|name| put(name, &[7; 20_000])))]);
    drop(harness);
    let mut harness = Harness::open(dir.path());
    for name in &names {
        let (query, rows) = (Query::Row(Blob::new(name)), vec![row(name, &[7; 20_000])]);
        assert_eq!(harness.disk.try_load(GroupId(1), &query), None);
        assert!(harness.load(1, query.clone()) == rows);
        assert!(harness.disk.try_load(GroupId(1), &query) == Some(rows));
    }
}

fn empty_page_cache(dir: &std::path::Path) {
    for table in files(dir, "sst") {
        let table = std::fs::File::open(table).unwrap();
        rustix::fs::fadvise(table, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
}

#[test]
fn reading_one_head_brings_its_neighbours_into_the_cache_however_large_their_hashes() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut harness = Harness::open(dir.path());
    harness.append(1, Discard::Nothing, vec![]);
    let field = |key, nth: u8| [head(key), vec![0, nth]].concat();
    let hash = |key| (0..100).map(move |nth| field(key, nth)).chain([head(key)]);
    let names: Vec<_> = (0..30).flat_map(hash).collect();
    harness.checkpoint(1, 1, vec![body(names.iter().map(|name| put(name, &[7; 48])))]);
    drop(harness);
    let mut harness = Harness::open(dir.path());
    let query = |key| Query::Row(Blob::new(&head(key)));
    harness.load(1, query(0));
    empty_page_cache(dir.path());
    // Only the kernel caches these rows.
    assert_eq!(harness.disk.try_load(GroupId(1), &query(0)), None);
    harness.load(1, query(0));
    assert!((1..30).all(|key| harness.disk.try_load(GroupId(1), &query(key)).is_some()));
}

/// The head counts the checkpoints, and so does its one field, which is in another family.
#[test]
fn a_head_and_its_fields_are_read_at_one_moment() {
    const CHECKPOINTS: u64 = 1500;
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.append(1, Discard::Nothing, vec![]);
    let (head, field) = (head(1), [head(1), vec![0]].concat());
    for index in 1..=CHECKPOINTS {
        let number = index.to_be_bytes();
        // Deleting a range sends the checkpoint straight to RocksDB.
        let changes =
            [Change::DeleteAll { prefix: &head }, put(&head, &number), put(&field, &number)];
        harness
            .tell(1, DiskOp::Checkpoint { bodies: vec![body(changes)], applied: applied(index) });
    }
    let query = Query::Prefix(Blob::new(&head));
    let mut seen = 0;
    while seen < CHECKPOINTS {
        harness.tell(1, DiskOp::Load { load: 0, query: query.clone() });
        let rows = loop {
            if let DiskEvent::Replica { done: DiskCompletion::Loaded { rows, .. }, .. } =
                harness.next_event()
            {
                break rows;
            }
        };
        let Some(first) = rows.first() else { continue };
        assert_eq!(rows, [row(&head, &first.value), row(&field, &first.value)]);
        seen = u64::from_be_bytes(first.value[..].try_into().unwrap());
    }
}

#[test]
fn a_crash_goes_back_to_a_whole_checkpoint_and_only_that_is_called_flushed() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.append(1, Discard::Nothing, vec![]);
    harness.checkpoint(1, 1, vec![body([put(b"\0intent", b"1"), put(b"coins", b"5")])]);
    harness.ask(1, DiskOp::Install { chunks: 0, applied: applied(1) });
    harness.checkpoint(
        1,
        2,
        vec![body([Change::Delete { row: b"\0intent" }, put(b"coins", b"6")])],
    );
    let event = harness.unasked.pop().unwrap_or_else(|| harness.next_event());
    assert!(matches!(event, DiskEvent::Replica { done: DiskCompletion::Flushed { index: 1 }, .. }));

    let image = harness.crash_image();
    let mut after = Harness::open(image.path());
    assert_eq!(after.recovered.replicas[0].applied, Some(applied(1)));
    assert_eq!(after.all_rows(1), [row(b"\0intent", b"1"), row(b"coins", b"5")]);
}

#[test]
fn a_snapshot_is_frozen_and_replaces_everything_where_it_is_installed() {
    let (source_dir, target_dir) = (scratch(), scratch());
    let (mut source, mut target) =
        (Harness::open(source_dir.path()), Harness::open(target_dir.path()));
    let rows: Vec<Row> =
        (0..200u8).map(|n| row(&[n / 50, n], &vec![n; n.into()].repeat(9))).collect();
    source.checkpoint(MAP, 9, vec![body(rows.iter().map(|row| put(&row.name, &row.value)))]);
    source.tell(MAP, DiskOp::OpenSnapshot { snapshot: 1 });
    let DiskEvent::Replica { done: DiskCompletion::SnapshotOpened { applied: frozen, .. }, .. } =
        source.next_event()
    else {
        panic!()
    };
    source.checkpoint(MAP, 10, vec![body([put(b"later", b""), Change::Delete { row: &[3, 199] }])]);

    for group in [1, MAP] {
        target.append(group, Discard::Nothing, vec![]);
        target.checkpoint(group, 1, vec![body([put(b"\0old", b""), put(b"\xffold", b"")])]);
    }
    target.tell(MAP, DiskOp::Wipe { applied: applied(0) });
    let (mut after, mut chunks) = (None, 0);
    loop {
        let read = DiskOp::ReadSnapshot { snapshot: 1, after: after.clone(), max_bytes: 4000 };
        let DiskCompletion::SnapshotRead { rows, last, .. } = source.ask(MAP, read) else {
            panic!()
        };
        assert!(rows.iter().map(|(_, value)| value.len()).sum::<usize>() < 6000);
        after = rows.last_after(after.as_ref()).unwrap();
        target.ask(MAP, DiskOp::Ingest { chunk: 0, rows });
        chunks += 1;
        if last {
            break;
        }
    }
    target.ask(MAP, DiskOp::Install { chunks, applied: frozen.unwrap() });

    let image = target.crash_image();
    let mut restarted = Harness::open(image.path());
    assert_eq!(restarted.recovered.replicas[1].applied, Some(applied(9)));
    assert_eq!(restarted.all_rows(MAP), rows);
    assert_eq!(restarted.all_rows(1).len(), 2);
}

#[test]
fn rows_are_forgotten_when_their_replica_is_dropped_or_has_no_record() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.append(1, Discard::Nothing, vec![]);
    for group in [1, 2] {
        harness.checkpoint(group, 1, vec![body([put(b"coins", b"5")])]);
    }
    harness.tell(1, DiskOp::Drop);
    drop(harness);
    let mut harness = Harness::open(dir.path());
    assert!(harness.recovered.replicas.is_empty());
    assert_eq!([harness.all_rows(1), harness.all_rows(2)], [[], []]);
}

#[test]
fn nothing_is_applied_after_a_malformed_entry() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.append(1, Discard::Nothing, vec![]);
    let bodies = vec![body([put(b"a", b"")]), b"\x00\xff\xff"[..].into()];
    harness.try_ask(1, DiskOp::Checkpoint { bodies, applied: applied(2) }).unwrap_err();
    harness
        .tell(1, DiskOp::Checkpoint { bodies: vec![body([put(b"b", b"")])], applied: applied(3) });
    harness.checkpoint(2, 1, vec![]);
    assert_eq!(["a", "b"].map(|name| harness.load(1, Query::Row(name.into()))), [[], []]);
    drop(harness);
    assert_eq!(Harness::open(dir.path()).all_rows(1), []);
}

#[test]
fn a_receipt_is_found_whatever_its_time_and_wherever_it_is() {
    let dir = scratch();
    let mut random = fastrand::Rng::with_seed(1);
    let mut stored = Vec::<(u16, Vec<u8>)>::new();
    let assert_all_found = |harness: &mut Harness, stored: &[(u16, Vec<u8>)]| {
        for (group, name) in stored {
            assert_eq!(harness.load(*group, Query::Row(name[..].into())), [row(name, b"")]);
        }
    };
    for (index, latest_in) in (1..).zip([0, 256, MAP, 1, 0]) {
        let mut harness = Harness::open(dir.path());
        assert_all_found(&mut harness, &stored);
        for group in [0, 1, 256, MAP] {
            let time = if group == latest_in { 10 * index as u8 } else { random.u8(..10) };
            // The others lie just before and just after the receipts that have a time.
            let names = [vec![2, 1, 0, 0, 0, time, 0, 0, 7], vec![2, 0, 9], vec![2, 2], vec![3, 0]];
            harness.append(group, Discard::Nothing, vec![]);
            harness.checkpoint(group, index, vec![body(names.iter().map(|name| put(name, b"")))]);
            stored.extend(names.map(|name| (group, name)));
            assert_all_found(&mut harness, &stored);
            // Opening a snapshot moves the staged rows to RocksDB.
            harness.ask(group, DiskOp::OpenSnapshot { snapshot: 1 });
            assert_all_found(&mut harness, &stored);
        }
    }
}

/// It would write there with its mutex held, so a stalled disk would hang whoever reads or measures.
#[test]
fn the_engine_keeps_no_log_file_of_its_own() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.append(0, Discard::Nothing, vec![]);
    harness.checkpoint(0, 1, vec![body([put(b"row", b"value")])]);
    let engine = dir.path().join("engine");
    assert!(engine.join("CURRENT").exists() && !engine.join("LOG").exists());
}

#[test]
fn a_directory_that_everyone_shares_is_not_made_private() {
    use std::{fs, os::unix::fs::PermissionsExt};
    let dir = scratch();
    fs::set_permissions(dir.path(), fs::Permissions::from_mode(0o1777)).unwrap();
    let _harness = Harness::open(dir.path());
    assert_eq!(fs::metadata(dir.path()).unwrap().permissions().mode() & 0o7777, 0o1777);
}

#[test]
fn large_pages_of_history_are_loaded_no_faster_than_they_are_taken() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.append(0, Discard::Nothing, vec![]);
    harness.checkpoint(0, 1, vec![body([put(&[4, 1], &vec![7; 1 << 20])])]);
    let range = Range {
        from: Blob::new(&[4]),
        prefix: Blob::new(&[4]),
        until: None,
        limit: 1,
        heads: false,
    };
    let began = std::time::Instant::now();
    for load in 0..3 {
        harness.tell(0, DiskOp::Load { load, query: Query::Range(Box::new(range.clone())) });
    }
    let is_loaded =
        |it: &_| matches!(it, DiskEvent::Replica { done: DiskCompletion::Loaded { .. }, .. });
    std::iter::repeat_with(|| harness.next_event()).filter(is_loaded).nth(2);
    // Nobody takes them, so the third comes only when the reader has given up waiting.
    assert!(began.elapsed().as_millis() >= 500);
}

#[test]
fn a_bulk_checkpoint_goes_past_the_stage_and_keeps_its_place_among_the_others() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    let names = Vec::from_iter((0..5000u32).map(|it| [&[3][..], &it.to_be_bytes()].concat()));
    harness.append(1, Discard::Nothing, vec![]);
    harness.checkpoint(1, 1, vec![body([put(&names[0], b"early"), put(b"\0kept", b"early")])]);
    harness.checkpoint(1, 2, vec![body(names.iter().map(|name| put(name, b"bulk")))]);
    harness.checkpoint(1, 3, vec![body([put(&names[1], b"late")])]);
    let mut expected = vec![row(b"\0kept", b"early")];
    expected.extend(
        names.iter().map(|name| row(name, if *name == names[1] { b"late" } else { b"bulk" })),
    );
    assert_eq!(harness.all_rows(1), expected);
}
