//! The order in which the flat records that arrive together are delivered.
//!
//! Those of one kind go back to back, so that their code stays in the processor's cache. The protocol
//! allows any order, and this one finishes work before it begins more: a lock is released before a
//! request can meet it, and a read comes before the writes that it would have to wait for.

use tallyport_model::{
    Address,
    frame::Frame,
    records::{
        Ack, AckRequest, BatchDone, Decide, Decided, Prepare, Prepared, RaftRef, Read, ReadBatch,
        ReadDone, ReceiptLogged, Record, Resolve, Resolved,
    },
};

/// At most this many records are put in order together.
const MOST_RECORDS: usize = 255;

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
pub(super) struct Arrival<'a> {
    pub frame: &'a Frame,
    pub record: Record<'a>,
}

impl Arrival<'_> {
    #[inline]
    pub fn sender(&self) -> Address {
        Address { node: self.frame.route().from.node, endpoint: self.record.from }
    }
}

/// Where a record lies among the frames that are being delivered.
#[derive(Clone, Copy, Default)]
pub(super) struct Spot {
    pub frame: u32,
    /// How many bytes of that frame are left where the record begins.
    pub left: u32,
}

impl Spot {
    #[inline(always)]
    pub fn open(self, frames: &[Frame]) -> Arrival<'_> {
        let frame = &frames[self.frame as usize];
        Arrival { frame, record: frame.record_at(self.left as usize) }
    }
}

/// Flat records that have yet to be delivered. A *wave* is those of one kind, as they arrived.
pub(super) struct Waves {
    count: u8,
    sizes: [u8; WAVES],
    ranks: [u8; MOST_RECORDS + 1],
    arrived: [Spot; MOST_RECORDS + 1],
    ordered: [Spot; MOST_RECORDS + 1],
}

impl Default for Waves {
    fn default() -> Waves {
        let spots = [Spot::default(); MOST_RECORDS + 1];
        Waves { count: 0, sizes: [0; WAVES], ranks: [0; _], arrived: spots, ordered: spots }
    }
}

impl Waves {
    /// Takes a record if it is of a kind that goes in waves, and says whether it did.
    #[inline]
    pub fn push(&mut self, kind: u8, spot: Spot) -> bool {
        let (rank, nth) = (RANKS[usize::from(kind)], usize::from(self.count));
        let Some(size) = self.sizes.get_mut(usize::from(rank)) else { return false };
        (*size, self.count) = (size.wrapping_add(1), self.count + 1);
        (self.ranks[nth], self.arrived[nth]) = (rank, spot);
        true
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        usize::from(self.count) == MOST_RECORDS
    }

    /// Raft's records, the replies to the coordinator and the requests to shards, each wave by wave.
    /// It is then empty.
    #[inline]
    pub fn take(&mut self) -> [&[Spot]; 3] {
        let (mut starts, mut count) = (std::mem::take(&mut self.sizes), 0u8);
        for start in &mut starts {
            count = count.wrapping_add(std::mem::replace(start, count));
        }
        let (replies, requests) = (starts[RAFT.len()], starts[RAFT.len() + REPLIES.len()]);
        for nth in 0..usize::from(std::mem::take(&mut self.count)) {
            let next = &mut starts[usize::from(self.ranks[nth])];
            self.ordered[usize::from(*next)] = self.arrived[nth];
            *next = next.wrapping_add(1);
        }
        [(0, replies), (replies, requests), (requests, count)]
            .map(|(start, end)| &self.ordered[start.into()..end.into()])
    }
}
