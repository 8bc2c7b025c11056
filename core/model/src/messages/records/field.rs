//! How each field of a flat record is written and read.
//!
//! A number is little-endian and has a fixed size. Whatever varies in size follows its length, and
//! whatever may be missing follows a byte that says so.

use std::{collections::BTreeSet, fmt};

use super::room::{Sink, size_of_field};
use crate::{
    Blob, GroupId, NodeId, ReplicaId, Slot, TimeLeft, Timestamp,
    protocol::{Attempt, Confirmation, LeaderAck, ReadPass, RequestId, ShardAck, TxnMeta},
    read_batch::Member,
    step::{Lifetimes, OutputsRef, StepsRef},
};

/// A part of a flat record.
pub trait Field<'a>: Copy {
    /// Writes its bytes. They must depend on nothing but its value, since they are
    /// [counted](super::room::append_field) by one call and written by another.
    fn put(&self, out: &mut impl Sink);

    /// Reads one from the front of `bytes`, unless they are cut short or make no sense.
    fn take(bytes: &mut &'a [u8]) -> Option<Self>;
}

macro_rules! numbers {
    ($($number:ty),*) => {$(
        impl Field<'_> for $number {
            #[inline(always)]
            fn put(&self, out: &mut impl Sink) {
                out.put(&self.to_le_bytes());
            }

            #[inline(always)]
            fn take(bytes: &mut &[u8]) -> Option<$number> {
                let number;
                (number, *bytes) = bytes.split_first_chunk()?;
                Some(<$number>::from_le_bytes(*number))
            }
        }
    )*};
}
numbers!(u8, u16, u32, u64, i64);

/// Makes a struct a [`Field`] that consists of its own fields, in this order.
macro_rules! fields {
    ($name:ident $(<$life:lifetime>)? { $($field:tt),* }) => {
        impl<'a> Field<'a> for $name $(<$life>)? {
            #[inline(always)]
            fn put(&self, out: &mut impl $crate::records::room::Sink) {
                $(self.$field.put(out);)*
            }

            #[inline(always)]
            fn take(bytes: &mut &'a [u8]) -> Option<Self> {
                Some($name { $($field: Field::take(bytes)?),* })
            }
        }
    };
}
pub(super) use fields;

fields!(Slot { 0 });
fields!(GroupId { 0 });
fields!(TimeLeft { 0 });
fields!(NodeId { 0 });
fields!(ReplicaId { 0 });
fields!(Attempt { start_ts, incarnation });
fields!(RequestId { issued_at, incarnation });
fields!(TxnMeta { attempt, first_start_ts, anchor });
fields!(LeaderAck { replica, incarnation, term });
fields!(ShardAck { shard, ack });
fields!(Lifetimes { soonest, expired });
fields!(Member { number, steps, is_alone, time_left });

impl Field<'_> for Timestamp {
    #[inline(always)]
    fn put(&self, out: &mut impl Sink) {
        self.0.put(out);
    }

    #[inline(always)]
    fn take(bytes: &mut &[u8]) -> Option<Timestamp> {
        Timestamp::checked(u64::take(bytes)?)
    }
}

impl Field<'_> for bool {
    #[inline(always)]
    fn put(&self, out: &mut impl Sink) {
        out.put(&[(*self).into()]);
    }

    #[inline(always)]
    fn take(bytes: &mut &[u8]) -> Option<bool> {
        Some(u8::take(bytes)? != 0)
    }
}

impl<'a, T: Field<'a>> Field<'a> for Option<T> {
    #[inline(always)]
    fn put(&self, out: &mut impl Sink) {
        self.is_some().put(out);
        if let Some(value) = self {
            value.put(out);
        }
    }

    #[inline(always)]
    fn take(bytes: &mut &'a [u8]) -> Option<Option<T>> {
        if bool::take(bytes)? { T::take(bytes).map(Some) } else { Some(None) }
    }
}

impl<'a> Field<'a> for &'a [u8] {
    #[inline(always)]
    fn put(&self, out: &mut impl Sink) {
        (self.len() as u32).put(out);
        out.put(self);
    }

    #[inline(always)]
    fn take(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
        let length = u32::take(bytes)?;
        bytes.split_off(..length as usize)
    }
}

impl<'a> Field<'a> for StepsRef<'a> {
    #[inline(always)]
    fn put(&self, out: &mut impl Sink) {
        self.as_bytes().put(out);
    }

    #[inline(always)]
    fn take(bytes: &mut &'a [u8]) -> Option<StepsRef<'a>> {
        StepsRef::check(Field::take(bytes)?).ok()
    }
}

impl<'a> Field<'a> for OutputsRef<'a> {
    #[inline(always)]
    fn put(&self, out: &mut impl Sink) {
        self.as_bytes().put(out);
    }

    #[inline(always)]
    fn take(bytes: &mut &'a [u8]) -> Option<OutputsRef<'a>> {
        OutputsRef::check(Field::take(bytes)?).ok()
    }
}

impl Field<'_> for Confirmation {
    #[inline(always)]
    fn put(&self, out: &mut impl Sink) {
        match self {
            Confirmation::ReadIndex => out.put(&[0]),
            Confirmation::FollowerAsked(node) => {
                out.put(&[1]);
                node.put(out);
            }
            Confirmation::AckRequired(ack) => {
                out.put(&[2]);
                ack.put(out);
            }
        }
    }

    #[inline(always)]
    fn take(bytes: &mut &[u8]) -> Option<Confirmation> {
        match u8::take(bytes)? {
            0 => Some(Confirmation::ReadIndex),
            1 => Field::take(bytes).map(Confirmation::FollowerAsked),
            2 => Field::take(bytes).map(Confirmation::AckRequired),
            _ => None,
        }
    }
}

impl Field<'_> for ReadPass {
    fn put(&self, out: &mut impl Sink) {
        match self {
            ReadPass::Alone => out.put(&[0]),
            ReadPass::First => out.put(&[1]),
            ReadPass::Second => out.put(&[2]),
            ReadPass::GuardCheck => out.put(&[3]),
            ReadPass::Expiring(through) => {
                out.put(&[4]);
                through.put(out);
            }
        }
    }

    fn take(bytes: &mut &[u8]) -> Option<ReadPass> {
        match u8::take(bytes)? {
            0 => Some(ReadPass::Alone),
            1 => Some(ReadPass::First),
            2 => Some(ReadPass::Second),
            3 => Some(ReadPass::GuardCheck),
            4 => Field::take(bytes).map(ReadPass::Expiring),
            _ => None,
        }
    }
}

/// A field that always has the same size, and of which any bytes make sense.
pub trait Item: for<'a> Field<'a> {
    /// That size.
    const BYTES: usize;
}

impl Item for Slot {
    const BYTES: usize = 2;
}

impl Item for GroupId {
    const BYTES: usize = 2;
}

impl Item for ShardAck {
    const BYTES: usize = 26;
}

impl Item for Member {
    const BYTES: usize = 6;
}

/// A list in a flat record. It borrows its writer's items, or else its reader's bytes.
#[derive(Clone, Copy)]
pub struct List<'a, T> {
    items: &'a [T],
    bytes: &'a [u8],
}

impl<'a, T: Item> List<'a, T> {
    /// A list of these items.
    #[inline]
    pub fn of(items: &'a [T]) -> List<'a, T> {
        List { items, bytes: &[] }
    }

    /// How many items it has.
    #[inline]
    pub fn len(&self) -> usize {
        self.items.len() + self.bytes.len() / T::BYTES
    }

    /// Whether it has none.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Its items.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = T> + Clone + use<'a, T> {
        let List { mut items, mut bytes } = *self;
        std::iter::from_fn(
            #[inline(always)]
            move || match bytes.split_off(..T::BYTES) {
                Some(mut item) => T::take(&mut item),
                None => items.split_off_first().copied(),
            },
        )
    }

    /// A copy of them.
    pub fn to_vec(&self) -> Vec<T> {
        let mut items = Vec::with_capacity(self.len());
        items.extend(self.iter());
        items
    }
}

impl<'a, T: Item> Field<'a> for List<'a, T> {
    #[inline(always)]
    fn put(&self, out: &mut impl Sink) {
        (self.items.len().wrapping_mul(T::BYTES).wrapping_add(self.bytes.len()) as u32).put(out);
        for item in self.items {
            item.put(out);
        }
        if !self.bytes.is_empty() {
            out.put(self.bytes);
        }
    }

    #[inline(always)]
    fn take(bytes: &mut &'a [u8]) -> Option<List<'a, T>> {
        let bytes: &[u8] = Field::take(bytes)?;
        bytes.len().is_multiple_of(T::BYTES).then_some(List { items: &[], bytes })
    }
}

impl<T: Item + fmt::Debug> fmt::Debug for List<'_, T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

/// A set of keys in a flat record. It borrows its writer's set, or else its reader's bytes.
#[derive(Debug, Clone, Copy)]
pub struct Names<'a> {
    set: Option<&'a BTreeSet<Blob>>,
    bytes: &'a [u8],
}

impl<'a> Names<'a> {
    /// These keys.
    pub fn of(set: &'a BTreeSet<Blob>) -> Names<'a> {
        Names { set: Some(set), bytes: &[] }
    }

    /// The keys. A peer may have sent them in any order.
    pub fn iter(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let mut bytes = self.bytes;
        let written = self.set.into_iter().flatten().map(|name| &name[..]);
        written.chain(std::iter::from_fn(move || Field::take(&mut bytes)))
    }

    /// A copy of them.
    pub fn to_set(&self) -> BTreeSet<Blob> {
        self.iter().map(Blob::new).collect()
    }
}

impl<'a> Field<'a> for Names<'a> {
    #[cold]
    fn put(&self, out: &mut impl Sink) {
        (self.iter().map(|name| size_of_field(&name)).sum::<usize>() as u32).put(out);
        self.iter().for_each(|name| name.put(out));
    }

    #[cold]
    fn take(bytes: &mut &'a [u8]) -> Option<Names<'a>> {
        let bytes: &[u8] = Field::take(bytes)?;
        let mut rest = bytes;
        while !rest.is_empty() {
            <&[u8]>::take(&mut rest)?;
        }
        Some(Names { set: None, bytes })
    }
}
