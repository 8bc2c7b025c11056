//! The first part of a leadership in a group that a [split] is filling.

use tallyport_model::{Address, split};
use tallyport_shard::{Child, Leader};

use super::{LeaderState, LoadPurpose, Machine};
use crate::context::WorkerContext;

impl LeaderState {
    pub fn is_child(&self) -> bool {
        matches!(self.machine, Machine::Child(_))
    }

    /// Gives a child a message from its parent.
    pub fn fill(
        &mut self,
        from: Address,
        message: split::Message,
        has_room: bool,
        ctx: &mut WorkerContext,
    ) {
        if let Machine::Child(child) = &mut self.machine {
            child.receive(from, message, has_room, &mut ctx.router.clock);
        }
    }

    /// Lets a child report to its parent. Once the engine holds a whole shard, a leader is built from
    /// those rows as it is after an election.
    pub fn tick_child(
        &mut self,
        is_replicated: impl FnOnce(&mut Child) -> bool,
        ctx: &mut WorkerContext,
    ) {
        let Machine::Child(child) = &mut self.machine else { return };
        let now = ctx.router.now();
        if child.deadline().is_some_and(|due| due <= now) {
            let is_replicated = is_replicated(child);
            child.report(is_replicated, now);
        }
        ctx.coordinator_host.post_for_shard(self.group, child.outgoing(), &mut ctx.router);
        if let Some(query) = child.take_query() {
            return self.load_from_disk(LoadPurpose::Child, query, ctx);
        }
        if let Some(batches) = child.finished_after().filter(|_| !self.is_loading()) {
            self.earlier_batches = batches;
            self.load_from_disk(LoadPurpose::Election, Leader::txn_records_query(), ctx);
        }
    }
}
