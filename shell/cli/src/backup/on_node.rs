//! A node as the [site](Site) of the [jobs that a command gives it](super::errands).

use std::{
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use tallyport_backup::{Done, Job, Site, files::Files, finish_now};
use tallyport_model::{
    ClusterId, GroupId, codec,
    control::{ControlRequest, ControlResponse},
    request::{Answer, Request},
};
use tallyport_server::{Errand, RunErrand};

use super::{
    crew::random,
    encryption::Key,
    errands::{Order, Place},
    scratch::Scratch,
    store::Store,
};

/// A job ends if a shard has not answered for so long. The command has more patience, and smaller requests.
const SHARD_TIMEOUT: Duration = Duration::from_secs(20);
const RESEND_PAUSE: Duration = Duration::from_millis(50);
/// The most that one job sorts changes in, whatever the command allows.
const MOST_MEMORY: usize = 32 << 20;
/// So many buckets' connections are kept.
const OPEN_STORES: usize = 4;

/// A bucket or a prefix that an admin has allowed, as `BUCKET/PREFIX/`.
#[derive(Clone)]
pub struct Allowed(String);

impl Allowed {
    pub fn parse(url: &str) -> Result<Allowed, &'static str> {
        let path = url.strip_prefix("s3://").map(|it| it.strip_suffix('/').unwrap_or(it));
        let is_plain = |path: &&str| path.split('/').all(|it| !["", ".", ".."].contains(&it));
        let path = path.filter(is_plain).ok_or("write s3://BUCKET or s3://BUCKET/PREFIX")?;
        Ok(Allowed(format!("{path}/")))
    }

    fn covers(&self, url: &str) -> bool {
        Allowed::parse(url).is_ok_and(|it| it.0.starts_with(&self.0))
    }
}

/// Does a node's jobs. Its scratch files go in `directory`.
pub fn job_runner(allowed: Vec<Allowed>, directory: PathBuf) -> RunErrand {
    let node = Node { allowed, directory, stores: Mutex::default() };
    Arc::new(move |order, errand| match node.run(order, errand) {
        Ok(done) => Ok(codec::encode(&done)),
        Err(error) => Err(format!("{error:#}")),
    })
}

struct Node {
    allowed: Vec<Allowed>,
    directory: PathBuf,
    /// The latest is last.
    stores: Mutex<Vec<(Place, Arc<Store>)>>,
}

struct OnNode<'a> {
    store: &'a Store,
    directory: &'a Path,
    cluster: ClusterId,
    errand: &'a Errand,
}

impl Node {
    fn run(&self, order: &[u8], errand: &Errand) -> Result<Done> {
        let (place, cluster, mut job): Order =
            codec::decode(order).context("use the release that the node runs")?;
        let cluster = cluster
            .and_then(|id| u64::from_str_radix(&id, 16).ok())
            .context("it names no cluster")?;
        if let Job::Fill(fill) = &mut job {
            fill.memory = fill.memory.min(MOST_MEMORY);
        }
        let store = &*self.open(place)?;
        finish_now(job.run(&OnNode {
            store,
            directory: &self.directory,
            cluster: ClusterId(cluster),
            errand,
        }))
    }

    fn open(&self, place: Place) -> Result<Arc<Store>> {
        // mutant: node_uses_allowed_places
        ensure!(
            self.allowed.iter().any(|it| it.covers(&place.url)),
            "its --allow-backups lacks {}",
            place.url
        );
        let stores = || self.stores.lock().expect("a panic stops the node");
        if let Some((_, store)) = stores().iter().find(|(known, _)| *known == place) {
            return Ok(store.clone());
        }
        let key = place.key.as_deref().map(|it| Key::parse(it).context("its key is malformed"));
        let store = Arc::new(Store::open(place.url.clone().into())?.with_key(key.transpose()?));
        // mutant: node_finds_witness
        if let Some(name) = &place.witness {
            ensure!(
                store.read(name)?.is_some(),
                "it finds another {store} than the command does; check its AWS_ENDPOINT"
            );
        }
        let mut stores = stores();
        stores.retain(|(known, _)| *known != place);
        if stores.len() == OPEN_STORES {
            stores.remove(0);
        }
        stores.push((place, store.clone()));
        Ok(store)
    }
}

impl Site for OnNode<'_> {
    fn files(&self) -> &dyn Files {
        self.store
    }

    fn scratch(&self, memory: usize) -> Box<dyn Files> {
        Box::new(Scratch::new(self.directory.into(), memory))
    }

    fn random(&self) -> u64 {
        random()
    }

    fn note_progress(&self, bytes: usize) -> Result<()> {
        ensure!(self.errand.note_progress(bytes), "it has been given up");
        Ok(())
    }

    async fn send(&self, shard: usize, request: &ControlRequest) -> Result<ControlResponse> {
        self.send_paced(shard, |_| request.clone()).await
    }

    async fn send_paced(
        &self,
        shard: usize,
        mut request: impl FnMut(Option<u32>) -> ControlRequest,
    ) -> Result<ControlResponse> {
        let deadline = Instant::now() + SHARD_TIMEOUT;
        loop {
            let request =
                Request::Control { shard: Some(GroupId(shard as u16)), control: request(None) };
            match self.errand.ask(Request::ForCluster(self.cluster, request.into())) {
                Some(Answer::Control(mut all)) => {
                    return all.pop().context("it is in another cluster");
                }
                _ if deadline < Instant::now() => bail!("shard {shard} does not answer it"),
                _ => self.note_progress(0)?,
            }
            sleep(RESEND_PAUSE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_allowed_prefix_covers_only_what_lies_under_it() {
        let allowed = Allowed::parse("s3://backups/shop/").unwrap();
        for url in ["s3://backups/shop", "s3://backups/shop/", "s3://backups/shop/week-1"] {
            assert!(allowed.covers(url), "{url}");
        }
        let beside = [
            "s3://backups",
            "s3://backups/shop-2",
            "s3://backups/shop/../bank",
            "s3://backups-2/shop",
        ];
        for url in
            beside.into_iter().chain(["backups/shop", "/backups/shop", "s3://backups/shop//a"])
        {
            assert!(!allowed.covers(url), "{url}");
        }
        assert!(["s3://", "s3:///", "/backups"].iter().all(|it| Allowed::parse(it).is_err()));
    }
}
