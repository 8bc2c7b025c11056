//! The splits that the planner makes by itself.

use tallyport_model::{Blob, GroupId, Slot, request::Request, step::Op};

use super::{SHARDS, cluster, cluster_with};
use crate::{
    fault_kinds::Fault,
    rng::{millis, seconds},
    steps::{answered, set},
};

#[test]
fn a_cluster_that_has_more_than_doubled_gets_a_shard_for_each_worker() {
    let mut run = cluster(1);
    for (nodes, shards) in [(2, SHARDS), (3, SHARDS), (4, 8)] {
        run.inject(Fault::Join, 0);
        run.pass(seconds(60)).unwrap();
        run.recover().unwrap();
        let status = run.status();
        assert_eq!((status.nodes.len(), status.shards.total), (nodes, shards.into()));
    }
    assert!(run.status().nodes.iter().all(|node| node.leaders == 2));
    run.conclude().unwrap();
}

#[test]
fn a_shard_that_is_too_large_is_halved_once() {
    let mut run = cluster_with(3, |setup| setup.tuning.placement.max_shard_bytes = 300_000);
    for _ in 0..40 {
        let steps = vec![set(&run.unused_key(GroupId(1)), None, Blob::new(&[b'x'; 10_000]))];
        run.retry_until_final(Request::Write { steps, idempotency_key: None }).unwrap();
    }
    run.pass(seconds(120)).unwrap();
    let slots = run.cluster.slots();
    assert_eq!(slots.shard_count(), SHARDS + 1);
    assert_eq!(slots.origin(GroupId(SHARDS)).unwrap().parent, GroupId(1));
    run.conclude().unwrap();
}

#[test]
fn a_busy_shard_is_divided_between_its_busy_keys() {
    let mut run = cluster(3);
    let names = (0..).map(|number| Blob::from(format!("busy:{number}").as_str()));
    let keys: Vec<_> = names.filter(|key| Slot::of(key) < Slot(200)).take(8).collect();
    for _ in 0..12_000 {
        for key in &keys {
            let steps = vec![answered(key, Op::Get { field: None })];
            run.cluster.request(0, Request::Read(steps));
        }
        run.pass(millis(1)).unwrap();
    }
    run.pass(seconds(5)).unwrap();
    let slots = run.cluster.slots();
    assert_eq!(slots.shard_count(), SHARDS + 1);
    let moved = keys.iter().filter(|key| slots.owner_of_key(key) == GroupId(SHARDS)).count();
    assert!((3..=5).contains(&moved), "{moved}");
}
