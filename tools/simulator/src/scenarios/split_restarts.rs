//! Nodes restart, die or hang as a split begins.

use std::time::Duration;

use tallyport_model::{GroupId, Slot, placement::AdminRequest};

use super::{
    SHARDS, cluster,
    trusted_disks::{creep_until, reboot},
};
use crate::{
    disk::Lane,
    network::Kind,
    rng::{millis, seconds},
    run::Run,
};

const CHILD: GroupId = GroupId(SHARDS);

fn begin_split(run: &mut Run, at: Slot) {
    let splits = |run: &Run| run.cluster.map.as_ref().unwrap().planned_shards();
    let (before, planner) = (splits(run), run.cluster.leaders()[&GroupId::MAP].0);
    run.cluster.admin(planner, AdminRequest::Split(at));
    creep_until(run, seconds(5), |run| splits(run) > before);
    assert!(splits(run) > before, "the split does not begin");
}

/// Two nodes of the new shard begin their replicas before the map has recorded their runs. One of them is
/// on a machine that remembers a rollback. Returns the third node.
fn restart_two_as_the_split_begins(run: &mut Run) -> usize {
    run.pass(seconds(5)).unwrap();
    let (mut voters, planner) =
        (run.machines_of(GroupId(0)), run.cluster.leaders()[&GroupId::MAP].0);
    voters.sort_by_key(|&it| it == planner);
    let [healed, other, third] = voters[..] else { panic!("three voters") };
    let marks = run.cluster.machines[healed].disk.last_marks.values_mut();
    marks.for_each(|mark| mark.evidence.is_rolled_back = true);

    let saved =
        |run: &mut Run, it: usize| run.cluster.machines[it].disk.contents.node_record().cloned();
    let mut unsaved = Vec::from([healed, other].map(|it| (it, saved(run, it))));
    begin_split(run, Slot(2048));
    // Each is killed once it has saved the map that names the new shard.
    while !unsaved.is_empty() {
        run.pass(Duration::from_micros(10)).unwrap();
        unsaved.retain(|(machine, before)| {
            let has_saved = saved(run, *machine) != *before;
            if has_saved {
                run.cluster.crash(*machine);
            }
            !has_saved
        });
    }
    run.pass(millis(100)).unwrap();
    run.cluster.network.blocked = vec![(third, Kind::Replication)];
    run.start_all([healed, other]);
    third
}

#[test]
fn a_split_ends_although_two_nodes_restart_as_it_begins_and_the_third_loses_power() {
    let mut run = cluster(9);
    let third = restart_two_as_the_split_begins(&mut run);
    reboot(&mut run, third);
    run.cluster.network.blocked.clear();
    run.pass(seconds(20)).unwrap();
    assert_eq!(run.cluster.map.as_ref().unwrap().shards, SHARDS + 1);
    run.commit_on_every_shard().unwrap();
}

#[test]
fn the_new_shard_elects_a_leader_although_the_third_dies() {
    let mut run = cluster(9);
    let third = restart_two_as_the_split_begins(&mut run);
    run.cluster.crash(third);
    run.pass(seconds(10)).unwrap();
    assert!(run.cluster.leaders().contains_key(&CHILD));
}

#[test]
fn a_split_ends_although_a_disk_has_hung_unnoticed_as_it_begins() {
    let mut run = cluster(9);
    run.pass(seconds(5)).unwrap();
    let leaders = [GroupId(0), GroupId::MAP].map(|it| run.cluster.leaders()[&it].0);
    let sick = run.machines_of(GroupId(0)).into_iter().find(|it| !leaders.contains(it)).unwrap();
    let until = run.cluster.now + seconds(1000);
    for lane in [Lane::Log, Lane::Engine, Lane::Reads] {
        run.cluster.machines[sick].disk.slow_down(lane, seconds(1000), until);
    }
    begin_split(&mut run, Slot(2048));
    run.pass(seconds(30)).unwrap();
    assert_eq!(run.cluster.map.as_ref().unwrap().shards, SHARDS + 1);
    assert!(!run.machines_of(CHILD).contains(&sick));
}

/// An expected failure: journal/bugs/cluster/split-holds-up-splits.md says why.
#[test]
#[should_panic(expected = "the later split is held up")]
fn a_split_ends_although_an_earlier_one_has_lost_its_majority() {
    let mut run = cluster(9);
    run.pass(seconds(5)).unwrap();
    let (lost, planner) = (run.machines_of(GroupId(0)), run.cluster.leaders()[&GroupId::MAP].0);
    let is_apart = |&it: &u16| run.machines_of(GroupId(it)).iter().all(|it| !lost.contains(it));
    let sound = (1..SHARDS).find(is_apart).unwrap();
    begin_split(&mut run, Slot(2048));
    lost.into_iter().filter(|&it| it != planner).take(2).for_each(|it| run.cluster.crash(it));
    run.pass(seconds(5)).unwrap();
    begin_split(&mut run, Slot(4096 * sound + 2048));
    run.pass(seconds(60)).unwrap();
    assert!(run.cluster.map.as_ref().unwrap().shards > SHARDS, "the later split is held up");
}
