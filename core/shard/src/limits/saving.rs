//! How a shard logs deletes while its disks are [short of space](super::full_disk).

/// How hard a shard tries to log little, although that slows the engine.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub enum Saving {
    #[default]
    Nothing,
    /// Its disk is nearly full, as it may be for months. Large collections are deleted by one change, and the
    /// sweep is rationed.
    Some,
    /// Its disks are full, or have just been. Small collections are deleted by one change too.
    Most,
}
