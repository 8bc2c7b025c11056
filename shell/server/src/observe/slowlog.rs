//! The node's log of slow requests, which `SLOWLOG` reads. It is kept in memory only.
//!
//! Under overload every request may be slow, so an entry is only moved into a ring of the worker's
//! own. Merging the rings and wording the entries are left to whoever asks.

use std::{
    collections::VecDeque,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicI64, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tallyport_model::request_stage::StageTimes;
use tallyport_redis::{RequestNote, SlowLogCall, SlowLogResponse, SlowRequest};

/// The budget for a transaction's p99. At Redis's 10 ms, every healthy trade across machines is slow.
const DEFAULT_THRESHOLD_MICROS: i64 = 25_000;
const DEFAULT_MAX_LEN: usize = 128;

pub struct SlowLog {
    /// Negative if nothing is to be logged.
    threshold_micros: AtomicI64,
    max_len: AtomicUsize,
    next_id: AtomicU64,
    /// Each worker's newest entries, oldest first.
    rings: Vec<Mutex<VecDeque<Entry>>>,
}

/// A [`SlowRequest`] whose keys have yet to be picked out.
pub struct Entry {
    pub id: u64,
    pub unix_seconds: u64,
    pub duration: Duration,
    pub note: RequestNote,
    pub result: &'static str,
    pub stages: StageTimes,
}

impl Entry {
    fn summarize(&self) -> SlowRequest {
        let Entry { id, unix_seconds, duration, result, stages, .. } = *self;
        SlowRequest { id, unix_seconds, duration, summary: self.note.summarize(), result, stages }
    }
}

impl SlowLog {
    pub fn new(workers: u16) -> SlowLog {
        SlowLog {
            threshold_micros: DEFAULT_THRESHOLD_MICROS.into(),
            max_len: DEFAULT_MAX_LEN.into(),
            next_id: AtomicU64::new(0),
            rings: (0..workers).map(|_| Mutex::default()).collect(),
        }
    }

    /// A request that takes at least this long is logged.
    pub fn threshold(&self) -> Option<Duration> {
        self.threshold_micros.load(Relaxed).try_into().ok().map(Duration::from_micros)
    }

    /// The same, in a form that is quicker to compare.
    #[inline]
    pub fn threshold_nanos(&self) -> Option<u64> {
        u64::try_from(self.threshold_micros.load(Relaxed)).ok().map(|it| it.saturating_mul(1000))
    }

    pub fn next_id(&self) -> u64 {
        self.next_id.fetch_add(1, Relaxed)
    }

    /// Returns the entry that has had to make room.
    pub fn push(&self, worker: usize, entry: Entry) -> Option<Entry> {
        let mut ring = lock(&self.rings[worker]);
        ring.push_back(entry);
        let is_over = ring.len() > self.max_len.load(Relaxed);
        ring.pop_front_if(|_| is_over)
    }

    pub fn serve(&self, call: SlowLogCall) -> SlowLogResponse {
        let (rings, max_len) = (self.rings.iter().map(lock), self.max_len.load(Relaxed));
        match call {
            SlowLogCall::Get(count) => {
                let (count, mut entries) = (count.min(max_len), Vec::new());
                rings.for_each(|ring| {
                    entries.extend(ring.iter().rev().take(count).map(Entry::summarize))
                });
                entries.sort_unstable_by_key(|entry| std::cmp::Reverse(entry.id));
                entries.truncate(count);
                return SlowLogResponse::Entries(entries);
            }
            SlowLogCall::Len => {
                return SlowLogResponse::Len(max_len.min(rings.map(|ring| ring.len()).sum()));
            }
            SlowLogCall::Settings => {
                let threshold_micros = self.threshold_micros.load(Relaxed);
                return SlowLogResponse::Settings { threshold_micros, max_len };
            }
            SlowLogCall::Reset => rings.for_each(|mut ring| *ring = VecDeque::new()),
            SlowLogCall::Configure { threshold_micros, max_len } => {
                if let Some(micros) = threshold_micros {
                    self.threshold_micros.store(micros, Relaxed);
                }
                if let Some(length) = max_len {
                    self.max_len.store(length, Relaxed);
                }
                rings.for_each(|mut ring| self.trim(&mut ring));
            }
        }
        SlowLogResponse::Done
    }

    fn trim(&self, ring: &mut VecDeque<Entry>) {
        ring.drain(..ring.len().saturating_sub(self.max_len.load(Relaxed)));
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the node")
}
