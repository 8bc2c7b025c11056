//! A file system that really runs out of space. The test starts itself again in a mount namespace of
//! its own, which needs no root. Where the system forbids that too, it says so and does nothing.
#![cfg(target_os = "linux")]

use std::{
    env,
    fs::{self, File},
    io::Write,
    path::Path,
    process::Command,
    sync::mpsc,
    thread,
    time::Duration,
};

use tallyport_model::{
    GroupId, NodeId, ReplicaId,
    disk::{Applied, DiskEvent, DiskRequest, Done, Membership, Position, Work},
    rows::Row,
};
use tallyport_storage::{Config, Disk};

const VOLUME: &str = "TALLYPORT_TEST_VOLUME";

/// Runs a command with a file system of 64 MiB mounted at `$TALLYPORT_TEST_VOLUME`.
fn succeeds_with_volume(command: &[&str]) -> bool {
    let dir = tempfile::tempdir().unwrap();
    let script = format!(r#"mount -t tmpfs -o size=64m none "${VOLUME}" && exec "$@""#);
    let mut unshare = Command::new("unshare");
    unshare.args(["--map-root-user", "--mount", "sh", "-c", &script, "-"]).args(command);
    unshare.env(VOLUME, dir.path()).status().is_ok_and(|status| status.success())
}

#[test]
fn an_engine_that_ran_out_of_space_resumes_when_there_is_some() {
    match env::var_os(VOLUME) {
        Some(volume) => run_out_of_space(Path::new(&volume)),
        None if succeeds_with_volume(&["true"]) => {
            assert!(succeeds_with_volume(&[env::current_exe().unwrap().to_str().unwrap()]));
        }
        None => eprintln!("NOT RUN: this system does not allow a mount namespace"),
    }
}

fn run_out_of_space(volume: &Path) {
    let (sender, events) = mpsc::channel();
    let config = Config::new(volume.join("node"), 32 << 20, 1);
    let (disk, _) = Disk::open(&config, move |_, batch| drop(sender.send(batch))).unwrap();
    let mut junk = File::create(volume.join("junk")).unwrap();
    while junk.write_all(&[0; 4096]).is_ok() {}

    let (group, replica) = (GroupId(0), ReplicaId::new(NodeId(7), 1));
    let rows = vec![Row { name: "\x01sword".into(), value: [3; 8192][..].into() }];
    let position = Position { term: 1, index: 1 };
    let applied = Applied { replica, position, membership: Membership::default() };
    let work = [Work::Ingest { chunk: 1, rows }, Work::Install { applied }];
    disk.submit(work.map(|work| DiskRequest::Replica { group, replica, work }));
    // The flush fails, and is tried again several times.
    thread::sleep(Duration::from_secs(4));
    drop(junk);
    fs::remove_file(volume.join("junk")).unwrap();

    let mut events =
        std::iter::from_fn(|| events.recv_timeout(Duration::from_secs(40)).ok()).flatten();
    let is_installed =
        |event| matches!(event, DiskEvent::Replica { done: Done::Installed { .. }, .. });
    assert!(events.any(is_installed), "the engine never resumed");
}
