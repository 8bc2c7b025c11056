//! Keeps a node from migrating its directory while its cluster still runs an earlier release.
//!
//! Such a node could talk to none of its peers, and the earlier release would no longer open its files.

use std::{collections::BTreeSet, thread, time::Duration};

use anyhow::{Context, Result};
use tallyport_placement::peers_in;
use tallyport_storage::unmigrated_record;

use crate::{config::Config, peers::runs_earlier_release};

const PAUSE: Duration = Duration::from_millis(250);
/// So many peers are asked at once. One that is switched off takes half a second.
const AT_ONCE: usize = 64;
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
    let peers = Vec::from_iter(BTreeSet::from_iter(config.join.iter().chain(&members)));
    let mut named = None;
    while let Some(peer) = peers.chunks(AT_ONCE).find_map(|peers| find_earlier(peers, config)) {
        if named.replace(peer) != Some(peer) {
            tracing::warn!(
                "{peer} runs an earlier release, and the two releases cannot run together. This \
                 node waits, and has not changed {dir}, so the earlier release can still run on \
                 it. To upgrade, stop every node, as docs/runbook/upgrade.md says"
            );
        }
        thread::sleep(PAUSE);
    }
    Ok(())
}

fn find_earlier<'a>(peers: &[&'a String], config: &Config) -> Option<&'a String> {
    let tls = config.tls();
    thread::scope(|scope| {
        let ask = |&peer: &&'a String| {
            scope.spawn(move || runs_earlier_release(peer, tls).then_some(peer))
        };
        let answers = Vec::from_iter(peers.iter().map(ask));
        answers.into_iter().find_map(|answer| answer.join().expect("a greeting does not panic"))
    })
}
