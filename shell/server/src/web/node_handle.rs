//! How the threads that serve pages see a node, which may close or be born again meanwhile.

use std::{
    sync::{Mutex, Weak},
    time::Duration,
};

use tallyport_model::request::Ticket;
use tallyport_node::Input;

use crate::{
    clients::console_requests::ConsoleResponse, mail::Mail, net::http::Reply, shared::Shared,
};

/// A little over the time within which every request is answered.
const TIMEOUT: Duration = Duration::from_secs(4);

/// The node is held only while this is locked, so it is never kept from closing.
#[derive(Default)]
pub struct NodeHandle(Mutex<Weak<Shared>>);

impl NodeHandle {
    pub fn show(&self, node: Weak<Shared>) {
        *self.0.lock().expect("a panic stops the node") = node;
    }

    pub fn with_node<T>(&self, with_node: impl FnOnce(&Shared) -> T) -> Result<T, Reply> {
        let node = self.0.lock().expect("a panic stops the node");
        let seen = node.upgrade().as_deref().map(with_node);
        seen.ok_or_else(|| Reply::text(503, "opening its disk\n"))
    }

    /// Puts a question to worker 0, and waits for its answer.
    pub fn ask(&self, question: impl FnOnce(Ticket) -> Input) -> Result<ConsoleResponse, Reply> {
        let (ticket, reply) = self.with_node(|node| {
            let (ticket, reply) = node.console_requests.open();
            node.mailbox(0).send(Mail::Input(question(ticket)));
            (ticket, reply)
        })?;
        reply.recv_timeout(TIMEOUT).or_else(|_| {
            self.with_node(|node| node.console_requests.abandon(ticket))?;
            Err(Reply::text(503, "the node did not answer\n"))
        })
    }
}
