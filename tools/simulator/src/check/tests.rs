//! The checker must be able to fail: each test hands it a short history with one flaw.

use tallyport_model::{
    GroupId, Slot,
    protocol::{Attempt, Decide, ToShard, TxnMeta},
    request::IdempotencyKey,
    step::{Claimant, Lifetime, Reservation, Test},
};

use super::*;
use crate::{
    history::Exchange,
    statement::{Command, Statement},
    steps::{answered, step},
};

/// Calls that follow one another, on a stock of one.
struct Story {
    history: History,
    now: u64,
}

impl Story {
    fn new() -> Story {
        let mut story = Story { history: History::default(), now: 0 };
        // The stories spell out positions, such as 3001 for the first step of call 3.
        story.history.steps_per_call = Some(1000);
        story.tell(change(vec![add(1)], None), Some(10), committed(None));
        story
    }

    fn tell(&mut self, request: Request, commit: Option<u64>, answer: Answer) -> &mut Story {
        self.now += 2;
        let call = self.history.send(request, Time(self.now - 1), Timestamp(0));
        self.conclude(call, commit, answer)
    }

    /// A client sends one `INCR` for each of these replies, all on one connection.
    fn increments(&mut self, replies: &[Reply]) -> &mut Story {
        for reply in replies {
            let statement = Statement::Lone(Command::new("INCR", ["stock{1}".into()]));
            let (replies, heard) = (vec![reply.clone()], Some(Time(100)));
            self.history.exchanges.push(Exchange {
                replies,
                heard,
                ..Exchange::new(0, statement, false)
            });
        }
        self
    }

    /// The session serves these exchanges by one request, which adds these amounts and commits.
    fn batch(&mut self, exchanges: &[usize], amounts: &[i64], at: u64) -> &mut Story {
        self.now += 2;
        let steps = amounts.iter().map(|&amount| step(&"stock{1}".into(), add(amount))).collect();
        let mut request = Request::Write { steps, idempotency_key: None };
        let sent = Time(self.now - 1);
        let call = self.history.send_for(&mut request, exchanges.to_vec(), sent, Timestamp(0));
        self.conclude(call, Some(at), committed(None))
    }

    fn conclude(&mut self, call: usize, commit: Option<u64>, answer: Answer) -> &mut Story {
        if let Some(at) = commit.map(Timestamp) {
            let sent = &self.history.calls[call];
            let attempt = Attempt { start_ts: at, incarnation: call as u64 };
            let decide = Decide {
                time_left: Default::default(),
                txn_meta: TxnMeta { attempt, first_start_ts: at, anchor: Slot(0) },
                steps: sent.steps().to_vec().into(),
                outputs: Default::default(),
                idempotency_key: sent.idempotency_key().cloned(),
                receipt_at: None,
                participants: Vec::new(),
                above: at,
                lifetimes: Default::default(),
            };
            self.history.saw_message(&ToShard::Decide(decide.into()));
            self.history.saw_commit(attempt, at, Time(self.now));
        }
        self.history.hear(call, answer, Time(self.now));
        self
    }

    fn breaks(&self) -> Option<Promise> {
        check(&self.history).err().map(|violation| violation.promise)
    }
}

fn add(amount: i64) -> Op {
    Op::Add { field: None, amount }
}

fn change(ops: Vec<Op>, id: Option<&str>) -> Request {
    let idempotency_key =
        id.map(|id| IdempotencyKey { id: id.into(), fingerprint: 7, memo: Blob::default() });
    Request::Write {
        steps: ops.into_iter().map(|op| step(&"stock".into(), op)).collect(),
        idempotency_key,
    }
}

fn buy(id: Option<&str>) -> Request {
    change(vec![Op::Guard { field: None, test: Test::AtLeast(1) }, add(-1)], id)
}

fn look() -> Request {
    Request::Read([answered(&"stock".into(), Op::Get { field: None })].into())
}

fn committed(labelled_call: Option<usize>) -> Answer {
    let memo = labelled_call.map(memo_of).unwrap_or_default();
    Answer::Final(Outcome::Committed { outputs: Default::default(), memo })
}

fn aborted(reason: Reason, position: u32) -> Answer {
    Answer::Final(Outcome::Aborted(StepError { reason, position }))
}

fn saw(at: u64, stock: i64) -> Answer {
    Answer::Snapshot { at: Timestamp(at), outputs: [Output::String(stock.into())].into() }
}

#[test]
fn a_true_story_passes() {
    let mut story = Story::new();
    story.tell(buy(Some("a")), Some(20), Answer::Unknown);
    story.tell(buy(Some("a")), None, committed(Some(1)));
    story.tell(buy(None), None, aborted(Reason::Guard, 3001));
    assert_eq!(story.tell(look(), None, saw(20, 0)).breaks(), None);
}

#[test]
fn a_lost_commit() {
    let broken = Story::new().tell(buy(None), None, committed(None)).breaks();
    assert_eq!(broken, Some(Promise::Durable));
}

#[test]
fn a_wrong_read_and_a_stale_one() {
    assert_eq!(Story::new().tell(look(), None, saw(10, 2)).breaks(), Some(Promise::WholeReads));
    let mut story = Story::new();
    story.tell(buy(None), Some(20), committed(None));
    assert_eq!(story.tell(look(), None, saw(15, 1)).breaks(), Some(Promise::FreshReads));
}

#[test]
fn a_dropped_part_that_was_read_or_acknowledged() {
    for (answer, stock, broken) in [
        (Answer::Unknown, 1, None),
        (Answer::Unknown, 2, Some(Promise::WholeReads)),
        (committed(None), 1, Some(Promise::Durable)),
    ] {
        let mut story = Story::new();
        story.history.owners = crate::splits::Owners::even(1);
        let steps = vec![step(&"stock".into(), add(1))];
        story.tell(
            Request::MergedWrite { steps: steps.into(), ties: Default::default() },
            Some(20),
            answer,
        );
        story.history.saw_drop(Attempt { start_ts: Timestamp(20), incarnation: 1 }, GroupId(0));
        assert_eq!(story.tell(look(), None, saw(30, stock)).breaks(), broken);
    }
}

/// A key whose time is 5 expires at timestamp 40, and that begins at `began`. One read at timestamp 30 finds it
/// gone, beside the stock, and a later one may find it there.
#[test]
fn an_expiry_that_is_read_too_soon_or_is_then_missed() {
    for (began, is_back, broken) in [
        (4, false, None),
        (50, false, Some(Promise::Durable)),
        (4, true, Some(Promise::FreshReads)),
    ] {
        let (mut story, key) = (Story::new(), Blob::from("lease"));
        let edit =
            WriteOp::Store { value: 1.into(), if_exists: None, lifetime: Lifetime::Until(5) };
        let steps = vec![step(&key, Op::WriteOp { field: None, edit: edit.into() })];
        story.tell(
            Request::Write { steps: steps.into(), idempotency_key: None },
            Some(20),
            committed(None),
        );
        let attempt = story.history.saw_expiry(&key, Timestamp(40), 6, Time(began));
        story.history.saw_commit(attempt, Timestamp(40), Time(60));
        for lease in [Output::Nil].into_iter().chain(is_back.then(|| Output::String(1.into()))) {
            let steps =
                [key.clone(), "stock".into()].map(|it| answered(&it, Op::Get { field: None }));
            let outputs = vec![lease, Output::String(1.into())];
            story.tell(
                Request::Read(steps.into()),
                None,
                Answer::Snapshot { at: Timestamp(30), outputs: outputs.into() },
            );
        }
        assert_eq!(story.breaks(), broken);
    }
}

#[test]
fn a_read_of_one_key_includes_a_later_expiry_only_if_it_reserves_another() {
    for (reserved, began, broken) in [
        ("stock", 4, None),
        ("stock", 50, Some(Promise::Durable)),
        ("lease", 4, Some(Promise::WholeReads)),
    ] {
        let (mut story, key) = (Story::new(), Blob::from("lease"));
        let edit =
            WriteOp::Store { value: 1.into(), if_exists: None, lifetime: Lifetime::Until(5) };
        let steps = vec![step(&key, Op::WriteOp { field: None, edit: edit.into() })];
        story.tell(
            Request::Write { steps: steps.into(), idempotency_key: None },
            Some(20),
            committed(None),
        );
        let attempt = story.history.saw_expiry(&key, Timestamp(40), 6, Time(began));
        story.history.saw_commit(attempt, Timestamp(40), Time(60));
        let claimant = Claimant { began: 0, serial: 0 };
        let reserve = Op::Reserve(Reservation { field: None, claimant, lease_millis: 50 }.into());
        let steps = vec![step(&reserved.into(), reserve), answered(&key, Op::Get { field: None })];
        let answer = Answer::Snapshot { at: Timestamp(30), outputs: [Output::Nil].into() };
        assert_eq!(story.tell(Request::Read(steps.into()), None, answer).breaks(), broken);
    }
}

/// Two sets have one expiry time, and only the first has been deleted by the timestamp of a command's read.
#[test]
fn a_command_may_not_see_half_of_an_expiry_but_need_not_read_the_other_half() {
    let keys = ["from{1}", "to{2}"].map(Blob::from);
    let smove = Command::new("SMOVE", keys.iter().cloned().chain(["sword".into()]));
    let exists = Command::new("EXISTS", keys.clone());
    let cases = [
        (&smove, &[0][..], 0, None),
        (&smove, &[0], 1, Some(Promise::Serializable)),
        (&smove, &[0, 0], 0, None),
        (&smove, &[0, 1], 0, Some(Promise::WholeReads)),
        (&exists, &[0, 0], 0, None),
        (&exists, &[0, 1], 1, Some(Promise::Serializable)),
        (&exists, &[0], 1, Some(Promise::Serializable)),
    ];
    let cases = [false, true].into_iter().flat_map(|is_retry| cases.map(|case| (is_retry, case)));
    for (is_retry, (command, found, reply, broken)) in cases {
        let mut story = Story::new();
        let expire = WriteOp::Expire { lifetime: Lifetime::Until(5), only: Default::default() };
        let edits = [WriteOp::Insert("sword".into()), expire]
            .map(|edit| Op::WriteOp { field: None, edit: edit.into() });
        let steps = keys.iter().flat_map(|key| edits.clone().map(|op| step(key, op))).collect();
        story.tell(Request::Write { steps, idempotency_key: None }, Some(20), committed(None));
        for (key, at) in keys.iter().zip([25, 40].map(Timestamp)) {
            let attempt = story.history.saw_expiry(key, at, 6, Time(4));
            story.history.saw_commit(attempt, at, Time(60));
        }

        story.history.exchanges.push(Exchange {
            replies: vec![Reply::Integer(reply)],
            heard: Some(Time(100)),
            ..Exchange::new(0, Statement::Lone(command.clone()), false)
        });
        if is_retry {
            let steps = vec![step(&keys[1], Op::Exists { field: None })];
            let mut first_try = Request::Write { steps: steps.into(), idempotency_key: None };
            let call = story.history.send_for(&mut first_try, vec![0], Time(3), Timestamp(0));
            story.history.hear(call, Answer::Outdated, Time(4));
        }
        let steps = keys[..found.len()].iter().map(|it| answered(it, Op::Exists { field: None }));
        let mut read = Request::Read(steps.collect());
        let call = story.history.send_for(&mut read, vec![0], Time(5), Timestamp(0));
        let outputs = found.iter().copied().map(Output::Integer).collect();
        story.history.hear(call, Answer::Snapshot { at: Timestamp(30), outputs }, Time(6));
        assert_eq!(story.breaks(), broken, "{command:?} finds {found:?}, and replies {reply}");
    }
}

#[test]
fn overselling() {
    let mut story = Story::new();
    story.tell(buy(None), Some(20), committed(None)).tell(buy(None), Some(30), committed(None));
    assert_eq!(story.breaks(), Some(Promise::Serializable));
}

#[test]
fn sold_out_by_an_old_count() {
    let broken = Story::new().tell(buy(None), None, aborted(Reason::Guard, 1001)).breaks();
    assert_eq!(broken, Some(Promise::TrueReasons));
}

#[test]
fn a_watch_that_misses_a_change() {
    let watch = change(vec![Op::Watch { since: Timestamp(5) }, add(1)], None);
    let broken = Story::new().tell(watch, Some(20), committed(None)).breaks();
    assert_eq!(broken, Some(Promise::Serializable));
}

#[test]
fn a_watch_on_a_missing_key_may_fail_only_if_some_key_really_went() {
    for (field, expected) in [(None, None), (Some("sword".into()), Some(Promise::TrueReasons))] {
        let on = |key: &str, op| {
            let step = Step { key: key.into(), op, position: 1, answered: false };
            Request::Write { steps: [step].into(), idempotency_key: None }
        };
        let mut story = Story::new();
        story.history.owners = crate::splits::Owners::even(1);
        for (field, at) in [("sword", 11), ("shield", 12)] {
            let set = Op::Set { field: Some(field.into()), value: "1".into() };
            story.tell(on("bag", set), Some(at), committed(None));
        }
        story.tell(on("bag", Op::Delete { field }), Some(20), committed(None));
        let watch = on("missing", Op::Watch { since: Timestamp(15) });
        assert_eq!(story.tell(watch, None, aborted(Reason::Watch, 4001)).breaks(), expected);
    }
}

#[test]
fn a_commit_after_its_fence() {
    let mut story = Story::new();
    story.tell(Request::Outcome { id: "a".into() }, None, aborted(Reason::Fenced, 0));
    story.tell(buy(Some("a")), Some(20), Answer::Unknown);
    assert_eq!(story.breaks(), Some(Promise::OneOutcome));
}

#[test]
fn a_refusal_that_took_effect() {
    let broken = Story::new().tell(buy(None), Some(20), Answer::Unavailable).breaks();
    assert_eq!(broken, Some(Promise::NoEffect));
}

/// The cycle in `journal/decisions/fast-reads.md`. No request misses an acknowledged commit on its own keys.
#[test]
fn a_read_below_a_slow_commit_is_out_of_order_unless_clocks_disagree() {
    for (fastest_clock, expected) in [(0, Some(Promise::StrictOrder)), (1, None)] {
        let mut story = Story::new();
        story.history.saw_clock(Timestamp(fastest_clock));
        let other = Blob::from("other");
        let quick = Request::Write { steps: [step(&other, add(1))].into(), idempotency_key: None };
        story.tell(quick, Some(30), committed(None)).tell(look(), None, saw(19, 1));
        let both = ["stock".into(), other].map(|key| answered(&key, Op::Get { field: None }));
        let outputs = vec![Output::String(0.into()), Output::Nil];
        story.tell(buy(None), Some(20), committed(None));
        story.tell(
            Request::Read(both.into()),
            None,
            Answer::Snapshot { at: Timestamp(25), outputs: outputs.into() },
        );
        // The last two were under way all along.
        for slow in &mut story.history.calls[3..] {
            (slow.sent, slow.follows) = (Time(2), Time(2));
        }
        assert_eq!(story.breaks(), expected);
    }
}

#[test]
fn a_peek_that_misses_an_outcome() {
    let (mut story, peek) = (Story::new(), Request::Peek { id: "a".into() });
    story.tell(peek.clone(), None, Answer::NoOutcome);
    assert_eq!(story.tell(buy(Some("a")), Some(20), committed(Some(2))).breaks(), None);
    assert_eq!(story.tell(peek, None, Answer::NoOutcome).breaks(), Some(Promise::FreshReads));
}

#[test]
fn a_serial_number_that_is_given_twice() {
    for (second, expected) in [(2, None), (1, Some(Promise::Serializable))] {
        let (mut story, replies) = (Story::new(), [1, second].map(Reply::Integer));
        assert_eq!(story.increments(&replies).batch(&[0, 1], &[1, 1], 20).breaks(), expected);
    }
}

#[test]
fn a_batch_that_does_something_other_than_its_commands() {
    let broken = Story::new().increments(&[Reply::Integer(1)]).batch(&[0], &[1, 1], 20).breaks();
    assert_eq!(broken, Some(Promise::Serializable));
}

#[test]
fn a_command_that_runs_twice_or_is_said_to_have_been_refused() {
    let (unknown, refusal) = (Reply::Error("UNKNOWN".into()), Reply::Error("OVERLOADED".into()));
    let mut story = Story::new();
    assert_eq!(story.increments(&[unknown]).batch(&[0], &[1], 20).breaks(), None);
    assert_eq!(
        nothing_is_unknown(&story.history, Time::default()).unwrap_err().promise,
        Promise::NoNeedlessUnknown
    );
    assert_eq!(story.batch(&[0], &[1], 30).breaks(), Some(Promise::OneOutcome));
    let broken = Story::new().increments(&[refusal]).batch(&[0], &[1], 20).breaks();
    assert_eq!(broken, Some(Promise::NoEffect));
}

#[test]
fn an_error_that_never_held() {
    let mut story = Story::new();
    story.increments(&[Reply::Error("ERR value is not an integer or out of range".into())]);
    let mut request = Request::Read(Default::default());
    story.history.send_for(&mut request, vec![0], Time(3), Timestamp(0));
    assert_eq!(story.breaks(), Some(Promise::TrueReasons));
}

#[test]
fn pipelined_commands_that_change_places() {
    for (is_unordered, expected) in [(false, Some(Promise::PipelineOrder)), (true, None)] {
        let mut story = Story::new();
        story.increments(&[2, 1].map(Reply::Integer)).batch(&[1], &[1], 20).batch(&[0], &[1], 30);
        story.history.exchanges.iter_mut().for_each(|it| it.is_unordered = is_unordered);
        assert_eq!(story.breaks(), expected);
    }
}
