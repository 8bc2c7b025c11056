//! A snapshot's rows go to another disk as files, whole or not at all.

use std::{
    collections::BTreeMap,
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use tallyport_model::{
    Blob, GroupId,
    disk::*,
    rows::{Change, Row},
};
use tallyport_storage::Export;

use crate::harness::*;

/// Rows of every family, with collections of every size.
fn some_rows(keys: u16) -> Vec<Row> {
    let (mut rows, mut random) = (BTreeMap::new(), fastrand::Rng::with_seed(1));
    for key in 0..keys {
        let head = [&[1, 0, 0, 0, 0, 0, 2], &key.to_be_bytes()[..]].concat();
        let fields = (0..[0, 40, 40, 3000][usize::from(key % 4)])
            .map(|nth: u16| [&head[..], &[0], &nth.to_be_bytes()].concat());
        let others = [&[][..], &[0], &[2, 0], &[2, 1, 0, 0, 0, 0], &[3], &[4]];
        let others = others.map(|kind| [kind, &key.to_be_bytes()].concat());
        for name in fields.chain(others).chain([head.clone(), vec![]]) {
            let size = if random.u16(..2000) == 0 { 40_000 } else { random.usize(..200) };
            rows.insert(name, vec![random.u8(..); size]);
        }
    }
    rows.iter().map(|(name, value)| row(name, value)).collect()
}

/// A disk whose group 1 has an open snapshot of these rows, and has lost them since.
fn source(dir: &Path, rows: &[Row]) -> Harness {
    let mut source = Harness::open(dir);
    let puts = rows.iter().map(|row| Change::Put { row: &row.name, value: &row.value });
    source.checkpoint(1, 1, vec![body(puts)]);
    source.ask(1, DiskOp::OpenSnapshot { snapshot: 7 });
    source.checkpoint(1, 2, vec![body([Change::DeleteAll { prefix: &[1] }])]);
    source
}

fn export(
    source: &Harness,
    dir: &Path,
    range: (&[u8], Option<&[u8]>),
    max_bytes: u64,
) -> Vec<PathBuf> {
    let (from, until) = (Blob::new(range.0), range.1.map(Blob::new));
    let mut next = Export { snapshot: 7, from, until, resume: None, max_bytes, path: dir.into() };
    let mut files = Vec::new();
    while files.is_empty() || next.resume.is_some() {
        next.path = dir.join(fs::read_dir(dir).unwrap().count().to_string());
        files.push(next.path.clone());
        next.resume = source.disk.export(GroupId(1), next.clone()).unwrap();
    }
    files
}

/// A disk whose group 2 has a durable row.
fn target(dir: &Path) -> Harness {
    let mut target = Harness::open(dir);
    target.append(2, Discard::Nothing, vec![]);
    target.checkpoint(2, 1, vec![body([Change::Put { row: b"old", value: b"" }])]);
    target.ask(2, DiskOp::Install { applied: applied(1) });
    target
}

/// The index and the rows that group 2 would have after a kill.
fn after_kill(target: &Harness) -> (u64, Vec<Row>) {
    let image = target.crash_image();
    let mut restarted = Harness::open(image.path());
    let applied = restarted.recovered.replicas[0].applied.clone().unwrap();
    (applied.position.index, restarted.all_rows(2))
}

#[test]
fn ranges_of_a_snapshot_replace_another_groups_rows() {
    let ([from, to, files], rows) = ([(); 3].map(|()| scratch()), some_rows(40));
    let (source, target) = (source(from.path(), &rows), target(to.path()));
    let (first, second) = (&*rows[rows.len() / 3].name, &*rows[rows.len() / 2].name);
    let ranges = [(&[][..], Some(first)), (first, Some(first)), (second, None)];
    let paths = ranges.map(|range| export(&source, files.path(), range, 300_000)).concat();
    assert!(paths.len() > 8);
    target.disk.import(GroupId(2), &paths, &applied(9)).unwrap();
    let wanted = rows.iter().filter(|row| !(first..second).contains(&&*row.name));
    assert!(after_kill(&target) == (9, wanted.cloned().collect()));
}

#[test]
fn a_kill_during_an_import_leaves_the_old_rows_the_new_ones_or_an_unfinished_copy() {
    let ([from, to, files], rows) = ([(); 3].map(|()| scratch()), some_rows(200));
    let (source, target) = (source(from.path(), &rows), target(to.path()));
    let paths = export(&source, files.path(), (&[], None), 8 << 20);
    let is_sound = |(index, found): (u64, Vec<Row>)| match index {
        0 => rows.starts_with(&found),
        1 => found == [row(b"old", b"")],
        _ => found == rows,
    };
    // This one stops when more than a write buffer has been flushed.
    target.disk.import(GroupId(2), &paths[..paths.len() - 1], &applied(9)).unwrap_err();
    let (index, found) = after_kill(&target);
    assert!(index == 0 && !found.is_empty() && is_sound((index, found)));
    std::thread::scope(|scope| {
        let import = scope.spawn(|| target.disk.import(GroupId(2), &paths, &applied(9)));
        while !import.is_finished() {
            assert!(is_sound(after_kill(&target)));
        }
    });
    assert!(after_kill(&target) == (9, rows));
}

#[test]
fn files_that_are_damaged_short_missing_or_out_of_order_are_refused() {
    let ([from, to, files], rows) = ([(); 3].map(|()| scratch()), some_rows(1));
    let (source, target) = (source(from.path(), &rows), target(to.path()));
    let paths = export(&source, files.path(), (&[], None), 150);
    let assert_refused = |paths: &[PathBuf]| {
        let error = target.disk.import(GroupId(2), paths, &applied(9)).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidData, "{error}");
    };
    assert!(paths.len() > 2);
    for missing in 0..paths.len() {
        assert_refused(&[&paths[..missing], &paths[missing + 1..]].concat());
    }
    assert_refused(&[]);
    assert_refused(&[&paths[..], &paths[..]].concat());
    let sound = fs::read(&paths[1]).unwrap();
    for at in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[at] ^= 1;
        for bytes in [&flipped, &sound[..at]] {
            fs::write(&paths[1], bytes).unwrap();
            assert_refused(&paths);
        }
    }
    fs::write(&paths[1], sound).unwrap();
    target.disk.import(GroupId(2), &paths, &applied(9)).unwrap();
    assert_eq!(after_kill(&target), (9, rows));
}

#[test]
fn an_export_overwrites_no_file_and_needs_an_open_snapshot() {
    let [from, files] = [(); 2].map(|()| scratch());
    let source = source(from.path(), &some_rows(1));
    let path = export(&source, files.path(), (&[], None), u64::MAX).remove(0);
    let from = Blob::default();
    let again = Export { snapshot: 7, from, until: None, resume: None, max_bytes: 1, path };
    let error = source.disk.export(GroupId(1), again.clone()).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::AlreadyExists);
    let closed = Export { snapshot: 8, path: files.path().join("new"), ..again };
    source.disk.export(GroupId(1), closed).unwrap_err();
}
