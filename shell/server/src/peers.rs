//! The transport between nodes: one worker's TCP links to its peers.
//!
//! Links open on demand and close when long idle, so a node pays only for the peers that it talks
//! to. Each link is read at most once and written at most once a turn. Delivery is best effort:
//! while a peer is unreachable its frames are dropped, and the core resends what still matters.
//!
//! All of a node's redials are paid for from one [`DialBudget`], since they would otherwise keep a
//! congested network congested.
//!
//! A worker's frame is assigned to one of the [`lanes`], waits in a [`link`]'s [`send_queue`], and travels
//! in a checksummed [`frame`]. Every link begins with a [`handshake`]. A lane whose link is in doubt also
//! uses one of the [`carriers`].

mod carriers;
mod copy_throttle;
mod frame;
mod handshake;
mod identify;
mod lanes;
mod link;
mod names;
mod receive_budget;
mod send_queue;
mod sync_gossip;
#[cfg(test)]
mod tests;

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

pub use carriers::Carrier;
use carriers::Doubt;
pub use copy_throttle::{CopyBudget, CopyThrottle};
pub use handshake::{AcceptedPeer, AddressBook, PendingPeer};
pub use identify::node_at;
pub use lanes::Lane;
use link::Link;
use mio::{Registry, Token, event::Event, net::TcpStream};
pub use names::resolve;
use slab::Slab;
use tallyport_model::{
    HashMap, Instant, NodeId,
    frame::{Frame, FramePool},
    health::PacketCount,
    transport::{DEFAULT_PACKET_RATE, TokenBucket},
    version::Version,
};
use tallyport_tls::NodeTls;

use crate::net::socket::Socket;

/// Links have the tokens from this one up, and clients have those below.
pub const FIRST_TOKEN: usize = 1 << 30;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A check waits this long for a turn that would happen anyway, such as one for Raft's heartbeats.
const CHECK_SLACK: Duration = Duration::from_millis(150);
const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// A peer that nobody has dialled for this long starts with a clean record.
const BACKOFF_TTL: Duration = Duration::from_secs(60);

/// The dials to peers whose last dial failed. Any other is made for a request or a ping, and those have
/// their own limits.
const REDIALS: TokenBucket = TokenBucket::new(128, Duration::from_millis(40));

/// No name is looked up before it is needed while this many lookups are under way.
const MAX_EARLY_LOOKUPS: usize = 16;

/// The most unsent bytes that the kernel may hold for a link, since nothing can overtake them.
const KERNEL_UNSENT: u32 = 256 << 10;

/// Why a link closed.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("what arrived is not Tallyport's peer protocol; check the peer address and --certs")]
    Malformed,
    #[error("a frame failed its checksum")]
    Checksum,
    #[error(
        "message format {0} cannot be read as format {ours}, so the two releases cannot run together; \
         stop every node, and then start them all with the newer release, as docs/runbook/upgrade.md says",
        ours = frame::FORMAT
    )]
    Format(u16),
    #[error("the cluster requires version {0}, which one of the two releases does not speak")]
    OldRelease(Version),
    #[error("the two nodes belong to different clusters; check --join")]
    OtherCluster,
    #[error("the address of {wanted:?} now belongs to {found:?}")]
    OtherNode { wanted: NodeId, found: NodeId },
    #[error("refused: {0}")]
    Refused(String),
    #[error("too many links hold unfinished frames")]
    OutOfMemory,
    #[error("no answer")]
    Unresponsive,
    #[error("idle")]
    Idle,
}

impl LinkError {
    /// Whether a dial found nothing listening. A process that is ending resets those it had queued.
    fn is_refusal(&self) -> bool {
        use io::ErrorKind::{ConnectionRefused, ConnectionReset};
        matches!(self, LinkError::Io(error) if matches!(error.kind(), ConnectionRefused | ConnectionReset))
    }
}

/// Whom a link is dialled to.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Target {
    Node(NodeId),
    /// Whoever is there.
    Address(String),
}

impl Target {
    fn node(&self) -> Option<NodeId> {
        match self {
            Target::Node(node) => Some(*node),
            Target::Address(_) => None,
        }
    }
}

/// The outcome of looking up a host name.
pub struct Resolved {
    address: String,
    result: io::Result<SocketAddr>,
}

/// The record of a target that could not be reached, or whose dial must wait for its turn.
#[derive(Default)]
struct Backoff {
    until: Instant,
    /// Zero unless the last dial failed.
    pause: Duration,
    /// The next dial has been paid for.
    is_reserved: bool,
}

/// Limits the redials of all of a node's workers together.
pub struct DialBudget(Mutex<TokenBucket>);

impl Default for DialBudget {
    fn default() -> DialBudget {
        DialBudget(REDIALS.into())
    }
}

impl DialBudget {
    /// Pays for a dial, and says when it may be made. Those that wait are served in order.
    fn reserve(&self, now: Instant) -> Instant {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).reserve(now)
    }
}

/// A worker's links, and its back-off from the peers that it could not reach.
pub struct Peers {
    /// How much longer than usual a reply may take, because the whole cluster is late.
    pub grace: Duration,
    /// How many packets a second all of the node's paced links write between them.
    pub packet_rate: u32,
    worker: u16,
    address_book: Arc<AddressBook>,
    registry: Registry,
    tls: Option<NodeTls>,
    /// Called from another thread; it must get its argument to [`Peers::resolved`].
    on_resolved: Arc<dyn Fn(Resolved) + Send + Sync>,
    links: Slab<Link>,
    /// The link to send on. A lane may have others, which are only read.
    routes: HashMap<(Target, Lane), usize>,
    backoffs: HashMap<Target, Backoff>,
    /// The peers that were in doubt at the last check, and had a carrier. It is nearly always empty.
    doubts: HashMap<NodeId, Doubt>,
    /// Names being looked up, by one thread each.
    resolving: Vec<String>,
    /// Nodes to which a dial has failed or is slow, since [`Peers::take_failed_dial`] was last asked.
    failed_dials: Vec<NodeId>,
    /// Nodes to which a link has stalled, since [`Peers::take_stall`] was last asked.
    stalls: Vec<NodeId>,
    /// Nodes that have begun to refuse connections, since [`Peers::take_exit`] was last asked.
    exits: Vec<NodeId>,
    sent_bulk: bool,
    /// What links had sent at the last check, until [`Peers::take_packet_count`] is asked.
    packet_counts: Vec<(NodeId, PacketCount)>,
    to_read: Vec<usize>,
    to_flush: Vec<usize>,
    next_check: Instant,
}

impl Peers {
    pub fn new(
        worker: u16,
        address_book: Arc<AddressBook>,
        registry: Registry,
        tls: Option<NodeTls>,
        on_resolved: impl Fn(Resolved) + Send + Sync + 'static,
    ) -> Peers {
        Peers {
            grace: Duration::ZERO,
            packet_rate: DEFAULT_PACKET_RATE,
            worker,
            address_book,
            registry,
            tls,
            on_resolved: Arc::new(on_resolved),
            links: Slab::new(),
            routes: HashMap::default(),
            backoffs: HashMap::default(),
            doubts: HashMap::default(),
            resolving: Vec::new(),
            failed_dials: Vec::new(),
            stalls: Vec::new(),
            exits: Vec::new(),
            sent_bulk: false,
            packet_counts: Vec::new(),
            to_read: Vec::new(),
            to_flush: Vec::new(),
            next_check: Instant(0),
        }
    }

    /// Queues `frame` until the next [`Peers::flush`], and gives it back if its buffer is not kept.
    pub fn send(
        &mut self,
        target: Target,
        lane: Lane,
        frame: Frame,
        now: Instant,
    ) -> Option<Frame> {
        let route = (target, lane);
        let key = self.routes.get(&route).copied().or_else(|| self.dial(route, now))?;
        self.list_to_flush(key);
        self.links[key].send(frame, &self.address_book, now)
    }

    /// The link on which `frame` must be sent as well, if that of its own lane is in doubt.
    #[inline]
    pub fn carrier(&self, lane: Lane, frame: &Frame, now: Instant) -> Option<Carrier> {
        // A direct ping borrows nothing, so the link counts as broken and a relay is preferred.
        if self.doubts.is_empty() || lane == Lane::PING && !frame.is_relayed() {
            return None;
        }
        let doubt = self.doubts.get(&frame.next_hop())?;
        let route = (Target::Node(frame.next_hop()), lane);
        let is_trusted = |link: &Link| match link.peer {
            Some(_) => link.last_heard >= doubt.since,
            None => now - link.last_heard < CHECK_INTERVAL && !self.backoffs.contains_key(&route.0),
        };
        let own = self.routes.get(&route).map(|&key| &self.links[key]);
        doubt.carrier.filter(|_| !own.is_some_and(is_trusted))
    }

    /// Queues `frame` on a carrier that this worker holds, unless that has closed.
    pub fn carry(&mut self, Carrier { key, .. }: Carrier, frame: Frame, now: Instant) {
        let link = self.links.get_mut(key).filter(|link| link.peer == Some(frame.next_hop()));
        if let Some(link) = link {
            link.send(frame, &self.address_book, now);
            self.list_to_flush(key);
        }
    }

    /// Takes over a link that a peer dialled.
    pub fn accept(&mut self, peer: AcceptedPeer, now: Instant) {
        // This node may have to dial back when no name can be looked up.
        let name = &peer.hello.address;
        if name.parse::<SocketAddr>().is_err()
            && self.resolving.len() < MAX_EARLY_LOOKUPS
            && self.address_book.names.get(name).is_none()
        {
            self.resolve(name.clone());
        }
        let key = self.links.insert(Link::accept(peer, &self.address_book, now));
        self.handle_handshake_done(key);
        self.list_to_read(key);
        self.register(key, now);
    }

    /// Connects or closes the links that were waiting for a DNS lookup, and closes those that are
    /// still trying an address which the name has left.
    pub fn resolved(&mut self, Resolved { address, result }: Resolved, now: Instant) {
        self.resolving.retain(|name| *name != address);
        if let Ok(found) = result {
            self.address_book.names.remember(&address, found);
        }
        let is_misdirected = |link: &Link| {
            link.peer.is_none() && result.as_ref().is_ok_and(|&found| link.sent_to != Some(found))
        };
        let waits = |link: &Link| {
            link.address == address && (link.socket.is_none() || is_misdirected(link))
        };
        while let Some((key, _)) = self.links.iter().find(|(_, link)| waits(link)) {
            match &result {
                Ok(found) if self.links[key].socket.is_none() => self.connect(key, *found, now),
                Ok(_) => self.close(key, io::Error::other("its address has changed").into(), now),
                Err(error) => self.close(key, io::Error::other(error.to_string()).into(), now),
            }
        }
    }

    /// A node that could not be dialled. It may still be heard on links that it dialled itself, so
    /// the core would not notice that some lanes carry nothing.
    pub fn take_failed_dial(&mut self) -> Option<NodeId> {
        self.failed_dials.pop()
    }

    /// A node that leaves what is written to one of its links unanswered. Its other links may work.
    pub fn take_stall(&mut self) -> Option<NodeId> {
        self.stalls.pop()
    }

    /// A node whose machine has begun to refuse connections. It is named once, however long that lasts.
    pub fn take_exit(&mut self) -> Option<NodeId> {
        self.exits.pop()
    }

    /// Whether part of a [bulk](Frame::is_bulk) message has been written since this was last asked.
    pub fn take_sent_bulk(&mut self) -> bool {
        std::mem::take(&mut self.sent_bulk)
    }

    /// What one link has sent since it was last counted. Links are counted a few times a second.
    pub fn take_packet_count(&mut self) -> Option<(NodeId, PacketCount)> {
        self.packet_counts.pop()
    }

    /// Makes the next ping to `peer` dial afresh, since an old connection can outlive a firewall's
    /// refusal of new ones.
    pub fn close_ping_link(&mut self, peer: NodeId, now: Instant) {
        let route = self.routes.get(&(Target::Node(peer), Lane::PING));
        if let Some(&key) = route.filter(|&&key| self.links[key].peer.is_some()) {
            self.close(key, LinkError::Idle, now);
        }
    }

    pub fn handle_event(&mut self, event: &Event) {
        let key = event.token().0 - FIRST_TOKEN;
        let Some(link) = self.links.get_mut(key) else { return };
        let Some(socket) = &mut link.socket else { return };
        socket.handle_event(event);
        if socket.is_readable() {
            self.list_to_read(key);
        }
        if self.links[key].has_backlog() {
            self.list_to_flush(key);
        }
    }

    /// Reads once from each link that has something, and adds the frames to `arrived`.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        now: Instant,
        (arrived, pool): (&mut Vec<Frame>, &mut FramePool),
    ) {
        let listed = self.to_read.len();
        for position in 0..listed {
            let key = self.to_read[position];
            let Some(link) = self.links.get_mut(key).filter(|link| link.listed_to_read) else {
                continue;
            };
            link.listed_to_read = false;
            let was_greeted = link.peer.is_some();
            match link.read(scratch, &self.address_book, now, (arrived, pool)) {
                Err(error) => self.close(key, error, now),
                Ok(more) => {
                    if !was_greeted {
                        self.handle_handshake_done(key);
                    }
                    if more {
                        self.list_to_read(key);
                    }
                }
            }
        }
        self.to_read.drain(..listed);
    }

    /// Writes once to each link that has something, unless it is too soon after the last write.
    pub fn flush(&mut self, now: Instant) {
        if now >= self.next_check {
            self.check(now);
        }
        for position in (0..self.to_flush.len()).rev() {
            let link = self.links.get_mut(self.to_flush[position]);
            if link.is_some_and(|link| !link.admit_write(self.packet_rate, &self.address_book, now))
            {
                continue;
            }
            let key = self.to_flush.swap_remove(position);
            let Some(link) = self.links.get_mut(key) else { continue };
            link.listed_to_flush = false;
            let flushed = link.flush(&self.address_book);
            self.sent_bulk |= link.take_sent_bulk();
            match flushed {
                Ok(false) => {}
                Ok(true) => self.list_to_flush(key),
                Err(error) => self.close(key, error, now),
            }
        }
    }

    /// When the next turn is needed, if no event comes first.
    pub fn deadline(&self) -> Option<Instant> {
        if !self.to_read.is_empty() {
            return Some(Instant(0));
        }
        let gathering = self.to_flush.iter().filter_map(|&key| self.links.get(key));
        let check = (!self.links.is_empty()).then_some(self.next_check + CHECK_SLACK);
        gathering.map(|link| link.due(self.packet_rate, &self.address_book)).chain(check).min()
    }

    fn dial(&mut self, (target, lane): (Target, Lane), now: Instant) -> Option<usize> {
        if self.backoffs.get(&target).is_some_and(|backoff| now < backoff.until) {
            return None;
        }
        let address = match &target {
            Target::Node(node) => self.address_book.address_of(*node)?,
            Target::Address(address) => address.clone(),
        };
        if !self.pay_for_dial(&target, now) {
            return None;
        }
        let link = Link::dial(target.clone(), address.clone(), lane, &self.address_book, now);
        let key = self.links.insert(link);
        let is_node = target.node().is_some();
        self.routes.insert((target, lane), key);
        match address.parse() {
            Ok(numeric) => self.connect(key, numeric, now),
            Err(_) => {
                if let Some(last) = self.address_book.names.get(&address).filter(|_| is_node) {
                    self.connect(key, last, now);
                }
                self.resolve(address);
            }
        }
        self.links.contains(key).then_some(key)
    }

    /// Whether `target` may be dialled now. If not, it backs off until its turn.
    fn pay_for_dial(&mut self, target: &Target, now: Instant) -> bool {
        let backoff = self.backoffs.get_mut(target).filter(|it| !it.pause.is_zero());
        let Some(backoff) = backoff else { return true };
        if std::mem::take(&mut backoff.is_reserved) {
            return true;
        }
        let turn = self.address_book.dial_budget.reserve(now);
        if turn > now {
            (backoff.until, backoff.is_reserved) = (turn, true);
        }
        turn <= now
    }

    fn resolve(&mut self, address: String) {
        if self.resolving.contains(&address) {
            return;
        }
        let (on_resolved, name) = (self.on_resolved.clone(), address.clone());
        let look_up = move || on_resolved(Resolved { result: resolve(&address), address });
        // With no thread to be had, the link times out and is dialled again.
        if std::thread::Builder::new().name("resolver".into()).spawn(look_up).is_ok() {
            self.resolving.push(name);
        }
    }

    fn connect(&mut self, key: usize, address: SocketAddr, now: Instant) {
        let open = || -> io::Result<Socket> {
            let tunnel = self.tls.as_ref().map(NodeTls::dial_peer).transpose()?;
            Ok(Socket::new(TcpStream::connect(address)?).with_tls(tunnel))
        };
        match open() {
            Ok(socket) => {
                (self.links[key].socket, self.links[key].sent_to) = (Some(socket), Some(address));
                self.register(key, now);
            }
            Err(error) => self.close(key, error.into(), now),
        }
    }

    fn register(&mut self, key: usize, now: Instant) {
        let socket = self.links[key].socket.as_mut().expect("the link has just got its socket");
        socket.limit_unsent(KERNEL_UNSENT);
        if let Err(error) = socket.register(&self.registry, Token(FIRST_TOKEN + key)) {
            self.close(key, error.into(), now);
        }
    }

    /// Once a link's peer is known, decides whether it is now the way to reach that peer on its lane.
    fn handle_handshake_done(&mut self, key: usize) {
        let link = &self.links[key];
        let Some(peer) = link.peer else { return };
        let target = link.dialled.clone().unwrap_or(Target::Node(peer));
        if self.backoffs.remove(&target).is_some_and(|backoff| backoff.pause == MAX_BACKOFF) {
            tracing::info!(peer = link.address, "reachable again");
        }
        // When both ends dial at once, both choose the link that the lower ID dialled. Sharing one
        // connection lets TCP's acknowledgements ride on replies.
        let route = (target, link.lane);
        let ours = self.routes.get(&route).is_some_and(|&key| self.links[key].dialled.is_some());
        if link.dialled.is_none()
            && link.lane != Lane::PING
            && (!ours || peer < self.address_book.node)
        {
            self.routes.insert(route, key);
        }
    }

    /// Drops a link. If its dial failed, or its peer misbehaved, the next dial backs off.
    fn close(&mut self, key: usize, error: LinkError, now: Instant) {
        let link = self.links.remove(key);
        if let LinkError::Unresponsive = error {
            link.abandon();
        }
        self.failed_dials.extend(link.unanswered_dial(Duration::ZERO, now));
        let Some(target) = link.dialled.or(link.peer.map(Target::Node)) else { return };
        let route = (target.clone(), link.lane);
        if self.routes.get(&route) != Some(&key) {
            return;
        }
        self.routes.remove(&route);
        if let Target::Node(peer) = target
            && (link.peer.is_none() || matches!(error, LinkError::Unresponsive))
        {
            self.address_book.doubts.note_failure(peer, now);
        }
        if link.peer.is_some()
            && matches!(error, LinkError::Io(_) | LinkError::Unresponsive | LinkError::Idle)
        {
            // It worked until now, so another may work at once.
            return tracing::debug!(peer = link.address, "link closed: {error}");
        }
        if let Target::Node(peer) = target {
            self.address_book.unreachable_at(peer, &link.address);
        }
        let before = self.backoffs.get(&target).map_or(Duration::ZERO, |backoff| backoff.pause);
        if before.is_zero() && error.is_refusal() {
            self.exits.extend(target.node());
        }
        let pause = (before * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
        if pause == MAX_BACKOFF && before < pause {
            tracing::warn!(peer = link.address, "unreachable: {error}");
        }
        // Another lane may have reserved a dial meanwhile, and it keeps its turn.
        let backoff = self.backoffs.entry(target).or_default();
        (backoff.until, backoff.pause) = (backoff.until.max(now + pause), pause);
    }

    /// Runs every link's timers, and collects its packet counts.
    fn check(&mut self, now: Instant) {
        // Checks fall on multiples of their interval, so they share a wake-up with Raft's ticks.
        self.next_check =
            Instant(now.0 - now.0 % CHECK_INTERVAL.as_nanos() as u64) + CHECK_INTERVAL;
        self.backoffs.retain(|_, backoff| now - backoff.until < BACKOFF_TTL);
        for key in 0..self.links.capacity() {
            let Some(link) = self.links.get_mut(key) else { continue };
            link.update_patience(&self.address_book);
            self.failed_dials.extend(link.unanswered_dial(CHECK_INTERVAL, now));
            self.stalls.extend(link.stalled_peer(now));
            self.packet_counts.extend(link.count_packets());
            link.abandon_late_pages(&self.address_book, now);
            link.trim_if_quiet(now);
            link.acknowledge(now);
            match link.check_timeouts(self.grace, now) {
                Err(error) => self.close(key, error, now),
                Ok(()) if link.has_backlog() => self.list_to_flush(key),
                Ok(()) => {}
            }
        }
        let carriers = self.links.iter().filter_map(|(key, link)| {
            let may_carry = ![Lane::PING, Lane::FOR_UNKNOWN_NODE].contains(&link.lane);
            let carrier = Carrier { heard: link.last_heard, worker: self.worker, key };
            Some((link.peer.filter(|_| may_carry)?, carrier))
        });
        self.doubts = self.address_book.doubts.exchange(carriers, now);
    }

    fn list_to_read(&mut self, key: usize) {
        if !std::mem::replace(&mut self.links[key].listed_to_read, true) {
            self.to_read.push(key);
        }
    }

    fn list_to_flush(&mut self, key: usize) {
        if !std::mem::replace(&mut self.links[key].listed_to_flush, true) {
            self.to_flush.push(key);
        }
    }
}
