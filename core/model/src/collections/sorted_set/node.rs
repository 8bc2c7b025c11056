//! The rows of a sorted set. They are stored, so none of this may change.
//!
//! ```text
//! place                name       value
//! 0                               the header: the root's number, the height, the last number given out
//! 1 + number % 2^30    number 0   a leaf: its entries in order, each after its length
//! 1 + number % 2^30    number 1   a branch: each child's lower bound, after its length, and number
//! 1 + number % 2^30    number 2   how many entries lie beneath each child of that branch
//! 2^30 + 1             a position a note in the tail: a member's old score, its new score and its name
//! 2^31 | hash          member     the member's score
//! ```
//!
//! An *entry* is a score's bytes and then its member. A branch's counts change with nearly every write
//! and its bounds seldom do, which is why they have a row each.

use smallvec::SmallVec;

use super::Score;
use crate::{
    Blob, codec,
    collections::FieldKey,
    step::{self, Reason},
};

/// Members lie at this place and above, in the order of a hash, so that a number can be a scan's cursor.
pub const FIRST_MEMBER_PLACE: u32 = 1 << 31;
const NODE_PLACES: u64 = 1 << 30;
pub const TAIL_PLACE: u32 = NODE_PLACES as u32 + 1;

/// Which of a node's rows is meant.
#[derive(Clone, Copy)]
pub enum NodeRow {
    Leaf = 0,
    Bounds = 1,
    Counts = 2,
}

impl NodeRow {
    /// The rows of a node at this height, where a leaf's is 0.
    pub fn at_height(height: u8) -> &'static [NodeRow] {
        if height == 0 { &[NodeRow::Leaf] } else { &[NodeRow::Bounds, NodeRow::Counts] }
    }

    /// Nodes have different places so that finding one seldom compares names.
    pub fn of(self, number: u64) -> FieldKey {
        let mut name = [0; 11];
        let name = postcard::to_slice(&(number, self as u8), &mut name).expect("a number fits");
        FieldKey { place: 1 + number % NODE_PLACES, name: Blob::new(name) }
    }
}

pub fn member_row(member: Blob) -> FieldKey {
    FieldKey::new(FIRST_MEMBER_PLACE | step::place(&member), member)
}

pub fn entry(score: Score, member: &[u8]) -> Blob {
    let mut entry = SmallVec::<[u8; 64]>::from_slice(&score.to_bytes());
    entry.extend_from_slice(member);
    Blob::new(&entry)
}

/// The score and the member of an entry, or the score in a member's row.
pub fn parse_entry(entry: &[u8]) -> Result<(Score, &[u8]), Reason> {
    Score::split(entry).ok_or(Reason::Error)
}

/// The entries of a leaf.
pub fn entries(mut leaf: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || codec::take_bytes(&mut leaf))
}

/// A node, as its parent knows it.
#[derive(Clone, Default)]
pub struct Child<Bound> {
    /// No entry beneath it is below this, and every entry beneath its elder siblings is. A first child's
    /// is stored empty.
    pub low: Bound,
    pub number: u64,
    pub count: u64,
}

/// The two rows of a branch.
pub struct Branch {
    pub bounds: Blob,
    pub counts: Blob,
}

impl Branch {
    pub fn of(children: &[Child<Blob>]) -> Branch {
        let mut bounds = Vec::with_capacity(16 * children.len());
        for (index, child) in children.iter().enumerate() {
            codec::put_bytes(if index == 0 { &[] } else { &child.low }, &mut bounds);
            codec::put_number(child.number, &mut bounds);
        }
        let counts = pack_counts(children.iter().map(|child| child.count));
        Branch { bounds: Blob::new(&bounds), counts }
    }

    #[inline]
    pub fn children(&self) -> impl Iterator<Item = Child<&[u8]>> {
        let mut bounds = &*self.bounds;
        counts(&self.counts).map_while(move |count| {
            let low = codec::take_bytes(&mut bounds)?;
            Some(Child { low, number: take_number(&mut bounds)?, count })
        })
    }
}

impl Child<&[u8]> {
    pub fn kept(&self) -> Child<Blob> {
        Child { low: self.low.into(), number: self.number, count: self.count }
    }
}

#[inline]
pub fn counts(mut row: &[u8]) -> impl Iterator<Item = u64> {
    std::iter::from_fn(move || take_number(&mut row))
}

pub fn pack_counts(counts: impl Iterator<Item = u64>) -> Blob {
    let mut row = Vec::with_capacity(256);
    counts.for_each(|count| codec::put_number(count, &mut row));
    Blob::new(&row)
}

/// Rows may come from a backup that was tampered with, so no sum of counts may overflow.
pub fn total(counts: impl Iterator<Item = u64>) -> u64 {
    counts.fold(0, u64::saturating_add).min(i64::MAX as u64)
}

/// One path through a tree reads some hundreds of numbers, so the short ones are spared a call.
#[inline]
fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let digit = |byte: u8, place: u32| u64::from(byte & 0x7f) << (7 * place);
    let (number, rest) = match **bytes {
        [a @ ..0x80, ref rest @ ..] => (digit(a, 0), rest),
        [a, b @ ..0x80, ref rest @ ..] => (digit(a, 0) | digit(b, 1), rest),
        [a, b, c @ ..0x80, ref rest @ ..] => (digit(a, 0) | digit(b, 1) | digit(c, 2), rest),
        _ => postcard::take_from_bytes(bytes).ok()?,
    };
    *bytes = rest;
    Some(number)
}
