//! An operator trusts a snapshot that nothing knows to be old, while the only node with the last commit is away.

use tallyport_model::{
    Blob, GroupId,
    placement::AdminRequest,
    request::{Answer, IdempotencyKey, Outcome, Request},
};

use super::cluster_with;
use crate::{
    disk::Lane,
    fault_kinds::Fault,
    faults::single::read,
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
    let request = Request::Write { steps: vec![set(&key, None, "x".into())], idempotency_key };
    let answer = run.call(witness, request).unwrap();
    assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
    [witness, trusted].into_iter().for_each(|machine| run.cluster.crash(machine));
    let machine = &mut run.cluster.machines[trusted];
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
    run.ask(trusted, AdminRequest::TrustDisk).unwrap();
    run.commit_on_every_shard().unwrap();
    run.pass(seconds(if trims { 20 } else { 1 })).unwrap();
    Loss { run, witness, trusted, key }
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
        let answer = self.run.call(self.trusted, read(std::slice::from_ref(&self.key))).unwrap();
        assert!(!format!("{answer:?}").contains("\"x\""), "nothing was lost: {answer:?}");
        let line = format!("SET {:?} \"x\"", self.key);
        assert!(self.set_aside().contains(&line), "{line} is not in {:?}", self.set_aside());
        let outcome = format!("OUTCOME {:?} Committed", self.key);
        assert!(self.set_aside().iter().any(|line| line.starts_with(&outcome)));
    }
}

#[test]
fn a_lost_write_is_set_aside_before_an_append_overwrites_it() {
    trust_a_disk(3, true, false).check_kept();
}

#[test]
fn a_lost_write_is_set_aside_before_a_snapshot_replaces_it() {
    trust_a_disk(3, true, true).check_kept();
}

#[test]
fn a_lost_write_is_set_aside_although_the_log_is_slower_than_the_snapshot_and_the_node_crashes() {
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
fn a_lost_write_is_set_aside_before_its_replica_is_deleted() {
    let mut loss = trust_a_disk(4, true, false);
    let witness = loss.witness;
    loss.run.pass_until(seconds(120), |run| !holders(run).contains(&witness)).unwrap();
    assert!(!holders(&loss.run).contains(&witness));
    loss.check_kept();
}

#[test]
fn a_lost_write_is_set_aside_before_a_forgotten_node_gives_up_its_files() {
    let mut loss = trust_a_disk(3, true, false);
    let Loss { run, witness, .. } = &mut loss;
    let machine = &run.cluster.machines[*witness];
    let (node, files) = (machine.node, machine.disk.contents.clone());
    run.cluster.erase(*witness);
    run.cluster.start(*witness);
    let is_forgotten = |run: &Run| !run.cluster.map.as_ref().unwrap().members.contains_key(&node);
    run.pass_until(seconds(600), is_forgotten).unwrap();
    assert!(is_forgotten(run));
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
