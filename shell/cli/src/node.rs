//! `tallyport node`: turns flags into a server's [`Config`], sets up logging, and runs the node.

use std::{io::IsTerminal, path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use tallyport_server::{Config, MemoryBound};
use tracing_subscriber::EnvFilter;

use crate::{
    backup::{Allowed, job_runner},
    certs,
    log_queue::LogQueue,
    values::{self, address},
};

const MIN_MEMORY: ByteSize = ByteSize::mib(16);
const MIN_COPY_RATE: ByteSize = ByteSize::mib(4);
const LAST_MESSAGE_TIMEOUT: Duration = Duration::from_secs(1);
pub const MAX_THREADS: i64 = 256;
/// Set for a node that `dev` started, to the number of nodes that share the machine.
pub const STARTED_BY_DEV: &str = "TALLYPORT_STARTED_BY_DEV";
/// Beyond this, more threads make batches thinner faster than they add capacity.
const MAX_DEFAULT_THREADS: usize = 16;
/// raft-engine warns that it is truncating its log after every kill, and also when it has only been
/// asked to check the files. The node reports any real loss itself.
const DEFAULT_LOG_FILTER: &str = "warn,tallyport=info,raft_engine=error";

#[derive(clap::Args)]
#[command(after_help = "The same command line serves for a first start, a restart, an empty or \
    old disk, and a node added later.\nSIGTERM hands leadership over before stopping; SIGUSR1 \
    does too, and says that the machine is shutting down; SIGINT \
    stops at once; SIGHUP is ignored. TALLYPORT_LOG=debug logs more.\nEvery flag is also a variable, such as \
    TALLYPORT_DEAD_AFTER, and a key in the --config file, such as dead-after.")]
pub struct Args {
    /// A TOML file of settings, named as these flags are
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Where the node keeps its data
    #[arg(long, value_parser = values::directory())]
    dir: PathBuf,
    /// Where clients connect
    #[arg(long, value_name = "HOST:PORT", value_parser = address, default_value = "127.0.0.1:6379")]
    listen: String,
    /// Where other nodes connect
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    peer_listen: String,
    /// A few nodes' peer addresses; this node's own may be among them
    #[arg(long, value_name = "HOST:PORT,...", value_parser = address, value_delimiter = ',')]
    join: Vec<String>,
    /// The client address that names this node [default: --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    advertise: Option<String>,
    /// Where Redis Cluster clients connect, which send each command to its shard's leader
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    cluster_listen: Option<String>,
    /// The address at which those clients reach this node [default: --cluster-listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    cluster_advertise: Option<String>,
    /// The address at which other nodes reach this one [default: --peer-listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    peer_advertise: Option<String>,
    /// Serve the console, /metrics, /health, /serving and /ready here
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    http: Option<String>,
    /// Worker threads [default: three for every four cores, up to 16]
    #[arg(long, value_parser = value_parser!(u16).range(1..=MAX_THREADS))]
    threads: Option<u16>,
    /// Never pin workers to cores or let them poll, even when nothing else is using those cores
    // It leaves idle cores idle. It is off since pinned workers that poll serve more. Turn it on where CPU time is
    // billed, or to measure a worker's work. See journal/decisions/twice-the-trades.md.
    #[arg(long)]
    no_pinning: bool,
    /// The bound on caches and buffers [default: half of the machine's or the container's]
    #[arg(long, value_parser = values::size)]
    memory: Option<ByteSize>,
    /// A shard's replicas are put in different zones where possible. Case and punctuation do not matter
    #[arg(long, value_name = "NAME", value_parser = values::optional_name)]
    zone: Option<String>,
    /// How long a node may be silent before its replicas are rebuilt elsewhere
    #[arg(long, default_value = "5m", value_parser = values::duration)]
    dead_after: Duration,
    /// The most that the node sends, and receives, each second to move or rebuild replicas. It falls as far as 64MiB while requests suffer
    #[arg(long, default_value_t = ByteSize::gib(1), value_parser = values::rate)]
    copy_rate: ByteSize,
    /// About how long the node takes to check all of its data for damage, again and again. 0s turns that off
    #[arg(long, default_value = "7d", value_parser = values::duration)]
    scrub_period: Duration,
    /// The most packets a second that the node's busy links write between them. A slow network gets
    /// fewer by itself [default: 40000 for every six threads]
    #[arg(long, value_parser = clap::value_parser!(u32).range(2000..))]
    packet_rate: Option<u32>,
    /// Where the node notes how far --dir has been written: memory-backed, outside --dir, and kept
    /// when the process ends [default: /dev/shm/tallyport-UID]
    #[arg(long, value_name = "DIR", value_parser = values::directory())]
    run_dir: Option<PathBuf>,
    /// After a reboot or a move, run `tallyport trust-disk` on this node if it has to wait, which
    /// fences the absent nodes. If the disk was restored or copied, acknowledged writes can be lost
    // It saves waiting for an operator. It is off since it can lose writes. Turn it on only where disks are
    // never restored or copied. See journal/decisions/old-disks.md.
    #[arg(long)]
    prefer_availability: bool,
    /// Split shards only when `tallyport split` asks. Give this to every node
    // It keeps the shards as they are. It is off since a cluster that grows needs more of them. Turn it on to
    // compare runs, or to choose the moment of each split. See journal/decisions/splits.md.
    #[arg(long)]
    no_auto_split: bool,
    /// If only some of a cluster's nodes were moved or copied to new addresses, make them a cluster
    /// of their own. Give each the same NAME
    #[arg(long, value_name = "NAME", value_parser = values::optional_name)]
    new_cluster: Option<String>,
    /// Start a cluster even if its files may have been copied at different moments.
    /// If they were, it holds parts of transactions, so coins can have been made or lost. Files that prove
    /// to be such copies are accepted only after a start that has refused them
    // It saves what such copies hold. It is off since they may break every promise. Turn it on for one start,
    // if there is no backup. See journal/decisions/seals.md.
    #[arg(long)]
    accept_partial_transactions: bool,
    /// How log lines are written, on standard error
    #[arg(long, value_enum, default_value_t = LogFormat::Text)]
    log_format: LogFormat,
    /// Refuse writes that have no ID, since a resend would repeat them
    // With it, no write happens twice. It is off since ordinary Redis programs would be refused. Turn it on once
    // every program sends IDs. See journal/decisions/client-protocol.md.
    #[arg(long)]
    require_ids: bool,
    /// Buckets or prefixes that the node may write backups to and restore from, with its own AWS_ variables.
    /// Without this, all of a backup's data passes through its command
    // With it, backups and restores go as fast as the nodes together. It is empty since the nodes then need the
    // bucket's credentials. Give it once the command is what limits them. See journal/decisions/sorted-layers.md.
    #[arg(long, value_name = "s3://BUCKET/PREFIX,...", value_parser = Allowed::parse, value_delimiter = ',')]
    allow_backups: Vec<Allowed>,
    /// This node's folder from `tallyport certs`. Every port then speaks TLS, and clients must log in
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
    /// Make clients show a certificate as well as a password
    // With it, a stolen password is not enough. It is off since every client then needs a certificate. Turn it on
    // once each has one. See journal/decisions/security.md.
    #[arg(long)]
    require_client_certs: bool,
    /// Allow listening beyond loopback, without --certs, so with nothing encrypted
    // It saves making certificates. It is off since anybody who reaches a port could then do anything. Turn it on
    // only on a network that is yours alone. See journal/decisions/security.md.
    #[arg(long)]
    insecure: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    /// One object a line
    Json,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(args.copy_rate >= MIN_COPY_RATE, "--copy-rate must be at least {MIN_COPY_RATE}");
    ensure!(
        args.memory.is_none_or(|it| it >= MIN_MEMORY),
        "--memory must be at least {MIN_MEMORY}"
    );
    ensure!(
        args.certs.is_some() || !args.require_client_certs,
        "--require-client-certs needs --certs"
    );
    ensure!(
        args.cluster_listen.is_some() || args.cluster_advertise.is_none(),
        "--cluster-advertise needs --cluster-listen"
    );
    let security =
        args.certs.as_ref().map(|own| certs::load(own, args.require_client_certs)).transpose()?;
    exit_with_parent();
    let memory = memory_bound(args.memory);
    crate::allocator::fit_to(ByteSize(memory.shared as u64));
    let log = LogQueue::start()?;
    start_logging(args.log_format, log.clone());
    let advertise = args.advertise.unwrap_or_else(|| args.listen.clone());
    if let Some((own, security)) = args.certs.zip(security.as_ref()) {
        certs::renewal::watch(own, security.tls.clone(), advertise.clone())?;
    }
    let ending = tallyport_server::run(&Config {
        release: env!("TALLYPORT_VERSION").into(),
        run_errand: job_runner(args.allow_backups, args.dir.clone()),
        dir: args.dir,
        advertise,
        peer_advertise: args.peer_advertise.unwrap_or_else(|| args.peer_listen.clone()),
        listen: args.listen,
        cluster_advertise: args.cluster_advertise.or_else(|| args.cluster_listen.clone()),
        cluster_listen: args.cluster_listen,
        peer_listen: args.peer_listen,
        http: args.http,
        join: args.join,
        threads: args.threads.unwrap_or_else(|| threads_for(cores()) as u16),
        may_pin: !args.no_pinning,
        memory: memory.shared,
        spare_memory: memory.spare,
        release_memory: crate::allocator::release,
        keep_free_pages: crate::allocator::keep_free_pages,
        zone: args.zone.unwrap_or_default(),
        dead_after: args.dead_after,
        copy_rate: args.copy_rate.as_u64(),
        scrub_period: args.scrub_period,
        packet_rate: args.packet_rate,
        run_dir: args.run_dir,
        prefer_availability: args.prefer_availability,
        splits_automatically: !args.no_auto_split,
        accepts_partial_transactions: args.accept_partial_transactions,
        new_cluster: args.new_cluster.filter(|name| !name.is_empty()),
        security,
        insecure: args.insecure,
        require_ids: args.require_ids,
    });
    log.drain();
    ending.inspect_err(|_| exit_even_if_log_blocks())
}

/// The error is yet to be written to standard error, which may be a pipe that nobody reads.
fn exit_even_if_log_blocks() {
    // If no thread can be started, the process still ends once the error is written.
    _ = std::thread::Builder::new().spawn(|| {
        std::thread::sleep(LAST_MESSAGE_TIMEOUT);
        std::process::exit(1);
    });
}

fn start_logging(format: LogFormat, log: LogQueue) {
    let filter = EnvFilter::try_from_env("TALLYPORT_LOG");
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter.unwrap_or_else(|_| DEFAULT_LOG_FILTER.into()))
        .with_writer(log)
        .with_target(false)
        .log_internal_errors(false);
    match format {
        LogFormat::Text => logger.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
}

/// The log, the engine and compaction need the rest, and a worker that waits for a core delays every
/// request that passes through it.
pub fn threads_for(cores: usize) -> usize {
    (cores * 3 / 4).clamp(1, MAX_DEFAULT_THREADS)
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn memory_bound(given: Option<ByteSize>) -> MemoryBound {
    let by_default = || {
        let nodes = std::env::var(STARTED_BY_DEV).ok().and_then(|it| it.parse().ok());
        let bound = MemoryBound::of_machine(nodes.unwrap_or(1).max(1));
        MemoryBound { shared: bound.shared.max(MIN_MEMORY.0 as usize), ..bound }
    };
    given.map_or_else(by_default, |bytes| MemoryBound { shared: bytes.0 as usize, spare: 0 })
}

/// In a node that `dev` started, has the kernel end this process when `dev` ends.
fn exit_with_parent() {
    #[cfg(target_os = "linux")]
    if std::env::var_os(STARTED_BY_DEV).is_some() {
        rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))
            .expect("SIGKILL is a valid signal");
    }
}
