//! What the command that hands out jobs needs of the world.

use anyhow::Result;

use crate::{Done, Job, site::Site};

/// The site that hands out jobs.
#[expect(async_fn_in_trait, reason = "no future moves between threads")]
pub trait Host: Site {
    /// Does some work for each number below `count`, several at once, and returns the results in that order.
    async fn each<T: Send>(
        &self,
        count: usize,
        work: impl AsyncFn(usize) -> Result<T> + Sync,
    ) -> Result<Vec<T>>;

    /// Has a job done, here or by the node that leads this shard.
    async fn run(&self, near: usize, job: Job) -> Result<Done>;

    /// Divides shards into the groups that one job each should serve.
    fn group(&self, shards: &[usize]) -> Vec<Vec<usize>>;
}
