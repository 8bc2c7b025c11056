//! How busy each shard is, and its *weight*, which is the share of the work that it counts as.
//!
//! A weight is a small whole number that changes only when it has been far out for a while. So noise
//! moves no leaders, and an even load, or none, is balanced by count.
//!
//! In an overload, a shard's rate depends on where it is led, so moves could cause more moves. Weighings
//! that follow each other closely therefore take an ever longer view. And a saturated node serves little of every
//! shard that it leads, which must not be taken for room.

use std::time::Duration;

use tallyport_model::{HashMap, Instant, NodeId};

use crate::Tuning;

/// The weight of a shard that has the mean load.
pub(super) const ORDINARY: u32 = 4;
/// A rate is smoothed over about this many reports, so that a burst moves nothing.
const SMOOTHING: u32 = 8;
/// A weight is wrong once the shard's share has changed by this fraction, and by one unit at least.
const TOLERANCE: f64 = 0.25;
/// A share that is within this of its weight is not rounded afresh.
const ROUNDING_SLACK: f64 = 0.7;
/// All shards are weighed again once one has been wrong for this many reports.
const PATIENCE: u32 = 4;
/// Rates are then still on their way, so the shards are weighed once more after this many reports.
const SETTLING: u32 = 3 * SMOOTHING;
/// One change of the traffic takes about this many weighings.
const FREE_WEIGHINGS: u32 = 3;
/// Each further one doubles the smoothing and the patience, at most this many times.
const MAX_DOUBLINGS: u32 = 3;
/// One doubling is undone after this many reports without a weighing.
const FORGIVENESS: u32 = 120;
/// Fewer shards than this on one node may well all be quiet by chance.
const TELLING_SHARDS: usize = 4;

/// One shard's traffic.
pub(super) struct Traffic {
    /// When `rate` was last updated, and the leader's count of requests then.
    sample: (Instant, u64),
    samples: u32,
    /// Over about how many samples `rate` is smoothed.
    smoothing: u32,
    /// Requests a second, smoothed.
    rate: f64,
    /// What `rate` would probably be if its leader refused nothing.
    demand: f64,
    /// Whether the last sample had no request.
    is_idle: bool,
    weight: u32,
    /// What the weight was rounded from.
    exact: f64,
    /// The sample since which `weight` has looked wrong.
    wrong_since: Option<Instant>,
}

impl Traffic {
    pub fn new(requests: u64, now: Instant) -> Traffic {
        Traffic {
            sample: (now, requests),
            samples: 0,
            smoothing: SMOOTHING,
            rate: 0.0,
            demand: 0.0,
            is_idle: true,
            weight: ORDINARY,
            exact: ORDINARY.into(),
            wrong_since: None,
        }
    }

    pub fn rate(&self) -> u64 {
        self.rate as u64
    }

    pub fn weight(&self) -> u32 {
        self.weight
    }

    /// Starts counting from here, since each leader has a count of its own.
    pub fn restart(&mut self, requests: u64, now: Instant) {
        self.sample = (now, requests);
    }

    /// Takes the leader's count of requests, unless it took one less than `interval` ago.
    pub fn record(&mut self, requests: u64, interval: Duration, now: Instant) {
        let elapsed = now - self.sample.0;
        if elapsed >= interval {
            let rate = requests.saturating_sub(self.sample.1) as f64 / elapsed.as_secs_f64();
            self.samples = (self.samples + 1).min(self.smoothing);
            self.rate += (rate - self.rate) / f64::from(self.samples);
            (self.sample, self.is_idle) = ((now, requests), rate == 0.0);
        }
    }
}

/// Decides when the shards are weighed. That is done for all together, since each is relative to the others.
#[derive(Default)]
pub(super) struct Weighing {
    again_at: Option<Instant>,
    /// How many weighings count as recent, and when that last changed.
    recent: (u32, Instant),
}

impl Weighing {
    pub fn update(&mut self, mut led: Vec<(NodeId, &mut Traffic)>, tuning: &Tuning, now: Instant) {
        led.retain(|(_, shard)| shard.samples > 0);
        estimate_demand(&mut led);
        let mut shards = Vec::from_iter(led.into_iter().map(|(_, shard)| shard));
        // Whole numbers add up to the same in any order.
        let total: u128 = shards.iter().map(|shard| u128::from(shard.demand.round() as u64)).sum();
        let mean = total as f64 / shards.len().max(1) as f64;
        let idle_rate = f64::from(tuning.idle_rate);
        let exact =
            |it: &Traffic| f64::from(ORDINARY) * (it.demand + idle_rate) / (mean + idle_rate);
        if now - self.recent.1 >= tuning.report_interval * FORGIVENESS {
            self.recent = (self.recent.0.saturating_sub(1), now);
        }
        // An idle cluster has no swings, and traffic that begins must be weighed promptly.
        if shards.iter().all(|shard| shard.is_idle) {
            self.recent.0 = 0;
        }
        let doublings = self.recent.0.saturating_sub(FREE_WEIGHINGS);
        let mut is_due = false;
        for shard in &mut shards {
            shard.smoothing = SMOOTHING << doublings;
            let (weight, (sampled, _)) = (shard.exact, shard.sample);
            // Small errors would otherwise outlast the traffic, and keep an idle cluster uneven.
            let is_stale = total == 0 && shard.weight != ORDINARY;
            let is_wrong =
                is_stale || (exact(shard) - weight).abs() >= (weight * TOLERANCE).max(1.0);
            shard.wrong_since = is_wrong.then(|| shard.wrong_since.unwrap_or(sampled));
            // When traffic begins, the shards that report first look hot for a moment.
            is_due |= shard
                .wrong_since
                .is_some_and(|at| sampled - at >= tuning.report_interval * (PATIENCE << doublings));
        }
        if is_due {
            self.again_at = Some(now + tuning.report_interval * (SETTLING << doublings));
            self.recent = ((self.recent.0 + 1).min(FREE_WEIGHINGS + MAX_DOUBLINGS), now);
        } else if self.again_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        for shard in shards {
            (shard.exact, shard.wrong_since) = (exact(shard), None);
            if (shard.exact - f64::from(ORDINARY)).abs() < 1.0 {
                shard.weight = ORDINARY;
            } else if (shard.exact - f64::from(shard.weight)).abs() >= ROUNDING_SLACK {
                shard.weight = (shard.exact.round() as u32).max(1);
            }
        }
    }
}

/// Hashing makes it unlikely that all of one node's shards are quiet. So if even its busiest serves less than
/// the median shard, the node is taken to be the cause, and their rates are scaled up until that one does not.
fn estimate_demand(led: &mut [(NodeId, &mut Traffic)]) {
    let mut rates = Vec::from_iter(led.iter().map(|(_, shard)| shard.rate));
    rates.sort_unstable_by(f64::total_cmp);
    let Some(&median) = rates.get(rates.len().saturating_sub(1) / 2) else { return };
    let mut nodes = HashMap::<NodeId, (usize, f64)>::default();
    for (leader, shard) in led.iter() {
        let (shards, busiest) = nodes.entry(*leader).or_default();
        (*shards, *busiest) = (*shards + 1, busiest.max(shard.rate));
    }
    for (leader, shard) in led {
        let (shards, busiest) = nodes[leader];
        let is_held_back = shards >= TELLING_SHARDS && (1.0..median).contains(&busiest);
        shard.demand = if is_held_back { shard.rate * median / busiest } else { shard.rate };
    }
}
