//! Asks one question for each of millions of subjects, as fast as the cluster will answer.

use std::{
    sync::{Mutex, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Error, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};

use super::{Cluster, Command, Kind, Pool, Reply, Request};

const TIMEOUT: Duration = Duration::from_secs(60);
/// A sweep has a thread for each host, and at least this many.
const THREADS: usize = 4;
/// The most requests under way for each host. That keeps a node busy from 20 ms away. More would
/// only be refused, and refusals take the time in which the node could have answered.
const WINDOW_PER_HOST: usize = 1024;

/// A bar on standard error, if that is a terminal.
pub fn progress_bar(title: &str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg:22} {wide_bar} {percent:>3}%, {eta} left");
    ProgressBar::new(length)
        .with_style(style.expect("a valid template"))
        .with_message(title.to_owned())
}

impl Cluster {
    /// Sends `ask(subject)` for every subject, and gives each final reply to `hear`, in any order and
    /// on any thread. Stops at the first error. The subjects' size hint is the progress bar's length.
    pub fn sweep<S>(
        &self,
        title: &str,
        kind: Kind,
        subjects: impl Iterator<Item = S> + Send,
        ask: impl Fn(&S) -> Command + Sync,
        hear: impl Fn(S, Reply) -> Result<()> + Sync,
    ) -> Result<()> {
        let count = subjects.size_hint().1.unwrap_or(usize::MAX);
        let bar = progress_bar(title, count as u64);
        let threads = self.threads(THREADS.max(self.hosts()).min(count / 1000));
        let window = (WINDOW_PER_HOST * self.hosts()).max(self.write_connections).div_ceil(threads);
        let subjects = Mutex::new(subjects.fuse());
        let failure = OnceLock::<Error>::new();
        let work = || -> Result<()> {
            let mut pool = Pool::new(self, &[kind], threads)?;
            while failure.get().is_none() {
                let now = Instant::now();
                while pool.has_room(kind) && pool.len() < window {
                    let Some(purpose) = subjects.lock().expect("no holder panics").next() else {
                        break;
                    };
                    let (command, deadline) = (ask(&purpose), now + TIMEOUT);
                    pool.submit(Request::new(kind, command, deadline, purpose), None, now);
                }
                if pool.is_empty() {
                    break;
                }
                let (mut heard, mut verdict, mut timed_out) = (0, Ok(()), false);
                pool.turn(None, |request, reply, _| {
                    heard += 1;
                    match reply {
                        Some(reply) if verdict.is_ok() => verdict = hear(request.purpose, reply),
                        Some(_) => {}
                        None => timed_out = true,
                    }
                })?;
                verdict?;
                ensure!(
                    !timed_out,
                    "no answer for a minute{}; see what `tallyport status` says",
                    pool.last_error().map(|it| format!(" but \"{it}\"")).unwrap_or_default()
                );
                pool.take_refusal_latencies().for_each(drop);
                bar.inc(heard);
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            for _ in 0..threads {
                scope.spawn(|| work().map_err(|error| failure.set(error)));
            }
        });
        bar.finish_and_clear();
        failure.into_inner().map_or(Ok(()), Err)
    }
}
