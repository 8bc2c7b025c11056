//! The scenarios. Each runs on a cluster of its own, and ends with the audit and every check.
//!
//! They assert promises only. Times and rates are printed in the timeline, for a person to judge.

mod dead_coordinator;
mod disks;
mod large_hashes;
mod links;
mod lost_majority;
mod mixed;
mod pauses;
mod sick;
mod storm;

use anyhow::Result;

use crate::{harness::Extra, stage::Stage};

pub struct Scenario {
    pub name: &'static str,
    pub extra: Extra,
    pub play: fn(&mut Stage) -> Result<()>,
}

const fn plain(name: &'static str, play: fn(&mut Stage) -> Result<()>) -> Scenario {
    Scenario { name, extra: Extra::None, play }
}

pub const ALL: &[Scenario] = &[
    plain("mixed", mixed::everything),
    plain("dead-coordinator", dead_coordinator::alone),
    plain("dead-coordinator-and-anchor", dead_coordinator::with_its_anchor),
    plain("failover-storm", storm::play),
    plain("lost-majority", lost_majority::play),
    plain("bad-disks", disks::empty_old_and_damaged),
    Scenario { name: "full-disk", extra: Extra::Volumes, play: disks::full },
    Scenario { name: "stalled-disk", extra: Extra::Volumes, play: disks::stalled },
    plain("paused-leader", pauses::paused_leader),
    plain("partitions", mixed::partitions),
    Scenario { name: "large-hashes", extra: Extra::LittleMemory, play: large_hashes::play },
    plain("broken-links", links::play),
    plain("sick-machines", sick::machines),
    Scenario { name: "slow-disk", extra: Extra::Volumes, play: sick::slow_disk },
    plain("pipelines", mixed::pipelines),
    plain("moves", mixed::moves),
    Scenario { name: "clock-jumps", extra: Extra::FalseClocks, play: pauses::clock_jumps },
];
