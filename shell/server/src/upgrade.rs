//! Keeps a node from migrating its directory while its cluster still runs an earlier release.
//!
//! Such a node could talk to none of its peers, and the earlier release would no longer open its files.

use std::{thread::sleep, time::Duration};

use anyhow::{Context, Result};

use crate::{config::Config, peers::runs_earlier_release};

const PAUSE: Duration = Duration::from_millis(250);

/// Returns once the directory may be opened.
pub fn await_earlier_peers(config: &Config) -> Result<()> {
    let dir = config.dir.display();
    if !tallyport_storage::awaits_migration(&config.dir)
        .context(format!("cannot use --dir {dir}"))?
    {
        return Ok(());
    }
    let mut named = None;
    while let Some(peer) = config.join.iter().find(|peer| runs_earlier_release(peer, config.tls()))
    {
        if named.replace(peer) != Some(peer) {
            tracing::warn!(
                "{peer} runs an earlier release, and the two releases cannot run together. This \
                 node waits, and has not changed {dir}, so the earlier release can still run on \
                 it. To upgrade, stop every node, as docs/runbook/upgrade.md says"
            );
        }
        sleep(PAUSE);
    }
    Ok(())
}
