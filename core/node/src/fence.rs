//! Fences the nodes that a recovery has declared lost, and those that are in another history.
//!
//! Their replicas may be a majority of a group that has since been rebuilt without them, so nothing
//! that they send may reach a replica, a coordinator or the planner. The exception is a request to
//! join, from a node that is not lost.

use std::sync::Arc;

use tallyport_model::{
    Address, Endpoint, Instant, Message, NodeId, coverage,
    frame::Frame,
    placement::{self, Role, ShardMap},
    protocol::{Confirmation, ToShard},
    records::Record,
};

use crate::{limits::fence::SHOW_INTERVAL, router::Router, worker_message::WorkerReport};

#[derive(Default)]
pub(crate) struct Fence {
    /// Sorted, and in most clusters empty.
    lost: Vec<NodeId>,
    map: Option<Arc<ShardMap>>,
    next_show: Instant,
    /// See [`ShardMap::is_settling_a_loss`].
    is_rebuilding: bool,
}

impl Fence {
    pub fn adopt(&mut self, map: &Arc<ShardMap>, router: &mut Router) {
        let lost = map.members.iter().filter(|(_, member)| member.role.is_lost());
        self.lost = lost.map(|(&node, _)| node).collect();
        self.map = Some(map.clone());
        router.change_terms(|terms| terms.history = map.lineage.current());
        self.is_rebuilding = map.is_settling_a_loss();
    }

    /// Whether this is a coordinator's word on an attempt, while a recovery is settling intents. It may
    /// be the word of a lost anchor, and the operator has been told what the rebuilt one will say.
    /// A question to the ID's shard is dropped too, since a rebuilt one may have lost a commit.
    pub fn overrules(&self, from: Endpoint, message: &ToShard) -> bool {
        // mutant: rebuild_overrules_coordinator
        self.is_rebuilding
            && matches!(
                (from, message),
                (Endpoint::Coordinator(_), ToShard::Status { .. })
                    | (_, ToShard::CheckReceipt { .. })
            )
    }

    /// A read's coordinator may not know that the follower which it has asked is lost.
    #[inline]
    pub fn distrust_lost_follower(&self, confirmation: &mut Confirmation) {
        if matches!(confirmation, Confirmation::FollowerAsked(node) if self.lost.contains(node)) {
            *confirmation = Confirmation::ReadIndex;
        }
    }

    /// Whether it turns away nothing that comes from this worker's own history.
    #[inline]
    pub fn is_open(&self) -> bool {
        self.lost.is_empty()
    }

    /// Takes from a frame the messages that must be dropped, and tells their sender why. Says whether
    /// any is left.
    #[inline]
    pub fn screen(&mut self, frame: &mut Frame, router: &mut Router) -> bool {
        let node = frame.route().from.node;
        let is_lost = self.lost.binary_search(&node).is_ok();
        // mutant: other_history_unheeded
        let is_suspect = is_lost || router.terms().history.is_apart_from(frame.stamp().history);
        !is_suspect || frame.retain(|record| !self.turn_away(record, node, is_lost, router))
    }

    #[cold]
    fn turn_away(
        &mut self,
        record: Record,
        node: NodeId,
        is_lost: bool,
        router: &mut Router,
    ) -> bool {
        let Some(map) = &self.map else { return false };
        let crosses_histories = match record.message() {
            Ok(Message::Placement(message)) => match &*message {
                // These are themselves what a fence sends, and two fences must not answer each other for ever.
                placement::Message::DeclaredLost { .. } | placement::Message::Map(_) => true,
                // A node whose admission was lost can enter this history only by being admitted to it.
                placement::Message::ForwardJoin { profile, .. } => profile.id == node,
                _ => false,
            },
            _ => false,
        };
        if crosses_histories {
            return is_lost;
        }
        if is_lost {
            coverage::reached("a lost node is turned away");
            let fenced_in = (map.members[&node].role == Role::Fenced).then(|| map.lineage.clone());
            let notice = placement::Message::DeclaredLost { cluster: map.cluster, node, fenced_in };
            let to = Address { node, endpoint: Endpoint::Agent };
            router.send(Endpoint::Agent, to, Message::Placement(Box::new(notice)));
        } else if node != router.node && router.now() >= self.next_show {
            coverage::reached("a node in another history is turned away");
            self.next_show = router.now() + SHOW_INTERVAL;
            router.tell_supervisor(WorkerReport::OtherHistory(node));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{GroupId, protocol::Status};

    use super::*;

    #[test]
    fn only_an_anchor_settles_an_intent_while_a_group_is_being_rebuilt() {
        let status = ToShard::Status { attempt: Default::default(), status: Status::Aborted };
        let overruled = |is_rebuilding| {
            let fence = Fence { is_rebuilding, ..Fence::default() };
            [Endpoint::Coordinator(0), Endpoint::Group(GroupId(0))]
                .map(|it| fence.overrules(it, &status))
        };
        assert_eq!([false, true].map(overruled), [[false, false], [true, false]]);
    }

    #[test]
    fn a_read_that_has_asked_a_lost_follower_gets_a_round() {
        let fence = Fence { lost: vec![NodeId(2)], ..Fence::default() };
        let mut asked = [2, 3].map(|node| Confirmation::FollowerAsked(NodeId(node)));
        asked.iter_mut().for_each(|it| fence.distrust_lost_follower(it));
        assert_eq!(asked, [Confirmation::ReadIndex, Confirmation::FollowerAsked(NodeId(3))]);
    }
}
