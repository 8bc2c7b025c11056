//! Shared adds: many attempts may hold one counter, so long as no order of their outcomes could
//! break a guard or overflow.
//!
//! While adds are pending the counter lies in a known range. Each attempt's guards and adds boil
//! down to the values from which it could start, so admitting one is a comparison of ranges,
//! however many are pending.

use std::collections::BTreeMap;

use tallyport_model::step::{OpRef, Reason, StepError};

use crate::{eval::bounds::bounds_of, locks::access::Access};

const MIN: i128 = i64::MIN as i128;
const MAX: i128 = i64::MAX as i128;

/// One attempt's steps on one counter.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Escrow {
    amount: i128,
    /// The least and the most that the counter may hold just before these steps.
    least: i128,
    most: i128,
    /// The steps that set those bounds.
    too_low: Option<StepError>,
    too_high: Option<StepError>,
    /// Whether any of the steps returns the counter's value.
    pub returns_value: bool,
}

/// What all the attempts that are pending on one counter come to.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Pool {
    /// The sums of the debits and of the credits.
    falls: i128,
    rises: i128,
    /// The limits that the attempts' guards put on the counter's range.
    floors: Limits,
    ceilings: Limits,
}

/// How many attempts set each limit. The limits of a 64-bit integer bind everybody, and are left out.
#[derive(Debug, Default, PartialEq, Eq)]
struct Limits(BTreeMap<i128, u32>);

impl Limits {
    fn add(&mut self, limit: i128) {
        *self.0.entry(limit).or_default() += 1;
    }

    fn remove(&mut self, limit: i128) {
        let count = self.0.get_mut(&limit).expect("only a limit that was added is removed");
        *count -= 1;
        if *count == 0 {
            self.0.remove(&limit);
        }
    }
}

impl Pool {
    pub fn add(&mut self, escrow: &Escrow) {
        let (floor, ceiling) = escrow.limits();
        self.falls += escrow.amount.min(0);
        self.rises += escrow.amount.max(0);
        if floor > MIN {
            self.floors.add(floor);
        }
        if ceiling < MAX {
            self.ceilings.add(ceiling);
        }
    }

    pub fn remove(&mut self, escrow: &Escrow) {
        let (floor, ceiling) = escrow.limits();
        self.falls -= escrow.amount.min(0);
        self.rises -= escrow.amount.max(0);
        if floor > MIN {
            self.floors.remove(floor);
        }
        if ceiling < MAX {
            self.ceilings.remove(ceiling);
        }
    }

    pub fn pending(&self) -> Pending {
        let floor = self.floors.0.last_key_value().map_or(MIN, |(&floor, _)| floor);
        let ceiling = self.ceilings.0.first_key_value().map_or(MAX, |(&ceiling, _)| ceiling);
        Pending { falls: self.falls, rises: self.rises, floor, ceiling }
    }
}

/// All that a newcomer must know of the attempts that are pending on a counter.
#[derive(Clone, Copy)]
pub struct Pending {
    falls: i128,
    rises: i128,
    floor: i128,
    ceiling: i128,
}

impl Pending {
    pub const NONE: Pending = Pending { falls: 0, rises: 0, floor: MIN, ceiling: MAX };

    pub fn include(&mut self, escrow: &Escrow) {
        let (floor, ceiling) = escrow.limits();
        self.falls += escrow.amount.min(0);
        self.rises += escrow.amount.max(0);
        (self.floor, self.ceiling) = (self.floor.max(floor), self.ceiling.min(ceiling));
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Every guard holds, however the pending adds end.
    Granted,
    /// This step fails, however they end.
    Refused(StepError),
    /// It depends on how they end.
    Uncertain,
}

impl Escrow {
    /// That of no steps.
    pub const EMPTY: Escrow = Escrow {
        amount: 0,
        least: MIN,
        most: MAX,
        too_low: None,
        too_high: None,
        returns_value: false,
    };

    /// Takes in the next step, unless that is no operation on a counter.
    #[inline(always)]
    pub fn include<'a>(&mut self, step: impl Access<'a>) -> Option<()> {
        let op = step.on_counter()?;
        self.returns_value |= step.answered() && !matches!(op, OpRef::Guard { .. });
        let ((least, most), reason) = match op {
            OpRef::Get { .. } => return Some(()),
            OpRef::Add { amount, .. } => {
                self.amount += i128::from(amount);
                ((MIN, MAX), Reason::Overflow)
            }
            OpRef::Guard { test, .. } => (bounds_of(test)?, Reason::Guard),
            _ => return None,
        };
        // None of these can overflow, since a request has far fewer than 2^62 steps.
        let [least, most] = [least, most].map(|bound| bound.wrapping_sub(self.amount));
        let fault = Some(StepError { reason, position: step.position() });
        if least > self.least {
            (self.least, self.too_low) = (least, fault);
        }
        if most < self.most {
            (self.most, self.too_high) = (most, fault);
        }
        Some(())
    }

    /// All that the steps add. If they can succeed at all, this is exact modulo 2^64.
    pub fn amount(&self) -> i64 {
        self.amount as i64
    }

    /// May this attempt join those `pending` on a counter whose settled value is `value`?
    pub fn judge(&self, value: i64, pending: Pending) -> Verdict {
        let (low, high) = (i128::from(value) + pending.falls, i128::from(value) + pending.rises);
        // mutant: escrow_holders
        let floor = self.limits().0.max(pending.floor);
        let ceiling = self.limits().1.min(pending.ceiling);
        match (self.too_low, self.too_high) {
            (Some(fault), _) if high < self.least => Verdict::Refused(fault),
            (_, Some(fault)) if low > self.most => Verdict::Refused(fault),
            _ if low + self.amount.min(0) >= floor && high + self.amount.max(0) <= ceiling => {
                Verdict::Granted
            }
            _ => Verdict::Uncertain,
        }
    }

    /// The bounds on the counter's range once this attempt's own amount is part of it.
    fn limits(&self) -> (i128, i128) {
        (self.least + self.amount.min(0), self.most + self.amount.max(0))
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::step::{Op, Step, Test};

    use super::*;

    fn escrow(ops: &[Op]) -> Escrow {
        let step = |(op, position): (&Op, u32)| Step {
            key: "k".into(),
            op: op.clone(),
            position,
            answered: false,
        };
        let mut escrow = Escrow::EMPTY;
        ops.iter().zip(1..).for_each(|it| escrow.include(&step(it)).unwrap());
        escrow
    }

    fn pool_of(pending: &[Escrow]) -> Pool {
        let mut pool = Pool::default();
        pending.iter().for_each(|escrow| pool.add(escrow));
        pool
    }

    fn add(amount: i64) -> Op {
        Op::Add { field: None, amount }
    }

    fn take(amount: i64) -> Escrow {
        escrow(&[Op::Guard { field: None, test: Test::AtLeast(amount) }, add(-amount)])
    }

    #[test]
    fn the_last_unit_is_neither_oversold_nor_falsely_sold_out() {
        assert_eq!(take(1).judge(2, pool_of(&[take(1)]).pending()), Verdict::Granted);
        assert_eq!(take(1).judge(2, pool_of(&[take(1), take(1)]).pending()), Verdict::Uncertain);
        let sold_out = Verdict::Refused(StepError { reason: Reason::Guard, position: 1 });
        assert_eq!(take(3).judge(2, pool_of(&[take(1)]).pending()), sold_out);
    }

    #[test]
    fn an_unguarded_add_may_not_break_a_pending_guard() {
        assert_eq!(escrow(&[add(-1)]).judge(5, pool_of(&[take(5)]).pending()), Verdict::Uncertain);
        assert_eq!(escrow(&[add(1)]).judge(5, pool_of(&[take(5)]).pending()), Verdict::Granted);
    }

    #[test]
    fn a_guard_binds_the_others_only_until_the_last_of_its_kind_leaves() {
        let choosy = escrow(&[Op::Guard { field: None, test: Test::AtLeast(9) }]);
        let mut pool = pool_of(&[choosy, choosy, take(1)]);
        pool.remove(&choosy);
        assert_eq!(take(1).judge(10, pool.pending()), Verdict::Uncertain);
        pool.remove(&choosy);
        assert_eq!(take(9).judge(10, pool.pending()), Verdict::Granted);
        assert_eq!(take(10).judge(10, pool.pending()), Verdict::Uncertain);
    }

    #[test]
    fn no_intermediate_sum_may_overflow() {
        let there_and_back = escrow(&[add(10), add(-10)]);
        let pending = [escrow(&[add(5)])];
        assert_eq!(
            there_and_back.judge(i64::MAX - 15, pool_of(&pending).pending()),
            Verdict::Granted
        );
        assert_eq!(
            there_and_back.judge(i64::MAX - 14, pool_of(&pending).pending()),
            Verdict::Uncertain
        );
    }
}
