//! The time that a leader tells its scripts, which must not run backwards along the commits on a key.
//!
//! A script keeps its time over its runs until one of its keys is written. If each run had a new time, a
//! script that names a key or a member by the time would always have another to load.

use tallyport_model::{
    Clock, Timestamp,
    step::{Op, ScriptOp, Step},
};

use crate::{eval::plan::Plan, mvcc::cache::Cache};

/// What the hybrid clock read when a job's scripts were last told the time.
#[derive(Default)]
pub struct ScriptTime(Option<Timestamp>);

impl ScriptTime {
    /// Gives the scripts among these steps the present time, unless the time that they have is later
    /// than every commit on the plan's keys. Returns whether it has.
    pub(super) fn renew(
        &mut self,
        steps: &mut [Step],
        plan: &Plan,
        cache: &Cache,
        clock: &Clock,
    ) -> bool {
        let newest = plan.keys().map(|key| cache[key].version).max().unwrap_or_default();
        if self.0 >= Some(newest) {
            return false;
        }
        self.0 = Some(clock.reading().max(newest));
        // Zero leaves `TIME` to the session, which alone can order one time on several shards.
        let time = clock.script_time().unwrap_or_default();
        for step in steps {
            if let Op::Script(op) = &mut step.op
                && let ScriptOp::Run(script) = &mut **op
                && script.wall != Timestamp(0)
            {
                script.wall = time;
                // A lifetime counts from no earlier than the time that the script is told.
                if let Some([_, latest]) = &mut script.agreed {
                    *latest = (*latest).max((time.0 / 1_000_000) as i64);
                }
            }
        }
        true
    }
}
