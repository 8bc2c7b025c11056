//! A planned leader transfer, which clients should hardly notice.
//!
//! ```text
//! leader                     transferee
//!   │──Prepare──────────────►│ reads the ledger, and follows the log from there
//!   │◄─Ask───────────────────│
//!   │──List of warm-up keys─────────────►│ loads those keys, a few at a time, and asks for more
//!   │◄─Ready─────────────────│
//!   │    the leader's last entry lowers the read-timestamp bound, so that the transferee's clock need not leap
//!   │    Raft passes the lead; the transferee opens as soon as its first entry commits
//!   └──NotLeading──► everyone who has lately called, and who then finds the transferee
//! ```
//!
//! The leader serves all the while, and waits for `Ready` only so long. A transferee that is not ready
//! is elected all the same, with whatever it has.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    Address, Endpoint, HashSet, Instant, Message, NodeId, coverage,
    leader_transfer::{self, Cached},
    protocol::ToCoordinator,
};

use super::Replica;
use crate::context::WorkerContext;

/// How often the leader tells its transferee to prepare, and how long the transferee goes on without hearing so.
const REMIND_EVERY: Duration = Duration::from_millis(50);
const LAPSE: Duration = Duration::from_millis(500);
/// A worker's transferees together load this many keys this often, which leaves it time for requests.
const WARMUP_BATCH: usize = 32;
const WARMUP_BATCH_EVERY: Duration = Duration::from_millis(4);
/// Any further callers learn of the leader transfer when they next call.
const MAX_CALLERS: usize = 4096;

/// The leader's side.
pub(super) struct OutgoingTransfer {
    transferee: NodeId,
    /// The node that has said that it is ready to lead.
    ready: Option<NodeId>,
    next_reminder: Instant,
    callers: HashSet<Address>,
}

/// The transferee's side.
pub(super) struct WarmUp {
    leader: NodeId,
    lapses: Instant,
    /// What is left of the last list of warm-up keys, and where the next starts.
    to_load: VecDeque<Cached>,
    next: Option<u32>,
    /// Whether it has asked for more, or said that it is ready, since the last reminder.
    has_spoken: bool,
    next_warmup_batch: Option<Instant>,
}

impl Replica {
    pub fn hear(
        &mut self,
        from: NodeId,
        message: leader_transfer::Message,
        ctx: &mut WorkerContext,
    ) {
        self.relay_raft(ctx);
        match message {
            leader_transfer::Message::Prepare if self.leader() == Some(from) && !self.has_won() => {
                self.prepare_to_lead(from, ctx);
            }
            leader_transfer::Message::Prepare => {}
            leader_transfer::Message::Ask { from: endpoint } => {
                if let Some(leader) = self.leader_state.leader() {
                    let warmup_keys = Box::new(leader.brief(endpoint));
                    self.say(from, leader_transfer::Message::WarmupKeys(warmup_keys), ctx);
                }
            }
            leader_transfer::Message::WarmupKeys(warmup_keys) => {
                if let Some(warm_up) = &mut self.warm_up
                    && warm_up.next == Some(warmup_keys.from)
                {
                    if let (0, Some(standby)) = (warmup_keys.from, self.leader_state.standby_mut())
                    {
                        standby.expect(warmup_keys.total);
                    }
                    (warm_up.to_load, warm_up.next) = (warmup_keys.keys.into(), warmup_keys.next);
                    warm_up.has_spoken = false;
                }
            }
            leader_transfer::Message::Ready
                if self.raft.transferee().is_some_and(|it| it.node() == from) =>
            {
                coverage::reached("a transferee is ready to lead");
                self.outgoing_transfer
                    .iter_mut()
                    .for_each(|outgoing_transfer| outgoing_transfer.ready = Some(from));
            }
            leader_transfer::Message::Ready => {}
        }
    }

    fn prepare_to_lead(&mut self, leader: NodeId, ctx: &mut WorkerContext) {
        let lapses = ctx.router.now() + LAPSE;
        if let Some(warm_up) = &mut self.warm_up {
            (warm_up.leader, warm_up.lapses, warm_up.has_spoken) = (leader, lapses, false);
        } else if self.raft.warm_up() {
            self.relay_raft(ctx);
            self.leader_state.warm_up(ctx);
            let (to_load, has_spoken, next_warmup_batch) = Default::default();
            self.warm_up = Some(WarmUp {
                leader,
                lapses,
                to_load,
                next: Some(0),
                has_spoken,
                next_warmup_batch,
            });
        }
    }

    /// The leader's part of a turn.
    pub(super) fn prepare_transferee(&mut self, ctx: &mut WorkerContext) {
        let now = ctx.router.now();
        let Some(transferee) = self.raft.transferee().map(|it| it.node()) else {
            self.outgoing_transfer.take_if(|_| !self.raft.is_transferring_leadership());
            return;
        };
        if !self.leads_shard() {
            return self.raft.start_leader_transfer();
        }
        let fresh = || OutgoingTransfer {
            transferee,
            ready: None,
            next_reminder: now,
            callers: HashSet::default(),
        };
        let outgoing_transfer = self.outgoing_transfer.get_or_insert_with(fresh);
        outgoing_transfer.transferee = transferee;
        if outgoing_transfer.next_reminder <= now {
            outgoing_transfer.next_reminder = now + REMIND_EVERY;
            self.say(transferee, leader_transfer::Message::Prepare, ctx);
        }
    }

    /// Whether the next entry is to be this leader's last.
    pub(super) fn is_ready_to_transfer(&self) -> bool {
        let is_ready =
            |node| self.outgoing_transfer.as_ref().is_some_and(|it| it.ready == Some(node));
        self.raft
            .transferee()
            .is_some_and(|transferee| is_ready(transferee.node()) || self.raft.is_transfer_due())
    }

    pub(super) fn note_caller(&mut self, caller: Address) {
        if let Some(outgoing_transfer) =
            self.outgoing_transfer.as_mut().filter(|it| it.callers.len() < MAX_CALLERS)
        {
            outgoing_transfer.callers.insert(caller);
        }
    }

    /// What a deposed leader was doing is lost, and its callers should not have to wait to learn so.
    pub(super) fn begin_transfer(&mut self, ctx: &mut WorkerContext) {
        let Some(OutgoingTransfer { transferee, callers, .. }) = self.outgoing_transfer.take()
        else {
            return;
        };
        for caller in callers {
            let message =
                Message::Coordinator(ToCoordinator::NotLeading { leader: Some(transferee) });
            ctx.router.send(Endpoint::Group(self.group), caller, message);
        }
    }

    /// The transferee's part of a turn.
    pub(super) fn warm_up(&mut self, ctx: &mut WorkerContext) {
        let Some(warm_up) = &mut self.warm_up else { return };
        let now = ctx.router.now();
        if warm_up.lapses <= now || !self.raft.is_warming_up() {
            coverage::reached("a warm-up comes to nothing");
            self.warm_up = None;
            self.raft.end_warm_up();
            return self.leader_state.deposed(ctx);
        }
        if self.leader_state.standby_mut().is_none() {
            return;
        }
        self.leader_state.follow(self.raft.follow(), self.raft.last_stored(), ctx);
        if self.leader_state.is_loading() {
            return;
        }
        if !self.leader_state.standby_mut().is_some_and(|standby| standby.has_room()) {
            (warm_up.to_load, warm_up.next) = Default::default();
        }
        if warm_up.to_load.is_empty() {
            warm_up.next_warmup_batch = None;
            if !std::mem::replace(&mut warm_up.has_spoken, true) {
                let ask = |from| leader_transfer::Message::Ask { from };
                let message = warm_up.next.map_or(leader_transfer::Message::Ready, ask);
                let leader = warm_up.leader;
                self.say(leader, message, ctx);
            }
            return;
        }
        let book = || {
            let due = ctx.next_warmup_batch.max(now);
            ctx.next_warmup_batch = due + WARMUP_BATCH_EVERY;
            due
        };
        if *warm_up.next_warmup_batch.get_or_insert_with(book) <= now {
            let count = WARMUP_BATCH.min(warm_up.to_load.len());
            self.leader_state.warm(warm_up.to_load.drain(..count), ctx);
            // With nothing to load, no answer from the disk will bring the next turn.
            warm_up.next_warmup_batch = None;
            self.warm_up(ctx);
        }
    }

    pub(super) fn next_warmup_batch(&self) -> Option<Instant> {
        self.warm_up.as_ref()?.next_warmup_batch
    }

    fn say(&self, node: NodeId, message: leader_transfer::Message, ctx: &mut WorkerContext) {
        let endpoint = Endpoint::Group(self.group);
        ctx.router.send(endpoint, Address { node, endpoint }, Message::LeaderTransfer(message));
    }
}
