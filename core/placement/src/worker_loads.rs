//! How evenly replicas or leaders are spread over one node's worker threads.

use tallyport_model::{Endpoint, GroupId};

/// A count of shards for each of a node's workers.
#[derive(Debug, Clone)]
pub(crate) struct WorkerLoads {
    workers: Vec<u32>,
    total: u32,
}

/// The load on one worker, and then on the node's average worker, in thousandths.
pub(crate) type Level = (u32, u32);

impl WorkerLoads {
    pub fn new(workers: u16) -> WorkerLoads {
        WorkerLoads { workers: vec![0; usize::from(workers.max(1))], total: 0 }
    }

    pub fn workers(&self) -> usize {
        self.workers.len()
    }

    pub fn total(&self) -> usize {
        self.total as usize
    }

    /// The load on the average worker, in thousandths.
    pub fn average(&self) -> u32 {
        self.total * 1000 / self.workers.len() as u32
    }

    pub fn worker(&self, group: GroupId) -> usize {
        usize::from(Endpoint::Group(group).worker(self.workers.len() as u16))
    }

    /// Where `group` would run, how high the level would be with `added` more. Moving a shard only
    /// to where it makes a lower level than it leaves evens things out, and can never go in circles.
    pub fn with(&self, group: GroupId, added: u32) -> Level {
        let average = (self.total + added) * 1000 / self.workers.len() as u32;
        (self.workers[self.worker(group)] + added, average)
    }

    pub fn add(&mut self, group: GroupId) {
        let worker = self.worker(group);
        self.workers[worker] += 1;
        self.total += 1;
    }

    pub fn remove(&mut self, group: GroupId) {
        let worker = self.worker(group);
        self.workers[worker] -= 1;
        self.total -= 1;
    }
}
