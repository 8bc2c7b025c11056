//! Large hashes, sets and strings on nodes that have too little memory to keep them. Every reply is
//! compared with a model while nodes fail, and so is all that a backup restores afterwards.

use std::{thread::sleep, time::Duration};

use anyhow::Result;

use super::mixed::{Fault::*, inflict};
use crate::{large::LargeLoad, stage::Stage};

/// Faults lose pinned snapshots, so there is this much calm before each.
const CALM: Duration = Duration::from_secs(4);

pub fn play(stage: &mut Stage) -> Result<()> {
    let mut load = LargeLoad::start(&stage.recorder, &mut stage.rng);
    let played = inflict_faults(stage);
    // What the clients found must be reported even if the cluster never recovered.
    played.and(load.stop(&stage.recorder, &mut stage.verdict))?;
    stage.note(format!("{} writes were compared with the model", load.writes()));
    inflict(stage, KillAll, stage.cluster.up()[0])?;
    load.audit(&stage.recorder, &mut stage.verdict)?;

    stage.note("back up, restore into three new nodes, and audit those");
    let restored = stage.cluster.restored_copy(3)?;
    load.audit(&restored.recorder, &mut stage.verdict)
}

fn inflict_faults(stage: &mut Stage) -> Result<()> {
    let mut faults = [Pause, Kill, Terminate, Wipe];
    for _ in 0..stage.rounds {
        stage.rng.shuffle(&mut faults);
        for fault in faults {
            sleep(CALM);
            let victim = stage.rng.choice(stage.cluster.up()).expect("a node is up");
            inflict(stage, fault, victim)?;
        }
    }
    Ok(())
}
