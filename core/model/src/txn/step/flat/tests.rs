//! Flat steps and outputs must mean what owned ones do, and no bytes may make their readers panic.

use proptest::{collection::vec, option, prelude::*, sample::Index};

use crate::{
    Blob, Slot, Timestamp, codec,
    collections::{
        List, OrderedKind,
        list::{ListStep, Side},
    },
    step::*,
};

fn blob() -> impl Strategy<Value = Blob> + Clone {
    prop_oneof![8 => vec(any::<u8>(), 0..30), 1 => vec(any::<u8>(), 100..300)]
        .prop_map(|bytes| Blob::new(&bytes))
}

fn number() -> impl Strategy<Value = i64> {
    (any::<i64>(), 0..64).prop_map(|(number, shift)| number >> shift)
}

/// One operation of each inline kind, and then some rare ones.
fn every_op(field: Option<Blob>, value: Blob, number: i64) -> Vec<Op> {
    let guard = |test| Op::Guard { field: field.clone(), test };
    let edit = |edit| Op::WriteOp { field: field.clone(), edit: Box::new(edit) };
    let since = Timestamp(number.unsigned_abs() >> 2);
    let claimant = Claimant { began: number, serial: 1 };
    vec![
        guard(Test::Exists),
        guard(Test::Absent),
        guard(Test::Equal(value.clone())),
        guard(Test::NotEqual(value.clone())),
        guard(Test::Less(number)),
        guard(Test::AtMost(number)),
        guard(Test::Greater(number)),
        guard(Test::AtLeast(number)),
        Op::Get { field: field.clone() },
        Op::Exists { field: field.clone() },
        Op::GetIfString,
        Op::Count,
        Op::Fields,
        Op::Set { field: field.clone(), value: value.clone() },
        Op::Delete { field: field.clone() },
        Op::Add { field: field.clone(), amount: number },
        edit(WriteOp::Splice { offset: Some(number as u32), text: value.clone() }),
        edit(WriteOp::Remove(value.clone())),
        Op::Watch { since },
        Op::ReadOp(ReadOp::MemberGuard { member: value.clone(), exists: true }),
        List::op(&ListStep::Pop(Side::Left, 2)),
        Op::Keyspace(KeyspaceOp::Flush { since }),
        ScriptOp::Returned { field: field.clone(), output: Output::String(value) }.into(),
        Op::Reserve(Box::new(Reservation { field: field.clone(), claimant, lease_millis: 9 })),
    ]
}

fn step() -> impl Strategy<Value = Step> {
    let op = (option::of(blob()), blob(), number(), any::<Index>()).prop_map(
        |(field, value, number, index)| index.get(&every_op(field, value, number)).clone(),
    );
    (blob(), op, any::<u32>(), any::<bool>()).prop_map(|(key, op, position, answered)| Step {
        key,
        op,
        position,
        answered,
    })
}

fn output() -> impl Strategy<Value = Output> {
    let delegated = |value| {
        let delegation = DelegationId { began: Timestamp(5), serial: 6 };
        Output::Delegated(DelegatedValue { delegation, value, is_string: true, amount: 7 }.into())
    };
    let fields = |pairs: Vec<(Blob, Blob)>| {
        Output::Fields(pairs.iter().map(|(name, value)| (&**name, &**value)).collect())
    };
    prop_oneof![
        Just(Output::Nil),
        number().prop_map(Output::Integer),
        blob().prop_map(Output::String),
        vec((blob(), blob()), 0..200).prop_map(fields),
        Just(Output::Failed(Reason::WrongType)),
        number().prop_map(delegated),
        blob().prop_map(Output::Reply),
        Just(Output::Gap),
    ]
}

/// Some bytes, with a few changed and perhaps cut short.
fn damage(bytes: &[u8], edits: &[(Index, u8)], cut: Option<Index>) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    edits.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
    bytes.truncate(cut.map_or(bytes.len(), |at| at.index(bytes.len())));
    bytes
}

fn edits() -> impl Strategy<Value = Vec<(Index, u8)>> {
    vec((any::<Index>(), prop_oneof![0..20u8, any::<u8>()]), 0..3)
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::with_cases(2000) })]

    #[test]
    fn flat_steps_say_what_owned_ones_do(owned in vec(step(), 0..6), cut in 0..7usize) {
        let steps = Steps::from(&owned[..]);
        assert_eq!(steps.to_vec(), owned);
        assert_eq!(StepsRef::check(steps.as_bytes()), Ok(steps.view()));
        assert_eq!(steps.iter().collect::<Steps>(), steps);
        assert_eq!(codec::encode(&steps), codec::encode(&owned));
        assert_eq!(codec::decode(&codec::encode(&owned)), Ok(steps.clone()));
        for (flat, step) in steps.iter().zip(&owned) {
            assert_eq!((flat.slot(), flat.field()), (Slot::of(&step.key), step.op.field().map(|it| &**it)));
            assert_eq!(
                [flat.writes(), flat.may_add_data(), flat.is_condition(), flat.commutes()],
                [step.op.writes(), step.op.may_add_data(), step.is_condition(), step.commutes()]
            );
            assert_eq!(
                [flat.is_counter_operation(), flat.overwrites(), flat.may_fail(), flat.is_simple_read()],
                [step.is_counter_operation(), step.overwrites(), step.may_fail(), step.is_simple_read()]
            );
        }
        let has = |traits, holds: fn(&Step) -> bool| {
            assert_eq!(steps.has(traits), owned.iter().any(holds), "{traits:?}");
        };
        has(Traits::WRITES, |it| it.op.writes());
        has(Traits::MAY_ADD_DATA, |it| it.op.may_add_data());
        has(Traits::OVERWRITES, Step::overwrites);
        has(Traits::GUARD, |it| matches!(it.op, Op::Guard { .. }));
        has(Traits::NOT_SIMPLE_READ, |it| !it.is_simple_read());
        has(Traits::FIELDS, |it| it.op == Op::Fields);
        has(Traits::RARE, |it| OpRef::inline(&it.op).is_none());
        has(Traits::WATCH, |it| matches!(it.op, Op::Watch { .. }));
        has(Traits::COLLECTION, |it| matches!(it.op, Op::Collection(_)));
        has(Traits::KEYSPACE, |it| matches!(it.op, Op::Keyspace(_)));
        has(Traits::SCRIPT, |it| matches!(it.op, Op::Script(_)));
        has(Traits::RESERVE, |it| matches!(it.op, Op::Reserve(_)));
        let answered = owned.iter().filter(|step| step.answered).count();
        assert_eq!((steps.len(), steps.answered(), steps.weight()), (owned.len(), answered, weigh(&owned)));

        let mut first = steps.clone();
        first.truncate(cut);
        assert_eq!(first, Steps::from(&owned[..cut.min(owned.len())]));
        first.append(steps.view().split_at(cut).1);
        assert_eq!(first, steps);
    }

    #[test]
    fn damaged_steps_are_refused_or_are_other_steps(
        owned in vec(step(), 1..3),
        edits in edits(),
        cut in option::weighted(0.1, any::<Index>()),
    ) {
        let bytes = damage(Steps::from(owned).as_bytes(), &edits, cut);
        if let Ok(steps) = StepsRef::check(&bytes) {
            assert_eq!(Steps::from(steps.to_vec()).summary(), steps.summary());
            assert!(steps.iter().all(|step| step.slot().0 < Slot::COUNT));
            assert_eq!(steps.iter().flat_map(StepRef::as_bytes).count(), bytes.len());
        }
    }

    #[test]
    fn flat_outputs_say_what_owned_ones_do(owned in vec(output(), 0..5), cut in 0..6usize) {
        let outputs = Outputs::from(&owned[..]);
        assert_eq!(outputs.to_vec(), owned);
        assert_eq!(OutputsRef::check(outputs.as_bytes()), Ok(outputs.view()));
        assert_eq!(outputs.as_bytes(), &codec::encode(&owned)[1..]);
        assert_eq!(codec::encode(&outputs), codec::encode(&owned));
        assert_eq!(codec::decode(&codec::encode(&owned)), Ok(outputs.clone()));
        assert_eq!(outputs.size(), owned.iter().map(Output::size).sum());

        let mut first = outputs.clone();
        first.truncate(cut);
        assert_eq!(first, Outputs::from(&owned[..cut.min(owned.len())]));
        first.append(outputs.view().split_at(cut).1);
        assert_eq!(first, outputs);
    }

    #[test]
    fn damaged_outputs_are_refused_or_are_other_outputs(
        owned in vec(output(), 1..4),
        edits in edits(),
        cut in option::of(any::<Index>()),
    ) {
        let bytes = damage(Outputs::from(owned).as_bytes(), &edits, cut);
        if let Ok(outputs) = OutputsRef::check(&bytes) {
            let listed = [&codec::encode(&outputs.len())[..], &bytes].concat();
            assert_eq!(codec::decode(&listed), Ok(outputs.to_vec()));
        }
    }
}

#[test]
fn a_key_that_no_flat_step_can_hold_does_not_decode() {
    let key = Blob::new(&[b'k'; MAX_NAME_BYTES + 1]);
    let steps = vec![Step { key, op: Op::Count, position: 1, answered: true }];
    assert!(codec::decode::<Steps>(&codec::encode(&steps)).is_err());
}

#[test]
fn flat_steps_match_their_golden_bytes() {
    let samples = every_op(Some("f".into()), "v".into(), -2).into_iter().enumerate();
    let samples = samples.map(|(number, op)| {
        let step = Step { key: "key".into(), op, position: 258, answered: number % 2 == 0 };
        (format!("step {number}"), Steps::from([step]).as_bytes().to_vec())
    });
    tallyport_golden::check_bytes("model::txn::step::flat", samples);
}

#[test]
fn the_clones_of_shared_outputs_take_no_memory_until_they_are_changed() {
    let mut outputs = Outputs::from([Output::Integer(1)]);
    outputs.share();
    let mut clone = outputs.clone();
    assert_eq!(clone.as_bytes().as_ptr(), outputs.as_bytes().as_ptr());
    clone.push(OutputRef::Nil);
    assert_eq!(clone, [Output::Integer(1), Output::Nil]);
    assert_eq!(outputs, [Output::Integer(1)]);
}
