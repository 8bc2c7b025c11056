//! What the workers and the scheduling monitor tell each other.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

/// The workers' total working time, and a few flags.
pub struct WorkerActivity {
    count: usize,
    working_nanos: AtomicU64,
    cpu_nanos: AtomicU64,
    /// Whether each worker has a core to itself, and enough work to be worth polling for.
    pub may_poll: AtomicBool,
    /// Whether the clients may send less when the workers pause.
    pub callers_wait: AtomicBool,
    /// Whether a worker has found the engine lagging since the monitor last looked.
    pub engine_lags: AtomicBool,
}

#[cfg_attr(not(target_os = "linux"), expect(dead_code))]
impl WorkerActivity {
    pub fn new(workers: u16) -> WorkerActivity {
        WorkerActivity {
            count: workers.into(),
            working_nanos: 0.into(),
            cpu_nanos: 0.into(),
            may_poll: false.into(),
            callers_wait: true.into(),
            engine_lags: false.into(),
        }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn add_work(&self, time: Duration, cpu_time: Duration) {
        self.working_nanos.fetch_add(time.as_nanos() as u64, Relaxed);
        self.cpu_nanos.fetch_add(cpu_time.as_nanos() as u64, Relaxed);
    }

    /// The processor time that their threads have used, but for polling.
    pub fn cpu_time(&self) -> Duration {
        Duration::from_nanos(self.cpu_nanos.load(Relaxed))
    }

    /// The time that all the workers have spent in turns.
    pub fn working_time(&self) -> Duration {
        Duration::from_nanos(self.working_nanos.load(Relaxed))
    }
}
