//! Carries requests to the cluster until their answers are final.

mod exchange;
mod leaders;
mod link;
mod pool;
mod resp;
mod retry_budget;
mod sweep;
#[cfg(test)]
mod tests;
mod window;

use std::{
    net::{SocketAddr, TcpStream, ToSocketAddrs},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tallyport_client::{Client, Credentials};
use tallyport_tls::{ClientTls, Pem};

use crate::args::{Name, Options};
pub use exchange::Exchange;
use leaders::Leaders;
use link::Destination;
pub use pool::{Pool, Request};
pub use resp::{Command, Ending, Reply, Word, number, parse};
pub use sweep::progress_bar;

const SWEEP_GATHER_PER_HOST: Duration = Duration::from_micros(300);
/// A routed request that waits much longer for its own node is sent to any.
const SWEEP_GATHER_MAX: Duration = Duration::from_millis(10);

/// A read must not wait behind a write, so ordinarily each kind has its own connections. With
/// `--async` or `--multiplex` both kinds share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Write,
    Read,
}

/// The nodes to talk to, and over how many connections.
#[derive(Clone)]
pub struct Cluster {
    names: Vec<String>,
    destinations: Vec<Destination>,
    /// With `--routed`.
    leaders: Option<Arc<Leaders>>,
    credentials: Credentials,
    pub write_connections: usize,
    pub read_connections: usize,
    pub pipeline: usize,
    /// If all requests share a few connections, how long they gather before they are sent.
    pub gather: Option<Duration>,
    /// Whether they are then sent with `ASYNC`.
    pub is_async: bool,
    /// Whether reads have shared connections of their own.
    pub separates_reads: bool,
    async_connections: usize,
    /// How much silence makes a client send its request again.
    resend_after: Option<Duration>,
    /// With `--retry-budget`.
    retry_percent: Option<u32>,
    threads: Option<usize>,
}

impl Cluster {
    pub fn new(options: &Options) -> Result<Cluster> {
        let usual = if options.workload == Name::Swap { 128 } else { 512 };
        let writes = options.connections.unwrap_or(usual);
        let reads = options.read_connections.unwrap_or(writes.min(16 * writes / options.pipeline));
        let credentials = options.credentials.load()?;
        let own = credentials.identity.clone().map(|(certificate, key)| Pem { certificate, key });
        let tls =
            credentials.authority.as_ref().map(|trusted| ClientTls::new(trusted, own.as_ref()));
        let tls = tls.transpose().context("check --tls-ca, --tls-cert and --tls-key")?;
        ensure!(
            !options.shared_connections || options.overlap || options.multiplex,
            "--shared-connections needs --async or --multiplex"
        );
        let connect = |hosts: &[String]| Client::new(hosts).with_credentials(credentials.clone());
        let homes = leaders::homes_of(options.share, options.homes.unwrap_or(0));
        let leaders =
            options.routed.then(|| Leaders::follow(&options.host, homes, connect)).transpose()?;
        let names = leaders.as_ref().map_or(&options.host, |leaders| &leaders.hosts).clone();
        let destination = |name: &String| {
            let (tls, login) = (tls.clone(), credentials.login.clone());
            Ok(Destination {
                address: resolve(name)?,
                name: name.clone(),
                tls,
                login,
                is_unordered: options.unordered,
                is_low_priority: false,
            })
        };
        Ok(Cluster {
            destinations: names.iter().map(destination).collect::<Result<_>>()?,
            credentials,
            names,
            leaders,
            write_connections: writes as usize,
            read_connections: reads as usize,
            pipeline: options.pipeline as usize,
            gather: (options.overlap || options.multiplex)
                .then(|| Duration::from_micros(options.gather)),
            is_async: options.overlap,
            separates_reads: options.separate_reads,
            async_connections: options.async_connections as usize,
            resend_after: options.resend_after.map(Duration::from_millis),
            retry_percent: options.retry_budget,
            threads: options.threads.map(|threads| threads as usize),
        })
    }

    /// The same nodes over other connections, of which there are `count` for each kind of request.
    pub fn with_connections(&self, count: usize) -> Cluster {
        Cluster { write_connections: count, read_connections: count, ..self.clone() }
    }

    /// The same nodes, which serve these requests after those of players.
    pub fn with_low_priority(&self) -> Cluster {
        let mut cluster = self.clone();
        cluster.destinations.iter_mut().for_each(|it| it.is_low_priority = true);
        cluster
    }

    /// The same nodes, with every request sent by `ASYNC`, so that none waits for a connection.
    /// The more nodes there are, the longer requests gather, so that packets stay few.
    fn with_async(&self) -> Cluster {
        let gather = (SWEEP_GATHER_PER_HOST * self.hosts() as u32).min(SWEEP_GATHER_MAX);
        let gather = self.gather.or(Some(gather));
        Cluster { gather, is_async: true, ..self.clone() }
    }

    /// A wrong `--host` looks just like a cluster that is restarting, which is worth waiting for.
    pub fn warn_if_unreachable(&self) {
        let answers = |node: &Destination| {
            TcpStream::connect_timeout(&node.address, Duration::from_secs(1)).is_ok()
        };
        if !self.destinations.iter().any(answers) {
            eprintln!("waiting for a node at {}; is --host right?", self.names.join(" or "));
        }
    }

    /// A client for the few requests that are not worth a [`Pool`].
    pub fn client(&self) -> Client {
        Client::new(&self.names).with_credentials(self.credentials.clone())
    }

    /// How many threads to use for work that could keep `wanted` of them busy.
    pub fn threads(&self, wanted: usize) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.threads.unwrap_or(wanted.clamp(1, cores)).min(self.write_connections)
    }

    /// One thread's part of the connections of a kind. Each thread has one to every host at least.
    pub fn connections_per_host(&self, kind: Kind, threads: usize) -> usize {
        let total = match kind {
            _ if self.gather.is_some() => return self.async_connections,
            Kind::Write => self.write_connections,
            Kind::Read => self.read_connections,
        };
        total.div_ceil(threads * self.hosts()).max(1)
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.destinations.iter().map(|node| node.address).collect()
    }

    pub fn hosts(&self) -> usize {
        self.names.len()
    }
}

fn resolve(host: &str) -> Result<SocketAddr> {
    // Nodes listen on IPv4 unless told otherwise, while "localhost" often names ::1 first.
    let best = host.to_socket_addrs().ok().and_then(|all| all.min_by_key(SocketAddr::is_ipv6));
    best.with_context(|| format!("cannot resolve {host}; give --host as HOST:PORT"))
}
