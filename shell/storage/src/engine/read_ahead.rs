//! Reads ahead in blob files for a scan, and for nothing else.
//!
//! RocksDB reads ahead in tables, but an iterator fetches each large value by itself. The kernel's own
//! read-ahead is no cure, since it takes any read beside some cached pages for a scan, and lookups then
//! push each other's pages out of memory. So that is off, and a scan is known here by reads that follow
//! each other. See journal/decisions/read-ahead.md.

use std::sync::Mutex;

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, Options};

/// How many scans of one file are followed at once. Copies of several shards take turns.
const SCANS_PER_FILE: usize = 8;
/// A scan may pass over this many bytes, such as values that were overwritten.
const MAX_GAP: u64 = 16 << 10;
/// Two lookups may be neighbours by chance, but hardly this many.
const READS_OF_A_SCAN: u64 = 4;
/// A scan is fetched so many times as much as it has read, up to `MAX_AHEAD`.
const GROWTH: u64 = 4;
const MAX_AHEAD: u64 = 1 << 20;

/// Some bytes of a file.
#[repr(C)]
#[derive(Debug, Clone, Copy, Default, PartialEq)]
struct Span {
    start: u64,
    end: u64,
}

#[derive(Clone, Copy, Default)]
struct Scan {
    read: Span,
    reads: u64,
    fetched_to: u64,
}

/// The latest runs of reads in one file. Most are lookups, which never get a second read.
#[derive(Default)]
struct Scans {
    scans: [Scan; SCANS_PER_FILE],
    oldest: usize,
}

impl Scans {
    /// Notes a read, and returns what to fetch before it is made.
    fn note(&mut self, read: Span) -> Option<Span> {
        let leads_here = |scan: &&mut Scan| {
            scan.reads > 0 && (scan.read.end..=scan.read.end + MAX_GAP).contains(&read.start)
        };
        let Some(scan) = self.scans.iter_mut().find(leads_here) else {
            self.scans[self.oldest] = Scan { read, reads: 1, fetched_to: 0 };
            self.oldest = (self.oldest + 1) % SCANS_PER_FILE;
            return None;
        };
        (scan.read.end, scan.reads) = (read.end, scan.reads + 1);
        let ahead = (GROWTH * (read.end - scan.read.start)).min(MAX_AHEAD);
        // The device works on one half while the scan reads the other.
        if scan.reads < READS_OF_A_SCAN || scan.fetched_to >= read.end + ahead / 2 {
            return None;
        }
        let start = scan.fetched_to.max(read.start);
        scan.fetched_to = read.end + ahead;
        Some(Span { start, end: scan.fetched_to })
    }
}

/// What `read_ahead.cc` calls for each blob file.
#[repr(C)]
struct Hooks {
    open: extern "C" fn() -> Box<Mutex<Scans>>,
    read: extern "C" fn(&Mutex<Scans>, Span) -> Span,
    close: extern "C" fn(Box<Mutex<Scans>>),
}

extern "C" fn open() -> Box<Mutex<Scans>> {
    Box::default()
}

/// Never waits, since the thread that holds the lock may have a low priority.
extern "C" fn read(scans: &Mutex<Scans>, read: Span) -> Span {
    let ahead = scans.try_lock().ok().and_then(|mut scans| scans.note(read));
    #[cfg(test)]
    tests::FETCHES.set(tests::FETCHES.get() + u32::from(ahead.is_some()));
    ahead.unwrap_or_default()
}

extern "C" fn close(_: Box<Mutex<Scans>>) {}

#[expect(unsafe_code, reason = "RocksDB takes a file system only from C++")]
pub fn enable(options: &mut Options) {
    unsafe extern "C" {
        #[expect(improper_ctypes, reason = "C++ only keeps the pointer to the scans")]
        fn tallyport_read_ahead(options: *mut ffi::rocksdb_options_t, hooks: Hooks);
    }
    // SAFETY: the options are borrowed for the whole call. A file gives `read` only what `open` gave
    // it, and gives that to `close` once, when it is destroyed.
    unsafe { tallyport_read_ahead(options.as_raw_ptr(), Hooks { open, read, close }) }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tallyport_model::{
        Blob, GroupId,
        rows::{Query, Row, names::Prefix},
    };

    use super::*;
    use crate::{Config, Disk};

    thread_local! {
        /// How often this thread's reads have asked for a fetch.
        pub static FETCHES: Cell<u32> = const { Cell::new(0) };
    }

    const VALUE_BYTES: u64 = 2048;

    /// Values lie a little apart, since each has a header.
    fn value(nth: u64) -> Span {
        let start = nth * (VALUE_BYTES + 50);
        Span { start, end: start + VALUE_BYTES }
    }

    #[test]
    fn scans_that_take_turns_find_their_values_fetched_in_few_pieces_and_each_once() {
        let mut scans = Scans::default();
        let mut fetched = [Span::default(); 4];
        let mut fetches = 0;
        for nth in (0..10_000).filter(|nth| nth % 7 != 6) {
            for (scan, fetched) in (0..).zip(&mut fetched) {
                let read = value(scan * 100_000 + nth);
                if let Some(ahead) = scans.note(read) {
                    assert_eq!(ahead.start, fetched.end.max(read.start));
                    assert!(ahead.end <= read.end + MAX_AHEAD);
                    (*fetched, fetches) = (ahead, fetches + 1);
                }
                assert_eq!(read.end <= fetched.end, nth + 1 >= READS_OF_A_SCAN);
            }
        }
        assert!(fetches < 4 * 60, "{fetches}");
    }

    #[test]
    fn lookups_fetch_nothing_even_if_they_repeat() {
        let (mut scans, mut random) = (Scans::default(), fastrand::Rng::with_seed(1));
        for _ in 0..10_000 {
            assert_eq!(scans.note(value(random.u64(..50_000))), None);
            assert_eq!(scans.note(value(0)), None);
        }
    }

    #[test]
    fn the_engine_reads_ahead_for_a_copy_and_not_for_lookups() {
        let dir = tempfile::tempdir().unwrap();
        let config = Config { reserve: Some(0), ..Config::new(dir.path(), 64 << 20, 1) };
        let (disk, _) = Disk::open(&config, |_, _| {}).unwrap();
        let (engine, group) = (&disk.shared.engine, GroupId(0));
        let row = |nth: u8| Row {
            name: Blob::new(&[Prefix::Receipts as u8, nth]),
            value: Blob::new(&[nth; VALUE_BYTES as usize]),
        };
        let rows: Vec<_> = (0..=u8::MAX).map(row).collect();
        engine.put(group, &rows, None).unwrap();
        engine.flush().unwrap();

        for row in rows.iter().step_by(16) {
            let found = engine.load(group, &Query::Row(row.name.clone())).unwrap();
            assert_eq!(found, std::slice::from_ref(row));
        }
        assert_eq!(FETCHES.get(), 0);
        let view = engine.view(group).unwrap();
        assert_eq!(engine.read_view(&view, group, None, usize::MAX).unwrap(), (rows, true));
        assert!((1..20).contains(&FETCHES.get()), "{}", FETCHES.get());
    }
}
