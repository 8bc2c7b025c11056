//! What each message asks of the transport, so that the transport need decode none.

use crate::{
    Message,
    control::ControlResponse,
    health,
    protocol::{ToCoordinator, ToShard},
    replication::Body,
};

bitflags::bitflags! {
    /// What a record asks of the transport. A frame asks all that any of its records does.
    #[derive(Debug, Clone, Copy, PartialEq, Eq)]
    pub struct Handling: u16 {
        /// Somebody waits for it, so it is worth a packet of its own.
        const URGENT = 1;
        /// Dropping it would leave something half done. The sender of any other just tries again.
        const NEEDED = 1 << 1;
        /// Delaying it could make a healthy node look dead. All such messages are small, and a node
        /// sends only a few a second for each Raft group.
        const CONTROL = 1 << 2;
        /// It is between two replicas of a group.
        const RAFT = 1 << 4;
        /// It appends to its group's log.
        const APPEND = 1 << 5;
        /// It asks for the next piece of a Raft snapshot.
        const SNAPSHOT_FETCH = 1 << 6;
        /// It is such a piece.
        const SNAPSHOT_CHUNK = 1 << 7;
        /// It answers a query of history.
        const HISTORY_PAGE = 1 << 8;
        /// It carries a page of a shard's contents for a backup.
        const EXPORTED_PAGE = 1 << 9;
        /// Its frame's clock is a part of its meaning.
        const TIMED = 1 << 15;
    }
}

impl Handling {
    /// For a message that finishes or undoes some work.
    pub const NOTICE: Handling = Handling::URGENT.union(Handling::NEEDED);
    /// For such a message that expects a reply.
    pub const QUESTION: Handling = Handling::NOTICE;
    /// For a request of which nothing has been done yet.
    pub const NEW_WORK: Handling = Handling::URGENT;
    /// For the reply to a read. A slow link makes its reads be sent again, and each copy of a reply
    /// may be megabytes.
    pub const VALUES: Handling = Handling::URGENT;
    /// A message that has any of these shares its frame with no other.
    pub const ALONE: Handling = Handling::SNAPSHOT_FETCH
        .union(Handling::SNAPSHOT_CHUNK)
        .union(Handling::HISTORY_PAGE)
        .union(Handling::EXPORTED_PAGE)
        .union(Handling::TIMED);
}

impl ToShard {
    /// For a message that is not flat. The views have their own.
    pub(crate) fn handling(&self) -> Handling {
        match self {
            ToShard::KeyScan { .. } => Handling::NEW_WORK,
            ToShard::Release { .. } | ToShard::KeepCommit { .. } | ToShard::Status { .. } => {
                Handling::NOTICE
            }
            _ => Handling::QUESTION,
        }
    }
}

impl Body {
    #[inline]
    pub(crate) fn handling(&self) -> Handling {
        Handling::NOTICE | Handling::RAFT | of_raft(self)
    }
}

impl ToCoordinator {
    /// For a message that is not flat.
    pub(crate) fn handling(&self) -> Handling {
        match self {
            ToCoordinator::Read { .. } => Handling::VALUES,
            ToCoordinator::Control { response, .. } => match **response {
                ControlResponse::History(_) => Handling::NOTICE | Handling::HISTORY_PAGE,
                ControlResponse::Page(_) | ControlResponse::PagePiece(..) => {
                    Handling::NOTICE | Handling::EXPORTED_PAGE
                }
                _ => Handling::NOTICE,
            },
            _ => Handling::NOTICE,
        }
    }
}

impl Message {
    /// What it asks of the transport, unless it is flat.
    #[inline]
    pub fn handling(&self) -> Handling {
        match self {
            Message::Shard(message) => message.handling(),
            Message::Coordinator(message) => message.handling(),
            Message::Replication(message) => message.body.handling(),
            Message::Health(message)
                if matches!(**message, health::Message::SuspicionReport(_)) =>
            {
                Handling::NOTICE | Handling::CONTROL
            }
            Message::WallTime(_) => Handling::NOTICE | Handling::CONTROL | Handling::TIMED,
            Message::Placement(_)
            | Message::LeaderTransfer(_)
            | Message::Health(_)
            | Message::SyncCheck(_) => Handling::NOTICE,
            Message::PubSub(_) => Handling::NEW_WORK,
        }
    }
}

#[inline]
fn of_raft(body: &Body) -> Handling {
    match body {
        Body::Append { .. } => Handling::APPEND,
        Body::Heartbeat { .. }
        | Body::HeartbeatResponse
        | Body::RequestVote { .. }
        | Body::VoteResponse { .. }
        | Body::TimeoutNow
        | Body::Superseded
        | Body::Announce { .. }
        | Body::Announced { .. }
        | Body::RecoveryRequest { .. }
        | Body::RecoveryResponse { .. } => Handling::CONTROL,
        Body::SnapshotFetch { .. } => Handling::SNAPSHOT_FETCH,
        Body::SnapshotChunk { .. } => Handling::SNAPSHOT_CHUNK,
        _ => Handling::empty(),
    }
}
