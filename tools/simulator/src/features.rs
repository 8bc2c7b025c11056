//! Which features a seed uses. This is swarm testing: each is on or off for the whole run.
//!
//! Features break each other in pairs and threes, so they are drawn together. They are also left out
//! together, because a feature that is always on hides the states that it prevents.

use tallyport_model::coverage;

use crate::{fault_kinds::Fault, rng::SeededRng};

/// No seed below this has the feature of relief, which leaves out the single faults.
pub const ORDINARY_SEEDS: u64 = 2000;

#[derive(Debug, Clone, Copy, Default)]
pub struct Features {
    /// Without this nothing fails, so no request may be answered `UNKNOWN`.
    pub faults: bool,
    /// Nodes join and are decommissioned, so that shards move. That is not a fault.
    pub moves: bool,
    /// Earlier copies of disks are started.
    pub copies: bool,
    /// Nodes go to the next release and back during the storms, and an operator tries to finalize.
    pub upgrade: bool,
    /// Clients send many commands on a connection without waiting for the replies.
    pub pipelines: bool,
    /// Most transactions add to some of a few counters.
    pub hot_counters: bool,
    /// They also read those counters back, which is what makes a shard delegate them.
    pub delegation: bool,
    pub expiry: bool,
    /// Clients count, list and flush all keys.
    pub keyspace: bool,
    /// Clients send scripts: alone, in blocks and in `TXN`s.
    pub scripts: bool,
    /// Commands with IDs have guards, and blocks follow `WATCH`.
    pub guards: bool,
    /// Commands name more keys and fields than the shrunken thresholds, and many of them fail.
    pub large_requests: bool,
    /// Values and collections are large by the normal thresholds, which makes a run slow.
    pub large_values: bool,
    /// Now and then, far more clients turn up than the cluster can serve at once.
    pub overload: bool,
    /// History is on from the start, and clients read it. Otherwise it is enabled only for the audit.
    pub history: bool,
    /// Operators also turn it off and on, and set a retention period of a second.
    pub history_changes: bool,
    /// A continuous backup is taken during the storms.
    pub backup: bool,
    /// Shards split during the storms. That is not a fault.
    pub splits: bool,
    /// A machine is weak before each storm, which so begins as its leaders are moved.
    pub relief: bool,
    /// Which [thresholds](tallyport_model::Threshold) are small.
    pub small_thresholds: u64,
}

impl Features {
    pub fn draw(seed: u64, rng: &mut SeededRng) -> Features {
        let (faults, large_values) = (rng.chance(0.75), rng.chance(0.08));
        let hot_counters = rng.chance(0.5);
        let some = rng.bits();
        let history = !some.is_multiple_of(5);
        Features {
            faults,
            moves: rng.chance(0.5),
            copies: faults && rng.chance(0.6),
            upgrade: faults && some % 23 < 8,
            pipelines: rng.chance(0.6),
            hot_counters,
            delegation: hot_counters && rng.chance(0.7),
            expiry: rng.chance(0.6),
            guards: rng.chance(0.6),
            large_requests: rng.chance(0.4),
            large_values,
            overload: !large_values && rng.chance(0.15),
            history,
            history_changes: history && some.is_multiple_of(3),
            backup: some % 7 < 4,
            splits: some % 13 < 7,
            scripts: some % 17 < 8,
            relief: faults && seed >= ORDINARY_SEEDS && some.is_multiple_of(19),
            keyspace: some % 11 < 4,
            small_thresholds: if large_values { 0 } else { rng.pick(&[0, some, some, u64::MAX]) },
        }
    }

    /// For scripted runs, which choose their own faults.
    pub fn scripted() -> Features {
        Features { faults: true, moves: true, copies: true, expiry: true, ..Features::default() }
    }

    pub fn allows(&self, fault: Fault) -> bool {
        match fault {
            Fault::Join | Fault::Decommission | Fault::Configure => self.moves,
            Fault::OldDisk => self.copies,
            _ => self.faults,
        }
    }

    /// Counts the seed under each of its features in the table of rare paths.
    pub fn note(&self) {
        let features = [
            (!self.faults, "feature: no fault"),
            (self.moves, "feature: moves"),
            (self.copies, "feature: copies"),
            (self.upgrade, "feature: upgrade"),
            (self.pipelines, "feature: pipelines"),
            (self.hot_counters, "feature: hot counters"),
            (self.delegation, "feature: delegation"),
            (self.expiry, "feature: expiry"),
            (self.keyspace, "feature: keyspace"),
            (self.scripts, "feature: scripts"),
            (self.guards, "feature: guards"),
            (self.large_requests, "feature: large requests"),
            (self.large_values, "feature: large values"),
            (self.overload, "feature: overload"),
            (self.history, "feature: history"),
            (self.history_changes, "feature: history changes"),
            (self.backup, "feature: backup"),
            (self.splits, "feature: splits"),
            (self.relief, "feature: relief"),
            (self.small_thresholds != 0, "feature: small thresholds"),
        ];
        features
            .into_iter()
            .filter(|(is_on, _)| *is_on)
            .for_each(|(_, name)| coverage::reached(name));
    }
}
