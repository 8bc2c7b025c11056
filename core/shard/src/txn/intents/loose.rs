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
    Blob, coverage,
    protocol::{Attempt, Refusal},
};

use super::{Intents, Patience};
use crate::{
    Tuning,
    eval::plan::Plan,
    txn::{context::TxnContext, records::Record},
};

impl Intents {
    /// Whether the leader is giving the anchor of an inherited intent with loose keys its time to answer. A
    /// successor would start that time again, and a request cannot wait it out twice. No leader inherits
    /// more intents later, so this ends within two seconds in which its log works.
    pub fn is_timing_an_anchor(&self) -> bool {
        // A leader without intents may not sweep.
        // mutant: transfer_in_mid_patience
        self.is_patient && !self.open.is_empty()
    }

    /// The intents with loose keys whose anchors have had their time.
    pub fn stranded_batches(&self) -> Vec<Attempt> {
        self.matching(|_, it| it.tied.is_some() && matches!(it.patience, Patience::Spent))
    }

    /// The last leader had given up on the anchors of these, so each gets only one more push.
    pub fn shorten_patience(&mut self, attempts: &[Attempt], tuning: &Tuning) {
        for attempt in attempts {
            if let Some(intent) = self.open.get_mut(attempt) {
                coverage::reached("a transferee is told that an anchor has had its time");
                intent.patience = Patience::Until(intent.suspect_at + tuning.resend);
            }
        }
    }

    /// Drops the steps on an intent's loose keys. What is left is an ordinary intent, and its keys
    /// are returned, unless nothing is left.
    pub(in crate::txn) fn drop_loose_keys(
        &mut self,
        attempt: Attempt,
        ctx: &mut TxnContext,
    ) -> Option<BTreeSet<Blob>> {
        let mut intent = self.open.remove(&attempt).expect("its anchor is silent");
        let tied = intent.tied.take().expect("it has loose keys");
        coverage::reached("a participant drops its part of a batch");
        // A successor that lacks this entry may yet apply them.
        // mutant: loose_drop_logged
        for id in intent.keys() {
            ctx.cache[id].certain_after = ctx.outbox.open_batch();
        }
        // mutant: loose_drop_recorded
        if ctx.txn_records.record(attempt).is_none() {
            ctx.txn_records.decide(attempt, Record::refused(&Refusal::Blocked), ctx.outbox);
        }
        // mutant: tied_keys_kept
        if tied.is_empty() {
            self.discard_intent(attempt, intent, ctx);
            return None;
        }
        coverage::reached("a participant keeps the keys that a command ties to other shards");
        // No batch has an ID, but a faulty peer's may, and the new plan will not keep it in the cache.
        let receipt = intent.make_plan(ctx.cache).receipt;
        let is_loose = |id| receipt == Some(id) || !tied.contains(&ctx.cache[id].name);
        let loose = Vec::from_iter(intent.requests.extract_if(.., |it| is_loose(it.lock.key)));
        ctx.locks.release(&intent.holder, &loose);
        let old = intent.make_plan(ctx.cache);
        let kept = old.steps.iter().filter(|step| tied.contains(&step.key));
        let plan = Plan::new(kept.cloned().collect(), None, ctx.cache);
        old.replace_keeping_choices(plan, ctx.cache);
        intent.log(true, ctx.cache, ctx.outbox);
        self.open.insert(attempt, intent);
        Some(tied)
    }
}
