//! A cluster that an earlier release wrote, unpacked and run by this build.
//!
//! `tests/stored/write_fixture.py` made the archives, and says what they hold.

use std::{
    cell::OnceCell,
    fs::{self, File},
    path::PathBuf,
    process::Command,
};

use redis::Value as Reply;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    harness::{Process, eventually, tallyport},
    session::Session,
};

const STORED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored");
pub const NODES: [usize; 3] = [1, 2, 3];
/// The first three bytes of the addresses at which the fixtures were written.
const HOME: &str = "127.77.0";
const ELSEWHERE: &str = "127.77.1";
const APART: &str = "127.77.2";

pub struct Fixture {
    // Fields drop in order, so the nodes end before their files go and their addresses are free.
    running: Vec<Process>,
    pub answers: Value,
    /// The cluster's folder, such as `killed`, `stopped` or `standby`.
    state: &'static str,
    network: &'static str,
    root: TempDir,
    run_dirs: TempDir,
    /// A lock on the nodes' addresses, which is taken as the first one starts.
    addresses: OnceCell<File>,
}

impl Fixture {
    pub fn unpack(release: &str, state: &'static str) -> Fixture {
        let root = unpack(release);
        for name in ["same_machine", "kill_at_call"] {
            let (source, library) = (format!("{STORED}/{name}.c"), format!("{name}.so"));
            run(
                Command::new("cc").args(["-shared", "-fPIC", &source, "-ldl", "-o", &library]),
                &root,
            );
        }
        // The certificates are not in the archive, since they would expire.
        let hosts = NODES.map(|node| format!("--node {HOME}.{node},{ELSEWHERE}.{node}")).join(" ");
        run(&mut tallyport(&format!("certs --dir certs {hosts}")), &root);
        Fixture {
            running: Vec::new(),
            answers: answers(&root),
            state,
            network: HOME,
            root,
            run_dirs: TempDir::with_prefix_in("tallyport-test.", "/dev/shm").unwrap(),
            addresses: OnceCell::new(),
        }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    /// From now on the nodes have other addresses, and can see that their files are copies.
    pub fn move_elsewhere(&mut self) {
        self.network = ELSEWHERE;
    }

    /// Lets other tests have the usual addresses. The nodes can then form no cluster.
    pub fn leave_addresses(&mut self) {
        self.network = APART;
    }

    pub fn node(&self, node: usize) -> Command {
        let Fixture { state, network, .. } = self;
        let join = NODES.map(|peer| format!("{network}.{peer}:21991")).join(",");
        self.node_with(node, &format!("--dir {state}/node{node} --join {join} --zone zone{node}"))
    }

    fn node_with(&self, node: usize, flags: &str) -> Command {
        let (network, port) = (self.network, self.port());
        self.addresses.get_or_init(|| {
            let path = std::env::temp_dir().join(format!("tallyport-test-{network}.lock"));
            File::create(path).and_then(|file| file.lock().map(|()| file)).unwrap()
        });
        let mut command = tallyport(&format!(
            "node {flags} --listen {network}.{node}:{port} --peer-listen {network}.{node}:{} \
             --certs certs/nodes/{HOME}.{node} --threads 1 --memory 256MiB",
            port + 1
        ));
        command.arg("--run-dir").arg(self.run_dirs.path().join(node.to_string()));
        command.envs((network == HOME).then(|| ("LD_PRELOAD", self.path("same_machine.so"))));
        command.current_dir(&self.root);
        command
    }

    /// Starts every node, and returns the status once the cluster is healthy and has no open intent.
    pub fn start(&mut self) -> Value {
        let start = |node| Process::start(self.node(node), &self.path(&format!("node{node}.log")));
        self.running = NODES.map(start).into();
        self.await_calm()
    }

    fn await_calm(&self) -> Value {
        eventually("a calm cluster", || {
            let output = self.as_admin("status --json").output().unwrap();
            let status: Value = serde_json::from_slice(&output.stdout).ok()?;
            (status["healthy"] == true && status["intents"]["open"] == 0).then_some(status)
        })
    }

    /// Starts the standby's one node, and returns the status once it is healthy.
    pub fn start_standby(&mut self) -> Value {
        let command = self.node_with(1, "--dir standby --prefer-availability");
        self.running = vec![Process::start(command, &self.path("node1.log"))];
        self.await_calm()
    }

    fn port(&self) -> u16 {
        if self.state == "standby" { 21992 } else { 21990 }
    }

    pub fn kill(&mut self) {
        self.running.clear();
    }

    /// `tallyport ARGUMENTS`, as an admin whom the earlier release stored.
    pub fn as_admin(&self, arguments: &str) -> Command {
        let mut command =
            tallyport(&format!("{arguments} --host {}.1:{}", self.network, self.port()));
        command.env("TALLYPORT_TLS_CA", self.path("certs/ca.crt"));
        command.envs([("TALLYPORT_USER", "keeper"), ("TALLYPORT_PASSWORD", "keeper-password")]);
        command
    }

    /// A connection that has not logged in.
    pub fn connect(&self, node: usize) -> Session {
        let root_cert = Some(fs::read(self.path("certs/ca.crt")).unwrap());
        let certificates = redis::TlsCertificates { client_tls: None, root_cert };
        let url = format!("rediss://{}.{node}:{}", self.network, self.port());
        let client = redis::Client::build_with_tls(url, certificates).unwrap();
        Session(eventually("a connection", || client.get_connection().ok()))
    }

    pub fn admin(&self, node: usize) -> Session {
        let mut session = self.connect(node);
        session.expect("AUTH keeper keeper-password", "OK");
        session
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        for node in NODES.iter().filter(|_| std::thread::panicking()) {
            let log = fs::read_to_string(self.path(&format!("node{node}.log"))).unwrap_or_default();
            eprintln!("--- node {node}\n{log}");
        }
    }
}

pub fn unpack(release: &str) -> TempDir {
    let root = TempDir::with_prefix("tallyport-test.").unwrap();
    let archive = format!("{STORED}/{release}.tar.xz");
    run(Command::new("tar").args(["--no-same-owner", "-xf", &archive]), &root);
    root
}

pub fn answers(root: &TempDir) -> Value {
    serde_json::from_slice(&fs::read(root.path().join("answers.json")).unwrap()).unwrap()
}

fn run(command: &mut Command, dir: &TempDir) {
    let output = command.current_dir(dir).output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
}

/// Sends each recorded request, and demands the reply that the earlier release gave.
#[track_caller]
pub fn expect_replies(session: &mut Session, exchanges: &Value) {
    let exchanges = exchanges.as_array().unwrap();
    assert!(!exchanges.is_empty());
    for exchange in exchanges {
        let [request, expected] = [&exchange[0], &exchange[1]].map(Value::to_string);
        let reply = ask(session, &exchange[0]).to_string();
        assert!(
            reply == expected,
            "{request:.300}\n  answered {reply:.300}\n  expected {expected:.300}"
        );
    }
}

/// Returns the reply to the last of some commands, in the notation of `answers.json`. Every write among
/// them has an ID, so they are sent again until the reply is final.
pub fn ask(session: &mut Session, request: &Value) -> Value {
    let bytes = |word: &Value| word.as_str().unwrap().chars().map(|it| it as u8).collect();
    eventually("a final reply", || {
        let mut reply = Value::Null;
        for command in request.as_array().unwrap() {
            let words: Vec<Vec<u8>> = command.as_array().unwrap().iter().map(bytes).collect();
            session
                .0
                .send_packed_command(&redis::Cmd::new().arg(words).get_packed_command())
                .unwrap();
            reply = notation(session.0.recv_response().unwrap());
        }
        let is_final =
            ["UNAVAILABLE", "OVERLOADED", "UNKNOWN"].iter().all(|it| reply["error"] != *it);
        is_final.then_some(reply)
    })
}

fn notation(reply: Reply) -> Value {
    match reply {
        Reply::Nil => Value::Null,
        Reply::Okay => json!("OK"),
        Reply::Int(integer) => json!(integer),
        Reply::SimpleString(text) => json!(text),
        Reply::BulkString(bytes) => json!(bytes.into_iter().map(char::from).collect::<String>()),
        Reply::Array(items) => items.into_iter().map(notation).collect(),
        Reply::ServerError(error) => json!({"error": error.code()}),
        other => panic!("{other:?} is not in RESP2"),
    }
}
