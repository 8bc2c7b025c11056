//! The rules by which messages are queued between nodes. The server's transport and the
//! simulator's network both follow them, so that the simulator delays and drops what the server
//! would.
//!
//! - [Control messages](Message::is_control) travel on a connection of their own, so no amount of
//!   data can delay them.
//! - On the data connection, small messages overtake large ones. Only a Raft group's
//!   [appends](Envelope::append_stream) always stay in order.
//! - A large message is dropped while a copy of it is still queued, and any message is dropped when
//!   its queue is [full](QueueLimits::admits). None is ever dropped for its own size.
//! - A busy link's writes are [spaced out](WritePacer), so that each packet carries more messages.
//!   A [deferrable](Message::is_deferrable) message waits for a packet that is sent anyway.

use std::time::Duration;

use crate::{
    Endpoint, Envelope, GroupId, Instant, Message,
    control::ControlResponse,
    health,
    protocol::{RequestId, ToCoordinator, ToShard},
    replication::Body,
};

/// Twice the size at which a leader cuts an append.
const BULK_MESSAGE: usize = 512 << 10;

/// A node's paced links together are written about this many times a second, unless it is told
/// otherwise. That suits a network on which each packet costs tens of microseconds of CPU.
pub const DEFAULT_PACKET_RATE: u32 = 7000;
/// A link's gap grows no further beyond this many links, since each has too little to gather anyway.
const MAX_LINKS: usize = 40;
/// Every commit and read waits for Raft, whose traffic copysets keep to a few links.
const MAX_LINKS_FOR_RAFT: usize = 10;
/// How many writes a link that has been quiet may make without a gap.
const BURST: u32 = 3;
/// How long a deferrable message waits for another's packet. After 40 ms, TCP would send a packet
/// of its own to acknowledge what it has received.
pub const MAX_DEFERRAL: Duration = Duration::from_millis(30);

/// A cluster of up to this many nodes has no [`patience`], and each further node adds so much, up to a limit.
const IMPATIENT_NODES: usize = 128;
const PATIENCE_PER_NODE: Duration = Duration::from_millis(2);
const MAX_PATIENCE: Duration = Duration::from_millis(1500);

/// For how long a node must go on sending to a peer in vain before it doubts their link, unless the
/// messages are Raft's.
///
/// A node has a few Raft peers, but the whole cluster sends it requests. If they all pinged and dialled
/// it as soon as it was late, it would never catch up.
pub fn patience(nodes: usize) -> Duration {
    (PATIENCE_PER_NODE * nodes.saturating_sub(IMPATIENT_NODES) as u32).min(MAX_PATIENCE)
}

/// How much may wait to be sent on one connection. Small and large messages are counted apart, so
/// a queue that is full of large messages still takes acknowledgements.
#[derive(Debug, Clone, Copy)]
pub struct QueueLimits {
    /// A message of more bytes than this is large.
    pub large_message: usize,
    /// With this many bytes unsent, [expendable](Message::is_expendable) messages are dropped.
    pub busy_backlog: usize,
    /// With this many bytes unsent, all messages are dropped.
    pub full_backlog: usize,
}

impl QueueLimits {
    /// The limits of a real node.
    pub const SERVER: QueueLimits =
        QueueLimits { large_message: 128 << 10, busy_backlog: 8 << 20, full_backlog: 64 << 20 };

    /// Whether `message` may be queued behind `backlog` unsent bytes.
    pub fn admits(&self, message: &Message, backlog: usize) -> bool {
        backlog < self.busy_backlog || backlog < self.full_backlog && !message.is_expendable()
    }
}

/// The packets that a node means to write in a second, and how many links share them.
#[derive(Debug, Clone, Copy)]
pub struct PacketBudget {
    /// Packets a second, at least one.
    pub rate: u32,
    /// With none, no link is paced.
    pub links: usize,
}

/// Limits how often a node does something that could feed a congested network, such as pinging or
/// dialling. It holds a number of tokens, and regains them at a fixed rate.
#[derive(Debug, Clone, Copy)]
pub struct TokenBucket {
    size: u32,
    /// The time that it takes to regain one token.
    interval: Duration,
    full_at: Instant,
}

impl TokenBucket {
    /// A full bucket of `size` tokens, which regains one in each `interval`.
    pub const fn new(size: u32, interval: Duration) -> TokenBucket {
        TokenBucket { size, interval, full_at: Instant(0) }
    }

    /// From when it holds a token.
    pub fn ready_at(&self) -> Instant {
        let spare = self.interval * (self.size - 1);
        Instant(self.full_at.0.saturating_sub(spare.as_nanos() as u64))
    }

    /// Takes the next token, even if it has yet to be regained, and says when it may be used.
    pub fn reserve(&mut self, now: Instant) -> Instant {
        let ready = self.ready_at().max(now);
        self.full_at = self.full_at.max(now) + self.interval;
        ready
    }

    /// Returns so many tokens. Those for which it has no room are lost.
    pub fn give_back(&mut self, tokens: u32) {
        let regained = (self.interval * tokens).as_nanos() as u64;
        self.full_at = Instant(self.full_at.0.saturating_sub(regained));
    }

    /// Takes a token if there is one.
    pub fn try_take(&mut self, now: Instant) -> bool {
        self.ready_at() <= now && self.reserve(now) == now
    }
}

/// Decides when one link is written.
#[derive(Debug, Clone, Copy, Default)]
pub struct WritePacer {
    /// When the writes so far would have ended, had each waited for its gap.
    reserved_until: Instant,
    /// Whether there is a Raft message among what is unsent.
    carries_raft: bool,
    /// While all that is unsent is [deferrable](Message::is_deferrable), until when it may wait.
    deferred_until: Option<Instant>,
}

impl WritePacer {
    /// Notes a message that is about to be queued, on a link that has or has not anything unsent.
    pub fn note_message(&mut self, message: &Message, has_backlog: bool, now: Instant) {
        self.carries_raft |= matches!(message, Message::Replication(_));
        if !message.is_deferrable() {
            self.deferred_until = None;
        } else if !has_backlog {
            self.deferred_until = Some(now + MAX_DEFERRAL);
        }
    }

    /// When the next write is due.
    pub fn due(&self, budget: PacketBudget) -> Instant {
        let burst = (self.gap(budget) * BURST).as_nanos() as u64;
        let paced = Instant(self.reserved_until.0.saturating_sub(burst));
        paced.max(self.deferred_until.unwrap_or_default())
    }

    /// Whether to write now. A little early will do, so that one wake-up serves several links.
    pub fn admit(&mut self, budget: PacketBudget, now: Instant) -> bool {
        let gap = self.gap(budget);
        let is_due = self.due(budget) <= now + gap / 2;
        if is_due {
            let reserved_until = self.reserved_until.max(now).min(now + gap * (BURST + 1)) + gap;
            *self = WritePacer { reserved_until, ..WritePacer::default() };
        }
        is_due
    }

    /// The time between two writes, while the link is busy.
    fn gap(&self, budget: PacketBudget) -> Duration {
        let most = if self.carries_raft { MAX_LINKS_FOR_RAFT } else { MAX_LINKS };
        Duration::from_nanos(1_000_000_000 * budget.links.min(most) as u64 / u64::from(budget.rate))
    }
}

impl Message {
    /// Whether delaying this message could make a healthy node look dead. All such messages are
    /// small, and a node sends only a few a second for each Raft group.
    pub fn is_control(&self) -> bool {
        match self {
            Message::Replication(message) => matches!(
                message.body,
                Body::Heartbeat { .. }
                    | Body::HeartbeatResponse
                    | Body::RequestVote { .. }
                    | Body::VoteResponse { .. }
                    | Body::TimeoutNow
                    | Body::Superseded
                    | Body::Announce { .. }
                    | Body::Announced { .. }
                    | Body::RecoveryRequest { .. }
                    | Body::RecoveryResponse { .. }
            ),
            Message::Link(_) | Message::WallTime(_) => true,
            Message::Health(message) => matches!(**message, health::Message::SuspicionReport(_)),
            _ => false,
        }
    }

    /// Whether no request waits for this message, so that it is worth no packet of its own.
    pub fn is_deferrable(&self) -> bool {
        matches!(self, Message::Shard(ToShard::Resolved { .. }))
    }

    /// Whether dropping this message leaves nothing half done: its coordinator just tries again.
    pub fn is_expendable(&self) -> bool {
        match self {
            Message::Shard(
                ToShard::Prepare { .. }
                | ToShard::Read { .. }
                | ToShard::ReadBatch { .. }
                | ToShard::LeaderAckRequest { .. }
                | ToShard::KeyScan { .. },
            ) => true,
            // A slow link makes its reads be sent again, and each copy of a reply may be megabytes.
            Message::Coordinator(ToCoordinator::Read { .. } | ToCoordinator::ReadBatch { .. }) => {
                true
            }
            Message::PubSub(_) => true,
            Message::Shard(ToShard::Decide(decide)) => decide.participants.is_empty(),
            _ => false,
        }
    }
}

impl ToShard {
    /// Whether it asks for work on a client's behalf, as opposed to finishing or undoing some.
    pub fn needs_rights(&self) -> bool {
        matches!(
            self,
            ToShard::Prepare { .. }
                | ToShard::Decide(_)
                | ToShard::FinalizeOutcome { .. }
                | ToShard::Read { .. }
                | ToShard::ReadBatch { .. }
                | ToShard::KeyScan { .. }
                | ToShard::Control { .. }
        )
    }
}

impl Envelope {
    /// The group whose log this envelope appends to, if any. One group's appends must not overtake
    /// each other: the follower would reject the later one, and the leader would send both again.
    pub fn append_stream(&self) -> Option<GroupId> {
        let Message::Replication(message) = &self.message else { return None };
        let Endpoint::Group(group) = self.to.endpoint else { return None };
        matches!(message.body, Body::Append { .. }).then_some(group)
    }

    /// Whether this envelope, of so many encoded bytes, is part of a transfer that may fill a healthy
    /// link: a large value or a snapshot, as opposed to a batch of ordinary requests.
    pub fn is_bulk(&self, bytes: usize) -> bool {
        let is_chunk = matches!(&self.message, Message::Replication(message)
            if matches!(message.body, Body::SnapshotChunk { .. }));
        bytes > if is_chunk { QueueLimits::SERVER.large_message } else { BULK_MESSAGE }
    }

    /// The query of history that this envelope answers, if it does.
    pub fn history_query(&self) -> Option<RequestId> {
        match &self.message {
            Message::Coordinator(ToCoordinator::Control { request_id, response }) => {
                matches!(**response, ControlResponse::History(_)).then_some(*request_id)
            }
            _ => None,
        }
    }

    /// Whether it carries a page of a shard's contents for a backup.
    pub fn is_exported_page(&self) -> bool {
        matches!(&self.message, Message::Coordinator(ToCoordinator::Control { response, .. })
            if matches!(**response, ControlResponse::Page(_) | ControlResponse::PagePiece(..)))
    }

    /// A hash of everything but the sender's clocks, which a message shares with its resends.
    /// `encoded` is this envelope's encoding.
    pub fn fingerprint(&self, encoded: &[u8]) -> u64 {
        use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
        let addresses = crate::codec::encode(&(self.from, self.to));
        // Two answers to one query of history differ in how far their shard had come, and either will do.
        if let Some(request_id) = self.history_query() {
            return xxh3_64_with_seed(&crate::codec::encode(&request_id), xxh3_64(&addresses));
        }
        // The two nodes and the two clocks take a word each.
        let head = 4 * size_of::<u64>()
            + crate::codec::encoded_size(&(self.from.endpoint, self.to.endpoint, self.probe));
        xxh3_64_with_seed(&encoded[head..], xxh3_64(&addresses))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Slot;

    const FLEET: PacketBudget = PacketBudget { rate: DEFAULT_PACKET_RATE, links: 400 };

    #[test]
    fn a_later_answer_to_the_same_query_of_history_is_a_copy() {
        use crate::{
            Address, NodeId, Timestamp,
            history::{QueryResult, ShardReport},
        };

        let fingerprint = |incarnation, head| {
            let (status, epochs) = Default::default();
            let report =
                ShardReport { status, result: QueryResult::None, head: Timestamp(head), epochs };
            let request_id = RequestId { incarnation, ..RequestId::default() };
            let response = Box::new(ControlResponse::History(report.into()));
            let message = Message::Coordinator(ToCoordinator::Control { request_id, response });
            let address = Address { node: NodeId(1), endpoint: Endpoint::Coordinator(0) };
            let envelope = Envelope::new(address, address, Timestamp(0), message);
            envelope.fingerprint(&crate::codec::encode(&envelope))
        };
        assert_eq!(fingerprint(1, 5), fingerprint(1, 6));
        assert_ne!(fingerprint(1, 5), fingerprint(2, 5));
    }

    #[test]
    fn a_quiet_link_does_not_wait() {
        let (mut write_pacer, now) = (WritePacer::default(), Instant(1_000_000_000));
        assert!((0..BURST).all(|_| write_pacer.admit(FLEET, now)));
    }

    #[test]
    fn a_deferrable_message_leaves_with_the_next_one_and_delays_none() {
        let (mut write_pacer, now) = (WritePacer::default(), Instant(1_000_000_000));
        let attempt = RequestId::default().to_attempt();
        let resolved = Message::Shard(ToShard::Resolved { attempt, participant: Slot::of(b"a") });
        write_pacer.note_message(&resolved, false, now);
        write_pacer.note_message(&resolved, true, now + MAX_DEFERRAL / 2);
        assert_eq!(write_pacer.due(FLEET), now + MAX_DEFERRAL);
        write_pacer.note_message(
            &Message::Shard(ToShard::LeaderPing),
            true,
            now + MAX_DEFERRAL / 2,
        );
        write_pacer.note_message(&resolved, true, now + MAX_DEFERRAL / 2);
        assert!(write_pacer.admit(FLEET, now + MAX_DEFERRAL / 2));
    }
}
