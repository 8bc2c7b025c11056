//! One worker with its client, and what stands in for its links, its mailbox and its disk.

use std::{sync::Arc, time::Duration};

use tallyport_connections::{ClientLoad, Clients, Host, NewConnection, Origin, Route, Stream};
use tallyport_model::{
    GroupId, Instant, NodeId, Timestamp,
    disk::{DiskCompletion, DiskEvent, DiskOp, DiskRequest, Recovered},
    frame::Frame,
    request::Snapshots,
    rows::{Query, Row},
};
use tallyport_node::{AckTable, Config, Effect, Input, IntakeBudget, Surroundings, Tuning, Worker};
use tallyport_placement::Identity;
use tallyport_redis::{Call, Response};

use crate::{Shape, script::Script};

const EPOCH: u64 = 1_800_000_000_000_000_000;

struct At(Instant);

impl Host for At {
    fn now(&self) -> Instant {
        self.0
    }
    fn start(&mut self, call: Call, origin: Origin, _: &Worker, _: Instant) -> Route {
        let Call::Request(request) = call else { unreachable!("{call:?}") };
        Route::Worker(Input::Request(origin.ticket, request))
    }
}

/// What waits for a worker's next turn.
#[derive(Default)]
pub struct Inbox {
    /// The frames of other nodes, which are copied as a link would copy them.
    link: Vec<u8>,
    pub inputs: Vec<Input>,
}

pub struct Seat {
    pub worker: Worker,
    pub script: Script,
    clients: Clients<Script>,
    /// The place of its own inbox among all of them, and how many workers each node has.
    place: usize,
    workers: usize,
    spent: Vec<Frame>,
    sync_seq: u64,
}

impl Seat {
    pub fn new(shape: &Shape, node: usize, index: usize, acks: AckTable) -> Seat {
        let (name, join) = (node.to_string(), (0..shape.nodes).map(|it| it.to_string()).collect());
        let place = node * shape.workers + index;
        let config = Config {
            node: NodeId(node as u64 + 1),
            identity: Identity { client: name.clone(), peer: name, join, ..Identity::default() },
            index: index as u16,
            workers: shape.workers as u16,
            seed: place as u64,
            wall: Timestamp(EPOCH),
            memory: 8 << 30,
            echo_local: false,
            tuning: Tuning::default(),
        };
        let mut worker = Worker::new(config, &Recovered::default(), Instant(0)).unwrap();
        worker.set_ack_table(acks);
        let (load, script) = (Arc::new(ClientLoad::new(1, 1 << 30).0), Script::default());
        let mut clients = Clients::new(load, 0, Arc::default(), 1 << 14);
        let (socket, waited) = (script.clone(), Duration::ZERO);
        clients.accept(NewConnection {
            socket,
            address: None,
            id: 1,
            is_cluster_mode: false,
            waited,
        });
        let workers = shape.workers;
        Seat { worker, script, clients, place, workers, spent: Vec::new(), sync_seq: 0 }
    }

    /// Takes a turn, if the worker has anything to do.
    #[inline(never)]
    pub fn turn(&mut self, inboxes: &mut [Inbox], scratch: &mut [u8], now: Instant) {
        let Inbox { link, inputs } = &mut inboxes[self.place];
        let has_commands = self.script.begin_turn();
        let is_quiet = link.is_empty() && inputs.is_empty() && !has_commands;
        if is_quiet && self.worker.deadline().is_none_or(|due| now < due) {
            return;
        }
        let mut arrived = &link[..];
        while !arrived.is_empty() {
            let frame = Frame::take(&mut arrived, self.worker.frame_pool()).unwrap();
            inputs.push(Input::Frame(frame));
        }
        link.clear();
        if has_commands {
            self.script.presume_readable();
            self.clients.note_event(0, |_| false);
        }
        self.sync_seq += 1;
        let Seat {
            ref mut worker, ref mut clients, ref mut spent, place, workers, sync_seq, ..
        } = *self;
        let has_arrivals = true;
        let mut turn =
            Turn { now, clients, inboxes, place, workers, has_arrivals, spent, sync_seq, scratch };
        worker.turn(&mut turn, now);
    }
}

struct Turn<'a> {
    now: Instant,
    clients: &'a mut Clients<Script>,
    inboxes: &'a mut [Inbox],
    place: usize,
    workers: usize,
    /// The disk answers in time for the next turn, and not within this one.
    has_arrivals: bool,
    spent: &'a mut Vec<Frame>,
    sync_seq: u64,
    scratch: &'a mut [u8],
}

impl Surroundings for Turn<'_> {
    fn clocks(&self) -> (Instant, Timestamp) {
        (self.now, Timestamp(EPOCH + self.now.0))
    }
    /// Every key stays in its leader's cache, so the disk need keep nothing.
    fn try_load(&mut self, _: GroupId, _: &Query) -> Option<Vec<Row>> {
        Some(Vec::new())
    }
    fn collect(&mut self, _: Instant) -> bool {
        std::mem::take(&mut self.has_arrivals)
    }
    fn hand_over(&mut self, worker: &mut Worker, now: Instant) {
        self.inboxes[self.place].inputs.drain(..).for_each(|input| worker.handle(now, input));
    }
    fn take_calls(&mut self, worker: &mut Worker, now: Instant) -> bool {
        self.clients.take_calls(
            (worker, &mut IntakeBudget::default()),
            &mut At(now),
            self.scratch,
            now,
        )
    }
    fn send(&mut self, frame: Frame, _: Instant) {
        let to = frame.route().to;
        let (node, index) = (to.node.0 as usize - 1, usize::from(to.index));
        let inbox = &mut self.inboxes[node * self.workers + index];
        if node == self.place / self.workers {
            inbox.inputs.push(Input::Frame(frame));
        } else {
            inbox.link.extend_from_slice(frame.as_bytes());
            self.spent.push(frame);
        }
    }
    fn carry_out(&mut self, effects: std::vec::Drain<Effect>, _: Instant) {
        for effect in effects {
            match effect {
                Effect::Answer(ticket, answer) => {
                    self.clients.respond(ticket, Response::Answer(answer))
                }
                Effect::Send(frame) => self.send(frame, self.now),
                Effect::WorkerMessage(index, message) => {
                    let sibling = self.place - self.place % self.workers + usize::from(index);
                    self.inboxes[sibling].inputs.push(Input::WorkerMessage(message));
                }
                Effect::SendToAddress(to, frame) => {
                    let first = to.parse::<usize>().unwrap() * self.workers;
                    self.inboxes[first].link.extend_from_slice(frame.as_bytes())
                }
                Effect::Disk(request) => self.inboxes[self.place]
                    .inputs
                    .extend(answer(request, self.sync_seq).map(Input::Disk)),
                Effect::Stop(stop) => panic!("{stop:?}"),
                _ => {}
            }
        }
    }
    fn answer_reads(&mut self, snapshots: &Snapshots, _: Instant) {
        snapshots.iter().for_each(|(ticket, it)| self.clients.respond_to_read(ticket, it));
    }
    fn flush(&mut self, worker: &mut Worker, now: Instant) -> Duration {
        self.spent.drain(..).for_each(|frame| worker.frame_pool().put(frame));
        self.clients.flush(now);
        Duration::ZERO
    }
}

fn answer(request: DiskRequest, sync_seq: u64) -> Option<DiskEvent> {
    let (group, replica, work) = match request {
        DiskRequest::SaveNode { save, .. } => return Some(DiskEvent::NodeSaved { save, sync_seq }),
        DiskRequest::Replica { group, replica, work } => (group, replica, work),
    };
    let done = match work {
        DiskOp::Append(append) => DiskCompletion::Appended { write: append.write, sync_seq },
        DiskOp::Checkpoint { applied, .. } => {
            DiskCompletion::Stored { index: applied.position.index }
        }
        DiskOp::Load { load, .. } => DiskCompletion::Loaded { load, rows: Vec::new() },
        _ => return None,
    };
    Some(DiskEvent::Replica { group, replica, done })
}
