//! The memory allocator, and when it gives free pages back to the system.

use bytesize::ByteSize;

/// A node with this much memory can spare some for huge pages, and for keeping free pages longer.
const AMPLE_MEMORY: ByteSize = ByteSize::gib(1);
const AMPLE_DECAY_MS: isize = 10_000;

/// For Rust alone. In place of `malloc` too, it deadlocks at start with a library that wraps the clock.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// jemalloc reads this: it asks for huge pages, and free pages go back within a second.
#[expect(unsafe_code, reason = "nothing else defines this symbol, and it is a C string")]
#[cfg(target_os = "linux")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &[u8; 79] =
    b"background_thread:true,max_background_threads:1,dirty_decay_ms:1000,thp:always\0";

/// Call this before starting threads. A worker's time goes mostly on memory that is not in the
/// processor's caches, and with small pages each such miss also walks the page tables. Giving pages
/// back splits huge ones, and interrupts every core that the process is running on.
#[expect(unsafe_code, reason = "the allocators' safe wrappers lack these calls")]
pub fn fit_to(memory: ByteSize) {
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

/// Gives all free pages back now.
#[expect(unsafe_code, reason = "the allocators' safe wrappers lack these calls")]
pub fn release() {
    let (every_arena, none) = (c"arena.4096.purge", std::ptr::null_mut());
    // SAFETY: the name is a C string, and this control neither takes nor gives a value.
    unsafe { tikv_jemalloc_sys::mallctl(every_arena.as_ptr(), none, none.cast(), none, 0) };
    // RocksDB's memory is the C library's. SAFETY: this may be called at any time.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::malloc_trim(0)
    };
}
