//! A write that is sent after its key's time has passed must not be deleted with that key.

use std::time::Duration;

use tallyport_model::{
    Blob, GroupId,
    request::Request,
    step::{Lifetime, Op, Step, WriteOp},
};

use super::{SHARDS, cluster_with};
use crate::{
    check,
    network::Kind,
    rng::{millis, millis_of, seconds, wall_time},
    run::Run,
    steps::{set, step},
};

fn write(steps: Vec<Step>) -> Request {
    Request::Write { steps, idempotency_key: None }
}

fn put(basket: &Blob, item: &str) -> Step {
    set(basket, Some(item.into()), "1".into())
}

/// Three nodes whose clocks are right, and on each shard a hash that has three seconds to live.
fn cluster_with_baskets() -> (Run, Vec<Blob>) {
    let mut run = cluster_with(3, |setup| setup.skew = Duration::ZERO);
    let baskets: Vec<_> = (0..SHARDS).map(|shard| run.unused_key(GroupId(shard))).collect();
    let lifetime = Lifetime::Until(millis_of(wall_time(run.cluster.now) + seconds(3)));
    for basket in &baskets {
        let edit = Box::new(WriteOp::Expire { lifetime, only: Default::default() });
        let steps = vec![put(basket, "apple"), step(basket, Op::WriteOp { field: None, edit })];
        run.retry_until_final(write(steps)).unwrap();
    }
    (run, baskets)
}

fn put_swords_and_judge(mut run: Run, baskets: &[Blob]) {
    for _ in 0..50 {
        for basket in baskets {
            run.cluster.request(0, write(vec![put(basket, "sword")]));
        }
        run.pass(millis(20)).unwrap();
    }
    run.cluster.network.blocked.clear();
    run.pass(seconds(10)).unwrap();
    for basket in baskets {
        run.retry_until_final(write(vec![put(basket, "shield")])).unwrap();
    }
    run.pass(seconds(5)).unwrap();
    check::check(&run.cluster.history).unwrap();
}

#[test]
fn no_write_is_lost_with_a_key_whose_time_passed_in_an_outage() {
    for length in (8000..8500).step_by(100) {
        let (mut run, baskets) = cluster_with_baskets();
        (1..3).for_each(|machine| run.cluster.crash(machine));
        run.pass(millis(length)).unwrap();
        (1..3).for_each(|machine| run.cluster.start(machine));
        put_swords_and_judge(run, &baskets);
    }
}

#[test]
fn no_write_is_lost_with_a_key_whose_time_passed_under_a_stuck_intent() {
    let (mut run, baskets) = cluster_with_baskets();
    for machine in 0..3 {
        run.cluster.network.blocked.extend([(machine, Kind::Resolve), (machine, Kind::Status)]);
    }
    run.retry_until_final(write(baskets.iter().map(|it| put(it, "pear")).collect())).unwrap();
    run.pass(seconds(6)).unwrap();
    put_swords_and_judge(run, &baskets);
}
