//! No run of a request's steps outlasts the limits on its work, not even a trial on cold data.

use std::{cell::Cell, time::Duration};

use tallyport_model::{
    Blob, ScriptPace, Timestamp,
    collections::{
        OrderedKind, SortedSet,
        sorted_set::{Only, Score, SortedSetStep},
    },
    cpu_cost::CpuCost,
    request::{Answer, Outcome},
    step::{
        Evaluator, Expansion, Op, Output, Reason, Script, ScriptEnd, ScriptOp, Step, TryStep,
        WriteOp, Writes,
    },
};

use crate::{
    harness::Harness,
    ordered_kinds::{run, send, steps},
    script::key,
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

/// It lists a hash, and then needs 300 units for each field, or all that there is.
fn go_through<const IS_ENDLESS: bool>(
    _: &Script,
    position: u32,
    work: &mut u64,
    try_step: &mut TryStep,
) -> Expansion {
    let step = Step { key: key("b1"), op: Op::Fields, position, answered: false };
    let needed = match try_step(&step) {
        Some(_) if IS_ENDLESS => u64::MAX,
        Some(Output::Fields(fields)) => 300 * fields.len() as u64,
        _ => return Expansion { steps: vec![step], end: ScriptEnd::Waiting },
    };
    let end = match std::mem::replace(work, work.saturating_sub(needed)) >= needed {
        true => ScriptEnd::Reply(":1\r\n".into()),
        false => ScriptEnd::OutOfWork("ERR too much".into()),
    };
    Expansion { steps: vec![step], end }
}

fn with_backlog(evaluator: Evaluator) -> (Harness, ScriptPace) {
    let pace = ScriptPace::default();
    let mut harness = Harness::tuned(|tuning| {
        (tuning.shard.evaluator, tuning.shard.long_scripts) = (Some(evaluator), pace.clone());
    });
    let set = |name: i64| Op::Set { field: Some(name.into()), value: name.into() };
    run(&mut harness, steps("b1", (0..6000).map(set)));
    (harness, pace)
}

#[test]
fn a_script_has_work_for_each_item_of_a_long_reply() {
    let (mut harness, _) = with_backlog(go_through::<false>);
    assert_eq!(run(&mut harness, steps("b1", [script()])), [Output::Reply(":1\r\n".into())]);
}

#[test]
fn an_endless_script_that_wastes_such_work_holds_back_only_others_that_need_it() {
    let (mut harness, pace) = with_backlog(go_through::<true>);
    let ticket = send(&mut harness, steps("b1", [script()]));
    assert!(matches!(harness.wait_for_answer(ticket), Answer::Final(Outcome::Stopped(_))));
    assert!(pace.free_for_bulk_at() > pace.free_at() + Duration::from_secs(2));
}
