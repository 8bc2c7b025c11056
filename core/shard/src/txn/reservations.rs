//! Holding back a key's writers for a command that keeps finding it changed.
//!
//! A command such as `RENAME` reads, and then commits only if its source is unchanged. A source that is
//! written in every round trip never is. So once such a command has been failing for a while, its source
//! is *reserved*: new writers are refused as busy, and their coordinators try again.
//!
//! A reservation is no lock, and nothing is safe because of it. It shuts out only the writers that have
//! time to come back, and afterwards they have the key for as long as they went without it.

use std::time::Duration;

use tallyport_model::{
    Blob, Instant, coverage,
    step::{Op, Step},
};

/// A command that fails with no more than this left, of its 2 seconds, is starving.
const STARVING: Duration = Duration::from_millis(1800);
/// A writer with less time left than this is let through. A busy one may pause for one and a half
/// times as long as it has waited so far, and a large one must start 600 ms before its deadline.
const PATIENT: Duration = Duration::from_millis(1500);
/// A reservation ends after this long, if its command has not come back.
const MAX_LENGTH: Duration = Duration::from_millis(600);
/// A command is known by its deadline, which differs a little from one try to the next.
const DEADLINE_SLACK: Duration = Duration::from_millis(100);
/// Every write is compared with each reservation.
const MAX_RESERVATIONS: usize = 32;

#[derive(Default)]
pub struct Reservations(Vec<Reservation>);

struct Reservation {
    key: Blob,
    from: Instant,
    until: Instant,
    /// The deadline of the command that it is for.
    deadline: Instant,
}

impl Reservation {
    /// Whether these steps may be that command's, or those of one that has been starving for as long.
    fn is_for(&self, steps: &[Step], deadline: Instant) -> bool {
        deadline <= self.deadline + DEADLINE_SLACK && sources(steps).any(|key| self.key == *key)
    }
}

impl Reservations {
    /// These steps have failed because a key has changed since they were worked out.
    pub fn note_outdated(&mut self, steps: &[Step], deadline: Instant, now: Instant) {
        if deadline > now + STARVING {
            return;
        }
        self.forget_old(now);
        for key in sources(steps).take(MAX_RESERVATIONS) {
            if self.0.len() < MAX_RESERVATIONS && self.0.iter().all(|it| it.key != *key) {
                coverage::reached("a key is reserved for a command that keeps finding it changed");
                let (from, until) = (now, now + MAX_LENGTH);
                self.0.push(Reservation { key: key.clone(), from, until, deadline });
            }
        }
    }

    /// These steps are about to run.
    pub fn note_passed(&mut self, steps: &[Step], deadline: Instant, now: Instant) {
        for it in self.0.iter_mut().filter(|it| it.is_for(steps, deadline)) {
            it.until = it.until.min(now);
        }
    }

    /// Whether these steps must come back later.
    pub fn hold_back(&mut self, steps: &[Step], deadline: Instant, now: Instant) -> bool {
        self.forget_old(now);
        let is_written = |key: &Blob| steps.iter().any(|it| it.op.writes() && it.key == *key);
        deadline >= now + PATIENT
            && self.0.iter().any(|it| now < it.until && is_written(&it.key))
            && !self.0.iter().any(|it| now < it.until && it.is_for(steps, deadline))
    }

    /// One that has ended is kept for as long again, so that its key cannot be reserved meanwhile.
    fn forget_old(&mut self, now: Instant) {
        self.0.retain(|it| now < it.until + (it.until - it.from));
    }
}

fn sources(steps: &[Step]) -> impl Iterator<Item = &Blob> {
    steps.iter().filter(|step| matches!(step.op, Op::Unchanged { .. })).map(|step| &step.key)
}
