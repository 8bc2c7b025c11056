//! Reads that share a message. Every story about reads is told again with those.

#[expect(clippy::duplicate_mod, reason = "it runs on this module's harness")]
#[path = "reads.rs"]
mod reads;

mod harness {
    pub use crate::harness::*;

    pub type Harness = Cluster<true>;
}

use tallyport_model::{
    collections::{
        OrderedKind, SortedSet,
        sorted_set::{End, Only, Score, SortedSetStep, Span},
    },
    protocol::LeaderAck,
    request::{Answer, Request},
    step::{Op, Output, ReadOp, Step, Steps, WriteOp},
};

use self::harness::{FOLLOWER_ACK, Harness, Kind::*, TRANSFER, WAITING};

#[test]
fn a_turns_reads_share_one_message_for_each_shard_and_one_question_for_each_follower() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET a1.x 1, SET b 2"), "ok");
    harness.add_followers();
    harness.pass(10);
    let lines = ["GET a", "GET b, GET a1.x, GET b", "GET a1.y", "GET b"];
    let reads = lines.map(|line| harness.send_in_this_turn(line));
    assert_eq!(reads.map(|read| harness.wait(read)), ["10", "2 1 2", "nil", "2"]);
    let sent = [Read, LeaderAckRequest, BatchReading, Reading].map(|kind| harness.sent(kind));
    assert_eq!(sent, [2, 1, 2, 0]);
}

#[test]
fn a_member_that_must_wait_holds_up_no_other_and_is_not_sent_again() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET b1 7"), "ok");
    let transfer = harness.prepare(TRANSFER);
    harness.shard('b').stalls.loads = true;
    harness.delay(CheckStatus);
    let reads = ["GET b", "GET b1", "GET c, GET b2"].map(|line| harness.send_in_this_turn(line));
    harness.pass(5);
    assert_eq!(reads.map(|read| harness.answer(read)), [WAITING, "7", WAITING]);
    harness.shard('b').stalls.loads = false;
    assert_eq!(harness.decide(&transfer), "ok");
    assert_eq!(reads.map(|read| harness.wait(read)), ["11", "7", "10 nil"]);
    assert_eq!(harness.sent(Read), 2);
}

#[test]
fn a_silent_shard_holds_up_only_the_reads_that_name_it_and_those_end_in_time() {
    let mut harness = Harness::new();
    harness.shard('b').cut_off();
    let reads = ["GET b", "GET a", "GET a, GET b"].map(|line| harness.send_in_this_turn(line));
    harness.pass(5);
    assert_eq!(reads.map(|read| harness.answer(read)), [WAITING, "10", WAITING]);
    harness.pass(2900);
    assert_eq!(reads.map(|read| harness.answer(read)), ["Unavailable", "10", "Unavailable"]);
}

#[test]
fn reads_that_have_queued_go_in_batches_within_their_window() {
    let mut harness = Harness::tuned(|tuning| tuning.coordinator.max_window = 4);
    let reads = [(); 12].map(|()| harness.send_in_this_turn("GET a"));
    assert_eq!(reads.map(|read| harness.wait(read)), ["10"; 12]);
    assert_eq!([BatchReading, Reading].map(|kind| harness.sent(kind)), [3, 0]);
}

#[test]
fn a_read_whose_rights_are_revoked_before_it_leaves_asks_no_shard() {
    let mut harness = Harness::tuned(|tuning| tuning.coordinator.max_window = 1);
    let reads = [(); 2].map(|()| harness.send_in_this_turn("GET a"));
    harness.revoke_all();
    assert_eq!(reads.map(|read| harness.wait(read)), ["Overloaded"; 2]);
    assert_eq!(harness.sent(Read), 0);
}

#[test]
fn a_batch_that_is_lost_is_sent_again_as_single_reads() {
    let mut harness = Harness::new();
    harness.delay(Read);
    let reads = ["GET a", "GET b, GET a"].map(|line| harness.send_in_this_turn(line));
    harness.pass(1);
    let batches = harness.intercept(Read);
    harness.deliver(&batches[1..]);
    assert_eq!(reads.map(|read| harness.wait(read)), ["10", "10 10"]);
    assert_eq!([BatchReading, Reading].map(|kind| harness.sent(kind)), [1, 2]);
}

#[test]
fn a_batchs_reply_is_never_large() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.large = 5);
    let reads = [(); 3].map(|()| harness.send_in_this_turn("GET a"));
    assert_eq!(reads.map(|read| harness.wait(read)), ["10"; 3]);
    assert_eq!([BatchReading, Reading].map(|kind| harness.sent(kind)), [1, 1]);
}

#[test]
fn a_key_that_expires_is_read_in_a_batch_only_while_its_time_is_far_off() {
    let mut harness = Harness::new();
    let time = harness.shard('d').clock.wall() + 11_000;
    assert_eq!(harness.run(&format!("SET d 7, EXPIRE d {time}")), "ok");
    harness.shard('d').stalls.loads = true;
    for (wait, seen, alone) in [(10, "7", 0), (10_000, "7", 1), (1100, "nil", 2)] {
        harness.pass(wait);
        assert_eq!((&*harness.run("GET d"), harness.sent(Reading)), (seen, alone));
    }
}

/// The snapshot is an hour ahead, so the expiry of `e` falls below it.
#[test]
fn a_batch_shows_no_half_of_keys_that_expire_together() {
    let mut harness = Harness::new();
    let soon = harness.shard('d').clock.wall() + 100;
    assert_eq!(harness.run(&format!("SET d 1, SET e 1, EXPIRE d {soon}, EXPIRE e {soon}")), "ok");
    harness.pass(90);
    harness.use_coordinator_ahead_by(1);
    harness.delay(Read);
    let read = harness.send("GET d, GET e");
    let batches = harness.intercept(Read);
    harness.delay(Reading);
    harness.deliver(&batches[..1]);
    harness.pass(20);
    harness.use_coordinator_ahead_by(0);
    assert_eq!(harness.run("ADD e1 1, DEL e"), "ok");
    harness.deliver(&batches[1..]);
    assert_eq!(harness.sent(BatchReading), 1);
    harness.allow(Reading);
    assert_eq!(harness.wait(read), "nil nil");
}

/// The reader's clock has passed the write's, and is under the logged read-timestamp bound.
#[test]
fn a_batch_shows_no_write_that_may_yet_be_lost() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("GET b"), "10");
    harness.shard('b').stalls.log = true;
    harness.send("SET b 11");
    harness.kill_coordinator();
    harness.pass(5);
    let read = harness.send("GET b");
    assert_eq!(harness.answer(read), WAITING);
    harness.fail_over('b');
    assert_eq!(harness.wait(read), "10");
}

#[test]
fn a_deposed_leader_answers_no_batch() {
    for has_followers in [false, true] {
        let mut harness = Harness::new();
        assert_eq!(harness.run("GET b"), "10");
        let deposed = harness.fail_over('b');
        assert_eq!(harness.run("SET b 11"), "ok");
        let successor = harness.route_to('b', deposed);
        harness.pass(5);
        harness.use_coordinator_ahead_by(0);
        if has_followers {
            harness.add_followers();
            harness.follower_ack = Some(LeaderAck { term: 2, ..FOLLOWER_ACK });
        }
        let read = harness.send("GET b");
        harness.pass(50);
        assert_eq!(harness.sent(BatchReading), 1 + usize::from(has_followers));
        harness.route_to('b', successor);
        assert_eq!(harness.wait(read), "11");
    }
}

fn steps(key: &str, ops: impl IntoIterator<Item = Op>) -> Steps {
    ops.into_iter()
        .map(|op| Step { key: crate::script::key(key), op, position: 1, answered: true })
        .collect()
}

fn write(harness: &mut Harness, steps: Steps) {
    let ticket = harness.submit(Request::Write { steps, idempotency_key: None });
    assert!(matches!(harness.wait_for_answer(ticket), Answer::Final(_)));
}

/// The step's output, and whether it came with its batch.
fn read(harness: &mut Harness, key: &str, op: Op) -> (Output, bool) {
    let (before, ticket) = (harness.sent(Reading), harness.submit(Request::Read(steps(key, [op]))));
    let Answer::Snapshot { outputs, .. } = harness.wait_for_answer(ticket) else { panic!() };
    (outputs.to_vec().remove(0), harness.sent(Reading) == before)
}

fn insert(member: i64) -> Op {
    Op::WriteOp { field: None, edit: Box::new(WriteOp::Insert(member.into())) }
}

#[test]
fn a_batch_answers_reads_of_collections_that_are_in_memory() {
    let harness = &mut Harness::new();
    let members = (0..30_000).map(|it| (Score::new(it as f64).unwrap(), it.into())).collect();
    let add = SortedSetStep::Add { members, only: Only::default(), counts_changes: false };
    write(harness, steps("b1", [SortedSet::op(&add)]));
    write(harness, steps("b2", (0..2000).map(insert)));
    let is_member = |it: i64| Op::ReadOp(ReadOp::IsMember(it.into()));
    let list = |harness: &mut Harness, limit| {
        let (span, from) = (Span::ALL, End::Lowest);
        let step = SortedSetStep::List { span, from, offset: 0, limit, with_scores: true };
        match read(harness, "b1", SortedSet::op(&step)) {
            (Output::Fields(pairs), is_batched) => (pairs.len(), is_batched),
            other => panic!("{other:?}"),
        }
    };
    harness.pass(10);
    assert_eq!(read(harness, "b2", is_member(7)), (Output::Integer(1), true));
    assert_eq!(read(harness, "b2", is_member(-7)), (Output::Integer(0), true));
    assert!(matches!(read(harness, "b1", is_member(7)), (Output::Failed(_), true)));
    assert_eq!([3, 30_000].map(|limit| list(harness, limit)), [(3, true), (30_000, false)]);

    harness.fail_over('b');
    harness.pass(1000);
    assert_eq!(read(harness, "b2", Op::ReadOp(ReadOp::Cardinality)).0, Output::Integer(2000));
    assert_eq!(read(harness, "b1", Op::Exists { field: None }).0, Output::Integer(1));
    assert_eq!(read(harness, "b2", is_member(7)), (Output::Integer(1), false));
    assert_eq!([3, 3].map(|limit| list(harness, limit)), [(3, false), (3, true)]);
}

#[test]
fn a_batch_answers_no_rare_read_of_a_key_with_a_later_commit() {
    let harness = &mut Harness::new();
    harness.use_coordinator_ahead_by(1);
    write(harness, steps("b2", [insert(7)]));
    harness.use_coordinator_ahead_by(0);
    assert_eq!(read(harness, "b2", Op::ReadOp(ReadOp::Cardinality)), (Output::Integer(1), false));
}
