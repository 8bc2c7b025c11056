//! The cluster as one round of planning sees it. It counts replicas and leaders where the map wants
//! them, not where they are yet, so that moves under way are not planned twice.

use std::time::Duration;

use tallyport_model::{
    GroupId, HashMap, Instant, NodeId, ReplicaId,
    event::{Event, MoveReason},
    placement::{Assignment, Role, ShardMap},
};

use super::fleet::{Fleet, Group};
use crate::layout::{Site, Tally};

pub(super) struct Seat {
    pub node: NodeId,
    pub site: Site,
    pub role: Role,
    pub silence: Duration,
    /// Up, and staying: it may be given replicas and leaders.
    pub open: bool,
    /// Open for long enough to be given them merely for balance.
    pub steady: bool,
    /// It may still be given a replica if no other node can, but no leadership.
    pub slow: bool,
    /// Its disk is about to be replaced, so it is given no new replica.
    pub disk_damaged: bool,
    /// For how long its disk has been full.
    pub full_for: Option<Duration>,
    /// The bytes that its disk said it could take.
    room: u64,
    /// How much larger its replicas will be once they are all copied.
    incoming_bytes: i128,
    /// Known to be down, full or going.
    unfit: bool,
    pub replicas: Tally,
    /// By weight.
    pub leaders: Tally,
    /// How many replicas it is sending or receiving.
    pub copies: usize,
}

pub(super) struct Seating<'a> {
    pub fleet: &'a Fleet,
    pub now: Instant,
    pub seats: Vec<Seat>,
    /// What this round has decided.
    pub events: Vec<Event>,
    index: HashMap<NodeId, usize>,
    /// How many shards each pair of nodes has in common, lower ID first.
    shared: HashMap<(NodeId, NodeId), i32>,
}

impl<'a> Seating<'a> {
    pub fn new(map: &ShardMap, fleet: &'a Fleet, now: Instant) -> Seating<'a> {
        let tuning = &fleet.tuning;
        let sites = Site::of_each(map.members.values().map(|member| &member.profile));
        let seats = map.members.iter().zip(sites).map(|((&id, member), site)| {
            let node = fleet.node(id);
            let staying = member.role == Role::Active && !node.draining;
            let uptime = node.uptime(now, tuning).filter(|_| staying);
            Seat {
                node: id,
                site,
                role: member.role,
                silence: node.silence(now),
                open: uptime.is_some(),
                steady: uptime.is_some_and(|uptime| uptime >= tuning.settle_for) && !node.slow,
                slow: node.slow,
                disk_damaged: node.disk_damaged,
                full_for: node.full_since.map(|since| now - since),
                room: node.disk_usage.as_ref().map_or(u64::MAX, |usage| usage.room),
                incoming_bytes: 0,
                unfit: node.full_since.is_some()
                    || !staying
                    || node.silence(now) >= tuning.down_after,
                replicas: Tally::new(member.profile.workers),
                leaders: Tally::new(member.profile.workers),
                copies: 0,
            }
        });
        let index = map.members.keys().enumerate().map(|(index, &node)| (node, index)).collect();
        let mut seating = Seating {
            fleet,
            now,
            seats: seats.collect(),
            events: Vec::new(),
            index,
            shared: HashMap::default(),
        };
        for (&group, assignment) in &map.groups {
            seating.count(group, assignment);
            if let Some(state) = seating.state(group) {
                let voters = &state.leading.membership.voters;
                let is_filled = |it| state.leading.caught_up.contains(it);
                let newcomers =
                    assignment.target.iter().filter(|it| !voters.contains(it) && !is_filled(*it));
                // A move that cannot finish must not take up the room that its own repair needs.
                let is_failing = |it: &ReplicaId| {
                    seating.is_unfit(group, *it) || seating.seat(it.node()).disk_damaged
                };
                if !newcomers.clone().any(is_failing) {
                    newcomers.for_each(|it| seating.count_copy(state.leader, it.node()));
                }
            }
        }
        seating
    }

    pub fn seat(&self, node: NodeId) -> &Seat {
        &self.seats[self.index[&node]]
    }

    fn seat_mut(&mut self, node: NodeId) -> &mut Seat {
        &mut self.seats[self.index[&node]]
    }

    /// `None` if the group has no leader that is known, and so cannot change.
    pub fn state(&self, group: GroupId) -> Option<&'a Group> {
        self.fleet.group(group, self.now).filter(|state| self.index.contains_key(&state.leader))
    }

    /// Whether the group is where the map wants it, whole, and has been left alone for a while.
    pub fn is_at_rest(&self, group: GroupId, assignment: &Assignment) -> bool {
        self.state(group).is_some_and(|state| {
            assignment.leaving.is_empty()
                && assignment.is_met_by(&state.leading.membership)
                && state.undisturbed_for(self.now) >= self.fleet.tuning.settle_for
        })
    }

    pub fn has_just_lost_a_node(&self) -> bool {
        let tuning = &self.fleet.tuning;
        let lately = tuning.down_after..tuning.down_after + 3 * tuning.settle_for;
        self.seats.iter().any(|seat| seat.role == Role::Active && lately.contains(&seat.silence))
    }

    pub fn is_lost(&self, group: GroupId, replica: ReplicaId) -> bool {
        self.fleet.node(replica.node()).lost.contains(&(group, replica))
    }

    pub fn is_unfit(&self, group: GroupId, replica: ReplicaId) -> bool {
        self.seat(replica.node()).unfit || self.is_lost(group, replica)
    }

    /// Why a replica, or its preference as leader, would be taken from its node.
    pub fn reason_to_move(&self, group: GroupId, replica: ReplicaId) -> MoveReason {
        let seat = self.seat(replica.node());
        if self.is_lost(group, replica) {
            MoveReason::ReplicaLost
        } else if seat.role != Role::Active || self.fleet.node(seat.node).draining {
            MoveReason::NodeLeaving
        } else if seat.silence >= self.fleet.tuning.down_after {
            MoveReason::NodeDown
        } else if seat.full_for.is_some() {
            MoveReason::DiskFull
        } else if seat.slow {
            MoveReason::NodeSlow
        } else {
            MoveReason::Balance
        }
    }

    /// How many shards `node` has in common with each of the group's replicas but `replaced`, in all.
    pub fn kinship(
        &self,
        node: NodeId,
        assignment: &Assignment,
        replaced: Option<ReplicaId>,
    ) -> i32 {
        let others = assignment.target.iter().filter(|&&other| Some(other) != replaced);
        others.filter_map(|other| self.shared.get(&pair(node, other.node()))).sum()
    }

    fn share(&mut self, group: GroupId, assignment: &Assignment, change: i32) {
        let replicas = if group == GroupId::MAP { &[] } else { &assignment.target[..] };
        for (nth, one) in replicas.iter().enumerate() {
            for other in &replicas[..nth] {
                *self.shared.entry(pair(one.node(), other.node())).or_default() += change;
            }
        }
    }

    /// Whether the node's disk can take this percentage of the group's size, besides all that is
    /// already on its way there, and not be full.
    pub fn has_space(&self, seat: &Seat, group: GroupId, percent: u8) -> bool {
        let needed = i128::from(self.fleet.size(group, self.now)) * i128::from(percent) / 100;
        seat.full_for.is_none() && needed + seat.incoming_bytes.max(0) <= seat.room.into()
    }

    fn count_bytes(&mut self, group: GroupId, assignment: &Assignment, sign: i128) {
        let size = i128::from(self.fleet.size(group, self.now));
        for node in assignment.target.iter().map(|replica| replica.node()) {
            let missing = size - i128::from(self.fleet.node(node).size_of(group));
            self.seat_mut(node).incoming_bytes += sign * missing;
        }
    }

    pub fn count_copy(&mut self, from: NodeId, to: NodeId) {
        self.seat_mut(from).copies += 1;
        self.seat_mut(to).copies += 1;
    }

    /// The map's own group is too light to count.
    fn tally(
        &mut self,
        group: GroupId,
        assignment: &Assignment,
        change: fn(&mut Tally, GroupId, u32),
    ) {
        if group != GroupId::MAP {
            for replica in &assignment.target {
                change(&mut self.seat_mut(replica.node()).replicas, group, 1);
            }
            let weight = self.fleet.weight(group);
            change(&mut self.seat_mut(assignment.target[0].node()).leaders, group, weight);
        }
    }

    fn count(&mut self, group: GroupId, assignment: &Assignment) {
        self.tally(group, assignment, Tally::add);
        self.share(group, assignment, 1);
        self.count_bytes(group, assignment, 1);
    }

    /// Changes an assignment, and keeps the counts true.
    pub fn edit(
        &mut self,
        ledger: &mut super::Ledger,
        group: GroupId,
        edit: impl FnOnce(&mut Assignment),
    ) {
        self.tally(group, &ledger.draft().groups[&group], Tally::remove);
        self.share(group, &ledger.draft().groups[&group], -1);
        self.count_bytes(group, &ledger.draft().groups[&group], -1);
        ledger.edit_group(group, edit);
        self.count(group, &ledger.draft().groups[&group]);
    }
}

fn pair(one: NodeId, other: NodeId) -> (NodeId, NodeId) {
    (one.min(other), one.max(other))
}
