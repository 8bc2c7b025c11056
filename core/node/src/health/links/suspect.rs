//! What the link monitor knows of a peer whose direct link is in doubt.

use std::time::Duration;

use tallyport_model::{Instant, NodeId};

/// How many candidate relays one round of a search tries.
pub const FAN_OUT: usize = 4;
/// A search's urgent pings keep to this many candidates, so a dead node costs no more of them in a
/// larger cluster.
pub const FIRST_CANDIDATES: usize = 32;

pub struct Suspect {
    /// The round is later than this if its bucket is empty.
    pub next_round: Instant,
    pub state: State,
}

pub enum State {
    /// No path is known to work, and messages take the direct link meanwhile.
    Searching(Search),
    Relayed(Relayed),
}

pub struct Search {
    pub began: Instant,
    /// When a worker last found the peer silent.
    pub wanted: Instant,
    pub rounds: usize,
    /// How many candidates have been considered, which says whose turn is next.
    pub considered: usize,
    /// The same for those that follow the first candidates.
    pub considered_later: usize,
    /// A path that has answered. The next round adopts it, unless the direct link answers first.
    pub found: Option<Vec<NodeId>>,
    pub is_found_promptly: bool,
    pub doubt: Doubt,
    /// Whether its rounds are paid for from the [`Ration`](super::ration::Ration).
    pub is_rationed: bool,
    /// The paths that have lately been sent a padded ping, and when.
    pub padded: Vec<(Vec<NodeId>, Instant)>,
}

/// What a search holds against the direct link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    /// Any pong by the direct link ends the search.
    Silent,
    /// A connection has stalled, which is suspicious if small pings are answered.
    Stalled,
    /// They were answered, so only a padded pong shows that a path works.
    LosesLargePackets,
}

impl Search {
    pub fn new(doubt: Doubt, is_rationed: bool, began: Instant) -> Search {
        let (rounds, considered, considered_later, found, padded) = Default::default();
        Search {
            began,
            wanted: began,
            rounds,
            considered,
            considered_later,
            found,
            is_found_promptly: false,
            doubt,
            is_rationed,
            padded,
        }
    }

    /// Whether the first candidates could have been tried by now, so that the peer is probably dead.
    pub fn is_exhausted(&self) -> bool {
        self.rounds > FIRST_CANDIDATES / FAN_OUT
    }
}

pub struct Relayed {
    pub relays: Vec<NodeId>,
    /// When the relays last brought a pong, and when its ping had been sent.
    pub heard: Instant,
    pub answered: Instant,
    /// When the first and last pings were sent, of the latest unbroken run of direct answers.
    pub direct_run: Option<(Instant, Instant)>,
    /// When the last round was, and how long after the one before.
    pub last_round: Instant,
    pub interval: Duration,
    /// The rounds since the relays last brought a pong, and whether a worker has found the peer
    /// silent since then.
    pub missed: usize,
    pub is_silent: bool,
    pub loses_large_packets: bool,
    /// When the direct link may have the padded ping for which it is waiting.
    pub padded_ping_at: Option<Instant>,
}

impl Suspect {
    pub fn is_urgent(&self) -> bool {
        match &self.state {
            State::Searching(search) => !search.is_exhausted(),
            State::Relayed(relayed) => relayed.is_silent,
        }
    }
}
