//! The tables of connections of every worker of every running node, and a client's end of a connection.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tallyport_connections::{
    ClientLoad, Clients, Host, Mover, NewConnection, Origin, Route,
    pipe::{self, Peer, Pipe},
    spool::MemoryDisk,
    tickets,
};
use tallyport_model::{
    Instant,
    request::{Request, Ticket},
};
use tallyport_node::Worker;
use tallyport_redis::{Call, Moment, Response, limits::BUFFER_BYTES};

use crate::{
    machine::{Process, Thread},
    promise::{Verdict, ensure},
    run::Run,
    statement::Reply,
};

/// Tables that still have something to do after so many turns in one instant are spinning.
const MAX_TURNS: usize = 100_000;
/// One connection of a node is asked to move to another worker in one of this many drives.
const DRIVES_PER_MOVE: usize = 5;

pub struct Connection {
    peer: Peer,
    partial_reply: Vec<u8>,
}

impl Connection {
    /// Sends inline commands, and returns how many they are.
    pub fn send(&self, commands: &str) -> usize {
        self.peer.send(commands.replace("; ", "\r\n") + "\r\n");
        commands.split("; ").count()
    }

    pub fn take_replies(&mut self) -> Vec<Reply> {
        self.partial_reply.extend(self.peer.take_output());
        let (mut rest, mut replies, mut taken) = (&self.partial_reply[..], Vec::new(), 0);
        while let Some(reply) = Reply::parse(&mut rest) {
            taken = self.partial_reply.len() - rest.len();
            replies.push(reply);
        }
        self.partial_reply.drain(..taken);
        replies
    }

    pub fn is_closed(&self) -> bool {
        self.peer.is_closed()
    }
}

struct Server {
    /// This differs once the node has restarted or been suspended, which ends its connections.
    clock_origin: u64,
    load: Arc<ClientLoad>,
    /// It has no room.
    _disk: MemoryDisk,
    tables: Vec<Clients<Pipe>>,
    /// No table has a higher key.
    highest_key: usize,
    /// The calls in flight, with their tickets.
    calls: Vec<(usize, Ticket)>,
    /// The connections that are between two tables until the next drive.
    movers: Vec<Mover<Pipe>>,
    drives: usize,
    scratch: Vec<u8>,
}

#[derive(Default)]
pub struct Servers(BTreeMap<usize, Server>);

impl Servers {
    /// A connection to any worker of any node, unless none is running.
    pub fn connect(&mut self, run: &mut Run) -> Option<Connection> {
        let chosen = run.rng.below(self.0.len().max(1));
        let server = self.0.values_mut().nth(chosen)?;
        let (worker, (socket, peer)) = (run.rng.below(server.tables.len()), pipe::open(1 << 20));
        server.load.connections[worker].fetch_add(1, Relaxed);
        server.highest_key = server.highest_key.max(server.tables[worker].next_key());
        let (id, waited) = (run.rng.bits(), Duration::ZERO);
        let new = NewConnection { socket, address: None, id, is_cluster_mode: false, waited };
        server.tables[worker].accept(new);
        Some(Connection { peer, partial_reply: Vec::new() })
    }

    pub fn drive(&mut self, run: &mut Run) -> Verdict {
        self.0.retain(|&machine, server| {
            let process = run.cluster.machines[machine].process.as_ref();
            process.is_some_and(|process| process.clock.origin == server.clock_origin)
        });
        for machine in run.cluster.running() {
            let process = run.cluster.machines[machine].process.as_mut().expect("it is running");
            if process.paused_until <= run.cluster.now {
                self.0
                    .entry(machine)
                    .or_insert_with(|| Server::new(process))
                    .drive(machine, run)?;
            }
        }
        Ok(())
    }
}

impl Server {
    fn new(process: &mut Process) -> Server {
        let workers = process.threads.len() as u16;
        let (load, jobs) = ClientLoad::new(workers, 32 << 20);
        let (load, mut disk, policy) = (Arc::new(load), MemoryDisk::new(jobs), Arc::default());
        disk.room = 0;
        process.threads.iter_mut().for_each(|it| it.worker.set_subscribers(load.clone()));
        let table = |worker| Clients::new(load.clone(), worker, Arc::clone(&policy), 2048);
        Server {
            clock_origin: process.clock.origin,
            tables: (0..workers).map(table).collect(),
            load,
            _disk: disk,
            highest_key: 0,
            calls: Vec::new(),
            movers: Vec::new(),
            drives: 0,
            scratch: vec![0; BUFFER_BYTES],
        }
    }

    /// No load here is high enough to move a connection, so each is asked in turn.
    fn move_connections(&mut self, threads: &mut [Thread], now: Instant) {
        for mover in self.movers.drain(..) {
            let to = usize::from(mover.to);
            let table = &mut self.tables[to];
            self.highest_key = self.highest_key.max(table.next_key());
            threads[to].observe(now, table.adopt(mover, now));
        }
        self.drives += 1;
        if self.drives.is_multiple_of(DRIVES_PER_MOVE) {
            let (turn, workers) = (self.drives / DRIVES_PER_MOVE, self.tables.len());
            let key = turn / workers % (self.highest_key + 1);
            self.tables[turn % workers].begin_move(key, ((turn + 1) % workers) as u16, now);
        }
    }

    fn drive(&mut self, machine: usize, run: &mut Run) -> Verdict {
        let cluster = &mut run.cluster;
        let process = cluster.machines[machine].process.as_mut().expect("it is running");
        let (now, wall) = (process.clock.read(cluster.now), process.wall(cluster.now));
        self.move_connections(&mut process.threads, now);
        for table in &mut self.tables {
            table.note_time(now);
            (0..=self.highest_key).for_each(|key| table.note_event(key, Pipe::collect_event));
        }
        self.calls.retain(|&(call, ticket)| {
            let Some(answer) = cluster.history.answer_for_session(call) else { return true };
            self.tables[usize::from(tickets::worker_of(ticket))]
                .respond(ticket, Response::Answer(answer));
            false
        });
        let mut started = Vec::new();
        for turns in 1.. {
            ensure!(turns < MAX_TURNS, Recovers, "the connections of m{machine} spin");
            for (table, thread) in self.tables.iter_mut().zip(&mut process.threads) {
                let Thread { worker, intake, .. } = thread;
                let agreed = worker.agreed_wall(now).if_agreed();
                let moment = Moment {
                    now,
                    wall,
                    told: worker.tell_time(now, wall),
                    agreed,
                    serial: run.rng.bits(),
                };
                let host = &mut Gatherer { moment, started: &mut started };
                table.take_calls((worker, intake), host, &mut self.scratch, now);
                table.flush(now);
                self.movers.extend(table.take_mover(thread.latest_timestamp(), now));
            }
            if !self.tables.iter().any(Clients::is_busy) {
                break;
            }
        }
        for (ticket, request) in started {
            let worker = tickets::worker_of(ticket).into();
            self.calls.push((cluster.request_for(machine, worker, request, Vec::new()), ticket));
        }
        Ok(())
    }
}

struct Gatherer<'a> {
    moment: Moment,
    started: &'a mut Vec<(Ticket, Request)>,
}

impl Host for Gatherer<'_> {
    fn now(&self) -> Instant {
        self.moment.now
    }

    fn start(&mut self, call: Call, origin: Origin, _: &Worker, _: Instant) -> Route {
        match call {
            Call::Moment => {
                self.moment.serial = self.moment.serial.wrapping_add(1);
                Route::Answered(Response::Moment(self.moment))
            }
            Call::Request(request) => {
                self.started.push((origin.ticket, request));
                Route::Elsewhere
            }
            call => panic!("no simulated command makes {call:?}"),
        }
    }
}
