//! What a node that `tallyport trust-disk` has fenced is told when it returns.

use tallyport_model::{
    GroupId,
    placement::Role,
    request::{Answer, Outcome},
};

use super::{
    cluster,
    trusted_disks::{creep_until, reboot},
};
use crate::{fault_kinds::Fault, faults::single::write, network::Kind, rng::seconds, run::Run};

/// Stops machine 0, reboots machine 1, and trusts its disk.
pub(super) fn trust_beside_a_dead_node(run: &mut Run) {
    (0..2).for_each(|machine| run.cluster.crash(machine));
    run.cluster.machines[1].disk.last_marks.clear();
    run.cluster.start(1);
    run.pass(seconds(3)).unwrap();
    assert!(run.trust_disk(1).unwrap());
}

#[test]
fn a_newcomer_that_is_fenced_before_it_has_a_map_joins_as_a_new_node() {
    let mut run = cluster(3);
    run.pass(seconds(5)).unwrap();
    run.cut(seconds(2), |_, to| to == 3);
    run.inject(Fault::Join, 0);
    run.pass(seconds(1)).unwrap();
    let newcomer = &run.cluster.machines[3];
    let node = newcomer.node;
    assert!(newcomer.process.as_ref().unwrap().map.is_none());
    run.cluster.crash(3);

    trust_beside_a_dead_node(&mut run);
    assert_eq!(run.cluster.map.as_ref().unwrap().members[&node].role, Role::Fenced);
    [0, 3].into_iter().for_each(|machine| run.cluster.start(machine));
    run.recover().unwrap();
    assert_ne!(run.cluster.machines[3].node, node);
}

#[test]
fn a_newcomer_whose_admission_a_recovery_has_lost_joins_again() {
    let mut run = cluster(1);
    // The newcomer stops before it is given a replica, so the founder has yet to save a map with it.
    run.inject(Fault::Join, 0);
    let has_map = |run: &Run| run.cluster.machines[1].process.as_ref().unwrap().map.is_some();
    creep_until(&mut run, seconds(5), has_map);
    assert!(has_map(&run));
    let newcomer = run.cluster.machines[1].node;
    run.cluster.crash(1);
    reboot(&mut run, 0);
    run.pass(seconds(3)).unwrap();
    assert!(run.trust_disk(0).unwrap());
    assert!(!run.cluster.map.as_ref().unwrap().members.contains_key(&newcomer));

    run.cluster.start(1);
    run.recover().unwrap();
    assert_eq!(run.cluster.map.as_ref().unwrap().members[&newcomer].role, Role::Active);
    run.commit_on_every_shard().unwrap();
}

#[test]
fn a_fenced_node_commits_nothing_through_a_relay() {
    let mut run = cluster(3);
    run.pass(seconds(5)).unwrap();
    trust_beside_a_dead_node(&mut run);
    run.pass(seconds(5)).unwrap();
    let leader = run.cluster.leaders()[&GroupId(0)].0;
    run.cluster.network.cuts.extend([(0, leader), (leader, 0)]);
    // Otherwise it would learn that it is fenced, and stop.
    run.cluster.network.blocked.push((0, Kind::Placement));
    run.cluster.start(0);
    run.pass(seconds(3)).unwrap();
    let (before, key) = (run.relayed(), run.unused_key(GroupId(0)));
    let answer = run.call(0, write(&[key])).unwrap();
    assert!(!matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
    assert!(run.relayed() > before, "nothing was relayed");
}
