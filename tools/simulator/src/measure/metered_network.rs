//! A network without faults or jitter, which paces its links as a server does and counts its traffic.

use std::{
    collections::BTreeMap,
    fmt,
    mem::{Discriminant, discriminant},
    time::Duration,
};

use tallyport_model::{
    Envelope, HashMap, HashSet, Instant, Message,
    protocol::{ToCoordinator, ToShard},
    replication::Body,
    transport::WritePacer,
};

use crate::rng::Time;

/// Whether two nodes hold a shard together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Span {
    BetweenReplicaSets,
    InsideReplicaSet,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Count {
    pub messages: u64,
    /// A packet is counted under the first message in it.
    pub packets: u64,
    pub bytes: u64,
}

pub struct MeteredNetwork {
    nodes: usize,
    latency: Duration,
    /// The pairs of machines that hold a shard together.
    pub neighbours: HashSet<(usize, usize)>,
    /// By sender and receiver, and whether it is the connection for control messages.
    links: HashMap<(usize, usize, bool), Link>,
    counts: HashMap<(Span, Variant), (String, Count)>,
}

#[derive(Default)]
struct Link {
    pacer: WritePacer,
    /// When its latest packet is written, which may be in the future.
    written: Time,
}

/// Tells kinds of message apart, more cheaply than their names would.
#[derive(PartialEq, Eq, Hash)]
enum Variant {
    Shard(Discriminant<ToShard>),
    Coordinator(Discriminant<ToCoordinator>),
    Replication(Discriminant<Body>),
    Other(Discriminant<Message>),
}

impl MeteredNetwork {
    pub fn new(nodes: usize, latency: Duration) -> MeteredNetwork {
        let (neighbours, links, counts) = Default::default();
        MeteredNetwork { nodes, latency, neighbours, links, counts }
    }

    /// Counts a message, and returns when it arrives.
    pub fn carry(
        &mut self,
        (from, to): (usize, usize),
        envelope: &Envelope,
        bytes: usize,
        now: Time,
    ) -> Time {
        let span = match self.neighbours.contains(&(from, to)) {
            true => Span::InsideReplicaSet,
            false => Span::BetweenReplicaSets,
        };
        let link = self.links.entry((from, to, envelope.message.is_control())).or_default();
        let is_new_packet = link.written < now;
        if is_new_packet {
            let gap = WritePacer::gap(self.nodes - 1, span == Span::InsideReplicaSet);
            link.written = now;
            if !link.pacer.admit(gap, Instant(now.0)) {
                link.written = Time(link.pacer.due(gap).0);
                link.pacer.admit(gap, Instant(link.written.0));
            }
        }
        let new_count = || (name(&envelope.message), Count::default());
        let key = (span, Variant::of(&envelope.message));
        let (_, count) = self.counts.entry(key).or_insert_with(new_count);
        count.add(Count { messages: 1, packets: is_new_packet.into(), bytes: bytes as u64 });
        link.written + self.latency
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
