//! Which follower a read asks to confirm its shard's leader.
//!
//! The choice only affects speed. A follower on the coordinator's own node costs no message. Otherwise
//! each node is asked on behalf of the one before it in its replica set, so the shards that one node leads
//! share their questions.

use smallvec::SmallVec;
use tallyport_model::{GroupId, Instant, NodeId};

use super::Routes;
use crate::limits::FOLLOWER_AVOIDANCE;

/// What a route says of the follower that it names.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub(super) enum Choice {
    /// The order of the followers is to be worked out.
    #[default]
    Unmade,
    /// The first has lately failed a read, so the choice depends on the time.
    Avoiding,
    Nobody,
    Local,
    Remote,
}

#[derive(Default, Clone)]
pub(super) struct Followers {
    /// Each with whether it is on this node.
    order: [Option<(NodeId, bool)>; 2],
    /// Until when the second is asked in place of the first.
    avoid_first_until: Instant,
}

impl Routes {
    /// If there is none, the leader makes a round. It also says whether the follower is on this node.
    #[inline(always)]
    pub fn follower_to_ask(&mut self, shard: GroupId, now: Instant) -> Option<(NodeId, bool)> {
        let route = &self.routes[usize::from(shard.0)];
        match route.choice {
            Choice::Nobody => None,
            Choice::Local => Some((NodeId(route.follower), true)),
            Choice::Remote => Some((NodeId(route.follower), false)),
            Choice::Unmade | Choice::Avoiding => self.choose_follower(shard, now),
        }
    }

    #[inline(never)]
    fn choose_follower(&mut self, shard: GroupId, now: Instant) -> Option<(NodeId, bool)> {
        let (at, leader) = (usize::from(shard.0), self.leader(shard)?);
        if self.routes[at].choice == Choice::Unmade {
            self.troubles[at].followers.order = self.order_followers(shard, leader);
        }
        let (route, Followers { order, avoid_first_until }) =
            (&mut self.routes[at], &self.troubles[at].followers);
        (route.follower, route.choice) = match order[0] {
            _ if now < *avoid_first_until => (route.follower, Choice::Avoiding),
            None => (route.follower, Choice::Nobody),
            Some((node, true)) => (node.0, Choice::Local),
            Some((node, false)) => (node.0, Choice::Remote),
        };
        order[usize::from(now < *avoid_first_until)]
    }

    /// The follower's ack was late or of no use, so the next read asks the other one.
    pub fn avoid_follower(&mut self, shard: GroupId, follower: NodeId, now: Instant) {
        let at = usize::from(shard.0);
        let (route, followers) = (&mut self.routes[at], &mut self.troubles[at].followers);
        let is_first = followers.order[0].is_some_and(|(node, _)| node == follower);
        followers.avoid_first_until = if is_first { now + FOLLOWER_AVOIDANCE } else { now };
        if route.choice != Choice::Unmade {
            route.choice = Choice::Avoiding;
        }
    }

    #[cold]
    fn order_followers(&self, shard: GroupId, leader: NodeId) -> [Option<(NodeId, bool)>; 2] {
        let Some(directory) = &self.directory else { return [None; 2] };
        let is_local = |node| directory.is_local(node);
        let mut nodes = SmallVec::<[NodeId; 4]>::from_slice(self.replicas(shard));
        // The leader and one follower are no majority of five.
        // Among more nodes, the shards that this one leads have so many followers that their rounds take fewer messages.
        if nodes.len() >= 5 || is_local(leader) && directory.nodes() > nodes.len() {
            return [None; 2];
        }
        nodes.retain(|node| *node != leader);
        nodes.sort_by_key(|&node| (!is_local(node), node < leader, node));
        // A leader on this node falls back on its own round, which it needs anyway if its keys have lifetimes.
        nodes.truncate(if is_local(leader) { 1 } else { 2 });
        [0, 1].map(|place| nodes.get(place).map(|&node| (node, is_local(node))))
    }
}
