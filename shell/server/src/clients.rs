//! One worker's client connections.
//!
//! A connection gets at most one read and one write in a turn, however much it has pipelined.
//! Connections are served in rotation, so no client delays another even when a turn has no time for all.
//! What has been read must be answered in time, so reads are small while much is waiting; see [`rotation`].
//! Large commands wait in their sockets until there is memory for them; see [`large_requests`].
//! The connections share a budget of [`memory`], which one page of history may exceed; see [`large_pages`].
//!
//! No command runs while a client leaves its replies untaken. Many clients take none until they have sent
//! their whole pipeline, so the input of one that has stalled is moved to the disk, where it waits as if
//! it were in the socket. If the disk has no room, the rest of that pipeline is refused.
//!
//! A connection with many requests in flight is written only now and then, so that its replies share
//! packets. How its commands are ordered, batched and timed is up to its [`Session`].
//!
//! After a [standstill](STANDSTILL), nobody knows how long the bytes in a socket have waited. They
//! are given to the session as stale, and so is all that follows until the [`backlog`] has ended.
//! A node that is cut off sends its cluster-mode clients away; see [`departure`].

mod backlog;
pub mod console_requests;
mod departure;
mod large_pages;
mod large_requests;
mod memory;
mod rotation;
mod timing;

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use mio::{Registry, Token, event::Event};
use slab::Slab;
use tallyport_model::{
    HashMap, HashSet, Instant, Slot, SlotMap,
    request::{Answer, Request, Ticket},
};
use tallyport_redis::{Call, CallId, LoadShedder, Policy, Response, Session, limits::BUFFER_BYTES};

use self::backlog::{Backlog, LOOK_INTERVAL};
use self::departure::Departure;
use self::large_requests::{Arriving, LargeRequests};
use self::rotation::{Rotation, Visit};
use self::timing::RequestTimes;
use crate::{
    mail::NewClient,
    net::{
        spool::{OnProgress, Progress, Spooler},
        wire::{Spools, Wire},
    },
    observe::slowlog::SlowLog,
};

/// A connection goes to the back of the rotation after this many calls. While it has this many in
/// flight, more replies will soon be ready, and are worth waiting for.
const BURST: usize = 32;
/// Such a connection's replies are coalesced for this long after a write, or until they fill a buffer.
const COALESCE_DELAY: Duration = Duration::from_micros(500);
/// Large requests that are arriving or unanswered may take this fraction of the clients' memory.
const LARGE_REQUESTS_DIVISOR: usize = 4;
/// The connections that are pipelining share this fraction of it for the commands that they have
/// compiled ahead. It is small because each keeps what it has compiled while its share shrinks.
const PIPELINES_DIVISOR: usize = 16;
/// A client that has taken none of its replies for this long has stalled, and its input is spooled.
const STALL: Duration = Duration::from_millis(50);
/// If the spool is full, its input is refused after this long.
const LONG_STALL: Duration = Duration::from_millis(500);
/// A client that was sent a reply more lately than this may be in the middle of a pipeline.
const IDLE_TIME: Duration = Duration::from_secs(1);
/// Output of no more than this is not counted until the turn ends.
const UNCOUNTED_BYTES: usize = 4 << 10;
/// A thread that has not looked at its sockets for this long has stood still. One that is idle looks
/// at least twice as often.
pub const STANDSTILL: Duration = Duration::from_secs(2);
/// A ticket is a count of calls, then 8 bits for the worker, then these for the connection.
const KEY_BITS: u32 = 24;

/// A ticket that no client holds, for a request whose answer is not wanted.
pub const NOBODY: Ticket = Ticket(0);

/// The worker whose client holds `ticket`.
pub fn worker_of(ticket: Ticket) -> u16 {
    u16::from((ticket.0 >> KEY_BITS) as u8)
}

fn key_of(ticket: Ticket) -> usize {
    (ticket.0 % (1 << KEY_BITS)) as usize
}

/// The key in a ticket that the console holds. No node has so many connections.
const CONSOLE_KEY: u64 = (1 << KEY_BITS) - 1;

pub fn console_ticket(number: u64) -> Ticket {
    Ticket(number << 8 << KEY_BITS | CONSOLE_KEY)
}

pub fn is_console_ticket(ticket: Ticket) -> bool {
    ticket.0 & CONSOLE_KEY == CONSOLE_KEY
}

/// What all of a node's clients hold between them.
pub struct ClientLoad {
    /// For each worker. The acceptor counts a connection in, and its worker counts it out.
    pub connections: Vec<AtomicUsize>,
    pub buffered: AtomicUsize,
    max_buffered: usize,
    has_large_page: AtomicBool,
    pub spooler: Spooler,
    is_cut_off: AtomicBool,
}

impl ClientLoad {
    pub fn new(workers: u16, max_buffered: usize, spooler: Spooler) -> ClientLoad {
        let connections = (0..workers).map(|_| AtomicUsize::new(0)).collect();
        let (buffered, has_large_page, is_cut_off) = Default::default();
        ClientLoad { connections, buffered, max_buffered, has_large_page, spooler, is_cut_off }
    }

    /// Whether the node can reach no shard, and so takes no cluster-mode clients.
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(Relaxed)
    }

    pub fn set_cut_off(&self, is_cut_off: bool) {
        if self.is_cut_off() != is_cut_off {
            self.is_cut_off.store(is_cut_off, Relaxed);
        }
    }

    pub fn total_connections(&self) -> usize {
        self.connections.iter().map(|count| count.load(Relaxed)).sum()
    }
}

/// What becomes of the input for which a session has no room.
#[derive(Clone, Copy, PartialEq)]
enum Excess {
    Left,
    Spooled,
    Refused,
}

/// One client: its socket, its session, and its places in the lists of [`Clients`].
struct Connection {
    wire: Wire,
    session: Session,
    address: Option<SocketAddr>,
    /// The calls in flight.
    calls: HashMap<Ticket, CallId>,
    /// When the client last took any output, if it ever has.
    written_at: Option<Instant>,
    /// Its earliest place in `Clients::timers`.
    timer: Option<Instant>,
    excess: Excess,
    /// Whether it is in `Clients::to_flush`, and in `Clients::rotation`.
    to_flush: bool,
    in_rotation: bool,
    /// Whether it has been read in this turn.
    was_read: bool,
    /// The value of `Clients::awake_at` at its last read, and what its socket had received before that.
    last_read: (Option<Instant>, u64),
    /// Set while its input may have waited during a standstill.
    backlog: Option<Backlog>,
    /// Set while it is being sent away.
    departure: Option<Departure>,
    /// How much of its output is being kept from the client because of either.
    withheld: usize,
    /// Whether its socket has left some output untaken, all of which must be offered again.
    is_backed_up: bool,
    /// No more will be read, but the client may still be waiting for replies.
    ended: bool,
    /// Its part of [`Clients::buffered`].
    buffered: usize,
    /// Whether it holds the node's one large page, which is no part of that.
    has_large_page: bool,
    /// Set while a large command is arriving.
    arriving: Option<Arriving>,
    /// Whether it is counted in [`Clients::pipelining`].
    is_pipelining: bool,
}

impl Connection {
    fn may_read(&self) -> bool {
        self.session.wants_input()
            && !self.ended
            && self.arriving.as_ref().is_none_or(|arriving| arriving.may_read)
    }

    fn may_spool(&self) -> bool {
        self.excess == Excess::Spooled && !self.ended && self.wire.can_spool_input()
    }

    /// The end of so long a time in which the client has taken nothing.
    fn after_last_write(&self, time: Duration) -> Instant {
        self.written_at.map_or(Instant(0), |at| at + time)
    }

    /// Decides what becomes of excess input. Returns when to decide again, if no event will say so.
    fn review_stall(&mut self, now: Instant) -> Option<Instant> {
        let is_stuck = self.is_backed_up && self.session.is_logged_in() && !self.ended;
        if !is_stuck || now < self.after_last_write(STALL) {
            self.excess = Excess::Left;
            return (is_stuck && self.wire.is_sending()).then(|| self.after_last_write(STALL));
        }
        let must_refuse = self.wire.is_input_full() && self.wire.is_sending();
        if self.excess == Excess::Refused || must_refuse && now >= self.after_last_write(LONG_STALL)
        {
            self.excess = Excess::Refused;
            self.session.refuse_input();
            return None;
        }
        self.excess = Excess::Spooled;
        must_refuse.then(|| self.after_last_write(LONG_STALL))
    }

    /// Writes once, and says whether more could be written at once.
    fn write(&mut self, now: Instant) -> io::Result<bool> {
        let Connection { wire, session, withheld, .. } = self;
        let offered = &session.output()[..session.output().len().saturating_sub(*withheld)];
        let written = wire.write(offered)?;
        self.is_backed_up = written < offered.len() || wire.has_spooled_output();
        session.written(written);
        if written > 0 {
            self.written_at = Some(now);
        }
        // If the socket takes all of a stream that is ready, no event will ask for the rest.
        Ok(!self.is_backed_up && session.output().len() > *withheld)
    }

    /// Whether it may be closed without cutting a pipeline short, as far as the node can tell.
    fn is_idle(&self, now: Instant) -> bool {
        let Connection { wire, session, .. } = self;
        !session.is_waiting()
            && session.output().is_empty()
            && session.is_between_commands()
            && !wire.has_spooled_output()
            && !wire.has_spooled_input()
            && !wire.is_sending()
            && now >= self.after_last_write(IDLE_TIME)
    }

    /// Ends the backlog if there is evidence for that. Otherwise says how much of the output to withhold.
    fn review_backlog(&mut self, unit: usize, spare: usize) -> usize {
        let Connection { wire, session, backlog, .. } = self;
        backlog.take_if(|backlog| {
            let received = wire.socket.received();
            !wire.has_spooled_input()
                && (backlog.has_expired(received, || wire.socket.has_input())
                    || !wire.socket.is_readable()
                        && backlog.has_ended(received, session, || wire.socket.inflow()))
        });
        let backlog = backlog.as_ref().filter(|_| !self.ended && !self.is_backed_up);
        let limit = backlog.map_or(unit, |it| it.output_limit(session, spare));
        session.limit_output(if wire.has_spooled_output() { 0 } else { limit });
        backlog.map_or(0, |it| it.withheld_bytes(session, limit))
    }

    /// Stops reading if it is being sent away and that is safe. Otherwise says how much to withhold.
    fn review_departure(&mut self) -> usize {
        let Some(departure) = self.departure.as_ref().filter(|_| !self.ended) else { return 0 };
        self.ended = !self.wire.has_spooled_input()
            && departure.may_end(self.wire.socket.received(), &self.session);
        if self.ended || self.is_backed_up { 0 } else { departure.withheld_bytes(&self.session) }
    }

    /// Ends a connection that is owed nothing more. Says whether it can be closed yet.
    fn finish(&mut self) -> bool {
        let Some(departure) = &mut self.departure else { return true };
        if !departure.is_draining() {
            self.ended = true;
            departure.begin_draining();
            self.wire.socket.end_output();
        }
        departure.has_drained()
    }

    fn is_draining(&self) -> bool {
        self.departure.as_ref().is_some_and(Departure::is_draining)
    }

    /// Keeps a sum of the connections' memory true for this one. A user's connection does not count
    /// for merely being open, since it would then be closed for what it cannot give back.
    fn update_buffered(&mut self, sum: &mut usize) {
        let own = match self.session.is_logged_in() {
            true => 0,
            false => size_of::<Connection>() + self.wire.socket.tls_state_bytes(),
        };
        let spared = if self.has_large_page { self.session.stream_bytes() } else { 0 };
        let bytes = own + self.session.buffered_bytes() + self.wire.buffered_bytes() - spared;
        *sum = *sum + bytes - std::mem::replace(&mut self.buffered, bytes);
    }

    /// Keeps a count of the connections that are pipelining true for this one.
    fn update_count(&mut self, pipelining: &mut usize) {
        let was = std::mem::replace(&mut self.is_pipelining, self.session.is_pipelining());
        *pipelining = *pipelining + usize::from(self.is_pipelining) - usize::from(was);
    }
}

/// A worker's connections, and the round-robin order in which they are served.
pub struct Clients {
    pub times: RequestTimes,
    /// Which shard owns which slots. Until that is known, each slot may be a shard.
    pub slots: SlotMap,
    /// How many requests this worker has room for.
    pub max_requests: usize,
    registry: Registry,
    load: Arc<ClientLoad>,
    worker: usize,
    policy: Arc<Policy>,
    connections: Slab<Connection>,
    /// Connections to flush at the end of this turn.
    to_flush: Vec<usize>,
    /// Connections that may have input to read or a call to make.
    rotation: Rotation,
    /// When to flush the connections whose replies are being coalesced, or which are about to stall.
    timers: BinaryHeap<Reverse<(Instant, usize)>>,
    on_progress: OnProgress,
    /// Releases of the snapshots of clients that have gone. There is at most one for each pin.
    pending_unpins: Vec<Request>,
    large_requests: LargeRequests,
    /// The connection that holds the node's one large page, if it is here, and since which turn.
    large_page: Option<(usize, Option<Instant>)>,
    /// The memory for commands that are compiled ahead, and how many connections are sharing it.
    pipeline_budget: usize,
    pipelining: usize,
    /// When the worker last showed that it was running.
    awake_at: Option<Instant>,
    /// How many connections have backlogs.
    backlogs: usize,
    /// When next to look at the connections that have backlogs or are being sent away, if there may be any.
    look_at: Option<Instant>,
    calls: u64,
    evicted: u64,
    buffered: usize,
    /// The value of `buffered` that `load` includes.
    reported: usize,
    /// The node is stopping, and takes no further connections.
    closing: bool,
}

impl Clients {
    pub fn new(
        registry: Registry,
        load: Arc<ClientLoad>,
        worker: u16,
        policy: Arc<Policy>,
        slow_log: Arc<SlowLog>,
        on_progress: OnProgress,
    ) -> Clients {
        let large_budget = load.max_buffered / LARGE_REQUESTS_DIVISOR / load.connections.len();
        Clients {
            times: RequestTimes::new(slow_log, worker.into()),
            large_requests: LargeRequests::new(large_budget),
            large_page: None,
            pipeline_budget: load.max_buffered / PIPELINES_DIVISOR / load.connections.len(),
            pipelining: 0,
            slots: SlotMap::even(Slot::COUNT),
            max_requests: usize::MAX,
            registry,
            load,
            worker: worker.into(),
            policy,
            connections: Slab::new(),
            to_flush: Vec::new(),
            rotation: Rotation::default(),
            timers: BinaryHeap::new(),
            on_progress,
            pending_unpins: Vec::new(),
            awake_at: None,
            backlogs: 0,
            look_at: None,
            calls: 0,
            evicted: 0,
            buffered: 0,
            reported: 0,
            closing: false,
        }
    }

    pub fn accept(&mut self, NewClient { socket, id, is_cluster_mode, not_before }: NewClient) {
        let (spooler, on_progress) = (self.load.spooler.clone(), self.on_progress.clone());
        let spools = Spools { spooler, on_progress, key: self.connections.vacant_key() };
        let key = self.connections.insert(Connection {
            address: socket.peer_address(),
            wire: Wire::new(socket, spools),
            session: Session::new(id).under(self.policy.clone()).in_cluster_mode(is_cluster_mode),
            calls: HashMap::default(),
            written_at: None,
            timer: None,
            excess: Excess::Left,
            to_flush: false,
            in_rotation: false,
            was_read: false,
            last_read: (None, 0),
            backlog: None,
            departure: None,
            withheld: 0,
            is_backed_up: false,
            ended: false,
            buffered: 0,
            has_large_page: false,
            arriving: None,
            is_pipelining: false,
        });
        let socket = &mut self.connections[key].wire.socket;
        socket.inflow();
        if self.closing || socket.register(&self.registry, Token(key)).is_err() {
            self.close(key);
        } else if not_before.elapsed() >= STANDSTILL {
            self.begin_backlog(key, 0);
        }
    }

    /// Takes the time, which must be read afresh before any connection is served.
    pub fn note_time(&mut self, now: Instant) {
        let before = self.awake_at.replace(now);
        if before.is_some_and(|before| now - before >= STANDSTILL) {
            for key in 0..self.connections.capacity() {
                let Some(connection) = self.connections.get_mut(key) else { continue };
                connection.session.mark_input_stale(now);
                // A read since the time was last taken may have come after the standstill.
                let (awake_at, earlier) = connection.last_read;
                let received = connection.wire.socket.received();
                self.begin_backlog(key, if awake_at == before { earlier } else { received });
            }
        }
        if self.load.is_cut_off() {
            self.look_at.get_or_insert(now);
        }
        if self.look_at.take_if(|at| *at <= now).is_some() {
            self.look(now);
        }
    }

    /// `received` is what the socket had received before the standstill.
    fn begin_backlog(&mut self, key: usize, received: u64) {
        let connection = &mut self.connections[key];
        self.backlogs += usize::from(connection.backlog.is_none());
        connection.backlog = Some(Backlog::new(received, connection.backlog.is_none()));
        // The event that says so may not have been collected yet.
        connection.wire.socket.presume_readable();
        self.look_at.get_or_insert(Instant(0));
        self.add_to_rotation(key);
    }

    fn look(&mut self, now: Instant) {
        let is_cut_off = self.load.is_cut_off();
        self.look_at = is_cut_off.then(|| now + LOOK_INTERVAL);
        for key in 0..self.connections.capacity() {
            let Some(connection) = self.connections.get_mut(key) else { continue };
            let Connection { wire, session, backlog, departure, ended, .. } = connection;
            if is_cut_off && session.is_cluster_mode() {
                departure.get_or_insert_default();
            } else if backlog.is_none() && departure.is_none() {
                continue;
            } else if !*ended {
                *departure = None;
            }
            let received = wire.socket.received();
            let has_input = wire.has_spooled_input() || wire.socket.has_input();
            backlog.iter_mut().for_each(|backlog| backlog.note_look(received, has_input));
            departure.iter_mut().for_each(|departure| departure.note_look(received, has_input));
            self.schedule_flush(key);
            self.look_at = Some(now + LOOK_INTERVAL);
        }
    }

    /// The edition of the users to which the connections are held.
    pub fn users_edition(&self) -> u64 {
        self.policy.users.edition
    }

    /// Applies a policy to every connection, and closes those whose users have been revoked.
    /// Returns the calls in flight that may go on, unless the policy is not new.
    pub fn enforce(&mut self, policy: Arc<Policy>) -> Option<HashSet<Ticket>> {
        if Arc::ptr_eq(&self.policy, &policy) {
            return None;
        }
        let mut allowed = HashSet::default();
        for key in 0..self.connections.capacity() {
            let Some(connection) = self.connections.get_mut(key) else { continue };
            if connection.session.change_policy(policy.clone()) {
                allowed.extend(connection.calls.keys());
            }
            self.schedule_flush(key);
        }
        self.policy = policy;
        Some(allowed)
    }

    pub fn handle_event(&mut self, event: &Event) {
        let key = event.token().0;
        let Some(connection) = self.connections.get_mut(key) else { return };
        connection.wire.socket.handle_event(event);
        // The end of the input does not show that a client has gone, since it may still be reading.
        // One that has gone resets the connection at the first reply, and nothing more is run for it.
        if event.is_error() || event.is_write_closed() {
            self.close(key);
        } else {
            self.add_to_rotation(key);
        }
    }

    pub fn note_spooled(&mut self, progress: Progress) {
        let key = progress.key;
        let Some(connection) = self.connections.get_mut(key) else { return };
        if let Err(error) = connection.wire.note_progress(progress) {
            tracing::warn!("closed a client, whose bytes the disk did not give back: {error}");
            return self.close(key);
        }
        self.add_to_rotation(key);
    }

    /// Whether [`Clients::next_call`] has any connection left to try.
    pub fn may_have_calls(&self) -> bool {
        !self.rotation.is_empty() || !self.pending_unpins.is_empty()
    }

    /// Gives the next connection its turn, and returns its call if it makes one. The call must be
    /// given one [`Clients::respond`].
    pub fn next_call(
        &mut self,
        scratch: &mut [u8],
        shedder: Option<&mut LoadShedder>,
        now: Instant,
    ) -> Option<(Ticket, Call)> {
        if let Some(request) = self.pending_unpins.pop() {
            return Some((NOBODY, Call::Request(request)));
        }
        let visit = self.rotation.next_visit()?;
        let key = visit.key;
        self.connections.get_mut(key)?.in_rotation = false;
        self.schedule_flush(key);
        self.read(key, scratch, now)?;
        let room = self.room_for_blocks();
        let connection = &mut self.connections[key];
        connection.session.set_slots(&self.slots);
        connection.session.limit_async(self.max_requests);
        connection.session.limit_block_growth(room);
        connection.session.limit_pipeline(self.pipeline_budget / (self.pipelining + 1));
        if let Some(refuses) = shedder
            && connection.session.shed_async(BURST, refuses) == BURST
        {
            self.go_on(visit, BURST);
            return None;
        }
        let polled = connection.session.poll(now);
        connection.update_count(&mut self.pipelining);
        // Steps can take forty times the bytes that were read, so they count before the turn ends.
        if connection.session.has_open_block() {
            connection.update_buffered(&mut self.buffered);
            self.report_buffered();
        }
        let (id, call) = polled?;
        self.calls += 1;
        let ticket = Ticket((self.calls << 8 | self.worker as u64) << KEY_BITS | key as u64);
        let connection = &mut self.connections[key];
        connection.calls.insert(ticket, id);
        if let Call::Request(request) = &call {
            self.times.start((ticket, request), (&connection.session, connection.address), now);
        }
        if matches!(call, Call::Request(_) | Call::EditUsers(..) | Call::Admin { .. }) {
            self.charge_if_large(key, ticket);
        }
        if self.connections[key].session.needs_poll() {
            self.go_on(visit, 1);
        }
        Some((ticket, call))
    }

    /// What each connection with a backlog may add to its output, although a buffer may double as it grows.
    fn spare_share(&self) -> usize {
        self.room_for_blocks() / self.load.connections.len() / self.backlogs.max(1) / 4
    }

    fn report_buffered(&mut self) {
        if self.buffered != self.reported {
            self.load.buffered.fetch_add(self.buffered.wrapping_sub(self.reported), Relaxed);
            self.reported = self.buffered;
        }
    }

    /// Keeps a connection in the rotation after a visit in which it dealt with so many commands.
    fn go_on(&mut self, visit: Visit, commands: usize) {
        let connection = &mut self.connections[visit.key];
        connection.in_rotation = true;
        self.rotation.put_back(visit, commands, connection.session.has_input_to_run());
    }

    fn charge_if_large(&mut self, key: usize, ticket: Ticket) {
        let connection = &mut self.connections[key];
        if let bytes @ 1.. = connection.session.take_large_bytes() {
            self.large_requests.charge(ticket, bytes);
            self.large_requests.dequeue(key, &mut connection.arriving);
        }
    }

    /// Reads a connection, if it has room for input and has not been read in this turn. Returns
    /// nothing if it had to be closed.
    fn read(&mut self, key: usize, scratch: &mut [u8], now: Instant) -> Option<()> {
        let unit = self.unit();
        let connection = &mut self.connections[key];
        if connection.is_draining() {
            let is_new = !std::mem::replace(&mut connection.was_read, true);
            if is_new && connection.wire.read(&mut scratch[..BUFFER_BYTES]).is_err() {
                self.close(key);
            }
            return None;
        }
        connection.session.limit_input(unit);
        let most = match self.rotation.reduced_read() {
            Some(_) if connection.session.has_input_to_run() => return Some(()),
            _ if connection.arriving.is_some() => BUFFER_BYTES,
            bytes => bytes.unwrap_or(BUFFER_BYTES).min(unit),
        };
        let may_read = connection.may_read();
        if !(may_read || connection.may_spool())
            || std::mem::replace(&mut connection.was_read, true)
        {
            return Some(());
        }
        let Connection { wire, session, .. } = connection;
        connection.last_read = (self.awake_at, wire.socket.received());
        let read = match may_read {
            true => wire.read(&mut scratch[..most]).map(|bytes| session.receive(bytes, now)),
            false => wire.spool_input(&mut scratch[..BUFFER_BYTES]),
        };
        match read {
            Ok(()) if connection.backlog.is_some() => session.mark_input_stale(now),
            Ok(()) => {}
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => connection.ended = true,
            Err(_) => {
                self.close(key);
                return None;
            }
        }
        Some(())
    }

    /// Gives a response to its session. If the client has gone, releases any snapshot pinned for it.
    pub fn respond(&mut self, ticket: Ticket, response: Response) {
        self.large_requests.release(ticket);
        let key = key_of(ticket);
        let call = self.connections.get_mut(key).and_then(|it| it.calls.remove(&ticket));
        let Some(id) = call else {
            if let Response::Answer(Answer::Pinned(pin)) = response {
                self.pending_unpins.push(Request::Unpin(pin));
            }
            return;
        };
        let response = self.admit_page(key, self.admit_read(response));
        // One answer can let a block work out megabytes of steps, or end and free them.
        let room =
            self.connections[key].session.is_working_out_steps().then(|| self.room_for_blocks());
        let connection = &mut self.connections[key];
        room.into_iter().for_each(|room| connection.session.limit_block_growth(room));
        connection.session.respond(id, response);
        let is_counted = room.is_some() || connection.session.output().len() > UNCOUNTED_BYTES;
        if is_counted {
            connection.update_buffered(&mut self.buffered);
            self.report_buffered();
        }
        self.add_to_rotation(key);
        self.schedule_flush(key);
        // One turn can answer thousands of requests, each with far more than was expected.
        if is_counted && self.load.is_far_over_budget() {
            self.keep_within_budget();
        }
    }

    /// Ends the turn: writes once to each connection that has something.
    pub fn flush(&mut self, now: Instant) {
        while let Some(&Reverse((at, key))) = self.timers.peek().filter(|it| it.0.0 <= now) {
            self.timers.pop();
            if let Some(connection) = self.connections.get_mut(key) {
                connection.timer.take_if(|timer| *timer == at);
                self.schedule_flush(key);
            }
        }
        let mut to_flush = std::mem::take(&mut self.to_flush);
        to_flush.drain(..).for_each(|key| self.flush_one(key, now));
        self.to_flush = to_flush;
        self.check_large_page(now);
        self.keep_within_budget();
        self.admit_large_requests(now);
    }

    /// Where the client that has made this call is. All whose addresses are unknown count as one.
    pub fn address_of(&self, ticket: Ticket) -> IpAddr {
        let address = self.connections.get(key_of(ticket)).and_then(|it| it.address);
        address.map_or(IpAddr::from([0; 4]), |address| address.ip())
    }

    /// How much of its time the command that has just made this call has used.
    pub fn waited(&self, ticket: Ticket, now: Instant) -> Duration {
        self.connections.get(key_of(ticket)).map_or(Duration::ZERO, |it| it.session.waited(now))
    }

    pub fn connection_count(&self) -> usize {
        self.connections.len()
    }

    /// Whether some connection has more to do without any further event.
    pub fn is_busy(&self) -> bool {
        !self.to_flush.is_empty() || self.may_have_calls()
    }

    /// When some replies or a large command will have waited for long enough, or a look is due.
    pub fn deadline(&self) -> Option<Instant> {
        let others = [self.large_requests.recheck_at, self.look_at].into_iter().flatten();
        self.timers.peek().map(|it| it.0.0).into_iter().chain(others).min()
    }

    /// Reads no more, and closes each connection once the commands that were read from it have been
    /// answered. Says whether all of them are closed.
    pub fn close_gracefully(&mut self) -> bool {
        if !std::mem::replace(&mut self.closing, true) {
            let keys: Vec<_> = self.connections.iter().map(|(key, _)| key).collect();
            for key in keys {
                self.connections[key].ended = true;
                self.schedule_flush(key);
            }
        }
        self.connections.is_empty()
    }

    fn flush_one(&mut self, key: usize, now: Instant) {
        let has_backlog = self.connections.get(key).is_some_and(|it| it.backlog.is_some());
        let (unit, spare) = (self.unit(), if has_backlog { self.spare_share() } else { 0 });
        let Some(connection) = self.connections.get_mut(key) else { return };
        match connection.wire.send_spooled(unit) {
            Ok(0) => {}
            Ok(_) => connection.written_at = Some(now),
            Err(_) => return self.close(key),
        }
        connection.withheld =
            connection.review_departure().max(connection.review_backlog(unit, spare));
        self.backlogs -= usize::from(has_backlog && connection.backlog.is_none());
        let write_at = connection.after_last_write(COALESCE_DELAY);
        let coalesces = connection.calls.len() >= BURST
            && now < write_at
            && (1..unit).contains(&connection.session.output().len());
        let Ok(may_write) = (if coalesces { Ok(false) } else { connection.write(now) }) else {
            return self.close(key);
        };
        if let Some(at) = if coalesces { Some(write_at) } else { connection.review_stall(now) }
            && connection.timer.is_none_or(|timer| at < timer)
        {
            connection.timer = Some(at);
            self.timers.push(Reverse((at, key)));
        }

        // The session may have stopped for want of room, and no event will say so.
        let has_more = connection.session.needs_poll();
        match connection.session.large_command() {
            None => self.large_requests.dequeue(key, &mut connection.arriving),
            Some(_) if connection.arriving.is_some() => {}
            Some(_) => connection.arriving = Some(self.large_requests.enqueue(key, now)),
        }
        connection.update_count(&mut self.pipelining);
        let session = &connection.session;
        let idle = !has_more && !session.is_waiting() && session.output().is_empty();
        let is_over = session.is_finished() || connection.ended && idle;
        if is_over && !connection.wire.has_spooled_output() && connection.finish() {
            return self.close(key);
        }
        let may_read = match connection.may_read() || connection.is_draining() {
            true => connection.wire.is_readable(),
            false => connection.may_spool(),
        };
        connection.update_buffered(&mut self.buffered);
        (connection.to_flush, connection.was_read) = (false, false);
        if has_more || may_read || may_write {
            self.add_to_rotation(key);
        }
    }

    /// Closes up to `count` connections that are idle. Those that have not logged in go first, and then
    /// those that have gone longest without a reply.
    pub fn close_idle(&mut self, count: usize, now: Instant) {
        let idle =
            self.connections.iter().filter(|(_, it)| !it.session.is_logged_in() || it.is_idle(now));
        let mut idle: Vec<_> =
            idle.map(|(key, it)| (it.session.is_logged_in(), it.written_at, key)).collect();
        idle.sort_unstable();
        idle.into_iter().take(count).for_each(|(.., key)| self.close(key));
    }

    fn add_to_rotation(&mut self, key: usize) {
        let connection = &mut self.connections[key];
        if !std::mem::replace(&mut connection.in_rotation, true) {
            self.rotation.push(key, connection.session.has_input_to_run());
        }
    }

    fn schedule_flush(&mut self, key: usize) {
        if !std::mem::replace(&mut self.connections[key].to_flush, true) {
            self.to_flush.push(key);
        }
    }

    fn close(&mut self, key: usize) {
        self.large_requests.dequeue(key, &mut self.connections[key].arriving);
        if self.connections[key].has_large_page {
            self.release_large_page();
        }
        let Connection { session, buffered, is_pipelining, backlog, .. } =
            self.connections.remove(key);
        self.backlogs -= usize::from(backlog.is_some());
        self.pipelining -= usize::from(is_pipelining);
        self.pending_unpins.extend(session.close());
        self.buffered -= buffered;
        self.load.connections[self.worker].fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests;
