//! One connection between two nodes, used in both directions.
//!
//! A link that has stopped working is noticed within about two seconds, whatever the kernel thinks
//! of it: everything sent is followed by *something* coming back, if only an empty frame. In a very
//! large cluster, a link that carries no Raft is given more [`patience`].

use std::{net::SocketAddr, time::Duration};

use tallyport_model::{
    Instant, NodeId,
    frame::{Frame, FramePool},
    health::PacketCount,
    transport::{Handling, WritePacer, patience},
};

use super::{
    AddressBook, Lane, LinkError, Target,
    frame::{Inbound, Kind, MAX_PAYLOAD},
    handshake::AcceptedPeer,
    receive_budget::{Reassembly, Reservation},
    send_queue::SendQueue,
    sync_gossip::{GossipReceiver, GossipSender},
};
use crate::net::socket::Socket;

/// How long to wait for a message that would show the peer that we heard it.
const ACK_DELAY: Duration = Duration::from_millis(250);
/// A working link answers sooner than this, if only with an empty frame, even after a lost packet or two.
const STALL_TIMEOUT: Duration = Duration::from_millis(1250);
pub(super) const DEAD_TIMEOUT: Duration = Duration::from_millis(1750);
/// That grows by this many times the link's patience. TCP backs off meanwhile, and a new dial would not.
const DEAD_PATIENCES: u32 = 4;
/// A link that is this quiet gives back its buffers, since a node may have a thousand such.
const TRIM_DELAY: Duration = Duration::from_millis(250);
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// A connection's buffers, and the timers that detect its failure.
pub struct Link {
    /// Missing while a name is being resolved.
    pub socket: Option<Socket>,
    /// Where the socket was connected to, if it was we that dialled.
    pub sent_to: Option<SocketAddr>,
    /// Whom we dialled, if it was we that dialled.
    pub dialled: Option<Target>,
    /// Known once the other end's greeting has arrived.
    pub peer: Option<NodeId>,
    pub address: String,
    pub lane: Lane,
    /// Whether it is on the list of links to read, and on that of links to flush.
    pub listed_to_read: bool,
    pub listed_to_flush: bool,
    inbound: Inbound,
    inbound_memory: Reservation,
    gossip: GossipReceiver,
    /// The fragments so far of the large message that is arriving.
    fragments: Reassembly,
    outbound: SendQueue,
    write_pacer: WritePacer,
    /// Since when we have been sending without hearing anything.
    waiting_since: Option<Instant>,
    last_sent: Instant,
    has_carried_raft: bool,
    /// Zero once the link has carried Raft.
    patience: Duration,
    /// Since when we have been hearing without sending anything.
    unacknowledged_since: Option<Instant>,
    /// Or when the link was made, if nothing has arrived.
    pub last_heard: Instant,
    /// The socket's totals when they were last read, and whether it has been written to since.
    packets_counted: PacketCount,
    has_uncounted_packets: bool,
}

impl Link {
    pub fn dial(
        target: Target,
        address: String,
        lane: Lane,
        address_book: &AddressBook,
        now: Instant,
    ) -> Link {
        let link = Link::new(target.node(), address, lane, address_book, now);
        Link { dialled: Some(target), waiting_since: Some(now), ..link }
    }

    pub fn accept(
        AcceptedPeer { socket, hello, inbound }: AcceptedPeer,
        address_book: &AddressBook,
        now: Instant,
    ) -> Link {
        let link = Link::new(Some(hello.from), hello.address, hello.lane, address_book, now);
        Link { socket: Some(socket), peer: Some(hello.from), inbound, ..link }
    }

    /// A link with no socket yet, whose greeting for the node `to` is queued.
    fn new(
        to: Option<NodeId>,
        address: String,
        lane: Lane,
        address_book: &AddressBook,
        now: Instant,
    ) -> Link {
        Link {
            socket: None,
            outbound: SendQueue::new(
                address_book
                    .greet(to, lane)
                    .with_gossip(GossipSender::new(address_book.sync_counts.clone(), to)),
                address_book.page_budget.clone(),
            ),
            inbound_memory: address_book.frame_budget.empty_reservation(),
            fragments: Reassembly::new(&address_book.fragment_budget),
            gossip: GossipReceiver::default(),
            sent_to: None,
            dialled: None,
            peer: None,
            address,
            lane,
            listed_to_read: false,
            listed_to_flush: false,
            inbound: Inbound::default(),
            waiting_since: None,
            last_sent: now,
            has_carried_raft: false,
            patience: patience(address_book.peers() + 1),
            unacknowledged_since: None,
            write_pacer: WritePacer::default(),
            last_heard: now,
            packets_counted: PacketCount::default(),
            has_uncounted_packets: false,
        }
    }

    /// Queues a frame, and gives it back if its buffer is not kept.
    pub fn send(
        &mut self,
        frame: Frame,
        address_book: &AddressBook,
        now: Instant,
    ) -> Option<Frame> {
        let handling = frame.handling();
        self.write_pacer.note_frame(handling, self.has_backlog(), now);
        self.waiting_since.get_or_insert(now);
        if handling.contains(Handling::WATCHED) {
            self.last_sent = now;
        }
        self.has_carried_raft |= handling.contains(Handling::RAFT);
        self.unacknowledged_since = None;
        self.outbound.push(frame, address_book.cluster())
    }

    /// When what is unsent should be written.
    pub fn due(&self, rate: u32, address_book: &AddressBook) -> Instant {
        self.write_pacer.due(self.lane.packet_budget(rate, address_book.peers()))
    }

    /// Whether to [`flush`](Link::flush) now, or to let more gather.
    pub fn admit_write(&mut self, rate: u32, address_book: &AddressBook, now: Instant) -> bool {
        self.write_pacer.admit(self.lane.packet_budget(rate, address_book.peers()), now)
    }

    /// Writes what it can, and says whether it could write more at once.
    pub fn flush(&mut self, address_book: &AddressBook) -> Result<bool, LinkError> {
        self.has_uncounted_packets = true;
        let Some(socket) = &mut self.socket else { return Ok(false) };
        Ok(self.outbound.flush(address_book.cluster(), |bytes| socket.write(bytes))?)
    }

    pub fn take_sent_bulk(&mut self) -> bool {
        std::mem::take(&mut self.outbound.sent_bulk)
    }

    /// What TCP has sent since this was last asked. An idle link costs no system call.
    pub fn count_packets(&mut self) -> Option<(NodeId, PacketCount)> {
        let peer = self.peer.filter(|_| std::mem::take(&mut self.has_uncounted_packets))?;
        let total = self.socket.as_ref()?.packets_sent()?;
        let before = std::mem::replace(&mut self.packets_counted, total);
        let sent = total.sent.wrapping_sub(before.sent);
        let retransmitted = total.retransmitted.wrapping_sub(before.retransmitted);
        Some((peer, PacketCount { sent, retransmitted }))
    }

    pub fn has_backlog(&self) -> bool {
        !self.outbound.is_empty()
    }

    /// Reads once, and says whether there is more to read.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        address_book: &AddressBook,
        now: Instant,
        (arrived, pool): (&mut Vec<Frame>, &mut FramePool),
    ) -> Result<bool, LinkError> {
        let Some(socket) = &mut self.socket else { return Ok(false) };
        let fresh = socket.read(scratch)?;
        let mut delivered = false;
        self.inbound.feed(fresh, MAX_PAYLOAD, |mut frame| {
            if self.peer.is_none() {
                self.peer = Some(address_book.read_greeting(&frame)?.from);
                return Ok(());
            }
            address_book.admit(&frame)?;
            self.gossip
                .receive(frame.gossip, &address_book.sync_counts)
                .map_err(|_| LinkError::Malformed)?;
            if frame.kind != Kind::Messages {
                self.fragments.push(frame.payload);
                if frame.kind == Kind::LastFragment
                    && let Some(encoded) = self.fragments.finish()
                    && !frame.payload.is_empty()
                {
                    arrived.push(Frame::from_bytes(encoded).map_err(|_| LinkError::Malformed)?);
                }
                delivered = true;
                return Ok(());
            }
            while !frame.payload.is_empty() {
                arrived
                    .push(Frame::take(&mut frame.payload, pool).map_err(|_| LinkError::Malformed)?);
                delivered = true;
            }
            Ok(())
        })?;
        if !self.inbound_memory.resize(self.inbound.memory()) {
            return Err(LinkError::OutOfMemory);
        }
        if !fresh.is_empty() {
            (self.waiting_since, self.last_heard) = (None, now);
        }
        if delivered || !self.inbound.is_empty() {
            self.unacknowledged_since.get_or_insert(now);
        }
        Ok(socket.is_readable())
    }

    /// Queues an empty frame if one is due.
    pub fn acknowledge(&mut self, now: Instant) {
        if self.unacknowledged_since.take_if(|since| now - *since >= ACK_DELAY).is_some() {
            self.outbound.push_empty();
        }
    }

    pub fn abandon_late_pages(&mut self, address_book: &AddressBook, now: Instant) {
        self.outbound.abandon_late_pages(address_book.cluster(), now);
    }

    pub fn trim_if_quiet(&mut self, now: Instant) {
        if now - self.last_heard >= TRIM_DELAY && !self.has_backlog() && self.inbound.is_empty() {
            self.inbound.trim();
            self.inbound_memory.resize(0);
            self.outbound.trim();
        }
    }

    /// The node that this link dialled, if no greeting has come for `timeout`. A ping's dial does
    /// not count, or a dead node would be pinged for ever.
    pub fn unanswered_dial(&self, timeout: Duration, now: Instant) -> Option<NodeId> {
        let is_unanswered = self.peer.is_none() && now - self.last_heard >= timeout;
        self.dialled.as_ref()?.node().filter(|_| is_unanswered && self.may_complain())
    }

    /// The node at the other end, if it has greeted us and now leaves what we send unanswered. That
    /// is what a path does that loses only large packets. Pings' own links do not count.
    pub fn stalled_peer(&self, now: Instant) -> Option<NodeId> {
        let is_stalled = self.waiting_since.is_some_and(|since| now - since >= STALL_TIMEOUT);
        self.peer.filter(|_| is_stalled && self.may_complain())
    }

    /// A link that was made to join the cluster is older than the knowledge of the cluster's size.
    pub fn update_patience(&mut self, address_book: &AddressBook) {
        self.patience = patience(if self.has_carried_raft { 0 } else { address_book.peers() + 1 });
    }

    fn may_complain(&self) -> bool {
        let in_vain = self.waiting_since.map_or(Duration::ZERO, |since| self.last_sent - since);
        self.lane != Lane::PING && in_vain >= self.patience
    }

    /// Keeps the kernel from retransmitting for a link that is closing for its silence. Among hundreds of
    /// nodes, each such link's successor would compete with it. Only the end that dialled may do this, since
    /// a reset that ends a dial says that the process has exited.
    pub fn abandon(&self) {
        if let Some(socket) = &self.socket
            && self.dialled.is_some()
            && !self.patience.is_zero()
        {
            socket.discard_on_close();
        }
    }

    /// Fails if the link should close. In a late cluster, a new one would only add to the load.
    pub fn check_timeouts(&self, grace: Duration, now: Instant) -> Result<(), LinkError> {
        let timeout = DEAD_TIMEOUT + 2 * grace + DEAD_PATIENCES * self.patience;
        match self.waiting_since {
            Some(since) if now - since >= timeout => Err(LinkError::Unresponsive),
            None if now - self.last_heard >= IDLE_TIMEOUT => Err(LinkError::Idle),
            _ => Ok(()),
        }
    }
}
