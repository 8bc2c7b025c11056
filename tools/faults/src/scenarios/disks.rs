//! Disks that are empty, old, damaged, full or stalled.

use std::{thread::sleep, time::Duration};

use anyhow::Result;

use super::mixed::{Fault, inflict};
use crate::{
    check::Promise,
    harness::disk::Volume,
    history::Answer,
    stage::{Stage, all_lanes, look, payment},
};

/// Each fault strikes another node, so by the end most copies have been rebuilt from peers.
pub fn empty_old_and_damaged(stage: &mut Stage) -> Result<()> {
    stage.start_load();
    let faults = [Fault::Wipe, Fault::RollBack, Fault::CorruptLog, Fault::CorruptEngine];
    for (victim, fault) in faults.into_iter().enumerate() {
        let before = stage.cluster.fact(victim, "node_id")?;
        inflict(stage, fault, victim)?;
        // Damage in the engine is found only when its block is read, and the node restarts then.
        stage.cluster.excuse(victim);
        stage.wait_for(Promise::Recovers, "the bad disk to be found out", |stage| {
            stage.cluster.fact(victim, "node_id").ok().filter(|id| *id != before)
        })?;
        stage.note(format!("node {victim} has rejoined as a new member"));
        stage.await_health()?;
    }
    Ok(())
}

pub fn full(stage: &mut Stage) -> Result<()> {
    stage.start_load();
    let (all, lanes) = (stage.cluster.up(), all_lanes());
    stage.cluster.volumes[0].fill()?;
    let filled = stage.note("node 0's disk has no free block");
    sleep(Duration::from_secs(3));
    stage.expect_service(&lanes, &all, filled);

    let guild = stage.fresh_guilds(1);
    fill_all(stage, guild)?;
    let read = stage.actor(0).once(look(guild, &lanes));
    let served = matches!(read.answer, Answer::Values(_));
    stage.verdict.expect(Promise::MajorityServes, served, || {
        format!("a full disk stopped a read: {read:?}")
    });

    stage.note(
        "reads are served; now take the ballast that the nodes gave up, so that their logs stop",
    );
    fill_all(stage, guild)?;

    stage.cluster.volumes.iter().try_for_each(Volume::make_room)?;
    let freed = stage.note("space returns");
    stage.expect_service(&lanes, &all, freed);
    Ok(())
}

fn fill_all(stage: &mut Stage, guild: u32) -> Result<()> {
    stage.cluster.volumes.iter().try_for_each(Volume::fill)?;
    stage.note("no disk has a free block");
    for pause in [Duration::ZERO, Duration::from_secs(8)] {
        sleep(pause);
        for lane in all_lanes() {
            stage.wait_for(Promise::TrueReasons, "a refusal that names the full disk", |stage| {
                let answer = stage.actor(lane as usize).once(payment(guild, &[lane])).answer;
                matches!(answer, Answer::Refused(line) if line.starts_with("UNAVAILABLE disk full")).then_some(())
            })?;
        }
        stage.note("every shard answers writes with UNAVAILABLE disk full");
    }
    Ok(())
}

pub fn stalled(stage: &mut Stage) -> Result<()> {
    stage.start_load();
    let victim = stage.leaders()?[0];
    let frozen = stage.note(format!("freeze node {victim}'s file system"));
    stage.cluster.volumes[victim].freeze()?;
    stage.expect_service(&all_lanes(), &stage.cluster.up(), frozen);
    stage.wait_for(Promise::MajorityServes, "the stalled node to hand over", |stage| {
        stage.cluster.fact(victim, "leaders").ok().filter(|leaders| leaders == "0")
    })?;
    stage.note(format!("it leads nothing, {:.2?} after the freeze", stage.now() - frozen));
    sleep(Duration::from_secs(10));
    stage.expect_service(&all_lanes(), &[victim], stage.note("it still coordinates"));
    stage.note("thaw it");
    stage.cluster.volumes[victim].thaw()
}
