//! Running a simple read that is not basic on a bare key, with no plan and with little work.

use tallyport_model::{
    collections::{MAX_ROWS, sorted_set::MAX_LISTED},
    cpu_cost::CpuCost,
    step::{Output, Reason, Step},
};

use super::{Spent, need::Need};
use crate::{
    eval::ordered::Purpose,
    ids::KeyId,
    limits::{cost::MAX_OUTPUT_BYTES, glance::MAX_GLANCED_ROWS},
    mvcc::{cache::Cache, overlay::Overlay},
};

/// The step's output on the key's newest value. There is none unless all that it needs is in memory and
/// takes about `room` bytes at most. A plan must then run it, which knows how to load and to make room.
pub fn glance(step: &Step, id: KeyId, room: usize, cache: &Cache) -> Option<Output> {
    let (key, mut spent) = (&cache[id], Spent::new(Purpose::Glance));
    match Need::of(&step.op) {
        // Such a step finds out for itself which rows it lacks. It begins with most of its limits spent.
        Need::Rows { .. } => {
            spent.rows.rows = MAX_ROWS - MAX_GLANCED_ROWS.get();
            spent.rows.bytes = MAX_OUTPUT_BYTES.saturating_sub(room);
            spent.rows.draws = MAX_LISTED;
        }
        // mutant: glance_needs_fields
        need => _ = need.bytes_if_loaded(key).filter(|&bytes| bytes <= room)?,
    }
    CpuCost::Step.count();
    let mut overlay = Overlay { huge: cache.is_huge(id), ..Overlay::of(key) };
    let output = spent.run(&mut overlay, key, step, &cache.cost);
    (spent.rows.missing.is_empty() && spent.rows.deduced.is_empty()).then_some(())?;
    match output {
        Ok(output) => Some(output),
        Err(Reason::WrongType) => Some(Output::Failed(Reason::WrongType)),
        // mutant: glance_leaves_limits_to_plan
        Err(_) => None,
    }
}
