//! Asks one question for each of millions of subjects, as fast as the cluster will answer.

use std::{
    sync::{Mutex, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Error, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};

use super::{Cluster, Command, Kind, Pool, Reply, Request, window::Window};

const TIMEOUT: Duration = Duration::from_secs(60);
/// Each thread writes to every host, so more of them would mostly add packets.
const THREADS: usize = 4;
/// The most requests under way for each host, however promptly it answers.
const WINDOW_MAX_PER_HOST: usize = 4096;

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
        let threads = self.threads(THREADS.min(count / 1000));
        let (cluster, window_max) =
            (self.with_async(), WINDOW_MAX_PER_HOST * self.hosts() / threads);
        let subjects = Mutex::new(subjects.fuse());
        let failure = OnceLock::<Error>::new();
        let work = || -> Result<()> {
            let mut pool = Pool::new(&cluster, &[kind], threads)?;
            let mut window = Window::new(window_max);
            let mut served_at = Instant::now();
            while failure.get().is_none() {
                let now = Instant::now();
                let room = window.size().saturating_sub(pool.len());
                let batch: Vec<S> =
                    subjects.lock().expect("no holder panics").by_ref().take(room).collect();
                for purpose in batch {
                    let (command, deadline) = (ask(&purpose), now + TIMEOUT);
                    pool.submit(Request::new(kind, command, deadline, purpose), now);
                }
                if pool.is_empty() {
                    break;
                }
                let (mut heard, mut verdict, mut unanswered) = (0, Ok(()), Vec::new());
                pool.turn(None, |request, reply, now| {
                    window.note_answer(request.deadline - TIMEOUT, request.resends > 0, now);
                    let Some(reply) = reply else { return unanswered.push(request) };
                    (heard, served_at) = (heard + 1, now);
                    if verdict.is_ok() {
                        verdict = hear(request.purpose, reply);
                    }
                })?;
                verdict?;
                let now = Instant::now();
                // A cluster that still serves others is only slow, so one request's bad minute ends nothing.
                ensure!(
                    unanswered.is_empty() || now - served_at < TIMEOUT / 2,
                    "no answer for a minute{}; see what `tallyport status` says",
                    pool.last_error().map(|it| format!(" but \"{it}\"")).unwrap_or_default()
                );
                for request in unanswered {
                    pool.submit(Request { deadline: now + TIMEOUT, ..request }, now);
                }
                pool.take_refusal_latencies().for_each(|took| window.note_setback(now - took, now));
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
