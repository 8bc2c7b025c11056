//! Waiting for every key whose time has passed to be deleted, as a count of the keys must.

use tallyport_model::{
    Clock, coverage,
    protocol::Refusal,
    step::{KeyspaceOp, UnixMillis},
};

use super::{
    clocks::{Arrived, expiry_times, is_far_off},
    expiry::Expirer,
    polled::Polled,
    steps::keyspace_ops,
};
use crate::{
    Effect,
    context::Context,
    txn::job::table::Jobs,
    wait::{Halt, Wait},
};

impl Expirer {
    /// If the plan counts keys, sees that those which were overdue when it came are deleted first.
    /// So are all of its keys whose time is no later than `expired_through`, even if intents hold them.
    /// If it counts keys and any may expire, none does before the time that is returned.
    #[inline]
    pub fn sweep_for(
        &mut self,
        request: &mut Arrived,
        expired_through: Option<UnixMillis>,
        polled: &mut Polled,
        jobs: &Jobs,
        clock: &Clock,
        ctx: &mut Context,
    ) -> Result<Option<UnixMillis>, Halt> {
        if !ctx.cache.expiry_index.may_have_rows() {
            return Ok(None);
        }
        if let Some(time) = expired_through
            && expiry_times(request.plan, ctx.cache).any(|at| at <= time && !is_far_off(at, clock))
        {
            coverage::reached("a read waits for a key whose twin has expired");
            polled.add(request.name, clock.now());
            return Err(Wait::Expiry.into());
        }
        if !keyspace_ops(&request.plan.steps).any(|op| op == KeyspaceOp::Count) {
            return Ok(None);
        }
        let came_by = self.clocks.await_arrival(request, clock, ctx.outbox)?;
        let time = expired_through.map_or(came_by, |time| time.saturating_add(1));
        if is_far_off(time, clock) || self.sweep_until(time, jobs, clock, ctx) {
            return Ok(Some(time));
        }
        // A dispute can last, and a transaction would keep the gate of every shard closed meanwhile.
        let is_disputed = |at| (clock.wall_reached()..time).contains(&at) && clock.is_disputed(at);
        // mutant: count_refuses_dispute
        if ctx.cache.expiry_index.earliest().is_some_and(is_disputed) {
            coverage::reached("clocks differ about a key that a count must see or leave out");
            return Err(Refusal::Blocked.into());
        }
        coverage::reached("a count waits for overdue keys to be deleted");
        polled.add(request.name, clock.now());
        Err(Wait::Expiry.into())
    }

    /// Whether every key whose time is before this has been deleted. If not, that is hurried.
    pub fn sweep_until(
        &mut self,
        time: UnixMillis,
        jobs: &Jobs,
        clock: &Clock,
        ctx: &mut Context,
    ) -> bool {
        let index = &mut ctx.cache.expiry_index;
        let batch = index.last_to_add_before(time);
        if index.has_reported_all(batch, time) {
            return !jobs.values().any(|job| job.may_expire_before(time, ctx.cache));
        }
        ctx.outbox.expedite(batch);
        index.expedite(batch, time, clock);
        if clock.wall_reached() < time && !clock.is_disputed(time) {
            ctx.outbox.send(Effect::ReadClocks);
        }
        self.hurry_until = clock.now() + 2 * ctx.tuning.sweep;
        false
    }
}
