//! The node's one prober, which turns all that is to be asked of a peer in a round into one ping.
//!
//! That ping queues behind requests, as the slow-node detector needs.

use std::collections::BTreeMap;

use bytes::Bytes;
use tallyport_model::{
    Address, Endpoint, Instant, Message, NodeId,
    health::{self, SuspicionReport},
    link::{self, Purpose, RelayPath},
    ping::{self, Lane, Ping, Pong},
};

use crate::{Effect, router::Router};

pub(crate) struct Prober {
    /// Added to the instant of each ping, so that no answer to an earlier process fits.
    token_offset: u64,
    /// What this turn's pings are to do.
    due: BTreeMap<NodeId, Due>,
}

#[derive(Default)]
struct Due {
    padding: Bytes,
    answer_padding: usize,
    report: Option<SuspicionReport>,
    asks_time: bool,
}

impl Prober {
    pub fn new(seed: u64) -> Prober {
        Prober { token_offset: seed, due: BTreeMap::new() }
    }

    pub fn ask_time(&mut self, peers: impl IntoIterator<Item = NodeId>) {
        peers.into_iter().for_each(|peer| self.due.entry(peer).or_default().asks_time = true);
    }

    /// Takes what the slow-node detector wants to send.
    pub fn add(&mut self, peer: NodeId, message: health::Message) {
        let due = self.due.entry(peer).or_default();
        match message {
            health::Message::Ping(it) => {
                (due.padding, due.answer_padding) = (it.padding, it.answer_padding)
            }
            health::Message::SuspicionReport(report) => due.report = Some(report),
            health::Message::Pong(_) => {}
        }
    }

    /// Sends this turn's pings.
    pub fn flush(&mut self, router: &mut Router) {
        for (peer, due) in std::mem::take(&mut self.due) {
            send(peer, ping::Message::Ping(self.ping(Lane::Data, due, router)), router);
        }
    }

    /// Sends what the link monitor wants to, by exactly these relays.
    pub fn test_path(
        &self,
        node: NodeId,
        relays: Vec<NodeId>,
        message: link::Message,
        router: &mut Router,
    ) {
        let message = match message {
            link::Message::Ping { purpose, padding, .. } => {
                let due = Due { padding, ..Due::default() };
                ping::Message::Ping(self.ping(Lane::Link(purpose), due, router))
            }
            link::Message::Pong { sent: token, padding } => {
                let lane = Lane::Link(Purpose::Trial);
                ping::Message::Pong(Pong { token, lane, walls: None, metrics: None, padding })
            }
        };
        let to = Address { node, endpoint: Endpoint::Agent };
        let mut envelope = router.envelope(Endpoint::Agent, to, Message::Ping(Box::new(message)));
        envelope.relay = (!relays.is_empty()).then(|| RelayPath::through(relays));
        router.emit(Effect::Send(envelope));
    }

    fn ping(&self, lane: Lane, due: Due, router: &Router) -> Ping {
        let Due { padding, answer_padding, report, asks_time } = due;
        let token = router.now().0.wrapping_add(self.token_offset);
        let wall = asks_time.then(|| router.clock.own_wall().0);
        Ping { token, lane, wall, report, padding, answer_padding }
    }

    /// When the ping that this answers was sent.
    pub fn sent(&self, pong: &Pong) -> Instant {
        Instant(pong.token.wrapping_sub(self.token_offset))
    }
}

pub(crate) fn send(node: NodeId, message: ping::Message, router: &mut Router) {
    let to = Address { node, endpoint: Endpoint::Agent };
    router.send(Endpoint::Agent, to, Message::Ping(Box::new(message)));
}
