//! Multi-version concurrency control: the keys in memory, and their recent versions.
//!
//! Unlike a textbook MVCC store, the engine keeps only the newest version of each key. Older
//! versions are rebuilt from an undo log in memory, which reaches back about a second. A read that
//! needs an older version starts again at a newer timestamp.

pub mod cache;
pub mod census;
pub mod expiry_index;
pub mod fields;
pub mod header;
pub mod key;
pub mod overlay;
mod staircase;
pub mod undo_log;
