//! The lines of `INFO` that exporters and dashboards know by Redis's names.

use std::sync::atomic::Ordering::Relaxed;

use tallyport_model::pubsub::Namespace;
use tallyport_redis::InfoField;

use crate::{resources::memory, shared::Shared, system};

pub fn fields(node: &Shared) -> impl Iterator<Item = InfoField> {
    let (used, metrics) = (memory::resident().unwrap_or(0), node.worker_metrics());
    let rates = metrics.iter().map(|it| &it.rates);
    let reads = |counts: &[u64]| counts.iter().sum::<u64>() as f32;
    let rate: f32 = rates.map(|it| it.committed + it.aborted + reads(&it.read_latency)).sum();
    let megabytes = |bytes: usize| format!("{:.2}M", bytes as f64 / f64::from(1 << 20));
    [
        ("Server", "os", format!("{} {}", std::env::consts::OS, std::env::consts::ARCH)),
        ("Server", "arch_bits", usize::BITS.to_string()),
        ("Server", "server_time_usec", (system::wall_time().0 / 1000).to_string()),
        ("Server", "uptime_in_days", (node.started_at.elapsed().as_secs() / 86_400).to_string()),
        ("Clients", "maxclients", node.readings().max_clients.to_string()),
        ("Memory", "used_memory", used.to_string()),
        ("Memory", "used_memory_human", megabytes(used)),
        ("Memory", "maxmemory_human", megabytes(node.config.most_memory())),
        ("Memory", "maxmemory_policy", "noeviction".into()),
        ("Memory", "mem_clients_normal", node.clients.buffered.load(Relaxed).to_string()),
        ("Persistence", "aof_enabled", "1".into()),
        ("Stats", "total_connections_received", node.clients.accepted.load(Relaxed).to_string()),
        ("Stats", "rejected_connections", node.clients.rejected.load(Relaxed).to_string()),
        ("Stats", "total_commands_processed", node.clients.commands().to_string()),
        ("Stats", "instantaneous_ops_per_sec", (rate as u64).to_string()),
        ("Stats", "pubsub_channels", node.clients.topics(Namespace::Channel).to_string()),
        ("Stats", "pubsub_patterns", node.clients.topics(Namespace::Pattern).to_string()),
        // No key is ever evicted.
        ("Stats", "evicted_keys", "0".into()),
    ]
    .into_iter()
    .map(|(section, name, value)| InfoField { section, name: name.into(), value })
}
