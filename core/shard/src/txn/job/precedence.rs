//! Writes that share a collection commit in the order of real time, whatever the clocks say.
//!
//! An intent that shares the key may have committed, and its client may have heard, before its Resolve comes. Its
//! anchor's clock may be ahead of this one. So a later write first waits as a [reader](crate::txn::readers) of the
//! whole key would, until each such intent is resolved or is found undecided. This clock has then passed its commit.
//!
//! Nobody waits if all have one anchor, since that shard's clock puts them in order. Nor does anybody wait for an
//! [overdue](crate::locks::HolderStatus::Overdue) intent, so one whose anchor is lost blocks only its own members.

use tallyport_model::{
    Clock, Timestamp, coverage,
    protocol::{Attempt, Confirmation, ReadPass, Refusal},
};

use super::{Job, Task, locking::may_follow_unseen_commit};
use crate::{
    Leader,
    locks::LockRequest,
    txn::{context::txn_context, readers::ReadRequest},
    wait::{Halt, Wait},
};

impl Leader {
    /// Parks a job that has chosen its locks, until nothing that it shares them with can have committed unseen.
    pub(super) fn await_precedents(
        &mut self,
        job: &mut Job,
        clock: &mut Clock,
    ) -> Result<(), Halt> {
        let anchor = match &job.task {
            Task::Prepare(prepare) => prepare.txn_meta.anchor,
            Task::Decide(decide) => decide.txn_meta.anchor,
            _ => return Ok(()),
        };
        let place = (anchor, job.position.unwrap_or(Timestamp(u64::MAX)));
        let is_in_doubt =
            |it: &&LockRequest| may_follow_unseen_commit(it, place, &self.cache, &self.locks);
        let locks =
            Vec::from_iter(job.requests.iter().filter(is_in_doubt).map(|it| it.lock.clone()));
        if locks.is_empty() {
            return Ok(());
        }
        coverage::reached("a write waits for news of those that share its collection");
        let mut request = ReadRequest {
            from: job.from,
            request_id: job.attempt.into(),
            at: Timestamp(0),
            pass: ReadPass::First,
            large: false,
            confirmation: Confirmation::ReadIndex,
            deadline: job.deadline,
        };
        if !self.readers.contains(&request.request_id) {
            if self.is_too_busy_to_read() {
                return Err(Refusal::Busy.into());
            }
            // Intents that come later do not count, so it waits only once.
            let position =
                *job.position.get_or_insert_with(|| request.begin_pass(clock, &mut self.outbox));
            self.readers.park_for_job(request, position, locks, clock.now(), txn_context!(self))?;
        }
        Err(Wait::Precedents.into())
    }

    /// The reader that stood in for this attempt's job has ended. The job may have ended before it.
    pub(crate) fn resume_after_precedents(&mut self, attempt: Attempt, clock: &mut Clock) {
        if self.jobs.wait_of(attempt) == Some(Wait::Precedents) {
            self.resume_job(attempt, clock);
        }
    }
}
