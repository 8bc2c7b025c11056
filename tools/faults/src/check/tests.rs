//! The checks can fail: each test plants one fault in a small history that is otherwise right.

use std::time::Duration;

use super::{Promise, Promise::*, Verdict, check};
use crate::{
    economy::{self, STOCK},
    history::{Absence, Action, Answer, Form, History, Op, Transfer, Try, Verb},
};

const AUDIT: u64 = 10_000;

fn attempt(verb: Verb, sent: u64, answer: Answer) -> Try {
    let sent = Duration::from_millis(sent);
    Try { verb, host: 0, sent, ended: sent + Duration::from_millis(5), answer, behind: None }
}

fn values(values: &[i64]) -> Answer {
    Answer::Values(values.into())
}

fn transfer(accounts: &[u32], amount: i64, witness: Option<u32>) -> Action {
    Action::Transfer(Transfer { accounts: accounts.into(), amount, witness, form: Form::Txn })
}

fn purchase(numbered: bool) -> Action {
    Action::Purchase { item: 0, buyer: 0, numbered }
}

struct Story(History);

impl Story {
    /// Op 1 moves 10 coins from account 0 to account 1, and op 2 moves 3 back.
    fn two_transfers() -> Story {
        let audit = Duration::from_millis(AUDIT);
        Story(History { ops: Vec::new(), audit, absences: Some(Vec::new()) })
            .then(10, transfer(&[0, 1], 10, None), values(&[0, 1, -10, 1, 0, 1, 10, 1]), &[1, 1])
            .then(20, transfer(&[1, 0], 3, None), values(&[1, 2, 7, 1, 1, 2, -7, 1]), &[1, 1])
    }

    fn sales(count: i64) -> Story {
        (0..count)
            .fold(Story::two_transfers(), |it, _| it.then(100, purchase(false), values(&[]), &[1]))
    }

    fn then(mut self, sent: u64, action: Action, answer: Answer, marks: &[i64]) -> Story {
        let (number, tries) =
            (self.0.ops.len() as i64 + 1, vec![attempt(Verb::Send, sent, answer)]);
        self.0.ops.push(Op { number, action, tries, marks: marks.into() });
        self
    }

    fn look(self, sent: u64, accounts: &[u32], seen: &[i64]) -> Story {
        self.then(sent, Action::Look(accounts.into()), values(seen), &[])
    }

    fn count(self, sent: u64, seen: [i64; 2]) -> Story {
        self.then(sent, Action::Count { item: 0 }, values(&seen), &[])
    }

    /// Changes the last op.
    fn but(mut self, plant: impl FnOnce(&mut Op)) -> Story {
        plant(self.0.ops.last_mut().unwrap());
        self
    }

    fn breaks(self) -> Vec<Promise> {
        let mut verdict = Verdict::default();
        check(&self.0, &mut verdict);
        verdict.broken()
    }
}

#[test]
fn a_true_history_breaks_nothing() {
    let story = Story::sales(STOCK)
        .then(200, purchase(true), Answer::Aborted("guard".into()), &[0])
        .look(22, &[0, 1], &[1, 1, -10, 1, 1, 10])
        .then(30, transfer(&[0, 1], 1, None), Answer::Unknown, &[1, 1])
        .then(30, transfer(&[0, 1], 5, None), Answer::Silence, &[0, 0]);
    let last_stamp = story.0.ops.len() as i64 - 1;
    let mut story =
        story.look(AUDIT, &[0, 1], &[last_stamp, 3, -8, last_stamp, 3, 8]).count(AUDIT, [STOCK; 2]);
    story.0.absences = Some(vec![Absence {
        host: 0,
        from: Duration::ZERO,
        until: Duration::MAX,
        restarted: None,
    }]);
    assert_eq!(story.breaks(), []);
}

#[test]
fn a_lost_commit() {
    assert!(Story::two_transfers().but(|op| op.marks = vec![0, 0]).breaks().contains(&Durable));
    assert!(Story::two_transfers().look(AUDIT, &[0], &[1, 1, -10]).breaks().contains(&Durable));
}

#[test]
fn half_a_transfer_is_applied() {
    let story =
        Story::two_transfers().then(30, transfer(&[0, 1], 1, None), Answer::Unknown, &[1, 0]);
    assert_eq!(story.breaks(), [WholeReads]);
}

#[test]
fn half_a_transfer_is_read() {
    let story = Story::two_transfers().look(22, &[0, 1], &[2, 2, -7, 1, 1, 10]);
    assert_eq!(story.breaks(), [WholeReads, Isolated]);
    assert_eq!(Story::sales(2).count(101, [2, 1]).breaks(), [WholeReads]);
}

#[test]
fn a_count_gets_another_requests_reply() {
    let story = Story::two_transfers().then(30, Action::Count { item: 0 }, values(&[]), &[]);
    assert_eq!(story.breaks(), [WholeReads]);
}

#[test]
fn a_guild_does_not_sum_to_zero() {
    let story =
        Story::two_transfers().then(30, transfer(&[0, 1], 1, None), Answer::Unknown, &[1, 1]);
    let mut seen = vec![3, 3, -8, 2, 2, 7];
    seen.resize(economy::LANES as usize * economy::LOOK_VALUES, 0);
    assert!(story.look(40, &economy::guild(0), &seen).breaks().contains(&WholeReads));
}

#[test]
fn an_aborted_write_is_read() {
    let story = Story::two_transfers().then(
        30,
        transfer(&[0], 1, None),
        Answer::Aborted("guard".into()),
        &[0],
    );
    assert_eq!(story.look(40, &[0], &[3, 3, -7]).breaks(), [WholeReads, Isolated]);
}

#[test]
fn a_stale_read() {
    assert_eq!(Story::two_transfers().look(30, &[0], &[1, 1, -10]).breaks(), [FreshReads]);
    assert_eq!(Story::sales(2).count(200, [1, 1]).breaks(), [FreshReads]);
}

#[test]
fn a_read_passes_a_write_in_its_pipeline() {
    let concurrent = || Story::two_transfers().look(20, &[0], &[1, 1, -10]);
    assert_eq!(concurrent().breaks(), []);
    let behind = Some(2);
    assert_eq!(concurrent().but(|op| op.tries[0].behind = behind).breaks(), [PipelineOrder]);
}

#[test]
fn a_resend_is_applied_again() {
    assert_eq!(Story::two_transfers().but(|op| op.marks = vec![2, 2]).breaks(), [OneOutcome]);
}

#[test]
fn an_outcome_changes() {
    let fenced = attempt(Verb::Outcome, 30, Answer::Aborted("fenced".into()));
    assert_eq!(
        Story::two_transfers().but(|op| op.tries.push(fenced.clone())).breaks(),
        [OneOutcome]
    );
    let lands_late = Story::two_transfers().then(25, purchase(false), Answer::Unknown, &[1]);
    assert_eq!(lands_late.but(|op| op.tries.push(fenced)).breaks(), [OneOutcome]);
}

#[test]
fn a_peek_misses_an_outcome_or_fences_an_id() {
    let (nothing, fenced) = (Answer::NoOutcome, Answer::Aborted("fenced".into()));
    let asked = |tries: &[(Verb, &Answer)]| {
        let story = Story::two_transfers().then(25, purchase(false), Answer::Unknown, &[0]);
        let later = tries.iter().zip(4..).map(|(it, nth)| attempt(it.0, nth * 10, it.1.clone()));
        story.but(|op| op.tries.extend(later)).breaks()
    };
    assert_eq!(asked(&[(Verb::Peek, &nothing), (Verb::Outcome, &fenced)]), []);
    assert_eq!(asked(&[(Verb::Outcome, &Answer::Unknown), (Verb::Peek, &fenced)]), []);
    assert_eq!(asked(&[(Verb::Outcome, &fenced), (Verb::Peek, &nothing)]), [FreshReads]);
    assert_eq!(asked(&[(Verb::Peek, &fenced)]), [TrueReasons]);
    assert_eq!(asked(&[(Verb::Peek, &nothing), (Verb::Send, &fenced)]), [TrueReasons]);
}

#[test]
fn a_refused_write_lands() {
    let story = Story::two_transfers().then(
        30,
        purchase(false),
        Answer::Refused("OVERLOADED".into()),
        &[1],
    );
    assert_eq!(story.breaks(), [NoEffect]);
}

#[test]
fn a_lost_update() {
    let story =
        Story::two_transfers().then(20, transfer(&[0], 1, None), values(&[1, 2, -10, 1]), &[1]);
    assert_eq!(story.breaks(), [Serializable, Isolated]);
}

#[test]
fn write_skew() {
    let story = Story::two_transfers()
        .then(30, transfer(&[0], 1, Some(1)), values(&[2, 3, -7, 1, 2]), &[1])
        .then(30, transfer(&[1], 1, Some(0)), values(&[2, 3, 7, 1, 2]), &[1]);
    assert_eq!(story.breaks(), [Isolated]);
}

#[test]
fn a_guard_or_a_watch_is_ignored() {
    let overdraft = values(&[2, 3, -507, 1, 2, 3, 507, 1]);
    assert_eq!(
        Story::two_transfers().then(30, transfer(&[0, 1], 500, None), overdraft, &[1, 1]).breaks(),
        [Serializable]
    );
    let story = Story::two_transfers().but(|op| {
        let Action::Transfer(transfer) = &mut op.action else { unreachable!() };
        transfer.form = Form::Watched { id: false, stamps: vec![0, 0] };
    });
    assert_eq!(story.breaks(), [Serializable]);
}

#[test]
fn stock_is_wrong() {
    assert_eq!(Story::sales(STOCK + 1).breaks(), [ExactStock]);
    assert_eq!(Story::sales(2).count(AUDIT, [3, 3]).breaks(), [ExactStock]);
    let serial = |story: Story| story.then(200, purchase(true), values(&[1]), &[1]);
    assert_eq!(serial(serial(Story::sales(0))).breaks(), [ExactStock]);
}

#[test]
fn a_false_sold_out() {
    let story =
        Story::sales(STOCK - 1).then(100, purchase(false), Answer::Aborted("guard".into()), &[0]);
    assert_eq!(story.breaks(), [TrueReasons]);
}

#[test]
fn a_reply_is_late_or_senseless() {
    let late = Story::two_transfers().but(|op| op.tries[0].ended += Duration::from_secs(3));
    assert_eq!(late.breaks(), [Answered]);
    let senseless =
        Story::two_transfers().then(30, purchase(false), Answer::Nonsense("IDREUSED".into()), &[0]);
    assert_eq!(senseless.breaks(), [Answered]);
}

#[test]
fn a_restarted_node_is_not_excused_once_it_has_answered() {
    let with_restart_at = |restarted| {
        let mut story = Story::two_transfers().look(30, &[0, 1], &[2, 2, -7, 2, 2, 7]);
        story.0.ops[2].tries[0].ended += Duration::from_secs(4);
        let mut story = story.look(AUDIT, &[0, 1], &[2, 2, -7, 2, 2, 7]);
        let restarted = Some(Duration::from_millis(restarted));
        let absence = Absence { host: 0, from: Duration::ZERO, until: Duration::MAX, restarted };
        story.0.absences = Some(vec![absence]);
        story.breaks()
    };
    assert_eq!(with_restart_at(28), []);
    assert_eq!(with_restart_at(18), [Answered]);
}
