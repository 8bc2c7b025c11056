//! The limits that keep one request, or a burst of them, from stopping the shard.
//!
//! Each bounds one resource: the size of a log entry, the wait for the log, the length of a turn,
//! the large strings that are being rewritten, the keys that rows repeat, old versions, and the reserve of a full disk.

pub mod entry_size;
pub mod full_disk;
pub mod large_edits;
pub mod log_queue;
pub mod old_versions;
pub mod repeated_names;
pub mod shared_room;
pub mod turn_budget;
