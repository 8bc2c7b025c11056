//! A write that is sent after its key's time has passed must not be deleted with that key.

use std::time::Duration;

use tallyport_model::{
    Blob, GroupId,
    request::{Answer, Request},
    step::{Lifetime, Op, Output, Step, WriteOp},
};

use super::{SHARDS, cluster_with};
use crate::{
    check,
    faults::single::{read, set_until},
    network::Kind,
    rng::{millis, millis_of, seconds, wall_time},
    run::Run,
    steps::{set, step},
};

fn write(steps: Vec<Step>) -> Request {
    Request::Write { steps: steps.into(), idempotency_key: None }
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

fn put_swords(run: &mut Run, baskets: &[Blob]) {
    for _ in 0..50 {
        for basket in baskets {
            run.cluster.request(0, write(vec![put(basket, "sword")]));
        }
        run.pass(millis(20)).unwrap();
    }
}

fn put_swords_and_judge(mut run: Run, baskets: &[Blob]) {
    put_swords(&mut run, baskets);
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

#[test]
fn no_write_is_lost_with_a_key_whose_time_passed_while_its_leader_was_suspended() {
    for phase in (0..5).map(|step| millis(step * 100)) {
        let (mut run, baskets) = cluster_with_baskets();
        // No other node can take over.
        run.cluster.crash(2);
        run.pass(millis(2200) + phase).unwrap();
        let process = run.cluster.machines[0].process.as_mut().unwrap();
        process.suspend(run.cluster.now, seconds(6));
        process.stop_wall(seconds(6));
        run.pass(millis(5999)).unwrap();
        put_swords(&mut run, &baskets);
        run.cluster.start(2);
        put_swords_and_judge(run, &baskets);
    }
}

/// Which of the keys a read through this machine finds.
fn look(run: &mut Run, machine: usize, keys: &[Blob]) -> Vec<bool> {
    match run.call(machine, read(keys)).unwrap() {
        Some(Answer::Snapshot { outputs, .. }) => {
            outputs.to_vec().iter().map(|it| *it != Output::Nil).collect()
        }
        other => panic!("{other:?}"),
    }
}

/// Each key's expiry is a commit of its own, so a read may come between two of them.
#[test]
fn keys_that_share_a_time_part_only_for_reads_that_overlap_it() {
    for shards in [[0, 0], [0, 1], [1, 2]] {
        let mut run = cluster_with(3, |setup| setup.skew = Duration::ZERO);
        for round in 0..100 {
            let keys = shards.map(|shard| run.unused_key(GroupId(shard)));
            let now = |run: &Run| millis_of(wall_time(run.cluster.now));
            let expires = now(&run) + 40;
            let steps = keys.iter().flat_map(|key| set_until(key, expires)).collect();
            run.retry_until_final(write(steps)).unwrap();
            loop {
                let began = now(&run);
                let found = look(&mut run, round % 3, &keys);
                assert!(found == [false; 2] || began <= expires);
                assert!(found == [true; 2] || now(&run) > expires);
                if found == [false; 2] {
                    break;
                }
            }
        }
        run.pass(seconds(5)).unwrap();
        check::check(&run.cluster.history).unwrap();
    }
}

/// A reading of another clock is allowed a tenth of its age and 10 ms, so up to 60 ms either way.
#[test]
fn skew_lengthens_a_short_lifetime_by_no_more_than_two_readings_can_differ() {
    for errors in [[0, 150, 300], [0, 0, 300], [0, 300, 300], [0, 50, 300], [0, 250, 300]] {
        let mut run = cluster_with(3, |setup| setup.skew = Duration::ZERO);
        (run.cluster.setup.skew, run.cluster.history.skew) = (millis(300), millis(300));
        for (machine, error) in run.cluster.machines.iter_mut().zip(errors) {
            machine.process.as_mut().unwrap().wall_error = millis(error);
        }
        run.pass(seconds(3)).unwrap();
        for round in 0..120 {
            let key = [run.unused_key(GroupId(round as u16 % SHARDS))];
            let (began, process) = (run.cluster.now, &run.cluster.machines[round % 3].process);
            let process = process.as_ref().unwrap();
            let dated = process.threads[0].worker.agreed_wall(process.clock.read(began)).latest;
            let steps = set_until(&key[0], millis_of(dated) + 30).into();
            run.call(round % 3, write(steps)).unwrap();
            while let (asked, [true]) = (run.cluster.now, &look(&mut run, 0, &key)[..]) {
                assert!(asked - began <= millis(30 + 120), "it has lived on, with {errors:?}");
            }
        }
    }
}
