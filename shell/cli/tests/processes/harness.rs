//! A cluster started by `tallyport dev`, whose nodes a test can kill and restart.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Lines},
    net::{TcpListener, TcpStream},
    path::{Path, PathBuf},
    process::{Child, ChildStderr, Command, Output, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// Far longer than anything should take, even on a busy machine.
pub const TIMEOUT: Duration = Duration::from_secs(120);
const SECURE: &str = "--secure";
/// As the last of `dev`'s flags, it is given the second half of the test's ports.
const CLUSTER_PORT: &str = "--cluster-port";

pub struct Cluster {
    dev: Child,
    nodes: Vec<Node>,
    dir: TempDir,
    ports: Ports,
    /// More options for `dev`.
    flags: &'static str,
}

struct Node {
    host: String,
    command: String,
    /// None while it is down.
    pid: Option<Pid>,
    /// After a restart it is this process's child, and no longer `dev`'s.
    child: Option<Child>,
}

impl Cluster {
    pub fn start(nodes: usize) -> Cluster {
        Cluster::start_with(nodes, "")
    }

    /// With TLS and users. Its certificates are in `certs`.
    pub fn start_secure(nodes: usize) -> Cluster {
        Cluster::start_with(nodes, SECURE)
    }

    pub fn start_with(nodes: usize, flags: &'static str) -> Cluster {
        let (dir, ports) = (TempDir::with_prefix("tallyport-test.").unwrap(), Ports::reserve());
        let (dev, nodes) = start_dev(nodes, dir.path(), ports.first, flags);
        Cluster { dev, nodes, dir, ports, flags }
    }

    pub fn host(&self, node: usize) -> &str {
        &self.nodes[node].host
    }

    pub fn hosts(&self) -> Vec<&str> {
        self.nodes.iter().map(|node| node.host.as_str()).collect()
    }

    /// The node's cluster-mode port, if the cluster was started with `--cluster-port`.
    pub fn cluster_mode_host(&self, node: usize) -> String {
        format!("127.0.0.1:{}", self.ports.first + Ports::BLOCK / 2 + node as u16)
    }

    /// An address that no node has, numbered from 0 to 4.
    pub fn spare_address(&self, number: u16) -> String {
        format!("127.0.0.1:{}", self.ports.first + Ports::BLOCK - 1 - number)
    }

    /// `tallyport ARGUMENTS`, as the first admin if the cluster is secure.
    pub fn as_admin(&self, arguments: &str) -> Command {
        let mut command = tallyport(arguments);
        if self.flags.contains(SECURE) {
            command.env("TALLYPORT_TLS_CA", self.path("certs/ca.crt"));
            command.env("TALLYPORT_PASSWORD_FILE", self.path("certs/admin.password"));
        }
        command
    }

    /// The nanoseconds for which a node's threads have run, of those whose names begin so.
    pub fn cpu_time(&self, node: usize, name: &str) -> u64 {
        let pid = self.nodes[node].pid.expect("it is up").as_raw_nonzero();
        let time = |thread: PathBuf| -> Option<u64> {
            let read = |file| fs::read_to_string(thread.join(file)).ok();
            read("comm").filter(|own| own.starts_with(name))?;
            read("schedstat")?.split(' ').next()?.parse().ok()
        };
        let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        threads.filter_map(|thread| time(thread.path())).sum()
    }

    /// The processes that a node has started.
    #[cfg(target_os = "linux")]
    pub fn children(&self, node: usize) -> Vec<Pid> {
        let pid = self.nodes[node].pid.expect("it is up").as_raw_nonzero();
        let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        let lists = threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok());
        let lists: String = lists.collect();
        lists.split_whitespace().filter_map(|it| Pid::from_raw(it.parse().ok()?)).collect()
    }

    /// Adds to the command line with which the node is next restarted.
    pub fn add_flags(&mut self, node: usize, flags: &str) {
        self.nodes[node].command += &format!(" {flags}");
    }

    /// Sets a variable, given as `NAME=value`, for the node's next restart.
    pub fn add_variable(&mut self, node: usize, variable: &str) {
        self.nodes[node].command.insert_str(0, &format!("env {variable} "));
    }

    /// Changes a part of the command line with which the node is next restarted.
    pub fn edit_command(&mut self, node: usize, from: &str, to: &str) {
        assert!(self.nodes[node].command.contains(from));
        self.nodes[node].command = self.nodes[node].command.replace(from, to);
    }

    pub fn remove_flags(&mut self, node: usize, flags: &str) {
        self.nodes[node].command = self.nodes[node].command.replace(flags, "");
    }

    /// A place for the test's own files, removed with the cluster.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// The most bytes that the node has ever had resident.
    pub fn peak_memory(&self, node: usize) -> usize {
        let pid = self.nodes[node].pid.expect("it is up").as_raw_nonzero();
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() << 10
    }

    /// Sends SIGKILL to all of these at once, and returns when they are gone.
    pub fn kill(&mut self, nodes: &[usize]) {
        for &node in nodes {
            kill_process(self.nodes[node].pid.expect("it is up"), Signal::KILL).unwrap();
        }
        for &node in nodes {
            self.nodes[node].await_death();
        }
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        send_signal(self.nodes[node].pid.expect("it is up"), signal);
    }

    pub fn http_address(&self, node: usize) -> &str {
        let mut words = self.nodes[node].command.split(' ').skip_while(|word| *word != "--http");
        words.nth(1).expect("`dev` gives every node one")
    }

    /// Sends SIGTERM, and returns when the node is gone.
    pub fn stop(&mut self, node: usize) {
        kill_process(self.nodes[node].pid.expect("it is up"), Signal::TERM).unwrap();
        self.await_exit(node);
    }

    pub fn await_exit(&mut self, node: usize) {
        self.nodes[node].await_death();
    }

    /// Starts a new node that knows only of the first one.
    pub fn add_node(&mut self) {
        let number = self.nodes.len();
        let (first, port) = (self.ports.first, self.ports.first + number as u16);
        let (host, dir) = (format!("127.0.0.1:{port}"), self.path(&format!("node{}", number + 1)));
        let command = format!(
            "'{}' node --dir '{}' --listen {host} --peer-listen 127.0.0.2:{port} \
             --join 127.0.0.2:{first} --threads 2 --memory 256MiB",
            env!("CARGO_BIN_EXE_tallyport"),
            dir.display()
        );
        File::create(dir.with_extension("log")).unwrap();
        self.nodes.push(Node { host, command, pid: None, child: None });
        self.restart(number);
    }

    /// Runs the node's original command line again.
    pub fn restart(&mut self, node: usize) {
        let log = File::options().append(true).open(self.path(&format!("node{}.log", node + 1)));
        let node = &mut self.nodes[node];
        assert!(node.pid.is_none(), "it is up");
        let mut shell = Command::new("sh");
        let child = shell.arg("-c").arg(format!("exec {}", node.command)).stderr(log.unwrap());
        let child = child.stdout(Stdio::null()).spawn().unwrap();
        (node.pid, node.child) = (Some(Pid::from_child(&child)), Some(child));
    }

    /// Stops `dev` with SIGTERM, sees that its nodes have gone, and starts it on the same data.
    pub fn restart_dev(&mut self) {
        kill_process(Pid::from_child(&self.dev), Signal::TERM).unwrap();
        assert!(self.dev.wait().unwrap().success());
        for node in &mut self.nodes {
            assert!(TcpStream::connect(&node.host).is_err(), "{} outlived dev", node.host);
            node.pid = None;
        }
        (self.dev, self.nodes) =
            start_dev(self.nodes.len(), self.dir.path(), self.ports.first, self.flags);
    }

    /// Returns the first status, from a node that is up, that satisfies `wanted`.
    pub fn await_status(&self, what: &str, wanted: impl Fn(&Value) -> bool) -> Value {
        let host = &self.nodes.iter().find(|node| node.pid.is_some()).expect("a node is up").host;
        eventually(what, || {
            let output = self.as_admin(&format!("status --json --host {host}")).output().unwrap();
            serde_json::from_slice(&output.stdout).ok().filter(&wanted)
        })
    }

    /// Waits until every replica has caught up and no transaction is left unsettled.
    pub fn await_calm(&self) -> Value {
        self.await_status("a calm cluster", |status| {
            status["healthy"] == true && status["intents"]["open"] == 0
        })
    }

    /// `tallyport workload ARGUMENTS --json`, aimed at all the nodes unless they name a `--host`.
    pub fn workload(&self, arguments: &str) -> Command {
        let mut command = self.as_admin(&format!("workload {arguments} --json"));
        if !arguments.contains("--host") {
            command.args(["--host", &self.hosts().join(",")]);
        }
        command.args(["--connections", "60", "--record"]).arg(self.path("records"));
        command
    }
}

impl Node {
    /// A node closes its clients' port well before it lets go of its other ports and its files.
    fn await_death(&mut self) {
        let pid = self.pid.take().expect("it was up");
        if let Some(mut child) = self.child.take() {
            child.wait().unwrap();
        } else {
            eventually("`dev` to see its node end", || test_kill_process(pid).err());
        }
        eventually("a killed node's port to close", || TcpStream::connect(&self.host).err());
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            if let Some(mut child) = node.child.take() {
                _ = child.kill().and_then(|()| child.wait());
            }
        }
        _ = kill_process(Pid::from_child(&self.dev), Signal::TERM);
        _ = self.dev.wait();
        if std::thread::panicking() {
            for number in 1..=self.nodes.len() {
                let log =
                    fs::read_to_string(self.path(&format!("node{number}.log"))).unwrap_or_default();
                let lines: Vec<&str> = log.lines().collect();
                eprintln!(
                    "--- node {number}\n{}",
                    lines[lines.len().saturating_sub(30)..].join("\n")
                );
            }
        }
    }
}

/// On a busy machine a node's threads run on for a while after SIGSTOP, so this waits for them.
pub fn send_signal(pid: Pid, signal: Signal) {
    kill_process(pid, signal).unwrap();
    let runs = |thread: fs::DirEntry| {
        fs::read_to_string(thread.path().join("status")).is_ok_and(|it| !it.contains("(stopped)"))
    };
    let threads = || fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero()));
    if signal == Signal::STOP {
        let has_stopped = || !threads().into_iter().flatten().flatten().any(runs);
        eventually("the node to stop", || has_stopped().then_some(()));
    }
}

/// Reads `dev`'s lines, `node 1 pid 42 at HOST restart: COMMAND`, up to the one that says `ready`.
fn start_dev(count: usize, dir: &Path, port: u16, flags: &str) -> (Child, Vec<Node>) {
    let mut dev =
        tallyport(&format!("dev --nodes {count} --port {port} --threads 2 --memory 256MiB"));
    dev.args(flags.split_whitespace());
    dev.args(flags.ends_with(CLUSTER_PORT).then(|| (port + Ports::BLOCK / 2).to_string()));
    let mut dev = dev.arg("--dir").arg(dir).stderr(Stdio::inherit()).spawn().unwrap();
    let (stdout, (sender, lines)) =
        (BufReader::new(dev.stdout.take().unwrap()), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        stdout.lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
    });
    let mut nodes = Vec::new();
    while let Ok(line) = lines.recv_timeout(TIMEOUT) {
        if line.starts_with("ready") {
            assert_eq!(nodes.len(), count);
            return (dev, nodes);
        }
        if let ["node", _, "pid", pid, "at", host, "restart:", command] =
            line.splitn(8, ' ').collect::<Vec<_>>()[..]
        {
            let pid = Pid::from_raw(pid.parse().unwrap());
            nodes.push(Node { host: host.into(), command: command.into(), pid, child: None });
        }
    }
    _ = dev.kill().and_then(|()| dev.wait());
    panic!("`tallyport dev` never became ready");
}

/// A `workload run` that goes on while the test does other things.
pub struct Traffic {
    child: Child,
    progress: Lines<BufReader<ChildStderr>>,
}

impl Traffic {
    pub fn start(cluster: &Cluster, arguments: &str) -> Traffic {
        let mut child = cluster.workload(&format!("run {arguments}")).spawn().unwrap();
        Traffic { progress: BufReader::new(child.stderr.take().unwrap()).lines(), child }
    }

    /// Goes by the run's own clock, so a slow start cannot move a fault out of the run.
    pub fn await_second(&mut self, second: u32) {
        let reached = |line: &str| line.trim_start().starts_with(&format!("{second} s "));
        let mut lines = self.progress.by_ref().map(Result::unwrap);
        assert!(
            lines.any(|line| {
                eprintln!("{line}");
                reached(&line)
            }),
            "the run ended early"
        );
    }

    /// The run's report. It fails the test if any answer was wrong.
    pub fn finish(self) -> Value {
        let progress =
            std::thread::spawn(|| self.progress.for_each(|line| eprintln!("{}", line.unwrap())));
        let Output { status, stdout, .. } = self.child.wait_with_output().unwrap();
        progress.join().unwrap();
        assert!(status.success(), "the run failed");
        serde_json::from_slice(&stdout).unwrap()
    }
}

/// A process that ends with the test.
pub struct Process(Child);

impl Process {
    pub fn adopt(child: Child) -> Process {
        Process(child)
    }

    /// Waits for the process to end by itself.
    pub fn exit_code(&mut self) -> Option<i32> {
        eventually("the process to end", || self.0.try_wait().unwrap()).code()
    }

    /// Sends SIGTERM, and waits for the process to end.
    pub fn stop(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        eventually("the process to end", || self.0.try_wait().unwrap());
    }

    pub fn start(mut command: Command, log: &Path) -> Process {
        Process(command.stdout(Stdio::null()).stderr(File::create(log).unwrap()).spawn().unwrap())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A block of ports that no other test is using, in this process or another. They are below the
/// range that outgoing connections draw from, so none is taken while its node is down.
pub struct Ports {
    pub first: u16,
    _claim: File,
}

impl Ports {
    const BLOCK: u16 = 10;

    pub fn reserve() -> Ports {
        let claim = |first: u16| {
            let file =
                File::create(std::env::temp_dir().join(format!("tallyport-test-{first}.lock")))
                    .ok()?;
            file.try_lock().ok()?;
            let free = |port| TcpListener::bind(("127.0.0.1", port)).is_ok();
            (first..first + Ports::BLOCK).all(free).then_some(Ports { first, _claim: file })
        };
        eventually("free ports", || (22_200..23_000).step_by(Ports::BLOCK.into()).find_map(claim))
    }
}

pub fn tallyport(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tallyport"));
    command.args(arguments.split_whitespace()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// The JSON printed by a command that must succeed.
#[track_caller]
pub fn succeeds(mut command: Command) -> Value {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{command:?} failed:\n{}", String::from_utf8_lossy(&stderr));
    serde_json::from_slice(&stdout).unwrap()
}

/// The last line of complaint from a command that must fail.
#[track_caller]
pub fn fails(mut command: Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(!status.success(), "{command:?} succeeded:\n{}", String::from_utf8_lossy(&stdout));
    String::from_utf8_lossy(&stderr).lines().last().expect("a complaint").to_owned()
}

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(began.elapsed() < TIMEOUT, "gave up waiting for {what}");
        sleep(Duration::from_millis(50));
    }
}

/// The start of an order, as this build's commands send it.
pub fn archive() -> redis::Cmd {
    redis::cmd("ARCHIVE").arg(("FORMAT", tallyport_model::backup::FORMAT)).take()
}
