//! A snapshot shows all of a transaction or none, and all that was acknowledged, with any clocks.

use tallyport_model::request::Ticket;

use tallyport_model::{ReplicaId, protocol::LeaderAck};

use super::harness::{FOLLOWER_ACK, Harness, Kind::*, Letter, TRANSFER, WAITING};

const BOTH: &str = "ADD a -2, ADD b 1, ADD c 1";

/// With a clock an hour fast, reads `b`, lets `meanwhile` happen, and only then reads `c`.
fn read_around(harness: &mut Harness, meanwhile: impl FnOnce(&mut Harness)) -> String {
    harness.use_coordinator_ahead_by(1);
    harness.delay(Read);
    let read = harness.send("GET b, GET c");
    let rounds = harness.intercept(Read);
    harness.deliver(&rounds[..1]);
    harness.pass(10);
    harness.use_coordinator_ahead_by(0);
    meanwhile(harness);
    harness.deliver(&rounds[1..]);
    harness.wait(read)
}

/// Reads with a slow clock after a fast one's transfer, and stops the second pass on its way.
fn read_until_second_round(harness: &mut Harness, line: &str) -> (Ticket, Vec<Letter>) {
    harness.use_coordinator_ahead_by(1);
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.use_coordinator_ahead_by(0);
    harness.delay(Read);
    let read = harness.send(line);
    let first_pass = harness.intercept(Read);
    harness.delay(Read);
    harness.deliver(&first_pass);
    (read, harness.intercept(Read))
}

#[test]
fn what_prepares_after_a_read_commits_above_it() {
    let seen = read_around(&mut Harness::new(), |harness| assert_eq!(harness.run(BOTH), "ok"));
    assert_eq!(seen, "11 11");
}

#[test]
fn a_successor_commits_above_what_its_predecessor_read() {
    let seen = read_around(&mut Harness::new(), |harness| {
        harness.fail_over('b');
        assert_eq!(harness.run(BOTH), "ok");
    });
    assert_eq!(seen, "11 11");
}

#[test]
fn a_lowered_max_read_ts_stays_above_every_read() {
    let seen = read_around(&mut Harness::new(), |harness| {
        let shard = harness.shard('b');
        shard.leader.lower_max_read_ts(&shard.clock);
        harness.pass(10);
        harness.fail_over('b');
        assert_eq!(harness.run(BOTH), "ok");
    });
    assert_eq!(seen, "11 11");
}

#[test]
fn an_undecided_attempt_commits_above_the_reader_that_passed_it() {
    let mut harness = Harness::new();
    let both = harness.prepare(BOTH);
    assert_eq!(
        read_around(&mut harness, |harness| assert_eq!(harness.decide(&both), "ok")),
        "11 11"
    );
}

#[test]
fn an_intent_that_is_not_yet_logged_holds_up_no_reader_and_commits_above_it() {
    let mut harness = Harness::new();
    harness.shard('b').stalls.log = true;
    let both = harness.send(BOTH);
    let seen = read_around(&mut harness, |harness| {
        harness.shard('b').stalls.log = false;
        assert_eq!(harness.wait(both), "ok");
    });
    assert_eq!((&*seen, harness.report('b').counters.lookups), ("11 11", 0));
}

/// Reading just below it would be quicker. But then another snapshot could show it without the
/// later commit, which had been acknowledged before this read began.
#[test]
fn a_read_waits_for_a_commit_that_is_being_logged() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("GET a, GET b"), "10 10");
    harness.shard('a').stalls.log = true;
    let both = harness.send(BOTH);
    assert_eq!(harness.run("SET d 1"), "ok");
    let reads = ["GET a", "GET b"].map(|line| harness.send(line));
    harness.pass(10);
    assert_eq!(reads.map(|read| harness.answer(read)), [WAITING; 2]);
    harness.shard('a').stalls.log = false;
    assert_eq!([both, reads[0], reads[1]].map(|it| harness.wait(it)), ["ok", "8", "11"]);
}

#[test]
fn an_anchors_successor_honours_its_lookups() {
    let mut harness = Harness::new();
    let both = harness.prepare(BOTH);
    let seen = read_around(&mut harness, |harness| {
        harness.fail_over('a');
        assert_eq!(harness.decide(&both), "ok");
    });
    assert_eq!(seen, "11 11");
}

#[test]
fn a_successor_commits_above_its_predecessors_commits() {
    let mut harness = Harness::new();
    harness.use_coordinator_ahead_by(1);
    assert_eq!(harness.run(TRANSFER), "ok");
    let first = harness.last_commit();
    harness.pass(100);
    harness.use_coordinator_ahead_by(0);
    for (shard, line) in [('a', "SET a 0"), ('b', "SET b 0")] {
        harness.fail_over(shard);
        assert_eq!(harness.run(line), "ok");
        assert!(harness.last_commit() > first);
    }
}

#[test]
fn a_slow_clock_reads_again_and_sees_what_was_acknowledged() {
    let mut harness = Harness::new();
    harness.use_coordinator_ahead_by(1);
    assert_eq!(harness.run(TRANSFER), "ok");
    assert_eq!(harness.run("DEL c"), "ok");
    for (line, seen) in [("GET a, GET b", "9 11"), ("GET c, GET d", "nil nil")] {
        harness.use_coordinator_ahead_by(0);
        assert_eq!(harness.run(line), seen);
    }
}

#[test]
fn an_intent_from_the_future_is_looked_up_like_any_other() {
    let mut harness = Harness::new();
    harness.use_coordinator_ahead_by(1);
    harness.delay(Resolve);
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.use_coordinator_ahead_by(0);
    assert_eq!(harness.run("GET b, GET c"), "11 10");
}

#[test]
fn undecided_is_no_answer_for_a_reader_that_came_after_the_lookup() {
    let mut harness = Harness::new();
    let transfer = harness.prepare(TRANSFER);
    harness.delay(Status);
    harness.delay(Resolve);
    let early = harness.send("GET b");
    harness.pass(10);
    assert_eq!(harness.decide(&transfer), "ok");
    let late = harness.send("GET b");
    harness.allow(Status);
    assert_eq!([harness.wait(early), harness.wait(late)], ["10", "11"]);
}

/// Each needs a lookup, and for a while they arrive faster than lookups can serve them.
#[test]
fn readers_that_gather_behind_a_stalled_intent_are_not_taken_for_an_overload() {
    let mut harness = Harness::tuned(|tuning| tuning.coordinator.max_window = 8);
    harness.prepare(TRANSFER);
    harness.pass(200);
    let mut reads = Vec::new();
    harness.delay(Status);
    for _ in 0..20 {
        reads.extend((0..24).map(|_| harness.send("GET b")));
        harness.pass(20);
        let answers = harness.intercept(Status);
        harness.delay(Status);
        harness.deliver(&answers);
    }
    harness.allow(Status);
    let answers: Vec<_> = reads.into_iter().map(|read| harness.wait(read)).collect();
    // The transfer commits meanwhile, when its Decide is sent again.
    assert!(answers.iter().all(|answer| answer == "10" || answer == "11"), "{answers:?}");
}

#[test]
fn an_old_undecided_is_no_answer_to_a_new_lookup() {
    let mut harness = Harness::new();
    let transfer = harness.prepare(TRANSFER);
    assert_eq!(harness.run("GET b"), "10");
    harness.delay(Resolve);
    harness.delay(CheckStatus);
    assert_eq!(harness.decide(&transfer), "ok");
    let read = harness.send("GET b");
    harness.pass(10);
    harness.repeat(Status);
    harness.allow(CheckStatus);
    assert_eq!(harness.wait(read), "11");
}

#[test]
fn a_deposed_leader_answers_no_read() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("GET b"), "10");
    let deposed = harness.fail_over('b');
    assert_eq!(harness.run("SET b 11"), "ok");
    let successor = harness.route_to('b', deposed);
    // A clock that has not seen the commit stays under the old read-timestamp bound, so nothing need be logged.
    harness.use_coordinator_ahead_by(0);
    let read = harness.send("GET b");
    harness.pass(50);
    harness.route_to('b', successor);
    assert_eq!(harness.wait(read), "11");
}

#[test]
fn a_deposed_anchor_does_not_say_undecided() {
    let mut harness = Harness::new();
    let transfer = harness.prepare(TRANSFER);
    assert_eq!(harness.run("GET b"), "10");
    let deposed = harness.fail_over('a');
    harness.delay(Resolve);
    assert_eq!(harness.decide(&transfer), "ok");
    let successor = harness.route_to('a', deposed);
    harness.use_coordinator_ahead_by(0);
    let read = harness.send("GET b");
    harness.pass(50);
    harness.route_to('a', successor);
    assert_eq!(harness.wait(read), "11");
}

#[test]
fn a_leader_ack_spares_a_read_its_round_but_not_its_wait_for_the_log() {
    let mut harness = Harness::new();
    harness.add_followers();
    harness.shard('b').stalls.rounds = true;
    assert_eq!(harness.run("GET b"), "10");
    harness.shard('b').stalls.log = true;
    harness.send("SET b 11");
    harness.kill_coordinator();
    let read = harness.send("GET b");
    harness.pass(50);
    harness.fail_over('b');
    assert_eq!(harness.wait(read), "10");
}

#[test]
fn a_deposed_leaders_reply_is_not_used_without_the_ack_that_it_requires() {
    let wrong_acks = [
        None,
        Some(LeaderAck { term: 2, ..FOLLOWER_ACK }),
        Some(LeaderAck { incarnation: 0, ..FOLLOWER_ACK }),
        Some(LeaderAck { replica: ReplicaId::new(FOLLOWER_ACK.replica.node(), 1), ..FOLLOWER_ACK }),
    ];
    for ack in wrong_acks {
        let mut harness = Harness::new();
        assert_eq!(harness.run("GET b"), "10");
        let deposed = harness.fail_over('b');
        assert_eq!(harness.run("SET b 11"), "ok");
        let successor = harness.route_to('b', deposed);
        harness.add_followers();
        harness.follower_ack = ack;
        let read = harness.send("GET b");
        harness.pass(50);
        harness.route_to('b', successor);
        assert_eq!(harness.wait(read), "11");
    }
}

#[test]
fn a_read_whose_ack_is_lost_is_confirmed_by_a_round() {
    let mut harness = Harness::new();
    harness.add_followers();
    harness.delay(LeaderAckRequest);
    let read = harness.send("GET a, GET b");
    harness.pass(5);
    assert_eq!(harness.answer(read), WAITING);
    harness.pass(20);
    assert_eq!((harness.answer(read), harness.sent(LeaderAckRequest)), ("10 10".into(), 1));
}

#[test]
fn a_late_ack_confirms_the_read_that_asked_for_it_and_no_other() {
    let mut harness = Harness::new();
    harness.add_followers();
    harness.shard('b').stalls.rounds = true;
    harness.delay(LeaderAckRequest);
    let first = harness.send("GET b");
    harness.pass(30);
    let request = harness.intercept(LeaderAckRequest);
    harness.delay(LeaderAckRequest);
    let second = harness.send("GET b");
    harness.pass(1);
    harness.deliver(&request);
    assert_eq!([harness.answer(first), harness.answer(second)], ["10", WAITING]);
}

#[test]
fn a_read_shows_no_write_that_may_yet_be_lost() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("GET b"), "10");
    harness.shard('b').stalls.log = true;
    harness.send("SET b 11");
    harness.kill_coordinator();
    let read = harness.send("GET b");
    assert_eq!(harness.answer(read), WAITING);
    harness.fail_over('b');
    assert_eq!(harness.wait(read), "10");
}

#[test]
fn a_second_round_that_outlives_the_old_versions_starts_again() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.undo_log = Default::default());
    let (read, second_round) = read_until_second_round(&mut harness, "GET b, GET c");
    harness.deliver(&second_round[..1]);
    assert_eq!(harness.run(BOTH), "ok");
    harness.pass(100);
    harness.deliver(&second_round[1..]);
    assert_eq!(harness.wait(read), "12 11");
}

#[test]
fn a_second_pass_waits_only_for_intents_that_may_commit_below_it() {
    let mut harness = Harness::new();
    let (read, second_pass) = read_until_second_round(&mut harness, "GET a, GET b");
    harness.prepare(TRANSFER);
    harness.delay(CheckStatus);
    harness.deliver(&second_pass);
    assert_eq!(harness.answer(read), "9 11");

    let mut harness = Harness::new();
    harness.delay(Read);
    let read = harness.send("GET b, GET c");
    let first_pass = harness.intercept(Read);
    harness.delay(Read);
    harness.deliver(&first_pass[..1]);
    let both = harness.prepare("ADD b -1, ADD c 1");
    harness.delay(Resolve);
    assert_eq!(harness.decide(&both), "ok");
    harness.deliver(&first_pass[1..]);
    harness.allow(Read);
    assert_eq!(harness.wait(read), "9 11");
}

#[test]
fn a_second_pass_needs_no_round() {
    let mut harness = Harness::new();
    let (read, second_pass) = read_until_second_round(&mut harness, "GET b, GET c");
    ['b', 'c'].into_iter().for_each(|name| harness.shard(name).stalls.rounds = true);
    harness.deliver(&second_pass);
    assert_eq!(harness.answer(read), "11 10");
}

#[test]
fn a_second_round_undoes_later_adds_in_whatever_order_they_resolved() {
    let mut harness = Harness::new();
    let (read, second_round) = read_until_second_round(&mut harness, "GET a, GET c");
    harness.delay(Resolve);
    assert_eq!([harness.run("ADD a -5, ADD c 5"), harness.run("ADD a -2, ADD c 2")], ["ok", "ok"]);
    let mut resolves = harness.intercept(Resolve);
    resolves.reverse();
    harness.deliver(&resolves);
    harness.deliver(&second_round);
    assert_eq!([harness.wait(read), harness.run("GET a, GET c")], ["9 10", "2 17"]);
}

#[test]
fn five_thousand_readers_of_a_dead_coordinators_keys_cost_one_lookup_a_shard() {
    // All of them are let through to the shards at once.
    let harness = Harness::tuned(|it| {
        (it.coordinator.initial_window, it.coordinator.max_window) = (50_000, 50_000)
    });
    assert_eq!(lookups_for_five_thousand_readers(harness), 8);
}

#[test]
fn readers_that_are_admitted_in_batches_share_one_lookup_a_shard_for_each_batch() {
    let lookups = lookups_for_five_thousand_readers(Harness::new());
    assert!(lookups <= 8 * 10, "{lookups} lookups in 10 ms");
}

/// They read the keys of a dead coordinator's transaction, and are all answered within 10 ms.
fn lookups_for_five_thousand_readers(mut harness: Harness) -> usize {
    let participants = ["b", "c", "d", "e", "f", "g", "h", "i"];
    let each = |verb: &str, operand: &str| {
        participants.map(|key| format!("{verb} {key}{operand}")).join(", ")
    };
    assert_eq!(harness.run(&each("SET", " 1")), "ok");
    harness.prepare(&format!("SET a 2, {}", each("SET", " 2")));
    harness.kill_coordinator();
    let readers: Vec<_> = (0..5000).map(|_| harness.send(&each("GET", ""))).collect();
    harness.pass(10);
    readers.iter().for_each(|&read| assert_eq!(harness.answer(read), "1 1 1 1 1 1 1 1"));
    let lookups = harness.sent(CheckStatus);
    assert_eq!(harness.sent(Push), 0);
    harness.pass(1100);
    assert_eq!((harness.sent(Push), harness.report('i').open_intents), (8, 0));
    lookups
}

#[test]
fn readers_that_wait_for_an_anchors_election_are_not_shed() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET b 1, SET c 1"), "ok");
    harness.prepare("SET a 2, SET b 2, SET c 2");
    harness.kill_coordinator();
    harness.shard('a').cut_off();
    let readers: Vec<_> = (0..1000).map(|_| harness.send("GET b, GET c")).collect();
    harness.pass(1000);
    harness.fail_over('a');
    let answers: Vec<_> = readers.iter().map(|&read| harness.wait(read)).collect();
    let served = answers.iter().filter(|answer| *answer == "1 1").count();
    assert_eq!(served, readers.len(), "the last got {:?}", answers.last());
}

/// An expected failure: journal/bugs/clocks/effect-before-cause.md says why.
#[test]
#[should_panic(expected = "the second write is seen without the first")]
fn a_snapshot_keeps_the_order_of_unrelated_writes_although_one_leaders_clock_has_leapt() {
    let mut harness = Harness::new();
    harness.delay(Decide);
    let first = harness.send("SET a 1");
    let to_a = harness.intercept(Decide);
    // This is sent early to stand for another coordinator's, which has heard nothing from `a`.
    harness.delay(Decide);
    let second = harness.send("SET b 1");
    let to_b = harness.intercept(Decide);
    harness.delay(Read);
    let read = harness.send("GET a, GET b");
    let (early, late): (Vec<_>, _) =
        harness.intercept(Read).into_iter().partition(|letter| letter.involves('a'));
    harness.deliver(&early);

    let clock = &mut harness.shard('a').clock;
    clock.observe(clock.reading() + std::time::Duration::from_millis(50));
    harness.deliver(&to_a);
    assert_eq!(harness.answer(first), "ok");
    harness.deliver(&to_b);
    assert_eq!(harness.answer(second), "ok");
    harness.deliver(&late);
    assert_ne!(harness.wait(read), "10 1", "the second write is seen without the first");
}
