//! A migration may be killed at any point, and a directory that has none is refused untouched.

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader},
    os::unix::{fs::symlink, process::ExitStatusExt},
    path::{Path, PathBuf},
    process::Command,
};

use tempfile::TempDir;

use super::{
    FORMAT_11, MIGRATED, PARALLEL, contents, expect_whole_in_place,
    fixture::{Fixture, NODES},
};
use crate::harness::{Process, eventually};

pub const FORMAT: u8 = 13;
/// Where the format's number is in `IDENTITY`, after the magic.
const FORMAT_AT: usize = 10;

/// Runs a node that is killed at its `call`th change to a file, or else as soon as it has logged `done`.
/// Returns whether it got that far.
fn migrates_before_call(fixture: &Fixture, node: usize, call: u32, done: &str) -> bool {
    let libraries = ["same_machine.so", "kill_at_call.so"].map(|name| fixture.path(name));
    let mut command = fixture.node(node);
    command.env("LD_PRELOAD", std::env::join_paths(libraries).unwrap());
    let mut child = command.env("KILL_AT_CALL", call.to_string()).spawn().unwrap();
    let mut log = BufReader::new(child.stderr.take().unwrap()).lines();
    let has_migrated = log.any(|line| line.unwrap().contains(done));
    child.kill().unwrap();
    assert_eq!(child.wait().unwrap().signal(), Some(9), "it failed by itself at call {call}");
    has_migrated
}

/// What a node logs before it exits with a failure.
fn refusal(fixture: &Fixture, node: usize) -> String {
    let log = fixture.path("refusal.log");
    assert_eq!(Process::start(fixture.node(node), &log).exit_code(), Some(1));
    fs::read_to_string(log).unwrap()
}

/// The format that a release would find, which is that of the first identity that is whole.
pub fn format_of(dir: &Path) -> u8 {
    let identities = ["IDENTITY", "IDENTITY.copy"].map(|name| fs::read(dir.join(name)).unwrap());
    identities.iter().find(|it| !it.is_empty()).unwrap()[FORMAT_AT]
}

pub fn set_format(dir: &Path, format: u8) {
    let mut identity = fs::read(dir.join("IDENTITY.copy")).unwrap();
    identity[FORMAT_AT] = format;
    identity.truncate(identity.len() - 8);
    identity.extend(xxhash_rust::xxh3::xxh3_64(&identity).to_le_bytes());
    fs::write(dir.join("IDENTITY"), identity).unwrap();
}

/// Every file of the log and the engine.
pub fn data_files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = ["log", "engine"].iter().flat_map(|store| fs::read_dir(dir.join(store)).unwrap());
    files.map(|file| file.unwrap().path()).map(|it| (it.clone(), fs::read(it).unwrap())).collect()
}

#[test]
fn a_migration_that_is_killed_at_any_call_gives_what_an_undisturbed_one_does() {
    for release in MIGRATED {
        let mut fixture = Fixture::unpack(release, "killed");
        // This node runs alone, so it need not hold the others up.
        fixture.leave_addresses();
        // The hundreds of runs would spend most of their time in syncs, which a kill does not need.
        let (memory, unpacked) = (TempDir::new_in("/dev/shm").unwrap(), fixture.path("unpacked"));
        fs::rename(fixture.path("killed"), &unpacked).unwrap();
        symlink(&memory, fixture.path("killed")).unwrap();
        let (dir, original) = (fixture.path("killed/node1"), unpacked.join("node1"));
        let reset = || {
            _ = fs::remove_dir_all(&dir);
            assert!(
                Command::new("cp").arg("-r").args([&original, &dir]).status().unwrap().success()
            );
        };
        reset();
        let before = data_files(&dir);
        let expected = contents::read(&dir);
        let mut kills = [0, 0];
        // The engine gains its sealed families after the migration has committed.
        let done = if release == FORMAT_11 { "the family history" } else { "migrated" };
        for call in 1.. {
            reset();
            if migrates_before_call(&fixture, 1, call, done) {
                break;
            }
            let is_committed = format_of(&dir) == FORMAT;
            kills[usize::from(is_committed)] += 1;
            assert!(is_committed || data_files(&dir) == before, "{release} cannot go back");
            assert!(contents::read(&dir) == expected, "{release} differs after call {call}");
            assert_eq!(format_of(&dir), FORMAT);
            let mut names = fs::read_dir(&dir).unwrap().map(|it| it.unwrap().file_name());
            assert!(names.all(|name| !name.to_str().unwrap().starts_with("migration")));
        }
        eprintln!("{release}: {kills:?} kills before and after the commit");
        assert!(kills[0] > 0 && kills[1] > 0);
    }
}

#[test]
fn a_cluster_whose_migrations_are_killed_again_and_again_opens_whole() {
    for release in MIGRATED {
        let fixture = Fixture::unpack(release, "killed");
        for node in NODES {
            // Each run starts from what the last one left. The nodes are killed at different calls.
            let dir = fixture.path(&format!("killed/node{node}"));
            let mut calls = (1..).step_by(4 * node - 3).take_while(|_| format_of(&dir) != FORMAT);
            calls.any(|call| migrates_before_call(&fixture, node, call, "migrated"));
        }
        expect_whole_in_place(fixture);
    }
}

#[test]
fn a_node_that_holds_an_unfinished_parallel_commit_is_refused_untouched() {
    let fixture = Fixture::unpack(PARALLEL, "killed");
    for node in NODES {
        let dir = fixture.path(&format!("killed/node{node}"));
        let before = data_files(&dir);
        let complaint = refusal(&fixture, node);
        assert!(complaint.contains("shows no open intents"), "{complaint}");
        assert!(format_of(&dir) == 7 && data_files(&dir) == before);
    }
}

/// An expected failure: journal/bugs/storage/parallel-commit-not-migrated.md says why.
#[test]
#[should_panic(expected = "shows no open intents")]
fn a_node_that_holds_an_unfinished_parallel_commit_migrates() {
    let mut fixture = Fixture::unpack(PARALLEL, "killed");
    fixture.leave_addresses();
    let log = fixture.path("node.log");
    let _node = Process::start(fixture.node(1), &log);
    eventually("the migration", || {
        let said = fs::read_to_string(&log).unwrap();
        assert!(!said.contains("shows no open intents"), "{said}");
        (format_of(&fixture.path("killed/node1")) == FORMAT).then_some(())
    });
}

#[test]
fn a_format_that_has_no_migration_is_refused_untouched_with_the_way_forward() {
    let fixture = Fixture::unpack(MIGRATED[0], "stopped");
    let dir = fixture.path("stopped/node1");
    let backup = "take a backup with that release's `tallyport backup`";
    for (format, advice) in [(3, backup), (4, backup), (FORMAT + 1, "newer than this release")] {
        set_format(&dir, format);
        let before = data_files(&dir);
        let complaint = refusal(&fixture, 1);
        assert!(complaint.contains(advice), "{complaint}");
        assert!(format_of(&dir) == format && data_files(&dir) == before);
    }
}
