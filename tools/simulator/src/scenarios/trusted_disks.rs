//! `tallyport trust-disk`, and what becomes of the nodes and the disks that took no part in it.

use std::{slice, sync::Arc, time::Duration};

use tallyport_model::{
    Blob, GroupId, NodeId, ReplicaId,
    event::Event,
    placement::{AdminAnswer, AdminRequest, Role},
    request::{Answer, IdempotencyKey, Outcome, Request},
    step::Output,
    users::{User, Users},
};

use super::{cluster, cluster_with};
use crate::{
    disk::{Contents, Lane},
    fault_kinds::Fault,
    faults::{
        disk_copies::trust_request,
        single::{read, write},
    },
    machine::Machine,
    network::Kind,
    rng::{millis, seconds},
    run::Run,
    steps::set,
};

const SHARD: GroupId = GroupId(0);

struct Loss {
    run: Run,
    /// The machine that has the lost write, and is down.
    witness: usize,
    trusted: usize,
    key: Blob,
    /// The disk that the trusted machine should have had.
    right_disk: Contents,
}

fn holders(run: &Run) -> Vec<usize> {
    let nodes = run.cluster.map.as_ref().unwrap().nodes_of(SHARD);
    nodes.into_iter().map(|node| run.cluster.home(node)).collect()
}

/// If the disk is not `old`, it is trusted rightly, and nothing is lost.
fn trust_a_disk(nodes: usize, is_old: bool, trims: bool) -> Loss {
    let mut run = cluster_with(nodes, |setup| setup.tuning.placement.dead_timeout = seconds(40));
    for machine in &mut run.cluster.machines {
        machine.disk.make_healthy();
    }
    run.pass(seconds(10)).unwrap();
    let witness = run.cluster.leaders()[&SHARD].0;
    let others: Vec<_> = holders(&run).into_iter().filter(|&it| it != witness).collect();
    let (absent, trusted) = (others[0], others[1]);
    run.cluster.crash(absent);
    run.pass(seconds(20)).unwrap();

    let snapshot = run.cluster.machines[trusted].disk.contents.clone();
    let key = run.unused_key(SHARD);
    let idempotency_key =
        Some(IdempotencyKey { id: key.clone(), fingerprint: 1, memo: Blob::default() });
    let request = Request::Write { steps: [set(&key, None, "x".into())].into(), idempotency_key };
    let answer = run.call(witness, request).unwrap();
    assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
    [witness, trusted].into_iter().for_each(|machine| run.cluster.crash(machine));
    let machine = &mut run.cluster.machines[trusted];
    let right_disk = machine.disk.contents.clone();
    machine.disk.last_marks.clear();
    if is_old {
        (machine.disk.contents, machine.disk_spoiled) = (snapshot, true);
    }
    for machine in [absent, trusted] {
        if trims {
            run.cluster.machines[machine].disk.keep_no_log();
        }
        run.cluster.start(machine);
    }
    run.pass(seconds(4)).unwrap();
    assert!(run.trust_disk(trusted).unwrap());
    run.commit_on_every_shard().unwrap();
    run.pass(seconds(if trims { 20 } else { 1 })).unwrap();
    Loss { run, witness, trusted, key, right_disk }
}

impl Loss {
    fn set_aside(&self) -> Vec<String> {
        self.run.cluster.machines[self.witness].disk.contents.set_aside()
    }

    /// The witness returns, and the cluster becomes whole with no operator.
    fn heal(&mut self) {
        self.run.cluster.start(self.witness);
        self.run.pass(seconds(10)).unwrap();
        self.run.recover().unwrap();
        assert!(self.run.status().healthy);
    }

    fn check_kept(mut self) {
        self.heal();
        let answer = self.run.call(self.trusted, read(slice::from_ref(&self.key))).unwrap();
        assert!(!format!("{answer:?}").contains("\"x\""), "nothing was lost: {answer:?}");
        let line = format!("SET {:?} \"x\"", self.key);
        assert!(self.set_aside().contains(&line), "{line} is not in {:?}", self.set_aside());
        let outcome = format!("OUTCOME {:?} Committed", self.key);
        assert!(self.set_aside().iter().any(|line| line.starts_with(&outcome)));
    }
}

pub(super) fn reboot(run: &mut Run, machine: usize) {
    run.cluster.crash(machine);
    run.cluster.machines[machine].disk.last_marks.clear();
    run.cluster.start(machine);
}

fn put_back(run: &mut Run, machine: usize, disk: Contents) {
    run.cluster.crash(machine);
    let Machine { disk: present, disk_spoiled, .. } = &mut run.cluster.machines[machine];
    (present.contents, *disk_spoiled) = (disk, true);
    reboot(run, machine);
}

pub(super) fn is_committed(run: &mut Run, machine: usize, key: &Blob) -> bool {
    let answer = run.call(machine, write(slice::from_ref(key))).unwrap();
    matches!(answer, Some(Answer::Final(Outcome::Committed { .. })))
}

pub(super) fn is_present(run: &mut Run, machine: usize, key: &Blob) -> Option<bool> {
    match run.call(machine, read(slice::from_ref(key))).unwrap() {
        Some(Answer::Snapshot { outputs, .. }) => Some(outputs != [Output::Nil]),
        _ => None,
    }
}

/// Like `pass_until`, but looks often enough to stop between two messages.
pub(super) fn creep_until(run: &mut Run, at_most: Duration, done: impl Fn(&Run) -> bool) {
    let end = run.cluster.now + at_most;
    while run.cluster.now < end && !done(run) {
        run.pass(Duration::from_micros(50)).unwrap();
    }
}

/// Of three machines, 0 is down and 1 has rebooted, so that it waits.
fn waiting_beside_a_dead_node() -> Run {
    let mut run = cluster(3);
    run.pass(seconds(5)).unwrap();
    run.cluster.crash(0);
    reboot(&mut run, 1);
    run.pass(seconds(3)).unwrap();
    run
}

#[test]
fn a_lost_write_is_set_aside_by_the_fenced_node_which_then_rejoins() {
    for trims in [false, true] {
        trust_a_disk(3, true, trims).check_kept();
    }
}

#[test]
fn a_lost_write_is_set_aside_although_the_fenced_node_has_a_slow_log_and_crashes() {
    for tenths in (5..60).step_by(5) {
        let mut loss = trust_a_disk(3, true, true);
        let Loss { run, witness, .. } = &mut loss;
        run.cluster.start(*witness);
        let until = run.cluster.now + millis(100 * tenths);
        run.cluster.machines[*witness].disk.slow_down(Lane::Log, seconds(1), until);
        run.pass(millis(100 * tenths - 1)).unwrap();
        run.cluster.crash(*witness);
        loss.check_kept();
    }
}

#[test]
fn a_lost_write_is_set_aside_however_often_a_disk_has_been_trusted_since() {
    let mut loss = trust_a_disk(3, true, false);
    for _ in 0..40 {
        reboot(&mut loss.run, loss.trusted);
        let other = loss.run.cluster.running().into_iter().find(|&it| it != loss.trusted).unwrap();
        // Each is made to take its disk for rolled back, so that they cannot vouch for each other.
        for machine in [loss.trusted, other] {
            loss.run.cluster.crash(machine);
            let marks = loss.run.cluster.machines[machine].disk.last_marks.values_mut();
            marks.for_each(|mark| mark.sync_seq += 9);
            loss.run.cluster.start(machine);
        }
        loss.run.pass(seconds(3)).unwrap();
        assert!([loss.trusted, other].iter().all(|&it| loss.run.trust_disk(it).unwrap()));
        loss.run.commit_on_every_shard().unwrap();
        loss.run.pass(seconds(2)).unwrap();
    }
    loss.check_kept();
}

#[test]
fn the_right_disk_of_a_node_that_was_trusted_on_an_old_one_keeps_the_lost_write() {
    // Of five, the shard map may keep its majority, and then there is no new history.
    for (nodes, trims) in [(3, false), (3, true), (5, false), (5, true)] {
        let Loss { mut run, trusted, right_disk, .. } = trust_a_disk(nodes, true, trims);
        run.cluster.expects_divergence = true;
        let last = right_disk.last_index(SHARD);
        put_back(&mut run, trusted, right_disk);
        run.pass(seconds(20)).unwrap();
        let disk = &run.cluster.machines[trusted].disk.contents;
        assert!(disk.is_diverged(SHARD) && disk.last_index(SHARD) == last);
        let status = format!("{:?}", run.ask(trusted, AdminRequest::Status).unwrap());
        assert!(status.contains("DIVERGED"), "{status}");
    }
}

#[test]
fn an_absent_node_that_returns_at_any_moment_makes_no_majority_beside_the_trusted_disk() {
    let is_rebuilt = |run: &Run, machine: usize| {
        let map = run.cluster.machines[machine].process.as_ref().and_then(|it| it.map.as_ref());
        map.is_some_and(|map| map.groups[&SHARD].rebuild.is_some())
    };
    for (tenths, waiting) in (15..45).flat_map(|tenths| [(tenths, 1), (tenths, 2)]) {
        let mut run = cluster(3);
        run.pass(seconds(5)).unwrap();
        run.cluster.crash(0);
        reboot(&mut run, waiting);
        run.pass(seconds(3)).unwrap();
        run.ask(waiting, trust_request()).unwrap();
        // The worst moment is when only the trusted node has the map that rebuilds the shard.
        creep_until(&mut run, millis(100 * tenths), |run| is_rebuilt(run, waiting));
        // From now on the third node hears only the one that was absent.
        run.cut(seconds(12), |from, to| (from == waiting) != (to == waiting));
        run.cluster.start(0);
        run.pass(seconds(3)).unwrap();
        let keys = [1, 2].map(|machine| (machine, run.unused_key(SHARD)));
        let written: Vec<_> =
            keys.iter().filter(|(via, key)| is_committed(&mut run, *via, key)).collect();
        run.pass(seconds(12)).unwrap();
        run.has_lost_disk = true;
        run.recover().unwrap();
        for (_, key) in written {
            assert_eq!(
                is_present(&mut run, 2, key),
                Some(true),
                "after {tenths} tenths of a second"
            );
        }
    }
}

#[test]
fn a_fence_outlasts_a_restart_though_the_command_got_no_further() {
    let mut run = waiting_beside_a_dead_node();
    run.ask(1, trust_request()).unwrap();
    let has_fenced = |run: &Run| {
        let map = run.cluster.machines[2].process.as_ref().and_then(|it| it.map.as_ref());
        map.is_some_and(|map| map.with_role(Role::Fenced).count() == 1)
    };
    creep_until(&mut run, seconds(10), has_fenced);
    assert!(has_fenced(&run) && run.cluster.map.as_ref().unwrap().groups[&SHARD].cuts.is_empty());
    // No repeated request must reach it after the restart.
    run.cut(seconds(10), |from, _| from == 1);
    [1, 2].into_iter().for_each(|machine| run.cluster.crash(machine));
    [0, 2].into_iter().for_each(|machine| run.cluster.start(machine));
    run.pass(seconds(3)).unwrap();
    let key = run.unused_key(SHARD);
    assert!(has_fenced(&run) && !is_committed(&mut run, 2, &key));
}

#[test]
fn a_restart_takes_the_word_back_only_until_a_node_has_been_fenced() {
    for has_fenced in [false, true] {
        let mut run = waiting_beside_a_dead_node();
        run.ask(1, trust_request()).unwrap();
        let is_due = |run: &Run| {
            let map = run.cluster.machines[1].process.as_ref().and_then(|it| it.map.as_ref());
            !has_fenced || map.is_some_and(|map| map.with_role(Role::Fenced).count() == 1)
        };
        run.pass(millis(100)).unwrap();
        creep_until(&mut run, seconds(10), is_due);
        run.cluster.crash(1);
        run.cluster.start(1);
        run.pass(seconds(20)).unwrap();
        let key = run.unused_key(SHARD);
        assert_eq!(is_committed(&mut run, 2, &key), has_fenced);
    }
}

/// Machines 1 and 2 are trusted, and restart between the reading of their logs and the rebuild.
fn restarted_before_the_rebuild(do_reboot: bool) -> Run {
    let mut run = cluster_with(3, |_| {});
    run.pass(seconds(5)).unwrap();
    // Machine 0 answers the command, so it is not fenced, but it is no witness for now.
    run.cluster.network.blocked = vec![(0, Kind::Replication)];
    (1..3).for_each(|machine| reboot(&mut run, machine));
    run.pass(seconds(3)).unwrap();
    (1..3).for_each(|machine| drop(run.ask(machine, trust_request()).unwrap()));
    let is_held = |run: &Run| {
        let vote = |it: &Machine| it.disk.contents.vote(SHARD);
        run.cluster.machines[1..3].iter().all(|it| vote(it) == Some(ReplicaId(u64::MAX)))
    };
    creep_until(&mut run, seconds(10), is_held);
    assert!(is_held(&run));

    // For all that they know afterwards, the plan is on its way.
    (1..3).for_each(|machine| run.cluster.crash(machine));
    for machine in 1..3 {
        if do_reboot { reboot(&mut run, machine) } else { run.cluster.start(machine) }
    }
    run.cluster.network.blocked.clear();
    run.pass(seconds(20)).unwrap();
    run
}

#[test]
fn a_wait_that_was_read_for_a_rebuild_outlasts_restarts_and_ends_on_the_next_word() {
    // A reboot voids the first word.
    let mut run = restarted_before_the_rebuild(true);
    let key = run.unused_key(SHARD);
    assert!(!is_committed(&mut run, 0, &key));
    let verdict = run.status().verdict;
    assert!(verdict.contains("trust-disk"), "{verdict}");
    assert!(run.trust_disk(1).unwrap());
    run.commit_on_every_shard().unwrap();
}

#[test]
fn a_rebuild_that_a_restart_has_interrupted_is_finished_with_no_second_word() {
    let mut run = restarted_before_the_rebuild(false);
    let key = run.unused_key(SHARD);
    assert!(is_committed(&mut run, 0, &key), "the command must be run again");
}

/// An expected failure: journal/bugs/old-disks/word-forgotten-at-restart.md says why.
#[test]
#[should_panic(expected = "the command must be run again")]
fn a_rebuild_that_a_reboot_has_interrupted_is_finished_with_no_second_word() {
    let mut run = restarted_before_the_rebuild(true);
    let key = run.unused_key(SHARD);
    assert!(is_committed(&mut run, 0, &key), "the command must be run again");
}

#[test]
fn nothing_is_acknowledged_until_a_second_survivor_votes_again() {
    let mut run = waiting_beside_a_dead_node();
    run.cluster.network.blocked = vec![(1, Kind::Replication), (2, Kind::Replication)];
    assert!(run.trust_disk(1).unwrap());
    let key = run.unused_key(SHARD);
    assert!(run.cluster.leaders().contains_key(&SHARD) && !is_committed(&mut run, 1, &key));
    run.cluster.network.blocked.clear();
    run.commit_on_every_shard().unwrap();
}

#[test]
fn no_node_is_fenced_until_the_trusted_disks_are_a_majority_of_every_group() {
    let mut run = waiting_beside_a_dead_node();
    reboot(&mut run, 2);
    run.pass(seconds(3)).unwrap();
    let answer = loop {
        match run.ask(1, trust_request()).unwrap().unwrap() {
            AdminAnswer::Waiting(_) => run.pass(millis(100)).unwrap(),
            answer => break answer,
        }
    };
    let AdminAnswer::DiskTrusted { fenced, awaits: Some(awaits), .. } = answer else {
        panic!("{answer:?}")
    };
    assert!(fenced.is_empty() && awaits.contains("m2"), "{awaits}");
    run.pass(seconds(10)).unwrap();

    let node = run.cluster.machines[0].node;
    run.cluster.start(0);
    run.recover().unwrap();
    assert_eq!(run.cluster.machines[0].node, node);
}

#[test]
fn shards_that_wait_for_the_map_do_not_keep_its_disks_from_being_trusted() {
    let mut run = cluster_with(9, |setup| setup.shards = 3);
    run.pass(seconds(30)).unwrap();
    let map = run.cluster.map.clone().unwrap();
    let of_map = map.nodes_of(GroupId::MAP);
    let share_a_shard = |pair: &&[NodeId]| {
        (0..3).any(|shard| pair.iter().all(|node| map.nodes_of(GroupId(shard)).contains(node)))
    };
    let pairs: Vec<_> = of_map.iter().flat_map(|&a| of_map.iter().map(move |&b| [a, b])).collect();
    let dead =
        pairs.iter().map(|it| &it[..]).find(|it| it[0] != it[1] && !share_a_shard(it)).unwrap();
    let dead: Vec<_> = dead.iter().map(|&node| run.cluster.home(node)).collect();
    (0..9).for_each(|machine| run.cluster.crash(machine));
    (0..9).filter(|it| !dead.contains(it)).for_each(|machine| reboot(&mut run, machine));
    // The shards beside a dead node begin to wait only once the map is back.
    for _ in 0..2 {
        run.pass(seconds(5)).unwrap();
        for machine in run.cluster.running() {
            run.trust_disk(machine).unwrap();
        }
    }
    run.commit_on_every_shard().unwrap();
}

#[test]
fn a_disk_that_is_known_to_be_old_does_not_found_the_new_group_for_the_map() {
    for (old, sound) in [(1, 2), (2, 1)] {
        let mut run = cluster(3);
        run.pass(seconds(5)).unwrap();
        [0, old].into_iter().for_each(|machine| run.cluster.crash(machine));
        run.cluster.machines[old].disk.last_marks.values_mut().for_each(|it| it.sync_seq += 9);
        run.cluster.start(old);
        run.pass(seconds(3)).unwrap();
        assert!(run.trust_disk(old).unwrap());
        let rebuild = run.cluster.map.as_ref().unwrap().groups[&GroupId::MAP].rebuild.clone();
        assert_eq!(rebuild.unwrap().source.node(), run.cluster.machines[sound].node);
    }
}

#[test]
fn the_feed_goes_on_after_a_disk_was_rightly_trusted() {
    let mut run = cluster(3);
    run.enable_history().unwrap();
    run.commit_on_every_shard().unwrap();
    run.cluster.crash(0);
    reboot(&mut run, 1);
    run.pass(seconds(3)).unwrap();
    assert!(run.trust_disk(1).unwrap());
    run.commit_on_every_shard().unwrap();
    assert_eq!(run.read_whole_feed().unwrap(), None);
}

#[test]
fn preferring_availability_trusts_a_disk_unless_it_is_known_to_be_old() {
    for is_old in [false, true] {
        let mut run = cluster_with(3, |setup| setup.tuning.placement.prefer_availability = true);
        run.pass(seconds(5)).unwrap();
        let copy = run.cluster.machines[1].disk.contents.clone();
        run.commit_on_every_shard().unwrap();
        (0..2).for_each(|machine| run.cluster.crash(machine));
        if is_old {
            (run.cluster.machines[1].disk.contents, run.cluster.machines[1].disk_spoiled) =
                (copy, true);
            run.cluster.start(1);
            run.pass(seconds(10)).unwrap();
        }
        reboot(&mut run, 1);
        run.pass(seconds(10)).unwrap();
        let key = run.unused_key(SHARD);
        assert_eq!(is_committed(&mut run, 2, &key), !is_old);
    }
}

#[test]
fn a_user_whose_deletion_only_the_absent_node_knows_of_is_switched_off() {
    for is_old in [false, true] {
        let mut run = cluster(3);
        let set_users = |run: &mut Run, edition, names: &[&str]| {
            let by_name =
                names.iter().map(|&it| (it.into(), Arc::new(User::superuser()))).collect();
            run.ask(0, AdminRequest::ProposeUsers(Users { edition, by_name }.into())).unwrap();
            run.pass(seconds(3)).unwrap();
        };
        run.pass(seconds(5)).unwrap();
        set_users(&mut run, 1, &["leaver", "operator", "player"]);
        let copies = [1, 2].map(|it| (it, run.cluster.machines[it].disk.contents.clone()));
        set_users(&mut run, 2, &["operator", "player"]);
        (0..3).for_each(|machine| run.cluster.crash(machine));
        for (machine, copy) in copies {
            if is_old {
                run.cluster.machines[machine].disk.contents = copy;
                run.cluster.start(machine);
            } else {
                reboot(&mut run, machine);
            }
        }
        run.pass(seconds(3)).unwrap();
        assert!((1..3).all(|machine| run.trust_disk(machine).unwrap()));
        let users = &run.cluster.map.as_ref().unwrap().users.by_name;
        let enabled: Vec<_> =
            users.iter().filter(|(_, it)| it.enabled).map(|(name, _)| name).collect();
        assert_eq!(enabled, if is_old { &["operator"][..] } else { &["operator", "player"] });
    }
}

/// Machine 2's disk is copied, and trusted once beside 0 and once beside 1. Each history gets a key.
fn trust_one_copy_twice() -> (Run, [Blob; 2]) {
    let mut run = cluster(3);
    run.pass(seconds(5)).unwrap();
    let copy = run.cluster.machines[2].disk.contents.clone();
    (0..3).for_each(|machine| run.cluster.crash(machine));
    let map = run.cluster.map.clone();
    let keys = [0, 1].map(|beside| {
        run.cluster.map.clone_from(&map);
        run.cluster.crash(1 - beside);
        run.pass(seconds(1)).unwrap();
        put_back(&mut run, 2, copy.clone());
        run.cluster.start(beside);
        run.pass(seconds(3)).unwrap();
        assert!(run.trust_disk(2).unwrap());
        let key = run.unused_key(SHARD);
        run.pass(seconds(5)).unwrap();
        assert!(is_committed(&mut run, beside, &key));
        key
    });
    run.cluster.has_two_histories = true;
    (run, keys)
}

#[test]
fn a_node_from_another_history_keeps_its_files_as_they_are_and_changes_nothing() {
    let (mut run, [earlier, later]) = trust_one_copy_twice();
    let node = run.cluster.machines[0].node;
    run.cluster.start(0);
    run.pass(seconds(5)).unwrap();
    assert_eq!((run.cluster.running(), run.cluster.machines[0].node), (vec![1, 2], node));
    assert_eq!(
        [&earlier, &later].map(|key| is_present(&mut run, 1, key)),
        [Some(false), Some(true)]
    );
}

#[test]
fn a_node_that_joined_another_history_stops_once_it_has_met_most_of_the_shard_maps_group() {
    let mut run = cluster(3);
    run.pass(seconds(5)).unwrap();
    let (map, copies) =
        (run.cluster.map.clone(), [1, 2].map(|it| run.cluster.machines[it].disk.contents.clone()));
    run.cluster.crash(0);
    reboot(&mut run, 1);
    run.pass(seconds(3)).unwrap();
    assert!(run.trust_disk(1).unwrap());
    run.cluster.start(0);
    run.recover().unwrap();
    let newcomer = run.cluster.machines[0].node;

    (0..3).for_each(|machine| run.cluster.crash(machine));
    run.pass(seconds(1)).unwrap();
    run.cluster.map = map;
    [1, 2].into_iter().zip(copies).for_each(|(machine, copy)| put_back(&mut run, machine, copy));
    run.pass(seconds(3)).unwrap();
    assert!((1..3).all(|machine| run.trust_disk(machine).unwrap()));
    run.pass(seconds(5)).unwrap();
    run.cluster.has_two_histories = true;
    run.cluster.start(0);
    run.pass(seconds(10)).unwrap();
    assert_eq!((run.cluster.running(), run.cluster.machines[0].node), (vec![1, 2], newcomer));
    let met = |(_, machine, event): &&(_, usize, Event)| {
        *machine == 0 && matches!(event, Event::OtherHistory { .. })
    };
    assert_eq!(run.cluster.events.iter().filter(met).count(), 2);
    run.commit_on_every_shard().unwrap();
}

#[test]
fn a_lost_write_is_set_aside_though_its_replica_has_been_replaced() {
    let mut loss = trust_a_disk(4, true, false);
    let witness = loss.witness;
    loss.run.pass_until(seconds(120), |run| !holders(run).contains(&witness)).unwrap();
    assert!(!holders(&loss.run).contains(&witness));
    loss.check_kept();
}

#[test]
fn a_lost_write_is_set_aside_though_a_new_node_has_taken_the_address() {
    let mut loss = trust_a_disk(3, true, false);
    let Loss { run, witness, .. } = &mut loss;
    let machine = &run.cluster.machines[*witness];
    let (node, files) = (machine.node, machine.disk.contents.clone());
    run.cluster.erase(*witness);
    run.cluster.start(*witness);
    run.recover().unwrap();
    run.cluster.crash(*witness);
    let machine = &mut run.cluster.machines[*witness];
    (machine.node, machine.disk.contents, machine.disk_spoiled) = (node, files, true);
    loss.check_kept();
}

#[test]
fn nothing_is_set_aside_that_the_trusted_disk_had_too() {
    for trims in [false, true] {
        let mut loss = trust_a_disk(3, false, trims);
        loss.heal();
        assert_eq!(loss.set_aside(), [""; 0]);
    }
}

#[test]
fn status_says_to_bring_back_a_node_to_which_an_old_map_gives_no_replica() {
    let mut run = cluster_with(1, |_| {});
    // A newcomer dies before it has been filled, and its replicas are called off.
    run.cluster.network.blocked = vec![(1, Kind::Replication)];
    run.inject(Fault::Join, 0);
    run.pass(seconds(2)).unwrap();
    run.cluster.crash(1);
    run.cluster.network.blocked.clear();
    run.pass(seconds(30)).unwrap();
    let map = run.cluster.map.clone().unwrap();
    assert!(map.members.len() == 2 && map.groups.values().all(|it| it.replicas().count() == 1));
    let snapshot = run.cluster.machines[0].disk.contents.clone();

    // It returns, and becomes a voter.
    run.cluster.start(1);
    run.pass(seconds(30)).unwrap();
    assert_eq!(run.cluster.leaders()[&SHARD].1.membership.voters.len(), 2);
    run.commit_on_every_shard().unwrap();

    (0..2).for_each(|machine| run.cluster.crash(machine));
    let machine = &mut run.cluster.machines[0];
    machine.disk.last_marks.clear();
    (machine.disk.contents, machine.disk_spoiled) = (snapshot, true);
    run.cluster.start(0);
    run.pass(seconds(5)).unwrap();
    let verdict = run.status().verdict;
    assert!(
        verdict.contains("a missing replica") && verdict.contains("bring it back"),
        "{verdict}"
    );
}
