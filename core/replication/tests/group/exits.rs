//! Followers that are told of the end of their leader's process do not wait for the election timeout.

use std::time::Duration;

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
        [1, 2].into_iter().for_each(|node| harness.report_exit(node, turn));
        harness.within(150, |harness| harness.leader() == Some(1 + turn));
    }
}

#[test]
fn an_idle_follower_gives_the_other_until_the_next_tick_to_notice_an_exit() {
    for ticks in 0..3 {
        let mut harness = settled(1);
        harness.run(1000 + 50 * ticks);
        harness.kill(0);
        harness.run_until_tick();
        harness.report_exit(1, 0);
        harness.run(30);
        harness.report_exit(2, 0);
        harness.within(100, |harness| harness.leader() == Some(1));
    }
}

#[test]
fn false_alarms_on_one_follower_depose_nobody() {
    let mut harness = settled(0);
    let term = harness.report(0).term;
    for _ in 0..100 {
        harness.report_exit(1, 0);
        harness.run(30);
    }
    assert_eq!((harness.leader(), harness.report(0).term), (Some(0), term));
}

#[test]
fn an_idle_group_wakes_only_for_heartbeats_and_still_replaces_a_silent_leader() {
    let mut harness = settled(1);
    harness.run(1000);
    let interval = harness.tuning.tick * harness.tuning.heartbeat_ticks as u32;
    for node in (0..3).cycle().take(100) {
        harness.run(10);
        assert_eq!(harness.group(node).deadline().0 % interval.as_nanos() as u64, 0);
    }
    harness.isolate(0);
    harness.run(500);
    assert_eq!((harness.report(1).leader, harness.report(1).term), (Some(replica(0)), 2));
    harness.within(1000, |harness| harness.leader().is_some_and(|leader| leader != 0));
}

#[test]
fn an_idle_leader_gives_its_owner_a_turn_before_it_starts_a_transfer() {
    let mut harness = settled(1);
    harness.tuning.warm_up = Duration::ZERO;
    (0..3).for_each(|node| harness.restart(node));
    harness.set_target(&[0, 1, 2], Some(0));
    harness.within(10_000, |harness| harness.leader() == Some(0));
    harness.run(10_000);
    harness.transferees_are_ready = false;
    harness.set_target(&[0, 1, 2], Some(1));
    harness.within(10_000, |harness| harness.group(0).is_transfer_due());
}

#[test]
fn a_leader_that_falls_silent_or_resigns_is_replaced_by_its_named_successor() {
    for seed in 0..20 {
        let (mut harness, successor) = (settled(seed), 1 + seed as usize % 2);
        let succession = [0, successor, 3 - successor].map(replica);
        (0..3).for_each(|node| harness.group(node).set_succession(&succession));
        harness.run(30 * seed);
        if seed < 14 {
            harness.isolate(0)
        } else {
            harness.group(0).resign()
        }
        harness.within(900, |harness| harness.leader().is_some_and(|leader| leader != 0));
        assert_eq!(harness.leader(), Some(successor));
    }
}
