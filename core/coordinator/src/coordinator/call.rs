//! What the coordinator keeps of one request in flight.

use std::num::NonZeroU64;

use tallyport_model::{
    GroupId, Instant,
    protocol::RequestId,
    request::Ticket,
    request_stage::{RequestStage, StageTimer},
};

use crate::{
    Tuning,
    coordinator::{arrival::Arrival, permits::CallAdmission},
    tasks::Task,
};

/// A call's index, and its serial number, which tells it from a later call at the same index.
pub(super) type CallId = (usize, u64);

pub(super) struct Call {
    pub serial: u64,
    pub ticket: Ticket,
    pub submitted: Instant,
    pub task: Task,
    /// The ID by which replies find it.
    pub current: Option<RequestId>,
    pub admission: CallAdmission,
    /// Its key in `Coordinator::by_id`.
    pub listed_as: Option<NonZeroU64>,
    /// Until then a sweep does not poll it.
    pub quiet_until: Instant,
    /// The shard in whose `awaiting_leader` it is listed.
    pub awaits_leader: Option<GroupId>,
    /// The shard that has said that its current attempt is waiting for a lock.
    pub locked_on: Option<GroupId>,
    /// See [`Coordinator::revoke`](super::Coordinator::revoke).
    pub is_revoked: bool,
    pub is_to_poll: bool,
    pub is_listed_as_quiet: bool,
    pub is_joining_wave: bool,
    pub timer: StageTimer,
    pub rare: Option<Box<Rare>>,
}

/// What few calls have.
#[derive(Default)]
pub(super) struct Rare {
    /// Later [copies](super::copies) of the request, and when each arrived.
    pub copies: Vec<(Ticket, Instant)>,
    /// Whether it serves only the copies of a request that has been answered, and so counted.
    pub is_reread: bool,
    /// When its guards are next tried, if it is in `Racers::checks_due`.
    pub check_due: Option<Instant>,
    /// Its part of `Coordinator::bulk`.
    pub bulk: usize,
}

impl Call {
    #[inline(always)]
    pub fn new(serial: u64, arrival: Arrival, task: Task, now: Instant) -> Call {
        let Arrival { ticket, submitted, terms } = arrival;
        Call {
            serial,
            ticket,
            submitted,
            task,
            current: None,
            admission: CallAdmission::new(terms),
            listed_as: None,
            quiet_until: Instant(0),
            awaits_leader: None,
            locked_on: None,
            is_revoked: false,
            is_to_poll: false,
            is_listed_as_quiet: false,
            is_joining_wave: false,
            timer: StageTimer::start(RequestStage::Admission, terms.waited_since(now)),
            rare: None,
        }
    }

    #[inline]
    pub fn bulk(&self) -> usize {
        self.rare.as_ref().map_or(0, |rare| rare.bulk)
    }

    pub fn copies(&self) -> &[(Ticket, Instant)] {
        self.rare.as_ref().map_or(&[], |rare| &rare.copies)
    }

    /// Its first messages are about to leave. If it is an ordinary read or write, none is sent again before
    /// its timeout or a change of leader, and however slow its shards are, it has a quarter of its time.
    #[inline]
    pub fn begin_quiet(&mut self, tuning: &Tuning, now: Instant) {
        let is_ordinary = match &self.task {
            Task::Read(_) => true,
            Task::Write(write) => write.may_be_quiet(),
            Task::FinalizeOutcome(_) | Task::KeyScan(_) | Task::Broadcast(_) => false,
        };
        let is_quiet = is_ordinary && !self.admission.is_unusual() && !self.is_revoked;
        let nanos = |time: std::time::Duration| time.as_nanos() as u64;
        // mutant: quiet_ends
        let until = (now.0 + nanos(tuning.resend_timeout))
            .min(self.submitted.0 + nanos(tuning.deadline) / 4);
        self.quiet_until = Instant(if is_quiet { until } else { 0 });
    }

    /// A quiet write holds its anchor's permit before it has asked that shard for anything.
    #[inline]
    pub fn may_have_idle_permits(&self, tuning: &Tuning, now: Instant) -> bool {
        matches!(self.task, Task::Write(_))
            && self.admission.has_held_for(tuning.sweep_interval, now)
    }
}
