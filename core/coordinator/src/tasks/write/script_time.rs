//! Whether a leader may tell `TIME` to the scripts of a transaction across shards.
//!
//! A leader orders its time with the commits on its own keys alone. That is enough unless another
//! shard has a script, or a step that must keep its order. Then only a session can tell the time.

use tallyport_model::{
    Timestamp,
    step::{Op, ScriptOp, Step, TIMED_WRITES, UNTOLD_TIME},
};

use super::Write;
use crate::context::TaskContext;

impl Write {
    /// The last release knows no such check, and keeps no order in the time either.
    pub(super) fn drop_timed_checks(&mut self, context: &TaskContext) {
        if !context.routes.directory.as_ref().is_some_and(|it| it.allows(TIMED_WRITES)) {
            for batch in &mut self.shard_batches.batches {
                batch.steps.retain(|step| step.timed().is_none());
            }
        }
    }

    pub(super) fn withhold_unordered_time(&mut self, context: &TaskContext) {
        let batches = &mut self.shard_batches.batches;
        let shards_with =
            |test: fn(&Step) -> bool| batches.iter().filter(|it| it.steps.iter().any(test)).count();
        let scripted = shards_with(|step| step.script().is_some());
        if scripted == 0 || shards_with(|step| step.script().is_some() || step.has_order()) == 1 {
            return;
        }
        let is_allowed = context.routes.directory.as_ref().is_some_and(|it| it.allows(UNTOLD_TIME));
        for step in batches.iter_mut().flat_map(|batch| &mut batch.steps) {
            if let Op::Script(op) = &mut step.op
                && let ScriptOp::Run(script) = &mut **op
            {
                if is_allowed {
                    script.wall = Timestamp(0);
                } else if scripted > 1 && self.batch.is_none() {
                    // Every release heeds this, but it leaves lifetimes to the session too.
                    script.agreed = None;
                }
            }
        }
    }
}
