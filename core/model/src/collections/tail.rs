//! A collection's tail: what commits have left for a later one to put in order.
//!
//! Transactions that [share](super::Footprint) a collection are applied as their outcomes arrive, which is not in
//! the order of their timestamps. Yet snapshots, history and restores all take each row's changes in that order.
//! So a commit that cannot be sure of its turn writes no row that others write, such as a node of a tree or a
//! list's header. It leaves a *note*, which is a row of its own that is named by its [`Position`].
//!
//! A collection is its other rows, with its notes merged into them in order. Any step that depends on the order
//! merges them first, in its own view of the rows. If its transaction then writes the key, that is stored too.
//! A tail that is too long for that is merged [in parts](super::CollectionOp::MergeTail), by commits of its own.

use super::{FieldKey, Rows, try_each};
use crate::{Blob, Threshold, Timestamp, coverage, history::Position, step::Reason};

/// Notes are looked for in so many rows at first, since a page of rows is loaded for that.
const FIRST_LOOK: Threshold = Threshold::new(16, 2);
/// A merge that may be partial takes so many notes. Those of a list then log less than 2 MiB.
pub const MERGED_AT_ONCE: Threshold = Threshold::new(256, 3);
/// The position of the notes of a transaction that has yet to commit. They come after all others.
pub const UNDATED: Position = Position { at: Timestamp(u64::MAX), tag: 0 };

/// How a commit stands to the others on its collection.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Turn {
    /// It follows all that have been applied, and no other is open.
    #[default]
    Last,
    /// It follows all that have been applied. Others are open, and will commit above this timestamp.
    Ahead(Timestamp),
    /// One with a timestamp as high as its own has been applied.
    Late,
}

/// The row of a transaction's note that has this number, in a tail that lies at this place.
///
/// Its name is a number of 44 digits, which is greater than any position in a list. The feed shows both, so a
/// consumer that sorts a list's fields as numbers has its order.
pub fn row(place: u32, Position { at, tag }: Position, number: u16) -> FieldKey {
    let mut name = [b'1'; 44];
    for (digits, mut value) in [(1..21, at.0), (21..41, tag), (41..44, number.into())] {
        for digit in name[digits].iter_mut().rev() {
            (*digit, value) = (b'0' + (value % 10) as u8, value / 10);
        }
    }
    FieldKey::new(place, Blob::new(&name))
}

/// What comes after the notes that are dated no later than this, and before all others.
pub(super) fn end_of(place: u32, at: Timestamp) -> FieldKey {
    row(place, Position::end_of(at), 999)
}

/// Whether any note is dated after the key's version, as one that was restored from a cluster with other clocks
/// can be. This cluster's notes might sort before it, so such a collection is not shared until it has been merged.
pub(super) fn is_ahead(place: u32, rows: &mut dyn Rows) -> Result<bool, Reason> {
    let (from, end) = (end_of(place, rows.version()), FieldKey::at(u64::from(place) + 1));
    Ok(!rows.range(&from..&end, 1)?.is_empty())
}

/// The first notes that are dated no later than `through`, in order, and at `most` so many.
pub fn read(
    place: u32,
    through: Timestamp,
    most: usize,
    rows: &mut dyn Rows,
) -> Result<Vec<(FieldKey, Blob)>, Reason> {
    let end = &match through == UNDATED.at {
        true => FieldKey::at(u64::from(place) + 1),
        false => end_of(place, through),
    };
    let mut wanted = FIRST_LOOK.get().min(most);
    let mut notes = rows.range(&FieldKey::at(place.into())..end, wanted)?;
    while let Some((last, _)) = notes.last().filter(|_| notes.len() == wanted && wanted < most) {
        wanted = (8 * wanted).min(most);
        notes.extend(rows.range(&last.successor()..end, wanted - notes.len())?);
    }
    Ok(notes)
}

/// Deletes the notes that a step has [quietly](Rows::set_quiet) merged, ends the merge, and counts them.
pub(super) fn finish_merge(
    notes: Vec<(FieldKey, Blob)>,
    rows: &mut dyn Rows,
) -> Result<usize, Reason> {
    let count = notes.len();
    if !notes.is_empty() {
        coverage::reached("a collection's tail is merged");
    }
    try_each(notes, |(row, _)| rows.set(row, None).map(drop))?;
    rows.set_quiet(false);
    rows.set_merging(false);
    Ok(count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn notes_sort_by_timestamp_then_by_tag_and_then_by_number() {
        let note = |at, tag, number| row(7, Position { at: Timestamp(at), tag }, number);
        let end = end_of(7, Timestamp(9));
        let rows = [note(9, 5, 9), note(9, 5, 10), note(9, u64::MAX, 0), end, note(10, 0, 0)];
        assert!(rows.is_sorted() && rows[4] < row(7, UNDATED, 0));
        assert_eq!(&*rows[1].name, b"10000000000000000000900000000000000000005010");
    }
}
