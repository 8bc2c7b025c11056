//! Fences the nodes that go by an older edition of the users than this worker does.
//!
//! Rights are checked by the node to which a client is connected, and that node may have been paused,
//! cut off or down while a user was revoked. So every frame names its sender's edition. A node that
//! is behind is sent the map by whomever it speaks to, and until then its requests are dropped. When it
//! has caught up, it [revokes](tallyport_coordinator::Coordinator::revoke) those that it should not
//! have let in, and the others are sent again as any lost message is.
//!
//! Nor does a node that is behind take published messages. They are sent again, or else count as missed.

use std::collections::VecDeque;

use tallyport_model::{
    Endpoint, Instant, Message,
    frame::Frame,
    placement,
    pubsub::{self, PubSubOp},
    replication::Body,
    users::EDITION_GRACE,
};

use crate::{limits::users_fence::UPDATE_INTERVAL, router::Router, worker_message::WorkerReport};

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
        if self.oldest_served.is_some() && edition > router.terms().users_edition {
            self.coming.push_back((router.now() + EDITION_GRACE, edition));
        } else {
            // The worker has just started, or a recovery has brought back an earlier table.
            self.coming.clear();
            self.oldest_served = Some(edition);
        }
        router.change_terms(|terms| terms.users_edition = edition);
    }

    /// Takes from a frame the messages that must be dropped, and says whether any is left.
    #[inline]
    pub fn screen(&mut self, frame: &mut Frame, router: &mut Router) -> bool {
        frame.stamp().users_edition == router.terms().users_edition
            || self.screen_other_edition(frame, router)
    }

    #[cold]
    fn screen_other_edition(&mut self, frame: &mut Frame, router: &mut Router) -> bool {
        let (edition, sender, now) =
            (frame.stamp().users_edition, frame.route().from.node, router.now());
        let is_ahead = edition > router.terms().users_edition;
        if !is_ahead {
            self.end_grace(now);
            if Some(edition) >= self.oldest_served {
                return true;
            }
            if sender != router.node && now >= self.next_update {
                self.next_update = now + UPDATE_INTERVAL;
                router.tell_supervisor(WorkerReport::OldUsers(sender));
            }
        }
        frame.retain(|record| {
            let is_dropped = record.message().is_ok_and(|message| match is_ahead {
                // This worker's subscribers may have lost their rights without its having heard.
                true => ops_of_round(&message).is_some(),
                false => needs_rights(record.from(), &message),
            });
            router.counters.dropped += u64::from(is_dropped);
            !is_dropped
        })
    }

    fn end_grace(&mut self, now: Instant) {
        while let Some(&(_, edition)) = self.coming.front().filter(|(at, _)| *at <= now) {
            self.oldest_served = Some(edition);
            self.coming.pop_front();
        }
    }
}

/// Whether a message is refused if it comes from a node that is behind.
fn needs_rights(from: Endpoint, message: &Message) -> bool {
    match message {
        Message::Shard(message) => {
            matches!(from, Endpoint::Coordinator(_)) && message.needs_rights()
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
        _ => ops_of_round(message).is_some_and(|ops| !ops.is_empty()),
    }
}

fn ops_of_round(message: &Message) -> Option<&[PubSubOp]> {
    let Message::PubSub(message) = message else { return None };
    if let pubsub::Message::Round { ops, .. } = &**message { Some(ops) } else { None }
}
