//! Moves that meet nodes whose maps are old.

use tallyport_model::{
    GroupId,
    disk::{DiskEvent, Membership},
};

use super::cluster_with;
use crate::{
    fault_kinds::Fault,
    network::Kind,
    rng::{millis, seconds},
    run::Run,
};

const NEWCOMER: usize = 3;

/// The shards that the machine's own map gives to the newcomer.
fn moving(run: &Run, machine: usize) -> Vec<GroupId> {
    let machines = &run.cluster.machines;
    let map = machines[machine].process.as_ref().and_then(|process| process.map.as_ref());
    let replicas = map.into_iter().flat_map(|map| map.replicas_on(machines[NEWCOMER].node));
    replicas.map(|(group, _)| group).filter(|&group| group != GroupId::MAP).collect()
}

/// Every deletion is checked as it happens, so this only has to provoke one.
#[test]
fn a_move_that_is_called_off_and_then_meets_a_leader_with_an_old_map_deletes_no_voter() {
    let mut run = cluster_with(3, |setup| setup.tuning.placement.dead_timeout = seconds(3));
    let planner = run.cluster.leaders()[&GroupId::MAP].0;
    let [stale, replaced] = [1, 2].map(|step| (planner + step) % 3);

    // The newcomer is given replicas, and dies before it can fill any.
    run.cluster.crash(replaced);
    run.cluster.network.blocked = vec![(NEWCOMER, Kind::Replication)];
    run.inject(Fault::Join, planner);
    run.pass(seconds(8)).unwrap();
    let moved = moving(&run, stale);
    assert!(!moved.is_empty());
    run.cluster.crash(NEWCOMER);

    // One node never hears that the moves are called off, and is deposed so that they can end.
    run.cluster.network.blocked = vec![(stale, Kind::Placement), (NEWCOMER, Kind::Placement)];
    run.cluster.start(replaced);
    run.pass(seconds(2)).unwrap();
    run.cluster.crash(stale);
    run.pass(seconds(20)).unwrap();
    assert_eq!(moving(&run, planner), []);

    // It then becomes their leader, and the newcomer returns.
    run.cluster.start(stale);
    run.pass(seconds(2)).unwrap();
    run.cluster.crash(planner);
    let leads = |run: &Run| {
        let leaders = run.cluster.leaders();
        moved.iter().any(|group| leaders.get(group).is_some_and(|(at, _)| *at == stale))
    };
    for _ in 0..10 {
        if !leads(&run) {
            run.cluster.crash(replaced);
            run.cluster.start(replaced);
            run.pass(millis(2500)).unwrap();
        }
    }
    assert!(leads(&run));
    run.cluster.start(NEWCOMER);
    run.pass(seconds(5)).unwrap();

    run.cluster.network.blocked.clear();
    run.cluster.start(planner);
    run.recover().unwrap();
    run.commit_on_every_shard().unwrap();
}

#[test]
fn a_damaged_node_that_a_majority_needs_is_not_the_source_of_a_copy() {
    let (mut run, damaged, unusable) = (cluster_with(3, |_| {}), 1, 2);
    run.cluster.crash(unusable);
    run.cluster.machines[unusable].disk.contents.unreadable = true;
    run.cluster.machines[damaged].disk.has_bad_blocks = true;
    for machine in [damaged, unusable] {
        run.cluster.machines[machine].disk_spoiled = true;
    }
    let damage = DiskEvent::Damaged { group: None, detail: "a bad checksum".into() };
    run.cluster.post_disk_event(damaged, damage);
    run.pass(seconds(1)).unwrap();
    run.cluster.start(unusable);
    // This is long enough for the planner to share out the leaders again.
    run.pass(seconds(30)).unwrap();
    run.commit_on_every_shard().unwrap();

    run.inject(Fault::Join, 0);
    run.leaving = Some(unusable);
    run.recover().unwrap();
    run.commit_on_every_shard().unwrap();
}

/// Each of two nodes is the only voter of a shard, and has a learner of a shard of the other.
fn crossed_sole_voters() -> Run {
    let mut run = cluster_with(1, |setup| {
        let placement = &mut setup.tuning.placement;
        (placement.repairs_per_node, placement.rebalance_delay) = (1, millis(500));
        placement.balances_during_repair = true;
    });
    run.inject(Fault::Join, 0);
    let leads_a_learner = |run: &Run, machine| {
        run.cluster.leaders().range(..GroupId::MAP).any(|(group, (at, leading))| {
            let is_deferred = run.cluster.map.as_ref().unwrap().groups[group].defers_promotion;
            let Membership { voters, outgoing, learners, .. } = &leading.membership;
            *at == machine
                && is_deferred
                && (voters.len(), outgoing.len(), learners.len()) == (1, 0, 1)
                && leading.caught_up.contains(&learners[0])
        })
    };
    let is_crossed = |run: &Run| leads_a_learner(run, 0) && leads_a_learner(run, 1);
    for _ in 0..1000 {
        if !is_crossed(&run) {
            run.pass(millis(20)).unwrap();
        }
    }
    assert!(is_crossed(&run));
    run
}

#[test]
fn two_nodes_recover_from_a_power_cut_while_each_has_a_learner_of_a_shard_of_the_other() {
    let mut run = crossed_sole_voters();
    // The planner is held still, and the learners fall behind, so that they too will wait.
    run.cluster.network.blocked =
        [Kind::Placement, Kind::Replication].iter().flat_map(|&it| [(0, it), (1, it)]).collect();
    run.commit_on_every_shard().unwrap();
    run.pass(seconds(1)).unwrap();
    run.cluster.network.blocked.clear();
    run.inject(Fault::Blackout, 0);
    run.recover().unwrap();
    run.commit_on_every_shard().unwrap();
}
