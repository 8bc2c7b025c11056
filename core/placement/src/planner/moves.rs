//! Which replicas to rebuild or move, and where to.
//!
//! A place is better if it shares fewer machines with the group's other replicas, then fewer zones,
//! then if its worker holds less, then if it has more shards in common with those replicas, which
//! keeps crews together, and then if its node holds less.
//!
//! No replica goes to a disk that is full, or that it would fill. Replicas leave a full disk a few
//! at a time, until it is full no longer.
//!
//! Repairs come first. A group is touched only while it has a leader, and no node takes part in
//! more than a few copies at once.

use std::{
    cmp::{Ordering, Reverse},
    collections::BTreeSet,
    sync::Arc,
};

use tallyport_model::{
    GroupId, HashMap, NodeId, ReplicaId,
    disk::Membership,
    event::{Event, MoveReason},
    placement::{Assignment, Leading, Role},
    probe,
};

use super::{
    fleet::Group,
    ledger::Ledger,
    seating::{Seat, Seating},
};
use crate::{
    Tuning,
    layout::{self, Level, Site, Tally},
};

/// Finding a place means looking at every node, and the planner shares its thread with shards.
/// So a round looks at only this many pairs of a group and a node; the rest wait for the next.
const REPAIR_BUDGET: usize = 65_536;
const BALANCE_BUDGET: usize = 8192;
/// A newcomer whose node is down for this many times `down_after` is given up on.
const STALLED_AFTER: u32 = 5;
/// The space that a new replica must find, as a percentage of its size. A move that is merely for
/// balance leaves more, so that it need not soon be undone.
const SPACE_FOR_REPAIR: u8 = 125;
const SPACE_FOR_BALANCE: u8 = 200;

/// Replaces replicas that are gone or have to go, and adds those that a group is short of.
///
/// Returns the nodes that have finished their copies, and lack only the room to take a replica for
/// which there is no other place.
pub(super) fn repair(
    seating: &mut Seating,
    ledger: &mut Ledger,
    tuning: &Tuning,
) -> BTreeSet<NodeId> {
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
    let mut short_of_room = BTreeSet::new();
    for (group, leader, doomed) in needs {
        let is_busy = |seat: &Seat| seat.copies >= tuning.repairs_per_node;
        if searches == 0 || is_busy(seating.seat(leader)) {
            continue;
        }
        searches -= 1;
        let assignment = &ledger.draft().groups[&group];
        let place = best_place(seating, group, assignment, doomed, tuning);
        if place.is_none() {
            let idle = candidates(seating, group, assignment, doomed).filter(|it| it.copies == 0);
            short_of_room.extend(idle.map(|seat| seat.node));
        }
        match (place, doomed) {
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
                } else if is_mere_addition(seating, group, assignment, doomed) {
                    probe::reached("placement: an addition is called off");
                    seating.edit(ledger, group, |assignment| dismiss(assignment, doomed));
                }
            }
            _ => {}
        }
    }
    short_of_room
}

/// A group of two voters stops if either fails, so a second replica at first stays a learner. It is
/// promoted along with a third, or else here, once every such copy is complete. Until then a new node
/// that fails while it is being filled stops nothing, and can be replaced without an operator.
pub(super) fn promote_second_replicas(seating: &mut Seating, ledger: &mut Ledger) {
    let groups = &ledger.draft().groups;
    let deferred = groups.iter().filter(|(_, it)| it.defers_promotion).map(|(&group, _)| group);
    let deferred: Vec<_> = deferred.collect();
    let is_unfinished = |(&group, assignment): (&GroupId, &Arc<Assignment>)| {
        let Some(state) = seating.state(group) else { return false };
        let is_filling = assignment.target.iter().any(|it| !state.leading.caught_up.contains(it));
        let may_grow = || vacancies(seating, group, assignment, None).next().is_some();
        assignment.defers_promotion && is_filling || assignment.target.len() == 1 && may_grow()
    };
    if !deferred.is_empty() && !groups.iter().any(is_unfinished) {
        probe::reached("placement: second replicas are promoted");
        for group in deferred {
            seating.edit(ledger, group, |assignment| assignment.defers_promotion = false);
        }
    }
}

/// The node that should get the replica which replaces `doomed`, or is added if that is `None`.
fn best_place<'a>(
    seating: &'a Seating,
    group: GroupId,
    assignment: &'a Assignment,
    doomed: Option<ReplicaId>,
    tuning: &Tuning,
) -> Option<&'a Seat> {
    let is_busy = |seat: &Seat| seat.copies >= tuning.repairs_per_node;
    let others = sites_without(seating, assignment, doomed);
    // A new disk at the old address restores the layout as it was.
    let vacated = doomed.map(|replica| seating.seat(replica.node()).site);
    let is_heir = |seat: &Seat| vacated.is_some_and(|site| site.is_at(seat.site));
    vacancies(seating, group, assignment, doomed).min_by_key(|seat| {
        let (worker, average) = seat.replicas.with(group, 1);
        let kinship = Reverse(seating.kinship(seat.node, assignment, doomed));
        (
            seat.site.clashes(&others),
            !is_heir(seat),
            seat.slow,
            is_busy(seat),
            worker,
            kinship,
            average,
        )
    })
}

/// Moves replicas off full disks. A group that takes no writes moves one at once. The others wait
/// until the disk has stayed full for a while, since some other program may be about to free it.
pub(super) fn relieve_full_disks(seating: &mut Seating, ledger: &mut Ledger, tuning: &Tuning) {
    let mut leaving = HashMap::<NodeId, usize>::default();
    let mut needs = Vec::new();
    for (&group, assignment) in &ledger.draft().groups {
        assignment.leaving.iter().for_each(|it| *leaving.entry(it.node()).or_default() += 1);
        let is_full = |replica: &&ReplicaId| seating.seat(replica.node()).full_for.is_some();
        let full = assignment.target.iter().filter(is_full).count();
        if let Some(state) = seating.state(group).filter(|_| full > 0)
            && assignment.leaving.is_empty()
            && assignment.is_met_by(&state.leading.membership)
        {
            needs.push((2 * full >= assignment.target.len(), group, state.leader));
        }
    }
    needs.sort_by_key(|&(is_urgent, ..)| !is_urgent);

    let is_busy = |seat: &Seat| seat.copies >= tuning.repairs_per_node;
    let mut searches = REPAIR_BUDGET.div_ceil(seating.seats.len());
    for (is_urgent, group, leader) in needs {
        let assignment = &ledger.draft().groups[&group];
        let left = |replica: &ReplicaId| leaving.get(&replica.node()).copied().unwrap_or(0);
        let may_leave = |replica: &ReplicaId| {
            seating.seat(replica.node()).full_for.is_some_and(|full_for| {
                is_urgent || full_for >= tuning.settle_for && left(replica) < tuning.moves_per_node
            })
        };
        let from = assignment.target.iter().copied().filter(may_leave).min_by_key(left);
        let Some(from) = from.filter(|_| searches > 0 && !is_busy(seating.seat(leader))) else {
            continue;
        };
        searches -= 1;
        let best = best_place(seating, group, assignment, Some(from), tuning);
        if let Some(to) = best.filter(|seat| !is_busy(seat)).map(|seat| seat.node) {
            probe::reached("placement: a replica leaves a full disk");
            *leaving.entry(from.node()).or_default() += 1;
            start(seating, ledger, group, leader, Some(from), to);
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

/// Whether the doomed replica has never voted and replaces no voter, as when a cluster of one grows.
/// With nowhere else to put it, the group is better off without it: a learner that has failed counts
/// against the majority that its node is waiting for, before it may set its bad files aside.
fn is_mere_addition(
    seating: &Seating,
    group: GroupId,
    assignment: &Assignment,
    doomed: ReplicaId,
) -> bool {
    seating.state(group).is_some_and(|state| {
        let Membership { voters, outgoing, .. } = &state.leading.membership;
        outgoing.is_empty()
            && assignment.target.len() > 1
            && !voters.contains(&doomed)
            && voters.iter().all(|voter| assignment.target.contains(voter))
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
        || (is_newcomer && seat.full_for.is_some())
        || (is_newcomer && seat.disk_damaged)
        || (seating.is_lost(group, replica) && is_role_known(seating, state, replica))
}

/// A report that does not list a damaged replica as a voter may be from just before it became one.
fn is_role_known(seating: &Seating, state: &Group, lost: ReplicaId) -> bool {
    state.leading.membership.voters.contains(&lost)
        || seating.fleet.is_report_after_loss(state, lost)
}

/// Whether the group's leader has noticed that a damaged replica has stopped, and has heard from a
/// sound majority since. Only then may a new replica on the same node delete the damaged one's data.
fn is_held_without(seating: &Seating, group: GroupId, lost: ReplicaId) -> bool {
    let Some(state) = seating.state(group) else { return false };
    let Leading { membership, caught_up, .. } = &state.leading;
    let is_sound =
        |voter: &&ReplicaId| caught_up.contains(voter) && seating.fleet.is_sound(group, **voter);
    let has_majority = |voters: &[ReplicaId]| {
        voters.is_empty() || voters.iter().filter(is_sound).count() > voters.len() / 2
    };
    is_role_known(seating, state, lost)
        && !caught_up.contains(&lost)
        && has_majority(&membership.voters)
        && has_majority(&membership.outgoing)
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
    let open = || seating.seats.iter().filter(|seat| seat.open).map(|seat| &seat.replicas);
    let fair = Fair {
        replicas: open().map(Tally::total).sum(),
        workers: open().map(Tally::workers).sum(),
    };
    // Only a few can start at once, so they should be the best.
    let possible = groups.iter().filter_map(|(group, assignment)| {
        Some((best_move(seating, *group, assignment, fair)?.worth, *group, assignment))
    });
    let mut possible: Vec<_> = possible.collect();
    possible.sort_by_key(|&(worth, ..)| Reverse(worth));
    let first_is_lasting = possible.first().is_some_and(|(worth, ..)| worth.is_lasting);
    for (_, group, assignment) in possible {
        let is_busy = |node| seating.seat(node).copies >= tuning.moves_per_node;
        // Waiting for the best place costs less than moving twice.
        if let Some(Move { leader, from, to, worth }) = best_move(seating, group, assignment, fair)
            && (worth.is_lasting || !first_is_lasting)
            && !is_busy(leader)
            && !is_busy(to)
        {
            probe::reached("placement: a replica moves for balance");
            start(seating, ledger, group, leader, Some(from), to);
        }
    }
    // The map's group is the last, and wraps round to the first.
    groups.last().map_or(GroupId(0), |(group, _)| GroupId(group.0.wrapping_add(1)))
}

/// How many groups a round looks at.
pub(super) fn balance_stride(seating: &Seating) -> usize {
    BALANCE_BUDGET.div_ceil(seating.seats.len())
}

struct Move {
    leader: NodeId,
    from: ReplicaId,
    to: NodeId,
    worth: Worth,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Worth {
    clashes_left: (usize, usize),
    /// It takes neither node past its fair share, so no later move has to make up for it.
    is_lasting: bool,
    kinship_gained: i32,
    level_left: Level,
}

/// So many replicas are shared among so many workers.
#[derive(Clone, Copy)]
struct Fair {
    replicas: usize,
    workers: usize,
}

impl Fair {
    fn compare(self, node: &Tally) -> Ordering {
        (node.total() * self.workers).cmp(&(self.replicas * node.workers()))
    }
}

fn best_move(
    seating: &Seating,
    group: GroupId,
    assignment: &Assignment,
    fair: Fair,
) -> Option<Move> {
    let is_steady = |replica: &ReplicaId| seating.seat(replica.node()).steady;
    if !seating.is_at_rest(group, assignment) || !assignment.target.iter().all(is_steady) {
        return None;
    }
    let leader = seating.state(group)?.leader;
    let improvements = assignment.target.iter().filter_map(|&from| {
        let others = sites_without(seating, assignment, Some(from));
        let merit = |seat: &Seat, added| {
            let level =
                if group == GroupId::MAP { (0, 0) } else { seat.replicas.with(group, added) };
            (seat.site.clashes(&others), level)
        };
        let kinship = |node| seating.kinship(node, assignment, Some(from));
        let donor = seating.seat(from.node());
        let here @ (clashes_left, level_left) = merit(donor, 0);
        let has_room = |seat: &Seat| fair.compare(&seat.replicas).is_lt();
        let vacancies = vacancies(seating, group, assignment, Some(from))
            .filter(|seat| seating.has_space(seat, group, SPACE_FOR_BALANCE));
        let best =
            vacancies.filter(|seat| seat.steady && merit(seat, 1) < here).min_by_key(|seat| {
                let (clashes, (worker, average)) = merit(seat, 1);
                (
                    clashes,
                    worker,
                    !has_room(seat),
                    Reverse(kinship(seat.node)),
                    average,
                    seat.copies,
                )
            })?;
        let kinship_gained = kinship(best.node) - kinship(from.node());
        let is_lasting = fair.compare(&donor.replicas).is_gt() && has_room(best);
        let worth = Worth { clashes_left, is_lasting, kinship_gained, level_left };
        Some(Move { leader, from, to: best.node, worth })
    });
    improvements.max_by_key(|it| it.worth)
}

/// The nodes that could take a new replica of this group.
fn vacancies<'a>(
    seating: &'a Seating,
    group: GroupId,
    assignment: &'a Assignment,
    replaced: Option<ReplicaId>,
) -> impl Iterator<Item = &'a Seat> {
    candidates(seating, group, assignment, replaced)
        .filter(move |seat| seating.has_space(seat, group, SPACE_FOR_REPAIR))
}

/// The nodes that could take one if they had the space.
fn candidates<'a>(
    seating: &'a Seating,
    group: GroupId,
    assignment: &'a Assignment,
    replaced: Option<ReplicaId>,
) -> impl Iterator<Item = &'a Seat> {
    // A lost replica makes room only as it leaves the target, or its node would be there twice.
    let yields = move |held| {
        seating.is_lost(group, held)
            && is_held_without(seating, group, held)
            && (Some(held) == replaced || !assignment.target.contains(&held))
    };
    seating.seats.iter().filter(move |seat| {
        seat.open
            && !seat.disk_damaged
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
    let reason = from.map_or(MoveReason::UnderReplicated, |it| seating.reason_to_move(group, it));
    let event = Event::ReplicaMoveBegan { group, from: from.map(ReplicaId::node), to, reason };
    seating.events.push(event);
    seating.count_copy(leader, to);
    seating.edit(ledger, group, |assignment| {
        from.into_iter().for_each(|replica| dismiss(assignment, replica));
        assignment.generation += 1;
        assignment.target.push(ReplicaId::new(to, assignment.generation));
        let is_second = from.is_none() || assignment.defers_promotion;
        assignment.defers_promotion = assignment.target.len() == 2 && is_second;
    });
}

fn dismiss(assignment: &mut Assignment, replica: ReplicaId) {
    assignment.target.retain(|&other| other != replica);
    assignment.leaving.push(replica);
}
