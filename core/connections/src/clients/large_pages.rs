//! Room for one page of history that is too large for the clients' memory.
//!
//! A line of the feed has a whole transaction, and no consumer could get past one that its node
//! would not hold. So one connection of a node at a time holds a large page without being charged
//! for it, and the caches give way meanwhile. The others are answered `OVERLOADED`.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use tallyport_model::{Instant, request::Answer};
use tallyport_redis::Response;

use super::Clients;
use crate::Stream;

/// A page is large if the clients would hold more than this fraction of their memory with it.
const LARGE_PAGE_DIVISOR: usize = 4;
/// No ordinary page takes more than this, so none is refused for what other clients hold.
const SMALL_PAGE_BYTES: usize = 1 << 20;
/// A client that has taken nothing for this long is charged after all, so that others can go on.
pub(super) const READER_TIMEOUT: Duration = Duration::from_secs(5);

impl<S: Stream> Clients<S> {
    /// Whether a connection has room for a response, if that is a page.
    pub(super) fn admits_page(&mut self, key: usize, response: &Response) -> bool {
        let Response::Answer(Answer::History(page)) = response else { return true };
        let room = self.load.max_buffered / LARGE_PAGE_DIVISOR;
        let room = room.saturating_sub(self.load.buffered.load(Relaxed));
        if page.memory() > room.max(SMALL_PAGE_BYTES) {
            if self.load.has_large_page.swap(true, Relaxed) {
                return false;
            }
            self.connections[key].has_large_page = true;
            self.large_page = Some((key, None));
        }
        true
    }

    /// Frees the room if its page has been sent, or if its client has stalled.
    pub(super) fn check_large_page(&mut self, now: Instant) {
        let Some((key, since)) = &mut self.large_page else { return };
        let connection = &mut self.connections[*key];
        let progress_at =
            connection.after_last_write(Duration::ZERO).max(*since.get_or_insert(now));
        if connection.session.stream_bytes() == 0 || progress_at + READER_TIMEOUT <= now {
            connection.has_large_page = false;
            connection.update_buffered(&mut self.buffered);
            self.release_large_page();
        }
    }

    pub(super) fn release_large_page(&mut self) {
        self.large_page = None;
        self.load.has_large_page.store(false, Relaxed);
    }
}
