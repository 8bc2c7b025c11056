//! Holds a Lettuce connection's first write until the input behind it shows whether it is part of a
//! [tail](crate::client::tail).
//!
//! Lettuce does not wait for replies within a block, so the end of a tail follows by itself, though it may
//! take many reads. A caller outside a block waits for its reply, and so falls quiet.

use tallyport_model::Instant;

use super::Session;
use crate::{
    client::tail::Tail,
    limits::{
        MAX_BLOCK_COMMANDS,
        first_write::{LONG_QUIET, MAX_HOLD, MAX_TAIL_BYTES, PACKET_BYTES, QUIET},
    },
    resp::{Frame, Parser, is},
};

/// What has been seen behind the write that is held.
pub struct Lookahead {
    parser: Parser,
    bytes: usize,
    commands: usize,
    began: Instant,
    heard_at: Instant,
    verdict: Option<Tail>,
}

impl Lookahead {
    fn behind(input: &Parser, now: Instant) -> Lookahead {
        let mut ahead = Lookahead {
            parser: Parser::default(),
            bytes: input.backlog() - input.following().len(),
            commands: 0,
            began: now,
            heard_at: now,
            verdict: None,
        };
        ahead.receive(input.following(), now);
        ahead
    }

    pub fn receive(&mut self, bytes: &[u8], now: Instant) {
        if !self.wants_input() {
            return;
        }
        self.parser.receive(bytes);
        (self.bytes, self.heard_at) = (self.bytes + bytes.len(), now);
        while self.verdict.is_none()
            && let Some(frame) = self.parser.peek()
        {
            self.verdict = evidence_of(frame);
            self.commands += 1;
            self.parser.consume();
        }
        if self.bytes > MAX_TAIL_BYTES || self.commands > MAX_BLOCK_COMMANDS {
            self.verdict.get_or_insert(Tail::Outside);
        }
    }

    pub fn wants_input(&self) -> bool {
        self.verdict.is_none()
    }

    pub fn memory(&self) -> usize {
        self.parser.memory()
    }

    fn due(&self) -> Instant {
        let quiet = match self.bytes {
            _ if self.parser.backlog() > 0 => MAX_HOLD,
            ..PACKET_BYTES => QUIET,
            _ => LONG_QUIET,
        };
        (self.heard_at + quiet).min(self.began + MAX_HOLD)
    }
}

/// What a command says of those before it.
fn evidence_of(frame: Frame) -> Option<Tail> {
    let Frame::Command(words) = frame else {
        return matches!(frame, Frame::Broken(_)).then_some(Tail::Outside);
    };
    let is_among = |names: &[&str]| names.iter().any(|name| is(&words[0], name));
    match is_among(&["txid", "exec", "discard"]) {
        true => Some(Tail::Within),
        false => is_among(&["multi", "txn"]).then_some(Tail::Outside),
    }
}

impl Session {
    /// Whether the next command must wait, because it may be part of a tail.
    #[inline]
    pub(super) fn holds_first_write(&mut self, now: Instant) -> bool {
        self.client.tail.note_time(now);
        if self.lookahead.is_none() && self.client.may_begin_tail(&mut self.parser) {
            self.lookahead = Some(Box::new(Lookahead::behind(&self.parser, now)));
        }
        let Some(ahead) = &self.lookahead else { return false };
        let Some(tail) = ahead.verdict.or((now >= ahead.due()).then_some(Tail::Outside)) else {
            return true;
        };
        (self.client.tail, self.lookahead) = (tail, None);
        // The wait was no sign of overload, and costs no command any of its time.
        self.arrivals.renew(now);
        self.overload.excuse();
        false
    }

    /// Says that the node will read no more. Silence then shows nothing, so a write that is held is left
    /// unanswered, like the input that was not read, and Lettuce sends it again.
    pub fn leave_held_write(&mut self) {
        self.client.closing |= self.lookahead.as_ref().is_some_and(|ahead| ahead.wants_input());
    }

    /// Asks for a poll if the write has been held for long enough. Otherwise returns when that will be.
    pub(super) fn review_first_write(&mut self, now: Instant) -> Option<Instant> {
        let due = self.lookahead.as_ref()?.due();
        self.needs_poll |= due <= now && self.may_run();
        (due > now).then_some(due)
    }
}
