//! A page asks worker 0 as a client would, under a ticket that no connection can hold. There is at
//! most one inquiry for each thread that serves pages.

use std::{
    sync::{
        Mutex,
        mpsc::{SyncSender, sync_channel},
    },
    time::Duration,
};

use tallyport_model::{
    HashMap,
    placement::AdminAnswer,
    request::{Answer, Ticket},
};
use tallyport_node::Input;

use super::Monitor;
use crate::{clients, driver::Mail, web::Reply};

/// A little over the time within which every request is answered.
const PATIENCE: Duration = Duration::from_secs(4);

pub enum Heard {
    Answer(Answer),
    Admin(AdminAnswer),
}

/// How many inquiries there have been, and those that await a reply.
#[derive(Default)]
pub struct Inquiries(Mutex<(u64, HashMap<Ticket, SyncSender<Heard>>)>);

impl Inquiries {
    /// Never blocks: there is room for the one reply.
    pub fn answer(&self, ticket: Ticket, reply: Heard) {
        let asker = self.0.lock().expect("a panic stops the node").1.remove(&ticket);
        asker.inspect(|asker| _ = asker.try_send(reply));
    }
}

pub fn ask(monitor: &Monitor, question: impl FnOnce(Ticket) -> Input) -> Result<Heard, Reply> {
    let (asker, reply) = sync_channel(1);
    let ticket = monitor.with_node(|node| {
        let (count, open) = &mut *node.inquiries.0.lock().expect("a panic stops the node");
        *count += 1;
        let ticket = clients::ticket_for_inquiry(*count);
        open.insert(ticket, asker);
        node.mailbox(0).post(Mail::Input(question(ticket)));
        ticket
    })?;
    reply.recv_timeout(PATIENCE).or_else(|_| {
        let forget = |open: &Inquiries| open.0.lock().expect("no panic").1.remove(&ticket);
        monitor.with_node(|node| forget(&node.inquiries))?;
        Err(Reply::text(503, "the node did not answer\n"))
    })
}
