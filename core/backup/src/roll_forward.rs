//! Rolling one shard's pages forward by its net changes. Both are in the order of its rows, and both pass through.

use std::{cmp::Ordering, vec};

use anyhow::{Result, bail, ensure};
use tallyport_model::{
    Blob, Timestamp,
    codec::Malformed,
    collections::{CollectionKind, FieldKey},
    control::{Content, Entry},
    step::{self, UnixMillis},
};

use crate::{
    merge::Merge,
    net::{Head, Name},
};

/// Pages in their order, each with its timestamp.
pub type PageStream<'a> = Box<dyn Iterator<Item = Result<(Timestamp, Vec<Entry>)>> + 'a>;

/// Yields every key's entries, its head after its fields, and then the pages' outcomes.
pub struct RollForward<'a> {
    pages: PageStream<'a>,
    /// The timestamp of every page, in order.
    copied_at: &'a [Timestamp],
    /// The rest of the present page, and how many of those timestamps are no later than its own.
    page: (vec::IntoIter<Entry>, u32),
    changes: Merge<'a>,
    /// The last key that has been begun, if there are any changes. Pages that have none may be in any order.
    last: Option<Name>,
    current: Option<CurrentKey>,
}

/// The key whose entries are passing.
#[derive(Default)]
struct CurrentKey {
    name: Blob,
    change: Head,
    /// Its string as it was copied, and when.
    string: Option<(Blob, u32)>,
    kind: CollectionKind,
    expires: Option<UnixMillis>,
    /// The fields that it has been given so far, and the bytes in their names and values.
    size: u64,
    bytes: u64,
}

impl<'a> RollForward<'a> {
    pub fn new(pages: PageStream<'a>, copied_at: &'a [Timestamp], changes: Merge<'a>) -> Self {
        let last = changes.next_key().map(|_| Name::default());
        RollForward { pages, copied_at, page: Default::default(), changes, last, current: None }
    }

    pub fn next(&mut self) -> Result<Option<Entry>> {
        loop {
            while self.page.0.len() == 0
                && let Some((at, entries)) = self.pages.next().transpose()?
            {
                let rank = self.copied_at.partition_point(|&it| it <= at);
                self.page = (entries.into_iter(), rank as u32);
            }
            if self.current.is_none() && !self.begin_key()? {
                return Ok(self.page.0.next());
            }
            if let Some(entry) = self.advance()? {
                return Ok(Some(entry));
            }
        }
    }

    /// Returns whether any key comes before the pages' next outcome.
    fn begin_key(&mut self) -> Result<bool> {
        let copied = self.page.0.as_slice().first().filter(|it| !it.is_receipt());
        let copied = copied.map(|entry| Name::of(entry.name.clone()));
        let (name, change) = match (copied, self.changes.next_key()) {
            (None, None) => return Ok(false),
            (Some(name), changed) if changed.is_none_or(|it| name < *it) => (name, Head::default()),
            _ => self.changes.take_key()?.expect("it has been seen"),
        };
        if let Some(last) = &mut self.last {
            ensure!(*last <= name, Malformed::new("the pages are out of order"));
            last.clone_from(&name);
        }
        self.current = Some(CurrentKey { name: name.key, change, ..CurrentKey::default() });
        Ok(true)
    }

    /// Takes the present key's next entry or changed field, or else ends the key.
    fn advance(&mut self) -> Result<Option<Entry>> {
        let (key, (page, rank)) = (self.current.as_mut().expect("a key has begun"), &mut self.page);
        let copied = page.as_slice().first().filter(|it| it.name == key.name && !it.is_receipt());
        let order = match (copied.map(|it| &it.content), self.changes.next_field()) {
            (None, None) => return self.current.take().expect("a key has begun").finish(),
            (None, Some(_)) => Ordering::Greater,
            (Some(Content::Field { field, .. }), Some(it)) => (step::place(field), field).cmp(&it),
            (Some(Content::Row { place, name, .. }), Some(it)) => (*place, name).cmp(&it),
            (Some(_), _) => Ordering::Less,
        };
        let copied = order.is_le().then(|| page.next().expect("it has been seen"));
        if order.is_lt() {
            return Ok(copied.and_then(|entry| key.pass(entry, *rank)));
        }
        let copy = copied.filter(|_| !key.change.is_replaced).and_then(|it| match it.content {
            Content::Field { value, .. } | Content::Row { value, .. } => Some((value, *rank)),
            _ => None,
        });
        let (place, name, change) = self.changes.take_field()?.expect("it has been seen");
        Ok(change.result(copy)?.map(|value| {
            key.count(&name, &value);
            let content = Content::of_field(FieldKey::new(place, name), value);
            Entry { name: key.name.clone(), content }
        }))
    }
}

impl CurrentKey {
    /// Takes a page's head, or a field that has not changed by itself. Returns the entry if it is restored as it is.
    fn pass(&mut self, entry: Entry, rank: u32) -> Option<Entry> {
        match entry.content {
            Content::String { value, expires } => {
                (self.string, self.expires) = (Some((value, rank)), expires);
            }
            Content::Collection { kind, expires, .. }
            | Content::UnweighedCollection { kind, expires, .. } => {
                (self.kind, self.expires) = (kind, expires);
            }
            Content::Field { field: ref name, ref value }
            | Content::Row { ref name, ref value, .. }
                if !self.change.is_replaced =>
            {
                self.count(name, value);
                return Some(entry);
            }
            _ => {}
        }
        None
    }

    fn count(&mut self, name: &[u8], value: &[u8]) {
        self.size += 1;
        self.bytes += (name.len() + value.len()) as u64;
    }

    /// Its head, unless it no longer exists.
    fn finish(self) -> Result<Option<Entry>> {
        let CurrentKey { name, change, size, bytes, .. } = self;
        let expires = change.expires.unwrap_or(self.expires);
        let kind = change.kind.unwrap_or(self.kind);
        let content = match (change.string.unwrap_or_default().result(self.string)?, size) {
            (None, 0) => return Ok(None),
            (None, _) => Content::Collection { size, kind, expires, bytes },
            (Some(value), 0) => Content::String { value, expires },
            (Some(_), _) => bail!(Malformed::new("a key has both a string and fields")),
        };
        Ok(Some(Entry { name, content }))
    }
}
