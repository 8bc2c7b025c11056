//! Choosing which groups to rebuild and from what, and writing that into the shard map.
//!
//! If the map's own group has kept its majority, its planner commits the plan like any other edit.
//! If not, nothing else can be changing the map. One node then edits the newest copy that any
//! survivor holds, and founds a new group for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyport_model::{
    GroupId, NodeId, ReplicaId,
    disk::{Cut, Position},
    placement::{Assignment, Delta, DiskDoubt, Member, Role, ShardMap},
    protocol::{Attempt, Commit},
    quorum_recovery::{Audit, GroupPlan, PartState, Rebuild, RecoveryPlan, Survivor},
};

use super::poll::{GroupState, Poll, is_quorum};
use crate::limits::{
    layout::REPLICAS,
    quorum_recovery_plan::{GENERATION_MARGIN, MAX_CUTS},
};

pub(super) type Survivors = BTreeMap<(GroupId, ReplicaId), Survivor>;

pub(super) fn survivors_of(survivors: &Survivors, group: GroupId) -> Vec<&Survivor> {
    let all = (group, ReplicaId(0))..=(group, ReplicaId(u64::MAX));
    survivors.range(all).map(|(_, survivor)| survivor).collect()
}

/// The groups that would have no majority even if every disk that an operator has trusted is current.
/// A replica that waits for the map to record its node's run counts too, since the map may soon do so.
pub(super) fn short_of_trusted_disks(
    map: &ShardMap,
    groups: &BTreeMap<GroupId, GroupState>,
    survivors: &Survivors,
    poll: &Poll,
) -> Vec<GroupId> {
    let is_short = |&group: &GroupId| {
        let (assignment, survivors) = (&map.groups[&group], survivors_of(survivors, group));
        has_lost_majority(assignment, &groups[&group], &survivors, poll)
            && !has_trusted_majority(assignment, &groups[&group], &survivors, |it| {
                is_trusted(it, poll) || doubt(it, group, poll) == Some(DiskDoubt::Unrecorded)
            })
    };
    map.groups.keys().copied().filter(is_short).collect()
}

/// Plans to rebuild every group that cannot elect a leader. With `takes_trust`, it must have a trusted
/// majority, and counts as losing nothing unless a trusted disk is known to be old. `random` is fresh
/// for each plan.
pub(super) fn choose(
    map: &ShardMap,
    lost: Vec<NodeId>,
    groups: &BTreeMap<GroupId, GroupState>,
    survivors: &Survivors,
    poll: &Poll,
    takes_trust: bool,
    random: u64,
) -> RecoveryPlan {
    let survivors_of = |group| survivors_of(survivors, group);
    let has_lost_majority = |group: GroupId| {
        let (assignment, survivors) = (&map.groups[&group], survivors_of(group));
        has_lost_majority(assignment, &groups[&group], &survivors, poll)
            && (!takes_trust
                || has_trusted_majority(assignment, &groups[&group], &survivors, |it| {
                    is_trusted(it, poll)
                }))
    };
    // The choice depends only on the nodes' reports, so that rival runs choose the same founder for the
    // map. That is its group's only voter at first, so its disk should not be about to be replaced.
    let is_unsound = |node| {
        poll.report(node).is_none_or(|report| {
            report.disk_damaged
                || report.replicas.iter().any(|it| it.doubt >= Some(DiskDoubt::Moved))
        })
    };
    let mut initial_voters = poll.live_nodes();
    initial_voters
        .sort_by_key(|&node| (map.members[&node].role != Role::Active, is_unsound(node), node));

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
            let trusts = |disk| {
                survivors
                    .iter()
                    .any(|it| is_trusted(it, poll) && doubt(it, group, poll) == Some(disk))
            };
            // The source of an earlier rebuild may have yet to record that commits were lost.
            let is_vouched_for = takes_trust
                && assignment.rebuild.as_ref().is_none_or(Rebuild::is_vouched_for)
                && !trusts(DiskDoubt::RolledBack);
            // mutant: copy_marks_cut
            let copy_mark = if trusts(DiskDoubt::Copied) { Cut::TRUSTED_COPY } else { 0 };
            Rebuild {
                source,
                term: Rebuild::term(generation, random, is_vouched_for) | copy_mark,
                // An earlier recovery's source may never have applied these.
                commits: assignment.rebuild.iter().flat_map(|it| it.commits.clone()).collect(),
                evidence: poll.evidence(source.node()).expect("a source is on a node that answers"),
            }
        });
        if rebuild.is_some() || refounds_map {
            let generations = (assignment.generation, generation);
            let diverged = &groups[&group].diverged;
            let source = rebuild.as_ref().map(|it| it.source);
            let is_source_diverged = source.is_some_and(|it| diverged.contains(&it));
            let source = survivors.iter().find(|it| Some(it.replica) == source);
            let last = source.map_or(Position::default(), |it| it.last);
            let is_sound = |it: &&&Survivor| {
                let node = it.replica.node();
                source.is_some_and(|source| source.replica != it.replica)
                    && it.transactions.is_some()
                    && !diverged.contains(&it.replica)
                    && map.members[&node].role == Role::Active
                    && poll.report(node).is_some_and(|report| !report.disk_damaged)
            };
            let mut kept: Vec<_> = survivors.iter().filter(is_sound).map(|it| it.replica).collect();
            kept.sort_by_key(|replica| !assignment.target.contains(replica));
            // mutant: rebuild_keeps_survivors
            kept.truncate(REPLICAS - 1);
            planned
                .insert(group, GroupPlan { generations, rebuild, is_source_diverged, last, kept });
        }
    }
    RecoveryPlan { cluster: map.cluster, version: map.version, lost, groups: planned, users: None }
}

fn has_lost_majority(
    assignment: &Assignment,
    state: &GroupState,
    survivors: &[&Survivor],
    poll: &Poll,
) -> bool {
    state.leader.is_none()
        // mutant: recover_majority
        && !survivors
            .iter()
            .any(|it| is_voter(it) && has_support(it, survivors, |it| it.votes_from))
        && !is_being_rebuilt(assignment, survivors, poll)
}

/// Whether a survivor's log would have a majority if the trusted disks voted. If those are current it has
/// every commit, and so has any log that is more up to date. That holds for a learner's log too.
fn has_trusted_majority(
    assignment: &Assignment,
    state: &GroupState,
    survivors: &[&Survivor],
    is_trusted: impl Fn(&Survivor) -> bool,
) -> bool {
    let votes_from = |voter: &Survivor| {
        let is_trusted = is_trusted(voter) && !state.diverged.contains(&voter.replica);
        is_trusted.then(Position::default).or(voter.votes_from)
    };
    // The source of an earlier rebuild has changed the voters by itself, and the others may not know.
    let knows_rebuild = |candidate: &Survivor| {
        assignment.rebuild.as_ref().is_none_or(|earlier| {
            candidate.last.term >= earlier.term
                || survivors
                    .iter()
                    .any(|it| it.replica == earlier.source && it.last <= candidate.last)
        })
    };
    let mut candidates = survivors.iter().filter(|it| it.knows_voters && knows_rebuild(it));
    // Only silent replicas are held for a rebuild, so voters that need none of them could commit past it.
    let voting = survivors.iter().filter(|it| it.votes_from.is_some());
    let voting: Vec<_> = voting.map(|it| it.replica).collect();
    candidates.any(|candidate| {
        (is_voter(candidate) || !is_quorum(&candidate.membership, &voting))
            && has_support(candidate, survivors, votes_from)
    })
}

fn is_trusted(survivor: &Survivor, poll: &Poll) -> bool {
    poll.report(survivor.replica.node()).is_some_and(|report| report.is_trusted)
}

fn doubt(survivor: &Survivor, group: GroupId, poll: &Poll) -> Option<DiskDoubt> {
    poll.report(survivor.replica.node())?.replicas.iter().find(|it| it.group == group)?.doubt
}

fn is_voter(Survivor { replica, membership, .. }: &Survivor) -> bool {
    membership.voters.contains(replica) || membership.outgoing.contains(replica)
}

/// Whether the candidate would get a majority, if each survivor votes for a log that is as good as its own
/// and as the one that `votes_from` gives.
fn has_support(
    candidate: &Survivor,
    survivors: &[&Survivor],
    votes_from: impl Fn(&Survivor) -> Option<Position>,
) -> bool {
    let supports =
        |it: &Survivor| votes_from(it).is_some_and(|least| least.max(it.last) <= candidate.last);
    let supporters: Vec<_> =
        survivors.iter().filter(|it| supports(it)).map(|it| it.replica).collect();
    supports(candidate)
        && candidate.transactions.is_some()
        && is_quorum(&candidate.membership, &supporters)
}

/// Whether an earlier recovery has chosen a source that is about to lead.
fn is_being_rebuilt(assignment: &Assignment, survivors: &[&Survivor], poll: &Poll) -> bool {
    survivors.iter().filter(|it| it.transactions.is_some()).any(|it| {
        let pending =
            poll.evidence(it.replica.node()).and_then(|it| assignment.pending_rebuild(it));
        pending.is_some_and(|rebuild| rebuild.source == it.replica && it.last.term < rebuild.term)
    })
}

/// Logs compare as in an election: by last term, and then by length. A learner's is as good as any.
fn most_up_to_date(survivors: &[&Survivor]) -> Option<ReplicaId> {
    let usable = survivors.iter().filter(|survivor| survivor.transactions.is_some());
    // mutant: recover_best
    usable.max_by_key(|it| (it.last, it.votes_from.is_some())).map(|best| best.replica)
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

/// Gives a commit that was found for one shard to every other rebuilt shard that holds an intent of that
/// attempt. The ID's shard is left out, since only its own commit has the receipt, unless the anchor is
/// given back its record. It could then get the same commit by pushing, at a time that nobody can foresee.
pub(super) fn share_commits(plan: &mut RecoveryPlan, audits: &BTreeMap<GroupId, Audit>) {
    let found = rebuilds(plan).flat_map(|(_, it)| &it.commits);
    let shareable = |it: &Commit| Commit { receipt: None, relay: None, ..it.clone() };
    let found: BTreeMap<_, _> = found.map(|(attempt, it)| (*attempt, shareable(it))).collect();
    // Any other commit that has a relay is for the ID's shard, and has the receipt.
    let is_for_anchor = |it: &Commit| it.relay.is_some() && it.receipt.is_none();
    let planned = rebuilds(plan).flat_map(|(_, it)| &it.commits);
    let given_back: BTreeSet<_> =
        planned.filter(|(_, it)| is_for_anchor(it)).map(|(attempt, _)| *attempt).collect();
    let findings =
        audits.iter().flat_map(|(&shard, it)| it.findings.iter().map(move |it| (shard, it)));
    let intents = findings.filter(|(_, it)| {
        // mutant: given_back_commit_is_shared
        let may_share = it.id.is_none() || given_back.contains(&it.attempt);
        // mutant: shared_commit
        it.state == PartState::Pending && !it.writes.is_empty() && may_share
    });
    let shared = intents
        .filter_map(|(shard, it)| Some((shard, it.attempt, found.get(&it.attempt)?.clone())));
    add_commits(plan, &shared.collect::<Vec<_>>());
}

/// Whether the plan's commits will reach this shard's intent. A rebuilt shard needs its own, since the
/// lost replicas may have told the anchor that the intent was resolved.
pub(super) fn commits_intent(plan: &RecoveryPlan, shard: GroupId, attempt: Attempt) -> bool {
    let has_commit =
        |rebuild: &Rebuild| rebuild.commits.binary_search_by_key(&attempt, |it| it.0).is_ok();
    match plan.groups.get(&shard).and_then(|it| it.rebuild.as_ref()) {
        // mutant: own_commit_is_listed
        Some(own) => has_commit(own),
        None => rebuilds(plan).any(|(_, it)| has_commit(it)),
    }
}

pub(super) fn rebuilds(plan: &RecoveryPlan) -> impl Iterator<Item = (GroupId, &Rebuild)> {
    plan.groups.iter().filter_map(|(&group, it)| Some((group, it.rebuild.as_ref()?)))
}

/// Whether a group that was to be rebuilt has elected a leader by itself.
pub(super) fn has_group_returned(
    plan: &RecoveryPlan,
    groups: &BTreeMap<GroupId, GroupState>,
) -> bool {
    rebuilds(plan)
        .any(|(group, rebuild)| groups[&group].leader.is_some_and(|(_, term)| term < rebuild.term))
}

/// The node that founds a new group for the map, if the plan needs one.
pub(super) fn map_founder(plan: &RecoveryPlan) -> Option<NodeId> {
    Some(plan.groups.get(&GroupId::MAP)?.rebuild.as_ref()?.source.node())
}

/// Switches off everyone but `user`, if the map restarts from copies that may have missed a deletion.
/// A disk that is neither verified nor trusted may be of any age.
pub(super) fn suspend_doubtful_users(
    plan: &mut RecoveryPlan,
    user: &str,
    map: &ShardMap,
    survivors: &Survivors,
    poll: &Poll,
) {
    let survivors = survivors_of(survivors, GroupId::MAP);
    let is_current = |node| {
        let votes = survivors.iter().any(|it| it.replica.node() == node && it.votes_from.is_some());
        poll.report(node).is_some_and(|report| {
            (votes || report.is_trusted)
                && report.replicas.iter().all(|it| it.doubt != Some(DiskDoubt::RolledBack))
        })
    };
    // mutant: trust_suspends_users
    if map_founder(plan).is_some() && !map.has_witness_of_users(is_current) {
        plan.users = map.users.without_all_but(user).map(Arc::new);
    }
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
    let mut delta = Delta { users: plan.users.clone(), ..Delta::default() };
    for member in plan.lost.iter().filter_map(|node| map.members.get(node)) {
        let lost = Member { profile: member.profile.clone(), role: Role::Lost };
        delta.members.insert(member.profile.id, Some(Arc::new(lost)));
    }
    for (&group, planned) in &plan.groups {
        let GroupPlan { generations: (before, after), rebuild, is_source_diverged, last, kept } =
            planned;
        let old = map.groups.get(&group).filter(|old| old.generation == *before)?;
        let mut new = Assignment { generation: *after, ..Assignment::clone(old) };
        if let Some(rebuild @ Rebuild { source, .. }) = rebuild {
            let is_new = source.generation() == *after;
            let is_listed = old.replicas().any(|replica| replica == *source);
            let needs_no_listing = is_new || *is_source_diverged;
            if !(is_listed || needs_no_listing && map.members.contains_key(&source.node())) {
                return None;
            }
            // The survivors that are not to vote again keep their data until the source leads.
            let survives = |it: &ReplicaId| {
                let is_displaced = *is_source_diverged && it.node() == source.node();
                let is_lost =
                    plan.lost.contains(&it.node()) || map.members[&it.node()].role.is_lost();
                it != source && !is_new && !is_displaced && !is_lost
            };
            let (kept, leaving): (Vec<_>, _) =
                old.replicas().filter(survives).partition(|it| kept.contains(it));
            (new.target, new.leaving) = ([vec![*source], kept].concat(), leaving);
            new.replicas_before_loss = old.replicas_needed().min(REPLICAS) as u8;
            new.defers_promotion = false;
            if group != GroupId::MAP {
                add_cut(&mut new.cuts, Cut { term: rebuild.term, last: *last });
            }
            new.initial_voters = if is_new { vec![*source] } else { Vec::new() };
            new.rebuild = Some(rebuild.clone());
        }
        delta.groups.insert(group, Arc::new(new));
    }
    Some(delta)
}

pub(super) fn add_cut(cuts: &mut Vec<Cut>, cut: Cut) {
    cuts.push(cut);
    if cuts.len() > MAX_CUTS {
        // The proof that a tail never committed says nothing of an earlier cut's.
        let at = cuts[1..].iter().position(|next| !next.discards_tail()).unwrap_or(0);
        let earlier = cuts.remove(at);
        // mutant: forgotten_cut
        cuts[at].last = cuts[at].last.min(earlier.last);
    }
}

/// The first map of a new group for the map, if `plan` asks `node` to found one from `map`. It begins a
/// history, whose name is made from `random`.
pub(crate) fn recovered_map(
    map: &ShardMap,
    plan: &RecoveryPlan,
    node: NodeId,
    random: u64,
) -> Option<ShardMap> {
    if map_founder(plan) != Some(node) || plan.version != map.version {
        return None;
    }
    let (version, mut lineage) = (map.version_after_recovery(), map.lineage.clone());
    lineage.begin(version, random);
    let mut recovered = map.clone();
    recovered.apply(&Delta {
        version,
        base: map.stamp,
        lineage: Some(lineage),
        ..amend(map, plan)?
    });
    recovered.properties.set(map.bequest());
    Some(recovered)
}
