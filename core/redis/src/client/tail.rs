//! The tail of a `MULTI` block, which a client resends on a new connection without the block's beginning.
//!
//! Lettuce resends whatever had no reply when its connection broke. Each command of such a tail would run
//! by itself and with no ID. So a tail is refused, and there are two ways to know one.
//!
//! - It begins with a `TXID`. Lettuce does not wait for `QUEUED`, so it is given no reply between a `TXID`
//!   and the end of the block. It then resends the `TXID` too, however slowly it sends the rest.
//! - Its end follows [the first write](crate::session) on one of Lettuce's connections. A tail lacks its
//!   `TXID` if the replies were cut, or after a reset, at which Lettuce fails its oldest command.
//!
//! A tail may come in any order, since Lettuce puts a command whose write failed behind those that its caller has
//! made since. So `EXEC` does not end the refusals. The caller's next `MULTI` does, for it comes after that reply.

use std::time::Duration;

use tallyport_model::Instant;

use crate::{
    client::Client,
    commands::{
        command::{Command, Run},
        pubsub,
        table::TABLE,
    },
    error::Result,
    limits::MAX_BLOCK_COMMANDS,
    resp::{Frame, Parser},
};

const REFUSED: &str = "ERR this command belongs to a block whose MULTI was not sent on this connection, and had no effect; MULTI begins a new one";
const UNKNOWN: &str = "UNKNOWN this block's MULTI was not sent on this connection; send the whole block again with its ID";

/// This is more than the replies of any block that can commit.
const MAX_WITHHELD_BYTES: usize = 16 * MAX_BLOCK_COMMANDS;
/// By default, Lettuce gives up on a command after this long, and never sends it again.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);

/// Whether a connection's next command is part of a tail.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Tail {
    /// The connection has sent only what a handshake may hold.
    #[default]
    Handshake,
    /// It has read, but has yet to write or to begin a block.
    Undecided,
    Within,
    /// Reads are served, but any write may still be part of a tail. It has been so since this time, once that is noted.
    Behind(Option<Instant>),
    Outside,
}

impl Tail {
    #[inline]
    pub fn note_time(&mut self, now: Instant) {
        if let Tail::Behind(since) = self
            && now - *since.get_or_insert(now) >= COMMAND_TIMEOUT
        {
            *self = Tail::Outside;
        }
    }
}

impl Client {
    fn resends_tails(&self) -> bool {
        self.library_name.starts_with(b"Lettuce")
    }

    /// Whether any of its next commands may have to be held or refused as part of a tail.
    #[inline]
    pub fn may_resend_tail(&self) -> bool {
        self.tail != Tail::Outside && self.resends_tails()
    }

    /// A tail is the first thing on its connection.
    fn is_new(&self) -> bool {
        matches!(self.tail, Tail::Handshake | Tail::Undecided)
    }

    /// Whether the next command is a write of which only later input can tell.
    #[inline]
    pub fn may_begin_tail(&self, parser: &mut Parser) -> bool {
        self.is_new()
            && self.resends_tails()
            && self.access.user_name().is_some()
            && matches!(parser.peek(), Some(Frame::Command(words)) if TABLE.resolve(words).is_ok_and(has_effect))
    }

    /// Refuses a command that is part of a tail.
    #[inline]
    pub fn refuse_tail(&mut self, command: &Command) -> Result {
        match command.name {
            _ if !self.resends_tails() => {}
            "txid" if self.block.open => self.replies.begin_withholding(),
            _ if self.block.open => self.tail = Tail::Outside,
            _ if self.tail == Tail::Within && is_work(command) => return Err(REFUSED.into()),
            _ if matches!(self.tail, Tail::Behind(_)) && has_effect(command) => {
                return Err(REFUSED.into());
            }
            _ if self.tail == Tail::Handshake && is_work(command) => self.tail = Tail::Undecided,
            "txid" if self.tail == Tail::Handshake => self.tail = Tail::Within,
            "txid" if self.tail == Tail::Undecided => self.tail = Tail::Behind(None),
            "txn" | "watch" if self.is_new() => self.tail = Tail::Outside,
            "discard" if matches!(self.tail, Tail::Handshake | Tail::Within) => {
                self.tail = Tail::Behind(None)
            }
            "multi" | "discard" | "reset" => self.tail = Tail::Outside,
            "exec" if self.tail != Tail::Outside => {
                self.tail = Tail::Behind(None);
                // The first copy of the block may have committed.
                return Err(UNKNOWN.into());
            }
            _ => {}
        }
        Ok(())
    }

    /// Keeps back the current command's reply, which begins at `unsent`, or lets out all that were kept.
    #[inline]
    pub fn withhold_reply(&mut self, unsent: usize) {
        if let Some(bytes) = self.replies.withhold(unsent)
            && (!self.block.open || self.closing || bytes > MAX_WITHHELD_BYTES)
        {
            self.replies.end_withholding();
        }
    }
}

fn is_work(command: &Command) -> bool {
    matches!(command.run, Run::Read(_)) || has_effect(command)
}

fn has_effect(command: &Command) -> bool {
    matches!(command.run, Run::Write(_)) || pubsub::published_in(command.name).is_some()
}
