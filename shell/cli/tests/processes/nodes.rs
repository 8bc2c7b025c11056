//! Nodes that a test starts by hand, so that it can choose their directories and their addresses.
//!
//! A node's number gives its addresses and its directory. A copy or a move takes another number.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use rustix::process::{Pid, Signal};
use serde_json::Value;
use tempfile::TempDir;

use crate::{
    harness::{Ports, eventually, send_signal, tallyport},
    session::{Session, had_no_effect},
};

/// Enough keys for every shard to have some.
const KEYS: usize = 60;

pub struct Nodes {
    running: BTreeMap<usize, Child>,
    /// The nodes whose peer addresses the next one to start gets as its `--join`.
    pub join: Vec<usize>,
    /// More arguments for the next one.
    pub flags: String,
    pub environment: Vec<(&'static str, PathBuf)>,
    root: TempDir,
    run_dirs: TempDir,
    ports: Ports,
}

impl Nodes {
    /// A healthy cluster of nodes `0..count`, with six shards that hold `write`'s keys.
    pub fn form(count: usize, value: &str) -> Nodes {
        let (root, ports) = (TempDir::with_prefix("tallyport-test.").unwrap(), Ports::reserve());
        let (running, flags, environment) = Default::default();
        let join: Vec<_> = (0..count).collect();
        let run_dirs = TempDir::with_prefix_in("tallyport-test.", "/dev/shm").unwrap();
        let mut nodes =
            Nodes { running, join: join.clone(), flags, environment, root, run_dirs, ports };
        nodes.start(&join);
        Session::open(&nodes.host(0));
        let init = format!("init --host {} --nodes {count} --shards 6", nodes.host(0));
        assert!(tallyport(&init).output().unwrap().status.success());
        nodes.write(0, value);
        nodes.await_healthy(0, &join);
        nodes
    }

    pub fn host(&self, node: usize) -> String {
        format!("127.0.0.1:{}", self.ports.first + node as u16)
    }

    pub fn peer(&self, node: usize) -> String {
        format!("127.0.0.2:{}", self.ports.first + node as u16)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn dir(&self, node: usize) -> PathBuf {
        self.path(&format!("node{node}"))
    }

    pub fn start(&mut self, nodes: &[usize]) {
        let join: Vec<_> = self.join.iter().map(|&node| self.peer(node)).collect();
        for &node in nodes {
            let (host, peer, join) = (self.host(node), self.peer(node), join.join(","));
            let mut command = tallyport(&format!(
                "node --listen {host} --peer-listen {peer} --join {join} --threads 1 \
                 --memory 128MiB {}",
                self.flags
            ));
            let log = File::create(self.dir(node).with_extension("log")).unwrap();
            command.arg("--dir").arg(self.dir(node)).envs(self.environment.iter().cloned());
            command.arg("--run-dir").arg(self.run_dirs.path().join(node.to_string()));
            let child = command.stdout(Stdio::null()).stderr(log).spawn().unwrap();
            assert!(self.running.insert(node, child).is_none(), "node {node} was running");
        }
    }

    /// Does to a stopped node what a reboot of its machine would.
    pub fn lose_evidence(&self, node: usize) {
        fs::remove_dir_all(self.run_dirs.path().join(node.to_string())).unwrap();
    }

    #[track_caller]
    pub fn await_advice_to_trust(&self, node: usize) {
        let advice = format!("`tallyport trust-disk --host {}`", self.host(node));
        self.await_status(node, &advice, |it| it["verdict"].as_str().unwrap().contains(&advice));
    }

    pub fn trust_disk(&self, node: usize) {
        let mut command = tallyport(&format!("trust-disk --host {}", self.host(node)));
        assert!(command.output().unwrap().status.success());
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        send_signal(Pid::from_child(&self.running[&node]), signal);
    }

    /// Returns when they are gone. SIGINT leaves all their rows in the engine's files.
    pub fn stop(&mut self, nodes: &[usize], signal: Signal) {
        nodes.iter().for_each(|&node| self.signal(node, signal));
        nodes.iter().for_each(|node| drop(self.running.remove(node).unwrap().wait()));
    }

    /// Waits for the node to exit by itself, with a failure.
    pub fn await_failure(&mut self, node: usize) {
        let child = self.running.get_mut(&node).unwrap();
        assert!(!eventually("a node to exit", || child.try_wait().unwrap()).success());
        self.running.remove(&node);
    }

    /// What the node has logged since it was last started.
    pub fn log(&self, node: usize) -> String {
        fs::read_to_string(self.dir(node).with_extension("log")).unwrap()
    }

    #[track_caller]
    pub fn await_log(&self, node: usize, text: &str) {
        eventually(text, || self.log(node).contains(text).then_some(()));
    }

    pub fn copy(&self, from: usize, to: usize) {
        let mut copy = Command::new("cp");
        assert!(copy.arg("-a").args([self.dir(from), self.dir(to)]).status().unwrap().success());
    }

    #[track_caller]
    pub fn await_status(&self, via: usize, what: &str, wanted: impl Fn(&Value) -> bool) -> Value {
        eventually(what, || {
            let status = tallyport(&format!("status --json --host {}", self.host(via))).output();
            serde_json::from_slice(&status.unwrap().stdout).ok().filter(&wanted)
        })
    }

    /// Waits for a healthy cluster of exactly these nodes. Returns their IDs, and the cluster's.
    #[track_caller]
    pub fn await_healthy(&self, via: usize, nodes: &[usize]) -> (Vec<Value>, Value) {
        let column = |status: &Value, name: &str| -> Vec<Value> {
            status["nodes"].as_array().unwrap().iter().map(|node| node[name].clone()).collect()
        };
        let hosts: Vec<_> = nodes.iter().map(|&node| self.host(node)).collect();
        let status = self.await_status(via, "a healthy cluster", |status| {
            status["healthy"] == true && column(status, "addr") == hosts
        });
        (column(&status, "id"), status["cluster"].clone())
    }

    /// Gives every key this value.
    pub fn write(&self, via: usize, value: &str) {
        let pairs: String = keys().map(|key| format!(" {key} {value}")).collect();
        let write = || Session::open(&self.host(via)).try_send(&format!("MSET{pairs}"));
        eventually("a write", || write().filter(|reply| reply == "OK"));
    }

    /// Waits until every key can be read, and checks that each has this value.
    #[track_caller]
    pub fn expect(&self, via: usize, value: &str) {
        let reply = eventually("every key", || self.try_get(via, &keys().collect::<Vec<_>>()));
        assert!(reply == format!("[{}]", [value; KEYS].join(" ")), "{reply:.200}");
    }

    /// The reply to one `MGET`, or `None` if the node does not serve it.
    pub fn try_get(&self, via: usize, keys: &[String]) -> Option<String> {
        let reply = Session::open(&self.host(via)).try_send(&format!("MGET {}", keys.join(" ")));
        reply.filter(|reply| !had_no_effect(reply))
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        for child in self.running.values_mut() {
            _ = child.kill().and_then(|()| child.wait());
        }
        for log in files(self.root.path(), "log").iter().filter(|_| std::thread::panicking()) {
            let text = fs::read_to_string(log).unwrap_or_default();
            let lines: Vec<_> = text.lines().filter(|line| !line.contains(" event=")).collect();
            eprintln!("--- {}\n{}", log.display(), lines.join("\n"));
        }
    }
}

pub fn keys() -> impl Iterator<Item = String> {
    (0..KEYS).map(|number| format!("key{number}"))
}

/// The files in `dir` itself that have this extension, in order.
pub fn files(dir: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> = paths.filter(|it| it.extension() == Some(extension.as_ref())).collect();
    files.sort();
    files
}
