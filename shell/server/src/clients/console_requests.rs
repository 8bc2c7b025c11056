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

pub enum Heard {
    Answer(Answer),
    Admin(AdminAnswer),
}

#[derive(Default)]
pub struct ConsoleRequests(Mutex<Book>);

#[derive(Default)]
struct Book {
    so_far: u64,
    awaited: HashMap<Ticket, SyncSender<Heard>>,
}

impl ConsoleRequests {
    /// A ticket to ask under, and where its answer will come.
    pub fn open(&self) -> (Ticket, Receiver<Heard>) {
        let (mut book, (asker, reply)) = (self.book(), sync_channel(1));
        book.so_far += 1;
        let ticket = clients::ticket_for_inquiry(book.so_far);
        book.awaited.insert(ticket, asker);
        (ticket, reply)
    }

    /// Never blocks: there is room for the one reply.
    pub fn answer(&self, ticket: Ticket, reply: Heard) {
        if let Some(asker) = self.book().awaited.remove(&ticket) {
            _ = asker.try_send(reply);
        }
    }

    pub fn abandon(&self, ticket: Ticket) {
        self.book().awaited.remove(&ticket);
    }

    fn book(&self) -> MutexGuard<'_, Book> {
        self.0.lock().expect("a panic stops the node")
    }
}
