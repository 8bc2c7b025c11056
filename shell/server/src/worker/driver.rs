//! A worker's event loop, and the [surroundings](Surroundings) of its turns. Each turn takes in all that
//! has arrived, and then sends: one batch to the disk, and one write to each peer and each client.
//!
//! System calls and wake-ups cost more than the work that they carry, so the busier the node, the
//! more each turn holds and the less each request costs.

use std::{
    collections::hash_map::Entry,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
    vec::Drain,
};

use mio::Events;
use tallyport_connections::{Clients, Host, Origin, Route, tickets};
use tallyport_model::{
    ClusterId, GroupId, HashMap, Instant, NodeId, Timestamp,
    disk::{DiskRequest, Stop},
    frame::{Frame, FramePool},
    health::NodeMetrics,
    placement::ShardMap,
    request::{Request, Ticket},
    rows::{Query, Row},
};
use tallyport_node::{Effect, Input, IntakeBudget, Surroundings, Worker, standstill::MAX_SLEEP};
use tallyport_redis::{Call, Location, Moment, Response};

use crate::{
    auth,
    clients::{console_requests::ConsoleResponse, sockets, timing::RequestTimes},
    mail::{BUSY_MAILBOX, Forwarded, Mail, Notice},
    mailbox::{MAIL, MailboxReceiver},
    net::socket::Socket,
    observe::audit,
    observe::metrics::MetricsPublisher,
    peers::{self, CopyThrottle, Lane, Peers, Target},
    resources::memory::Shares,
    shared::Shared,
    system, web,
    worker::{admin_commands, pacing::Pacer, watchdog::TurnCounter},
};

/// The most that one read takes from a peer.
const READ_BUFFER_BYTES: usize = 1 << 20;
/// The most sockets attended to in one turn. The rest keep their place for the next.
const EVENTS_PER_TURN: usize = 1024;

/// One worker, with the sockets and the mailbox that feed it.
pub struct Driver {
    worker: Worker,
    shell: Shell,
}

/// All that a worker's thread has besides the worker.
struct Shell {
    receiver: MailboxReceiver<Mail>,
    clients: Clients<Socket>,
    /// How many of them had been closed for want of memory when that was last logged.
    logged_evictions: u64,
    dispatcher: Dispatcher,
    scratch: Vec<u8>,
    mail: Vec<Mail>,
    /// The frames from peers, between being read and being dealt out, and then this worker's own.
    unsorted: Vec<Frame>,
    arrived: Vec<Frame>,
    /// Whether this turn has yet to read the links.
    may_read_peers: bool,
    /// The buffers for the frames that it will read.
    pool: FramePool,
    pacer: Pacer,
    intake: IntakeBudget,
    closing_clients: bool,
    stopping_publisher: bool,
    exiting: bool,
    metrics: MetricsPublisher,
}

/// Gathers a turn's output by destination, and sends each batch when the turn ends.
struct Dispatcher {
    node: Arc<Shared>,
    index: u16,
    times: RequestTimes,
    peers: Peers,
    copy_throttle: CopyThrottle,
    /// A copy of the address book's ranks, which can be read without its lock.
    ranks: HashMap<NodeId, usize>,
    for_siblings: Vec<Vec<Mail>>,
    for_disk: Vec<DiskRequest>,
    /// The frames that links have copied, until their buffers go back to the worker.
    spent: Vec<Frame>,
    /// The last map whose addresses were learnt.
    map: Option<Arc<ShardMap>>,
}

impl Driver {
    pub fn new(
        node: Arc<Shared>,
        index: u16,
        worker: Worker,
        receiver: MailboxReceiver<Mail>,
    ) -> io::Result<Driver> {
        let mailbox = receiver.mailbox();
        let on_resolved = move |resolved| mailbox.send(Mail::Resolved(Box::new(resolved)));
        let max_requests = Shares::of(node.config.memory).small_requests(node.config.threads);
        let policy = node.authenticator.policy();
        let shell = Shell {
            pacer: Pacer::new(node.activity.clone()),
            clients: Clients::new(node.clients.clone(), index, policy, max_requests),
            logged_evictions: 0,
            dispatcher: Dispatcher {
                times: RequestTimes::new(node.slow_log.clone(), index.into()),
                peers: Peers::new(
                    index,
                    node.address_book.clone(),
                    receiver.registry().try_clone()?,
                    node.config.tls().cloned(),
                    on_resolved,
                ),
                for_siblings: node.mailboxes.iter().map(|_| Vec::new()).collect(),
                copy_throttle: CopyThrottle::default(),
                ranks: HashMap::default(),
                for_disk: Vec::new(),
                spent: Vec::new(),
                map: None,
                node,
                index,
            },
            receiver,
            scratch: vec![0; READ_BUFFER_BYTES],
            mail: Vec::new(),
            unsorted: Vec::new(),
            arrived: Vec::new(),
            may_read_peers: false,
            pool: FramePool::default(),
            intake: IntakeBudget::default(),
            closing_clients: false,
            stopping_publisher: false,
            exiting: false,
            metrics: MetricsPublisher::default(),
        };
        Ok(Driver { worker, shell })
    }

    /// Acts on what the disk held. Worker 0 must do so before any client is let in, since the
    /// users are among it.
    pub fn apply_recovered_state(&mut self) {
        let now = self.shell.dispatcher.node.now();
        self.worker.turn(&mut self.shell, now);
    }

    /// Runs turns until the worker receives [`Mail::Exit`].
    pub fn run(self, turns: &TurnCounter) {
        let Driver { mut worker, mut shell } = self;
        let mut events = Events::with_capacity(EVENTS_PER_TURN);
        while !shell.exiting {
            turns.begin_turn();
            tallyport_redis::renew_compiling_time();
            shell.await_input(&worker, &mut events);
            let now = shell.dispatcher.node.now();
            shell.note_events(&events, now);
            worker.set_connections(shell.clients.connection_count());
            worker.set_slow_threshold(shell.dispatcher.node.slow_log.threshold());
            worker.turn(&mut shell, now);

            let ended = shell.dispatcher.node.now();
            if worker.take_engine_lag() {
                shell.dispatcher.node.activity.engine_lags.store(true, Relaxed);
            }
            shell.clients.balance(ended - now, ended);
            let (node, registry) = (&shell.dispatcher.node, shell.receiver.registry());
            sockets::hand_over(&mut shell.clients, &worker, registry, node, ended);
            shell.pacer.end_turn(now, ended, node.address_book.peers());
        }
    }
}

impl Surroundings for Shell {
    fn clocks(&self) -> (Instant, Timestamp) {
        (self.dispatcher.node.now(), system::wall_time())
    }

    fn cpu_time(&self) -> Duration {
        system::thread_cpu_time().saturating_sub(self.pacer.polling_time())
    }

    fn note_metrics(&mut self, metrics: NodeMetrics, now: Instant) {
        self.dispatcher.node.copying.note_metrics(metrics, now);
    }

    fn try_load(&mut self, group: GroupId, query: &Query) -> Option<Vec<Row>> {
        self.dispatcher.node.disk.try_load(group, query)
    }

    fn collect(&mut self, now: Instant) -> bool {
        if std::mem::take(&mut self.may_read_peers) {
            self.read_peers(now);
        }
        self.dispatcher.flush_siblings();
        if self.mail.is_empty() {
            self.receiver.collect(&mut self.mail);
        }
        !self.mail.is_empty() || !self.arrived.is_empty()
    }

    fn hand_over(&mut self, worker: &mut Worker, now: Instant) {
        self.handle_mail(worker, now);
        self.arrived.drain(..).for_each(|frame| worker.handle(now, Input::Frame(frame)));
    }

    fn take_calls(&mut self, worker: &mut Worker, now: Instant) -> bool {
        let Shell { clients, intake, dispatcher, scratch, .. } = self;
        clients.take_calls((worker, intake), dispatcher, scratch, now)
    }

    fn carry_out(&mut self, effects: Drain<Effect>, now: Instant) {
        for effect in effects.as_slice() {
            if let Effect::Answer(ticket, _) = effect {
                self.clients.prefetch(*ticket);
            }
        }
        effects.for_each(|effect| self.dispatcher.dispatch(effect, &mut self.clients, now));
    }

    fn flush(&mut self, worker: &mut Worker, now: Instant) -> Duration {
        let refusing = self.send_output(worker, now);
        let length = self.dispatcher.node.now() - now;
        self.intake.end_turn(length, refusing);
        // Starting less work would not shorten the time that refusals take, so it is not pressure.
        length.saturating_sub(refusing)
    }
}

impl Shell {
    /// Returns with the sockets' events and the mail, or when something falls due.
    fn await_input(&mut self, worker: &Worker, events: &mut Events) {
        let mut limit = self.time_until_deadline(worker);
        if self.pacer.polls() {
            let found = self.pacer.poll(limit, || {
                self.receiver.sleep(Duration::ZERO, events, &mut self.mail);
                !events.is_empty() || !self.mail.is_empty()
            });
            if found {
                return;
            }
            limit = self.time_until_deadline(worker);
        }
        self.receiver.sleep(limit, events, &mut self.mail);
    }

    fn note_events(&mut self, events: &Events, now: Instant) {
        self.clients.note_time(now);
        self.may_read_peers = true;
        for event in events.iter().filter(|event| event.token() != MAIL) {
            self.pacer.count_input();
            if event.token().0 < peers::FIRST_TOKEN {
                self.pacer.count_messages(1);
                self.clients.note_event(event.token().0, |socket| {
                    socket.handle_event(event);
                    event.is_error() || event.is_write_closed()
                });
            } else {
                self.dispatcher.peers.handle_event(event);
            }
        }
    }

    fn time_until_deadline(&self, worker: &Worker) -> Duration {
        if self.clients.is_busy() {
            return Duration::ZERO;
        }
        let Dispatcher { peers, copy_throttle, .. } = &self.dispatcher;
        let deadlines = [
            worker.deadline(),
            peers.deadline(),
            copy_throttle.deadline(),
            self.clients.deadline(),
        ];
        deadlines
            .into_iter()
            .flatten()
            .min()
            .map_or(MAX_SLEEP, |deadline| MAX_SLEEP.min(deadline - self.dispatcher.node.now()))
    }

    /// If requests are being refused, returns the time that went on writing to clients.
    fn send_output(&mut self, worker: &mut Worker, now: Instant) -> Duration {
        if self.dispatcher.index == 0 {
            self.dispatcher.node.clients.set_cut_off(worker.is_cut_off());
        }

        // Send output: to the disk, the other workers and the peers, and last to the clients.
        self.dispatcher.peers.grace = worker.grace();
        let fixed_rate = self.dispatcher.node.config.packet_rate;
        self.dispatcher.peers.packet_rate = fixed_rate.unwrap_or(worker.packet_rate());
        self.dispatcher.flush(self.pacer.sync_interval(), now);
        self.dispatcher.spent.drain(..).for_each(|frame| worker.frame_pool().put(frame));
        self.pool.even_out(worker.frame_pool());
        if self.dispatcher.peers.take_sent_bulk() {
            worker.note_bulk_transfer();
        }
        while let Some((peer, count)) = self.dispatcher.peers.take_packet_count() {
            worker.note_packets(peer, count);
        }
        let flush_began = worker.is_shedding().then(|| self.dispatcher.node.now());
        self.clients.flush(now);
        self.clients.take_audit_entries().into_iter().for_each(audit::record_entry);
        let refusing =
            flush_began.map_or(Duration::ZERO, |began| self.dispatcher.node.now() - began);

        if self.clients.evicted() > 2 * self.logged_evictions {
            self.logged_evictions = self.clients.evicted();
            tracing::warn!(
                so_far = self.logged_evictions,
                "closed a client: buffers are full; raise --memory"
            );
        }
        if self.closing_clients && self.clients.close_gracefully() {
            self.closing_clients = false;
            self.dispatcher.node.acceptor.send(Notice::ClientsClosed);
        }
        if self.stopping_publisher && worker.stop_publishing() {
            self.stopping_publisher = false;
            self.dispatcher.node.acceptor.send(Notice::PublishingStopped);
        }
        let published = &self.dispatcher.node.worker_metrics[usize::from(self.dispatcher.index)];
        self.metrics.publish_if_due(worker, published, now);
        refusing
    }

    /// Keeps the frames that are for this worker, and queues the others for their own.
    fn read_peers(&mut self, now: Instant) {
        let Dispatcher { node, index, peers, for_siblings, .. } = &mut self.dispatcher;
        peers.read(&mut self.scratch, now, (&mut self.unsorted, &mut self.pool));
        for frame in self.unsorted.drain(..) {
            self.pacer.count_messages(frame.record_count());
            frame.deal(node.address_book.node, node.config.threads, |owner, frame| {
                match owner == *index {
                    true => self.arrived.push(frame),
                    false => {
                        for_siblings[usize::from(owner)].push(Mail::Input(Input::Frame(frame)))
                    }
                }
            });
        }
    }

    fn handle_mail(&mut self, worker: &mut Worker, now: Instant) {
        for mut mail in self.mail.drain(..) {
            self.pacer.count_input();
            self.pacer.count_messages(mail.weight());
            match mail {
                Mail::Input(input) => {
                    if let Input::Disk(event) = &input {
                        self.dispatcher.node.disk.note_taken(event);
                    }
                    worker.handle(now, input);
                }
                Mail::Forwarded(forwarded) => {
                    let ticket = forwarded.ticket;
                    match forwarded.admit(self.clients.users_edition()) {
                        Ok(request) => worker.handle(now, Input::Request(ticket, request)),
                        Err(answer) => {
                            let refusal = Effect::Answer(ticket, answer);
                            self.dispatcher.dispatch(refusal, &mut self.clients, now);
                        }
                    }
                }
                Mail::Outgoing(lane, frame) => self.dispatcher.send_to_peer(lane, frame, now),
                Mail::Carried(carrier, frame) => self.dispatcher.peers.carry(carrier, frame, now),
                Mail::Response(ticket, response) => {
                    if let Response::Answer(answer) = &*response {
                        self.dispatcher.times.finish(ticket, answer, now);
                    }
                    self.clients.respond(ticket, *response);
                }
                Mail::Client(client) => {
                    let Dispatcher { node, index, .. } = &self.dispatcher;
                    sockets::accept(
                        client,
                        &mut self.clients,
                        self.receiver.registry(),
                        node,
                        *index,
                    )
                }
                Mail::Mover(mover) => {
                    // Its last worker may have heard of new users before this one.
                    let (node, registry) = (&self.dispatcher.node, self.receiver.registry());
                    enforce_policy(node, &mut self.clients, worker, now);
                    sockets::adopt(*mover, &mut self.clients, worker, registry, node)
                }
                Mail::Spooled(progress) => {
                    if let Err(error) = self.clients.note_spooled(*progress) {
                        tracing::warn!(
                            "closed a client, whose bytes the disk did not give back: {error}"
                        );
                    }
                }
                Mail::Wake => {}
                Mail::PolicyChanged => {
                    enforce_policy(&self.dispatcher.node, &mut self.clients, worker, now)
                }
                Mail::CacheAllowance(bytes) => worker.set_cache_allowance(bytes),
                Mail::Peer(peer) => self.dispatcher.peers.accept(*peer, now),
                Mail::Resolved(resolved) => self.dispatcher.peers.resolved(*resolved, now),
                Mail::DialFailed(peer) => {
                    self.dispatcher.peers.close_ping_link(peer, now);
                    worker.handle(now, Input::Unreachable(peer));
                }
                Mail::CloseClients => self.closing_clients = true,
                Mail::StopPublishing => self.stopping_publisher = true,
                Mail::CloseIdleClients(count) => self.clients.close_idle(count, now),
                Mail::Exit => self.exiting = true,
            }
        }
    }
}

/// Holds a worker and its clients to the node's latest users.
fn enforce_policy(node: &Shared, clients: &mut Clients<Socket>, worker: &mut Worker, now: Instant) {
    let policy = node.authenticator.policy();
    let edition = policy.users.edition;
    if let Some(allowed) = clients.enforce(policy) {
        worker.handle(now, Input::UsersEnforced { edition, allowed });
    }
}

impl Host for Dispatcher {
    fn now(&self) -> Instant {
        self.node.now()
    }

    fn start(&mut self, call: Call, origin: Origin, worker: &Worker, now: Instant) -> Route {
        let (ticket, users_edition, address) =
            (origin.ticket, origin.users_edition, origin.address());
        let read_at = || std::time::Instant::now() - origin.waited(now);
        let user = || origin.session().and_then(|it| it.user_name()).unwrap_or_default();
        audit::record_call(&call, address, user);
        Route::Answered(match call {
            Call::Request(request) => {
                if let Some(session) = origin.session() {
                    self.times.start(ticket, &request, session, now);
                }
                let coordinator = coordinator_of(&request, self.index, self.node.config.memory);
                if coordinator == self.index {
                    return Route::Worker(Input::Request(ticket, request));
                }
                let mail = Mail::Forwarded(Forwarded { ticket, request, users_edition });
                self.send_to_worker(coordinator, mail);
                return Route::Elsewhere;
            }
            Call::Admin { verb, arguments, user } => {
                let sender = admin_commands::Sender::new(&self.node, &user, users_edition);
                match admin_commands::parse(&verb, &arguments, sender) {
                    Ok(request) => {
                        self.send_to_worker(0, Mail::Input(Input::Admin(ticket, request)));
                        return Route::Elsewhere;
                    }
                    Err(error) => Response::Admin(Err(error)),
                }
            }
            Call::Locate(key) => return Route::Worker(Input::Locate(ticket, key)),
            Call::Verify { password, hashes } => {
                // All the clients whose addresses are unknown count as one.
                let from = address.map_or([0; 4].into(), |address| address.ip());
                let answer = self.answer_later(ticket);
                self.node.authenticator.verify(from, password, hashes, read_at(), answer);
                return Route::Elsewhere;
            }
            Call::EditUsers(edit, sender) => {
                let answer = self.answer_later(ticket);
                self.node.authenticator.edit(ticket, edit, sender, read_at(), answer);
                return Route::Elsewhere;
            }
            Call::Moment => {
                let (present, wall) = (self.node.now(), system::wall_time());
                let (agreed, told) =
                    (worker.agreed_wall(present).if_agreed(), worker.tell_time(present, wall));
                Response::Moment(Moment { now, wall, told, agreed, serial: ticket.0 })
            }
            Call::Topology => Response::Topology(worker.topology(now).map(Box::new)),
            Call::SlowLog(call) => Response::SlowLog(self.node.slow_log.serve(call)),
            Call::Clients(_) | Call::Subscriptions { .. } => {
                unreachable!("the table of connections answers it")
            }
            Call::InfoFields => Response::InfoFields(web::info_fields(&self.node)),
        })
    }
}

impl Dispatcher {
    fn dispatch(&mut self, effect: Effect, clients: &mut Clients<Socket>, now: Instant) {
        match effect {
            Effect::Answer(ticket, answer) if tickets::is_console_ticket(ticket) => {
                self.node.console_requests.answer(ticket, ConsoleResponse::Answer(answer));
            }
            Effect::Admin(ticket, answer) if tickets::is_console_ticket(ticket) => {
                self.node.console_requests.answer(ticket, ConsoleResponse::Admin(answer));
            }
            Effect::Answer(ticket, answer)
                if ticket != tickets::NOBODY && tickets::worker_of(ticket) != self.index =>
            {
                let response = Box::new(Response::Answer(answer));
                self.send_to_worker(tickets::worker_of(ticket), Mail::Response(ticket, response));
            }
            Effect::Answer(ticket, answer) => {
                self.times.finish(ticket, &answer, now);
                clients.respond(ticket, Response::Answer(answer));
            }
            Effect::Contended(ticket) => clients.note_contention(ticket),
            Effect::Joined(ticket) => clients.note_joined(ticket),
            Effect::Slow(ticket, stages) => self.times.note_stages(ticket, stages),
            Effect::Located(ticket, found) => {
                let location = found.map(|found| Location {
                    shard: found.shard.0,
                    leader: found.leader,
                    replicas: found.replicas,
                });
                clients.respond(ticket, Response::Location(location));
            }
            Effect::Admin(ticket, answer) if self.node.authenticator.confirm(ticket, &answer) => {}
            Effect::Admin(ticket, answer) => {
                let response = Box::new(Response::Admin(Ok(admin_commands::render(&answer))));
                self.send_to_worker(tickets::worker_of(ticket), Mail::Response(ticket, response));
            }
            Effect::Send(frame) => {
                if let Some(frame) = self.copy_throttle.admit(frame, &self.node.copying, now) {
                    self.send(frame, now);
                }
            }
            Effect::SendToAddress(address, frame) => {
                self.peers.send(Target::Address(address), Lane::FOR_UNKNOWN_NODE, frame, now);
            }
            Effect::Disk(request) => self.for_disk.push(request),
            Effect::WorkerMessage(worker, message) => {
                self.send_to_worker(worker, Mail::Input(Input::WorkerMessage(message)))
            }
            Effect::Map(map) => {
                self.supersede_other_directories(map.cluster);
                self.node.events.set_map(map.clone());
                self.node.rebuild_id.store(map.rebuild_id(), Relaxed);
                self.node.address_book.set_version(map.cluster_version());
                self.node.disk.sync_counts().track(&map);
                self.update_addresses(map);
            }
            Effect::Addresses(map) => self.update_addresses(map),
            Effect::Users(users) => self.node.authenticator.update(&users),
            Effect::Dispose(garbage) => self.node.disposer.dispose(garbage),
            Effect::Event(event) => self.node.acceptor.send(Notice::Event(event)),
            Effect::SyncCheckEnded => self.node.acceptor.send(Notice::SyncCheckEnded),
            Effect::CompareQuarantined(id, cuts) => {
                self.node.acceptor.send(Notice::CompareQuarantined(id, cuts))
            }
            Effect::DeleteQuarantined(id, cuts) => {
                self.node.acceptor.send(Notice::DeleteQuarantined(id, cuts))
            }
            Effect::Delivered(_) => unreachable!("no echo was asked for"),
            Effect::Stop(stop) => self.node.acceptor.send(Notice::Stop(stop)),
        }
    }

    /// Files that run under a temporary name may yet turn out to be a copy, and supersede nothing.
    fn supersede_other_directories(&self, cluster: ClusterId) {
        let disk = &self.node.disk;
        if self.node.address_book.node == disk.node()
            && let Err(error) = disk.supersede_others(cluster)
        {
            let reason = format!("cannot update its evidence in --run-dir: {error}");
            self.node.acceptor.send(Notice::Stop(Stop::Failed(reason)));
        }
    }

    /// Queues a frame for its owner on this node, or for the worker that owns its lane.
    #[inline]
    fn send(&mut self, frame: Frame, now: Instant) {
        let (address_book, workers) = (&self.node.address_book, self.node.config.threads);
        let next_hop = frame.next_hop();
        if next_hop == address_book.node {
            let owner = frame.route().to.index % workers;
            return self.send_to_worker(owner, Mail::Input(Input::Frame(frame)));
        }
        let lane = Lane::of(&frame, workers, address_book.peers());
        let rank = match self.ranks.entry(next_hop) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                address_book.rank_of(*new.key()).map_or(0, |rank| *new.insert(rank))
            }
        };
        match lane.owner(rank, workers) {
            owner if owner == self.index => self.send_to_peer(lane, frame, now),
            owner => self.send_to_worker(owner, Mail::Outgoing(lane, frame)),
        }
    }

    /// Queues a frame on one of this worker's links. It is written when the turn ends.
    fn send_to_peer(&mut self, lane: Lane, frame: Frame, now: Instant) {
        match self.peers.carrier(lane, &frame, now) {
            Some(it) if it.worker == self.index => self.peers.carry(it, frame.clone(), now),
            Some(it) => self.send_to_worker(it.worker, Mail::Carried(it, frame.clone())),
            None => {}
        }
        self.spent.extend(self.peers.send(Target::Node(frame.next_hop()), lane, frame, now));
    }

    fn answer_later(&self, ticket: Ticket) -> auth::OnResponse {
        let mailbox = self.node.mailboxes[usize::from(self.index)].clone();
        Box::new(move |response| mailbox.send(Mail::Response(ticket, Box::new(response))))
    }

    fn send_to_worker(&mut self, worker: u16, mail: Mail) {
        self.for_siblings[usize::from(worker)].push(mail);
    }

    /// Updates the address book from a map. Only changed addresses are taken, since a node that has
    /// moved announces its new address before the map has it.
    fn update_addresses(&mut self, map: Arc<ShardMap>) {
        self.node.address_book.join(map.cluster);
        for (&id, member) in &map.members {
            let before = self.map.as_ref().and_then(|before| before.profile(id));
            if before.is_none_or(|before| before.peer != member.profile.peer) {
                self.node.address_book.learn(id, &member.profile.peer);
            }
        }
        self.map = Some(map);
    }

    /// Sends the turn's output, the slowest destination first: the disk, other workers, the
    /// network.
    fn flush(&mut self, sync_interval: Duration, now: Instant) {
        while let Some(frame) = self.copy_throttle.take_due(now) {
            self.send(frame, now);
        }
        if !self.for_disk.is_empty() {
            self.node.disk.space_syncs(sync_interval);
            self.node.disk.submit(self.for_disk.drain(..));
        }
        self.flush_siblings();
        self.peers.flush(now);
        while let Some(peer) = self.peers.take_exit() {
            self.node
                .mailboxes
                .iter()
                .for_each(|mailbox| mailbox.send(Mail::Input(Input::PeerExited(peer))));
        }
        while let Some(peer) = self.peers.take_stall() {
            self.node.mailbox(self.index).send(Mail::Input(Input::Stalled(peer)));
        }
        while let Some(peer) = self.peers.take_failed_dial() {
            let rank = self.node.address_book.rank_of(peer).unwrap_or(0);
            let owner = Lane::PING.owner(rank, self.node.config.threads);
            self.node.mailbox(owner).send(Mail::DialFailed(peer));
        }
    }

    fn flush_siblings(&mut self) {
        for (mailbox, batch) in self.node.mailboxes.iter().zip(&mut self.for_siblings) {
            if !batch.is_empty() {
                mailbox.send_with(|waiting, unread| {
                    if *unread >= BUSY_MAILBOX {
                        batch.retain_mut(|mail| mail.thin_out(*unread));
                    }
                    *unread += batch.iter_mut().map(Mail::weight).sum::<usize>();
                    waiting.append(batch);
                });
            }
        }
    }
}

/// The worker that coordinates a request from a client of this one. A coordinator fetches one page of
/// history at a time, so only as many of them take such requests as the node has room for pages.
/// The first worker keeps count of all the pages of backups.
fn coordinator_of(request: &Request, worker: u16, memory: usize) -> u16 {
    match request {
        Request::Continuation { request, .. } | Request::ForCluster(_, request) => {
            coordinator_of(request, worker, memory)
        }
        Request::Control { control, .. } if control.backup_page_mib().is_some() => 0,
        Request::History(_) => (usize::from(worker) % Shares::of(memory).pages_at_once()) as u16,
        _ => worker,
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        ClusterId,
        backup::changes_request,
        history::{HistoryRequest, Partition, Start},
    };

    use super::*;

    #[test]
    fn only_as_many_workers_fetch_history_as_the_node_has_room_for_pages() {
        let changes = HistoryRequest::Changes(Start::Oldest, Partition::WHOLE);
        let request = Box::new(Request::History(changes.into()));
        let page = Request::Continuation {
            begun: Instant(0),
            is_pipelined: false,
            is_low_priority: false,
            request,
        };
        let workers =
            |request, mib: usize| [0, 1, 2, 3].map(|it| coordinator_of(request, it, mib << 20));
        assert_eq!(workers(&page, 256), [0, 0, 0, 0]);
        assert_eq!(workers(&page, 2048), [0, 1, 0, 1]);
        assert_eq!(workers(&Request::Pin, 256), [0, 1, 2, 3]);
    }

    #[test]
    fn one_worker_fetches_all_the_pages_of_backups() {
        let control = changes_request(Default::default(), Default::default(), Default::default());
        let page =
            Request::ForCluster(ClusterId(1), Request::Control { shard: None, control }.into());
        assert_eq!([0, 1, 2, 3].map(|it| coordinator_of(&page, it, 2048 << 20)), [0; 4]);
    }

    #[test]
    fn a_worker_coordinates_nothing_that_was_let_in_under_other_users() {
        let disable = || Request::History(HistoryRequest::Configure(0).into());
        let forwarded = || Forwarded { ticket: Ticket(1), request: disable(), users_edition: 7 };
        assert_eq!([6, 7, 8].map(|it| forwarded().admit(it).is_ok()), [false, true, false]);
    }
}
