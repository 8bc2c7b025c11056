//! Which follower a read asks to confirm its shard's leader.
//!
//! The choice only affects speed. A follower on the coordinator's own node costs no packet, and
//! otherwise each node is asked on behalf of the one before it in its replica set. In a very large
//! cluster only a local follower is asked.

use tallyport_model::{GroupId, Instant, NodeId};

use super::Routes;
use crate::{Tuning, limits::FOLLOWER_AVOIDANCE};

#[derive(Default, Clone)]
pub(super) struct Followers {
    /// The leader for which `order` was worked out.
    leader: Option<NodeId>,
    /// Each with whether it is on this node.
    order: [Option<(NodeId, bool)>; 2],
    /// Until when the second is asked in place of the first.
    avoid_first_until: Instant,
}

impl Followers {
    pub fn forget_order(&mut self) {
        self.leader = None;
    }
}

impl Routes {
    /// There is none if the leader is on this node, since its own round is then as quick, and is
    /// shared by all of the node's coordinators. It also says whether the follower is on this node.
    #[inline]
    pub fn follower_to_ask(
        &mut self,
        shard: GroupId,
        tuning: &Tuning,
        now: Instant,
    ) -> Option<(NodeId, bool)> {
        let leader = self.leader(shard)?;
        if self.routes[usize::from(shard.0)].followers.leader != Some(leader) {
            let order = self.order_followers(shard, leader, tuning);
            let followers = &mut self.routes[usize::from(shard.0)].followers;
            (followers.leader, followers.order) = (Some(leader), order);
        }
        let Followers { order, avoid_first_until, .. } =
            self.routes[usize::from(shard.0)].followers;
        order[usize::from(now < avoid_first_until)]
    }

    /// The follower's ack was late or of no use, so the next read asks the other one.
    pub fn avoid_follower(&mut self, shard: GroupId, follower: NodeId, now: Instant) {
        let followers = &mut self.routes[usize::from(shard.0)].followers;
        let is_first = followers.order[0].is_some_and(|(node, _)| node == follower);
        followers.avoid_first_until = if is_first { now + FOLLOWER_AVOIDANCE } else { now };
    }

    #[cold]
    fn order_followers(
        &self,
        shard: GroupId,
        leader: NodeId,
        tuning: &Tuning,
    ) -> [Option<(NodeId, bool)>; 2] {
        let Some(directory) = &self.directory else { return [None; 2] };
        let is_local = |node| directory.is_local(node);
        if is_local(leader) {
            return [None; 2];
        }
        let may_be_remote = directory.nodes() <= tuning.max_nodes_for_remote_acks;
        let mut nodes = self.replicas(shard);
        // The leader and one follower are no majority of five.
        if nodes.len() >= 5 {
            return [None; 2];
        }
        nodes.retain(|&node| node != leader && (may_be_remote || is_local(node)));
        nodes.sort_by_key(|&node| (!is_local(node), node < leader, node));
        [0, 1].map(|place| nodes.get(place).map(|&node| (node, is_local(node))))
    }
}
