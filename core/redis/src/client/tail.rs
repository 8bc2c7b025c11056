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

use tallyport_model::Instant;

use crate::limits::client_tail::COMMAND_TIMEOUT;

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
