//! The [surroundings](Surroundings) of a worker's turns. Each turn takes in all that has arrived, and then
//! sends: one batch to the disk, one to the links, and one write to each client.
//!
//! System calls and wake-ups cost more than the work that they carry, so the busier the node, the
//! more each turn holds and the less each request costs.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
    vec::Drain,
};

use mio::Events;
use tallyport_connections::{Clients, Host, Origin, Route, tickets};
use tallyport_model::{
    ClusterId, GroupId, Instant, Timestamp,
    disk::{DiskRequest, Stop},
    frame::Frame,
    health::NodeMetrics,
    placement::ShardMap,
    request::{Request, Snapshots, Ticket},
    rows::{Query, Row},
};
use tallyport_node::{Effect, Input, IntakeBudget, Surroundings, Worker, standstill::MAX_SLEEP};
use tallyport_redis::{Call, Location, Moment, Response};

use crate::{
    auth,
    clients::{console_requests::ConsoleResponse, sockets, timing::RequestTimes},
    mail::{Forwarded, Mail, Mailbags, Notice},
    mailbox::{MAIL, MailboxReceiver},
    net::socket::Socket,
    observe::audit,
    observe::metrics::MetricsPublisher,
    peers::CopyThrottle,
    resources::memory::Shares,
    shared::Shared,
    system, web,
    worker::{admin_commands, cpu_account::CpuAccount, pacing::Tally},
};

/// The most that one read takes from a client.
const READ_BUFFER_BYTES: usize = 1 << 20;
/// The most sockets attended to in one turn. The rest keep their place for the next.
const EVENTS_PER_TURN: usize = 1024;

/// One worker, with the sockets and the mailbox that feed it.
pub struct Driver {
    worker: Worker,
    shell: Shell,
    events: Events,
    /// When it needs a turn, if nothing arrives.
    due: Instant,
}

/// What a turn must know of the thread that takes it.
#[derive(Clone, Copy, Default)]
pub struct TurnTerms {
    /// If the thread has no other worker, its number and the time that it has spent on polling.
    pub own_thread: Option<(u16, Duration)>,
}

/// All that a driver has besides the worker.
struct Shell {
    receiver: MailboxReceiver<Mail>,
    clients: Clients<Socket>,
    /// How many of them had been closed for want of memory when that was last logged.
    logged_evictions: u64,
    dispatcher: Dispatcher,
    scratch: Vec<u8>,
    mail: Vec<Mail>,
    terms: TurnTerms,
    tally: Tally,
    cpu: CpuAccount,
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
    copy_throttle: CopyThrottle,
    for_siblings: Mailbags,
    for_peers: Vec<Frame>,
    for_disk: Vec<DiskRequest>,
    /// The last map whose addresses were learnt.
    map: Option<Arc<ShardMap>>,
}

impl Driver {
    pub fn new(
        node: Arc<Shared>,
        index: u16,
        worker: Worker,
        receiver: MailboxReceiver<Mail>,
    ) -> Driver {
        let max_requests = Shares::of(node.config.memory).small_requests(node.config.threads);
        let policy = node.authenticator.policy();
        let shell = Shell {
            clients: Clients::new(node.clients.clone(), index, policy, max_requests),
            logged_evictions: 0,
            dispatcher: Dispatcher {
                times: RequestTimes::new(node.slow_log.clone(), index.into()),
                for_siblings: Mailbags::new(&node.mailboxes),
                for_peers: Vec::new(),
                copy_throttle: CopyThrottle::default(),
                for_disk: Vec::new(),
                map: None,
                node,
                index,
            },
            receiver,
            scratch: vec![0; READ_BUFFER_BYTES],
            mail: Vec::new(),
            terms: TurnTerms::default(),
            tally: Tally::default(),
            cpu: CpuAccount::default(),
            intake: IntakeBudget::default(),
            closing_clients: false,
            stopping_publisher: false,
            exiting: false,
            metrics: MetricsPublisher::default(),
        };
        Driver { worker, shell, events: Events::with_capacity(EVENTS_PER_TURN), due: Instant(0) }
    }

    /// Acts on what the disk held. Worker 0 must do so before any client is let in, since the
    /// users are among it.
    pub fn apply_recovered_state(&mut self) {
        let now = self.shell.dispatcher.node.now();
        self.worker.turn(&mut self.shell, now);
    }

    pub fn receiver(&self) -> &MailboxReceiver<Mail> {
        &self.shell.receiver
    }

    /// When it needs a turn, unless mail comes or its sockets have something.
    pub fn due(&self) -> Instant {
        self.due
    }

    /// Collects the events of its clients' sockets for the next turn.
    pub fn look_at_sockets(&mut self) {
        if self.events.is_empty() {
            self.shell.receiver.poll(Duration::ZERO, &mut self.events);
        }
        match self.events.iter().any(|event| event.token() != MAIL) {
            true => self.due = Instant(0),
            false => self.events.clear(),
        }
    }

    pub fn has_work(&self, now: Instant) -> bool {
        self.due <= now || self.shell.receiver.has_mail()
    }

    /// Whether it has received [`Mail::Exit`].
    pub fn is_exiting(&self) -> bool {
        self.shell.exiting
    }

    /// Takes one turn. Unless the worker has a thread to itself, the caller must then write the links.
    pub fn turn(&mut self, terms: TurnTerms, now: Instant) -> Tally {
        let Driver { worker, shell, events, due } = self;
        tallyport_redis::renew_compiling_time();
        shell.terms = terms;
        shell.cpu.begin_turn(terms.own_thread);
        shell.note_events(events, now);
        events.clear();
        worker.set_connections(shell.clients.connection_count());
        worker.set_slow_threshold(shell.dispatcher.node.slow_log.threshold());
        worker.turn(shell, now);

        let ended = shell.dispatcher.node.now();
        shell.cpu.end_turn(ended - now);
        if worker.take_engine_lag() {
            shell.dispatcher.node.activity.engine_lags.store(true, Relaxed);
        }
        shell.clients.balance(ended - now, ended);
        let (node, registry) = (&shell.dispatcher.node, shell.receiver.registry());
        sockets::hand_over(&mut shell.clients, worker, registry, node, ended);
        *due = shell.deadline(worker, ended);
        std::mem::take(&mut shell.tally)
    }
}

impl Surroundings for Shell {
    fn clocks(&self) -> (Instant, Timestamp) {
        system::both_clocks(|| self.dispatcher.node.now())
    }

    fn cpu_time(&self) -> Duration {
        self.cpu.read(system::thread_cpu_time)
    }

    fn note_metrics(&mut self, metrics: NodeMetrics, now: Instant) {
        self.dispatcher.node.copying.note_metrics(metrics, now);
    }

    fn try_load(&mut self, group: GroupId, query: &Query) -> Option<Vec<Row>> {
        self.dispatcher.node.disk.try_load(group, query)
    }

    fn collect(&mut self, _: Instant) -> bool {
        self.dispatcher.for_siblings.send();
        if self.mail.is_empty() {
            self.receiver.collect(&mut self.mail);
        }
        !self.mail.is_empty()
    }

    fn hand_over(&mut self, worker: &mut Worker, now: Instant) {
        self.handle_mail(worker, now);
    }

    fn take_calls(&mut self, worker: &mut Worker, now: Instant) -> bool {
        let Shell { clients, intake, dispatcher, scratch, .. } = self;
        clients.take_calls((worker, intake), dispatcher, scratch, now)
    }

    fn send(&mut self, frame: Frame, now: Instant) {
        self.dispatcher.send_when_allowed(frame, now);
    }

    fn carry_out(&mut self, effects: Drain<Effect>, now: Instant) {
        for effect in effects.as_slice() {
            if let Effect::Answer(ticket, _) = effect {
                self.clients.prefetch(*ticket);
            }
        }
        effects.for_each(|effect| self.dispatcher.dispatch(effect, &mut self.clients, now));
    }

    fn answer_reads(&mut self, snapshots: &Snapshots, now: Instant) {
        let Shell { clients, dispatcher, .. } = self;
        snapshots.tickets().for_each(|ticket| clients.prefetch(ticket));
        for (ticket, snapshot) in snapshots.iter() {
            if tickets::is_console_ticket(ticket) || tickets::worker_of(ticket) != dispatcher.index
            {
                dispatcher.dispatch(Effect::Answer(ticket, snapshot.to_answer()), clients, now);
                continue;
            }
            dispatcher.times.finish_read(ticket, now);
            clients.respond_to_read(ticket, snapshot);
        }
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
    fn note_events(&mut self, events: &Events, now: Instant) {
        self.clients.note_time(now);
        for event in events.iter().filter(|event| event.token() != MAIL) {
            self.tally.inputs += 1;
            self.tally.messages += 1;
            self.clients.note_event(event.token().0, |socket| {
                socket.handle_event(event);
                event.is_error() || event.is_write_closed()
            });
        }
    }

    fn deadline(&self, worker: &Worker, now: Instant) -> Instant {
        if self.clients.is_busy() {
            return now;
        }
        let throttle = &self.dispatcher.copy_throttle;
        let deadlines = [worker.deadline(), throttle.deadline(), self.clients.deadline()];
        deadlines.into_iter().flatten().fold(now + MAX_SLEEP, Ord::min)
    }

    /// If requests are being refused, returns the time that went on writing to clients.
    fn send_output(&mut self, worker: &mut Worker, now: Instant) -> Duration {
        if self.dispatcher.index == 0 {
            self.dispatcher.node.clients.set_cut_off(worker.is_cut_off());
        }

        // Send output: to the disk, the other workers and the peers, and last to the clients.
        self.dispatcher.flush(self.terms, now);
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

    fn handle_mail(&mut self, worker: &mut Worker, now: Instant) {
        for mut mail in self.mail.drain(..) {
            self.tally.inputs += usize::from(!matches!(mail, Mail::Input(Input::Disk(_))));
            self.tally.messages += mail.weight();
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
                Mail::Packets(counts) => {
                    counts.into_iter().for_each(|(peer, count)| worker.note_packets(peer, count))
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
            Call::Admin { verb, arguments, .. } if verb == crate::errands::VERB => {
                self.node.errands.ask(arguments, users_edition, self.answer_later(ticket));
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
                let (present, wall) = system::both_clocks(|| self.node.now());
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
    fn send_when_allowed(&mut self, frame: Frame, now: Instant) {
        if let Some(frame) = self.copy_throttle.admit(frame, &self.node.copying, now) {
            self.send(frame);
        }
    }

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
            Effect::Send(frame) => self.send_when_allowed(frame, now),
            Effect::SendToAddress(address, frame) => self.node.network.send_letter(address, frame),
            Effect::Links(order) => self.node.network.obey(order),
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

    /// Queues a frame for its owner on this node, or for the links.
    #[inline]
    fn send(&mut self, frame: Frame) {
        let to = frame.route().to;
        if to.node != self.node.address_book.node {
            return self.for_peers.push(frame);
        }
        self.send_to_worker(to.index % self.node.config.threads, Mail::Input(Input::Frame(frame)));
    }

    fn answer_later(&self, ticket: Ticket) -> auth::OnResponse {
        let mailbox = self.node.mailboxes[usize::from(self.index)].clone();
        Box::new(move |response| mailbox.send(Mail::Response(ticket, Box::new(response))))
    }

    fn send_to_worker(&mut self, worker: u16, mail: Mail) {
        self.for_siblings.add(worker, mail);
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
    fn flush(&mut self, terms: TurnTerms, now: Instant) {
        while let Some(frame) = self.copy_throttle.take_due(now) {
            self.send(frame);
        }
        if !self.for_disk.is_empty() {
            self.node.disk.submit(self.for_disk.drain(..));
        }
        self.for_siblings.send();
        self.node.network.post(&mut self.for_peers);
        if terms.own_thread.is_some() {
            self.node.network.write(now);
        }
    }
}

/// The worker that coordinates a request from a client of this one. A coordinator fetches one page of
/// history at a time, so only as many of them take such requests as the node has room for pages.
/// The first worker keeps count of all the pages of backups.
pub fn coordinator_of(request: &Request, worker: u16, memory: usize) -> u16 {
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
