//! Restarts, old disks and clones in clusters whose shard map records each node's runs.

use tallyport_model::{
    Blob, GroupId,
    request::{Answer, Request},
};

use tallyport_node::Input;

use super::{SHARDS, cluster};
use crate::{
    disk::Contents,
    faults::single::write,
    rng::{millis, seconds},
    run::Run,
};

const SHARD: GroupId = GroupId(0);

impl Run {
    fn voters(&self) -> [usize; 3] {
        self.machines_of(SHARD).try_into().unwrap()
    }

    /// Kills a majority of the map's voters, none of which is among `voters`, and returns them.
    fn lose_the_map(&mut self, voters: [usize; 3]) -> Vec<usize> {
        let mut map = self.machines_of(GroupId::MAP);
        map.retain(|machine| !voters.contains(machine));
        map[..3].iter().for_each(|&machine| self.cluster.crash(machine));
        map[..3].to_vec()
    }

    /// Lets balancing end, and returns a shard whose voters are no majority of the map's.
    fn shard_apart_from_the_map(&mut self) -> (GroupId, [usize; 3]) {
        self.pass(seconds(60)).unwrap();
        let map = self.machines_of(GroupId::MAP);
        let mut shards = (0..SHARDS).map(|it| (GroupId(it), self.machines_of(GroupId(it))));
        let (shard, voters) = shards.find(|it| it.1.iter().any(|it| !map.contains(it))).unwrap();
        (shard, voters.try_into().unwrap())
    }

    /// Stops these processes together, cleanly or not, and starts them again on their evidence.
    fn restart(&mut self, machines: &[usize], is_clean: bool) {
        for &machine in machines {
            match is_clean {
                true => self.cluster.stop_cleanly(machine, None),
                false => self.cluster.crash(machine),
            }
        }
        machines.iter().for_each(|&machine| self.cluster.start(machine));
        self.pass(seconds(4)).unwrap();
    }

    fn reboot(&mut self, machine: usize) {
        self.cluster.crash(machine);
        self.cluster.machines[machine].disk.last_marks.clear();
        self.cluster.start(machine);
    }

    /// The machine stays down, though a run would otherwise start it again at once.
    fn shut_down(&mut self, machine: usize) {
        self.cluster.post(machine, 0, Input::ShutDown);
        while self.cluster.machines[machine].process.is_some() {
            self.cluster.notices.clear();
            self.cluster.step(self.cluster.now + millis(10)).unwrap();
        }
        self.cluster.notices.clear();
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

/// Kills one of the shard's voters, and has the machine of another shut down and reboot. Returns that
/// one, the third, and the disk as it was sealed.
fn reboot_beside_a_dead_node(run: &mut Run) -> (usize, usize, Contents) {
    let [dead, rebooted, third] = run.voters();
    run.cluster.crash(dead);
    run.pass(seconds(3)).unwrap();
    run.shut_down(rebooted);
    let sealed = run.cluster.machines[rebooted].disk.contents.clone();
    run.reboot(rebooted);
    run.pass(seconds(3)).unwrap();
    (rebooted, third, sealed)
}

#[test]
fn a_planned_reboot_beside_a_dead_node_serves_and_its_disk_cannot_do_so_a_second_time() {
    for nodes in [3, 4, 5, 9] {
        let mut run = cluster(nodes);
        let (rebooted, third, sealed) = reboot_beside_a_dead_node(&mut run);
        assert!(run.serves(third, SHARD), "{nodes} nodes");

        // The third has forgotten what it could prove, so only the used seal speaks against the copy.
        run.cluster.crash(rebooted);
        run.pass(seconds(3)).unwrap();
        let machine = &mut run.cluster.machines[rebooted];
        (machine.disk.contents, machine.disk_spoiled) = (sealed, true);
        run.reboot(rebooted);
        run.pass(seconds(4)).unwrap();
        assert!(!run.serves(third, SHARD), "{nodes} nodes");
    }
}

/// An expected failure: journal/bugs/old-disks/ticket-holder-dies.md says why.
#[test]
#[should_panic(expected = "it waits for the holder of its ticket")]
fn a_planned_reboot_serves_whichever_peer_dies_meanwhile() {
    let serves_after_the_death_of = |is_holder: bool| {
        let mut run = cluster(3);
        run.pass(seconds(5)).unwrap();
        run.shut_down(0);
        let seal = run.cluster.machines[0].disk.contents.last_run.as_ref().unwrap().seal;
        let holder = run.cluster.home(seal.unwrap().ticket.unwrap().holder);
        run.cluster.crash(if is_holder { holder } else { 3 - holder });
        run.reboot(0);
        run.pass(seconds(30)).unwrap();
        run.serves(0, SHARD)
    };
    assert!(serves_after_the_death_of(false));
    assert!(serves_after_the_death_of(true), "it waits for the holder of its ticket");
}

#[test]
fn a_machine_that_crashes_beside_a_dead_node_waits_although_an_earlier_run_stopped_cleanly() {
    for nodes in [3, 5] {
        let mut run = cluster(nodes);
        let (rebooted, third, _) = reboot_beside_a_dead_node(&mut run);
        run.reboot(rebooted);
        run.pass(seconds(4)).unwrap();
        assert!(!run.serves(third, SHARD), "{nodes} nodes");
    }
}

#[test]
fn a_sealed_disk_that_moves_beside_a_dead_node_serves_from_five_nodes_up() {
    let mut run = cluster(5);
    let [dead, moved, third] = run.voters();
    run.cluster.crash(dead);
    run.cluster.stop_cleanly(moved, None);
    let machine = &mut run.cluster.machines[moved];
    (machine.address, machine.id, machine.disk_spoiled) = (5, 1, true);
    run.cluster.machines[5].address = moved;
    run.reboot(moved);
    run.pass(seconds(8)).unwrap();
    assert!(run.serves(third, SHARD));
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

/// An expected failure: journal/bugs/old-disks/power-cut-costs-two-map-disks.md says why.
#[test]
#[should_panic(expected = "a shard that has all of its disks waits")]
fn a_power_cut_that_costs_two_voters_of_the_map_stops_no_other_shard() {
    let mut run = cluster(9);
    let (voters, mut lost) = (run.voters(), run.machines_of(GroupId::MAP));
    assert_eq!(lost.len(), 5);
    lost.retain(|machine| !voters.contains(machine));
    lost[..2].iter().for_each(|&machine| run.cluster.crash(machine));
    run.cluster.running().into_iter().for_each(|machine| run.reboot(machine));
    run.pass(seconds(30)).unwrap();
    let has_served = run.serves(voters[0], SHARD);
    lost[..2].iter().for_each(|&machine| run.reboot(machine));
    run.pass(seconds(10)).unwrap();
    assert!(run.serves(voters[0], SHARD));
    assert!(has_served, "a shard that has all of its disks waits");
}

#[test]
fn without_the_map_a_restarted_node_joins_a_shard_whose_other_voters_serve_and_no_other() {
    let mut run = cluster(9);
    let (shard, voters) = run.shard_apart_from_the_map();
    let map = run.lose_the_map(voters);
    for machine in [voters[0], voters[1]] {
        run.cluster.crash(machine);
        run.cluster.start(machine);
        run.pass(seconds(4)).unwrap();
    }
    run.cluster.crash(voters[2]);
    run.pass(seconds(2)).unwrap();
    assert!(run.serves(voters[0], shard));

    run.cluster.crash(voters[1]);
    run.cluster.start(voters[1]);
    run.pass(seconds(4)).unwrap();
    assert!(!run.serves(voters[0], shard));
    assert!(run.status_at(voters[0]).verdict.contains("wait for the shard map's group to confirm"));
    map.into_iter().for_each(|machine| run.cluster.start(machine));
    run.pass(seconds(3)).unwrap();
    assert!(run.serves(voters[0], shard));
}

/// An expected failure: journal/bugs/old-disks/restart-without-map.md says why.
#[test]
#[should_panic(expected = "the pair waits for the map")]
fn without_the_map_two_processes_that_stopped_cleanly_go_on_too() {
    let mut run = cluster(9);
    let (shard, voters @ [third, pair @ ..]) = run.shard_apart_from_the_map();
    run.lose_the_map(voters);
    run.restart(&pair, true);
    assert!(run.serves(third, shard), "the pair waits for the map");
}

#[test]
fn what_two_clones_leave_behind_serves_nothing_beside_a_third_that_is_cut_off_from_the_map() {
    for (is_sealed, does_third_run_on) in [(true, true), (false, true), (false, false)] {
        let mut run = cluster(9);
        let (shard, voters @ [third, pair @ ..]) = run.shard_apart_from_the_map();
        // Sealed clones serve without the third. Other clones claim from it, or from its own clone.
        if is_sealed {
            run.cut(seconds(9), |from, to| from == third || to == third);
        }
        let cloned = if does_third_run_on { &pair[..] } else { &voters };
        let mut leftovers = Vec::new();
        for &machine in cloned {
            match is_sealed {
                true => run.cluster.stop_cleanly(machine, None),
                false => run.cluster.crash(machine),
            }
            let disk = &mut run.cluster.machines[machine].disk;
            leftovers.push((disk.contents.clone(), std::mem::take(&mut disk.last_marks)));
        }
        cloned.iter().for_each(|&machine| run.cluster.start(machine));
        run.pass(seconds(5)).unwrap();
        assert!(run.serves(pair[0], shard));

        cloned.iter().for_each(|&machine| run.cluster.crash(machine));
        run.pass(seconds(5)).unwrap();
        run.cut(seconds(60), |from, to| voters.contains(&from) != voters.contains(&to));
        for (&machine, leftover) in cloned.iter().zip(leftovers) {
            let machine = &mut run.cluster.machines[machine];
            (machine.disk.contents, machine.disk.last_marks) = leftover;
            machine.disk_spoiled = true;
        }
        // A kill after a clean stop must not hide the seal.
        for _ in 0..3 {
            run.restart(cloned, false);
            assert!(!run.serves(pair[0], shard), "{is_sealed}, {does_third_run_on}");
        }
    }
}

/// One of five nodes has died and been replaced in its shards. The map's group keeps it as a voter.
fn with_a_dead_voter_of_the_map() -> Run {
    let mut run = cluster(5);
    run.cluster.crash(4);
    run.pass(seconds(340)).unwrap();
    assert_eq!(run.machines_of(GroupId::MAP).len(), 5);
    run
}

#[test]
fn a_planned_reboot_serves_although_the_map_needs_that_voter_and_its_disk_cannot_do_so_twice() {
    let mut run = with_a_dead_voter_of_the_map();
    let (rebooted, third, sealed) = reboot_beside_a_dead_node(&mut run);
    assert!(run.serves(third, SHARD));

    run.cluster.crash(rebooted);
    run.pass(seconds(3)).unwrap();
    let machine = &mut run.cluster.machines[rebooted];
    (machine.disk.contents, machine.disk_spoiled) = (sealed, true);
    run.reboot(rebooted);
    run.pass(seconds(4)).unwrap();
    assert!(!run.serves(third, SHARD) && !run.cluster.leaders().contains_key(&GroupId::MAP));
}

/// Whether the map has a majority that includes a voter whose machine crashed beside the dead one.
fn does_voter_of_the_map_rejoin(has_moved: bool) -> bool {
    let mut run = with_a_dead_voter_of_the_map();
    run.cluster.crash(0);
    run.pass(seconds(2)).unwrap();
    run.cluster.machines[0].id += u32::from(has_moved);
    run.reboot(0);
    run.pass(seconds(10)).unwrap();
    run.cluster.crash(1);
    run.pass(seconds(10)).unwrap();
    run.cluster.leaders().contains_key(&GroupId::MAP)
}

#[test]
fn a_voter_of_the_map_rejoins_after_a_crash_beside_a_dead_one() {
    assert!(does_voter_of_the_map_rejoin(false));
}

/// An expected failure: journal/bugs/old-disks/map-replica-never-rejoins.md says why.
#[test]
#[should_panic(expected = "the moved voter stays silent")]
fn a_voter_of_the_map_rejoins_after_a_move_beside_a_dead_one() {
    assert!(does_voter_of_the_map_rejoin(true), "the moved voter stays silent");
}
