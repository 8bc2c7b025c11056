//! Frees the buffers of connections that have fallen idle.
//!
//! A connection keeps small buffers between its commands, so that it need not allocate for each. Those of
//! a large pool would together fill the clients' memory, and leave none for the few that are at work.

use std::collections::VecDeque;

use tallyport_model::Instant;

use super::{Clients, connection::IDLE_TIME};
use crate::Stream;

/// No turn looks at more connections than this. No worker is woken to look, since none sleeps for long.
const LOOKS_PER_TURN: usize = 1024;

/// The connections that hold buffers, in the order in which they are to be looked at.
#[derive(Default)]
pub(super) struct IdleLooks(VecDeque<(Instant, usize)>);

impl IdleLooks {
    /// Returns when the look is due. The connection keeps that, since its key may pass to another.
    pub fn add(&mut self, key: usize, now: Instant) -> Instant {
        self.0.push_back((now + IDLE_TIME, key));
        now + IDLE_TIME
    }
}

impl<S: Stream> Clients<S> {
    pub(super) fn free_idle_buffers(&mut self, now: Instant) {
        for _ in 0..LOOKS_PER_TURN {
            let Some((due, key)) = self.idle_looks.0.pop_front_if(|it| it.0 <= now) else { return };
            let connection = self.connections.get_mut(key);
            let Some(connection) = connection.filter(|it| it.idle_look == Some(due)) else {
                continue;
            };
            let is_quiet =
                now >= connection.after_last_write(IDLE_TIME).max(connection.read_at + IDLE_TIME);
            connection.idle_look = (!is_quiet).then(|| self.idle_looks.add(key, now));
            // One that is in the middle of a command is flushed when that goes on, and gets another look then.
            if is_quiet && connection.session.is_at_rest() && connection.arriving.is_none() {
                connection.session.shrink();
                connection.update_buffered(&mut self.buffered);
            }
        }
    }
}
