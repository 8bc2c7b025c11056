//! Finds out when a change to the users holds throughout the cluster, so that it can be acknowledged.
//!
//! That is at once if every member has saved it. A member that is paused, cut off or down cannot say
//! so. It is then enough that a majority of every group saved it at least [`EDITION_GRACE`] ago:
//! those nodes refuse the requests of any node that goes by older users, and send it the map. A leader
//! serves its own node without asking anyone, so every group must also be led by a node that has heard.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyport_model::{
    GroupId, Instant, NodeId,
    placement::{AdminAnswer, Message, ShardMap},
    request::Ticket,
    users::EDITION_GRACE,
};

use crate::outbox::Outbox;

/// The wait before the members are asked again doubles from the first of
/// these to the second.
const FIRST_RETRY: Duration = Duration::from_millis(5);
const LAST_RETRY: Duration = Duration::from_millis(160);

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
    /// The groups whose leaders enforce the edition.
    led: BTreeSet<GroupId>,
}

impl UserConfirmations {
    pub fn request(&mut self, ticket: Ticket, edition: u64, until: Instant, now: Instant) {
        let (confirmed, led) = Default::default();
        self.waiting.push(Waiting { ticket, edition, until, confirmed, led });
        (self.next_query, self.retry) = (now, FIRST_RETRY);
    }

    pub fn note_saved(&mut self, node: NodeId, edition: u64, now: Instant) {
        for waiting in self.waiting.iter_mut().filter(|waiting| waiting.edition <= edition) {
            waiting.confirmed.entry(node).or_insert(now);
        }
    }

    pub fn note_enforced(&mut self, edition: u64, leads: &[GroupId]) {
        for waiting in self.waiting.iter_mut().filter(|waiting| waiting.edition <= edition) {
            waiting.led.extend(leads);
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
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.waiting.iter().map(|waiting| waiting.until.min(self.next_query)).min()
    }
}

impl Waiting {
    fn holds(&self, map: &ShardMap, me: NodeId, now: Instant) -> bool {
        let refuses_older =
            |node: &NodeId| self.confirmed.get(node).is_some_and(|&at| at + EDITION_GRACE <= now);
        // A group that is moving has more nodes than voters, and any two of them may be a majority.
        let is_guarded = |nodes: Vec<NodeId>| {
            nodes.iter().filter(|node| !refuses_older(node)).count() <= usize::from(nodes.len() > 2)
        };
        members(map).all(|node| self.confirmed.contains_key(&node))
            || refuses_older(&me)
                && map
                    .groups
                    .keys()
                    .all(|&group| self.led.contains(&group) && is_guarded(map.nodes_of(group)))
    }
}

fn members(map: &ShardMap) -> impl Iterator<Item = NodeId> {
    map.members.iter().filter(|(_, member)| !member.role.is_gone()).map(|(&node, _)| node)
}
