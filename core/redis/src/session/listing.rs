//! What an operator on another connection can see of a session, and do to it.

use std::net::SocketAddr;

use tallyport_model::Instant;

use super::Session;
use crate::client::listing::ClientFilter;

impl Session {
    /// Says where a new session's client is, and when it connected.
    pub fn connected(mut self, address: Option<SocketAddr>, at: Instant) -> Session {
        (self.client.address, self.client.connected_at) = (address, at);
        self
    }

    /// Whether the filter chooses it.
    pub fn passes(&self, filter: &ClientFilter) -> bool {
        self.client.passes(filter)
    }

    /// Its line of `CLIENT LIST`.
    pub fn describe(&self, now: Instant) -> String {
        let is_blocked = self.blocked_command().is_some();
        self.client.describe(is_blocked, self.parser.backlog(), self.buffered_bytes(), now)
    }

    /// Has it run no further command. Says whether a blocking pop is under way, whose element would be
    /// lost if the connection were closed before its reply.
    pub fn kill(&mut self) -> bool {
        (self.client.closing, self.is_dismissed) = (true, true);
        self.has_begun_blocking_pop()
    }

    /// How many commands it has taken up since this was last asked.
    pub fn take_command_count(&mut self) -> u64 {
        std::mem::take(&mut self.command_count)
    }

    /// How many it has answered `OVERLOADED` or `UNAVAILABLE` since this was last asked.
    #[inline]
    pub fn take_refusal_count(&mut self) -> u32 {
        std::mem::take(&mut self.client.replies.refusals)
    }

    /// A number that changes whenever its user may have.
    #[inline]
    pub fn login_count(&self) -> u32 {
        self.client.access.logins
    }

    /// Whether its `INFO` is to show how many keys there are.
    pub fn wants_key_count(&self) -> bool {
        crate::commands::server::wants_key_count(&self.client)
    }
}
