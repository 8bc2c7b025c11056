//! The agent's part in forming a cluster, as the node that runs `init` and as one that is claimed
//! by it. [`bootstrap`] describes the protocol.

use std::sync::Arc;

use tallyport_model::{
    ClusterId, Instant, NodeId, Slot,
    placement::{
        AdminAnswer, BootstrapState, Candidate, Claim, DEFAULT_REPLICAS, Message, ShardMap,
    },
    request::Ticket,
};

use super::Agent;
use crate::{
    layout::{self, Shape},
    limits::forming::FAN_OUT,
    settings::objection_to_replicas,
    startup::bootstrap::{self, Bootstrap, Outcome},
};

impl Agent {
    /// Starts an `init`, or attaches the request to the attempt that an earlier request started.
    pub(super) fn start_init(&mut self, ticket: Ticket, wanted: Shape, now: Instant) {
        let refusal = if self.local_map_store.record().map.is_some() {
            bootstrap::ALREADY_FORMED.into()
        } else if self.bootstrap.as_ref().is_some_and(|init| init.ticket().is_some()) {
            bootstrap::RIVAL.into()
        } else if wanted.nodes == 0
            || wanted.shards.is_some_and(|it| !(1..=Slot::COUNT).contains(&it))
        {
            format!("ask for at least one node, and between 1 and {} shards", Slot::COUNT)
        } else if let Some(reason) = wanted
            .replicas
            .filter(|&it| it != DEFAULT_REPLICAS)
            .and_then(|it| objection_to_replicas(it, wanted.nodes.into()))
        {
            reason
        } else {
            self.bootstrap.take_if(|init| init.wanted() != wanted);
            let fresh =
                || Bootstrap::new(wanted, self.rng.fork(), self.tuning.clone(), now, &self.out);
            return self.bootstrap.get_or_insert_with(fresh).serve(ticket, now);
        };
        self.out.answer(ticket, AdminAnswer::Refused(refusal));
    }

    /// Ends the attempt, if it has an outcome.
    pub(super) fn conclude_init(&mut self, outcome: Option<Outcome>, now: Instant) {
        let Some(outcome) = outcome else { return };
        let Some(ticket) = self.bootstrap.take().and_then(|init| init.ticket()) else { return };
        match outcome {
            Outcome::Refused(why) => self.out.answer(ticket, AdminAnswer::Refused(why)),
            Outcome::Formed(map) => {
                self.init_ticket = Some(ticket);
                self.local_map_store.adopt(Arc::new(map), now, &mut self.out);
            }
        }
    }

    pub(super) fn answer_bootstrap_probe(
        &mut self,
        from: NodeId,
        attempt: ClusterId,
        address: String,
    ) {
        let record = self.local_map_store.record();
        let bootstrap_state = if record.map.is_some() {
            BootstrapState::Member
        } else if self.bootstrap.is_some() && from != self.out.me.id {
            BootstrapState::Founding
        } else {
            BootstrapState::Unformed { claimed_by: record.claimed_by() }
        };
        let speaks = self.heartbeater.release.speaks;
        let node = Candidate { profile: self.out.me.clone(), bootstrap_state, speaks };
        let peers = self.discovery.peers(record);
        self.out.send(from, Message::BootstrapProbeResponse { attempt, address, node, peers });
    }

    /// Records a claim, unless this node's state has changed since the initiator probed it.
    pub(super) fn handle_claim(
        &mut self,
        from: NodeId,
        claim: Claim,
        replacing: Option<ClusterId>,
        now: Instant,
    ) {
        let record = self.local_map_store.record();
        if record.claimed_by() == Some(claim.cluster) {
            return self.grant_claim();
        }
        // An initiator claims itself first, so this also turns away the rivals of its own `init`.
        if record.map.is_some() || record.claimed_by() != replacing {
            return self
                .out
                .send(from, Message::Claimed { attempt: claim.cluster, granted: false });
        }
        self.local_map_store.claim(claim, now, &mut self.out);
    }

    /// Tells the initiator of this node's claim that it is granted, once it is durable.
    pub(super) fn grant_claim(&mut self) {
        if let Some(Claim { cluster, initiator }) = &self.local_map_store.record().claim
            && self.local_map_store.durable_claim() == Some(*cluster)
        {
            self.out
                .send_to_address(initiator, Message::Claimed { attempt: *cluster, granted: true });
        }
    }

    /// This node's first map is durable. A new cluster's spreads down a tree, so that no node has
    /// to send it a thousand times. A node that the tree misses gets it through discovery.
    pub(super) fn broadcast_first_map(&mut self, map: &Arc<ShardMap>) {
        if map.version != ShardMap::FIRST_VERSION {
            return;
        }
        let mut children = Vec::new();
        if let Some(ticket) = self.init_ticket.take() {
            self.out.answer(ticket, AdminAnswer::Formed(layout::describe(map)));
            children.extend(map.members.keys().take(FAN_OUT));
        }
        let rank = map.members.range(..self.out.me.id).count();
        children.extend(map.members.keys().skip((rank + 1) * FAN_OUT).take(FAN_OUT));
        for &child in children {
            self.out.send(child, Message::Founded(map.clone()));
        }
    }
}
