//! Collects effects, and keeps at home the messages that a node sends to itself.

use std::{collections::VecDeque, sync::Arc};

use tallyport_model::{
    GroupId, Instant, NodeId,
    placement::{AdminAnswer, Message, Profile, ShardMap},
    request::Ticket,
};

use crate::{
    Effect,
    limits::outbox::{MAP_WINDOW, MAPS_PER_WINDOW},
};

pub(crate) struct Outbox {
    pub me: Profile,
    pub effects: Vec<Effect>,
    /// Emptied before each call into the agent returns.
    pub to_self: VecDeque<Message>,
    window_ends: Instant,
    maps_sent: usize,
}

impl Outbox {
    pub fn new(me: Profile) -> Outbox {
        let (effects, to_self) = Default::default();
        Outbox { me, effects, to_self, window_ends: Instant::default(), maps_sent: 0 }
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        if to == self.me.id {
            self.to_self.push_back(message);
        } else {
            self.effects.push(Effect::Send { to, message });
        }
    }

    pub fn send_to_address(&mut self, address: &str, message: Message) {
        if address == self.me.peer {
            self.to_self.push_back(message);
        } else {
            self.effects.push(Effect::SendToAddress { address: address.to_owned(), message });
        }
    }

    pub fn send_to_replica(&mut self, node: NodeId, group: GroupId, message: Message) {
        self.effects.push(Effect::SendToReplica { node, group, message });
    }

    /// Sends a whole map, unless too many have just been sent.
    pub fn offer_map(&mut self, to: NodeId, map: &Arc<ShardMap>, now: Instant) {
        if now >= self.window_ends {
            (self.window_ends, self.maps_sent) = (now + MAP_WINDOW, 0);
        }
        if self.maps_sent < MAPS_PER_WINDOW {
            self.maps_sent += 1;
            self.send(to, Message::Map(map.clone()));
        }
    }

    pub fn answer(&mut self, ticket: Ticket, answer: AdminAnswer) {
        self.effects.push(Effect::Answer { ticket, answer });
    }
}
