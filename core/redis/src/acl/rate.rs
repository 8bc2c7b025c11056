//! The cap on a user's commands, which all of its connections to one node share.

use std::{
    collections::BTreeMap,
    num::NonZeroU32,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use tallyport_model::Instant;

use crate::error::Result;

const NANOS_PER_SECOND: u64 = 1_000_000_000;
pub const OVER_RATE: &str = "OVERLOADED this user is over its rate; the request had no effect, so back off and send it again";

/// A token bucket that holds a second's worth, kept as the time at which it will be full again.
#[derive(Default)]
pub struct Bucket {
    full_at: AtomicU64,
}

impl Bucket {
    /// Takes one command's token.
    pub fn take(&self, rate: NonZeroU32, now: Instant) -> Result {
        let cost = NANOS_PER_SECOND / u64::from(rate.get());
        let later = |full_at: u64| {
            // mutant: rate_is_not_capped
            Some(full_at.max(now.0) + cost).filter(|&at| at <= now.0 + NANOS_PER_SECOND)
        };
        self.full_at.fetch_update(Relaxed, Relaxed, later).map(drop).map_err(|_| OVER_RATE.into())
    }
}

/// Each user's bucket. A copy shares them.
#[derive(Clone, Default)]
pub struct Buckets(Arc<Mutex<BTreeMap<String, Arc<Bucket>>>>);

impl Buckets {
    pub fn of(&self, user: &str) -> Arc<Bucket> {
        self.0.lock().expect("a panic stops the node").entry(user.into()).or_default().clone()
    }

    pub fn retain(&self, is_kept: impl Fn(&str) -> bool) {
        self.0.lock().expect("a panic stops the node").retain(|user, _| is_kept(user));
    }
}
