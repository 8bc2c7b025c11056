//! A stretch of one shard's feed, as it travels. The leader copies its records from their pages, and
//! only the coordinator that merges them decodes them.

use serde::{Deserialize, Serialize};

use super::{Position, Transaction};
use crate::{
    Blob,
    codec::{self, Malformed},
};

/// No run is asked to be longer than this.
pub const MAX_RUN_BYTES: usize = 512 << 10;

/// All of the selected records from the start of a scan up to some position.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Encoded [records](super::ChangeRecord) in order of position, each after its length.
    pub records: Blob,
    /// No more will ever appear at or before this position.
    pub through: Position,
    /// The record that comes next takes at least this much room. It is 0 if there is none yet.
    pub next_bytes: u32,
}

impl Run {
    /// Takes the first record off what is left of a run's.
    pub fn take_record<'a>(rest: &mut &'a [u8]) -> Result<&'a [u8], Malformed> {
        codec::take_bytes(rest).ok_or_else(|| Malformed::new("a run of records is cut short"))
    }
}

/// The [length as text](Transaction::text_bytes) of a run's first records, as far as they are at this position.
pub fn text_bytes_at(mut records: &[u8], position: Position) -> usize {
    let parts = std::iter::from_fn(|| {
        codec::take::<Transaction>(&mut Run::take_record(&mut records).ok()?).ok()
    });
    parts.take_while(|it| it.position == position).map(|it| it.text_bytes()).sum()
}
