//! What a node says about itself, for `INFO` and `/metrics`. Reading it disturbs no worker, and it
//! is at most a moment old.

use std::sync::atomic::Ordering::Relaxed;

use tallyport_node::{Counters, Report};
use tallyport_redis::Fact;

use crate::life::Shared;

/// One worker's figures.
#[derive(Debug, Clone, Copy, Default)]
pub struct Tally {
    counters: Counters,
    replicas: u64,
    leaders: u64,
    open_intents: u64,
    /// Sent by the present leaders since they were elected.
    lookups: u64,
}

impl Tally {
    pub fn of(report: &Report) -> Tally {
        let leading = || report.replicas.iter().filter_map(|replica| replica.leading.as_ref());
        let shards = report.replicas.iter().filter_map(|replica| replica.shard.as_ref());
        Tally {
            counters: report.counters,
            replicas: report.replicas.len() as u64,
            leaders: leading().count() as u64,
            open_intents: leading().map(|leading| leading.open_intents).sum(),
            lookups: shards.map(|shard| shard.counters.lookups).sum(),
        }
    }
}

/// Every figure, under its heading in `INFO`. Names that begin with `total_` only rise.
pub fn figures(node: &Shared) -> Vec<(&'static str, &'static str, u64)> {
    let tallies: Vec<Tally> =
        node.tallies.iter().map(|tally| *tally.lock().expect("a panic stops the node")).collect();
    let sum = |figure: fn(&Tally) -> u64| tallies.iter().map(figure).sum();
    let disk = node.disk.usage();
    vec![
        ("Server", "uptime_in_seconds", node.born.elapsed().as_secs()),
        ("Server", "worker_threads", node.config.threads.into()),
        ("Clients", "connected_clients", node.clients.total_connections() as u64),
        ("Memory", "maxmemory", node.config.memory as u64),
        ("Memory", "client_buffer_bytes", node.clients.buffered.load(Relaxed) as u64),
        ("Memory", "storage_memory_bytes", disk.memory_bytes),
        ("Disk", "log_bytes", disk.log_bytes),
        ("Disk", "engine_bytes", disk.engine_bytes),
        ("Disk", "free_bytes", disk.free_bytes),
        ("Disk", "total_syncs", disk.syncs),
        ("Disk", "total_log_entries", sum(|tally| tally.counters.entries)),
        ("Disk", "total_log_entry_bytes", sum(|tally| tally.counters.entry_bytes)),
        ("Disk", "total_quick_loads", sum(|tally| tally.counters.quick_loads)),
        ("Disk", "total_slow_loads", sum(|tally| tally.counters.slow_loads)),
        ("Shards", "replicas", sum(|tally| tally.replicas)),
        ("Shards", "leaders", sum(|tally| tally.leaders)),
        ("Shards", "open_intents", sum(|tally| tally.open_intents)),
        ("Shards", "lookups", sum(|tally| tally.lookups)),
        ("Shards", "total_elections_won", sum(|tally| tally.counters.elections_won)),
        ("Stats", "total_reads", sum(|tally| tally.counters.answers.snapshots)),
        ("Stats", "total_committed", sum(|tally| tally.counters.answers.committed)),
        ("Stats", "total_aborted", sum(|tally| tally.counters.answers.aborted)),
        ("Stats", "total_unavailable", sum(|tally| tally.counters.answers.unavailable)),
        ("Stats", "total_overloaded", sum(|tally| tally.counters.answers.overloaded)),
        ("Stats", "total_unknown", sum(|tally| tally.counters.answers.unknown)),
        ("Stats", "total_turns", sum(|tally| tally.counters.turns)),
        ("Stats", "total_envelopes_sent", sum(|tally| tally.counters.sent)),
    ]
}

pub fn facts(node: &Shared) -> Vec<Fact> {
    let port = node.config.advertise.rsplit(':').next().unwrap_or_default();
    let mut facts = vec![
        Fact { section: "Server", name: "process_id", value: std::process::id().to_string() },
        Fact { section: "Server", name: "tcp_port", value: port.to_owned() },
        Fact { section: "Server", name: "node_id", value: format!("{:?}", node.roster.node) },
    ];
    let figures = figures(node).into_iter();
    facts.extend(figures.map(|(section, name, value)| Fact {
        section,
        name,
        value: value.to_string(),
    }));
    facts
}
