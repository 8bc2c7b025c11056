//! One fault after another under load. During each, every shard that has a majority must serve;
//! after each, the cluster must heal by itself.

use std::{fs, thread::sleep, time::Duration};

use anyhow::Result;
use rustix::process::Signal;

use crate::{
    check::Promise,
    harness::disk,
    load::Load,
    stage::{Stage, all_lanes},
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

pub fn everything(stage: &mut Stage) -> Result<()> {
    let others = [Kill, KillAll, Terminate, Pause, Wipe, RollBack, FlipBit, CorruptLog, Replace];
    deal(stage, [&PARTITIONS[..], &others].concat())
}

pub fn partitions(stage: &mut Stage) -> Result<()> {
    deal(stage, PARTITIONS.repeat(2))
}

/// Besides the usual load, some connections carry many requests at once.
pub fn pipelines(stage: &mut Stage) -> Result<()> {
    let _pipelines = Load::pipelines(&stage.recorder, stage.rng.u64(..));
    deal(stage, vec![Kill, KillAll, Pause, Isolate, Mute, Partial])?;

    // Batches now fail for some of their commands' shards, and must be split in time.
    let victims = stage.cluster.up()[..3].to_vec();
    stage.note(format!("some shards lose their majorities: nodes {victims:?}"));
    stage.cluster.stop(&victims, Signal::KILL)?;
    sleep(Duration::from_secs(6));
    victims.into_iter().try_for_each(|node| stage.cluster.start(node))?;
    stage.await_health()
}

/// Each fault strikes while replicas are on their way to a new node: that node, or a donor.
pub fn moves(stage: &mut Stage) -> Result<()> {
    stage.start_load();
    for fault in [Kill, Isolate, Partial, Pause, KillAll] {
        let veterans = stage.cluster.up();
        let newcomer = stage.cluster.add()?;
        stage.wait_for(Promise::Recovers, "a move", |stage| {
            (stage.cluster.status(veterans[0])?.shards.moving > 0).then_some(())
        })?;
        let donor = stage.rng.choice(veterans).expect("a node is up");
        let victim = if stage.rng.bool() { newcomer } else { donor };
        inflict(stage, fault, victim)?;
        stage.cluster.decommission(donor)?;
    }
    stage.await_health()
}

fn deal(stage: &mut Stage, mut deck: Vec<Fault>) -> Result<()> {
    stage.start_load();
    for _ in 0..stage.rounds {
        stage.rng.shuffle(&mut deck);
        for &fault in &deck {
            let victim = stage.rng.choice(stage.cluster.up()).expect("a node is up");
            inflict(stage, fault, victim)?;
        }
    }
    Ok(())
}

/// Returns once the cluster has got over it.
pub fn inflict(stage: &mut Stage, fault: Fault, victim: usize) -> Result<()> {
    let (others, data) = (stage.cluster.others(&[victim]), stage.cluster.data(victim));
    let (network, old_copy) = (stage.cluster.network.clone(), data.with_extension("old"));
    if let RollBack = fault {
        stage.cluster.stop(&[victim], Signal::KILL)?;
        disk::copy(&data, &old_copy)?;
        stage.cluster.start(victim)?;
        stage.await_health()?;
        sleep(Duration::from_secs(2));
    }

    let began = stage.note(format!("{fault:?}: node {victim}"));
    let cluster = &mut stage.cluster;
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
    stage.expect_service(&all_lanes(), &others, began);
    sleep(Duration::from_millis(stage.rng.u64(..3000)));

    match fault {
        Wipe => fs::remove_dir_all(&data)?,
        RollBack => disk::copy(&old_copy, &data)?,
        CorruptLog => disk::corrupt(&data.join("log"), "raftlog", 1000)?,
        FlipBit => disk::corrupt(&data.join("log"), "raftlog", 1)?,
        CorruptEngine => disk::corrupt(&data.join("engine"), "sst", 1000)?,
        Pause => stage.cluster.signal(victim, Signal::CONT)?,
        _ => network.heal(),
    }
    if !stage.cluster.up().contains(&victim) && !matches!(fault, Replace) {
        stage.cluster.start(victim)?;
    }
    stage.await_health()
}
