//! No run of a request's steps outlasts the limits on its work, not even a trial on cold data.

use std::cell::Cell;

use tallyport_model::{
    Blob, Timestamp,
    collections::{
        OrderedKind, SortedSet,
        sorted_set::{Only, Score, SortedSetStep},
    },
    cpu_cost::CpuCost,
    step::{Expansion, Op, Output, Reason, Script, ScriptEnd, ScriptOp, WriteOp, Writes},
};

use crate::{
    harness::Harness,
    ordered_kinds::{run, steps},
};

const TOO_LARGE: Output = Output::Failed(Reason::TooLarge);

#[test]
fn a_request_draws_about_a_million_members_of_sorted_sets_and_no_more() {
    let mut harness = Harness::new();
    let members = (0..1000).map(|it: i64| (Score::ZERO, it.into())).collect();
    let add = SortedSetStep::Add { members, only: Only::default(), counts_changes: false };
    run(&mut harness, steps("b1", [SortedSet::op(&add)]));
    harness.fail_over('b');
    let draw = |count| SortedSet::op(&SortedSetStep::Sample { count, seed: 1 });
    for _cold_and_then_cached in 0..2 {
        let outputs = run(&mut harness, steps("b1", [-600_000, -600_000, -5].map(draw)));
        let refused: Vec<_> = outputs.iter().map(|output| *output == TOO_LARGE).collect();
        assert_eq!(refused, [false, true, false]);
    }
}

#[test]
fn the_trial_that_finds_rows_stops_copying_at_the_largest_reply() {
    let mut harness = Harness::new();
    let set = |name: &str| Op::Set { field: Some(name.into()), value: Blob::new(&[7; 1 << 20]) };
    run(&mut harness, steps("b1", ["f", "g"].map(set)));
    harness.fail_over('b');
    let gets = vec![Op::Get { field: Some("f".into()) }; 2000];
    let on_rows = SortedSet::op(&SortedSetStep::OperandSize);
    CpuCost::Step.take();
    let outputs = run(&mut harness, steps("b1", gets.into_iter().chain([on_rows])));
    assert!(outputs.contains(&TOO_LARGE));
    assert!(CpuCost::Step.take() < 500);
}

#[test]
fn only_sums_of_very_long_floats_are_limited() {
    let mut harness = Harness::new();
    let add = |amount: &str| {
        let edit = Box::new(WriteOp::AddLongDouble { amount: amount.into() });
        Op::WriteOp { field: None, edit }
    };
    let sums = run(&mut harness, steps("b1", vec![add("0.5"); 10_000]));
    assert_eq!(sums.last(), Some(&Output::String("5000".into())));
    assert_eq!(run(&mut harness, steps("b2", vec![add("1e4900"); 100])).len(), 100);
    assert!(run(&mut harness, steps("b3", vec![add("1e4900"); 1000])) == [TOO_LARGE]);
}

#[test]
fn a_script_lifts_no_limit_from_the_steps_before_it() {
    let mut harness = Harness::tuned(|tuning| {
        tuning.shard.evaluator = Some(|_, _, _, _| Expansion {
            steps: Vec::new(),
            end: ScriptEnd::Reply(":1\r\n".into()),
        });
    });
    let set = |name: i64| Op::Set { field: Some(name.into()), value: name.into() };
    run(&mut harness, steps("b1", (0..1000).map(set)));
    let ops = vec![Op::Fields; 20_000].into_iter().chain([script()]);
    CpuCost::Step.take();
    assert_eq!(run(&mut harness, steps("b1", ops)), [TOO_LARGE]);
    assert!(CpuCost::Step.take() < 100);
}

fn script() -> Op {
    ScriptOp::Run(Script {
        source: "return 1".into(),
        keys: Vec::new(),
        arguments: Vec::new(),
        wall: Timestamp(0),
        agreed: None,
        seed: 0,
        writes: Writes::Allowed,
        is_in_block: true,
        user: None,
    })
    .into()
}

#[test]
fn a_script_that_the_turn_has_no_time_to_begin_waits_at_its_leader() {
    thread_local!(static TRIES: Cell<u32> = const { Cell::new(0) });
    let mut harness = Harness::tuned(|tuning| {
        tuning.shard.evaluator = Some(|_, _, _, _| Expansion {
            steps: Vec::new(),
            end: match TRIES.replace(TRIES.get() + 1) {
                ..3 => ScriptEnd::TooSlow,
                _ => ScriptEnd::Reply(":1\r\n".into()),
            },
        });
    });
    assert_eq!(run(&mut harness, steps("b1", [script()])), [Output::Reply(":1\r\n".into())]);
}
