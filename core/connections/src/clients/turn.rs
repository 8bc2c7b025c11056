//! The two halves of a worker's turn that serve its clients: reading and starting calls, and writing.

use std::{
    cmp::Reverse, io::ErrorKind, net::SocketAddr, sync::atomic::Ordering::Relaxed, time::Duration,
};

use tallyport_model::{
    HashMap, Instant,
    request::{Request, Ticket},
};
use tallyport_node::{Input, IntakeBudget, Worker};
use tallyport_redis::{Call, CallId, LoadShedder, Response, Session, limits::BUFFER_BYTES};

use super::{BURST, Clients, backlog::LOOK_INTERVAL, connection::Connection, rotation::Visit};
use crate::{
    Stream,
    tickets::{self, NOBODY},
};

/// The clock is read, and the turn's budget for new requests checked, after this many.
const CALLS_PER_CHECK: usize = 32;
/// The replies of a connection with a whole burst in flight are coalesced for this long after a write, or until they fill a buffer.
pub(super) const COALESCE_DELAY: Duration = Duration::from_micros(500);
/// While the network is congested, those of a connection with any call in flight are, for this long.
const CONGESTED_DELAY: Duration = Duration::from_millis(25);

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
    /// The client's address, if that is known.
    pub address: Option<SocketAddr>,
    /// There is none if the call only releases the snapshot of a client that has gone.
    client: Option<(&'a Session, &'a HashMap<Ticket, CallId>)>,
}

impl Origin<'_> {
    /// The session that has just made the call.
    pub fn session(&self) -> Option<&Session> {
        self.client.map(|(session, _)| session)
    }

    /// How much of its time the command has used.
    pub fn waited(&self, now: Instant) -> Duration {
        self.session().map_or(Duration::ZERO, |session| session.waited(now))
    }

    /// The connection's key, and the offsets in its input at which the call's commands end.
    pub fn commands(&self) -> Option<(usize, Vec<u64>)> {
        let (session, calls) = self.client?;
        Some((tickets::key_of(self.ticket), session.commands_of(calls[&self.ticket])))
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
            let expects_resends = self.resends.expects_resends(now);
            let mut left = CALLS_PER_CHECK;
            while left > 0 && self.may_have_calls() {
                left -= 1;
                self.room_for_steps = worker.room_for_steps();
                let is_shedding = expects_resends || worker.is_shedding();
                let mut refuses = |keys: &[&[u8]], is_read, is_resent| match is_resent {
                    true => worker.refuses_resent(keys, is_read, now),
                    false => worker.refuses(keys, is_read, !intake.is_behind(), now),
                };
                let shedder = is_shedding.then_some(&mut refuses as &mut LoadShedder);
                let Some((ticket, call)) = self.next_call(scratch, shedder, now) else { continue };
                let is_request = matches!(call, Call::Request(_));
                if let Some((ticket, call)) = self.intercept(ticket, call, worker, now) {
                    given |= self.route(ticket, call, worker, host, now);
                }
                // While requests are being shed, each must be judged before it is compiled.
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
        let (key, users_edition) = (tickets::key_of(first), self.users_edition());
        let Some(Connection { session, calls, address, in_rotation, has_published, .. }) =
            self.connections.get_mut(key).filter(|it| it.session.has_input_to_run())
        else {
            return 0;
        };
        let run = calls.get(&first).and_then(|&id| session.begin_run(id, now));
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
            (count, self.calls) = (count + 1, self.calls + 1);
            let ticket = tickets::ticket(self.calls, self.worker, key);
            calls.insert(ticket, id);
            *has_published |= Worker::may_publish(&request);
            let origin =
                Origin { ticket, users_edition, address: *address, client: Some((session, calls)) };
            answered = start(origin, request).map(|response| (ticket, response));
        }
        *in_rotation = false;
        if session.needs_poll() {
            self.go_on(visit, count);
        }
        answered.into_iter().for_each(|(ticket, response)| self.respond(ticket, response));
        count
    }

    /// Does the table's own part of a call, and returns what is then left to route.
    #[inline]
    fn intercept(
        &mut self,
        ticket: Ticket,
        call: Call,
        worker: &Worker,
        now: Instant,
    ) -> Option<(Ticket, Call)> {
        match call {
            Call::Clients(call) => {
                self.begin_survey(ticket, call);
                None
            }
            Call::Subscriptions { topics, is_adding } => {
                self.change_subscriptions(ticket, &topics, is_adding, now);
                None
            }
            Call::InfoFields if self.wants_key_count(ticket) && worker.slots().is_some() => {
                self.calls += 1;
                let read = tickets::ticket(self.calls, self.worker, tickets::key_of(ticket));
                match self.key_count.begin(ticket, read, &self.slots, now) {
                    Some(request) => Some((read, Call::Request(request))),
                    None => Some((ticket, call)),
                }
            }
            call => Some((ticket, call)),
        }
    }

    /// Starts a call. Says whether the worker was given anything.
    #[inline]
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
            Route::Answered(Response::InfoFields(mut fields)) => {
                fields.extend(self.wants_key_count(ticket).then(|| self.key_count.field(now)));
                self.respond(ticket, Response::InfoFields(fields));
            }
            Route::Answered(response) => self.respond(ticket, response),
        }
        false
    }

    fn wants_key_count(&self, ticket: Ticket) -> bool {
        self.session(tickets::key_of(ticket)).is_some_and(Session::wants_key_count)
    }

    fn origin(&self, ticket: Ticket) -> Origin<'_> {
        let connection = self.connections.get(tickets::key_of(ticket)).filter(|_| ticket != NOBODY);
        Origin {
            ticket,
            users_edition: self.users_edition(),
            address: connection.and_then(|it| it.address),
            client: connection.map(|it| (&it.session, &it.calls)),
        }
    }

    /// Gives the next connection its turn, and returns its call if it makes one. The call must be
    /// given one [`Clients::respond`].
    #[inline(never)]
    pub(super) fn next_call(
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
        connection.session.set_node_alone(self.is_node_alone);
        connection.session.limit_async(self.max_requests);
        connection.session.limit_block_growth(room);
        connection.session.limit_steps(self.room_for_steps);
        connection.session.limit_pipeline(self.pipeline_budget / (self.pipelining + 1));
        if let Some(refuses) = shedder
            && connection.session.shed_async(BURST, refuses, &mut self.resends, now) == BURST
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
        let ticket = tickets::ticket(self.calls, self.worker, key);
        let connection = &mut self.connections[key];
        connection.calls.insert(ticket, id);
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
        self.delivered_in_turn = 0;
        if self.commands > 0 {
            let totals = &self.load.work[usize::from(self.worker)];
            totals.commands.fetch_add(std::mem::take(&mut self.commands), Relaxed);
        }
        self.check_large_page(now);
        self.free_idle_buffers(now);
        self.keep_within_budget();
        self.admit_large_requests(now);
    }

    fn flush_one(&mut self, key: usize, now: Instant) {
        let has_backlog = self.has_backlog(key);
        let (unit, spare) = (self.unit(), if has_backlog { self.spare_share() } else { 0 });
        let Some(connection) = self.connections.get_mut(key) else { return };
        let commands = connection.session.take_command_count();
        self.commands += commands;
        self.period.count(key, &mut connection.recent_commands, commands);
        match connection.wire.send_spooled(unit) {
            Ok(bytes) => connection.note_written(bytes, now),
            Err(_) => return self.close(key),
        }
        connection.withheld =
            connection.review_departure(now).max(connection.review_backlog(unit, spare));
        self.backlogs -= usize::from(has_backlog && connection.backlog.is_none());
        let refusals_due = connection.session.release_refusals(&mut self.resends, now);
        let look_at = connection.review_blocked(&self.load, (self.worker, key), now);
        let (calls, delay) =
            if self.is_congested { (1, CONGESTED_DELAY) } else { (BURST, COALESCE_DELAY) };
        let write_at = connection.after_last_write(delay);
        let coalesces = connection.calls.len() >= calls
            && now < write_at
            && (1..unit).contains(&connection.session.output().len());
        let Ok(may_write) = (if coalesces { Ok(false) } else { connection.write(now) }) else {
            return self.close(key);
        };
        let review_at = if coalesces { Some(write_at) } else { connection.review_stall(now) };
        // Output that is left over brings another flush, and until then refusals may find no room.
        let refusals_due = refusals_due.filter(|&due| due > now || connection.is_all_written());
        if let Some(at) = review_at.into_iter().chain(refusals_due).chain(look_at).min()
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
        if is_over && !connection.wire.has_spooled_output() && connection.finish(now) {
            return self.close(key);
        }
        // Neither a node that stops nor an operator who has ended a session waits on a client's whim.
        if self.closing || connection.session.is_dismissed() {
            connection.end();
            if connection.linger.as_ref().is_some_and(|it| it.is_overdue(connection.is_backed_up)) {
                return self.close(key);
            }
        }
        if connection.linger.is_some() {
            self.look_at.get_or_insert(now + LOOK_INTERVAL);
        }
        let may_read = match connection.may_read() {
            true => connection.wire.is_readable(),
            false if connection.linger.is_some() => connection.wire.is_sending(),
            false => connection.may_spool(),
        };
        connection.update_buffered(&mut self.buffered);
        connection.idle_look.get_or_insert_with(|| self.idle_looks.add(key, now));
        (connection.to_flush, connection.was_read) = (false, false);
        self.collect_audit_entries(key);
        if has_more || may_read || may_write {
            self.add_to_rotation(key);
        }
    }

    /// What each connection with a backlog may add to its output, although a buffer may double as it grows.
    fn spare_share(&self) -> usize {
        self.room_for_blocks() / self.load.connections.len() / self.backlogs.max(1) / 4
    }
}
