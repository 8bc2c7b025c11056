//! Unions, intersections and differences, worked out on the node that was asked.

use serde::{Deserialize, Serialize};
use tallyport_model::step::{self, MAX_SORTED_FIELDS, Output};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetOp {
    Union,
    Inter,
    Diff,
}

impl SetOp {
    /// The members of the result: in byte order if they are few, as a shard would return them.
    pub fn of(self, sets: &[Output]) -> Vec<&[u8]> {
        if let [only] = sets {
            return pairs(only).map(|(member, _)| member).collect();
        }
        let numbered = sets.iter().zip(0u32..).flat_map(|(set, number)| {
            pairs(set).map(move |(member, _)| (step::place(member), member, number))
        });
        // Large sets arrive in this order already, so that sorting merely merges them.
        let mut all: Vec<_> = numbered.collect();
        all.sort();
        let by_member = all.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1));
        let wanted = by_member.filter(|copies| match self {
            SetOp::Union => true,
            SetOp::Inter => copies.len() == sets.len(),
            SetOp::Diff => matches!(copies, [(_, _, 0)]),
        });
        let mut members: Vec<_> = wanted.map(|copies| copies[0].1).collect();
        if members.len() <= MAX_SORTED_FIELDS {
            members.sort_unstable();
        }
        members
    }
}

/// A hash's fields with their values, or a set's members.
pub fn pairs(output: &Output) -> impl Iterator<Item = (&[u8], &[u8])> {
    let pairs = if let Output::Fields(pairs) = output { Some(pairs) } else { None };
    pairs.into_iter().flat_map(|pairs| pairs.iter())
}
