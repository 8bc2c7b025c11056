//! Every machine reboots, from its own disk or from a snapshot.

use tallyport_model::{
    GroupId,
    placement::{AdminAnswer, AdminRequest, RecoverRequest},
    request::{Answer, Outcome},
};

use super::{
    SHARDS, cluster, cluster_with,
    recoveries::{Command, lose},
};
use crate::{
    disk::Contents,
    faults::single::{read, write},
    pin_waits::is_healthy_but_for_moves,
    rng::{millis, seconds},
    run::Run,
};

impl Run {
    pub(super) fn disks(&self) -> Vec<Contents> {
        self.cluster.machines.iter().map(|machine| machine.disk.contents.clone()).collect()
    }

    /// Returns the disks as they were before and after a transaction on every shard.
    fn around_a_transaction(&mut self) -> [Vec<Contents>; 2] {
        let before = self.disks();
        let keys: Vec<_> = (0..SHARDS).map(|shard| self.unused_key(GroupId(shard))).collect();
        let answer = self.call(0, write(&keys)).unwrap();
        assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
        [before, self.disks()]
    }

    /// Cuts the power, and gives the `early` machines their first disks and the others their second.
    fn restore(&mut self, disks: &[Vec<Contents>; 2], early: &[usize]) {
        for index in self.cluster.in_service() {
            self.cluster.crash(index);
            let machine = &mut self.cluster.machines[index];
            machine.disk.contents = disks[usize::from(!early.contains(&index))][index].clone();
            machine.disk.last_marks.clear();
            machine.disk_spoiled = true;
        }
        self.pass(seconds(1)).unwrap();
    }

    pub(super) fn start_all(&mut self, machines: impl IntoIterator<Item = usize>) {
        machines.into_iter().for_each(|machine| self.cluster.start(machine));
        self.pass(seconds(5)).unwrap();
    }

    fn check_refused(&mut self) {
        let keys: Vec<_> = (0..SHARDS).map(|shard| self.unused_key(GroupId(shard))).collect();
        for machine in self.cluster.running() {
            let answer = self.ask(machine, AdminRequest::Status).unwrap();
            let Some(AdminAnswer::Status(status)) = answer else { panic!("{answer:?}") };
            assert!(status.verdict.contains("DIFFERENT MOMENTS"), "m{machine}: {}", status.verdict);
            let answer = self.call(machine, read(&keys)).unwrap();
            assert!(matches!(answer, None | Some(Answer::Unavailable)), "{answer:?}");
        }
    }
}

#[test]
fn a_disk_that_is_later_than_a_majority_is_refused_until_the_right_disks_are_back() {
    let mut run = cluster(3);
    let disks = run.around_a_transaction();
    run.restore(&disks, &[1, 2]);
    run.start_all(0..3);
    run.check_refused();
    (0..3).for_each(|machine| run.cluster.crash(machine));
    run.start_all(0..3);
    run.check_refused();

    for machine in [1, 2] {
        run.cluster.crash(machine);
        let disk = &mut run.cluster.machines[machine].disk;
        (disk.contents, disk.last_marks) = (disks[1][machine].clone(), Default::default());
    }
    run.start_all([1, 2]);
    run.commit_on_every_shard().unwrap();
}

#[test]
fn a_shard_whose_replicas_were_all_copied_just_before_a_transaction_is_found() {
    let mut run = cluster(9);
    let nodes = run.cluster.map.as_ref().unwrap().nodes_of(GroupId(0));
    let early: Vec<_> = nodes.into_iter().map(|node| run.cluster.home(node)).collect();
    let disks = run.around_a_transaction();
    run.restore(&disks, &early);
    run.start_all(0..9);
    run.check_refused();
}

fn homes_of(run: &Run, group: GroupId) -> Vec<usize> {
    let nodes = run.cluster.map.as_ref().unwrap().nodes_of(group);
    nodes.into_iter().map(|node| run.cluster.home(node)).collect()
}

/// The first shard whose nodes hold nothing else.
fn shard_apart(run: &Run) -> GroupId {
    let map = run.cluster.map.as_ref().unwrap();
    let is_apart = |&group: &GroupId| {
        map.nodes_of(group).into_iter().all(|it| map.replicas_on(it).count() == 1)
    };
    (0..SHARDS).map(GroupId).find(is_apart).unwrap()
}

#[test]
fn among_seventy_nodes_a_shard_that_shares_no_node_with_the_early_one_is_refused() {
    let mut run = cluster_with(70, |setup| setup.workers = [1, 1]);
    let apart = shard_apart(&run);
    let before = run.disks();
    let keys: Vec<_> = (0..SHARDS).map(|shard| run.unused_key(GroupId(shard))).collect();
    run.retry_until_final(write(&keys)).unwrap();
    run.commit_on_every_shard().unwrap();
    let (disks, early) = ([before, run.disks()], homes_of(&run, apart));
    run.restore(&disks, &early);
    run.start_all(0..70);
    for machine in homes_of(&run, GroupId((apart.0 + 1) % SHARDS)) {
        let answer = run.ask(machine, AdminRequest::Status).unwrap();
        let Some(AdminAnswer::Status(status)) = answer else { panic!("{answer:?}") };
        assert!(status.verdict.contains("DIFFERENT MOMENTS"), "m{machine}: {}", status.verdict);
    }
    assert!(matches!(run.call(early[0], read(&keys)).unwrap(), None | Some(Answer::Unavailable)));
}

/// Nine nodes lose power after a transaction on every shard, and six return. The other three hold one
/// shard, whose disks are from before the transaction if `is_staggered`. Returns what a read then finds of
/// the transaction's write to a shard of the six. They cannot tell the two cases apart.
fn read_beside_a_silent_shard(is_staggered: bool) -> Option<Answer> {
    let mut run = cluster(9);
    let map = run.cluster.map.clone().unwrap();
    let overlap = |one, other| {
        map.nodes_of(one).into_iter().filter(|it| map.nodes_of(other).contains(it)).count()
    };
    let shards = || (0..SHARDS).map(GroupId);
    let silent = shards().min_by_key(|&it| overlap(it, GroupId::MAP)).unwrap();
    let alive = shards().position(|it| overlap(it, silent) == 0).unwrap();
    let gone: Vec<_> = map.nodes_of(silent).into_iter().map(|it| run.cluster.home(it)).collect();
    let keys: Vec<_> = shards().map(|shard| run.unused_key(shard)).collect();
    let before = run.disks();
    run.retry_until_final(write(&keys)).unwrap();
    run.commit_on_every_shard().unwrap();
    let disks = [before, run.disks()];
    run.restore(&disks, if is_staggered { &gone } else { &[] });
    let back: Vec<_> = (0..9).filter(|it| !gone.contains(it)).collect();
    run.start_all(back.clone());
    run.call(back[0], read(&keys[alive..=alive])).unwrap()
}

#[test]
fn after_a_power_cut_a_shard_whose_nodes_never_return_stops_no_other() {
    let answer = read_beside_a_silent_shard(false);
    assert!(matches!(answer, Some(Answer::Snapshot { .. })), "{answer:?}");
}

/// An expected failure: journal/bugs/old-disks/staggered-out-of-reach.md says why.
#[test]
#[should_panic(expected = "part of a transaction is served")]
fn later_disks_serve_nothing_while_the_earlier_ones_are_out_of_reach() {
    let answer = read_beside_a_silent_shard(true);
    assert!(!matches!(answer, Some(Answer::Snapshot { .. })), "part of a transaction is served");
}

#[test]
fn a_later_disk_that_has_started_alone_stops_when_the_earlier_ones_come() {
    let mut run = cluster(3);
    let disks = run.around_a_transaction();
    run.restore(&disks, &[1, 2]);
    (0..3).for_each(|machine| run.start_all([machine]));
    run.check_refused();
    run.cluster.crash(0);
    run.start_all([0]);
    run.check_refused();
}

#[test]
fn disks_that_have_no_clock_are_compared_by_their_logs() {
    let mut run = cluster(3);
    let [before, _] = run.around_a_transaction();
    (0..3).for_each(|_| run.commit_on_every_shard().unwrap());
    let mut disks = [before, run.disks()];
    disks.iter_mut().flatten().for_each(Contents::forget_sync_clock);
    run.restore(&disks, &[1, 2]);
    run.start_all(0..3);
    run.check_refused();

    run.restore(&disks, &[]);
    run.start_all(0..3);
    run.commit_on_every_shard().unwrap();
}

#[test]
fn disks_that_have_no_clock_serve_no_part_of_the_one_transaction_between_them() {
    let mut run = cluster(9);
    let nodes = run.cluster.map.as_ref().unwrap().nodes_of(GroupId(0));
    let early: Vec<_> = nodes.into_iter().map(|node| run.cluster.home(node)).collect();
    let keys: Vec<_> = (0..SHARDS).map(|shard| run.unused_key(GroupId(shard))).collect();
    let before = run.disks();
    run.retry_until_final(write(&keys)).unwrap();
    run.pass(millis(50)).unwrap();
    let mut disks = [before, run.disks()];
    disks.iter_mut().flatten().for_each(Contents::forget_sync_clock);
    run.restore(&disks, &early);
    run.start_all(0..9);
    expect_no_part(run.call(0, read(&keys)).unwrap());
}

fn expect_no_part(answer: Option<Answer>) {
    if let Some(Answer::Snapshot { outputs, .. }) = answer {
        assert!(
            outputs.iter().all(|it| Some(it) == outputs.first()),
            "part of a transaction is served"
        );
    }
}

/// An expected failure: journal/bugs/old-disks/staggered-by-earlier-releases.md says why.
#[test]
#[should_panic(expected = "part of a transaction is served")]
fn nor_do_seventy_disks_that_have_only_their_neighbours_counts() {
    let mut run = cluster_with(70, |setup| setup.workers = [1, 1]);
    let map = run.cluster.map.clone().unwrap();
    let early = homes_of(&run, shard_apart(&run));
    let keys: Vec<_> = (0..SHARDS).map(|shard| run.unused_key(GroupId(shard))).collect();
    let before = run.disks();
    run.retry_until_final(write(&keys)).unwrap();
    run.commit_on_every_shard().unwrap();
    let mut disks = [before, run.disks()];
    for (index, machine) in run.cluster.machines.iter().enumerate() {
        let groups = map.replicas_on(machine.node).flat_map(|(group, _)| map.nodes_of(group));
        let neighbours = Vec::from_iter(groups.chain([machine.node]));
        disks.iter_mut().for_each(|moment| moment[index].keep_counts_of(&neighbours));
    }
    run.restore(&disks, &early);
    run.start_all(0..70);
    expect_no_part(run.call(early[0], read(&keys)).unwrap());
}

#[test]
fn one_old_disk_in_a_power_cut_stops_nothing() {
    let mut run = cluster(3);
    let disks = run.around_a_transaction();
    run.restore(&disks, &[1]);
    run.start_all(0..3);
    run.commit_on_every_shard().unwrap();
}

#[test]
fn machines_that_lose_power_in_turn_recover_by_themselves() {
    let mut run = cluster(6);
    run.run_clients_for(seconds(6));
    for machine in 0..6 {
        run.pass(seconds(1)).unwrap();
        run.cluster.crash(machine);
        run.cluster.machines[machine].disk.last_marks.clear();
    }
    (0..6).rev().for_each(|machine| run.start_all([machine]));
    run.commit_on_every_shard().unwrap();
    // A move that the deaths began may be ending.
    let status = run.status();
    assert!(is_healthy_but_for_moves(&status), "{}", status.verdict);
    if !status.healthy {
        run.pass(seconds(1)).unwrap();
        assert!(run.status().healthy);
    }
}

#[test]
fn copies_that_will_be_trusted_are_refused_for_one_early_disk() {
    let mut run = cluster(3);
    let disks = run.around_a_transaction();
    run.restore(&disks, &[1]);
    run.cluster.setup.tuning.placement.is_separating = true;
    run.start_all([0, 1]);
    run.check_refused();
}

#[test]
fn a_node_that_holds_back_is_taken_neither_for_lost_nor_for_absent() {
    let mut run = cluster(3);
    let disks = run.around_a_transaction();
    run.restore(&disks, &[1, 2]);
    run.start_all(0..3);
    let map = run.cluster.map.clone().unwrap();
    let lost = vec![map.profile(run.cluster.machines[0].node).unwrap().client.clone()];
    let user = String::from("default");
    let recover = RecoverRequest { run: 1, lost, accept_data_loss: true, user: user.clone() };
    for request in [AdminRequest::Recover(recover), AdminRequest::TrustDisk { user }] {
        let answer = run.ask(1, request).unwrap();
        let Some(AdminAnswer::Refused(why)) = answer else { panic!("{answer:?}") };
        assert!(why.contains("is alive, and holds back"), "{why}");
    }
}

#[test]
fn nor_do_nodes_that_prefer_availability_fence_it() {
    let mut run = cluster(3);
    let disks = run.around_a_transaction();
    run.restore(&disks, &[1, 2]);
    run.cluster.setup.tuning.placement.prefer_availability = true;
    run.start_all(0..3);
    run.pass(seconds(15)).unwrap();
    run.check_refused();
}

#[test]
fn a_recovery_does_not_stop_its_source_whichever_survivor_is_old() {
    for old in [0, 1] {
        let mut run = cluster(3);
        let disks = run.around_a_transaction();
        run.restore(&disks, &[old]);
        lose(&mut run, &[]);
        run.start_all([0, 1]);
        let mut command = Command::new(&mut run, old, &[2]);
        command.list(&mut run);
        command.finish(&mut run);
        run.pass(seconds(2)).unwrap();
        assert!(run.cluster.machines.iter().all(|it| !it.disk.contents.is_staggered));
    }
}

#[test]
fn a_question_that_is_open_at_a_restart_is_asked_again() {
    let mut run = cluster(3);
    let disks = run.around_a_transaction();
    run.restore(&disks, &[]);
    run.start_all([0]);
    let unchecked = run.cluster.machines[0].disk.contents.unchecked_counts.clone();
    run.start_all([1, 2]);
    run.commit_on_every_shard().unwrap();
    assert_eq!(run.cluster.machines[0].disk.contents.unchecked_counts, None);

    // Among three nodes none gains evidence while its question is open, so the question is put back.
    (0..3).for_each(|machine| run.cluster.crash(machine));
    run.cluster.machines[0].disk.contents.unchecked_counts = unchecked;
    for index in [1, 2] {
        let machine = &mut run.cluster.machines[index];
        (machine.disk.contents, machine.disk_spoiled) = (disks[0][index].clone(), true);
        machine.disk.last_marks.clear();
    }
    run.start_all(0..3);
    assert!(run.cluster.machines[0].disk.contents.is_staggered);
}
