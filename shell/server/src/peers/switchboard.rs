//! One [`Transport`] and its sockets. The transport says what to dial, close and write, and this does it.
//!
//! A frame for whoever is at an address is a *letter*. It has a connection of its own, which carries
//! letters one way and which the transport never sees. So a node can be reached before it has a map, and
//! while another runs under its name.

mod dialling;

use std::{io, sync::Arc, time::Duration};

use mio::{Events, Poll};
use slab::Slab;
use tallyport_model::{HashMap, Instant, NodeId, frame::Frame, health::PacketCount};
use tallyport_tls::NodeTls;
use tallyport_transport::{Action, Dialler, LinkNews, Transport};

use self::dialling::Failures;
use super::{
    AddressBook, LinkError,
    connection::{Arrival, Connection, Target},
    frame::MAX_PAYLOAD,
    handshake::AcceptedPeer,
    names::Resolved,
};

/// The most that one read takes from a peer.
const READ_BUFFER_BYTES: usize = 512 << 10;
const EVENTS_PER_READ: usize = 256;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The transport ends its own dials sooner, unless the peer's connection has overtaken them.
const DIAL_TIMEOUT: Duration = Duration::from_millis(2750);
/// A connection for letters is not dialled again for so long, since nothing shows whether it still works.
/// The other end waits for twice as long.
const LETTERS_LIFETIME: Duration = Duration::from_secs(5);
/// A letter is dropped if it would make more than this wait. That leaves its frame room for gossip.
const LETTERS_BYTES: usize = MAX_PAYLOAD - (2 << 20);
/// The transport's window is far smaller, so a peer that leaves this much unread is answering blindly.
const MAX_BACKLOG: usize = 32 << 20;

/// What a switchboard has for the node's workers.
pub enum Output {
    /// For whichever of them it is dealt to.
    Frame(Frame),
    /// For each of them.
    News(LinkNews),
    /// What TCP has sent to each peer lately.
    Packets(Vec<(NodeId, PacketCount)>),
}

pub struct Switchboard {
    pub transport: Transport,
    sockets: Sockets,
    poll: Poll,
    events: Events,
    scratch: Vec<u8>,
    /// What the transport has asked for besides writes. Those can fail at once, which it must be told.
    errands: Vec<(NodeId, Errand)>,
    next_check: Instant,
}

enum Errand {
    Dial,
    Close,
}

/// The connections, and what each is for.
struct Sockets {
    book: Arc<AddressBook>,
    registry: mio::Registry,
    tls: Option<NodeTls>,
    /// Called from another thread; it must get its argument to [`Switchboard::resolved`].
    on_resolved: Arc<dyn Fn(Resolved) + Send + Sync>,
    connections: Slab<Connection>,
    /// The connection that the transport uses for each peer.
    links: HashMap<NodeId, usize>,
    /// The dials of links that have yet to be answered, and the connections on which letters are sent.
    dials: HashMap<Target, usize>,
    failures: HashMap<Target, Failures>,
    /// The members that have yet to be dialled back, and whether the workers know that this fails.
    undialled: HashMap<NodeId, bool>,
    /// Names being looked up, by one thread each.
    resolving: Vec<String>,
    to_read: Vec<usize>,
    to_flush: Vec<usize>,
}

impl Switchboard {
    pub fn new(
        transport: Transport,
        poll: Poll,
        (book, tls): (Arc<AddressBook>, Option<NodeTls>),
        on_resolved: impl Fn(Resolved) + Send + Sync + 'static,
    ) -> io::Result<Switchboard> {
        let sockets = Sockets {
            book,
            registry: poll.registry().try_clone()?,
            tls,
            on_resolved: Arc::new(on_resolved),
            connections: Slab::new(),
            links: HashMap::default(),
            dials: HashMap::default(),
            failures: HashMap::default(),
            undialled: HashMap::default(),
            resolving: Vec::new(),
            to_read: Vec::new(),
            to_flush: Vec::new(),
        };
        Ok(Switchboard {
            transport,
            sockets,
            poll,
            events: Events::with_capacity(EVENTS_PER_READ),
            scratch: vec![0; READ_BUFFER_BYTES],
            errands: Vec::new(),
            next_check: Instant(0),
        })
    }

    /// Queues a letter until the next [write](Switchboard::write).
    pub fn send_letter(&mut self, address: String, frame: &Frame, now: Instant) {
        let target = Target::Address(address.clone());
        if !self.sockets.dials.contains_key(&target) && self.sockets.may_redial(&target, now) {
            self.dial(target.clone(), address, now);
        }
        let Some(&key) = self.sockets.dials.get(&target) else { return };
        if self.sockets.connections[key].backlog() + frame.size() <= LETTERS_BYTES {
            self.sockets.send(key, frame.as_bytes(), now);
        }
    }

    /// Takes over a connection that a peer dialled.
    pub fn accept(&mut self, peer: AcceptedPeer, now: Instant) {
        let (from, sockets) = (peer.hello.from, &mut self.sockets);
        sockets.resolve_early(&peer.hello.address);
        let key = sockets.connections.insert(Connection::accept(peer, &sockets.book, now));
        if let Err(error) = sockets.register(key) {
            return self.close(key, error.into(), now);
        }
        sockets.list_to_read(key);
        if !sockets.connections[key].carries_letters {
            if sockets.book.is_listed(from) {
                sockets.undialled.entry(from).or_default();
            }
            match self.transport.link_up(from, Dialler::Peer, now) {
                true => sockets.adopt(from, key, now),
                false => self.close(key, LinkError::Superfluous, now),
            }
        }
    }

    /// Reads once from each connection that has something. Says whether a write may now be due.
    pub fn read(&mut self, now: Instant, out: &mut impl FnMut(Output)) -> bool {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => self.events.clear(),
            result => result.expect("asking our own poller"),
        }
        self.events.iter().for_each(|event| self.sockets.handle_event(event));
        let listed = self.sockets.to_read.len();
        for position in 0..listed {
            self.read_connection(self.sockets.to_read[position], now, out);
        }
        self.sockets.to_read.drain(..listed);
        self.transport.deliveries().for_each(|(frame, _)| out(Output::Frame(frame)));
        listed > 0 || !self.events.is_empty()
    }

    /// Does all that is due, with one write to each connection at most. Says when more will be due.
    pub fn write(&mut self, now: Instant, out: &mut impl FnMut(Output)) -> Instant {
        if now >= self.next_check {
            self.check(now, out);
        }
        let Switchboard { transport, sockets, errands, .. } = self;
        let mut due = transport.poll(now, |action| match action {
            Action::Write(peer, packet) => sockets.send(sockets.links[&peer], packet, now),
            Action::Dial(peer) => errands.push((peer, Errand::Dial)),
            Action::Close(peer) => errands.push((peer, Errand::Close)),
            Action::Tell(news) => out(Output::News(news)),
        });
        if !errands.is_empty() || !sockets.to_read.is_empty() {
            due = now;
        }
        for (peer, errand) in std::mem::take(errands) {
            self.run_errand(peer, errand, now);
        }
        while let Some(key) = self.sockets.to_flush.pop() {
            let Some(connection) = self.sockets.connections.get_mut(key) else { continue };
            connection.listed_to_flush = false;
            let error = match connection.flush() {
                Ok(()) if connection.backlog() <= MAX_BACKLOG => continue,
                Ok(()) => LinkError::Unresponsive,
                Err(error) => error,
            };
            self.close(key, error, now);
            due = now;
        }
        due
    }

    /// Whether a connection has more than the last read took, for which no event will come.
    pub fn has_unread(&self) -> bool {
        !self.sockets.to_read.is_empty()
    }

    #[cfg(test)]
    pub fn connections(&self) -> impl Iterator<Item = &Connection> {
        self.sockets.connections.iter().map(|it| it.1)
    }

    /// Closes every connection. Nothing else may be asked afterwards.
    pub fn hang_up(&mut self) {
        self.sockets.connections.clear();
    }

    fn read_connection(&mut self, key: usize, now: Instant, out: &mut impl FnMut(Output)) {
        let Switchboard { transport, sockets, scratch, .. } = self;
        let Some(connection) = sockets.connections.get_mut(key).filter(|it| it.listed_to_read)
        else {
            return;
        };
        connection.listed_to_read = false;
        let (carries_letters, mut greeted) = (connection.carries_letters, None);
        let wanted = match connection.dialled {
            Some(Target::Node(node)) => Some(node),
            _ => None,
        };
        let read = connection.read(scratch, &sockets.book, now, |arrival| match arrival {
            Arrival::Greeting(found) => {
                if let Some(wanted) = wanted.filter(|&wanted| wanted != found) {
                    return Err(LinkError::OtherNode { wanted, found });
                }
                let is_kept = carries_letters || transport.link_up(found, Dialler::Here, now);
                greeted = is_kept.then_some(found);
                if is_kept { Ok(()) } else { Err(LinkError::Superfluous) }
            }
            Arrival::Payload(_, letter) if carries_letters => {
                let frame = Frame::from_bytes(letter.to_vec()).map_err(|_| LinkError::Malformed)?;
                out(Output::Frame(frame));
                Ok(())
            }
            Arrival::Payload(peer, packet) => {
                transport.receive(peer, packet, now).map_err(|_| LinkError::Malformed)
            }
        });
        let is_link = !carries_letters && connection.displaced_at.is_none();
        if let (Ok(true), Some(peer), true) = (&read, connection.peer, is_link) {
            transport.receive_part(peer, now);
        }
        if connection.is_readable() {
            sockets.list_to_read(key);
        }
        if let Some(peer) = greeted {
            sockets.note_answer(peer, key, now);
        }
        if let Err(error) = read {
            self.close(key, error, now);
        }
    }

    fn run_errand(&mut self, peer: NodeId, errand: Errand, now: Instant) {
        let (sockets, target) = (&mut self.sockets, Target::Node(peer));
        let unanswered = sockets.dials.remove(&target).map(|key| sockets.connections.remove(key));
        match errand {
            Errand::Dial => match sockets.book.address_of(peer) {
                Some(address) => self.dial(target, address, now),
                None => self.transport.link_down(peer, now),
            },
            Errand::Close => {
                let link = sockets.links.remove(&peer).map(|key| sockets.connections.remove(key));
                match (link, unanswered) {
                    (Some(link), _) => tracing::debug!(peer = link.address, "link closed"),
                    (None, Some(dial)) => {
                        sockets.note_failure(&dial, &LinkError::Unresponsive, now)
                    }
                    (None, None) => {}
                }
            }
        }
    }

    /// Drops a connection, and tells the transport if it was using it or waiting for it.
    fn close(&mut self, key: usize, error: LinkError, now: Instant) {
        let sockets = &mut self.sockets;
        let connection = sockets.connections.remove(key);
        if let Some(peer) = connection.peer.filter(|peer| sockets.links.get(peer) == Some(&key)) {
            sockets.links.remove(&peer);
            tracing::debug!(peer = connection.address, "link closed: {error}");
            return self.transport.link_down(peer, now);
        }
        let is_dial = connection.displaced_at.is_none();
        let Some(target) = connection.dialled.as_ref().filter(|_| is_dial) else { return };
        sockets.dials.remove(target);
        match *target {
            Target::Node(peer) if sockets.links.contains_key(&peer) => return,
            Target::Node(peer) if error.is_refusal() => self.transport.link_refused(peer, now),
            Target::Node(peer) => self.transport.link_down(peer, now),
            _ if connection.peer.is_some() => return,
            _ => {}
        }
        sockets.note_failure(&connection, &error, now);
    }

    /// Ends the connections that the transport does not time, and collects the counts of packets.
    fn check(&mut self, now: Instant, out: &mut impl FnMut(Output)) {
        self.next_check = now + CHECK_INTERVAL;
        self.sockets.forget_failures(now);
        self.dial_back(now, out);
        let mut packets = Vec::new();
        for key in 0..self.sockets.connections.capacity() {
            let Some(connection) = self.sockets.connections.get_mut(key) else { continue };
            packets.extend(connection.count_packets());
            let (age, quiet) = (now - connection.opened_at, now - connection.used_at);
            if quiet >= CHECK_INTERVAL {
                connection.trim();
            }
            let has_ended = match (connection.peer, &connection.dialled) {
                (None, _) => age >= DIAL_TIMEOUT,
                (_, Some(Target::Back(_))) => true,
                _ if !connection.carries_letters => {
                    connection.displaced_at.is_some_and(|since| now - since >= DIAL_TIMEOUT)
                }
                (_, Some(_)) if connection.backlog() == 0 => age >= LETTERS_LIFETIME,
                _ => quiet >= 2 * LETTERS_LIFETIME,
            };
            if has_ended {
                self.close(key, LinkError::Unresponsive, now);
            }
        }
        if !packets.is_empty() {
            out(Output::Packets(packets));
        }
    }
}

impl Sockets {
    fn send(&mut self, key: usize, payload: &[u8], now: Instant) {
        self.connections[key].send(payload, &self.book, now);
        self.list_to_flush(key);
    }

    /// Makes this the connection that the transport uses for `peer`.
    ///
    /// An earlier one is left to time out. It may be from a copy of that node, which would dial again at
    /// once if it were closed. The two then have the link in turn, so the planner hears both and stops one.
    fn adopt(&mut self, peer: NodeId, key: usize, now: Instant) {
        if let Some(earlier) = self.links.insert(peer, key) {
            self.connections[earlier].displaced_at = Some(now);
        }
        self.note_success(&Target::Node(peer), key);
    }

    /// A dial has been answered, and its connection is kept.
    fn note_answer(&mut self, peer: NodeId, key: usize, now: Instant) {
        let target =
            self.connections[key].dialled.clone().expect("only a dialler awaits a greeting");
        if let Target::Node(_) = target {
            self.dials.remove(&target);
            self.adopt(peer, key, now);
        }
        if let (Target::Back(_), Some(&link)) = (&target, self.links.get(&peer)) {
            self.connections[link].is_dialled_back = true;
        }
        self.note_success(&target, key);
    }

    fn handle_event(&mut self, event: &mio::event::Event) {
        let key = event.token().0;
        let Some(connection) = self.connections.get_mut(key) else { return };
        let Some(socket) = &mut connection.socket else { return };
        socket.handle_event(event);
        if socket.is_readable() {
            self.list_to_read(key);
        }
        if self.connections[key].backlog() > 0 {
            self.list_to_flush(key);
        }
    }

    fn list_to_read(&mut self, key: usize) {
        if !std::mem::replace(&mut self.connections[key].listed_to_read, true) {
            self.to_read.push(key);
        }
    }

    fn list_to_flush(&mut self, key: usize) {
        if !std::mem::replace(&mut self.connections[key].listed_to_flush, true) {
            self.to_flush.push(key);
        }
    }
}
