//! Rights on channels. Publishing is a write, and subscribing a read.

use tallyport_model::{
    pubsub::{Namespace, PubSubOp, Topic},
    users::User,
};

use super::{Access, Login, NOT_LOGGED_IN, Right, Rights};
use crate::error::{Result, quote};

/// The patterns of the channels that a user may use. An admin that has been given no rule about them has all.
pub fn globs(user: &User) -> impl Iterator<Item = &[u8]> {
    let has_all = user.is_admin && !user.keys.iter().any(|it| it.is_for_channels());
    let given = user.keys.iter().filter(|it| it.is_for_channels() && !it.glob.is_empty());
    given.map(|it| &*it.glob).chain(has_all.then_some(&b"*"[..]))
}

impl Login {
    /// As in Redis, a subscription to a pattern needs that very pattern, or `*`.
    pub(super) fn may_use(&self, right: Right, topic: &Topic) -> Result {
        let (has_right, verb) = match right {
            Right::Read => (self.user.may_read, "subscribe to"),
            Right::Write => (self.user.may_write, "publish on"),
        };
        let is_reached = match topic.namespace {
            Namespace::Pattern => {
                globs(&self.user).any(|glob| glob == b"*" || *glob == *topic.name)
            }
            _ => self.patterns.channels.iter().any(|pattern| pattern.matches(&topic.name)),
        };
        if has_right && is_reached {
            Ok(())
        } else {
            Err(self.lacks(&format!("{verb} the {} channel", quote(&topic.name))))
        }
    }

    pub(super) fn may_do(&self, op: &PubSubOp) -> Result {
        match op {
            PubSubOp::Publish(topic, _) | PubSubOp::Receivers(topic) => {
                self.may_use(Right::Write, topic)
            }
            PubSubOp::Txn(..) => unreachable!("no command makes this"),
            PubSubOp::Subscribers(topic) => self.may_use(Right::Read, topic),
            PubSubOp::Names(like) => self.may_use(
                Right::Read,
                &Topic { namespace: Namespace::Pattern, name: like.name.clone() },
            ),
        }
    }
}

impl Rights {
    pub fn may_do(&self, op: &PubSubOp) -> Result {
        self.0.may_do(op)
    }
}

impl Access {
    pub fn permit_pubsub(&self, op: &PubSubOp) -> Result {
        if self.unchecked { Ok(()) } else { self.login.as_ref().ok_or(NOT_LOGGED_IN)?.may_do(op) }
    }

    pub fn permit_subscriptions<'a>(&self, mut topics: impl Iterator<Item = &'a Topic>) -> Result {
        topics.try_for_each(|topic| {
            self.login.as_ref().ok_or(NOT_LOGGED_IN)?.may_use(Right::Read, topic)
        })
    }
}
