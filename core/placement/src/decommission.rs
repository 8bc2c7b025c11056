//! Answers `tallyport decommission`, which asks again and again until it is told that it is done.
//!
//! The operator names an address, and switches that machine off afterwards. So the command is done
//! only when the address is vacant. A machine that loses its disk while it is leaving starts again as
//! a new node, and that node must be decommissioned too, or it would stay listed as down for ever.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Instant, NodeId, coverage,
    placement::{AdminAnswer, Message, Profile, Role, ShardMap},
};

use crate::{
    heartbeater::{AWAITING_PLANNER, Heartbeater},
    layout,
    outbox::Outbox,
};

pub(crate) struct Decommissions {
    /// How long an address must ignore invitations before it counts as vacant.
    vacancy_timeout: Duration,
    /// For each node that has left and is still being asked about, since when no new node has
    /// spoken from its address.
    vacant_since: BTreeMap<NodeId, Instant>,
}

impl Decommissions {
    pub fn new(vacancy_timeout: Duration) -> Decommissions {
        Decommissions { vacancy_timeout, vacant_since: BTreeMap::new() }
    }

    /// Takes the decommission of the node with this client address one step on.
    pub fn serve(
        &mut self,
        name: &str,
        map: &ShardMap,
        heartbeater: &Heartbeater,
        now: Instant,
        out: &mut Outbox,
    ) -> AdminAnswer {
        let named = map.members.values().filter(|member| member.profile.client == name);
        // An address may have had earlier occupants.
        // mutant: earlier_occupant
        let departure_order = |role: Role| (role.is_gone(), role != Role::Active);
        let Some(member) = named.min_by_key(|member| departure_order(member.role)) else {
            return AdminAnswer::Refused(format!(
                "no node is called {name}; see `tallyport status`"
            ));
        };
        let node = member.profile.id;
        if !member.role.is_gone() {
            self.restart_wait(name, map);
        }
        match member.role {
            // A map that is out of date may lack the present occupant.
            // mutant: done_in_touch
            Role::Left | Role::Lost | Role::Fenced if !heartbeater.is_map_current() => {
                AdminAnswer::Waiting(AWAITING_PLANNER.into())
            }
            Role::Left | Role::Lost | Role::Fenced => self.await_vacancy(&member.profile, now, out),
            Role::Leaving | Role::Replaced => AdminAnswer::Waiting(format!(
                "{} replicas left to move",
                map.replicas_on(node).count()
            )),
            Role::Active if !layout::can_spare(map, node) => AdminAnswer::Refused(format!(
                "each shard needs {} nodes; add one before taking {name} away",
                layout::replicas_per_shard(map)
            )),
            Role::Active => {
                let request = Message::Decommission { cluster: map.cluster, node };
                heartbeater.send_to_planner(map, request, out);
                AdminAnswer::Waiting(AWAITING_PLANNER.into())
            }
        }
    }

    /// A node that has not left has this client address, so the address is not vacant.
    pub fn restart_wait(&mut self, client: &str, map: &ShardMap) {
        self.vacant_since
            .retain(|&node, _| map.profile(node).is_some_and(|it| it.client != client));
    }

    /// Invites whoever is at the former node's address. A new node there answers with `Hello`.
    fn await_vacancy(&mut self, former: &Profile, now: Instant, out: &mut Outbox) -> AdminAnswer {
        let since = *self.vacant_since.entry(former.id).or_insert(now);
        let is_own_address = former.client == out.me.client;
        // mutant: address_vacant
        if is_own_address || now - since >= self.vacancy_timeout {
            self.vacant_since.remove(&former.id);
            return AdminAnswer::Decommissioned;
        }
        if !former.peer.is_empty() {
            coverage::reached("placement: a decommission checks that the address is vacant");
            out.send_to_address(&former.peer, Message::Invite);
        }
        AdminAnswer::Waiting(format!("making sure that no new node runs at {}", former.client))
    }
}
