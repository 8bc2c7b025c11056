//! Rolling one shard's pages forward by its changes.
//!
//! Each string and each field is rolled forward by itself, so even one collection may have been copied
//! partly at one timestamp and partly at another. The changes begin before every page and end after
//! every page, which leaves two cases:
//!
//! - If a value was ever set or deleted, the changes alone say what it became.
//! - Otherwise it was only added to, and gains the adds that came after its page.
//!
//! Only the net changes are held in memory. The pages pass through.

mod patches;

use std::collections::{BTreeMap, BTreeSet};

pub use self::patches::{Delta, Patch, Patches};
use crate::{
    Blob, Timestamp,
    codec::Malformed,
    collections::{CollectionKind, FieldKey},
    control::{Content, Entry},
    coverage,
    history::{Change, Edit, KeyChanges, Transaction},
    integer,
    step::UnixMillis,
};

/// About what a map takes for each key or field, besides its name and its value.
const ENTRY_OVERHEAD: usize = 192;

/// Takes all of a shard's [changes](RollForward::add_change), then its [pages](RollForward::add_page),
/// and is then [finished](RollForward::finish). It yields the entries to restore, each key's head
/// after its fields.
#[derive(Default)]
pub struct RollForward {
    /// See [`ShardCopy::copied_at`](super::ShardCopy::copied_at).
    copied_at: Vec<Timestamp>,
    changes: BTreeMap<Blob, NetChange>,
    /// The IDs whose outcomes came with the changes, and may be in a page too.
    recorded_ids: BTreeSet<Blob>,
    current: Option<CurrentKey>,
    bytes: usize,
}

/// All that has happened to one key.
#[derive(Default)]
struct NetChange {
    /// Whether the whole key was set or deleted, so that nothing in the pages counts.
    is_replaced: bool,
    string: Option<ValueChange>,
    /// By name and place.
    fields: BTreeMap<(Blob, u64), ValueChange>,
    kind: Option<CollectionKind>,
    expires: Option<Option<UnixMillis>>,
}

/// All that has happened to one string or field.
#[derive(Default)]
struct ValueChange {
    /// What it was last set to, if it ever was set or deleted.
    replaced_by: Option<Option<Blob>>,
    /// The sums of the adds since then, each under the latest timestamp of a page that lacks them.
    adds: Vec<(Timestamp, i128)>,
}

/// The key whose entries are passing.
#[derive(Default)]
struct CurrentKey {
    name: Blob,
    change: NetChange,
    /// Its string as it was copied, and the timestamp of that page.
    string: Option<(Blob, Timestamp)>,
    kind: CollectionKind,
    expires: Option<UnixMillis>,
    /// The fields that it has been given so far, and the bytes in their names and values.
    size: u64,
    bytes: u64,
}

impl RollForward {
    /// `copied_at` has the timestamp of every page, in order.
    pub fn new(copied_at: Vec<Timestamp>) -> RollForward {
        RollForward { copied_at, ..RollForward::default() }
    }

    /// About the most memory that the changes have taken.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes the shard's next part of a transaction. An outcome needs no page, and is returned.
    pub fn add_change(&mut self, part: Transaction) -> Option<Entry> {
        let earlier = self.copied_at.partition_point(|&copied| copied < part.position.at);
        let lacking = earlier.checked_sub(1).map_or(Timestamp(0), |it| self.copied_at[it]);
        for KeyChanges { key, changes, expiry, .. } in part.keys {
            let net = self.changes.entry(key).or_insert_with_key(|key| {
                self.bytes += key.len() + ENTRY_OVERHEAD;
                NetChange::default()
            });
            for change in changes {
                self.bytes += net.apply(change, lacking);
            }
            net.expires = expiry.map(|(_, after)| after).or(net.expires);
        }
        let (name, receipt) = part.receipt?;
        if earlier < self.copied_at.len() {
            self.bytes += name.len();
            self.recorded_ids.insert(name.clone());
        }
        Some(Entry { name, content: Content::Receipt(receipt) })
    }

    /// Takes the next page, which was copied at this timestamp.
    pub fn add_page(&mut self, at: Timestamp, page: Vec<Entry>) -> Result<Vec<Entry>, Malformed> {
        let mut output = Vec::with_capacity(page.len());
        for entry in page {
            if entry.is_receipt() {
                output.extend((!self.recorded_ids.contains(&entry.name)).then_some(entry));
                continue;
            }
            if let Some(previous) = self.current.take_if(|key| key.name != entry.name) {
                previous.finish(&mut output)?;
            }
            let key = self.current.get_or_insert_with(|| {
                let change = self.changes.remove(&entry.name).unwrap_or_default();
                CurrentKey { name: entry.name, change, ..CurrentKey::default() }
            });
            key.add_content(entry.content, at, &mut output)?;
        }
        Ok(output)
    }

    /// After the last page, returns the entries of one more key, until there are no more.
    pub fn finish(&mut self) -> Result<Option<Vec<Entry>>, Malformed> {
        let uncopied = |(name, change)| CurrentKey { name, change, ..CurrentKey::default() };
        let key = self.current.take().or_else(|| self.changes.pop_first().map(uncopied));
        let (Some(key), mut output) = (key, Vec::new()) else { return Ok(None) };
        key.finish(&mut output)?;
        Ok(Some(output))
    }
}

impl NetChange {
    /// Returns about how much more memory it now takes.
    fn apply(&mut self, Change { target, edit }: Change, lacking: Timestamp) -> usize {
        let mut growth = 0;
        let value = match target.field() {
            None => {
                if matches!(edit, Edit::Replace { .. }) {
                    self.is_replaced = true;
                    self.fields.clear();
                }
                self.string.get_or_insert_default()
            }
            Some((kind, FieldKey { place, name })) => {
                if !matches!(edit, Edit::Replace { after: None, .. }) {
                    self.kind = Some(kind);
                }
                self.fields.entry((name, place)).or_insert_with_key(|(name, _)| {
                    growth += name.len() + ENTRY_OVERHEAD;
                    ValueChange::default()
                })
            }
        };
        let before = value.bytes();
        value.apply(edit, lacking);
        growth + value.bytes().saturating_sub(before)
    }
}

impl ValueChange {
    fn bytes(&self) -> usize {
        self.replaced_by.iter().flatten().map(|value| value.len()).sum()
    }

    fn apply(&mut self, edit: Edit, lacking: Timestamp) {
        match (edit, self.adds.last_mut()) {
            (Edit::Replace { after, .. }, _) => {
                *self = ValueChange { replaced_by: Some(after), adds: Vec::new() };
            }
            (Edit::Add(amount), Some((at, sum))) if *at == lacking => {
                *sum = sum.saturating_add(amount);
            }
            (Edit::Add(amount), _) => self.adds.push((lacking, amount)),
        }
    }

    /// The final value, given the value in a page and that page's timestamp, if a page had it.
    fn result(self, copy: Option<(Blob, Timestamp)>) -> Result<Option<Blob>, Malformed> {
        let (base, copied_at) = match (self.replaced_by, copy) {
            (Some(value), _) => (value, Timestamp(0)),
            (None, Some((value, at))) => (Some(value), at),
            (None, None) => (None, Timestamp(0)),
        };
        // mutant: backup_adds_once
        let is_missed = |(lacking, _): &&(Timestamp, i128)| *lacking >= copied_at;
        if !self.adds.iter().all(|it| is_missed(&it)) {
            coverage::reached("backup: a page already has an add");
        }
        let amounts = self.adds.iter().filter(is_missed).map(|(_, amount)| *amount);
        let Some(amount) = amounts.reduce(i128::saturating_add) else { return Ok(base) };
        add_to(base.as_deref(), amount).map(Some)
    }
}

/// A counter after an add. It is 0 if it is missing.
fn add_to(counter: Option<&[u8]>, amount: i128) -> Result<Blob, Malformed> {
    let sum = counter.map_or(Some(0), integer);
    let sum = sum.and_then(|sum| i64::try_from(amount.saturating_add(sum.into())).ok());
    sum.map(Blob::from)
        .ok_or_else(|| Malformed::new("an add does not fit the value that it changes"))
}

impl CurrentKey {
    fn add_content(
        &mut self,
        content: Content,
        at: Timestamp,
        output: &mut Vec<Entry>,
    ) -> Result<(), Malformed> {
        match content {
            Content::String { value, expires } => {
                (self.string, self.expires) = (Some((value, at)), expires);
            }
            Content::Collection { kind, expires, .. }
            | Content::UnweighedCollection { kind, expires, .. } => {
                (self.kind, self.expires) = (kind, expires);
            }
            Content::Field { field, value } => {
                self.add_copy(FieldKey::of(field), (value, at), output)?
            }
            Content::Row { place, name, value } => {
                self.add_copy(FieldKey::new(place, name), (value, at), output)?
            }
            Content::Receipt(_) => {}
        }
        Ok(())
    }

    /// Takes a field as a page had it, with that page's timestamp.
    fn add_copy(
        &mut self,
        field: FieldKey,
        copy: (Blob, Timestamp),
        output: &mut Vec<Entry>,
    ) -> Result<(), Malformed> {
        if !self.change.is_replaced {
            let change = self.change.fields.remove(&(field.name.clone(), field.place));
            self.add_field(field, change.unwrap_or_default().result(Some(copy))?, output);
        }
        Ok(())
    }

    fn add_field(&mut self, field: FieldKey, value: Option<Blob>, output: &mut Vec<Entry>) {
        if let Some(value) = value {
            self.size += 1;
            self.bytes += (field.name.len() + value.len()) as u64;
            output
                .push(Entry { name: self.name.clone(), content: Content::of_field(field, value) });
        }
    }

    /// Adds the fields that no page had, and then the head, unless the key no longer exists.
    fn finish(mut self, output: &mut Vec<Entry>) -> Result<(), Malformed> {
        while let Some(((name, place), change)) = self.change.fields.pop_first() {
            self.add_field(FieldKey { place, name }, change.result(None)?, output);
        }
        let CurrentKey { name, change, size, bytes, .. } = self;
        let expires = change.expires.unwrap_or(self.expires);
        let kind = change.kind.unwrap_or(self.kind);
        let content = match (change.string.unwrap_or_default().result(self.string)?, size) {
            (None, 0) => return Ok(()),
            (None, _) => Content::Collection { size, kind, expires, bytes },
            (Some(value), 0) => Content::String { value, expires },
            (Some(_), _) => return Err(Malformed::new("a key has both a string and fields")),
        };
        output.push(Entry { name, content });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{OldValue, Position, Target};

    fn entry(content: Content) -> Entry {
        Entry { name: "bag".into(), content }
    }

    fn field(name: &str, value: &str) -> Entry {
        entry(Content::Field { field: name.into(), value: value.into() })
    }

    fn head(size: u64, bytes: u64) -> Entry {
        entry(Content::Collection { size, kind: CollectionKind::HASH, expires: Some(7), bytes })
    }

    /// Rolls pages forward by changes to the fields of one hash. Each comes with its timestamp.
    fn roll(pages: Vec<(u64, Vec<Entry>)>, changes: Vec<(u64, &str, Edit)>) -> Vec<Entry> {
        let mut roll = RollForward::new(pages.iter().map(|(at, _)| Timestamp(*at)).collect());
        for (at, name, edit) in changes {
            let changes = vec![Change { target: Target::Field(name.into()), edit }];
            let keys = vec![KeyChanges { key: "bag".into(), changes, expiry: None, previous: 0 }];
            let position = Position { at: Timestamp(at), tag: 0 };
            roll.add_change(Transaction { position, time: 0, receipt: None, keys });
        }
        let rolled = |(at, page)| roll.add_page(Timestamp(at), page).unwrap();
        let mut entries: Vec<_> = pages.into_iter().flat_map(rolled).collect();
        entries.extend(std::iter::from_fn(|| roll.finish().unwrap()).flatten());
        entries
    }

    #[test]
    fn each_field_gains_only_the_adds_that_came_after_its_own_page() {
        let pages = vec![
            (10, vec![head(3, 99), field("axe", "1"), field("bow", "5")]),
            (20, vec![field("sword", "11")]),
        ];
        let changes = vec![
            (10, "axe", Edit::Add(1)),
            (15, "axe", Edit::Add(10)),
            (20, "sword", Edit::Add(10)),
            (21, "sword", Edit::Add(100)),
            (22, "bow", Edit::Replace { before: OldValue::Omitted, after: None }),
            (23, "cap", Edit::Add(2)),
        ];
        let expected = [field("axe", "11"), field("sword", "111"), field("cap", "2"), head(3, 17)];
        assert_eq!(roll(pages, changes), expected);
    }

    #[test]
    fn a_hash_from_an_old_backup_gets_its_size_from_its_fields() {
        let old = entry(Content::UnweighedCollection {
            size: 2,
            kind: CollectionKind::HASH,
            expires: Some(7),
        });
        let new = roll(vec![(0, vec![old, field("axe", "+3"), field("sword", "+3")])], Vec::new());
        assert_eq!(new, [field("axe", "+3"), field("sword", "+3"), head(2, 12)]);
    }
}
