//! Giving jobs to the nodes, so that data goes straight between them and a bucket. [`super::on_node`] is the other side.
//!
//! A job that a node does not finish is given to another, and then done by the command. So a node that is dead, or
//! may not use the bucket, costs only time, and every error that ends a command is met by the command itself.

use std::{
    collections::BTreeMap,
    sync::Mutex,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use tallyport_backup::{Done, Job, Verify};
use tallyport_client::redis;
use tallyport_model::{codec, step::MAX_VALUE_BYTES};

use super::{
    cluster::Cluster,
    crew::random,
    encryption::Key,
    jobs::{Semaphore, Stage},
    patience::Stopped,
    store::Store,
};

/// How many nodes are given one job, before the command does it.
const TRIES: usize = 2;
/// A node that has failed is given no job for so long.
const SHUNNED_FOR: Duration = Duration::from_secs(30);
/// A larger job would not fit in a request.
const MAX_ORDER_BYTES: usize = 4 << 20;
/// The command has a thread for each job that is under way, up to so many.
const MOST_THREADS: usize = 2048;

/// Which backup a node is to work on.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub url: String,
    /// A file that the node must find there before it writes. Its `AWS_ENDPOINT` may name another server than the command's.
    pub witness: Option<String>,
    /// The backup's own key, if it is encrypted. That is not the user's secret, and opens no other backup.
    pub key: Option<String>,
}

/// What a node is sent: where, for which cluster, and what to do.
pub type Order = (Place, Option<String>, Job);

#[cfg(test)]
tallyport_golden::sent_types!(Order);

/// The nodes of a cluster that may use a backup's bucket.
pub struct Errands {
    place: Place,
    nodes: usize,
    /// When each node last failed.
    failures: Mutex<BTreeMap<String, Instant>>,
    /// For the brief jobs and the long ones that the command does itself.
    own_jobs: [Semaphore; 2],
}

fn is_long(job: &Job) -> bool {
    matches!(job, Job::Fold(..) | Job::Fill(_))
}

impl Errands {
    /// Returns `None` unless the nodes have been allowed to use this store.
    pub fn offer(
        cluster: &Cluster,
        store: &Store,
        will_write: bool,
        jobs: usize,
    ) -> Result<Option<Errands>> {
        let nodes = cluster.leaders();
        let mut errands = Errands {
            place: Place {
                url: store.to_string(),
                witness: None,
                key: store.key().map(Key::to_text),
            },
            nodes: nodes.len(),
            failures: Mutex::default(),
            own_jobs: [jobs; 2].map(Semaphore::new),
        };
        let (nothing, stage) = (Job::Verify(0, Verify::default()), Stage::silent(1));
        let accepts = |node: &String| errands.give(cluster, node, &nothing, &stage).is_ok();
        if store.directory().is_some() || !nodes.iter().take(TRIES).any(accepts) {
            return Ok(None);
        }
        if will_write {
            let name = errands.place.witness.insert(format!("run-{:016x}.draft", random()));
            store.write(name, name.as_bytes())?;
        }
        // Each thread has a connection. A request that finds no descriptor is tried again.
        let limit = getrlimit(Resource::Nofile);
        _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        eprintln!("... the nodes use {store} themselves");
        Ok(Some(errands))
    }

    /// How many jobs to have under way, if each node is to have so many.
    pub fn threads(&self, jobs: usize) -> usize {
        (jobs * self.nodes).min(MOST_THREADS)
    }

    /// Has the leader of a shard do a job, or else some other node, or else `do_here`.
    pub fn run(
        &self,
        (cluster, stage): (&Cluster, &Stage),
        near: usize,
        mut job: Job,
        do_here: impl FnOnce(Job) -> Result<Done>,
    ) -> Result<Done> {
        let failures = || self.failures.lock().expect("no holder panics");
        let is_trusted =
            |node: &String| failures().get(node).is_none_or(|at| at.elapsed() > SHUNNED_FOR);
        let any_other = || {
            let nodes: Vec<_> = cluster.leaders().into_iter().filter(is_trusted).collect();
            nodes.get(near % nodes.len().max(1)).cloned()
        };
        let tries = if codec::encoded_size(&job) > MAX_ORDER_BYTES { 0 } else { TRIES };
        for _ in 0..tries {
            let Some(node) = cluster.leader_of(near).filter(is_trusted).or_else(any_other) else {
                break;
            };
            match self.give(cluster, &node, &job.for_node(), stage) {
                Err(error) if !error.is::<Stopped>() => {
                    if is_trusted(&node) {
                        eprintln!(
                            "... {node} did not finish a job, which is done elsewhere: {error:#}"
                        );
                    }
                    failures().insert(node, Instant::now());
                    job.renew(random());
                }
                result => return result,
            }
        }
        self.own_jobs[usize::from(is_long(&job))].with_permit(|| do_here(job))
    }

    fn give(&self, cluster: &Cluster, node: &str, job: &Job, stage: &Stage) -> Result<Done> {
        let order = BASE64_STANDARD.encode(codec::encode(&(&self.place, &cluster.id, job)));
        let question = redis::cmd("TALLYPORT").arg(("JOB", random())).take();
        let mut first = question.clone();
        first.arg(if is_long(job) { "long" } else { "brief" });
        first.arg(order.as_bytes().chunks(MAX_VALUE_BYTES).collect::<Vec<_>>());
        cluster.with_client(Some(node.into()), |client| {
            let (mut command, mut counted) = (&first, 0);
            loop {
                ensure!(!cluster.patience.has_run_out(), Stopped);
                let reply: String = client.call(command)?;
                let mut words = reply.split(' ');
                let bytes: usize = words
                    .next()
                    .and_then(|it| it.parse().ok())
                    .context("its answer is malformed")?;
                if let Some(more @ 1..) = bytes.checked_sub(counted) {
                    stage.add_bytes(more)?;
                }
                if let Some(done) = words.next() {
                    return Ok(codec::decode(&BASE64_STANDARD.decode(done)?)?);
                }
                ensure!(stage.goes_on_after(Duration::ZERO), Stopped);
                (command, counted) = (&question, bytes);
            }
        })
    }
}
