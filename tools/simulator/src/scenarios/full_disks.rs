//! A cluster whose disks are all full still takes deletes.

use tallyport_model::{
    GroupId,
    disk::DiskEvent,
    placement::StallCause,
    request::{Answer, IdempotencyKey, Outcome, Request},
    step::{Op, Output},
};

use super::{SHARDS, cluster};
use crate::{
    faults::single::{read, write},
    rng::seconds,
    steps::step,
};

#[test]
fn full_shards_refuse_new_data_and_delete_across_shards() {
    let mut run = cluster(3);
    let keys: Vec<_> = (0..SHARDS).map(|shard| run.unused_key(GroupId(shard))).collect();
    run.retry_until_final(write(&keys)).unwrap();
    (0..3)
        .for_each(|machine| run.cluster.post_disk_event(machine, DiskEvent::Space { full: true }));
    run.pass(seconds(2)).unwrap();
    let causes: Vec<_> = run.status().stalled.iter().map(|shard| shard.cause).collect();
    assert_eq!(causes, [StallCause::DiskFull; SHARDS as usize]);
    assert_eq!(run.call(0, write(&keys)).unwrap(), Some(Answer::DiskFull));

    let steps = keys.iter().map(|key| step(key, Op::Delete { field: None })).collect();
    let deleted = run.call(0, Request::Write { steps, idempotency_key: None }).unwrap();
    assert!(matches!(deleted, Some(Answer::Final(Outcome::Committed { .. }))), "{deleted:?}");
    let Some(Answer::Snapshot { outputs, .. }) = run.call(1, read(&keys)).unwrap() else {
        panic!()
    };
    assert!(outputs.to_vec().iter().all(|output| *output == Output::Nil));
}

#[test]
fn full_shards_take_a_receipt_only_for_a_transaction_that_deletes() {
    let mut run = cluster(3);
    let keys: Vec<_> = (0..SHARDS).map(|shard| run.unused_key(GroupId(shard))).collect();
    (0..3)
        .for_each(|machine| run.cluster.post_disk_event(machine, DiskEvent::Space { full: true }));
    run.pass(seconds(2)).unwrap();
    let with_id = |id: &str, op: Op| Request::Write {
        steps: keys.iter().map(|key| step(key, op.clone())).collect(),
        idempotency_key: Some(IdempotencyKey {
            id: id.into(),
            fingerprint: 1,
            memo: Default::default(),
        }),
    };
    // A coordinator learns that a shard is full from its first write, so one worker sends both.
    let mut call = |request| {
        let call = run.cluster.request_of(0, 0, request);
        run.await_answer(call).unwrap()
    };
    let deleted = call(with_id("delete", Op::Delete { field: None }));
    assert!(matches!(deleted, Some(Answer::Final(Outcome::Committed { .. }))), "{deleted:?}");
    let read = call(with_id("read", Op::Get { field: None }));
    assert_eq!(read, Some(Answer::DiskFull));
}
