//! Where requests wait while the coordinator has all the work that it should.
//!
//! Only so many calls are at work at once, so that overload queues here, where nothing has been
//! spent on a request and it holds no keys, and not in the shards. A burst is waited out. A queue
//! that *stands* is overload, and from then on those who have waited a moment are told so, as fast
//! as that can be afforded. Nobody waits longer than a burst.

use std::collections::VecDeque;

use tallyport_model::{
    Instant,
    request::{Request, Ticket},
};

use crate::{Tuning, throttle::Throttle};

/// A transaction counts against the window as much as this many reads.
const READS_PER_WRITE: usize = 8;

pub struct Guest {
    pub ticket: Ticket,
    pub request: Request,
    /// The bytes that it has been charged.
    pub bulk: usize,
    pub arrived: Instant,
}

impl Guest {
    pub fn is_read(&self) -> bool {
        let request = match &self.request {
            Request::Sequel { request, .. } => request,
            request => request,
        };
        matches!(request, Request::Read(_) | Request::MergedRead(_) | Request::Survey(_))
    }

    pub fn effort(&self) -> usize {
        if self.is_read() { 1 } else { READS_PER_WRITE }
    }
}

#[derive(Default)]
pub struct Lobby {
    pub waiting: VecDeque<Guest>,
    /// The effort of the calls that are at work.
    pub working: usize,
    pub throttle: Throttle,
    /// Since when the first in line has always been overdue.
    standing_since: Option<Instant>,
    /// Until then, the overload is taken to go on.
    shedding_until: Instant,
}

impl Lobby {
    pub fn admit(&mut self, tuning: &Tuning, now: Instant) -> Option<Guest> {
        let has_room = self.working < tuning.window * READS_PER_WRITE
            && self.throttle.is_open(now, tuning.sweep);
        let guest = self.waiting.pop_front_if(|_| has_room)?;
        self.throttle.let_in(guest.effort(), now);
        Some(guest)
    }

    /// The requests to be refused in this sweep.
    pub fn shed(&mut self, tuning: &Tuning, now: Instant) -> Vec<Guest> {
        let older_than = |wait| self.waiting.partition_point(|guest| now - guest.arrived >= wait);
        let (overdue, mut refused) = (older_than(tuning.lobby_wait), older_than(tuning.burst));
        if overdue == 0 {
            self.standing_since = None;
        } else if now - *self.standing_since.get_or_insert(now) >= tuning.burst
            || now < self.shedding_until
        {
            self.shedding_until = now + tuning.burst;
            refused = refused.max(overdue.min(tuning.max_shed));
        }
        self.waiting.drain(..refused).collect()
    }
}
