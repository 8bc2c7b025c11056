//! Pinned snapshots, which serve `SNAPSHOT` and backups, and restoring a backup.

pub mod pin;
pub mod pinned_read;
pub mod restore;
