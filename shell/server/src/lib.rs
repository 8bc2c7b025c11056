//! A running node: the threads and sockets around the pure [`tallyport_node::Worker`]s.
//!
//! ```text
//! door (main thread)   accepts connections, checks peers' greetings, hears signals
//! driver × T           one Worker, its clients and its links; waits for nothing but events
//! porter, warden       TLS handshakes and password hashes, which are too slow for a worker
//! watchdog             ends the process if a worker stays in one turn for many seconds
//! disk threads         tallyport_storage; their results come back as mail
//! ```
//!
//! `life.rs` starts and stops them, `mail.rs` is what they tell each other, and `shared.rs` is what
//! they have in common. Start with `driver.rs`, which is one turn of a worker from wake-up to sleep.

mod admin;
mod clients;
mod config;
mod crash;
mod door;
mod driver;
mod files;
mod inquiries;
mod life;
mod mail;
mod mailbox;
mod memory;
mod meter;
mod monitor;
mod pacing;
mod peers;
mod porter;
mod ports;
#[cfg(target_os = "linux")]
mod scheduling;
mod shared;
mod slowlog;
mod socket;
mod system;
mod users;
mod web;

use anyhow::{Result, bail, ensure};
use tallyport_node::Stop;
use tallyport_redis::Hasher;

pub use crate::{
    config::{Config, FIRST_ADMIN, Security},
    files::salvage,
    system::once_released,
    users::new_password,
};
use crate::{door::Door, files::DataFiles, life::Ending};

/// Runs a node until it is told to stop. If its files prove old or damaged, and the cluster can do
/// without them, the node sets them aside and carries on, in the same process, as a new member that
/// its peers fill again.
pub fn run(config: &Config) -> Result<()> {
    ensure!(
        config.security.as_ref().is_none_or(|security| users::Argon.is_hash(&security.admin_hash)),
        "admin.hash is damaged; copy it again from where `tallyport certs` made it"
    );
    crash::log_panics();
    // Peers check no host, so a node that was moved with its old certificate looks well to them.
    if config.security.as_ref().is_some_and(|it| !it.tls.is_valid_for(&config.advertise)) {
        let host = tallyport_tls::host_of(&config.advertise);
        tracing::warn!(
            "this node's certificate does not name {host}, so clients that dial that host will \
             refuse it; make another with `tallyport certs --node {host}`"
        );
    }
    let mut door = Door::open(config)?;
    let dir = config.dir.display();
    let mut files = DataFiles::new(config);
    let mut is_separating = false;
    while let Ending::Stopped(stop) = life::live(config, is_separating, &mut files, &mut door)? {
        is_separating = stop == Stop::Separated;
        match stop {
            Stop::Drained => break,
            Stop::Removed => {
                tracing::info!("decommissioned; {dir} may be deleted");
                break;
            }
            Stop::DeclaredLost => bail!(
                "`tallyport recover` declared this node lost, so it cannot rejoin; its data in {dir} \
                 is untouched; to use this machine again, start it on an empty directory; to read \
                 that data, start it at another peer address with --new-cluster"
            ),
            Stop::Foreign(what) => {
                bail!("this version cannot read {what} in {dir}; run the version that wrote it")
            }
            Stop::Failed(reason) => bail!(
                "the disk under {dir} failed ({reason}); its files are kept, so start the node \
                 again once the fault has passed"
            ),
            Stop::Duplicate => bail!(
                "{dir} is a copy of the files of a node that was running when it was first started \
                 here; empty it to add a node, or leave the original cluster out of --join and \
                 give --new-cluster to start a separate one"
            ),
            Stop::Relocated | Stop::Separated => {}
            Stop::OldDisk(reason) => files.worsen("old", &reason)?,
            Stop::Damaged(reason) => files.worsen("damaged", &reason)?,
            Stop::Replaceable(cluster) => files.set_aside(cluster)?,
        }
    }
    tracing::info!("stopped");
    Ok(())
}
