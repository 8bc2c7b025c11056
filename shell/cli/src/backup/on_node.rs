//! Doing the [jobs that a command gives a node](super::errands), in processes of their own.
//!
//! **The node never reads a job, a bucket's file or a backup's key.** It checks the place that an order names, and
//! hands the order to a process whose memory has a hard limit. That can do no more to the node than `ARCHIVE` can. So
//! whatever a job or a bucket holds, and whatever the S3 library does, only the job fails, and the command does it.
//!
//! | module | subject |
//! |---|---|
//! | [`child`] | starting such a process, serving it and ending it |
//! | [`process`] | what it does |
//! | [`wire`] | the messages between the two |

mod child;
mod process;
mod wire;

use std::{
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use tallyport_model::codec;
use tallyport_server::{Errand, RunErrand};

use self::child::{Child, GivenUp, shorten};
pub use self::process::job_process;

/// A process keeps its connections to the bucket for the next job, for between once and twice this time.
const IDLE_LIFETIME: Duration = Duration::from_secs(15);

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
    let node = Arc::new(Node { allowed, directory, idle: Mutex::default() });
    if !node.allowed.is_empty() {
        let node = Arc::downgrade(&node);
        _ = thread::Builder::new().name("idle-jobs".into()).spawn(move || {
            while node.upgrade().inspect(|it| it.end_idle()).is_some() {
                thread::sleep(IDLE_LIFETIME);
            }
        });
    }
    Arc::new(move |order, errand| node.run(order, errand).map_err(|it| shorten(&format!("{it:#}"))))
}

struct Node {
    allowed: Vec<Allowed>,
    directory: PathBuf,
    /// The processes that have no job, and since when. The latest is last.
    idle: Mutex<Vec<(Child, Instant)>>,
}

impl Node {
    fn run(&self, order: &[u8], errand: &Errand) -> Result<Vec<u8>> {
        let url: &str =
            codec::take(&mut { order }).context("use the release that the node runs")?;
        // mutant: node_uses_allowed_places
        ensure!(self.allowed.iter().any(|it| it.covers(url)), "its --allow-backups lacks {url}");
        let mut child = self.free_child().context("it cannot start a process")?;
        let result = child.run((order, &self.directory), errand).inspect_err(|error| {
            if !error.is::<GivenUp>() {
                tracing::warn!("a backup's job has failed: {:?}", format!("{error:#}"));
            }
        })?;
        self.idle().push((child, Instant::now()));
        result.map_err(|complaint| anyhow!(complaint))
    }

    fn free_child(&self) -> Result<Child> {
        loop {
            let Some((mut child, _)) = self.idle().pop() else { return Child::start() };
            if !child.has_ended() {
                return Ok(child);
            }
        }
    }

    fn end_idle(&self) {
        self.idle().retain(|(_, since)| since.elapsed() < IDLE_LIFETIME);
    }

    fn idle(&self) -> MutexGuard<'_, Vec<(Child, Instant)>> {
        self.idle.lock().expect("a panic stops the node")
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
