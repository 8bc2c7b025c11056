//! Bounds on memory that all of a node's links share.
//!
//! A bound for each link would not be enough, since anyone who reaches the peer port can open more.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// A number of bytes. Its clones draw on the same ones.
#[derive(Debug, Clone)]
pub struct Budget {
    limit: usize,
    used: Arc<AtomicUsize>,
}

/// A part of a budget. Dropping it gives the bytes back.
#[derive(Debug)]
pub struct Reservation {
    budget: Budget,
    bytes: usize,
}

impl Budget {
    /// One of which nothing is used yet.
    pub fn new(limit: usize) -> Budget {
        Budget { limit, used: Arc::default() }
    }

    /// Reserves so many bytes if there is room. More than the whole budget needs only all of it.
    pub fn reserve(&self, bytes: usize) -> Option<Reservation> {
        let mut reservation = self.empty_reservation();
        reservation.resize(bytes.min(self.limit)).then_some(reservation)
    }

    /// A reservation that may [grow](Reservation::resize).
    pub fn empty_reservation(&self) -> Reservation {
        Reservation { budget: self.clone(), bytes: 0 }
    }

    /// How many bytes are reserved.
    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }
}

impl Reservation {
    /// Makes this a reservation of `bytes`, and says whether it could. Shrinking always succeeds.
    pub fn resize(&mut self, bytes: usize) -> bool {
        let Budget { limit, used } = &self.budget;
        let fit = |total: usize| Some(total - self.bytes + bytes).filter(|total| total <= limit);
        let fits = bytes == self.bytes || used.fetch_update(Relaxed, Relaxed, fit).is_ok();
        if fits {
            self.bytes = bytes;
        }
        fits
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// Puts the pieces of a link's large frames together.
///
/// A frame that does not fit in the budget is dropped, as a full queue would drop it, and its sender
/// tries again. Its bytes are freed at once, so of several that compete, one always arrives.
pub(crate) struct Reassembly {
    /// The frame so far, or `None` while the rest of a dropped one goes by.
    frame: Option<Vec<u8>>,
    reservation: Reservation,
}

impl Reassembly {
    pub fn new(budget: &Budget) -> Reassembly {
        Reassembly { frame: Some(Vec::new()), reservation: budget.empty_reservation() }
    }

    pub fn push(&mut self, piece: &[u8]) {
        let Some(frame) = &mut self.frame else { return };
        // mutant: grid_pieces_are_bounded
        if self.reservation.resize(frame.len() + piece.len()) {
            return frame.extend_from_slice(piece);
        }
        self.frame = None;
        self.reservation.resize(0);
    }

    /// Ends the frame, and returns it unless it was dropped.
    pub fn finish(&mut self) -> Option<Vec<u8>> {
        self.reservation.resize(0);
        self.frame.replace(Vec::new())
    }
}
