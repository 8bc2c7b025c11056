//! Intersections and differences that look members up in large sets, instead of reading those whole.
//!
//! Every member of the result is in one set, the *base*: the smallest for an intersection, and the
//! first for a difference. A first read learns the base's members. A second reads the base again, and
//! asks the large sets about each of those members. If the base has gained none meanwhile, that second
//! snapshot alone gives the result, so nothing is locked and the large sets may change as they like.

use tallyport_model::{
    Blob, HashSet,
    step::{Op, Output, ReadOp},
};

use crate::{
    error::Result,
    limits::{
        MAX_REQUEST_BYTES,
        member_lookup::{MAX_LOOKUPS, MAX_TRIES, MEMBERS_PER_LOOKUP},
    },
    plan::Plan,
    reply::SetOp,
    resp::Arguments,
};

/// The result's members, unless the sets had better be read whole.
pub fn combine(operation: SetOp, keys: Arguments, plan: &mut Plan) -> Result<Option<Vec<Blob>>> {
    let sizes = plan.read(keys.iter().map(|key| (key, Op::ReadOp(ReadOp::Cardinality))))?;
    let size =
        |place: &usize| if let Output::Integer(it) = sizes[*place] { it as usize } else { 0 };
    let base = match operation {
        SetOp::Inter => (0..keys.len()).min_by_key(size).unwrap_or(0),
        SetOp::Diff => 0,
        SetOp::Union => return Ok(None),
    };
    let is_large: Vec<_> =
        (0..keys.len()).map(|place| size(&place) > MEMBERS_PER_LOOKUP * size(&base)).collect();
    let large_keys = || keys.iter().zip(&is_large).filter(|(_, is_large)| **is_large);
    let is_worth_it = |members: usize| {
        let key_bytes: usize = large_keys().map(|(key, _)| key.len()).sum();
        members * large_keys().count() <= MAX_LOOKUPS && members * key_bytes < MAX_REQUEST_BYTES / 2
    };
    if large_keys().count() == 0 || !is_worth_it(size(&base)) {
        return Ok(None);
    }
    let mut candidates = members(&plan.read([(&keys[base], Op::ReadOp(ReadOp::Members))])?[0]);
    for _ in 0..MAX_TRIES {
        if !is_worth_it(candidates.len()) {
            break;
        }
        let sets = read_sets(keys, &is_large, &candidates, plan)?;
        let (asked, current) = (HashSet::from_iter(candidates), members(&sets[base]));
        if current.iter().all(|member| asked.contains(member)) {
            return Ok(Some(operation.of(&sets).into_iter().map(Blob::new).collect()));
        }
        candidates = current;
    }
    Ok(None)
}

/// The sets in one snapshot: the small ones whole, and the large ones as far as they hold `candidates`.
fn read_sets(
    keys: Arguments,
    is_large: &[bool],
    candidates: &[Blob],
    plan: &mut Plan,
) -> Result<Vec<Output>> {
    let mut reads = Vec::new();
    for (key, &is_large) in keys.iter().zip(is_large) {
        // Counting a large set shows that it still is a set, even if there is nothing to look up.
        reads.push((key, Op::ReadOp(if is_large { ReadOp::Cardinality } else { ReadOp::Members })));
        let looked_up = candidates.iter().filter(|_| is_large);
        reads.extend(looked_up.map(|member| (key, Op::ReadOp(ReadOp::IsMember(member.clone())))));
    }
    let mut outputs = plan.read(reads)?.into_iter();
    let set = |&is_large: &bool| {
        let whole = outputs.next().expect("each read has an output");
        if !is_large {
            return whole;
        }
        let found = candidates.iter().filter(|_| outputs.next() == Some(Output::Integer(1)));
        Output::Fields(found.map(|member| (&**member, &[][..])).collect())
    };
    Ok(is_large.iter().map(set).collect())
}

fn members(set: &Output) -> Vec<Blob> {
    SetOp::Union.of(std::slice::from_ref(set)).into_iter().map(Blob::new).collect()
}
