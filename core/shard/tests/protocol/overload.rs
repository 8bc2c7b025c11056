//! More work than there is room for: who waits, who is refused, and who never notices.

use std::time::Duration;

use tallyport_model::{Instant, Pressure, Timestamp, request::Request};

use crate::{
    rig::{Kind::*, Rig, TRANSFER, WAITING},
    script,
};

/// Workers here are under no pressure unless they are told to be, so a window would keep growing.
fn with_fixed_window(requests: usize) -> Rig {
    Rig::tuned(|it| it.coordinator.max_window = requests)
}

/// Lets the commits that are under way be answered after 10 ms, and holds back the next ones.
fn serve_one_round(rig: &mut Rig) {
    rig.pass(10);
    let decided = rig.intercept(Decided);
    rig.delay(Decided);
    rig.deliver(&decided);
}

#[test]
fn a_burst_is_waited_out() {
    let mut rig = with_fixed_window(2);
    rig.delay(Decided);
    let burst: Vec<_> = (0..100).map(|_| rig.send(TRANSFER)).collect();
    assert_eq!(rig.sent(Prepare), 2);
    rig.pass(400);
    rig.allow(Decided);
    assert!(burst.iter().all(|&ticket| rig.answer(ticket) == "ok"));
}

#[test]
fn a_queue_that_stands_is_shed_quickly_and_at_no_cost_to_the_shards() {
    let mut rig = with_fixed_window(2);
    let mut tickets = Vec::new();
    // Three arrive in the time that two are served.
    for _ in 0..300 {
        rig.delay(Decided);
        tickets.extend([(); 3].map(|()| rig.send(TRANSFER)));
        serve_one_round(&mut rig);
    }
    let count = |rig: &Rig, answer| tickets.iter().filter(|&&it| rig.answer(it) == answer).count();
    assert!(count(&rig, WAITING) <= 3 * 9, "nobody waits for 100 ms");
    assert!(count(&rig, "ok") >= 2 * 299, "the shards are never idle");
    rig.allow(Decided);
    let (served, shed) = (count(&rig, "ok"), count(&rig, "Overloaded"));
    assert_eq!((served + shed, rig.sent(Prepare)), (900, served));
}

#[test]
fn a_short_queue_is_not_overload_however_slowly_it_moves() {
    let mut rig = with_fixed_window(1);
    rig.delay(Decided);
    let queue = [(); 6].map(|()| rig.send("ADD b 1"));
    for _ in queue {
        rig.pass(200);
        serve_one_round(&mut rig);
    }
    assert_eq!(queue.map(|ticket| rig.answer(ticket)), ["ok"; 6]);
}

#[test]
fn nobody_queues_for_longer_than_the_timeout() {
    let mut rig = with_fixed_window(1);
    rig.shard('b').stalls.log = true;
    let [.., last] = [(); 5].map(|()| rig.send("ADD b 1"));
    rig.pass(1990);
    assert_eq!(rig.answer(last), WAITING);
    rig.pass(20);
    assert_eq!(rig.answer(last), "Overloaded");
}

#[test]
fn a_stalled_shard_fills_only_its_own_window() {
    let mut rig = with_fixed_window(2);
    rig.shard('b').stalls.log = true;
    let stuck: Vec<_> = (0..100).map(|n| rig.send(&format!("SET b{n} 1"))).collect();
    let other = rig.send("SET c 1");
    assert_eq!([rig.answer(other), rig.answer(stuck[0])], ["ok", WAITING]);
    assert_eq!(rig.sent(Decide), 3);
}

#[test]
fn transactions_that_a_stalled_participant_holds_up_soon_leave_their_anchors_window() {
    let mut rig = with_fixed_window(2);
    rig.shard('b').stalls.log = true;
    (0..100).for_each(|_| _ = rig.send(TRANSFER));
    let other = rig.send("SET a2 1");
    rig.pass(230);
    assert_eq!((&*rig.answer(other), rig.sent(Prepare)), ("ok", 4));
}

#[test]
fn a_flood_for_one_key_does_not_delay_the_other_keys_of_its_shard() {
    let mut rig = Rig::tuned(|it| it.coordinator.initial_window = 16);
    rig.pressure = Pressure(60);
    rig.delay(Decided);
    (0..100).for_each(|_| _ = rig.send("SET b 1"));
    for round in 0..100 {
        (0..20).for_each(|_| _ = rig.send("SET b 1"));
        let bystander = rig.send(&format!("SET b{round} 1"));
        (0..2).for_each(|_| serve_one_round(&mut rig));
        // The flood's first requests were queued before their key was known to be hot.
        assert!(round < 15 || rig.answer(bystander) == "ok", "in round {round}");
    }
}

#[test]
fn a_worker_under_pressure_is_sent_less_than_one_request_at_a_time_until_that_ends() {
    let mut rig = Rig::tuned(|it| it.coordinator.initial_window = 16);
    let mut served_in_a_second = |pressure| {
        rig.pressure = Pressure(pressure);
        rig.delay(Decided);
        let before = rig.sent(Decide);
        for round in 0..100 {
            (0..5).for_each(|n| _ = rig.send(&format!("SET b{pressure}x{round}x{n} 1")));
            let decided = rig.intercept(Decided);
            rig.delay(Decided);
            rig.pass(10);
            rig.deliver(&decided);
        }
        let served = rig.sent(Decide) - before;
        rig.allow(Decided);
        served
    };
    served_in_a_second(131);
    let served = served_in_a_second(130);
    assert!((5..=20).contains(&served), "{served}");
    assert!(served_in_a_second(0) >= 400);
}

#[test]
fn a_long_queue_that_does_not_grow_is_not_overload() {
    let mut rig = with_fixed_window(2);
    rig.delay(Decided);
    let mut tickets: Vec<_> = (0..140).map(|_| rig.send(TRANSFER)).collect();
    for _ in 0..300 {
        tickets.extend([(); 2].map(|()| rig.send(TRANSFER)));
        serve_one_round(&mut rig);
    }
    rig.allow(Decided);
    assert!(tickets.iter().all(|&ticket| rig.answer(ticket) == "ok"));
}

#[test]
fn requests_that_wait_for_a_key_count_against_that_key_and_not_against_its_shard() {
    let mut rig = with_fixed_window(4);
    let holder = rig.prepare("SET a 1, SET b 1");
    let waiters: Vec<_> = (0..100).map(|_| rig.send("ADD b 1")).collect();
    rig.pass(5);
    let bystander = rig.send("SET b2 1");
    rig.pass(30);
    assert_eq!(rig.answer(bystander), "ok");
    assert!(rig.report('b').waiting <= 12, "{} are waiting in the shard", rig.report('b').waiting);
    assert_eq!(rig.decide(&holder), "ok");
    assert!(waiters.iter().all(|&ticket| rig.wait(ticket) == "ok"));
}

#[test]
fn a_resent_request_joins_its_first_copy_and_sends_nothing() {
    const TRADE: &str = "ID a7, ADD a -1, ADD b 1";
    let mut rig = Rig::new();
    let first = rig.prepare(TRADE);
    let copies = [(); 3].map(|()| rig.send(TRADE));
    assert_eq!((rig.sent(Prepare), &*rig.decide(&first)), (1, "ok"));
    assert_eq!(copies.map(|ticket| rig.answer(ticket)), ["ok"; 3]);
    assert_eq!(rig.run("GET a, GET b"), "9 11");
}

#[test]
fn large_replies_and_large_writes_go_a_few_at_a_time_and_small_ones_pass_them() {
    let large = "v".repeat(1 << 20);
    let mut rig = Rig::new();
    rig.delay(Decided);
    let writes = [(); 5].map(|()| rig.send(&format!("SET d {large}")));
    assert_eq!(rig.sent(Decide), 1);
    rig.allow(Decided);
    assert!(writes.iter().all(|&ticket| rig.answer(ticket) == "ok"));

    rig.delay(Read);
    let reads = [(); 5].map(|()| rig.send("GET d"));
    let first_tries = rig.intercept(Read);
    rig.delay(Read);
    rig.deliver(&first_tries);
    let second_tries = rig.intercept(Read);
    assert_eq!(second_tries.len(), 2);
    let small = rig.send("GET b");
    assert_eq!([rig.answer(small), rig.answer(reads[0])], ["10", WAITING]);
    rig.deliver(&second_tries);
    assert!(reads.iter().all(|&ticket| rig.answer(ticket) == large));
}

#[test]
fn when_large_requests_fill_their_memory_small_ones_are_still_taken() {
    let large = format!("SET d {}", "v".repeat(60_000));
    let mut rig = Rig::tuned(|it| it.coordinator.max_request_bytes = 100_000);
    rig.delay(Decided);
    let tickets = [rig.send(&large), rig.send(&large), rig.send("SET b 1")];
    rig.allow(Decided);
    assert_eq!(tickets.map(|ticket| rig.answer(ticket)), ["ok", "Overloaded", "ok"]);
    assert_eq!(rig.run(&large), "ok");
}

#[test]
fn a_write_that_runs_out_of_time_waiting_at_its_anchor_is_told_that_it_had_no_effect() {
    let mut rig = Rig::tuned(|it| it.shard.stuck = Duration::from_secs(10));
    rig.delay(Push);
    rig.prepare("SET a 1, SET b 1");
    rig.kill_coordinator();
    let waiter = rig.send("SET b 2");
    assert_eq!(rig.wait(waiter), "Overloaded");
    rig.allow(Push);
    assert_eq!(rig.run("GET b"), "10");
}

#[test]
fn a_write_that_arrived_long_ago_waits_only_for_the_rest_of_its_time_and_has_no_effect() {
    for age in [500, 1500, 1995, 2500] {
        let mut rig = Rig::tuned(|it| it.shard.stuck = Duration::from_secs(10));
        rig.delay(Push);
        rig.prepare("SET a 1, SET b 1");
        rig.kill_coordinator();
        rig.pass(age);
        let request = Box::new(script::request("SET b 2", Timestamp(0)));
        let waiter = rig.submit(Request::Sequel { begun: Instant(0), request });
        rig.pass(2050_u64.saturating_sub(age));
        assert_eq!(rig.answer(waiter), "Overloaded", "after {age} ms");
        rig.allow(Push);
        assert_eq!(rig.run("GET b"), "10");
    }
}

#[test]
fn a_write_that_is_still_loading_at_its_deadline_has_no_effect() {
    let mut rig = Rig::new();
    rig.fail_over('b');
    rig.shard('b').stalls.loads = true;
    assert_eq!(rig.run("ADD b 1"), "Overloaded");
    rig.shard('b').stalls.loads = false;
    assert_eq!(rig.run("GET b"), "10");
}

#[test]
fn a_write_that_spent_its_time_in_a_queue_does_not_blame_a_healthy_shard() {
    let mut rig = with_fixed_window(1);
    rig.delay(Decided);
    let (_, queued) = (rig.send("SET a 1"), rig.send("SET a 2, SET b 2"));
    rig.pass(1990);
    assert_eq!((rig.sent(Prepare), rig.answer(queued).as_str()), (0, WAITING));
    assert_eq!(rig.wait(queued), "Overloaded");
}
