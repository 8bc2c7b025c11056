//! Which locks some steps need. It is the same for flat steps and for owned ones.

use tallyport_model::{
    Blob, Threshold,
    step::{Op, OpRef, Step, StepRef},
};

use super::{LockId, LockRequest, Mode, escrow::Escrow};
use crate::ids::KeyId;

/// A request that names more fields of one hash than this locks the whole hash.
pub const MAX_FIELD_LOCKS: Threshold = Threshold::new(64, 4);

/// What the locks must know of a step. The methods are those of [`StepRef`].
pub trait Access<'a>: Copy {
    fn field(self) -> Option<&'a [u8]>;
    fn writes(self) -> bool;
    fn removes(self) -> bool;
    fn commutes(self) -> bool;
    fn position(self) -> u32;
    fn answered(self) -> bool;
    /// Its operation, if that only adds to an integer, bounds it or returns it.
    fn on_counter(self) -> Option<OpRef<'a>>;
}

impl<'a> Access<'a> for &'a Step {
    fn field(self) -> Option<&'a [u8]> {
        self.op.field().map(|name| &**name)
    }
    fn writes(self) -> bool {
        self.op.writes()
    }
    fn removes(self) -> bool {
        matches!(self.op, Op::Delete { .. })
    }
    fn commutes(self) -> bool {
        Step::commutes(self)
    }
    fn position(self) -> u32 {
        self.position
    }
    fn answered(self) -> bool {
        self.answered
    }
    fn on_counter(self) -> Option<OpRef<'a>> {
        OpRef::inline(&self.op).filter(|_| self.is_counter_operation())
    }
}

/// A flat step, with its operation.
impl<'a> Access<'a> for (StepRef<'a>, OpRef<'a>) {
    #[inline(always)]
    fn field(self) -> Option<&'a [u8]> {
        self.0.field()
    }
    #[inline(always)]
    fn writes(self) -> bool {
        self.0.writes()
    }
    #[inline(always)]
    fn removes(self) -> bool {
        matches!(self.1, OpRef::Delete { .. })
    }
    #[inline(always)]
    fn commutes(self) -> bool {
        self.0.commutes()
    }
    #[inline(always)]
    fn position(self) -> u32 {
        self.0.position()
    }
    #[inline(always)]
    fn answered(self) -> bool {
        self.0.answered()
    }
    #[inline(always)]
    fn on_counter(self) -> Option<OpRef<'a>> {
        self.0.is_counter_operation().then_some(self.1)
    }
}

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
