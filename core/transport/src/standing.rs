//! Whether a node knows the ways that other nodes expect it to know.
//!
//! Links that answer show nothing of that. So the two ends of each link compare their layouts' digests, and
//! a node that is left behind by most of its peers withdraws as a relay, whatever has kept the map from it.

use tallyport_model::Instant;

use crate::limits::STALE_AFTER;

/// It begins afresh with each layout, so a node that follows a run of changes is never stale.
#[derive(Default)]
pub(crate) struct Standing {
    outvoted_since: Option<Instant>,
}

impl Standing {
    /// Says whether the layout with the digest `own` is stale, beside those of the node's peers.
    pub fn is_stale(&mut self, own: u64, peers: impl Iterator<Item = u64>, now: Instant) -> bool {
        let lead = 1 + peers.map(|peer| if peer == own { 1 } else { -1 }).sum::<i32>();
        self.outvoted_since = (lead < 0).then(|| self.outvoted_since.unwrap_or(now));
        self.outvoted_since.is_some_and(|since| now - since >= STALE_AFTER)
    }
}
