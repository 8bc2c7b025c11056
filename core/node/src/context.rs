//! The rest of the worker, as a replica sees it.

use tallyport_model::{Instant, disk::DiskCondition};
use tallyport_placement::Agent;

use crate::{
    Tuning, coordinator_host::CoordinatorHost, load_meter::LoadMeter, router::Router,
    step_limiter::StepLimiter, supervisor::Supervisor,
};

pub(crate) struct WorkerContext {
    pub router: Router,
    pub coordinator_host: CoordinatorHost,
    pub load_meter: LoadMeter,
    pub step_limiter: StepLimiter,
    pub tuning: Tuning,
    pub disk_condition: DiskCondition,
    pub seeds: fastrand::Rng,
    /// A leadership began or ended during this turn.
    pub leader_states_changed: bool,
    /// When a transferee may next load keys.
    pub next_warmup_batch: Instant,
    /// On worker 0 only.
    pub supervisor: Option<Supervisor>,
}

impl WorkerContext {
    pub fn agent(&mut self) -> &mut Agent {
        self.supervisor().0.agent()
    }

    pub fn supervisor(&mut self) -> (&mut Supervisor, &mut Router) {
        (
            self.supervisor.as_mut().expect("only worker 0 is given the supervisor's work"),
            &mut self.router,
        )
    }
}
