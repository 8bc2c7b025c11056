//! When to campaign, and when to give the lead away.
//!
//! The election timer is ours, because that of raft-rs cannot be seeded. The lead is given only to
//! a replica that is caught up and says that it is fit, and which has had a while to get ready.

use std::time::Duration;

use raft::{StateRole, eraftpb::MessageType};
use tallyport_model::{
    Instant, NodeId, ReplicaId,
    event::{Event, TransferReason},
    probe,
    replication::Health,
};

use crate::{Effect, Group, Tuning, leader::Peer, wire};

/// Undecided elections that are retried quickly, before settling to the usual pace, which a slow
/// disk or network may need. A pre-vote disturbs nobody, and so uses up none.
const QUICK_RETRIES: u8 = 4;
/// When a leader's process has ended, its followers campaign this many ticks apart.
const TICKS_BETWEEN_CAMPAIGNS: usize = 3;
/// The wait between attempts to give the lead to the preferred replica doubles this many times.
const MAX_DOUBLINGS: u32 = 6;
/// A node that is fit again gets its leads back in this many turns. Being prime, it shares no
/// pattern with the way that groups are dealt out.
const RETURN_TURNS: u32 = 17;
const TURNS_PER_SETTLE: u32 = 4;

pub(crate) struct Elector {
    /// Ticks of silence before the next campaign, and the same for a quick retry.
    timeout: usize,
    retry_timeout: usize,
    quick_retries: u8,
    at_once: bool,
    /// This replica declines to lead until then.
    rests_until: Instant,
    /// It rests because it was asked to, and not because its disk has stalled.
    has_resigned: bool,

    pub preferred: Option<ReplicaId>,
    /// Recent attempts to give it the lead.
    offers: u32,
    /// The last attempt to give the lead to anyone.
    last_offer: Option<(ReplicaId, Instant)>,
}

impl Elector {
    pub fn new(tuning: &Tuning, rng: &mut fastrand::Rng) -> Elector {
        Elector {
            timeout: rng.usize(tuning.election_ticks.clone()),
            retry_timeout: rng.usize(tuning.retry_ticks.clone()),
            quick_retries: 0,
            at_once: false,
            rests_until: Instant(0),
            has_resigned: false,
            preferred: None,
            offers: 0,
            last_offer: None,
        }
    }

    pub fn campaign_at_once(&mut self) {
        (self.at_once, self.quick_retries) = (true, QUICK_RETRIES);
    }

    pub fn campaign_soon(&mut self) {
        self.quick_retries = QUICK_RETRIES;
    }

    pub fn campaign_last(&mut self, tuning: &Tuning) {
        // Two that restart together must not then campaign in the same tick.
        self.timeout = tuning.election_ticks.end + self.retry_timeout - tuning.retry_ticks.start;
    }

    pub fn prefer(&mut self, preferred: Option<ReplicaId>) {
        if preferred != self.preferred {
            (self.preferred, self.offers) = (preferred, 0);
        }
    }
}

impl Group {
    /// Gives the lead away if a fit replica can take it, and declines it for a while.
    pub fn hand_over(&mut self) {
        self.elector.rests_until = self.age + self.tuning.rest;
        self.elector.has_resigned = true;
        self.wants_turn = true;
        self.hand_over_if_due();
    }

    /// The process on `node` seems to have ended. If it led, this replica does not wait out the
    /// election timeout. That only moves a timer, so a false alarm costs an election at worst, and
    /// none unless a majority has the same alarm before the leader's next message.
    ///
    /// The other voters campaign one after another. `turn` says which is first, so that the owner
    /// can share out a node's leaderships evenly.
    pub fn note_exit(&mut self, node: NodeId, turn: usize) {
        if self.lead.is_some() || self.leader().is_none_or(|leader| leader.node() != node) {
            return;
        }
        probe::reached("replication: the leader's process has ended");
        let others = || self.membership.voters.iter().filter(|voter| voter.node() != node);
        let earlier = others().filter(|&&voter| voter < self.replica).count();
        let rank = (earlier + turn) % others().count().max(1);
        // From this many ticks on, raft-rs grants votes although it has a leader.
        let lapsed = self.tuning.election_ticks.start;
        self.raft.election_elapsed = self.raft.election_elapsed.max(lapsed);
        self.elector.timeout = lapsed + 1 + rank * TICKS_BETWEEN_CAMPAIGNS;
    }

    pub(crate) fn is_resting(&self) -> bool {
        self.age < self.elector.rests_until
    }

    /// A replica without rows could not serve, however good its log.
    pub(crate) fn is_electable(&self) -> bool {
        self.raft.promotable() && self.applier.applied.is_some()
    }

    pub(crate) fn may_campaign(&self) -> bool {
        self.is_electable() && self.is_all_written() && self.may_support(self.last())
    }

    pub(crate) fn tick_election(&mut self) {
        if self.writer.longest_wait(self.age) >= self.tuning.log_stall
            || self.applier.longest_wait(self.age) >= self.tuning.engine_stall
        {
            probe::reached("replication: disk stalled");
            self.elector.rests_until = self.age + self.tuning.rest;
            self.elector.has_resigned = false;
        }
        if self.leader().is_some() {
            (self.elector.at_once, self.elector.quick_retries) = (false, QUICK_RETRIES);
        }
        match self.raft.state {
            StateRole::Leader => {
                // Steps down if no majority has answered for a whole timeout.
                self.raft.tick();
                self.observe_raft();
                self.repeat_timeout_now();
            }
            // Its requests for votes have not even left yet.
            StateRole::Candidate if !self.is_all_written() => {}
            _ => self.raft.election_elapsed += 1,
        }
    }

    /// A transferee ignores the call to campaign while it is still writing or applying entries, and
    /// every proposal waits until it does campaign.
    fn repeat_timeout_now(&mut self) {
        let last = self.raft.raft_log.last_index();
        let has_everything =
            |id: &u64| self.raft.prs().get(*id).is_some_and(|it| it.matched == last);
        if let Some(transferee) = self.raft.lead_transferee.filter(has_everything) {
            self.raft.send_timeout_now(transferee);
        }
    }

    pub(crate) fn campaign_if_due(&mut self) {
        let is_quick = self.leader().is_none() && self.elector.quick_retries > 0;
        let timeout = if is_quick { self.elector.retry_timeout } else { self.elector.timeout };
        // A slow node campaigns last, but it must in the end, since it may have the only full log.
        let timeout = timeout + if self.is_slow() { self.tuning.election_ticks.end } else { 0 };
        let is_due = self.elector.at_once
            || self.raft.election_elapsed >= timeout
            || self.is_time_to_depose();
        if !is_due || self.lead.is_some() || !self.may_campaign() {
            return;
        }
        let elector = &mut self.elector;
        elector.at_once = false;
        elector.quick_retries -= u8::from(is_quick && self.raft.state == StateRole::Candidate);
        elector.timeout = self.rng.usize(self.tuning.election_ticks.clone());
        elector.retry_timeout = self.rng.usize(self.tuning.retry_ticks.clone());
        self.raft.election_elapsed = 0;
        self.step(wire::addressed(MessageType::MsgHup, self.replica, 0));
    }

    pub(crate) fn hand_over_if_due(&mut self) {
        if self.lead.is_none() {
            return;
        }
        let since_offer = self.elector.last_offer.map_or(Duration::MAX, |(_, at)| self.age - at);
        let beat = self.tuning.tick * self.tuning.heartbeat_ticks as u32;
        if self.raft.lead_transferee.is_some() && since_offer > 2 * beat {
            // Proposals wait during a hand-over, so one that is not working must not go on.
            probe::reached("replication: hand-over given up");
            self.raft.abort_leader_transfer();
        }
        let heir = self.choose_heir(since_offer, beat);
        let patience = match (self.is_resting(), self.elector.has_resigned) {
            _ if self.disk_full || self.is_slow() => None,
            (true, false) => None,
            (true, true) => Some(self.tuning.rehearsal / 10),
            (false, _) => Some(self.tuning.rehearsal),
        };
        let Some(lead) = &mut self.lead else { return };
        if heir != lead.heir.map(|(chosen, _)| chosen) {
            lead.heir = heir.map(|heir| (heir, self.age));
        }
        let is_due = lead.heir.is_some_and(|(_, since)| Some(self.age - since) >= patience);
        let was_due = std::mem::replace(&mut lead.is_transfer_due, is_due);
        if is_due && (was_due || patience.is_none()) {
            self.pass_lead();
        }
    }

    fn choose_heir(&mut self, since_offer: Duration, beat: Duration) -> Option<ReplicaId> {
        // Half the time or more goes to serving, whatever the heirs do.
        if since_offer <= 5 * beat || self.raft.has_pending_conf() && !self.is_resting() {
            return None;
        }
        match self.transfer_reason() {
            TransferReason::Preferred => self.preferred_heir(since_offer),
            _ => self.any_heir(),
        }
    }

    /// Why this leader would give up its leadership now.
    fn transfer_reason(&self) -> TransferReason {
        if !self.membership.voters.contains(&self.replica) {
            TransferReason::ReplicaLeaving
        } else if self.disk_full {
            TransferReason::DiskFull
        } else if self.is_resting() && self.elector.has_resigned {
            TransferReason::ShuttingDown
        } else if self.is_resting() {
            TransferReason::DiskStalled
        } else if self.is_slow() {
            TransferReason::NodeSlow
        } else {
            TransferReason::Preferred
        }
    }

    /// The replica that will be given the lead, when the owner says so or has taken too long.
    pub fn heir(&self) -> Option<ReplicaId> {
        Some(self.lead.as_ref()?.heir?.0)
    }

    /// Whether the owner has only until the next tick to propose a last entry and pass the lead.
    pub fn is_transfer_due(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| lead.heir.is_some() && lead.is_transfer_due)
    }

    pub fn pass_lead(&mut self) {
        let Some((heir, _)) = self.lead.as_mut().and_then(|lead| lead.heir.take()) else { return };
        probe::reached("replication: lead handed over");
        let reason = self.transfer_reason();
        let event = Event::LeaderTransfer { group: self.group, to: heir.node(), reason };
        self.effects.push(Effect::Event(event));
        let is_preferred = Some(heir) == self.elector.preferred;
        self.elector.offers = (self.elector.offers + u32::from(is_preferred)).min(MAX_DOUBLINGS);
        self.elector.last_offer = Some((heir, self.age));
        self.wants_turn = true;
        self.step(wire::addressed(MessageType::MsgTransferLeader, heir, 0));
    }

    pub fn is_passing_lead(&self) -> bool {
        self.raft.lead_transferee.is_some()
    }

    fn heirs(&self) -> impl Iterator<Item = &Peer> {
        self.peers().map(|(peer, _)| peer).filter(|peer| {
            peer.caught_up
                && peer.health == Health::Fit
                && self.membership.voters.contains(&peer.id)
        })
    }

    /// The best heir, but not the one that was tried last if there is another.
    fn any_heir(&self) -> Option<ReplicaId> {
        let tried = self.elector.last_offer.map(|(heir, _)| heir);
        // Ties fall differently in each group, so that a node's leaderships are shared out.
        let lot =
            |heir: ReplicaId| fastrand::Rng::with_seed(heir.0 ^ u64::from(self.group.0)).u64(..);
        self.heirs().map(|peer| peer.id).max_by_key(|&heir| {
            let is_preferred = Some(heir) == self.elector.preferred;
            (!self.slow.hold(heir), Some(heir) != tried, is_preferred, lot(heir))
        })
    }

    /// The preferred replica, asked ever more rarely if the lead keeps coming back from it.
    fn preferred_heir(&mut self, since_offer: Duration) -> Option<ReplicaId> {
        let settle = self.tuning.settle;
        let preferred = self.elector.preferred.filter(|&replica| !self.slow.hold(replica))?;
        let heir = self.heirs().find(|peer| peer.id == preferred)?;
        let (heir, fit_for) = (heir.id, self.age - heir.unfit_at);
        if since_offer > settle * (2 << MAX_DOUBLINGS) {
            self.elector.offers = 0;
        }
        // Each hand-over is a short pause, so a node's groups return in turn.
        let turn = settle * (u32::from(self.group.0) % RETURN_TURNS) / TURNS_PER_SETTLE;
        if fit_for < settle + turn || since_offer < settle * (1 << self.elector.offers) {
            return None;
        }
        Some(heir)
    }
}
