//! What one connection has subscribed to, and what it is sent because of that.

use std::collections::BTreeSet;

use tallyport_model::pubsub::{Namespace, Topic};

use super::Client;
use crate::{
    error::{Limit, Result},
    glob::Pattern,
    limits::{MAX_SUBSCRIPTIONS, subscriptions::OVERHEAD_BYTES},
    resp::Protocol,
};

#[derive(Default)]
pub struct Subscriptions {
    topics: BTreeSet<Topic>,
    /// Redis counts these apart from the others.
    shard_channels: usize,
    bytes: usize,
}

fn size(topic: &Topic) -> usize {
    let is_pattern = topic.namespace == Namespace::Pattern;
    OVERHEAD_BYTES
        + topic.name.len()
        + if is_pattern { Pattern::memory_for(&topic.name) } else { 0 }
}

impl Subscriptions {
    pub fn iter(&self) -> impl Iterator<Item = &Topic> {
        self.topics.iter()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.topics.is_empty()
    }

    pub fn count(&self, namespace: Namespace) -> usize {
        self.iter().filter(|topic| topic.namespace == namespace).count()
    }

    pub fn memory(&self) -> usize {
        self.bytes
    }

    /// Checks that there is room for these. Subscriptions last, so they leave half of it to others.
    pub fn admit(&self, topics: &[Topic], room: Option<usize>) -> Result {
        let new = topics.iter().filter(|topic| !self.topics.contains(topic));
        if self.topics.len() + new.clone().count() > MAX_SUBSCRIPTIONS {
            Err(Limit::Subscriptions.into())
        } else if room.is_some_and(|room| new.map(size).sum::<usize>() > room / 2) {
            Err("OVERLOADED the node has no memory for more subscriptions; this request had no effect".into())
        } else {
            Ok(())
        }
    }
}

impl Client {
    /// In RESP2, a subscriber could not tell most replies from messages.
    #[inline]
    pub fn only_listens(&self) -> bool {
        !self.subscriptions.is_empty() && self.replies.protocol == Protocol::Resp2
    }

    /// Adds or removes subscriptions, as the node has just done.
    pub fn note_subscriptions(&mut self, topics: Vec<Topic>, is_adding: bool) {
        for topic in topics {
            let own = &mut self.subscriptions;
            let shard_channels = usize::from(topic.namespace == Namespace::ShardChannel);
            if is_adding && own.topics.insert(topic.clone()) {
                own.shard_channels += shard_channels;
                own.bytes += size(&topic);
            } else if !is_adding && own.topics.remove(&topic) {
                own.shard_channels -= shard_channels;
                own.bytes -= size(&topic);
            }
            self.confirm_subscription(topic.namespace, Some(&topic.name), is_adding);
        }
    }

    pub fn confirm_subscription(
        &mut self,
        namespace: Namespace,
        name: Option<&[u8]>,
        is_adding: bool,
    ) {
        let Subscriptions { topics, shard_channels, .. } = &self.subscriptions;
        let count = if namespace == Namespace::ShardChannel {
            *shard_channels
        } else {
            topics.len() - shard_channels
        };
        let verbs = match namespace {
            Namespace::Channel => ["unsubscribe", "subscribe"],
            Namespace::Pattern => ["punsubscribe", "psubscribe"],
            Namespace::ShardChannel => ["sunsubscribe", "ssubscribe"],
        };
        self.replies.even_if_muted(|replies| {
            replies.push(3);
            replies.bulk(verbs[usize::from(is_adding)]);
            replies.bulk_or_nil(name);
            replies.integer(count as i64);
        });
    }

    /// Writes a message, and says whether the client still has the subscription for it.
    pub fn deliver(&mut self, subscription: &Topic, channel: &[u8], message: &[u8]) -> bool {
        if self.closing || !self.subscriptions.topics.contains(subscription) {
            return false;
        }
        let parts: &[&[u8]] = match subscription.namespace {
            Namespace::Channel => &[b"message", channel, message],
            Namespace::Pattern => &[b"pmessage", &subscription.name, channel, message],
            Namespace::ShardChannel => &[b"smessage", channel, message],
        };
        self.replies.even_if_muted(|replies| {
            replies.push(parts.len());
            parts.iter().for_each(|part| replies.bulk(part));
        });
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_needs_room_for_what_it_compiles_to() {
        let admits = |namespace| {
            let topic = Topic { namespace, name: [b'a'; 4000][..].into() };
            Subscriptions::default().admit(&[topic], Some(100_000)).is_ok()
        };
        assert!(admits(Namespace::Channel) && !admits(Namespace::Pattern));
    }
}
