//! Settling an ID with the shard that holds its receipt.
//!
//! A receipt is written only if there is none, and only once no attempt has a claim on it. So
//! whichever comes first of a commit, a failure and a fence is the ID's outcome for ever.

use tallyport_model::{
    Blob, Clock, GroupId, Instant, Slot, coverage,
    protocol::{Attempt, Refusal, ToCoordinator, ToShard},
    request::{Answer, IdempotencyKey, Outcome, Receipt},
    step::{Reason, StepError},
};

use crate::{context::TaskContext, deadline::Deadline, progress::Progress, routes::Sent};

const FENCED: StepError = StepError { reason: Reason::Fenced, position: 0 };

pub struct FinalizeOutcome {
    id: Blob,
    pub shard: GroupId,
    /// The asking request's, if it has a body.
    fingerprint: Option<u64>,
    purpose: Purpose,
    pub call: Option<Attempt>,
    pub sent: Option<Sent>,
    not_before: Instant,
    /// Whether something that this request sent may yet take effect.
    pub doubt: bool,
}

enum Purpose {
    /// Make this failure final.
    Abort(StepError),
    /// Look, and fence the ID if it still has no receipt a moment later.
    Outcome,
    /// Only look.
    Peek,
    /// Look, in case a twin has committed, and otherwise give this answer.
    Consult(Answer),
}

impl FinalizeOutcome {
    pub fn abort(
        idempotency_key: &IdempotencyKey,
        fault: StepError,
        shards: u16,
    ) -> FinalizeOutcome {
        FinalizeOutcome::new(
            idempotency_key.id.clone(),
            Some(idempotency_key.fingerprint),
            Purpose::Abort(fault),
            shards,
        )
    }

    pub fn consult(
        idempotency_key: &IdempotencyKey,
        otherwise: Answer,
        shards: u16,
    ) -> FinalizeOutcome {
        FinalizeOutcome::new(
            idempotency_key.id.clone(),
            Some(idempotency_key.fingerprint),
            Purpose::Consult(otherwise),
            shards,
        )
    }

    pub fn outcome(id: Blob, shards: u16) -> FinalizeOutcome {
        FinalizeOutcome::new(id, None, Purpose::Outcome, shards)
    }

    pub fn peek(id: Blob, shards: u16) -> FinalizeOutcome {
        FinalizeOutcome::new(id, None, Purpose::Peek, shards)
    }

    fn new(id: Blob, fingerprint: Option<u64>, purpose: Purpose, shards: u16) -> FinalizeOutcome {
        let shard = Slot::of(&id).shard(shards);
        FinalizeOutcome {
            id,
            shard,
            fingerprint,
            purpose,
            call: None,
            sent: None,
            not_before: Instant(0),
            doubt: false,
        }
    }

    pub fn poll(
        &mut self,
        deadline: Deadline,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Progress {
        let now = clock.now();
        let reached = context.reach(self.shard, now);
        let due = context.is_due(self.shard, self.sent, now);
        // Consulting is a courtesy, and gets one try.
        let spent =
            matches!(self.purpose, Purpose::Consult(_)) && (!reached || due && self.sent.is_some());
        if !reached && !spent {
            return Progress::Held(self.shard);
        }
        // An abort that has been sent may be stored yet, so it is seen through.
        let awaits_reply = self.doubt || !due || matches!(self.purpose, Purpose::Consult(_));
        if deadline.ends_task(awaits_reply, now) || spent {
            return Progress::Done(self.give_up(Answer::Overloaded));
        }
        if due && now >= self.not_before {
            let receipt = match self.purpose {
                Purpose::Abort(fault) => {
                    let fingerprint = self.fingerprint.unwrap_or_default();
                    Some(Receipt { fingerprint, outcome: Outcome::Aborted(fault) })
                }
                Purpose::Outcome | Purpose::Peek | Purpose::Consult(_) => None,
            };
            self.doubt |= receipt.is_some();
            let call = *self.call.get_or_insert_with(|| context.name(clock));
            let (id, time_left) = (self.id.clone(), deadline.time_left(now));
            self.sent = context.send(
                self.shard,
                ToShard::FinalizeOutcome { call, id, receipt, time_left },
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
        let pause = match (result, &self.purpose) {
            (Ok(Some(receipt)), _) => {
                return Some(Progress::Done(answer(receipt, self.fingerprint)));
            }
            (Err(Refusal::Expired), _) => return Some(Progress::Done(Answer::Expired)),
            (Err(Refusal::DiskFull), _) => {
                return Some(Progress::Done(self.give_up(Answer::DiskFull)));
            }
            (Err(Refusal::Blocked), _) | (_, Purpose::Consult(_)) => {
                return Some(Progress::Done(self.give_up(Answer::Unavailable)));
            }
            (Ok(None), Purpose::Peek) => return Some(Progress::Done(Answer::NoOutcome)),
            (Ok(None), Purpose::Outcome) => {
                coverage::reached("OUTCOME sets out to fence an ID");
                self.purpose = Purpose::Abort(FENCED);
                context.tuning.outcome_grace
            }
            _ => context.tuning.sweep,
        };
        (self.call, self.sent, self.not_before) = (None, None, clock.now() + pause);
        None
    }

    /// `error` says "no effect", so it is given only if that is certain.
    pub fn give_up(&self, error: Answer) -> Answer {
        match &self.purpose {
            _ if self.doubt => Answer::Unknown,
            Purpose::Consult(otherwise) => otherwise.clone(),
            Purpose::Abort(_) | Purpose::Outcome | Purpose::Peek => error,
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
