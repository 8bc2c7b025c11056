//! Keeping what a trial made of a step, so that the step need not run again.
//!
//! A step on a partly loaded collection is [tried](crate::eval::ordered) to learn which rows it lacks.
//! Most lack none, and are evaluated a moment later on the very same rows.

use tallyport_model::{Timestamp, coverage, step::Output};

use super::{Plan, Spent};
use crate::{
    eval::ordered::{Purpose, RowWork},
    limits::plan_memo::MAX_BYTES,
    mvcc::{header::Value, key::Key, overlay::Overlay, undo_log::Chain},
};

/// The result of the first step on some key.
pub struct Memo {
    number: usize,
    /// Every commit to the key changes one of these.
    state: (Timestamp, Chain, Value),
    /// This falls if the cache sheds a row that the step replaces, which needs no commit.
    old_rows: usize,
    overlay: Overlay,
    output: Output,
    work: RowWork,
}

impl Memo {
    pub fn new(
        number: usize,
        key: &Key,
        overlay: Overlay,
        output: Output,
        work: RowWork,
    ) -> Option<Box<Memo>> {
        (work.bytes <= MAX_BYTES).then(|| {
            let (state, old_rows) = (state_of(key), old_rows_at_hand(key, &overlay, &work));
            Box::new(Memo { number, state, old_rows, overlay, output, work })
        })
    }
}

fn state_of(key: &Key) -> (Timestamp, Chain, Value) {
    (key.version, key.past(), key.value.clone())
}

/// How many of the stored rows that a step replaces are in memory or were deduced. A commit would
/// take any other for one that does not exist.
fn old_rows_at_hand(key: &Key, overlay: &Overlay, work: &RowWork) -> usize {
    if overlay.deletes_all_fields {
        return 0;
    }
    let in_memory = overlay.fields.iter().filter(|(row, _)| key.fields.row(row).is_some());
    let only_deduced = work.deduced.iter().filter(|(row, _)| key.fields.row(row).is_none());
    in_memory.count() + only_deduced.count()
}

impl Plan {
    /// Does to `overlay` what the step with this number would, if that is known.
    #[inline]
    pub(super) fn recall(
        &self,
        number: usize,
        overlay: &mut Overlay,
        key: &Key,
        spent: &mut Spent,
    ) -> Option<Output> {
        let memo = self.extras.as_ref()?.memo.borrow_mut().take_if(|it| it.number == number)?;
        let is_newest =
            overlay.fields.is_empty() && overlay.value == key.value && overlay.meta == key.meta;
        // mutant: memo_heeds_turn
        if overlay.turn != memo.overlay.turn {
            return None;
        }
        let is_measured_as_notes = overlay.sharing.is_some() && spent.rows.purpose == Purpose::Vote;
        if is_measured_as_notes || overlay.sharing != memo.overlay.sharing {
            return None;
        }
        if !is_newest || memo.state != state_of(key) || spent.rows.rows > 0 {
            return None;
        }
        // mutant: memo_outlives_rows
        if memo.old_rows != old_rows_at_hand(key, &memo.overlay, &memo.work) {
            return None;
        }
        coverage::reached("a step's trial stands for its evaluation");
        let RowWork { is_replay, purpose, .. } = spent.rows;
        (*overlay, spent.rows) = (memo.overlay, memo.work);
        (spent.rows.is_replay, spent.rows.purpose) = (is_replay, purpose);
        Some(memo.output)
    }
}
