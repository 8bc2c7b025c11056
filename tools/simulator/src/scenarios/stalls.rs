//! `status` notices shards that commit nothing, whatever the cause.

use tallyport_model::{
    GroupId,
    placement::{StallCause, Status},
    request::Request,
    step::Op,
};

use super::{SHARDS, cluster, cluster_with};
use crate::{
    disk::Lane,
    rng::{millis, seconds},
    run::Run,
    steps::answered,
};

const SHARD: GroupId = GroupId(1);

fn slow_down(run: &mut Run, machines: &[usize], lane: Lane) {
    let until = run.cluster.now + seconds(20);
    for &machine in machines {
        run.cluster.machines[machine].disk.slow_down(lane, seconds(20), until);
    }
}

/// Keeps asking `SHARD` to write for a few seconds.
fn status_under_writes(run: &mut Run) -> Status {
    for _ in 0..100 {
        let key = run.unused_key(SHARD);
        let steps = vec![answered(&key, Op::Add { field: None, amount: 1 })];
        run.cluster.request(0, Request::Write { steps: steps.into(), idempotency_key: None });
        run.pass(millis(50)).unwrap();
    }
    run.status()
}

#[track_caller]
fn assert_stalled(status: &Status, cause: StallCause) {
    let stalled = status.stalled.iter().find(|it| it.shard == SHARD.0);
    assert_eq!(stalled.map(|it| it.cause), Some(cause), "{}", status.verdict);
    assert!(!status.healthy && status.verdict.starts_with("STALLED"), "{}", status.verdict);
    assert!(status.verdict.contains(cause.describe()), "{}", status.verdict);
}

#[test]
fn an_idle_cluster_is_healthy_and_writes_nothing_to_prove_it() {
    let mut run = cluster(3);
    run.pass(seconds(20)).unwrap();
    let positions = |run: &Run| {
        let disk = &run.cluster.machines[0].disk;
        let position = |shard| Some(disk.rows(GroupId(shard))?.applied.as_ref()?.position);
        (0..SHARDS).map(|shard| position(shard).expect("it has rows")).collect::<Vec<_>>()
    };
    let before = positions(&run);
    for _ in 0..20 {
        assert!(run.status().healthy);
        run.pass(millis(700)).unwrap();
    }
    assert_eq!(positions(&run), before);
}

#[test]
fn followers_whose_logs_hang_stall_their_shard_until_they_resume() {
    let mut run = cluster(3);
    run.pass(seconds(10)).unwrap();
    let leader = run.cluster.leaders()[&SHARD].0;
    let followers: Vec<_> = (0..3).filter(|&machine| machine != leader).collect();
    slow_down(&mut run, &followers, Lane::Log);
    assert_stalled(&status_under_writes(&mut run), StallCause::Replication);
    run.recover().unwrap();
}

#[test]
fn a_disk_that_hangs_is_named_by_what_it_does_not_do() {
    let causes = [
        (Lane::Log, StallCause::LogWrite),
        (Lane::Engine, StallCause::EngineWrite),
        (Lane::Reads, StallCause::EngineRead),
    ];
    for (lane, cause) in causes {
        let mut run = cluster_with(1, |setup| setup.tuning.replication.backlog_bytes = 1000);
        run.cluster.machines[0].disk.empty_cache();
        slow_down(&mut run, &[0], lane);
        assert_stalled(&status_under_writes(&mut run), cause);
        run.recover().unwrap();
    }
}

#[test]
fn a_leader_whose_reads_hang_hands_over_and_does_not_lead_while_they_do() {
    let mut run = cluster(3);
    run.pass(seconds(10)).unwrap();
    let leader = |run: &Run| run.cluster.leaders().get(&SHARD).map(|it| it.0);
    let sick = leader(&run).unwrap();
    run.cluster.machines[sick].disk.empty_cache();
    slow_down(&mut run, &[sick], Lane::Reads);
    status_under_writes(&mut run);
    for _ in 0..25 {
        assert!(leader(&run).is_some_and(|machine| machine != sick));
        run.pass(millis(500)).unwrap();
    }
    run.pass(seconds(3)).unwrap();
    run.recover().unwrap();
    run.commit_on_every_shard().unwrap();
}

#[test]
fn a_worker_that_is_stuck_stalls_the_shards_that_it_leads() {
    let mut run = cluster(1);
    let process = run.cluster.machines[0].process.as_mut().unwrap();
    let (thread, until) = (&mut process.threads[1], run.cluster.now + seconds(10));
    (thread.stuck_until, thread.next_turn) = (until, until);
    run.pass(seconds(3)).unwrap();
    let status = run.status();
    assert_stalled(&status, StallCause::Worker);
    assert_eq!(status.shards.stalled, usize::from(SHARDS / 2));
    run.recover().unwrap();
}
