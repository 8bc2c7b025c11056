//! A participant's part of a batch of pipelined commands, which it may drop if the anchor is lost.
//!
//! A batch shares a transaction only to keep its order. Its *loose* keys are those that none of its
//! commands ties to another shard, and a lost anchor must not hold them. So for them this shard's log
//! has the last word, and the anchor's record only gives leave to apply them:
//!
//! - Nothing is revealed of such a key until the log has committed its write, or that it was dropped.
//! - The batch is acknowledged only once this shard has reported that it has logged its whole part.
//! - A drop leaves a record, so that the part is never taken for one that was applied.
//!
//! A drop can leave a gap in a pipeline, so it is the last resort. Somebody must be waiting for the
//! intent, and the anchor must have stayed silent while this shard's own log was working.

use std::collections::BTreeSet;

use tallyport_model::{
    Address, Blob, Instant, coverage,
    protocol::{Attempt, Refusal, ToCoordinator},
};

use super::records::Record;
use crate::{Effect, Leader, Tuning, eval::plan::Plan, ids::BatchId, outbox::Outbox, row_keys};

/// For an intent that has loose keys, the others.
pub type TiedKeys = Option<BTreeSet<Blob>>;

/// How far an intent with loose keys has got in giving up on its anchor.
#[derive(Clone, Copy)]
pub enum Patience {
    Untried,
    /// The anchor has been pushed. Its silence counts once this batch has committed, since a stalled
    /// disk that the two shards share is no sign that it is lost.
    AwaitingLog(BatchId),
    Until(Instant),
}

impl Patience {
    /// To be asked in each sweep after the first push.
    pub fn has_run_out(&mut self, now: Instant, tuning: &Tuning, outbox: &mut Outbox) -> bool {
        match *self {
            Patience::Untried => {
                outbox.expedite(outbox.open_batch());
                *self = Patience::AwaitingLog(outbox.open_batch());
            }
            Patience::AwaitingLog(batch) if outbox.has_committed(batch) => {
                *self = Patience::Until(now + tuning.stuck);
            }
            Patience::AwaitingLog(_) | Patience::Until(_) => {}
        }
        matches!(*self, Patience::Until(end) if end <= now)
    }
}

impl Leader {
    /// Whether it is giving the anchor of an inherited intent with loose keys its time to answer. A
    /// successor would start that time again, and a request cannot wait it out twice. No leader inherits
    /// more intents later, so this ends within two seconds in which its log works.
    pub fn is_timing_an_anchor(&self) -> bool {
        // A leader without intents may not sweep.
        self.is_patient && !self.intents.is_empty()
    }

    /// Drops the steps on an intent's loose keys. What is left is an ordinary intent.
    pub(crate) fn drop_loose_keys(&mut self, attempt: Attempt) {
        let mut intent = self.intents.remove(&attempt).expect("its anchor is silent");
        let tied = intent.tied.take().expect("it has loose keys");
        coverage::reached("a participant drops its part of a batch");
        // A successor that lacks this entry may yet apply them.
        for id in intent.plan.keys() {
            self.cache[id].certain_after = self.outbox.open_batch();
        }
        if self.txn_records.record(attempt).is_none() {
            self.txn_records.decide(attempt, Record::refused(&Refusal::Blocked), &mut self.outbox);
        }
        if tied.is_empty() {
            return self.discard_intent(attempt, intent);
        }
        coverage::reached("a participant keeps the keys that a command ties to other shards");
        // No batch has an ID, but a faulty peer's may, and the new plan will not keep it in the cache.
        let is_loose = |id| intent.plan.receipt == Some(id) || !tied.contains(&self.cache[id].name);
        let loose = Vec::from_iter(intent.requests.extract_if(.., |it| is_loose(it.lock.key)));
        self.locks.release(&intent.holder, &loose);
        let kept = intent.plan.steps.iter().filter(|step| tied.contains(&step.key));
        let plan = Plan::new(kept.cloned().collect(), None, &mut self.cache);
        std::mem::replace(&mut intent.plan, plan).finish(&mut self.cache);
        self.outbox.put(&row_keys::intent(attempt), &intent.row(None));
        self.intents.insert(attempt, intent);
        self.stop_awaiting(attempt, |key| !tied.contains(key));
    }

    /// Tells a coordinator that this shard has applied its whole part, once that is in the log.
    pub(crate) fn report_applied(&mut self, attempt: Attempt, to: Address) {
        let message = ToCoordinator::Applied { attempt };
        self.outbox.send_after(self.outbox.open_batch(), Effect::Reply { to, message });
    }

    /// Repeats that report. The attempt is known to have committed, so its part was applied if it was
    /// resolved and left no record. An attempt that is forgotten may have been dropped.
    pub(crate) fn repeat_applied(&mut self, attempt: Attempt, to: Address) {
        if self.txn_records.has_resolved(attempt) {
            coverage::reached("a participant says again that it has applied its part");
            self.report_applied(attempt, to);
        }
    }
}
