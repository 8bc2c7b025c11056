//! Ending a backup on a signal, in time for a supervisor that will otherwise kill it.

use std::{
    process,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{Receiver, RecvTimeoutError},
    },
    time::Duration,
};

use anyhow::Result;
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    flag,
    iterator::Signals,
};

use super::Backup;

/// After a signal, a continuous backup has this long to reach a last checkpoint.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
/// Its requests then have this long to end.
const GRACE: Duration = Duration::from_secs(2);

/// A second signal ends the process at once, as it must if the storage does not answer.
pub fn catch_first_signal() -> Result<Signals> {
    let was_signalled = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        flag::register_conditional_default(signal, was_signalled.clone())?;
        flag::register(signal, was_signalled.clone())?;
    }
    Ok(Signals::new([SIGINT, SIGTERM])?)
}

impl Backup {
    /// Ends every wait. `idle` is closed once no request is under way. A request to frozen nodes tries each in
    /// turn, so a continuous backup ends without waiting for that, which is as safe as `kill -9`.
    pub(super) fn stop(&self, follows: bool, idle: Receiver<()>) {
        let is_following = self.run.manifest().checkpoints.is_some();
        let timeout = if is_following { STOP_TIMEOUT } else { Duration::ZERO };
        self.cluster.patience.stop_after(timeout);
        if follows && idle.recv_timeout(timeout + GRACE) == Err(RecvTimeoutError::Timeout) {
            if self.has_last_checkpoint.load(Relaxed) {
                process::exit(0);
            }
            eprintln!("error: {}", self.describe_cut_short());
            process::exit(1);
        }
    }

    pub(super) fn describe_cut_short(&self) -> String {
        let has_checkpoint = self.run.manifest().checkpoints.is_some();
        let what = match has_checkpoint {
            true => {
                format!(" before it could make a last checkpoint, and has only {}", self.describe())
            }
            false => String::new(),
        };
        format!("it was stopped{what}; run the same command to resume it")
    }
}
