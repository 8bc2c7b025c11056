//! The scenarios. Each runs on a cluster of its own, and ends with the audit and every check.
//!
//! They assert promises only. Times and rates are printed in the timeline, for a person to judge.

mod change_feed;
mod dead_coordinator;
mod disks;
mod failover_storm;
mod keys_in_use;
mod large_hashes;
mod links;
mod lost_majority;
mod mixed;
mod pauses;
mod slow_nodes;

use anyhow::Result;

use crate::{harness::Extra, testbed::Testbed};

pub struct Scenario {
    pub name: &'static str,
    pub extra: Extra,
    pub execute: fn(&mut Testbed) -> Result<()>,
}

const fn plain(name: &'static str, execute: fn(&mut Testbed) -> Result<()>) -> Scenario {
    Scenario { name, extra: Extra::None, execute }
}

pub const ALL: &[Scenario] = &[
    plain("mixed", mixed::everything),
    plain("dead-coordinator", dead_coordinator::alone),
    plain("dead-coordinator-twice", dead_coordinator::twice),
    plain("dead-coordinator-and-anchor", dead_coordinator::with_its_anchor),
    plain("failover-storm", failover_storm::execute),
    plain("lost-majority", |it| lost_majority::execute(it, 2)),
    plain("lost-map", |it| lost_majority::execute(it, lost_majority::MOST_OF_MAP)),
    plain("keys-in-use", |it| keys_in_use::execute(it, 2)),
    plain("keys-without-map", |it| keys_in_use::execute(it, lost_majority::MOST_OF_MAP)),
    plain("bad-disks", disks::empty_old_and_damaged),
    Scenario { extra: Extra::Volumes, ..plain("full-disk", disks::full) },
    Scenario { extra: Extra::Volumes, ..plain("stalled-disk", disks::stalled) },
    Scenario { extra: Extra::Volumes, ..plain("power-cuts", disks::power_cuts) },
    plain("paused-leader", pauses::paused_leader),
    plain("partitions", mixed::partitions),
    Scenario { extra: Extra::LittleMemory, ..plain("large-hashes", large_hashes::execute) },
    Scenario { extra: Extra::LittleMemory, ..plain("sorted-sets", large_hashes::with_sorted_sets) },
    plain("broken-links", links::execute),
    plain("sick-machines", slow_nodes::machines),
    Scenario { extra: Extra::Volumes, ..plain("slow-disk", slow_nodes::slow_disk) },
    plain("pipelines", mixed::pipelines),
    plain("change-feed", change_feed::execute),
    plain("moves", mixed::moves),
    Scenario { extra: Extra::FalseClocks, ..plain("clock-jumps", pauses::clock_jumps) },
];
