//! A running node: the threads and sockets around the pure [`tallyport_node::Worker`]s.
//!
//! The design is shared-nothing. Each worker has its own replicas and clients, and a non-blocking event
//! loop takes its turns. Threads talk through mailboxes, and anything that could block a
//! worker runs on another thread.
//!
//! | thread | module | what it does |
//! |---|---|---|
//! | main | `lifecycle`, `acceptor` | starts and stops the others, and accepts connections |
//! | `worker-N` | `worker`, `clients`, `peers` | takes the turns of one `Worker`, or of all on a lightly loaded node, and runs the links between them |
//! | `standby` | `worker` | runs the links while the workers are in long turns |
//! | `tls-handshaker` | `acceptor` | completes clients' TLS handshakes |
//! | `passwords`, `users` | `auth` | hashes passwords, and commits changes to users |
//! | `errands`, `errand` | `errands` | keep and do the jobs of backups and restores |
//! | `watchdog` | `worker` | ends the process if a worker is stuck |
//! | `scheduling` | `resources` | pins busy workers to cores |
//! | `meter` | `resources` | measures the disk, and keeps file descriptors free for it |
//! | `spooler` | `clients` | keeps on the disk what clients have sent far ahead, or have not read |
//! | `http` | `web` | serves the probes, the metrics and the console |
//! | disk threads | [`tallyport_storage`] | write the log and the engine, and answer by mail |
//!
//! `mail` lists what the threads send each other, and `shared` holds what they have in common.
//! Start reading at `worker/rounds.rs`, which is a thread's loop, and `worker/driver.rs`, which is one turn.

#![warn(missing_docs)]

mod acceptance;
mod acceptor;
mod auth;
mod clients;
mod config;
mod data_files;
mod errands;
mod lifecycle;
mod mail;
mod mailbox;
mod net;
mod observe;
mod peers;
mod resources;
mod shared;
mod system;
mod upgrade;
mod web;
mod worker;

use anyhow::{Context, Result, ensure};
use tallyport_redis::Hasher;

use crate::{acceptor::Acceptor, data_files::DataFiles};

pub use crate::{
    acceptance::renew_acceptance,
    auth::new_password,
    config::{Config, FIRST_ADMIN, Security},
    data_files::salvage,
    errands::{Errand, RunErrand},
    resources::{machine_memory::MemoryBound, memory::CountedProcess},
    system::retry_while_held,
};
pub use worker::watchdog::abort_on_panic;

/// Runs a node until it is told to stop. If its files prove old or damaged, and the cluster can do
/// without them, the node sets them aside and carries on, in the same process, as a new member that
/// its peers fill again.
pub fn run(config: &Config) -> Result<()> {
    ensure!(
        config.security.as_ref().is_none_or(|security| auth::Argon.is_hash(&security.admin_hash)),
        "admin.hash is damaged; copy it again from where `tallyport certs` made it"
    );
    worker::watchdog::log_panics();
    tallyport_redis::set_cpu_clock(system::rough_thread_cpu_time);
    // mutant: migration_awaits_earlier_peers
    upgrade::await_earlier_peers(config)?;
    let accepts_partial_transactions =
        acceptance::is_in_force(&config.dir, config.accepts_partial_transactions)
            .with_context(|| format!("cannot use --dir {}", config.dir.display()))?;
    let config = &Config { accepts_partial_transactions, ..config.clone() };
    let mut acceptor = Acceptor::open(config)?;
    let mut files = DataFiles::new(config);
    let mut acceptance = acceptance::Acceptance::default();
    while let Some(stop) = lifecycle::run_once(config, &mut files, &mut acceptor, &mut acceptance)?
        && files.prepare_restart(stop)?
    {}
    tracing::info!("stopped");
    Ok(())
}
