//! The intents that a [split](crate::split) gives to the child, which inherits them as a new leader does.

use tallyport_model::{Instant, Slot, coverage, protocol::Attempt, rows::Change};

use super::{Intent, Intents};
use crate::{Tuning, mvcc::cache::Cache, outbox::Outbox, row_keys, txn::context::TxnContext};

impl Intent {
    /// Tells a simulation which ways of sharing a key have met a cut.
    fn note_sharing(&self) {
        for request in &self.requests {
            if request.is_delegated_overwrite() {
                coverage::reached("split: a delegated string's intent is carried");
            } else if request.delegated_amount().is_some() {
                coverage::reached("split: a delegated counter's intent is carried");
            } else if request.claim != Default::default() {
                coverage::reached("split: an intent that shares a collection is carried");
            }
        }
        if self.has_step(|step| step.loan().is_some()) {
            coverage::reached("split: a loan is carried");
        }
    }

    fn allows_cut_at(&self, at: Slot, cache: &Cache) -> bool {
        let goes = self.participant >= at;
        let mut keys = self.keys();
        let is_held = self.spans_shard() || goes && self.commit.is_some();
        !is_held && keys.all(|id| (cache[id].slot >= at) == goes)
    }
}

impl Intents {
    /// Whether each intent lies wholly on one side of this slot, and none that would go is half resolved.
    pub fn can_divide_at(&self, at: Slot, cache: &Cache) -> bool {
        self.values().all(|intent| intent.allows_cut_at(at, cache))
    }

    /// Whether an intent that is not about to end rules out a cut at this slot.
    pub fn is_stuck_across(&self, at: Slot, cache: &Cache, now: Instant, tuning: &Tuning) -> bool {
        self.values().any(|it| it.has_ignored_pushes(now, tuning) && !it.allows_cut_at(at, cache))
    }

    /// Whether a cut at this slot would give the attempt's intent to the child.
    pub fn would_go(&self, attempt: &Attempt, at: Slot, cache: &Cache) -> bool {
        self.get(attempt).is_some_and(|it| it.participant >= at && it.allows_cut_at(at, cache))
    }

    /// Writes the rows of the intents from this slot on, until `ledger` is larger than `max_bytes`.
    pub fn copy_from(&self, at: Slot, cache: &Cache, ledger: &mut Outbox, max_bytes: usize) {
        for attempt in self.starting_at(at) {
            let intent = &self.open[&attempt];

            // mutant: split_carries_intents
            intent.log(true, cache, ledger);
            intent.emptied.iter().for_each(|at| ledger.put(&row_keys::emptied(attempt), at));
            if ledger.size() > max_bytes {
                return;
            }
        }
    }

    /// Lets those intents go. They are not resolved, so this shard must not
    /// remember them as it does the others.
    pub fn release_from(&mut self, at: Slot, ctx: &mut TxnContext) {
        for attempt in self.starting_at(at) {
            coverage::reached("split: an intent is carried");
            let mut intent = self.open.remove(&attempt).expect("it was just found");
            intent.note_sharing();
            ctx.outbox.log(Change::Delete { row: row_keys::CARRIED });
            ctx.outbox.log(Change::Delete { row: &row_keys::intent(attempt) });
            if intent.emptied.is_some() {
                ctx.outbox.log(Change::Delete { row: &row_keys::emptied(attempt) });
            }
            ctx.locks.release(&intent.holder, &intent.requests);
            intent.unpin(ctx.cache);
        }
    }

    fn starting_at(&self, at: Slot) -> Vec<Attempt> {
        let mut attempts = self.matching(|_, intent| intent.participant >= at);
        attempts.sort_unstable();
        attempts
    }
}
