//! The tail of a `MULTI` block, which a client resends on a new connection without the block's beginning.
//!
//! Lettuce resends whatever had no reply when its connection broke. Each command of such a tail would run
//! by itself and with no ID. So a tail is refused, and there are two ways to know one.
//!
//! - It begins with a `TXID`. Lettuce does not wait for `QUEUED`, so it is given no reply between a `TXID`
//!   and the end of the block. It then resends the `TXID` too, however slowly it sends the rest.
//! - It is the first thing on one of Lettuce's connections, and its end has arrived with it.

use std::mem;

use crate::{
    client::Client,
    commands::{
        command::{Command, Run},
        pubsub,
        table::TABLE,
    },
    error::Result,
    limits::{BUFFER_BYTES, MAX_BLOCK_COMMANDS},
    resp::{Frame, Parser, is},
};

const REFUSED: &str = "ERR this command belongs to a block whose MULTI was not sent on this connection, and had no effect; DISCARD ends that block";
const UNKNOWN: &str = "UNKNOWN this block's MULTI was not sent on this connection; send the whole block again with its ID";

/// This is more than the replies of any block that can commit.
const MAX_WITHHELD_BYTES: usize = 16 * MAX_BLOCK_COMMANDS;

/// Whether a connection's next command is part of a tail.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Tail {
    /// The connection has sent only what a handshake may hold.
    #[default]
    Handshake,
    Within,
    Outside,
}

impl Client {
    fn resends_tails(&self) -> bool {
        self.library_name.starts_with(b"Lettuce")
    }

    /// At the first command after the handshake, looks for the end of a block that has no beginning.
    #[inline]
    pub fn look_for_tail(&mut self, parser: &mut Parser) {
        if self.tail == Tail::Handshake
            && let Some(Frame::Command(words)) = parser.peek()
            && TABLE.resolve(words).is_ok_and(is_work)
        {
            let is_tail = self.resends_tails() && ends_unopened_block(parser.following());
            self.tail = if is_tail { Tail::Within } else { Tail::Outside };
        }
    }

    /// Refuses a command that is part of a tail.
    #[inline]
    pub fn refuse_tail(&mut self, command: &Command) -> Result {
        match command.name {
            "txid" if self.block.open && self.resends_tails() => self.replies.begin_withholding(),
            _ if self.block.open => self.tail = Tail::Outside,
            _ if self.tail == Tail::Within && is_work(command) => return Err(REFUSED.into()),
            "txid" => self.tail = Tail::Within,
            "multi" | "discard" | "reset" => self.tail = Tail::Outside,
            "exec" => match mem::replace(&mut self.tail, Tail::Outside) {
                // The first copy of the block may have committed.
                Tail::Within => return Err(UNKNOWN.into()),
                Tail::Handshake if self.resends_tails() => return Err(UNKNOWN.into()),
                _ => {}
            },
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
    matches!(command.run, Run::Read(_) | Run::Write(_))
        || pubsub::published_in(command.name).is_some()
}

/// Whether this input has an `EXEC` or a `DISCARD` before any `MULTI`.
fn ends_unopened_block(input: &[u8]) -> bool {
    let mut parser = Parser::default();
    for chunk in input.chunks(BUFFER_BYTES) {
        parser.receive(chunk);
        while let Some(frame) = parser.peek() {
            match frame {
                Frame::Broken(_) => return false,
                Frame::Command(words) if is(&words[0], "multi") => return false,
                Frame::Command(words) if is(&words[0], "exec") || is(&words[0], "discard") => {
                    return true;
                }
                _ => parser.consume(),
            }
        }
    }
    false
}
