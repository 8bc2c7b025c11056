//! How the threads that serve pages reach a node, which may stop or restart meanwhile.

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

/// A weak reference to the running node. It is upgraded only under its lock, so a page never keeps
/// the node from closing.
#[derive(Default)]
pub struct NodeHandle(Mutex<Weak<Shared>>);

impl NodeHandle {
    pub fn attach(&self, node: Weak<Shared>) {
        *self.0.lock().expect("a panic stops the node") = node;
    }

    pub fn with_node<T>(&self, read: impl FnOnce(&Shared) -> T) -> Result<T, Reply> {
        let node = self.0.lock().expect("a panic stops the node");
        let seen = node.upgrade().as_deref().map(read);
        seen.ok_or_else(|| Reply::text(503, "opening its disk\n"))
    }

    /// Sends a request to worker 0, and waits for its answer.
    pub fn ask(&self, request: impl FnOnce(Ticket) -> Input) -> Result<ConsoleResponse, Reply> {
        let (ticket, reply) = self.with_node(|node| {
            let (ticket, reply) = node.console_requests.open();
            node.mailbox(0).send(Mail::Input(request(ticket)));
            (ticket, reply)
        })?;
        reply.recv_timeout(TIMEOUT).or_else(|_| {
            self.with_node(|node| node.console_requests.abandon(ticket))?;
            Err(Reply::text(503, "the node did not answer\n"))
        })
    }
}
