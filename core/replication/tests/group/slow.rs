//! A replica on a slow node leads only when no other can.

use tallyport_model::NodeId;

use crate::harness::{Harness, replica};

fn thinks_slow(harness: &mut Harness, observers: &[usize], slow: usize) {
    observers.iter().for_each(|&node| harness.group(node).set_slow_nodes(&[replica(slow).node()]));
}

fn settled() -> Harness {
    let mut harness = Harness::new();
    harness.set_target(&[0, 1, 2], Some(0));
    harness.run(1000);
    harness
}

#[test]
fn a_slow_leader_hands_over_at_once_and_is_not_given_the_lead_until_it_recovers() {
    let mut harness = settled();
    harness.transferees_are_ready = false;
    thinks_slow(&mut harness, &[0], 0);
    harness.within(100, |harness| harness.leader().is_some_and(|leader| leader != 0));
    harness.transferees_are_ready = true;
    let term = harness.report(0).term;
    harness.run(20_000);
    assert_eq!(harness.report(0).term, term);

    harness.group(0).set_slow_nodes(&[] as &[NodeId]);
    harness.within(3000, |harness| harness.leader() == Some(0));
}

#[test]
fn followers_depose_a_slow_leader_that_does_not_know_it() {
    let mut harness = settled();
    thinks_slow(&mut harness, &[1, 2], 0);
    harness.run(1400);
    assert_eq!(harness.leader(), Some(0));
    harness.within(1000, |harness| harness.leader().is_some_and(|leader| leader != 0));
    let term = harness.report(1).term;
    harness.write(5);
    harness.run(20_000);
    assert_eq!(harness.report(1).term, term, "it was given the lead again");
}

#[test]
fn one_follower_cannot_depose_a_leader() {
    let mut harness = settled();
    let term = harness.report(0).term;
    thinks_slow(&mut harness, &[1], 0);
    harness.run(10_000);
    harness.write(5);
    assert_eq!((harness.leader(), harness.report(0).term), (Some(0), term));
}

#[test]
fn a_slow_follower_loses_an_election_that_another_can_win() {
    for seed in 0..30 {
        let mut harness = Harness::seeded(seed);
        harness.run(1000);
        thinks_slow(&mut harness, &[1], 1);
        harness.kill(0);
        harness.within(2000, |harness| harness.leader().is_some());
        assert_eq!(harness.leader(), Some(2), "seed {seed}");
    }
}

#[test]
fn a_slow_follower_with_the_only_full_log_is_elected_and_then_hands_over() {
    let mut harness = settled();
    thinks_slow(&mut harness, &[1, 2], 1);
    harness.isolate(2);
    harness.write(5);
    harness.kill(0);
    harness.cuts.clear();
    harness.within(3000, |harness| harness.leader() == Some(1));
    harness.within(1000, |harness| harness.leader() == Some(2));
}

#[test]
fn reads_do_not_come_to_rely_on_a_slow_follower_that_once_answered_first() {
    let mut harness = settled();
    thinks_slow(&mut harness, &[0], 1);
    for (round, silent, within) in [(1, 1, 30), (2, 2, 30), (3, 1, 8)] {
        harness.cuts = [(silent, 0)].into();
        harness.confirm(0);
        harness.within(within, |harness| harness.nodes[0].confirmed == round);
    }
}

#[test]
fn a_replica_on_a_slow_node_becomes_a_voter_beside_a_lost_one() {
    let mut harness = settled();
    harness.kill(2);
    harness.run(3000);
    thinks_slow(&mut harness, &[0, 1, 3], 3);
    harness.set_target(&[0, 2, 3], None);
    harness.within(5000, |harness| harness.report(0).membership.voters.contains(&replica(3)));
    harness.write(1);
}
