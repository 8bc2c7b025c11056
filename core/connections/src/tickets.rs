//! How a ticket names the worker that is waiting for its answer, and its place among that worker's calls.

use tallyport_model::request::Ticket;

/// A ticket is a count of calls, then 8 bits for the worker, then these for the place.
const PLACE_BITS: u32 = 24;

/// A ticket that no client holds, for a request whose answer is not wanted.
pub const NOBODY: Ticket = Ticket(0);

#[inline]
pub(crate) fn ticket(count: u32, worker: u16, place: usize) -> Ticket {
    assert!((place as u64) < CONSOLE_PLACE, "no worker has so many calls in flight");
    Ticket((u64::from(count) << 8 | u64::from(worker)) << PLACE_BITS | place as u64)
}

/// The worker whose client holds `ticket`.
#[inline]
pub fn worker_of(ticket: Ticket) -> u16 {
    u16::from((ticket.0 >> PLACE_BITS) as u8)
}

/// A small number that none of that worker's other calls in flight has.
#[inline]
pub fn place_of(ticket: Ticket) -> usize {
    (ticket.0 % (1 << PLACE_BITS)) as usize
}

/// The place in a ticket that the console holds.
const CONSOLE_PLACE: u64 = (1 << PLACE_BITS) - 1;

/// A ticket for a request from the console.
pub fn console_ticket(number: u64) -> Ticket {
    Ticket(number << 8 << PLACE_BITS | CONSOLE_PLACE)
}

/// Whether the console holds this ticket.
#[inline]
pub fn is_console_ticket(ticket: Ticket) -> bool {
    ticket.0 & CONSOLE_PLACE == CONSOLE_PLACE
}
