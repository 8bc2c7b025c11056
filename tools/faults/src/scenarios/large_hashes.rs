//! Large hashes, sets and strings on nodes that have too little memory to keep them. Every reply is
//! compared with a model while nodes fail, and so is all that a backup restores afterwards.

use std::{thread::sleep, time::Duration};

use anyhow::Result;

use super::mixed::{Fault::*, inflict};
use crate::{large::LargeLoad, testbed::Testbed};

/// Faults lose pinned snapshots, so there is this much calm before each.
const CALM: Duration = Duration::from_secs(4);

pub fn execute(testbed: &mut Testbed) -> Result<()> {
    play(testbed, false)
}

/// The same, but most changes are to sorted sets.
pub fn with_sorted_sets(testbed: &mut Testbed) -> Result<()> {
    play(testbed, true)
}

fn play(testbed: &mut Testbed, has_sorted_sets: bool) -> Result<()> {
    let mut load = LargeLoad::start(&testbed.recorder, has_sorted_sets, &mut testbed.rng);
    let played = inflict_faults(testbed);
    // What the clients found must be reported even if the cluster never recovered.
    played.and(load.stop(&testbed.recorder, &mut testbed.verdict))?;
    testbed.note(format!("{} writes were compared with the model", load.writes()));
    inflict(testbed, KillAll, testbed.cluster.up()[0])?;
    load.audit(&testbed.recorder, &mut testbed.verdict)?;

    testbed.note("back up, restore into three new nodes, and audit those");
    let restored = testbed.cluster.restored_copy(3)?;
    load.audit(&restored.recorder, &mut testbed.verdict)
}

fn inflict_faults(testbed: &mut Testbed) -> Result<()> {
    let mut faults = [Pause, Kill, Terminate, Wipe];
    for _ in 0..testbed.rounds {
        testbed.rng.shuffle(&mut faults);
        for fault in faults {
            sleep(CALM);
            let victim = testbed.rng.choice(testbed.cluster.up()).expect("a node is up");
            inflict(testbed, fault, victim)?;
        }
    }
    Ok(())
}
