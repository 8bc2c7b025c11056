//! Checks a sorted set's tree against itself and against the members' rows.
//!
//! Each fact is stored twice: an entry in a leaf and in its member's row, and a node's size in the node and in
//! its parent. A hash of each is added for one and taken away for the other, so a sound set's sum is zero.
//! A note in the tail stands for the changes that it will make to the leaves.

use xxhash_rust::xxh3::xxh3_64;

use super::{
    Header,
    node::{self, Branch, NodeRow},
    notes::Note,
};
use crate::{Blob, codec, collections::FieldKey};

#[derive(Default)]
pub struct Audit {
    sum: u64,
    root: u64,
    members: u64,
    /// Of the branch whose counts are the next row.
    bounds: Blob,
}

fn hash_of_node(number: u64, count: u64) -> u64 {
    xxh3_64([number, count].map(u64::to_le_bytes).as_flattened())
}

impl Audit {
    pub fn add(&mut self, row: &FieldKey, value: &[u8]) {
        let bounds = std::mem::take(&mut self.bounds);
        if row.place >= node::FIRST_MEMBER_PLACE.into() {
            self.members = self.members.wrapping_add(1);
            self.sum = self.sum.wrapping_add(xxh3_64(&[value, &row.name].concat()));
            return;
        }
        if row.place == node::TAIL_PLACE.into() {
            for (entry, joins) in Note::parse(value).iter().flat_map(Note::edits) {
                let sign = if joins { u64::MAX } else { 1 };
                self.members = self.members.wrapping_add(sign);
                self.sum = self.sum.wrapping_add(xxh3_64(&entry).wrapping_mul(sign));
            }
            return;
        }
        let Ok((number, kind)) = codec::decode::<(u64, u8)>(&row.name) else {
            self.root = codec::decode(value).map_or(u64::MAX, |header: Header| header.root());
            return;
        };
        let mut count = 0u64;
        let mut claim = |hash: u64, entries: u64| {
            (self.sum, count) = (self.sum.wrapping_sub(hash), count.saturating_add(entries));
        };
        if kind == NodeRow::Leaf as u8 {
            node::entries(value).for_each(|entry| claim(xxh3_64(entry), 1));
        } else if kind == NodeRow::Counts as u8 {
            let branch = Branch { bounds, counts: value.into() };
            branch.children().for_each(|it| claim(hash_of_node(it.number, it.count), it.count));
        } else {
            self.bounds = value.into();
            return;
        }
        self.sum = self.sum.wrapping_add(hash_of_node(number, count));
    }

    pub fn is_sound(&self) -> bool {
        self.sum == hash_of_node(self.root, self.members)
    }
}
