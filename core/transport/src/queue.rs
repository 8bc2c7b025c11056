//! The frames that wait for one link.
//!
//! Control messages leave first, then small frames, and then large ones, in pieces. Only a group's
//! appends never overtake each other.
//!
//! Each of the three is bounded by the [`QueueLimits`]. A busy one refuses the messages whose senders
//! will just try again, and a full one refuses all. Nothing that has been taken is dropped to make
//! room, and a full queue never stops a node from reading. A large frame is also refused while a
//! copy of it waits.
//!
//! A huge page of history is refused if the node's links hold too many, since consumers on any number of
//! nodes may ask for one over and over. So that a slow link cannot keep the others' room, it gives up a page
//! that has come too late, even if it has written part of it. A page of a backup is treated as a huge one.

use std::{collections::VecDeque, iter, mem};

use tallyport_model::{
    Instant, coverage,
    frame::{Frame, FramePool, Label},
    records::Record,
    transport::{Handling, QueueLimits},
};

use crate::{
    budget::Reservation,
    limits::{
        HUGE_PAGE_BYTES, LONGEST_RIDE_WAIT, PACKET_BYTES, PAGE_LIFETIME, SMALL_ALLOWANCE_BYTES,
        Settings, WINDOW_BYTES,
    },
    packet::{Item, Parcel, Trail},
};

/// Frames that are written whole. They wait as a packet's items, so a write is one copy and no frame's
/// buffer goes cold.
#[derive(Default)]
struct Lane {
    items: Vec<u8>,
    /// Where the first that has yet to be written begins.
    start: usize,
    /// The bytes of the frames themselves.
    bytes: usize,
}

impl Lane {
    #[inline]
    fn append(&mut self, trail: &Trail, frame: &[u8]) {
        self.bytes += frame.len();
        Item::Frame.write(Some(trail), frame, &mut self.items);
    }

    /// Says whether all of the frame was taken.
    fn push(
        &mut self,
        Parcel { frame, trail }: Parcel,
        limits: &QueueLimits,
        pool: &mut FramePool,
    ) -> bool {
        let size = frame.size();
        // mutant: grid_queue_is_bounded
        let Some(frame) = limits.admit(frame, self.bytes) else { return false };
        let taken = frame.size();
        self.append(&trail, frame.as_bytes());
        pool.put(frame);
        taken == size
    }

    /// Moves frames to `packet` until it has `end` bytes.
    #[inline]
    fn fill(&mut self, packet: &mut Vec<u8>, end: usize) {
        let (first, room) = (self.start, end.saturating_sub(packet.len()));
        if self.items.len() - first <= room {
            (self.start, self.bytes) = (self.items.len(), 0);
        }
        while self.start - first < room && self.pop().is_some() {}
        packet.extend_from_slice(&self.items[first..self.start]);
        if self.start > 0 && 2 * self.start >= self.items.len() {
            self.items.drain(..mem::take(&mut self.start));
            assert_eq!(self.bytes == 0, self.items.is_empty(), "a lane miscounts its frames");
            self.items.shrink_to(PACKET_BYTES.max(2 * self.items.len()));
        }
    }

    fn pop(&mut self) -> Option<(Trail, &[u8])> {
        let mut rest = &self.items[self.start..];
        let (_, mut frame) = Item::take(&mut rest).ok()?;
        let trail = Trail::take(&mut frame).expect("a lane holds only what it wrote");
        (self.start, self.bytes) = (self.items.len() - rest.len(), self.bytes - frame.len());
        Some((trail, frame))
    }

    fn into_parcels(mut self) -> impl Iterator<Item = Parcel> {
        iter::from_fn(move || {
            let (trail, frame) = self.pop()?;
            let frame =
                Frame::from_bytes(frame.to_vec()).expect("it was a frame when it was queued");
            Some(Parcel { frame, trail })
        })
    }
}

/// A large frame, or small appends that must stay behind one.
struct Large {
    parcel: Parcel,
    fingerprint: u64,
    /// For a page, when it was queued, and its part of the node's budget.
    page: Option<(Instant, Reservation)>,
}

#[derive(Default)]
pub(crate) struct Queue {
    control: Lane,
    small: Lane,
    large: VecDeque<Large>,
    /// The bytes of the large frames that have yet to be written, and those of the first that have been.
    large_bytes: usize,
    written: usize,
    /// The bytes of the small frames that have passed the next piece.
    passed: usize,
    /// The peer has pieces of a frame that has been given up.
    has_abandoned: bool,
    /// The link has lately been too slow for a huge page, and takes none until then.
    refuses_pages_until: Instant,
    /// From when a frame here is worth a packet.
    ready_at: Option<Instant>,
    has_raft: bool,
    has_sent_bulk: bool,
}

impl Queue {
    /// Copies a frame from wherever it lies, and says whether it could. If not, [push](Queue::push) it.
    #[inline]
    pub fn copy(
        &mut self,
        (label, trail): (&Label, &Trail),
        frame: &[u8],
        limits: &QueueLimits,
        now: Instant,
    ) -> bool {
        let is_urgent = label.handling.intersects(Handling::URGENT | Handling::CONTROL);
        let ready_at = if is_urgent { now } else { now + LONGEST_RIDE_WAIT };
        self.ready_at = Some(self.ready_at.map_or(ready_at, |it| it.min(ready_at)));
        self.has_raft |= label.handling.intersects(Handling::RAFT | Handling::CONTROL);
        let lane = self.lane_for(label, limits).filter(|lane| lane.bytes < limits.busy_backlog);
        lane.map(|lane| lane.append(trail, frame)).is_some()
    }

    /// Takes a frame that could not be [copied](Queue::copy). Says whether all of it was taken.
    #[cold]
    pub fn push(
        &mut self,
        parcel: Parcel,
        settings: &Settings,
        pool: &mut FramePool,
        now: Instant,
    ) -> bool {
        let label = parcel.frame.label();
        match self.lane_for(&label, &settings.queues) {
            Some(lane) => lane.push(parcel, &settings.queues, pool),
            None if label.size > settings.queues.large_message => {
                self.push_large(parcel, settings, now)
            }
            None => self.push_behind_appends(parcel, settings, pool, now),
        }
    }

    /// A large frame has none, and nor have appends that may have to follow one.
    #[inline]
    fn lane_for(&mut self, label: &Label, limits: &QueueLimits) -> Option<&mut Lane> {
        let appends = label.handling.contains(Handling::APPEND);
        // mutant: grid_appends_keep_order
        if appends && self.has_large() {
            return None;
        }
        let is_control = label.handling.contains(Handling::CONTROL) && !appends;
        let lane = if is_control { &mut self.control } else { &mut self.small };
        (label.size <= limits.large_message).then_some(lane)
    }

    #[cold]
    fn push_large(&mut self, parcel: Parcel, settings: &Settings, now: Instant) -> bool {
        let (handling, size) = (parcel.frame.handling(), parcel.frame.size());
        if !settings.queues.admits(handling, self.large_bytes) {
            return false;
        }
        let fingerprint = parcel.frame.fingerprint();
        if self.large.iter().any(|it| it.fingerprint == fingerprint) {
            coverage::reached("links: a resend finds the original still queued");
            return false;
        }
        let mut page = None;
        if handling.intersects(Handling::HISTORY_PAGE | Handling::EXPORTED_PAGE) {
            let needs_room = size > HUGE_PAGE_BYTES || handling.contains(Handling::EXPORTED_PAGE);
            let room = settings.page_budget.reserve(if needs_room { size } else { 0 });
            let Some(room) = room.filter(|_| !needs_room || now >= self.refuses_pages_until) else {
                return false;
            };
            page = Some((now, room));
        }
        self.large_bytes += size;
        self.large.push_back(Large { parcel, fingerprint, page });
        true
    }

    /// Divides a small frame, so that only the appends that must wait for a large one do.
    #[cold]
    fn push_behind_appends(
        &mut self,
        parcel: Parcel,
        settings: &Settings,
        pool: &mut FramePool,
        now: Instant,
    ) -> bool {
        let waiting = self.large.iter().flat_map(|it| it.parcel.frame.records());
        let groups = Vec::from_iter(waiting.filter_map(|record| record.append_stream()));
        let waits = |record: Record| record.append_stream().is_some_and(|it| groups.contains(&it));
        let Parcel { frame, trail } = parcel;
        let part =
            |is_late| Some(Parcel { frame: frame.select(|it| waits(it) == is_late)?, trail });
        let is_whole = part(false).is_none_or(|it| self.small.push(it, &settings.queues, pool));
        part(true).is_none_or(|it| self.push_large(it, settings, now)) && is_whole
    }

    /// Drops every page if one has outlived its request, and leaves their room to other links for as
    /// long again.
    pub fn abandon_late_pages(&mut self, now: Instant) {
        let is_late =
            |it: &Large| it.page.as_ref().is_some_and(|page| now - page.0 > PAGE_LIFETIME);
        // mutant: grid_abandons_late_pages
        if self.large.iter().any(is_late) {
            self.refuses_pages_until = now + PAGE_LIFETIME;
            if self.large[0].page.is_some() {
                self.has_abandoned |= mem::take(&mut self.written) > 0;
            }
            self.large.retain(|it| it.page.is_none());
            self.count_large_bytes();
        }
    }

    pub fn bytes(&self) -> usize {
        self.control.bytes + self.small.bytes + self.large_bytes
    }

    pub fn has_large(&self) -> bool {
        self.large_bytes > 0
    }

    pub fn ready_at(&self) -> Instant {
        self.ready_at.unwrap_or_default()
    }

    pub fn has_raft(&self) -> bool {
        self.has_raft
    }

    pub fn take_sent_bulk(&mut self) -> bool {
        mem::take(&mut self.has_sent_bulk)
    }

    /// How many bytes a link may write that has so many unanswered, and such a window.
    pub fn writable(&self, in_flight: usize, window: usize) -> usize {
        let [small, large] = self.admitted(in_flight, window).map(usize::from);
        self.control.bytes + small * self.small.bytes + large * self.large_bytes
    }

    /// Moves about a packet's worth of that to `packet`.
    pub fn fill(&mut self, packet: &mut Vec<u8>, (in_flight, window): (usize, usize)) {
        if mem::take(&mut self.has_abandoned) {
            Item::Abandon.write(None, &[], packet);
        }
        let ([small, large], end) = (self.admitted(in_flight, window), packet.len() + PACKET_BYTES);
        self.control.fill(packet, end);
        if small {
            let before = self.small.bytes;
            self.small.fill(packet, end);
            self.passed += usize::from(self.has_large()) * (before - self.small.bytes);
        }
        if large && self.has_large() {
            let room = window.saturating_sub(in_flight).max(WINDOW_BYTES.0);
            self.fill_pieces(packet, end.min(packet.len() + room));
        }
        self.has_raft &= self.control.bytes + self.small.bytes > 0;
        if self.bytes() == 0 {
            assert!(self.large.is_empty() && self.written == 0, "a large frame is not counted");
            self.ready_at = None;
        }
    }

    #[cold]
    fn fill_pieces(&mut self, packet: &mut Vec<u8>, end: usize) {
        while packet.len() < end
            && let Some(Large { parcel: Parcel { frame, trail }, .. }) = self.large.front()
        {
            let (rest, room) = (&frame.as_bytes()[self.written..], end - packet.len());
            self.has_sent_bulk |= frame.label().is_bulk();
            self.large_bytes -= rest.len().min(room);
            self.passed = self.passed.saturating_sub(room);
            if rest.len() > room {
                Item::Piece.write(None, &rest[..room], packet);
                self.written += room;
            } else {
                Item::LastPiece.write(Some(trail), rest, packet);
                self.written = 0;
                self.large.pop_front();
            }
        }
    }

    /// A new connection has none of the pieces that the last was sent.
    pub fn rewind(&mut self) {
        (self.written, self.has_abandoned) = (0, false);
        self.count_large_bytes();
    }

    /// Takes out every frame, although the connection stays open.
    pub fn take_all(&mut self) -> Queue {
        let has_abandoned = self.has_abandoned || self.written > 0;
        mem::replace(self, Queue { has_abandoned, ..Queue::default() })
    }

    /// Takes out the frames that are written whole.
    pub fn take_small(&mut self) -> impl Iterator<Item = Parcel> + use<> {
        [&mut self.control, &mut self.small].map(mem::take).into_iter().flat_map(Lane::into_parcels)
    }

    pub fn into_parcels(mut self) -> impl Iterator<Item = Parcel> {
        self.take_small().chain(self.large.into_iter().map(|it| it.parcel))
    }

    fn count_large_bytes(&mut self) {
        let whole: usize = self.large.iter().map(|it| it.parcel.frame.size()).sum();
        self.large_bytes = whole - self.written;
    }

    /// Whether small frames may be written, and whether large ones may. Once a packet's worth of small
    /// ones has passed a piece, it takes their turn, so that neither kind can starve the other.
    fn admitted(&self, in_flight: usize, window: usize) -> [bool; 2] {
        let has_room = in_flight < window + SMALL_ALLOWANCE_BYTES;
        // mutant: grid_large_frames_get_turns
        if self.passed >= PACKET_BYTES && self.has_large() {
            return [false, has_room];
        }
        [has_room, in_flight < window]
    }
}
