//! Keeps the engine's threads out of the way of those that a client is waiting for.
//!
//! Linux lets a thread that wakes wait for milliseconds behind one that is compacting, however nice
//! that one is, unless it is in the *idle* class. But a thread in that class starves on a busy
//! machine. So they are in it only while the node's cores have time to spare, and only if the
//! process has the right to take them out again.

use std::{
    fs,
    sync::mpsc::{Receiver, RecvTimeoutError},
    time::{Duration, Instant},
};

use rustix::{
    thread::{CpuSet, sched_getaffinity},
    time::{ClockId, clock_gettime},
};
use tallyport_storage::BACKGROUND_THREADS;

/// How often to look while the threads stand aside, which is about the longest that they starve.
const WATCHFUL: Duration = Duration::from_millis(100);
const AT_EASE: Duration = Duration::from_secs(1);
/// The cores' worth that must be left for them. To stand aside at all takes twice as much.
const LEAST_SPARE: f64 = 0.2;
/// A process that uses less of a core has nobody to make way for, and is not worth watching.
const LEAST_BUSY: f64 = 0.05;

/// Runs until `stop`'s sender is dropped.
pub fn mind(stop: &Receiver<()>) {
    let rest = |time| stop.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
    // Threads name themselves as they start.
    if !rest(AT_EASE) {
        return;
    }
    if !may_return() {
        return tracing::info!(
            "compaction may delay requests, since its threads' priority cannot be raised again \
             once lowered; allow that with `ulimit -e 20` or systemd's LimitNICE=+0"
        );
    }
    let threads = find_threads();
    let (mut aside, mut own, mut machine) = (false, Gauge::default(), <[Gauge; 2]>::default());
    while rest(if aside { WATCHFUL } else { AT_EASE }) {
        let is_busy = own.rate(Some(own_seconds())) >= LEAST_BUSY;
        let idle = machine[0].rate(is_busy.then(idle_seconds).flatten());
        let taken = machine[1].rate(is_busy.then(|| seconds_run(&threads)).flatten());
        let should = should_stand_aside(aside, idle, taken);
        if std::mem::replace(&mut aside, should) != should {
            threads.iter().for_each(|&thread| _ = set_idle(thread, aside));
        }
    }
    // RocksDB's threads outlive a life.
    threads.iter().for_each(|&thread| _ = set_idle(thread, false));
}

/// Decides from the cores that were `idle`, and those `taken` by the threads. What they take at
/// ordinary priority was not spare: they may have had to fight for it.
fn should_stand_aside(aside: bool, idle: f64, taken: f64) -> bool {
    if aside { idle + taken >= LEAST_SPARE } else { idle >= 2.0 * LEAST_SPARE }
}

/// Turns a running total of seconds into cores. What cannot be read counts as none.
#[derive(Default)]
struct Gauge(Option<(f64, Instant)>);

impl Gauge {
    fn rate(&mut self, total: Option<f64>) -> f64 {
        let before = std::mem::replace(&mut self.0, total.map(|total| (total, Instant::now())));
        before
            .zip(self.0)
            .map_or(0.0, |(then, now)| (now.0 - then.0) / (now.1 - then.1).as_secs_f64())
    }
}

fn own_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn idle_seconds() -> Option<f64> {
    let allowed = sched_getaffinity(None).ok()?;
    let ticks = idle_ticks(&fs::read_to_string("/proc/stat").ok()?, &allowed);
    Some(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
}

/// A core's line has its number, three kinds of work, idleness, and idleness while awaiting a disk.
fn idle_ticks(stat: &str, allowed: &CpuSet) -> u64 {
    let of_core = |line: &str| {
        let (core, counts) = line.strip_prefix("cpu")?.split_once(' ')?;
        core.parse().ok().filter(|&core| core < CpuSet::MAX_CPU && allowed.is_set(core))?;
        counts
            .split(' ')
            .skip(3)
            .take(2)
            .map(|count| count.parse::<u64>().ok())
            .sum::<Option<u64>>()
    };
    stat.lines().filter_map(of_core).sum()
}

fn seconds_run(threads: &[i32]) -> Option<f64> {
    let of_thread = |thread| {
        let figures = fs::read_to_string(format!("/proc/self/task/{thread}/schedstat")).ok()?;
        Some(figures.split(' ').next()?.parse::<f64>().ok()? / 1e9)
    };
    threads.iter().map(of_thread).sum()
}

fn find_threads() -> Vec<i32> {
    let if_background = |task: fs::DirEntry| {
        let name = fs::read_to_string(task.path().join("comm")).ok()?;
        BACKGROUND_THREADS.iter().find(|start| name.starts_with(**start))?;
        task.file_name().to_str()?.parse().ok()
    };
    let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    tasks.filter_map(if_background).collect()
}

/// Tries it on a thread that has nothing to lose.
fn may_return() -> bool {
    let (sender, verdict) = std::sync::mpsc::channel();
    let (release, released) = std::sync::mpsc::channel::<()>();
    let _ = std::thread::Builder::new().spawn(move || {
        let _ = sender.send(rustix::thread::gettid().as_raw_pid());
        released.recv()
    });
    let may = verdict.recv().is_ok_and(|thread| set_idle(thread, true) && set_idle(thread, false));
    drop(release);
    may
}

#[expect(unsafe_code, reason = "no safe library sets the class of a thread that it did not start")]
fn set_idle(thread: i32, idle: bool) -> bool {
    let class = if idle { libc::SCHED_IDLE } else { libc::SCHED_OTHER };
    // SAFETY: the call only reads its last argument, which is a priority of zero.
    unsafe { libc::syscall(libc::SYS_sched_setscheduler, thread, class, &0_i32) == 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_stand_aside_only_while_that_does_not_starve_them() {
        assert!(should_stand_aside(false, 1.0, 0.1));
        assert!(should_stand_aside(true, 0.0, 1.0));
        assert!(!should_stand_aside(true, 0.05, 0.01));
        assert!(!should_stand_aside(false, 0.0, 1.0));
    }

    #[test]
    fn only_our_own_cores_count() {
        let stat =
            "cpu  9 9 9 900 90 9\ncpu0 1 1 1 100 10 1\ncpu1 2 2 2 200 20 2\nintr 5 5 5 5 5 5";
        let mut allowed = CpuSet::new();
        allowed.set(1);
        assert_eq!(idle_ticks(stat, &allowed), 220);
    }
}
