//! Chooses a connection for a busy worker to give to one that has less to do.
//!
//! The acceptor cannot know which connections will be busy, and a client that opens a busy one beside
//! a few idle ones, as most do, puts all the busy ones on a few workers. So each worker compares itself
//! with the others a few times a second. It takes two measures, and both must call for a move. Time shows
//! who needs help, whatever the commands cost. Counts of commands show what one connection would change,
//! and since every move makes them more even, a steady load comes to rest.
//!
//! [`moves`](super::moves) carries the move out. `journal/decisions/spreading-connections.md` has the figures.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tallyport_model::Instant;

use super::Clients;
use crate::Stream;

/// How often a worker compares itself with the others.
pub(super) const PERIOD: Duration = Duration::from_millis(250);
/// A worker keeps its connections unless it works for this share of the time,
const BUSY_SHARE: f64 = 0.5;
/// and another works for less of it by this much,
const SHARE_GAP: f64 = 0.1;
/// and that one has fewer commands, by this fraction of the first one's.
const GAP_DIVISOR: u64 = 4;
/// A connection with less than this fraction of the gap is not worth disturbing.
const LEAST_DIVISOR: u64 = 64;
/// Fewer commands than this in a period say too little about the next.
const LEAST_COMMANDS: u64 = 500;
/// A worker whose turn has shown no progress for this long is given nothing, however little it has done.
pub(super) const STUCK_AFTER: Duration = Duration::from_millis(10);

/// What a worker has done since it started. Each is written in every turn, so it has cache lines of its own.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct WorkTotals {
    pub commands: AtomicU64,
    nanos: AtomicU64,
    /// When its turn last showed progress, or zero between turns. A turn's time counts only once it ends.
    progressed_at: AtomicU64,
}

impl WorkTotals {
    #[inline]
    pub fn note_progress(&self, now: Instant) {
        self.progressed_at.store(now.0, Relaxed);
    }

    fn is_stuck(&self, now: Instant) -> bool {
        let at = self.progressed_at.load(Relaxed);
        at != 0 && now - Instant(at) >= STUCK_AFTER
    }
}

/// What a worker has done in some time.
#[derive(Clone, Copy, Default)]
struct Work {
    commands: u64,
    nanos: u64,
}

/// What a table has seen of the current period.
#[derive(Default)]
pub(super) struct Period {
    began: Instant,
    /// Each worker's totals at that time.
    totals: Vec<Work>,
    /// The connections that have had commands since, so that the idle ones are never visited.
    active: Vec<usize>,
}

impl Period {
    /// Adds to the count of the connection with this key.
    #[inline]
    pub fn count(&mut self, key: usize, count: &mut u64, commands: u64) {
        // Until a period has begun, nothing would empty the list.
        if commands == 0 || self.totals.is_empty() {
            return;
        }
        if *count == 0 {
            self.active.push(key);
        }
        *count += commands;
    }

    /// Begins the next period, and returns what each worker did in this one.
    fn restart(&mut self, totals: &[WorkTotals], now: Instant) -> Vec<Work> {
        let read = |it: &WorkTotals| Work {
            commands: it.commands.load(Relaxed),
            nanos: it.nanos.load(Relaxed),
        };
        let before = std::mem::replace(&mut self.totals, totals.iter().map(read).collect());
        self.began = now;
        let since = |(now, then): (&Work, Work)| Work {
            commands: now.commands - then.commands,
            nanos: now.nanos - then.nanos,
        };
        self.totals.iter().zip(before).map(since).collect()
    }
}

impl<S: Stream> Clients<S> {
    /// Takes the length of the turn that has just ended, and may begin to move a connection.
    pub fn balance(&mut self, worked: Duration, now: Instant) {
        let own = usize::from(self.worker);
        self.load.work[own].nanos.fetch_add(worked.as_nanos() as u64, Relaxed);
        self.load.work[own].progressed_at.store(0, Relaxed);
        let began = self.period.began;
        if now - began < PERIOD {
            return;
        }
        let work = self.period.restart(&self.load.work, now);
        let target = find_target(&work, own, now - began, |it| !self.load.work[it].is_stuck(now));
        let gap = target.map_or(0, |to| work[own].commands - work[to].commands);
        let counts = self.period.active.drain(..).filter_map(|key| {
            let connection = self.connections.get_mut(key)?;
            let count = std::mem::take(&mut connection.recent_commands);
            (narrows(gap, count) && connection.stays_until <= now && connection.may_move())
                .then_some((key, count))
        });
        let best = counts.min_by_key(|&(_, count)| gap.abs_diff(2 * count));
        if let Some(((key, _), to)) = best.zip(target)
            && self.load.claim_move(began, now)
        {
            self.begin_move(key, to as u16, now);
        }
    }
}

/// The least busy of the workers that have clearly less to do than `own`.
fn find_target(
    work: &[Work],
    own: usize,
    period: Duration,
    is_running: impl Fn(usize) -> bool,
) -> Option<usize> {
    let own = work.get(own)?;
    let share = |it: &Work| it.nanos as f64 / period.as_nanos() as f64;
    if share(own) < BUSY_SHARE || own.commands < LEAST_COMMANDS {
        return None;
    }
    let has_less = |it: &Work| {
        share(it) + SHARE_GAP <= share(own)
            && it.commands + own.commands / GAP_DIVISOR <= own.commands
    };
    (0..work.len())
        .filter(|&it| has_less(&work[it]) && is_running(it))
        .min_by_key(|&it| work[it].nanos)
}

/// Whether to move so many commands across this gap. With two thirds of it, a third is left the other way.
fn narrows(gap: u64, commands: u64) -> bool {
    commands > gap / LEAST_DIVISOR && commands <= gap * 2 / 3
}
