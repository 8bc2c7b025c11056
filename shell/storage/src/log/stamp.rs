//! How the log stores the node's [`SyncClock`], atomically with each write of a replica.

use std::{ops::Range, time::SystemTime};

use raft_engine::LogBatch;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyport_model::{NodeId, Timestamp, codec, sync_clock::SyncClock};

use super::{Log, NODE};
use crate::{OpenError, SyncCounts, error::DiskError};

const COUNTS: &[u8] = b"c";
const GAPS: &[u8] = b"g";

#[derive(Debug, Default, Serialize, Deserialize)]
struct Counts(Vec<(NodeId, u64)>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Gaps(Vec<Range<u64>>);

#[cfg(test)]
tallyport_golden::stored_types!(Counts, Gaps);

#[derive(Default)]
pub(crate) struct Stamper {
    /// The count of this run's first write.
    first: u64,
    /// They go with that write.
    gaps: Option<Gaps>,
}

impl Stamper {
    /// Reads the clock in `log`, and begins a run.
    pub fn begin(log: &Log, node: NodeId) -> Result<(Stamper, SyncClock), OpenError> {
        let (Counts(counts), Gaps(gaps)) = (read(log, COUNTS)?, read(log, GAPS)?);
        let mut clock = SyncClock { counts: counts.into_iter().collect(), gaps };
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let first = clock.begin_run(node, Timestamp(wall.as_nanos() as u64));
        Ok((Stamper { first, gaps: Some(Gaps(clock.gaps.clone())) }, clock))
    }

    /// Adds the clock to a write. Returns the write's count, which nobody may hear until it is synced.
    pub(super) fn stamp(
        &mut self,
        batch: &mut LogBatch,
        known: &SyncCounts,
        node: NodeId,
    ) -> Result<u64, DiskError> {
        if let Some(gaps) = self.gaps.take() {
            batch.put(NODE, GAPS.into(), codec::encode(&gaps))?;
        }
        let count = self.first.max(known.get(SyncCounts::OWN) + 1);
        let others = known.iter().filter(|&(slot, ..)| slot != SyncCounts::OWN);
        let counts = others.map(|(_, node, count)| (node, count)).chain([(node, count)]);
        batch.put(NODE, COUNTS.into(), codec::encode(&Counts(counts.collect())))?;
        Ok(count)
    }
}

fn read<T: DeserializeOwned + Default>(log: &Log, key: &[u8]) -> Result<T, OpenError> {
    let Some(bytes) = log.store.get(NODE, key) else { return Ok(T::default()) };
    codec::decode(&bytes).map_err(|error| OpenError::Damaged(format!("the log's clock: {error}")))
}
