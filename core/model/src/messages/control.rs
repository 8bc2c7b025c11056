//! Control requests, which are all that a shard is asked besides transactions and reads: to pin a
//! snapshot and serve it, to export its contents or restore a backup's, and to expire old outcomes.
//!
//! Any request may be lost, late or repeated. A shard that cannot carry one out just now says
//! nothing, and is asked again.

use serde::{Deserialize, Serialize};

use crate::{
    Blob, GroupId, Slot, Timestamp,
    backup::{
        ExcludedShards, Export, Lease, LeaseGrant,
        standby::{Item, Origin, Provenance, RestoreReport, SettingsOrder, StandbyOrder},
    },
    codec::{self, Malformed},
    collections::{CollectionKind, FieldKey, MAX_ROW_NAME_BYTES},
    history::{Epoch, Piece, PieceRequest, Position, Selection, ShardQuery, ShardReport},
    key_scan::{MAX_NAME_BYTES, Scope},
    rows::{MAX_ENTRY_BYTES, Range},
    step::{MAX_VALUE_BYTES, Output, Step, UnixMillis},
    txn::attempt::RequestId,
    txn::receipt::{MAX_RECEIPT_BYTES, Outcome, Receipt},
};

/// How many bytes of an operator's order may be numbers, tags and lengths.
pub const MAX_ORDER_STRUCTURE_BYTES: usize = 1 << 20;
/// The same for an order that brings one outcome, which cannot be divided. An outcome has at most five
/// for each of a request's 250,000 arguments and 65,536 counts of keys, and eleven for each of its
/// 10,000 commands.
const MAX_OUTCOME_STRUCTURE_BYTES: usize = 2 << 20;

/// Reads an operator's order for one shard or for all, unless it would grow too large in memory.
pub fn decode_order(bytes: &[u8]) -> Result<(Option<GroupId>, ControlRequest), Malformed> {
    codec::decode_bounded(bytes, MAX_ORDER_STRUCTURE_BYTES).or_else(|refusal| {
        let order = codec::decode_bounded(bytes, MAX_OUTCOME_STRUCTURE_BYTES)?;
        let (_, ControlRequest::Restore(_, phase)) = &order else { return Err(refusal) };
        if matches!(phase.contents(), ([_], _) | (_, [Item::Outcome(_)])) {
            Ok(order)
        } else {
            Err(refusal)
        }
    })
}

/// Names a [`Pin`] by the request that opened it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PinId(pub RequestId);

impl PinId {
    /// The name of the pin from which a leader serves this backup. No request has this ID.
    pub fn of_backup(backup: u64) -> PinId {
        PinId(RequestId { issued_at: Timestamp(0), incarnation: backup })
    }

    /// Whether it is a backup's pin, rather than a client's.
    pub fn is_backup(self) -> bool {
        self.0.issued_at == Timestamp(0)
    }
}

/// A cluster-wide snapshot that stays readable until it is released.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// The name under which every shard holds the pin.
    pub id: PinId,
    /// The snapshot's timestamp.
    pub at: Timestamp,
    /// The snapshot has no key whose time is this or earlier, even if it was deleted above `at`. Every
    /// other key that had expired by then would be half of something, so a shard that has one fails.
    pub expired_through: Option<UnixMillis>,
    /// How many shards there were. Each serves the slots that it had then, even after it has split.
    pub shards: u16,
}

/// A request to a shard's leader. A pin is made in two rounds, `OpenPin` and then `FixPin`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlRequest {
    /// Keep every version from now on, and report your [clock](ControlResponse::Clock).
    OpenPin(PinId),
    /// Hold the snapshot at this timestamp, which is no lower than that clock.
    FixPin(Pin),
    /// A pin that is not renewed lapses.
    RenewPin(PinId),
    /// Drop the pin.
    ReleasePin(PinId),
    /// Evaluate these steps on the pinned snapshot.
    Read(Pin, Vec<Step>),
    /// Answered as any other key scan, unless the pin is lost.
    KeyScan(Pin, Scope),
    /// Answered with a [`Page`] from the backup's own pin. A leader that has no such pin makes one,
    /// and answers `Done` instead, or `Lost` or `Full` if it cannot. It must then be asked again.
    Export(Export),
    /// One phase of restoring the backup with this ID.
    Restore(u64, RestorePhase),
    /// Report the retention, having changed it if a new one is given.
    Retain(Option<Retention>),
    /// As `Read`, but if the reply would be large, report that it is [large](ControlResponse::Large).
    ReadIfSmall(Pin, Vec<Step>),
    /// Keep the change log for a backup.
    Lease(Lease),
    /// A question about the shard's change log.
    History(ShardQuery),
    /// A scan of the change log, whose result is wanted in pieces if it is large.
    HistoryPiece(ShardQuery, PieceRequest),
    /// As `Export`, but the entries are wanted in pieces if they are large.
    ExportPiece(Export, PieceRequest),
}

impl ControlRequest {
    /// The timestamp to which a shard raises its clock for this request, or else zero. Any other
    /// timestamp in a request is only compared.
    pub fn raises_clock_to(&self) -> Timestamp {
        match (self, self.backup_scan()) {
            (ControlRequest::FixPin(pin), _) => pin.at,
            (_, Some((_, last, _))) => last,
            _ => Timestamp(0),
        }
    }

    /// If it asks for a backup's changes, whole or in pieces: after and up to where, and without which shards.
    pub fn backup_scan(&self) -> Option<(Position, Timestamp, &ExcludedShards)> {
        let (ControlRequest::History(query) | ControlRequest::HistoryPiece(query, _)) = self else {
            return None;
        };
        match query {
            ShardQuery::Scan { after, selection: Selection::Through(last, excluded), .. } => {
                Some((*after, *last, excluded))
            }
            _ => None,
        }
    }

    /// If it asks for a page of a backup, about how many MiB that can take.
    ///
    /// A page of changes exceeds its budget only for a record at the very next position. A shard ends
    /// the page before such a record within a timestamp, and other pages at the end of one if it can.
    pub fn backup_page_mib(&self) -> Option<usize> {
        if matches!(self, ControlRequest::Export(_) | ControlRequest::ExportPiece(..)) {
            return Some(Range::MAX_BYTES >> 20);
        }
        let (after, ..) = self.backup_scan()?;
        Some(if after == Position::end_of(after.at) { 1 } else { MAX_ENTRY_BYTES >> 20 })
    }
}

/// The phases of a restore on one shard, in the order in which they happen.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestorePhase {
    /// Say whether a claim would succeed.
    Inspect,
    /// If you are empty, serve nobody until this restore has finished.
    Claim,
    /// Undo a claim, unless something has been written.
    Cancel,
    /// Write these entries.
    Fill(Vec<Entry>),
    /// Every shard has been filled, this one with so many keys. Check them, and serve again.
    Finish {
        /// How many keys this shard was given.
        keys: u64,
        /// The backup's cutoff. IDs made before it stay expired.
        retention_cutoff: UnixMillis,
    },
    /// Give a [report](ControlResponse::Restoring) of your latest restore, whatever its ID.
    Report,
    /// As `Claim`, and remember which moment is being restored.
    Begin(Origin),
    /// As `Fill`, and remember how far that has come.
    FillFrom {
        /// The backup's shard that the entries come from.
        source: u16,
        /// With these, you have all that is yours of so many of its first entries.
        through: u64,
        /// What to write.
        entries: Vec<Entry>,
    },
    /// It comes after `Finish`, if the [`Origin`] says that the shard is to stand by.
    Standby(StandbyOrder),
    /// It comes before `Finish`, or from a standby's follower.
    Settings {
        /// See [`RestoreReport::obeys`].
        epoch: u64,
        /// What to change.
        order: SettingsOrder,
    },
    /// Give your [provenance](ControlResponse::Provenance), whatever the restore's ID.
    Recall,
    /// As `FillFrom`, unless that would leave a gap. Then give a [report](ControlResponse::Restoring).
    FillAfter {
        /// The backup's shard that the entries come from.
        source: u16,
        /// You must already have all that is yours of so many of its first entries.
        after: u64,
        /// With these, you have all that is yours of so many.
        through: u64,
        /// What to write.
        entries: Vec<Entry>,
    },
    /// As `Finish`, unless you lack entries. Then give a [report](ControlResponse::Restoring).
    FinishAfter {
        /// For each of the backup's shards, the `through` that you must have reached.
        filled: Vec<(u16, u64)>,
        /// How many keys this shard was given.
        keys: u64,
        /// The backup's cutoff.
        retention_cutoff: UnixMillis,
    },
}

impl RestorePhase {
    /// The entries and the items that it brings.
    pub fn contents(&self) -> (&[Entry], &[Item]) {
        match self {
            RestorePhase::Fill(entries)
            | RestorePhase::FillFrom { entries, .. }
            | RestorePhase::FillAfter { entries, .. } => (entries, &[]),
            RestorePhase::Standby(StandbyOrder::Stage(chunk)) => (&[], &chunk.items),
            _ => (&[], &[]),
        }
    }

    /// The keys and IDs that it would write.
    pub fn names(&self) -> impl Iterator<Item = &Blob> {
        let (entries, items) = self.contents();
        entries.iter().map(|entry| &entry.name).chain(items.iter().map(Item::name))
    }
}

/// How long the outcomes of transactions are kept under their IDs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// How long an outcome is kept, or 0 for ever.
    pub seconds: u32,
    /// The agreed wall time on the node that took the operator's command.
    pub wall: UnixMillis,
}

/// A shard's answer to a [`ControlRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlResponse {
    /// The request has been carried out.
    Done,
    /// The pin is open, and must be fixed at this timestamp or later. No key with a later time than
    /// this has expired.
    Clock(Timestamp, UnixMillis),
    /// One output for each answered step of a pinned read.
    Outputs(Vec<Output>),
    /// The answer to an `Export`.
    Page(Page),
    /// This leader does not hold the pin.
    /// It is also the answer to an order that names a timestamp which no shard has reached.
    Lost,
    /// It holds as many pins as it may, or has no room for writes.
    /// It is also the answer to a request for a backup's page that waits for an intent that has stalled.
    Full,
    /// It has keys or outcomes of its own, or is not claimed for this backup.
    Occupied,
    /// It has finished restoring this backup before.
    Restored,
    /// The answer to a `Retain`.
    Retains {
        /// See [`Retention::seconds`].
        seconds: u32,
    },
    /// The reply to a read needs this much room.
    Large {
        /// The size of the reply.
        bytes: u32,
    },
    /// The answer to a `History`.
    History(Box<ShardReport>),
    /// The answer to a `Lease`.
    Leased(Box<LeaseGrant>),
    /// It has got further with checking what it was filled with, and must be told again to finish.
    Checking,
    /// No backup has such entries, or they do not fit together.
    Invalid,
    /// The answer to an `ExportPiece`: the page without its entries, and a piece of those.
    PagePiece(Box<Page>, Box<Piece>),
    /// How far a restore or a standby has come.
    Restoring(Box<RestoreReport>),
    /// The answer to a `Recall`, and its [`Provenance::chosen_default`].
    Provenance(Box<Provenance>, String),
}

/// A part of one shard's contents at a pinned snapshot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The snapshot's timestamp.
    pub at: Timestamp,
    /// The entries, in the order in which they are stored.
    pub entries: Vec<Entry>,
    /// The bookmark of the next page, unless this is the last.
    pub next: Option<Blob>,
    /// The outcomes of IDs made before this may be missing.
    pub retention_cutoff: UnixMillis,
    /// It was logged after all that the page shows.
    pub seal: Epoch,
}

/// A piece of a shard's contents. Backups are made of these, so a change here, or in a
/// [`Receipt`], needs a new version of their format.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// A key, or for a receipt its ID.
    pub name: Blob,
    /// What is stored under the name.
    pub content: Content,
}

/// What an [`Entry`] holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// A key that holds a string.
    String {
        /// The whole string.
        value: Blob,
        /// When the key expires, if it ever does.
        expires: Option<UnixMillis>,
    },
    /// A `Collection` in a backup from before collections recorded their `bytes`.
    UnweighedCollection {
        /// How many fields or members follow.
        size: u64,
        /// What kind of collection it is.
        kind: CollectionKind,
        /// When the key expires, if it ever does.
        expires: Option<UnixMillis>,
    },
    /// One field or member of the `Collection` that comes before it.
    Field {
        /// The field's name, or the member.
        field: Blob,
        /// The field's value. A member's is empty.
        value: Blob,
    },
    /// A transaction's outcome.
    Receipt(Receipt),
    /// A collection. Its fields follow one by one, so it may be of any size.
    Collection {
        /// How many fields or members follow.
        size: u64,
        /// What kind of collection it is.
        kind: CollectionKind,
        /// When the key expires, if it ever does.
        expires: Option<UnixMillis>,
        /// In the names and values of all its fields.
        bytes: u64,
    },
    /// As `Field`, for a row that does not lie where its name hashes to.
    Row {
        /// See [`FieldKey`].
        place: u32,
        /// The rest of the row's name.
        name: Blob,
        /// The row's value.
        value: Blob,
    },
}

impl Content {
    /// One of a collection's fields.
    pub fn of_field(field: FieldKey, value: Blob) -> Content {
        match field.is_hashed() && field.name.len() <= MAX_NAME_BYTES {
            true => Content::Field { field: field.name, value },
            false => Content::Row { place: field.place as u32, name: field.name, value },
        }
    }
}

impl Entry {
    /// The slot that decides to which shard the entry is restored.
    pub fn slot(&self) -> Slot {
        Slot::of(&self.name)
    }

    /// Whether it keeps to the limits on what clients can store, on which its readers rely.
    pub fn is_valid(&self) -> bool {
        let is_whole = |output: &Output| match output {
            Output::Fields(pairs) => pairs.iter().count() == pairs.len(),
            _ => true,
        };
        self.name.len() <= MAX_NAME_BYTES
            && match &self.content {
                Content::String { value, .. } => value.len() <= MAX_VALUE_BYTES,
                Content::Field { field, value } => {
                    field.len() <= MAX_NAME_BYTES && value.len() <= MAX_VALUE_BYTES
                }
                Content::Row { name, value, .. } => {
                    name.len() <= MAX_ROW_NAME_BYTES && value.len() <= MAX_VALUE_BYTES
                }
                Content::Receipt(Receipt {
                    outcome: Outcome::Committed { outputs, memo }, ..
                }) => {
                    memo.len() <= MAX_RECEIPT_BYTES
                        && outputs.size() <= MAX_VALUE_BYTES
                        && outputs.to_vec().iter().all(is_whole)
                }
                Content::Receipt(_)
                | Content::Collection { .. }
                | Content::UnweighedCollection { .. } => true,
            }
    }

    /// Whether the entry is a transaction's outcome.
    pub fn is_receipt(&self) -> bool {
        matches!(self.content, Content::Receipt(_))
    }

    /// Whether the entry counts as a key, which fields and receipts do not.
    pub fn is_key(&self) -> bool {
        !matches!(self.content, Content::Field { .. } | Content::Row { .. } | Content::Receipt(_))
    }
}
