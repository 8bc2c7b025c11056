//! The types that every other crate shares: keys, steps, timestamps, messages and rows.
//!
//! Nothing here does anything by itself. Start with [`request`] for what a client may ask, and
//! [`protocol`] for how coordinators and shards commit it. The files are grouped in folders, but
//! every public module is exported from the root, so that the paths in other crates stay short.
//!
//! Messages and rows are encoded by position, so the order of fields and variants is part of the
//! format on the wire and on disk. Their names are not, except in the types that are shown as JSON.

#![warn(missing_docs)]

pub mod backup;
pub mod codec;
pub mod collections;
mod diagnostics;
pub mod disk;
pub mod history;
pub mod last_run;
mod messages;
pub mod rows;
mod simulation;
pub mod stored;
#[cfg(test)]
mod stored_types;
pub mod sync_clock;
mod txn;
mod types;
pub mod users;
pub mod version;

pub use diagnostics::{activity, event, request_stage};
pub use messages::{
    control,
    envelope::{Address, Endpoint, Envelope, Message},
    frame, health, leader_transfer, placement, protocol, pubsub, quorum_recovery, read_batch,
    records, replication, room, split, transport,
};
pub use simulation::{consistency, coverage, cpu_cost, threshold::Threshold};
pub use txn::{key_scan, request, step};
pub use types::{
    blob::{Blob, integer, short_digits},
    hashing::{ProcessSeed, seed_hash_tables},
    ids::{ClusterId, GroupId, NodeId, ReplicaId},
    overload::{OverloadDetector, TOLERABLE_WAIT},
    prefetch::{prefetch, prefetch_next, prefetch_room},
    pressure::{Debt, Pressure},
    script_pace::ScriptPace,
    slot::Slot,
    slot_map::{SlotMap, SlotRange, Split},
    time::{Clock, Instant, Mark, TimeLeft, Timestamp},
    told_time, wall_time,
};

/// A map whose order depends only on what was put in it and on the [`ProcessSeed`], so that a
/// simulation replays exactly.
pub type HashMap<K, V> = std::collections::HashMap<K, V, ProcessSeed>;
/// See [`HashMap`].
pub type HashSet<K> = std::collections::HashSet<K, ProcessSeed>;
