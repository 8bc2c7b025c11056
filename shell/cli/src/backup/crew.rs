//! The command as the [host](tallyport_backup::Host) of a backup's jobs.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    ops::Range,
};

use anyhow::{Context, Result};
use tallyport_backup::{Done, Host, Job, Site, files::Files, finish_now};
use tallyport_model::control::{ControlRequest, ControlResponse};

use super::{cluster::Cluster, jobs::Stage, scratch::Scratch, store::Store};

/// A node copies the changes of at least so many of its shards in one job.
const LEAST_NODE_GROUP: usize = 8;

/// Who does the jobs of one stage.
pub struct Crew<'a> {
    pub files: &'a dyn Files,
    /// Checking and exporting a backup need none.
    pub cluster: Option<&'a Cluster>,
    pub stage: &'a Stage,
}

pub fn random() -> u64 {
    RandomState::new().hash_one(())
}

impl Crew<'_> {
    fn cluster(&self) -> Result<&Cluster> {
        self.cluster.context("that needs a cluster")
    }
}

impl Site for Crew<'_> {
    fn files(&self) -> &dyn Files {
        self.files
    }

    fn scratch(&self, memory: usize) -> Box<dyn Files> {
        Box::new(Scratch::new(std::env::temp_dir(), memory))
    }

    fn random(&self) -> u64 {
        random()
    }

    fn note_progress(&self, bytes: usize) -> Result<()> {
        self.stage.add_bytes(bytes)
    }

    async fn send(&self, shard: usize, request: &ControlRequest) -> Result<ControlResponse> {
        self.cluster()?.send_again(shard, request)
    }

    async fn send_paced(
        &self,
        shard: usize,
        request: impl FnMut(Option<u32>) -> ControlRequest,
    ) -> Result<ControlResponse> {
        self.cluster()?.send_paced(shard, request)
    }
}

impl Host for Crew<'_> {
    async fn each<T: Send>(
        &self,
        count: usize,
        work: impl AsyncFn(usize) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        self.stage.run(count, "jobs", |it| finish_now(work(it)))
    }

    async fn run(&self, near: usize, job: Job) -> Result<Done> {
        let do_here = |job: Job| finish_now(job.run(self));
        match self.cluster.and_then(|it| Some((it, it.errands.as_ref()?))) {
            Some((cluster, errands)) => errands.run((cluster, self.stage), near, job, do_here),
            None => do_here(job),
        }
    }

    /// A group has one leader, and there are about as many groups as threads. But a node writes a pack for each.
    fn group(&self, shards: &[usize]) -> Vec<Vec<usize>> {
        let mut by_leader = BTreeMap::<_, Vec<_>>::new();
        for &shard in shards {
            by_leader
                .entry(self.cluster.and_then(|it| it.leader_of(shard)))
                .or_default()
                .push(shard);
        }
        let is_on_nodes = self.cluster.is_some_and(|it| it.errands.is_some());
        let least = if is_on_nodes { LEAST_NODE_GROUP } else { 1 };
        let size = shards.len().div_ceil(self.stage.threads).max(least);
        by_leader.values().flat_map(|shards| shards.chunks(size)).map(Vec::from).collect()
    }
}

impl Files for Store {
    fn write(&self, name: &str, contents: &[u8]) -> Result<()> {
        Store::write(self, name, contents)
    }

    fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Store::read(self, name)
    }

    fn write_parts(&self, name: &str, parts: &[Vec<u8>]) -> Result<Vec<Range<u64>>> {
        Store::write_parts(self, name, parts)
    }

    fn read_parts(&self, name: &str, places: &[Range<u64>]) -> Result<Option<Vec<Vec<u8>>>> {
        Store::read_parts(self, name, places)
    }
}
