//! The kinds of collection.
//!
//! A collection is a key's head and the rows beneath it, which are called its *fields*. The head has
//! the kind, the number of fields and their size. A field's [`FieldKey`] says where it lies, whatever
//! the kind. So the cache, the undo log, history, backup and restore handle fields without knowing
//! what they mean.
//!
//! Hashes and sets keep their fields in the order of a hash of their names, and have steps of their
//! own in [`Op`]. Every other kind is one file that implements [`OrderedKind`], and one line in
//! `TABLE`.

mod audit;
mod field_key;
mod footprint;
pub mod list;
mod ordered;
pub mod sorted_set;
pub mod tail;

use std::{cell::Cell, fmt};

use serde::{Deserialize, Deserializer, Serialize, de};

pub use self::{
    audit::Audit,
    field_key::FieldKey,
    footprint::Footprint,
    list::List,
    ordered::{
        Access, CollectionOp, MAX_REMOVED, MAX_ROW_NAME_BYTES, MAX_ROWS, OrderedKind, Rows,
        try_each,
    },
    sorted_set::SortedSet,
};
use crate::{
    Blob,
    step::{Kind, Op, Output, Reason, WriteOp},
};

/// Each kind's place here is its number in heads, history and backups. So a new one goes at the end.
const TABLE: &[Definition] = &[
    Definition { type_name: "hash", has_values: true, layout: Layout::Hashed },
    Definition { type_name: "set", has_values: false, layout: Layout::Hashed },
    Definition::of::<SortedSet>(),
    Definition::of::<List>(),
];

thread_local! {
    static ON_TRIAL: Cell<Option<&'static Definition>> = const { Cell::new(None) };
}

/// All that the rest of the system knows of a kind.
pub struct Definition {
    type_name: &'static str,
    /// If not, the value of every field is empty.
    has_values: bool,
    layout: Layout,
}

enum Layout {
    /// Each field is named by a client, and lies [where its name hashes to](FieldKey::of).
    Hashed,
    /// The kind names its own fields, and its steps are the only ones that can use them.
    Ordered {
        run: fn(&[u8], &mut dyn Rows) -> Result<Output, Reason>,
        member: fn(&FieldKey) -> Option<&[u8]>,
        show: fn(&Blob) -> Blob,
        footprint: fn(&[u8]) -> Option<Footprint>,
        spare_members: fn(&mut dyn Rows, bool) -> Result<Option<u64>, Reason>,
        is_tail_full: fn(&mut dyn Rows) -> Result<bool, Reason>,
        merge_tail: fn(&mut dyn Rows, usize) -> Result<Output, Reason>,
        tail: Option<u32>,
    },
}

impl Definition {
    /// The entry in the table for this kind.
    pub const fn of<K: OrderedKind>() -> Definition {
        let layout = Layout::Ordered {
            run: ordered::run::<K>,
            member: ordered::member::<K>,
            show: K::show,
            footprint: ordered::footprint::<K>,
            spare_members: ordered::spare_members::<K>,
            is_tail_full: ordered::is_tail_full::<K>,
            merge_tail: ordered::merge_tail::<K>,
            tail: K::TAIL,
        };
        Definition { type_name: K::TYPE_NAME, has_values: true, layout }
    }
}

/// A kind of collection. It is stored as one byte, and a number that no kind has does not decode.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct CollectionKind(u8);

impl CollectionKind {
    /// A map from fields to values. A key that is no collection has this kind in its head too.
    pub const HASH: CollectionKind = CollectionKind(0);
    /// A set, whose members are fields with empty values.
    pub const SET: CollectionKind = CollectionKind(1);
    /// The kind that a test has [put on trial](CollectionKind::put_on_trial).
    pub const ON_TRIAL: CollectionKind = CollectionKind(u8::MAX);

    /// The kind that has this place in the table.
    pub const fn numbered(number: u8) -> CollectionKind {
        assert!((number as usize) < TABLE.len(), "the kind is not in the table");
        CollectionKind(number)
    }

    /// Makes a kind that is not in the table known on this thread, for a test. A server never does.
    pub fn put_on_trial(definition: &'static Definition) {
        ON_TRIAL.set(Some(definition));
    }

    #[inline]
    fn find(self) -> Option<&'static Definition> {
        let on_trial = || ON_TRIAL.get().filter(|_| self == CollectionKind::ON_TRIAL);
        TABLE.get(usize::from(self.0)).or_else(on_trial)
    }

    #[inline]
    fn definition(self) -> &'static Definition {
        self.find().expect("only a known kind is made or decoded")
    }

    /// What [`ReadOp::Kind`](crate::step::ReadOp::Kind) returns for a collection of this kind.
    pub fn type_code(self) -> i64 {
        Kind::Hash as i64 + i64::from(self.0)
    }

    /// The kind that has this [code](CollectionKind::type_code), if it is a collection's.
    pub fn with_type_code(code: i64) -> Option<CollectionKind> {
        let kind = CollectionKind(code.checked_sub(Kind::Hash as i64)?.try_into().ok()?);
        kind.find().map(|_| kind)
    }

    /// What `TYPE` calls it.
    pub fn type_name(self) -> &'static str {
        self.definition().type_name
    }

    /// Whether each of its fields lies where its name hashes to.
    #[inline]
    pub fn is_hashed(self) -> bool {
        matches!(self.definition().layout, Layout::Hashed)
    }

    /// Whether a field's value can be anything but empty.
    #[inline]
    pub fn has_values(self) -> bool {
        self.definition().has_values
    }

    /// Whether a collection of this kind can have such a field.
    pub fn can_hold(self, field: &FieldKey, value: &[u8]) -> bool {
        (self.has_values() || value.is_empty()) && (!self.is_hashed() || field.is_hashed())
    }

    /// The name by which clients know this field. One that the kind keeps for itself has none.
    pub fn member(self, field: &FieldKey) -> Option<&[u8]> {
        match self.definition().layout {
            Layout::Hashed => Some(&field.name),
            Layout::Ordered { member, .. } => member(field),
        }
    }

    /// A member's value as clients see it.
    pub fn show(self, value: &Blob) -> Blob {
        match self.definition().layout {
            Layout::Hashed => value.clone(),
            Layout::Ordered { show, .. } => show(value),
        }
    }

    /// The place of its [tail], if it can have one.
    pub fn tail(self) -> Option<u32> {
        match self.definition().layout {
            Layout::Hashed => None,
            Layout::Ordered { tail, .. } => tail,
        }
    }

    /// See [`OrderedKind::spare_members`]. The collection must exist.
    pub fn spare_members(self, rows: &mut dyn Rows, removes: bool) -> Result<Option<u64>, Reason> {
        match self.definition().layout {
            Layout::Hashed => Ok(rows.count().checked_sub(1)),
            Layout::Ordered { spare_members, .. } => spare_members(rows, removes),
        }
    }

    /// See [`OrderedKind::is_tail_full`]. The collection must exist.
    pub fn is_tail_full(self, rows: &mut dyn Rows) -> Result<bool, Reason> {
        match self.definition().layout {
            Layout::Hashed => Ok(false),
            Layout::Ordered { is_tail_full, .. } => is_tail_full(rows),
        }
    }

    /// The step that gives a collection one pair of another's
    /// [contents](crate::step::ReadOp::Contents).
    pub fn op_to_copy(self, name: Blob, value: Blob) -> Op {
        match self {
            CollectionKind::HASH => Op::Set { field: Some(name), value },
            CollectionKind::SET => {
                Op::WriteOp { field: None, edit: Box::new(WriteOp::Insert(name)) }
            }
            kind => Op::Collection(Box::new(CollectionOp::CopyRow { kind, row: name, value })),
        }
    }
}

impl<'de> Deserialize<'de> for CollectionKind {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<CollectionKind, D::Error> {
        deserializer.deserialize_u8(KnownKind)
    }
}

struct KnownKind;

impl de::Visitor<'_> for KnownKind {
    type Value = CollectionKind;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("the number of a kind of collection")
    }

    #[inline]
    fn visit_u8<E: de::Error>(self, number: u8) -> Result<CollectionKind, E> {
        let unknown = || E::invalid_value(de::Unexpected::Unsigned(number.into()), &self);
        CollectionKind(number).find().map(|_| CollectionKind(number)).ok_or_else(unknown)
    }
}

/// What `TYPE` calls a key for which [`ReadOp::Kind`](crate::step::ReadOp::Kind) returned this.
pub fn type_name(code: i64) -> &'static str {
    match CollectionKind::with_type_code(code) {
        Some(kind) => kind.type_name(),
        None if code == Kind::String as i64 => "string",
        None => "none",
    }
}

/// The code of the type that has this name, in either case. An unknown name has a missing key's.
pub fn type_code(name: &[u8]) -> i64 {
    let mut codes = Kind::String as i64..=CollectionKind::ON_TRIAL.type_code();
    let found = codes.find(|&code| name.eq_ignore_ascii_case(type_name(code).as_bytes()));
    found.filter(|&code| type_name(code) != "none").unwrap_or(Kind::Missing as i64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn hashes_and_sets_are_stored_as_no_and_yes_and_an_unknown_kind_does_not_decode() {
        assert_eq!(codec::encode(&CollectionKind::HASH), codec::encode(&false));
        assert_eq!(codec::decode(&codec::encode(&true)), Ok(CollectionKind::SET));
        for unknown in [TABLE.len() as u8, u8::MAX] {
            assert!(codec::decode::<CollectionKind>(&[unknown]).is_err());
        }
    }

    #[test]
    fn a_type_is_found_by_its_name_and_by_its_code() {
        let kinds = [Kind::Missing, Kind::String, Kind::Hash, Kind::Set].map(|kind| kind as i64);
        assert_eq!(kinds.map(type_name), ["none", "string", "hash", "set"]);
        assert_eq!([&b"none"[..], b"STRING", b"Hash", b"set"].map(type_code), kinds);
        assert_eq!((type_name(99), type_code(b"stream")), ("none", Kind::Missing as i64));
    }
}
