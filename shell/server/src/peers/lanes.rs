//! Which of a node's workers carries a frame to a peer, and how often a link may be written.
//!
//! Between machines a packet costs more than the work that it carries, so a node's packets must not
//! multiply with its peers or its threads. Two nodes share a few *lanes*, each one connection, and
//! a frame takes the lane of its sender. In a cluster of three there is a lane for each worker,
//! so each writes its own frames. In a larger one there are only enough to give
//! every worker a link, and a busy link is written the less often the more links there are.
//!
//! Each lane for data has a twin for heartbeats and votes, which no backlog of data can delay. While
//! entries flow, a leader sends no heartbeats, so the twin adds no packets to a busy node's work.

use serde::{Deserialize, Serialize};
use tallyport_model::{
    frame::Frame,
    transport::{Handling, PacketBudget},
};

/// Up to this many peers, every worker has links of its own and writes to them on every turn.
const FEW_PEERS: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lane {
    number: u16,
    of: u16,
    class: Class,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Class {
    Data,
    Control,
    Ping,
}

impl Lane {
    /// For a link to whoever is at an address. No frame for a known node takes it.
    pub const FOR_UNKNOWN_NODE: Lane = Lane { number: 0, of: 0, class: Class::Data };

    /// For the link monitor's pings and pongs. Each node sends these only on a connection that it
    /// dialled itself, so a firewall that stops one node from dialling counts as a broken link.
    pub const PING: Lane = Lane { number: 0, of: 1, class: Class::Ping };

    /// The lane for `frame` on a node that has `workers` threads and knows `peers` others.
    #[inline]
    pub fn of(frame: &Frame, workers: u16, peers: usize) -> Lane {
        let class = match frame.handling() {
            handling if handling.contains(Handling::PING) => return Lane::PING,
            handling if handling.contains(Handling::CONTROL) => Class::Control,
            _ => Class::Data,
        };
        let of = match peers <= FEW_PEERS {
            true => workers,
            false => (usize::from(workers) / peers).max(1) as u16,
        };
        Lane { number: frame.route().from.index % of, of, class }
    }

    /// The worker that holds this end of the lane to the peer of this rank. Links are dealt out
    /// in turn, so no worker has more than its share.
    pub fn owner(self, rank: usize, workers: u16) -> u16 {
        ((rank * usize::from(self.of) + usize::from(self.number)) % usize::from(workers)) as u16
    }

    /// What a link of this lane shares with the others, on a node that writes `rate` packets a second.
    pub fn packet_budget(self, rate: u32, peers: usize) -> PacketBudget {
        let links = if peers <= FEW_PEERS { 0 } else { peers * usize::from(self.of) };
        PacketBudget { rate, links }
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        Endpoint, HashSet, Instant, NodeId,
        frame::{OpenFrame, Route, Stamp, WorkerId},
        protocol::ToShard,
        transport::WritePacer,
    };

    use super::*;

    fn lane(from: u16, to: u16, peers: usize) -> Lane {
        let [from, to] = [(1, from), (13, to)].map(|(node, index)| WorkerId {
            node: NodeId(node),
            index,
            of: 8,
        });
        let mut frame = OpenFrame::new(Route { from, to }, Vec::new());
        frame.push(Endpoint::Agent, Endpoint::Agent, &ToShard::LeaderPing);
        Lane::of(&frame.seal(&Stamp::default()), 8, peers)
    }

    fn lanes(peers: usize) -> HashSet<Lane> {
        (0..8).map(|worker| lane(worker, worker, peers)).collect()
    }

    #[test]
    fn among_few_peers_each_worker_writes_its_own_frames() {
        for (from, to) in (0..8).flat_map(|from| (0..8).map(move |to| (from, to))) {
            assert_eq!(lane(from, to, 2).owner(1, 8), from);
        }
    }

    #[test]
    fn workers_hold_even_shares_of_the_links() {
        for (peers, least, most) in [(2, 2, 2), (4, 1, 1), (14, 1, 2), (39, 4, 5)] {
            let mut held = [0; 8];
            for lane in lanes(peers) {
                (0..peers).for_each(|rank| held[usize::from(lane.owner(rank, 8))] += 1);
            }
            assert_eq!((held.iter().min(), held.iter().max()), (Some(&least), Some(&most)));
        }
    }

    #[test]
    fn a_busy_node_writes_as_many_packets_to_forty_peers_as_to_four() {
        for peers in [4, 14, 39] {
            let mut packets = 0;
            for lane in lanes(peers) {
                let (mut write_pacer, budget) =
                    (WritePacer::default(), lane.packet_budget(10_000, peers));
                let turns = (0..100_000).map(|turn| Instant(turn * 10_000));
                packets += peers * turns.filter(|&now| write_pacer.admit(budget, now)).count();
            }
            assert!((10_000..10_200).contains(&packets), "{packets} to {peers} peers");
        }
    }
}
