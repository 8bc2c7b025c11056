//! A node never deletes data on its own judgment, however many nodes meet the same fault.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use rustix::process::Signal;

use crate::{
    harness::{eventually, tallyport},
    nodes::{Nodes, files, keys},
    session::Session,
};

const ALL: [usize; 3] = [0, 1, 2];
const GOLD: &str = "one-hundred-gold-coins";
const WAITS: &str = "It stays as it is";

/// Restarts the nodes with `failing_io.c` preloaded, and returns the file that switches it on.
fn preload_faults(nodes: &mut Nodes) -> PathBuf {
    let (library, switch) = (nodes.path("failing_io.so"), nodes.path("fault"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/failing_io.c");
    let mut cc = Command::new("cc");
    let built = cc.args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library).status();
    assert!(built.unwrap().success());
    nodes.environment = vec![("LD_PRELOAD", library), ("FAULT_FILE", switch.clone())];
    nodes.stop(&ALL, Signal::INT);
    nodes.start(&ALL);
    switch
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "the faults are injected with LD_PRELOAD")]
fn nodes_whose_writes_or_syncs_all_fail_stop_and_then_serve_everything() {
    let mut nodes = Nodes::form(3, GOLD);
    let members = nodes.await_healthy(0, &ALL);
    let switch = preload_faults(&mut nodes);
    // EIO, ENOSPC, and EUCLEAN for an error that nobody expects.
    for fault in ["sync 5 /node", "sync 28 /node", "write 117 .raftlog", "sync 5 WITNESS"] {
        let value = fault.replace(' ', "-");
        nodes.write(0, &value);
        let mut session = Session::open(&nodes.host(0));
        fs::write(&switch, fault).unwrap();
        let reply = session.try_send("SET other 1");
        assert!(reply.as_deref() != Some("OK") || fault.ends_with("WITNESS"), "{fault}");
        for node in ALL {
            nodes.await_failure(node);
            assert!(nodes.log(node).contains("its files are kept"), "{}", nodes.log(node));
        }
        fs::remove_file(&switch).unwrap();
        nodes.start(&ALL);
        nodes.expect(1, &value);
        assert_eq!(nodes.await_healthy(0, &ALL), members);
    }
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "the faults are injected with LD_PRELOAD")]
fn an_error_while_the_files_are_opened_costs_nothing() {
    let mut nodes = Nodes::form(3, GOLD);
    let members = nodes.await_healthy(0, &ALL);
    let switch = preload_faults(&mut nodes);
    nodes.expect(0, GOLD);
    nodes.stop(&ALL, Signal::KILL);
    let reads = ["read 5 .raftlog", "read 5 .sst"];
    let writes = ["write 5 .raftlog", "write 5 copy.tmp", "write 5 MANIFEST", "write 5 WITNESS"];
    let syncs =
        ["sync 5 .raftlog", "sync 5 copy.tmp", "sync 5 MANIFEST", "sync 5 /engine", "sync 5 /node"];
    for fault in [&reads[..], &writes, &syncs, &["rename 5 CURRENT"]].concat() {
        eprintln!("{fault}");
        fs::write(&switch, fault).unwrap();
        nodes.start(&ALL);
        for node in ALL {
            nodes.await_failure(node);
            assert!(!nodes.log(node).contains("is damaged"), "{fault}: {}", nodes.log(node));
        }
    }
    // A disk with no room for a copy of the log's end still opens.
    fs::write(&switch, "write 28 copy.tmp").unwrap();
    nodes.start(&ALL);
    nodes.expect(0, GOLD);
    assert_eq!(nodes.await_healthy(0, &ALL), members);
}

#[test]
fn a_small_file_that_every_node_lacks_costs_nothing() {
    let mut nodes = Nodes::form(3, GOLD);
    let members = nodes.await_healthy(0, &ALL);
    for name in ["WITNESS", "IDENTITY", "engine/CURRENT"] {
        nodes.stop(&ALL, Signal::INT);
        ALL.iter().for_each(|&node| fs::remove_file(nodes.dir(node).join(name)).unwrap());
        nodes.start(&ALL);
        nodes.expect(0, GOLD);
        assert_eq!(nodes.await_healthy(0, &ALL), members, "{name}");
    }
}

#[test]
fn an_only_node_keeps_its_damaged_files_whatever_its_join_names() {
    let mut nodes = Nodes::form(1, GOLD);
    nodes.stop(&[0], Signal::INT);
    nodes.join = vec![0, 1];
    fs::rename(nodes.dir(0).join("engine"), nodes.path("engine")).unwrap();
    nodes.start(&[0]);
    nodes.await_log(0, WAITS);
    nodes.await_status(0, "a reason", |it| it["verdict"].as_str().unwrap().starts_with("WAITING"));

    nodes.stop(&[0], Signal::TERM);
    fs::rename(nodes.path("engine"), nodes.dir(0).join("engine")).unwrap();
    nodes.start(&[0]);
    nodes.expect(0, GOLD);
}

/// Flips the byte at this offset of the node's newest log file. Doing so again mends it.
fn flip_in_log(dir: &Path, at: usize) {
    let path = files(&dir.join("log"), "raftlog").pop().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[at] ^= 0x10;
    fs::write(path, bytes).unwrap();
}

/// Within the length of the file's first write.
const FIRST_WRITE: usize = 30;

fn quarantined(nodes: &Nodes, node: usize) -> usize {
    fs::read_dir(nodes.dir(node).join("quarantine")).map_or(0, Iterator::count)
}

#[test]
fn damaged_files_stay_until_a_majority_is_there_and_are_kept_until_all_is_rebuilt() {
    let mut nodes = Nodes::form(3, GOLD);
    let (before, _) = nodes.await_healthy(0, &ALL);
    nodes.stop(&ALL, Signal::INT);
    [0, 1].iter().for_each(|&node| flip_in_log(&nodes.dir(node), FIRST_WRITE));
    nodes.start(&ALL);
    [0, 1].iter().for_each(|&node| nodes.await_log(node, WAITS));
    // Each of these takes a status request, as the damaged nodes' questions do.
    for _ in 0..5 {
        nodes.await_status(2, "no shard to serve", |it| it["shards"]["unavailable"] == 6);
    }
    assert_eq!(ALL.map(|node| quarantined(&nodes, node)), [0; 3]);

    nodes.stop(&[1], Signal::INT);
    flip_in_log(&nodes.dir(1), FIRST_WRITE);
    nodes.start(&[1]);
    nodes.expect(2, GOLD);
    nodes.await_log(0, "to rejoin as a new node");
    nodes.await_log(0, "which the cluster no longer needs");
    let (after, _) = nodes.await_healthy(0, &ALL);
    assert!(after[0] != before[0] && after[1..] == before[1..]);
    assert_eq!(quarantined(&nodes, 0), 0);
}

#[test]
fn a_last_copy_with_a_damaged_log_is_kept_and_can_be_salvaged_and_recovered() {
    let mut nodes = Nodes::form(3, GOLD);
    nodes.stop(&ALL, Signal::KILL);
    [1, 2].iter().for_each(|&node| fs::remove_dir_all(nodes.dir(node)).unwrap());
    flip_in_log(&nodes.dir(0), FIRST_WRITE + 200);
    nodes.start(&ALL);
    nodes.await_log(0, WAITS);

    nodes.stop(&[0], Signal::TERM);
    let salvage = tallyport("salvage --dir").arg(nodes.dir(0)).output().unwrap();
    assert!(salvage.status.success(), "{salvage:?}");
    nodes.start(&[0]);
    recover(&nodes, 0, [1, 2]);
    nodes.expect(0, GOLD);
    nodes.write(0, "silver");
}

fn recover(nodes: &Nodes, via: usize, lost: [usize; 2]) {
    nodes.await_status(via, "a node to start", |status| !status["cluster"].is_null());
    let (via, lost) = (nodes.host(via), lost.map(|node| nodes.host(node)).join(","));
    let recover = format!("recover --host {via} --lost {lost} --accept-data-loss");
    let output = tallyport(&recover).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn another_clusters_health_sets_nothing_aside() {
    let (mut nodes, other) = (Nodes::form(1, GOLD), Nodes::form(1, "other"));
    nodes.stop(&[0], Signal::INT);
    flip_in_log(&nodes.dir(0), FIRST_WRITE);
    nodes.flags = format!("--join {}", other.peer(0));
    nodes.start(&[0]);
    nodes.await_log(0, WAITS);
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(quarantined(&nodes, 0), 0);
    other.await_healthy(0, &[0]);
}

/// Flips a bit of every stored copy of this value in the engine. Doing so again mends it.
fn flip_in_engine(dir: &Path, value: &str) {
    let mut flips = 0;
    for path in [files(&dir.join("engine"), "sst"), files(&dir.join("engine"), "blob")].concat() {
        let mut bytes = fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(value.len() - 1).position(|it| *it == value.as_bytes()[1..])
        {
            bytes[at - 1] ^= 1;
            fs::write(path, bytes).unwrap();
            flips += 1;
        }
    }
    assert_eq!(flips, 1);
}

#[test]
fn a_row_that_is_damaged_on_every_node_stops_only_its_shard_and_no_replica_is_dropped() {
    let mut nodes = Nodes::form(3, GOLD);
    // So large that it has a checksum of its own.
    let sword = format!("<{}>", "sword".repeat(400));
    Session::open(&nodes.host(0)).expect(&format!("SET relic {sword}"), "OK");
    // The followers must have applied it.
    nodes.write(0, GOLD);
    std::thread::sleep(std::time::Duration::from_secs(2));
    nodes.stop(&ALL, Signal::INT);
    ALL.iter().for_each(|&node| flip_in_engine(&nodes.dir(node), &sword));
    nodes.start(&ALL);

    let relic = ["relic".to_owned()];
    let status = eventually("two replicas to be found damaged", || {
        assert_eq!(nodes.try_get(0, &relic), None);
        let status = nodes.await_status(0, "a status", |_| true);
        let members = status["nodes"].as_array().unwrap().iter();
        (members.filter(|node| node["damaged_replicas"] == 1).count() >= 2).then_some(status)
    });
    assert_eq!(status["shards"]["unavailable"], 1);
    assert!(keys().any(|key| nodes.try_get(0, &[key]).is_some()));

    nodes.stop(&ALL, Signal::KILL);
    ALL.iter().for_each(|&node| flip_in_engine(&nodes.dir(node), &sword));
    nodes.start(&ALL);
    nodes.expect(0, GOLD);
    Session::open(&nodes.host(0)).expect("GET relic", &sword);
}

#[test]
fn the_sound_shards_of_a_last_copy_that_lacks_a_file_of_rows_can_be_recovered() {
    let mut nodes = Nodes::form(3, GOLD);
    Session::open(&nodes.host(0)).expect(&format!("SET relic {}", "sword".repeat(400)), "OK");
    nodes.write(0, GOLD);
    std::thread::sleep(std::time::Duration::from_secs(2));
    nodes.stop(&ALL, Signal::INT);
    for blobs in files(&nodes.dir(0).join("engine"), "blob") {
        fs::write(blobs, "").unwrap();
    }
    nodes.start(&[0]);
    recover(&nodes, 0, [1, 2]);
    nodes.expect(0, GOLD);
    assert_eq!(nodes.try_get(0, &["relic".into()]), None);
    assert!(keys().any(|key| nodes.try_get(0, &[key]).is_some()));
}

#[test]
fn a_change_of_owner_and_mode_does_not_keep_a_node_from_voting() {
    let mut nodes = Nodes::form(3, GOLD);
    nodes.stop(&[1, 2], Signal::KILL);
    let owner = format!("{}", rustix::process::getuid().as_raw());
    for (program, change) in [("chown", owner.as_str()), ("chmod", "g+rwX")] {
        let changed = Command::new(program).args(["-R", change]).arg(nodes.dir(1)).status();
        assert!(changed.unwrap().success());
    }
    nodes.start(&[1]);
    nodes.expect(1, GOLD);
    nodes.write(1, "silver");
}
