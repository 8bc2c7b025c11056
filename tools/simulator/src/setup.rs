//! The cluster that a seed runs on: its size, its clocks, and tunings shrunk until rare paths are
//! common.
//!
//! Each tuning keeps its default half the time. No timeout grows beyond its default, so that the
//! promises about time hold for every seed.

use std::time::Duration;

use tallyport_node::Tuning;
use tallyport_transport::Settings;

use crate::{
    features::Features,
    rng::{SeededRng, millis, seconds},
};

#[derive(Debug, Clone)]
pub struct Setup {
    pub nodes: usize,
    /// Machines that may join later.
    pub spares: usize,
    pub shards: u16,
    pub replicas: Option<u8>,
    /// Each start of a node takes one of these as its number of workers.
    pub workers: [u16; 2],
    pub zones: usize,
    /// How far apart wall clocks may be.
    pub skew: Duration,
    /// How many thousandths fast or slow a clock may run.
    pub drift: i64,
    /// How long a thread may take to notice an input.
    pub wake_up: Duration,
    /// The most clients that turn up together, and how often some do.
    pub max_arrivals: usize,
    pub arrival_interval: Duration,
    pub fault_interval: Duration,
    pub memory: usize,
    pub tuning: Tuning,
    pub links: Settings,
    /// How many times slower than a real core a worker is. With zero, work takes no time.
    pub slowdown: u32,
    pub features: Features,
}

impl Setup {
    /// The simulator's values are short, and must still draw the anchor away from the ID.
    pub const RECEIPT_WEIGHT: usize = 256;

    /// The least that the limit on a write's keys is shrunk to. The writes of single-fault scenarios name fewer.
    pub const FEW_WRITE_KEYS: usize = 12;

    pub fn draw(rng: &mut SeededRng) -> Setup {
        let (max_arrivals, arrival_interval) = rng.pick(&[(2, 30), (8, 70), (30, 250)]);
        Setup {
            nodes: rng.pick(&[1, 2, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5, 5, 5, 5, 7]),
            spares: 2,
            shards: rng.pick(&[1, 2, 2, 3, 3, 4, 5, 8]),
            replicas: None,
            workers: [rng.pick(&[1, 2]), rng.pick(&[1, 2, 3])],
            zones: rng.pick(&[0, 0, 2, 3]),
            skew: rng.pick(&[millis(0), millis(20), seconds(2), seconds(5 * 3600)]),
            drift: rng.pick(&[0, 1, 80]),
            wake_up: Duration::from_micros(rng.pick(&[0, 100, 1000])),
            max_arrivals,
            arrival_interval: millis(arrival_interval),
            fault_interval: millis(rng.pick(&[150, 500, 1500])),
            memory: rng.pick(&[0, 4 << 10, 256 << 10, 16 << 20]),
            tuning: shrunken_tuning(rng),
            links: Settings::default(),
            slowdown: rng.pick(&[0, 1, 1, 10]),
            features: Features::scripted(),
        }
    }

    /// Turns the features on, and changes whatever else it takes for them to be reached.
    pub fn with(mut self, features: Features, rng: &mut SeededRng) -> Setup {
        self.features = features;
        self.tuning.shard.evaluator = Some(tallyport_redis::evaluate_script);
        self.tuning.starts_at_own_wall = self.skew >= seconds(2);
        // That is safe for as long as no disk is old.
        self.tuning.placement.prefer_availability = !features.copies && rng.chance(0.2);
        if !features.faults {
            // An anchor that forgets attempts while their requests still live must answer `UNKNOWN`.
            self.tuning.shard.gc_delay = Tuning::default().shard.gc_delay;
        }
        if features.relief {
            self.nodes = self.nodes.max(3);
            if rng.chance(0.5) {
                self.tuning.placement.bulk_log_rate = 1000;
            }
        }
        if features.overload {
            self.slowdown = 10;
        }
        if features.hot_counters {
            // Counters are contended across shards, and only by clients that come together.
            (self.shards, self.arrival_interval) = (self.shards.max(2), self.arrival_interval * 2);
            self.max_arrivals *= 2;
        }
        if features.large_requests && !features.large_values && rng.chance(0.3) {
            self.tuning.coordinator.max_write_keys = Setup::FEW_WRITE_KEYS;
        }
        self.tuning.forced_cells = rng.chance(0.4).then_some(2);
        if rng.chance(0.3) {
            self.links.queues.large_message = 2000;
        }
        self.replicas = (self.nodes >= 5 && rng.chance(0.4)).then_some(5);
        self
    }

    /// A write that has more steps than this may name too many keys.
    pub fn max_write_steps(&self) -> Option<usize> {
        Some(self.tuning.coordinator.max_write_keys).filter(|&most| most == Setup::FEW_WRITE_KEYS)
    }

    pub fn zone(&self, machine: usize) -> String {
        machine.checked_rem(self.zones).map(|zone| format!("zone-{zone}")).unwrap_or_default()
    }
}

fn shrunken_tuning(rng: &mut SeededRng) -> Tuning {
    let mut all = Tuning::default();
    // Queues so short that they refuse a lot are for some seeds only, or little would commit.
    let cramped = rng.chance(0.3);
    macro_rules! vary {
        ($($knob:expr => $choices:expr;)+) => {
            $(if rng.chance(0.5) { $knob = rng.pick(&$choices); })+
        };
    }
    let Tuning { shard, coordinator, replication, placement, .. } = &mut all;
    coordinator.receipt_weight = Setup::RECEIPT_WEIGHT;
    // Some storms scale the links down, and every message must shrink with them.
    placement.bandwidth_test_bytes = 512;
    vary! {
        shard.wound_grace => [millis(0), millis(2)];
        shard.delegation_interval => [millis(0), millis(100)];
        shard.delegation_grace => [millis(0)];
        shard.lookup_delay => [millis(0)];
        shard.coordinator_timeout => [millis(200), millis(500)];
        shard.resend => [millis(20), millis(100)];
        shard.stuck => [millis(500)];
        shard.undo_log => [millis(20), millis(200)];
        shard.gc_delay => [millis(10), millis(100), millis(500)];
        shard.max_read_ts_lead => [millis(0), millis(5), seconds(5), seconds(60)];
        shard.linger => [millis(0), millis(2)];
        shard.hot => [1, 10];
        shard.large => [0, 20];
        shard.huge => [0, 1, 2];
        shard.cleanup_budget => [8, 32];

        placement.quiesce_delay => [millis(300), seconds(1)];
        placement.quiet_interval_per_node => [seconds(1)];

        coordinator.deadline => [millis(1500)];
        coordinator.resend_timeout => [millis(100)];
        coordinator.fence_delay => [millis(0), millis(5)];
        coordinator.hot_key_ttl => [millis(100)];
        coordinator.majority_ttl => [millis(0)];
        coordinator.max_request_bytes => [200_000];
        coordinator.large => [40];
        coordinator.feed_bytes => [3000];
        coordinator.large_bytes_limit => [400];

        replication.election_ticks => [7..9, 7..14];
        replication.proposals_in_flight => [1, 2, 8];
        replication.rounds_in_flight => [1, 2];
        replication.appends_in_flight => [1, 4];
        replication.catch_up_in_flight => [1];
        replication.bytes_in_flight => [300, 6000];
        replication.message_bytes => [100, 2000];
        replication.tail_bytes => [0, 1000];
        replication.checkpoint_interval => [millis(10), millis(50)];
        replication.checkpoint_bytes => [500, 5000];
        replication.log_stall_timeout => [millis(300)];
        replication.engine_stall_timeout => [millis(800)];
        replication.decline_timeout => [millis(500)];
        replication.return_delay => [millis(200)];
        replication.warm_up => [millis(0), millis(500)];
        replication.catch_up_timeout => [seconds(2)];

        placement.save_delay => [millis(500)];
        placement.dead_timeout => [seconds(2), seconds(3)];
        placement.rebalance_delay => [millis(500)];
        placement.sync_seq_save_interval => [millis(500)];
        placement.repairs_per_node => [1];
        placement.cell_size => [3];
    }
    if cramped {
        vary! {
            shard.max_batch_bytes => [1000];
            shard.max_parked => [4, 16];
            shard.max_queue => [2, 8];
            shard.max_exclusive_queue => [1];
            shard.max_sharers => [2];
            coordinator.max_requests => [32];
            coordinator.max_window => [1, 4];
            coordinator.overload_timeout => [millis(5)];
            shard.max_admitted => [1, 4];
            replication.backlog_bytes => [5000];
            all.max_pending_messages => [0, 2];
            all.delay_target => [millis(2)];
        }
    }
    all
}

pub fn client_address(index: usize) -> String {
    format!("m{index}:6379")
}

pub fn peer_address(index: usize) -> String {
    format!("m{index}:7379")
}
