//! A digest of everything that happens in a run, and on request the same in words.

use std::{
    fmt,
    hash::{BuildHasher, Hash},
};

use crate::rng::Time;

/// Takes the lines of a readable trace.
pub type Narrator = fn(fmt::Arguments);

pub struct Trace {
    pub digest: u64,
    narrator: Option<Narrator>,
}

impl Trace {
    pub fn new(narrator: Option<Narrator>) -> Trace {
        Trace { digest: 0, narrator }
    }

    pub fn absorb(&mut self, event: impl Hash) {
        self.digest = foldhash::quality::FixedState::with_seed(self.digest).hash_one(event);
    }

    pub fn say(&self, now: Time, line: fmt::Arguments) {
        if let Some(narrator) = self.narrator {
            narrator(format_args!("{now:?} {line}"));
        }
    }
}

/// Adds a line to a cluster's readable trace.
macro_rules! say {
    ($cluster:expr, $($line:tt)+) => {
        $cluster.trace.say($cluster.now, format_args!($($line)+))
    };
}
pub(crate) use say;
