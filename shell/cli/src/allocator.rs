//! The memory allocator, and when it gives free pages back to the system.
//!
//! Both allocators give each thread an arena, whose free pages no other arena can use. Dozens of threads
//! read long strings, so each arena would keep several, and together they would fill a small node.

#[cfg(all(target_os = "linux", target_env = "gnu", target_pointer_width = "64"))]
mod cpp;
pub mod limit;

use std::{
    alloc::{GlobalAlloc, Layout},
    ffi::{CString, c_int, c_uint},
    sync::atomic::{AtomicI32, Ordering::Relaxed},
};

use bytesize::ByteSize;
use tikv_jemalloc_sys::{MALLOCX_ALIGN, MALLOCX_ARENA, MALLOCX_ZERO};
use tikv_jemallocator::Jemalloc;

/// Allocations of this size or more share one arena. They are too few to contend for it.
const LARGE_BYTES: usize = 128 << 10;
/// The C library, which serves Zstandard and the like, gets an arena for each so much memory.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
const MEMORY_PER_ARENA: ByteSize = ByteSize::mib(256);
/// A node with this much memory can spare some for huge pages, and for keeping free pages longer.
const AMPLE_MEMORY: ByteSize = ByteSize::gib(1);
const AMPLE_DECAY_MS: isize = 10_000;
const NO_DECAY: isize = -1;

/// For Rust, and for C++ on Linux. In place of `malloc` too, it deadlocks at start with a library that wraps the clock.
#[global_allocator]
static ALLOCATOR: Allocator = Allocator;
/// The flag that names the arena for large allocations, or 0 while there is none.
static LARGE_ARENA: AtomicI32 = AtomicI32::new(0);

struct Allocator;

fn flags_for_large(layout: Layout) -> c_int {
    LARGE_ARENA.load(Relaxed) | MALLOCX_ALIGN(layout.align())
}

// SAFETY: every block comes from jemalloc with its layout's size and alignment, and jemalloc frees or
// resizes a block whichever arena it is in. A block that is moved here is copied into a larger one.
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        limit::note(0, layout.size());
        match layout.size() {
            ..LARGE_BYTES => unsafe { Jemalloc.alloc(layout) },
            size => unsafe { tikv_jemalloc_sys::mallocx(size, flags_for_large(layout)).cast() },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        limit::note(0, layout.size());
        match layout.size() {
            ..LARGE_BYTES => unsafe { Jemalloc.alloc_zeroed(layout) },
            size => unsafe {
                tikv_jemalloc_sys::mallocx(size, flags_for_large(layout) | MALLOCX_ZERO).cast()
            },
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        limit::note(layout.size(), size);
        match size {
            // jemalloc would first try to grow it in place, which takes locks and seldom succeeds.
            ..LARGE_BYTES if size >= 2 * layout.size() => unsafe {
                let moved = Jemalloc.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, layout.size());
                    Jemalloc.dealloc(block, layout);
                }
                moved
            },
            ..LARGE_BYTES => unsafe { Jemalloc.realloc(block, layout, size) },
            _ => unsafe {
                tikv_jemalloc_sys::rallocx(block.cast(), size, flags_for_large(layout)).cast()
            },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        limit::note(layout.size(), 0);
        unsafe { Jemalloc.dealloc(block, layout) }
    }
}

/// jemalloc reads this: it asks for huge pages, and free pages go back within a second.
#[expect(unsafe_code, reason = "nothing else defines this symbol, and it is a C string")]
#[cfg(target_os = "linux")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &[u8; 79] =
    b"background_thread:true,max_background_threads:1,dirty_decay_ms:1000,thp:always\0";

/// Call this before starting threads.
pub fn fit_to(memory: ByteSize) {
    choose_pages(memory);
    share_arenas(memory);
}

#[expect(unsafe_code, reason = "the allocators' safe wrappers lack these calls")]
#[cfg_attr(not(all(target_os = "linux", target_env = "gnu")), expect(unused_variables))]
fn share_arenas(memory: ByteSize) {
    let (create, none) = (c"arenas.create", std::ptr::null_mut());
    let (mut arena, mut size): (c_uint, _) = (0, size_of::<c_uint>());
    let value = (&raw mut arena).cast();
    // SAFETY: the name is a C string, and this control gives one `unsigned`.
    if unsafe { tikv_jemalloc_sys::mallctl(create.as_ptr(), value, &mut size, none, 0) } == 0 {
        LARGE_ARENA.store(MALLOCX_ARENA(arena as usize), Relaxed);
    }
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        let arenas = (memory.as_u64() / MEMORY_PER_ARENA.as_u64()).clamp(1, 1024);
        // SAFETY: this only sets a number, and no other thread is allocating yet.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, arenas as c_int) };
    }
}

/// A worker's time goes mostly on memory that is not in the processor's caches, and with small pages
/// each such miss also walks the page tables. Giving pages back splits huge ones, and interrupts every
/// core that the process is running on.
#[expect(unsafe_code, reason = "the allocators' safe wrappers lack these calls")]
fn choose_pages(memory: ByteSize) {
    if memory < AMPLE_MEMORY {
        #[cfg(target_os = "linux")]
        let _ = rustix::thread::disable_transparent_huge_pages(true);
        return;
    }
    let (for_new_arenas, none) = (c"arenas.dirty_decay_ms", std::ptr::null_mut());
    let mut decay = AMPLE_DECAY_MS;
    let (value, size) = ((&raw mut decay).cast(), size_of_val(&decay));
    // SAFETY: the name is a C string, and this control takes one `ssize_t`.
    unsafe { tikv_jemalloc_sys::mallctl(for_new_arenas.as_ptr(), none, none.cast(), value, size) };
}

/// Stops giving free pages back as they age, or gives them all back and begins again. It does nothing
/// unless the node's memory is ample.
#[expect(unsafe_code, reason = "the allocators' safe wrappers lack these calls")]
pub fn keep_free_pages(keeps: bool) {
    let (old, mut new) =
        if keeps { (AMPLE_DECAY_MS, NO_DECAY) } else { (NO_DECAY, AMPLE_DECAY_MS) };
    let (mut arenas, mut size, none): (c_uint, _, _) =
        (0, size_of::<c_uint>(), std::ptr::null_mut());
    let count = (&raw mut arenas).cast();
    // SAFETY: the name is a C string, and this control gives one `unsigned`.
    unsafe { tikv_jemalloc_sys::mallctl(c"arenas.narenas".as_ptr(), count, &mut size, none, 0) };
    let change = |arena: &c_uint| {
        let name = CString::new(format!("arena.{arena}.dirty_decay_ms")).expect("it has no zero");
        let (mut decay, mut size) = (0_isize, size_of::<isize>());
        let (found, wanted) = ((&raw mut decay).cast(), (&raw mut new).cast());
        // SAFETY: this control gives or takes one `ssize_t`. It fails for an arena that is not in use.
        unsafe {
            tikv_jemalloc_sys::mallctl(name.as_ptr(), found, &mut size, none, 0) == 0
                && decay == old
                && tikv_jemalloc_sys::mallctl(name.as_ptr(), none, none.cast(), wanted, size) == 0
        }
    };
    if (0..arenas).filter(change).count() > 0 {
        run_background_thread(!keeps);
        if !keeps {
            release();
        }
    }
}

/// With no pages to give back, jemalloc's thread sleeps without a deadline, and every run of pages that
/// is freed then wakes it in vain.
#[expect(unsafe_code, reason = "the allocators' safe wrappers lack these calls")]
fn run_background_thread(mut runs: bool) {
    let (name, none) = (c"background_thread", std::ptr::null_mut());
    // SAFETY: the name is a C string, and this control takes one `bool`.
    unsafe {
        tikv_jemalloc_sys::mallctl(name.as_ptr(), none, none.cast(), (&raw mut runs).cast(), 1)
    };
}

/// Gives all free pages back now.
#[expect(unsafe_code, reason = "the allocators' safe wrappers lack these calls")]
pub fn release() {
    let (every_arena, none) = (c"arena.4096.purge", std::ptr::null_mut());
    // SAFETY: the name is a C string, and this control neither takes nor gives a value.
    unsafe { tikv_jemalloc_sys::mallctl(every_arena.as_ptr(), none, none.cast(), none, 0) };
    // SAFETY: this may be called at any time.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::malloc_trim(0)
    };
}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "only the allocators know where a block is")]
mod tests {
    use std::{env, process::Command, thread};

    use super::*;

    /// The allocators are set up for a whole process, so a test needs one of its own.
    fn is_alone(test: &str) -> bool {
        let is_alone = env::var_os("TALLYPORT_TEST_ALONE").is_some();
        if !is_alone {
            let mut alone = Command::new(env::current_exe().unwrap());
            alone
                .args([&format!("allocator::tests::{test}"), "--exact"])
                .env("TALLYPORT_TEST_ALONE", "1");
            let report = String::from_utf8(alone.output().unwrap().stdout).unwrap();
            assert!(report.contains("1 passed"), "{report}");
        }
        is_alone
    }

    fn arena_of(block: &[u8]) -> c_uint {
        let (mut arena, mut size, mut block) = (0, size_of::<c_uint>(), block.as_ptr());
        let (name, asked) = (c"arenas.lookup".as_ptr(), (&raw mut block).cast());
        let found = (&raw mut arena).cast();
        // SAFETY: this control takes a pointer to a live block, and gives one `unsigned`.
        let error = unsafe { tikv_jemalloc_sys::mallctl(name, found, &mut size, asked, 8) };
        assert_eq!(error, 0);
        arena
    }

    #[test]
    fn one_thread_reuses_the_long_strings_that_another_has_freed() {
        if !is_alone("one_thread_reuses_the_long_strings_that_another_has_freed") {
            return;
        }
        fit_to(ByteSize::mib(256));
        let barrier = std::sync::Barrier::new(16);
        let read = || {
            let mut grown = vec![1; 8];
            grown.resize(1 << 20, 1);
            let arenas = [vec![0; 1 << 20], vec![1; 1 << 20], grown].map(|it| arena_of(&it));
            // SAFETY: the block is never used. Each arena but the first has heaps of 64 MiB.
            let (block, end) = unsafe { (libc::malloc(4096) as usize, libc::sbrk(0) as usize) };
            barrier.wait();
            (arenas, (block > end).then_some(block >> 26))
        };
        let places = thread::scope(|scope| {
            [(); 16].map(|()| scope.spawn(read)).map(|it| it.join().unwrap())
        });
        assert!(places.iter().all(|(arenas, _)| *arenas == [places[0].0[0]; 3]), "{places:?}");
        // The test's own thread had its arena before the limit was set.
        let heaps: std::collections::BTreeSet<_> = places.iter().map(|(_, heap)| heap).collect();
        assert!(heaps.len() <= 2, "{places:?}");
    }

    #[test]
    fn a_block_that_grows_keeps_its_bytes_and_its_alignment() {
        #[derive(Clone, Copy, PartialEq, Debug)]
        #[repr(align(256))]
        struct Aligned(usize);
        let mut grown = Vec::new();
        for number in 0..2000 {
            grown.push(Aligned(number));
            assert!(grown.as_ptr().is_aligned());
        }
        assert!(grown.into_iter().eq((0..2000).map(Aligned)));
    }

    #[test]
    fn no_thread_is_woken_to_give_back_pages_that_are_kept() {
        if !is_alone("no_thread_is_woken_to_give_back_pages_that_are_kept") {
            return;
        }
        let runs = || {
            let (name, mut runs, mut size) = (c"background_thread".as_ptr(), false, 1);
            let (found, none) = ((&raw mut runs).cast(), std::ptr::null_mut());
            // SAFETY: this control gives one `bool`.
            assert_eq!(unsafe { tikv_jemalloc_sys::mallctl(name, found, &mut size, none, 0) }, 0);
            runs
        };
        fit_to(AMPLE_MEMORY);
        let after = |keeps| {
            keep_free_pages(keeps);
            runs()
        };
        assert_eq!([false, true, true, false].map(after), [true, false, false, true]);
    }

    #[test]
    fn free_pages_stay_resident_only_while_they_are_kept() {
        if !is_alone("free_pages_stay_resident_only_while_they_are_kept") {
            return;
        }
        let resident = || {
            let sizes = std::fs::read_to_string("/proc/self/statm").unwrap();
            sizes.split(' ').nth(1).unwrap().parse::<usize>().unwrap() * rustix::param::page_size()
        };
        let burst = || drop(std::hint::black_box(vec![1_u8; 128 << 20]));
        fit_to(AMPLE_MEMORY);
        let halfway = resident() + (64 << 20);
        keep_free_pages(true);
        burst();
        assert!(resident() > halfway);
        keep_free_pages(false);
        assert!(resident() < halfway);
        burst();
        assert!(resident() < halfway);
    }
}
