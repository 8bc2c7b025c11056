//! How a planned reboot serves beside a dead node, in a cluster too small for the map to record runs.
//! In a larger one, the replicas of the map's own group do the same.
//!
//! A node whose machine is shutting down gets a ticket from one peer, seals it on its disk, and gives
//! up its evidence. At its next start it redeems the ticket, and its replicas then take part on the seal.
//! The peer keeps the ticket only in memory, where no copy reaches, and honours it for one run. So of all
//! the copies of that disk, one at most goes on without claiming a new incarnation.

use std::collections::BTreeMap;

use fastrand::Rng;
use tallyport_model::{
    Instant, NodeId,
    disk::Recovered,
    last_run::RebootTicket,
    placement::{Message, ShardMap, TicketMessage},
};

use crate::{Effect, RunStatus, limits::reboot_tickets::RETRY, outbox::Outbox};

pub(crate) struct RebootTickets {
    run: u64,
    state: State,
    next: Instant,
    /// The members that are asked for a ticket.
    asked: Vec<NodeId>,
    /// The latest ticket that this node has given to each member.
    issued: BTreeMap<NodeId, Issued>,
}

#[derive(Clone, Copy)]
enum State {
    Idle,
    /// The ticket that the disk was sealed with, and the evidence that it stands for.
    Redeeming(RebootTicket, u64),
    Asking,
    Holding(RebootTicket),
}

struct Issued {
    to_run: u64,
    id: u64,
    redeemed_by: Option<u64>,
}

impl RebootTickets {
    pub fn new(run: u64, disk: &Recovered, now: Instant) -> RebootTickets {
        let sealed = disk.sealed_run();
        let redeeming = sealed.and_then(|it| Some(State::Redeeming(it.seal?.ticket?, it.evidence)));
        RebootTickets {
            run,
            state: redeeming.unwrap_or(State::Idle),
            next: now,
            asked: Vec::new(),
            issued: BTreeMap::new(),
        }
    }

    /// Begins to ask these members for a ticket. Only the first that comes is kept.
    pub fn ask(&mut self, peers: Vec<NodeId>, now: Instant) {
        (self.state, self.asked, self.next) = (State::Asking, peers, now);
    }

    pub fn is_asking(&self) -> bool {
        matches!(self.state, State::Asking)
    }

    pub fn ticket(&self) -> Option<RebootTicket> {
        if let State::Holding(ticket) = self.state { Some(ticket) } else { None }
    }

    pub fn deadline(&self) -> Option<Instant> {
        matches!(self.state, State::Asking | State::Redeeming(..)).then_some(self.next)
    }

    pub fn tick(&mut self, map: Option<&ShardMap>, now: Instant, out: &mut Outbox) {
        if self.deadline().is_none_or(|due| now < due) {
            return;
        }
        self.next = now + RETRY;
        let (run, me) = (self.run, out.me.id);
        let members = map.into_iter().flat_map(|map| &map.members);
        for (&peer, _) in members.filter(|(id, member)| **id != me && !member.role.is_gone()) {
            match self.state {
                State::Asking if self.asked.contains(&peer) => {
                    out.send(peer, Message::Ticket(TicketMessage::Ask { run }))
                }
                State::Redeeming(RebootTicket { holder, id }, _) if holder == peer => {
                    out.send(peer, Message::Ticket(TicketMessage::Redeem { run, id }));
                }
                _ => {}
            }
        }
    }

    /// Takes a message from a member.
    pub fn receive(
        &mut self,
        from: NodeId,
        message: TicketMessage,
        rng: &mut Rng,
        out: &mut Outbox,
    ) {
        match (message, self.state) {
            // A late copy of the question draws a ticket that no disk has, and so revives none.
            (TicketMessage::Ask { run }, _) => {
                if self.issued.get(&from).is_none_or(|issued| issued.to_run != run) {
                    self.issued
                        .insert(from, Issued { to_run: run, id: rng.u64(..), redeemed_by: None });
                }
                let id = self.issued[&from].id;
                out.send(from, Message::Ticket(TicketMessage::Issue { run, id }));
            }
            (TicketMessage::Issue { run, id }, State::Asking) if run == self.run => {
                self.state = State::Holding(RebootTicket { holder: from, id });
            }
            (TicketMessage::Redeem { run, id }, _) => {
                let issued = self.issued.get_mut(&from).filter(|issued| issued.id == id);
                let is_honoured =
                    // mutant: ticket_reused
                    issued.is_some_and(|it| *it.redeemed_by.get_or_insert(run) == run);
                out.send(from, Message::Ticket(TicketMessage::Redeemed { run, is_honoured }));
            }
            (TicketMessage::Redeemed { run, is_honoured }, State::Redeeming(_, evidence))
                if run == self.run =>
            {
                self.state = State::Idle;
                out.effects
                    .extend(is_honoured.then_some(Effect::Run(RunStatus::Redeemed(evidence))));
            }
            _ => {}
        }
    }
}
