//! Where a node's threads run, and which of them goes first. This is for Linux alone.
//!
//! A request passes through several workers and two logs, so its latency is mostly the time that
//! those threads wait for a core. A busy node that has its cores to itself therefore *pins* each
//! worker to a core, and keeps the log's thread and the engine's threads on the remaining ones.
//! Pinned workers that are busy enough [poll](crate::worker::pacing) instead of sleeping. Both would
//! harm a neighbour and waste a quota, so the monitor measures who is using the cores, and undoes
//! them within a second.
//!
//! The engine's threads must also give way to the log's. Linux's *idle* class does that best, but a
//! thread in it starves on a busy machine. So they are in it only while some time is left for them,
//! and only if the process has the right to take them out again. With no time left, a flush would take
//! half of a worker's core, so on the same condition it runs at a low priority until the engine lags.
//!
//! Flushes and compactions come in bursts, which can fill the remaining cores for seconds. When the
//! engine lags so far that a shard would soon stop committing, its threads may run on every core, and
//! leave the idle class. That lengthens the tail of reads, so it waits until then. Meanwhile the
//! workers sleep between turns: a thread that wakes usually preempts the engine's, whereas one that
//! has yielded waits for the scheduler's next tick, which may be 4 ms away.

mod cores;
mod threads;

use std::{
    sync::{
        atomic::Ordering::Relaxed,
        mpsc::{Receiver, RecvTimeoutError},
    },
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};
use tallyport_storage::Disk;

use self::{cores::Cores, threads::Threads};
use super::activity::WorkerActivity;

/// How often to look while the node is busy, which is about the longest that a thread can starve.
const BUSY_INTERVAL: Duration = Duration::from_millis(200);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// A process that uses less of a core is not worth watching.
const LEAST_BUSY: f64 = 0.05;
/// The cores' worth that must be left for threads in the idle class. To enter it takes twice as much.
const LEAST_SPARE: f64 = 0.2;
/// Workers are pinned once they work for this share of the time, and until they work for the second.
const PIN_AT_UTILIZATION: f64 = 0.15;
const UNPIN_AT_UTILIZATION: f64 = 0.08;
/// The same for polling, which takes the whole of each worker's core.
const POLL_AT_UTILIZATION: f64 = 0.45;
const STOP_POLLING_AT_UTILIZATION: f64 = 0.3;
/// The cores are the node's own while all else takes less than this fraction of what the node takes.
/// That leaves room for the kernel's work on the node's behalf. Two nodes cannot both pass this test.
const OTHERS_SHARE_MAX: f64 = 0.2;
/// However large the node, they must also take less than this many cores, or one busy process could
/// fill the only core that is left for the engine.
const OTHERS_CORES_MAX: f64 = 0.6;
/// Pinning changes only after this many looks in a row have called for it.
const LOOKS_TO_CHANGE: u32 = 3;
/// The engine counts as lagging for this long after the last sign of it.
const CATCH_UP_TIME: Duration = Duration::from_secs(1);

/// How the node's cores were used since the last look, in cores.
#[derive(Clone, Copy, Default)]
struct Usage {
    own: f64,
    /// Other processes, and the kernel's threads and interrupts.
    others: f64,
    idle: f64,
    /// The part of `own` that the engine's threads took.
    background: f64,
    /// The share of its time that the average worker spent in turns.
    utilization: f64,
}

impl Usage {
    fn calls_for_pinning(&self, is_pinned: bool) -> bool {
        let least = if is_pinned { UNPIN_AT_UTILIZATION } else { PIN_AT_UTILIZATION };
        self.utilization >= least
            && self.others < (self.own * OTHERS_SHARE_MAX).min(OTHERS_CORES_MAX)
    }

    fn calls_for_polling(&self, is_polling: bool) -> bool {
        self.utilization
            >= if is_polling { STOP_POLLING_AT_UTILIZATION } else { POLL_AT_UTILIZATION }
    }

    /// What the engine's threads take at ordinary priority was not spare: they may have had to
    /// compete for it.
    fn allows_idle_class(&self, is_in_it: bool) -> bool {
        match is_in_it {
            true => self.idle + self.background >= LEAST_SPARE,
            false => self.idle >= 2.0 * LEAST_SPARE,
        }
    }
}

/// Runs until `stop`'s sender is dropped. Unless it `may_pin`, it only looks after the idle class.
pub fn monitor(workers: &WorkerActivity, disk: &Disk, may_pin: bool, stop: &Receiver<()>) {
    let rest = |time| stop.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
    // Threads name themselves as they start.
    if !rest(BUSY_INTERVAL) {
        return;
    }
    let mut threads = Threads::default();
    let may_use_idle_class = threads::may_leave_idle_class();
    let (mut pinning, mut polling) = (Debounced::default(), Debounced::default());
    let (mut interval, mut lags_until) = (BUSY_INTERVAL, Instant::now());
    let mut meter = UsageMeter::default();
    meter.read(workers, &mut threads);
    while rest(interval) {
        let busy = meter.read(workers, &mut threads);
        interval = if busy.is_some() { BUSY_INTERVAL } else { IDLE_INTERVAL };
        if workers.engine_lags.swap(false, Relaxed) || busy.is_some() && disk.compaction_lags() {
            lags_until = Instant::now() + CATCH_UP_TIME;
        }
        let engine_lags = Instant::now() < lags_until;

        let (cores, usage) = busy.unwrap_or_default();
        let is_possible = may_pin && cores.can_dedicate(workers.count());
        let pins = pinning.update(is_possible && usage.calls_for_pinning(pinning.value));
        let pins = pins && is_possible;
        let polls = polling.update(usage.calls_for_polling(polling.value));
        threads.place(pins.then_some(&cores), workers.count());
        workers.may_poll.store(pins && polls && !engine_lags, Relaxed);
        threads.share_workers_cores(engine_lags);
        let yields = !engine_lags && usage.allows_idle_class(threads.are_in_idle_class());
        threads.set_idle_class(may_use_idle_class && yields);
        threads.demote_flushes(may_use_idle_class && !engine_lags && usage.own >= LEAST_BUSY);
    }
    // RocksDB's threads outlive a node's restart within the process.
    threads.place(None, workers.count());
    threads.set_idle_class(false);
    threads.demote_flushes(false);
}

/// A flag that ignores brief changes.
#[derive(Default)]
struct Debounced {
    value: bool,
    disagreements: u32,
}

impl Debounced {
    fn update(&mut self, wanted: bool) -> bool {
        self.disagreements = if wanted == self.value { 0 } else { self.disagreements + 1 };
        if self.disagreements == LOOKS_TO_CHANGE {
            *self = Debounced { value: wanted, disagreements: 0 };
        }
        self.value
    }
}

#[derive(Default)]
struct UsageMeter {
    own: Rate,
    working: Rate,
    idle: Rate,
    stolen: Rate,
    background: Rate,
}

impl UsageMeter {
    /// Gives nothing for a node that is idle, and then reads no file.
    fn read(&mut self, workers: &WorkerActivity, threads: &mut Threads) -> Option<(Cores, Usage)> {
        let own = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).ok();
        let own = self.own.update(own).filter(|&own| own >= LEAST_BUSY);
        let cores = own.and_then(|_| Cores::allowed());
        let unused = cores.as_ref().and_then(Cores::unused_time);
        let idle = self.idle.update(unused.map(|time| time.idle));
        let stolen = self.stolen.update(unused.map(|time| time.stolen));
        let background = self.background.update(own.and_then(|_| threads.background_time()));
        let working = self.working.update(Some(workers.working_time()));

        let (own, cores) = (own?, cores?);
        let usage = Usage {
            own,
            others: cores.count() as f64 - own - idle.unwrap_or(0.0) - stolen.unwrap_or(0.0),
            idle: idle.unwrap_or(0.0),
            background: background.unwrap_or(0.0),
            utilization: working? / workers.count() as f64,
        };
        Some((cores, usage))
    }
}

/// Turns a running total of time into cores.
#[derive(Default)]
struct Rate(Option<(Duration, Instant)>);

impl Rate {
    fn update(&mut self, total: Option<Duration>) -> Option<f64> {
        let before = std::mem::replace(&mut self.0, total.map(|total| (total, Instant::now())));
        let (then, now) = before.zip(self.0)?;
        Some(now.0.saturating_sub(then.0).div_duration_f64(now.1 - then.1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_node_with_no_neighbour_pins() {
        let alone = Usage { own: 3.0, others: 0.2, utilization: 0.7, ..Usage::default() };
        assert!(alone.calls_for_pinning(false));
        for is_pinned in [false, true] {
            // However many cores are idle, a second node like this one would choose the same ones.
            assert!(!Usage { others: 3.0, idle: 26.0, ..alone }.calls_for_pinning(is_pinned));
            assert!(!Usage { own: 6.2, others: 0.8, ..alone }.calls_for_pinning(is_pinned));
            // Polling keeps the cores busy, but is not work.
            assert!(!Usage { utilization: 0.05, ..alone }.calls_for_pinning(is_pinned));
            assert!(!Usage { utilization: 0.1, ..alone }.calls_for_polling(is_pinned));
        }
    }

    #[test]
    fn a_brief_neighbour_changes_nothing() {
        let mut flag = Debounced { value: true, disagreements: 0 };
        let looks = [false, false, true, false, false, false].map(|wanted| flag.update(wanted));
        assert_eq!(looks, [true, true, true, true, true, false]);
    }

    #[test]
    fn threads_are_in_the_idle_class_only_while_that_does_not_starve_them() {
        let allows = |is_in_it, idle, background| {
            Usage { idle, background, ..Usage::default() }.allows_idle_class(is_in_it)
        };
        assert!(allows(false, 1.0, 0.1));
        assert!(allows(true, 0.0, 1.0));
        assert!(!allows(true, 0.05, 0.01));
        assert!(!allows(false, 0.0, 1.0));
    }
}
