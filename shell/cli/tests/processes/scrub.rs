//! Damage to data that nobody reads is repaired on one node after another, and never reaches a majority.

use std::{fs, os::unix::fs::FileExt, path::Path};

use rustix::process::Signal;

use crate::{
    harness::eventually,
    nodes::{Nodes, files},
    session::Session,
};

const ALL: [usize; 3] = [0, 1, 2];

/// Changes one byte of the value wherever the engine's files hold it, in place, as a device would.
fn rot(dir: &Path, value: &str) {
    let (engine, mut flips) = (dir.join("engine"), 0);
    for path in [files(&engine, "sst"), files(&engine, "blob")].concat() {
        let bytes = fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(value.len()).position(|it| it == value.as_bytes()) {
            fs::File::options().write(true).open(path).unwrap().write_at(b"!", at as u64).unwrap();
            flips += 1;
        }
    }
    assert!(flips > 0);
}

/// One of the scrub's counters, unless the node is restarting.
fn metric(nodes: &Nodes, node: usize, name: &str) -> Option<u64> {
    let info = Session::open(&nodes.host(node)).try_send("INFO disk")?;
    let mut counters = info.lines().filter(|line| line.starts_with("total_scrub"));
    counters.find_map(|line| line.split_once(&format!("_{name}:"))?.1.parse().ok())
}

fn rots_on_two_nodes_in_turn(relic: &str) {
    let mut nodes = Nodes::form(3, "gold");
    // The relic lies deep among its shard's keys, in a block that no start or repair of another shard reads.
    let mut session = Session::open(&nodes.host(0));
    let filler: String =
        (0..2000).map(|number| format!(" {{vault}}{number} {number:0100}")).collect();
    session.expect(&format!("MSET{filler} {{vault}}relic {relic}"), "OK");
    nodes.write(0, "gold");
    nodes.await_healthy(0, &ALL);
    std::thread::sleep(std::time::Duration::from_secs(2));
    nodes.stop(&ALL, Signal::INT);
    nodes.flags = "--scrub-period 1s".into();
    nodes.start(&ALL);
    nodes.await_healthy(0, &ALL);

    for node in ALL {
        eventually("a pass", || metric(&nodes, node, "passes").filter(|&it| it > 0));
        assert!(metric(&nodes, node, "bytes") > Some(200_000));
        assert_eq!(metric(&nodes, node, "errors"), Some(0));
    }
    // No client reads the relic until its only undamaged copy has gone.
    for node in [0, 1] {
        rot(&nodes.dir(node), relic);
        nodes.await_log(node, "is damaged");
        eventually("a sound copy", || holds(&nodes.dir(node), relic).then_some(()));
        eventually("the damaged table to go", || is_sound(&nodes, node).then_some(()));
        nodes.await_healthy(2, &ALL);
    }
    nodes.stop(&[2], Signal::KILL);
    nodes.expect(0, "gold");
    Session::open(&nodes.host(0)).expect("GET {vault}relic", relic);
}

/// Whether a whole pass meets no error. A node that is replaced counts from zero again.
fn is_sound(nodes: &Nodes, node: usize) -> bool {
    let read = || Some((metric(nodes, node, "passes")?, metric(nodes, node, "errors")?));
    let Some((passes, errors)) = read() else { return false };
    let later =
        eventually("two passes", || read().filter(|it| !(passes..passes + 2).contains(&it.0)));
    later.0 > passes && later.1 == errors
}

fn holds(dir: &Path, value: &str) -> bool {
    let Ok(files) = fs::read_dir(dir.join("engine")) else { return false };
    let mut contents = files.filter_map(|file| fs::read(file.ok()?.path()).ok());
    contents.any(|bytes| bytes.windows(value.len()).any(|it| it == value.as_bytes()))
}

#[test]
fn a_cold_table_that_rots_on_two_nodes_in_turn_loses_nothing() {
    rots_on_two_nodes_in_turn("<a-small-relic>");
}

#[test]
fn a_cold_blob_file_that_rots_on_two_nodes_in_turn_loses_nothing() {
    rots_on_two_nodes_in_turn(&format!("<{}>", "relic".repeat(400)));
}
