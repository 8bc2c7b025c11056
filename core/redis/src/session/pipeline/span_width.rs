//! How many of a short pipeline's writes may share a transaction across shards.
//!
//! Such a batch holds its keys for three rounds. The chance that it meets another's grows with the
//! square of their widths, and batches that meet run one after another. So the width shrinks whenever a
//! batch has waited for a lock, and otherwise grows, until about one batch in five waits.

use crate::limits::PIPELINE_WIDTH;

/// Writes that would take fewer rounds than this, shard by shard, gain nothing by spanning shards.
pub const MIN_ROUNDS_APART: usize = 4;
const GROWTH: f32 = 1.1;
const SHRINKAGE: f32 = 0.7;
/// When even the narrowest batch has waited, the width falls to this, some fifty batches short of another try.
/// Each try that fails squares it, which about doubles that pause, up to some 900 batches.
const FIRST_FLOOR: f32 = 1.0 / 32.0;
const LAST_FLOOR: f32 = 1e-36;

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
