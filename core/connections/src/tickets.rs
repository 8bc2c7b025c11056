//! How a ticket names the worker and the connection that are waiting for its answer.

use tallyport_model::request::Ticket;

/// A ticket is a count of calls, then 8 bits for the worker, then these for the connection.
const KEY_BITS: u32 = 24;

/// A ticket that no client holds, for a request whose answer is not wanted.
pub const NOBODY: Ticket = Ticket(0);

pub(crate) fn ticket(count: u64, worker: u16, key: usize) -> Ticket {
    Ticket((count << 8 | u64::from(worker)) << KEY_BITS | key as u64)
}

/// The worker whose client holds `ticket`.
pub fn worker_of(ticket: Ticket) -> u16 {
    u16::from((ticket.0 >> KEY_BITS) as u8)
}

pub(crate) fn key_of(ticket: Ticket) -> usize {
    (ticket.0 % (1 << KEY_BITS)) as usize
}

/// The key in a ticket that the console holds. No node has so many connections.
const CONSOLE_KEY: u64 = (1 << KEY_BITS) - 1;

/// A ticket for a request from the console.
pub fn console_ticket(number: u64) -> Ticket {
    Ticket(number << 8 << KEY_BITS | CONSOLE_KEY)
}

/// Whether the console holds this ticket.
pub fn is_console_ticket(ticket: Ticket) -> bool {
    ticket.0 & CONSOLE_KEY == CONSOLE_KEY
}
