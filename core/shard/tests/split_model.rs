//! An exhaustive search of a small model of a split's copy and handover.
//!
//! One key moves. It is overwritten, deleted and written again while the parent's engine lags behind
//! its log and its leader changes. A message that has been sent may arrive at any time, any number of
//! times, or never. The child logs all that it knows, so a change of its leader is no step of its own.

use std::collections::{BTreeSet, HashMap};

/// The key after each entry of the parent's log.
const VALUES: [Option<u8>; 4] = [Some(0), Some(1), None, Some(3)];
const LEADERS: u8 = 2;

/// A change to the key, or none.
type Chunk = Option<Option<u8>>;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Bug {
    PageIsReadBeforeEarlierWritesAreStored,
    ChangeOvertakesThePage,
    ChildKeepsAnOldCopy,
    ChildGoesBackToAnOldSession,
    OldAcknowledgementCounts,
    HandoverIsNotLogged,
    ParentWritesAfterTheCut,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Chunk { session: u8, number: usize, chunk: Chunk },
    Progress { session: u8, chunks: usize },
    Handover { session: u8, first: usize, chunks: Vec<Chunk> },
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Page {
    #[default]
    Unasked,
    Asked,
    Read(Option<u8>),
    Sent,
}

/// What the parent's leader has only in memory.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Transfer {
    began_at: usize,
    /// The last entry whose change is in `chunks`.
    followed: usize,
    page: Page,
    chunks: Vec<Chunk>,
    acknowledged: usize,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Child {
    session: u8,
    chunks: usize,
    value: Option<u8>,
    serves: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    logged: usize,
    stored: usize,
    is_cut: bool,
    handover: Option<Message>,
    session: u8,
    transfer: Transfer,
    child: Child,
    network: BTreeSet<Message>,
}

impl State {
    fn send(&mut self, chunk: Chunk) {
        let (session, number) = (self.session, self.transfer.chunks.len());
        self.transfer.chunks.push(chunk);
        self.network.insert(Message::Chunk { session, number, chunk });
    }

    fn cut(&mut self) {
        let Transfer { followed, chunks, acknowledged: first, .. } =
            std::mem::take(&mut self.transfer);
        let unsent = VALUES[followed + 1..self.logged + 1].iter().copied().map(Some);
        let chunks = chunks[first..].iter().copied().chain(unsent).collect();
        self.handover = Some(Message::Handover { session: self.session, first, chunks });
        self.is_cut = true;
    }

    fn deliver(&mut self, message: &Message, bug: Option<Bug>) {
        let child = &mut self.child;
        match *message {
            Message::Progress { session, chunks } => {
                if session == self.session || bug == Some(Bug::OldAcknowledgementCounts) {
                    let Transfer { acknowledged, chunks: sent, .. } = &mut self.transfer;
                    *acknowledged = chunks.min(sent.len()).max(*acknowledged);
                }
            }
            _ if child.serves => {}
            Message::Chunk { session, number, chunk } => {
                let may_go_back = bug == Some(Bug::ChildGoesBackToAnOldSession);
                if session > child.session || may_go_back && session < child.session {
                    let value = child.value.filter(|_| bug == Some(Bug::ChildKeepsAnOldCopy));
                    *child = Child { session, value, ..Child::default() };
                }
                if (session, number) == (child.session, child.chunks) {
                    (child.value, child.chunks) = (chunk.unwrap_or(child.value), number + 1);
                    self.network.insert(Message::Progress { session, chunks: child.chunks });
                }
            }
            // A child that lacks what the handover builds on serves what it has, as after a recovery.
            Message::Handover { session, first, ref chunks } => {
                if session == child.session && child.chunks >= first {
                    let last = chunks[child.chunks - first..].iter().flatten().next_back();
                    child.value = *last.unwrap_or(&child.value);
                }
                child.serves = true;
            }
        }
    }

    fn successors(&self, bug: Option<Bug>) -> Vec<State> {
        let mut all = Vec::new();
        let mut step = |is_possible: bool, change: &dyn Fn(&mut State)| {
            if is_possible {
                let mut next = self.clone();
                change(&mut next);
                all.push(next);
            }
        };
        let (has, copies) = (|it| bug == Some(it), !self.is_cut);
        let Transfer { began_at, followed, page, acknowledged, .. } = self.transfer;

        let writes = copies || has(Bug::ParentWritesAfterTheCut);
        step(writes && self.logged + 1 < VALUES.len(), &|it| it.logged += 1);
        step(self.stored < self.logged, &|it| it.stored += 1);
        step(self.session + 1 < LEADERS, &|it| {
            it.session += 1;
            it.transfer =
                Transfer { began_at: it.logged, followed: it.logged, ..Transfer::default() };
            it.handover.take_if(|_| has(Bug::HandoverIsNotLogged));
        });

        let may_ask = self.stored >= began_at || has(Bug::PageIsReadBeforeEarlierWritesAreStored);
        step(copies && page == Page::Unasked && may_ask, &|it| it.transfer.page = Page::Asked);
        step(page == Page::Asked, &|it| it.transfer.page = Page::Read(VALUES[it.stored]));
        if let Page::Read(value) = page {
            step(true, &|it| {
                it.transfer.page = Page::Sent;
                it.send(value.map(Some));
            });
        }
        let due = match page {
            Page::Unasked => self.stored,
            Page::Asked | Page::Read(_) if !has(Bug::ChangeOvertakesThePage) => 0,
            _ => self.logged,
        };
        step(copies && followed < due, &|it| {
            it.transfer.followed += 1;
            it.send(Some(VALUES[followed + 1]));
        });

        step(page == Page::Sent && acknowledged > 0, &State::cut);
        step(self.is_cut, &|it| it.network.extend(it.handover.clone()));
        self.network.iter().for_each(|message| step(true, &|it| it.deliver(message, bug)));
        all
    }
}

/// How many states there are, if none is wrong and the split can end from each.
fn search(bug: Option<Bug>) -> Result<usize, &'static str> {
    let mut numbers = HashMap::from([(State::default(), 0)]);
    let (mut unvisited, mut ends) = (vec![(State::default(), 0)], Vec::new());
    let mut predecessors = vec![Some(Vec::new())];
    while let Some((state, number)) = unvisited.pop() {
        if state.child.serves {
            if state.child.value != VALUES[state.logged] {
                return Err("the child lacks the parent's last write");
            }
            ends.push(number);
        }
        for next in state.successors(bug).into_iter().filter(|next| *next != state) {
            let known = *numbers.entry(next).or_insert_with_key(|next| {
                unvisited.push((next.clone(), predecessors.len()));
                predecessors.push(Some(Vec::new()));
                predecessors.len() - 1
            });
            predecessors[known].as_mut().unwrap().push(number);
        }
    }
    while let Some(number) = ends.pop() {
        ends.extend(predecessors[number].take().into_iter().flatten());
    }
    predecessors.iter().all(Option::is_none).then_some(numbers.len()).ok_or("the split cannot end")
}

#[test]
fn in_every_order_of_events_a_split_can_end_and_the_child_has_the_last_write() {
    println!("{} states", search(None).unwrap());
}

#[test]
fn the_search_finds_the_lack_of_each_rule() {
    for bug in [
        Bug::PageIsReadBeforeEarlierWritesAreStored,
        Bug::ChangeOvertakesThePage,
        Bug::ChildKeepsAnOldCopy,
        Bug::ChildGoesBackToAnOldSession,
        Bug::OldAcknowledgementCounts,
        Bug::HandoverIsNotLogged,
        Bug::ParentWritesAfterTheCut,
    ] {
        assert!(search(Some(bug)).is_err(), "{bug:?}");
    }
}
