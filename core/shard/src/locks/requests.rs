//! Which locks some steps need. It is the same for flat steps and for owned ones.

use tallyport_model::Blob;

use super::{LockId, LockRequest, Mode, access::Access, escrow::Escrow};
use crate::{ids::KeyId, limits::requests::MAX_FIELD_LOCKS};

/// Adds the least that must be locked for the steps to stay true, in the order of `keys`, with the
/// receipt last. Each step comes with its key's place there. A hash whose fields are written is locked
/// whole if `is_indivisible` says so, which can ask whether the steps may remove a field.
#[inline]
pub fn add_requests<'a, S: Access<'a>>(
    steps: &mut [(u32, S)],
    (keys, receipt): (&[KeyId], Option<KeyId>),
    is_indivisible: impl Fn(KeyId, &dyn Fn() -> bool) -> bool,
    requests: &mut Vec<LockRequest>,
) {
    if !steps.is_sorted_by(|a, b| a.0 < b.0 || a.0 == b.0 && a.1.field() <= b.1.field()) {
        sort(steps);
    }
    let writes = |steps: &[(u32, S)]| steps.iter().any(|(_, step)| step.writes());
    let whole = |key, mode| LockRequest::new(LockId::whole(key), mode);

    for on_key in steps.chunk_by(|a, b| a.0 == b.0) {
        let (key, first) = (keys[on_key[0].0 as usize], on_key[0].1);
        let names_only_fields = first.field().is_some();
        let by_field = on_key.chunk_by(|a, b| a.1.field() == b.1.field());
        let removes = || on_key.iter().any(|(_, step)| step.removes());
        let is_whole = match names_only_fields {
            false => on_key[on_key.len() - 1].1.field().is_some(),
            true => {
                let most = MAX_FIELD_LOCKS.get();
                on_key.len() > most && by_field.clone().count() > most
                    || writes(on_key) && is_indivisible(key, &removes)
            }
        };
        if is_whole {
            requests.push(whole(key, Mode::unshared(writes(on_key))));
            continue;
        }
        if names_only_fields {
            // mutant: field_meets_key
            requests.push(whole(key, Mode::on_hash(writes(on_key))));
        }
        for steps in by_field {
            let lock = LockId { key, field: steps[0].1.field().map(Blob::new) };
            let mut request = LockRequest::for_no_steps(lock);
            steps.iter().for_each(|&(_, step)| request.include(step));
            requests.push(request);
        }
    }
    if let Some(key) = receipt {
        add_receipt_request(key, requests);
    }
}

/// The lock on an ID comes after all others.
#[cold]
pub fn add_receipt_request(key: KeyId, requests: &mut Vec<LockRequest>) {
    // mutant: receipt_claimed
    requests.push(LockRequest::new(LockId::whole(key), Mode::Exclusive));
}

impl LockRequest {
    /// The weakest request for a string or a field, which each step on that then strengthens.
    #[inline(always)]
    pub fn for_no_steps(lock: LockId) -> LockRequest {
        LockRequest { escrow: Some(Escrow::EMPTY), ..LockRequest::new(lock, Mode::Bound) }
    }

    /// Takes in the next step on its string or its field.
    #[inline(always)]
    pub fn include<'a>(&mut self, step: impl Access<'a>) {
        let writes = self.mode.writes() || step.writes();
        let commutes = self.mode.is_on_counter() && step.commutes();
        self.mode = if commutes { Mode::on_counter(writes) } else { Mode::unshared(writes) };
        self.is_guarded |= step.is_condition();
        if self.escrow.as_mut().and_then(|escrow| escrow.include(step)).is_none() {
            self.escrow = None;
        }
    }
}

/// The steps on one field keep their order.
#[inline(never)]
fn sort<'a, S: Access<'a>>(steps: &mut [(u32, S)]) {
    steps.sort_by_key(|&(place, step)| (place, step.field()));
}

/// Whether the steps that took these locks on one key use it, or this field of it, only as a counter.
/// Others may then share that.
#[inline]
pub fn only_adds(on_key: &[LockRequest], field: Option<&Blob>) -> bool {
    on_key.iter().any(|it| it.escrow.is_some() && it.lock.field.as_ref() == field)
}
