//! The layout of a `dev` cluster: its nodes' addresses, folders and command lines.

use std::{
    ffi::OsString,
    fs,
    io::ErrorKind,
    net::{Ipv4Addr, TcpListener},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use tallyport_client::Credentials;

use crate::{
    certs,
    node::{MAX_THREADS, cores, threads_for},
    options::Shards,
    values,
};

/// A node listens for peers on its *client* port at this other loopback address, so clusters whose
/// client ports do not collide cannot collide at all, nor with an outgoing connection's port.
const PEER_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// Likewise for its console.
const HTTP_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 3);
/// Where there is only one loopback address, those ports are this far from client ports.
const PEER_PORT_OFFSET: u16 = 10_000;
const HTTP_PORT_OFFSET: u16 = 20_000;
const CERTS: &str = "certs";
const SEEDS: u16 = 3;
const MAX_DEFAULT_THREADS: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// How many node processes [default: as many as DIR has, or else 3]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    #[command(flatten)]
    shards: Shards,
    /// Where the nodes keep their data and logs; what is there is reused
    #[arg(long, default_value = "tallyport-dev", value_parser = values::directory())]
    dir: PathBuf,
    /// The first node's client port; the others follow it
    #[arg(long, default_value_t = 6379, value_parser = value_parser!(u16).range(1..))]
    port: u16,
    /// The first node's port for Redis Cluster clients; the others follow it [default: none]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    cluster_port: Option<u16>,
    /// The first node's port for its console and metrics [default: its client port, on 127.0.0.3]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    http_port: Option<u16>,
    /// Worker threads for each node [default: three quarters of its share of the cores, up to 4]
    #[arg(long, value_parser = value_parser!(u16).range(1..=MAX_THREADS))]
    threads: Option<u16>,
    /// Each node's bound on caches and buffers [default: its share of half of the machine's]
    #[arg(long, value_parser = values::size)]
    memory: Option<ByteSize>,
    /// Deal the nodes into this many zones
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    zones: Option<u16>,
    /// How long a node may be silent before its replicas are rebuilt elsewhere [default: 5m]
    #[arg(long, value_parser = values::duration)]
    dead_after: Option<std::time::Duration>,
    /// Use TLS and users, with certificates and the admin's password in DIR/certs
    #[arg(long)]
    secure: bool,
}

/// The arguments, with the defaults worked out.
pub struct Topology {
    args: Args,
    pub nodes: u16,
    has_peer_host: bool,
    /// The nodes' folder of certificates, and the admin's credentials.
    pub security: Option<(PathBuf, Credentials)>,
}

impl Topology {
    pub fn new(mut args: Args) -> Result<Topology> {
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
        ensure!(
            args.cluster_port.is_none_or(|port| port.checked_add(nodes - 1).is_some()),
            "choose a lower --cluster-port for {nodes} nodes"
        );
        ensure!(
            args.cluster_port.is_none_or(|port| port.abs_diff(args.port) >= nodes),
            "choose a --cluster-port that is at least {nodes} away from --port"
        );
        let has_peer_host = TcpListener::bind((PEER_HOST, 0)).is_ok();
        let security =
            args.secure.then(|| certs::for_loopback(&args.dir.join(CERTS))).transpose()?;
        let topology = Topology { args, nodes, has_peer_host, security };
        topology.check_ports()?;
        Ok(topology)
    }

    /// Otherwise whatever holds a port might be taken for one of our nodes, and sent an `init`.
    fn check_ports(&self) -> Result<()> {
        for address in (0..self.nodes).map(|index| self.client_address(index)) {
            let is_taken = |error: &std::io::Error| error.kind() == ErrorKind::AddrInUse;
            tallyport_server::retry_while_held(|| TcpListener::bind(&address), is_taken)
                .with_context(|| format!("choose another --port: cannot listen on {address}"))?;
        }
        Ok(())
    }

    pub fn shards(&self) -> &Shards {
        &self.args.shards
    }

    pub fn log(&self, index: u16) -> PathBuf {
        self.args.dir.join(format!("node{}.log", index + 1))
    }

    /// A `redis-cli` command line that reaches the cluster.
    pub fn redis_cli_command(&self) -> String {
        let plain = format!("redis-cli -p {}", self.args.port);
        if !self.args.secure {
            return plain;
        }
        let path = |name| quote(&self.args.dir.join(CERTS).join(name).to_string_lossy());
        let (authority, password) = (path(certs::AUTHORITY), path(certs::ADMIN_PASSWORD));
        format!("REDISCLI_AUTH=$(cat {password}) {plain} --tls --cacert {authority} --user admin")
    }

    pub fn client_address(&self, index: u16) -> String {
        format!("{}:{}", Ipv4Addr::LOCALHOST, self.args.port + index)
    }

    fn cluster_mode_address(&self, index: u16) -> Option<String> {
        self.args.cluster_port.map(|port| format!("{}:{}", Ipv4Addr::LOCALHOST, port + index))
    }

    fn peer_address(&self, index: u16) -> String {
        self.beside_client_address(index, PEER_HOST, PEER_PORT_OFFSET)
    }

    pub fn http_address(&self, index: u16) -> String {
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

    pub fn node_dir(&self, index: u16) -> PathBuf {
        self.args.dir.join(format!("node{}", index + 1))
    }

    pub fn arguments(&self, index: u16) -> Vec<OsString> {
        let Args { threads, memory, zones, dead_after, .. } = &self.args;
        let share = threads_for(cores() / usize::from(self.nodes)).min(MAX_DEFAULT_THREADS);
        let seeds: Vec<_> =
            (0..self.nodes.min(SEEDS)).map(|seed| self.peer_address(seed)).collect();
        let options = [
            ("--listen", Some(self.client_address(index))),
            ("--cluster-listen", self.cluster_mode_address(index)),
            ("--peer-listen", Some(self.peer_address(index))),
            ("--http", Some(self.http_address(index))),
            ("--join", Some(seeds.join(","))),
            ("--threads", Some(threads.map_or(share, usize::from).to_string())),
            ("--memory", memory.map(|bytes| format!("{}MiB", bytes.0 >> 20))),
            ("--certs", self.security.as_ref().map(|(own, _)| own.display().to_string())),
            ("--zone", zones.map(|zones| format!("zone{}", index % zones + 1))),
            ("--dead-after", dead_after.map(|after| format!("{}ms", after.as_millis()))),
        ];
        let mut arguments = vec!["node".into(), "--dir".into(), self.node_dir(index).into()];
        for (option, value) in options {
            arguments.extend(value.into_iter().flat_map(|value| [option.into(), value.into()]));
        }
        // The directories are its own, and only a change of `--port` moves them.
        arguments.push("--accept-partial-transactions".into());
        if self.nodes == 1 {
            // It has nobody to ask after a reboot, and `dev` never grows a cluster.
            arguments.push("--prefer-availability".into());
        }
        arguments
    }
}

/// Makes `word` safe to paste into a shell.
pub fn quote(word: &str) -> String {
    if word.chars().all(|letter| letter.is_ascii_alphanumeric() || "/-_.,:".contains(letter)) {
        return word.to_owned();
    }
    format!("'{}'", word.replace('\'', r"'\''"))
}
