//! What many changes to one key come to.
//!
//! Each string and each field is rolled forward by itself, so even one collection may have been copied
//! partly at one timestamp and partly at another. The changes begin before every page and end after
//! every page, which leaves two cases:
//!
//! - If a value was ever set or deleted, the changes alone say what it became.
//! - Otherwise it was only added to, and gains the adds that came after its page.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob, Slot, Timestamp,
    backup::add_to,
    codec::Malformed,
    collections::{CollectionKind, FieldKey},
    coverage,
    history::{Change, Edit, OldValue},
    key_scan::Cursor,
    step::UnixMillis,
};

/// A key's name, which is ordered as a shard's rows are.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Name {
    cursor: u32,
    pub key: Blob,
}

impl Name {
    pub fn of(key: Blob) -> Name {
        Name { cursor: cursor_of(&key), key }
    }
}

pub fn cursor_of(key: &[u8]) -> u32 {
    Cursor::of(Slot::of(key), key).0
}

impl Ord for Name {
    fn cmp(&self, other: &Name) -> Ordering {
        let place = |it: &Name| (it.cursor, it.key.len());
        place(self).cmp(&place(other)).then_with(|| self.key.cmp(&other.key))
    }
}

impl PartialOrd for Name {
    fn partial_cmp(&self, other: &Name) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// When a change was made, among the timestamps at which a shard's pages were copied.
#[derive(Debug, Clone, Copy)]
pub struct Age {
    /// How many of those timestamps are earlier, so that their pages lack it.
    pub lacking: u32,
    /// Whether that is all of them.
    pub is_after_pages: bool,
}

impl Age {
    pub fn of(at: Timestamp, copied_at: &[Timestamp]) -> Age {
        let lacking = copied_at.partition_point(|&copied| copied < at);
        Age { lacking: lacking as u32, is_after_pages: lacking == copied_at.len() }
    }
}

/// Net changes are a stream of these, in the order of a shard's rows.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Row {
    /// A key, whose fields follow.
    Key(Name, Head),
    /// A field's place and name.
    Field(u32, Blob, ValueChange),
}

#[cfg(test)]
tallyport_golden::stored_types!(Row);

/// All that has happened to one key, besides its fields.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Head {
    /// Whether the whole key was set or deleted, so that nothing earlier counts.
    pub is_replaced: bool,
    pub string: Option<ValueChange>,
    pub kind: Option<CollectionKind>,
    pub expires: Option<Option<UnixMillis>>,
}

/// All that has happened to one string or field.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ValueChange {
    /// What it was last set to, if it ever was set or deleted.
    pub replaced_by: Option<Option<Blob>>,
    /// The sums of the adds since then, each under its [`Age::lacking`].
    adds: Vec<(u32, i128)>,
    /// Whether it was missing before these changes, which all came after the pages.
    was_missing: bool,
}

/// All that has happened to one key.
#[derive(Default)]
pub struct NetChange {
    pub head: Head,
    /// In the order of their changes, until it is [sorted](NetChange::sort).
    pub fields: Vec<(FieldKey, ValueChange)>,
}

impl Head {
    /// Follows these changes with later ones.
    pub fn then(&mut self, later: Head) {
        self.is_replaced |= later.is_replaced;
        later.string.into_iter().for_each(|it| self.string.get_or_insert_default().then(it));
        self.kind = later.kind.or(self.kind);
        self.expires = later.expires.or(self.expires);
    }
}

impl NetChange {
    pub fn apply(&mut self, Change { target, edit }: Change, age: Age) {
        let Some((kind, field)) = target.field() else {
            if matches!(edit, Edit::Replace { .. }) {
                self.head.is_replaced = true;
                self.fields.clear();
            }
            return self.head.string.get_or_insert_default().apply(edit, age);
        };
        if !matches!(edit, Edit::Replace { after: None, .. }) {
            self.head.kind = Some(kind);
        }
        let is_new = matches!(edit, Edit::Replace { before: OldValue::Absent, .. });
        // mutant: backup_page_may_have_field
        let was_missing = is_new && age.is_after_pages;
        let mut change = ValueChange { was_missing, ..ValueChange::default() };
        change.apply(edit, age);
        self.fields.push((field, change));
    }

    /// Puts the fields in order, each once.
    pub fn sort(&mut self) {
        self.fields.sort_by(|one, other| one.0.cmp(&other.0));
        self.fields.dedup_by(|later, earlier| {
            let is_same = later.0 == earlier.0;
            if is_same {
                earlier.1.then(std::mem::take(&mut later.1));
            }
            is_same
        });
    }

    pub fn into_rows(self, name: Name) -> impl Iterator<Item = Row> {
        let fields = self.fields.into_iter().filter(|(_, change)| !change.is_void());
        let fields = fields.map(|(it, change)| Row::Field(it.place as u32, it.name, change));
        [Row::Key(name, self.head)].into_iter().chain(fields)
    }
}

impl ValueChange {
    fn apply(&mut self, edit: Edit, age: Age) {
        match edit {
            Edit::Replace { after, .. } => {
                (self.replaced_by, self.adds) = (Some(after), Vec::new())
            }
            Edit::Add(amount) => self.add(age.lacking, amount),
        }
    }

    fn add(&mut self, lacking: u32, amount: i128) {
        match self.adds.last_mut() {
            Some((last, sum)) if *last == lacking => *sum = sum.saturating_add(amount),
            _ => self.adds.push((lacking, amount)),
        }
    }

    /// Follows these changes with later ones.
    pub fn then(&mut self, later: ValueChange) {
        match later.replaced_by {
            Some(_) => *self = ValueChange { was_missing: self.was_missing, ..later },
            None => later.adds.into_iter().for_each(|(lacking, sum)| self.add(lacking, sum)),
        }
    }

    /// Whether it came and went. Leaving those out keeps net changes no larger than the data, however long they cover.
    pub fn is_void(&self) -> bool {
        self.was_missing && self.replaced_by == Some(None) && self.adds.is_empty()
    }

    /// The sum of all of its adds.
    pub fn amount(&self) -> i128 {
        self.adds.iter().map(|(_, amount)| *amount).fold(0, i128::saturating_add)
    }

    /// The final value. If a page had the value, `copy` is that, and how many timestamps of pages were no later.
    pub fn result(self, copy: Option<(Blob, u32)>) -> Result<Option<Blob>, Malformed> {
        let (base, copied_at) = match (self.replaced_by, copy) {
            (Some(value), _) => (value, 0),
            (None, Some((value, at))) => (Some(value), at),
            (None, None) => (None, 0),
        };
        // mutant: backup_adds_once
        let is_missed = |(lacking, _): &&(u32, i128)| *lacking >= copied_at;
        if !self.adds.iter().all(|it| is_missed(&it)) {
            coverage::reached("backup: a page already has an add");
        }
        let amounts = self.adds.iter().filter(is_missed).map(|(_, amount)| *amount);
        let Some(amount) = amounts.reduce(i128::saturating_add) else { return Ok(base) };
        add_to(base.as_deref(), amount).map(Some)
    }
}
