//! History: what each committed transaction changed, as a feed in commit order and for each key.
//!
//! Every shard keeps a [`ChangeRecord`] of its own part of each transaction. A coordinator reads
//! those records from all shards, up to the lowest of their *resolved timestamps*, and [merges](merge)
//! them into whole [`Transaction`]s. A consumer's [`Cursor`] is all of its state.

mod cursor;
mod epochs;
mod messages;
mod pieces;
mod run;

use serde::{Deserialize, Serialize};

pub use self::{
    cursor::{Cursor, KeyCursor, Partition, Position, TimeBucket},
    epochs::{Epoch, Fingerprints, Seals},
    messages::*,
    pieces::{Piece, PieceRequest},
    run::{MAX_RUN_BYTES, Run, text_bytes_at},
};
use crate::{
    Blob, Slot,
    collections::{CollectionKind, FieldKey},
    request::{Outcome, Receipt},
    step::UnixMillis,
};

/// What one transaction did on one shard. A shard may keep several records for one transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeRecord {
    /// The part of the transaction that this record holds. So a record begins with its position.
    pub part: Transaction,
    /// Where the other records are. The anchor names the participants, and they name the anchor.
    pub peers: Vec<Slot>,
    /// The time was not known precisely, so the part's time may be too late. An anchor then adds
    /// a record that has nothing but a sound time, which is the earliest that the commit can have had.
    pub is_time_in_doubt: bool,
    /// Which of the part's keys were hashes or sets, and were deleted or replaced as a whole.
    pub emptied: Vec<u32>,
}

/// A transaction that committed, or an ID that was given another final outcome.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// Its place in the feed.
    pub position: Position,
    /// The wall time of its commit, by its anchor's agreed time. It orders nothing. A participant's
    /// part has an earlier time, which may be zero.
    pub time: UnixMillis,
    /// Its ID and the outcome that was stored under it, if it had an ID.
    pub receipt: Option<(Blob, Receipt)>,
    /// The keys that it wrote, each once.
    pub keys: Vec<KeyChanges>,
}

/// All that one transaction did to one key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChanges {
    /// The key's name.
    pub key: Blob,
    /// To be applied in order. Deletions come first, so the key never holds two kinds of value.
    pub changes: Vec<Change>,
    /// When the key was to expire before and after the transaction, if those differ.
    pub expiry: Option<(Option<UnixMillis>, Option<UnixMillis>)>,
    /// How many [buckets](TimeBucket) earlier the key's previous change is, or 0. Only shards use it.
    pub previous: u64,
}

/// The net change to one string, field or member.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// What was changed.
    pub target: Target,
    /// How it was changed.
    pub edit: Edit,
}

/// The part of a key that a [`Change`] is about.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// The key's string. Deleting this deletes the key, whatever it holds.
    Key,
    /// A field of a hash.
    Field(Blob),
    /// A member of a set. While it exists, its value is empty.
    Member(Blob),
    /// A row of any other kind of collection.
    Row {
        /// The kind of the collection.
        kind: CollectionKind,
        /// See [`FieldKey`].
        place: u32,
        /// The rest of the row's name.
        name: Blob,
    },
}

impl Target {
    /// One field of a collection of this kind.
    pub fn of_field(kind: CollectionKind, field: &FieldKey) -> Target {
        let name = field.name.clone();
        match kind {
            CollectionKind::HASH => Target::Field(name),
            CollectionKind::SET => Target::Member(name),
            kind => Target::Row { kind, place: field.place as u32, name },
        }
    }

    /// Whether it is a row that its kind keeps for itself. A backup needs it, but no client sees it.
    pub fn is_private(&self) -> bool {
        matches!(self, Target::Row { .. })
            && self.field().is_some_and(|(kind, row)| kind.member(&row).is_none())
    }

    /// The kind of the collection and the field, unless it is the key itself.
    pub fn field(&self) -> Option<(CollectionKind, FieldKey)> {
        match self {
            Target::Key => None,
            Target::Field(name) => Some((CollectionKind::HASH, FieldKey::of(name.clone()))),
            Target::Member(name) => Some((CollectionKind::SET, FieldKey::of(name.clone()))),
            Target::Row { kind, place, name } => Some((*kind, FieldKey::new(*place, name.clone()))),
        }
    }
}

/// How a value changed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// This was added to a counter, which is 0 if it is missing. Adds commute, so a shard may apply
    /// them out of commit order, and does not know the counter's value at this transaction.
    Add(i128),
    /// The value was set or deleted.
    Replace {
        /// The old value.
        before: OldValue,
        /// The new value, or `None` if there is none.
        after: Option<Blob>,
    },
}

/// What a change replaced.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum OldValue {
    /// There was nothing.
    Absent,
    /// There was this.
    Value(Blob),
    /// There was something that was too large to keep, or the disk was full.
    Omitted,
}

/// About what one change takes as text, besides its names and values.
const ENTRY_BYTES: usize = 48;

impl Change {
    fn bytes(&self) -> usize {
        let name = match &self.target {
            Target::Key => 0,
            Target::Field(name) | Target::Member(name) | Target::Row { name, .. } => name.len(),
        };
        let Edit::Replace { before, after } = &self.edit else { return name };
        let before = if let OldValue::Value(value) = before { value.len() } else { 0 };
        name + before + after.as_ref().map_or(0, |value| value.len())
    }
}

impl ChangeRecord {
    /// Leaves out all that is not needed to reproduce the data, and returns whether there was any.
    pub fn abridge(&mut self) -> bool {
        let has_omitted = self.part.omit_old_values();
        for &place in &self.emptied {
            self.part
                .keys
                .get_mut(place as usize)
                .into_iter()
                .for_each(KeyChanges::omit_old_fields);
        }
        has_omitted || !self.emptied.is_empty()
    }
}

impl KeyChanges {
    /// Gives a hash or set that was deleted as a whole the form of a large one, which lists no old field.
    fn omit_old_fields(&mut self) {
        let mut after = None;
        self.changes.retain_mut(|change| match change {
            Change { target: Target::Key, edit: Edit::Replace { after: text, .. } } => {
                after = text.take();
                false
            }
            Change { edit: Edit::Replace { before, after }, .. } => {
                *before = OldValue::Absent;
                after.is_some()
            }
            Change { edit: Edit::Add(_), .. } => true,
        });
        let edit = Edit::Replace { before: OldValue::Omitted, after };
        self.changes.insert(0, Change { target: Target::Key, edit });
        self.changes.shrink_to_fit();
    }

    /// Whether the key is any different. A write may leave it as it was.
    pub fn is_change(&self) -> bool {
        !self.changes.is_empty() || self.expiry.is_some()
    }
}

impl Transaction {
    /// About how long it is as a line of text, with its bytes in base64.
    pub fn text_bytes(&self) -> usize {
        let of_key = |KeyChanges { key, changes, expiry, .. }: &KeyChanges| {
            let entries = changes.len() + usize::from(expiry.is_some());
            entries * (ENTRY_BYTES + key.len()) + changes.iter().map(Change::bytes).sum::<usize>()
        };
        self.keys.iter().map(of_key).sum::<usize>() / 3 * 4
    }

    /// About how much memory its changes take.
    pub fn memory(&self) -> usize {
        let of_key = |KeyChanges { key, changes, .. }: &KeyChanges| {
            let changes = changes.iter().map(|change| size_of::<Change>() + change.bytes());
            size_of::<KeyChanges>() + key.len() + changes.sum::<usize>()
        };
        self.keys.iter().map(of_key).sum()
    }

    /// Leaves out the old values, and returns whether there were any.
    fn omit_old_values(&mut self) -> bool {
        let mut has_omitted = false;
        for change in self.keys.iter_mut().flat_map(|key| &mut key.changes) {
            if let Edit::Replace { before: before @ OldValue::Value(_), .. } = &mut change.edit {
                (*before, has_omitted) = (OldValue::Omitted, true);
            }
        }
        has_omitted
    }

    /// Whether it is a commit that had an ID or changed something. The rest only store outcomes.
    pub fn is_visible(&self) -> bool {
        match &self.receipt {
            Some((_, receipt)) => matches!(receipt.outcome, Outcome::Committed { .. }),
            None => self.keys.iter().any(KeyChanges::is_change),
        }
    }
}

/// Joins records into transactions, in the order of the feed. A transaction is whole only if every
/// shard has given all of its records up to that position.
pub fn merge(mut parts: Vec<Transaction>) -> Vec<Transaction> {
    parts.sort_by_key(|part| part.position);
    parts.dedup_by(|part, whole| {
        let is_same = part.position == whole.position;
        if is_same {
            whole.time = whole.time.max(part.time);
            whole.receipt = whole.receipt.take().or(part.receipt.take());
            whole.keys.append(&mut part.keys);
        }
        is_same
    });
    parts
}
