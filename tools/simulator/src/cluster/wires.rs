//! Each node's real [`Transport`], over connections that behave as TCP's do.
//!
//! A connection may be late, stall or end, but it never drops one packet and carries the next. What is
//! written to a link that is cut waits, and arrives if the link mends before either end gives up.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use tallyport_model::{NodeId, frame::Frame};
use tallyport_node::Input;
use tallyport_transport::{Action, Dialler, Layout, Order, Transport};

use super::{Arrival, Cluster};
use crate::{
    machine::Process,
    promise::{Promise, Verdict},
    rng::Time,
    trace::say,
};

/// No frame waits for so long to be written.
const TIME_TO_EXIT: Duration = Duration::from_millis(25);

/// A process's transport and its sockets. It takes no processor time, and stops only with the process.
pub struct Wires {
    pub transport: Transport,
    /// What it was last ordered to go by.
    pub layout: Option<Arc<Layout>>,
    pub next_poll: Time,
    /// The connection that each link uses, and those that have yet to be greeted.
    open: BTreeMap<NodeId, Way>,
    dials: BTreeMap<NodeId, Way>,
    unread: Vec<Segment>,
}

impl Wires {
    pub fn new(transport: Transport, now: Time) -> Wires {
        let (layout, open, dials, unread) = Default::default();
        Wires { transport, layout, next_poll: now, open, dials, unread }
    }

    #[cfg(test)]
    pub fn sockets(&self) -> usize {
        self.open.len() + self.dials.len()
    }
}

/// One direction of a connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Way {
    connection: u64,
    /// The sender's and the receiver's.
    machines: (usize, usize),
    nodes: (NodeId, NodeId),
}

impl Way {
    fn back(self) -> Way {
        let (Way { machines, nodes, .. }, connection) = (self, self.connection);
        Way { connection, machines: (machines.1, machines.0), nodes: (nodes.1, nodes.0) }
    }
}

pub struct Segment {
    way: Way,
    body: Body,
}

enum Body {
    Greeting,
    Welcome,
    Packet { bytes: Vec<u8>, sync_counts: Vec<(NodeId, u64)> },
    End,
    Refusal,
}

impl Segment {
    fn bytes(&self) -> usize {
        if let Body::Packet { bytes, .. } = &self.body { bytes.len() } else { 0 }
    }
}

/// What has been written to each connection that has stalled.
pub type Stalled = BTreeMap<Way, VecDeque<Segment>>;

impl Cluster {
    pub(super) fn order_links(&mut self, index: usize, order: Order) {
        let now = self.now;
        let Process { wires, clock, .. } = self.process(index);
        if let Order::Layout(layout) = &order {
            wires.layout = Some(layout.clone());
        }
        wires.transport.obey(order, clock.read(now));
        wires.next_poll = now;
    }

    pub(super) fn send_by_links(&mut self, index: usize, frame: Frame) {
        let now = self.now;
        let Process { wires, clock, .. } = self.process(index);
        wires.transport.send(frame, clock.read(now));
        wires.next_poll = now;
    }

    /// Whether the layout of the first machine has a link to the second.
    pub fn are_neighbours(&self, one: usize, other: usize) -> bool {
        let [one, other] = [one, other].map(|index| &self.machines[index]);
        let layout = one.process.as_ref().and_then(|it| it.wires.layout.as_ref());
        layout.is_some_and(|it| it.neighbours(one.node).any(|node| node == other.node))
    }

    /// The fewest links of the layout by which one machine reaches another, if it does.
    pub fn distance(&self, from: usize, to: usize) -> Option<u8> {
        let (mut reached, mut rest) =
            self.running().into_iter().partition::<Vec<_>, _>(|&it| it == from);
        (1..=u8::MAX).find(|_| {
            let is_next =
                |next: &mut usize| reached.iter().any(|&it| self.are_neighbours(it, *next));
            reached = rest.extract_if(.., is_next).collect();
            reached.contains(&to)
        })
    }

    /// Reads the machine's sockets, and does all that its transport asks.
    pub(super) fn serve_links(&mut self, index: usize) -> Verdict {
        for segment in std::mem::take(&mut self.process(index).wires.unread) {
            self.read(index, segment)?;
        }
        let now = self.now;
        let Process { wires, clock, .. } = self.process(index);
        let frames = Vec::from_iter(wires.transport.deliveries());
        let (mut changes, mut writes) = (Vec::new(), Vec::new());
        let next = wires.transport.poll(clock.read(now), |action| match action {
            Action::Write(peer, bytes) => writes.push((peer, bytes.to_vec())),
            Action::Dial(peer) => changes.push(Action::Dial(peer)),
            Action::Close(peer) => changes.push(Action::Close(peer)),
            Action::Tell(news) => changes.push(Action::Tell(news)),
        });
        wires.next_poll = clock.when(next);
        for (frame, hops) in frames {
            if hops > 1 {
                tallyport_model::coverage::reached("links: a frame is relayed");
            }
            let origin = self.homes.get(&frame.route().from.node).copied().unwrap_or(index);
            if hops > 1 && self.longest_ways.is_some() {
                // A copy of the sender's disk may have started elsewhere since the sender did.
                let is_sender = |&it: &usize| self.machines[it].node == frame.route().from.node;
                let sender = self.running().into_iter().find(is_sender).unwrap_or(origin);
                let ways = self.longest_ways.get_or_insert_default();
                let longest = ways.entry((sender, index)).or_default();
                *longest = hops.max(*longest);
            }
            self.hand_to_workers(origin, index, frame);
        }
        changes.into_iter().for_each(|change| self.change_links(index, change));
        self.write(index, writes);
        Ok(())
    }

    /// Writes what a node that has asked to stop has yet to send. A server takes longer than that to exit.
    pub(super) fn flush_links(&mut self, index: usize) {
        let now = self.now;
        let Process { wires, clock, .. } = self.process(index);
        let mut writes = Vec::new();
        wires.transport.poll(clock.read(now + TIME_TO_EXIT), |action| {
            if let Action::Write(peer, bytes) = action {
                writes.push((peer, bytes.to_vec()));
            }
        });
        self.write(index, writes);
    }

    fn write(&mut self, index: usize, writes: Vec<(NodeId, Vec<u8>)>) {
        for (peer, bytes) in writes {
            let way = self.process(index).wires.open[&peer];
            let sync_counts = self.sync_counts(index, Some(peer));
            self.transmit(way, Body::Packet { bytes, sync_counts });
        }
    }

    fn change_links(&mut self, index: usize, change: Action) {
        match change {
            Action::Dial(peer) => self.dial(index, peer),
            Action::Close(peer) => {
                say!(self, "m{index} closes its link to m{}", self.home(peer));
                let Wires { open, dials, .. } = &mut self.process(index).wires;
                for way in [open.remove(&peer), dials.remove(&peer)].into_iter().flatten() {
                    self.end(way);
                }
            }
            Action::Tell(news) => {
                say!(self, "m{index}'s links say {news:?}");
                let workers = self.process(index).workers();
                (0..workers).for_each(|worker| self.post(index, worker, Input::Links(news)));
            }
            Action::Write(..) => unreachable!("a write changes no link"),
        }
    }

    fn dial(&mut self, index: usize, peer: NodeId) {
        let (now, node) = (self.now, self.machines[index].node);
        let Some(to) = self.route(index, peer) else {
            let Process { wires, clock, .. } = self.process(index);
            wires.transport.link_down(peer, clock.read(now));
            return wires.next_poll = now;
        };
        self.serial += 1;
        self.network.dials += 1;
        let way = Way { connection: self.serial, machines: (index, to), nodes: (node, peer) };
        if let Some(earlier) = self.process(index).wires.dials.insert(peer, way) {
            self.end(earlier);
        }
        self.transmit(way, Body::Greeting);
    }

    fn read(&mut self, index: usize, Segment { way, body }: Segment) -> Verdict {
        let (machine, back, peer) = (&mut self.machines[index], way.back(), way.nodes.0);
        let process = machine.process.as_mut().expect("only a running node reads");
        let (now, Wires { transport, open, dials, .. }) =
            (process.clock.read(self.now), &mut process.wires);
        let is_open = open.get(&peer) == Some(&back);
        let was_dialled = dials.get(&peer) == Some(&back) && dials.remove(&peer).is_some();
        let ended = match body {
            Body::Packet { bytes, sync_counts } if is_open => {
                machine.disk.hear(&sync_counts, self.now);
                let refused = |it| Promise::Consistent.broken(format!("m{index} refuses: {it:?}"));
                return transport.receive(peer, &bytes, now).map_err(refused);
            }
            Body::Greeting if way.nodes.1 == machine.node => {
                process.callers.insert(peer, way.machines.0);
                if transport.link_up(peer, Dialler::Peer, now) {
                    let earlier = open.insert(peer, back);
                    self.transmit(back, Body::Welcome);
                    earlier
                } else {
                    Some(back)
                }
            }
            Body::Welcome if was_dialled && transport.link_up(peer, Dialler::Here, now) => {
                process.callers.insert(peer, way.machines.0);
                open.insert(peer, back)
            }
            Body::End | Body::Refusal => {
                if is_open || was_dialled && !open.contains_key(&peer) {
                    open.remove(&peer);
                    match body {
                        Body::Refusal => transport.link_refused(peer, now),
                        _ => transport.link_down(peer, now),
                    }
                }
                self.stalled.remove(&back);
                None
            }
            _ => Some(back),
        };
        ended.into_iter().for_each(|way| self.end(way));
        Ok(())
    }

    /// Closes one end of a connection.
    fn end(&mut self, way: Way) {
        if self.stalled.remove(&way).is_none() {
            self.transmit(way, Body::End);
        }
    }

    fn transmit(&mut self, way: Way, body: Body) {
        let segment = Segment { way, body };
        if self.passes(&segment) && !self.stalled.contains_key(&way) {
            let at = self.network.carry(way.machines, segment.bytes(), self.now);
            self.schedule(at, Arrival::Segment(segment));
        } else if !matches!(segment.body, Body::End | Body::Refusal) {
            self.stalled.entry(way).or_default().push_back(segment);
        }
    }

    fn passes(&self, segment: &Segment) -> bool {
        let receiver = &self.machines[segment.way.machines.1];
        (receiver.process.is_some() || receiver.refuses_connections)
            && self.network.passes(segment.way.machines, segment.bytes())
    }

    /// Sends again what has stalled on links that have since mended.
    pub(super) fn retransmit(&mut self) {
        let mended = self.stalled.iter().filter(|(_, segments)| self.passes(&segments[0]));
        for way in Vec::from_iter(mended.map(|it| *it.0)) {
            for Segment { body, .. } in self.stalled.remove(&way).into_iter().flatten() {
                self.transmit(way, body);
            }
        }
    }

    /// Returns the machine that the segment has come to.
    pub(super) fn take_segment(&mut self, segment: Segment) -> usize {
        let (index, back) = (segment.way.machines.1, segment.way.back());
        let machine = &mut self.machines[index];
        match (&mut machine.process, &segment.body) {
            (Some(Process { wires, .. }), _) => {
                wires.unread.push(segment);
                wires.next_poll = self.now;
            }
            (None, Body::Greeting) if machine.refuses_connections => {
                self.transmit(back, Body::Refusal)
            }
            (None, Body::Packet { .. }) if machine.refuses_connections => self.end(back),
            (None, _) => {}
        }
        index
    }

    /// The machine's process has ended, and its kernel says so to all that had connections to it.
    pub(super) fn reset_connections(&mut self, index: usize) {
        self.machines[index].refuses_connections = true;
        let processes = self.machines.iter().filter_map(|it| it.process.as_ref());
        let ways = processes.flat_map(|it| it.wires.open.values().chain(it.wires.dials.values()));
        for way in Vec::from_iter(ways.filter(|way| way.machines.1 == index).copied()) {
            self.end(way.back());
        }
    }

    /// What a machine that has stopped had yet to get across is lost.
    pub(super) fn drop_unsent(&mut self, index: usize) {
        self.stalled.retain(|way, _| way.machines.0 != index);
    }

    fn process(&mut self, index: usize) -> &mut Process {
        self.machines[index].process.as_mut().expect("only a running node has links")
    }
}
