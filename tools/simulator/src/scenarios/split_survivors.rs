//! Recoveries in which only one of the two shards of a split has a survivor that saw it end.

use tallyport_model::{
    Blob, GroupId, Slot,
    placement::AdminRequest,
    quorum_recovery::{RecoveryReport, TxnOutcome},
    request::{Answer, Request},
    step::{KeyspaceOp, Op, Output, Step},
};

use super::{
    SHARDS, cluster, cluster_with,
    recoveries::{Command, is_present, lose},
    trusted_disks::reboot,
};
use crate::{
    rng::{millis, seconds},
    run::Run,
    steps::set,
};

const PARENT: GroupId = GroupId(0);
pub(super) const CHILD: GroupId = GroupId(SHARDS);
const MIDDLE: Slot = Slot(2048);

pub(super) fn key_for_child(run: &mut Run) -> Blob {
    std::iter::repeat_with(|| run.unused_key(PARENT)).find(|key| Slot::of(key) >= MIDDLE).unwrap()
}

pub(super) fn begin_split(run: &mut Run) {
    let planner = run.cluster.leaders()[&GroupId::MAP].0;
    run.cluster.admin(planner, AdminRequest::Split(MIDDLE));
}

pub(super) fn wait_until(run: &mut Run, what: &str, is_done: impl Fn(&Run) -> bool) {
    let deadline = run.cluster.now + seconds(30);
    while !is_done(run) {
        assert!(run.cluster.now < deadline, "it never happens that {what}");
        run.pass(millis(5)).unwrap();
    }
}

pub(super) fn has_split(run: &Run, shard: GroupId) -> bool {
    run.cluster.leaders().get(&shard).is_some_and(|(_, led)| led.split.shards > CHILD.0)
}

fn recover(run: &mut Run, asked: usize, lost: &[usize]) -> RecoveryReport {
    let mut command = Command::new(run, asked, lost);
    let report = command.list(run);
    command.finish(run);
    report
}

#[test]
fn a_second_recovery_does_not_accuse_a_trade_that_a_child_kept_and_its_parent_lost() {
    let mut run = cluster(3);
    run.pass(seconds(20)).unwrap();
    let survivor = (run.cluster.leaders()[&PARENT].0 + 1) % 3;
    let lost = [1, 2].map(|it| (survivor + it) % 3);
    run.cluster.machines[survivor].disk.keep_whole_log();

    // The parent anchors a trade and gives its key away, and the survivor's replica hears of neither.
    run.cluster.network.isolated_replicas.push((survivor, PARENT));
    let keys = [key_for_child(&mut run), run.unused_key(GroupId(1))];
    let steps = vec![set(&keys[0], None, Blob::new(&[b'x'; 200])), set(&keys[1], None, "x".into())];
    run.retry_until_final(Request::Write { steps: steps.into(), idempotency_key: None }).unwrap();
    begin_split(&mut run);
    wait_until(&mut run, "the child serves", |run| has_split(run, CHILD));
    run.pass(seconds(1)).unwrap();
    lose(&mut run, &lost);
    run.cluster.network.isolated_replicas.clear();

    let first = recover(&mut run, survivor, &lost);
    wait_until(&mut run, "the parent cuts again", |run| has_split(run, PARENT));
    reboot(&mut run, survivor);
    let second = recover(&mut run, survivor, &lost);
    assert!(keys.iter().all(|key| is_present(&mut run, key)));
    for report in [first, second] {
        let fates = Vec::from_iter(report.transactions.iter().map(|it| it.fate));
        assert_eq!(fates, [TxnOutcome::InDoubt]);
    }
}

#[test]
fn a_child_keeps_the_keys_of_its_survivors_unfinished_copy() {
    let mut run = cluster_with(4, |setup| {
        setup.tuning.placement.dead_timeout = seconds(3);
        setup.tuning.shard.split_rate = 64 << 10;
    });
    let keys = Vec::from_iter((0..3000).map(|_| key_for_child(&mut run)));
    for keys in keys.chunks(100) {
        let steps = keys.iter().map(|key| set(key, None, "old".into())).collect();
        run.retry_until_final(Request::Write { steps, idempotency_key: None }).unwrap();
    }
    run.pass(seconds(20)).unwrap();
    let holders = |run: &Run, shard| {
        let target = &run.cluster.map.as_ref().unwrap().groups[&shard].target;
        Vec::from_iter(target.iter().map(|it| run.cluster.home(it.node())))
    };
    let [first, second, behind] = holders(&run, PARENT)[..] else { panic!("it has three") };
    let spare = (0..4).find(|it| ![first, second, behind].contains(it)).unwrap();

    // One replica of the child stops with a part of the copy.
    begin_split(&mut run);
    let copied = |run: &Run| {
        let rows = &run.cluster.machines[behind].disk.rows(CHILD)?.rows;
        keys.iter().find(|key| rows.keys().any(|name| name.ends_with(key))).cloned()
    };
    wait_until(&mut run, "the copy begins", |run| copied(run).is_some());
    let key = copied(&run).unwrap();
    run.cluster.crash(behind);

    // It is replaced and the split ends, but the shard map records neither.
    let is_replaced =
        |run: &Run| [PARENT, CHILD].iter().all(|&it| holders(run, it).contains(&spare));
    run.cluster.network.isolated_replicas.push((spare, CHILD));
    wait_until(&mut run, "it is replaced", is_replaced);
    run.pass(millis(500)).unwrap();
    run.cluster.network.isolated_replicas.extend((0..4).map(|machine| (machine, GroupId::MAP)));
    wait_until(&mut run, "the planner stops", |run| {
        !run.cluster.leaders().contains_key(&GroupId::MAP)
    });
    run.cluster.network.isolated_replicas.retain(|&(_, group)| group != CHILD);
    wait_until(&mut run, "the child serves", |run| has_split(run, CHILD));
    run.pass(seconds(2)).unwrap();

    // Of the replicas that saw the end, only one of the parent's is left.
    lose(&mut run, &[first, second, spare]);
    run.cluster.machines[spare].disk.contents.remove(CHILD);
    run.cluster.network.isolated_replicas.clear();
    [behind, spare].into_iter().for_each(|machine| run.cluster.start(machine));
    run.pass(seconds(4)).unwrap();
    let report = recover(&mut run, spare, &[first, second]);
    let loss = report.shards.iter().find(|it| it.shard == CHILD.0).unwrap();
    assert!(loss.survivor.is_some() && loss.last_commit_ms.is_none(), "{loss:?}");
    assert!(is_present(&mut run, &key), "a key that the child's survivor had is lost");
    let present = keys.iter().filter(|key| is_present(&mut run, key)).count() as u64;
    assert!(present < keys.len() as u64);
    let count = |slot| Step {
        key: Slot(slot).some_key(),
        op: Op::Keyspace(KeyspaceOp::Count),
        position: 0,
        answered: true,
    };
    let counts = Request::Read([MIDDLE.0, 0, 4096, 8192, 12288].map(count).into());
    let answer = run.call(spare, counts).unwrap();
    let Some(Answer::Snapshot { outputs, .. }) = answer else { panic!("{answer:?}") };
    assert_eq!(outputs.to_vec()[0], Output::Integer(present as i64));
}
