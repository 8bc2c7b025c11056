//! The loose keys of a batch whose anchor is silent, while their shard changes leaders.

use tallyport_model::{
    Blob, GroupId,
    request::{Answer, Request, Ties},
};

use super::cluster;
use crate::{
    fault_kinds::Fault,
    faults::single::{read, write},
    network::{Kind, Storm},
    rng::{millis, seconds},
    run::Run,
    steps::set,
};

const SHARD: GroupId = GroupId(1);

fn leader(run: &Run) -> Option<usize> {
    run.cluster.leaders().get(&SHARD).map(|(machine, _)| *machine)
}

/// A shard to be the anchor, and the machine that leads it. That is not the one that will take over
/// [`SHARD`], since no message is lost within a machine.
fn distant_anchor(run: &Run) -> (GroupId, usize) {
    let line = run.cluster.map.as_ref().unwrap().nodes_of(SHARD);
    let mut leaders = run.cluster.leaders().into_iter().map(|(shard, (at, _))| (shard, at));
    leaders.find(|&(_, at)| !line[..2].contains(&run.cluster.machines[at].node)).unwrap()
}

#[test]
fn a_loose_key_is_served_although_a_new_leader_is_due_to_hand_its_shard_back() {
    for request in [read, write] {
        let mut run = cluster(3);
        run.pass(seconds(20)).unwrap();
        let preferred = leader(&run).unwrap();
        let (anchor, client) = distant_anchor(&run);
        let [key, anchored] = [SHARD, anchor].map(|shard| run.unused_key(shard));
        // The shard that has most to log is the anchor.
        let long = "x".repeat(400);
        let steps = vec![set(&key, None, "x".into()), set(&anchored, None, long.as_str().into())];
        run.cluster.network.storm = Some(Storm::of_lost(&[Kind::Resolve, Kind::Status]));
        run.cluster
            .request(client, Request::MergedWrite { steps: steps.into(), ties: Ties::default() });
        run.pass(seconds(5)).unwrap();

        run.cluster.crash(preferred);
        run.cluster.report_exit(preferred);
        run.pass(millis(100)).unwrap();
        assert!(leader(&run).is_some());
        run.cluster.start(preferred);
        let answer = run.call(client, request(&[key])).unwrap();
        assert!(matches!(answer, Some(Answer::Final(_) | Answer::Snapshot { .. })), "{answer:?}");

        run.pass(millis(500)).unwrap();
        assert_eq!(leader(&run), Some(preferred));
    }
}

/// The shard has given up on the anchor of a batch. Returns the loose key, and a client's machine.
fn strand_a_batch(nodes: usize) -> (Run, Blob, usize) {
    let mut run = cluster(nodes);
    run.pass(seconds(20)).unwrap();
    let (anchor, client) = distant_anchor(&run);
    let [key, anchored] = [SHARD, anchor].map(|shard| run.unused_key(shard));
    let long = "x".repeat(400);
    let steps = vec![set(&key, None, "x".into()), set(&anchored, None, long.as_str().into())];
    run.cluster.network.storm = Some(Storm::of_lost(&[Kind::Resolve, Kind::Status]));
    let request = Request::MergedWrite { steps: steps.into(), ties: Ties::default() };
    run.cluster.request(client, request);
    run.pass(seconds(5)).unwrap();
    (run, key, client)
}

#[test]
fn a_planned_transfer_does_not_give_a_silent_anchor_all_of_its_time_again() {
    let (mut run, key, client) = strand_a_batch(3);
    let old = leader(&run).unwrap();
    run.inject(Fault::Drain, old);
    run.pass(millis(200)).unwrap();
    assert!(leader(&run).is_some_and(|it| it != old));
    let asked = run.cluster.now;
    let answer = run.call(client, write(&[key])).unwrap();
    assert!(matches!(answer, Some(Answer::Final(_))), "{answer:?}");
    assert!(run.cluster.now - asked < millis(500));
}

/// The shard's leader is new, and has just begun to time an anchor that will never answer.
fn inherit_a_batch(nodes: usize) -> (Run, usize) {
    let (mut run, ..) = strand_a_batch(nodes);
    let preferred = leader(&run).unwrap();
    run.cluster.crash(preferred);
    run.cluster.report_exit(preferred);
    run.pass(millis(100)).unwrap();
    run.cluster.start(preferred);
    run.pass(millis(400)).unwrap();
    let heir = leader(&run).unwrap();
    assert_ne!(heir, preferred);
    (run, heir)
}

#[test]
fn a_graceful_stop_does_not_wait_for_a_silent_anchor() {
    let (mut run, heir) = inherit_a_batch(3);
    run.inject(Fault::Drain, heir);
    run.pass(millis(500)).unwrap();
    assert!(leader(&run).is_some_and(|it| it != heir));
}

#[test]
fn a_decommission_ends_although_an_anchor_stays_silent_and_nobody_wants_its_keys() {
    let (mut run, heir) = inherit_a_batch(4);
    let node = run.cluster.machines[heir].node;
    run.inject(Fault::Decommission, heir);
    run.pass(seconds(3)).unwrap();
    assert!(leader(&run).is_some_and(|it| it != heir));
    let holds_some = |run: &Run| {
        let map = run.cluster.map.as_ref().unwrap();
        map.groups.values().any(|it| it.replica_on(node).is_some())
    };
    run.pass_until(seconds(30), |run| !holds_some(run)).unwrap();
    assert!(!holds_some(&run));
}

#[test]
fn a_split_that_parts_the_keys_of_a_batched_command_leaves_none_of_them_loose() {
    let mut run = cluster(3);
    for splits in 1..=3 {
        run.pass(seconds(20)).unwrap();
        run.split_under_batches().unwrap();
        assert_eq!(run.cluster.slots().shard_count(), super::SHARDS + splits);
    }
    run.conclude().unwrap();
}
