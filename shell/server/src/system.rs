//! The few things that a node asks of the operating system, besides sockets and files.

use std::{
    cell::Cell,
    time::{Duration, Instant, SystemTime},
};

use rustix::{
    io::Errno,
    process::{Resource, Rlimit, getrlimit, setrlimit},
};
use tallyport_model::{Timestamp, wall_time::Kernel};
use xxhash_rust::xxh3::xxh3_64;

/// The most that a ticket has room for, and more than any machine has.
const MAX_FILES: u64 = 1 << 24;
/// How long a process that was just killed may take to let go of its ports and files.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

/// Calls `take` again for a few seconds while `is_held` says that another process has the port or
/// file that it wants. A restart can therefore follow a kill immediately.
pub fn retry_while_held<T, E>(
    mut take: impl FnMut() -> Result<T, E>,
    is_held: impl Fn(&E) -> bool,
) -> Result<T, E> {
    let began = Instant::now();
    loop {
        match take() {
            Err(error) if is_held(&error) && began.elapsed() < RELEASE_TIMEOUT => {
                std::thread::sleep(Duration::from_millis(20));
            }
            result => return result,
        }
    }
}

/// Raises the calling thread's niceness, so that the workers go ahead of it.
pub fn lower_priority(niceness: i32) {
    // Elsewhere it would slow the whole process.
    if cfg!(target_os = "linux") {
        _ = rustix::process::nice(niceness);
    }
}

/// Takes all the file descriptors that the system allows, and says how many that is.
pub fn raise_file_limit() -> usize {
    let limit = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    file_limit()
}

/// How many files the process may open.
pub fn file_limit() -> usize {
    getrlimit(Resource::Nofile).current.unwrap_or(MAX_FILES).min(MAX_FILES) as usize
}

/// How many files the process has open, if the system says.
pub fn open_files() -> Option<usize> {
    match std::fs::read_dir(if cfg!(target_os = "linux") { "/proc/self/fd" } else { "/dev/fd" }) {
        Ok(files) => Some(files.count()),
        Err(error) => (Errno::from_io_error(&error) == Some(Errno::MFILE)).then(file_limit),
    }
}

/// The processor time that the calling thread has used.
pub fn thread_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// As [`thread_cpu_time`], for those who ask often. That is a system call, so for a moment after each one
/// the thread is taken to have been running.
pub fn rough_thread_cpu_time() -> Duration {
    const MAX_ERROR: Duration = Duration::from_micros(50);
    thread_local!(static READING: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) });
    let now = Instant::now();
    let recent = READING.get().filter(|&(at, _)| now - at < MAX_ERROR);
    let (at, used) = recent.unwrap_or_else(|| (now, thread_cpu_time()));
    READING.set(Some((at, used)));
    used + (now - at)
}

/// The standard library keys its hashers from the operating system's entropy.
pub fn random() -> u64 {
    std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0)
}

pub fn wall_time() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Reads a monotonic clock and the wall clock at one moment. A pause between the two would pass for a
/// step of the wall clock, so they are then read again.
#[inline]
pub fn both_clocks(
    now: impl Fn() -> tallyport_model::Instant,
) -> (tallyport_model::Instant, Timestamp) {
    loop {
        let (before, wall) = (now(), wall_time());
        if now() - before < Duration::from_millis(1) {
            return (before, wall);
        }
    }
}

/// Where the system names no boot, all nodes give one name, which then says nothing.
pub fn kernel() -> Kernel {
    xxh3_64(&std::fs::read(tallyport_storage::BOOT_ID).unwrap_or_default())
}

/// Linux enlarges a process's table of descriptors as it fills, and once there are threads, each
/// time stops all who open a file or a socket for tens of milliseconds. Clients return to a node
/// all at once, so the table is enlarged now, by using one high number. Each costs 8 bytes.
pub fn reserve_descriptors(allowed: usize) {
    let highest = allowed.min(1 << 14) - 1;
    drop(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32));
}
