//! Ending the process when a thread panics or a worker is stuck, with its request named in the log.
//!
//! A worker that never ends its turn serves none of its shards or clients, while the rest of its
//! node looks healthy. Raft copes better with a dead node, and a supervisor restarts one.
//!
//! Time on the clock proves nothing, since the process may have been paused or the machine starved.
//! So a turn is judged by the processor time that its own thread has used. A turn that is blocked
//! uses none, and is judged by how many times the watchdog has found its thread asleep.

use std::{
    fs,
    path::Path,
    sync::{
        Arc, Mutex, Once,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{Receiver, RecvTimeoutError, Sender},
    },
    time::Duration,
};

use tallyport_model::activity::{self, Activities};
use tallyport_storage::ReadProbe;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The longest legitimate turn, with the largest request that is allowed, takes about a tenth of this.
const MAX_TURN_CPU: Duration = Duration::from_secs(10);
/// An idle worker begins a turn every second, so one that is asleep this often in a row is blocked.
const MAX_CHECKS_ASLEEP: u32 = 30;
/// How long a node that must stop waits for its reason to be logged.
const LAST_MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);

static PANICS_ABORT: Once = Once::new();

/// From now on, a panic in any thread ends the process before anything unwinds. A broken invariant
/// must stop the whole node, since its peers hold the truth. Call this first in `main`.
pub fn abort_on_panic() {
    PANICS_ABORT.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            usual(panic);
            std::process::abort();
        }));
    });
}

/// From now on, a panic is logged together with what its thread was working on.
pub fn log_panics() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            // Where a panic unwinds, as in a test, it does not end the process.
            if PANICS_ABORT.is_completed() {
                abort_even_if_log_blocks();
            }
            let thread = std::thread::current();
            let message = panic.payload_as_str().unwrap_or("no message");
            let place = panic.location().map(ToString::to_string).unwrap_or_default();
            if PANICS_ABORT.is_completed() && is_failed_directory_sync(&place, message) {
                tracing::error!(
                    "the disk failed (log: a sync of its directory failed: {message}); its files \
                     are kept, so start the node again once the fault has passed"
                );
                exit_at_once();
            }
            tracing::error!(
                activity = activity::of_this_thread().describe(),
                "{} failed at {place}, so the node stops; this is a bug: {message}",
                thread.name().unwrap_or("a thread"),
            );
            usual(panic);
        }));
    });
}

/// raft-engine syncs its directory without the file system that it is given, and panics if that
/// fails. Nothing else in that file unwraps an error of the operating system.
fn is_failed_directory_sync(place: &str, message: &str) -> bool {
    place.contains("src/file_pipe_log/pipe.rs:") && message.contains("`Err` value: Os {")
}

/// A disk is closed by waiting for its threads, which a read may hold for ever. So a node that has been
/// asked to stop ends without closing it if its reads hang, for as long as the probe is kept.
pub fn exit_if_reads_hang(dir: &Path) -> Option<ReadProbe> {
    let exit = |_| {
        abort_even_if_log_blocks();
        tracing::error!("the disk's reads hang, so the node stops as if it had been killed");
        exit_at_once()
    };
    ReadProbe::start(dir, exit).ok()
}

/// Ends the process as a kill would, but with the status of any other failure. An ordinary exit
/// would run RocksDB's destructors under the threads that still use it.
#[expect(unsafe_code, reason = "the standard library lacks this call")]
fn exit_at_once() -> ! {
    // SAFETY: it takes no pointer, and runs no more of this process's code.
    unsafe { libc::_exit(1) }
}

/// The log may be a pipe that nobody reads, and that may be the very reason why a worker is stuck.
fn abort_even_if_log_blocks() {
    // If no thread can be started, the caller still aborts once it has logged.
    let _ = std::thread::Builder::new().spawn(|| {
        std::thread::sleep(LAST_MESSAGE_TIMEOUT);
        std::process::abort();
    });
}

/// Ends the process if one of the threads that have [enrolled](TurnWatchdog::enroll) is stuck.
#[derive(Default)]
pub struct TurnWatchdog {
    threads: Mutex<Vec<WatchedThread>>,
}

/// Shows the watchdog that a thread is making progress. The thread is watched until this is dropped.
pub struct TurnCounter {
    turns: Arc<AtomicU64>,
    _running: Sender<()>,
}

impl TurnCounter {
    pub fn begin_turn(&self) {
        self.turns.store(self.turns.load(Relaxed) + 1, Relaxed);
    }
}

struct WatchedThread {
    name: String,
    /// The kernel's file about it. Where there is none, the thread is never found to be stuck.
    stat_path: String,
    turns: Arc<AtomicU64>,
    activities: &'static Activities,
    turn: TurnUsage,
}

/// What a thread was doing at one check.
#[derive(Clone, Copy)]
struct Sample {
    turn: u64,
    cpu_time: Duration,
    /// Neither running, nor waiting for a core or a disk, nor stopped by a signal or a debugger.
    is_asleep: bool,
}

/// What the checks have seen of a thread's current turn.
#[derive(Default)]
struct TurnUsage {
    first: Option<Sample>,
    checks_asleep: u32,
}

impl TurnUsage {
    /// Takes a sample. If the turn has now gone on too long, says how.
    fn observe(&mut self, sample: Sample) -> Option<String> {
        let Some(first) = self.first.filter(|first| first.turn == sample.turn) else {
            *self = TurnUsage { first: Some(sample), checks_asleep: 0 };
            return None;
        };
        self.checks_asleep += u32::from(sample.is_asleep);
        let used = sample.cpu_time.saturating_sub(first.cpu_time);
        if used >= MAX_TURN_CPU {
            return Some(format!("has computed for {} s in one turn", used.as_secs()));
        }
        let blocked = (CHECK_INTERVAL * self.checks_asleep).as_secs();
        (self.checks_asleep >= MAX_CHECKS_ASLEEP)
            .then(|| format!("has been blocked for {blocked} s in one turn"))
    }
}

impl TurnWatchdog {
    /// Begins to watch the calling thread. `running` is held for as long as it is watched.
    pub fn enroll(&self, running: Sender<()>) -> TurnCounter {
        let task = fs::read_link("/proc/thread-self").unwrap_or_default();
        let turns = Arc::new(AtomicU64::new(0));
        self.threads.lock().expect("a panic stops the node").push(WatchedThread {
            name: std::thread::current().name().unwrap_or("a worker").into(),
            stat_path: format!("/proc/{}/stat", task.display()),
            turns: turns.clone(),
            activities: activity::of_this_thread(),
            turn: TurnUsage::default(),
        });
        TurnCounter { turns, _running: running }
    }

    /// Runs until every sender of `all_finished` is dropped, so a node that is stopping is watched too.
    pub fn run(&self, all_finished: &Receiver<()>) {
        while all_finished.recv_timeout(CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let mut threads = self.threads.lock().expect("a panic stops the node");
            threads.retain(|thread| Arc::strong_count(&thread.turns) > 1);
            for thread in threads.iter_mut() {
                if let Some(fault) = thread.sample().and_then(|sample| thread.turn.observe(sample))
                {
                    abort_even_if_log_blocks();
                    tracing::error!(
                        activity = thread.activity(),
                        "{} {fault}, so the node stops; this is a bug",
                        thread.name
                    );
                    std::process::abort();
                }
            }
        }
    }
}

impl WatchedThread {
    fn sample(&self) -> Option<Sample> {
        let stat = fs::read_to_string(&self.stat_path).ok()?;
        // The thread's name comes in brackets, and may hold spaces. See proc_pid_stat(5).
        let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
        let ticks = |place: usize| fields.get(place)?.parse::<u32>().ok();
        let tick = Duration::from_secs(1) / rustix::param::clock_ticks_per_second() as u32;
        let cpu_time = tick * ticks(11)? + tick * ticks(12)?;
        Some(Sample { turn: self.turns.load(Relaxed), cpu_time, is_asleep: fields[0] == "S" })
    }

    /// A loop may enter and leave its request many times, so this is the fullest of several samples.
    fn activity(&self) -> String {
        let samples = (0..1000).map(|_| self.activities.describe());
        samples.max_by_key(String::len).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The test runs itself again, as the process that is to end.
    #[test]
    fn a_panic_in_any_thread_aborts_the_process_even_if_it_would_be_caught() {
        use std::os::unix::process::ExitStatusExt;
        const CHILD: &str = "TALLYPORT_TEST_PANICS";
        if std::env::var_os(CHILD).is_some() {
            abort_on_panic();
            log_panics();
            _ = std::thread::spawn(|| std::panic::catch_unwind(|| panic!("broken"))).join();
            return;
        }
        let mut child = std::process::Command::new(std::env::current_exe().unwrap());
        child.arg("a_panic_in_any_thread").env(CHILD, "1").current_dir(std::env::temp_dir());
        assert_eq!(child.output().unwrap().status.signal(), Some(libc::SIGABRT));
    }

    /// How many of these samples, as turn, seconds of processor time and sleep, pass without alarm.
    fn passed(samples: impl Iterator<Item = (u64, u64, bool)>) -> usize {
        let mut usage = TurnUsage::default();
        let sample = |(turn, seconds, is_asleep)| Sample {
            turn,
            cpu_time: Duration::from_secs(seconds),
            is_asleep,
        };
        samples.map(sample).take_while(|&sample| usage.observe(sample).is_none()).count()
    }

    /// The script `failed_directory_sync` has raft-engine say the first.
    #[test]
    fn a_failed_sync_of_the_logs_directory_is_told_from_a_bug() {
        let place = "raft-engine-0.4.2/src/file_pipe_log/pipe.rs:186:14";
        let message = "called `Result::unwrap()` on an `Err` value: Os { code: 5 }";
        assert!(is_failed_directory_sync(place, message));
        assert!(!is_failed_directory_sync(place, "called `Option::unwrap()` on a `None` value"));
        assert!(!is_failed_directory_sync("shell/storage/src/log.rs:1:1", message));
    }

    #[test]
    fn a_turn_that_spins_or_is_blocked_is_stuck() {
        assert_eq!(passed((0..99).map(|check| (7, 500 + check, false))), 10);
        assert_eq!(passed((0..99).map(|_| (7, 500, true))), 30);
    }

    #[test]
    fn a_busy_idle_paused_or_starved_worker_is_not_stuck() {
        assert_eq!(passed((0..99).map(|check| (check, check, false))), 99);
        assert_eq!(passed((0..99).map(|check| (check / 2, 0, true))), 99);
        assert_eq!(passed((0..99).map(|check| (7, check / 20, false))), 99);
    }

    #[test]
    #[cfg_attr(not(target_os = "linux"), ignore = "only Linux describes its threads in /proc")]
    fn a_sample_has_the_threads_own_processor_time() {
        let watchdog = TurnWatchdog::default();
        watchdog.enroll(std::sync::mpsc::channel().0).begin_turn();
        while crate::system::thread_cpu_time() < Duration::from_millis(100) {}
        let sample = watchdog.threads.lock().unwrap()[0].sample().unwrap();
        assert_eq!((sample.turn, sample.is_asleep), (1, false));
        assert!(
            sample.cpu_time.abs_diff(crate::system::thread_cpu_time()) < Duration::from_millis(50)
        );
    }
}
