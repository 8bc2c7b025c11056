//! Pinned snapshots, which serve `SNAPSHOT` and backups, and restoring a backup.

mod check;
pub mod pin;
pub mod pinned_read;
pub mod restore;
mod standby;
pub mod target;
