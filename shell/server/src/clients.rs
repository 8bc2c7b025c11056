//! One worker's client connections.
//!
//! A connection gets at most one read and one write in a turn, however much it has pipelined,
//! and is not read at all while its replies go untaken. Connections are served in
//! rotation, so no client delays another even when a turn has no time for all of them.
//! What has been read must be answered in time, so reads are small while much is waiting; see [`rotation`].
//! Large commands wait in their sockets until there is memory for them; see [`large_requests`].
//! When a node's connections together hold nearly all of their memory, a block that would grow is
//! refused. When they hold too much, those that hold most are closed. One page of history may
//! exceed that; see [`large_pages`].
//!
//! A connection with many requests in flight is written only now and then, so that its replies share
//! packets. How its commands are ordered, batched and timed is up to its [`Session`].
//!
//! After a [standstill](STANDSTILL), nobody knows how long the bytes in a socket have waited. They
//! are given to the session as stale, and so is all that follows until the [`backlog`] has ended.

mod backlog;
pub mod console_requests;
mod large_pages;
mod large_requests;
mod rotation;
mod timing;

use std::{
    io::ErrorKind,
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
use self::large_requests::{Arriving, LargeRequests};
use self::rotation::{Rotation, Visit};
use self::timing::RequestTimes;
use crate::{mail::NewClient, net::socket::Socket, observe::slowlog::SlowLog};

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
/// Blocks leave this fraction of it free, so that they are refused before any connection is closed.
const HEADROOM_DIVISOR: usize = 8;
/// When memory is short, the connections that have not logged in may keep this fraction of it.
const UNAUTHENTICATED_DIVISOR: usize = 16;
/// Until a turn ends, connections may hold this many times their memory, since much is about to be sent.
const TURN_FACTOR: usize = 2;
/// Output of no more than this is not counted until then.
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
}

impl ClientLoad {
    pub fn new(workers: u16, max_buffered: usize) -> ClientLoad {
        let connections = (0..workers).map(|_| AtomicUsize::new(0)).collect();
        let (buffered, has_large_page) = Default::default();
        ClientLoad { connections, buffered, max_buffered, has_large_page }
    }

    pub fn total_connections(&self) -> usize {
        self.connections.iter().map(|count| count.load(Relaxed)).sum()
    }
}

/// One client: its socket, its session, and its places in the lists of [`Clients`].
struct Connection {
    socket: Socket,
    session: Session,
    address: Option<SocketAddr>,
    /// The calls in flight.
    calls: HashMap<Ticket, CallId>,
    /// When their replies may next be written, and whether some are waiting for that.
    write_at: Instant,
    coalescing: bool,
    /// Whether it is in `Clients::to_flush`, and in `Clients::rotation`.
    to_flush: bool,
    in_rotation: bool,
    /// Whether it has been read in this turn.
    was_read: bool,
    /// The value of `Clients::awake_at` at its last read, and what its socket had received before that.
    last_read: (Option<Instant>, u64),
    /// Set while its input may have waited during a standstill.
    backlog: Option<Backlog>,
    /// How much of its output is being kept from the client because of that.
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

    /// Ends the backlog if there is evidence for that. Otherwise says how much of the output to withhold.
    fn review_backlog(&mut self, spare: usize) -> usize {
        let Connection { socket, session, backlog, .. } = self;
        backlog.take_if(|backlog| {
            !socket.is_readable()
                && backlog.has_ended(socket.received(), session, || socket.inflow())
        });
        let backlog = backlog.as_ref().filter(|_| !self.ended && !self.is_backed_up);
        let limit = backlog.map_or(BUFFER_BYTES, |it| it.output_limit(session, spare));
        session.limit_output(limit);
        backlog.map_or(0, |it| it.withheld_bytes(session, limit))
    }

    /// Keeps a sum of the connections' memory true for this one. A user's connection does not count
    /// for merely being open, since it would then be closed for what it cannot give back.
    fn update_buffered(&mut self, sum: &mut usize) {
        let own = match self.session.is_logged_in() {
            true => 0,
            false => size_of::<Connection>() + self.socket.tls_state_bytes(),
        };
        let spared = if self.has_large_page { self.session.stream_bytes() } else { 0 };
        let bytes = own + self.session.buffered_bytes() + self.socket.buffered_bytes() - spared;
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
    /// Connections whose replies are being coalesced, and until when.
    coalescing: Vec<(Instant, usize)>,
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
    /// When next to look at the connections that have backlogs or are redirected, if there may be any.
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
            coalescing: Vec::new(),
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
        let key = self.connections.insert(Connection {
            address: socket.peer_address(),
            socket,
            session: Session::new(id).under(self.policy.clone()).in_cluster_mode(is_cluster_mode),
            calls: HashMap::default(),
            write_at: Instant(0),
            coalescing: false,
            to_flush: false,
            in_rotation: false,
            was_read: false,
            last_read: (None, 0),
            backlog: None,
            withheld: 0,
            is_backed_up: false,
            ended: false,
            buffered: 0,
            has_large_page: false,
            arriving: None,
            is_pipelining: false,
        });
        let socket = &mut self.connections[key].socket;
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
                let received = connection.socket.received();
                self.begin_backlog(key, if awake_at == before { earlier } else { received });
            }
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
        connection.socket.presume_readable();
        self.look_at.get_or_insert(Instant(0));
        self.add_to_rotation(key);
    }

    fn look(&mut self, now: Instant) {
        for key in 0..self.connections.capacity() {
            let Some(connection) = self.connections.get_mut(key) else { continue };
            let Connection { socket, session, backlog, .. } = connection;
            if let Some(backlog) = backlog {
                backlog.note_look(socket.received(), socket.has_input());
            } else if !session.is_redirected() {
                continue;
            }
            if session.is_redirected() {
                self.add_to_rotation(key);
            }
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
        connection.socket.handle_event(event);
        // The end of the input does not show that a client has gone, since it may still be reading.
        // One that has gone resets the connection at the first reply, and nothing more is run for it.
        if event.is_error() || event.is_write_closed() {
            self.close(key);
        } else {
            self.add_to_rotation(key);
        }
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

    fn room_for_blocks(&self) -> usize {
        let ClientLoad { max_buffered, buffered, .. } = &*self.load;
        (max_buffered - max_buffered / HEADROOM_DIVISOR).saturating_sub(buffered.load(Relaxed))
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
        let connection = &mut self.connections[key];
        let most = match self.rotation.reduced_read() {
            Some(_) if connection.session.has_input_to_run() => return Some(()),
            Some(bytes) if connection.arriving.is_none() => bytes,
            _ => BUFFER_BYTES,
        };
        if connection.may_read() && !std::mem::replace(&mut connection.was_read, true) {
            connection.last_read = (self.awake_at, connection.socket.received());
            match connection.socket.read(&mut scratch[..most]) {
                Ok(bytes) => connection.session.receive(bytes, now),
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => connection.ended = true,
                Err(_) => {
                    self.close(key);
                    return None;
                }
            }
            if connection.backlog.is_some() {
                connection.session.mark_input_stale(now);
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
        let response = self.admit_page(key, response);
        // One answer can let a block work out megabytes of steps, or end and free them.
        let room =
            self.connections[key].session.is_working_out_steps().then(|| self.room_for_blocks());
        let connection = &mut self.connections[key];
        room.into_iter().for_each(|room| connection.session.limit_block_growth(room));
        connection.session.respond(id, response);
        if connection.session.is_redirected() {
            self.look_at.get_or_insert(Instant(0));
        }
        let is_counted = room.is_some() || connection.session.output().len() > UNCOUNTED_BYTES;
        if is_counted {
            connection.update_buffered(&mut self.buffered);
            self.report_buffered();
        }
        self.add_to_rotation(key);
        self.schedule_flush(key);
        // One turn can answer thousands of requests, each with far more than was expected.
        if is_counted && self.load.buffered.load(Relaxed) / TURN_FACTOR > self.load.max_buffered {
            self.keep_within_budget();
        }
    }

    /// Ends the turn: writes once to each connection that has something.
    pub fn flush(&mut self, now: Instant) {
        while let Some(place) = self.coalescing.iter().position(|&(until, _)| until <= now) {
            let (_, key) = self.coalescing.swap_remove(place);
            if let Some(connection) = self.connections.get_mut(key) {
                connection.coalescing = false;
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
        self.coalescing.iter().map(|&(until, _)| until).chain(others).min()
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
        let spare = if has_backlog { self.spare_share() } else { 0 };
        let Some(connection) = self.connections.get_mut(key) else { return };
        let withheld = connection.review_backlog(spare);
        connection.withheld = withheld;
        self.backlogs -= usize::from(has_backlog && connection.backlog.is_none());
        let Connection { socket, session, .. } = connection;
        let coalesces = connection.calls.len() >= BURST
            && now < connection.write_at
            && (1..BUFFER_BYTES).contains(&session.output().len());
        // If the socket takes all of a stream that is ready, no event will ask for the rest.
        let mut may_write = false;
        if !coalesces {
            let offered = &session.output()[..session.output().len().saturating_sub(withheld)];
            let Ok(written) = socket.write(offered) else { return self.close(key) };
            connection.is_backed_up = written < offered.len();
            session.written(written);
            may_write = !connection.is_backed_up && session.output().len() > withheld;
            if written > 0 {
                connection.write_at = now + COALESCE_DELAY;
            }
        } else if !std::mem::replace(&mut connection.coalescing, true) {
            self.coalescing.push((connection.write_at, key));
        }

        // The session may have stopped for want of room, and no event will say so.
        let has_more = session.needs_poll();
        match session.large_command() {
            None => self.large_requests.dequeue(key, &mut connection.arriving),
            Some(_) if connection.arriving.is_some() => {}
            Some(_) => connection.arriving = Some(self.large_requests.enqueue(key, now)),
        }
        let may_read = socket.is_readable() && connection.may_read();
        connection.update_count(&mut self.pipelining);
        let session = &connection.session;
        let idle = !has_more && !session.is_waiting() && session.output().is_empty();
        if session.is_finished() || connection.ended && idle {
            return self.close(key);
        }
        connection.update_buffered(&mut self.buffered);
        (connection.to_flush, connection.was_read) = (false, false);
        if has_more || may_read || may_write {
            self.add_to_rotation(key);
        }
    }

    /// While the node is over its budget, closes connections that hold more than an even share.
    fn keep_within_budget(&mut self) {
        loop {
            self.report_buffered();
            if self.load.buffered.load(Relaxed) <= self.load.max_buffered {
                return;
            }
            let Some((bytes, key)) = self.next_to_evict() else { return };
            self.evicted += 1;
            if self.evicted.is_power_of_two() {
                let so_far = self.evicted;
                tracing::warn!(bytes, so_far, "closed a client: buffers are full; raise --memory");
            }
            self.close(key);
        }
    }

    /// Closes up to `count` connections that are owed no reply. Those that have not logged in go
    /// first, and then those that have gone longest without a reply.
    pub fn close_idle(&mut self, count: usize) {
        let idle = self.connections.iter().filter(|(_, connection)| {
            let session = &connection.session;
            !session.is_logged_in() || !session.is_waiting() && session.output().is_empty()
        });
        let mut idle: Vec<_> =
            idle.map(|(key, it)| (it.session.is_logged_in(), it.write_at, key)).collect();
        idle.sort_unstable();
        idle.into_iter().take(count).for_each(|(.., key)| self.close(key));
    }

    /// The connection to close for want of memory, and how much it holds. Those that have not logged
    /// in go first if they hold much together, or enough of them could have any user closed.
    fn next_to_evict(&self) -> Option<(usize, usize)> {
        let holdings = |is_logged_in| {
            let all = self.connections.iter();
            let chosen = all
                .filter(move |(_, connection)| connection.session.is_logged_in() == is_logged_in);
            // What is withheld is no fault of a user's, and its buffer may be twice as large.
            let excused = move |it: &Connection| if is_logged_in { 2 * it.withheld } else { 0 };
            chosen.map(move |(key, it)| (it.buffered.saturating_sub(excused(it)), key))
        };
        let allowed =
            self.load.max_buffered / UNAUTHENTICATED_DIVISOR / self.load.connections.len();
        if holdings(false).map(|(bytes, _)| bytes).sum::<usize>() > allowed {
            return holdings(false).max();
        }
        let share = self.load.max_buffered / self.load.total_connections().max(1);
        holdings(true).max().filter(|&(bytes, _)| bytes > share)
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
