//! Whether a node that has started has caught up, so that an orchestrator may stop the next.
//!
//! A node vouches for its own replicas: each must vote, and its leader must say that it has caught
//! up. It does not wait for a group that cannot elect a leader, which only other nodes can cure.
//!
//! A newcomer may stand in for a machine that is gone, and cannot tell which. So it also waits until
//! the whole cluster is healthy.

use std::time::Duration;

use tallyport_model::{
    GroupId, HashSet, Instant, NodeId, ReplicaId,
    disk::Membership,
    placement::{NodeReport, Participation, Readiness, Role, ShardMap},
};

use super::summary::{Responses, StatusSummary};
use crate::{Tuning, limits::readiness::EMPTY_DELAYS};

/// What one run of a node has learned of its own readiness.
pub(crate) struct ReadinessCheck {
    me: NodeId,
    /// It has been seen to be empty, or to be receiving a replica.
    is_newcomer: bool,
    /// It is a newcomer that waits only for the rest of the cluster.
    awaits_cluster: bool,
    empty_since: Option<Instant>,
    empty_timeout: Duration,
}

impl ReadinessCheck {
    pub fn new(me: NodeId, started_empty: bool, tuning: &Tuning) -> ReadinessCheck {
        ReadinessCheck {
            me,
            is_newcomer: started_empty,
            awaits_cluster: false,
            empty_since: None,
            empty_timeout: tuning.rebalance_delay * EMPTY_DELAYS,
        }
    }

    /// The nodes whose reports are needed, or `None` for all. Every node of a large cluster may be
    /// starting at once, so most ask only their neighbours and the map's replicas.
    pub fn nodes_to_ask(&self, map: &ShardMap) -> Option<HashSet<NodeId>> {
        let groups = map.replicas_on(self.me).map(|(group, _)| group).chain([GroupId::MAP]);
        let neighbours = groups.flat_map(|group| map.nodes_of(group)).chain([self.me]);
        (!self.awaits_cluster).then(|| neighbours.collect())
    }

    /// Judges one round of reports. `is_healthy` is `None` unless every member was asked.
    pub fn judge(
        &mut self,
        map: &ShardMap,
        responses: &Responses,
        is_healthy: Option<bool>,
        now: Instant,
    ) -> Readiness {
        let own = self.judge_own_replicas(map, responses, now);
        self.awaits_cluster =
            self.is_newcomer && !is_founder(map, self.me) && !matches!(own, Readiness::Behind(_));
        match (self.awaits_cluster, is_healthy) {
            // mutant: ready_before_repair
            (false, _) | (true, Some(true)) => own,
            (true, _) => Readiness::Behind(
                "new to the cluster, and waiting for every shard to have all of its replicas"
                    .into(),
            ),
        }
    }

    fn judge_own_replicas(
        &mut self,
        map: &ShardMap,
        responses: &Responses,
        now: Instant,
    ) -> Readiness {
        let summary = StatusSummary::take(responses.values().flatten().map(|(report, _)| report));
        let is_down = |group| summary.leader(group).is_none() && !can_elect(map, responses, group);
        let own = map.groups.iter().flat_map(|(&group, assignment)| {
            let replicas = assignment.replicas().filter(|it| it.node() == self.me);
            replicas.map(move |it| (group, it, assignment.target.contains(&it)))
        });
        let own: Vec<_> = own.collect();
        let (mut behind, mut down) = (0, 0);
        for &(group, replica, stays) in &own {
            match summary.leader(group) {
                Some((_, leading)) if stays && !leading.membership.voters.contains(&replica) => {
                    self.is_newcomer = true;
                    behind += 1;
                }
                Some((_, leading)) => {
                    // One that is being replaced votes until its successor has been filled.
                    let Membership { voters, outgoing, .. } = &leading.membership;
                    let votes = voters.contains(&replica) || outgoing.contains(&replica);
                    // mutant: ready_while_lagging
                    let has_caught_up = leading.caught_up.contains(&replica)
                        && participation(responses, group, replica) == Some(Participation::Normal);
                    behind += usize::from(votes && !has_caught_up);
                }
                None if is_down(group) => down += 1,
                None => behind += 1,
            }
        }

        let is_empty = own.iter().all(|&(group, _, stays)| group == GroupId::MAP || !stays);
        self.is_newcomer |= is_empty || has_predecessor(map, self.me);
        let is_accepted = report_of(responses, self.me).is_some_and(|report| report.accepted);
        if behind > 0 {
            Readiness::Behind(format!("{behind} of {} replicas have not caught up", own.len()))
        } else if is_empty && now - *self.empty_since.get_or_insert(now) < self.empty_timeout {
            Readiness::Behind("empty, and waiting to be given replicas".into())
        } else if !is_accepted && !is_down(GroupId::MAP) {
            Readiness::Behind("waiting for the latest shard map".into())
        } else if down > 0 || !is_accepted {
            Readiness::CaughtUpWherePossible
        } else {
            Readiness::CaughtUp
        }
    }
}

/// Whether the node has a replica that `init` gave it. A split's new shard starts at generation 0 too.
fn is_founder(map: &ShardMap, node: NodeId) -> bool {
    let slots = map.slots();
    let is_from_init = |group: GroupId| group == GroupId::MAP || group.0 < slots.formed_with();
    map.replicas_on(node).any(|(group, replica)| is_from_init(group) && replica.generation() == 0)
}

/// Whether the node has taken the address of a member whose replicas have yet to be rebuilt.
fn has_predecessor(map: &ShardMap, node: NodeId) -> bool {
    let peer = map.profile(node).map(|profile| &profile.peer);
    map.members.values().any(|it| it.role == Role::Replaced && Some(&it.profile.peer) == peer)
}

/// Whether most of the group's replicas run, and wait for no other node or operator.
fn can_elect(map: &ShardMap, responses: &Responses, group: GroupId) -> bool {
    let is_able = |replica: &ReplicaId| match participation(responses, group, *replica) {
        Some(Participation::Normal | Participation::Verifying) => true,
        Some(Participation::Waiting | Participation::Diverged) => false,
        // A node that has just started has yet to report its replicas.
        None => report_of(responses, replica.node())
            .is_some_and(|report| !report.lost.contains(&(group, *replica))),
    };
    let replicas = || map.groups[&group].replicas();
    2 * replicas().filter(is_able).count() > replicas().count()
}

fn report_of(responses: &Responses, node: NodeId) -> Option<&NodeReport> {
    responses.get(&node)?.as_ref().map(|(report, _)| report)
}

/// `None` if the replica is not known to run.
fn participation(
    responses: &Responses,
    group: GroupId,
    replica: ReplicaId,
) -> Option<Participation> {
    let mut replicas = report_of(responses, replica.node())?.replicas.iter();
    Some(replicas.find(|it| (it.group, it.replica) == (group, replica))?.participation)
}
