//! What a request has seen of expiry, so that it never sees half of some keys that expire together.

use tallyport_model::{
    Clock,
    step::{KeyspaceOp, Lifetimes, Op, UnixMillis},
};

use super::{clocks, steps::covers};
use crate::{
    eval::plan::Plan,
    ids::KeyId,
    limits::census::DENSE_EXPIRY_MILLIS,
    mvcc::{cache::Cache, census::ReadPoint},
};

/// Whether a read counts keys just after one has expired, so that another will probably go before it ends.
pub fn is_likely_torn(swept: Option<UnixMillis>, seen: Lifetimes, cache: &Cache) -> bool {
    let since = swept
        .zip(cache.census.expired_through(None))
        .map(|(now, expired)| now.saturating_sub(expired));
    seen.soonest.and(seen.expired).is_some() && since.is_some_and(|it| it < DENSE_EXPIRY_MILLIS)
}

/// What a plan sees of expiry. If it counts keys, all whose time is before `swept` must have gone.
pub fn seen_by(
    plan: &Plan,
    point: ReadPoint,
    swept: Option<UnixMillis>,
    cache: &Cache,
    clock: &Clock,
) -> Lifetimes {
    let census = &cache.census;
    let mut seen = Lifetimes { soonest: swept, expired: None };
    let note_key = |id: KeyId, seen: &mut Lifetimes| {
        let meta = match cache[id].version <= point.at {
            true => Some(cache[id].meta),
            false => cache.rewind_to(id, point).map(|then| then.meta),
        };
        seen.note_found(meta.and_then(|meta| meta.expires).map(i64::from));
        seen.expired = seen.expired.max(census.expired_by(id, point.at));
    };
    for (step, id) in plan.steps_with_keys() {
        match step.op {
            // These do the same whether or not their key has expired.
            Op::Set { field: None, .. } | Op::Delete { field: None } if !step.answered => continue,
            Op::Keyspace(KeyspaceOp::Flush { .. }) => continue,
            Op::Keyspace(KeyspaceOp::Count) => {
                seen.note_found(census.unseen(point).and_then(|unseen| unseen.soonest));
            }
            Op::Keyspace(op @ KeyspaceOp::Created { since, .. }) => {
                let created = census.created(since).into_iter().flat_map(|(keys, _)| keys);
                created.filter(|&id| covers(op, id, cache)).for_each(|id| note_key(id, &mut seen));
            }
            _ => {
                note_key(id, &mut seen);
                continue;
            }
        }
        seen.expired = seen.expired.max(census.any_expired_by(point.at));
    }
    seen.soonest = seen.soonest.filter(|&time| !clocks::is_far_off(time, clock));
    // Clocks that were fast must not have every later request wait for the time that they showed.
    seen.expired = seen.expired.map(|time| clocks::if_credible(time, clock));
    seen
}
