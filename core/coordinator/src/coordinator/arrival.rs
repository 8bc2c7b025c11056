//! What is known of a request besides its content.

use tallyport_model::{Instant, request::Ticket};

use crate::admission::Class;

/// What is known of a request besides its content.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub ticket: Ticket,
    /// When its deadline began to run.
    pub submitted: Instant,
    pub terms: Terms,
}

/// Where a request stands in the queue's eyes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Terms {
    pub is_pipelined: bool,
    pub is_low: bool,
    /// Whether it has had to wait, and since when.
    pub has_waited: bool,
    pub first_waited: Instant,
    pub lanes_passed: u8,
}

impl Terms {
    /// Its class, unless it names a hot key.
    #[inline]
    pub fn class(self) -> Class {
        if self.is_low { Class::Low } else { Class::Cold }
    }

    /// It has to wait. Returns when it first had to.
    pub fn first_wait(&mut self, now: Instant) -> Instant {
        (self.first_waited, self.has_waited) = (self.waited_since(now), true);
        self.first_waited
    }

    #[inline]
    pub fn waited_since(self, now: Instant) -> Instant {
        if self.has_waited { self.first_waited } else { now }
    }

    pub fn pass_lane(&mut self) {
        self.lanes_passed = self.lanes_passed.saturating_add(1);
    }
}
