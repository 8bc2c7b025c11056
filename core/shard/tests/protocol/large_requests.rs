//! Requests of many steps or many outputs are admitted by their cost, or refused before it is paid.

use tallyport_model::{
    Blob,
    request::{Answer, Label, Request, Ticket},
    step::{Edit, Kind, Look, Op, Output, Reason, Step},
    work::Work,
};

use crate::{
    large_values::{edit, outputs_of, steps},
    rig::{
        Kind::{Decide, Decided, Read, ReadPinned},
        Rig, WAITING,
    },
    script,
};

/// Sets so many keys of shard `d`, whose names no other `stem` shares.
fn set_keys(rig: &mut Rig, stem: usize, keys: usize, id: Option<&str>) -> Ticket {
    let prefix = script::key("d");
    let step = |number| Step {
        key: Blob::new(&[&prefix, format!("{stem}:{number}").as_bytes()].concat()),
        op: Op::Set { field: None, value: "1".into() },
        position: 1,
        answered: false,
    };
    let label = id.map(|id| Label { id: script::key(id), fingerprint: 1, memo: Blob::default() });
    rig.submit(Request::Write { steps: (0..keys).map(step).collect(), label })
}

#[test]
fn writes_of_many_tiny_keys_go_a_few_at_a_time_and_small_ones_pass_them() {
    let mut rig = Rig::new();
    rig.delay(Decided);
    let writes: Vec<_> = (0..20).map(|stem| set_keys(&mut rig, stem, 1000, None)).collect();
    assert_eq!(rig.sent(Decide), 6);
    let small = rig.send("SET d 1");
    assert_eq!(rig.sent(Decide), 7);
    rig.allow(Decided);
    assert!(writes.iter().chain([&small]).all(|&ticket| rig.wait(ticket) == "ok"));
}

#[test]
fn a_write_of_too_many_keys_reaches_no_shard_and_its_outcome_is_final() {
    let mut rig = Rig::tuned(|it| it.coordinator.max_write_keys = 500);
    let refused = set_keys(&mut rig, 0, 501, Some("a7"));
    assert_eq!((&*rig.wait(refused), rig.sent(Decide)), ("aborted: TooLarge", 0));
    assert_eq!(rig.run("PEEK a7"), "aborted: TooLarge");
    let allowed = set_keys(&mut rig, 0, 500, None);
    assert_eq!(rig.wait(allowed), "ok");
}

#[test]
fn a_decide_that_a_worker_has_no_time_for_loads_nothing_and_no_copy_of_it_commits() {
    let mut rig = Rig::new();
    rig.delay(Decide);
    let write = set_keys(&mut rig, 0, 300, None);
    let (decide, cached) = (rig.intercept(Decide), rig.report('d').cached_bytes);
    rig.refuse_as_busy(&decide[0]);
    rig.deliver(&decide);
    assert_eq!((rig.report('d').counters.commits, rig.report('d').cached_bytes), (0, cached));
    assert_eq!((&*rig.wait(write), rig.report('d').counters.commits), ("ok", 1));
}

#[test]
fn a_draw_with_repeats_counts_each_of_them_before_it_is_made() {
    let mut rig = Rig::tuned(|it| it.coordinator.max_reply_bytes = 4 << 20);
    assert_eq!(rig.run("SET d.sword 1"), "ok");
    let mut draw = |count| {
        let sample = Op::Look(Look::Sample { kind: Kind::Hash, count, seed: 1 });
        let ticket = rig.submit(Request::Read(steps([("d", sample)])));
        outputs_of(rig.wait_for_answer(ticket)).remove(0)
    };
    assert_eq!(draw(-200_000), Output::Failed(Reason::TooLarge));
    assert!(matches!(draw(-50_000), Output::Fields(pairs) if pairs.len() == 50_000));
    assert!(matches!(draw(200_000), Output::Fields(pairs) if pairs.len() == 1));
}

#[test]
fn large_replies_from_a_snapshot_go_a_few_at_a_time() {
    let mut rig = Rig::new();
    assert_eq!(rig.run(&format!("SET d {}", "v".repeat(1 << 20))), "ok");
    assert_eq!(rig.run("PIN"), "pinned");
    rig.delay(ReadPinned);
    let reads = [(); 5].map(|()| rig.send("PINNED GET d"));
    let measurements = rig.intercept(ReadPinned);
    rig.delay(ReadPinned);
    rig.deliver(&measurements);
    let fetches = rig.intercept(ReadPinned);
    assert_eq!(fetches.len(), 2);
    rig.deliver(&fetches);
    assert!(reads.iter().all(|&it| matches!(rig.wait_for_answer(it), Answer::Snapshot { .. })));
    rig.run("UNPIN");
}

#[test]
fn appends_to_large_strings_wait_for_earlier_ones_to_commit_before_anything_is_loaded() {
    let mut rig = Rig::new();
    let names = ["d0", "d1", "d2", "d3", "d4"];
    for name in names {
        assert_eq!(rig.run(&format!("SET {name} {}", "v".repeat(400_000))), "ok");
    }
    rig.pass(50);
    rig.fail_over('d');
    assert_eq!(rig.run("SET d 1"), "ok");
    rig.shard('d').stalls.log = true;
    let appends = names.map(|name| {
        let append = edit(Edit::Splice { offset: None, text: "x".into() });
        rig.submit(Request::Write { steps: steps([(name, append)]), label: None })
    });
    assert_eq!(rig.shard('d').loaded_bytes / 400_000, 2);
    rig.shard('d').stalls.log = false;
    assert!(appends.iter().all(|&ticket| rig.wait(ticket) == "ok"));
}

#[test]
fn a_failure_is_reported_even_if_the_read_that_checks_it_needs_room() {
    let mut rig = Rig::new();
    assert_eq!(rig.run("GET d"), "nil");
    assert_eq!(rig.run("SET b word"), "ok");
    // A read needs room once it has more than 32,768 outputs, however small they are.
    let line = "UNCHANGED d, ".repeat(33_000) + "ADD b 1";
    assert_eq!(rig.run(&line), "aborted: NotInteger");
}

#[test]
fn a_deletion_that_is_no_longer_bulky_once_its_keys_have_expired_loads_what_it_now_needs() {
    let mut rig = Rig::new();
    let fields: Vec<_> = (0..500).map(|field| format!("SET b0.{field} 1")).collect();
    assert_eq!(rig.run(&fields.join(", ")), "ok");
    rig.pass(100);
    rig.fail_over('b');
    let (soon, value) = (rig.shard('b').clock.wall() + 1050, "x".repeat(1 << 20));
    for key in 1..10 {
        assert_eq!(rig.run(&format!("SET b{key} {value}, EXPIRE b{key} {soon}")), "ok");
    }
    // The request is the first to find that the strings are overdue.
    while rig.shard('b').clock.wall() <= soon {
        rig.pass(1);
    }
    let deletions: Vec<_> = (1..10).map(|key| format!("DEL b{key}")).collect();
    assert_eq!(rig.run(&format!("{}, DEL b0", deletions.join(", "))), "ok");
    assert_eq!(rig.run("GET b0.7, GET b1"), "nil nil");
}

#[test]
fn a_large_write_is_not_tried_again_for_each_holder_that_it_waits_for() {
    let mut rig = Rig::new();
    let holders: Vec<_> =
        (0..20).map(|key| rig.prepare(&format!("ADD a 1, ADD b{key} 1"))).collect();
    let sets: Vec<_> = (0..20).map(|key| format!("SET b{key} 7")).collect();
    let large = rig.send(&sets.join(", "));
    Work::ShardAttempt.take();
    holders.iter().for_each(|holder| assert_eq!(rig.decide(holder), "ok"));
    assert_eq!((&*rig.answer(large), Work::ShardAttempt.take()), ("ok", 20 + 1));
}

#[test]
fn reads_that_each_undo_a_large_commit_are_spread_over_several_turns() {
    let mut rig = Rig::new();
    let fields: Vec<_> = (0..1000).map(|field| format!("SET b0.{field} 1")).collect();
    let rewrite = fields.join(", ");
    assert_eq!([rig.run(&rewrite), rig.run("GET c")], ["ok", "10"]);
    rig.delay(Read);
    let readers: Vec<_> = (0..20).map(|_| rig.send("GET b0.7, GET c")).collect();
    let reads = rig.intercept(Read);
    rig.allow(Read);
    (0..30).for_each(|_| assert_eq!(rig.run(&rewrite), "ok"));
    rig.pass(1);
    rig.deliver(&reads);
    let waiting = readers.iter().filter(|&&it| rig.answer(it) == WAITING).count();
    assert!(waiting >= 10, "only {waiting} were left for later turns");
    readers.iter().for_each(|&it| assert_eq!(rig.wait(it), "1 10"));
}

#[test]
fn a_read_sees_no_overdue_key_though_their_deletions_fill_several_log_entries() {
    let mut rig = Rig::tuned(|it| it.shard.max_batch_bytes = 512);
    let soon = rig.shard('b').clock.wall() + 1050;
    for key in 1..40 {
        assert_eq!(rig.run(&format!("SET b{key} 1, EXPIRE b{key} {soon}")), "ok");
    }
    // The request is the first to find that the keys are overdue.
    while rig.shard('b').clock.wall() <= soon {
        rig.pass(1);
    }
    let reads: Vec<_> = (1..40).map(|key| format!("GET b{key}")).collect();
    assert_eq!(rig.run(&reads.join(", ")), ["nil"; 39].join(" "));
}
