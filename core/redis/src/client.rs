//! What commands can see and change of their connection, and how a response becomes a reply.

use tallyport_model::{
    Blob,
    order::Pin,
    request::{Answer, Outcome, Request},
};

use crate::{
    Call, Response,
    access::Access,
    block::Block,
    commands::{
        connection::{self, Attempt},
        server, snapshots,
    },
    errand::Errand,
    error::Result,
    outcome::{self, settled},
    overlap::Overlap,
    resp::Replies,
    shape::{self, Shape},
};

#[derive(Default)]
pub struct Client {
    pub id: u64,
    pub name: Blob,
    pub library_name: Blob,
    pub library_version: Blob,
    pub access: Access,
    pub failed_logins: u8,
    pub replies: Replies,
    pub block: Block,
    /// Between `SNAPSHOT BEGIN` and `END`.
    pub pin: Option<Pin>,
    /// No more commands will run.
    pub closing: bool,
    /// A call that the node has yet to collect.
    pub call: Option<Call>,
    pub awaited: Option<Awaited>,
    /// One for each command in the read that is in flight.
    pub reads: Vec<Shape>,
    pub overlap: Overlap,
}

/// What the call in flight was made for.
pub enum Awaited {
    Reads,
    /// One command, outside any block.
    Lone(Shape),
    /// `TXN`, `OUTCOME` or `PEEK`.
    Outcome,
    Watch(Vec<Blob>),
    Exec(Vec<Shape>),
    Errand(Box<Errand>),
    Locate,
    Admin,
    /// `INFO`, with the sections asked for.
    Info(Vec<Blob>),
    LogIn(Box<Attempt>),
    SetUser,
    DeleteUsers,
    Pin,
    Unpin,
    Archive,
    /// The time, in order to set this retention.
    NewRetention(u32),
    /// The shards' retention, which should be this if it was set.
    Retention(Option<u32>),
}

impl Client {
    pub fn call(&mut self, call: Call, awaited: Awaited) -> Result {
        self.call = Some(call);
        self.awaited = Some(awaited);
        Ok(())
    }

    pub fn request(&mut self, request: Request, awaited: Awaited) -> Result {
        self.call(Call::Request(request), awaited)
    }

    /// The call as this connection's user and snapshot allow it, if they do.
    pub fn vet(&self, call: Call) -> Result<Call> {
        self.access.permit(&call)?;
        match (self.pin, call) {
            (Some(pin), Call::Request(request)) => {
                snapshots::confine(request, pin).map(Call::Request)
            }
            (_, call) => Ok(call),
        }
    }

    pub fn ok(&mut self) -> Result {
        self.replies.ok();
        Ok(())
    }

    /// Writes the reply that was waiting for this response, or returns the error that it is.
    pub fn resume(&mut self, awaited: Awaited, response: Response) -> Result {
        let replies = &mut self.replies;
        match (awaited, response) {
            (Awaited::LogIn(attempt), Response::Verified(proven)) => {
                connection::conclude(self, *attempt, Ok(proven))?;
            }
            (Awaited::LogIn(attempt), Response::Refused(line)) => {
                connection::conclude(self, *attempt, Err(line.into()))?;
            }
            (awaited, Response::Refused(line)) => {
                self.block.watch_failed |= matches!(awaited, Awaited::Watch(_));
                return Err(line.into());
            }
            (Awaited::SetUser, Response::UsersEdited { .. }) => replies.ok(),
            (Awaited::DeleteUsers, Response::UsersEdited { removed }) => {
                replies.integer(removed as i64);
            }
            (Awaited::Errand(errand), response) => errand.resume(response, self)?,
            (Awaited::Outcome, Response::Answer(Answer::NoOutcome)) => replies.nil_array(),
            (Awaited::Outcome, Response::Answer(answer)) => {
                outcome::reply_to_id(&settled(answer)?, replies)?;
            }
            (Awaited::Exec(shapes), Response::Answer(answer)) => {
                outcome::reply_to_exec(&shapes, &settled(answer)?, replies)?;
            }
            (Awaited::Reads, Response::Answer(answer)) => {
                reply_to_commands(&self.reads, answer, replies)?;
            }
            (Awaited::Lone(shape), Response::Answer(answer)) => {
                reply_to_commands(&[shape], answer, replies)?;
            }
            (Awaited::Watch(keys), Response::Answer(Answer::Snapshot { at, .. })) => {
                self.block.watch(keys, at);
                replies.ok();
            }
            (Awaited::Watch(_), Response::Answer(refusal)) => {
                self.block.watch_failed = true;
                return Err(settled(refusal).expect_err("a read has no outcome"));
            }
            (Awaited::Pin, Response::Answer(answer)) => snapshots::begun(self, answer)?,
            (Awaited::Unpin, Response::Answer(_)) => {}
            (Awaited::Archive, Response::Answer(answer)) => {
                snapshots::reply_to_archive(self, answer)?
            }
            (Awaited::NewRetention(seconds), Response::Moment(moment)) => {
                snapshots::set_retention(self, seconds, moment)?;
            }
            (Awaited::Retention(set), Response::Answer(answer)) => {
                snapshots::reply_to_retention(self, set, answer)?;
            }
            (Awaited::Locate, Response::Location(location)) => {
                server::reply_to_locate(location, replies)?;
            }
            (Awaited::Admin, Response::Admin(result)) => {
                replies.bulk(result.map_err(|complaint| format!("ERR {complaint}"))?);
            }
            (Awaited::Info(sections), Response::Facts(facts)) => {
                server::reply_to_info(&sections, facts, replies);
            }
            (_, response) => panic!("{response:?} does not answer the call that was made"),
        }
        Ok(())
    }
}

/// Replies to commands outside any block. Only reads come several at once, and those never abort.
fn reply_to_commands(shapes: &[Shape], answer: Answer, replies: &mut Replies) -> Result {
    match settled(answer)? {
        Outcome::Committed { outputs, .. } => {
            outcome::check_fit(shapes, &outputs)?;
            shape::deal(shapes, &outputs).for_each(|(shape, own)| shape.reply(own, replies));
            Ok(())
        }
        Outcome::Aborted(fault) => Err(shapes[0].error(fault.reason)),
    }
}
