//! Waiting for every key whose time has passed to be deleted, as a count of the keys must.

use std::time::Duration;

use tallyport_model::{
    Clock, Instant, coverage,
    step::{KeyspaceOp, UnixMillis},
};

use crate::{
    Effect, Leader,
    eval::plan::Plan,
    keyspace::{
        expiry::{Arrival, expiry_times},
        steps::keyspace_ops,
    },
    mvcc::cache::BlockedRequest,
};

const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The few requests that wait for a state of the whole shard. No one event ends such a wait, so they
/// are simply tried again.
#[derive(Default)]
pub struct Polled {
    requests: Vec<BlockedRequest>,
    due: Instant,
    /// Until then, some request wants the index of expiry times read without a pause.
    hurry_until: Instant,
}

impl Polled {
    /// The request will be woken once.
    pub fn add(&mut self, request: BlockedRequest, now: Instant) {
        if self.requests.is_empty() {
            self.due = now + POLL_INTERVAL;
        }
        self.requests.push(request);
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.requests.is_empty()).then_some(self.due)
    }

    pub fn take_due(&mut self, now: Instant) -> Vec<BlockedRequest> {
        if self.due <= now { std::mem::take(&mut self.requests) } else { Vec::new() }
    }

    pub fn awaits_expiry(&self, now: Instant) -> bool {
        now < self.hurry_until
    }
}

/// How far expiry has got, for a plan.
pub enum Sweep {
    /// The plan is parked, and will be woken once.
    UnderWay,
    /// The plan can run. If it counts keys and any may expire, none does before this.
    Done(Option<UnixMillis>),
}

impl Leader {
    /// If the plan counts keys, sees that those which were overdue when it came are deleted first.
    /// So are all of its keys whose time is no later than `expired_through`, even if intents hold them.
    #[inline]
    pub(crate) fn sweep_for(
        &mut self,
        plan: &Plan,
        blocked_request: BlockedRequest,
        arrival: &mut Arrival,
        expired_through: Option<UnixMillis>,
        clock: &Clock,
    ) -> Sweep {
        if !self.cache.expiry_index.may_have_rows() {
            return Sweep::Done(None);
        }
        if let Some(time) = expired_through
            && expiry_times(plan, &self.cache).any(|at| at <= time)
        {
            coverage::reached("a read waits for a key whose twin has expired");
            self.polled.add(blocked_request, clock.now());
            return Sweep::UnderWay;
        }
        if !keyspace_ops(&plan.steps).any(|op| op == KeyspaceOp::Count) {
            return Sweep::Done(None);
        }
        let Some(came_by) = self.await_arrival(blocked_request, arrival, clock) else {
            return Sweep::UnderWay;
        };
        let time = expired_through.map_or(came_by, |time| time.saturating_add(1));
        if self.sweep_until(time, clock) {
            return Sweep::Done(Some(time));
        }
        coverage::reached("a count waits for overdue keys to be deleted");
        self.polled.add(blocked_request, clock.now());
        Sweep::UnderWay
    }

    /// Whether every key whose time is before this has been deleted. If not, that is hurried.
    pub(crate) fn sweep_until(&mut self, time: UnixMillis, clock: &Clock) -> bool {
        let index = &mut self.cache.expiry_index;
        let batch = index.last_to_add_before(time);
        if index.has_reported_all(batch, time) {
            return !self.jobs.values().any(|job| job.may_expire_before(time, &self.cache));
        }
        self.outbox.expedite(batch);
        index.expedite(batch, clock);
        if clock.wall_reached() < time && !clock.is_disputed(time) {
            self.outbox.send(Effect::ReadClocks);
        }
        self.polled.hurry_until = clock.now() + 2 * self.tuning.sweep;
        false
    }
}
