//! The rest of the worker, as a replica sees it.

use tallyport_model::{Instant, disk::DiskCondition};
use tallyport_placement::Agent;

use crate::{
    Tuning, desk::Desk, load_meter::LoadMeter, post::Post, step_limiter::StepLimiter,
    steward::Steward,
};

pub(crate) struct Surroundings {
    pub post: Post,
    pub desk: Desk,
    pub load_meter: LoadMeter,
    pub step_limiter: StepLimiter,
    pub tuning: Tuning,
    pub disk_condition: DiskCondition,
    pub seeds: fastrand::Rng,
    /// A leadership began or ended during this turn.
    pub offices_changed: bool,
    /// When an heir may next load keys.
    pub next_helping: Instant,
    /// On worker 0 only.
    pub steward: Option<Steward>,
}

impl Surroundings {
    pub fn agent(&mut self) -> &mut Agent {
        self.steward().0.agent()
    }

    pub fn steward(&mut self) -> (&mut Steward, &mut Post) {
        (self.steward.as_mut().expect("only worker 0 is given the steward's work"), &mut self.post)
    }
}
