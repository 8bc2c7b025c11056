//! One TCP connection between two nodes: its buffers, its greeting and its gossip.

use std::net::SocketAddr;

use tallyport_model::{Instant, NodeId, health::PacketCount};
use tallyport_transport::Reservation;

use super::{
    AddressBook, LinkError,
    frame::{Inbound, Outbound},
    handshake::AcceptedPeer,
    sync_gossip::{GossipReceiver, GossipSender},
};
use crate::net::socket::Socket;

/// Whom a connection is dialled to.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Target {
    /// For a link.
    Node(NodeId),
    /// Only to see that it can be dialled. The connection is greeted as one for letters.
    Back(NodeId),
    /// For letters to whoever is there.
    Address(String),
}

/// What a connection has read.
pub enum Arrival<'a> {
    /// The answer to this end's greeting.
    Greeting(NodeId),
    /// A packet or a letter from this node, whose counts of synced writes have been learned.
    Payload(NodeId, &'a [u8]),
}

pub struct Connection {
    /// Missing while a name is being resolved.
    pub socket: Option<Socket>,
    /// Where the socket was connected to, if it was we that dialled.
    pub sent_to: Option<SocketAddr>,
    /// Whom we dialled, if it was we that dialled.
    pub dialled: Option<Target>,
    /// Known once the other end's greeting has arrived.
    pub peer: Option<NodeId>,
    pub address: String,
    pub carries_letters: bool,
    /// For a link that the peer dialled, whether this node has since dialled that peer too.
    pub is_dialled_back: bool,
    pub opened_at: Instant,
    /// When another connection took its place as a link. All that it reads is then ignored.
    pub displaced_at: Option<Instant>,
    /// When it last read anything, or was given anything to send.
    pub used_at: Instant,
    /// Whether it is on the list of those to read, and on that of those to flush.
    pub listed_to_read: bool,
    pub listed_to_flush: bool,
    inbound: Inbound,
    inbound_memory: Reservation,
    outbound: Outbound,
    gossip: (GossipSender, GossipReceiver),
    /// The socket's totals when they were last read, and whether it has been written to since.
    packets_counted: PacketCount,
    has_uncounted_packets: bool,
}

impl Connection {
    pub fn dial(target: Target, address: String, book: &AddressBook, now: Instant) -> Connection {
        let (to, is_link) = match target {
            Target::Node(node) => (Some(node), true),
            Target::Back(node) => (Some(node), false),
            Target::Address(_) => (None, false),
        };
        let connection = Connection::new(to, address, is_link, book, now);
        Connection { dialled: Some(target), ..connection }
    }

    pub fn accept(peer: AcceptedPeer, book: &AddressBook, now: Instant) -> Connection {
        let AcceptedPeer { socket, hello, inbound } = peer;
        let connection = Connection::new(Some(hello.from), hello.address, hello.is_link, book, now);
        Connection { socket: Some(socket), peer: Some(hello.from), inbound, ..connection }
    }

    /// One with no socket yet, whose greeting for the node `to` is queued.
    fn new(
        to: Option<NodeId>,
        address: String,
        is_link: bool,
        book: &AddressBook,
        now: Instant,
    ) -> Connection {
        Connection {
            socket: None,
            sent_to: None,
            dialled: None,
            peer: None,
            address,
            carries_letters: !is_link,
            is_dialled_back: false,
            opened_at: now,
            displaced_at: None,
            used_at: now,
            listed_to_read: false,
            listed_to_flush: false,
            inbound: Inbound::default(),
            inbound_memory: book.frame_budget.empty_reservation(),
            outbound: book.greet(to, is_link),
            gossip: (GossipSender::new(book.sync_counts.clone(), to), GossipReceiver::default()),
            packets_counted: PacketCount::default(),
            has_uncounted_packets: false,
        }
    }

    /// Queues a packet or a letter, behind the counts on which it may depend.
    pub fn send(&mut self, payload: &[u8], book: &AddressBook, now: Instant) {
        self.used_at = now;
        self.outbound.push(book.cluster(), |frame| {
            self.gossip.0.append_to(frame);
            frame.extend_from_slice(payload);
        });
    }

    /// Writes once.
    pub fn flush(&mut self) -> Result<(), LinkError> {
        self.has_uncounted_packets = true;
        if let Some(socket) = &mut self.socket {
            self.outbound.flush(|bytes| socket.write(bytes))?;
        }
        Ok(())
    }

    /// The bytes that the socket has yet to take.
    pub fn backlog(&self) -> usize {
        self.outbound.backlog()
    }

    pub fn is_readable(&self) -> bool {
        self.socket.as_ref().is_some_and(Socket::is_readable)
    }

    /// Reads once, and says whether that brought a part of a frame that is still unfinished.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        book: &AddressBook,
        now: Instant,
        mut each: impl FnMut(Arrival) -> Result<(), LinkError>,
    ) -> Result<bool, LinkError> {
        let Some(socket) = &mut self.socket else { return Ok(false) };
        let fresh = socket.read(scratch)?;
        self.inbound.feed(fresh, |frame| {
            let Some(peer) = self.peer else {
                return each(Arrival::Greeting(
                    *self.peer.insert(book.read_greeting(&frame)?.from),
                ));
            };
            book.admit(&frame)?;
            let mut payload = frame.payload;
            if payload.is_empty() || self.displaced_at.is_some() {
                return Ok(());
            }
            let learned = self.gossip.1.receive(&mut payload, &book.sync_counts);
            learned.map_err(|_| LinkError::Malformed)?;
            each(Arrival::Payload(peer, payload))
        })?;
        if !self.inbound_memory.resize(self.inbound.memory()) {
            return Err(LinkError::OutOfMemory);
        }
        if !fresh.is_empty() {
            self.used_at = now;
        }
        Ok(!fresh.is_empty() && !self.inbound.is_empty())
    }

    /// What TCP has sent since this was last asked. An idle connection costs no system call.
    pub fn count_packets(&mut self) -> Option<(NodeId, PacketCount)> {
        let peer = self.peer.filter(|_| std::mem::take(&mut self.has_uncounted_packets))?;
        let total = self.socket.as_ref()?.packets_sent()?;
        let before = std::mem::replace(&mut self.packets_counted, total);
        let sent = total.sent.wrapping_sub(before.sent);
        let retransmitted = total.retransmitted.wrapping_sub(before.retransmitted);
        Some((peer, PacketCount { sent, retransmitted }))
    }

    /// Gives back the buffers that hold nothing.
    pub fn trim(&mut self) {
        if self.backlog() == 0 && self.inbound.is_empty() {
            self.inbound.trim();
            self.inbound_memory.resize(0);
            self.outbound.trim();
        }
    }
}
