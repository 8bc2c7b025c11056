//! The clauses by which an operator can make a lost write to a set, a sorted set or a list again.

use tallyport_model::{
    Blob,
    collections::{
        List, OrderedKind, SortedSet,
        list::ListStep,
        sorted_set::{Only, SortedSetStep},
    },
    step::{Op, WriteOp},
};

/// The verb of the `TXN` clause for this write, and the words after its key, if there is such a clause.
pub fn member_clause(op: &Op) -> Option<(&'static str, Vec<Blob>)> {
    const ALWAYS: Only = Only { existing: None, greater: None };
    if let Op::WriteOp { edit, .. } = op {
        return match &**edit {
            WriteOp::Insert(member) => Some(("SADD", vec![member.clone()])),
            WriteOp::Remove(member) => Some(("SREM", vec![member.clone()])),
            _ => None,
        };
    }
    if let Some(ListStep::Append(element)) = List::step(op) {
        return Some(("RPUSH", vec![element]));
    }
    match SortedSet::step(op)? {
        SortedSetStep::Add { ref members, only: ALWAYS, .. }
            if let [(score, member)] = &members[..] =>
        {
            Some(("ZADD", vec![score.text(), member.clone()]))
        }
        SortedSetStep::Increment { member, amount, only: ALWAYS } => {
            Some(("ZINCRBY", vec![amount.text(), member]))
        }
        SortedSetStep::Remove(members) if members.len() == 1 => Some(("ZREM", members)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::collections::sorted_set::Score;

    use super::*;

    #[test]
    fn only_a_write_that_one_clause_repeats_exactly_has_a_clause() {
        let add = |count, existing| {
            let (members, only) =
                (vec![(Score::ONE, "ann".into()); count], Only { existing, greater: None });
            member_clause(&SortedSet::op(&SortedSetStep::Add {
                members,
                only,
                counts_changes: false,
            }))
        };
        assert_eq!(add(1, None), Some(("ZADD", vec![1.into(), "ann".into()])));
        assert_eq!([add(2, None), add(1, Some(true))], [None, None]);
    }
}
