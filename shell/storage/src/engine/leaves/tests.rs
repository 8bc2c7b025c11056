//! The engine against an ordered map, with each flush, compaction and step of the tidier chosen by the test.

use std::{collections::BTreeMap, fs, path::Path};

use fastrand::Rng;
use tallyport_model::{
    Blob, NodeId, ReplicaId,
    disk::{Applied, Position},
    rows::{Change, Changes, Query, Range, Row},
};

use super::*;
use crate::{Config, config::Access, migration, notifier::Notifier, space::Space};

const GROUP: GroupId = GroupId(255);
const KEYS: u8 = 6;

type Model = BTreeMap<Blob, Blob>;

fn open(dir: &Path) -> Engine {
    try_open(dir).unwrap()
}

/// An engine without the disk's threads. RocksDB compacts only when it is asked to.
fn try_open(dir: &Path) -> Result<Engine, crate::OpenError> {
    let config = Config { reserve: Some(0), is_damaged: true, ..Config::new(dir, 256 << 20, 1) };
    let directory = migration::open(&config).unwrap();
    let notifier = Notifier::new(&config, Box::new(|_, _| {}));
    let space = Space::new(&config, notifier.into());
    let engine = Engine::open(&config, &directory, space.into(), Access::ReadWrite)?;
    if directory.is_new() {
        directory.finish_creating().unwrap();
    }
    Ok(engine)
}

fn applied(index: u64) -> Applied {
    let (replica, position) = (ReplicaId::new(NodeId(1), 0), Position { term: 1, index });
    Applied { replica, position, membership: Default::default() }
}

fn head(key: u8) -> Vec<u8> {
    vec![1, 0, 0, 0, key / 2, 0, 1, key]
}

fn stem(key: u8) -> Vec<u8> {
    [head(key), vec![0]].concat()
}

fn field(key: u8, number: u16) -> Vec<u8> {
    let suffix = number.to_be_bytes();
    // Some suffixes are the start of others.
    [&stem(key)[..], if suffix[1] == 0 { &suffix[..1] } else { &suffix }].concat()
}

fn store(engine: &Engine, model: &mut Model, mut changes: Changes, index: u64) {
    Changes::decode(changes.encoded()).for_each(|it| it.unwrap().apply(model));
    engine.checkpoint(GROUP, &[changes.take()], applied(index)).unwrap().unwrap();
}

fn fill(key: u8, numbers: std::ops::Range<u16>, value: Option<&[u8]>) -> Changes {
    let mut changes = Changes::default();
    for row in numbers.map(|number| field(key, number)) {
        changes.push(
            value.map_or(Change::Delete { row: &row }, |value| Change::Put { row: &row, value }),
        );
    }
    changes
}

fn some_changes(random: &mut Rng) -> Changes {
    let mut changes = Changes::default();
    for _ in 0..random.usize(1..4) {
        let key = random.u8(..KEYS);
        let numbers = [20, 300, 1500][usize::from(key % 3)];
        let (first, kind) = (random.u16(..numbers), random.u8(..40));
        let stretch = (first..numbers.min(first + random.u16(..400))).map(|it| field(key, it));
        let mut put = |random: &mut Rng, row: &[u8], size| {
            changes.push(Change::Put { row, value: &vec![random.u8(..); random.usize(..=size)] });
        };
        match kind {
            0..12 => stretch.take(40).step_by(3).for_each(|row| put(random, &row, 400)),
            12..16 => stretch.for_each(|row| put(random, &row, 200)),
            16..18 => put(random, &field(key, first), 3 * MOST_BYTES),
            18 => put(random, &stem(key), 5000),
            19 => put(random, &[head(key), vec![first as u8 % 4; 2]].concat(), 9),
            20 => put(random, &head(key), 9),
            21..28 => stretch.take(3).for_each(|row| changes.push(Change::Delete { row: &row })),
            28..34 => stretch.for_each(|row| changes.push(Change::Delete { row: &row })),
            34..37 => {
                (0..numbers).for_each(|it| changes.push(Change::Delete { row: &field(key, it) }))
            }
            37 => changes.push(Change::DeleteAll { prefix: &stem(key) }),
            38 => changes.push(Change::DeleteAll { prefix: &field(key, first & !255) }),
            _ => changes.push(Change::DeleteAll { prefix: &head(key)[..random.usize(5..=8)] }),
        }
    }
    changes
}

fn some_query(random: &mut Rng) -> Query {
    let key = random.u8(..KEYS);
    let mut name = || field(key, random.u16(..[25, 310, 1510][usize::from(key % 3)]));
    let (name, until) = (name(), name());
    let prefix = Blob::new(&name[..[1, 5, 8, 9, 9, 10][random.usize(..6)]]);
    match random.u8(..8) {
        0..3 => Query::Row(Blob::new(&name)),
        3..5 => Query::Fields(Blob::new(&stem(key))),
        5 => Query::Prefix(prefix),
        _ => Query::Range(Box::new(Range {
            prefix,
            from: Blob::new(&name),
            until: random.bool().then(|| Blob::new(&until)),
            limit: random.usize(1..300),
            heads: false,
        })),
    }
}

fn compact(engine: &Engine) {
    engine.flush().unwrap();
    Family::ALL.into_iter().for_each(|it| assert!(engine.compact(it, [&[0], &[9]], 0)));
}

fn tidy(engine: &Engine) {
    while let Some((group, keys)) = engine.untidy.first() {
        engine.tidy(group, &keys).unwrap();
    }
}

/// The size of each of a family's values.
fn sizes(engine: &Engine, family: Family) -> Vec<usize> {
    let rows = engine.db.iterator_cf(engine.family(family), rocksdb::IteratorMode::Start);
    rows.map(|row| row.unwrap().1.len()).collect()
}

/// Leaves in `dir` these rows as an earlier release stored them.
fn write_loose(dir: &Path, model: &Model) {
    let mut engine = open(dir);
    engine.clear(GROUP, Some(&applied(0))).unwrap();
    for (name, value) in model {
        let family = engine.family(Family::of(name));
        engine.db.put_cf(family, keys::row(GROUP, name), &**value).unwrap();
    }
    engine.db.delete_cf(engine.family(Family::Ledger), keys::HAS_LEAVES).unwrap();
    engine.flush().unwrap();
    Family::ADDED.into_iter().for_each(|family| engine.db.drop_cf(family.name()).unwrap());
}

/// With a `frontier`, the rows begin as an earlier release's.
fn follow_map(seed: u64, has_frontier: bool) {
    let (dir, mut random) = (tempfile::tempdir().unwrap(), Rng::with_seed(seed));
    let (mut model, mut index) = (Model::new(), 0);
    if has_frontier {
        for (key, fields) in (0..KEYS).zip([20, 300, 1500].repeat(2)) {
            let changes = fill(key, 5..fields, Some(&vec![key; random.usize(300..900)]));
            Changes::decode(changes.encoded()).for_each(|it| it.unwrap().apply(&mut model));
        }
        write_loose(dir.path(), &model);
    }
    let mut states = vec![model];
    for _crash in 0..4 {
        let engine = open(dir.path());
        index = engine.applied(GROUP).unwrap().map_or(0, |it| it.position.index.min(index));
        states.truncate(index as usize + 1);
        let mut model = states[index as usize].clone();
        let (view, frozen) = (engine.view(GROUP).unwrap(), model.clone());
        for _ in 0..if has_frontier { 25 } else { 100 } {
            for query in (0..12).map(|_| some_query(&mut random)) {
                let expected = query.answer(&model);
                assert!(engine.load(GROUP, &query).unwrap() == expected, "{seed}: {query:?}");
                assert!(engine.try_load(GROUP, &query).is_none_or(|rows| rows == expected));
            }
            index += 1;
            store(&engine, &mut model, some_changes(&mut random), index);
            states.push(model.clone());
            match random.u8(..20) {
                0..8 => engine.spill(GROUP).unwrap(),
                8..10 => tidy(&engine),
                10..12 => _ = engine.move_frontier(GROUP).unwrap().unwrap(),
                12 => engine.flush().unwrap(),
                13 => compact(&engine),
                _ => {}
            }
        }
        for query in (0..50).map(|_| some_query(&mut random)) {
            assert!(engine.load_view(&view, GROUP, &query).unwrap() == query.answer(&frozen));
        }
        let (mut copy, mut is_last) = (Vec::<Row>::new(), false);
        while !is_last {
            let after = copy.last().map(|row| &*row.name);
            let (rows, last) = engine.read_view(&view, GROUP, after, 20_000).unwrap();
            let rows = rows.to_vec();
            engine.put(GroupId(256), &rows, None).unwrap();
            (_, is_last) = (copy.extend(rows), last);
        }
        let all = Query::Prefix(Blob::default());
        assert!(copy == all.answer(&frozen) && copy == engine.load(GroupId(256), &all).unwrap());
        engine.forget([GroupId(256)].into_iter()).unwrap();
        // These are lost.
        store(&engine, &mut model, some_changes(&mut random), index + 1);
        tidy(&engine);
        engine.move_frontier(GROUP).unwrap();
        let image = dir.path().join("image");
        copy_files(&dir.path().join("engine"), &image);
        drop(view);
        drop(engine);
        fs::remove_dir_all(dir.path().join("engine")).unwrap();
        fs::rename(image, dir.path().join("engine")).unwrap();
    }
}

/// Obsolete files may go meanwhile.
fn copy_files(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for file in fs::read_dir(from).unwrap().flatten() {
        _ = fs::copy(file.path(), to.join(file.file_name()));
    }
}

#[test]
fn collections_of_every_size_read_back_like_a_map_through_crashes_and_copies() {
    (0..4).for_each(|seed| follow_map(seed, false));
}

#[test]
fn an_earlier_releases_fields_read_back_like_a_map_while_they_move_into_leaves() {
    (0..12).for_each(|seed| follow_map(seed, true));
}

#[test]
fn a_small_collection_is_one_row_and_one_that_grows_and_empties_leaves_none() {
    let dir = tempfile::tempdir().unwrap();
    let (engine, mut model) = (open(dir.path()), Model::new());
    let mut change = |numbers, value| {
        store(&engine, &mut model, fill(1, numbers, value), 1);
        engine.spill(GROUP).unwrap();
    };
    let settle = || {
        compact(&engine);
        tidy(&engine);
        compact(&engine);
        [Family::Leaves, Family::Bounds, Family::Contents].map(|it| sizes(&engine, it))
    };
    (0..4).for_each(|it| change(10 * it..10 * (it + 1), Some(&[7; 50])));
    assert_eq!(settle().map(|it| it.len()), [1, 0, 0]);

    (4..500).for_each(|it| change(10 * it..10 * (it + 1), Some(&[7; 50])));
    let [leaves, bounds, _] = settle();
    assert!(leaves.iter().all(|size| (2000..=MOST_BYTES).contains(size)), "{leaves:?}");
    assert_eq!(leaves.len(), bounds.len());

    // The final leaf is the first to be emptied.
    for numbers in [4000..5000, 0..4000] {
        change(numbers, None);
        settle();
    }
    assert_eq!(settle().map(|it| it.len()), [0, 0, 0]);
}

#[test]
fn the_scrub_finds_the_bounds_of_leaves_that_were_emptied_just_before_a_crash() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Model::new());
    let engine = open(dir.path());
    store(&engine, &mut model, fill(1, 0..2000, Some(&[7; 50])), 1);
    compact(&engine);
    let bounds = sizes(&engine, Family::Bounds).len();
    for (index, first) in (2..).zip((0..1500).step_by(50)) {
        store(&engine, &mut model, fill(1, first..first + 50, None), index);
        engine.spill(GROUP).unwrap();
    }
    compact(&engine);
    compact(&engine);
    drop(engine);

    let engine = open(dir.path());
    engine.set_written(GROUP, Some(0));
    tidy(&engine);
    assert_eq!(sizes(&engine, Family::Bounds).len(), bounds);
    let scrub_period = std::time::Duration::from_millis(1);
    let config = Config { scrub_period, ..Config::new(dir.path(), 256 << 20, 1) };
    let notifier = Notifier::new(&config, Box::new(|_, _| {}));
    let (stop, stopped) = crossbeam_channel::unbounded();
    std::thread::scope(|scope| {
        scope.spawn(|| crate::engine::scrub::run(&engine, &config, &notifier, &stopped));
        while engine.scrubbed.passes.load(std::sync::atomic::Ordering::Relaxed) == 0 {
            std::thread::sleep(scrub_period);
        }
        drop(stop);
    });
    tidy(&engine);
    assert!(sizes(&engine, Family::Bounds).len() < bounds / 2);
    let query = Query::Fields(Blob::new(&stem(1)));
    assert!(engine.load(GROUP, &query).unwrap() == query.answer(&model));
}

/// The frontier stops within the second collection, which is then emptied in either way.
#[test]
fn a_collection_that_is_partly_loose_never_begins_a_whole_leaf() {
    for is_by_name in [false, true] {
        let (dir, mut model) = (tempfile::tempdir().unwrap(), Model::new());
        let apply = |model: &mut _, changes: Changes| {
            Changes::decode(changes.encoded()).for_each(|it| it.unwrap().apply(model));
        };
        apply(&mut model, fill(0, 1..2, Some(&[7; crate::limits::leaves_tidy::STEP_BYTES - 100])));
        apply(&mut model, fill(1, 1..900, Some(&[7; 100])));
        write_loose(dir.path(), &model);
        let engine = open(dir.path());
        let check = |model: &Model| {
            let query = Query::Fields(Blob::new(&stem(1)));
            engine.spill(GROUP).unwrap();
            assert!(engine.load(GROUP, &query).unwrap() == query.answer(model));
        };
        assert_eq!(engine.move_frontier(GROUP).unwrap(), Some(false));
        check(&model);
        let mut emptying = fill(1, 0..if is_by_name { 800 } else { 0 }, None);
        if !is_by_name {
            emptying.push(Change::DeleteAll { prefix: &stem(1) });
        }
        store(&engine, &mut model, emptying, 1);
        compact(&engine);
        tidy(&engine);
        for number in [2, 850] {
            store(&engine, &mut model, fill(1, number..number + 1, Some(b"new")), 2);
        }
        check(&model);
        while engine.move_frontier(GROUP).unwrap() != Some(true) {}
        check(&model);
        assert_eq!(sizes(&engine, Family::Contents), []);
    }
}

#[test]
fn an_engine_that_has_lost_its_leaves_does_not_open() {
    let dir = tempfile::tempdir().unwrap();
    let mut engine = open(dir.path());
    store(&engine, &mut Model::new(), fill(1, 0..9, Some(b"")), 1);
    engine.flush().unwrap();
    Family::ADDED.into_iter().for_each(|family| engine.db.drop_cf(family.name()).unwrap());
    drop(engine);
    assert!(matches!(try_open(dir.path()), Err(crate::OpenError::Damaged(_))));
}

/// The checkpoints give their numbers to two fields in turn.
#[test]
fn a_whole_leaf_and_the_stage_are_read_at_one_moment() {
    let dir = tempfile::tempdir().unwrap();
    let engine = open(dir.path());
    let is_done = &std::sync::OnceLock::new();
    std::thread::scope(|scope| {
        // A reader must lose its core between the stage and RocksDB, so there are many.
        for _ in 0..2 * std::thread::available_parallelism().map_or(4, usize::from).min(8) {
            scope.spawn(|| {
                while is_done.get().is_none() {
                    let rows = engine.load(GROUP, &Query::Fields(Blob::new(&stem(1)))).unwrap();
                    let number = |row: &Row| u64::from_be_bytes(row.value[..].try_into().unwrap());
                    if let [even, odd] = &packed::rows_in(&[], &rows).unwrap()[..] {
                        assert_eq!(number(even).abs_diff(number(odd)), 1);
                    }
                }
            });
        }
        let began = std::time::Instant::now();
        for index in (1..200_000u64).take_while(|_| began.elapsed().as_secs() < 8) {
            let number = index as u16 % 2;
            let changes = fill(1, number..number + 1, Some(&index.to_be_bytes()));
            store(&engine, &mut Model::new(), changes, index);
            if index % 3 == 0 {
                engine.spill(GROUP).unwrap();
            }
            if index % 30 == 0 {
                tidy(&engine);
            }
        }
        is_done.set(()).unwrap();
    });
}

#[test]
fn a_leaf_that_cannot_be_divided_to_its_end_is_left_whole() {
    let dir = tempfile::tempdir().unwrap();
    let (engine, mut fields) = (open(dir.path()), Vec::new());
    (0..400_u16).for_each(|it| packed::put((&it.to_be_bytes(), Some(&[7; 100])), &mut fields));
    let keys = [1, 2].map(|key| whole(GROUP, &head(key)).into_boxed_slice());
    let (leaves, bounds) = (engine.family(Family::Leaves), engine.family(Family::Bounds));
    engine.db.put_cf(leaves, &keys[0], &fields[..fields.len() - 1]).unwrap();
    engine.db.put_cf(leaves, &keys[1], &fields).unwrap();
    keys.iter().for_each(|key| engine.untidy.add(key));
    while let Some((group, keys)) = engine.untidy.first() {
        engine.tidy(group, &keys).unwrap();
    }
    let rows = engine.db.iterator_cf(bounds, rocksdb::IteratorMode::Start);
    let divided: Vec<_> = rows.map(|it| split_key(&it.unwrap().0).unwrap().0.to_vec()).collect();
    assert!(divided.len() > 1 && divided.iter().all(|it| *it == head(2)), "{divided:?}");
}
