//! How the log stores the node's [`SyncClock`], atomically with each write of a replica.
//!
//! A node's ID and count take 19 bytes, and there are hundreds of nodes. So they are written seldom, and
//! each write has only how far every count has risen since, which usually takes one byte.

use std::{ops::Range, time::SystemTime};

use raft_engine::LogBatch;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyport_model::{
    NodeId, Timestamp, codec,
    sync_clock::{Stamp, SyncClock, SyncCounts},
};

use super::{Log, NODE};
use crate::{OpenError, error::DiskError, limits::log_stamp::FEW_COUNTS};

const COUNTS: &[u8] = b"c";
const RISES: &[u8] = b"d";
const GAPS: &[u8] = b"g";
const LOSSES: &[u8] = b"l";

#[derive(Debug, Default, Serialize, Deserialize)]
struct Counts(Vec<(NodeId, u64)>);

/// In the order of the [`Counts`]. It is empty if they are up to date.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Rises(Vec<u64>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Gaps(Vec<Range<u64>>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Losses([u64; 2]);

#[cfg(test)]
tallyport_golden::stored_types!(Counts, Rises, Gaps, Losses);

/// Reads the clock in `log`, and begins a run.
pub(crate) fn begin_run(log: &Log, node: NodeId) -> Result<(SyncClock, SyncCounts), OpenError> {
    let (Counts(mut counts), Rises(rises)) = (read(log, COUNTS)?, read(log, RISES)?);
    let (Gaps(gaps), Losses(losses)) = (read(log, GAPS)?, read(log, LOSSES)?);
    if ![0, counts.len()].contains(&rises.len()) {
        return Err(OpenError::Damaged("the log's clock has rises for other counts".into()));
    }
    counts.iter_mut().zip(rises).for_each(|((_, count), rise)| *count = count.saturating_add(rise));
    let clock = SyncClock { counts: counts.into_iter().collect(), gaps, losses };
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let counts = SyncCounts::begin(node, &clock, Timestamp(wall.as_nanos() as u64));
    Ok((clock, counts))
}

/// Adds the clock to a run's writes.
#[derive(Default)]
pub(super) struct Stamper {
    /// The counts that this run last wrote in full.
    base: Counts,
    /// How many bytes the rises may yet take beyond one each, before that would have paid for new counts.
    allowance: usize,
}

impl Stamper {
    /// Returns the write's count, which nobody may hear until it is synced.
    pub fn stamp(
        &mut self,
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
        if let Some(rises) = self.rises(&counts) {
            batch.put(NODE, RISES.into(), rises)?;
            return Ok(count);
        }
        self.base = Counts(counts);
        let base = codec::encode(&self.base);
        self.allowance = base.len();
        batch.put(NODE, COUNTS.into(), base)?;
        batch.put(NODE, RISES.into(), codec::encode(&Rises::default()))?;
        Ok(count)
    }

    /// The encoded rises, unless the nodes have changed or the counts are due to be written again.
    fn rises(&mut self, counts: &[(NodeId, u64)]) -> Option<Vec<u8>> {
        let is_worth_it = counts.len() > FEW_COUNTS && counts.len() == self.base.0.len();
        let pairs = is_worth_it.then(|| counts.iter().zip(&self.base.0))?;
        let rises = pairs.map(|(now, base)| now.1.checked_sub(base.1).filter(|_| now.0 == base.0));
        let rises = codec::encode(&Rises(rises.collect::<Option<_>>()?));
        self.allowance = self.allowance.checked_sub(rises.len() - counts.len())?;
        Some(rises)
    }
}

fn read<T: DeserializeOwned + Default>(log: &Log, key: &[u8]) -> Result<T, OpenError> {
    let Some(bytes) = log.store.get(NODE, key) else { return Ok(T::default()) };
    codec::decode(&bytes).map_err(|error| OpenError::Damaged(format!("the log's clock: {error}")))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Config, notifier::Notifier, open};

    #[test]
    fn the_log_has_every_count_after_each_write_and_spends_under_two_bytes_on_each() {
        let dir = tempfile::tempdir().unwrap();
        let config = Config { reserve: Some(0), ..Config::new(dir.path(), 96 << 20, 1) };
        let notifier = Arc::new(Notifier::new(&config, Box::new(|_, _| {})));
        let (shared, ..) = open::recover(&config, notifier).unwrap();
        let (known, mut stamper, mut bytes) = (&shared.sync_counts, Stamper::default(), 0);
        for write in 1..=1000 {
            // Nodes sync at different rates, and one joins half way.
            let nodes = (1..400).chain((write > 500).then_some(400));
            nodes.for_each(|node| known.hear(NodeId(node << 50), (1 << 60) + write * (node % 3)));
            let mut batch = LogBatch::default();
            known.synced(stamper.stamp(&mut batch, known, true).unwrap());
            bytes += batch.approximate_size();
            shared.log.store.write(&mut batch, false).unwrap();
            let (stored, _) = begin_run(&shared.log, NodeId(1)).unwrap();
            assert_eq!(stored.counts, known.iter().map(|(_, node, count)| (node, count)).collect());
        }
        assert!(bytes < 1000 * 400 * 2, "{bytes}");
    }
}
