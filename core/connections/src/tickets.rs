//! How a ticket names the worker that is waiting for its answer, and its place among that worker's calls.

use tallyport_model::request::Ticket;

/// A ticket is a count of calls, then 8 bits for the worker, then these for the place.
const PLACE_BITS: u32 = 24;

/// A ticket that no client holds, for a request whose answer is not wanted.
pub const NOBODY: Ticket = Ticket(0);

#[inline]
pub(crate) fn ticket(count: u32, worker: u16, place: usize) -> Ticket {
    assert!((place as u64) < CONSOLE_PLACE, "no worker has so many calls in flight");
    compose(count.into(), worker, place as u64)
}

/// The count wraps before it would reach the worker's own tickets.
#[inline]
fn compose(count: u64, worker: u16, place: u64) -> Ticket {
    Ticket(((count << 8 | u64::from(worker)) << PLACE_BITS | place) % Ticket::FIRST_INTERNAL.0)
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
    compose(number, 0, CONSOLE_PLACE)
}

/// Whether the console holds this ticket.
#[inline]
pub fn is_console_ticket(ticket: Ticket) -> bool {
    ticket.0 & CONSOLE_PLACE == CONSOLE_PLACE
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_count_makes_a_ticket_that_is_the_workers_own_or_nobodys() {
        for count in [1, u32::MAX >> 1, (1 << 31) + 1, u32::MAX] {
            let (call, console) = (ticket(count, 255, 7), console_ticket(count.into()));
            assert!(call.max(console) < Ticket::FIRST_INTERNAL && ticket(count, 0, 0) != NOBODY);
            assert!((worker_of(call), place_of(call)) == (255, 7) && is_console_ticket(console));
        }
    }
}
