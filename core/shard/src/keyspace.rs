//! Work on the shard's keys as a whole: listing, counting and flushing them, and deleting those that expire.

pub mod clocks;
pub mod expiry;
pub mod gate;
pub mod lifetimes;
pub mod polled;
pub mod scan;
pub mod steps;
pub mod sweep;
