//! Puts the messages of transactions that share a slot in the order of their commits.
//!
//! A transaction that publishes is [announced](Stage::Announce) to every node before it starts. So by the time
//! that its messages come, the node has heard of every transaction that can have committed before it. The messages
//! wait until those of them that share a slot with it have ended, and follow the ones with lower timestamps.
//!
//! Everything else keeps its order of arrival, and so waits behind them. That keeps each connection's messages
//! in order, since a transaction passes only what has arrived after it was announced.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tallyport_model::{
    HashMap, Slot, coverage,
    pubsub::{Rank, TxnName},
};

#[cfg(doc)]
use tallyport_model::pubsub::Stage;

/// Transactions are numbered as their announcements arrive.
type Serial = u64;

/// Items that are on their way to subscribers.
pub(crate) struct CommitOrder<T> {
    /// The transactions that their publishers have yet to end.
    names: BTreeMap<TxnName, Serial>,
    /// Those, and the ones that still have items.
    txns: HashMap<Serial, Txn<T>>,
    uncommitted: BTreeSet<(Slot, Serial)>,
    committed: BTreeSet<(Slot, Rank, Serial)>,
    /// For each slot, the highest rank that has had an item.
    highest: HashMap<Slot, Rank>,
    queue: VecDeque<Place<T>>,
    next_serial: Serial,
}

struct Txn<T> {
    slots: Vec<Slot>,
    rank: Option<Rank>,
    /// Whether it may have started before its announcement arrived.
    is_late: bool,
    items: Vec<T>,
    has_place: bool,
    has_ended: bool,
}

enum Place<T> {
    Item(T),
    /// Only a transaction below the `horizon` was announced in time to have committed before this one.
    Txn {
        serial: Serial,
        horizon: Serial,
    },
}

impl<T> Default for CommitOrder<T> {
    fn default() -> CommitOrder<T> {
        let (names, txns, uncommitted, committed, highest, queue) = Default::default();
        CommitOrder { names, txns, uncommitted, committed, highest, queue, next_serial: 0 }
    }
}

impl<T> CommitOrder<T> {
    pub fn announce(&mut self, name: TxnName, slots: &[Slot]) {
        self.end(name);
        let (serial, slots, items) = (self.next_serial, slots.to_vec(), Vec::new());
        self.next_serial += 1;
        self.names.insert(name, serial);
        self.uncommitted.extend(slots.iter().map(|&slot| (slot, serial)));
        let txn =
            Txn { slots, rank: None, is_late: false, items, has_place: false, has_ended: false };
        self.txns.insert(serial, txn);
    }

    pub fn commit(&mut self, name: TxnName, rank: Rank, is_late: bool) {
        let Some(&serial) = self.names.get(&name) else { return };
        let Some(txn) = self.txns.get_mut(&serial).filter(|it| it.rank.is_none()) else { return };
        (txn.rank, txn.is_late) = (Some(rank), is_late);
        for &slot in &txn.slots {
            self.uncommitted.remove(&(slot, serial));
            self.committed.insert((slot, rank, serial));
        }
    }

    /// Takes an item that has no transaction.
    pub fn push(&mut self, item: T) {
        self.queue.push_back(Place::Item(item));
    }

    /// Takes an item of a transaction that has committed. Says whether it is sure to go out in order, which it
    /// may not if this node has missed the announcement, or has had it late.
    pub fn push_for(&mut self, name: TxnName, item: T) -> bool {
        let known =
            self.names.get(&name).and_then(|&serial| Some((serial, self.txns.get_mut(&serial)?)));
        let Some((serial, txn @ &mut Txn { rank: Some(rank), .. })) = known else {
            self.push(item);
            return false;
        };
        txn.items.push(item);
        if std::mem::replace(&mut txn.has_place, true) {
            return true;
        }
        self.queue.push_back(Place::Txn { serial, horizon: self.next_serial });
        let mut is_overtaken = false;
        for &slot in &txn.slots {
            let highest = self.highest.entry(slot).or_insert(rank);
            is_overtaken |= *highest > rank;
            *highest = rank.max(*highest);
        }
        !(txn.is_late && is_overtaken)
    }

    /// The transaction has no further item, whether or not it has committed.
    pub fn end(&mut self, name: TxnName) {
        let Some(serial) = self.names.remove(&name) else { return };
        match self.txns.get_mut(&serial) {
            Some(txn) if txn.has_place => txn.has_ended = true,
            _ => self.remove(serial),
        }
    }

    /// Ends the transactions of one publisher, or of all.
    pub fn end_all(&mut self, sender: Option<u64>) {
        let names = self.names.keys().filter(|name| sender.is_none_or(|it| it == name.sender));
        Vec::from_iter(names.copied()).into_iter().for_each(|name| self.end(name));
    }

    fn remove(&mut self, serial: Serial) {
        let Some(Txn { slots, rank, .. }) = self.txns.remove(&serial) else { return };
        for slot in slots {
            match rank {
                Some(rank) => self.committed.remove(&(slot, rank, serial)),
                None => self.uncommitted.remove(&(slot, serial)),
            };
        }
    }

    /// Gives out, in order, all the items that need wait no longer.
    pub fn release(&mut self, mut give: impl FnMut(T)) {
        while let Some(place) = self.queue.pop_front() {
            match place {
                Place::Item(item) => give(item),
                Place::Txn { serial, horizon } => {
                    if self.release_txn(serial, horizon, &mut give).is_none() {
                        return self.queue.push_front(place);
                    }
                }
            }
        }
    }

    /// Gives out the items of a transaction, after those of its predecessors. It is `None` while any must wait.
    fn release_txn(
        &mut self,
        serial: Serial,
        horizon: Serial,
        give: &mut impl FnMut(T),
    ) -> Option<()> {
        while self.txns.contains_key(&serial) {
            let mut first = serial;
            while let Some(earlier) = self.predecessor(first, horizon)? {
                coverage::reached("a message passes one that was committed after it");
                first = earlier;
            }
            let txn = self.txns.get_mut(&first).expect("the sets name only what is here");
            txn.items.drain(..).for_each(&mut *give);
            txn.has_ended.then(|| self.remove(first))?;
        }
        Some(())
    }

    /// A transaction whose items must go before this one's, if any must. It is `None` while that cannot be told.
    fn predecessor(&self, serial: Serial, horizon: Serial) -> Option<Option<Serial>> {
        let Txn { slots, rank, .. } = &self.txns[&serial];
        let rank = rank.expect("it has committed");
        for &slot in slots {
            // mutant: messages_wait_for_earlier_commits
            if self.uncommitted.range((slot, 0)..(slot, horizon)).next().is_some() {
                return None;
            }
            let mut lower = self.committed.range((slot, Rank::default(), 0)..(slot, rank, serial));
            if let Some(&(.., earlier)) = lower.find(|&&(.., it)| it < horizon) {
                return Some(Some(earlier));
            }
        }
        Some(None)
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::Timestamp;

    use super::*;

    /// Plays words such as `a+12`, which announces `a` on slots 1 and 2, `a@5`, which commits it at 5 with one
    /// item and ends it, `a-`, which aborts it, and `x`, which is a plain item. A `!` marks a late announcement.
    fn play(words: &str) -> String {
        let (mut order, mut heard) = (CommitOrder::default(), String::new());
        for word in words.split(' ').map(str::as_bytes) {
            let (name, item) = (TxnName { sender: word[0].into(), number: 0 }, char::from(word[0]));
            match &word[1..] {
                [] => order.push(item),
                [b'+', slots @ ..] => {
                    order.announce(name, &Vec::from_iter(slots.iter().map(|&it| Slot(it.into()))));
                }
                [b'-'] => order.end_all(Some(name.sender)),
                [mark, at] => {
                    let rank = Rank { at: Timestamp((*at).into()), is_read: false };
                    order.commit(name, rank, *mark == b'!');
                    heard.extend((!order.push_for(name, item)).then_some('?'));
                    order.end(name);
                }
                _ => unreachable!(),
            }
            order.release(|item| heard.push(item));
        }
        assert_eq!(
            order.txns.is_empty(),
            order.uncommitted.is_empty() && order.committed.is_empty()
        );
        heard
    }

    #[test]
    fn messages_wait_only_for_transactions_that_share_a_slot_and_may_have_committed_first() {
        assert_eq!(play("a+1 b+1 b@2"), "");
        assert_eq!(play("a+1 b+1 b@2 a@1"), "ab");
        assert_eq!(play("a+1 b+1 b@2 a@3"), "ba");
        assert_eq!(play("a+1 b+1 b@2 a-"), "b");
        assert_eq!(play("a+1 b+2 b@2 x"), "bx");
        assert_eq!(play("a+1 b+1 b@2 c+1 a@1"), "ab");
        assert_eq!(play("a+1 b+12 c+2 c@3 b@2 a@1"), "abc");
    }

    #[test]
    fn nothing_passes_what_came_before_it_began_whatever_the_clocks_say() {
        assert_eq!(play("a+1 b+1 b@5 x c+1 c@1 a@4"), "abxc");
    }

    #[test]
    fn an_announcement_that_was_missed_or_late_is_reported_if_it_may_have_cost_the_order() {
        assert_eq!(play("a@1"), "?a");
        assert_eq!(play("b+1 b@2 a+1 a!1"), "b?a");
        assert_eq!(play("b+1 b@2 a+1 a!3 c+2 c!1"), "bac");
    }
}
