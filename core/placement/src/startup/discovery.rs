//! Peer discovery. A node sends `Hello` to its `--join` peers until it has a map, and again if it
//! loses the planner. It then greets the nodes of the map's group too, as far as it knows them,
//! and each time one more member in turn.
//!
//! There is no gossip. A node without a map remembers who has sent it `Hello`, and `init` follows
//! those addresses to find every node.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
    time::Duration,
};

use tallyport_model::{GroupId, Instant, NodeId, placement::Message, transport};

use crate::{
    limits::discovery::{FORGET_AFTER_GREETINGS, MAX_GREETERS},
    local_map_store::Record,
    outbox::Outbox,
};

pub(crate) struct Discovery {
    join: Vec<String>,
    interval: Duration,
    next: Instant,
    /// Who has greeted this node before it had a map, by peer address, and when.
    greeters: BTreeMap<String, Instant>,
    /// A member that came looking for whoever had this address before.
    inviter: Option<NodeId>,
    /// The member whose turn it last was to be greeted.
    last_in_turn: Option<NodeId>,
}

impl Discovery {
    pub fn new(join: Vec<String>, interval: Duration, now: Instant) -> Discovery {
        let (greeters, inviter, last_in_turn) = Default::default();
        Discovery { join, interval, next: now, greeters, inviter, last_in_turn }
    }

    pub fn greeted_by(&mut self, peer: String, now: Instant) {
        if self.greeters.len() < MAX_GREETERS || self.greeters.contains_key(&peer) {
            self.greeters.insert(peer, now);
        }
    }

    pub fn invited_by(&mut self, node: NodeId) {
        self.inviter = Some(node);
    }

    /// Every peer address that this node knows of, the initiator of its claim included.
    pub fn peers(&self, record: &Record) -> Vec<String> {
        let initiator = record.claim.iter().map(|claim| &claim.initiator);
        self.join.iter().chain(self.greeters.keys()).chain(initiator).cloned().collect()
    }

    pub fn tick(&mut self, record: &Record, now: Instant, out: &mut Outbox) {
        if now < self.next {
            return;
        }
        // A member that has lost the planner is in no hurry, since it serves meanwhile. All the others
        // may have lost it too, and greet the same few nodes.
        self.next = now
            + match &record.map {
                Some(map) => (self.interval + transport::patience(map.members.len())) * 10,
                None => self.interval,
            };
        self.greeters.retain(|_, heard| now - *heard < self.interval * FORGET_AFTER_GREETINGS);

        let holds = record.map.as_ref().map(|map| (map.cluster, map.version));
        let hello = Message::Hello { profile: out.me.clone(), holds };
        let initiator = record.claim.iter().map(|claim| &claim.initiator);
        for address in self.join.iter().chain(initiator.filter(|at| !self.join.contains(at))) {
            out.send_to_address(address, hello.clone());
        }
        // They ignore its reports unless they lead, and the one that leads may be unknown to it.
        if let Some(map) = &record.map {
            let others = map.nodes_of(GroupId::MAP).into_iter().filter_map(|it| map.profile(it));
            for other in others.filter(|it| !self.join.contains(&it.peer)) {
                if other.id != out.me.id {
                    out.send(other.id, hello.clone());
                }
            }
            // It may reach none of those. Each node begins after itself, so that they greet different ones.
            let (last, greeted) =
                (self.last_in_turn.unwrap_or(out.me.id), map.nodes_of(GroupId::MAP));
            let in_turn =
                map.members.range((Excluded(last), Unbounded)).chain(map.members.range(..=last));
            let mut in_turn = in_turn.filter(|(id, member)| {
                **id != out.me.id
                    && !greeted.contains(id)
                    && !member.role.is_gone()
                    && !self.join.contains(&member.profile.peer)
            });
            if let Some((&next, _)) = in_turn.next() {
                self.last_in_turn = Some(next);
                // mutant: greets_in_turn
                out.send(next, hello.clone());
            }
        }
        if let Some(inviter) = self.inviter {
            out.send(inviter, hello);
        }
    }

    pub fn deadline(&self) -> Instant {
        self.next
    }
}
