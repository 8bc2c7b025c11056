//! A table of connections, its clients, and a node that answers as each test says.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use tallyport_node::standstill;

use super::*;
use crate::{
    Mover,
    pipe::{self, Peer},
    spool::MemoryDisk,
};

/// A worker that has been away for this long has stood still.
pub const STANDSTILL: Duration = MAX_SLEEP.saturating_add(standstill::STANDSTILL);
/// What the kernels hold of a connection's bytes, in each direction.
const KERNEL_BYTES: usize = 1 << 20;

/// When a client takes its replies.
#[derive(Clone, Copy, PartialEq)]
pub enum Reads {
    Never,
    AfterSending,
    Always,
}

pub struct Client {
    pub peer: Peer,
    pub reads: Cell<Reads>,
    pub key: Cell<usize>,
    worker: Cell<u16>,
    replies: RefCell<Vec<u8>>,
}

impl Client {
    /// All that the node has sent so far.
    pub fn replies(&self) -> String {
        self.replies.borrow_mut().extend(self.peer.take_output());
        String::from_utf8(self.replies.borrow().clone()).unwrap()
    }

    pub fn is_finished(&self) -> bool {
        self.peer.has_output_ended()
    }

    fn read(&self) {
        let has_sent =
            self.reads.get() == Reads::AfterSending && self.peer.unread() <= KERNEL_BYTES;
        if has_sent || self.reads.get() == Reads::Always {
            self.replies.borrow_mut().extend(self.peer.take_output());
        }
    }
}

/// Sends it all, says that no more is coming, and collects the replies.
pub fn converse(client: Rc<Client>, requests: String) -> Rc<Client> {
    client.peer.send(requests);
    client.peer.end_input();
    client.reads.set(Reads::Always);
    client
}

pub struct Node {
    pub clients: Clients<Pipe>,
    pub disk: MemoryDisk,
    pub scratch: Vec<u8>,
    peers: Vec<Rc<Client>>,
}

impl Node {
    pub fn new(max_buffered: usize) -> Node {
        let [node] = Node::workers(max_buffered);
        node
    }

    /// The tables of a node's workers. Only the first has a disk that is given any work.
    pub fn workers<const COUNT: usize>(max_buffered: usize) -> [Node; COUNT] {
        let (load, jobs) = ClientLoad::new(COUNT as u16, max_buffered);
        let (load, policy, mut jobs) = (Arc::new(load), Arc::default(), Some(jobs));
        std::array::from_fn(|worker| Node {
            clients: Clients::new(load.clone(), worker as u16, Arc::clone(&policy), usize::MAX),
            disk: MemoryDisk::new(jobs.take().unwrap_or_else(|| std::sync::mpsc::channel().1)),
            scratch: vec![0; BUFFER_BYTES],
            peers: Vec::new(),
        })
    }

    pub fn adopt(&mut self, mover: Mover<Pipe>, client: &Rc<Client>, now: Instant) -> Timestamp {
        client.key.set(self.clients.next_key());
        client.worker.set(self.clients.worker);
        self.peers.push(client.clone());
        self.clients.adopt(mover, now)
    }

    pub fn connect(&mut self) -> Rc<Client> {
        self.connect_after(Duration::ZERO, false)
    }

    /// The connection may have waited this long to be accepted.
    pub fn connect_after(&mut self, waited: Duration, is_cluster_mode: bool) -> Rc<Client> {
        let ((socket, peer), key) = (pipe::open(KERNEL_BYTES), self.clients.next_key());
        self.clients.load.connections[usize::from(self.clients.worker)].fetch_add(1, Relaxed);
        self.clients.accept(NewConnection {
            socket,
            address: None,
            id: 1,
            is_cluster_mode,
            waited,
        });
        let client = Rc::new(Client {
            peer,
            reads: Cell::new(Reads::Never),
            key: Cell::new(key),
            worker: Cell::new(self.clients.worker),
            replies: RefCell::default(),
        });
        self.peers.push(client.clone());
        client
    }

    /// Lets the clients read and the disk work. Says whether the node has anything to do.
    pub fn collect_events(&mut self) -> bool {
        self.peers.retain(|client| client.worker.get() == self.clients.worker);
        self.peers.iter().for_each(|client| client.read());
        for client in self.peers.iter().filter(|client| client.peer.has_event()) {
            self.clients.note_event(client.key.get(), Pipe::collect_event);
        }
        while let Some(progress) = self.disk.work() {
            self.clients.note_spooled(progress).unwrap();
        }
        self.clients.is_busy()
    }

    pub fn next_call(&mut self, now: Instant) -> Option<(Ticket, Call)> {
        while self.clients.may_have_calls() {
            if let Some(call) = self.clients.next_call(&mut self.scratch, None, || None, now) {
                return Some(call);
            }
        }
        None
    }

    /// Answers every read at once.
    pub fn serve_until_only(&mut self, connections: usize) {
        while self.clients.connections.len() > connections {
            assert!(self.collect_events(), "a connection was forgotten");
            self.serve_turn(Instant(0));
        }
    }

    /// One turn, in which every read is answered at once.
    pub fn serve_turn(&mut self, now: Instant) {
        while let Some((ticket, call)) = self.next_call(now) {
            let Call::Request(Request::Read(steps) | Request::MergedRead(steps)) = call else {
                panic!("{call:?}")
            };
            let outputs = vec![Output::String("v".into()); steps.len()];
            let answer = Answer::Snapshot { at: Timestamp(1), outputs: outputs.into() };
            self.clients.respond(ticket, Response::Answer(answer));
        }
        self.clients.flush(now);
    }

    /// Has a client read, until only so many other connections are left.
    pub fn replies_to(&mut self, client: Rc<Client>, others: usize) -> String {
        client.reads.set(Reads::Always);
        self.serve_until_only(others);
        client.replies()
    }

    /// One turn. The calls are left unanswered.
    pub fn turn(&mut self, now: Instant) -> Vec<Ticket> {
        self.calls_of_turn(now).into_iter().map(|(ticket, _)| ticket).collect()
    }

    pub fn calls_of_turn(&mut self, now: Instant) -> Vec<(Ticket, Call)> {
        self.collect_events();
        let calls = std::iter::from_fn(|| self.next_call(now)).collect();
        self.clients.flush(now);
        calls
    }

    /// Turns until there is a call.
    pub fn await_call(&mut self, now: Instant) -> Ticket {
        let calls = (0..20_000).map(|_| self.turn(now)).find(|calls| !calls.is_empty());
        let calls = calls.expect("no request was let in");
        assert_eq!(calls.len(), 1);
        calls[0]
    }
}
