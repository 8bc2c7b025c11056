//! The sessions that wait for their worker to have time for a long run of a script.

use std::collections::VecDeque;

use tallyport_model::{
    Instant, ScriptPace, Timestamp,
    request::{Answer, Request, Ticket},
};

use crate::{Effect, router::Router};

/// The last of so many of the longest runs begins within a second. Further ones are refused.
const MAX_WAITING: usize = 64;

pub struct ScriptTime {
    pace: ScriptPace,
    /// Each with the work that it has asked for.
    waiting: VecDeque<(Ticket, u64)>,
}

impl ScriptTime {
    pub fn new(pace: ScriptPace) -> ScriptTime {
        ScriptTime { pace, waiting: VecDeque::new() }
    }

    /// The work that a request wants time for, if that is all that it wants.
    #[inline]
    pub fn wanted_by(request: &Request) -> Option<u64> {
        match request {
            Request::ScriptTime { work } => Some(*work),
            Request::Continuation { request, .. } => ScriptTime::wanted_by(request),
            _ => None,
        }
    }

    pub fn submit(&mut self, ticket: Ticket, work: u64, router: &mut Router) {
        if work == 0 {
            grant(ticket, router);
        } else if self.waiting.len() == MAX_WAITING {
            router.emit(Effect::Answer(ticket, Answer::Overloaded));
        } else {
            self.waiting.push_back((ticket, work));
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then(|| self.pace.free_at())
    }

    pub fn tick(&mut self, router: &mut Router) {
        let now = router.now();
        if let Some((ticket, work)) = self.waiting.pop_front_if(|_| self.pace.free_at() <= now) {
            self.pace.note_run(work, now);
            grant(ticket, router);
        }
    }
}

fn grant(ticket: Ticket, router: &mut Router) {
    router.emit(Effect::Answer(ticket, Answer::Snapshot { at: Timestamp(0), outputs: Vec::new() }));
}
