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
    #[cold]
    pub(super) fn withhold_unordered_time(&mut self) {
        let parts = &self.parts;
        let shards_with = |test: fn(&Step) -> bool| {
            let has_one = |part: &_| parts.steps(part).iter().any(|it| test(&it.to_step()));
            parts.iter().filter(|part| has_one(part)).count()
        };
        if parts.len() == 1
            || shards_with(|step| step.script().is_some()) == 0
            || shards_with(|step| step.script().is_some() || step.has_order()) == 1
        {
            return;
        }
        self.parts.edit_steps(|step| {
            if let Op::Script(op) = &mut step.op
                && let ScriptOp::Run(script) = &mut **op
            {
                script.wall = Timestamp(0);
            }
        });
    }
}
