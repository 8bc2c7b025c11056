//! A planned change of leader whose time for warming the cache runs out.

use std::{collections::BTreeMap, slice, time::Duration};

use tallyport_model::{Blob, GroupId, Slot};

use super::{SHARDS, cluster_with};
use crate::{
    disk::Lane,
    faults::single::{read, write},
    rng::{millis, seconds},
};

/// How far the bound on reads runs ahead. It is longer than usual, so that a wait for it stands out.
const BOUND_LEAD: Duration = seconds(8);

/// How long a shard does not serve as its lead goes back to a node that has returned, with no time to warm up.
/// Its leader always has more to write, to logs that take so long to sync, with at most so many entries in flight.
fn pause_at_a_transfer(sync: Duration, in_flight: usize) -> Duration {
    let mut run = cluster_with(3, |setup| {
        setup.skew = Duration::ZERO;
        let (shard, replication) = (&mut setup.tuning.shard, &mut setup.tuning.replication);
        (shard.max_read_ts_lead, shard.max_succession_wait) = (BOUND_LEAD, BOUND_LEAD);
        (replication.warm_up, replication.proposals_in_flight) = (Duration::ZERO, in_flight);
    });
    run.cluster.machines.iter_mut().for_each(|machine| machine.disk.make_healthy());
    run.pass(seconds(20)).unwrap();
    let returned = run.cluster.leaders()[&GroupId(0)].0;
    run.cluster.crash(returned);
    run.pass(seconds(15)).unwrap();
    run.cluster.start(returned);

    let keys = Vec::from_iter((0..SHARDS).map(|shard| run.unused_key(GroupId(shard))));
    let limit = run.cluster.now + seconds(60);
    let mut last_led = BTreeMap::new();
    let key = loop {
        assert!(run.cluster.now < limit, "no lead goes back");
        let (leaders, until) = (run.cluster.leaders(), run.cluster.now + 2 * sync);
        let leader = |key: &Blob| leaders.get(&Slot::of(key).shard(SHARDS)).map(|it| it.0);
        if let Some(key) = keys.iter().find(|key| leader(key) == Some(returned)) {
            break key;
        }
        run.cluster.machines.iter_mut().for_each(|it| it.disk.slow_down(Lane::Log, sync, until));
        for (key, machine) in keys.iter().filter_map(|key| Some((key, leader(key)?))) {
            last_led.insert(key, run.cluster.now);
            let other = run.unused_key(Slot::of(key).shard(SHARDS));
            run.cluster.request(machine, write(&[other]));
            run.cluster.request(machine, read(slice::from_ref(key)));
        }
        run.pass(millis(20)).unwrap();
    };
    run.retry_until_final(read(slice::from_ref(key))).unwrap();
    run.cluster.now - last_led[key]
}

/// An expected failure: journal/bugs/cluster/transfer-keeps-its-bound.md says why.
#[test]
#[should_panic(expected = "the successor waits for the bound")]
fn a_leader_that_cannot_log_at_once_still_lowers_its_bound_before_a_transfer() {
    for sync in [130, 160, 200].map(millis) {
        assert!(pause_at_a_transfer(sync, 64) < BOUND_LEAD / 4);
        let pause = pause_at_a_transfer(sync, 1);
        assert!(pause < BOUND_LEAD / 4, "the successor waits for the bound, for {pause:?}");
    }
}
