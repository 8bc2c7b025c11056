//! The encoding of keys in RocksDB, and the column family of each.
//!
//! ```text
//! ROW      group  name    a row, in the column family that its name picks
//! APPLIED  group          the state that the group's rows are in
//! MARK     group  family  how far the group's rows are [packed](super::sealed) in that family
//! FRONTIER group          from where the group's fields are [loose](super::leaves), if any may be
//! OWNER                   the node that this engine belongs to
//! REMOVAL                 nothing; it is written whenever a group's rows are removed
//! HAS_LEAVES              nothing; it says that the engine has been given the families for leaves
//! ```
//!
//! [`Family::of`] and [`stem`] follow the way that shards [name their rows](names). Rows with any other
//! names are stored just as faithfully.

pub use tallyport_model::rows::names::{HISTORY_PAGES, TIMED_RECEIPTS};
use tallyport_model::{
    GroupId,
    rows::names::{self, Prefix, RECEIPT_TIME_BYTES},
};

const ROW: u8 = 0;
pub const APPLIED: u8 = 1;
pub const OWNER: &[u8] = &[2];
pub const REMOVAL: &[u8] = &[3];
pub const MARK: u8 = 4;
pub const HAS_LEAVES: &[u8] = &[5];
pub const FRONTIER: u8 = 6;

/// The bytes of a row's key that come before its name.
pub const ROW_HEADER: usize = 3;

/// A column family.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Family {
    /// Rows that live for seconds, and our own bookkeeping. Kept apart, their tombstones die young
    /// instead of sinking through the levels of everything else.
    Ledger,
    /// Each key's own row, which holds a short string or the size of a hash. Nearly every request
    /// reads some. Kept apart from the contents, they are dense enough to stay in the cache.
    Heads,
    /// The rows whose names extend a head's, unless they are in leaves. Mostly that leaves long strings.
    Contents,
    /// The receipts, and the rows whose names come after theirs, unless they are packed in one of the
    /// next two. They are written once, and a receipt is nearly always looked for in vain.
    Receipts,
    /// [Chunks](super::sealed) of the receipts that are in order of time.
    Outcomes,
    /// Chunks of the pages of the change log. They have files of their own, since they expire sooner.
    History,
    /// The [leaves](super::leaves) that hold the fields of collections.
    Leaves,
    /// The bounds of the leaves of large collections.
    Bounds,
}

impl Family {
    pub const ALL: [Family; 8] = [
        Family::Ledger,
        Family::Heads,
        Family::Contents,
        Family::Receipts,
        Family::Outcomes,
        Family::History,
        Family::Leaves,
        Family::Bounds,
    ];
    /// The last of [`Family::ALL`]. An engine of format 11 or earlier lacks them until it is opened for writing.
    pub const ADDED: [Family; 4] =
        [Family::Outcomes, Family::History, Family::Leaves, Family::Bounds];
    pub const SEALED: [Family; 2] = [Family::Outcomes, Family::History];
    /// In the order of their rows' names. The rows of families that are listed together interleave.
    pub const IN_ORDER: [&[Family]; 3] = [
        &[Family::Ledger],
        &[Family::Heads, Family::Contents, Family::Leaves],
        &[Family::Receipts, Family::Outcomes, Family::History],
    ];

    /// The family in whose chunks a row of this name may be packed.
    #[inline]
    pub fn sealing(name: &[u8]) -> Option<Family> {
        if name.starts_with(TIMED_RECEIPTS) {
            Some(Family::Outcomes)
        } else {
            name.starts_with(HISTORY_PAGES).then_some(Family::History)
        }
    }

    pub fn is_sealed(self) -> bool {
        Family::SEALED.contains(&self)
    }

    /// The family of a row that is in no chunk and no leaf.
    pub fn of(name: &[u8]) -> Family {
        match Prefix::of(name) {
            Some(Prefix::Ledger) => Family::Ledger,
            Some(Prefix::Data) if stem_length(name).is_some() => Family::Contents,
            Some(Prefix::Data) => Family::Heads,
            Some(
                Prefix::Receipts
                | Prefix::Expiries
                | Prefix::HistoryPages
                | Prefix::HistoryIndex
                | Prefix::Staged,
            ) => Family::Receipts,
            // No shard has such a row. It comes before or after all that shards have, and must lie so.
            None if name.is_empty() => Family::Ledger,
            None => Family::Receipts,
        }
    }

    /// The families that may have rows whose names start with `prefix`, which is not empty.
    pub fn under(prefix: &[u8]) -> &'static [Family] {
        match Family::of(prefix) {
            Family::Ledger => &[Family::Ledger],
            Family::Heads => &[Family::Heads, Family::Contents, Family::Leaves],
            Family::Contents => &[Family::Contents, Family::Leaves],
            _ if prefix.starts_with(HISTORY_PAGES) => &[Family::Receipts, Family::History],
            _ if prefix.starts_with(TIMED_RECEIPTS) || TIMED_RECEIPTS.starts_with(prefix) => {
                &[Family::Receipts, Family::Outcomes]
            }
            _ => &[Family::Receipts],
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Family::Ledger => "ledger",
            Family::Heads => rocksdb::DEFAULT_COLUMN_FAMILY_NAME,
            Family::Contents => "contents",
            Family::Receipts => "receipts",
            Family::Leaves => "leaves",
            Family::Bounds => "bounds",
            Family::Outcomes => "outcomes",
            Family::History => "history",
        }
    }
}

pub fn row(group: GroupId, name: &[u8]) -> Vec<u8> {
    let mut key = Vec::with_capacity(ROW_HEADER + name.len());
    set_row(&mut key, group, name);
    key
}

pub fn set_row(key: &mut Vec<u8>, group: GroupId, name: &[u8]) {
    key.clear();
    key.extend_from_slice(&row_header(group));
    key.extend_from_slice(name);
}

pub fn row_header(group: GroupId) -> [u8; ROW_HEADER] {
    let [high, low] = group.0.to_be_bytes();
    [ROW, high, low]
}

/// The group and the name in a row's key.
pub fn parse_row(key: &[u8]) -> Option<(GroupId, &[u8])> {
    let [ROW, high, low, name @ ..] = key else { return None };
    Some((GroupId(u16::from_be_bytes([*high, *low])), name))
}

/// The time in a receipt's name, if it has one. It never falls from one such name to the next.
pub fn receipt_time(name: &[u8]) -> Option<u64> {
    let rest = name.strip_prefix(TIMED_RECEIPTS)?;
    Some(
        (0..RECEIPT_TIME_BYTES)
            .fold(0, |time, index| time << 8 | u64::from(*rest.get(index).unwrap_or(&0))),
    )
}

/// The first key after all rows whose names start with `prefix`.
pub fn after_rows(group: GroupId, prefix: &[u8]) -> Vec<u8> {
    let mut key = row(group, prefix);
    while key.pop_if(|byte| *byte == u8::MAX).is_some() {}
    *key.last_mut().expect("the first byte is small") += 1;
    key
}

pub fn applied(group: GroupId) -> [u8; 3] {
    let [high, low] = group.0.to_be_bytes();
    [APPLIED, high, low]
}

pub fn frontier(group: GroupId) -> [u8; 3] {
    let [high, low] = group.0.to_be_bytes();
    [FRONTIER, high, low]
}

pub fn mark(group: GroupId, family: Family) -> [u8; 4] {
    let [high, low] = group.0.to_be_bytes();
    [MARK, high, low, family as u8]
}

/// For the key of a hash's field, the part that all of that hash's fields share. Filters hold
/// these, so reading a whole hash opens only the files that have some of it.
pub fn stem(key: &[u8]) -> Option<&[u8]> {
    let [ROW, _, _, name @ ..] = key else { return None };
    Some(&key[..ROW_HEADER + stem_length(name)?])
}

/// If this name extends a head's, the length of that head's name and one byte more.
fn stem_length(name: &[u8]) -> Option<usize> {
    head_length(name).filter(|&length| length < name.len()).map(|length| length + 1)
}

/// The length of the head's name with which this name begins, if it begins with one.
#[inline]
pub fn head_length(name: &[u8]) -> Option<usize> {
    let (_, _, rest) = names::split_key(name.strip_prefix(&[Prefix::Data as u8])?)?;
    Some(name.len() - rest.len())
}

/// The names that start with `prefix`, and come before `until` if there is one.
#[derive(Clone, Copy)]
pub struct Span<'a> {
    pub prefix: &'a [u8],
    pub until: Option<&'a [u8]>,
}

impl<'a> Span<'a> {
    pub fn under(prefix: &'a [u8]) -> Span<'a> {
        Span { prefix, until: None }
    }

    /// The first key after the span's rows.
    pub fn end(self, group: GroupId) -> Vec<u8> {
        let end = after_rows(group, self.prefix);
        self.until.map(|until| row(group, until)).filter(|it| *it < end).unwrap_or(end)
    }

    pub fn contains(self, name: &[u8]) -> bool {
        name.starts_with(self.prefix) && self.until.is_none_or(|until| name < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_families_are_in_the_order_of_their_rows_names() {
        let rank = |first: u8| {
            Family::IN_ORDER.iter().position(|families| families.contains(&Family::of(&[first])))
        };
        assert!((0..=u8::MAX).map(rank).is_sorted() && rank(0) == Some(0));
    }
}
