//! One fault after another under load. During each, every shard that has a majority must serve;
//! after each, the cluster must heal by itself.

use std::{fs, thread::sleep, time::Duration};

use anyhow::Result;
use rustix::process::Signal;

use crate::{
    check::Promise,
    harness::disk,
    load::Load,
    testbed::{Testbed, all_lanes},
};

#[derive(Debug, Clone, Copy)]
pub enum Fault {
    Kill,
    KillAll,
    Terminate,
    Pause,
    Isolate,
    /// It hears the others, and they do not hear it.
    Mute,
    Deafen,
    /// It and half of the others cannot reach each other.
    Partial,
    Wipe,
    /// It comes back with a copy of its files from some seconds before.
    RollBack,
    /// One bit in each file of its log. That is found only if the entry is still needed.
    FlipBit,
    CorruptLog,
    CorruptEngine,
    /// A new node is added, and this one is decommissioned.
    Replace,
}

use Fault::*;

const PARTITIONS: [Fault; 4] = [Isolate, Mute, Deafen, Partial];

pub fn everything(testbed: &mut Testbed) -> Result<()> {
    // Its seed is drawn aside, so that the order of the faults does not depend on it.
    let _cluster_mode = Load::cluster_mode(&testbed.recorder, testbed.rng.clone().u64(..));
    let others = [Kill, KillAll, Terminate, Pause, Wipe, RollBack, FlipBit, CorruptLog, Replace];
    deal(testbed, [&PARTITIONS[..], &others].concat())
}

pub fn partitions(testbed: &mut Testbed) -> Result<()> {
    deal(testbed, PARTITIONS.repeat(2))
}

/// Besides the usual load, some connections carry many requests at once.
pub fn pipelines(testbed: &mut Testbed) -> Result<()> {
    let _pipelines = Load::pipelines(&testbed.recorder, testbed.rng.u64(..));
    deal(testbed, vec![Kill, KillAll, Pause, Isolate, Mute, Partial])?;

    // Batches now fail for some of their commands' shards, and must be split in time.
    let victims = testbed.cluster.up()[..3].to_vec();
    testbed.note(format!("some shards lose their majorities: nodes {victims:?}"));
    testbed.cluster.stop(&victims, Signal::KILL)?;
    sleep(Duration::from_secs(6));
    victims.into_iter().try_for_each(|node| testbed.cluster.start(node))?;
    testbed.await_health()
}

/// Each fault strikes while replicas are on their way to a new node: that node, or a donor.
pub fn moves(testbed: &mut Testbed) -> Result<()> {
    testbed.start_load();
    for fault in [Kill, Isolate, Partial, Pause, KillAll] {
        let veterans = testbed.cluster.up();
        let newcomer = testbed.cluster.add()?;
        testbed.wait_for(Promise::Recovers, "a move", |testbed| {
            (testbed.cluster.status(veterans[0])?.shards.moving > 0).then_some(())
        })?;
        let donor = testbed.rng.choice(veterans).expect("a node is up");
        let victim = if testbed.rng.bool() { newcomer } else { donor };
        inflict(testbed, fault, victim)?;
        testbed.cluster.decommission(donor)?;
    }
    testbed.await_health()
}

pub fn deal(testbed: &mut Testbed, mut deck: Vec<Fault>) -> Result<()> {
    testbed.start_load();
    for _ in 0..testbed.rounds {
        testbed.rng.shuffle(&mut deck);
        for &fault in &deck {
            let victim = testbed.rng.choice(testbed.cluster.up()).expect("a node is up");
            inflict(testbed, fault, victim)?;
        }
    }
    Ok(())
}

/// Returns once the cluster has got over it.
pub fn inflict(testbed: &mut Testbed, fault: Fault, victim: usize) -> Result<()> {
    let (others, data) = (testbed.cluster.others(&[victim]), testbed.cluster.data(victim));
    let (network, old_copy) = (testbed.cluster.network.clone(), data.with_extension("old"));
    if let RollBack = fault {
        testbed.cluster.stop(&[victim], Signal::KILL)?;
        disk::copy(&data, &old_copy)?;
        testbed.cluster.start(victim)?;
        testbed.await_health()?;
        sleep(Duration::from_secs(2));
    }

    let began = testbed.note(format!("{fault:?}: node {victim}"));
    let cluster = &mut testbed.cluster;
    match fault {
        Kill | Wipe | RollBack | FlipBit | CorruptLog => cluster.stop(&[victim], Signal::KILL)?,
        // A clean stop leaves everything in the engine's files.
        Terminate | CorruptEngine => cluster.stop(&[victim], Signal::TERM)?,
        KillAll => {
            cluster.stop(&cluster.up(), Signal::KILL)?;
            others.iter().try_for_each(|&node| cluster.start(node))?;
        }
        Pause => cluster.pause(victim)?,
        Isolate => network.separate(&[victim], &others),
        Mute => network.cut(&[victim], &others),
        Deafen => network.cut(&others, &[victim]),
        Partial => network.separate(&[victim], &others[..others.len() / 2]),
        Replace => {
            cluster.add()?;
            cluster.decommission(victim)?;
        }
    }
    testbed.expect_service(&all_lanes(), &others, began);
    sleep(Duration::from_millis(testbed.rng.u64(..3000)));

    match fault {
        Wipe => fs::remove_dir_all(&data)?,
        RollBack => disk::copy(&old_copy, &data)?,
        CorruptLog => disk::corrupt(&data.join("log"), "raftlog", 1000)?,
        FlipBit => disk::corrupt(&data.join("log"), "raftlog", 1)?,
        CorruptEngine => disk::corrupt(&data.join("engine"), "sst", 1000)?,
        Pause => testbed.cluster.signal(victim, Signal::CONT)?,
        _ => network.heal(),
    }
    if !testbed.cluster.up().contains(&victim) && !matches!(fault, Replace) {
        testbed.cluster.start(victim)?;
    }
    testbed.await_health()
}
