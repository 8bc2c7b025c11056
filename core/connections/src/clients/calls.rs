//! A worker's calls in flight. A ticket names its call's place here, so nothing is hashed.

use slab::Slab;
use tallyport_model::{Instant, request::Ticket};
use tallyport_redis::CallId;

use crate::tickets::{self, place_of};

/// Who waits for a call's response.
#[derive(Clone, Copy)]
pub(super) struct Caller {
    pub key: usize,
    /// See [`Connection::seat`](super::Connection::seat).
    pub seat: u64,
    pub id: CallId,
    /// When its command was read.
    pub read_at: Instant,
}

pub(super) struct Calls {
    worker: u16,
    /// It is always odd, so that no ticket is [nobody's](tickets::NOBODY).
    count: u32,
    /// A call outlasts its connection, and the table makes some for itself.
    in_flight: Slab<(Ticket, Option<Caller>)>,
}

impl Calls {
    pub fn new(worker: u16) -> Calls {
        Calls { worker, count: 1, in_flight: Slab::new() }
    }

    #[inline(always)]
    pub fn begin(&mut self, caller: Option<Caller>) -> Ticket {
        self.count = self.count.wrapping_add(2);
        let ticket = tickets::ticket(self.count, self.worker, self.in_flight.vacant_key());
        self.in_flight.insert((ticket, caller));
        ticket
    }

    #[inline(always)]
    pub fn caller(&self, ticket: Ticket) -> Option<Caller> {
        self.in_flight.get(place_of(ticket)).filter(|call| call.0 == ticket)?.1
    }

    #[inline(always)]
    pub fn end(&mut self, ticket: Ticket) -> Option<Caller> {
        let caller = self.in_flight.get(place_of(ticket)).filter(|call| call.0 == ticket)?.1;
        self.in_flight.remove(place_of(ticket));
        caller
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.in_flight.iter().map(|(_, call)| call.0)
    }
}
