//! Which part of a collection a step depends on, so that steps on other parts need not wait for it.

use smallvec::{SmallVec, smallvec};

use super::{CollectionKind, CollectionOp, Layout, List, OrderedKind};
use crate::{
    Blob,
    step::{Op, ReadOp, WriteOp},
};

/// All that a step touches, if it sees no size, no rank and no range. It holds only for as long as the key
/// remains a collection of this kind.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Footprint {
    /// The kind that the step is for.
    pub kind: CollectionKind,
    /// The members that it reads or writes. An append has none.
    pub members: SmallVec<[Blob; 1]>,
    /// Whether it may remove them.
    pub removes: bool,
}

impl Op {
    /// Whether it appends to a list in the way that others can at the same time.
    pub fn is_append(&self) -> bool {
        matches!(self, Op::Collection(_))
            && self.footprint().is_some_and(|it| it.kind == List::KIND)
    }

    /// Its footprint, if it is on a set, a sorted set or a list, and does not need all of that.
    pub fn footprint(&self) -> Option<Footprint> {
        let (member, removes) = match self {
            Op::Collection(op) => {
                let CollectionOp::Step { kind, step, .. } = &**op else { return None };
                let Layout::Ordered { footprint, .. } = kind.definition().layout else {
                    return None;
                };
                return footprint(step);
            }
            Op::ReadOp(ReadOp::IsMember(member) | ReadOp::MemberGuard { member, .. }) => {
                (member, false)
            }
            Op::WriteOp { field: None, edit } => match &**edit {
                WriteOp::Insert(member) => (member, false),
                WriteOp::Remove(member) => (member, true),
                _ => return None,
            },
            _ => return None,
        };
        Some(Footprint { kind: CollectionKind::SET, members: smallvec![member.clone()], removes })
    }
}
