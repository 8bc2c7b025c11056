//! Nodes that are wrong about the time, because they were paused or their clocks jumped.

use std::{thread::sleep, time::Duration};

use anyhow::Result;
use rustix::process::Signal;

use super::mixed::{Fault, inflict};
use crate::{
    check::Promise,
    client_pool::ClientPool,
    history::Answer,
    testbed::{Testbed, all_lanes, look, payment},
};

const READERS: usize = 100;

/// A leader wakes, cut off and unaware that it was replaced, to find reads waiting in its sockets
/// for a key that it has cached and that its successor has since changed.
pub fn paused_leader(testbed: &mut Testbed) -> Result<()> {
    testbed.start_load();
    for lane in 0..3 {
        let victim = testbed.leaders()?[lane as usize];
        let (others, guild) = (testbed.cluster.others(&[victim]), testbed.fresh_guilds(1));
        let readers =
            ClientPool::gather(&testbed.recorder, &[victim], vec![look(guild, &[lane]); READERS])?;
        testbed.actor(victim).once(payment(guild, &[lane]));
        testbed.cluster.network.separate(&[victim], &others);
        testbed.cluster.pause(victim)?;
        let paused = testbed.note(format!("pause node {victim}, which leads shard {lane}"));
        testbed.expect_service(&all_lanes(), &others, paused);
        testbed.wait_for(Promise::MajorityServes, "its successor to commit", |testbed| {
            testbed.actor(others[0]).once(payment(guild, &[lane])).answer.is_final().then_some(())
        })?;

        let readers = readers.release(Duration::ZERO).sent();
        testbed.cluster.signal(victim, Signal::CONT)?;
        testbed.note(format!("it wakes to {READERS} reads"));
        for it in readers.tries() {
            let refused = matches!(it.answer, Answer::Refused(_));
            testbed.verdict.expect(Promise::MinorityRefuses, refused, || format!("{it:?}"));
        }
        testbed.cluster.network.heal();
        testbed.await_health()?;
    }
    Ok(())
}

/// A node takes its logical clock from the wall when it starts, so each jump is followed by a crash.
pub fn clock_jumps(testbed: &mut Testbed) -> Result<()> {
    testbed.start_load();
    let jumps = [
        (0, 5, Fault::Kill),
        (1, -7, Fault::Kill),
        (0, -3, Fault::Kill),
        (2, 30, Fault::Kill),
        (2, -30, Fault::KillAll),
    ];
    for (victim, hours, fault) in jumps {
        testbed.cluster.set_clock(victim, hours)?;
        testbed.note(format!("node {victim}'s wall clock jumps to {hours:+} hours"));
        sleep(Duration::from_secs(2));
        inflict(testbed, fault, victim)?;
        testbed.expect_service(&all_lanes(), &[victim], testbed.now());
    }
    Ok(())
}
