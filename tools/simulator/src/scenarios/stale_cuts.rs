//! Recoveries from a survivor whose log has a split's cut, which may or may not have committed.

use std::time::Duration;

use tallyport_model::{
    Blob, GroupId, Slot,
    disk::Cut,
    placement::AdminRequest,
    quorum_recovery::{PartState, RecoveryReport},
    request::Request,
};

use super::{
    cluster,
    recoveries::{Command, is_present, lose},
};
use crate::{
    rng::{millis, seconds},
    run::Run,
    steps::set,
};

const PARENT: GroupId = GroupId(0);
const MIDDLE: Slot = Slot(2048);
const STEP: Duration = Duration::from_micros(50);

struct Split {
    run: Run,
    /// Keys in both halves of the parent, from before the split.
    keys: Vec<Blob>,
}

impl Split {
    fn begin() -> Split {
        let mut run = cluster(3);
        let keys = Vec::from_iter((0..20).map(|_| run.unused_key(PARENT)));
        assert!(keys.iter().any(|key| Slot::of(key) >= MIDDLE));
        for key in &keys {
            let steps = vec![set(key, None, "old".into())];
            run.retry_until_final(Request::Write { steps, idempotency_key: None }).unwrap();
        }
        run.pass(seconds(20)).unwrap();
        let leaders = run.cluster.leaders();
        run.cluster.admin(leaders[&GroupId::MAP].0, AdminRequest::Split(MIDDLE));
        Split { run, keys }
    }

    fn leader(&self) -> Option<usize> {
        self.run.cluster.leaders().get(&PARENT).map(|&(machine, _)| machine)
    }

    /// Returns how long that took.
    fn await_cut(&mut self) -> Duration {
        let began = self.run.cluster.now;
        while !self.run.cluster.history.owners.has_logged_a_cut() {
            assert!(self.run.cluster.now - began < seconds(5), "there is no cut");
            self.run.pass(STEP).unwrap();
        }
        self.run.cluster.now - began
    }

    /// Loses the other two machines, and expects every old key after the recovery. Returns the listing, and
    /// the place in the parent's log from which it went on.
    fn recover_from(&mut self, survivor: usize) -> (RecoveryReport, Cut) {
        let (run, lost) = (&mut self.run, [1, 2].map(|it| (survivor + it) % 3));
        lose(run, &lost);
        run.cluster.network.isolated_replicas.clear();
        let mut command = Command::new(run, survivor, &lost);
        let report = command.list(run);
        command.finish(run);
        assert!(self.keys.iter().all(|key| is_present(run, key)), "an old key is lost");
        run.pass(seconds(5)).unwrap();
        assert!(!run.cluster.is_splitting());
        assert!(self.keys.iter().all(|key| is_present(run, key)), "the split has lost a key");
        let cut = run.cluster.map.as_ref().unwrap().groups[&PARENT].cuts[0];
        assert_eq!(report.shards[0].last_entry, cut.last.index);
        (report, cut)
    }
}

/// The majority is lost at each stage of the successor's copy, from before it begins until after its own cut.
#[test]
fn a_child_keeps_its_keys_although_its_parents_survivor_has_a_cut_that_is_older_than_its_copy() {
    let (until_cut, mut discarded) = (Split::begin().await_cut(), 0);
    for delay in (0..=800).step_by(25) {
        let mut split = Split::begin();
        split.run.pass(until_cut - STEP).unwrap();
        let leader = split.leader().unwrap();
        split.run.cluster.network.isolated_replicas.push((leader, PARENT));
        split.await_cut();

        // The parent anchors a trade, which only the successor can commit.
        let run = &mut split.run;
        let mut keys = std::iter::repeat_with(|| run.unused_key(PARENT));
        let anchored = keys.find(|key| Slot::of(key) < MIDDLE).unwrap();
        let other = run.unused_key(GroupId(1));
        let steps =
            vec![set(&anchored, None, Blob::new(&[b'x'; 200])), set(&other, None, "x".into())];
        run.cluster.request_of(leader, 0, Request::Write { steps, idempotency_key: None });

        let deadline = run.cluster.now + seconds(5);
        while split.leader().is_none_or(|it| it == leader) {
            assert!(split.run.cluster.now < deadline, "there is no successor");
            split.run.pass(millis(1)).unwrap();
        }
        split.run.pass(millis(delay)).unwrap();
        let (report, cut) = split.recover_from(leader);
        discarded += usize::from(cut.discards_tail());

        let mut parts = report.transactions.iter().flat_map(|it| &it.parts);
        let is_listed = parts.any(|it| it.shard == PARENT.0 && it.state == PartState::Applied);
        let is_applied = is_present(&mut split.run, &anchored);
        assert!(is_applied || !is_listed, "a discarded write is called applied, at {delay} ms");
        let is_whole = is_applied == is_present(&mut split.run, &other);
        assert!(is_whole || !report.transactions.is_empty(), "a half is not listed, at {delay} ms");
    }
    assert!(discarded > 0);
}

/// The majority is lost at each step from the logging of the cut until the child serves.
#[test]
fn a_recovery_keeps_a_cut_that_may_have_committed() {
    for (steps, place) in (0..24).flat_map(|steps| (0..3).map(move |place| (steps, place))) {
        let mut split = Split::begin();
        split.await_cut();
        let leader = split.leader().unwrap();
        split.run.pass(STEP * steps * steps).unwrap();
        let (_, cut) = split.recover_from((leader + place) % 3);
        assert!(!cut.discards_tail());
    }
}
