//! Nodes that are wrong about the time.

use std::{thread::sleep, time::Duration};

use anyhow::Result;
use rustix::process::Signal;

use super::mixed::{Fault, inflict};
use crate::{
    check::Promise,
    client_pool::ClientPool,
    history::Answer,
    stage::{Stage, all_lanes, look, payment},
};

const READERS: usize = 100;

/// A leader wakes, cut off and unaware that it was replaced, to find reads waiting in its sockets
/// for a key that it has cached and that its successor has since changed.
pub fn paused_leader(stage: &mut Stage) -> Result<()> {
    stage.start_load();
    for lane in 0..3 {
        let victim = stage.leaders()?[lane as usize];
        let (others, guild) = (stage.cluster.others(&[victim]), stage.fresh_guilds(1));
        let readers =
            ClientPool::gather(&stage.recorder, &[victim], vec![look(guild, &[lane]); READERS])?;
        stage.actor(victim).once(payment(guild, &[lane]));
        stage.cluster.network.separate(&[victim], &others);
        stage.cluster.pause(victim)?;
        let paused = stage.note(format!("pause node {victim}, which leads shard {lane}"));
        stage.expect_service(&all_lanes(), &others, paused);
        stage.wait_for(Promise::MajorityServes, "its successor to commit", |stage| {
            stage.actor(others[0]).once(payment(guild, &[lane])).answer.is_final().then_some(())
        })?;

        let readers = readers.release(Duration::ZERO).sent();
        stage.cluster.signal(victim, Signal::CONT)?;
        stage.note(format!("it wakes to {READERS} reads"));
        for it in readers.tries() {
            let refused = !matches!(it.answer, Answer::Values(_));
            stage.verdict.expect(Promise::MinorityRefuses, refused, || format!("{it:?}"));
        }
        stage.cluster.network.heal();
        stage.await_health()?;
    }
    Ok(())
}

/// A node takes its logical clock from the wall when it starts, so each jump is followed by a crash.
pub fn clock_jumps(stage: &mut Stage) -> Result<()> {
    stage.start_load();
    let jumps = [
        (0, 5, Fault::Kill),
        (1, -7, Fault::Kill),
        (0, -3, Fault::Kill),
        (2, 30, Fault::Kill),
        (2, -30, Fault::KillAll),
    ];
    for (victim, hours, fault) in jumps {
        stage.cluster.set_clock(victim, hours)?;
        stage.note(format!("node {victim}'s wall clock jumps to {hours:+} hours"));
        sleep(Duration::from_secs(2));
        inflict(stage, fault, victim)?;
        stage.expect_service(&all_lanes(), &[victim], stage.now());
    }
    Ok(())
}
