//! More work than there is room for: who waits, who is refused, and who never notices.

use crate::rig::{Kind::*, Rig, TRANSFER, WAITING};

#[test]
fn a_burst_is_waited_out() {
    let mut rig = Rig::tuned(|it| it.coordinator.window = 2);
    rig.delay(Decided);
    let burst: Vec<_> = (0..100).map(|_| rig.send(TRANSFER)).collect();
    assert_eq!(rig.sent(Prepare), 2);
    rig.pass(400);
    rig.allow(Decided);
    assert!(burst.iter().all(|&ticket| rig.answer(ticket) == "ok"));
}

#[test]
fn a_queue_that_stands_is_shed_quickly_and_at_no_cost_to_the_shards() {
    let mut rig = Rig::tuned(|it| it.coordinator.window = 2);
    let mut tickets = Vec::new();
    // Three arrive in the time that two are served.
    for _ in 0..300 {
        rig.delay(Decided);
        tickets.extend([(); 3].map(|()| rig.send(TRANSFER)));
        rig.pass(10);
        let decided = rig.intercept(Decided);
        rig.delay(Decided);
        rig.deliver(&decided);
    }
    let count = |rig: &Rig, answer| tickets.iter().filter(|&&it| rig.answer(it) == answer).count();
    assert!(count(&rig, WAITING) <= 3 * 12, "nobody waits much more than 100 ms");
    assert!(count(&rig, "ok") >= 2 * 299, "the shards are never idle");
    rig.allow(Decided);
    let (served, shed) = (count(&rig, "ok"), count(&rig, "Overloaded"));
    assert_eq!((served + shed, rig.sent(Prepare)), (900, served));
}

#[test]
fn even_when_no_refusal_can_be_afforded_nobody_waits_longer_than_a_burst() {
    let mut rig = Rig::tuned(|it| (it.coordinator.window, it.coordinator.max_shed) = (1, 0));
    rig.shard('b').stalls.log = true;
    let [.., last] = [(); 20].map(|()| rig.send("ADD b 1"));
    rig.pass(990);
    assert_eq!(rig.answer(last), WAITING);
    rig.pass(20);
    assert_eq!(rig.answer(last), "Overloaded");
}

#[test]
fn calls_that_are_stuck_do_not_keep_others_out() {
    let mut rig = Rig::tuned(|it| it.coordinator.window = 2);
    rig.shard('b').stalls.log = true;
    let stuck = [rig.send("SET b 1"), rig.send("SET b2 1")];
    assert_eq!([rig.run("SET c 1"), rig.answer(stuck[0])], ["ok", WAITING]);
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
