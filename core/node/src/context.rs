//! The parts of a worker that its replicas share, which are lent to each replica in turn.

use tallyport_model::{Instant, disk::DiskCondition};
use tallyport_placement::Agent;

use crate::{
    Tuning,
    admission::step_limiter::StepLimiter,
    coordinator_host::CoordinatorHost,
    health::{metrics_sampler::MetricsSampler, read_watch::ReadWatch},
    router::Router,
    supervisor::Supervisor,
};

/// All of a worker's state that does not belong to one replica.
pub(crate) struct WorkerContext {
    pub router: Router,
    pub coordinator_host: CoordinatorHost,
    pub division: crate::division::Division,
    pub metrics_sampler: MetricsSampler,
    pub read_watch: ReadWatch,
    pub step_limiter: StepLimiter,
    pub tuning: Tuning,
    pub disk_condition: DiskCondition,
    /// Whether the shard map judges the disk at this start, by its record of the node's runs.
    pub is_run_witnessed: bool,
    /// The source of the seeds of new groups and leaders.
    pub seeds: fastrand::Rng,
    /// A leadership began or ended during this turn.
    pub leader_states_changed: bool,
    /// When a transferee may next load keys.
    pub next_warmup_batch: Instant,
    /// The share of its time that the worker has lately spent in turns.
    pub busy_share: f32,
    /// On worker 0 only.
    pub supervisor: Option<Supervisor>,
}

impl WorkerContext {
    /// The placement agent. Only worker 0 may ask for it.
    pub fn agent(&mut self) -> &mut Agent {
        self.supervisor().0.agent()
    }

    /// The supervisor, with the router that it needs. Only worker 0 may ask for it.
    pub fn supervisor(&mut self) -> (&mut Supervisor, &mut Router) {
        (
            self.supervisor.as_mut().expect("only worker 0 is given the supervisor's work"),
            &mut self.router,
        )
    }
}
