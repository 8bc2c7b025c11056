//! The third round of a [batch](tallyport_model::request::Request::MergedWrite) of pipelined commands.
//!
//! A participant whose anchor is silent may drop its loose keys, even after the anchor has committed.
//! So the batch is acknowledged only when each such participant has logged its part as applied.
//!
//! Which keys are loose depends on the division of the slots, so each attempt works that out for itself.
//! No split divides an open intent, so the answer holds for as long as the attempt lasts.

use std::{collections::BTreeSet, time::Duration};

use tallyport_model::{
    Blob, GroupId, Instant, SlotMap, coverage,
    protocol::ToShard,
    request::{Answer, Ties},
    step::{Outputs, StepsRef},
};

use super::Write;
use crate::{context::TaskContext, deadline::Deadline, progress::Progress};

#[derive(Default)]
pub struct Batch {
    ties: Ties,
    /// The keys that those tie to another shard in this attempt. All others are loose.
    tied: BTreeSet<Blob>,
    /// The participants of this attempt that may drop something, and have not said that they did not.
    awaited: Vec<GroupId>,
    /// The outputs, once the anchor has committed.
    outputs: Option<Outputs>,
}

impl Batch {
    /// What to tell a participant in its Prepare: its tied keys, if it has any loose one.
    #[inline(never)]
    pub fn prepare(&mut self, shard: GroupId, steps: StepsRef) -> Option<BTreeSet<Blob>> {
        let keys = || steps.iter().map(|step| step.key());
        if keys().all(|key| self.tied.contains(key)) {
            return None;
        }
        self.awaited.push(shard);
        Some(keys().filter_map(|key| self.tied.get(key)).cloned().collect())
    }

    /// Whether the two rounds that are left would leave it in doubt, if each took a little longer than
    /// its Prepares have. A deadline allows only for one.
    pub fn would_end_late(&self, round: Duration, deadline: Deadline, now: Instant) -> bool {
        // mutant: third_round_in_time
        !self.awaited.is_empty() && deadline.is_overdue(now + round * 5 / 2)
    }

    /// A new attempt begins, whose steps are divided by these slots.
    #[inline(never)]
    pub fn begin_attempt(&mut self, slots: &SlotMap) {
        // mutant: ties_of_an_earlier_division
        self.tied = self.ties.tied_keys(|key| slots.owner_of_key(key));
        self.awaited.clear();
    }

    /// Takes a participant's report, which may come before the anchor's answer.
    pub fn note_applied(&mut self, shard: GroupId) {
        self.awaited.retain(|&other| other != shard);
    }

    pub fn note_committed(&mut self, outputs: Outputs) {
        self.outputs = Some(outputs);
    }

    pub fn has_committed(&self) -> bool {
        self.outputs.is_some()
    }
}

impl Write {
    /// Makes this transaction a batch, in which only these keys must be written together.
    pub fn into_batch(mut self: Box<Write>, ties: Ties) -> Box<Write> {
        self.batch = Some(Box::new(Batch { ties, ..Batch::default() }));
        self
    }

    pub fn is_batch(&self) -> bool {
        self.batch.is_some()
    }

    /// Participants report unasked, unless a message is lost or a leader changes.
    #[inline(never)]
    pub(super) fn await_parts(
        &mut self,
        deadline: Deadline,
        context: &mut TaskContext,
        now: Instant,
    ) -> Progress {
        let batch = self.batch.as_mut().expect("only a batch waits for its parts");
        // mutant: loose_parts_awaited
        if batch.awaited.is_empty() {
            let outputs = batch.outputs.take().expect("its anchor has committed");
            return self.committed(outputs);
        }
        if deadline.is_overdue(now) {
            coverage::reached("a batch's part is not applied in time");
            return Progress::Done(Answer::Unknown);
        }
        let (parts, attempt) = (self.parts.iter_mut(), self.txn_meta.attempt);
        for part in parts.filter(|part| batch.awaited.contains(&part.shard)) {
            if !context.is_due(part.shard, part.sent, now) {
                continue;
            }
            // A split may have carried the intent away, before it was applied or after.
            let owner = context.routes.slots.owner(part.slot);
            for shard in (owner != part.shard).then_some(owner).into_iter().chain([part.shard]) {
                if context.reach(shard, now) {
                    part.sent = context.send(shard, ToShard::AppliedWanted { attempt }, now);
                }
            }
        }
        Progress::Waiting
    }
}
