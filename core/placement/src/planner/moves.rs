//! Which replicas to rebuild or move, and where to.
//!
//! A place is better if it shares fewer machines with the group's other replicas, then fewer zones,
//! and then if its worker and its node hold less. Repairs come first. A group is touched only while
//! it has a leader, and no node takes part in more than a few copies at once.

use std::sync::Arc;

use tallyport_model::{
    GroupId, NodeId, ReplicaId,
    placement::{Assignment, Role},
    probe,
};

use super::{
    fleet::Group,
    ledger::Ledger,
    seating::{Seat, Seating},
};
use crate::{
    Tuning,
    layout::{self, Site},
};

/// Finding a place means looking at every node, and the planner shares its thread with shards.
/// So a round looks at only this many pairs of a group and a node; the rest wait for the next.
const REPAIR_BUDGET: usize = 65_536;
const BALANCE_BUDGET: usize = 8192;
/// A newcomer whose node is down for this many times `down_after` is given up on.
const STALLED_AFTER: u32 = 5;

/// Replaces replicas that are gone or have to go, and adds those that a group is short of.
pub(super) fn repair(seating: &mut Seating, ledger: &mut Ledger, tuning: &Tuning) {
    let active = seating.seats.iter().filter(|seat| seat.role == Role::Active).count();
    let mut needs = Vec::new();
    for (&group, assignment) in &ledger.draft().groups {
        let Some(state) = seating.state(group) else { continue };
        let is_doomed = |replica: &ReplicaId| is_doomed(seating, group, state, *replica, tuning);
        needs.extend(
            assignment
                .target
                .iter()
                .copied()
                .filter(is_doomed)
                .map(|it| (group, state.leader, Some(it))),
        );
        if assignment.target.len() < layout::replicas_wanted(group, active) {
            needs.push((group, state.leader, None));
        }
    }
    // The map's own group first, since every other repair depends on it.
    needs.sort_by_key(|&(group, ..)| group != GroupId::MAP);

    let mut searches = REPAIR_BUDGET.div_ceil(seating.seats.len());
    for (group, leader, doomed) in needs {
        let is_busy = |seat: &Seat| seat.copies >= tuning.repairs_per_node;
        if searches == 0 || is_busy(seating.seat(leader)) {
            continue;
        }
        searches -= 1;
        let assignment = &ledger.draft().groups[&group];
        let others = sites_without(seating, assignment, doomed);
        // A new disk at the old address restores the layout as it was.
        let vacated = doomed.map(|replica| seating.seat(replica.node()).site);
        let is_heir = |seat: &Seat| vacated.is_some_and(|site| site.is_at(seat.site));
        let best = vacancies(seating, group, assignment, doomed).min_by_key(|seat| {
            (
                seat.site.clashes(&others),
                !is_heir(seat),
                is_busy(seat),
                seat.replicas.with(group, 1),
            )
        });
        match (best, doomed) {
            (Some(seat), _) if !is_busy(seat) => {
                probe::reached("placement: a replica is rebuilt");
                let to = seat.node;
                start(seating, ledger, group, leader, doomed, to);
            }
            (None, Some(doomed)) if assignment.target.len() > layout::REPLICAS.max(active) => {
                probe::reached("placement: the map's group shrinks");
                seating.edit(ledger, group, |assignment| dismiss(assignment, doomed));
            }
            (None, Some(doomed)) => {
                if let Some(veteran) = veteran(seating, group, assignment, doomed) {
                    probe::reached("placement: a move is called off");
                    seating.edit(ledger, group, |assignment| {
                        dismiss(assignment, doomed);
                        assignment.leaving.retain(|&other| other != veteran);
                        assignment.target.push(veteran);
                    });
                }
            }
            _ => {}
        }
    }
}

/// A leaving voter that could stay after all, because the newcomer meant to replace it is doomed
/// and there is nowhere else to go. At worst a late report then drops that newcomer early.
fn veteran(
    seating: &Seating,
    group: GroupId,
    assignment: &Assignment,
    doomed: ReplicaId,
) -> Option<ReplicaId> {
    let membership = &seating.state(group)?.leading.membership;
    let never_voted = !membership.voters.contains(&doomed) && membership.outgoing.is_empty();
    assignment.leaving.iter().copied().find(|&replica| {
        never_voted
            && membership.voters.contains(&replica)
            && seating.seat(replica.node()).open
            && assignment.replica_on(replica.node()) == Some(replica)
            && !seating.is_lost(group, replica)
    })
}

fn is_doomed(
    seating: &Seating,
    group: GroupId,
    state: &Group,
    replica: ReplicaId,
    tuning: &Tuning,
) -> bool {
    let seat = seating.seat(replica.node());
    let is_newcomer = !state.leading.membership.voters.contains(&replica);
    seat.role != Role::Active
        || seat.silence >= tuning.dead_after
        || (is_newcomer && seat.silence >= tuning.down_after * STALLED_AFTER)
        || seating.is_lost(group, replica)
}

/// Moves replicas to better places, looking at the groups from `cursor` on. Returns where to go on.
pub(super) fn balance(
    seating: &mut Seating,
    ledger: &mut Ledger,
    cursor: GroupId,
    tuning: &Tuning,
) -> GroupId {
    let groups = ledger.draft().groups.range(cursor..).take(balance_stride(seating));
    let groups: Vec<_> =
        groups.map(|(&group, assignment)| (group, Arc::clone(assignment))).collect();
    for (group, assignment) in &groups {
        if let Some(state) = seating.state(*group)
            && seating.is_at_rest(*group, assignment)
            && assignment.target.iter().all(|replica| seating.seat(replica.node()).steady)
            && seating.seat(state.leader).copies < tuning.moves_per_node
            && let Some((from, to)) = best_move(seating, *group, assignment, tuning)
        {
            probe::reached("placement: a replica moves for balance");
            start(seating, ledger, *group, state.leader, Some(from), to);
        }
    }
    // The map's group is the last, and wraps round to the first.
    groups.last().map_or(GroupId(0), |(group, _)| GroupId(group.0.wrapping_add(1)))
}

/// How many groups a round looks at.
pub(super) fn balance_stride(seating: &Seating) -> usize {
    BALANCE_BUDGET.div_ceil(seating.seats.len())
}

fn best_move(
    seating: &Seating,
    group: GroupId,
    assignment: &Assignment,
    tuning: &Tuning,
) -> Option<(ReplicaId, NodeId)> {
    let improvements = assignment.target.iter().filter_map(|&replica| {
        let others = sites_without(seating, assignment, Some(replica));
        let merit = |seat: &Seat, added| {
            let level = (group != GroupId::MAP).then(|| seat.replicas.with(group, added));
            (seat.site.clashes(&others), level)
        };
        let here = merit(seating.seat(replica.node()), 0);
        let is_busy = |seat: &Seat| seat.copies >= tuning.moves_per_node;
        let steady =
            vacancies(seating, group, assignment, Some(replica)).filter(|seat| seat.steady);
        // Waiting for the best place costs less than moving twice.
        let best = steady.min_by_key(|seat| (merit(seat, 1), is_busy(seat)))?;
        (merit(best, 1) < here && !is_busy(best)).then_some((here, replica, best.node))
    });
    improvements.max_by_key(|&(here, ..)| here).map(|(_, replica, node)| (replica, node))
}

/// The nodes that could take a new replica of this group.
fn vacancies<'a>(
    seating: &'a Seating,
    group: GroupId,
    assignment: &'a Assignment,
    replaced: Option<ReplicaId>,
) -> impl Iterator<Item = &'a Seat> {
    // A lost replica makes room only as it leaves the target, or its node would be there twice.
    let yields = move |held| {
        seating.is_lost(group, held)
            && (Some(held) == replaced || !assignment.target.contains(&held))
    };
    seating.seats.iter().filter(move |seat| {
        seat.open
            && assignment.generation < u16::MAX
            && assignment.replica_on(seat.node).is_none_or(yields)
    })
}

fn sites_without(
    seating: &Seating,
    assignment: &Assignment,
    replica: Option<ReplicaId>,
) -> Vec<Site> {
    let others = assignment.target.iter().filter(|&&other| Some(other) != replica);
    others.map(|other| seating.seat(other.node()).site).collect()
}

fn start(
    seating: &mut Seating,
    ledger: &mut Ledger,
    group: GroupId,
    leader: NodeId,
    from: Option<ReplicaId>,
    to: NodeId,
) {
    seating.count_copy(leader, to);
    seating.edit(ledger, group, |assignment| {
        from.into_iter().for_each(|replica| dismiss(assignment, replica));
        assignment.generation += 1;
        assignment.target.push(ReplicaId::new(to, assignment.generation));
    });
}

fn dismiss(assignment: &mut Assignment, replica: ReplicaId) {
    assignment.target.retain(|&other| other != replica);
    assignment.leaving.push(replica);
}
