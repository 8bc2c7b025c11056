//! The messages that wait on a node for their place in the [order of commits](super::commit_order), and who gets them.
//!
//! Receivers are chosen as a message is released. So a subscription is one unbroken stretch of that order, and a
//! subscriber that cannot be given some part of it is closed.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::atomic::Ordering::Relaxed,
};

use tallyport_model::{
    Blob, Instant, coverage,
    pubsub::{Namespace, Topic, TxnName},
    request::Ticket,
};

use super::{Delivery, Subscriptions, commit_order::CommitOrder};
use crate::{
    ClientLoad,
    inbox::{Notice, lock},
};

/// Subscribers are closed if the messages that wait for an earlier commit take this fraction of the clients' memory.
/// One that is held only in case somebody subscribes closes nobody, but is kept only while all of them fit in that.
const HELD_DIVISOR: usize = 4;
/// A gap at this time closes every subscriber, although the node has missed nothing.
pub(crate) const ALWAYS: Instant = Instant(u64::MAX);

#[derive(Default)]
pub(super) struct Held {
    pub order: CommitOrder<Item>,
    /// About the memory that the messages take, apart from the whole ones that have counted nobody.
    bytes: usize,
    unheard_bytes: usize,
    /// For each channel or pattern, how many of the messages have counted its subscribers.
    owed: BTreeMap<Topic, usize>,
    /// How many of the messages there are for each [`digest`] of a channel.
    channels: BTreeMap<u16, usize>,
    /// The messages with lower numbers came before a gap, so a later one may be missing. No newcomer gets them.
    sealed_below: u64,
    /// Whether a message has come out of order since those who have left were last closed.
    has_late_message: bool,
}

pub(super) enum Item {
    Message(Message),
    /// The end of these subscriptions of a worker's connection, and the response to that.
    Departure(Vec<Topic>, (u16, usize), Ticket),
}

pub(super) struct Message {
    channel: Topic,
    /// It is dropped if nobody has been counted, and it is out of order or there is no room.
    text: Option<Blob>,
    number: u64,
    is_late: bool,
    /// The channel and the patterns that had subscribers when it came.
    counted: Vec<Topic>,
}

impl Message {
    /// What it adds to [`Held::bytes`], and to [`Held::unheard_bytes`].
    fn bytes(&self) -> (usize, usize) {
        let names: usize = self.counted.iter().map(|it| size_of::<Topic>() + it.name.len()).sum();
        let (own, text) = (size_of::<Item>() + self.channel.name.len(), self.text.as_deref());
        let text = text.map_or(0, <[u8]>::len);
        let is_spare = self.counted.is_empty() && self.text.is_some();
        if is_spare { (0, own + text) } else { (own + names + text, 0) }
    }
}

/// It is short, so that many names take little memory. Two that share one cost only a needless closure.
fn digest(channel: &Topic) -> u16 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(&channel.name[..]) as u16
}

fn count_down<K: Ord>(counts: &mut BTreeMap<K, usize>, key: K) {
    if let Entry::Occupied(left) = counts.entry(key).and_modify(|it| *it -= 1)
        && *left.get() == 0
    {
        left.remove();
    }
}

impl Subscriptions {
    /// Whether a message that is held now may be for this channel or pattern.
    pub fn may_hold_for(&self, topic: &Topic) -> bool {
        match topic.namespace {
            Namespace::Pattern => !self.held.channels.is_empty(),
            _ => self.held.channels.contains_key(&digest(topic)),
        }
    }

    fn next_number(&mut self) -> u64 {
        self.numbered += 1;
        self.numbered - 1
    }

    /// Makes sure that nobody who subscribes from now on is given a message that is held now.
    pub(super) fn seal(&mut self) {
        self.held.sealed_below = self.numbered;
    }

    pub fn sealed_below(&self) -> u64 {
        self.held.sealed_below
    }
}

impl ClientLoad {
    /// Ends some of a connection's subscriptions, after every message that has counted it. Says whether any of
    /// those is held.
    pub(crate) fn unsubscribe(&self, topics: &[Topic], seat: (u16, usize), ticket: Ticket) -> bool {
        let mut subscriptions = lock(&self.subscriptions);
        let must_wait = topics.iter().any(|it| subscriptions.held.owed.contains_key(it));
        if must_wait {
            topics.iter().for_each(|topic| subscriptions.begin_leaving(topic, seat, ticket));
            subscriptions.held.order.push(Item::Departure(topics.into(), seat, ticket));
        } else {
            topics.iter().for_each(|topic| subscriptions.remove(topic, seat.0, seat.1));
            self.notify(seat.0, Notice::Unsubscribed(ticket));
        }
        must_wait
    }

    /// Takes a message, and returns how many receivers it has so far.
    pub(super) fn publish(
        &self,
        subscriptions: &mut Subscriptions,
        (channel, text): (&Topic, &Blob),
        txn: Option<TxnName>,
    ) -> i64 {
        let mut counted = Vec::from_iter(subscriptions.matching(channel));
        counted.retain(|it| subscriptions.count(it) > 0);
        let count = counted.iter().map(|it| subscriptions.count(it)).sum();
        let number = subscriptions.next_number();
        let Held { order, bytes, unheard_bytes, owed, channels, has_late_message, .. } =
            &mut subscriptions.held;
        if count == 0 && txn.is_none() && order.is_empty() {
            return 0;
        }
        let is_in_order = txn.is_none_or(|name| order.take_place(name));
        *has_late_message |= !is_in_order;
        let size = size_of::<Item>() + channel.name.len() + text.len();
        let has_room = *bytes + *unheard_bytes + size <= self.max_buffered / HELD_DIVISOR;
        if count == 0 && txn.is_none() && !has_room {
            // It follows only what has come already, so a newcomer that gets none of that sees no hole.
            subscriptions.seal();
            return 0;
        }
        let text = (count > 0 || is_in_order && has_room).then(|| text.clone());
        counted.iter().for_each(|topic| *owed.entry(topic.clone()).or_default() += 1);
        *channels.entry(digest(channel)).or_default() += 1;
        let is_late = txn.is_some_and(|name| order.is_late(name));
        let message = Message { channel: channel.clone(), text, number, is_late, counted };
        (*bytes, *unheard_bytes) = (*bytes + message.bytes().0, *unheard_bytes + message.bytes().1);
        match txn {
            Some(name) => order.push_for(name, Item::Message(message)),
            None => order.push(Item::Message(message)),
        }
        if !is_in_order && count > 0 {
            coverage::reached("a transaction was announced too late to be put in order");
            subscriptions.seal();
            self.close_subscribers(ALWAYS);
        }
        count
    }

    /// Does what is due once a round's ops have been served.
    pub(super) fn finish_round(&self, subscriptions: &mut Subscriptions) {
        if std::mem::take(&mut subscriptions.held.has_late_message) {
            self.close_leavers(None);
        }
        self.release(subscriptions);
    }

    /// Passes to the workers all that waits for no earlier commit. To hold the publishers back instead of closing
    /// the subscribers would hold back that commit too.
    pub(super) fn release(&self, subscriptions: &mut Subscriptions) {
        let mut released = Vec::new();
        subscriptions.held.order.release(|item| released.push(item));
        for item in released {
            match item {
                Item::Message(message) => self.pass_on(subscriptions, message),
                Item::Departure(topics, seat, ticket) => {
                    topics.iter().for_each(|it| subscriptions.finish_leaving(it, seat, ticket));
                    self.notify(seat.0, Notice::Unsubscribed(ticket));
                }
            }
        }
        if subscriptions.held.bytes > self.max_buffered / HELD_DIVISOR {
            subscriptions.seal();
            self.close_subscribers(ALWAYS);
            subscriptions.held.order.end_all(None);
            self.release(subscriptions);
        }
    }

    fn pass_on(&self, subscriptions: &mut Subscriptions, message: Message) {
        let Held { bytes, unheard_bytes, owed, channels, sealed_below, .. } =
            &mut subscriptions.held;
        (*bytes, *unheard_bytes) = (*bytes - message.bytes().0, *unheard_bytes - message.bytes().1);
        message.counted.into_iter().for_each(|topic| count_down(owed, topic));
        count_down(channels, digest(&message.channel));
        // mutant: newcomer_gets_held_messages
        let is_sealed = message.number < *sealed_below;
        let number = if is_sealed { message.number } else { subscriptions.next_number() };
        for subscription in subscriptions.matching(&message.channel) {
            for (&worker, receivers) in subscriptions.audience(&subscription) {
                let delivery = Delivery {
                    subscription: subscription.clone(),
                    channel: message.channel.name.clone(),
                    message: message.text.clone(),
                    is_late: message.is_late,
                    number,
                    receivers: receivers.clone(),
                    next_key: 0,
                };
                self.undelivered.fetch_add(delivery.bytes(), Relaxed);
                self.notify(worker, Notice::Deliver(delivery));
            }
        }
    }

    /// Ends the connections that were subscribers at this time.
    pub(super) fn close_subscribers(&self, at: Instant) {
        (0..self.connections.len() as u16).for_each(|worker| self.notify(worker, Notice::Gap(at)));
    }

    /// Ends those that have lately unsubscribed, and may have heard messages with a hole or missed one at this time.
    pub(super) fn close_leavers(&self, missed_at: Option<Instant>) {
        let workers = 0..self.connections.len() as u16;
        workers.for_each(|worker| self.notify(worker, Notice::GapForLeavers(missed_at)));
    }
}
