//! The memory allocator, and when it gives free pages back to the system.

/// For Rust alone. In place of `malloc` too, it deadlocks at start with a library that wraps the clock.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// jemalloc reads this: free pages go back within a second.
#[expect(unsafe_code, reason = "nothing else defines this symbol, and it is a C string")]
#[cfg(target_os = "linux")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &[u8; 68] =
    b"background_thread:true,max_background_threads:1,dirty_decay_ms:1000\0";

/// Gives them all back now.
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
