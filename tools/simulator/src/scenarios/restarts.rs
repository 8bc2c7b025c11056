//! Restarts, old disks and clones in clusters whose shard map records each node's runs.

use tallyport_model::{
    Blob, GroupId,
    request::{Answer, Request},
};

use super::cluster;
use crate::{faults::single::write, rng::seconds, run::Run};

const SHARD: GroupId = GroupId(0);

impl Run {
    fn voters(&self) -> [usize; 3] {
        self.machines_of(SHARD).try_into().unwrap()
    }

    fn reboot(&mut self, machine: usize) {
        self.cluster.crash(machine);
        self.cluster.machines[machine].disk.last_marks.clear();
        self.cluster.start(machine);
    }

    fn commits(&mut self, machine: usize, key: &Blob) -> bool {
        let request: Request = write(std::slice::from_ref(key));
        matches!(self.call(machine, request).unwrap(), Some(Answer::Final(_)))
    }

    fn serves(&mut self, machine: usize, shard: GroupId) -> bool {
        let key = self.unused_key(shard);
        self.commits(machine, &key)
    }
}

#[test]
fn two_disks_that_were_copied_unseen_serve_nothing_and_the_right_ones_can_be_put_back() {
    for (nodes, are_clones) in [(5, false), (5, true), (9, false), (9, true)] {
        let mut run = cluster(nodes);
        let [third, first, second] = run.voters();
        let stale = run.go_on_from_copies([first, second], are_clones).unwrap();
        run.cluster.crash(third);
        run.pass(seconds(2)).unwrap();
        assert!(run.serves(first, SHARD));

        // At first the old disks meet only each other. Then the map's group may have to form with them.
        let is_old = |machine| machine == first || machine == second;
        run.cut(seconds(6), |from, to| is_old(from) != is_old(to));
        let right = run.swap_disks([first, second], stale).unwrap();
        run.pass(seconds(3)).unwrap();
        assert!(!run.serves(first, SHARD), "{nodes} nodes, as clones: {are_clones}");
        run.cluster.start(third);
        run.pass(seconds(12)).unwrap();
        assert!(!run.serves(third, SHARD), "{nodes} nodes, as clones: {are_clones}");
        assert!(run.status().verdict.contains("KNOWN TO BE OLD"));

        run.swap_disks([first, second], right).unwrap();
        run.pass(seconds(3)).unwrap();
        assert!(run.serves(third, SHARD), "{nodes} nodes, as clones: {are_clones}");
        run.recover().unwrap();
    }
}

#[test]
fn a_power_cut_that_costs_a_voter_of_the_map_stops_no_shard_that_it_did_not_hold() {
    let mut run = cluster(9);
    let voters = run.voters();
    let lost = run.machines_of(GroupId::MAP).into_iter().find(|it| !voters.contains(it)).unwrap();
    run.cluster.crash(lost);
    run.cluster.running().into_iter().for_each(|machine| run.reboot(machine));
    run.pass(seconds(3)).unwrap();
    assert!(run.serves(voters[0], SHARD));
}

#[test]
fn without_the_map_a_restarted_node_joins_a_shard_whose_other_voters_serve_and_no_other() {
    let mut run = cluster(9);
    let voters = run.voters();
    let mut map = run.machines_of(GroupId::MAP);
    map.retain(|machine| !voters.contains(machine));
    map[..3].iter().for_each(|&machine| run.cluster.crash(machine));
    for machine in [voters[0], voters[1]] {
        run.cluster.crash(machine);
        run.cluster.start(machine);
        run.pass(seconds(4)).unwrap();
    }
    run.cluster.crash(voters[2]);
    run.pass(seconds(2)).unwrap();
    assert!(run.serves(voters[0], SHARD));

    run.cluster.crash(voters[1]);
    run.cluster.start(voters[1]);
    run.pass(seconds(4)).unwrap();
    assert!(!run.serves(voters[0], SHARD));
    assert!(run.status().verdict.contains("wait for the shard map's group to confirm"));
    map[..3].iter().for_each(|&machine| run.cluster.start(machine));
    run.pass(seconds(3)).unwrap();
    assert!(run.serves(voters[0], SHARD));
}
