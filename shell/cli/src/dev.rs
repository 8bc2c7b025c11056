//! `tallyport dev`: a whole cluster on this machine, each node a process of its own.
//!
//! The nodes are started exactly as an operator would start them, and the commands are printed, so
//! that one can be killed and brought back by hand. None outlives this command, however it ends.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::{ErrorKind, Write},
    net::{Ipv4Addr, TcpListener},
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tallyport_client::{Client, Credentials, Error};
use tallyport_model::placement::AdminAnswer;

use crate::{
    admin::{ASK_EVERY, Admin, Readiness, Shards, reason_to_wait},
    certs,
    node::{DEFAULT_MEMORY, LEAST_MEMORY, MAX_THREADS},
    progress::Progress,
};

/// A node listens for peers on its *client* port at this other loopback address, so clusters whose
/// client ports do not collide cannot collide at all, nor with an outgoing connection's port.
const PEER_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// Likewise for its console.
const HTTP_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 3);
/// Where there is only one loopback address, those ports are this far from client ports.
const PEER_PORT_OFFSET: u16 = 10_000;
const HTTP_PORT_OFFSET: u16 = 20_000;
/// Set for a node that `dev` started.
const STARTED_BY_DEV: &str = "TALLYPORT_STARTED_BY_DEV";

const CERTS: &str = "certs";
const SEEDS: u16 = 3;
const MOST_THREADS_BY_DEFAULT: usize = 4;
/// By default the nodes' memory adds up to no more than this.
const TOTAL_MEMORY: ByteSize = ByteSize::gib(32);
/// How long a node whose `init` was refused has to find the cluster that already exists.
const REJOIN_WITHIN: Duration = Duration::from_secs(20);
const STOP_WITHIN: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
pub struct Args {
    /// How many node processes [default: as many as DIR has, or else 3]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    #[command(flatten)]
    shards: Shards,
    /// Where the nodes keep their data and logs; what is there is reused
    #[arg(long, default_value = "tallyport-dev")]
    dir: PathBuf,
    /// The first node's client port; the others follow it
    #[arg(long, default_value_t = 6379, value_parser = value_parser!(u16).range(1..))]
    port: u16,
    /// The first node's port for its console and metrics [default: its client port, on 127.0.0.3]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    http_port: Option<u16>,
    /// Worker threads for each node [default: its share of the cores, up to 4]
    #[arg(long, value_parser = value_parser!(u16).range(1..=MAX_THREADS))]
    threads: Option<u16>,
    /// Each node's bound on caches and buffers [default: 2GiB, less with over 16 nodes]
    #[arg(long)]
    memory: Option<ByteSize>,
    /// Deal the nodes into this many zones
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    zones: Option<u16>,
    /// How long a node may be silent before its replicas are rebuilt elsewhere [default: 5m]
    #[arg(long)]
    dead_after: Option<humantime::Duration>,
    /// Use TLS and users, with certificates and the admin's password in DIR/certs
    #[arg(long)]
    secure: bool,
}

pub fn run(args: Args) -> Result<()> {
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, stop.clone())?;
    }
    let stopped = || stop.load(Ordering::Relaxed);

    let plan = Plan::new(args)?;
    let mut nodes = Nodes(Vec::new());
    for index in (0..plan.nodes).take_while(|_| !stopped()) {
        nodes.0.push(plan.start(index)?);
    }

    let mut startup = Startup::new(&plan);
    let mut progress = Progress::new();
    while let Some(lack) = startup.lacks()? {
        if stopped() {
            return Ok(());
        }
        if let Some((node, _)) = nodes.reap().first() {
            bail!("node {} stopped: {}", node.number, node.last_words());
        }
        progress.say(lack);
        sleep(ASK_EVERY);
    }
    drop(progress);
    let scheme = if plan.security.is_some() { "https" } else { "http" };
    say(format!(
        "ready: {} nodes; try `{}` or the console at {scheme}://{}/; Ctrl-C stops them",
        plan.nodes,
        plan.way_in(),
        plan.http_address(0)
    ));

    while !stopped() {
        for (Node { number, restart, .. }, how) in nodes.reap() {
            say(format!("node {number} ended ({how}); bring it back with: {restart}"));
        }
        sleep(ASK_EVERY);
    }
    Ok(())
}

/// In a node that `dev` started, has the kernel end this process when `dev` ends.
pub fn die_with_dev() {
    #[cfg(target_os = "linux")]
    if std::env::var_os(STARTED_BY_DEV).is_some() {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))
            .expect("SIGKILL is a valid signal");
    }
}

/// Prints a line. The cluster carries on if whoever waited for "ready" has stopped reading.
fn say(line: String) {
    _ = writeln!(std::io::stdout(), "{line}");
}

/// The arguments, with the defaults worked out.
struct Plan {
    args: Args,
    nodes: u16,
    has_peer_host: bool,
    /// The nodes' folder of certificates, and the admin's credentials.
    security: Option<(PathBuf, Credentials)>,
}

impl Plan {
    fn new(mut args: Args) -> Result<Plan> {
        let dir = &args.dir;
        args.dir = (fs::create_dir_all(dir).and_then(|()| dir.canonicalize()))
            .with_context(|| format!("choose another --dir: cannot use {}", dir.display()))?;
        let existing = (1..u16::MAX).take_while(|n| args.dir.join(format!("node{n}")).exists());
        let nodes = args.nodes.or(existing.last()).unwrap_or(3);
        ensure!(
            args.port.checked_add(nodes - 1).is_some(),
            "choose a lower --port for {nodes} nodes"
        );
        ensure!(
            args.http_port.is_none_or(|port| port.checked_add(nodes - 1).is_some()),
            "choose a lower --http-port for {nodes} nodes"
        );
        let has_peer_host = TcpListener::bind((PEER_HOST, 0)).is_ok();
        let security =
            args.secure.then(|| certs::for_loopback(&args.dir.join(CERTS))).transpose()?;
        let plan = Plan { args, nodes, has_peer_host, security };
        plan.check_ports()?;
        Ok(plan)
    }

    /// Otherwise whatever holds a port might be taken for one of our nodes, and sent an `init`.
    fn check_ports(&self) -> Result<()> {
        for address in (0..self.nodes).map(|index| self.client_address(index)) {
            let is_taken = |error: &std::io::Error| error.kind() == ErrorKind::AddrInUse;
            tallyport_server::once_released(|| TcpListener::bind(&address), is_taken)
                .with_context(|| format!("choose another --port: cannot listen on {address}"))?;
        }
        Ok(())
    }

    fn way_in(&self) -> String {
        let plain = format!("redis-cli -p {}", self.args.port);
        if !self.args.secure {
            return plain;
        }
        let path = |name| quote(&self.args.dir.join(CERTS).join(name).to_string_lossy());
        let (authority, password) = (path(certs::AUTHORITY), path(certs::ADMIN_PASSWORD));
        format!("REDISCLI_AUTH=$(cat {password}) {plain} --tls --cacert {authority} --user admin")
    }

    fn client_address(&self, index: u16) -> String {
        format!("{}:{}", Ipv4Addr::LOCALHOST, self.args.port + index)
    }

    fn peer_address(&self, index: u16) -> String {
        self.beside_client_address(index, PEER_HOST, PEER_PORT_OFFSET)
    }

    fn http_address(&self, index: u16) -> String {
        match self.args.http_port {
            Some(port) => format!("{}:{}", Ipv4Addr::LOCALHOST, port + index),
            None => self.beside_client_address(index, HTTP_HOST, HTTP_PORT_OFFSET),
        }
    }

    fn beside_client_address(&self, index: u16, host: Ipv4Addr, offset: u16) -> String {
        let port = self.args.port + index;
        if self.has_peer_host {
            return format!("{host}:{port}");
        }
        let port = port.checked_add(offset).unwrap_or_else(|| port - offset);
        format!("{}:{port}", Ipv4Addr::LOCALHOST)
    }

    fn arguments(&self, index: u16) -> Vec<OsString> {
        let Args { dir, threads, memory, zones, dead_after, .. } = &self.args;
        let share = (crate::cores() / usize::from(self.nodes)).clamp(1, MOST_THREADS_BY_DEFAULT);
        let memory = memory.unwrap_or_else(|| {
            ByteSize(TOTAL_MEMORY.0 / u64::from(self.nodes)).clamp(LEAST_MEMORY, DEFAULT_MEMORY)
        });
        let seeds: Vec<_> =
            (0..self.nodes.min(SEEDS)).map(|seed| self.peer_address(seed)).collect();
        let options = [
            ("--listen", Some(self.client_address(index))),
            ("--peer-listen", Some(self.peer_address(index))),
            ("--http", Some(self.http_address(index))),
            ("--join", Some(seeds.join(","))),
            ("--threads", Some(threads.map_or(share, usize::from).to_string())),
            ("--memory", Some(format!("{}MiB", memory.0 >> 20))),
            ("--certs", self.security.as_ref().map(|(own, _)| own.display().to_string())),
            ("--zone", zones.map(|zones| format!("zone{}", index % zones + 1))),
            ("--dead-after", dead_after.map(|after| format!("{}ms", after.as_millis()))),
        ];
        let dir = dir.join(format!("node{}", index + 1));
        let mut arguments = vec!["node".into(), "--dir".into(), dir.into()];
        for (option, value) in options {
            arguments.extend(value.into_iter().flat_map(|value| [option.into(), value.into()]));
        }
        arguments
    }

    fn start(&self, index: u16) -> Result<Node> {
        let number = index + 1;
        let (program, arguments) = (std::env::current_exe()?, self.arguments(index));
        let log = self.args.dir.join(format!("node{number}.log"));
        let output = File::options().create(true).append(true).open(&log);
        let output = output.with_context(|| format!("choose another --dir: {}", log.display()))?;
        let child = Command::new(&program)
            .args(&arguments)
            .env(STARTED_BY_DEV, "1")
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(output)
            .spawn()
            .with_context(|| format!("try fewer --nodes: cannot start node {number}"))?;
        let words =
            std::iter::once(program.as_os_str()).chain(arguments.iter().map(|word| &**word));
        let restart =
            words.map(|word| quote(&word.to_string_lossy())).collect::<Vec<_>>().join(" ");
        let (pid, address) = (child.id(), self.client_address(index));
        say(format!("node {number} pid {pid} at {address} restart: {restart}"));
        Ok(Node { number, child, restart, log })
    }
}

/// Makes `word` safe to paste into a shell.
fn quote(word: &str) -> String {
    if word.chars().all(|letter| letter.is_ascii_alphanumeric() || "/-_.,:".contains(letter)) {
        return word.to_owned();
    }
    format!("'{}'", word.replace('\'', r"'\''"))
}

/// Forms the cluster, unless the nodes have one already, and waits for it to serve.
struct Startup<'a> {
    plan: &'a Plan,
    admin: Admin,
    readiness: Readiness,
    first_refusal: Option<Instant>,
}

impl Startup<'_> {
    fn new(plan: &Plan) -> Startup<'_> {
        let credentials = plan.security.clone().map(|(_, admin)| admin).unwrap_or_default();
        let admin =
            Admin::once(Client::new([plan.client_address(0)]).with_credentials(credentials));
        Startup { plan, admin, readiness: Readiness::new(plan.nodes.into()), first_refusal: None }
    }

    /// Takes the next step, and says what is still missing.
    fn lacks(&mut self) -> Result<Option<String>> {
        let starting = Ok(Some("the nodes are starting".to_owned()));
        let status = match self.admin.status() {
            Ok(status) => status,
            // Only a cluster that was formed can have had its users changed.
            Err(error) if error.downcast_ref().is_some_and(Error::is_lockout) => return Ok(None),
            Err(_) => return starting,
        };
        if status.cluster.is_some() {
            return Ok(self.readiness.lacks(&status));
        }
        match self.admin.init(self.plan.nodes, self.plan.args.shards.shards) {
            Ok(AdminAnswer::Formed(formed)) => Ok(Some(formed.to_string())),
            // The first node's disk may be empty while the others' are not.
            Ok(AdminAnswer::Refused(reason))
                if self.first_refusal.get_or_insert_with(Instant::now).elapsed()
                    < REJOIN_WITHIN =>
            {
                Ok(Some(reason))
            }
            Ok(other) => reason_to_wait(other).map(Some),
            Err(_) => starting,
        }
    }
}

struct Node {
    number: u16,
    child: Child,
    restart: String,
    log: PathBuf,
}

impl Node {
    fn last_words(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let line = log.lines().last().unwrap_or("it logged nothing");
        format!("{} (see {})", line.trim_start_matches("error: "), self.log.display())
    }
}

/// The nodes that are running. Dropping it stops them.
struct Nodes(Vec<Node>);

impl Nodes {
    /// Takes out those that have ended, and says how each did.
    fn reap(&mut self) -> Vec<(Node, String)> {
        let has_ended = |node: &mut Node| matches!(node.child.try_wait(), Ok(Some(_)));
        let with_cause = |mut node: Node| {
            let how =
                node.child.wait().map_or_else(|error| error.to_string(), |how| how.to_string());
            (node, how)
        };
        self.0.extract_if(.., has_ended).map(with_cause).collect()
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        // SIGINT and not SIGTERM, since there will be nobody to hand leadership to.
        for node in &self.0 {
            for signal in [Signal::INT, Signal::CONT] {
                _ = kill_process(Pid::from_child(&node.child), signal);
            }
        }
        let began = Instant::now();
        while !self.0.is_empty() && began.elapsed() < STOP_WITHIN {
            sleep(Duration::from_millis(10));
            self.reap();
        }
        for node in &mut self.0 {
            _ = node.child.kill().and_then(|()| node.child.wait());
        }
    }
}
