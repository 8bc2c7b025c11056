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
        Ack, AckRequest, BatchDone, Decide, Decided, Prepare, Prepared, Read, ReadBatch, ReadDone,
        ReceiptLogged, Record, Resolve, Resolved,
    },
};

/// At most this many records are put in order together.
const MOST_RECORDS: usize = 128;

const ORDER: [u8; 13] = [
    Ack::KIND,
    BatchDone::KIND,
    ReadDone::KIND,
    Decided::KIND,
    ReceiptLogged::KIND,
    Prepared::KIND,
    AckRequest::KIND,
    Resolved::KIND,
    Resolve::KIND,
    ReadBatch::KIND,
    Read::KIND,
    Decide::KIND,
    Prepare::KIND,
];

/// Each kind's place in that order, or else a place beyond its end.
const RANKS: [u8; 256] = {
    let (mut ranks, mut rank) = ([u8::MAX; 256], 0);
    while rank < ORDER.len() {
        ranks[ORDER[rank] as usize] = rank as u8;
        rank += 1;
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

/// Flat records that have yet to be delivered. A *wave* is those of one kind, as they arrived.
#[derive(Default)]
pub(super) struct Waves<'a> {
    arrivals: SmallVec<[Arrival<'a>; MOST_RECORDS]>,
    /// For each kind, a bit for each of the arrivals that has it.
    members: [u128; ORDER.len()],
}

impl<'a> Waves<'a> {
    /// Whether a record is of a kind that goes in waves.
    #[inline]
    pub fn take_kind_of(record: &Record) -> bool {
        usize::from(RANKS[usize::from(record.kind())]) < ORDER.len()
    }

    #[inline]
    pub fn push(&mut self, arrival: Arrival<'a>) {
        self.members[usize::from(RANKS[usize::from(arrival.record.kind())])] |=
            1 << self.arrivals.len();
        self.arrivals.push(arrival);
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.arrivals.is_empty()
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.arrivals.len() == MOST_RECORDS
    }

    /// All of its records, wave by wave. It is then empty.
    #[inline]
    pub fn take(&mut self, deliver: impl FnOnce(&[&Arrival<'a>])) {
        {
            let mut ordered = SmallVec::<[_; MOST_RECORDS]>::new();
            for mut members in std::mem::take(&mut self.members) {
                while members != 0 {
                    ordered.push(&self.arrivals[members.trailing_zeros() as usize]);
                    members &= members - 1;
                }
            }
            deliver(&ordered);
        }
        self.arrivals.clear();
    }
}
