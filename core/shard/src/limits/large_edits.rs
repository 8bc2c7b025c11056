//! A limit on the edits of large strings that a shard has under way.
//!
//! An `APPEND` of one byte to a string of 1 MB loads and logs all of it. Its coordinator cannot know
//! that, and admits it as a small write. The shard can tell from the key's head, and so refuses it as
//! busy, before the string is loaded, while enough such edits are loading or waiting to commit.

use tallyport_model::protocol::Attempt;

use crate::{ids::BatchId, limits::edits_in_flight::MAX_BYTES, outbox::Outbox};

#[derive(Default)]
pub struct LargeEdits(Vec<LargeEdit>);

struct LargeEdit {
    attempt: Attempt,
    bytes: usize,
    /// The batch that logged it, or 0 while it is a job.
    batch: BatchId,
}

impl LargeEdits {
    /// Whether a job that edits so many bytes may go on. Ask each time that it advances, since its heads
    /// arrive in between.
    pub fn admit(
        &mut self,
        attempt: Attempt,
        bytes: usize,
        is_parked: impl Fn(&Attempt) -> bool,
        outbox: &Outbox,
    ) -> bool {
        // The job that is advancing is not parked, so this drops its own earlier entry.
        self.0.retain(|it| !outbox.has_committed(it.batch) || is_parked(&it.attempt));
        let others: usize = self.0.iter().map(|it| it.bytes).sum();
        if others > 0 && others + bytes > MAX_BYTES {
            return false;
        }
        self.0.push(LargeEdit { attempt, bytes, batch: BatchId::NONE });
        true
    }

    /// The job that has just been admitted has run, and is in the open batch.
    #[inline]
    pub fn note_logged(&mut self, attempt: Attempt, outbox: &Outbox) {
        if let Some(edit) = self.0.last_mut().filter(|it| it.attempt == attempt) {
            edit.batch = outbox.open_batch();
        }
    }
}
