//! Routing around broken links.
//!
//! Two nodes that cannot reach each other may both reach a third. Every message between them is
//! then relayed through that node, so Raft, transactions and `status` need know nothing of it. If
//! both nodes reach a majority of the cluster, the two majorities overlap, so a relay exists.
//!
//! Each worker's [`RelayTable`] notices a peer that owes it a message and stays silent. It tells the
//! node's one [`LinkMonitor`], on worker 0, which pings that peer directly and then through other
//! nodes, as the failure detector SWIM does. A path that answers is given to every worker, until
//! the direct link has answered steadily again.
//!
//! While links work, replies show that they do, and nothing is pinged. A congested network looks like
//! many broken links, and pings would keep it congested. So all of a node's pings are paid for from
//! a few token buckets, and the more peers are in doubt, the less often each is pinged. Among hundreds
//! of nodes, searches also have a [`ration`].
//!
//! A link may carry small packets and lose large ones. If a connection stalls although pings are
//! answered, the link is tested with a padded ping, and so is any relay that would replace it.

mod candidates;
mod monitor;
mod ration;
mod relay_table;
mod suspect;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub(crate) use monitor::{LinkEffect, LinkMonitor};
pub(crate) use relay_table::RelayTable;

/// The timers of the link monitor, none of which bears on safety. By default a relay is in use about
/// 300 ms after a link breaks, which is before any follower would call an election.
#[derive(Debug, Clone)]
pub struct LinkTuning {
    /// How long a peer may owe a message before it is pinged.
    pub silence_timeout: Duration,
    /// The time between rounds of pings, until the likeliest relays could have been tried.
    pub search_interval: Duration,
    /// The time between rounds after that, when the peer is probably dead.
    pub retry_interval: Duration,
    /// How long a search goes on after the last message that the peer left unanswered.
    pub search_ttl: Duration,
    /// The time between pings to a peer that is reached through a relay.
    pub relayed_interval: Duration,
    /// How long a relay may bring no pong before another is looked for.
    pub relay_timeout: Duration,
    /// How long the direct link must answer every ping before it is used again.
    pub mend_delay: Duration,
}

impl Default for LinkTuning {
    fn default() -> LinkTuning {
        let ms = Duration::from_millis;
        LinkTuning {
            silence_timeout: ms(150),
            search_interval: ms(100),
            retry_interval: ms(500),
            search_ttl: ms(2000),
            relayed_interval: ms(200),
            relay_timeout: ms(550),
            mend_delay: ms(1000),
        }
    }
}
