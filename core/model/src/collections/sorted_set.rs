//! Sorted sets: a row for each member's score, and a tree that keeps the members in order.

mod audit;
mod node;
mod notes;
mod reads;
mod score;
mod spelling;
mod step;
mod tree;
mod writes;

pub(super) use self::audit::Audit;
use smallvec::smallvec;

use self::{
    reads::{listing, narrow},
    tree::Tree,
};
pub use self::{score::Score, step::*, tree::Header};
use super::{Access, CollectionKind, FieldKey, Footprint, OrderedKind, Rows, tail};
use crate::{
    Blob,
    step::{Output, Reason},
};

/// The most members that one step returns.
pub const MAX_LISTED: u64 = 1 << 20;
/// The most different members that one step draws at random.
pub const MAX_SAMPLED: u64 = 100_000;

/// The kind of collection.
pub struct SortedSet;

#[cfg(test)]
tallyport_golden::stored_types!(SortedSetStep, Header, notes::Note);

impl OrderedKind for SortedSet {
    const KIND: CollectionKind = CollectionKind::numbered(2);
    const TYPE_NAME: &'static str = "zset";
    const TAIL: Option<u32> = Some(node::TAIL_PLACE);
    type Step = SortedSetStep;
    type Header = Header;

    fn access(step: &SortedSetStep) -> Access {
        use SortedSetStep::*;
        match step {
            Add { .. } | Increment { .. } => Access::Write,
            Remove(_) | RemoveSpan(_) | Pop { .. } => Access::Remove,
            Operand { among: None } => Access::ReadAll,
            Guard(..) => Access::Guard,
            Score(_) | Rank(..) | Count(_) | List { .. } | Sample { .. } => Access::Read,
            Page(_) | PageEnd(_) | Operand { .. } | OperandSize => Access::Read,
        }
    }

    fn also_reads(step: &SortedSetStep) -> Option<CollectionKind> {
        matches!(step, SortedSetStep::Operand { .. } | SortedSetStep::OperandSize)
            .then_some(CollectionKind::SET)
    }

    fn footprint(step: SortedSetStep) -> Option<Footprint> {
        use SortedSetStep::*;
        let removes = matches!(step, Remove(_));
        let members = match step {
            Add { members, .. } => members.into_iter().map(|(_, member)| member).collect(),
            Remove(members) => members.into(),
            Increment { member, .. } | Score(member) | Guard(member, _) => smallvec![member],
            _ => return None,
        };
        Some(Footprint { kind: SortedSet::KIND, members, removes })
    }

    fn spare_members(
        header: &mut Header,
        rows: &mut dyn Rows,
        removes: bool,
    ) -> Result<Option<u64>, Reason> {
        // mutant: restored_notes_are_merged_first
        if tail::is_ahead(node::TAIL_PLACE, rows)? {
            return Ok(None);
        }
        Ok(if removes { Tree { header, rows }.size_with_tail()?.checked_sub(1) } else { Some(0) })
    }

    fn merge_tail(header: &mut Header, rows: &mut dyn Rows, most: usize) -> Result<usize, Reason> {
        Tree { header, rows }.merge_tail(most)
    }

    fn run(
        step: SortedSetStep,
        header: &mut Header,
        rows: &mut dyn Rows,
    ) -> Result<Output, Reason> {
        let mut tree = Tree { header, rows };
        if step.needs_order() && !tree.is_plain_set() {
            // mutant: order_needs_tail
            tree.merge_tail(usize::MAX)?;
        }
        let number = |count: u64| Output::Integer(count as i64);
        let text = |score: Option<Score>| score.map_or(Output::Nil, |it| Output::String(it.text()));
        Ok(match step {
            SortedSetStep::Add { members, only, counts_changes } => {
                number(tree.add(members, only, counts_changes)?)
            }
            SortedSetStep::Increment { member, amount, only } => {
                text(tree.increment(member, amount, only)?)
            }
            SortedSetStep::Remove(members) => number(tree.remove(members)?),
            SortedSetStep::RemoveSpan(span) => {
                let ranks = tree.ranks(&span, End::Lowest)?;
                number(tree.remove_ranks(ranks)?)
            }
            SortedSetStep::Pop { from, count } => {
                let ranks = narrow(0..tree.size()?, from, 0, count);
                listing(tree.take(ranks, from)?.iter(), true)?
            }
            SortedSetStep::Score(member) => text(tree.score(&node::member_row(member))?),
            SortedSetStep::Rank(from, member) => {
                tree.rank_of_member(from, member)?.map_or(Output::Nil, number)
            }
            SortedSetStep::Count(span) => {
                let ranks = tree.ranks(&span, End::Lowest)?;
                number(ranks.end - ranks.start)
            }
            SortedSetStep::List { span, from, offset, limit, with_scores } => {
                let ranks = narrow(tree.ranks(&span, from)?, from, offset, limit);
                listing(tree.entries(ranks, from)?.iter(), with_scores)?
            }
            SortedSetStep::Sample { count, seed } => tree.sample(count, seed)?,
            SortedSetStep::Page(cursor) => listing(tree.page(cursor)?.0.iter(), true)?,
            SortedSetStep::PageEnd(cursor) => number(tree.page(cursor)?.1.into()),
            SortedSetStep::Operand { among } => listing(tree.operand(among)?.iter(), true)?,
            SortedSetStep::OperandSize if tree.is_plain_set() => number(tree.rows.count()),
            SortedSetStep::OperandSize => number(tree.size()?),
            SortedSetStep::Guard(member, test) => {
                let score = tree.score(&node::member_row(member))?;
                test.holds(score).then_some(Output::Nil).ok_or(Reason::Guard)?
            }
        })
    }

    fn member(row: &FieldKey) -> Option<&[u8]> {
        (row.place >= node::FIRST_MEMBER_PLACE.into()).then_some(&row.name)
    }

    fn show(value: &Blob) -> Blob {
        Score::split(value).map_or_else(|| value.clone(), |(score, _)| score.text())
    }
}

impl SortedSetStep {
    /// Whether it asks anything of the tree. A write to a member only changes that.
    fn needs_order(&self) -> bool {
        use SortedSetStep::*;
        let names_members = matches!(self, Add { .. } | Increment { .. } | Remove(_));
        !names_members && !matches!(self, Score(_) | Guard(..) | Operand { among: Some(_) })
    }
}
