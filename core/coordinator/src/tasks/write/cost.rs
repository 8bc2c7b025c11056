//! What a write will cost its shards, as far as its steps tell.
//!
//! A shard's admission window counts requests, which is fair only among small ones. A write that
//! carries many bytes or touches many rows is also admitted by its weight.

use tallyport_model::step::{Op, StepRef, StepsRef, Traits, WriteOp};

use crate::limits::{FEW_ROWS, MOST_POPPED, ROW_WEIGHT};

pub struct Cost {
    /// Its weight among the large writes.
    pub bytes: usize,
    pub has_many_rows: bool,
    /// How many keys it names, if it has many rows. One that several steps in a row name counts once.
    pub keys: usize,
}

impl Cost {
    #[inline]
    pub fn of(steps: StepsRef) -> Cost {
        match steps.len() <= FEW_ROWS.get() && !steps.has(Traits::RARE) {
            true => Cost { bytes: steps.weight(), has_many_rows: false, keys: 0 },
            false => Cost::step_by_step(steps),
        }
    }

    #[inline(never)]
    fn step_by_step(mut steps: StepsRef) -> Cost {
        // A retry begins with reservations, which must not make it larger than its first try.
        if steps.has(Traits::RESERVE) {
            let is_reservation = |step: &StepRef| matches!(step.rare_op(), Some(Op::Reserve(_)));
            steps = steps.split_at(steps.iter().take_while(is_reservation).count()).1;
        }
        let (bytes, rows) = (steps.weight(), steps.iter().map(rows_of).sum::<usize>());
        if rows <= FEW_ROWS.get() {
            return Cost { bytes, has_many_rows: false, keys: 0 };
        }
        let neighbours = steps.iter().zip(steps.iter().skip(1));
        let keys = 1 + neighbours.filter(|(step, next)| !step.has_key_of(*next)).count();
        Cost { bytes: bytes + (rows + keys) * ROW_WEIGHT, has_many_rows: true, keys }
    }
}

fn rows_of(step: StepRef) -> usize {
    match step.writes().then(|| step.rare_op()).flatten() {
        Some(Op::WriteOp { edit, .. }) if let WriteOp::Draw { count, .. } = *edit => {
            count.clamp(1, MOST_POPPED) as usize
        }
        _ => 1,
    }
}
