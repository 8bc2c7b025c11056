//! A node's metrics, for `INFO` and `/metrics`. Reading them disturbs no worker, and they are at
//! most a moment old. docs/operate/monitoring.md says what each one means.

use std::sync::atomic::Ordering::Relaxed;

use tallyport_redis::InfoField;

use crate::{observe::metrics::WorkerMetrics, resources::memory, shared::Shared};

/// Every metric, under its heading in `INFO`. Names that begin with `total_` only rise.
pub fn node_metrics(
    node: &Shared,
    worker_metrics: &[WorkerMetrics],
) -> Vec<(&'static str, &'static str, u64)> {
    let sum = |value: fn(&WorkerMetrics) -> u64| worker_metrics.iter().map(value).sum();
    let max =
        |value: fn(&WorkerMetrics) -> u64| worker_metrics.iter().map(value).max().unwrap_or(0);
    let disk = node.readings().disk;
    let mut metrics = vec![
        ("Server", "uptime_in_seconds", node.started_at.elapsed().as_secs()),
        ("Server", "worker_threads", node.config.threads.into()),
        ("Clients", "connected_clients", node.clients.total_connections() as u64),
        ("Clients", "blocked_clients", node.clients.blocked.load(Relaxed) as u64),
        ("Clients", "total_subscribers_closed", node.clients.subscribers_closed.load(Relaxed)),
        ("Clients", "total_connections_moved", node.clients.moved.load(Relaxed)),
        ("Clients", "requests_in_flight", sum(|metrics| metrics.in_flight)),
        ("Memory", "maxmemory", node.config.most_memory() as u64),
        ("Memory", "used_memory_rss", memory::resident().unwrap_or(0) as u64),
        ("Memory", "cache_allowance_bytes", node.cache_allowance.load(Relaxed) as u64),
        ("Memory", "client_buffer_bytes", node.clients.buffered.load(Relaxed) as u64),
        ("Memory", "cache_bytes", sum(|metrics| metrics.cached_bytes)),
        ("Memory", "log_memory_bytes", sum(|metrics| metrics.log_memory)),
        ("Memory", "storage_memory_bytes", disk.memory_bytes),
        ("Disk", "log_bytes", disk.log_bytes),
        ("Disk", "engine_bytes", disk.engine_bytes),
        ("Disk", "free_bytes", disk.free_bytes),
        ("Disk", "disk_full", max(|metrics| metrics.disk_full.into())),
        ("Disk", "set_aside_files", disk.set_aside_files),
        ("Disk", "total_syncs", disk.syncs),
        ("Disk", "total_scrubbed_bytes", disk.scrubbed_bytes),
        ("Disk", "total_scrub_passes", disk.scrub_passes),
        ("Disk", "total_scrub_errors", disk.scrub_errors),
        ("Disk", "total_log_entries", sum(|metrics| metrics.counters.entries)),
        ("Disk", "total_log_entry_bytes", sum(|metrics| metrics.counters.entry_bytes)),
        ("Disk", "total_quick_loads", sum(|metrics| metrics.counters.quick_loads)),
        ("Disk", "total_slow_loads", sum(|metrics| metrics.counters.slow_loads)),
        ("Shards", "replicas", sum(|metrics| metrics.replicas)),
        ("Shards", "leaderless_replicas", sum(|metrics| metrics.leaderless)),
        ("Shards", "diverged_replicas", sum(|metrics| metrics.diverged)),
        ("Shards", "leaders", sum(|metrics| metrics.leaders)),
        ("Shards", "slow", max(|metrics| metrics.slow.into())),
        ("Shards", "leaders_short_of_a_replica", sum(|metrics| metrics.lagging)),
        ("Shards", "open_intents", sum(|metrics| metrics.open_intents)),
        ("Shards", "oldest_intent_ms", max(|metrics| metrics.oldest_intent.as_millis() as u64)),
        ("Shards", "requests_waiting_for_keys", sum(|metrics| metrics.waiting)),
        ("Shards", "total_conflicts", sum(|metrics| metrics.conflicts)),
        ("Shards", "total_pushes", sum(|metrics| metrics.pushes)),
        ("Shards", "total_lookups", sum(|metrics| metrics.lookups)),
        ("Shards", "total_elections_won", sum(|metrics| metrics.counters.elections_won)),
        ("Stats", "total_messages_relayed", node.network.relayed()),
        ("Stats", "total_frames_dropped", node.network.dropped()),
        ("Stats", "total_reads", sum(|metrics| metrics.counters.answers.snapshots)),
        ("Stats", "total_values_read", sum(|metrics| metrics.counters.answers.values_read)),
        ("Stats", "total_committed", sum(|metrics| metrics.counters.answers.committed)),
        ("Stats", "total_aborted", sum(|metrics| metrics.counters.answers.aborted)),
        ("Stats", "total_unavailable", sum(|metrics| metrics.counters.answers.unavailable)),
        ("Stats", "total_overloaded", sum(|metrics| metrics.counters.answers.overloaded)),
        ("Stats", "total_unknown", sum(|metrics| metrics.counters.answers.unknown)),
        ("Stats", "total_retries", sum(|metrics| metrics.counters.answers.retries)),
        ("Stats", "total_rereads", sum(|metrics| metrics.counters.answers.rereads)),
        ("Stats", "total_turns", sum(|metrics| metrics.counters.turns)),
        ("Stats", "total_envelopes_sent", sum(|metrics| metrics.counters.sent)),
    ];
    let expires = node.config.tls().map(|tls| tls.expires() as u64);
    metrics.extend(expires.map(|time| ("Server", "certificate_expiry_timestamp_seconds", time)));
    metrics
}

pub fn info_fields(node: &Shared) -> Vec<InfoField> {
    let port = node.config.advertise.rsplit(':').next().unwrap_or_default();
    let mut info_fields = vec![
        InfoField {
            section: "Server",
            name: "process_id".into(),
            value: std::process::id().to_string(),
        },
        InfoField { section: "Server", name: "tcp_port".into(), value: port.to_owned() },
        InfoField {
            section: "Server",
            name: "node_id".into(),
            value: format!("{:?}", node.address_book.node),
        },
    ];
    info_fields.extend(node.address_book.cluster().map(|cluster| InfoField {
        section: "Server",
        name: "cluster_id".into(),
        value: format!("{:016x}", cluster.0),
    }));
    let rebuild_id = format!("{:016x}", node.rebuild_id.load(Relaxed));
    info_fields.push(InfoField { section: "Server", name: "rebuild_id".into(), value: rebuild_id });
    let node_metrics = node_metrics(node, &node.worker_metrics()).into_iter();
    info_fields.extend(node_metrics.map(|(section, name, value)| InfoField {
        section,
        name: name.into(),
        value: value.to_string(),
    }));
    info_fields.extend(super::redis_info::fields(node));
    info_fields.extend(super::users::fields(node));
    info_fields
}
