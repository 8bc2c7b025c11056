//! A running node: the threads and sockets around the pure [`tallyport_node::Worker`]s.
//!
//! ```text
//! door (main thread)   accepts connections, checks peers' greetings, hears signals
//! driver × T           one Worker, its clients and its links; waits for nothing but events
//! porter, warden       TLS handshakes and password hashes, which are too slow for a worker
//! disk threads         tallyport_storage; their results come back as mail
//! ```
//!
//! Start with `driver.rs`, which is one turn of a worker from wake-up to sleep.

mod admin;
mod clients;
mod door;
mod driver;
mod http;
mod life;
mod mailbox;
mod memory;
mod monitor;
mod pace;
mod peers;
mod porter;
mod socket;
mod users;
mod web;

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use tallyport_node::Stop;
use tallyport_redis::Hasher;
use tallyport_tls::NodeTls;

pub use crate::users::new_password;
use crate::{door::Door, life::Ending};

/// The user that a secure cluster begins with.
pub const FIRST_ADMIN: &str = "admin";

/// What `tallyport node` was told. Addresses are `HOST:PORT`.
#[derive(Clone)]
pub struct Config {
    pub dir: PathBuf,
    pub listen: String,
    pub advertise: String,
    pub peer_listen: String,
    pub peer_advertise: String,
    pub http: Option<String>,
    pub join: Vec<String>,
    /// From 1 to 256.
    pub threads: u16,
    /// In bytes, for all caches and buffers together.
    pub memory: usize,
    pub zone: String,
    pub dead_after: Duration,
    /// In bytes a second, for the replicas that the node sends, and again for those it receives.
    pub copy_rate: u64,
    pub strict_recovery: bool,
    pub never_grown: bool,
    pub security: Option<Security>,
    /// Whether to listen beyond loopback even without `security`.
    pub insecure: bool,
    pub require_ids: bool,
}

/// With this, every port speaks TLS and every client must log in.
#[derive(Clone)]
pub struct Security {
    pub tls: NodeTls,
    /// Of [`FIRST_ADMIN`]'s password. It counts until the cluster's users are first changed.
    pub admin_hash: String,
    pub require_client_certificates: bool,
}

impl Config {
    fn tls(&self) -> Option<&NodeTls> {
        self.security.as_ref().map(|security| &security.tls)
    }
}

/// A disk that needs erasing more often than this is itself the fault.
const MAX_WIPES: usize = 3;
const MAX_WIPES_WITHIN: Duration = Duration::from_secs(600);
/// How long a process that was just killed may take to let go of its ports and files.
const RELEASE_WITHIN: Duration = Duration::from_secs(3);

/// Runs a node until it is told to stop. If its disk proves old or damaged, the node erases it and
/// carries on, in the same process, as a new member that its peers fill again.
pub fn run(config: &Config) -> Result<()> {
    ensure!(
        config.security.as_ref().is_none_or(|security| users::Argon.is_hash(&security.admin_hash)),
        "admin.hash is damaged; copy it again from where `tallyport certs` made it"
    );
    let mut door = Door::open(config)?;
    let dir = config.dir.display();
    let mut wipes: Vec<Instant> = Vec::new();
    loop {
        let reason = match life::live(config, &mut door)? {
            Ending::Interrupted | Ending::Stopped(Stop::Drained) => break,
            Ending::Stopped(Stop::Removed) => {
                tracing::info!("decommissioned; {dir} may be deleted");
                break;
            }
            Ending::Stopped(Stop::Foreign(what)) => {
                bail!("this version cannot read {what} in {dir}; run the version that wrote it")
            }
            Ending::Stopped(Stop::Wipe(reason)) => reason,
            Ending::Stopped(Stop::Failed(reason)) => {
                let own = [&config.peer_listen, &config.peer_advertise];
                ensure!(
                    config.join.iter().any(|peer| !own.contains(&peer)),
                    "{dir} is damaged ({reason}) and may be the only copy, so it was not erased; \
                     name another node in --join, or restore from a backup"
                );
                reason
            }
        };
        wipes.retain(|at| at.elapsed() < MAX_WIPES_WITHIN);
        ensure!(wipes.len() < MAX_WIPES, "{dir} keeps going bad ({reason}); replace its device");
        wipes.push(Instant::now());
        tracing::warn!("erasing {dir} to rejoin as a new node: {reason}");
        tallyport_storage::wipe(&config.dir).with_context(|| format!("empty {dir} by hand"))?;
    }
    tracing::info!("stopped");
    Ok(())
}

/// Repeats `take` for a moment while what it wants `is_held`, so that a restart can follow a kill
/// immediately.
pub fn once_released<T, E>(
    mut take: impl FnMut() -> Result<T, E>,
    is_held: impl Fn(&E) -> bool,
) -> Result<T, E> {
    let began = Instant::now();
    loop {
        match take() {
            Err(error) if is_held(&error) && began.elapsed() < RELEASE_WITHIN => {
                std::thread::sleep(Duration::from_millis(20));
            }
            result => return result,
        }
    }
}

/// Lets the threads that trade go ahead of the calling one.
fn give_way(niceness: i32) {
    // Elsewhere it would slow the whole process.
    if cfg!(target_os = "linux") {
        _ = rustix::process::nice(niceness);
    }
}
