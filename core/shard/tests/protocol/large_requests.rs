//! Requests of many steps or many outputs are admitted by their cost, or refused before it is paid.

use tallyport_model::{
    Blob,
    cpu_cost::CpuCost,
    request::{Answer, IdempotencyKey, Request, Ticket},
    step::{Kind, Op, Output, ReadOp, Reason, Step, WriteOp},
};

use crate::{
    harness::{
        Harness,
        Kind::{Decide, Decided, Read, ReadPinned},
        WAITING,
    },
    large_values::{edit, outputs_of, steps},
    script,
};

/// Sets so many keys of shard `d`, whose names no other `stem` shares.
fn set_keys(harness: &mut Harness, stem: usize, keys: usize, id: Option<&str>) -> Ticket {
    let prefix = script::key("d");
    let step = |number| Step {
        key: Blob::new(&[&prefix, format!("{stem}:{number}").as_bytes()].concat()),
        op: Op::Set { field: None, value: "1".into() },
        position: 1,
        answered: false,
    };
    let idempotency_key =
        id.map(|id| IdempotencyKey { id: script::key(id), fingerprint: 1, memo: Blob::default() });
    harness.submit(Request::Write { steps: (0..keys).map(step).collect(), idempotency_key })
}

#[test]
fn writes_of_many_tiny_keys_go_a_few_at_a_time_and_small_ones_pass_them() {
    let mut harness = Harness::new();
    harness.delay(Decided);
    let writes: Vec<_> = (0..20).map(|stem| set_keys(&mut harness, stem, 1000, None)).collect();
    assert_eq!(harness.sent(Decide), 6);
    let small = harness.send("SET d 1");
    assert_eq!(harness.sent(Decide), 7);
    harness.allow(Decided);
    assert!(writes.iter().chain([&small]).all(|&ticket| harness.wait(ticket) == "ok"));
}

#[test]
fn a_write_of_too_many_keys_reaches_no_shard_and_its_outcome_is_final() {
    let mut harness = Harness::tuned(|it| it.coordinator.max_write_keys = 500);
    let refused = set_keys(&mut harness, 0, 501, Some("a7"));
    assert_eq!((&*harness.wait(refused), harness.sent(Decide)), ("aborted: TooLarge", 0));
    assert_eq!(harness.run("PEEK a7"), "aborted: TooLarge");
    let allowed = set_keys(&mut harness, 0, 500, None);
    assert_eq!(harness.wait(allowed), "ok");
}

#[test]
fn a_decide_that_a_worker_has_no_time_for_loads_nothing_and_no_copy_of_it_commits() {
    let mut harness = Harness::new();
    harness.delay(Decide);
    let write = set_keys(&mut harness, 0, 300, None);
    let (decide, cached) = (harness.intercept(Decide), harness.report('d').cached_bytes);
    harness.refuse_as_busy(&decide[0]);
    harness.deliver(&decide);
    assert_eq!(
        (harness.report('d').counters.commits, harness.report('d').cached_bytes),
        (0, cached)
    );
    assert_eq!((&*harness.wait(write), harness.report('d').counters.commits), ("ok", 1));
}

#[test]
fn a_draw_with_repeats_counts_each_of_them_before_it_is_made() {
    let mut harness = Harness::tuned(|it| it.coordinator.max_reply_bytes = 4 << 20);
    assert_eq!(harness.run("SET d.sword 1"), "ok");
    let mut draw = |count| {
        let sample = Op::ReadOp(ReadOp::Sample { kind: Kind::Hash, count, seed: 1 });
        let ticket = harness.submit(Request::Read(steps([("d", sample)]).into()));
        outputs_of(harness.wait_for_answer(ticket)).remove(0)
    };
    assert_eq!(draw(-200_000), Output::Failed(Reason::TooLarge));
    assert!(matches!(draw(-50_000), Output::Fields(pairs) if pairs.len() == 50_000));
    assert!(matches!(draw(200_000), Output::Fields(pairs) if pairs.len() == 1));
}

#[test]
fn large_replies_from_a_snapshot_go_a_few_at_a_time() {
    let mut harness = Harness::new();
    assert_eq!(harness.run(&format!("SET d {}", "v".repeat(1 << 20))), "ok");
    assert_eq!(harness.run("PIN"), "pinned");
    harness.delay(ReadPinned);
    let reads = [(); 5].map(|()| harness.send("PINNED GET d"));
    let measurements = harness.intercept(ReadPinned);
    harness.delay(ReadPinned);
    harness.deliver(&measurements);
    let fetches = harness.intercept(ReadPinned);
    assert_eq!(fetches.len(), 2);
    harness.deliver(&fetches);
    assert!(reads.iter().all(|&it| matches!(harness.wait_for_answer(it), Answer::Snapshot { .. })));
    harness.run("UNPIN");
}

#[test]
fn appends_to_large_strings_wait_for_earlier_ones_to_commit_before_anything_is_loaded() {
    let mut harness = Harness::new();
    let names = ["d0", "d1", "d2", "d3", "d4"];
    for name in names {
        assert_eq!(harness.run(&format!("SET {name} {}", "v".repeat(400_000))), "ok");
    }
    harness.pass(50);
    harness.fail_over('d');
    assert_eq!(harness.run("SET d 1"), "ok");
    harness.shard('d').stalls.log = true;
    let appends = names.map(|name| {
        let append = edit(WriteOp::Splice { offset: None, text: "x".into() });
        harness
            .submit(Request::Write { steps: steps([(name, append)]).into(), idempotency_key: None })
    });
    assert_eq!(harness.shard('d').loaded_bytes / 400_000, 2);
    harness.shard('d').stalls.log = false;
    assert!(appends.iter().all(|&ticket| harness.wait(ticket) == "ok"));
}

#[test]
fn a_failure_is_reported_even_if_the_read_that_checks_it_needs_room() {
    let mut harness = Harness::new();
    assert_eq!(harness.run("GET d"), "nil");
    assert_eq!(harness.run("SET b word"), "ok");
    // A read needs room once it has more than 32,768 outputs, however small they are.
    let line = "UNCHANGED d, ".repeat(33_000) + "ADD b 1";
    assert_eq!(harness.run(&line), "aborted: NotInteger");
}

#[test]
fn a_deletion_that_is_no_longer_large_once_its_keys_have_expired_loads_what_it_now_needs() {
    let mut harness = Harness::new();
    let fields: Vec<_> = (0..500).map(|field| format!("SET b0.{field} 1")).collect();
    assert_eq!(harness.run(&fields.join(", ")), "ok");
    harness.pass(100);
    harness.fail_over('b');
    let (soon, value) = (harness.shard('b').clock.wall() + 1050, "x".repeat(1 << 20));
    for key in 1..10 {
        assert_eq!(harness.run(&format!("SET b{key} {value}, EXPIRE b{key} {soon}")), "ok");
    }
    // The request is the first to find that the strings are overdue.
    while harness.shard('b').clock.wall() <= soon {
        harness.pass(1);
    }
    let deletions: Vec<_> = (1..10).map(|key| format!("DEL b{key}")).collect();
    assert_eq!(harness.run(&format!("{}, DEL b0", deletions.join(", "))), "ok");
    assert_eq!(harness.run("GET b0.7, GET b1"), "nil nil");
}

#[test]
fn a_large_write_is_not_tried_again_for_each_holder_that_it_waits_for() {
    let mut harness = Harness::new();
    let holders: Vec<_> =
        (0..20).map(|key| harness.prepare(&format!("ADD a 1, ADD b{key} 1"))).collect();
    let sets: Vec<_> = (0..20).map(|key| format!("SET b{key} 7")).collect();
    let large = harness.send(&sets.join(", "));
    CpuCost::ShardAttempt.take();
    holders.iter().for_each(|holder| assert_eq!(harness.decide(holder), "ok"));
    assert_eq!((&*harness.answer(large), CpuCost::ShardAttempt.take()), ("ok", 20 + 1));
}

#[test]
fn reads_that_each_undo_a_large_commit_are_spread_over_several_turns() {
    let mut harness = Harness::new();
    let fields: Vec<_> = (0..1000).map(|field| format!("SET b0.{field} 1")).collect();
    let rewrite = fields.join(", ");
    assert_eq!([harness.run(&rewrite), harness.run("GET c")], ["ok", "10"]);
    harness.delay(Read);
    let readers: Vec<_> = (0..20).map(|_| harness.send("GET b0.7, GET c")).collect();
    let reads = harness.intercept(Read);
    harness.allow(Read);
    (0..30).for_each(|_| assert_eq!(harness.run(&rewrite), "ok"));
    harness.pass(1);
    harness.deliver(&reads);
    let waiting = readers.iter().filter(|&&it| harness.answer(it) == WAITING).count();
    assert!(waiting >= 10, "only {waiting} were left for later turns");
    readers.iter().for_each(|&it| assert_eq!(harness.wait(it), "1 10"));
}

#[test]
fn a_read_sees_no_overdue_key_though_their_deletions_fill_several_log_entries() {
    let mut harness = Harness::tuned(|it| it.shard.max_batch_bytes = 512);
    let soon = harness.shard('b').clock.wall() + 1050;
    for key in 1..40 {
        assert_eq!(harness.run(&format!("SET b{key} 1, EXPIRE b{key} {soon}")), "ok");
    }
    // The request is the first to find that the keys are overdue.
    while harness.shard('b').clock.wall() <= soon {
        harness.pass(1);
    }
    let reads: Vec<_> = (1..40).map(|key| format!("GET b{key}")).collect();
    assert_eq!(harness.run(&reads.join(", ")), ["nil"; 39].join(" "));
}
