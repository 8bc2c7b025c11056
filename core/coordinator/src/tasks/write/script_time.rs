//! Whether a leader may tell `TIME` to the scripts of a transaction across shards.
//!
//! A leader orders its time with the commits on its own keys alone. That is enough unless another
//! shard has a script, or a step that must keep its order. Then only a session can tell the time.

use tallyport_model::{
    Timestamp,
    step::{Op, ScriptOp, Step},
};

use super::Write;

impl Write {
    pub(super) fn withhold_unordered_time(&mut self) {
        let batches = &mut self.shard_batches.batches;
        let shards_with =
            |test: fn(&Step) -> bool| batches.iter().filter(|it| it.steps.iter().any(test)).count();
        let scripted = shards_with(|step| step.script().is_some());
        if scripted == 0 || shards_with(|step| step.script().is_some() || step.has_order()) == 1 {
            return;
        }
        for step in batches.iter_mut().flat_map(|batch| &mut batch.steps) {
            if let Op::Script(op) = &mut step.op
                && let ScriptOp::Run(script) = &mut **op
            {
                script.wall = Timestamp(0);
            }
        }
    }
}
