//! More work than there is room for: who waits, who is refused, and who never notices.

use std::time::Duration;

use tallyport_model::{Instant, Pressure, Timestamp, request::Request};

use crate::{
    harness::{Harness, Kind::*, TRANSFER, WAITING},
    script,
};

/// Workers here are under no pressure unless they are told to be, so a window would keep growing.
fn with_fixed_window(requests: usize) -> Harness {
    Harness::tuned(|it| it.coordinator.max_window = requests)
}

/// Lets the commits that are under way be answered after 10 ms, and holds back the next ones.
fn serve_one_round(harness: &mut Harness) {
    harness.pass(10);
    let decided = harness.intercept(Decided);
    harness.delay(Decided);
    harness.deliver(&decided);
}

#[test]
fn a_burst_is_waited_out() {
    let mut harness = with_fixed_window(2);
    harness.delay(Decided);
    let burst: Vec<_> = (0..100).map(|_| harness.send(TRANSFER)).collect();
    assert_eq!(harness.sent(Prepare), 2);
    harness.pass(400);
    harness.allow(Decided);
    assert!(burst.iter().all(|&ticket| harness.answer(ticket) == "ok"));
}

#[test]
fn a_queue_that_stands_is_shed_quickly_and_at_no_cost_to_the_shards() {
    let mut harness = with_fixed_window(2);
    let mut tickets = Vec::new();
    // Three arrive in the time that two are served.
    for _ in 0..300 {
        harness.delay(Decided);
        tickets.extend([(); 3].map(|()| harness.send(TRANSFER)));
        serve_one_round(&mut harness);
    }
    let count = |harness: &Harness, answer| {
        tickets.iter().filter(|&&it| harness.answer(it) == answer).count()
    };
    assert!(count(&harness, WAITING) <= 3 * 9, "nobody waits for 100 ms");
    assert!(count(&harness, "ok") >= 2 * 299, "the shards are never idle");
    harness.allow(Decided);
    let (served, shed) = (count(&harness, "ok"), count(&harness, "Overloaded"));
    assert_eq!((served + shed, harness.sent(Prepare)), (900, served));
}

#[test]
fn a_short_queue_is_not_overload_however_slowly_it_moves() {
    let mut harness = with_fixed_window(1);
    harness.delay(Decided);
    let queue = [(); 6].map(|()| harness.send("ADD b 1"));
    for _ in queue {
        harness.pass(200);
        serve_one_round(&mut harness);
    }
    assert_eq!(queue.map(|ticket| harness.answer(ticket)), ["ok"; 6]);
}

#[test]
fn nobody_queues_for_longer_than_the_timeout() {
    let mut harness = with_fixed_window(1);
    harness.shard('b').stalls.log = true;
    let [.., last] = [(); 5].map(|()| harness.send("ADD b 1"));
    harness.pass(1990);
    assert_eq!(harness.answer(last), WAITING);
    harness.pass(20);
    assert_eq!(harness.answer(last), "Overloaded");
}

#[test]
fn a_stalled_shard_fills_only_its_own_window() {
    let mut harness = with_fixed_window(2);
    harness.shard('b').stalls.log = true;
    let stuck: Vec<_> = (0..100).map(|n| harness.send(&format!("SET b{n} 1"))).collect();
    let other = harness.send("SET c 1");
    assert_eq!([harness.answer(other), harness.answer(stuck[0])], ["ok", WAITING]);
    assert_eq!(harness.sent(Decide), 3);
}

#[test]
fn transactions_that_a_stalled_participant_holds_up_soon_leave_their_anchors_window() {
    let mut harness = with_fixed_window(2);
    harness.shard('b').stalls.log = true;
    (0..100).for_each(|_| _ = harness.send(TRANSFER));
    let other = harness.send("SET a2 1");
    harness.pass(30);
    assert_eq!((&*harness.answer(other), harness.sent(Prepare)), ("ok", 4));
}

#[test]
fn a_flood_for_one_key_does_not_delay_the_other_keys_of_its_shard() {
    flood_beside_bystanders(with_fixed_window(2), "ADD b 1");
    for request in ["ADD b 1", "SET b 1"] {
        let mut harness = Harness::tuned(|it| it.coordinator.initial_window = 16);
        harness.pressure = Pressure(60);
        flood_beside_bystanders(harness, request);
    }
}

fn flood_beside_bystanders(mut harness: Harness, request: &str) {
    harness.delay(Decided);
    (0..100).for_each(|_| _ = harness.send(request));
    for round in 0..100 {
        (0..20).for_each(|_| _ = harness.send(request));
        let bystander = harness.send(&format!("SET b{round} 1"));
        (0..2).for_each(|_| serve_one_round(&mut harness));
        // The flood's first requests were queued before their key was known to be hot.
        assert!(round < 15 || harness.answer(bystander) == "ok", "{request}, in round {round}");
    }
}

#[test]
fn a_worker_under_pressure_is_sent_less_than_one_request_at_a_time_until_that_ends() {
    let mut harness = Harness::tuned(|it| it.coordinator.initial_window = 16);
    let mut served_in_a_second = |pressure| {
        harness.pressure = Pressure(pressure);
        harness.delay(Decided);
        let before = harness.sent(Decide);
        for round in 0..100 {
            (0..5).for_each(|n| _ = harness.send(&format!("SET b{pressure}x{round}x{n} 1")));
            let decided = harness.intercept(Decided);
            harness.delay(Decided);
            harness.pass(10);
            harness.deliver(&decided);
        }
        let served = harness.sent(Decide) - before;
        harness.allow(Decided);
        served
    };
    served_in_a_second(131);
    let served = served_in_a_second(130);
    assert!((5..=20).contains(&served), "{served}");
    assert!(served_in_a_second(0) >= 400);
}

#[test]
fn a_long_queue_that_does_not_grow_is_not_overload() {
    let mut harness = with_fixed_window(2);
    harness.delay(Decided);
    let mut tickets: Vec<_> = (0..140).map(|_| harness.send(TRANSFER)).collect();
    for _ in 0..300 {
        tickets.extend([(); 2].map(|()| harness.send(TRANSFER)));
        serve_one_round(&mut harness);
    }
    harness.allow(Decided);
    assert!(tickets.iter().all(|&ticket| harness.answer(ticket) == "ok"));
}

#[test]
fn requests_that_wait_for_a_key_count_against_that_key_and_not_against_its_shard() {
    let mut harness = with_fixed_window(4);
    let holder = harness.prepare("SET a 1, SET b 1");
    let waiters: Vec<_> = (0..100).map(|_| harness.send("ADD b 1")).collect();
    harness.pass(5);
    let bystander = harness.send("SET b2 1");
    harness.pass(30);
    assert_eq!(harness.answer(bystander), "ok");
    assert!(
        harness.report('b').waiting <= 12,
        "{} are waiting in the shard",
        harness.report('b').waiting
    );
    assert_eq!(harness.decide(&holder), "ok");
    assert!(waiters.iter().all(|&ticket| harness.wait(ticket) == "ok"));
}

#[test]
fn a_resent_request_joins_its_first_copy_and_sends_nothing() {
    const TRADE: &str = "ID a7, ADD a -1, ADD b 1";
    let mut harness = Harness::new();
    let first = harness.prepare(TRADE);
    let copies = [(); 3].map(|()| harness.send(TRADE));
    assert_eq!((harness.sent(Prepare), &*harness.decide(&first)), (1, "ok"));
    assert_eq!(copies.map(|ticket| harness.answer(ticket)), ["ok"; 3]);
    assert_eq!(harness.run("GET a, GET b"), "9 11");
}

#[test]
fn only_a_few_copies_of_a_bulky_request_join_the_first() {
    let trade = format!("ID a7, ADD a -1, ADD b 1{}", ", GET a".repeat(100));
    let mut harness = Harness::new();
    let first = harness.prepare(&trade);
    let [.., joined, refused] = [(); 9].map(|()| harness.send(&trade));
    assert_eq!([harness.answer(joined), harness.answer(refused)], [WAITING, "Overloaded"]);
    let outcome = harness.decide(&first);
    assert_eq!([harness.answer(joined), harness.run(&trade)], [&*outcome; 2]);
}

#[test]
fn large_replies_and_large_writes_go_a_few_at_a_time_and_small_ones_pass_them() {
    let large = "v".repeat(1 << 20);
    let mut harness = Harness::new();
    harness.delay(Decided);
    let writes = [(); 5].map(|()| harness.send(&format!("SET d {large}")));
    assert_eq!(harness.sent(Decide), 1);
    harness.allow(Decided);
    assert!(writes.iter().all(|&ticket| harness.answer(ticket) == "ok"));

    harness.delay(Read);
    let reads = [(); 5].map(|()| harness.send("GET d"));
    let first_tries = harness.intercept(Read);
    harness.delay(Read);
    harness.deliver(&first_tries);
    let second_tries = harness.intercept(Read);
    assert_eq!(second_tries.len(), 2);
    let small = harness.send("GET b");
    assert_eq!([harness.answer(small), harness.answer(reads[0])], ["10", WAITING]);
    harness.deliver(&second_tries);
    assert!(reads.iter().all(|&ticket| harness.answer(ticket) == large));
}

#[test]
fn when_large_requests_fill_their_memory_small_ones_are_still_taken() {
    let large = format!("SET d {}", "v".repeat(60_000));
    let mut harness = Harness::tuned(|it| it.coordinator.max_request_bytes = 100_000);
    harness.delay(Decided);
    let tickets = [harness.send(&large), harness.send(&large), harness.send("SET b 1")];
    harness.allow(Decided);
    assert_eq!(tickets.map(|ticket| harness.answer(ticket)), ["ok", "Overloaded", "ok"]);
    assert_eq!(harness.run(&large), "ok");
}

#[test]
fn a_write_that_runs_out_of_time_waiting_at_its_anchor_is_told_that_it_had_no_effect() {
    let mut harness = Harness::tuned(|it| it.shard.stuck = Duration::from_secs(10));
    harness.delay(Push);
    harness.prepare("SET a 1, SET b 1");
    harness.kill_coordinator();
    let waiter = harness.send("SET b 2");
    assert_eq!(harness.wait(waiter), "Overloaded");
    harness.allow(Push);
    assert_eq!(harness.run("GET b"), "10");
}

#[test]
fn a_write_that_arrived_long_ago_waits_only_for_the_rest_of_its_time_and_has_no_effect() {
    for age in [500, 1500, 1995, 2500] {
        let mut harness = Harness::tuned(|it| it.shard.stuck = Duration::from_secs(10));
        harness.delay(Push);
        harness.prepare("SET a 1, SET b 1");
        harness.kill_coordinator();
        harness.pass(age);
        let request = Box::new(script::request("SET b 2", Timestamp(0)));
        let waiter = harness.submit(Request::Continuation {
            begun: Instant(0),
            is_pipelined: false,
            is_low_priority: false,
            request,
        });
        harness.pass(2050_u64.saturating_sub(age));
        assert_eq!(harness.answer(waiter), "Overloaded", "after {age} ms");
        harness.allow(Push);
        assert_eq!(harness.run("GET b"), "10");
    }
}

#[test]
fn a_write_that_is_still_loading_at_its_deadline_has_no_effect() {
    let mut harness = Harness::new();
    harness.fail_over('b');
    harness.shard('b').stalls.loads = true;
    assert_eq!(harness.run("ADD b 1"), "Overloaded");
    harness.shard('b').stalls.loads = false;
    assert_eq!(harness.run("GET b"), "10");
}

#[test]
fn a_write_that_spent_its_time_in_a_queue_does_not_blame_a_healthy_shard() {
    let mut harness = with_fixed_window(1);
    harness.delay(Decided);
    let (_, queued) = (harness.send("SET a 1"), harness.send("SET a 2, SET b 2"));
    harness.pass(1990);
    assert_eq!((harness.sent(Prepare), harness.answer(queued).as_str()), (0, WAITING));
    assert_eq!(harness.wait(queued), "Overloaded");
}

#[test]
fn a_write_that_leaves_its_queue_at_the_last_moment_does_not_blame_a_healthy_shard() {
    let mut harness = with_fixed_window(1);
    harness.delay(Decided);
    let (_, queued) = (harness.send("SET a 1"), harness.send("SET a 2, SET b 2"));
    harness.pass(1999);
    assert_eq!((harness.sent(Prepare), harness.answer(queued).as_str()), (0, WAITING));
    harness.allow(Decided);
    assert_eq!(harness.wait(queued), "ok");
}

#[test]
fn time_spent_on_a_connection_counts_towards_the_deadline_but_is_not_taken_for_overload() {
    let mut harness = with_fixed_window(1);
    harness.pass(1000);
    harness.delay(Decided);
    let mut send_aged = |_| {
        let request = Box::new(script::request("ADD b 1", Timestamp(0)));
        harness.submit(Request::Continuation {
            begun: Instant(0),
            is_pipelined: false,
            is_low_priority: false,
            request,
        })
    };
    let tickets: Vec<_> = (0..200).map(&mut send_aged).collect();
    (0..50).for_each(|_| serve_one_round(&mut harness));
    assert!(tickets.iter().all(|&ticket| harness.answer(ticket) != "Overloaded"));
    harness.pass(520);
    assert_eq!(harness.answer(tickets[199]), "Overloaded");
}
