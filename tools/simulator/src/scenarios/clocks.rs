//! Clocks stay with true time, whoever leads, which strict serializability needs.

use std::time::Duration;

use tallyport_model::{
    GroupId,
    request::{Answer, Outcome, Request},
    step::Op,
};

use super::cluster_with;
use crate::{faults::single::write, rng::seconds, run::Run, steps::answered};

#[test]
fn no_clock_leaps_when_a_leaving_node_transfers_its_leaderships() {
    let mut run = cluster_with(4, |setup| {
        (setup.skew, setup.features.faults) = (Duration::ZERO, false);
        setup.tuning.shard.max_read_ts_lead = seconds(60);
    });
    // This reads every shard, which raises its read-timestamp bound.
    run.expect_service(0, &[0, 1, 2, 3]).unwrap();
    let before = run.cluster.history.elections.len();
    run.leaving = Some(3);
    // `StrictOrder` fails the run at the first leap.
    run.recover().unwrap();
    assert!(run.cluster.history.elections.len() > before);
}

#[test]
fn no_clock_leaps_when_a_leader_dies_just_after_a_read() {
    let mut run = cluster_with(3, |setup| setup.skew = Duration::ZERO);
    let (shard, steps) = (GroupId(1), |key| vec![answered(key, Op::Get { field: None })]);
    let (key, victim) = (run.unused_key(shard), run.cluster.leaders()[&shard].0);
    let survivor = (victim + 1) % 3;
    let read = |run: &mut Run| run.call(survivor, Request::Read(steps(&key).into())).unwrap();
    // The last bound has lapsed by now, so this read logs one that is as far ahead as any can be.
    run.pass(seconds(1)).unwrap();
    assert!(matches!(read(&mut run), Some(Answer::Snapshot { .. })));
    run.cluster.crash(victim);
    run.cluster.report_exit(victim);
    // `StrictOrder` fails the run at the first leap.
    assert!(matches!(read(&mut run), Some(Answer::Snapshot { .. })));
}

#[test]
fn no_clock_leaps_when_a_node_starts_with_a_fast_wall_clock() {
    let mut run = cluster_with(3, |setup| {
        (setup.skew, setup.tuning.starts_at_own_wall) = (Duration::ZERO, false);
    });
    for seconds_fast in [1, 3600] {
        run.cluster.crash(0);
        run.cluster.next_wall_fault = seconds_fast;
        run.cluster.start(0);
        // `StrictOrder` fails the run at the first leap.
        run.recover().unwrap();
    }
}

/// A leader whose wall clock has jumped serves nothing until it has read the other clock twice.
#[test]
fn a_write_that_cannot_wait_for_its_leader_to_learn_the_time_is_sent_again_at_once() {
    let mut run = cluster_with(2, |setup| {
        (setup.skew, setup.tuning.max_pending_messages) = (seconds(3600), 0);
    });
    let shard = GroupId(1);
    let (key, leader) = (run.unused_key(shard), run.cluster.leaders()[&shard].0);
    let commit = |run: &mut Run| {
        let answer = run.call(1 - leader, write(std::slice::from_ref(&key))).unwrap();
        assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
    };
    for error in [0, 1200, 2400, 3600] {
        run.pass(seconds(1)).unwrap();
        // Coordinators that have just heard from the leader send their Decides without a ping.
        (0..8).for_each(|_| commit(&mut run));
        run.cluster.machines[leader].process.as_mut().unwrap().wall_error = seconds(error);
        let sent = run.cluster.now;
        commit(&mut run);
        let waited = run.cluster.now - sent;
        assert!(waited < run.cluster.setup.tuning.coordinator.resend_timeout, "{waited:?}");
    }
}
