//! What a leader lends to the parts of it that stand outside the commit protocol.

use tallyport_model::{
    Address,
    control::ControlResponse,
    protocol::{RequestId, ToCoordinator},
};

use crate::{
    Tuning,
    mvcc::cache::Cache,
    outbox::{Letter, Outbox},
    txn::{intents::Intents, records::TxnRecords},
};

/// History, pins, restores and scans own their state, and reach the rest of the leader through this.
/// It has no locks and no parked requests, so nothing that a part does can run another request.
pub struct Context<'a> {
    pub tuning: &'a Tuning,
    pub cache: &'a mut Cache,
    pub outbox: &'a mut Outbox,
    pub txn_records: &'a mut TxnRecords,
    /// Only the commit protocol can begin or end one.
    pub intents: &'a mut Intents,
    pub disk_is_full: bool,
    /// The full disks have yet to free what was deleted, so nothing more may be.
    pub is_reclaiming: bool,
}

/// Borrows only a leader's [`Context`], so that one of its parts can be borrowed beside that.
macro_rules! context {
    ($leader:ident) => {
        &mut $crate::context::Context {
            tuning: &$leader.tuning,
            cache: &mut $leader.cache,
            outbox: &mut $leader.outbox,
            txn_records: &mut $leader.txn_records,
            intents: &mut $leader.intents,
            disk_is_full: $leader.disk_is_full,
            is_reclaiming: $leader.full_disk_allowance.is_reclaiming,
        }
    };
}
pub(crate) use context;

impl Context<'_> {
    /// Whether the engine has all that earlier leaders logged. After a transfer it may not, at first.
    pub fn has_stored_inherited(&self) -> bool {
        self.cache.stored() >= self.outbox.inherited()
    }
}

/// Who sent a control request or a scan.
#[derive(Clone, Copy)]
pub struct Caller {
    pub from: Address,
    pub request_id: RequestId,
}

impl Caller {
    /// The message that answers the caller with this report.
    pub fn reply(self, response: ControlResponse) -> Letter {
        let message =
            ToCoordinator::Control { request_id: self.request_id, response: Box::new(response) };
        Letter::Reply { to: self.from, message }
    }
}
