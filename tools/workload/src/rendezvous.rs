//! A barrier for the generators that share a run or a check. It is kept in the cluster itself,
//! which is the one thing that all of them can reach.
//!
//! Each generator posts a value, and waits until all have. Only share 0 reads the values, so the
//! others' work does not grow with their number. It tells the generators of a run when to start,
//! and gives the verdict of a check.

use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, ensure};
use serde::{Serialize, de::DeserializeOwned};
use tallyport_client::{Client, Transaction, redis::cmd};

use crate::{
    args::{Options, Share},
    wire::Cluster,
};

/// A value is stored in parts of this size, which is well within the limit on one string.
const PART_BYTES: usize = 256 << 10;
const PARTS_PER_READ: usize = 16;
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

    fn post(&mut self, value: &impl Serialize) -> Result<()> {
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

    /// Posts a value and waits for the others. Share 0 then gets every value, and the others none.
    pub fn gather<T: Serialize + DeserializeOwned>(&mut self, value: &T) -> Result<Option<Vec<T>>> {
        self.post(value)?;
        let expected = self.share.of;
        let mut arrived = 0;
        let has_met = poll(|| {
            arrived = self.client.insist(cmd("HLEN").arg(&self.key))?;
            Ok((arrived >= expected).then_some(()))
        })?;
        ensure!(
            has_met.is_some(),
            "only {arrived} of {expected} generators reached the --rendezvous"
        );
        (self.share.index == 0).then(|| self.collect()).transpose()
    }

    /// As [`gather`](Rendezvous::gather), but any generator's failure becomes that of share 0.
    pub fn gather_results<T: Serialize + DeserializeOwned>(
        &mut self,
        result: Result<T>,
    ) -> Result<Option<Vec<T>>> {
        let results = self.gather(&result.map_err(|error| format!("{error:#}")))?;
        results.map(|all| all.into_iter().map(|it| it.map_err(Error::msg)).collect()).transpose()
    }

    /// Waits for the others, and returns the number that share 0 chooses once all are here.
    pub fn agree(&mut self, choose: impl FnOnce() -> Result<u64>) -> Result<u64> {
        let key = format!("{}:agreed", self.key);
        if self.gather(&())?.is_some() {
            self.commit(&Transaction::near(&key).set(&key, choose()?.to_string()))?;
        }
        let agreed = poll(|| Ok(self.client.insist(cmd("GET").arg(&key))?))?;
        agreed.context("generator 0 has left the --rendezvous")
    }

    fn collect<T: DeserializeOwned>(&mut self) -> Result<Vec<T>> {
        let posts: Vec<(u32, usize)> = self.client.insist(cmd("HGETALL").arg(&self.key))?;
        let names =
            posts.iter().flat_map(|&(index, parts)| (0..parts).map(move |nth| (index, nth)));
        let keys: Vec<String> = names.map(|(index, nth)| self.part_key(index, nth)).collect();
        let mut parts: Vec<Vec<u8>> = Vec::new();
        for keys in keys.chunks(PARTS_PER_READ) {
            parts.extend(self.client.insist::<Vec<Vec<u8>>>(cmd("MGET").arg(keys))?);
        }
        let mut parts = parts.into_iter();
        let decode = |(index, count)| {
            let bytes: Vec<u8> = parts.by_ref().take(count).flatten().collect();
            postcard::from_bytes(&bytes)
                .with_context(|| format!("generator {index}'s post is damaged"))
        };
        posts.into_iter().map(decode).collect()
    }

    fn commit(&mut self, transaction: &Transaction) -> Result<()> {
        ensure!(self.client.run(transaction)?.is_committed(), "cannot write to {}", self.key);
        Ok(())
    }

    fn part_key(&self, index: u32, nth: usize) -> String {
        format!("{}:{index}:{nth}", self.key)
    }
}

/// Asks until there is an answer, or [`TIMEOUT`] has passed.
fn poll<T>(mut ask: impl FnMut() -> Result<Option<T>>) -> Result<Option<T>> {
    let began = Instant::now();
    loop {
        match ask()? {
            None if began.elapsed() < TIMEOUT => std::thread::sleep(POLL_INTERVAL),
            answer => return Ok(answer),
        }
    }
}
