//! What a kind with ordered rows must say, and how its steps run.

use std::ops::Range;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{CollectionKind, FieldKey, Footprint, Layout, tail::Turn};
use crate::{
    Blob, Threshold, Timestamp, codec,
    key_scan::MAX_NAME_BYTES,
    step::{Op, Output, Reason},
};

/// The longest name of an ordered row. It has room for a member, and for what that is sorted by.
pub const MAX_ROW_NAME_BYTES: usize = 2 * MAX_NAME_BYTES;
/// One request may go through no more rows than this in one shard.
pub const MAX_ROWS: usize = 500_000;
/// A step may remove a range of more members than this only if it leaves no more.
pub const MAX_REMOVED: u64 = 100_000;
/// A removal of more members than this, if they are most of a collection, builds it again from the rest.
const WORTH_REBUILDING: Threshold = Threshold::new(10_000, 5);

/// A kind's header is the row before all others, so it is undone, recorded and copied as they are.
const HEADER_PLACE: u64 = 0;

/// A kind of collection that names its own rows. Place 0 is its header's, and all others are its own.
///
/// A step locks its whole key, unless it has a [footprint](OrderedKind::footprint). It may run several times,
/// on any leader and on an old snapshot, so it must depend on nothing but itself, the header and the rows.
pub trait OrderedKind {
    /// Its number, which is its place in the table.
    const KIND: CollectionKind;
    /// What `TYPE` calls it.
    const TYPE_NAME: &'static str;
    /// The place of its [tail](super::tail). A kind that has footprints needs one.
    const TAIL: Option<u32> = None;

    /// What can be done with it. Intents store steps, so a new variant goes at the end.
    type Step: Serialize + DeserializeOwned;
    /// The few bytes that every step needs, such as the ends of a list. A missing collection has the
    /// default, and a collection ends with its last row besides the header.
    type Header: Default + Clone + PartialEq + Serialize + DeserializeOwned;

    /// What the step may do to the rows.
    fn access(step: &Self::Step) -> Access;

    /// Another kind of collection that the step can read, besides its own.
    fn also_reads(_step: &Self::Step) -> Option<CollectionKind> {
        None
    }

    /// The part of the collection that the step depends on, unless that is all of it. Such a step must heed
    /// its [turn](Rows::turn).
    fn footprint(_step: Self::Step) -> Option<Footprint> {
        None
    }

    /// How many members can go while one is sure to stay, or nothing if no write may leave a note in the
    /// tail now. Unless one of them `removes` any, zero will do.
    fn spare_members(
        _header: &mut Self::Header,
        _rows: &mut dyn Rows,
        _removes: bool,
    ) -> Result<Option<u64>, Reason> {
        Ok(None)
    }

    /// Whether the tail is so long that no more writers may share a collection that has so many rows.
    fn is_tail_full(_header: &Self::Header, _rows: u64) -> bool {
        false
    }

    /// Merges the first notes of the tail, at `most` so many, and counts them.
    fn merge_tail(
        _header: &mut Self::Header,
        _rows: &mut dyn Rows,
        _most: usize,
    ) -> Result<usize, Reason> {
        Ok(0)
    }

    /// Runs a step. It must pass on any error from `rows`. A step that fails changes nothing.
    fn run(
        step: Self::Step,
        header: &mut Self::Header,
        rows: &mut dyn Rows,
    ) -> Result<Output, Reason>;

    /// The name under which the change feed shows this row. It leaves out one that has none, such as
    /// a row of an index.
    fn member(row: &FieldKey) -> Option<&[u8]>;

    /// How the change feed shows the value of such a row.
    fn show(value: &Blob) -> Blob {
        value.clone()
    }

    /// The step that [`OrderedKind::op`] made into this operation, if it did.
    fn step(op: &Op) -> Option<Self::Step> {
        let Op::Collection(op) = op else { return None };
        match &**op {
            CollectionOp::Step { kind, step, .. } if *kind == Self::KIND => {
                codec::decode(step).ok()
            }
            _ => None,
        }
    }

    /// The step as an operation on a key.
    fn op(step: &Self::Step) -> Op {
        let (access, step) = (Self::access(step), Blob::new(&codec::encode(step)));
        Op::Collection(Box::new(CollectionOp::Step { kind: Self::KIND, access, step }))
    }
}

/// One collection's rows, as the request's earlier steps have left them.
///
/// A step need not say beforehand what it reads. If a row is not in memory, the call fails, and the
/// shard loads that row and runs the step again. All the rows that it [asks for](try_each) before it
/// gives up are loaded together. A call also fails once the request has gone through too many rows or bytes.
pub trait Rows {
    /// A row's value, if it exists.
    fn get(&mut self, row: &FieldKey) -> Result<Option<Blob>, Reason>;

    /// The first rows within these bounds, in order, and at most `limit` of them.
    fn range(
        &mut self,
        bounds: Range<&FieldKey>,
        limit: usize,
    ) -> Result<Vec<(FieldKey, Blob)>, Reason>;

    /// Sets or deletes a row, and returns the value that it had.
    fn set(&mut self, row: FieldKey, value: Option<Blob>) -> Result<Option<Blob>, Reason>;

    /// Makes the step count as a write of the key, as a watch sees it, even if no row changes.
    fn touch(&mut self);

    /// Pays for so many random draws, before they are made. It fails once the request has made too many.
    fn draw(&mut self, count: u64) -> Result<(), Reason>;

    /// How many rows there are, with the header unless that is the default.
    fn count(&self) -> u64;

    /// The kind of the collection, unless it was missing when the step began.
    fn kind(&self) -> Option<CollectionKind>;

    /// Spares the load of a row that the step is about to set, and whose value it knows from other rows.
    fn deduce(&mut self, row: &FieldKey, value: Option<&[u8]>);

    /// Whether the collection is large enough to be deleted by one change that names no row.
    fn can_clear(&self) -> bool;

    /// Deletes every row of [such a collection](Rows::can_clear).
    fn clear(&mut self);

    /// How the step's commit stands to the others that share the collection.
    fn turn(&self) -> Turn;

    /// The timestamp of the newest commit that has been applied to the collection.
    fn version(&self) -> Timestamp;

    /// Adds a note to the [tail](super::tail).
    fn add_note(&mut self, note: Blob) -> Result<(), Reason>;

    /// While this is on, any step may set rows, and that does not count as a write of the key.
    fn set_quiet(&mut self, is_quiet: bool);

    /// While this is on, the step goes through what others have left in the tail, and its request does not pay.
    fn set_merging(&mut self, is_merging: bool);
}

/// As [`Iterator::try_for_each`], but it goes on after an item that lacks a row, so that the rows of
/// all the items are loaded together. It then fails all the same.
pub fn try_each<T>(
    items: impl IntoIterator<Item = T>,
    mut visit: impl FnMut(T) -> Result<(), Reason>,
) -> Result<(), Reason> {
    let mut result = Ok(());
    for item in items {
        match visit(item) {
            lacking @ Err(Reason::Outdated) => result = lacking,
            other => other?,
        }
    }
    result
}

/// Whether a step that removes a range of members should [clear](Rows::clear) the rows, and add the rest again.
pub(super) fn is_rebuilt(removed: u64, kept: u64, rows: &dyn Rows) -> Result<bool, Reason> {
    if removed.min(kept) > MAX_REMOVED {
        return Err(Reason::TooLarge);
    }
    Ok(removed > kept.max(WORTH_REBUILDING.get() as u64) && rows.can_clear())
}

/// What a step may do, which decides its lock and the rights that it needs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// It changes nothing.
    Read,
    /// It only takes away from the collection, and so may run on a full disk.
    Remove,
    /// It may change anything.
    Write,
    /// It returns all of the collection, so the head tells what it will cost.
    ReadAll,
    /// It does nothing but let its transaction go ahead or fail it.
    Guard,
}

impl Access {
    /// Whether it may change the rows.
    pub fn writes(self) -> bool {
        matches!(self, Access::Remove | Access::Write)
    }
}

/// An operation on a collection with ordered rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum CollectionOp {
    /// One of a kind's own steps, which [`OrderedKind::op`] makes.
    Step {
        /// The kind that the key must be of, unless it is missing.
        kind: CollectionKind,
        /// What the step may do.
        access: Access,
        /// The encoded step.
        step: Blob,
    },
    /// Sets one row of a copy. It returns nil.
    CopyRow {
        /// The kind of the original.
        kind: CollectionKind,
        /// The row's place and then its name.
        row: Blob,
        /// The row's value.
        value: Blob,
    },
    /// Merges the first notes of the [tail](super::tail), and counts them. Only a leader makes this, for itself.
    MergeTail {
        /// The kind that the key must be of, unless it is missing.
        kind: CollectionKind,
        /// The most notes to merge.
        most: u32,
    },
}

impl CollectionOp {
    /// The kind that the key must be of, unless it is missing.
    pub fn kind(&self) -> CollectionKind {
        use CollectionOp::*;
        let (Step { kind, .. } | CopyRow { kind, .. } | MergeTail { kind, .. }) = self;
        *kind
    }

    /// What it may do.
    pub fn access(&self) -> Access {
        match self {
            CollectionOp::Step { access, .. } => *access,
            CollectionOp::CopyRow { .. } => Access::Write,
            CollectionOp::MergeTail { .. } => Access::Remove,
        }
    }

    /// About how many bytes it takes in a message.
    pub fn size(&self) -> usize {
        match self {
            CollectionOp::Step { step, .. } => step.len(),
            CollectionOp::CopyRow { row, value, .. } => row.len() + value.len(),
            CollectionOp::MergeTail { .. } => 0,
        }
    }

    /// Runs it on the rows of a collection of its kind. One that no kind could have made fails.
    pub fn run(&self, rows: &mut dyn Rows) -> Result<Output, Reason> {
        let Layout::Ordered { run, merge_tail, .. } = self.kind().definition().layout else {
            return Err(Reason::Error);
        };
        match self {
            CollectionOp::Step { step, .. } => run(step, rows),
            _ if rows.kind().is_some_and(|kind| kind != self.kind()) => Err(Reason::WrongType),
            CollectionOp::MergeTail { most, .. } => merge_tail(rows, *most as usize),
            CollectionOp::CopyRow { row, value, .. } => {
                rows.set(FieldKey::parse(row).ok_or(Reason::Error)?, Some(value.clone()))?;
                Ok(Output::Nil)
            }
        }
    }
}

/// Decodes a step and the header, runs the step, and stores the header if that has changed.
pub(super) fn run<K: OrderedKind>(step: &[u8], rows: &mut dyn Rows) -> Result<Output, Reason> {
    let step = codec::decode(step).map_err(|_| Reason::Error)?;
    match rows.kind() {
        other @ Some(_) if other == K::also_reads(&step) => {
            return K::run(step, &mut K::Header::default(), rows);
        }
        Some(other) if other != K::KIND => return Err(Reason::WrongType),
        _ => {}
    }
    with_header::<K>(K::access(&step), rows, |header, rows| K::run(step, header, rows))
}

pub(super) fn merge_tail<K: OrderedKind>(
    rows: &mut dyn Rows,
    most: usize,
) -> Result<Output, Reason> {
    with_header::<K>(Access::Remove, rows, |header, rows| {
        let count = K::merge_tail(header, rows, most)?;
        if count > 0 {
            rows.touch();
        }
        Ok(Output::Integer(count as i64))
    })
}

#[inline]
fn with_header<K: OrderedKind>(
    access: Access,
    rows: &mut dyn Rows,
    run: impl FnOnce(&mut K::Header, &mut dyn Rows) -> Result<Output, Reason>,
) -> Result<Output, Reason> {
    let stored = rows.get(&FieldKey::at(HEADER_PLACE))?;
    let before = header_of::<K>(stored.as_deref())?;
    let mut header = before.clone();
    let output = run(&mut header, rows)?;
    if !access.writes() && header == before {
        return Ok(output);
    }
    // The header goes with the other rows if the step clears them.
    let is_stored = stored.is_some() && rows.get(&FieldKey::at(HEADER_PLACE))?.is_some();
    if rows.count() == u64::from(is_stored) {
        header = K::Header::default();
    }
    if header != before || is_stored != stored.is_some() {
        let value = (header != K::Header::default()).then(|| Blob::new(&codec::encode(&header)));
        // Only the merging of a tail changes the header of a step that has written nothing else.
        rows.set_quiet(true);
        rows.set(FieldKey::at(HEADER_PLACE), value)?;
    }
    Ok(output)
}

fn header_of<K: OrderedKind>(stored: Option<&[u8]>) -> Result<K::Header, Reason> {
    stored.map_or_else(|| Ok(K::Header::default()), codec::decode).map_err(|_| Reason::Error)
}

pub(super) fn footprint<K: OrderedKind>(step: &[u8]) -> Option<Footprint> {
    K::footprint(codec::decode(step).ok()?)
}

pub(super) fn spare_members<K: OrderedKind>(
    rows: &mut dyn Rows,
    removes: bool,
) -> Result<Option<u64>, Reason> {
    let mut header = header_of::<K>(rows.get(&FieldKey::at(HEADER_PLACE))?.as_deref())?;
    K::spare_members(&mut header, rows, removes)
}

pub(super) fn is_tail_full<K: OrderedKind>(rows: &mut dyn Rows) -> Result<bool, Reason> {
    let header = header_of::<K>(rows.get(&FieldKey::at(HEADER_PLACE))?.as_deref())?;
    Ok(K::is_tail_full(&header, rows.count()))
}

pub(super) fn member<K: OrderedKind>(row: &FieldKey) -> Option<&[u8]> {
    K::member(row).filter(|_| row.place != HEADER_PLACE)
}
