//! A file system that really runs out of space. The tests start themselves again in a mount namespace
//! of their own, which needs no root. Where the system forbids that too, they are reported as ignored.

use std::{
    env,
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    process::Command,
    sync::mpsc,
    thread,
    time::Duration,
};

use libtest_mimic::{Arguments, Trial};
use tallyport_model::{
    GroupId, NodeId, ReplicaId,
    disk::*,
    rows::{Change, Changes, Row, SortedRows},
};
use tallyport_storage::{Config, Disk};

const VOLUME: &str = "TALLYPORT_TEST_VOLUME";

type Test = (&'static str, fn(&Path));
const TESTS: [Test; 3] = [
    ("deletes_wait_until_a_full_disk_has_really_freed_the_earlier_ones", delete_behind_a_view),
    ("an_engine_that_ran_out_of_space_resumes_when_there_is_some", fail_a_flush),
    ("a_write_that_waited_for_a_flush_which_failed_does_not_stop_the_engine", fail_a_slow_flush),
];

fn main() {
    let can_mount = succeeds_with_volume(&["true"]);
    if !can_mount {
        eprintln!("SKIPPED: this system does not allow a mount namespace");
    }
    let trial = |test: Test| {
        let run = move || {
            run_with_volume(test);
            Ok(())
        };
        Trial::test(test.0, run).with_ignored_flag(!can_mount)
    };
    libtest_mimic::run(&Arguments::from_args(), TESTS.map(trial).into()).exit();
}

fn run_with_volume((name, test): Test) {
    if let Some(volume) = env::var_os(VOLUME) {
        return test(&PathBuf::from(volume));
    }
    let program = env::current_exe().unwrap();
    assert!(succeeds_with_volume(&[program.to_str().unwrap(), "--exact", name]));
}

/// Runs a command with a file system of 256 MiB mounted at `$TALLYPORT_TEST_VOLUME`.
fn succeeds_with_volume(command: &[&str]) -> bool {
    let dir = tempfile::tempdir().unwrap();
    let script = format!(r#"mount -t tmpfs -o size=256m none "${VOLUME}" && exec "$@""#);
    let mut unshare = Command::new("unshare");
    unshare.args(["--map-root-user", "--mount", "sh", "-c", &script, "-"]).args(command);
    unshare.env(VOLUME, dir.path()).status().is_ok_and(|status| status.success())
}

fn fail_a_flush(volume: &Path) {
    let rows = vec![Row { name: "\x01sword".into(), value: [3; 8192][..].into() }];
    run_out_of_space(volume, 0, vec![rows]);
}

/// The first chunk takes long to flush, and nearly fits. Meanwhile the second fills the other write
/// buffer, so that the third is waiting for that flush when it fails.
fn fail_a_slow_flush(volume: &Path) {
    let row = |n: u32, bytes| Row {
        name: format!("\x01{n:08}").as_str().into(),
        value: vec![3; bytes][..].into(),
    };
    let many = (0..400_000).map(|n| row(n, 100)).collect();
    run_out_of_space(volume, 35 << 20, vec![many, vec![row(0, 6 << 20)], vec![row(1, 100)]]);
}

/// Gives the chunks to a disk that has only `free` bytes, and frees the rest a few seconds later.
fn run_out_of_space(volume: &Path, free: u64, chunks: Vec<Vec<Row>>) {
    let (sender, events) = mpsc::channel();
    let config = Config::new(volume.join("node"), 32 << 20, 1);
    let (disk, _) = Disk::open(&config, move |_, batch| drop(sender.send(batch))).unwrap();
    let mut junk = File::create(volume.join("junk")).unwrap();
    while junk.write_all(&[0; 4096]).is_ok() {}
    junk.set_len(junk.metadata().unwrap().len() - free).unwrap();

    let (group, replica) = (GroupId(0), ReplicaId::new(NodeId(7), 1));
    let position = Position { term: 1, index: 1 };
    let applied = Applied { replica, position, membership: Membership::default() };
    let install = DiskOp::Install { chunks: chunks.len() as u64, applied };
    let work = (1..)
        .zip(chunks)
        .map(|(chunk, rows)| DiskOp::Ingest { chunk, rows: SortedRows::from_iter(rows) });
    let work = work.chain([install]);
    disk.submit(work.map(|work| DiskRequest::Replica { group, replica, work }));
    // The flush fails, and is tried again several times.
    thread::sleep(Duration::from_secs(4));
    drop(junk);
    fs::remove_file(volume.join("junk")).unwrap();

    let mut events =
        std::iter::from_fn(|| events.recv_timeout(Duration::from_secs(40)).ok()).flatten();
    let is_installed =
        |event| matches!(event, DiskEvent::Replica { done: DiskCompletion::Installed { .. }, .. });
    if !events.any(is_installed) {
        // Closing a disk whose engine is stuck would never end.
        std::mem::forget(disk);
        panic!("the engine never resumed");
    }
}

/// A disk that has 12 MiB of its reserve of 25 logs 4 MiB of deletes, while a view keeps their rows alive.
fn delete_behind_a_view(volume: &Path) {
    let (sender, events) = mpsc::channel();
    let deliver = move |_, batch: Vec<_>| batch.into_iter().for_each(|it| drop(sender.send(it)));
    let (disk, _) = Disk::open(&Config::new(volume.join("node"), 32 << 20, 1), deliver).unwrap();
    let mut junk = File::create(volume.join("junk")).unwrap();
    while junk.write_all(&[0; 4096]).is_ok() {}
    junk.set_len(junk.metadata().unwrap().len() - (12 << 20)).unwrap();
    let next = |seconds| events.recv_timeout(Duration::from_secs(seconds)).ok();
    while !matches!(next(40).expect("it is full"), DiskEvent::Space { full: true }) {}

    let (group, replica) = (GroupId(0), ReplicaId::new(NodeId(7), 1));
    let tell = |work| disk.submit([DiskRequest::Replica { group, replica, work }]);
    let (position, mut changes) = (Position { term: 1, index: 1 }, Changes::default());
    let applied = Applied { replica, position, membership: Membership::default() };
    changes.push(Change::Put { row: b"\x01sword", value: b"1" });
    tell(DiskOp::Checkpoint { bodies: vec![changes.take()], applied: applied.clone() });
    tell(DiskOp::OpenSnapshot { snapshot: 1 });
    changes.push(Change::Delete { row: b"\x01sword" });
    tell(DiskOp::Checkpoint { bodies: vec![changes.take()], applied });
    tell(DiskOp::OpenSnapshot { snapshot: 2 });
    let is_opened = |done| matches!(done, DiskCompletion::SnapshotOpened { snapshot: 2, .. });
    while !matches!(next(40).unwrap(), DiskEvent::Replica { done, .. } if is_opened(done.clone())) {
    }
    let (terms, initial_voters, verification) = Default::default();
    let record = ReplicaRecord {
        replica,
        term: 1,
        vote: None,
        commit: 0,
        terms,
        initial_voters,
        verification,
    };
    let body = std::iter::repeat_with(|| fastrand::u8(..)).take(4 << 20).collect();
    let (record, entries) =
        (Some(record.into()), vec![Entry { position, kind: EntryKind::Rows, body }]);
    tell(DiskOp::Append(Append {
        write: 1,
        discard: Discard::Nothing,
        record,
        commit: 0,
        entries,
    }));

    let is_behind = |seconds| {
        std::iter::from_fn(|| next(seconds)).find_map(|event| match event {
            DiskEvent::Reclaiming { is_behind } => Some(is_behind),
            _ => None,
        })
    };
    assert_eq!([is_behind(40), is_behind(4)], [Some(true), None]);
    tell(DiskOp::CloseSnapshot { snapshot: 1 });
    assert_eq!(is_behind(40), Some(false));
}
