//! A cluster of one worker, with a simulated disk and a few Redis connections.

use std::time::Duration;

use tallyport_model::{
    GroupId, HashMap, Instant, Message, NodeId, Slot, Timestamp,
    frame::Frame,
    placement::AdminRequest,
    protocol::{Attempt, RequestId, ToShard},
    request::{Request, Ticket},
    rows::{Query, Row},
};
use tallyport_node::{Config, Effect, Input, Surroundings, Tuning, Worker};
use tallyport_placement::Identity;
use tallyport_redis::{Call, CallId, Response, Session};

use super::forge::Specimens;
use crate::{
    disk::{Contents, Disk, DiskProfile},
    rng::{SeededRng, Time, millis, wall_time},
};

pub const HERE: NodeId = NodeId(1);
pub const SHARDS: u16 = 3;
const WALL: Timestamp = wall_time(Time(0));
/// Far more than any stretch of time in a story needs.
const MAX_TURNS: usize = 100_000;

pub struct Node {
    now: Time,
    /// `None` once it has stopped, as it may when its disk or its peers make no sense.
    worker: Option<Worker>,
    pub disk: Disk,
    sessions: Vec<Session>,
    /// Which session made each request in flight, and for which call.
    calls: HashMap<Ticket, (usize, CallId)>,
    pub specimens: Specimens,
    /// Every name in the command table.
    pub commands: Vec<String>,
    /// The last frame that the worker has sent to itself.
    pub last_frame: Vec<u8>,
    tickets: u64,
    /// The disk before it was last spoiled, for when the node rightly refuses to run on it.
    backup: Contents,
}

impl Node {
    pub fn formed() -> Node {
        let mut rng = SeededRng::new(1);
        let disk = Disk::new(rng.fork(), DiskProfile::draw(&mut rng));
        let (now, worker, sessions, mut specimens, backup): (_, _, _, Specimens, _) =
            Default::default();
        for at in [
            Timestamp(u64::MAX),
            Timestamp(3 << 61),
            Timestamp(0),
            WALL + millis(9000),
            WALL + millis(1000),
        ] {
            specimens.add(at);
            specimens.add(Attempt { start_ts: at, incarnation: 7 });
            specimens.add(RequestId { issued_at: at, incarnation: 7 });
        }
        [0, 6000, 12_000, u16::MAX].into_iter().for_each(|slot| specimens.add(Slot(slot)));
        [HERE, NodeId(2), NodeId(3)].into_iter().for_each(|node| specimens.add(node));
        let commands = command_names();
        let mut node = Node {
            calls: HashMap::default(),
            now,
            worker,
            disk,
            sessions,
            specimens,
            commands,
            last_frame: Vec::new(),
            tickets: 3,
            backup,
        };
        node.start();
        let init = AdminRequest::Init { nodes: 1, shards: Some(SHARDS), replicas: None };
        node.take(Input::Admin(Ticket(u64::MAX), init));
        node.pass(millis(1000));
        node.hear(0, b"MSET a 1 b 2 c 3\r\nHSET h a 1 b 2\r\n");
        node.pass(millis(500));
        let serves = |worker: &Worker| worker.report().counters.answers.committed == 2;
        assert!(node.worker.as_ref().is_some_and(serves), "the cluster does not serve");
        node
    }

    pub fn crash(&mut self) {
        for group in (0..SHARDS).map(GroupId).chain([GroupId::MAP]) {
            self.disk.contents.overwrite(group, Vec::new());
        }
        self.disk.crash();
        if self.worker.take().is_none() {
            self.disk.contents = self.backup.clone();
        }
        self.backup = self.disk.contents.clone();
    }

    pub fn start(&mut self) {
        let identity = Identity { client: "a".into(), peer: "a".into(), ..Identity::default() };
        let config = Config {
            node: HERE,
            identity,
            index: 0,
            workers: 1,
            seed: self.now.0,
            wall: WALL,
            memory: 4000,
            echo_local: true,
            tuning: Tuning::default(),
        };
        let recovered = self.disk.recover(config.node);
        self.worker = Worker::new(config, &recovered, Instant(self.now.0)).ok();
        self.calls.clear();
        self.sessions = (0..3).map(Session::new).collect();
        self.pass(millis(300));
    }

    pub fn hear(&mut self, connection: usize, bytes: &[u8]) {
        let session = &mut self.sessions[connection];
        if session.is_finished() {
            *session = Session::new(connection as u64);
        }
        session.receive(bytes, Instant(self.now.0));
        self.turn();
    }

    pub fn request(&mut self, request: Request) {
        self.tickets += 1;
        self.take(Input::Request(Ticket(self.tickets), request));
    }

    pub fn deliver(&mut self, frame: Frame) {
        frame.deal(HERE, 1, |_, frame| self.take(Input::Frame(frame)));
    }

    fn take(&mut self, input: Input) {
        if let Some(worker) = &mut self.worker {
            worker.handle(Instant(self.now.0), input);
        }
        self.turn();
    }

    pub fn pass(&mut self, duration: Duration) {
        let end = self.now + duration;
        for _ in 0..MAX_TURNS {
            self.turn();
            let due = self.worker.as_ref().and_then(Worker::deadline);
            let next = due.map_or(Time::NEVER, |due| Time(due.0)).min(self.disk.deadline());
            self.now = self.now.max(next.min(end));
            if next > end || self.worker.is_none() {
                return;
            }
        }
        panic!("the worker spins");
    }

    fn turn(&mut self) {
        let (Some(worker), now) = (&mut self.worker, Instant(self.now.0)) else { return };
        for event in self.disk.advance(self.now) {
            worker.handle(now, Input::Disk(event));
        }
        for (connection, session) in self.sessions.iter_mut().enumerate() {
            while let Some((id, call)) = session.poll(now) {
                match call {
                    Call::Request(request) => {
                        self.tickets += 1;
                        self.calls.insert(Ticket(self.tickets), (connection, id));
                        worker.handle(now, Input::Request(Ticket(self.tickets), request));
                    }
                    _ => session.respond(id, Response::Refused("ERR only a server can".into())),
                }
            }
            session.written(session.output().len());
            session.verify().expect("a session stays consistent whatever it is sent");
        }
        let mut turn = Turn { now, disk: &mut self.disk, effects: Vec::new() };
        worker.turn(&mut turn, now);
        for effect in turn.effects {
            self.carry_out(effect);
        }
    }

    fn carry_out(&mut self, effect: Effect) {
        let specimens = &mut self.specimens;
        match effect {
            Effect::Answer(ticket, answer) => {
                if let Some((connection, id)) = self.calls.remove(&ticket) {
                    self.sessions[connection].respond(id, Response::Answer(answer));
                }
            }
            Effect::Disk(request) => self.disk.submit(request, self.now),
            Effect::SendToAddress(peer, frame) if peer == "a" => self.deliver(frame),
            Effect::Stop(_) => self.worker = None,
            Effect::Map(map) => {
                specimens.add(map.cluster);
                map.replicas_on(HERE).for_each(|(_, replica)| specimens.add(replica));
            }
            Effect::Delivered(frame) => {
                for envelope in frame.envelopes() {
                    let id = match envelope.message {
                        Message::Shard(ToShard::Prepare { txn_meta, .. }) => {
                            txn_meta.attempt.into()
                        }
                        Message::Shard(ToShard::Decide(decide)) => decide.txn_meta.attempt.into(),
                        Message::Shard(
                            ToShard::Read { request_id, .. }
                            | ToShard::FinalizeOutcome { request_id, .. },
                        ) => request_id,
                        _ => continue,
                    };
                    // A forged message may use an attempt's name for a request, or the reverse.
                    specimens.add(id);
                    specimens.add(id.to_attempt());
                }
                self.last_frame = frame.into_bytes();
            }
            _ => {}
        }
    }
}

/// A turn whose inputs have been handled already, and whose effects are kept.
struct Turn<'a> {
    now: Instant,
    disk: &'a mut Disk,
    effects: Vec<Effect>,
}

impl Surroundings for Turn<'_> {
    fn clocks(&self) -> (Instant, Timestamp) {
        (self.now, wall_time(Time(self.now.0)))
    }

    fn try_load(&mut self, group: GroupId, query: &Query) -> Option<Vec<Row>> {
        self.disk.try_load(group, query)
    }

    fn collect(&mut self, _: Instant) -> bool {
        false
    }

    fn hand_over(&mut self, _: &mut Worker, _: Instant) {}

    fn take_calls(&mut self, _: &mut Worker, _: Instant) -> bool {
        false
    }

    fn send(&mut self, frame: Frame, _: Instant) {
        self.effects.push(Effect::Send(frame));
    }

    fn carry_out(&mut self, effects: std::vec::Drain<Effect>, _: Instant) {
        self.effects.extend(effects);
    }

    fn flush(&mut self, _: &mut Worker, _: Instant) -> Duration {
        Duration::ZERO
    }
}

fn command_names() -> Vec<String> {
    let mut session = Session::new(0);
    session.receive(b"COMMAND LIST\r\n", Instant(0));
    assert!(session.poll(Instant(0)).is_none());
    let reply = String::from_utf8_lossy(session.output());
    let names: Vec<_> = reply.lines().skip(2).step_by(2).map(String::from).collect();
    assert!(names.contains(&"txn".into()), "{reply}");
    names
}
