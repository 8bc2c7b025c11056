//! Recoveries from a survivor whose log has a split's cut, which may or may not have committed.

use std::time::Duration;

use tallyport_model::{
    Address, Blob, Endpoint, Envelope, GroupId, Message, Slot, Timestamp, codec,
    disk::{Cut, DiskEvent},
    placement::AdminRequest,
    protocol::ToShard,
    quorum_recovery::{PartState, RecoveryReport},
    replication::TERMS_PER_GENERATION,
    request::Request,
    rows::names::Prefix,
    split::{self, Chunk, Session},
};
use tallyport_node::Input;

use super::{
    cluster_with,
    recoveries::{Command, has_the_instruction, is_present, lose},
    trusted_disks::reboot,
};
use crate::{
    network::Kind,
    rng::{millis, seconds},
    run::Run,
    steps::set,
};

const PARENT: GroupId = GroupId(0);
const CHILD: GroupId = GroupId(super::SHARDS);
const MIDDLE: Slot = Slot(2048);
const STEP: Duration = Duration::from_micros(50);

struct Split {
    run: Run,
    /// Keys in both halves of the parent, from before the split.
    keys: Vec<Blob>,
}

impl Split {
    fn begin() -> Split {
        Split::begin_in(cluster_with(3, |_| {}), |_| {})
    }

    fn begin_in(mut run: Run, last_step: impl FnOnce(&mut Run)) -> Split {
        let keys = Vec::from_iter((0..20).map(|_| run.unused_key(PARENT)));
        assert!(keys.iter().any(|key| Slot::of(key) >= MIDDLE));
        for key in &keys {
            let steps = vec![set(key, None, "old".into())];
            run.retry_until_final(Request::Write { steps: steps.into(), idempotency_key: None })
                .unwrap();
        }
        run.pass(seconds(20)).unwrap();
        last_step(&mut run);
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

    /// The leader logs a cut that reaches nobody. Returns its machine, whose replica stays isolated.
    fn strand_cut(&mut self, until_cut: Duration) -> usize {
        self.run.pass(until_cut - STEP).unwrap();
        let leader = self.leader().unwrap();
        self.run.cluster.network.isolated_replicas.push((leader, PARENT));
        self.await_cut();
        leader
    }

    fn expect_every_key(&mut self) {
        let run = &mut self.run;
        run.cluster.network.blocked.clear();
        assert!(self.keys.iter().all(|key| is_present(run, key)), "an old key is lost");
        run.pass(seconds(5)).unwrap();
        assert!(!run.cluster.is_splitting());
        assert!(self.keys.iter().all(|key| is_present(run, key)), "the split has lost a key");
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
        self.expect_every_key();
        let cut = self.run.cluster.map.as_ref().unwrap().groups[&PARENT].cuts[0];
        assert_eq!(report.shards[0].last_entry, cut.last.index);
        (report, cut)
    }
}

#[test]
fn a_child_keeps_its_keys_although_its_parents_survivor_has_a_cut_that_is_older_than_its_copy() {
    assert!(count_discarded_cuts() > 0);
}

/// The majority is lost at each stage of the successor's copy, from before it begins until after its own cut.
fn count_discarded_cuts() -> usize {
    let (until_cut, mut discarded) = (Split::begin().await_cut(), 0);
    for delay in (0..=800).step_by(25) {
        let mut split = Split::begin();
        let leader = split.strand_cut(until_cut);

        // The parent anchors a trade, which only the successor can commit.
        let run = &mut split.run;
        let mut keys = std::iter::repeat_with(|| run.unused_key(PARENT));
        let anchored = keys.find(|key| Slot::of(key) < MIDDLE).unwrap();
        let other = run.unused_key(GroupId(1));
        let steps =
            vec![set(&anchored, None, Blob::new(&[b'x'; 200])), set(&other, None, "x".into())];
        run.cluster.request_of(
            leader,
            0,
            Request::Write { steps: steps.into(), idempotency_key: None },
        );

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
    discarded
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

/// Blocks these kinds of message, and no others.
fn block(run: &mut Run, kinds: &[Kind]) {
    let blocked = (0..3).flat_map(|machine| kinds.iter().map(move |&kind| (machine, kind)));
    run.cluster.network.blocked = blocked.collect();
}

/// A split, and the key of an acknowledged trade whose intent the cut will carry.
fn split_over_an_intent() -> (Split, Blob) {
    let mut carried = Blob::default();
    let run = cluster_with(3, |setup| {
        // A coordinator that remembered the commit would tell the child.
        setup.tuning.coordinator.max_outcome_bytes = 0;
    });
    let split = Split::begin_in(run, |run| {
        let mut keys = std::iter::repeat_with(|| run.unused_key(PARENT));
        carried = keys.find(|key| Slot::of(key) >= MIDDLE).unwrap();
        let leaders = run.cluster.leaders();
        let is_elsewhere = |it: &GroupId| leaders[it].0 != leaders[&PARENT].0;
        let anchor = (1..super::SHARDS).map(GroupId).rfind(is_elsewhere).unwrap();
        let anchored = run.unused_key(anchor);
        let steps =
            vec![set(&anchored, None, Blob::new(&[b'x'; 200])), set(&carried, None, "x".into())];
        block(run, &[Kind::Resolve, Kind::Status]);
        let trade = Request::Write { steps: steps.into(), idempotency_key: None };
        let call = run.cluster.request_of(leaders[&anchor].0, 0, trade);
        run.await_answer(call).unwrap();
    });
    (split, carried)
}

fn replicas_of(shard: GroupId) -> impl Iterator<Item = (usize, GroupId)> {
    (0..3).map(move |machine| (machine, shard))
}

/// Once the anchor has forgotten the trade, damages every replica of these shards but these.
fn leave_only(run: &mut Run, survivors: &[(usize, GroupId)]) {
    block(run, &[]);
    run.pass(seconds(30)).unwrap();
    lose(run, &[]);
    let replicas = survivors.iter().flat_map(|&(_, shard)| replicas_of(shard));
    for (machine, shard) in replicas.filter(|it| !survivors.contains(it)) {
        run.cluster.machines[machine].disk_spoiled = true;
        let event = DiskEvent::Damaged { group: Some(shard), detail: "a bad checksum".into() };
        run.cluster.post_disk_event(machine, event);
    }
    run.pass(seconds(5)).unwrap();
}

/// After the recovery, a handover between machines takes as long as a large copy would.
fn expect_completion(mut split: Split, carried: &Blob, rebuilt: &[GroupId]) {
    let run = &mut split.run;
    run.cluster.network.isolated_replicas.clear();
    block(run, &[Kind::Handover]);
    run.pass(seconds(5)).unwrap();
    let mut command = Command::new(run, 0, &[]);
    let report = command.list(run);
    assert_eq!(Vec::from_iter(report.shards.iter().map(|it| GroupId(it.shard))), rebuilt);
    command.finish(run);
    run.pass(seconds(20)).unwrap();
    split.expect_every_key();
    assert!(is_present(&mut split.run, carried), "the carried intent is aborted");
}

#[test]
fn a_carried_intent_is_completed_if_only_the_parent_is_rebuilt() {
    let until_cut = split_over_an_intent().0.await_cut();
    let (mut split, carried) = split_over_an_intent();
    let stranded = split.strand_cut(until_cut);
    // The successor resolves the intent, and finds no child whose new copy would disprove the cut.
    let run = &mut split.run;
    run.cluster.network.isolated_replicas = replicas_of(PARENT).chain(replicas_of(CHILD)).collect();
    run.pass(seconds(5)).unwrap();
    run.cluster.network.isolated_replicas.retain(|&it| it.1 == CHILD || it.0 == stranded);
    leave_only(run, &[(stranded, PARENT)]);
    expect_completion(split, &carried, &[PARENT]);
}

#[test]
fn a_carried_intent_is_completed_if_only_the_child_is_rebuilt() {
    let (mut split, carried) = split_over_an_intent();
    split.await_cut();
    let (leader, run) = (split.leader().unwrap(), &mut split.run);
    let survivor = ((run.cluster.leaders()[&CHILD].0 + 1) % 3, CHILD);
    run.cluster.network.isolated_replicas.push(survivor);
    // The parent commits its cut, and can commit nothing more until the child is lost.
    while run.cluster.leaders()[&PARENT].1.split.shards == 0 {
        run.pass(STEP).unwrap();
    }
    run.cluster.network.isolated_replicas.extend(replicas_of(PARENT));
    leave_only(run, &[survivor]);
    run.cluster.network.isolated_replicas = vec![(leader, PARENT)];
    run.pass(seconds(5)).unwrap();
    expect_completion(split, &carried, &[CHILD]);
}

#[test]
fn a_carried_intent_is_completed_although_the_map_calls_its_split_finished() {
    let (mut split, carried) = split_over_an_intent();
    split.await_cut();
    // One machine has the cut and hears no more of the parent, and another lacks the handover.
    let run = &mut split.run;
    let leader = run.cluster.leaders()[&CHILD].0;
    let survivors = [(leader, PARENT), ((leader + 1) % 3, CHILD)];
    run.cluster.network.isolated_replicas.extend(replicas_of(CHILD));
    run.pass(seconds(3)).unwrap();
    run.cluster.network.isolated_replicas = survivors.into();
    leave_only(run, &survivors);
    assert!(!run.cluster.is_splitting());
    expect_completion(split, &carried, &[PARENT, CHILD]);
}

/// The term of the parent's leader whose copy this machine's replica of the child has. It is 0 once the
/// child has become a shard.
fn term_of_copy(run: &Run, machine: usize) -> u64 {
    const RECEIVED: &[u8] = &[Prefix::Ledger as u8, 33];
    let rows = &run.cluster.machines[machine].disk.rows(CHILD).unwrap().rows;
    rows.get(&Blob::new(RECEIVED))
        .map_or(0, |row| codec::take::<Session>(&mut &row[..]).unwrap().term)
}

#[test]
fn a_child_keeps_its_keys_although_a_second_rebuild_revives_a_cut_that_the_first_lacked() {
    let revived = (0..8).filter(|&nth| rebuilds_twice(millis(37) * nth)).count();
    assert!(revived > 0, "the stranded machine never gets the second copy");
}

/// The second copy races with the child's return to the stranded machine. Returns whether that got it.
fn rebuilds_twice(delay: Duration) -> bool {
    let mut split = Split::begin();
    let stranded = split.strand_cut(Split::begin().await_cut());
    let (run, [source, absent]) = (&mut split.run, [1, 2].map(|it| (stranded + it) % 3));
    // The successor cannot cut while a replica of the child is behind.
    run.cluster.network.isolated_replicas.push((absent, CHILD));
    run.pass(seconds(4)).unwrap();
    lose(run, &[absent]);
    [stranded, source].into_iter().for_each(|machine| reboot(run, machine));
    run.pass(seconds(4) + delay).unwrap();
    let mut command = Command::new(run, source, &[absent]);
    command.list(run);
    let is_copied_again = |run: &Run| term_of_copy(run, stranded) >= TERMS_PER_GENERATION;
    command.poll(run, 600, is_copied_again);
    run.pass_until(seconds(10), is_copied_again).unwrap();
    let has_second_copy = is_copied_again(run);

    lose(run, &[source]);
    run.cluster.network.isolated_replicas.clear();
    let mut command = Command::new(run, stranded, &[source]);
    command.list(run);
    command.finish(run);
    split.expect_every_key();
    has_second_copy
}

#[test]
fn a_child_keeps_its_keys_although_a_lost_leaders_copy_reaches_it_only_after_the_listing() {
    let taken = (0..8).filter(|&nth| takes_late_copy(millis(17) * nth)).count();
    assert!(taken > 0, "the child never takes the chunk");
}

/// The chunk races with the rebuilt parent's handover. Returns whether it won.
fn takes_late_copy(delay: Duration) -> bool {
    let mut split = Split::begin();
    let stranded = split.strand_cut(Split::begin().await_cut());
    let (run, lost) = (&mut split.run, [1, 2].map(|it| (stranded + it) % 3));
    lose(run, &lost);
    run.cluster.network.isolated_replicas.clear();
    run.pass(delay).unwrap();
    let mut command = Command::new(run, stranded, &lost);
    command.list(run);
    command.poll(run, 600, |run| has_the_instruction(run, stranded));

    // A successor's first chunk comes just as the child has a leader again.
    let (term, node) = (term_of_copy(run, stranded) + 1, run.cluster.machines[stranded].node);
    let chunk = Chunk { number: 0, changes: Default::default(), keys: None };
    let chunk = Box::new(split::Message::Chunk(Session { term, count: 1 }, chunk));
    let [from, to] = [PARENT, CHILD].map(|it| Address { node, endpoint: Endpoint::Group(it) });
    let late = Envelope::new(from, to, Timestamp(0), Message::Shard(ToShard::Split(chunk)));
    let deadline = run.cluster.now + seconds(5);
    while term_of_copy(run, stranded) == term - 1 {
        assert!(run.cluster.now < deadline, "the child takes neither the chunk nor the handover");
        run.cluster.post(stranded, to.endpoint.worker(2), Input::Frame(late.to_frame()));
        run.pass(STEP).unwrap();
    }
    let is_taken = term_of_copy(run, stranded) >= term;
    command.finish(run);
    split.expect_every_key();
    is_taken
}

#[test]
fn a_child_keeps_its_keys_although_trusted_old_disks_revive_a_cut() {
    let mut split = Split::begin();
    let stranded = split.strand_cut(Split::begin().await_cut());
    let (run, [old, absent]) = (&mut split.run, [1, 2].map(|it| (stranded + it) % 3));
    let (old_disk, term) =
        (run.cluster.machines[old].disk.contents.clone(), term_of_copy(run, stranded));
    run.cluster.network.isolated_replicas.push((absent, CHILD));
    run.pass(seconds(4)).unwrap();
    assert!(term_of_copy(run, stranded) > term);

    lose(run, &[old, absent]);
    let machine = &mut run.cluster.machines[old];
    (machine.disk.contents, machine.disk_spoiled) = (old_disk, true);
    [stranded, old].into_iter().for_each(|machine| reboot(run, machine));
    run.cluster.network.isolated_replicas.clear();
    run.pass(seconds(4)).unwrap();
    assert!([stranded, old].map(|machine| run.trust_disk(machine).unwrap()).contains(&true));
    split.expect_every_key();
}

#[test]
fn status_is_not_healthy_while_a_child_awaits_its_handover() {
    let mut split = Split::begin();
    block(&mut split.run, &[Kind::Handover]);
    split.run.pass(seconds(3)).unwrap();
    let status = split.run.status();
    assert!(!status.healthy && status.shards.unavailable == 1, "{}", status.verdict);
    assert_eq!(status.splitting.len(), 1);
    split.expect_every_key();
    assert!(split.run.status().healthy);
}
