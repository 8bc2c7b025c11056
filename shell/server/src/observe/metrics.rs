//! A worker's counters, gauges and rates.
//!
//! Each worker counts in plain integers of its own, and publishes a copy four times a second.
//! `INFO`, Prometheus and the console read the copies, so counting costs no atomic operation.

use std::{collections::BTreeMap, sync::Mutex, time::Duration};

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob, GroupId, HashMap, Instant, backup::standby::Restoring, placement::Participation,
    step::UnixMillis,
};
use tallyport_node::{Counters, Latency, Report, ShardCounters, Worker};

/// A restarted node refuses clients until it has heard from its shards' leaders, since they are better
/// served by another node meanwhile. It waits for no longer than this.
pub const LEADER_SEARCH_TIMEOUT: Duration = Duration::from_millis(600);
const PUBLISH_INTERVAL: Duration = Duration::from_millis(250);
const RATE_INTERVAL: Duration = Duration::from_secs(1);
/// How many of the hottest keys are shown, and how much of each.
const HOT_KEYS: usize = 5;
const HOT_KEY_BYTES: usize = 128;

/// One worker's counters and gauges at one moment. docs/operate/monitoring.md explains each.
#[derive(Debug, Clone, Default)]
pub struct WorkerMetrics {
    pub at: Instant,
    pub counters: Counters,
    pub conflicts: u64,
    pub pushes: u64,
    pub lookups: u64,
    pub in_flight: u64,
    pub replicas: u64,
    pub leaderless: u64,
    pub diverged: u64,
    pub leaders: u64,
    /// Of the groups that it leads, those with a voter that is missing or behind.
    pub lagging: u64,
    pub waiting: u64,
    pub cached_bytes: u64,
    pub log_memory: u64,
    pub open_intents: u64,
    pub oldest_intent: Duration,
    pub disk_full: bool,
    pub slow: bool,
    pub has_map: bool,
    pub draining: bool,
    pub rates: Rates,
    /// For each backup that the led shards know of, the time of its latest checkpoint.
    pub backups: BTreeMap<u64, UnixMillis>,
    /// That of the led shard which is furthest behind, if a restore keeps any shut.
    pub restoring: Option<Restoring>,
}

impl WorkerMetrics {
    /// The backups that any of these workers knows of.
    pub fn backups_of(workers: &[WorkerMetrics]) -> BTreeMap<u64, UnixMillis> {
        let mut all = WorkerMetrics::default();
        workers.iter().for_each(|metrics| all.note_backups(metrics.backups.clone()));
        all.backups
    }

    pub fn note_backups(&mut self, backups: impl IntoIterator<Item = (u64, UnixMillis)>) {
        for (backup, time) in backups {
            let latest = self.backups.entry(backup).or_default();
            *latest = time.max(*latest);
        }
    }
}

/// The rates and latencies of the last second, for a worker, a node or a cluster.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Rates {
    /// These seven are per second.
    pub committed: f32,
    pub aborted: f32,
    pub reads: f32,
    pub values_read: f32,
    pub errors: f32,
    /// The errors that were refusals for overload.
    pub refused: f32,
    pub conflicts: f32,
    /// Counts in the buckets of [`Latency`].
    pub read_latency: Vec<u64>,
    pub write_latency: Vec<u64>,
    pub hot_keys: Vec<(Blob, u32)>,
}

/// Turns a worker's reports into [`WorkerMetrics`], and publishes them.
#[derive(Default)]
pub struct MetricsPublisher {
    latest: WorkerMetrics,
    /// The metrics as they were when the current rate interval began.
    interval_start: WorkerMetrics,
    /// Each led shard's last counters, which begin again at each election.
    shard_counters: HashMap<GroupId, ShardCounters>,
}

impl MetricsPublisher {
    pub fn publish_if_due(
        &mut self,
        worker: &Worker,
        published: &Mutex<WorkerMetrics>,
        now: Instant,
    ) {
        // A node that is starting takes clients as soon as these metrics show its leaders.
        let is_starting = now < Instant(0) + LEADER_SEARCH_TIMEOUT
            && (self.latest.replicas == 0 || self.latest.leaderless > 0);
        if is_starting || !self.latest.has_map || now - self.latest.at >= PUBLISH_INTERVAL {
            self.read(worker.report(), now);
            published.lock().expect("a panic stops the node").clone_from(&self.latest);
        }
    }

    fn read(&mut self, report: Report, now: Instant) {
        let mut latest = WorkerMetrics {
            at: now,
            counters: report.counters,
            conflicts: self.latest.conflicts,
            pushes: self.latest.pushes,
            lookups: self.latest.lookups,
            in_flight: report.requests_in_flight as u64,
            disk_full: report.disk_full,
            log_memory: report.log_memory as u64,
            slow: report.slow,
            has_map: report.has_map,
            draining: report.draining,
            rates: std::mem::take(&mut self.latest.rates),
            ..WorkerMetrics::default()
        };
        let before = std::mem::take(&mut self.shard_counters);
        for replica in &report.replicas {
            latest.replicas += 1;
            latest.leaderless += u64::from(!replica.knows_leader);
            latest.diverged += u64::from(replica.participation == Participation::Diverged);
            if let Some(leading) = &replica.leading {
                let mut voters = leading.membership.voters.iter();
                latest.leaders += 1;
                latest.lagging += u64::from(voters.any(|voter| !leading.caught_up.contains(voter)));
            }
            if let Some(shard) = &replica.shard {
                let old = before.get(&replica.group).copied().unwrap_or_default();
                latest.conflicts += shard.counters.conflicts.saturating_sub(old.conflicts);
                latest.pushes += shard.counters.pushes.saturating_sub(old.pushes);
                latest.lookups += shard.counters.lookups.saturating_sub(old.lookups);
                self.shard_counters.insert(replica.group, shard.counters);
                latest.note_backups(shard.backups.iter().copied());
                latest.restoring = latest.restoring.into_iter().chain(shard.restoring).min();
                latest.waiting += shard.waiting as u64;
                latest.cached_bytes += shard.cached_bytes as u64;
                latest.open_intents += shard.open_intents as u64;
                latest.oldest_intent = latest.oldest_intent.max(shard.oldest_intent);
            }
        }
        if now - self.interval_start.at >= RATE_INTERVAL {
            latest.rates = Rates::between(&self.interval_start, &latest, &report.hot_keys);
            self.interval_start.clone_from(&latest);
        }
        log_changes(&self.latest, &latest);
        self.latest = latest;
    }
}

fn log_changes(then: &WorkerMetrics, now: &WorkerMetrics) {
    let &WorkerMetrics { replicas, leaders, leaderless, .. } = now;
    if (then.replicas, then.leaders, then.leaderless) != (replicas, leaders, leaderless) {
        let thread = std::thread::current();
        tracing::info!(worker = thread.name(), replicas, leaders, leaderless, "duties changed");
    }
    match (then.disk_full, now.disk_full) {
        (false, true) => tracing::warn!("the disk is full, so writes are refused; free some space"),
        (true, false) => tracing::info!("the disk has room again"),
        _ => {}
    }
}

impl Rates {
    fn between(then: &WorkerMetrics, now: &WorkerMetrics, hot_keys: &[(Blob, u32)]) -> Rates {
        let (old, new) = (&then.counters.answers, &now.counters.answers);
        let rate = |old: u64, new: u64| (new - old) as f32 / (now.at - then.at).as_secs_f32();
        let since = |old: &Latency, new: &Latency| {
            old.counts.iter().zip(new.counts).map(|(old, new)| new - old).collect()
        };
        let shorten = |key: &Blob| Blob::new(&key[..key.len().min(HOT_KEY_BYTES)]);
        Rates {
            committed: rate(old.committed, new.committed),
            aborted: rate(old.aborted, new.aborted),
            reads: rate(old.snapshots, new.snapshots),
            refused: rate(old.overloaded, new.overloaded),
            values_read: rate(old.values_read, new.values_read),
            errors: rate(old.unavailable, new.unavailable)
                + rate(old.overloaded, new.overloaded)
                + rate(old.unknown, new.unknown),
            conflicts: rate(then.conflicts, now.conflicts),
            read_latency: since(&old.read_latency, &new.read_latency),
            write_latency: since(&old.write_latency, &new.write_latency),
            hot_keys: hot_keys.iter().take(HOT_KEYS).map(|(key, n)| (shorten(key), *n)).collect(),
        }
    }

    /// Histograms are added, so a percentile of the whole is exact to a bucket.
    pub fn add(&mut self, other: &Rates) {
        let add = |sum: &mut Vec<u64>, counts: &[u64]| {
            sum.resize(Latency::BUCKETS, 0);
            sum.iter_mut().zip(counts).for_each(|(sum, count)| *sum = sum.saturating_add(*count));
        };
        self.committed += other.committed;
        self.aborted += other.aborted;
        self.values_read += other.values_read;
        self.reads += other.reads;
        self.errors += other.errors;
        self.refused += other.refused;
        self.conflicts += other.conflicts;
        add(&mut self.read_latency, &other.read_latency);
        add(&mut self.write_latency, &other.write_latency);

        // Every coordinator hears a key's whole contention rate from its shard, so the highest
        // rate is kept, and not the sum.
        self.hot_keys.extend_from_slice(&other.hot_keys);
        self.hot_keys.sort_by(|a, b| (&a.0, b.1).cmp(&(&b.0, a.1)));
        self.hot_keys.dedup_by(|a, b| a.0 == b.0);
        self.hot_keys.sort_by_key(|(_, heat)| std::cmp::Reverse(*heat));
        self.hot_keys.truncate(HOT_KEYS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_add_up_but_those_of_hot_keys_do_not() {
        let rates = |hot_keys: &[(&str, u32)]| Rates {
            committed: 10.0,
            write_latency: vec![0, 3],
            hot_keys: hot_keys.iter().map(|&(key, heat)| (key.into(), heat)).collect(),
            ..Rates::default()
        };
        let mut sum = rates(&[("stock", 90), ("pot", 40)]);
        sum.add(&rates(&[("pot", 95), ("stock", 80)]));
        assert_eq!((sum.committed, sum.write_latency[1]), (20.0, 6));
        assert_eq!(sum.hot_keys, [("pot".into(), 95), ("stock".into(), 90)]);
    }
}
