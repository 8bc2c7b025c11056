//! Counts a network's messages by their kind, and its packets.

use std::{
    collections::BTreeMap,
    fmt,
    mem::{Discriminant, discriminant},
};

use tallyport_model::{
    HashMap, HashSet, Message,
    protocol::{ToCoordinator, ToShard},
    replication::Body,
};

use crate::network::Piece;

/// Whether two nodes hold a shard together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Span {
    BetweenReplicaSets,
    InsideReplicaSet,
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Count {
    pub messages: u64,
    pub packets: u64,
    /// Those of a message are counted once, and those of packets at every hop.
    pub bytes: u64,
}

#[derive(Default)]
pub struct MeteredNetwork {
    /// The pairs of machines that hold a shard together.
    pub neighbours: HashSet<(usize, usize)>,
    counts: HashMap<(Span, Variant), (String, Count)>,
}

/// Tells kinds of message apart, more cheaply than their names would.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Variant {
    Shard(Discriminant<ToShard>),
    Coordinator(Discriminant<ToCoordinator>),
    Replication(Discriminant<Body>),
    Other(Discriminant<Message>),
    Packet,
}

impl MeteredNetwork {
    pub fn count_message(&mut self, link: (usize, usize), Piece { envelope, bytes, .. }: &Piece) {
        let count = Count { messages: 1, packets: 0, bytes: *bytes as u64 };
        self.count(link, Variant::of(&envelope.message), || name(&envelope.message)).add(count);
    }

    pub fn count_packet(&mut self, link: (usize, usize), bytes: usize) {
        let count = Count { messages: 0, packets: 1, bytes: bytes as u64 };
        self.count(link, Variant::Packet, || "packets".into()).add(count);
    }

    fn count(
        &mut self,
        link: (usize, usize),
        variant: Variant,
        name: impl Fn() -> String,
    ) -> &mut Count {
        let span = match self.neighbours.contains(&link) {
            true => Span::InsideReplicaSet,
            false => Span::BetweenReplicaSets,
        };
        &mut self.counts.entry((span, variant)).or_insert_with(|| (name(), Count::default())).1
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
