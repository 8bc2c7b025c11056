//! Finds an attempt among the entries of the record table.
//!
//! An attempt is remembered for seconds, but nearly every search is for one that began milliseconds ago and
//! is not there. So a bucket chains its entries newest first, and each link tells the latest start of all
//! that lie behind it. Such a search ends at the bucket, or among its last few entries. The buckets can
//! therefore be few enough to stay in the processor's cache, and an entry is never taken out of its chain.

use tallyport_model::{Timestamp, prefetch, protocol::Attempt};

use crate::limits::records_index::LOAD;

/// The way to an entry, and to those behind it.
#[derive(Clone, Copy, Default)]
pub struct Link {
    /// The entry's number. They are counted from 1.
    number: u64,
    latest_start: Timestamp,
}

impl Link {
    /// The entry's number, if the attempt may be there or behind it and the entries begin at `first`.
    #[inline(always)]
    pub fn toward(self, attempt: Attempt, first: u64) -> Option<u64> {
        // mutant: search_reaches_latest_start
        (attempt.start_ts <= self.latest_start && self.number >= first).then_some(self.number)
    }
}

pub struct Index(Box<[Link]>);

impl Index {
    /// An empty one that has room for twice so many entries.
    pub fn new(entries: usize) -> Index {
        Index(vec![Link::default(); (2 * entries / LOAD.get()).next_power_of_two()].into())
    }

    pub fn capacity(&self) -> usize {
        self.0.len() * LOAD.get()
    }

    #[inline(always)]
    pub fn prefetch(&self, attempt: Attempt) {
        prefetch(&self.0[self.place(attempt)]);
    }

    #[inline(always)]
    pub fn chain_of(&self, attempt: Attempt) -> Link {
        self.0[self.place(attempt)]
    }

    /// Puts an entry at the head of its chain, and returns the link that it must keep.
    #[inline(always)]
    pub fn insert(&mut self, attempt: Attempt, number: u64) -> Link {
        let head = &mut self.0[self.place(attempt)];
        // mutant: chain_keeps_latest_start
        let latest_start = attempt.start_ts.max(head.latest_start);
        std::mem::replace(head, Link { number, latest_start })
    }

    /// No client chooses an attempt's name, so this needs no secret seed.
    #[inline(always)]
    fn place(&self, attempt: Attempt) -> usize {
        let mixed = (attempt.start_ts.0 ^ attempt.incarnation).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed >> 40) as usize & (self.0.len() - 1)
    }
}
