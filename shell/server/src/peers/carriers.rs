//! Lets a lane whose own connection may not work borrow one that does.
//!
//! A firewall or an expired certificate can end some of two nodes' connections, and forbid new ones, while
//! others go on. If those carry heartbeats, no leader changes, so they must carry everything else too.
//!
//! Once a connection to a peer has failed, the peer is in *doubt*. A frame whose own link has not been
//! heard since is then also sent on the *carrier*, which is the link to that peer that any worker heard last.
//! A peer that is dead has no carrier.

use std::{
    sync::{Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use tallyport_model::{HashMap, Instant, NodeId};

use super::link::{DEAD_TIMEOUT, IDLE_TIMEOUT};

/// By then, every link that has not been heard since the failure has closed.
const DOUBT_TTL: Duration = IDLE_TIMEOUT.saturating_add(DEAD_TIMEOUT);

/// A link that is known to work.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Carrier {
    pub(super) heard: Instant,
    /// The worker that holds it.
    pub worker: u16,
    pub(super) key: usize,
}

#[derive(Debug, Default, Clone, Copy)]
pub(super) struct Doubt {
    /// What was heard before this says nothing for a link.
    pub since: Instant,
    pub carrier: Option<Carrier>,
}

/// The peers that are in doubt, which all of a node's workers share.
#[derive(Default)]
pub(super) struct Doubts(Mutex<HashMap<NodeId, Doubt>>);

impl Doubts {
    /// A dial has failed, or a link has been closed for its silence.
    pub fn note_failure(&self, peer: NodeId, now: Instant) {
        let since = Instant(now.0.saturating_sub(DEAD_TIMEOUT.as_nanos() as u64));
        self.lock().entry(peer).or_default().since = since;
    }

    /// Takes one worker's links as carriers, and returns the doubts that have a carrier.
    pub fn exchange(
        &self,
        links: impl Iterator<Item = (NodeId, Carrier)>,
        now: Instant,
    ) -> HashMap<NodeId, Doubt> {
        let mut doubts = self.lock();
        doubts.retain(|_, doubt| now - doubt.since < DOUBT_TTL);
        if doubts.is_empty() {
            return HashMap::default();
        }
        for (peer, link) in links {
            doubts.entry(peer).and_modify(|doubt| doubt.carrier = doubt.carrier.max(Some(link)));
        }
        let has_carrier = |doubt: &Doubt| doubt.carrier.is_some_and(|it| it.heard >= doubt.since);
        doubts.iter().filter(|(_, it)| has_carrier(it)).map(|(&peer, &it)| (peer, it)).collect()
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<NodeId, Doubt>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
