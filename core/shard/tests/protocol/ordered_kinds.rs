//! A kind with ordered rows goes through loads, locks, undo, history, backup and restore, none of
//! which knows it.

use std::collections::BTreeMap;

use tallyport_model::{
    Blob, GroupId, Threshold,
    collections::{self, Access, CollectionKind, CollectionOp, OrderedKind},
    control::{ControlRequest, Entry, RestorePhase},
    history::Target,
    request::{Answer, Outcome, Request, Ticket},
    step::{Op, Output, ReadOp, Reason, Step},
};

use crate::{
    backups::Backup,
    harness::{Harness, Kind, WAITING},
    ladder::{
        Ladder,
        LadderStep::{self, Len, Pop, Put},
    },
    script,
    transferee::Transferee,
};

const ALL: LadderStep = LadderStep::Range { from: 0, limit: usize::MAX };

fn harness() -> Harness {
    Ladder::put_on_trial();
    Harness::new()
}

fn put(member: u32, score: u32) -> LadderStep {
    Put(i64::from(member).into(), Some(score))
}

pub fn steps(name: &str, ops: impl IntoIterator<Item = Op>) -> Vec<Step> {
    let key = script::key(name);
    ops.into_iter().map(|op| Step { key: key.clone(), op, position: 1, answered: true }).collect()
}

/// The steps on the key `b1`, which is on shard `b`.
fn on_ladder(ladder_steps: impl IntoIterator<Item = LadderStep>) -> Vec<Step> {
    steps("b1", ladder_steps.into_iter().map(|step| Ladder::op(&step)))
}

/// With a step on shard `a`, which becomes the anchor, so that the others are an intent's.
pub fn with_anchor(mut steps: Vec<Step>) -> Vec<Step> {
    let op = Op::Set { field: None, value: Blob::new(&[7; 4000]) };
    steps.push(Step { key: script::key("a"), op, position: 2, answered: false });
    steps
}

pub fn send(harness: &mut Harness, steps: Vec<Step>) -> Ticket {
    harness.submit(match steps.iter().any(|step| step.op.writes()) {
        true => Request::Write { steps: steps.into(), idempotency_key: None },
        false => Request::Read(steps.into()),
    })
}

pub fn outputs(harness: &mut Harness, ticket: Ticket) -> Vec<Output> {
    match harness.wait_for_answer(ticket) {
        Answer::Snapshot { outputs, .. } | Answer::Final(Outcome::Committed { outputs, .. }) => {
            outputs.to_vec()
        }
        Answer::Final(Outcome::Aborted(fault)) => vec![Output::Failed(fault.reason)],
        other => panic!("got {other:?}"),
    }
}

pub fn run(harness: &mut Harness, steps: Vec<Step>) -> Vec<Output> {
    let ticket = send(harness, steps);
    outputs(harness, ticket)
}

/// What a ladder must answer, worked out without its rows.
#[derive(Default, Clone)]
struct Model(BTreeMap<Blob, u32>);

impl Model {
    fn run(&mut self, step: &LadderStep) -> Output {
        let (from, limit) = match *step {
            Put(ref member, score) => {
                let was = self.0.remove(member);
                self.0.extend(score.map(|score| (member.clone(), score)));
                return Output::Integer(was.is_some().into());
            }
            Len => return Output::Integer(self.0.len() as i64),
            LadderStep::Range { from, limit } => (from, limit),
            Pop(count) => (0, count),
        };
        let above = self.0.iter().filter(|(_, score)| **score >= from);
        let mut found: Vec<_> =
            above.map(|(it, score)| (score.to_be_bytes(), it.clone())).collect();
        found.sort();
        found.truncate(limit);
        if let Pop(_) = step {
            found.iter().for_each(|(_, member)| _ = self.0.remove(member));
        }
        Output::Fields(found.iter().map(|(score, member)| (&**member, &score[..])).collect())
    }

    /// Runs the steps here and on the shard, and compares their outputs.
    fn check(&mut self, harness: &mut Harness, ladder_steps: impl IntoIterator<Item = LadderStep>) {
        let ladder_steps = Vec::from_iter(ladder_steps);
        let expected: Vec<_> = ladder_steps.iter().map(|step| self.run(step)).collect();
        assert_eq!(run(harness, on_ladder(ladder_steps)), expected);
    }

    /// A ladder of so many members, none of which is in memory.
    fn cold(harness: &mut Harness, members: u32) -> Model {
        let mut model = Model::default();
        model.check(harness, (0..members).map(|member| put(member, member * 7919 % 10_007)));
        harness.fail_over('b');
        model
    }
}

#[test]
fn a_range_of_a_large_one_loads_little_more_than_it_returns() {
    let mut harness = harness();
    let mut model = Model::cold(&mut harness, 10_000);
    model.check(&mut harness, [LadderStep::Range { from: 5000, limit: 10 }, Len]);
    model.check(&mut harness, [Pop(3), Pop(3), put(17, 0), Pop(1), Len]);
    assert!(harness.shard('b').loaded_bytes < 10_000, "{}", harness.shard('b').loaded_bytes);
    model.check(&mut harness, [ALL]);
}

#[test]
fn a_request_whose_trial_uses_up_the_turn_still_runs() {
    let mut harness = harness();
    let mut model = Model::cold(&mut harness, 2000);
    let reads = vec![LadderStep::Range { from: 5000, limit: 900 }; 120];
    model.check(&mut harness, reads.clone());
    model.check(&mut harness, reads.into_iter().chain([Pop(1)]));
}

#[test]
fn a_read_and_a_write_wait_for_an_intent_that_a_new_leader_replays_from_cold_rows() {
    let mut harness = harness();
    let mut model = Model::cold(&mut harness, 2000);
    harness.delay(Kind::Resolve);
    harness.delay(Kind::Status);
    let popped = run(&mut harness, with_anchor(on_ladder([Len, Pop(200)])));
    assert_eq!(popped, [model.run(&Len), model.run(&Pop(200))]);
    harness.fail_over('b');
    let [read, write] = [Len, put(1999, 0)].map(|step| send(&mut harness, on_ladder([step])));
    harness.pass(600);
    assert_eq!([harness.answer(read), harness.answer(write)], [WAITING; 2]);
    harness.allow(Kind::Resolve);
    harness.allow(Kind::Status);
    assert_eq!(outputs(&mut harness, read), [model.run(&Len)]);
    assert_eq!(outputs(&mut harness, write), [model.run(&put(1999, 0))]);
    model.check(&mut harness, [ALL]);
}

/// Pins a snapshot, and runs the steps after its timestamp and before its view is made.
pub fn pin_across(harness: &mut Harness, later: Vec<Step>) {
    harness.shard('b').stalls.engine = true;
    let pin = harness.send("PIN");
    harness.pass(30);
    run(harness, later);
    harness.shard('b').stalls.engine = false;
    assert_eq!(harness.wait(pin), "pinned");
}

pub fn read_pinned(harness: &mut Harness, steps: Vec<Step>) -> Vec<Output> {
    let ticket = harness.submit(Request::ReadPinned(harness.last_pin().unwrap(), steps.into()));
    outputs(harness, ticket)
}

#[test]
fn later_commits_are_undone_for_a_snapshot_even_if_the_key_has_become_a_hash() {
    let to_hash =
        [Op::Delete { field: None }, Op::Set { field: Some("3".into()), value: 1.into() }];
    for (members, later) in
        [(2000, on_ladder([Pop(5), put(9, 1), put(5000, 2)])), (20, steps("b1", to_hash))]
    {
        let mut harness = harness();
        let mut model = Model::cold(&mut harness, members);
        pin_across(&mut harness, later);
        let expected = [model.run(&ALL), model.run(&Len)];
        assert_ne!(run(&mut harness, on_ladder([ALL, Len])), expected);
        assert_eq!(read_pinned(&mut harness, on_ladder([ALL, Len])), expected);
        harness.run("UNPIN");
    }
}

#[test]
fn no_other_kinds_step_works_on_it_and_it_ends_with_its_last_member() {
    let mut harness = harness();
    let wrong_type = [Output::Failed(Reason::WrongType)];
    assert_eq!(run(&mut harness, steps("b", [Ladder::op(&put(1, 1))])), wrong_type);
    assert_eq!(harness.run("SET b2.f 1"), "ok");
    assert_eq!(run(&mut harness, steps("b2", [Ladder::op(&Len)])), wrong_type);

    let mut model = Model::cold(&mut harness, 1);
    assert_eq!(harness.run("SET b1.f 1"), "aborted: WrongType");
    for op in [Op::Fields, Op::Get { field: None }, Op::ReadOp(ReadOp::Members)] {
        assert_eq!(run(&mut harness, steps("b1", [op])), wrong_type);
    }
    let type_name =
        |harness: &mut Harness| match run(harness, steps("b1", [Op::ReadOp(ReadOp::Kind)]))[0] {
            Output::Integer(code) => collections::type_name(code),
            ref other => panic!("got {other:?}"),
        };
    assert_eq!(harness.run("EXPIRE b1"), "ok");
    model.check(&mut harness, [put(0, 5)]);
    assert_eq!(harness.run("TTL b1"), format!("integer({})", i64::MAX));
    assert_eq!(type_name(&mut harness), "ladder");
    model.check(&mut harness, [Pop(1)]);
    assert_eq!(type_name(&mut harness), "none");
}

#[test]
fn a_step_that_no_kind_would_make_fails_and_changes_nothing() {
    let mut harness = harness();
    let mut model = Model::cold(&mut harness, 3);
    let Op::Collection(pop) = Ladder::op(&Pop(1)) else { panic!() };
    let CollectionOp::Step { kind, step, .. } = *pop else { panic!() };
    for (name, op) in [
        ("b1", CollectionOp::Step { kind, access: Access::Read, step: step.clone() }),
        ("b1", CollectionOp::Step { kind, access: Access::Write, step: Blob::new(&[99]) }),
        ("b1", CollectionOp::CopyRow { kind, row: "abc".into(), value: Blob::default() }),
        ("b2", CollectionOp::Step { kind: CollectionKind::SET, access: Access::Write, step }),
    ] {
        let forged = steps(name, [Op::Collection(Box::new(op))]);
        assert_eq!(run(&mut harness, forged), [Output::Failed(Reason::Error)]);
    }
    model.check(&mut harness, [ALL]);
}

#[test]
fn a_copy_of_its_contents_is_a_ladder_too() {
    let mut harness = harness();
    let mut model = Model::cold(&mut harness, 600);
    let contents = run(&mut harness, steps("b1", [Op::ReadOp(ReadOp::Contents)]));
    let [Output::Fields(rows)] = &contents[..] else { panic!("got {contents:?}") };
    let copy = rows.iter().map(|(name, value)| Ladder::KIND.op_to_copy(name.into(), value.into()));
    run(&mut harness, steps("c1", copy));
    let found = run(&mut harness, steps("c1", [ALL, Len].map(|step| Ladder::op(&step))));
    assert_eq!(found, [model.run(&ALL), model.run(&Len)]);
}

#[test]
fn history_has_every_row_and_shows_only_the_members() {
    let mut harness = harness();
    let backup = Backup::begin(&mut harness);
    run(&mut harness, on_ladder([put(7, 1)]));
    let changes = &backup.changes(&mut harness).unwrap()[0].keys[0].changes;
    let shown: Vec<_> = changes.iter().map(|it| &it.target).filter(|it| !it.is_private()).collect();
    assert_eq!(shown, [&Target::Row { kind: Ladder::KIND, place: 1, name: 7.into() }]);
    assert_eq!(changes.len(), 3, "the header and the index are recorded for backups");
    harness.pass(6000);
}

pub fn restore(entries: Vec<Entry>) -> Harness {
    let mut harness = harness();
    assert_eq!(harness.run("DEL b"), "ok");
    let keys = entries.iter().filter(|entry| entry.is_key()).count() as u64;
    let finish = RestorePhase::Finish { keys, retention_cutoff: 0 };
    for phase in [RestorePhase::Claim, RestorePhase::Fill(entries), finish] {
        harness.pass(2000);
        let shard = Some(GroupId(script::shard_number('b') as u16));
        let control = ControlRequest::Restore(1, phase);
        let ticket = harness.submit(Request::Control { shard, control });
        assert_eq!(harness.wait(ticket), "[Done]");
    }
    harness
}

#[test]
fn a_backup_that_is_taken_while_it_changes_restores_it_whole() {
    for was_a_hash in [false, true] {
        let mut harness = harness();
        let mut model = Model::cold(&mut harness, if was_a_hash { 0 } else { 1500 });
        if was_a_hash {
            assert_eq!(harness.run("SET b1.3 1"), "ok");
        }
        let mut backup = Backup::begin(&mut harness);
        while backup.copy.bookmark().is_some() {
            backup.copy_page(&mut harness);
            if model.0.is_empty() {
                assert_eq!(harness.run("DEL b1"), "ok");
            }
            let added = model.0.len() as u32;
            model.check(&mut harness, [Pop(2), put(3, added), put(added + 5000, 9000), put(9, 1)]);
            harness.fail_over('b');
        }
        let entries = backup.entries(&mut harness);
        harness.pass(6000);
        model.check(&mut restore(entries), [ALL, Len, put(3, 0), Pop(2)]);
    }
}

#[test]
fn it_agrees_with_its_model_through_evictions_elections_and_transfers() {
    for seed in 0..40 {
        let mut random = fastrand::Rng::with_seed(seed);
        Threshold::shrink(if seed % 4 == 0 { 0 } else { random.u64(..) });
        Ladder::put_on_trial();
        let mut harness = Harness::tuned(|tuning| tuning.shard.huge = 8);
        let (mut model, members) = (Model::default(), random.u32(5..120));
        let mut transferee = None;
        for _ in 0..80 {
            let count = random.usize(1..12);
            let mut step = || match random.u8(..10) {
                0 => Pop(random.usize(..8)),
                1 => Put(i64::from(random.u32(..members)).into(), None),
                2 => LadderStep::Range { from: random.u32(..50), limit: random.usize(..30) },
                3 => Len,
                _ => put(random.u32(..members), random.u32(..50)),
            };
            let ladder_steps: Vec<_> = (0..count).map(|_| step()).collect();
            let mut request = on_ladder(ladder_steps.clone());
            if random.u8(..25) == 0 {
                let delete = steps("b1", [Op::Delete { field: None }]).remove(0);
                request.insert(0, Step { answered: false, ..delete });
                model = Model::default();
            }
            let request = if random.bool() { with_anchor(request) } else { request };
            let expected: Vec<_> = ladder_steps.iter().map(|step| model.run(step)).collect();
            assert_eq!(run(&mut harness, request), expected, "seed {seed}");
            match (random.u8(..8), transferee.take()) {
                (0, _) => drop(harness.fail_over('b')),
                (1, None) => transferee = Some(Transferee::of(harness.shard('b'))),
                (1, Some(transferee)) => harness.hand_over('b', transferee),
                (2, kept) => {
                    harness.shard('b').stalls.engine = random.bool();
                    harness.shard('b').leader.set_memory(0);
                    harness.pass(50);
                    transferee = kept;
                }
                (_, kept) => transferee = kept,
            }
        }
        model.check(&mut harness, [ALL, Len]);
    }
}
