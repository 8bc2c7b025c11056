//! What was loaded. The cluster itself describes it, so that `run` and `check` need no reminder.

use anyhow::{Context, Result, ensure};
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};
use tallyport_client::{Test, Transaction, redis::cmd};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    args::{Name, Options, Share},
    wire::Cluster,
};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Dataset {
    pub workload: Name,
    /// Tells this load's records from those of any other, even one with the same seed.
    pub identity: u64,
    pub seed: u64,
    pub players: u32,
    pub filler: u32,
    pub items: u32,
    pub stock: u32,
}

impl Dataset {
    /// The first proposal wins, and every loader goes by that one.
    pub fn propose(&self, cluster: &Cluster) -> Result<()> {
        let description = key(self.workload, "dataset");
        let propose = Transaction::near(&description).require(&description, Test::Absent);
        cluster.client().run(&propose.set(&description, serde_json::to_string(self)?))?;
        Ok(())
    }

    pub fn find(cluster: &Cluster, options: &Options) -> Result<Dataset> {
        let name = options.workload;
        let stored: Option<String> =
            cluster.client().insist(cmd("GET").arg(key(name, "dataset")))?;
        let stored = stored.with_context(|| {
            format!("{name} is not loaded; run `tallyport workload load {name}`")
        })?;
        let dataset: Dataset = serde_json::from_str(&stored)?;
        for (option, asked, loaded) in
            [("players", options.players, dataset.players), ("stock", options.stock, dataset.stock)]
        {
            ensure!(
                asked.is_none_or(|asked| asked == loaded),
                "{name} was loaded with --{option} {loaded}; use that, or load a fresh cluster"
            );
        }
        Ok(dataset)
    }

    /// Fills `bytes` with the incompressible contents of one thing, the same whenever it is asked.
    pub fn fill(&self, kind: &str, number: u64, bytes: &mut [u8]) {
        let seed = xxh3_64_with_seed(kind.as_bytes(), self.seed) ^ number;
        SmallRng::seed_from_u64(seed).fill_bytes(bytes);
    }

    /// The runs that have ever started on this dataset: each one's identity, and its share.
    pub fn runs(&self, cluster: &Cluster) -> Result<Vec<(u64, Share)>> {
        let runs: Vec<(u64, String)> =
            cluster.client().insist(cmd("HGETALL").arg(key(self.workload, "runs")))?;
        let parse =
            |(run, share): (u64, String)| Ok((run, share.parse().map_err(anyhow::Error::msg)?));
        runs.into_iter().map(parse).collect()
    }

    pub fn note_run(&self, cluster: &Cluster, run: u64, share: Share) -> Result<()> {
        let runs = key(self.workload, "runs");
        let note = Transaction::near(&runs).hset(&runs, &run.to_string(), share.to_string());
        ensure!(cluster.client().run(&note)?.is_committed(), "cannot write to {runs}");
        Ok(())
    }
}

fn key(workload: Name, what: &str) -> String {
    format!("workload:{{{workload}}}:{what}")
}
