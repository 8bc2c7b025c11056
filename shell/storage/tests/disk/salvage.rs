//! A salvage keeps all of a damaged log that is provably good, and nothing else.

use std::fs;

use tallyport_model::{
    GroupId,
    disk::*,
    rows::{Change, names::Prefix},
};
use tallyport_storage::{OpenError, salvage};
use tempfile::TempDir;

use crate::harness::*;

const GROUPS: u16 = 3;
const ENTRIES: u64 = 4;

fn append(harness: &mut Harness, group: u16, entries: Vec<Entry>) {
    let terms = vec![Position { term: 1, index: 0 }];
    let verification =
        tallyport_model::disk::DiskVerification { evidence: Some(1), ..Default::default() };
    let record = Some(ReplicaRecord { terms, verification, commit: ENTRIES, ..record(1) });
    harness.ask(
        group,
        DiskOp::Append(Append {
            write: 1,
            discard: Discard::Nothing,
            record: record.map(Box::new),
            commit: 0,
            entries,
        }),
    );
}

/// Each entry has a write of its own. Group 0's rows hold the effects of its first three.
fn closed_disk(entry_bytes: usize) -> TempDir {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    for index in 1..=ENTRIES {
        harness.disk.submit([DiskRequest::SaveNode { save: index, record: "the map".into() }]);
        (0..GROUPS).for_each(|group| {
            append(&mut harness, group, vec![entry(1, index, entry_bytes + usize::from(group))])
        });
    }
    (0..GROUPS).for_each(|group| append(&mut harness, group, Vec::new()));
    harness.checkpoint(0, 3, vec![body([Change::Put { row: b"coins", value: b"70" }])]);
    drop(harness);
    dir
}

/// Salvages the disk, checks every entry that is left, and returns each group's last index.
fn salvaged(dir: &TempDir, entry_bytes: usize) -> Vec<u64> {
    let report = salvage(&config(dir.path())).unwrap();
    let mut harness = Harness::open(dir.path());
    assert!(harness.recovered.replicas.iter().all(|it| it.record.verification.evidence.is_none()));
    assert!(harness.recovered.node == Some("the map".into()));
    assert_eq!(harness.all_rows(0), [row(b"coins", b"70")]);
    let replicas = harness.recovered.replicas.clone();
    let last_index = |RecoveredReplica { group, record, last_index, .. }| {
        let (GroupId(number), start) = (group, record.terms[0].index);
        let last = last_index.unwrap_or(start);
        let size = entry_bytes + usize::from(number);
        let expected: Vec<_> = (start + 1..=last).map(|index| entry(1, index, size)).collect();
        assert_eq!(harness.fetch(number, start + 1, last), expected);
        assert!(record.commit == last && (start == 0 || (number, start) == (0, 3)));
        assert!(report.replicas.contains(&(group, ENTRIES - last)));
        last
    };

    replicas.into_iter().map(last_index).collect()
}

fn copy_of(dir: &TempDir) -> TempDir {
    let image = scratch();
    copy(dir.path(), image.path()).unwrap();
    image
}

#[test]
fn a_flipped_bit_costs_only_the_later_entries_of_the_replica_whose_write_it_is_in() {
    let original = closed_disk(40);
    let length = fs::read(&files(original.path(), "raftlog")[0]).unwrap().len();
    let mut outcomes = Vec::new();
    for at in (0..length).step_by(41) {
        let dir = copy_of(&original);
        let path = files(dir.path(), "raftlog").remove(0);
        let mut bytes = fs::read(&path).unwrap();
        bytes[at] ^= 1 << (at % 8);
        fs::write(path, bytes).unwrap();
        let lasts = salvaged(&dir, 40);
        assert!(lasts.len() == 3 && lasts[0] >= 3, "byte {at}: {lasts:?}");
        assert!(lasts.iter().filter(|&&last| last < ENTRIES).count() <= 1, "byte {at}: {lasts:?}");
        outcomes.push(lasts);
    }
    assert!(
        [[4, 4, 4], [3, 4, 4], [4, 0, 4], [4, 4, 2]]
            .iter()
            .all(|it| outcomes.contains(&it.to_vec()))
    );
}

#[test]
fn a_file_that_a_crash_left_empty_is_read_once_it_has_been_written() {
    let dir = closed_disk(40);
    begin_log_file(dir.path(), &[]);
    append(&mut Harness::open(dir.path()), 1, vec![entry(1, ENTRIES + 1, 40)]);
    salvage(&config(dir.path())).unwrap();
    assert_eq!(Harness::open(dir.path()).fetch(1, 1, ENTRIES + 1).len() as u64, ENTRIES + 1);
}

#[test]
fn a_file_that_a_crash_left_empty_is_read_though_its_header_is_damaged() {
    let dir = closed_disk(40);
    begin_log_file(dir.path(), &[]);
    append(&mut Harness::open(dir.path()), 1, vec![entry(1, ENTRIES + 1, 40)]);
    let newest = files(dir.path(), "raftlog").into_iter().max().unwrap();
    let mut bytes = fs::read(&newest).unwrap();
    bytes[3] ^= 1;
    fs::write(newest, bytes).unwrap();
    assert_eq!(salvage(&config(dir.path())).unwrap().lost_writes, Some(0));
    assert_eq!(Harness::open(dir.path()).fetch(1, 1, ENTRIES + 1).len() as u64, ENTRIES + 1);
}

#[test]
fn the_files_after_a_missing_one_are_read_and_the_original_is_kept() {
    let (size, dir) = (70 << 10, closed_disk(70 << 10));
    let logs = files(dir.path(), "raftlog");
    let holds = |path: &std::path::Path, body: &[u8]| {
        memchr::memmem::find(&fs::read(path).unwrap(), body).is_some()
    };
    // Group 0 wrote its second entry before the others did.
    let lost = logs.iter().find(|path| holds(path, b"<1.2><1.2>")).unwrap();
    let bytes = fs::read(lost).unwrap();
    fs::remove_file(lost).unwrap();
    assert!(matches!(Harness::try_open(&config(dir.path())), Err(OpenError::Damaged(_))));
    assert_eq!(salvaged(&dir, size), [4, 4, 4]);

    let is_original = |path: &std::path::PathBuf| path.to_str().unwrap().contains("before-salvage");
    let original = fs::read_dir(dir.path()).unwrap().map(|it| it.unwrap().path()).find(is_original);
    let original = original.unwrap();
    fs::write(original.join("log").join(lost.file_name().unwrap()), bytes).unwrap();
    assert_eq!(Harness::open(&original).fetch(0, 1, ENTRIES).len() as u64, ENTRIES);
}

/// Cuts the only log file off within the write that holds this text.
fn cut_at(dir: &TempDir, text: &[u8]) {
    let path = files(dir.path(), "raftlog").remove(0);
    let bytes = fs::read(&path).unwrap();
    fs::write(path, &bytes[..memchr::memmem::find(&bytes, text).unwrap()]).unwrap();
}

fn flip_at(path: &std::path::Path, text: &[u8]) {
    let mut bytes = fs::read(path).unwrap();
    let at = memchr::memmem::find(&bytes, text).unwrap();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn the_writes_that_are_missing_from_the_end_are_counted() {
    let dir = closed_disk(40);
    assert!(salvage(&config(copy_of(&dir).path())).unwrap().is_accounted_for());
    cut_at(&dir, b"<1.4><1.4>");

    let without_witness = copy_of(&dir);
    fs::remove_file(without_witness.path().join("WITNESS")).unwrap();
    assert_eq!(salvage(&config(without_witness.path())).unwrap().lost_writes, None);

    let report = salvage(&config(dir.path())).unwrap();
    assert_eq!(report.lost_writes, Some(2 * u64::from(GROUPS)));
    let replicas = Harness::open(dir.path()).recovered.replicas;
    assert!(replicas.iter().all(|it| it.record.verification.is_rolled_back));
}

#[test]
fn without_the_witness_every_replica_may_have_lost_its_end() {
    let dir = closed_disk(40);
    cut_at(&dir, b"<1.4><1.4>");
    fs::remove_file(dir.path().join("WITNESS")).unwrap();
    assert!(!salvage(&config(dir.path())).unwrap().is_accounted_for());
    let replicas = Harness::open(dir.path()).recovered.replicas;
    assert!(replicas.iter().all(|it| it.record.verification.is_rolled_back));
}

#[test]
fn a_quiet_replica_whose_last_writes_are_lost_does_not_pass_for_whole() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.disk.submit([DiskRequest::SaveNode { save: 1, record: "the map".into() }]);
    (1..=3).for_each(|index| append(&mut harness, 0, vec![entry(1, index, 40)]));
    (5..=6).for_each(|index| append(&mut harness, 1, vec![entry(1, index, 40)]));
    drop(harness);
    let path = files(dir.path(), "raftlog").remove(0);
    let mut bytes = fs::read(&path).unwrap();
    let [from, to] = [b"<1.2><1.2>", b"<1.5><1.5>"].map(|it| memchr::memmem::find(&bytes, it));
    bytes[from.unwrap()..to.unwrap()].fill(0);
    fs::write(path, bytes).unwrap();

    let report = salvage(&config(dir.path())).unwrap();
    assert!(report.lost_writes == Some(0) && report.has_lost_records);
}

#[test]
fn the_newest_record_of_the_node_survives_damage_to_the_write_that_saved_it() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    for (save, record) in [(1, "the old map"), (2, "the new map")] {
        harness.disk.submit([DiskRequest::SaveNode { save, record: record.into() }]);
        (0..2).for_each(|_| append(&mut harness, 0, Vec::new()));
    }
    drop(harness);
    flip_at(&files(dir.path(), "raftlog")[0], b"the new map");
    salvage(&config(dir.path())).unwrap();
    assert!(Harness::open(dir.path()).recovered.node == Some("the new map".into()));
}

#[test]
fn so_it_does_the_loss_of_every_early_file() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    harness.disk.submit([DiskRequest::SaveNode { save: 1, record: "the map".into() }]);
    (1..=12).for_each(|index| append(&mut harness, 0, vec![entry(1, index, 70 << 10)]));
    drop(harness);
    files(dir.path(), "raftlog")[..3].iter().for_each(|path| fs::remove_file(path).unwrap());
    salvage(&config(dir.path())).unwrap();
    assert!(Harness::open(dir.path()).recovered.node == Some("the map".into()));
}

#[test]
fn the_stored_rows_of_an_unfinished_copy_are_listed_but_not_those_of_a_shard() {
    let dir = scratch();
    let mut harness = Harness::open(dir.path());
    let received = Change::Put { row: &[Prefix::Ledger as u8, 33], value: b"" };
    let large = vec![b'x'; 600 << 10];
    let rows =
        [b"copied 1", b"copied 2", b"copied 3"].map(|row| Change::Put { row, value: &large });
    (0..2).for_each(|group| append(&mut harness, group, vec![entry(1, 1, 40)]));
    harness.disk.submit([DiskRequest::SaveNode { save: 1, record: "the map".into() }]);
    harness.checkpoint(0, 1, vec![body([Change::Put { row: b"coins", value: b"70" }])]);
    harness.checkpoint(1, 1, vec![body(rows.into_iter().chain([received]))]);
    let lost = Entry { body: body([Change::Put { row: b"lost", value: b"" }]), ..entry(1, 2, 40) };
    (0..2).for_each(|group| append(&mut harness, group, vec![lost.clone()]));
    (0..2).for_each(|group| append(&mut harness, group, Vec::new()));
    drop(harness);
    let path = &files(dir.path(), "raftlog")[0];
    let mut log = fs::read(path).unwrap();
    while let Some(at) = log.windows(4).position(|it| it == b"lost") {
        log[at] ^= 1;
    }
    fs::write(path, log).unwrap();

    let report = salvage(&config(dir.path())).unwrap();
    assert_eq!(report.replicas, [(GroupId(0), 1), (GroupId(1), 1)]);
    let listed = fs::read_to_string(report.listing.unwrap().unwrap()).unwrap();
    assert_eq!((listed.matches("copied").count(), listed.contains("coins")), (3, false));
}
