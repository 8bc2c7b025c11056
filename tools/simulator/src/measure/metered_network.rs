//! A network without faults or jitter, which paces its links as a server does and counts its traffic.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    mem::{Discriminant, discriminant},
    time::Duration,
};

use tallyport_model::{
    HashMap, HashSet, Instant, Message,
    protocol::{ToCoordinator, ToShard},
    replication::Body,
    transport::{Handling, PacketBudget, WritePacer},
};

use crate::{cluster::Packet, network::Piece, rng::Time};

/// Whether two nodes hold a shard together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Span {
    BetweenReplicaSets,
    InsideReplicaSet,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Count {
    pub messages: u64,
    /// A packet is counted under the last message in it.
    pub packets: u64,
    pub bytes: u64,
}

pub struct MeteredNetwork {
    budget: PacketBudget,
    latency: Duration,
    /// The pairs of machines that hold a shard together.
    pub neighbours: HashSet<(usize, usize)>,
    links: HashMap<LinkId, Link>,
    /// The links that have something unsent, by when they will be written.
    writes: BTreeSet<(Time, LinkId)>,
    counts: HashMap<(Span, Variant), (String, Count)>,
}

/// The sender and the receiver, and whether it is their connection for control messages.
type LinkId = (usize, usize, bool);

#[derive(Default)]
struct Link {
    pacer: WritePacer,
    unsent: Vec<Packet>,
    /// While anything is unsent: when it will be written, and what the packet is counted under.
    next_write: Option<(Time, (Span, Variant))>,
}

/// Tells kinds of message apart, more cheaply than their names would.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Variant {
    Shard(Discriminant<ToShard>),
    Coordinator(Discriminant<ToCoordinator>),
    Replication(Discriminant<Body>),
    Other(Discriminant<Message>),
}

impl MeteredNetwork {
    pub fn new(budget: PacketBudget, latency: Duration) -> MeteredNetwork {
        let (neighbours, links, writes, counts) = Default::default();
        MeteredNetwork { budget, latency, neighbours, links, writes, counts }
    }

    /// Counts a message, and queues it on its link.
    pub fn send(
        &mut self,
        (from, to): (usize, usize),
        &Piece { ref frame, ref envelope, bytes }: &Piece,
        packet: Packet,
        now: Time,
    ) {
        let span = match self.neighbours.contains(&(from, to)) {
            true => Span::InsideReplicaSet,
            false => Span::BetweenReplicaSets,
        };
        let kind = (span, Variant::of(&envelope.message));
        let new_count = || (name(&envelope.message), Count::default());
        let (_, count) = self.counts.entry(kind).or_insert_with(new_count);
        count.add(Count { messages: 1, packets: 0, bytes: bytes as u64 });

        let id = (from, to, frame.handling().contains(Handling::CONTROL));
        let link = self.links.entry(id).or_default();
        link.pacer.note_frame(frame.handling(), !link.unsent.is_empty(), Instant(now.0));
        link.unsent.push(packet);
        let is_due_now = { link.pacer }.admit(self.budget, Instant(now.0));
        let due = if is_due_now { now } else { Time(link.pacer.due(self.budget).0) };
        if let Some((earlier_plan, _)) = link.next_write.replace((due, kind)) {
            self.writes.remove(&(earlier_plan, id));
        }
        self.writes.insert((due, id));
    }

    pub fn next_write(&self) -> Time {
        self.writes.first().map_or(Time::NEVER, |&(due, _)| due)
    }

    /// Writes the link that is due first. Returns its messages, and when they arrive.
    pub fn write(&mut self, now: Time) -> (Time, Vec<Packet>) {
        let (_, id) = self.writes.pop_first().expect("a link is due");
        let link = self.links.get_mut(&id).expect("links are never removed");
        link.pacer.admit(self.budget, Instant(now.0));
        let kind = link.next_write.take().map(|(_, kind)| kind);
        if let Some((_, count)) = kind.and_then(|kind| self.counts.get_mut(&kind)) {
            count.packets += 1;
        }
        (now + self.latency, std::mem::take(&mut link.unsent))
    }

    /// What has been carried since the last call, by the name of the message.
    pub fn take_counts(&mut self) -> BTreeMap<(Span, String), Count> {
        let counts = std::mem::take(&mut self.counts).into_iter();
        counts.map(|((span, _), (name, count))| ((span, name), count)).collect()
    }
}

impl Count {
    pub fn add(&mut self, other: Count) {
        self.messages += other.messages;
        self.packets += other.packets;
        self.bytes += other.bytes;
    }
}

impl Variant {
    fn of(message: &Message) -> Variant {
        match message {
            Message::Shard(message) => Variant::Shard(discriminant(message)),
            Message::Coordinator(message) => Variant::Coordinator(discriminant(message)),
            Message::Replication(message) => Variant::Replication(discriminant(&message.body)),
            _ => Variant::Other(discriminant(message)),
        }
    }
}

fn name(message: &Message) -> String {
    let (protocol, variant): (_, &dyn fmt::Debug) = match message {
        Message::Shard(message) => ("to a shard", message),
        Message::Coordinator(message) => ("to a coordinator", message),
        Message::Replication(message) => ("Raft", &message.body),
        _ => ("other", message),
    };
    let description = format!("{variant:?}");
    format!("{protocol}: {}", description.split(['(', ' ']).next().unwrap_or_default())
}
