//! Sizes at which the core changes its way of doing something, which a simulation can make small.
//!
//! A path that is meant for a request of 256 steps is seldom tested, because such requests are slow
//! to simulate. So each threshold has a second, small value, and each seed chooses which thresholds
//! take theirs. A server never does. No answer may depend on which value is in use.

use std::cell::Cell;

thread_local! {
    static SHRUNKEN: Cell<u64> = const { Cell::new(0) };
}

/// A size that has a normal value, and a small one for simulations.
#[derive(Debug, Clone, Copy)]
pub struct Threshold {
    normal: usize,
    small: usize,
}

impl Threshold {
    /// A threshold with these two values.
    pub const fn new(normal: usize, small: usize) -> Threshold {
        Threshold { normal, small }
    }

    /// The value that a server uses.
    pub const fn normal(self) -> usize {
        self.normal
    }

    /// The value in use on this thread.
    #[inline]
    pub fn get(self) -> usize {
        if SHRUNKEN.get() & self.bit() != 0 { self.small } else { self.normal }
    }

    /// The bit that [shrinks](Threshold::shrink) it. Its values choose that, so that thresholds need no register.
    /// Two may share a bit.
    #[inline]
    pub const fn bit(self) -> u64 {
        1 << ((self.normal + 7 * self.small) % 61)
    }

    /// From now on, each set bit makes a few thresholds small on this thread. Zero makes none small.
    pub fn shrink(bits: u64) {
        SHRUNKEN.set(bits);
    }
}
