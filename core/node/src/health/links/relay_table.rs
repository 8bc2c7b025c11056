//! One worker's view of its links: which peers are reached through relays, and which owe it a message.
//!
//! A link that fails in one direction only is noticed by the end that hears nothing. That end's
//! pings then tell the other.

use std::time::Duration;

use tallyport_model::{HashMap, Instant, NodeId, frame::Frame, transport::Handling};

/// The transport repeats a complaint about a link within this time, if the trouble lasts.
const COMPLAINT_TTL: Duration = Duration::from_secs(4);
/// A message that still matters is repeated within this time.
const REPEAT_TTL: Duration = Duration::from_secs(4);
/// Placement's messages get this many times the patience, up to that limit. When the planner is late, every
/// node reports to all of the map's replicas, of which only one will ever answer.
const PLACEMENT_PATIENCE: (u32, Duration) = (40, Duration::from_secs(30));

pub(crate) struct RelayTable {
    silence_timeout: Duration,
    /// The cluster's [`patience`](tallyport_model::transport::patience).
    pub patience: Duration,
    /// When the first and the last of a peer's unanswered messages were sent, of those that need patience.
    unanswered: HashMap<NodeId, (Instant, Instant)>,
    /// The relays for each peer whose direct link is broken. It is nearly always empty.
    relays: HashMap<NodeId, Vec<NodeId>>,
    /// Since when each peer has owed this worker a message.
    awaited_since: HashMap<NodeId, Instant>,
    next_check: Option<Instant>,
    /// When the transport first and last complained of each peer, while the cluster was late.
    complaints: HashMap<NodeId, (Instant, Instant)>,
}

impl RelayTable {
    pub fn new(silence_timeout: Duration) -> RelayTable {
        let (patience, unanswered, relays, awaited_since, complaints) = Default::default();
        RelayTable {
            silence_timeout,
            patience,
            unanswered,
            relays,
            awaited_since,
            next_check: None,
            complaints,
        }
    }

    /// Notes that a frame is being sent to another node, and returns its relays if it needs any.
    #[inline]
    pub fn route(&mut self, peer: NodeId, handling: Handling, now: Instant) -> Option<&[NodeId]> {
        let asks = handling.intersects(Handling::ASKS | Handling::ASKS_PLACEMENT);
        if handling.contains(Handling::ASKS_RAFT) || asks && !self.is_patient(peer, handling, now) {
            self.awaited_since.entry(peer).or_insert(now);
            self.next_check.get_or_insert(now + self.silence_timeout);
        }
        self.relays.get(&peer).map(Vec::as_slice)
    }

    /// Notes a frame that expects a reply, and says whether that reply may fail to come unremarked.
    fn is_patient(&mut self, peer: NodeId, handling: Handling, now: Instant) -> bool {
        if self.patience.is_zero() {
            return false;
        }
        let (first, last) = self.unanswered.entry(peer).or_insert((now, now));
        if now - std::mem::replace(last, now) >= REPEAT_TTL {
            *first = now;
        }
        let (times, most) = PLACEMENT_PATIENCE;
        let is_placement = !handling.contains(Handling::ASKS);
        now - *first < if is_placement { most.min(self.patience * times) } else { self.patience }
    }

    /// A frame has arrived for this node. If it was relayed, it says nothing for the direct link.
    #[inline]
    pub fn note_arrival(&mut self, frame: &Frame) {
        let peer = frame.route().from.node;
        if frame.handling().contains(Handling::SHOWS_LINK)
            && (!frame.is_relayed() || self.is_relayed(peer))
        {
            self.stop_awaiting(peer);
        }
    }

    fn stop_awaiting(&mut self, peer: NodeId) {
        self.awaited_since.remove(&peer);
        if !self.unanswered.is_empty() {
            self.unanswered.remove(&peer);
        }
    }

    pub fn is_relayed(&self, peer: NodeId) -> bool {
        self.relays.contains_key(&peer)
    }

    /// With no relays, the direct link is used again.
    pub fn set_relays(&mut self, peer: NodeId, relays: Vec<NodeId>) {
        if relays.is_empty() {
            self.relays.remove(&peer);
        } else {
            // What was lost on the old path says nothing against the new one.
            self.stop_awaiting(peer);
            self.relays.insert(peer, relays);
        }
    }

    /// The peers that have been silent for too long. Each is named again if it ignores more.
    pub fn take_silent(&mut self, grace: Duration, now: Instant) -> Vec<NodeId> {
        if self.next_check.is_none_or(|due| now < due) {
            return Vec::new();
        }
        // A search adds to the load, so it is the last thing to be started in a late cluster.
        let timeout = self.silence_timeout + 2 * grace;
        let silent = self.awaited_since.extract_if(|_, since| now - *since >= timeout);
        let silent = silent.map(|(peer, _)| peer).collect();
        self.next_check = self.awaited_since.values().min().map(|&since| since + timeout);
        silent
    }

    /// Takes the transport's complaint of a slow dial or a stalled link. Returns whether its
    /// complaints of that peer have gone on for longer than the cluster's lateness explains.
    pub fn is_lasting_trouble(&mut self, peer: NodeId, grace: Duration, now: Instant) -> bool {
        self.complaints.retain(|_, (_, last)| now - *last < COMPLAINT_TTL);
        if grace.is_zero() {
            return true;
        }
        let (first, last) = self.complaints.entry(peer).or_insert((now, now));
        *last = now;
        now - *first >= 2 * grace
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.next_check
    }
}
