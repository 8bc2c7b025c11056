//! What a shard is asked besides transactions and reads: to pin a snapshot and serve it, to hand
//! over its contents or take a backup's, and to retire old outcomes.
//!
//! Any order may be lost, late or repeated. A shard that cannot obey just now says nothing, and is
//! asked again.

use serde::{Deserialize, Serialize};

use crate::{
    Blob, GroupId, Slot, Timestamp,
    key_scan::Scope,
    step::{Output, Step, UnixMillis},
    txn::attempt::RequestId,
    txn::receipt::Receipt,
};

/// Names a [`Pin`] by the request that opened it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PinId(pub RequestId);

/// A cluster-wide snapshot that stays readable until it is released.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub id: PinId,
    pub at: Timestamp,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlRequest {
    /// Keep every version from now on, and report your [clock](ControlResponse::Clock).
    OpenPin(PinId),
    /// Hold the snapshot at this timestamp, which is no lower than that clock.
    FixPin(Pin),
    /// A pin that is not renewed lapses.
    RenewPin(PinId),
    ReleasePin(PinId),
    Read(Pin, Vec<Step>),
    /// Answered as any other key scan, unless the pin is lost.
    KeyScan(Pin, Scope),
    /// The [`Page`] that starts at this bookmark. The first has an empty one.
    Export(Pin, Blob),
    /// A stage in restoring the backup with this ID.
    Restore(u64, RestorePhase),
    /// Report the retention, having changed it if a new one is given.
    Retain(Option<Retention>),
    /// As `Read`, but if the reply would be large, report that it is [bulky](ControlResponse::Large).
    ReadIfSmall(Pin, Vec<Step>),
    /// As `Fix`, for a snapshot that leaves out some of the cluster's `shards`. It does not wait for
    /// the intents whose transaction records are on those.
    FixPartialPin {
        pin: Pin,
        shards: u16,
        without: Vec<GroupId>,
    },
}

/// In the order that they happen.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestorePhase {
    /// Say whether a claim would succeed.
    Inspect,
    /// If you are empty, serve nobody until this restore has finished.
    Claim,
    /// Undo a claim, unless something has been written.
    Cancel,
    Fill(Vec<Entry>),
    /// Every shard has been filled, this one with so many keys. Serve again.
    Finish {
        keys: u64,
        retention_cutoff: UnixMillis,
    },
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// How long an outcome is kept, or 0 for ever.
    pub seconds: u32,
    /// The wall time on the node that took the operator's command.
    pub wall: UnixMillis,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlResponse {
    Done,
    Clock(Timestamp),
    Outputs(Vec<Output>),
    Page(Page),
    /// This leader does not hold the pin.
    Lost,
    /// It holds as many pins as it may, or has no room for writes.
    Full,
    /// It has keys or outcomes of its own, or is not claimed for this backup.
    Occupied,
    /// It has finished restoring this backup before.
    Restored,
    Retains {
        seconds: u32,
    },
    /// The reply to a read needs this much room.
    Large {
        bytes: u32,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub entries: Vec<Entry>,
    /// The bookmark of the next page, unless this is the last.
    pub next: Option<Blob>,
    /// The outcomes of IDs made before this may be missing.
    pub retention_cutoff: UnixMillis,
}

/// A piece of a shard's contents. Backups are made of these, so a change here, or in a
/// [`Receipt`], needs a new version of their format.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// A key, or for a receipt its ID.
    pub name: Blob,
    pub content: Content,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    String {
        value: Blob,
        expires: Option<UnixMillis>,
    },
    /// A `Collection` in a backup from before they were weighed.
    UnweighedCollection {
        size: u64,
        is_set: bool,
        expires: Option<UnixMillis>,
    },
    Field {
        field: Blob,
        value: Blob,
    },
    Receipt(Receipt),
    /// A hash or a set. Its fields follow one by one, so it may be of any size.
    Collection {
        size: u64,
        is_set: bool,
        expires: Option<UnixMillis>,
        /// In the names and values of all its fields.
        bytes: u64,
    },
}

impl Entry {
    pub fn slot(&self) -> Slot {
        Slot::of(&self.name)
    }

    pub fn is_receipt(&self) -> bool {
        matches!(self.content, Content::Receipt(_))
    }

    pub fn is_key(&self) -> bool {
        !matches!(self.content, Content::Field { .. } | Content::Receipt(_))
    }
}
