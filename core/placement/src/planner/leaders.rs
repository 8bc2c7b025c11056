//! Which replica each group should prefer as its leader.
//!
//! A preference leaves a node that is down or going at once. Otherwise it moves only if that evens
//! out the worker threads, by the shards' weights, and then one at a time for each node.

use tallyport_model::{GroupId, HashSet, ReplicaId, placement::Assignment, probe};

use super::{ledger::Ledger, survey::Survey};

/// Returns the groups whose preference it changed.
pub(super) fn choose(survey: &mut Survey, ledger: &mut Ledger) -> Vec<GroupId> {
    let groups: Vec<GroupId> = ledger.draft().groups.keys().copied().collect();
    let mut involved = HashSet::default();
    let mut changed = Vec::new();
    for group in groups {
        let assignment = &ledger.draft().groups[&group];
        let preferred = assignment.target[0];
        let choice = if survey.seat(preferred.node()).unfit || survey.is_lost(group, preferred) {
            successor(survey, group, assignment)
        } else if involved.contains(&preferred.node()) {
            None
        } else {
            improvement(survey, group, assignment).filter(|it| !involved.contains(&it.node()))
        };
        if let Some(choice) = choice {
            probe::reached("placement: a leader moves");
            involved.extend([preferred.node(), choice.node()]);
            changed.push(group);
            survey.edit(ledger, group, |assignment| {
                assignment.target.sort_by_key(|&it| it != choice)
            });
        }
    }
    changed
}

/// The replicas that could take over now.
fn able<'a>(
    survey: &'a Survey,
    group: GroupId,
    assignment: &'a Assignment,
) -> impl Iterator<Item = ReplicaId> + 'a {
    let leading = survey.state(group).map(|state| &state.leading);
    assignment.target[1..].iter().copied().filter(move |replica| {
        survey.seat(replica.node()).open
            && leading.is_some_and(|it| {
                it.membership.voters.contains(replica) && it.caught_up.contains(replica)
            })
    })
}

/// Whoever has taken over already is left to it: a failure is no time for a second election.
fn successor(survey: &Survey, group: GroupId, assignment: &Assignment) -> Option<ReplicaId> {
    let (leader, weight) = (survey.state(group)?.leader, survey.fleet.weight(group));
    able(survey, group, assignment).min_by_key(|replica| {
        (replica.node() != leader, survey.seat(replica.node()).leaders.with(group, weight))
    })
}

fn improvement(survey: &Survey, group: GroupId, assignment: &Assignment) -> Option<ReplicaId> {
    if group == GroupId::MAP || !survey.is_at_rest(group, assignment) {
        return None;
    }
    let here = survey.seat(assignment.target[0].node()).leaders.with(group, 0);
    let weight = survey.fleet.weight(group);
    let steady =
        able(survey, group, assignment).filter(|replica| survey.seat(replica.node()).steady);
    let levels = steady.map(|it| (survey.seat(it.node()).leaders.with(group, weight), it));
    levels.min().filter(|&(there, _)| there < here).map(|(_, replica)| replica)
}
