//! A planned hand-over, which clients should hardly notice.
//!
//! ```text
//! leader                     heir
//!   │──Prepare──────────────►│ reads the ledger, and follows the log from there
//!   │◄─Ask───────────────────│
//!   │──Briefing─────────────►│ loads those keys, a few at a time, and asks for more
//!   │◄─Ready─────────────────│
//!   │    the leader's last entry lowers the ceiling, so that the heir's clock need not leap
//!   │    Raft passes the lead; the heir opens as soon as its first entry commits
//!   └──NotLeading──► everyone who has lately called, and who then finds the heir
//! ```
//!
//! The leader serves all the while, and waits for `Ready` only so long. An heir that is not ready
//! is elected all the same, with whatever it has.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    Address, HashSet, Instant, Message, NodeId, Place, probe,
    protocol::ToCoordinator,
    succession::{self, Cached},
};

use super::Replica;
use crate::surroundings::Surroundings;

/// How often the leader tells its heir to prepare, and how long the heir goes on without hearing so.
const REMIND_EVERY: Duration = Duration::from_millis(50);
const LAPSE: Duration = Duration::from_millis(500);
/// A worker's heirs together load this many keys this often, which leaves it time for requests.
const HELPING: usize = 32;
const HELPING_EVERY: Duration = Duration::from_millis(4);
/// Any further callers learn of the hand-over when they next call.
const MAX_CALLERS: usize = 4096;

/// The leader's side.
pub(super) struct Farewell {
    heir: NodeId,
    /// The node that has said that it is ready to lead.
    ready: Option<NodeId>,
    next_reminder: Instant,
    callers: HashSet<Address>,
}

/// The heir's side.
pub(super) struct Rehearsal {
    leader: NodeId,
    lapses: Instant,
    /// What is left of the last briefing, and where the next starts.
    to_load: VecDeque<Cached>,
    next: Option<u32>,
    /// Whether it has asked for more, or said that it is ready, since the last reminder.
    has_spoken: bool,
    next_helping: Option<Instant>,
}

impl Replica {
    pub fn hear(&mut self, from: NodeId, message: succession::Message, around: &mut Surroundings) {
        self.relay_raft(around);
        match message {
            succession::Message::Prepare if self.leader() == Some(from) && !self.has_won() => {
                self.prepare_to_lead(from, around);
            }
            succession::Message::Prepare => {}
            succession::Message::Ask { from: place } => {
                if let Some(leader) = self.office.leader() {
                    let briefing = Box::new(leader.brief(place));
                    self.say(from, succession::Message::Briefing(briefing), around);
                }
            }
            succession::Message::Briefing(briefing) => {
                if let Some(rehearsal) = &mut self.rehearsal
                    && rehearsal.next == Some(briefing.from)
                {
                    if let (0, Some(understudy)) = (briefing.from, self.office.understudy_mut()) {
                        understudy.expect(briefing.total);
                    }
                    (rehearsal.to_load, rehearsal.next) = (briefing.keys.into(), briefing.next);
                    rehearsal.has_spoken = false;
                }
            }
            succession::Message::Ready if self.raft.heir().is_some_and(|it| it.node() == from) => {
                probe::reached("an heir is ready to lead");
                self.farewell.iter_mut().for_each(|farewell| farewell.ready = Some(from));
            }
            succession::Message::Ready => {}
        }
    }

    fn prepare_to_lead(&mut self, leader: NodeId, around: &mut Surroundings) {
        let lapses = around.post.now() + LAPSE;
        if let Some(rehearsal) = &mut self.rehearsal {
            (rehearsal.leader, rehearsal.lapses, rehearsal.has_spoken) = (leader, lapses, false);
        } else if self.raft.rehearse() {
            self.relay_raft(around);
            self.office.rehearse(around);
            let (to_load, has_spoken, next_helping) = Default::default();
            self.rehearsal = Some(Rehearsal {
                leader,
                lapses,
                to_load,
                next: Some(0),
                has_spoken,
                next_helping,
            });
        }
    }

    /// The leader's part of a turn.
    pub(super) fn court_heir(&mut self, around: &mut Surroundings) {
        let now = around.post.now();
        let Some(heir) = self.raft.heir().map(|it| it.node()) else {
            self.farewell.take_if(|_| !self.raft.is_passing_lead());
            return;
        };
        if !self.leads_shard() {
            return self.raft.pass_lead();
        }
        let fresh =
            || Farewell { heir, ready: None, next_reminder: now, callers: HashSet::default() };
        let farewell = self.farewell.get_or_insert_with(fresh);
        farewell.heir = heir;
        if farewell.next_reminder <= now {
            farewell.next_reminder = now + REMIND_EVERY;
            self.say(heir, succession::Message::Prepare, around);
        }
    }

    /// Whether the next entry is to be this leader's last.
    pub(super) fn is_ready_to_transfer(&self) -> bool {
        let is_ready = |node| self.farewell.as_ref().is_some_and(|it| it.ready == Some(node));
        self.raft.heir().is_some_and(|heir| is_ready(heir.node()) || self.raft.is_transfer_due())
    }

    pub(super) fn note_caller(&mut self, caller: Address) {
        if let Some(farewell) = self.farewell.as_mut().filter(|it| it.callers.len() < MAX_CALLERS) {
            farewell.callers.insert(caller);
        }
    }

    /// What a deposed leader was doing is lost, and its callers should not have to wait to learn so.
    pub(super) fn bid_farewell(&mut self, around: &mut Surroundings) {
        let Some(Farewell { heir, callers, .. }) = self.farewell.take() else { return };
        for caller in callers {
            let message = Message::Coordinator(ToCoordinator::NotLeading { leader: Some(heir) });
            around.post.send(Place::Group(self.group), caller, message);
        }
    }

    /// The heir's part of a turn.
    pub(super) fn rehearse(&mut self, around: &mut Surroundings) {
        let Some(rehearsal) = &mut self.rehearsal else { return };
        let now = around.post.now();
        if rehearsal.lapses <= now || !self.raft.is_rehearsing() {
            probe::reached("a rehearsal comes to nothing");
            self.rehearsal = None;
            self.raft.end_rehearsal();
            return self.office.deposed(around);
        }
        if self.office.understudy_mut().is_none() {
            return;
        }
        self.office.follow(self.raft.follow(), self.raft.last_stored(), around);
        if self.office.is_loading() {
            return;
        }
        if !self.office.understudy_mut().is_some_and(|understudy| understudy.has_room()) {
            (rehearsal.to_load, rehearsal.next) = Default::default();
        }
        if rehearsal.to_load.is_empty() {
            rehearsal.next_helping = None;
            if !std::mem::replace(&mut rehearsal.has_spoken, true) {
                let ask = |from| succession::Message::Ask { from };
                let message = rehearsal.next.map_or(succession::Message::Ready, ask);
                let leader = rehearsal.leader;
                self.say(leader, message, around);
            }
            return;
        }
        let book = || {
            let due = around.next_helping.max(now);
            around.next_helping = due + HELPING_EVERY;
            due
        };
        if *rehearsal.next_helping.get_or_insert_with(book) <= now {
            let count = HELPING.min(rehearsal.to_load.len());
            self.office.warm(rehearsal.to_load.drain(..count), around);
            // With nothing to load, no answer from the disk will bring the next turn.
            rehearsal.next_helping = None;
            self.rehearse(around);
        }
    }

    pub(super) fn next_helping(&self) -> Option<Instant> {
        self.rehearsal.as_ref()?.next_helping
    }

    fn say(&self, node: NodeId, message: succession::Message, around: &mut Surroundings) {
        let place = Place::Group(self.group);
        around.post.send(place, Address { node, place }, Message::Succession(message));
    }
}
