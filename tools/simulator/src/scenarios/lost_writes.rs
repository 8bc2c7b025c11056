//! Two replicas of a shard commit without the third, and reboot on snapshots from before that.

use tallyport_model::{
    Blob, GroupId,
    placement::{AdminAnswer, AdminRequest},
    request::{Answer, Outcome},
};

use super::cluster;
use crate::{
    disk::Contents,
    faults::single::{read, write},
    rng::{millis, seconds},
    run::Run,
};

const SHARD: GroupId = GroupId(0);

struct Story {
    run: Run,
    pair: [usize; 2],
    third: usize,
    key: Blob,
}

impl Story {
    fn among(nodes: usize) -> Story {
        let mut run = cluster(nodes);
        let [first, second, third] = run.machines_of(SHARD)[..] else { panic!("three voters") };
        let key = run.unused_key(SHARD);
        Story { run, pair: [first, second], third, key }
    }

    fn stop_third(&mut self) {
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

    /// Starts the shard's nodes twice, since a restart must not make them forget.
    fn check_refused(&mut self) {
        let Story { run, pair, third, key } = self;
        for _ in 0..2 {
            pair.iter().chain([&*third]).for_each(|&machine| run.cluster.crash(machine));
            run.start_all(*pair);
            run.start_all([*third]);
            let answer = run.call(*third, read(std::slice::from_ref(key)));
            let is_refused = matches!(answer, Ok(None | Some(Answer::Unavailable)));
            assert!(is_refused, "the old disks serve: {answer:?}");
            let answer = run.ask(*third, AdminRequest::Status).unwrap();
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

#[test]
fn it_is_enough_that_it_has_heard_of_one_disks_loss() {
    let mut story = Story::among(3);
    let early = story.run.disks().swap_remove(story.pair[0]);
    story.commit_through(story.third);
    story.stop_third();
    let mut snapshots = story.run.disks();
    snapshots[story.pair[0]] = early;
    story.commit_through(story.pair[0]);
    story.replace_disks(&snapshots);
    story.check_refused();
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
