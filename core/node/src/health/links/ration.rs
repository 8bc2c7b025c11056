//! The limit on searches in a cluster that is large enough to have [`patience`].
//!
//! A searcher cannot tell a broken link from a peer whose own network is full, and its own round trips
//! say nothing of that network. Hundreds of searchers that each keep to a modest rate then keep it full
//! for ever. So their searches share a ration that shrinks as the cluster grows. Only success earns more,
//! since a peer that answers promptly through a relay is neither dead nor overloaded.

use std::time::Duration;

#[cfg(doc)]
use tallyport_model::transport::patience;
use tallyport_model::{Instant, transport::TokenBucket};

/// So many rounds of each kind may be made at once.
const BURST: u32 = 4;
/// A search for a neighbour has this many rounds free, in which it tries that peer's other neighbours.
const FREE_FOR_NEIGHBOUR: usize = 3;
/// Each success earns this many rounds, so a node that has lost hundreds of links triples its searches.
const REWARD: u32 = 3;
/// They lapse when there has been no success for this long.
const REWARD_TTL: Duration = Duration::from_secs(4);

/// A round of a search that must be paid for.
#[derive(Clone, Copy)]
pub enum Round {
    /// It begins the search for a stranger, and pays for the next round too, which tries the first relays.
    First,
    /// The likeliest relays have not answered. These have their own bucket, so that they delay no new search.
    Later,
}

impl Round {
    /// What follows so many rounds, unless it is free.
    pub fn after(rounds: usize, is_neighbour: bool) -> Option<Round> {
        match rounds {
            ..FREE_FOR_NEIGHBOUR if is_neighbour => None,
            0 => Some(Round::First),
            1 => None,
            _ => Some(Round::Later),
        }
    }
}

pub struct Ration {
    patience: Duration,
    /// By [`Round`].
    buckets: [TokenBucket; 2],
    earned: u32,
    earned_at: Instant,
}

impl Ration {
    pub fn new(patience: Duration) -> Ration {
        let buckets = [4, 2].map(|patiences| TokenBucket::new(BURST, patience * patiences));
        Ration { patience, buckets, earned: 0, earned_at: Instant(0) }
    }

    pub fn set_patience(&mut self, patience: Duration) {
        if patience != self.patience {
            *self = Ration::new(patience);
        }
    }

    /// From when such a round can be paid for.
    pub fn ready_at(&self, round: Round) -> Instant {
        if self.earned > 0 { Instant(0) } else { self.buckets[round as usize].ready_at() }
    }

    pub fn pay(&mut self, round: Round, now: Instant) {
        match self.earned.checked_sub(1) {
            Some(left) => self.earned = left,
            None => _ = self.buckets[round as usize].reserve(now),
        }
    }

    pub fn reward(&mut self, now: Instant) {
        (self.earned, self.earned_at) = (self.earned.saturating_add(REWARD), now);
    }

    pub fn expire_rewards(&mut self, now: Instant) {
        if now - self.earned_at >= REWARD_TTL {
            self.earned = 0;
        }
    }
}
