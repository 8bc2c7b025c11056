//! Finds the process's threads by their names, and sets their cores and priorities.
//!
//! Every failure is ignored, since the thread then runs as it did before, only with a longer tail.

use std::{fs, time::Duration};

use rustix::{
    process::{Pid, getpriority_process, setpriority_process},
    thread::{CpuSet, sched_setaffinity},
};
use tallyport_storage::{BACKGROUND_THREADS, FLUSH_THREADS, LOG_THREAD};

use super::Cores;
use crate::resources::disposer;

/// The time slice that the log's thread asks for. Since Linux 6.12, a thread that wakes may preempt
/// one whose slice is longer.
const LOG_SLICE: Duration = Duration::from_micros(100);
/// Linux preempts only for a thread that has had less than its share of the core, so the log's
/// share must be large. At this niceness the engine still gets a tenth of a busy core.
const BACKGROUND_NICENESS: i32 = 10;

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Worker(usize),
    Log,
    Background,
    /// These threads hold the allocator's locks, which workers need, so they keep their priority.
    Allocator,
}

impl Role {
    /// The other threads are never pinned. The disk's readers, above all, may need every core.
    fn of(name: &str) -> Option<Role> {
        match name.strip_prefix("worker-") {
            Some(index) => index.parse().ok().map(Role::Worker),
            None if name.starts_with("jemalloc") || name == disposer::THREAD => {
                Some(Role::Allocator)
            }
            None if name == LOG_THREAD => Some(Role::Log),
            None => {
                BACKGROUND_THREADS.iter().any(|it| name.starts_with(it)).then_some(Role::Background)
            }
        }
    }
}

#[derive(Default)]
pub struct Threads {
    /// Empty until the node is first busy.
    found: Vec<(Pid, Role)>,
    /// The cores among which they are pinned.
    pinned_to: Option<Cores>,
    /// The cores that are no worker's, while they are pinned.
    remaining_cores: Vec<usize>,
    shares_workers_cores: bool,
    are_in_idle_class: bool,
    /// The threads that flush, each with its usual niceness, while they have another.
    demoted: Vec<(Pid, i32)>,
}

impl Threads {
    /// The processor time that the engine's threads have used.
    pub fn background_time(&mut self) -> Option<Duration> {
        if self.found.is_empty() {
            self.found = find();
            self.with_role(Role::Log).for_each(|log| set_slice(log, LOG_SLICE));
        }
        let of_thread = |thread: Pid| {
            let path = format!("/proc/self/task/{}/schedstat", thread.as_raw_pid());
            fs::read_to_string(path).ok()?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
        };
        self.with_role(Role::Background).map(of_thread).sum()
    }

    /// Pins the threads among `cores`, or with none lets them run anywhere again.
    pub fn place(&mut self, cores: Option<&Cores>, workers: usize) {
        if self.pinned_to.as_ref() == cores {
            return;
        }
        self.demote_flushes(false);
        self.pinned_to = cores.cloned();
        (self.found, self.shares_workers_cores) = (find(), false);
        let Some(cores) = cores else {
            tracing::debug!("threads are no longer pinned");
            let all = Cores::allowed().unwrap_or_default();
            return self.found.iter().for_each(|&(thread, _)| confine(thread, all.numbers()));
        };
        let cores = cores.in_order_of_preference();
        let (dedicated, rest) = cores.split_at(workers);
        self.remaining_cores = rest.to_vec();
        tracing::debug!("workers are pinned to cores {dedicated:?}");
        for &(thread, role) in &self.found {
            match role {
                Role::Worker(index) => confine(thread, &dedicated[index..=index]),
                Role::Log | Role::Background | Role::Allocator => confine(thread, rest),
            }
        }
        // This cannot be undone without a privilege, so it waits until the cores prove to be ours.
        for thread in self.with_role(Role::Background).map(Some) {
            if getpriority_process(thread).is_ok_and(|niceness| niceness < BACKGROUND_NICENESS) {
                _ = setpriority_process(thread, BACKGROUND_NICENESS);
            }
        }
    }

    /// Lets the engine's threads run on the pinned workers' cores too, or confines them again.
    pub fn share_workers_cores(&mut self, shares: bool) {
        let Some(all) = &self.pinned_to else { return };
        if std::mem::replace(&mut self.shares_workers_cores, shares) != shares {
            tracing::debug!("the engine shares the workers' cores: {shares}");
            let cores = if shares { all.numbers() } else { &self.remaining_cores };
            self.with_role(Role::Background).for_each(|thread| confine(thread, cores));
        }
    }

    pub fn are_in_idle_class(&self) -> bool {
        self.are_in_idle_class
    }

    pub fn set_idle_class(&mut self, idle: bool) {
        if std::mem::replace(&mut self.are_in_idle_class, idle) != idle {
            self.with_role(Role::Background).for_each(|thread| _ = set_idle_class(thread, idle));
        }
    }

    /// Lets flushes give way to the workers, or gives them their usual priority back.
    pub fn demote_flushes(&mut self, demotes: bool) {
        if !demotes {
            for (thread, usual) in self.demoted.drain(..) {
                _ = setpriority_process(Some(thread), usual);
            }
        } else if self.demoted.is_empty() {
            let flushes = |name: &str| FLUSH_THREADS.iter().any(|it| name.starts_with(it));
            for (thread, _) in named_threads().filter(|(_, name)| flushes(name)) {
                let Ok(usual) = getpriority_process(Some(thread)) else { continue };
                _ = setpriority_process(Some(thread), usual.max(BACKGROUND_NICENESS));
                self.demoted.push((thread, usual));
            }
        }
    }

    fn with_role(&self, role: Role) -> impl Iterator<Item = Pid> {
        self.found.iter().filter(move |found| found.1 == role).map(|found| found.0)
    }
}

fn find() -> Vec<(Pid, Role)> {
    named_threads().filter_map(|(thread, name)| Some((thread, Role::of(&name)?))).collect()
}

fn named_threads() -> impl Iterator<Item = (Pid, String)> {
    let identify = |task: fs::DirEntry| {
        let name = fs::read_to_string(task.path().join("comm")).ok()?.trim_end().to_owned();
        Some((Pid::from_raw(task.file_name().to_str()?.parse().ok()?)?, name))
    };
    fs::read_dir("/proc/self/task").into_iter().flatten().flatten().filter_map(identify)
}

fn confine(thread: Pid, cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    _ = sched_setaffinity(Some(thread), &set);
}

/// Tries it on a thread that has nothing to lose.
pub fn may_leave_idle_class() -> bool {
    let (sender, verdict) = std::sync::mpsc::channel();
    let (release, released) = std::sync::mpsc::channel::<()>();
    let _ = std::thread::Builder::new().spawn(move || {
        let _ = sender.send(rustix::thread::gettid());
        released.recv()
    });
    let may = verdict.recv().is_ok_and(|it| set_idle_class(it, true) && set_idle_class(it, false));
    drop(release);
    may
}

fn set_idle_class(thread: Pid, idle: bool) -> bool {
    let class = if idle { libc::SCHED_IDLE } else { libc::SCHED_OTHER };
    set_attributes(thread, class, Duration::ZERO)
}

fn set_slice(thread: Pid, slice: Duration) {
    set_attributes(thread, libc::SCHED_OTHER, slice);
}

/// Keeps the thread's niceness. A slice of zero means the kernel's own.
#[expect(unsafe_code, reason = "no safe library offers sched_setattr")]
fn set_attributes(thread: Pid, class: i32, slice: Duration) -> bool {
    let Ok(niceness) = getpriority_process(Some(thread)) else { return false };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: class as u32,
        sched_flags: 0,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads the structure, which states its own size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, thread.as_raw_pid(), &attributes, 0) == 0 }
}
