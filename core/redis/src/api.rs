//! What a [`Session`](crate::Session) asks of its node, and what it is told in return.

use tallyport_model::{
    Blob, Instant, Timestamp,
    request::{Answer, Request},
};

use crate::{Password, SlowLogCall, SlowLogResponse, UserEdit, session::pipeline::Sequence};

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
    /// `TALLYPORT verb [argument ...]`, with the verb in lower case. The node gives the words
    /// their meaning. Wants [`Response::Admin`].
    Admin { verb: String, arguments: Vec<String> },
    /// `INFO`. Wants [`Response::Facts`].
    Facts,
    /// `SLOWLOG`, or `CONFIG` on its settings. Wants [`Response::SlowLog`].
    SlowLog(SlowLogCall),
    /// `AUTH`: which of these hashes is the password's? Wants [`Response::Verified`].
    Verify { password: Password, hashes: Vec<String> },
    /// `ACL SETUSER` or `DELUSER`. Wants [`Response::UsersEdited`].
    EditUsers(UserEdit),
    /// Wants [`Response::Moment`]. Only the commands that need the time ask for it.
    Moment,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Response {
    Answer(Answer),
    /// `None` until the node belongs to a cluster.
    Location(Option<Location>),
    /// A payload, sent as one string, or a complaint, sent after `ERR `.
    Admin(Result<String, String>),
    Facts(Vec<Fact>),
    SlowLog(SlowLogResponse),
    Verified(Option<String>),
    UsersEdited {
        removed: usize,
    },
    /// Answers any call with this error line.
    Refused(String),
    Moment(Moment),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Moment {
    /// By the coordinator's monotonic clock.
    pub now: Instant,
    /// Nanoseconds since 1970.
    pub wall: Timestamp,
    /// Differs between calls that are answered at the same time, so that their dice do.
    pub serial: u64,
}

/// Where a key lives. Nodes are named by their client addresses.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Location {
    pub shard: u16,
    pub leader: Option<String>,
    pub replicas: Vec<String>,
}

/// One line of `INFO`. The session adds the constant lines that clients look for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Fact {
    /// As in the heading: `Server`, `Clients`, `Memory`, `Stats` or any other.
    pub section: &'static str,
    pub name: &'static str,
    pub value: String,
}
