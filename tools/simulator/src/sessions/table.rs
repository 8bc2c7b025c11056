//! One worker's table of connections, driven as a server's turn drives it.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use tallyport_connections::{
    ClientLoad, Clients, Host, NewConnection, Origin, Route,
    pipe::{self, Pipe},
    spool::MemoryDisk,
};
use tallyport_model::{
    Instant, Timestamp, coverage,
    request::{Request, Ticket},
    step::Op,
};
use tallyport_node::{Worker, standstill::MAX_SLEEP};
use tallyport_redis::{Call, Moment, Response, limits::BUFFER_BYTES};

use super::client::Client;
use crate::{
    cluster::Cluster,
    history::History,
    machine::{Process, Thread},
    promise::{Promise, Verdict, Violation, ensure},
    rng::{SeededRng, Time},
};

/// A table that still has something to do after so many turns in one instant is spinning.
const MAX_TURNS: usize = 1_000_000;
/// A connection begins to move at one in this many drives.
const DRIVES_PER_MOVE: usize = 32;

pub struct Table {
    pub machine: usize,
    pub worker: usize,
    /// This differs once the node has restarted or been suspended, which ends its connections.
    clock_origin: u64,
    pub clients: Clients<Pipe>,
    load: Arc<ClientLoad>,
    disk: MemoryDisk,
    scratch: Vec<u8>,
    pub open: BTreeMap<usize, Client>,
    /// The connections that have yet to be accepted, and when each was made.
    listen_queue: Vec<(usize, Pipe, Time)>,
    /// Whether its budget is so small that a few commands can exceed what no disk would relieve.
    may_evict: bool,
    /// How many of its evictions have been matched with a connection that has ended.
    evictions_seen: u64,
    drives: usize,
    pub due: Time,
    /// When it last ran, and the wall time then.
    told: Option<(Instant, Option<[i64; 2]>)>,
}

impl Table {
    /// Its limits are often so small that a few commands reach them.
    pub fn new(machine: usize, worker: usize, process: &Process, rng: &mut SeededRng) -> Table {
        let budget = rng.pick(&[32 << 20, 32 << 20, 64 << 10, 8 << 10]);
        let (load, jobs) = ClientLoad::new(1, budget);
        let (load, mut disk) = (Arc::new(load), MemoryDisk::new(jobs));
        disk.room = rng.pick(&[usize::MAX / 2, 0]);
        Table {
            machine,
            worker,
            clock_origin: process.clock.origin,
            clients: Clients::new(load.clone(), 0, Arc::default(), rng.pick(&[3, 2048])),
            load,
            disk,
            scratch: vec![0; BUFFER_BYTES],
            open: BTreeMap::new(),
            listen_queue: Vec::new(),
            may_evict: budget < 1 << 20,
            evictions_seen: 0,
            drives: 0,
            due: Time::NEVER,
            told: None,
        }
    }

    pub fn process<'a>(&self, cluster: &'a Cluster) -> Option<&'a Process> {
        let process = cluster.machines[self.machine].process.as_ref();
        process.filter(|process| process.clock.origin == self.clock_origin)
    }

    pub fn connect(&mut self, number: usize, now: Time, rng: &mut SeededRng) {
        let (socket, peer) = pipe::open(rng.pick(&[1 << 20, 1 << 20, 300]));
        self.open.insert(number, Client::new(number, self.machine, peer, rng));
        self.listen_queue.push((number, socket, now));
    }

    /// Ends those of the chosen connections that wait for nothing.
    pub fn hang_up_idle(&mut self, is_chosen: impl Fn(usize) -> bool) {
        self.open.retain(|&number, client| {
            let is_kept = client.first_unanswered().is_some() || !is_chosen(number);
            if let Some(key) = client.key().filter(|_| !is_kept) {
                self.clients.note_event(key, |_| true);
            }
            is_kept
        });
    }

    /// Takes turns until there is nothing more to do at this instant. Returns the calls that were made.
    pub fn drive(
        &mut self,
        cluster: &mut Cluster,
        rng: &mut SeededRng,
    ) -> Result<Vec<(usize, Ticket)>, Violation> {
        let mut calls = Vec::new();
        let Some(process) = self.process(cluster) else { return Ok(calls) };
        let (clock, paused_until, workers) =
            (process.clock, process.paused_until, process.threads.len());
        if paused_until > cluster.now {
            self.due = paused_until;
            return Ok(calls);
        }
        let now = clock.read(cluster.now);
        self.load.set_cut_off(process.threads[0].worker.is_cut_off());
        self.open.values_mut().for_each(|client| {
            client.may_be_sent_away |= self.load.is_cut_off() && client.is_cluster_mode()
        });
        self.clients.note_time(now);
        for (number, socket, made) in self.listen_queue.drain(..) {
            let client = self.open.get_mut(&number).expect("it waits for replies");
            client.accept(self.clients.next_key());
            self.load.connections[0].fetch_add(1, Relaxed);
            let (id, is_cluster_mode, waited) =
                (number as u64, client.is_cluster_mode(), now - clock.read(made));
            self.clients.accept(NewConnection {
                socket,
                address: None,
                id,
                is_cluster_mode,
                waited,
            });
        }
        self.drives += 1;
        if self.drives.is_multiple_of(DRIVES_PER_MOVE) {
            let chosen = self.drives / DRIVES_PER_MOVE % self.open.len().max(1);
            let key = self.open.values().nth(chosen).and_then(Client::key);
            key.into_iter().for_each(|key| self.clients.begin_move(key, 0, now));
        }
        for turns in 0.. {
            ensure!(turns < MAX_TURNS, Recovers, "the connections of m{} spin", self.machine);
            if !self.collect_events(rng) && turns > 0 {
                break;
            }
            for Started { ticket, request, exchanges, moves } in
                self.take_calls(cluster, now, rng)?
            {
                let worker = (self.worker + moves) % workers;
                calls.push((cluster.request_for(self.machine, worker, request, exchanges), ticket));
            }
            self.clients.flush(now);
            self.finish_move(cluster, now);
            self.serve_clients(cluster, now, clock.read(paused_until))?;
        }
        let due = self.clients.deadline().into_iter().fold(now + MAX_SLEEP, Instant::min);
        let reads =
            self.open.values().map(|client| client.reads_from).filter(|&it| it > cluster.now);
        self.due = reads.fold(clock.when(due), Time::min).max(Time(cluster.now.0 + 1));
        Ok(calls)
    }

    /// This table has no sibling, so it takes a mover back, under the key that has just been freed.
    /// The next worker coordinates that connection's requests from then on.
    fn finish_move(&mut self, cluster: &mut Cluster, now: Instant) {
        // Which worker it is leaving is not known until it has been taken.
        let Some(mover) = self.clients.take_mover(Timestamp(0), now) else { return };
        let key = Some(self.clients.next_key());
        let client = self.open.values_mut().find(|it| it.key() == key).expect("it is open");
        let process = cluster.machines[self.machine].process.as_mut().expect("it is running");
        let [from, to] = [0, 1].map(|it| (self.worker + client.moves + it) % process.threads.len());
        let clock = process.threads[from].latest_timestamp();
        process.threads[to].observe(now, self.clients.adopt(mover, now).max(clock));
        client.moves += 1;
    }

    /// Says whether there is anything to do. A read may end in the middle of a command.
    fn collect_events(&mut self, rng: &mut SeededRng) -> bool {
        for client in self.open.values() {
            if client.peer.unread() > 0 && rng.chance(0.2) {
                client.peer.cut_next_read(1 + rng.below(client.peer.unread()));
            }
            if let Some(key) = client.key().filter(|_| client.peer.has_event()) {
                self.clients.note_event(key, Pipe::collect_event);
            }
        }
        while let Some(progress) = self.disk.work() {
            self.clients.note_spooled(progress).expect("this disk loses nothing");
        }
        self.clients.is_busy()
    }

    fn take_calls(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        rng: &mut SeededRng,
    ) -> Result<Vec<Started>, Violation> {
        let process = cluster.machines[self.machine].process.as_mut().expect("it is running");
        let wall = process.wall(cluster.now);
        let Thread { worker, intake, .. } = &mut process.threads[self.worker];
        // A session asks the time only once in an instant.
        let told = self.told.filter(|&(then, _)| then == now);
        let agreed = told.map_or_else(|| worker.agreed_wall(now).if_agreed(), |(_, it)| it);
        self.told = Some((now, agreed));
        let told = worker.tell_time(now, wall);
        let (open, history, started) = (&self.open, &mut cluster.history, Vec::new());
        let mut host =
            Recorder { open, history, rng, now, wall, told, agreed, started, verdict: Ok(()) };
        self.clients.take_calls((worker, intake), &mut host, &mut self.scratch, now);
        host.verdict.map(|()| host.started)
    }

    /// Lets the clients read, and forgets those whose connections have ended.
    fn serve_clients(&mut self, cluster: &mut Cluster, now: Instant, resumed: Instant) -> Verdict {
        for (number, client) in &mut self.open {
            let session = client.key().and_then(|key| self.clients.session(key));
            if let Some((key, session)) = client.key().zip(session) {
                client.note_backlog(self.clients.has_backlog(key), session, now);
            }
            if let Some(session) = session.filter(|_| client.first_unanswered().is_some()) {
                let broken = |it| Promise::Consistent.broken(format!("connection {number}: {it}"));
                session.verify().map_err(broken)?;
                client.note_read(session.received(), now);
            }
            client.take_replies(cluster, now, resumed)?;
        }
        for (number, client) in self.open.extract_if(.., |_, it| it.peer.has_output_ended()) {
            if let Some(key) = client.key() {
                client.check_departure(&cluster.history)?;
                self.clients.note_event(key, |_| true);
            } else {
                coverage::reached("connections: a client is closed for want of memory");
                self.evictions_seen += 1;
                let is_evicted = self.may_evict && self.evictions_seen <= self.clients.evicted();
                ensure!(is_evicted, Answered, "m{} hung up on connection {number}", self.machine);
            }
        }
        Ok(())
    }
}

struct Started {
    ticket: Ticket,
    request: Request,
    exchanges: Vec<usize>,
    /// How many times its connection has moved.
    moves: usize,
}

/// Notes in the history what each call is for, and gathers the requests.
struct Recorder<'a> {
    open: &'a BTreeMap<usize, Client>,
    history: &'a mut History,
    rng: &'a mut SeededRng,
    now: Instant,
    wall: Timestamp,
    told: Timestamp,
    agreed: Option<[i64; 2]>,
    started: Vec<Started>,
    verdict: Verdict,
}

impl Host for Recorder<'_> {
    fn now(&self) -> Instant {
        self.now
    }

    /// Every listing runs, so that it is judged.
    fn is_node_alone(&self, _: &Worker) -> bool {
        true
    }

    fn latest_time(&self, _: &Worker, _: Instant) -> Option<i64> {
        self.agreed.map(|[_, latest]| latest)
    }

    fn start(&mut self, call: Call, origin: Origin, _: &Worker, now: Instant) -> Route {
        let (key, ends) = origin.commands().expect("no simulated client takes a snapshot");
        let client = self.open.values().find(|it| it.key() == Some(key)).expect("it is open");
        let (exchanges, latest) =
            (client.exchanges_at(ends.iter().copied()), self.agreed.map(|it| it[1]));
        match call {
            Call::Moment => {
                exchanges.iter().for_each(|&it| self.history.exchanges[it].note_time(latest));
                let to_scripts = crate::rng::millis_of(self.told);
                client
                    .open_exchanges()
                    .for_each(|it| self.history.note_told(it, latest, to_scripts));
                let (wall, agreed, serial) = (self.wall, self.agreed, self.rng.bits());
                Route::Answered(Response::Moment(Moment {
                    now,
                    wall,
                    told: self.told,
                    agreed,
                    serial,
                }))
            }
            Call::Request(request) => {
                let inner = match &request {
                    Request::Continuation { request, .. } => request,
                    request => request,
                };
                // A question about outages carries no statement, so it starts no lifetime.
                for &exchange in exchanges.iter().filter(|_| *inner != Request::Outages) {
                    self.history.note_start(exchange, latest);
                }
                if let Request::Write { idempotency_key: None, .. } | Request::MergedWrite { .. } =
                    inner
                    && let Some(stale) = client.first_abandoned(&exchanges)
                {
                    let detail =
                        format!("exchange {stale} writes without an ID after a long pause");
                    self.verdict = Err(Promise::PipelineOrder.broken(detail));
                }
                // No statement is answered from a request that only gives up reservations, or waits.
                let only_reserves = matches!(inner, Request::Read(steps) if steps.iter().all(|it| matches!(it.op().to_op(), Op::Reserve(_))));
                let only_waits = matches!(inner, Request::ScriptTime { .. });
                let exchanges = if only_reserves || only_waits { Vec::new() } else { exchanges };
                self.started.push(Started {
                    ticket: origin.ticket,
                    request,
                    exchanges,
                    moves: client.moves,
                });
                Route::Elsewhere
            }
            call => panic!("no simulated command makes {call:?}"),
        }
    }
}
