//! The order in which the flat records that arrive together are delivered.
//!
//! Those of one kind go back to back, so that their code stays in the processor's cache. The protocol
//! allows any order, and this one finishes work before it begins more: a lock is released before a
//! request can meet it, and a read comes before the writes that it would have to wait for.

use smallvec::SmallVec;
use tallyport_model::{
    Address,
    frame::Frame,
    records::{
        Ack, AckRequest, BatchDone, Decide, Decided, Prepare, Prepared, RaftRef, Read, ReadBatch,
        ReadDone, ReceiptLogged, Record, Resolve, Resolved,
    },
};

/// At most this many records are put in order together.
const MOST_RECORDS: usize = 128;

const RAFT: [u8; 4] = RaftRef::KINDS;
const REPLIES: [u8; 6] = [
    Ack::KIND,
    BatchDone::KIND,
    ReadDone::KIND,
    Decided::KIND,
    ReceiptLogged::KIND,
    Prepared::KIND,
];
const REQUESTS: [u8; 7] = [
    AckRequest::KIND,
    Resolved::KIND,
    Resolve::KIND,
    ReadBatch::KIND,
    Read::KIND,
    Decide::KIND,
    Prepare::KIND,
];
const WAVES: usize = RAFT.len() + REPLIES.len() + REQUESTS.len();

/// Each kind's place in that order, or else a place beyond its end.
const RANKS: [u8; 256] = {
    let lists: [&[u8]; 3] = [&RAFT, &REPLIES, &REQUESTS];
    let (mut ranks, mut rank, mut list) = ([u8::MAX; 256], 0, 0);
    while list < lists.len() {
        let mut nth = 0;
        while nth < lists[list].len() {
            ranks[lists[list][nth] as usize] = rank;
            (nth, rank) = (nth + 1, rank + 1);
        }
        list += 1;
    }
    ranks
};

/// A record, and the frame that it came in.
#[derive(Clone, Copy)]
pub(super) struct Arrival<'a> {
    pub frame: &'a Frame,
    pub record: Record<'a>,
}

impl Arrival<'_> {
    #[inline]
    pub fn sender(&self) -> Address {
        Address { node: self.frame.route().from.node, endpoint: self.record.from() }
    }
}

/// Flat records that have yet to be delivered. A *wave* is those of one kind, as they arrived.
pub(super) struct Waves<'a> {
    sizes: [u8; WAVES],
    ranks: [u8; MOST_RECORDS],
    arrived: SmallVec<[Arrival<'a>; MOST_RECORDS]>,
    /// Their places, wave by wave.
    ordered: [u8; MOST_RECORDS],
}

/// Some records, in the order of their delivery.
#[derive(Clone, Copy)]
pub(super) struct Run<'a, 'b> {
    arrived: &'b [Arrival<'a>],
    places: &'b [u8],
}

impl<'a> Waves<'a> {
    #[inline(always)]
    pub fn new() -> Waves<'a> {
        Waves { sizes: [0; _], ranks: [0; _], arrived: SmallVec::new(), ordered: [0; _] }
    }

    /// Takes a record if it is of a kind that goes in waves, and says whether it did. It must not be full.
    #[inline(always)]
    pub fn push(&mut self, arrival: Arrival<'a>) -> bool {
        let rank = RANKS[usize::from(arrival.record.kind())];
        let Some(size) = self.sizes.get_mut(usize::from(rank)) else { return false };
        *size = size.wrapping_add(1);
        self.ranks[self.arrived.len() % MOST_RECORDS] = rank;
        self.arrived.push(arrival);
        true
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.arrived.is_empty()
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.arrived.len() == MOST_RECORDS
    }

    /// Raft's records, the replies to the coordinator and the requests to shards, each wave by wave.
    /// It must then be [cleared](Waves::clear).
    #[inline]
    pub fn sort(&mut self) -> [Run<'a, '_>; 3] {
        let (starts, arrived, mut count) = (&mut self.sizes, &self.arrived[..], 0u8);
        for start in starts.iter_mut() {
            count = count.wrapping_add(std::mem::replace(start, count));
        }
        let (replies, requests) = (starts[RAFT.len()], starts[RAFT.len() + REPLIES.len()]);
        for (&rank, nth) in self.ranks[..arrived.len()].iter().zip(0..=u8::MAX) {
            let next = &mut starts[usize::from(rank)];
            self.ordered[usize::from(*next) % MOST_RECORDS] = nth;
            *next = next.wrapping_add(1);
        }
        let (rest, requests) = self.ordered[..count.into()].split_at(requests.into());
        let (raft, replies) = rest.split_at(replies.into());
        let run = |places| Run { arrived, places };
        [run(raft), run(replies), run(requests)]
    }

    #[inline]
    pub fn clear(&mut self) {
        self.sizes = [0; _];
        self.arrived.clear();
    }
}

impl<'a, 'b> Run<'a, 'b> {
    #[inline(always)]
    pub fn is_empty(self) -> bool {
        self.places.is_empty()
    }

    #[inline(always)]
    pub fn iter(self) -> impl Iterator<Item = &'b Arrival<'a>> {
        self.places.iter().map(|&place| &self.arrived[usize::from(place)])
    }

    /// Leaves out the first so many.
    #[inline(always)]
    pub fn advance(&mut self, count: usize) {
        self.places = &self.places[count..];
    }
}
