//! Disks that are empty, old, damaged, full or stalled, or that lose power.

use std::{fs, thread::sleep, time::Duration};

use anyhow::{Result, ensure};

use super::mixed::{Fault, inflict};
use crate::{
    check::Promise,
    harness::disk::Volume,
    history::Answer,
    testbed::{Testbed, all_lanes, look, payment},
};

/// Each fault strikes another node, so by the end most copies have been rebuilt from peers.
pub fn empty_old_and_damaged(testbed: &mut Testbed) -> Result<()> {
    testbed.start_load();
    let faults = [Fault::Wipe, Fault::RollBack, Fault::CorruptLog, Fault::CorruptEngine];
    for (victim, fault) in faults.into_iter().enumerate() {
        let before = testbed.cluster.fact(victim, "node_id")?;
        inflict(testbed, fault, victim)?;
        // Damage in the engine is found only when its block is read, and the node restarts then.
        testbed.cluster.excuse(victim);
        testbed.wait_for(Promise::Recovers, "the bad disk to be found out", |testbed| {
            testbed.cluster.fact(victim, "node_id").ok().filter(|id| *id != before)
        })?;
        testbed.note(format!("node {victim} has rejoined as a new member"));
        testbed.await_health()?;
    }
    Ok(())
}

pub fn full(testbed: &mut Testbed) -> Result<()> {
    testbed.start_load();
    let (all, lanes) = (testbed.cluster.up(), all_lanes());
    testbed.cluster.volumes[0].fill()?;
    let filled = testbed.note("node 0's disk has no free block");
    sleep(Duration::from_secs(3));
    testbed.expect_service(&lanes, &all, filled);

    let guild = testbed.fresh_guilds(1);
    fill_all(testbed, guild)?;
    let read = testbed.actor(0).once(look(guild, &lanes));
    let served = matches!(read.answer, Answer::Values(_));
    testbed.verdict.expect(Promise::MajorityServes, served, || {
        format!("a full disk stopped a read: {read:?}")
    });

    testbed.note(
        "reads are served; now take the ballast that the nodes gave up, so that their logs stop",
    );
    fill_all(testbed, guild)?;

    testbed.cluster.volumes.iter().try_for_each(Volume::make_room)?;
    let freed = testbed.note("space returns");
    testbed.expect_service(&lanes, &all, freed);
    Ok(())
}

fn fill_all(testbed: &mut Testbed, guild: u32) -> Result<()> {
    testbed.cluster.volumes.iter().try_for_each(Volume::fill)?;
    testbed.note("no disk has a free block");
    for pause in [Duration::ZERO, Duration::from_secs(8)] {
        sleep(pause);
        for lane in all_lanes() {
            testbed.wait_for(Promise::TrueReasons, "a refusal that names the full disk", |testbed| {
                let answer = testbed.actor(lane as usize).once(payment(guild, &[lane])).answer;
                matches!(answer, Answer::Refused(line) if line.starts_with("UNAVAILABLE disk full")).then_some(())
            })?;
        }
        testbed.note("every shard answers writes with UNAVAILABLE disk full");
    }
    Ok(())
}

pub fn stalled(testbed: &mut Testbed) -> Result<()> {
    testbed.start_load();
    let victim = testbed.leaders()?[0];
    let frozen = testbed.note(format!("freeze node {victim}'s file system"));
    testbed.cluster.volumes[victim].freeze()?;
    testbed.expect_service(&all_lanes(), &testbed.cluster.up(), frozen);
    testbed.wait_for(Promise::MajorityServes, "the stalled node to hand over", |testbed| {
        testbed.cluster.fact(victim, "leaders").ok().filter(|leaders| leaders == "0")
    })?;
    testbed.note(format!("it leads nothing, {:.2?} after the freeze", testbed.now() - frozen));
    sleep(Duration::from_secs(10));
    testbed.expect_service(&all_lanes(), &[victim], testbed.note("it still coordinates"));
    testbed.note("thaw it");
    testbed.cluster.volumes[victim].thaw()
}

/// One machine, a majority and then all of them lose power under load.
pub fn power_cuts(testbed: &mut Testbed) -> Result<()> {
    testbed.start_load();
    for count in [1, 3, 5, 5].repeat(testbed.rounds as usize) {
        let mut victims = testbed.cluster.up();
        testbed.rng.shuffle(&mut victims);
        victims.truncate(count);
        sleep(Duration::from_millis(testbed.rng.u64(500..2000)));

        let unsynced = testbed.cluster.data(victims[0]).with_file_name("unsynced");
        fs::write(&unsynced, "proof")?;
        let cut = testbed.note(format!("the power fails on nodes {victims:?}"));
        testbed.cluster.cut_power(&victims)?;
        let has_survived = fs::read(&unsynced).is_ok_and(|it| it == b"proof");
        ensure!(!has_survived, "an unsynced write outlived the power cut, so this tests nothing");
        _ = fs::remove_file(unsynced);

        victims.into_iter().try_for_each(|node| testbed.cluster.start(node))?;
        testbed.await_health()?;
        testbed.expect_service(&all_lanes(), &testbed.cluster.up(), cut);
    }
    Ok(())
}
