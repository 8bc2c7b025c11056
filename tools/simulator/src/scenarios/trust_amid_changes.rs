//! A disk is lost while a group changes its voters, before or just after `tallyport trust-disk`.

use tallyport_model::{
    GroupId,
    disk::Membership,
    placement::{AdminAnswer, AdminRequest},
};

use super::{
    SHARDS, cluster,
    trusted_disks::{creep_until, is_committed, reboot},
};
use crate::{
    faults::{disk_copies::trust_request, single::write},
    network::Kind,
    rng::{millis, seconds},
    run::Run,
    setup::client_address,
};

const SHARD: GroupId = GroupId(0);

/// Lets time pass until the group has a leader whose voters pass the test, and returns that one's machine.
fn await_voters(run: &mut Run, group: GroupId, test: impl Fn(&Membership) -> bool) -> usize {
    let leader = |run: &Run| {
        let (machine, status) = run.cluster.leaders().remove(&group)?;
        test(&status.membership).then_some(machine)
    };
    creep_until(run, seconds(20), |run| leader(run).is_some());
    leader(run).expect("the group gets those voters")
}

fn cut_power(run: &mut Run, lost: &[usize]) {
    run.cluster.running().into_iter().for_each(|machine| run.cluster.crash(machine));
    let mut others = run.cluster.in_service();
    others.retain(|machine| !lost.contains(machine));
    others.into_iter().for_each(|machine| reboot(run, machine));
    run.pass(seconds(5)).unwrap();
}

fn trust_every_disk(run: &mut Run) {
    for machine in run.cluster.running() {
        run.ask(machine, trust_request()).unwrap();
    }
}

/// Whether the shard map gets a leader again, if the founder of its new group is lost as soon as that
/// has so many voters.
fn does_map_outlive_its_founder(voters: usize) -> bool {
    let mut run = cluster(9);
    run.pass(seconds(30)).unwrap();
    let old = run.machines_of(GroupId::MAP);
    let shards = Vec::from_iter((0..SHARDS).map(|shard| run.machines_of(GroupId(shard))));
    let is_apart = |&other: &usize| {
        !shards.iter().any(|machines| machines.contains(&old[0]) && machines.contains(&other))
    };
    let lost = [old[0], old[1..].iter().copied().find(is_apart).unwrap()];
    cut_power(&mut run, &lost);
    assert!(!run.cluster.leaders().contains_key(&GroupId::MAP));

    trust_every_disk(&mut run);
    await_voters(&mut run, GroupId::MAP, |it| it.voters.len() >= voters && it.outgoing.is_empty());
    let rebuild = run.cluster.map.as_ref().unwrap().groups[&GroupId::MAP].rebuild.clone();
    run.cluster.crash(run.cluster.home(rebuild.unwrap().source.node()));
    run.pass(seconds(30)).unwrap();
    run.cluster.leaders().contains_key(&GroupId::MAP)
}

/// An expected failure: journal/bugs/recovery/founder-of-map-is-lost.md says why.
#[test]
#[should_panic(expected = "the shard map has no majority")]
fn the_new_group_for_the_map_outlives_its_founder_from_the_start() {
    assert!(does_map_outlive_its_founder(3));
    assert!(does_map_outlive_its_founder(1), "the shard map has no majority");
}

/// A follower of the shard is replaced, and a power cut then costs the leader's disk. Returns what
/// `trust-disk` still awaits once every other disk has been trusted, unless the shard serves.
fn trust_after_a_change(does_only_the_demoted_voter_hear: bool) -> Option<String> {
    let mut run = cluster(4);
    run.pass(seconds(30)).unwrap();
    let first_leader = run.cluster.leaders()[&SHARD].0;
    let demoted = run.machines_of(SHARD).into_iter().find(|&it| it != first_leader).unwrap();
    let decommission = AdminRequest::Decommission { node: client_address(demoted) };
    run.cluster.admin(first_leader, decommission);
    run.leaving = Some(demoted);
    let leader = await_voters(&mut run, SHARD, |it| !it.outgoing.is_empty());
    let others = (0..4).filter(|it| ![leader, demoted].contains(it));
    let end = |run: &Run, it: usize| run.cluster.machines[it].disk.contents.last_index(SHARD);
    let joint = (0..4).map(|machine| end(&run, machine)).max().unwrap();
    // The entry that ends the change is stored, and the news of its commit has yet to be sent.
    creep_until(&mut run, seconds(1), |run| others.clone().any(|it| end(run, it) > joint));
    if does_only_the_demoted_voter_hear {
        run.cluster.network.blocked = others.clone().map(|it| (it, Kind::Replication)).collect();
    }
    // A later entry makes the demoted voter store the index of the commit.
    run.pass(millis(50)).unwrap();
    let key = run.unused_key(SHARD);
    run.cluster.request(leader, write(std::slice::from_ref(&key)));
    run.pass(seconds(1)).unwrap();
    cut_power(&mut run, &[leader]);
    run.cluster.network.blocked.clear();
    let is_ahead = others.clone().all(|other| end(&run, demoted) > end(&run, other));
    assert_eq!(is_ahead, does_only_the_demoted_voter_hear);

    trust_every_disk(&mut run);
    run.pass(seconds(30)).unwrap();
    let asked = others.min().unwrap();
    if is_committed(&mut run, asked, &key) {
        return None;
    }
    for _ in 0..600 {
        match run.ask(asked, trust_request()).unwrap() {
            Some(AdminAnswer::Waiting(_)) => run.pass(millis(100)).unwrap(),
            Some(AdminAnswer::DiskTrusted { awaits: Some(awaits), .. }) => return Some(awaits),
            answer => panic!("{answer:?}"),
        }
    }
    panic!("the command does not end");
}

#[test]
fn a_wait_can_be_ended_although_only_a_demoted_voter_has_the_end_of_the_log() {
    assert!(trust_after_a_change(false).is_none());
    assert_eq!(trust_after_a_change(true), None);
}
