//! A bitmap of item numbers, with which an audit finds an item that is in two places, or in none.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, bail};

/// The set of numbered items that an audit has seen, as a bitmap.
pub struct SeenItems {
    count: u64,
    seen: Vec<AtomicU64>,
}

impl SeenItems {
    pub fn new(count: u64) -> SeenItems {
        SeenItems { count, seen: (0..count.div_ceil(64)).map(|_| AtomicU64::new(0)).collect() }
    }

    /// Says whether this is the first sight of the item.
    pub fn insert(&self, item: u64) -> bool {
        let bit = 1 << (item % 64);
        self.seen[(item / 64) as usize].fetch_or(bit, Relaxed) & bit == 0
    }

    pub fn has(&self, item: u64) -> bool {
        self.seen[(item / 64) as usize].load(Relaxed) & (1 << (item % 64)) != 0
    }

    pub fn all_present(&self) -> Result<String> {
        let mut missing = (0..self.count).filter(|&item| !self.has(item));
        match missing.next() {
            Some(item) => {
                bail!("item {item} is nowhere, nor are {} others", missing.count())
            }
            None => Ok(format!("each of {} is in exactly one place", self.count)),
        }
    }
}
