//! The check that keeps `TIME` in order along the commits on one field or member.
//!
//! Many scripts must be able to write different fields or members of one key at once, so a key that they
//! write unseen is not checked by its version. Their transactions carry their times to its leader instead.

use serde::{Deserialize, Serialize};

use super::{Lifetime, Op, ScriptOp, Step, WriteOp};
use crate::{
    Blob, Timestamp, codec,
    collections::{
        CollectionOp, OrderedKind,
        sorted_set::{SortedSet, SortedSetStep},
    },
};

/// Fails its transaction as [outdated](super::Reason::Outdated) if that would change a field or member
/// of this key which has been written after `since`, unless by a transaction with an earlier `time`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timed {
    /// That of a write to the key, so that no more is locked.
    pub field: Option<Blob>,
    /// The timestamp of a read from before the time was taken. No commit up to it had a later time.
    pub since: Timestamp,
    /// What the transaction was told.
    pub time: Timestamp,
}

/// Which fields or members a step may write. Unless it is known better, that is any.
#[derive(Debug, PartialEq, Eq)]
pub enum Reach {
    /// None.
    Nothing,
    /// It adds to this one, and adds give the same sum in any order.
    Adds(Blob),
    /// It sets or removes these.
    Names(Vec<Blob>),
    /// It creates those of these that are missing. The first comer wins, so its order matters even
    /// where it changes nothing.
    Claims(Vec<Blob>),
    /// Any.
    Any,
}

impl Step {
    /// The check that it is, if it is one.
    pub fn timed(&self) -> Option<&Timed> {
        if let ScriptOp::Timed(timed) = self.script_op()? { Some(timed) } else { None }
    }

    /// What it may write within its key.
    pub fn reach(&self) -> Reach {
        let edit = if let Op::WriteOp { edit, .. } = &self.op { Some(&**edit) } else { None };
        match (&self.op, edit, self.op.field().cloned()) {
            (op, ..) if !op.writes() => Reach::Nothing,
            (Op::Keyspace(_) | Op::Script(_) | Op::Add { field: None, .. }, ..) => Reach::Nothing,
            (_, Some(WriteOp::Expire { lifetime, .. }), _) => {
                if matches!(lifetime, Lifetime::Over(_)) { Reach::Any } else { Reach::Nothing }
            }
            (Op::Add { .. }, _, Some(field))
            | (_, Some(WriteOp::AddLongDouble { .. }), Some(field)) => Reach::Adds(field),
            (_, Some(WriteOp::Store { if_exists: Some(false), .. }), Some(field)) => {
                Reach::Claims(vec![field])
            }
            (.., Some(field)) => Reach::Names(vec![field]),
            (Op::Collection(op), ..) => reach_in_collection(op),
            _ => Reach::Any,
        }
    }
}

fn reach_in_collection(op: &CollectionOp) -> Reach {
    let CollectionOp::Step { kind: SortedSet::KIND, step, .. } = op else { return Reach::Any };
    match codec::decode(step) {
        Ok(SortedSetStep::Add { members, only, .. }) => {
            let names = members.into_iter().map(|(_, member)| member).collect();
            if only.existing == Some(false) { Reach::Claims(names) } else { Reach::Names(names) }
        }
        Ok(SortedSetStep::Increment { member, only, .. }) => match only.existing {
            Some(false) => Reach::Claims(vec![member]),
            _ => Reach::Adds(member),
        },
        Ok(SortedSetStep::Remove(members)) => Reach::Names(members),
        _ => Reach::Any,
    }
}
