//! Clients that speak Redis to the same [`Session`] that a server runs, and may pipeline.
//!
//! Each request that a session makes is a call in the history like any other. What the client sent
//! and read is recorded too, as an [`Exchange`] for each statement.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use tallyport_model::{
    Instant, ReplicaId, SlotMap, coverage, placement::Topology, request::Request,
};
use tallyport_redis::{Call, CallId, Moment, Response, Session};

use crate::{
    cluster::Cluster,
    history::Exchange,
    machine::{ANSWER_WITHIN, Process},
    promise::{Promise, Verdict, ensure},
    rng::SeededRng,
    statement::{Reply, Statement},
    trace::say,
};

/// Clients share about this many connections. A session widens its batches as they succeed, so a
/// connection must be used for a while to reach wide ones.
const SHARED_CONNECTIONS: usize = 6;

/// The open connections, by the number of the first exchange of each.
#[derive(Default)]
pub struct Connections {
    open: BTreeMap<usize, Connection>,
    /// The connection that waits for each call, and its session's name for that call.
    awaited: BTreeMap<usize, (usize, CallId)>,
}

struct Connection {
    session: Session,
    machine: usize,
    worker: usize,
    /// This differs once the node has restarted or been suspended, which ends the connection.
    clock_origin: u64,
    /// What the client has sent and the node has not read, and how much the node has read.
    unread: VecDeque<u8>,
    bytes_read: u64,
    /// The beginning of a reply.
    partial_reply: Vec<u8>,
    unanswered: VecDeque<Unanswered>,
    is_unordered: bool,
    /// When the session last ran, and the wall time then.
    told: Option<(Instant, Option<[i64; 2]>)>,
}

struct Unanswered {
    exchange: usize,
    /// Where in the connection's input it ends, and when the node read that far.
    end: u64,
    read_at: Option<Instant>,
    replies: usize,
}

impl Connections {
    /// An exchange that is still to be answered by a node that is still running.
    pub fn unanswered(&self, cluster: &Cluster) -> Option<usize> {
        let live = self.open.values().filter(|connection| connection.process(cluster).is_some());
        live.filter_map(|connection| Some(connection.unanswered.front()?.exchange)).next()
    }

    /// Sends the statements together, on a connection that is open already or on a new one.
    pub fn send(
        &mut self,
        statements: Vec<Statement>,
        cluster: &mut Cluster,
        rng: &mut SeededRng,
    ) -> Verdict {
        let Some(number) = self.choose(cluster, rng) else { return Ok(()) };
        let connection = self.open.get_mut(&number).expect("it was just chosen");
        for statement in statements {
            let (exchange, mut bytes) = (cluster.history.exchanges.len(), Vec::new());
            let machine = connection.machine;
            say!(cluster, "m{machine} connection {number} exchange {exchange} {statement:?}");
            if let Statement::Unordered(is_on) = statement {
                connection.is_unordered = is_on;
            }
            let replies = statement.encode(&mut bytes);
            connection.unread.extend(bytes);
            let end = connection.bytes_read + connection.unread.len() as u64;
            connection.unanswered.push_back(Unanswered { exchange, end, read_at: None, replies });
            cluster.history.exchanges.push(Exchange::new(
                number,
                statement,
                connection.is_unordered,
            ));
        }
        self.drive(number, cluster, rng)
    }

    /// Gives an ended call's answer to its session. There is no verdict if no session made the call.
    pub fn resume(
        &mut self,
        call: usize,
        cluster: &mut Cluster,
        rng: &mut SeededRng,
    ) -> Option<Verdict> {
        let (number, id) = self.awaited.remove(&call)?;
        let answer = cluster.history.answer_for_session(call);
        let (Some(connection), Some(answer)) = (self.open.get_mut(&number), answer) else {
            return Some(Ok(()));
        };
        connection.session.respond(id, Response::Answer(answer));
        Some(self.drive(number, cluster, rng))
    }

    /// A node that is paused reads nothing, so its clients are left out.
    fn choose(&mut self, cluster: &Cluster, rng: &mut SeededRng) -> Option<usize> {
        let open = &mut self.open;
        let shares = cluster.setup.features.pipelines;
        open.retain(|_, it| it.process(cluster).is_some() && (shares || !it.unanswered.is_empty()));
        let place = rng.below(SHARED_CONNECTIONS);
        let shared = open.iter().rev().nth(place).filter(|_| shares && rng.chance(0.97));
        let machine = match shared {
            Some((_, connection)) => connection.machine,
            None => rng.pick(&cluster.in_service()),
        };
        let process = cluster.machines[machine].process.as_ref();
        let process = process.filter(|process| process.paused_until <= cluster.now)?;
        if let Some((&number, _)) = shared {
            return Some(number);
        }
        let number = cluster.history.exchanges.len();
        let connection = Connection {
            // Every other connection goes to the cluster-mode port.
            session: Session::new(number as u64).in_cluster_mode(number % 2 == 1),
            machine,
            worker: rng.bits() as usize,
            clock_origin: process.clock.origin,
            unread: VecDeque::new(),
            bytes_read: 0,
            told: None,
            partial_reply: Vec::new(),
            unanswered: VecDeque::new(),
            is_unordered: false,
        };
        open.insert(number, connection);
        Some(number)
    }

    /// Reads, runs and writes a connection, as a server does, until it has nothing more to do.
    fn drive(&mut self, number: usize, cluster: &mut Cluster, rng: &mut SeededRng) -> Verdict {
        let Connections { open, awaited } = self;
        let connection = open.get_mut(&number).expect("it is open");
        let Some(process) = connection.process(cluster) else { return Ok(()) };
        connection.session.set_slots(&SlotMap::even(cluster.setup.shards));
        let (now, wall) = (process.clock.read(cluster.now), process.wall(cluster.now));
        let worker = &process.threads[connection.worker % process.threads.len()].worker;
        // A session asks the time only once in an instant.
        let told = connection.told.filter(|&(then, _)| then == now);
        let agreed = told.map_or_else(|| worker.agreed_wall(now).if_agreed(), |(_, it)| it);
        connection.told = Some((now, agreed));
        let latest = agreed.map(|[_, latest]| latest);
        let resumed = process.clock.read(process.paused_until);
        loop {
            let has_read = connection.read(now, rng);
            while let Some((id, call)) = connection.session.poll(now) {
                match call {
                    Call::Moment => {
                        for exchange in connection.exchanges_of(id) {
                            cluster.history.exchanges[exchange].note_time(latest);
                        }
                        let moment = Moment { now, wall, agreed, serial: rng.bits() };
                        connection.session.respond(id, Response::Moment(moment));
                    }
                    Call::Request(request) => {
                        let exchanges = connection.exchanges_of(id);
                        // A question about outages carries no statement, so it starts no lifetime.
                        let is_question = matches!(&request,
                            Request::Continuation { request, .. } if **request == Request::Outages);
                        for &exchange in exchanges.iter().filter(|_| !is_question) {
                            cluster.history.note_start(exchange, latest);
                        }
                        let call = cluster.request_for(
                            connection.machine,
                            connection.worker,
                            request,
                            exchanges,
                        );
                        awaited.insert(call, (number, id));
                    }
                    Call::Topology => {
                        let process = connection.process(cluster).expect("it is running");
                        let topology = process.threads[0].worker.topology(now);
                        let topology = Response::Topology(topology.map(as_lister));
                        connection.session.respond(id, topology);
                    }
                    call => panic!("no simulated command makes {call:?}"),
                }
            }
            let broken =
                |detail| Promise::Consistent.broken(format!("connection {number}: {detail}"));
            connection.session.verify().map_err(broken)?;
            if !has_read && connection.session.output().is_empty() {
                return Ok(());
            }
            connection.take_replies(cluster, now, resumed)?;
        }
    }
}

/// Has a node answer for all keys on its cluster-mode port, so that the model can check every reply.
fn as_lister(mut topology: Topology) -> Box<Topology> {
    let (shard, me) = (Topology::LISTING_SHARD, topology.me.id);
    let assignment =
        Arc::make_mut(&mut topology.map).groups.get_mut(&shard).expect("it is a shard");
    Arc::make_mut(assignment).target[0] = ReplicaId::new(me, 0);
    topology.leaders[usize::from(shard.0)] = me;
    Box::new(topology)
}

impl Connection {
    fn process<'a>(&self, cluster: &'a Cluster) -> Option<&'a Process> {
        let process = cluster.machines[self.machine].process.as_ref();
        process.filter(|process| process.clock.origin == self.clock_origin)
    }

    /// Gives the session some of the input, which may end in the middle of a command.
    fn read(&mut self, now: Instant, rng: &mut SeededRng) -> bool {
        if self.unread.is_empty() || !self.session.wants_input() {
            return false;
        }
        let count =
            if rng.chance(0.8) { self.unread.len() } else { 1 + rng.below(self.unread.len()) };
        self.session.receive(&Vec::from_iter(self.unread.drain(..count)), now);
        self.bytes_read += count as u64;
        for statement in self.unanswered.iter_mut().filter(|it| it.end <= self.bytes_read) {
            statement.read_at.get_or_insert(now);
        }
        true
    }

    /// The exchanges that the session says a call serves.
    fn exchanges_of(&self, id: CallId) -> Vec<usize> {
        let containing = |offset| {
            let place = self.unanswered.partition_point(|statement| statement.end < offset);
            self.unanswered[place].exchange
        };
        let exchanges: Vec<_> = self.session.commands_of(id).into_iter().map(containing).collect();
        if exchanges.len() > 1 {
            coverage::reached("a request serves several statements");
        }
        exchanges
    }

    /// `resumed` is when the node's last pause ended, before which it could not have answered.
    fn take_replies(&mut self, cluster: &mut Cluster, now: Instant, resumed: Instant) -> Verdict {
        self.partial_reply.extend(self.session.output());
        self.session.written(self.session.output().len());
        let (mut rest, mut taken) = (&self.partial_reply[..], 0);
        while let Some(reply) = Reply::parse(&mut rest) {
            taken = self.partial_reply.len() - rest.len();
            ensure!(!self.unanswered.is_empty(), Answered, "nobody asked for {reply:?}");
            let Unanswered { exchange: number, replies, read_at, .. } = self.unanswered[0];
            say!(cluster, "m{} replies in exchange {number} {reply:?}", self.machine);
            cluster.trace.absorb((number, taken));
            let exchange = &mut cluster.history.exchanges[number];
            exchange.replies.push(reply);
            if exchange.replies.len() == replies {
                exchange.heard = Some(cluster.now);
                self.unanswered.pop_front();
                let wait = read_at.map_or(Duration::ZERO, |read_at| now - read_at.max(resumed));
                ensure!(wait <= ANSWER_WITHIN, Answered, "exchange {number} took {wait:?}");
            }
        }
        self.partial_reply.drain(..taken);
        Ok(())
    }
}

impl Cluster {
    /// Describes a worker that would send cluster-mode clients to a node that is not running.
    pub fn stale_client_route(&self) -> Option<String> {
        let running: Vec<_> = self.running().into_iter().map(|it| &self.machines[it]).collect();
        let nodes: Vec<_> = running.iter().map(|machine| machine.node).collect();
        running.iter().find_map(|machine| {
            let process = machine.process.as_ref()?;
            let now = process.clock.read(self.now);
            let topologies = process.threads.iter().filter_map(|it| it.worker.topology(now));
            let absent = topologies.flat_map(|it| it.leaders).find(|it| !nodes.contains(it))?;
            Some(format!("{:?} sends clients to {absent:?}", machine.node))
        })
    }
}
