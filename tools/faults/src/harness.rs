//! Starts real node processes on this machine, and injects faults into them. Nodes are numbered
//! from zero.

pub mod disk;
mod network;

use std::{
    fs::{self, File},
    net::TcpListener,
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tallyport_client::{Client, Location};
use tallyport_model::placement::Status;
use tempfile::TempDir;

use crate::{
    actor::Recorder,
    economy::LANES,
    history::{Absence, Moment},
};
use disk::Volume;
pub use network::Impairment;
use network::Network;

pub const MEMORY_MIB: u64 = 512;
const LITTLE_MEMORY_MIB: u64 = 16;
/// Outgoing connections take their ephemeral ports on 127.0.0.1, so on this address none of them can
/// take a node's port while the node is down. Only Linux has it without being told to.
const HOST: &str = if cfg!(target_os = "linux") { "127.0.0.2" } else { "127.0.0.1" };
const PORTS: std::ops::Range<u16> = 24_500..24_980;
/// A node's ports are these far apart: for clients, for peers, for its proxy and for cluster mode.
const MAX_NODES: u16 = 20;

/// What sets a cluster apart. Not every machine can provide all of these.
#[derive(Clone, Copy, PartialEq)]
pub enum Extra {
    None,
    Volumes,
    FalseClocks,
    LittleMemory,
}

pub struct Cluster {
    pub recorder: Arc<Recorder>,
    pub network: Arc<Network>,
    pub volumes: Vec<Volume>,
    pub absences: Vec<Absence>,
    /// `None` for a node that is meant to be down.
    processes: Vec<Option<Child>>,
    binary: PathBuf,
    dir: PathBuf,
    /// A node with a fast clock takes any mark in its `--run-dir` for an old one, so such a
    /// cluster shares none with other tests.
    run_dirs: Option<TempDir>,
    pub extra: Extra,
    first_port: u16,
    _ports: File,
}

impl Extra {
    /// What this machine lacks for it.
    pub fn missing(self) -> Option<&'static str> {
        match self {
            Extra::Volumes if try_volumes().is_err() => {
                Some("root, e2fsprogs and loop devices, to mount and freeze file systems")
            }
            Extra::FalseClocks if faketime().is_none() => Some("libfaketime"),
            _ => None,
        }
    }
}

/// Root may not be allowed to mount in a container, and only trying tells.
fn try_volumes() -> Result<()> {
    let dir = tempfile::TempDir::with_prefix("tallyport-faults.")?;
    let volumes = (0..crate::NODES).map(|node| Volume::mount(&dir.path().join(node.to_string())));
    volumes.collect::<Result<Vec<_>>>()?[0].freeze()
}

fn faketime() -> Option<PathBuf> {
    let arch = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
    let libraries = [&arch, "/usr/lib64", "/usr/lib"]
        .map(|dir| Path::new(dir).join("faketime/libfaketimeMT.so.1"));
    libraries.into_iter().find(|it| it.exists())
}

impl Cluster {
    pub fn form(binary: &Path, dir: &Path, nodes: usize, extra: Extra) -> Result<Cluster> {
        let (first_port, ports) = reserve_ports().context("no ports are free")?;
        let in_memory = || TempDir::with_prefix_in("tallyport-faults.", "/dev/shm");
        let mut cluster = Cluster {
            recorder: Recorder::new(Vec::new()),
            network: Arc::default(),
            volumes: Vec::new(),
            absences: Vec::new(),
            processes: Vec::new(),
            binary: binary.into(),
            dir: dir.into(),
            run_dirs: (extra == Extra::FalseClocks).then(in_memory).transpose()?,
            extra,
            first_port,
            _ports: ports,
        };
        (0..nodes).try_for_each(|_| cluster.add().map(drop))?;
        cluster.command(0, &format!("init --nodes {nodes} --shards {LANES}"))?;
        Ok(cluster)
    }

    /// Takes a backup, and restores it into a new cluster of this many nodes.
    pub fn restored_copy(&self, nodes: usize) -> Result<Cluster> {
        let (backup, dir) = (self.dir.join("backup"), self.dir.join("restored"));
        self.command(self.up()[0], &format!("backup --to {}", backup.display()))?;
        fs::create_dir(&dir)?;
        let copy = Cluster::form(&self.binary, &dir, nodes, self.extra)?;
        copy.command(0, &format!("restore --from {}", backup.display()))?;
        Ok(copy)
    }

    /// Starts one more node, and returns its number.
    pub fn add(&mut self) -> Result<usize> {
        let node = self.processes.len();
        anyhow::ensure!(node < MAX_NODES.into(), "a cluster has ports for {MAX_NODES} nodes");
        if self.extra == Extra::Volumes {
            self.volumes.push(Volume::mount(&self.home(node))?);
        }
        self.network.attach(&self.address(node, 2), self.address(node, 1))?;
        self.set_clock(node, 0)?;
        self.processes.push(None);
        self.start(node)?;
        self.recorder.cluster_mode_hosts.write().unwrap().push(self.cluster_mode_host(node));
        self.recorder.hosts.write().unwrap().push(self.host(node));
        Ok(node)
    }

    pub fn start(&mut self, node: usize) -> Result<()> {
        let join: Vec<_> = (0..MAX_NODES.into())
            .take(self.processes.len().max(3))
            .map(|it| self.address(it, 2))
            .collect();
        let mut command = Command::new(&self.binary);
        let memory = if self.extra == Extra::LittleMemory { LITTLE_MEMORY_MIB } else { MEMORY_MIB };
        command.args(["node", "--threads", "2", "--memory", &format!("{memory}MiB")]);
        command.args(["--listen", &self.host(node), "--peer-listen", &self.address(node, 1)]);
        command.args(["--peer-advertise", &self.address(node, 2), "--join", &join.join(",")]);
        command.args(["--cluster-listen", &self.cluster_mode_host(node)]);
        // As under `dev`, it dies with its parent, however that ends.
        command.env("TALLYPORT_STARTED_BY_DEV", "1");
        command.arg("--dir").arg(self.data(node));
        if self.extra == Extra::Volumes {
            command.arg("--run-dir").arg(self.run_dir(node));
        } else if let Some(run_dirs) = &self.run_dirs {
            command.arg("--run-dir").arg(run_dirs.path().join(node.to_string()));
        }
        command.stderr(File::options().create(true).append(true).open(self.log(node))?);
        if let (Extra::FalseClocks, Some(library)) = (self.extra, faketime()) {
            command.env("LD_PRELOAD", library).env("FAKETIME_TIMESTAMP_FILE", self.clock(node));
            command.env("FAKETIME_CACHE_DURATION", "1").env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
        }
        let child =
            command.spawn().with_context(|| format!("running {}", self.binary.display()))?;
        self.processes[node] = Some(child);
        let now = self.recorder.now();
        let its_own = self.absences.iter_mut().filter(|it| it.host == node && it.until > now);
        its_own.for_each(|absence| absence.restarted = Some(now));
        Ok(())
    }

    /// Sends all of these nodes the signal at once, and waits for them to end.
    pub fn stop(&mut self, nodes: &[usize], signal: Signal) -> Result<()> {
        for &node in nodes {
            self.excuse(node);
            self.signal(node, signal)?;
        }
        for &node in nodes {
            self.processes[node].take().context("it is down")?.wait()?;
        }
        Ok(())
    }

    /// These nodes' machines lose power at once, and with it their memory and every unsynced write.
    /// They boot again, but the nodes are not started.
    pub fn cut_power(&mut self, nodes: &[usize]) -> Result<()> {
        // A process that went on would see its disk fail, which no process does in a power cut.
        nodes.iter().try_for_each(|&node| self.pause(node))?;
        nodes.iter().try_for_each(|&node| self.volumes[node].cut_power())?;
        self.stop(nodes, Signal::KILL)?;
        for &node in nodes {
            fs::remove_dir_all(self.run_dir(node))?;
            self.volumes[node].restore_power()?;
        }
        Ok(())
    }

    pub fn pause(&mut self, node: usize) -> Result<()> {
        self.excuse(node);
        self.signal(node, Signal::STOP)
    }

    pub fn signal(&self, node: usize, signal: Signal) -> Result<()> {
        Ok(kill_process(
            Pid::from_child(self.processes[node].as_ref().context("it is down")?),
            signal,
        )?)
    }

    /// Sends signals to the node's present process, from any thread.
    pub fn signaller(&self, node: usize) -> impl Fn(Signal) + Send + use<> {
        let pid = self.processes[node].as_ref().map(Pid::from_child);
        move |signal| _ = pid.map(|pid| kill_process(pid, signal))
    }

    pub fn decommission(&mut self, node: usize) -> Result<()> {
        self.excuse(node);
        self.command(self.others(&[node])[0], &format!("decommission {}", self.host(node)))?;
        self.stop(&[node], Signal::TERM)
    }

    /// The node need not answer from now until [`Cluster::end_absences`], or until it has been
    /// started again and has given its first reply.
    pub fn excuse(&mut self, host: usize) {
        let from = self.recorder.now();
        self.absences.push(Absence { host, from, until: Moment::MAX, restarted: None });
    }

    pub fn end_absences(&mut self) {
        let (now, up) = (self.recorder.now(), self.up());
        let back = self.absences.iter_mut().filter(|it| up.contains(&it.host));
        back.for_each(|absence| absence.until = absence.until.min(now));
    }

    /// Sets a node's wall clock this far from the truth, within a second.
    pub fn set_clock(&self, node: usize, hours: i32) -> Result<()> {
        let draft = self.clock(node).with_extension("draft");
        fs::write(&draft, format!("{hours:+}h\n"))?;
        Ok(fs::rename(draft, self.clock(node))?)
    }

    pub fn up(&self) -> Vec<usize> {
        self.others(&[])
    }

    /// The nodes that are up, but for these.
    pub fn others(&self, these: &[usize]) -> Vec<usize> {
        (0..self.processes.len())
            .filter(|it| self.processes[*it].is_some() && !these.contains(it))
            .collect()
    }

    /// For each node, what shows that it ended or panicked of its own accord.
    pub fn accidents(&mut self) -> Vec<Option<String>> {
        let nodes = 0..self.processes.len();
        let accident = |node: usize| {
            let log = fs::read_to_string(self.log(node)).unwrap_or_default();
            let exit = self.processes[node].as_mut().and_then(|it| it.try_wait().ok()?);
            let panic = log.lines().find(|it| it.contains("panicked"));
            let Some(exit) = exit else { return panic.map(|line| format!("node {node}: {line}")) };
            let line = panic.or(log.lines().last()).unwrap_or("nothing");
            Some(format!("node {node} ended with {exit}, having logged: {line}"))
        };
        nodes.map(accident).collect()
    }

    pub fn status(&self, node: usize) -> Option<Status> {
        let json: String = self.client(node).call(redis::cmd("TALLYPORT").arg("STATUS")).ok()?;
        serde_json::from_str(&json).ok()
    }

    /// One line of a node's `INFO`.
    pub fn fact(&self, node: usize, name: &str) -> Result<String> {
        // The keyspace section reads every shard, and so would change the counters that are asked for.
        let sections = ["server", "shards", "stats"];
        let info: String = self.client(node).call(redis::cmd("INFO").arg(&sections))?;
        let value = info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        Ok(value.with_context(|| format!("INFO has no {name}"))?.into())
    }

    /// The sum of a figure over the nodes that are up.
    pub fn total(&self, name: &str) -> Result<u64> {
        self.total_of(&self.up(), name)
    }

    pub fn total_of(&self, nodes: &[usize], name: &str) -> Result<u64> {
        nodes.iter().map(|&node| Ok(self.fact(node, name)?.parse::<u64>()?)).sum()
    }

    /// The most memory that the node has ever had resident.
    pub fn peak_mib(&self, node: usize) -> Option<u64> {
        let status =
            fs::read_to_string(format!("/proc/{}/status", self.processes[node].as_ref()?.id()))
                .ok()?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        Some(peak.trim_end_matches("kB").trim().parse::<u64>().ok()? / 1024)
    }

    /// How long these nodes' threads have run, and how long they have waited for a core.
    pub fn cpu(&self, nodes: &[usize]) -> [Duration; 2] {
        let processes = nodes.iter().filter_map(|&node| self.processes[node].as_ref());
        let threads = processes
            .flat_map(|it| fs::read_dir(format!("/proc/{}/task", it.id())))
            .flatten()
            .flatten();
        let lines: Vec<_> =
            threads.flat_map(|it| fs::read_to_string(it.path().join("schedstat"))).collect();
        [0, 1].map(|column| {
            let figures =
                lines.iter().filter_map(|line| line.split(' ').nth(column)?.parse::<u64>().ok());
            Duration::from_nanos(figures.sum())
        })
    }

    /// A lane's leader and replicas.
    pub fn locate(&self, lane: u32) -> Result<(Option<usize>, Vec<usize>)> {
        let key = self.recorder.economy.key("any", lane, 0);
        let Location { leader, replicas, .. } = self.client(self.up()[0]).locate(&key)?;
        Ok((self.numbers(leader.as_slice()).pop(), self.numbers(&replicas)))
    }

    pub fn numbers(&self, hosts: &[String]) -> Vec<usize> {
        (0..self.processes.len()).filter(|&node| hosts.contains(&self.host(node))).collect()
    }

    pub fn data(&self, node: usize) -> PathBuf {
        self.home(node).join("data")
    }

    fn home(&self, node: usize) -> PathBuf {
        self.dir.join(format!("node{node}"))
    }

    fn run_dir(&self, node: usize) -> PathBuf {
        self.home(node).with_extension("run")
    }

    fn log(&self, node: usize) -> PathBuf {
        self.home(node).with_extension("log")
    }

    fn clock(&self, node: usize) -> PathBuf {
        self.home(node).with_extension("clock")
    }

    fn host(&self, node: usize) -> String {
        self.address(node, 0)
    }

    fn cluster_mode_host(&self, node: usize) -> String {
        self.address(node, 3)
    }

    fn address(&self, node: usize, kind: u16) -> String {
        format!("{HOST}:{}", self.first_port + kind * MAX_NODES + node as u16)
    }

    fn client(&self, node: usize) -> Client {
        Client::new([self.host(node)])
    }

    fn command(&self, node: usize, arguments: &str) -> Result<()> {
        disk::run(
            Command::new(&self.binary)
                .args(arguments.split(' '))
                .args(["--host", &self.host(node)]),
        )
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // A process cannot die while its file system is frozen.
        self.volumes.clear();
        for mut child in self.processes.drain(..).flatten() {
            _ = child.kill().and_then(|()| child.wait());
        }
        self.network.close();
    }
}

/// A block of ports that no other harness is using, and the lock that says so.
fn reserve_ports() -> Option<(u16, File)> {
    PORTS.step_by((4 * MAX_NODES).into()).find_map(|first| {
        let lock =
            File::create(std::env::temp_dir().join(format!("tallyport-faults-{first}.lock")))
                .ok()?;
        lock.try_lock().ok()?;
        let is_free = |port| TcpListener::bind((HOST, port)).is_ok();
        (first..first + 4 * MAX_NODES).all(is_free).then_some((first, lock))
    })
}
