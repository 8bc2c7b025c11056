//! Which of a node's workers carries an envelope to a peer.
//!
//! A link between every pair of threads would send T × T thin packets where T full ones will do.
//! Instead two nodes share a few *lanes*, each one connection, and an envelope takes the lane of
//! its shard. In a small cluster there is a lane for each worker, so a shard's traffic goes from
//! owner to owner. As peers multiply the lanes get fewer, down to one.

use serde::{Deserialize, Serialize};
use tallyport_model::{Envelope, Place};

/// How many links a worker should have to write to in one turn, where there is a choice.
const LINKS_PER_WORKER: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lane {
    number: u16,
    of: u16,
}

impl Lane {
    pub const ONLY: Lane = Lane { number: 0, of: 1 };
    /// For a link to whoever is at an address. No envelope for a known node takes it.
    pub const FOR_STRANGERS: Lane = Lane { number: 0, of: 0 };

    /// The lane for `envelope` on a node that has `workers` threads and knows `peers` others.
    pub fn of(envelope: &Envelope, workers: u16, peers: usize) -> Lane {
        let place = match (envelope.from.place, envelope.to.place) {
            (shard @ Place::Group(_), Place::Coordinator(_)) => shard,
            (_, place) => place,
        };
        let of = (usize::from(workers) * LINKS_PER_WORKER / peers.max(1)).clamp(1, workers.into());
        Lane { number: place.worker(workers) % of as u16, of: of as u16 }
    }

    /// The worker that holds this end of the lane to the peer of this rank. Links are dealt out
    /// in turn, so no worker has more than its share.
    pub fn owner(self, rank: usize, workers: u16) -> u16 {
        ((rank * usize::from(self.of) + usize::from(self.number)) % usize::from(workers)) as u16
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        Address, GroupId, HashSet, Message, NodeId, Timestamp, protocol::ToShard,
    };

    use super::*;

    fn owner(from: Place, to: Place, peers: usize) -> u16 {
        let (from, to) =
            (Address { node: NodeId(1), place: from }, Address { node: NodeId(13), place: to });
        let message = Message::Shard(ToShard::Hail);
        Lane::of(&Envelope { from, to, clock: Timestamp(0), message }, 8, peers).owner(13, 8)
    }

    #[test]
    fn among_few_peers_a_shards_traffic_stays_with_its_owner() {
        for shard in (0..64).map(|number| Place::Group(GroupId(number))) {
            assert_eq!(owner(shard, shard, 2), shard.worker(8));
            assert_eq!(owner(shard, Place::Coordinator(3), 2), shard.worker(8));
            assert_eq!(owner(Place::Coordinator(3), shard, 2), shard.worker(8));
        }
    }

    #[test]
    fn lanes_get_fewer_as_peers_multiply() {
        let lanes = |peers| {
            let shards = (0..64).map(|number| Place::Group(GroupId(number)));
            shards.map(|shard| owner(shard, shard, peers)).collect::<HashSet<_>>().len()
        };
        assert_eq!([4, 14, 39, 999].map(lanes), [8, 2, 1, 1]);
    }
}
