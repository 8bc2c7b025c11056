//! A snapshot shows all of a transaction or none, and all that was acknowledged, with any clocks.

use tallyport_model::request::Ticket;

use crate::rig::{Kind::*, Letter, Rig, TRANSFER, WAITING};

const BOTH: &str = "ADD a -2, ADD b 1, ADD c 1";

/// With a clock an hour fast, reads `b`, lets `meanwhile` happen, and only then reads `c`.
fn read_around(rig: &mut Rig, meanwhile: impl FnOnce(&mut Rig)) -> String {
    rig.use_coordinator_ahead_by(1);
    rig.delay(Read);
    let read = rig.send("GET b, GET c");
    let rounds = rig.intercept(Read);
    rig.deliver(&rounds[..1]);
    rig.pass(10);
    rig.use_coordinator_ahead_by(0);
    meanwhile(rig);
    rig.deliver(&rounds[1..]);
    rig.wait(read)
}

/// Reads with a slow clock after a fast one's transfer, and stops the second pass on its way.
fn read_until_second_round(rig: &mut Rig, line: &str) -> (Ticket, Vec<Letter>) {
    rig.use_coordinator_ahead_by(1);
    assert_eq!(rig.run(TRANSFER), "ok");
    rig.use_coordinator_ahead_by(0);
    rig.delay(Read);
    let read = rig.send(line);
    let first_pass = rig.intercept(Read);
    rig.delay(Read);
    rig.deliver(&first_pass);
    (read, rig.intercept(Read))
}

#[test]
fn what_prepares_after_a_read_commits_above_it() {
    let seen = read_around(&mut Rig::new(), |rig| assert_eq!(rig.run(BOTH), "ok"));
    assert_eq!(seen, "11 11");
}

#[test]
fn a_successor_commits_above_what_its_predecessor_read() {
    let seen = read_around(&mut Rig::new(), |rig| {
        rig.fail_over('b');
        assert_eq!(rig.run(BOTH), "ok");
    });
    assert_eq!(seen, "11 11");
}

#[test]
fn a_lowered_ceiling_stays_above_every_read() {
    let seen = read_around(&mut Rig::new(), |rig| {
        let shard = rig.shard('b');
        shard.leader.lower_ceiling(&shard.clock);
        rig.pass(10);
        rig.fail_over('b');
        assert_eq!(rig.run(BOTH), "ok");
    });
    assert_eq!(seen, "11 11");
}

#[test]
fn an_undecided_attempt_commits_above_the_reader_that_passed_it() {
    let mut rig = Rig::new();
    let both = rig.prepare(BOTH);
    assert_eq!(read_around(&mut rig, |rig| assert_eq!(rig.decide(&both), "ok")), "11 11");
}

#[test]
fn an_intent_that_is_not_yet_logged_holds_up_no_reader_and_commits_above_it() {
    let mut rig = Rig::new();
    rig.shard('b').stalls.log = true;
    let both = rig.send(BOTH);
    let seen = read_around(&mut rig, |rig| {
        rig.shard('b').stalls.log = false;
        assert_eq!(rig.wait(both), "ok");
    });
    assert_eq!((&*seen, rig.report('b').counters.lookups), ("11 11", 0));
}

/// Reading just below it would be quicker. But then another snapshot could show it without the
/// later commit, which had been acknowledged before this read began.
#[test]
fn a_read_waits_for_a_commit_that_is_being_logged() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("GET a, GET b"), "10 10");
    rig.shard('a').stalls.log = true;
    let both = rig.send(BOTH);
    assert_eq!(rig.run("SET d 1"), "ok");
    let reads = ["GET a", "GET b"].map(|line| rig.send(line));
    rig.pass(10);
    assert_eq!(reads.map(|read| rig.answer(read)), [WAITING; 2]);
    rig.shard('a').stalls.log = false;
    assert_eq!([both, reads[0], reads[1]].map(|it| rig.wait(it)), ["ok", "8", "11"]);
}

#[test]
fn an_anchors_successor_honours_its_lookups() {
    let mut rig = Rig::new();
    let both = rig.prepare(BOTH);
    let seen = read_around(&mut rig, |rig| {
        rig.fail_over('a');
        assert_eq!(rig.decide(&both), "ok");
    });
    assert_eq!(seen, "11 11");
}

#[test]
fn a_successor_commits_above_its_predecessors_commits() {
    let mut rig = Rig::new();
    rig.use_coordinator_ahead_by(1);
    assert_eq!(rig.run(TRANSFER), "ok");
    let first = rig.last_commit();
    rig.pass(100);
    rig.use_coordinator_ahead_by(0);
    for (shard, line) in [('a', "SET a 0"), ('b', "SET b 0")] {
        rig.fail_over(shard);
        assert_eq!(rig.run(line), "ok");
        assert!(rig.last_commit() > first);
    }
}

#[test]
fn a_slow_clock_reads_again_and_sees_what_was_acknowledged() {
    let mut rig = Rig::new();
    rig.use_coordinator_ahead_by(1);
    assert_eq!(rig.run(TRANSFER), "ok");
    assert_eq!(rig.run("DEL c"), "ok");
    for (line, seen) in [("GET a, GET b", "9 11"), ("GET c, GET d", "nil nil")] {
        rig.use_coordinator_ahead_by(0);
        assert_eq!(rig.run(line), seen);
    }
}

#[test]
fn an_intent_from_the_future_is_looked_up_like_any_other() {
    let mut rig = Rig::new();
    rig.use_coordinator_ahead_by(1);
    rig.delay(Resolve);
    assert_eq!(rig.run(TRANSFER), "ok");
    rig.use_coordinator_ahead_by(0);
    assert_eq!(rig.run("GET b, GET c"), "11 10");
}

#[test]
fn undecided_is_no_answer_for_a_reader_that_came_after_the_lookup() {
    let mut rig = Rig::new();
    let transfer = rig.prepare(TRANSFER);
    rig.delay(Status);
    rig.delay(Resolve);
    let early = rig.send("GET b");
    rig.pass(10);
    assert_eq!(rig.decide(&transfer), "ok");
    let late = rig.send("GET b");
    rig.allow(Status);
    assert_eq!([rig.wait(early), rig.wait(late)], ["10", "11"]);
}

#[test]
fn an_old_undecided_is_no_answer_to_a_new_lookup() {
    let mut rig = Rig::new();
    let transfer = rig.prepare(TRANSFER);
    assert_eq!(rig.run("GET b"), "10");
    rig.delay(Resolve);
    rig.delay(Lookup);
    assert_eq!(rig.decide(&transfer), "ok");
    let read = rig.send("GET b");
    rig.pass(10);
    rig.repeat(Status);
    rig.allow(Lookup);
    assert_eq!(rig.wait(read), "11");
}

#[test]
fn a_deposed_leader_answers_no_read() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("GET b"), "10");
    let deposed = rig.fail_over('b');
    assert_eq!(rig.run("SET b 11"), "ok");
    let successor = rig.route_to('b', deposed);
    // A clock that has not seen the commit stays under the old ceiling, so nothing need be logged.
    rig.use_coordinator_ahead_by(0);
    let read = rig.send("GET b");
    rig.pass(50);
    rig.route_to('b', successor);
    assert_eq!(rig.wait(read), "11");
}

#[test]
fn a_deposed_anchor_does_not_say_undecided() {
    let mut rig = Rig::new();
    let transfer = rig.prepare(TRANSFER);
    assert_eq!(rig.run("GET b"), "10");
    let deposed = rig.fail_over('a');
    rig.delay(Resolve);
    assert_eq!(rig.decide(&transfer), "ok");
    let successor = rig.route_to('a', deposed);
    rig.use_coordinator_ahead_by(0);
    let read = rig.send("GET b");
    rig.pass(50);
    rig.route_to('a', successor);
    assert_eq!(rig.wait(read), "11");
}

#[test]
fn a_voucher_spares_a_read_its_round_but_not_its_wait_for_the_log() {
    let mut rig = Rig::new();
    (rig.vouches, rig.shard('b').stalls.rounds) = (true, true);
    assert_eq!(rig.run("GET b"), "10");
    rig.shard('b').stalls.log = true;
    rig.send("SET b 11");
    rig.kill_coordinator();
    let read = rig.send("GET b");
    rig.pass(50);
    rig.fail_over('b');
    assert_eq!(rig.wait(read), "10");
}

#[test]
fn a_read_shows_no_write_that_may_yet_be_lost() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("GET b"), "10");
    rig.shard('b').stalls.log = true;
    rig.send("SET b 11");
    rig.kill_coordinator();
    let read = rig.send("GET b");
    assert_eq!(rig.answer(read), WAITING);
    rig.fail_over('b');
    assert_eq!(rig.wait(read), "10");
}

#[test]
fn a_second_round_that_outlives_the_old_versions_starts_again() {
    let mut rig = Rig::tuned(|tuning| tuning.shard.history = Default::default());
    let (read, second_round) = read_until_second_round(&mut rig, "GET b, GET c");
    rig.deliver(&second_round[..1]);
    assert_eq!(rig.run(BOTH), "ok");
    rig.pass(100);
    rig.deliver(&second_round[1..]);
    assert_eq!(rig.wait(read), "12 11");
}

#[test]
fn a_second_pass_waits_only_for_intents_that_may_commit_below_it() {
    let mut rig = Rig::new();
    let (read, second_pass) = read_until_second_round(&mut rig, "GET a, GET b");
    rig.prepare(TRANSFER);
    rig.delay(Lookup);
    rig.deliver(&second_pass);
    assert_eq!(rig.answer(read), "9 11");

    let mut rig = Rig::new();
    rig.delay(Read);
    let read = rig.send("GET b, GET c");
    let first_pass = rig.intercept(Read);
    rig.delay(Read);
    rig.deliver(&first_pass[..1]);
    let both = rig.prepare("ADD b -1, ADD c 1");
    rig.delay(Resolve);
    assert_eq!(rig.decide(&both), "ok");
    rig.deliver(&first_pass[1..]);
    rig.allow(Read);
    assert_eq!(rig.wait(read), "9 11");
}

#[test]
fn a_second_pass_needs_no_round() {
    let mut rig = Rig::new();
    let (read, second_pass) = read_until_second_round(&mut rig, "GET b, GET c");
    ['b', 'c'].into_iter().for_each(|name| rig.shard(name).stalls.rounds = true);
    rig.deliver(&second_pass);
    assert_eq!(rig.answer(read), "11 10");
}

#[test]
fn a_second_round_undoes_later_adds_in_whatever_order_they_resolved() {
    let mut rig = Rig::new();
    let (read, second_round) = read_until_second_round(&mut rig, "GET a, GET c");
    rig.delay(Resolve);
    assert_eq!([rig.run("ADD a -5, ADD c 5"), rig.run("ADD a -2, ADD c 2")], ["ok", "ok"]);
    let mut resolves = rig.intercept(Resolve);
    resolves.reverse();
    rig.deliver(&resolves);
    rig.deliver(&second_round);
    assert_eq!([rig.wait(read), rig.run("GET a, GET c")], ["9 10", "2 17"]);
}

#[test]
fn five_thousand_readers_of_a_dead_coordinators_keys_cost_one_lookup_a_shard() {
    // All of them are let through to the shards at once.
    let rig = Rig::tuned(|it| {
        (it.coordinator.initial_window, it.coordinator.max_window) = (50_000, 50_000)
    });
    assert_eq!(lookups_for_five_thousand_readers(rig), 8);
}

#[test]
fn readers_that_are_admitted_in_batches_share_one_lookup_a_shard_for_each_batch() {
    let lookups = lookups_for_five_thousand_readers(Rig::new());
    assert!(lookups <= 8 * 10, "{lookups} lookups in 10 ms");
}

/// They read the keys of a dead coordinator's transaction, and are all answered within 10 ms.
fn lookups_for_five_thousand_readers(mut rig: Rig) -> usize {
    let participants = ["b", "c", "d", "e", "f", "g", "h", "i"];
    let each = |verb: &str, operand: &str| {
        participants.map(|key| format!("{verb} {key}{operand}")).join(", ")
    };
    assert_eq!(rig.run(&each("SET", " 1")), "ok");
    rig.prepare(&format!("SET a 2, {}", each("SET", " 2")));
    rig.kill_coordinator();
    let readers: Vec<_> = (0..5000).map(|_| rig.send(&each("GET", ""))).collect();
    rig.pass(10);
    readers.iter().for_each(|&read| assert_eq!(rig.answer(read), "1 1 1 1 1 1 1 1"));
    let lookups = rig.sent(Lookup);
    assert_eq!(rig.sent(Push), 0);
    rig.pass(1100);
    assert_eq!((rig.sent(Push), rig.report('i').open_intents), (8, 0));
    lookups
}

#[test]
fn readers_that_wait_for_an_anchors_election_are_not_shed() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("SET b 1, SET c 1"), "ok");
    rig.prepare("SET a 2, SET b 2, SET c 2");
    rig.kill_coordinator();
    rig.shard('a').cut_off();
    let readers: Vec<_> = (0..1000).map(|_| rig.send("GET b, GET c")).collect();
    rig.pass(1000);
    rig.fail_over('a');
    let answers: Vec<_> = readers.iter().map(|&read| rig.wait(read)).collect();
    let served = answers.iter().filter(|answer| *answer == "1 1").count();
    assert_eq!(served, readers.len(), "the last got {:?}", answers.last());
}
