//! Which of a node's connections have subscribed to what. Any worker looks a message's receivers up here,
//! and leaves a [`Delivery`] for each worker that has some.

mod commit_order;
mod held;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use tallyport_model::{
    Blob, Instant,
    pubsub::{Namespace, PubSubOp, Stage, Topic},
    request::Ticket,
    step::{Output, Reason},
};
use tallyport_node::Subscribers;
use tallyport_redis::{
    Pattern,
    limits::{MAX_LISTED_CHANNELS, MAX_VALUE_BYTES},
};

pub(crate) use self::held::ALWAYS;
use self::held::Held;
use crate::{
    ClientLoad,
    inbox::{Notice, lock},
};

/// Every message is matched against all of a node's patterns.
const MAX_PATTERNS: usize = 1024;
/// Publishers are held back while undelivered messages would take this fraction of the clients' memory.
const UNDELIVERED_DIVISOR: usize = 16;

/// The keys of some connections, by worker. Deliveries share each set, which is copied if it changes meanwhile.
type Audience = BTreeMap<u16, Arc<BTreeSet<usize>>>;

#[derive(Default)]
pub(crate) struct Subscriptions {
    by_namespace: [BTreeMap<Blob, Audience>; 3],
    compiled: BTreeMap<Blob, Pattern>,
    held: Held,
    /// Those who have unsubscribed and are no longer counted, but who listen until their turn in that order.
    leaving: BTreeMap<Topic, BTreeMap<(u16, usize), Ticket>>,
    /// How many numbers messages have taken. Each takes one as it comes, and most take another as they are released.
    pub numbered: u64,
}

/// One message for the subscribers that one worker has of one channel or pattern.
pub(crate) struct Delivery {
    pub subscription: Topic,
    pub channel: Blob,
    /// If it has been dropped, its receivers are closed.
    pub message: Option<Blob>,
    /// Whether its transaction began while this node was not answering, or before a gap.
    pub is_late: bool,
    /// It is only for connections that had subscribed when it took this number.
    pub number: u64,
    pub receivers: Arc<BTreeSet<usize>>,
    /// Those with lower keys have been given it.
    pub next_key: usize,
}

impl Delivery {
    /// About what it adds to each receiver's output, with the cost of doing so.
    pub fn bytes_each(&self) -> usize {
        size_of::<Delivery>()
            + self.subscription.name.len()
            + self.channel.len()
            + self.message.as_deref().map_or(0, <[u8]>::len)
    }

    pub fn bytes(&self) -> usize {
        self.bytes_each() * self.receivers.len()
    }
}

impl Subscriptions {
    /// Adds all of a connection's new subscriptions, or none.
    pub fn add(&mut self, topics: &[Topic], worker: u16, key: usize) -> Result<(), String> {
        let is_new_pattern = |it: &&Topic| {
            it.namespace == Namespace::Pattern && !self.compiled.contains_key(&it.name)
        };
        let new = Vec::from_iter(topics.iter().filter(is_new_pattern));
        if self.compiled.len() + new.len() > MAX_PATTERNS {
            return Err(format!(
                "ERR too many patterns: the limit is {MAX_PATTERNS} different ones on a node"
            ));
        }
        let compiled = new
            .into_iter()
            .map(|it| Pattern::new(&it.name).map(|pattern| (it.name.clone(), pattern)));
        self.compiled.extend(compiled.collect::<Result<Vec<_>, _>>().map_err(|it| it.into_text())?);
        for Topic { namespace, name } in topics {
            let audience = self.by_namespace[*namespace as usize].entry(name.clone()).or_default();
            Arc::make_mut(audience.entry(worker).or_default()).insert(key);
        }
        Ok(())
    }

    fn begin_leaving(&mut self, topic: &Topic, (worker, key): (u16, usize), ticket: Ticket) {
        if self.audience(topic).any(|(&it, keys)| it == worker && keys.contains(&key)) {
            self.leaving.entry(topic.clone()).or_default().insert((worker, key), ticket);
        }
    }

    /// The connection may have ended meanwhile, and another may have its key.
    fn finish_leaving(&mut self, topic: &Topic, seat: (u16, usize), ticket: Ticket) {
        if self.leaving.get(topic).and_then(|it| it.get(&seat)) == Some(&ticket) {
            self.remove(topic, seat.0, seat.1);
        }
    }

    pub fn remove(&mut self, topic: &Topic, worker: u16, key: usize) {
        if let Some(leavers) = self.leaving.get_mut(topic) {
            leavers.remove(&(worker, key));
            if leavers.is_empty() {
                self.leaving.remove(topic);
            }
        }
        let Topic { namespace, name } = topic;
        let names = &mut self.by_namespace[*namespace as usize];
        let Some(audience) = names.get_mut(name) else { return };
        audience.entry(worker).and_modify(|keys| _ = Arc::make_mut(keys).remove(&key));
        audience.retain(|_, keys| !keys.is_empty());
        if audience.is_empty() {
            names.remove(name);
            if *namespace == Namespace::Pattern {
                self.compiled.remove(name);
            }
        }
    }

    fn audience(&self, topic: &Topic) -> impl Iterator<Item = (&u16, &Arc<BTreeSet<usize>>)> {
        self.by_namespace[topic.namespace as usize].get(&topic.name).into_iter().flatten()
    }

    fn count(&self, topic: &Topic) -> i64 {
        let listening: usize = self.audience(topic).map(|(_, keys)| keys.len()).sum();
        (listening - self.leaving.get(topic).map_or(0, BTreeMap::len)) as i64
    }

    /// The channel itself, and then the patterns that match it.
    fn matching(&self, channel: &Topic) -> impl Iterator<Item = Topic> {
        let patterns = self.compiled.iter().filter(|(_, pattern)| {
            channel.namespace == Namespace::Channel && pattern.matches(&channel.name)
        });
        let patterns =
            patterns.map(|(name, _)| Topic { namespace: Namespace::Pattern, name: name.clone() });
        [channel.clone()].into_iter().chain(patterns)
    }

    fn names(&self, like: &Topic) -> Option<Output> {
        let all = Some(&self.by_namespace[like.namespace as usize])
            .filter(|it| it.len() <= MAX_LISTED_CHANNELS)?;
        let pattern = Pattern::new(&like.name).ok()?;
        let names = Vec::from_iter(all.keys().filter(|name| pattern.matches(name)));
        let fits = names.iter().map(|name| name.len()).sum::<usize>() <= MAX_VALUE_BYTES;
        fits.then(|| Output::Fields(names.iter().map(|name| (&name[..], &[][..])).collect()))
    }
}

impl ClientLoad {
    /// How many different names of one kind have subscribers on this node.
    pub fn topics(&self, namespace: Namespace) -> usize {
        lock(&self.subscriptions).by_namespace[namespace as usize].len()
    }
}

impl Subscribers for ClientLoad {
    fn serve(&self, ops: &[PubSubOp]) -> Option<Vec<Output>> {
        if self.undelivered.load(Relaxed) > self.max_buffered / UNDELIVERED_DIVISOR {
            return None;
        }
        let serve = |op: &PubSubOp| {
            let subscriptions = &mut *lock(&self.subscriptions);
            Output::Integer(match op {
                PubSubOp::Publish(channel, message) => {
                    self.publish(subscriptions, (channel, message), None)
                }
                PubSubOp::Txn(name, Stage::Publish(channel, message)) => {
                    self.publish(subscriptions, (channel, message), Some(*name))
                }
                PubSubOp::Txn(name, Stage::Announce(reach)) => {
                    subscriptions.held.order.announce(*name, reach);
                    0
                }
                PubSubOp::Txn(name, Stage::Commit { rank, is_late }) => {
                    subscriptions.held.order.commit(*name, *rank, *is_late);
                    0
                }
                PubSubOp::Txn(name, Stage::End) => {
                    subscriptions.held.order.end(*name);
                    0
                }
                PubSubOp::Receivers(channel) => {
                    subscriptions.matching(channel).map(|it| subscriptions.count(&it)).sum()
                }
                PubSubOp::Subscribers(topic) => subscriptions.count(topic),
                PubSubOp::Names(like) => {
                    return subscriptions.names(like).unwrap_or(Output::Failed(Reason::TooLarge));
                }
            })
        };
        let outputs = ops.iter().map(serve).collect();
        self.finish_round(&mut lock(&self.subscriptions));
        Some(outputs)
    }

    fn give_up_on(&self, sender: u64) {
        let mut subscriptions = lock(&self.subscriptions);
        subscriptions.held.order.end_all(Some(sender));
        self.release(&mut subscriptions);
    }

    fn note_gap(&self, at: Instant) {
        let mut subscriptions = lock(&self.subscriptions);
        subscriptions.seal();
        subscriptions.held.order.note_gap();
        self.close_subscribers(at);
        self.close_leavers(Some(at));
    }

    fn note_first_map(&self, at: Instant) {
        let mut subscriptions = lock(&self.subscriptions);
        subscriptions.seal();
        let workers = 0..self.connections.len() as u16;
        workers.for_each(|worker| self.notify(worker, Notice::FirstMap(at)));
        self.close_leavers(None);
    }
}
