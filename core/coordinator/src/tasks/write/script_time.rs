//! Whether a leader may tell `TIME` to the scripts of a transaction across shards.
//!
//! A leader orders its time with the commits on its own keys alone. That is enough unless another
//! shard has a script, or a step that must keep its order. Then only a session can tell the time.
//!
//! If another shard has only [stamps](Step::is_stamp), the leader may tell the time as the anchor. It then runs
//! its scripts while the attempt holds every stamp, so after their earlier commits and before any later one.
//! Most scripts never ask for the time, so their shard is made the anchor only once it has refused a Prepare.

use tallyport_model::{
    Timestamp,
    step::{Op, Script, ScriptOp, Step, TIMED_WRITES, UNTOLD_TIME},
};

use super::Write;
use crate::{context::TaskContext, shard_batches::ShardBatch};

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
        self.timed_as_anchor = None;
        let batches = &mut self.shard_batches.batches;
        let has_script = |batch: &ShardBatch| batch.steps.iter().any(|it| it.script().is_some());
        let Some(first) = batches.iter().position(has_script) else { return };
        let is_elsewhere = |test: fn(&Step) -> bool| {
            let mut batches = batches.iter().enumerate();
            batches.any(|(index, batch)| index != first && batch.steps.iter().any(test))
        };
        let is_allowed = context.routes.directory.as_ref().is_some_and(|it| it.allows(UNTOLD_TIME));
        let is_spread = is_elsewhere(|step| step.script().is_some());
        if !is_spread && !is_elsewhere(Step::has_order) {
            // A script has no order to keep with the other commands of a batch.
            let is_stamping = is_elsewhere(Step::is_stamp)
                && self
                    .batch
                    .as_ref()
                    .is_none_or(|it| it.has_spread_command(&context.routes.slots));
            self.timed_as_anchor = (is_allowed && is_stamping).then_some(first);
        } else if is_allowed {
            batches.iter_mut().for_each(|batch| withhold_time(&mut batch.steps));
        } else if is_spread && self.batch.is_none() {
            // Every release heeds this, but it leaves lifetimes to the session too.
            let scripts = batches.iter_mut().flat_map(|batch| scripts_among(&mut batch.steps));
            scripts.for_each(|script| script.agreed = None);
        }
    }

    /// An attempt was outdated. Returns whether to try again, because that may have been only for want of the time.
    pub(super) fn move_anchor_to_scripts(&mut self) -> bool {
        self.timed_as_anchor.is_some_and(|index| index != self.anchor)
            && !std::mem::replace(&mut self.anchors_scripts, true)
    }
}

pub(super) fn withhold_time(steps: &mut [Step]) {
    scripts_among(steps).for_each(|script| script.wall = Timestamp(0));
}

fn scripts_among(steps: &mut [Step]) -> impl Iterator<Item = &mut Script> {
    steps.iter_mut().filter_map(|step| {
        let Op::Script(op) = &mut step.op else { return None };
        if let ScriptOp::Run(script) = &mut **op { Some(script) } else { None }
    })
}
