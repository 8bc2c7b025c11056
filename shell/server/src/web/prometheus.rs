//! `/metrics`: the [node's metrics](super::node_metrics) with their help, and those that `INFO` has no
//! form for, which are histograms and series with labels.

mod help;

use std::{collections::BTreeMap, fmt, time::SystemTime};

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, prometheus_text, text},
    metrics::MetricType,
    registry::Registry,
};
use tallyport_connections::Usage;
use tallyport_model::{backup::standby::Restoring, step::UnixMillis};
use tallyport_node::Latency;

use self::help::help;
use super::node_metrics::node_metrics;
use crate::{net::http::Reply, observe::metrics::WorkerMetrics, shared::Shared};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const OLDER_TEXT: &str = "text/plain; version=0.0.4; charset=utf-8";

/// The workers count by themselves, so the registry is given one reading of them all.
#[derive(Debug)]
struct Reading {
    identity: [(&'static str, String); 4],
    scalars: Vec<(&'static str, &'static str, u64)>,
    workers: Vec<WorkerMetrics>,
    users: BTreeMap<String, Usage>,
}

/// The page is in OpenMetrics, unless the caller accepts Prometheus's older format and does not name that one.
pub fn page(node: &Shared, accept: &str) -> Reply {
    let cluster = node.address_book.cluster().map(|cluster| format!("{:016x}", cluster.0));
    let identity = [
        ("version", node.config.release.clone()),
        ("zone", node.config.zone.clone()),
        ("node_id", format!("{:?}", node.address_book.node)),
        ("cluster_id", cluster.unwrap_or_default()),
    ];
    let workers = node.worker_metrics();
    let reading = Reading {
        identity,
        scalars: node_metrics(node, &workers),
        workers,
        users: node.clients.usage(),
    };

    let (mut registry, mut page) = (Registry::with_prefix("tallyport"), String::new());
    let syncs = "sync_duration_seconds";
    // The registry ends the sentence itself.
    registry.register(syncs, help(syncs).trim_end_matches('.'), node.disk.sync_durations());
    registry.register_collector(Box::new(reading));
    let (content_type, written) =
        match accept.contains("text/plain") && !accept.contains("openmetrics") {
            true => (OLDER_TEXT, prometheus_text::encode(&mut page, &registry)),
            false => (OPEN_METRICS, text::encode(&mut page, &registry)),
        };
    written.expect("a string takes any text");
    Reply::found(content_type, page)
}

impl Collector for Reading {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let encoder = &mut encoder;
        // Parsers of Prometheus's older format know no type "info".
        begin(encoder, "build_info", MetricType::Gauge)?
            .encode_family(&self.identity)?
            .encode_gauge(&1)?;
        self.scalars.iter().try_for_each(|&(_, name, value)| scalar(encoder, name, value))?;

        let answers = || self.workers.iter().map(|metrics| &metrics.counters.answers);
        let reads = begin(encoder, "read_duration_seconds", MetricType::Histogram)?;
        histogram(reads, answers().map(|it| &it.read_latency))?;
        let writes = begin(encoder, "write_duration_seconds", MetricType::Histogram)?;
        histogram(writes, answers().map(|it| &it.write_latency))?;
        self.encode_users(encoder)?;

        let lag = match self.workers.iter().filter_map(|metrics| metrics.restoring).min() {
            Some(Restoring::StandbyAsOf(time)) => age(time),
            _ => 0.0,
        };
        begin(encoder, "standby_lag_seconds", MetricType::Gauge)?.encode_gauge(&lag)?;
        let mut ages = begin(encoder, "backup_age_seconds", MetricType::Gauge)?;
        for (backup, time) in WorkerMetrics::backups_of(&self.workers) {
            ages.encode_family(&[("backup", backup)])?.encode_gauge(&age(time))?;
        }
        Ok(())
    }
}

impl Reading {
    fn encode_users(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let label = |name: &str| [("user", name.to_owned())];
        let commands: fn(&Usage) -> u64 = |it| it.commands;
        for (counter, count) in [("user_commands", commands), ("user_refusals", |it| it.refusals)] {
            let mut series = begin(encoder, counter, MetricType::Counter)?;
            for (name, usage) in &self.users {
                series
                    .encode_family(&label(name))?
                    .encode_counter::<NoLabelSet, _, u64>(&count(usage), None)?;
            }
        }
        let mut series = begin(encoder, "user_duration_seconds", MetricType::Histogram)?;
        for (name, usage) in &self.users {
            histogram(series.encode_family(&label(name))?, [&usage.latency].into_iter())?;
        }
        Ok(())
    }
}

fn begin<'a>(
    encoder: &'a mut DescriptorEncoder,
    name: &'a str,
    kind: MetricType,
) -> Result<MetricEncoder<'a>, fmt::Error> {
    encoder.encode_descriptor(name, help(name), None, kind)
}

/// Gives a name from `INFO` the form and the unit that Prometheus expects.
fn scalar(encoder: &mut DescriptorEncoder, name: &str, value: u64) -> fmt::Result {
    match (name.strip_prefix("total_"), name.strip_suffix("_ms")) {
        (Some(counted), _) => begin(encoder, counted, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&value, None),
        (_, Some(timed)) => begin(encoder, &format!("{timed}_seconds"), MetricType::Gauge)?
            .encode_gauge(&(value as f64 / 1e3)),
        _ => begin(encoder, name, MetricType::Gauge)?.encode_gauge(&value.min(i64::MAX as u64)),
    }
}

/// Buckets are joined in pairs, since a server pays for each series on each node.
fn histogram<'a>(
    mut encoder: MetricEncoder,
    parts: impl Iterator<Item = &'a Latency>,
) -> fmt::Result {
    let ceilings = (1..Latency::BUCKETS - 1).step_by(2).map(|it| Latency::ceiling(it) as f64 / 1e6);
    let mut buckets: Vec<_> = ceilings.chain([f64::INFINITY]).map(|ceiling| (ceiling, 0)).collect();
    let mut micros = 0;
    for part in parts {
        part.counts.iter().enumerate().for_each(|(bucket, count)| buckets[bucket / 2].1 += count);
        micros += part.total_micros;
    }
    let (sum, count) = (micros as f64 / 1e6, buckets.iter().map(|(_, count)| count).sum());
    encoder.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
}

/// In seconds, by this machine's clock.
fn age(time: UnixMillis) -> f64 {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as UnixMillis;
    now.saturating_sub(time).max(0) as f64 / 1e3
}
