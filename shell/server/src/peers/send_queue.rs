//! What waits to be written to one link, by the rules of [`tallyport_model::transport`].
//!
//! A small message goes straight into a frame. A large one waits in a queue of its own, and is cut
//! into fragments only as fast as the socket takes them. So small messages never wait for more than
//! a few fragments, and a message of any size can be sent.

use std::{collections::VecDeque, io};

use tallyport_model::{ClusterId, Envelope, GroupId, transport::QueueLimits};

use super::frame::{FRAGMENT_BYTES, Outbound};

const LIMITS: QueueLimits = QueueLimits::SERVER;
/// The most that one flush cuts into fragments, so that a fast link cannot hold up a turn.
const FRAGMENT_BYTES_PER_FLUSH: usize = 2 << 20;

pub struct SendQueue {
    frames: Outbound,
    large: VecDeque<LargeMessage>,
    /// The bytes of `large` that are not yet in frames.
    large_backlog: usize,
    /// How many more bytes must be written before the last fragment has been.
    until_last_fragment: usize,
    /// Whether part of a [bulk](Envelope::is_bulk) message has been framed since this was last taken.
    pub sent_bulk: bool,
}

/// A large message, or a small append that must stay behind one.
struct LargeMessage {
    encoded: Vec<u8>,
    /// How much of it is in frames.
    framed: usize,
    is_bulk: bool,
    fingerprint: u64,
    append_stream: Option<GroupId>,
}

impl SendQueue {
    /// A queue whose first frames are `greeting`.
    pub fn new(greeting: Outbound) -> SendQueue {
        let (large, large_backlog, until_last_fragment) = Default::default();
        SendQueue { frames: greeting, large, large_backlog, until_last_fragment, sent_bulk: false }
    }

    /// Queues `envelope`, unless its queue is full or already holds a copy of it.
    pub fn push(&mut self, envelope: &Envelope, cluster: Option<ClusterId>) {
        let small_backlog = self.frames.backlog();
        let length = self.frames.encode(envelope);
        if length > LIMITS.large_message || self.must_follow_large(envelope) {
            let encoded = self.frames.take_back(length);
            self.push_large(envelope, encoded);
        } else if LIMITS.admits(&envelope.message, small_backlog) {
            self.frames.seal_if_full(cluster);
        } else {
            self.frames.take_back(length);
        }
    }

    /// Makes sure that a frame is sent, if only an empty one.
    pub fn push_empty(&mut self) {
        self.frames.encode(&());
    }

    pub fn is_empty(&self) -> bool {
        self.frames.backlog() == 0 && self.large.is_empty()
    }

    /// Offers what waits to `write`, which says how much it took. Returns whether more waits that
    /// `write` might take at once.
    pub fn flush(
        &mut self,
        cluster: Option<ClusterId>,
        mut write: impl FnMut(&[u8]) -> io::Result<usize>,
    ) -> io::Result<bool> {
        let mut fragment_bytes = 0;
        loop {
            fragment_bytes += self.cut_fragments(cluster);
            let written = self.frames.flush(cluster, &mut write)?;
            self.until_last_fragment = self.until_last_fragment.saturating_sub(written);
            let could_go_on = self.frames.backlog() == 0 && !self.large.is_empty();
            if !could_go_on || fragment_bytes >= FRAGMENT_BYTES_PER_FLUSH {
                return Ok(could_go_on);
            }
        }
    }

    pub fn trim(&mut self) {
        self.frames.trim();
        self.large.shrink_to_fit();
    }

    fn must_follow_large(&self, envelope: &Envelope) -> bool {
        let same_stream =
            |stream| self.large.iter().any(|queued| queued.append_stream == Some(stream));
        !self.large.is_empty() && envelope.append_stream().is_some_and(same_stream)
    }

    fn push_large(&mut self, envelope: &Envelope, encoded: Vec<u8>) {
        if !LIMITS.admits(&envelope.message, self.large_backlog) {
            return;
        }
        let fingerprint = envelope.fingerprint(&encoded);
        if self.large.iter().all(|queued| queued.fingerprint != fingerprint) {
            self.large_backlog += encoded.len();
            let append_stream = envelope.append_stream();
            let is_bulk = envelope.is_bulk(encoded.len());
            self.large.push_back(LargeMessage {
                encoded,
                framed: 0,
                is_bulk,
                fingerprint,
                append_stream,
            });
        }
    }

    /// Once the last fragments are written, frames as many bytes of large messages as there are of
    /// small ones waiting, so that neither kind can starve the other. Returns how many that was.
    fn cut_fragments(&mut self, cluster: Option<ClusterId>) -> usize {
        if self.large.is_empty() || self.until_last_fragment > 0 {
            return 0;
        }
        let (share, mut cut) = (self.frames.backlog().max(FRAGMENT_BYTES), 0);
        while let Some(message) = self.large.front_mut().filter(|_| cut < share) {
            let rest = &message.encoded[message.framed..];
            let (length, is_last) = (rest.len().min(FRAGMENT_BYTES), rest.len() <= FRAGMENT_BYTES);
            self.frames.push_fragment(&rest[..length], is_last, cluster);
            message.framed += length;
            self.sent_bulk |= message.is_bulk;
            cut += length;
            if is_last {
                self.large.pop_front();
            }
        }
        self.large_backlog -= cut;
        self.until_last_fragment = self.frames.backlog();
        cut
    }
}
