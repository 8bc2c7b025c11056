//! A recovery goes on from a replica that stopped with an open intent, long after its anchor committed.

use tallyport_model::{Blob, GroupId, request::Request, version::Version};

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
    recover_after_trim(Version::NEWEST, |_| GroupId(0));
}

/// An expected failure: journal/bugs/recovery/trimmed-commit.md says why.
#[test]
#[should_panic(expected = "the commit went with the log")]
fn a_trimmed_commit_is_completed_before_the_upgrade_is_finalized() {
    recover_after_trim(Version::FIRST, |_| GroupId(0));
}

#[test]
fn a_trimmed_commit_is_completed_under_the_first_leader_of_a_new_shard() {
    recover_after_trim(Version::NEWEST, split);
}

#[test]
fn a_trimmed_commit_is_completed_under_a_later_leader_of_a_new_shard() {
    recover_after_trim(Version::NEWEST, |run| {
        let child = split(run);
        let first_leader = run.cluster.leaders()[&child].0;
        reboot(run, first_leader);
        run.pass(seconds(20)).unwrap();
        child
    });
}

fn split(run: &mut Run) -> GroupId {
    begin_split(run);
    wait_until(run, "the child serves", |run| has_split(run, CHILD));
    run.pass(seconds(1)).unwrap();
    CHILD
}

fn recover_after_trim(version: Version, make_participant: fn(&mut Run) -> GroupId) {
    let mut run = cluster_with(3, |setup| {
        (setup.version, setup.tuning.coordinator.max_outcome_bytes) = (version, 0);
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
    let call = run.cluster.request_of(survivor, 0, Request::Write { steps, idempotency_key: None });
    run.await_answer(call).unwrap();
    run.cluster.network.isolated_replicas.push((survivor, participant));
    run.cluster.network.blocked.clear();
    for _ in 0..1000 {
        run.retry_until_final(write(std::slice::from_ref(&anchored))).unwrap();
        run.pass(millis(30)).unwrap();
    }

    let lost = [1, 2].map(|it| (survivor + it) % 3);
    lose(&mut run, &lost);
    run.cluster.network.isolated_replicas.clear();
    let mut command = Command::new(&mut run, survivor, &lost);
    command.list(&mut run);
    command.finish(&mut run);
    assert!(is_present(&mut run, &key), "the commit went with the log");
}
