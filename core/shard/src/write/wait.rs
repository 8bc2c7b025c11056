//! Jobs that cannot have their keys yet.
//!
//! Waiting is by wound-wait: a job yields to older ones, and after a grace pushes any younger
//! attempt that holds what it needs. Every lasting wait is therefore for somebody older, and there
//! can be no deadlock.

use tallyport_model::{
    Clock, Instant, probe,
    protocol::{Attempt, Refusal},
};

use super::Job;
use crate::{
    Leader,
    cache::KeyId,
    claim::{Admission, Claim},
};

impl Leader {
    pub(super) fn wait(
        &mut self,
        mut job: Job,
        awaits: KeyId,
        uncertain: &[usize],
        clock: &mut Clock,
    ) {
        let (now, holds) = (clock.now(), job.holds());
        self.report_heat(&job);
        if !job.is_queued() {
            let has_room = |(id, want): &(KeyId, _)| {
                self.cache[*id].claims.has_room(want, holds, &self.tuning)
            };
            if !job.wants.iter().all(has_room) {
                probe::reached("a key's queue is full");
                return self.refuse(job, Refusal::Busy, clock);
            }
            if self.holders_in_the_way(&job).any(|claim| self.is_stuck(claim.attempt, now)) {
                probe::reached("a write meets a stuck intent");
                return self.refuse(job, Refusal::Blocked, clock);
            }
            for (id, want) in &job.wants {
                let claim =
                    Claim { attempt: job.attempt, priority: job.priority, want: want.clone() };
                self.cache[*id].claims.enqueue(claim, holds);
            }
            self.counters.conflicts += 1;
            self.wounds_due.push_back((now + self.tuning.wound_grace, job.attempt));
        }
        job.awaits = Some(awaits);
        for (id, want) in uncertain.iter().map(|&place| &job.wants[place]) {
            probe::reached("an add waits for others to end");
            self.cache[*id].claims.bar_the_way(job.attempt, want.field.as_ref());
        }
        if job.wounds {
            self.wound(&job, now);
        }
        self.jobs.insert(job.attempt, job);
    }

    /// The holders that a job may be waiting for. Those that it could share with do not count,
    /// unless that counter is what holds it up.
    fn holders_in_the_way<'a>(&'a self, job: &'a Job) -> impl Iterator<Item = &'a Claim> {
        job.wants.iter().flat_map(move |(id, want)| {
            let key = &self.cache[*id];
            let counter = || key.integer(want.field.as_ref());
            let admission = key.claims.admit(want, counter, &self.tuning);
            let waits = !matches!(admission, Admission::Granted | Admission::Crowded);
            let holders = waits.then(|| key.claims.holders(want.field.as_ref()));
            holders.into_iter().flatten().filter(move |claim| claim.want.meets(want))
        })
    }

    pub(crate) fn end_grace(&mut self, attempt: Attempt, now: Instant) {
        if let Some(mut job) = self.jobs.remove(&attempt) {
            job.wounds = true;
            self.wound(&job, now);
            self.jobs.insert(attempt, job);
        }
    }

    fn wound(&mut self, job: &Job, now: Instant) {
        let younger = self.holders_in_the_way(job).filter(|claim| claim.priority >= job.priority);
        for victim in younger.map(|claim| claim.attempt).collect::<Vec<_>>() {
            probe::reached("an older waiter wounds a holder");
            self.push(victim, now);
        }
    }

    /// Ends a parked job because its attempt was pushed or released.
    pub(crate) fn cancel(&mut self, attempt: Attempt, clock: &mut Clock) {
        if let Some(job) = self.jobs.remove(&attempt) {
            probe::reached("a parked job is cancelled");
            self.refuse(job, Refusal::Wounded, clock);
        }
    }

    pub(super) fn leave_queues(&mut self, job: &Job) {
        for (id, _) in job.wants.iter().filter(|_| job.is_queued()) {
            self.cache[*id].claims.dequeue(job.attempt);
            self.stirred.push(*id);
        }
    }

    /// Lets the waiters of every stirred key try again. One that leaves stirs the key anew.
    pub(crate) fn wake_waiters(&mut self, clock: &mut Clock) {
        while !self.stirred.is_empty() {
            let mut keys = std::mem::take(&mut self.stirred);
            keys.sort_unstable();
            keys.dedup();
            for id in keys {
                let next = self.cache.get(id).map(|key| key.claims.next_in_line());
                for attempt in next.into_iter().flatten() {
                    let is_woken = |job: &Job| job.loads == 0 && job.awaits == Some(id);
                    if self.jobs.get(&attempt).is_some_and(is_woken) {
                        let job = self.jobs.remove(&attempt).expect("it was just found");
                        self.advance(job, clock);
                    }
                }
            }
        }
    }

    pub(crate) fn sweep_jobs(&mut self, clock: &mut Clock) {
        let (now, patience) = (clock.now(), self.tuning.write_patience);
        let expired =
            self.jobs.values().filter(|job| job.is_queued() && job.arrived + patience <= now);
        for attempt in expired.map(|job| job.attempt).collect::<Vec<_>>() {
            self.cancel(attempt, clock);
        }
    }
}
