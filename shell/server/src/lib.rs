//! A running node: the threads and sockets around the pure [`tallyport_node::Worker`]s.
//!
//! ```text
//! door (main thread)   accepts connections, checks peers' greetings, hears signals
//! driver × T           one Worker, its clients and its links; waits for nothing but events
//! porter, warden       TLS handshakes and password hashes, which are too slow for a worker
//! disk threads         tallyport_storage; their results come back as mail
//! ```
//!
//! `life.rs` starts and stops them, `mail.rs` is what they tell each other, and `shared.rs` is what
//! they have in common. Start with `driver.rs`, which is one turn of a worker from wake-up to sleep.

mod admin;
#[cfg(target_os = "linux")]
mod background;
mod clients;
mod config;
mod door;
mod driver;
mod inquiries;
mod life;
mod mail;
mod mailbox;
mod memory;
mod meter;
mod monitor;
mod pace;
mod peers;
mod porter;
mod ports;
mod shared;
mod socket;
mod system;
mod users;
mod web;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tallyport_node::Stop;
use tallyport_redis::Hasher;

pub use crate::{
    config::{Config, FIRST_ADMIN, Security},
    system::once_released,
    users::new_password,
};
use crate::{door::Door, life::Ending};

/// A disk that needs erasing more often than this is itself the fault.
const MAX_WIPES: usize = 3;
const MAX_WIPES_WITHIN: Duration = Duration::from_secs(600);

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
