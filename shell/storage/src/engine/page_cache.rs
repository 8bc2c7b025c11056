//! Lets a worker read the engine's files, as far as the kernel has them in memory.
//!
//! Such a read takes a few microseconds, where handing it to another thread takes dozens. `files.cc`
//! makes it, and fails any that would need the device. See journal/decisions/page-cache-reads.md.

/// Calls `read`, in which RocksDB fails wherever it would have to wait for a file.
#[expect(unsafe_code, reason = "only C++ can give RocksDB another file system")]
pub fn without_waiting<T>(read: impl FnOnce() -> T) -> T {
    // SAFETY: the function only sets a flag of the calling thread's.
    unsafe extern "C" {
        safe fn tallyport_forbid_waiting(is_forbidden: bool);
    }
    // mutant: worker_never_waits
    tallyport_forbid_waiting(true);
    let result = read();
    tallyport_forbid_waiting(false);
    result
}
