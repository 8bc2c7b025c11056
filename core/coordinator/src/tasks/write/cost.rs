//! What a write will cost its shards, as far as its steps tell.
//!
//! A shard's admission window counts requests, which is fair only among small ones. A write that
//! carries many bytes or touches many rows is also admitted by its weight.

use tallyport_model::{
    Threshold,
    step::{Op, Step, WriteOp, weigh},
};

/// Writes that touch no more rows than this are bounded well enough by their number.
const FEW_ROWS: Threshold = Threshold::new(128, 4);
/// Each row of a larger write weighs about what it will take in a cache. Each key weighs as much
/// again, since it has an entry and a lock of its own.
const ROW_WEIGHT: usize = 160;
/// No request draws more members than this from one shard.
const MOST_POPPED: u64 = 100_000;

pub struct Cost {
    /// Its weight among the large writes.
    pub bytes: usize,
    pub has_many_rows: bool,
    /// How many keys it names, if it has many rows. One that several steps in a row name counts once.
    pub keys: usize,
}

impl Cost {
    #[inline]
    pub fn of(steps: &[Step]) -> Cost {
        // A retry begins with reservations, which must not make it larger than its first try.
        let reservations =
            steps.iter().take_while(|step| matches!(step.op, Op::Reserve(_))).count();
        let steps = &steps[reservations..];
        let (bytes, rows) = (weigh(steps), steps.iter().map(rows_of).sum::<usize>());
        if rows <= FEW_ROWS.get() {
            return Cost { bytes, has_many_rows: false, keys: 0 };
        }
        let keys = steps.chunk_by(|a, b| a.key == b.key).count();
        Cost { bytes: bytes + (rows + keys) * ROW_WEIGHT, has_many_rows: true, keys }
    }
}

fn rows_of(step: &Step) -> usize {
    match &step.op {
        Op::WriteOp { edit, .. } if let WriteOp::Draw { count, .. } = **edit => {
            count.clamp(1, MOST_POPPED) as usize
        }
        _ => 1,
    }
}
