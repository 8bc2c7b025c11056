//! How much a full disk may log before compactions have freed what it deleted.
//!
//! A byte that is logged is written to a table too, and a compaction then needs room for a copy of that.
//! Only afterwards does a delete free anything. So what is logged counts against the reserve until the
//! [reclaimer](crate::engine::reclaim) has dealt with it.

use std::time::Instant;

use crate::limits::space::{COPIES, LEAST_WINDOW_DIVISOR, SETTLING_TIME, WINDOW_DIVISOR};

/// Each is a count of the bytes that have been logged since the disk was opened.
#[derive(Default)]
pub(super) struct Unreclaimed {
    pub logged: u64,
    /// When the engine's needs were last measured.
    measured: u64,
    reclaimed: u64,
    /// The count at some recent time, while the disk is not full.
    recent: Option<(u64, Instant)>,
}

impl Unreclaimed {
    pub fn note_measured(&mut self) {
        self.measured = self.logged;
    }

    pub fn note_reclaimed(&mut self, logged: u64) {
        self.reclaimed = self.reclaimed.max(logged);
    }

    /// A disk that is not full answers only for its latest entries, which the engine may not have yet.
    pub fn note_ample(&mut self, now: Instant) {
        if let Some((logged, _)) = self.recent.take_if(|(_, at)| *at + SETTLING_TIME <= now) {
            self.note_reclaimed(logged);
        }
        self.recent.get_or_insert((self.logged, now));
    }

    /// Whether nothing more should be deleted, when so much of the `reserve` is `usable`.
    pub fn is_too_much(&self, usable: u64, reserve: u64) -> bool {
        // The log's own copy has been measured, and the engine's may not have been.
        let left = usable.saturating_sub((COPIES - 1) * (self.logged - self.measured));
        // A little is always allowed, or a disk that another program has filled could not be cured.
        let window = (usable / WINDOW_DIVISOR).max(reserve / LEAST_WINDOW_DIVISOR);
        // On a large disk a pass takes long, and ordinary compactions may keep up meanwhile.
        left < reserve - reserve / WINDOW_DIVISOR && self.logged - self.reclaimed > window
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deletes_wait_before_their_copies_could_take_the_reserve_and_never_for_ever() {
        const RESERVE: u64 = 6400;
        for at_first in [0, 500, 3200, RESERVE, 8000] {
            let mut bytes = Unreclaimed::default();
            let usable = |bytes: &Unreclaimed| at_first - bytes.logged.min(at_first);
            while !bytes.is_too_much(usable(&bytes), RESERVE) {
                bytes.logged += 1;
            }
            assert!(bytes.logged > 100, "{at_first}");
            assert!(COPIES * bytes.logged <= (at_first * 2 / 3).max(303), "{at_first}");
            bytes.note_reclaimed(bytes.logged);
            assert!(!bytes.is_too_much(usable(&bytes), RESERVE));
        }
    }

    #[test]
    fn the_burst_that_fills_a_disk_counts_and_older_entries_do_not() {
        let (mut bytes, began) =
            (Unreclaimed { logged: 5000, ..Default::default() }, Instant::now());
        bytes.note_measured();
        bytes.note_ample(began);
        assert!(bytes.is_too_much(4000, 6400));
        bytes.note_ample(began + SETTLING_TIME);
        assert!(!bytes.is_too_much(4000, 6400));
    }
}
