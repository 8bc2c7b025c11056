//! A recovery goes on from a replica that stopped with an open intent, long after its anchor committed.

use tallyport_model::{Blob, GroupId, quorum_recovery::PartState, request::Request};

use super::{
    SHARDS, cluster_with,
    recoveries::{Command, is_present, lose},
    split_survivors::{CHILD, begin_split, has_split, key_for_child, wait_until},
    trusted_disks::reboot,
};
use crate::{
    faults::single::write,
    network::Kind,
    rng::{millis, seconds},
    run::Run,
    steps::set,
};

#[test]
fn a_survivors_intent_is_completed_although_the_anchors_log_is_trimmed() {
    recover_after_trim(|_| GroupId(0));
}

#[test]
fn a_trimmed_commit_is_completed_under_the_first_leader_of_a_new_shard() {
    recover_after_trim(split);
}

#[test]
fn a_trimmed_commit_is_completed_under_a_later_leader_of_a_new_shard() {
    recover_after_trim(|run| {
        let child = split(run);
        let first_leader = run.cluster.leaders()[&child].0;
        reboot(run, first_leader);
        run.pass(seconds(20)).unwrap();
        child
    });
}

/// The anchor keeps the commit for the replica that stops, and not for the one that is put back later.
#[test]
fn a_commit_that_is_kept_for_one_participant_completes_the_intent_of_another() {
    let mut run = cluster_with(3, |setup| setup.tuning.coordinator.max_outcome_bytes = 0);
    run.pass(seconds(20)).unwrap();
    let leaders = run.cluster.leaders();
    let shards = || (0..SHARDS).map(GroupId);
    let followed_by = |machine| Vec::from_iter(shards().filter(|it| leaders[it].0 != machine));
    let anchor = shards().find(|it| followed_by(leaders[it].0).len() >= 2).unwrap();
    let survivor = leaders[&anchor].0;
    let lost = [1, 2].map(|it| (survivor + it) % 3);
    let [stopped, put_back, ..] = followed_by(survivor)[..] else { unreachable!() };
    let [anchored, keys @ ..] = [anchor, stopped, put_back].map(|shard| run.unused_key(shard));
    let mut steps = vec![set(&anchored, None, Blob::new(&[b'x'; 200]))];
    steps.extend(keys.iter().map(|key| set(key, None, "x".into())));
    run.cluster.network.blocked.extend(lost.map(|machine| (machine, Kind::Resolve)));
    let call = run.cluster.request_of(
        survivor,
        0,
        Request::Write { steps: steps.into(), idempotency_key: None },
    );
    run.await_answer(call).unwrap();
    run.pass(millis(50)).unwrap();
    let copy = run.cluster.machines[survivor].disk.contents.clone();
    run.cluster.network.isolated_replicas.push((survivor, stopped));
    run.cluster.network.blocked.clear();
    trim_log(&mut run, &anchored);

    lose(&mut run, &[lost[0], lost[1], survivor]);
    run.cluster.machines[survivor].disk.contents.put_back(put_back, &copy);
    run.cluster.network.isolated_replicas.clear();
    run.cluster.start(survivor);
    run.pass(seconds(4)).unwrap();
    let mut command = Command::new(&mut run, survivor, &lost);
    let parts = command.list(&mut run).transactions.remove(0).parts;
    command.finish(&mut run);
    assert_eq!(Vec::from_iter(parts.iter().map(|it| it.state)), [PartState::Pending; 2]);
    assert_eq!(keys.map(|key| is_present(&mut run, &key)), [true; 2], "a listed part is lost");
}

fn trim_log(run: &mut Run, key: &Blob) {
    for _ in 0..1000 {
        run.retry_until_final(write(std::slice::from_ref(key))).unwrap();
        run.pass(millis(30)).unwrap();
    }
}

fn split(run: &mut Run) -> GroupId {
    begin_split(run);
    wait_until(run, "the child serves", |run| has_split(run, CHILD));
    run.pass(seconds(1)).unwrap();
    CHILD
}

fn recover_after_trim(make_participant: fn(&mut Run) -> GroupId) {
    let mut run = cluster_with(3, |setup| {
        setup.tuning.coordinator.max_outcome_bytes = 0;
    });
    run.pass(seconds(20)).unwrap();
    let key = key_for_child(&mut run);
    let participant = make_participant(&mut run);
    let leaders = run.cluster.leaders();
    let is_elsewhere = |it: &GroupId| leaders[it].0 != leaders[&participant].0;
    let anchor = (1..SHARDS).map(GroupId).find(is_elsewhere).unwrap();
    let survivor = leaders[&anchor].0;
    let anchored = run.unused_key(anchor);
    let steps = vec![set(&anchored, None, Blob::new(&[b'x'; 200])), set(&key, None, "x".into())];
    run.cluster.network.blocked.push((leaders[&participant].0, Kind::Resolve));
    let call = run.cluster.request_of(
        survivor,
        0,
        Request::Write { steps: steps.into(), idempotency_key: None },
    );
    run.await_answer(call).unwrap();
    run.cluster.network.isolated_replicas.push((survivor, participant));
    run.cluster.network.blocked.clear();
    trim_log(&mut run, &anchored);

    let lost = [1, 2].map(|it| (survivor + it) % 3);
    lose(&mut run, &lost);
    run.cluster.network.isolated_replicas.clear();
    let mut command = Command::new(&mut run, survivor, &lost);
    command.list(&mut run);
    command.finish(&mut run);
    assert!(is_present(&mut run, &key), "the commit went with the log");
}
