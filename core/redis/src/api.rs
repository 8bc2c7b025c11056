//! What a [`Session`](crate::Session) asks of its node, and what it is told in return.

use std::{borrow::Cow, net::SocketAddr, time::Duration};

use tallyport_model::{
    Blob, Instant, Timestamp,
    placement::Topology,
    pubsub::Topic,
    request::{Answer, Request},
    request_stage::StageTimes,
};

use crate::{
    acl::rules::{Password, UserEdit},
    client::listing::{ClientsCall, ClientsFound},
};

/// Counts the commands that a connection has queued.
pub(crate) type Sequence = u64;

/// Says which of a session's calls a response is for. It may be used again once it is answered.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CallId(pub(crate) Caller);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Caller {
    /// The command that was compiled last, which is not in the pipeline.
    Current,
    /// The pipeline's batch of plain commands.
    Batch,
    /// A command in the pipeline that goes by itself.
    Queued(Sequence),
    /// The pipeline, which wants the time for the commands that are about to start.
    Clock,
    /// An `ASYNC` command, by its place among those that are unanswered.
    Async(usize),
}

/// Each call must get exactly one [`Response`], of the kind that it names.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Call {
    /// Wants [`Response::Answer`].
    Request(Request),
    /// `LOCATE key`. Wants [`Response::Location`].
    Locate(Blob),
    /// `CLUSTER SLOTS` and its kin. Wants [`Response::Topology`].
    Topology,
    /// `TALLYPORT verb [argument ...]`, with the verb in lower case. The node gives the words
    /// their meaning. Wants [`Response::Admin`].
    Admin {
        /// The first word.
        verb: String,
        /// The other words, as they were sent.
        arguments: Vec<String>,
        /// Who sent it.
        user: String,
    },
    /// `INFO`. Wants [`Response::InfoFields`].
    InfoFields,
    /// `CLIENT LIST`, `KILL` or `UNBLOCK`. Wants [`Response::Clients`], which the table of connections gives.
    Clients(Box<ClientsCall>),
    /// Wants [`Response::Done`], which the table of connections gives once it has made the change.
    Subscriptions {
        /// The channels or patterns.
        topics: Vec<Topic>,
        /// Whether the session subscribes to them, or unsubscribes.
        is_adding: bool,
    },
    /// `SLOWLOG`, or `CONFIG` on its settings. Wants [`Response::SlowLog`].
    SlowLog(SlowLogCall),
    /// `AUTH`: which of these hashes is the password's? Wants [`Response::Verified`].
    Verify {
        /// What the client sent.
        password: Password,
        /// The hashes of the user's passwords.
        hashes: Vec<String>,
    },
    /// `ACL SETUSER` or `DELUSER`. Wants [`Response::UsersEdited`].
    EditUsers(UserEdit, crate::Sender),
    /// Wants [`Response::Moment`]. Only the commands that need the time ask for it.
    Moment,
}

/// The node's answer to a [`Call`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Response {
    /// The coordinator's answer to a request.
    Answer(Answer),
    /// `None` until the node belongs to a cluster.
    Location(Option<Location>),
    /// `None` until the node belongs to a cluster.
    Topology(Option<Box<Topology>>),
    /// A payload, sent as one string, or a complaint, sent after `ERR `.
    Admin(Result<String, String>),
    /// The node's lines of `INFO`.
    InfoFields(Vec<InfoField>),
    /// The connections that a filter has chosen.
    Clients(ClientsFound),
    /// The subscriptions have been changed.
    Done,
    /// What the node's slow log says.
    SlowLog(SlowLogResponse),
    /// The hash that the password matches, if there is one.
    Verified(Option<String>),
    /// The change to the users has been made.
    UsersEdited {
        /// How many users it deleted.
        removed: usize,
    },
    /// Answers any call with this error line.
    Refused(String),
    /// The present time.
    Moment(Moment),
}

/// The time at which a command runs, and the source of its random numbers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Moment {
    /// By the coordinator's monotonic clock.
    pub now: Instant,
    /// By this node's own wall clock, in nanoseconds since 1970. It may be wrong by any amount.
    pub wall: Timestamp,
    /// What `TIME` tells a block or a script. It is zero unless enough clocks agree closely.
    pub told: Timestamp,
    /// The earliest and the latest that the time can be, in milliseconds since 1970, if
    /// [enough clocks agree](tallyport_model::wall_time).
    pub agreed: Option<[i64; 2]>,
    /// Differs between calls that are answered at the same time, so that their random draws do.
    pub serial: u64,
}

impl Moment {
    pub(crate) fn can_tell_time(&self) -> bool {
        self.agreed.is_some() && self.told > Timestamp(0)
    }
}

/// Where a key lives. Nodes are named by their client addresses.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Location {
    /// The shard that holds the key's slot.
    pub shard: u16,
    /// That shard's leader, if the node knows of one.
    pub leader: Option<String>,
    /// Every node that holds a replica of the shard.
    pub replicas: Vec<String>,
}

/// One line of `INFO`. The session adds the constant lines that clients look for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct InfoField {
    /// As in the heading: `Server`, `Clients`, `Memory`, `Stats` or any other.
    pub section: &'static str,
    /// What comes before the colon.
    pub name: Cow<'static, str>,
    /// What comes after the colon. If it is empty, only the section's heading is shown.
    pub value: String,
}

/// Given a request's keys, whether it only reads and whether it is resent or of low priority, says whether the node has no
/// room for it.
pub type LoadShedder<'a> = dyn FnMut(&[&[u8]], bool, bool) -> bool + 'a;

/// What a session asks of the node's slow log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SlowLogCall {
    /// Wants this many [`SlowLogResponse::Entries`] at most, the newest first.
    Get(usize),
    /// Wants [`SlowLogResponse::Len`].
    Len,
    /// Wants [`SlowLogResponse::Done`].
    Reset,
    /// Wants [`SlowLogResponse::Settings`].
    Settings,
    /// Changes the settings that are given. Wants [`SlowLogResponse::Done`].
    Configure {
        /// `slowlog-log-slower-than`.
        threshold_micros: Option<i64>,
        /// `slowlog-max-len`.
        max_len: Option<usize>,
    },
}

/// The node's answer to a [`SlowLogCall`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SlowLogResponse {
    /// The newest entries first.
    Entries(Vec<SlowRequest>),
    /// How many entries the log holds.
    Len(usize),
    /// A negative threshold turns the log off.
    Settings {
        /// The least duration of a request that is logged.
        threshold_micros: i64,
        /// The most entries that the log keeps.
        max_len: usize,
    },
    /// The log has been reset or configured.
    Done,
}

/// Who asked for what, without any values.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RequestSummary {
    /// In lower case.
    pub command: &'static str,
    /// The request's ID if it has one, and then its first few distinct keys.
    pub names: [Option<Blob>; 4],
    /// Whether it has keys that are not among `names`.
    pub has_more_keys: bool,
    /// The client's end of the connection, if the node knows it.
    pub client_address: Option<SocketAddr>,
    /// The name from `CLIENT SETNAME`, which may be cut short.
    pub client_name: Blob,
}

/// One entry of the slow log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SlowRequest {
    /// Numbers this node's entries in order.
    pub id: u64,
    /// The wall time of the entry.
    pub unix_seconds: u64,
    /// How long the request took.
    pub duration: Duration,
    /// The command and its client.
    pub summary: RequestSummary,
    /// Such as `committed` or `OVERLOADED`.
    pub result: &'static str,
    /// How that time divides among the stages of a request.
    pub stages: StageTimes,
}
