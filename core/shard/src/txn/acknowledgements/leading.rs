//! How a leader learns what its voters have, and so whom it may answer.

use tallyport_model::Instant;

use crate::{Leader, ids::BatchId};

impl Leader {
    /// Takes how many batches each voter has on its disk, and how many it may have been sent. Call it in
    /// every turn.
    #[inline]
    pub fn note_voters(&mut self, reach: impl Iterator<Item = (u64, u64)>, now: Instant) {
        if !self.acknowledgements.needs_voters(now, &self.outbox) {
            return;
        }
        let batch = |count| BatchId(self.outbox.inherited().0 + count);
        self.acknowledgements.voters.clear();
        self.acknowledgements.voters.extend(reach.map(|(has, sent)| (batch(has), batch(sent))));
        // The answer must arrive before the anchor, which allows all of the grace, asks again.
        let patience = self.tuning.resend + self.tuning.grace / 2;
        self.acknowledgements.answer(now, patience, &mut self.outbox);
    }
}
