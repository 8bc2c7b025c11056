//! When a leader must next look at its index of keys that [expire](crate::keyspace::expiry).

use std::collections::VecDeque;

use tallyport_model::{Blob, Instant, step::UnixMillis};

/// What a leader knows of its index.
pub struct ExpiryIndex {
    /// No row is earlier, except those that the pass under way has yet to report.
    pub earliest: Option<UnixMillis>,
    /// For each batch that the engine may lack, the earliest row that it adds.
    pub unstored: VecDeque<(u64, UnixMillis)>,
    /// Where the pass under way goes on.
    pub resume: Option<Blob>,
    pub next_look: Instant,
    pub loading: bool,
}

impl ExpiryIndex {
    /// A new leader's, which must look once to learn whether there are any rows.
    pub fn unknown() -> ExpiryIndex {
        let (earliest, next_look) = (Some(0), Instant(0));
        let (unstored, resume, loading) = Default::default();
        ExpiryIndex { earliest, unstored, resume, next_look, loading }
    }

    pub fn add(&mut self, at: UnixMillis, batch: u64) {
        self.expect(at);
        match self.unstored.back_mut() {
            Some((last, earliest)) if *last == batch => *earliest = at.min(*earliest),
            _ => self.unstored.push_back((batch, at)),
        }
    }

    pub fn stored(&mut self, batch: u64) {
        while self.unstored.pop_front_if(|(added_in, _)| *added_in <= batch).is_some() {}
    }

    pub fn deadline(&self) -> Option<Instant> {
        (self.earliest.is_some() && !self.loading).then_some(self.next_look)
    }

    pub fn expect(&mut self, at: UnixMillis) {
        self.earliest = Some(self.earliest.map_or(at, |earliest| earliest.min(at)));
    }
}
