//! A bulk load stays within each node's memory, whichever part of a follower lags.

use std::time::Duration;

use tallyport_model::{
    Blob, GroupId,
    request::{Answer, IdempotencyKey, Request},
};

use super::cluster_with;
use crate::{
    disk::Lane,
    rng::{millis, seconds},
    run::Run,
    steps::set,
};

const SHARDS: u16 = 24;
const VALUE_BYTES: usize = 100 << 10;
const MEMORY: usize = 12 << 20;
const LAGGARD: usize = 2;

fn cluster() -> Run {
    cluster_with(3, |setup| (setup.shards, setup.memory, setup.slowdown) = (SHARDS, MEMORY, 0))
}

/// Writes 20 MB a second over all shards, and checks every node after each request.
fn bulk_load(run: &mut Run, length: Duration) {
    let end = run.cluster.now + length;
    let keys: Vec<_> = (0..SHARDS).map(|shard| run.unused_key(GroupId(shard))).collect();
    for (nth, key) in keys.iter().cycle().enumerate() {
        // A value that has not changed is not logged again.
        let steps = vec![set(key, None, Blob::new(&[nth as u8; VALUE_BYTES]))];
        run.cluster.request(0, Request::Write { steps: steps.into(), idempotency_key: None });
        run.pass(millis(5)).unwrap();
        for (index, machine) in run.cluster.machines.iter().enumerate() {
            let Some(process) = &machine.process else { continue };
            run.cluster.check_logs(index, process, 4 * VALUE_BYTES).unwrap();
        }
        if run.cluster.now >= end {
            break;
        }
    }
    let answers = run.cluster.history.calls.iter().filter_map(|call| call.answer());
    let committed = answers.filter(|answer| matches!(answer, Answer::Final(_))).count();
    assert!(committed as u128 > length.as_millis() / 10, "only {committed} writes committed");
}

#[test]
fn a_follower_whose_disk_hangs_holds_no_more_than_its_budget_and_then_catches_up() {
    for lane in [Lane::Log, Lane::Engine] {
        let mut run = cluster();
        let until = run.cluster.now + seconds(4);
        run.cluster.machines[LAGGARD].disk.slow_down(lane, seconds(10), until);
        bulk_load(&mut run, seconds(6));
        run.recover().unwrap();
    }
}

#[test]
fn copies_of_a_large_request_that_share_its_call_count_once_against_the_budget() {
    let mut run = cluster_with(3, |setup| {
        (setup.workers, setup.tuning.coordinator.max_request_bytes) = ([1, 1], 5 * VALUE_BYTES / 2)
    });
    let key = run.unused_key(GroupId(0));
    run.cut(seconds(5), |from, to| from != to);
    let id = IdempotencyKey { id: "order".into(), fingerprint: 1, memo: Default::default() };
    for _ in 0..3 {
        let steps = vec![set(&key, None, Blob::new(&[0; VALUE_BYTES]))];
        run.cluster
            .request(0, Request::Write { steps: steps.into(), idempotency_key: Some(id.clone()) });
    }
    for _ in 0..50 {
        run.pass(millis(1)).unwrap();
        run.cluster.check_budgets().unwrap();
    }
    assert_eq!(run.cluster.machines[0].process.as_ref().unwrap().calls.len(), 3);
}

#[test]
fn a_small_request_that_joins_excuses_no_large_copy_that_has_not() {
    let mut run = cluster_with(3, |setup| {
        (setup.workers, setup.tuning.coordinator.max_request_bytes) = ([2, 2], 5 * VALUE_BYTES / 2)
    });
    let key = run.unused_key(GroupId(0));
    run.cut(seconds(5), |from, to| from != to);
    let (large, small) = (VALUE_BYTES, 1);
    for (worker, id, length) in
        [(0, "a", large), (1, "a", large), (0, "b", large), (0, "c", small), (0, "c", small)]
    {
        let id = IdempotencyKey { id: id.into(), fingerprint: 1, memo: Default::default() };
        let steps = vec![set(&key, None, Blob::new(&vec![0; length]))];
        run.cluster.request_of(
            0,
            worker,
            Request::Write { steps: steps.into(), idempotency_key: Some(id) },
        );
    }
    run.pass(millis(20)).unwrap();
    // The workers now hold three large requests, and are judged as if they might hold two.
    run.cluster.setup.tuning.coordinator.max_request_bytes = VALUE_BYTES;
    assert!(
        (0..20).any(|_| run.pass(millis(1)).and_then(|()| run.cluster.check_budgets()).is_err())
    );
}

#[test]
fn a_follower_that_was_paused_catches_up_within_its_budget_and_its_leaders() {
    let mut run = cluster();
    let until = run.cluster.now + seconds(3);
    run.cluster.machines[LAGGARD].process.as_mut().unwrap().pause(until);
    bulk_load(&mut run, seconds(6));
    run.recover().unwrap();
}

#[test]
fn new_keys_do_not_stay_in_a_leaders_cache_for_as_long_as_their_history() {
    let (mut run, value) = (cluster(), Blob::new(&[7; VALUE_BYTES]));
    for _ in 0..600 {
        let steps = vec![set(&run.unused_key(GroupId(0)), None, value.clone())];
        run.cluster.request(0, Request::Write { steps: steps.into(), idempotency_key: None });
        run.pass(millis(3)).unwrap();
        let processes = run.cluster.machines.iter().filter_map(|it| it.process.as_ref());
        let threads = processes.flat_map(|process| &process.threads);
        let replicas = threads.flat_map(|thread| thread.worker.report().replicas);
        let cached = replicas.filter_map(|replica| Some(replica.shard?.cached_bytes)).max();
        assert!(cached <= Some(MEMORY), "a leader caches {cached:?} bytes");
    }
}
