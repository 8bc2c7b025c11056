//! The clauses by which an operator can make a lost write again.

use crate::{
    Blob,
    collections::{
        List, OrderedKind, SortedSet,
        list::ListStep,
        sorted_set::{Only, SortedSetStep},
    },
    step::{Op, Step, WriteOp},
};

/// A finding describes this many writes, and shows this much of each key and value.
pub const MAX_WRITES: usize = 16;
const MAX_SHOWN_BYTES: usize = 128;

/// A write as a `TXN` clause, or as `WRITE key` if `TXN` has no clause for it.
pub fn as_clause(step: &Step) -> String {
    let (verb, operand) = match &step.op {
        Op::Set { value, .. } => ("SET", format!(" {}", show(value))),
        Op::Add { amount, .. } => ("ADD", format!(" {amount}")),
        Op::Delete { .. } => ("DEL", String::new()),
        op if let Some((verb, operands)) = member_clause(op) => {
            (verb, operands.iter().map(|word| format!(" {}", show(word))).collect())
        }
        _ => return format!("WRITE {}", show(&step.key)),
    };
    match step.op.field() {
        Some(field) => format!("H{verb} {} {}{operand}", show(&step.key), show(field)),
        None => format!("{verb} {}{operand}", show(&step.key)),
    }
}

/// Bytes as one printable word, quoted if that is needed.
pub fn show(bytes: &[u8]) -> String {
    let shown = bytes[..bytes.len().min(MAX_SHOWN_BYTES)].escape_ascii();
    match bytes {
        _ if bytes.len() > MAX_SHOWN_BYTES => format!("\"{shown}\"..."),
        _ if bytes.is_empty() || !bytes.iter().all(u8::is_ascii_graphic) => format!("\"{shown}\""),
        _ => shown.to_string(),
    }
}

/// The first of these writes, and how many others there are.
pub fn abridge(mut writes: impl Iterator<Item = String>) -> Vec<String> {
    let mut shown: Vec<_> = writes.by_ref().take(MAX_WRITES).collect();
    let others = writes.count();
    shown.extend((others > 0).then(|| format!("and {others} more")));
    shown
}

/// The verb of the `TXN` clause for this write, and the words after its key, if there is such a clause.
fn member_clause(op: &Op) -> Option<(&'static str, Vec<Blob>)> {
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
    use crate::collections::sorted_set::Score;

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
