//! Keys that everybody wants: which becomes the anchor, the lines for them, and selling out.

use crate::harness::{Harness, Kind::*, WAITING};

/// Makes `b` hot, `c` hotter, and the coordinator aware of both.
pub fn heat_up(harness: &mut Harness) {
    for (line, times) in [("SET a1 1, SET c 10", 400), ("SET a1 1, SET b 10", 16)] {
        (0..times).for_each(|_| assert_eq!(harness.run(line), "ok"));
    }
}

#[test]
fn a_line_for_two_hot_keys_holds_nothing_and_is_served_in_order() {
    let mut harness = Harness::tuned(|it| it.coordinator.max_window = 2);
    heat_up(&mut harness);
    harness.delay(Decide);
    let line: Vec<_> =
        (0..50).map(|n| harness.send(&format!("SET b {n}, GET b, SET c {n}"))).collect();
    assert_eq!((harness.report('b').open_intents, harness.report('b').waiting), (1, 1));
    for (&served, &next) in line.iter().zip(&line[1..]) {
        let decide = harness.intercept(Decide);
        harness.delay(Decide);
        harness.pass(10);
        harness.deliver(&decide);
        assert_eq!([harness.answer(served), harness.answer(next)], ["ok", WAITING]);
    }
    harness.allow(Decide);
    assert_eq!((&*harness.run("GET b, GET c"), harness.sent(Push)), ("49 49", 0));
}

#[test]
fn a_queue_for_two_hot_keys_that_stands_is_shed_and_other_keys_do_not_notice() {
    const BOTH: &str = "SET b 1, SET c 1, ADD c3 1";
    let mut harness = Harness::tuned(|it| it.coordinator.max_window = 2);
    heat_up(&mut harness);
    harness.delay(Decide);
    let mut tickets = Vec::new();
    for _ in 0..50 {
        tickets.extend((0..20).map(|_| harness.send(BOTH)));
        let decide = harness.intercept(Decide);
        harness.delay(Decide);
        harness.pass(10);
        harness.deliver(&decide);
    }
    let count = |harness: &Harness, answer| {
        tickets.iter().filter(|&&it| harness.answer(it) == answer).count()
    };
    assert!(count(&harness, WAITING) <= 20 * 9, "nobody waits for 100 ms");
    assert!(count(&harness, "ok") >= 49, "the keys are never idle");
    let bystander = harness.send("GET b2, GET c2");
    assert_eq!(harness.answer(bystander), "nil nil");
    let prepares = harness.sent(Prepare);
    assert!(prepares <= 16 + 400 + count(&harness, "ok") + 2, "those that were shed cost nothing");
    harness.allow(Decide);
    tickets.iter().for_each(|&ticket| _ = harness.wait(ticket));
    assert_eq!(count(&harness, "ok") + count(&harness, "Overloaded"), 1000);
    let served = count(&harness, "ok");
    assert_eq!(
        harness.run("GET c3"),
        served.to_string(),
        "only those that were served took effect"
    );
}

#[test]
fn the_losers_of_a_race_do_not_wait_their_turn_for_its_other_hot_keys() {
    const CLAIM: &str = "IF d EQ free, SET d taken, SET b 1, SET c 1";
    let mut harness = Harness::tuned(|it| it.coordinator.max_window = 2);
    heat_up(&mut harness);
    (0..800).for_each(|_| assert_eq!(harness.run("SET d free"), "ok"));
    harness.delay(Decide);
    let racers: Vec<_> = (0..200).map(|_| harness.send(CLAIM)).collect();
    let winner = harness.intercept(Decide);
    harness.delay(Decide);
    harness.deliver(&winner);
    harness.pass(5);
    let count = |answer| racers.iter().filter(|&&it| harness.answer(it) == answer).count();
    assert_eq!([count("ok"), count("aborted: Guard"), count(WAITING)], [1, 199, 0]);
}

#[test]
fn a_queued_racer_learns_that_it_has_lost_although_its_coordinator_never_saw_the_race() {
    let mut harness = Harness::tuned(|it| it.coordinator.max_window = 1);
    heat_up(&mut harness);
    assert_eq!(harness.run("SET d free"), "ok");
    let holder = harness.prepare("SET b 1, SET c 1");
    let racer = harness.send("IF d EQ free, SET d mine, SET b 2, SET c 2");
    harness.pass(50);
    assert_eq!(harness.answer(racer), WAITING);
    harness.use_coordinator_ahead_by(0);
    assert_eq!(harness.run("SET d taken"), "ok");
    harness.pass(50);
    assert_eq!([harness.answer(racer), harness.decide(&holder)], ["aborted: Guard", "ok"]);
}

#[test]
fn a_queued_racer_has_no_guard_tried_just_after_a_worker_was_overloaded() {
    let mut harness = Harness::tuned(|it| it.coordinator.max_window = 1);
    heat_up(&mut harness);
    assert_eq!(harness.run("SET d taken"), "ok");
    harness.prepare("SET b 1, SET c 1");
    harness.pressure = tallyport_model::Pressure(150);
    assert_eq!(harness.run("SET e 1"), "ok");
    harness.pressure = tallyport_model::Pressure(0);
    let racer = harness.send("IF d EQ free, SET d mine, SET b 2, SET c 2");
    harness.pass(100);
    assert_eq!((&*harness.answer(racer), harness.sent(Read)), (WAITING, 0));
    assert_eq!(harness.wait(racer), "aborted: Guard");
}

#[test]
fn a_queued_racer_whose_rights_are_gone_has_no_guard_tried() {
    let mut harness = Harness::tuned(|it| it.coordinator.max_window = 1);
    heat_up(&mut harness);
    harness.prepare("SET b 1, SET c 1");
    let racer = harness.send("IF d EQ free, SET b 2, SET c 2");
    harness.revoke_all();
    harness.pass(100);
    assert_eq!((&*harness.answer(racer), harness.sent(Read)), (WAITING, 0));
}

/// So many transactions wait for a key for so long, and then ten more come. Returns how many then wait.
fn queue_after_ten_more(first: usize, milliseconds: u64) -> usize {
    let mut harness = Harness::tuned(|it| {
        it.shard.hot = u32::MAX;
        it.shard.coordinator_timeout *= 2;
    });
    let holder = harness.prepare("SET a 1, SET b 1");
    let send = |harness: &mut Harness, n: usize| {
        harness.use_coordinator_ahead_by(0);
        // A coordinator that was told of the crowd would make the key its anchor, and not hold it.
        harness.delay(Hot);
        harness.delay(Other);
        let ticket = harness.send(&format!("SET a{n} 1, SET b {n}"));
        harness.intercept(Hot);
        harness.intercept(Other);
        ticket
    };
    let mut tickets = Vec::from_iter((0..first).map(|n| send(&mut harness, n)));
    harness.delay(Decide);
    harness.pass(milliseconds);
    tickets.extend((first..first + 10).map(|n| send(&mut harness, n)));
    let waiting = harness.report('b').waiting;
    harness.allow(Decide);
    assert_eq!(harness.decide(&holder), "ok");
    tickets.into_iter().for_each(|ticket| assert_eq!(harness.wait(ticket), "ok"));
    waiting
}

#[test]
fn a_queue_for_exclusive_holders_takes_no_more_once_it_is_overloaded() {
    assert_eq!(queue_after_ten_more(32, 1000), 32);
}

#[test]
fn a_queue_that_can_serve_everybody_in_order_refuses_nobody() {
    for (first, milliseconds) in [(10, 10), (10, 100), (20, 1000), (40, 500)] {
        assert_eq!(queue_after_ten_more(first, milliseconds), first + 10);
    }
}

#[test]
fn when_a_counter_is_granted_to_adds_all_that_are_waiting_share_it() {
    let mut harness = Harness::tuned(|it| it.shard.hot = u32::MAX);
    let holder = harness.prepare("SET a 1, SET b 1");
    let lines = ["ADD a 1, ADD b 1", "SET a2 1, SET b 5", "ADD a 1, ADD b 1", "ADD a 1, ADD b 1"];
    let tickets = lines.map(|line| harness.send(line));
    harness.delay(Prepared);
    assert_eq!(harness.decide(&holder), "ok");
    // One that comes later waits its turn, so the writer does not starve.
    harness.pass(1);
    let late = harness.send(lines[0]);
    assert_eq!((harness.report('b').open_intents, harness.report('b').waiting), (3, 2));
    harness.allow(Prepared);
    assert!(tickets.into_iter().chain([late]).all(|ticket| harness.answer(ticket) == "ok"));
    assert_eq!(harness.run("GET b"), "6");
}

#[test]
fn counters_that_nobody_else_wants_are_prepared_in_one_round() {
    let mut harness = Harness::new();
    harness.delay(Prepared);
    let ticket = harness.send("ADD a 1, GET a, ADD b 1, GET b, ADD c 1, GET c");
    assert_eq!(harness.sent(Prepare), 2);
    harness.allow(Prepared);
    assert_eq!(harness.answer(ticket), "ok");
}

#[test]
fn a_write_that_will_hold_nothing_passes_those_that_will() {
    let mut harness = Harness::new();
    let holder = harness.prepare("SET a 1, SET b 1");
    harness.delay(Prepared);
    let (slow, quick) = (harness.send("SET a2 1, SET b 2"), harness.send("SET b 3"));
    assert_eq!(
        [harness.decide(&holder), harness.answer(quick), harness.answer(slow)],
        ["ok", "ok", WAITING]
    );
    harness.allow(Prepared);
    assert_eq!([harness.answer(slow), harness.run("GET b")], ["ok", "2"]);
}

#[test]
fn of_two_hot_keys_the_one_on_the_later_shard_is_the_anchor_however_hot_each_is() {
    for times in [100, 350] {
        let mut harness = Harness::new();
        heat_up(&mut harness);
        (0..times).for_each(|_| assert_eq!(harness.run("SET a1 1, SET d 1"), "ok"));
        let both = harness.prepare("SET c 1, SET d 1");
        assert_eq!(['d', 'c'].map(|shard| harness.report(shard).open_intents), [0, 1]);
        assert_eq!(harness.decide(&both), "ok");
    }
}

#[test]
fn once_a_numbered_item_has_sold_out_its_shard_logs_nothing_more() {
    const BUY: &str = "IF b GE 1, ADD b -1, GET b, ADD a 1";
    let mut harness = Harness::new();
    heat_up(&mut harness);
    (0..10).for_each(|_| assert_eq!(harness.run(BUY), "ok"));
    for _ in 0..400 {
        assert_eq!(harness.run(BUY), "aborted: Guard");
        harness.pass(10);
    }
    let (decides, releases) = (harness.sent(Decide), harness.sent(Release));
    assert_eq!(harness.run(BUY), "aborted: Guard");
    assert_eq!((harness.sent(Decide), harness.sent(Release)), (decides, releases));
}

#[test]
fn a_restock_and_a_read_get_through_adds_that_never_let_up() {
    const BUY: &str = "IF b GE 1, ADD b -1, ADD a 1";
    let mut harness = Harness::new();
    let pending = [harness.prepare(BUY), harness.prepare(BUY)];
    assert_eq!(harness.run("GET b"), "10");
    let restock = harness.send("SET b 100, ADD a2 1");
    let later: Vec<_> = (0..20).map(|_| harness.send(BUY)).collect();
    pending.iter().for_each(|buyer| assert_eq!(harness.decide(buyer), "ok"));
    assert!(later.into_iter().chain([restock]).all(|ticket| harness.answer(ticket) == "ok"));
    assert_eq!(harness.run("GET b"), "80");
}

#[test]
fn a_counter_with_too_many_sharers_wounds_none_of_them() {
    let mut harness = Harness::tuned(|it| it.shard.max_sharers = 2);
    harness.delay(Prepare);
    let older = harness.send("ADD a 1, ADD b 1");
    let prepare = harness.intercept(Prepare);
    let sharers = [(); 2].map(|()| harness.prepare("ADD a 1, ADD b 1"));
    harness.deliver(&prepare);
    harness.pass(50);
    assert_eq!([harness.answer(older), harness.run("ADD b 1")], [WAITING, "ok"]);
    assert_eq!(sharers.each_ref().map(|sharer| harness.decide(sharer)), ["ok", "ok"]);
    assert_eq!((&*harness.wait(older), harness.sent(Push)), ("ok", 0));
}

#[test]
fn selling_out_during_a_failover_sells_each_unit_once() {
    const BUY: &str = "IF b GE 1, ADD b -1, ADD a 1";
    let mut harness = Harness::new();
    let pending: Vec<_> = (0..10).map(|_| harness.prepare(BUY)).collect();
    let waiting: Vec<_> = (0..3).map(|_| harness.send(BUY)).collect();
    harness.fail_over('b');
    // One buyer's Decide is lost, so its unit comes back, for it or for another.
    pending[1..].iter().for_each(|buyer| assert_eq!(harness.decide(buyer), "ok"));
    let rest = waiting.into_iter().chain([pending[0].ticket]);
    let mut answers: Vec<_> = rest.map(|ticket| harness.wait(ticket)).collect();
    answers.sort();
    assert_eq!(answers, ["aborted: Guard", "aborted: Guard", "aborted: Guard", "ok"]);
    assert_eq!(harness.run("GET a, GET b"), "20 0");
}

#[test]
fn a_write_that_will_hold_nothing_passes_one_that_waits_for_another_key() {
    let mut harness = Harness::new();
    let holder = harness.prepare("SET a 1, SET b1 1");
    let (both, one) = (harness.send("SET b1 2, SET b2 2"), harness.send("SET b2 3"));
    assert_eq!([harness.answer(both), harness.answer(one)], [WAITING, "ok"]);
    assert_eq!([harness.decide(&holder), harness.answer(both)], ["ok", "ok"]);
}

#[test]
fn a_write_that_will_hold_nothing_does_not_pass_an_expiry() {
    let mut harness = Harness::new();
    let soon = harness.shard('b').clock.wall() + 10;
    assert_eq!(harness.run(&format!("SET b 7, EXPIRE b {soon}")), "ok");
    let holder = harness.prepare("ADD a 1, ADD b 1");
    harness.pass(20);
    let late = harness.send("ADD b 1");
    assert_eq!(
        [harness.answer(late), harness.decide(&holder), harness.wait(late)],
        [WAITING, "ok", "ok"]
    );
    assert_eq!(harness.run("GET b"), "1");
    assert_eq!(harness.sent(Decide), 3, "it has waited its turn, and was never refused");
}

/// For a second and a half, `b` is wanted 1,000 times a second and `c` a tenth as often.
fn rank_b_above_c(harness: &mut Harness) {
    for _ in 0..150 {
        (0..10).for_each(|_| assert_eq!(harness.run("SET b 1"), "ok"));
        assert_eq!(harness.run("SET c 1"), "ok");
        harness.pass(10);
    }
}

#[test]
fn a_key_that_has_long_been_much_hotter_is_the_anchor_though_its_shard_comes_first() {
    let mut harness = Harness::new();
    rank_b_above_c(&mut harness);
    let both = harness.prepare("SET b 2, SET c 2");
    assert_eq!(['b', 'c'].map(|shard| harness.report(shard).open_intents), [0, 1]);
    assert_eq!(harness.decide(&both), "ok");
}

#[test]
fn a_cool_key_is_locked_in_the_same_order_as_a_hot_one_on_its_shard() {
    let mut harness = Harness::new();
    for _ in 0..150 {
        (0..10).for_each(|_| assert_eq!(harness.run("SET b 1"), "ok"));
        (0..3).for_each(|_| assert_eq!(harness.run("SET c 1"), "ok"));
        assert_eq!(harness.run("SET b1 1"), "ok");
        harness.pass(10);
    }
    for keys in ["SET b 2, SET b1 2, SET c 2", "SET b1 2, SET c 2"] {
        let write = harness.prepare(keys);
        assert_eq!(['b', 'c'].map(|shard| harness.report(shard).open_intents), [0, 1], "{keys}");
        assert_eq!(harness.decide(&write), "ok");
    }
}

#[test]
fn an_attempt_that_learns_that_it_locks_out_of_order_gives_way_at_once() {
    const PAIR: &str = "ADD b 1, GET b, ADD c 1, GET c";
    let mut harness = Harness::new();
    rank_b_above_c(&mut harness);
    let holder = harness.prepare(PAIR);
    // This coordinator has heard of neither key, so it begins with the earlier shard.
    harness.use_coordinator_ahead_by(0);
    let newcomer = harness.send(PAIR);
    harness.pass(5);
    assert_eq!(harness.report('b').open_intents, 0);
    assert_eq!([harness.decide(&holder), harness.wait(newcomer)], ["ok", "ok"]);
}
