//! Keys that everybody wants: which becomes the anchor, the lines for them, and selling out.

use crate::rig::{Kind::*, Rig, WAITING};

/// Makes `b` hot, `c` hotter, and the coordinator aware of both.
fn heat_up(rig: &mut Rig) {
    for (line, times) in [("SET a1 1, SET c 10", 400), ("SET a1 1, SET b 10", 16)] {
        (0..times).for_each(|_| assert_eq!(rig.run(line), "ok"));
    }
}

#[test]
fn a_line_for_two_hot_keys_holds_nothing_and_is_served_in_order() {
    let mut rig = Rig::tuned(|it| it.coordinator.max_window = 2);
    heat_up(&mut rig);
    rig.delay(Decide);
    let line: Vec<_> = (0..50).map(|n| rig.send(&format!("SET b {n}, SET c {n}"))).collect();
    assert_eq!((rig.report('b').open_intents, rig.report('b').waiting), (1, 1));
    for (&served, &next) in line.iter().zip(&line[1..]) {
        let decide = rig.intercept(Decide);
        rig.delay(Decide);
        rig.pass(10);
        rig.deliver(&decide);
        assert_eq!([rig.answer(served), rig.answer(next)], ["ok", WAITING]);
    }
    rig.allow(Decide);
    assert_eq!((&*rig.run("GET b, GET c"), rig.sent(Push)), ("49 49", 0));
}

#[test]
fn a_queue_for_two_hot_keys_that_stands_is_shed_and_other_keys_do_not_notice() {
    const BOTH: &str = "SET b 1, SET c 1, ADD c3 1";
    let mut rig = Rig::tuned(|it| it.coordinator.max_window = 2);
    heat_up(&mut rig);
    rig.delay(Decide);
    let mut tickets = Vec::new();
    for _ in 0..50 {
        tickets.extend((0..20).map(|_| rig.send(BOTH)));
        let decide = rig.intercept(Decide);
        rig.delay(Decide);
        rig.pass(10);
        rig.deliver(&decide);
    }
    let count = |rig: &Rig, answer| tickets.iter().filter(|&&it| rig.answer(it) == answer).count();
    assert!(count(&rig, WAITING) <= 20 * 9, "nobody waits for 100 ms");
    assert!(count(&rig, "ok") >= 49, "the keys are never idle");
    let bystander = rig.send("GET b2, GET c2");
    assert_eq!(rig.answer(bystander), "nil nil");
    let prepares = rig.sent(Prepare);
    assert!(prepares <= 16 + 400 + count(&rig, "ok") + 2, "those that were shed cost nothing");
    rig.allow(Decide);
    tickets.iter().for_each(|&ticket| _ = rig.wait(ticket));
    assert_eq!(count(&rig, "ok") + count(&rig, "Overloaded"), 1000);
    let served = count(&rig, "ok");
    assert_eq!(rig.run("GET c3"), served.to_string(), "only those that were served took effect");
}

#[test]
fn the_losers_of_a_race_do_not_wait_their_turn_for_its_other_hot_keys() {
    const CLAIM: &str = "IF d EQ free, SET d taken, SET b 1, SET c 1";
    let mut rig = Rig::tuned(|it| it.coordinator.max_window = 2);
    heat_up(&mut rig);
    (0..800).for_each(|_| assert_eq!(rig.run("SET d free"), "ok"));
    rig.delay(Decide);
    let racers: Vec<_> = (0..200).map(|_| rig.send(CLAIM)).collect();
    let winner = rig.intercept(Decide);
    rig.delay(Decide);
    rig.deliver(&winner);
    rig.pass(5);
    // One more had been let through to the shards, and is held up by a Decide on its way.
    let count = |answer| racers.iter().filter(|&&it| rig.answer(it) == answer).count();
    assert_eq!([count("ok"), count("aborted: Guard"), count(WAITING)], [1, 198, 1]);
}

#[test]
fn when_a_counter_is_granted_to_adds_all_that_are_waiting_share_it() {
    let mut rig = Rig::tuned(|it| it.shard.hot = u32::MAX);
    let holder = rig.prepare("SET a 1, SET b 1");
    let lines = ["ADD a 1, ADD b 1", "SET a2 1, SET b 5", "ADD a 1, ADD b 1", "ADD a 1, ADD b 1"];
    let tickets = lines.map(|line| rig.send(line));
    rig.delay(Prepared);
    assert_eq!(rig.decide(&holder), "ok");
    // One that comes later waits its turn, so the writer does not starve.
    rig.pass(1);
    let late = rig.send(lines[0]);
    assert_eq!((rig.report('b').open_intents, rig.report('b').waiting), (3, 2));
    rig.allow(Prepared);
    assert!(tickets.into_iter().chain([late]).all(|ticket| rig.answer(ticket) == "ok"));
    assert_eq!(rig.run("GET b"), "6");
}

#[test]
fn counters_that_nobody_else_wants_are_prepared_in_one_round() {
    let mut rig = Rig::new();
    rig.delay(Prepared);
    let ticket = rig.send("ADD a 1, GET a, ADD b 1, GET b, ADD c 1, GET c");
    assert_eq!(rig.sent(Prepare), 2);
    rig.allow(Prepared);
    assert_eq!(rig.answer(ticket), "ok");
}

#[test]
fn a_write_that_will_hold_nothing_passes_those_that_will() {
    let mut rig = Rig::new();
    let holder = rig.prepare("SET a 1, SET b 1");
    rig.delay(Prepared);
    let (slow, quick) = (rig.send("SET a2 1, SET b 2"), rig.send("SET b 3"));
    assert_eq!([rig.decide(&holder), rig.answer(quick), rig.answer(slow)], ["ok", "ok", WAITING]);
    rig.allow(Prepared);
    assert_eq!([rig.answer(slow), rig.run("GET b")], ["ok", "2"]);
}

#[test]
fn of_two_hot_keys_the_one_on_the_later_shard_is_the_anchor_however_hot_each_is() {
    for times in [100, 350] {
        let mut rig = Rig::new();
        heat_up(&mut rig);
        (0..times).for_each(|_| assert_eq!(rig.run("SET d 1"), "ok"));
        let both = rig.prepare("SET c 1, SET d 1");
        assert_eq!(['d', 'c'].map(|shard| rig.report(shard).open_intents), [0, 1]);
        assert_eq!(rig.decide(&both), "ok");
    }
}

#[test]
fn once_a_numbered_item_has_sold_out_its_shard_logs_nothing_more() {
    const BUY: &str = "IF b GE 1, ADD b -1, GET b, ADD a 1";
    let mut rig = Rig::new();
    heat_up(&mut rig);
    (0..10).for_each(|_| assert_eq!(rig.run(BUY), "ok"));
    for _ in 0..400 {
        assert_eq!(rig.run(BUY), "aborted: Guard");
        rig.pass(10);
    }
    let (decides, releases) = (rig.sent(Decide), rig.sent(Release));
    assert_eq!(rig.run(BUY), "aborted: Guard");
    assert_eq!((rig.sent(Decide), rig.sent(Release)), (decides, releases));
}

#[test]
fn a_restock_and_a_read_get_through_adds_that_never_let_up() {
    const BUY: &str = "IF b GE 1, ADD b -1, ADD a 1";
    let mut rig = Rig::new();
    let pending = [rig.prepare(BUY), rig.prepare(BUY)];
    assert_eq!(rig.run("GET b"), "10");
    let restock = rig.send("SET b 100, ADD a2 1");
    let later: Vec<_> = (0..20).map(|_| rig.send(BUY)).collect();
    pending.iter().for_each(|buyer| assert_eq!(rig.decide(buyer), "ok"));
    assert!(later.into_iter().chain([restock]).all(|ticket| rig.answer(ticket) == "ok"));
    assert_eq!(rig.run("GET b"), "80");
}

#[test]
fn a_counter_with_too_many_sharers_wounds_none_of_them() {
    let mut rig = Rig::tuned(|it| it.shard.max_sharers = 2);
    rig.delay(Prepare);
    let older = rig.send("ADD a 1, ADD b 1");
    let prepare = rig.intercept(Prepare);
    let sharers = [(); 2].map(|()| rig.prepare("ADD a 1, ADD b 1"));
    rig.deliver(&prepare);
    rig.pass(50);
    assert_eq!([rig.answer(older), rig.run("ADD b 1")], [WAITING, "ok"]);
    assert_eq!(sharers.each_ref().map(|sharer| rig.decide(sharer)), ["ok", "ok"]);
    assert_eq!((&*rig.wait(older), rig.sent(Push)), ("ok", 0));
}

#[test]
fn selling_out_during_a_failover_sells_each_unit_once() {
    const BUY: &str = "IF b GE 1, ADD b -1, ADD a 1";
    let mut rig = Rig::new();
    let pending: Vec<_> = (0..10).map(|_| rig.prepare(BUY)).collect();
    let waiting: Vec<_> = (0..3).map(|_| rig.send(BUY)).collect();
    rig.fail_over('b');
    // One buyer's Decide is lost, so its unit comes back, for it or for another.
    pending[1..].iter().for_each(|buyer| assert_eq!(rig.decide(buyer), "ok"));
    let rest = waiting.into_iter().chain([pending[0].ticket]);
    let mut answers: Vec<_> = rest.map(|ticket| rig.wait(ticket)).collect();
    answers.sort();
    assert_eq!(answers, ["aborted: Guard", "aborted: Guard", "aborted: Guard", "ok"]);
    assert_eq!(rig.run("GET a, GET b"), "20 0");
}

#[test]
fn a_write_that_will_hold_nothing_passes_one_that_waits_for_another_key() {
    let mut rig = Rig::new();
    let holder = rig.prepare("SET a 1, SET b1 1");
    let (both, one) = (rig.send("SET b1 2, SET b2 2"), rig.send("SET b2 3"));
    assert_eq!([rig.answer(both), rig.answer(one)], [WAITING, "ok"]);
    assert_eq!([rig.decide(&holder), rig.answer(both)], ["ok", "ok"]);
}

#[test]
fn a_write_that_will_hold_nothing_does_not_pass_an_expiry() {
    let mut rig = Rig::new();
    let soon = rig.shard('b').clock.wall() + 10;
    assert_eq!(rig.run(&format!("SET b 7, EXPIRE b {soon}")), "ok");
    let holder = rig.prepare("ADD a 1, ADD b 1");
    rig.pass(20);
    let late = rig.send("ADD b 1");
    assert_eq!([rig.answer(late), rig.decide(&holder), rig.wait(late)], [WAITING, "ok", "ok"]);
    assert_eq!(rig.run("GET b"), "1");
}

/// For a second and a half, `b` is wanted 1,000 times a second and `c` a tenth as often.
fn rank_b_above_c(rig: &mut Rig) {
    for _ in 0..150 {
        (0..10).for_each(|_| assert_eq!(rig.run("SET b 1"), "ok"));
        assert_eq!(rig.run("SET c 1"), "ok");
        rig.pass(10);
    }
}

#[test]
fn a_key_that_has_long_been_much_hotter_is_the_anchor_though_its_shard_comes_first() {
    let mut rig = Rig::new();
    rank_b_above_c(&mut rig);
    let both = rig.prepare("SET b 2, SET c 2");
    assert_eq!(['b', 'c'].map(|shard| rig.report(shard).open_intents), [0, 1]);
    assert_eq!(rig.decide(&both), "ok");
}

#[test]
fn a_cool_key_is_locked_in_the_same_order_as_a_hot_one_on_its_shard() {
    let mut rig = Rig::new();
    for _ in 0..150 {
        (0..10).for_each(|_| assert_eq!(rig.run("SET b 1"), "ok"));
        (0..3).for_each(|_| assert_eq!(rig.run("SET c 1"), "ok"));
        assert_eq!(rig.run("SET b1 1"), "ok");
        rig.pass(10);
    }
    for keys in ["SET b 2, SET b1 2, SET c 2", "SET b1 2, SET c 2"] {
        let write = rig.prepare(keys);
        assert_eq!(['b', 'c'].map(|shard| rig.report(shard).open_intents), [0, 1], "{keys}");
        assert_eq!(rig.decide(&write), "ok");
    }
}

#[test]
fn an_attempt_that_learns_that_it_locks_out_of_order_gives_way_at_once() {
    const PAIR: &str = "ADD b 1, GET b, ADD c 1, GET c";
    let mut rig = Rig::new();
    rank_b_above_c(&mut rig);
    let holder = rig.prepare(PAIR);
    // This coordinator has heard of neither key, so it begins with the earlier shard.
    rig.use_coordinator_ahead_by(0);
    let newcomer = rig.send(PAIR);
    rig.pass(5);
    assert_eq!(rig.report('b').open_intents, 0);
    assert_eq!([rig.decide(&holder), rig.wait(newcomer)], ["ok", "ok"]);
}
