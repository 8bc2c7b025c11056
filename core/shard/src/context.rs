//! What a leader lends to the parts of it that stand outside the commit protocol.

use tallyport_model::{
    Address,
    control::ControlResponse,
    protocol::{Attempt, ToCoordinator},
};

use crate::{Effect, Tuning, mvcc::cache::Cache, outbox::Outbox};

/// Pins, pinned reads and restores own their state, and reach the rest of the leader through this.
pub struct Context<'a> {
    pub tuning: &'a Tuning,
    pub cache: &'a mut Cache,
    pub outbox: &'a mut Outbox,
}

/// Who sent a control request or a scan.
#[derive(Clone, Copy)]
pub struct Caller {
    pub from: Address,
    pub call: Attempt,
}

impl Caller {
    /// The effect that answers the caller with this report.
    pub fn reply(self, response: ControlResponse) -> Effect {
        let message = ToCoordinator::Control { call: self.call, response: Box::new(response) };
        Effect::Reply { to: self.from, message }
    }
}
