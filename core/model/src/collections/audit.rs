//! Whether a collection's rows fit together, which those of an unfinished copy may not.

use super::{CollectionKind, FieldKey, List, OrderedKind, SortedSet, list, sorted_set};

/// Takes all of one collection's rows in order, and keeps only a few bytes however many there are.
pub struct Audit(Of);

enum Of {
    /// Any rows are a hash or a set.
    Hashed,
    SortedSet(sorted_set::Audit),
    List(list::Audit),
}

impl Audit {
    /// For a collection of this kind.
    pub fn of(kind: CollectionKind) -> Audit {
        Audit(match kind {
            SortedSet::KIND => Of::SortedSet(Default::default()),
            List::KIND => Of::List(Default::default()),
            _ => Of::Hashed,
        })
    }

    /// Takes the next row.
    pub fn add(&mut self, row: &FieldKey, value: &[u8]) {
        match &mut self.0 {
            Of::Hashed => {}
            Of::SortedSet(audit) => audit.add(row, value),
            Of::List(audit) => audit.add(row, value),
        }
    }

    /// Whether the rows so far are a collection of their kind.
    pub fn is_sound(&self) -> bool {
        match &self.0 {
            Of::Hashed => true,
            Of::SortedSet(audit) => audit.is_sound(),
            Of::List(audit) => audit.is_sound(),
        }
    }
}
