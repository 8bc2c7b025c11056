//! A hard limit on all that a process allocates, for [one that does a node's jobs](crate::backup::job_process).
//!
//! The process ends before the allocation that would pass the limit. In any other process nothing is counted.

use std::{
    fs::File,
    io::Read,
    sync::atomic::{AtomicIsize, Ordering::Relaxed},
};

/// The status with which the process ends.
pub const EXIT_CODE: i32 = 12;
/// No block takes less.
const GRAIN: usize = 16;
/// The resident size is looked at whenever this fraction of the limit has been allocated.
const UNCHECKED_DIVISOR: isize = 8;

/// It is 0 while there is none.
static LIMIT: AtomicIsize = AtomicIsize::new(0);
/// What has been allocated since the first limit was set, less what has been freed.
static HELD: AtomicIsize = AtomicIsize::new(0);
/// What has been allocated since the resident size was looked at.
static UNCHECKED: AtomicIsize = AtomicIsize::new(0);

pub fn set(bytes: usize) {
    LIMIT.store(bytes.clamp(1, isize::MAX as usize / 2) as isize, Relaxed);
}

/// Is told that a block is about to change its size, which is 0 if it does not exist.
#[inline(always)]
pub(super) fn note(old: usize, new: usize) {
    if LIMIT.load(Relaxed) != 0 {
        count(old, new);
    }
}

#[cold]
#[inline(never)]
#[expect(unsafe_code, reason = "the safe ways to end a process may allocate")]
fn count(old: usize, new: usize) {
    let [old, new] = [old, new].map(|it| it.min(isize::MAX as usize / 2).next_multiple_of(GRAIN));
    let growth = new as isize - old as isize;
    // mutant: job_keeps_to_its_memory
    if HELD.fetch_add(growth, Relaxed).saturating_add(growth) > LIMIT.load(Relaxed) && growth > 0 {
        // SAFETY: this may be called at any time.
        unsafe { libc::_exit(EXIT_CODE) }
    }
    // Free pages are kept for a moment, since most are soon used again. The rest must not pile up.
    let most_unchecked = LIMIT.load(Relaxed) / UNCHECKED_DIVISOR;
    if growth > 0 && UNCHECKED.fetch_add(growth, Relaxed) + growth > most_unchecked {
        UNCHECKED.store(0, Relaxed);
        if own_bytes().is_some_and(|it| it + growth.max(most_unchecked) > LIMIT.load(Relaxed)) {
            super::release();
        }
    }
}

/// The resident size without the program's own file, where the system tells it. It allocates nothing.
fn own_bytes() -> Option<isize> {
    let mut text = [0; 200];
    let length = File::open("/proc/self/statm").ok()?.read(&mut text).ok()?;
    let sizes = str::from_utf8(&text[..length]).ok()?.split(' ').skip(1);
    let mut pages = sizes.map(|it| it.parse::<isize>().ok());
    Some((pages.next()?? - pages.next()??) * rustix::param::page_size() as isize)
}
