//! One worker's client connections.
//!
//! A connection gets at most one read and one write in a turn, however much it has pipelined.
//! Connections are served in rotation, so no client delays another even when a turn has no time for all.
//! What has been read must be answered in time, so reads are small while much is waiting; see [`rotation`].
//! Large commands wait in their sockets until there is memory for them; see [`large_requests`].
//! The connections share a budget of [`memory`], which one page of history may exceed; see [`large_pages`].
//! One that has fallen [`idle`] holds none of it.
//!
//! No command runs while a client leaves its replies untaken. Many clients take none until they have sent
//! their whole pipeline, so the input of one that has stalled is moved to the disk, where it waits as if
//! it were in the socket. If the disk has no room, the rest of that pipeline is refused.
//!
//! A connection with many requests in flight is written only now and then, so that its replies share
//! packets. How its commands are ordered, batched and timed is up to its [`Session`].
//!
//! After a [standstill](tallyport_node::standstill), nobody knows how long the bytes in a socket have waited. They
//! are given to the session as stale, and so is all that follows until the [`backlog`] has ended.
//! A node that is cut off sends its cluster-mode clients away; see [`departure`].
//! A connection that the node ends is closed only once its replies are safe; see [`linger`].
//! A busy worker gives connections to one that has less to do; see [`balance`] and [`moves`].

mod backlog;
pub mod balance;
mod calls;
mod connection;
mod departure;
mod flush;
mod idle;
mod key_count;
mod large_pages;
mod large_requests;
mod linger;
mod memory;
pub mod moves;
mod notices;
mod rotation;
mod subscribers;
pub mod turn;

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    io,
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use slab::Slab;
use tallyport_model::{
    HashSet, Instant, Slot, SlotMap,
    request::{Answer, Request, Snapshot, Ticket},
};
use tallyport_node::standstill::{MAX_SLEEP, has_stood_still};
use tallyport_redis::{
    AuditEntry, CallId, Policy, ResendDetector, Response, Session, limits::BUFFER_BYTES,
};

use self::{
    backlog::{Backlog, LOOK_INTERVAL},
    balance::Period,
    calls::{Caller, Calls},
    connection::Connection,
    large_requests::LargeRequests,
    moves::Move,
    rotation::Rotation,
    subscribers::Owed,
};
use crate::{
    ClientLoad, Stream,
    spool::Progress,
    usage::UsageTable,
    wire::{Spools, Wire},
};

/// A connection goes to the back of the rotation after this many calls. While it has this many in
/// flight, more replies will soon be ready, and are worth waiting for.
const BURST: usize = 32;
/// Large requests that are arriving or unanswered may take this fraction of the clients' memory.
const LARGE_REQUESTS_DIVISOR: usize = 4;
/// The connections that are pipelining share this fraction of it for the commands that they have
/// compiled ahead. It is small because each keeps what it has compiled while its share shrinks.
const PIPELINES_DIVISOR: usize = 16;
/// So few connections stay in the processor's cache between their requests.
const CACHED_CONNECTIONS: usize = 32;
/// Until the turn ends, output is counted only each time that it passes a multiple of this.
const UNCOUNTED_BYTES: usize = 4 << 10;

/// A connection that the node has admitted.
pub struct NewConnection<S> {
    /// Its socket.
    pub socket: S,
    /// The client's end of it, if that is known.
    pub address: Option<SocketAddr>,
    /// What `CLIENT ID` answers.
    pub id: u64,
    /// Whether it came to the cluster-mode port.
    pub is_cluster_mode: bool,
    /// How long its first command may have been waiting.
    pub waited: Duration,
}

/// A worker's connections, and the round-robin order in which they are served.
pub struct Clients<S> {
    /// Which shard owns which slots. Until that is known, each slot may be a shard.
    slots: SlotMap,
    /// See [`Session::set_node_alone`].
    is_node_alone: bool,
    /// See [`Session::set_time`].
    time: Option<i64>,
    /// See [`Session::limit_steps`].
    room_for_steps: usize,
    /// How many requests this worker has room for.
    max_requests: usize,
    load: Arc<ClientLoad>,
    worker: u16,
    policy: Arc<Policy>,
    connections: Slab<Connection<S>>,
    /// Connections to flush at the end of this turn.
    to_flush: Vec<usize>,
    /// Connections that may have input to read or a call to make.
    rotation: Rotation,
    resends: ResendDetector,
    /// Whether packets are scarce, as the worker last found.
    is_congested: bool,
    /// When to flush the connections whose replies are being coalesced or held, or which are about to stall.
    timers: BinaryHeap<Reverse<(Instant, usize)>>,
    idle_looks: idle::IdleLooks,
    /// Releases of the snapshots of clients that have gone. There is at most one for each pin.
    pending_unpins: Vec<Request>,
    /// This turn's logins and denials, with their clients' addresses.
    audit_entries: Vec<(Option<SocketAddr>, AuditEntry)>,
    key_count: key_count::KeyCount,
    deliveries: VecDeque<Owed>,
    /// The unsubscriptions that wait for held messages, and until when.
    leavers: VecDeque<(Instant, Ticket)>,
    /// No connection has a later `suspect_until`.
    suspects_until: Instant,
    /// Until when a late transaction's message may be older than one that was missed.
    distrusts_late_until: Instant,
    delivered_in_turn: usize,
    large_requests: LargeRequests,
    /// The last call that is known to have joined an earlier copy of itself.
    joined: Option<Ticket>,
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
    period: Period,
    moving: Option<Move>,
    calls: Calls,
    /// How many connections have ever joined the table.
    seats: u64,
    usage: UsageTable,
    /// The commands that `load` does not include yet.
    commands: u64,
    evicted: u64,
    buffered: usize,
    /// The value of `buffered` that `load` includes.
    reported: usize,
    /// The node is stopping, and takes no further connections.
    closing: bool,
}

impl<S: Stream> Clients<S> {
    /// Makes the table of a worker that has room for `max_requests`.
    pub fn new(
        load: Arc<ClientLoad>,
        worker: u16,
        policy: Arc<Policy>,
        max_requests: usize,
    ) -> Clients<S> {
        let large_budget = load.max_buffered / LARGE_REQUESTS_DIVISOR / load.connections.len();
        Clients {
            large_requests: LargeRequests::new(large_budget),
            joined: None,
            large_page: None,
            key_count: Default::default(),
            deliveries: VecDeque::new(),
            leavers: VecDeque::new(),
            suspects_until: Instant(0),
            distrusts_late_until: Instant(0),
            delivered_in_turn: 0,
            pipeline_budget: load.max_buffered / PIPELINES_DIVISOR / load.connections.len(),
            pipelining: 0,
            slots: SlotMap::even(Slot::COUNT),
            is_node_alone: false,
            time: None,
            room_for_steps: usize::MAX,
            max_requests,
            resends: ResendDetector::new(load.refusal_marks.clone()),
            load,
            worker,
            policy,
            connections: Slab::new(),
            to_flush: Vec::new(),
            rotation: Rotation::default(),
            timers: BinaryHeap::new(),
            idle_looks: Default::default(),
            pending_unpins: Vec::new(),
            audit_entries: Vec::new(),
            awake_at: None,
            backlogs: 0,
            look_at: None,
            is_congested: false,
            period: Period::default(),
            moving: None,
            calls: Calls::new(worker),
            seats: 0,
            usage: UsageTable::default(),
            commands: 0,
            evicted: 0,
            buffered: 0,
            reported: 0,
            closing: false,
        }
    }

    /// The key that the next connection will have.
    pub fn next_key(&self) -> usize {
        self.connections.vacant_key()
    }

    /// Takes a connection, which already counts in the [`ClientLoad`].
    pub fn accept(&mut self, new: NewConnection<S>) {
        let NewConnection { mut socket, address, id, is_cluster_mode, waited } = new;
        socket.inflow();
        let key = self.next_key();
        let spools = Spools { spooler: self.load.spooler.clone(), worker: self.worker, key };
        let session = Session::new(id).under(self.policy.clone()).in_cluster_mode(is_cluster_mode);
        let session = session.connected(address, self.awake_at.unwrap_or_default());
        self.load.accepted.fetch_add(1, Relaxed);
        self.seat(Connection::new(Wire::new(socket, spools), session));
        if self.closing {
            self.close(key);
        } else if has_stood_still(waited, MAX_SLEEP) {
            self.begin_backlog(key, 0);
        }
    }

    fn seat(&mut self, mut connection: Connection<S>) {
        self.seats += 1;
        (connection.seat, connection.usage) = (self.seats, Default::default());
        self.connections.insert(connection);
    }

    /// The connection that is waiting for a call, unless it has gone.
    fn key_of(&self, ticket: Ticket) -> Option<usize> {
        let caller = self.calls.caller(ticket)?;
        (self.connections.get(caller.key)?.seat == caller.seat).then_some(caller.key)
    }

    /// Takes the time, which must be read afresh before any connection is served.
    pub fn note_time(&mut self, now: Instant) {
        self.load.work[usize::from(self.worker)].note_progress(now);
        let before = self.awake_at.replace(now);
        // mutant: pause_goes_unnoticed
        if before.is_some_and(|before| has_stood_still(now - before, MAX_SLEEP)) {
            for key in 0..self.connections.capacity() {
                self.note_standstill(key, before, now);
            }
        }
        if self.load.is_cut_off() {
            self.look_at.get_or_insert(now);
        }
        if self.look_at.take_if(|at| *at <= now).is_some() {
            self.look(now);
        }
    }

    /// `before` is the last time that the connection's worker took before the standstill.
    fn note_standstill(&mut self, key: usize, before: Option<Instant>, now: Instant) {
        let Some(connection) = self.connections.get_mut(key) else { return };
        connection.session.mark_input_stale(now);
        // A read since the time was last taken may have come after the standstill.
        let (awake_at, earlier) = connection.last_read;
        let received = connection.wire.socket.received();
        self.begin_backlog(key, if awake_at == before { earlier } else { received });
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
            let Connection { wire, session, backlog, departure, ended, linger, .. } = connection;
            if is_cut_off && session.is_cluster_mode() {
                departure.get_or_insert_default();
            } else if backlog.is_none() && departure.is_none() && linger.is_none() {
                continue;
            } else if !*ended {
                *departure = None;
            }
            backlog.iter_mut().for_each(|backlog| backlog.note_look(wire, session));
            departure.iter_mut().for_each(|departure| departure.note_look());
            linger.iter_mut().for_each(|linger| linger.note_look(wire.socket.undelivered()));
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
        self.usage.start_afresh(&self.load, &policy.users);
        let mut keeps_rights = vec![false; self.connections.capacity()];
        for (key, keeps_rights) in keeps_rights.iter_mut().enumerate() {
            let Some(connection) = self.connections.get_mut(key) else { continue };
            connection.usage = Default::default();
            *keeps_rights = connection.session.change_policy(policy.clone());
            self.schedule_flush(key);
        }
        self.policy = policy;
        let may_go_on = |ticket: &Ticket| self.key_of(*ticket).is_some_and(|key| keeps_rights[key]);
        Some(self.calls.tickets().filter(may_go_on).collect())
    }

    /// Lets a connection's socket take an event. `take` says whether the connection is broken.
    ///
    /// The end of the input does not show that a client has gone, since it may still be reading.
    /// One that has gone resets the connection at the first reply, and nothing more is run for it.
    pub fn note_event(&mut self, key: usize, take: impl FnOnce(&mut S) -> bool) {
        self.prefetch_connection(key);
        let Some(connection) = self.connections.get_mut(key) else { return };
        if take(&mut connection.wire.socket) {
            self.close(key);
        } else {
            self.add_to_rotation(key);
        }
    }

    /// Starts to bring what [`Clients::respond`] will touch into the processor's cache.
    #[inline]
    pub fn prefetch(&self, ticket: Ticket) {
        if self.connections.len() > CACHED_CONNECTIONS
            && let Some(caller) = self.calls.caller(ticket)
        {
            self.prefetch_connection(caller.key);
        }
    }

    #[inline]
    fn prefetch_connection(&self, key: usize) {
        let connection = self.connections.get(key);
        if let Some(connection) = connection.filter(|_| self.connections.len() > CACHED_CONNECTIONS)
        {
            tallyport_model::prefetch(connection);
        }
    }

    /// Takes the answer to a spool's job. If the disk has lost bytes, their connection is closed.
    pub fn note_spooled(&mut self, progress: Progress) -> io::Result<()> {
        let key = progress.spool.key;
        let Some(connection) = self.connections.get_mut(key) else { return Ok(()) };
        connection.wire.note_progress(progress).inspect_err(|_| self.close(key))?;
        self.add_to_rotation(key);
        Ok(())
    }

    /// Whether any connection is left to try for a call.
    fn may_have_calls(&self) -> bool {
        !self.rotation.is_empty() || !self.pending_unpins.is_empty()
    }

    fn report_buffered(&mut self) {
        if self.buffered != self.reported {
            self.load.buffered.fetch_add(self.buffered.wrapping_sub(self.reported), Relaxed);
            self.reported = self.buffered;
        }
    }

    /// Takes an [`Effect::Contended`](tallyport_node::Effect::Contended).
    pub fn note_contention(&mut self, ticket: Ticket) {
        if let Some(key) = self.key_of(ticket) {
            self.connections[key].session.note_contention();
        }
    }

    /// Takes an [`Effect::Joined`](tallyport_node::Effect::Joined).
    pub fn note_joined(&mut self, ticket: Ticket) {
        self.joined = Some(ticket);
    }

    /// Gives a response to its session. If the client has gone, releases any snapshot pinned for it.
    #[inline]
    pub fn respond(&mut self, ticket: Ticket, response: Response) {
        match self.end_call(ticket, matches!(response, Response::Answer(_))) {
            Some((key, id, _)) => self.give_response(ticket, (key, id), response),
            None => self.drop_response(ticket, response),
        }
    }

    /// The same for the answer to a read, whose outputs are borrowed.
    #[inline]
    pub fn respond_to_read(&mut self, ticket: Ticket, snapshot: Snapshot) {
        let response = || Response::Answer(snapshot.to_answer());
        match self.end_call(ticket, true) {
            Some((key, id, false)) if memory::is_small_read(snapshot.outputs) => {
                self.give(key, false, |session| session.respond_to_read(id, snapshot))
            }
            Some((key, id, _)) => self.give_response(ticket, (key, id), response()),
            None => self.drop_response(ticket, response()),
        }
    }

    /// Returns the connection that is waiting for a call, its name for it, and whether it is working out steps.
    #[inline(always)]
    fn end_call(&mut self, ticket: Ticket, is_timed: bool) -> Option<(usize, CallId, bool)> {
        self.large_requests.release(ticket);
        let Caller { key, seat, id, read_at } = self.calls.end(ticket)?;
        // mutant: response_for_successor
        let connection = self.connections.get_mut(key).filter(|it| it.seat == seat)?;
        connection.calls -= 1;
        if let Some(now) = self.awake_at.filter(|_| is_timed) {
            let latency = &mut self.usage.of(&connection.session, &mut connection.usage).latency;
            latency.record_micros(now.0.saturating_sub(read_at.0) / 1000);
        }
        Some((key, id, connection.session.is_working_out_steps()))
    }

    #[inline(never)]
    fn give_response(
        &mut self,
        ticket: Ticket,
        (key, id): (usize, CallId),
        mut response: Response,
    ) {
        let is_working = self.connections[key].session.is_working_out_steps();
        if is_working || !memory::is_small(&response) {
            self.make_room(ticket, key, &mut response);
        }
        self.give(key, is_working, |session| session.respond(id, response));
    }

    /// Lets `respond` give a session its response, and sees to what follows from that.
    #[inline(always)]
    fn give(&mut self, key: usize, is_working: bool, respond: impl FnOnce(&mut Session)) {
        let connection = &mut self.connections[key];
        let before = connection.session.output().len();
        respond(&mut connection.session);
        let is_counted = is_working
            || connection.session.output().len() / UNCOUNTED_BYTES > before / UNCOUNTED_BYTES;
        let needs_visit = connection.session.needs_poll() && !connection.in_rotation;
        if !std::mem::replace(&mut connection.to_flush, true) {
            self.to_flush.push(key);
        }
        if needs_visit {
            self.add_to_rotation(key);
        }
        if is_counted {
            self.count_output(key);
        }
    }

    #[cold]
    fn drop_response(&mut self, ticket: Ticket, response: Response) {
        self.key_count.note_response(ticket, &response);
        if let Response::Answer(Answer::Pinned(pin)) = response {
            self.pending_unpins.push(Request::Unpin(pin));
        }
    }

    /// Makes a response a refusal, if its connection has no room for it.
    #[inline(never)]
    fn make_room(&mut self, ticket: Ticket, key: usize, response: &mut Response) {
        if !self.admits_answer(ticket, response) || !self.admits_page(key, response) {
            *response = Response::Answer(Answer::Overloaded);
        }
        // One answer can let a block work out megabytes of steps, or end and free them.
        if self.connections[key].session.is_working_out_steps() {
            let room = self.room_for_blocks();
            self.connections[key].session.limit_block_growth(room);
        }
    }

    #[inline(never)]
    fn count_output(&mut self, key: usize) {
        self.connections[key].update_buffered(&mut self.buffered);
        self.report_buffered();
        // One turn can answer thousands of requests, each with far more than was expected.
        if self.load.is_far_over_budget() {
            self.keep_within_budget();
        }
    }

    /// The session of an open connection.
    pub fn session(&self, key: usize) -> Option<&Session> {
        self.connections.get(key).map(|connection| &connection.session)
    }

    /// Whether a connection's input may still be what its client sent while the node stood still.
    pub fn has_backlog(&self, key: usize) -> bool {
        self.connections.get(key).is_some_and(|it| it.backlog.is_some())
    }

    /// How many connections have ever been closed for want of memory.
    pub fn evicted(&self) -> u64 {
        self.evicted
    }

    /// How many connections are open.
    pub fn connection_count(&self) -> usize {
        self.connections.len()
    }

    /// Whether some connection has more to do without any further event.
    pub fn is_busy(&self) -> bool {
        !self.to_flush.is_empty()
            || self.may_have_calls()
            || self.has_notices()
            || !self.deliveries.is_empty()
    }

    /// When some replies or a large command will have waited for long enough, or a look is due,
    /// or a move must be given up.
    pub fn deadline(&self) -> Option<Instant> {
        let moving = self.moving.map(|it| it.deadline);
        let others =
            [self.large_requests.recheck_at, self.look_at, self.key_count.deadline(), moving]
                .into_iter()
                .flatten();
        let leaver = self.leavers.front().map(|it| it.0);
        self.timers.peek().map(|it| it.0.0).into_iter().chain(others).chain(leaver).min()
    }

    /// Reads no more, and closes each connection once the commands that were read from it have been
    /// answered. Says whether all of them are closed.
    pub fn close_gracefully(&mut self) -> bool {
        if !std::mem::replace(&mut self.closing, true) {
            let keys: Vec<_> = self.connections.iter().map(|(key, _)| key).collect();
            for key in keys {
                self.connections[key].end();
                self.schedule_flush(key);
            }
        }
        self.connections.is_empty()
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

    /// Takes the logins and denials. It must be called after each [`Clients::flush`].
    pub fn take_audit_entries(&mut self) -> Vec<(Option<SocketAddr>, AuditEntry)> {
        std::mem::take(&mut self.audit_entries)
    }

    fn collect_audit_entries(&mut self, key: usize) {
        let session = &mut self.connections[key].session;
        for entry in session.take_audit_entries() {
            self.audit_entries.push((session.address(), entry));
        }
    }

    fn close(&mut self, key: usize) {
        self.connections[key].session.abandon_login();
        let unpin = self.remove(key).session.close();
        self.pending_unpins.extend(unpin);
    }

    /// Takes a connection out of the table and out of its accounts.
    fn remove(&mut self, key: usize) -> Connection<S> {
        self.collect_audit_entries(key);
        self.large_requests.dequeue(key, &mut self.connections[key].arriving);
        self.connections[key].stop_waiting(&self.load);
        self.drop_subscriptions(key);
        if self.connections[key].has_large_page {
            self.release_large_page();
        }
        let connection = self.connections.remove(key);
        self.moving.take_if(|_| connection.is_leaving);
        self.backlogs -= usize::from(connection.backlog.is_some());
        self.pipelining -= usize::from(connection.is_pipelining);
        self.buffered -= connection.buffered;
        self.load.connections[usize::from(self.worker)].fetch_sub(1, Relaxed);
        connection
    }
}

#[cfg(test)]
mod tests;
