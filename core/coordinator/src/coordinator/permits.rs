//! What one call holds of admission control.

use std::time::Duration;

use tallyport_model::{GroupId, Instant, Pressure};

use super::arrival::Terms;
use crate::admission::{Class, GateId, GateList, Resource};

/// What a call holds of admission control, or waits for.
#[derive(Default)]
pub(super) struct CallAdmission {
    pub permits: GateList,
    pub granted: Instant,
    /// The gate at which it waits.
    pub queued: Option<GateId>,
    pub terms: Terms,
    /// The room that it needs for large messages, in place of its shards' and its keys' permits.
    pub large: Option<(Resource, u32)>,
    /// Whose shares of the shards it uses, and whether it named a hot key when it was admitted.
    pub class: Class,
    pub is_hot: bool,
    /// The pressure of the workers through which its latest reply came.
    pub workers: Pressure,
    /// Whether a key's leader has given this attempt room. It then waits in no other key's line.
    pub has_room: bool,
}

impl CallAdmission {
    #[inline]
    pub fn new(terms: Terms) -> CallAdmission {
        CallAdmission { terms, class: terms.class(), ..CallAdmission::default() }
    }

    #[inline]
    pub fn has_held_for(&self, time: Duration, now: Instant) -> bool {
        self.has_permits() && now >= self.granted + time
    }

    /// Takes away its permit for this shard, if it has one.
    #[inline]
    pub fn take_permit(&mut self, shard: GroupId) -> bool {
        let (gate, permits) = (GateId::Shard(self.class, shard), &mut self.permits);
        permits.iter().position(|&it| it == gate).map(|at| permits.swap_remove(at)).is_some()
    }

    #[inline]
    pub fn has_permits(&self) -> bool {
        !self.permits.is_empty()
    }

    /// Whether it is in the queue or needs large room, both of which it must give up between attempts.
    #[inline]
    pub fn is_unusual(&self) -> bool {
        self.queued.is_some() || self.large.is_some()
    }

    /// What each of its permits weighs.
    #[inline]
    pub fn cost(&self) -> u32 {
        self.large.map_or(1, |(_, cost)| cost)
    }

    #[inline]
    pub fn is_queued(&self) -> bool {
        self.queued.is_some()
    }

    #[inline]
    pub fn has_large_permit(&self) -> bool {
        self.large.is_some() && !self.permits.is_empty()
    }
}
