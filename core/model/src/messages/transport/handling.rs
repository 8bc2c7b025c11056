//! What each message asks of the transport, so that the transport need decode none.

use crate::{
    Message,
    control::ControlResponse,
    health, placement,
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
        /// It tests a link.
        const PING = 1 << 3;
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
        /// A working peer soon sends something back. A lost reply is noticed by the node that waits
        /// for it, so replies do not have this, and a node that only answers never pings.
        const ASKS = 1 << 10;
        /// The same, for a message of Raft's.
        const ASKS_RAFT = 1 << 11;
        /// The same, for a message of placement's.
        const ASKS_PLACEMENT = 1 << 12;
        /// Its arrival shows that the link works both ways. Measurements of speed and of time are
        /// sent whether or not they are heard, so theirs does not.
        const SHOWS_LINK = 1 << 13;
        /// A link on which it goes unanswered is worth a complaint. Every node reports to the planner,
        /// so the planner's lateness must not have them all complain.
        const WATCHED = 1 << 14;
        /// Its frame's clock is a part of its meaning.
        const TIMED = 1 << 15;
    }
}

impl Handling {
    /// For a message that expects no reply.
    pub const NOTICE: Handling = Handling::VALUES.union(Handling::NEEDED);
    /// For one that does.
    pub const QUESTION: Handling = Handling::NOTICE.union(Handling::ASKS);
    /// For a request of which nothing has been done yet.
    pub const NEW_WORK: Handling = Handling::VALUES.union(Handling::ASKS);
    /// For the reply to a read. A slow link makes its reads be sent again, and each copy of a reply
    /// may be megabytes.
    pub const VALUES: Handling =
        Handling::URGENT.union(Handling::SHOWS_LINK).union(Handling::WATCHED);
    /// A message that has any of these shares its frame with no other.
    pub const ALONE: Handling = Handling::PING
        .union(Handling::SNAPSHOT_FETCH)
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
        let measurement = Handling::NOTICE - Handling::SHOWS_LINK;
        match self {
            Message::Shard(message) => message.handling(),
            Message::Coordinator(message) => message.handling(),
            Message::Replication(message) => {
                Handling::NOTICE | Handling::RAFT | of_raft(&message.body)
            }
            Message::Placement(message) if is_answer(message) => {
                Handling::NOTICE - Handling::WATCHED
            }
            Message::Placement(_) => {
                (Handling::NOTICE - Handling::WATCHED) | Handling::ASKS_PLACEMENT
            }
            Message::LeaderTransfer(_) => Handling::QUESTION,
            Message::Link(_) => Handling::QUESTION | Handling::CONTROL | Handling::PING,
            Message::Health(message) => match **message {
                health::Message::SuspicionReport(_) => measurement | Handling::CONTROL,
                _ => measurement,
            },
            Message::WallTime(_) => measurement | Handling::CONTROL | Handling::TIMED,
            Message::SyncCheck(_) => Handling::NOTICE,
            Message::PubSub(_) => Handling::NEW_WORK,
        }
    }
}

#[inline]
fn of_raft(body: &Body) -> Handling {
    match body {
        Body::Append { .. } => Handling::ASKS_RAFT | Handling::APPEND,
        Body::AppendAccepted { .. }
        | Body::AppendRejected { .. }
        | Body::ReadIndexResponse { .. } => Handling::empty(),
        Body::HeartbeatResponse => Handling::CONTROL,
        Body::Heartbeat { .. }
        | Body::RequestVote { .. }
        | Body::VoteResponse { .. }
        | Body::TimeoutNow
        | Body::Superseded
        | Body::Announce { .. }
        | Body::Announced { .. }
        | Body::RecoveryRequest { .. }
        | Body::RecoveryResponse { .. } => Handling::ASKS_RAFT | Handling::CONTROL,
        Body::SnapshotFetch { .. } => Handling::ASKS_RAFT | Handling::SNAPSHOT_FETCH,
        Body::SnapshotChunk { .. } => Handling::ASKS_RAFT | Handling::SNAPSHOT_CHUNK,
        _ => Handling::ASKS_RAFT,
    }
}

fn is_answer(message: &placement::Message) -> bool {
    use placement::Message::{
        Changes, DeclaredLost, GivenUp, Inspected, Invite, KnownCommits, Map, RoomNeeded, Started,
        StatusResponse,
    };
    matches!(
        message,
        Changes { .. }
            | StatusResponse { .. }
            | Map(_)
            | Invite
            | RoomNeeded
            | Started
            | Inspected { .. }
            | GivenUp { .. }
            | KnownCommits { .. }
            | DeclaredLost { .. }
    )
}
