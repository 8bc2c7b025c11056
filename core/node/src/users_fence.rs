//! Fences the nodes that go by an older edition of the users than this worker does.
//!
//! Rights are checked by the node to which a client is connected, and that node may have been paused,
//! cut off or down while a user was revoked. So every envelope names its sender's edition. A node that
//! is behind is sent the map by whomever it speaks to, and until then its requests are dropped. When it
//! has caught up, it [revokes](tallyport_coordinator::Coordinator::revoke) those that it should not
//! have let in, and the others are sent again as any lost message is.
//!
//! Nor does a node that is behind take published messages. They are sent again, or else count as missed.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    Endpoint, Envelope, Instant, Message, placement,
    pubsub::{self, PubSubOp},
    replication::Body,
    users::EDITION_GRACE,
};

use crate::{router::Router, worker_message::WorkerReport};

/// A whole map is large, so a worker has one sent no more often than this.
const UPDATE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct UsersFence {
    /// The oldest edition that is still served, once the worker has any users.
    oldest_served: Option<u64>,
    /// The editions that came within the last grace period, and when each will be the oldest served.
    coming: VecDeque<(Instant, u64)>,
    next_update: Instant,
}

impl UsersFence {
    /// The worker's clients are held to this edition from now on.
    pub fn enforce(&mut self, edition: u64, router: &mut Router) {
        self.end_grace(router.now());
        if self.oldest_served.is_some() && edition > router.users_edition {
            self.coming.push_back((router.now() + EDITION_GRACE, edition));
        } else {
            // The worker has just started, or a recovery has brought back an earlier table.
            self.coming.clear();
            self.oldest_served = Some(edition);
        }
        router.users_edition = edition;
    }

    /// Whether the envelope must be dropped.
    #[inline]
    pub fn rejects(&mut self, envelope: &Envelope, router: &mut Router) -> bool {
        if envelope.users_edition >= router.users_edition {
            // This worker's subscribers may have lost their rights without its having heard.
            return envelope.users_edition > router.users_edition
                && ops_of_round(envelope).is_some();
        }
        let now = router.now();
        self.end_grace(now);
        if Some(envelope.users_edition) >= self.oldest_served {
            return false;
        }
        if envelope.from.node != router.node && now >= self.next_update {
            self.next_update = now + UPDATE_INTERVAL;
            router.tell_supervisor(WorkerReport::OldUsers(envelope.from.node));
        }
        match &envelope.message {
            Message::Shard(message) => {
                matches!(envelope.from.endpoint, Endpoint::Coordinator(_)) && message.needs_rights()
            }
            Message::Placement(message) => matches!(
                **message,
                placement::Message::Decommission { .. }
                    | placement::Message::Split { .. }
                    | placement::Message::Configure { .. }
                    | placement::Message::Finalize { .. }
                    | placement::Message::Inspect { .. }
                    | placement::Message::Recover(_)
            ),
            // As a leader it would serve its own clients.
            Message::Replication(message) => matches!(message.body, Body::RequestVote { .. }),
            _ => ops_of_round(envelope).is_some_and(|ops| !ops.is_empty()),
        }
    }

    fn end_grace(&mut self, now: Instant) {
        while let Some(&(_, edition)) = self.coming.front().filter(|(at, _)| *at <= now) {
            self.oldest_served = Some(edition);
            self.coming.pop_front();
        }
    }
}

fn ops_of_round(envelope: &Envelope) -> Option<&[PubSubOp]> {
    let Message::PubSub(message) = &envelope.message else { return None };
    if let pubsub::Message::Round { ops, .. } = &**message { Some(ops) } else { None }
}
