//! The first half of a worker's turn for its clients: reading them, and starting their calls.

use std::{cell::RefCell, io::ErrorKind, net::SocketAddr, time::Duration};

use tallyport_model::{
    Instant,
    request::{Request, Ticket},
};
use tallyport_node::{Input, IntakeBudget, Worker};
use tallyport_redis::{Call, CallId, LoadShedder, Response, Session, limits::BUFFER_BYTES};

use super::{BURST, Clients, calls::Caller, connection::Connection, rotation::Visit};
use crate::{Stream, tickets::NOBODY};

/// The clock is read, and the turn's budget for new requests checked, after this many.
const CALLS_PER_CHECK: usize = 32;

/// What starts the calls that clients make.
pub trait Host {
    /// Reads the clock afresh.
    fn now(&self) -> Instant;

    /// Starts a call in the turn that began at `now`.
    fn start(&mut self, call: Call, origin: Origin, worker: &Worker, now: Instant) -> Route;

    /// Whether the cluster has no other member.
    fn is_node_alone(&self, worker: &Worker) -> bool {
        worker.is_node_alone()
    }

    /// The latest that the wall time can be, if enough clocks agree.
    fn latest_time(&self, worker: &Worker, now: Instant) -> Option<i64> {
        worker.agreed_wall(now).if_agreed().map(|[_, latest]| latest)
    }
}

/// What has become of a call.
pub enum Route {
    /// It is to be given to this worker.
    Worker(Input),
    /// It has gone elsewhere, and will get a [`Clients::respond`].
    Elsewhere,
    /// It needed no waiting.
    Answered(Response),
}

/// Where a call has come from.
pub struct Origin<'a> {
    /// What its response must come with.
    pub ticket: Ticket,
    /// The edition of the users against which its rights were checked.
    pub users_edition: u64,
    /// There is none if the client has gone, or if the table makes the call for itself.
    client: Option<(&'a Session, usize, CallId)>,
}

impl Origin<'_> {
    /// The session that has just made the call.
    #[inline]
    pub fn session(&self) -> Option<&Session> {
        self.client.map(|(session, ..)| session)
    }

    /// The client's address, if that is known.
    pub fn address(&self) -> Option<SocketAddr> {
        self.session()?.address()
    }

    /// How much of its time the command has used.
    pub fn waited(&self, now: Instant) -> Duration {
        self.session().map_or(Duration::ZERO, |session| session.waited(now))
    }

    /// The connection's key, and the offsets in its input at which the call's commands end.
    pub fn commands(&self) -> Option<(usize, Vec<u64>)> {
        self.client.map(|(session, key, id)| (key, session.commands_of(id)))
    }
}

impl<S: Stream> Clients<S> {
    /// Reads clients and starts their calls, while the turn's budget lasts. Says whether the worker
    /// was given anything. `scratch` must hold a whole buffer.
    pub fn take_calls(
        &mut self,
        (worker, intake): (&mut Worker, &mut IntakeBudget),
        host: &mut impl Host,
        scratch: &mut [u8],
        now: Instant,
    ) -> bool {
        self.take_notices(now);
        self.deliver_messages();
        self.close_late_leavers(now);
        if let Some(slots) = worker.slots().filter(|it| !it.is_clone_of(&self.slots)) {
            self.slots = slots.clone();
        }
        self.is_node_alone = host.is_node_alone(worker);
        self.is_congested = worker.is_congested();
        let mut given = false;
        if let Some(info) = self.key_count.release(now) {
            self.route(info, Call::InfoFields, worker, host, now);
        }
        while self.may_have_calls() && !intake.is_spent() {
            let began = host.now();
            self.note_time(began);
            worker.catch_up_clock(began);
            self.time = host.latest_time(worker, began);
            let mut left = CALLS_PER_CHECK;
            while left > 0 && self.may_have_calls() {
                left -= 1;
                self.room_for_steps = worker.room_for_steps();
                let is_shedding = worker.is_refusing_many(now);
                let lent = RefCell::new(&mut *worker);
                let mut refuses = |keys: &[&[u8]], is_read, is_resent| match is_resent {
                    true => lent.borrow_mut().refuses_resent(keys, is_read, now),
                    false => lent.borrow_mut().refuses(keys, is_read, !intake.is_behind(), now),
                };
                let time = || host.latest_time(&lent.borrow(), host.now());
                let shedder = is_shedding.then_some(&mut refuses as &mut LoadShedder);
                let Some((ticket, call)) = self.next_call(scratch, shedder, time, now) else {
                    continue;
                };
                let is_request = matches!(call, Call::Request(_));
                given |= match is_request {
                    true => self.route(ticket, call, worker, host, now),
                    false => self.route_other(ticket, call, worker, host, now),
                };
                // While many requests are being shed, each must be judged before it is compiled.
                if is_request && !is_shedding {
                    let mut start = |origin: Origin, request| {
                        match host.start(Call::Request(request), origin, worker, now) {
                            Route::Worker(input) => worker.handle(now, input),
                            Route::Elsewhere => {}
                            Route::Answered(response) => return Some(response),
                        }
                        given = true;
                        None
                    };
                    left -= self.take_run(ticket, left, &mut start, now);
                }
            }
            let ended = host.now();
            worker.catch_up_clock(ended);
            intake.spend(ended - began);
        }
        given
    }

    /// Starts up to `most` requests that follow this one in a [run](Session::begin_run), and says how
    /// many. `start` gives the response of one that needed no waiting.
    #[inline]
    pub(super) fn take_run(
        &mut self,
        first: Ticket,
        most: usize,
        start: &mut impl FnMut(Origin, Request) -> Option<Response>,
        now: Instant,
    ) -> usize {
        let Some(Caller { key, seat, id, read_at }) = self.calls.caller(first) else { return 0 };
        let users_edition = self.users_edition();
        let Some(Connection { session, calls, in_rotation, has_published, .. }) = self
            .connections
            .get_mut(key)
            .filter(|it| it.seat == seat && it.session.has_input_to_run())
        else {
            return 0;
        };
        let run = session.begin_run(id, now);
        let Some((run, (visit, left))) =
            run.and_then(|it| Some((it, self.rotation.prolong_visit(key)?)))
        else {
            return 0;
        };
        let (mut count, mut answered) = (0, None);
        while count < most.min(left)
            && answered.is_none()
            && let Some((id, request)) = session.continue_run(run)
        {
            let ticket = self.calls.begin(Some(Caller { key, seat, id, read_at }));
            count += 1;
            *has_published |= Worker::may_publish(&request);
            let origin = Origin { ticket, users_edition, client: Some((session, key, id)) };
            answered = start(origin, request).map(|response| (ticket, response));
        }
        (*in_rotation, *calls) = (false, *calls + count);
        if session.needs_poll() {
            self.go_on(visit, count);
        }
        answered
            .into_iter()
            .for_each(|(ticket, response)| self.respond_at_once(ticket, response, now));
        count
    }

    /// As [`Clients::route`], for a call that is no request, and in which the table may have a part.
    #[inline(never)]
    fn route_other(
        &mut self,
        ticket: Ticket,
        call: Call,
        worker: &mut Worker,
        host: &mut impl Host,
        now: Instant,
    ) -> bool {
        match call {
            Call::Clients(call) => self.begin_survey(ticket, call),
            Call::Subscriptions { topics, is_adding } => {
                self.change_subscriptions(ticket, &topics, is_adding, now);
            }
            Call::InfoFields
                if self.wants_key_count(ticket)
                    && worker.slots().is_some()
                    && let Some((read, request)) =
                        self.key_count.begin(ticket, &mut self.calls, &self.slots, now) =>
            {
                return self.route(read, Call::Request(request), worker, host, now);
            }
            call => return self.route(ticket, call, worker, host, now),
        }
        false
    }

    /// Starts a call. Says whether the worker was given anything.
    #[inline(never)]
    fn route(
        &mut self,
        ticket: Ticket,
        call: Call,
        worker: &mut Worker,
        host: &mut impl Host,
        now: Instant,
    ) -> bool {
        match host.start(call, self.origin(ticket), worker, now) {
            Route::Worker(input) => {
                worker.handle(now, input);
                return true;
            }
            Route::Elsewhere => {}
            Route::Answered(response) => self.respond_at_once(ticket, response, now),
        }
        false
    }

    #[inline(never)]
    fn respond_at_once(&mut self, ticket: Ticket, mut response: Response, now: Instant) {
        if let Response::InfoFields(fields) = &mut response {
            fields.extend(self.wants_key_count(ticket).then(|| self.key_count.field(now)));
        }
        self.respond(ticket, response);
    }

    fn wants_key_count(&self, ticket: Ticket) -> bool {
        self.key_of(ticket).is_some_and(|key| self.connections[key].session.wants_key_count())
    }

    #[inline]
    fn origin(&self, ticket: Ticket) -> Origin<'_> {
        let client = self.calls.caller(ticket).and_then(|Caller { key, seat, id, .. }| {
            let connection = self.connections.get(key).filter(|it| it.seat == seat)?;
            Some((&connection.session, key, id))
        });
        Origin { ticket, users_edition: self.users_edition(), client }
    }

    /// Gives the next connection its turn, and returns its call if it makes one. The call must be
    /// given one [`Clients::respond`]. `time` reads the [latest time](Host::latest_time) afresh.
    #[inline(never)]
    pub(super) fn next_call(
        &mut self,
        scratch: &mut [u8],
        shedder: Option<&mut LoadShedder>,
        time: impl FnOnce() -> Option<i64>,
        now: Instant,
    ) -> Option<(Ticket, Call)> {
        if let Some(request) = self.pending_unpins.pop() {
            return Some((NOBODY, Call::Request(request)));
        }
        let visit = self.rotation.next_visit()?;
        let key = visit.key;
        self.connections.get_mut(key)?.in_rotation = false;
        self.schedule_flush(key);
        let was_read = self.connections[key].was_read;
        self.read(key, scratch, now)?;
        // A lifetime must not count from before its command was sent, however long earlier visits took.
        // mutant: time_follows_input
        if !was_read && self.connections[key].was_read {
            self.time = time();
        }
        let room = self.room_for_blocks();
        let connection = &mut self.connections[key];
        connection.session.set_slots(&self.slots);
        connection.session.set_node_alone(self.is_node_alone);
        connection.session.set_time(self.time);
        connection.session.limit_async(self.max_requests);
        connection.session.limit_block_growth(room);
        connection.session.limit_steps(self.room_for_steps);
        connection.session.limit_pipeline(self.pipeline_budget / (self.pipelining + 1));
        if let Some(refuses) = shedder {
            let shed = connection.session.shed_async(BURST, refuses, &mut self.resends, now);
            self.usage.of(&connection.session, &mut connection.usage).commands += shed as u64;
            // One read in each long turn would leave a backlog in the socket, whose clients give up meanwhile.
            // mutant: refused_input_is_replaced
            let is_drained = shed > 0 && !connection.session.has_input_to_run();
            connection.was_read &= !is_drained;
            if shed == BURST || is_drained {
                self.go_on(visit, shed);
                return None;
            }
        }
        let polled = connection.session.poll(now);
        connection.update_count(&mut self.pipelining);
        // Steps can take forty times the bytes that were read, so they count before the turn ends.
        if connection.session.has_open_block() {
            connection.update_buffered(&mut self.buffered);
            self.report_buffered();
        }
        let (id, call) = polled?;
        let connection = &mut self.connections[key];
        // A command that blocks waits by its client's wish, which is no latency of the node's.
        let is_blocked = connection.session.blocked_command().is_some();
        let read_at = if is_blocked { now } else { connection.session.read_at() };
        let ticket = self.calls.begin(Some(Caller { key, seat: connection.seat, id, read_at }));
        connection.calls += 1;
        connection.has_published |= matches!(&call, Call::Request(it) if Worker::may_publish(it));
        if matches!(call, Call::Request(_) | Call::EditUsers(..) | Call::Admin { .. }) {
            self.charge_if_large(key, ticket);
        }
        if self.connections[key].session.needs_poll() {
            self.go_on(visit, 1);
        }
        Some((ticket, call))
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
    pub(super) fn read(&mut self, key: usize, scratch: &mut [u8], now: Instant) -> Option<()> {
        let unit = self.unit();
        let connection = &mut self.connections[key];
        if let Some(linger) = &connection.linger {
            let may_run = !linger.has_output_ended();
            connection.session.leave_held_write();
            if !std::mem::replace(&mut connection.was_read, true) {
                connection.discard_input(&mut scratch[..BUFFER_BYTES]);
            }
            return may_run.then_some(());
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
        if wire.is_readable() {
            connection.read_at = now;
        }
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
}
