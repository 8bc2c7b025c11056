//! Every queue has a cap. What is turned away hears so promptly, and settling is never turned away.

use tallyport_model::history::HistoryRequest;
use tallyport_shard::Reserve;

use crate::{
    cache::fill,
    harness::{Harness, Kind::*, TRANSFER, WAITING},
    history, whole_keyspace,
};

#[test]
fn a_full_coordinator_refuses_at_once() {
    let mut harness = Harness::tuned(|tuning| tuning.coordinator.max_requests = 1);
    let transfer = harness.prepare(TRANSFER);
    let extra = harness.send("GET c");
    assert_eq!([harness.answer(extra), harness.decide(&transfer)], ["Overloaded", "ok"]);
}

#[test]
fn only_so_many_requests_wait_for_a_lost_shard_and_they_crowd_out_no_others() {
    let mut harness = Harness::tuned(|tuning| {
        let it = &mut tuning.coordinator;
        (it.max_window, it.max_requests) = (1, 2);
    });
    harness.shard('b').cut_off();
    harness.pass(1000);
    // One is under way, and two fill the queue.
    let [.., held] = [(); 3].map(|()| harness.send("SET b 1"));
    harness.pass(500);
    let (extra, healthy) = (harness.send("SET b 2"), harness.send("SET c 1"));
    assert_eq!([held, extra, healthy].map(|it| harness.answer(it)), [WAITING, "Unavailable", "ok"]);
}

#[test]
fn a_keys_queue_is_capped() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.max_queue = 2);
    let holder = harness.prepare("SET a 1, SET b 1");
    let writers = [(); 5].map(|()| harness.send("ADD b 1"));
    assert_eq!(harness.report('b').waiting, 2);
    assert_eq!(harness.decide(&holder), "ok");
    assert_eq!(writers.map(|writer| harness.wait(writer)), ["ok"; 5]);
    assert_eq!(harness.run("GET b"), "6");
}

#[test]
fn a_shard_parks_only_so_many_writes_and_reads() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.max_parked = 2);
    harness.shard('d').stalls.loads = true;
    let writes = ["SET d1 1", "SET d2 1", "SET d3 1"].map(|line| harness.send(line));
    let reads = ["GET d4", "GET d5", "GET d6"].map(|line| harness.send(line));
    assert_eq!((harness.report('d').waiting, &*harness.answer(reads[2])), (4, "Overloaded"));
    assert_eq!(harness.wait(writes[2]), "Overloaded");
}

#[test]
fn a_full_disk_refuses_new_writes_but_settles_and_reads() {
    let mut harness = Harness::new();
    let transfer = harness.prepare(TRANSFER);
    harness.shard('b').leader.refuse_writes(true);
    assert_eq!([harness.run("SET b2 1"), harness.decide(&transfer)], ["DiskFull", "ok"]);
    assert_eq!((harness.report('b').open_intents, &*harness.run("GET b")), (0, "11"));
    harness.shard('b').leader.refuse_writes(false);
    assert_eq!(harness.run("SET b2 1"), "ok");
}

#[test]
fn full_disks_take_deletes_across_shards_but_nothing_that_adds_data() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET a1 1, SET b1 1"), "ok");
    ['a', 'b'].into_iter().for_each(|shard| harness.shard(shard).leader.refuse_writes(true));
    assert_eq!(harness.run("DEL a1, SET b2 1"), "DiskFull");
    assert_eq!(harness.run("DEL a1, DEL b1"), "ok");
    assert_eq!([harness.run("GET a1"), harness.run("GET b1")], ["nil", "nil"]);
}

#[test]
fn full_disks_take_a_burst_of_deletes_with_ids_and_then_only_a_trickle() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("SET a1 1, SET b1 1"), "ok");
    ['a', 'b'].into_iter().for_each(|shard| harness.shard(shard).leader.refuse_writes(true));
    assert_eq!(harness.run("ID a-set, SET a2 1"), "DiskFull");
    assert_eq!(harness.run("ID a-guard, IF b1 GE 2, DEL a1"), "aborted: Guard");
    assert_eq!(harness.run("ID a-del, DEL a1, DEL b1"), "ok");
    assert_eq!([harness.run("GET a1"), harness.run("GET b1")], ["nil", "nil"]);

    let taken =
        (0..20_000).take_while(|n| harness.run(&format!("ID a{n}, DEL a1")) == "ok").count();
    assert!((9_990..11_000).contains(&taken), "{taken}");
    assert_eq!([harness.run("DEL a1"), harness.run("ID a-del, DEL a1, DEL b1")], ["ok", "ok"]);
    harness.pass(1000);
    assert_eq!(harness.run("ID a-later, DEL a1"), "ok");
}

#[test]
fn full_disks_ration_new_lifetimes_and_large_receipts_by_their_size() {
    let mut harness = Harness::new();
    assert_eq!(harness.run(&format!("SET a1 {}", "x".repeat(50_000))), "ok");
    let on_batch = |batch: usize, verb: &str, word: i64| {
        let clause = |n| format!("{verb} a{batch}-{n:0>600} {word}");
        (0..100).map(clause).collect::<Vec<_>>().join(", ")
    };
    (0..25).for_each(|batch| assert_eq!(harness.run(&on_batch(batch, "SET", 1)), "ok"));
    harness.shard('a').leader.refuse_writes(true);
    let is_taken = |n: &u32| harness.run(&format!("ID a-{n}, DEL a0, GET a1")) != "DiskFull";
    let taken = (0..1000).take_while(is_taken).count();
    assert!((190..220).contains(&taken), "{taken}");

    let later = harness.shard('a').clock.wall() + 2_000;
    let taken = [Reserve::Short, Reserve::Spare].map(|reserve| {
        harness.shard('a').leader.note_reserve(reserve);
        (0..25).take_while(|&batch| harness.run(&on_batch(batch, "EXPIRE", later)) == "ok").count()
    });
    assert!(matches!(taken, [4..8, 25]), "{taken:?}");
}

#[test]
fn a_short_reserve_holds_back_the_expiries_that_history_would_record_and_shows_none_of_their_keys()
{
    let mut harness = Harness::new();
    history::ask(&mut harness, HistoryRequest::Configure(3600));
    let name = |n: usize| format!("a{n:0>2000}");
    let end = harness.shard('a').clock.wall() + 5_000;
    for key in (0..400).map(name) {
        assert_eq!(harness.run(&format!("SET {key} 1, EXPIRE {key} {end}")), "ok");
    }
    let large = format!("SET a1 {}, EXPIRE a1 {}", "x".repeat(50_000), end + 1);
    assert_eq!(harness.run(&large), "ok");
    harness.shard('a').leader.refuse_writes(true);
    harness.shard('a').leader.note_reserve(Reserve::Short);
    harness.pass(6_000);

    // The large key has gone, since it frees more than it leaves.
    let count = whole_keyspace::start_count(&mut harness);
    assert_eq!(harness.wait(count), "Overloaded");
    let mut reads = (0..400).map(|n| harness.run(&format!("GET {}", name(n))));
    assert_eq!(reads.find(|it| it != "nil").as_deref(), Some("Overloaded"));
    assert_eq!([harness.run("GET a1"), harness.run("GET a")], ["nil", "10"]);
    harness.shard('a').leader.note_reserve(Reserve::Spare);
    assert_eq!(whole_keyspace::count(&mut harness), 3);
    history::ask(&mut harness, HistoryRequest::Configure(0));
    harness.shard('a').leader.refuse_writes(false);
}

#[test]
fn full_disks_pace_the_sweep_of_small_keys() {
    let mut harness = Harness::new();
    let end = harness.shard('a').clock.wall() + 60_000;
    for key in 0..3000 {
        assert_eq!(harness.run(&format!("SET a{key} 1, EXPIRE a{key} {end}")), "ok");
    }
    harness.shard('a').leader.refuse_writes(true);
    harness.shard('a').leader.note_reserve(Reserve::Spare);
    let left = end - harness.shard('a').clock.wall();
    harness.pass(left as _);
    harness.pass(1_500);
    let count = whole_keyspace::start_count(&mut harness);
    assert_eq!(harness.wait(count), "Overloaded");
    harness.pass(10_000);
    assert_eq!(whole_keyspace::count(&mut harness), 3);
    harness.shard('a').leader.refuse_writes(false);
}

#[test]
fn small_deletes_with_ids_cannot_starve_one_that_frees_space() {
    let mut harness = Harness::new();
    assert_eq!(harness.run(&format!("SET a1 {}, SET a2 1", "x".repeat(2000))), "ok");
    harness.shard('a').leader.refuse_writes(true);
    (0..20_000).take_while(|n| harness.run(&format!("ID a{n}, DEL a0")) == "ok").for_each(drop);
    assert_eq!(harness.run("ID a-small, DEL a2"), "DiskFull");
    assert_eq!(harness.run("ID a-fails, IF a2 GE 2, DEL a1"), "DiskFull");
    assert_eq!(harness.run("ID a-large, DEL a1"), "ok");
    assert_eq!(harness.run("ID a-again, DEL a1"), "DiskFull");
}

#[test]
fn a_new_leader_pushes_what_it_inherits_a_few_at_a_time() {
    let mut harness =
        Harness::tuned(|it| (it.shard.cleanup_budget, it.coordinator.initial_window) = (10, 1000));
    (0..100).for_each(|_| drop(harness.prepare(TRANSFER)));
    harness.kill_coordinator();
    harness.fail_over('b');
    for _ in 0..1000 {
        let before = harness.report('b').counters.pushes;
        harness.pass(1);
        assert!(harness.report('b').counters.pushes - before <= 10);
    }
    assert_eq!(harness.report('b').open_intents, 0);
}

#[test]
fn resolves_that_arrive_together_make_no_entry_too_large_to_send() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.max_batch_bytes = 1000);
    let large = "x".repeat(2000);
    harness.delay(Resolve);
    for key in 0..20 {
        assert_eq!(harness.run(&format!("SET a{key} {large}, SET b{key} {large}")), "ok");
    }
    harness.allow(Resolve);
    harness.pass(50);
    assert_eq!(harness.report('b').open_intents, 0);
    assert!(harness.shard('b').log.iter().all(|entry| entry.len() < 4000));
}

#[test]
fn writes_that_wake_together_make_no_entry_too_large_to_send() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.max_batch_bytes = 1000);
    harness.shard('d').stalls.loads = true;
    let writes: Vec<_> =
        (0..5).map(|key| harness.send(&format!("SET d{key} {}", "x".repeat(2000)))).collect();
    harness.shard('d').stalls.loads = false;
    writes.into_iter().for_each(|write| assert_eq!(harness.wait(write), "ok"));
    assert!(harness.shard('d').log.iter().all(|entry| entry.len() < 4000));
}

#[test]
fn a_deletion_too_large_for_one_entry_is_refused_whole() {
    let mut harness = Harness::new();
    let hashes = [0, 1, 2, 3, 4].map(|number| format!("d{number}{}", "_".repeat(60_000)));
    hashes.iter().for_each(|hash| fill(&mut harness, hash, 0..120));
    assert_eq!(harness.run(&format!("DEL {}", hashes.join(", DEL "))), "aborted: TooLarge");
    hashes.iter().for_each(|hash| assert_eq!(harness.run(&format!("ALL {hash}")), "120-fields"));
}

#[test]
fn a_request_may_go_through_only_so_many_fields_that_it_does_not_return() {
    let mut harness = Harness::new();
    fill(&mut harness, "d", 0..1000);
    let draws = |count| vec!["DRAW d 1"; count].join(", ");
    assert!(harness.run(&draws(1000)).ends_with("1-fields"));
    assert!(harness.run(&draws(1100)).ends_with("failed(toolarge)"));
    assert_eq!(harness.run(&format!("SET d.x 1, {}", draws(1100))), "aborted: TooLarge");
    let endless = "DRAW d -2000000000, DRAW d 1, GET d.none";
    assert_eq!(harness.run(endless), "failed(toolarge) failed(toolarge) nil");
}

#[test]
fn a_large_hash_does_not_hide_the_size_of_what_is_read_with_it() {
    let mut harness = Harness::tuned(|tuning| {
        (tuning.shard.large, tuning.coordinator.max_reply_bytes) = (100, 2000);
    });
    fill(&mut harness, "d", 0..100);
    assert_eq!(harness.run(&format!("SET d2 {}", "x".repeat(2000))), "ok");
    assert_eq!(harness.run("ALL d"), "100-fields");
    assert_eq!(harness.run("ALL d, GET d2"), "failed(toolarge) failed(toolarge)");
}

#[test]
fn a_hash_that_no_shard_may_return_is_asked_for_only_once() {
    let mut harness = Harness::tuned(|tuning| tuning.coordinator.max_reply_bytes = 32 << 20);
    for field in 0..33 {
        assert_eq!(harness.run(&format!("SET d.{field} {}", "x".repeat(1 << 20))), "ok");
    }
    let before = harness.report('d').counters.reads;
    assert_eq!(harness.run("ALL d"), "failed(toolarge)");
    assert_eq!(harness.report('d').counters.reads, before + 1);
}
