//! Storing or looking up the outcome of a transaction's ID, on the shard that holds its receipt.
//!
//! This is what makes a transaction idempotent, and it serves `OUTCOME`. A receipt is written only
//! if there is none, and only once no attempt holds its lock. So whichever comes first of a commit,
//! an abort and a fence is the ID's outcome for ever.

use tallyport_model::{
    Blob, Clock, GroupId, Instant, coverage,
    protocol::{Refusal, RequestId, ToCoordinator, ToShard},
    request::{Answer, Outcome, Receipt},
    step::{Reason, StepError},
};

use crate::{
    context::TaskContext,
    deadline::Deadline,
    progress::{OutcomeRequest, Progress, Purpose},
    routes::Sent,
};

const FENCED: StepError = StepError { reason: Reason::Fenced, position: 0 };

/// The task that carries out an [`OutcomeRequest`].
pub struct FinalizeOutcome {
    request: OutcomeRequest,
    /// The ID of the message in flight.
    pub request_id: Option<RequestId>,
    pub sent: Option<Sent>,
    not_before: Instant,
    /// Whether the message in flight asks for a receipt to be stored, and has not been refused.
    may_be_stored: bool,
}

impl FinalizeOutcome {
    pub fn new(request: OutcomeRequest) -> FinalizeOutcome {
        FinalizeOutcome {
            request,
            request_id: None,
            sent: None,
            not_before: Instant(0),
            may_be_stored: false,
        }
    }

    /// The ID, and the fingerprint of the transaction for which it is asked about.
    pub fn transaction(&self) -> Option<(&Blob, u64)> {
        Some((&self.request.id, self.request.fingerprint?))
    }

    /// The shard that holds the ID's receipt.
    pub fn shard(&self) -> GroupId {
        self.request.shard
    }

    #[inline(never)]
    pub fn poll(
        &mut self,
        deadline: Deadline,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Progress {
        let now = clock.now();
        // After a split, only the shard that was asked to store a receipt can say that it has not.
        let owner = context.routes.slots.owner_of_key(&self.request.id);
        if owner != self.request.shard && !self.may_be_stored {
            (self.request.shard, self.request_id, self.sent) = (owner, None, None);
        }
        let reached = context.reach(self.request.shard, now);
        let due = context.is_due(self.request.shard, self.sent, now);
        // The check for a receipt is optional, so it gets one try.
        let spent = matches!(self.request.purpose, Purpose::CheckReceipt(_))
            && (!reached || due && self.sent.is_some());
        if !reached && !spent {
            return Progress::AwaitingLeader(self.request.shard);
        }
        // An abort that has been sent may be stored yet, so it is seen through.
        let awaits_reply =
            self.is_in_doubt() || !due || matches!(self.request.purpose, Purpose::CheckReceipt(_));
        if deadline.ends_task(awaits_reply, now) || spent {
            return Progress::Done(self.give_up(Answer::Overloaded));
        }
        if due && now >= self.not_before {
            let receipt = match self.request.purpose {
                Purpose::Abort(ref outcome) => {
                    let fingerprint = self.request.fingerprint.unwrap_or_default();
                    Some(Receipt { fingerprint, outcome: outcome.clone() })
                }
                Purpose::Outcome | Purpose::Peek | Purpose::Reread | Purpose::CheckReceipt(_) => {
                    None
                }
            };
            self.may_be_stored = receipt.is_some();
            let request_id = *self.request_id.get_or_insert_with(|| context.new_request_id(clock));
            let (id, time_left) = (self.request.id.clone(), deadline.time_left(now));
            self.sent = context.send(
                self.request.shard,
                ToShard::FinalizeOutcome { request_id, id, receipt, time_left },
                now,
            );
        }
        Progress::Waiting
    }

    pub fn receive(
        &mut self,
        reply: ToCoordinator,
        context: &TaskContext,
        clock: &Clock,
    ) -> Option<Progress> {
        let ToCoordinator::OutcomeFinalized { result, .. } = reply else { return None };
        // A shard records its refusal, so no copy of the message can be stored later. The exception is
        // a message so old that the record of an earlier copy may be gone.
        let may_be_stored = std::mem::take(&mut self.may_be_stored);
        self.request.in_doubt |= may_be_stored && result == Err(Refusal::TooOld);
        let pause = match (result, &self.request.purpose) {
            (Ok(Some(receipt)), _) => {
                return Some(Progress::Done(answer(receipt, self.request.fingerprint)));
            }
            (Err(Refusal::Expired), _) => return Some(Progress::Done(Answer::Expired)),
            (Err(Refusal::DiskFull), _) => {
                return Some(Progress::Done(self.give_up(Answer::DiskFull)));
            }
            (Err(Refusal::Blocked), _) | (_, Purpose::CheckReceipt(_)) => {
                return Some(Progress::Done(self.give_up(Answer::Unavailable)));
            }
            (Ok(None), Purpose::Peek) => return Some(Progress::Done(Answer::NoOutcome)),
            (Ok(None), Purpose::Outcome) => {
                coverage::reached("OUTCOME sets out to fence an ID");
                self.request.purpose = Purpose::Abort(Outcome::Aborted(FENCED));
                context.tuning.fence_delay
            }
            _ => context.tuning.sweep_interval,
        };
        (self.request_id, self.sent, self.not_before) = (None, None, clock.now() + pause);
        None
    }

    /// Whether to give up now would be to answer `Unknown`.
    pub fn is_in_doubt(&self) -> bool {
        self.request.in_doubt || self.may_be_stored
    }

    /// `error` says "no effect", so it is given only if that is certain.
    pub fn give_up(&self, error: Answer) -> Answer {
        match &self.request.purpose {
            _ if self.is_in_doubt() => Answer::Unknown,
            Purpose::CheckReceipt(otherwise) => otherwise.clone(),
            Purpose::Abort(_) | Purpose::Outcome | Purpose::Peek | Purpose::Reread => error,
        }
    }
}

/// What a receipt means to a request with this fingerprint. A fence answers any body.
pub fn answer(receipt: Receipt, fingerprint: Option<u64>) -> Answer {
    let fenced = receipt.outcome == Outcome::Aborted(FENCED);
    if fenced || fingerprint.is_none_or(|fingerprint| fingerprint == receipt.fingerprint) {
        Answer::Final(receipt.outcome)
    } else {
        Answer::IdReused
    }
}
