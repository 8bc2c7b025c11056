//! What waits to be written to one link, by the rules of [`tallyport_model::transport`].
//!
//! A small message goes straight into a frame. A large one waits in a queue of its own, and is cut
//! into fragments only as fast as the socket takes them. So small messages never wait for more than
//! a few fragments, and a message of any size can be sent.
//!
//! A huge page of history is also dropped if the node's links hold too many, since consumers on any
//! number of nodes may ask for one over and over. So that a slow link cannot keep the others' room,
//! it gives up a page that has come too late, even if it has sent part of it. A page of a backup's
//! snapshot is treated as a huge one. Other pages of history need no room, but are given up as soon.

use std::{collections::VecDeque, io, time::Duration};

use tallyport_model::{
    ClusterId, GroupId, Instant, Timestamp,
    frame::Frame,
    records::Record,
    transport::{Handling, QueueLimits},
};

use super::{
    frame::{FRAGMENT_BYTES, Outbound},
    receive_budget::{ReceiveBudget, Reservation},
};

const LIMITS: QueueLimits = QueueLimits::SERVER;
/// The most that one flush cuts into fragments, so that a fast link cannot hold up a turn.
const FRAGMENT_BYTES_PER_FLUSH: usize = 2 << 20;
/// A page of history is larger than this only if it has a large transaction.
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Every request has been answered this long after it began, so nobody awaits its pages any more.
const PAGE_LIFETIME: Duration = Duration::from_secs(3);

pub struct SendQueue {
    frames: Outbound,
    large: VecDeque<LargeMessage>,
    /// The bytes of `large` that are not yet in frames.
    large_backlog: usize,
    /// How many more bytes must be written before the last fragment has been.
    until_last_fragment: usize,
    /// Whether part of a [bulk](Frame::is_bulk) message has been framed since this was last taken.
    pub sent_bulk: bool,
    page_budget: ReceiveBudget,
    /// Set while the link takes no huge page, because it has lately been too slow for one.
    pages_refused_until: Option<Instant>,
}

/// A large message, or a small append that must stay behind one.
struct LargeMessage {
    encoded: Vec<u8>,
    /// How much of it is in frames.
    framed: usize,
    is_bulk: bool,
    fingerprint: u64,
    append_stream: Option<GroupId>,
    /// For a page of history or of a backup, when it was queued and its part of the node's budget.
    page: Option<(Timestamp, Reservation)>,
    /// When [`SendQueue::abandon_late_pages`] first met that page.
    noticed: Option<Instant>,
}

impl SendQueue {
    /// A queue whose first frames are `greeting`.
    pub fn new(greeting: Outbound, page_budget: ReceiveBudget) -> SendQueue {
        let (large, large_backlog, until_last_fragment) = Default::default();
        SendQueue {
            frames: greeting,
            large,
            large_backlog,
            until_last_fragment,
            sent_bulk: false,
            page_budget,
            pages_refused_until: None,
        }
    }

    /// Queues what the queue has room for of `frame`, unless it already holds a copy. Gives the frame
    /// back if its buffer is not kept.
    pub fn push(&mut self, mut frame: Frame, cluster: Option<ClusterId>) -> Option<Frame> {
        if frame.size() > LIMITS.large_message {
            self.push_large(frame);
            return None;
        }
        if !self.large.is_empty() && frame.records().any(|record| self.must_follow_large(record)) {
            frame = self.hold_back_appends(&frame)?;
        }
        let frame = LIMITS.admit(frame, self.frames.backlog())?;
        self.frames.push_bytes(frame.as_bytes(), cluster);
        Some(frame)
    }

    /// Makes sure that a frame is sent, if only an empty one.
    pub fn push_empty(&mut self) {
        self.frames.open_frame();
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

    /// Drops every page if one has outlived its request, and leaves their room to other links for
    /// as long again. To be called now and then.
    pub fn abandon_late_pages(&mut self, cluster: Option<ClusterId>, now: Instant) {
        self.pages_refused_until.take_if(|until| *until <= now);
        let pages = self.large.iter_mut().filter(|queued| queued.page.is_some());
        let oldest = pages.map(|queued| *queued.noticed.get_or_insert(now)).min();
        if oldest.is_none_or(|oldest| now - oldest <= PAGE_LIFETIME) {
            return;
        }
        self.pages_refused_until = Some(now + PAGE_LIFETIME);
        self.large.retain(|queued| {
            if queued.page.is_some() {
                self.large_backlog -= queued.encoded.len() - queued.framed;
                if queued.framed > 0 {
                    self.frames.push_fragment(&[], true, cluster);
                }
            }
            queued.page.is_none()
        });
    }

    fn must_follow_large(&self, record: Record) -> bool {
        let same_stream =
            |stream| self.large.iter().any(|queued| queued.append_stream == Some(stream));
        record.append_stream().is_some_and(same_stream)
    }

    /// Queues each append that must follow a large one, and returns the rest of the frame.
    #[cold]
    fn hold_back_appends(&mut self, frame: &Frame) -> Option<Frame> {
        frame.select(|record| {
            let must_follow = self.must_follow_large(record);
            if must_follow {
                self.push_large(frame.with_records([record]));
            }
            !must_follow
        })
    }

    fn push_large(&mut self, frame: Frame) {
        let (handling, clock, size) = (frame.handling(), frame.stamp().clock, frame.size());
        if !LIMITS.admits(handling, self.large_backlog) {
            return;
        }
        let fingerprint = frame.fingerprint();
        if self.large.iter().all(|queued| queued.fingerprint != fingerprint) {
            let mut page = None;
            if handling.intersects(Handling::HISTORY_PAGE | Handling::EXPORTED_PAGE) {
                let needs_room =
                    size > HUGE_PAGE_BYTES || handling.contains(Handling::EXPORTED_PAGE);
                if needs_room && self.pages_refused_until.is_some() {
                    return;
                }
                self.drop_old_pages(clock);
                let room = if needs_room { size } else { 0 };
                let Some(reservation) = self.page_budget.reserve(room) else { return };
                page = Some((clock, reservation));
            }
            self.large_backlog += size;
            let append_stream = frame.records().find_map(|record| record.append_stream());
            let is_bulk = frame.is_bulk();
            let mut encoded = frame.into_bytes();
            encoded.shrink_to_fit();
            self.large.push_back(LargeMessage {
                encoded,
                framed: 0,
                is_bulk,
                fingerprint,
                append_stream,
                page,
                noticed: None,
            });
        }
    }

    /// Otherwise one slow link would come to hold the whole budget.
    fn drop_old_pages(&mut self, now: Timestamp) {
        self.large.retain(|queued| {
            let is_old = queued.page.as_ref().is_some_and(|(at, _)| *at + PAGE_LIFETIME < now);
            let is_dropped = is_old && queued.framed == 0;
            self.large_backlog -= if is_dropped { queued.encoded.len() } else { 0 };
            !is_dropped
        });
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

#[cfg(test)]
mod tests {
    use tallyport_model::{
        Address, Blob, Endpoint, Envelope, Message, NodeId,
        control::{ControlResponse, Page},
        history::{ChangeRecord, KeyChanges, Position, QueryResult, ShardReport, Transaction},
        protocol::{RequestId, ToCoordinator},
    };

    use super::*;

    const PAGE_BYTES: usize = 7 << 20;

    /// A huge page that is sent at this second.
    fn page(second: u64) -> Frame {
        page_of(PAGE_BYTES, second)
    }

    fn page_of(bytes: usize, second: u64) -> Frame {
        let (key, position) = (Blob::new(&vec![0; bytes]), Position::default());
        let keys = vec![KeyChanges { key, changes: Vec::new(), expiry: None, previous: 0 }];
        let part = Transaction { position, time: 0, receipt: None, keys };
        let (peers, is_time_in_doubt, emptied, status, head, epochs) = Default::default();
        let records = vec![ChangeRecord { part, peers, is_time_in_doubt, emptied }];
        let result = QueryResult::Records { records, through: position };
        let response =
            ControlResponse::History(ShardReport { status, result, head, epochs }.into());
        answer(response, second)
    }

    fn answer(response: ControlResponse, second: u64) -> Frame {
        let request_id = RequestId { incarnation: second, ..RequestId::default() };
        let message = ToCoordinator::Control { request_id, response: response.into() };
        let address = Address { node: NodeId(1), endpoint: Endpoint::Coordinator(0) };
        let clock = Timestamp(0) + Duration::from_secs(second);
        Envelope::new(address, address, clock, Message::Coordinator(message)).to_frame()
    }

    #[test]
    fn all_links_together_hold_only_so_many_huge_pages() {
        let budget = ReceiveBudget::for_pages(256 << 20);
        let mut queues = [(); 20].map(|()| SendQueue::new(Outbound::default(), budget.clone()));
        queues.iter_mut().for_each(|queue| _ = queue.push(page(0), None));
        let queued: usize = queues.iter().map(|queue| queue.large_backlog).sum();
        assert!((PAGE_BYTES..=32 << 20).contains(&queued));
        drop(queues);
        assert_eq!(budget.used(), 0);
    }

    #[test]
    fn all_links_together_hold_only_so_many_pages_of_backups() {
        let (at, entries, retention_cutoff, seal) = Default::default();
        let next = Some(Blob::new(&vec![0; 1 << 20]));
        let page = ControlResponse::Page(Page { at, entries, next, retention_cutoff, seal });
        let budget = ReceiveBudget::for_pages(256 << 20);
        let mut queues = [(); 50].map(|()| SendQueue::new(Outbound::default(), budget.clone()));
        queues.iter_mut().for_each(|queue| _ = queue.push(answer(page.clone(), 0), None));
        assert_eq!(queues.iter().map(|queue| queue.large_backlog).sum::<usize>() >> 20, 31);
    }

    #[test]
    fn a_smaller_page_of_history_needs_no_room_but_is_not_kept_for_nobody() {
        let budget = ReceiveBudget::for_pages(256 << 20);
        let _all = budget.reserve(usize::MAX);
        let mut queue = SendQueue::new(Outbound::default(), budget);
        (0..9).for_each(|number| _ = queue.push(page_of(1 << 20, 2 * number), None));
        assert_eq!(queue.large_backlog >> 20, 2);
    }

    #[test]
    fn slow_links_leave_room_for_the_page_of_another() {
        let at = |second| Instant(0) + Duration::from_secs(second);
        let budget = ReceiveBudget::for_pages(256 << 20);
        let new_queue = || SendQueue::new(Outbound::default(), budget.clone());
        let (mut slow, mut fast) = ([(); 4].map(|()| new_queue()), new_queue());
        for second in [0, 2, 4] {
            for queue in &mut slow {
                queue.abandon_late_pages(None, at(second));
                queue.push(page(second), None);
                queue.flush(None, |_| Ok(0)).unwrap();
                queue.abandon_late_pages(None, at(second));
            }
            fast.push(page(second), None);
            assert_eq!(fast.large_backlog / PAGE_BYTES, usize::from(second == 4));
        }
        assert!(slow.iter().all(|queue| queue.large_backlog == 0));
        slow[0].abandon_late_pages(None, at(7));
        slow[0].push(page(7), None);
        assert_eq!(slow[0].large_backlog / PAGE_BYTES, 1);
    }

    #[test]
    fn a_slow_link_keeps_no_page_that_nobody_awaits() {
        let mut queue = SendQueue::new(Outbound::default(), ReceiveBudget::for_pages(256 << 20));
        (0..9).for_each(|number| _ = queue.push(page(2 * number), None));
        assert_eq!(queue.large_backlog / PAGE_BYTES, 2);
    }
}
