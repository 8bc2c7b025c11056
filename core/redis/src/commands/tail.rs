//! Which commands are refused or held as part of a [tail](crate::client::tail).

use super::{
    command::{Command, Run},
    table::TABLE,
};
use crate::{
    client::{Client, tail::Tail},
    error::Result,
    limits::client_tail::MAX_WITHHELD_BYTES,
    plan::publications::published_in,
    resp::{Frame, Parser},
};

const REFUSED: &str = "ERR this command belongs to a block whose MULTI was not sent on this connection, and had no effect; MULTI begins a new one";

const UNKNOWN: &str = "UNKNOWN this block's MULTI was not sent on this connection; send the whole block again with its ID";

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
    matches!(command.run, Run::Write(_)) || published_in(command.name).is_some()
}
