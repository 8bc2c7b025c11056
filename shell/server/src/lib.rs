//! A running node: the threads and sockets around the pure [`tallyport_node::Worker`]s.
//!
//! ```text
//! acceptor (main thread)   accepts connections, checks peers' greetings, hears signals
//! driver × T           one Worker, its clients and its links; waits for nothing but events
//! tls handshaker, authenticator       TLS handshakes and password hashes, which are too slow for a worker
//! watchdog             ends the process if a worker stays in one turn for many seconds
//! disk threads         tallyport_storage; their results come back as mail
//! ```
//!
//! `life.rs` starts and stops them, `mail.rs` is what they tell each other, and `shared.rs` is what
//! they have in common. Start with `driver.rs`, which is one turn of a worker from wake-up to sleep.

mod acceptor;
mod auth;
mod clients;
mod config;
mod data_files;
mod lifecycle;
mod mail;
mod mailbox;
mod net;
mod observe;
mod peers;
mod resources;
mod shared;
mod system;
mod web;
mod worker;

use anyhow::{Result, ensure};
use tallyport_redis::Hasher;

use crate::{acceptor::Acceptor, data_files::DataFiles};
pub use crate::{
    auth::new_password,
    config::{Config, FIRST_ADMIN, Security},
    data_files::salvage,
    system::retry_while_held,
};

/// Runs a node until it is told to stop. If its files prove old or damaged, and the cluster can do
/// without them, the node sets them aside and carries on, in the same process, as a new member that
/// its peers fill again.
pub fn run(config: &Config) -> Result<()> {
    ensure!(
        config.security.as_ref().is_none_or(|security| auth::Argon.is_hash(&security.admin_hash)),
        "admin.hash is damaged; copy it again from where `tallyport certs` made it"
    );
    worker::watchdog::log_panics();
    // Peers check no host, so a node that was moved with its old certificate looks well to them.
    if config
        .security
        .as_ref()
        .is_some_and(|security| !security.tls.is_valid_for(&config.advertise))
    {
        let host = tallyport_tls::host_of(&config.advertise);
        tracing::warn!(
            "this node's certificate does not name {host}, so clients that dial that host will \
             refuse it; make another with `tallyport certs --node {host}`"
        );
    }
    let mut acceptor = Acceptor::open(config)?;
    let mut files = DataFiles::new(config);
    while let Some(stop) = lifecycle::run_once(config, &mut files, &mut acceptor)?
        && files.prepare_restart(stop)?
    {}
    tracing::info!("stopped");
    Ok(())
}
