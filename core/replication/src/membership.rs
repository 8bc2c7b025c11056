//! Moving a group to other nodes: add learners, let them catch up, swap the voters in one joint
//! change, leave it, and only then remove the old voters, which have become learners.
//!
//! Whoever logs a step also saves a commit index past the one before. So the joint change is left
//! twice, the second time to no effect, and only then is it reported to be over: a majority will never
//! again ask the old voters for a vote, even after a restart.
//!
//! Each step follows from the committed membership and the target alone, so any leader can carry on
//! where another stopped. No step is taken that would leave the group short of live voters.

use raft::{
    StateRole,
    eraftpb::{self, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState},
};
use serde::{Deserialize, Serialize};
use tallyport_model::{ReplicaId, codec, disk::Membership, probe};

use crate::Group;

/// Far more than any group needs; it only bounds what a peer can claim.
const MAX_MEMBERS: usize = 64;

/// The body of a membership entry.
#[derive(Debug, Serialize, Deserialize)]
enum Step {
    AddLearner(ReplicaId),
    RemoveLearner(ReplicaId),
    EnterJoint {
        promote: Vec<ReplicaId>,
        demote: Vec<ReplicaId>,
    },
    LeaveJoint,
    /// Makes this replica the only member. It needs no majority, so only a recovery logs it.
    Reset(ReplicaId),
}

impl Step {
    fn to_entry(&self) -> eraftpb::Entry {
        let entry_type = eraftpb::EntryType::EntryConfChangeV2;
        eraftpb::Entry { entry_type, data: codec::encode(self).into(), ..Default::default() }
    }

    fn to_raft(&self) -> ConfChangeV2 {
        let change = |change_type, id: &ReplicaId| eraftpb::ConfChangeSingle {
            change_type,
            node_id: id.0,
            ..Default::default()
        };
        let mut whole = ConfChangeV2::default();
        match self {
            Step::AddLearner(id) => whole.changes.push(change(ConfChangeType::AddLearnerNode, id)),
            Step::RemoveLearner(id) => whole.changes.push(change(ConfChangeType::RemoveNode, id)),
            Step::EnterJoint { promote, demote } => {
                let promote = promote.iter().map(|id| change(ConfChangeType::AddNode, id));
                let demote = demote.iter().map(|id| change(ConfChangeType::AddLearnerNode, id));
                whole.changes = promote.chain(demote).collect();
                whole.transition = ConfChangeTransition::Explicit;
            }
            Step::LeaveJoint => {}
            Step::Reset(_) => unreachable!("a reset is applied as several ordinary steps"),
        }
        whole
    }
}

/// The entry that makes `survivor` its group's only member.
pub(crate) fn reset_entry(survivor: ReplicaId) -> eraftpb::Entry {
    Step::Reset(survivor).to_entry()
}

/// Whether those who `agree` are a majority of the voters, and of the outgoing ones if any.
pub(crate) fn is_quorum(membership: &Membership, agree: impl Fn(ReplicaId) -> bool) -> bool {
    is_majority(&membership.voters, &agree)
        && (membership.outgoing.is_empty() || is_majority(&membership.outgoing, &agree))
}

fn is_majority(voters: &[ReplicaId], agree: impl Fn(ReplicaId) -> bool) -> bool {
    2 * voters.iter().filter(|&&id| agree(id)).count() > voters.len()
}

/// Every voter, old or new, once.
pub(crate) fn voters(membership: &Membership) -> impl Iterator<Item = ReplicaId> {
    let leaving = membership.outgoing.iter().filter(|id| !membership.voters.contains(id));
    membership.voters.iter().chain(leaving).copied()
}

/// Every member but `own`, once.
pub(crate) fn others(membership: &Membership, own: ReplicaId) -> impl Iterator<Item = ReplicaId> {
    voters(membership).chain(membership.learners.iter().copied()).filter(move |&id| id != own)
}

pub(crate) fn is_well_formed(membership: &Membership) -> bool {
    let Membership { voters, outgoing, learners } = membership;
    let is_list = |ids: &&Vec<ReplicaId>| {
        ids.len() <= MAX_MEMBERS && ids.is_sorted_by(|a, b| a < b) && !ids.contains(&ReplicaId(0))
    };
    !voters.is_empty()
        && [voters, outgoing, learners].iter().all(is_list)
        && !learners.iter().any(|id| voters.contains(id) || outgoing.contains(id))
}

pub(crate) fn to_raft(membership: &Membership) -> ConfState {
    let ids = |replicas: &[ReplicaId]| replicas.iter().map(|id| id.0).collect();
    let demoted = membership.outgoing.iter().filter(|id| !membership.voters.contains(id));
    ConfState {
        learners_next: demoted.map(|id| id.0).collect(),
        voters: ids(&membership.voters),
        voters_outgoing: ids(&membership.outgoing),
        learners: ids(&membership.learners),
        ..ConfState::default()
    }
}

pub(crate) fn sorted(replicas: impl IntoIterator<Item = ReplicaId>) -> Vec<ReplicaId> {
    let mut replicas: Vec<_> = replicas.into_iter().collect();
    replicas.sort();
    replicas.dedup();
    replicas
}

impl Group {
    /// Says which voters the group should have, and which of them should lead. It takes effect
    /// while this replica leads, and is not kept across a restart.
    pub fn set_target(&mut self, voters: &[ReplicaId], preferred: Option<ReplicaId>) {
        self.target = sorted(voters.iter().copied());
        self.elector.prefer(preferred);
    }

    /// While this is set, the target's new replicas are filled as learners, and the voters stay.
    pub fn defer_promotion(&mut self, defers: bool) {
        self.defers_promotion = defers;
    }

    pub(crate) fn move_toward_target(&mut self) {
        // Until then the owner cannot tell whether its target is older than the membership.
        let is_elected = self.lead.as_ref().is_some_and(|lead| lead.elected);
        let is_free = !self.raft.has_pending_conf() && self.raft.lead_transferee.is_none();
        if let Some(step) = (is_free && is_elected).then(|| self.next_step()).flatten() {
            let index = self.append(step.to_entry());
            self.raft.pending_conf_index = index;
        }
    }

    fn next_step(&self) -> Option<Step> {
        let Membership { voters, outgoing, learners } = &self.membership;
        let lead = self.lead.as_ref()?;
        if !outgoing.is_empty() || lead.left_joint.is_some() {
            // A leader that is leaving hands over first, and its heir takes this step.
            return voters.contains(&self.replica).then_some(Step::LeaveJoint);
        }
        if self.target.is_empty() {
            return None;
        }
        if let Some(&unwanted) = learners.iter().find(|id| !self.target.contains(id)) {
            return Some(Step::RemoveLearner(unwanted));
        }
        let missing = |these: &[ReplicaId], from: &[ReplicaId]| -> Vec<ReplicaId> {
            these.iter().copied().filter(|id| !from.contains(id)).collect()
        };
        let (promote, demote) = (missing(&self.target, voters), missing(voters, &self.target));
        if let Some(&stranger) = promote.iter().find(|id| !learners.contains(id)) {
            return Some(Step::AddLearner(stranger));
        }
        let is_ready = |id| id == self.replica || lead.peer(id).is_some_and(|peer| peer.caught_up);
        let is_safe = promote.iter().all(|&id| is_ready(id)) && is_majority(&self.target, is_ready);
        (self.target != *voters && is_safe && !self.defers_promotion)
            .then_some(Step::EnterJoint { promote, demote })
    }

    /// Applies a committed step. Every replica skips alike one that makes no sense.
    pub(crate) fn change_membership(&mut self, body: &[u8]) {
        match codec::decode(body) {
            Ok(Step::Reset(survivor)) => self.reset_membership(survivor),
            Ok(step) => self.take_step(step),
            Err(_) => {}
        }
    }

    /// raft-rs knows only ordinary steps, but does not mind taking several with no commit between.
    fn reset_membership(&mut self, survivor: ReplicaId) {
        let demote = self.membership.voters.iter().copied().filter(|&id| id != survivor).collect();
        let removed: Vec<_> = others(&self.membership, survivor).collect();
        self.take_step(Step::LeaveJoint);
        self.take_step(Step::EnterJoint { promote: vec![survivor], demote });
        self.take_step(Step::LeaveJoint);
        removed.into_iter().for_each(|id| self.take_step(Step::RemoveLearner(id)));
    }

    fn take_step(&mut self, step: Step) {
        if let Some(lead) = &mut self.lead {
            lead.left_joint = Some(self.membership.clone()).filter(|it| !it.outgoing.is_empty());
        }
        let Ok(state) = self.raft.apply_conf_change(&step.to_raft()) else { return };
        probe::reached("replication: membership changed");
        let replicas = |ids: Vec<u64>| sorted(ids.into_iter().map(ReplicaId));
        self.membership = Membership {
            voters: replicas(state.voters),
            outgoing: replicas(state.voters_outgoing),
            learners: replicas(state.learners),
        };
        if !self.raft.promotable() && self.raft.state != StateRole::Follower {
            // It inherited its own removal from an earlier leader. raft-rs would carry on and panic.
            probe::reached("replication: removed while leading or campaigning");
            let term = self.raft.term;
            self.raft.become_follower(term, raft::INVALID_ID);
        }
        self.observe_raft();
        self.track_members();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_who_are_leaving_are_still_voters() {
        let ids = |ids: [u64; 3]| ids.map(ReplicaId).to_vec();
        let joint =
            Membership { voters: ids([2, 3, 4]), outgoing: ids([1, 2, 3]), learners: vec![] };
        assert!(voters(&joint).eq([2, 3, 4, 1].map(ReplicaId)));
    }
}
