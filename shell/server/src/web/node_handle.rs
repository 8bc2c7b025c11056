//! How the threads that serve pages reach a node, which may stop or restart meanwhile.

use std::{
    sync::{Mutex, Weak},
    time::Duration,
};

use tallyport_model::{placement::Readiness, request::Ticket};
use tallyport_node::Input;

use crate::{
    clients::console_requests::ConsoleResponse, mail::Mail, net::http::Reply, shared::Shared,
};

/// A little over the time within which every request is answered.
const TIMEOUT: Duration = Duration::from_secs(4);

/// A weak reference to the running node. It is upgraded only under its lock, so a page never keeps
/// the node from closing.
#[derive(Default)]
pub struct NodeHandle {
    node: Mutex<Weak<Shared>>,
    /// The number of the node's present run, and what that run last said of its readiness.
    readiness: Mutex<(u64, Option<Readiness>)>,
}

impl NodeHandle {
    /// Attaching the same node again changes nothing.
    pub fn attach(&self, node: Weak<Shared>) {
        let mut attached = self.node.lock().expect("a panic stops the node");
        if !attached.ptr_eq(&node) {
            let mut readiness = self.readiness.lock().expect("a panic stops the node");
            (*attached, *readiness) = (node, (readiness.0 + 1, None));
        }
    }

    pub(super) fn readiness(&self) -> (u64, Option<Readiness>) {
        self.readiness.lock().expect("a panic stops the node").clone()
    }

    /// Does nothing if the node has started again since that run, perhaps on an empty disk.
    pub(super) fn set_readiness(&self, run: u64, found: Option<Readiness>) {
        let mut readiness = self.readiness.lock().expect("a panic stops the node");
        if readiness.0 == run {
            readiness.1 = found;
        }
    }

    pub fn with_node<T>(&self, read: impl FnOnce(&Shared) -> T) -> Result<T, Reply> {
        let node = self.node.lock().expect("a panic stops the node");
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_stays_ready_although_it_is_attached_again_and_again() {
        let handle = NodeHandle::default();
        let (run, _) = handle.readiness();
        handle.attach(Weak::new());
        handle.set_readiness(run, Some(Readiness::CaughtUp));
        handle.attach(Weak::new());
        assert_eq!(handle.readiness().1, Some(Readiness::CaughtUp));
    }
}
