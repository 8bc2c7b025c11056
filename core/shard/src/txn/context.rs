//! What a leader lends to the tables of its commit protocol.

use crate::{
    Counters, Tuning, locks::LockTable, mvcc::cache::Cache, outbox::Outbox,
    txn::records::TxnRecords,
};

/// The intents, the jobs and the readers each own their table, and share this. None of them can run a
/// request. They change locks, and the leader then wakes whoever was waiting for those.
pub struct TxnContext<'a> {
    pub tuning: &'a Tuning,
    pub cache: &'a mut Cache,
    pub outbox: &'a mut Outbox,
    pub txn_records: &'a mut TxnRecords,
    pub locks: &'a mut LockTable,
    pub counters: &'a mut Counters,
    /// Numbers lookups and delegations. It starts at random, so no other leader's lookup matches ours.
    pub serial: &'a mut u64,
}

/// Borrows only a leader's [`TxnContext`], so that one of its tables can be borrowed beside that.
macro_rules! txn_context {
    ($leader:ident) => {
        &mut $crate::txn::context::TxnContext {
            tuning: &$leader.tuning,
            cache: &mut $leader.cache,
            outbox: &mut $leader.outbox,
            txn_records: &mut $leader.txn_records,
            locks: &mut $leader.locks,
            counters: &mut $leader.counters,
            serial: &mut $leader.serial,
        }
    };
}
pub(crate) use txn_context;
