//! Choosing which groups to rebuild and from what, and writing that into the shard map.
//!
//! If the map's own group has kept its majority, its planner commits the plan like any other edit.
//! If not, nothing else can be changing the map. One node then edits the newest copy that any
//! survivor holds, and founds a new group for it.

use std::{collections::BTreeMap, sync::Arc};

use tallyport_model::{
    GroupId, NodeId, ReplicaId,
    placement::{Assignment, Delta, Member, Role, ShardMap},
    protocol::{Attempt, Commit},
    quorum_recovery::{GroupPlan, Rebuild, RecoveryPlan, Survivor},
    replication::TERMS_PER_GENERATION,
};

use super::poll::{GroupState, Poll, is_quorum};
use crate::layout::REPLICAS;

/// A lost planner may have given out generations that no survivor heard of, so this many are skipped.
const GENERATION_MARGIN: u16 = 16;

pub(super) fn choose(
    map: &ShardMap,
    lost: Vec<NodeId>,
    groups: &BTreeMap<GroupId, GroupState>,
    survivors: &BTreeMap<(GroupId, ReplicaId), Survivor>,
    poll: &Poll,
) -> RecoveryPlan {
    let survivors_of = |group| -> Vec<&Survivor> {
        let all = (group, ReplicaId(0))..=(group, ReplicaId(u64::MAX));
        survivors.range(all).map(|(_, survivor)| survivor).collect()
    };
    let has_lost_majority = |group: GroupId| {
        let survivors = survivors_of(group);
        groups[&group].leader.is_none()
            && !can_elect(&survivors)
            && !is_being_rebuilt(&map.groups[&group], &survivors, poll)
    };
    // The choice depends only on who is alive, so that rival runs choose the same founder for the map.
    let mut initial_voters = poll.live_nodes();
    initial_voters.sort_by_key(|node| (map.members[node].role != Role::Active, *node));

    let refounds_map = has_lost_majority(GroupId::MAP);
    let mut planned = BTreeMap::new();
    for (&group, assignment) in &map.groups {
        let survivors = survivors_of(group);
        let seen = survivors.iter().map(|survivor| survivor.membership.generation);
        let highest = seen.fold(assignment.generation.max(groups[&group].generation), u16::max);
        let generation = highest.saturating_add(if refounds_map { GENERATION_MARGIN } else { 1 });
        let rebuild = has_lost_majority(group).then(|| {
            let founder = match group {
                GroupId::MAP => initial_voters[0],
                GroupId(shard) => initial_voters[usize::from(shard) % initial_voters.len()],
            };
            // Every node's copy of the map is as good as the rows of the map's group.
            let survivor = most_up_to_date(&survivors).filter(|_| group != GroupId::MAP);
            let source = survivor.unwrap_or(ReplicaId::new(founder, generation));
            Rebuild {
                source,
                term: u64::from(generation) * TERMS_PER_GENERATION,
                // An earlier recovery's source may never have applied these.
                commits: assignment.rebuild.iter().flat_map(|it| it.commits.clone()).collect(),
                evidence: poll.evidence(source.node()).expect("a source is on a node that answers"),
            }
        });
        if rebuild.is_some() || refounds_map {
            let generations = (assignment.generation, generation);
            let diverged = &groups[&group].diverged;
            let is_source_diverged =
                rebuild.as_ref().is_some_and(|it| diverged.contains(&it.source));
            planned.insert(group, GroupPlan { generations, rebuild, is_source_diverged });
        }
    }
    RecoveryPlan { cluster: map.cluster, version: map.version, lost, groups: planned }
}

/// Whether any of a group's survivors could win an ordinary election.
fn can_elect(survivors: &[&Survivor]) -> bool {
    let mut candidates = survivors.iter().filter(|it| it.can_vote && it.transactions.is_some());
    candidates.any(|candidate| {
        let supporters = survivors.iter().filter(|it| it.can_vote && it.last <= candidate.last);
        let supporters: Vec<_> = supporters.map(|it| it.replica).collect();
        let membership = &candidate.membership;
        let is_voter = membership.voters.contains(&candidate.replica)
            || membership.outgoing.contains(&candidate.replica);
        is_voter && is_quorum(membership, &supporters)
    })
}

/// Whether an earlier recovery has chosen a source that is about to lead.
fn is_being_rebuilt(assignment: &Assignment, survivors: &[&Survivor], poll: &Poll) -> bool {
    survivors.iter().filter(|it| it.transactions.is_some()).any(|it| {
        let pending =
            poll.evidence(it.replica.node()).and_then(|it| assignment.pending_rebuild(it));
        pending.is_some_and(|rebuild| rebuild.source == it.replica)
    })
}

/// Logs compare as in an election: by last term, and then by length. A learner's is as good as any.
fn most_up_to_date(survivors: &[&Survivor]) -> Option<ReplicaId> {
    let usable = survivors.iter().filter(|survivor| survivor.transactions.is_some());
    usable.max_by_key(|survivor| (survivor.last, survivor.can_vote)).map(|best| best.replica)
}

/// Gives each rebuilt shard the commits that have been found for it. They stand even if a later audit
/// no longer finds their records.
pub(super) fn add_commits(plan: &mut RecoveryPlan, commits: &[(GroupId, Attempt, Commit)]) {
    for (shard, attempt, commit) in commits {
        if let Some(rebuild) = plan.groups.get_mut(shard).and_then(|it| it.rebuild.as_mut()) {
            rebuild.commits.push((*attempt, commit.clone()));
        }
    }
    for rebuild in plan.groups.values_mut().filter_map(|it| it.rebuild.as_mut()) {
        rebuild.commits.sort_by_key(|(attempt, _)| *attempt);
        rebuild.commits.dedup_by_key(|(attempt, _)| *attempt);
    }
}

pub(super) fn rebuilds(plan: &RecoveryPlan) -> impl Iterator<Item = (GroupId, &Rebuild)> {
    plan.groups.iter().filter_map(|(&group, it)| Some((group, it.rebuild.as_ref()?)))
}

/// The node that founds a new group for the map, if the plan needs one.
pub(super) fn map_founder(plan: &RecoveryPlan) -> Option<NodeId> {
    Some(plan.groups.get(&GroupId::MAP)?.rebuild.as_ref()?.source.node())
}

pub(super) fn is_applied(plan: &RecoveryPlan, map: &ShardMap) -> bool {
    let is_gone = |node| map.members.get(node).is_none_or(|member| member.role == Role::Lost);
    plan.lost.iter().all(is_gone)
        && plan.groups.iter().all(|(group, it)| map.groups[group].generation >= it.generations.1)
}

/// The edits that carry out `plan`, unless it has been carried out already or was overtaken.
pub(crate) fn amend(map: &ShardMap, plan: &RecoveryPlan) -> Option<Delta> {
    if plan.cluster != map.cluster || plan.groups.is_empty() {
        return None;
    }
    let mut delta = Delta::default();
    for member in plan.lost.iter().filter_map(|node| map.members.get(node)) {
        let lost = Member { profile: member.profile.clone(), role: Role::Lost };
        delta.members.insert(member.profile.id, Some(Arc::new(lost)));
    }
    for (&group, GroupPlan { generations: (before, after), rebuild, is_source_diverged }) in
        &plan.groups
    {
        let old = map.groups.get(&group).filter(|old| old.generation == *before)?;
        let mut new = Assignment { generation: *after, ..Assignment::clone(old) };
        if let Some(rebuild @ Rebuild { source, .. }) = rebuild {
            let is_new = source.generation() == *after;
            let is_listed = old.replicas().any(|replica| replica == *source);
            let needs_no_listing = is_new || *is_source_diverged;
            if !(is_listed || needs_no_listing && map.members.contains_key(&source.node())) {
                return None;
            }
            // The other survivors keep their data until the source leads.
            let survives = |it: &ReplicaId| {
                let is_displaced = *is_source_diverged && it.node() == source.node();
                it != source && !is_displaced && !plan.lost.contains(&it.node())
            };
            new.leaving = old.replicas().filter(|it| !is_new && survives(it)).collect();
            new.replicas_before_loss = old.replicas_needed().min(REPLICAS) as u8;
            (new.target, new.defers_promotion) = (vec![*source], false);
            new.initial_voters = if is_new { vec![*source] } else { Vec::new() };
            new.rebuild = Some(rebuild.clone());
        }
        delta.groups.insert(group, Arc::new(new));
    }
    Some(delta)
}

/// The first map of a new group for the map, if `plan` asks `node` to found one from `map`.
pub(crate) fn recovered_map(map: &ShardMap, plan: &RecoveryPlan, node: NodeId) -> Option<ShardMap> {
    if map_founder(plan) != Some(node) || plan.version != map.version {
        return None;
    }
    let mut recovered = map.clone();
    recovered.apply(&Delta { version: map.version + 1, base: map.stamp, ..amend(map, plan)? });
    recovered.version = map.version_after_recovery();
    recovered.lost.clear();
    Some(recovered)
}
