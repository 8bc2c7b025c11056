//! What a job needs of the world.

use std::{
    pin::pin,
    task::{Context, Poll, Waker},
};

use anyhow::{Context as _, Result};
use tallyport_model::{
    backup::PageFetch,
    control::{ControlRequest, ControlResponse},
};

use crate::files::Files;

/// A place where jobs run.
#[expect(async_fn_in_trait, reason = "no future moves between threads")]
pub trait Site: Sync {
    /// The backup's files.
    fn files(&self) -> &dyn Files;

    /// Room for files that last until it is dropped. About so many bytes of them may be in memory.
    fn scratch(&self, memory: usize) -> Box<dyn Files>;

    /// The most memory in which one job may sort changes here.
    fn sorting_memory(&self) -> usize {
        usize::MAX
    }

    /// A number that nobody else will choose.
    fn random(&self) -> u64;

    /// Is told that a job has got so many bytes further. It fails if the job is no longer wanted.
    fn note_progress(&self, bytes: usize) -> Result<()>;

    /// Sends an idempotent request to one shard, until it responds.
    async fn send(&self, shard: usize, request: &ControlRequest) -> Result<ControlResponse>;

    /// As [`Site::send`], for a request that moves data. Each try is made anew, from the most bytes
    /// that it should move, if there is a limit.
    async fn send_paced(
        &self,
        shard: usize,
        request: impl FnMut(Option<u32>) -> ControlRequest,
    ) -> Result<ControlResponse>;

    /// Asks a shard for a page, until it has all of it or another answer.
    async fn fetch(&self, shard: usize, request: ControlRequest) -> Result<ControlResponse> {
        let mut fetch = PageFetch::new(request);
        loop {
            let response = self.send_paced(shard, |limit| fetch.request(limit)).await?;
            match fetch.add(response).context("use the release that the node runs")? {
                Some(response) => return Ok(response),
                None => self.note_progress(0)?,
            }
        }
    }
}

/// Runs a future whose site blocks, and so is never pending.
pub fn finish_now<T>(future: impl Future<Output = T>) -> T {
    match pin!(future).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => result,
        Poll::Pending => unreachable!("the site does not block"),
    }
}
