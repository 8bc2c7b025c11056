//! How the node closes a connection without losing the replies that it has written.
//!
//! Closing a socket that has input, or that gets some later, resets it. The node's kernel then drops what it
//! has yet to deliver, and a client whose write fails may drop what it has yet to read. So once the node will
//! run no more of a connection's input, it discards whatever arrives. It sends the end of its output behind the
//! last reply, and closes the socket only when that can do no harm, or the client has stopped taking its replies.

/// A client that has received everything, and may still send, has so many looks to read it, which is two seconds.
const DRAINING_LOOKS: u8 = 8;
/// One whose last replies are in the node's socket may take nothing for so many, which is a minute.
const ABANDONED_LOOKS: u8 = 240;
/// One that must go, and whose replies do not fit in that socket, may for so many, which is three seconds.
const STALLED_LOOKS: u8 = 12;
/// A client that must go has so many in all, which is ten seconds, however steadily it reads.
const LAST_LOOKS: u8 = 40;

#[derive(Default)]
pub(super) struct Linger {
    /// Whether its client sends without waiting for its replies, and so may send more before it reads them.
    pub is_sending: bool,
    has_output_ended: bool,
    /// What the socket had yet to deliver at the last look.
    undelivered: u64,
    /// How many looks in a row have found that the client has taken nothing.
    idle_looks: u8,
    looks: u8,
}

impl Linger {
    pub fn note_look(&mut self, undelivered: u64) {
        self.looks = self.looks.saturating_add(1);
        let is_idle = std::mem::replace(&mut self.undelivered, undelivered) == undelivered;
        self.idle_looks = if is_idle { self.idle_looks.saturating_add(1) } else { 0 };
    }

    pub fn note_write(&mut self) {
        self.idle_looks = 0;
    }

    /// All the replies have been written. Says whether that is news.
    pub fn note_last_reply(&mut self) -> bool {
        let is_news = !std::mem::replace(&mut self.has_output_ended, true);
        if is_news {
            self.note_write();
        }
        is_news
    }

    pub fn has_output_ended(&self) -> bool {
        self.has_output_ended
    }

    /// Whether a socket whose output has ended may be closed.
    pub fn may_close(&self, undelivered: u64) -> bool {
        let idle_looks = if undelivered == self.undelivered { self.idle_looks } else { 0 };
        match undelivered {
            0 => !self.is_sending || idle_looks >= DRAINING_LOOKS,
            _ => idle_looks >= ABANDONED_LOOKS,
        }
    }

    /// Whether to give up on a client that must go. `is_backed_up` says that its socket is full.
    pub fn is_overdue(&self, is_backed_up: bool) -> bool {
        is_backed_up && self.idle_looks >= STALLED_LOOKS || self.looks >= LAST_LOOKS
    }
}
