//! The metrics that a node sends to the others, so that any console can show the whole cluster.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyport_model::{codec, step::UnixMillis};
use tallyport_node::Input;

use super::user_rates::{UserMeter, UserRates};
use crate::{
    mail::Mail,
    observe::{
        events::RecordedEvent,
        metrics::{Rates, WorkerMetrics},
    },
    shared::Shared,
};

pub const CONSOLE_METRICS_INTERVAL: Duration = Duration::from_millis(500);

/// What a node adds to its answer to a status request.
#[derive(Debug, Serialize, Deserialize)]
pub struct ConsoleMetrics {
    pub rates: Rates,
    pub users: Vec<UserRates>,
    pub clients: usize,
    pub uptime_seconds: u64,
    pub disk_used: u64,
    pub disk_free: u64,
    pub disk_full: bool,
    pub events: Vec<RecordedEvent>,
    /// The ID of each backup that its shards know of, and the time of its latest checkpoint.
    pub backups: Vec<(u64, UnixMillis)>,
}

#[cfg(test)]
tallyport_golden::sent_types!(ConsoleMetrics);

/// Gathers the node's metrics and gives them to worker 0.
pub fn take_console_metrics(node: &Shared, users: &mut UserMeter) {
    let (worker_metrics, disk, mut rates) =
        (node.worker_metrics(), node.readings().disk, Rates::default());
    worker_metrics.iter().for_each(|metrics| rates.add(&metrics.rates));
    let console_metrics = ConsoleMetrics {
        rates,
        users: users.update(node.clients.usage(), node.started_at.elapsed()),
        clients: node.clients.total_connections(),
        uptime_seconds: node.started_at.elapsed().as_secs(),
        disk_used: disk.log_bytes + disk.engine_bytes,
        disk_free: disk.free_bytes,
        disk_full: worker_metrics.iter().any(|metrics| metrics.disk_full),
        events: node.events.recent(),
        backups: WorkerMetrics::backups_of(&worker_metrics).into_iter().collect(),
    };
    node.mailbox(0)
        .send(Mail::Input(Input::ConsoleMetrics(codec::encode(&console_metrics).into())));
    if let Some(tls) = node.config.tls() {
        node.mailbox(0).send(Mail::Input(Input::CertificateExpiry(tls.expires())));
    }
}
