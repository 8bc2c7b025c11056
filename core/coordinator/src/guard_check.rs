//! Refusing a waiting transaction as soon as one of its guards is false.
//!
//! A transaction may wait long for contended keys, only to fail on a guard that was false all along.
//! So while it waits, its guards are tried by a read that waits for no lock, at first at once and then each time
//! that its age has doubled. A guard that fails in a read fails the transaction, which is then
//! ordered at the moment of that read. A guard that passes proves nothing, and is tried again when
//! the transaction runs.

use std::time::Duration;

use tallyport_model::{
    HashSet, Instant,
    step::{Fault, Output, Reason, Step},
};

/// Checks that find nothing wrong are wasted, so only this many are made in a second, or in a burst.
const WASTED_PER_SECOND: u32 = 250;
const WASTED_IN_A_BURST: u32 = 512;

/// A token bucket that bounds the checks of one coordinator.
#[derive(Default)]
pub struct CheckBudget {
    /// When the bucket will be full again.
    full_at: Instant,
}

impl CheckBudget {
    const COST: Duration = Duration::from_nanos(1_000_000_000 / WASTED_PER_SECOND as u64);

    pub fn try_spend(&mut self, now: Instant) -> bool {
        let is_affordable = self.full_at - now < CheckBudget::COST * WASTED_IN_A_BURST;
        if is_affordable {
            self.full_at = self.full_at.max(now) + CheckBudget::COST;
        }
        is_affordable
    }

    /// A check has ended a transaction, which suggests that others will too. It earns two more.
    pub fn reward(&mut self) {
        self.full_at.0 = self.full_at.0.saturating_sub(2 * CheckBudget::COST.as_nanos() as u64);
    }
}

/// The guards and watches among one shard's steps that no earlier step can affect, as a read.
pub fn conditions(steps: &[Step]) -> Vec<Step> {
    let (mut written, mut conditions) = (HashSet::default(), Vec::new());
    for step in steps {
        if step.op.writes() {
            written.insert(&step.key);
        } else if step.is_condition() && !written.contains(&step.key) {
            conditions.push(Step { answered: true, ..step.clone() });
        }
    }
    conditions
}

/// The first of a shard's [`conditions`] that a read found to be false.
pub fn first_failure(steps: &[Step], outputs: &[Output]) -> Option<Fault> {
    let is_false =
        |output: &Output| matches!(output, Output::Failed(Reason::Guard | Reason::Watch));
    let place = outputs.iter().position(is_false)?;
    let Output::Failed(reason) = outputs[place] else { return None };
    Some(Fault { reason, position: conditions(steps).get(place)?.position })
}
