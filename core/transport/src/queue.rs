//! The frames that wait for one link.
//!
//! Control messages leave first, then small frames, and then large ones, in pieces. Only a group's
//! appends never overtake each other.
//!
//! Each of the three is bounded by the [`QueueLimits`]. A busy one refuses the messages whose senders
//! will just try again, and a full one refuses all. Nothing that has been taken is dropped to make
//! room, and a full queue never stops a node from reading. A large frame is also refused while a
//! copy of it waits.

use std::collections::VecDeque;

use tallyport_model::{
    Instant,
    frame::FramePool,
    records::Record,
    transport::{Handling, QueueLimits},
};

use crate::{
    limits::{LONGEST_RIDE_WAIT, PACKET_BYTES, SMALL_ALLOWANCE_BYTES},
    packet::{Item, Parcel},
};

#[derive(Default)]
struct Lane {
    /// Each with its fingerprint, if it is large.
    parcels: VecDeque<(Parcel, Option<u64>)>,
    bytes: usize,
}

impl Lane {
    /// Says whether all of the frame was taken.
    fn push(&mut self, Parcel { frame, trail }: Parcel, limits: &QueueLimits) -> bool {
        let size = frame.size();
        let fingerprint = (size > limits.large_message).then(|| frame.fingerprint());
        if fingerprint.is_some() && self.parcels.iter().any(|it| it.1 == fingerprint) {
            return false;
        }
        // mutant: grid_queue_is_bounded
        let Some(frame) = limits.admit(frame, self.bytes) else { return false };
        let taken = frame.size();
        self.bytes += taken;
        self.parcels.push_back((Parcel { frame, trail }, fingerprint));
        taken == size
    }

    fn pop(&mut self) -> Option<Parcel> {
        let (parcel, _) = self.parcels.pop_front()?;
        self.bytes -= parcel.frame.size();
        Some(parcel)
    }

    /// Moves whole frames to `packet` until it has `end` bytes.
    fn fill(&mut self, packet: &mut Vec<u8>, end: usize, pool: &mut FramePool) {
        while packet.len() < end
            && let Some(Parcel { frame, trail }) = self.pop()
        {
            Item::Frame.write(Some(&trail), frame.as_bytes(), packet);
            pool.put(frame);
        }
    }
}

#[derive(Default)]
pub(crate) struct Queue {
    control: Lane,
    small: Lane,
    large: Lane,
    /// How much of the first large frame has been written.
    written: usize,
    /// From when a frame here is worth a packet.
    ready_at: Option<Instant>,
    has_raft: bool,
}

impl Queue {
    /// Says whether all of the frame was taken.
    pub fn push(&mut self, parcel: Parcel, limits: &QueueLimits, now: Instant) -> bool {
        let handling = parcel.frame.handling();
        let is_urgent = handling.intersects(Handling::URGENT | Handling::CONTROL);
        let ready_at = if is_urgent { now } else { now + LONGEST_RIDE_WAIT };
        self.ready_at = Some(self.ready_at.map_or(ready_at, |it| it.min(ready_at)));
        self.has_raft |= handling.intersects(Handling::RAFT | Handling::CONTROL);
        let appends = handling.contains(Handling::APPEND);
        if parcel.frame.size() > limits.large_message {
            return self.large.push(parcel, limits);
        }
        // mutant: grid_appends_keep_order
        if appends && self.large.bytes > 0 {
            return self.push_behind_appends(parcel, limits);
        }
        let is_control = handling.contains(Handling::CONTROL) && !appends;
        if is_control { &mut self.control } else { &mut self.small }.push(parcel, limits)
    }

    /// Divides a small frame, so that only the appends that must wait for a large one do.
    #[cold]
    fn push_behind_appends(&mut self, parcel: Parcel, limits: &QueueLimits) -> bool {
        let waiting = self.large.parcels.iter().flat_map(|it| it.0.frame.records());
        let groups = Vec::from_iter(waiting.filter_map(|record| record.append_stream()));
        let waits = |record: Record| record.append_stream().is_some_and(|it| groups.contains(&it));
        let Parcel { frame, trail } = parcel;
        let mut is_whole = true;
        for (lane, is_late) in [(&mut self.small, false), (&mut self.large, true)] {
            if let Some(frame) = frame.select(|record| waits(record) == is_late) {
                is_whole &= lane.push(Parcel { frame, trail }, limits);
            }
        }
        is_whole
    }

    pub fn bytes(&self) -> usize {
        self.control.bytes + self.small.bytes + self.large.bytes - self.written
    }

    pub fn ready_at(&self) -> Instant {
        self.ready_at.unwrap_or_default()
    }

    pub fn has_raft(&self) -> bool {
        self.has_raft
    }

    /// How many bytes a link may write that has so many unanswered, and such a window.
    pub fn writable(&self, in_flight: usize, window: usize) -> usize {
        let [small, large] = admitted(in_flight, window).map(usize::from);
        self.control.bytes + small * self.small.bytes + large * (self.large.bytes - self.written)
    }

    /// Moves about a packet's worth of that to `packet`.
    pub fn fill(
        &mut self,
        packet: &mut Vec<u8>,
        (in_flight, window): (usize, usize),
        pool: &mut FramePool,
    ) {
        let ([small, large], end) = (admitted(in_flight, window), packet.len() + PACKET_BYTES);
        self.control.fill(packet, end, pool);
        if small {
            self.small.fill(packet, end, pool);
        }
        while large
            && packet.len() < end
            && let Some((Parcel { frame, trail }, _)) = self.large.parcels.front()
        {
            let (rest, room) = (&frame.as_bytes()[self.written..], end - packet.len());
            if rest.len() > room {
                Item::Piece.write(None, &rest[..room], packet);
                self.written += room;
            } else {
                Item::LastPiece.write(Some(trail), rest, packet);
                self.written = 0;
                self.large.pop();
            }
        }
        self.has_raft &= self.control.bytes + self.small.bytes > 0;
        self.ready_at.take_if(|_| self.control.bytes + self.small.bytes + self.large.bytes == 0);
    }

    /// A new connection has none of the pieces that the last was sent.
    pub fn rewind(&mut self) {
        self.written = 0;
    }

    pub fn into_parcels(self) -> impl Iterator<Item = Parcel> {
        [self.control, self.small, self.large].into_iter().flat_map(|it| it.parcels).map(|it| it.0)
    }
}

/// Whether small frames may be written, and whether large ones may.
fn admitted(in_flight: usize, window: usize) -> [bool; 2] {
    [in_flight < window + SMALL_ALLOWANCE_BYTES, in_flight < window]
}
