//! A cluster of one node meets a fault as it begins to grow.

use tallyport_model::{GroupId, request::Answer};

use super::{SHARDS, cluster, cluster_with};
use crate::{
    fault_kinds::Fault,
    faults::single::write,
    network::Kind,
    rng::{SeededRng, Time, millis, seconds},
    run::Run,
};

/// See journal/bugs/simulator/operator-asks-newcomers.md.
#[test]
fn the_operator_finds_the_disk_that_waits_although_newcomers_have_no_map() {
    for draw in 0..8 {
        let mut run = cluster(1);
        let newcomers = [1, 2];
        run.cluster.network.blocked = newcomers.map(|it| (it, Kind::Placement)).into();
        newcomers.iter().for_each(|_| run.inject(Fault::Join, 0));
        run.pass(seconds(10)).unwrap();
        assert!(newcomers.iter().all(|&it| run.cluster.is_member(it)));
        run.inject(Fault::Blackout, 0);
        run.pass(seconds(15)).unwrap();
        assert!(run.cluster.leaders().is_empty(), "the only voter waits for its operator");

        run.rng = SeededRng::new(draw);
        run.trust_waiting_disks().unwrap();
        run.pass(seconds(2)).unwrap();
        assert_eq!(run.cluster.leaders().len(), usize::from(SHARDS) + 1, "with draw {draw}");
    }
}

/// The crash is tried at each millisecond from the moment at which the new node is given a shard.
#[test]
fn a_shard_serves_after_a_crash_of_the_node_that_its_only_replica_moves_to() {
    const HEIR: usize = 1;
    let shards = || (0..SHARDS).map(GroupId);
    for delay in (0..1000).map(millis) {
        let mut run = cluster_with(1, |setup| {
            let placement = &mut setup.tuning.placement;
            (placement.repairs_per_node, placement.rebalance_delay) = (1, millis(500));
            placement.balances_during_repair = true;
        });
        run.inject(Fault::Join, 0);
        let is_moving = |run: &Run| {
            let (map, heir) = (run.cluster.map.as_ref().unwrap(), run.cluster.machines[HEIR].node);
            shards().any(|shard| map.groups[&shard].target.iter().all(|it| it.node() == heir))
        };
        while !is_moving(&run) {
            run.pass(millis(1)).unwrap();
            assert!(run.cluster.now - Time::default() < seconds(60), "no shard is moved");
        }
        run.pass(delay).unwrap();
        run.cluster.crash(HEIR);
        run.pass(millis(200)).unwrap();
        run.cluster.start(HEIR);
        run.pass(seconds(20)).unwrap();
        for shard in shards() {
            let key = run.unused_key(shard);
            let answer = run.call(0, write(&[key])).unwrap();
            assert!(
                matches!(answer, Some(Answer::Final(_))),
                "{shard:?} is not served after a crash {delay:?} into the move: {answer:?}"
            );
        }
    }
}
