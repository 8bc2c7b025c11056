//! A leader's proposals, from their append until the engine has stored them.
//!
//! The owner knows a proposal by its number within the term, and never sees a log index.

use std::collections::VecDeque;

use tallyport_model::{consistency::Consistency, verify};

use crate::{api::Effect, context::Context};

#[derive(Default)]
pub(crate) struct Proposals {
    proposed: u64,
    committed: u64,
    /// The index of the latest proposal.
    last_index: u64,
    /// The indexes of the latest proposals, back to the oldest that is not yet stored.
    unstored: VecDeque<u64>,
}

impl Proposals {
    pub fn in_flight(&self) -> u64 {
        self.proposed - self.committed
    }

    pub fn push(&mut self, index: u64) {
        self.proposed += 1;
        self.last_index = index;
        self.unstored.push_back(index);
    }

    /// Tells the owner of the proposals that the commit index has passed.
    #[inline]
    pub fn report_committed(&mut self, ctx: &mut Context) {
        while self.in_flight() > 0
            && self.unstored[self.unstored.len() - self.in_flight() as usize] <= ctx.committed()
        {
            self.committed += 1;
            ctx.news.committed = self.committed;
        }
    }

    /// Tells the owner of the proposals through the index `stored`.
    pub fn report_stored(&mut self, ctx: &mut Context, stored: u64) {
        self.report_committed(ctx);
        let newly_stored = self.unstored.partition_point(|&index| index <= stored);
        if newly_stored > 0 {
            self.unstored.drain(..newly_stored);
            ctx.queue_news();
            ctx.effects.push(Effect::Stored(self.stored()));
        }
    }

    /// At least so many proposals are at or before this index.
    pub fn count_through(&self, index: u64) -> u64 {
        self.proposed.saturating_sub(self.last_index.saturating_sub(index))
    }

    fn stored(&self) -> u64 {
        self.proposed - self.unstored.len() as u64
    }

    pub fn verify(&self, ctx: &Context) -> Consistency {
        verify!(self.stored() <= self.committed, "a proposal was stored before it was committed");
        let reported = self.unstored.iter().take((self.committed - self.stored()) as usize);
        verify!(
            reported.max().is_none_or(|&index| index <= ctx.committed()),
            "a proposal beyond the commit index was reported as committed"
        );
        Ok(())
    }
}
