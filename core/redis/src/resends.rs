//! Recognises a command that is sent again after this node has refused it.
//!
//! Each refusal leaves one mark, and the next command with the same words takes that mark and counts as
//! resent. The answer only decides who goes first in an overload, so it may be wrong now and then.
//!
//! A `TXN` has an ID, but two callers may well send the same `GET`. So a command without an ID counts as
//! resent only while the transactions show that this node's clients do resend.

use std::{
    hash::{BuildHasher, Hasher},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use tallyport_model::{Instant, ProcessSeed};

use crate::{
    limits::resends::{BUCKETS_PER_WORKER, MARK_SECONDS, ONE_RESENT_IN},
    resp::{Arguments, is},
};

/// It lies within one cache line.
#[derive(Default)]
#[repr(align(32))]
struct Bucket([AtomicU32; 8]);

/// A hash of a command's words, whose lowest bit says whether it has an ID.
#[derive(Clone, Copy)]
pub(crate) struct Fingerprint(u64);

impl Fingerprint {
    pub fn of(words: Arguments) -> Fingerprint {
        let has_id = words.len() > 1 && is(&words[0], "txn");
        let mut hasher = ProcessSeed.build_hasher();
        (if has_id { words.first(2) } else { words }).iter().for_each(|word| hasher.write(word));
        // Without a last round, words that differ only at their end share a bucket.
        hasher.write_usize(words.len());
        Fingerprint(hasher.finish() & !1 | u64::from(has_id))
    }

    fn has_id(self) -> bool {
        self.0 & 1 == 1
    }

    fn tag(self) -> u16 {
        self.0 as u16
    }

    fn bucket(self, buckets: &[Bucket]) -> &Bucket {
        &buckets[(((self.0 >> 32) * buckets.len() as u64) >> 32) as usize]
    }
}

/// The marks of one fingerprint, and the second in which the latest was made.
#[derive(Clone, Copy)]
struct Marks {
    tag: u16,
    second: u8,
    count: u8,
}

impl Marks {
    /// Those that have expired by the second `now` have a count of zero.
    #[inline]
    fn load(cell: &AtomicU32, now: u8) -> Marks {
        let [low, high, second, count] = cell.load(Relaxed).to_le_bytes();
        let count = if now.wrapping_sub(second) < MARK_SECONDS { count } else { 0 };
        Marks { tag: u16::from_le_bytes([low, high]), second, count }
    }

    fn store(self, cell: &AtomicU32) {
        let [low, high] = self.tag.to_le_bytes();
        cell.store(u32::from_le_bytes([low, high, self.second, self.count]), Relaxed);
    }
}

/// The marks of all of a node's workers, since a command may come back on another connection.
/// Workers that race for a cell may lose a mark.
pub struct RefusalMarks {
    workers: usize,
    buckets: OnceLock<Box<[Bucket]>>,
}

impl RefusalMarks {
    /// For a node that has so many workers.
    pub fn new(workers: u16) -> RefusalMarks {
        RefusalMarks { workers: workers.into(), buckets: OnceLock::new() }
    }
}

/// One worker's means of telling resent commands from new ones.
pub struct ResendDetector {
    marks: Arc<RefusalMarks>,
    /// How many transactions have been refused, and how many have come back. Both halve each second.
    refused: u64,
    resent: u64,
    halved_in: u64,
}

impl ResendDetector {
    /// All of a node's workers must be given the same marks.
    pub fn new(marks: Arc<RefusalMarks>) -> ResendDetector {
        ResendDetector { marks, refused: 0, resent: 0, halved_in: 0 }
    }

    /// Begins to bring a command's marks into the processor's cache, where they seldom are.
    #[inline]
    pub(crate) fn prefetch(&self, command: Fingerprint) {
        if let Some(buckets) = self.marks.buckets.get() {
            std::hint::black_box(command.bucket(buckets).0[0].load(Relaxed));
        }
    }

    /// A client is being told that this command was refused.
    pub(crate) fn note_refusal(&mut self, command: Fingerprint, now: Instant) {
        let (RefusalMarks { workers, buckets }, second) = (&*self.marks, second_of(now));
        let halvings =
            second.saturating_sub(std::mem::replace(&mut self.halved_in, second)).min(63);
        self.refused = (self.refused >> halvings) + u64::from(command.has_id());
        self.resent >>= halvings;

        let empty = || (0..workers * BUCKETS_PER_WORKER).map(|_| Bucket::default()).collect();
        let (tag, second) = (command.tag(), second as u8);
        let cells = command.bucket(buckets.get_or_init(empty)).0.iter();
        let mut cells = cells.map(|cell| (cell, Marks::load(cell, second)));
        let (cell, old) = (cells.clone().find(|(_, it)| it.tag == tag || it.count == 0))
            .or_else(|| cells.by_ref().max_by_key(|(_, it)| second.wrapping_sub(it.second)))
            .expect("a bucket has cells");
        let count = if old.tag == tag { old.count.saturating_add(1) } else { 1 };
        Marks { tag, second, count }.store(cell);
    }

    /// Whether a command that has just come was refused before. Ask once for each.
    pub(crate) fn is_resent(&mut self, command: Fingerprint, now: Instant) -> bool {
        let may_be = command.has_id() || self.resent * ONE_RESENT_IN > self.refused;
        let Some(buckets) = self.marks.buckets.get().filter(|_| may_be) else { return false };
        let second = second_of(now) as u8;
        let mut cells = command.bucket(buckets).0.iter().map(|it| (it, Marks::load(it, second)));
        let Some((cell, marks)) = cells.find(|(_, it)| it.tag == command.tag() && it.count > 0)
        else {
            return false;
        };
        Marks { count: marks.count - 1, ..marks }.store(cell);
        self.resent += u64::from(command.has_id());
        true
    }
}

fn second_of(now: Instant) -> u64 {
    now.0 / 1_000_000_000
}
