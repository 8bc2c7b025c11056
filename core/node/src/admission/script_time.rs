//! The sessions that wait for their worker to have time for a long run of a script.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    Instant, ScriptPace, Timestamp,
    request::{Answer, Request, Ticket},
};

use crate::{
    Effect,
    limits::script_time::{MAX_AGE, MAX_WAIT},
    router::Router,
};

/// The work that a command wants time for.
pub struct Wanted {
    work: u64,
    begun: Option<Instant>,
}

pub struct ScriptTime {
    pace: ScriptPace,
    /// Each with the work that it has asked for.
    waiting: VecDeque<(Ticket, u64)>,
    /// After a session's run, the worker's shards have the first claim until this, so neither side starves.
    yields_until: Instant,
}

impl ScriptTime {
    pub fn new(pace: ScriptPace) -> ScriptTime {
        ScriptTime { pace, waiting: VecDeque::new(), yields_until: Instant(0) }
    }

    /// The work that a request wants time for, if that is all that it wants.
    #[inline]
    pub fn wanted_by(request: &Request) -> Option<Wanted> {
        match request {
            Request::ScriptTime { work } => Some(Wanted { work: *work, begun: None }),
            Request::Continuation { begun, request, .. } => {
                Some(Wanted { begun: Some(*begun), ..ScriptTime::wanted_by(request)? })
            }
            _ => None,
        }
    }

    pub fn submit(&mut self, ticket: Ticket, Wanted { work, begun }: Wanted, router: &mut Router) {
        let is_late = begun.is_some_and(|begun| begun + MAX_AGE < router.now());
        let pauses = self.waiting.iter().map(|&(_, work)| ScriptPace::pause(work));
        if work == 0 {
            grant(ticket, router);
        } else if is_late || pauses.sum::<Duration>() > MAX_WAIT {
            router.emit(Effect::Answer(ticket, Answer::Overloaded));
        } else {
            self.waiting.push_back((ticket, work));
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then(|| self.pace.free_at().max(self.yields_until))
    }

    pub fn tick(&mut self, router: &mut Router) {
        let now = router.now();
        let is_due = self.deadline().is_some_and(|deadline| deadline <= now);
        if let Some((ticket, work)) = self.waiting.pop_front_if(|_| is_due) {
            self.pace.note_run(work, now);
            self.yields_until = self.pace.free_at() + ScriptPace::pause(work) / 2;
            grant(ticket, router);
        }
    }
}

fn grant(ticket: Ticket, router: &mut Router) {
    router.emit(Effect::Answer(
        ticket,
        Answer::Snapshot { at: Timestamp(0), outputs: Default::default() },
    ));
}
