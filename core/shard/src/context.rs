//! What a leader lends to the parts of it that stand outside the commit protocol.

use tallyport_model::{
    Address,
    control::ControlResponse,
    protocol::{RequestId, ToCoordinator},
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
    pub request_id: RequestId,
}

impl Caller {
    /// The effect that answers the caller with this report.
    pub fn reply(self, response: ControlResponse) -> Effect {
        let message =
            ToCoordinator::Control { request_id: self.request_id, response: Box::new(response) };
        Effect::Reply { to: self.from, message }
    }
}
