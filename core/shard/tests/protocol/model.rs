//! Random requests on a large set and a long string, checked against a model while the cache is
//! emptied, the engine falls behind, loads overlap with writes and leaders change.

use std::collections::BTreeSet;

use fastrand::Rng;
use tallyport_model::{
    Blob, GroupId,
    backup::{ExcludedShards, Export},
    control::{Content, ControlRequest, ControlResponse},
    request::{Answer, Request},
    step::{self, Conditions, Kind, Lifetime, Op, Output, ReadOp, Step, WriteOp},
};

use crate::{
    harness::Harness,
    large_values::{edit, names, outputs_of, steps},
    script,
    transferee::Transferee,
};

const SET: &str = "d1";
const STRING: &str = "d2";

#[derive(Clone, Default)]
struct Model {
    set: BTreeSet<Blob>,
    string: Option<Vec<u8>>,
    /// The output of the last `SliceEnd`.
    slice_end: u64,
}

impl Model {
    /// Takes a step's output, checks it, and makes the step's change.
    fn check(&mut self, step: &Step, output: &Output) {
        let flag = |set: bool| Output::Integer(set.into());
        match &step.op {
            Op::ReadOp(look) => self.check_look(look, output),
            Op::Delete { .. } if step.key == script::key(SET) => self.set.clear(),
            Op::Delete { .. } => assert_eq!(*output, flag(self.string.take().is_some())),
            Op::Set { value, .. } => self.string = Some(value.to_vec()),
            Op::GetIfString => {
                let text = self.string.as_deref().map(Blob::new);
                assert!(*output == text.map_or(Output::Nil, Output::String));
            }
            Op::WriteOp { edit, .. } => match &**edit {
                WriteOp::Insert(member) => {
                    assert_eq!(*output, flag(self.set.insert(member.clone())))
                }
                WriteOp::Remove(member) => assert_eq!(*output, flag(self.set.remove(member))),
                WriteOp::Draw { count, .. } => {
                    assert_eq!(names(output).len(), self.set.len().min(*count as usize));
                    assert!(names(output).iter().all(|member| self.set.remove(member)));
                }
                WriteOp::Splice { text, .. } => self.string.get_or_insert_default().extend(&**text),
                _ => {}
            },
            _ => {}
        }
    }

    fn check_look(&mut self, look: &ReadOp, output: &Output) {
        let distinct = || names(output).into_iter().collect::<BTreeSet<_>>();
        match *look {
            ReadOp::Members => assert!(distinct() == self.set),
            ReadOp::Length => {
                assert_eq!(
                    *output,
                    Output::Integer(self.string.as_ref().map_or(0, Vec::len) as i64)
                );
            }
            ReadOp::Sample { count, .. } => {
                assert!(distinct().is_subset(&self.set));
                match count {
                    0.. => assert_eq!(distinct().len(), self.set.len().min(count as usize)),
                    _ => assert!(self.set.is_empty() || names(output).len() as i64 == -count),
                }
            }
            ReadOp::SliceEnd { from, .. } => {
                let &Output::Integer(end) = output else { panic!("got {output:?}") };
                self.slice_end = if end == 0 { 1 << 32 } else { end as u64 };
                assert!(self.slice_end > from.into());
            }
            ReadOp::Slice { from, .. } => {
                let range = u64::from(from)..self.slice_end;
                let within = self.set.iter().filter(|it| range.contains(&step::place(it).into()));
                assert!(distinct().iter().eq(within));
            }
            _ => unreachable!("no such step is drawn"),
        }
    }
}

fn reads(random: &mut Rng) -> Vec<(&'static str, Op)> {
    let (kind, from, count) = (Kind::Set, random.u32(..), random.u32(1..200));
    let looks = match random.u8(..12) {
        0 => vec![ReadOp::Members],
        1..4 => vec![ReadOp::Sample { kind, count: random.i64(-90..90), seed: random.u64(..) }],
        4..8 => vec![ReadOp::SliceEnd { kind, from, count }, ReadOp::Slice { kind, from, count }],
        8 => return vec![(STRING, Op::GetIfString)],
        _ => return vec![(STRING, Op::ReadOp(ReadOp::Length))],
    };
    looks.into_iter().map(|look| (SET, Op::ReadOp(look))).collect()
}

fn writes(random: &mut Rng) -> Vec<(&'static str, Op)> {
    let text = Blob::new(&vec![random.u8(..); [10, 3000, 9000][random.usize(..3)]]);
    let (choice, size) = (random.u8(..60), [1, 20, 400][random.usize(..3)]);
    let members =
        (0..size).map(|_| Blob::from(random.i64(0..3000))).collect::<Vec<_>>().into_iter();
    let (lifetime, only) = (Lifetime::Until(i64::MAX - random.i64(0..9)), Conditions::default());
    match choice {
        0 => vec![(SET, Op::Delete { field: None })],
        1..20 => members.map(|it| (SET, edit(WriteOp::Insert(it)))).collect(),
        20..28 => members.map(|it| (SET, edit(WriteOp::Remove(it)))).collect(),
        28..40 => {
            vec![(SET, edit(WriteOp::Draw { count: random.u64(..60), seed: random.u64(..) }))]
        }
        40..43 => vec![(STRING, Op::Delete { field: None })],
        43..50 => vec![(STRING, Op::Set { field: None, value: text })],
        50..54 => vec![(STRING, edit(WriteOp::Splice { offset: None, text }))],
        _ => vec![(STRING, edit(WriteOp::Expire { lifetime, only }))],
    }
}

fn run(harness: &mut Harness, request: Request, model: &mut Model) {
    let (Request::Read(steps) | Request::ReadPinned(_, steps) | Request::Write { steps, .. }) =
        request.clone()
    else {
        unreachable!("only steps are run")
    };
    let ticket = harness.submit(request);
    let outputs = outputs_of(harness.wait_for_answer(ticket));
    assert_eq!(outputs.len(), steps.len(), "{:?}", outputs[0]);
    steps.to_vec().iter().zip(&outputs).for_each(|(step, output)| model.check(step, output));
}

/// A few commands in one block. Half of the time shard `d` is a participant.
fn write(harness: &mut Harness, random: &mut Rng, model: &mut Model) {
    let mut ops = writes(random);
    for _ in 0..random.u8(..3) {
        ops.extend(if random.bool() { reads(random) } else { writes(random) });
    }
    let anchor = Op::WriteOp {
        field: None,
        edit: Box::new(WriteOp::SetBit { offset: 400_000, bit: false }),
    };
    ops.extend(random.bool().then_some(("a1", anchor)));
    run(harness, Request::Write { steps: steps(ops).into(), idempotency_key: None }, model);
}

/// The engine answers a read's loads, and the answers arrive only after a write that needs none.
fn overtake_a_read(harness: &mut Harness, random: &mut Rng, model: &mut Model) {
    harness.shard('d').stalls.loads = true;
    let read = harness.submit(Request::Read(steps(reads(random)).into()));
    let slow = std::mem::take(&mut harness.shard('d').loads);
    harness.shard('d').stalls.loads = false;
    let write = Request::Write { steps: steps(writes(random)).into(), idempotency_key: None };
    let ticket = harness.submit(write.clone());
    harness.shard('d').loads.extend(slow);
    let Request::Write { steps, .. } = write else { unreachable!() };
    let outputs = outputs_of(harness.wait_for_answer(ticket));
    steps.to_vec().iter().zip(&outputs).for_each(|(step, output)| model.check(step, output));
    harness.wait(read);
}

/// Writes while a pin is being made and afterwards, and then reads and exports the pin.
fn check_pin(harness: &mut Harness, random: &mut Rng, model: &mut Model) {
    harness.shard('d').stalls.engine = true;
    let (pin, mut then) = (harness.send("PIN"), model.clone());
    let export = |bookmark| {
        let export = Export { backup: 1, bookmark, excluded: ExcludedShards::default() };
        Request::Control { shard: Some(GroupId(3)), control: ControlRequest::Export(export) }
    };
    let backup_pin = harness.submit(export(Blob::default()));
    let ops = writes(random)
        .into_iter()
        .filter(|(key, op)| *key != SET || !matches!(op, Op::Delete { .. }));
    run(harness, Request::Write { steps: steps(ops).into(), idempotency_key: None }, model);
    harness.shard('d').stalls.engine = false;
    assert_eq!(harness.wait(pin), "pinned");
    assert_eq!(harness.wait(backup_pin), "[Done]");
    write(harness, random, model);
    let pin = harness.last_pin().expect("it was just made");
    for _ in 0..6 {
        run(harness, Request::ReadPinned(pin, steps(reads(random)).into()), &mut then);
    }
    let (mut bookmark, mut found) = (Some(Blob::default()), Model::default());
    while let Some(from) = bookmark {
        let export = harness.submit(export(from));
        let Answer::Control(mut reports) = harness.wait_for_answer(export) else {
            panic!("no page")
        };
        let Some(ControlResponse::Page(page)) = reports.pop() else { panic!("no page") };
        for entry in page.entries {
            match entry.content {
                Content::String { value, .. } => found.string = Some(value.to_vec()),
                Content::Field { field, .. } => assert!(found.set.insert(field)),
                Content::Collection { bytes, .. } => {
                    assert_eq!(bytes as usize, then.set.iter().map(|it| it.len()).sum());
                }
                other => panic!("got {other:?}"),
            }
        }
        bookmark = page.next;
    }
    assert!(found.set == then.set && found.string == then.string);
    harness.run("UNPIN");
}

#[test]
fn large_sets_and_long_strings_match_a_model() {
    for seed in 0..24 {
        let (mut random, mut model) = (Rng::with_seed(seed), Model::default());
        let mut harness =
            Harness::tuned(|tuning| tuning.shard.huge = [1024, 100][seed as usize % 2]);
        for _ in 0..400 {
            match random.u8(..40) {
                0 => {
                    harness.pass(50);
                    harness.fail_over('d');
                }
                1 => {
                    harness.shard('d').stalls.engine = false;
                    harness.pass(50);
                    let transferee = Transferee::of(harness.shard('d'));
                    harness.shard('d').stalls.engine = random.bool();
                    (0..3).for_each(|_| write(&mut harness, &mut random, &mut model));
                    harness.pass(50);
                    harness.hand_over('d', transferee);
                }
                2 => check_pin(&mut harness, &mut random, &mut model),
                3 => harness.pass(1100),
                4..8 => harness.shard('d').stalls.engine = random.bool(),
                8..12 => {
                    harness.shard('d').leader.set_memory(if random.bool() {
                        0
                    } else {
                        usize::MAX
                    });
                    harness.pass(25);
                }
                12..16 => overtake_a_read(&mut harness, &mut random, &mut model),
                16..26 => {
                    run(&mut harness, Request::Read(steps(reads(&mut random)).into()), &mut model)
                }
                _ => write(&mut harness, &mut random, &mut model),
            }
        }
        // A shard with a key that expires is never idle.
        assert_eq!(harness.run(&format!("DEL {STRING}")), "ok");
        harness.shard('d').stalls.engine = false;
        harness.pass(50);
        harness.fail_over('d');
    }
}
