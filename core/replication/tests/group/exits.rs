//! Followers that are told of the end of their leader's process do not wait for the election timeout.

use crate::harness::{Rig, replica};

fn settled(seed: u64) -> Rig {
    let mut rig = Rig::seeded(seed);
    rig.set_target(&[0, 1, 2], Some(0));
    rig.within(10_000, |rig| rig.leader() == Some(0));
    rig.write(5);
    rig.run(200);
    rig
}

#[test]
fn a_leader_whose_process_has_ended_is_replaced_at_once_by_the_follower_whose_turn_it_is() {
    for seed in 0..20 {
        let (mut rig, turn) = (settled(seed), seed as usize % 2);
        rig.kill(0);
        rig.run(10);
        [1, 2].into_iter().for_each(|node| rig.group(node).note_exit(replica(0).node(), turn));
        rig.within(150, |rig| rig.leader() == Some(1 + turn));
    }
}

#[test]
fn false_alarms_on_one_follower_depose_nobody() {
    let mut rig = settled(0);
    let term = rig.report(0).term;
    for _ in 0..100 {
        rig.group(1).note_exit(replica(0).node(), 0);
        rig.run(30);
    }
    assert_eq!((rig.leader(), rig.report(0).term), (Some(0), term));
}
