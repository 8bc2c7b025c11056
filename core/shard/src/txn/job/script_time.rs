//! The time that a leader tells its scripts, which must not run backwards along the commits on a key.
//!
//! A script keeps its time over its runs until one of its keys is written. If each run had a new time, a
//! script that names a key or a member by the time would always have another to load.

use tallyport_model::{
    Clock, Timestamp,
    step::{Op, ScriptOp, Step},
};

use crate::{eval::plan::Plan, ids::BatchId, mvcc::cache::Cache};

/// When a job's scripts were last told the time.
#[derive(Default)]
pub struct ScriptTime {
    /// The batch that was open then.
    told_in: Option<BatchId>,
    delegated_commits: u64,
}

impl ScriptTime {
    /// For a member of a delegation: takes how many members this anchor has committed. Any of those may have
    /// written the delegated key, which is on another shard.
    pub(super) fn follow_delegations(&mut self, commits: u64) {
        if std::mem::replace(&mut self.delegated_commits, commits) != commits {
            self.told_in = None;
        }
    }

    /// Whether one of the plan's keys may have been written since. Their versions cannot tell, since another
    /// anchor may have told a later time and yet chosen a timestamp that is below this shard's clock.
    pub(super) fn is_stale(&self, plan: &Plan, cache: &Cache) -> bool {
        // mutant: time_follows_late_resolve
        self.told_in.is_none_or(|told| plan.keys().any(|key| cache[key].written_in >= told))
    }

    /// Gives the scripts among these steps the present time, if theirs is stale. Returns whether it has.
    pub(super) fn renew(
        &mut self,
        steps: &mut [Step],
        plan: &Plan,
        cache: &Cache,
        open: BatchId,
        clock: &Clock,
    ) -> bool {
        if !self.is_stale(plan, cache) {
            return false;
        }
        self.told_in = Some(open);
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
