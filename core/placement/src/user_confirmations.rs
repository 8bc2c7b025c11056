//! Finds out when a change to the users holds throughout the cluster, so that it can be acknowledged.
//!
//! That is at once if every member has saved it. A member that is paused, cut off or down cannot say
//! so. It is then enough that a majority of every group saved it at least [`EDITION_GRACE`] ago:
//! those nodes refuse the requests of any node that goes by older users, and send it the map. A leader
//! serves its own node without asking anyone, so every group must also be led by a node that has heard.
//!
//! The map does not say which of a group's replicas vote. If that matters, the group's leader is asked.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyport_model::{
    GroupId, Instant, NodeId, ReplicaId,
    disk::Membership,
    placement::{AdminAnswer, Assignment, Message, NodeReport, ShardMap},
    request::Ticket,
    users::EDITION_GRACE,
};

use crate::{
    limits::user_confirmations::{FIRST_RETRY, LAST_RETRY},
    outbox::Outbox,
};

/// Any report will do, so requests for them need no numbers of their own. Other calls have random ones.
const ANY_CALL: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct UserConfirmations {
    /// At most one for each client's connection.
    waiting: Vec<Waiting>,
    next_query: Instant,
    retry: Duration,
}

struct Waiting {
    ticket: Ticket,
    edition: u64,
    until: Instant,
    /// The members that have saved the edition, and when each first said so.
    confirmed: BTreeMap<NodeId, Instant>,
    /// The groups whose leaders enforce the edition, and who last said that it leads each.
    led: BTreeMap<GroupId, NodeId>,
    /// What the groups' leaders have reported.
    memberships: BTreeMap<GroupId, Membership>,
}

impl UserConfirmations {
    pub fn request(&mut self, ticket: Ticket, edition: u64, until: Instant, now: Instant) {
        let (confirmed, led, memberships) = Default::default();
        self.waiting.push(Waiting { ticket, edition, until, confirmed, led, memberships });
        (self.next_query, self.retry) = (now, FIRST_RETRY);
    }

    pub fn note_saved(&mut self, node: NodeId, edition: u64, now: Instant) {
        for waiting in self.waiting.iter_mut().filter(|waiting| waiting.edition <= edition) {
            waiting.confirmed.entry(node).or_insert(now);
        }
    }

    pub fn note_enforced(&mut self, node: NodeId, edition: u64, leads: &[GroupId]) {
        for waiting in self.waiting.iter_mut().filter(|waiting| waiting.edition <= edition) {
            waiting.led.extend(leads.iter().map(|&group| (group, node)));
        }
    }

    pub fn note_report(&mut self, report: &NodeReport) {
        for waiting in &mut self.waiting {
            let led =
                report.replicas.iter().filter_map(|it| Some((it.group, it.leading.as_ref()?)));
            waiting.memberships.extend(led.map(|(group, it)| (group, it.membership.clone())));
        }
    }

    pub fn tick(&mut self, map: &ShardMap, now: Instant, out: &mut Outbox) {
        self.waiting.retain(|waiting| {
            let answer = if waiting.holds(map, out.me.id, now) {
                AdminAnswer::UsersConfirmed
            } else if now >= waiting.until {
                AdminAnswer::Waiting("waiting for the nodes to save the users".into())
            } else {
                return true;
            };
            out.answer(waiting.ticket, answer);
            false
        });
        if !self.waiting.is_empty() && now >= self.next_query {
            (self.next_query, self.retry) = (now + self.retry, LAST_RETRY.min(self.retry * 2));
            for node in members(map) {
                // Once only a silent node is awaited, the others are asked what they have taken over.
                let is_awaited = |waiting: &Waiting| {
                    let at = waiting.confirmed.get(&node);
                    at.is_none_or(|&at| at + EDITION_GRACE / 2 <= now)
                };
                if self.waiting.iter().any(is_awaited) {
                    out.send(node, Message::UsersQuery);
                }
            }
            let leaders = self.waiting.iter().flat_map(|it| it.leaders_to_ask(map, now));
            for leader in BTreeSet::from_iter(leaders) {
                out.send(leader, Message::StatusRequest { call: ANY_CALL });
            }
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.waiting.iter().map(|waiting| waiting.until.min(self.next_query)).min()
    }
}

impl Waiting {
    fn holds(&self, map: &ShardMap, me: NodeId, now: Instant) -> bool {
        let is_safe = |group| self.led.contains_key(group) && self.is_guarded(map, *group, now);
        members(map).all(|node| self.confirmed.contains_key(&node))
            || self.refuses_older(me, now) && map.groups.keys().all(is_safe)
    }

    fn refuses_older(&self, node: NodeId, now: Instant) -> bool {
        self.confirmed.get(&node).is_some_and(|&at| at + EDITION_GRACE <= now)
    }

    /// Whether a majority of the group's voters refuse older users.
    fn is_guarded(&self, map: &ShardMap, group: GroupId, now: Instant) -> bool {
        let (nodes, refuses) = (map.nodes_of(group), |node| self.refuses_older(node, now));
        // Until the voters are known, any two nodes may be a majority.
        nodes.iter().filter(|&&node| !refuses(node)).count() <= usize::from(nodes.len() > 2)
            || self
                .memberships
                .get(&group)
                .is_some_and(|it| stays_a_majority(&map.groups[&group], it, refuses))
    }

    /// The leaders of the groups that are not known to be guarded.
    fn leaders_to_ask(&self, map: &ShardMap, now: Instant) -> impl Iterator<Item = NodeId> {
        map.groups.keys().filter_map(move |group| {
            let leader = *self.led.get(group)?;
            (self.refuses_older(leader, now) && !self.is_guarded(map, *group, now))
                .then_some(leader)
        })
    }
}

/// Whether some nodes are a majority of every set of voters on the way from `membership` to the target.
/// A group that has adopted another target may take another way.
fn stays_a_majority(
    assignment: &Assignment,
    membership: &Membership,
    is_among: impl Fn(NodeId) -> bool,
) -> bool {
    let Membership { voters, outgoing, generation, .. } = membership;
    let is_majority = |set: &[ReplicaId]| {
        set.is_empty() || 2 * set.iter().filter(|it| is_among(it.node())).count() > set.len()
    };
    // A voter that is replaced on its own node goes before its successor comes.
    let mut interim = assignment.target.clone();
    interim.retain(|new| voters.iter().all(|old| old == new || old.node() != new.node()));
    *generation == assignment.generation
        // mutant: users_confirmed_by_target
        && [voters, outgoing, &interim, &assignment.target].iter().all(|set| is_majority(set))
}

fn members(map: &ShardMap) -> impl Iterator<Item = NodeId> {
    map.members.iter().filter(|(_, member)| !member.role.is_gone()).map(|(&node, _)| node)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_absent_nodes_must_be_a_minority_at_every_step_of_a_move() {
        let ids =
            |nodes: &[u64]| Vec::from_iter(nodes.iter().map(|&it| ReplicaId::new(NodeId(it), 0)));
        let holds = |outgoing: &[u64], voters: &[u64], target, generation| {
            let (voters, outgoing) = (ids(voters), ids(outgoing));
            let membership = Membership { voters, outgoing, learners: Vec::new(), generation };
            stays_a_majority(&Assignment::founded_by(target), &membership, |node| node.0 > 2)
        };
        let five = &[1, 2, 3, 4, 5];
        assert!(holds(&[], five, ids(five), 0));
        assert!(holds(&[], &[1, 3, 4], ids(&[2, 3, 4]), 0));
        assert!(!holds(&[], five, ids(five), 1));
        assert!(!holds(&[], &[1, 2, 3], ids(five), 0));
        assert!(!holds(&[1, 2, 3], five, ids(five), 0));
        assert!(!holds(&[], five, ids(&[1, 2, 3]), 0));
        let replaced_in_place = [ids(&[1, 2, 3, 4]), vec![ReplicaId::new(NodeId(5), 1)]].concat();
        assert!(!holds(&[], five, replaced_in_place, 0));
    }
}
