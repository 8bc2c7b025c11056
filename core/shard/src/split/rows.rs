//! Which of a shard's rows a split gives to the child, and how the parent is rid of them.

use std::ops::Range;

use tallyport_model::{
    Blob, Slot,
    rows::{
        self, Change, Changes, Query, Row,
        names::{Prefix, UNTIMED_RECEIPTS},
    },
    split::Handover,
};

use crate::{
    outbox::Outbox,
    row_keys::{self, EXPIRIES, RecordRow, TIMED_RECEIPTS},
};

const DATA: &[u8] = &[Prefix::Data as u8];

/// The slot of the key or the ID that a row belongs to. History stays with the shard that recorded it.
pub fn slot_of(row: &[u8]) -> Option<Slot> {
    match Prefix::of(row)? {
        Prefix::Data | Prefix::Receipts => row_keys::slot_in(row),
        Prefix::Expiries => row_keys::slot_in(row.get(row_keys::expiry(0, &[]).len()..)?),
        Prefix::Ledger | Prefix::HistoryPages | Prefix::HistoryIndex | Prefix::Staged => None,
    }
}

/// The row that a change is to, or the prefix of its rows.
pub fn name_in(change: Change<'_>) -> &[u8] {
    match change {
        Change::Create { row, .. } | Change::Put { row, .. } | Change::Delete { row } => row,
        Change::DeleteAll { prefix } => prefix,
    }
}

/// Whether a child that takes these slots is to have the row as it is.
pub fn is_copied(row: &[u8], slots: &Range<Slot>) -> bool {
    // The child is told of a standby's round, so it needs the chunks. It applies only its own items.
    if row.starts_with(row_keys::STAGED) {
        return true;
    }
    if !row.starts_with(row_keys::TXN_RECORDS) {
        return slot_of(row).is_some_and(|slot| slots.contains(&slot));
    }
    RecordRow::parse(row).is_ok_and(|kind| match kind {
        RecordRow::Retention
        | RecordRow::Restoration
        | RecordRow::Backups
        // mutant: split_carries_latest_expiry
        | RecordRow::ExpiredThrough => true,
        // The cut writes the child's own.
        RecordRow::Marks
        | RecordRow::History
        | RecordRow::Epochs
        | RecordRow::Intent(_)
        | RecordRow::Emptied(_)
        | RecordRow::FoundCommit(_)
        | RecordRow::KeptCommit(..)
        | RecordRow::Page(_)
        | RecordRow::Ownership
        | RecordRow::Handover
        | RecordRow::Frozen
        | RecordRow::LossyCut
        | RecordRow::SplitProgress => false,
    })
}

/// A pass over the rows that have one of several prefixes, a page at a time.
pub struct Walk {
    /// Each prefix with the name from which it is read, the last to be read first.
    parts: Vec<(&'static [u8], Blob)>,
    limit: usize,
    heads: bool,
}

impl Walk {
    /// Every row that may be copied to a child that begins at this slot. Only a standby that `has_round`
    /// has staged rows.
    pub fn of_copy(at: Slot, has_round: bool, limit: usize) -> Walk {
        let mut walk = Walk::of_timed_rows(&Blob::default(), limit);
        walk.parts.extend(has_round.then(|| (row_keys::STAGED, Blob::new(row_keys::STAGED))));
        walk.parts.extend([UNTIMED_RECEIPTS, DATA].map(|it| (it, from_slot(it, at))));
        walk.parts.push((row_keys::TXN_RECORDS, Blob::new(row_keys::RETENTION)));
        walk
    }

    /// The heads of the keys from this slot on.
    pub fn of_heads(at: Slot, limit: usize) -> Walk {
        Walk { parts: vec![(DATA, from_slot(DATA, at))], limit, heads: true }
    }

    /// The rows of all keys.
    pub fn of_data(limit: usize) -> Walk {
        Walk { parts: vec![(DATA, Blob::new(DATA))], limit, heads: false }
    }

    /// The rows that are in order of time and not of slot, from this name on.
    pub fn of_timed_rows(from: &Blob, limit: usize) -> Walk {
        let parts = [EXPIRIES, TIMED_RECEIPTS].map(|it| (it, Blob::new(it).max(from.clone())));
        let parts = parts.into_iter().filter(|(prefix, from)| from.starts_with(prefix)).collect();
        Walk { parts, limit, heads: false }
    }

    /// Where the next page begins, unless the pass is over.
    pub fn position(&self) -> Option<Blob> {
        self.parts.last().map(|(_, from)| from.clone())
    }

    pub fn next_page(&self) -> Option<Query> {
        let (Walk { limit, heads, .. }, (prefix, from)) = (self, self.parts.last()?.clone());
        let range = rows::Range {
            from,
            prefix: Blob::new(prefix),
            until: None,
            limit: *limit,
            heads: *heads,
        };
        Some(Query::Range(Box::new(range)))
    }

    pub fn advance(&mut self, page: &[Row]) {
        let (prefix, _) = self.parts.pop().expect("the page was asked for");
        if let Some(last) = page.last().filter(|_| rows::Range::is_full(self.limit, page)) {
            let next = if self.heads { row_keys::after } else { row_keys::successor };
            self.parts.push((prefix, Blob::new(&next(&last.name))));
        }
    }
}

fn from_slot(prefix: &[u8], slot: Slot) -> Blob {
    Blob::new(&[prefix, &slot.0.to_be_bytes()].concat())
}

/// Deletes the rows that are in order of slot, for these slots. The shard has none of a later slot,
/// so whole blocks of 256 are deleted at once wherever they begin after the first.
pub fn delete_slots(slots: &Range<Slot>, outbox: &mut Outbox) {
    let whole_from = slots.start.0.next_multiple_of(256);
    let singles = (slots.start.0..whole_from.min(slots.end.0)).map(|slot| (slot, 2));
    let blocks = (whole_from..slots.end.0).step_by(256).map(|slot| (slot, 1));
    for kind in [DATA, UNTIMED_RECEIPTS] {
        for (slot, length) in singles.clone().chain(blocks.clone()) {
            outbox
                .log(Change::DeleteAll { prefix: &[kind, &slot.to_be_bytes()[..length]].concat() });
        }
    }
}

/// Whether [`delete_slots`] made this change. Any key's own rows have longer names.
pub fn deletes_slots(change: Change) -> bool {
    matches!(change, Change::DeleteAll { prefix } if prefix.len() <= UNTIMED_RECEIPTS.len() + 2)
}

/// The names and values that a handover puts among its child's transaction records.
pub(crate) fn ledger_rows(handover: &Handover) -> impl Iterator<Item = (&[u8], &[u8])> {
    let changes = handover.chunks.iter().flat_map(|it| Changes::decode(&it.changes).flatten());
    changes.filter_map(|change| match change {
        Change::Put { row, value } | Change::Create { row, value } => {
            row.starts_with(row_keys::TXN_RECORDS).then_some((row, value))
        }
        Change::Delete { .. } | Change::DeleteAll { .. } => None,
    })
}
