//! A web page asks worker 0 as a client would, under a ticket that no connection can hold. There is
//! at most one inquiry for each thread that serves pages.

use std::sync::{
    Mutex, MutexGuard,
    mpsc::{Receiver, SyncSender, sync_channel},
};

use tallyport_model::{
    HashMap,
    placement::AdminAnswer,
    request::{Answer, Ticket},
};

use crate::clients;

pub enum ConsoleResponse {
    Answer(Answer),
    Admin(AdminAnswer),
}

#[derive(Default)]
pub struct ConsoleRequests(Mutex<Pending>);

#[derive(Default)]
struct Pending {
    so_far: u64,
    awaited: HashMap<Ticket, SyncSender<ConsoleResponse>>,
}

impl ConsoleRequests {
    /// A ticket to ask under, and where its answer will come.
    pub fn open(&self) -> (Ticket, Receiver<ConsoleResponse>) {
        let (mut pending, (asker, reply)) = (self.pending(), sync_channel(1));
        pending.so_far += 1;
        let ticket = clients::console_ticket(pending.so_far);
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
