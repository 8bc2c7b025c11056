//! What a request loads, holds and logs is in proportion to its answer, however large its keys are.

use std::collections::BTreeSet;

use tallyport_model::{
    Blob,
    request::{Answer, Outcome, Request},
    step::{Kind, MAX_VALUE_BYTES, Op, Output, ReadOp, Reason, Step, WriteOp},
};

use crate::{
    harness::{self, Harness},
    script,
};

const MEMBERS: i64 = 20_000;
const LONG: usize = 400_000;
const TOO_LARGE: Output = Output::Failed(Reason::TooLarge);

pub fn edit(edit: WriteOp) -> Op {
    Op::WriteOp { field: None, edit: Box::new(edit) }
}

pub fn steps<'a>(ops: impl IntoIterator<Item = (&'a str, Op)>) -> Vec<Step> {
    let mut last: Option<(&str, Blob)> = None;
    let step = |(name, op)| {
        last = last.take().filter(|(same, _)| *same == name);
        let key = last.get_or_insert_with(|| (name, script::key(name))).1.clone();
        Step { key, op, position: 1, answered: true }
    };
    ops.into_iter().map(step).collect()
}

/// The outputs of a read or a commit. An abort gives its reason as the only one.
pub fn outputs_of(answer: Answer) -> Vec<Output> {
    match answer {
        Answer::Snapshot { outputs, .. } | Answer::Final(Outcome::Committed { outputs, .. }) => {
            outputs.to_vec()
        }
        Answer::Final(Outcome::Aborted(fault)) => vec![Output::Failed(fault.reason)],
        other => panic!("got {other:?}"),
    }
}

pub fn names(output: &Output) -> Vec<Blob> {
    let Output::Fields(pairs) = output else { panic!("got {output:?}") };
    pairs.iter().map(|(name, _)| name.into()).collect()
}

fn run<'a>(harness: &mut Harness, ops: impl IntoIterator<Item = (&'a str, Op)>) -> Vec<Output> {
    let steps = steps(ops);
    let writes = steps.iter().any(|step| step.op.writes());
    let ticket = harness.submit(if writes {
        Request::Write { steps: steps.into(), idempotency_key: None }
    } else {
        Request::Read(steps.into())
    });
    outputs_of(harness.wait_for_answer(ticket))
}

/// Elects a leader of shard `d` that has nothing in memory.
fn start_cold(harness: &mut Harness) {
    harness.pass(50);
    harness.fail_over('d');
}

fn with_set(mut harness: Harness) -> Harness {
    run(&mut harness, (0..MEMBERS).map(|member| ("d", edit(WriteOp::Insert(member.into())))));
    start_cold(&mut harness);
    harness
}

/// Sets so many keys, or fields, whose names start like this, and returns the names.
fn set_long(harness: &mut Harness, stem: &str, count: usize) -> Vec<String> {
    let names: Vec<_> = (0..count).map(|number| format!("{stem}{number}")).collect();
    for name in &names {
        assert_eq!(harness.run(&format!("SET {name} {}", "x".repeat(LONG))), "ok");
    }
    start_cold(harness);
    names
}

fn each(names: &[String], op: Op) -> impl Iterator<Item = (&str, Op)> {
    names.iter().map(move |name| (&**name, op.clone()))
}

fn slice(kind: Kind, from: u32, count: u32) -> [(&'static str, Op); 2] {
    [ReadOp::SliceEnd { kind, from, count }, ReadOp::Slice { kind, from, count }]
        .map(|it| ("d", Op::ReadOp(it)))
}

#[test]
fn a_draw_or_a_slice_of_a_large_set_loads_a_few_members() {
    let mut harness = with_set(Harness::new());
    let sample = Op::ReadOp(ReadOp::Sample { kind: Kind::Set, count: 5, seed: 2 });
    assert_eq!(
        names(&run(&mut harness, [("d", edit(WriteOp::Draw { count: 1, seed: 1 }))])[0]).len(),
        1
    );
    assert_eq!(names(&run(&mut harness, [("d", sample)])[0]).len(), 5);
    assert_eq!(names(&run(&mut harness, slice(Kind::Set, 1 << 31, 10))[1]).len(), 10);
    assert!(harness.shard('d').loaded_bytes < 5000 && harness.report('d').cached_bytes < 40_000);
}

#[test]
fn a_block_of_pops_loads_a_few_dozen_members_for_each_or_else_the_set_once() {
    for (count, most) in [(100, 150_000), (1000, 420_000)] {
        let mut harness = with_set(Harness::new());
        let pops =
            run(&mut harness, (0..count).map(|seed| ("d", edit(WriteOp::Draw { count: 1, seed }))));
        assert_eq!(pops.iter().flat_map(names).collect::<BTreeSet<_>>().len() as u64, count);
        let loaded = harness.shard('d').loaded_bytes;
        assert!(loaded < most, "{count} pops loaded {loaded} bytes");
    }
}

#[test]
fn a_request_may_pass_over_only_so_many_members_that_it_has_removed() {
    let listings = [
        Op::Fields,
        Op::ReadOp(ReadOp::Members),
        Op::ReadOp(ReadOp::Sample { kind: Kind::Set, count: 1, seed: 1 }),
        Op::ReadOp(ReadOp::Slice { kind: Kind::Set, from: 0, count: 10 }),
        edit(WriteOp::Draw { count: 1, seed: 1 }),
    ];
    for listing in listings {
        let is_refused = [500, 600].map(|times| {
            let added = (0..2000).map(|member| edit(WriteOp::Insert(member.into())));
            let removed = (0..2000).map(|member| edit(WriteOp::Remove(member.into())));
            let ops = added.chain(removed).chain(vec![listing.clone(); times]);
            run(&mut Harness::new(), ops.map(|op| ("d", op))) == [TOO_LARGE]
        });
        assert_eq!(is_refused, [false, true], "{listing:?}");
    }
}

#[test]
fn a_request_may_pass_over_fewer_members_if_they_are_long() {
    let member = |number: u32| Blob::from(&*format!("{number:04000}"));
    let sample = |count| Op::ReadOp(ReadOp::Sample { kind: Kind::Set, count, seed: 1 });
    for removals in [0, 200] {
        let is_refused = [300, 400].map(|times| {
            let added = (0..200).map(|number| edit(WriteOp::Insert(member(number))));
            let removed = (0..removals).map(|number| edit(WriteOp::Remove(member(number))));
            let ops = added.chain(removed).chain(vec![sample(0); times]);
            run(&mut Harness::new(), ops.map(|op| ("d", op))) == [TOO_LARGE]
        });
        assert_eq!(is_refused, [false, true], "{removals}");
    }
}

#[test]
fn draws_from_a_large_set_are_about_even() {
    let mut harness = Harness::new();
    run(&mut harness, (0..1100).map(|member| ("d", edit(WriteOp::Insert(member.into())))));
    let mut counts = std::collections::BTreeMap::new();
    for seed in 0..11_000 {
        let sample = Op::ReadOp(ReadOp::Sample { kind: Kind::Set, count: 10, seed });
        for name in names(&run(&mut harness, [("d", sample)])[0]) {
            *counts.entry(name).or_insert(0) += 1;
        }
    }
    assert!(counts.len() == 1100 && counts.values().all(|count| (40..200).contains(count)));
}

fn sample(count: i64, seed: u64) -> (&'static str, Op) {
    ("d", Op::ReadOp(ReadOp::Sample { kind: Kind::Set, count, seed }))
}

/// Two fair draws of 100 from 20,000 share half a member, and more than 9 once in six billion times.
#[test]
fn draws_from_a_large_set_are_independent_also_within_a_block() {
    let mut harness = with_set(Harness::new());
    let mut outputs = run(&mut harness, (0..30).map(|seed| sample(100, seed)));
    for seed in 30..150 {
        outputs.extend(run(&mut harness, [sample([100, -100][seed as usize % 2], seed)]));
    }
    outputs.extend(run(&mut harness, [("d", edit(WriteOp::Draw { count: 100, seed: 150 }))]));
    let draws: Vec<BTreeSet<_>> =
        outputs.iter().map(|it| names(it).into_iter().collect()).collect();
    for (number, draw) in draws.iter().enumerate() {
        assert!(draws[..number].iter().all(|other| other.intersection(draw).count() <= 9));
    }
}

/// The test is Pearson's, with a limit of five standard deviations.
#[test]
fn every_member_of_a_large_set_is_equally_likely_also_after_a_scan_has_removed_most() {
    for emptied in [0, u32::MAX / 10 * 9] {
        let members =
            (0..).map(Blob::from).filter(|it| tallyport_model::step::place(it) >= emptied);
        let mut harness = Harness::new();
        run(&mut harness, members.take(2000).map(|member| ("d", edit(WriteOp::Insert(member)))));
        let mut counts = std::collections::BTreeMap::new();
        for block in 0..500 {
            let outputs = run(&mut harness, (0..100).map(|it| sample(4, block * 100 + it)));
            outputs
                .iter()
                .flat_map(names)
                .for_each(|name| *counts.entry(name).or_insert(0.0) += 1.0);
        }
        let statistic: f64 = counts.values().map(|it: &f64| (it - 100.0).powi(2) / 100.0).sum();
        assert!(counts.len() == 2000 && statistic < 2000.0 + 5.0 * 63.3, "{statistic}");
    }
}

#[test]
fn a_draw_of_very_many_members_loads_about_as_many() {
    let mut harness = Harness::new();
    for half in [0..100_000, 100_000..200_000] {
        run(&mut harness, half.map(|member| ("d", edit(WriteOp::Insert(member.into())))));
    }
    start_cold(&mut harness);
    let popped = run(&mut harness, [("d", edit(WriteOp::Draw { count: 10_000, seed: 1 }))]);
    assert_eq!(BTreeSet::from_iter(names(&popped[0])).len(), 10_000);
    assert!(harness.shard('d').loaded_bytes < 1_000_000);
}

/// An earlier release has told the clients of its intents which members they took.
#[test]
fn a_stored_pop_takes_the_members_that_it_always_did() {
    let mut harness = with_set(Harness::new());
    let popped = run(&mut harness, [("d", edit(WriteOp::Pop { count: 3, seed: 1 }))]);
    assert_eq!(names(&popped[0]), [5860, 18753, 9615].map(Blob::from));
}

#[test]
fn a_successor_pops_the_members_that_the_intent_returned() {
    let mut harness = with_set(Harness::new());
    let sample = Op::ReadOp(ReadOp::Sample { kind: Kind::Set, count: 9, seed: 1 });
    let anchor = ("a", Op::Add { field: None, amount: 1 });
    harness.delay(harness::Kind::Resolve);
    let outputs = run(
        &mut harness,
        [("d", sample), ("d", edit(WriteOp::Draw { count: 20, seed: 2 })), anchor],
    );
    assert_eq!(harness.report('d').open_intents, 1);
    harness.fail_over('d');
    harness.allow(harness::Kind::Resolve);
    let tests =
        names(&outputs[1]).into_iter().map(|name| ("d", Op::ReadOp(ReadOp::IsMember(name))));
    assert_eq!(run(&mut harness, tests), vec![Output::Integer(0); 20]);
    assert_eq!(
        run(&mut harness, [("d", Op::ReadOp(ReadOp::Cardinality))]),
        [Output::Integer(MEMBERS - 20)]
    );
}

#[test]
fn a_hash_of_a_few_long_values_is_scanned_and_drawn_from_a_few_at_a_time() {
    let mut harness = Harness::new();
    set_long(&mut harness, "d.", 60);
    assert_eq!(names(&run(&mut harness, slice(Kind::Hash, 0, 10))[1]).len(), 3);
    assert!(harness.shard('d').loaded_bytes < 12 * LONG);
    assert_eq!(harness.run("DRAW d 1"), "1-fields");
    assert!(harness.shard('d').loaded_bytes < 30 * LONG);
}

#[test]
fn a_hash_of_a_few_long_values_goes_without_being_loaded() {
    for line in ["DEL d", "SET d 1", "DEL d, SET d.1 1, ALL d", "EXPIRE d 1"] {
        let mut harness = Harness::new();
        set_long(&mut harness, "d.", 10);
        assert_eq!(harness.run(line), "ok");
        harness.pass(500);
        assert!(harness.shard('d').loaded_bytes < 1000);
        assert!(harness.shard('d').rows.values().all(|value| value.len() < LONG));
    }
}

#[test]
fn many_middling_hashes_go_together_without_being_loaded() {
    let mut harness = Harness::new();
    let hashes: Vec<_> = (0..80).map(|number| format!("d{number}")).collect();
    hashes.iter().for_each(|hash| crate::cache::fill(&mut harness, hash, 0..1000));
    start_cold(&mut harness);
    assert_eq!(run(&mut harness, each(&hashes, Op::Delete { field: None })).len(), 80);
    assert!(harness.shard('d').loaded_bytes + harness.shard('d').log.concat().len() < 20_000);
    assert_eq!(harness.run("ALL d7"), "0-fields");
}

#[test]
fn long_strings_are_not_loaded_to_be_found_measured_timed_or_deleted() {
    let mut harness = Harness::new();
    let keys = set_long(&mut harness, "d", 10);
    for op in [Op::Exists { field: None }, Op::ReadOp(ReadOp::Kind), Op::ReadOp(ReadOp::Weight)] {
        assert_eq!(run(&mut harness, each(&keys, op)).len(), 10);
    }
    assert_eq!(
        run(&mut harness, each(&keys, Op::ReadOp(ReadOp::Length))),
        vec![Output::Integer(LONG as i64); 10]
    );
    assert_eq!(harness.run("EXPIRE d0, DEL d1, SET d2 1"), "ok");
    assert!(harness.shard('d').loaded_bytes + harness.shard('d').log.concat().len() < 2000);
    assert_eq!(harness.run("GET d0, GET d1, GET d2"), format!("{} nil 1", "x".repeat(LONG)));
    assert_eq!(harness.run("DEL d0"), "ok");
}

#[test]
fn a_snapshot_from_before_an_unloaded_string_was_replaced_starts_again() {
    let mut harness = Harness::new();
    assert_eq!(harness.run(&format!("SET d0 {}", "x".repeat(5000))), "ok");
    start_cold(&mut harness);
    harness.delay(harness::Kind::Read);
    let read = harness.send("GET a, GET d0");
    let first_pass = harness.intercept(harness::Kind::Read);
    assert_eq!(harness.run("SET a 5"), "ok");
    harness.delay(harness::Kind::Read);
    harness.deliver(&first_pass);
    let second_pass = harness.intercept(harness::Kind::Read);
    harness.pass(50);
    harness.shard('d').evict();
    assert_eq!(harness.run("SET d0 1, SET a 0"), "ok");
    harness.deliver(&second_pass);
    assert_eq!(harness.wait(read), "0 1");
}

#[test]
fn a_reply_that_is_too_large_is_refused_before_it_is_loaded() {
    let mut harness = Harness::tuned(|tuning| tuning.coordinator.max_reply_bytes = 5 * LONG);
    let keys = set_long(&mut harness, "d", 30);
    assert_eq!(run(&mut harness, each(&keys[..10], Op::GetIfString)), vec![TOO_LARGE; 10]);
    let write = [("d", Op::Add { field: None, amount: 1 })];
    assert_eq!(run(&mut harness, each(&keys, Op::GetIfString).chain(write)), [TOO_LARGE]);
    assert_eq!(harness.run("PIN"), "pinned");
    let pinned = format!("PINNED GET {}", keys[..6].join(", GET "));
    assert_eq!(harness.run(&pinned), ["failed(toolarge)"; 6].join(" "));
    assert!(harness.shard('d').loaded_bytes < 5000);
    assert_eq!(harness.run("PINNED GET d1").len(), LONG);
    harness.run("UNPIN");
}

#[test]
fn a_set_that_would_not_fit_in_memory_is_not_loaded_to_be_listed() {
    let mut harness = with_set(Harness::tuned(|tuning| tuning.shard.max_request_memory = 1 << 20));
    assert_eq!(run(&mut harness, [("d", Op::ReadOp(ReadOp::Members))]), [TOO_LARGE]);
    assert!(harness.shard('d').loaded_bytes < 100);
}

#[test]
fn a_large_set_is_listed_a_page_at_a_time() {
    let mut harness = with_set(Harness::new());
    harness.run("TTL d");
    harness.shard('d').stalls.loads = true;
    let read = harness.submit(Request::Read(steps([("d", Op::ReadOp(ReadOp::Members))]).into()));
    assert!(matches!(&harness.shard('d').loads[..], [(_, rows)] if rows.len() == 4096));
    harness.shard('d').stalls.loads = false;
    assert_eq!(harness.wait(read), "20000-fields");
    run(&mut harness, [("d", edit(WriteOp::Remove(7.into())))]);
    assert_eq!(names(&run(&mut harness, [("d", Op::ReadOp(ReadOp::Members))])[0]).len(), 19_999);
}

#[test]
fn fields_that_prove_too_large_together_stop_being_loaded() {
    let mut harness = Harness::tuned(|tuning| tuning.shard.max_request_memory = 4 << 20);
    let fields = set_long(&mut harness, "d.", 60);
    assert_eq!(harness.run(&format!("DEL {}", fields.join(", DEL "))), "aborted: TooLarge");
    assert!(harness.shard('d').loaded_bytes < 20 * LONG);
    crate::cache::fill(&mut harness, "d", 100..1100);
}

#[test]
fn a_block_of_edits_copies_each_string_once_and_makes_only_so_many() {
    let mut harness = Harness::new();
    let offset = 8 * MAX_VALUE_BYTES as u32 - 1;
    let bits = (0..1000).map(|n| ("d", edit(WriteOp::SetBit { offset: offset - n, bit: true })));
    assert_eq!(run(&mut harness, bits), vec![Output::Integer(0); 1000]);

    let keys: Vec<_> = (0..1000).map(|number| format!("d{number}")).collect();
    for count in [40, 1000] {
        let grow = edit(WriteOp::SetBit { offset, bit: true });
        assert_eq!(run(&mut harness, each(&keys[..count], grow)), [TOO_LARGE]);
    }
}

#[test]
fn requests_that_load_much_take_turns() {
    let mut harness = Harness::new();
    let keys = set_long(&mut harness, "d", 40);
    run(&mut harness, each(&keys, Op::ReadOp(ReadOp::Kind)));
    harness.shard('d').leader.set_memory(0);
    harness.shard('d').stalls.loads = true;
    let guards: Vec<_> = keys.iter().map(|key| harness.send(&format!("IF {key} EQ y"))).collect();
    assert_eq!(harness.shard('d').loads.len(), (4 << 20) / LONG);
    harness.shard('d').stalls.loads = false;
    guards.into_iter().for_each(|guard| assert_eq!(harness.wait(guard), "aborted: Guard"));
}

#[test]
fn a_hash_that_is_written_all_the_time_does_not_outgrow_the_cache() {
    let mut harness = Harness::new();
    harness.shard('d').leader.set_memory(1 << 20);
    for field in 0..100 {
        // The engine is always one write behind, and each write deletes a field as well.
        harness.shard('d').stalls.engine = true;
        let line =
            format!("SET d.{field} {}, SET d.x{field} 1, DEL d.x{}", "x".repeat(LONG), field - 1);
        assert_eq!(harness.run(&line), "ok");
        harness.pass(25);
        harness.shard('d').stalls.engine = false;
        harness.shard('d').turn(&mut Vec::new());
    }
    assert!(harness.report('d').cached_bytes < 10 * LONG);
    assert_eq!(harness.run("GET d.x1, GET d.x98, GET d.x99"), "nil nil 1");
}

#[test]
fn edits_that_are_too_large_only_together_are_aborted_before_any_is_logged() {
    let mut harness = Harness::tuned(|tuning| tuning.coordinator.max_edited_bytes = 2 << 20);
    let keys = ["b1", "c1", "d1", "e1"].map(String::from);
    let grow = edit(WriteOp::SetBit { offset: 8 * MAX_VALUE_BYTES as u32 - 1, bit: true });
    assert_eq!(run(&mut harness, each(&keys, grow.clone())), [TOO_LARGE]);
    assert!("bcde".chars().all(|shard| harness.shard(shard).log.concat().len() < 2000));
    assert_eq!(run(&mut harness, each(&keys[..3], grow)).len(), 3);
}

#[test]
fn strings_that_are_only_given_an_expiry_do_not_count_as_changed() {
    let mut harness = Harness::new();
    harness.shard('d').leader.set_memory(usize::MAX);
    let keys: Vec<_> = (0..90).map(|number| format!("d{number}")).collect();
    run(&mut harness, each(&keys[..45], Op::Set { field: None, value: Blob::new(&[7; LONG]) }));
    run(&mut harness, each(&keys[45..], Op::Set { field: None, value: Blob::new(&[7; LONG]) }));
    assert_eq!(harness.run(&format!("EXPIRE {}", keys.join(", EXPIRE "))), "ok");
    run(&mut harness, each(&keys, Op::Delete { field: None }));
    start_cold(&mut harness);
}

#[test]
fn a_draw_of_too_many_members_is_refused_before_any_is_loaded() {
    let mut harness = Harness::new();
    run(&mut harness, (0..101_000).map(|member| ("d", edit(WriteOp::Insert(member.into())))));
    start_cold(&mut harness);
    assert_eq!(
        run(&mut harness, [("d", edit(WriteOp::Draw { count: u64::MAX, seed: 1 }))]),
        [TOO_LARGE]
    );
    assert!(harness.shard('d').loaded_bytes < 100);
}

#[test]
fn a_request_with_too_many_steps_for_one_turn_is_refused() {
    let mut harness = Harness::new();
    let members = (0..125_001).map(|member| ("d", edit(WriteOp::Insert(member.into()))));
    assert_eq!(run(&mut harness, members), [TOO_LARGE]);
}

#[test]
fn a_crowd_of_appends_to_long_strings_leaves_room_for_a_small_write() {
    let mut harness = Harness::new();
    let keys = set_long(&mut harness, "d", 30);
    harness.shard('d').leader.set_memory(usize::MAX);
    run(&mut harness, each(&keys, Op::GetIfString));
    assert_eq!(harness.run("GET d"), "nil");
    harness.delay(harness::Kind::Decide);
    let append = edit(WriteOp::Splice { offset: None, text: "x".into() });
    let submit =
        |step| harness.submit(Request::Write { steps: [step].into(), idempotency_key: None });
    let appends: Vec<_> = steps(each(&keys, append)).into_iter().map(submit).collect();
    let small = harness.send("SET d 1");
    harness.allow(harness::Kind::Decide);
    assert_eq!(harness.answer(small), "ok");
    appends.into_iter().for_each(|append| assert_eq!(harness.wait(append), "ok"));
}

#[test]
fn huge_reads_that_wait_for_each_other_leave_pauses_between_them() {
    let mut harness = Harness::new();
    let keys = set_long(&mut harness, "d", 50);
    run(&mut harness, each(&keys, Op::ReadOp(ReadOp::Kind)));
    harness.shard('d').stalls.loads = true;
    let [first, second] =
        [(); 2].map(|()| harness.submit(Request::Read(steps(each(&keys, Op::GetIfString)).into())));
    harness.pass(50);
    harness.shard('d').stalls.loads = false;
    harness.wait_for_answer(first);
    harness.pass(100);
    assert_eq!(harness.answer(second), harness::WAITING);
    assert_eq!(outputs_of(harness.wait_for_answer(second)).len(), 50);
}

#[test]
fn a_slice_stops_short_of_fields_that_were_made_to_share_a_place() {
    // The start of xxh3's own secret cancels it, so that the next eight bytes count for nothing.
    let name = |number: usize| {
        let number = format!("{number:08}................");
        Blob::new(&[b"\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe", number.as_bytes()].concat())
    };
    let place = tallyport_model::step::place(&name(0));
    for (fields, length) in [(60, LONG), (MEMBERS as usize, 100)] {
        let mut harness = Harness::new();
        let set = |number| {
            assert_eq!(tallyport_model::step::place(&name(number)), place);
            ("d", Op::Set { field: Some(name(number)), value: Blob::new(&vec![7; length]) })
        };
        for quarter in 0..4 {
            run(&mut harness, (quarter * fields / 4..(quarter + 1) * fields / 4).map(set));
        }
        start_cold(&mut harness);
        let before = run(&mut harness, slice(Kind::Hash, 0, 10));
        assert!(before[0] == Output::Integer(place.into()) && names(&before[1]).is_empty());
        assert_eq!(run(&mut harness, slice(Kind::Hash, place, 10)), [TOO_LARGE; 2]);
        assert!(harness.shard('d').loaded_bytes < fields * length / 2);
        assert_eq!(run(&mut harness, slice(Kind::Hash, place + 1, 10))[0], Output::Integer(0));
    }
}
