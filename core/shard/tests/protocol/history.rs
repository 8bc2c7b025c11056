//! The change feed and a key's history, in the races that could tear a transaction or skip one.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    ClusterId, GroupId, Timestamp,
    control::{ControlRequest, ControlResponse},
    history::{
        Cursor, HistoryAnswer, HistoryRequest, KeyQuery, Partition, Position, QueryResult,
        Selection, ShardQuery, Start, Target, Transaction,
    },
    request::{Answer, Request, Ticket},
};

use crate::{
    harness::{Harness, Kind, Letter, TRANSFER, WAITING},
    script,
    transferee::Transferee,
};

fn with_history() -> Harness {
    let mut harness = Harness::new();
    ask(&mut harness, HistoryRequest::Configure(3600));
    harness
}

/// A shard wakes now and then while it has history, and the harness expects it to end idle.
fn end_history(mut harness: Harness) {
    ask(&mut harness, HistoryRequest::Configure(0));
}

fn send(harness: &mut Harness, request: HistoryRequest) -> Ticket {
    harness.submit(Request::History(Box::new(request)))
}

fn wait(harness: &mut Harness, ticket: Ticket) -> HistoryAnswer {
    match harness.wait_for_answer(ticket) {
        Answer::History(answer) => *answer,
        other => panic!("history was answered with {other:?}"),
    }
}

pub fn ask(harness: &mut Harness, request: HistoryRequest) -> HistoryAnswer {
    let ticket = send(harness, request);
    wait(harness, ticket)
}

/// Each transaction as the sorted first letters of its keys, such as `ab`.
fn describe(transactions: &[Transaction]) -> Vec<String> {
    let letters = |transaction: &Transaction| {
        let is_written = |name: &char| {
            transaction.keys.iter().any(|it| it.key == script::key(&name.to_string()))
        };
        ('a'..='i').filter(is_written).collect()
    };
    transactions.iter().map(letters).collect()
}

/// What the feed has after the cursor, which moves on. A few requests bring every clock into step.
fn read_on(harness: &mut Harness, cursor: &mut Option<Cursor>) -> Vec<String> {
    let mut shown = Vec::new();
    for _ in 0..4 {
        let start = cursor.map_or(Start::Oldest, Start::After);
        let answer = ask(harness, HistoryRequest::Changes(start, Partition::WHOLE));
        let HistoryAnswer::Changes(page) = answer else { panic!("the feed says {answer:?}") };
        shown.extend(describe(&page.transactions));
        *cursor = Some(page.next);
    }
    shown
}

fn key_request(name: &str) -> HistoryRequest {
    HistoryRequest::Key(KeyQuery { key: script::key(name), cursor: None, count: 10 })
}

fn listed(answer: HistoryAnswer) -> Vec<String> {
    let HistoryAnswer::Key(transactions, None, _) = answer else { panic!("history is {answer:?}") };
    describe(&transactions)
}

#[test]
fn full_disks_ration_the_history_of_writes_that_free_nothing() {
    let mut harness = with_history();
    assert_eq!(harness.run(&format!("SET a1 {}", "x".repeat(4000))), "ok");
    let on_all = |verb: &str, word: String| {
        (100..200).map(|n| format!("{verb} a{n}{word}")).collect::<Vec<_>>().join(", ")
    };
    assert_eq!(harness.run(&on_all("SET", " 1".into())), "ok");
    harness.shard('a').leader.refuse_writes(true);
    let later = harness.shard('a').clock.wall() + 3_600_000;
    let renew = |n: &i64| harness.run(&on_all("EXPIRE", format!(" {}", later + n))) == "ok";
    let taken = (0..100).take_while(renew).count();
    assert!((20..60).contains(&taken), "{taken}");
    assert_eq!(harness.run(&on_all("DEL", String::new())), "DiskFull");
    assert_eq!(harness.run("ID a-cure, DEL a1"), "ok");
    ask(&mut harness, HistoryRequest::Configure(0));
    assert_eq!(harness.run(&on_all("DEL", String::new())), "ok");
}

#[test]
fn the_feed_waits_below_a_transaction_that_is_half_resolved() {
    let (mut harness, mut cursor) = (with_history(), None);
    harness.delay(Kind::Resolve);
    assert_eq!([harness.run(TRANSFER), harness.run("SET c 1")], ["ok", "ok"]);
    assert!(read_on(&mut harness, &mut cursor).is_empty());
    harness.allow(Kind::Resolve);
    assert_eq!(read_on(&mut harness, &mut cursor), ["ab", "c"]);
    end_history(harness);
}

#[test]
fn a_new_leader_with_a_slow_clock_commits_after_every_cursor() {
    let (mut harness, mut cursor) = (with_history(), None);
    harness.pass(5000);
    harness.use_coordinator_ahead_by(5);
    assert!(read_on(&mut harness, &mut cursor).is_empty());
    harness.fail_over('d');
    harness.use_coordinator_ahead_by(0);
    assert_eq!(harness.run("SET d 1"), "ok");
    assert_eq!(read_on(&mut harness, &mut cursor), ["d"]);
    end_history(harness);
}

#[test]
fn a_keys_history_waits_for_the_rest_of_an_acknowledged_transaction() {
    for name in ["a", "b"] {
        let mut harness = with_history();
        harness.delay(Kind::Resolve);
        assert_eq!(harness.run(TRANSFER), "ok");
        let ticket = send(&mut harness, key_request(name));
        harness.pass(50);
        assert_eq!(harness.answer(ticket), WAITING);
        harness.allow(Kind::Resolve);
        assert_eq!(listed(wait(&mut harness, ticket)), ["ab"]);
        end_history(harness);
    }
}

#[test]
fn a_keys_history_has_no_gap_among_adds_that_commit_while_it_waits() {
    let mut harness = with_history();
    harness.delay(Kind::Resolve);
    assert_eq!(harness.run(TRANSFER), "ok");
    let resolves = harness.intercept(Kind::Resolve);
    let ticket = send(&mut harness, key_request("b"));
    harness.delay(Kind::Resolve);
    assert_eq!([harness.run(TRANSFER), harness.run("ADD b 5")], ["ok", "ok"]);
    let late = harness.intercept(Kind::Resolve);
    harness.deliver(&resolves);
    harness.pass(20);
    harness.deliver(&late);
    assert_eq!(listed(wait(&mut harness, ticket)), ["b", "ab", "ab"]);
    end_history(harness);
}

#[test]
fn a_keys_history_has_an_add_that_resolved_late_and_goes_on_past_a_deletion() {
    let mut harness = with_history();
    harness.pass(20);
    harness.delay(Kind::Resolve);
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.pass(20);
    assert_eq!(harness.run("ADD b 5"), "ok");
    harness.allow(Kind::Resolve);
    for line in ["DEL b, DEL c", "SET b 1, SET d 1"] {
        harness.pass(20);
        assert_eq!(harness.run(line), "ok");
    }
    assert_eq!(listed(ask(&mut harness, key_request("b"))), ["bd", "bc", "b", "ab"]);
    end_history(harness);
}

#[test]
fn a_transaction_that_straddles_the_start_of_history_is_in_it_whole_or_not_at_all() {
    let (mut harness, mut cursor) = (Harness::new(), None);
    harness.delay(Kind::Resolve);
    assert_eq!(harness.run(TRANSFER), "ok");
    let undecided = harness.prepare("ADD a -1, ADD c 1");
    ask(&mut harness, HistoryRequest::Configure(3600));
    assert_eq!(harness.decide(&undecided), "ok");
    harness.allow(Kind::Resolve);
    assert_eq!(read_on(&mut harness, &mut cursor), ["ac"]);
    assert!(listed(ask(&mut harness, key_request("b"))).is_empty());
    end_history(harness);
}

#[test]
fn a_cursor_is_refused_after_history_was_off_or_has_been_deleted() {
    for seconds in [0, 1] {
        let (mut harness, mut cursor) = (with_history(), None);
        read_on(&mut harness, &mut cursor);
        ask(&mut harness, HistoryRequest::Configure(seconds));
        assert_eq!(harness.run("SET d 1"), "ok");
        harness.pass(2000);
        ask(&mut harness, HistoryRequest::Configure(3600));
        let request = HistoryRequest::Changes(Start::After(cursor.unwrap()), Partition::WHOLE);
        assert_eq!(ask(&mut harness, request), HistoryAnswer::TooOld);
        end_history(harness);
    }
}

/// The cursor of the first transaction after this cursor.
fn next_line(harness: &mut Harness, mut cursor: Cursor) -> Cursor {
    loop {
        let answer = ask(harness, HistoryRequest::Changes(Start::After(cursor), Partition::WHOLE));
        let HistoryAnswer::Changes(page) = answer else { panic!("the feed says {answer:?}") };
        match page.transactions.first() {
            Some(first) => return page.cursor_after(first.position),
            None => cursor = page.next,
        }
    }
}

#[test]
fn a_cursor_from_a_past_that_older_disks_have_lost_is_refused() {
    // Either every shard loses the sale, or only its own does, whose disks were copied first.
    for is_staggered in [false, true] {
        let (mut harness, mut cursor) = (with_history(), None);
        for _ in 0..3 {
            assert_eq!(harness.run(TRANSFER), "ok");
            assert_eq!(read_on(&mut harness, &mut cursor), ["ab"]);
            harness.fail_over('b');
        }
        read_on(&mut harness, &mut cursor);
        // The leaders are in the middle of their terms, and their bounds are above what follows.
        let (mut disks, common) = (harness.copy_disks(), cursor.unwrap());
        assert_eq!([harness.run("SET c ann"), harness.run("SET a 0")], ["ok"; 2]);
        assert_eq!(read_on(&mut harness, &mut cursor), ["c", "a"]);
        let sale = next_line(&mut harness, common);
        let from_key = Cursor { past: 0, ..sale };
        assert_eq!(read_on(&mut harness, &mut Some(sale)), ["a"]);
        let lost = [sale, from_key, next_line(&mut harness, sale), cursor.unwrap()];
        if is_staggered {
            let own = std::mem::take(&mut disks[script::shard_number('c')]);
            disks = harness.copy_disks();
            disks[script::shard_number('c')] = own;
        }

        harness.put_back(disks);
        assert_eq!(harness.run("SET c bob"), "ok");
        for _ in 0..2 {
            for cursor in lost {
                let request = HistoryRequest::Changes(Start::After(cursor), Partition::WHOLE);
                assert_eq!(ask(&mut harness, request), HistoryAnswer::Foreign);
            }
            // Another consumer, who saw nothing that was lost, goes on past those positions.
            assert_eq!(read_on(&mut harness, &mut Some(common)).last().unwrap(), "c");
            harness.pass(1000);
        }
        end_history(harness);
    }
}

#[test]
fn a_keys_history_has_the_feeds_cursors_and_is_served_without_them_while_another_shard_is_down() {
    let (mut harness, mut start) = (with_history(), None);
    read_on(&mut harness, &mut start);
    assert_eq!(harness.run(TRANSFER), "ok");
    let newest = |harness: &mut Harness| match ask(harness, key_request("b")) {
        HistoryAnswer::Key(page, _, (cluster, pasts)) => {
            pasts.cursor_after(cluster, page[0].position)
        }
        other => panic!("history is {other:?}"),
    };
    let cursor = newest(&mut harness);
    harness.fail_over('c');
    assert_eq!([next_line(&mut harness, start.unwrap()), newest(&mut harness)], [cursor; 2]);
    harness.shard('c').cut_off();
    assert_eq!(newest(&mut harness), Cursor { past: 0, ..cursor });
    harness.shard('c').stalls = Default::default();
    harness.pass(1000);
    end_history(harness);
}

#[test]
fn a_cursor_from_another_cluster_is_refused_although_its_position_is_in_this_feed() {
    let (mut harness, mut cursor) = (with_history(), None);
    read_on(&mut harness, &mut cursor);
    let start = Start::After(Cursor { cluster: ClusterId(7), ..cursor.unwrap() });
    let answer = ask(&mut harness, HistoryRequest::Changes(start, Partition::WHOLE));
    assert_eq!(answer, HistoryAnswer::Foreign);
    end_history(harness);
}

/// Moves both of a shard's clocks, as a restart with a wrong wall clock does.
fn restart_clock_at(harness: &mut Harness, name: char, wall: Duration) {
    let clock = &mut harness.shard(name).clock;
    clock.set_wall(clock.now(), Timestamp(0) + wall);
    clock.observe(Timestamp(0) + wall);
}

#[test]
fn a_leader_whose_clocks_are_far_ahead_deletes_no_history_early() {
    let mut harness = with_history();
    assert_eq!(harness.run(TRANSFER), "ok");
    restart_clock_at(&mut harness, 'b', Duration::from_secs(40 * 3600));
    harness.pass(11_000);
    assert_eq!(read_on(&mut harness, &mut None), ["ab"]);
    end_history(harness);
}

#[test]
fn a_page_that_is_dated_far_ahead_does_not_outlive_the_retention_period() {
    let mut harness = Harness::new();
    ask(&mut harness, HistoryRequest::Configure(1));
    restart_clock_at(&mut harness, 'b', Duration::from_secs(40 * 3600));
    assert_eq!(harness.run("SET b 1"), "ok");
    restart_clock_at(&mut harness, 'b', Duration::from_secs(1));
    harness.pass(3000);
    assert!(listed(ask(&mut harness, key_request("b"))).is_empty());
    end_history(harness);
}

#[test]
fn a_page_that_is_dated_far_ahead_is_kept_for_the_retention_period_although_the_clock_leaps() {
    let mut harness = with_history();
    restart_clock_at(&mut harness, 'b', Duration::from_secs(40 * 3600));
    assert_eq!(harness.run("SET b 1"), "ok");
    restart_clock_at(&mut harness, 'b', Duration::from_secs(80 * 3600));
    restart_clock_at(&mut harness, 'b', Duration::from_secs(1));
    harness.pass(11_000);
    assert_eq!(listed(ask(&mut harness, key_request("b"))), ["b"]);
    end_history(harness);
}

#[test]
fn a_commit_that_is_resolved_after_the_clock_has_leapt_does_not_seem_old() {
    let mut harness = Harness::new();
    restart_clock_at(&mut harness, 'b', Duration::from_secs(10 * 3600));
    ask(&mut harness, HistoryRequest::Configure(3600));
    harness.delay(Kind::Resolve);
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.shard('b').clock.observe(Timestamp(0) + Duration::from_secs(40 * 3600));
    harness.allow(Kind::Resolve);
    harness.pass(11_000);
    assert_eq!(listed(ask(&mut harness, key_request("b"))), ["ab"]);
    end_history(harness);
}

#[test]
fn a_shard_loads_pages_for_only_a_few_queries_at_once() {
    let mut harness = with_history();
    assert_eq!(harness.run("SET b 1"), "ok");
    harness.shard('b').stalls.loads = true;
    let ask_through_new_coordinator = |_| {
        harness.use_coordinator_ahead_by(0);
        send(&mut harness, key_request("b"))
    };
    let tickets: Vec<_> = (0..20).map(ask_through_new_coordinator).collect();
    harness.pass(50);
    assert!(harness.shard('b').loads.len() <= 5);
    harness.shard('b').stalls.loads = false;
    for ticket in tickets {
        assert_eq!(listed(wait(&mut harness, ticket)), ["b"]);
    }
    end_history(harness);
}

#[test]
fn a_rebuilt_shard_stops_the_feed_and_keeps_its_keys_history() {
    let mut harness = with_history();
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.shard('b').note_rebuilt(7);
    let request = HistoryRequest::Changes(Start::Oldest, Partition::WHOLE);
    assert_eq!(ask(&mut harness, request), HistoryAnswer::Interrupted);
    ask(&mut harness, HistoryRequest::Configure(3600));
    assert!(read_on(&mut harness, &mut None).is_empty());
    assert_eq!(listed(ask(&mut harness, key_request("b"))), ["ab"]);
    end_history(harness);
}

#[test]
fn a_transferee_serves_no_history_until_its_engine_has_all_of_it() {
    let mut harness = with_history();
    let transferee = Transferee::of(harness.shard('b'));
    assert_eq!(harness.run("SET b 1"), "ok");
    harness.hand_over('b', transferee);
    harness.shard('b').stalls.engine = true;
    let ticket = send(&mut harness, key_request("b"));
    harness.pass(50);
    harness.shard('b').stalls.engine = false;
    assert_eq!(listed(wait(&mut harness, ticket)), ["b"]);
    end_history(harness);
}

#[test]
fn a_record_is_shown_before_the_engine_has_it_but_not_before_the_log_has() {
    let mut harness = with_history();
    harness.shard('b').stalls.engine = true;
    harness.shard('b').stalls.log = true;
    harness.send("SET b 1");
    let ticket = send(&mut harness, key_request("b"));
    harness.pass(50);
    assert_eq!(harness.answer(ticket), WAITING);
    harness.shard('b').stalls.log = false;
    assert_eq!(listed(wait(&mut harness, ticket)), ["b"]);
    end_history(harness);
}

#[test]
fn a_pin_does_not_hurry_expiries_while_records_fill_the_batch() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.max_batch_bytes = 2048);
    ask(&mut harness, HistoryRequest::Configure(3600));
    let (soon, value) = (harness.shard('d').clock.wall() + 100, "v".repeat(3000));
    assert_eq!(harness.run(&format!("SET d1 {value}, SET d2 1, EXPIRE d2 {soon}")), "ok");
    harness.shard('d').stalls.loads = true;
    harness.pass(300);
    let pin = harness.send("PIN");
    harness.pass(100);
    harness.shard('d').stalls.proposals = true;
    // The deletion's rows are small, and its record has the old value.
    let deletion = harness.send("DEL d1");
    harness.shard('d').stalls.loads = false;
    harness.pass(200);
    harness.shard('d').stalls.proposals = false;
    assert_eq!([harness.wait(deletion), harness.wait(pin)], ["ok", "pinned"]);
    harness.run("UNPIN");
    end_history(harness);
}

/// One clause for each of so many keys of a shard.
fn on_keys(verb: &str, shard: char, count: usize, rest: &str) -> String {
    let clauses = (0..count).map(|number| format!("{verb} {shard}{number}{rest}"));
    clauses.collect::<Vec<_>>().join(", ")
}

#[test]
fn long_strings_that_are_loaded_under_an_intent_cost_no_history() {
    let (mut harness, value) = (Harness::new(), "v".repeat(1 << 20));
    for number in 0..30 {
        assert_eq!(harness.run(&format!("SET b{number} {value}")), "ok");
    }
    harness.pass(50);
    harness.fail_over('b');
    ask(&mut harness, HistoryRequest::Configure(3600));
    assert_eq!(harness.run(TRANSFER), "ok");
    let anchor = format!("SET a {}", "v".repeat(5000));
    let expiries = harness.prepare(&format!("{anchor}, {}", on_keys("EXPIRE", 'b', 30, "")));
    for number in 0..30 {
        assert_eq!(harness.run(&format!("GET b{number}")), value);
    }
    assert_eq!(harness.decide(&expiries), "ok");
    assert_eq!(read_on(&mut harness, &mut None), ["ab", "a"]);
    assert_eq!(harness.run(&on_keys("DEL", 'b', 30, "")), "ok");
    end_history(harness);
}

#[test]
fn history_begins_only_when_every_open_intent_has_room_for_its_record() {
    for has_election in [false, true] {
        let (mut harness, value) = (Harness::new(), format!(" {}", "v".repeat(1 << 20)));
        let line = [on_keys("SET", 'a', 16, &value), on_keys("SET", 'b', 15, &value)].join(", ");
        harness.delay(Kind::Resolve);
        assert_eq!(harness.run(&line), "ok");
        if has_election {
            harness.fail_over('b');
        }
        let enable = send(&mut harness, HistoryRequest::Configure(3600));
        harness.pass(50);
        assert_eq!(harness.answer(enable), WAITING);
        harness.allow(Kind::Resolve);
        wait(&mut harness, enable);
        assert_eq!(harness.run(TRANSFER), "ok");
        assert_eq!(read_on(&mut harness, &mut None), ["ab"]);
        end_history(harness);
    }
}

/// The first answer to a start at this wall time that is not an empty page.
fn first_since(harness: &mut Harness, time: i64) -> Option<HistoryAnswer> {
    let mut start = Start::Since(time);
    for _ in 0..4 {
        match ask(harness, HistoryRequest::Changes(start, Partition::WHOLE)) {
            HistoryAnswer::Changes(page) if page.transactions.is_empty() => {
                start = Start::After(page.next);
            }
            answer => return Some(answer),
        }
    }
    None
}

#[test]
fn a_start_by_time_before_a_shard_was_rebuilt_from_nothing_is_refused() {
    let mut harness = with_history();
    harness.pass(100);
    let since = harness.shard('d').clock.wall();
    assert_eq!(harness.run("SET d 1"), "ok");
    harness.pass(100);
    harness.rebuild_empty('d');
    ask(&mut harness, HistoryRequest::Configure(3600));
    assert_eq!(first_since(&mut harness, since), Some(HistoryAnswer::TooOld));
    end_history(harness);
}

#[test]
fn a_start_by_time_is_not_moved_past_a_commit_to_where_another_shards_history_begins() {
    let mut harness = Harness::new();
    let control = ControlRequest::History(ShardQuery::Configure(3600));
    for name in ['a', 'b', 'c'] {
        let shard = Some(GroupId(script::shard_number(name) as u16));
        harness.submit(Request::Control { shard, control: control.clone() });
    }
    harness.pass(100);
    let since = harness.shard('a').clock.wall();
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.pass(100);
    ask(&mut harness, HistoryRequest::Configure(3600));
    assert_eq!(first_since(&mut harness, since), Some(HistoryAnswer::TooOld));
    assert_eq!(first_since(&mut harness, since + 50), None);
    end_history(harness);
}

#[test]
fn a_consumer_that_has_caught_up_is_at_the_head_of_the_same_reply() {
    let (mut harness, mut cursor) = (with_history(), None);
    assert_eq!(harness.run(TRANSFER), "ok");
    assert_eq!(read_on(&mut harness, &mut cursor), ["ab"]);
    // No two shards answer at the same moment.
    let clock = &mut harness.shard('d').clock;
    clock.observe(clock.reading() + Duration::from_millis(1));
    let request = HistoryRequest::Changes(Start::After(cursor.unwrap()), Partition::WHOLE);
    let HistoryAnswer::Changes(page) = ask(&mut harness, request) else { panic!("no page") };
    assert_eq!(Some(page.next.after), page.head);
    end_history(harness);
}

#[test]
fn writes_that_change_nothing_do_not_make_a_page_of_a_keys_history_slow() {
    for is_forgotten in [false, true] {
        let mut harness = with_history();
        assert_eq!([harness.run("SET d.x 1"), harness.run("EXPIRE d")], ["ok", "ok"]);
        for _ in 0..600 {
            harness.pass(5);
            if is_forgotten {
                harness.fail_over('d');
            }
            assert_eq!(harness.run("EXPIRE d"), "ok");
        }
        let (mut cursor, mut pages) = (None, Vec::new());
        while cursor.is_some() || pages.is_empty() {
            let request = KeyQuery { key: script::key("d"), cursor, count: 10 };
            let answer = ask(&mut harness, HistoryRequest::Key(request));
            let HistoryAnswer::Key(transactions, next, _) = answer else { panic!("{answer:?}") };
            pages.push(transactions.len());
            cursor = next;
        }
        assert_eq!(pages, if is_forgotten { &[0, 0, 2][..] } else { &[2] });
        // A leader that has seen a key with an expiry time goes on waking for it.
        assert_eq!(harness.run("DEL d"), "ok");
        harness.fail_over('d');
        end_history(harness);
    }
}

#[test]
fn a_transaction_is_given_without_its_old_values_only_if_no_reply_could_hold_them() {
    for (room, kept) in [(8 << 20, 6), (4 << 20, 0)] {
        let mut harness = Harness::tuned(|tuning| tuning.coordinator.max_reply_bytes = room);
        let keys = ["a1", "b1", "c1", "d1", "e1", "f1"];
        for key in keys {
            assert_eq!(harness.run(&format!("SET {key} {}", "v".repeat(900_000))), "ok");
        }
        ask(&mut harness, HistoryRequest::Configure(3600));
        assert_eq!(harness.run(&keys.map(|key| format!("DEL {key}")).join(", ")), "ok");
        let mut start = Start::Oldest;
        let in_feed = loop {
            let request = HistoryRequest::Changes(start, Partition::WHOLE);
            let HistoryAnswer::Changes(page) = ask(&mut harness, request) else {
                panic!("no page")
            };
            start = Start::After(page.next);
            if let Some(transaction) = page.transactions.into_iter().next() {
                break transaction;
            }
        };
        let HistoryAnswer::Key(of_key, ..) = ask(&mut harness, key_request("a1")) else {
            panic!("no page")
        };
        assert!(in_feed.text_bytes() <= room && of_key[0].text_bytes() <= room);
        assert_eq!((in_feed.keys.len(), of_key[0].keys.len()), (6, 6));
        assert_eq!(in_feed.text_bytes() / 1_200_000, kept);
        assert!(of_key[0].text_bytes() / 1_200_000 >= kept);
        end_history(harness);
    }
}

/// Every page of the feed, from its oldest transaction on.
fn feed_pages(harness: &mut Harness) -> Vec<Vec<Transaction>> {
    let (mut start, mut pages) = (Start::Oldest, Vec::new());
    loop {
        let request = HistoryRequest::Changes(start, Partition::WHOLE);
        let HistoryAnswer::Changes(page) = ask(harness, request) else { panic!("no page") };
        start = Start::After(page.next);
        pages.push(page.transactions);
        if page.next.after >= page.head.unwrap() {
            return pages;
        }
    }
}

/// Writes so many fields of a hash.
fn write_fields(harness: &mut Harness, key: &str, count: usize, padding: usize) {
    let clauses = (0..count).map(|number| format!("SET {key}.f{number:0padding$} 1"));
    assert_eq!(harness.run(&clauses.collect::<Vec<_>>().join(", ")), "ok");
}

#[test]
fn a_page_is_short_although_its_lines_repeat_a_long_name_for_each_field() {
    let (mut harness, key) = (with_history(), format!("b{}", "1".repeat(4000)));
    (0..20).for_each(|_| write_fields(&mut harness, &key, 100, 0));
    let mut pages = feed_pages(&mut harness);
    let (mut cursor, in_feed) = (None, pages.len());
    while cursor.is_some() || pages.len() == in_feed {
        let request = KeyQuery { key: script::key(&key), cursor, count: 100 };
        let answer = ask(&mut harness, HistoryRequest::Key(request));
        let HistoryAnswer::Key(transactions, next, _) = answer else { panic!("{answer:?}") };
        pages.push(transactions);
        cursor = next;
    }
    assert_eq!(pages.concat().len(), 2 * 20);
    for page in pages {
        assert!(page.iter().map(Transaction::text_bytes).sum::<usize>() <= 2 << 20);
    }
    end_history(harness);
}

#[test]
fn a_deleted_hash_is_one_change_only_if_no_reply_could_hold_its_fields() {
    // Either the names of the fields are long, or that of the key, which its record has only once.
    for (name, padding) in [(1, 1000), (1000, 0)] {
        for (room, expected) in [(1 << 20, [201, 199]), (400 << 10, [2, 199])] {
            let mut harness = Harness::tuned(|tuning| tuning.coordinator.max_reply_bytes = room);
            let [b, c] = ['b', 'c'].map(|shard| format!("{shard}{}", "1".repeat(name)));
            [&b, &c].iter().for_each(|key| write_fields(&mut harness, key, 200, padding));
            ask(&mut harness, HistoryRequest::Configure(3600));
            // The second hash loses all of its fields but one, so it is not deleted.
            let fields = (1..200).map(|number| format!(", DEL {c}.f{number:0padding$}"));
            let line = format!("DEL {b}, SET {b}.new 1{}", fields.collect::<String>());
            assert_eq!(harness.run(&line), "ok");
            let [transaction] = &feed_pages(&mut harness).concat()[..] else { panic!("not one") };
            let mut keys = transaction.keys.clone();
            keys.sort_by_key(|it| it.key != script::key(&b));
            assert_eq!(Vec::from_iter(keys.iter().map(|it| it.changes.len())), expected);
            let targets = [&keys[0].changes[0].target, &keys[0].changes.last().unwrap().target];
            assert_eq!(*targets[0] == Target::Key, expected[0] == 2);
            assert!(matches!(targets[1], Target::Field(name) if **name == *b"new"));
            end_history(harness);
        }
    }
}

#[test]
fn a_cursor_with_no_fingerprint_does_not_join_two_pasts() {
    let (mut harness, mut cursor) = (with_history(), None);
    read_on(&mut harness, &mut cursor);
    let mut older = harness.copy_disks();
    assert_eq!(harness.run(TRANSFER), "ok");
    harness.pass(100);
    let transfer = next_line(&mut harness, cursor.unwrap());

    // One shard loses its part of the transfer, and the other still has its own.
    let (mut disks, lost) = (harness.copy_disks(), script::shard_number('b'));
    disks[lost] = std::mem::take(&mut older[lost]);
    harness.put_back(disks);
    assert_eq!(harness.run("SET b 0"), "ok");
    let start = Start::After(Cursor { past: 0, ..transfer });
    let answer = ask(&mut harness, HistoryRequest::Changes(start, Partition::WHOLE));
    assert_eq!(answer, HistoryAnswer::Foreign);
    end_history(harness);
}

#[test]
fn a_start_by_time_is_not_answered_without_a_commit_that_one_slow_clock_has_dated() {
    use tallyport_model::wall_time::Witnesses;

    let mut harness = with_history();
    // The shard's only voter has started with a slow clock, and has yet to read any other.
    harness.shard('b').clock.set_witnesses(Witnesses::default());
    let since = harness.shard('b').clock.wall() + 1_800_000;
    assert_eq!(harness.run("SET b 1"), "ok");
    assert_eq!(first_since(&mut harness, since), Some(HistoryAnswer::TooOld));

    let clock = &mut harness.shard('b').clock;
    clock.set_wall(clock.now(), clock.own_wall() + Duration::from_secs(3600));
    clock.set_witnesses(Witnesses::alone());
    harness.pass(1500);
    assert_eq!(first_since(&mut harness, since), Some(HistoryAnswer::TooOld));
    let since = harness.shard('b').clock.wall();
    assert_eq!(first_since(&mut harness, since), None);
    end_history(harness);
}

/// Commits a large value on shard `b`, and returns the request for the page that has it.
fn large_page(harness: &mut Harness) -> HistoryRequest {
    assert_eq!(harness.run(&format!("SET b1 {}", "v".repeat(900_000))), "ok");
    harness.pass(2000);
    let mut start = Start::Oldest;
    loop {
        let request = HistoryRequest::Changes(start, Partition::WHOLE);
        let HistoryAnswer::Changes(page) = ask(harness, request.clone()) else { panic!("no page") };
        if !page.transactions.is_empty() {
            return request;
        }
        start = Start::After(page.next);
    }
}

#[test]
fn one_consumer_at_a_time_fetches_records_however_slow_a_shard_is() {
    let mut harness = with_history();
    let request = large_page(&mut harness);
    harness.shard('b').loaded_bytes = 0;
    harness.shard('c').stalls.loads = true;
    let consumers = [(); 3].map(|()| send(&mut harness, request.clone()));
    harness.pass(1200);
    assert_eq!(harness.shard('b').loaded_bytes / 900_000, 1);
    harness.shard('c').stalls.loads = false;
    assert!(wait(&mut harness, consumers[0]).memory() > 900_000);
    harness.pass(3000);
    end_history(harness);
}

#[test]
fn only_one_consumer_that_waits_for_a_leader_holds_a_large_record() {
    let mut harness = with_history();
    let request = large_page(&mut harness);
    harness.shard('b').loaded_bytes = 0;
    harness.shard('c').cut_off();
    let consumers = [(); 3].map(|()| send(&mut harness, request.clone()));
    harness.pass(1000);
    assert_eq!(harness.shard('b').loaded_bytes / 900_000, 1);
    harness.fail_over('c');
    assert!(wait(&mut harness, consumers[0]).memory() > 900_000);
    harness.pass(3000);
    end_history(harness);
}

#[test]
fn it_holds_the_record_only_until_the_shard_is_taken_to_be_lost() {
    let mut harness = with_history();
    let request = large_page(&mut harness);
    harness.shard('c').cut_off();
    let consumer = send(&mut harness, request);
    harness.pass(1700);
    assert!(!harness.has_answer(consumer, &Answer::Unavailable));
    harness.pass(200);
    assert!(harness.has_answer(consumer, &Answer::Unavailable));
    harness.fail_over('c');
    harness.pass(3000);
    end_history(harness);
}

/// An earlier round has brought a large record, and the last asks a shard that has no leader.
#[test]
fn a_reader_that_cannot_drop_its_large_record_does_not_wait_for_a_leader() {
    let mut harness = with_history();
    large_key_page(&mut harness);
    harness.shard('c').cut_off();
    let earlier = send(&mut harness, key_request("c"));
    harness.pass(600);
    let began = harness.now;
    assert!(ask(&mut harness, key_request("b1")).memory() > 900_000);
    assert!(harness.now - began < Duration::from_millis(100), "it waited with its record");
    harness.fail_over('c');
    wait(&mut harness, earlier);
    harness.pass(3000);
    end_history(harness);
}

/// Commits a large value on shard `b` together with key `a`, and returns the request for its history.
fn large_key_page(harness: &mut Harness) -> HistoryRequest {
    assert_eq!(harness.run(&format!("SET a 1, SET b1 {}", "v".repeat(900_000))), "ok");
    harness.pass(8000);
    key_request("a")
}

#[test]
fn a_reader_that_has_lost_its_turn_holds_no_large_record() {
    let mut harness = with_history();
    let request = large_key_page(&mut harness);
    harness.shard('b').loaded_bytes = 0;
    harness.shard('b').stalls.loads = true;
    let readers = [(); 2].map(|()| send(&mut harness, request.clone()));
    harness.pass(700);
    harness.shard('b').stalls.loads = false;
    for reader in readers {
        assert!(wait(&mut harness, reader).memory() > 900_000);
    }
    assert_eq!(harness.shard('b').loaded_bytes / 900_000, 3);
    end_history(harness);
}

/// How often shard `b` loads its large record for a request, if its pongs are as late as its answer.
fn loads_over_slow_link(harness: &mut Harness, request: HistoryRequest) -> usize {
    harness.shard('b').loaded_bytes = 0;
    harness.shard('b').stalls.loads = true;
    harness.delay(Kind::Leading);
    let consumer = send(harness, request);
    harness.pass(1400);
    harness.shard('b').stalls.loads = false;
    harness.pass(10);
    harness.allow(Kind::Leading);
    assert!(wait(harness, consumer).memory() > 900_000);
    harness.shard('b').loaded_bytes / 900_000
}

#[test]
fn a_large_page_is_kept_although_its_leaders_pongs_were_behind_it() {
    let mut harness = with_history();
    let request = large_page(&mut harness);
    assert_eq!(loads_over_slow_link(&mut harness, request), 1);
    end_history(harness);
}

#[test]
fn so_is_a_large_page_of_a_keys_history() {
    let mut harness = with_history();
    let request = large_key_page(&mut harness);
    assert_eq!(loads_over_slow_link(&mut harness, request), 1);
    end_history(harness);
}

/// Each consumer's answer after a minute, if their node's link takes so long for 900,000 bytes. They
/// begin at different times, and each asks again until it is no longer refused. `meanwhile` is given the time.
fn answers_over_link(
    harness: &mut Harness,
    requests: &[HistoryRequest],
    page_millis: u64,
    meanwhile: impl FnMut(&mut Harness, u64),
) -> Vec<Answer> {
    answers_over_distant_link(harness, requests, page_millis, 0, meanwhile)
}

/// As [`answers_over_link`], if every page takes `latency` milliseconds longer, without filling the link.
fn answers_over_distant_link(
    harness: &mut Harness,
    requests: &[HistoryRequest],
    page_millis: u64,
    latency: u64,
    mut meanwhile: impl FnMut(&mut Harness, u64),
) -> Vec<Answer> {
    let (mut consumers, mut link) = (Vec::new(), VecDeque::<(u64, Letter)>::new());
    harness.delay(Kind::Page);
    for now in (0..60_000).step_by(10) {
        if now % 170 == 0 && consumers.len() < requests.len() {
            consumers.push(send(harness, requests[consumers.len()].clone()));
        }
        for (consumer, request) in consumers.iter_mut().zip(requests) {
            if harness.has_answer(*consumer, &Answer::Overloaded) {
                *consumer = send(harness, request.clone());
            }
        }
        if consumers.len() == requests.len() && consumers.iter().all(|it| harness.is_answered(*it))
        {
            break;
        }
        meanwhile(harness, now);
        harness.pass(10);
        for page in harness.intercept(Kind::Page) {
            if link.iter().all(|(_, queued)| !queued.is_copy_of(&page)) {
                let millis = page_millis * page.size() as u64 / 900_000;
                link.push_back((link.back().map_or(now, |(due, _)| *due) + millis, page));
            }
        }
        harness.delay(Kind::Page);
        if let Some((_, page)) = link.pop_front_if(|(due, _)| *due + latency <= now) {
            harness.deliver(&[page]);
        }
    }
    let answers = consumers.iter().map(|it| harness.wait_for_answer(*it)).collect();
    harness.intercept(Kind::Page);
    answers
}

fn transactions_in(answer: Answer) -> Option<Vec<Transaction>> {
    let Answer::History(answer) = answer else { return None };
    match *answer {
        HistoryAnswer::Changes(page) => Some(page.transactions),
        HistoryAnswer::Key(transactions, ..) => Some(transactions),
        _ => None,
    }
}

fn read_at_once(harness: &mut Harness, request: &HistoryRequest) -> Option<Vec<Transaction>> {
    let ticket = send(harness, request.clone());
    transactions_in(harness.wait_for_answer(ticket))
}

/// How many of these consumers get within a minute what they would get at once over a fast link.
fn served(mut harness: Harness, requests: &[HistoryRequest], page_millis: u64) -> usize {
    let expected: Vec<_> = requests.iter().map(|it| read_at_once(&mut harness, it)).collect();
    assert!(expected.iter().all(|it| it.as_ref().is_some_and(|it| !it.is_empty())));
    let answers = answers_over_link(&mut harness, requests, page_millis, |_, _| ());
    end_history(harness);
    answers.into_iter().map(transactions_in).zip(expected).filter(|(a, b)| a == b).count()
}

fn served_of_twelve(page_millis: u64) -> usize {
    let mut harness = with_history();
    let request = large_page(&mut harness);
    served(harness, &vec![request; 12], page_millis)
}

#[test]
fn a_queue_of_consumers_gets_past_a_page_that_takes_half_a_second() {
    assert_eq!(served_of_twelve(500), 12);
}

#[test]
fn a_queue_of_consumers_gets_past_any_page_that_one_alone_would() {
    assert_eq!(served_of_twelve(1300), 12, "their turns came too late");
}

#[test]
fn a_queue_of_consumers_gets_past_a_page_that_takes_several_deadlines() {
    assert_eq!([2300, 4000, 10_000].map(served_of_twelve), [12; 3]);
}

#[test]
fn readers_of_different_slow_pages_all_get_theirs() {
    let mut harness = with_history();
    let keys = ["b1", "b2", "c1", "c2", "d1", "d2"];
    for key in keys {
        assert_eq!(harness.run(&format!("SET {key} {}", key.repeat(450_000))), "ok");
        harness.pass(2000);
    }
    assert_eq!(served(harness, &keys.map(key_request), 3000), keys.len());
}

#[test]
fn a_slow_page_has_its_parts_and_old_values_from_every_shard() {
    let mut harness = with_history();
    let write =
        |text: &str| ["b1", "c1", "d1"].map(|key| format!("SET {key} {}", text.repeat(400_000)));
    for text in ["u", "v"] {
        assert_eq!(harness.run(&write(text).join(", ")), "ok");
        harness.pass(2000);
    }
    let mut start = Start::Oldest;
    let mut requests = vec![key_request("c1")];
    while requests.len() < 3 {
        let request = HistoryRequest::Changes(start, Partition::WHOLE);
        let HistoryAnswer::Changes(page) = ask(&mut harness, request.clone()) else { panic!() };
        requests.extend((!page.transactions.is_empty()).then_some(request));
        start = Start::After(page.next);
    }
    assert_eq!(served(harness, &requests, 2000), 3);
}

#[test]
fn a_page_in_pieces_outlasts_its_leader_and_knows_of_what_was_acknowledged_before_its_request() {
    let mut harness = with_history();
    let request = large_page(&mut harness);
    let expected = read_at_once(&mut harness, &request);
    let meanwhile = |harness: &mut Harness, now| match now {
        9000 => drop(harness.fail_over('b')),
        10_000 => assert_eq!(harness.run("SET b 1"), "ok"),
        _ => {}
    };
    let answers = answers_over_link(&mut harness, std::slice::from_ref(&request), 6000, meanwhile);
    let [Answer::History(answer)] = &answers[..] else { panic!("it was not served") };
    let HistoryAnswer::Changes(page) = &**answer else { panic!("no page") };
    assert!(Some(&page.transactions) == expected.as_ref());
    assert!(page.head.unwrap().at >= harness.last_commit());

    // All of the pieces are here now, and they do not hide that history has been turned off.
    assert_eq!(harness.run("SET b 2"), "ok");
    let HistoryAnswer::Changes(page) = ask(&mut harness, request.clone()) else { panic!() };
    assert!(page.head.unwrap().at >= harness.last_commit());
    ask(&mut harness, HistoryRequest::Configure(0));
    assert_eq!(ask(&mut harness, request), HistoryAnswer::Off);
    end_history(harness);
}

#[test]
fn small_pages_are_served_beside_one_that_comes_in_pieces() {
    let mut harness = with_history();
    let large = large_page(&mut harness);
    assert_eq!(harness.run("SET c 1"), "ok");
    let requests: Vec<_> = [large].into_iter().chain(vec![key_request("c"); 3]).collect();
    let mut small = None;
    let meanwhile = |harness: &mut Harness, now| match now {
        13_000 => small = Some(send(harness, key_request("c"))),
        16_000 => {
            assert!(transactions_in(harness.wait_for_answer(small.take().unwrap())).is_some())
        }
        _ => {}
    };
    let answers = answers_over_link(&mut harness, &requests, 10_000, meanwhile);
    assert!(small.is_none() && answers.into_iter().all(|it| transactions_in(it).is_some()));
    end_history(harness);
}

#[test]
fn a_crowd_whose_turns_all_come_late_still_gets_past_a_slow_page() {
    let mut harness = with_history();
    let requests = vec![large_page(&mut harness); 60];
    let answers = answers_over_distant_link(&mut harness, &requests, 6000, 100, |_, _| ());
    end_history(harness);
    assert_eq!(answers.into_iter().filter_map(transactions_in).count(), requests.len());
}

/// Gives a key another large value every six seconds.
fn rewrite_c1(harness: &mut Harness, now: u64) {
    if now.is_multiple_of(6000) {
        assert_eq!(harness.run(&format!("SET c1 {now}{}", "v".repeat(900_000))), "ok");
    }
}

#[test]
fn a_slow_page_that_keeps_changing_gives_way_to_the_feed() {
    let mut harness = with_history();
    let requests = [key_request("c1"), large_page(&mut harness)];
    rewrite_c1(&mut harness, 0);
    // The reader of the key begins alone, and is the first to ask for pieces.
    miss_a_page(&mut harness, &requests[0]);
    let mut answers = answers_over_link(&mut harness, &requests, 8000, rewrite_c1);
    end_history(harness);
    assert!(transactions_in(answers.remove(1)).is_some(), "the feed is starved");
}

/// Loses one large page, so that the next ones go in pieces.
fn miss_a_page(harness: &mut Harness, request: &HistoryRequest) {
    harness.delay(Kind::Page);
    let ticket = send(harness, request.clone());
    harness.pass(2700);
    assert!(harness.has_answer(ticket, &Answer::Overloaded));
    harness.intercept(Kind::Page);
}

#[test]
fn a_page_that_is_served_beside_a_lost_shard_leaves_its_room() {
    let mut harness = with_history();
    for key in ["b1", "c1"] {
        assert_eq!(harness.run(&format!("SET {key} {}", key.repeat(450_000))), "ok");
    }
    miss_a_page(&mut harness, &key_request("b1"));
    harness.shard('d').stalls.log = true;
    let served = ["b1", "c1"].map(|key| read_at_once(&mut harness, &key_request(key)).is_some());
    harness.shard('d').stalls.log = false;
    end_history(harness);
    assert_eq!(served, [true; 2]);
}

#[test]
fn smaller_pages_of_the_feed_leave_nothing_out_and_soon_grow_again() {
    let mut harness = with_history();
    let mut cursor = None;
    read_on(&mut harness, &mut cursor);
    // A shard at first leaves out the old value of the second write.
    for text in ["u", "v"] {
        assert_eq!(harness.run(&format!("SET b {}", text.repeat(20_000))), "ok");
    }
    for number in 1..200 {
        let line = ('a'..='i').map(|key| format!("SET {key}{number} {}", "v".repeat(1000)));
        assert_eq!(harness.run(&line.collect::<Vec<_>>().join(", ")), "ok");
    }
    let read_all = |harness: &mut Harness| {
        let (mut next, mut pages) = (cursor.unwrap(), Vec::<Vec<Transaction>>::new());
        while pages.iter().map(Vec::len).sum::<usize>() < 201 {
            let request = HistoryRequest::Changes(Start::After(next), Partition::WHOLE);
            let HistoryAnswer::Changes(page) = ask(harness, request) else { panic!("no page") };
            next = page.next;
            pages.push(page.transactions);
        }
        pages
    };
    let ordinary = read_all(&mut harness);
    let request = HistoryRequest::Changes(Start::After(cursor.unwrap()), Partition::WHOLE);
    (0..3).for_each(|_| miss_a_page(&mut harness, &request));
    let smaller = read_all(&mut harness);
    assert!((ordinary.len() + 1..ordinary.len() + 8).contains(&smaller.len()));
    assert!(smaller.concat() == ordinary.concat());
    end_history(harness);
}

#[test]
fn a_large_record_is_fetched_only_when_it_comes_next_although_its_shard_is_asked_ahead() {
    let (mut harness, mut cursor) = (with_history(), None);
    read_on(&mut harness, &mut cursor);
    for number in 0..1500 {
        assert_eq!(harness.run(&format!("SET a{number} {}", "v".repeat(1000))), "ok");
    }
    assert_eq!(harness.run(&format!("SET b {}", "v".repeat(600_000))), "ok");
    let after = Position::end_of(harness.last_commit());
    let scan = |harness: &mut Harness, after, selection| {
        let control =
            ControlRequest::History(ShardQuery::Scan { after, selection, max_bytes: 4000 });
        let ticket = harness.submit(Request::Control { shard: Some(GroupId(1)), control });
        let Answer::Control(responses) = harness.wait_for_answer(ticket) else {
            panic!("no report")
        };
        let [ControlResponse::History(report)] = &responses[..] else { panic!("no report") };
        report.result.clone()
    };
    let ahead = Selection::Ahead(Partition::WHOLE);
    let QueryResult::Run(gap) = scan(&mut harness, cursor.unwrap().after, ahead.clone()) else {
        panic!("a large record came early")
    };
    assert!(gap.records.is_empty() && gap.through < after && gap.next_bytes > 600_000, "{gap:?}");
    assert!(scan(&mut harness, gap.through, ahead) == QueryResult::Run(gap));

    let mut shown = Vec::new();
    while shown.len() < 1501 {
        let request = HistoryRequest::Changes(Start::Onward(cursor.unwrap()), Partition::WHOLE);
        let HistoryAnswer::Changes(page) = ask(&mut harness, request) else { panic!("no page") };
        cursor = Some(page.next);
        shown.extend(page.transactions.iter().map(|it| it.keys[0].key.clone()));
    }
    let written = (0..1500).map(|number| script::key(&format!("a{number}")));
    assert!(shown.into_iter().eq(written.chain([script::key("b")])));
    end_history(harness);
}

#[test]
fn a_consumer_whose_merger_lacks_only_a_large_record_gets_that_in_pieces() {
    let (mut harness, mut cursor) = (with_history(), None);
    read_on(&mut harness, &mut cursor);
    assert_eq!(harness.run(&format!("SET b {}", "v".repeat(600_000))), "ok");
    let after = |cursor| HistoryRequest::Changes(Start::After(cursor), Partition::WHOLE);
    let HistoryAnswer::Changes(gap) = ask(&mut harness, after(cursor.unwrap())) else {
        panic!("no page")
    };
    assert!(gap.transactions.is_empty());
    miss_a_page(&mut harness, &after(gap.next));
    let answer = ask(&mut harness, after(gap.next));
    let HistoryAnswer::Changes(page) = answer else { panic!("the feed says {answer:?}") };
    assert_eq!(describe(&page.transactions), ["b"]);
    end_history(harness);
}

#[test]
fn an_ordinary_page_of_a_keys_history_is_read_over_a_slow_link() {
    let mut harness = with_history();
    assert_eq!(harness.run(&format!("SET b1 {}", "v".repeat(200_000))), "ok");
    assert_eq!(served(harness, &[key_request("b1")], 20_000), 1);
}

#[test]
fn an_ordinary_page_that_takes_longer_than_a_deadline_is_read_too() {
    let mut harness = with_history();
    let mut cursor = None;
    read_on(&mut harness, &mut cursor);
    for number in 1..50 {
        let line = ('a'..='i').map(|key| format!("SET {key}{number} {}", "v".repeat(1000)));
        assert_eq!(harness.run(&line.collect::<Vec<_>>().join(", ")), "ok");
    }
    let request = HistoryRequest::Changes(Start::After(cursor.unwrap()), Partition::WHOLE);
    // The link carries 45,000 bytes a second.
    let mut answers = answers_over_link(&mut harness, &[request], 20_000, |_, _| ());
    end_history(harness);
    assert!(transactions_in(answers.remove(0)).is_some_and(|it| !it.is_empty()), "no page came");
}

/// An expected failure: journal/bugs/history/pages-never-in-time.md says why.
#[test]
#[should_panic(expected = "their turns came too late")]
fn a_crowd_of_readers_gets_past_a_page_of_several_rounds_that_takes_half_a_minute() {
    assert_eq!(served_two_values(1, 900_000, 10_000), 1);
    assert_eq!(served_two_values(40, 900_000, 10_000), 40, "their turns came too late");
}

/// How many readers get the history of a key that has been given two values of this size.
fn served_two_values(readers: usize, size: usize, page_millis: u64) -> usize {
    let mut harness = with_history();
    for text in ["u", "v"] {
        assert_eq!(harness.run(&format!("SET b1 {}", text.repeat(size))), "ok");
    }
    served(harness, &vec![key_request("b1"); readers], page_millis)
}

#[test]
fn a_page_whose_rounds_each_come_in_time_but_not_all_together_is_read_too() {
    assert_eq!(served_two_values(1, 450_000, 4000), 1);
    assert_eq!(served_two_values(12, 450_000, 600), 12);
}

#[test]
fn a_queue_of_readers_gets_past_a_slow_page_that_takes_several_rounds() {
    let served_of = |readers| {
        let mut harness = with_history();
        for text in ["u", "v"] {
            assert_eq!(harness.run(&format!("SET b1 {}", text.repeat(450_000))), "ok");
        }
        served(harness, &vec![key_request("b1"); readers], 1300)
    };
    assert_eq!(served_of(1), 1);
    assert_eq!(served_of(12), 12, "their turns came too late");
}

/// An expected failure: journal/bugs/history/pages-never-in-time.md says why.
#[test]
#[should_panic(expected = "no page came")]
fn a_slow_page_that_keeps_changing_is_read_too() {
    let mut harness = with_history();
    rewrite_c1(&mut harness, 0);
    let mut answers = answers_over_link(&mut harness, &[key_request("c1")], 8000, rewrite_c1);
    end_history(harness);
    assert!(transactions_in(answers.remove(0)).is_some(), "no page came");
}

#[test]
fn a_large_record_is_not_loaded_for_every_page_that_comes_before_it() {
    let mut harness = with_history();
    for key in ["a1", "a2", "a3", "a4", "b1"] {
        assert_eq!(harness.run(&format!("SET {key} {}", "v".repeat(1 << 20))), "ok");
        harness.pass(2000);
    }
    harness.shard('b').loaded_bytes = 0;
    let mut cursor = None;
    let shown: usize = (0..4).map(|_| read_on(&mut harness, &mut cursor).len()).sum();
    assert_eq!((shown, harness.shard('b').loaded_bytes >> 20), (5, 2));
    end_history(harness);
}

#[test]
fn a_lost_anchor_holds_no_history_of_a_batchs_loose_key() {
    let mut harness = with_history();
    assert_eq!(harness.run("SET b 2"), "ok");
    harness.delay(Kind::Resolve);
    harness.send("BATCH: SET b 1, SET a 1");
    harness.kill_coordinator();
    harness.delay(Kind::Status);
    harness.pass(5000);
    assert_eq!(listed(ask(&mut harness, key_request("b"))), ["b"]);
    harness.allow(Kind::Resolve);
    harness.allow(Kind::Status);
    end_history(harness);
}

#[test]
fn nor_do_the_tied_keys_that_are_left_hold_the_history_of_a_dropped_one() {
    let mut harness = with_history();
    assert_eq!(harness.run("SET b 2"), "ok");
    harness.delay(Kind::Resolve);
    harness.send("BATCH a b1: SET b 1, SET b1 1, SET a 1");
    harness.kill_coordinator();
    harness.delay(Kind::Status);
    harness.pass(5000);
    let tied = send(&mut harness, key_request("b1"));
    assert_eq!(listed(ask(&mut harness, key_request("b"))), ["b"]);
    assert_eq!(harness.answer(tied), WAITING);
    harness.allow(Kind::Resolve);
    harness.allow(Kind::Status);
    assert_eq!(listed(wait(&mut harness, tied)), ["a"]);
    end_history(harness);
}

#[test]
fn a_deposed_leaders_drop_lets_no_history_go_on() {
    let mut harness = with_history();
    assert_eq!(harness.run("SET b 2"), "ok");
    harness.delay(Kind::Resolve);
    harness.send("BATCH a b1: SET b 1, SET b1 1, SET a 1");
    harness.kill_coordinator();
    harness.delay(Kind::Status);
    harness.pass(5000);
    harness.shard('b').stalls.log = true;
    let dropped = send(&mut harness, key_request("b"));
    harness.pass(500);
    assert_eq!(harness.answer(dropped), WAITING);
    harness.fail_over('b');
    harness.allow(Kind::Resolve);
    harness.allow(Kind::Status);
    assert_eq!(listed(wait(&mut harness, dropped)), ["ab", "b"]);
    end_history(harness);
}
