//! Giving jobs to the nodes, so that data goes straight between them and a bucket. [`super::on_node`] is the other side.
//!
//! A job that a node does not finish is given to another, and then done by the command. So a node that is dead, or
//! may not use the bucket, costs only time, and every error that ends a command is met by the command itself.
//!
//! A node is given jobs only once it has passed a *probe*, which is an empty job for which it must find a file in the
//! bucket. No job waits for that. A probe never has the backup's key, and one goes before each job that does.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use tallyport_backup::{Done, Job, Verify};
use tallyport_client::{Client, redis};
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
/// The first jobs wait so long for the first probes.
const FIRST_PROBES_TIME: Duration = Duration::from_secs(6);
/// A node that has failed is probed again after so long.
const SHUNNED_FOR: Duration = Duration::from_secs(30);
/// A larger job would not fit in a request.
const MAX_ORDER_BYTES: usize = 4 << 20;
/// The command has a thread for each job that is under way, up to so many.
const MOST_THREADS: usize = 2048;

/// Which backup a node is to work on.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub url: String,
    /// A file that the node must find there before it begins. Its `AWS_ENDPOINT` may name another server than the command's.
    pub witness: Option<String>,
    /// The backup's own key, if it is encrypted. That is not the user's secret, and opens no other backup.
    pub key: Option<String>,
}

/// Which file is to be a [`Place::witness`]. No other backup may have one of its name.
pub enum Witness {
    /// The command writes one.
    New,
    Existing(String),
}

/// What a node is sent: where, for which cluster, and what to do. The node itself reads only the URL, which comes first.
pub type Order = (Place, Option<String>, Job);

#[cfg(test)]
tallyport_golden::sent_types!(Order);

/// The nodes of a cluster that may use a backup's bucket.
pub struct Errands {
    site: Arc<Remote>,
    /// The backup's own key, if it is encrypted.
    key: Option<String>,
    nodes: usize,
    standings: Arc<Standings>,
    /// For the brief jobs and the long ones that the command does itself.
    own_jobs: [Semaphore; 2],
}

/// What every order says besides its job. The place has no key.
struct Remote {
    place: Place,
    cluster: Option<String>,
}

/// That of each node that has been considered, by its address.
#[derive(Default)]
struct Standings(Mutex<BTreeMap<String, Standing>>);

#[derive(PartialEq)]
enum Standing {
    /// Its probe is under way.
    Probed,
    Trusted,
    /// It failed at this time.
    Shunned(Instant),
}

fn is_long(job: &Job) -> bool {
    matches!(job, Job::Fold(..) | Job::Fill(_))
}

/// Whether it is a probe.
pub fn is_probe(job: &Job) -> bool {
    matches!(job, Job::Verify(_, it) if it.files.is_empty() && it.pieces.is_empty())
}

impl Errands {
    /// Returns `None` unless the nodes have been allowed to use this store.
    pub fn offer(
        cluster: &Cluster,
        store: &Store,
        witness: Witness,
        jobs: usize,
    ) -> Result<Option<Errands>> {
        let nodes = cluster.leaders();
        let place = Place { url: store.to_string(), witness: None, key: None };
        let mut site = Remote { place, cluster: cluster.id.clone() };
        let accepts = |node: &String| {
            let probed = cluster.with_client(Some(node.clone()), |client| site.probe(client));
            let is_news = |it: &&anyhow::Error| !it.to_string().contains("--allow-backups lacks");
            if let Some(error) = probed.as_ref().err().filter(is_news) {
                eprintln!("... {node} cannot use {store}: {error:#}");
            }
            probed.is_ok()
        };
        if store.directory().is_some() || !nodes.iter().take(TRIES).any(accepts) {
            return Ok(None);
        }
        site.place.witness = Some(match witness {
            Witness::Existing(name) => name,
            Witness::New => {
                let name = format!("run-{:016x}.draft", random());
                store.write(&name, name.as_bytes())?;
                name
            }
        });
        // Each thread has a connection. A request that finds no descriptor is tried again.
        let limit = getrlimit(Resource::Nofile);
        _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        eprintln!("... the nodes use {store} themselves");
        let errands = Errands {
            site: Arc::new(site),
            key: store.key().map(Key::to_text),
            nodes: nodes.len(),
            standings: Arc::default(),
            own_jobs: [jobs; 2].map(Semaphore::new),
        };
        nodes.iter().for_each(|node| _ = errands.trusts(cluster, node));
        let deadline = Instant::now() + FIRST_PROBES_TIME;
        while errands.standings.all().values().any(|it| *it == Standing::Probed)
            && Instant::now() < deadline
        {
            thread::sleep(Duration::from_millis(5));
        }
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
        let is_trusted = |node: &String| self.trusts(cluster, node);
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
                    self.standings.shun(&node, &error);
                    job.renew(random());
                }
                result => return result,
            }
        }
        self.own_jobs[usize::from(is_long(&job))].with_permit(|| do_here(job))
    }

    /// Whether a node may be given jobs. It begins a probe of one that is new, or has been shunned long enough.
    fn trusts(&self, cluster: &Cluster, node: &str) -> bool {
        let mut all = self.standings.all();
        match all.get(node) {
            Some(Standing::Trusted) => return true,
            Some(Standing::Probed) => return false,
            Some(Standing::Shunned(since)) if since.elapsed() < SHUNNED_FOR => return false,
            _ => all.insert(node.into(), Standing::Probed),
        };
        let (site, standings) = (self.site.clone(), self.standings.clone());
        let (mut client, node) = (cluster.client_at(node), node.to_owned());
        thread::spawn(move || match site.probe(&mut client) {
            Ok(()) => _ = standings.all().insert(node, Standing::Trusted),
            Err(error) => standings.shun(&node, &error),
        });
        false
    }

    fn give(&self, cluster: &Cluster, node: &str, job: &Job, stage: &Stage) -> Result<Done> {
        ensure!(!cluster.patience.has_run_out(), Stopped);
        let goes_on = |bytes: usize| {
            ensure!(
                !cluster.patience.has_run_out() && stage.goes_on_after(Duration::ZERO),
                Stopped
            );
            // It may be waiting behind other jobs, each of which must fail in its turn.
            let is_trusted = self.standings.all().get(node) == Some(&Standing::Trusted);
            ensure!(is_trusted || bytes > 0, "it has not begun");
            Ok(())
        };
        cluster.with_client(Some(node.into()), |client| {
            // The client may have strayed to another node, or this one may have been started anew.
            // mutant: key_follows_probe
            if self.key.is_some() {
                self.site.run(client, (&probe(), None), stage, goes_on)?;
            }
            self.site.run(client, (job, self.key.clone()), stage, goes_on)
        })
    }
}

fn probe() -> Job {
    Job::Verify(0, Verify::default())
}

impl Remote {
    fn probe(&self, client: &mut Client) -> Result<()> {
        self.run(client, (&probe(), None), &Stage::silent(1), |_| Ok(())).map(drop)
    }

    /// Has a node do a job. Each time that it has not ended, `goes_on` is told how many bytes it has got through.
    fn run(
        &self,
        client: &mut Client,
        (job, key): (&Job, Option<String>),
        stage: &Stage,
        goes_on: impl Fn(usize) -> Result<()>,
    ) -> Result<Done> {
        let place = Place { key, ..self.place.clone() };
        let order = BASE64_STANDARD.encode(codec::encode(&(place, &self.cluster, job)));
        let question = redis::cmd("TALLYPORT").arg(("JOB", random())).take();
        let mut first = question.clone();
        first.arg(if is_long(job) { "long" } else { "brief" });
        first.arg(order.as_bytes().chunks(MAX_VALUE_BYTES).collect::<Vec<_>>());
        let (mut command, mut counted) = (&first, 0);
        loop {
            let reply: String = client.call(command)?;
            let mut words = reply.split(' ');
            let bytes: usize =
                words.next().and_then(|it| it.parse().ok()).context("its answer is malformed")?;
            if let Some(more @ 1..) = bytes.checked_sub(counted) {
                stage.add_bytes(more)?;
            }
            if let Some(done) = words.next() {
                return Ok(codec::decode(&BASE64_STANDARD.decode(done)?)?);
            }
            goes_on(bytes)?;
            (command, counted) = (&question, bytes);
        }
    }
}

impl Standings {
    fn all(&self) -> MutexGuard<'_, BTreeMap<String, Standing>> {
        self.0.lock().expect("no holder panics")
    }

    fn shun(&self, node: &str, error: &anyhow::Error) {
        let before = self.all().insert(node.into(), Standing::Shunned(Instant::now()));
        if !matches!(before, Some(Standing::Shunned(_))) {
            eprintln!("... {node} did not finish a job, which is done elsewhere: {error:#}");
        }
    }
}
