//! The messages that wait on a node for their place in the [order of commits](super::commit_order), and who gets them.
//!
//! A message goes to those that it counted as it came. That of a transaction also goes to those that have subscribed
//! since, because they may have been given an earlier commit's, which came later. So a subscriber hears an unbroken
//! end of the order, or is closed.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use tallyport_model::{
    Blob, Instant, coverage,
    pubsub::{Topic, TxnName},
    request::Ticket,
};

use super::{Delivery, Subscriptions, commit_order::CommitOrder};
use crate::{
    ClientLoad,
    inbox::{Notice, lock},
};

/// Subscribers are closed if the messages that wait for an earlier commit take this fraction of the clients' memory.
const HELD_DIVISOR: usize = 4;
/// A gap at this time closes every subscriber.
const ALWAYS: Instant = Instant(u64::MAX);

/// The subscribers that each worker has of a channel, and of each pattern that matches it.
type Receivers = Vec<(Topic, u16, Arc<BTreeSet<usize>>)>;

#[derive(Default)]
pub(super) struct Held {
    pub order: CommitOrder<Item>,
    /// About the memory that the messages take.
    bytes: usize,
    /// The messages with lower numbers came before a gap, so a later commit's may be missing. No newcomer gets them.
    sealed_below: u64,
    /// The highest number of any message that has been released.
    latest_released: u64,
}

pub(super) enum Item {
    Message(Message),
    /// The response to a worker's unsubscription.
    Confirmation(u16, Ticket),
}

pub(super) struct Message {
    channel: Topic,
    text: Blob,
    number: u64,
    counted: Receivers,
    /// If it is a transaction's, how many subscriptions had ever been made when it came.
    joined: Option<u64>,
}

impl Message {
    fn bytes(&self) -> usize {
        let each = size_of::<Delivery>() + 2 * self.channel.name.len() + self.text.len();
        each * self.counted.len().max(1)
    }

    fn has_counted(&self, topics: &BTreeSet<&Topic>, worker: u16, key: usize) -> bool {
        let mut own = self.counted.iter().filter(|it| it.1 == worker);
        own.any(|(topic, _, keys)| topics.contains(topic) && keys.contains(&key))
    }
}

impl Subscriptions {
    fn receivers(&self, channel: &Topic) -> Receivers {
        let mut all = Vec::new();
        for topic in self.matching(channel) {
            all.extend(self.audience(&topic).map(|(&it, keys)| (topic.clone(), it, keys.clone())));
        }
        all
    }

    fn next_number(&mut self) -> u64 {
        self.numbered += 1;
        self.numbered - 1
    }

    /// Makes sure that nobody who subscribes from now on is given a message that is held now.
    pub(super) fn seal(&mut self) {
        self.held.sealed_below = self.numbered;
    }
}

impl ClientLoad {
    /// Removes some of a connection's subscriptions. Its worker is told so after every message that has counted it.
    /// Says whether any of those is held.
    pub(crate) fn unsubscribe(
        &self,
        topics: &[Topic],
        (worker, key): (u16, usize),
        ticket: Ticket,
    ) -> bool {
        let mut subscriptions = lock(&self.subscriptions);
        topics.iter().for_each(|topic| subscriptions.remove(topic, worker, key));
        let (topics, order) = (BTreeSet::from_iter(topics), &mut subscriptions.held.order);
        let is_owed =
            |it: &Item| matches!(it, Item::Message(it) if it.has_counted(&topics, worker, key));
        let must_wait = order.items().any(is_owed);
        match must_wait {
            true => order.push(Item::Confirmation(worker, ticket)),
            false => self.notify(worker, Notice::Unsubscribed(ticket)),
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
        let counted = subscriptions.receivers(channel);
        let count = counted.iter().map(|(.., keys)| keys.len() as i64).sum();
        if count == 0 && txn.is_none() {
            return 0;
        }
        let (number, joined) = (subscriptions.next_number(), txn.map(|_| subscriptions.joined));
        let message =
            Message { channel: channel.clone(), text: text.clone(), number, counted, joined };
        let Held { order, bytes, .. } = &mut subscriptions.held;
        *bytes += message.bytes();
        let Some(name) = txn else {
            order.push(Item::Message(message));
            return count;
        };
        if !order.push_for(name, Item::Message(message)) {
            coverage::reached("a transaction was announced too late to be put in order");
            subscriptions.seal();
            if count > 0 {
                self.close_subscribers(ALWAYS);
            }
        }
        count
    }

    /// Passes to the workers all that waits for no earlier commit. To hold the publishers back instead of closing
    /// the subscribers would hold back that commit too.
    pub(super) fn release(&self, subscriptions: &mut Subscriptions) {
        let mut released = Vec::new();
        subscriptions.held.order.release(|item| released.push(item));
        for item in released {
            match item {
                Item::Message(message) => self.pass_on(subscriptions, message),
                Item::Confirmation(worker, it) => self.notify(worker, Notice::Unsubscribed(it)),
            }
        }
        if subscriptions.held.bytes > self.max_buffered / HELD_DIVISOR {
            subscriptions.seal();
            self.close_subscribers(ALWAYS);
            subscriptions.held.order.end_all(None);
            self.release(subscriptions);
        }
    }

    fn pass_on(&self, subscriptions: &mut Subscriptions, mut message: Message) {
        let Held { bytes, sealed_below, latest_released, .. } = &mut subscriptions.held;
        *bytes -= message.bytes();
        *latest_released = message.number.max(*latest_released);
        let mut counted = std::mem::take(&mut message.counted);
        let has_newcomers = message.joined.is_some_and(|it| it < subscriptions.joined);
        // mutant: newcomer_gets_held_messages
        if has_newcomers && message.number >= *sealed_below {
            let present = subscriptions.receivers(&message.channel);
            for (topic, worker, keys) in &mut counted {
                let stayed = present.iter().find(|it| (&it.0, it.1) == (topic, *worker));
                stayed.into_iter().for_each(|it| *keys = Arc::new(&**keys - &*it.2));
            }
            let number = subscriptions.next_number();
            self.deliver(&message, number, present);
        } else if has_newcomers && *latest_released >= *sealed_below {
            coverage::reached("a message from after a gap has passed one from before it");
            self.close_subscribers(ALWAYS);
        }
        self.deliver(&message, message.number, counted);
    }

    fn deliver(&self, message: &Message, number: u64, receivers: Receivers) {
        for (subscription, worker, receivers) in receivers.into_iter().filter(|it| !it.2.is_empty())
        {
            let (channel, message) = (message.channel.name.clone(), message.text.clone());
            let delivery =
                Delivery { subscription, channel, message, number, receivers, next_key: 0 };
            self.undelivered.fetch_add(delivery.bytes(), Relaxed);
            self.notify(worker, Notice::Deliver(delivery));
        }
    }

    /// Ends the connections that were subscribers at this time.
    pub(super) fn close_subscribers(&self, at: Instant) {
        (0..self.connections.len() as u16).for_each(|worker| self.notify(worker, Notice::Gap(at)));
    }
}
