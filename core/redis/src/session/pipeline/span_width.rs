//! How many of a short pipeline's writes may share a transaction across shards.
//!
//! Such a batch holds its keys for three rounds. The chance that it meets another's grows with the
//! square of their widths, and batches that meet run one after another. So the width shrinks whenever a
//! batch has waited for a lock, and otherwise grows, until about one batch in five waits.

use crate::limits::{
    PIPELINE_WIDTH,
    span_width::{FIRST_FLOOR, GROWTH, LAST_FLOOR, MIN_ROUNDS_APART, SHRINKAGE},
};

pub struct SpanWidth {
    limit: f32,
    floor: f32,
    /// Whether the batch in flight has waited.
    has_waited: bool,
}

impl Default for SpanWidth {
    fn default() -> SpanWidth {
        SpanWidth { limit: PIPELINE_WIDTH.get() as f32, floor: FIRST_FLOOR, has_waited: false }
    }
}

impl SpanWidth {
    pub fn get(&self) -> usize {
        self.limit as usize
    }

    pub fn note_wait(&mut self) {
        self.has_waited = true;
    }

    /// A batch of so many writes has ended.
    pub fn note_end(&mut self, commands: usize) {
        let narrower = commands as f32 * SHRINKAGE;
        self.limit = match std::mem::take(&mut self.has_waited) {
            true if narrower < MIN_ROUNDS_APART as f32 => {
                let next = (self.floor * self.floor).max(LAST_FLOOR);
                std::mem::replace(&mut self.floor, next)
            }
            true => narrower,
            false => (self.limit * GROWTH).min(PIPELINE_WIDTH.get() as f32),
        };
        if self.get() >= 2 * MIN_ROUNDS_APART {
            self.floor = FIRST_FLOOR;
        }
    }
}
