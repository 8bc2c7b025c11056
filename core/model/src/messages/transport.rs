//! What messages ask of the transport between nodes, and the limits of the queues in which they wait.
//!
//! - [Control messages](Handling::CONTROL) overtake all others, and small frames overtake large ones. Only
//!   a Raft group's [appends](Handling::APPEND) always stay in order. A large frame has one message.
//! - A large message is dropped while a copy of it is still queued, and any message is dropped when
//!   its queue is [full](QueueLimits::admits). None is ever dropped for its own size.
//! - A message that is not [urgent](Handling::URGENT) waits for a packet that is sent anyway.

mod handling;

use std::time::Duration;

pub use self::handling::Handling;
use crate::{
    Endpoint, GroupId, Instant,
    frame::{Frame, Label},
    records::Record,
};

/// The body of a page of history begins with its variant and the ID of its query.
const QUERY_BYTES: usize = 17;

/// Twice the size at which a leader cuts an append.
const BULK_MESSAGE: usize = 512 << 10;

/// A cluster of up to this many nodes has no [`patience`], and each further node adds so much, up to a limit.
const IMPATIENT_NODES: usize = 128;
const PATIENCE_PER_NODE: Duration = Duration::from_millis(2);
const MAX_PATIENCE: Duration = Duration::from_millis(1500);

/// For how much longer the nodes of a large cluster wait before they repeat a question.
///
/// All of them report to the planner, and any may ask a leader or a clock. If they all asked again as soon
/// as one node was late, it would never catch up.
pub fn patience(nodes: usize) -> Duration {
    (PATIENCE_PER_NODE * nodes.saturating_sub(IMPATIENT_NODES) as u32).min(MAX_PATIENCE)
}

/// How much may wait to be sent on one connection. Small and large messages are counted apart, so
/// a queue that is full of large messages still takes acknowledgements.
#[derive(Debug, Clone, Copy)]
pub struct QueueLimits {
    /// A message of more bytes than this is large.
    pub large_message: usize,
    /// With this many bytes unsent, messages that are not [needed](Handling::NEEDED) are dropped.
    pub busy_backlog: usize,
    /// With this many bytes unsent, all messages are dropped.
    pub full_backlog: usize,
}

impl QueueLimits {
    /// The limits of a real node.
    pub const SERVER: QueueLimits =
        QueueLimits { large_message: 128 << 10, busy_backlog: 8 << 20, full_backlog: 64 << 20 };

    /// Whether a message may be queued behind `backlog` unsent bytes.
    pub fn admits(&self, handling: Handling, backlog: usize) -> bool {
        backlog < self.busy_backlog
            || backlog < self.full_backlog && handling.contains(Handling::NEEDED)
    }

    /// What may be queued of `frame` behind that much.
    #[inline]
    pub fn admit(&self, frame: Frame, backlog: usize) -> Option<Frame> {
        if backlog < self.busy_backlog {
            return Some(frame);
        }
        match frame.record_count() {
            _ if !self.admits(frame.handling(), backlog) => None,
            1 => Some(frame),
            _ => frame.select(|record| self.admits(record.handling(), backlog)),
        }
    }
}

/// Limits how often a node does something that could feed a congested network, such as flooding or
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

    /// Takes a token if there is one.
    pub fn try_take(&mut self, now: Instant) -> bool {
        self.ready_at() <= now && self.reserve(now) == now
    }
}

impl crate::protocol::ToShard {
    /// Whether it asks for work on a client's behalf, as opposed to finishing or undoing some.
    pub fn needs_rights(&self) -> bool {
        use crate::protocol::ToShard;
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

impl Record<'_> {
    /// The group whose log this record appends to, if any. One group's appends must not overtake
    /// each other: the follower would reject the later one, and the leader would send both again.
    pub fn append_stream(&self) -> Option<GroupId> {
        let Endpoint::Group(group) = self.to() else { return None };
        self.handling().contains(Handling::APPEND).then_some(group)
    }
}

impl Label {
    /// Whether its frame is part of a transfer that may fill a healthy link: a large value or a snapshot,
    /// as opposed to a batch of ordinary requests.
    #[inline]
    pub fn is_bulk(&self) -> bool {
        let is_chunk = self.handling.contains(Handling::SNAPSHOT_CHUNK);
        self.size > if is_chunk { QueueLimits::SERVER.large_message } else { BULK_MESSAGE }
    }
}

impl Frame {
    /// A hash of its messages and their addresses, which it shares with its resends.
    pub fn fingerprint(&self) -> u64 {
        use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
        let nodes = (self.route().from.node, self.route().to.node);
        self.records().fold(0, |hash, record| {
            // Two answers to one query of history differ in how far their shard had come, and either will do.
            let is_page = record.handling().contains(Handling::HISTORY_PAGE);
            let body =
                record.body().get(..QUERY_BYTES).filter(|_| is_page).unwrap_or(record.body());
            let addresses = crate::codec::encode(&(hash, nodes, record.from(), record.to()));
            xxh3_64_with_seed(body, xxh3_64(&addresses))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Envelope, Message,
        control::ControlResponse,
        protocol::{RequestId, ToCoordinator},
    };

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
            Envelope::new(address, address, Timestamp(head), message).to_frame().fingerprint()
        };
        assert_eq!(fingerprint(1, 5), fingerprint(1, 6));
        assert_ne!(fingerprint(1, 5), fingerprint(2, 5));
        assert_ne!(fingerprint(1, 5), fingerprint(1 | 1 << 63, 5));
    }
}
