//! `RESTORE`, which makes a key from what Redis's `DUMP` has returned.

mod packed;
mod payload;
#[cfg(test)]
mod tests;

use tallyport_model::{
    collections::{
        CollectionKind, List, OrderedKind, SortedSet,
        list::{ListStep, Side},
        sorted_set::{Only, SortedSetStep},
    },
    step::{Conditions, Lifetime, Op, Test},
};

use self::payload::Value;
use super::expiry::{self, PX, PXAT};
use crate::{
    error::{Result, SYNTAX},
    plan::Plan,
    reply::ReplyFormat,
    resp::{Arguments, integer},
};

pub fn restore(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (key, mut options) = (&arguments[0], arguments.skip(3).iter());
    let (mut replaces, mut unit, mut has_hint) = (false, PX, false);
    while let Some(option) = options.next() {
        // No key is ever evicted, so the hints for eviction are only checked.
        let (most, complaint) = match &option.to_ascii_lowercase()[..] {
            b"replace" => {
                replaces = true;
                continue;
            }
            b"absttl" => {
                unit = PXAT;
                continue;
            }
            b"idletime" if !has_hint => (i64::MAX, "ERR Invalid IDLETIME value, must be >= 0"),
            b"freq" if !has_hint => (255, "ERR Invalid FREQ value, must be >= 0 and <= 255"),
            _ => return Err(SYNTAX.into()),
        };
        if !(0..=most).contains(&integer(options.next().ok_or(SYNTAX)?)?) {
            return Err(complaint.into());
        }
        has_hint = true;
    }
    let ttl = integer(&arguments[1])?;
    if ttl < 0 {
        return Err("ERR Invalid TTL value, must be >= 0".into());
    }
    let body = payload::verify(&arguments[2])?;
    // It may hold far more than was sent, and only a read phase accounts for that.
    plan.moment()?;
    let lifetime = (ttl > 0).then(|| unit.lifetime("restore", ttl, plan)).transpose()?;
    let (value, bytes) = payload::decode(body)?;
    let rows = match &value {
        Value::String(_) => 1,
        Value::List(items) | Value::Set(items) => items.len(),
        Value::Hash(fields) => fields.len(),
        Value::SortedSet(members) => members.len(),
    };
    let ops = ops_to_make(value);
    // A list or a sorted set is one step, but each of its rows repeats the key.
    plan.afford(ops.len() + 2, rows * key.len() + bytes)?;
    plan.apply(
        key,
        if replaces {
            Op::Delete { field: None }
        } else {
            Op::Guard { field: None, test: Test::Absent }
        },
    )?;
    // A key that came and went at once would break a watch on its name.
    if matches!(lifetime, Some(Lifetime::Over(_))) {
        return Ok(ReplyFormat::Restored);
    }
    let expiry = lifetime.map(|it| expiry::change(it, Conditions::default()));
    ops.into_iter().chain(expiry).try_for_each(|op| plan.apply(key, op))?;
    Ok(ReplyFormat::Restored)
}

fn ops_to_make(value: Value) -> Vec<Op> {
    match value {
        Value::String(value) => vec![Op::Set { field: None, value }],
        Value::Hash(fields) => {
            fields.into_iter().map(|(name, value)| Op::Set { field: Some(name), value }).collect()
        }
        Value::Set(members) => members
            .into_iter()
            .map(|it| CollectionKind::SET.op_to_copy(it, Default::default()))
            .collect(),
        Value::List(elements) => {
            vec![List::op(&ListStep::Push { side: Side::Right, elements, creates: true })]
        }
        Value::SortedSet(members) => {
            let step = SortedSetStep::Add { members, only: Only::default(), counts_changes: false };
            vec![SortedSet::op(&step)]
        }
    }
}
