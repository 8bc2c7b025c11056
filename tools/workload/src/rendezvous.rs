//! A barrier for the generators that share a run or a check. It is kept in the cluster itself,
//! which is the one thing that all of them can reach.
//!
//! Each generator posts a value, and whoever collects waits until all have. The generators of a run
//! agree on its start in this way, and those of a check pass what they have found to share 0.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Serialize, de::DeserializeOwned};
use tallyport_client::{Client, Transaction, redis::cmd};

use crate::{
    args::{Options, Share},
    wire::Cluster,
};

/// A value is stored in parts of this size, which is well within the limit on one string.
const PART_BYTES: usize = 256 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(600);

pub struct Rendezvous {
    client: Client,
    /// A hash that has the number of parts of each generator that has posted.
    key: String,
    share: Share,
}

impl Rendezvous {
    /// The rendezvous that `--rendezvous` names, if it was given.
    pub fn new(cluster: &Cluster, options: &Options, purpose: &str) -> Option<Rendezvous> {
        let (workload, name) = (options.workload, options.rendezvous.as_ref()?);
        let key = format!("workload:{{{workload}}}:{purpose}:{name}");
        Some(Rendezvous { client: cluster.client(), key, share: options.share })
    }

    pub fn post(&mut self, value: &impl Serialize) -> Result<()> {
        let Share { index, .. } = self.share;
        let is_used: bool = self.client.insist(cmd("HEXISTS").arg(&self.key).arg(index))?;
        ensure!(!is_used, "that --rendezvous has been used before; give a new name");
        let bytes = postcard::to_stdvec(value)?;
        for (nth, part) in bytes.chunks(PART_BYTES).enumerate() {
            let key = self.part_key(index, nth);
            self.commit(&Transaction::near(&key).set(&key, part))?;
        }
        let parts = bytes.len().div_ceil(PART_BYTES).to_string();
        self.commit(&Transaction::near(&self.key).hset(&self.key, &index.to_string(), parts))
    }

    /// Waits until every generator has posted, and returns their values.
    pub fn collect<T: DeserializeOwned>(&mut self) -> Result<Vec<T>> {
        let posts = self.await_posts()?;
        posts.into_iter().map(|(index, parts)| self.read_value(index, parts)).collect()
    }

    /// Posts a value and waits for the others. Share 0 then gets every value, and the others none.
    pub fn gather<T: Serialize + DeserializeOwned>(&mut self, value: &T) -> Result<Option<Vec<T>>> {
        self.post(value)?;
        self.await_posts()?;
        (self.share.index == 0).then(|| self.collect()).transpose()
    }

    fn await_posts(&mut self) -> Result<Vec<(u32, usize)>> {
        let (began, expected) = (Instant::now(), self.share.of as usize);
        loop {
            let posts: Vec<(u32, usize)> = self.client.insist(cmd("HGETALL").arg(&self.key))?;
            let arrived = posts.len();
            if arrived >= expected {
                return Ok(posts);
            }
            ensure!(
                began.elapsed() < TIMEOUT,
                "only {arrived} of {expected} generators reached the --rendezvous"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn read_value<T: DeserializeOwned>(&mut self, index: u32, parts: usize) -> Result<T> {
        let mut bytes = Vec::new();
        for nth in 0..parts {
            let key = self.part_key(index, nth);
            bytes.extend(self.client.insist::<Vec<u8>>(cmd("GET").arg(key))?);
        }
        postcard::from_bytes(&bytes).with_context(|| format!("generator {index}'s post is damaged"))
    }

    fn commit(&mut self, transaction: &Transaction) -> Result<()> {
        ensure!(self.client.run(transaction)?.is_committed(), "cannot write to {}", self.key);
        Ok(())
    }

    fn part_key(&self, index: u32, nth: usize) -> String {
        format!("{}:{index}:{nth}", self.key)
    }
}
