//! Followers that are told of the end of their leader's process do not wait for the election timeout.

use crate::harness::{Harness, replica};

fn settled(seed: u64) -> Harness {
    let mut harness = Harness::seeded(seed);
    harness.set_target(&[0, 1, 2], Some(0));
    harness.within(10_000, |harness| harness.leader() == Some(0));
    harness.write(5);
    harness.run(200);
    harness
}

#[test]
fn a_leader_whose_process_has_ended_is_replaced_at_once_by_the_follower_whose_turn_it_is() {
    for seed in 0..20 {
        let (mut harness, turn) = (settled(seed), seed as usize % 2);
        harness.kill(0);
        harness.run(10);
        [1, 2].into_iter().for_each(|node| harness.group(node).note_exit(replica(0).node(), turn));
        harness.within(150, |harness| harness.leader() == Some(1 + turn));
    }
}

#[test]
fn false_alarms_on_one_follower_depose_nobody() {
    let mut harness = settled(0);
    let term = harness.report(0).term;
    for _ in 0..100 {
        harness.group(1).note_exit(replica(0).node(), 0);
        harness.run(30);
    }
    assert_eq!((harness.leader(), harness.report(0).term), (Some(0), term));
}
