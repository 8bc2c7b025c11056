//! Starting the jobs that delete overdue keys. [Expiry](crate::keyspace::expiry) says why and when.

use tallyport_model::{
    Blob, Clock, coverage,
    protocol::{Attempt, Refusal},
    step::{Op, Step},
};

use super::{Job, Requester, Task};
use crate::{
    Leader,
    eval::plan::{Limits, Plan},
    keyspace::clocks::{Arrival, Arrived},
    limits::{expire::MAX_OVERDUE_LOADS, full_disk::Finder},
    locks::{EXPIRY_PRIORITY, LockId},
    mvcc::cache::BlockedRequest,
    txn::records::EXPIRY_INCARNATION,
    wait::{Halt, Wait},
};

impl Leader {
    /// Loads a plan's keys, and expires those whose time has passed, at once unless an intent holds them.
    #[inline]
    pub(crate) fn load_and_expire(
        &mut self,
        request: &mut Arrived,
        limits: Limits,
        clock: &mut Clock,
    ) -> Result<(), Halt> {
        request.plan.load(request.name, limits, &mut self.cache, &mut self.outbox)?;
        if !self.cache.expiry_index.may_have_rows() {
            return Ok(());
        }
        self.expirer.clocks.await_expiry_times(request, &self.cache, clock, &mut self.outbox)?;
        if request.plan.keys().any(|id| self.cache[id].meta.is_overdue(clock)) {
            if self.disk_is_full
                && !self.full_disk_allowance.may_meet_overdue_key(&self.cache, clock.now())
            {
                return Err(Refusal::Busy.into());
            }
            self.expire_overdue(request.plan, request.name, clock)?;
            // What a plan needs of one key can depend on the size of others, which may now be gone.
            // mutant: load_after_expiry
            request.plan.load(request.name, limits, &mut self.cache, &mut self.outbox)?;
        }
        Ok(())
    }

    fn expire_overdue(
        &mut self,
        plan: &Plan,
        blocked_request: BlockedRequest,
        clock: &mut Clock,
    ) -> Result<(), Wait> {
        let mut loads = 0;
        for id in plan.keys() {
            if !self.cache[id].meta.is_overdue(clock) {
                continue;
            }
            coverage::reached("a request meets an overdue key");
            // The deletion would be refused, and the request must not see the key meanwhile.
            // mutant: expiry_waits_for_room
            if self.batch_is_full() {
                coverage::reached("a request waits for room to log an expiry");
                self.awaiting_log_room.push_back(blocked_request);
                self.outbox.expedite(self.outbox.open_batch());
                return Err(Wait::Entry { loads });
            }
            // mutant: overdue_request_awaits_pin
            if self.cache.is_huge(id) && self.expirer.awaits_pins(&self.pins, &self.cache, clock) {
                coverage::reached("a request that meets an overdue key waits for a pin");
                self.pins.held_back.push(blocked_request);
                return Err(Wait::Pin { loads });
            }
            if self.cache.load(id, self.cache.part_to_delete(id), blocked_request, &mut self.outbox)
            {
                loads += 1;
                if loads == MAX_OVERDUE_LOADS.get() {
                    break;
                }
            } else {
                self.start_expiry(self.cache[id].name.clone(), Finder::Request, clock);
            }
        }
        Wait::for_loads(loads)
    }

    /// Nobody asked for this job, and nobody is told how it ends.
    pub(crate) fn start_expiry(&mut self, key: Blob, finder: Finder, clock: &mut Clock) {
        let step = Step { key, op: Op::Delete { field: None }, position: 0, answered: false };
        let plan = Plan::new(vec![step], None, &mut self.cache);
        let oldest_waiter =
            plan.keys().find_map(|id| self.locks.get(&LockId::whole(id))?.oldest_waiter());
        if oldest_waiter.is_some_and(|waiter| waiter.priority == EXPIRY_PRIORITY) {
            return plan.finish(&mut self.cache);
        }
        let attempt = Attempt { start_ts: clock.issue(), incarnation: EXPIRY_INCARNATION };
        let (nobody, arrival) =
            (Requester::nobody(&self.tuning, clock), Arrival::By(clock.wall_limit()));
        let job =
            Job::new(nobody, attempt, EXPIRY_PRIORITY, Task::Expire(finder), plan, arrival, clock);
        self.advance(job, clock);
    }
}
