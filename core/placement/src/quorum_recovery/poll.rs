//! Which members answer during a recovery, and which replicas they run.
//!
//! Every member must either answer or be named as lost. A node that did neither might hold the best
//! replica of a shard, and would go on trusting the lost nodes if they came back.

use std::{collections::BTreeMap, sync::Arc};

use tallyport_model::{
    GroupId, Instant, NodeId, ReplicaId,
    disk::Membership,
    placement::{AdminAnswer, Message, NodeReport, Participation, Role, ShardMap},
};

use super::{CHANGED, waiting};
use crate::{limits::quorum_recovery_poll::SILENT_ROUNDS, outbox::Outbox};

#[derive(Default)]
pub(super) struct Poll {
    nodes: BTreeMap<NodeId, Polled>,
}

#[derive(Default)]
struct Polled {
    unanswered: u32,
    has_answered: bool,
    report: Option<NodeReport>,
}

impl Polled {
    fn is_silent(&self) -> bool {
        self.unanswered > SILENT_ROUNDS
    }
}

/// A group, as the nodes that answer describe it.
#[derive(Default)]
pub(super) struct GroupState {
    /// The replicas that the map gives to nodes which answer, but for those that their nodes call
    /// lost. A node that has just started reports no replicas, so not being reported proves nothing.
    pub surviving: Vec<ReplicaId>,
    /// Those of them that have diverged. Each stays on its node whatever the map says, and so stands in
    /// for any other that the map has put there.
    pub diverged: Vec<ReplicaId>,
    /// A leader whose majority takes part, and its term.
    pub leader: Option<(ReplicaId, u64)>,
    /// Some replica says that it leads, with or without such a majority.
    pub is_claimed: bool,
    /// The voters of the leader that has one.
    pub voters: Vec<ReplicaId>,
    /// That leader's [count of shards](tallyport_model::split::SplitReport::shards).
    pub shards: u16,
    /// The highest generation that any leader counts among the members.
    pub generation: u16,
}

impl Poll {
    /// Asks every member for a report, and evens out any difference between their maps and ours.
    pub fn ask(&mut self, call: u64, map: &Arc<ShardMap>, now: Instant, out: &mut Outbox) {
        let is_member = |node: &NodeId| map.members.get(node).is_some_and(|it| !it.role.is_gone());
        self.nodes.retain(|node, _| is_member(node));
        for &node in map.members.keys().filter(|node| is_member(node)) {
            let polled = self.nodes.entry(node).or_default();
            polled.unanswered += 1;
            out.send(node, Message::StatusRequest { call });
            let version = polled.report.as_ref().map_or(map.version, |report| report.version);
            if version > map.version {
                let holds = Some((map.cluster, map.version));
                out.send(node, Message::Hello { profile: out.me.clone(), holds });
            } else if version < map.version {
                out.offer_map(node, map, now);
            }
        }
    }

    pub fn record_report(&mut self, report: &NodeReport) {
        if let Some(polled) = self.nodes.get_mut(&report.profile.id) {
            *polled = Polled { unanswered: 0, has_answered: true, report: Some(report.clone()) };
        }
    }

    /// Forgets the reports so far, and how long the others have been silent.
    pub fn restart(&mut self) {
        for polled in self.nodes.values_mut() {
            (polled.unanswered, polled.report) = (0, None);
        }
    }

    /// The members that the operator's addresses stand for, once all the others have answered.
    ///
    /// A new node with an empty disk may have taken a lost node's address, so an address stands for
    /// every member that has it and is silent.
    pub fn lost_nodes(&self, names: &[String], map: &ShardMap) -> Result<Vec<NodeId>, AdminAnswer> {
        let mut lost = Vec::new();
        for name in names {
            let members = map.members.values().filter(|member| member.role != Role::Left);
            let members = members.filter(|member| member.profile.client == *name);
            let named: Vec<_> = members.map(|member| member.profile.id).collect();
            let refusal = if named.is_empty() {
                format!("no node is called {name}; see `tallyport status`")
                // mutant: recover_alive
            } else if named.iter().all(|&node| self.has_answered(node)) {
                format!("{name} is alive; name only nodes that are gone for good")
            } else {
                lost.extend(named.into_iter().filter(|&node| !self.has_answered(node)));
                continue;
            };
            return Err(AdminAnswer::Refused(refusal));
        }

        let unnamed = self.nodes.iter().filter(|(id, it)| it.is_silent() && !lost.contains(id));
        let unnamed: Vec<_> = unnamed.map(|(id, _)| &*map.members[id].profile.client).collect();
        // mutant: recover_unnamed
        if !unnamed.is_empty() {
            return Err(AdminAnswer::Refused(format!(
                "no answer from {}; start every node that can be started, and add the others to --lost",
                unnamed.join(",")
            )));
        }
        self.await_answers()?;
        lost.sort();
        lost.dedup();
        Ok(lost)
    }

    /// The members that have never answered, once all the others have.
    pub fn absent_nodes(&self) -> Result<Vec<NodeId>, AdminAnswer> {
        self.await_answers()?;
        let silent = self.nodes.iter().filter(|(_, polled)| polled.is_silent());
        if silent.clone().any(|(_, polled)| polled.has_answered) {
            return Err(AdminAnswer::Refused(CHANGED.into()));
        }
        Ok(silent.map(|(&node, _)| node).collect())
    }

    fn await_answers(&self) -> Result<(), AdminAnswer> {
        match self.nodes.values().any(|polled| polled.report.is_none() && !polled.is_silent()) {
            true => Err(waiting("to see which nodes answer")),
            false => Ok(()),
        }
    }

    /// What a node that answers has last said.
    pub fn report(&self, node: NodeId) -> Option<&NodeReport> {
        self.nodes.get(&node)?.report.as_ref()
    }

    pub fn is_any_replica_waiting(&self) -> bool {
        let mut replicas = self.reports().flat_map(|report| &report.replicas);
        replicas.any(|it| it.participation == Participation::Waiting)
    }

    pub fn has_answered(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|polled| polled.has_answered)
    }

    /// The nodes that have stopped their replicas of this group, having found them damaged.
    pub fn damaged(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        let lost = self.reports().flat_map(|report| &report.lost);
        lost.filter(move |(of, _)| *of == group).map(|(_, replica)| replica.node())
    }

    pub fn is_damaged(&self, group: GroupId, replica: ReplicaId) -> bool {
        self.reports().any(|report| report.lost.contains(&(group, replica)))
    }

    pub fn live_nodes(&self) -> Vec<NodeId> {
        self.reports().map(|report| report.profile.id).collect()
    }

    /// Names the evidence under which a node runs, if it answers.
    pub fn evidence(&self, node: NodeId) -> Option<u64> {
        Some(self.report(node)?.evidence)
    }

    pub fn oldest_version(&self) -> u64 {
        self.reports().map(|report| report.version).min().unwrap_or(0)
    }

    pub fn newest_version(&self) -> u64 {
        self.reports().map(|report| report.version).max().unwrap_or(0)
    }

    /// Every group of the map.
    pub fn groups(&self, map: &ShardMap) -> BTreeMap<GroupId, GroupState> {
        let replicas = || self.reports().flat_map(|report| &report.replicas);
        let mut running: BTreeMap<GroupId, Vec<ReplicaId>> = BTreeMap::new();
        // A leader outlasts by a second the reboot of a follower that it cannot do without.
        let taking_part = replicas().filter(|it| it.participation == Participation::Normal);
        taking_part.for_each(|it| running.entry(it.group).or_default().push(it.replica));

        let mut groups = BTreeMap::new();
        for (&group, assignment) in &map.groups {
            let survives = |&replica: &ReplicaId| {
                let report = self.nodes.get(&replica.node()).and_then(|it| it.report.as_ref());
                report.is_some_and(|report| !report.lost.contains(&(group, replica)))
                    && assignment.replica_on(replica.node()) == Some(replica)
            };
            let surviving = assignment.replicas().filter(survives).collect();
            groups.insert(group, GroupState { surviving, ..GroupState::default() });
        }
        for diverged in replicas().filter(|it| it.participation == Participation::Diverged) {
            let Some(state) = groups.get_mut(&diverged.group) else { continue };
            state.surviving.retain(|other| other.node() != diverged.replica.node());
            state.surviving.push(diverged.replica);
            state.diverged.push(diverged.replica);
        }
        for replica in replicas() {
            let (Some(leading), Some(state)) = (&replica.leading, groups.get_mut(&replica.group))
            else {
                continue;
            };
            state.is_claimed = true;
            state.generation = state.generation.max(leading.membership.generation);
            let has_majority =
                is_quorum(&leading.membership, running.entry(replica.group).or_default());
            if has_majority && state.leader.is_none_or(|(_, term)| term < leading.term) {
                state.leader = Some((replica.replica, leading.term));
                state.voters.clone_from(&leading.membership.voters);
                state.shards = leading.split.shards;
            }
        }
        groups
    }

    fn reports(&self) -> impl Iterator<Item = &NodeReport> {
        self.nodes.values().filter_map(|polled| polled.report.as_ref())
    }
}

/// Whether these replicas are a majority of the voters, and of the outgoing voters if there are any.
pub(super) fn is_quorum(membership: &Membership, replicas: &[ReplicaId]) -> bool {
    let is_majority = |voters: &[ReplicaId]| {
        2 * voters.iter().filter(|voter| replicas.contains(voter)).count() > voters.len()
    };
    is_majority(&membership.voters)
        && (membership.outgoing.is_empty() || is_majority(&membership.outgoing))
}
