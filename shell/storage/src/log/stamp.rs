//! How the log stores the node's [`SyncClock`], atomically with each write of a replica.

use std::{ops::Range, time::SystemTime};

use raft_engine::LogBatch;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyport_model::{
    NodeId, Timestamp, codec,
    sync_clock::{Stamp, SyncClock, SyncCounts},
};

use super::{Log, NODE};
use crate::{OpenError, error::DiskError};

const COUNTS: &[u8] = b"c";
const GAPS: &[u8] = b"g";
const LOSSES: &[u8] = b"l";

#[derive(Debug, Default, Serialize, Deserialize)]
struct Counts(Vec<(NodeId, u64)>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Gaps(Vec<Range<u64>>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Losses([u64; 2]);

#[cfg(test)]
tallyport_golden::stored_types!(Counts, Gaps, Losses);

/// Reads the clock in `log`, and begins a run.
pub(crate) fn begin_run(log: &Log, node: NodeId) -> Result<(SyncClock, SyncCounts), OpenError> {
    let (Counts(counts), Gaps(gaps)) = (read(log, COUNTS)?, read(log, GAPS)?);
    let Losses(losses) = read(log, LOSSES)?;
    let clock = SyncClock { counts: counts.into_iter().collect(), gaps, losses };
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let counts = SyncCounts::begin(node, &clock, Timestamp(wall.as_nanos() as u64));
    Ok((clock, counts))
}

/// Adds the clock to a write. Returns the write's count, which nobody may hear until it is synced.
pub(super) fn stamp(
    batch: &mut LogBatch,
    known: &SyncCounts,
    has_entries: bool,
) -> Result<u64, DiskError> {
    let Stamp { count, counts, gaps, losses } = known.stamp(has_entries);
    if let Some(losses) = losses {
        batch.put(NODE, LOSSES.into(), codec::encode(&Losses(losses)))?;
    }
    if let Some(gaps) = gaps {
        batch.put(NODE, GAPS.into(), codec::encode(&Gaps(gaps)))?;
    }
    batch.put(NODE, COUNTS.into(), codec::encode(&Counts(counts)))?;
    Ok(count)
}

fn read<T: DeserializeOwned + Default>(log: &Log, key: &[u8]) -> Result<T, OpenError> {
    let Some(bytes) = log.store.get(NODE, key) else { return Ok(T::default()) };
    codec::decode(&bytes).map_err(|error| OpenError::Damaged(format!("the log's clock: {error}")))
}
