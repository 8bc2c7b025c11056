//! Lifetimes that count from now, as that of `SET ... EX` does, compiled without a read phase.
//!
//! The node tells a session the time before it runs any command. A plan counts its lifetimes from that
//! *origin*, and if its request starts later they are postponed by the difference. Every other use of the
//! time needs a [read phase](super::read_phase), so all the expiries of such a plan are to be postponed.

use tallyport_model::{
    request::Request,
    step::{Lifetime, Op, Step, Steps, StepsRef, UnixMillis, WriteOp},
};

use super::Plan;
use crate::error::Result;

impl Plan {
    /// The latest that the time can be, for a lifetime to count from.
    pub fn origin_of_lifetime(&mut self) -> Result<UnixMillis> {
        let Some(origin) = self.origin else { return Ok(self.now()?[1]) };
        self.has_lifetime = true;
        Ok(origin)
    }

    /// The time from which its lifetimes count, if it has any.
    #[inline]
    pub fn used_origin(&self) -> Option<UnixMillis> {
        self.origin.filter(|_| self.has_lifetime)
    }

    /// Makes its lifetimes count from this time instead.
    pub fn move_origin(&mut self, to: UnixMillis) {
        if let Some(millis) = self.used_origin().map(|from| to - from).filter(|it| *it != 0) {
            self.flat = postponed(self.flat.view(), millis);
            self.steps.iter_mut().for_each(|Step { op, .. }| postpone_op(op, millis));
            self.origin = Some(to);
        }
    }
}

/// Makes a request's lifetimes end so much later.
pub fn postpone(request: &mut Request, millis: UnixMillis) {
    if let Request::Write { steps, .. } = request
        && millis != 0
    {
        *steps = postponed(steps.view(), millis);
    }
}

fn postponed(steps: StepsRef, millis: UnixMillis) -> Steps {
    let mut later = Steps::with_capacity(steps.as_bytes().len());
    append_postponed(&mut later, steps, millis);
    later
}

/// Copies steps, and makes their lifetimes end so much later.
#[inline(never)]
pub fn append_postponed(to: &mut Steps, steps: StepsRef, millis: UnixMillis) {
    for step in steps {
        let Some(mut op) = step.rare_op() else {
            to.push_ref(step);
            continue;
        };
        postpone_op(&mut op, millis);
        to.push_op(step.slot(), step.key(), &op, step.position(), step.answered());
    }
}

fn postpone_op(op: &mut Op, millis: UnixMillis) {
    if let Op::WriteOp { edit, .. } = op
        && let WriteOp::Store { lifetime, .. } | WriteOp::Expire { lifetime, .. } = &mut **edit
        && let Lifetime::Until(at) = lifetime
    {
        // mutant: lifetime_is_not_postponed
        *at = at.saturating_add(millis);
    }
}
