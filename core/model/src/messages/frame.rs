//! A frame: what one worker says to another in one turn.
//!
//! ```text
//! route | stamp | records
//! ```
//!
//! The [`Route`] is all that a transport needs, so threads and relays pass a frame on unopened. The
//! [`Stamp`] is what the sending worker says of itself, and the receiver checks it once. Each
//! [record](crate::records) is one message. A frame has the same form within a worker, between the
//! workers of a node and between nodes. It may be lost, delayed, reordered or delivered twice, as a
//! whole or record by record.

mod label;

use std::fmt;

pub use self::label::Label;
use crate::{
    Debt, Endpoint, NodeId, Pressure, Timestamp,
    codec::Malformed,
    placement::HistoryId,
    prefetch_room,
    records::{Encode, Record, Records},
    transport::Handling,
};

/// Where each field of a frame's head begins. All numbers are little-endian.
mod at {
    pub const LENGTH: usize = 0;
    pub const HANDLING: usize = 4;
    pub const RECORDS: usize = 6;
    pub const FROM_NODE: usize = 8;
    pub const TO_NODE: usize = 16;
    pub const FROM_WORKER: usize = 24;
    pub const TO_WORKER: usize = 28;
    pub const SHARDS: usize = 32;
    pub const PRESSURE: usize = 34;
    pub const CLOCK: usize = 36;
    pub const WALL: usize = 44;
    pub const USERS_EDITION: usize = 52;
    pub const HISTORY: usize = 60;
    pub const DEBTS: usize = 68;
    pub const END: usize = 70;
}

/// The size of a frame that has no records. `tools/defects/stranded_cuts.py` spells it out too.
pub const HEAD_BYTES: usize = at::END;

type Head = [u8; HEAD_BYTES];

/// Most frames of a large cluster take no more lines of the processor's cache than this.
const FIRST_LINES: usize = 3;

/// One of a node's workers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct WorkerId {
    /// The node.
    pub node: NodeId,
    /// Which of the node's workers.
    pub index: u16,
    /// How many workers the node has. The sender of a frame may have [guessed](Frame::deal) that of
    /// its receiver.
    pub of: u16,
}

/// The two ends of a frame's way.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Route {
    /// The sender.
    pub from: WorkerId,
    /// The final receiver, even if the frame is being relayed.
    pub to: WorkerId,
}

/// The state of the sending worker when it sealed a frame.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Stamp {
    /// Its clock, which keeps the receiver's in step.
    pub clock: Timestamp,
    /// Its own wall clock, which shows a receiver that it may have slept, and the latest time that a
    /// script has been told. They are [packed together](crate::told_time::SentTimes).
    pub wall: u64,
    /// Its pressure, which only coordinators heed.
    pub pressure: Pressure,
    /// The edition of the users under which all the frame's requests were let in.
    pub users_edition: u64,
    /// The history that it is in.
    pub history: HistoryId,
    /// How many shards it routed all the frame's records by, which names one division of the slots.
    pub shards: u16,
    /// How far behind its own disk is, and its neighbours'.
    pub debts: Debts,
}

/// What a worker knows of disks whose compaction is behind.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Debts {
    /// That of its own node.
    pub own: Debt,
    /// The worst that any node has lately told it of itself.
    pub heard: Debt,
}

/// A sealed frame. Its head is known to be sound, and its records are checked as they are read.
#[derive(Clone)]
pub struct Frame(Vec<u8>);

impl Frame {
    /// Takes one frame from the front of `bytes`, and copies it into a buffer from `pool`.
    #[inline]
    pub fn take(bytes: &mut &[u8], pool: &mut FramePool) -> Result<Frame, Malformed> {
        let length = bytes.first_chunk().map_or(0, |&length| u32::from_le_bytes(length));
        let bytes = bytes.split_off(..length as usize).unwrap_or_default();
        // To read the copy would wait for all of its stores.
        Label::read(bytes)?;
        let mut buffer = pool.take();
        buffer.extend_from_slice(bytes);
        Ok(Frame(buffer))
    }

    /// The frame that fills `bytes` exactly.
    #[inline]
    pub fn from_bytes(bytes: Vec<u8>) -> Result<Frame, Malformed> {
        Label::read(&bytes)?;
        Ok(Frame(bytes))
    }

    /// All of it, as it travels.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// The same, without a copy.
    pub fn into_bytes(self) -> Vec<u8> {
        self.0
    }

    /// Its length in bytes.
    #[inline]
    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// Starts to fetch its first bytes, which another processor may have written.
    #[inline]
    pub fn prefetch(&self) {
        crate::types::prefetch::prefetch_lines::<FIRST_LINES>(self.0.as_ptr());
    }

    /// The memory that it holds.
    pub fn memory(&self) -> usize {
        size_of::<Frame>() + self.0.capacity()
    }

    /// Who sent it, and to whom.
    #[inline]
    pub fn route(&self) -> Route {
        route_in(self.head())
    }

    /// All that any of its records asks of the transport.
    #[inline]
    pub fn handling(&self) -> Handling {
        Handling::from_bits_retain(self.short(at::HANDLING))
    }

    /// How many records its sender says that it has.
    #[inline]
    pub fn record_count(&self) -> usize {
        self.short(at::RECORDS).into()
    }

    /// What its sender says of itself.
    #[inline]
    pub fn stamp(&self) -> Stamp {
        Stamp {
            clock: Timestamp(self.word(at::CLOCK)),
            wall: self.word(at::WALL),
            pressure: Pressure(self.short(at::PRESSURE)),
            users_edition: self.word(at::USERS_EDITION),
            history: HistoryId(self.word(at::HISTORY)),
            shards: self.short(at::SHARDS),
            debts: {
                let [own, heard] = self.short(at::DEBTS).to_le_bytes().map(Debt);
                Debts { own, heard }
            },
        }
    }

    /// Replaces what its sender has said of itself.
    #[inline]
    pub fn set_stamp(&mut self, stamp: &Stamp) {
        put_stamp(head_of(&mut self.0), stamp);
    }

    /// Its records, in the order in which they were sent. They end early at one that is cut short.
    #[inline]
    pub fn records(&self) -> Records<'_> {
        Records(&self.0[HEAD_BYTES..])
    }

    /// Hands a frame that has reached `node` to the right ones of its `workers`.
    ///
    /// A sender that has yet to hear from a node supposes that it has as many workers as its own.
    /// Only if that was wrong is the frame opened, and divided.
    #[inline]
    pub fn deal(self, node: NodeId, workers: u16, mut give: impl FnMut(u16, Frame)) {
        let to = self.route().to;
        if to.of == workers || to.node != node {
            return give(to.index % workers, self);
        }
        for index in 0..workers {
            if let Some(mut part) = self.select(|record| record.to().worker(workers) == index) {
                put_worker(
                    head_of(&mut part.0),
                    at::TO_WORKER,
                    WorkerId { node, index, of: workers },
                );
                give(index, part);
            }
        }
    }

    /// A frame with the same head and only the records that are `wanted`, unless none is.
    #[cold]
    pub fn select(&self, mut wanted: impl FnMut(Record) -> bool) -> Option<Frame> {
        let part = self.with_records(self.records().filter(|&record| wanted(record)));
        (part.record_count() > 0).then_some(part)
    }

    /// Keeps only the records that are `wanted`, and says whether any is.
    #[cold]
    pub fn retain(&mut self, wanted: impl FnMut(Record) -> bool) -> bool {
        self.select(wanted).map(|part| *self = part).is_some()
    }

    /// A frame with the same head and these records.
    #[cold]
    pub fn with_records<'a>(&self, records: impl IntoIterator<Item = Record<'a>>) -> Frame {
        let mut open = OpenFrame::new(self.route(), Vec::new());
        records.into_iter().for_each(|record| open.push(record.from(), record.to(), &record));
        open.seal(&self.stamp())
    }

    #[inline(always)]
    fn head(&self) -> &Head {
        self.0.first_chunk().expect("a frame has a head")
    }

    #[inline(always)]
    fn word(&self, at: usize) -> u64 {
        u64::from_le_bytes(field(self.head(), at))
    }

    #[inline(always)]
    fn short(&self, at: usize) -> u16 {
        u16::from_le_bytes(field(self.head(), at))
    }
}

#[inline(always)]
fn head_of(frame: &mut [u8]) -> &mut Head {
    frame.first_chunk_mut().expect("a frame has a head")
}

#[inline(always)]
fn field<const N: usize>(head: &Head, at: usize) -> [u8; N] {
    *head[at..].first_chunk().expect("a field is in the head")
}

#[inline(always)]
fn put<const N: usize>(head: &mut Head, at: usize, field: [u8; N]) {
    head[at..at + N].copy_from_slice(&field);
}

#[inline(always)]
fn route_in(head: &Head) -> Route {
    let worker = |node, at| WorkerId {
        node: NodeId(u64::from_le_bytes(field(head, node))),
        index: u16::from_le_bytes(field(head, at)),
        of: u16::from_le_bytes(field(head, at + 2)),
    };
    Route { from: worker(at::FROM_NODE, at::FROM_WORKER), to: worker(at::TO_NODE, at::TO_WORKER) }
}

#[inline(always)]
fn put_worker(head: &mut Head, at: usize, worker: WorkerId) {
    put(head, at, worker.index.to_le_bytes());
    put(head, at + 2, worker.of.to_le_bytes());
}

#[inline(always)]
fn put_stamp(head: &mut Head, stamp: &Stamp) {
    put(head, at::SHARDS, stamp.shards.to_le_bytes());
    put(head, at::PRESSURE, stamp.pressure.0.to_le_bytes());
    put(head, at::CLOCK, stamp.clock.0.to_le_bytes());
    put(head, at::WALL, stamp.wall.to_le_bytes());
    put(head, at::USERS_EDITION, stamp.users_edition.to_le_bytes());
    put(head, at::HISTORY, stamp.history.0.to_le_bytes());
    put(head, at::DEBTS, [stamp.debts.own.0, stamp.debts.heard.0]);
}

impl fmt::Debug for Frame {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.envelopes()).finish()
    }
}

/// A frame that is still taking records.
pub struct OpenFrame {
    /// The head has only the route so far.
    bytes: Vec<u8>,
    records: u16,
    handling: Handling,
}

impl OpenFrame {
    /// An empty one, in a buffer whose contents are discarded.
    #[inline(always)]
    pub fn new(Route { from, to }: Route, mut bytes: Vec<u8>) -> OpenFrame {
        bytes.clear();
        bytes.extend_from_slice(&[0; HEAD_BYTES]);
        let head = head_of(&mut bytes);
        put(head, at::FROM_NODE, from.node.0.to_le_bytes());
        put(head, at::TO_NODE, to.node.0.to_le_bytes());
        put_worker(head, at::FROM_WORKER, from);
        put_worker(head, at::TO_WORKER, to);
        OpenFrame { bytes, records: 0, handling: Handling::empty() }
    }

    /// Who sends it, and to whom.
    #[inline]
    pub fn route(&self) -> Route {
        route_in(self.bytes.first_chunk().expect("a frame has a head"))
    }

    /// All that any of its records asks of the transport.
    #[inline]
    pub fn handling(&self) -> Handling {
        self.handling
    }

    /// Its length in bytes.
    #[inline]
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Whether it has no record.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.records == 0
    }

    /// Adds a message.
    #[inline]
    pub fn push(&mut self, from: Endpoint, to: Endpoint, message: &(impl Encode + ?Sized)) {
        self.handling |= message.write(from, to, &mut self.bytes);
        self.records = self.records.saturating_add(1);
    }

    /// Adds a message. If that takes it past `most` bytes, it keeps only that message, and returns a
    /// frame of the earlier ones.
    #[inline(always)]
    pub fn push_within(
        &mut self,
        most: usize,
        from: Endpoint,
        to: Endpoint,
        message: &(impl Encode + ?Sized),
    ) -> Option<OpenFrame> {
        let start = self.bytes.len();
        let handling = message.write(from, to, &mut self.bytes);
        if self.bytes.len() > most && !self.is_empty() {
            return Some(self.give_up_earlier(start, handling));
        }
        (self.handling, self.records) = (self.handling | handling, self.records.saturating_add(1));
        None
    }

    /// The buffer has grown to hold the last record, so that record keeps the buffer.
    #[cold]
    fn give_up_earlier(&mut self, start: usize, handling: Handling) -> OpenFrame {
        let earlier = OpenFrame { bytes: self.bytes[..start].to_vec(), ..*self };
        self.bytes.drain(HEAD_BYTES..start);
        (self.handling, self.records) = (handling, 1);
        earlier
    }

    /// Closes it.
    #[inline(always)]
    pub fn seal(self, stamp: &Stamp) -> Frame {
        let OpenFrame { mut bytes, records, handling } = self;
        let length = u32::try_from(bytes.len()).expect("no message comes near 4 GiB");
        let head = head_of(&mut bytes);
        put(head, at::LENGTH, length.to_le_bytes());
        put(head, at::HANDLING, handling.bits().to_le_bytes());
        put(head, at::RECORDS, records.to_le_bytes());
        put_stamp(head, stamp);
        Frame(bytes)
    }
}

/// The buffers of frames that have been read or written, for the next ones to use.
#[derive(Default)]
pub struct FramePool(Vec<Vec<u8>>);

impl FramePool {
    /// A pool holds at most this many buffers, of up to this size.
    const LIMITS: (usize, usize) = (128, 32 << 10);
    /// Not a power of two, or the heads of all frames would compete for a few sets of the cache.
    const NEW_BUFFER_BYTES: usize = 1280;
    /// Most frames of a large cluster are shorter than this.
    const CLAIMED_BYTES: usize = 384;

    /// An empty buffer. The one that was used last is the likeliest to be in the processor's cache.
    #[inline(always)]
    pub fn take(&mut self) -> Vec<u8> {
        let Some(buffer) = self.0.pop() else { return FramePool::new_buffer() };
        if let Some(next) = self.0.last_mut() {
            prefetch_room(next.spare_capacity_mut(), FramePool::CLAIMED_BYTES);
        }
        buffer
    }

    #[cold]
    fn new_buffer() -> Vec<u8> {
        Vec::with_capacity(FramePool::NEW_BUFFER_BYTES)
    }

    /// Takes a frame that is done with.
    #[inline]
    pub fn put(&mut self, Frame(mut bytes): Frame) {
        if self.0.len() < FramePool::LIMITS.0 && bytes.capacity() <= FramePool::LIMITS.1 {
            bytes.clear();
            self.0.push(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GroupId, protocol::ToShard};

    const ROUTE: Route = Route {
        from: WorkerId { node: NodeId(1), index: 1, of: 2 },
        to: WorkerId { node: NodeId(2), index: 0, of: 2 },
    };

    fn pings(shards: &[u16], stamp: &Stamp) -> Frame {
        let mut open = OpenFrame::new(ROUTE, Vec::new());
        for &shard in shards {
            let to = Endpoint::Group(GroupId(shard));
            open.push(Endpoint::Coordinator(1), to, &ToShard::LeaderPing);
        }
        open.seal(stamp)
    }

    fn stamp() -> Stamp {
        let (clock, pressure, history) = (Timestamp(6), Pressure(7), HistoryId(8));
        let debts = Debts { own: Debt(12), heard: Debt(13) };
        Stamp { clock, wall: 9, pressure, users_edition: 10, history, shards: 11, debts }
    }

    #[test]
    fn a_frame_matches_its_golden_bytes() {
        let frame = pings(&[0, 2], &stamp());
        let sample = ("two records", frame.as_bytes());
        tallyport_golden::check_sent_bytes("model::messages::frame", [sample]);
    }

    #[test]
    fn a_frame_arrives_with_its_route_and_its_stamp() {
        let stream = [pings(&[0, 2], &stamp()).as_bytes(), b"next"].concat();
        let mut rest = &stream[..];
        let frame = Frame::take(&mut rest, &mut FramePool::default()).unwrap();
        assert_eq!((frame.route(), frame.stamp()), (ROUTE, stamp()));
        assert_eq!((frame.records().count(), rest), (2, &b"next"[..]));
    }

    #[test]
    fn a_frame_for_the_wrong_number_of_workers_is_divided_in_order() {
        let dealt = |node, workers| {
            let mut dealt = Vec::new();
            pings(&[0, 2, 4, 6], &Stamp::default()).deal(NodeId(node), workers, |worker, frame| {
                let shards = frame.records().map(|record| record.to().worker(u16::MAX));
                dealt.push((worker, Vec::from_iter(shards)));
            });
            dealt
        };
        assert_eq!(dealt(2, 2), [(0, vec![0, 2, 4, 6])]);
        assert_eq!(dealt(2, 3), [(0, vec![0, 6]), (1, vec![4]), (2, vec![2])]);
        assert_eq!(dealt(5, 3), [(0, vec![0, 2, 4, 6])], "a relay does not open it");
    }

    #[test]
    fn no_damage_to_a_frame_makes_reading_it_panic() {
        let whole = pings(&[0, 1], &Stamp::default()).into_bytes();
        let mut read = 0;
        for (at, byte) in (0..whole.len()).flat_map(|at| [0, 1, 4, 0x80, 0xff].map(|it| (at, it))) {
            assert!(Frame::take(&mut &whole[..at], &mut FramePool::default()).is_err());
            let mut damaged = whole.clone();
            damaged[at] = byte;
            if let Ok(frame) = Frame::from_bytes(damaged) {
                frame.deal(NodeId(2), 3, |_, part| read += part.envelopes().count());
            }
        }
        assert!(read > 0);
    }
}
