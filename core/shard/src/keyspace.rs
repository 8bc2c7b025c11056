//! Work on the shard's keys as a whole: listing and counting them, and deleting those that expire.

pub mod expiry;
pub mod scan;
