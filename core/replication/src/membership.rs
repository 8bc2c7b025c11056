//! Membership changes, by joint consensus. To move a group to other nodes, its leader adds
//! learners, lets them catch up, swaps the voters in one joint change, and leaves it. Only then
//! does it remove the old voters, which have become learners.
//!
//! Whoever logs a step also saves a commit index past the one before. So the joint change is left
//! twice, the second time to no effect, and only then is it reported to be over: a majority will never
//! again ask the old voters for a vote, even after a restart.
//!
//! Before its first step towards a target, a leader logs the target's generation. From then on no leader
//! works towards an earlier target, however old its map is, so a replica that is left out stays out.
//!
//! Each step follows from the committed membership and the target alone, so any leader can carry on
//! where another stopped. No step is taken that would leave the group short of live voters.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyport_model::{ReplicaId, codec, coverage, disk::Membership, replication::Health};

use crate::{context::Context, leader::Leadership, quorum, raft::Role};

/// The body of a membership entry.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ConfChange {
    AddLearner(ReplicaId),
    RemoveLearner(ReplicaId),
    EnterJoint {
        promote: Vec<ReplicaId>,
        demote: Vec<ReplicaId>,
    },
    LeaveJoint,
    /// Makes this replica the only member. It needs no majority, so only a recovery logs it.
    Reset(ReplicaId),
    /// Adopts the target of this generation, and changes no member.
    AdoptTarget(u16),
}

#[cfg(test)]
tallyport_golden::stored_types!(ConfChange);

impl ConfChange {
    /// The ordinary steps that a committed entry stands for. Every replica alike skips an entry that
    /// makes no sense.
    pub fn decode(ctx: &Context, body: &[u8]) -> Vec<ConfChange> {
        let survivor = match codec::decode(body) {
            Ok(ConfChange::Reset(survivor)) => survivor,
            Ok(step) => return vec![step],
            Err(_) => return Vec::new(),
        };
        // Several ordinary steps may be taken with no commit between.
        let demote = ctx.membership.voters.iter().copied().filter(|&id| id != survivor).collect();
        let swap = ConfChange::EnterJoint { promote: vec![survivor], demote };
        let mut steps = vec![ConfChange::LeaveJoint, swap, ConfChange::LeaveJoint];
        steps.extend(quorum::others(&ctx.membership, survivor).map(ConfChange::RemoveLearner));
        steps
    }

    /// Changes the membership. Returns whether the step made sense.
    pub fn apply(&self, ctx: &mut Context) -> bool {
        if let ConfChange::AdoptTarget(generation) = *self {
            ctx.membership.generation = generation;
            return true;
        }
        let Some(members) = self.applied_to(ctx.raft.members()) else { return false };
        coverage::reached("replication: membership changed");
        ctx.membership = Membership { generation: ctx.membership.generation, ..members.clone() };
        ctx.raft.set_members(members);
        if !ctx.raft.is_voter() && ctx.raft.role != Role::Follower {
            // It inherited its own removal from an earlier leader.
            coverage::reached("replication: removed while leading or campaigning");
            ctx.become_follower(ctx.raft.term);
        }
        true
    }

    pub fn demotes(&self, replica: ReplicaId) -> bool {
        matches!(self, ConfChange::EnterJoint { demote, .. } if demote.contains(&replica))
    }

    pub fn to_body(&self) -> Bytes {
        codec::encode(self).into()
    }

    /// The members after this step, unless it cannot follow these. A demoted voter is an outgoing one
    /// for as long as the change is joint, and then a learner.
    fn applied_to(&self, before: &Membership) -> Option<Membership> {
        let Membership { voters, outgoing, learners, .. } = before;
        let with = |these: &[ReplicaId], more: &[ReplicaId], less: &[ReplicaId]| {
            let all = these.iter().chain(more).copied();
            quorum::sorted(all.filter(|id| !less.contains(id) && *id != ReplicaId(0)))
        };
        let (voters, outgoing, learners) = match *self {
            ConfChange::LeaveJoint if outgoing.is_empty() => return None,
            ConfChange::LeaveJoint => {
                (voters.clone(), Vec::new(), with(learners, outgoing, voters))
            }
            _ if !outgoing.is_empty() || voters.is_empty() => return None,
            ConfChange::AddLearner(id) => {
                (with(voters, &[], &[id]), Vec::new(), with(learners, &[id], &[]))
            }
            ConfChange::RemoveLearner(id) => {
                (with(voters, &[], &[id]), Vec::new(), with(learners, &[], &[id]))
            }
            ConfChange::EnterJoint { ref promote, ref demote } => {
                let new = with(voters, promote, demote);
                let learners = with(learners, demote, &[&new[..], voters].concat());
                // mutant: change_is_joint
                (new, voters.clone(), learners)
            }
            ConfChange::Reset(_) | ConfChange::AdoptTarget(_) => {
                unreachable!("{self:?} is no ordinary step")
            }
        };
        (!voters.is_empty()).then_some(Membership { voters, outgoing, learners, ..*before })
    }
}

/// The membership that placement wants, which a leader moves toward one step at a time.
#[derive(Default)]
pub(crate) struct MembershipTarget {
    /// Empty until placement has said.
    voters: Vec<ReplicaId>,
    generation: u16,
    /// New replicas are filled as learners, but the voters stay as they are.
    defers_promotion: bool,
}

impl MembershipTarget {
    pub fn voters(&self) -> &[ReplicaId] {
        &self.voters
    }

    pub fn set_voters(&mut self, voters: &[ReplicaId]) {
        self.voters = quorum::sorted(voters.iter().copied());
    }

    pub fn set_generation(&mut self, generation: u16) {
        self.generation = generation;
    }

    pub fn defer_promotion(&mut self, defers: bool) {
        self.defers_promotion = defers;
    }

    /// The step that the leader should log now, if any.
    pub fn next_step(&self, ctx: &Context, leadership: &Leadership) -> Option<ConfChange> {
        // Until the leader is ready, the owner cannot tell whether its target is out of date.
        if !leadership.is_ready() || ctx.raft.has_pending_change() || ctx.raft.transferee.is_some()
        {
            return None;
        }

        // Finish a joint change. A leader that is leaving lets its transferee take this step.
        let Membership { voters, outgoing, learners, generation } = &ctx.membership;
        if !outgoing.is_empty() || leadership.left_joint.is_some() {
            return voters.contains(&ctx.replica).then_some(ConfChange::LeaveJoint);
        }

        // Work only towards the target that the group has adopted last.
        // mutant: target_adopted
        if self.voters.is_empty() || self.generation < *generation {
            return None;
        }
        if self.generation > *generation {
            return Some(ConfChange::AdoptTarget(self.generation));
        }

        // A replica cannot start while its node holds a voter, so that voter has to go first.
        let must_wait =
            |new: &ReplicaId| voters.iter().any(|old| old != new && old.node() == new.node());
        let target = &self.voters.iter().copied().filter(|id| !must_wait(id)).collect::<Vec<_>>();

        // Make the learners exactly the replicas that are to be promoted.
        if let Some(&unwanted) = learners.iter().find(|id| !target.contains(id)) {
            return Some(ConfChange::RemoveLearner(unwanted));
        }
        let missing = |these: &[ReplicaId], from: &[ReplicaId]| -> Vec<ReplicaId> {
            these.iter().copied().filter(|id| !from.contains(id)).collect()
        };
        let promote = missing(target, voters);
        if let Some(&new) = promote.iter().find(|id| !learners.contains(id)) {
            return Some(ConfChange::AddLearner(new));
        }

        // Swap the voters, once the new ones and a majority of the target have caught up.
        let is_ready =
            |id| id == ctx.replica || leadership.peer(id).is_some_and(|peer| peer.caught_up);
        // One whose disk hangs looks caught up until it has had something to log, such as the last step.
        let has_last_step = |id| ctx.raft.matched(id) >= ctx.raft.last_change;
        // Nobody can vouch for an only voter, so a new one must have evidence on its disk, and so be fit.
        let is_fit = |id| leadership.peer(id).is_some_and(|peer| peer.health == Health::Fit);
        // So must one that the target needs because another is down, which would not answer it. It need not lead.
        let has_evidence = |id| {
            leadership.peer(id).is_some_and(|it| matches!(it.health, Health::Fit | Health::Busy))
        };
        let is_sure = |id| is_ready(id) && (voters.contains(&id) || has_evidence(id));
        // mutant: needed_voter_has_evidence
        let survives_crash =
            target.iter().all(|&id| is_ready(id)) || quorum::is_majority(target, is_sure);
        let can_commit = |ids| quorum::is_majority(ids, |id| is_ready(id) && has_last_step(id));
        let can_promote =
            promote.iter().all(|&id| is_ready(id) && (target.len() > 1 || is_fit(id)));
        if target == voters || target.is_empty() || !can_promote || self.defers_promotion {
            return None;
        }
        if quorum::is_majority(target, is_ready) {
            let demote = missing(voters, target);
            return (can_commit(target) && survives_crash)
                .then_some(ConfChange::EnterJoint { promote, demote });
        }

        // A voter that has rebooted is silent until every other has answered it, which a lost one never
        // will. So a voter that is in its successor's way goes alone, if those that remain can do without it.
        let is_in_the_way = |old: &ReplicaId| {
            *old != ctx.replica
                && self.voters.iter().any(|new| new != old && new.node() == old.node())
        };
        let (demote, remaining): (Vec<_>, Vec<_>) = voters.iter().copied().partition(is_in_the_way);
        // mutant: lost_voter_goes_alone
        (!demote.is_empty() && can_commit(&remaining))
            .then_some(ConfChange::EnterJoint { promote: Vec::new(), demote })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn members([voters, outgoing, learners]: [&[u64]; 3]) -> Membership {
        let ids = |ids: &[u64]| ids.iter().copied().map(ReplicaId).collect();
        Membership {
            voters: ids(voters),
            outgoing: ids(outgoing),
            learners: ids(learners),
            generation: 0,
        }
    }

    #[test]
    fn a_demoted_voter_is_outgoing_during_a_change_and_then_a_learner() {
        let swap =
            ConfChange::EnterJoint { promote: vec![ReplicaId(4)], demote: vec![ReplicaId(1)] };
        let joint = swap.applied_to(&members([&[1, 2, 3], &[], &[4, 5]])).unwrap();
        assert_eq!(joint, members([&[2, 3, 4], &[1, 2, 3], &[5]]));
        assert_eq!(swap.applied_to(&joint), None);
        assert_eq!(ConfChange::RemoveLearner(ReplicaId(5)).applied_to(&joint), None);
        let after = ConfChange::LeaveJoint.applied_to(&joint).unwrap();
        assert_eq!(after, members([&[2, 3, 4], &[], &[1, 5]]));
        assert_eq!(ConfChange::LeaveJoint.applied_to(&after), None);
        assert_eq!(
            ConfChange::RemoveLearner(ReplicaId(1)).applied_to(&members([&[1], &[], &[]])),
            None
        );
    }
}
