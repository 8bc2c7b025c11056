//! Which replicas and leaders count, according to the nodes that answered a status request.
//!
//! A replica counts only if its own node says that it runs and has room, the planner has accepted
//! that node's disk, and its leader says that it votes and has caught up.

use std::collections::BTreeMap;

use bytes::Bytes;
use tallyport_model::{
    GroupId, HashMap, HashSet, NodeId, ReplicaId,
    disk::Membership,
    placement::{LeaderStatus, NodeReport},
};

/// Each node's report and metrics, or `None` if it has not answered.
pub(crate) type Responses = BTreeMap<NodeId, Option<(NodeReport, Bytes)>>;

/// What the nodes that answered say that they run.
#[derive(Default)]
pub(super) struct StatusSummary<'a> {
    running: HashSet<(GroupId, ReplicaId)>,
    /// Nodes whose disks are full or damaged, or may yet be found old.
    unsound_nodes: HashSet<NodeId>,
    /// The claimant with the highest term.
    leaders: HashMap<GroupId, (NodeId, &'a LeaderStatus)>,
}

impl<'a> StatusSummary<'a> {
    pub fn take(reports: impl Iterator<Item = &'a NodeReport> + Clone) -> StatusSummary<'a> {
        let unsound_nodes = reports
            .clone()
            // mutant: damaged_not_counted
            .filter(|it| it.disk_full || it.disk_damaged || !it.accepted)
            .map(|it| it.profile.id)
            .collect();
        let mut summary = StatusSummary { unsound_nodes, ..StatusSummary::default() };
        for replica in reports.flat_map(|report| &report.replicas) {
            summary.running.insert((replica.group, replica.replica));
            if let Some(leading) = &replica.leading
                && summary.leaders.get(&replica.group).is_none_or(|(_, it)| it.term < leading.term)
            {
                summary.leaders.insert(replica.group, (replica.replica.node(), leading));
            }
        }
        summary
    }

    /// The group's leader, unless it has lost its majority and not yet noticed.
    pub fn leader(&self, group: GroupId) -> Option<(NodeId, &'a LeaderStatus)> {
        let &(node, leading) = self.leaders.get(&group)?;
        let has_majority = |voters: &[ReplicaId]| {
            let running = voters.iter().filter(|&&voter| self.running.contains(&(group, voter)));
            voters.is_empty() || running.count() > voters.len() / 2
        };
        let membership = &leading.membership;
        (has_majority(&membership.voters) && has_majority(&membership.outgoing))
            .then_some((node, leading))
    }

    /// While its voters change, a group needs a majority of the old ones and of the new. So this is
    /// the count, and the size, of whichever of the two has less to spare.
    pub fn sound_voters(&self, group: GroupId, leading: &LeaderStatus) -> (usize, usize) {
        let Membership { voters, outgoing, .. } = &leading.membership;
        let sets = [voters, outgoing].into_iter().filter(|set| !set.is_empty());
        let counts = sets.map(|set| (self.count_sound(group, leading, set), set.len()));
        counts
            .min_by_key(|&(sound, size)| (sound.saturating_sub(size / 2), sound))
            .unwrap_or_default()
    }

    fn count_sound(&self, group: GroupId, leading: &LeaderStatus, voters: &[ReplicaId]) -> usize {
        let voters = voters.iter().filter(|it| !self.unsound_nodes.contains(&it.node()));
        voters
            .filter(|&&it| self.running.contains(&(group, it)) && leading.caught_up.contains(&it))
            .count()
    }

    /// Whether the group would have a sound majority without the nodes that `is_lost` picks.
    pub fn survives(&self, group: GroupId, is_lost: impl Fn(NodeId) -> bool) -> bool {
        self.leader(group).is_some_and(|(_, leading)| {
            let Membership { voters, outgoing, .. } = &leading.membership;
            [voters, outgoing].into_iter().filter(|set| !set.is_empty()).all(|set| {
                let left: Vec<_> = set.iter().copied().filter(|it| !is_lost(it.node())).collect();
                self.count_sound(group, leading, &left) > set.len() / 2
            })
        })
    }

    /// Whether the group can do without its unsound replicas, now and after any change under way.
    pub fn has_sound_majority(&self, group: GroupId) -> bool {
        self.leader(group).is_some_and(|(_, leading)| {
            let Membership { voters, outgoing, learners, .. } = &leading.membership;
            // A learner may have become a voter since its leader reported, on the strength of
            // something that it said before it failed. So an unsound one counts as a voter.
            let is_sound = |it: &&ReplicaId| {
                self.running.contains(&(group, **it)) && !self.unsound_nodes.contains(&it.node())
            };
            let unsound_learners = learners.iter().filter(|it| !is_sound(it)).count();
            [voters, outgoing].into_iter().all(|voters| {
                let size = voters.len() + unsound_learners;
                voters.is_empty() || self.count_sound(group, leading, voters) > size / 2
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_that_is_growing_to_three_voters_is_as_weak_as_the_two_that_it_had() {
        let replicas = [1, 2, 3].map(|node| ReplicaId::new(NodeId(node), 0));
        let membership = Membership {
            voters: replicas.into(),
            outgoing: replicas[..2].into(),
            ..Membership::default()
        };
        let leading =
            LeaderStatus { membership, caught_up: replicas.into(), ..LeaderStatus::default() };
        let mut summary = StatusSummary::default();
        summary.running.extend(replicas.map(|replica| (GroupId::MAP, replica)));
        assert_eq!(summary.sound_voters(GroupId::MAP, &leading), (2, 2));
    }

    #[test]
    fn a_stopped_learner_counts_as_a_voter_that_is_missing() {
        let [voter, learner] = [1, 2].map(|node| ReplicaId::new(NodeId(node), 0));
        let has_sound_majority = |learners: &[ReplicaId]| {
            let membership = Membership {
                voters: vec![voter],
                learners: learners.into(),
                ..Membership::default()
            };
            let leading =
                LeaderStatus { membership, caught_up: vec![voter], ..LeaderStatus::default() };
            let mut summary = StatusSummary::default();
            summary.running.insert((GroupId::MAP, voter));
            summary.leaders.insert(GroupId::MAP, (voter.node(), &leading));
            summary.has_sound_majority(GroupId::MAP)
        };
        assert!(!has_sound_majority(&[learner]));
        assert!(has_sound_majority(&[]));
    }
}
