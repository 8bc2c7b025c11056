//! How a node is told what to do, and what it refuses to be told.

use std::fs;

use crate::{
    harness::{Cluster, Process, fails, tallyport},
    session::Session,
};

#[test]
fn a_flag_beats_the_environment_which_beats_the_file() {
    let cluster = Cluster::start(1);
    let ([listen, peer], file) = ([0, 1].map(|n| cluster.spare_address(n)), cluster.path("n.toml"));
    let (dir, seed) = (cluster.path("extra"), cluster.host(0).replace("127.0.0.1", "127.0.0.2"));
    let settings = format!(
        "dir = {dir:?}\npeer-listen = {peer:?}\njoin = [{peer:?}, {seed:?}]\nrequire-ids = true\n\
         listen = '127.0.0.1:1'\nzone = 'file'\nthreads = 7\n"
    );
    fs::write(&file, settings).unwrap();
    let mut node = tallyport("node --threads 1");
    node.env("TALLYPORT_CONFIG", &file)
        .env("TALLYPORT_LISTEN", &listen)
        .env("TALLYPORT_THREADS", "5");
    let _node = Process::start(node, &cluster.path("extra.log"));

    let status = cluster.await_status("a second node", |status| status["nodes"][1].is_object());
    let found = status["nodes"].as_array().unwrap().iter().find(|node| node["addr"] == *listen);
    assert!(found.is_some_and(|node| node["zone"] == "file" && node["threads"] == 1), "{status}");

    let mut session = Session::open(&listen);
    for write in ["SET a 1", "INCR a", "MULTI; DEL a; EXEC"] {
        session.expect(write, "-ERR this server refuses writes that have no ID");
    }
    session.expect("TXN one ADD a 1", "[committed []]");
    session.expect("MULTI; TXID two; INCR a; EXEC", "[OK :2]");
    session.expect("WATCH a; MULTI; GET a; EXEC", "[2]");
}

#[test]
fn a_bad_setting_is_named_in_one_line() {
    let scratch = tempfile::tempdir().unwrap();
    let file = scratch.path().join("node.toml");
    for (settings, complaint) in [
        ("treads = 2", "has no --treads"),
        ("threads = 0", "--threads"),
        ("dead-after = '5M'", "node.toml: invalid value '5M' for '--dead-after"),
        ("run-dir = '~/run'", "write the whole path"),
        ("join = 'db1:1 db2:1'", "HOST:PORT"),
        ("zone = ['a', 'b']", "zone takes one value"),
        ("\n\nzone =", "line 3"),
        ("listen = '0.0.0.0:1'\nadvertise = 'db1:1'", "add --certs"),
        ("http = '0.0.0.0:1'", "add --certs"),
        ("certs = 'nowhere'", "cannot read nowhere/ca.crt"),
        (include_str!("../../../../deploy/node.toml"), "add --certs"),
        ("require-client-certs = true", "needs --certs"),
        ("parallel-commits = 'never'", "has no --parallel-commits"),
    ] {
        fs::write(&file, settings).unwrap();
        let mut node = tallyport("node --peer-listen 127.0.0.1:1 --dir");
        node.arg(scratch.path()).arg("--config").arg(&file);
        let line = fails(node);
        assert!(line.contains(complaint), "{settings}: {line}");
    }
}

#[test]
fn an_open_node_listens_beyond_loopback_on_no_port() {
    let scratch = tempfile::tempdir().unwrap();
    let options = ["--listen", "--peer-listen", "--cluster-listen", "--http"];
    for exposed in options {
        let mut node =
            tallyport("node --advertise db1:1 --peer-advertise db1:2 --cluster-advertise db1:3");
        for (port, option) in (1..).zip(options) {
            let host = if option == exposed { "0.0.0.0" } else { "127.0.0.1" };
            node.args([option, &format!("{host}:{port}")]);
        }
        node.arg("--dir").arg(scratch.path());
        let line = fails(node);
        assert!(
            line.contains(&format!("{exposed} 0.0.0.0")) && line.contains("--insecure"),
            "{line}"
        );
    }
}

#[test]
fn completions_know_the_flags() {
    for shell in ["bash", "zsh", "fish"] {
        let script = tallyport(&format!("completions {shell}")).output().unwrap().stdout;
        assert!(String::from_utf8(script).unwrap().contains("peer-listen"));
    }
}
