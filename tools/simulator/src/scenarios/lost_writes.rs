//! Two replicas of a shard commit without the third, and reboot on snapshots from before that.

use std::time::Duration;

use tallyport_model::{
    Blob, GroupId,
    placement::{AdminAnswer, AdminRequest},
    request::{Answer, Outcome},
};

use super::{cluster, cluster_with};
use crate::{
    disk::Contents,
    faults::single::{read, write},
    rng::{millis, seconds},
    run::Run,
};

const SHARD: GroupId = GroupId(0);
/// A node may take this long to save a map that gives it no work.
const MAP_SAVED: Duration = Duration::from_secs(10);

struct Story {
    run: Run,
    pair: [usize; 2],
    third: usize,
    key: Blob,
}

impl Story {
    fn among(nodes: usize) -> Story {
        Story::in_run(cluster(nodes))
    }

    fn in_run(run: Run) -> Story {
        Story::of_shard(run, SHARD)
    }

    fn of_shard(mut run: Run, shard: GroupId) -> Story {
        let [first, second, third] = run.machines_of(shard)[..] else { panic!("three voters") };
        let key = run.unused_key(shard);
        Story { run, pair: [first, second], third, key }
    }

    fn stop_third(&mut self) {
        // A commit is answered before the third need have stored the others' counts of that write.
        self.run.pass(millis(500)).unwrap();
        self.run.cluster.crash(self.third);
        self.run.pass(seconds(3)).unwrap();
    }

    fn commit_through(&mut self, machine: usize) {
        let answer = self.run.call(machine, write(std::slice::from_ref(&self.key))).unwrap();
        assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
    }

    /// Cuts the pair's power, and gives them these disks. Returns the disks as they were.
    fn replace_disks(&mut self, disks: &[Contents]) -> Vec<Contents> {
        self.pair.into_iter().for_each(|machine| self.run.cluster.crash(machine));
        let former = self.run.disks();
        for index in self.pair {
            let machine = &mut self.run.cluster.machines[index];
            (machine.disk.contents, machine.disk_spoiled) = (disks[index].clone(), true);
            machine.disk.last_marks.clear();
        }
        self.run.pass(millis(500)).unwrap();
        former
    }

    fn switch_off(&mut self, machine: usize) {
        self.run.cluster.crash(machine);
        self.run.cluster.machines[machine].disk.last_marks.clear();
    }

    fn check_unread(&mut self) {
        let answer = self.run.call(self.third, read(std::slice::from_ref(&self.key)));
        let is_refused = matches!(answer, Ok(None | Some(Answer::Unavailable)));
        assert!(is_refused, "the old disks serve: {answer:?}");
    }

    /// Starts the shard's nodes twice, since a restart must not make them forget.
    fn check_refused(&mut self) {
        let Story { pair, third, .. } = *self;
        for _ in 0..2 {
            pair.into_iter().chain([third]).for_each(|machine| self.run.cluster.crash(machine));
            self.run.start_all(pair);
            self.run.start_all([third]);
            self.check_unread();
            let answer = self.run.ask(third, AdminRequest::Status).unwrap();
            let Some(AdminAnswer::Status(status)) = answer else { panic!("{answer:?}") };
            assert!(status.verdict.contains("KNOWN TO BE OLD"), "{}", status.verdict);
        }
    }
}

#[test]
fn a_third_replica_that_has_heard_of_lost_writes_stops_the_pair_until_its_disks_are_back() {
    let mut story = Story::among(3);
    let snapshots = story.run.disks();
    story.commit_through(story.third);
    story.stop_third();
    story.commit_through(story.pair[0]);
    let right = story.replace_disks(&snapshots);
    story.check_refused();

    story.replace_disks(&right);
    story.run.start_all(story.pair);
    story.run.commit_on_every_shard().unwrap();
}

/// The pair is on old disks, and the third has heard only of the first one's loss.
fn with_one_loss_heard() -> Story {
    let mut story = Story::among(3);
    let early = story.run.disks().swap_remove(story.pair[0]);
    story.commit_through(story.third);
    story.stop_third();
    let mut snapshots = story.run.disks();
    snapshots[story.pair[0]] = early;
    story.commit_through(story.pair[0]);
    story.replace_disks(&snapshots);
    story
}

#[test]
fn it_is_enough_that_it_has_heard_of_one_disks_loss() {
    with_one_loss_heard().check_refused();
}

#[test]
fn that_holds_whichever_of_the_pair_repeats_its_question_first() {
    for stagger in (0..1000).step_by(125) {
        let mut story = with_one_loss_heard();
        story.run.cluster.start(story.pair[1]);
        story.run.pass(millis(stagger)).unwrap();
        story.run.start_all([story.pair[0]]);
        story.run.start_all([story.third]);
        story.check_unread();
    }
}

/// An expected failure: journal/bugs/old-disks/own-disks-called-old.md says why.
#[test]
#[should_panic(expected = "the right disks wait")]
fn among_four_nodes_the_pair_serves_once_its_disks_are_back() {
    let mut story = Story::among(4);
    let snapshots = story.run.disks();
    story.commit_through(story.third);
    story.stop_third();
    story.commit_through(story.pair[0]);
    let right = story.replace_disks(&snapshots);
    story.check_refused();

    story.replace_disks(&right);
    story.run.start_all(story.pair);
    story.run.pass(seconds(30)).unwrap();
    let answer = story.run.call(story.third, read(std::slice::from_ref(&story.key))).unwrap();
    assert!(matches!(answer, Some(Answer::Snapshot { .. })), "the right disks wait: {answer:?}");
}

#[test]
fn a_third_that_has_rebooted_stops_the_pair_though_its_own_check_has_ended() {
    let mut story = Story::among(3);
    let snapshots = story.run.disks();
    story.commit_through(story.third);
    story.run.pass(seconds(1)).unwrap();
    story.switch_off(story.third);
    story.run.pass(seconds(3)).unwrap();
    story.commit_through(story.pair[0]);
    story.switch_off(story.pair[0]);
    story.run.start_all([story.third]);
    story.replace_disks(&snapshots);
    story.run.start_all(story.pair);
    story.check_unread();
}

#[test]
fn a_loss_that_was_made_up_for_is_not_held_against_a_disk_that_restarts_while_it_waits() {
    let mut story = Story::among(3);
    let [healed, other] = story.pair;
    let early = story.run.disks().swap_remove(healed);
    story.commit_through(healed);
    story.run.pass(seconds(1)).unwrap();
    (0..3).for_each(|machine| story.switch_off(machine));
    let mut disks = story.run.disks();
    disks[healed] = early;
    story.replace_disks(&disks);
    story.run.start_all(0..3);
    story.run.commit_on_every_shard().unwrap();

    story.switch_off(other);
    for _ in 0..2 {
        story.switch_off(healed);
        story.run.start_all([healed]);
    }
    story.run.start_all([other]);
    story.commit_through(healed);
}

#[test]
fn so_does_a_node_outside_the_shard_though_the_planner_has_heard_of_nothing() {
    for nodes in [4, 5, 9] {
        let mut story = Story::among(nodes);
        story.stop_third();
        let outsider = story.run.cluster.running().into_iter().find(|it| !story.pair.contains(it));
        let snapshots = story.run.disks();
        story.commit_through(outsider.unwrap());
        story.replace_disks(&snapshots);
        story.check_refused();
    }
}

#[test]
fn that_node_remembers_after_a_power_cut_though_its_own_replicas_were_idle() {
    let mut story = Story::among(4);
    let outsider = (0..4).find(|it| !story.run.machines_of(SHARD).contains(it)).unwrap();
    let groups = (0..super::SHARDS).map(GroupId).chain([GroupId::MAP]);
    story.run.cluster.network.isolated_replicas = groups.map(|it| (outsider, it)).collect();
    story.stop_third();
    let snapshots = story.run.disks();
    story.commit_through(outsider);
    story.run.pass(millis(1500)).unwrap();
    (0..4).for_each(|machine| story.switch_off(machine));
    story.run.cluster.network.isolated_replicas.clear();
    story.replace_disks(&snapshots);
    story.run.start_all(0..4);
    story.check_unread();
}

/// The only node that has heard of the lost write holds no replica, and loses power too.
fn cut_power_of_bare_relay(membership: Duration, its_delay: Duration) {
    let mut story = Story::in_run(cluster_with(3, |it| it.shards = 1));
    let relay = 3;
    story.run.cluster.machines[relay].in_service = true;
    story.run.start_all([relay]);
    story.run.pass(membership).unwrap();
    assert!([SHARD, GroupId::MAP].iter().all(|&it| !story.run.machines_of(it).contains(&relay)));
    story.stop_third();
    let snapshots = story.run.disks();
    story.commit_through(relay);
    story.run.pass(millis(1500)).unwrap();
    (0..4).for_each(|machine| story.switch_off(machine));
    story.replace_disks(&snapshots);
    (0..relay).for_each(|machine| story.run.cluster.start(machine));
    story.run.pass(its_delay).unwrap();
    story.run.start_all([relay]);
    story.check_unread();
}

#[test]
fn so_does_one_that_has_no_replica() {
    cut_power_of_bare_relay(MAP_SAVED, Duration::ZERO);
}

#[test]
fn it_is_heard_though_it_starts_a_moment_after_the_others() {
    cut_power_of_bare_relay(MAP_SAVED, millis(300));
}

/// An expected failure: journal/bugs/old-disks/relay-starts-late.md says why.
#[test]
#[should_panic(expected = "the old disks serve")]
fn so_it_is_if_it_had_only_just_joined() {
    cut_power_of_bare_relay(Duration::ZERO, millis(300));
}

/// The pair is refused, catches up in its other groups, and then loses power with every other node.
fn refuse_and_cut_power() {
    let run = cluster_with(6, |it| it.shards = 2);
    // The map's group must have all its voters, or the pair could not catch up in it.
    let voters = run.machines_of(GroupId::MAP);
    let is_apart = |&shard: &GroupId| run.machines_of(shard).iter().any(|it| !voters.contains(it));
    let shard = (0..2).map(GroupId).find(is_apart).unwrap();
    let mut holders = run.machines_of(shard);
    let mut story = Story::of_shard(run, shard);
    let outsider = (0..6).find(|it| !holders.contains(it)).unwrap();
    holders.sort_by_key(|it| !voters.contains(it));
    (story.pair, story.third) = ([holders[0], holders[1]], holders[2]);
    assert!(!voters.contains(&story.third));
    story.stop_third();
    let snapshots = story.run.disks();
    story.commit_through(outsider);
    story.replace_disks(&snapshots);
    story.run.start_all(story.pair);
    story.run.pass(seconds(10)).unwrap();
    (0..6).for_each(|machine| story.switch_off(machine));
    // Packets that are still on their way would tell of the loss.
    story.run.pass(millis(500)).unwrap();
    story.run.start_all(0..6);
    story.run.pass(seconds(5)).unwrap();
    story.check_unread();
}

#[test]
fn a_pair_that_was_refused_is_refused_after_a_power_cut_though_it_has_written_since() {
    refuse_and_cut_power();
}

#[test]
fn one_disk_that_has_lost_writes_is_healed_by_the_other_two() {
    for nodes in [3, 4, 5] {
        let mut story = Story::among(nodes);
        let snapshots = story.run.disks();
        story.commit_through(story.third);
        story.pair[1] = story.pair[0];
        story.replace_disks(&snapshots);
        story.run.start_all([story.pair[0]]);
        story.run.pass(seconds(30)).unwrap();
        let status = story.run.status();
        assert!(status.healthy, "{nodes} nodes: {}", status.verdict);
    }
}

#[test]
fn a_member_that_has_been_replaced_is_no_fourth_node() {
    let mut story = Story::among(3);
    story.run.cluster.erase(story.third);
    story.run.start_all([story.third]);
    let early = story.run.disks().swap_remove(story.pair[0]);
    story.run.pass(seconds(20)).unwrap();
    story.commit_through(story.third);
    story.run.pass(seconds(1)).unwrap();
    (0..3).for_each(|machine| story.switch_off(machine));
    let mut disks = story.run.disks();
    disks[story.pair[0]] = early;
    story.replace_disks(&disks);
    story.run.start_all(0..3);
    story.run.pass(seconds(10)).unwrap();
    story.commit_through(story.third);
}

/// No node can tell this from a power cut with one old disk, which therefore waits.
/// See journal/bugs/old-disks/one-old-disk-of-four.md.
#[test]
fn among_four_nodes_one_loss_that_was_heard_stops_the_pair_after_a_power_cut_too() {
    let mut story = Story::among(4);
    let early = story.run.disks().swap_remove(story.pair[0]);
    story.commit_through(story.third);
    story.run.pass(seconds(1)).unwrap();
    let pair = story.pair;
    (0..4).filter(|it| !pair.contains(it)).for_each(|machine| story.switch_off(machine));
    story.run.pass(seconds(3)).unwrap();
    let mut snapshots = story.run.disks();
    snapshots[pair[0]] = early;
    story.commit_through(pair[0]);
    story.replace_disks(&snapshots);
    story.run.start_all(0..4);
    story.run.pass(seconds(10)).unwrap();
    story.check_unread();
}
