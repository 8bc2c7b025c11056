//! Keeps a node from migrating its directory while its cluster still runs an earlier release.
//!
//! Such a node could talk to none of its peers, and the earlier release would no longer open its files.

use std::{collections::BTreeSet, thread::sleep, time::Duration};

use anyhow::{Context, Result};
use tallyport_placement::peers_in;
use tallyport_storage::unmigrated_record;

use crate::{config::Config, peers::runs_earlier_release};

const PAUSE: Duration = Duration::from_millis(250);
/// So many members are asked, besides those of `--join`. One that is switched off takes half a second.
const MOST_MEMBERS: usize = 8;
const READING_MEMORY: usize = 64 << 20;

/// Returns once the directory may be opened.
pub fn await_earlier_peers(config: &Config) -> Result<()> {
    let dir = config.dir.display();
    if !tallyport_storage::awaits_migration(&config.dir)
        .context(format!("cannot use --dir {dir}"))?
    {
        return Ok(());
    }
    // Files that cannot be read are reported when they are opened.
    let record = unmigrated_record(&tallyport_storage::Config::new(&config.dir, READING_MEMORY, 1));
    let members = peers_in(record.ok().flatten().as_deref(), &config.peer_advertise);
    let peers = BTreeSet::from_iter(config.join.iter().chain(members.iter().take(MOST_MEMBERS)));
    let mut named = None;
    while let Some(peer) = peers.iter().find(|peer| runs_earlier_release(peer, config.tls())) {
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
