//! Lets a run start where the last one ended, without reading the whole economy back from the cluster.
//!
//! A checkpoint is a file beside the records of IDs. It begins with a digest of the runs that had
//! touched its share of the economy. The cluster lists those runs, so the file is used only if no
//! other has started since.

use std::{fs, path::PathBuf};

use anyhow::Result;

use crate::{args::Options, dataset::Dataset, record, wire::Cluster};

pub struct Checkpoint {
    path: PathBuf,
    /// The identities, which are random, of the runs that have touched this share.
    runs: Vec<u64>,
}

impl Checkpoint {
    pub fn new(cluster: &Cluster, dataset: &Dataset, options: &Options) -> Result<Checkpoint> {
        let ours = options.share;
        let runs = dataset.runs(cluster)?.into_iter();
        let runs = runs.filter(|(_, share)| !share.is_apart_from(ours)).map(|(run, _)| run);
        let extension = format!("checkpoint-{}-of-{}", ours.index, ours.of);
        let path = record::directory(dataset, options).with_extension(extension);
        Ok(Checkpoint { path, runs: runs.collect() })
    }

    /// Whether an earlier run may have changed this share.
    pub fn follows_a_run(&self) -> bool {
        !self.runs.is_empty()
    }

    pub fn read(&self) -> Option<Vec<u8>> {
        Some(fs::read(&self.path).ok()?.strip_prefix(&self.digest())?.to_vec())
    }

    /// Records the state in which `run` ended. A failure only costs the next run a survey.
    pub fn write(&mut self, run: u64, state: &[u8]) {
        self.runs.push(run);
        _ = fs::write(&self.path, [&self.digest(), state].concat());
    }

    fn digest(&self) -> [u8; 8] {
        self.runs.iter().fold(0, |digest, run| digest ^ run).to_le_bytes()
    }
}
