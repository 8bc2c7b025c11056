//! Whichever of the engine's operations fails, nothing is built on what it left undone.
//!
//! Jobs are queued together, as a replica queues them before it hears of any failure. Afterwards the fault
//! is taken away, and the rows must be exactly those of the state that the engine says they are in.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    os::unix::fs::FileExt,
    path::Path,
};

use tallyport_model::{
    Blob,
    disk::*,
    rows::{Change, Changes, Query, Row, SortedRows},
};
use tallyport_storage::Config;
use tempfile::TempDir;

use crate::harness::*;

type Model = BTreeMap<Blob, Blob>;

/// The group under test, and one that shares its files and its writer.
const GROUP: u16 = 0;
const NEIGHBOUR: u16 = 2;

fn head(key: u8) -> Vec<u8> {
    vec![1, 0, 0, 0, key, 0, 1, key]
}

fn field(key: u8, number: u16) -> Vec<u8> {
    [&head(key)[..], &[0], &number.to_be_bytes()].concat()
}

fn timed(kind: &[u8], number: u64) -> Vec<u8> {
    [kind, &(1_700_000_000_000 + number).to_be_bytes()[2..], b"id"].concat()
}

/// Some rows for each column family, in order. The fields are of a collection that is divided.
fn families(version: u8) -> [Vec<Row>; 7] {
    let rows = |names: Vec<Vec<u8>>, size| {
        names.iter().map(|name| row(name, &vec![version; size])).collect()
    };
    [
        rows(vec![vec![0, 9]], 9),
        rows(vec![head(1), head(2)], 2000),
        rows(vec![[head(2), vec![0]].concat()], 2000),
        rows((0..400).map(|number| field(3, number)).collect(), 40),
        rows((0..200).map(|number| timed(&[2, 1], number)).collect(), 200),
        rows(vec![vec![3, 1], vec![3, 2]], 9),
        rows((0..200).map(|number| timed(&[4], number)).collect(), 200),
    ]
}

fn checkpoint<'a>(index: u64, changes: impl IntoIterator<Item = Change<'a>>) -> DiskOp {
    DiskOp::Checkpoint { bodies: vec![body(changes)], applied: applied(index) }
}

fn puts(rows: &[Row]) -> impl Iterator<Item = Change<'_>> {
    rows.iter().map(|it| Change::Put { row: &it.name, value: &it.value })
}

fn copy_of(index: u64, chunks: impl IntoIterator<Item = Vec<Row>>) -> Vec<DiskOp> {
    let ingest = |(chunk, rows)| DiskOp::Ingest { chunk, rows: SortedRows::from_iter(rows) };
    let ingests: Vec<_> = (1..).zip(chunks).map(ingest).collect();
    let install = DiskOp::Install { chunks: ingests.len() as u64, applied: applied(index) };
    [vec![DiskOp::Wipe { applied: applied(0) }], ingests, vec![install]].concat()
}

/// A closed disk on which both groups have rows in every family, at index 1.
fn filled() -> TempDir {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    for group in [GROUP, NEIGHBOUR] {
        harness.append(group, Discard::Nothing, vec![]);
        harness.ask(group, checkpoint(1, puts(&families(1).concat())));
    }
    dir
}

/// Between them, these have every job of the engine's, and each way in which a write reads first.
fn workloads() -> Vec<(&'static str, Vec<DiskOp>)> {
    let (new, stem) = (families(2), [head(3), vec![0]].concat());
    let (all, marker) = (new.concat(), || [Change::Put { row: &[0, 7], value: b"later" }]);
    let deletes = || all.iter().step_by(3).map(|it| Change::Delete { row: &it.name });
    let view = |snapshot| DiskOp::OpenSnapshot { snapshot };
    let then_more = |first| {
        let read = DiskOp::ReadSnapshot { snapshot: 1, after: None, max_bytes: usize::MAX };
        let load =
            DiskOp::LoadSnapshot { snapshot: 1, load: 0, query: Query::Prefix(Blob::new(&[1])) };
        let close = DiskOp::CloseSnapshot { snapshot: 1 };
        vec![first, view(1), read, load, close, checkpoint(3, marker())]
    };
    let prefixes = [&stem[..], &timed(&[4], 7)[..6], &field(3, 0)[..10]].map(<[u8]>::to_vec);
    let range = |which: usize| [Change::DeleteAll { prefix: &prefixes[which] }];
    vec![
        ("a copy", copy_of(2, new.clone())),
        ("a copy of one chunk", copy_of(2, [all.clone()])),
        ("a copy that is begun again", [&copy_of(2, new.clone())[..6], &copy_of(3, [])].concat()),
        ("a successor", [vec![DiskOp::Drop], copy_of(2, new.clone())].concat()),
        ("puts", then_more(checkpoint(2, puts(&all)))),
        ("deletes", then_more(checkpoint(2, deletes()))),
        (
            "a collection's deletion",
            then_more(checkpoint(2, range(0).into_iter().chain(deletes()))),
        ),
        ("a deletion of history", then_more(checkpoint(2, range(1).into_iter().chain(puts(&all))))),
        ("a deletion of some fields", then_more(checkpoint(2, range(2)))),
    ]
}

/// The rows at each index that the work reaches, if nothing fails.
fn states(work: &[DiskOp]) -> BTreeMap<u64, Vec<Row>> {
    let mut model: Model = families(1).concat().into_iter().map(|it| (it.name, it.value)).collect();
    let rows = |model: &Model| model.iter().map(|(name, value)| row(name, value)).collect();
    let mut states = BTreeMap::from([(1, rows(&model))]);
    for job in work {
        match job {
            DiskOp::Wipe { .. } | DiskOp::Drop => model.clear(),
            DiskOp::Ingest { rows, .. } => {
                model.extend(rows.to_vec().into_iter().map(|it| (it.name, it.value)))
            }
            DiskOp::Checkpoint { bodies, .. } => {
                Changes::decode(&bodies[0]).for_each(|it| it.unwrap().apply(&mut model))
            }
            _ => {}
        }
        if let DiskOp::Checkpoint { applied, .. } | DiskOp::Install { applied, .. } = job {
            states.insert(applied.position.index, rows(&model));
        }
    }
    states
}

/// Returns whether the work failed. `fault` is called once the disk is open, and returns what undoes it.
/// A disk that `is_damaged` has no compactions, which might meet the fault first.
fn run<Mend: FnOnce()>(
    (original, is_damaged): (&Path, bool),
    work: &[DiskOp],
    fault: impl FnOnce(&Path) -> Mend,
    context: &str,
) -> bool {
    let (dir, states) = (scratch(), states(work));
    copy(original, dir.path()).unwrap();
    let config = Config { is_damaged, ..config(dir.path()) };
    let harness = Harness::try_open(&config).unwrap();
    let mend = fault(&dir.path().join("engine"));
    for job in work {
        harness.tell(GROUP, job.clone());
        if let DiskOp::Drop = job {
            let (record, entries) = (Some(record(1).into()), Vec::new());
            let append = Append { write: 1, discard: Discard::Nothing, record, commit: 0, entries };
            harness.tell(GROUP, DiskOp::Append(append));
        }
    }
    let (mut has_failed, mut installed, mut viewed) = (false, 0, 0);
    for event in harness.close() {
        let DiskEvent::Replica { done, .. } = event else {
            has_failed |= matches!(event, DiskEvent::Damaged { .. } | DiskEvent::Failed { .. });
            continue;
        };
        match done {
            DiskCompletion::Installed { index } => installed = index,
            DiskCompletion::SnapshotOpened { applied, .. } => {
                viewed = applied.unwrap().position.index;
                assert_eq!(viewed, 2, "{context}: a view lacks an earlier write");
            }
            DiskCompletion::SnapshotRead { rows, last, .. } => {
                assert!(last && rows.to_vec() == states[&2], "{context}: a view has wrong rows");
            }
            DiskCompletion::Loaded { rows, .. } => {
                let keys = states[&2].iter().filter(|it| it.name[0] == 1);
                assert!(rows.iter().eq(keys), "{context}: a view has wrong keys");
            }
            _ => {}
        }
    }
    mend();

    let mut harness = Harness::try_open(&config).expect(context);
    let index = harness.recovered.replicas[0].applied.as_ref().map_or(0, |it| it.position.index);
    assert!(index >= installed, "{context}: {installed} was installed, but it is at {index}");
    let is_finished = Some(&index) == states.keys().last();
    assert!(
        has_failed || is_finished,
        "{context}: it stopped at {index}, after a view of {viewed}"
    );
    assert!(index == 0 || harness.all_rows(GROUP) == states[&index], "{context}: wrong at {index}");
    assert!(harness.all_rows(NEIGHBOUR) == states[&1], "{context}: the neighbour has changed");
    has_failed
}

fn flip(path: &Path, offset: u64) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}

#[test]
fn no_job_builds_on_one_that_has_met_a_flipped_bit_in_any_file() {
    let original = filled();
    let paths = [files(original.path(), "sst"), files(original.path(), "blob")].concat();
    assert!(paths.len() >= 12, "every family has a table, and most have a blob file: {paths:?}");
    let mut failed = BTreeSet::new();
    for (name, work) in workloads() {
        for path in &paths {
            // That is in a table's first block, or in a blob file's first value.
            let offset = if path.extension().unwrap() == "sst" { 10 } else { 100 };
            let fault = |engine: &Path| {
                let path = engine.join(path.file_name().unwrap());
                flip(&path, offset);
                move || flip(&path, offset)
            };
            if run(
                (original.path(), true),
                &work,
                fault,
                &format!("{name}, with a bit in {path:?}"),
            ) {
                failed.insert(name);
            }
        }
    }
    assert_eq!(failed, workloads().iter().map(|it| it.0).collect());
}

#[test]
fn nothing_is_installed_by_an_engine_that_cannot_make_files() {
    let original = filled();
    for (name, work) in workloads() {
        let fault = |engine: &Path| {
            let (engine, away) = (engine.to_owned(), engine.with_extension("away"));
            fs::rename(&engine, &away).unwrap();
            fs::write(&engine, []).unwrap();
            move || fs::remove_file(&engine).and_then(|()| fs::rename(away, engine)).unwrap()
        };
        assert!(run((original.path(), false), &work, fault, name), "{name}");
    }
}

#[test]
fn a_copy_is_installed_only_with_exactly_its_chunks() {
    let original = filled();
    for (missing, extra) in [(Some(3), None), (None, Some(3))] {
        let dir = scratch();
        copy(original.path(), dir.path()).unwrap();
        let (harness, mut work) = (Harness::open(dir.path()), copy_of(2, families(2)));
        missing.into_iter().for_each(|at| drop(work.remove(at)));
        extra.into_iter().for_each(|at| work.insert(at, work[at].clone()));
        work.push(checkpoint(3, []));
        work.into_iter().for_each(|job| harness.tell(GROUP, job));
        let is_damage = |it: &DiskEvent| matches!(it, DiskEvent::Damaged { group: Some(_), .. });
        assert_eq!(harness.close().into_iter().filter(is_damage).count(), 1);
        assert_eq!(Harness::open(dir.path()).recovered.replicas[0].applied, Some(applied(0)));
    }
}
