//! The world of a backup's or a restore's code: files in memory, and requests that the run sends for it.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    pin::Pin,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
};

use anyhow::Result;
use tallyport_backup::{
    Done, Host, Job, Site,
    files::{Files, Shelf},
    in_memory::MemoryFiles,
};
use tallyport_model::{
    control::{ControlRequest, ControlResponse},
    coverage,
};

use crate::{
    promise::{Promise, Violation},
    rng::Time,
};

/// A congested link carries so much within a request's deadline.
const FILL_BYTES: u32 = 128 << 10;

pub struct SimulatedHost {
    files: MemoryFiles,
    rng: Mutex<fastrand::Rng>,
    /// In the order in which they began.
    exchanges: Mutex<BTreeMap<u64, Exchange>>,
    begun: AtomicU64,
    repeats_jobs: AtomicBool,
}

/// A request that some job waits for.
pub struct Exchange {
    pub shard: usize,
    pub request: ControlRequest,
    pub call: Option<usize>,
    /// When to send it again, or to hand over its response.
    pub due: Time,
    pub response: Option<ControlResponse>,
    pub is_over: bool,
}

/// Some of the product's code, which runs until it must wait for a response.
pub struct Task<'a, T>(Pin<Box<dyn Future<Output = Result<T>> + 'a>>);

impl<'a, T> Task<'a, T> {
    pub fn new(future: impl Future<Output = Result<T>> + 'a) -> Self {
        Task(Box::pin(future))
    }

    pub fn poll(&mut self) -> Option<Result<T>> {
        match self.0.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => Some(result),
            Poll::Pending => None,
        }
    }
}

pub fn broken(error: anyhow::Error) -> Violation {
    Promise::WholeBackup.broken(format!("{error:#}"))
}

impl SimulatedHost {
    pub fn new(seed: u64) -> SimulatedHost {
        let (files, exchanges, begun, repeats_jobs) = Default::default();
        SimulatedHost {
            files,
            rng: fastrand::Rng::with_seed(seed).into(),
            exchanges,
            begun,
            repeats_jobs,
        }
    }

    pub fn bits(&self) -> u64 {
        self.rng.lock().unwrap().u64(..)
    }

    /// An amount for sorting changes, which is often too small for them.
    pub fn memory(&self) -> usize {
        [1 << 10, 16 << 10, 16 << 20][self.bits() as usize % 3]
    }

    pub fn shelf(&self, id: u64) -> Shelf<'_> {
        Shelf { files: &self.files, id }
    }

    pub fn exchanges(&self) -> MutexGuard<'_, BTreeMap<u64, Exchange>> {
        self.exchanges.lock().unwrap()
    }

    /// The task that waited for them must never run again.
    pub fn forget_requests(&self) {
        self.exchanges().clear();
    }

    /// Says whether a node may die before it has told of a job that it has done.
    pub fn repeat_jobs(&self, may_repeat: bool) {
        self.repeats_jobs.store(may_repeat, Relaxed);
    }
}

impl Site for SimulatedHost {
    fn files(&self) -> &dyn Files {
        &self.files
    }

    fn scratch(&self, _: usize) -> Box<dyn Files> {
        Box::<MemoryFiles>::default()
    }

    fn random(&self) -> u64 {
        self.bits()
    }

    fn note_progress(&self, _: usize) -> Result<()> {
        Ok(())
    }

    async fn send(&self, shard: usize, request: &ControlRequest) -> Result<ControlResponse> {
        let (call, due, response, is_over) = Default::default();
        let number = self.begun.fetch_add(1, Relaxed);
        let exchange = Exchange { shard, request: request.clone(), call, due, response, is_over };
        self.exchanges().insert(number, exchange);
        poll_fn(|_| {
            let mut all = self.exchanges();
            let over = all[&number].is_over.then(|| all.remove(&number)?.response).flatten();
            over.map_or(Poll::Pending, |response| Poll::Ready(Ok(response)))
        })
        .await
    }

    async fn send_paced(
        &self,
        shard: usize,
        mut request: impl FnMut(Option<u32>) -> ControlRequest,
    ) -> Result<ControlResponse> {
        let request = match request(None) {
            ControlRequest::Restore(..) => request(Some(FILL_BYTES)),
            whole => whole,
        };
        self.send(shard, &request).await
    }
}

impl Host for SimulatedHost {
    async fn each<T: Send>(
        &self,
        count: usize,
        work: impl AsyncFn(usize) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let mut all: Vec<_> = (0..count).map(|it| (Task::new(work(it)), None)).collect();
        poll_fn(|_| {
            for (task, result) in all.iter_mut().filter(|it| it.1.is_none()) {
                *result = task.poll().transpose()?;
            }
            match all.iter().all(|it| it.1.is_some()) {
                true => Poll::Ready(Ok(all.drain(..).filter_map(|it| it.1).collect())),
                false => Poll::Pending,
            }
        })
        .await
    }

    async fn run(&self, _: usize, mut job: Job) -> Result<Done> {
        if self.repeats_jobs.load(Relaxed) && self.bits().is_multiple_of(8) {
            coverage::reached("backup: a job is done twice");
            job.for_node().run(self).await?;
            job.renew(self.bits());
        }
        if self.bits().is_multiple_of(2) { job.for_node() } else { job }.run(self).await
    }

    fn group(&self, shards: &[usize]) -> Vec<Vec<usize>> {
        let size = if self.repeats_jobs.load(Relaxed) { 1 + self.bits() as usize % 2 } else { 1 };
        shards.chunks(size).map(Vec::from).collect()
    }
}
