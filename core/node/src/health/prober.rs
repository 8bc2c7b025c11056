//! The node's one prober, which turns all that is to be asked of a peer in a round into one ping.
//!
//! That ping queues behind requests, as the slow-node detector needs. Its suspicion report and its
//! question about the time must not, so they go with it only to a peer whose last pong was prompt.
//! They are repeated on the control lane as soon as this pong is not.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use tallyport_model::{
    Address, Endpoint, Instant, Message, NodeId,
    health::{self, SuspicionReport},
    link::{self, Purpose, RelayPath},
    ping::{self, Lane, Ping, Pong},
};

use crate::{Effect, router::Router};

const PROMPT: Duration = Duration::from_millis(20);

pub(crate) struct Prober {
    /// Added to the instant of each ping, so that no answer to an earlier process fits.
    token_offset: u64,
    /// What this turn's pings are to do.
    due: BTreeMap<NodeId, (Option<health::Ping>, Urgent)>,
    /// What has been sent behind requests and not yet answered, and when it was sent.
    awaited: BTreeMap<NodeId, (Instant, Urgent)>,
    /// The peers that have promptly answered their last ping on the lane for data.
    prompt: BTreeSet<NodeId>,
}

/// The parts of a ping that may not wait in a queue.
#[derive(Clone, Default)]
struct Urgent {
    report: Option<SuspicionReport>,
    asks_time: bool,
}

impl Prober {
    pub fn new(seed: u64) -> Prober {
        let (due, awaited, prompt) = Default::default();
        Prober { token_offset: seed, due, awaited, prompt }
    }

    pub fn ask_time(&mut self, peers: impl IntoIterator<Item = NodeId>) {
        peers.into_iter().for_each(|peer| self.due.entry(peer).or_default().1.asks_time = true);
    }

    /// Takes what the slow-node detector wants to send.
    pub fn add(&mut self, peer: NodeId, message: health::Message) {
        let (timed, urgent) = self.due.entry(peer).or_default();
        match message {
            health::Message::Ping(ping) => *timed = Some(ping),
            health::Message::SuspicionReport(report) => urgent.report = Some(report),
            health::Message::Pong(_) => {}
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.awaited.values().map(|&(sent, _)| sent + PROMPT).min()
    }

    /// Sends this turn's pings, and repeats what is overdue.
    pub fn flush(&mut self, router: &mut Router) {
        let now = router.now();
        let overdue = self.awaited.extract_if(.., |_, (sent, _)| now - *sent >= PROMPT);
        for (peer, (_, urgent)) in overdue.collect::<Vec<_>>() {
            self.send_urgent(peer, urgent, router);
        }
        for (peer, (timed, mut urgent)) in std::mem::take(&mut self.due) {
            if let Some(health::Ping { padding, answer_padding, .. }) = timed {
                let is_small = padding.is_empty() && answer_padding == 0;
                let mut carried = Urgent::default();
                if self.prompt.remove(&peer) && is_small && !urgent.is_empty() {
                    carried = std::mem::take(&mut urgent);
                    self.awaited.insert(peer, (now, carried.clone()));
                }
                let ping =
                    Ping { padding, answer_padding, ..self.ping(Lane::Data, carried, router) };
                send(peer, ping::Message::Ping(ping), router);
            }
            self.send_urgent(peer, urgent, router);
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
                let ping = self.ping(Lane::Link(purpose), Urgent::default(), router);
                ping::Message::Ping(Ping { padding, ..ping })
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

    fn send_urgent(&self, peer: NodeId, urgent: Urgent, router: &mut Router) {
        if !urgent.is_empty() {
            send(peer, ping::Message::Ping(self.ping(Lane::Control, urgent, router)), router);
        }
    }

    fn ping(&self, lane: Lane, Urgent { report, asks_time }: Urgent, router: &Router) -> Ping {
        let token = router.now().0.wrapping_add(self.token_offset);
        let wall = asks_time.then(|| router.clock.own_wall().0);
        Ping { token, lane, wall, report, padding: Bytes::new(), answer_padding: 0 }
    }

    /// Returns when the ping was sent. A pong loses its time if that has been asked for again.
    pub fn receive(&mut self, peer: NodeId, pong: &mut Pong, now: Instant) -> Instant {
        let sent = Instant(pong.token.wrapping_sub(self.token_offset));
        if pong.lane == Lane::Data {
            if sent <= now && now - sent < PROMPT {
                self.prompt.insert(peer);
            }
            match self.awaited.get(&peer) {
                Some(&(awaited, _)) if awaited == sent => drop(self.awaited.remove(&peer)),
                _ => pong.walls = None,
            }
        }
        sent
    }
}

impl Urgent {
    fn is_empty(&self) -> bool {
        self.report.is_none() && !self.asks_time
    }
}

pub(crate) fn send(node: NodeId, message: ping::Message, router: &mut Router) {
    let to = Address { node, endpoint: Endpoint::Agent };
    router.send(Endpoint::Agent, to, Message::Ping(Box::new(message)));
}
