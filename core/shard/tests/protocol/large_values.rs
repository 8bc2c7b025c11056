//! What a request loads, holds and logs is in proportion to its answer, however large its keys are.

use std::collections::BTreeSet;

use tallyport_model::{
    Blob,
    request::{Answer, Outcome, Request},
    step::{Edit, Kind, Look, MAX_VALUE_BYTES, Op, Output, Reason, Step},
};

use crate::{
    rig::{self, Rig},
    script,
};

const MEMBERS: i64 = 20_000;
const LONG: usize = 400_000;
const TOO_LARGE: Output = Output::Failed(Reason::TooLarge);

pub fn edit(edit: Edit) -> Op {
    Op::Edit { field: None, edit: Box::new(edit) }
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
            outputs
        }
        Answer::Final(Outcome::Aborted(fault)) => vec![Output::Failed(fault.reason)],
        other => panic!("got {other:?}"),
    }
}

pub fn names(output: &Output) -> Vec<Blob> {
    let Output::Fields(pairs) = output else { panic!("got {output:?}") };
    pairs.iter().map(|(name, _)| name.into()).collect()
}

fn run<'a>(rig: &mut Rig, ops: impl IntoIterator<Item = (&'a str, Op)>) -> Vec<Output> {
    let steps = steps(ops);
    let writes = steps.iter().any(|step| step.op.writes());
    let ticket = rig.submit(if writes {
        Request::Write { steps, label: None }
    } else {
        Request::Read(steps)
    });
    outputs_of(rig.wait_for_answer(ticket))
}

/// Elects a leader of shard `d` that has nothing in memory.
fn start_cold(rig: &mut Rig) {
    rig.pass(50);
    rig.fail_over('d');
}

fn with_set(mut rig: Rig) -> Rig {
    run(&mut rig, (0..MEMBERS).map(|member| ("d", edit(Edit::Insert(member.into())))));
    start_cold(&mut rig);
    rig
}

/// Sets so many keys, or fields, whose names start like this, and returns the names.
fn set_long(rig: &mut Rig, stem: &str, count: usize) -> Vec<String> {
    let names: Vec<_> = (0..count).map(|number| format!("{stem}{number}")).collect();
    for name in &names {
        assert_eq!(rig.run(&format!("SET {name} {}", "x".repeat(LONG))), "ok");
    }
    start_cold(rig);
    names
}

fn each(names: &[String], op: Op) -> impl Iterator<Item = (&str, Op)> {
    names.iter().map(move |name| (&**name, op.clone()))
}

fn slice(kind: Kind, from: u32, count: u32) -> [(&'static str, Op); 2] {
    [Look::SliceEnd { kind, from, count }, Look::Slice { kind, from, count }]
        .map(|it| ("d", Op::Look(it)))
}

#[test]
fn a_draw_or_a_slice_of_a_large_set_loads_a_few_members() {
    let mut rig = with_set(Rig::new());
    let sample = Op::Look(Look::Sample { kind: Kind::Set, count: 5, seed: 2 });
    assert_eq!(names(&run(&mut rig, [("d", edit(Edit::Pop { count: 1, seed: 1 }))])[0]).len(), 1);
    assert_eq!(names(&run(&mut rig, [("d", sample)])[0]).len(), 5);
    assert_eq!(names(&run(&mut rig, slice(Kind::Set, 1 << 31, 10))[1]).len(), 10);
    assert!(rig.shard('d').loaded_bytes < 5000 && rig.report('d').cached_bytes < 30_000);
}

#[test]
fn a_block_of_a_thousand_pops_loads_about_a_thousand_members() {
    let mut rig = with_set(Rig::new());
    let pops = run(&mut rig, (0..1000).map(|seed| ("d", edit(Edit::Pop { count: 1, seed }))));
    assert_eq!(pops.iter().flat_map(names).collect::<BTreeSet<_>>().len(), 1000);
    assert!(rig.shard('d').loaded_bytes < 30_000);
}

#[test]
fn draws_from_a_large_set_are_about_even() {
    let mut rig = Rig::new();
    run(&mut rig, (0..1100).map(|member| ("d", edit(Edit::Insert(member.into())))));
    let mut counts = std::collections::BTreeMap::new();
    for seed in 0..11_000 {
        let sample = Op::Look(Look::Sample { kind: Kind::Set, count: 10, seed });
        for name in names(&run(&mut rig, [("d", sample)])[0]) {
            *counts.entry(name).or_insert(0) += 1;
        }
    }
    assert!(counts.len() == 1100 && counts.values().all(|count| (40..200).contains(count)));
}

#[test]
fn a_successor_pops_the_members_that_the_intent_returned() {
    let mut rig = with_set(Rig::new());
    let sample = Op::Look(Look::Sample { kind: Kind::Set, count: 9, seed: 1 });
    let anchor = ("a", Op::Add { field: None, amount: 1 });
    rig.delay(rig::Kind::Resolve);
    let outputs =
        run(&mut rig, [("d", sample), ("d", edit(Edit::Pop { count: 20, seed: 2 })), anchor]);
    assert_eq!(rig.report('d').open_intents, 1);
    rig.fail_over('d');
    rig.allow(rig::Kind::Resolve);
    let tests = names(&outputs[1]).into_iter().map(|name| ("d", Op::Look(Look::IsMember(name))));
    assert_eq!(run(&mut rig, tests), vec![Output::Integer(0); 20]);
    assert_eq!(
        run(&mut rig, [("d", Op::Look(Look::Cardinality))]),
        [Output::Integer(MEMBERS - 20)]
    );
}

#[test]
fn a_hash_of_a_few_long_values_is_scanned_and_drawn_from_a_few_at_a_time() {
    let mut rig = Rig::new();
    set_long(&mut rig, "d.", 60);
    assert_eq!(rig.run("DRAW d 1"), "1-fields");
    assert_eq!(names(&run(&mut rig, slice(Kind::Hash, 0, 10))[1]).len(), 3);
    assert!(rig.shard('d').loaded_bytes < 12 * LONG);
}

#[test]
fn a_hash_of_a_few_long_values_goes_without_being_loaded() {
    for line in ["DEL d", "SET d 1", "DEL d, SET d.1 1, ALL d", "EXPIRE d 1"] {
        let mut rig = Rig::new();
        set_long(&mut rig, "d.", 10);
        assert_eq!(rig.run(line), "ok");
        rig.pass(500);
        assert!(rig.shard('d').loaded_bytes < 1000);
        assert!(rig.shard('d').rows.values().all(|value| value.len() < LONG));
    }
}

#[test]
fn many_middling_hashes_go_together_without_being_loaded() {
    let mut rig = Rig::new();
    let hashes: Vec<_> = (0..80).map(|number| format!("d{number}")).collect();
    hashes.iter().for_each(|hash| crate::cache::fill(&mut rig, hash, 0..1000));
    start_cold(&mut rig);
    assert_eq!(run(&mut rig, each(&hashes, Op::Delete { field: None })).len(), 80);
    assert!(rig.shard('d').loaded_bytes + rig.shard('d').log.concat().len() < 20_000);
    assert_eq!(rig.run("ALL d7"), "0-fields");
}

#[test]
fn long_strings_are_not_loaded_to_be_found_measured_timed_or_deleted() {
    let mut rig = Rig::new();
    let keys = set_long(&mut rig, "d", 10);
    for op in [Op::Exists { field: None }, Op::Look(Look::Kind), Op::Look(Look::Weight)] {
        assert_eq!(run(&mut rig, each(&keys, op)).len(), 10);
    }
    assert_eq!(
        run(&mut rig, each(&keys, Op::Look(Look::Length))),
        vec![Output::Integer(LONG as i64); 10]
    );
    assert_eq!(rig.run("EXPIRE d0, DEL d1, SET d2 1"), "ok");
    assert!(rig.shard('d').loaded_bytes + rig.shard('d').log.concat().len() < 2000);
    assert_eq!(rig.run("GET d0, GET d1, GET d2"), format!("{} nil 1", "x".repeat(LONG)));
    assert_eq!(rig.run("DEL d0"), "ok");
}

#[test]
fn a_snapshot_from_before_an_unloaded_string_was_replaced_starts_again() {
    let mut rig = Rig::new();
    assert_eq!(rig.run(&format!("SET d0 {}", "x".repeat(5000))), "ok");
    start_cold(&mut rig);
    rig.delay(rig::Kind::Read);
    let read = rig.send("GET a, GET d0");
    let first_pass = rig.intercept(rig::Kind::Read);
    assert_eq!(rig.run("SET a 5"), "ok");
    rig.delay(rig::Kind::Read);
    rig.deliver(&first_pass);
    let second_pass = rig.intercept(rig::Kind::Read);
    rig.pass(50);
    rig.shard('d').evict();
    assert_eq!(rig.run("SET d0 1, SET a 0"), "ok");
    rig.deliver(&second_pass);
    assert_eq!(rig.wait(read), "0 1");
}

#[test]
fn a_reply_that_is_too_large_is_refused_before_it_is_loaded() {
    let mut rig = Rig::tuned(|tuning| tuning.coordinator.max_reply_bytes = 5 * LONG);
    let keys = set_long(&mut rig, "d", 30);
    assert_eq!(run(&mut rig, each(&keys[..10], Op::GetIfText)), vec![TOO_LARGE; 10]);
    let write = [("d", Op::Add { field: None, amount: 1 })];
    assert_eq!(run(&mut rig, each(&keys, Op::GetIfText).chain(write)), [TOO_LARGE]);
    assert_eq!(rig.run("PIN"), "pinned");
    let pinned = format!("PINNED GET {}", keys[..6].join(", GET "));
    assert_eq!(rig.run(&pinned), ["failed(toolarge)"; 6].join(" "));
    assert!(rig.shard('d').loaded_bytes < 5000);
    assert_eq!(rig.run("PINNED GET d1").len(), LONG);
    rig.run("UNPIN");
}

#[test]
fn a_set_that_would_not_fit_in_memory_is_not_loaded_to_be_listed() {
    let mut rig = with_set(Rig::tuned(|tuning| tuning.shard.max_request_memory = 1 << 20));
    assert_eq!(run(&mut rig, [("d", Op::Look(Look::Members))]), [TOO_LARGE]);
    assert!(rig.shard('d').loaded_bytes < 100);
}

#[test]
fn a_large_set_is_listed_a_page_at_a_time() {
    let mut rig = with_set(Rig::new());
    rig.run("TTL d");
    rig.shard('d').stalls.loads = true;
    let read = rig.submit(Request::Read(steps([("d", Op::Look(Look::Members))])));
    assert!(matches!(&rig.shard('d').loads[..], [(_, rows)] if rows.len() == 4096));
    rig.shard('d').stalls.loads = false;
    assert_eq!(rig.wait(read), "20000-fields");
    run(&mut rig, [("d", edit(Edit::Remove(7.into())))]);
    assert_eq!(names(&run(&mut rig, [("d", Op::Look(Look::Members))])[0]).len(), 19_999);
}

#[test]
fn fields_that_prove_too_large_together_stop_being_loaded() {
    let mut rig = Rig::tuned(|tuning| tuning.shard.max_request_memory = 4 << 20);
    let fields = set_long(&mut rig, "d.", 60);
    assert_eq!(rig.run(&format!("DEL {}", fields.join(", DEL "))), "aborted: TooLarge");
    assert!(rig.shard('d').loaded_bytes < 20 * LONG);
    crate::cache::fill(&mut rig, "d", 100..1100);
}

#[test]
fn a_block_of_edits_copies_each_string_once_and_makes_only_so_many() {
    let mut rig = Rig::new();
    let offset = 8 * MAX_VALUE_BYTES as u32 - 1;
    let bits = (0..1000).map(|n| ("d", edit(Edit::SetBit { offset: offset - n, bit: true })));
    assert_eq!(run(&mut rig, bits), vec![Output::Integer(0); 1000]);

    let keys: Vec<_> = (0..1000).map(|number| format!("d{number}")).collect();
    for count in [40, 1000] {
        let grow = edit(Edit::SetBit { offset, bit: true });
        assert_eq!(run(&mut rig, each(&keys[..count], grow)), [TOO_LARGE]);
    }
}

#[test]
fn requests_that_load_much_take_turns() {
    let mut rig = Rig::new();
    let keys = set_long(&mut rig, "d", 40);
    run(&mut rig, each(&keys, Op::Look(Look::Kind)));
    rig.shard('d').leader.set_memory(0);
    rig.shard('d').stalls.loads = true;
    let guards: Vec<_> = keys.iter().map(|key| rig.send(&format!("IF {key} EQ y"))).collect();
    assert_eq!(rig.shard('d').loads.len(), (4 << 20) / LONG);
    rig.shard('d').stalls.loads = false;
    guards.into_iter().for_each(|guard| assert_eq!(rig.wait(guard), "aborted: Guard"));
}

#[test]
fn a_hash_that_is_written_all_the_time_does_not_outgrow_the_cache() {
    let mut rig = Rig::new();
    rig.shard('d').leader.set_memory(1 << 20);
    for field in 0..100 {
        // The engine is always one write behind, and each write deletes a field as well.
        rig.shard('d').stalls.engine = true;
        let line =
            format!("SET d.{field} {}, SET d.x{field} 1, DEL d.x{}", "x".repeat(LONG), field - 1);
        assert_eq!(rig.run(&line), "ok");
        rig.pass(25);
        rig.shard('d').stalls.engine = false;
        rig.shard('d').turn(&mut Vec::new());
    }
    assert!(rig.report('d').cached_bytes < 10 * LONG);
    assert_eq!(rig.run("GET d.x1, GET d.x98, GET d.x99"), "nil nil 1");
}

#[test]
fn edits_that_are_too_large_only_together_are_aborted_before_any_is_logged() {
    let mut rig = Rig::tuned(|tuning| tuning.coordinator.max_edited_bytes = 2 << 20);
    let keys = ["b1", "c1", "d1", "e1"].map(String::from);
    let grow = edit(Edit::SetBit { offset: 8 * MAX_VALUE_BYTES as u32 - 1, bit: true });
    assert_eq!(run(&mut rig, each(&keys, grow.clone())), [TOO_LARGE]);
    assert!("bcde".chars().all(|shard| rig.shard(shard).log.concat().len() < 2000));
    assert_eq!(run(&mut rig, each(&keys[..3], grow)).len(), 3);
}

#[test]
fn strings_that_are_only_given_an_expiry_do_not_count_as_changed() {
    let mut rig = Rig::new();
    rig.shard('d').leader.set_memory(usize::MAX);
    let keys: Vec<_> = (0..90).map(|number| format!("d{number}")).collect();
    run(&mut rig, each(&keys[..45], Op::Set { field: None, value: Blob::new(&[7; LONG]) }));
    run(&mut rig, each(&keys[45..], Op::Set { field: None, value: Blob::new(&[7; LONG]) }));
    assert_eq!(rig.run(&format!("EXPIRE {}", keys.join(", EXPIRE "))), "ok");
    run(&mut rig, each(&keys, Op::Delete { field: None }));
    start_cold(&mut rig);
}

#[test]
fn a_draw_of_too_many_members_is_refused_before_any_is_loaded() {
    let mut rig = Rig::new();
    run(&mut rig, (0..101_000).map(|member| ("d", edit(Edit::Insert(member.into())))));
    start_cold(&mut rig);
    assert_eq!(run(&mut rig, [("d", edit(Edit::Pop { count: u64::MAX, seed: 1 }))]), [TOO_LARGE]);
    assert!(rig.shard('d').loaded_bytes < 100);
}

#[test]
fn a_request_with_too_many_steps_for_one_turn_is_refused() {
    let mut rig = Rig::new();
    let members = (0..125_001).map(|member| ("d", edit(Edit::Insert(member.into()))));
    assert_eq!(run(&mut rig, members), [TOO_LARGE]);
}

#[test]
fn a_crowd_of_appends_to_long_strings_leaves_room_for_a_small_write() {
    let mut rig = Rig::new();
    let keys = set_long(&mut rig, "d", 30);
    rig.shard('d').leader.set_memory(usize::MAX);
    run(&mut rig, each(&keys, Op::GetIfText));
    assert_eq!(rig.run("GET d"), "nil");
    rig.delay(rig::Kind::Decide);
    let append = edit(Edit::Splice { offset: None, text: "x".into() });
    let submit = |step| rig.submit(Request::Write { steps: vec![step], label: None });
    let appends: Vec<_> = steps(each(&keys, append)).into_iter().map(submit).collect();
    let small = rig.send("SET d 1");
    rig.allow(rig::Kind::Decide);
    assert_eq!(rig.answer(small), "ok");
    appends.into_iter().for_each(|append| assert_eq!(rig.wait(append), "ok"));
}

#[test]
fn huge_reads_that_wait_for_each_other_leave_pauses_between_them() {
    let mut rig = Rig::new();
    let keys = set_long(&mut rig, "d", 50);
    run(&mut rig, each(&keys, Op::Look(Look::Kind)));
    rig.shard('d').stalls.loads = true;
    let [first, second] =
        [(); 2].map(|()| rig.submit(Request::Read(steps(each(&keys, Op::GetIfText)))));
    rig.pass(50);
    rig.shard('d').stalls.loads = false;
    rig.wait_for_answer(first);
    rig.pass(100);
    assert_eq!(rig.answer(second), rig::WAITING);
    assert_eq!(outputs_of(rig.wait_for_answer(second)).len(), 50);
}
