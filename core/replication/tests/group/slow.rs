//! A replica on a slow node leads only when no other can.

use tallyport_model::NodeId;

use crate::harness::{Rig, replica};

fn thinks_slow(rig: &mut Rig, observers: &[usize], slow: usize) {
    observers.iter().for_each(|&node| rig.group(node).set_slow_nodes(&[replica(slow).node()]));
}

fn settled() -> Rig {
    let mut rig = Rig::new();
    rig.set_target(&[0, 1, 2], Some(0));
    rig.run(1000);
    rig
}

#[test]
fn a_slow_leader_hands_over_at_once_and_is_not_given_the_lead_until_it_recovers() {
    let mut rig = settled();
    rig.heirs_are_ready = false;
    thinks_slow(&mut rig, &[0], 0);
    rig.within(100, |rig| rig.leader().is_some_and(|leader| leader != 0));
    rig.heirs_are_ready = true;
    let term = rig.report(0).term;
    rig.run(20_000);
    assert_eq!(rig.report(0).term, term);

    rig.group(0).set_slow_nodes(&[] as &[NodeId]);
    rig.within(3000, |rig| rig.leader() == Some(0));
}

#[test]
fn followers_depose_a_slow_leader_that_does_not_know_it() {
    let mut rig = settled();
    thinks_slow(&mut rig, &[1, 2], 0);
    rig.run(1400);
    assert_eq!(rig.leader(), Some(0));
    rig.within(1000, |rig| rig.leader().is_some_and(|leader| leader != 0));
    let term = rig.report(1).term;
    rig.write(5);
    rig.run(20_000);
    assert_eq!(rig.report(1).term, term, "it was given the lead again");
}

#[test]
fn one_follower_cannot_depose_a_leader() {
    let mut rig = settled();
    let term = rig.report(0).term;
    thinks_slow(&mut rig, &[1], 0);
    rig.run(10_000);
    rig.write(5);
    assert_eq!((rig.leader(), rig.report(0).term), (Some(0), term));
}

#[test]
fn a_slow_follower_loses_an_election_that_another_can_win() {
    for seed in 0..30 {
        let mut rig = Rig::seeded(seed);
        rig.run(1000);
        thinks_slow(&mut rig, &[1], 1);
        rig.kill(0);
        rig.within(2000, |rig| rig.leader().is_some());
        assert_eq!(rig.leader(), Some(2), "seed {seed}");
    }
}

#[test]
fn a_slow_follower_with_the_only_full_log_is_elected_and_then_hands_over() {
    let mut rig = settled();
    thinks_slow(&mut rig, &[1, 2], 1);
    rig.isolate(2);
    rig.write(5);
    rig.kill(0);
    rig.cuts.clear();
    rig.within(3000, |rig| rig.leader() == Some(1));
    rig.within(1000, |rig| rig.leader() == Some(2));
}

#[test]
fn reads_do_not_come_to_rely_on_a_slow_follower_that_once_answered_first() {
    let mut rig = settled();
    thinks_slow(&mut rig, &[0], 1);
    for (round, silent, within) in [(1, 1, 30), (2, 2, 30), (3, 1, 8)] {
        rig.cuts = [(silent, 0)].into();
        rig.confirm(0);
        rig.within(within, |rig| rig.nodes[0].confirmed == round);
    }
}
