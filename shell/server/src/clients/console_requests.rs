//! Requests that the console's threads are waiting on.
//!
//! A web page asks worker 0 as a client would, under a ticket that no connection can hold. At most
//! one request is pending for each thread that serves pages. An [errand](crate::errands) asks in the same way.

use std::sync::{
    Mutex, MutexGuard,
    mpsc::{Receiver, SyncSender, sync_channel},
};

use tallyport_connections::tickets;
use tallyport_model::{
    HashMap,
    placement::AdminAnswer,
    request::{Answer, Ticket},
};

/// Worker 0's answer to a client's request or to an operator's.
pub enum ConsoleResponse {
    Answer(Answer),
    Admin(AdminAnswer),
}

/// The pending requests, by ticket.
#[derive(Default)]
pub struct ConsoleRequests(Mutex<Pending>);

#[derive(Default)]
struct Pending {
    so_far: u64,
    awaited: HashMap<Ticket, SyncSender<ConsoleResponse>>,
}

impl ConsoleRequests {
    /// Returns a new ticket, and the channel on which its answer will arrive.
    pub fn open(&self) -> (Ticket, Receiver<ConsoleResponse>) {
        let (mut pending, (asker, reply)) = (self.pending(), sync_channel(1));
        pending.so_far += 1;
        let ticket = tickets::console_ticket(pending.so_far);
        pending.awaited.insert(ticket, asker);
        (ticket, reply)
    }

    /// Never blocks: there is room for the one reply.
    pub fn answer(&self, ticket: Ticket, reply: ConsoleResponse) {
        if let Some(asker) = self.pending().awaited.remove(&ticket) {
            _ = asker.try_send(reply);
        }
    }

    pub fn abandon(&self, ticket: Ticket) {
        self.pending().awaited.remove(&ticket);
    }

    fn pending(&self) -> MutexGuard<'_, Pending> {
        self.0.lock().expect("a panic stops the node")
    }
}
