//! Sums by which several generators check together that each item is in one place.
//!
//! A bitmap of 1.6 billion items takes 200 MB, which is too much for each of them to send. These sums
//! take a few kilobytes. A loss and a duplicate hide each other only if two 64-bit hashes are equal.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A bucket can name its item if only one is wrong.
const BUCKETS: u32 = 256;

/// What has been found, less what was loaded.
#[derive(Serialize, Deserialize)]
pub struct ItemSums(Vec<Bucket>);

/// The count of some items, the sum of their numbers, and the sum of their hashes.
type Bucket = [AtomicI64; 3];

fn terms(item: u32, sign: i64) -> [i64; 3] {
    [1, item.into(), xxh3_64(&item.to_le_bytes()) as i64].map(|term: i64| term.wrapping_mul(sign))
}

fn add(bucket: &Bucket, terms: [i64; 3]) {
    for (sum, term) in bucket.iter().zip(terms) {
        sum.fetch_add(term, Relaxed);
    }
}

fn read(bucket: &Bucket) -> [i64; 3] {
    bucket.each_ref().map(|sum| sum.load(Relaxed))
}

impl ItemSums {
    pub fn new() -> ItemSums {
        ItemSums((0..BUCKETS).map(|_| Bucket::default()).collect())
    }

    pub fn note_loaded(&self, item: u32) {
        add(&self.0[(item % BUCKETS) as usize], terms(item, -1));
    }

    pub fn note_found(&self, item: u32) {
        add(&self.0[(item % BUCKETS) as usize], terms(item, 1));
    }

    pub fn absorb(&self, other: &ItemSums) {
        self.0.iter().zip(&other.0).for_each(|(ours, theirs)| add(ours, read(theirs)));
    }

    /// Fails unless what was found is what was loaded.
    pub fn balance(&self) -> Result<()> {
        let wrong: Vec<_> = self.0.iter().map(read).filter(|sums| *sums != [0; 3]).collect();
        let others = if wrong.len() > 1 { ", and others are wrong too" } else { "" };
        for &sums in &wrong {
            let item = sums[1].unsigned_abs() as u32;
            if sums == terms(item, 1) {
                bail!("item {item} is in two places{others}");
            } else if sums == terms(item, -1) {
                bail!("item {item} is nowhere{others}");
            }
        }
        if !wrong.is_empty() {
            let surplus: i64 = wrong.iter().map(|sums| sums[0]).sum();
            bail!(
                "several are lost or in two places ({surplus:+} in all); check without --rendezvous to name one"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(lost: &[u32], twice: &[u32]) -> String {
        let (loaded, found) = (ItemSums::new(), ItemSums::new());
        (0..2000).for_each(|item| loaded.note_loaded(item));
        let places = (0..2000).filter(|item| !lost.contains(item)).chain(twice.iter().copied());
        places.for_each(|item| found.note_found(item));
        loaded.absorb(&found);
        loaded.balance().map_or_else(|error| error.to_string(), |()| "whole".into())
    }

    #[test]
    fn one_wrong_item_is_named() {
        assert_eq!(verdict(&[], &[]), "whole");
        assert_eq!(verdict(&[0], &[]), "item 0 is nowhere");
        assert_eq!(verdict(&[], &[1999]), "item 1999 is in two places");
        assert_eq!(verdict(&[7], &[9]), "item 7 is nowhere, and others are wrong too");
    }

    #[test]
    fn losses_and_duplicates_of_the_same_count_and_sum_do_not_hide_each_other() {
        assert!(verdict(&[0, 768], &[256, 512]).starts_with("several are lost"));
    }
}
