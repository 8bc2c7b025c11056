//! The order in which the flat records that arrive together are delivered.
//!
//! Those of one kind go back to back, so that their code stays in the processor's cache. The protocol
//! allows any order, and this one finishes work before it begins more: a lock is released before a
//! request can meet it, and a read comes before the writes that it would have to wait for.

use std::ops::Range;

use smallvec::SmallVec;
use tallyport_model::{
    Address,
    frame::Frame,
    records::{
        Ack, AckRequest, BatchDone, Decide, Decided, Prepare, Prepared, RaftRef, Read, ReadBatch,
        ReadDone, ReceiptLogged, Record, Resolve, Resolved,
    },
};

use crate::limits::worker_waves::MOST_RECORDS;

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
    arrived: SmallVec<[Arrival<'a>; MOST_RECORDS]>,
    /// The place of the record that follows each in its wave, and then that of each wave's first.
    next: [u8; 256],
    /// Where in `next` each wave's next record is to be named.
    ends: [u8; WAVES],
}

/// Some records, in the order of their delivery.
#[derive(Clone)]
pub(super) struct Run<'a, 'b> {
    arrived: &'b [Arrival<'a>],
    next: &'b [u8; 256],
    at: u8,
}

/// No record has this place.
const END: u8 = u8::MAX;
const EMPTY_ENDS: [u8; WAVES] = {
    let (mut ends, mut rank) = ([0; WAVES], 0);
    while rank < WAVES {
        (ends[rank], rank) = ((MOST_RECORDS + rank) as u8, rank + 1);
    }
    ends
};

impl<'a> Waves<'a> {
    #[inline(always)]
    pub fn new() -> Waves<'a> {
        Waves { arrived: SmallVec::new(), next: [END; _], ends: EMPTY_ENDS }
    }

    /// Takes a record if it is of a kind that goes in waves. Returns whether it is then full.
    #[inline(always)]
    pub fn push(&mut self, arrival: Arrival<'a>) -> Option<bool> {
        let end = self.ends.get_mut(usize::from(RANKS[usize::from(arrival.record.kind())]))?;
        let place = self.arrived.len();
        self.next[usize::from(std::mem::replace(end, place as u8))] = place as u8;
        self.arrived.push(arrival);
        Some(place == MOST_RECORDS - 1)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.arrived.is_empty()
    }

    /// Raft's records, the replies to the coordinator and the requests to shards, each wave by wave.
    /// It must then be [cleared](Waves::clear).
    #[inline]
    pub fn sort(&mut self) -> [Run<'a, '_>; 3] {
        // The end of a wave leads to the first of the next. That of an empty one is its own beginning.
        let mut join = |ranks: Range<usize>| {
            ranks.rev().fold(END, |first, rank| {
                self.next[usize::from(self.ends[rank])] = first;
                self.next[MOST_RECORDS + rank]
            })
        };
        let (replies, requests) = (RAFT.len(), RAFT.len() + REPLIES.len());
        let firsts = [join(0..replies), join(replies..requests), join(requests..WAVES)];
        let run = |at| Run { arrived: &self.arrived, next: &self.next, at };
        [run(firsts[0]), run(firsts[1]), run(firsts[2])]
    }

    #[inline]
    pub fn clear(&mut self) {
        self.ends = EMPTY_ENDS;
        self.arrived.clear();
    }
}

impl Run<'_, '_> {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.at == END
    }
}

impl<'a, 'b> Iterator for Run<'a, 'b> {
    type Item = &'b Arrival<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<&'b Arrival<'a>> {
        let arrival = self.arrived.get(usize::from(self.at))?;
        self.at = self.next[usize::from(self.at)];
        Some(arrival)
    }
}
