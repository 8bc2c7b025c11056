//! A limit on the edits of large strings that a shard has under way.
//!
//! An `APPEND` of one byte to a string of 1 MB loads and logs all of it. Its coordinator cannot know
//! that, and admits it as a small write. The shard can tell from the key's head, and so refuses it as
//! busy, before the string is loaded, while enough such edits are loading or waiting to commit.

use tallyport_model::protocol::Attempt;

use crate::{Leader, eval::plan::Plan, ids::BatchId};

/// The strings under way may add up to this. One request may always go alone.
const MAX_BYTES: usize = 1 << 20;

pub struct LargeEdit {
    attempt: Attempt,
    bytes: usize,
    /// The batch that logged it, or 0 while it is a job.
    batch: BatchId,
}

impl Leader {
    /// Whether a job may go on. Ask each time that it advances, since its heads arrive in between.
    #[inline]
    pub(crate) fn admit_edits(&mut self, attempt: Attempt, plan: &Plan) -> bool {
        let bytes = plan.bytes_to_edit(&self.cache);
        if bytes <= self.tuning.large {
            return true;
        }
        // The job that is advancing is not among `jobs`, so this drops its own earlier entry.
        let (jobs, outbox) = (&self.jobs, &self.outbox);
        self.large_edits
            .retain(|it| !outbox.has_committed(it.batch) || jobs.contains_key(&it.attempt));
        let others: usize = self.large_edits.iter().map(|it| it.bytes).sum();
        if others > 0 && others + bytes > MAX_BYTES {
            return false;
        }
        self.large_edits.push(LargeEdit { attempt, bytes, batch: BatchId::NONE });
        true
    }

    /// The job that has just been admitted has run, and is in the open batch.
    #[inline]
    pub(crate) fn note_edits_logged(&mut self, attempt: Attempt) {
        if let Some(edit) = self.large_edits.last_mut().filter(|it| it.attempt == attempt) {
            edit.batch = self.outbox.open_batch();
        }
    }
}
