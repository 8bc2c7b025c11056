//! Transfers and looks. Each account goes through one sequence of states, every reply shows a
//! recent one of them, and no reply shows a transfer on one account and not on another.

use std::collections::{BTreeMap, HashMap};

use super::{HighWater, Promise, Verdict};
use crate::{
    economy::{CREDIT, LANES, LOOK_VALUES, TRANSFER_VALUES},
    history::{Action, Form, History, Moment, Op},
};

#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct State {
    pub stamp: i64,
    turn: i64,
    coins: i64,
}

/// The state in which an acknowledged op found each of its accounts.
pub fn found(op: &Op) -> Vec<(u32, State)> {
    let values = op.values().map_or(&[][..], |it| it.0);
    match &op.action {
        Action::Look(accounts) => {
            let states = values.chunks_exact(LOOK_VALUES).map(|it| State {
                stamp: it[0],
                turn: it[1],
                coins: it[2],
            });
            accounts.iter().copied().zip(states).collect()
        }
        Action::Transfer(transfer) => {
            let states = values.chunks_exact(TRANSFER_VALUES).enumerate().map(|(place, it)| {
                State { stamp: it[0], turn: it[1] - 1, coins: it[2] - transfer.change(place) }
            });
            transfer.accounts.iter().copied().zip(states).collect()
        }
        Action::Purchase { .. } | Action::Count { .. } => Vec::new(),
    }
}

/// The state in which it left them.
fn left(op: &Op) -> Vec<(u32, State)> {
    let mut states = found(op);
    if let Action::Transfer(transfer) = &op.action {
        for (place, (_, state)) in states.iter_mut().enumerate() {
            *state = State {
                stamp: op.number,
                turn: state.turn + 1,
                coins: state.coins + transfer.change(place),
            };
        }
    }
    states
}

pub fn check(history: &History, verdict: &mut Verdict) {
    let by_number: HashMap<i64, &Op> = history.ops.iter().map(|op| (op.number, op)).collect();
    let (high_water, totals) = (high_water(history), totals(history));
    let mut states: HashMap<(u32, i64), State> = HashMap::new();
    for op in &history.ops {
        let found = found(op);
        if found.is_empty() {
            continue;
        }
        for (account, state) in found.iter().copied().chain(left(op)) {
            let first = if state.turn == 0 { State::default() } else { state };
            let known = *states.entry((account, state.turn)).or_insert(first);
            verdict.expect(Promise::Serializable, known == state, || {
                format!("account {account} was both {known:?} and {state:?}: {op:?}")
            });
        }
        for &(account, state) in &found {
            let known = high_water[&account].before(op.began());
            verdict.expect(Promise::FreshReads, state.turn >= known, || {
                format!("account {account} was known to be at turn {known} before {op:?}")
            });
            if let Some(writer) = by_number.get(&state.stamp) {
                verdict.expect(Promise::WholeReads, shows_all_of(writer, &found), || {
                    format!("{op:?} saw part of {writer:?}")
                });
            }
            if op.began() >= history.audit {
                let total = totals.get(&account).copied().unwrap_or_default();
                verdict.expect(Promise::Durable, (state.turn, state.coins) == total, || {
                    format!("account {account} ends as {state:?}, but its transfers make {total:?}")
                });
            }
        }
        conditions(op, &found, verdict);
        pipeline_order(op, &found, &by_number, verdict);
    }
}

/// An op finds each account no older than any op before it in its pipeline left it. One that got no
/// final answer there may have landed later.
fn pipeline_order(
    op: &Op,
    found: &[(u32, State)],
    by_number: &HashMap<i64, &Op>,
    verdict: &mut Verdict,
) {
    let before = |op: &&Op| by_number.get(&op.tries[0].behind?).copied();
    let earlier = std::iter::successors(before(&op), before);
    for earlier in earlier.filter(|it| it.tries[0].answer.is_final()) {
        for (account, state) in left(earlier) {
            let Some((_, seen)) = found.iter().find(|(it, _)| *it == account) else { continue };
            verdict.expect(Promise::PipelineOrder, seen.turn >= state.turn, || {
                format!("{op:?} passed {earlier:?}")
            });
        }
    }
}

fn shows_all_of(writer: &Op, found: &[(u32, State)]) -> bool {
    let is_shown = |&(account, written): &(u32, State)| {
        found.iter().all(|(other, state)| *other != account || state.turn >= written.turn)
    };
    writer.took_effect() && left(writer).iter().all(is_shown)
}

/// A guild sums to zero, a guard held, and a watched account had not changed.
fn conditions(op: &Op, found: &[(u32, State)], verdict: &mut Verdict) {
    let mut states = found.iter().map(|it| it.1);
    let (promise, holds) = match &op.action {
        Action::Look(_) if found.len() == LANES as usize => {
            (Promise::WholeReads, states.map(|it| it.coins).sum::<i64>() == 0)
        }
        Action::Transfer(transfer) => match &transfer.form {
            Form::Txn => (Promise::Serializable, found[0].1.coins + transfer.change(0) >= -CREDIT),
            Form::Watched { stamps, .. } => (
                Promise::Serializable,
                stamps.iter().zip(&mut states).all(|(seen, it)| *seen == it.stamp),
            ),
            Form::Block { .. } => return,
        },
        _ => return,
    };
    verdict.expect(promise, holds, || format!("{op:?}"));
}

fn high_water(history: &History) -> BTreeMap<u32, HighWater> {
    let mut sightings: BTreeMap<u32, Vec<(Moment, i64)>> = BTreeMap::new();
    for op in &history.ops {
        let Some((_, at)) = op.values() else { continue };
        for (account, state) in left(op) {
            sightings.entry(account).or_default().push((at, state.turn));
        }
    }
    sightings.into_iter().map(|(account, it)| (account, HighWater::new(it.into_iter()))).collect()
}

/// The turn and coins of each account, going by the marks.
fn totals(history: &History) -> HashMap<u32, (i64, i64)> {
    let mut totals: HashMap<u32, (i64, i64)> = HashMap::new();
    for op in history.ops.iter().filter(|op| op.took_effect()) {
        let Action::Transfer(transfer) = &op.action else { continue };
        for (place, &account) in transfer.accounts.iter().enumerate() {
            let (turn, coins) = totals.entry(account).or_default();
            (*turn, *coins) = (*turn + 1, *coins + transfer.change(place));
        }
    }
    totals
}
