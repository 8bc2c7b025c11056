//! A worker's event loop. Each turn takes in all that has arrived, lets the worker act on it, and
//! then sends: one batch to the disk, and one write to each peer and each client.
//!
//! System calls and wake-ups cost more than the work that they carry, so the busier the node, the
//! more each turn holds and the less each request costs. Mail between siblings needs neither, and
//! most requests cross from one to another twice, so it is exchanged at every stage of a turn.

use std::{
    collections::hash_map::Entry,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use mio::Events;
use tallyport_model::{
    ClusterId, Envelope, HashMap, Instant, NodeId,
    disk::{DiskRequest, Stop},
    placement::ShardMap,
    request::{Request, Ticket},
};
use tallyport_node::{Effect, Input, IntakeBudget, Worker};
use tallyport_redis::{Call, LoadShedder, Location, Moment, Response};

use crate::{
    auth,
    clients::{self, Clients, console_requests::ConsoleResponse},
    mail::{Forwarded, Mail, Notice},
    mailbox::{MAIL, MailboxReceiver},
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
/// With this much mail unread by a sibling, expendable envelopes are dropped; with the second, any
/// envelope is. All other mail is bounded by its senders.
const BUSY_MAILBOX: usize = 1 << 16;
const FULL_MAILBOX: usize = 1 << 18;
/// The clock is read, and the turn's budget for new requests checked, after this many.
const CALLS_PER_CHECK: usize = 16;
const MAX_SLEEP: Duration = Duration::from_secs(1);

/// One worker, with the sockets and the mailbox that feed it.
pub struct Driver {
    worker: Worker,
    receiver: MailboxReceiver<Mail>,
    clients: Clients,
    dispatcher: Dispatcher,
    scratch: Vec<u8>,
    mail: Vec<Mail>,
    pacer: Pacer,
    intake: IntakeBudget,
    closing_clients: bool,
    exiting: bool,
    metrics: MetricsPublisher,
}

/// Gathers a turn's output by destination, and sends each batch when the turn ends.
struct Dispatcher {
    node: Arc<Shared>,
    index: u16,
    peers: Peers,
    copy_throttle: CopyThrottle,
    /// A copy of the address book's ranks, which can be read without its lock.
    ranks: HashMap<NodeId, usize>,
    for_siblings: Vec<Vec<Mail>>,
    for_disk: Vec<DiskRequest>,
    for_peers: Vec<(Lane, Envelope)>,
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
        let mailbox = receiver.mailbox();
        let on_progress = move |progress| mailbox.send(Mail::Spooled(Box::new(progress)));
        let mut clients = Clients::new(
            receiver.registry().try_clone()?,
            node.clients.clone(),
            index,
            node.authenticator.policy(),
            node.slow_log.clone(),
            Arc::new(on_progress),
        );
        clients.max_requests = Shares::of(node.config.memory).small_requests(node.config.threads);
        Ok(Driver {
            worker,
            pacer: Pacer::new(node.activity.clone()),
            clients,
            dispatcher: Dispatcher {
                peers: Peers::new(
                    node.address_book.clone(),
                    receiver.registry().try_clone()?,
                    node.config.tls().cloned(),
                    on_resolved,
                ),
                for_siblings: node.mailboxes.iter().map(|_| Vec::new()).collect(),
                copy_throttle: CopyThrottle::default(),
                ranks: HashMap::default(),
                for_disk: Vec::new(),
                for_peers: Vec::new(),
                map: None,
                node,
                index,
            },
            receiver,
            scratch: vec![0; READ_BUFFER_BYTES],
            mail: Vec::new(),
            intake: IntakeBudget::default(),
            closing_clients: false,
            exiting: false,
            metrics: MetricsPublisher::default(),
        })
    }

    /// Acts on what the disk held. Worker 0 must do so before any client is let in, since the
    /// users are among it.
    pub fn apply_recovered_state(&mut self) {
        self.turn(self.dispatcher.node.now());
    }

    /// Runs turns until the worker receives [`Mail::Exit`].
    pub fn run(mut self, turns: &TurnCounter) {
        let mut events = Events::with_capacity(EVENTS_PER_TURN);
        while !self.exiting {
            turns.begin_turn();
            self.await_input(&mut events);
            let now = self.dispatcher.node.now();
            self.clients.note_time(now);
            self.worker.set_wall(now, system::wall_time());
            let polled = self.pacer.polling_time();
            self.worker.sample_metrics(now, || system::thread_cpu_time().saturating_sub(polled));
            self.pacer.count(events.iter().count());
            for event in events.iter().filter(|event| event.token() != MAIL) {
                if event.token().0 < peers::FIRST_TOKEN {
                    self.clients.handle_event(event);
                } else {
                    self.dispatcher.peers.handle_event(event);
                }
            }
            self.handle_mail(now);
            let refusing = self.turn(now);
            let ended = self.dispatcher.node.now();
            self.intake.end_turn(ended - now, refusing);
            // Starting less work would not shorten the time that refusals take, so it is not pressure.
            self.worker.end_turn(now, now + (ended - now).saturating_sub(refusing));
            if self.worker.take_engine_lag() {
                self.dispatcher.node.activity.engine_lags.store(true, Relaxed);
            }
            self.pacer.end_turn(now, ended);
        }
    }

    /// Returns with the sockets' events and the mail, or when something falls due.
    fn await_input(&mut self, events: &mut Events) {
        let found = self.pacer.poll(self.time_until_deadline(), || {
            self.receiver.sleep(Duration::ZERO, events, &mut self.mail);
            !events.is_empty() || !self.mail.is_empty()
        });
        if !found {
            self.receiver.sleep(self.time_until_deadline(), events, &mut self.mail);
        }
    }

    fn time_until_deadline(&self) -> Duration {
        if self.clients.is_busy() {
            return Duration::ZERO;
        }
        let Dispatcher { peers, copy_throttle, .. } = &self.dispatcher;
        let deadlines = [
            self.worker.deadline(),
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

    /// Runs one turn. If requests are being refused, returns the time that went on writing to
    /// clients.
    fn turn(&mut self, now: Instant) -> Duration {
        self.worker.set_connections(self.clients.connection_count());
        self.worker.set_slow_threshold(self.dispatcher.node.slow_log.threshold());
        // Take input. Peers go before clients, since their messages finish work that has begun.
        self.read_peers(now);
        self.exchange_mail(now);
        self.take_calls(now);
        self.exchange_mail(now);

        // Run the core, and run it again if other workers sent mail meanwhile.
        self.work(now);
        if self.exchange_mail(now) {
            self.work(now);
        }

        if self.dispatcher.index == 0 {
            self.dispatcher.node.clients.set_cut_off(self.worker.is_cut_off());
        }

        // Send output: to the disk, the other workers and the peers, and last to the clients.
        self.dispatcher.peers.grace = self.worker.grace();
        self.dispatcher.flush(now);
        if self.dispatcher.peers.take_sent_bulk() {
            self.worker.note_bulk_transfer();
        }
        while let Some((peer, count)) = self.dispatcher.peers.take_packet_count() {
            self.worker.note_packets(peer, count);
        }
        let flush_began = self.worker.is_shedding().then(|| self.dispatcher.node.now());
        self.clients.flush(now);
        let refusing =
            flush_began.map_or(Duration::ZERO, |began| self.dispatcher.node.now() - began);

        if self.closing_clients && self.clients.close_gracefully() {
            self.closing_clients = false;
            self.dispatcher.node.acceptor.send(Notice::ClientsClosed);
        }
        let published = &self.dispatcher.node.worker_metrics[usize::from(self.dispatcher.index)];
        self.metrics.publish_if_due(&self.worker, published, now);
        refusing
    }

    /// Runs the core and dispatches its effects, until no client has a further call to start.
    fn work(&mut self, now: Instant) {
        // An answer lets its client's next pipelined call start, in time for this turn's packets.
        loop {
            let disk = &self.dispatcher.node.disk;
            self.worker.turn(now, &mut |group, query| disk.try_load(group, query));
            for effect in self.worker.effects() {
                self.dispatcher.dispatch(effect, &mut self.clients, now);
            }
            if !self.take_calls(now) {
                break;
            }
        }
    }

    fn read_peers(&mut self, now: Instant) {
        let Dispatcher { node, index, peers, for_siblings, .. } = &mut self.dispatcher;
        peers.read(&mut self.scratch, now, |envelope| {
            let owner = envelope.to.endpoint.worker(node.config.threads);
            if owner == *index {
                self.worker.notice_standstill(node.now());
                self.worker.handle(now, Input::Envelope(envelope));
            } else {
                for_siblings[usize::from(owner)].push(Mail::Input(Input::Envelope(envelope)));
            }
        });
    }

    /// Sends the other workers their mail, and handles this one's. Says whether there was any.
    fn exchange_mail(&mut self, now: Instant) -> bool {
        self.dispatcher.flush_siblings();
        self.receiver.collect(&mut self.mail);
        let any = !self.mail.is_empty();
        self.handle_mail(now);
        any
    }

    fn handle_mail(&mut self, now: Instant) {
        self.pacer.count(self.mail.len());
        self.worker.notice_standstill(self.dispatcher.node.now());
        for mail in self.mail.drain(..) {
            match mail {
                Mail::Input(input) => {
                    if let Input::Disk(event) = &input {
                        self.dispatcher.node.disk.note_taken(event);
                    }
                    self.worker.handle(now, input);
                }
                Mail::Forwarded(forwarded) => {
                    let ticket = forwarded.ticket;
                    match forwarded.admit(self.clients.users_edition()) {
                        Ok(request) => self.worker.handle(now, Input::Request(ticket, request)),
                        Err(answer) => {
                            let refusal = Effect::Answer(ticket, answer);
                            self.dispatcher.dispatch(refusal, &mut self.clients, now);
                        }
                    }
                }
                Mail::Outgoing(lane, envelope) => self.dispatcher.for_peers.push((lane, envelope)),
                Mail::Response(ticket, response) => {
                    if let Response::Answer(answer) = &*response {
                        self.clients.times.finish(ticket, answer, now);
                    }
                    self.clients.respond(ticket, *response);
                }
                Mail::Client(client) => self.clients.accept(client),
                Mail::Spooled(progress) => self.clients.note_spooled(*progress),
                Mail::PolicyChanged => {
                    let policy = self.dispatcher.node.authenticator.policy();
                    let edition = policy.users.edition;
                    if let Some(allowed) = self.clients.enforce(policy) {
                        self.worker.handle(now, Input::UsersEnforced { edition, allowed });
                    }
                }
                Mail::CacheAllowance(bytes) => self.worker.set_cache_allowance(bytes),
                Mail::Peer(peer) => self.dispatcher.peers.accept(*peer, now),
                Mail::Resolved(resolved) => self.dispatcher.peers.resolved(*resolved, now),
                Mail::DialFailed(peer) => {
                    self.dispatcher.peers.close_ping_link(peer, now);
                    self.worker.handle(now, Input::Unreachable(peer));
                }
                Mail::CloseClients => self.closing_clients = true,
                Mail::CloseIdleClients(count) => self.clients.close_idle(count, now),
                Mail::Exit => self.exiting = true,
            }
        }
    }

    /// Reads clients and starts their requests, while the turn's budget lasts. Says whether the
    /// worker was given anything.
    fn take_calls(&mut self, now: Instant) -> bool {
        if let Some(slots) = self.worker.slots().filter(|it| !it.is_clone_of(&self.clients.slots)) {
            self.clients.slots = slots.clone();
        }
        let mut given = false;
        while self.clients.may_have_calls() && !self.intake.is_spent() {
            let began = self.dispatcher.node.now();
            self.clients.note_time(began);
            self.worker.catch_up_clock(began);
            given |= self.take_call_batch(now);
            let ended = self.dispatcher.node.now();
            self.worker.catch_up_clock(ended);
            self.intake.spend(ended - began);
        }
        given
    }

    fn take_call_batch(&mut self, now: Instant) -> bool {
        let mut given = false;
        for _ in 0..CALLS_PER_CHECK {
            let is_shedding = self.worker.is_shedding();
            let mut refuses = |keys: &[&[u8]], is_read| {
                self.worker.refuses(keys, is_read, !self.intake.is_behind(), now)
            };
            let shedder = is_shedding.then_some(&mut refuses as &mut LoadShedder);
            let Some((ticket, call)) = self.clients.next_call(&mut self.scratch, shedder, now)
            else {
                continue;
            };
            let response = match call {
                Call::Request(request) => {
                    let Dispatcher { node, index, .. } = &self.dispatcher;
                    let coordinator = coordinator_of(&request, *index, node.config.memory);
                    if coordinator != *index {
                        let users_edition = self.clients.users_edition();
                        let mail = Mail::Forwarded(Forwarded { ticket, request, users_edition });
                        self.dispatcher.send_to_worker(coordinator, mail);
                        continue;
                    }
                    self.worker.handle(now, Input::Request(ticket, request));
                    given = true;
                    continue;
                }
                Call::Admin { verb, arguments } => {
                    match admin_commands::parse(&verb, &arguments, self.clients.users_edition()) {
                        Ok(request) => {
                            self.dispatcher.for_siblings[0]
                                .push(Mail::Input(Input::Admin(ticket, request)));
                            continue;
                        }
                        Err(error) => Response::Admin(Err(error)),
                    }
                }
                Call::Locate(key) => {
                    self.worker.handle(now, Input::Locate(ticket, key));
                    given = true;
                    continue;
                }
                Call::Verify { password, hashes } => {
                    self.dispatcher.node.authenticator.verify(
                        self.clients.address_of(ticket),
                        password,
                        hashes,
                        std::time::Instant::now() - self.clients.waited(ticket, now),
                        self.dispatcher.answer_later(ticket),
                    );
                    continue;
                }
                Call::EditUsers(edit, sender) => {
                    let answer = self.dispatcher.answer_later(ticket);
                    let since = std::time::Instant::now() - self.clients.waited(ticket, now);
                    self.dispatcher.node.authenticator.edit(ticket, edit, sender, since, answer);
                    continue;
                }
                Call::Moment => {
                    let agreed = self.worker.agreed_wall(self.dispatcher.node.now()).if_agreed();
                    let wall = system::wall_time();
                    Response::Moment(Moment { now, wall, agreed, serial: ticket.0 })
                }
                Call::Topology => Response::Topology(self.worker.topology(now).map(Box::new)),
                Call::SlowLog(call) => Response::SlowLog(self.dispatcher.node.slow_log.serve(call)),
                Call::InfoFields => Response::InfoFields(web::info_fields(&self.dispatcher.node)),
            };
            self.clients.respond(ticket, response);
        }
        given
    }
}

impl Dispatcher {
    fn dispatch(&mut self, effect: Effect, clients: &mut Clients, now: Instant) {
        match effect {
            Effect::Answer(ticket, answer) if clients::is_console_ticket(ticket) => {
                self.node.console_requests.answer(ticket, ConsoleResponse::Answer(answer));
            }
            Effect::Admin(ticket, answer) if clients::is_console_ticket(ticket) => {
                self.node.console_requests.answer(ticket, ConsoleResponse::Admin(answer));
            }
            Effect::Answer(ticket, answer)
                if ticket != clients::NOBODY && clients::worker_of(ticket) != self.index =>
            {
                let response = Box::new(Response::Answer(answer));
                self.send_to_worker(clients::worker_of(ticket), Mail::Response(ticket, response));
            }
            Effect::Answer(ticket, answer) => {
                clients.times.finish(ticket, &answer, now);
                clients.respond(ticket, Response::Answer(answer));
            }
            Effect::Slow(ticket, stages) => clients.times.note_stages(ticket, stages),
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
                self.send_to_worker(clients::worker_of(ticket), Mail::Response(ticket, response));
            }
            Effect::Send(envelope) => {
                if let Some(envelope) = self.copy_throttle.admit(envelope, &self.node.copying, now)
                {
                    self.send(envelope);
                }
            }
            Effect::SendToAddress(address, envelope) => {
                self.peers.send(Target::Address(address), Lane::FOR_UNKNOWN_NODE, &envelope, now);
            }
            Effect::Disk(request) => self.for_disk.push(request),
            Effect::WorkerMessage(worker, message) => {
                self.send_to_worker(worker, Mail::Input(Input::WorkerMessage(message)))
            }
            Effect::Map(map) => {
                self.supersede_other_directories(map.cluster);
                self.node.events.set_map(map.clone());
                self.update_addresses(map);
            }
            Effect::Users(users) => self.node.authenticator.update(&users),
            Effect::Dispose(garbage) => self.node.disposer.dispose(garbage),
            Effect::Event(event) => self.node.acceptor.send(Notice::Event(event)),
            Effect::CompareQuarantined(id, forks) => {
                self.node.acceptor.send(Notice::CompareQuarantined(id, forks))
            }
            Effect::DeleteQuarantined(id, forks) => {
                self.node.acceptor.send(Notice::DeleteQuarantined(id, forks))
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

    /// Queues an envelope for its owner on this node, or for the worker that owns its lane.
    fn send(&mut self, envelope: Envelope) {
        let (address_book, workers) = (&self.node.address_book, self.node.config.threads);
        let next_hop = envelope.next_hop();
        if next_hop == address_book.node {
            let owner = envelope.to.endpoint.worker(workers);
            return self.send_to_worker(owner, Mail::Input(Input::Envelope(envelope)));
        }
        let lane = Lane::of(&envelope, workers, address_book.peers());
        let rank = match self.ranks.entry(next_hop) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                address_book.rank_of(*new.key()).map_or(0, |rank| *new.insert(rank))
            }
        };
        match lane.owner(rank, workers) {
            owner if owner == self.index => self.for_peers.push((lane, envelope)),
            owner => self.send_to_worker(owner, Mail::Outgoing(lane, envelope)),
        }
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
    fn flush(&mut self, now: Instant) {
        while let Some(envelope) = self.copy_throttle.take_due(now) {
            self.send(envelope);
        }
        if !self.for_disk.is_empty() {
            self.node.disk.submit(self.for_disk.drain(..));
        }
        self.flush_siblings();
        for (lane, envelope) in self.for_peers.drain(..) {
            self.peers.send(Target::Node(envelope.next_hop()), lane, &envelope, now);
        }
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
                mailbox.send_with(|waiting| {
                    let unread = waiting.len();
                    if unread >= BUSY_MAILBOX {
                        batch.retain(|mail| mail.is_worth_queueing_behind(unread));
                    }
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

impl Mail {
    fn is_worth_queueing_behind(&self, unread: usize) -> bool {
        match self {
            Mail::Input(Input::Envelope(envelope)) | Mail::Outgoing(_, envelope) => {
                unread < FULL_MAILBOX && !envelope.message.is_expendable()
            }
            _ => true,
        }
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
        let page = Request::Continuation { begun: Instant(0), is_pipelined: false, request };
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
