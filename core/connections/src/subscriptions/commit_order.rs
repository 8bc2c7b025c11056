//! Puts the messages of transactions that share a slot in the order of their commits.
//!
//! A transaction that publishes is [announced](Stage::Announce) to every node before it starts. So by the time
//! that its messages come, the node has heard of every transaction that can have committed before it. The messages
//! wait until those of them that share a slot with it have ended, and follow the ones with lower timestamps.
//!
//! One that may find keys [anywhere](Reach::Anywhere) counts as sharing a slot with every other.
//!
//! Everything else keeps its order of arrival, and so waits behind them. That keeps each connection's messages
//! in order, since a transaction passes only what has arrived after it was announced.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tallyport_model::{
    HashMap, Slot, coverage,
    pubsub::{Rank, Reach, TxnName},
};

#[cfg(doc)]
use tallyport_model::pubsub::Stage;

/// Transactions are numbered as their announcements arrive.
type Serial = u64;

/// A group of transactions. Each is in some lanes, and is ordered after the members of some.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Lane {
    Slot(Slot),
    /// Those that may find keys anywhere.
    Roaming,
    /// All that have keys.
    Every,
}

/// Items that are on their way to subscribers.
pub(crate) struct CommitOrder<T> {
    /// The transactions that their publishers have yet to end.
    names: BTreeMap<TxnName, Serial>,
    /// Those, and the ones that still have items.
    txns: HashMap<Serial, Txn<T>>,
    uncommitted: BTreeSet<(Lane, Serial)>,
    committed: BTreeSet<(Lane, Rank, Serial)>,
    /// For each lane, the highest rank that has had an item.
    highest: HashMap<Lane, Rank>,
    queue: VecDeque<Place<T>>,
    next_serial: Serial,
    /// The transactions below this were announced before the latest gap.
    first_after_gap: Serial,
}

struct Txn<T> {
    reach: Reach,
    rank: Option<Rank>,
    /// Whether it may have started before its announcement arrived.
    is_late: bool,
    /// Whether a later commit's items came before its own.
    is_overtaken: bool,
    items: Vec<T>,
    has_place: bool,
    has_ended: bool,
}

/// The lanes of a transaction's slots, and then one more.
fn lanes(reach: &Reach, more: Lane) -> impl Iterator<Item = Lane> {
    let (slots, is_roaming) = match reach {
        Reach::Slots(slots) => (&slots[..], false),
        Reach::Anywhere => (&[][..], true),
    };
    let roaming = [Lane::Roaming, Lane::Every].into_iter().filter(move |_| is_roaming);
    slots.iter().map(|&it| Lane::Slot(it)).chain(slots.first().map(|_| more)).chain(roaming)
}

fn own_lanes(reach: &Reach) -> impl Iterator<Item = Lane> {
    lanes(reach, Lane::Every)
}

/// The lanes whose members may share a key with it.
fn rival_lanes(reach: &Reach) -> impl Iterator<Item = Lane> {
    lanes(reach, Lane::Roaming)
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
        CommitOrder {
            names,
            txns,
            uncommitted,
            committed,
            highest,
            queue,
            next_serial: 0,
            first_after_gap: 0,
        }
    }
}

impl<T> CommitOrder<T> {
    pub fn announce(&mut self, name: TxnName, reach: &Reach) {
        self.end(name);
        let serial = self.next_serial;
        self.next_serial += 1;
        self.names.insert(name, serial);
        self.uncommitted.extend(own_lanes(reach).map(|lane| (lane, serial)));
        let (rank, is_late, is_overtaken, items, has_place, has_ended) = Default::default();
        let reach = reach.clone();
        let txn = Txn { reach, rank, is_late, is_overtaken, items, has_place, has_ended };
        self.txns.insert(serial, txn);
    }

    pub fn commit(&mut self, name: TxnName, rank: Rank, is_late: bool) {
        let Some(&serial) = self.names.get(&name) else { return };
        let Some(txn) = self.txns.get_mut(&serial).filter(|it| it.rank.is_none()) else { return };
        (txn.rank, txn.is_late) = (Some(rank), is_late);
        for lane in own_lanes(&txn.reach) {
            self.uncommitted.remove(&(lane, serial));
            self.committed.insert((lane, rank, serial));
        }
    }

    /// Takes an item that has no transaction.
    pub fn push(&mut self, item: T) {
        self.queue.push_back(Place::Item(item));
    }

    /// Gives a transaction that has committed a place for its items. Says whether they are sure to go out in order,
    /// which they may not if this node has missed the announcement, or has had it late.
    pub fn take_place(&mut self, name: TxnName) -> bool {
        let known =
            self.names.get(&name).and_then(|&serial| Some((serial, self.txns.get_mut(&serial)?)));
        let Some((serial, txn @ &mut Txn { rank: Some(rank), .. })) = known else { return false };
        if !std::mem::replace(&mut txn.has_place, true) {
            self.queue.push_back(Place::Txn { serial, horizon: self.next_serial });
            txn.is_overtaken =
                rival_lanes(&txn.reach).any(|it| self.highest.get(&it) > Some(&rank));
            for lane in own_lanes(&txn.reach) {
                self.highest.entry(lane).and_modify(|it| *it = rank.max(*it)).or_insert(rank);
            }
        }
        !(txn.is_late && txn.is_overtaken)
    }

    /// Takes an item of a transaction that has asked for a place.
    pub fn push_for(&mut self, name: TxnName, item: T) {
        let txn = self.names.get(&name).and_then(|serial| self.txns.get_mut(serial));
        match txn.filter(|it| it.has_place) {
            Some(txn) => txn.items.push(item),
            None => self.push(item),
        }
    }

    /// Any transaction that has been announced so far may precede a message that was missed.
    pub fn note_gap(&mut self) {
        self.first_after_gap = self.next_serial;
    }

    /// Whether a transaction that has committed may have started before its announcement arrived, or before a gap.
    pub fn is_late(&self, name: TxnName) -> bool {
        let serial = self.names.get(&name).filter(|&&it| it >= self.first_after_gap);
        serial.and_then(|serial| self.txns.get(serial)).is_none_or(|it| it.is_late)
    }

    /// Whether nothing waits.
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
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
        let Some(Txn { reach, rank, .. }) = self.txns.remove(&serial) else { return };
        for lane in own_lanes(&reach) {
            match rank {
                Some(rank) => self.committed.remove(&(lane, rank, serial)),
                None => self.uncommitted.remove(&(lane, serial)),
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
        let Txn { reach, rank, .. } = &self.txns[&serial];
        let rank = rank.expect("it has committed");
        for lane in rival_lanes(reach) {
            // mutant: messages_wait_for_earlier_commits
            if self.uncommitted.range((lane, 0)..(lane, horizon)).next().is_some() {
                return None;
            }
            let mut lower = self.committed.range((lane, Rank::default(), 0)..(lane, rank, serial));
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
    /// item and ends it, `a-`, which aborts it, and `x`, which is a plain item. A `!` marks a late announcement,
    /// and `a*` announces one that may find keys anywhere.
    fn play(words: &str) -> String {
        let (mut order, mut heard) = (CommitOrder::default(), String::new());
        for word in words.split(' ').map(str::as_bytes) {
            let (name, item) = (TxnName { sender: word[0].into(), number: 0 }, char::from(word[0]));
            match &word[1..] {
                [] => order.push(item),
                [b'*'] => order.announce(name, &Reach::Anywhere),
                [b'+', slots @ ..] => {
                    let slots = slots.iter().map(|&it| Slot(it.into()));
                    order.announce(name, &Reach::Slots(slots.collect()));
                }
                [b'-'] => order.end_all(Some(name.sender)),
                [mark, at] => {
                    let rank = Rank { at: Timestamp((*at).into()), is_read: false };
                    order.commit(name, rank, *mark == b'!');
                    heard.extend((!order.take_place(name)).then_some('?'));
                    order.push_for(name, item);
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
    fn a_transaction_that_may_find_keys_anywhere_is_in_order_with_all_that_have_keys() {
        assert_eq!(play("a* b+1 b@2 a@1"), "ab");
        assert_eq!(play("a+1 b* b@2 a@1"), "ab");
        assert_eq!(play("a* b* b@2 a@1"), "ab");
        assert_eq!(play("a+ b* b@2 a@1"), "ba");
        assert_eq!(play("b+1 b@2 a* a!1"), "b?a");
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
