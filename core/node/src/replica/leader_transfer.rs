//! The warm-up before a planned leader transfer, which clients should hardly notice.
//!
//! Raft's own transfer only brings the transferee's log up to date. Ours also fills its cache first,
//! as TiKV's does, because a follower here has no keys in memory.
//!
//! ```text
//! leader                     transferee
//!   │──Prepare──────────────►│ reads the transaction records, and follows the log from there
//!   │◄─Ask───────────────────│
//!   │──WarmupKeys───────────►│ loads those keys, a few at a time, and asks for more
//!   │◄─Ready─────────────────│
//!   │    the leader's last entry lowers `max_read_ts`, so that the transferee need not wait it out
//!   │    Raft passes the lead; the transferee serves as soon as its first entry commits
//!   └──NotLeading──► everyone who has lately called, and who then finds the transferee
//! ```
//!
//! The leader serves all the while, and waits for `Ready` only so long. A transferee that is not ready
//! is elected all the same, with whatever it has.

use std::collections::VecDeque;

use tallyport_model::{
    Address, Endpoint, HashSet, Instant, Message, NodeId, ReplicaId, coverage,
    health::Waits,
    leader_transfer::{Cached, Message as TransferMessage},
    protocol::ToCoordinator,
};

use super::Replica;
use crate::{
    context::WorkerContext,
    limits::leader_transfer::{
        BUSY_SLOWDOWN, MAX_CALLERS, REMINDER_INTERVAL, WARMUP_BATCH_INTERVAL, WARMUP_BATCH_KEYS,
        WARMUP_TIMEOUT, WEAK_LEADER_PATIENCE,
    },
};

/// The leader's side.
pub(super) struct OutgoingTransfer {
    transferee: NodeId,
    began: Instant,
    /// The node that has said that it is ready to lead, or that is no longer waited for.
    ready: Option<NodeId>,
    next_reminder: Instant,
    /// Who has sent requests during the transfer, and must be told of the new leader.
    callers: HashSet<Address>,
}

/// The transferee's side.
pub(super) struct WarmUp {
    leader: NodeId,
    expires: Instant,
    /// What is left of the last list of warm-up keys, and where the next starts.
    to_load: VecDeque<Cached>,
    next: Option<u32>,
    /// Whether it has asked for more, or said that it is ready, since the last reminder.
    has_replied: bool,
    next_warmup_batch: Option<Instant>,
}

impl Replica {
    /// Takes a message from the other side of a transfer. One that is stale is ignored.
    pub fn receive_transfer_message(
        &mut self,
        from: NodeId,
        message: TransferMessage,
        ctx: &mut WorkerContext,
    ) {
        self.route_raft_effects(ctx);
        match message {
            TransferMessage::Prepare if self.leader() == Some(from) && !self.has_won() => {
                self.prepare_to_lead(from, ctx);
            }
            TransferMessage::Prepare => {}
            TransferMessage::Ask { from: position } => {
                if let Some(leader) = self.leader_state.leader() {
                    let warmup_keys = Box::new(leader.warmup_keys(position));
                    self.send_transfer_message(from, TransferMessage::WarmupKeys(warmup_keys), ctx);
                }
            }
            TransferMessage::WarmupKeys(warmup_keys) => {
                if let Some(warm_up) = &mut self.warm_up
                    && warm_up.next == Some(warmup_keys.from)
                {
                    if let (0, Some(standby)) = (warmup_keys.from, self.leader_state.standby_mut())
                    {
                        standby.expect(warmup_keys.total);
                    }
                    (warm_up.to_load, warm_up.next) = (warmup_keys.keys.into(), warmup_keys.next);
                    warm_up.has_replied = false;
                }
            }
            TransferMessage::Ready
                if self.raft.transferee().is_some_and(|transferee| transferee.node() == from) =>
            {
                coverage::reached("a transferee is ready to lead");
                if let Some(transfer) = &mut self.outgoing_transfer {
                    transfer.ready = Some(from);
                }
            }
            TransferMessage::Ready => {}
            TransferMessage::Stranded(attempts) => self.leader_state.stranded = attempts,
        }
    }

    /// Begins a warm-up, or prolongs the one under way.
    fn prepare_to_lead(&mut self, leader: NodeId, ctx: &mut WorkerContext) {
        let expires = ctx.router.now() + WARMUP_TIMEOUT;
        if let Some(warm_up) = &mut self.warm_up {
            (warm_up.leader, warm_up.expires, warm_up.has_replied) = (leader, expires, false);
        } else if self.raft.warm_up() {
            self.route_raft_effects(ctx);
            self.leader_state.warm_up(ctx);
            self.warm_up = Some(Box::new(WarmUp {
                leader,
                expires,
                to_load: VecDeque::new(),
                next: Some(0),
                has_replied: false,
                next_warmup_batch: None,
            }));
        }
    }

    /// The leader's part of a turn.
    pub(super) fn prepare_transferee(&mut self, ctx: &mut WorkerContext) {
        let now = ctx.router.now();
        let Some(transferee) = self.raft.transferee().map(ReplicaId::node) else {
            self.outgoing_transfer.take_if(|_| !self.raft.is_transferring_leadership());
            return;
        };
        if !self.leads_shard() {
            return self.raft.start_leader_transfer();
        }
        let fresh = || {
            Box::new(OutgoingTransfer {
                transferee,
                began: now,
                ready: None,
                next_reminder: now,
                callers: HashSet::default(),
            })
        };
        let transfer = self.outgoing_transfer.get_or_insert_with(fresh);
        transfer.transferee = transferee;
        if now - transfer.began >= WEAK_LEADER_PATIENCE
            && ctx.metrics_sampler.waits().core.get() >= Waits::MARGIN
        {
            transfer.ready = Some(transferee);
        }
        if transfer.next_reminder <= now {
            transfer.next_reminder = now + REMINDER_INTERVAL;
            self.send_transfer_message(transferee, TransferMessage::Prepare, ctx);
            let stranded = self.leader_state.leader().map(|leader| leader.stranded_batches());
            if let Some(attempts) = stranded.filter(|attempts| !attempts.is_empty()) {
                self.send_transfer_message(transferee, TransferMessage::Stranded(attempts), ctx);
            }
        }
    }

    /// Whether the next entry is to be this leader's last.
    #[inline]
    pub(super) fn is_ready_to_transfer(&self) -> bool {
        let is_ready =
            |node| self.outgoing_transfer.as_ref().is_some_and(|it| it.ready == Some(node));
        self.raft
            .transferee()
            .is_some_and(|transferee| is_ready(transferee.node()) || self.raft.is_transfer_due())
    }

    #[inline]
    pub(super) fn note_caller(&mut self, caller: Address) {
        if let Some(transfer) =
            self.outgoing_transfer.as_mut().filter(|it| it.callers.len() < MAX_CALLERS)
        {
            transfer.callers.insert(caller);
        }
    }

    /// What a deposed leader was doing is lost, and its callers should not have to wait to learn so.
    pub(super) fn redirect_callers(&mut self, ctx: &mut WorkerContext) {
        let Some(OutgoingTransfer { transferee, callers, .. }) =
            self.outgoing_transfer.take().map(|it| *it)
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
        if warm_up.expires <= now || !self.raft.is_warming_up() {
            coverage::reached("a warm-up comes to nothing");
            self.warm_up = None;
            self.raft.end_warm_up();
            return self.leader_state.deposed(ctx);
        }
        if self.leader_state.standby_mut().is_none() {
            return;
        }

        // Keep up with the log, and wait for the last batch of keys.
        self.leader_state.follow(self.raft.follow(), self.raft.last_stored(), ctx);
        if self.leader_state.is_loading() {
            return;
        }

        // Ask for more keys, or say that the warm-up is over. A full cache ends it early.
        if !self.leader_state.standby_mut().is_some_and(|standby| standby.has_room()) {
            (warm_up.to_load, warm_up.next) = Default::default();
        }
        if warm_up.to_load.is_empty() {
            warm_up.next_warmup_batch = None;
            if !std::mem::replace(&mut warm_up.has_replied, true) {
                let ask = |from| TransferMessage::Ask { from };
                let message = warm_up.next.map_or(TransferMessage::Ready, ask);
                let leader = warm_up.leader;
                self.send_transfer_message(leader, message, ctx);
            }
            return;
        }

        // Load the next batch when it is this replica's turn.
        let reserve_turn = || {
            let due = ctx.next_warmup_batch.max(now);
            let slowdown = 1.0 + BUSY_SLOWDOWN * ctx.busy_share * ctx.busy_share;
            ctx.next_warmup_batch = due + WARMUP_BATCH_INTERVAL.mul_f32(slowdown);
            due
        };
        if *warm_up.next_warmup_batch.get_or_insert_with(reserve_turn) <= now {
            let count = WARMUP_BATCH_KEYS.min(warm_up.to_load.len());
            self.leader_state.warm(warm_up.to_load.drain(..count), ctx);
            // With nothing to load, no answer from the disk will bring the next turn.
            warm_up.next_warmup_batch = None;
            self.warm_up(ctx);
        }
    }

    pub(super) fn next_warmup_batch(&self) -> Option<Instant> {
        self.warm_up.as_ref()?.next_warmup_batch
    }

    fn send_transfer_message(
        &self,
        node: NodeId,
        message: TransferMessage,
        ctx: &mut WorkerContext,
    ) {
        let endpoint = Endpoint::Group(self.group);
        ctx.router.send(endpoint, Address { node, endpoint }, Message::LeaderTransfer(message));
    }
}
