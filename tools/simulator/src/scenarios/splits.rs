//! The splits that the planner makes by itself, and what a cut does with rows and with waiting requests.

use std::collections::BTreeMap;

use tallyport_model::{
    Blob, GroupId, Slot, SlotMap,
    placement::{AdminAnswer, AdminRequest},
    request::{Answer, IdempotencyKey, Outcome, Request, Ties},
    rows::names::Prefix,
    step::{Claimant, Lifetime, Op, Output, Reservation, Step, WriteOp},
};

use super::{
    SHARDS, cluster, cluster_with, fenced_nodes::trust_beside_a_dead_node,
    recoveries::recover_from_the_loss,
};
use crate::{
    disk::Lane,
    fault_kinds::Fault,
    network::Kind,
    rng::{SeededRng, millis, millis_of, seconds, wall_time},
    run::Run,
    setup::client_address,
    steps::{answered, set, step},
};

/// Where the scenarios divide shard 0.
const MIDDLE: Slot = Slot(2048);

/// Names in the upper half of shard 0.
fn upper_names(suffix: &str) -> impl Iterator<Item = Blob> {
    let names = (0..).map(move |tag| Blob::from(format!("{{{tag}}}{suffix}").as_str()));
    names.filter(|name| (MIDDLE..Slot(2 * MIDDLE.0)).contains(&Slot::of(name)))
}

impl Run {
    fn write_steps(&mut self, steps: Vec<Step>, id: Option<Blob>) {
        let idempotency_key =
            id.map(|id| IdempotencyKey { id, fingerprint: 1, memo: Blob::default() });
        self.retry_until_final(Request::Write { steps: steps.into(), idempotency_key }).unwrap();
    }

    /// Keeps all maps from a node that leads a shard and has no replica of shard 0, and returns that node.
    fn leave_one_uninformed(&mut self) -> usize {
        let leaders = self.cluster.leaders();
        let voters = &leaders[&GroupId(0)].1.membership.voters;
        let takes_part = |machine| {
            machine == leaders[&GroupId::MAP].0
                || voters.iter().any(|voter| self.cluster.home(voter.node()) == machine)
        };
        let outsider = leaders.values().map(|it| it.0).find(|&it| !takes_part(it)).unwrap();
        self.cluster.network.blocked.push((outsider, Kind::Placement));
        outsider
    }

    fn split_in_the_middle(&mut self) {
        let (planner, _) = self.cluster.leaders()[&GroupId::MAP];
        self.cluster.admin(planner, AdminRequest::Split(MIDDLE));
    }

    /// Lets the maps through again, and expects the read to find this string.
    #[track_caller]
    fn expect_once_informed(&mut self, read: usize, expected: &str) {
        self.cluster.network.blocked.clear();
        let answer = self.await_answer(read).unwrap();
        let Some(Answer::Snapshot { outputs, .. }) = answer else { panic!("{answer:?}") };
        assert_eq!(outputs, [Output::String(expected.into())]);
    }

    fn read_through(&mut self, machine: usize, key: &Blob) -> usize {
        self.cluster
            .request(machine, Request::Read([answered(key, Op::Get { field: None })].into()))
    }

    /// Sets the keys to "new", and another to a value so large that its shard is the anchor.
    fn commit_through(&mut self, machine: usize, keys: &[&Blob], anchor: &Blob, id: Option<Blob>) {
        let steps = keys.iter().map(|key| set(key, None, "new".into()));
        let steps = steps.chain([set(anchor, None, Blob::new(&[b'x'; 10_000]))]).collect();
        let idempotency_key =
            id.map(|id| IdempotencyKey { id, fingerprint: 1, memo: Blob::default() });
        let write = self.cluster.request(machine, Request::Write { steps, idempotency_key });
        let answer = self.await_answer(write).unwrap();
        assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
    }

    fn report_sizes(&mut self) {
        self.cluster.report_sizes(|machine, shard| {
            let rows = machine.disk.rows(shard)?.rows.iter();
            Some(rows.map(|(name, value)| (name.len() + value.len()) as u64).sum())
        });
    }
}

#[test]
fn a_node_whose_log_hangs_routes_by_a_map_that_it_cannot_save() {
    let mut run = cluster(5);
    let key = upper_names("key").next().unwrap();
    run.write_steps(vec![set(&key, None, "old".into())], None);
    let sick = run.leave_one_uninformed();
    run.cluster.network.blocked.clear();
    let until = run.cluster.now + seconds(100);
    run.cluster.machines[sick].disk.slow_down(Lane::Log, seconds(100), until);

    // No map that lacks a node is adopted before it is saved.
    run.inject(Fault::Join, sick);
    run.pass(seconds(2)).unwrap();
    run.leaving = run.cluster.in_service().pop();
    let node = client_address(run.leaving.unwrap());
    let (planner, _) = run.cluster.leaders()[&GroupId::MAP];
    run.cluster.admin(planner, AdminRequest::Decommission { node });
    run.pass(seconds(20)).unwrap();
    run.split_in_the_middle();
    run.pass(seconds(15)).unwrap();
    let shards = |machine: usize| {
        run.cluster.machines[machine].process.as_ref().unwrap().map.as_ref().unwrap().shards
    };
    assert_eq!([shards(sick), shards(planner)], [SHARDS, SHARDS + 1]);
    let read = run.read_through(sick, &key);
    run.expect_once_informed(read, "old");
}

#[test]
fn a_child_has_every_row_of_its_slots_and_the_parent_keeps_none() {
    const LATEST_EXPIRY: &[u8] = &[Prefix::Ledger as u8, 20];
    let mut run = cluster_with(3, |setup| setup.skew = millis(0));
    let mut keys = upper_names("key");
    let ids = ["id", "017f22e2-79b0-7cc3-98c4-dc0c0c07398f"].map(|it| upper_names(it).next());
    for (id, life) in ids.into_iter().zip([3, 1_000_000]) {
        let [string, hash] = [(); 2].map(|()| keys.next().unwrap());
        let lifetime = Lifetime::Until(millis_of(wall_time(run.cluster.now) + seconds(life)));
        let edit = WriteOp::Expire { lifetime, only: Default::default() };
        let steps = vec![
            set(&string, None, Blob::new(&[b'x'; 10_000])),
            step(&string, Op::WriteOp { field: None, edit: Box::new(edit) }),
            set(&hash, Some("field".into()), Blob::new(&[b'x'; 10_000])),
        ];
        run.write_steps(steps, id);
    }
    run.pass(seconds(20)).unwrap();
    let rows = |run: &Run, shard| {
        let mut rows = run.cluster.machines[0].disk.rows(GroupId(shard)).unwrap().rows.clone();
        let latest_expiry = rows.get(&Blob::new(LATEST_EXPIRY)).cloned();
        rows.retain(|name, _| Prefix::of(name) != Some(Prefix::Ledger));
        (rows, latest_expiry)
    };
    let (before, latest_expiry) = rows(&run, 0);
    run.split_in_the_middle();
    run.pass(seconds(20)).unwrap();

    let ((kept, _), (given, inherited_expiry)) = (rows(&run, 0), rows(&run, SHARDS));
    assert!(latest_expiry.is_some() && inherited_expiry == latest_expiry);
    assert!(given.len() >= 8 && given.len() + kept.len() == before.len());
    assert!(BTreeMap::from_iter(kept.into_iter().chain(given)) == before);
    run.conclude().unwrap();
}

#[test]
fn a_read_from_a_node_that_has_not_heard_of_the_split_finds_the_childs_value() {
    let mut run = cluster(5);
    let key = upper_names("key").next().unwrap();
    run.pass(seconds(20)).unwrap();
    run.write_steps(vec![set(&key, None, "old".into())], None);
    let outsider = run.leave_one_uninformed();
    run.split_in_the_middle();
    run.pass(millis(1200)).unwrap();
    assert_eq!(run.cluster.history.owners.now(&key), GroupId(SHARDS));
    let steps = vec![set(&key, None, "new".into())];
    let (insider, _) = run.cluster.leaders()[&GroupId(0)];
    let write =
        run.cluster.request(insider, Request::Write { steps: steps.into(), idempotency_key: None });
    run.await_answer(write).unwrap();
    let read = run.read_through(outsider, &key);
    run.pass(millis(200)).unwrap();
    run.expect_once_informed(read, "new");
    run.conclude().unwrap();
}

/// Commits a write that the child anchors. Its participant hears neither of the split nor of the commit,
/// and cannot ask the coordinator. Returns the coordinator's machine and the participant's key.
fn commit_behind_a_participants_back() -> (Run, usize, Blob) {
    let mut run = cluster(5);
    run.pass(seconds(20)).unwrap();
    let outsider = run.leave_one_uninformed();
    run.split_in_the_middle();
    run.pass(millis(1200)).unwrap();
    let leaders = run.cluster.leaders();
    let key = run.unused_key(*leaders.iter().find(|(_, it)| it.0 == outsider).unwrap().0);
    let (parent, status) = &leaders[&GroupId(0)];
    let mut insiders = status.membership.voters.iter().map(|it| run.cluster.home(it.node()));
    let coordinator = insiders.find(|it| it != parent).unwrap();
    run.cluster.network.blocked.extend([(outsider, Kind::Resolve), (coordinator, Kind::Push)]);
    let anchor = upper_names("key").next().unwrap();
    assert_eq!(run.cluster.history.owners.now(&anchor), GroupId(SHARDS));
    run.commit_through(coordinator, &[&key], &anchor, None);
    (run, coordinator, key)
}

#[test]
fn a_participant_that_has_not_heard_of_the_split_applies_what_the_child_committed() {
    let (mut run, coordinator, key) = commit_behind_a_participants_back();
    run.pass(seconds(2)).unwrap();
    let read = run.read_through(coordinator, &key);
    run.expect_once_informed(read, "new");
    run.conclude().unwrap();
}

#[test]
fn a_participant_that_has_not_heard_of_the_split_lets_no_read_pass_what_the_child_committed() {
    let (mut run, coordinator, key) = commit_behind_a_participants_back();
    let read = run.read_through(coordinator, &key);
    run.pass(millis(200)).unwrap();
    run.expect_once_informed(read, "new");
    run.conclude().unwrap();
}

#[test]
fn a_cut_between_a_receipt_and_its_record_aborts_no_participant() {
    let mut names = (0..).map(|number| Blob::from(format!("name:{number}").as_str()));
    let lower = names.find(|name| Slot::of(name) < MIDDLE).unwrap();
    let upper = upper_names("name").next().unwrap();
    // The copy of the record is kept under the slot of the participant's first key.
    for (first, id) in [(&lower, &upper), (&upper, &lower)] {
        let mut run = cluster(3);
        run.pass(seconds(20)).unwrap();
        let [anchor, deaf] = [1, 2].map(|shard| run.cluster.leaders()[&GroupId(shard)].0);
        let [anchors_key, key] = [1, 2].map(|shard| run.unused_key(GroupId(shard)));
        run.cluster.network.blocked =
            vec![(anchor, Kind::Push), (deaf, Kind::Resolve), (deaf, Kind::Status)];
        run.commit_through(anchor, &[first, &key], &anchors_key, Some(id.clone()));
        run.split_in_the_middle();
        run.pass(millis(1200)).unwrap();
        assert_eq!(run.cluster.history.owners.now(&upper), GroupId(SHARDS));
        run.cluster.network.blocked.pop();
        run.pass(millis(1500)).unwrap();
        run.cluster.network.blocked.clear();
        run.pass(seconds(3)).unwrap();
        let read = run.read_through(anchor, &key);
        run.expect_once_informed(read, "new");
        run.conclude().unwrap();
    }
}

/// Repeats a committed write whose ID is in the upper half of shard 0. One participant prepares the repeat, and
/// is not released. The coordinator and the anchor's majority are then lost, and that participant's key is read.
fn read_behind_a_lost_anchor(splits: bool) -> Option<Answer> {
    let mut run = cluster(9);
    run.pass(seconds(40)).unwrap();
    let is_apart = |one, other| {
        run.machines_of(one).iter().all(|machine| !run.machines_of(other).contains(machine))
    };
    let shards = || (1..SHARDS).map(GroupId);
    let anchor = shards().find(|&it| is_apart(it, GroupId(0))).unwrap();
    let participant = shards().find(|&it| is_apart(it, anchor)).unwrap();
    let [coordinator, deaf] = [anchor, participant].map(|shard| run.cluster.leaders()[&shard].0);
    let follower = run.machines_of(anchor).into_iter().find(|&it| it != coordinator).unwrap();

    let [anchors_key, key] = [anchor, participant].map(|shard| run.unused_key(shard));
    let id = upper_names("id").next().unwrap();
    run.commit_through(coordinator, &[&key], &anchors_key, Some(id.clone()));
    run.pass(seconds(1)).unwrap();
    run.cluster.network.blocked = vec![(deaf, Kind::Release), (deaf, Kind::Status)];
    run.commit_through(coordinator, &[&key], &anchors_key, Some(id.clone()));
    if splits {
        run.split_in_the_middle();
    }
    run.pass(millis(1200)).unwrap();
    assert_eq!(run.cluster.history.owners.now(&id) == GroupId(SHARDS), splits);
    assert_eq!(run.cluster.leaders()[&participant].1.open_intents, 1);
    [coordinator, follower].into_iter().for_each(|machine| run.cluster.crash(machine));
    run.pass(seconds(1)).unwrap();
    run.cluster.network.blocked.clear();
    run.pass(seconds(10)).unwrap();
    assert!(!run.cluster.leaders().contains_key(&anchor));
    let outcome = run.call(deaf, Request::Outcome { id }).unwrap();
    assert!(matches!(outcome, Some(Answer::Final(Outcome::Committed { .. }))), "{outcome:?}");
    let read = run.read_through(deaf, &key);
    run.await_answer(read).unwrap()
}

#[test]
fn a_receipt_frees_a_participant_of_a_lost_anchor_although_its_shard_has_split() {
    for splits in [false, true] {
        let answer = read_behind_a_lost_anchor(splits);
        assert!(!splits || answer != Some(Answer::Unavailable), "the key stays blocked");
        let Some(Answer::Snapshot { outputs, .. }) = answer else { panic!("{answer:?}") };
        assert_eq!(outputs, [Output::String("new".into())]);
    }
}

#[test]
fn a_read_that_waits_for_its_reservation_at_the_cut_finds_its_key_in_the_child() {
    let mut run = cluster(5);
    let [busy, cold] = ["busy", "cold"].map(|name| upper_names(name).next().unwrap());
    run.write_steps(vec![set(&cold, None, "kept".into())], None);
    (0..5).for_each(|machine| run.cluster.crash(machine));
    (0..5).for_each(|machine| run.cluster.start(machine));
    run.recover().unwrap();
    run.pass(seconds(20)).unwrap();
    let outsider = run.leave_one_uninformed();
    // Each of these commands falls silent, and so holds up the next for the whole of its lease.
    let [.., last] = [(1, &busy), (2, &busy), (3, &busy), (4, &cold)].map(|(began, key)| {
        let claimant = Claimant { began, serial: 0 };
        let reserve =
            Op::Reserve(Box::new(Reservation { field: None, claimant, lease_millis: 500 }));
        let steps = vec![step(&busy, reserve), answered(key, Op::Get { field: None })];
        run.cluster.request_of(outsider, 0, Request::Read(steps.into()))
    });
    run.split_in_the_middle();
    run.pass(millis(1200)).unwrap();
    assert_eq!(run.cluster.history.owners.now(&cold), GroupId(SHARDS));
    run.pass(millis(400)).unwrap();
    run.expect_once_informed(last, "kept");
    run.conclude().unwrap();
}

#[test]
fn a_sole_survivor_that_was_cut_off_during_a_split_keeps_what_it_had_before() {
    let mut cuts = 0;
    // A split takes from 300 ms to over a second, as the nodes' timers happen to fall.
    let delays = (200..=1100).step_by(25);
    for delay in delays.clone() {
        let mut run = cluster_with(4, |setup| {
            let placement = &mut setup.tuning.placement;
            (placement.dead_timeout, placement.repairs_per_node) = (seconds(2), 1);
        });
        run.pass(seconds(5)).unwrap();
        let votes = |run: &Run, group, machine: usize| {
            let node = run.cluster.machines[machine].node;
            let led = run.cluster.leaders().remove(&group).map(|(_, it)| it.membership);
            led.is_some_and(|it| it.voters.iter().any(|voter| voter.node() == node))
        };
        // Machines 1 and 2 will be lost.
        let leaders = run.cluster.leaders();
        let is_doomed = |shard: &GroupId| {
            [1, 2].contains(&leaders[shard].0) && votes(&run, *shard, 1) && votes(&run, *shard, 2)
        };
        let parent = (0..SHARDS).map(GroupId).find(is_doomed).unwrap();
        let (laggard, outsider) = if votes(&run, parent, 0) { (0, 3) } else { (3, 0) };
        let key = run.unused_key(parent);
        run.write_steps(vec![set(&key, None, "old".into())], None);
        run.pass(seconds(1)).unwrap();
        run.cluster.admin(leaders[&GroupId::MAP].0, AdminRequest::Split(Slot::of(&key)));
        run.pass(millis(delay)).unwrap();
        run.cut(seconds(60), |from, to| from == laggard || to == laggard);
        // The parent is repaired before the child, and its new replica has any cut.
        let log_end =
            |run: &Run, it: usize| run.cluster.machines[it].disk.contents.last_index(parent);
        while log_end(&run, outsider) != log_end(&run, 1) {
            assert!(!run.cluster.network.cuts.is_empty(), "the parent is never repaired");
            run.pass(millis(5)).unwrap();
        }
        run.pass(millis(20)).unwrap();
        cuts += usize::from(run.cluster.history.owners.now(&key) == GroupId(SHARDS));

        run.cluster.network.cuts.clear();
        recover_from_the_loss(&mut run);
        run.retry_until_final(Request::Read([answered(&key, Op::Get { field: None })].into()))
            .unwrap();
        let answer = run.cluster.history.calls.last().unwrap().answer();
        let Some(Answer::Snapshot { outputs, .. }) = answer else { panic!("{answer:?}") };
        assert_eq!(*outputs, [Output::String("old".into())], "an old key is lost, at {delay} ms");
    }
    assert!((1..delays.count()).contains(&cuts), "the delays do not span the cut");
}

#[test]
fn a_pending_splits_group_counts_as_moving_while_it_is_short_of_a_replica() {
    let mut run = cluster_with(3, |setup| setup.tuning.shard.split_rate = 1);
    let key = upper_names("key").next().unwrap();
    run.write_steps(vec![set(&key, None, Blob::new(&[b'x'; 10_000]))], None);
    run.pass(seconds(20)).unwrap();
    run.split_in_the_middle();
    let voters_and_moving = |run: &mut Run| {
        run.pass(seconds(30)).unwrap();
        let answer = run.ask(2, AdminRequest::Status).unwrap();
        let Some(AdminAnswer::Status(status)) = answer else { panic!("{answer:?}") };
        assert_eq!(status.splitting.len(), 1);
        (run.cluster.leaders()[&GroupId(SHARDS)].1.membership.voters.len(), status.shards.moving)
    };
    assert_eq!(voters_and_moving(&mut run), (3, 0));
    trust_beside_a_dead_node(&mut run);
    assert_eq!(voters_and_moving(&mut run), (2, 1));
    run.cluster.erase(0);
    run.cluster.start(0);
    assert_eq!(voters_and_moving(&mut run), (3, 0));
}

/// The drill once looked for ever for a key of the child, which has a leader and no slots.
#[test]
fn a_partition_is_judged_while_a_split_is_pending() {
    for draw in 0..4 {
        let mut run = cluster_with(3, |setup| setup.tuning.shard.split_rate = 1);
        let key = upper_names("key").next().unwrap();
        run.write_steps(vec![set(&key, None, Blob::new(&[b'x'; 10_000]))], None);
        run.pass(seconds(20)).unwrap();
        run.split_in_the_middle();
        run.pass(seconds(5)).unwrap();
        let child = GroupId(SHARDS);
        assert!(run.cluster.leaders().contains_key(&child) && !run.cluster.has_slots(child));
        run.rng = SeededRng::new(draw);
        run.split_the_cluster().unwrap();
    }
}

#[test]
fn a_cluster_that_has_more_than_doubled_gets_a_shard_for_each_worker() {
    let mut run = cluster_with(3, |setup| setup.spares = 4);
    for (nodes, shards) in [(4, SHARDS), (5, SHARDS), (6, SHARDS), (7, 14)] {
        run.inject(Fault::Join, 0);
        run.pass(seconds(60)).unwrap();
        run.recover().unwrap();
        let status = run.status();
        assert_eq!((status.nodes.len(), status.shards.total), (nodes, shards.into()));
    }
    assert_eq!(Vec::from_iter(run.status().nodes.iter().map(|node| node.leaders)), [2; 7]);
    run.conclude().unwrap();
}

#[test]
fn a_shard_that_is_too_large_is_halved_once() {
    let mut run = cluster_with(3, |setup| setup.tuning.placement.max_shard_bytes = 300_000);
    for _ in 0..40 {
        let steps = vec![set(&run.unused_key(GroupId(1)), None, Blob::new(&[b'x'; 10_000]))];
        run.write_steps(steps, None);
    }
    for _ in 0..120 {
        run.report_sizes();
        run.pass(seconds(1)).unwrap();
    }
    let slots = run.cluster.slots();
    assert_eq!(slots.shard_count(), SHARDS + 1);
    assert_eq!(slots.origin(GroupId(SHARDS)).unwrap().parent, GroupId(1));
    run.conclude().unwrap();
}

#[test]
fn only_keys_make_a_shard_too_large() {
    let mut run = cluster(3);
    let limit = run.cluster.setup.tuning.placement.max_shard_bytes;
    for (key_bytes, shards) in [(limit, SHARDS), (limit + (1 << 20), SHARDS + 1)] {
        for _ in 0..60 {
            let size = |_: &_, shard| (shard == GroupId(1)).then_some(20 * limit);
            run.cluster.report_sizes_and_keys(size, Some(key_bytes));
            run.pass(seconds(1)).unwrap();
        }
        assert_eq!(run.cluster.slots().shard_count(), shards);
    }
    run.conclude().unwrap();
}

/// Reads eight keys of one shard for so many milliseconds. Returns the keys, and the division that follows.
fn crowd_one_shard(nodes: usize, length: u32) -> (Vec<Blob>, SlotMap) {
    let mut run = cluster(nodes);
    // So many calls would not fit the usual numbering of steps, which only the last audit needs.
    run.cluster.history.steps_per_call = Some(100);
    let names = (0..).map(|number| Blob::from(format!("busy:{number}").as_str()));
    let keys: Vec<_> = names.filter(|key| Slot::of(key) < Slot(200)).take(8).collect();
    for _ in 0..length {
        for key in &keys {
            let steps = vec![answered(key, Op::Get { field: None })];
            run.cluster.request(0, Request::Read(steps.into()));
        }
        run.pass(millis(1)).unwrap();
    }
    run.pass(seconds(5)).unwrap();
    (keys, run.cluster.slots())
}

#[test]
fn a_busy_shard_is_divided_between_its_busy_keys() {
    for (nodes, length) in [(4, 12_000), (3, 36_000)] {
        let (keys, slots) = crowd_one_shard(nodes, length);
        assert_eq!(slots.shard_count(), SHARDS + 1);
        let moved = keys.iter().filter(|key| slots.owner_of_key(key) == GroupId(SHARDS)).count();
        assert!((3..=5).contains(&moved), "{moved}");
    }
}

#[test]
fn three_nodes_split_no_shard_for_a_burst() {
    assert_eq!(crowd_one_shard(3, 12_000).1.shard_count(), SHARDS);
}

#[test]
fn a_batch_is_acknowledged_although_its_coordinator_hears_late_of_the_child_that_applied_it() {
    let mut run = cluster(5);
    run.pass(seconds(20)).unwrap();
    let outsider = run.leave_one_uninformed();
    for machine in run.machines_of(GroupId(0)) {
        run.cluster.network.blocked.extend([(machine, Kind::Resolve), (machine, Kind::Status)]);
    }
    let anchor = run.cluster.leaders().into_iter().find(|(_, it)| it.0 == outsider).unwrap().0;
    let (key, anchor) = (upper_names("key").next().unwrap(), run.unused_key(anchor));
    let steps = vec![set(&key, None, "new".into()), set(&anchor, None, Blob::new(&[b'x'; 400]))];
    run.split_in_the_middle();
    let batch = run
        .cluster
        .request(outsider, Request::MergedWrite { steps: steps.into(), ties: Ties::default() });
    let intents_of_child =
        |run: &Run| run.cluster.leaders().get(&GroupId(SHARDS)).map(|it| it.1.open_intents);
    run.pass_until(millis(1200), |run| intents_of_child(run) == Some(1)).unwrap();
    assert_eq!(intents_of_child(&run), Some(1));
    run.cluster.network.blocked.truncate(1);
    run.pass_until(millis(500), |run| intents_of_child(run) == Some(0)).unwrap();
    run.pass(millis(100)).unwrap();
    assert_eq!(
        (intents_of_child(&run), run.cluster.history.calls[batch].answer()),
        (Some(0), None)
    );
    run.cluster.network.blocked.clear();
    let answer = run.await_answer(batch).unwrap();
    assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))), "{answer:?}");
    run.conclude().unwrap();
}
