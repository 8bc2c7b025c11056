//! Lets a worker read the engine's tables, as far as the kernel has them in memory.
//!
//! Such a read takes a few microseconds, where handing it to another thread takes dozens. `files.cc`
//! makes it, and fails any that would need the device or a blob file. See journal/decisions/page-cache-reads.md.
#![expect(unsafe_code, reason = "only C++ can give RocksDB another file system or cache")]

use rocksdb::{AsRawPtr, Options};

unsafe extern "C" {
    // SAFETY: it only changes two flags of the calling thread's.
    safe fn tallyport_forbid_waiting(is_forbidden: bool) -> bool;
    fn tallyport_guard_blobs(options: *mut librocksdb_sys::rocksdb_options_t);
    fn tallyport_cache_no_rows(options: *mut librocksdb_sys::rocksdb_options_t);
}

/// Prepares a family, whose cache of blobs has been set, to be read in this way.
pub fn guard_blobs(options: &mut Options) {
    // SAFETY: the options are borrowed for the call, which wraps their cache in one that they own.
    unsafe { tallyport_guard_blobs(options.as_raw_ptr()) }
}

/// Leaves the caching of a family's rows to the kernel. Its table factory must have been set.
pub fn cache_no_rows(options: &mut Options) {
    // SAFETY: the options are borrowed for the call, and nothing else has their factory yet.
    unsafe { tallyport_cache_no_rows(options.as_raw_ptr()) }
}

/// What `read` gives, unless it fails, as it does wherever RocksDB would have had to wait for a file.
pub fn without_waiting<T, E>(read: impl FnOnce() -> Result<T, E>) -> Option<T> {
    // mutant: worker_never_waits
    tallyport_forbid_waiting(true);
    let result = read();
    let is_void = tallyport_forbid_waiting(false);
    // mutant: uncached_blob_is_void
    result.ok().filter(|_| !is_void)
}
