//! Every queue has a cap. What is turned away hears so promptly, and settling is never turned away.

use crate::{
    cache::fill,
    rig::{Kind::*, Rig, TRANSFER, WAITING},
};

#[test]
fn a_full_coordinator_refuses_at_once() {
    let mut rig = Rig::tuned(|tuning| tuning.coordinator.max_requests = 1);
    let transfer = rig.prepare(TRANSFER);
    let extra = rig.send("GET c");
    assert_eq!([rig.answer(extra), rig.decide(&transfer)], ["Overloaded", "ok"]);
}

#[test]
fn only_so_many_requests_wait_for_a_lost_shard_and_they_crowd_out_no_others() {
    let mut rig = Rig::tuned(|tuning| {
        let it = &mut tuning.coordinator;
        (it.max_window, it.max_requests) = (1, 2);
    });
    rig.shard('b').cut_off();
    rig.pass(1000);
    // One is under way, and two fill the queue.
    let [.., held] = [(); 3].map(|()| rig.send("SET b 1"));
    rig.pass(500);
    let (extra, healthy) = (rig.send("SET b 2"), rig.send("SET c 1"));
    assert_eq!([held, extra, healthy].map(|it| rig.answer(it)), [WAITING, "Unavailable", "ok"]);
}

#[test]
fn a_keys_queue_is_capped() {
    let mut rig = Rig::tuned(|tuning| tuning.shard.max_queue = 2);
    let holder = rig.prepare("SET a 1, SET b 1");
    let writers = [(); 5].map(|()| rig.send("ADD b 1"));
    assert_eq!(rig.report('b').waiting, 2);
    assert_eq!(rig.decide(&holder), "ok");
    assert_eq!(writers.map(|writer| rig.wait(writer)), ["ok"; 5]);
    assert_eq!(rig.run("GET b"), "6");
}

#[test]
fn a_shard_parks_only_so_many_writes_and_reads() {
    let mut rig = Rig::tuned(|tuning| tuning.shard.max_parked = 2);
    rig.shard('d').stalls.loads = true;
    let writes = ["SET d1 1", "SET d2 1", "SET d3 1"].map(|line| rig.send(line));
    let reads = ["GET d4", "GET d5", "GET d6"].map(|line| rig.send(line));
    assert_eq!((rig.report('d').waiting, &*rig.answer(reads[2])), (4, "Overloaded"));
    assert_eq!(rig.wait(writes[2]), "Overloaded");
}

#[test]
fn a_full_disk_refuses_new_writes_but_settles_and_reads() {
    let mut rig = Rig::new();
    let transfer = rig.prepare(TRANSFER);
    rig.shard('b').leader.refuse_writes(true);
    assert_eq!([rig.run("SET b2 1"), rig.decide(&transfer)], ["DiskFull", "ok"]);
    assert_eq!((rig.report('b').open_intents, &*rig.run("GET b")), (0, "11"));
    rig.shard('b').leader.refuse_writes(false);
    assert_eq!(rig.run("SET b2 1"), "ok");
}

#[test]
fn full_disks_take_deletes_across_shards_but_nothing_that_adds_data() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("SET a1 1, SET b1 1"), "ok");
    ['a', 'b'].into_iter().for_each(|shard| rig.shard(shard).leader.refuse_writes(true));
    assert_eq!(rig.run("DEL a1, SET b2 1"), "DiskFull");
    assert_eq!(rig.run("DEL a1, DEL b1"), "ok");
    assert_eq!([rig.run("GET a1"), rig.run("GET b1")], ["nil", "nil"]);
}

#[test]
fn full_disks_take_a_burst_of_deletes_with_ids_and_then_only_a_trickle() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("SET a1 1, SET b1 1"), "ok");
    ['a', 'b'].into_iter().for_each(|shard| rig.shard(shard).leader.refuse_writes(true));
    assert_eq!(rig.run("ID a-set, SET a2 1"), "DiskFull");
    assert_eq!(rig.run("ID a-guard, IF b1 GE 2, DEL a1"), "aborted: Guard");
    assert_eq!(rig.run("ID a-del, DEL a1, DEL b1"), "ok");
    assert_eq!([rig.run("GET a1"), rig.run("GET b1")], ["nil", "nil"]);

    let taken = (0..20_000).take_while(|n| rig.run(&format!("ID a{n}, DEL a1")) == "ok").count();
    assert!((9_990..11_000).contains(&taken), "{taken}");
    assert_eq!([rig.run("DEL a1"), rig.run("ID a-del, DEL a1, DEL b1")], ["ok", "ok"]);
    rig.pass(1000);
    assert_eq!(rig.run("ID a-later, DEL a1"), "ok");
}

#[test]
fn small_deletes_with_ids_cannot_starve_one_that_frees_space() {
    let mut rig = Rig::new();
    assert_eq!(rig.run(&format!("SET a1 {}, SET a2 1", "x".repeat(2000))), "ok");
    rig.shard('a').leader.refuse_writes(true);
    (0..20_000).take_while(|n| rig.run(&format!("ID a{n}, DEL a0")) == "ok").for_each(drop);
    assert_eq!(rig.run("ID a-small, DEL a2"), "DiskFull");
    assert_eq!(rig.run("ID a-fails, IF a2 GE 2, DEL a1"), "DiskFull");
    assert_eq!(rig.run("ID a-large, DEL a1"), "ok");
    assert_eq!(rig.run("ID a-again, DEL a1"), "DiskFull");
}

#[test]
fn a_new_leader_pushes_what_it_inherits_a_few_at_a_time() {
    let mut rig =
        Rig::tuned(|it| (it.shard.cleanup_budget, it.coordinator.initial_window) = (10, 1000));
    (0..100).for_each(|_| drop(rig.prepare(TRANSFER)));
    rig.kill_coordinator();
    rig.fail_over('b');
    for _ in 0..1000 {
        let before = rig.report('b').counters.pushes;
        rig.pass(1);
        assert!(rig.report('b').counters.pushes - before <= 10);
    }
    assert_eq!(rig.report('b').open_intents, 0);
}

#[test]
fn resolves_that_arrive_together_make_no_entry_too_large_to_send() {
    let mut rig = Rig::tuned(|tuning| tuning.shard.max_batch_bytes = 1000);
    let large = "x".repeat(2000);
    rig.delay(Resolve);
    for key in 0..20 {
        assert_eq!(rig.run(&format!("SET a{key} {large}, SET b{key} {large}")), "ok");
    }
    rig.allow(Resolve);
    rig.pass(50);
    assert_eq!(rig.report('b').open_intents, 0);
    assert!(rig.shard('b').log.iter().all(|entry| entry.len() < 4000));
}

#[test]
fn writes_that_wake_together_make_no_entry_too_large_to_send() {
    let mut rig = Rig::tuned(|tuning| tuning.shard.max_batch_bytes = 1000);
    rig.shard('d').stalls.loads = true;
    let writes: Vec<_> =
        (0..5).map(|key| rig.send(&format!("SET d{key} {}", "x".repeat(2000)))).collect();
    rig.shard('d').stalls.loads = false;
    writes.into_iter().for_each(|write| assert_eq!(rig.wait(write), "ok"));
    assert!(rig.shard('d').log.iter().all(|entry| entry.len() < 4000));
}

#[test]
fn a_deletion_too_large_for_one_entry_is_refused_whole() {
    let mut rig = Rig::new();
    let hashes = [0, 1, 2, 3, 4].map(|number| format!("d{number}{}", "_".repeat(60_000)));
    hashes.iter().for_each(|hash| fill(&mut rig, hash, 0..120));
    assert_eq!(rig.run(&format!("DEL {}", hashes.join(", DEL "))), "aborted: TooLarge");
    hashes.iter().for_each(|hash| assert_eq!(rig.run(&format!("ALL {hash}")), "120-fields"));
}

#[test]
fn a_request_may_go_through_only_so_many_fields_that_it_does_not_return() {
    let mut rig = Rig::new();
    fill(&mut rig, "d", 0..1000);
    let draws = |count| vec!["DRAW d 1"; count].join(", ");
    assert!(rig.run(&draws(1000)).ends_with("1-fields"));
    assert!(rig.run(&draws(1100)).ends_with("failed(toolarge)"));
    assert_eq!(rig.run(&format!("SET d.x 1, {}", draws(1100))), "aborted: TooLarge");
    let endless = "DRAW d -2000000000, DRAW d 1, GET d.none";
    assert_eq!(rig.run(endless), "failed(toolarge) failed(toolarge) nil");
}

#[test]
fn a_large_hash_does_not_hide_the_size_of_what_is_read_with_it() {
    let mut rig = Rig::tuned(|tuning| {
        (tuning.shard.bulky, tuning.coordinator.max_reply_bytes) = (100, 2000);
    });
    fill(&mut rig, "d", 0..100);
    assert_eq!(rig.run(&format!("SET d2 {}", "x".repeat(2000))), "ok");
    assert_eq!(rig.run("ALL d"), "100-fields");
    assert_eq!(rig.run("ALL d, GET d2"), "failed(toolarge) failed(toolarge)");
}

#[test]
fn a_hash_that_no_shard_may_return_is_asked_for_only_once() {
    let mut rig = Rig::tuned(|tuning| tuning.coordinator.max_reply_bytes = 32 << 20);
    for field in 0..33 {
        assert_eq!(rig.run(&format!("SET d.{field} {}", "x".repeat(1 << 20))), "ok");
    }
    let before = rig.report('d').counters.reads;
    assert_eq!(rig.run("ALL d"), "failed(toolarge)");
    assert_eq!(rig.report('d').counters.reads, before + 1);
}
